//! Ways in which a design like this one goes wrong, each aimed at a whole cluster.

use std::time::Duration;

use futures::future::try_join_all;
use reqpath_faults::simulated::{Aim, Fault, InjectedFault, Rig, SECOND, Scenario};
use reqpath_platform::simulation::SimNetwork;
use reqpath_records::SECOND_NS;
use reqpath_sim::{Options, Workload};
use tokio::time::sleep;

use crate::{WARM, closing_ledger, prompt, survive, survive_with};

const LONG_REQUESTS: &str = r#"
    [[service]]
    name = "reports"
    runtime = "go"
    users_per_s = 2
    [[service.endpoint]]
    method = "POST /reports"
    plan = [{ call = ["stock"] }, { wait_ms = [300000, 0], call = ["stock"] }, { wait_ms = [300000, 0] }]
    [[service]]
    name = "stock"
    runtime = "go"
    endpoint = [{ method = "GET /bins/{id}", plan = [{ wait_ms = [40, 0.5] }] }]"#;

async fn inflict_on_all(rig: &Rig, fault: Fault, lasting: Duration) -> anyhow::Result<()> {
    try_join_all(rig.cluster.servers.iter().map(|server| rig.inflict_on(server, fault, lasting))).await.map(drop)
}

#[test]
fn storage_that_stalls_for_two_minutes_and_loses_acknowledgements_loses_and_doubles_nothing() {
    let scenario = prompt(11, &[InjectedFault::at_worst(Fault::Resends, WARM - SECOND, 2 * SECOND)]);
    let (verdict, history) = survive_with(&scenario, async |rig| {
        sleep(WARM).await;
        inflict_on_all(rig, Fault::StalledDisk, 120 * SECOND).await
    });
    assert!(verdict.longest_acknowledgement > 119 * SECOND);
    assert!(!closing_ledger(&history).dropped_by_reason.contains_key(&"spool_full".into()));
}

#[test]
fn a_hundred_thousand_records_through_tiny_spools_while_the_cluster_is_paused_add_up_exactly() {
    let options = Options { load: 20.0, seconds: Some(50.0), ..Options::seeded(12) };
    let scenario = Scenario { options, spool_bytes_max: 8 << 10, ..Scenario::calm(12) };
    let (verdict, history) = survive_with(&scenario, async |rig| {
        sleep(2 * SECOND).await;
        inflict_on_all(rig, Fault::Pause, 45 * SECOND).await
    });
    let ledger = closing_ledger(&history);
    assert!(ledger.dropped_by_reason[&"spool_full".into()] > 100_000, "{ledger:?}");
    assert_eq!((ledger.stored, ledger.in_flight), (verdict.acknowledged_spans, 0));
}

#[test]
fn an_outage_makes_traces_late_but_does_not_break_them() {
    let (calm, _) = survive(&prompt(5, &[]));
    let paused = survive_with(&prompt(5, &[]), async |rig| {
        sleep(WARM).await;
        inflict_on_all(rig, Fault::Pause, 30 * SECOND).await
    });
    let outages = [Fault::RestartAll, Fault::Overload]
        .map(|it| survive(&prompt(5, &[InjectedFault::at_worst(it, WARM, 30 * SECOND)])));
    for (mut verdict, _) in outages.into_iter().chain([paused]) {
        assert!(verdict.prompt_misses.remove("late").is_some());
        assert!(verdict.prompt_misses.values().sum::<u64>() <= calm.prompt_complete.of / 100);
    }
}

#[test]
fn one_bad_node_does_not_hold_up_the_rest() {
    for fault in [Fault::Slow, Fault::FullDisk, Fault::StalledDisk, Fault::HalfConnected, Fault::Deaf, Fault::Flapping]
    {
        for aim in [Aim::Leader, Aim::Follower] {
            let injected_fault = InjectedFault { aim, ..InjectedFault::at_worst(fault, WARM, 30 * SECOND) };
            let (verdict, _) = survive(&Scenario { nodes: 4, ..prompt(6, &[injected_fault]) });
            assert!(verdict.prompt_complete.percent() >= 99.0);
        }
    }
}

/// It is never silent for long enough to count as lost.
#[test]
fn nor_does_one_whose_links_are_down_for_just_over_a_second_at_a_time() {
    for (seed, period_ms) in (42..).zip([1100, 1170, 1250]) {
        let (verdict, _) = survive_with(&Scenario { nodes: 4, ..prompt(seed, &[]) }, async |rig: &Rig| {
            sleep(WARM).await;
            let addresses = Vec::from_iter(rig.cluster.servers.iter().map(|server| server.host.address.clone()));
            let period = Duration::from_millis(period_ms);
            let flap = move |it: &SimNetwork| addresses[1..].iter().for_each(|to| it.flap(&addresses[0], to, period));
            rig.cluster.harm_network(30 * SECOND, flap).await;
            Ok(())
        });
        assert!(verdict.prompt_complete.percent() >= 99.0);
    }
}

#[test]
fn a_node_paused_before_its_commit_until_its_blob_is_cleaned_away_does_no_harm() {
    survive(&prompt(7, &[InjectedFault::at_worst(Fault::Pause, WARM, 240 * SECOND)]));
}

/// Requests arrive for this many seconds, the second after 0.45, and every node restarts twice while they are open.
fn ten_minute_requests_stay_whole(seconds: f64) {
    let (verdict, history) = survive(&Scenario {
        workload: Workload::parse(LONG_REQUESTS, "test".as_ref()).unwrap(),
        options: Options { seconds: Some(seconds), ..Options::seeded(8) },
        injected_faults: [100, 400]
            .map(|at| InjectedFault::at_worst(Fault::RollingRestart, at * SECOND, SECOND))
            .into(),
        ..Scenario::calm(8)
    });
    assert!(verdict.prompt_complete.of > 0 && verdict.prompt_misses.is_empty());
    for trace in history.traces() {
        assert!(trace.spans.len() == 5 && trace.root().last_ns() - trace.root().start_ns > 599 * SECOND_NS);
    }
    assert!(history.statuses().iter().all(|status| status.storage.blobs < 500));
}

#[test]
fn a_ten_minute_request_outlives_every_node_and_does_not_pin_the_ingest_log() {
    ten_minute_requests_stay_whole(0.4);
}

#[test]
fn two_rival_ten_minute_requests_that_are_the_first_of_their_kind_keep_their_calls() {
    ten_minute_requests_stay_whole(1.5);
}

/// The stamp that says "in time" is drawn before the entry that publishes it is committed.
#[test]
fn a_trace_held_up_between_its_commit_and_its_publication_is_not_shown_late_as_complete() {
    let hold_ups = [Fault::StalledDisk, Fault::Pause, Fault::Partition, Fault::Deaf];
    for (fault, spares_the_leader) in hold_ups.into_iter().flat_map(|fault| [(fault, false), (fault, true)]) {
        survive_with(&prompt(9, &[]), async |rig| {
            sleep(WARM).await;
            let leader = rig.cluster.leader().unwrap();
            while !leader.catalog().unwrap().read(|state| state.segments.has_unpublished()) {
                sleep(SECOND / 1000).await;
            }
            let held =
                rig.cluster.servers.iter().filter(|server| !(spares_the_leader && std::ptr::eq(*server, leader)));
            try_join_all(held.map(|server| rig.inflict_on(server, fault, 12 * SECOND))).await.map(drop)
        });
    }
}

/// Slow blob writes hold the survivors' seals up until the lost worker's hosts have new owners.
#[test]
fn a_seal_prepared_before_a_node_was_lost_doubles_nothing() {
    for seed in 60..63 {
        let loss = InjectedFault {
            aim: Aim::Follower,
            ..InjectedFault::at_worst(Fault::Kill, WARM + 2 * SECOND, 20 * SECOND)
        };
        survive(&Scenario {
            nodes: 4,
            ..prompt(seed, &[InjectedFault::at_worst(Fault::Overload, WARM, 12 * SECOND), loss])
        });
    }
}

/// A node is paused just before it proposes a seal, and wakes up without its lease.
#[test]
fn a_seal_from_a_node_that_has_lost_its_worker_doubles_nothing() {
    for seed in 63..72 {
        let pause =
            |at| InjectedFault { aim: Aim::Follower, ..InjectedFault::at_worst(Fault::Pause, at * SECOND, 3 * SECOND) };
        survive(&Scenario { nodes: 4, ..prompt(seed, &[6, 12, 18, 24, 30].map(pause)) });
    }
}
