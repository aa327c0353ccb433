//! The blobs that hold the spans of OpenTelemetry's SDKs. They exist from level 5.

use reqpath_blobs::{BlobId, BlobTable, NewBlob};
use reqpath_segments::Bounds;
use serde::{Deserialize, Serialize};

use crate::Rejection;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Parcel {
    pub blob: BlobId,
    pub bytes: u64,
    /// The size of the head, which ends it.
    pub head_bytes: u32,
    pub spans: u64,
    /// Of its spans, on their senders' clocks.
    pub start_ns: Bounds,
    /// By the nodes' wall clocks, as traces are stamped. Before level 6, by retention's.
    pub received_ns: Bounds,
    /// How often its spans have been merged.
    pub level: u8,
}

/// Counts are of spans. Each that was received is in a parcel, expired or written off.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Parcels {
    /// Oldest first.
    all: Vec<Parcel>,
    pub received: u64,
    pub expired: u64,
    pub written_off: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ParcelCommand {
    /// The table fills in the parcel's blob, size and time.
    Add(NewBlob, Parcel),
    /// The inputs are neighbours.
    Merge {
        inputs: Vec<BlobId>,
        output: NewBlob,
        head_bytes: u32,
    },
    Expire(Vec<BlobId>),
    /// From level 6. The output is what was received in these times, and the input's other spans expire.
    Trim {
        input: BlobId,
        output: NewBlob,
        head_bytes: u32,
        received_ns: Bounds,
        spans_expired: u64,
    },
}

impl Parcels {
    pub fn all(&self) -> &[Parcel] {
        &self.all
    }

    pub fn bytes(&self) -> u64 {
        self.all.iter().map(|parcel| parcel.bytes).sum()
    }

    pub(crate) fn is_unused(&self) -> bool {
        self.received == 0
    }

    pub(crate) fn apply(
        &mut self,
        command: ParcelCommand,
        blobs: &mut BlobTable,
        now_ns: i64,
    ) -> Result<(), Rejection> {
        match command {
            ParcelCommand::Add(blob, parcel) => {
                blobs.admit(&blob)?;
                self.received += parcel.spans;
                self.all.push(Parcel { blob: blob.id, bytes: blob.bytes, received_ns: Bounds::at(now_ns), ..parcel });
            }
            ParcelCommand::Merge { inputs, output, head_bytes } => {
                let are_inputs = |run: &[Parcel]| run.iter().map(|parcel| &parcel.blob).eq(&inputs);
                let first = self.all.windows(inputs.len().max(1)).position(are_inputs).ok_or(Rejection::Conflict)?;
                blobs.admit(&output)?;
                blobs.settle(output.id);
                let empty = Parcel { blob: output.id, bytes: output.bytes, head_bytes, ..Parcel::default() };
                let merged = self.all.drain(first..first + inputs.len()).fold(empty, |all, input| Parcel {
                    spans: all.spans + input.spans,
                    start_ns: all.start_ns.union(input.start_ns),
                    received_ns: all.received_ns.union(input.received_ns),
                    level: all.level.max(input.level.saturating_add(1)),
                    ..all
                });
                self.all.insert(first, merged);
                inputs.into_iter().for_each(|input| blobs.release(input));
            }
            ParcelCommand::Trim { input, output, head_bytes, received_ns, spans_expired } => {
                let parcel = self.all.iter_mut().find(|parcel| parcel.blob == input).ok_or(Rejection::Conflict)?;
                let spans = parcel.spans.checked_sub(spans_expired).ok_or(Rejection::Conflict)?;
                blobs.admit(&output)?;
                blobs.settle(output.id);
                blobs.release(input);
                *parcel = Parcel { blob: output.id, bytes: output.bytes, head_bytes, spans, received_ns, ..*parcel };
                self.expired += spans_expired;
            }
            ParcelCommand::Expire(old) => self.expired += self.remove(blobs, |_, blob| old.contains(&blob)),
        }
        Ok(())
    }

    /// Says whether any parcel had no copy left.
    pub(crate) fn write_off(&mut self, blobs: &mut BlobTable) -> bool {
        let spans = self.remove(blobs, BlobTable::is_lost);
        self.written_off += spans;
        spans > 0
    }

    /// Returns their spans.
    fn remove(&mut self, blobs: &mut BlobTable, goes: impl Fn(&BlobTable, BlobId) -> bool) -> u64 {
        let gone = Vec::from_iter(self.all.extract_if(.., |parcel| goes(blobs, parcel.blob)));
        gone.iter().for_each(|parcel| blobs.release(parcel.blob));
        gone.iter().map(|parcel| parcel.spans).sum()
    }
}
