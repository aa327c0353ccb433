//! The bounds on the work for one output. They narrow as a process gets busier or its host short of time, so that the work
//! of a round is bounded too.

use reqpath_records::{MILLISECOND_NS, SECOND_NS};

use super::labels::LABELS_MAX;

/// Up to this many events a second get the full breadth. That takes about a third of a core where all are in doubt.
const EVENTS_PER_S: f32 = 50_000.0;
const ROUND_NS_MIN: i64 = 250 * MILLISECOND_NS;
const SCANNED: usize = 112;
const EDGES: usize = 48;
const STANCES: usize = 8;
const SWEEPS: usize = 3;

#[derive(Clone, Copy, Default)]
pub struct Breadth {
    /// Nodes of the frontier.
    pub scanned: usize,
    pub edges: usize,
    pub stances: usize,
    pub labels: usize,
    pub sweeps: usize,
}

impl Breadth {
    pub fn of(events: usize, elapsed_ns: i64, effort: f32) -> Self {
        let allowed = EVENTS_PER_S * elapsed_ns.max(ROUND_NS_MIN) as f32 / SECOND_NS as f32;
        let share = effort.clamp(0.0, 1.0) * (allowed / events as f32).min(1.0);
        let between = |least: usize, most: usize| least + (share * (most - least) as f32).round() as usize;
        Breadth {
            scanned: between(24, SCANNED),
            edges: between(3, EDGES),
            stances: between(3, STANCES),
            labels: between(4, LABELS_MAX),
            sweeps: between(1, SWEEPS),
        }
    }
}
