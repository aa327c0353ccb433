//! A flow that has begun badly, or in the middle, does not stay lost.

use reqpath_link::{HostLinker, Library, Options};

use crate::process::{EPOCH_NS, Process, assert_at_least, ms, serve_shop};

fn stalled_at_first(seed: u64) -> Process {
    let mut process = Process::new(seed);
    for (gap_ms, seconds) in [(80.0, 0.0..4.0), (3.0, 4.0..16.0)] {
        process.gap_ms = gap_ms;
        serve_shop(&mut process, 250.0, seconds);
    }
    process
}

#[test]
fn a_flow_that_learned_in_a_stall_is_replaced_without_the_search() {
    assert_at_least(stalled_at_first(1).flow().percent_right_during(12.0..16.0), 93.0);
}

#[test]
fn shared_values_do_not_spare_a_poor_flow_its_challenge() {
    let mut process = Process::new(2);
    process.gap_ms = 80.0;
    process.serve("GET /order", 100.0, 0.0..4.0, |handler| {
        let request = handler.request().id;
        handler.call("token", 20.0).shares = Some(request);
        (0..5).for_each(|_| _ = handler.call("query", 20.0));
    });
    let mut linker = HostLinker::new("host".into(), Options::default());
    assert!(process.batches().chunks(1).any(|batch| {
        linker.step(batch, &Library::default());
        linker.searches() > 0
    }));
}

/// A new linker is given all the calls of the open requests in its first batch, and so has not seen them wait.
#[test]
fn rivals_that_wait_for_minutes_keep_their_calls_when_they_move() {
    for (seed, moves) in (1..=4).flat_map(|seed| [&[][..], &[400], &[1600], &[400, 1600]].map(|moves| (seed, moves))) {
        let mut process = Process::new(seed);
        for start_ms in [200.0, 650.0] {
            process.serve_one("POST /reports", EPOCH_NS + ms(start_ms), |handler| {
                for _ in 0..2 {
                    handler.call("stock", 40.0);
                    handler.now_ns += ms(300_000.0);
                }
            });
        }
        let (mut linker, mut right) = (HostLinker::new("host".into(), Options::default()), 0);
        for (place, mut batch) in process.batches().into_iter().enumerate() {
            if moves.contains(&place) {
                linker = HostLinker::restore("host".into(), Options::default(), &linker.save()).unwrap();
                batch.spans.extend(process.spans.iter().filter(|span| span.last_ns() < batch.watermark_ns));
            }
            for fragment in linker.step(&[batch], &Library::default()).fragments {
                let own = Some(fragment.head().id);
                right += fragment.spans().filter(|span| process.truth.get(&span.id) == Some(&own)).count();
            }
        }
        assert_eq!(right, 4, "seed {seed}, moves {moves:?}");
    }
}
