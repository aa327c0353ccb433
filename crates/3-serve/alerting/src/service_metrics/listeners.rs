//! Who answered at each address. A call that timed out or was refused lacks its other side, and counts for that service.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use reqpath_blame::Directory;
use reqpath_records::{Endpoint, Exchange};
use reqpath_store::figures::{Listener, Sheet};
use serde::{Deserialize, Serialize};

/// After it was last seen or called in vain.
const KEPT_S: i64 = 3600;
/// The catalog takes them with every count.
const MISSED_MAX: usize = 2_000;

pub(super) type Listeners = BTreeMap<Listener, Sighting>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Sighting {
    seen_s: i64,
    /// When it was last seen, or all calls to its address failed.
    called_s: i64,
}

pub(super) fn note(listeners: &mut Listeners, sheet: &Sheet, now_s: i64) {
    let mut is_answered = BTreeMap::<Endpoint, bool>::new();
    for (site, steps) in &sheet.sites {
        if let Some(address) = site.address() {
            *is_answered.entry(address).or_default() |=
                site.method.as_str() != Exchange::Connect.word() && steps.iter().any(|it| it.well() > 0.0);
        }
    }
    listeners.retain(|listener, last| match is_answered.get(&listener.address) {
        // A peer with no agent may have taken the address over.
        Some(true) => now_s - last.seen_s < KEPT_S,
        Some(false) => {
            last.called_s = now_s;
            true
        }
        None => now_s - last.called_s < KEPT_S,
    });
    let seen = sheet.listeners.iter().filter(|(_, seen)| !seen.is_empty());
    listeners.extend(seen.map(|&(listener, _)| (listener, Sighting { seen_s: now_s, called_s: now_s })));
}

/// Those that were called after they were last seen. A next leader would not find them in the recent roll-ups.
pub(super) fn missed(listeners: &Listeners) -> Vec<(Listener, Sighting)> {
    let mut missed = Vec::from_iter(listeners.clone().into_iter().filter(|(_, last)| last.called_s > last.seen_s));
    missed.sort_by_key(|(_, last)| Reverse(last.called_s));
    missed.truncate(MISSED_MAX);
    missed
}

pub(super) fn directory(listeners: &Listeners, now_s: i64) -> Directory {
    let mut directory = Directory::default();
    listeners.iter().for_each(|(&listener, last)| directory.remember(listener, (now_s - last.seen_s).max(0)));
    directory
}

#[cfg(test)]
mod tests {
    use reqpath_records::{Kind, Trouble};
    use reqpath_store::figures::{Beyond, Figures, Site, Troubled};

    use super::super::counters::Counters;
    use super::*;

    const ADDRESS: &str = "10.0.0.1:80";

    fn answering(service: &str) -> Sheet {
        let listener = Listener { address: ADDRESS.parse().unwrap(), service: service.into(), seen_by: "web".into() };
        Sheet { listeners: vec![(listener, vec![1.0])], ..Sheet::default() }
    }

    /// For whom nine calls a minute count at last, of which so many time out.
    fn callee(listeners: &mut Listeners, minutes: std::ops::Range<i64>, spans: f64) -> String {
        let beyond = Beyond::UnobservedAt(ADDRESS.parse().unwrap());
        let call = Site { service: "web".into(), method: "GET /".into(), kind: Kind::Client, beyond };
        let troubles = vec![(Trouble::GaveUp, Troubled { spans, ..Troubled::default() })];
        let figures = Figures { spans: 9.0, troubles, ..Figures::default() };
        let calls = Sheet { sites: vec![(call, vec![figures])], ..Sheet::default() };
        minutes.clone().for_each(|minute| note(listeners, &calls, 60 * minute));
        directory(listeners, 60 * minutes.end).party(&call).to_string()
    }

    #[test]
    fn a_dead_service_keeps_its_address_while_it_is_called() {
        let (address, mut listeners) = ("10.0.0.1:80".parse().unwrap(), Listeners::new());
        let listener = Listener { address, service: "cart".into(), seen_by: "web".into() };
        note(&mut listeners, &Sheet { listeners: vec![(listener, vec![1.0])], ..Sheet::default() }, 0);
        let beyond = Beyond::MissingAt(address);
        let call = Site { service: "web".into(), method: "connect".into(), kind: Kind::Client, beyond };
        let calls =
            Sheet { sites: vec![(call, vec![Figures { spans: 9.0, ..Figures::default() }])], ..Sheet::default() };
        (1..120).for_each(|minute| note(&mut listeners, &calls, 60 * minute));
        assert!(listeners.contains_key(&listener), "its calls now count for a bare address");
    }

    #[test]
    fn it_keeps_it_under_the_next_leader_until_another_service_answers_there() {
        let mut listeners = Listeners::new();
        note(&mut listeners, &answering("cart"), 0);
        assert!(missed(&listeners).is_empty());
        callee(&mut listeners, 1..90, 9.0);
        let stored = Counters { missed: missed(&listeners), ..Counters::default() }.encode();
        let mut listeners = Listeners::from_iter(Counters::decode(&stored).unwrap().missed);
        assert_eq!(callee(&mut listeners, 90..600, 9.0), "cart");
        note(&mut listeners, &answering("auth"), 60 * 600);
        assert_eq!(callee(&mut listeners, 601..700, 9.0), "auth");
    }

    #[test]
    fn it_loses_it_to_a_peer_with_no_agent() {
        let mut listeners = Listeners::new();
        note(&mut listeners, &answering("cart"), 0);
        callee(&mut listeners, 1..90, 9.0);
        assert_eq!(callee(&mut listeners, 90..91, 1.0), ADDRESS);
    }
}
