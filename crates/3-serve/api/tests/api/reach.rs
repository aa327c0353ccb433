//! Harm belongs to what the harmed requests reach, and work that no request reaches can be harmed too.

use std::collections::BTreeSet;

use reqpath_records::{Breakdown, Kind, Labels, SECOND_NS, Stuck, Trace};

use crate::blame::{ONSET, cart, database, finding_in, incident, outline, verdict, web};
use crate::scene::{Hop, address_of, hop, play};
use crate::support::{Cluster, START_NS, Server, lot};

/// Each culprit with its failed requests.
async fn rows(traces: &[Trace]) -> Vec<(String, f64)> {
    let overview = Server::with(traces, Cluster::default()).await.json("/api/v1/overview", 200).await;
    let rows = overview["failures"].as_array().unwrap().iter();
    rows.map(|it| (it["place"]["service"].as_str().unwrap().into(), it["requests"].as_f64().unwrap().round())).collect()
}

#[tokio::test]
async fn a_callee_of_other_routes_does_not_explain_a_routes_own_errors() {
    let scene = |broken: bool, _| {
        let checkout = hop("web", "POST /checkout", 2).calling([cart(5)]).failing_if(broken);
        [checkout, web([hop("cache", "GET", if broken { 400 } else { 1 })])]
    };
    assert_eq!(rows(&incident(scene)).await, [("web".into(), 400.0)]);
    assert_eq!(verdict(scene).await, "web errors");
}

#[tokio::test]
async fn usual_errors_stay_with_a_service_whose_database_slows_down() {
    let traces = play(700..1000, |tick| {
        let fails = tick % 40 == 0;
        let query = (tick % 80 != 0).then(|| database(if tick >= 8_500 { 200 } else { 2 }));
        [web([cart(2).calling(query).failing_if(fails)]).failing_if(fails)]
    });
    assert_eq!(rows(&traces).await, [("cart".into(), 75.0)]);
}

#[tokio::test]
async fn a_wait_is_no_slow_query_though_it_shares_its_name() {
    let scene = |broken: bool, tick: i64| {
        let wait = (broken && tick % 20 == 0).then(|| database(10_000).exchange("wait").called_by("web"));
        wait.into_iter().chain([hop("web", "GET /", if broken { 300 } else { 2 }).calling([database(1)])])
    };
    assert_eq!(verdict(scene).await, "web slow");
}

#[tokio::test]
async fn a_statement_that_takes_as_long_as_a_retransmission_is_the_databases() {
    let scene =
        |broken, _| [web([1, 1, 1, if broken { 250 } else { 1 }].map(database)), database(1).called_by("billing")];
    assert!(verdict(scene).await.starts_with("database slow"));
}

#[tokio::test]
async fn a_service_that_fails_every_call_is_named_though_requests_succeed() {
    let traces = incident(|broken, _| [web([cart(1).failing_if(broken), database(1)])]);
    let finding = finding_in(&traces, Cluster::default()).await;
    assert_eq!(outline(&finding), "cart errors");
    assert!(finding.detail.starts_with("Users' requests still succeed."), "{finding:?}");
}

pub fn send() -> Hop {
    hop("broker", "send labels", 1).exchange("send").without_callee()
}

#[tokio::test]
async fn a_consumer_that_stops_while_messages_are_sent_is_named() {
    let scene = |is_sent: fn(bool) -> bool, is_done: fn(bool) -> bool| {
        move |broken, _| {
            let done = is_done(broken).then(|| hop("worker", "process labels", 5).exchange("process"));
            done.into_iter().chain([web(is_sent(broken).then(send))])
        }
    };
    assert_eq!(verdict(scene(|_| true, |broken| !broken)).await, "worker hangs");
    assert_eq!(verdict(scene(|_| true, |_| true)).await, "Calm");
    assert_eq!(verdict(scene(|broken| !broken, |broken| !broken)).await, "Calm");
}

#[tokio::test]
async fn a_consumer_that_falls_behind_is_named_or_else_the_callee_that_holds_it_up() {
    let process = |service, ms| hop(service, "process labels", ms).exchange("process");
    let behind = |database_ms, own_ms| {
        move |broken: bool, tick: i64| {
            let done = if broken {
                process("worker", own_ms).calling([database(database_ms)])
            } else {
                process("worker", 5).calling([database(1)])
            };
            (!broken || tick % 2 == 0).then_some(done).into_iter().chain([web([send()])])
        }
    };
    assert_eq!(verdict(behind(1, 200)).await, "worker slow");
    assert_eq!(verdict(behind(200, 5)).await, "database slow");
    // Messages wait in the consumer's own buffer.
    assert_eq!(
        verdict(|broken, _| [process("worker", if broken { 4_000 } else { 5 }), web([send()])]).await,
        "worker slow"
    );
    let shared = |broken, tick| [process(if broken && tick % 2 == 0 { "other" } else { "worker" }, 5), web([send()])];
    assert_eq!(verdict(shared).await, "Calm");
}

#[tokio::test]
async fn a_broker_whose_sends_time_out_behind_requests_is_named() {
    let scene = |broken, _| {
        [web([]), if broken { send().timed_out() } else { send() }.far(if broken { 2_000 } else { 0 }).called_by("web")]
    };
    assert_eq!(verdict(scene).await, format!("{} hangs", address_of("broker")));
}

#[tokio::test]
async fn a_broker_that_holds_a_send_and_answers_no_more_is_named() {
    let traces = incident(|broken: bool, _| (!broken).then(|| send().called_by("web")).into_iter().chain([web([])]));
    let open = Stuck {
        kind: Kind::Client,
        method: "send labels".into(),
        peer: address_of("broker").parse().ok(),
        count: 1,
        oldest_age_ns: 40 * SECOND_NS,
        is_unproven: false,
    };
    let finding = finding_in(&traces, Cluster { stuck: vec![("web", open)], ..Cluster::default() }).await;
    assert_eq!(outline(&finding), format!("{} hangs", address_of("broker")));
}

#[tokio::test]
async fn a_broker_that_confirms_nothing_is_named_by_its_marks_with_or_without_a_consumer() {
    for has_consumer in [false, true] {
        let scene = |mark: Hop| {
            move |broken: bool, tick: i64| {
                let done = (has_consumer && !broken).then(|| hop("worker", "process labels", 5).exchange("process"));
                done.into_iter().chain((broken && tick % 10 == 0).then(|| mark.clone())).chain([web([send()])])
            }
        };
        let own = hop("broker", "stalled", 0).exchange("stall");
        let of_producer = own.clone().without_callee().called_by("web");
        assert_eq!(verdict(scene(own)).await, "broker hangs");
        let hedged = verdict(scene(of_producer)).await;
        assert!(hedged.starts_with(&format!("{} hangs?", address_of("broker"))), "{hedged}");
    }
}

#[tokio::test]
async fn steady_work_outside_requests_that_stops_gets_no_all_clear_and_a_short_job_does() {
    let scene = async |since: i64| {
        let work = move |tick| (since..ONSET).contains(&tick).then(|| database(1).called_by("worker"));
        finding_in(&incident(|_, tick| work(tick).into_iter().chain([web([])]))[..], Cluster::default()).await
    };
    let headline = scene(0).await.headline;
    assert!(headline.starts_with("The work that worker does outside requests has fallen"), "{headline}");
    assert_eq!(outline(&scene(ONSET - 200).await), "Calm");
}

#[tokio::test]
async fn an_incident_has_not_eased_because_the_load_has_ended() {
    let traces = play(800..960, |tick| [web([cart(5).failing_if(tick >= 9_200)]).failing_if(tick >= 9_200)]);
    let detail = finding_in(&traces, Cluster::default()).await.detail;
    assert!(detail.contains("to tell whether it goes on") && !detail.contains("eased"), "{detail}");
}

#[tokio::test]
async fn a_related_search_pages_through_each_failure_of_a_service_once() {
    let traces = incident(|broken, tick| {
        let call = match tick % 4 {
            _ if !broken => return [web([cart(5), hop("search", "GET /carts", 5)])],
            0 => cart(5).status(500),
            1 => hop("search", "GET /carts", 2_000).timed_out(),
            _ => cart(2_000).timed_out(),
        };
        [web([call]).status(500)]
    });
    let server = Server::with(&traces, Cluster::default()).await;
    for (query, count) in [
        ("failure_service=cart", 100),
        ("failure_service=cart&related=true", 300),
        ("service=cart&failed=true&related=true", 300),
    ] {
        let (mut ids, mut after) = (Vec::new(), Some(String::new()));
        while let Some(cursor) = after {
            let page = server.json(&format!("/api/v1/traces?{query}&limit=70{cursor}"), 200).await;
            ids.extend(page["traces"].as_array().unwrap().iter().map(|it| it["id"].to_string()));
            after = page["next"].as_str().map(|next| format!("&after={next}"));
        }
        assert_eq!((ids.len(), BTreeSet::from_iter(&ids).len()), (count, count), "{query}");
    }
}

#[tokio::test]
async fn errors_that_a_retry_gets_past_do_not_explain_requests_that_never_met_them() {
    let stock = || hop("stock", "POST /reserve", 2);
    for failed in [stock().status(500), stock().refused()] {
        let order = |tick: i64, own_ms: i64, pause_ms: i64| {
            let first = (tick >= ONSET - 100 && tick % 10 == 0).then(|| failed.clone());
            let mark = first.as_ref().map(|_| stock().refusing());
            let own_ms = own_ms + if first.is_some() { pause_ms } else { 0 };
            [web([hop("orders", "POST /orders", own_ms).calling(first.into_iter().chain([stock()]))])]
                .into_iter()
                .chain(mark)
        };
        assert_eq!(verdict(|is_slow, tick| order(tick, if is_slow { 600 } else { 5 }, 0)).await, "orders slow");
        assert!(verdict(|_, tick| order(tick, 5, 1_000)).await.starts_with("stock"));
    }
}

#[tokio::test]
async fn an_outage_that_requests_survive_does_not_explain_a_later_bug() {
    for fails_first in [true, false] {
        let list = |has_bug: bool, tick: i64| {
            let fails = has_bug && tick % 5 < 3;
            let calls =
                [hop("hints", "GET /hints", 2).failing_if(tick >= ONSET - 450), hop("prices", "GET /prices", 5)];
            let calls = calls.into_iter().filter(|_| !(fails && fails_first));
            [web([hop("catalog", "GET /list", 3).calling(calls).failing_if(fails)]).failing_if(fails)]
        };
        assert_eq!(verdict(list).await, if fails_first { "catalog errors?" } else { "catalog errors" });
    }
}

#[tokio::test]
async fn an_address_belongs_to_whoever_had_it_when_the_calls_failed() {
    let page = |callee: Hop, fails| web([if fails { callee.refused() } else { callee }]).failing_if(fails);
    for (crash, expected) in [(9_700..10_000, "pay refuses"), (9_200..9_400, "search refuses")] {
        let traces = play(860..1000, |tick| {
            let (search, pay) = (hop("search", "GET /find", 5), hop("pay", "POST /charges", 5));
            match tick {
                ..9_400 => vec![page(search, crash.contains(&tick)), page(pay, false)],
                _ => {
                    let moved = page(search.at_address_of("elsewhere"), false);
                    let pays = if crash.start < 9_400 { 9 } else { 1 };
                    [vec![moved], vec![page(pay.at_address_of("search"), crash.contains(&tick)); pays]].concat()
                }
            }
        });
        assert_eq!(outline(&finding_in(&traces, Cluster::default()).await), expected);
    }
}

#[tokio::test]
async fn what_a_late_agent_has_yet_to_ship_is_not_missing() {
    let streams = Stuck {
        kind: Kind::Server,
        method: "GET /sums".into(),
        peer: None,
        count: 12,
        oldest_age_ns: 80 * SECOND_NS,
        is_unproven: false,
    };
    for (work, stuck) in [
        (hop("web-host", "GET /sums", 200), vec![("web-host", streams)]),
        (hop("web", "process labels", 5).exchange("process"), Vec::new()),
    ] {
        let shop = || hop("shop", "GET /", 2).calling([send()]);
        let traces = play(880..1000, |tick| (tick < 9_800).then(|| work.clone()).into_iter().chain([shop()]));
        for late_agent in [false, true] {
            let finding = finding_in(&traces, Cluster { late_agent, stuck: stuck.clone(), ..Cluster::default() }).await;
            assert_eq!(finding.place.is_none(), late_agent, "{finding:?}");
        }
    }
}

#[tokio::test]
async fn a_dead_consumer_shows_in_a_short_period_however_long_ago_it_died() {
    for died in [9_800, 8_600] {
        let done = |tick| (tick < died).then(|| hop("worker", "process labels", 5).exchange("process"));
        let server =
            Server::with(&play(825..1000, |tick| done(tick).into_iter().chain([web([send()])])), Cluster::default())
                .await;
        let finding = &server.json("/api/v1/overview?since=10s", 200).await["finding"];
        assert_eq!(finding["place"]["service"], "worker", "{finding}");
    }
}

#[tokio::test]
async fn a_consumer_on_a_timer_is_named_only_once_it_misses_a_round() {
    for (every, last, is_named) in
        [(600, 9_410, false), (600, 9_700, false), (300, 9_710, false), (3_000, 8_800, false), (600, 8_600, true)]
    {
        let round = |tick: i64| if tick <= last && (last - tick) % every == 0 { every as usize } else { 0 };
        let work = |tick| vec![hop("worker", "process labels", 5).exchange("process"); round(tick)];
        let traces = play(700..1000, |tick| work(tick).into_iter().chain([web([send()])]));
        let server = Server::with(&traces, Cluster::default()).await;
        for since in ["15s", "2m"] {
            let finding = &server.json(&format!("/api/v1/overview?since={since}"), 200).await["finding"];
            assert_eq!(finding["mood"], if is_named { "failing" } else { "calm" }, "{every}, {last}: {finding}");
        }
    }
}

#[tokio::test]
async fn a_few_failed_calls_do_not_explain_those_that_an_impatient_caller_gave_up() {
    for (status, every) in [(Breakdown::Closed.status(), 400), (Breakdown::Closed.status(), 12), (500, 50)] {
        let cut = |tick| cart(50).status(if tick % every == 7 { status } else { 0 });
        let scene = |broken, tick| [web([if broken { cut(tick) } else { cart(100 + tick % 20) }]).failing_if(broken)];
        assert_eq!(verdict(scene).await, "web impatient", "{status}, {every}");
    }
    let attempt = || hop("cart", "connect", 50).status(Breakdown::TimedOut.status()).without_callee();
    let cut = |tick| if tick % 7 == 0 { attempt() } else { cart(50).status(0) };
    let named = verdict(|broken, tick| [web([if broken { cut(tick) } else { cart(100) }]).failing_if(broken)]).await;
    assert!(named.starts_with("web impatient"), "{named}");
}

#[tokio::test]
async fn long_steps_do_not_make_a_consumer_on_a_timer_look_steady() {
    for every in [300, 450, 600] {
        let round = |tick: i64| if tick % every == 50 { every as usize / 10 } else { 0 };
        let work = |tick| vec![hop("worker", "process labels", 5).exchange("process"); round(tick)];
        let traces = play(0..1000, |tick| work(tick).into_iter().chain((tick % 10 == 0).then(|| web([send()]))));
        assert_eq!(outline(&finding_in(&traces, Cluster::default()).await), "Calm", "{every}");
    }
}

#[tokio::test]
async fn a_consumers_outage_is_named_after_it_has_caught_up() {
    let taken = |tick| match tick {
        9_100..9_800 => 0,
        9_800 => 701,
        _ => 1,
    };
    let work = |tick| vec![hop("worker", "process labels", 5).exchange("process"); taken(tick)];
    let traces = play(860..1000, |tick| work(tick).into_iter().chain([web([send()])]));
    let finding = finding_in(&traces, Cluster::default()).await;
    assert_eq!(outline(&finding), "worker hangs");
    assert!(finding.headline.contains("700 messages are late"), "{}", finding.headline);
}

#[tokio::test]
async fn a_consumer_that_fails_its_messages_is_named_or_else_the_callee_that_fails_them() {
    let scene = |every: i64, is_own: bool, usual: i64| {
        move |broken: bool, tick: i64| {
            let fails = tick % if broken { every } else { usual } == 0;
            let work = hop("worker", "process labels", 5).exchange("process");
            [work.calling([database(1).failing_if(fails && !is_own)]).failing_if(fails), web([send()])]
        }
    };
    assert_eq!(verdict(scene(1, true, i64::MAX)).await, "worker errors");
    assert_eq!(verdict(scene(5, false, i64::MAX)).await, "database errors");
    assert_eq!(verdict(scene(40, true, i64::MAX)).await, "Unknown");
    assert_eq!(verdict(scene(1, true, 1)).await, "Unknown");
    assert_eq!(verdict(scene(20, true, 20)).await, "Calm");
}

#[tokio::test]
async fn a_callers_release_that_slows_its_callee_is_told() {
    let mut traces = incident(|released, _| [web([database(if released { 80 } else { 2 })])]);
    for root in traces.iter_mut().map(|trace| &mut trace.spans[0].span) {
        let is_new = root.start_ns >= START_NS + ONSET / 10 * SECOND_NS;
        root.facts.labels = Labels::new([("version", if is_new { "2" } else { "1" })]);
        root.facts.process_age_s = is_new.then(|| ((root.start_ns - START_NS) / SECOND_NS - ONSET / 10) as u32);
    }
    let detail = finding_in(&traces, Cluster::default()).await.detail;
    assert!(detail.contains("its caller web was released in version 2"), "{detail}");
}

#[tokio::test]
async fn a_breaker_that_closes_again_within_each_step_leads_to_its_callee() {
    let scene = |broken: bool, tick: i64| {
        let (is_open, fails) = (broken && tick % 50 >= 10, broken && tick % 5 == 4);
        [web((!is_open).then(|| cart(5).failing_if(fails))).failing_if(is_open || fails)]
    };
    assert_eq!(verdict(scene).await, "cart errors?");
}

#[tokio::test]
async fn a_callee_that_its_callers_leave_one_after_the_other_may_be_gone() {
    // With no other call that goes on, two callers that break at once leave the same records.
    for (lag, calls_another, expected) in [(0, true, "cart gone"), (0, false, "cart gone?"), (200, true, "cart gone?")]
    {
        let caller = |name, has_left: bool| {
            let calls = [calls_another.then(|| hop("sessions", "GET /user", 1)), (!has_left).then(|| cart(5))];
            hop(name, "GET /", 2).calling(calls.into_iter().flatten()).failing_if(has_left)
        };
        assert_eq!(
            verdict(|broken, tick| [caller("web", broken), caller("admin", tick >= ONSET - lag)]).await,
            expected
        );
    }
}

async fn mood_after_the_last_round(every: i64, last: i64, since: &str) -> String {
    let round =
        |tick: i64| if (6_300..=last).contains(&tick) && (last - tick) % every == 0 { every as usize } else { 0 };
    let work = |tick| vec![hop("worker", "process labels", 5).exchange("process"); round(tick)];
    let traces = play(610..1000, |tick| work(tick).into_iter().chain([web([send()])]));
    let server = Server::with(&traces, Cluster::default()).await;
    server.json(&format!("/api/v1/overview?since={since}"), 200).await["finding"]["mood"].as_str().unwrap().into()
}

#[tokio::test]
async fn rounds_that_fill_every_step_are_not_taken_for_one() {
    assert_eq!(mood_after_the_last_round(150, 8_700, "5m").await, "failing");
}

#[tokio::test]
async fn a_dead_consumer_on_a_slow_timer_shows_in_a_short_period() {
    assert_ne!(mood_after_the_last_round(1_000, 7_000, "15s").await, "calm", "no step holds a round");
}

#[tokio::test]
async fn one_that_rests_for_ten_minutes_keeps_a_short_periods_all_clear_until_it_misses_rounds() {
    for (rested_s, is_calm) in [(200, true), (330, true), (580, true), (1_500, false), (2_600, false)] {
        let is_round = |tick: i64| tick <= 10_000 - 10 * rested_s && (10_000 - 10 * rested_s - tick) % 6_000 == 0;
        let work =
            |tick| vec![hop("worker", "process labels", 5).exchange("process"); 600 * usize::from(is_round(tick))];
        let traces = play(-3_000..1000, |tick| work(tick).into_iter().chain((tick % 10 == 0).then(|| web([send()]))));
        let overview = Server::with(&traces, Cluster::default()).await.json("/api/v1/overview?since=40s", 200).await;
        assert_eq!(overview["finding"]["mood"] == "calm", is_calm, "{rested_s}: {}", overview["finding"]);
    }
}

#[tokio::test]
async fn failures_that_come_and_go_do_not_give_way_to_a_slight_slowdown_in_their_pauses() {
    for (last_s, expected) in [(1000, "cart errors"), (860, "database slow")] {
        let fails = |second: i64| (730..last_s).contains(&second) && (second - 730) % 100 < 20;
        let traces = play(300..1000, |tick| {
            let fails = fails(tick / 10);
            [web([database(if tick >= 8_000 { 16 } else { 3 }), cart(5).failing_if(fails)]).failing_if(fails)]
        });
        assert!(outline(&finding_in(&traces, Cluster::default()).await).starts_with(expected), "{expected}");
    }
}

/// 30 messages a second go to some partitions. Each is taken at the tick that the function gives for its own and its partition.
async fn is_calm_with_partitions(count: u64, since: &str, taken_at: impl Fn(i64, u64) -> i64) -> bool {
    let sent = |tick: i64| (0..lot(tick) % 7).map(move |n| lot((tick, n)) % count);
    let mut taken = std::collections::BTreeMap::<i64, usize>::new();
    (8_000..10_000).for_each(|tick| sent(tick).for_each(|it| *taken.entry(taken_at(tick, it)).or_default() += 1));
    let work = |tick| vec![hop("worker", "process labels", 5).exchange("process"); *taken.get(&tick).unwrap_or(&0)];
    let traces = play(800..1000, |tick| work(tick).into_iter().chain(sent(tick).map(|_| web([send()]))));
    let server = Server::with(&traces, Cluster::default()).await;
    server.json(&format!("/api/v1/overview?since={since}"), 200).await["finding"]["mood"] == "calm"
}

#[tokio::test]
async fn one_dead_consumer_of_many_withholds_the_all_clear() {
    for (count, died) in [(4, 9_700), (5, 8_400), (20, 9_400)] {
        for since in ["15s", "5m"] {
            let taken_at = |tick, partition| if tick >= died && partition == 0 { i64::MAX } else { tick + 1 };
            assert!(!is_calm_with_partitions(count, since, taken_at).await, "{count} {since}");
        }
    }
}

#[tokio::test]
async fn one_that_restarts_lags_as_ever_or_works_in_rounds_keeps_it() {
    let ways: [fn(i64, u64) -> i64; 6] = [
        |tick, partition| if (9_550..9_750).contains(&tick) && partition == 0 { 9_750 } else { tick },
        |tick, _| tick + 40,
        |tick, _| tick + 70 - tick % 70,
        |tick, partition| if partition == 0 { tick + 300 - tick % 300 } else { tick },
        |tick, partition| if partition < 3 { i64::MAX } else { tick },
        |tick, _| if tick >= 9_975 { i64::MAX } else { tick },
    ];
    for (case, taken_at) in ways.into_iter().enumerate() {
        for since in ["15s", "5m"] {
            assert!(is_calm_with_partitions(8, since, taken_at).await, "{case} {since}");
        }
    }
}

#[tokio::test]
async fn a_breakers_failures_stay_its_callees_once_that_is_fixed() {
    for (mended, closed, since, is_sure) in [
        (9_840, 9_860, "30s", true),
        (9_750, 9_750, "30s", true),
        (9_730, 9_780, "5m", true),
        (9_520, 9_830, "20s", false),
    ] {
        let traces = play(820..1000, |tick| {
            let (is_open, fails) = ((8_850..closed).contains(&tick) && tick % 30 > 0, (8_800..mended).contains(&tick));
            [web((!is_open).then(|| cart(5).failing_if(fails))).failing_if(is_open || fails)]
        });
        let server = Server::with(&traces, Cluster::default()).await;
        let finding = &server.json(&format!("/api/v1/overview?since={since}"), 200).await["finding"];
        assert!(finding["place"]["service"] == "cart" && finding["sure"] == is_sure, "{mended}: {finding}");
    }
}

#[tokio::test]
async fn a_callee_that_fails_all_of_a_consumers_calls_is_named_though_it_serves_others_well() {
    for (every, expected) in [(1, "cart errors"), (20, "Calm")] {
        let scene = |broken: bool, tick: i64| {
            let call = hop("cart", "GET /stock", 5).failing_if(broken && tick % every == 0);
            let work = hop("mailer", "process orders", 1).exchange("process").calling([call]);
            [web([cart(5)]), web([cart(5)]), work]
        };
        assert_eq!(verdict(scene).await, expected);
    }
}
