//! The leader's task: adds new commits to the counters.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use reqpath_blame::Directory;
use reqpath_catalog::{Catalog, Command, Counted, OversightCommand};
use reqpath_records::SECOND_NS;
use reqpath_store::figures::{Listener, Sheet};
use reqpath_store::{Committed, RollupQuery};
use tokio::time::{Instant, sleep};

use super::counters::Counters;
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;

const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(15);
/// Large counters are written less often, so that they take little of the catalog's log.
const LOG_BYTES_PER_SECOND: f64 = 20_000.0;
const REST_FACTOR: u32 = 8;
/// A call that timed out or was refused lacks its other side. Its callee is whoever answered at that address this lately.
const LISTENERS_KEPT_S: i64 = 3600;
const LISTENERS_FIRST_S: i64 = 300;

/// Each with when it was last seen.
type Listeners = BTreeMap<Listener, i64>;

pub(crate) async fn keep_counting(sources: Arc<Sources>, catalog: Catalog) -> Infallible {
    let (mut listeners, mut has_warned) = (Listeners::new(), false);
    loop {
        let began = Instant::now();
        let counted = count(&sources, &catalog, &mut listeners).await;
        if std::mem::replace(&mut has_warned, counted.is_err()) != has_warned
            && let Err(problem) = &counted
        {
            tracing::warn!("the services' counters wait: {}", problem.error);
        }
        let for_log = Duration::from_secs_f64(counted.unwrap_or(0) as f64 / LOG_BYTES_PER_SECOND);
        sleep(for_log.max(REST_FACTOR * began.elapsed()).clamp(PAUSE_MIN, PAUSE_MAX)).await;
    }
}

/// Gives the bytes that it wrote.
async fn count(sources: &Sources, catalog: &Catalog, listeners: &mut Listeners) -> Result<usize, Problem> {
    let (before, end) = catalog.read(|state| (state.oversight.counted.clone(), state.segments.next_sequence()));
    if before.next_sequence == Some(end) {
        return Ok(0);
    }
    let now_s = catalog.now_ns() / SECOND_NS;
    if listeners.is_empty() {
        let (from_ns, until_ns) = ((now_s - LISTENERS_FIRST_S).max(0) * SECOND_NS, (now_s + 1) * SECOND_NS);
        let query = RollupQuery { from_ns, until_ns, operations: true, without_entries: true, ..Default::default() };
        note(listeners, &sources.traces.rollup(&query).await?.noting(&Unread::default()).sheet, now_s - 1);
    }
    let (mut counters, new) =
        (Counters::decode(&before.counters)?, sources.traces.committed(before.next_sequence, u64::MAX).await?);
    let (next, mut read) = (new.next, vec![new]);
    // One at a time, and each in its turn, since a segment that is out of reach is slow to fail.
    if let Some(owed) = counters.owed.pop() {
        let old = sources.traces.committed(Some(owed.start), owed.end).await?;
        counters.owed.extend((old.next < owed.end).then_some(old.next..owed.end));
        read.push(old);
    }
    for Committed { mut rollup, unread, .. } in read {
        // All nodes must give the same figures, and those of the previous release time a server at its client.
        if !catalog.has_fourth_level() {
            rollup.spreads.served.clear();
        }
        note(listeners, &rollup.sheet, now_s);
        let mut directory = Directory::default();
        listeners.iter().for_each(|(&listener, &seen_s)| directory.remember(listener, now_s - seen_s));
        directory.learn(&rollup);
        counters.add(&rollup.spreads, &directory, now_s);
        counters.owed.splice(..0, unread);
    }
    let counted = Counted { next_sequence: Some(next), counters: counters.encode().into() };
    let (bytes, command) = (counted.counters.len(), OversightCommand::Count { after: before.next_sequence, counted });
    catalog.propose(Command::Oversight(command)).await.map_err(Problem::unavailable)?;
    Ok(bytes)
}

fn note(listeners: &mut Listeners, sheet: &Sheet, now_s: i64) {
    listeners.retain(|_, seen_s| now_s - *seen_s < LISTENERS_KEPT_S);
    listeners
        .extend(sheet.listeners.iter().filter(|(_, seen)| !seen.is_empty()).map(|&(listener, _)| (listener, now_s)));
}

#[cfg(test)]
mod tests {
    use reqpath_records::Kind;
    use reqpath_store::figures::{Beyond, Figures, Site};

    use super::*;

    #[test]
    #[should_panic(expected = "its calls now count for a bare address")]
    fn known_issue_a_dead_service_keeps_its_address_while_it_is_called() {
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
}
