//! Holds back the requests of a process that has gone quiet, until it is known whether it did make calls.
//!
//! A request that lacks its calls is ready at once, about a second before its callees are found to have no caller. So
//! its home goes by what it knows sooner: the process has begun no call at all for a while, though requests like these
//! usually make some. That proves nothing, since a circuit breaker does the same, and only makes the requests wait.
//! They are marked if a callee turns up, or if they go on lasting as long as their calls used to make them.

use std::collections::VecDeque;
use std::ops::Range;

use reqpath_records::{Call, Fragment, HostProgress, IdlePeriod, Instance, Linked, Name, SECOND_NS, Span};
use rustc_hash::FxHashMap;

use crate::WAIT_NS;
use crate::dense_map::DenseMap;
use crate::fleet::{Fleet, NOTICE_NS};
use crate::habits::{Conduct, Habit, Habits};
use crate::inbox::Home;
use crate::warm::{Depth, warm_first};

/// An idle period is a call silence once its requests' stopping short is this unlikely, in nats: about one in 3,000.
const SURPRISE_MIN: f32 = 8.0;
/// A request is not held if fewer than one in fifty like it would have made another call.
const HELD_SURPRISE_MIN: f32 = 0.02;
/// The same as `SURPRISE_MIN` for requests that also last as if they made calls, less that of those that do not.
const WAITING_SURPRISE_MIN: f32 = 20.0;
/// Lengths are evidence for this long. An idle period that goes on is the process's new way, and is learned.
const WAITING_NS_MAX: i64 = 60 * SECOND_NS;
/// How long a new process that has made no call has its unfamiliar requests held.
const PROBATION_NS: i64 = 10 * SECOND_NS;
/// Requests that were open during a call silence are looked for this long after it.
const KEPT_NS: i64 = 20 * SECOND_NS;
const WARMED_PROCESSES_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct CallSilences {
    watches: DenseMap<Name, Watches>,
    /// By host, in order of arrival.
    held: FxHashMap<Name, VecDeque<HeldRequest>>,
}

/// One host's, sorted by process, since it may have had tens of thousands lately.
#[derive(Default)]
struct Watches(Vec<Watch>);

fn places_of(instance: Instance, sorted: &[Watch]) -> Range<usize> {
    let start = sorted.partition_point(|watch| watch.idle_period.instance.as_ptr() < instance.as_ptr());
    start..start + sorted[start..].iter().take_while(|watch| watch.idle_period.instance == instance).count()
}

impl Watches {
    fn of(&self, instance: Instance) -> &[Watch] {
        &self.0[places_of(instance, &self.0)]
    }

    fn of_mut(&mut self, instance: Instance) -> &mut [Watch] {
        let places = places_of(instance, &self.0);
        &mut self.0[places]
    }

    fn follow(&mut self, progress: &HostProgress, fleet: &Fleet) {
        let (known, watches) = (self.0.len(), &mut self.0);
        for watch in &mut *watches {
            (watch.idle_period.has_ended, watch.is_on_probation, watch.is_current) = (true, false, false);
        }
        for &idle_period in &progress.idle_periods {
            let watch = match places_of(idle_period.instance, &watches[..known])
                .find(|&place| watches[place].is_of(idle_period))
            {
                Some(place) => &mut watches[place],
                None => watches.push_mut(Watch::new(idle_period)),
            };
            (watch.idle_period, watch.is_current) = (idle_period, true);
            watch.is_on_probation = watch.is_new() && !fleet.services.is_leaf(idle_period.instance.service());
        }
        let kept_ns = progress.watermark_ns.saturating_sub(KEPT_NS);
        watches.retain(|watch| watch.is_current || watch.is_call_silence() && watch.idle_period.until_ns > kept_ns);
        watches.sort_by_key(|watch| watch.idle_period.instance.as_ptr());
    }
}

#[derive(Clone, Copy)]
struct Watch {
    idle_period: IdlePeriod,
    surprise: f32,
    waiting_surprise: f32,
    /// Of the held requests that turned out to lack nothing, since the last that did.
    explained_surprise: f32,
    is_on_probation: bool,
    /// The host's last step told of its idle period.
    is_current: bool,
}

struct HeldRequest {
    home: Home,
    conduct: Conduct,
    surprise: f32,
    idle_period: IdlePeriod,
    /// In cluster time: its part that lies in the idle period.
    from_ns: i64,
    until_ns: i64,
}

/// At a request's making no further call.
fn surprise(Habit { stopped, went_on }: Habit) -> f32 {
    (went_on as f32 / (stopped as f32 + 0.02)).ln_1p()
}

impl Watch {
    fn new(idle_period: IdlePeriod) -> Self {
        let (surprise, waiting_surprise, explained_surprise) = Default::default();
        Watch { idle_period, surprise, waiting_surprise, explained_surprise, is_on_probation: false, is_current: true }
    }

    fn is_new(&self) -> bool {
        self.idle_period.is_first && self.length_ns() < PROBATION_NS
    }

    fn is_of(&self, idle_period: IdlePeriod) -> bool {
        (self.idle_period.instance, self.idle_period.from_ns) == (idle_period.instance, idle_period.from_ns)
    }

    fn length_ns(&self) -> i64 {
        self.idle_period.until_ns.saturating_sub(self.idle_period.from_ns)
    }

    fn is_call_silence(&self) -> bool {
        self.surprise >= SURPRISE_MIN && self.explained_surprise < SURPRISE_MIN
    }

    fn shows_waiting(&self) -> bool {
        self.waiting_surprise >= WAITING_SURPRISE_MIN && self.length_ns() < WAITING_NS_MAX
    }

    /// Of a request, from this time to its end.
    fn overlaps(&self, request: &Span, from_ns: i64) -> bool {
        let IdlePeriod { instance, from_ns: quiet_ns, until_ns, has_ended, .. } = self.idle_period;
        quiet_ns <= request.last_ns() && (from_ns <= until_ns || !has_ended) && instance == request.instance
    }

    fn weigh(&mut self, request: &Span, calls: &[Call], habits: &Habits, fleet: &Fleet) {
        if !self.overlaps(request, request.start_ns) || request.failed() {
            return;
        }
        let last_input_ns = calls.iter().map(|call| call.span.last_ns()).fold(request.start_ns, i64::max);
        if last_input_ns >= self.idle_period.from_ns && self.overlaps(request, last_input_ns) {
            let surprise = habits.after(request, calls.len()).map_or(0.0, surprise);
            let is_long = (surprise > 0.0 && calls.is_empty()).then(|| habits.lasts_as_if_calling(request)).flatten();
            self.waiting_surprise += surprise * is_long.map_or(0.0, |is_long| if is_long { 1.0 } else { -2.0 });
            let is_leaf = surprise > 0.0 && fleet.services.is_leaf(request.instance.service());
            // With no callee to wait for, only lengths can tell.
            self.surprise += if is_leaf && is_long != Some(true) { 0.0 } else { surprise };
        }
    }

    /// Takes in what became of a request that it held.
    fn conclude(&mut self, surprise: f32, lacked_calls: bool) {
        if lacked_calls {
            (self.surprise, self.explained_surprise) = (SURPRISE_MIN, 0.0);
        } else if self.is_call_silence() {
            self.explained_surprise += surprise;
        }
    }
}

impl CallSilences {
    #[inline(always)]
    pub fn warm(&self, host: Name, depth: Depth) {
        self.watches.warm_through(host, depth).into_iter().for_each(|it| warm_first(&it.0, WARMED_PROCESSES_MAX));
    }

    /// Returns whether any of this step's requests may be held.
    pub fn hear(&mut self, Linked { fragments, progress, .. }: &Linked, habits: &Habits, fleet: &Fleet) -> bool {
        let watches = self.watches.get_or_default(progress.host);
        watches.follow(progress, fleet);
        // A linker gives each process's fragments together.
        for run in fragments.chunk_by(|one, next| one.head().instance == next.head().instance) {
            let instance = run[0].head().instance;
            // Most requests are served by processes that never make a call.
            let is_weighed = |watch: &&mut Watch| watch.is_current && (watch.is_new() || !watch.idle_period.is_first);
            for watch in watches.of_mut(instance).iter_mut().filter(is_weighed) {
                for fragment in run {
                    if let Fragment::Request { request, calls, .. } = fragment {
                        watch.weigh(request, calls, habits, fleet);
                    }
                }
            }
        }
        watches.0.iter().any(|watch| watch.is_call_silence() || watch.is_on_probation)
    }

    pub fn keep_only(&mut self, is_known: impl Fn(Name) -> bool) {
        self.watches.retain(|host, _| is_known(host));
    }

    /// The idle period in which a request may have made calls that it does not show, and the surprise at its making no
    /// more.
    fn doubt(&self, request: &Span, calls: usize, habits: &Habits) -> Option<(IdlePeriod, f32)> {
        let watches = self.watches.get(request.instance.host())?.of(request.instance).iter();
        let mut around = watches.filter(|watch| watch.overlaps(request, request.start_ns));
        around.find_map(|watch| match habits.after(request, calls).map(surprise) {
            Some(surprise) => {
                (watch.is_call_silence() && surprise > HELD_SURPRISE_MIN).then_some((watch.idle_period, surprise))
            }
            None => {
                (calls == 0 && (watch.is_call_silence() || watch.is_on_probation)).then_some((watch.idle_period, 1.0))
            }
        })
    }

    /// Returns whether the request is held.
    pub fn hold(
        &mut self,
        home: Home,
        request: &Span,
        calls: &[Call],
        (habits, fleet): (&Habits, &Fleet),
        to_cluster_ns: impl Fn(i64) -> i64,
    ) -> bool {
        let Some((idle_period, surprise)) = self.doubt(request, calls.len(), habits) else { return false };
        let [from_ns, until_ns] = [request.start_ns.max(idle_period.from_ns), request.last_ns()].map(to_cluster_ns);
        let held =
            HeldRequest { home, conduct: Conduct::of(request, calls, fleet), surprise, idle_period, from_ns, until_ns };
        self.held.entry(request.instance.host()).or_default().push_back(held);
        true
    }

    /// Lets go the requests that need wait no longer, each with its host if that has calls missing.
    pub fn release(&mut self, habits: &mut Habits, fleet: &Fleet) -> Vec<(Home, Option<Name>)> {
        let mut released = Vec::new();
        let noticed_ns = fleet.all_reported_ns().saturating_sub(NOTICE_NS);
        self.held.retain(|&host, queue| {
            let watches = self.watches.get_or_default(host);
            while let Some(held) = queue.front() {
                let watch =
                    watches.of_mut(held.idle_period.instance).iter_mut().find(|watch| watch.is_of(held.idle_period));
                let lacks_calls = watch.as_ref().is_some_and(|watch| watch.shows_waiting())
                    || fleet.unreported.touches(host, held.from_ns, held.until_ns)
                    || fleet.splits.touch((held.from_ns, held.until_ns));
                if !lacks_calls
                    && held.until_ns >= noticed_ns
                    && !fleet.has_passed(held.until_ns.saturating_add(WAIT_NS))
                {
                    return true;
                }
                if !lacks_calls {
                    habits.learn(held.conduct);
                }
                watch.into_iter().for_each(|watch| watch.conclude(held.surprise, lacks_calls));
                released.push((held.home, lacks_calls.then_some(host)));
                queue.pop_front();
            }
            false
        });
        released
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    /// It takes some milliseconds. Comparing every idle period with every watch took a minute.
    #[test]
    fn a_host_with_very_many_processes_costs_no_more_than_in_proportion() {
        let idle_period = |number: u32| {
            let instance = Instance::named("big", "job", &format!("job-{number}"));
            IdlePeriod { instance, from_ns: 0, until_ns: 1, is_first: true, has_ended: false }
        };
        let (idle_periods, host) = ((0..70_000).map(idle_period).collect(), "big".into());
        let progress = HostProgress { linked_ns: 1, watermark_ns: 1, idle_periods, ..HostProgress::new(host) };
        let (linked, mut call_silences, began) = (Linked::with(progress), CallSilences::default(), Instant::now());
        assert!((0..10).all(|_| call_silences.hear(&linked, &Habits::default(), &Fleet::new())));
        assert!(began.elapsed() < Duration::from_secs(10));
    }
}
