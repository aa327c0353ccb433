//! The budget and the store while members come and go.

use std::time::Duration;

use reqpath_blobs::{BUCKET, NewBlob};
use reqpath_catalog::*;
use reqpath_consensus::Member;
use reqpath_platform::NodeId;
use reqpath_records::SECOND_NS;
use reqpath_segments::SegmentSummary;

use crate::rig::Rig;

fn members(ids: &[u64]) -> Vec<Member> {
    ids.iter().map(|&id| Member { id: NodeId(id), address: String::new(), voter: true }).collect()
}

fn with_disks(disks: &[u64]) -> Rig {
    let mut rig = Rig::with_nodes(0);
    (1..).zip(disks).for_each(|(node, &bytes)| rig.offer(node, bytes, None));
    rig.apply(Command::Settings(SettingsCommand::RaiseLevel(LEVEL))).unwrap();
    rig
}

impl Rig {
    fn offer(&mut self, node: u64, bytes: u64, store: Option<(&str, bool)>) {
        let store = store.map(|(place, is_used)| Store { place: place.into(), is_used });
        let profile =
            Profile { level: LEVEL, is_original: true, capacity_bytes: Some(bytes), store, ..Profile::default() };
        self.apply(Command::Settings(SettingsCommand::Introduce(NodeId(node), profile))).unwrap();
    }

    fn budget(&self, ids: &[u64]) -> u64 {
        self.state.kept(&members(ids)).bytes
    }

    fn hold(&mut self, bytes: u64, copies: &[NodeId]) {
        let blob = NewBlob { bytes, copies: copies.to_vec(), ..self.blob() };
        self.state.blobs.admit(&blob).unwrap();
    }

    /// With a copy on each of three nodes. Segments are published, and parcels are received, at this moment.
    fn store(&mut self, segments: &[u64], parcels: &[u64]) {
        let blob = |rig: &mut Rig, bytes| NewBlob { bytes, copies: [1, 2, 3].map(NodeId).into(), ..rig.blob() };
        for &bytes in segments {
            let blob = blob(self, bytes);
            self.state.blobs.admit(&blob).unwrap();
            self.state.segments.add(blob.id, SegmentSummary { bytes, ..SegmentSummary::default() }, 0);
        }
        self.state.segments.publish(0, self.at.time_ns);
        for &bytes in parcels {
            let add = ParcelCommand::Add(blob(self, bytes), Parcel::default());
            self.apply(Command::Parcels(add)).unwrap();
        }
    }

    /// What one copy of the segments may take after this order, and how many parcels go.
    fn shares_after(&mut self, order: RetentionOrder) -> (u64, usize) {
        self.apply(Command::Settings(SettingsCommand::Retain(order))).unwrap();
        let allowance = self.state.allowance(&members(&[1, 2, 3]));
        (allowance.segment_bytes(&self.state), allowance.expired_parcels(&self.state).len())
    }

    fn may_work(&self, node: u64, place: Option<&str>, ids: &[u64]) -> bool {
        self.state.check_store(NodeId(node), place, true, &members(ids)).is_ok()
    }
}

#[test]
fn a_node_without_its_volume_lowers_no_budget() {
    let mut rig = with_disks(&[600; 3]);
    rig.offer(3, 10, None);
    assert_eq!(rig.budget(&[1, 2, 3]), 900);
    rig.apply(Command::ForgetNode(NodeId(3))).unwrap();
    rig.offer(4, 10, None);
    assert_eq!(rig.budget(&[1, 2, 4]), 900);
}

#[test]
fn small_newcomers_lower_no_copy_s_budget() {
    let mut rig = with_disks(&[600]);
    rig.offer(2, 10, None);
    rig.offer(3, 10, None);
    assert_eq!(rig.budget(&[1, 2, 3]), 3 * 300);
}

#[test]
fn a_removal_lowers_the_budget_only_to_what_fits_or_by_order() {
    let mut rig = with_disks(&[600; 6]);
    for node in [5, 6] {
        rig.apply(Command::ForgetNode(NodeId(node))).unwrap();
    }
    assert_eq!((rig.budget(&[1, 2, 3, 4]), rig.budget(&[1, 2, 3])), (1800, 1620));
    let order = RetentionOrder { disk_budget: Some(Budget::Default), ..RetentionOrder::default() };
    assert_eq!(rig.state.kept_after(order, &members(&[1, 2, 3, 4])).bytes, 1200);
    rig.apply(Command::Settings(SettingsCommand::Retain(order))).unwrap();
    assert_eq!(rig.budget(&[1, 2, 3, 4]), 1200);
}

#[test]
fn a_removal_that_would_cost_traces_is_known_beforehand() {
    let mut rig = with_disks(&[600; 6]);
    let (six, four) = (members(&[1, 2, 3, 4, 5, 6]), members(&[1, 2, 3, 4]));
    for (bytes, too_small) in [(540, None), (1, Some(1620))] {
        let blob = rig.blob().id;
        rig.state.segments.add(blob, SegmentSummary { bytes, ..SegmentSummary::default() }, 0);
        assert_eq!(rig.state.budget_too_small_without(NodeId(6), &six), None);
        assert_eq!(rig.state.budget_too_small_without(NodeId(4), &four), too_small);
    }
    let order = RetentionOrder { disk_budget: Some(Budget::Bytes(1620)), ..RetentionOrder::default() };
    rig.apply(Command::Settings(SettingsCommand::Retain(order))).unwrap();
    assert_eq!(rig.state.budget_too_small_without(NodeId(4), &four), None);
}

#[test]
fn the_default_budget_fits_unequal_disks() {
    assert_eq!(with_disks(&[60, 60, 6000]).budget(&[1, 2, 3]), 90);
}

#[test]
fn only_real_copies_count() {
    let mut rig = with_disks(&[600; 3]);
    rig.hold(1000, &[BUCKET]);
    rig.hold(10, &[1, 2, 3].map(NodeId));
    assert_eq!(rig.state.blobs.bytes_held(1010, 1..=3), 1030);
}

#[test]
fn a_node_without_the_store_gets_no_work_and_brings_no_budget() {
    let mut rig = with_disks(&[600; 3]);
    rig.offer(1, 600, Some(("b/p", false)));
    assert!(rig.may_work(1, Some("b/p"), &[1, 2, 3]), "a cluster can go over node by node");
    rig.hold(1000, &[BUCKET]);
    rig.offer(4, 600, None);
    assert!(!rig.may_work(4, None, &[1, 2, 3, 4]) && !rig.may_work(1, None, &[1]));
    assert_eq!(rig.budget(&[1, 2, 3, 4]), u64::MAX);
}

#[test]
fn no_blob_goes_to_a_store_that_a_working_node_cannot_read() {
    let (mut rig, place) = (with_disks(&[600; 3]), Some(("b/p", true)));
    for (node, awaited) in [(1, &[2, 3][..]), (3, &[2]), (2, &[])] {
        rig.offer(node, 600, place);
        assert!(rig.state.awaited_by_store(&members(&[1, 2, 3])).iter().map(|id| &id.0).eq(awaited));
    }
    rig.hold(1000, &[BUCKET]);
    rig.offer(4, 600, None);
    assert_eq!(rig.state.awaited_by_store(&members(&[1, 2, 3, 4])), []);
}

#[test]
fn most_founders_choose_the_store_and_no_newcomers_change_it() {
    let (mut rig, founders) = (Rig::with_nodes(0), &[1, 2, 3]);
    rig.offer(3, 600, Some(("b/", false)));
    assert!(!rig.may_work(3, Some("b/"), founders));
    rig.offer(1, 600, Some(("b/p", false)));
    assert!(!rig.may_work(1, Some("b/p"), founders));
    rig.offer(2, 600, Some(("b/p", false)));
    assert!(rig.may_work(1, Some("b/p"), founders) && !rig.may_work(3, Some("b/"), founders));
    rig.offer(1, 600, Some(("b/p", true)));
    (4..=6).for_each(|node| rig.offer(node, 600, Some(("b/", false))));
    assert!(!rig.may_work(6, Some("b/"), &[1, 2, 3, 4, 5, 6]));
}

#[test]
fn at_an_upgrade_most_files_choose_the_store_and_not_the_first() {
    let mut rig = Rig::with_nodes(3);
    for node in 1..=3 {
        let released = Profile { level: 1, ..Profile::default() };
        rig.apply(Command::Settings(SettingsCommand::Introduce(NodeId(node), released))).unwrap();
    }
    rig.hold(1000, &[BUCKET]);
    let may_work =
        |rig: &Rig, node, place| rig.state.check_store(NodeId(node), Some(place), false, &members(&[1, 2, 3])).is_ok();
    rig.offer(1, 600, Some(("b/typo", false)));
    assert!(!may_work(&rig, 1, "b/typo"));
    [2, 3].into_iter().for_each(|node| rig.offer(node, 600, Some(("b/p", false))));
    assert!(may_work(&rig, 2, "b/p") && !may_work(&rig, 1, "b/typo"));
}

#[test]
fn a_removal_that_would_fill_the_other_disks_is_known_under_a_given_budget_too() {
    let mut rig = with_disks(&[600; 4]);
    let blob = rig.blob().id;
    rig.state.segments.add(blob, SegmentSummary { bytes: 650, ..SegmentSummary::default() }, 0);
    for (budget, too_small) in [(2000, Some(1620)), (1620, None)] {
        let order = RetentionOrder { disk_budget: Some(Budget::Bytes(budget)), ..RetentionOrder::default() };
        rig.apply(Command::Settings(SettingsCommand::Retain(order))).unwrap();
        assert_eq!(rig.state.budget_too_small_without(NodeId(4), &members(&[1, 2, 3, 4])), too_small);
    }
}

#[test]
fn what_was_held_at_an_upgrade_stays_though_a_member_is_given_up_first() {
    let mut rig = Rig::with_nodes(0);
    for node in 1..=5 {
        let released = Profile { level: 1, capacity_bytes: Some(600), ..Profile::default() };
        rig.apply(Command::Settings(SettingsCommand::Introduce(NodeId(node), released))).unwrap();
    }
    let blob = rig.blob().id;
    rig.state.segments.add(blob, SegmentSummary { bytes: 480, ..SegmentSummary::default() }, 0);
    rig.apply(Command::ForgetNode(NodeId(5))).unwrap();
    for node in 1..=4 {
        assert_eq!(rig.budget(&[1, 2, 3, 4]), 3 * 480);
        rig.offer(node, 600, None);
    }
    rig.apply(Command::Settings(SettingsCommand::RaiseLevel(LEVEL))).unwrap();
    assert_eq!(rig.budget(&[1, 2, 3, 4]), 3 * 480);
}

#[test]
fn a_removal_that_leaves_one_large_disk_goes_by_the_small_ones() {
    let mut rig = with_disks(&[1000, 300, 300, 1000]);
    let (blob, all) = (rig.blob().id, members(&[1, 2, 3, 4]));
    rig.state.segments.add(blob, SegmentSummary { bytes: 360, ..SegmentSummary::default() }, 0);
    assert_eq!([4, 3].map(|node| rig.state.budget_too_small_without(NodeId(node), &all)), [Some(810); 2]);
}

#[test]
fn one_small_disk_of_three_does_not_lower_the_default_budget() {
    let budget = |disks| with_disks(disks).state.kept(&members(&[1, 2, 3])).bytes;
    assert_eq!(budget(&[1000, 1000, 100]), budget(&[1000, 1000, 1000]));
}

fn three_copies_of(bytes: u64) -> RetentionOrder {
    RetentionOrder { disk_budget: Some(Budget::Bytes(3 * bytes)), ..RetentionOrder::default() }
}

#[test]
fn parcels_use_what_segments_leave_and_never_take_over_a_tenth_from_them() {
    let mut rig = with_disks(&[60_000; 3]);
    rig.store(&[900], &[10; 100]);
    let shares = [1900, 1500, 1000, 500].map(|bytes| rig.shares_after(three_copies_of(bytes)));
    assert_eq!(shares, [(1710, 0), (1350, 40), (900, 90), (450, 95)]);
}

#[test]
fn parcels_count_with_all_their_copies_though_there_is_no_segment() {
    let mut rig = with_disks(&[60_000; 3]);
    rig.store(&[], &[10; 100]);
    assert_eq!([1000, 990].map(|bytes| rig.shares_after(three_copies_of(bytes)).1), [0, 1]);
}

#[test]
fn neither_kind_gives_way_to_what_is_too_old_of_the_other() {
    let mut rig = with_disks(&[60_000; 3]);
    let order = RetentionOrder { all: Some(Duration::from_secs(60)), ..three_copies_of(1000) };
    rig.store(&[5000], &[500]);
    rig.at.time_ns += 100 * SECOND_NS;
    rig.store(&[950], &[]);
    assert_eq!(rig.shares_after(order), (1000, 1));
    rig.at.time_ns += 100 * SECOND_NS;
    rig.store(&[], &[500; 2]);
    assert_eq!(rig.shares_after(order), (900, 1));
}

#[test]
fn a_removal_that_would_cost_parcels_is_known_beforehand() {
    let (mut rig, four) = (with_disks(&[600; 6]), members(&[1, 2, 3, 4]));
    rig.store(&[500], &[40]);
    assert_eq!(rig.state.budget_too_small_without(NodeId(4), &four), None);
    rig.store(&[], &[1]);
    assert_eq!(rig.state.budget_too_small_without(NodeId(4), &four), Some(1620));
}

#[test]
fn a_restore_knows_what_its_budget_would_delete_of_both_kinds() {
    let mut rig = with_disks(&[60_000; 3]);
    rig.store(&[900], &[100]);
    rig.state.begin_restore(1, Vec::new());
    for (bytes, over) in [(1000, 0), (920, 80)] {
        let order = RetentionOrder { disk_budget: Some(Budget::Bytes(bytes)), ..RetentionOrder::default() };
        rig.apply(Command::Settings(SettingsCommand::Retain(order))).unwrap();
        assert_eq!(rig.state.restored_bytes_over_budget(&members(&[1, 2, 3])), over);
    }
}

#[test]
fn parcels_keep_to_their_tenth_beside_a_node_that_would_delete_segments_for_them() {
    let mut rig = with_disks(&[60_000; 3]);
    rig.store(&[500], &[10; 20]);
    let old = Profile { level: 5, ..rig.state.settings.profile(NodeId(3)).unwrap().clone() };
    assert_eq!(rig.shares_after(three_copies_of(1000)), (900, 0));
    rig.apply(Command::Settings(SettingsCommand::Introduce(NodeId(3), old))).unwrap();
    assert_eq!(rig.shares_after(three_copies_of(1000)), (900, 10));
}

#[test]
fn an_outage_leaves_out_third_copies_that_do_not_fit_and_keeps_their_room() {
    let (mut rig, all) = (with_disks(&[1000; 6]), members(&[1, 2, 3, 4, 5, 6]));
    (1..=6).for_each(|node| rig.join(node, 0));
    rig.copies = vec![NodeId(1), NodeId(2)];
    let blob = NewBlob { bytes: 900, ..rig.blob() };
    rig.apply(Command::Parcels(ParcelCommand::Add(blob, Parcel::default()))).unwrap();
    rig.run(2000, &[1, 2, 3], |_| {});
    assert_eq!((rig.state.copies_that_fit(&all), rig.state.allowance(&all).parcel_bytes_min()), (3, 100));
    rig.hold(100, &[NodeId(1), NodeId(2)]);
    assert_eq!((rig.state.copies_that_fit(&all), rig.state.allowance(&all).parcel_bytes_min()), (2, 100));
    rig.run(200, &[1, 2, 3, 4], |_| {});
    assert_eq!(rig.state.copies_that_fit(&all), 3);
}
