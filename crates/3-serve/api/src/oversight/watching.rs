//! The leader's task: asks for the verdict on the present again and again, and records incidents in the catalog.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use reqpath_catalog::{Catalog, Charge, Command, Incident, OversightCommand};
use reqpath_records::{MILLISECOND_NS, SECOND_NS};
use reqpath_store::{Bounds, RollupQuery, SlowTraces};
use tokio::time::{Instant, sleep};

use super::judge::{Look, REACHES_MS, Suspicion, Turn, Vigil};
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;
use crate::v1::{Mood, Overview, OverviewQuery, overview_of};
use crate::{Moment, Period};

const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(6);
const REST_FACTOR: u32 = 10;
/// One look in this many is a long one too.
const LONG_LOOKS_APART: u64 = 5;
/// A trace of an incident is slow if it took longer than 99% of its kind did in this time before.
const USUAL_NS: i64 = 300 * SECOND_NS;
const SLOW_ENTRIES_MAX: usize = 32;

struct Watch {
    sources: Arc<Sources>,
    catalog: Catalog,
    suspicions: [Suspicion; 2],
    /// With its incident's id.
    vigil: Option<(i64, Vigil)>,
}

pub(super) async fn keep_watching(sources: Arc<Sources>, catalog: Catalog) -> Infallible {
    let mut watch = Watch { sources, catalog, suspicions: REACHES_MS.map(Suspicion::new), vigil: None };
    let mut round = 0;
    loop {
        let began = Instant::now();
        if let Err(problem) = watch.look_around(round % LONG_LOOKS_APART == 0).await {
            tracing::debug!("no verdict for now: {}", problem.error);
        }
        round += 1;
        sleep((REST_FACTOR * began.elapsed()).clamp(PAUSE_MIN, PAUSE_MAX)).await;
    }
}

fn charge(Overview { finding, .. }: Overview) -> Option<Charge> {
    let place = finding.place.filter(|_| matches!(finding.mood, Mood::Failing | Mood::Slow))?;
    Some(Charge {
        headline: format!("{} {}", place.service, finding.headline),
        service: place.service,
        method: place.method,
        is_failing: finding.mood == Mood::Failing,
        is_sure: finding.sure,
        detail: finding.detail,
        confined_to: finding.confined_to.unwrap_or_default(),
        example: finding.example,
    })
}

impl Watch {
    async fn look_around(&mut self, with_long_look: bool) -> Result<(), Problem> {
        if self.sources.stored().await?.is_none() {
            return Ok(());
        }
        let now_ms = self.sources.pulse().await?.now_ns / MILLISECOND_NS;
        match self.catalog.read(|state| state.oversight.incidents.back().cloned()) {
            Some(incident) if incident.end.is_none() => self.follow(incident, now_ms).await,
            last => self.search(last, now_ms, with_long_look).await,
        }
    }

    async fn look(&self, period: Period, usual_until_ms: Option<i64>) -> Result<Look, Problem> {
        let [since, until] = [period.since_ns(), period.until_ns()].map(|time_ns| Some(Moment::UnixNs(time_ns)));
        let overview =
            overview_of(&self.sources, OverviewQuery { since, until, ..Default::default() }, usual_until_ms).await?;
        let (is_all_clear, requests) = (overview.finding.mood == Mood::Calm, overview.totals.requests.calls);
        let has_failed_requests = overview.totals.requests.failed > 0;
        Ok(Look { period, is_all_clear, requests, has_failed_requests, charge: charge(overview) })
    }

    async fn search(&mut self, last: Option<Incident>, now_ms: i64, with_long_look: bool) -> Result<(), Problem> {
        let last_end = last.as_ref().and_then(|last| last.end);
        // One that had no all-clear must not be what the next is held against.
        let unclear = last
            .as_ref()
            .filter(|_| last_end.is_some_and(|end| !end.is_all_clear && now_ms - end.until_ms < REACHES_MS[1]));
        for reach in 0..=usize::from(with_long_look) {
            let period = self.suspicions[reach].period(now_ms, last_end.map_or(0, |end| end.until_ms));
            let look = self.look(period, unclear.map(|last| last.since_ms)).await?;
            if let Some((charge, since_ms)) = self.suspicions[reach].weigh(look) {
                let slow = self.slow_traces(since_ms, now_ms).await?;
                let id = now_ms.max(last.map_or(0, |last| last.id + 1));
                tracing::info!(id, "an incident: {}", charge.headline);
                let incident = Incident { id, since_ms, end: None, charge, slow, told: Default::default() };
                return self.commit(OversightCommand::Declare(Box::new(incident))).await;
            }
        }
        Ok(())
    }

    /// The present is held against the time before the incident, which would otherwise become what is usual.
    async fn follow(
        &mut self,
        Incident { id, since_ms, charge, slow, .. }: Incident,
        now_ms: i64,
    ) -> Result<(), Problem> {
        self.suspicions = REACHES_MS.map(Suspicion::new);
        let mut vigil = self.vigil.take().filter(|it| it.0 == id).map_or_else(|| Vigil::new(now_ms), |it| it.1);
        let turn = self.look(vigil.period(now_ms), Some(since_ms)).await.map(|look| vigil.weigh(&charge, look));
        self.vigil = Some((id, vigil));
        let (charge, slow, end) = match turn? {
            None => return Ok(()),
            Some(Turn::Confirmed(charge)) => (charge, slow, None),
            Some(Turn::Ended(end)) => {
                let start_ns = Bounds { max: end.until_ms * MILLISECOND_NS, ..slow.start_ns };
                (charge, SlowTraces { start_ns, ..slow }, Some(end))
            }
        };
        self.commit(OversightCommand::Revise { id, charge: Box::new(charge), slow, end }).await
    }

    async fn slow_traces(&self, since_ms: i64, now_ms: i64) -> Result<SlowTraces, Problem> {
        let (since_ns, unread) = (since_ms * MILLISECOND_NS, Unread::default());
        let rollup = async |from_ns: i64, until_ns| {
            let query = RollupQuery { from_ns: from_ns.max(0), until_ns, ..RollupQuery::default() };
            Ok::<_, Problem>(self.sources.traces.rollup(&query).await?.noting(&unread))
        };
        let (before, during) =
            tokio::try_join!(rollup(since_ns - USUAL_NS, since_ns), rollup(since_ns, now_ms * MILLISECOND_NS))?;
        // A quick route that has slowed may still be quicker than most.
        let slowed = during.entries.iter().filter_map(|now| {
            let usual = before.entries.iter().find(|usual| usual.operation == now.operation)?.requests;
            let added_ns = (now.requests.mean_ns - usual.mean_ns).saturating_mul(now.requests.count as i64);
            Some((added_ns, [now.operation.service, now.operation.method], usual.p99_ns))
        });
        let mut slowed = Vec::from_iter(slowed);
        slowed.sort_by_key(|&(added_ns, ..)| Reverse(added_ns));
        Ok(SlowTraces {
            start_ns: Bounds::between(Some(since_ns), None),
            usual_ns: before.steps[0].requests.p99_ns,
            usual_by_entry_ns: slowed.into_iter().take(SLOW_ENTRIES_MAX).map(|(_, entry, ns)| (entry, ns)).collect(),
        })
    }

    async fn commit(&self, command: OversightCommand) -> Result<(), Problem> {
        self.catalog.propose(Command::Oversight(command)).await.map(drop).map_err(Problem::unavailable)
    }
}
