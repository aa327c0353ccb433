//! Write-offs, snapshots and further cuts while an agent's present goes ahead of its backlog.

use super::*;
use crate::link_stage::tests::link_with_some_gone;

/// Its batches are cut a second apart from this time on, each a little after its watermark.
fn dated(first_s: i64, arrival: Arrival) -> Arrival {
    let mut arrival = cut_from(first_s, arrival);
    for batch in &mut arrival.batches {
        batch.taken = Taken::Stored { bytes: 0..1, watermark_ns: batch.cut_ns - SECOND_NS / 10 };
    }
    arrival
}

/// The first stream's batches from this number on. They are cut from second 900, and the fourth parts from it at 990.
fn backlog(first: u64) -> Arrival {
    let mut arrival = ended(dated(900 + first as i64, arrival("h", 1, first..3)));
    arrival.batches.push(BatchArrival::new(3, 0, 990 * SECOND_NS, Taken::Greeting));
    Arrival { position: Some(Position::default()), ..arrival }
}

fn overtaken() -> HostStates {
    let mut host_states = HostStates::of_all();
    [dated(900, arrival("h", 1, 0..1)), dated(990, ahead(0..1, 20))].into_iter().for_each(|it| host_states.ship(it));
    host_states
}

fn losses_s(host_states: &mut HostStates) -> Vec<[i64; 2]> {
    let periods = host_states.host_state("h").losses.periods();
    periods.iter().map(|it| [it.from_ns, it.until_ns].map(|ns| (ns + SECOND_NS / 2) / SECOND_NS)).collect()
}

#[test]
fn a_write_off_of_receipts_and_traces_gives_up_the_present_too() {
    let mut host_states = overtaken();
    let lost = host_states.next::<()>(IngestLogItem::Receipt { blob: BLOB, head: 0..1 }, at(0.0), None);
    host_states.ship(dated(991, ahead(1..2, 20)));
    let mut host_states = host_states.through_checkpoint();
    host_states.host_state("h").write_off_before(lost[0].entry.position);
    let ledger = host_states.ledger("h");
    assert_eq!((host_states.ordinals("h"), ledger.pending, ledger.dropped), (vec![40], 10, 20));

    host_states.ship(backlog(1));
    let linked =
        link(host_states.host_state("h"), &[Batch::empty("host".into(), 901 * SECOND_NS)], |_| Default::default());
    let mut holes = linked.progress.uncovered.iter().filter(|it| it.lapse == reqpath_records::Lapse::Missing);
    assert!(holes.any(|it| (it.from_ns..it.until_ns).contains(&(899 * SECOND_NS))), "the backlog has no hole");
}

#[test]
fn so_does_one_that_leaves_its_repeats_unknowable() {
    let mut host_states = overtaken();
    host_states.ship(dated(999, ahead(1..2, 20)));
    host_states.host_state("h").give_up_repeats(995 * SECOND_NS);
    assert_eq!((host_states.ordinals("h"), host_states.ledger("h").pending), (vec![40], 10));
}

#[test]
fn a_backlog_that_was_no_longer_waited_for_is_a_loss_only_as_far_as_it_has_not_come() {
    for present_turn in [None, Some(0), Some(1)] {
        let mut host_states = overtaken();
        host_states.host_state("h").give_up_silent_backlog(at(601.0), 0);
        let mut host_states = host_states.through_checkpoint();
        assert_eq!(losses_s(&mut host_states), [[900, 990]]);
        let mut part = backlog(1);
        part.batches.truncate(1);
        for (turn, arrival) in (0..).zip([part, backlog(2)]) {
            let present = (present_turn == Some(turn)).then(|| dated(991, ahead(1..2, 20 - 10 * turn)));
            host_states.enter(log_object(), at(700.0), Some(present.into_iter().chain([arrival]).collect()));
            if (present_turn, turn) == (None, 0) {
                assert_eq!(losses_s(&mut host_states), [[901, 990]]);
            }
        }
        host_states.enter(log_object(), at(700.0), Some(vec![dated(991, arrival("h", 2, 1..4))]));
        assert_eq!((losses_s(&mut host_states), host_states.ledger("h").stored), (vec![], 70), "{present_turn:?}");
    }
}

#[test]
fn a_backlog_whose_spool_is_lost_stays_a_loss_through_the_next_overtaking() {
    let mut host_states = overtaken();
    let mut next = dated(999, Arrival { stream: StreamId(4), ..ahead(0..1, 20) });
    next.position.iter_mut().flat_map(|it| &mut it.overtaken).for_each(|it| it.stream = StreamId(3));
    for arrival in [dated(995, arrival("h", 3, 0..1)), next] {
        host_states.ship(arrival);
        assert_eq!(losses_s(&mut host_states), [[900, 995]]);
    }
}

/// If the backlog's last answer is lost, the present still claims to be ahead.
#[test]
fn a_backlog_that_is_in_before_any_of_the_present_is_no_loss() {
    for present in [arrival("h", 2, 0..1), ahead(0..1, 30)] {
        let mut host_states = HostStates::of_all();
        for arrival in [backlog(0), dated(990, present), backlog(0), dated(991, arrival("h", 2, 1..2))] {
            host_states.ship(arrival);
            host_states = host_states.through_checkpoint();
        }
        assert_eq!((losses_s(&mut host_states), host_states.ledger("h").stored), (vec![], 50));
    }
}

#[test]
fn a_present_that_is_lost_with_its_spool_after_that_is_one() {
    let mut host_states = HostStates::of_all();
    [backlog(0), dated(995, arrival("h", 3, 0..1))].into_iter().for_each(|it| host_states.ship(it));
    assert_eq!(losses_s(&mut host_states), [[902, 995]]);
}

#[test]
fn the_spans_that_a_reverted_agent_takes_into_its_next_stream_are_dedup_candidates() {
    let in_memory = Span { start_ns: 902 * SECOND_NS + 1, ..call(0) };
    for arrivals in [[dated(990, ahead(0..1, 20)), backlog(1)], [backlog(1), dated(990, arrival("h", 2, 0..1))]] {
        let mut host_states = HostStates::of_all();
        host_states.ship(dated(900, arrival("h", 1, 0..8)));
        for arrival in arrivals {
            host_states.ship(arrival);
            host_states = host_states.through_checkpoint();
        }
        assert_eq!((host_states.ledger("h").stored, host_states.host_state("h").unlinked.len()), (90, 9));
        let fork = host_states
            .host_state("h")
            .dedup_candidates
            .forks
            .iter()
            .find(|fork| fork.may_hold(StreamId(2), in_memory.start_ns));
        let (from_ns, until_ns) = fork.expect("they would be stored again").between_ns;
        assert!((from_ns..until_ns).contains(&in_memory.start_ns));
    }
}

/// A look for copies reads the traces of the whole backlog.
#[test]
fn one_machine_is_not_taken_for_a_copy_for_a_held_up_shipment_or_a_restart() {
    let mut present = dated(990, ahead(0..1, 20));
    present
        .position
        .iter_mut()
        .flat_map(|it| &mut it.overtaken)
        .flat_map(|it| &mut it.parting)
        .for_each(|it| it.first_unsent = 2);
    let held_up = Arrival { position: Some(Position::default()), ..dated(901, arrival("h", 1, 1..2)) };
    let restarted = Arrival { position: present.position, ..dated(995, arrival("h", 3, 0..1)) };
    let parting = present.overtaken().and_then(|it| it.parting_id());
    let rest = Arrival { position: Some(Position { parting, ..Position::default() }), ..backlog(2) };
    let mut host_states = HostStates::of_all();
    for arrival in [dated(900, arrival("h", 1, 0..1)), present, held_up, restarted, rest] {
        host_states.ship(arrival);
        host_states = host_states.through_checkpoint();
        assert!(host_states.host_state("h").dedup_candidates.forks.is_empty());
    }
    assert_eq!((host_states.ordinals("h"), host_states.host_state("h").unlinked.len()), (vec![0, 10, 20, 30, 40], 5));
}

#[test]
fn a_backlog_is_not_called_lost_while_only_the_present_is_heard() {
    let mut host_states = HostStates::of_all();
    let mut first = dated(900, arrival("h", 1, 0..3));
    first.batches.truncate(1);
    host_states.ship(first);
    host_states.enter(log_object(), at(100.0), Some(vec![dated(990, ahead(0..1, 20))]));
    assert_eq!((host_states.ledger("h").in_flight, host_states.ledger("h").dropped), (20, 0));
}

#[test]
fn batches_that_only_a_disk_says_were_never_sent_are_looked_for_in_the_traces() {
    for is_from_disk in [false, true] {
        let mut host_states = HostStates::of_all();
        host_states.ship(dated(900, arrival("h", 1, 0..1)));
        host_states.host_state("h").suspect_repeats(at(5.0).time_ns, (at(-60.0).time_ns, at(5.0).time_ns), None);
        let unsent = Some(Unsent { first_number: 1, at_ns: at(8.0).time_ns, is_from_disk });
        let backlog = Arrival { position: Some(Position { unsent, ..Position::default() }), ..arrival("h", 1, 1..2) };
        host_states.enter(log_object(), at(9.0), Some(vec![dated(901, backlog)]));
        let host_state = host_states.host_state("h");
        assert_eq!(host_state.dedup_candidates.periods_of(&host_state.unlinked[1]).count(), usize::from(is_from_disk));
    }
}

/// The disk is an old copy. Its batch was sent, and only half of its traces are left.
#[test]
fn also_in_those_that_a_write_off_has_left() {
    let (mut host_states, gone_ns) = (HostStates::of_all(), at(5.0).time_ns);
    host_states.ship(dated(900, arrival("h", 1, 0..1)));
    host_states.host_state("h").suspect_repeats(gone_ns, (at(-60.0).time_ns, gone_ns), Some(gone_ns));
    let mut host_states = host_states.through_checkpoint();
    let unsent = Some(Unsent { first_number: 1, at_ns: at(8.0).time_ns, is_from_disk: true });
    let backlog = Arrival { position: Some(Position { unsent, ..Position::default() }), ..arrival("h", 1, 1..2) };
    host_states.enter(log_object(), at(9.0), Some(vec![dated(901, backlog)]));
    let batch = Batch { spans: (0..10).map(call).collect(), ..Batch::empty("host".into(), call(0).last_ns()) };
    let linked =
        link_with_some_gone(host_states.host_state("h"), &[batch], |_| (0..5).map(SpanId).collect(), Some(gone_ns));
    let stored = BTreeSet::from_iter(linked.fragments.iter().flat_map(|it| it.spans()).map(|span| span.id.0));
    assert_eq!(stored, (5..10).collect());
    assert_eq!(host_states.ledger("h").unseen, [(Ledger::POSSIBLE_COPIES.into(), 5)].into());
}

#[test]
fn an_agent_that_names_no_parting_still_overtakes() {
    let mut present = dated(990, ahead(0..1, 20));
    present
        .position
        .iter_mut()
        .flat_map(|it| &mut it.overtaken)
        .for_each(|it| (it.last_number, it.parting) = (2, None));
    let (mut host_states, mut rest) = (HostStates::of_all(), backlog(1));
    rest.batches.pop();
    for arrival in [dated(900, arrival("h", 1, 0..1)), present, rest, dated(991, arrival("h", 2, 1..2))] {
        host_states.ship(arrival);
        host_states = host_states.through_checkpoint();
    }
    assert_eq!((host_states.ordinals("h"), losses_s(&mut host_states)), (vec![0, 10, 20, 30, 40], vec![]));
    assert!(host_states.host_state("h").dedup_candidates.forks.is_empty());
}

#[test]
fn a_backlog_stays_before_its_present_though_its_beginning_was_in_a_lost_log_object() {
    for (lost_batches, ordinals) in [(1, &[0, 10, 20][..]), (2, &[0, 10])] {
        let mut host_states = HostStates::of_all();
        host_states.enter(log_object(), at(0.0), None);
        host_states.ship(dated(990, ahead(0..1, 30 - 10 * lost_batches)));
        host_states.ship(backlog(lost_batches));
        assert!(host_states.host_state("h").unlinked.iter().is_sorted_by_key(|batch| batch.cut_ns));
        assert_eq!((&*host_states.ordinals("h"), host_states.ledger("h").dropped), (ordinals, 10 * lost_batches));
    }
}

#[test]
fn a_log_object_that_is_lost_after_the_overtaking_keeps_its_ordinals() {
    let mut host_states = overtaken();
    host_states.enter(log_object(), at(0.0), None);
    host_states.ship(backlog(2));
    assert_eq!(host_states.ordinals("h"), [0, 20, 30]);
}

#[test]
fn a_loss_that_a_stream_counts_before_its_first_batch_is_taken_lies_within_its_backlog() {
    let (mut host_states, mut first) = (HostStates::of_all(), arrival("h", 1, 0..0));
    (first.report.captured, first.report.dropped) = (5, [("capture_overflow".into(), 5)].into());
    host_states.ship(Arrival { backlog_since_ns: Some(970 * SECOND_NS), ..first });
    assert_eq!(losses_s(&mut host_states), [[970, 1000]]);
}
