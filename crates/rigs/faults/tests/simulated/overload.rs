//! Nodes whose links and processors have limits. Run with `--nocapture` to see each run's course.
//!
//! Six nodes take 6,700 spans a second from 60 hosts. Unhindered, each receives 790 kB a second, and does 660,000 units of work.

use std::time::Duration;

use reqpath_faults::Verdict;
use reqpath_faults::simulated::{Fault, InjectedFault, Limits, Rig, SECOND, Scenario, Server};
use reqpath_platform::Memory;
use reqpath_records::{FINAL_WITHIN_NS, MILLISECOND_NS, SECOND_NS, Trace};
use reqpath_sim::{Options, Window, Workload};
use tokio::time::sleep;

use crate::{prompt, survive, survive_with};

const USUAL_SPANS_PER_S: u64 = 6700;
const ROW: Duration = Duration::from_secs(10);
/// More than can be waiting for their deadlines, or for requests that are still open.
const BACKLOG_SPANS_MIN: u64 = 5 * USUAL_SPANS_PER_S;

pub fn crowded(limits: Limits) -> Scenario {
    let calm = Scenario::calm(1);
    let text = calm.workload.text().replace("users_per_s = 18", "users_per_s = 150").replace("waits = 8", "waits = 1");
    let options = Options { scale: 6.0, seconds: Some(60.0), prompt_agents: true, ..calm.options.clone() };
    Scenario { nodes: 6, limits, workload: Workload::parse(&text, "test".as_ref()).unwrap(), options, ..calm }
}

fn with_burst(load: f64, scenario: Scenario) -> Scenario {
    let load_during = Some(Window { from_s: 20.0, until_s: 40.0 });
    Scenario { options: Options { load, load_during, ..scenario.options.clone() }, ..scenario }
}

/// The backlog must drain, and while there is one, traces must be sealed at no less than half the usual rate.
fn keeps_working(scenario: &Scenario) -> Verdict {
    let mut rows = Vec::new();
    let (verdict, _) = survive_with(scenario, async |rig| {
        rows = course(rig, (scenario.options.seconds.unwrap() / ROW.as_secs_f64()) as u32 + 5).await;
        Ok(())
    });
    for pair in rows.windows(2).filter(|pair| pair.iter().all(|row| row.waiting > BACKLOG_SPANS_MIN)) {
        let sealed_per_s = (pair[1].sealed - pair[0].sealed) / ROW.as_secs();
        assert!(sealed_per_s >= USUAL_SPANS_PER_S / 2, "{sealed_per_s} spans a second were sealed: {pair:?}");
    }
    verdict
}

/// In spans.
#[derive(Debug)]
struct Row {
    sealed: u64,
    waiting: u64,
}

async fn course(rig: &Rig, count: u32) -> Vec<Row> {
    let (servers, mut rows, mut before) = (&rig.cluster.servers, Vec::new(), [0; 2]);
    println!("second  received kB/s  work, 1000s/s   term    sealed   waiting");
    for number in 1..=count {
        sleep(ROW).await;
        let usages = || servers.iter().map(|server| server.host.capacity.usage());
        let totals: [u64; 2] = [usages().map(|it| it.received).sum(), usages().map(|it| it.processed).sum()];
        let [received, processed] =
            [0, 1].map(|at| (totals[at] - before[at]) / (servers.len() as u64 * ROW.as_secs() * 1000));
        let term = servers.iter().filter_map(|server| server.catalog()).map(|it| it.term()).max().unwrap_or(0);
        let (sealed, waiting) = rig.history.progress();
        println!("{:6} {received:14} {processed:15} {term:5} {sealed:9} {waiting:9}", (number * ROW).as_secs());
        rows.push(Row { sealed, waiting });
        before = totals;
    }
    rows
}

#[test]
fn limits_with_room_to_spare_cost_nothing() {
    let mut scenario = crowded(Limits { bandwidth: Some(2.4e6), processor: Some(2e6) });
    scenario.options.seconds = Some(20.0);
    assert!(keeps_working(&scenario).prompt_complete.percent() >= 99.0);
}

#[test]
fn a_burst_that_fills_the_links_leaves_a_backlog_that_drains() {
    keeps_working(&with_burst(4.0, crowded(Limits { bandwidth: Some(1e6), processor: None })));
}

#[test]
fn a_burst_that_fills_the_processors_leaves_a_backlog_that_drains() {
    keeps_working(&with_burst(3.0, crowded(Limits { bandwidth: None, processor: Some(0.8e6) })));
}

#[test]
fn a_third_of_every_ten_seconds_is_in_time_while_only_half_can_be_linked() {
    let (mut scenario, mut began_ns) = (Scenario { nodes: 3, ..crowded(Limits::default()) }, 0);
    (scenario.options.prompt_agents, scenario.options.seconds) = (false, Some(70.0));
    let (verdict, history) = survive_with(&scenario, async |rig| {
        began_ns = rig.history.now_ns();
        sleep(10 * SECOND).await;
        rig.starve_linkers(0.5, 42 * SECOND).await;
        Ok(())
    });
    let traces = history.traces();
    let percent_in_time = |from_s: i64, seconds: i64| {
        let is_within =
            |it: &&Trace| (0..seconds * SECOND_NS).contains(&(it.root().start_ns - began_ns - from_s * SECOND_NS));
        100 * traces.iter().filter(is_within).filter(|it| it.is_complete()).count()
            / traces.iter().filter(is_within).count()
    };
    let percents = Vec::from_iter((10..55).map(|from_s| percent_in_time(from_s, 10)));
    assert!(percents.iter().all(|&percent| percent >= 34) && percent_in_time(55, 15) >= 97, "{percents:?}");
    assert!(!verdict.prompt_misses.contains_key("sealed_apart"));
}

#[test]
#[should_panic(expected = "neither final nor marked")]
fn known_issue_a_trace_is_final_or_marked_in_time_in_an_overload() {
    let (_, history) = survive(&prompt(2, &[InjectedFault::at_worst(Fault::Overload, 10 * SECOND, 25 * SECOND)]));
    let waits_ns = history.traces().into_iter().map(|trace| trace.sealed_ns.unwrap() - trace.root().last_ns());
    assert!(waits_ns.max() <= Some(FINAL_WITHIN_NS), "some trace was neither final nor marked");
}

#[test]
fn every_status_owns_up_to_the_traces_that_an_overload_has_deferred() {
    let (_, history) = survive(&prompt(2, &[InjectedFault::at_worst(Fault::Overload, 10 * SECOND, 25 * SECOND)]));
    let times_ns = |trace: Trace| (trace.root().last_ns(), trace.sealed_ns.unwrap());
    let mut deferred = Vec::from_iter(history.traces().into_iter().map(times_ns));
    deferred.retain(|(ended_ns, sealed_ns)| sealed_ns - ended_ns > FINAL_WITHIN_NS);
    let mut owned_up = 0;
    for status in history.statuses() {
        let lag_ms = status.agents.iter().map(|agent| agent.lag_ms).fold(status.backlog_ms, u64::max);
        for (ended_ns, _) in
            deferred.iter().filter(|it| (it.0 + FINAL_WITHIN_NS..it.1 - SECOND_NS).contains(&status.now_ns))
        {
            // A trace may wait for its deadline after all its batches are linked.
            let whole_until_ns = status.now_ns - lag_ms as i64 * MILLISECOND_NS - FINAL_WITHIN_NS;
            assert!(
                lag_ms > 3000 && *ended_ns > whole_until_ns,
                "{ended_ns} is unsealed at {}, {lag_ms}",
                status.now_ns
            );
            owned_up += 1;
        }
    }
    assert!(owned_up > 100, "the overload deferred nothing");
}

#[test]
fn a_leader_lost_while_links_are_half_full_costs_little() {
    let injected_faults = vec![InjectedFault::at_worst(Fault::Lost, 25 * SECOND, SECOND)];
    let scenario = Scenario { injected_faults, ..crowded(Limits { bandwidth: Some(1.2e6), processor: None }) };
    assert!(keeps_working(&scenario).prompt_complete.percent() >= 99.0);
}

#[test]
fn catching_up_after_an_outage_holds_few_seconds_of_traffic_in_memory() {
    let (mut scenario, mut most) = (Scenario { nodes: 3, ..crowded(Limits::default()) }, 0);
    scenario.options.seconds = Some(75.0);
    survive_with(&scenario, async |rig| {
        let servers = &rig.cluster.servers;
        sleep(15 * SECOND).await;
        servers.iter().for_each(Server::kill);
        sleep(60 * SECOND).await;
        servers.iter().for_each(Server::release);
        servers[0].slow_compute(SECOND / 10);
        for _ in 0..1000 {
            sleep(SECOND / 25).await;
            most = most.max(servers.iter().map(|server| server.held_spans() + server.sealing_spans()).sum());
        }
        Ok(())
    });
    assert!(most < 10 * USUAL_SPANS_PER_S, "{most} spans were held");
}

/// A third of a node's memory is fixed, and the rest holds spans. Gives the most that any node used, in percent of its limit.
fn peak_percent_of_memory(is_told: bool) -> u64 {
    const LIMIT_SPANS: u64 = 18_000;
    let limits = Limits { bandwidth: None, processor: Some(1.6e6) };
    let (scenario, mut most) = (with_burst(3.0, Scenario { nodes: 3, ..crowded(limits) }), 0);
    survive_with(&scenario, async |rig| {
        for _ in 0..2500 {
            sleep(SECOND / 25).await;
            for server in &rig.cluster.servers {
                let spans = LIMIT_SPANS / 3 + server.held_spans() + server.sealing_spans();
                most = most.max(100 * spans / LIMIT_SPANS);
                is_told.then(|| server.set_memory(Memory { used_bytes: spans << 10, limit_bytes: LIMIT_SPANS << 10 }));
            }
        }
        Ok(())
    });
    most
}

#[test]
fn an_overload_and_its_backlog_stay_inside_a_limit_of_memory() {
    let [unlimited, limited] = [false, true].map(peak_percent_of_memory);
    println!("{unlimited}% and {limited}%");
    assert!(unlimited > 125 && limited < 100);
}

/// No node is set aside while all have a backlog, and with its full share this one keeps them all from working theirs off.
#[test]
#[should_panic(expected = "are still late")]
fn known_issue_requests_are_in_time_soon_after_a_processor_is_stolen_in_a_backlog() {
    let (scenario, mut began_ns) = (crowded(Limits { bandwidth: None, processor: Some(1.1e6) }), 0);
    let (_, history) = survive_with(&scenario, async |rig| {
        began_ns = rig.history.now_ns();
        sleep(5 * SECOND).await;
        rig.fleet.uplink.set_cut(true);
        sleep(8 * SECOND).await;
        rig.fleet.uplink.set_cut(false);
        rig.cluster.servers[4].host.capacity.limit_processor(Some(0.44e6));
        rig.cluster.servers[4].report_steal(0.6);
        Ok(())
    });
    let (late, all) = crate::present::marked(&history, began_ns, 30..60, &["late"]);
    assert!(late.len() * 100 <= all, "{} of {all} are still late", late.len());
}
