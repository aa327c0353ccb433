use std::time::Duration;

use bytesize::ByteSize;
use reqpath_catalog::*;
use reqpath_consensus::Member;
use reqpath_platform::NodeId;

use crate::rig::Rig;

const HOUR: Duration = Duration::from_hours(1);

fn keeping(hours: u32) -> Option<Retention> {
    Some(Retention { all: hours * HOUR, failed: hours * HOUR, disk_budget: None })
}

impl Rig {
    fn introduce(&mut self, node: u64, is_original: bool, retention: Option<Retention>) {
        let profile =
            Profile { level: LEVEL, retention, is_original, capacity_bytes: Some(1000), ..Profile::default() };
        self.apply(Command::Settings(SettingsCommand::Introduce(NodeId(node), profile))).unwrap();
    }

    fn kept(&self, members: u64) -> Kept {
        let member = |id| Member { id: NodeId(id), address: String::new(), voter: true };
        self.state.kept(&Vec::from_iter((1..=members).map(member)))
    }
}

#[test]
fn nothing_ages_until_the_last_node_has_said_what_it_kept() {
    let mut rig = Rig::with_nodes(3);
    rig.introduce(1, true, keeping(1));
    rig.introduce(2, true, keeping(2));
    assert_eq!(rig.kept(3), Kept { all: Duration::MAX, failed: Duration::MAX, bytes: 2700 });
    rig.introduce(3, true, keeping(720));
    assert_eq!(rig.kept(3), Kept { all: 720 * HOUR, failed: 720 * HOUR, bytes: 1500 });
    rig.introduce(3, true, keeping(1));
    rig.apply(Command::ForgetNode(NodeId(3))).unwrap();
    assert_eq!(rig.kept(2).all, 720 * HOUR);
}

#[test]
fn a_silent_file_means_the_defaults_only_for_an_original_node() {
    let mut rig = Rig::with_nodes(0);
    rig.introduce(1, true, keeping(1));
    rig.introduce(2, false, None);
    rig.introduce(1, true, None);
    assert_eq!(rig.kept(2).all, HOUR);
    rig.introduce(3, true, None);
    assert_eq!(rig.kept(3).all, 6 * HOUR);
}

#[test]
fn the_largest_budget_holds_whether_given_or_default() {
    for (given, kept) in [(10, 1000), (1900, 1900)] {
        let mut rig = Rig::with_nodes(0);
        rig.introduce(1, true, Some(Retention { disk_budget: Some(ByteSize(given)), ..Retention::default() }));
        rig.introduce(2, true, None);
        assert_eq!(rig.kept(2).bytes, kept);
    }
}

#[test]
fn an_order_outlasts_files_and_leaves_the_other_settings_alone() {
    let mut rig = Rig::with_nodes(0);
    rig.introduce(1, true, keeping(720));
    let order = RetentionOrder { all: Some(HOUR), ..RetentionOrder::default() };
    rig.apply(Command::Settings(SettingsCommand::Retain(order))).unwrap();
    assert_eq!((rig.kept(2).all, rig.kept(2).failed), (HOUR, Duration::MAX));
    rig.introduce(2, false, keeping(1000));
    assert_eq!((rig.kept(2).all, rig.kept(2).failed), (HOUR, 1000 * HOUR));
}

#[test]
fn only_a_node_that_an_earlier_release_left_is_believed_about_its_store() {
    let mut rig = Rig::with_nodes(2);
    rig.introduce(2, true, None);
    assert_eq!([1, 2, 3].map(|node| rig.state.has_worked_with_unknown_store(NodeId(node))), [true, false, false]);
}
