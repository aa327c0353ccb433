//! What is remembered of a batch once its cut is forgotten.
//!
//! An agent is in the same state whether it cut a batch just before a snapshot or just after a revert to it. So only a
//! memory of the very batch that was taken under that number tells a repeat from a new one.

use std::collections::VecDeque;
use std::ops::Range;

use reqpath_records::{BatchId, Name, StreamId};
use serde::{Deserialize, Serialize};

/// Of a batch that was never seen, or whose cut its agent had lost.
const UNKNOWN: u32 = 0;

/// Of consecutive batches that were taken of one branch, or of a stream that has none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fingerprints {
    pub branch: StreamId,
    first_number: u64,
    prints: VecDeque<u32>,
}

/// A request for the fingerprints that a host's state no longer holds. Its answer is a `Vec<Fingerprints>`.
#[derive(Serialize, Deserialize)]
pub enum Recall {
    /// To the host's owner, which knows what it has forgotten.
    OfStream {
        host: Name,
        stream: StreamId,
        numbers: Range<u64>,
        /// Its agent has nothing newer, so this is no usual backlog. A node that lacks the host state then asks all the
        /// same.
        #[serde(default)]
        is_suspect: bool,
    },
    /// From there to every node, since any may have owned the host.
    Filed { branches: Vec<StreamId>, numbers: Range<u64> },
    /// Gives a node copies of another's to file, so that it can answer in that one's absence.
    Copies(Vec<Fingerprints>),
}

fn fingerprint(cut_ns: i64) -> u32 {
    (cut_ns ^ cut_ns >> 32) as u32
}

impl Fingerprints {
    /// Four and a half hours' worth.
    pub const BATCHES_MAX: usize = 1 << 16;

    pub fn numbers(&self) -> Range<u64> {
        self.first_number..self.first_number.saturating_add(self.prints.len() as u64)
    }

    /// Keeps the last `count_max`.
    pub fn push(&mut self, branch: StreamId, BatchId { number, cut_ns }: BatchId, count_max: usize) {
        match number.checked_sub(self.numbers().end).filter(|&gap| gap < count_max as u64 && !self.prints.is_empty()) {
            Some(gap) => self.prints.resize(self.prints.len() + gap as usize, UNKNOWN),
            None => *self = Fingerprints { branch, first_number: number, prints: VecDeque::new() },
        }
        let excess = (self.prints.len() + 1).saturating_sub(count_max);
        self.first_number += self.prints.drain(..excess).len() as u64;
        self.prints.push_back(fingerprint(cut_ns));
    }

    /// Whether this is the batch that was taken under its number, if that is known.
    pub fn has(&self, BatchId { number, cut_ns }: BatchId) -> Option<bool> {
        let (known, print) = (*self.prints.get(number.checked_sub(self.first_number)? as usize)?, fingerprint(cut_ns));
        (known != UNKNOWN && print != UNKNOWN).then_some(known == print)
    }

    /// `None` if it has none of those numbers.
    pub fn within(&self, numbers: &Range<u64>) -> Option<Fingerprints> {
        let wanted = self.numbers().zip(&self.prints).filter(|(number, _)| numbers.contains(number));
        let prints = VecDeque::from_iter(wanted.map(|(_, &print)| print));
        let first_number = self.first_number.max(numbers.start);
        (!prints.is_empty()).then_some(Fingerprints { branch: self.branch, first_number, prints })
    }
}
