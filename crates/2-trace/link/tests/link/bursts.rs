//! Requests that come in bursts, and so share a run queue.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::Rng;
use reqpath_link::{HostLinker, Library, Matcher, Options};
use reqpath_records::Kind;

use crate::process::{EPOCH_NS, Process, assert_at_least, ms};

const STAGES: [&[&str]; 4] = [&["cache"], &["stock", "price"], &["write"], &["write"]];

/// Two cores serve each poll from its end. Only the first call names its request. From second 2 on the parallel calls
/// leave in their other order.
fn bursts(seed: u64) -> Process {
    let (mut process, mut inputs) = (Process::new(seed), BinaryHeap::new());
    for _ in 0..160 {
        let mut at_ns = EPOCH_NS + process.rng.random_range(0..ms(8000.0));
        for _ in 0..20 {
            at_ns += process.about_ns(0.05);
            inputs.push(Reverse((at_ns, process.add(Kind::Server, "GET /page", at_ns, 0), 0)));
        }
    }
    let (mut free_ns, mut poll) = ([0; 2], Vec::new());
    while !(inputs.is_empty() && poll.is_empty()) {
        free_ns.sort_unstable();
        if let Some(&Reverse((first_ns, ..))) = inputs.peek().filter(|_| poll.is_empty()) {
            while inputs.peek().is_some_and(|input| input.0.0 <= first_ns.max(free_ns[0])) {
                poll.extend(inputs.pop());
            }
        }
        let Reverse((came_ns, request, stage)) = poll.pop().unwrap();
        let (mut now_ns, mut joined_ns) = (came_ns.max(free_ns[0]) + process.about_ns(0.2), 0);
        let mut methods = STAGES.get(stage).copied().unwrap_or_default().to_vec();
        if now_ns > EPOCH_NS + ms(2000.0) {
            methods.reverse();
        }
        for method in &methods {
            let (end_ns, id) = (now_ns + process.about_ns([0.3, 600.0, 3.0, 3.0][stage]), process.spans[request].id);
            process.add_call(request, method, now_ns, end_ns).shares = (stage == 0).then_some(id);
            (now_ns, joined_ns) = (now_ns + process.about_ns(0.06), joined_ns.max(end_ns));
        }
        match methods.is_empty() {
            true => process.spans[request].end_ns = Some(now_ns),
            false => inputs.push(Reverse((joined_ns, request, stage + 1))),
        }
        free_ns[0] = now_ns;
    }
    process
}

#[test]
fn the_flow_learns_a_slow_fan_out_in_bursts_though_its_order_changes() {
    for seed in 1..=3 {
        let (process, linker) = (bursts(seed), HostLinker::new("host".into(), Options { matcher: Matcher::Flow }));
        assert_at_least(process.link_with(linker, &Library::default()).percent_right_during(4.0..8.0), 90.0);
    }
}
