//! The leader's task: asks for the verdict on the present again and again, and records incidents in the catalog.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use reqpath_catalog::{Catalog, Charge, Command, EndReason, Ending, Incident, Oversight, OversightCommand};
use reqpath_records::{MILLISECOND_NS, SECOND_NS};
use reqpath_store::{Bounds, RollupQuery, SlowTraces};
use tokio::time::{Instant, sleep};

use super::judge::{Accused, Look, REACHES_MS, Suspicion, Turn, Vigil};
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;
use crate::v1::{Asker, Mood, OverviewQuery, Suspect, overview_of};
use crate::{Moment, Period};

const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(6);
const REST_FACTOR: u32 = 10;
/// One look in this many is a long one too.
const LONG_LOOKS_APART: u64 = 5;
/// A trace of an incident is slow if it took longer than 99% of its kind did in this time before.
const USUAL_NS: i64 = 300 * SECOND_NS;
const SLOW_ENTRIES_MAX: usize = 32;
/// Each takes a look of its own.
const ONGOING_MAX: usize = 4;
/// Harm that has lasted this long fills the longest look's baseline too, and accuses nobody.
const BECOMES_USUAL_MS: i64 = 4 * REACHES_MS[1];

struct Watch {
    sources: Arc<Sources>,
    catalog: Catalog,
    suspicions: [Suspicion; 2],
    /// By their incidents' ids.
    vigils: BTreeMap<i64, Vigil>,
    /// The services, and whether they fail, that have been found to be part of the incidents that go on.
    company: BTreeSet<(String, bool)>,
}

/// What a new incident follows.
struct Past {
    last_id: Option<i64>,
    /// With its beginning.
    last_ended: Option<(i64, Ending)>,
    /// Of the incidents that were closed before their harm could become usual.
    accepted: Vec<Charge>,
}

impl Past {
    fn of(Oversight { incidents, .. }: &Oversight, now_ms: i64) -> Self {
        let ended = incidents.iter().filter_map(|it| Some((it.since_ms, it.end?)));
        let closed = incidents.iter().filter(|it| it.end_reason() == Some(EndReason::Closed));
        Past {
            last_id: incidents.back().map(|last| last.id),
            last_ended: ended.max_by_key(|(_, end)| end.until_ms),
            accepted: closed.filter(|it| now_ms - it.id < BECOMES_USUAL_MS).map(|it| it.charge.clone()).collect(),
        }
    }
}

pub(super) async fn keep_watching(sources: Arc<Sources>, catalog: Catalog) -> Infallible {
    let (vigils, company) = Default::default();
    let mut watch = Watch { sources, catalog, suspicions: REACHES_MS.map(Suspicion::new), vigils, company };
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

fn accused(Suspect { finding, is_clear, is_felt, last_hot }: Suspect) -> Option<Accused> {
    let place = finding.place?;
    let charge = Charge {
        headline: format!("{} {}", place.service, finding.headline),
        service: place.service,
        method: place.method,
        is_failing: finding.mood == Mood::Failing,
        is_sure: finding.sure,
        detail: finding.detail,
        confined_to: finding.confined_to.unwrap_or_default(),
        example: finding.example,
    };
    Some(Accused { charge, is_clear, felt_after_ms: last_hot.filter(|_| is_felt).map(|step| step.since_ms) })
}

/// Whether `other` is of the same service, and no graver.
fn covers(charge: &Charge, other: &Charge) -> bool {
    charge.service == other.service && (charge.is_failing || !other.is_failing)
}

impl Watch {
    async fn look_around(&mut self, with_long_look: bool) -> Result<(), Problem> {
        if self.sources.stored().await?.is_none() {
            return Ok(());
        }
        let now_ms = self.sources.pulse().await?.now_ns / MILLISECOND_NS;
        let (ongoing, past) = self
            .catalog
            .read(|state| (Vec::from_iter(state.oversight.ongoing().cloned()), Past::of(&state.oversight, now_ms)));
        if !self.vigils.keys().eq(ongoing.iter().map(|it| &it.id)) {
            let mut vigils = std::mem::take(&mut self.vigils);
            self.vigils.extend(ongoing.iter().map(|it| (it.id, vigils.remove(&it.id).unwrap_or(Vigil::new(now_ms)))));
            (self.suspicions, self.company) = (REACHES_MS.map(Suspicion::new), BTreeSet::new());
        }
        for incident in &ongoing {
            self.follow(incident.clone(), &ongoing, now_ms).await?;
        }
        if ongoing.len() < ONGOING_MAX { self.search(&ongoing, past, now_ms, with_long_look).await } else { Ok(()) }
    }

    async fn look(&self, period: Period, usual_until_ms: Option<i64>) -> Result<Look, Problem> {
        let [since, until] = [period.since_ns(), period.until_ns()].map(|time_ns| Some(Moment::UnixNs(time_ns)));
        let (overview, suspects) = overview_of(
            &self.sources,
            OverviewQuery { since, until, ..Default::default() },
            Asker::Watch { usual_until_ms },
        )
        .await?;
        let (is_all_clear, requests) = (overview.finding.mood == Mood::Calm, overview.totals.requests.calls);
        let has_failed_requests = overview.totals.requests.failed > 0;
        Ok(Look {
            period,
            is_all_clear,
            requests,
            has_failed_requests,
            accused: suspects.into_iter().filter_map(accused).collect(),
        })
    }

    async fn search(
        &mut self,
        ongoing: &[Incident],
        Past { last_id: after, last_ended, accepted }: Past,
        now_ms: i64,
        with_long_look: bool,
    ) -> Result<(), Problem> {
        // One that has had no all-clear must not be what the next is held against.
        let unclear = last_ended
            .filter(|(_, end)| end.reason == EndReason::NoLongerSeen && now_ms - end.until_ms < REACHES_MS[1]);
        for reach in 0..=usize::from(with_long_look) {
            let period = self.suspicions[reach].period(now_ms, last_ended.map_or(0, |(_, end)| end.until_ms));
            let mut look = self.look(period, unclear.map(|(since_ms, _)| since_ms)).await?;
            look.accused.retain(|it| !accepted.iter().any(|charge| covers(charge, &it.charge)));
            if !ongoing.is_empty() {
                // Whoever is in doubt may only be an echo of those.
                look.accused.retain(|Accused { charge, is_clear, felt_after_ms }| {
                    *is_clear
                        && felt_after_ms.is_some()
                        && ongoing.iter().all(|it| it.charge.service != charge.service)
                        && !self.company.contains(&(charge.service.clone(), charge.is_failing))
                });
                look.accused.iter_mut().for_each(|it| it.charge.is_sure = true);
            }
            let Some((charge, since_ms)) = self.suspicions[reach].weigh(look) else { continue };
            if self.began_with(ongoing, &charge).await? {
                self.company.insert((charge.service, charge.is_failing));
                continue;
            }
            let (id, slow) = (now_ms.max(after.map_or(0, |id| id + 1)), self.slow_traces(since_ms, now_ms).await?);
            tracing::info!(id, "an incident: {}", charge.headline);
            let incident = Box::new(Incident { id, since_ms, end: None, charge, slow, told: Default::default() });
            return self.commit(OversightCommand::Declare { after, incident }).await;
        }
        Ok(())
    }

    /// Whether this harm was there when one of the incidents was declared. The traces tell, so a next leader agrees.
    async fn began_with(&self, ongoing: &[Incident], charge: &Charge) -> Result<bool, Problem> {
        let is_same = |it: &Accused| it.felt_after_ms.is_some() && covers(&it.charge, charge);
        for &Incident { id, since_ms, .. } in ongoing {
            if self.look(Period { since_ms, until_ms: id }, None).await?.accused.iter().any(is_same) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The present is held against the time before the incident, which would otherwise become what is usual.
    async fn follow(
        &mut self,
        Incident { id, since_ms, charge, slow, .. }: Incident,
        ongoing: &[Incident],
        now_ms: i64,
    ) -> Result<(), Problem> {
        let mut look = self.look(self.vigils[&id].period(now_ms), Some(since_ms)).await?;
        look.accused
            .retain(|accused| ongoing.iter().all(|it| it.id == id || it.charge.service != accused.charge.service));
        let turn = self.vigils.get_mut(&id).and_then(|vigil| vigil.weigh(&charge, look));
        let (charge, slow, end) = match turn {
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
            // With nothing before, every trace would be slow.
            usual_ns: if before.steps[0].requests.count > 0 { &before } else { &during }.steps[0].requests.p99_ns,
            usual_by_entry_ns: slowed.into_iter().take(SLOW_ENTRIES_MAX).map(|(_, entry, ns)| (entry, ns)).collect(),
        })
    }

    async fn commit(&self, command: OversightCommand) -> Result<(), Problem> {
        self.catalog.propose(Command::Oversight(command)).await.map(drop).map_err(Problem::unavailable)
    }
}
