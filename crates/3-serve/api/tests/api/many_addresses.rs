//! Addresses, pods and ports without end give no more places to judge, and the culprit is named all the same.

use reqpath_records::{Endpoint, Kind, SECOND_NS, Trace};
use reqpath_store::{MemoryTraces, Rollup, RollupQuery, Traces};

use crate::blame::{ONSET, cart, outline, web};
use crate::scene::{Hop, hop, play};
use crate::support::{Cluster, NOW_NS, Server, client};

fn address(number: i64) -> Endpoint {
    format!("100.64.{}.{}:443", number / 256, number % 256).parse().unwrap()
}

/// Two requests in each tick make one call each, to the address of this number.
fn calls(root: impl Fn(i64, i64) -> Hop, to: impl Fn(i64, i64) -> Endpoint, has_agent: bool) -> Vec<Trace> {
    let mut traces = play(880..1000, |tick| [0, 1].map(|copy| root(tick, copy)));
    for (number, trace) in (0..).zip(&mut traces) {
        let peer = to(8_800 + number / 2, number % 2);
        (trace.spans[1].span.peer, trace.spans[1].unobserved_beyond) = (peer, !has_agent);
        trace.spans.iter_mut().skip(2).for_each(|served| served.span.local = peer);
    }
    traces
}

/// In commits that are too small to leave an address out. With the verdict.
async fn summed(traces: &[Trace], is_repeated: bool) -> (Rollup, String) {
    let store = std::sync::Arc::new(MemoryTraces::new([]));
    traces.chunks(20).for_each(|commit| store.add(commit));
    let (from_ns, until_ns, step_ns) = (NOW_NS - 120 * SECOND_NS, NOW_NS, 10 * SECOND_NS);
    let (operations, without_entries) = (true, true);
    let query =
        RollupQuery { from_ns, until_ns, step_ns, operations, without_entries, is_repeated, ..RollupQuery::default() };
    let rollup = store.rollup(&query).await.unwrap();
    let calls = rollup.sheet.sites.iter().filter(|(site, _)| site.kind == Kind::Client).flat_map(|(_, steps)| steps);
    assert_eq!(calls.map(|it| it.spans).sum::<f64>(), traces.len() as f64, "calls were lost");
    let server = Server::of(reqpath_api::router(store, std::sync::Arc::new(Cluster::default()))).await;
    (rollup, outline(&client(&[&server.url]).overview(&Default::default()).await.unwrap().finding))
}

#[tokio::test]
async fn among_endless_peers_the_one_that_fails_keeps_its_address() {
    let is_customer = |tick: i64, copy| tick % 5 == 0 && copy == 0;
    let post = |tick, copy| {
        let fails = tick >= ONSET && is_customer(tick, copy);
        web([hop("outside", "POST /hooks", 5).without_callee().failing_if(fails)]).failing_if(fails)
    };
    let traces = calls(post, |tick, copy| address(if is_customer(tick, copy) { 0 } else { 2 * tick + copy }), false);
    for is_repeated in [false, true] {
        let (rollup, verdict) = summed(&traces, is_repeated).await;
        assert!(rollup.sheet.sites.len() <= 258, "{} sites", rollup.sheet.sites.len());
        assert_eq!(verdict, "100.64.0.0:443 errors");
    }
}

#[tokio::test]
async fn calls_that_time_out_at_hundreds_of_pods_are_their_services() {
    let ask = |tick, _| match tick >= ONSET {
        true => web([cart(500).timed_out()]).failing_if(true),
        false => web([cart(5)]),
    };
    let (rollup, verdict) = summed(&calls(ask, |tick, copy| address((2 * tick + copy) % 400), true), false).await;
    assert!(rollup.sheet.sites.len() <= 20, "{} sites", rollup.sheet.sites.len());
    assert_eq!(verdict, "cart hangs");
}

#[tokio::test]
async fn a_service_that_listens_on_a_new_port_for_each_call_keeps_its_busiest() {
    let port = |tick: i64, copy: i64| Endpoint { port: if copy == 0 { 21 } else { tick as u16 }, ..address(1) };
    let listeners = summed(&calls(|_, _| web([cart(5)]), port, true), false).await.0.sheet.listeners;
    assert!(listeners.len() <= 65, "{} listeners", listeners.len());
    assert!(listeners.iter().any(|(it, _)| it.address.port == 21));
}
