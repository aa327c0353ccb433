//! Finds out from the stored traces which spans are sealed, where receipts and checkpoints cannot tell.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use reqpath_catalog::State;
use reqpath_records::{Batch, Name, SECOND_NS, Span, SpanId};
use reqpath_segments::Segment;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{sleep, timeout};

use super::salt::unsalted;
use super::{Holder, HostStates, Period, Stored};
use crate::Context;
use crate::fetch::fetch_all;

/// How far a node's reading of cluster time may be ahead of the catalog's.
const CLOCK_SLACK_NS: i64 = SECOND_NS;
/// A commit is shown with the next heartbeat.
const SHOWN_WITHIN: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A span's id and start. Copies of a machine give the same ids to their later spans.
pub(crate) type Identity = (SpanId, i64);

type Pending = FxHashMap<(Name, Identity), u64>;

pub(crate) fn identity(span: &Span) -> Identity {
    (unsalted(span), span.start_ns)
}

/// A host's spans in the traces of a period.
#[derive(Clone)]
pub(crate) struct Sealed {
    pub period: Period,
    pub spans: FxHashSet<Identity>,
    /// Some of those traces, up to this time, have expired or were written off.
    pub gone_until_ns: Option<i64>,
}

impl<H: Holder> HostStates<H> {
    /// Marks the pending spans that are in traces which were committed between these times. Returns the time up to
    /// which some of those are gone.
    pub(super) async fn recount(&mut self, context: &Context, between_ns: (i64, i64)) -> Result<Option<i64>> {
        let (segments, gone_until_ns) = committed(context, between_ns).await?;
        let pending = self.pending_spans(context).await?;
        let segments = if pending.is_empty() { Vec::new() } else { segments };
        for (host, ordinal) in find(context, segments, move |host, it| Some((host, *pending.get(&(host, it))?))).await?
        {
            self.hosts.entry(host).and_modify(|host_state| host_state.sealed.insert(ordinal));
        }
        Ok(gone_until_ns)
    }

    async fn pending_spans(&self, context: &Context) -> Result<Pending> {
        let mut pending = Pending::default();
        for (&host, host_state) in &self.hosts {
            let batches: Vec<&Stored> = host_state.batches().collect();
            let pieces: Vec<_> = batches.iter().map(|batch| (batch.blob, batch.bytes.clone())).collect();
            let mut spans: Vec<_> = host_state.survivors.iter().map(|span| (identity(span), span.ordinal)).collect();
            for (stored, body) in batches.iter().zip(fetch_all(context, &pieces).await?) {
                let batch = body.map(|body| Batch::decode_stored(&body)).transpose()?;
                spans.extend(batch.iter().flat_map(|it| &it.spans).map(identity).zip(stored.ordinals.clone()));
            }
            let unsealed = spans.into_iter().filter(|&(_, ordinal)| !host_state.sealed.contains(ordinal));
            pending.extend(unsealed.map(|(span, ordinal)| ((host, span), ordinal)));
        }
        Ok(pending)
    }
}

pub(crate) async fn sealed_between(context: &Context, host: Name, period: Period) -> Result<Sealed> {
    let (mut segments, gone_until_ns) = committed(context, period.between_ns).await?;
    segments.retain(|segment| segment.summary.coverage.start_ns.min <= period.began_by_ns);
    let spans = find(context, segments, move |of, span| (of == host).then_some(span)).await?.into_iter().collect();
    Ok(Sealed { period, spans, gone_until_ns })
}

/// At least the host's sealed spans that were in no batch yet at some moment between these times.
pub(crate) async fn sealed_from_snapshot(
    context: &Context,
    host: Name,
    (from_ns, until_ns): (i64, i64),
) -> Result<Sealed> {
    let between_ns = (from_ns, context.catalog.read(State::now).time_ns);
    sealed_between(context, host, Period { between_ns, began_by_ns: until_ns }).await
}

async fn find<T: Send + 'static>(
    context: &Context,
    segments: Vec<Segment>,
    pick: impl Fn(Name, Identity) -> Option<T> + Send + Sync + 'static,
) -> Result<Vec<T>> {
    let (mut all, pick, codec) = (Vec::new(), Arc::new(pick), context.codec);
    for segment in segments {
        let (bytes, pick) = (context.blobs.read(segment.blob, 0..segment.summary.bytes).await?, pick.clone());
        let look = move || {
            let mut found = Vec::new();
            codec
                .for_each_trace(&segment, &bytes, &mut |trace| {
                    found.extend(trace.spans.iter().filter_map(|it| pick(it.span.instance.host(), identity(&it.span))));
                })
                .map(|()| found)
        };
        all.extend(context.platform.compute_bulk(look).await?);
    }
    Ok(all)
}

/// Also returns the time up to which some are gone.
async fn committed(context: &Context, (from_ns, until_ns): (i64, i64)) -> Result<(Vec<Segment>, Option<i64>)> {
    let shown = async {
        while !context.catalog.read(|state| state.has_shown_all_before(until_ns)) {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(SHOWN_WITHIN, shown).await.context("some traces are not yet visible")?;
    let ahead_ns = context.catalog.ahead_ns();
    let from_ns = from_ns - ahead_ns;
    context.catalog.read(|state| {
        let [kept_since_ns, _] = state.segments.kept_since_ns(state.now().time_ns);
        let gone_until_ns = kept_since_ns.filter(|&ns| ns > from_ns).map(|ns| until_ns.min(ns + ahead_ns));
        // A trace is assembled before its commit, and stamped after it.
        let is_wanted = |segment: &Segment| {
            segment.sealed_ns.max >= from_ns && segment.summary.coverage.assembled_ns.min <= until_ns + CLOCK_SLACK_NS
        };
        let runs = state.segments.runs().filter(|run| run.sealed_ns.max >= from_ns);
        Ok((runs.flat_map(|run| run.segments()).filter(is_wanted).collect(), gone_until_ns))
    })
}
