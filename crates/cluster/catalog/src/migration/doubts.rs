//! Which hosts' times the first release doubted, after an outage that no monotonic clock measured.

use reqpath_records::Name;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::command::Arrival;
use super::hosts::{Host, Hosts};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Doubts {
    by_host: FxHashMap<Name, Doubt>,
    pub resumed_ns: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Doubt {
    Backlog,
    /// It has shipped all that it had, but may have cut more before the answer reached it.
    CaughtUp,
    /// The spans from this ordinal on are timed by the restarted cluster.
    Below(u64),
}

impl Doubts {
    /// The ordinal from which the host is believed. `None` if it is not yet.
    pub fn end(&self, host: Name) -> Option<u64> {
        match self.by_host.get(&host) {
            None => Some(0),
            Some(&Doubt::Below(end)) => Some(end),
            Some(_) => None,
        }
    }

    pub fn after_outage(hosts: &Hosts, resumed_ns: i64) -> Self {
        let doubt = |host: &Host| match host.account.is_closed() {
            true => Doubt::Below(host.account.stored),
            false => Doubt::Backlog,
        };
        Doubts { by_host: hosts.iter().map(|(name, host)| (name, doubt(host))).collect(), resumed_ns }
    }

    /// To be called before the arrival is taken.
    pub fn hear(&mut self, arrival: &Arrival, hosts: &Hosts) {
        let Some((doubt, host)) = self.by_host.get_mut(&arrival.host).zip(hosts.get(arrival.host)) else { return };
        let is_new =
            arrival.batches.first().is_some_and(|batch| batch.number == host.account.next_number(arrival.stream));
        // An ended stream has later ones behind it.
        let is_all = is_new && arrival.backlog_since_ns.is_none() && !arrival.report.ended;
        let was_answered = arrival.report.acknowledged >= host.account.taken(arrival.stream);
        match *doubt {
            Doubt::Backlog if is_all => *doubt = Doubt::CaughtUp,
            Doubt::CaughtUp if is_all && was_answered => {
                let spans: u64 = arrival.batches.iter().map(|batch| u64::from(batch.spans)).sum();
                *doubt = Doubt::Below(host.account.stored + spans);
            }
            _ => {}
        }
    }

    pub fn forget_all_but(&mut self, hosts: &Hosts) {
        self.by_host.retain(|&name, _| hosts.get(name).is_some());
    }
}
