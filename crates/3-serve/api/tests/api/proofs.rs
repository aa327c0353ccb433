//! A culprit is sure only as far as the harmed requests bear that out.

use reqpath_api::v1::{Finding, Mood, OverviewQuery};
use reqpath_records::{Kind, MILLISECOND_NS, SECOND_NS, Stuck, Trace, Unproven};

use crate::blame::{cart, database, finding_in, incident, outline, verdict, web};
use crate::scene::{Hop, hop, play};
use crate::support::{Cluster, START_NS, Server, client};

async fn finding<Roots: IntoIterator<Item = Hop>>(roots: impl Fn(bool, i64) -> Roots) -> Finding {
    finding_in(&incident(roots), Cluster::default()).await
}

#[tokio::test]
async fn a_cache_that_has_long_been_dead_explains_no_failing_instances() {
    for (tried_every, fails_before_calling) in [(1, false), (1, true), (25, false), (25, true)] {
        let traces = play(600..1000, |tick| {
            (0..5).map(move |instance| {
                let (cache, fails) = (hop("cache", "GET", 1), tick >= 9_600 && instance < 2);
                let cache = if tick < 7_000 { Some(cache) } else { (tick % tried_every == 0).then(|| cache.refused()) };
                let calls = cache.into_iter().chain([database(2)]).filter(|_| !(fails && fails_before_calling));
                web([cart(2).on_instance(instance).calling(calls).failing_if(fails)]).failing_if(fails)
            })
        });
        let named = outline(&finding_in(&traces, Cluster::default()).await);
        assert!(named.starts_with("cart") || named.ends_with('?'), "{named}: {tried_every} {fails_before_calling}");
    }
}

/// From the onset, two of five requests fail in `cart` with no call. The others make the one that `call` gives.
fn failing_before_calling(call: impl Fn(bool, i64) -> Hop) -> Vec<Trace> {
    incident(|broken, tick| {
        let call = (!broken || tick % 5 >= 2).then(|| call(broken, tick));
        let fails = call.is_none();
        [web([cart(2).calling(call).failing_if(fails)]).failing_if(fails)]
    })
}

#[tokio::test]
async fn a_service_that_fails_before_it_calls_is_sure_if_its_other_calls_are_as_ever() {
    let traces = failing_before_calling(|_, tick| database(2).on_instance((tick % 2) as u8));
    assert_eq!(outline(&finding_in(&traces, Cluster::default()).await), "cart errors");
    assert_eq!(outline(&finding_in(&traces, Cluster { late_agent: true, ..Cluster::default() }).await), "cart errors?");
}

#[tokio::test]
async fn it_is_not_if_anything_may_have_held_those_calls_back() {
    type Call = fn(bool, i64) -> Hop;
    let hindrances: [(&str, Call); 5] = [
        ("one failed call", |_, tick| database(2).failing_if(tick == 9_300)),
        ("slower calls", |broken, _| database(if broken { 5 } else { 2 })),
        ("a shard that has gone", |_, tick| database(2).on_instance(u8::from(tick % 5 < 2))),
        (
            "a statement that has stopped",
            |_, tick| if tick % 5 < 2 { hop("database", "INSERT", 2) } else { database(2) },
        ),
        ("answers that cannot be read", |_, _| database(2).hidden(300)),
    ];
    for (hindrance, call) in hindrances {
        let finding = finding_in(&failing_before_calling(call), Cluster::default()).await;
        assert!(finding.mood == Mood::Failing && !finding.sure, "{hindrance}: {}", finding.headline);
    }
}

#[tokio::test]
async fn a_callee_with_no_agent_is_cleared_only_by_calls_amid_the_failures() {
    for (until, every, expected) in [(9_760, i64::MAX, "cart errors?"), (10_000, 2, "cart errors")] {
        let traces = incident(|_, tick| {
            let fails = (9_610..until).contains(&tick) && tick % every != 0;
            let call = (!fails).then(|| database(2).without_callee());
            [web([cart(2).calling(call).failing_if(fails)]).failing_if(fails)]
        });
        assert_eq!(outline(&finding_in(&traces, Cluster::default()).await), expected);
    }
}

#[tokio::test]
async fn failures_that_never_met_a_dead_callee_are_told_as_its_or_its_callers() {
    let scene = |broken: bool, tick| {
        [web(if broken { (tick % 50 == 0).then(|| cart(5).refused()) } else { Some(cart(5)) }).failing_if(broken)]
    };
    let Finding { sure, headline, .. } = finding(scene).await;
    assert!(
        sure && headline.ends_with("100% of 400 failures began there or in web, which depends on it"),
        "{headline}"
    );
}

#[tokio::test]
async fn a_sure_headline_claims_only_the_failures_that_hold_its_culprits_span() {
    let scene =
        |broken: bool, tick| [web((!broken || tick % 5 > 0).then(|| cart(5).failing_if(broken))).failing_if(broken)];
    let Finding { sure, headline, .. } = finding(scene).await;
    assert!(sure && headline.starts_with("is where 80% of 400 failures began"), "{headline}");
}

#[tokio::test]
async fn requests_that_time_out_are_a_slow_callees_only_if_the_others_queue_too() {
    for (others_ms, expected) in [(4_000, "database slow"), (2, "database slow?")] {
        let scene = |broken: bool, tick: i64| match (broken, tick % 5) {
            (false, _) => [web([cart(2).calling([database(5)])])],
            (true, 0..3) => [web([cart(5_000).status(500)]).status(500)],
            (true, _) => [web([cart(others_ms).calling([database(400)])])],
        };
        assert_eq!(verdict(scene).await, expected);
    }
}

#[tokio::test]
async fn a_slow_callee_that_gives_only_samples_of_its_calls_is_followed() {
    let scene = |broken: bool, tick: i64| {
        let mark = hop("fraud", "unreadable", if broken { 700 } else { 3 }).hidden(200).exchange("unread");
        let mark = (tick % 5 == 0).then(|| mark.without_callee().called_by("web"));
        [hop("web", "GET /", if broken { 700 } else { 5 })].into_iter().chain(mark)
    };
    assert!(verdict(scene).await.contains(" slow"));
}

#[tokio::test]
async fn a_pause_before_a_retry_is_sure_only_if_requests_without_one_are_quick() {
    for (failing_every, slow_every, is_sure) in [(4, 4, true), (1, 4, false), (1, 1, false)] {
        let scene = |broken: bool, tick: i64| {
            let failed = (broken && tick % failing_every == 0).then(|| database(1).status(500));
            let own_ms = if broken && tick % slow_every == 0 { 400 } else { 2 };
            [web([cart(own_ms).calling(failed.into_iter().chain([database(1)]))])]
        };
        assert_eq!(verdict(scene).await == "database errors", is_sure, "{failing_every} {slow_every}");
    }
}

#[tokio::test]
async fn an_app_that_faces_users_is_not_surely_blamed_for_time_that_may_be_their_transfer() {
    for ([request_bytes, answer_bytes], expected) in
        [([300, 2_000], "web slow"), ([300, 900_000], "web slow?"), ([900_000, 200], "web slow?")]
    {
        let mut traces =
            incident(|broken, _| [hop("web", "PUT /files", if broken { 900 } else { 8 }).sized(answer_bytes)]);
        traces.iter_mut().for_each(|it| it.spans[0].span.req_bytes = request_bytes);
        assert_eq!(outline(&finding_in(&traces, Cluster::default()).await), expected);
    }
}

#[tokio::test]
async fn of_two_failing_owners_of_an_address_the_busier_does_not_surely_get_all() {
    let page = |callee: Hop, fails| web([if fails { callee.refused() } else { callee }]).failing_if(fails);
    let traces = play(860..1000, |tick| match tick {
        ..9_400 => [page(hop("search", "GET /find", 5), tick >= 9_150)],
        _ => [page(hop("pay", "POST /charges", 5).at_address_of("search"), tick >= 9_700)],
    });
    let finding = finding_in(&traces, Cluster::default()).await;
    assert_eq!((outline(&finding), finding.rivals), ("pay refuses?".into(), vec!["search".into()]));
}

fn without_proof(mut traces: Vec<Trace>, claims: Unproven) -> Vec<Trace> {
    let spans = traces.iter_mut().flat_map(|it| &mut it.spans).map(|it| &mut it.span);
    let troubled = spans.filter(|it| it.failed() || it.last_ns() - it.start_ns > 100 * MILLISECOND_NS);
    troubled.for_each(|it| it.facts.unproven = claims);
    traces
}

#[tokio::test]
async fn calls_whose_ends_are_unproven_name_nobody_surely() {
    let given_up =
        incident(|broken, _| [web([if broken { cart(900).timed_out() } else { cart(5) }]).failing_if(broken)]);
    let slow = incident(|broken, _| [web([cart(if broken { 900 } else { 5 })])]);
    for (traces, claims) in [(given_up, Unproven::END | Unproven::OUTCOME), (slow, Unproven::PAIRING)] {
        assert!(finding_in(&traces, Cluster::default()).await.sure);
        let finding = finding_in(&without_proof(traces, claims), Cluster::default()).await;
        assert!(!finding.sure && finding.mood != Mood::Calm, "{finding:?}");
    }
}

#[tokio::test]
async fn open_requests_prove_a_hang_only_if_some_were_open_across_no_loss() {
    let open = |count, is_unproven| {
        let (method, oldest_age_ns) = ("GET /carts".into(), 38 * SECOND_NS);
        ("cart", Stuck { kind: Kind::Server, method, peer: None, count, oldest_age_ns, is_unproven })
    };
    let traces = play(880..960, |_| [cart(5), web([])]);
    for (stuck, expected) in
        [(vec![open(40, true)], "cart hangs?"), (vec![open(30, true), open(10, false)], "cart hangs")]
    {
        assert_eq!(outline(&finding_in(&traces, Cluster { stuck, ..Cluster::default() }).await), expected);
    }
    let (traces, stuck) = (incident(|_, _| [cart(5)]), vec![open(1, true)]);
    assert_eq!(outline(&finding_in(&traces, Cluster { stuck, ..Cluster::default() }).await), "Unknown");
}

#[tokio::test]
async fn a_long_slowdown_states_the_baseline_that_it_is_held_against() {
    let server =
        Server::with(&play(880..1000, |tick| [cart(if tick >= 9_250 { 60 } else { 5 })]), Cluster::default()).await;
    for (since, until_s) in [("20s", 920), ("75s", 925)] {
        let query = OverviewQuery { since: since.parse().ok(), ..OverviewQuery::default() };
        let overview = client(&[&server.url]).overview(&query).await.unwrap();
        let baseline = overview.baseline.unwrap();
        assert_eq!(outline(&overview.finding), "cart slow");
        assert!(baseline.period.until_ms <= START_NS / MILLISECOND_NS + 1_000 * until_s, "{since}: {baseline:?}");
        assert!(baseline.totals.mean_ns < 6 * MILLISECOND_NS, "{since}: {baseline:?}");
    }
}
