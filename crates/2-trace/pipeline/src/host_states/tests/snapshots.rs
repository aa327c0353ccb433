//! Agents whose machines go back to a snapshot with their memory, or are copied while they run.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_records::{BatchId, Position};

use super::*;

#[test]
fn a_stream_that_goes_back_to_a_snapshot_has_its_new_batches_stored() {
    let mut host_states = HostStates::of_all();
    host_states.ship(cut_from(0, arrival("h", 1, 0..5)));
    let mut host_states = host_states.through_checkpoint();
    for _repeat in 0..2 {
        host_states.ship(cut_from(2, arrival("h", 1, 2..3)));
        host_states.ship(cut_from(100, arrival("h", 1, 2..4)));
    }
    host_states.ship(cut_from(102, arrival("h", 1, 4..7)));
    let ledger = host_states.ledger("h");
    assert_eq!((ledger.captured, ledger.stored, ledger.dropped, ledger.in_flight), (100, 100, 0, 0));
}

#[test]
fn a_reverted_agent_is_noticed_though_its_clock_was_ahead_at_its_start() {
    let (mut host_states, hour_ns) = (HostStates::of_all(), 3600 * SECOND_NS);
    let mut ship = |number: u64, cut_ns: i64, at_s: f64| {
        let mut arrival = arrival("h", 1, number..number + 1);
        arrival.batches[0].cut_ns = START_NS + cut_ns;
        host_states.enter(log_object(), at(at_s), Some(vec![arrival]));
        host_states.ledger("h").stored
    };
    let before = [ship(0, hour_ns, 0.0), ship(1, hour_ns + 1, 0.0), ship(2, 2, 1.0), ship(3, 3, 1.0)];
    assert_eq!(before, [10, 20, 30, 40]);
    assert_eq!([ship(0, hour_ns, 2.0), ship(1, hour_ns + 1, 2.0), ship(3, 3, 2.0)], [40; 3], "these are repeats");
    assert_eq!(ship(3, 2 * SECOND_NS, 3.0), 50);
}

/// Until its first answer it reckons cluster time on from the snapshot's.
fn after_revert(numbers: Range<u64>) -> Arrival {
    let mut arrival = cut_from(numbers.start as i64, arrival("h", 1, numbers));
    arrival.batches.iter_mut().for_each(|batch| batch.cut_ns += 1);
    arrival
}

#[test]
fn a_reverted_agents_batches_are_stored_before_its_first_answer() {
    let mut host_states = HostStates::of_all();
    host_states.ship(cut_from(0, arrival("h", 1, 0..8)));
    [after_revert(2..3), cut_from(100, arrival("h", 1, 3..4))]
        .into_iter()
        .for_each(|arrival| host_states.ship(arrival));
    let ledger = host_states.ledger("h");
    assert_eq!((ledger.captured, ledger.stored), (100, 100), "some spans are neither stored nor counted");
}

/// No node has the fingerprints that the host state has forgotten.
#[test]
fn they_are_counted_if_the_snapshot_is_too_old_to_tell_them_from_repeats() {
    for later_starts in [0, 70] {
        let mut host_states = HostStates::of_all();
        host_states.ship(cut_from(0, arrival("h", 1, 0..900)));
        host_states.ship(ended(arrival("h", 1, 900..900)));
        (2..2 + later_starts).for_each(|stream| host_states.ship(ended(arrival("h", stream, 0..0))));
        let held_up = cut_from(100, arrival("h", 1, 100..102));
        for arrival in [after_revert(2..4), held_up, after_revert(2..3), after_revert(3..6)] {
            host_states.ship(arrival);
            host_states = host_states.through_checkpoint();
            assert_eq!(host_states.ledger("h").captured, 9000, "a node that was paused may have held them");
        }
        let mut answered = after_revert(6..8);
        answered.batches[1].cut_ns = START_NS + SECOND_NS;
        (0..2).for_each(|_| host_states.enter(log_object(), at(2.0), Some(vec![answered.clone()])));
        let ledger = host_states.ledger("h");
        assert_eq!((ledger.captured, ledger.stored, ledger.dropped, ledger.in_flight), (9060, 9010, 50, 0));
    }
}

fn unverified(counts: &BTreeMap<Name, u64>) -> u64 {
    counts.get(&"unverified_repeats".into()).copied().unwrap_or(0)
}

fn shipped_by(run: u64, arrival: Arrival) -> Arrival {
    Arrival { position: Some(Position { run: StreamId(run), ..Position::default() }), ..ended(arrival) }
}

/// Its next start ships them just as an old copy of the disk ships its repeats, so they are not called lost.
#[test]
fn they_are_shown_as_unverified_if_the_agent_restarts_before_that_answer() {
    let mut host_states = HostStates::of_all();
    host_states.ship(shipped_by(1, cut_from(0, arrival("h", 1, 0..900))));
    for run in 1..10 {
        [2..3, 2..4, 2..3].into_iter().for_each(|numbers| host_states.ship(shipped_by(run, after_revert(numbers))));
        host_states = host_states.through_checkpoint();
        let ledger = host_states.ledger("h");
        assert_eq!((ledger.captured, unverified(&ledger.unseen)), (9000, 20 * run));
    }
    host_states.ship(ended(after_revert(2..4)));
    assert_eq!(unverified(&host_states.ledger("h").unseen), 200, "an agent of the earlier release names no run");
}

#[test]
fn they_are_counted_as_captured_if_the_agent_restarts_before_that_answer() {
    let mut host_states = HostStates::of_all();
    [cut_from(0, arrival("h", 1, 0..500)), ended(after_revert(2..4))].into_iter().for_each(|it| host_states.ship(it));
    assert_eq!(host_states.ledger("h").captured, 5020, "some spans are neither stored nor counted");
    assert_eq!(host_states.ledger("h").stored, 5020);
}

#[test]
fn the_host_states_take_what_the_previous_release_takes_while_that_may_read_the_log_object() {
    let mut host_states = HostStates::of_all();
    let arrivals = [cut_from(0, arrival("h", 1, 0..500)), ended(after_revert(2..4))];
    arrivals.into_iter().for_each(|it| host_states.ship(Arrival { recalled: None, ..it }));
    assert_eq!((host_states.ledger("h").stored, unverified(&host_states.ledger("h").unseen)), (5000, 20));
}

#[test]
fn repeats_are_not_in_doubt_once_a_later_one_is_known() {
    let mut host_states = HostStates::of_all();
    host_states.ship(cut_from(0, arrival("h", 1, 0..900)));
    let mut ship = |numbers: Range<u64>| {
        host_states.ship(shipped_by(2, cut_from(numbers.start as i64, arrival("h", 1, numbers))));
        unverified(&host_states.ledger("h").unseen)
    };
    assert_eq!([ship(0..100), ship(100..900), ship(900..900), ship(0..100)], [1000, 0, 0, 0]);
}

/// Whether the original went on after the snapshot was known only to the history that the restore gave up.
#[test]
fn a_restored_cluster_counts_what_a_reverted_agent_knows_of() {
    for original_end in [4, 8] {
        let mut host_states = HostStates::of_all();
        host_states.ship(cut_from(0, arrival("h", 1, 0..2)));
        let mut restored = host_states.through_checkpoint();
        host_states.ship(cut_from(2, arrival("h", 1, 2..original_end)));
        let reverted = cut_from(100, arrival("h", 1, 4..6));
        [&mut host_states, &mut restored].into_iter().for_each(|host_states| host_states.ship(reverted.clone()));
        assert_eq!(host_states.ledger("h").captured, 10 * original_end + 20);
        assert_eq!((restored.ledger("h").captured, restored.ledger("h").dropped), (60, 20));
    }
}

#[test]
#[should_panic(expected = "the original's last spans are in no count")]
fn known_issue_a_restored_cluster_counts_what_a_reverted_agent_has_forgotten() {
    let mut host_states = HostStates::of_all();
    host_states.ship(cut_from(0, arrival("h", 1, 0..2)));
    let mut restored = host_states.through_checkpoint();
    host_states.ship(cut_from(2, arrival("h", 1, 2..8)));
    [&mut host_states, &mut restored]
        .into_iter()
        .for_each(|host_states| host_states.ship(cut_from(100, arrival("h", 1, 4..6))));
    assert!(
        restored.ledger("h").captured == host_states.ledger("h").captured,
        "the original's last spans are in no count"
    );
}

#[test]
fn a_machine_can_go_back_to_one_snapshot_any_number_of_times() {
    let mut host_states = HostStates::of_all();
    host_states.ship(cut_from(0, arrival("h", 1, 0..8)));
    for round in 1..=100 {
        let at_s = 10 * round;
        host_states.enter(log_object(), at(at_s as f64), Some(vec![cut_from(997 + at_s, arrival("h", 1, 2..5))]));
    }
    let ledger = host_states.ledger("h");
    assert_eq!((ledger.captured, ledger.stored), (3080, 3080));
}

#[test]
fn a_running_agent_and_its_clone_both_have_their_spans_stored() {
    let mut host_states = HostStates::of_all();
    host_states.ship(cut_from(0, arrival("h", 1, 0..1)));
    for number in 1..5 {
        let [original, mut clone] = [(); 2].map(|()| cut_from(number as i64, arrival("h", 1, number..number + 1)));
        clone.batches[0].cut_ns -= 1;
        [original, clone].into_iter().for_each(|arrival| host_states.ship(arrival));
    }
    assert_eq!(host_states.ledger("h").captured, 90, "some spans are neither stored nor counted");
}

#[test]
fn a_shipment_that_is_held_up_across_a_revert_doubles_nothing() {
    let mut host_states = HostStates::of_all();
    host_states.ship(cut_from(0, arrival("h", 1, 0..8)));
    host_states.ship(cut_from(100, arrival("h", 1, 2..4)));
    let mut host_states = host_states.through_checkpoint();
    for (numbers, stored) in [(7..8, 100), (6..9, 110), (8..9, 110)] {
        host_states.ship(cut_from(numbers.start as i64, arrival("h", 1, numbers)));
        assert_eq!(host_states.ledger("h").stored, stored);
    }
    host_states.ship(cut_from(102, arrival("h", 1, 4..9)));
    let ledger = host_states.ledger("h");
    assert_eq!((ledger.captured, ledger.stored, ledger.dropped, ledger.in_flight), (160, 160, 0, 0));
}

/// All that a snapshot holds of an agent.
#[derive(Clone, Default)]
struct Agent {
    waiting: VecDeque<BatchArrival>,
    next_number: u64,
    report: StreamReport,
    /// Its monotonic clock stood still while it was a snapshot.
    behind_ns: i64,
    after: Option<BatchId>,
    is_chained: bool,
}

impl Agent {
    /// Each batch has other `bytes`.
    fn cut(&mut self, spans: u32, now_ns: i64, serial: u32) {
        let taken = Taken::Stored { bytes: serial..serial + 1, watermark_ns: 0 };
        let cut_ns = now_ns - self.behind_ns + i64::from(serial);
        self.waiting.push_back(BatchArrival::new(self.next_number, spans, cut_ns, taken));
        self.next_number += 1;
        self.report.captured += u64::from(spans);
        self.report.in_flight += u64::from(spans);
    }

    fn shipment(&self, count: usize) -> Arrival {
        let batches = self.waiting.iter().take(count).cloned().collect();
        let backlog_since_ns = self.waiting.get(count).map(|batch| batch.cut_ns);
        let position =
            self.is_chained.then_some(Position { run: StreamId(1), after: self.after, ..Position::default() });
        Arrival { report: self.report.clone(), batches, backlog_since_ns, position, ..arrival("h", 1, 0..0) }
    }

    fn hear_answer(&mut self, count: usize) {
        self.after = self.waiting.range(..count).next_back().map(BatchArrival::id).or(self.after);
        let spans: u64 = self.waiting.drain(..count).map(|batch| u64::from(batch.spans)).sum();
        self.report.acknowledged += spans;
        self.report.in_flight -= spans;
        self.behind_ns = 0;
    }
}

/// Without fingerprints.
#[test]
fn copies_with_lost_answers_and_held_up_shipments_have_each_span_stored_once_or_counted() {
    for is_chained in [false, true] {
        let beyond_flight = run_copies(is_chained, false).into_iter().filter(|it| it.overcount > it.in_flight);
        let seeds = Vec::from_iter(beyond_flight.map(|it| it.seed));
        assert_eq!(seeds, [47, 75, 103], "only these count held-up shipments too");
    }
}

#[test]
fn no_span_of_a_copy_is_both_stored_and_counted() {
    assert!(run_copies(true, true).iter().all(|it| it.overcount == 0), "stored spans are counted too");
}

#[test]
fn copies_that_chain_their_batches_never_share_a_branch() {
    for has_fingerprints in [false, true] {
        assert_eq!(run_copies(true, has_fingerprints).iter().filter(|it| it.are_mixed).count(), 0);
    }
}

struct Copies {
    seed: u64,
    /// How many more spans are counted than were made, and how many the copies had in flight at the snapshot.
    overcount: u64,
    in_flight: u64,
    /// Some branch has batches that two of them cut after the snapshot.
    are_mixed: bool,
}

fn run_copies(is_chained: bool, has_fingerprints: bool) -> Vec<Copies> {
    let mut outcomes = Vec::new();
    for seed in 0..400 {
        let (mut random, mut host_states) = (SmallRng::seed_from_u64(seed), HostStates::of_all());
        let (mut agents, mut snapshot, mut held) =
            (vec![Agent { is_chained, ..Agent::default() }], Agent::default(), Vec::new());
        let (age, copies, is_steady) = ([0, 3, 20, 100][seed as usize % 4], seed / 4 % 4, seed / 16 % 2 == 0);
        let (mut made, mut serial, mut on_their_way, mut cut_by) = (0, 0, 0, BTreeMap::new());
        for tick in 0..320 {
            let now = at(tick as f64 / 4.0);
            if tick == 50 {
                snapshot = agents[0].clone();
                let held = held.iter().flat_map(|(_, shipment): &(_, Arrival)| &shipment.batches);
                on_their_way = snapshot.report.in_flight + held.map(|batch| u64::from(batch.spans)).sum::<u64>();
            }
            if (0..copies).any(|copy| tick == 50 + age + 7 * copy) {
                agents.push(Agent { behind_ns: now.time_ns - at(12.5).time_ns, ..snapshot.clone() });
            }
            let is_calm = tick >= 300;
            for (index, agent) in agents.iter_mut().enumerate() {
                let spans = if is_steady { 10 } else { random.random_range(0..30) };
                (made, serial) = (made + u64::from(spans), serial + 1);
                agent.cut(spans, now.time_ns, serial);
                cut_by.extend((tick >= 50).then_some((serial, index)));
                let shipment = agent.shipment(if is_calm { 999 } else { random.random_range(0..8) });
                let shipment = Arrival { recalled: has_fingerprints.then(Vec::new), ..shipment };
                let (count, fate) = (shipment.batches.len(), if is_calm { 9 } else { random.random_range(0..10) });
                match fate {
                    0 => held.push((tick + random.random_range(1..80), shipment)),
                    1 | 2 => {}
                    _ => host_states.enter(log_object(), now, Some(vec![shipment])),
                }
                if fate > 4 {
                    agent.hear_answer(count);
                }
            }
            let due = held.extract_if(.., |(due, _)| *due == tick).map(|(_, shipment)| shipment);
            host_states.enter(log_object(), now, Some(due.collect()));
        }
        let ledger = host_states.ledger("h");
        let stored = Vec::from_iter(host_states.host_state("h").batches().map(|batch| batch.bytes.start));
        assert_eq!(BTreeSet::from_iter(&stored).len(), stored.len(), "seed {seed}: a batch is stored twice");
        // What was on its way at the snapshot may be counted though it is stored.
        let doubted = copies * on_their_way;
        assert!((made..=made + doubted).contains(&ledger.captured), "seed {seed}: {made} {ledger:?}");
        assert!(
            ledger.in_flight == 0 && (age > 3 && !has_fingerprints || ledger.stored == made),
            "seed {seed}: {made} {ledger:?}"
        );
        let overcount = ledger.captured - made;
        assert_eq!(
            ledger.dropped,
            unverified(&ledger.dropped_by_reason),
            "seed {seed}: stored spans may be called lost"
        );
        let mut agent_of = BTreeMap::new();
        let are_mixed = host_states.host_state("h").batches().any(|batch| {
            cut_by.get(&batch.bytes.start).is_some_and(|agent| *agent_of.entry(batch.stream).or_insert(agent) != agent)
        });
        outcomes.push(Copies { seed, overcount, in_flight: copies * snapshot.report.in_flight, are_mixed });
    }
    println!("{} seeds mix copies", outcomes.iter().filter(|it| it.are_mixed).count());
    outcomes
}

#[test]
fn in_log_objects_of_level_2_the_spans_that_a_branch_may_have_copied_are_counted() {
    let mut host_states = HostStates::of_all();
    let arrivals = [cut_from(900, arrival("h", 1, 0..2)), cut_from(950, arrival("h", 1, 1..3))];
    arrivals.into_iter().for_each(|it| host_states.ship(Arrival { recalled: None, ..it }));
    let mut host_states = host_states.through_checkpoint();
    // A checkpoint of that level gives its batches no marks.
    host_states.host_state("h").unlinked.iter_mut().for_each(|batch| batch.marks = Default::default());
    // The host's clock is 100 s ahead. So many of each batch's spans began before the branch's first cut.
    let batches = [(0, 10), (10, 10), (20, 10), (30, 2)].map(|(first, old)| {
        let start_ns = |id| if id < first + old { 1049 } else { 1051 } * SECOND_NS;
        let span = |id| Span { start_ns: start_ns(id), end_ns: Some(1052 * SECOND_NS), ..call(id) };
        let anchor = Some(ClockAnchor { offset_ns: 100 * SECOND_NS, uncertainty_ns: 0 });
        Batch {
            spans: (first..first + 10).map(span).collect(),
            anchor,
            ..Batch::empty("host".into(), 1053 * SECOND_NS)
        }
    });
    link(host_states.host_state("h"), &batches, |_| Default::default());
    let ledger = host_states.through_checkpoint().ledger("h");
    assert_eq!((ledger.stored, ledger.unseen), (40, [(Ledger::POSSIBLE_COPIES.into(), 12)].into()));
}

#[test]
fn what_a_restored_cluster_and_a_reverted_agent_have_both_forgotten_is_a_period_of_loss() {
    // The backup has two batches. A reverted machine dates its first batch just after its snapshot.
    for snapshot in [4, 40] {
        let mut host_states = HostStates::of_all();
        let later = (1..200).map(|more| (snapshot + more, 100 + more, 100 + more));
        for (number, cut_s, at_s) in [(0, 0, 0), (1, 1, 1), (snapshot, snapshot, 100)].into_iter().chain(later) {
            let (mut shipped, watermark_ns) = (arrival("h", 1, number..number + 1), at(cut_s as f64).time_ns);
            shipped.batches[0] =
                BatchArrival::new(number, 10, watermark_ns, Taken::Stored { bytes: 0..1, watermark_ns });
            host_states.enter(log_object(), at(at_s as f64), Some(vec![shipped]));
        }
        let periods = host_states.host_state("h").losses.periods();
        assert!(
            periods.iter().any(|it| it.from_ns <= at(2.0).time_ns && it.until_ns >= at(100.0).time_ns),
            "{periods:?}"
        );
    }
}
