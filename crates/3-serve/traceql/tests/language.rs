//! The parser's messages, and the evaluator on traces in memory.

mod drawn;
#[allow(dead_code)]
#[path = "../../store/src/tests/traffic.rs"]
mod traffic;

use drawn::Drawn;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use reqpath_records::{HashKey, SECOND_NS, Trace};
use reqpath_traceql::{Field, Query, Sampling, Series, Steps, Tallies, Tree, Value, parse};
use traffic::Traffic;

const STEPS: Steps = Steps { from_ns: 90 * SECOND_NS, until_ns: 100 * SECOND_NS, step_ns: 3 * SECOND_NS };
/// As Grafana's query builder, its Traces Drilldown and its service graph write them.
const FROM_GRAFANA: [&str; 10] = [
    r#"{resource.service.name="s1" && (name="a" || name="b") && duration>100ms && span."odd name"!~"x.*"}"#,
    "{nestedSetParent<0 && true && status=error} | rate()  with(sample=true)",
    "{nestedSetParent<0 && true} | quantile_over_time(duration, 0.9,0.5)",
    "{kind=server && true} | histogram_over_time(duration) with(sample=true)",
    r#"{span.db.system.name!="" && resource.service.name != nil} | rate() by(resource.service.name)"#,
    "{true && true} | compare({status = error}, 10, 1000, 2000)",
    "({true} &>> {kind = server}) || ({true}) | select(status, resource.service.name, name, nestedSetParent, nestedSetLeft)",
    "{status = error} | select(event.exception.message, event.exception.type) with(most_recent=true)",
    r#"{span.db.name="x" || span.peer.service="x" || span.server.address="x" || statusMessage=~"x"}"#,
    "{ } | count_over_time() by (name) | topk(2) // the busiest",
];

fn traces(count: usize) -> Vec<Trace> {
    let mut traffic = Traffic::new(1);
    let mut traces = Vec::from_iter((0..count).map(|_| traffic.trace(100 * SECOND_NS)));
    traces.iter_mut().for_each(drawn::vary);
    traces
}

fn tallied(query: &Query, traces: &[Trace], steps: Steps) -> Tallies {
    let (mut tallies, metric) = (Tallies::default(), query.metric.as_ref().unwrap());
    traces.iter().for_each(|trace| tallies.add(&query.spans, metric, steps, &Tree::new(trace), false));
    tallies
}

fn query(text: &str) -> Query {
    parse(text, &[]).unwrap_or_else(|mistake| panic!("{}", mistake.shown_in(text))).query
}

/// From two tallies, as of two nodes.
fn series(query: &Query, traces: &[Trace]) -> Vec<Series> {
    let (metric, mut tallies) = (query.metric.as_ref().unwrap(), [(); 2].map(|()| Tallies::default()));
    for (number, trace) in traces.iter().enumerate() {
        tallies[number % 2].add(&query.spans, metric, STEPS, &Tree::new(trace), true);
    }
    let [mut all, other] = tallies;
    all.merge(postcard::from_bytes(&postcard::to_stdvec(&other).unwrap()).unwrap());
    all.into_series(metric, STEPS, 1, usize::MAX).0
}

#[test]
fn drawn_queries_agree_with_a_plain_evaluation() {
    let (traces, mut random, mut selective) = (traces(100), SmallRng::seed_from_u64(1), 0);
    for _ in 0..600 {
        let drawn = Drawn::new(&mut random);
        let (spans, mut matched) = (query(&drawn.search).spans, 0);
        for trace in &traces {
            let found = spans.spansets(&Tree::new(trace)).flat_map(|set| Vec::from_iter(set.spans()));
            assert_eq!(Vec::from_iter(found), Vec::from_iter((drawn.picks)(trace)), "{}", drawn.search);
            matched += usize::from(spans.matches(&Tree::new(trace)));
        }
        selective += usize::from((1..traces.len()).contains(&matched));
        drawn.check_series(&traces, STEPS, &series(&query(&drawn.metric), &traces));
    }
    assert!(selective > 300, "{selective}");
}

#[test]
fn a_mistake_is_named_and_pointed_at() {
    for (text, marked, message) in [
        ("status = error", "status", "expected `{`"),
        ("{ status = error", "", "the query ends"),
        ("{ status == error }", "==", "written `=`"),
        (r#"{ name == "a" }"#, "==", "written `=`"),
        (r#"{ status = "error" }"#, r#""error""#, "is text, but a status"),
        ("{ name = checkout }", "checkout", "text goes in double quotes"),
        ("{ name = 'a' }", "'", "double quotes"),
        (r#"{ name = "é }"#, "\"", "never closed"),
        ("{ duraton > 1s }", "duraton", "did you mean `duration`?"),
        (r#"{ service.name = "a" }"#, "service.name", "did you mean `resource.service.name`?"),
        ("{ duration > 5sec }", "5sec", "duration such as 250ms"),
        ("{ duration }", "duration", "a condition is needed"),
        (r#"{ name =~ "a)|(b" }"#, r#""a)|(b""#, "regular expression is invalid: unopened group"),
        ("{ kind > client }", "kind", "something with an order"),
        ("{ duration > 1 / 0 }", "1 / 0", "no value"),
        ("{ parent.span.a = 1 }", "parent.span.a", "is not supported"),
        ("{} | count()", "", "count_over_time"),
        ("{} | count() + 1 > 2", "+", "arithmetic on an aggregate is not supported"),
        ("{} | sum(name) > 1", "name", "a number is needed"),
        ("{} | rat()", "rat", "a function such as"),
        ("{} | quantile_over_time(duration, 99)", "99", "from 0 to 1"),
        ("{} | avg_over_time(name)", "name", "not a number"),
        ("({} | rate()) / ({} | rate())", "rate", "a metric in brackets"),
        ("{} | rate() > 5", ">", "a comparison after a metric is not supported"),
        ("{} with(job_size=1)", "job_size", "the hint `job_size` is not supported"),
        (r#"{ .reqpath.id =~ "a" }"#, ".reqpath.id", "stored as a hash"),
        (r#"{ .reqpath.id = "a" }"#, r#""a""#, "no key"),
    ] {
        let mistake = parse(text, &[]).unwrap_err();
        assert!(
            text[mistake.place.clone()] == *marked && mistake.message.contains(message),
            "{}",
            mistake.shown_in(text)
        );
    }
    let text = "{ name = \"é\"\n && oops }";
    assert!(parse(text, &[]).unwrap_err().shown_in(text).ends_with("\n   && oops }\n      ^^^^"));
}

#[test]
fn what_may_not_do_what_was_meant_gets_a_warning() {
    for (text, message) in [
        (r#"{ span.http.rout = "/" }"#, "no span has `span.http.rout`; did you mean `span.http.route`?"),
        (r#"{ .servce.name = "a" }"#, "taken for a label; did you mean `resource.service.name`?"),
        (r#"{ span.http.status_code = "404" }"#, "never holds"),
        ("{ duration > 100 }", "nanoseconds"),
        ("{ status = ok }", "unset"),
        ("{ true || true && false }", "add brackets"),
        ("{} || {} && {}", "add brackets"),
    ] {
        let warnings = parse(text, &[]).unwrap().warnings;
        assert!(matches!(&warnings[..], [warning] if warning.message.contains(message)), "{text}: {warnings:?}");
    }
    assert_eq!(parse(r#"{ .team = "a" && resource.zone = "b" || name = "c" }"#, &[]).unwrap().warnings, []);
}

#[test]
fn operators_bind_and_literals_read_as_in_tempo() {
    let (key, mut trace) = (HashKey::derive(b"test"), traces(1).remove(0));
    trace.spans[0].span.facts.ids.insert(key.of_id(b"order-7"));
    let id = format!(r#"trace:id = "{}""#, trace.id.to_string().trim_start_matches('0').to_uppercase());
    for (condition, holds) in [
        ("true || false && false", false),
        ("2 + 3 * 4 ^ 2 = 50 && 2 ^ 3 ^ 2 = 512 && 7 / 2 = 3 && 7.0 / 2 = 3.5 && 7 % 4 = 3 && -2 * -3 = 6", true),
        ("1m30s = 90s && 1.5ms = 1500us && 1h - 30m = 1800s && 1e3 = 1000 && .5 < 1 && 1s > 5", true),
        (
            r#""a\"\u00e9\n" = `a"é
`"#,
            true,
        ),
        ("span.none != 1 || span.none = 1", false),
        ("!(span.none = 1) && span.none = nil /* both */", true),
        (r#"name =~ "GET" || name =~ "/m\d""#, false),
        (r#"name =~ "(?i)get /m\d""#, true),
        ("0s < duration && duration * 2 > duration && duration = trace:duration", true),
        (r#".reqpath.id = "order-7""#, true),
        (r#"span.reqpath.id = "order-8""#, false),
        (&id, true),
    ] {
        let spans = parse(&format!("{{ {condition} }}"), &[key]).unwrap().query.spans;
        assert_eq!(spans.matches(&Tree::new(&trace)), holds, "{condition}");
    }
    assert_eq!(query("{} >> {} && {} > {}"), query("({} >> {}) && ({} > {})"));
    let sampling =
        ["", "with(sample=false)", "with(sample=0.1)"].map(|it| query(&format!("{{}} | rate() {it}")).sampling);
    assert_eq!(sampling, [Sampling::AsNeeded, Sampling::Never, Sampling::OneIn(10)]);
}

#[test]
fn every_field_is_found_by_its_name_and_gives_its_type() {
    for trace in traces(50) {
        for (field, at) in Field::all().flat_map(|field| (0..trace.spans.len()).map(move |at| (field.clone(), at))) {
            let value = field.read(&Tree::new(&trace).node(at));
            assert!(value.is_nil() || value.kind() == field.kind(), "{field:?}");
        }
    }
    Field::all().for_each(|field| assert_eq!(Field::named(&field.name()), Some(field)));
}

#[test]
fn nested_sets_number_a_walk_of_the_tree() {
    for trace in traces(200) {
        let tree = Tree::new(&trace);
        let number = |field: Field, at| field.read(&tree.node(at)).as_whole().unwrap();
        let nests = Vec::from_iter(
            (0..trace.spans.len()).map(|at| [Field::NestedSetLeft, Field::NestedSetRight].map(|it| number(it, at))),
        );
        let mut all = nests.concat();
        all.sort_unstable();
        assert_eq!(all, Vec::from_iter(1..=2 * nests.len() as i64));
        for (at, placed) in trace.spans.iter().enumerate() {
            let [left, right] = placed.parent.map_or([-1, i64::MAX], |parent| nests[parent as usize]);
            assert!(left < nests[at][0] && nests[at][0] < nests[at][1] && nests[at][1] < right);
            assert_eq!(number(Field::NestedSetParent, at), left);
        }
    }
}

#[test]
fn histograms_comparisons_and_ranks_count_what_plain_counts_do() {
    let traces = traces(300);
    let all = |text: &str| series(&query(text), &traces);
    let count = |filter: &str| all(&format!("{{ {filter} }} | count_over_time()")).first().and_then(|it| it.overall);
    let buckets = all("{ duration > 1ns } | histogram_over_time(duration)");
    assert!(buckets.len() > 10);
    for bucket in buckets {
        let bound_ns = (bucket.labels[0].1.as_number().unwrap() * 1e9).round() as i64;
        assert_eq!(bucket.overall, count(&format!("duration > {} && duration <= {bound_ns}", bound_ns / 2)));
    }
    let compared = all("{} | compare({ status = error }, 2)");
    let find = |side: &'static str, value: Value| {
        let labels = [("__meta_type".to_owned(), side.into()), ("resource.service.name".to_owned(), value)];
        compared.iter().find(|series| series.labels == labels).and_then(|series| series.overall)
    };
    assert_eq!(find("selection_total", Value::Nil), count("status = error"));
    let busiest = all("{ status != error } | count_over_time() by (resource.service.name)");
    let found = Vec::from_iter(busiest.iter().take(3).map(|series| find("baseline", series.labels[0].1.clone())));
    assert_eq!(found, [busiest[0].overall, busiest[1].overall, None]);
    let top = all("{ status != error } | count_over_time() by (resource.service.name) | topk(1)");
    for step in 0..STEPS.count() {
        let greatest = busiest.iter().filter_map(|series| series.values[step]).reduce(f64::max);
        assert_eq!(Vec::from_iter(top.iter().filter_map(|series| series.values[step])), [greatest.unwrap()]);
    }
}

#[test]
fn ranking_keeps_in_each_step_what_a_plain_sort_keeps() {
    let (traces, steps) = (traces(60), Steps { step_ns: SECOND_NS / 2, ..STEPS });
    let series =
        |text: &str| tallied(&query(text), &traces, steps).into_series(&query(text).metric.unwrap(), steps, 1, 9999).0;
    for function in ["rate()", "max_over_time(duration)", "quantile_over_time(duration, 0.5, 1)"] {
        for by in ["name", "trace:id", "name, resource.service.name"] {
            let text = format!("{{}} | {function} by ({by})");
            let all = series(&text);
            for (count, (rank, sign)) in [1, 2, 3, 5, 8, 20, 50, 59, 60, 9999]
                .into_iter()
                .flat_map(|it| [(it, ("topk", -1.0)), (it, ("bottomk", 1.0))])
            {
                let mut kept = all.clone();
                for step in 0..steps.count() {
                    let mut values =
                        Vec::from_iter(kept.iter_mut().map(|it| &mut it.values[step]).filter(|it| it.is_some()));
                    values.sort_by(|a, b| (sign * a.unwrap()).total_cmp(&(sign * b.unwrap())));
                    values.into_iter().skip(count).for_each(|value| *value = None);
                }
                kept.retain(|series| series.values.iter().any(Option::is_some));
                assert_eq!(series(&format!("{text} | {rank}({count})")), kept, "{text} {rank} {count}");
            }
        }
    }
}

/// Ranking every series in every step took hours and gigabytes for this.
#[test]
fn a_large_rank_makes_only_the_series_that_are_asked_for() {
    let (traces, steps) = (traces(10_000), Steps { step_ns: SECOND_NS / 100, ..STEPS });
    for rank in ["topk", "bottomk"] {
        let query = query(&format!("{{}} | rate() by (span:id) | {rank}(1000000)"));
        let tallies = tallied(&query, &traces, steps);
        let spans = tallies.spans() as usize;
        let (series, left_out) = tallies.into_series(query.metric.as_ref().unwrap(), steps, 1, 20);
        assert!(spans > 30_000, "{spans}");
        assert_eq!((series.len(), left_out), (20, spans - 20));
    }
}

/// A short, seeded form of `fuzz/targets/query.rs`.
#[test]
fn no_text_makes_it_panic() {
    let (traces, mut random, mut parsed) = (traces(3), SmallRng::seed_from_u64(2), 0);
    FROM_GRAFANA.iter().for_each(|text| _ = query(text));
    let pieces =
        ["(", ")", "{", "}", "\"", "\\", "\\u", "é", "|", "-", "!", "^", ".", "9223372036854775807", "/*", "nil", " "];
    for _ in 0..20_000 {
        let other = Drawn::new(&mut random).metric;
        let mut text =
            Vec::from_iter(if random.random() { &other } else { *FROM_GRAFANA.choose(&mut random).unwrap() }.chars());
        for _ in 0..random.random_range(1..3) {
            let (start, piece) = (random.random_range(0..=text.len()), *pieces.choose(&mut random).unwrap());
            text.splice(
                start..text.len().min(start + random.random_range(0..4)),
                piece.chars().take(random.random_range(0..20)),
            );
        }
        let text = String::from_iter(text);
        match parse(&text, &[]) {
            Err(mistake) => assert!(mistake.shown_in(&text).ends_with('^')),
            Ok(it) if it.query.metric.is_some() => parsed += series(&it.query, &traces).len().min(1),
            Ok(it) => parsed += it.query.spans.spansets(&Tree::new(&traces[0])).count(),
        }
    }
    assert!(parsed > 200, "{parsed}");
    for (open, link) in [
        ("(", ""),
        ("{(", ""),
        ("{!", ""),
        ("{-", ""),
        ("{2", "^2"),
        ("{}", ">{}"),
        ("{duration", "+1"),
        ("{}", "&&{}||{}"),
    ] {
        let (first, rest) = if link.is_empty() { open.split_at(open.len() - 1) } else { (open, link) };
        assert!(parse(&format!("{first}{}", rest.repeat(2_000)), &[]).unwrap_err().message.contains("deep"), "{open}");
    }
}
