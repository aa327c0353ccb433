//! Counts of what has left a window.

use reqpath_records::{Kind, Span};

const DOUBT_LINKS_MIN: u64 = 100;
const TURNOVERS: usize = 4;
const FEW_REQUESTS: usize = 32;
/// Long polls and streams never turn over.
const TURNOVER_ROUNDS_MAX: u64 = 80;
const TALLY_LINKS: u64 = 4000;

#[derive(Clone, Default)]
pub struct Tally {
    pub linked_calls: u64,
    pub lone_calls: u64,
    /// A moving average over recent links.
    pub confidence: f32,
    averaged_links: u64,
    rounds: u64,
    ended_requests: usize,
    most_open_requests: usize,
}

impl Tally {
    /// The share of recent links that are expected to be wrong, once there are enough to tell.
    pub fn doubt(&self) -> Option<f32> {
        (self.averaged_links >= DOUBT_LINKS_MIN).then_some(1.0 - self.confidence)
    }

    /// Whether enough requests have come and gone. Until then a lone call may be of one that was not seen to begin, or to end.
    pub fn has_turned_over(&self) -> bool {
        self.rounds >= TURNOVER_ROUNDS_MAX || self.ended_requests + FEW_REQUESTS >= TURNOVERS * self.most_open_requests
    }

    pub(super) fn note_round(&mut self, finished: &[&Span], open: &[&Span]) {
        self.rounds += 1;
        if self.rounds < TURNOVER_ROUNDS_MAX {
            self.ended_requests += finished.iter().filter(|it| it.kind == Kind::Server && it.end_ns.is_some()).count();
            self.most_open_requests =
                self.most_open_requests.max(open.iter().filter(|it| it.kind == Kind::Server).count());
        }
    }

    pub(super) fn note_link(&mut self, confidence: f32) {
        self.linked_calls += 1;
        self.averaged_links = TALLY_LINKS.min(self.averaged_links + 1);
        self.confidence += 1.0 / self.averaged_links as f32 * (confidence - self.confidence);
    }

    pub fn forget_doubt(&mut self) {
        (self.confidence, self.averaged_links) = (0.0, 0);
    }
}
