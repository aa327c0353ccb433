use reqpath_blobs::BlobId;
use reqpath_catalog::{Command, LEVEL, Parcel, ParcelCommand, Rejection, Reply, SettingsCommand};
use reqpath_records::SECOND_NS;
use reqpath_segments::{Bounds, Due};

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

#[test]
fn a_trimmed_parcel_keeps_its_place_and_its_spans_are_counted_once() {
    let mut rig = Rig::with_nodes(1);
    let [input, later] = [10, 1].map(|spans| add(&mut rig, spans));
    let (output, received_ns) = (rig.blob(), Bounds::at(5));
    let trim = ParcelCommand::Trim { input, output: output.clone(), head_bytes: 0, received_ns, spans_expired: 4 };
    assert_eq!(
        [(); 2].map(|()| rig.apply(Command::Parcels(trim.clone()))),
        [Ok(Reply::Done), Err(Rejection::Conflict)]
    );
    let (all, expired) = (rig.state.parcels.all(), rig.state.parcels.expired);
    assert_eq!(
        (all[0].blob, all[0].spans, all[0].received_ns, all[1].blob, expired),
        (output.id, 6, received_ns, later, 4)
    );
}

#[test]
fn a_parcel_is_as_old_as_the_traces_of_its_time_once_an_outage_is_believed() {
    const HOUR_NS: i64 = 3_600 * SECOND_NS;
    let mut rig = Rig::with_nodes(1);
    rig.apply(Command::Settings(SettingsCommand::RaiseLevel(LEVEL))).unwrap();
    let pass = |rig: &mut Rig, step_ns: i64, steps| {
        for _ in 0..steps {
            rig.at.time_ns += step_ns;
            rig.state.segments.publish(0, rig.at.wall_ns());
        }
    };
    pass(&mut rig, 0, 1);
    pass(&mut rig, 8 * HOUR_NS, 1);
    pass(&mut rig, HOUR_NS / 60, 23 * 60);
    add(&mut rig, 1);
    let due =
        |rig: &Rig| Due::of(rig.state.parcels.all()[0].received_ns, rig.state.segments.clock().now_ns(), 6 * HOUR_NS);
    pass(&mut rig, HOUR_NS / 60, 6 * 60);
    assert_eq!(due(&rig), Due::Nothing);
    pass(&mut rig, HOUR_NS / 60, 1);
    assert_eq!(due(&rig), Due::All);
}
