//! No single node keeps the others from serving.

use reqpath_platform::NodeId;
use tokio::time::sleep;

use crate::on_cluster;
use crate::rig::SECOND;

#[test]
fn a_leader_that_nobody_can_call_hands_over() {
    for nodes in [3, 5] {
        on_cluster(nodes, async |rig| {
            sleep(2 * SECOND).await;
            let leader = rig.leader().unwrap();
            rig.world.network.close_port(&rig.hosts[leader].address);
            for node in rig.others(leader) {
                rig.wait_until("service", 8 * SECOND, async |rig| rig.commits(node).await).await;
            }
            sleep(20 * SECOND).await;
            assert!(rig.commits(rig.others(leader)[0]).await);
        });
    }
}

#[test]
fn a_node_that_cannot_call_the_leader_serves_through_another_and_can_restart() {
    on_cluster(3, async |mut rig| {
        let leader = rig.leader().unwrap();
        let node = rig.others(leader)[0];
        rig.world.network.close_port_to(&rig.hosts[node].address, &rig.hosts[leader].address);
        for _ in 0..2 {
            sleep(20 * SECOND).await;
            assert!(rig.commits(node).await, "it stays out of service");
            assert_eq!(rig.replicas[&node].readiness(), Ok(()));
            rig.stop(node);
            rig.start(node);
        }
    });
}

#[test]
fn a_leader_that_gets_only_small_packets_hands_over() {
    on_cluster(3, async |rig| {
        sleep(2 * SECOND).await;
        let leader = rig.leader().unwrap();
        rig.world.network.lose_requests_from_size(&rig.hosts[leader].address, 1400);
        for node in rig.others(leader) {
            rig.wait_until("service", 8 * SECOND, async |rig| rig.commits(node).await).await;
        }
    });
}

#[test]
fn a_newcomer_that_nobody_can_call_is_not_admitted() {
    on_cluster(1, async |mut rig| {
        let node = rig.add_host();
        rig.world.network.close_port(&rig.hosts[node].address);
        rig.start(node);
        sleep(10 * SECOND).await;
        assert_eq!(rig.ids(0, false), [1]);
        assert!(rig.replicas[&node].readiness().unwrap_err().contains("gets no answer from host-1"));
        rig.world.network.heal();
        rig.settle().await;
    });
}

#[test]
fn a_member_gets_its_address_back_from_a_copy_of_its_disk() {
    on_cluster(3, async |mut rig| {
        let (node, copy) = (rig.others(rig.leader().unwrap())[0], rig.add_host());
        let address_of = |rig: &crate::rig::Rig| {
            let members = rig.replicas[&rig.others(node)[0]].members();
            members.into_iter().find(|member| member.id == NodeId(node as u64 + 1)).unwrap().address
        };
        rig.isolate(node);
        rig.restart_with(copy, rig.hosts[node].disk.image());
        rig.wait_until("a move", 10 * SECOND, async |rig| address_of(rig) == rig.hosts[copy].address).await;
        rig.stop(copy);
        rig.world.network.heal();
        rig.wait_until("its address", 10 * SECOND, async |rig| address_of(rig) == rig.hosts[node].address).await;
    });
}
