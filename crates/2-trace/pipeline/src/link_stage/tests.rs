use reqpath_link::{InstanceReport, Library};
use reqpath_records::{
    Batch, Call, ClockAnchor, Endpoint, FormerClock, Fragment, HostProgress, Inference, Instance, Kind, Linked,
    Parentless, Rating, Span, SpanId, Stuck, WorkerIds,
};

use rustc_hash::FxHashSet;

use super::*;
use crate::host_states::{HostState, identity};
use crate::library::SharedLibrary;
use crate::linking::job::Output;

const START_NS: i64 = 1000 * SECOND_NS;

/// One whose caller gave up.
pub(crate) fn call(ordinal: u64) -> Span {
    let endpoint = Endpoint::new([192, 0, 2, 1].into(), 80);
    Span {
        id: SpanId(ordinal),
        ordinal,
        instance: Instance::named("host", "shop", "shop-1"),
        kind: Kind::Client,
        method: "GET /".into(),
        start_ns: START_NS,
        end_ns: Some(START_NS + 1),
        local: endpoint,
        peer: endpoint,
        seq: ordinal as u32,
        status: 0,
        error: Some(true),
        opaque: false,
        req_bytes: 0,
        resp_bytes: 0,
        thread: 0,
        end_thread: 0,
        shares: None,
        facts: Default::default(),
    }
}

/// Of an instance with a call that has been open for long.
pub(crate) fn hanging() -> InstanceReport {
    InstanceReport {
        instance: call(0).instance,
        expected_accuracy: None,
        below_floor: false,
        concurrency: 0.0,
        stuck: Stuck::among(&[&call(0)], 2 * START_NS),
        cut_short: false,
        linked_calls: 0,
        lone_calls: 0,
        matcher_failures: 0,
        evidence: Vec::new(),
        plans: Vec::new(),
    }
}

pub(super) fn at(time_ns: i64) -> Moment {
    Moment {
        instant: Instant::now(),
        time_ns,
        is_fleet_cut_off: false,
        is_short_of_memory: false,
        is_short_of_room: false,
        memory: reqpath_platform::Memory::UNLIMITED,
        read_at: reqpath_catalog::Moment { time_ns, uptime_ns: time_ns },
        horizon_ns: time_ns,
        slowest_ns: time_ns,
        stuck_after: Duration::MAX,
        is_live_pipeline: false,
        gives_way: false,
        is_overloaded: false,
        reach_ns_max: i64::MAX,
    }
}

pub(super) fn grant(now: Moment) -> Grant {
    Credit::default().grant(0, 0.0, Vec::new(), now)
}

fn begin(host_state: &mut Host) -> Job {
    host_state.begin("host".into(), &grant(at(START_NS)), &[], &WorkerIds::default(), false)
}

/// Returns the given-up calls that the assemblers are told of.
fn step(host_state: &mut Host, output: Output) -> Vec<u64> {
    let Job { host, linker, .. } = begin(host_state);
    let (_, told) = host_state.finish(Done { host, linker: Some(linker), output: Some(output) }, at(START_NS));
    ordinals(told)
}

/// Runs a real job on the host state's next batches, with these contents. `sealed_ids` stands for the stored traces.
pub(crate) fn link(
    host_state: &mut Host,
    batches: &[Batch],
    sealed_ids: impl Fn((i64, i64)) -> FxHashSet<SpanId>,
) -> Linked {
    link_with_some_gone(host_state, batches, sealed_ids, None)
}

pub(crate) fn link_with_some_gone(
    host_state: &mut Host,
    batches: &[Batch],
    sealed_ids: impl Fn((i64, i64)) -> FxHashSet<SpanId>,
    gone_until_ns: Option<i64>,
) -> Linked {
    let mut job = Job {
        batches: host_state.unlinked.range(..batches.len()).cloned().collect(),
        flushes: true,
        ..begin(host_state)
    };
    job.linker.begin(host_state, &job.batches, false);
    let bodies = Vec::from_iter(batches.iter().map(|batch| Some(batch.encode())));
    let sealed = job.linker.dedup.unread(&job.batches).into_iter().map(|period| {
        let spans = sealed_ids(period.between_ns).into_iter().map(|id| identity(&Span { id, ..call(0) })).collect();
        crate::host_states::Sealed { period, spans, gone_until_ns }
    });
    let sealed = crate::linking::dedup::Known { sealed: sealed.collect(), ..Default::default() };
    let done = job.run(bodies.into_iter(), &sealed, &Library::default(), &SharedLibrary::default());
    host_state.finish(done, at(START_NS)).0.unwrap()
}

fn ordinals(spans: impl IntoIterator<Item = Span>) -> Vec<u64> {
    spans.into_iter().map(|span| span.ordinal).collect()
}

/// Its request's tree waits for a long one. A worker that links it again may make it a trace of its own.
#[test]
fn an_unsure_call_makes_answers_about_its_time_partial_from_when_it_is_due_until_it_is_sealed() {
    let held = |host_state: &Host, age_s| host_state.held_calls(START_NS + age_s * SECOND_NS);
    for (confidence, is_told) in [(0.8, true), (0.95, false)] {
        let calls = vec![Call::new(call(0), Inference { confidence, runners_up: Box::default() })];
        let request = Span { kind: Kind::Server, ..call(1) };
        let fragments = vec![Fragment::Request { request, calls, confidence: Rating::CERTAIN }];
        let linked = Linked { fragments, ..Linked::with(HostProgress::new("host".into())) };
        let mut owner = Host::default();
        step(&mut owner, Output { linked: Some(linked), ..Output::default() });
        let saved = reqpath_platform::tagged::compress(reqpath_platform::tagged::encode(&owner.host_state));
        let mut heir = Host::from(reqpath_platform::tagged::decode::<HostState>(&saved).unwrap());
        for host_state in [&mut owner, &mut heir] {
            host_state.forget_sealed(START_NS);
            assert_eq!(held(host_state, 7), None);
            let period_ns = held(host_state, 9).map(|it| [it.from_ns - START_NS, it.until_ns - START_NS]);
            assert_eq!(period_ns, is_told.then_some([-SECOND_NS, 2 * SECOND_NS]));
            host_state.sealed.insert(0);
            assert_eq!(held(host_state, 9), None);
            host_state.forget_sealed(START_NS);
            assert!(host_state.unsure_calls.is_empty());
        }
    }
}

/// Its agent may be cut off, and a next owner begins to link only with a batch.
#[test]
fn a_batch_stays_for_as_long_as_any_survivor() {
    let mut host_state = with_backlog();
    host_state.linked = std::mem::take(&mut host_state.unlinked);
    let end = host_state.linked.back().unwrap().ordinals.end;
    (1..end).for_each(|ordinal| host_state.sealed.insert(ordinal));
    host_state.linked.pop_front();
    host_state.survivors.push(call(0));
    host_state.forget_sealed(START_NS);
    assert_eq!(Vec::from_iter(host_state.batches().map(|batch| batch.ordinals.end)), [end]);
    host_state.sealed.insert(0);
    host_state.forget_sealed(START_NS);
    assert_eq!(host_state.batches().count(), 0);
}

#[test]
fn a_next_owner_tells_once_of_the_given_up_calls_that_were_sealed_and_keeps_them_for_new_workers() {
    let given_up =
        |ordinals: &[u64]| Output { given_up: ordinals.iter().copied().map(call).collect(), ..Output::default() };
    let mut host_state = Host::default();
    assert_eq!(step(&mut host_state, given_up(&[0, 1, 3])), [0; 0]);

    let mut successor = Host::from(
        reqpath_platform::tagged::decode::<crate::host_states::HostState>(&reqpath_platform::tagged::encode(
            &host_state.host_state,
        ))
        .unwrap(),
    );
    [0, 1, 3, 6, 9].into_iter().for_each(|ordinal| successor.sealed.insert(ordinal));
    assert_eq!(step(&mut successor, given_up(&[3, 6, 7, 9])), [6, 9]);
    assert_eq!(step(&mut successor, given_up(&[9])), [0; 0]);
    assert_eq!(ordinals(successor.given_up.iter()), [0, 1, 3, 6, 7, 9]);
    successor.forget_sealed(START_NS + 119 * SECOND_NS);
    assert_eq!(successor.given_up.iter().count(), 6);
    successor.forget_sealed(START_NS + 121 * SECOND_NS);
    assert_eq!(successor.given_up.iter().count(), 0);
}

#[test]
fn a_next_owner_knows_until_when_calls_were_given_up_that_it_does_not_have() {
    for (calls, age_s, is_forgotten) in [(2000, 119, false), (2001, 0, true), (1, 121, true), (1, 1801, false)] {
        let mut host_state = Host::default();
        step(&mut host_state, Output { given_up: (0..calls).map(call).collect(), ..Output::default() });
        host_state.forget_sealed(START_NS + age_s * SECOND_NS);
        let successor = Host::from(
            reqpath_platform::tagged::decode::<crate::host_states::HostState>(&reqpath_platform::tagged::encode(
                &host_state.host_state,
            ))
            .unwrap(),
        );
        let may_have = |time_ns| successor.forgotten_calls.may_have(Some(call(0).method), time_ns);
        assert_eq!([START_NS, START_NS + SECOND_NS].map(may_have), [is_forgotten, false]);
    }
}

#[test]
fn a_call_that_was_left_in_the_middle_of_its_answer_is_kept_too() {
    let [mut left, failed] = [0, 1].map(|ordinal| Span { status: 200, resp_bytes: 42, ..call(ordinal) });
    left.facts.outcome = Some(reqpath_records::Outcome::GaveUp);
    let mut host_state = with_backlog();
    link(&mut host_state, &[Batch { spans: vec![left, failed], ..Batch::empty("host".into(), START_NS + 1) }], |_| {
        Default::default()
    });
    assert_eq!(Vec::from_iter(host_state.given_up.iter().map(|call| call.id)), [left.id]);
}

#[test]
fn a_span_that_is_sealed_in_a_later_batch_is_not_linked_as_an_open_one() {
    let open = |ordinal| Span { end_ns: None, ordinal: 0, ..call(ordinal) };
    let batch = |spans, open| Batch { spans, open, ..Batch::empty("host".into(), START_NS) };
    let batches = vec![batch(vec![call(0)], vec![open(1), open(2)]), batch(vec![call(1), call(2)], Vec::new())];
    let left = begin(&mut Host::default()).only(batches, |ordinal| ordinal != 1);
    assert_eq!(left, [batch(vec![call(0)], vec![open(2)]), batch(vec![call(2)], Vec::new())]);
}

#[test]
fn an_idle_host_gives_up_its_linker_and_its_models_after_ten_minutes() {
    let mut host_state = Host::default();
    step(&mut host_state, Output { models: Some("models".into()), ..Output::default() });
    host_state.rest_if_dormant(599 * SECOND_NS);
    assert!(!host_state.work.has_stopped() && !host_state.models.is_empty());
    host_state.rest_if_dormant(601 * SECOND_NS);
    let job = begin(&mut host_state);
    assert!(job.is_new && job.models.is_empty());
}

#[test]
fn what_was_open_stays_so_when_a_silent_host_is_flushed() {
    let mut host_state = Host::default();
    for report in [hanging(), InstanceReport { stuck: Vec::new(), ..hanging() }] {
        step(&mut host_state, Output { reports: Some(vec![report]), ..Output::default() });
    }
    assert_eq!(host_state.reports, Some(vec![hanging()]));
}

/// A next owner links them again, and would take a hole for a pause of the agent.
#[test]
fn an_empty_batch_stays_among_the_linked_ones() {
    let mut host_state = with_backlog();
    host_state.unlinked[1].ordinals = 1000..1000;
    step(&mut host_state, Output { batches: 3, ..Output::default() });
    assert_eq!(Vec::from_iter(host_state.linked.iter().map(|batch| batch.cut_ns / SECOND_NS)), [100, 101, 102]);
}

/// A backlog of 300 s with 1,000 spans in each, which has all arrived behind the horizon.
pub(crate) fn with_backlog() -> Host {
    let batch = |second: u64| crate::host_states::Stored {
        position: 0,
        blob: Default::default(),
        bytes: 0..1,
        ordinals: second * 1000..(second + 1) * 1000,
        due_ns: START_NS,
        cut_ns: (100 + second as i64) * SECOND_NS,
        stream: Default::default(),
        late_ns: 0,
        sent_after_ns: 0,
        marks: Default::default(),
    };
    let mut host_state = Host::default();
    host_state.unlinked.extend((0..300).map(batch));
    host_state
}

#[test]
fn a_next_owner_tells_of_a_former_clock_once_the_batches_of_the_jump_are_gone() {
    let told = |host_state: &mut Host, batches: &[(usize, i64)]| {
        let batch = |&(_, offset_ns): &(usize, i64)| {
            let anchor = Some(ClockAnchor { offset_ns, uncertainty_ns: 1 });
            Batch { anchor, ..Batch::empty("host".into(), START_NS + offset_ns) }
        };
        let stored = |&(number, _): &(usize, i64)| with_backlog().unlinked[number].clone();
        (host_state.linked, host_state.unlinked) = (Default::default(), batches.iter().map(stored).collect());
        link(host_state, &Vec::from_iter(batches.iter().map(batch)), |_| unreachable!()).former_clocks
    };
    let (mut host_states, host, offset_ns) = (HostStates::of_all(), Name::new("host"), 60 * SECOND_NS);
    let (host_state, former) =
        (host_states.hosts.entry(host).or_default(), [FormerClock { until_ordinal: 2000, offset_ns }]);
    assert_eq!(told(host_state, &[(0, offset_ns), (1, offset_ns), (2, 0)]), former);
    assert_eq!(told(host_state, &[(3, 0)]), []);
    for again in [&[(4, 0)][..], &[(1, offset_ns), (2, 0)]] {
        assert_eq!(told(host_states.through_checkpoint().hosts.get_mut(&host).unwrap(), again), former);
    }
    // Its last owner may still be sealing spans of the later clock.
    let later = FormerClock { until_ordinal: 4000, offset_ns: 0 };
    let mut host_states = host_states.through_checkpoint();
    for number in [0, 1] {
        assert_eq!(told(host_states.hosts.get_mut(&host).unwrap(), &[(number, offset_ns)]), [former[0], later]);
    }
}

#[test]
fn a_next_owner_marks_the_requests_that_may_have_made_a_call_which_went_to_a_vanished_one() {
    let span = |id, kind, [start_ns, end_ns]: [i64; 2]| {
        let [start_ns, end_ns] = [start_ns, end_ns].map(|ms| START_NS + ms * SECOND_NS / 1000);
        Span { kind, start_ns, end_ns: Some(end_ns), status: 200, error: Some(false), ..call(id) }
    };
    let batch = |spans| [Batch { spans, ..Batch::empty("host".into(), START_NS + SECOND_NS) }];
    let mut host_state = with_backlog();
    let fragments = vec![Fragment::Lone { call: span(2, Kind::Client, [101, 200]), why: Parentless::NotRecorded }];
    let linked = Linked { fragments, ..link(&mut host_state, &batch(Vec::new()), |_| unreachable!()) };
    let mut job = host_state.begin("host".into(), &grant(at(START_NS)), &[], &WorkerIds::default(), true);
    job.linker.follow_orphans(&linked);
    let done = job.run(Vec::new().into_iter(), &Default::default(), &Library::default(), &SharedLibrary::default());
    host_state.finish(done, at(START_NS));
    host_state.note_may_lack_calls();
    host_state.lend(Default::default());
    let requests = vec![span(3, Kind::Server, [50, 600]), span(4, Kind::Server, [300, 600])];
    assert_eq!(link(&mut host_state, &batch(requests), |_| unreachable!()).may_lack_calls, [SpanId(3)]);
}

#[test]
fn an_agents_pause_is_told_though_its_host_moved_meanwhile() {
    let pause_ns = |host_state: &mut Host, number: usize, after_ms: i64| {
        let anchor = Some(ClockAnchor { offset_ns: 0, uncertainty_ns: 1 });
        let batch = Batch { anchor, ..Batch::empty("host".into(), START_NS + after_ms * 1_000_000) };
        (host_state.linked, host_state.unlinked) =
            (Default::default(), [with_backlog().unlinked[number].clone()].into());
        link(host_state, &[batch], |_| unreachable!()).progress.uncovered.first().map(|it| (it.from_ns, it.until_ns))
    };
    let (mut host_states, host) = (HostStates::of_all(), Name::new("host"));
    let host_state = host_states.hosts.entry(host).or_default();
    assert_eq!([(0, 0), (1, 4000)].map(|(number, ms)| pause_ns(host_state, number, ms).is_some()), [false, true]);
    let told = |number, ms| pause_ns(host_states.through_checkpoint().hosts.get_mut(&host).unwrap(), number, ms);
    assert_eq!(told(2, 8000), Some((START_NS + 4 * SECOND_NS, START_NS + 8 * SECOND_NS)));
    // The agent ran on, or the next owner links a batch again. The assemblers' checkpoint has the earlier pause.
    assert_eq!([told(2, 4250), told(0, 0), told(1, 4000)], [None; 3]);
}

#[test]
fn a_next_owner_is_not_sure_of_a_request_around_a_call_that_was_sealed_alone() {
    let span = |ordinal, kind, start_s: i64, end_s: i64| Span {
        kind,
        start_ns: START_NS + start_s * SECOND_NS,
        end_ns: Some(START_NS + end_s * SECOND_NS),
        ..call(ordinal)
    };
    let requests = [span(0, Kind::Server, 0, 9), span(1, Kind::Server, 10, 19), span(5, Kind::Server, 10, 17)];
    let sealed = [span(2, Kind::Client, 2, 8), span(3, Kind::Server, 11, 18), span(4, Kind::Client, 12, 17)];
    let fragments =
        requests.map(|request| Fragment::Request { request, calls: Vec::new(), confidence: Rating::CERTAIN }).into();
    let (mut strays, mut linked) =
        (crate::linking::strays::Strays::default(), Linked { fragments, ..Linked::empty("host".into()) });
    strays.note(sealed.iter());
    strays.doubt_requests(&mut linked);
    let are_sure =
        linked.fragments.iter().map(|it| matches!(it, Fragment::Request { confidence, .. } if confidence.get() >= 0.9));
    assert_eq!(Vec::from_iter(are_sure), [false, true, false]);
}
