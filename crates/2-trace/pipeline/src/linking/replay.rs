//! Finds again the [causes](super::detached) that a lost owner had found since its last checkpoint.
//!
//! The heir's own matcher must not see sealed requests, or it could give them calls. So a second one matches the first
//! batches whole, for the processes that are known to detach calls, and only the causes among sealed requests are kept.

use reqpath_link::{HostLinker, Library};
use reqpath_records::{Batch, Call, Instance, Kind, SECOND_NS, SpanId};
use rustc_hash::FxHashSet;

use super::detached::found_by;
use crate::ordinals::Ordinals;

/// More than lies between two checkpoints, and the batches that one keeps for its unsealed spans.
const REPLAYED_NS_MAX: i64 = 30 * SECOND_NS;
/// A request has mostly left its matcher this long after its end.
const DECIDED_AFTER_NS: i64 = 2 * SECOND_NS;

pub(super) struct Replay {
    matcher: HostLinker,
    processes: FxHashSet<Instance>,
    /// Earlier owners have linked no span from this ordinal on.
    end: u64,
    /// The requests that they have linked, and when the last of those ended.
    requests: FxHashSet<SpanId>,
    ended_ns: i64,
    began_ns: Option<i64>,
    pub is_over: bool,
}

impl Replay {
    pub fn new(matcher: HostLinker, processes: FxHashSet<Instance>, end: u64) -> Self {
        Replay {
            matcher,
            processes,
            end,
            requests: FxHashSet::default(),
            ended_ns: i64::MIN,
            began_ns: None,
            is_over: false,
        }
    }

    /// `finished` are the spans that the host's own matcher will not see.
    pub fn step(
        &mut self,
        batches: &[Batch],
        finished: &Ordinals,
        effort: f32,
        library: &Library,
    ) -> Vec<(SpanId, Call)> {
        let Some(watermark_ns) = batches.last().map(|batch| batch.watermark_ns) else { return Vec::new() };
        let is_past = batches.iter().flat_map(|batch| &batch.spans).any(|span| span.ordinal >= self.end);
        let mut batches = batches.to_vec();
        for spans in batches.iter_mut().flat_map(|batch| [&mut batch.spans, &mut batch.open]) {
            spans.retain(|span| self.processes.contains(&span.instance));
        }
        let requests = batches.iter().flat_map(|batch| &batch.spans).filter(|span| span.kind == Kind::Server);
        for request in requests.filter(|request| finished.contains(request.ordinal)) {
            self.requests.insert(request.id);
            self.ended_ns = self.ended_ns.max(request.last_ns());
        }
        self.is_over = is_past && watermark_ns.saturating_sub(self.ended_ns) > DECIDED_AFTER_NS
            || watermark_ns.abs_diff(*self.began_ns.get_or_insert(watermark_ns)) > REPLAYED_NS_MAX as u64;
        self.matcher.set_effort(effort);
        let fragments = self.matcher.step(&batches, library).fragments;
        found_by(&self.matcher, &fragments).filter(|(request, _)| self.requests.contains(request)).collect()
    }
}
