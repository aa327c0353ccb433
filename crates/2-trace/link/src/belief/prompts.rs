//! Finds the calls that only one event can have set off, without any matching.
//!
//! In a quiet process most calls come just after one input, with nothing else near.

use reqpath_records::{Kind, MILLISECOND_NS};

use super::Belief;
use crate::window::{Changes, Window, clamp_time};

const GAP_NS_MAX: i64 = 5 * MILLISECOND_NS;
/// The event before the cause must be this many times as far from the call.
const RIVAL_GAPS_MIN: i64 = 4;
/// A round with more spans has too many rivals to be worth the look.
const SPANS_MAX: usize = 128;

impl Belief {
    /// Gives each new call the time of its sole cause, if it has one. Call it once the round's spans are on the board.
    pub(super) fn note_prompts(&mut self, window: &Window, changes: &Changes) {
        let is_crowded = changes.admitted.len() + changes.closed.len() > SPANS_MAX;
        if is_crowded || self.is_queued() || self.board.clock.is_coarse() {
            self.last_events = [(self.board.watermark_ns, false); 2];
            return;
        }
        let admitted = || changes.admitted.iter().map(|&slot| window.span(slot));
        let arrivals = admitted().filter(|span| span.kind == Kind::Server).map(|span| (span.start_ns, true));
        // A response is a rival too: it frees a worker for a request that has waited.
        let ends = admitted().chain(changes.closed.iter().map(|&slot| window.span(slot)));
        let ends = ends.filter_map(|span| Some((span.end_ns?, span.kind == Kind::Client)));
        let mut events: Vec<(i64, bool)> = arrivals.chain(ends).map(|(at_ns, it)| (clamp_time(at_ns), it)).collect();
        events.extend(self.last_events);
        events.sort_unstable();
        for &call in changes.admitted.iter().filter(|&&slot| window.span(slot).kind == Kind::Client) {
            let start_ns = clamp_time(window.span(call).start_ns);
            let earlier = &events[..events.partition_point(|&(at_ns, _)| at_ns < start_ns)];
            let cause_ns = match *earlier {
                [.., (rival_ns, _), (at_ns, true)]
                    if start_ns - at_ns < GAP_NS_MAX && start_ns - rival_ns > RIVAL_GAPS_MIN * (start_ns - at_ns) =>
                {
                    Some(at_ns)
                }
                _ => None,
            };
            self.board[call].sole_cause_ns = cause_ns;
        }
        self.last_events.copy_from_slice(&events[events.len() - 2..]);
    }
}
