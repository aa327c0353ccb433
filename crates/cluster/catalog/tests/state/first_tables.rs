//! The first release's tables of blobs and of segments, through the reader that a node opens its snapshots with.

use std::collections::BTreeMap;

use reqpath_blobs::{AdmitError, BlobId, NewBlob};
use reqpath_catalog::State;
use reqpath_consensus::State as _;
use reqpath_platform::NodeId;
use reqpath_segments::{RetentionClock, Segment, SegmentTotals};

const BLOB_TABLE: &[u8] = include_bytes!("../../../blobs/tests/fixtures/table-v1");
/// The blobs themselves follow the table.
const SEGMENT_TABLE: &[u8] = include_bytes!("../../../../3-serve/store/fixtures/v1.bin");

#[test]
fn both_tables_open_whole() {
    type Stored = (BTreeMap<u64, Segment>, Vec<()>, u64, SegmentTotals, [u64; 2], RetentionClock);
    let ((segments, _, last_sequence, totals, _, clock), blobs): (Stored, _) =
        postcard::take_from_bytes(SEGMENT_TABLE).unwrap();
    // The snapshot's other fields are empty, which takes a zero each.
    let snapshot = [&[0; 22], BLOB_TABLE, &SEGMENT_TABLE[..SEGMENT_TABLE.len() - blobs.len()], &[0; 10]].concat();
    let (mut state, _) = State::read_first_form(&snapshot).unwrap();

    let id = BlobId { writer: NodeId(0), generation: 1_798_761_600, number: 1 };
    let released = NewBlob { id: BlobId { number: 0, ..id }, bytes: 1, copies: vec![NodeId(0)] };
    assert_eq!((state.blobs.size(id), state.blobs.check(&released)), (Some(17_000), Err(AdmitError::SeenBefore)));

    assert!(segments.len() > 1 && state.segments.visible().eq(segments.values().copied()));
    assert_eq!((state.segments.totals(), state.segments.clock()), (totals, &clock));
    state.segments.add_published(id, segments[&1].summary, 0);
    assert_eq!(state.segments.visible().last().unwrap().first_sequence, last_sequence + 1);
}
