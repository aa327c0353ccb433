//! Workers and threads that serve one request at a time. Such a one made all its calls since its last response for the next.
//!
//! The rule holds only while responses come in the order of their requests on each thread, and timing seldom contradicts it.

use reqpath_records::SECOND_NS;
use rustc_hash::FxHashMap;

use super::Flow;
use super::graph::{Graph, Node, NodeId, RequestId};
use super::ring::NONE;
use crate::share::Share;

/// Workers serve one request at a time if fewer than this share of requests end after one that began later.
const OVERTAKEN_SHARE_MAX: f32 = 0.03;
const OVERRULED_SHARE_MAX: f32 = 0.06;
const MEMORY_COUNT: f32 = 200.0;
/// The calls of a request this old are named before it ends, since timing alone would soon decide them.
const LONG_REQUEST_NS: i64 = 2 * SECOND_NS;
const IDLE_NS_MAX: i64 = 10 * SECOND_NS;
/// A class's calls are kept for their threads once this share of them have gone to the thread's next response.
const KEPT_SHARE_MIN: f32 = 0.7;
const CALLS_MAX: usize = 1 << 14;

#[derive(Default)]
struct Worker {
    /// Since its last response.
    calls: Vec<NodeId>,
    /// The requests that it has read, and may not have answered.
    open: Vec<RequestId>,
    /// The latest request that it has answered.
    answered: RequestId,
    active_ns: i64,
}

#[derive(Default)]
pub struct Workers {
    by_thread: FxHashMap<u32, Worker>,
    overtaken: Share,
    /// One thread alone tells no more than timing does.
    last_thread: u32,
    are_several: bool,
}

/// For one class of calls.
#[derive(Clone, Default)]
pub struct WorkerAudit {
    /// Of those that the rule would name: those that are plainly not that request's.
    overruled: Share,
    /// Of those that have left: those that the rule had named.
    named: Share,
}

impl WorkerAudit {
    pub fn note_left(&mut self, call: &Node) {
        self.named.add_fading(1.0, call.is_workers.into(), MEMORY_COUNT);
    }

    fn is_trusted(&self) -> bool {
        self.overruled.leaning_on(0.0, 30.0) < OVERRULED_SHARE_MAX
    }
}

impl Workers {
    fn are_serial(&self) -> bool {
        self.are_several && self.overtaken.part <= OVERTAKEN_SHARE_MAX * self.overtaken.all
    }

    fn at_work(&mut self, thread: u32, at_ns: i64) -> &mut Worker {
        let worker = self.by_thread.entry(thread).or_default();
        worker.active_ns = at_ns;
        worker
    }

    pub fn note_arrival(&mut self, arrival: &Node) {
        if arrival.clues.thread != 0 {
            self.at_work(arrival.clues.thread, arrival.at_ns).open.push(arrival.clues.request);
        }
    }

    pub fn note_call(&mut self, id: NodeId, call: &Node) {
        let thread = call.clues.thread;
        if thread != 0 {
            self.are_several |= ![0, thread].contains(&std::mem::replace(&mut self.last_thread, thread));
            let calls = &mut self.at_work(thread, call.at_ns).calls;
            calls.extend((calls.len() < CALLS_MAX).then_some(id));
        }
    }

    /// Whether a call waits for its thread's next response, and is no other request's meanwhile.
    pub fn keeps(&self, id: NodeId, call: &Node, audit: &WorkerAudit) -> bool {
        let is_awaited = |worker: &Worker| worker.calls.first().is_some_and(|&first| first <= id);
        audit.named.leaning_on(0.0, 1.0) > KEPT_SHARE_MIN
            && audit.is_trusted()
            && self.are_serial()
            && self.by_thread.get(&call.clues.thread).is_some_and(is_awaited)
    }

    pub fn without_nodes(self) -> Self {
        Workers { by_thread: FxHashMap::default(), ..self }
    }

    pub fn tidy(&mut self, graph: &Graph) {
        self.by_thread.retain(|_, worker| {
            worker.calls.retain(|&call| graph.nodes.has(call));
            worker.open.retain(|&request| graph.requests.get(request).is_some_and(|it| !it.is_over));
            !worker.calls.is_empty() || !worker.open.is_empty() || worker.active_ns > graph.now_ns - IDLE_NS_MAX
        });
    }
}

impl Flow {
    /// Call it before a response gets its edges.
    pub(super) fn claim_workers_calls(&mut self, response: NodeId) {
        let Node { clues, at_ns, .. } = self.graph.nodes[response];
        let Some(request) = self.graph.requests.get(clues.request) else { return };
        let Some(thread) = [clues.thread, request.thread].into_iter().find(|&thread| thread != 0) else { return };
        let worker = self.workers.at_work(thread, at_ns);
        let (calls, answered) = (std::mem::take(&mut worker.calls), worker.answered);
        worker.answered = answered.max(clues.request);
        // A pool's threads are handed requests that have queued in no strict order.
        let was_handed_over = thread != request.thread && !calls.is_empty();
        let graph = &self.graph;
        let is_out = |&call: &NodeId| graph.nodes.get(call).is_some_and(|it| graph.gates[it.gate].missing > 0);
        let does_two = worker.open.last() > Some(&clues.request) && calls.iter().any(is_out);
        if answered != NONE || does_two {
            let was_overtaken = does_two || clues.request < answered && !was_handed_over;
            self.workers.overtaken.add_fading(1.0, was_overtaken.into(), MEMORY_COUNT);
        }
        self.name_calls(calls, clues.request);
    }

    /// Names the calls of each worker that has long been on one request, and has taken up no other since.
    pub(super) fn name_long_requests(&mut self) {
        self.workers.tidy(&self.graph);
        let (graph, mut made) = (&self.graph, Vec::new());
        for worker in self.workers.by_thread.values_mut() {
            if let [request] = worker.open[..]
                && request > worker.answered
                && graph.gates[graph.nodes[graph.requests[request].arrival].gate].at_ns < graph.now_ns - LONG_REQUEST_NS
            {
                made.push((std::mem::take(&mut worker.calls), request));
            }
        }
        made.into_iter().for_each(|(calls, request)| self.name_calls(calls, request));
    }

    fn name_calls(&mut self, calls: Vec<NodeId>, request: RequestId) {
        let (graph, are_serial) = (&mut self.graph, self.workers.are_serial());
        let arrival = graph.requests[request].arrival;
        for id in calls.into_iter().filter(|&id| are_serial && id > arrival) {
            let is_answered = graph.requests.get(graph.nodes[id].chain).is_some_and(|it| it.is_over);
            let call = &mut graph.nodes[id];
            // Probes know better.
            if call.is_anchor || call.is_tick || self.coverage.covers(call.at_ns) && !call.is_unprobed {
                continue;
            }
            let traits = &mut self.model.classes[call.class];
            let is_jobs = traits.is_unattended() && call.verdict.background > 0.5;
            let is_anothers = call.chain != request && (call.clues.is_sure() || call.is_settled && is_answered);
            traits.workers.overruled.add_fading(1.0, f32::from(is_anothers || is_jobs), MEMORY_COUNT);
            if traits.workers.is_trusted() && !is_jobs {
                (call.clues.request, call.clues.doubt, call.is_workers) = (request, 0.0, true);
                graph.anchor(id, request);
                graph.stale[id] = [true; 2];
            }
        }
    }
}
