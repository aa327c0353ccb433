//! Reads many small ranges of blobs with one request for each blob.

use std::ops::Range;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use reqpath_blobs::{BlobId, Blobs};

const READS_AT_ONCE: usize = 32;

pub(crate) type Piece = (BlobId, Range<u32>);

/// The pieces' bytes, in their order. Pieces of one blob should be next to each other.
pub(crate) async fn fetch(blobs: &Blobs, pieces: &[Piece]) -> Result<Vec<Bytes>> {
    let reads: Vec<_> = pieces.chunk_by(|one, next| one.0 == next.0).map(|run| fetch_run(blobs, run)).collect();
    futures::stream::iter(reads).buffered(READS_AT_ONCE).try_concat().await
}

async fn fetch_run(blobs: &Blobs, run: &[Piece]) -> Result<Vec<Bytes>> {
    let blob = run[0].0;
    let (start, end) =
        run.iter().fold((u32::MAX, 0), |(start, end), (_, range)| (start.min(range.start), end.max(range.end)));
    let bytes = blobs.read(blob, start.into()..end.into()).await.with_context(|| format!("cannot read blob {blob}"))?;
    Ok(run.iter().map(|(_, range)| bytes.slice((range.start - start) as usize..(range.end - start) as usize)).collect())
}
