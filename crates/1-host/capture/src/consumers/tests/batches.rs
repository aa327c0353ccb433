//! Consumers that get single messages at first, and then batches of up to 15.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::workloads::Score;
use super::*;

struct Worker {
    script: Script,
    random: SmallRng,
    now_ns: i64,
}

impl Worker {
    fn call(&mut self, method: &str, number: u64) -> &mut Span {
        let start_ns = self.now_ns + self.random.random_range(MS / 5..MS);
        self.now_ns = start_ns + self.random.random_range(4 * MS..12 * MS);
        let call = self.script.add(1_000_000 + self.script.0.len() as u64, Kind::Client, method, [0; 2]);
        (call.start_ns, call.end_ns, call.req_bytes) = (start_ns, Some(self.now_ns), number as u32);
        call
    }

    /// Deals the batch out to lines, each with its topic and the method of its one call.
    fn work_in_lines(&mut self, batch: &[u64], lines: &[[&str; 2]]) {
        let (mut free_ns, first) = (vec![self.now_ns; lines.len()], self.script.0.len() - batch.len());
        for (index, &number) in (first..).zip(batch) {
            let line = self.random.random_range(0..lines.len());
            let [topic, method] = lines[line];
            (self.script.0[index].method, self.now_ns) = (topic.into(), free_ns[line]);
            free_ns[line] = self.call(method, number).last_ns();
        }
        self.now_ns = free_ns.into_iter().max().unwrap();
    }
}

#[track_caller]
fn check(right_min: f64, sure_min: f64, work: impl Fn(&mut Worker, &[u64])) {
    for seed in 1..=5 {
        let (mut worker, mut numbers) =
            (Worker { script: Script::default(), random: SmallRng::seed_from_u64(seed), now_ns: 0 }, 1..);
        for turn in 0..200 {
            let size = if turn < 100 { 1 } else { worker.random.random_range(1..=15) };
            let batch = Vec::from_iter(numbers.by_ref().take(size));
            worker.now_ns = (worker.now_ns / MS + worker.random.random_range(5..150)) * MS;
            batch.iter().for_each(|&number| worker.script.deliver(number, [worker.now_ns / MS; 2]));
            work(&mut worker, &batch);
        }
        let score = Score::of(&worker.script);
        assert!(score.surely_wrong <= 0.03, "sure links are wrong: {score:?}");
        assert!(score.right >= right_min, "too few links are right: {score:?}");
        score.assert_not_overrated(4.0, "a batch");
        assert!(score.sure_of_singles >= sure_min, "{score:?}");
    }
}

#[test]
fn plain_work_with_loops_and_one_call_for_the_whole_batch_is_right() {
    check(1.0, 0.9, |worker, batch| {
        for &number in batch {
            worker.call("GET /prices", number);
            (0..worker.random.random_range(0..3)).for_each(|_| _ = worker.call("GET /stock", number));
        }
        worker.call("XACK", batch[batch.len() - 1]);
    });
}

#[test]
fn a_second_pass_does_not_go_to_the_last_message() {
    check(0.9, 0.5, |worker, batch| {
        for method in ["GET /prices", "GET /stock"] {
            batch.iter().for_each(|&number| _ = worker.call(method, number));
        }
    });
}

#[test]
fn nor_is_one_sure_that_runs_backwards_over_some_messages() {
    check(0.5, 0.5, |worker, batch| {
        batch.iter().for_each(|&number| _ = worker.call("GET /prices", number));
        batch.iter().rev().filter(|it| *it % 3 > 0).for_each(|&number| _ = worker.call("GET /stock", number));
    });
}

#[test]
fn nor_one_whose_calls_all_leave_together() {
    check(0.9, 0.5, |worker, batch| {
        for method in ["GET /prices", "GET /stock"] {
            let mut answered_ns = 0;
            for &number in batch {
                let call = *worker.call(method, number);
                (worker.now_ns, answered_ns) = (call.start_ns - MS / 6, call.last_ns().max(answered_ns));
            }
            worker.now_ns = answered_ns;
        }
    });
}

#[test]
fn calls_that_a_pool_makes_for_one_message_do_not_go_to_their_threads_earlier_messages() {
    check_a_pools_calls(0.97, 0.95, false);
}

#[test]
fn nor_do_they_if_they_race() {
    check_a_pools_calls(0.95, 0.9, true);
}

fn check_a_pools_calls(right_min: f64, sure_min: f64, do_race: bool) {
    check(right_min, sure_min, |worker, batch| {
        for &number in batch {
            let (mut answered_ns, first) = (0, worker.random.random_range(0..4));
            let mut methods = ["GET /prices", "GET /stock", "GET /users"];
            if do_race {
                methods.shuffle(&mut worker.random);
            }
            for (thread, method) in (first..).zip(methods) {
                let call = worker.call(method, number);
                (call.thread, answered_ns) = (1 + thread % 4, call.last_ns().max(answered_ns));
                worker.now_ns = call.start_ns;
            }
            worker.now_ns = answered_ns;
        }
    });
}

#[test]
fn a_first_call_that_a_cache_can_save_shifts_none() {
    check(0.97, 0.9, |worker, batch| {
        for &number in batch {
            worker.random.random_bool(0.7).then(|| worker.call("GET /prices", number));
            worker.call("GET /stock", number);
        }
    });
}

/// One that keeps the order leaves the same records.
#[test]
fn a_consumer_that_sorts_each_batch_is_not_sure() {
    check(0.1, 0.1, |worker, batch| batch.iter().rev().for_each(|&number| _ = worker.call("GET /prices", number)));
}

#[test]
fn two_like_calls_for_each_message_do_not_go_to_others() {
    check(0.9, 0.0, |worker, batch| {
        batch.iter().flat_map(|&number| [number; 2]).for_each(|number| _ = worker.call("GET /prices", number));
    });
}

#[test]
fn nor_do_three_beside_another() {
    check(0.97, 0.9, |worker, batch| {
        for &number in batch {
            for method in ["GET /prices", "GET /stock", "GET /prices", "GET /prices"] {
                worker.call(method, number);
            }
        }
    });
}

fn loop_for_each(worker: &mut Worker, batch: &[u64]) {
    for &number in batch {
        (0..worker.random.random_range(1..=3)).for_each(|_| _ = worker.call("GET /prices", number));
    }
}

#[test]
fn a_loop_of_like_calls_for_each_message_is_not_surely_given_to_others() {
    check(0.2, 0.0, loop_for_each);
}

/// Within a batch, no record shows where one loop ends and the next begins.
#[test]
#[should_panic(expected = "too few links are right")]
fn known_issue_a_loop_of_like_calls_for_each_message_does_not_go_to_others() {
    check(0.9, 0.0, loop_for_each);
}

/// Every third message is named by its second call.
fn with_some_values(is_sorted: bool) -> Score {
    let mut worker = Worker { script: Script::default(), random: SmallRng::seed_from_u64(1), now_ns: 0 };
    for first in (1..3000).step_by(10) {
        worker.now_ns = (worker.now_ns / MS + worker.random.random_range(5..150)) * MS;
        let mut batch = Vec::from_iter(first..first + if first < 300 { 1 } else { 10 });
        batch.iter().for_each(|&number| worker.script.deliver(number, [worker.now_ns / MS; 2]));
        batch.sort_by_key(|number| if is_sorted { number * 7 % 10 } else { *number });
        for number in batch {
            worker.call("BEGIN", number);
            worker.call("UPDATE", number).shares = (number % 3 == 0).then_some(SpanId(number));
        }
    }
    Score::of(&worker.script)
}

#[test]
fn values_in_some_calls_make_only_those_sure_whether_the_order_is_kept_or_not() {
    let [kept, sorted] = [false, true].map(with_some_values);
    assert!(kept.right > 0.99 && kept.sure_of_named == 1.0 && kept.sure < 0.35, "{kept:?}");
    assert!(sorted.sure < 0.35, "{sorted:?}");
    sorted.assert_not_overrated(2.0, "a sorted batch");
}

#[test]
fn a_call_for_a_whole_batch_that_holds_one_messages_value_takes_no_others_calls() {
    check(0.97, 0.9, |worker, batch| {
        batch.iter().for_each(|&number| _ = worker.call("GET /prices", number));
        worker.call("UPDATE offsets", batch[0]).shares = Some(SpanId(batch[0]));
    });
}

#[test]
fn a_failed_call_shifts_none_whether_it_is_tried_again_or_not() {
    for is_retried in [true, false] {
        check(0.97, 0.9, |worker, batch| {
            for &number in batch {
                let fails = worker.random.random_bool(0.05);
                worker.call("GET /prices", number).error = Some(fails);
                (fails && is_retried).then(|| worker.call("GET /prices", number));
            }
        });
    }
}

#[test]
fn rare_repeats_and_skips_are_not_forgotten() {
    for rare_calls in [0, 2] {
        check(0.6, 0.2, |worker, batch| {
            for &number in batch {
                let calls = if worker.random.random_bool(0.04) { rare_calls } else { 1 };
                (0..calls).for_each(|_| _ = worker.call("GET /prices", number));
            }
        });
    }
}

#[test]
fn two_subscriptions_keep_only_their_own_orders() {
    check(0.95, 0.9, |worker, batch| worker.work_in_lines(batch, &[["a", "GET /prices"], ["b", "GET /stock"]]));
    check(0.0, 0.1, |worker, batch| worker.work_in_lines(batch, &[["a", "GET /prices"], ["b", "GET /prices"]]));
}

#[test]
fn workers_that_are_dealt_messages_by_key_are_not_sure_of_a_batch() {
    check(0.0, 0.1, |worker, batch| worker.work_in_lines(batch, &[["a", "GET /prices"]; 4]));
}

#[test]
fn an_acknowledgement_that_races_another_threads_first_call_takes_no_message_from_it() {
    check(0.78, 0.7, |worker, batch| {
        let delivered_ns = worker.now_ns;
        worker.call("XACK", 0).facts.protocol = Some(Protocol::Redis);
        worker.now_ns = delivered_ns;
        batch.iter().for_each(|&number| worker.call("GET /prices", number).thread = 1);
    });
}

/// Kafka's fetches come at even intervals, so a late call can well fall just after the next.
#[test]
fn a_consumer_that_slows_before_its_call_falls_behind_and_does_not_pass_for_one_that_skips() {
    for (per_second, fetch_ms, slow_ms) in [
        (25.0, 101, 100..101),
        (25.0, 101, 60..140),
        (5.0, 1, 100..101),
        (30.0, 1, 400..401),
        (25.0, 500, 100..101),
        (100.0, 1, 20..60),
        (1.0, 1, 1400..1401),
        (3.0, 101, 600..900),
    ] {
        let scores = Vec::from_iter((1..=10).map(|seed| {
            let mut worker = Worker { script: Script::default(), random: SmallRng::seed_from_u64(seed), now_ns: 0 };
            let mut sent_ms = 0.0;
            for number in 1..=400 {
                sent_ms -= worker.random.random::<f64>().ln() * 1000.0 / per_second;
                let ready_ms = (sent_ms as i64 / fetch_ms + 1) * fetch_ms;
                worker.script.deliver(number, [ready_ms; 2]);
                let slow_ms = if number > 250 { worker.random.random_range(slow_ms.clone()) } else { 0 };
                worker.now_ns = worker.now_ns.max(ready_ms * MS) + slow_ms * MS;
                worker.call("GET /prices", number);
            }
            Score::of(&worker.script)
        }));
        assert!(scores.iter().all(|score| score.right > 0.95), "{scores:?}");
    }
}
