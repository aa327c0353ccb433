//! Notes when each call's connection is next used, and teaches `reuse` what that tells.

use rustc_hash::FxHashMap;

use super::Board;
use crate::belief::track::Track;
use crate::window::Slot;

/// A round learns from no more requests than this, and from no fainter arcs.
const SAMPLE_MAX: usize = 400;
const BELIEF_MIN: f32 = 0.05;

/// By connection: its latest call, and that call's start, since slots are used again.
pub type Connections = FxHashMap<u32, (Slot, i64)>;

impl Board {
    /// Call it once the offers from this place on have their marks.
    pub(super) fn follow_connections(&mut self, first_offer: usize) {
        for &(start_ns, call) in &self.offers[first_offer..] {
            let earlier = self.connections.insert(self.marks[call as usize].connection, (call, start_ns));
            let Some((earlier, earlier_ns)) = earlier else { continue };
            let earlier = &mut self.events[earlier as usize];
            if earlier.start_ns == earlier_ns && earlier.end_ns < start_ns {
                earlier.idle_ns = (start_ns - earlier.end_ns) as f32;
            }
        }
        if self.connections.len() > 2 * self.offers.len() {
            let events = &self.events;
            self.connections.retain(|_, &mut (call, start_ns)| {
                events[call as usize].start_ns == start_ns && !events[call as usize].is_gone()
            });
        }
    }

    /// Learns from the requests that have just closed, since waiting until they leave would miss a change of speed.
    pub fn learn_reuse(&mut self, tracks: &[Track]) {
        let fresh: Vec<&Track> = tracks.iter().filter(|track| track.is_fresh(self)).collect();
        let sample = fresh.iter().step_by(fresh.len().div_ceil(SAMPLE_MAX).max(1));
        for arc in
            sample.flat_map(|track| &track.lattice.arcs).filter(|arc| arc.belief > BELIEF_MIN && arc.is_reaction())
        {
            self.reuse.observe(&self.events[arc.taken.source as usize], arc.taken.gap_ns, arc.belief);
        }
        self.reuse.fit();
    }
}
