//! Books as a checkpoint: the assembler's lore, a part for each group that has had a host,
//! and then a head that says where each part is.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use reqpath_catalog::Group;
use reqpath_records::Name;
use reqpath_records::status::Ledger;

use super::{Book, Books};

/// The first release's checkpoints had version 1.
const VERSION: u8 = 2;

type Parts = Vec<(Group, Range<u32>)>;
type Head = (u8, Range<u32>, Parts);

impl Books {
    /// Returns the blob and the place of its head.
    pub fn encode(&self, lore: Vec<u8>) -> (Bytes, Range<u32>) {
        let mut by_group = BTreeMap::<Group, Vec<(Name, &Book)>>::new();
        self.hosts.iter().for_each(|(&host, book)| by_group.entry(Group::of(host)).or_default().push((host, book)));
        let (lore_bytes, mut bytes, mut parts) = (0..lore.len() as u32, lore, Vec::new());
        for (&group, kept) in &self.groups {
            let (hosts, start) = (by_group.remove(&group).unwrap_or_default(), bytes.len() as u32);
            if !hosts.is_empty() || kept.forgotten.captured > 0 {
                bytes = postcard::to_extend(&(&kept.forgotten, hosts), bytes).expect("books serialize");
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
        let (forgotten, hosts): (Ledger, Vec<(Name, Book)>) = postcard::from_bytes(part)?;
        self.groups.entry(group).or_default().forgotten = forgotten;
        for (host, mut book) in hosts {
            book.linked.append(&mut book.unlinked);
            book.unlinked = std::mem::take(&mut book.linked);
            self.hosts.insert(host, book);
        }
        Ok(())
    }
}

pub(super) fn decode_head(head: &[u8]) -> Result<(Range<u32>, Parts)> {
    ensure!(head.first() == Some(&VERSION), "a checkpoint is from a later release");
    Ok(postcard::from_bytes::<Head>(head).map(|(_, lore, parts)| (lore, parts))?)
}
