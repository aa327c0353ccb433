//! One host through both pipelines or two owners, with its real matchers.

use reqpath_link::Library;
use reqpath_records::{Batch, ClockAnchor, Fragment, Kind, MILLISECOND_NS, Parentless, Span, SpanId, WorkerIds};
use rustc_hash::FxHashMap;

use super::tests::{at, call, grant, with_backlog};
use super::*;
use crate::host_states::Marks;
use crate::library::SharedLibrary;
use crate::receipt::tests::through_receipt;

const BATCH_NS: i64 = SECOND_NS / 4;
const SECONDS: i64 = 90;

fn time_ns(second: i64) -> i64 {
    call(0).start_ns + second * SECOND_NS
}

/// Ten requests a second at irregular times. Each has a call with the next id, which has these times from its response.
fn traffic(call_ms: [i64; 2]) -> Vec<Batch> {
    let span = |id, kind, method: &str, [start_ns, end_ns]: [i64; 2]| {
        let (method, end_ns) = (method.into(), Some(end_ns));
        Span { kind, method, start_ns, end_ns, status: 200, error: Some(false), ..call(id) }
    };
    let spans = Vec::from_iter((10..10 * (SECONDS - 5) as u64).flat_map(|number| {
        let jitter_ns = Name::new(&number.to_string()).stable_hash() % 90_000_000;
        let end_ns = time_ns(0) + (number * 100_000_000 + jitter_ns) as i64;
        let [request_ns, call_ns] = [[-5, 0], call_ms].map(|times| times.map(|ms| end_ns + ms * MILLISECOND_NS));
        [span(2 * number, Kind::Server, "GET /", request_ns), span(2 * number + 1, Kind::Client, "PUT /log", call_ns)]
    }));
    let batch = |number| {
        let watermark_ns = time_ns(0) + number * BATCH_NS;
        let ended = spans.iter().filter(|it| (0..BATCH_NS).contains(&(watermark_ns - it.last_ns())));
        let open = spans.iter().filter(|it| (it.start_ns..it.last_ns()).contains(&watermark_ns));
        Batch {
            spans: ended.copied().collect(),
            open: open.map(|&span| Span { end_ns: None, ..span }).collect(),
            anchor: Some(ClockAnchor { offset_ns: 0, uncertainty_ns: 1 }),
            ..Batch::empty("host".into(), watermark_ns)
        }
    };
    (0..4 * SECONDS).map(batch).collect()
}

fn store(host_state: &mut Host, batches: &[Batch], numbers: Range<usize>) {
    for number in numbers {
        let [start, end] = [number, number + 1].map(|end| batches[..end].iter().map(|it| it.spans.len() as u64).sum());
        let (position, cut_ns) = (number as u64, batches[number].watermark_ns);
        let like = with_backlog().unlinked[0].clone();
        host_state.unlinked.push_back(Stored { position, ordinals: start..end, due_ns: cut_ns, cut_ns, ..like });
    }
}

fn link_all(host_state: &mut Host, batches: &[Batch], skips_ns: &[Range<i64>]) -> Vec<Fragment> {
    let mut fragments = Vec::new();
    while let Some(next) = host_state.next_batch() {
        let instant = Instant::now() + Duration::from_nanos(next.position * BATCH_NS as u64);
        let now = Moment { instant, is_live_pipeline: !skips_ns.is_empty(), ..at(time_ns(0)) };
        let job = host_state.begin("host".into(), &grant(now), skips_ns, &WorkerIds::default(), false);
        let bodies = job.batches.iter().chain(&job.ahead).map(|it| Some(batches[it.position as usize].encode()));
        let bodies = Vec::from_iter(bodies).into_iter();
        let done = job.run(bodies, &Default::default(), &Library::default(), &SharedLibrary::default());
        fragments.extend(host_state.finish(done, now).0.into_iter().flat_map(|linked| linked.fragments));
    }
    fragments
}

/// The seconds in which calls began that lack their true cause unmarked, once the matcher has had time to learn.
fn parted_by_skips(call_ms: [i64; 2]) -> Vec<i64> {
    let (batches, mut main) = (traffic(call_ms), Host::default());
    let skips_ns = [i64::MIN..time_ns(20), time_ns(24)..time_ns(30), time_ns(34)..time_ns(40)];
    store(&mut main, &batches, 0..76);
    let mut fragments = link_all(&mut main, &batches, &[]);
    store(&mut main, &batches, 76..batches.len());
    let mut live_pipeline = main.for_live();
    live_pipeline.borrow(&mut main, time_ns(20), 0);
    let mut committed = link_all(&mut live_pipeline, &batches, &skips_ns);
    live_pipeline.borrow(&mut main, time_ns(20), 0);
    let is_seen = |root: &Span| skips_ns.iter().all(|skip| root.last_ns() < skip.start || skip.end <= root.start_ns);
    committed.retain(|it| is_seen(it.head()) && !matches!(it, Fragment::Unmatched { .. }));
    assert!(committed.iter().filter(|it| it.head().kind == Kind::Client).count() > 100);
    committed.iter().flat_map(Fragment::spans).for_each(|span| main.sealed.insert(span.ordinal));
    main.unlinked.iter_mut().for_each(|batch| batch.marks = Marks::default());
    fragments.extend(committed.into_iter().chain(link_all(&mut main, &batches, &[])));

    let spans = || batches.iter().flat_map(|batch| &batch.spans);
    assert_eq!(fragments.iter().flat_map(Fragment::spans).count(), spans().count());
    let causes = FxHashMap::from_iter(fragments.iter().filter_map(|fragment| match fragment {
        Fragment::Detached { call, cause, .. } => Some((call.span.id, Some(*cause))),
        Fragment::Lone { call, why: Parentless::NotFound } => Some((call.id, None)),
        _ => None,
    }));
    let calls = spans().filter(|span| span.kind == Kind::Client && span.start_ns > time_ns(15));
    let (marked, others): (Vec<&Span>, _) = calls.partition(|call| causes.get(&call.id) == Some(&None));
    assert!(marked.len() < others.len() / 100, "{} calls say that their cause was not found", marked.len());
    let parted = others.into_iter().filter(|call| causes.get(&call.id) != Some(&Some(SpanId(call.id.0 - 1))));
    parted.map(|call| (call.start_ns - time_ns(0)) / SECOND_NS).collect()
}

#[test]
fn a_call_that_follows_its_response_keeps_its_cause_across_skips() {
    assert_eq!([[30, 35], [700, 705], [2500, 2505]].map(parted_by_skips), [[0; 0]; 3]);
}

#[test]
fn a_call_that_outlives_its_request_keeps_its_cause_across_skips() {
    assert_eq!([[-1, 400], [-1, 3000]].map(parted_by_skips), [[0; 0]; 2]);
}

/// The first owner's last checkpoint is at second 40, and it commits what it links up to `lost_s`. Returns the calls that
/// lack their true cause, once it has had time to learn.
fn parted_by_a_new_owner(call_ms: [i64; 2], lost_s: usize) -> Vec<Fragment> {
    let (batches, mut host_states) = (traffic(call_ms), HostStates::of_all());
    let mut fragments = Vec::new();
    let mut advance = |host_states: &mut HostStates, numbers| {
        let host_state = host_states.hosts.entry("host".into()).or_default();
        store(host_state, &batches, numbers);
        fragments.iter().flat_map(Fragment::spans).for_each(|span| host_state.sealed.insert(span.ordinal));
        fragments.extend(link_all(host_state, &batches, &[]));
        fragments.iter().flat_map(Fragment::spans).for_each(|span| host_state.sealed.insert(span.ordinal));
        host_state.forget_sealed(0);
    };
    advance(&mut host_states, 0..160);
    let mut heirs = host_states.through_checkpoint();
    host_states.take_new_causes();
    advance(&mut host_states, 160..4 * lost_s);
    heirs.recall_causes(&through_receipt(&host_states.take_new_causes()).causes);
    advance(&mut heirs, 160..batches.len());
    assert_eq!(fragments.iter().flat_map(Fragment::spans).count(), batches.iter().flat_map(|it| &it.spans).count());
    fragments.retain(|it| !matches!(it, Fragment::Detached { call, cause, .. } if cause.0 + 1 == call.span.id.0));
    fragments.retain(|it| it.head().kind == Kind::Client && it.head().start_ns > time_ns(15));
    fragments
}

#[test]
fn a_call_that_outlives_its_request_keeps_its_cause_when_its_host_changes_owner() {
    for (call_ms, lost_s) in [([-1, 400], 40), ([-1, 400], 43), ([-1, 4000], 40), ([-1, 4000], 43)] {
        assert_eq!(parted_by_a_new_owner(call_ms, lost_s).len(), 0, "{call_ms:?}, {lost_s}");
    }
}

#[test]
fn one_whose_cause_an_heir_cannot_find_again_does_not_pass_as_background_work() {
    let (batches, mut host_states) = (traffic([-1, 4000]), HostStates::of_all());
    let host_state = host_states.hosts.entry("host".into()).or_default();
    store(host_state, &batches, 0..80);
    link_all(host_state, &batches, &[]);
    host_state.linked.clear();
    let mut heirs = host_states.through_checkpoint();
    let heir = heirs.hosts.entry("host".into()).or_default();
    store(heir, &batches, 160..batches.len());
    // The batches in between are sealed and gone, and were no pause of the agent.
    heir.host_state.sealed.insert_all(0..heir.host_state.unlinked[0].ordinals.start);
    heir.former_clocks = Default::default();
    let lone = link_all(heir, &batches, &[]).into_iter().filter_map(|fragment| match fragment {
        Fragment::Lone { call, why } if call.start_ns < time_ns(40) => Some(why),
        _ => None,
    });
    let lone = Vec::from_iter(lone);
    assert!(lone.len() > 30 && lone.iter().all(|&why| why == Parentless::NotFound), "{lone:?}");
}

#[test]
fn one_that_follows_its_response_does_not_pass_as_background_work_then() {
    for (call_ms, lost_s) in [([30, 35], 40), ([700, 705], 40), ([700, 705], 43), ([2500, 2505], 43)] {
        let parted = parted_by_a_new_owner(call_ms, lost_s);
        println!("{call_ms:?}, {lost_s}: {} are parted", parted.len());
        let unmarked = parted.iter().filter(|it| !matches!(it, Fragment::Lone { why: Parentless::NotFound, .. }));
        let is_doubted = |it: &&Fragment| matches!(it, Fragment::Detached { call, .. } if call.confidence.get() < 0.9);
        assert_eq!(unmarked.filter(|it| !is_doubted(it)).count(), 0, "{call_ms:?}, {lost_s}");
    }
}

#[test]
#[should_panic(expected = "they lost their causes")]
fn known_issue_a_call_that_follows_its_response_keeps_its_cause_when_its_host_changes_owner() {
    assert!(parted_by_a_new_owner([700, 705], 40).is_empty(), "they lost their causes");
}
