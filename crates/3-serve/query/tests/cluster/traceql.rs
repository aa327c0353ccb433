#[path = "../../../traceql/tests/drawn/mod.rs"]
mod drawn;
#[allow(dead_code)]
#[path = "../../../store/src/tests/traffic.rs"]
mod traffic;

use std::cmp::Reverse;

use drawn::Drawn;
use reqpath_records::SECOND_NS;
use reqpath_traceql::{Steps, parse};
use traffic::Traffic;

use super::*;

async fn ask(cluster: &Cluster, node: usize, drawn: &Drawn, steps: Steps) -> (SearchAnswer, Measured) {
    let query = parse(&drawn.metric, &[]).unwrap().query;
    let filter = Filter { query: Some(query.spans.clone()), ..Filter::default() };
    let ask = move |node: Arc<rig::Node>| async move {
        let found = node.traces.search(&Search { filter, limit: 50, after: None }).await;
        (found.unwrap(), node.traces.measure(&query, steps).await.unwrap())
    };
    cluster.on(node, ask).await.unwrap()
}

#[test]
fn drawn_queries_agree_with_the_export_on_every_node_and_with_one_down() {
    run(1, |world| async move {
        let (mut cluster, mut traffic) = (Cluster::start(world, Retention::default()).await, Traffic::new(1));
        // So that they are not merged, and each node has its own to read.
        cluster.padding_bytes = 300 << 10;
        let now_ns = cluster.world.now_ns();
        let steps = Steps { from_ns: now_ns - 9 * SECOND_NS, until_ns: now_ns, step_ns: 2 * SECOND_NS };
        for commit in 0..4 * NODES {
            let mut traces = Vec::from_iter((0..15).map(|_| traffic.trace(now_ns)));
            traces.iter_mut().for_each(drawn::vary);
            assert!(cluster.commit(commit % NODES, &traces).await);
        }
        sleep(SECOND).await;
        let mut follower = Follower::default();
        follower.catch_up(&cluster, 0).await;
        let mut traces = Vec::from_iter(follower.seen.into_values());
        traces.sort_by_key(|trace| Reverse((trace.root().start_ns, trace.id)));
        assert_eq!(traces.len(), 300);
        let leader = cluster.nodes[0].catalog.leader();
        let victim = cluster.nodes.iter().position(|node| Some(node.catalog.id()) != leader).unwrap();
        for turn in 0..120 {
            if turn == 60 {
                cluster.hosts[victim].lose_power();
            }
            let (drawn, node) = (Drawn::new(&mut traffic.random), (victim + 1 + turn % (NODES - 1)) % NODES);
            let (found, measured) = ask(&cluster, node, &drawn, steps).await;
            assert_eq!((found.partial, measured.partial, measured.one_in), (None, None, 1));
            let expected = traces.iter().filter(|trace| !(drawn.picks)(trace).is_empty()).take(50);
            assert!(found.traces.iter().map(|it| it.id).eq(expected.map(|it| it.id)), "{}", drawn.search);
            let metric = parse(&drawn.metric, &[]).unwrap().query.metric.unwrap();
            drawn.check_series(&traces, steps, &measured.tallies.into_series(&metric, steps, 1, usize::MAX).0);
        }
    });
}
