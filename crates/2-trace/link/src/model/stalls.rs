//! The times at which a process fell behind its inputs, as in a collector's pause, found by counting its messages.
//!
//! In the long run a process sends one message for each that it receives. So a surplus of inputs is a queue, and an
//! input that joins it is answered by one of the next so many messages. That needs no link to be known.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use super::gaps::{self, BINS, Masses};
use super::shapes::REACTION_PRIOR;
use super::spells::Pace;

/// About a millisecond.
const SLICE_NS: i64 = 1 << 20;
const SLICES_MAX: usize = 8192;
/// The longest wait that is looked for.
const WAIT_SLICES_MAX: usize = 256;
/// Under one, so that the chance surplus of a process that keeps up drains away.
const OUTPUTS_PER_INPUT: f32 = 0.95;
const STALLED_QUEUE_MIN: f32 = 80.0;
/// A pause is over once this many messages have been sent.
const RESUMED_OUTPUTS: f32 = 25.0;
/// Later inputs may be served first, so an answer comes within this many lengths of the queue.
const QUEUE_LENGTHS: f32 = 2.5;
/// The weight of gaps that could be anything, against that of the queue's.
const SURPRISE_WEIGHT: f32 = 40.0;
const QUEUE_WEIGHT: f32 = 1000.0;
/// A process that polls takes up all waiting inputs together, and polls again when it has answered them. This share of
/// answers is expected in that wave, if it holds at least the second share of the queue.
const WAVE_SHARE: f32 = 0.9;
const WAVE_QUEUE_SHARE_MIN: f32 = 0.3;

#[derive(Clone, Default)]
struct Slice {
    inputs: f32,
    outputs: f32,
    /// The inputs unanswered at its end.
    queue: f32,
    /// The messages that the wave under way at its end has yet to send.
    wave_left: f32,
    ends_wave: bool,
    /// For its inputs, if they had to wait.
    pace: Option<Box<Pace>>,
}

#[derive(Clone, Default)]
pub struct Stalls {
    slices: VecDeque<Slice>,
    first: i64,
    /// Slices before this one will not change.
    settled: i64,
}

impl Stalls {
    #[inline]
    fn place(&self, time_ns: i64) -> usize {
        usize::try_from(time_ns / SLICE_NS - self.first).unwrap_or(usize::MAX)
    }

    /// For an input at this time, if it met a queue.
    #[inline]
    pub fn pace(&self, time_ns: i64) -> Option<&Pace> {
        self.slices.get(self.place(time_ns))?.pace.as_deref()
    }

    /// The arrival of the earliest input that may still have been in a queue at this time.
    pub fn queued_since_ns(&self, now_ns: i64) -> i64 {
        let mut earlier = (0..WAIT_SLICES_MAX as i64).rev().map(|back| (now_ns / SLICE_NS - back) * SLICE_NS);
        let is_queued = |&at_ns: &i64| self.pace(at_ns).is_some_and(|pace| at_ns + 2 * pace.reach_ns as i64 >= now_ns);
        earlier.find(is_queued).unwrap_or(now_ns)
    }

    /// Takes the times of the messages received and sent since the last call, up to `now_ns`.
    pub fn observe(&mut self, now_ns: i64, inputs: impl Iterator<Item = i64>, outputs: impl Iterator<Item = i64>) {
        self.extend_to(now_ns);
        for (time_ns, is_input) in inputs.map(|it| (it, true)).chain(outputs.map(|it| (it, false))) {
            let place = self.place(time_ns);
            if let Some(slice) = self.slices.get_mut(place) {
                *(if is_input { &mut slice.inputs } else { &mut slice.outputs }) += 1.0;
            }
        }
        self.fit();
    }

    fn extend_to(&mut self, now_ns: i64) {
        let last = now_ns / SLICE_NS;
        if self.slices.is_empty() || !(0..2 * SLICES_MAX as i64).contains(&(last - self.first)) {
            *self = Stalls { first: last - WAIT_SLICES_MAX as i64, ..Stalls::default() };
        }
        self.slices.resize_with(self.slices.len().max((last - self.first) as usize + 1), Slice::default);
        let excess = self.slices.len().saturating_sub(SLICES_MAX);
        self.slices.drain(..excess);
        self.first += excess as i64;
    }

    fn fit(&mut self) {
        let slices = self.slices.make_contiguous();
        let unsettled = (self.settled - self.first).max(1) as usize..slices.len();
        for place in unsettled.clone() {
            let Slice { queue, wave_left, .. } = slices[place - 1];
            let slice = &mut slices[place];
            slice.queue = (queue + OUTPUTS_PER_INPUT * slice.inputs - slice.outputs).max(0.0);
            slice.ends_wave = slice.outputs >= wave_left;
            slice.wave_left = if slice.ends_wave { slice.queue / OUTPUTS_PER_INPUT } else { wave_left - slice.outputs };
        }
        for place in unsettled {
            let ahead = &slices[place..slices.len().min(place + WAIT_SLICES_MAX)];
            let queue = queue_on_resuming(ahead);
            slices[place].pace = (queue >= STALLED_QUEUE_MIN).then(|| Box::new(pace_behind(queue, ahead)));
        }
        self.settled = self.first + slices.len().saturating_sub(WAIT_SLICES_MAX) as i64;
    }
}

/// An input early in a pause is taken up with all those that arrive until its end.
fn queue_on_resuming(ahead: &[Slice]) -> f32 {
    let (mut sent, mut queue) = (0.0, ahead[0].queue);
    for slice in &ahead[1..] {
        (sent, queue) = (sent + slice.outputs, slice.queue);
        if sent > RESUMED_OUTPUTS {
            break;
        }
    }
    queue.max(ahead[0].queue)
}

/// The slices of the first wave to begin after an input in the first slice, and the messages sent in them.
fn next_wave(ahead: &[Slice]) -> Option<(RangeInclusive<usize>, f32)> {
    let mut ends = (0..ahead.len()).filter(|&place| ahead[place].ends_wave);
    let wave = ends.next()? + 1..=ends.next()?;
    Some((wave.clone(), ahead[wave].iter().map(|slice| slice.outputs).sum()))
}

/// Gives each message that may answer an input in the first slice an equal chance, and those of its wave a greater one.
fn pace_behind(queue: f32, ahead: &[Slice]) -> Pace {
    let candidates = QUEUE_LENGTHS * queue;
    let wave = next_wave(ahead).filter(|&(_, outputs)| outputs > WAVE_QUEUE_SHARE_MIN * queue);
    let weight_at = |place: usize| match &wave {
        Some((places, outputs)) if places.contains(&place) => 1.0 - WAVE_SHARE + WAVE_SHARE * candidates / outputs,
        Some(_) => 1.0 - WAVE_SHARE,
        None => 1.0,
    };
    let mut masses: Masses = [0.0; BINS];
    let (mut left, mut until_ns) = (candidates, 0.1 * SLICE_NS as f32);
    for (place, slice) in ahead.iter().enumerate() {
        let from_ns = std::mem::replace(&mut until_ns, (place as f32 + 0.5) * SLICE_NS as f32);
        let bins = &mut masses[gaps::bin(from_ns)..=gaps::bin(until_ns)];
        let each = weight_at(place) * slice.outputs.min(left) / bins.len() as f32;
        bins.iter_mut().for_each(|mass| *mass += each);
        left -= slice.outputs;
        if left <= 0.0 {
            break;
        }
    }
    // The queue may outlast what has been seen.
    masses[gaps::bin(2.0 * until_ns)] += left.max(0.0);
    // Searches stretch a reach, and this one is already the utmost.
    let mut pace = Pace { reach_ns: 0.5 * until_ns, is_stall: true, ..Pace::default() };
    pace.gaps.counts.0 = masses.map(|mass| mass * QUEUE_WEIGHT / candidates);
    pace.gaps.fit(&REACTION_PRIOR, SURPRISE_WEIGHT);
    pace
}

#[cfg(test)]
mod tests {
    use reqpath_records::{MILLISECOND_NS, SECOND_NS};

    use super::*;

    const START_NS: i64 = 1000 * SECOND_NS;

    /// Ten inputs a millisecond, answered in order at up to twice that rate, and not at all from 100 to 130 ms.
    fn paused_process() -> Stalls {
        let inputs = (0..2400).map(|count| START_NS + count * 100_000);
        let pause_ns = START_NS + 100 * MILLISECOND_NS..START_NS + 130 * MILLISECOND_NS;
        let outputs = inputs.clone().scan(0, |sent_ns, input_ns| {
            *sent_ns = input_ns.max(*sent_ns) + 50_000;
            *sent_ns = if pause_ns.contains(sent_ns) { pause_ns.end } else { *sent_ns };
            Some(*sent_ns)
        });
        let mut stalls = Stalls::default();
        stalls.observe(START_NS + 250 * MILLISECOND_NS, inputs, outputs);
        stalls
    }

    #[test]
    fn only_inputs_that_meet_a_pause_or_its_queue_are_stalled() {
        let stalls = paused_process();
        let is_stalled = |at_ms: i64| stalls.pace(START_NS + at_ms * MILLISECOND_NS).is_some();
        assert_eq!([50, 90, 102, 125, 140, 170].map(is_stalled), [false, false, true, true, true, false]);
    }

    #[test]
    fn an_input_in_a_pause_is_expected_in_the_wave_that_follows_it() {
        // The 300 inputs of the pause are answered from 130 to 145 ms, and the queue lasts until 160.
        let stalls = paused_process();
        let pace = stalls.pace(START_NS + 125 * MILLISECOND_NS).unwrap();
        assert!(pace.gaps.quantile_ns(0.8) < 22e6);
    }

    #[test]
    fn an_input_in_a_pause_is_answered_after_it() {
        let stalls = paused_process();
        let pace = stalls.pace(START_NS + 105 * MILLISECOND_NS).unwrap();
        assert!((20e6..40e6).contains(&pace.gaps.quantile_ns(0.2)));
        assert!(stalls.queued_since_ns(START_NS + 135 * MILLISECOND_NS) <= START_NS + 101 * MILLISECOND_NS);
    }
}
