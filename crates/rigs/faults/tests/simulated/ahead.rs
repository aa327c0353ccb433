//! Agents whose backlogs take most of a minute to ship send their present ahead of them.

use std::time::Duration;

use reqpath_faults::History;
use reqpath_faults::simulated::{Mishap, Rig, SECOND, Server};
use reqpath_records::status::AgentState;
use reqpath_records::{FINAL_WITHIN_NS, MILLISECOND_NS, Name, SECOND_NS, Trace};
use tokio::time::sleep;

use crate::present::marked;
use crate::{WARM, lasting, list, survive_with};

const AWAY: Duration = Duration::from_secs(120);
const IN_PIECES: [&str; 6] = ["agent_late", "agent_silent", "out_of_reach", "queued", "sealed_apart", "caller_apart"];

/// The agents return one by one within `spread`, on links of six times their need. Returns when the last did.
fn come_back(seed: u64, spread: Duration, then: impl AsyncFnOnce(&Rig) + Send) -> (History, i64) {
    come_back_after(seed, spread, async |_| sleep(AWAY).await, then)
}

/// `meanwhile` takes as long as they are away.
fn come_back_after(
    seed: u64,
    spread: Duration,
    meanwhile: impl AsyncFnOnce(&Rig) + Send,
    then: impl AsyncFnOnce(&Rig) + Send,
) -> (History, i64) {
    let (history, back_ns) = cut_and_return(seed, spread, meanwhile, then);
    let mut traces = history.traces();
    traces.retain(|trace| trace.root().start_ns > back_ns - AWAY.as_nanos() as i64);
    for status in history.statuses() {
        let behind = status.agents.iter().filter(|agent| agent.state != AgentState::Prompt).map(|agent| agent.lag_ms);
        let final_ns =
            status.now_ns - behind.fold(status.backlog_ms, u64::max) as i64 * MILLISECOND_NS - FINAL_WITHIN_NS;
        let is_unannounced =
            |it: &&Trace| it.root().last_ns() < final_ns && it.sealed_ns > Some(status.now_ns + SECOND_NS / 2);
        assert_eq!(traces.iter().filter(is_unannounced).count(), 0, "{status:?}");
    }
    (history, back_ns)
}

fn cut_and_return(
    seed: u64,
    spread: Duration,
    meanwhile: impl AsyncFnOnce(&Rig) + Send,
    then: impl AsyncFnOnce(&Rig) + Send,
) -> (History, i64) {
    let (mut scenario, mut back_ns) = (lasting(WARM + AWAY + 50 * SECOND, seed), 0);
    // What counts as a large backlog goes by this.
    scenario.spool_bytes_max = 8 << 20;
    let (_, history) = survive_with(&scenario, async |rig: &Rig| {
        let hosts = || rig.fleet.agents.iter().map(|(host, _)| (Name::new(&host.address), &host.capacity));
        sleep(WARM).await;
        for (host, link) in hosts() {
            link.limit_bandwidth(Some(6.0 * link.usage().sent as f64 / WARM.as_secs_f64()));
            rig.fleet.uplink.set_host_cut(host, true);
        }
        meanwhile(rig).await;
        for (host, _) in hosts() {
            sleep(spread / hosts().count() as u32).await;
            rig.fleet.uplink.set_host_cut(host, false);
        }
        back_ns = rig.history.now_ns();
        then(rig).await;
        Ok(())
    });
    (history, back_ns)
}

fn assert_in_time((history, back_ns): &(History, i64), from_s: i64, late_percent_max: usize) {
    let (late, all) = marked(history, *back_ns, from_s..40, &["late"]);
    println!("{} of {all} were late", late.len());
    assert!(all > 300 && late.len() * 100 < all * late_percent_max, "{}", list(&late, *back_ns));
}

fn assert_whole((history, back_ns): &(History, i64)) {
    let (pieces, _) = marked(history, *back_ns, -119..40, &IN_PIECES);
    assert!(pieces.is_empty(), "{} traces are in pieces: {}", pieces.len(), list(&pieces, *back_ns));
    for agent in history.statuses().pop().unwrap().agents {
        assert!(agent.ledger.dropped > 0 || agent.losses.is_empty(), "{agent:?}");
    }
}

#[test]
fn new_requests_are_in_time_from_three_seconds_after_a_cut() {
    let run = come_back(101, Duration::ZERO, async |_| ());
    assert_in_time(&run, 3, 1);
    assert_whole(&run);
}

#[test]
fn also_if_some_agents_return_after_a_live_window_has_begun() {
    let run = come_back(102, 5 * SECOND / 2, async |_| ());
    assert_in_time(&run, 3, 1);
    assert_whole(&run);
}

#[test]
fn lost_nodes_and_repeated_shipments_meanwhile_leave_traces_whole() {
    let run = come_back(103, Duration::ZERO, async |rig| {
        sleep(6 * SECOND).await;
        rig.cluster.servers[1].kill();
        rig.fleet.uplink.repeat_latest_if(|_| rig.world.rng.chance(0.1)).await;
        rig.cluster.servers.iter().step_by(2).for_each(Server::kill);
        rig.cluster.servers.iter().for_each(Server::release);
        rig.fleet.uplink.repeat_latest().await;
    });
    assert_in_time(&run, 20, 5);
    assert_whole(&run);
}

#[test]
fn a_second_cut_meanwhile_leaves_the_present_in_time() {
    let run = come_back(104, Duration::ZERO, async |rig| {
        sleep(6 * SECOND).await;
        rig.fleet.uplink.set_cut(true);
        sleep(15 * SECOND).await;
        rig.fleet.uplink.set_cut(false);
    });
    assert_in_time(&run, 24, 1);
}

/// A host state keeps ordinals free for one backlog only.
#[test]
#[should_panic(expected = "new requests wait")]
fn known_issue_a_long_second_cut_leaves_the_present_in_time_too() {
    let (history, back_ns) = cut_and_return(
        109,
        Duration::ZERO,
        async |_| sleep(AWAY).await,
        async |rig| {
            sleep(3 * SECOND).await;
            rig.fleet.uplink.set_cut(true);
            sleep(44 * SECOND).await;
            rig.fleet.uplink.set_cut(false);
        },
    );
    assert!(marked(&history, back_ns, 48..50, &["late"]).0.is_empty(), "new requests wait");
}

#[test]
fn agents_that_restart_meanwhile_or_lose_their_spools_break_no_promise() {
    come_back(105, Duration::ZERO, async |rig| {
        for (turn, (_, mishaps)) in rig.fleet.agents.iter().enumerate() {
            sleep(SECOND).await;
            let disk = turn.is_multiple_of(3).then(Default::default);
            let _ = mishaps.send(Mishap { down_for: SECOND, disk, ..Mishap::default() });
        }
    });
}

fn restart_all(rig: &Rig) {
    for (turn, (_, mishaps)) in rig.fleet.agents.iter().enumerate() {
        let _ = mishaps.send(Mishap { keeps_uptime: turn.is_multiple_of(2), ..Mishap::default() });
    }
}

fn restart_while_away(seed: u64, times_s: &[u32]) {
    let meanwhile = async |rig: &Rig| {
        let began = tokio::time::Instant::now();
        for &time_s in times_s {
            tokio::time::sleep_until(began + time_s * SECOND).await;
            restart_all(rig);
        }
        tokio::time::sleep_until(began + AWAY).await;
    };
    let run = come_back_after(seed, Duration::ZERO, meanwhile, async |_| ());
    assert_in_time(&run, 3, 1);
    let (pieces, _) = marked(&run.0, run.1, -119..40, &IN_PIECES);
    assert!(pieces.is_empty(), "{} traces are in pieces: {}", pieces.len(), list(&pieces, run.1));
    assert!(run.0.statuses().iter().all(|it| !it.ledger.dropped_by_reason.contains_key(&"spool_lost".into())));
}

#[test]
fn new_requests_are_in_time_though_the_agents_restarted_just_before_the_cut_ended() {
    restart_while_away(106, &[119]);
}

#[test]
fn also_if_they_restarted_twice_during_it() {
    restart_while_away(107, &[30, 80]);
}

#[test]
fn also_if_they_restart_while_they_ship_the_backlog() {
    let run = come_back(108, Duration::ZERO, async |rig| {
        sleep(5 * SECOND).await;
        restart_all(rig);
    });
    assert_in_time(&run, 8, 1);
}
