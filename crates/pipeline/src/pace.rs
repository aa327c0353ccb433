//! How much of its usual work each host may do, so that a node that is behind catches up.
//!
//! Being behind is no reason by itself: a node with idle cores catches up at full effort. A host gives up work only if
//! its one thread, or the node's cores together, are too slow for that, and then only as much as needed. The exception
//! is a host that has just moved, which starts low and rises as its load becomes known.

use std::time::Duration;

use reqpath_records::{Batch, MILLISECOND_NS, SECOND_NS};

/// A backlog up to this is one long step. It absorbs bursts, and still leaves traces on time.
const HARMLESS_BACKLOG_NS: i64 = 1250 * MILLISECOND_NS;
/// The time in which to work off the rest.
const CATCH_UP_NS: i64 = 5 * SECOND_NS;
const LOAD_AIM_MIN: f32 = 0.25;
/// Assembling and encoding need the other cores.
const LINKING_CORES_SHARE: f32 = 0.6;
/// Below the first, links are lost several times faster than time is saved. That is worth it only to stop a backlog
/// from growing, or to shrink one that makes even the traces of prompt agents late.
const CATCHING_UP_EFFORT_MIN: f32 = 0.4;
const EFFORT_MIN: f32 = 0.2;
const LATE_BACKLOG_NS: i64 = 6 * SECOND_NS;
/// The most that one step changes a host's effort by.
const CUT_FACTOR: f32 = 0.6;
const RISE_FACTOR: f32 = 1.25;
const BATCH_NS: i64 = 250 * MILLISECOND_NS;

#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// The share of its usual work that the host may do.
    pub effort: f32,
    /// The time that its last step took, as a share of the time that its batches covered.
    load: Option<f32>,
}

impl Pace {
    pub const FULL: Pace = Pace { effort: 1.0, load: None };
    /// A host that has moved has seconds to redo before its load is known, and all the node's hosts wait for that.
    pub const MOVED: Pace = Pace { effort: CATCHING_UP_EFFORT_MIN, load: None };

    /// Wall time, so that a core which is shared or slow counts as such.
    pub fn note_step(&mut self, took: Duration, batches: &[Batch]) {
        let ends = batches.first().zip(batches.last());
        let moved_ns = ends.map_or(0, |(first, last)| last.watermark_ns.saturating_sub(first.watermark_ns));
        self.load = Some(took.as_nanos() as f32 / moved_ns.max(0).saturating_add(BATCH_NS) as f32);
    }
}

/// How a node stands before a step.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pressure {
    /// How much of the feed is unlinked.
    pub backlog_ns: i64,
    /// It would only wait for a slower node if it caught up, so keeping up is enough.
    pub is_far_ahead: bool,
    pub cores: usize,
}

/// Sets the efforts for the next step.
pub(crate) fn adjust(paces: Vec<&mut Pace>, Pressure { backlog_ns, is_far_ahead, cores }: Pressure) {
    let excess_ns = backlog_ns.saturating_sub(HARMLESS_BACKLOG_NS).max(0);
    let load_aim = if is_far_ahead { 1.0 } else { (1.0 - excess_ns as f32 / CATCH_UP_NS as f32).max(LOAD_AIM_MIN) };
    let factor_min = if excess_ns > 0 { CUT_FACTOR } else { 1.0 };
    let node_load = paces.iter().filter_map(|pace| pace.load).sum::<f32>() / (LINKING_CORES_SHARE * cores as f32);
    for pace in paces {
        let Some(load) = pace.load.map(|load| load.max(node_load)) else { continue };
        let effort_for = |aim: f32| pace.effort * (aim / load).clamp(factor_min, RISE_FACTOR);
        let effort_min = if backlog_ns > LATE_BACKLOG_NS { 0.0 } else { effort_for(1.0).min(CATCHING_UP_EFFORT_MIN) };
        pace.effort = effort_for(load_aim).max(effort_min).clamp(EFFORT_MIN, 1.0);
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
            Node { paces: vec![Pace::FULL; hosts], backlog_s }
        }

        /// Gives each host's least effort meanwhile.
        fn run(&mut self, full_loads: &[f32], cores: usize, steps: usize) -> Vec<f32> {
            let mut least = vec![1.0f32; full_loads.len()];
            for _ in 0..steps {
                let pressure = Pressure { backlog_ns: (self.backlog_s * 1e9) as i64, is_far_ahead: false, cores };
                adjust(self.paces.iter_mut().collect(), pressure);
                for ((pace, full_load), least) in self.paces.iter_mut().zip(full_loads).zip(&mut least) {
                    (pace.load, *least) = (Some(full_load * pace.effort), least.min(pace.effort));
                }
                let loads = self.paces.iter().filter_map(|pace| pace.load);
                let load = loads.clone().fold(loads.sum::<f32>() / cores as f32, f32::max);
                self.backlog_s = (self.backlog_s - self.backlog_s.min(1.0) * (1.0 - load)).max(0.5);
            }
            least
        }
    }

    #[test]
    fn a_node_with_idle_cores_catches_up_at_full_effort() {
        let mut node = Node::new(3, 4.0);
        assert_eq!(node.run(&[0.4, 0.3, 0.1], 8, 10), [1.0; 3]);
        assert_eq!(node.backlog_s, 0.5);
    }

    #[test]
    fn a_moved_host_is_back_at_full_effort_five_steps_after_its_first() {
        let mut node = Node { paces: vec![Pace::MOVED], backlog_s: 4.0 };
        assert_eq!(node.run(&[0.4], 8, 6), [CATCHING_UP_EFFORT_MIN]);
        assert_eq!(node.paces[0].effort, 1.0);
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
    fn the_dearest_links_are_given_up_only_when_prompt_traces_would_be_late() {
        for (backlog_s, least) in [(5.0, CATCHING_UP_EFFORT_MIN), (10.0, EFFORT_MIN)] {
            let mut node = Node::new(1, backlog_s);
            assert_eq!(node.run(&[1.5], 8, 50), [least]);
            assert!(node.backlog_s < 1.5, "{} s behind", node.backlog_s);
        }
    }

    #[test]
    fn every_host_gives_up_work_when_the_cores_are_too_few() {
        let mut node = Node::new(40, 0.5);
        assert!(node.run(&[0.15; 40], 4, 20).iter().all(|&effort| effort < 0.6));
        assert!(node.backlog_s < 1.5, "{} s behind", node.backlog_s);
    }
}
