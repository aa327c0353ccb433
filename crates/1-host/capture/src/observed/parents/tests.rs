use std::collections::BTreeMap;

use reqpath_records::Name;

use super::*;

/// One process's doings. A request's id is a multiple of ten, and its calls have the next ones. The ninth is a send.
#[derive(Default)]
struct Story {
    parents: Parents,
    now: Event,
    stream: u32,
    made_ns: Option<i64>,
    is_one_batch: bool,
    links: BTreeMap<u64, u64>,
    unproven: Vec<u64>,
    kins: BTreeMap<u64, Kin>,
}

impl Story {
    fn of(runtime: Runtime) -> Self {
        Story { now: Event { pid: 1, thread: 1, runtime, ..Event::default() }, ..Story::default() }
    }

    fn act(&mut self, action: Action, act: Act, id: u64) -> &mut Self {
        self.act_together(action, act, id as u32, &[id])
    }

    fn act_together(&mut self, action: Action, act: Act, socket: u32, ids: &[u64]) -> &mut Self {
        self.now = Event { action, socket, time_ns: self.now.time_ns + 1000, ..self.now };
        let method = |id: u64| Name::new(&format!("step {}", id % 10));
        let message = |&id: &u64| Message {
            stream: self.stream,
            is_send: id % 10 == 9,
            follows_in_batch: self.is_one_batch,
            made_ns: self.made_ns,
            ..Message::named(SpanId(id), method(id)).passed_by(&self.now)
        };
        let link = &mut |from: SpanId, Link { first: to, kin, chance, .. }| {
            self.kins.extend(kin.map(|kin| (from.0, kin)));
            self.unproven.extend(chance.is_some_and(|it| it.percent() < 90).then_some(from.0));
            self.links.entry(from.0).or_insert(to.0);
        };
        self.parents.handle(&self.now, act, &Vec::from_iter(ids.iter().map(message)), link);
        self
    }

    fn read(&mut self, id: u64) -> &mut Self {
        let act = if id.is_multiple_of(10) { Act::TakeRequests } else { Act::TakeReplies { are_whole: true } };
        self.act(Action::Read, act, id)
    }

    fn write(&mut self, id: u64) -> &mut Self {
        self.act(Action::Write, if id.is_multiple_of(10) { Act::Respond } else { Act::Call }, id)
    }

    fn round(&mut self) -> &mut Self {
        self.now.round += 1;
        self
    }

    fn thread(&mut self, thread: u32) -> &mut Self {
        self.now.thread = thread;
        self
    }

    fn task(&mut self, task: u64) -> &mut Self {
        self.now.task = task;
        self
    }

    /// It goes on in the new task.
    fn spawn(&mut self, task: u64) -> &mut Self {
        self.now.parent = self.now.task;
        self.task(task).act(Action::Spawn, Act::Other, 0)
    }

    /// The same as `repeat`, without the links that are unproven.
    fn repeat_for_sure(&mut self, times: u64, tell: impl Fn(&mut Self, u64, u64)) -> Vec<[u64; 2]> {
        self.repeat(times - 1, &tell);
        let base = self.now.time_ns as u64;
        Vec::from_iter(self.repeat(1, tell).into_iter().filter(|[from, _]| !self.unproven.contains(&(base + from))))
    }

    fn kins_from(&self, base: u64) -> Vec<(u64, Kin)> {
        assert!(self.links.range(base..).all(|(from, to)| from / 10 == to / 10), "a call went to another request");
        self.kins.range(base..).filter(|it| it.0 % 10 != 0).map(|(call, kin)| (call - base, *kin)).collect()
    }

    /// Tells of two requests at a time, and gives the links of the last two as if those were 10 and 20.
    fn repeat(&mut self, times: u64, tell: impl Fn(&mut Self, u64, u64)) -> Vec<[u64; 2]> {
        let mut base = 0;
        for _ in 0..times {
            (base, self.links) = (self.now.time_ns as u64, BTreeMap::new());
            tell(self, base + 10, base + 20);
        }
        self.parents.pause(self.now.time_ns, &mut |from, to| _ = self.links.entry(from.0).or_insert(to.first.0));
        self.links.range(base..).filter(|(from, to)| from != to).map(|(from, to)| [from - base, to - base]).collect()
    }
}

/// Each request of a Go server is told with the ids from a multiple of 1,000 on. Gives the last one's calls that name it
/// or are in doubt, and fails if one names another.
fn after_responses(times: u64, tell: impl Fn(&mut Story, u64)) -> Vec<(u64, Kin)> {
    let mut story = Story::of(Runtime::Go);
    (1..=times).for_each(|turn| tell(&mut story, 1000 * turn));
    story.kins_from(1000 * times)
}

fn interleave(story: &mut Story, a: u64, b: u64) {
    story.round().read(a).write(a + 1).read(b).write(b + 1);
    story.round().read(b + 1).write(b).read(a + 1).write(a);
}

#[test]
fn a_loop_calls_for_what_it_read_last_once_that_has_proved_true() {
    let mut story = Story::of(Runtime::Unknown);
    assert!(story.repeat(5, interleave).is_empty());
    assert_eq!(story.repeat(40, interleave), [[11, 10], [21, 20]]);
}

#[test]
fn a_rule_that_stops_holding_gives_no_more_links() {
    let mut story = Story::of(Runtime::Unknown);
    story.repeat(1000, interleave);
    let crossed = story.repeat(3, |story, a, b| {
        story.round().read(a).write(b + 1).read(b).write(a + 1);
        story.round().read(b + 1).write(b).read(a + 1).write(a);
    });
    assert!(crossed.is_empty());
}

#[test]
fn a_response_claims_the_call_that_a_timer_made() {
    let links = Story::of(Runtime::Unknown).repeat(100, |story, a, b| {
        story.round().read(a).write(a + 1).read(b).write(b + 1).round().read(a + 1).read(b + 1);
        story.round().write(b + 2).write(a + 2).round().read(a + 2).write(a).read(b + 2).write(b);
    });
    assert_eq!(links, [[10, 12], [11, 10], [20, 22], [21, 20]]);
}

#[test]
fn calls_that_are_written_together_go_in_order_to_the_inputs_that_make_such_calls() {
    let links = Story::of(Runtime::Unknown).repeat(200, |story, a, b| {
        story.round().read(a).write(a + 1);
        story.round().read(b).write(b + 1).read(a + 1).act_together(Action::Write, Act::Call, 7, &[a + 2]);
        story.round().read(b + 1).read(a + 2).act_together(Action::Write, Act::Call, 7, &[b + 2, a + 3]);
        story.round().act_together(Action::Read, Act::TakeReplies { are_whole: true }, 7, &[b + 2, a + 3]).write(a);
        story.act_together(Action::Write, Act::Call, 7, &[b + 3]).round().read(b + 3).write(b);
    });
    assert_eq!(links, [[11, 10], [12, 10], [13, 10], [21, 20], [22, 20], [23, 20]]);
}

#[test]
fn a_call_after_a_wakeup_is_not_for_the_last_read() {
    let links = Story::of(Runtime::Unknown).repeat(100, |story, a, b| {
        story.round().read(a).round().read(b).now.wakeups += 1;
        story.write(a + 1).round().now.wakeups += 1;
        story.write(b + 1).round().read(b + 1).write(b).read(a + 1).write(a);
    });
    assert_eq!(links, [[10, 11], [20, 21]]);
}

#[test]
fn a_call_that_waited_for_a_connection_is_for_the_input_that_scheduled_its_callback() {
    let links = Story::of(Runtime::Unknown).repeat(40, |story, a, b| {
        let schedule = |story: &mut Story| {
            story.now.tasks_made += 1;
            u64::from(story.now.tasks_made)
        };
        let write = |story: &mut Story, id, trigger| {
            (story.now.task, story.now.parent) = (schedule(story), trigger);
            story.write(id).task(0).now.parent = 0;
        };
        schedule(story);
        write(story.round().read(a), a + 1, 0);
        let first_of_b = schedule(story.read(b));
        let second_of_a = schedule(story.round().read(a + 1));
        write(story, b + 1, first_of_b);
        write(story.round().read(b + 1), a + 2, second_of_a);
        story.write(b).round().read(a + 2).write(a);
    });
    assert_eq!(links, [[11, 10], [12, 10], [21, 20]]);
}

#[test]
fn a_full_pool_ends_the_trust_in_its_connections_before_any_response_could() {
    const REPLY: Act = Act::TakeReplies { are_whole: true };
    let query = |story: &mut Story, id| _ = story.act_together(Action::Write, Act::Call, 7, &[id]);
    let mut story = Story::of(Runtime::Unknown);
    let reused = |story: &mut Story, a, _| {
        query(story.round().read(a), a + 1);
        query(story.round().act_together(Action::Read, REPLY, 7, &[a + 1]), a + 2);
        story.round().act_together(Action::Read, REPLY, 7, &[a + 2]).write(a);
    };
    assert_eq!(story.repeat(100, reused), [[11, 10], [12, 10]]);
    let queued = story.repeat(1, |story, a, b| {
        query(story.round().read(a), a + 1);
        story.round().read(b).read(b + 10).read(b + 20);
        query(story.round().act_together(Action::Read, REPLY, 7, &[a + 1]), b + 1);
    });
    assert_eq!(queued, [[11, 10]]);
    story.now.time_ns += 1000;
    assert_eq!(story.repeat(30, reused), [[11, 10], [12, 10]]);
}

#[test]
fn a_queue_that_numbers_explain_leaves_its_connections_trusted() {
    const REPLY: Act = Act::TakeReplies { are_whole: true };
    let query = |story: &mut Story, id| _ = story.act_together(Action::Write, Act::Call, 7, &[id]);
    let mut story = Story::of(Runtime::Unknown);
    story.now.tasks_made = 1;
    let reused = |story: &mut Story, a, _| {
        query(story.round().read(a), a + 1);
        query(story.round().act_together(Action::Read, REPLY, 7, &[a + 1]), a + 2);
        story.round().act_together(Action::Read, REPLY, 7, &[a + 2]).write(a);
    };
    story.repeat(100, reused);
    let queued = story.repeat(1, |story, a, b| {
        query(story.round().read(a), a + 1);
        story.round().read(b).now.tasks_made = 2;
        story.read(b + 10).read(b + 20);
        query(story.round().act_together(Action::Read, REPLY, 7, &[a + 1]).task(2), b + 1);
    });
    assert_eq!(queued, [[11, 10], [21, 20]]);
    assert_eq!(story.task(0).repeat(1, reused), [[11, 10], [12, 10]]);
}

#[test]
fn a_rule_that_errs_once_in_ten_is_not_brought_back_by_a_run_of_luck() {
    let mut story = Story::of(Runtime::Unknown);
    for _ in 0..10 {
        story.repeat(9, interleave);
        story.repeat(1, |story, a, b| {
            story.round().read(a).write(b + 1).read(b).write(a + 1).round().read(b + 1).write(b).read(a + 1).write(a);
        });
    }
    assert!(story.repeat(30, interleave).is_empty());
    assert_eq!(story.repeat(100, interleave), [[11, 10], [21, 20]]);
}

#[test]
fn loops_that_hand_work_to_each_other_earn_nothing_by_the_few_replies_that_they_keep() {
    let links = Story::of(Runtime::Unknown).repeat(100, |story, a, _| {
        for (request, caller) in [(a, 2), (a + 10, 2), (a + 20, 2), (a + 30, 1)] {
            story.thread(1).round().read(request).thread(caller).round().write(request + 1).round().read(request + 1);
            story.thread(1).write(request);
        }
    });
    assert!(links.is_empty());
}

#[test]
fn a_thread_that_is_handed_requests_calls_for_the_next_that_it_answers() {
    let links = Story::of(Runtime::Unknown).repeat(20, |story, a, b| {
        story.thread(1).read(a).read(b).thread(b as u32).write(b + 1).thread(2).write(a + 1).write(a);
        story.thread(b as u32).write(b);
    });
    assert_eq!(links, [[10, 11], [20, 21]]);
}

#[test]
fn a_thread_whose_response_another_has_written_begins_anew() {
    let links = Story { stream: 1, ..Story::of(Runtime::Unknown) }.repeat(20, |story, a, b| {
        story.thread(1).read(a).read(b).thread(2).write(a + 1).thread(3).write(a).thread(2).write(b + 1).write(b);
    });
    assert_eq!(links, [[20, 21]]);
}

#[test]
fn a_thread_calls_for_the_request_that_it_holds_and_then_for_none() {
    let links = Story::of(Runtime::Unknown).repeat(20, |story, a, b| {
        story.thread(2).read(a).thread(3).read(b).thread(2).write(a + 1).thread(3).write(b + 1);
        story.read(b + 1).write(b).thread(2).read(a + 1).write(a).write(a + 2).read(a + 2);
    });
    assert_eq!(links, [[11, 10], [21, 20]]);
}

#[test]
fn a_call_that_follows_every_response_of_a_worker_is_for_the_answered_request() {
    let links = Story::of(Runtime::Unknown)
        .repeat(30, |story, a, _| _ = story.read(a).write(a).read(a).write(a + 1).read(a + 1));
    assert_eq!(links, [[11, 10]]);
}

#[test]
fn a_call_that_a_thread_also_makes_while_idle_is_not_for_the_request_that_it_holds() {
    let links = Story::of(Runtime::Unknown).repeat(10, |story, a, _| {
        story.read(a).write(a + 1).write(a + 2).read(a + 2).read(a + 1).write(a).now.time_ns += 100_000_000;
        story.write(a + 12).read(a + 12);
    });
    assert_eq!(links, [[11, 10]]);
}

#[test]
fn a_goroutine_calls_for_its_makers_request_through_the_connections_writer() {
    let links = Story::of(Runtime::Go).repeat(1, |story, a, b| {
        story.task(1).read(a).spawn(a).spawn(a + 1).act(Action::HandOver, Act::Other, a + 1);
        story.task(2).read(b).write(b + 1).task(3).write(a + 1).task(4).write(a + 5);
        story.task(2).write(b).task(1).write(a);
    });
    assert_eq!(links, [[11, 10], [21, 20]]);
}

#[test]
fn a_python_task_that_is_made_as_a_request_is_read_works_for_it() {
    let links = Story::of(Runtime::Python).repeat(20, |story, a, b| {
        story.round().task(0).read(a).spawn(a).task(0).read(b).spawn(b);
        story.round().task(b).write(b + 1).task(a).spawn(a + 1).write(a + 1);
        story.round().task(0).read(a + 1).read(b + 1).round().task(a).write(a).task(b).write(b);
    });
    assert_eq!(links, [[11, 10], [21, 20]]);
}

#[test]
fn one_that_its_connections_task_makes_later_is_claimed_by_the_response() {
    let links = Story::of(Runtime::Python).repeat(20, |story, a, b| {
        story.round().task(0).read(a).read(b).round().task(a).spawn(a + 1).task(b).spawn(b + 1);
        story.round().write(b + 1).task(a + 1).write(a + 1).write(a + 2).write(a).task(b + 1).write(b);
    });
    assert_eq!(links, [[10, 11], [12, 11], [20, 21]]);
}

#[test]
fn a_task_that_is_made_after_a_rounds_reads_is_not_for_the_last_of_them() {
    let mut story = Story::of(Runtime::Python);
    story.repeat(100, |story, a, _| _ = story.round().task(0).read(a).task(a).spawn(a + 1).write(a + 1).write(a));
    let links = story.repeat(1, |story, a, b| {
        story.round().task(0).read(a).read(b).task(a).spawn(a + 1).task(b).spawn(b + 1);
        story.round().task(a + 1).write(a + 1).task(b + 1).write(b + 1).write(b).task(a + 1).write(a);
    });
    assert_eq!(links, [[10, 11], [20, 21]]);
}

#[test]
fn new_connections_of_a_listener_that_is_older_than_the_probes_are_kept_apart() {
    let mut story = Story::of(Runtime::Python);
    story.repeat(20, |story, a, b| {
        story.round().task(0).read(a).read(b).round().task(a).spawn(a + 1).write(a + 1).write(a);
        story.task(b).spawn(b + 1).write(b + 1).write(b);
    });
    let links = story.repeat(1, |story, a, b| {
        story.round().task(7).spawn(a).task(7).spawn(b).round().task(0).read(a).read(b);
        story.round().task(a).spawn(a + 1).write(a + 1).task(b).spawn(b + 1).write(b + 1);
        story.round().write(b).task(a + 1).write(a);
    });
    assert_eq!(links, [[10, 11], [20, 21]]);
}

#[test]
fn a_connections_task_writes_for_the_task_that_woke_it_though_another_made_it() {
    let links = Story::of(Runtime::Tokio).repeat(1, |story, a, b| {
        let wake = |story: &mut Story, waker, task| {
            story.now.parent = waker;
            story.task(task).act(Action::Wake, Act::Other, 0);
        };
        story.task(1).read(a).act_together(Action::Connect, Act::Other, 7, &[]).spawn(3).task(2).read(b);
        wake(story, 2, 3);
        story.act_together(Action::Write, Act::Call, 7, &[b + 1]).task(1).spawn(4);
        wake(story, 4, 3);
        story.act_together(Action::Write, Act::Call, 7, &[a + 1]).act_together(Action::Write, Act::Call, 7, &[a + 5]);
        wake(story, 2, 4);
        story.write(a + 2).task(1).write(a).task(2).write(b);
    });
    assert_eq!(links, [[11, 10], [12, 10], [21, 20]]);
}

#[test]
fn a_pool_is_followed_though_the_servers_threads_poll_and_make_no_call_themselves() {
    let links = Story::of(Runtime::Unknown).repeat(1, |story, a, _| {
        story.round().thread(2).read(a).spawn(a).thread(3).now.round = 0;
        story.write(a + 1).thread(2).task(0).round().write(a);
    });
    assert_eq!(links, [[11, 10]]);
}

#[test]
fn a_pools_thread_calls_for_the_thread_that_queued_its_item() {
    let links = Story::of(Runtime::Unknown).repeat(1, |story, a, b| {
        story.thread(1).task(0).read(a).spawn(a).thread(2).task(0).read(b).spawn(b);
        story.thread(3).task(b).write(b + 1).task(a).write(a + 1).task(99).write(a + 5);
        story.thread(1).task(0).write(a).thread(2).write(b);
    });
    assert_eq!(links, [[11, 10], [21, 20]]);
}

#[test]
fn a_worker_that_is_started_on_demand_is_not_taken_for_its_starters_own() {
    for runtime in [Runtime::Go, Runtime::Tokio] {
        let links = Story::of(runtime).repeat_for_sure(10, |story, a, b| {
            story.task(1).read(b + 10).spawn(3).write(b + 11).read(b + 11).task(1).write(b + 10);
            story.read(a).task(2).read(b).task(1).spawn(3);
            story.write(a + 1).read(a + 1).write(a + 2).read(a + 2).write(b + 1).read(b + 1).write(b + 2).read(b + 2);
            story.task(1).write(a).task(2).write(b);
        });
        assert!(links.iter().all(|link| *link == [31, 30]), "{links:?}");
    }
    let links = Story::of(Runtime::Python).repeat_for_sure(40, |story, a, b| {
        story.round().task(0).read(b + 10).spawn(b + 10).spawn(b + 11).write(b + 11).round().task(0).read(b + 11);
        story.round().task(b + 10).write(b + 10);
        story.round().task(0).read(a).spawn(a).spawn(a + 1).write(a + 1).round().task(0).read(b).spawn(b);
        story.round().task(0).read(a + 1).round().task(a + 1).write(b + 1).round().task(0).read(b + 1);
        story.round().task(a).write(a).task(b).write(b);
    });
    assert!(links.iter().all(|link| *link == [31, 30]), "{links:?}");
}

#[test]
fn a_task_that_outlives_its_request_does_not_call_for_the_next_of_its_connection() {
    let mut story = Story::of(Runtime::Python);
    for a in (10..=400).step_by(10) {
        story.round().task(0).act_together(Action::Read, Act::TakeRequests, 7, &[a]);
        story.round().task(3).write(a - 8).task(1).spawn(2).write(a + 1).spawn(3);
        story.task(2).act_together(Action::Write, Act::Respond, 7, &[a]);
    }
    assert_eq!(Vec::from_iter(story.links.split_off(&392)), [(392, 390), (400, 401), (401, 401)]);
}

/// Users ask three times on a connection each, all at once. The first user's connection has its task before its first
/// read, and the others' right after it.
/// Gives the last turn's requests that are linked with their calls, and fails if any call names another request.
fn on_kept_connections(users: u64, [has_tasks_for_requests, copies_at_reads]: [bool; 2]) -> u64 {
    let mut story = Story::of(Runtime::Python);
    for turn in 1..=3 {
        let requests = (1..=users).map(|user| (user, 10_000 * turn + 10 * user));
        let task_of = |user, id| if has_tasks_for_requests { id } else { user };
        for (user, id) in requests.clone() {
            if (turn, user) == (1, 1) {
                story.round().task(0).spawn(user);
            }
            story.round().task(0).act_together(Action::Read, Act::TakeRequests, user as u32, &[id]);
            if turn == 1 && user > 1 {
                story.spawn(user);
            } else if copies_at_reads {
                story.spawn(id + 5);
            }
        }
        for wave in Vec::from_iter(requests).split_inclusive(|&(user, _)| user == 1) {
            for &(user, id) in wave {
                if has_tasks_for_requests {
                    story.round().task(user).spawn(id);
                }
                story.round().task(task_of(user, id)).write(id + 1);
            }
            for &(user, id) in wave {
                story.round().task(task_of(user, id)).act_together(Action::Write, Act::Respond, user as u32, &[id]);
            }
        }
    }
    story.kins_from(0);
    story.links.range(30_000..).filter(|(from, to)| from != to).count() as u64
}

#[test]
fn a_connections_task_that_is_made_after_its_first_read_does_not_go_on_for_that_request() {
    for habits in [[true, false], [false, false], [true, true], [false, true]] {
        let linked = [1, 5, 30, 200].map(|users| on_kept_connections(users, habits));
        assert_eq!(linked[2..], [30, 200]);
    }
}

impl Story {
    /// As uvicorn reads a request and answers it.
    fn serve_on(&mut self, socket: u32, id: u64) -> &mut Self {
        self.round().task(0).act_together(Action::Read, Act::TakeRequests, socket, &[id]).spawn(id);
        self.round().act_together(Action::Write, Act::Respond, socket, &[id])
    }
}

#[test]
fn a_first_request_keeps_its_late_call_if_successors_have_had_tasks_of_their_own() {
    let mut story = Story::of(Runtime::Python);
    (10..=300).step_by(10).for_each(|id| _ = story.serve_on(7, id));
    story.serve_on(8, 1010).round().task(0).act_together(Action::Read, Act::TakeRequests, 8, &[1020]).spawn(1020);
    assert_eq!(story.round().task(1010).write(1011).kins_from(1000), [(11, Kin::Answered)]);
}

#[test]
fn a_successor_that_is_never_answered_costs_other_connections_no_late_call() {
    let mut story = Story::of(Runtime::Python);
    story.serve_on(7, 10).round().task(0).act_together(Action::Read, Act::TakeRequests, 7, &[20]);
    assert_eq!(story.serve_on(8, 30).write(31).kins_from(0), [(31, Kin::Answered)]);
}

#[test]
fn a_connection_that_is_accepted_right_after_a_read_does_not_call_for_that_request() {
    let mut story = Story::of(Runtime::Python);
    story.round().task(0).read(10).task(7).act_together(Action::Accept, Act::Other, 0, &[]).spawn(2);
    story.round().task(0).read(20).round().task(2).write(21).kins_from(0);
}

#[test]
fn a_task_keeps_the_calls_that_follow_its_response() {
    let links = Story::of(Runtime::Python).repeat(1, |story, a, b| {
        story.round().task(0).read(a).spawn(a).task(0).read(b).spawn(b);
        story.round().task(a).write(a).write(a + 1).task(b).write(b).spawn(b + 1).write(b + 1).task(a).write(a + 31);
    });
    assert_eq!(links, [[11, 10], [21, 20], [41, 10]]);
    let links = Story::of(Runtime::Unknown).repeat(1, |story, a, b| {
        story.thread(1).task(0).read(a).spawn(a).task(0).write(a).read(b).thread(2).task(a).write(a + 1);
    });
    assert_eq!(links, [[11, 10]]);
}

#[test]
fn optional_late_jobs_that_overlap_keep_all_their_calls() {
    let kins = after_responses(10, |story, a| {
        story.task(1).read(a).spawn(2).task(1).write(a).read(a + 10).spawn(3).task(1).write(a + 10);
        story.read(a + 20).write(a + 20).task(2).write(a + 1).task(3).write(a + 11).kins.clear();
        story.task(2).write(a + 1);
    });
    assert_eq!(kins, [(1, Kin::Answered)]);
}

#[test]
fn a_late_worker_that_is_started_on_demand_keeps_only_its_starters_call() {
    let kins = after_responses(40, |story, a| {
        story.task(1).read(a).spawn(2).task(1).write(a).task(2).write(a + 1);
        story.task(1).read(a + 10).spawn(2).task(1).write(a + 10).read(a + 20).write(a + 20);
        story.task(2).write(a + 11).write(a + 21);
        if a % 4000 == 0 {
            story.write(a + 22);
        }
    });
    assert_eq!(kins, [(1, Kin::Answered), (11, Kin::Answered), (21, Kin::Doubtful), (22, Kin::Doubtful)]);
}

/// The same on every run.
fn draw(turn: u64, below: u64) -> u64 {
    let mixed = turn.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 33) % below
}

/// A Go server answers 1,500 requests. `job` gives the requests for which one's task will call, once so many more have
/// been answered. Gives how many of the second half's calls name their own request, how many surely name another, and all.
fn late_jobs(mut job: impl FnMut(u64) -> Option<(u64, Vec<u64>)>) -> [usize; 3] {
    let (mut story, mut tasks, mut calls) = (Story::of(Runtime::Go), Vec::new(), Vec::new());
    for turn in 1..=1500 {
        story.task(1).read(1000 * turn);
        if let Some((wait, requests)) = job(turn) {
            story.spawn(1 + turn);
            tasks.push((turn, turn + wait, requests.into_iter().zip(0..)));
        }
        story.task(1).write(1000 * turn);
        // Each call takes a turn, so jobs overlap.
        for (starter, _, requests) in tasks.iter_mut().filter(|task| task.1 <= turn) {
            if let Some((request, place)) = requests.next() {
                let call = 1000 * *starter + 10 * place + 1;
                story.task(1 + *starter).write(call);
                calls.extend((turn > 750).then_some((call, 1000 * request)));
            }
        }
    }
    let named = calls.iter().filter(|(call, _)| story.kins.get(call) == Some(&Kin::Answered));
    let (right, wrong): (Vec<_>, Vec<_>) = named.partition(|(call, request)| story.links[call] == *request);
    [right.len(), wrong.iter().filter(|(call, _)| !story.unproven.contains(call)).count(), calls.len()]
}

#[test]
fn a_task_that_sends_a_buffer_after_a_wait_is_sure_of_no_others_call() {
    for one_in in [1, 2] {
        let (fills, mut sent) = (|turn: &u64| draw(*turn + 5000, one_in) == 0, 0);
        let [right, wrong, all] = late_jobs(|turn| {
            let wait = draw(turn, 5 * one_in);
            (turn > sent && fills(&turn)).then(|| {
                sent = turn + wait;
                (wait, Vec::from_iter((turn..=sent).filter(fills)))
            })
        });
        assert!(wrong == 0 && right > all / 8, "{right} right and {wrong} wrong of {all}");
    }
}

#[test]
fn a_task_that_sends_a_full_buffer_is_sure_of_no_call_of_the_requests_before_its_own() {
    for size in [2, 3, 10] {
        let [_, wrong, _] = late_jobs(|turn| (turn % size == 0).then(|| (0, Vec::from_iter(turn + 1 - size..=turn))));
        assert_eq!(wrong, 0);
    }
}

#[test]
fn optional_jobs_keep_their_calls_though_those_are_as_many_as_the_requests() {
    for (one_in, fewest, most) in [(1, 1, 1), (1, 1, 3), (2, 2, 2), (3, 3, 3), (2, 1, 3), (4, 4, 4), (20, 2, 2)] {
        let [right, _, all] = late_jobs(|turn| {
            let calls = fewest + draw(turn + 5000, 1 + most - fewest);
            (draw(turn, one_in) == 0).then(|| (draw(turn + 9000, 3), vec![turn; calls as usize]))
        });
        assert_eq!(right, all, "one in {one_in} makes {fewest} to {most}");
    }
}

#[test]
fn a_late_call_that_has_waited_behind_a_limiter_is_not_for_the_one_before_it() {
    let mut story = Story::of(Runtime::Unknown);
    for a in (1..=60).map(|turn| 1000 * turn) {
        story.round().read(a).write(a + 1).round().read(a + 1).write(a).write(a + 2);
        story.round().read(a + 2).write(a + 3).round().read(a + 3);
        story.round().read(a + 10).write(a + 11).round().read(a + 11).write(a + 10).write(a + 12);
        story.round().read(a + 20).write(a + 21).round().read(a + 21).write(a + 20);
        story.round().read(a + 12).write(a + 13).round().read(a + 13).write(a + 22).read(a + 5);
        story.round().read(a + 22).write(a + 23).round().read(a + 23).round().read(a + 5);
    }
    let doubtful = story.kins.range(60_000..).filter(|it| *it.1 == Kin::Doubtful).map(|it| it.0 % 1000);
    assert_eq!((Vec::from_iter(doubtful), story.links[&60_013]), (vec![22, 23], 60_010));
}

#[test]
fn a_poller_that_a_request_has_started_soon_works_for_nobody() {
    let kins = after_responses(100, |story, a| {
        story.task(1).read(a).spawn(if a == 1000 { 9 } else { 2 }).task(1).write(a);
        story.task(2).write(a + 1).task(9).spawn(3).write(a + 11);
    });
    assert_eq!(kins, [(1, Kin::Answered)]);
}

#[test]
fn a_helper_keeps_its_extra_calls_if_no_request_lacks_them() {
    let links = Story::of(Runtime::Go).repeat(40, |story, a, b| {
        story.task(1).read(a).spawn(3).task(2).read(b).spawn(4).write(b + 1).read(b + 1);
        story.task(3).write(a + 1).read(a + 1).write(a + 31).task(5).read(a + 20).write(a + 20);
        story.task(3).read(a + 31).task(1).write(a).task(2).write(b);
    });
    assert_eq!(links, [[11, 10], [21, 20], [41, 10]]);
}

#[test]
fn an_optional_helper_keeps_its_calls_though_requests_without_one_wait() {
    for runtime in [Runtime::Go, Runtime::Tokio] {
        let links = Story::of(runtime).repeat(40, |story, a, b| {
            story.task(1).read(b).spawn(4).write(b + 1).read(b + 1).task(1).write(b);
            story.task(2).read(a + 20).task(3).read(b + 20).task(1).read(a).spawn(4);
            story.write(a + 1).read(a + 1).write(a + 41).read(a + 41);
            story.task(1).write(a).task(2).write(a + 20).task(3).write(b + 20);
        });
        assert_eq!(links, [[11, 10], [21, 20], [51, 10]]);
    }
}

#[test]
fn an_optional_task_of_a_loop_keeps_its_calls() {
    let links = Story::of(Runtime::Python).repeat(40, |story, a, b| {
        story.round().task(0).read(b).spawn(b).spawn(b + 1).write(b + 1).round().task(0).read(b + 1);
        story.round().task(b).write(b);
        let requests = [a + 20, b + 20, a];
        requests.into_iter().for_each(|id| _ = story.round().task(0).read(id).spawn(id));
        story.spawn(a + 1).write(a + 1).round().task(0).read(a + 1);
        story.round().task(a + 1).write(a + 41).round().task(0).read(a + 41);
        requests.into_iter().for_each(|id| _ = story.round().task(id).write(id));
    });
    assert_eq!(links, [[11, 10], [21, 20], [51, 10]]);
}

#[test]
fn an_optional_item_of_a_pool_keeps_its_calls() {
    let links = Story::of(Runtime::Unknown).repeat(40, |story, a, b| {
        story.thread(1).read(b).spawn(b).thread(4).write(b + 1).read(b + 1).thread(1).task(0).write(b);
        story.thread(2).read(a + 20).thread(3).read(b + 20).thread(1).read(a).spawn(a);
        story.thread(4).write(a + 1).read(a + 1).write(a + 41).read(a + 41);
        story.task(0).thread(1).write(a).thread(2).write(a + 20).thread(3).write(b + 20);
    });
    assert_eq!(links, [[11, 10], [21, 20], [51, 10]]);
}

#[test]
fn helpers_that_work_at_once_keep_their_calls_though_each_extra_one_has_a_witness() {
    let links = Story::of(Runtime::Go).repeat(40, |story, a, b| {
        story.task(3).read(a + 20).task(1).read(a).spawn(4).write(a + 1);
        story.task(2).read(b).spawn(5).write(b + 1).read(b + 1);
        story.task(4).read(a + 1).write(a + 41).read(a + 41);
        story.task(1).write(a).task(2).write(b).task(3).write(a + 20);
    });
    assert_eq!(links, [[11, 10], [21, 20], [51, 10]]);
}

#[test]
fn a_worker_that_only_some_requests_use_is_not_taken_for_its_starters_own() {
    let links = Story::of(Runtime::Go).repeat_for_sure(40, |story, a, b| {
        story.task(1).read(a + 20).spawn(3).write(a + 21).read(a + 21).task(1).write(a + 20);
        story.read(b + 20).write(b + 20);
        story.read(a).spawn(3).write(a + 1).task(2).read(b).task(3).read(a + 1).write(b + 1).read(b + 1);
        story.task(1).write(a).task(2).write(b);
    });
    assert!(!links.contains(&[21, 10]), "the starter got another's call");
}

#[test]
fn a_loaders_calls_are_unproven_and_so_are_the_requests_that_lack_them() {
    let mut story = Story::of(Runtime::Go);
    let links = story.repeat(40, |story, a, b| {
        story.unproven.clear();
        load_together(story, a, b);
    });
    assert_eq!(links.len(), 3);
    assert!([21, 20].iter().all(|id| story.unproven.iter().any(|it| it % 100 == *id)), "{:?}", story.unproven);
}

#[test]
fn the_calls_of_a_single_worker_are_left_to_timing() {
    let links = Story::of(Runtime::Go).repeat(40, |story, a, b| {
        story.task(1).read(a).spawn(3).write(a + 1).task(2).read(b).task(3).read(a + 1).write(b + 1).read(b + 1);
        story.task(1).write(a).task(2).write(b);
    });
    assert!(links.is_empty(), "{links:?}");
}

/// Both rules for asyncio hold here, and only the first one's link is kept for the response.
#[test]
fn a_call_that_names_its_request_is_not_put_in_a_chain_as_well() {
    let mut story = Story::of(Runtime::Python);
    let links = story.repeat(60, |story, a, _| {
        story.kins.clear();
        story.round().task(0).read(a).spawn(a).round().task(a).write(a + 1).write(a + 2);
        story.round().task(0).read(a + 1).read(a + 2).round().task(a).write(a);
    });
    assert_eq!((links, story.kins.len()), (vec![[11, 10], [12, 10]], 0));
}

#[test]
fn a_workers_very_first_call_for_another_request_is_unproven() {
    let mut story = Story::of(Runtime::Go);
    story.repeat(100, |story, a, _| _ = story.task(1).read(a).spawn(3).write(a + 1).read(a + 1).task(1).write(a));
    assert!(story.unproven.is_empty());
    let links = story.repeat_for_sure(1, |story, a, b| {
        story.task(1).read(a).spawn(3).write(a + 1).task(2).read(b).task(3).read(a + 1).write(b + 1);
    });
    assert_eq!(links, [[11, 10]]);
}

/// Each route calls a method of its own, so no request has two calls of one.
#[test]
fn a_worker_that_makes_calls_of_many_methods_is_not_sure_of_the_others() {
    let links = Story::of(Runtime::Go).repeat_for_sure(40, |story, a, b| {
        story.task(1).read(a + 20).spawn(3).write(a + 21).read(a + 21).task(1).write(a + 20);
        story.read(a).spawn(3).write(a + 1).task(2).read(b).task(3).read(a + 1).write(b + 2).read(b + 2);
        story.task(1).write(a).task(2).write(b);
    });
    assert!(!links.contains(&[22, 10]), "the starter got another's call");
}

#[test]
fn a_request_that_has_waited_for_a_call_which_served_another_too_is_unproven() {
    for has_waited in [true, false] {
        let mut story = Story::of(Runtime::Go);
        story.repeat(60, |story, a, b| {
            story.unproven.clear();
            story.task(1).read(a).write(a + 1).task(2).read(b);
            if !has_waited {
                story.write(b);
            }
            story.now.time_ns += 100_000;
            story.task(1).read(a + 1).write(a).task(2).write(b);
        });
        assert_eq!(Vec::from_iter(story.unproven.iter().map(|id| id % 100)), Vec::from_iter(has_waited.then_some(20)));
    }
}

/// As HAProxy's health checks do. A `connect` does not show which call it is for.
#[test]
fn a_timers_call_that_follows_a_read_is_not_surely_for_that_request() {
    let mut story = Story::of(Runtime::Unknown);
    let dial = |story: &mut Story, id: u64| _ = story.act_together(Action::Connect, Act::Other, id as u32, &[]);
    for (turn, a) in (1..=400).map(|turn| (turn, 1000 * turn)) {
        story.round().read(a);
        dial(&mut story, a + if turn % 20 == 0 { 2 } else { 1 });
        story.round();
        if turn % 10 == 0 {
            dial(story.round(), a + if turn % 20 == 0 { 1 } else { 2 });
            story.round().write(a + 2).round().read(a + 2);
        }
        story.round().write(a + 1).round().read(a + 1).write(a);
    }
    let is_sure = |call: u64| story.links.get(&call) == Some(&(call - call % 1000)) && !story.unproven.contains(&call);
    assert_eq!([1, 2].map(|call| (200..400).filter(|turn| is_sure(1000 * turn + call)).count()), [190, 0]);
}

#[test]
fn a_loops_attempt_to_connect_is_for_what_it_read_before_the_connect() {
    let links = Story::of(Runtime::Unknown).repeat(60, |story, a, b| {
        let dial = |story: &mut Story, id: u64| story.act_together(Action::Connect, Act::Other, id as u32, &[]).now;
        let connects = [a, b].map(|request| (dial(story.round().read(request), request + 1), request + 1));
        story.round().read(5);
        for (connect, call) in connects {
            let (write, attempt) =
                (Event { action: Action::Write, ..connect }, Message::named(SpanId(call), Name::new("connect")));
            let attempt = [Message { is_attempt: true, ..attempt.passed_by(&write) }];
            story
                .parents
                .handle(&write, Act::Call, &attempt, &mut |from, to| _ = story.links.insert(from.0, to.first.0));
        }
        story.round().read(b + 1).write(b).round().read(a + 1).write(a);
    });
    assert_eq!(links, [[11, 10], [21, 20]]);
}

/// As a fiber's does.
#[test]
fn a_rare_background_call_of_a_method_that_requests_call_too_is_not_sure() {
    let mut story = Story::of(Runtime::Unknown);
    let links = story.repeat_for_sure(10, |story, a, _| {
        (1..40).for_each(|more| _ = story.read(a + 100 * more).write(a + 100 * more + 1).write(a + 100 * more));
        story.now.time_ns += 100_000_000;
        story.write(a + 21).read(a).write(a + 1).write(a + 11).write(a);
    });
    assert!(links.contains(&[11, 10]) && !links.contains(&[21, 10]), "{links:?}");
}

#[test]
fn a_poller_that_a_request_has_started_on_a_loop_is_not_surely_that_requests() {
    let mut story = Story::of(Runtime::Unknown);
    story.repeat(40, interleave);
    let links = story.repeat_for_sure(1, |story, a, _| {
        story.round().read(a).write(a + 1).round().read(a + 1).write(a).write(a + 2);
        for poll in (1..30).map(|number| a + 2 + 100 * number) {
            interleave(story, poll + 8, poll + 18);
            story.round().read(poll - 100).write(poll);
        }
    });
    assert!(links.iter().filter(|[call, request]| call % 10 == 2 && *request == 10).count() <= 1, "{links:?}");
}

#[test]
fn fan_outs_of_any_width_that_a_busy_loop_sends_in_one_round_are_sure() {
    let mut story = Story::of(Runtime::Unknown);
    for base in (1..=150).map(|turn| 10_000 * turn) {
        let requests = Vec::from_iter((0..4).map(|place| base + 1000 * place));
        let calls = |request: u64| (0..=draw(request, 3)).map(move |place| request + 10 * place + 1);
        story.round().unproven.clear();
        for &request in &requests {
            story.read(request);
            calls(request).for_each(|call| _ = story.write(call));
        }
        story.round();
        for &request in &requests {
            calls(request).for_each(|call| _ = story.read(call));
            story.write(request);
        }
    }
    assert!(story.links[&1_500_001] == 1_500_000 && story.unproven.is_empty(), "{:?}", story.unproven);
}

/// A loader calls for one request, and then for two.
fn load_together(story: &mut Story, a: u64, b: u64) {
    story.task(1).read(a + 20).spawn(3).write(a + 21).read(a + 21).task(1).write(a + 20);
    story.read(a).spawn(3).task(2).read(b).task(3).spawn(4).write(a + 1).task(3).spawn(5).write(b + 1);
    story.read(a + 1).read(b + 1).task(1).write(a).task(2).write(b);
}

#[test]
#[should_panic(expected = "the starter got another's call")]
fn known_issue_a_loaders_calls_do_not_go_to_its_starter() {
    let links = Story::of(Runtime::Go).repeat(40, load_together);
    assert!(!links.contains(&[21, 10]), "the starter got another's call");
}

/// A long poll that a request has started leaves the same events.
#[test]
#[should_panic(expected = "it passes for background work")]
fn known_issue_calls_behind_a_limiter_that_is_never_idle_are_no_background_work() {
    let mut story = Story::of(Runtime::Unknown);
    for id in (10..=2000).step_by(10) {
        story.round().read(id).write(id + 1).round().read(id + 1).write(id);
        if id > 10 {
            story.round().read(id - 8);
        }
        story.write(id + 2);
    }
    assert_eq!(story.links[&2001], 2000);
    let is_placed = story.links.get(&2002) == Some(&2000);
    assert!(is_placed || story.kins.get(&2002) == Some(&Kin::Doubtful), "it passes for background work");
}

#[test]
fn workers_that_run_at_once_are_not_taken_for_their_starters_own() {
    let mut story = Story::of(Runtime::Go);
    let links = story.repeat_for_sure(40, |story, a, b| {
        story.task(1).read(b + 20).write(b + 20).read(a).spawn(3).write(a + 1);
        story.task(5).read(a + 20).spawn(4).write(a + 21).task(2).read(b);
        story.task(3).read(a + 1).write(b + 1).read(b + 1).task(4).read(a + 21);
        story.task(5).write(a + 20).task(1).write(a).task(2).write(b);
    });
    assert!(!links.contains(&[21, 10]), "the starter got another's call");
}

#[test]
fn a_thread_that_holds_a_lock_is_not_surely_given_the_calls_of_those_that_wait() {
    let mut story = Story::of(Runtime::Unknown);
    let links = story.repeat_for_sure(40, |story, a, b| {
        story.thread(1).read(a + 20).write(a + 21).read(a + 21).write(a + 20).read(a).thread(2).read(b);
        story.thread(1).write(a + 1).read(a + 1).write(b + 1).read(b + 1).write(a).thread(2).write(b);
    });
    assert!(!links.contains(&[21, 10]), "the holder got another's call");
}

/// One thread works off a queue. Gives the links and the unproven calls of a late request, as if that were 100.
fn behind_a_queue(mut story: Story, serve: impl Fn(&mut Story, u64)) -> (Vec<[u64; 2]>, Vec<u64>) {
    const BASE: u64 = 1_000_000_000;
    let (requests, own) = ((BASE - 9000..BASE + 500).step_by(100), BASE + 100..BASE + 200);
    requests.clone().for_each(|id| _ = story.thread(1).read(id));
    requests.for_each(|id| serve(story.thread(2), id));
    let is_plain = |(from, to): &(&u64, &u64)| from != to && !story.unproven.contains(to);
    let links = story.links.range(own.clone()).filter(is_plain).map(|(from, to)| [from - BASE, to - BASE]);
    (links.collect(), story.unproven.iter().filter(|id| own.contains(id)).map(|id| id - BASE).collect())
}

#[test]
fn a_call_after_a_response_does_not_begin_the_request_that_has_queued() {
    let on_close = |story: &mut Story, id| _ = story.write(id + 1).write(id).write(id + 11);
    assert_eq!(behind_a_queue(Story::of(Runtime::Unknown), on_close), (vec![], vec![111]));
    // What a quiet time has shown is not undone by passes that could not have failed.
    let mut story = Story::of(Runtime::Unknown);
    story.repeat(30, |story, a, _| {
        story.now.time_ns += 10_000;
        on_close(story.thread(1).read(a).thread(2), a);
    });
    story.repeat(300, |story, a, _| on_close(story.thread(1).read(a).thread(2), a));
    assert_eq!(behind_a_queue(story, on_close), (vec![[100, 101], [111, 100]], vec![]));
}

#[test]
fn a_pool_that_is_never_idle_is_followed_if_it_serves_all_requests_like_its_first() {
    let plain = |story: &mut Story, id| _ = story.write(id + 1).write(id + 11).write(id);
    assert_eq!(behind_a_queue(Story::of(Runtime::Unknown), plain), (vec![[100, 101], [111, 101]], vec![]));
}

/// As a pool that runs the steps of chains of futures does.
#[test]
fn a_thread_that_does_steps_of_several_queued_requests_is_not_sure_of_them() {
    let (links, unproven) = behind_a_queue(Story::of(Runtime::Unknown), |story, id| {
        (0..=draw(id, 3)).for_each(|step| _ = story.write(id + 1 + step));
        story.write(id);
    });
    assert!(links.is_empty() && unproven.contains(&101), "{links:?}");
}

impl Story {
    /// A request in a thread of its own, which gives a message away and responds.
    fn post(&mut self, id: u64, actions: &[Action]) -> &mut Self {
        // As in gunicorn, it has once waited for a socket.
        let round = std::mem::replace(&mut self.now.round, 1);
        self.thread(10 + id as u32 % 100).read(id);
        actions.iter().for_each(|action| _ = self.act_together(*action, Act::Other, 7, &[]));
        self.write(id);
        self.now.round = round;
        self.thread(2)
    }

    fn send(&mut self, ids: &[u64]) -> &mut Self {
        self.act_together(Action::Write, Act::Call, 1, ids)
    }
}

#[test]
fn a_record_goes_to_the_request_that_gave_one_in_its_millisecond_if_that_is_plain() {
    let links = |is_one_batch, clock_error_ns: i64| {
        Story { is_one_batch, ..Story::of(Runtime::Unknown) }.repeat(40, |story, a, b| {
            story.now.time_ns += 10_000_000;
            story.made_ns = Some(story.now.time_ns + clock_error_ns);
            story.post(a, &[Action::Produce]).post(b, &[Action::Produce]).send(&[a + 9, b + 9]);
        })
    };
    assert_eq!(links(true, 0), [[19, 10], [29, 20]]);
    assert!(links(false, 0).is_empty() && links(true, 3_000_000).is_empty());
}

#[test]
fn a_loop_sends_in_the_order_of_its_wakeups_unless_they_do_not_add_up() {
    let links = |rounds, sends: &[u64]| {
        Story::of(Runtime::Unknown).repeat(40, |story, a, b| {
            // The first also copies its context for another purpose.
            story.post(a, &[Action::Schedule, Action::Schedule, Action::Rouse]);
            story.post(b, &[Action::Schedule, Action::Rouse]).round().act_together(Action::Roused, Act::Other, 7, &[]);
            (0..rounds).for_each(|_| _ = story.round());
            story.send(&Vec::from_iter(sends.iter().map(|id| a - 10 + id)));
        })
    };
    assert_eq!(links(2, &[19, 29]), [[19, 10], [29, 20]]);
    // Its tasks wait first, or one sends nothing, or a timer sends too.
    assert!(links(4, &[29, 19]).is_empty() && links(2, &[29]).is_empty() && links(2, &[39, 19, 29]).is_empty());
}

#[test]
fn a_thread_of_rubys_calls_for_its_starter_whether_that_reads_its_requests_or_is_handed_them() {
    for readers in [[1, 2], [9, 9]] {
        let links = Story::of(Runtime::Ruby).repeat(40, |story, a, b| {
            let on = |story: &mut Story, thread: u32| _ = story.thread(thread).task(thread.into());
            for (reader, server, request) in [(readers[0], 1, a), (readers[1], 2, b)] {
                on(story, reader);
                story.read(request);
                on(story, server);
                story.spawn(u64::from(server) + 2);
            }
            story
                .thread(4)
                .task(4)
                .write(b + 1)
                .thread(3)
                .task(3)
                .write(a + 1)
                .read(a + 1)
                .thread(4)
                .task(4)
                .read(b + 1);
            story.thread(1).task(1).write(a).thread(2).task(2).write(b);
        });
        assert_eq!(links, if readers[0] == 1 { [[11, 10], [21, 20]] } else { [[10, 11], [20, 21]] });
    }
}

#[test]
fn a_kept_thread_of_rubys_whose_first_start_was_missed_calls_for_its_later_starters() {
    let mut story = Story::of(Runtime::Ruby);
    story.thread(9).task(9).read(500_000_000).thread(2).task(2).write(500_000_000).thread(3).task(3).write(1).read(1);
    let links = story.repeat(40, |story, a, _| {
        story.thread(1).task(1).read(a).spawn(3).thread(3).write(a + 1).read(a + 1).thread(1).task(1).write(a);
    });
    assert_eq!(links, [[11, 10]]);
}

/// As in a service's own queue, which no probe reads.
#[test]
#[should_panic(expected = "the hand-off is not followed")]
fn known_issue_a_thread_calls_for_the_request_that_another_has_handed_it() {
    let links = Story::of(Runtime::Unknown).repeat(40, |story, a, b| {
        story.thread(1).read(a).thread(2).read(b).thread(3).write(b + 1).thread(4).write(a + 1);
        story.read(a + 1).thread(3).read(b + 1).thread(1).write(a).thread(2).write(b);
    });
    assert_eq!(links, [[11, 10], [21, 20]], "the hand-off is not followed");
}

#[test]
fn hundreds_of_busy_processes_share_one_budget_and_keep_their_links() {
    let (mut story, mut most_bytes) = (Story::of(Runtime::Unknown), 0);
    for round in 0..1200 {
        story.links.clear();
        let requests = (1..=300).map(|pid| (pid as u32, 10 * (300 * round + pid)));
        for (pid, request) in requests.clone() {
            story.now.pid = pid;
            story.thread(pid).round().read(request).write(request + 1).round().read(request + 1).write(request);
        }
        story.now.time_ns += SECOND_NS / 20;
        if round % 5 == 0 {
            story.parents.pause(story.now.time_ns, &mut |_, _| {});
        }
        most_bytes = most_bytes.max(Budget::current().bytes);
        let is_linked = |(_, request)| story.links.get(&(request + 1)) == Some(&request);
        assert!(round < 100 || requests.clone().all(is_linked), "in round {round}");
    }
    assert!(most_bytes < 80 << 20, "{most_bytes}");
    drop(story);
    assert_eq!(Budget::current().bytes, 0);
}
