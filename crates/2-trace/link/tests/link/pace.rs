//! The cheaper ways to link, which a node that is behind takes, lose no span and little accuracy.

use reqpath_link::{HostLinker, Library, Options};
use reqpath_records::Fragment;

use crate::process::{Process, assert_at_least, serve_shop};

fn fragments(process: &Process, batches_per_step: usize, effort: f32) -> Vec<Fragment> {
    let (mut linker, library) = (HostLinker::new("host".into(), Options::default()), Library::default());
    linker.set_effort(effort);
    process.batches().chunks(batches_per_step).flat_map(|batches| linker.step(batches, &library).fragments).collect()
}

/// The percentage of calls that are right.
fn percent_right(process: &Process, batches_per_step: usize, effort: f32) -> f64 {
    let (mut spans, mut right) = (0, 0);
    for fragment in fragments(process, batches_per_step, effort) {
        spans += 1;
        if let Fragment::Request { request, calls, .. } = fragment {
            spans += calls.len();
            right += calls.iter().filter(|call| process.truth[&call.span.id] == Some(request.id)).count();
        }
    }
    assert_eq!(spans, process.spans.len());
    100.0 * right as f64 / process.truth.len() as f64
}

fn busy_process(seed: u64) -> Process {
    let mut process = Process::new(seed);
    serve_shop(&mut process, 1000.0, 0.0..8.0);
    process
}

#[test]
fn long_rounds_are_about_as_right_as_short_ones_even_for_a_cold_backlog() {
    for per_second in [600.0, 1000.0] {
        let mut process = Process::new(41);
        serve_shop(&mut process, per_second, 0.0..8.0);
        let prompt = process.link().percent();
        for batches_per_step in [2, 3, 4, 100] {
            assert_at_least(percent_right(&process, batches_per_step, 1.0), prompt - 0.2);
        }
    }
}

/// About a thousand requests at once, whose gaps grow tenfold after a second and a half.
pub fn slowed_shop(seed: u64, seconds: f64) -> Process {
    let mut process = Process::new(seed);
    serve_shop(&mut process, 2000.0, 0.0..1.5);
    process.gap_ms = 1.5;
    serve_shop(&mut process, 2000.0, 1.5..seconds);
    process
}

#[test]
fn a_busy_process_that_slows_down_gets_the_same_links_in_a_backlog() {
    let process = slowed_shop(45, 4.0);
    assert!(fragments(&process, 100, 1.0) == process.link().fragments);
}

#[test]
fn a_process_in_doubt_gets_the_same_fragments_however_its_steps_are_cut() {
    let mut process = Process::new(43);
    process.gap_ms = 5.0;
    serve_shop(&mut process, 1000.0, 0.0..4.0);
    let outcome = process.link();
    assert!(outcome.linker.reports()[0].below_floor, "a process that is sure may take long rounds");
    let prompt = outcome.fragments;
    for batches_per_step in [2, 3, 100] {
        assert!(fragments(&process, batches_per_step, 1.0) == prompt, "{batches_per_step} batches a step");
    }
}

#[test]
fn hurrying_from_a_cold_start_costs_under_half_a_point() {
    let process = busy_process(42);
    assert_at_least(percent_right(&process, 3, 0.2), process.link().percent() - 0.5);
}
