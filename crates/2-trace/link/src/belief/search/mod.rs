//! Builds a request's lattice by a beam search, one call deeper at a time.

mod graph;
mod odds;
mod openings;
mod outlook;
mod scan;

use super::board::Board;
use super::effort::Breadth;
use super::last_calls::LastCall;
use super::track::Track;
use crate::model::{Method, Model};
use crate::window::Slot;
pub use graph::Graph;
use outlook::Outlook;

/// A longer path is decided in pieces.
pub const DEPTH_MAX: usize = 128;
/// The weight of a path cut off at that depth, if it is credible and if not. Most are pieced together from the calls
/// of others, and must lose to any path that lands on the response.
const CREDIBLE_STOP: f32 = 0.1;
const DUBIOUS_STOP: f32 = 1e-8;
/// With no more than this many requests open, a long run of calls cannot have been pieced together from others'.
const FEW_REQUESTS: usize = 4;
/// One search is given up after this much work, about 10 ms.
const WORK_MAX: u64 = 500_000;

pub struct Search<'a> {
    model: &'a Model,
    board: &'a mut Board,
    graph: &'a mut Graph,
    breadth: Breadth,
    request: Slot,
    method: Method,
    /// The request's end if it has one, and otherwise the watermark.
    end_ns: i64,
    is_closed: bool,
    /// Less likely moves are not tried, unless their step has a wait of its own.
    likelihood_min: f32,
    /// In high ambiguity, the earliest return that could have set off its response.
    landing_ns: Option<i64>,
    last_call: Option<LastCall>,
    /// How many calls the paths in the beam have made.
    depth: usize,
}

impl<'a> Search<'a> {
    /// Replaces the track's lattice. Returns whether it now believes in a call that it had overlooked.
    pub fn run(
        track: &mut Track,
        model: &'a Model,
        board: &'a mut Board,
        graph: &'a mut Graph,
        breadth: Breadth,
    ) -> bool {
        let (request, method, mut root) = (track.request, track.method, track.root);
        let is_closed = !board[request].is_open();
        let end_ns = if is_closed { board[request].end_ns } else { board.watermark_ns };
        if root.is_at_start() {
            root.state = model.plans.start(method);
        }
        // A call may have failed since the root was fixed.
        root.has_failure = !root.is_at_start();
        graph.begin(root, board.events.len(), breadth.cutoff, &track.lattice);
        graph.allows_for_lost = board.ambiguity.is_thick;
        track.lattice.withdraw(board);
        track.note_search(is_closed, board.watermark_ns);
        let likelihood_min = breadth.likelihood_share_min / model.shapes.typical_ns;
        let landing_ns = if is_closed { model.spells.earliest_answered_ns(end_ns) } else { None };
        let last_call = board.last_call_of(method).filter(|_| !board[request].failed);
        let mut search = Search {
            model,
            board,
            graph,
            breadth,
            request,
            method,
            end_ns,
            is_closed,
            likelihood_min,
            landing_ns,
            last_call,
            depth: 0,
        };
        track.is_truncated = search.explore();
        graph.keep_likely(&mut track.lattice, board, breadth.belief_min)
    }

    /// Returns whether paths were cut off at the greatest depth.
    fn explore(&mut self) -> bool {
        let work_max = self.board.work + WORK_MAX;
        for depth in 0..DEPTH_MAX {
            self.depth = depth;
            for place in 0..self.graph.beam.len() {
                if self.board.work > work_max {
                    return false;
                }
                self.expand(self.graph.beam[place]);
            }
            let (board, model) = (&*self.board, self.model);
            let outlook = |cursor: &_| Outlook::of(cursor, &board[self.request], board, model);
            self.board.work += self.graph.deepen(self.breadth.beam, outlook);
            if self.graph.beam.is_empty() {
                return false;
            }
        }
        let duration_ns =
            if self.is_closed { (self.end_ns - self.board[self.request].start_ns) as f32 + 1e3 } else { 1.0 };
        for place in 0..self.graph.beam.len() {
            let node = self.graph.beam[place];
            let cursor = &self.graph.nodes[node as usize].cursor;
            let likeliest = self.model.plans.state(cursor.state).choices.first();
            let is_long_loop =
                likeliest.is_some_and(|choice| choice.step.class == cursor.after && choice.probability > 0.9);
            let is_credible = is_long_loop || self.board.open_requests <= FEW_REQUESTS;
            self.graph.add_stop(node, if is_credible { CREDIBLE_STOP } else { DUBIOUS_STOP } / duration_ns);
        }
        true
    }
}
