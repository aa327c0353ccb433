//! Requests in the blind spots that their agents declare.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_assemble::Assembler;
use reqpath_records::{
    BlindSpot, Blindness, Chance, Facts, Fragment, MILLISECOND_NS, SECOND_NS, Span, Trace, Unproven,
};

use crate::coverage::trace_of;
use crate::scenes::{START_NS, assemble_inputs, batch, call, lone, request, seeds, shipped};

const SURE: f32 = 0.9;

/// A user's request to host 1, which shows this many calls to a database. One comes every 20 ms.
fn visit(number: u32, calls: u32, has_failed: bool) -> Fragment {
    let from_ms = 20 * i64::from(number);
    let query = |turn| call(10 * number + turn, 1, 200, from_ms + 1, from_ms + 2)[0];
    let served = Span { error: Some(has_failed), ..call(10 * number, 250, 1, from_ms, from_ms + 3)[1] };
    request(served, &Vec::from_iter((1..=calls).map(query)))
}

fn guessed(span: Span) -> Span {
    Span { facts: Facts { unproven: Unproven::OWNER, ..span.facts }, ..span }
}

/// Over these visits.
fn spot(kind: Blindness, percent: u8, visits: std::ops::Range<u32>) -> BlindSpot {
    let [from_ns, until_ns] = [visits.start, visits.end].map(|it| START_NS + 20 * i64::from(it) * MILLISECOND_NS - 1);
    let instance = (kind != Blindness::SilentNeighbour).then(|| call(0, 1, 2, 0, 0)[0].instance);
    BlindSpot { kind, instance, from_ns, until_ns, chance: Chance::of_percent(percent) }
}

fn assemble_with(fragments: Vec<Fragment>, spots: &[BlindSpot]) -> Vec<Trace> {
    assemble_inputs(shipped(fragments, |progress| {
        let is_due = |spot: &&BlindSpot| spot.overlaps(progress.watermark_ns - SECOND_NS / 4, progress.watermark_ns);
        progress.blind_spots.extend(spots.iter().filter(is_due).filter(|_| progress.host.as_str() == "h1"));
        true
    }))
}

fn trace_of_visit(traces: &[Trace], number: u32) -> &Trace {
    trace_of(traces, 20 * u64::from(number) + 1)
}

/// Each of the kinds hides or adds calls in its own way, in a stretch of ordinary traffic.
#[test]
fn no_request_that_a_blind_spot_has_affected_is_sure_and_the_others_pay_little() {
    for seed in seeds(24) {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (kind, percent) = [
            (Blindness::GuessedOwner, random.random_range(3..10)),
            (Blindness::MisnamedCall, 50),
            (Blindness::ResetConnection, 2),
            (Blindness::SilentNeighbour, 2),
            (Blindness::UdpExchange, 50),
            (Blindness::UnixPeer, 50),
        ][seed as usize % 6];
        let (usual, first) = (random.random_range(1..4), random.random_range(300..500));
        let (visits, share) = (first..first + random.random_range(50..400), f64::from(percent) / 100.0);
        let hides_all = matches!(kind, Blindness::UdpExchange | Blindness::UnixPeer);
        let affected =
            Vec::from_iter(visits.clone().filter(|&it| it == first || hides_all || random.random_bool(share)));
        let fragment = |number| match (kind, affected.contains(&number)) {
            (Blindness::GuessedOwner, is_affected) if visits.contains(&number) => {
                let mut fragment = visit(number, usual + u32::from(is_affected), false);
                let Fragment::Request { calls, .. } = &mut fragment else { unreachable!() };
                calls.iter_mut().for_each(|call| call.span = guessed(call.span));
                fragment
            }
            (_, true) if !hides_all => visit(number, usual - 1, kind != Blindness::MisnamedCall),
            _ => visit(number, usual, hides_all && number % 7 == 0),
        };
        let traces = assemble_with((1..1000).map(fragment).collect(), &[spot(kind, percent, visits.clone())]);
        for (number, trace) in (1..1000).map(|number| (number, trace_of_visit(&traces, number))) {
            let (confidence, context) =
                (trace.confidence.unwrap(), || format!("seed {seed}, visit {number}: {trace:?}"));
            assert!(trace.is_complete(), "{}", context());
            if affected.contains(&number) {
                assert!(confidence < SURE && trace.notes[0].code.as_str() == kind.word(), "{}", context());
                let is_hedged =
                    |it: reqpath_records::FirstFailure| it.confidence < SURE && it.reason == "unrecorded_call".into();
                assert!(trace.first_failure.is_none_or(is_hedged), "{}", context());
            } else if visits.contains(&number) {
                assert!(confidence >= SURE, "{}", context());
            } else {
                assert!(confidence == 1.0 && trace.notes.is_empty(), "{}", context());
            }
        }
    }
}

#[test]
fn a_request_that_fails_after_all_its_calls_names_itself_in_a_blind_spot_too() {
    let visits = (1..600).map(|number| visit(number, 2, number == 500)).collect();
    let traces = assemble_with(visits, &[spot(Blindness::ResetConnection, 2, 1..600)]);
    let failure = trace_of_visit(&traces, 500).first_failure.unwrap();
    assert_eq!((failure.reason.as_str(), failure.confidence), ("own_error", 1.0));
}

#[test]
fn a_guessed_call_that_no_request_took_is_no_sure_background_work() {
    let calls = [guessed(call(1, 1, 200, 100, 101)[0]), call(2, 1, 200, 102, 103)[0]];
    let traces = assemble_with(calls.map(lone).into(), &[spot(Blindness::GuessedOwner, 3, 0..10)]);
    assert_eq!(Vec::from_iter(traces.iter().map(|trace| trace.confidence.unwrap())), [0.5, 1.0]);
}

#[test]
fn a_next_process_knows_the_blind_spots_of_a_long_requests_time() {
    let (mut earlier, mut later) = (Assembler::new(1, 0), Assembler::new(1, 0));
    let at_ns = |second: i64| START_NS + second * SECOND_NS;
    let (_, mut linked) = batch(1, at_ns(10), Vec::new());
    linked.progress.blind_spots.push(spot(Blindness::UdpExchange, 50, 100..101));
    earlier.accept(&[&linked]);
    earlier.step(at_ns(10), at_ns(10));
    later.take_assembler_checkpoint(&earlier.assembler_checkpoint());
    let step = |second| {
        let long = (second == 12).then(|| request(call(1, 250, 1, 1000, 11_000)[1], &[]));
        later.accept(&[&batch(1, at_ns(second), Vec::from_iter(long)).1]);
        later.step(at_ns(second), at_ns(second)).sealed
    };
    let sealed = Vec::from_iter((12..30).flat_map(step));
    assert_eq!((&sealed[0].notes[..], sealed[0].confidence), (&["udp_exchange:h1".into()][..], Some(0.5)));
}
