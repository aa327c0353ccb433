//! Which inputs each class of calls tends to follow, measured without any matching.
//!
//! Learning from its own beliefs, the matcher can settle on calling a quick call background work, since leaving it out
//! barely changes a request's timing. Counting inputs just before each call against those just after it is independent
//! of those beliefs: background work finds as many on both sides.

use rustc_hash::FxHashMap;

use crate::model::{Class, Method};

/// The method of an arriving request, or the class of a returning call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct InputKind(u16);

impl InputKind {
    pub fn arrival(method: Method) -> Self {
        InputKind(method.0 | 1 << 15)
    }

    pub fn method(self) -> Method {
        Method(self.0 & !(1 << 15))
    }

    /// Arrivals share one queue, and so may the returns of one class of calls.
    pub fn is_kin_of(self, other: Self) -> bool {
        self == other || self.0 & other.0 & 1 << 15 != 0
    }

    pub fn return_of(class: Class) -> Self {
        InputKind(class.0)
    }
}

const WINDOWS_NS: [i64; 4] = [400_000, 1_500_000, 6_000_000, 24_000_000];
/// How many inputs are counted on each side of a call.
const NEIGHBOURS_MAX: usize = 96;
const SAMPLES_PER_ROUND_MAX: usize = 96;
const SAMPLES_MAX: f32 = 3000.0;
const UNPROMPTED_SAMPLES_MIN: f32 = 100.0;
const UNPROMPTED_SHARE_MAX: f32 = 0.05;
const KINDS_MAX: usize = 64;
/// An excess counts only beyond this many standard deviations.
const DEVIATIONS: f32 = 3.0;

/// For one class of calls.
#[derive(Default)]
pub struct Affinity {
    samples: f32,
    /// By window: the inputs of each kind before the calls, and after them.
    counts: FxHashMap<InputKind, [[f32; 2]; WINDOWS_NS.len()]>,
    /// The kinds that it follows, each with the probability that one such input sets off such a call.
    followed: Vec<(InputKind, f32)>,
    /// The least share of these calls that inputs set off.
    pub reactive_share: f32,
}

impl Affinity {
    /// `inputs` and `starts_ns` are in order of time.
    pub fn observe(
        &mut self,
        starts_ns: impl ExactSizeIterator<Item = i64>,
        inputs: &[(i64, InputKind)],
        rate_per_ns: f32,
    ) {
        let stride = starts_ns.len().div_ceil(SAMPLES_PER_ROUND_MAX).max(1);
        for start_ns in starts_ns.step_by(stride) {
            let (before, after) = inputs.split_at(inputs.partition_point(|&(at_ns, _)| at_ns <= start_ns));
            let (before, after) =
                (&before[before.len().saturating_sub(NEIGHBOURS_MAX)..], &after[..after.len().min(NEIGHBOURS_MAX)]);
            let (Some(first), Some(last)) = (before.first(), after.last()) else { continue };
            // Both sides must be seen equally far.
            let seen_ns = (start_ns - first.0).min(last.0 - start_ns).min(WINDOWS_NS[WINDOWS_NS.len() - 1]);
            self.samples += 1.0;
            for (side, inputs) in [before, after].into_iter().enumerate() {
                for &(at_ns, kind) in inputs.iter().filter(|(at_ns, _)| (at_ns - start_ns).abs() < seen_ns) {
                    if self.counts.len() < KINDS_MAX || self.counts.contains_key(&kind) {
                        let window = WINDOWS_NS.partition_point(|&window_ns| window_ns <= (at_ns - start_ns).abs());
                        self.counts.entry(kind).or_default()[window][side] += 1.0;
                    }
                }
            }
        }
        self.conclude(rate_per_ns);
    }

    fn conclude(&mut self, rate_per_ns: f32) {
        let kept = (SAMPLES_MAX / self.samples).min(1.0);
        self.followed.clear();
        self.reactive_share = 0.0;
        for (&kind, windows) in &mut self.counts {
            let (mut before, mut after, mut excess) = (0.0, 0.0, 0.0_f32);
            let kind_rate_per_ns =
                (windows[0][1] + windows[1][1] + windows[2][1] + 1.0) / self.samples / WINDOWS_NS[2] as f32;
            for window in windows {
                (before, after) = (before + window[0], after + window[1]);
                excess = excess.max((before - after - DEVIATIONS * f32::sqrt(before + after)) / self.samples);
                *window = window.map(|count| count * kept);
            }
            if excess > 0.0 {
                self.followed.push((kind, (excess * rate_per_ns / kind_rate_per_ns).min(1.0)));
                self.reactive_share = (self.reactive_share + excess).min(1.0);
            }
        }
        self.samples *= kept;
    }

    /// Whether its calls have been looked at, and seem to follow no input promptly.
    pub fn is_unprompted(&self) -> bool {
        self.samples > UNPROMPTED_SAMPLES_MIN && self.reactive_share < UNPROMPTED_SHARE_MAX
    }

    pub fn probability_after(&self, kind: InputKind) -> f32 {
        self.followed.iter().find(|(followed, _)| *followed == kind).map_or(0.0, |(_, probability)| *probability)
    }
}
