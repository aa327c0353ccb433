use reqpath_blobs::BlobId;
use reqpath_catalog::{Command, Parcel, ParcelCommand, Rejection, Reply};

use crate::rig::Rig;

fn add(rig: &mut Rig, spans: u64) -> BlobId {
    let blob = rig.blob();
    rig.apply(Command::Parcels(ParcelCommand::Add(blob.clone(), Parcel { spans, ..Parcel::default() }))).unwrap();
    blob.id
}

fn merge(rig: &mut Rig, inputs: &[BlobId]) -> Result<Reply, Rejection> {
    let output = rig.blob();
    rig.apply(Command::Parcels(ParcelCommand::Merge { inputs: inputs.into(), output, head_bytes: 0 }))
}

#[test]
fn every_span_is_kept_expired_or_written_off() {
    let mut rig = Rig::with_nodes(1);
    let [old, first, second, lost] = [1, 10, 100, 1000].map(|spans| add(&mut rig, spans));
    assert_eq!(merge(&mut rig, &[old, second]), Err(Rejection::Conflict));
    assert_eq!([(); 2].map(|()| merge(&mut rig, &[first, second])), [Ok(Reply::Done), Err(Rejection::Conflict)]);
    rig.apply(Command::Parcels(ParcelCommand::Expire(vec![old, first]))).unwrap();
    rig.lose(lost);
    rig.apply(Command::WriteOff).unwrap();
    let parcels = &rig.state.parcels;
    let kept = Vec::from_iter(parcels.all().iter().map(|parcel| parcel.spans));
    assert_eq!((parcels.received, parcels.expired, kept, parcels.written_off), (1111, 1, vec![110], 1000));
}
