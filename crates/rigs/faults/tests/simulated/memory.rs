//! Nodes whose memory is used up, whatever they hold back.

use std::collections::BTreeMap;
use std::ops::Range;

use reqpath_faults::History;
use reqpath_faults::simulated::{Fault, InjectedFault, Limits, SECOND, Scenario};
use reqpath_platform::Memory;
use reqpath_records::{Kind, SECOND_NS, Trace};
use reqpath_sim::{Window, Workload};
use tokio::time::sleep;

use crate::overload::crowded;
use crate::{WARM, prompt, survive_with};

/// Every node uses this share of its limit for 15 s. Gives the time of that, and what was read.
fn survive_shortage(scenario: Scenario, percent: u64, after_outage: bool) -> (Range<i64>, History) {
    let mut period_ns = 0..0;
    let (_, history) = survive_with(&Scenario { is_judged_exactly: true, ..scenario }, async |rig| {
        sleep(WARM).await;
        if after_outage {
            rig.fleet.uplink.set_cut(true);
            sleep(20 * SECOND).await;
            rig.fleet.uplink.set_cut(false);
        }
        let set = |memory| rig.cluster.servers.iter().for_each(|server| server.set_memory(memory));
        set(Memory { used_bytes: percent << 30, limit_bytes: 100 << 30 });
        period_ns.start = rig.history.now_ns();
        sleep(15 * SECOND).await;
        period_ns.end = rig.history.now_ns();
        set(Memory::UNLIMITED);
        Ok(())
    });
    (period_ns, history)
}

/// When the traces were sealed whose requests were split.
fn splits_ns(history: &History) -> Vec<i64> {
    let is_split = |trace: &Trace| trace.reasons.iter().any(|it| it.code.as_str() == "parent_open");
    history.traces().into_iter().filter(is_split).filter_map(|trace| trace.sealed_ns).collect()
}

fn busy(seconds: f64) -> Scenario {
    let mut scenario = Scenario { nodes: 3, ..crowded(Limits::default()) };
    (scenario.options.seconds, scenario.options.scale) = (Some(seconds), 1.0);
    scenario
}

#[test]
fn a_backlog_that_does_not_fit_is_split_and_marked_until_there_is_room() {
    let (period_ns, history) = survive_shortage(busy(60.0), 85, true);
    let splits_ns = splits_ns(&history);
    assert!(splits_ns.len() > 50, "{}", splits_ns.len());
    assert!(splits_ns.iter().all(|ns| period_ns.contains(ns)));
}

#[test]
fn long_requests_are_split_honestly_too() {
    let mut scenario = prompt(71, &[]);
    scenario.set_many_long_requests();
    scenario.options.seconds = Some(50.0);
    assert!(!splits_ns(&survive_shortage(scenario, 85, true).1).is_empty());
}

#[test]
fn traffic_that_is_in_time_is_not_split() {
    assert!(splits_ns(&survive_shortage(busy(35.0), 85, false).1).is_empty());
}

#[test]
fn nodes_at_their_limit_link_nothing_and_go_on_once_there_is_room() {
    let (period_ns, history) = survive_shortage(busy(35.0), 95, false);
    let is_new = |trace: &Trace| trace.root().start_ns > period_ns.start + SECOND_NS;
    let sealed_ns = Vec::from_iter(history.traces().into_iter().filter(is_new).filter_map(|trace| trace.sealed_ns));
    assert!(sealed_ns.len() > 100 && sealed_ns.iter().all(|&ns| ns > period_ns.end));
}

/// A third of a node's memory is fixed, and the rest holds spans. The burst's whole traces would need several times that.
/// Gives the most that any node used in percent of its limit, and when the burst ended.
fn survive_dense_backlog(seed: u64, injected_faults: Vec<InjectedFault>) -> (u64, i64, History) {
    const LIMIT_SPANS: u64 = 6_000;
    const SPAN_BYTES: u64 = 512;
    let mut scenario = Scenario { seed, injected_faults, is_judged_exactly: true, ..busy(45.0) };
    let lossless =
        Vec::from_iter(scenario.workload.text().lines().filter(|line| !line.starts_with("loss =")).map(String::from));
    scenario.workload = Workload::parse(&lossless.join("\n"), "test".as_ref()).unwrap();
    let options = &mut scenario.options;
    (options.load, options.load_during) = (12.0, Some(Window { from_s: 15.0, until_s: 21.0 }));
    let (mut most, mut began_ns) = (0, 0);
    let (_, history) = survive_with(&scenario, async |rig| {
        began_ns = rig.history.now_ns();
        for _ in 0..2000 {
            sleep(SECOND / 25).await;
            for server in &rig.cluster.servers {
                let spans = LIMIT_SPANS / 3 + server.held_spans() + server.sealing_spans() + server.stubs() / 2;
                most = most.max(100 * spans / LIMIT_SPANS);
                server.set_memory(Memory { used_bytes: spans * SPAN_BYTES, limit_bytes: LIMIT_SPANS * SPAN_BYTES });
            }
        }
        let (_, waiting) = rig.history.progress();
        anyhow::ensure!(waiting == 0, "{waiting} spans still wait");
        Ok(())
    });
    (most, began_ns + 21 * SECOND_NS, history)
}

/// Being late marks every trace of a backlog, so the judge cannot tell whether those that say no more are whole.
/// Returns how many calls have their sides in two traces.
fn check_split_calls(traces: &[Trace]) -> usize {
    let mut sides = BTreeMap::<_, Vec<(Kind, &Trace)>>::new();
    for trace in traces {
        let denies = |code: &str| ["caller_missing", "callee_missing", "agent_late", "agent_silent"].contains(&code);
        assert!(!trace.reasons.iter().any(|it| denies(it.code.as_str())), "{:?}", trace.reasons);
        for span in trace.spans.iter().map(|placed| &placed.span).filter(|span| !span.went_unanswered()) {
            sides.entry(span.seq).or_default().push((span.kind, trace));
        }
    }
    let is_marked = |trace: &Trace| trace.reasons.iter().any(|it| it.code.as_str() != "late");
    let is_split =
        |sides: &&Vec<(Kind, &Trace)>| matches!(sides[..], [one, other] if one.0 != other.0 && one.1.id != other.1.id);
    let check = |sides: &&Vec<(Kind, &Trace)>| {
        let names_its_call = sides.iter().any(|&(kind, trace)| kind == Kind::Server && trace.caused_by.is_some());
        assert!(names_its_call || sides.iter().all(|it| is_marked(it.1)), "{sides:?}");
    };
    sides.values().filter(is_split).inspect(check).count()
}

#[test]
fn a_backlog_whose_seconds_do_not_fit_drains_inside_the_limit_and_later_traces_are_whole() {
    let (most, burst_end_ns, history) = survive_dense_backlog(1, Vec::new());
    let traces = history.traces();
    assert!(most < 100 && check_split_calls(&traces) > 1000, "{most}%");
    let later = Vec::from_iter(traces.into_iter().filter(|it| it.root().start_ns > burst_end_ns + 10 * SECOND_NS));
    assert!(later.len() > 1000 && check_split_calls(&later) * 100 < later.len());
}

#[test]
fn a_next_worker_denies_no_call_that_a_lost_one_forgot_for_want_of_memory() {
    let injected_faults = vec![InjectedFault::at_worst(Fault::Lost, 32 * SECOND, 3 * SECOND)];
    let (most, _, history) = survive_dense_backlog(2, injected_faults);
    assert!(most < 100 && check_split_calls(&history.traces()) > 1000, "{most}%");
}

/// The allocator may keep what was freed.
#[test]
fn nodes_that_stay_at_their_limit_go_on_after_half_a_minute() {
    survive_with(&Scenario { is_judged_exactly: true, ..busy(25.0) }, async |rig| {
        sleep(WARM).await;
        let full = Memory { used_bytes: 95 << 30, limit_bytes: 100 << 30 };
        rig.cluster.servers.iter().for_each(|server| server.set_memory(full));
        Ok(())
    });
}
