//! Requests that queue a call for one of a few workers, and go on working after it.

use std::ops::Range;

use rand::Rng;
use reqpath_records::Kind;

use crate::process::{EPOCH_NS, Outcome, Process, assert_at_least, assert_nine_in_ten, ms};

struct Scene {
    workers: usize,
    per_second: f64,
    /// Of the requests: those that need a call.
    share: f64,
    work_ms: Range<f64>,
    takes_newest: bool,
}

const PLAIN: Scene = Scene { workers: 1, per_second: 80.0, share: 1.0, work_ms: 40.0..42.0, takes_newest: false };

impl Scene {
    fn run(&self, seed: u64) -> Process {
        let (mut process, mut at_ns, mut waiting) = (Process::new(seed), EPOCH_NS, Vec::new());
        while at_ns < EPOCH_NS + ms(8e3) {
            at_ns -= ms(1e3 / self.per_second * process.rng.random::<f64>().ln());
            let work_ns = ms(process.rng.random_range(self.work_ms.clone()));
            let request = process.add(Kind::Server, "GET /page", at_ns, at_ns + work_ns);
            waiting.extend(process.rng.random_bool(self.share).then_some((request, at_ns, work_ns)));
        }
        let mut workers = Vec::from_iter((1..=self.workers as u16).map(|port| (EPOCH_NS, port)));
        while let Some((free_ns, port)) = workers.iter_mut().min().filter(|_| !waiting.is_empty()) {
            let newest = waiting.partition_point(|it| it.1 < *free_ns).saturating_sub(1);
            let (request, asked_ns, work_ns) = waiting.remove(if self.takes_newest { newest } else { 0 });
            let start_ns = asked_ns.max(*free_ns) + process.about_ns(0.15);
            *free_ns = start_ns + process.about_ns(7.0);
            process.add_call(request, "query", start_ns, *free_ns).local.port = *port;
            process.spans[request].end_ns = Some(*free_ns + work_ns);
        }
        process
    }
}

#[test]
fn calls_that_queue_for_a_worker_are_right_and_sure() {
    for process in (0..4).map(|seed| PLAIN.run(seed)) {
        let outcome = process.link();
        assert_at_least(outcome.percent_right_during(2.0..8.0), 97.0);
        assert_at_least(outcome.percent_sure_from(2.0), 90.0);
    }
}

#[test]
fn where_nothing_shows_whose_turn_it_was_the_links_are_not_sure_and_the_process_is_flagged() {
    for scene in [
        Scene { takes_newest: true, ..PLAIN },
        Scene { takes_newest: true, work_ms: 10.0..80.0, ..PLAIN },
        Scene { per_second: 160.0, share: 0.5, ..PLAIN },
        Scene { workers: 3, per_second: 280.0, ..PLAIN },
    ] {
        for process in (0..4).map(|seed| scene.run(seed)) {
            let outcome = process.link();
            let sure = || outcome.links.iter().filter(|it| it.1.1.confidence >= 0.9);
            let wrong = sure().filter(|it| !outcome.is_right(*it.0)).count();
            assert!(10 * wrong <= sure().count(), "{wrong} of {} sure links are wrong", sure().count());
            assert_at_least(outcome.percent_right_and_likely(|_| true), 20.0);
            assert!(outcome.percent_right_during(2.0..8.0) >= 90.0 || process.flagged_share_from(2.0) > 0.9);
        }
    }
}

/// As in Go. The requests end in order, so no thread overtakes one.
#[test]
#[should_panic(expected = "is below 97%")]
fn known_issue_threads_that_all_requests_share_name_none() {
    for mut process in (0..4).map(|seed| Scene { per_second: 50.0, ..PLAIN }.run(seed)) {
        for span in &mut process.spans {
            let sender = if span.kind == Kind::Client { &mut span.thread } else { &mut span.end_thread };
            *sender = process.rng.random_range(1..=2);
        }
        let percent = process.link().percent_right_during(3.0..8.0);
        assert!(percent >= 90.0, "{percent:.2}% breaks the promise");
        assert_at_least(percent, 97.0);
    }
}

#[test]
#[should_panic(expected = "is below 90%")]
fn known_issue_calls_that_queue_for_several_workers_are_right() {
    assert_nine_in_ten(Scene { workers: 3, per_second: 280.0, ..PLAIN }.run(0).link().percent(), 55.0);
}

/// Requests queue their one call for a single worker, and then work for 40 ms more.
fn with_one_worker(seed: u64) -> Process {
    let (mut process, free_ns) = (Process::new(seed), std::cell::Cell::new(0));
    process.serve("GET /page", 80.0, 0.0..8.0, |handler| {
        handler.now_ns = handler.now_ns.max(free_ns.get());
        handler.call("query", 7.0).local.port = 1;
        free_ns.set(handler.now_ns);
        handler.now_ns += ms(handler.process.rng.random_range(40.0..42.0));
    });
    process
}

fn percent_right_if_sure(outcome: &Outcome) -> f64 {
    outcome.percent_right(|call| outcome.links.get(&call.id).is_some_and(|(_, link)| link.confidence >= 0.9))
}

#[test]
fn sure_links_are_right_before_a_workers_queue_is_found() {
    assert_at_least(percent_right_if_sure(&with_one_worker(2).link()), 90.0);
}

#[test]
fn a_process_that_has_yet_to_find_its_workers_queue_is_flagged() {
    let process = with_one_worker(0);
    if process.link().percent_right_during(2.0..8.0) < 90.0 {
        assert_at_least(100.0 * process.flagged_share_from(2.0), 90.0);
    }
}
