//! Bugs that a seed once found. Each is spelled out too, since any change to the code changes what a seed does.

use std::time::Duration;

use reqpath_faults::simulated::{Aim, Fault, InjectedFault, SECOND, Scenario};

use crate::{WARM, prompt, survive};

#[test]
fn a_node_with_an_empty_disk_does_not_take_the_messages_of_the_one_that_had_its_address() {
    survive(&Scenario::pinned(18));
    let injected_fault =
        InjectedFault { aim: Aim::Follower, ..InjectedFault::at_worst(Fault::EmptyDisk, WARM, Duration::ZERO) };
    survive(&prompt(18, &[injected_fault]));
}

#[test]
fn a_new_view_does_not_take_waiting_fragments_for_cycles() {
    for scenario in [Scenario::pinned(29), prompt(29, &[InjectedFault::at_worst(Fault::RollingRestart, WARM, SECOND)])]
    {
        let traces = survive(&scenario).1.traces();
        assert!(traces.iter().flat_map(|trace| &trace.reasons).all(|reason| reason.code.as_str() != "never_claimed"));
    }
}

#[test]
fn a_slow_commit_does_not_show_a_complete_trace_after_its_deadline() {
    [455, 615, 778, 1018].into_iter().for_each(|seed| drop(survive(&Scenario::pinned(seed))));
}

#[test]
fn a_callee_whose_caller_gave_up_names_it_across_a_change_of_view() {
    // The mesh's reports run for about 20 s after their callers have given up. Lossy agents make a few orphans anyway.
    let orphans = |injected_faults: &[InjectedFault]| {
        let traces = survive(&prompt(31, injected_faults)).1.traces();
        let reasons = traces.iter().flat_map(|trace| &trace.reasons);
        reasons.filter(|reason| reason.code.as_str() == "caller_missing").count()
    };
    let calm = orphans(&[]);
    for fault in [Fault::Kill, Fault::RollingRestart, Fault::RestartAll] {
        assert_eq!(orphans(&[InjectedFault::at_worst(fault, WARM, 5 * SECOND)]), calm, "{fault:?}");
    }
}

#[test]
fn a_cluster_that_has_just_met_its_first_hosts_does_not_take_them_to_have_reported() {
    [67256, 69260].into_iter().for_each(|seed| drop(survive(&Scenario::pinned(seed))));
}

#[test]
fn a_late_host_behind_a_virtual_ip_or_a_nat_is_not_taken_for_unmonitored() {
    [50152, 50446, 50545].into_iter().for_each(|seed| drop(survive(&Scenario::pinned(seed))));
}

#[test]
fn the_hosts_of_a_worker_that_is_lost_while_it_drains_move_with_its_loss() {
    survive(&Scenario::pinned(76478));
}
