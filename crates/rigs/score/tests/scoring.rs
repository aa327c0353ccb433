//! One failed request with a call to a second host, beside another request, answered rightly and in many wrong ways.

use reqpath_score::{Key, Report, Scorer, Share, Tally, score_files};
use serde_json::{Value, json};

/// Number, host, kind, start, end, whether it failed, and its true parent.
type Row = (u64, &'static str, &'static str, i64, i64, bool, Option<u64>);

const SPANS: [Row; 5] = [
    (1, "web", "server", 0, 100, true, None),
    (2, "web", "client", 10, 60, true, Some(1)),
    (3, "db", "server", 20, 50, true, Some(2)),
    (4, "web", "server", 5, 90, false, None),
    (5, "web", "client", 70, 80, false, Some(4)),
];

fn id(number: u64) -> String {
    format!("{number:016x}")
}

fn placed(number: u64, parent: Option<u64>) -> Value {
    let (_, _, _, start, end, ..) = SPANS[number as usize - 1];
    let (start_ns, end_ns) = (start * 1_000_000, end * 1_000_000);
    json!({"id": id(number), "parent": parent.map(id), "start_ns": start_ns, "end_ns": end_ns, "confidence": 0.75})
}

fn trace(links: &[(u64, Option<u64>)]) -> Value {
    let spans: Vec<_> = links.iter().map(|&(number, parent)| placed(number, parent)).collect();
    json!({"trace_id": id(links[0].0), "state": "complete", "spans": spans})
}

fn right_answer() -> Vec<Value> {
    let mut traces = vec![trace(&[(1, None), (2, Some(1)), (3, Some(2))]), trace(&[(4, None), (5, Some(4))])];
    traces[0]["first_failure"] = id(2).into();
    traces
}

fn files(spans: &[Row], traces: &[Value]) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    let write = |name, lines: &[Value]| {
        std::fs::write(dir.path().join(name), lines.iter().map(|line| format!("{line}\n")).collect::<String>()).unwrap()
    };
    let records = spans.iter().map(|&(number, host, kind, start, end, error, _)| {
        json!({"id": id(number), "host": host, "service": host, "instance": host, "kind": kind, "method": "GET /",
            "start_ns": start * 1_000_000, "end_ns": end * 1_000_000, "local": "10.0.0.1:1", "peer": "10.0.0.2:2",
            "seq": 0, "status": 0, "error": error})
    });
    let truth = spans.iter().map(|&(number, .., parent)| {
        json!({"id": id(number), "parent": parent.map(id), "cause": number == 3, "tags": ["busy", "incident"]})
    });
    write("spans.jsonl", &Vec::from_iter(records));
    write("truth.jsonl", &Vec::from_iter(truth));
    write("traces.jsonl", traces);
    dir
}

fn score(traces: Vec<Value>) -> Report {
    let dir = files(&SPANS, &traces);
    score_files(dir.path(), &dir.path().join("traces.jsonl"), 0.0).unwrap()
}

#[test]
fn the_right_answer_gets_full_marks() {
    let report = score(right_answer());
    let mut marks = report.shares.iter().filter(|(name, _)| *name != "links rated sure");
    assert!(report.faults.is_empty() && marks.all(|(_, share)| share.hits == share.of), "{report}");
    assert_eq!(report.share("inferred links: busy, incident"), Share { hits: 2, of: 2 });
    assert_eq!(report.share("first failure: call"), Share { hits: 1, of: 1 });
    assert_eq!(report.calibration_error_percent, Some(25.0));
}

#[test]
fn a_link_that_is_wrong_or_left_out_counts_against_accuracy_and_is_no_fault() {
    let report = score(vec![trace(&[(1, None), (5, Some(1))]), trace(&[(4, None)]), trace(&[(2, None), (3, Some(2))])]);
    assert!(report.faults.is_empty(), "{report}");
    let hits =
        ["inferred links", "joined links", "whole traces", "first failure: call"].map(|it| report.share(it).hits);
    assert_eq!(hits, [0, 1, 0, 0]);
}

#[test]
fn each_broken_promise_is_named() {
    type Damage = fn(&mut Vec<Value>);
    let cases: [(&str, Damage); 20] = [
        ("span altered", |it| it[0]["spans"][1]["method"] = "GET /other".into()),
        ("span altered", |it| it[0]["spans"][1]["service"] = "db".into()),
        ("span altered", |it| it[0]["spans"][1]["host"] = "db".into()),
        ("span altered", |it| it[0]["spans"][1]["status"] = 200.into()),
        ("span altered", |it| it[0]["spans"][1]["error"] = Value::Null),
        ("confidence outside 0 to 1", |it| it[1]["spans"][1]["confidence"] = 7.into()),
        ("unknown state", |it| it[0]["state"] = "done".into()),
        ("incomplete without a reason", |it| it[0]["state"] = "incomplete".into()),
        ("span missing", |it| it[1] = trace(&[(4, None)])),
        ("span stored twice", |it| it.push(trace(&[(5, None)]))),
        ("trace id used twice", |it| it[1]["trace_id"] = id(1).into()),
        ("span that is not in the input", |it| it[1]["spans"][1]["id"] = id(9).into()),
        ("not a tree", |it| it[0]["spans"][1]["parent"] = id(3).into()),
        ("duration altered", |it| it[0]["spans"][2]["end_ns"] = 50_040_000.into()),
        ("child outside its parent", |it| it[0]["spans"][2]["end_ns"] = 61_000_000.into()),
        ("call moved against its parent", |it| it[1]["spans"][1]["start_ns"] = 71_000_000.into()),
        ("inferred link without a confidence", |it| it[1]["spans"][1]["confidence"] = Value::Null),
        ("call whose parent is not a request of its own instance", |it| it[0]["spans"][1]["parent"] = id(3).into()),
        ("first failure outside the trace", |it| it[1]["first_failure"] = id(2).into()),
        ("caused_by names no span of another trace", |it| it[1]["caused_by"] = id(5).into()),
    ];
    for (fault, damage) in cases {
        let mut traces = right_answer();
        damage(&mut traces);
        assert_eq!(score(traces).faults.get(fault), Some(&1), "{fault}");
    }
}

#[test]
fn detaching_a_call_that_fits_is_a_fault_and_a_wrong_link() {
    let mut traces = vec![right_answer().remove(0), trace(&[(4, None)]), trace(&[(5, None)])];
    traces[2]["caused_by"] = id(4).into();
    let report = score(traces);
    assert_eq!(report.faults, [("detached from a parent that could hold it", 1)].into());
    assert_eq!(report.share("inferred links"), Share { hits: 1, of: 2 });
}

/// The first request is given the second's call.
fn with_a_foreign_call() -> Vec<Value> {
    let mut traces = vec![trace(&[(1, None), (2, Some(1)), (3, Some(2)), (5, Some(1))]), trace(&[(4, None)])];
    (traces[0]["confidence"], traces[1]["confidence"]) = (0.75.into(), 0.25.into());
    traces
}

#[test]
fn a_trace_that_holds_a_foreign_call_is_whole_but_not_exact() {
    let report = score(with_a_foreign_call());
    assert_eq!(report.share("whole traces"), Share { hits: 1, of: 2 });
    assert_eq!(report.share("exact traces"), Share { hits: 0, of: 2 });
    assert_eq!(report.trace_calibration_error_percent, Some(50.0));
}

#[test]
fn a_trace_that_is_sure_without_a_callee_that_answered_is_overrated() {
    let mut traces = right_answer();
    traces[1]["confidence"] = 1.into();
    assert_eq!(score(traces.clone()).trace_calibration_error_percent, Some(0.0));
    let dir = files(&SPANS, &traces);
    let spans = dir.path().join("spans.jsonl");
    std::fs::write(&spans, std::fs::read_to_string(&spans).unwrap().replace("10.0.0.2:2", "10.0.0.1:1")).unwrap();
    let report = score_files(dir.path(), &dir.path().join("traces.jsonl"), 0.0).unwrap();
    assert_eq!(report.trace_calibration_error_percent, Some(100.0));
    assert_eq!(report.trace_overconfidence_percent, Some(100.0));
}

#[test]
fn shares_that_are_scored_apart_add_up_to_the_whole() {
    let mut sum = Tally::default();
    for share in [&SPANS[..3], &SPANS[3..]] {
        let key = Key::read(files(share, &[]).path()).unwrap();
        let mut scorer = Scorer::of_share(&key);
        for trace in with_a_foreign_call() {
            scorer.add(&serde_json::from_value(trace).unwrap());
        }
        sum += serde_json::from_value(json!(scorer.tally(i64::MIN))).unwrap();
    }
    assert_eq!(sum.report(), score(with_a_foreign_call()));
}

#[test]
fn the_worst_window_is_the_least_right_of_those_with_enough_sure_links() {
    let mut tally = Tally::default();
    let windows = [("few", 0, 199), ("bad", 100, 200), ("good", 900, 1000)];
    tally.sure_links.extend(windows.map(|(name, hits, of)| (name.into(), Share { hits, of })));
    assert_eq!(tally.report().sure_links_worst_window, Some((50.0, "bad".into())));
}

#[test]
fn only_an_unread_end_may_take_a_name_and_only_that_of_its_other_end() {
    let is_altered = |opaque: bool, method: &str| {
        let mut traces = right_answer();
        traces[0]["spans"][2]["method"] = method.into();
        let dir = files(&SPANS, &traces);
        let path = dir.path().join("spans.jsonl");
        let mut records =
            Vec::from_iter(std::fs::read_to_string(&path).unwrap().lines().map(|it| it.parse::<Value>().unwrap()));
        (records[2]["method"], records[2]["opaque"]) = ("TLS".into(), opaque.into());
        std::fs::write(path, String::from_iter(records.iter().map(|record| format!("{record}\n")))).unwrap();
        score_files(dir.path(), &dir.path().join("traces.jsonl"), 0.0).unwrap().faults.contains_key("span altered")
    };
    assert_eq!(
        [is_altered(true, "GET /"), is_altered(true, "GET /other"), is_altered(false, "GET /")],
        [false, true, true]
    );
}

#[test]
fn work_after_a_timeout_answers_to_the_confidence_of_its_own_trace() {
    let spans: [Row; 5] = [
        (1, "web", "server", 0, 100, true, None),
        (2, "web", "client", 10, 60, true, Some(1)),
        (3, "db", "server", 20, 500, false, Some(2)),
        (4, "db", "client", 400, 450, false, Some(3)),
        (5, "db", "server", 300, 600, false, None),
    ];
    let overconfidence = |late_confidence: f64| {
        let mut traces = [trace(&[(1, None), (2, Some(1))]), trace(&[(3, None)]), trace(&[(5, None), (4, Some(5))])];
        traces[1]["caused_by"] = id(2).into();
        (traces[0]["confidence"], traces[1]["confidence"]) = (1.into(), late_confidence.into());
        let dir = files(&spans, &traces);
        let report = score_files(dir.path(), &dir.path().join("traces.jsonl"), 0.0).unwrap();
        assert_eq!(report.shares["traces sure and exact"].hits, 0);
        report.trace_overconfidence_percent
    };
    assert_eq!([0.0, 1.0].map(overconfidence), [Some(0.0), Some(50.0)]);
}
