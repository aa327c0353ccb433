//! Spends what is left of a highly ambiguous round's allowance on searching doubtful requests once more.
//!
//! A request is first searched as it closes: before its rivals have bid, before the gaps and stalls of its last moments
//! are known, and narrowly if many close together. It then waits several rounds to leave.

use reqpath_records::MILLISECOND_NS;

use super::Belief;
use super::effort::Scope;
use super::track::Track;

/// By this long after a request's end, most of its rivals have closed.
const REVIEW_AFTER_NS: i64 = 600 * MILLISECOND_NS;
const DOUBT_MIN: f32 = 0.5;
const LOST_MIN: f32 = 0.05;

impl Belief {
    pub(super) fn review(&mut self) {
        let mut due: Vec<usize> = (0..self.tracks.len()).filter(|&place| self.is_due(&self.tracks[place])).collect();
        // Short requests gain the most, and cost the least.
        due.sort_by_key(|&place| {
            let request = &self.board[self.tracks[place].request];
            request.end_ns - request.start_ns
        });
        let needed_work = self.board.work;
        for place in due {
            if !self.effort.has_spare(self.board.work) {
                break;
            }
            self.search(place, Scope::Review);
        }
        self.board.spare_work += self.board.work - needed_work;
    }

    fn is_due(&self, track: &Track) -> bool {
        track.closed_searches > 0
            && track.chained_ns.is_none()
            && track.scope != Scope::Review
            && !track.was_just_searched(&self.board)
            && (track.lattice.doubt > DOUBT_MIN || track.lattice.lost > LOST_MIN)
            && self.board.watermark_ns - self.board[track.request].end_ns > REVIEW_AFTER_NS
    }
}
