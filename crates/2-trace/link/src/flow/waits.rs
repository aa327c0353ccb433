//! Fixed waits, as between the polls of a long request.
//!
//! The plans know a gap only to a fifth of its length, in which several requests may wake. So the calls that follow no input
//! promptly are measured against the latest inputs, without any matching, and an exact lag then weighs their edges.

use std::collections::VecDeque;

use reqpath_records::{MILLISECOND_NS, SECOND_NS};
use rustc_hash::FxHashMap;

use super::graph::{Node, NodeId};
use super::plans::Class;
use crate::ties::{Anchor, Prior, Ties};

pub const WAIT_NS_MIN: i64 = 20 * MILLISECOND_NS;
const PRIOR: Prior = Prior {
    lags_ns: &[(WAIT_NS_MIN..16 * SECOND_NS, 1.0)],
    sharp_chance_max: 1.0,
    background: 0.5,
    odds: 0.03,
    odds_min: 1e-3,
};
const INPUTS_MAX: usize = 64;
/// A class teaches at most this often.
const LESSON_NS: u64 = 10 * MILLISECOND_NS as u64;
const CLASSES_MAX: usize = 64;
/// Some calls of the class may follow a wait that is not fixed.
const REST_MIN: f32 = 0.03;
const DUE_WEIGHT_MIN: f32 = 0.2;

#[derive(Default)]
pub struct Waits {
    /// The latest.
    inputs: VecDeque<(i64, NodeId)>,
    /// Each with the time of its last lesson.
    classes: FxHashMap<Class, (Ties<()>, i64)>,
}

impl Waits {
    pub fn note_input(&mut self, id: NodeId, at_ns: i64) {
        self.inputs.drain(..self.inputs.len().saturating_sub(INPUTS_MAX - 1));
        self.inputs.push_back((at_ns, id));
    }

    /// The time since the last input.
    pub fn quiet_ns(&self, at_ns: i64) -> i64 {
        self.inputs.back().map_or(0, |last| at_ns - last.0)
    }

    pub fn without_nodes(self) -> Self {
        Waits { classes: self.classes, ..Waits::default() }
    }

    fn anchor(&self, output: &Node, input_ns: i64) -> Anchor<()> {
        let time_ns = output.at_ns - self.inputs.front().map_or(input_ns, |first| first.0);
        let per_ns = self.inputs.len().max(1) as f32 / time_ns.max(WAIT_NS_MIN) as f32;
        Anchor { kind: (), lag_ns: output.at_ns.saturating_sub(input_ns), per_ns, beat_ns: None }
    }

    /// From an output that most likely followed a wait.
    pub fn learn(&mut self, output: &Node, interval_us: f32) {
        let is_due = match self.classes.get(&output.class) {
            Some((_, taught_ns)) => taught_ns.abs_diff(output.at_ns) > LESSON_NS,
            None => self.classes.len() < CLASSES_MAX,
        };
        if is_due && self.inputs.front().is_some_and(|first| output.at_ns - first.0 > 2 * WAIT_NS_MIN) {
            let anchors = Vec::from_iter(self.inputs.iter().map(|input| self.anchor(output, input.0)));
            let (ties, taught_ns) = self.classes.entry(output.class).or_default();
            ties.learn(&anchors, 1e3 * interval_us, &PRIOR);
            *taught_ns = output.at_ns;
        }
    }

    fn ties(&self, class: Class) -> Option<&Ties<()>> {
        self.classes.get(&class).map(|it| &it.0).filter(|ties| ties.is_any_believed())
    }

    /// Whether most of the waits before a class are fixed.
    pub fn are_fixed(&self, class: Class) -> bool {
        self.ties(class).is_some_and(|ties| ties.background_share() < 0.5)
    }

    /// The inputs whose wait ends about now.
    pub fn due(&self, output: &Node) -> Vec<NodeId> {
        let Some(ties) = self.ties(output.class) else { return Vec::new() };
        let is_due = |input: &&(i64, NodeId)| ties.weight(&self.anchor(output, input.0), &PRIOR) > DUE_WEIGHT_MIN;
        self.inputs.iter().filter(is_due).map(|input| input.1).collect()
    }

    /// Gives the density of an edge, from the time of the input that the output would answer and the plan's own density.
    pub fn densities(&self, output: &Node, interval_us: f32) -> Option<impl Fn(i64, f32) -> f32> {
        let ties = self.ties(output.class)?;
        let rest = ties.background_share().max(REST_MIN);
        Some(move |input_ns, planned| match self.anchor(output, input_ns) {
            anchor @ Anchor { lag_ns: WAIT_NS_MIN.., .. } => {
                rest * planned + ties.weight(&anchor, &PRIOR) / interval_us
            }
            _ => planned,
        })
    }
}
