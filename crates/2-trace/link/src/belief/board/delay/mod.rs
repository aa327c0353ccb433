//! Takes a fixed delay out of a process's gaps.
//!
//! A process that always takes about 5 ms to react gives as much signal as one that reacts at once. But a search for a
//! plan tries only the next few calls, and gaps are learned to a fifth of their length. So the delay is measured
//! without any matching, and inputs go on the board as if they had come that much later.

mod echo;

use reqpath_records::Kind;

use crate::model::Model;
use crate::model::delays::Delays;
use crate::window::{Changes, Phase, Window, clamp_time};
use echo::{Peak, Streams};

/// How many messages are gathered for the first look, and for the last before starting over.
const SAMPLE_MIN: usize = 600;
const SAMPLE_MAX: usize = 16_000;
const CALLS_MIN: usize = 75;
/// A delay must show after this many arrivals too, by this many standard deviations.
const ARRIVALS_MIN: usize = 40;
const ARRIVAL_DEVIATIONS_MIN: f32 = 2.0;
/// A process with no delay is watched for this many messages at first, and from time to time while it is in doubt.
const WATCHED_MESSAGES: usize = 64_000;
/// With less doubt the true gaps have been found, and a peak at another lag is a pause's, or chance.
const DOUBT_MIN: f32 = 0.45;
/// With less than this, even the first watch ends.
const WELL_LINKED_DOUBT_MAX: f32 = 0.03;
/// Most processes show at a glance that they have no delay, by messages that leave this promptly.
const PROMPT_NS: f32 = 3e5;
const PROMPT_SHARE_MIN: f32 = 0.03;
const PROMPT_DEVIATIONS_MIN: f32 = 4.0;
/// The share of inputs that are answered after the delay, and of calls that are followed by a sibling.
const REACTION_SHARE_MIN: f32 = 0.1;
const SIBLING_SHARE_MIN: f32 = 0.03;
/// A delay in which fewer calls start is found by the search itself.
const CALLS_WITHIN_MIN: f32 = 2.0;
/// The same for one that is shorter than its peak is wide. Such a peak comes and goes, and each change costs links.
const CALLS_WITHIN_SLIGHT_MIN: f32 = 4.0;
/// And for one so long that a cold search hardly expects it.
const CALLS_WITHIN_LONG_MIN: f32 = 0.25;
const LONG_NS_MIN: f32 = 1e7;
/// Of a look at all lags, for each message.
const SURVEY_WORK: u64 = 30;

/// The times of the process's latest messages.
#[derive(Default)]
struct Sample {
    inputs: Vec<i64>,
    arrivals: Vec<i64>,
    outputs: Vec<i64>,
    calls: Vec<i64>,
    /// Its size at the last look.
    looked_at: usize,
}

#[derive(Default)]
pub struct DelayWatch {
    sample: Sample,
    /// Where reactions were found to lie, if that is after a delay.
    peak: Option<Peak>,
    watched: usize,
    /// Spans seen in doubt since it stopped watching.
    doubted: usize,
}

impl DelayWatch {
    /// A process that is known to have no delay is not watched anew, since the gaps of a slowdown can pass for one.
    pub fn resume(&mut self, model: &Model) {
        if !model.is_cold() && model.delays.reaction_ns == 0 {
            self.watched = WATCHED_MESSAGES;
        }
    }

    /// Call it before a round's spans go on the board. Returns the work done.
    pub fn observe(&mut self, window: &Window, changes: &Changes, model: &mut Model) -> u64 {
        if window.tally.doubt().is_some_and(|doubt| doubt > DOUBT_MIN) && self.watched >= WATCHED_MESSAGES {
            self.doubted += changes.admitted.len();
        }
        if self.doubted > SAMPLE_MAX {
            (self.watched, self.doubted) = (WATCHED_MESSAGES - SAMPLE_MAX, 0);
        }
        let is_linked_well = window.tally.doubt().is_some_and(|doubt| doubt < WELL_LINKED_DOUBT_MAX)
            && window.tally.lone_calls < window.tally.linked_calls / 10;
        if (self.watched >= WATCHED_MESSAGES || is_linked_well) && model.delays.reaction_ns == 0 {
            self.watched = WATCHED_MESSAGES;
            self.sample = Sample::default();
            return 0;
        }
        self.watched = self.watched.saturating_add(self.sample.gather(window, changes));
        if self.sample.len() < (2 * self.sample.looked_at).clamp(SAMPLE_MIN, SAMPLE_MAX) {
            return 0;
        }
        self.sample.sort();
        let mut surveys = 0;
        let delays = self.measure(model.delays, &mut surveys);
        if delays != model.delays {
            model.set_delays(delays);
        }
        let size = self.sample.len();
        self.sample.looked_at = size;
        if surveys == 0 || size >= SAMPLE_MAX {
            self.sample = Sample::default();
        }
        surveys * SURVEY_WORK * size as u64
    }

    fn measure(&mut self, mut delays: Delays, surveys: &mut u64) -> Delays {
        let Sample { inputs, arrivals, outputs, calls, .. } = &self.sample;
        let reactions = Streams { causes: inputs, effects: outputs };
        let is_prompt = |within_ns: f32| {
            let prompt = reactions.peak_at(0.0, within_ns);
            prompt.share > PROMPT_SHARE_MIN && prompt.deviations() > PROMPT_DEVIATIONS_MIN
        };
        if is_prompt(PROMPT_NS) {
            (self.peak, self.watched) = (None, WATCHED_MESSAGES);
            return Delays::default();
        }
        if calls.len() < CALLS_MIN {
            return delays;
        }
        if !self.peak.is_some_and(|peak| reactions.still_shows(&peak)) {
            *surveys += 1;
            let was_watched = self.peak.is_some();
            // Messages that follow inputs sooner show that the peak is some call's latency.
            let is_first = |peak: &Peak| {
                let sooner = std::iter::successors(Some(2.0 * PROMPT_NS), |within_ns| Some(2.0 * within_ns));
                !sooner.take_while(|within_ns| 4.0 * within_ns < peak.from_ns).any(is_prompt)
            };
            // The returns of wide fan-outs echo each other, and outnumber the arrivals.
            let delays_arrivals = |peak: &Peak| {
                let echo = Streams { causes: arrivals, effects: outputs }.peak_at(peak.from_ns, peak.until_ns);
                echo.deviations() > ARRIVAL_DEVIATIONS_MIN && echo.share < 2.0 && arrivals.len() >= ARRIVALS_MIN
            };
            let peak = reactions.first_peak(REACTION_SHARE_MIN);
            self.peak =
                peak.filter(|peak| self.sample.is_worth_removing(peak) && is_first(peak) && delays_arrivals(peak));
            delays = match self.peak {
                // A model that comes with its delay has learned its gaps from just that time.
                Some(peak) if !was_watched && peak.follows_closely(delays.reaction_ns) => delays,
                Some(peak) => Delays { reaction_ns: peak.foot_ns(), sibling_ns: 0 },
                None if !was_watched && self.sample.len() < SAMPLE_MAX => delays,
                None => Delays::default(),
            };
        }
        if let Some(reaction) = self.peak.filter(|_| delays.sibling_ns == 0 && self.watched < WATCHED_MESSAGES) {
            *surveys += 1;
            let sibling = Streams { causes: calls, effects: calls }.first_peak(SIBLING_SHARE_MIN);
            // A later peak is a call's latency, if that is fixed too.
            let sibling =
                sibling.filter(|peak| peak.from_ns < reaction.until_ns && self.sample.is_worth_removing(peak));
            delays.sibling_ns = sibling.map_or(0, |peak| peak.foot_ns());
        }
        delays
    }
}

impl Sample {
    fn len(&self) -> usize {
        self.inputs.len() + self.outputs.len()
    }

    /// Returns how many messages it added.
    fn gather(&mut self, window: &Window, changes: &Changes) -> usize {
        let known = self.len();
        for span in changes.admitted.iter().map(|&slot| window.span(slot)) {
            if span.kind == Kind::Server {
                self.inputs.push(clamp_time(span.start_ns));
                self.arrivals.push(clamp_time(span.start_ns));
            } else {
                self.outputs.push(clamp_time(span.start_ns));
                self.calls.push(clamp_time(span.start_ns));
            }
        }
        let ended = changes.admitted.iter().chain(&changes.closed).filter(|&&it| window.phase(it) == Phase::Finished);
        for span in ended.map(|&slot| window.span(slot)).filter(|span| span.end_ns.is_some()) {
            let times = if span.kind == Kind::Server { &mut self.outputs } else { &mut self.inputs };
            times.push(clamp_time(span.last_ns()));
        }
        self.len() - known
    }

    fn sort(&mut self) {
        for times in [&mut self.inputs, &mut self.arrivals, &mut self.outputs, &mut self.calls] {
            times.sort_unstable();
            times.truncate(SAMPLE_MAX);
        }
    }

    fn is_worth_removing(&self, peak: &Peak) -> bool {
        let calls_per_ns = self.calls.len() as f32 / (self.calls[self.calls.len() - 1] - self.calls[0] + 1) as f32;
        let foot_ns = peak.foot_ns() as f32;
        let calls_min = match foot_ns {
            _ if foot_ns <= peak.until_ns - peak.from_ns => CALLS_WITHIN_SLIGHT_MIN,
            LONG_NS_MIN.. => CALLS_WITHIN_LONG_MIN,
            _ => CALLS_WITHIN_MIN,
        };
        peak.is_narrow() && foot_ns * calls_per_ns > calls_min
    }
}
