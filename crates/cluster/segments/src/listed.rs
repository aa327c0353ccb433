//! The catalog's entries for a run of segments, in about 40 bytes each. Each is read without the others.

use bytes::Bytes;
use reqpath_blobs::BlobId;
use serde::{Deserialize, Serialize};

use super::packing::{Codes, Packer};
use crate::{Bounds, Coverage, Segment, SegmentSummary};

const FIELDS: usize = 21;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PackedSegments {
    codes: Codes,
    record_bits: u32,
    records: Bytes,
}

impl PackedSegments {
    pub fn of(segments: &[Segment]) -> Self {
        let mut packer = Packer::with_capacity(segments.len() * FIELDS);
        for segment in segments {
            (0..).zip(fields_of(segment)).for_each(|(field, value)| packer.put(field, value));
        }
        let packed = packer.finish_records();
        let (record_bits, records) = (packed.codes.record_bits() as u32, Bytes::copy_from_slice(&packed.bytes));
        PackedSegments { codes: packed.codes, record_bits, records }
    }

    /// The fields are read in the order of [`fields_of`].
    pub fn get(&self, place: u32) -> Segment {
        let mut values = self.codes.unpack_at(&self.records, (place * self.record_bits) as usize);
        let [first_sequence, sequences, writer, generation, number, level, thinned_at, counts @ ..] =
            std::array::from_fn::<_, FIELDS, _>(|field| values.get(field as u32) as u64);
        let [bytes, head_bytes, traces, spans, assemblers, lowest_assembler, stamp_ns, before_stamp_ns @ ..] = counts;
        let [sealed_min, start_min, start_max, end_min, end_max, assembled_min, assembled_max] =
            before_stamp_ns.map(|before_ns| stamp_ns.wrapping_sub(before_ns) as i64);
        let coverage = Coverage {
            start_ns: Bounds { min: start_min, max: start_max },
            end_ns: Bounds { min: end_min, max: end_max },
            assembled_ns: Bounds { min: assembled_min, max: assembled_max },
            assemblers: assemblers.rotate_left(lowest_assembler as u32),
        };
        Segment {
            blob: BlobId { writer: writer.into(), generation, number: number as u32 },
            summary: SegmentSummary { bytes, head_bytes: head_bytes as u32, traces, spans, coverage },
            first_sequence,
            last_sequence: first_sequence + sequences,
            sealed_ns: Bounds { min: sealed_min, max: stamp_ns as i64 },
            level: level as u8,
            thinned_at: thinned_at.checked_sub(1),
        }
    }
}

fn fields_of(
    &Segment { blob, summary, first_sequence, last_sequence, sealed_ns, level, thinned_at }: &Segment,
) -> [i64; FIELDS] {
    let SegmentSummary { bytes, head_bytes, traces, spans, coverage } = summary;
    let Coverage { start_ns, end_ns, assembled_ns, assemblers } = coverage;
    let before_stamp = |time_ns: i64| sealed_ns.max.wrapping_sub(time_ns) as u64;
    let fields = [
        first_sequence,
        last_sequence - first_sequence,
        blob.writer.0,
        blob.generation,
        blob.number.into(),
        level.into(),
        thinned_at.map_or(0, |spans| spans + 1),
        bytes,
        head_bytes.into(),
        traces,
        spans,
        assemblers.rotate_right(assemblers.trailing_zeros()),
        assemblers.trailing_zeros().into(),
        sealed_ns.max as u64,
        before_stamp(sealed_ns.min),
        before_stamp(start_ns.min),
        before_stamp(start_ns.max),
        before_stamp(end_ns.min),
        before_stamp(end_ns.max),
        before_stamp(assembled_ns.min),
        before_stamp(assembled_ns.max),
    ];
    fields.map(|field| field as i64)
}
