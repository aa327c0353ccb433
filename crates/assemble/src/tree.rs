//! All the fragments of one trace: as the bytes that were delivered to its root, and unpacked for sealing.

use std::ops::Range;

use reqpath_records::wire::Reader;
use reqpath_records::{Cause, Inference, Reason, Span};

use crate::mail::{Beyond, Home};
use crate::wire::{Glossaries, read_piece};

pub(crate) struct PackedTree {
    pub root: Home,
    pub cause: Option<Cause>,
    pub spans: usize,
    /// One after another, in any order.
    pub pieces: Vec<u8>,
}

pub(crate) struct Tree {
    pub root: Home,
    pub cause: Option<Cause>,
    pub nodes: Vec<Node>,
    /// One for each node.
    pub beyonds: Vec<Beyond>,
    /// In order of their homes' numbers.
    pieces: Vec<(u64, Option<Piece>)>,
}

/// A fragment with what has been found out about it.
pub(crate) struct Piece {
    /// The head, then its calls. Empty in the answer to a claim that came too late.
    pub nodes: Range<usize>,
    pub gaps: Vec<Reason>,
}

pub(crate) struct Node {
    pub span: Span,
    pub inference: Option<Inference>,
}

impl PackedTree {
    pub fn unpack(self, glossaries: &Glossaries) -> Tree {
        let (mut nodes, mut pieces) = (Vec::with_capacity(self.spans), Vec::with_capacity(self.spans / 2 + 2));
        let (mut input, mut beyonds) = (Reader(&self.pieces), Vec::with_capacity(self.spans));
        while !input.0.is_empty() {
            let (home, piece) =
                read_piece(&mut input, glossaries, &mut nodes, &mut beyonds).expect("its message's checksum was right");
            pieces.push((home.number(), Some(piece)));
        }
        // A root in a cycle also answers a claim on itself, with an empty piece, which goes second.
        pieces.sort_unstable_by_key(|(number, piece)| {
            (*number, piece.as_ref().is_some_and(|piece| piece.nodes.is_empty()))
        });
        pieces.dedup_by_key(|(number, _)| *number);
        Tree { root: self.root, cause: self.cause, nodes, beyonds, pieces }
    }
}

impl Tree {
    /// Gives each piece at most once.
    pub fn take(&mut self, home: Home) -> Option<Piece> {
        let at = self.pieces.binary_search_by_key(&home.number(), |(number, _)| *number).ok()?;
        self.pieces[at].1.take()
    }
}
