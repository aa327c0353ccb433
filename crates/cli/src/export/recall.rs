//! A message's later end links to its earlier one, which another run may have sent. So a run that resumes first reads
//! the last stretch before its place again.

use std::collections::VecDeque;

use reqpath_api::v1::Selection;
use reqpath_otlp::Collector;
use reqpath_records::{Trace, TraceId};
use serde::{Deserialize, Serialize};

use super::Source;

/// At least so many spans are read again, and at most about twice as many.
const STRETCH_SPANS: usize = 500_000;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Recall {
    /// The last two, from the first message on: each with the `after` that it began at, and its spans.
    stretches: VecDeque<(Option<String>, usize)>,
    last: Option<TraceId>,
}

impl Recall {
    pub fn follow(&mut self, after: &Option<String>, traces: &[Trace]) {
        let spans = || traces.iter().flat_map(|trace| &trace.spans);
        let begins = match self.stretches.back() {
            Some(&(_, spans)) => spans >= STRETCH_SPANS,
            None => spans().any(|placed| placed.message_keys().next().is_some()),
        };
        if begins {
            self.stretches.drain(..self.stretches.len().saturating_sub(1));
            self.stretches.push_back((after.clone(), 0));
        }
        if let Some(((_, sum), last)) = self.stretches.back_mut().zip(traces.last()) {
            (*sum, self.last) = (*sum + spans().count(), Some(last.id));
        }
    }

    pub async fn remind(&self, collector: &mut Collector, source: &Source) -> anyhow::Result<()> {
        let Some((after, _)) = self.stretches.front().cloned() else { return Ok(()) };
        let mut export = source.client.export(Selection { after, ..source.selection.clone() });
        loop {
            let mut page = export.next_page().await?;
            page.traces.retain(|trace| source.keeps(trace));
            // Retention may have removed the last one.
            let end = page.traces.iter().position(|trace| Some(trace.id) == self.last).map(|last| last + 1);
            let end = end.or(page.traces.iter().position(|trace| trace.sealed_ns > source.beginning.reached_ns));
            collector.recall(&page.traces[..end.unwrap_or(page.traces.len())]);
            if end.is_some() || page.caught_up {
                return Ok(());
            }
        }
    }
}
