//! How a flow of spans differs between a symptom's hot steps and its calm ones.

use reqpath_records::{MILLISECOND_NS, Name, SECOND_NS};

use crate::flow::Flow;
use crate::steps::Contrast;
use crate::{Durations, Evidence, Figures, Steps, Trouble, is_probe, is_web};

/// A difference counts at this many standard deviations. It is high because many flows each have their chance.
pub(crate) const DEVIATIONS: f64 = 4.0;
/// Few spans say little of their spread, so it is taken to be at least this share of their mean.
const SPREAD_SHARE_MIN: f64 = 0.5;
const STALL_NS: f64 = 4.0 * SECOND_NS as f64;
/// With nothing to compare with, trouble counts if it has hit this share of spans.
const PLAIN_SHARE_MIN: f64 = 0.5;
/// A count has risen at this many times the earlier rate, if chance cannot explain it.
const RISEN_FACTOR: f64 = 2.0;
/// A size of answer is new if it has become this many times as common, among enough earlier answers.
const NEW_SIZE_FACTOR: f64 = 4.0;
const SIZES_MIN: f64 = 12.0;
/// An entry passes its requests on if it makes this many calls for each.
const PASSED_ON_MIN: f64 = 0.8;
const SLOWER_FACTOR: f64 = 2.0;
const SLOWER_NS_MIN: f64 = 50.0 * MILLISECOND_NS as f64;
const SLOWER_SPANS_MIN: f64 = 5.0;

pub(crate) const BROKEN: [Trouble; 7] = {
    use Trouble::*;
    [Error, Throttled, Refused, Unreachable, Dropped, GaveUp, NoEnd]
};

pub(crate) struct Change<'a> {
    pub flow: &'a Flow,
    pub contrast: Contrast,
    pub now: Figures,
    /// The calm steps, less any in which this flow had another trouble.
    pub usual_steps: Steps,
    pub usual: Figures,
}

/// The time that the hot steps' spans took beyond what is usual for their methods.
#[derive(Clone, Copy, Default)]
pub(crate) struct Delay {
    pub added_ns: f64,
    pub usual_ns: f64,
    /// The method with the largest part.
    pub method: Option<Name>,
}

impl Delay {
    pub fn factor(&self) -> f64 {
        1.0 + self.added_ns / self.usual_ns.max(1.0)
    }
}

/// By how many standard deviations a mean has risen by this much.
pub(crate) fn deviations(rise_ns: f64, mean_ns: f64, now: &Durations, usual: &Durations) -> f64 {
    let variance = now.variance().max(usual.variance()).max((SPREAD_SHARE_MIN * mean_ns).powi(2));
    rise_ns / (variance / now.count.max(1.0) + usual.variance() / usual.count.max(1.0)).sqrt().max(1.0)
}

/// Whether the spans that went well take so much longer that users would notice, and chance cannot explain it.
pub(crate) fn is_far_slower(now: &Figures, usual: &Figures) -> bool {
    let ((count, mean_ns), (usual_count, usual_ns)) = (now.served(), usual.served());
    count.min(usual_count) >= SLOWER_SPANS_MIN
        && mean_ns >= (SLOWER_FACTOR * usual_ns).max(usual_ns + SLOWER_NS_MIN)
        && deviations(mean_ns - usual_ns, usual_ns, &now.durations, &usual.durations) >= DEVIATIONS
}

/// Whether a count is too far above what was expected to be chance.
pub(crate) fn is_beyond(count: f64, expected: f64) -> bool {
    count >= 2.0 * expected + DEVIATIONS * expected.sqrt()
}

/// The earlier count is a matter of chance too. If nothing changed, each event of both times fell into the later one
/// with a probability that only their sizes, in seconds or spans, decide.
pub(crate) fn is_a_rise([seen, earlier]: [f64; 2], [size, earlier_size]: [f64; 2], deviations: f64) -> bool {
    let (both, chance) = (seen + earlier, size / (size + earlier_size));
    seen / size > earlier / earlier_size * RISEN_FACTOR
        && seen > both * chance + deviations * (both * chance * (1.0 - chance)).sqrt()
}

fn lower_third(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 3).copied().unwrap_or(0.0)
}

impl<'a> Change<'a> {
    pub fn new(flow: &'a Flow, contrast: Contrast) -> Self {
        let active = contrast.calm.filter(|step| flow.steps[step].spans > 0.0);
        let mean_ns = |step: usize| flow.steps[step].durations.mean_ns();
        let broken = |step: usize| flow.steps[step].troubled(&BROKEN).spans;
        let typical_ns = lower_third(active.iter().map(mean_ns));
        let broken_share = lower_third(contrast.calm.iter().map(|step| broken(step) / flow.steps[step].spans.max(1.0)));
        let usual_steps = active.filter(|step| {
            mean_ns(step) <= 3.0 * typical_ns && !is_beyond(broken(step), 1.0 + broken_share * flow.steps[step].spans)
        });
        Change { flow, contrast, now: flow.over(contrast.hot), usual_steps, usual: flow.over(usual_steps) }
    }

    /// The spans with these troubles beyond their usual share, if chance cannot explain them.
    pub fn excess(&self, kinds: &[Trouble]) -> f64 {
        let now = &self.now;
        let count = now.troubled(kinds).spans;
        if self.contrast.calm.is_empty() {
            return if count >= PLAIN_SHARE_MIN * now.spans { count } else { 0.0 };
        }
        let expected = now.spans * self.usual.troubled(kinds).spans / self.usual.spans.max(1.0);
        let has_risen = is_beyond(count, expected) || expected > DEVIATIONS.powi(2) && count > 1.5 * expected;
        if has_risen { count - expected } else { 0.0 }
    }

    /// Whether these troubles have risen by more than a small or lucky sample of usual spans can explain.
    pub fn has_surely_risen(&self, kinds: &[Trouble]) -> bool {
        let both = [&self.now, &self.usual];
        is_a_rise(both.map(|it| it.troubled(kinds).spans), both.map(|it| it.spans), DEVIATIONS)
    }

    /// The same with the steps that led up to the hot ones, since spans are filed by when their request began.
    pub fn since_onset(&self) -> Change<'a> {
        let hot = self.contrast.since_onset();
        let earlier = Some(self.usual_steps - hot).filter(|steps| !steps.is_empty());
        let hot = if earlier.is_some() { hot } else { hot - self.usual_steps };
        let usual_steps = earlier.unwrap_or(self.usual_steps);
        let (now, usual) = (self.flow.over(hot), self.flow.over(usual_steps));
        Change { flow: self.flow, contrast: Contrast { hot, ..self.contrast }, now, usual_steps, usual }
    }

    /// Like the delay, whether or not it may be chance.
    pub fn rise_ns(&self) -> f64 {
        let known = self.durations().filter(|(_, _, usual)| usual.count > 0.0);
        known.map(|(_, now, usual)| now.ns - now.count * usual.mean_ns()).sum()
    }

    /// Each method's, now and usually.
    fn durations(&self) -> impl Iterator<Item = (Name, Durations, Durations)> {
        self.flow.series.iter().filter(|series| !series.is_patient).map(|series| {
            let sum = |steps: Steps| Figures::sum(steps.iter().map(|step| &series.steps[step])).durations;
            (series.method, sum(self.contrast.hot), sum(self.usual_steps))
        })
    }

    /// Methods whose change may be chance count as unchanged.
    pub fn delay(&self) -> Delay {
        let (mut delay, mut largest_ns) = (Delay::default(), 0.0);
        for (method, now, usual) in self.durations() {
            let rise_ns = now.mean_ns() - usual.mean_ns();
            delay.usual_ns += now.count * usual.mean_ns();
            // A few spans that hold every connection for seconds are no chance, however they widen the spread.
            let is_stalled = rise_ns * now.count >= STALL_NS
                && rise_ns >= 3.0 * usual.mean_ns()
                && rise_ns * now.count.sqrt() >= DEVIATIONS.powi(2) * usual.variance().sqrt();
            if usual.count > 0.0 && (is_stalled || deviations(rise_ns, now.mean_ns(), &now, &usual) >= DEVIATIONS) {
                delay.added_ns += rise_ns * now.count;
                if rise_ns * now.count > largest_ns {
                    (largest_ns, delay.method) = (rise_ns * now.count, Some(method));
                }
            }
        }
        delay
    }

    /// The usual steps' spans of some methods.
    pub fn usual_of(&self, is_wanted: fn(Name) -> bool) -> f64 {
        let wanted = self.flow.series.iter().filter(|series| is_wanted(series.method));
        wanted.flat_map(|series| self.usual_steps.iter().map(|step| series.steps[step].spans)).sum()
    }

    /// The spans to be expected in the hot steps, if they kept in proportion to something else.
    pub fn expected(&self, per_step: &[f64]) -> f64 {
        self.usual.spans * self.contrast.hot.sum(per_step) / self.usual_steps.sum(per_step).max(1e-9)
    }

    /// How many fewer spans than expected went well, if that is clear.
    pub fn lost(&self, per_step: &[f64]) -> f64 {
        let expected = self.expected(per_step);
        let lost = expected - (self.now.spans - self.now.troubled(&BROKEN).spans);
        if lost >= DEVIATIONS * expected.sqrt() { lost } else { 0.0 }
    }

    /// How many fewer spans than expected there are at all, if that is clear.
    pub fn missing(&self, per_step: &[f64]) -> f64 {
        let expected = self.expected(per_step);
        Some(expected - self.now.spans).filter(|&missing| missing >= expected.sqrt()).unwrap_or(0.0)
    }

    /// Whether this many odd spans have taken the place of usual ones, and have not come on top of them.
    pub fn are_displaced_by(&self, odd: f64, expected: f64) -> bool {
        let missing = expected - (self.now.spans - odd);
        missing >= (0.7 * odd).max(3.0 * expected.sqrt())
    }

    /// Whether calls were given up, and most no later than some of their own method usually end.
    pub fn gave_up_early(&self) -> bool {
        let early = self.flow.series.iter().filter_map(|series| {
            let gave_up = series.over(self.contrast.hot).troubled(&[Trouble::GaveUp]);
            let usual = series.over(self.usual_steps).without_given_up();
            (gave_up.ns <= gave_up.spans * (usual.mean_ns() + 2.0 * usual.variance().sqrt())).then_some(gave_up.spans)
        });
        2.0 * early.sum::<f64>() > self.now.troubled(&[Trouble::GaveUp]).spans
    }

    /// The hidden answers whose size used to be rare. `None` if too few sizes are known.
    pub fn new_sizes(&self) -> Option<f64> {
        self.new_by_size().map(|new| new.iter().sum())
    }

    /// Whether half of them have about one size, as an error page has.
    fn has_one_new_size(&self) -> bool {
        let new = self.new_by_size().unwrap_or_default();
        let all: f64 = new.iter().sum();
        new.len() < 2 || new.windows(2).any(|pair| 2.0 * (pair[0] + pair[1]) >= all)
    }

    /// The hidden answers of a new size, if that is about one, and not next to a size that has lost as many, as when a number
    /// gains a digit.
    pub fn error_like_answers(&self) -> Option<f64> {
        let new = self.new_by_size()?;
        let [now, usual] = [&self.now, &self.usual].map(|figures| {
            let all: f64 = figures.hidden.iter().sum();
            move |class: usize| figures.hidden.get(class).map_or(0.0, |count| count / all)
        });
        let lost = |class: usize| (usual(class) - now(class)).max(0.0);
        // `new` begins with class 1.
        let leaps = (1..).zip(new).filter(|&(class, _)| lost(class - 1) + lost(class + 1) < 0.5 * now(class));
        self.has_one_new_size().then(|| leaps.map(|(_, count)| count).sum())
    }

    fn new_by_size(&self) -> Option<Vec<f64>> {
        let [now, usual] = [&self.now, &self.usual].map(|figures| figures.hidden.iter().skip(1).sum::<f64>());
        let usual_at = |class: usize| self.usual.hidden.get(class).copied().unwrap_or(0.0);
        let new = self.now.hidden.iter().enumerate().skip(1).map(|(class, &count)| {
            let expected = (usual_at(class) + 0.5) * now / usual;
            if count >= NEW_SIZE_FACTOR * expected && is_beyond(count, expected + 0.5) { count - expected } else { 0.0 }
        });
        (usual >= SIZES_MIN).then(|| new.collect())
    }

    /// The hidden answers of an entry that may be its own errors, and how many answers were expected. Those of many sizes are no
    /// error page, if it passes its requests on as ever to where their answers can be read. It has begun to compress them, say.
    pub fn odd_answers(&self, evidence: &Evidence, service: Name) -> Option<(f64, f64)> {
        let (count, expected) = (self.new_sizes()?, self.expected(&evidence.timeline.seconds));
        let calls = evidence.edges_from(service).iter().flat_map(|edge| &edge.flow.series);
        let read = calls.filter(|call| is_web(call.method) && !is_probe(call.method));
        let each = |steps, all: &Figures| read.clone().map(|it| it.over(steps).served().0).sum::<f64>() / all.spans;
        let is_repacked = || {
            let (now, usual) = (each(self.contrast.hot, &self.now), each(self.usual_steps, &self.usual));
            !self.has_one_new_size() && usual >= PASSED_ON_MIN && (usual - now) * self.now.spans < 0.25 * count
        };
        (self.are_displaced_by(count, expected) && !is_repacked()).then_some((count, expected))
    }

    /// The method with the most of these troubles, or else the busiest. A connect is not one.
    pub fn worst_method(&self, kinds: &[Trouble]) -> Option<Name> {
        let count = |steps: &[Figures]| {
            let troubled = self.contrast.hot.iter().map(|step| steps[step].troubled(kinds).spans).sum::<f64>();
            (troubled as u64, steps.iter().map(|figures| figures.spans).sum::<f64>() as u64)
        };
        let rank = |method: Name| (method.as_str() != "connect", !is_probe(method));
        let worst = self.flow.series.iter().max_by_key(|it| (rank(it.method), it.stuck() as u64, count(&it.steps)));
        worst.map(|series| series.method)
    }
}
