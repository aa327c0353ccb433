//! Nodes 1 and 2 are in the east, 3 and 4 in the west, and 5 is a witness.

use reqpath_blobs::{AdmitError, BlobCommand, NewBlob};
use reqpath_catalog::*;
use reqpath_platform::NodeId;

use crate::rig::Rig;

const ALL: [u64; 5] = [1, 2, 3, 4, 5];
const REFUSED: Result<Reply, Rejection> = Err(Rejection::Blob(AdmitError::OneZone));

fn two_sites(level: u32) -> Rig {
    let mut rig = Rig::with_nodes(0);
    rig.apply(Command::Settings(SettingsCommand::RaiseLevel(level))).unwrap();
    for (node, zone) in ALL.into_iter().zip([Some("east"), Some("east"), Some("west"), Some("west"), None]) {
        let profile = Profile { level, zone: zone.map(Into::into), is_witness: zone.is_none(), ..Profile::default() };
        rig.apply(Command::Settings(SettingsCommand::Introduce(NodeId(node), profile))).unwrap();
        rig.join(node, 0);
    }
    rig.copies = vec![NodeId(1), NodeId(3)];
    rig.run(1000, &ALL, |_| {});
    rig
}

fn blob_on(rig: &mut Rig, nodes: &[u64]) -> NewBlob {
    NewBlob { copies: nodes.iter().copied().map(NodeId).collect(), ..rig.blob() }
}

fn add_parcel(rig: &mut Rig, nodes: &[u64]) -> Result<Reply, Rejection> {
    let blob = blob_on(rig, nodes);
    rig.apply(Command::Parcels(ParcelCommand::Add(blob, Parcel::default())))
}

#[test]
fn no_writer_commits_a_blob_in_one_site_while_the_other_is_up() {
    let mut rig = two_sites(LEVEL);
    add_parcel(&mut rig, &[1, 3]).unwrap();
    let (worker_id, epoch) = (rig.worker_id(3).unwrap(), rig.state.host_partitions.epoch());
    let (blob, sound, inputs) = (blob_on(&mut rig, &[3, 4]), rig.blob(), vec![rig.state.parcels.all()[0].blob]);
    let seal = |segments, receipt| Seal { worker_id, epoch, number: 0, segments, spans: 1, receipt, head: 0..1 };
    let checkpoint = |blob, new_dormant| {
        let progress = Progress { new_dormant, ..Progress::default() };
        Command::Checkpoint { worker_id, number: u64::MAX, blob, progress, keeps: Vec::new() }
    };
    for command in [
        Command::LogObject { epoch, blob: blob.clone(), head: 0..1, readers: Vec::new(), news: Vec::new() },
        Command::Seal(seal(Vec::new(), blob.clone())),
        Command::Seal(seal(vec![(blob.clone(), Default::default())], sound.clone())),
        checkpoint(blob.clone(), None),
        checkpoint(sound.clone(), Some(blob.clone())),
        Command::Parcels(ParcelCommand::Add(blob.clone(), Parcel::default())),
        Command::Parcels(ParcelCommand::Merge { inputs, output: blob.clone(), head_bytes: 0 }),
    ] {
        assert_eq!(rig.apply(command.clone()), REFUSED, "{command:?}");
    }
}

#[test]
fn a_log_of_the_fifth_level_replays_as_before() {
    add_parcel(&mut two_sites(5), &[3, 4]).unwrap();
}

#[test]
fn a_site_goes_on_alone_only_while_the_other_can_take_no_copy() {
    let mut rig = two_sites(LEVEL);
    rig.run(2000, &[1, 2, 3, 5], |_| {});
    assert_eq!(add_parcel(&mut rig, &[1, 2]), REFUSED);
    rig.run(2000, &[1, 2, 5], |_| {});
    assert_eq!(add_parcel(&mut rig, &[3, 4]), REFUSED);
    rig.copies = vec![NodeId(1), NodeId(2)];
    let log_object = rig.log_object(Vec::new());
    rig.apply(log_object.clone()).unwrap();

    rig.copies = vec![NodeId(1), NodeId(3)];
    rig.run(200, &ALL, |_| {});
    assert_eq!(add_parcel(&mut rig, &[1, 2]), REFUSED);
    assert_eq!(rig.apply(log_object), Ok(Reply::Done), "a repeat keeps its answer");

    rig.run(200, &ALL, |heartbeat| heartbeat.refuses_copies = heartbeat.node > NodeId(2));
    add_parcel(&mut rig, &[1, 2]).unwrap();
}

#[test]
fn a_site_that_goes_on_alone_merges_nothing_that_the_other_has() {
    let mut rig = two_sites(LEVEL);
    add_parcel(&mut rig, &[1, 3]).unwrap();
    rig.run(2000, &[1, 2, 5], |_| {});
    (0..2).for_each(|_| _ = add_parcel(&mut rig, &[1, 2]).unwrap());
    let all = Vec::from_iter(rig.state.parcels.all().iter().map(|parcel| parcel.blob));
    for (inputs, outcome) in [(all.clone(), REFUSED), (all[1..].to_vec(), Ok(Reply::Done))] {
        assert_eq!(rig.state.must_merge_wait(inputs.clone()), outcome.is_err());
        let output = blob_on(&mut rig, &[1, 2]);
        assert_eq!(rig.apply(Command::Parcels(ParcelCommand::Merge { inputs, output, head_bytes: 0 })), outcome);
    }
}

#[test]
fn a_sites_last_copy_is_not_given_up() {
    let mut rig = two_sites(LEVEL);
    let profile = Profile { level: LEVEL, zone: Some("east".into()), ..Profile::default() };
    rig.apply(Command::Settings(SettingsCommand::Introduce(NodeId(6), profile))).unwrap();
    add_parcel(&mut rig, &[1, 2, 3, 6]).unwrap();
    let blob = rig.state.parcels.all()[0].blob;
    for node in [3, 6].map(NodeId) {
        rig.apply(Command::Blobs(BlobCommand::Shed { node, blobs: vec![blob] })).unwrap();
    }
    assert_eq!(rig.state.blobs.holders(blob), [1, 2, 3].map(NodeId));
}

fn part(heartbeat: &mut Heartbeat) {
    match heartbeat.node.0 {
        1 | 2 => heartbeat.cannot_reach = vec![NodeId(3), NodeId(4)],
        3 | 4 => heartbeat.cannot_reach = vec![NodeId(1), NodeId(2)],
        _ => {}
    }
}

#[test]
fn of_two_parted_sites_the_leaders_keeps_its_leases() {
    for (leader, site) in [(1, [1, 2]), (4, [3, 4])] {
        let mut rig = two_sites(LEVEL);
        rig.controller = Controller::on(NodeId(leader));
        rig.run(3000, &ALL, part);
        assert_eq!(rig.workers(), site);
    }
}

#[test]
fn a_worker_that_alone_cannot_call_the_other_site_is_the_one_to_lose_its_lease() {
    let mut rig = two_sites(LEVEL);
    rig.controller = Controller::on(NodeId(1));
    rig.run(2000, &[1, 2, 3, 5], |_| {});
    rig.run(3000, &[1, 2, 3, 5], |it| it.cannot_reach.extend((it.node == NodeId(2)).then_some(NodeId(3))));
    assert_eq!(rig.workers(), [1, 3]);
}

#[test]
fn a_site_beyond_a_link_that_keeps_failing_loses_its_leases() {
    let mut rig = two_sites(LEVEL);
    rig.controller = Controller::on(NodeId(4));
    for workers in [&[1, 2, 3, 4][..], &[1, 2, 3, 4], &[3, 4]] {
        rig.run(400, &ALL, part);
        rig.run(1000, &ALL, |_| {});
        assert_eq!(rig.workers(), workers);
    }
}
