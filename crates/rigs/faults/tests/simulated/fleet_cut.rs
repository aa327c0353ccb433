//! No agent reaches a node for minutes, while the cluster stays sound.

use std::time::Duration;

use reqpath_faults::Reader;
use reqpath_faults::simulated::{Rig, SECOND, Server};
use reqpath_records::{Name, SECOND_NS};
use tokio::time::sleep;

use crate::{WARM, lasting, list, prompt, survive_with};

async fn most_held_in(rig: &Rig, time: Duration) -> u64 {
    let mut most = 0;
    for _ in 0..time.as_millis() / 30 {
        sleep(Duration::from_millis(30)).await;
        most = most.max(rig.cluster.servers.iter().map(Server::held_spans).sum());
    }
    most
}

/// Returns the most that was held, in seconds of traffic.
fn cut_off_for(cut: Duration, seed: u64) -> f64 {
    let (drain, mut most) = (cut / 4, 0);
    let (scenario, seconds) = (lasting(WARM + cut + drain, seed), (WARM + cut + drain).as_secs_f64());
    let (verdict, _) = survive_with(&scenario, async |rig: &Rig| {
        sleep(WARM).await;
        rig.fleet.uplink.set_cut(true);
        sleep(cut).await;
        rig.fleet.uplink.set_cut(false);
        most = most_held_in(rig, drain).await;
        Ok(())
    });
    let held_s = most as f64 * seconds / verdict.acknowledged_spans as f64;
    println!("at most {most} spans were held, or {held_s:.0} s of traffic");
    held_s
}

#[test]
fn a_backlog_of_minutes_is_not_held_in_memory_at_once() {
    assert!(cut_off_for(240 * SECOND, 71) < 60.0);
}

#[test]
fn a_cut_five_times_as_long_takes_no_more_memory() {
    assert!(cut_off_for(1200 * SECOND, 72) < 60.0);
}

/// Hosts keep in step by way of heartbeats, so several seconds of a backlog are under way at once.
#[test]
#[should_panic(expected = "more than usual")]
fn known_issue_catching_up_holds_no_more_spans_than_usual() {
    let (mut usual, mut most) = (0, 0);
    survive_with(&lasting(100 * SECOND, 75), async |rig: &Rig| {
        usual = most_held_in(rig, WARM).await;
        rig.fleet.uplink.set_cut(true);
        sleep(60 * SECOND).await;
        rig.fleet.uplink.set_cut(false);
        most = most_held_in(rig, 20 * SECOND).await;
        Ok(())
    });
    assert!(most <= usual, "{most} spans are held, which is more than usual: {usual}");
}

#[test]
fn backlogs_that_are_shipped_at_unequal_speeds_leave_traces_whole() {
    return_on_narrow_links(5.0);
}

#[test]
fn a_backlog_on_a_link_of_twice_the_need_leaves_traces_whole() {
    return_on_narrow_links(2.0);
}

/// A third of the agents then have links that carry so many times what they need.
fn return_on_narrow_links(times: f64) {
    for (seed, is_outage) in [(73, false), (74, true)] {
        let (_, history) = survive_with(&lasting(200 * SECOND, seed), async |rig: &Rig| {
            sleep(WARM).await;
            let narrow = || rig.fleet.agents.iter().step_by(3).map(|(host, _)| &host.capacity);
            let needs = Vec::from_iter(narrow().map(|link| link.usage().sent as f64 / WARM.as_secs_f64()));
            let stopped = || rig.cluster.servers.iter().filter(|_| is_outage);
            rig.fleet.uplink.set_cut(true);
            stopped().for_each(Server::kill);
            sleep(120 * SECOND).await;
            narrow().zip(needs).for_each(|(link, need)| link.limit_bandwidth(Some(times * need)));
            stopped().for_each(Server::release);
            rig.fleet.uplink.set_cut(false);
            Ok(())
        });
        let traces = history.traces();
        let is_gap = |code: &str| ["agent_late", "agent_silent", "sealed_apart"].contains(&code);
        let broken = traces.iter().filter(|trace| trace.reasons.iter().any(|it| is_gap(it.code.as_str()))).count();
        assert!(broken < traces.len() / 100, "{broken} of {} traces are in pieces", traces.len());
    }
}

/// Cuts all agents off, lets them return one by one within `spread`, and goes on with `then`.
/// The traces that began after the cut's first second must be whole.
fn stay_whole(seed: u64, cut: Duration, spread: Duration, then: impl AsyncFnOnce(&Rig) + Send) {
    let (_, history) = survive_with(&lasting(WARM + cut + 25 * SECOND, seed), async |rig: &Rig| {
        let hosts = Vec::from_iter(rig.fleet.agents.iter().map(|(host, _)| Name::new(&host.address)));
        sleep(WARM).await;
        hosts.iter().for_each(|&host| rig.fleet.uplink.set_host_cut(host, true));
        sleep(cut).await;
        for &host in &hosts {
            rig.fleet.uplink.set_host_cut(host, false);
            sleep(spread / hosts.len() as u32).await;
        }
        then(rig).await;
        Ok(())
    });
    let mut traces = history.traces();
    let began_ns = traces.iter().map(|trace| trace.root().start_ns).min().unwrap();
    traces.retain(|trace| trace.root().start_ns - began_ns > (WARM + SECOND).as_nanos() as i64);
    let is_gap = |code: &str| ["agent_late", "agent_silent", "sealed_apart"].contains(&code);
    traces.retain(|trace| trace.reasons.iter().any(|it| is_gap(it.code.as_str())));
    assert!(traces.is_empty(), "{} traces are in pieces: {}", traces.len(), list(&traces, began_ns));
}

async fn restart_nodes(rig: &Rig, after: Duration, down_for: Duration) {
    sleep(after).await;
    rig.cluster.servers.iter().for_each(Server::kill);
    sleep(down_for).await;
    rig.cluster.servers.iter().for_each(Server::release);
}

#[test]
fn a_cut_of_about_ten_seconds_leaves_traces_whole() {
    for cut in [10 * SECOND, 9 * SECOND] {
        stay_whole(76, cut, SECOND, async |_| ());
    }
}

#[test]
fn agents_that_return_from_ten_seconds_within_three_leave_traces_whole() {
    stay_whole(76, 10 * SECOND, 14 * SECOND / 5, async |_| ());
}

#[test]
fn a_restart_in_the_drain_after_a_cut_leaves_traces_whole() {
    stay_whole(77, 12 * SECOND, SECOND / 2, async |rig| restart_nodes(rig, 5 * SECOND / 2, 7 * SECOND / 2).await);
}

#[test]
fn an_outage_soon_after_a_cut_leaves_traces_whole() {
    stay_whole(78, 12 * SECOND, SECOND / 2, async |rig| restart_nodes(rig, 4 * SECOND, 20 * SECOND).await);
}

#[test]
fn requests_that_are_under_way_as_all_agents_are_cut_off_stay_whole() {
    part_no_request(&[8, 12, 25, 55]);
}

#[test]
#[should_panic(expected = "traces are in pieces")]
fn known_issue_they_stay_whole_through_a_cut_of_over_a_minute() {
    part_no_request(&[90; 3]);
}

#[test]
fn open_requests_keep_their_calls_through_a_pause_of_the_nodes_or_a_leap_of_their_clocks() {
    for (seed, is_leap) in [(86, false), (87, false), (88, true)] {
        let mut scenario = prompt(seed, &[]);
        scenario.set_many_long_requests();
        let (_, history) = survive_with(&scenario, async |rig: &Rig| {
            sleep(WARM).await;
            let servers = || rig.cluster.servers.iter();
            if is_leap {
                servers().for_each(|server| server.jump_clock(10 * SECOND_NS));
            } else {
                servers().for_each(|server| server.host.process().pause());
                sleep(12 * SECOND).await;
                servers().for_each(|server| server.host.process().resume());
            }
            Ok(())
        });
        let mut traces = history.traces();
        traces.retain(|trace| trace.reasons.iter().any(|it| it.code.as_str() == "parent_open"));
        assert!(traces.is_empty(), "{} calls have left their requests", traces.len());
    }
}

/// Between two of its shipments a late agent looks silent, and its batches are seconds old when they come.
#[test]
fn agents_on_slow_links_are_no_fleet_that_is_cut_off() {
    let mut scenario = lasting(60 * SECOND, 85);
    scenario.options.dead_agents = 2;
    let (_, history) = survive_with(&scenario, async |rig: &Rig| {
        sleep(10 * SECOND).await;
        rig.fleet.uplink.set_delay(11 * SECOND / 4);
        sleep(50 * SECOND).await;
        rig.fleet.uplink.set_delay(Duration::ZERO);
        Ok(())
    });
    let waits_ns = history.traces().into_iter().map(|trace| trace.sealed_ns.unwrap() - trace.root().last_ns());
    let longest = Duration::from_nanos(waits_ns.max().unwrap() as u64);
    assert!(longest < 20 * SECOND, "a trace waited {longest:?}");
}

#[test]
fn a_restart_of_all_nodes_amid_such_a_cut_parts_no_request() {
    part_no_request_with(&[25, 40], async |rig| restart_nodes(rig, 10 * SECOND, SECOND).await);
}

#[test]
fn nor_does_a_restart_of_one_node_after_another() {
    part_no_request_with(&[30, 40], async |rig| {
        for server in &rig.cluster.servers {
            sleep(5 * SECOND).await;
            server.kill();
            sleep(SECOND).await;
            server.release();
        }
    });
}

#[test]
fn a_leap_of_the_clocks_by_an_hour_parts_no_long_request() {
    part_no_request_with(&[25], async |rig| {
        sleep(10 * SECOND).await;
        rig.cluster.servers.iter().for_each(|server| server.jump_clock(3600 * SECOND_NS));
    });
}

fn part_no_request(cuts_s: &[u32]) {
    part_no_request_with(cuts_s, async |_| ());
}

fn part_no_request_with(cuts_s: &[u32], meanwhile: impl AsyncFn(&Rig) + Sync) {
    for (seed, cut) in (79..).zip(cuts_s.iter().map(|&seconds| seconds * SECOND)) {
        let mut scenario = lasting(WARM + cut + 15 * SECOND, seed);
        scenario.options.load = 3.0;
        let (_, history) = survive_with(&scenario, async |rig: &Rig| {
            sleep(WARM).await;
            rig.fleet.uplink.set_cut(true);
            futures::join!(sleep(cut), meanwhile(rig));
            assert!(rig.cluster.any().status().await?.lag_ms < 3000, "the cluster takes the blame");
            rig.fleet.uplink.set_cut(false);
            Ok(())
        });
        let mut traces = history.traces();
        let began_ns = traces.iter().map(|trace| trace.root().start_ns).min().unwrap();
        let is_gap = |code: &str| ["agent_late", "agent_silent", "sealed_apart", "caller_apart"].contains(&code);
        traces.retain(|trace| trace.reasons.iter().any(|it| is_gap(it.code.as_str())));
        assert!(traces.is_empty(), "{} traces are in pieces after {cut:?}: {}", traces.len(), list(&traces, began_ns));
    }
}
