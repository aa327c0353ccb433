//! A matcher that is told the generator's own plan and gaps, sees the whole recording, and has no bound on its work.
//!
//! It is for requests that make one call at a time. Belief propagation gives each message one predecessor and one successor in the
//! same request, and prunes no request. It settles on a family of truths that all leave these records, and also gives that family's
//! weight, by Bethe's approximation. Started at the truth it stays there, and gives the weight of that alone.

use reqpath_records::{Kind, Span};

use crate::process::Process;

/// What the rivals of an edge that has none are taken to offer.
const RIVALS_MIN: f64 = 1e-5;
const PAST: usize = 0;
const FUTURE: usize = 1;

/// An arrival or a response has edges on one side only.
struct Node<'a> {
    span: &'a Span,
    request: usize,
    edges: [Vec<usize>; 2],
    /// By request: the weight that comes from each side.
    labels: [Vec<f64>; 2],
}

struct Edge {
    ends: [usize; 2],
    weight: f64,
    /// By which each end multiplies the labels that it passes on.
    factors: [f64; 2],
}

pub struct Oracle<'a> {
    requests: Vec<&'a Span>,
    /// Arrivals, calls in order, and responses.
    nodes: Vec<Node<'a>>,
    edges: Vec<Edge>,
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    let mut sums = [0.0; 8];
    for (a, b) in a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0) {
        sums = std::array::from_fn(|lane| sums[lane] + a[lane] * b[lane]);
    }
    sums.iter().sum()
}

impl<'a> Oracle<'a> {
    /// `step` is the density of one span's output after another's input, by the gap. No gap is over `reach_ns`.
    pub fn new(process: &'a Process, reach_ns: i64, step: impl Fn(&Span, &Span, i64) -> f64, is_told: bool) -> Self {
        let (requests, mut calls): (Vec<&Span>, Vec<&Span>) =
            process.spans.iter().partition(|it| it.kind == Kind::Server);
        calls.sort_by_key(|call| call.start_ns);
        let node = |&span: &&'a Span| {
            let owner = process.truth.get(&span.id).map_or(span.id, |owner| owner.unwrap());
            let request = requests.iter().position(|it| it.id == owner).unwrap();
            let is_known = is_told || span.kind == Kind::Server;
            let label = |it| if is_known { f64::from(it == request) } else { 1.0 / requests.len() as f64 };
            let labels = Vec::from_iter((0..requests.len().next_multiple_of(8)).map(label));
            Node { span, request, edges: Default::default(), labels: [labels.clone(), labels] }
        };
        let mut nodes = Vec::from_iter([&requests, &calls, &requests].into_iter().flatten().map(node));
        let times_ns =
            |it: &Span| if it.kind == Kind::Server { [it.last_ns(), it.start_ns] } else { [it.start_ns, it.last_ns()] };
        let mut outputs = Vec::from_iter((requests.len()..nodes.len()).map(|it| (times_ns(nodes[it].span)[PAST], it)));
        outputs.sort_unstable();
        let mut edges = Vec::new();
        for from in 0..requests.len() + calls.len() {
            let input_ns = times_ns(nodes[from].span)[FUTURE];
            let later = &outputs[outputs.partition_point(|it| it.0 <= input_ns)..];
            for &(output_ns, to) in later.iter().take_while(|it| it.0 - input_ns <= reach_ns) {
                let weight = step(nodes[from].span, nodes[to].span, output_ns - input_ns);
                if weight > 0.0 {
                    let told = if nodes[from].request == nodes[to].request { 1.0 } else { RIVALS_MIN } / weight;
                    nodes[from].edges[FUTURE].push(edges.len());
                    nodes[to].edges[PAST].push(edges.len());
                    edges.push(Edge { ends: [from, to], weight, factors: [if is_told { told } else { 0.1 }; 2] });
                }
            }
        }
        Oracle { requests, nodes, edges }
    }

    fn agreement(&self, edge: &Edge) -> f64 {
        edge.weight * dot(&self.nodes[edge.ends[PAST]].labels[PAST], &self.nodes[edge.ends[FUTURE]].labels[FUTURE])
    }

    /// Takes a node's labels from one side, and passes them on to the other.
    fn pass(&mut self, id: usize, side: usize) {
        let span = self.nodes[id].span;
        if span.kind == Kind::Client {
            let mut labels = std::mem::take(&mut self.nodes[id].labels[side]);
            labels.fill(0.0);
            for edge in self.nodes[id].edges[side].iter().map(|&it| &self.edges[it]) {
                let (theirs, factor) = (&self.nodes[edge.ends[side]].labels[side], edge.weight * edge.factors[side]);
                labels.iter_mut().zip(theirs).for_each(|(label, their)| *label += factor * their);
            }
            self.nodes[id].labels[side] = labels;
        }
        let onward = self.nodes[id].edges[1 - side].iter().map(|&it| (it, &self.edges[it]));
        let offers = Vec::from_iter(onward.map(|(it, edge)| (it, edge.factors[1 - side] * self.agreement(edge))));
        let total: f64 = offers.iter().map(|it| it.1).sum();
        assert!(total.is_normal(), "{total}");
        for (edge, offer) in offers {
            let factor = &mut self.edges[edge].factors[side];
            *factor = (total - offer).max(RIVALS_MIN * total).recip();
        }
    }

    pub fn settled(mut self, sweeps: usize) -> Self {
        for _ in 0..sweeps {
            (0..self.nodes.len() - self.requests.len()).for_each(|id| self.pass(id, PAST));
            (self.requests.len()..self.nodes.len()).rev().for_each(|id| self.pass(id, FUTURE));
        }
        self
    }

    /// The log of the weight of all the truths in its family.
    pub fn log_weight(&self) -> f64 {
        let of_node = |node: &Node| {
            let side = usize::from(node.edges[PAST].is_empty());
            let edges = node.edges[side].iter().map(|&it| &self.edges[it]);
            edges.map(|edge| edge.factors[side] * self.agreement(edge)).sum::<f64>().ln()
        };
        let of_edge = |edge: &Edge| (edge.factors[PAST] * edge.factors[FUTURE] * self.agreement(edge)).ln_1p();
        self.nodes.iter().map(of_node).sum::<f64>() - self.edges.iter().map(of_edge).sum::<f64>()
    }

    /// The percentage of these calls whose likeliest request is the true one.
    pub fn percent_right(&self, is_counted: impl Fn(&Span) -> bool) -> f64 {
        let calls = Vec::from_iter(self.nodes.iter().filter(|it| it.span.kind == Kind::Client && is_counted(it.span)));
        let right = calls.iter().filter(|Node { labels: [past, future], request, .. }| {
            past.iter().zip(future).all(|(a, b)| a * b <= past[*request] * future[*request])
        });
        100.0 * right.count() as f64 / calls.len() as f64
    }
}
