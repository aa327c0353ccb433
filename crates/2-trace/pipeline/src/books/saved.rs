//! Books as a checkpoint: the assembler's lore, a part for each group that has had a host,
//! and then a head that says where each part is.
//!
//! A part is positional. What later releases have added follows it by name, where an earlier one does not look.

use std::collections::BTreeMap;
use std::iter::repeat;
use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use reqpath_catalog::{Group, StreamMemo};
use reqpath_link::{InstanceReport, Robbed};
use reqpath_platform::tagged;
use reqpath_records::status::Ledger;
use reqpath_records::{Name, StreamId};
use serde::{Deserialize, Serialize};

use super::former_clocks::FormerClocks;
use super::losses::Losses;
use super::{Book, Books};

/// The first release's checkpoints had version 1.
const VERSION: u8 = 2;

type Parts = Vec<(Group, Range<u32>)>;
type Head = (u8, Range<u32>, Parts);

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Appendix {
    streams: StreamMemo,
    robbed: Robbed,
    /// How long before it was due each batch was cut.
    overdue_ns: Vec<i64>,
    /// Of each batch, unless all are of one.
    batch_streams: Vec<StreamId>,
    losses: Losses,
    first_heard_ns: Option<i64>,
    overrun_between_ns: Option<(i64, i64)>,
    unexplained_ns: Option<(i64, i64)>,
    former_clocks: FormerClocks,
    /// A next owner answers with these until its first step.
    reports: Option<Vec<InstanceReport>>,
    horizon_ns: Option<i64>,
    paused_ns: Option<(i64, i64)>,
}

impl Appendix {
    fn of(book: &Book, horizon_ns: Option<i64>) -> Self {
        let overdue_ns = book.batches().map(|batch| batch.due_ns.saturating_sub(batch.cut_ns)).collect();
        let mut batch_streams = Vec::from_iter(book.batches().map(|batch| batch.stream));
        if batch_streams.windows(2).all(|pair| pair[0] == pair[1]) {
            batch_streams.clear();
        }
        Appendix {
            streams: book.account.memo.clone(),
            robbed: book.robbed.clone(),
            overdue_ns,
            batch_streams,
            losses: book.losses.clone(),
            first_heard_ns: book.first_heard_ns.filter(|_| book.watermark_ns == 0),
            overrun_between_ns: book.overrun_ns,
            unexplained_ns: book.unexplained_ns,
            former_clocks: book.former_clocks.clone(),
            reports: book.work.reports.clone(),
            horizon_ns,
            paused_ns: book.paused_ns,
        }
    }

    fn add_to(self, book: &mut Book) {
        (book.account.memo, book.robbed) = (self.streams, self.robbed);
        (book.losses, book.work.reports) = (self.losses, self.reports);
        (book.first_heard_ns, book.former_clocks) = (self.first_heard_ns, self.former_clocks);
        (book.former_horizon_ns, book.paused_ns) = (self.horizon_ns, self.paused_ns);
        (book.overrun_ns, book.unexplained_ns) = (self.overrun_between_ns, self.unexplained_ns);
        for (batch, overdue_ns) in book.unlinked.iter_mut().zip(self.overdue_ns.into_iter().chain(repeat(0))) {
            batch.cut_ns = batch.due_ns.saturating_sub(overdue_ns);
        }
        book.unlinked.iter_mut().zip(self.batch_streams).for_each(|(batch, stream)| batch.stream = stream);
    }
}

impl Books {
    /// Returns the blob and the place of its head.
    pub fn encode(&self, lore: Vec<u8>) -> (Bytes, Range<u32>) {
        let mut by_group = BTreeMap::<Group, Vec<(Name, &Book)>>::new();
        self.hosts.iter().for_each(|(&host, book)| by_group.entry(Group::of(host)).or_default().push((host, book)));
        let (lore_bytes, mut bytes, mut parts) = (0..lore.len() as u32, lore, Vec::new());
        for (&group, kept) in &self.groups {
            let (hosts, start) = (by_group.remove(&group).unwrap_or_default(), bytes.len() as u32);
            if !hosts.is_empty() || kept.forgotten.captured > 0 {
                bytes = postcard::to_extend(&(&kept.forgotten, &hosts), bytes).expect("books serialize");
                let appendices = hosts.iter().map(|(_, book)| Appendix::of(book, self.saved_horizon_ns));
                bytes.extend(tagged::encode(&Vec::from_iter(appendices)));
                parts.push((group, start..bytes.len() as u32));
            }
        }
        let start = bytes.len() as u32;
        let bytes = postcard::to_extend::<Head, _>(&(VERSION, lore_bytes, parts), bytes).expect("a head serializes");
        let head = start..bytes.len() as u32;
        (bytes.into(), head)
    }

    /// All of the part's batches are left to link, since the linker that had them is gone.
    pub(super) fn decode_part(&mut self, group: Group, part: &[u8]) -> Result<()> {
        let ((forgotten, hosts), rest): ((Ledger, Vec<(Name, Book)>), _) = postcard::take_from_bytes(part)?;
        let mut appendices =
            if rest.is_empty() { Vec::new() } else { tagged::decode::<Vec<Appendix>>(rest)? }.into_iter();
        self.groups.entry(group).or_default().forgotten = forgotten;
        for (host, mut book) in hosts {
            book.linked.append(&mut book.unlinked);
            book.unlinked = std::mem::take(&mut book.linked);
            appendices.next().unwrap_or_default().add_to(&mut book);
            self.hosts.insert(host, book);
        }
        Ok(())
    }
}

pub(super) fn decode_head(head: &[u8]) -> Result<(Range<u32>, Parts)> {
    ensure!(head.first() == Some(&VERSION), "a checkpoint is from a later release");
    Ok(postcard::from_bytes::<Head>(head).map(|(_, lore, parts)| (lore, parts))?)
}
