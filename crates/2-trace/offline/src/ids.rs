//! Finds repeated ids without holding them all: they are spilled in parts by hash, and each part is checked alone.

use anyhow::Result;
use bytes::{Buf, Bytes};
use rayon::prelude::*;
use reqpath_records::SpanId;
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::spill::{Extent, Spill, SpillWriter};

const PARTS: usize = 512;
const BUFFER_BYTES: usize = 8 << 10;

pub(crate) struct Ids {
    parts: Vec<Part>,
}

#[derive(Clone, Default)]
struct Part {
    /// Pairs of id and line number.
    buffer: Vec<u8>,
    spilled: Vec<Extent>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Repeat {
    pub line: u64,
    pub first_line: u64,
    pub id: SpanId,
}

impl Ids {
    pub fn new() -> Self {
        Ids { parts: vec![Part::default(); PARTS] }
    }

    pub fn add(&mut self, id: SpanId, line: u64, spill: &SpillWriter) -> Result<()> {
        let part = &mut self.parts[xxh3_64(&id.0.to_le_bytes()) as usize % PARTS];
        part.buffer.extend_from_slice([id.0, line].map(u64::to_le_bytes).as_flattened());
        if part.buffer.len() >= BUFFER_BYTES {
            part.spilled
                .push(spill.put(&Bytes::from(std::mem::replace(&mut part.buffer, Vec::with_capacity(BUFFER_BYTES))))?);
        }
        Ok(())
    }

    pub fn first_repeat(self, spill: &Spill) -> Result<Option<Repeat>> {
        let repeats: Vec<_> = self.parts.into_par_iter().map(|part| part.first_repeat(spill)).collect::<Result<_>>()?;
        Ok(repeats.into_iter().flatten().min())
    }
}

impl Part {
    fn first_repeat(self, spill: &Spill) -> Result<Option<Repeat>> {
        let mut pairs = Vec::new();
        for bytes in self.spilled.iter().map(|&extent| spill.get::<Bytes>(extent)).chain([Ok(self.buffer.into())]) {
            pairs.extend(bytes?.chunks_exact(16).map(|mut pair| (pair.get_u64_le(), pair.get_u64_le())));
        }
        let mut seen = FxHashSet::with_capacity_and_hasher(pairs.len(), Default::default());
        if pairs.iter().all(|&(id, _)| seen.insert(id)) {
            return Ok(None);
        }
        pairs.sort_unstable();
        let repeats = pairs.array_windows().filter(|[first, again]| first.0 == again.0);
        Ok(repeats.map(|&[(id, first_line), (_, line)]| Repeat { line, first_line, id: SpanId(id) }).min())
    }
}
