//! Two sites of two nodes each, and a witness in a third.

use anyhow::Result;
use reqpath_faults::Reader;
use reqpath_faults::simulated::{Rig, SECOND, Scenario, Server};
use reqpath_records::status::NodeState;
use reqpath_store::Filter;
use tokio::time::sleep;

use crate::{WARM, lasting, survive_with};

fn two_sites(seed: u64) -> Scenario {
    Scenario { nodes: 5, zones: Some(2), has_witness: true, ..lasting(WARM + 25 * SECOND, seed) }
}

fn site(rig: &Rig, number: usize) -> &[Server] {
    rig.cluster.servers[..5].chunks(2).nth(number).unwrap()
}

/// For 20 s.
async fn cut(rig: &Rig, one: usize, others: &[usize]) {
    let addresses = |number| Vec::from_iter(site(rig, number).iter().map(|server| server.host.address.clone()));
    let (near, far) = (addresses(one), Vec::from_iter(others.iter().copied().flat_map(addresses)));
    let cut = move |network: &reqpath_platform::simulation::SimNetwork| {
        near.iter().for_each(|near| far.iter().for_each(|far| network.cut(near, far)));
    };
    rig.cluster.harm_network(20 * SECOND, cut).await;
}

#[test]
fn either_site_can_be_lost_and_the_witness_holds_nothing() {
    for lost in 0..3 {
        let (verdict, history) = survive_with(&two_sites(40 + lost as u64), async |rig| {
            sleep(WARM).await;
            site(rig, lost).iter().for_each(Server::lose_power);
            Ok(())
        });
        assert!(verdict.longest_acknowledgement <= 3 * SECOND && verdict.prompt_complete.percent() >= 99.0);
        let statuses = history.statuses();
        assert!(statuses.iter().all(|status| status.storage.blobs_unreachable == 0));
        let witnesses = Vec::from_iter(statuses.iter().flat_map(|status| &status.nodes).filter(|node| node.witness));
        assert!(witnesses.iter().all(|node| (node.hosts, node.blob_bytes) == (0, 0)));
        let last = witnesses.last().unwrap();
        assert!(lost == 2 || last.voter && !last.leader && last.state == NodeState::Working, "{last:?}");
    }
}

#[test]
fn of_two_sites_that_reach_only_the_witness_one_goes_on_and_the_other_is_not_ready() {
    let mut are_ready = Vec::new();
    let (verdict, _) = survive_with(&two_sites(43), async |rig| {
        sleep(WARM).await;
        let look = async {
            sleep(15 * SECOND).await;
            are_ready.extend(rig.cluster.servers[..4].iter().map(|server| server.readiness().is_ok()));
        };
        futures::join!(cut(rig, 0, &[1]), look);
        Ok(())
    });
    assert!(are_ready == [true, true, false, false] || are_ready == [false, false, true, true], "{are_ready:?}");
    assert!(verdict.longest_acknowledgement <= 6 * SECOND && verdict.prompt_complete.percent() >= 95.0);
}

#[test]
fn the_agents_of_the_site_that_is_out_do_not_hold_up_the_other() {
    let mut lag_ms = 0;
    survive_with(&two_sites(46), async |rig| {
        sleep(WARM).await;
        let leader = rig.cluster.leader().unwrap();
        let agents = leader.status().await?.agents;
        let confine = |is_cut| {
            for (place, agent) in agents.iter().enumerate() {
                let is_out = |server: &&Server| (server.zone() == leader.zone()) == (place % 3 > 0);
                let far = rig.cluster.servers.iter().filter(is_out);
                far.for_each(|server| rig.fleet.uplink.set_path_cut(agent.host, server, is_cut));
            }
        };
        confine(true);
        let look = async {
            sleep(19 * SECOND).await;
            leader.partial_status().await
        };
        lag_ms = futures::join!(cut(rig, 0, &[1]), look).1?.nodes.iter().map(|node| node.lag_ms).max().unwrap();
        confine(false);
        Ok(())
    });
    assert!(lag_ms < 5000, "{lag_ms}");
}

#[test]
fn one_site_goes_on_while_the_disks_of_the_other_have_no_room_for_blobs() {
    let (verdict, history) = survive_with(&two_sites(47), async |rig| {
        sleep(WARM).await;
        site(rig, 1).iter().for_each(Server::leave_no_room_for_blobs);
        Ok(())
    });
    assert!(verdict.longest_acknowledgement <= 3 * SECOND && verdict.prompt_complete.percent() >= 99.0);
    assert!(history.statuses().last().unwrap().storage.blobs_short_of_copies > 0);
}

#[test]
fn a_site_that_is_cut_off_gives_its_final_traces_and_denies_none() {
    survive_with(&two_sites(44), async |rig| {
        sleep(WARM).await;
        let (known, server) = (rig.history.traces(), &site(rig, 1)[0]);
        let look = async {
            sleep(15 * SECOND).await;
            assert!(server.readiness().is_err());
            for trace in known.iter().take(5) {
                assert_eq!(server.trace(trace.id).await?.as_ref(), Some(trace));
            }
            let newest = rig.history.traces().into_iter().max_by_key(|trace| trace.sealed_ns).unwrap();
            assert!(server.trace(newest.id).await.is_err());
            let start_ns = Some(known[0].root().start_ns);
            let found = server
                .search(&Filter { from_ns: start_ns, until_ns: start_ns.map(|ns| ns + 1), ..Filter::default() })
                .await?;
            assert!(!found.are_all && found.hits.iter().any(|hit| hit.id == known[0].id), "{found:?}");
            Result::<()>::Ok(())
        };
        futures::join!(cut(rig, 1, &[0, 2]), look).1
    });
}

#[test]
fn a_node_that_is_benched_for_a_broken_path_is_not_ready() {
    let mut ready = 0;
    survive_with(&lasting(WARM + 15 * SECOND, 45), async |rig| {
        sleep(WARM).await;
        let leader = rig.cluster.leader().unwrap();
        let followers = rig.cluster.servers.iter().filter(|&server| !std::ptr::eq(server, leader));
        let ends = Vec::from_iter(followers.map(|server| server.host.address.clone()));
        let look = async {
            sleep(10 * SECOND).await;
            ready = rig.cluster.servers.iter().filter(|server| server.readiness().is_ok()).count();
        };
        futures::join!(rig.cluster.harm_network(12 * SECOND, move |network| network.cut(&ends[0], &ends[1])), look);
        Ok(())
    });
    assert_eq!(ready, 2);
}
