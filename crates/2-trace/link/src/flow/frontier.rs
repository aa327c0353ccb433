//! The nodes that may send the next output: those that have been triggered, and have no successor yet.

use super::graph::{Gate, GateId, Graph, NodeId};
use super::plans::{Class, ClassSet, Plans};
use super::ring::Id;

/// Beyond this many in a list, the older half is dropped. Bridges can still find them.
const ENTRIES_MAX: usize = 4096;

#[derive(Clone, Copy)]
pub struct Entry {
    pub node: NodeId,
    /// The node's, when it was entered.
    pub turn: u64,
    /// What it is likely to send.
    pub classes: ClassSet,
}

pub fn enter(entries: &mut Vec<Entry>, entry: Entry) {
    if entries.len() >= ENTRIES_MAX {
        entries.drain(..ENTRIES_MAX / 2);
    }
    entries.push(entry);
}

#[derive(Default)]
pub struct Frontier {
    /// In order of waking.
    pub awake: Vec<Entry>,
    /// Those that were passed over, by the class of call that they are expected to make after their wait.
    dozing: Vec<Vec<Entry>>,
    turns: u64,
    /// The turn of the node that most likely sent the last output.
    pub served_turn: u64,
}

impl Frontier {
    pub fn dozing(&mut self, class: Class) -> &mut Vec<Entry> {
        self.dozing.resize_with(self.dozing.len().max(usize::from(class) + 1), Vec::new);
        &mut self.dozing[usize::from(class)]
    }

    /// `cause` is the gate that has opened, unless the node has just been sent.
    pub fn wake(&mut self, id: NodeId, cause: Option<&Gate>, graph: &mut Graph, plans: &Plans) {
        let Some(node) = graph.nodes.get(id).filter(|node| !node.standing.is_spent) else { return };
        let stances = node.stance_ids().map(|stance| &graph.stances[stance]);
        let likely = stances.fold(0, |all, stance| all | plans[stance.state].likely_classes(cause.is_some()));
        let classes = if cause.is_some_and(|gate| gate.failed) { ClassSet::MAX } else { likely };
        self.turns += 1;
        let standing = &mut graph.nodes[id].standing;
        // A quick reply may come before the call's sibling has left.
        standing.classes = classes | if standing.turn == 0 { 0 } else { standing.classes };
        (standing.turn, standing.overtaken) = (self.turns, 0);
        enter(&mut self.awake, Entry { node: id, turn: self.turns, classes: standing.classes });
    }

    pub fn open_gate(&mut self, id: GateId, graph: &mut Graph, plans: &Plans) {
        // A wide fan-out is a long chain of joint gates.
        let (mut next, mut others) = (Some(id), Vec::new());
        while let Some(id) = next.take().or_else(|| others.pop()) {
            (graph.gates[id].missing, graph.gates[id].opened) = (0, graph.clock);
            let gate = graph.gates[id];
            if graph.nodes.get(gate.node).is_some_and(|node| node.gate == id) {
                self.wake(gate.node, Some(&gate), graph, plans);
            }
            walk(gate.waiting_nodes, graph, |node, graph| self.wake(node, Some(&gate), graph, plans));
            walk(gate.waiting_gates, graph, |id, graph| {
                let joint = &mut graph.gates[id];
                joint.missing -= 1;
                if joint.missing == 0 {
                    (joint.at_ns, joint.node, joint.failed) = (gate.at_ns, gate.node, gate.failed);
                    others.push(id);
                }
            });
        }
    }

    pub fn drop_stale_entries(&mut self, graph: &Graph) {
        for entries in self.dozing.iter_mut().chain([&mut self.awake]) {
            entries.retain(|entry| graph.nodes.get(entry.node).is_some_and(|it| it.standing.turn == entry.turn));
        }
    }
}

fn walk(mut list: Id, graph: &mut Graph, mut visit: impl FnMut(Id, &mut Graph)) {
    while let Some(&(item, rest)) = graph.cells.get(list) {
        visit(item, graph);
        list = rest;
    }
}

/// Which places of a list to look at, each with the number that it stands for. That is all of a list of up to eight `part`s.
/// Of a longer one it is the first part, two from `near` on, the `newest`, and a sample of the rest that `rng` shifts.
pub fn sample(
    size: usize,
    part: usize,
    near: usize,
    newest: usize,
    rng: usize,
) -> impl Iterator<Item = (usize, usize)> {
    let stride = if size > 8 * part { (size - 6 * part).div_ceil(part) } else { 1 };
    let wholes = [0..part, near..near + 2 * part, size.saturating_sub(newest)..size];
    let mut place = 0;
    std::iter::from_fn(move || {
        while place < size {
            let is_whole = stride == 1 || wholes.iter().any(|whole| whole.contains(&place));
            let skipped = if is_whole { 0 } else { (rng + size * stride - place) % stride };
            if skipped == 0 {
                place += 1;
                return Some((place - 1, if is_whole { 1 } else { stride }));
            }
            place =
                wholes.iter().map(|whole| whole.start).filter(|&start| start > place).fold(place + skipped, usize::min);
        }
        None
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_sample_is_bounded_and_stands_for_the_whole_list() {
        for size in [0, 1, 80, 81, 500, 100_000] {
            let places = Vec::from_iter(super::sample(size, 10, size / 3, 40, 7));
            let counted: usize = places.iter().map(|it| it.1).sum();
            assert!(places.len() <= 82 && places.is_sorted() && counted.abs_diff(size) <= size / 5, "{places:?}");
        }
    }
}
