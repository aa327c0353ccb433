//! A host changes hands.

use reqpath_records::{Instance, Kind, Span, SpanId};

use super::*;

const NOW_NS: i64 = 1000 * SECOND_NS;
const SET_BY_NS: i64 = 20 * SECOND_NS;
const OTHER: WorkerId = WorkerId(2);

fn progress(age_s: i64, offset_ns: i64) -> Progress {
    Progress {
        host: "web".into(),
        reported_ns: NOW_NS - age_s * SECOND_NS + offset_ns,
        unlinked_s: 0,
        age_ns: 0,
        cohort: None,
        anchor: Some(ClockAnchor { offset_ns, uncertainty_ns: 1 }),
        last: false,
        is_declared: true,
        uncovered: Vec::new(),
        tenure: 0,
    }
}

fn news(progress: Progress) -> News {
    News { hosts: vec![progress], watermarks: None }
}

fn dating_offset_ns(clocks: &Clocks) -> i64 {
    let instance = Instance::named("web", "web", "web");
    clocks.offset_of(instance.host(), &Span::new(SpanId(1), instance, Kind::Server, "GET /".into(), NOW_NS))
}

/// It can restate a host as soon as it has the checkpoint, before it has linked a batch.
#[test]
fn a_worker_that_owns_a_host_again_does_not_restate_the_anchor_of_its_last_turn() {
    let (mut coverage, clocks) = (Coverage { now_ns: NOW_NS, ..Coverage::new() }, &mut Clocks::default());
    coverage.hear_own(&[progress(30, 0)], clocks);
    coverage.hear(OTHER, news(progress(1, SET_BY_NS)), clocks);
    let restated = coverage.host("web".into()).unwrap().restate("web".into(), NOW_NS);
    assert_eq!(restated.by_anchor_ns(), NOW_NS - SECOND_NS);
}

#[test]
fn another_workers_news_from_before_the_jump_misdates_nothing_that_was_linked_here() {
    for is_next_owner in [false, true] {
        let (mut coverage, clocks) = (Coverage { now_ns: NOW_NS, ..Coverage::new() }, &mut Clocks::default());
        coverage.hear_own(&[progress(3, SET_BY_NS)], clocks);
        for age_s in [6, 5] {
            coverage.hear(OTHER, news(progress(age_s, 0)), clocks);
            assert_eq!(dating_offset_ns(clocks), SET_BY_NS);
        }
        match is_next_owner {
            true => coverage.hear_own(&[progress(1, -SET_BY_NS)], clocks),
            false => coverage.hear(OTHER, news(progress(1, -SET_BY_NS)), clocks),
        }
        assert_eq!(dating_offset_ns(clocks), -SET_BY_NS, "a later jump is followed");
    }
}

struct Worker(Coverage, Clocks);

impl Worker {
    fn new() -> Self {
        Worker(Coverage { now_ns: NOW_NS, ..Coverage::new() }, Clocks::default())
    }

    /// Returns its message.
    fn step(&mut self, own: &[Progress], horizon_age_s: i64) -> Vec<u8> {
        self.0.hear_own(own, &mut self.1);
        self.0.survey.outdate();
        self.0.advance([NOW_NS - horizon_age_s * SECOND_NS; 2], true, &self.1, &Roles::default());
        std::mem::take(&mut self.0.news).encode()
    }

    fn hear(&mut self, from: u16, message: &[u8]) {
        if !message.is_empty() {
            self.0.hear(WorkerId(from), News::decode(message).unwrap(), &mut self.1);
        }
    }

    fn age_s(&self) -> i64 {
        (NOW_NS - self.0.own_reported_ns("web".into())) / SECOND_NS
    }
}

#[test]
fn an_earlier_owners_word_never_replaces_a_later_ones() {
    let (mut giver, mut heir) = (Worker::new(), Worker::new());
    let in_cohort = giver.step(&[Progress { tenure: 1, ..progress(60, 0) }], 60);
    let announced = heir.step(&[Progress { tenure: 2, unlinked_s: 55, ..progress(5, 0) }], 60);
    giver.hear(2, &announced);
    let restated = giver.step(&[], 60);
    assert!(!restated.is_empty());
    for turn in 0..3 {
        let (mut messages, mut bystander) = (vec![(1, &in_cohort), (1, &restated)], Worker::new());
        messages.insert(turn, (2, &announced));
        messages.into_iter().for_each(|(from, message)| bystander.hear(from, message));
        assert_eq!(bystander.age_s(), 5, "the heir's word came in turn {turn}");
    }
    [in_cohort, restated].iter().for_each(|message| heir.hear(1, message));
    assert_eq!((giver.age_s(), heir.age_s()), (5, 5));
}

#[test]
fn an_owner_that_has_a_host_again_says_so_though_it_never_heard_the_one_between() {
    let (mut owner, mut between, mut bystander) = (Worker::new(), Worker::new(), Worker::new());
    bystander.hear(1, &owner.step(&[Progress { tenure: 1, ..progress(60, 0) }], 60));
    bystander.hear(2, &between.step(&[Progress { tenure: 2, ..progress(59, 0) }], 60));
    bystander.hear(1, &owner.step(&[Progress { tenure: 3, ..progress(58, 0) }], 60));
    assert_eq!(bystander.age_s(), 58);
}

/// A checkpoint has the records of all of its writer's hosts, and not only of those that move.
#[test]
fn a_checkpoints_reader_does_not_speak_for_a_host_that_stays() {
    let (mut owner, mut reader) = (Worker::new(), Worker::new());
    owner.0.backlogs.insert("web".into(), Backlog { held_by: Holder::Queue, awaited_until_ns: NOW_NS });
    reader.0.now_ns += SECOND_NS;
    reader.hear(1, &owner.step(&[Progress { tenure: 1, ..progress(60, 0) }], 60));
    let (record, _) = owner.0.records(&Roles::default()).next().unwrap();
    reader.0.recall(record, true, &mut Roles::default());
    assert_eq!(reader.step(&[], 60), [0; 0]);
}
