#[path = "../../../traceql/tests/drawn/mod.rs"]
pub(super) mod drawn;

use std::cmp::Reverse;

use drawn::Drawn;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use reqpath_records::PlacedSpan;
use reqpath_traceql::{Detail, Field, Query, Steps, Tree, parse};

use super::*;
use crate::format::rows::Selection;

pub(super) const STEPS: Steps =
    Steps { from_ns: START_NS - 3 * SECOND_NS, until_ns: START_NS + 7 * SECOND_NS, step_ns: 4 * SECOND_NS };

pub(super) fn query(text: &str) -> Query {
    parse(text, &[]).unwrap().query
}

fn varied(seed: u64, sizes: impl Iterator<Item = usize>) -> Rig {
    let mut rig = Rig::new(seed);
    for size in sizes {
        rig.now_ns += SECOND_NS / 2;
        let mut traces = Vec::from_iter((0..size).map(|_| rig.traffic.trace(rig.now_ns)));
        traces.iter_mut().for_each(drawn::vary);
        rig.commit(traces);
    }
    rig
}

#[test]
fn drawn_queries_agree_with_a_plain_evaluation_of_the_export() {
    let stage = std::cell::Cell::new(0);
    varied(41, (0..24).map(|commit| if commit == 9 { 530 } else { 1 + commit % 7 })).at_every_stage(|rig| {
        let (mut random, mut traces) =
            (SmallRng::seed_from_u64(stage.replace(stage.get() + 1)), rig.export(&Filter::default()));
        traces.sort_by_key(|trace| Reverse((trace.root().start_ns, trace.id)));
        for limit in [7, 2_000].repeat(25) {
            let drawn = Drawn::new(&mut random);
            let filter = Filter { query: Some(query(&drawn.search).spans), ..Filter::default() };
            let found = block_on(rig.store.search(&Search { filter, limit, after: None })).unwrap();
            let expected = traces.iter().filter(|trace| !(drawn.picks)(trace).is_empty()).take(limit);
            assert!(found.traces.iter().map(|it| it.id).eq(expected.map(|it| it.id)), "{}", drawn.search);
            let query = query(&drawn.metric);
            let Measured { tallies, one_in, partial } = block_on(rig.store.measure(&query, STEPS)).unwrap();
            assert_eq!((one_in, partial), (1, None));
            drawn.check_series(&traces, STEPS, &tallies.into_series(&query.metric.unwrap(), STEPS, 1, usize::MAX).0);
        }
    });
}

/// Searches that the index's terms of errors and status codes serve.
pub(super) fn check_outcomes(rig: &Rig) {
    let mut traces = rig.published.clone();
    traces.sort_by_key(|trace| Reverse((trace.root().start_ns, trace.id)));
    let check = |condition: String, holds: &dyn Fn(&PlacedSpan) -> bool| {
        let filter = Filter { query: Some(query(&format!("{{ {condition} }}")).spans), ..Filter::default() };
        for limit in [3, 2_000] {
            let found = block_on(rig.store.search(&Search { filter: filter.clone(), limit, after: None })).unwrap();
            let expected = traces.iter().filter(|trace| trace.spans.iter().any(holds)).take(limit);
            assert!(found.traces.iter().map(|it| it.id).eq(expected.map(|it| it.id)), "{condition}");
        }
    };
    let (is_error, errors) = (
        |it: &PlacedSpan| it.span.failed() && it.span.instance.service().as_str() == "s2",
        ".service.name = `s2` && status = error",
    );
    let duration_ns = |placed: &PlacedSpan| Some(placed.end_ns? - placed.start_ns);
    let durations_ns =
        Vec::from_iter(traces.iter().flat_map(|it| &it.spans).filter(|it| is_error(it)).filter_map(duration_ns));
    assert!(durations_ns.len() > 2);
    check(errors.into(), &is_error);
    check(format!("{errors} && name = `GET /m1`"), &|it| is_error(it) && it.span.method.as_str() == "GET /m1");
    for &ns in durations_ns.iter().take(6) {
        check(format!("{errors} && duration > {ns}ns"), &|it| is_error(it) && duration_ns(it) > Some(ns));
        check(format!("{errors} && duration >= {ns}ns"), &|it| is_error(it) && duration_ns(it) >= Some(ns));
    }
    for (test, codes) in
        [("= 500", 500..501), ("> 404", 405..600), (">= 200", 200..600), ("!= 200", 201..600), ("= 418", 418..419)]
    {
        check(format!("span.http.response.status_code {test}"), &|it| codes.contains(&it.span.status));
    }
}

#[test]
fn errors_and_status_codes_are_found_by_the_index() {
    let mut rig = Rig::new(45);
    (0..20).for_each(|commit| rig.advance(SECOND_NS / 2, if commit == 4 { 700 } else { 9 }));
    rig.at_every_stage(check_outcomes);
    let slow_errors = query("{ .service.name = `s2` && status = error && duration > 0ns }");
    let search = |spans| Search { filter: Filter { query: Some(spans), ..Filter::default() }, limit: 50, after: None };
    let searches = [slow_errors, query("{ span.http.response.status_code = 418 }")].map(|it| search(it.spans));
    let answers = |rig: &Rig| searches.each_ref().map(|it| block_on(rig.store.search(it)).unwrap());
    assert_eq!(answers(&rig.without_dictionaries()), answers(&rig));
}

#[test]
fn a_skimmed_trace_has_every_field_of_its_detail() {
    let rig = varied(42, [300].into_iter());
    let segment = rig.table().visible().next().unwrap();
    let open = block_on(rig.store.backend().reader.open(&segment)).unwrap();
    let rows = block_on(open.rows(0, Selection::default())).unwrap();
    for detail in [Detail::Root, Detail::Outline] {
        let mut skimmed = 0;
        let compare = |_: &_, trace: &Trace| {
            let whole = rig.published.iter().find(|whole| whole.id == trace.id).unwrap();
            let (trees, spans) =
                ([trace, whole].map(Tree::new), if detail == Detail::Root { 1 } else { whole.spans.len() });
            for (field, at) in Field::all()
                .filter(|it| it.detail() <= detail)
                .flat_map(|it| (0..spans).map(move |at| (it.clone(), at)))
            {
                assert_eq!(field.read(&trees[0].node(at)), field.read(&trees[1].node(at)), "{field:?}");
            }
            assert!(detail == Detail::Root || trees[0].is_unsure() == trees[1].is_unsure());
            skimmed += usize::from(trace != whole);
        };
        block_on(open.visit(&rows, detail, compare)).unwrap();
        assert!(skimmed > 150, "{skimmed}");
    }
}

#[test]
fn a_sample_says_so_and_is_scaled_to_the_whole() {
    let steps = Steps { from_ns: 0, until_ns: 2 * START_NS, step_ns: 2 * START_NS };
    varied(43, (0..160).map(|commit| if commit == 70 { 1_500 } else { 25 })).at_every_stage(|rig| {
        let query = query("{ nestedSetParent < 0 } | count_over_time() with(sample=0.2)");
        let Measured { tallies, one_in, .. } = block_on(rig.store.measure(&query, steps)).unwrap();
        assert!((5..=6).contains(&one_in) && tallies.spans() < 2_500);
        let estimate = tallies.into_series(&query.metric.unwrap(), steps, one_in, 1).0[0].overall.unwrap();
        // The one large commit is either drawn or not, until it is merged.
        let is_uneven = rig.table().visible().any(|it| it.level == 0 && it.summary.traces > 1_000);
        assert!((estimate / rig.published.len() as f64 - 1.0).abs() < if is_uneven { 1.2 } else { 0.15 }, "{estimate}");
    });
}

#[test]
fn only_an_answer_that_links_bear_on_counts_unsure_spans() {
    let rig = varied(44, [400].into_iter());
    let steps = Steps { from_ns: 0, until_ns: 2 * START_NS, step_ns: START_NS };
    let unsure = |text| block_on(rig.store.measure(&query(text), steps)).unwrap().tallies.unsure_spans();
    let is_unsure = |trace: &&Trace| {
        let links = trace.spans.iter().filter_map(|it| it.inference.as_ref()).map(|it| it.confidence);
        !trace.reasons.is_empty() || links.chain(trace.confidence).any(|confidence| confidence < 0.9)
    };
    let children: usize = rig.published.iter().filter(is_unsure).map(|trace| trace.spans.len() - 1).sum();
    assert!(children > 0);
    assert_eq!([unsure("{} | rate()"), unsure("{} > {} | rate()")], [0, children as u64]);
}
