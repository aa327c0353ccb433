use reqpath_catalog::Command;
use reqpath_records::SECOND_NS;
use reqpath_records::status::FlowState;

use crate::rig::Rig;

#[test]
fn the_log_lets_go_of_what_lies_in_a_gap_of_every_checkpoint() {
    let mut rig = Rig::with_nodes(2);
    rig.run(1000, &[1, 2], |_| {});
    let first = rig.state.ingest_log.end();
    let blobs = [(); 8].map(|()| {
        let command = rig.log_object(Vec::new());
        let Command::LogObject { blob, .. } = command.clone() else { unreachable!() };
        rig.apply(command).map(|_| blob.id).unwrap()
    });
    let mut kept_after = |node, oldest: u64, gaps: &[(u64, u64)]| {
        rig.at.time_ns += SECOND_NS;
        rig.checkpoint_with(node, Vec::new(), |progress| {
            progress.oldest_position = first + oldest;
            progress.gaps = gaps.iter().map(|(start, end)| first + start..first + end).collect();
        });
        for _ in 0..5 {
            rig.at.time_ns += SECOND_NS;
            rig.join(node, 0);
        }
        Vec::from_iter((0..8).filter(|&index| rig.state.blobs.size(blobs[index]).is_some()))
    };
    assert_eq!(kept_after(1, 0, &[(1, 4), (5, 8)]).len(), 8, "the other worker has yet to read them");
    assert_eq!(kept_after(2, 2, &[]), [0, 2, 3, 4, 5, 6, 7]);
    assert_eq!(kept_after(2, 2, &[(3, 7)]), [0, 2, 4, 7]);
}

#[test]
fn the_disks_are_short_of_room_only_if_no_two_have_enough() {
    for (rooms, is_short) in [([0, 900, 900], false), ([0, 0, 900], true), ([90, 90, 90], true)] {
        let mut rig = Rig::with_nodes(3);
        for _ in 0..100 {
            let command = rig.log_object(Vec::new());
            rig.apply(command).unwrap();
        }
        rig.run(200, &[1, 2, 3], |it| it.work.as_mut().unwrap().room_bytes = Some(rooms[it.node.0 as usize - 1]));
        assert_eq!(
            rig.state.flow_state(),
            if is_short { FlowState::ShortOfDisk } else { FlowState::Steady },
            "{rooms:?}"
        );
    }
}
