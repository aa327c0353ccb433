//! One request that is being matched.

use super::lattice::Lattice;
use super::source::SourceId;
use super::time::Time;
use crate::model::{Class, Method};
use crate::window::Slot;

pub type TrackId = u32;

/// What teaching needs of a call.
#[derive(Clone, Copy)]
pub struct Fact {
    pub start: Time,
    pub end: Time,
    pub class: Class,
    pub failed: bool,
}

#[derive(Default)]
pub struct Track {
    pub request: Slot,
    pub method: Method,
    pub start: Time,
    pub is_closed: bool,
    pub lattice: Lattice,
    /// Where its tokens may be.
    pub sources: Vec<SourceId>,
    /// The calls that it was given while open.
    pub facts: Vec<Fact>,
    pub was_cut: bool,
    pub cut_confidence: f32,
}

impl Track {
    pub fn note_source(&mut self, source: SourceId) {
        if self.sources.last() != Some(&source) {
            self.sources.push(source);
        }
    }
}
