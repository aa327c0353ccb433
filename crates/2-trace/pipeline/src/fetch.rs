//! Reads many small ranges of blobs, with one request for those that lie close together.

use std::ops::Range;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures::StreamExt;
use reqpath_blobs::BlobId;

use crate::Context;

const READS_AT_ONCE: usize = 64;
/// Reading past this many unwanted bytes costs more than another request.
const GAP_BYTES_MAX: u32 = 4096;

pub(crate) type Piece = (BlobId, Range<u32>);
/// `None` if an operator has written the blob off.
pub(crate) type Fetched = Result<Option<Bytes>>;

/// In the order of the pieces.
pub(crate) async fn fetch_each(context: &Context, pieces: &[Piece]) -> Vec<Fetched> {
    let mut order: Vec<usize> = (0..pieces.len()).collect();
    order.sort_unstable_by_key(|&index| (pieces[index].0, pieces[index].1.start));
    let are_close = |&one: &usize, &next: &usize| {
        let ((blob, bytes), (next_blob, next_bytes)) = (&pieces[one], &pieces[next]);
        blob == next_blob && next_bytes.start.saturating_sub(bytes.end) <= GAP_BYTES_MAX
    };
    let reads: Vec<_> = order.chunk_by(are_close).map(|run| fetch_run(context, pieces, run)).collect();
    let mut fetched: Vec<_> = futures::stream::iter(reads).buffer_unordered(READS_AT_ONCE).concat().await;
    fetched.sort_unstable_by_key(|&(index, _)| index);
    fetched.into_iter().map(|(_, fetched)| fetched).collect()
}

pub(crate) async fn fetch_all(context: &Context, pieces: &[Piece]) -> Result<Vec<Option<Bytes>>> {
    fetch_each(context, pieces).await.into_iter().collect()
}

async fn fetch_run(context: &Context, pieces: &[Piece], run: &[usize]) -> Vec<(usize, Fetched)> {
    let (blob, start) = (pieces[run[0]].0, pieces[run[0]].1.start);
    let end = run.iter().map(|&index| pieces[index].1.end).fold(start, u32::max);
    let read = context.blobs.read(blob, start.into()..end.into()).await;
    let is_written_off = read.is_err() && context.catalog.read(|state| state.ingest_log.is_written_off(blob));
    let cut = |range: &Range<u32>| match &read {
        Ok(bytes) => Ok(Some(bytes.slice((range.start - start) as usize..(range.end - start) as usize))),
        Err(_) if is_written_off => Ok(None),
        Err(cause) => Err(anyhow!("cannot read blob {blob}: {cause}")),
    };
    run.iter().map(|&index| (index, cut(&pieces[index].1))).collect()
}
