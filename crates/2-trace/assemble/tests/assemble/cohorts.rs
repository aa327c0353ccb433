//! What workers tell each other of their hosts.

use reqpath_records::{HostProgress, Linked, MILLISECOND_NS, Name, SECOND_NS};

use crate::cluster::{Cluster, Input};
use crate::scenes::{START_NS, call, hold_up, lone, outline, request, shipped};

/// Hosts with no spans, that ship for 30 s and are up to 5 s late.
fn bystanders(count: i64) -> Vec<Input> {
    let input = |tick: i64, number: i64| {
        let now_ns = START_NS + (500 * tick + number % 500) * MILLISECOND_NS;
        let (host, watermark_ns) = (Name::new(&format!("idle-{number}")), now_ns - number % 6 * SECOND_NS);
        (now_ns, Linked::with(HostProgress { linked_ns: watermark_ns, watermark_ns, ..HostProgress::new(host) }))
    };
    (0..60).flat_map(|tick| (0..count).map(move |number| input(tick, number))).collect()
}

fn start(mut inputs: Vec<Input>) -> Cluster {
    let mut cluster = Cluster::new(&[1, 1, 1], 0);
    inputs.sort_by_key(|input| input.0);
    cluster.start(inputs);
    cluster
}

#[test]
fn thirty_times_the_hosts_cost_hardly_more_messages() {
    let [few, many] = [100, 3000].map(|count| {
        let mut cluster = start(bystanders(count));
        cluster.run_until(START_NS + 10 * SECOND_NS);
        let before = cluster.message_bytes;
        cluster.run_until(START_NS + 25 * SECOND_NS);
        cluster.message_bytes - before
    });
    assert!(many < 3 * few, "{few} bytes, and then {many}");
}

#[test]
fn a_missing_side_waits_for_its_own_host_and_not_for_the_late_ones_of_that_worker() {
    let sides = |number: u32| call(number, 1, 2, 100 * i64::from(number), 100 * i64::from(number) + 5);
    let joined = (1..100).map(sides).flat_map(|[client, server]| [lone(client), request(server, &[])]);
    let mut cluster =
        start([shipped(joined.chain([lone(sides(100)[0])]).collect(), |_| true), bystanders(100)].concat());
    cluster.finish();
    let last = cluster.sealed.pop().unwrap();
    assert!(last.sealed_ns.unwrap() - last.root().last_ns() < 5 * SECOND_NS);
    assert_eq!(outline(&[last]), ["200 callee_missing:h2"]);
}

#[test]
fn a_host_that_falls_silent_is_not_carried_on_by_its_cohort() {
    for (until_s, expected) in [(14, &["2 3"][..]), (19, &["2 agent_silent:h2", "3 sealed_apart late"])] {
        let [client, server] = call(1, 1, 2, 10_100, 10_110);
        let mut inputs = shipped(vec![lone(client), request(server, &[])], |_| true);
        hold_up(&mut inputs, 2, 10..until_s);
        let mut cluster = start([inputs, bystanders(100)].concat());
        cluster.finish();
        assert_eq!(outline(&cluster.sealed), expected);
    }
}

#[test]
fn among_many_workers_progress_alone_goes_five_times_a_second_and_still_proves_a_side_missing() {
    const WORKERS: usize = 50;
    let mut inputs = [shipped(vec![lone(call(1, 1, 2, 20_000, 20_005)[0])], |_| true), bystanders(200)].concat();
    inputs.sort_by_key(|input| input.0);
    let mut cluster = Cluster::new(&[1; WORKERS], 0);
    cluster.start(inputs);
    cluster.run_until(START_NS + 10 * SECOND_NS);
    let before = cluster.messages;
    cluster.run_until(START_NS + 20 * SECOND_NS);
    assert!(cluster.messages - before <= 10 * 5 * WORKERS * (WORKERS - 1));
    cluster.run_until(START_NS + 29 * SECOND_NS);
    assert_eq!(outline(&cluster.sealed), ["2 callee_missing:h2"]);
}
