//! A host that moves in the middle of a haze has only its saved models, and the spans that had not left.

use std::collections::BTreeSet;

use reqpath_link::{HostLinker, Library, Options};
use reqpath_records::{Call, Fragment, SECOND_NS, SpanId};

use crate::pace::slowed_shop;
use crate::process::{EPOCH_NS, Process, assert_at_least};

const MOVED_AFTER_BATCHES: usize = 20;
const SAVED_AFTER_BATCHES: usize = 12;
const CATCHING_UP_EFFORT: f32 = 0.4;

fn calls_of(fragment: &Fragment) -> &[Call] {
    if let Fragment::Request { calls, .. } = fragment { calls } else { &[] }
}

fn link_with_a_move(process: &Process) -> Vec<Fragment> {
    let (mut batches, library) = (process.batches(), Library::default());
    let mut linker = HostLinker::new("host".into(), Options::default());
    let mut fragments = linker.step(&batches[..SAVED_AFTER_BATCHES], &library).fragments;
    let saved = linker.save();
    fragments.extend(linker.step(&batches[SAVED_AFTER_BATCHES..MOVED_AFTER_BATCHES], &library).fragments);

    let calls = fragments.iter().flat_map(calls_of).map(|call| call.span.id);
    let left: BTreeSet<SpanId> = fragments.iter().map(|fragment| fragment.head().id).chain(calls).collect();
    for batch in &mut batches {
        batch.spans.retain(|span| !left.contains(&span.id));
        batch.open.retain(|span| !left.contains(&span.id));
    }
    let mut successor = HostLinker::restore("host".into(), Options::default(), &saved).unwrap();
    successor.set_effort(CATCHING_UP_EFFORT);
    fragments.extend(successor.step(&batches, &library).fragments);
    fragments
}

/// Of the calls sent from two seconds before the move until one after it.
fn percent_right(process: &Process, fragments: &[Fragment]) -> f64 {
    let near_ns = EPOCH_NS + 3 * SECOND_NS..EPOCH_NS + 6 * SECOND_NS;
    let is_near = |start_ns: &i64| near_ns.contains(start_ns);
    let right = fragments.iter().flat_map(|fragment| {
        let is_right = |call: &&Call| process.truth[&call.span.id] == Some(fragment.head().id);
        calls_of(fragment).iter().filter(is_right).map(|call| call.span.start_ns).filter(is_near)
    });
    let all = process.spans.iter().filter(|span| process.truth.contains_key(&span.id) && is_near(&span.start_ns));
    100.0 * right.count() as f64 / all.count() as f64
}

#[test]
fn a_move_in_a_haze_costs_under_two_points_even_while_catching_up() {
    let process = slowed_shop(44, 7.0);
    let unmoved = percent_right(&process, &process.link().fragments);
    assert_at_least(percent_right(&process, &link_with_a_move(&process)), unmoved - 2.0);
}
