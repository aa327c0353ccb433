//! A stream's note to later starts of which of its batches have never been sent.
//!
//! After a write-off, a cluster gives up the batches that it may have had before. So a stream with a backlog notes where
//! the unsent ones begin, and changes that before it sends any of them. The previous release, which would send them and
//! leave the note as it is, removes it as a file with no frames.

use bytes::Bytes;

use super::Stream;

/// Two seconds' worth. Fewer are mostly about to leave, and not worth two synced writes.
const BATCHES_MIN: u64 = 8;

#[derive(Clone, Copy)]
pub(crate) struct Note {
    pub order: u64,
    /// `None` takes the last note back.
    pub first_unsent: Option<u64>,
}

impl Note {
    pub fn encode(self) -> Bytes {
        let Some(number) = self.first_unsent.map(u64::to_le_bytes) else { return Bytes::new() };
        [&number[..], &crc32fast::hash(&number).to_le_bytes()].concat().into()
    }

    pub fn decode(file: &[u8]) -> Option<u64> {
        let (number, checksum) = file.split_first_chunk()?;
        (checksum == crc32fast::hash(number).to_le_bytes()).then_some(u64::from_le_bytes(*number))
    }
}

impl Stream {
    pub(super) fn note_due(&self) -> Option<Note> {
        let number = self.first_unsent?;
        // A disk that is behind has no time for it.
        let is_wanted = self.next_number().saturating_sub(number) >= BATCHES_MIN && self.unwritten_bytes == 0;
        let is_due = self.noted_unsent.map_or(is_wanted, |noted| noted < number);
        is_due.then_some(Note { order: self.order, first_unsent: is_wanted.then_some(number) })
    }

    /// After a failure the disk may have either note, so the lower counts.
    pub(super) fn handle_note(&mut self, note: Note, is_written: bool) {
        self.noted_unsent = self.noted_unsent.filter(|_| !is_written).or(note.first_unsent);
    }
}
