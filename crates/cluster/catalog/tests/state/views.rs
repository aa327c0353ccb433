use reqpath_catalog::{Command, Cost, Decision, Heartbeat, HostPartition, Rejection};
use reqpath_platform::NodeId;
use reqpath_records::SECOND_NS;

use crate::rig::Rig;

fn dear<const COUNT: usize>(
    hosts: [&'static str; COUNT],
    millionths: u32,
    is_pinned: bool,
) -> Vec<(&'static str, Cost)> {
    hosts.map(|host| (host, Cost { millionths, is_pinned })).into()
}

#[test]
fn a_silent_node_loses_its_lease_and_nothing_else_moves() {
    let mut rig = Rig::with_nodes(6);
    let owners = |rig: &Rig| Vec::from_iter(rig.state.host_partitions.iter().map(|(_, it)| (it.owner, it.heir)));
    let (view, before, lost) = (rig.state.roster.view().clone(), owners(&rig), rig.worker_id(3).unwrap());
    let epoch = rig.state.host_partitions.epoch();
    rig.run(1600, &[1, 2, 4, 5, 6], |_| {});
    assert_eq!(rig.workers(), [1, 2, 4, 5, 6]);
    assert!(before.iter().zip(owners(&rig)).all(|(&before, after)| (before == after) != (before.0 == lost)));
    let joiners = view.joiners.iter().zip(&rig.state.roster.view().joiners);
    assert!(joiners.into_iter().all(|(before, after)| (before == after) != (*before == lost)));

    let (survivor, present) = (rig.worker_id(1).unwrap(), rig.state.host_partitions.epoch());
    assert_eq!(rig.seal(lost, present, 0), Err(Rejection::NoLease));
    assert_eq!(rig.seal(survivor, epoch, 0), Err(Rejection::OldEpoch));
    assert!(rig.seal(survivor, present, 0).is_ok());
}

#[test]
fn a_seal_or_a_log_object_sent_twice_counts_once() {
    let mut rig = Rig::with_nodes(1);
    let (log_object, end) = (rig.log_object(Vec::new()), rig.state.ingest_log.end());
    for _ in 0..2 {
        rig.seal(rig.worker_id(1).unwrap(), rig.state.host_partitions.epoch(), 0).unwrap();
        rig.apply(log_object.clone()).unwrap();
    }
    assert_eq!(rig.state.ingest_log.end(), end + 2);
}

#[test]
fn a_decision_made_from_an_old_state_is_refused() {
    let mut rig = Rig::with_nodes(2);
    let stale = Decision { dismissed: vec![rig.worker_id(1).unwrap()], ..Decision::default() };
    assert_eq!((rig.apply(Command::Decide(stale)), rig.workers()), (Err(Rejection::Conflict), vec![1, 2]));
}

#[test]
fn a_host_partition_moves_with_its_owners_checkpoint_and_the_owner_gets_receipts_until_it_keeps_nothing() {
    let mut rig = Rig::with_nodes(1);
    let old_log_object = rig.log_object(Vec::new());
    rig.join(2, 0);
    let (host_partition, heir) = rig.decide().unwrap().host_partitions[0];
    let keepers = |rig: &Rig| Vec::from_iter(rig.state.host_partitions.get(host_partition).keepers());
    let lender = rig.worker_id(1).unwrap();
    assert_eq!(keepers(&rig), [lender]);
    rig.checkpoint(1, Vec::new());
    assert_eq!(
        (keepers(&rig), &rig.state.host_partitions.get(host_partition).resume.readers),
        (vec![lender, heir], &vec![lender, heir])
    );
    assert_eq!(rig.apply(old_log_object), Err(Rejection::OldEpoch));
    rig.checkpoint(1, Vec::<HostPartition>::from([host_partition]));
    assert_eq!(keepers(&rig), [lender, heir]);
    rig.checkpoint(1, Vec::new());
    assert_eq!(keepers(&rig), [heir]);
}

#[test]
fn an_outage_of_the_catalog_evicts_nobody_but_a_restart_opens_a_view() {
    let mut rig = Rig::with_nodes(3);
    let view = rig.view();
    rig.at.time_ns += 60 * SECOND_NS;
    rig.run(2000, &[1, 2, 3], |_| {});
    assert_eq!(rig.view(), view);
    rig.join(2, 7);
    rig.decide();
    assert_eq!((rig.view(), rig.workers()), (view + 1, vec![1, 2, 3]));
}

#[test]
fn a_node_cut_off_from_its_peers_stays_out_until_it_reaches_them() {
    let mut rig = Rig::with_nodes(3);
    let cut = |heartbeat: &mut Heartbeat| {
        heartbeat.cannot_reach = if heartbeat.node == NodeId(1) { vec![NodeId(2), NodeId(3)] } else { vec![NodeId(1)] };
    };
    let view = rig.view();
    rig.run(20_000, &[1, 2, 3], cut);
    assert_eq!((rig.view(), rig.workers()), (view + 1, vec![2, 3]));
    rig.run(200, &[1, 2, 3], |_| {});
    assert_eq!(rig.workers(), [1, 2, 3]);
}

#[test]
fn a_node_that_the_store_fails_stays_out_until_it_is_served_unless_the_store_fails_all() {
    for (failed, left) in [(&[1][..], &[2, 3][..]), (&[1, 2, 3], &[1, 2, 3])] {
        let mut rig = Rig::with_nodes(3);
        let fails = |nodes: &'static [u64]| {
            |heartbeat: &mut Heartbeat| {
                heartbeat.cannot_reach.extend(nodes.contains(&heartbeat.node.0).then_some(reqpath_blobs::BUCKET))
            }
        };
        rig.run(4000, &[1, 2, 3], fails(&[1]));
        rig.run(20_000, &[1, 2, 3], fails(failed));
        assert_eq!(rig.workers(), left);
        rig.run(200, &[1, 2, 3], |_| {});
        assert_eq!(rig.workers().len(), 3);
    }
}

#[test]
fn a_trailing_node_is_benched_only_if_it_is_not_catching_up_and_the_others_have_room() {
    let workers_after = |speed_percent: i64, busy_percent| {
        let mut rig = Rig::with_nodes(3);
        let began_ns = rig.at.time_ns;
        rig.at.time_ns += 20 * SECOND_NS;
        rig.run(7000, &[1, 2, 3], |heartbeat| {
            let Some(standing) = &mut heartbeat.work else { return };
            standing.busy_percent = busy_percent;
            if heartbeat.node == NodeId(2) {
                standing.linked_ns = began_ns + (standing.linked_ns - began_ns - 20 * SECOND_NS) * speed_percent / 100;
            }
        });
        rig.workers()
    };
    assert_eq!(workers_after(50, 20), [1, 3]);
    assert_eq!(workers_after(50, 80), [1, 2, 3]);
    assert_eq!(workers_after(150, 20), [1, 2, 3]);
}

#[test]
fn a_node_on_probation_has_time_to_load_its_hosts() {
    let workers_after = |stalled_ms| {
        let mut rig = Rig::with_nodes(3);
        let run_stalled = |rig: &mut Rig, milliseconds| {
            let stalled_ns = rig.at.time_ns;
            rig.run(milliseconds, &[1, 2, 3], |heartbeat| {
                let standing = heartbeat.work.as_mut().filter(|_| heartbeat.node == NodeId(2));
                standing.into_iter().for_each(|standing| standing.linked_ns = stalled_ns);
            });
        };
        run_stalled(&mut rig, 9000);
        assert_eq!(rig.workers(), [1, 3]);
        while rig.workers().len() < 3 {
            rig.run(200, &[1, 2, 3], |_| {});
        }
        run_stalled(&mut rig, stalled_ms);
        rig.workers().len()
    };
    assert_eq!([workers_after(2000), workers_after(3400)], [3, 2]);
}

#[test]
fn a_trailing_node_stays_if_it_has_company_or_the_others_were_lately_pressed() {
    let workers_after = |trailing: &[u64], filling_until_s: i64| {
        let mut rig = Rig::with_nodes(5);
        let began_ns = rig.at.time_ns;
        rig.run(9000, &[1, 2, 3, 4, 5], |heartbeat| {
            let (passed_ns, Some(standing)) = (heartbeat.applied_ns - began_ns, &mut heartbeat.work) else { return };
            standing.is_filling = passed_ns < filling_until_s * SECOND_NS;
            if trailing.contains(&heartbeat.node.0) {
                standing.linked_ns = began_ns + passed_ns / 2;
            }
        });
        rig.workers().len()
    };
    assert_eq!([workers_after(&[2], 0), workers_after(&[2, 3], 0), workers_after(&[2], 2)], [4, 5, 5]);
}

#[test]
fn on_filling_links_nobody_is_benched_and_one_worker_holds_back_all_agents() {
    for (filling, workers, held_back) in [(&[2][..], 2, 1), (&[1, 2][..], 3, 3)] {
        let mut rig = Rig::with_nodes(3);
        let stalled_ns = rig.at.time_ns;
        let adjust = |heartbeat: &mut reqpath_catalog::Heartbeat| {
            let Some(standing) = &mut heartbeat.work else { return };
            standing.is_filling = filling.contains(&heartbeat.node.0);
            if heartbeat.node == NodeId(2) {
                (standing.linked_ns, standing.takes_until_ns) = (stalled_ns, Some(stalled_ns));
            }
        };
        rig.run(400, &[1, 2, 3], adjust);
        let credits_ns = (1..=3).filter_map(|node| rig.state.takes_until_ns(rig.worker_id(node)?));
        assert_eq!(credits_ns.count(), held_back);
        rig.run(9000, &[1, 2, 3], adjust);
        assert_eq!(rig.workers().len(), workers);
    }
}

#[test]
fn hosts_move_when_measured_costs_are_uneven_and_then_stay() {
    let mut rig = Rig::with_nodes(2);
    let (view, [one, other]) = (rig.view(), rig.hosts_of(1));
    rig.costs = dear([one, other], 400_000, false);
    rig.run(16_000, &[1, 2], |_| {});
    assert_ne!(rig.owner(one), rig.owner(other));
    let epoch = rig.state.host_partitions.epoch();
    rig.run(60_000, &[1, 2], |_| {});
    assert_eq!((rig.view(), rig.state.host_partitions.epoch()), (view, epoch));
}

#[test]
fn hosts_do_not_move_again_until_the_last_move_has_had_time_to_show() {
    let mut rig = Rig::with_nodes(2);
    let (first, second) = (rig.hosts_of::<2>(1), rig.hosts_of::<2>(2));
    let are_apart = |rig: &Rig, [one, other]: [&str; 2]| rig.owner(one) != rig.owner(other);
    rig.costs = dear(first, 400_000, false);
    let has_moved = (0..80).any(|_| {
        rig.run(200, &[1, 2], |_| {});
        are_apart(&rig, first)
    });
    rig.costs = dear(second, 900_000, false);
    rig.run(5000, &[1, 2], |_| {});
    assert!(has_moved && !are_apart(&rig, second));
    rig.run(5000, &[1, 2], |_| {});
    assert!(are_apart(&rig, second));
}

#[test]
fn a_pinned_host_moves_only_when_it_is_let_go_or_its_owner_stops() {
    for is_let_go in [true, false] {
        let mut rig = Rig::with_nodes(2);
        let hosts = rig.hosts_of::<2>(1);
        rig.costs = dear(hosts, 400_000, true);
        rig.checkpoint(1, Vec::new());
        rig.join(3, 0);
        rig.run(40_000, &[1, 2, 3], |_| {});
        assert_eq!(hosts.map(|host| rig.owner(host)), [Some(1); 2]);
        rig.costs = dear(hosts, 400_000, !is_let_go);
        rig.run(16_000, if is_let_go { &[1, 2, 3] } else { &[2, 3] }, |_| {});
        assert_ne!(rig.owner(hosts[0]), rig.owner(hosts[1]));
    }
}

#[test]
fn a_new_node_gets_hosts_even_when_one_host_outweighs_the_rest() {
    let mut rig = Rig::with_nodes(2);
    let [one, other] = rig.hosts_of(2);
    rig.costs = [dear(rig.hosts_of::<1>(1), 900_000, false), dear([one, other], 100_000, false)].concat();
    (1..=2).for_each(|node| _ = rig.checkpoint(node, Vec::new()));
    rig.join(3, 0);
    rig.run(2000, &[1, 2, 3], |_| {});
    assert_ne!(rig.owner(one), rig.owner(other));
}

#[test]
fn a_drained_node_hands_over_before_it_leaves_and_the_last_cannot_be_drained() {
    let mut rig = Rig::with_nodes(2);
    let [host] = rig.hosts_of(1);
    rig.apply(Command::Drain(NodeId(1), true)).unwrap();
    assert_eq!(rig.apply(Command::Drain(NodeId(2), true)), Err(Rejection::LastNode));
    rig.run(1200, &[1, 2], |_| {});
    assert_eq!((rig.workers(), rig.owner(host)), (vec![1, 2], Some(2)));
    rig.run(1000, &[1, 2], |_| {});
    assert_eq!(rig.workers(), [2]);
}

#[test]
fn a_node_that_alone_complains_of_a_dead_one_is_not_evicted_for_it() {
    let mut rig = Rig::with_nodes(3);
    let view = rig.view();
    rig.run(1800, &[2, 3], |heartbeat| {
        heartbeat.cannot_reach.extend((heartbeat.node == NodeId(3)).then_some(NodeId(1)))
    });
    assert_eq!((rig.workers(), rig.view()), (vec![2, 3], view + 1));
}

#[test]
fn an_election_does_not_put_off_the_loss_of_a_node_that_all_miss() {
    let mut rig = Rig::with_nodes(3);
    rig.run(200, &[1, 2, 3], |_| {});
    rig.at.time_ns += SECOND_NS;
    rig.run(600, &[2, 3], |heartbeat| heartbeat.cannot_reach.push(NodeId(1)));
    assert_eq!(rig.workers(), [2, 3]);
}

#[test]
fn two_nodes_that_are_equally_slow_are_set_aside_unless_that_soon_passes() {
    let (mut rig, nodes) = (Rig::with_nodes(6), [1, 2, 3, 4, 5, 6]);
    rig.run(10_000, &nodes, |_| ());
    let stuck_ns = rig.at.time_ns;
    for (milliseconds, workers) in [(7000, 6), (13_000, 4)] {
        rig.run(milliseconds, &nodes, |heartbeat| {
            heartbeat.work.iter_mut().filter(|_| heartbeat.node.0 > 4).for_each(|work| work.linked_ns = stuck_ns)
        });
        assert_eq!(rig.workers(), nodes[..workers]);
    }
}
