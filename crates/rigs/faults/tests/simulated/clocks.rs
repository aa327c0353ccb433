//! Wrong clocks on every node, as from one bad time server.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use reqpath_catalog::State;
use reqpath_faults::simulated::{Fault, InjectedFault, Rig, SECOND, Scenario, Server};
use reqpath_faults::{Reader, Verdict};
use reqpath_records::{MILLISECOND_NS, SECOND_NS};
use tokio::time::sleep;

use crate::{WARM, closing_ledger, prompt, survive_with};

const YEAR_NS: i64 = 365 * 86_400 * SECOND_NS;

fn jump_all(rig: &Rig, by_ns: i64) {
    rig.cluster.servers.iter().for_each(|server| server.jump_clock(by_ns));
}

/// The status and the newest trace must both show the nodes' clocks, which are this far off.
async fn check_shown_time(rig: &Rig, off_ns: i64) -> Result<()> {
    let shown_ns = rig.cluster.any().status().await?.now_ns - off_ns - rig.world.now_ns();
    ensure!(shown_ns.abs() < SECOND_NS, "the status is {shown_ns} ns off");
    let (mut after, mut last, mut caught_up) = (Default::default(), None, false);
    while !caught_up {
        let page = rig.cluster.any().export(after).await?;
        (after, caught_up) = (page.next, page.caught_up);
        last = page.traces.into_iter().rfind(|trace| trace.is_complete()).or(last);
    }
    let times_ns = last.map(|it| [it.root().last_ns(), it.id.assembled_ns(), it.sealed_ns.unwrap()]);
    let is_recent = |time_ns: i64| (0..10 * SECOND_NS).contains(&(rig.world.now_ns() + off_ns - time_ns));
    ensure!(times_ns.is_some_and(|times_ns| times_ns.into_iter().all(is_recent)), "the last trace has {times_ns:?}");
    Ok(())
}

fn costs_little(verdict: &Verdict) -> bool {
    verdict.longest_acknowledgement <= 3 * SECOND && verdict.prompt_complete.percent() >= 99.0
}

#[test]
fn a_period_of_loss_keeps_its_date_when_the_clocks_are_set_back() {
    survive_with(&prompt(40, &[InjectedFault::at_worst(Fault::AgentCrash, 5 * SECOND, 5 * SECOND)]), async |rig| {
        let losses = async || {
            anyhow::Ok(Vec::from_iter(rig.cluster.any().status().await?.agents.into_iter().flat_map(|it| it.losses)))
        };
        sleep(WARM).await;
        let before = losses().await?;
        jump_all(rig, -120 * SECOND_NS);
        sleep(WARM).await;
        let after = losses().await?;
        ensure!(!before.is_empty() && before.iter().all(|it| after.contains(it)), "{before:?} became {after:?}");
        Ok(())
    });
}

#[test]
fn so_does_the_step_of_a_hosts_clock() {
    survive_with(&prompt(40, &[InjectedFault::at_worst(Fault::AgentClockStep, 5 * SECOND, SECOND)]), async |rig| {
        sleep(WARM).await;
        let before = rig.cluster.any().clock_steps_ns().await?;
        jump_all(rig, -120 * SECOND_NS);
        sleep(WARM / 2).await;
        let after = rig.cluster.any().clock_steps_ns().await?;
        ensure!(!before.is_empty() && before == after, "{before:?} became {after:?}");
        Ok(())
    });
}

#[test]
fn clocks_that_are_set_back_cost_nothing_and_a_lost_node_is_still_replaced() {
    for (nodes, back_ns) in [(3, YEAR_NS), (3, 2 * SECOND_NS), (5, 20 * SECOND_NS), (3, 50 * YEAR_NS)] {
        let scenario =
            Scenario { nodes, ..prompt(41, &[InjectedFault::at_worst(Fault::Lost, WARM + 5 * SECOND, SECOND)]) };
        let (verdict, _) = survive_with(&scenario, async |rig| {
            sleep(WARM).await;
            jump_all(rig, -back_ns);
            sleep(WARM).await;
            check_shown_time(rig, -back_ns).await
        });
        assert!(costs_little(&verdict));
    }
}

#[test]
fn an_excursion_expires_nothing_and_outlasts_a_lost_node_or_a_restart() {
    for fault in [Fault::Lost, Fault::RestartAll] {
        for away_ns in [YEAR_NS, 20 * SECOND_NS, -3600 * SECOND_NS, -50 * YEAR_NS] {
            let scenario = prompt(42, &[InjectedFault::at_worst(fault, WARM + 3 * SECOND, SECOND)]);
            let (_, history) = survive_with(&scenario, async |rig| {
                for by_ns in [away_ns, -away_ns] {
                    sleep(WARM / 2).await;
                    jump_all(rig, by_ns);
                }
                sleep(WARM).await;
                check_shown_time(rig, 0).await
            });
            assert_eq!(closing_ledger(&history).expired, 0);
        }
    }
}

#[test]
fn traces_expire_on_time_after_an_excursion() {
    let mut scenario = prompt(43, &[]);
    (scenario.retention.all, scenario.retention.failed) = (10 * SECOND, 10 * SECOND);
    let (_, history) = survive_with(&scenario, async |rig| {
        for by_ns in [YEAR_NS, -YEAR_NS] {
            jump_all(rig, by_ns);
            sleep(2 * SECOND).await;
        }
        Ok(())
    });
    let ledger = closing_ledger(&history);
    assert!(ledger.expired > ledger.stored / 2, "{ledger:?}");
}

/// Stops every node, in one way or the other, and sets the clocks back meanwhile.
async fn stop_all(rig: &Rig, stop: fn(&Server), outage: Duration, back_ns: i64) {
    let servers = rig.cluster.in_service();
    servers.iter().for_each(|server| stop(server));
    jump_all(rig, -back_ns);
    sleep(outage).await;
    servers.iter().for_each(|server| server.release());
}

/// No node can tell how long it was down, so what was under way or spooled meanwhile must count as late.
#[test]
fn clocks_that_are_set_back_while_all_nodes_are_down_hide_no_lateness() {
    for (outage_s, back_ns) in [(12, YEAR_NS), (30, YEAR_NS), (12, 11 * SECOND_NS), (30, 3 * SECOND_NS)] {
        for stop in [Server::lose_power, Server::kill] {
            survive_with(&prompt(44, &[]), async |rig| {
                sleep(WARM).await;
                stop_all(rig, stop, outage_s * SECOND, back_ns).await;
                join_all(rig.cluster.servers.iter().map(Server::wait_until_ready)).await.into_iter().collect()
            });
        }
    }
}

/// Agents date their own backlogs. Only the nodes can answer for the traces that waited for a late one as they went down.
#[test]
fn clocks_that_are_set_back_beside_late_agents_hide_no_lateness() {
    survive_with(&Scenario::calm(44), async |rig| {
        sleep(WARM).await;
        stop_all(rig, Server::lose_power, 12 * SECOND, 11 * SECOND_NS).await;
        join_all(rig.cluster.servers.iter().map(Server::wait_until_ready)).await.into_iter().collect()
    });
}

/// Only a read that lacks a trace can show that it came late, and prompt agents often bring it before the first read.
#[test]
fn clocks_that_are_set_back_hide_no_lateness_from_readers_that_are_back_before_the_agents() {
    survive_with(&prompt(44, &[]), async |rig| {
        sleep(WARM).await;
        stop_all(rig, Server::lose_power, 12 * SECOND, 11 * SECOND_NS).await;
        rig.fleet.uplink.set_cut(true);
        join_all(rig.cluster.servers.iter().map(Server::wait_until_ready)).await.into_iter().collect::<Result<()>>()?;
        sleep(2 * SECOND).await;
        rig.fleet.uplink.set_cut(false);
        Ok(())
    });
}

/// Whether any node withheld traces in that time. While one does, its backlog must reach back to their commit.
async fn watch_withheld(rig: &Rig, committed_ns: i64, time: Duration) -> Result<bool> {
    let mut was_withheld = false;
    for _ in 0..100 {
        sleep(time / 100).await;
        for catalog in rig.cluster.servers.iter().filter_map(Server::catalog) {
            let withholding =
                |state: &State| (!state.has_shown_all_before(0)).then(|| state.draft_status(&[], None, 0).status);
            let Some(status) = catalog.read(withholding) else { continue };
            let (backlog_ms, age_ms) = (status.backlog_ms as i64, (status.now_ns - committed_ns) / MILLISECOND_NS);
            ensure!(backlog_ms >= age_ms, "a backlog of {backlog_ms} ms hides a trace that is {age_ms} ms old");
            was_withheld = true;
        }
    }
    Ok(was_withheld)
}

/// Seed 116 found such a trace shown with a stamp that lay in the future.
#[test]
fn a_trace_that_was_committed_but_not_shown_waits_until_its_stamp_makes_it_late() {
    for (outage_s, back_s) in [(1, 0), (12, 11)] {
        survive_with(&prompt(47, &[]), async |rig| {
            sleep(WARM).await;
            let leader = rig.cluster.leader().unwrap().catalog().unwrap();
            while !leader.read(|state| state.segments.has_unpublished()) {
                sleep(SECOND / 1000).await;
            }
            let committed_ns = leader.read(|state| state.draft_status(&[], None, 0).status.now_ns);
            stop_all(rig, Server::lose_power, outage_s * SECOND, back_s * SECOND_NS).await;
            ensure!(watch_withheld(rig, committed_ns, 3 * SECOND).await?, "nothing was withheld");
            let stamp_ns = |state: &State| state.segments.visible().map(|segment| segment.sealed_ns.max).max();
            ensure!(rig.cluster.any().catalog().unwrap().read(stamp_ns) <= Some(rig.world.now_ns()));
            let is_withheld = watch_withheld(rig, committed_ns, 3 * SECOND).await?;
            // After the long outage, agents tell the time. The stamp is then due, and the trace is shown.
            ensure!(is_withheld == (outage_s < 10), "withheld after 3 s: {is_withheld}");
            let backlog_ms = rig.cluster.any().partial_status().await?.backlog_ms;
            ensure!(!is_withheld || backlog_ms > 6000, "a backlog of {backlog_ms} ms does not tell of it");
            Ok(())
        });
    }
}

#[test]
fn a_short_restart_of_all_processes_makes_no_trace_late_whatever_the_clocks_do() {
    for (nodes, back_ns) in [(1, 0), (3, 0), (3, SECOND_NS), (3, YEAR_NS)] {
        let (verdict, _) = survive_with(&Scenario { nodes, ..prompt(45, &[]) }, async |rig| {
            sleep(WARM).await;
            stop_all(rig, Server::kill, 2 * SECOND, back_ns).await;
            sleep(10 * SECOND).await;
            check_shown_time(rig, -back_ns).await
        });
        assert!(!verdict.prompt_misses.contains_key("late"));
    }
}

#[test]
fn agents_tell_how_long_a_power_loss_was_and_later_traces_are_complete() {
    survive_with(&prompt(46, &[]), async |rig| {
        sleep(WARM / 3).await;
        stop_all(rig, Server::lose_power, 12 * SECOND, 9 * SECOND_NS).await;
        sleep(WARM).await;
        let ahead_ns = rig.cluster.any().catalog().unwrap().ahead_ns();
        ensure!((ahead_ns - 9 * SECOND_NS).abs() < SECOND_NS / 2, "cluster time is {ahead_ns} ns ahead");
        check_shown_time(rig, -9 * SECOND_NS).await
    });
}

#[test]
fn what_agents_tell_a_follower_of_the_time_reaches_every_node() {
    survive_with(&prompt(48, &[]), async |rig| {
        sleep(WARM).await;
        let catalogs = Vec::from_iter(rig.cluster.in_service().iter().map(|server| server.catalog().unwrap()));
        let follower = catalogs.iter().find(|catalog| catalog.leader() != Some(catalog.id())).unwrap();
        follower.note_time_reached(follower.now_ns() + 20 * SECOND_NS);
        sleep(2 * SECOND).await;
        let aheads_ns = Vec::from_iter(catalogs.iter().map(|catalog| catalog.now_ns() - rig.world.now_ns()));
        ensure!(
            aheads_ns.iter().all(|ns| (ns - 20 * SECOND_NS).abs() < SECOND_NS / 4),
            "nodes are {aheads_ns:?} ahead"
        );
        Ok(())
    });
}

#[test]
fn the_promises_hold_when_a_shortened_outage_meets_any_other_faults() {
    let outlasts_a_restart =
        |it: &Scenario| it.injected_faults.iter().all(|it| !matches!(it.fault, Fault::Lost | Fault::LostAndReplaced));
    for scenario in (0..).map(Scenario::drawn).filter(outlasts_a_restart).take(8) {
        survive_with(&Scenario { retention: Default::default(), ..scenario }, async |rig| {
            let rng = &rig.world.rng;
            sleep(rng.duration(SECOND..=16 * SECOND)).await;
            let (stop, outage) = ([Server::lose_power, Server::kill][rng.below(2)], rng.duration(SECOND..=2 * WARM));
            stop_all(rig, stop, outage, rng.duration(Duration::ZERO..=outage).as_nanos() as i64).await;
            Ok(())
        });
    }
}

#[test]
fn the_promises_hold_when_an_excursion_meets_any_other_faults() {
    let aways_ns =
        [YEAR_NS, -3600 * SECOND_NS, 20 * SECOND_NS, -20 * SECOND_NS, -50 * YEAR_NS, 2 * SECOND_NS, 3600 * SECOND_NS];
    let pinned = [400_033, 400_148, 400_208, 401_060, 401_109, 401_217].map(Scenario::pinned);
    for scenario in pinned.into_iter().chain((0..5).map(Scenario::drawn)) {
        let away_ns = aways_ns[scenario.seed as usize % aways_ns.len()];
        let scenario = Scenario { retention: Default::default(), ..scenario };
        survive_with(&scenario, async |rig| {
            for by_ns in [away_ns, -away_ns] {
                sleep(rig.world.rng.duration(SECOND..=16 * SECOND)).await;
                for server in &rig.cluster.servers {
                    server.jump_clock(by_ns);
                    sleep(rig.world.rng.duration(SECOND / 100..=SECOND)).await;
                }
            }
            Ok(())
        });
    }
}

#[test]
fn a_leap_of_the_clocks_is_not_counted_as_the_agents_lag() {
    let (mut lag_ms, mut leap_ms) = (0, 0);
    let script = async |rig: &Rig| {
        sleep(WARM).await;
        rig.fleet.uplink.set_cut(true);
        jump_all(rig, 20 * SECOND_NS);
        sleep(3 * SECOND).await;
        let agent = rig.cluster.any().status().await?.agents.remove(0);
        (lag_ms, leap_ms) = (agent.lag_ms - agent.leap_ms, agent.leap_ms);
        rig.fleet.uplink.set_cut(false);
        sleep(5 * SECOND).await;
        let agents = rig.cluster.any().status().await?.agents;
        ensure!(agents.iter().all(|agent| agent.leap_ms == 0), "the leap outlasts the lag: {agents:?}");
        Ok(())
    };
    prompt(49, &[]).run_with(script).unwrap();
    assert!(lag_ms < 10_000, "prompt agents seem late, by {lag_ms} ms");
    assert!(lag_ms >= 3000 && (19_000..21_000).contains(&leap_ms), "a cut of {lag_ms} ms, and a leap of {leap_ms}");
}

#[test]
fn a_gap_after_the_clocks_were_set_back_is_dated_by_the_nodes() {
    survive_with(&prompt(40, &[InjectedFault::at_worst(Fault::AgentCrash, 10 * SECOND, 5 * SECOND)]), async |rig| {
        sleep(5 * SECOND).await;
        jump_all(rig, -120 * SECOND_NS);
        sleep(25 * SECOND).await;
        let status = rig.cluster.any().status().await?;
        let gaps = Vec::from_iter(status.agents.iter().flat_map(|it| &it.gaps));
        let is_recent = |time_ns: i64| (0..25 * SECOND_NS).contains(&(status.now_ns - time_ns));
        ensure!(!gaps.is_empty() && gaps.iter().all(|it| is_recent(it.until_ns)), "{gaps:?} at {}", status.now_ns);
        Ok(())
    });
}
