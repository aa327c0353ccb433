//! Fixed waits, as between the polls of a long request.
//!
//! The plans know a gap only to a fifth of its length, in which several requests may wake. So the calls that follow no input
//! promptly are measured against the latest inputs, without any matching, and an exact lag then weighs their edges.

use std::collections::VecDeque;

use reqpath_records::{MILLISECOND_NS, SECOND_NS};
use rustc_hash::FxHashMap;

use super::graph::{Node, NodeId};
use super::plans::Class;
use crate::share::Share;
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
/// That doubles, a few times, with every so many lessons in which under this share of its waits were fixed.
const VAIN_LESSONS: u32 = 50;
const DOUBLINGS_MAX: u32 = 5;
const SHARP_SHARE_MIN: f32 = 0.05;
const CLASSES_MAX: usize = 64;
/// Some calls of the class may follow a wait that is not fixed.
const REST_MIN: f32 = 0.03;
const REDONE_NS_MAX: i64 = 30 * SECOND_NS;
const MEMORY_CALLS: f32 = 30.0;
const DUE_WEIGHT_MIN: f32 = 0.2;

/// The calls of one class that followed a wait.
#[derive(Default)]
struct Waited {
    ties: Ties<()>,
    taught_ns: i64,
    /// Since it last had a fixed wait.
    vain_lessons: u32,
    last_ns: Option<i64>,
    /// They may be few of the class's calls, and must bid for no more.
    interval_us: Share,
}

#[derive(Default)]
pub struct Waits {
    /// The latest.
    inputs: VecDeque<(i64, NodeId)>,
    classes: FxHashMap<Class, Waited>,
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
        if self.classes.len() >= CLASSES_MAX && !self.classes.contains_key(&output.class) {
            return;
        }
        // A young graph is made afresh, and the same call would seem to repeat its lag exactly.
        let last_ns = self.classes.get(&output.class).and_then(|it| it.last_ns);
        if last_ns.is_some_and(|last_ns| (0..REDONE_NS_MAX).contains(&(last_ns - output.at_ns))) {
            return;
        }
        let waited = self.classes.entry(output.class).or_default();
        if let Some(last_ns) = waited.last_ns.replace(output.at_ns) {
            waited.interval_us.add_fading(1.0, (output.at_ns - last_ns).clamp(0, SECOND_NS) as f32 / 1e3, MEMORY_CALLS);
        }
        let is_due = waited.taught_ns.abs_diff(output.at_ns)
            > LESSON_NS << (waited.vain_lessons / VAIN_LESSONS).min(DOUBLINGS_MAX);
        if is_due && self.inputs.front().is_some_and(|first| output.at_ns - first.0 > 2 * WAIT_NS_MIN) {
            waited.taught_ns = output.at_ns;
            let anchors = Vec::from_iter(self.inputs.iter().map(|input| self.anchor(output, input.0)));
            let waited = self.classes.entry(output.class).or_default();
            waited.ties.learn(&anchors, 1e3 * interval_us, &PRIOR);
            waited.vain_lessons =
                if waited.ties.sharp_share(()) > SHARP_SHARE_MIN { 0 } else { waited.vain_lessons.saturating_add(1) };
        }
    }

    fn ties(&self, class: Class) -> Option<&Ties<()>> {
        self.classes.get(&class).map(|it| &it.ties).filter(|ties| ties.is_any_believed())
    }

    /// Whether most of the waits before a class are fixed.
    pub fn are_fixed(&self, class: Class) -> bool {
        self.ties(class).is_some_and(|ties| ties.sharp_share(()) > 0.5)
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
        let interval_us = self.classes[&output.class].interval_us.leaning_on(0.0, 1.0).max(interval_us);
        let rest = ties.background_share().max(REST_MIN);
        Some(move |input_ns, planned| match self.anchor(output, input_ns) {
            anchor @ Anchor { lag_ns: WAIT_NS_MIN.., .. } => {
                rest * planned + ties.weight(&anchor, &PRIOR) / interval_us
            }
            _ => planned,
        })
    }
}
