//! Makes any batch fit the limits of the wire format, with each piece's watermark still true.

use bytes::Bytes;
use reqpath_records::{
    BATCH_ADDRESSES_MAX, BATCH_BYTES_MAX, BATCH_PROCESSES_MAX, BATCH_SPANS_MAX, Batch, Loss, NAME_BYTES_MAX, Name,
    PROCESS_LABELS_MAX, Process, Span, TIME_NS_MAX,
};

pub(crate) struct Piece {
    pub spans: u32,
    pub body: Bytes,
}

/// Removes the spans for which a node would refuse the whole batch, and says why for each one that counts.
pub(crate) fn remove_invalid(batch: &mut Batch) -> Vec<(&'static str, Loss)> {
    let mut reasons = Vec::new();
    batch.spans.retain(|span| {
        fault(span, batch.host).inspect(|&reason| reasons.push((reason, Loss::of_span(span)))).is_none()
    });
    batch.open.retain(|span| fault(span, batch.host).is_none());
    batch.addresses.truncate(BATCH_ADDRESSES_MAX);
    batch.processes.retain(is_valid);
    batch.processes.truncate(BATCH_PROCESSES_MAX);
    batch.watermark_ns = batch.watermark_ns.clamp(-TIME_NS_MAX, TIME_NS_MAX);
    reasons
}

fn is_valid(Process { instance, labels, evidence }: &Process) -> bool {
    let names = labels.iter().chain(evidence).flat_map(|&(key, value)| [key, value]);
    labels.len().max(evidence.len()) <= PROCESS_LABELS_MAX
        && names.chain([instance.service(), instance.name()]).all(|name| name.as_str().len() <= NAME_BYTES_MAX)
}

fn fault(span: &Span, host: Name) -> Option<&'static str> {
    let names = [span.instance.service(), span.instance.name(), span.method];
    let times = [span.start_ns, span.end_ns.unwrap_or(0)];
    if span.instance.host() != host {
        Some("wrong_host")
    } else if names.iter().any(|name| name.as_str().len() > NAME_BYTES_MAX) {
        Some("name_too_long")
    } else if times.iter().any(|ns| !(-TIME_NS_MAX..=TIME_NS_MAX).contains(ns)) {
        Some("time_out_of_range")
    } else {
        None
    }
}

/// Appends the batch to `pieces`, halved as often as it takes for each to fit. No piece's watermark goes below
/// `floor_ns`, that of the batch before.
pub(crate) fn encode(mut batch: Batch, floor_ns: i64, pieces: &mut Vec<Piece>) {
    if batch.spans.len() <= BATCH_SPANS_MAX {
        keep_oldest_open(&mut batch, BATCH_SPANS_MAX);
        let body = batch.encode();
        if body.len() <= BATCH_BYTES_MAX {
            return pieces.push(Piece { spans: batch.spans.len() as u32, body });
        }
        if batch.processes.len() > batch.spans.len().max(batch.open.len()) {
            batch.processes.truncate(batch.processes.len() / 2);
            return encode(batch, floor_ns, pieces);
        }
        if batch.open.len() > batch.spans.len() {
            let half = batch.open.len() / 2;
            keep_oldest_open(&mut batch, half);
            return encode(batch, floor_ns, pieces);
        }
    }
    let earlier = split_off_earlier_half(&mut batch, floor_ns);
    let middle_ns = earlier.watermark_ns;
    encode(earlier, floor_ns, pieces);
    encode(batch, middle_ns, pieces);
}

/// No span is lost by this, but the batch no longer lists all that is open, and so is lossy.
fn keep_oldest_open(batch: &mut Batch, count: usize) {
    if batch.open.len() > count {
        batch.open.sort_by_key(|span| span.start_ns);
        batch.open.truncate(count);
        batch.lossy = true;
    }
}

/// The batch that the agent would have cut when half of the spans had ended.
fn split_off_earlier_half(batch: &mut Batch, floor_ns: i64) -> Batch {
    batch.spans.sort_by_key(Span::last_ns);
    let spans = batch.spans.drain(..batch.spans.len() / 2).collect();
    let watermark_ns = batch.spans[0].last_ns().max(floor_ns).min(batch.watermark_ns);
    let begun = batch.spans.iter().chain(&batch.open).filter(|span| span.start_ns < watermark_ns);
    let open = begun.map(|&span| span.reopened());
    let coverage = batch.coverage.clone();
    batch.coverage.iter_mut().for_each(|later| later.from_ns = later.from_ns.max(watermark_ns));
    Batch {
        watermark_ns,
        spans,
        open: open.collect(),
        addresses: batch.addresses.clone(),
        last: false,
        coverage,
        processes: batch.processes.clone(),
        ..*batch
    }
}
