use reqpath_catalog::{Backlog, Cause, Command, Decision, HostPartition, LEVEL, LiveWindowOrder, SettingsCommand};
use reqpath_records::SECOND_NS;
use reqpath_records::status::FlowState;

use crate::rig::Rig;

/// How many whole seconds a live window lasts once the backlog pipeline has caught up, but for one agent that stays
/// this far behind.
fn lingers_s(behind_s: i64, is_awaited: bool) -> usize {
    let mut rig = Rig::with_nodes(1);
    rig.apply(Command::Settings(SettingsCommand::RaiseLevel(LEVEL))).unwrap();
    let mut is_open_after = |milliseconds, behind| {
        rig.run(milliseconds, &[1], |heartbeat| {
            let (front_ns, Some(standing)) = (heartbeat.applied_ns - behind_s * SECOND_NS, &mut heartbeat.work) else {
                return;
            };
            (standing.main.active, standing.main.behind) = (10, behind);
            standing.main.backlogs = vec![Backlog { cause: Cause::Agent, is_awaited, front_ns, hosts: vec![1] }];
        });
        rig.state.live_window().is_some()
    };
    assert!(is_open_after(2000, 10));
    (0..10).take_while(|_| is_open_after(1000, 0)).count()
}

#[test]
fn a_live_window_lingers_briefly_for_an_agent_that_is_about_to_be_in_time() {
    assert_eq!([lingers_s(9, true), lingers_s(9, false), lingers_s(5, true), lingers_s(60, true)], [4, 0, 0, 0]);
}

#[test]
fn a_live_window_for_a_pipeline_that_loses_ground_is_an_overload_from_its_start_and_one_for_an_outage_is_not() {
    for (behind_s, is_overloaded) in [(5, true), (60, false)] {
        let mut rig = Rig::with_nodes(1);
        rig.apply(Command::Settings(SettingsCommand::RaiseLevel(LEVEL))).unwrap();
        rig.run(2000, &[1], |heartbeat| {
            let (front_ns, Some(standing)) = (heartbeat.applied_ns - behind_s * SECOND_NS, &mut heartbeat.work) else {
                return;
            };
            (standing.main.active, standing.main.behind) = (10, 10);
            standing.main.backlogs =
                vec![Backlog { cause: Cause::Cluster, is_awaited: true, front_ns, hosts: vec![1] }];
        });
        assert_eq!((rig.state.live_window().is_some(), rig.state.is_overloaded()), (true, is_overloaded));
        assert_eq!(rig.state.flow_state(), if is_overloaded { FlowState::Overloaded } else { FlowState::PresentFirst });
    }
}

#[test]
fn a_hand_over_ends_a_live_window_only_before_the_sixth_level() {
    for (level, lasts) in [(5, false), (6, true)] {
        let mut rig = Rig::with_nodes(2);
        rig.apply(Command::Settings(SettingsCommand::RaiseLevel(level))).unwrap();
        let ([host], heir) = (rig.hosts_of(1), rig.worker_id(2).unwrap());
        let order =
            |rig: &mut Rig, number, decision| rig.apply(Command::Decide(Decision { number, ..decision })).unwrap();
        let host_partitions = vec![(HostPartition::of(host.into()), heir)];
        let live_window = Some(LiveWindowOrder::Open { from_ns: 1 });
        order(&mut rig, 1, Decision { host_partitions, live_window, ..Decision::default() });
        let open = rig.state.live_window();
        rig.checkpoint(1, Vec::new());
        assert_eq!((rig.owner(host), open.is_some(), rig.state.live_window() == open), (Some(2), true, lasts));
        order(&mut rig, 2, Decision { dismissed: vec![heir], ..Decision::default() });
        assert_eq!(rig.state.live_window(), None);
    }
}
