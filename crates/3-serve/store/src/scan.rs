//! Whole segments, as the pipeline writes and reads them.

use reqpath_records::Trace;
use reqpath_segments::{EncodedSegment, SegmentCodec, SpanTable};

use crate::format::body::Dictionary;
use crate::format::draft::encode_table;
use crate::format::head::{Head, slice};
use crate::format::rows::{Selection, decode_rows};
use crate::format::{Corrupt, read_page};
use crate::{Segment, TraceSummary};

pub struct Codec;

impl SegmentCodec for Codec {
    fn encode(&self, table: &SpanTable, has_fifth_level: bool) -> EncodedSegment {
        encode_table(table, has_fifth_level, TraceSummary::in_table)
    }

    fn for_each_trace(&self, segment: &Segment, bytes: &[u8], visit: &mut dyn FnMut(Trace)) -> Result<(), Corrupt> {
        for_each_trace(segment, bytes, visit)
    }
}

/// The traces have no stamps.
pub fn for_each_trace(segment: &Segment, bytes: &[u8], mut visit: impl FnMut(Trace)) -> Result<(), Corrupt> {
    let head = Head::decode(slice(bytes, &segment.summary.head())?)?;
    let (sorts, _) = read_page::<Vec<_>>(slice(bytes, &head.sorts)?)?;
    for page in &head.rows {
        let rows = decode_rows(slice(bytes, &page.extent)?, &sorts, Selection::default())?;
        for rows in rows.chunk_by(|row, next| row.part == next.part) {
            let part = head.part(rows[0].part)?;
            let (dictionary, bodies) =
                (Dictionary::decode(slice(bytes, &part.dictionary)?)?, slice(bytes, &part.bodies)?);
            for row in rows {
                let body = slice(bodies, &(row.body.start.into()..row.body.end.into()))?;
                visit(dictionary.trace(row.summary.id, row.summary.spans, body)?);
            }
        }
    }
    Ok(())
}
