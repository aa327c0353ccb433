//! The file with a block's roll-ups. It opens with the block's state, and each section's end and checksum.

use std::sync::Arc;

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::digest::{Digest, add_digest};
use super::task::Work;
use super::{BlockStamp, Reader, Summed, Task};
use crate::rollup::{Cells, Detail, Scope};

/// Each with whether it keeps entries apart.
const SECTIONS: [(Detail, bool); 6] = [
    (Detail::Requests, true),
    (Detail::Operations, true),
    (Detail::Members, true),
    (Detail::Versions, true),
    (Detail::Requests, false),
    (Detail::Operations, false),
];
const OPENING_BYTES: u64 = 8 + 16 * SECTIONS.len() as u64;

pub(super) fn encode(stamp: BlockStamp, cells: &Cells) -> Vec<u8> {
    let mut for_any_entry = Cells::default();
    for_any_entry.add_cells(cells, &Scope::AnyEntry);
    let pages = [for_any_entry.encode(), cells.encode()];
    let (mut opening, mut body) = (stamp.state.to_le_bytes().to_vec(), Vec::new());
    for (detail, by_entry) in SECTIONS {
        let pages = Vec::from_iter(pages[usize::from(by_entry)].iter().filter(|page| page.0 == detail));
        let section = postcard::to_stdvec(&pages).expect("digests serialize");
        body.extend_from_slice(&section);
        opening.put_u64_le(OPENING_BYTES + body.len() as u64);
        opening.put_u64_le(xxh3_64_with_seed(&section, stamp.state));
    }
    [opening, body].concat()
}

impl Task {
    /// Adds the block, unless its digest is missing, damaged or of another state.
    pub async fn sum_block(&self, reader: &Reader, stamp: BlockStamp, sum: &mut Summed) -> Result<(), String> {
        let (Work::Rollup(window), mut digests) = (&self.0, Vec::new()) else { return Ok(()) };
        for &detail in window.details().iter().filter(|_| !sum.outcome.is_too_large) {
            let by_entry = window.needs_entries() || (detail == Detail::Requests && !window.query.without_entries);
            let section = SECTIONS.iter().rposition(|it| it.0 == detail && (it.1 || !by_entry));
            let Some(digest) = reader.block_section(stamp, section.expect("each detail has one")).await else {
                return Ok(());
            };
            digests.push(digest);
        }
        sum.blocks.push(stamp.number);
        let add = |digest: &Arc<Digest>| add_digest(digest, &Scope::Window(window), &mut sum.outcome.sum.cells);
        digests.iter().try_for_each(add).map_err(|cause| cause.to_string())?;
        self.keep_within_limit(&mut sum.outcome);
        Ok(())
    }
}

impl Reader {
    pub async fn has_block_digest(&self, stamp: BlockStamp) -> bool {
        self.block_opening(stamp).await.is_some()
    }

    async fn block_opening(&self, stamp: BlockStamp) -> Option<[(u64, u64); SECTIONS.len()]> {
        let mut opening = self.source.read_block_digest(stamp.number, 0..OPENING_BYTES).await?;
        let is_sound = opening.len() as u64 == OPENING_BYTES && opening.get_u64_le() == stamp.state;
        is_sound.then(|| SECTIONS.map(|_| (opening.get_u64_le(), opening.get_u64_le())))
    }

    async fn block_section(&self, stamp: BlockStamp, section: usize) -> Option<Arc<Digest>> {
        let name = reqpath_blobs::BlobId { generation: stamp.number, number: section as u32, ..Default::default() };
        if let Some(digest) = self.digests.get((name, stamp.state)) {
            return Some(digest);
        }
        let opening = self.block_opening(stamp).await?;
        let (start, (end, checksum)) = (opening[..section].last().map_or(OPENING_BYTES, |it| it.0), opening[section]);
        (start < end && end <= u32::MAX.into()).then_some(())?;
        let bytes = self.source.read_block_digest(stamp.number, start..end).await;
        let bytes = bytes.filter(|bytes| xxh3_64_with_seed(bytes, stamp.state) == checksum)?;
        Some(self.keep_digest((name, stamp.state), postcard::from_bytes(&bytes).ok()?))
    }
}
