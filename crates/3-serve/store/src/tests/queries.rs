use std::cmp::Reverse;
use std::collections::BTreeSet;

use rand::Rng;
use rand::rngs::SmallRng;
use reqpath_records::{Cause, Kind, TraceId};

use super::*;

fn meets(trace: &Trace, filter: &Filter) -> bool {
    let is = |wanted: &Option<String>, name: Name| wanted.as_ref().is_none_or(|wanted| wanted == name.as_str());
    let (root, mut spans) = (trace.root(), trace.spans.iter().map(|placed| placed.span));
    let duration_ns = root.end_ns.map(|end_ns| end_ns - root.start_ns);
    let failure = trace.first_failure.map(|failure| trace.spans[failure.span as usize].span);
    filter.from_ns.is_none_or(|from_ns| root.start_ns >= from_ns)
        && filter.until_ns.is_none_or(|until_ns| root.start_ns < until_ns)
        && spans.clone().any(|span| is(&filter.service, span.instance.service()) && is(&filter.method, span.method))
        && spans.clone().any(|span| {
            let label = |key: &str| {
                if key == "host" { Some(span.instance.host().as_str()) } else { span.facts.labels?.get(key) }
            };
            is(&filter.service, span.instance.service())
                && filter.labels.iter().all(|(key, value)| label(key) == Some(value))
        })
        && filter.keys.iter().all(|&key| {
            spans.clone().any(|span| span.facts.message_key == Some(key) || span.facts.ids.iter().any(|id| id == key))
        })
        && spans.any(|span| is(&filter.instance, span.instance.name()))
        && is(&filter.entry_service, root.span.instance.service())
        && is(&filter.entry_method, root.span.method)
        && filter.duration_ns_min.is_none_or(|min| duration_ns.is_some_and(|duration_ns| duration_ns >= min))
        && filter.duration_ns_max.is_none_or(|max| duration_ns.is_some_and(|duration_ns| duration_ns <= max))
        && filter.failed.is_none_or(|failed| failed == failure.is_some())
        && is(&filter.failure_service, failure.map_or("".into(), |span| span.instance.service()))
        && is(&filter.failure_method, failure.map_or("".into(), |span| span.method))
        && filter.client.is_none_or(|client| client == root.span.peer.ip())
        && filter.complete.is_none_or(|complete| complete == trace.is_complete())
}

const LABELS: [(&str, &str); 6] =
    [("version", "1"), ("version", "2"), ("pod", "s1-1"), ("pod", "other"), ("host", "h1"), ("host", "h2")];

fn some_filter(random: &mut SmallRng) -> Filter {
    let mut number = |below: i64| random.random_ratio(1, 6).then(|| random.random_range(0..below));
    let (service, method) = (|number| format!("s{number}"), |number| format!("GET /m{number}"));
    Filter {
        from_ns: number(20 * SECOND_NS).map(|after_ns| START_NS + after_ns),
        until_ns: number(20 * SECOND_NS).map(|after_ns| START_NS + after_ns),
        service: number(8).map(service),
        method: number(4).map(method),
        entry_service: number(3).map(service),
        entry_method: number(3).map(method),
        instance: number(7).map(|number| format!("s{number}-1")),
        duration_ns_min: number(SECOND_NS / 4),
        duration_ns_max: number(SECOND_NS / 40),
        failed: number(2).map(|failed| failed == 1),
        failure_service: number(4).map(service),
        failure_method: number(3).map(method),
        client: number(40).map(|number| [10, 1, 0, number as u8].into()),
        complete: number(2).map(|complete| complete == 1),
        keys: Vec::from_iter(number(800).filter(|&number| number < 400).map(|number| traffic::key(number as u64))),
        labels: [number(12), number(12)]
            .into_iter()
            .filter_map(|number| LABELS.get(number? as usize).map(|&(key, value)| (key.into(), value.into())))
            .collect(),
        ..Filter::default()
    }
}

/// Returns how many of its 300 searches matched something.
pub fn check_searches(rig: &Rig) -> usize {
    let (mut random, mut found_some) = (Traffic::new(11).random, 0);
    for _ in 0..300 {
        let mut search = Search { filter: some_filter(&mut random), limit: random.random_range(1..120), after: None };
        let matching = rig.published.iter().filter(|trace| meets(trace, &search.filter));
        let mut expected: Vec<_> = matching.map(TraceSummary::of).collect();
        expected.sort_by_key(|summary| Reverse((summary.start_ns, summary.id)));
        found_some += usize::from(!expected.is_empty());
        for page in 0..3 {
            let answer = block_on(rig.store.search(&search)).unwrap();
            assert_same(&answer.traces, expected.chunks(search.limit).nth(page).unwrap_or_default());
            assert_eq!((answer.partial, answer.next.is_some()), (None, answer.traces.len() == search.limit));
            let Some(next) = answer.next else { break };
            search.after = Some(next.to_string().parse().unwrap());
        }
    }
    found_some
}

#[test]
fn searches_and_their_pages_agree_with_a_scan() {
    Rig::filled(10).at_every_stage(|rig| assert!(check_searches(rig) > 150));
}

#[test]
fn skip_indexes_pass_over_most_segments_and_never_a_match_also_once_folded() {
    let mut rig = Rig::new(24);
    (0..800).for_each(|_| rig.advance(SECOND_NS / 40, 1));
    let segments = Vec::from_iter(rig.table().visible());
    let filter = Filter { service: Some("s4".into()), failed: Some(true), ..Filter::default() };
    let matches = rig.published.iter().filter(|trace| meets(trace, &filter)).count();
    for (cache_bytes, is_folded) in [(1 << 24, false), (5 << 16, true)] {
        let reader = Reader::new(rig.store.backend().store.clone(), cache_bytes);
        segments.iter().for_each(|segment| block_on(reader.make_skip_index(segment)).unwrap());
        assert!(
            reader.cached_bytes() <= cache_bytes && !segments.iter().any(|segment| reader.lacks_skip_index(segment))
        );
        let sift = |filter: &Filter| Task::for_search(filter, 1, None).sift(&reader, &segments);
        assert!(if is_folded { sift(&filter).len() > matches + 100 } else { sift(&filter).len() == matches });
        assert_eq!(sift(&Filter { method: Some("none".into()), ..Filter::default() }), []);
        for filter in (0..300).map(|_| some_filter(&mut rig.traffic.random)) {
            let passed = sift(&filter);
            let mut matching = rig.published.iter().zip(&segments).filter(|(trace, _)| meets(trace, &filter));
            assert!(matching.all(|(_, segment)| passed.contains(segment)), "{filter:?}");
        }
    }
}

#[test]
fn a_filtered_export_agrees_with_a_scan() {
    Rig::filled(12).at_every_stage(|rig| {
        let mut random = Traffic::new(13).random;
        for filter in (0..20).map(|_| some_filter(&mut random)) {
            let expected: Vec<_> = rig.published.iter().filter(|trace| meets(trace, &filter)).cloned().collect();
            assert_same(&rig.export(&filter), &expected);
        }
    });
}

/// One long request in each commit makes every segment overlap the range.
#[test]
fn an_export_of_a_narrow_range_takes_few_pages_of_a_large_store() {
    let mut rig = Rig::new(17);
    for _ in 0..1000 {
        rig.now_ns += SECOND_NS;
        let times_ns = [START_NS - 100 * SECOND_NS, rig.now_ns, rig.now_ns];
        let traces = times_ns.map(|time_ns| rig.traffic.trace(time_ns)).into();
        rig.commit(traces);
    }
    let from_ns = Some(START_NS + 10 * SECOND_NS);
    let filter = Filter { from_ns, until_ns: Some(START_NS + 15 * SECOND_NS), ..Filter::default() };
    let mut pages = vec![rig.page(&filter, ExportCursor::default(), 20)];
    while let Some(last) = pages.last().filter(|last| !last.caught_up) {
        pages.push(rig.page(&filter, last.next, 20));
    }
    assert!(pages.len() <= 6, "{} pages", pages.len());
    let expected: Vec<_> = rig.published.iter().filter(|trace| meets(trace, &filter)).cloned().collect();
    assert!(!expected.is_empty());
    assert_same(&Vec::from_iter(pages.into_iter().flat_map(|page| page.traces)), &expected);
}

#[test]
fn a_follower_sees_each_trace_once_while_segments_come_and_merge() {
    let (mut rig, mut random) = (Rig::new(14), Traffic::new(15).random);
    let (mut seen, mut after) = (Vec::new(), ExportCursor::default());
    for round in 0.. {
        if round < 400 {
            rig.advance(SECOND_NS / 3, random.random_range(0..30));
            rig.tidy(&NO_LIMITS);
        }
        let page = rig.page(&Filter::default(), after, random.random_range(1..350));
        assert!(!page.overtaken);
        seen.extend(page.traces);
        after = page.next.to_string().parse().unwrap();
        if page.caught_up && round >= 400 {
            break;
        }
    }
    assert!(rig.table().visible().any(|segment| segment.level == 2));
    assert_same(&seen, &rig.published);

    let mut successor = Rig { now_ns: rig.now_ns, ..Rig::new(0) };
    successor.advance(SECOND_NS, 10);
    let page = successor.page(&Filter::default(), after, EXPORT_SPANS_MAX);
    assert!(page.rewound && page.traces == successor.published);
    let undated = Vec::from_iter(after.to_string().split('.').take(3)).join(".").parse().unwrap();
    assert!(rig.page(&Filter::default(), undated, 1).caught_up);
    let foreign = ExportQuery { filter: Filter::default(), after: undated, spans: 1 };
    assert!(matches!(block_on(successor.store.export(&foreign)), Err(QueryError::Invalid(_))));
}

#[test]
fn causes_are_followed_both_ways() {
    let mut rig = Rig::filled(16);
    let cause = rig.published.iter().find(|trace| trace.spans.len() > 9 && trace.caused_by.is_none()).unwrap().clone();
    let mut effects = Vec::new();
    for (span, after_ns) in [(&cause.spans[3], 0), (&cause.spans[8], 2 * SECOND_NS)] {
        let root = rig.traffic.span(Kind::Server, "callee", "m", span.start_ns + after_ns, rig.now_ns);
        let caused_by = Some(Cause { span: span.span.id, instance: span.span.instance });
        rig.commit(vec![Trace { caused_by, ..Traffic::of_spans(vec![root], rig.now_ns) }]);
        effects.extend(rig.published.last().cloned());
    }
    rig.at_every_stage(|rig| {
        let linked = |trace| block_on(rig.store.linked(trace)).unwrap();
        assert_eq!(linked(&cause), LinkedTraces { effects: effects.clone(), ..LinkedTraces::default() });
        for effect in &effects {
            assert_eq!(linked(effect), LinkedTraces { cause: Some(cause.clone()), ..LinkedTraces::default() });
        }
    });
}

#[test]
fn services_are_listed_as_they_appear() {
    let mut rig = Rig::new(17);
    for _ in 0..40 {
        rig.advance(SECOND_NS, 1);
        rig.tidy(&NO_LIMITS);
        let spans = rig.published.iter().flat_map(|trace| &trace.spans);
        let expected: BTreeSet<_> = spans.map(|placed| Operation::of(&placed.span)).collect();
        assert_eq!(block_on(rig.store.services(0, i64::MAX)).unwrap().operations, Vec::from_iter(expected));
    }
    assert_eq!(block_on(rig.store.services(0, START_NS / 2)).unwrap(), Services::default());
}

#[test]
fn a_lost_segment_is_an_error_or_a_partial_answer_and_never_an_absence() {
    let rig = Rig::filled(18);
    let lost = rig.table().visible().nth(1).unwrap();
    rig.store.backend().store.write().blobs.remove(&lost.blob);
    assert!(matches!(block_on(rig.store.trace(rig.published[1].id)), Err(QueryError::Unavailable(_))));
    assert_eq!(block_on(rig.store.trace(TraceId::new(rig.now_ns, 0, reqpath_records::SpanId(1)))), Ok(None));
    let search = Search { filter: Filter { service: Some("none".into()), ..Filter::default() }, limit: 5, after: None };
    assert_eq!(block_on(rig.store.search(&search)).unwrap().partial.unwrap().segments_unread, 1);
    let whole = RollupQuery { until_ns: rig.now_ns, ..RollupQuery::default() };
    assert!(block_on(rig.store.rollup(&whole)).unwrap().partial.is_some());

    let page = rig.page(&Filter::default(), ExportCursor::default(), 10_000);
    assert_eq!((&page.traces[..], page.caught_up), (&rig.published[..1], false));
    let stuck = block_on(rig.store.export(&ExportQuery { filter: Filter::default(), after: page.next, spans: 10_000 }));
    assert!(matches!(stuck, Err(QueryError::Unavailable(_))));
}

#[test]
fn questions_past_a_limit_are_refused() {
    let store = MemoryTraces::new([]);
    let search = Search { filter: Filter::default(), limit: SEARCH_LIMIT_MAX + 1, after: None };
    assert!(matches!(block_on(store.search(&search)), Err(QueryError::Invalid(_))));
    for (from_ns, until_ns, step_ns) in [(0, i64::MAX, 1), (i64::MIN, 5, 0), (5, 5, 0), (0, 5, -1)] {
        let query = RollupQuery { from_ns, until_ns, step_ns, ..RollupQuery::default() };
        assert!(matches!(block_on(store.rollup(&query)), Err(QueryError::Invalid(_))));
    }
    let everything = RollupQuery { until_ns: i64::MAX, ..RollupQuery::default() };
    assert_eq!(block_on(store.rollup(&everything)).unwrap().steps, [Step::default()]);
}
