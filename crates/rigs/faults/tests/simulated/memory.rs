//! Nodes whose memory is used up, whatever they hold back.

use std::ops::Range;

use reqpath_faults::History;
use reqpath_faults::simulated::{Limits, SECOND, Scenario};
use reqpath_platform::Memory;
use reqpath_records::{SECOND_NS, Trace};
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
