//! What the linker tells when an agent falls silent, restarts or has its clock set.

use reqpath_link::{HostLinker, Library, Options};
use reqpath_records::{
    Batch, ClockAnchor, Coverage, Fragment, Kind, Lapse, Linked, MILLISECOND_NS, Parentless, SECOND_NS, Span, SpanId,
};

use crate::process::Process;

/// Its id is its start.
fn span(kind: Kind, start_ns: i64, end_ns: i64) -> Span {
    let mut process = Process::new(0);
    let place = process.add(kind, "GET /", 0, 0);
    Span { id: SpanId(start_ns as u64), seq: start_ns as u32, start_ns, end_ns: Some(end_ns), ..process.spans[place] }
}

fn batch(watermark_ms: i64, spans: &[Span], open: &[Span]) -> Batch {
    let open = open.iter().map(|&span| Span { end_ns: None, ..span }).collect();
    Batch { spans: spans.into(), open, ..Batch::empty("host".into(), watermark_ms * MILLISECOND_NS) }
}

#[test]
fn progress_passes_no_open_call_that_was_let_go_unannounced() {
    let call = span(Kind::Client, 900 * MILLISECOND_NS, 60 * SECOND_NS);
    let is_told = |it: &Linked| it.progress.linked_ns <= call.start_ns || it.unfinished.len() == 1;
    let (mut linker, library) = (HostLinker::new("host".into(), Options::default()), Library::default());
    assert!(is_told(&linker.step(&[batch(1250, &[], &[call])], &library)));
    assert!(is_told(&linker.flush()));
    assert_eq!(linker.unfinished().len(), 1, "a new view is told again");
    linker.step(&[batch(2000, &[], &[])], &library);
    assert_eq!(linker.unfinished(), []);
    let after_a_step_back = linker.step(&[batch(1250, &[], &[call])], &library);
    assert!(is_told(&after_a_step_back));
}

#[test]
fn a_clocks_step_is_no_pause_and_hides_no_loss() {
    for by_ms in [-20_000, 20_000] {
        let anchored = |ms, offset_ms| Batch {
            anchor: Some(ClockAnchor { offset_ns: offset_ms * MILLISECOND_NS, uncertainty_ns: 1 }),
            ..batch(ms + offset_ms, &[], &[])
        };
        let (mut linker, library) = (HostLinker::new("host".into(), Options::default()), Library::default());
        linker.step(&[anchored(60_000, 0)], &library);
        let progress = linker.step(&[Batch { lossy: true, ..anchored(60_500, by_ms) }], &library).progress;
        let [loss] = progress.uncovered[..] else { panic!("{progress:?}") };
        assert!(loss.lapse == Lapse::Dropped && loss.from_ns <= (60_000 + by_ms) * MILLISECOND_NS);
    }
}

#[test]
fn a_request_is_named_if_it_answers_on_a_call_that_went_to_one_that_vanished() {
    let at = |kind, from_us: i64, until_us: i64| span(kind, 1000 * from_us, 1000 * until_us);
    let (mut linker, library) = (HostLinker::new("host".into(), Options::default()), Library::default());
    // One kind of request calls at once, and answers as soon as that is answered. The other only waits.
    for from_us in (0..100).map(|number| 250_000 * number + 1000) {
        let spans = [at(Kind::Client, from_us + 100, from_us + 9900), at(Kind::Server, from_us, from_us + 10_000)];
        let leaf = Span { method: "GET /other".into(), ..at(Kind::Server, from_us + 20_000, from_us + 129_000) };
        linker.step(&[batch(from_us / 1000 + 249, &[spans[0], spans[1], leaf], &[])], &library);
    }
    // The first made the call, as none of its kind had before.
    let [waiting, other] = [(25_001_000, 25_110_000), (25_002_000, 25_200_000)].map(|it| at(Kind::Server, it.0, it.1));
    let [waiting, other] = [waiting, other].map(|span| Span { method: "GET /other".into(), ..span });
    let (vanishing, call) = (at(Kind::Server, 25_100_000, 0), at(Kind::Client, 25_100_100, 25_109_900));
    let steps = [batch(25_105, &[], &[waiting, other, vanishing, call]), batch(26_500, &[call, waiting, other], &[])];
    let linked = steps.map(|batch| linker.step(&[batch], &library));
    let mut fragments = linked.iter().flat_map(|it| &it.fragments);
    assert!(fragments.any(|it| *it == Fragment::Lone { call, why: Parentless::NotRecorded }));
    assert_eq!(Vec::from_iter(linked.into_iter().flat_map(|it| it.may_lack_calls)), [waiting.id]);
}

/// The calls that are not taken for background work, of a timer's and one more that comes just after a gap.
fn doubted_after_gap(gap_ms: i64, mark: fn(&mut Batch)) -> Vec<String> {
    let call = |method: &str, ms: i64| Span {
        method: method.into(),
        ..span(Kind::Client, ms * MILLISECOND_NS, (ms + 5) * MILLISECOND_NS)
    };
    let (mut linker, library) = (HostLinker::new("host".into(), Options::default()), Library::default());
    let mut fragments = Vec::new();
    for step in 1..120 {
        let ms = 250 * step + if step > 60 { gap_ms } else { 0 };
        let timer = (step % 4 == 2).then(|| call("GET /timer", ms - 100));
        let spans = Vec::from_iter(timer.into_iter().chain((step == 61).then(|| call("GET /stock", ms - 50))));
        let mut batch = batch(ms, &spans, &[]);
        if step == 60 {
            mark(&mut batch);
        }
        fragments.extend(linker.step(&[batch], &library).fragments);
    }
    let is_doubted = |it: &&Fragment| !matches!(it, Fragment::Lone { why: Parentless::Background, .. });
    fragments.iter().filter(is_doubted).map(|it| it.head().method.to_string()).collect()
}

#[test]
fn a_call_just_after_a_gap_is_background_work_only_if_its_like_has_been() {
    assert_eq!(doubted_after_gap(0, |_| {}), [""; 0]);
    assert_eq!(doubted_after_gap(2000, |_| {}), ["GET /stock"]);
    assert_eq!(doubted_after_gap(300, |batch| batch.last = true), ["GET /stock"]);
    assert_eq!(doubted_after_gap(0, |batch| batch.lossy = true), ["GET /stock"], "after a loss");
}

/// Each second a request begins, which makes its call this much later. The agent is killed in second 60 and is back
/// after 300 ms, so it never sees that second's request. Returns what became of that one's call.
fn call_of_an_unseen_request(delay_ms: i64) -> Fragment {
    let at = |kind, from_ms: i64, until_ms: i64| span(kind, from_ms * MILLISECOND_NS, until_ms * MILLISECOND_NS);
    let visit = |ms: i64| [at(Kind::Server, ms, ms + delay_ms + 6), at(Kind::Client, ms + delay_ms, ms + delay_ms + 5)];
    let spans = Vec::from_iter((1..50).chain([60]).flat_map(|second| visit(1000 * second + 100)));
    let (mut linker, library) = (HostLinker::new("host".into(), Options::default()), Library::default());
    let mut fragments = Vec::new();
    for step in 0..400 {
        let (began_ms, from_ms) = if step < 240 { (0, 250 * step) } else { (60_300, 250 * step + 300) };
        let [began_ns, from_ns, until_ns] = [began_ms, from_ms, from_ms + 250].map(|ms| ms * MILLISECOND_NS);
        let seen = spans.iter().filter(|it| (began_ns..until_ns).contains(&it.start_ns) && it.last_ns() >= from_ns);
        let (ended, open): (Vec<Span>, Vec<Span>) = seen.partition(|span| span.last_ns() < until_ns);
        let coverage = Some(Coverage { began_ns, from_ns, ..Coverage::default() });
        fragments.extend(linker.step(&[Batch { coverage, ..batch(from_ms + 250, &ended, &open) }], &library).fragments);
    }
    fragments.into_iter().find(|fragment| fragment.head().id == visit(60_100)[1].id).unwrap()
}

#[test]
fn a_call_after_a_brief_kill_is_no_background_work_for_as_long_as_requests_take_to_make_it() {
    for delay_ms in [400, 4500] {
        let fragment = call_of_an_unseen_request(delay_ms);
        assert!(matches!(fragment, Fragment::Lone { why: Parentless::NotFound, .. }), "{delay_ms}: {fragment:?}");
    }
}

#[test]
fn a_call_just_after_a_loss_is_marked_though_its_like_has_been_background_work() {
    let at = |kind, from_ms: i64, until_ms: i64| span(kind, from_ms * MILLISECOND_NS, until_ms * MILLISECOND_NS);
    let (mut linker, library) = (HostLinker::new("host".into(), Options::default()), Library::default());
    // A job makes the requests' call in an idle period. The request of the last call is dropped.
    let calls = Vec::from_iter((16_010..=30_010).step_by(700).map(|ms| at(Kind::Client, ms, ms + 5)));
    let (job, orphan) = (calls[calls.len() - 3], calls[calls.len() - 1]);
    let mut fragments = Vec::new();
    for ms in (1..160).map(|step| 250 * step) {
        let visit = [at(Kind::Server, ms - 100, ms - 90), at(Kind::Client, ms - 99, ms - 91)];
        let lone = calls.iter().copied().filter(|it| (ms - 250..ms).contains(&(it.start_ns / MILLISECOND_NS)));
        let spans = Vec::from_iter(visit.into_iter().filter(|_| ms < 10_000).chain(lone));
        fragments.extend(linker.step(&[Batch { lossy: ms == 30_000, ..batch(ms, &spans, &[]) }], &library).fragments);
    }
    let why = |call: Span| {
        fragments.iter().find_map(|fragment| match fragment {
            Fragment::Lone { call: lone, why } if lone.id == call.id => Some(*why),
            _ => None,
        })
    };
    assert_eq!([why(job), why(orphan)], [Some(Parentless::Background), Some(Parentless::NotFound)]);
}
