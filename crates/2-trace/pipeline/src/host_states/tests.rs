mod dormant;
mod last_reports;
mod overtaking;
mod periods;
mod snapshots;

use std::ops::Range;
use std::sync::Arc;

use reqpath_blobs::BlobId;
use reqpath_catalog::migration::LeftHost;
use reqpath_catalog::{Arrival, BatchArrival, Taken};
use reqpath_platform::NodeId;
use reqpath_records::{Batch, ClockAnchor, Overtaken, Parting, Position, Span, SpanId, StreamId, StreamReport, Unsent};

use super::*;
use crate::link_stage::tests::{call, hanging, link};
use crate::linking::{Host, HostStates};

const BLOB: BlobId = BlobId { writer: NodeId(1), generation: 1, number: 1 };
const START_NS: i64 = 1000 * SECOND_NS;

/// Batches of ten spans, from an agent that has no others waiting.
fn arrival(host: &str, stream: u64, numbers: Range<u64>) -> Arrival {
    let (captured, acknowledged) = (numbers.end * 10, numbers.start * 10);
    let taken = Taken::Stored { bytes: 0..1, watermark_ns: 0 };
    Arrival {
        host: host.into(),
        stream: StreamId(stream),
        report: StreamReport { captured, acknowledged, in_flight: captured - acknowledged, ..Default::default() },
        batches: numbers.map(|number| BatchArrival::new(number, 10, 0, taken.clone())).collect(),
        position: None,
        left_out: None,
        recalled: Some(Vec::new()),
        backlog_since_ns: None,
        finished: Vec::new(),
    }
}

fn at(seconds: f64) -> Moment {
    let uptime_ns = (seconds * 1e9) as i64;
    Moment { time_ns: START_NS + uptime_ns, uptime_ns }
}

fn log_object() -> IngestLogItem {
    IngestLogItem::LogObject { blob: BLOB, head: 0..1, readers: Vec::new() }
}

impl HostStates {
    pub fn of_all() -> Self {
        HostStates {
            host_partitions: HostPartition::all().map(|host_partition| (host_partition, Kept::default())).collect(),
            ..HostStates::at(1, 1)
        }
    }

    fn next<T>(&mut self, item: IngestLogItem, at: Moment, content: Option<T>) -> Vec<Read<T>> {
        self.log_objects_position += 1;
        vec![Read { entry: Arc::new(IngestLogEntry { position: self.log_objects_position - 1, at, item }), content }]
    }

    fn enter(&mut self, item: IngestLogItem, at: Moment, arrivals: Option<Vec<Arrival>>) {
        let reads = self.next(item, at, arrivals);
        self.take_log_objects(reads, self.log_objects_position, i64::MIN);
    }

    fn ship(&mut self, arrival: Arrival) {
        self.enter(log_object(), at(0.0), Some(vec![arrival]));
    }

    fn seal(&mut self, host: &str, ordinals: Range<u64>) {
        let sealed = Some(Section { sealed: vec![(host.into(), ordinals.collect())], ..Section::default() });
        let reads = self.next(IngestLogItem::Receipt { blob: BLOB, head: 0..1 }, at(0.0), sealed);
        self.take_receipts(&reads, self.log_objects_position);
    }

    fn host_state(&mut self, host: &str) -> &mut Host {
        self.hosts.get_mut(&host.into()).unwrap()
    }

    fn ledger(&mut self, host: &str) -> Ledger {
        let ledger = self.host_state(host).ledger();
        assert!(ledger.adds_up(), "{ledger:?}");
        ledger
    }

    fn ordinals(&mut self, host: &str) -> Vec<u64> {
        self.host_state(host).batches().map(|batch| batch.ordinals.start).collect()
    }
}

#[test]
fn a_repeat_is_dropped_and_a_new_stream_starts_again() {
    let mut host_states = HostStates::of_all();
    [(1, 0..2), (1, 0..3), (1, 0..1), (2, 0..1)]
        .into_iter()
        .for_each(|(it, numbers)| host_states.ship(arrival("h", it, numbers)));
    let ledger = host_states.ledger("h");
    assert_eq!((ledger.captured, ledger.stored, ledger.in_flight, ledger.pending), (40, 40, 0, 40));
    assert_eq!(host_states.ordinals("h"), [0, 10, 20, 30]);
}

#[test]
fn a_belated_batch_of_an_earlier_stream_does_not_set_the_watermark_back() {
    let mut host_states = HostStates::of_all();
    for (stream, watermark_ns) in [(2, START_NS), (1, START_NS - 20 * SECOND_NS)] {
        let mut shipped = arrival("h", stream, 0..1);
        shipped.batches[0].taken = Taken::Stored { bytes: 0..1, watermark_ns };
        host_states.ship(shipped);
    }
    assert_eq!(host_states.host_state("h").watermark_ns, START_NS);
}

#[test]
fn an_earlier_starts_backlog_on_a_clock_that_is_ahead_does_not_show_its_host_as_prompt() {
    let mut host_states = HostStates::of_all();
    let dated = |mut arrival: Arrival, watermark_ns| {
        arrival.batches[0].taken = Taken::Stored { bytes: 0..1, watermark_ns };
        arrival
    };
    host_states.ship(dated(arrival("h", 1, 0..1), START_NS));
    let backlog = dated(ended(arrival("h", 2, 0..1)), START_NS + 3600 * SECOND_NS);
    host_states.enter(log_object(), at(15.0), Some(vec![arrival("h", 3, 0..0), backlog]));
    assert_eq!(host_states.host_state("h").reported_ns(), START_NS);
}

#[test]
fn refused_and_abandoned_spans_are_counted_by_reason() {
    let (mut host_states, mut shipped) = (HostStates::of_all(), arrival("h", 1, 0..5));
    shipped.batches.truncate(2);
    shipped.batches[1].taken = Taken::Refused("malformed".into());
    host_states.ship(shipped);
    assert_eq!(host_states.ledger("h").in_flight, 30);
    host_states.enter(IngestLogItem::Retired("h".into()), at(0.0), None);
    let ledger = host_states.ledger("h");
    assert_eq!((ledger.pending, ledger.refused_by_reason), (10, [("malformed".into(), 10)].into()));
    assert_eq!(ledger.dropped_by_reason, [("host_retired".into(), 30)].into());
}

#[test]
fn damaged_batches_that_had_been_taken_before_are_not_refused_too() {
    for (damaged, taken, per_shipment) in [([1, 2, 3], 3, 6), ([0, 2, 4], 3, 1), ([1, 2, 3], 1, 2), ([1, 2, 3], 5, 6)] {
        let mut host_states = HostStates::of_all();
        host_states.ship(arrival("h", 1, 0..taken));
        // The agent knows only their sum, which it gives to the last.
        let mut batches = arrival("h", 1, 0..6).batches;
        for (number, spans) in damaged.into_iter().zip([0, 0, 30]) {
            (batches[number].spans, batches[number].taken) = (spans, Taken::Refused("malformed".into()));
        }
        let mut acknowledged = 0;
        for batches in batches.chunks(per_shipment) {
            let report =
                StreamReport { captured: 60, acknowledged, in_flight: 60 - acknowledged, ..Default::default() };
            host_states.ship(Arrival { report, batches: batches.to_vec(), ..arrival("h", 1, 0..0) });
            acknowledged += batches.iter().map(|batch| u64::from(batch.spans)).sum::<u64>();
        }
        let lost = 10 * damaged.iter().filter(|&&number| number as u64 >= taken).count() as u64;
        let ledger = host_states.ledger("h");
        assert_eq!((ledger.stored, ledger.refused, ledger.in_flight), (60 - lost, lost, 0));
    }
}

#[test]
fn spans_acknowledged_before_a_restore_are_counted_as_lost() {
    let mut host_states = HostStates::of_all();
    host_states.ship(arrival("h", 1, 3..4));
    let ledger = host_states.ledger("h");
    assert_eq!((ledger.captured, ledger.stored, ledger.dropped), (40, 10, 30));
}

#[test]
fn an_agent_with_an_old_disk_does_not_lower_the_counts() {
    let (mut host_states, mut from_old_disk) = (HostStates::of_all(), arrival("h", 1, 1..2));
    from_old_disk.report.ended = true;
    [arrival("h", 1, 0..5), from_old_disk].into_iter().for_each(|arrival| host_states.ship(arrival));
    assert_eq!((host_states.ledger("h").captured, host_states.ledger("h").stored), (50, 50));
}

#[test]
fn an_old_disk_does_not_count_as_lost_in_a_crash_what_was_shipped() {
    for (made, lost) in [(35, 0), (50, 0), (54, 4)] {
        let (mut host_states, mut from_old_disk) = (HostStates::of_all(), arrival("h", 1, 1..2));
        let dropped = [("agent_crashed".into(), made - 20)].into();
        from_old_disk.report = StreamReport { ended: true, captured: made, dropped, ..from_old_disk.report };
        [arrival("h", 1, 0..5), from_old_disk].into_iter().for_each(|arrival| host_states.ship(arrival));
        assert_eq!((host_states.ledger("h").captured, host_states.ledger("h").dropped), (50 + lost, lost));
    }
}

#[test]
fn a_repeat_of_spans_that_were_counted_as_missing_is_dropped() {
    let mut host_states = HostStates::of_all();
    [0..1, 3..3, 1..3, 2..4].into_iter().for_each(|numbers| host_states.ship(arrival("h", 1, numbers)));
    let ledger = host_states.ledger("h");
    assert_eq!((host_states.ordinals("h"), ledger.captured, ledger.dropped), (vec![0, 30], 40, 20));
}

#[test]
fn so_is_one_that_was_cut_later_than_the_batch_after_it() {
    let mut host_states = HostStates::of_all();
    for (number, cut_s) in [(0, 990), (2, 992), (1, 993)] {
        host_states.ship(cut_from(cut_s, arrival("h", 1, number..number + 1)));
    }
    let ledger = host_states.ledger("h");
    assert_eq!((ledger.captured, ledger.stored, ledger.dropped), (30, 20, 10));
}

#[test]
fn after_a_lost_checkpoint_an_ended_stream_keeps_what_the_ingest_log_has_and_takes_no_repeat() {
    let (mut host_states, mut ended) = (HostStates::of_all(), reqpath_catalog::Account::default());
    ended.hear(StreamId(1), StreamReport { ended: true, ..arrival("h", 1, 5..5).report }, at(1.0).time_ns);
    for (host, kept) in [("h", 3..5), ("quiet", 5..5)] {
        host_states.hosts.insert(host.into(), HostState::after_loss(ended.after_loss(), 1000).into());
        host_states.ship(arrival(host, 1, kept));
        host_states.enter(log_object(), at(2.0), Some(vec![arrival(host, 1, 2..5)]));
    }
    let ledgers = ["h", "quiet"].map(|host| host_states.ledger(host)).map(|it| (it.captured, it.pending, it.dropped));
    assert_eq!(ledgers, [(50, 20, 30), (50, 0, 50)]);
}

#[test]
fn a_stream_that_waits_behind_an_old_one_is_not_taken_for_lost_after_a_further_restart() {
    let mut host_states = HostStates::of_all();
    let greeting = |stream, in_flight| {
        let report = StreamReport { captured: in_flight, in_flight, ..Default::default() };
        let batches = vec![BatchArrival::new(0, 0, 0, Taken::Greeting)];
        Arrival { report, batches, ..arrival("h", stream, 0..0) }
    };
    let mut old = arrival("h", 1, 0..1);
    old.report.ended = true;
    for (at_s, arrival) in [(0.0, greeting(2, 30)), (70.0, greeting(3, 0)), (80.0, old)] {
        host_states.enter(log_object(), at(at_s), Some(vec![arrival]));
        assert_eq!(host_states.ledger("h").dropped, 0);
    }
    let mut running = arrival("h", 3, 0..1);
    running.batches[0].number = 1;
    host_states.enter(log_object(), at(90.0), Some(vec![running]));
    assert_eq!(host_states.ledger("h").dropped_by_reason, [("spool_lost".into(), 30)].into());
}

#[test]
fn a_new_stream_does_not_get_the_ordinals_that_receipts_give_to_a_lost_log_object() {
    let mut host_states = HostStates::of_all();
    host_states.ship(arrival("h", 1, 0..1));
    host_states.enter(log_object(), at(0.0), None);
    host_states.seal("h", 0..17);
    host_states.ship(arrival("h", 2, 0..1));
    assert_eq!((host_states.ordinals("h"), host_states.ledger("h").pending), (vec![0, 17], 10));
}

#[test]
fn a_streams_first_spans_get_their_ordinals_again_if_a_lost_log_object_held_them() {
    for (first_cut_s, ordinals, pending) in [(999, vec![0, 10], 3), (1001, vec![0, 17], 10)] {
        let mut host_states = HostStates::of_all();
        [0..1, 1..1].into_iter().for_each(|numbers| host_states.ship(ended(arrival("h", 1, numbers))));
        host_states.enter(log_object(), at(0.0), None);
        host_states.seal("h", 0..17);
        let mut host_states = host_states.through_checkpoint();
        host_states.enter(log_object(), at(9.0), Some(vec![cut_from(first_cut_s, arrival("h", 2, 0..1))]));
        assert_eq!((host_states.ordinals("h"), host_states.ledger("h").pending), (ordinals, pending));
    }
}

/// The lost log object held the first stream's last report and the second one's first batch, of which seven spans are
/// sealed.
#[test]
fn they_are_looked_for_in_the_traces_if_it_also_held_the_end_of_the_stream_before() {
    let mut host_states = HostStates::of_all();
    host_states.ship(arrival("h", 1, 0..1));
    host_states.enter(log_object(), at(0.0), None);
    host_states.seal("h", 0..17);
    host_states.enter(log_object(), at(9.0), Some(vec![cut_from(999, arrival("h", 2, 0..1))]));
    let mut host_states = host_states.through_checkpoint();
    let batch = |ids: Range<u64>| Batch { spans: ids.map(call).collect(), ..Batch::empty("host".into(), 2 * START_NS) };
    host_states.host_state("h").unlinked.pop_front();
    let linked = link(host_states.host_state("h"), &[batch(10..20)], |between_ns| {
        assert_eq!(between_ns, (START_NS, START_NS));
        (0..17).map(SpanId).collect()
    });
    let ids = linked.fragments.iter().flat_map(|it| it.spans()).map(|span| span.id.0);
    assert_eq!(BTreeSet::from_iter(ids), [17, 18, 19].into());
    assert_eq!(host_states.ledger("h").pending, 3, "sealed spans are linked again");
}

#[test]
fn a_host_that_has_only_greeted_is_behind_since_then() {
    let (mut host_states, mut greeting) = (HostStates::of_all(), arrival("h", 1, 0..1));
    greeting.batches[0].taken = Taken::Greeting;
    [1.0, 5.0].into_iter().for_each(|at_s| host_states.enter(log_object(), at(at_s), Some(vec![greeting.clone()])));
    assert_eq!(host_states.through_checkpoint().host_state("h").reported_ns(), at(1.0).time_ns);
}

#[test]
fn a_watermark_from_the_future_says_nothing_of_how_far_a_host_has_come() {
    let (mut host_states, mut ahead) = (HostStates::of_all(), arrival("h", 1, 0..1));
    ahead.batches[0].taken = Taken::Stored { bytes: 0..1, watermark_ns: at(3600.0).time_ns };
    host_states.enter(log_object(), at(30.0), Some(vec![ahead]));
    assert!(host_states.host_state("h").watermark_ns < at(30.0).time_ns, "it passes as prompt");
}

#[test]
fn an_agent_that_restarted_in_an_outage_has_shipped_only_as_far_as_its_backlog_has_come() {
    let (mut host_states, mut greeting) = (HostStates::of_all(), cut_from(1005, arrival("h", 2, 0..1)));
    (greeting.batches[0].taken, greeting.batches[0].spans) = (Taken::Greeting, 0);
    host_states.ship(cut_from(1000, arrival("h", 1, 0..1)));
    host_states.host_state("h").unlinked.clear();
    let shipped_s = |host_states: &mut HostStates, arrival| {
        host_states.enter(log_object(), at(20.0), Some(vec![arrival]));
        (host_states.host_state("h").shipped_through_ns - START_NS) / SECOND_NS
    };
    let old = [cut_from(1001, arrival("h", 1, 1..2)), arrival("h", 1, 2..2)].map(ended);
    let arrivals = [arrival("h", 2, 0..0), greeting].into_iter().chain(old);
    assert_eq!(Vec::from_iter(arrivals.map(|arrival| shipped_s(&mut host_states, arrival))), [0, 0, 1, 1]);
    let farewell = [Batch { last: true, ..Batch::empty("host".into(), START_NS) }];
    assert!(
        !link(host_states.host_state("h"), &farewell, |_| unreachable!()).progress.last,
        "the next stream is awaited"
    );

    let mut new = cut_from(1006, arrival("h", 2, 0..1));
    new.batches[0].number = 1;
    assert_eq!(shipped_s(&mut host_states, new), 20);
    assert!(link(host_states.host_state("h"), &farewell, |_| unreachable!()).progress.last);
}

#[test]
fn a_stream_whose_spool_was_lost_does_not_keep_its_host_back() {
    let mut host_states = HostStates::of_all();
    host_states.ship(cut_from(1000, arrival("h", 1, 0..1)));
    let pushed_back = Arrival { backlog_since_ns: Some(at(50.0).time_ns), ..arrival("h", 2, 0..0) };
    host_states.enter(log_object(), at(60.0), Some(vec![pushed_back]));
    assert_eq!(host_states.host_state("h").shipped_through_ns, at(50.0).time_ns);
}

#[test]
fn the_spans_of_an_ended_stream_are_counted_though_its_last_report_was_in_a_lost_log_object() {
    let (mut host_states, mut known) = (HostStates::of_all(), reqpath_catalog::Account::default());
    host_states.ship(arrival("h", 1, 0..1));
    for (stream, batches) in [(1, 3), (2, 4)] {
        known.hear(StreamId(stream), ended(arrival("h", stream, batches..batches)).report, START_NS);
    }
    host_states.host_state("h").account.note_unread(&known);
    let mut host_states = host_states.through_checkpoint();
    for (repeat, stored) in [(0..1, 10), (1..2, 20), (1..3, 30)] {
        host_states.ship(arrival("h", 1, repeat));
        let ledger = host_states.ledger("h");
        assert_eq!((ledger.captured, ledger.stored, ledger.dropped), (70, stored, 70 - stored));
    }
}

#[test]
fn the_ingest_log_keeps_a_hosts_last_arrival_until_the_catalog_is_told_of_it() {
    let mut host_states = HostStates::of_all();
    [0..1, 1..2].into_iter().for_each(|numbers| host_states.ship(arrival("h", 1, numbers)));
    host_states.seal("h", 0..20);
    let host_state = host_states.host_state("h");
    host_state.linked = std::mem::take(&mut host_state.unlinked);
    host_state.forget_sealed(START_NS);
    assert_eq!([0.9, 1.1].map(|at_s| host_states.oldest_position(at(at_s))), [2, 4]);
}

#[test]
fn receipts_are_not_believed_for_a_stream_that_began_after_a_lost_log_object() {
    let mut host_states = HostStates::of_all();
    let shipped = [Some(vec![arrival("h", 1, 0..1)]), None, Some(vec![arrival("h", 2, 0..1)])];
    let log_objects =
        Vec::from_iter(shipped.into_iter().flat_map(|arrivals| host_states.next(log_object(), at(0.0), arrivals)));
    let restarted = load::restarted_after_a_lost_log_object(&log_objects);
    host_states.take_log_objects(log_objects, 4, i64::MIN);
    let sealed = Some(Section { sealed: vec![("h".into(), Vec::from_iter(0..15))], ..Section::default() });
    let mut receipts = host_states.next(IngestLogItem::Receipt { blob: BLOB, head: 0..1 }, at(0.0), sealed);
    assert_eq!(host_states.take_out_misnumbered(&mut receipts, &restarted), [4]);
    host_states.take_receipts(&receipts, 5);
    assert_eq!(host_states.ledger("h").pending, 10);
}

/// Its first owner may have read the log object, and its receipts go by the ordinals that it gave.
#[test]
fn a_lost_log_object_costs_only_its_own_spans_and_moves_no_ordinal() {
    let mut host_states = HostStates::of_all();
    host_states.enter(log_object(), at(0.0), Some(vec![arrival("h", 1, 0..1), arrival("other", 2, 0..1)]));
    host_states.enter(log_object(), at(0.0), None);
    host_states.ship(arrival("h", 1, 3..4));
    let ledger = host_states.ledger("h");
    assert_eq!((host_states.ordinals("h"), ledger.pending, ledger.dropped), (vec![0, 30], 20, 20));
    assert_eq!((host_states.ledger("other").pending, host_states.ledger("other").dropped), (10, 0));
}

#[test]
fn a_receipt_that_nothing_can_stand_in_for_costs_only_what_was_pending_before_it() {
    let mut host_states = HostStates::of_all();
    host_states.ship(arrival("h", 1, 0..2));
    host_states.seal("h", 0..4);
    let lost = host_states.next::<()>(IngestLogItem::Receipt { blob: BLOB, head: 0..1 }, at(0.0), None);
    host_states.ship(arrival("h", 1, 2..3));
    host_states.host_state("h").write_off_before(lost[0].entry.position);
    let ledger = host_states.ledger("h");
    assert_eq!(
        (ledger.in_traces, ledger.pending, ledger.dropped_by_reason),
        (4, 10, [("written_off".into(), 16)].into())
    );
}

#[test]
fn a_checkpoint_gives_back_what_is_left_to_link() {
    let mut host_states = HostStates::of_all();
    host_states.ship(arrival("h", 1, 0..4));
    let host_state = host_states.host_state("h");
    host_state.host_state.linked.extend(host_state.host_state.unlinked.drain(..3));
    [0..12, 20..30].into_iter().for_each(|ordinals| host_states.seal("h", ordinals));
    host_states.host_state("h").forget_sealed(START_NS);

    let mut positional = HostStates::of_all();
    let (forgotten, hosts) = saved::positional::decode(include_bytes!("../../fixtures/checkpoint-part-v2")).unwrap();
    assert_eq!(forgotten.captured, 0);
    positional.hosts.extend(hosts.into_iter().map(|(name, host_state)| (name, host_state.into())));
    for mut restored in [host_states.through_checkpoint(), positional] {
        assert_eq!((restored.ordinals("h"), restored.host_state("h").unlinked.len()), (vec![10, 20, 30], 3));
        assert_eq!(restored.ledger("h"), host_states.ledger("h"));
    }
}

#[test]
fn a_checkpoint_of_the_first_release_opens() {
    let (account, heard, watermark_ns, shipped_through_ns, doubted_below, checkpoint) = Default::default();
    let batches = [0..4, 4..6].map(|ordinals| ((BLOB, 0..1), ordinals)).into();
    let (name, first_ordinal, next_ordinal) = ("host".into(), 0, 6);
    let left = LeftHost {
        name,
        account,
        heard,
        watermark_ns,
        shipped_through_ns,
        doubted_below,
        checkpoint,
        first_ordinal,
        next_ordinal,
        batches,
    };
    let saved = postcard::to_stdvec(&(1u8, 4u64, vec![call(2)], &b"models"[..])).unwrap();
    let host_state = released::host_state_of(left, Some(saved.into()), START_NS).unwrap();
    assert_eq!(Vec::from_iter(host_state.sealed.missing(0..6)), [2, 4, 5]);
    assert_eq!(
        (&host_state.survivors[..], &host_state.models[..], host_state.unlinked.len()),
        (&[call(2)][..], &b"models"[..], 1)
    );
}

#[test]
fn a_receipt_cannot_seal_a_span_twice_or_more_than_was_stored() {
    let mut host_states = HostStates::of_all();
    host_states.ship(arrival("h", 1, 0..1));
    (0..2).for_each(|_| host_states.seal("h", 0..6));
    assert_eq!((host_states.ledger("h").in_traces, host_states.ledger("h").pending), (6, 4));
    host_states.seal("h", 6..12);
    assert_eq!((host_states.ledger("h").in_traces, host_states.ledger("h").pending), (10, 0));
}

#[test]
fn a_host_with_a_pending_span_is_never_dormant() {
    let mut host_states = HostStates::of_all();
    host_states.ship(arrival("h", 1, 0..1));
    host_states.host_state("h").models = "models".into();
    for (sealed, keeps_models) in [(0..9, true), (9..10, false)] {
        host_states.seal("h", sealed);
        host_states.host_state("h").rest_if_dormant(START_NS + 3600 * SECOND_NS);
        assert_eq!(!host_states.host_state("h").models.is_empty(), keeps_models);
    }
}

#[test]
fn doubt_lasts_until_an_agent_has_caught_up_and_been_answered() {
    let mut host_states = HostStates::of_all();
    let doubted =
        |host_states: &mut HostStates| (0..1000).take_while(|&it| host_states.host_state("a").doubt.covers(it)).count();
    host_states.ship(arrival("a", 1, 0..2));
    assert_eq!(doubted(&mut host_states), 0);
    host_states.enter(IngestLogItem::Outage, at(0.0), None);
    let (repeat, mut unanswered) = (arrival("a", 1, 0..2), arrival("a", 1, 5..6));
    let with_backlog = Arrival { backlog_since_ns: Some(0), ..arrival("a", 1, 2..4) };
    unanswered.report.acknowledged = 40;
    for arrival in [repeat.clone(), repeat, with_backlog, arrival("a", 1, 4..5), unanswered] {
        host_states.ship(arrival);
        assert_eq!((doubted(&mut host_states), host_states.trusted(&["a".into()]).len()), (1000, 0));
    }
    host_states.ship(arrival("a", 1, 6..7));
    assert_eq!((doubted(&mut host_states), host_states.trusted(&["a".into()]).len()), (70, 1));
}

#[test]
fn a_backlog_behind_the_horizon_counts_as_lag_until_it_is_sealed() {
    let (mut host_states, mut backlog) = (HostStates::of_all(), arrival("a", 1, 0..3));
    let cuts_ns = [-60, -30, -1].map(|seconds| START_NS + seconds * SECOND_NS);
    backlog.batches.iter_mut().zip(cuts_ns).for_each(|(batch, cut_ns)| batch.cut_ns = cut_ns);
    let reads = host_states.next(log_object(), at(0.0), Some(vec![backlog]));
    host_states.take_log_objects(reads, host_states.log_objects_position, START_NS);
    for (sealed, age_s) in [(0..9, 60), (9..10, 30), (10..20, 1), (20..30, 0)] {
        host_states.seal("a", sealed);
        assert_eq!(host_states.host_state("a").lag(START_NS).cluster_ns, age_s * SECOND_NS);
        assert_eq!(
            host_states.through_checkpoint().host_state("a").lag(START_NS).cluster_ns,
            age_s * SECOND_NS,
            "for a next owner"
        );
    }
}

#[test]
fn what_an_agent_has_yet_to_ship_is_no_lag_of_the_cluster() {
    let (mut host_states, since_ns) = (HostStates::of_all(), START_NS - 100 * SECOND_NS);
    let slow = cut_from(since_ns / SECOND_NS - 2, arrival("a", 1, 0..3));
    host_states.ship(Arrival { backlog_since_ns: Some(since_ns), ..slow });
    let lag = host_states.host_state("a").lag(START_NS);
    assert_eq!((lag.backlog_ns, lag.cluster_ns), (102 * SECOND_NS, 2 * SECOND_NS));
}

/// As [`arrival`], from a stream whose batches were cut a second apart from this time on.
fn cut_from(first_s: i64, mut arrival: Arrival) -> Arrival {
    arrival.batches.iter_mut().zip(first_s..).for_each(|(batch, at_s)| batch.cut_ns = at_s * SECOND_NS);
    arrival
}

fn ended(mut arrival: Arrival) -> Arrival {
    arrival.report.ended = true;
    arrival
}

fn bytes_of((parts, _): &Saved) -> Vec<u8> {
    parts.iter().flat_map(|(_, part)| part.clone()).collect()
}

#[test]
fn compressed_models_are_parts_of_their_own_and_plain_ones_stay_where_the_previous_release_looks() {
    let mut host_states = HostStates::of_all();
    let saved = [("a", models::compress(b"of a")), ("b", "of b".into()), ("c", models::compress(b"of c"))];
    for (host, models) in &saved {
        host_states.ship(arrival(host, 1, 0..1));
        host_states.host_state(host).models = models.clone();
    }
    let (mut parts, _) = host_states.encode().finish(Vec::new());
    parts.retain(|(host, _)| host.is_some());
    parts.sort_unstable_by_key(|(_, models)| models.clone());
    assert_eq!(parts, [0, 2].map(|place| (Some(saved[place].0.into()), saved[place].1.clone())));
    let mut loaded = host_states.through_checkpoint();
    for (host, _) in saved {
        assert_eq!(models::plain(&loaded.host_state(host).models), format!("of {host}").as_bytes());
    }
}

impl HostStates {
    fn read(&mut self, saved @ (_, head): &Saved) {
        let bytes = bytes_of(saved);
        let part = |range: &Range<u32>| &bytes[range.start as usize..range.end as usize];
        let head = saved::Head::decode(part(head)).unwrap();
        head.parts
            .iter()
            .for_each(|(host_partition, range)| self.decode_part(&head, *host_partition, part(range)).unwrap());
        for (host, range) in self.models_in(&head) {
            self.hosts.get_mut(&host).unwrap().models = part(&range).to_vec().into();
        }
    }

    pub fn through_checkpoint(&self) -> HostStates {
        let mut host_states = HostStates::of_all();
        host_states.read(&self.encode().finish(Vec::new()));
        host_states.saved_horizon_ns = self.saved_horizon_ns;
        host_states
    }
}

#[test]
fn an_earlier_start_that_is_first_heard_after_the_present_one_does_not_close_the_host() {
    let mut host_states = HostStates::of_all();
    [cut_from(9, arrival("h", 2, 0..1)), cut_from(8, arrival("h", 1, 0..1))]
        .into_iter()
        .for_each(|it| host_states.ship(it));
    for (stream, is_closed) in [(1, false), (2, true)] {
        host_states.ship(ended(arrival("h", stream, 1..1)));
        assert_eq!(host_states.host_state("h").account.is_closed(), is_closed);
    }
}

#[test]
fn the_running_stream_stays_open_and_whole_behind_any_number_of_old_ones() {
    let mut host_states = HostStates::of_all();
    let mut greeting = arrival("h", 0, 0..3);
    greeting.batches.truncate(1);
    host_states.ship(greeting);
    for _old_copy in 0..2 {
        for stream in 1..=70 {
            host_states.enter(log_object(), at(stream as f64 * 2.0), Some(vec![ended(arrival("h", stream, 0..1))]));
            assert!(
                !host_states.host_state("h").account.is_closed() && host_states.ledger("h").dropped == 0,
                "{stream}"
            );
        }
        host_states = host_states.through_checkpoint();
    }
    host_states.ship(ended(arrival("h", 0, 1..3)));
    let ledger = host_states.ledger("h");
    assert_eq!((ledger.captured, ledger.stored, host_states.host_state("h").account.is_closed()), (730, 730, true));
}

#[test]
fn each_kind_of_loss_gets_its_time_and_a_next_owner_knows_it() {
    let mut host_states = HostStates::of_all();
    let mut ship = |at_s: i64, stream, number: u64, change: fn(&mut Arrival)| {
        let (mut arrival, cut_ns) = (arrival("h", stream, number..number + 1), START_NS + at_s * SECOND_NS);
        (arrival.batches[0].cut_ns, arrival.batches[0].taken) =
            (cut_ns, Taken::Stored { bytes: 0..1, watermark_ns: cut_ns });
        change(&mut arrival);
        host_states.enter(log_object(), at(at_s as f64), Some(vec![arrival]));
    };
    let dropping = |it: &mut Arrival| {
        it.report.captured += 7;
        it.report.dropped.insert("spool_full".into(), 7);
    };
    ship(0, 1, 0, |_| {});
    ship(10, 1, 1, |_| {});
    ship(20, 1, 2, dropping);
    ship(30, 1, 3, dropping);
    ship(40, 2, 0, |_| {});
    ship(50, 2, 1, |_| {});
    ship(60, 2, 2, |it| it.batches[0].taken = Taken::Refused("malformed".into()));
    ship(70, 2, 3, |_| {});
    ship(80, 2, 9, |_| {});
    let periods = host_states.through_checkpoint().host_state("h").losses.periods();
    let seconds = periods.iter().map(|it| [it.from_ns, it.until_ns].map(|ns| (ns - START_NS) / SECOND_NS));
    assert_eq!(Vec::from_iter(seconds), [[10, 20], [30, 40], [50, 60], [70, 80]]);
}

#[test]
fn two_agents_under_one_name_lose_only_the_time_in_which_one_restarts() {
    let mut host_states = HostStates::of_all();
    for at_s in 0..200 {
        for (stream, seconds) in [(1, 0..200), (2, 5..30), (3, 40..200)].into_iter().filter(|it| it.1.contains(&at_s)) {
            let (number, cut_ns) = (at_s - seconds.start, START_NS + at_s as i64 * SECOND_NS + stream as i64);
            let mut arrival = arrival("h", stream, number..number + 1);
            (arrival.batches[0].cut_ns, arrival.batches[0].taken) =
                (cut_ns, Taken::Stored { bytes: 0..1, watermark_ns: cut_ns });
            host_states.enter(log_object(), at(at_s as f64 + 0.5), Some(vec![arrival]));
        }
        let periods = host_states.through_checkpoint().host_state("h").losses.periods();
        let seconds = periods.iter().map(|it| [it.from_ns, it.until_ns].map(|ns| (ns - START_NS) / SECOND_NS));
        assert!(at_s == 5 || seconds.eq((at_s >= 40).then_some([29, 40])), "at {at_s} s: {periods:?}");
    }
}

#[test]
fn a_next_owner_answers_with_the_last_reports_and_not_for_a_host_that_has_none() {
    let mut host_states = HostStates::of_all();
    host_states.ship(arrival("host", 1, 0..1));
    assert!(!host_states.instance_reports(at(0.0)).host_partitions.contains(&HostPartition::of("host".into())));
    host_states.host_state("host").reports = Some(vec![hanging()]);
    let successor = host_states.through_checkpoint();
    let reports = successor.instance_reports(at(5.0));
    assert_eq!((reports.host_partitions.len(), reports.items), (HostPartition::all().count(), vec![hanging()]));
    assert_eq!(successor.instance_reports(at(30.0)).items[0].stuck, [], "its agent has long been silent");
}

#[test]
fn host_partitions_that_have_passed_through_different_workers_are_loaded_together() {
    let mut holdings = Vec::from_iter(
        State::default().host_partitions.iter().map(|(host_partition, it)| (host_partition, it.clone())),
    );
    for (number, (_, holding)) in (0..).zip(&mut holdings) {
        holding.resume.readers = [number % 64, 64 + number / 64].map(reqpath_records::WorkerId).into();
        holding.resume.log_objects_position += u64::from(number == 7);
    }
    let loads = resumes(holdings.iter().map(|(host_partition, holding)| (*host_partition, holding)));
    assert_eq!(
        Vec::from_iter(loads.iter().map(|(it, host_partitions)| (it.readers.len(), host_partitions.len()))),
        [(128, 4095), (2, 1)]
    );
}

#[test]
fn a_repeat_of_missing_spans_is_dropped_though_a_starved_agent_dated_it_after_their_count() {
    let (mut host_states, mut repeat) = (HostStates::of_all(), cut_from(1003, arrival("h", 1, 1..2)));
    repeat.batches[0].anchor = Some(ClockAnchor { offset_ns: 0, uncertainty_ns: 3 * SECOND_NS });
    [0..1, 2..2].into_iter().for_each(|numbers| host_states.ship(cut_from(999, arrival("h", 1, numbers))));
    host_states.enter(log_object(), at(9.0), Some(vec![repeat]));
    let ledger = host_states.ledger("h");
    assert_eq!((ledger.captured, ledger.stored, ledger.dropped), (20, 10, 10));
}

#[test]
fn batches_that_a_node_left_out_keep_their_ordinals_if_their_log_object_is_lost() {
    let (mut host_states, mut unanswered) = (HostStates::of_all(), arrival("h", 1, 1..3));
    unanswered.batches.remove(0);
    host_states.ship(arrival("h", 1, 0..1));
    host_states.enter(log_object(), at(0.0), None);
    host_states.ship(Arrival { left_out: Some(10), ..unanswered });
    host_states.ship(arrival("h", 1, 3..4));
    assert_eq!((host_states.ordinals("h"), host_states.ledger("h").dropped), (vec![0, 20, 30], 10));
}

#[test]
fn where_traces_are_gone_only_a_batch_that_may_have_been_sent_by_then_is_given_up() {
    let mut host_states = HostStates::of_all();
    host_states.ship(cut_from(900, arrival("h", 1, 0..1)));
    host_states.host_state("h").suspect_repeats(at(5.0).time_ns, (at(-60.0).time_ns, at(5.0).time_ns), Some(START_NS));
    let mut host_states = host_states.through_checkpoint();
    let unsent = Some(Unsent { first_number: 2, at_ns: at(8.0).time_ns, is_from_disk: false });
    let backlog = Arrival { position: Some(Position { unsent, ..Position::default() }), ..arrival("h", 1, 1..9) };
    host_states.enter(log_object(), at(9.0), Some(vec![cut_from(901, backlog)]));
    let ledger = host_states.ledger("h");
    assert_eq!((ledger.pending, ledger.dropped_by_reason), (70, [("written_off".into(), 20)].into()));
}

/// Of the second stream, while the first has four batches.
fn ahead(numbers: Range<u64>, spans: u64) -> Arrival {
    let parting = Some(Parting { cut_ns: 990 * SECOND_NS, since_ns: 901 * SECOND_NS, first_unsent: 4 });
    let overtaken = Some(Overtaken { stream: StreamId(1), spans, last_number: 3, parting });
    Arrival { position: Some(Position { overtaken, ..Position::default() }), ..arrival("h", 2, numbers) }
}

#[test]
fn the_backlog_pipeline_gets_a_present_that_went_ahead_after_its_backlog_and_the_ingest_log_keeps_it() {
    let mut host_states = HostStates::of_all();
    [arrival("h", 1, 0..1), ahead(0..1, 30), ended(arrival("h", 1, 1..2))]
        .into_iter()
        .for_each(|it| host_states.ship(it));
    let mut host_states =
        HostStates { log_objects_position: 4, receipts_position: 4, ..host_states.through_checkpoint() };
    assert_eq!(
        (host_states.ordinals("h"), host_states.host_state("h").unlinked.len(), host_states.ledger("h").pending),
        (vec![0, 10, 40], 2, 30)
    );
    [ahead(0..2, 20), ended(arrival("h", 1, 2..4)), arrival("h", 2, 2..3)]
        .into_iter()
        .for_each(|it| host_states.ship(it));
    assert_eq!(
        (host_states.ordinals("h"), host_states.host_state("h").unlinked.len()),
        (vec![0, 10, 20, 30, 40, 50, 60], 7)
    );
    host_states.host_state("h").unlinked.pop_front();
    assert_eq!(host_states.oldest_position(at(9.0)), 2);
}

#[test]
fn a_silent_agents_backlog_is_given_up_alike_by_its_owner_and_by_a_later_reader() {
    for is_noticed in [false, true] {
        let mut host_states = HostStates::of_all();
        [arrival("h", 1, 0..1), ahead(0..1, 30)].into_iter().for_each(|it| host_states.ship(it));
        host_states.host_state("h").give_up_silent_backlog(at(if is_noticed { 601.0 } else { 599.0 }), 0);
        assert_eq!(host_states.host_state("h").unlinked.len(), 1 + usize::from(is_noticed));
        host_states.enter(log_object(), at(700.0), Some(vec![ended(arrival("h", 1, 1..2))]));
        assert_eq!((host_states.ordinals("h"), host_states.ledger("h").pending), (vec![0, 40, 50], 30));
    }
}

/// Seven spans of the first batch were sealed before the first write-off, and three of the next before the second.
#[test]
fn a_repeat_is_looked_for_in_each_write_offs_traces_that_it_may_be_in() {
    let periods_ns = [0.0, 500.0].map(|from_s| (at(from_s).time_ns, at(from_s + 2.0).time_ns));
    for (cut_s, first_id, looked_up, pending) in [(999, 0, &periods_ns[..], 3), (1499, 10, &periods_ns[1..], 7)] {
        let mut host_states = HostStates::of_all();
        host_states.ship(arrival("h", 1, 0..0));
        for between_ns in periods_ns {
            host_states.host_state("h").suspect_repeats(between_ns.0, between_ns, None);
            host_states = host_states.through_checkpoint();
        }
        host_states.enter(log_object(), at(900.0), Some(vec![cut_from(cut_s, arrival("h", 1, 0..1))]));
        let (mut host_states, read_ns) = (host_states.through_checkpoint(), std::cell::RefCell::new(Vec::new()));
        let spans = (first_id..first_id + 10).map(call).collect();
        link(
            host_states.host_state("h"),
            &[Batch { spans, ..Batch::empty("host".into(), 2 * START_NS) }],
            |between_ns| {
                read_ns.borrow_mut().push(between_ns);
                (if between_ns == periods_ns[0] { 0..7 } else { 10..13 }).map(SpanId).collect()
            },
        );
        assert_eq!(host_states.ledger("h").pending, pending, "sealed spans are linked again");
        assert_eq!(read_ns.into_inner(), looked_up);
    }
}
