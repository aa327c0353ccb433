use reqpath_blobs::BlobCommand;
use reqpath_catalog::{Command, Rejection, Reply, Resume, Start};
use reqpath_platform::NodeId;

use crate::rig::{Rig, arrival};

#[test]
fn a_lost_feed_is_skipped_and_its_pending_spans_are_counted() {
    let mut rig = Rig::with_nodes(2);
    rig.ingest(arrival("h", 1, 0..3));
    let old_view = rig.view();
    rig.seal(1, old_view, 0, 0).unwrap();
    rig.run(3000, &[2], |_| {});
    assert_eq!(rig.apply(Command::WriteOff), Err(Rejection::NothingLost), "the holder is only down");

    let (view, tenure) = (rig.view(), rig.state.hosts.get("h".into()).unwrap().tenure);
    let lost = vec![rig.state.feed.since(0).last().unwrap().blob];
    rig.apply(Command::Blobs(BlobCommand::Copies { node: NodeId(1), added: vec![], damaged: vec![], lost })).unwrap();
    assert_eq!(rig.apply(Command::WriteOff), Ok(Reply::WrittenOff(30)));
    assert_eq!(rig.seal(2, view, 0, 10), Err(Rejection::OldView));
    assert_eq!(rig.state.feed.since(0).count(), 0);
    let host = rig.state.hosts.get("h".into()).unwrap();
    assert!(matches!(host.resume, Some(Resume { position: 2, start: Start::Fresh { ordinal: 30 } })));
    assert_ne!(host.tenure, tenure);

    assert_eq!(rig.ingest(arrival("h", 1, 0..4)), 4);
    let ledger = rig.state.ledger();
    assert!(ledger.adds_up());
    assert_eq!((ledger.captured, ledger.stored, ledger.pending), (40, 10, 10));
    assert_eq!(ledger.dropped_by_reason, [("written_off".into(), 30)].into());
    assert_eq!(rig.apply(Command::WriteOff), Err(Rejection::NothingLost));
}
