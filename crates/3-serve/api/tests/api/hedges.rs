//! Evidence that is enough to take away the all-clear or a culprit's certainty, and evidence that is not.

use reqpath_api::v1::Mood;
use reqpath_failure::Walker;
use reqpath_records::{Kind, SECOND_NS, Stuck, Trace};

use crate::blame::{cart, database, finding_in, incident, outline, verdict, web};
use crate::scene::{hop, play};
use crate::support::Cluster;

/// Of a route's ten requests a second, so many take 2.8 s and the rest 10 ms. One took 20 s. None has ended for the last
/// seconds, and so many are stuck.
async fn with_cache_misses(misses: i64, frozen_s: i64, count: u32) -> String {
    let report = |tick: i64| {
        let ms = if tick % 10 < misses { 2_800 } else { 10 };
        (tick < 10_000 - 10 * frozen_s).then(|| hop("web", "GET /report", if tick == 8_100 { 20_000 } else { ms }))
    };
    let traces = play(800..1000, |tick| report(tick).into_iter().chain(vec![hop("web", "GET /", 5); 3]));
    let oldest_age_ns = (frozen_s + 3) * SECOND_NS;
    let stuck = Stuck {
        kind: Kind::Server,
        method: "GET /report".into(),
        peer: None,
        count,
        oldest_age_ns,
        is_unproven: false,
    };
    outline(&finding_in(&traces, Cluster { stuck: vec![("web", stuck)], ..Cluster::default() }).await)
}

#[tokio::test]
async fn a_frozen_route_with_slow_cache_misses_is_named() {
    assert_eq!(with_cache_misses(1, 15, 130).await, "web hangs");
    assert_eq!(with_cache_misses(1, 0, 5).await, "Calm");
}

#[tokio::test]
async fn one_long_request_does_not_excuse_far_more_open_ones_than_a_slow_route_has() {
    assert_eq!(with_cache_misses(4, 15, 130).await, "web hangs");
    assert_eq!(with_cache_misses(4, 0, 12).await, "Calm");
}

/// So many look-ups in a hundred get a harmless 404. Later so many more get one, and their requests fail.
fn with_lost_files(harmless: i64, lost: i64) -> Vec<Trace> {
    play(400..1000, |tick| match tick * 37 % 100 {
        draw if draw < harmless => [web([cart(5).status(404)])],
        draw if draw < harmless + lost && tick >= 8_000 => [web([cart(5).status(404)]).status(500)],
        _ => [web([cart(5)])],
    })
}

/// Among the failures of the last 100 s.
fn share_that_surely_names_the_caller(traces: &[Trace]) -> f64 {
    let failures: Vec<_> = traces.iter().rev().take(1_000).filter_map(|trace| trace.first_failure).collect();
    failures.iter().filter(|it| it.span == 0 && it.confidence >= 0.9).count() as f64 / failures.len() as f64
}

#[test]
fn a_usual_rejection_that_has_become_more_common_is_the_callers_rival() {
    let shares = [(3, 4), (8, 28), (8, 92)].map(|(harmless, lost)| with_lost_files(harmless, lost));
    assert_eq!(shares.map(|traces| share_that_surely_names_the_caller(&traces)), [0.0; 3]);
}

#[test]
fn a_rejection_that_is_as_common_as_ever_leaves_the_caller_sure() {
    for rejected in [3, 8, 50] {
        let traces = play(400..1000, |tick| match tick * 37 % 100 < rejected {
            true => [web([cart(5).status(404)]).failing_if(tick >= 8_000)],
            false => [web([cart(5)])],
        });
        assert_eq!(share_that_surely_names_the_caller(&traces), 1.0, "{rejected}");
    }
}

#[test]
fn a_few_lost_files_among_many_harmless_rejections_do_not_name_the_caller() {
    assert!(share_that_surely_names_the_caller(&with_lost_files(20, 3)) < 0.1, "it surely names the caller");
}

/// With TLS on every hop, a release adds a field to an answer that is passed up.
async fn with_a_new_field() -> String {
    let traces = play(400..1000, |tick| {
        let bytes = if tick >= 8_000 { 526 } else { 346 };
        let page = hop("edge", "", 1).hidden(9_000).calling([hop("catalog", "", 2).hidden(8_800)]);
        let query = hop("database", "GET /rows", 2);
        let stock = hop("edge", "", 1).hidden(bytes + 30).calling([hop("stock", "", 1).hidden(bytes).calling([query])]);
        [page.clone(), page, stock]
    });
    outline(&finding_in(&traces, Cluster::default()).await)
}

#[tokio::test]
async fn sizes_alone_make_no_sure_failure() {
    let verdict = with_a_new_field().await;
    assert!(verdict.ends_with('?') || ["Calm", "Unknown"].contains(&verdict.as_str()), "{verdict}");
}

#[tokio::test]
async fn a_new_field_behind_tls_accuses_nobody() {
    let verdict = with_a_new_field().await;
    assert!(["Calm", "Unknown"].contains(&verdict.as_str()), "a healthy release is accused: {verdict}");
}

/// A quarter of a rare route's requests fail before their query, with an answer of a size of its own.
#[tokio::test]
async fn a_rare_routes_errors_behind_tls_get_no_all_clear() {
    let traces = play(400..1000, |tick| {
        let through_web = |bytes: u32, callee| {
            hop("edge", "", 1).hidden(bytes + 70).calling([hop("web", "", 1).hidden(bytes + 40).calling([callee])])
        };
        let query = || hop("database", "GET /rows", 2);
        let fails = tick >= 8_000 && tick % 48 == 0;
        let bytes = if fails { 70 } else { 346 };
        let stock = through_web(bytes, hop("stock", "", 1).hidden(bytes).calling((!fails).then(query)));
        let page = through_web(9_000, hop("catalog", "", 2).hidden(8_800).calling([query()]));
        [page.clone(), page].into_iter().chain((tick % 12 == 0).then_some(stock))
    });
    assert_ne!(outline(&finding_in(&traces, Cluster::default()).await), "Calm", "it has the all-clear");
}

/// Of every seven requests one takes 3 s. Among the first few seconds', none did.
#[tokio::test]
async fn a_short_history_does_not_make_a_route_with_cache_misses_slow() {
    for since in [938, 948, 958, 968] {
        let traces = play(since..1000, |tick| {
            let ms = if tick >= (since + 2) * 10 && tick < 9_970 { 3_000 } else { 10 };
            [ms, 10, 10, 10, 10, 10, 10].map(|ms| hop("web", "GET /report", ms))
        });
        assert_ne!(outline(&finding_in(&traces, Cluster::default()).await), "web slow", "it is surely slow");
    }
}

#[tokio::test]
async fn a_few_milliseconds_in_a_service_that_only_passes_requests_on_accuse_nobody() {
    let page = |method, own_ms| hop("web", method, own_ms).calling([cart(22)]);
    let evenly = |waits: bool, _| [page("GET /", if waits { 3 } else { 0 })];
    assert_eq!(verdict(evenly).await, "Calm");
    // Its one heavy page is a small part of that.
    let unevenly = |waits: bool, tick: i64| match tick % 10 {
        0 => vec![page("GET /all", if waits { 17 } else { 5 }); 3],
        _ => vec![page("GET /", if waits { 4 } else { 1 }); 3],
    };
    assert_eq!(verdict(unevenly).await, "Calm");
    let cache = |is_slow: bool, _| [web([hop("cache", "GET", if is_slow { 3 } else { 0 }), cart(22)])];
    assert_eq!(verdict(cache).await, "cache slow");
}

#[tokio::test]
async fn a_hiccup_that_fills_the_newest_sliver_of_a_step_accuses_nobody() {
    for (until_s, expected) in [(991, "Calm"), (997, "web slow")] {
        let page =
            |tick| vec![hop("web", "GET /", if tick >= 9_900 { 60 } else { 2 }).calling([cart(12), cart(12)]); 6];
        assert_eq!(outline(&finding_in(&play(950..until_s, page), Cluster::default()).await), expected);
    }
}

#[tokio::test]
async fn a_quick_fall_back_does_not_make_the_recovery_slow() {
    let traces = play(400..1000, |tick| match tick {
        5_000..6_500 => [hop("web", "GET /", 1).calling([cart(0).refused()])],
        _ => [hop("web", "GET /", 40).calling([cart(5)])],
    });
    assert_eq!(finding_in(&traces, Cluster::default()).await.place, None);
}

#[tokio::test]
async fn users_who_leave_as_often_as_ever_keep_the_all_clear() {
    let page = |leaves| if leaves { hop("web", "GET /", 20).status(0) } else { hop("web", "GET /", 60) };
    assert_eq!(verdict(|_, tick| [page(tick % 25 == 0)]).await, "Calm");
}

#[tokio::test]
async fn more_of_the_heavy_work_that_it_always_had_makes_a_culprit_unsure() {
    let scene = |heavy_ms, light_ms| {
        move |shifted: bool, tick: i64| {
            let [heavy, heavy_ms, light_ms] = if shifted { [10, heavy_ms, light_ms] } else { [1, 80, 2] };
            [hop("web", "POST /query", 2).calling([database(if tick % 20 < heavy { heavy_ms } else { light_ms })])]
        }
    };
    assert_eq!(verdict(scene(80, 2)).await, "database slow?");
    assert_eq!(verdict(scene(900, 2)).await, "database slow");
    assert_eq!(verdict(scene(80, 60)).await, "database slow");
}

#[tokio::test]
async fn a_service_whose_calls_went_unrecorded_is_not_sure_to_be_at_fault() {
    let (own, other) = ("calls_missing:cart", "calls_missing:web");
    for (gap, expected) in [(own, "cart errors?"), (other, "cart errors"), (own, "cart slow?"), (other, "cart slow")] {
        let mut traces = incident(|broken, _| match broken && expected.contains("slow") {
            true => [web([cart(500)])],
            false => [web([cart(5).failing_if(broken)]).failing_if(broken)],
        });
        let mut walker = Walker::default();
        for trace in &mut traces {
            trace.reasons.push(gap.into());
            trace.first_failure = walker.first_failure(&trace.spans, &[], &trace.reasons);
        }
        assert_eq!(outline(&finding_in(&traces, Cluster::default()).await), expected);
    }
}

#[tokio::test]
async fn a_wrong_port_in_a_callers_settings_names_the_caller() {
    let callee = |broken| if broken { cart(0).refused().on_port(81) } else { cart(5) };
    assert_eq!(verdict(|broken, _| [web([callee(broken)]).failing_if(broken)]).await, "web errors?");
}

/// An early failed call keeps the callee from being cleared.
#[tokio::test]
async fn calls_are_said_to_have_stopped_only_if_they_have() {
    for (failing, expected) in [(3, "fewer calls to cart"), (10, "calls to cart have stopped")] {
        let traces = incident(|broken, tick| {
            let fails = broken && tick % 10 < failing;
            [web((!fails).then(|| cart(5).failing_if(tick == 9_000))).failing_if(fails)]
        });
        let headline = finding_in(&traces, Cluster::default()).await.headline;
        assert!(headline.contains(expected), "{headline}");
    }
}

/// After a timeout the client connects again, so all its waits are then for a greeting.
#[tokio::test]
async fn a_frozen_cache_that_requests_do_without_is_named_for_their_wait() {
    let cache = |frozen| if frozen { hop("cache", "HELLO", 500).timed_out() } else { hop("cache", "GET", 1) };
    let traces = incident(|frozen, _| [web([cache(frozen)])]);
    let finding = finding_in(&traces, Cluster::default()).await;
    assert_eq!((finding.mood, &*finding.place.unwrap().service), (Mood::Slow, "cache"), "{}", finding.headline);
    assert!(!finding.detail.contains("no harm"), "{}", finding.detail);
}
