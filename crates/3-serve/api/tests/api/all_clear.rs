//! The all-clear must be earned: every entry is as usual, and nothing is missing from the period.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use reqpath_api::v1::{Mood, Overview, OverviewQuery};
use reqpath_api::{Health, Measure};
use reqpath_records::reports::{ClockReport, InstanceReport};
use reqpath_records::status::{AgentState, AgentStatus, Status};
use reqpath_records::{Breakdown, CaptureGap, Kind, Name, SECOND_NS, Stuck, Trace};
use reqpath_store::MemoryTraces;

use crate::scene::{Hop, hop, play};
use crate::support::{Cluster, NOW_NS, START_NS, Server, client};

/// Incidents begin at this tick, 60 s before the present.
const ONSET: i64 = 9_400;
const END: i64 = 10_000;

fn incident<Roots: IntoIterator<Item = Hop>>(roots: impl Fn(bool, i64) -> Roots) -> Vec<Trace> {
    play(800..1000, |tick| roots(tick >= ONSET, tick))
}

/// One that has lasted for 50 minutes, at two requests a second.
fn lasting(root: impl Fn(bool, i64) -> Hop) -> Vec<Trace> {
    play(-4000..1000, |tick| (tick % 5 == 0).then(|| root(tick >= -20_000, tick / 5)))
}

async fn overview(traces: &[Trace], health: impl Health) -> Overview {
    let server = Server::of(reqpath_api::router(Arc::new(MemoryTraces::new(traces)), Arc::new(health))).await;
    client(&[&server.url]).overview(&OverviewQuery::default()).await.unwrap()
}

/// The culprit, or else the mood and the headline.
async fn outline(traces: &[Trace], health: impl Health) -> String {
    let finding = overview(traces, health).await.finding;
    match finding.place {
        Some(place) => format!("{} {}", place.service, finding.fault.unwrap()),
        None if finding.mood == Mood::Calm => "Calm".into(),
        None => finding.headline,
    }
}

async fn verdict(traces: &[Trace]) -> String {
    outline(traces, Cluster::default()).await
}

/// The same with a question mark after a culprit that is not sure.
async fn graded(traces: &[Trace]) -> String {
    crate::blame::outline(&overview(traces, Cluster::default()).await.finding)
}

pub fn holding(method: &str, count: u32, age_s: i64) -> Cluster {
    let stuck = Stuck {
        kind: Kind::Server,
        method: method.into(),
        peer: None,
        count,
        oldest_age_ns: age_s * SECOND_NS,
        is_unproven: false,
    };
    Cluster { stuck: vec![("web", stuck)], ..Cluster::default() }
}

fn home() -> Hop {
    hop("web", "GET /", 5)
}

#[tokio::test]
async fn one_frozen_instance_of_six_is_named() {
    let traces = incident(|broken, _| vec![home(); if broken { 5 } else { 6 }]);
    assert_eq!(outline(&traces, holding("GET /", 580, 60)).await, "web hangs");
    assert_eq!(verdict(&traces).await, "Calm");
}

#[tokio::test]
async fn a_hanging_route_is_named_whatever_its_name_or_usual_time() {
    for (method, usual_ms) in [("POST /checkout", 650), ("GET /shipments/events", 10)] {
        let traces =
            incident(|broken: bool, _| (!broken).then(|| hop("web", method, usual_ms)).into_iter().chain([home()]));
        assert_eq!(outline(&traces, holding(method, 580, 60)).await, "web hangs");
    }
}

#[tokio::test]
async fn a_few_overdue_requests_withhold_the_all_clear_but_old_streams_do_not() {
    let traces = incident(|_, _| [home()]);
    assert_eq!(
        outline(&traces, holding("GET /", 9, 60)).await,
        "9 requests to web GET / have been open for unusually long"
    );
    assert_eq!(outline(&traces, holding("GET /", 9, 5_000)).await, "Calm");
}

#[tokio::test]
async fn a_slow_start_does_not_excuse_requests_that_are_open_for_far_longer() {
    let traces = incident(|_, tick| vec![hop("web", "GET /", if tick < 8_020 { 1_000 } else { 5 }); 4]);
    assert!(outline(&traces, holding("GET /", 9, 7)).await.ends_with("have been open for unusually long"));
}

#[tokio::test]
async fn requests_that_often_take_seconds_do_not_hang_while_only_the_quick_ones_have_ended() {
    let search = |tick: i64| {
        let ms = if tick % 10 == 0 { 6_000 } else { 20 };
        (tick % 5 == 0 && (ms == 20 || tick < 9_900)).then(|| hop("web", "POST /search", ms))
    };
    let traces = play(930..1000, |tick| search(tick).into_iter().chain([home()]));
    assert_ne!(outline(&traces, holding("POST /search", 5, 6)).await, "web hangs");
}

#[tokio::test]
async fn streams_are_not_stuck_because_a_few_of_their_method_end_at_once() {
    for status in [200, 401] {
        let traces = incident(|_, tick| {
            let quick = (tick % 20 == 0 && tick < 9_850).then(|| hop("web", "GET /events", 1).status(status));
            quick.into_iter().chain([home()])
        });
        assert_eq!(outline(&traces, holding("GET /events", 80, 60)).await, "Calm");
    }
}

#[tokio::test]
async fn an_entry_stays_one_though_a_monitored_service_calls_it() {
    let caller = |tick: i64, callee: Hop| (tick % 200 == 0).then(|| hop("site", "GET /", 1).calling([callee]));
    let throttled = incident(|broken, tick| {
        caller(tick, home()).into_iter().chain([home().status(if broken && tick % 5 < 3 { 429 } else { 200 })])
    });
    assert_eq!(verdict(&throttled).await, "web throttles");
    let dead = incident(|broken, tick| {
        let refusal = hop("web", "connect", 0).status(Breakdown::Refused.status());
        let scrape = (tick % 50 == 0 && !broken).then(|| hop("web", "GET /metrics", 1).called_by("scraper"));
        scrape.into_iter().chain([hop("site", "GET /", 5), if broken { refusal } else { home() }])
    });
    assert_eq!(verdict(&dead).await, "web refuses");
}

#[tokio::test]
async fn a_lasting_incident_does_not_become_usual() {
    let slow = lasting(|broken, _| home().calling([hop("database", "SELECT", if broken { 4_000 } else { 10 })]));
    assert_eq!(verdict(&slow).await, "database slow");
    let throttled = lasting(|broken, number| home().status(if broken && number % 10 != 0 { 429 } else { 200 }));
    assert_eq!(verdict(&throttled).await, "web throttles");
    let rare = lasting(|broken, number| match number % 110 {
        0 => hop("portal", "POST /refunds", 5).failing_if(broken),
        _ => home(),
    });
    assert_eq!(verdict(&rare).await, "100% of the requests to portal POST /refunds fail");
}

#[tokio::test]
async fn an_entry_that_is_slower_under_a_new_calls_name_gets_no_all_clear() {
    let traces = incident(|broken, tick| {
        let is_new = broken && tick % 4 == 0;
        [home().calling([if is_new { hop("orders", "GET /v2", 2_000) } else { hop("orders", "GET /v1", 20) }])]
    });
    assert_ne!(verdict(&traces).await, "Calm");
}

#[tokio::test]
async fn a_small_route_that_is_turned_down_or_traffic_that_has_gone_gets_no_all_clear() {
    let traces = incident(|broken, tick| {
        let item = (tick % 10 == 0).then(|| hop("web", "GET /item", 5).status(if broken { 404 } else { 200 }));
        item.into_iter().chain(vec![home(); 3])
    });
    assert!(verdict(&traces).await.ends_with("of the requests to web GET /item are turned down"));
    let traces = incident(|broken: bool, tick| (!broken || tick % 50 == 0).then(home));
    assert!(verdict(&traces).await.starts_with("Requests to web GET / have fallen to"));
}

#[tokio::test]
async fn a_route_that_is_always_slow_gets_no_all_clear_when_it_becomes_far_slower() {
    let reports = |report: fn(i64) -> Hop| {
        incident(move |broken, tick| {
            let report = (tick % 10 == 0 && tick < 9_750).then(|| report(if broken { 20_000 } else { 4_000 }));
            report.into_iter().chain([home()])
        })
    };
    let in_query = reports(|ms| hop("web", "POST /reports", 1).calling([hop("database", "SELECT", ms)]));
    let in_itself = reports(|ms| hop("web", "POST /reports", ms));
    assert_eq!(verdict(&in_query).await, "database slow");
    assert!(verdict(&in_itself).await.starts_with("Requests to web POST /reports take"));
    assert_eq!(verdict(&reports(|ms| hop("web", "GET /poll", ms))).await, "Calm");
    assert_eq!(verdict(&reports(|_| hop("web", "POST /reports", 4_000))).await, "Calm");
}

#[tokio::test]
async fn a_list_that_is_named_like_a_stream_gets_no_all_clear_when_it_slows_or_stops_answering() {
    let list = |later_ms: Option<i64>| {
        incident(move |broken, _| {
            let ms = if broken { later_ms } else { Some(200) };
            ms.map(|ms| hop("web", "GET /calendar/events", ms)).into_iter().chain([home()])
        })
    };
    assert!(verdict(&list(Some(6_000))).await.starts_with("Requests to web GET /calendar/events take"));
    assert!(verdict(&list(None)).await.starts_with("Requests to web GET /calendar/events have fallen"));
    assert_eq!(verdict(&list(Some(200))).await, "Calm");
}

#[tokio::test]
async fn a_few_very_slow_answers_get_no_all_clear_unless_they_are_usual_or_one_pause() {
    let pay = |is_slow: fn(i64) -> bool| {
        incident(move |_, tick| [hop("web", "POST /pay", if is_slow(tick) { 5_000 } else { 300 })])
    };
    let stalling = pay(|tick| tick >= ONSET && tick % 50 == 0);
    assert!(verdict(&stalling).await.contains("requests to web POST /pay took over 4.19 s"));
    assert_eq!(verdict(&pay(|tick| tick % 50 == 0)).await, "Calm");
    // With more history the steps are longer, and a minute is only two.
    let login = |tick| hop("web", "POST /login", if tick >= 9_400 && tick % 80 == 0 { 4_000 } else { 300 });
    assert_ne!(verdict(&play(0..1000, |tick| (tick % 10 == 0).then(|| login(tick)))).await, "Calm");
    assert_eq!(verdict(&pay(|tick| (9_500..9_506).contains(&tick))).await, "Calm");
}

#[tokio::test]
async fn a_renamed_route_that_answers_only_404_gets_no_all_clear_and_a_scanner_does() {
    let item =
        |broken: bool| if broken { hop("web", "GET /v2/item", 5).status(404) } else { hop("web", "GET /item", 5) };
    // It is rare, or the other traffic grows meanwhile.
    for (every, growth) in [(25, 0), (10, 1)] {
        let traces = incident(|broken, tick| {
            (tick % every == 0)
                .then(|| item(broken))
                .into_iter()
                .chain(vec![home(); if broken { 3 + growth } else { 3 }])
        });
        assert_eq!(verdict(&traces).await, "100% of the requests to web GET /v2/item are turned down");
    }
    let traces = lasting(|broken, number| if number % 4 == 0 { item(broken) } else { home() });
    assert_ne!(verdict(&traces).await, "Calm");
    let scanned = incident(|broken, _| broken.then(|| item(true)).into_iter().chain([item(false), home()]));
    assert_eq!(verdict(&scanned).await, "Calm");
}

#[tokio::test]
async fn a_renamed_route_a_burst_and_half_the_traffic_are_calm() {
    let renamed = incident(|broken, _| [hop("web", if broken { "GET /new" } else { "GET /" }, 5)]);
    let burst = incident(|_, tick| vec![home(); if (8_500..8_900).contains(&tick) { 20 } else { 1 }]);
    let halved = incident(|broken, _| vec![home(); if broken { 1 } else { 2 }]);
    for traces in [renamed, burst, halved] {
        assert_eq!(verdict(&traces).await, "Calm");
    }
}

#[tokio::test]
async fn answers_of_another_sort_get_no_all_clear() {
    let scene = |method, [before, after]: [u16; 2], every: i64, is_hidden: bool| {
        incident(move |broken, tick| {
            let page = hop("web", method, 5).status(if broken && tick % every == 0 { after } else { before });
            [page, home()].map(|it| if is_hidden { hop("edge", "", 1).hidden(300).calling([it]) } else { it })
        })
    };
    for is_hidden in [false, true] {
        let redirected = verdict(&scene("GET /cart", [200, 302], 5, is_hidden)).await;
        assert!(redirected.ends_with("to web GET /cart are redirected, which is new"), "{redirected}");
    }
    let form = verdict(&scene("POST /orders", [303, 200], 1, false)).await;
    assert!(form.ends_with("to web POST /orders are not redirected, which is new"), "{form}");
    for usual in [[302, 302], [302, 200], [200, 304]] {
        assert_eq!(verdict(&scene("GET /cart", usual, 1, false)).await, "Calm");
    }
    assert_ne!(verdict(&lasting(|broken, _| home().status(if broken { 302 } else { 200 }))).await, "Calm");
}

#[tokio::test]
async fn traffic_that_moves_to_an_unlike_route_gets_no_all_clear() {
    let moved = |method, ms, every: i64| {
        incident(move |broken, tick| {
            let has_moved = broken && tick % every == 0;
            [if has_moved { hop("web", method, ms) } else { hop("web", "GET /cart", 20) }, home(), home()]
        })
    };
    // To a page that is in use, does less, has another verb, or is named for trouble. Only that shows a part's move.
    for (method, ms, every) in
        [("GET /", 20, 1), ("GET /help", 1, 1), ("POST /help", 20, 1), ("GET /error", 20, 5), ("GET /login", 20, 2)]
    {
        assert_ne!(verdict(&moved(method, ms, every)).await, "Calm", "{method}");
    }
    assert_eq!(verdict(&moved("GET /v2/cart", 25, 1)).await, "Calm");
    let morning =
        incident(|broken, _| vec![hop("web", "GET /login", 5); if broken { 4 } else { 1 }].into_iter().chain([home()]));
    assert_eq!(verdict(&morning).await, "Calm");
}

#[tokio::test]
async fn a_route_that_lives_on_under_a_new_version_or_verb_is_calm() {
    let moved = async |from, to, ms| {
        verdict(&incident(move |broken, _| [if broken { hop("web", to, ms) } else { hop("web", from, 20) }, home()]))
            .await
    };
    for (from, to) in [
        ("GET /search", "GET /api/v2/search"),
        ("GET /search", "POST /search"),
        ("POST /orders/{id}", "PATCH /orders/{id}"),
        ("/shop.v1.Stock/Reserve", "/shop.v2beta1.Stock/Reserve"),
    ] {
        assert_eq!(moved(from, to, 3).await, "Calm", "{to}");
    }
    // A form that is no longer sent, and users who are sent back to a list.
    for (from, to) in [("POST /orders", "GET /orders"), ("GET /orders/{id}", "GET /orders")] {
        assert_ne!(moved(from, to, 3).await, "Calm", "{to}");
    }
    // A page that does none of the work, and a version that is far slower.
    for ms in [1, 100] {
        assert_ne!(moved("GET /api/search", "GET /search", ms).await, "Calm", "{ms} ms");
    }
    // The other verb was in use, so this is no new name.
    let retried = incident(|broken, _| {
        [hop("web", if broken { "POST /cart" } else { "PUT /cart" }, 5), hop("web", "POST /cart", 5)]
    });
    assert_ne!(verdict(&retried).await, "Calm");
}

#[tokio::test]
async fn a_route_that_is_merged_into_a_busier_one_is_calm_only_if_its_calls_go_on() {
    let merged = async |old: Option<Hop>, kept: Option<Hop>| {
        let page =
            |method, call: &Option<Hop>| hop("edge", method, 1).calling([hop("web", method, 20).calling(call.clone())]);
        let (old, kept) = (page("GET /search", &old), page("GET /products", &kept));
        verdict(&incident(|broken, _| [if broken { &kept } else { &old }, &kept, &kept].map(Hop::clone))).await
    };
    let [items, ranks, query] = [("catalog", "GET /items"), ("index", "GET /ranks"), ("database", "SELECT")]
        .map(|(to, method)| Some(hop(to, method, 2)));
    assert_eq!(merged(items.clone(), items.clone()).await, "Calm");
    // Other work, or nothing that shows it to be the same.
    for (old, kept) in [(&ranks, &items), (&None, &items), (&items, &None), (&query, &query), (&None, &None)] {
        assert!(merged(old.clone(), kept.clone()).await.contains("GET /search have fallen"));
    }
}

/// With ten minutes of history, a step is 40 s long.
#[tokio::test]
async fn stalls_that_recur_within_one_step_get_no_all_clear() {
    let orders = async |stall_ms: fn(i64) -> i64| {
        let order = |tick| hop("web", "GET /orders", 40 + stall_ms(tick));
        verdict(&play(0..1000, |tick| (tick % 4 == 0).then(|| order(tick)))).await
    };
    fn left_ms(tick: i64, every: i64) -> i64 {
        100 * (10 - tick % every).max(0)
    }
    let paused = orders(|tick| if tick >= 9_640 { left_ms(tick, 80) } else { 0 }).await;
    assert_eq!(paused, "web slow");
    assert_ne!(orders(|tick| if (9_400..9_800).contains(&tick) && tick % 80 == 0 { 1_200 } else { 0 }).await, "Calm");
    // They are usual, or one pause, short or long.
    assert_eq!(orders(|tick| left_ms(tick, 80)).await, "Calm");
    assert_eq!(orders(|tick| if tick >= 9_800 { left_ms(tick - 9_800, 1_000) } else { 0 }).await, "Calm");
    assert_eq!(orders(|tick| if (9_800..9_830).contains(&tick) { 100 * (9_830 - tick) } else { 0 }).await, "Calm");
}

async fn stalling_at(ticks: &[i64]) -> String {
    verdict(&play(0..1000, |tick| [hop("web", "GET /orders", if ticks.contains(&tick) { 1_200 } else { 200 })])).await
}

#[tokio::test]
async fn three_separate_stalls_get_no_all_clear_unless_there_were_such_before() {
    assert_ne!(stalling_at(&[9_600, 9_750, 9_900]).await, "Calm");
    assert_ne!(stalling_at(&[9_810, 9_811, 9_890, 9_891, 9_970, 9_971]).await, "Calm");
    assert_eq!(stalling_at(&[2_000, 6_000, 9_600, 9_750, 9_900]).await, "Calm");
    // One pause across the edge of two steps.
    assert_eq!(stalling_at(&[9_798, 9_799, 9_800, 9_801]).await, "Calm");
}

#[tokio::test]
async fn two_separate_stalls_get_no_all_clear() {
    assert!(stalling_at(&[9_750, 9_900]).await != "Calm", "two stalls pass for chance");
    assert_ne!(stalling_at(&[9_810, 9_840, 9_870, 9_900]).await, "Calm");
}

#[tokio::test]
async fn a_routes_new_version_is_held_to_the_stalls_of_the_old() {
    let released = async |to, moved_every: i64, stalled_before: bool| {
        let search = |broken, tick: i64| {
            let is_new = broken && tick % moved_every == 0;
            let stalls = (is_new || stalled_before) && tick % 60 == 0;
            hop("web", if is_new { to } else { "GET /v1/search" }, if stalls { 1_500 } else { 100 })
        };
        verdict(&play(0..1000, |tick| [search(tick >= 9_600, tick), home()])).await
    };
    for (to, moved_every) in [("GET /v2/search", 1), ("GET /v2/search", 2), ("GET /find", 1)] {
        let headline = released(to, moved_every, false).await;
        assert!(headline.contains(&format!("{to} took over")), "{to} {moved_every}: {headline}");
        assert_eq!(released(to, moved_every, true).await, "Calm", "{to}");
    }
    // A new feature takes nobody from another route.
    let export = |tick| hop("web", "GET /export", if tick % 60 == 0 { 1_500 } else { 100 });
    let added =
        play(0..1000, |tick| (tick >= 9_600).then(|| export(tick)).into_iter().chain([hop("web", "GET /", 100)]));
    assert_eq!(verdict(&added).await, "Calm");
}

#[tokio::test]
async fn answers_that_an_unreadable_entry_begins_to_compress_are_calm() {
    let scene = async |new_bytes: fn(i64) -> i64, is_passed_on: bool| {
        let edge =
            |bytes: i64, is_passed_on: bool| hop("edge", "", 1).hidden(bytes as u32).calling(is_passed_on.then(home));
        let page = |broken, tick| if broken { edge(new_bytes(tick), is_passed_on) } else { edge(2_000, true) };
        verdict(&play(400..1000, |tick| [page(tick >= 9_000, tick), edge(9_000, true)])).await
    };
    assert_eq!(scene(|tick| 600 + tick % 90, true).await, "Calm");
    // Its own error page has one size, or takes the place of its call.
    assert_ne!(scene(|_| 600, true).await, "Calm");
    assert_ne!(scene(|tick| 600 + tick % 90, false).await, "Calm");
}

#[tokio::test]
async fn new_sizes_that_are_passed_up_through_tls_get_no_all_clear() {
    // The sizes of a third of the answers of payments and orders, and whether those orders are still stored.
    let scene = async |later_bytes: [u32; 2], is_stored: bool| {
        let traces = play(400..1000, |tick| {
            let is_changed = tick >= 9_400 && tick % 3 == 0;
            let [paid, ordered] = if is_changed { later_bytes } else { [179, 153] };
            let payment = hop("payments", "", 5).hidden(paid).calling([hop("bank", "POST /charges", 5)]);
            let insert = (is_stored || !is_changed).then(|| hop("database", "INSERT", 1));
            let order = hop("orders", "", 2).hidden(ordered).calling([payment].into_iter().chain(insert));
            [hop("edge", "", 1).hidden(284).calling([order])]
        });
        verdict(&traces).await
    };
    for (later_bytes, is_stored) in [([198, 172], true), ([198, 153], false)] {
        assert!(scene(later_bytes, is_stored).await.ends_with("to payments TLS get answers of a new size"));
    }
    // Nothing follows from it, or a number in the answers has gained a digit.
    for later_bytes in [[179, 153], [198, 153], [185, 161]] {
        assert_eq!(scene(later_bytes, true).await, "Calm", "{later_bytes:?}");
    }
    let warming = play(400..1000, |tick| {
        let is_hit = tick >= 9_400;
        let get = hop("cache", "", 1).hidden(if is_hit { 400 } else { 27 });
        let calls = [get].into_iter().chain((!is_hit).then(|| hop("database", "SELECT", 1))).chain([home()]);
        [hop("edge", "", 1).hidden(284).calling(calls)]
    });
    assert_eq!(verdict(&warming).await, "Calm");
}

/// Such records are also those of orders that need no storing.
#[tokio::test]
async fn hidden_errors_of_a_usual_size_get_no_all_clear() {
    let traces = incident(|broken, tick| {
        let insert = (!broken || tick % 3 != 0).then(|| hop("database", "INSERT", 1));
        let calls = [hop("stock", "GET /items", 1)].into_iter().chain(insert);
        [hop("edge", "", 1).hidden(284).calling([hop("orders", "", 2).hidden(153).calling(calls)])]
    });
    assert!(verdict(&traces).await != "Calm", "hidden errors of a usual size go unseen");
}

#[tokio::test]
async fn an_entry_that_cannot_be_read_gets_no_all_clear_when_it_answers_a_route_itself() {
    let edge = |bytes| hop("edge", "", 1).hidden(bytes);
    let scene = |bytes, is_passed_on: bool| {
        play(400..1000, move |tick| {
            let pay = hop("web", "POST /pay", 5);
            let pay = if tick >= 9_500 { edge(bytes) } else { edge(300).calling(is_passed_on.then_some(pay)) };
            [pay, edge(300).calling([home()]), edge(300).calling([home()])]
        })
    };
    assert!(verdict(&scene(300, true)).await.starts_with("Requests to web POST /pay have fallen"));
    assert_ne!(verdict(&scene(90, false)).await, "Calm");
    assert_eq!(verdict(&scene(300, false)).await, "Calm");
    let turned_to_tls =
        incident(|broken, _| [if broken { edge(300) } else { hop("edge", "GET /", 1) }.calling([home()])]);
    assert_eq!(verdict(&turned_to_tls).await, "Calm");
}

#[tokio::test]
async fn users_whose_handshakes_fail_get_no_all_clear_and_a_scanner_does() {
    let scene = async |is_failing: fn(bool) -> bool, later_requests| {
        let traces = incident(|broken, tick| {
            let mark = (is_failing(broken) && tick % 10 == 0).then(|| home().failed_handshake());
            mark.into_iter().chain(vec![home(); if broken { later_requests } else { 3 }])
        });
        verdict(&traces).await
    };
    assert!(scene(|broken| broken, 2).await.starts_with("Connections to web fail before"));
    assert_eq!(scene(|broken| broken, 3).await, "Calm");
    assert_eq!(scene(|_| true, 2).await, "Calm");
}

async fn handshakes_and_dip(marked: Range<i64>, port: fn(i64) -> u16, dip: Range<i64>) -> String {
    let traces = incident(|_, tick| {
        let mark = (marked.contains(&tick) && tick % 20 == 0).then(|| home().failed_handshake().on_port(port(tick)));
        mark.into_iter().chain(vec![home(); if dip.contains(&tick) { 2 } else { 3 }])
    });
    verdict(&traces).await
}

#[tokio::test]
async fn failed_handshakes_explain_a_dip_only_if_they_share_its_port_and_time() {
    let scene = handshakes_and_dip;
    assert!(scene(ONSET..END, |_| 80, ONSET..END).await.starts_with("Connections to web fail before"));
    assert!(scene(9_000..9_400, |_| 80, 9_000..9_400).await.starts_with("Connections to web fail before"));
    assert_eq!(scene(ONSET..END, |tick| tick as u16, ONSET..END).await, "Calm");
    // Users on old connections are lost only later.
    assert!(scene(8_800..END, |_| 80, ONSET..END).await.starts_with("Connections to web fail before"));
    // They begin after the dip, or end long before it does.
    for marked in [9_700..END, ONSET..9_600] {
        assert_eq!(scene(marked.clone(), |_| 80, ONSET..END).await, "Calm", "{marked:?}");
    }
}

/// Users who drain away behind an expired certificate leave the same records.
#[tokio::test]
async fn a_scanner_that_began_before_a_dip_accuses_nobody_and_is_allowed_for() {
    let verdict = handshakes_and_dip(8_800..END, |_| 80, ONSET..END).await;
    assert!(verdict.ends_with("those connections may be a scanner's or a health check's"), "{verdict}");
}

#[tokio::test]
async fn refusals_explain_a_dip_only_on_a_port_that_is_served() {
    let scene = async |port: fn(i64) -> u16| {
        let refusal = |tick| hop("web", "connect", 0).status(Breakdown::Refused.status()).on_port(port(tick));
        let traces = incident(|broken, tick| {
            (broken && tick % 10 == 0)
                .then(|| refusal(tick))
                .into_iter()
                .chain(vec![home(); if broken { 2 } else { 3 }])
        });
        verdict(&traces).await
    };
    assert_eq!(scene(|_| 80).await, "web refuses");
    assert_eq!(scene(|tick| tick as u16).await, "Calm");
}

#[tokio::test]
async fn a_past_period_is_not_judged_by_what_came_after_it() {
    let traces =
        play(-2000..1000, |tick| (tick % 5 == 0).then(|| hop("web", "GET /", if tick >= 8_000 { 2_000 } else { 20 })));
    let server =
        Server::of(reqpath_api::router(Arc::new(MemoryTraces::new(&traces)), Arc::new(Cluster::default()))).await;
    for (since_s, until_s, mood) in [(500, 800, Mood::Calm), (-110, 790, Mood::Calm), (540, 840, Mood::Slow)] {
        let [since, until] = [since_s, until_s].map(|s| (START_NS / SECOND_NS + s).to_string().parse().ok());
        let query = OverviewQuery { since, until, ..OverviewQuery::default() };
        assert_eq!(client(&[&server.url]).overview(&query).await.unwrap().finding.mood, mood, "{until_s}");
    }
}

#[tokio::test]
async fn a_jobs_heavy_queries_hide_no_slowdown_of_the_users_own() {
    let scene = async |later_ms| {
        let traces = play(400..1000, |tick| {
            let query = hop("database", "SELECT", if tick >= 9_700 { later_ms } else { 2 });
            let heavy = (tick >= 9_700 && tick % 4 == 0).then(|| hop("database", "SELECT", 1_500));
            let job = heavy.map(|heavy| hop("job", "GET /healthz", 0).calling([heavy]));
            job.into_iter().chain(vec![hop("web", "GET /", 20).calling([query]); 2])
        });
        verdict(&traces).await
    };
    assert_eq!(scene(24).await, "database slow");
    assert_eq!(scene(2).await, "Calm");
}

fn a_new_job_calls_a_busy_inner_service() -> Vec<Trace> {
    let catalog = |method, ms| hop("catalog", method, 3).calling([hop("database", "SELECT", ms)]);
    let page = hop("web", "GET /", 3).calling([catalog("GET /products", 3)]);
    let mut traces = incident(|broken, tick| {
        let export = (broken && tick % 10 == 0).then(|| hop("job", "", 0).calling([catalog("GET /export", 1_500)]));
        export.into_iter().chain(vec![page.clone(); 4])
    });
    // The job serves nothing, so its call is the root.
    for trace in traces.iter_mut().filter(|trace| trace.root().span.method.as_str().is_empty()) {
        trace.spans.remove(0);
        trace.spans.iter_mut().for_each(|placed| placed.parent = placed.parent.and_then(|it| it.checked_sub(1)));
    }
    traces
}

fn querying(method: &'static str, query_ms: i64) -> Hop {
    hop("web", method, 3).calling([hop("database", "SELECT", query_ms)])
}

fn a_new_entry_begins(heavy: Hop, replaces: bool) -> Vec<Trace> {
    incident(|broken, tick| {
        let is_heavy = broken && tick % 5 == 0;
        let usual = (!(is_heavy && replaces)).then(|| querying("GET /products", 3));
        usual.into_iter().chain(is_heavy.then(|| heavy.clone()))
    })
}

/// A new route that is called from outside, and by a job.
fn harmless_exports() -> [Vec<Trace>; 2] {
    let export = querying("GET /export", 1_500);
    [export.clone(), hop("job", "GET /run", 1).calling([export])].map(|heavy| a_new_entry_begins(heavy, false))
}

async fn assert_told_of_a_new_route(traces: &[Trace]) {
    let verdict = verdict(traces).await;
    assert!(verdict.ends_with("are new and take much time, though the others are as quick as ever"), "{verdict}");
}

#[tokio::test]
async fn a_new_jobs_few_calls_to_a_busy_inner_service_name_nobody() {
    assert_told_of_a_new_route(&a_new_job_calls_a_busy_inner_service()).await;
}

#[tokio::test]
async fn a_new_entrys_heavy_queries_name_nobody_unless_it_takes_anothers_users() {
    for traces in harmless_exports() {
        assert_told_of_a_new_route(&traces).await;
    }
    let crowded = incident(|broken, tick| {
        let export = (broken && tick % 5 == 0).then(|| querying("GET /export", 1_500));
        export.into_iter().chain([querying("GET /products", if broken { 20 } else { 3 })])
    });
    assert_eq!(graded(&crowded).await, "database slow");
    for method in ["GET /v2/products", "GET /items"] {
        assert_eq!(graded(&a_new_entry_begins(querying(method, 1_500), true)).await, "database slow", "{method}");
    }
}

/// Traffic grows by as much as moves, so the old route misses nobody.
#[tokio::test]
async fn a_tenth_of_users_who_move_to_a_slow_route_in_growing_traffic_get_no_all_clear() {
    let traces = incident(|broken, tick| {
        let users = if broken && tick % 3 == 0 { 4 } else { 3 };
        let has_moved = move |user| broken && (tick + user) % 10 == 0;
        (0..users)
            .map(move |it| if has_moved(it) { querying("GET /items", 1_500) } else { querying("GET /products", 3) })
    });
    assert_told_of_a_new_route(&traces).await;
}

/// A sound cluster with a changed status. If that has no agents, its linkers do not answer either.
struct Amended(fn(&mut Status));

#[async_trait]
impl Health for Amended {
    async fn status(&self) -> Result<Status, String> {
        let mut status = Cluster::default().status().await?;
        self.0(&mut status);
        Ok(status)
    }

    async fn instances(&self) -> Result<Vec<InstanceReport>, String> {
        if self.status().await?.agents.is_empty() { Err("no seat".into()) } else { Ok(Vec::new()) }
    }

    async fn plans(&self, _: Name) -> Result<Vec<InstanceReport>, String> {
        Ok(Vec::new())
    }

    async fn clocks(&self) -> Result<Vec<ClockReport>, String> {
        Ok(Vec::new())
    }

    fn measures(&self) -> Vec<Measure> {
        Vec::new()
    }
}

fn gap(status: &mut Status, ago_s: i64) {
    let from_ns = NOW_NS - ago_s * SECOND_NS;
    status.agents[0].gaps.push(CaptureGap { from_ns, until_ns: from_ns + 20 * SECOND_NS });
}

/// A quarter of each second, as in an overload that comes and goes.
fn flickers(ago_s: std::ops::Range<i64>) -> Vec<CaptureGap> {
    let starts_ns = ago_s.rev().map(|ago_s| NOW_NS - ago_s * SECOND_NS);
    starts_ns.map(|from_ns| CaptureGap { from_ns, until_ns: from_ns + SECOND_NS / 4 }).collect()
}

fn absent(status: &mut Status, state: AgentState, for_s: u64) {
    (status.agents[0].state, status.agents[0].lag_ms) = (state, for_s * 1000);
}

#[tokio::test]
async fn time_that_was_not_seen_gets_no_all_clear() {
    let traces = incident(|_, _| [home()]);
    let blind = [
        (Amended(|it| gap(it, 100)), "nothing was captured on web-host for 20"),
        (Amended(|it| absent(it, AgentState::Stopped, 60)), "nothing was captured on web-host"),
        (Amended(|it| absent(it, AgentState::Silent, 60)), "silent"),
        (Amended(|it| absent(it, AgentState::Late, 60)), "late"),
        (Amended(|it| it.agents[0].gaps = flickers(60..100)), "nothing was captured on web-host for 10"),
        (Amended(|it| it.agents[0].losses = flickers(60..100)), "spans of web-host were lost within 10"),
        (Amended(|it| it.lag_ms = 80_000), "linking is 80 s behind"),
        (Amended(|it| it.backlog_ms = 12_000), "linking is 12 s behind"),
    ];
    for (health, why) in blind {
        let Overview { finding, coverage, .. } = overview(&traces, health).await;
        assert!(finding.mood == Mood::Unknown && finding.headline.contains(why), "{finding:?}");
        assert!(coverage.partial_because[0].contains(why), "{coverage:?}");
    }
    assert!(outline(&traces, Amended(|it| it.agents.clear())).await.ends_with("open requests are out of reach"));
    let unknown = Cluster { out_of_reach: true, ..Cluster::default() };
    assert_ne!(outline(&traces, unknown).await, "Calm");
}

#[tokio::test]
async fn a_backlog_that_waits_for_a_late_agent_is_put_down_to_it_as_far_back_as_it_reaches() {
    fn waiting(status: &mut Status, late_s: u64, backlog_s: u64) {
        absent(status, AgentState::Late, late_s);
        status.backlog_ms = backlog_s * 1000;
    }
    let traces = incident(|_, _| [home()]);
    let health = Arc::new(Amended(|it| waiting(it, 5, 14)));
    let server = Server::of(reqpath_api::router(Arc::new(MemoryTraces::new(&traces[..])), health)).await;
    for (until_s, causes) in [(22, &["1 agent is late by 5 s"][..]), (28, &[])] {
        let found = server.json(&format!("/api/v1/traces?since=60s&until={until_s}s"), 200).await;
        assert_eq!(found["coverage"]["partial_because"], serde_json::json!(causes));
    }
    assert_eq!(outline(&traces, Amended(|it| waiting(it, 5, 14))).await, "Calm");
    assert!(outline(&traces, Amended(|it| waiting(it, 9, 18))).await.contains("an agent is late"));
    assert!(outline(&traces, Amended(|it| waiting(it, 3, 14))).await.contains("linking is 14 s behind"));
}

#[tokio::test]
async fn held_calls_make_only_their_own_time_partial_and_keep_the_all_clear() {
    let held = || {
        Amended(|it| {
            let [from_ns, until_ns] = [41, 40].map(|ago_s| NOW_NS - ago_s * SECOND_NS);
            it.agents[0].held_calls.push(CaptureGap { from_ns, until_ns });
        })
    };
    let traces = incident(|_, _| [home()]);
    let server = Server::of(reqpath_api::router(Arc::new(MemoryTraces::new(&traces[..])), Arc::new(held()))).await;
    for (period, is_touched) in [("since=60s&until=50s", false), ("since=45s&until=35s", true), ("since=30s", false)] {
        let found = server.json(&format!("/api/v1/traces?{period}"), 200).await;
        let cause = found["coverage"]["partial_because"][0].as_str();
        assert_eq!(cause.map(|cause| cause.starts_with("calls of web-host wait")), is_touched.then_some(true));
    }
    assert_eq!(outline(&traces, held()).await, "Calm");
}

#[tokio::test]
async fn a_gap_reaches_back_to_the_oldest_request_that_was_open_and_no_further() {
    fn open_for_a_minute(status: &mut Status) -> &mut Status {
        let [from_ns, until_ns] = [90, 30].map(|ago_s| NOW_NS - ago_s * SECOND_NS);
        status.agents[0].long_requests.push(CaptureGap { from_ns, until_ns });
        status
    }
    let traces = Arc::new(MemoryTraces::new(incident(|_, _| [home()])));
    for (health, is_blind) in [
        (Amended(|it| absent(open_for_a_minute(it), AgentState::Silent, 30)), true),
        (Amended(|it| absent(open_for_a_minute(it), AgentState::Late, 30)), true),
        (Amended(|it| open_for_a_minute(it).lag_ms = 30_000), true),
        (Amended(|it| open_for_a_minute(it).agents[0].losses = flickers(30..31)), false),
    ] {
        let server = Server::of(reqpath_api::router(traces.clone(), Arc::new(health))).await;
        for (period, is_touched) in [("since=85s&until=70s", true), ("since=110s&until=95s", false)] {
            let found = server.json(&format!("/api/v1/traces?{period}"), 200).await;
            assert_eq!(found["coverage"]["partial_because"][0].is_string(), is_touched, "{period}");
            let mood = &server.json(&format!("/api/v1/overview?{period}"), 200).await["finding"]["mood"];
            assert!(!(is_touched && is_blind && mood == "calm"), "{period}");
        }
    }
}

#[tokio::test]
async fn a_pause_between_two_runs_is_a_sure_loss_only_if_the_ledger_counts_one() {
    let traces = incident(|_, _| [home()]);
    let paused = Amended(|it| it.agents[0].losses = flickers(60..100));
    let dropping = Amended(|it| (it.agents[0].losses, it.agents[0].ledger.dropped) = (flickers(60..100), 1));
    for (health, why) in [(paused, "no agent ran, or spans of web-host"), (dropping, "spans of web-host were lost")] {
        let coverage = overview(&traces, health).await.coverage;
        assert!(coverage.partial_because[0].starts_with(why), "{coverage:?}");
    }
}

#[tokio::test]
async fn a_gap_in_capture_hides_no_loss() {
    fn losing(status: &mut Status) -> &mut AgentStatus {
        let agent = &mut status.agents[0];
        (agent.gaps, agent.losses, agent.ledger.dropped) = (flickers(80..81), flickers(30..70), 200);
        agent
    }
    let (gap, loss) = ("nothing was captured on web-host", "spans of web-host were lost within 10");
    let cut_off = Amended(|it| {
        let [from_ns, until_ns] = [90, 60].map(|ago_s| NOW_NS - ago_s * SECOND_NS);
        losing(it).long_requests.push(CaptureGap { from_ns, until_ns });
    });
    for (health, period, expected) in [
        (Amended(|it| _ = losing(it)), "since=100s", &[gap, loss][..]),
        (Amended(|it| _ = losing(it)), "since=100s&until=75s", &[gap]),
        (Amended(|it| _ = losing(it)), "since=75s", &[loss]),
        (Amended(|it| losing(it).losses = flickers(80..81)), "since=100s", &[gap]),
        (cut_off, "since=100s&until=75s", &[gap, "requests of web-host that were still open"]),
    ] {
        let server = Server::of(reqpath_api::router(Arc::new(MemoryTraces::new([])), Arc::new(health))).await;
        let found = server.json(&format!("/api/v1/traces?{period}"), 200).await;
        let causes = found["coverage"]["partial_because"].as_array().unwrap();
        let are_told = causes.iter().zip(expected).all(|(cause, start)| cause.as_str().unwrap().starts_with(start));
        assert!(are_told && causes.len() == expected.len(), "{period}: {causes:?}");
    }
}

#[tokio::test]
async fn requests_that_an_agents_restarts_cut_off_do_not_hang() {
    // A tenth take 25 s, and the agent stops at these seconds. The requests that begin in `hung` never end.
    let scene = |stops_s: &[i64], hung: std::ops::Range<i64>| {
        let usual_ms = if hung.is_empty() { 2_800 } else { 200 };
        let report = |tick: i64| hop("web", "POST /reports", if tick % 50 == 0 { 25_000 } else { usual_ms });
        let mut traces = play(800..1000, |tick| (tick % 5 == 0).then(|| report(tick)));
        for placed in traces.iter_mut().flat_map(|trace| &mut trace.spans) {
            let open_ns = placed.start_ns - START_NS..placed.span.last_ns() - START_NS;
            if stops_s.iter().any(|s| open_ns.contains(&(s * SECOND_NS))) || hung.contains(&(open_ns.start / SECOND_NS))
            {
                (placed.end_ns, placed.span.end_ns, placed.span.error, placed.span.status) = (None, None, None, 0);
            }
        }
        traces
    };
    fn restarted(status: &mut Status, stops_s: &[i64]) {
        let stops_ns = stops_s.iter().map(|s| START_NS + s * SECOND_NS);
        status.agents[0].gaps =
            stops_ns.map(|from_ns| CaptureGap { from_ns, until_ns: from_ns + SECOND_NS / 4 }).collect();
    }
    const OFTEN: [i64; 5] = [860, 890, 920, 950, 980];
    assert_eq!(outline(&scene(&[950], 0..0), Amended(|it| restarted(it, &[950]))).await, "Calm");
    assert_eq!(outline(&scene(&OFTEN, 0..0), Amended(|it| restarted(it, &OFTEN))).await, "Calm");
    assert_eq!(outline(&scene(&[950], 920..950), Amended(|it| restarted(it, &[950]))).await, "web hangs");
}

#[tokio::test]
async fn old_gaps_retired_hosts_and_slight_lateness_are_calm() {
    let traces = incident(|_, _| [home()]);
    for health in [
        Amended(|it| gap(it, 400)),
        Amended(|it| it.agents[0].losses = [flickers(400..500), flickers(60..61)].concat()),
        Amended(|it| absent(it, AgentState::Stopped, 3_600)),
        Amended(|it| absent(it, AgentState::Silent, 3_600)),
        Amended(|it| absent(it, AgentState::Late, 5)),
    ] {
        assert_eq!(outline(&traces, health).await, "Calm");
    }
}

#[tokio::test]
async fn an_agent_that_has_just_stopped_makes_answers_partial_as_a_late_one_does() {
    let traces = incident(|_, _| [home()]);
    for (health, is_partial) in [
        (Amended(|it| absent(it, AgentState::Stopped, 1)), false),
        (Amended(|it| absent(it, AgentState::Stopped, 5)), true),
        (Amended(|it| absent(it, AgentState::Stopped, 14)), true),
    ] {
        let routes = reqpath_api::router(Arc::new(MemoryTraces::new([])), Arc::new(health));
        let found = Server::of(routes)
            .await
            .json(&format!("/api/v1/traces?since={}&until={NOW_NS}", NOW_NS - SECOND_NS), 200)
            .await;
        assert_eq!(found["coverage"]["partial_because"].to_string().contains("nothing was captured"), is_partial);
    }
    assert_eq!(outline(&traces, Amended(|it| absent(it, AgentState::Stopped, 5))).await, "Calm");
}

#[tokio::test]
async fn a_late_agent_that_stops_makes_answers_partial_until_its_last_batches_are_in_traces() {
    fn stop(status: &mut Status, heard_ago_s: i64) {
        absent(status, AgentState::Stopped, 30 + heard_ago_s as u64);
        status.agents[0].heard_ns = NOW_NS - heard_ago_s * SECOND_NS;
    }
    for (health, ago_s, is_partial) in [(Amended(|it| stop(it, 0)), 36, true), (Amended(|it| stop(it, 11)), 47, false)]
    {
        let routes = reqpath_api::router(Arc::new(MemoryTraces::new([])), Arc::new(health));
        let [since, until] = [ago_s, ago_s - 1].map(|ago_s| NOW_NS - ago_s * SECOND_NS);
        let found = Server::of(routes).await.json(&format!("/api/v1/traces?since={since}&until={until}"), 200).await;
        assert_eq!(found["coverage"]["partial_because"].to_string().contains("1 agent is late"), is_partial);
    }
}

#[tokio::test]
async fn no_id_is_denied_while_a_request_hangs() {
    fn open(status: &mut Status, ago_s: [i64; 2]) {
        let [from_ns, until_ns] = ago_s.map(|ago_s| NOW_NS - ago_s * SECOND_NS);
        status.agents[0].long_requests.push(CaptureGap { from_ns, until_ns });
    }
    for (health, cause) in
        [(Amended(|it| open(it, [24, 0])), "out_of_reach"), (Amended(|it| open(it, [60, 30])), "never_seen")]
    {
        let routes = reqpath_api::router(Arc::new(MemoryTraces::new([])), Arc::new(health));
        let keys = reqpath_api::HashKeys::new([reqpath_records::HashKey::derive(b"a key")]);
        let found = Server::of(keys.give_to(routes)).await.json("/api/v1/traces?id=order-1", 200).await;
        assert_eq!(found["absence"]["cause"], cause);
    }
}

#[tokio::test]
async fn clocks_that_no_agent_has_told_of_are_unknown_and_not_none() {
    let stopped = Arc::new(Amended(|it| absent(it, AgentState::Stopped, 60)));
    let server = Server::of(reqpath_api::router(Arc::new(MemoryTraces::new([])), stopped)).await;
    assert!(server.json("/api/v1/clocks", 503).await["error"].as_str().unwrap().contains("unknown"));
}
