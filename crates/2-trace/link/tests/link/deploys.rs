//! Plans that change are learned afresh, and a slowdown costs none.

use std::ops::Range;

use reqpath_link::{HostLinker, Library, Options};

use crate::process::{Process, assert_at_least, serve_shop};

const CHAIN: [&str; 3] = ["token", "query", "stock"];

fn crowded(seed: u64) -> Process {
    let mut process = Process::new(seed);
    process.gap_ms = 0.6;
    process
}

/// Three methods take a chain, a fan-out and a loop, beginning with the one at `turn`.
fn serve(process: &mut Process, seconds: Range<f64>, turn: usize, chain: [&str; 3]) {
    let method = |plan: usize| ["GET /a", "GET /b", "GET /c"][(plan + turn) % 3];
    process.serve(method(0), 600.0, seconds.clone(), |handler| chain.iter().for_each(|it| _ = handler.call(it, 60.0)));
    process.serve(method(1), 600.0, seconds.clone(), |handler| {
        handler.fan_out(&["stock", "quote", "route"], 100.0);
        handler.call("query", 60.0);
    });
    process.serve(method(2), 600.0, seconds, |handler| {
        handler.call("query", 60.0);
        while handler.chance(0.7) {
            handler.call("stock", 60.0);
        }
    });
}

fn new_linker() -> HostLinker {
    HostLinker::new("host".into(), Options::default())
}

/// Keeping the old plans gets a quarter of the links, and a cold start 94%.
#[test]
fn a_crowded_process_gives_up_its_plans_when_all_change_at_once() {
    let mut process = crowded(8);
    serve(&mut process, 0.0..3.0, 0, CHAIN);
    serve(&mut process, 3.0..12.0, 1, CHAIN);
    assert_at_least(process.link().percent_right_during(10.0..12.0), 91.0);
}

#[test]
fn a_crowded_process_learns_that_two_calls_have_changed_places() {
    let mut process = crowded(9);
    serve(&mut process, 0.0..5.0, 0, CHAIN);
    serve(&mut process, 5.0..14.0, 0, ["query", "token", "stock"]);
    assert_at_least(process.link().percent_right_during(12.0..14.0), 91.0);
}

#[test]
fn an_outdated_model_is_given_up_by_its_borrower_and_then_by_the_library() {
    let (mut veteran, mut deployed, mut next) = (crowded(1), crowded(2), crowded(3));
    serve(&mut veteran, 0.0..8.0, 0, CHAIN);
    serve(&mut deployed, 0.0..7.0, 1, CHAIN);
    serve(&mut next, 0.0..1.5, 1, CHAIN);
    let (veteran, mut library) = (veteran.search(&Library::default()), Library::default());
    library.learn_from(&veteran.linker);

    let deployed = deployed.search(&library);
    assert!(deployed.percent_right_during(0.0..0.5) < 80.0, "it should have borrowed");
    assert_at_least(deployed.percent_right_during(5.0..7.0), 91.0);

    library.learn_from(&deployed.linker);
    library.learn_from(&veteran.linker);
    assert_at_least(next.link_with(new_linker(), &library).percent_right_during(0.0..1.0), 91.0);
}

/// A cold start at such gaps gets under half of the links.
#[test]
fn plans_are_kept_when_one_changes_during_a_slowdown() {
    let mut process = Process::new(4);
    for (gap_ms, seconds) in [(0.2, 0.0..5.0), (3.0, 5.0..12.0)] {
        process.gap_ms = gap_ms;
        let has_fallback = gap_ms > 1.0;
        serve_shop(&mut process, 700.0, seconds.clone());
        process.serve("GET /price", 100.0, seconds, |handler| {
            handler.call(if has_fallback { "cache" } else { "rates" }, 100.0);
        });
    }
    assert_at_least(process.link().percent_right_during(10.0..12.0), 85.0);
}

/// It gets over 97% two seconds later. Going only by badly explained requests gets 87%.
#[test]
fn gaps_that_grow_tenfold_are_followed_in_their_first_second() {
    let percent = |seed| {
        let mut process = Process::new(seed);
        for (gap_ms, seconds) in [(0.2, 0.0..4.0), (2.0, 4.0..8.0)] {
            process.gap_ms = gap_ms;
            serve_shop(&mut process, 1000.0, seconds);
        }
        process.link().percent_right_during(4.0..5.0)
    };
    assert_at_least((1..=4).map(percent).sum::<f64>() / 4.0, 91.0);
}

/// Keeping what it learned at first gets 1% to 39%.
#[test]
fn plans_learned_during_a_slow_start_are_given_up() {
    for seed in 1..=2 {
        let mut process = Process::new(seed);
        for (gap_ms, seconds) in [(10.0, 0.0..2.0), (1.0, 2.0..9.0)] {
            process.gap_ms = gap_ms;
            serve_shop(&mut process, 1500.0, seconds);
        }
        assert_at_least(process.link().percent_right_during(7.0..9.0), 97.0);
    }
}
