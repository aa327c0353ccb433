//! What the matcher says of itself when it is wrong.

use std::collections::BTreeMap;

use reqpath_link::{HostLinker, Library, Options};
use reqpath_records::{Fragment, Kind, Parentless, SECOND_NS, Span};

use crate::evidence::prefork;
use crate::process::{BATCH_NS, EPOCH_NS, Process, serve_shop};

fn prefork_without_ids() -> Process {
    let mut process = prefork();
    process.spans.iter_mut().for_each(|span| span.thread = 0);
    process
}

#[test]
fn links_behind_a_backlog_are_not_sure_unless_they_are_right() {
    let process = prefork_without_ids();
    let outcome = process.link();
    assert!(outcome.percent_right_during(5.0..8.0) < 50.0);
    let is_sure = |call: &&Span| outcome.links.get(&call.id).is_some_and(|(_, link)| link.confidence >= 0.9);
    for from_ns in [0, 4, 5].map(|second| EPOCH_NS + second * SECOND_NS) {
        let sure =
            process.spans.iter().filter(is_sure).filter(|it| (0..5 * SECOND_NS).contains(&(it.start_ns - from_ns)));
        let rights: Vec<bool> = sure.map(|call| outcome.is_right(call.id)).collect();
        let wrong = rights.iter().filter(|&&is_right| !is_right).count();
        assert!(rights.len() < 200 || 5 * wrong <= rights.len(), "{wrong} of {} sure links are wrong", rights.len());
    }
    let is_background = |it: &&Fragment| matches!(it, Fragment::Lone { why: Parentless::Background, .. });
    assert_eq!(outcome.fragments.iter().filter(is_background).count(), 0);
}

#[test]
fn an_instance_is_flagged_within_three_seconds_of_going_wrong() {
    let mut linker = HostLinker::new("host".into(), Options::default());
    let flag = |batch| {
        linker.step(batch, &Library::default());
        linker.reports()[0].below_floor
    };
    let batches = prefork_without_ids().batches();
    let flags: Vec<bool> = batches.chunks(1).map(flag).collect();
    let at = |second: i64| flags[(second * SECOND_NS / BATCH_NS) as usize];
    assert_eq!([at(3), at(7), at(8)], [false, true, true]);
}

#[test]
fn requests_are_exact_as_often_as_they_are_said_to_be() {
    let mut process = Process::new(1);
    process.gap_ms = 2.0;
    serve_shop(&mut process, 1000.0, 0.0..8.0);
    let mut counts = BTreeMap::new();
    process.truth.values().for_each(|request| *counts.entry(request.unwrap()).or_insert(0) += 1);
    let outcome = process.link();
    // For the requests that are not exact, and for those that are: their number and their confidences.
    let mut sums = [[0.0; 2]; 2];
    for fragment in &outcome.fragments {
        let Fragment::Request { request, calls, confidence } = fragment else { continue };
        let is_exact = calls.len() == counts[&request.id] && calls.iter().all(|call| outcome.is_right(call.span.id));
        let sum = &mut sums[usize::from(is_exact)];
        *sum = [sum[0] + 1.0, sum[1] + confidence];
    }
    let [[inexact, said_inexact], [exact, said_exact]] = sums;
    assert!(inexact > 200.0 && (said_inexact + said_exact - exact).abs() < 0.05 * (inexact + exact), "{sums:?}");
    assert!(said_inexact / inexact < said_exact / exact - 0.3, "{sums:?}");
}

#[test]
fn calls_that_a_cold_process_cannot_place_do_not_pass_for_background_work() {
    let mut process = Process::new(2);
    process.gap_ms = 20.0;
    serve_shop(&mut process, 2000.0, 0.0..2.0);
    let outcome = process.link();
    assert!(outcome.percent() < 50.0);
    let is_background = |it: &&Fragment| matches!(it, Fragment::Lone { why: Parentless::Background, .. });
    assert!(outcome.fragments.iter().filter(is_background).count() < process.truth.len() / 100);
    let is_sure = |it: &&Fragment| matches!(it, Fragment::Request { confidence, .. } if *confidence >= 0.9);
    assert!(outcome.fragments.iter().filter(is_sure).count() < 40);
}

#[test]
fn a_mark_for_unreadable_calls_is_never_linked() {
    let mut process = Process::new(3);
    process.serve("GET /page", 50.0, 0.0..3.0, |handler| handler.call("unreadable", 5.0).opaque = true);
    assert!(process.spans.iter().filter(|span| span.kind == Kind::Client).all(Span::is_blind_mark));
    assert!(process.link().links.is_empty());
}
