//! The periods of losses, and of the requests that they may have cut off.

use std::num::NonZeroU16;

use reqpath_records::{CaptureGap, ClockAnchor, Lapse, MILLISECOND_NS};

use super::*;

/// Batch 0 is cut at 900 s, and one more each second.
fn dated(number: u64) -> Arrival {
    let (mut shipped, watermark_ns) = (arrival("h", 1, number..number + 1), (900 + number as i64) * SECOND_NS);
    shipped.batches[0] = BatchArrival::new(number, 10, watermark_ns, Taken::Stored { bytes: 0..1, watermark_ns });
    shipped
}

fn seconds(periods: &[CaptureGap]) -> Vec<[i64; 2]> {
    periods.iter().map(|it| [it.from_ns / SECOND_NS, it.until_ns / SECOND_NS]).collect()
}

#[test]
fn spans_that_are_written_off_leave_their_period() {
    let mut host_states = HostStates::of_all();
    (0..9).for_each(|number| host_states.ship(dated(number)));
    host_states.seal("h", 0..40);
    host_states.host_state("h").write_off(20..60);
    assert_eq!(seconds(&host_states.through_checkpoint().host_state("h").loss_periods()), [[903, 905]]);
}

#[test]
fn the_time_of_a_restart_outlasts_any_number_of_later_ones_over_weeks() {
    let (mut host_states, start_s) = (HostStates::of_all(), |start: u64| 7200.0 * start as f64);
    for start in 0..300 {
        for (number, second) in [(0, start_s(start)), (1, start_s(start + 1) - 20.0)] {
            let (mut shipped, watermark_ns) = (arrival("h", 1 + start, number..number + 1), at(second).time_ns);
            shipped.batches[0] =
                BatchArrival::new(number, 10, watermark_ns, Taken::Stored { bytes: 0..1, watermark_ns });
            host_states.enter(log_object(), at(second), Some(vec![shipped]));
        }
    }
    let kept = host_states.through_checkpoint().host_state("h").loss_periods();
    let is_told = |ns: i64| kept.iter().any(|it| (it.from_ns..it.until_ns).contains(&ns));
    assert!(kept.len() <= 32 && (1..300).all(|start| is_told(at(start_s(start) - 10.0).time_ns)), "{kept:?}");
}

/// The first stream has reached second 10, and the second one's first batch 10.2.
#[test]
fn a_new_run_leaves_a_period_unless_it_was_surely_capturing_before_the_last_one_ended() {
    for (began_by_s, uncertainty_ms, is_told) in [
        (Some(9.9), Some(5), false),
        (Some(9.9), Some(90), true),
        (Some(9.9), None, true),
        (Some(10.1), Some(5), true),
        (None, Some(5), true),
    ] {
        let mut host_states = HostStates::of_all();
        for (stream, second, began_by_s) in [(1, 10.0, None), (2, 10.2, began_by_s)] {
            let (mut shipped, watermark_ns) = (arrival("h", stream, 0..1), at(second).time_ns);
            shipped.batches[0] = BatchArrival {
                anchor: uncertainty_ms.map(|ms: i64| ClockAnchor { offset_ns: 0, uncertainty_ns: ms * MILLISECOND_NS }),
                run_began_by_ns: began_by_s.map(|second| at(second).time_ns),
                ..BatchArrival::new(0, 10, watermark_ns, Taken::Stored { bytes: 0..1, watermark_ns })
            };
            host_states.enter(log_object(), at(second), Some(vec![shipped]));
            host_states = host_states.through_checkpoint();
        }
        let periods = host_states.host_state("h").loss_periods();
        assert_eq!(periods.len(), usize::from(is_told), "{began_by_s:?} {uncertainty_ms:?}");
    }
}

#[test]
fn what_a_batch_declares_lost_is_kept_in_cluster_time() {
    let (mut host_states, ahead_ns) = (HostStates::of_all(), |second: i64| (second + 300) * SECOND_NS);
    host_states.ship(dated(0));
    let losses = vec![reqpath_records::Loss::of_host(ahead_ns(897), ahead_ns(899))];
    let batch = Batch {
        anchor: Some(ClockAnchor { offset_ns: ahead_ns(0), uncertainty_ns: 0 }),
        coverage: Some(reqpath_records::Coverage::since(0, 0, losses)),
        ..Batch::empty("host".into(), ahead_ns(900))
    };
    link(host_states.host_state("h"), &[batch], |_| Default::default());
    let kept = host_states.through_checkpoint().host_state("h").capture_losses.periods().to_vec();
    assert_eq!(Vec::from_iter(kept.iter().map(|it| [it.from_ns, it.until_ns].map(|ns| ns / SECOND_NS))), [[897, 899]]);
}

#[test]
fn a_retired_hosts_backlog_is_a_loss_until_the_host_is_heard_again() {
    let (mut host_states, mut first) = (HostStates::of_all(), dated(0));
    (first.report.captured, first.report.in_flight) = (20, 20);
    host_states.ship(first);
    host_states.enter(IngestLogItem::Retired("h".into()), at(20.0), None);
    assert_eq!(seconds(&host_states.host_state("h").loss_periods()), [[900, 1020]]);
    host_states.ship(dated(1));
    assert!(host_states.host_state("h").loss_periods().is_empty());
}

#[test]
fn the_silence_before_a_retirement_may_be_a_loss_unless_the_agent_had_stopped() {
    for (has_ended, retired_s, periods) in
        [(false, 40.0, &[[900, 1040]][..]), (false, 9e4, &[[900, 1600]]), (true, 40.0, &[])]
    {
        let (mut host_states, mut last) = (HostStates::of_all(), dated(0));
        last.report.ended = has_ended;
        host_states.ship(last);
        host_states.enter(IngestLogItem::Retired("h".into()), at(retired_s), None);
        host_states.enter(IngestLogItem::Retired("h".into()), at(retired_s + 5.0), None);
        assert_eq!(seconds(&host_states.through_checkpoint().host_state("h").loss_periods()), periods);
    }
}

#[test]
fn a_long_request_is_remembered_until_it_is_sealed_or_for_as_long_as_the_loss_that_cut_it_off() {
    let mut host_states = HostStates::of_all();
    for number in (0..3).chain(4..90) {
        let mut shipped = dated(number);
        shipped.batches[0].open_for_s = NonZeroU16::new(20);
        host_states.ship(shipped);
        host_states.host_state("h").unlinked.clear();
    }
    let kept = seconds(&host_states.through_checkpoint().host_state("h").long_requests.0);
    assert_eq!((kept[0][0], kept[kept.len() - 1][1]), (880, 989));
    assert!(kept.iter().all(|&[_, until_s]| !(935..965).contains(&until_s)), "{kept:?}");
}

#[test]
fn missing_batches_are_a_hole_and_no_pause_even_if_their_agent_declares_no_coverage() {
    for (next_number, lapse) in [(1, Lapse::Paused), (9, Lapse::Missing)] {
        let (mut host_states, mut later) = (HostStates::of_all(), dated(next_number));
        later.batches[0] = BatchArrival { number: next_number, ..dated(9).batches.remove(0) };
        [dated(0), later].into_iter().for_each(|shipped| host_states.ship(shipped));
        let batches = [900, 909].map(|seconds| Batch::empty("host".into(), seconds * SECOND_NS));
        let linked = link(host_states.host_state("h"), &batches, |_| Default::default());
        assert_eq!(Vec::from_iter(linked.progress.uncovered.iter().map(|it| it.lapse)), [lapse]);
    }
}

/// As after a restore from a backup that is older than the host.
#[test]
fn spans_that_are_missing_before_a_hosts_first_known_batch_are_dated_from_the_backup() {
    let mut host_states = HostStates::of_all();
    host_states.ship(dated(5));
    assert_eq!(host_states.ledger("h").dropped, 50);
    let (mut state, host_state) = (State::default(), &mut host_states.host_state("h").host_state);
    state.begin_restore(1, Vec::new());
    host_state.date_first_loss(host_state.losses.undated_until_ns.unwrap(), "h".into(), &state.hosts);
    assert_eq!(seconds(&host_state.loss_periods()), [[0, 905]]);
}

#[test]
fn one_missing_batch_is_a_hole_even_if_its_agent_declares_no_coverage() {
    let (mut host_states, mut later) = (HostStates::of_all(), dated(2));
    let watermark_ns = 900 * SECOND_NS + SECOND_NS / 2;
    later.batches[0] = BatchArrival::new(2, 10, watermark_ns, Taken::Stored { bytes: 0..1, watermark_ns });
    [dated(0), later].into_iter().for_each(|shipped| host_states.ship(shipped));
    assert_eq!(host_states.ledger("h").dropped, 10);
    let batches = [900 * SECOND_NS, watermark_ns].map(|time_ns| Batch::empty("host".into(), time_ns));
    let linked = link(host_states.host_state("h"), &batches, |_| Default::default());
    assert!(linked.progress.uncovered.iter().any(|it| it.lapse == Lapse::Missing), "the hole marks no request");
}

#[test]
fn a_drop_that_its_agent_counts_is_no_such_hole() {
    let (mut host_states, mut later) = (HostStates::of_all(), dated(1));
    later.report.dropped.insert("missed".into(), 1);
    [dated(0), later].into_iter().for_each(|shipped| host_states.ship(shipped));
    let until_ns = host_states.host_state("h").loss_periods()[0].until_ns;
    let linked = link(host_states.host_state("h"), &[Batch::empty("host".into(), until_ns)], |_| Default::default());
    assert!(linked.progress.uncovered.is_empty());
}

/// Its capture is 20 s behind, so the spans that it has dropped can be older than any cut. Its batches are pushed back.
#[test]
fn a_drop_before_any_watermark_reaches_back_to_the_hosts_greeting() {
    let mut host_states = HostStates::of_all();
    let mut greeting = arrival("h", 1, 0..0);
    greeting.batches.push(BatchArrival::new(0, 0, at(1.0).time_ns, Taken::Greeting));
    host_states.enter(log_object(), at(1.0), Some(vec![greeting]));
    for (second, dropped) in [(37.0, 0), (38.0, 1)] {
        let mut refused = Arrival { backlog_since_ns: Some(at(21.0).time_ns), ..arrival("h", 1, 0..0) };
        refused.report.dropped.insert("spool_full".into(), dropped);
        host_states.enter(log_object(), at(second), Some(vec![refused]));
    }
    assert_eq!(seconds(&host_states.host_state("h").loss_periods()), [[1001, 1038]]);
}

#[test]
fn a_stream_that_only_greeted_leaves_a_period_if_a_later_run_has_the_hosts_first_batch() {
    for (stream, began_by_s, expected) in [(2, 8.0, vec![[1001, 1009]]), (2, 1.2, vec![]), (1, 8.0, vec![])] {
        let (mut host_states, mut greeting) = (HostStates::of_all(), arrival("h", 1, 0..0));
        greeting.batches.push(BatchArrival::new(0, 0, at(1.0).time_ns, Taken::Greeting));
        host_states.enter(log_object(), at(1.0), Some(vec![greeting]));
        host_states = host_states.through_checkpoint();
        let (mut first, watermark_ns) = (arrival("h", stream, 0..1), at(9.0).time_ns);
        first.batches[0] = BatchArrival {
            run_began_by_ns: Some(at(began_by_s).time_ns),
            ..BatchArrival::new(u64::from(stream == 1), 10, watermark_ns, Taken::Stored { bytes: 0..1, watermark_ns })
        };
        host_states.enter(log_object(), at(9.0), Some(vec![first]));
        assert_eq!(seconds(&host_states.host_state("h").loss_periods()), expected, "{stream} {began_by_s}");
    }
}

/// Ships a batch that its agent takes to have been cut at some second, and that comes at another.
fn ship_at(host_states: &mut HostStates, number: u64, cut_s: f64, at_s: f64) {
    let (mut shipped, watermark_ns) = (arrival("h", 1, number..number + 1), at(cut_s).time_ns);
    shipped.batches[0] = BatchArrival::new(number, 10, watermark_ns, Taken::Stored { bytes: 0..1, watermark_ns });
    host_states.enter(log_object(), at(at_s), Some(vec![shipped]));
}

/// The snapshot is of second 2, and its copy is first heard at second 16.
fn branched() -> HostStates {
    let mut host_states = HostStates::of_all();
    (0..15).for_each(|number| ship_at(&mut host_states, number, number as f64, number as f64));
    ship_at(&mut host_states, 3, 2.5, 16.0);
    ship_at(&mut host_states, 4, 16.2, 16.3);
    host_states
}

#[test]
fn a_revert_leaves_a_period_up_to_its_first_answer_and_a_copy_leaves_none() {
    let mut host_states = branched();
    assert_eq!(seconds(&host_states.host_state("h").loss_periods()), [[1014, 1016]]);
    (15..18).for_each(|number| ship_at(&mut host_states, number, number as f64, 17.0));
    assert!(host_states.host_state("h").loss_periods().is_empty());
}

#[test]
fn what_is_cut_before_that_answer_goes_by_the_next_anchor() {
    for mut host_states in [branched(), branched().through_checkpoint()] {
        let batches = Vec::from_iter((0..17).map(|index| {
            let anchor = Some(ClockAnchor { offset_ns: index, uncertainty_ns: 1 });
            Batch { anchor, ..Batch::empty("h".into(), START_NS + index) }
        }));
        let mut step = |batches| link(host_states.host_state("h"), batches, |_| Default::default());
        assert!(!step(&batches[..15]).is_undated);
        assert!(step(&batches[15..16]).is_undated, "it left by the snapshot's time");
        assert!(!step(&batches[16..]).is_undated);
    }
}
