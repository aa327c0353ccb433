//! The leader's task: asks for the verdict on the present again and again, and records incidents in the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use reqpath_api::reading::{Asker, Review, Sources, Suspect, overview_of};
use reqpath_api::text::percent;
use reqpath_api::v1::{Mood, Overview, OverviewQuery};
use reqpath_api::{Health, Moment, Period, Problem};
use reqpath_catalog::{
    Alerting, AlertingCommand, Catalog, Charge, Command, EndReason, Ending, Ill, Incident, Routing, Subject,
};
use reqpath_records::MILLISECOND_NS;
use reqpath_store::{Bounds, SlowTraces, Traces};
use tokio::time::{Instant, sleep};

use super::dating;
use super::judge::{self, Accused, GRAIN_MS, Look, REACHES_MS, Suspicion};
use super::mishaps::without_mishaps;
use super::overflow;
use super::recovery_check::{Check, HARMED_MAX, RecoveryCheck, Turn, is_at_entry};
use super::service_labels;
use super::slow_traces::slow_traces;

const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(6);
const REST_FACTOR: u32 = 10;
/// One look in this many is a long one too.
const LONG_LOOKS_APART: u64 = 5;
/// Each takes a look of its own, so further ones are told as one.
const ONGOING_MAX: usize = 4;
/// Harm that has lasted this long fills the steps before the longest look, and then the samples from long before.
const BECOMES_USUAL_MS: [i64; 2] = [4 * REACHES_MS[1], 25 * 3_600_000];
const LABELS_EARLIER_MS: i64 = 120_000;

/// Finds incidents and follows them. A test can drive it without a catalog.
pub struct Watch {
    sources: Arc<Sources>,
    round: u64,
    suspicions: [Suspicion; 2],
    /// By their incidents' ids.
    recovery_checks: BTreeMap<i64, RecoveryCheck>,
    /// The services, and whether they fail, that have been found to be part of the incidents that go on.
    company: BTreeSet<(String, bool)>,
    /// The closed incidents whose harm has since begun anew or got worse, by their ids.
    relapsed: BTreeSet<i64>,
}

/// What a look builds on.
pub struct Past {
    ongoing: Vec<Incident>,
    last_id: Option<i64>,
    restored_ms: i64,
    /// With its beginning.
    last_ended: Option<(i64, Ending)>,
    /// When each service's last one ended.
    ends_ms: BTreeMap<String, i64>,
    closed: Vec<Incident>,
    /// With when each ended.
    slow: Vec<(i64, SlowTraces)>,
}

impl Past {
    pub fn of(alerting @ Alerting { incidents, .. }: &Alerting) -> Self {
        let ended = incidents.iter().filter_map(|it| Some((it, it.end?)));
        let closed = incidents.iter().filter(|it| it.end_reason() == Some(EndReason::Closed));
        Past {
            ongoing: alerting.ongoing().cloned().collect(),
            last_id: incidents.back().map(|last| last.id),
            restored_ms: alerting.restored_ms,
            last_ended: ended.clone().map(|(it, end)| (it.since_ms, end)).max_by_key(|(_, end)| end.until_ms),
            ends_ms: ended.map(|(it, end)| (it.charge.service.clone(), end.until_ms)).collect(),
            closed: closed.cloned().collect(),
            slow: incidents.iter().map(|it| (it.end.map_or(i64::MAX, |end| end.until_ms), it.slow.clone())).collect(),
        }
    }
}

pub(super) async fn keep_watching(sources: Arc<Sources>, catalog: Catalog) -> Infallible {
    let mut watch = Watch::of(sources);
    loop {
        let began = Instant::now();
        let round = async {
            for mut command in watch.look_around(catalog.read(|state| Past::of(&state.alerting))).await? {
                // A leader of the previous release would go on without the labels, and so page a second time.
                if let AlertingCommand::Declare { incident, .. } = &mut command {
                    incident.routing.take_if(|_| !catalog.has_fifth_level());
                }
                catalog.propose(Command::Alerting(command)).await.map_err(Problem::unavailable)?;
            }
            Ok::<_, Problem>(())
        };
        if let Err(problem) = round.await {
            tracing::debug!("no verdict for now: {}", problem.error);
        }
        sleep((REST_FACTOR * began.elapsed()).clamp(PAUSE_MIN, PAUSE_MAX)).await;
    }
}

fn accused(
    Suspect { finding, is_clear, is_certain, is_felt, last_hot, last_calm, first_hot, mut harmed, harm }: Suspect,
) -> Option<Accused> {
    let place = finding.place?;
    harmed.truncate(HARMED_MAX);
    let charge = Charge {
        headline: format!("{} {}", place.service, finding.headline),
        service: place.service,
        method: place.method,
        is_failing: finding.mood == Mood::Failing,
        is_sure: finding.sure,
        detail: finding.detail,
        confined_to: finding.confined_to.unwrap_or_default(),
        example: finding.example,
        harmed,
    };
    let felt_after_ms = last_hot.filter(|_| is_felt).map(|step| step.since_ms);
    let onset = first_hot.map(|hot| Period { since_ms: last_calm.unwrap_or(hot).since_ms, ..hot });
    Some(Accused {
        charge,
        is_clear,
        is_certain,
        is_settled: harm.culprit.is_settled(),
        felt_after_ms,
        onset,
        last_hot,
        is_recent: last_calm.is_some(),
        through: finding.through,
    })
}

/// Whether `other` is of the same service, and no graver.
fn covers(charge: &Charge, other: &Charge) -> bool {
    charge.service == other.service && (charge.is_failing || !other.is_failing)
}

/// Whether each harms some entries, and none that the other does or serves.
fn are_apart(one: &Charge, other: &Charge) -> bool {
    let entries = |charge: &Charge| {
        Vec::from_iter(charge.harmed.iter().filter_map(|it| match it.indicator.subject {
            Subject::Entry(service, method) => Some((service, method)),
            Subject::Culprit(..) => None,
        }))
    };
    [(one, other), (other, one)].into_iter().all(|(one, other)| {
        let (own, others) = (entries(one), entries(other));
        !own.is_empty() && own.iter().all(|it| !others.contains(it) && it.0.as_str() != other.service)
    })
}

/// Whether failures clearly began in it, which did not come from waiting. Another's fault reaches a service that it does not
/// fail only by holding it up.
fn fails_by_itself(Accused { charge, is_clear, .. }: &Accused) -> bool {
    let own = charge.harmed.iter().filter(|it| matches!(it.indicator.subject, Subject::Culprit(..)));
    let ills = Vec::from_iter(own.map(|it| it.indicator.ill));
    *is_clear && ills.contains(&Ill::Failed) && ills.iter().all(|it| matches!(it, Ill::Failed | Ill::FailedCalls))
}

impl Watch {
    pub fn new(traces: Arc<dyn Traces>, health: Arc<dyn Health>) -> Self {
        Watch::of(Arc::new(Sources::new(traces, Some(health))))
    }

    fn of(sources: Arc<Sources>) -> Self {
        let (recovery_checks, company, relapsed) = Default::default();
        Watch { sources, round: 0, suspicions: REACHES_MS.map(Suspicion::new), recovery_checks, company, relapsed }
    }

    /// What a reader is told.
    pub async fn overview(&self, query: OverviewQuery) -> Result<Overview, Problem> {
        Ok(overview_of(&self.sources, query, Asker::Reader).await?.overview)
    }

    /// Gives what is to be recorded. It is meant to be asked every few seconds.
    pub async fn look_around(&mut self, past: Past) -> Result<Vec<AlertingCommand>, Problem> {
        let with_long_look = self.round.is_multiple_of(LONG_LOOKS_APART);
        self.round += 1;
        if self.sources.stored().await?.is_none() {
            return Ok(Vec::new());
        }
        let (now_ms, ongoing) = (self.sources.status_snapshot().await?.now_ns / MILLISECOND_NS, &past.ongoing);
        if !self.recovery_checks.keys().eq(ongoing.iter().map(|it| &it.id)) {
            let mut recovery_checks = std::mem::take(&mut self.recovery_checks);
            self.recovery_checks.extend(
                ongoing.iter().map(|it| (it.id, recovery_checks.remove(&it.id).unwrap_or(RecoveryCheck::new(now_ms)))),
            );
            (self.suspicions, self.company) = (REACHES_MS.map(Suspicion::new), BTreeSet::new());
        }
        let mut commands = Vec::new();
        for incident in ongoing {
            commands.extend(self.follow(incident.clone(), ongoing, now_ms).await?);
        }
        if overflow::named(ongoing) < ONGOING_MAX || ongoing.iter().all(|it| !overflow::is_one(&it.charge)) {
            commands.extend(self.search(&past, now_ms, with_long_look).await?);
        }
        Ok(commands)
    }

    async fn look(&self, period: Period, usual_until_ms: Option<i64>) -> Result<Look, Problem> {
        Ok(self.look_at(&Charge::default(), period, usual_until_ms).await?.0)
    }

    async fn look_at(
        &self,
        charge: &Charge,
        period: Period,
        usual_until_ms: Option<i64>,
    ) -> Result<(Look, Vec<Check>), Problem> {
        let [since, until] = [period.since_ns(), period.until_ns()].map(|time_ns| Some(Moment::UnixNs(time_ns)));
        let query = OverviewQuery { since, until, ..Default::default() };
        // An incident that is dated by whole steps may have begun in the step before. That harm would lead up to any later one.
        let usual_until_ms = usual_until_ms.map(|began_ms| began_ms - 1);
        let Review { overview, suspects, is_blind, evidence_loader } =
            overview_of(&self.sources, query, Asker::Watch { usual_until_ms }).await?;
        // What follows an incident must see all that is left of it.
        let suspects = if charge.service.is_empty() {
            without_mishaps(&self.sources, &overview, suspects).await?
        } else {
            suspects
        };
        let look = Look {
            period: Period { since_ms: period.since_ms.max(overview.period.since_ms), ..period },
            is_all_clear: overview.finding.mood == Mood::Calm,
            is_blind,
            requests: overview.totals.requests.calls,
            has_failed_requests: overview.totals.requests.failed > 0,
            accused: suspects.into_iter().filter_map(accused).collect(),
        };
        let readings = charge.harmed.iter().map(|it| evidence_loader.fleet.read(it, &charge.service));
        Ok((
            look,
            readings
                .map(|it| Check {
                    recovery: it.recovery,
                    last_hot: evidence_loader.last_of(it.hot),
                    trailing: evidence_loader.last_of(it.trailing),
                    is_anothers: it.is_anothers,
                    rest: it.rest,
                    bound: it.bound,
                })
                .collect(),
        ))
    }

    async fn search(
        &mut self,
        past: &Past,
        now_ms: i64,
        with_long_look: bool,
    ) -> Result<Option<AlertingCommand>, Problem> {
        let &Past { ref ongoing, last_id: after, last_ended, .. } = past;
        // One that has had no all-clear must not be what the next is held against.
        let unclear = last_ended
            .filter(|(_, end)| end.reason == EndReason::NoLongerSeen && now_ms - end.until_ms < REACHES_MS[1]);
        // One that only waits for the proof of its end has no echoes.
        let abated_ms =
            |it: &Incident| self.recovery_checks.get(&it.id).and_then(|recovery_check| recovery_check.abated_ms);
        let raging = Vec::from_iter(ongoing.iter().filter(|it| abated_ms(it).is_none()).cloned());
        let ends_ms = ongoing.iter().filter_map(abated_ms).chain(last_ended.map(|(_, end)| end.until_ms));
        let after_ms = ends_ms.fold(past.restored_ms, i64::max);
        for reach in 0..=usize::from(with_long_look) {
            let Some(period) = self.suspicions[reach].period(now_ms, after_ms) else { continue };
            let mut look = self.look(period, unclear.map(|(since_ms, _)| since_ms)).await?;
            look.accused.retain(|it| !self.is_accepted(past, it, now_ms));
            look.accused.retain(|it| ongoing.iter().all(|known| known.charge.service != it.charge.service));
            if !raging.is_empty() {
                // Whoever is in doubt may only be an echo of those.
                look.accused.retain(|Accused { charge, is_clear, felt_after_ms, .. }| {
                    *is_clear
                        && felt_after_ms.is_some()
                        && !self.company.contains(&(charge.service.clone(), charge.is_failing))
                });
                // The long look brings back what was too faint beside them at the time.
                look.accused.retain(|it| !it.is_over(now_ms));
                look.accused.iter_mut().for_each(|it| it.charge.is_sure = true);
            }
            let seen = look.period;
            let Some(Accused { charge, onset, .. }) = self.suspicions[reach].weigh(look) else { continue };
            if self.began_with(&raging, &charge).await? {
                self.company.insert((charge.service, charge.is_failing));
                continue;
            }
            let since_ms = self.beginning_ms(&charge, onset, seen, past).await?.min(now_ms - 1);
            let (id, slow) = (
                now_ms.max(after.map_or(0, |id| id + 1)),
                slow_traces(&self.sources, since_ms, now_ms, &past.slow).await?,
            );
            let charge = if overflow::named(ongoing) < ONGOING_MAX { charge } else { overflow::of(&[&charge]) };
            tracing::info!(id, "an incident: {}", charge.headline);
            let (routing, told) = (Some(self.routing(&charge, since_ms, now_ms).await?), BTreeMap::new());
            let incident = Box::new(Incident { id, since_ms, end: None, charge, slow, told, routing });
            return Ok(Some(AlertingCommand::Declare { after, incident }));
        }
        Ok(None)
    }

    /// A culprit that is down has served nothing since, so its labels come from before the incident too.
    async fn routing(&self, charge: &Charge, since_ms: i64, now_ms: i64) -> Result<Routing, Problem> {
        let period = Period { since_ms: (since_ms - LABELS_EARLIER_MS).max(0), until_ms: now_ms };
        let found = service_labels::by_service(&self.sources, Some(&charge.service), &charge.confined_to, period);
        let labels = found.await?.remove(&charge.service).unwrap_or_default();
        Ok(Routing { labels, severities: [charge.severity()].into() })
    }

    /// Whether an operator has closed an incident for this very harm.
    fn is_accepted(&mut self, past: &Past, accused: &Accused, now_ms: i64) -> bool {
        let calm_ms = accused.onset.filter(|_| accused.is_recent).map(|it| it.since_ms);
        past.closed.iter().filter(|it| covers(&it.charge, &accused.charge)).any(|&Incident { id, end, .. }| {
            let closed_ms = end.map_or(id, |it| it.until_ms);
            self.relapsed.extend((calm_ms > Some(id.max(closed_ms - 2 * GRAIN_MS))).then_some(id));
            let for_ms = match accused.onset {
                _ if accused.is_recent || self.relapsed.contains(&id) => BECOMES_USUAL_MS[0],
                Some(_) => BECOMES_USUAL_MS[1],
                None => i64::MAX,
            };
            now_ms - id < for_ms
        })
    }

    async fn beginning_ms(
        &self,
        charge: &Charge,
        onset: Option<Period>,
        seen: Period,
        past: &Past,
    ) -> Result<i64, Problem> {
        let Some(onset) = onset else {
            return Ok(dating::beginning_ms(&self.sources, &charge.harmed, seen, 0).await?.unwrap_or(seen.since_ms));
        };
        let first_hot_ms = onset.until_ms - GRAIN_MS;
        let earliest_ms = past.ends_ms.get(&charge.service).map_or(0, |&end_ms| end_ms.min(first_hot_ms));
        let within = Period { since_ms: onset.since_ms.max(earliest_ms), until_ms: onset.until_ms + GRAIN_MS };
        // Its own harm may have begun late in its last calm step.
        let is_beside = !past.ongoing.is_empty() || past.ends_ms.values().any(|&end_ms| end_ms > within.since_ms);
        let anothers_ms = if is_beside && within.since_ms < first_hot_ms { GRAIN_MS / 2 } else { 0 };
        Ok(dating::beginning_ms(&self.sources, &charge.harmed, within, anothers_ms).await?.unwrap_or(first_hot_ms))
    }

    /// Whether this harm was there when one of the incidents was declared, and may be its echo. The traces tell, so a next leader agrees.
    async fn began_with(&self, ongoing: &[Incident], charge: &Charge) -> Result<bool, Problem> {
        let is_same = |it: &Accused| it.felt_after_ms.is_some() && covers(&it.charge, charge);
        for &Incident { id, since_ms, charge: ref first, .. } in
            ongoing.iter().filter(|it| !are_apart(&it.charge, charge))
        {
            let accused = self.look(Period { since_ms, until_ms: id }, None).await?.accused;
            let is_own = |charge: &Charge| {
                accused.iter().any(|it| it.charge.service == charge.service && fails_by_itself(it))
                    && accused.iter().all(|it| !it.through.contains(&charge.service))
            };
            if accused.iter().any(is_same) && !(is_own(first) && is_own(charge)) {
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
    ) -> Result<Option<AlertingCommand>, Problem> {
        let (mut look, mut checks) =
            self.look_at(&charge, self.recovery_checks[&id].period(now_ms), Some(since_ms)).await?;
        if let Some(period) =
            self.recovery_checks[&id].culprits_period(now_ms).filter(|_| !charge.harmed.iter().all(is_at_entry))
        {
            let (_, longer) = self.look_at(&charge, period, Some(since_ms)).await?;
            (0..checks.len()).filter(|&at| !is_at_entry(&charge.harmed[at])).for_each(|at| checks[at] = longer[at]);
        }
        if overflow::is_one(&charge) {
            overflow::gather(&mut look, ongoing);
        }
        // That look skips the incident's time, and so the failures that opened a caller's breaker.
        let is_own = |it: &Accused| it.charge.service == charge.service;
        let is_new = |it: &Accused| {
            it.charge.is_failing && ongoing.iter().all(|known| known.charge.service != it.charge.service)
        };
        let has_failed = charge
            .harmed
            .iter()
            .map(|it| &it.indicator)
            .any(|it| it.ill == Ill::Failed && matches!(it.subject, Subject::Culprit(..)));
        if has_failed && look.accused.iter().any(is_new) && !look.accused.iter().any(is_own) {
            let lately = Period { since_ms: judge::since_ms(now_ms - REACHES_MS[0]), until_ms: now_ms };
            let is_behind =
                |own: &Accused| look.accused.iter().any(|it| is_new(it) && own.through.contains(&it.charge.service));
            if let Some(own) = self.look(lately, None).await?.accused.into_iter().find(is_own).filter(is_behind) {
                look.accused.retain(|it| !own.through.contains(&it.charge.service));
                look.accused.push(own);
            }
        }
        Ok(
            match self
                .recovery_checks
                .get_mut(&id)
                .and_then(|recovery_check| recovery_check.weigh(&charge, &look, &checks))
            {
                None => None,
                Some(Turn::Revised(charge)) => Some(AlertingCommand::Revise { id, charge, slow, end: None }),
                Some(Turn::Ended(Ending { until_ms, reason }, bound)) => {
                    let last_step = Period { since_ms: until_ms - GRAIN_MS, until_ms };
                    let until_ms = dating::end_ms(&self.sources, &charge.harmed, last_step)
                        .await?
                        .unwrap_or(until_ms)
                        .max(since_ms);
                    let unproven = bound.map_or(String::new(), |share| {
                        format!(
                            " Too few requests have come since to rule out that up to {} are still harmed.",
                            percent(share)
                        )
                    });
                    let slow =
                        SlowTraces { start_ns: Bounds { max: until_ms * MILLISECOND_NS, ..slow.start_ns }, ..slow };
                    Some(AlertingCommand::Revise {
                        id,
                        charge: Box::new(Charge {
                            detail: format!("{}{unproven}", charge.detail).trim().into(),
                            ..charge
                        }),
                        slow,
                        end: Some(Ending { until_ms, reason }),
                    })
                }
            },
        )
    }
}
