//! Carries on from the lattice that a request had while open, rather than finding its early calls again.

use super::Search;
use crate::belief::board::Board;
use crate::belief::lattice::Arc;
use crate::belief::track::Track;
use crate::model::plans::Trigger;

/// A path is carried on if it was at least this likely to be still waiting.
const WAITING_MIN: f32 = 0.01;
const BELIEF_MIN: f32 = 1e-4;
/// The probability that an awaited call ends after its request.
const OUTLIVES: f32 = 1e-3;
const CLAIMS_MAX: usize = 64;

/// What is kept of a lattice, in buffers that outlive the search.
#[derive(Default)]
pub struct Past {
    arcs: Vec<Arc>,
    stops: Vec<f32>,
    /// By the lattice's node: the graph's, once it has been reached.
    nodes: Vec<Option<u32>>,
}

impl Past {
    /// Returns the time up to which the lattice goes, unless it cannot be carried on.
    pub fn keep(&mut self, track: &Track, board: &Board) -> Option<i64> {
        let (lattice, searched_ns) = (&track.lattice, track.searched_ns?);
        // Paths through parallel calls were merged without knowing which would end last.
        let is_merged_blind = |arc: &Arc| {
            let was_open = [arc.taken.source, arc.taken.message].iter().any(|&call| board[call].end_ns >= searched_ns);
            arc.taken.step.trigger != Trigger::Join && was_open && arc.belief > 0.01
        };
        let is_whole = track.root.is_at_start() && !track.is_truncated && lattice.lost == 0.0;
        if !is_whole || !(2..CLAIMS_MAX).contains(&lattice.claims.len()) || lattice.arcs.iter().any(is_merged_blind) {
            return None;
        }
        self.arcs.clear();
        self.arcs
            .extend(lattice.arcs.iter().filter(|arc| arc.belief > BELIEF_MIN && !board[arc.taken.message].decided));
        self.stops.clone_from(&lattice.stops);
        Some(searched_ns)
    }
}

impl Search<'_> {
    /// Takes the kept moves again at today's prices, and makes the paths that were waiting the beam.
    pub(super) fn resume(&mut self) {
        let mut past = std::mem::take(&mut self.graph.past);
        past.nodes.clear();
        past.nodes.resize(past.stops.len(), None);
        past.nodes[0] = Some(0);
        for &arc in &past.arcs {
            let Some(from) = past.nodes[usize::from(arc.from)] else { continue };
            let call = &self.board[arc.taken.message];
            let outlives = self.is_closed && call.end_ns > self.end_ns && !arc.taken.step.is_aside;
            let [plain, lagged, weight] =
                [arc.plain, arc.lagged, arc.weight].map(|weight| if outlives { OUTLIVES * weight } else { weight });
            let (arc, worth) = (Arc { plain, lagged, weight, posted: 0.0, ..arc }, 1.0 / self.price(arc.taken.message));
            let to = &mut past.nodes[usize::from(arc.to)];
            *to = Some(self.graph.add_past_call(from, *to, arc, worth, self.board));
        }
        let waiting = past.nodes.iter().zip(&past.stops).filter(|(_, stop)| **stop > WAITING_MIN);
        self.graph.resume_from(waiting.filter_map(|(node, _)| *node));
        self.board.work += past.arcs.len() as u64;
        self.graph.past = past;
    }
}
