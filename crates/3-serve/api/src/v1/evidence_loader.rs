//! Gathers what the model of blame needs to judge a period: its steps, those before it, and what is open now.

use std::time::Duration;

use futures::future::{OptionFuture, try_join_all};
use reqpath_blame::{Case, Evidence, Steps, Timeline, Unusual, topic};
use reqpath_records::{Exchange, MILLISECOND_NS, Name};
use reqpath_store::{About, Filter, OPERATION_GRAIN_NS, Operation, Rollup, RollupQuery, Search, round_grain_ns};

use super::tally::whole;
use crate::Period;
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;
use crate::status_snapshot::StatusSnapshot;

const GRAIN_MS: i64 = OPERATION_GRAIN_NS / MILLISECOND_NS;
const STEPS_MAX: i64 = 24;
/// The steps before a period cover this many times its length, and at least this long.
const EARLIER_LENGTHS: i64 = 2;
const EARLIER_MS_MIN: i64 = 150_000;
/// A sample is also taken from this long before those steps, so that a long slowdown does not become what is usual.
const DISTANCES_MS: [i64; 3] = [24 * 3_600_000, 4 * 3_600_000, 30 * 60_000];
const DISTANT_MS: i64 = 40_000;
/// Each consumer at rest takes an evidence loader of its own.
const RESTING_MAX: usize = 8;
/// Each callee that is cleared of its caller's failures takes a read of its instances.
const CLEARED_MAX: usize = 12;
/// The watch's looks of one round share what is open.
const ROUND_OF_LOOKS: Duration = Duration::from_secs(1);

/// Which requests are asked about.
#[derive(Clone, Default)]
pub(super) struct Scope {
    pub entry_service: Option<String>,
    pub entry_method: Option<String>,
    pub labels: Vec<(String, String)>,
    pub fronts: Vec<String>,
    /// The earlier steps end here, and not where the period begins.
    pub usual_until_ms: Option<i64>,
    /// Much the same is asked every few seconds.
    pub is_repeated: bool,
    /// Of all roll-ups that were read for them.
    pub unread: Unread,
}

pub struct EvidenceLoader {
    /// Of all that ran, and of the requests that were asked about if those are fewer.
    pub fleet: Evidence,
    narrowed: Option<Evidence>,
    /// Whether the period reaches the present, but the linkers did not say what is open.
    pub lacks_open_requests: bool,

    steps: Vec<Period>,
    queries: Vec<RollupQuery>,
}

impl Scope {
    pub fn is_narrowed(&self) -> bool {
        self.entry_service.is_some() || self.entry_method.is_some() || !self.labels.is_empty()
    }

    pub async fn rollup(&self, sources: &Sources, query: RollupQuery) -> Result<Rollup, Problem> {
        let Scope { entry_service, entry_method, labels, fronts, is_repeated, unread, .. } = self.clone();
        Ok(sources
            .traces
            .rollup(&RollupQuery { entry_service, entry_method, labels, fronts, is_repeated, ..query })
            .await?
            .noting(&unread))
    }

    async fn rollups(&self, sources: &Sources, queries: &[RollupQuery]) -> Result<Vec<Rollup>, Problem> {
        try_join_all(queries.iter().map(|query| self.rollup(sources, query.clone()))).await
    }
}

/// The distant samples and then the recent steps, of which one begins with the period. With the number of samples.
fn queries(period: Period, usual_until_ms: Option<i64>, stored: Period) -> (Vec<RollupQuery>, usize) {
    let period = period.widened(OPERATION_GRAIN_NS);
    let usual_until_ms = usual_until_ms.map_or(period.since_ms, |it| it / GRAIN_MS * GRAIN_MS).min(period.since_ms);
    let earlier_ms =
        (EARLIER_LENGTHS * period.length_ms()).max(EARLIER_MS_MIN).min(usual_until_ms - stored.since_ms).max(0);
    let step_ms = ((period.length_ms() + earlier_ms - 1) / (STEPS_MAX * GRAIN_MS) + 1) * GRAIN_MS;
    let mut since_ms = (usual_until_ms - (earlier_ms + step_ms - 1) / step_ms * step_ms).max(0);
    let judged = Period { since_ms: period.since_ms - earlier_ms, ..period };
    let grain_ns = round_grain_ns(step_ms.saturating_mul(MILLISECOND_NS));
    if judged.is_long() && earlier_ms > 0 {
        since_ms = Period { since_ms: usual_until_ms - earlier_ms, ..period }.widened(grain_ns).since_ms.max(0);
    }
    let distant = DISTANCES_MS.into_iter().map(|distance_ms| (since_ms - distance_ms).max(stored.since_ms));
    let mut distant: Vec<_> = distant.filter(|&from_ms| from_ms < since_ms).collect();
    distant.dedup();
    let distant =
        distant.into_iter().map(|from_ms| Period { since_ms: from_ms, until_ms: since_ms.min(from_ms + DISTANT_MS) });
    let mut queries: Vec<_> =
        distant.map(|sample| RollupQuery { step_ns: 2 * OPERATION_GRAIN_NS, ..whole(sample, true) }).collect();
    let samples = queries.len();
    if judged.is_long() {
        let usual = (earlier_ms > 0).then_some(Period { since_ms, until_ms: usual_until_ms });
        queries.extend(
            usual.into_iter().chain([period]).flat_map(|it| round_steps(it, step_ms, grain_ns / MILLISECOND_NS)),
        );
        return (queries, samples);
    }
    // A whole last step would reach into what came after a past period, so that one is read by itself.
    let rest_ms = if period.until_ms < stored.until_ms { period.length_ms() % step_ms } else { 0 };
    let until_ms = period.until_ms - rest_ms;
    let step_ns = step_ms.saturating_mul(MILLISECOND_NS);
    if usual_until_ms < period.since_ms {
        let usual = Period { since_ms: std::mem::replace(&mut since_ms, period.since_ms), until_ms: usual_until_ms };
        queries.extend((usual.length_ms() > 0).then(|| RollupQuery { step_ns, ..whole(usual, true) }));
    }
    queries.push(RollupQuery { step_ns, ..whole(Period { since_ms, until_ms }, true) });
    queries.extend((rest_ms > 0).then(|| whole(Period { since_ms: until_ms, ..period }, true)));
    (queries, samples)
}

/// The first and the last step take up the odd ends, and are from a half to one and a half times as long as the others.
fn round_steps(period: Period, step_ms_min: i64, grain_ms: i64) -> Vec<RollupQuery> {
    let step_ms = ((step_ms_min - 1) / grain_ms + 1) * grain_ms;
    let step_ns = step_ms.saturating_mul(MILLISECOND_NS);
    let since_ms = (period.since_ms + step_ms + grain_ms / 2) / grain_ms * grain_ms;
    let until_ms = since_ms + (period.until_ms - step_ms / 2 - since_ms).div_euclid(step_ms) * step_ms;
    if until_ms < since_ms {
        return vec![whole(period, true)];
    }
    let between = (since_ms < until_ms).then(|| RollupQuery { step_ns, ..whole(Period { since_ms, until_ms }, true) });
    let [first, last] = [Period { until_ms: since_ms, ..period }, Period { since_ms: until_ms, ..period }];
    [whole(first, true)].into_iter().chain(between).chain([whole(last, true)]).collect()
}

fn of_members(query: &RollupQuery) -> RollupQuery {
    RollupQuery { about: About::Members, operations: false, is_needed_whole: true, ..query.clone() }
}

fn steps_of(rollup: &Rollup) -> impl Iterator<Item = Period> {
    let at_ms = |step: usize| rollup.from_ns / MILLISECOND_NS + step as i64 * (rollup.step_ns / MILLISECOND_NS);
    (0..rollup.steps.len()).map(move |step| Period { since_ms: at_ms(step), until_ms: at_ms(step + 1) })
}

/// A step that lies mostly outside the period may hold another incident, so it is left out if the others suffice.
fn timeline(steps: &[Period], distant: usize, period: Period, stored: Period) -> Timeline {
    let length_ms = |step: usize, within: Period| {
        steps[step].overlap(stored).and_then(|kept| kept.overlap(within)).map_or(0, Period::length_ms)
    };
    let touched = (distant..steps.len()).filter(|&step| length_ms(step, period) > 0);
    let inside = touched.clone().filter(|&step| 2 * length_ms(step, period) >= length_ms(step, stored));
    let suffices = 3 * inside.clone().map(|step| length_ms(step, period)).sum::<i64>() >= 2 * period.length_ms();
    let judged = if suffices { inside.collect() } else { touched.clone().collect() };
    Timeline {
        seconds: (0..steps.len()).map(|step| length_ms(step, stored) as f64 / 1e3).collect(),
        period: judged,
        fringe: Steps::from_iter(touched) - judged,
        distant: (0..distant).collect(),
        stored_seconds: stored.length_ms() as f64 / 1e3,
        restarts: 0,
        skips_incident: false,
    }
}

impl EvidenceLoader {
    /// Also sets the scope's fronts. They seldom change, so the last ones are tried first.
    pub(super) async fn hold(
        sources: &Sources,
        scope: &mut Scope,
        period: Period,
        stored: Option<Period>,
        status_snapshot: &StatusSnapshot,
    ) -> Result<Self, Problem> {
        let stored = status_snapshot.observed(stored.unwrap_or(period));
        let (mut queries, samples) = queries(period, scope.usual_until_ms, stored);
        queries.iter_mut().for_each(|it| it.sampled_like_ns = Some([period.since_ns(), period.until_ns()]));
        scope.fronts = sources.fronts.lock().clone();
        let present = OptionFuture::from(status_snapshot.is_present(period).then(|| {
            sources.present(status_snapshot, if scope.is_repeated { ROUND_OF_LOOKS } else { Duration::ZERO })
        }));
        let mut everything = Scope { entry_service: None, entry_method: None, labels: Vec::new(), ..scope.clone() };
        let (rollups, present) = tokio::join!(everything.rollups(sources, &queries), present);
        let lacks_open_requests = matches!(present, Some(None));
        let (mut rollups, present) = (rollups?, present.flatten());
        let steps: Vec<Period> = rollups.iter().flat_map(steps_of).collect();
        let distant = rollups[..samples].iter().map(|rollup| rollup.steps.len()).sum();
        let timeline = Timeline {
            restarts: status_snapshot.restarts(period),
            skips_incident: scope.usual_until_ms.is_some()
                && !steps[distant..].is_sorted_by(|one, next| one.until_ms >= next.since_ms),
            ..timeline(&steps, distant, period, stored)
        };
        let evidence = |rollups: &[Rollup], present| Evidence::new(timeline.clone(), rollups, present);
        let mut fleet = evidence(&rollups, present.as_deref());
        let fronts: Vec<String> = fleet.fronts().iter().map(Name::to_string).collect();
        if fronts != scope.fronts {
            (everything.fronts, scope.fronts, *sources.fronts.lock()) = (fronts.clone(), fronts.clone(), fronts);
            rollups = everything.rollups(sources, &queries).await?;
            fleet = evidence(&rollups, present.as_deref());
        }
        let callees = fleet.callees_to_clear();
        if callees.len() <= CLEARED_MAX && !lacks_open_requests {
            let is_whole = |&step: &usize| status_snapshot.blind_spot(steps[step]).is_none();
            fleet.note_whole_steps((0..steps.len()).filter(is_whole).collect());
            for callee in callees {
                let of_callee = |query| RollupQuery { service: Some(callee.to_string()), ..of_members(query) };
                let queries = Vec::from_iter(queries.iter().map(of_callee));
                fleet.note_instances(callee, &everything.rollups(sources, &queries).await?);
            }
        }
        let mut narrowed = None;
        if scope.is_narrowed() {
            rollups = scope.rollups(sources, &queries).await?;
            narrowed = Some(evidence(&rollups, present.as_deref()));
        }
        Ok(EvidenceLoader { fleet, narrowed, lacks_open_requests, steps, queries })
    }

    /// It reads every instance's roll-ups, so it is asked last.
    pub(super) async fn odd_instance(&self, sources: &Sources, scope: &Scope) -> Result<Option<Unusual>, Problem> {
        let scope = Scope { entry_service: None, entry_method: None, ..scope.clone() };
        let from_traces = !scope.labels.is_empty();
        let queries = Vec::from_iter(self.queries.iter().map(|query| RollupQuery { from_traces, ..of_members(query) }));
        let rollups = scope.rollups(sources, &queries).await?;
        Ok(self.case().requests.odd_instance(&rollups))
    }

    /// A consumer that rests for longer than the steps reach is judged over the time since its last message.
    pub(super) async fn stopped_consumer(
        &self,
        sources: &Sources,
        scope: &Scope,
        period: Period,
        stored: Option<Period>,
        status_snapshot: &StatusSnapshot,
    ) -> Result<Option<Unusual>, Problem> {
        let queues = self.fleet.unserved_queues();
        if queues.is_empty() {
            return Ok(None);
        }
        // What is out of reach so long before takes nothing from the period.
        let scope = Scope { unread: Unread::default(), ..scope.clone() };
        let reach = Period { since_ms: (period.since_ms - DISTANCES_MS[0]).max(0), ..period };
        let operations = sources.traces.operations_in(reach).await?.noting(&scope.unread);
        let is_consumer = |it: &Operation| topic(it.method, Exchange::Process).is_some_and(|it| queues.contains(it));
        for Operation { service, method, .. } in operations.into_iter().filter(is_consumer).take(RESTING_MAX) {
            let filter = Filter {
                from_ns: Some(reach.since_ns()),
                until_ns: Some(reach.until_ns()),
                service: Some(service.to_string()),
                method: Some(method.to_string()),
                ..Filter::default()
            };
            let found = sources.traces.search(&Search { filter, limit: 1, after: None }).await?;
            let Some(last) = found.noting(&scope.unread).traces.pop() else { continue };
            let since = Period::around(last.start_ns, period.until_ns());
            let longer = EvidenceLoader::hold(sources, &mut scope.clone(), since, stored, status_snapshot).await?;
            if let Some(sign) = longer.case().stopped(service, method) {
                return Ok(Some(sign));
            }
        }
        Ok(None)
    }

    pub fn case(&self) -> Case<'_> {
        Case { requests: self.narrowed.as_ref().unwrap_or(&self.fleet), fleet: &self.fleet }
    }

    /// The step that holds a time, or else the nearest.
    pub fn step_at(&self, time_ms: i64) -> usize {
        self.steps.partition_point(|step| step.until_ms <= time_ms).min(self.steps.len() - 1)
    }

    pub fn last_of(&self, steps: Steps) -> Option<Period> {
        steps.last().map(|step| self.steps[step])
    }

    /// The last of these steps, with those that lead up to it without a gap.
    pub fn last_run_of(&self, steps: Steps) -> Option<Period> {
        let join = |run: Period, step: Period| {
            if step.until_ms == run.since_ms { Period { since_ms: step.since_ms, ..run } } else { run }
        };
        self.each_of(steps).rev().reduce(join)
    }

    pub fn each_of(&self, steps: Steps) -> impl DoubleEndedIterator<Item = Period> {
        steps.iter().map(|step| self.steps[step])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_steps_of_a_long_period_cover_it_exactly_and_are_round_but_for_its_ends() {
        let stored = Period { since_ms: 1_799_150_000_000, until_ms: 1_799_150_000_000 + 15 * 86_400_000 };
        for length_ms in (61..120_000).step_by(97).map(|grains| grains * GRAIN_MS) {
            let period = Period { since_ms: stored.until_ms - 70_000 - length_ms, until_ms: stored.until_ms - 70_000 };
            let (queries, samples) = queries(period, None, stored);
            assert!(queries.is_sorted_by(|one, next| one.until_ns <= next.from_ns));
            assert!(queries[samples..].is_sorted_by(|one, next| one.until_ns == next.from_ns));
            let edges_ns = Vec::from_iter(queries[samples..].iter().flat_map(|it| {
                (it.from_ns..it.until_ns).step_by(if it.step_ns == 0 { usize::MAX } else { it.step_ns as usize })
            }));
            assert!(edges_ns.contains(&period.since_ns()) && queries.last().unwrap().until_ns == period.until_ns());
            assert!(edges_ns.iter().all(|&it| it == period.since_ns() || it % (60_000 * MILLISECOND_NS) == 0));
            assert!((11..=27).contains(&edges_ns.len()), "{length_ms}: {}", edges_ns.len());
        }
    }
}
