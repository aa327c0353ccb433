//! The spans that one service served, or that went along one edge, by method and step.

use reqpath_records::{Kind, Name, SECOND_NS, Stuck};

use crate::change::{DEVIATIONS, is_beyond, is_far_slower};
use crate::figures::TAIL_FROM_NS;
use crate::purpose::{is_blocking, is_web, sounds_patient};
use crate::{Beyond, Figures, Site, Steps, Timeline, Trouble};

/// What usually lasts this long waits on purpose, or is too long for anyone to wait for. So does what sounds like a
/// poll and usually lasts the shorter time.
pub(crate) const PATIENT_FROM_NS: f64 = 3.0 * SECOND_NS as f64;
const POLL_FROM_NS: f64 = 0.1 * SECOND_NS as f64;
const UNENDED_SECONDS_MIN: f64 = 4.0;
/// Spans are often long if this share of them are.
const LONG_SHARE_MIN: f64 = 0.1;
/// A distant sample shows that a method can be quick if it has this many spans.
const SAMPLE_SPANS_MIN: f64 = 10.0;

/// The spans of one method: served by one service, or sent along one edge.
pub(crate) struct Series {
    pub method: Name,
    pub steps: Vec<Figures>,
    /// Of calls, the part whose other side is not in their trace. Empty if there is none.
    pub unjoined: Vec<Figures>,
    /// A long poll or a stream, whose duration says nothing.
    pub is_patient: bool,
    /// For each process, those that are open now, and have been for far longer than is usual.
    pub held: Vec<Overdue>,
    /// The same for methods that are slow or sound like streams. They are held only if answers are missing.
    doubtful: Vec<Overdue>,
    /// For each process, those that are open if the oldest has outlasted all that were seen to end, or they are far more than usual.
    pub overdue: Vec<Overdue>,
}

#[derive(Clone, Copy)]
pub(crate) struct Overdue {
    pub count: f64,
    pub age_seconds: f64,
}

/// Some series and their sum.
#[derive(Default)]
pub(crate) struct Flow {
    pub series: Vec<Series>,
    pub steps: Vec<Figures>,
}

impl Flow {
    pub fn add(&mut self, site: &Site, first_step: usize, steps: &[Figures], length: usize) {
        let add_to = |sums: &mut Vec<Figures>| {
            sums.resize(length, Figures::default());
            sums[first_step..].iter_mut().zip(steps).for_each(|(sum, more)| *sum += more);
        };
        add_to(&mut self.steps);
        let series = self.series_mut(site.method, length);
        add_to(&mut series.steps);
        if site.kind == Kind::Client && !matches!(site.beyond, Beyond::Service(_)) {
            add_to(&mut series.unjoined);
        }
    }

    fn series_mut(&mut self, method: Name, length: usize) -> &mut Series {
        self.steps.resize(length, Figures::default());
        let at = self.series.binary_search_by_key(&method, |series| series.method).unwrap_or_else(|at| {
            let steps = vec![Figures::default(); length];
            self.series.insert(
                at,
                Series {
                    method,
                    steps,
                    unjoined: Vec::new(),
                    is_patient: false,
                    doubtful: Vec::new(),
                    held: Vec::new(),
                    overdue: Vec::new(),
                },
            );
            at
        });
        &mut self.series[at]
    }

    /// Only what usually ends much sooner is stuck. What has never been seen to end may be a stream.
    pub fn note_stuck(&mut self, stuck: &Stuck, timeline: &Timeline) {
        let series = self.series_mut(stuck.method, timeline.seconds.len());
        let (count, age_ns) = (f64::from(stuck.count), stuck.oldest_age_ns as f64);
        let is_quicker = |ns: f64| series.quick_ns().is_some_and(|quick_ns| 4.0 * quick_ns < ns);
        let usually_open = series.usually_open(timeline);
        let are_usual = series.is_often_long() && count <= usually_open + DEVIATIONS * usually_open.sqrt();
        let is_quick = is_quicker(Stuck::AFTER_NS as f64) && !are_usual;
        // One long span that ended excuses their age, but not their number.
        let have_piled_up = !series.is_patient && is_quicker(age_ns) && is_beyond(count, usually_open);
        let open = Overdue { count, age_seconds: age_ns / 1e9 };
        let is_overdue = series.longest_ns().is_some_and(|longest_ns| age_ns > 2.0 * longest_ns);
        if stuck.method.as_str() == "connect" || is_quick && !series.is_patient && !sounds_patient(stuck.method) {
            series.held.push(open);
        } else if is_overdue && !series.is_patient {
            series.doubtful.push(open);
        }
        if (is_overdue || have_piled_up) && !sounds_patient(stuck.method) && !is_blocking(stuck.method) {
            series.overdue.push(open);
        }
    }

    /// The mean time that joined calls lost on their way.
    pub fn transit_ns(&self, steps: Steps) -> f64 {
        let unjoined = self.series.iter().flat_map(|series| steps.iter().filter_map(|step| series.unjoined.get(step)));
        let (all, unjoined) = (self.over(steps), Figures::sum(unjoined));
        (all.own_ns - unjoined.own_ns) / (all.in_requests - unjoined.in_requests).max(1.0)
    }

    pub fn stuck(&self) -> f64 {
        self.series.iter().map(Series::stuck).sum()
    }

    pub fn over(&self, steps: Steps) -> Figures {
        Figures::sum(steps.iter().filter_map(|step| self.steps.get(step)))
    }
}

impl Series {
    pub fn over(&self, steps: Steps) -> Figures {
        Figures::sum(steps.iter().map(|step| &self.steps[step]))
    }

    /// None that ended can have taken longer, given each step's mean and variance, and its tail. Steps in which none went
    /// well do not count, since a stream's refusals are quick too.
    fn longest_ns(&self) -> Option<f64> {
        let longest_ns = |Figures { durations, tail, .. }: &Figures| {
            let by_spread = durations.mean_ns() + ((durations.count - 1.0) * durations.variance()).sqrt();
            by_spread.min(TAIL_FROM_NS * (tail.len() as f64).exp2())
        };
        self.steps.iter().filter(|figures| figures.served().0 > 0.0).map(longest_ns).max_by(f64::total_cmp)
    }

    /// Whether in most of the older steps some took as long as stuck ones have. The newest hold only those that were quick.
    fn is_often_long(&self) -> bool {
        let ended: Vec<_> = self.steps.iter().filter(|figures| figures.durations.count > 0.0).collect();
        let older = &ended[..ended.len() / 2];
        let class = (Stuck::AFTER_NS as f64 / TAIL_FROM_NS).log2().round() as usize;
        let long = older.iter().filter(|it| it.in_tail(class) >= LONG_SHARE_MIN * it.durations.count);
        2 * long.count() > older.len()
    }

    /// How many are open at once in the median step, among those in which some ended.
    fn usually_open(&self, timeline: &Timeline) -> f64 {
        let ended = self.steps.iter().zip(&timeline.seconds).filter(|(figures, _)| figures.durations.count > 0.0);
        let mut open: Vec<f64> =
            ended.map(|(figures, seconds)| figures.durations.ns / 1e9 / seconds.max(1.0)).collect();
        open.sort_by(f64::total_cmp);
        open.get(open.len() / 2).copied().unwrap_or(0.0)
    }

    /// The mean duration in the quicker steps.
    fn quick_ns(&self) -> Option<f64> {
        let ended = self.steps.iter().filter(|figures| figures.durations.count > 0.0);
        let mut means_ns: Vec<f64> = ended.map(|figures| figures.durations.mean_ns()).collect();
        means_ns.sort_by(f64::total_cmp);
        means_ns.get(means_ns.len() / 8).copied()
    }

    /// Those that are stuck, if fewer end than used to. Long polls that begin beside quick requests hold nothing up.
    pub fn held_up(&self, timeline: &Timeline, latest: Steps) -> f64 {
        let rate = |steps: Steps| {
            steps.iter().map(|step| self.steps[step].durations.count).sum::<f64>()
                / steps.sum(&timeline.seconds).max(1.0)
        };
        let earlier = (timeline.recent() - latest).filter(|step| self.steps[step].spans > 0.0);
        let newest = latest.filter(|step| Some(step) == latest.last() || timeline.seconds[step + 1] < 5.0);
        let has_fallen = || rate(newest) <= 0.7 * rate(earlier) || self.are_missing(&self.held, timeline);
        if self.stuck() > 0.0 && has_fallen() { self.stuck() } else { 0.0 }
    }

    /// How many are open now, and have been for far longer than is usual.
    pub fn stuck(&self) -> f64 {
        self.held.iter().map(|it| it.count).sum()
    }

    /// Whether these are clearly missing from the spans that went well since the oldest began. One instance among many
    /// barely moves the rate.
    fn are_missing(&self, open: &[Overdue], timeline: &Timeline) -> bool {
        let later_seconds = |step: usize| timeline.recent().filter(|it| it > step).sum(&timeline.seconds);
        let since = timeline.recent().filter(|step| open.iter().any(|it| later_seconds(step) < it.age_seconds));
        let before = Some(timeline.recent() - since).filter(|steps| !steps.is_empty()).unwrap_or(timeline.distant);
        let [since_seconds, before_seconds] = [since, before].map(|steps| steps.sum(&timeline.seconds).max(1.0));
        let expected = self.over(before).served().0 * since_seconds / before_seconds;
        // The earlier count is a matter of chance too.
        let chance = DEVIATIONS * (expected * (1.0 + since_seconds / before_seconds)).sqrt().max(1.0);
        let count: f64 = open.iter().map(|it| it.count).sum();
        count >= chance && expected - self.over(since).served().0 >= chance.max(0.5 * count)
    }

    /// To be called once all that is open has been noted.
    pub fn weigh_doubtful(&mut self, timeline: &Timeline) {
        if !self.doubtful.is_empty() && self.are_missing(&self.doubtful, timeline) {
            self.held.append(&mut self.doubtful);
        }
    }

    /// The period's spans that never ended, which it also adds to `counts` by step. None count unless they are more
    /// than the end of a recording, or of an agent, would leave.
    pub fn unended(&self, timeline: &Timeline, counts: &mut [f64]) -> f64 {
        let in_step = |step: usize| self.steps[step].troubled(&[Trouble::NoEnd]).spans;
        let unended: f64 = timeline.period.iter().map(in_step).sum();
        let rate = |step: usize| self.steps[step].spans / timeline.seconds[step].max(UNENDED_SECONDS_MIN);
        let is_quick = || !sounds_patient(self.method) && !self.is_patient && self.quick_ns().is_some();
        let per_second = timeline.period.iter().map(rate).fold(1.0, f64::max);
        // Each end cuts off those that are usually open, and loses the answers of a few seconds.
        let open = per_second * self.over(timeline.recent()).durations.mean_ns() / SECOND_NS as f64;
        let cut_off = UNENDED_SECONDS_MIN * per_second + open + DEVIATIONS * open.sqrt();
        if unended < cut_off * timeline.restarts.max(1) as f64 || !is_quick() {
            return 0.0;
        }
        counts.iter_mut().enumerate().for_each(|(step, count)| *count += in_step(step));
        unended
    }

    pub fn find_patience(&mut self, timeline: &Timeline) {
        let from_ns = if sounds_patient(self.method) { POLL_FROM_NS } else { PATIENT_FROM_NS };
        // However long a slowdown has lasted, it has not become a poll.
        let mut samples = timeline.distant_samples().map(|sample| self.over(sample).durations);
        let was_quick = !sounds_patient(self.method)
            && samples.any(|it| it.count >= SAMPLE_SPANS_MIN && 4.0 * it.mean_ns() < PATIENT_FROM_NS);
        let is_long = !was_quick && self.quick_ns().is_some_and(|quick_ns| quick_ns >= from_ns);
        // A database's query is no poll, however long it has always taken.
        self.is_patient = is_blocking(self.method) || is_long && (is_web(self.method) || !self.has_slowed(timeline));
    }

    /// From any step of the period on, against the steps before or a distant sample.
    fn has_slowed(&self, timeline: &Timeline) -> bool {
        timeline.period.iter().any(|onset| {
            let now = self.over(timeline.period.filter(|step| step >= onset));
            let mut befores = timeline.distant_samples().chain([timeline.recent().filter(|step| step < onset)]);
            befores.any(|before| is_far_slower(&now, &self.over(before)))
        })
    }
}
