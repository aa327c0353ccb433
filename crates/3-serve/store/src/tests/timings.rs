use rand::SeedableRng;
use rand::rngs::SmallRng;
use reqpath_records::{Breakdown, Exchange, Kind, PlacedSpan, Protocol};
use reqpath_traceql::{Field, Query, Sampling, Series, Steps};

use super::traceql::drawn::{Drawn, vary};
use super::traceql::{STEPS, query};
use super::*;
use crate::format::draft::sorted;

/// Its two large commits have timings, and are copied by a merge. Its small ones have none until they are merged.
fn filled(seed: u64, change: fn(&mut Trace)) -> Rig {
    let mut rig = Rig::new(seed);
    for commit in 0..20 {
        rig.now_ns += SECOND_NS / 4;
        let count = if commit % 10 == 3 { 2_600 } else { 12 };
        let mut traces = Vec::from_iter((0..count).map(|_| rig.traffic.trace(rig.now_ns)));
        for PlacedSpan { span, .. } in traces.iter_mut().flat_map(|trace| &mut trace.spans) {
            let server = if span.kind == Kind::Server { &mut span.local } else { &mut span.peer };
            server.port = if span.id.0.is_multiple_of(3) { 5432 } else { 6379 };
        }
        traces.iter_mut().for_each(change);
        rig.commit(traces);
    }
    rig
}

/// So that every field of a sort has values, and some protocols follow only from a port.
fn diversify(trace: &mut Trace) {
    for PlacedSpan { span, .. } in trace.spans.iter_mut().filter(|it| it.span.instance.service().as_str() == "s1") {
        let (method, protocol, exchange, status) = match (span.id.0 >> 9) % 9 {
            0 => ("SELECT", None, None, 0),
            1 => ("SELECT orders", Some(Protocol::Mysql), None, 1062),
            2 => ("/shop.Cart/Get", Some(Protocol::Grpc), None, 5),
            3 => ("send orders", Some(Protocol::Kafka), Some(Exchange::Send), 0),
            4 => ("process orders", Some(Protocol::Amqp), Some(Exchange::Process), 0),
            5 => ("A example.com", Some(Protocol::Dns), None, 3),
            6 => ("POST /graphql Cart", Some(Protocol::Http1), None, 404),
            7 => ("stalled", Some(Protocol::Kafka), None, 0),
            _ => ("connect", None, None, Breakdown::Refused.status()),
        };
        (span.method, span.facts.protocol, span.facts.exchange, span.status) =
            (method.into(), protocol, exchange, status);
    }
}

fn series(rig: &Rig, query: &Query, steps: Steps) -> Vec<Series> {
    let Measured { tallies, one_in, partial } = block_on(rig.store.measure(query, steps)).unwrap();
    assert_eq!((one_in, partial), (1, None));
    tallies.into_series(query.metric.as_ref().unwrap(), steps, 1, usize::MAX).0
}

/// A stated sample is always drawn from the spans.
fn scanned(rig: &Rig, query: &Query, steps: Steps) -> Vec<Series> {
    series(rig, &Query { sampling: Sampling::OneIn(1), ..query.clone() }, steps)
}

#[test]
fn timings_alone_give_what_a_scan_gives_for_every_field_of_a_sort() {
    let mut rig = filled(51, diversify);
    rig.merge_all();
    let large = Rig { store: MemoryTraces::new(&rig.published), ..Rig::new(0) };
    let functions = ["rate()", "quantile_over_time(duration, 0, .5, .99, 1)", "avg_over_time(duration)"];
    let filters = ["", "nestedSetParent < 0", ".service.name = `s1` && status != error", "kind != client"];
    let timings_alone = large.without_dictionaries();
    for (turn, field) in Field::all().filter(Field::is_of_sort).enumerate() {
        let has_value = |series: &Series| !series.labels[0].1.is_nil();
        let all = query(&format!("{{}} | count_over_time() by ({})", field.name()));
        assert!(series(&timings_alone, &all, STEPS).iter().any(has_value), "{field:?}");
        let text = format!("{{ {} }} | {} by ({})", filters[turn % 4], functions[turn % 3], field.name());
        for query in [all, query(&text)] {
            let expected = scanned(&large, &query, STEPS);
            assert!(series(&timings_alone, &query, STEPS) == expected, "{text}");
            assert!(series(&rig, &query, STEPS) == expected, "{text}");
        }
    }
}

#[test]
fn a_search_for_slow_spans_passes_over_the_parts_that_have_none() {
    let mut rig = filled(53, vary);
    let duration_ns =
        |it: &PlacedSpan| Some(it.end_ns? - it.start_ns).filter(|_| it.span.instance.service().as_str() == "s5");
    let mut durations_ns = Vec::from_iter(rig.published.iter().flat_map(|it| &it.spans).filter_map(duration_ns));
    durations_ns.sort_unstable_by_key(|&ns| std::cmp::Reverse(ns));
    let search = |rig: &Rig, least_ns: i64| {
        let query = Some(query(&format!("{{ .service.name = `s5` && duration >= {least_ns}ns }}")).spans);
        let search = Search { filter: Filter { query, ..Filter::default() }, limit: 100, after: None };
        let found = block_on(rig.store.search(&search)).unwrap();
        assert_eq!(found.partial, None);
        sorted(found.traces.iter().map(|trace| trace.id))
    };
    rig.at_every_stage(|rig| {
        for least_ns in [0, 1, 20].map(|rank| durations_ns[rank]) {
            let slow = rig.published.iter().filter(|it| it.spans.iter().any(|it| duration_ns(it) >= Some(least_ns)));
            assert_eq!(search(rig, least_ns), sorted(slow.map(|trace| trace.id)));
        }
    });
    let large = Rig { store: MemoryTraces::new(&rig.published), ..Rig::new(0) };
    assert_eq!(search(&large.without_dictionaries(), durations_ns[0] + 1), []);
}

#[test]
fn drawn_metrics_from_timings_agree_with_a_plain_evaluation() {
    let stage = std::cell::Cell::new(0);
    filled(52, vary).at_every_stage(|rig| {
        let mut random = SmallRng::seed_from_u64(stage.replace(stage.get() + 1));
        let all = std::iter::repeat_with(|| Drawn::new(&mut random)).map(|drawn| (query(&drawn.metric), drawn));
        let timed = all.filter(|(query, _)| query.metric.as_ref().unwrap().follows_from_timings(&query.spans));
        let split = Steps { from_ns: STEPS.from_ns + SECOND_NS / 3, ..STEPS };
        for ((query, drawn), steps) in timed.zip([STEPS, STEPS, STEPS, STEPS, split]) {
            drawn.check_series(&rig.published, steps, &series(rig, &query, steps));
        }
    });
}
