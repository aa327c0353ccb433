//! The leader's task: adds new commits to the counters.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use reqpath_api::Problem;
use reqpath_api::reading::{Sources, Unread};
use reqpath_catalog::{AlertingCommand, Catalog, Command, Counted};
use reqpath_records::SECOND_NS;
use reqpath_store::{Committed, RollupQuery};
use tokio::time::{Instant, sleep};

use super::counters::Counters;
use super::labelling::Labelling;
use super::listeners::{Listeners, directory, missed, note};

const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(15);
/// Large counters are written less often, so that they take little of the catalog's log.
const LOG_BYTES_PER_SECOND: f64 = 20_000.0;
const REST_FACTOR: u32 = 8;
/// A new leader learns who listens where from this much of what was last counted.
const LISTENERS_FIRST_S: i64 = 300;

pub(crate) async fn keep_counting(sources: Arc<Sources>, catalog: Catalog) -> Infallible {
    let (mut listeners, mut labelling, mut has_warned) = (Listeners::new(), Labelling::default(), false);
    loop {
        let began = Instant::now();
        let counted = count(&sources, &catalog, &mut listeners, &mut labelling).await;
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
async fn count(
    sources: &Sources,
    catalog: &Catalog,
    listeners: &mut Listeners,
    labelling: &mut Labelling,
) -> Result<usize, Problem> {
    let (before, end) = catalog.read(|state| (state.alerting.counted.clone(), state.segments.next_sequence()));
    if before.next_sequence == Some(end) {
        return Ok(0);
    }
    let now_s = catalog.now_ns() / SECOND_NS;
    let mut counters = Counters::of(&before)?;
    if listeners.is_empty() {
        let last_s = counters.last_added_s().map_or(now_s, |it| it.min(now_s));
        let (from_ns, until_ns) = ((last_s - LISTENERS_FIRST_S).max(0) * SECOND_NS, (last_s + 1) * SECOND_NS);
        let query = RollupQuery { from_ns, until_ns, operations: true, without_entries: true, ..Default::default() };
        let lately = sources.traces.rollup(&query).await?.noting(&Unread::default()).sheet;
        note(listeners, &lately, now_s - 1);
        listeners.extend(counters.missed.iter().copied());
    }
    let new = sources.traces.committed(before.next_sequence, u64::MAX).await?;
    let (next, mut read) = (new.next, vec![new]);
    // One at a time, and each in its turn, since a segment that is out of reach is slow to fail.
    if let Some(owed) = counters.owed.pop() {
        let old = sources.traces.committed(Some(owed.start), owed.end).await?;
        counters.owed.extend((old.next < owed.end).then_some(old.next..owed.end));
        read.push(old);
    }
    for Committed { rollup, unread, .. } in read {
        note(listeners, &rollup.sheet, now_s);
        let mut directory = directory(listeners, now_s);
        directory.learn(&rollup);
        counters.add(&rollup.spreads, &directory, now_s);
        counters.owed.splice(..0, unread);
    }
    counters.missed = missed(listeners);
    labelling.update(sources, &mut counters, 1000 * now_s).await?;
    sources.status_snapshot().await?.ledger.iter().for_each(|ledger| counters.ledger.clone_from(ledger));
    let counted = Counted { next_sequence: Some(next), counters: counters.encode().into(), is_inherited: false };
    let (bytes, command) = (counted.counters.len(), AlertingCommand::Count { after: before.next_sequence, counted });
    catalog.propose(Command::Alerting(command)).await.map_err(Problem::unavailable)?;
    Ok(bytes)
}
