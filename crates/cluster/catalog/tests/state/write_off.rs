use reqpath_blobs::{BlobCommand, BlobId};
use reqpath_catalog::{
    Command, DormantHostStates, HostPartition, Intake, LEVEL, Progress, Rejection, Reply, Seal, SettingsCommand, Start,
};
use reqpath_platform::NodeId;
use reqpath_records::SECOND_NS;
use reqpath_segments::SegmentSummary;

use crate::rig::Rig;

impl Rig {
    pub fn lose(&mut self, blob: BlobId) {
        let (node, added, damaged) = (NodeId(1), Vec::new(), Vec::new());
        self.apply(Command::Blobs(BlobCommand::Copies { node, added, damaged, lost: vec![blob] })).unwrap();
    }
}

#[test]
fn checkpoints_release_the_ingest_log_and_each_other() {
    let mut rig = Rig::with_nodes(1);
    let log_object = rig.log_object(Vec::new());
    rig.apply(log_object).unwrap();
    rig.run(3400, &[1], |_| {});
    assert_eq!((rig.state.ingest_log.since(1).is_none(), rig.state.blobs.totals(&[]).blobs <= 2), (true, true));
}

#[test]
fn writing_off_a_log_object_disturbs_no_worker_and_no_other_entry() {
    let mut rig = Rig::with_nodes(2);
    for log_object in [rig.log_object(Vec::new()), rig.log_object(Vec::new())] {
        rig.apply(log_object).unwrap();
    }
    assert_eq!(rig.apply(Command::WriteOff), Err(Rejection::NothingLost));
    let blobs =
        |rig: &Rig| Vec::from_iter(rig.state.ingest_log.since(1).unwrap().iter().map(|it| it.item.head().unwrap().0));
    let (before, view, epoch) = (blobs(&rig), rig.view(), rig.state.host_partitions.epoch());
    rig.lose(before[0]);
    assert_eq!(rig.apply(Command::WriteOff), Ok(Reply::WrittenOff(0)));
    assert_eq!((blobs(&rig), rig.view(), rig.state.host_partitions.epoch()), (before.clone(), view, epoch));
    assert_eq!([before[0], before[1]].map(|blob| rig.state.ingest_log.is_written_off(blob)), [true, false]);
    assert_eq!(rig.apply(Command::WriteOff), Err(Rejection::NothingLost));
}

#[test]
fn nothing_is_written_off_while_its_holder_is_only_down() {
    let mut rig = Rig::with_nodes(2);
    rig.checkpoint(1, Vec::new());
    let log_object = rig.log_object(Vec::new());
    rig.apply(log_object).unwrap();
    rig.run(1800, &[2], |_| {});
    assert_eq!((rig.workers(), rig.apply(Command::WriteOff)), (vec![2], Err(Rejection::NothingLost)));
}

#[test]
fn writing_off_a_checkpoint_touches_only_its_host_partitions() {
    let mut rig = Rig::with_nodes(2);
    let [lost, _] = [1, 2].map(|node| rig.checkpoint(node, Vec::new()));
    rig.lose(lost);
    rig.apply(Command::WriteOff).unwrap();
    let first = rig.worker_id(1).unwrap();
    assert!(
        rig.state
            .host_partitions
            .iter()
            .all(|(_, it)| matches!(it.resume.start, Start::Loss { .. }) == (it.owner == first))
    );
}

/// As after an override, when the agents have stopped and no account is left of what they shipped.
/// Node 1 commits a checkpoint and no later one, as if its hosts could not be loaded.
fn commit_with(rig: &mut Rig, change: impl FnOnce(&mut Progress)) -> Result<BlobId, Rejection> {
    let (worker_id, end, blob) = (rig.worker_id(1).unwrap(), rig.state.ingest_log.end(), rig.blob());
    let host_partitions = rig
        .state
        .host_partitions
        .iter()
        .map(|(host_partition, it)| (host_partition, it.tenure, Default::default()))
        .collect();
    let mut progress = Progress {
        log_objects_position: end,
        receipts_position: end,
        oldest_position: end,
        host_partitions,
        ..Progress::default()
    };
    change(&mut progress);
    rig.apply(Command::Checkpoint {
        worker_id,
        number: rig.at.index,
        blob: blob.clone(),
        progress,
        keeps: Vec::new(),
    })?;
    Ok(blob.id)
}

fn pass(rig: &mut Rig, seconds: i64) {
    for _ in 0..4 * seconds {
        rig.at.time_ns += SECOND_NS / 4;
        let log_object = rig.log_object(Vec::new());
        rig.apply(log_object).unwrap();
    }
}

#[test]
fn a_lost_checkpoint_is_waited_for_ten_minutes_by_the_host_partitions_whose_spans_it_may_hold() {
    let [holding, other] = ["a", "b"].map(|host| HostPartition::of(host.into()));
    for holds_spans_of in [Some(vec![holding]), None] {
        let (mut rig, is_known) = (Rig::with_nodes(1), holds_spans_of.is_some());
        rig.apply(Command::Settings(SettingsCommand::RaiseLevel(LEVEL))).unwrap();
        let blob = commit_with(&mut rig, |progress| progress.holds_spans_of = holds_spans_of).unwrap();
        rig.lose(blob);
        let mut wait_after = |seconds| {
            pass(&mut rig, seconds);
            [holding, other]
                .map(|it| matches!(rig.state.host_partitions.get(it).resume.start, Start::Checkpoint { .. }))
        };
        assert_eq!(
            [30, 30, 480, 120].map(&mut wait_after),
            [[true; 2], [true, !is_known], [true, !is_known], [false; 2]]
        );
    }
}

#[test]
fn dormant_host_states_are_kept_while_a_checkpoint_names_them_and_are_lost_with_it() {
    let mut rig = Rig::with_nodes(1);
    let commit_new = |rig: &mut Rig| {
        let new = rig.blob();
        let dormant = Some(DormantHostStates { blob: new.id, head_start: 0, head_end: 1 });
        commit_with(rig, |it| (it.dormant, it.new_dormant) = (dormant, Some(new))).unwrap();
        pass(rig, 2);
        dormant
    };
    let first = commit_new(&mut rig);
    commit_with(&mut rig, |it| it.dormant = first).unwrap();
    pass(&mut rig, 2);
    assert!(rig.state.blobs.size(first.unwrap().blob).is_some());
    let second = commit_new(&mut rig);
    assert_eq!(commit_with(&mut rig, |it| it.dormant = first), Err(Rejection::Conflict));
    rig.lose(second.unwrap().blob);
    rig.apply(Command::WriteOff).unwrap();
    assert!(rig.state.host_partitions.iter().all(|(_, it)| matches!(it.resume.start, Start::Loss { .. })));
}

#[test]
fn lost_traces_stay_counted_though_their_hosts_accounts_are_lost_too() {
    let mut rig = Rig::with_nodes(1);
    let (worker_id, epoch, blobs) =
        (rig.worker_id(1).unwrap(), rig.state.host_partitions.epoch(), [rig.blob(), rig.blob()]);
    let segment = |(blob, spans)| (blob, SegmentSummary { spans, ..SegmentSummary::default() });
    let (segments, receipt) = (blobs.clone().into_iter().zip([30, 70]).map(segment).collect(), rig.blob());
    rig.apply(Command::Seal(Seal { worker_id, epoch, number: 0, segments, spans: 100, receipt, head: 0..1 })).unwrap();
    rig.run(400, &[1], |_| {});
    for blob in [blobs[0].id, rig.checkpoint(1, Vec::new())] {
        rig.lose(blob);
    }
    assert_eq!(rig.apply(Command::WriteOff), Ok(Reply::WrittenOff(30)));
    let ledger = rig.state.draft_status(&[], None, 0).finish(Intake::default()).ledger;
    assert!(ledger.adds_up(), "{ledger:?}");
    assert_eq!(
        (ledger.captured, ledger.in_traces, ledger.dropped_by_reason),
        (100, 70, [("written_off".into(), 30)].into())
    );
}

#[test]
fn a_restore_gives_up_no_blob_however_long_it_takes() {
    let mut rig = Rig::with_nodes(2);
    rig.apply(Command::Settings(SettingsCommand::RaiseLevel(LEVEL))).unwrap();
    rig.run(2000, &[1, 2], |_| {});
    let log_object = rig.log_object(Vec::new());
    rig.apply(log_object).unwrap();
    rig.state.begin_restore(1, Vec::new());
    let lacking = |rig: &Rig| Vec::from_iter(rig.state.blobs.lost(BlobId::default()));
    let in_backup = lacking(&rig);
    for generation in 1..=4 * 3600 {
        rig.at.time_ns += SECOND_NS / 4;
        rig.apply(Command::Blobs(BlobCommand::OpenGeneration { writer: NodeId(3), generation })).unwrap();
    }
    assert_eq!(lacking(&rig), in_backup);
    assert_eq!(rig.apply(Command::WriteOff), Err(Rejection::Restoring));
    assert_eq!(lacking(&rig), in_backup);
}

#[test]
fn a_trace_that_was_not_yet_shown_at_a_backup_is_restored_with_its_stamp() {
    let mut stamps_ns = Vec::new();
    let [original, restored] = [false, true].map(|is_restored| {
        let mut rig = Rig::with_nodes(1);
        let (worker_id, epoch) = (rig.worker_id(1).unwrap(), rig.state.host_partitions.epoch());
        let (segments, receipt) = (vec![(rig.blob(), SegmentSummary::default())], rig.blob());
        rig.apply(Command::Seal(Seal { worker_id, epoch, number: 0, segments, spans: 0, receipt, head: 0..1 }))
            .unwrap();
        if is_restored {
            rig.state.publish_as_before(&stamps_ns);
            rig.state.begin_restore(1, Vec::new());
            rig.at.time_ns += 3600 * SECOND_NS;
            rig.apply(Command::FinishRestore).unwrap();
        }
        rig.join(2, 0);
        rig.run(200, &[2], |_| {});
        let segment = rig.state.segments.starting_at(1).unwrap();
        stamps_ns.push((segment.blob, segment.sealed_ns.min));
        segment.sealed_ns
    });
    assert_eq!(restored, original, "its stamp has changed");
}
