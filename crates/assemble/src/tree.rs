//! All the fragments of one trace, as the bytes that were delivered to its root.

use bytes::Buf;
use reqpath_records::Cause;
use rustc_hash::FxHashMap;

use crate::mail::{Delivery, Home};
use crate::warm::{warm, warm_room};
use crate::wire::{Glossaries, Piece};

const TREE_BYTES_TYPICAL: usize = 2 << 10;

pub(crate) struct PackedTree {
    pub root: Home,
    pub cause: Option<Cause>,
    pub spans: usize,
    /// Each after its home and its length. The root's is first, and the rest are in any order.
    pieces: Vec<u8>,
    /// The fingerprints of the homes claimed, less those delivered. A count would not do, since a callee can overtake
    /// its caller and make up for it.
    awaited: u64,
}

/// A whole tree's pieces by their homes. They stay encoded until they are taken.
pub(crate) struct Tree<'a> {
    pieces: FxHashMap<u64, &'a [u8]>,
    glossaries: &'a Glossaries,
}

impl PackedTree {
    pub fn new(root: Home, cause: Option<Cause>) -> Self {
        PackedTree { root, cause, spans: 0, pieces: Vec::new(), awaited: root.fingerprint() }
    }

    /// Where the next piece will go.
    pub fn warm_end(&self) {
        warm_room(&self.pieces);
    }

    #[inline]
    pub fn add(&mut self, delivery: &Delivery) {
        self.awaited = self.awaited.wrapping_add(delivery.balance);
        self.spans += delivery.span_count;
        if self.pieces.is_empty() && !self.is_whole() {
            self.pieces.reserve(TREE_BYTES_TYPICAL);
        }
        self.pieces.extend_from_slice(&delivery.home.number().to_le_bytes());
        self.pieces.extend_from_slice(&(delivery.piece.len() as u32).to_le_bytes());
        self.pieces.extend_from_slice(delivery.piece);
    }

    pub fn warm(&self) {
        warm(&self.pieces[..]);
    }

    pub fn is_whole(&self) -> bool {
        self.awaited == 0
    }

    pub fn index<'a>(&'a self, glossaries: &'a Glossaries) -> Tree<'a> {
        let mut pieces = FxHashMap::with_capacity_and_hasher(self.spans / 2 + 2, Default::default());
        let mut rest = &self.pieces[..];
        while !rest.is_empty() {
            let (home, length) = (rest.get_u64_le(), rest.get_u32_le() as usize);
            // A root in a cycle also answers a claim on itself, with an empty piece, which comes second.
            pieces.entry(home).or_insert(rest);
            rest.advance(length);
        }
        Tree { pieces, glossaries }
    }
}

impl<'a> Tree<'a> {
    /// Gives each piece at most once.
    #[inline]
    pub fn take(&mut self, home: Home) -> Option<Piece<'a>> {
        let bytes = self.pieces.remove(&home.number())?;
        Some(Piece::open(bytes, self.glossaries.at(home.place)).expect("its message's checksum was right"))
    }
}
