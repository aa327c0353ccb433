//! Whether a class of calls keeps to the times when some request is open, measured without any matching.
//!
//! A matcher that fails to find a call's request learns that such calls are background work, and then stops looking.
//! But background work goes on while the process is idle, and a request's calls do not.

use reqpath_records::Name;

use super::Belief;
use super::event::NEVER_NS;
use super::search::TRAILING_NS;
use crate::window::{Changes, Window};

const MEMORY_CALLS: f32 = 2000.0;
/// Calls come in bursts, so it takes this many that should have been outside to make it half sure that none are.
const EXPECTED_CALLS_HALF: f32 = 2.0;
const ROUND_NS_MAX: i64 = 1_000_000_000;
const IDLE_RATE: f32 = 0.1;
const OUTSIDE_CALLS_MIN: f32 = 3.0;
const OUTSIDE_SHARE_MIN: f32 = 0.02;

/// For one class. Counts fade.
#[derive(Clone, Copy, Default)]
pub struct Presence {
    calls: f32,
    /// Those that began outside every request, and how many would have by chance.
    outside: f32,
    expected: f32,
    /// It waits for a queue's next job.
    is_consumer: bool,
}

impl Presence {
    pub fn of(method: Name) -> Self {
        let commands =
            ["BLPOP", "BRPOP", "BLMOVE", "BRPOPLPUSH", "BLMPOP", "BZPOPMIN", "BZPOPMAX", "XREAD", "XREADGROUP"];
        Presence { is_consumer: commands.contains(&method.as_str()), ..Presence::default() }
    }

    /// The share of its calls that this shows to be made for requests.
    pub fn bound_share(self) -> f32 {
        (self.expected - 3.0 * self.outside).max(0.0) / (self.expected + EXPECTED_CALLS_HALF)
    }

    pub fn is_free(self) -> bool {
        self.is_consumer || self.outside >= OUTSIDE_CALLS_MIN.max(OUTSIDE_SHARE_MIN * self.calls)
    }

    fn observe(&mut self, is_outside: bool, idle_share: f32) {
        let kept = 1.0 - 1.0 / MEMORY_CALLS;
        (self.calls, self.expected) = (kept * self.calls + 1.0, kept * self.expected + idle_share);
        self.outside = (kept * self.outside + f32::from(is_outside)).max(1e-6);
    }
}

impl Belief {
    /// Call it once the round's requests have their tracks. The round began at `from_ns`.
    pub(super) fn note_presence(&mut self, window: &Window, changes: &Changes, from_ns: i64) {
        let (board, is_queued) = (&mut self.board, self.queue.is_standing());
        let requests = self.tracks.iter().map(|track| window.span(track.request));
        let mut periods: Vec<(i64, i64)> =
            requests.map(|span| (span.start_ns, span.end_ns.unwrap_or(NEVER_NS).saturating_add(TRAILING_NS))).collect();
        periods.sort();
        periods.dedup_by(|later, earlier| {
            let overlaps = later.0 <= earlier.1;
            earlier.1 = if overlaps { earlier.1.max(later.1) } else { earlier.1 };
            overlaps
        });
        let (from_ns, until_ns) =
            (from_ns.max(board.watermark_ns - if from_ns == 0 { 0 } else { ROUND_NS_MAX }), board.watermark_ns);
        let busy_ns: i64 =
            periods.iter().map(|&(start, end)| end.min(until_ns).saturating_sub(start.max(from_ns)).max(0)).sum();
        let idle_share = (until_ns - from_ns - busy_ns).max(0) as f32 / (until_ns - from_ns).max(1) as f32;
        self.idle_share += IDLE_RATE * (idle_share - self.idle_share);
        for &slot in &changes.admitted {
            let (start_ns, event) = (window.span(slot).start_ns, &mut board.events[slot as usize]);
            let begun = &periods[..periods.partition_point(|period| period.0 <= start_ns)];
            // Requests that wait in a queue have no tracks yet.
            event.is_within_request = is_queued || begun.last().is_some_and(|period| start_ns <= period.1);
            if let Some(lane) = board.lanes.get_mut(usize::from(event.class.0)) {
                lane.presence.observe(!event.is_within_request, self.idle_share);
            }
        }
    }
}
