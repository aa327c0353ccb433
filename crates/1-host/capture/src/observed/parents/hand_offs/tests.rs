use std::collections::BTreeMap;

use reqpath_probe::{Clue, Runtime};
use reqpath_records::{MILLISECOND_NS, SpanId};

use super::super::Parents;
use super::*;

const WORKER: u32 = 99;

/// A request's id is a multiple of ten, and its calls have the next ones. Each message's socket has its id.
#[derive(Default)]
struct Service {
    parents: Parents,
    now_ns: i64,
    round: u32,
    collections: u32,
    fails: bool,
    /// With whether the link is sure.
    links: BTreeMap<u64, (u64, bool)>,
}

impl Service {
    fn tell(&mut self, event: Event, act: Act, messages: &[u64]) -> &mut Self {
        self.now_ns += MILLISECOND_NS;
        let event = Event { pid: 1, runtime: Runtime::Java, time_ns: self.now_ns, round: self.round, ..event };
        let message = |id: &u64| Message {
            has_failed: self.fails,
            ..Message::named(SpanId(*id), Name::new(&format!("step {}", id % 10))).passed_by(&event)
        };
        self.parents.handle(&event, act, &Vec::from_iter(messages.iter().map(message)), &mut |call, link| {
            if link.rule == Rule::Task && call != link.first {
                self.links.insert(call.0, (link.first.0, link.chance.is_none()));
            }
        });
        self
    }

    fn read(&mut self, thread: u32, id: u64) -> &mut Self {
        let act = if id.is_multiple_of(10) { Act::TakeRequests } else { Act::TakeReplies { are_whole: true } };
        self.tell(Event { action: Action::Read, thread, socket: id as u32, ..Event::default() }, act, &[id])
    }

    fn write(&mut self, thread: u32, id: u64) -> &mut Self {
        let act = if id.is_multiple_of(10) { Act::Respond } else { Act::Call };
        self.tell(Event { action: Action::Write, thread, socket: id as u32, ..Event::default() }, act, &[id])
    }

    fn clue(&mut self, mut event: Event, clue: Clue) -> &mut Self {
        *event.clue() = Clue { collections: self.collections, ..clue };
        self.tell(event, Act::Other, &[])
    }

    /// A worker writes it, and the walk finds this, and the socket of this request.
    fn call(&mut self, id: u64, clue: Clue, request: u64) -> &mut Self {
        self.write(WORKER, id).walk(id, clue, request)
    }

    fn walk(&mut self, id: u64, clue: Clue, request: u64) -> &mut Self {
        let event =
            Event { action: Action::Await, thread: WORKER, socket: id as u32, parent: request, ..Event::default() };
        self.clue(event, clue)
    }

    fn allocate(&mut self, thread: u32, start: u64) -> &mut Self {
        self.clue(
            Event { action: Action::Allocate, thread, ..Event::default() },
            Clue { start, bytes: 100, ..Clue::default() },
        )
    }

    fn parent(&self, call: u64) -> Option<u64> {
        self.links.get(&call).map(|link| link.0)
    }
}

fn by(thread: u32, object: u64) -> Clue {
    Clue { thread, object, ..Clue::default() }
}

#[test]
fn a_call_is_for_the_thread_or_the_socket_that_waits_or_else_for_its_tasks_maker() {
    let mut service = Service::default();
    service.read(1, 10).allocate(1, 1000).read(2, 20).allocate(2, 2000);
    service.call(11, by(1, 0), 0).call(21, by(0, 0), 20).call(12, by(0, 1096), 0).call(22, by(0, 2000), 0);
    service.call(13, by(0, 1100), 0).call(14, by(3, 0), 30);
    assert_eq!(
        [11, 21, 12, 22, 13, 14].map(|id| service.parent(id)),
        [Some(10), Some(20), Some(10), Some(20), None, None]
    );
}

#[test]
fn an_address_says_nothing_after_a_collection_or_beyond_a_response() {
    let mut service = Service::default();
    service.read(1, 10).allocate(1, 1000).write(1, 10).allocate(1, 1050).read(1, 20).allocate(1, 1080);
    service.call(11, by(0, 1008), 0).call(21, by(0, 1056), 0).call(22, by(0, 1088), 0).collections = 1;
    service.call(23, by(0, 1096), 0);
    assert_eq!([11, 21, 22, 23].map(|id| service.parent(id)), [None, None, Some(20), None]);
}

#[test]
fn a_loop_or_a_thread_that_passes_its_requests_on_is_not_trusted_as_a_maker_or_a_waiter() {
    for round in [0, 1] {
        let mut service = Service { round, ..Service::default() };
        if round == 0 {
            service.read(1, 30).write(WORKER, 30);
        }
        service.read(1, 10).allocate(1, 1000).call(11, by(1, 1008), 0);
        assert_eq!(service.parent(11), None);
    }
}

#[test]
fn a_pools_thread_that_opens_requests_is_believed_only_while_their_waiters_bear_that_out() {
    for (round, is_shared, expected) in [(0, false, Some(500)), (0, true, None), (1, false, None)] {
        let mut service = Service { round, ..Service::default() };
        service.read(2, 900);
        for id in (10..=500).step_by(10) {
            let waiter = if is_shared && id % 50 == 0 { 900 } else { id };
            service.read(1, id).allocate(1, 100 * id).call(id + 1, by(0, 100 * id), waiter);
            service.call(id + 2, by(0, 100 * id + 8), 0).read(WORKER, id + 1).read(WORKER, id + 2).write(WORKER, id);
        }
        assert_eq!(service.parent(502), expected);
    }
}

#[test]
fn a_future_that_another_request_has_made_is_in_doubt_and_ends_the_trust_in_makers() {
    let mut service = Service::default();
    service.read(1, 10).allocate(1, 1000).read(2, 20).call(21, by(2, 1008), 0).call(11, by(0, 1016), 0);
    assert_eq!(Vec::from_iter(service.links), [(21, (20, false))]);
}

#[test]
fn a_call_that_one_requests_thread_writes_and_another_request_waits_for_is_in_doubt() {
    let mut service = Service::default();
    service.read(1, 10).read(2, 20).write(1, 21).walk(21, by(2, 0), 0);
    assert_eq!(Vec::from_iter(service.links), [(21, (20, false))]);
}

#[test]
fn roots_are_in_doubt_while_many_calls_of_the_same_threads_have_none() {
    for (writer, is_sure) in [(WORKER, false), (WORKER + 1, true)] {
        let mut service = Service::default();
        for id in (10..=2000).step_by(10) {
            service.read(1, id).call(id + 1, by(1, 0), 0).read(WORKER, id + 1);
            service.write(writer, id + 2).read(writer, id + 2).write(1, id);
        }
        assert_eq!(service.links.get(&2001), Some(&(2000, is_sure)));
    }
}

#[test]
fn a_virtual_thread_calls_for_its_maker_even_before_that_is_known() {
    let (mut service, [parent, child]) = (Service::default(), [7 | VIRTUAL, 8 | VIRTUAL]);
    let start = Event { action: Action::Start, thread: parent, ..Event::default() };
    service.read(parent, 10).write(child, 11).clue(start, by(child, 0)).read(child, 11).call(12, by(child, 0), 0);
    assert_eq!([11, 12].map(|id| service.parent(id)), [Some(10); 2]);
}

#[test]
fn calls_that_share_a_socket_name_nothing() {
    let mut service = Service::default();
    service.read(1, 10).read(2, 20).write(WORKER, 11);
    let second = Event { thread: WORKER, socket: 11, ..Event::default() };
    service.tell(second, Act::Call, &[21]).clue(Event { action: Action::Await, parent: 10, ..second }, by(0, 0));
    assert!(service.links.is_empty());
}

/// Each request awaits one call. From the fiftieth on it is answered while its second is out, so long after making that.
fn last_parents(waits_ms: i64, fails: bool) -> [bool; 2] {
    let mut service = Service { fails, ..Service::default() };
    for id in (10..=1000).step_by(10) {
        service.read(1, id).call(id + 1, by(1, 0), 0).read(WORKER, id + 1).call(id + 2, by(1, 0), 0);
        if id < 500 {
            service.read(WORKER, id + 2).write(1, id);
        } else {
            service.now_ns += waits_ms * MILLISECOND_NS;
            service.write(1, id).read(WORKER, id + 2);
        }
    }
    [1001, 1002].map(|call| service.parent(call) == Some(1000))
}

#[test]
fn calls_that_outlive_their_requests_are_left_to_timing_unless_those_timed_out_or_failed() {
    assert_eq!(last_parents(0, false), [true, false]);
    assert_eq!(last_parents(100, false), [true, true]);
    assert_eq!(last_parents(0, true), [true, true]);
}

#[test]
fn a_write_that_is_reported_after_its_reply_takes_nothing_from_the_sockets_next_call() {
    let mut service = Service::default();
    service.read(1, 10).read(2, 20).read(WORKER, 11).call(11, by(0, 0), 20);
    let next = Event { thread: WORKER, socket: 11, ..Event::default() };
    service.tell(next, Act::Call, &[21]).clue(Event { action: Action::Await, parent: 20, ..next }, by(0, 0));
    assert_eq!([11, 21].map(|id| service.parent(id)), [None, Some(20)]);
}

#[test]
fn a_waiter_that_is_found_as_the_reply_is_read_names_the_call() {
    let mut service = Service::default();
    service.read(1, 10).call(11, by(0, 8), 0).read(WORKER, 11).walk(11, by(0, 8), 10);
    assert_eq!(service.parent(11), Some(10));
}

const STRIDE: u64 = 800;

impl Service {
    /// A loop has served so many requests, each with two calls whose tasks are a stride apart.
    fn after_pairs(count: u64, are_together: bool) -> Service {
        let mut service = Service { round: 1, ..Service::default() };
        for id in (100..).step_by(10).take(count as usize) {
            service.read(1, id).call(id + 1, by(0, 1000 * id), id);
            if !are_together {
                service.read(WORKER, id + 1);
            }
            service.call(id + 2, by(0, 1000 * id + STRIDE), id).read(WORKER, id + 1).read(WORKER, id + 2).write(1, id);
        }
        service
    }

    /// Nothing waits for the call as it is written, nor as its reply is read.
    fn answer_early(&mut self, id: u64, task: u64) -> &mut Self {
        self.call(id, by(0, task), 0).read(WORKER, id).walk(id, by(0, task), 0)
    }

    /// Request 10 then awaits a call whose task lies so far above.
    fn early_link(&mut self, distance: u64) -> Option<(u64, bool)> {
        self.read(1, 10).answer_early(11, 8).call(12, by(0, 8 + distance), 10);
        self.links.get(&11).copied()
    }

    fn undecided_after(&mut self, wait_ms: i64) -> Option<i64> {
        self.parents.pause(self.now_ns + wait_ms * MILLISECOND_NS, &mut |_, _| {});
        self.parents.undecided_since_ns()
    }
}

#[test]
fn a_call_that_nobody_waited_for_goes_with_the_task_that_lies_a_fan_outs_distance_away() {
    assert_eq!(Service::after_pairs(300, true).early_link(STRIDE), Some((10, true)));
    assert_eq!(Service::after_pairs(20, true).early_link(STRIDE), Some((10, false)));
    assert_eq!(Service::after_pairs(4, true).early_link(STRIDE), None);
    assert_eq!(Service::after_pairs(200, true).early_link(STRIDE + 64), None);
    assert_eq!(Service::after_pairs(200, false).early_link(STRIDE), None);
}

#[test]
fn a_distance_that_also_parts_requests_names_nothing() {
    let mut service = Service::after_pairs(30, true);
    for id in (1000..1400).step_by(20) {
        service.read(1, id).read(1, id + 10).call(id + 1, by(0, 1000 * id), id);
        service.call(id + 12, by(0, 1000 * id + STRIDE), id + 10);
    }
    assert_eq!(service.early_link(STRIDE), None);
}

#[test]
fn a_sibling_names_no_request_that_came_after_the_call_nor_one_across_a_collection() {
    let mut service = Service::after_pairs(200, true);
    service.answer_early(11, 8).read(1, 10).call(12, by(0, 8 + STRIDE), 10);
    service.read(1, 20).answer_early(21, 9000).collections = 1;
    service.call(22, by(0, 9000 + STRIDE), 20);
    assert_eq!([11, 21].map(|id| service.parent(id)), [None; 2]);
}

#[test]
fn spans_wait_for_a_sibling_only_briefly_and_only_where_one_has_been_of_use() {
    let mut service = Service::after_pairs(200, true);
    service.call(21, by(0, 20_000), 0);
    assert_eq!(service.undecided_after(0), None);
    let written_ns = service.now_ns - MILLISECOND_NS;
    service.early_link(STRIDE);
    assert_eq!([0, 1000].map(|wait_ms| service.undecided_after(wait_ms)), [Some(written_ns), None]);
}
