use reqpath_api::v1::{Link, Selection};
use reqpath_records::{Cause, DoubtCause, MILLISECOND_NS, Trace, TraceId};

use crate::scene::{hop, play};
use crate::support::{Cluster, Request, START_NS, Server, client, traffic};

fn caused_by(mut effect: Trace, cause: &Trace) -> Trace {
    let span = cause.spans[1].span;
    effect.caused_by = Some(Cause { span: span.id, instance: span.instance });
    effect
}

#[tokio::test]
async fn a_trace_comes_back_as_it_was_stored() {
    let trace = Request::USUAL.trace(1);
    let client = client(&[&Server::with(std::slice::from_ref(&trace), Cluster::default()).await.url]);
    assert_eq!(client.trace(trace.id).await.unwrap().as_ref(), Some(&trace));
    assert_eq!(client.trace(TraceId(1)).await.unwrap(), None);

    let tree = client.tree(trace.id).await.unwrap();
    assert_eq!(tree.start_ns, "1799150000000000001");
    let critical_ms =
        |at: usize| tree.spans[at].critical.iter().map(|pair| pair.map(|ns| ns / MILLISECOND_NS)).collect::<Vec<_>>();
    assert_eq!([0, 1, 2].map(critical_ms), [vec![[0, 1], [13, 14]], vec![[1, 2], [12, 13]], vec![[2, 12]]]);
}

#[tokio::test]
async fn a_chain_of_causes_is_one_tree_from_any_of_its_traces() {
    let first = Request::USUAL.trace(1);
    let second = caused_by(Request { at_ms: 5, ..Request::USUAL }.trace(2), &first);
    let third = caused_by(Request { at_ms: 10, ..Request::USUAL }.trace(3), &second);
    let traces = [first, second, third];
    let client = client(&[&Server::with(&traces, Cluster::default()).await.url]);
    for (at, trace) in traces.iter().enumerate() {
        let tree = client.tree(trace.id).await.unwrap();
        assert_eq!((tree.root, tree.spans.len(), tree.parts_left_out), (3 * at, 9, false));
        assert_eq!(
            [3, 6].map(|at| (tree.spans[at].link, tree.spans[at].parent)),
            [(Link::Caused, Some(1)), (Link::Caused, Some(4))]
        );
    }
}

#[tokio::test]
async fn a_tree_is_no_surer_than_the_work_that_its_trace_caused() {
    let rated = |number: u64, confidence, doubt| Trace {
        confidence: Some(confidence),
        doubt,
        ..Request { at_ms: 5 * number as i64, ..Request::USUAL }.trace(number)
    };
    let first = rated(1, 1.0, None);
    let second = caused_by(rated(2, 0.25, Some(DoubtCause::SharedWorkers)), &first);
    let third = caused_by(rated(3, 0.5, Some(DoubtCause::Timing)), &second);
    let traces = [first, second, third];
    let client = client(&[&Server::with(&traces, Cluster::default()).await.url]);
    let expected = [(0.125, "shared_workers"), (0.125, "shared_workers"), (0.5, "timing")];
    for (trace, (confidence, doubt)) in traces.iter().zip(expected) {
        let tree = client.tree(trace.id).await.unwrap();
        assert!((tree.confidence.unwrap() - confidence).abs() < 0.01, "{:?}", tree.confidence);
        assert_eq!(tree.doubt.unwrap().code, doubt);
    }
}

#[tokio::test]
async fn linked_traces_that_are_not_shown_are_stated() {
    let [cause, expired] = [0, 1].map(|number| Request::USUAL.trace(number));
    let effect = |number| Request { at_ms: 5, ..Request::USUAL }.trace(number);
    let mut traces = vec![cause.clone(), caused_by(effect(2), &expired)];
    traces.extend((3..300).map(|number| caused_by(effect(number), &cause)));
    let client = client(&[&Server::with(&traces, Cluster::default()).await.url]);
    for (trace, parts) in traces.iter().zip([201, 1]) {
        let tree = client.tree(trace.id).await.unwrap();
        assert_eq!((tree.parts.len(), tree.parts_left_out), (parts, true));
    }
}

#[tokio::test]
async fn a_tree_of_a_time_that_retention_has_thinned_may_lack_parts() {
    let traces = [1, 100].map(|at_s| Request { at_ms: at_s * 1000, fails: true, ..Request::USUAL }.trace(at_s as u64));
    let kept_since_ns = Some(START_NS + 50_000 * MILLISECOND_NS);
    let server = Server::with(&traces, Cluster { kept_since_ns, has_only_thinned: true, ..Cluster::default() }).await;
    for (trace, may_lack_parts) in traces.iter().zip([true, false]) {
        assert_eq!(client(&[&server.url]).tree(trace.id).await.unwrap().parts_left_out, may_lack_parts);
    }
}

#[tokio::test]
async fn a_search_for_failed_spans_says_that_thinning_has_taken_the_handled_ones() {
    let kept_since_ns = Some(START_NS + 50_000 * MILLISECOND_NS);
    let cluster = Cluster { kept_since_ns, has_only_thinned: true, ..Cluster::default() };
    let server = Server::with(&traffic(90..100, |_, usual| Request { fails: true, ..usual }), cluster).await;
    for (side, is_partial) in [("", false), ("&side=served", true), ("&side=called", true)] {
        let query = format!("/api/v1/traces?since={START_NS}&limit=500&service=cart&failed=true{side}");
        let because = server.json(&query, 200).await["coverage"]["partial_because"].to_string();
        assert_eq!(because.contains("traces that did not fail"), is_partial, "{side}: {because}");
    }
}

#[tokio::test]
async fn a_cycle_of_causes_still_gives_a_tree() {
    let [one, other] = [1, 2].map(|number| Request::USUAL.trace(number));
    let traces = [caused_by(one.clone(), &other), caused_by(other, &one)];
    let tree = client(&[&Server::with(&traces, Cluster::default()).await.url]).tree(one.id).await.unwrap();
    assert_eq!(tree.spans.len(), 6);
}

#[tokio::test]
async fn a_search_pages_through_exactly_what_matches() {
    let traces =
        traffic(900..1000, |number, usual| Request { fails: number % 3 == 0, callee_ms: number % 50, ..usual });
    let client = client(&[&Server::with(&traces, Cluster::default()).await.url]);
    let mut selection = Selection {
        failure_service: Some("cart".into()),
        min_duration: "30ms".parse().ok(),
        client: "::ffff:203.0.113.7".parse().ok(),
        limit: Some(40),
        ..Selection::default()
    };
    let mut found = Vec::new();
    loop {
        let page = client.search(&selection).await.unwrap();
        found.extend(page.traces.iter().map(|trace| trace.id));
        let Some(next) = page.next else { break };
        selection.after = Some(next);
    }
    let is_long = |trace: &Trace| trace.root().last_ns() - trace.root().start_ns >= 30 * MILLISECOND_NS;
    let expected = traces.iter().rev().filter(|trace| trace.first_failure.is_some() && is_long(trace));
    assert_eq!(found, expected.map(|trace| trace.id).collect::<Vec<_>>());
}

#[tokio::test]
async fn a_wrong_question_is_refused_with_its_cause() {
    let server = Server::with(&traffic(990..1000, |_, usual| usual), Cluster::default()).await;
    for (route, cause) in [
        ("traces?servise=web", "unknown field `servise`"),
        ("traces?since=yesterday", "since: \"yesterday\" is not a time"),
        ("traces?since=1m&until=2m", "`since` must be before `until`"),
        ("traces?min_duration=2s&max_duration=1s", "must not exceed"),
        ("traces?limit=2001", "2000"),
        ("traces?after=x", "is not a cursor"),
        ("traces/123", "is not an id of 32 hex digits"),
        ("export?limit=0", "200000"),
        ("overview?since=2200-01-01T00:00:00Z", "is not a time"),
    ] {
        let error = server.json(&format!("/api/v1/{route}"), 400).await["error"].as_str().unwrap().to_owned();
        assert!(error.contains(cause), "{route}: {error}");
    }
}

#[tokio::test]
async fn the_longest_periods_are_answered() {
    for traces in [vec![], traffic(990..1000, |_, usual| usual)] {
        let server = Server::with(&traces, Cluster::default()).await;
        for route in ["overview", "map", "traces"] {
            server.json(&format!("/api/v1/{route}?since=0&until=2199-12-31T00:00:00Z"), 200).await;
        }
    }
}

#[tokio::test]
async fn a_timeout_does_not_point_surely_at_a_callee_whose_own_call_had_failed() {
    let entry =
        |bank_status| hop("ledger", "POST /entries", 5).calling([hop("bank", "POST /debit", 6).status(bank_status)]);
    let order = |ledger| hop("orders", "POST /orders", 2).calling([ledger]);
    let mut traces = play(900..1000, |tick| match tick {
        9_500 => vec![order(hop("ledger", "POST /entries", 300).timed_out()).status(500), entry(500).status(500)],
        _ => vec![order(entry(200))],
    });
    traces[501] = caused_by(traces[501].clone(), &traces[500]);
    let tree = client(&[&Server::with(&traces, Cluster::default()).await.url]).tree(traces[500].id).await.unwrap();
    let culprit = tree.first_failure.unwrap().culprit.unwrap();
    assert!(!culprit.sure && culprit.explanation.contains("bank"), "{culprit:?}");
}
