use reqpath_catalog::{Command, Controller, LEVEL, Profile, SettingsCommand};
use reqpath_platform::NodeId;

use crate::rig::Rig;

const NODES: [u64; 4] = [1, 2, 3, 4];

fn set_level(rig: &mut Rig, node: u64, level: u32) {
    rig.join_at_level(node, 0, level);
    let profile = Profile { level, ..Profile::default() };
    rig.apply(Command::Settings(SettingsCommand::Introduce(NodeId(node), profile))).unwrap();
}

fn of_earlier_release() -> Rig {
    let mut rig = Rig::with_nodes(4);
    NODES.into_iter().for_each(|node| set_level(&mut rig, node, LEVEL - 1));
    rig
}

#[test]
fn workers_pass_to_the_release_of_most_nodes_in_one_view_and_back() {
    let mut rig = of_earlier_release();
    let first_view = rig.view();
    let mut workers_after = |node, level| {
        set_level(&mut rig, node, level);
        rig.run(1000, &NODES, |_| ());
        rig.workers()
    };
    assert_eq!([1, 2, 3].map(|node| workers_after(node, LEVEL)), [vec![2, 3, 4], vec![3, 4], vec![1, 2, 3]]);
    assert_eq!([3, 2, 1].map(|node| workers_after(node, LEVEL - 1)), [vec![1, 2], vec![2, 3, 4], NODES.into()]);
    assert_eq!(rig.view(), first_view + 6);
}

#[test]
fn under_an_earlier_leader_the_other_release_is_barred_before_it_is_dismissed() {
    let mut rig = of_earlier_release();
    (1..=3).for_each(|node| set_level(&mut rig, node, LEVEL));
    let mut steps = Vec::new();
    while let Some(decision) = Controller::keep_releases_apart(&rig.state) {
        steps.push((decision.barred.map(|(node, _)| node.0), decision.dismissed.len()));
        rig.apply(Command::Decide(decision)).unwrap();
    }
    assert_eq!((steps, rig.workers()), (vec![(Some(4), 0), (None, 1)], vec![1, 2, 3]));
}

#[test]
fn a_node_that_goes_back_gets_no_lease_by_the_profile_of_its_last_run() {
    let mut rig = Rig::with_nodes(4);
    NODES.into_iter().for_each(|node| set_level(&mut rig, node, LEVEL));
    rig.join_at_level(1, 2, 0);
    while rig.decide().is_some() {}
    assert_eq!(rig.workers(), [2, 3, 4]);
}

#[test]
fn a_status_asks_the_idle_releases_nodes_too_whether_they_run() {
    let mut rig = of_earlier_release();
    set_level(&mut rig, 1, LEVEL);
    rig.run(1000, &NODES, |_| ());
    let asked = rig.state.draft_status(&[], None, 0).workers;
    assert_eq!(Vec::from_iter(asked.iter().map(|worker| worker.node.0)), [2, 3, 4, 1]);
}
