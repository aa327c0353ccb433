//! Fixed waits, as between the polls of a long request.
//!
//! The plans know a gap only to a fifth of its length, in which several requests may wake. So the calls that follow no input
//! promptly are measured against the latest inputs, without any matching, and an exact lag then weighs their edges.

use std::collections::VecDeque;

use reqpath_records::{MILLISECOND_NS, SECOND_NS};
use rustc_hash::FxHashMap;

use super::decide::HELD_NS_MAX;
use super::graph::{Graph, Message, Node, NodeId, RequestId};
use super::plans::Class;
use super::ring::NONE;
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
const QUIET_MEMORY_NS: f32 = 3e9;
const INPUTS_MAX: usize = 64;
/// A class teaches at most this often.
const LESSON_NS: u64 = 10 * MILLISECOND_NS as u64;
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
    last_ns: Option<i64>,
    /// They may be few of the class's calls, and must bid for no more.
    interval_us: Share,
}

#[derive(Default)]
pub struct Waits {
    /// Of the time: that in which an output would not pass for prompt.
    pub quiet: Share,
    /// The latest.
    inputs: VecDeque<(i64, NodeId)>,
    classes: FxHashMap<Class, Waited>,
}

impl Waits {
    pub fn note_input(&mut self, id: NodeId, at_ns: i64, prompt_ns: i64) {
        let gap_ns = self.quiet_ns(at_ns).clamp(0, SECOND_NS);
        self.quiet.add_fading(gap_ns as f32, (gap_ns - prompt_ns).max(0) as f32, QUIET_MEMORY_NS);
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
        let is_due = waited.taught_ns.abs_diff(output.at_ns) > LESSON_NS;
        if is_due && self.inputs.front().is_some_and(|first| output.at_ns - first.0 > 2 * WAIT_NS_MIN) {
            waited.taught_ns = output.at_ns;
            let anchors = Vec::from_iter(self.inputs.iter().map(|input| self.anchor(output, input.0)));
            self.classes.entry(output.class).or_default().ties.learn(&anchors, 1e3 * interval_us, &PRIOR);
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

/// The requests that have been renewed after a call of a class that no other method makes. Their waits are too long to be
/// learned, so another such call is guessed to be that of the one that has waited longest.
#[derive(Default)]
pub struct Sleepers(VecDeque<(Class, NodeId)>);

impl Sleepers {
    pub fn add(&mut self, class: Class, arrival: NodeId) {
        self.0.drain(..self.0.len().saturating_sub(INPUTS_MAX - 1));
        self.0.push_back((class, arrival));
    }

    /// A new linker meets all of a long request's calls in one round, with no renewal between them. Its last call stands in for that.
    pub fn find_unrenewed(&mut self, call: &Node, staying: &[RequestId], graph: &Graph) {
        let is_old = |id: NodeId| graph.nodes.get(id).is_some_and(|node| call.at_ns - node.at_ns > HELD_NS_MAX);
        for &id in staying.iter().take(INPUTS_MAX).take_while(|&&id| is_old(graph.requests[id].arrival)) {
            let is_own = |node: &NodeId| graph.nodes.get(*node).is_some_and(|node| node.owner().0 == id);
            let last = graph.list(graph.requests[id].holders).take(INPUTS_MAX).find(is_own);
            if let Some(last) = last.filter(|&last| is_old(last) && graph.nodes[last].class == call.class)
                && graph.nodes[last].message == Message::Call
                && !self.0.contains(&(call.class, last))
            {
                self.add(call.class, last);
            }
        }
    }

    pub fn take_longest(&mut self, class: Class, graph: &Graph) -> NodeId {
        self.0.retain(|it| {
            graph
                .nodes
                .get(it.1)
                .and_then(|node| graph.requests.get(node.owner().0))
                .is_some_and(|request| !request.is_over)
        });
        let places = (0..self.0.len()).filter(|&place| self.0[place].0 == class);
        let longest = places.min_by_key(|&place| graph.gates[graph.nodes[self.0[place].1].gate].at_ns);
        longest.and_then(|place| self.0.remove(place)).map_or(NONE, |it| it.1)
    }
}
