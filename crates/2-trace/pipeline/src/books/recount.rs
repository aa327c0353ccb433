//! Finds out from the stored traces which spans are sealed, when a receipt, a checkpoint or a pack was written off.

use std::sync::Arc;

use anyhow::{Result, ensure};
use reqpath_catalog::State;
use reqpath_records::{Batch, Name, SECOND_NS, SpanId};
use reqpath_segments::Segment;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Books, Stored};
use crate::Context;
use crate::fetch::fetch_all;

/// How far a node's reading of cluster time may be ahead of the catalog's.
const CLOCK_SLACK_NS: i64 = SECOND_NS;

type Pending = FxHashMap<(Name, SpanId), u64>;

impl Books {
    /// Marks the pending spans that are in traces which were committed between these times. Returns false, and does
    /// nothing, if some of those traces have expired.
    pub(super) async fn recount(&mut self, context: &Context, from_ns: i64, until_ns: i64) -> Result<bool> {
        let Some(segments) = committed(context, from_ns, until_ns)? else { return Ok(false) };
        let pending = self.pending_spans(context).await?;
        let segments = if pending.is_empty() { Vec::new() } else { segments };
        for (host, ordinal) in find(context, segments, move |host, id| Some((host, *pending.get(&(host, id))?))).await?
        {
            self.hosts.entry(host).and_modify(|book| book.sealed.insert(ordinal));
        }
        Ok(true)
    }

    async fn pending_spans(&self, context: &Context) -> Result<Pending> {
        let mut pending = Pending::default();
        for (&host, book) in &self.hosts {
            let batches: Vec<&Stored> = book.batches().collect();
            let pieces: Vec<_> = batches.iter().map(|batch| (batch.blob, batch.bytes.clone())).collect();
            let mut spans: Vec<_> = book.survivors.iter().map(|span| (span.id, span.ordinal)).collect();
            for (stored, body) in batches.iter().zip(fetch_all(context, &pieces).await?) {
                let batch = body.map(|body| Batch::decode_stored(&body)).transpose()?;
                spans.extend(batch.iter().flat_map(|it| &it.spans).map(|span| span.id).zip(stored.ordinals.clone()));
            }
            let unsealed = spans.into_iter().filter(|&(_, ordinal)| !book.sealed.contains(ordinal));
            pending.extend(unsealed.map(|(id, ordinal)| ((host, id), ordinal)));
        }
        Ok(pending)
    }
}

/// The host's spans in the traces that were committed between these times. None, if some of those have expired.
pub(crate) async fn sealed_ids(
    context: &Context,
    host: Name,
    (from_ns, until_ns): (i64, i64),
) -> Result<FxHashSet<SpanId>> {
    let segments = committed(context, from_ns, until_ns)?.unwrap_or_default();
    Ok(find(context, segments, move |of, id| (of == host).then_some(id)).await?.into_iter().collect())
}

async fn find<T: Send + 'static>(
    context: &Context,
    segments: Vec<Segment>,
    pick: impl Fn(Name, SpanId) -> Option<T> + Send + Sync + 'static,
) -> Result<Vec<T>> {
    let (mut all, pick, codec) = (Vec::new(), Arc::new(pick), context.codec);
    for segment in segments {
        let (bytes, pick) = (context.blobs.read(segment.blob, 0..segment.summary.bytes).await?, pick.clone());
        let look = move || {
            let mut found = Vec::new();
            codec
                .for_each_trace(&segment, &bytes, &mut |trace| {
                    found.extend(trace.spans.iter().filter_map(|it| pick(it.span.instance.host(), it.span.id)));
                })
                .map(|()| found)
        };
        all.extend(context.platform.compute_bulk(look).await?);
    }
    Ok(all)
}

fn committed(context: &Context, from_ns: i64, until_ns: i64) -> Result<Option<Vec<Segment>>> {
    let from_ns = from_ns - context.catalog.ahead_ns();
    context.catalog.read(|state| committed_in(state, from_ns, until_ns))
}

/// A trace is assembled before its commit, and stamped after it.
fn committed_in(state: &State, from_ns: i64, until_ns: i64) -> Result<Option<Vec<Segment>>> {
    ensure!(state.has_shown_all_before(until_ns), "some traces are not yet visible");
    let [kept_since_ns, _] = state.segments.kept_since_ns(state.now().time_ns);
    let is_wanted = |segment: &Segment| {
        segment.sealed_ns.max >= from_ns && segment.summary.coverage.assembled_ns.min <= until_ns + CLOCK_SLACK_NS
    };
    let runs = state.segments.runs().filter(|run| run.sealed_ns.max >= from_ns);
    Ok((kept_since_ns <= Some(from_ns)).then(|| runs.flat_map(|run| run.segments()).filter(is_wanted).collect()))
}
