//! Commits assembled traces together with the receipt for their spans.
//!
//! Within a view no other node has these spans, so a commit is tried until it succeeds. Once the view has ended it
//! is dropped instead: if it did not succeed, no receipt covers its spans, and their owners send them again.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::future::{join, try_join, try_join_all};
use parking_lot::Mutex;
use rayon::prelude::*;
use reqpath_blobs::NewBlob;
use reqpath_catalog::{Command, ProposeError, Rejection, Seal};
use reqpath_records::{Span, Trace, TraceId};
use reqpath_store::EncodedSegment;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Context;
use crate::receipt::Receipt;

/// Each commit makes a segment, so a shorter wait for a trace means more and smaller files.
const SEAL_INTERVAL: Duration = Duration::from_millis(350);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const SEAL_SPANS_MAX: usize = 1_000_000;
/// A larger lot becomes several segments, so that it is encoded on several cores.
const TASK_SPANS_MAX: usize = 250_000;
/// Past either of these the link stage stops feeding the assembler.
const QUEUED_SPANS_MAX: usize = 2 * SEAL_SPANS_MAX;
const QUEUED_FOR_MAX: Duration = Duration::from_secs(2);

/// Traces between the assembler and their commit.
#[derive(Default)]
pub(crate) struct SealQueue(Mutex<Queued>);

#[derive(Default)]
struct Queued {
    view: u64,
    next_number: u64,
    traces: Vec<Trace>,
    spans: usize,
    since: Option<Instant>,
}

/// The traces of one commit.
struct Lot {
    view: u64,
    number: u64,
    traces: Vec<Trace>,
}

struct EncodedLot {
    view: u64,
    number: u64,
    segments: Vec<EncodedSegment>,
    receipt: Receipt,
}

impl SealQueue {
    pub fn enter_view(&self, view: u64) {
        *self.0.lock() = Queued { view, ..Queued::default() };
    }

    pub fn push(&self, traces: Vec<Trace>) {
        if !traces.is_empty() {
            let mut queued = self.0.lock();
            queued.spans += traces.iter().map(|trace| trace.spans.len()).sum::<usize>();
            queued.traces.extend(traces);
            queued.since.get_or_insert_with(Instant::now);
        }
    }

    pub fn spans(&self) -> usize {
        self.0.lock().spans
    }

    pub fn is_backed_up(&self) -> bool {
        let queued = self.0.lock();
        queued.spans > QUEUED_SPANS_MAX || queued.since.is_some_and(|since| since.elapsed() > QUEUED_FOR_MAX)
    }

    fn take(&self) -> Option<Lot> {
        let queued = &mut *self.0.lock();
        queued.since.take()?;
        let mut spans = 0;
        let fits = |trace: &&Trace| (spans < SEAL_SPANS_MAX).then(|| spans += trace.spans.len()).is_some();
        let count = queued.traces.iter().take_while(fits).count();
        let rest = queued.traces.split_off(count);
        queued.spans -= spans;
        queued.since = (!rest.is_empty()).then(Instant::now);
        queued.next_number += 1;
        Some(Lot {
            view: queued.view,
            number: queued.next_number - 1,
            traces: std::mem::replace(&mut queued.traces, rest),
        })
    }
}

/// Encodes one lot while the one before is being written and committed.
pub(crate) async fn run(context: Arc<Context>) {
    let (encoded, mut waiting) = mpsc::channel(1);
    let encoding = async {
        while let Ok(slot) = encoded.reserve().await {
            let next_seal = Instant::now() + SEAL_INTERVAL;
            if let Some(mut lot) = context.sealed.take() {
                context.catalog.read(|state| {
                    let is_doubted = |root: &Span| state.doubts.covers(root.instance.host(), root.ordinal);
                    let doubted = lot.traces.iter_mut().filter(|trace| is_doubted(&trace.root().span));
                    doubted.for_each(Trace::mark_late);
                });
                // If this has changed since the lot's view began, the view has ended and the lot is never committed.
                let ahead_ns = context.catalog.ahead_ns();
                slot.send(context.busy.encoding.time(context.platform.compute(move || lot.encode(ahead_ns))).await);
            }
            sleep_until(next_seal).await;
        }
    };
    let committing = async {
        while let Some(lot) = waiting.recv().await {
            commit(&context, lot).await;
        }
    };
    join(encoding, committing).await;
}

impl Lot {
    fn encode(self, ahead_ns: i64) -> EncodedLot {
        let Lot { view, number, mut traces } = self;
        if ahead_ns != 0 {
            traces.iter_mut().for_each(|trace| move_to_wall_time(trace, ahead_ns));
        }
        let spans: usize = traces.iter().map(|trace| trace.spans.len()).sum();
        let traces_per_task = traces.len().div_ceil(spans.div_ceil(TASK_SPANS_MAX));
        let segments = || traces.par_chunks(traces_per_task).flat_map_iter(reqpath_store::encode).collect();
        let (segments, receipt) = rayon::join(segments, || Receipt::of(&traces));
        EncodedLot { view, number, segments, receipt }
    }
}

/// Traces are assembled in cluster time, which is ahead of the nodes' clocks if those were ever set back.
fn move_to_wall_time(trace: &mut Trace, ahead_ns: i64) {
    trace.id = TraceId::new(trace.id.assembled_ns() - ahead_ns, trace.id.assembler(), trace.root().span.id);
    for placed in &mut trace.spans {
        placed.start_ns = placed.start_ns.saturating_sub(ahead_ns);
        placed.end_ns = placed.end_ns.map(|end_ns| end_ns.saturating_sub(ahead_ns));
    }
}

async fn commit(context: &Context, EncodedLot { view, number, segments, receipt }: EncodedLot) {
    let (began, spans) = (Instant::now(), receipt.spans);
    // This node may have heard of a new host from a peer before hearing of its owner from the catalog.
    let Some(()) = persist(context, view, || async { Ok(context.catalog.barrier().await?) }).await else { return };
    let owners = context.catalog.read(|state| {
        receipt.hosts().map(|host| state.hosts.get(host).and_then(|host| host.owner).unwrap_or_default()).collect()
    });
    let (receipt, sections) = receipt.encode(owners);
    loop {
        let Some((blobs, receipt)) = persist(context, view, || write(context, &segments, &receipt)).await else {
            return;
        };
        let segments = blobs.into_iter().zip(segments.iter().map(|segment| segment.summary)).collect();
        let seal = Seal { node: context.node, view, number, segments, spans, receipt, sections: sections.clone() };
        match persist(context, view, || propose(context, seal.clone())).await {
            None | Some(Err(Rejection::OldView)) => return,
            Some(Err(Rejection::Blob(_))) => {}
            Some(Err(rejection)) => panic!("the catalog rejected a seal: {rejection}"),
            Some(Ok(())) => {
                tracing::trace!(spans, took = ?began.elapsed(), "sealed");
                return context.pulse_now.notify_one();
            }
        }
    }
}

async fn write(context: &Context, segments: &[EncodedSegment], receipt: &Bytes) -> Result<(Vec<NewBlob>, NewBlob)> {
    let segments = try_join_all(segments.iter().map(|segment| context.blobs.put(vec![segment.bytes.clone()])));
    Ok(try_join(segments, context.blobs.put(vec![receipt.clone()])).await?)
}

/// The catalog's verdict, or an error if there was none.
async fn propose(context: &Context, seal: Seal) -> Result<Result<(), Rejection>> {
    match context.catalog.propose(Command::Seal(seal)).await {
        Ok(_) => Ok(Ok(())),
        Err(ProposeError::Rejected(rejection)) => Ok(Err(rejection)),
        Err(unavailable) => Err(unavailable.into()),
    }
}

/// Tries until the attempt succeeds or the view ends.
async fn persist<T, F: Future<Output = Result<T>>>(context: &Context, view: u64, attempt: impl Fn() -> F) -> Option<T> {
    let mut warned = false;
    while context.catalog.read(|state| state.roster.view().number) == view {
        match attempt().await {
            Ok(value) => return Some(value),
            Err(cause) if !std::mem::replace(&mut warned, true) => tracing::warn!("sealing waits: {cause:#}"),
            Err(_) => {}
        }
        sleep(RETRY_AFTER).await;
    }
    None
}
