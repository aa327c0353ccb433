//! How much of its usual work each host may do, so that a node that is behind catches up.
//!
//! Being behind is no reason by itself: after a failover a node with idle cores catches up at full effort. A host gives
//! up work only if its one thread, or the node's cores together, are too slow for that, and then only as much as needed.

use std::time::Duration;

use reqpath_records::{Batch, MILLISECOND_NS, SECOND_NS};

/// A backlog up to this is one long step. It absorbs bursts, and still leaves traces on time.
const HARMLESS_BACKLOG_NS: i64 = 1250 * MILLISECOND_NS;
/// The time in which to work off the rest.
const CATCH_UP_NS: i64 = 10 * SECOND_NS;
const LOAD_AIM_MIN: f32 = 0.25;
/// Assembling and encoding need the other cores.
const LINKING_CORES_SHARE: f32 = 0.6;
/// Below this little more time is saved, and a process in doubt loses most of its links.
const EFFORT_MIN: f32 = 0.2;
/// The most that one step changes a host's effort by.
const CUT_FACTOR: f32 = 0.7;
const RISE_FACTOR: f32 = 1.2;
const BATCH_NS: i64 = 250 * MILLISECOND_NS;

#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// The share of its usual work that the host may do.
    pub effort: f32,
    /// The time that its last step took, as a share of the time that its batches covered.
    load: f32,
}

impl Default for Pace {
    fn default() -> Self {
        Pace { effort: 1.0, load: 0.0 }
    }
}

impl Pace {
    /// Wall time, so that a core which is shared or slow counts as such.
    pub fn note_step(&mut self, took: Duration, batches: &[Batch]) {
        let ends = batches.first().zip(batches.last());
        let moved_ns = ends.map_or(0, |(first, last)| last.watermark_ns.saturating_sub(first.watermark_ns));
        self.load = took.as_nanos() as f32 / moved_ns.max(0).saturating_add(BATCH_NS) as f32;
    }
}

/// Sets the efforts for the next step, of a node with this much of the feed unlinked.
pub(crate) fn adjust(mut paces: Vec<&mut Pace>, backlog_ns: i64, cores: usize) {
    let excess_ns = backlog_ns.saturating_sub(HARMLESS_BACKLOG_NS).max(0);
    let load_aim = (1.0 - excess_ns as f32 / CATCH_UP_NS as f32).max(LOAD_AIM_MIN);
    let factor_min = if excess_ns > 0 { CUT_FACTOR } else { 1.0 };
    let node_load = paces.iter().map(|pace| pace.load).sum::<f32>() / (LINKING_CORES_SHARE * cores as f32);
    for pace in &mut paces {
        let factor = (load_aim / pace.load.max(node_load)).clamp(factor_min, RISE_FACTOR);
        pace.effort = (pace.effort * factor).clamp(EFFORT_MIN, 1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Hosts whose loads are in proportion to their efforts, linked side by side in steps of up to a second.
    struct Node {
        paces: Vec<Pace>,
        backlog_s: f32,
    }

    impl Node {
        fn new(hosts: usize, backlog_s: f32) -> Self {
            Node { paces: vec![Pace::default(); hosts], backlog_s }
        }

        /// Gives each host's least effort meanwhile.
        fn run(&mut self, full_loads: &[f32], cores: usize, steps: usize) -> Vec<f32> {
            let mut least = vec![1.0f32; full_loads.len()];
            for _ in 0..steps {
                adjust(self.paces.iter_mut().collect(), (self.backlog_s * 1e9) as i64, cores);
                for ((pace, full_load), least) in self.paces.iter_mut().zip(full_loads).zip(&mut least) {
                    (pace.load, *least) = (full_load * pace.effort, least.min(pace.effort));
                }
                let loads = self.paces.iter().map(|pace| pace.load);
                let load = loads.clone().fold(loads.sum::<f32>() / cores as f32, f32::max);
                self.backlog_s = (self.backlog_s - self.backlog_s.min(1.0) * (1.0 - load)).max(0.5);
            }
            least
        }
    }

    #[test]
    fn a_node_with_idle_cores_catches_up_at_full_effort() {
        let mut node = Node::new(3, 5.0);
        assert_eq!(node.run(&[0.4, 0.3, 0.1], 8, 10), [1.0; 3]);
        assert_eq!(node.backlog_s, 0.5);
    }

    #[test]
    fn a_host_that_just_fits_its_thread_keeps_its_effort() {
        assert_eq!(Node::new(2, 0.5).run(&[0.95, 0.3], 8, 50), [1.0; 2]);
    }

    #[test]
    fn a_host_that_overloads_its_thread_alone_gives_up_work_and_only_what_it_must() {
        let mut node = Node::new(3, 0.5);
        let least = node.run(&[1.5, 0.5, 0.1], 8, 50);
        assert!(least[0] > 0.6 && least[1..] == [1.0; 2], "{least:?}");
        assert!(node.backlog_s < 1.5, "{} s behind", node.backlog_s);
        node.run(&[0.3, 0.3, 0.1], 8, 5);
        assert_eq!(node.paces[0].effort, 1.0);
    }

    #[test]
    fn every_host_gives_up_work_when_the_cores_are_too_few() {
        let mut node = Node::new(40, 0.5);
        assert!(node.run(&[0.15; 40], 4, 20).iter().all(|&effort| effort < 0.6));
        assert!(node.backlog_s < 1.5, "{} s behind", node.backlog_s);
    }
}
