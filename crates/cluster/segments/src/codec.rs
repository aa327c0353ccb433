//! What the writer of segments needs of their format, which the store above it defines.

use bytes::Bytes;
use reqpath_records::Trace;

use crate::{Corrupt, Segment, SegmentSummary, SpanTable};

#[derive(Clone, Debug)]
pub struct EncodedSegment {
    pub bytes: Bytes,
    pub summary: SegmentSummary,
}

pub trait SegmentCodec: Send + Sync {
    fn encode(&self, table: &SpanTable, has_fifth_level: bool) -> EncodedSegment;

    /// The traces have no stamps.
    fn for_each_trace(&self, segment: &Segment, bytes: &[u8], visit: &mut dyn FnMut(Trace)) -> Result<(), Corrupt>;
}
