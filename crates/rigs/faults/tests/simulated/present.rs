//! The present goes ahead of a backlog, which drains whole behind it.

use std::ops::Range;
use std::time::Duration;

use reqpath_faults::History;
use reqpath_faults::simulated::{Fault, InjectedFault, Rig, SECOND, Server};
use reqpath_records::{Name, SECOND_NS, ServedByService, Trace};
use reqpath_sim::Workload;
use tokio::time::sleep;

use crate::{WARM, lasting, list, survive_with};

const AWAY: Duration = Duration::from_secs(150);

fn has_any(trace: &Trace, codes: &[&str]) -> bool {
    trace.reasons.iter().any(|reason| codes.contains(&reason.code.as_str()))
}

/// Of the traces that began in these seconds after that time: those with one of the reasons, and how many there are.
pub fn marked(history: &History, after_ns: i64, seconds: Range<i64>, codes: &[&str]) -> (Vec<Trace>, usize) {
    let mut traces = history.traces();
    traces.retain(|trace| seconds.contains(&(trace.root().start_ns - after_ns).div_euclid(SECOND_NS)));
    let all = traces.len();
    traces.retain(|trace| has_any(trace, codes));
    (traces, all)
}

/// Returns the history, and when the fault ended.
fn come_back(seed: u64, set_away: fn(&Rig, bool), then: impl AsyncFnOnce(&Rig) + Send) -> (History, i64) {
    let mut back_ns = 0;
    let (_, history) = survive_with(&lasting(WARM + AWAY + 50 * SECOND, seed), async |rig: &Rig| {
        sleep(WARM).await;
        set_away(rig, true);
        sleep(AWAY).await;
        set_away(rig, false);
        back_ns = rig.history.now_ns();
        then(rig).await;
        Ok(())
    });
    let drained = history.statuses().into_iter().rfind(|status| status.present_since_ns.is_some());
    println!("the backlog took {} s", (drained.expect("no live window was opened").now_ns - back_ns) / SECOND_NS);
    (history, back_ns)
}

fn assert_in_time((history, back_ns): &(History, i64), from_s: i64) {
    let (late, all) = marked(history, *back_ns, from_s..45, &["late"]);
    assert!(all > 600 && late.len() * 100 < all, "{} of {all} were late: {}", late.len(), list(&late, *back_ns));
}

fn assert_whole((history, back_ns): &(History, i64), from_s: i64) {
    let codes =
        ["agent_late", "agent_silent", "out_of_reach", "queued", "sealed_apart", "caller_apart", "matcher_failed"];
    let (pieces, _) = marked(history, *back_ns, from_s..45, &codes);
    assert!(pieces.is_empty(), "{} traces are in pieces: {}", pieces.len(), list(&pieces, *back_ns));
}

fn cut_all(rig: &Rig, is_cut: bool) {
    rig.fleet.uplink.set_cut(is_cut);
}

#[test]
fn after_a_cut_of_all_agents() {
    let run = come_back(91, cut_all, async |_| ());
    assert_in_time(&run, 3);
    assert_whole(&run, -149);
}

/// The nodes take seconds to elect a leader, and the agents to find it.
#[test]
fn after_an_outage_of_all_nodes() {
    let stop =
        |rig: &Rig, stops| rig.cluster.servers.iter().for_each(if stops { Server::kill } else { Server::release });
    let run = come_back(92, stop, async |_| ());
    assert_in_time(&run, 6);
    assert_whole(&run, -160);
}

#[test]
fn after_a_cut_of_half_of_the_agents() {
    let cut = |rig: &Rig, is_cut| {
        let hosts = rig.fleet.agents.iter().step_by(2).map(|(host, _)| Name::new(&host.address));
        hosts.for_each(|host| rig.fleet.uplink.set_host_cut(host, is_cut));
    };
    let run = come_back(93, cut, async |_| ());
    assert_in_time(&run, 4);
    assert_whole(&run, 3);
}

#[test]
fn while_a_node_is_lost_in_the_drain() {
    let run = come_back(94, cut_all, async |rig| {
        sleep(8 * SECOND).await;
        rig.cluster.servers[1].kill();
        sleep(10 * SECOND).await;
        rig.cluster.servers[1].release();
    });
    let (late, all) = marked(&run.0, run.1, 3..45, &["late"]);
    assert!(late.len() * 20 < all, "{} of {all} were late: {}", late.len(), list(&late, run.1));
    assert_whole(&run, -149);
    assert_eq!(crate::lag::most_unannounced(&run.0, run.1 - 150 * SECOND_NS), 0);
}

#[test]
fn requests_are_counted_once_whatever_is_sent_again_or_handed_over() {
    let (mut scenario, mut counted) = (lasting(20 * SECOND, 95), ServedByService::default());
    scenario.injected_faults =
        [Fault::Resends, Fault::AddNode].map(|it| InjectedFault::at_worst(it, 5 * SECOND, 10 * SECOND)).into();
    let (_, history) = survive_with(&scenario, async |rig: &Rig| {
        sleep(40 * SECOND).await;
        rig.cluster.servers.iter().for_each(|server| counted.add(&server.served()));
        Ok(())
    });
    let mut in_traces = ServedByService::default();
    history.traces().iter().flat_map(|trace| &trace.spans).for_each(|placed| in_traces.count(&placed.span));
    assert!(counted == in_traces && counted.0[&Name::new("billing")].failed > 0, "{counted:?} {in_traces:?}");
}

#[test]
fn every_status_in_an_overload_tells_of_it_and_the_present_is_in_time_after_it() {
    let mut began_ns = 0;
    let (_, history) = survive_with(&lasting(WARM + 90 * SECOND, 96), async |rig: &Rig| {
        sleep(WARM).await;
        began_ns = rig.history.now_ns();
        rig.starve_processors(Some(0.5), 67 * SECOND).await;
        Ok(())
    });
    let late_percent = |from_s| {
        let (late, all) = marked(&history, began_ns, from_s..from_s + 10, &["late"]);
        100 * late.len() / all
    };
    let percents = Vec::from_iter((0..90).step_by(10).map(late_percent));
    println!("late in each 10 s: {percents:?}%");
    assert!(history.statuses().iter().any(|status| status.backlog_ms > 20_000), "it was no overload");
    assert_eq!(percents[8], 0, "traces are late 10 s after it");
    assert_eq!(crate::lag::most_unannounced(&history, began_ns), 0);
}

/// The live pipeline tells the backlog one of its incomplete traces' spans. On slow disks a live window ends with some
/// uncommitted.
#[test]
fn a_trace_that_a_live_windows_end_fences_off_is_not_taken_for_sealed() {
    for seed in [97, 100] {
        let mut scenario = lasting(WARM + 60 * SECOND, seed);
        let text = scenario.workload.text().replace("every_s = 200", "every_s = 2");
        let text = text.replace("users_per_s = 18", "users_per_s = 50");
        scenario.workload = Workload::parse(&text, "test".as_ref()).unwrap();
        let (_, history) = survive_with(&scenario, async |rig: &Rig| {
            sleep(WARM).await;
            rig.inflict_on(rig.cluster.any(), Fault::Overload, 40 * SECOND).await
        });
        assert!(history.statuses().iter().any(|status| status.present_since_ns.is_some()), "no live window was opened");
        let is_found = |code| history.traces().iter().any(|trace| has_any(trace, &[code]));
        assert_eq!(["agent_dropped", "sealed_apart"].map(is_found), [true, false]);
    }
}
