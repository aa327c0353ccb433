//! What the writer of segments needs of their format, which the store above it defines.

use bytes::Bytes;
use reqpath_records::Trace;

use crate::{Corrupt, Segment, SegmentSummary};

#[derive(Clone, Debug)]
pub struct EncodedSegment {
    pub bytes: Bytes,
    pub summary: SegmentSummary,
}

pub trait SegmentCodec: Send + Sync {
    fn encode(&self, traces: &[Trace], has_fifth_level: bool) -> Vec<EncodedSegment>;

    /// The traces have no stamps.
    fn for_each_trace(&self, segment: &Segment, bytes: &[u8], visit: &mut dyn FnMut(Trace)) -> Result<(), Corrupt>;
}
