//! Finds the calls that only one event can have set off, without any matching.
//!
//! In a quiet process most calls come just after one input, with nothing else near. Chance does that to a quarter of the calls
//! at most, so a class in which it is the rule shows its causes whatever the plans say.

use reqpath_records::{Kind, MILLISECOND_NS};

use super::Belief;
use crate::share::Share;
use crate::window::{Changes, Window, clamp_time};

const GAP_NS_MAX: i64 = 5 * MILLISECOND_NS;
/// The event before the cause must be this many times as far from the call.
const RIVAL_GAPS_MIN: i64 = 4;
/// A round with more spans has too many rivals to be worth the look.
const SPANS_MAX: usize = 128;
const MEMORY_CALLS: f32 = 200.0;
/// Of the calls that break their class's rule: the share taken to seem to keep it.
const CHANCE_SHARE: f32 = 0.5;

/// For one class: the share of its calls that had no sole cause.
#[derive(Default)]
pub struct Prompts(Share);

impl Prompts {
    /// That a call's sole cause did not set it off.
    pub fn risk(&self) -> f32 {
        CHANCE_SHARE * self.0.leaning_on(0.5, 1.0)
    }
}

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
            let class = usize::from(self.board[call].class.0);
            self.board.lanes[class].prompts.0.add_fading(1.0, f32::from(cause_ns.is_none()), MEMORY_CALLS);
        }
        self.last_events.copy_from_slice(&events[events.len() - 2..]);
    }
}
