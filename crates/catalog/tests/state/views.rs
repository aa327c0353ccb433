use reqpath_catalog::{Command, Pulse, Rejection};
use reqpath_platform::NodeId;
use reqpath_records::SECOND_NS;

use crate::rig::{Rig, arrival};

#[test]
fn a_silent_node_loses_its_hosts_and_cannot_seal() {
    let mut rig = Rig::with_nodes(3);
    ["a", "b", "c"].into_iter().for_each(|host| _ = rig.ingest(arrival(host, 1, 0..1)));
    let view = rig.view();
    assert_eq!(rig.owner("c"), Some(3));
    rig.run(1600, &[1, 2], |_| {});
    assert_eq!(rig.workers(), [1, 2]);
    assert!(matches!((rig.owner("a"), rig.owner("b"), rig.owner("c")), (Some(1), Some(2), Some(1 | 2))));
    for (node, view) in [(3, view), (3, rig.view()), (1, view)] {
        assert_eq!(rig.seal(node, view, 0, 5), Err(Rejection::OldView));
    }
}

#[test]
fn a_seal_sent_twice_counts_once_and_cannot_exceed_what_was_stored() {
    let mut rig = Rig::with_nodes(1);
    rig.ingest(arrival("h", 1, 0..1));
    (0..2).for_each(|_| _ = rig.seal(1, rig.view(), 0, 6).unwrap());
    assert_eq!(rig.state.ledger().pending, 4);
    assert_eq!(rig.seal(1, rig.view(), 1, 6), Err(Rejection::Unbalanced));
}

#[test]
fn an_outage_of_the_catalog_evicts_nobody_but_a_restart_opens_a_view() {
    let mut rig = Rig::with_nodes(3);
    let view = rig.view();
    rig.at.time_ns += 60 * SECOND_NS;
    rig.run(2000, &[1, 2, 3], |_| {});
    assert_eq!(rig.view(), view);
    rig.join(2, 7);
    assert_eq!((rig.view(), rig.workers()), (view + 1, vec![1, 2, 3]));
}

#[test]
fn a_node_cut_off_from_its_peers_stays_out_until_it_reaches_them() {
    let mut rig = Rig::with_nodes(3);
    let cut = |pulse: &mut Pulse| {
        pulse.cannot_reach = if pulse.node == NodeId(1) { vec![NodeId(2), NodeId(3)] } else { vec![NodeId(1)] };
    };
    let view = rig.view();
    rig.run(20_000, &[1, 2, 3], cut);
    assert_eq!((rig.view(), rig.workers()), (view + 1, vec![2, 3]));
    rig.run(200, &[1, 2, 3], |_| {});
    assert_eq!(rig.workers(), [1, 2, 3]);
}

#[test]
fn a_trailing_node_is_benched_only_if_it_is_not_catching_up_and_the_others_have_room() {
    let workers_after = |speed_percent: i64, busy_percent| {
        let mut rig = Rig::with_nodes(3);
        let began_ns = rig.at.time_ns;
        rig.run(7000, &[1, 2, 3], |pulse| {
            pulse.busy_percent = busy_percent;
            if pulse.node == NodeId(2) {
                pulse.linked_ns = began_ns - 20 * SECOND_NS + (pulse.linked_ns - began_ns) * speed_percent / 100;
            }
        });
        rig.workers()
    };
    assert_eq!(workers_after(50, 20), [1, 3]);
    assert_eq!(workers_after(50, 80), [1, 2, 3]);
    assert_eq!(workers_after(150, 20), [1, 2, 3]);
}

#[test]
fn hosts_move_when_measured_costs_are_uneven() {
    let mut rig = Rig::with_nodes(2);
    ["a", "b", "c", "d"].into_iter().for_each(|host| _ = rig.ingest(arrival(host, 1, 0..1)));
    assert_eq!(rig.owner("a"), rig.owner("c"));
    rig.checkpoint(1, &[("a", 400_000), ("c", 400_000)]).unwrap();
    rig.run(16_000, &[1, 2], |_| {});
    assert_ne!(rig.owner("a"), rig.owner("c"));
    let view = rig.view();
    rig.run(60_000, &[1, 2], |_| {});
    assert_eq!(rig.view(), view);
}

#[test]
fn a_pinned_host_moves_only_when_it_is_let_go_or_its_owner_stops() {
    for is_let_go in [true, false] {
        let mut rig = Rig::with_nodes(2);
        ["a", "b", "c", "d"].into_iter().for_each(|host| _ = rig.ingest(arrival(host, 1, 0..1)));
        let (dear, owners) = ([("a", 400_000), ("c", 400_000)], |rig: &Rig| [rig.owner("a"), rig.owner("c")]);
        rig.checkpoint_pinning(1, &dear, true).unwrap();
        rig.join(3, 0);
        let view = rig.view();
        rig.run(40_000, &[1, 2, 3], |_| {});
        assert_eq!((owners(&rig), rig.view()), ([Some(1); 2], view));
        rig.checkpoint_pinning(1, &dear, !is_let_go).unwrap();
        rig.run(16_000, if is_let_go { &[1, 2, 3] } else { &[2, 3] }, |_| {});
        assert_ne!(rig.owner("a"), rig.owner("c"));
    }
}

#[test]
fn hosts_move_again_soon_only_if_linking_stays_behind() {
    for (behind_ms, moves) in [(0, false), (10_000, false), (20_000, true)] {
        let mut rig = Rig::with_nodes(2);
        ["a", "b", "c", "d"].into_iter().for_each(|host| _ = rig.ingest(arrival(host, 1, 0..1)));
        rig.checkpoint(1, &[("a", 400_000), ("c", 400_000)]).unwrap();
        rig.run(16_000, &[1, 2], |_| {});
        let view = rig.view();
        let on_second: Vec<_> = ["a", "b", "c", "d"].into_iter().filter(|host| rig.owner(host) == Some(2)).collect();
        rig.checkpoint(2, &on_second.iter().map(|&host| (host, 900_000)).collect::<Vec<_>>()).unwrap();
        rig.run(behind_ms, &[1, 2], |pulse| pulse.linked_ns -= 20 * SECOND_NS);
        rig.run(20_000, &[1, 2], |_| {});
        assert_eq!(rig.view() > view, moves);
    }
}

#[test]
fn a_new_node_gets_hosts_even_when_one_host_outweighs_the_rest() {
    let mut rig = Rig::with_nodes(2);
    ["a", "b", "c", "d"].into_iter().for_each(|host| _ = rig.ingest(arrival(host, 1, 0..1)));
    rig.checkpoint(1, &[("a", 900_000), ("c", 1000)]).unwrap();
    rig.checkpoint(2, &[("b", 100_000), ("d", 100_000)]).unwrap();
    rig.join(3, 0);
    assert_ne!(rig.owner("b"), rig.owner("d"));
}

#[test]
fn the_last_worker_cannot_be_drained() {
    let mut rig = Rig::with_nodes(2);
    rig.apply(Command::Drain(NodeId(1), true)).unwrap();
    rig.run(200, &[1, 2], |_| {});
    assert_eq!(rig.workers(), [2]);
    assert_eq!(rig.apply(Command::Drain(NodeId(2), true)), Err(Rejection::LastNode));
}

#[test]
fn a_node_that_alone_complains_of_a_dead_one_is_not_evicted_for_it() {
    let mut rig = Rig::with_nodes(3);
    let view = rig.view();
    rig.run(1800, &[2, 3], |pulse| pulse.cannot_reach.extend((pulse.node == NodeId(3)).then_some(NodeId(1))));
    assert_eq!((rig.workers(), rig.view()), (vec![2, 3], view + 1));
}
