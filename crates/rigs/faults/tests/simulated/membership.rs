//! No single node keeps the others from serving, and a cluster that has grown stays one.

use anyhow::{Context, ensure};
use reqpath_faults::simulated::{Fault, InjectedFault, SECOND, Scenario, Traffic, eventually, measure_traffic};
use reqpath_faults::{Promise, Reader};
use reqpath_node::operator::Order;
use reqpath_platform::simulation::{DiskImage, SimNetwork};
use reqpath_records::status::NodeState;
use tokio::time::sleep;

use crate::{WARM, prompt, survive_with};

#[test]
fn the_others_serve_while_only_the_leaders_port_is_closed() {
    for (seed, nodes) in [(51, 3), (52, 5)] {
        survive_with(&Scenario { nodes, ..prompt(seed, &[]) }, async |rig| {
            sleep(WARM).await;
            let closed = rig.cluster.leader().context("no leader")?.host.address.clone();
            let others = Vec::from_iter(rig.cluster.servers.iter().filter(|it| it.host.address != closed));
            let close = move |network: &SimNetwork| network.close_port(&closed);
            let serve = async {
                sleep(10 * SECOND).await;
                for server in &others {
                    let status = server.status().await?;
                    let working = status.nodes.iter().filter(|node| node.state == NodeState::Working).count();
                    ensure!(working == nodes - 1, "{working} nodes work");
                }
                Ok(())
            };
            futures::join!(rig.cluster.harm_network(20 * SECOND, close), serve).1
        });
    }
}

/// Whatever only the emptied nodes had is lost, so only the first promise may break.
#[test]
fn founders_that_return_empty_after_growth_and_an_override_join_the_one_cluster() {
    let scenario = prompt(53, &[InjectedFault::at_worst(Fault::AddNode, 2 * SECOND, SECOND)]);
    let run = scenario.run_with(async |rig| {
        sleep(WARM).await;
        let founders = &rig.cluster.servers[..scenario.nodes];
        founders.iter().for_each(|server| server.lose_power());
        sleep(5 * SECOND).await;
        rig.cluster.order(Order::AbandonMissing).await?;
        sleep(5 * SECOND).await;
        for server in founders {
            server.host.disk.restore(DiskImage::default());
            server.release();
        }
        sleep(5 * SECOND).await;
        for server in &rig.cluster.servers {
            let members = server.catalog().context("a node is down")?.members().len();
            ensure!(members == rig.cluster.servers.len(), "{} has {members} members", server.host.address);
        }
        if eventually("a status", 60 * SECOND, async || rig.cluster.any().partial_status().await)
            .await?
            .storage
            .blobs_lost
            > 0
        {
            rig.cluster.order(Order::WriteOff).await?;
        }
        Ok(())
    });
    let (verdict, _) = run.unwrap();
    assert!(verdict.breaches.0.keys().all(|(promise, _)| *promise == Promise::Durable), "{verdict}");
}

/// Whatever only the missing nodes had is lost, so only the first promise may break.
#[test]
fn a_running_node_that_an_override_takes_for_dead_joins_again_by_itself() {
    let run = Scenario { nodes: 5, ..prompt(54, &[]) }.run_with(async |rig| {
        sleep(WARM).await;
        let [lost @ .., asked, unheard] = &rig.cluster.servers[..] else { unreachable!() };
        lost.iter().for_each(|server| server.lose_power());
        let (one, other) = (asked.host.address.clone(), unheard.host.address.clone());
        let cut = rig.cluster.harm_network(20 * SECOND, move |network| network.cut(&one, &other));
        let order = async {
            sleep(5 * SECOND).await;
            anyhow::Ok(asked.catalog().context("the node is down")?.abandon_missing().await?)
        };
        ensure!(futures::join!(cut, order).1?.len() == 4, "the node was heard");
        sleep(10 * SECOND).await;
        let states = Vec::from_iter(unheard.partial_status().await?.nodes.iter().map(|node| node.state));
        ensure!(states == [NodeState::Working; 2], "the nodes are {states:?}");
        if asked.partial_status().await?.storage.blobs_lost > 0 {
            rig.cluster.order(Order::WriteOff).await?;
        }
        Ok(())
    });
    let (verdict, _) = run.unwrap();
    assert!(verdict.breaches.0.keys().all(|(promise, _)| *promise == Promise::Durable), "{verdict}");
}

/// A node that gets a fixed share of a core is thus too slow to lead beyond some size.
#[test]
#[should_panic(expected = "the busiest node does more in a larger cluster")]
fn known_issue_no_nodes_work_at_the_start_grows_with_the_cluster() {
    let [few, many] = [5, 20].map(|nodes| {
        let mut most = 0;
        let count = |traffic: Traffic, _: Option<&str>| {
            most = traffic.values().map(|kinds| kinds.values().map(|it| it.calls).sum()).fold(0, u64::max);
            false
        };
        measure_traffic(nodes, 1, 3 * SECOND, count).unwrap();
        most
    });
    assert!(many < 2 * few, "the busiest node does more in a larger cluster: {many} calls against {few}");
}
