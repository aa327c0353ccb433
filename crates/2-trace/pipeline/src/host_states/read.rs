//! Reads from the ingest log's blobs what they hold for some workers. Nothing is changed, so a failed read is simply
//! repeated.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use reqpath_blobs::BlobId;
use reqpath_catalog::{Arrival, IngestLogEntry, IngestLogItem};
use reqpath_records::WorkerId;

use crate::fetch::{Piece, fetch_all};
use crate::receipt::Section;
use crate::{Context, receipt};

pub(crate) struct Read<T> {
    pub entry: Arc<IngestLogEntry>,
    /// `None` if the entry has no blob, or that was written off.
    pub content: Option<T>,
}

impl<T> Read<T> {
    pub fn is_lost_log_object(&self) -> bool {
        matches!(self.entry.item, IngestLogItem::LogObject { .. }) && self.content.is_none()
    }
}

/// Every entry but the receipts that concerns one of the workers.
pub(crate) async fn read_log_objects(
    context: &Context,
    entries: &[Arc<IngestLogEntry>],
    workers: &[WorkerId],
) -> Result<Vec<Read<Vec<Arrival>>>> {
    let is_wanted = |entry: &&Arc<IngestLogEntry>| match &entry.item {
        IngestLogItem::LogObject { readers, .. } | IngestLogItem::Stalled { readers } => {
            readers.iter().any(|it| workers.contains(it))
        }
        item => !matches!(item, IngestLogItem::Receipt { .. }),
    };
    let wanted: Vec<_> = entries.iter().filter(is_wanted).collect();
    let pieces: Vec<Piece> = wanted.iter().filter_map(|entry| entry.item.head()).collect();
    let mut heads = fetch_all(context, &pieces).await?.into_iter();
    let read = |entry: &Arc<IngestLogEntry>| {
        let head = entry.item.head().and_then(|_| heads.next().flatten());
        Ok(Read { entry: entry.clone(), content: head.map(|head| Arrival::decode_all(&head)).transpose()? })
    };
    wanted.into_iter().map(read).collect()
}

/// `at_hand` gives the workers' section of a receipt if its writer has sent that, which saves two reads.
pub(crate) async fn read_receipts(
    context: &Context,
    entries: &[Arc<IngestLogEntry>],
    workers: &[WorkerId],
    at_hand: impl Fn(BlobId) -> Option<Bytes>,
) -> Result<Vec<Read<Section>>> {
    let receipts = entries.iter().filter(|entry| matches!(entry.item, IngestLogItem::Receipt { .. }));
    let (mut reads, mut unread) = (Vec::new(), Vec::new());
    for (entry, head) in receipts.filter_map(|entry| Some((entry.clone(), entry.item.head()?))) {
        let section = at_hand(head.0).unwrap_or_else(|| {
            unread.push((reads.len(), head));
            Bytes::new()
        });
        reads.push(Read { entry, content: Some(receipt::read_section(&section)?) });
    }
    let (indexes, heads): (Vec<usize>, Vec<Piece>) = unread.into_iter().unzip();
    let mut unread = Vec::new();
    for ((index, (blob, _)), head) in indexes.into_iter().zip(&heads).zip(fetch_all(context, &heads).await?) {
        let Some(head) = head else {
            reads[index].content = None;
            continue;
        };
        let sections = receipt::read_head(&head)?.into_iter().filter(|(worker_id, _)| workers.contains(worker_id));
        unread.extend(sections.map(|(_, bytes)| (index, (*blob, bytes))));
    }
    let (indexes, sections): (Vec<usize>, Vec<Piece>) = unread.into_iter().unzip();
    for (index, section) in indexes.into_iter().zip(fetch_all(context, &sections).await?) {
        match (section, &mut reads[index].content) {
            (Some(section), Some(all)) => all.add(receipt::read_section(&section)?),
            (_, content) => *content = None,
        }
    }
    Ok(reads)
}
