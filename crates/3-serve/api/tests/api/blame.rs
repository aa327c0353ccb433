//! One incident of each kind, from the traces to the headline.

use reqpath_api::v1::{Finding, Mood, OverviewQuery};
use reqpath_records::{Breakdown, Kind, SECOND_NS, Stuck, Trace};

use crate::scene::{Hop, address_of, hop, play};
use crate::support::{Cluster, Server, client};

/// Incidents begin at this tick, 40 s before the present.
pub const ONSET: i64 = 9_600;

pub async fn finding_in(traces: &[Trace], cluster: Cluster) -> Finding {
    let server = Server::with(traces, cluster).await;
    client(&[&server.url]).overview(&OverviewQuery::default()).await.unwrap().finding
}

/// `roots` is given whether the incident has begun, and the tick.
pub fn incident<Roots: IntoIterator<Item = Hop>>(roots: impl Fn(bool, i64) -> Roots) -> Vec<Trace> {
    play(880..1000, |tick| roots(tick >= ONSET, tick))
}

/// The culprit and its fault, with a question mark if that is not sure.
pub fn outline(finding: &Finding) -> String {
    let Some(place) = &finding.place else { return format!("{:?}", finding.mood) };
    format!("{} {}{}", place.service, finding.fault.as_ref().unwrap(), if finding.sure { "" } else { "?" })
}

pub async fn verdict<Roots: IntoIterator<Item = Hop>>(roots: impl Fn(bool, i64) -> Roots) -> String {
    outline(&finding_in(&incident(roots), Cluster::default()).await)
}

pub fn web(calls: impl IntoIterator<Item = Hop>) -> Hop {
    hop("web", "GET /", 2).calling(calls)
}

pub fn cart(own_ms: i64) -> Hop {
    hop("cart", "GET /carts", own_ms)
}

pub fn database(own_ms: i64) -> Hop {
    hop("database", "SELECT", own_ms)
}

#[tokio::test]
async fn a_failure_is_followed_through_hidden_outcomes() {
    let bank = |broken| hop("bank", "POST /charges", 5).failing_if(broken);
    let inner = |broken, _| [web([hop("payments", "", 1).hidden(160).calling([bank(broken)])]).failing_if(broken)];
    assert_eq!(verdict(inner).await, "bank errors");
    let at_the_edge = |broken, _| [hop("edge", "", 1).hidden(160).calling([bank(broken)])];
    assert_eq!(verdict(at_the_edge).await, "bank errors");
    let retried = |broken, _| [hop("edge", "", 1).hidden(160).calling([bank(broken), bank(false)])];
    assert_eq!(verdict(retried).await, "Calm");
}

#[tokio::test]
async fn a_hidden_answer_is_judged_by_its_size() {
    let with_bytes = |bytes| {
        move |broken, _| [web([hop("payments", "", 5).hidden(if broken { bytes } else { 300 })]).failing_if(broken)]
    };
    assert_eq!(verdict(with_bytes(90)).await, "payments errors");
    let unchanged = finding_in(&incident(with_bytes(300)), Cluster::default()).await;
    assert_eq!((outline(&unchanged), &unchanged.rivals[..]), ("web errors?".into(), &["payments".into()][..]));
    assert!(unchanged.headline.ends_with("the answers that it gets from payments cannot be read"), "{unchanged:?}");
}

#[tokio::test]
async fn behind_a_hidden_answer_of_the_usual_size_the_next_callees_sizes_are_asked() {
    let bank = |broken| hop("bank", "", 5).hidden(if broken { 90 } else { 300 });
    let scene = |broken, _| [web([hop("payments", "", 1).hidden(160).calling([bank(broken)])]).failing_if(broken)];
    assert_eq!(verdict(scene).await, "bank errors?");
}

#[tokio::test]
async fn nothing_readable_gives_no_all_clear() {
    assert_eq!(verdict(|_, _| [hop("app", "", 5).hidden(300).calling([database(1)])]).await, "Unknown");
    let odd = |broken, tick| [hop("app", "", 5).hidden(if broken && tick % 2 == 0 { 90 } else { 300 })];
    assert_eq!(verdict(odd).await, "Unknown");
}

#[tokio::test]
async fn behind_an_unreadable_edge_the_first_readable_hop_is_the_entry() {
    assert_eq!(verdict(|broken, _| [cart(5).failing_if(broken).called_by("edge")]).await, "cart errors");
}

#[tokio::test]
async fn an_unreadable_callee_is_a_rival_unless_its_calls_or_samples_accuse_it() {
    let scene = |wait_ms, deep: bool| {
        move |broken, tick| {
            let mark = hop("fraud", "unreadable", if broken { wait_ms } else { 10 }).without_callee().called_by("web");
            let marks = [mark, hop("fraud", "unreadable", 0)].into_iter().filter(move |_| tick % 10 == 0);
            marks.chain([web([]).failing_if(broken), database(1).failing_if(broken && deep).called_by("fraud")])
        }
    };
    let blind = finding_in(&incident(scene(10, false)), Cluster::default()).await;
    assert_eq!((outline(&blind), blind.rivals), ("web errors?".into(), vec!["fraud".into()]));
    assert_eq!(verdict(scene(10, true)).await, "database errors");
    assert_eq!(verdict(scene(800, false)).await, "fraud slow");
}

#[tokio::test]
async fn a_dead_callee_is_named_though_its_callers_have_stopped_calling() {
    let traces = incident(|broken, tick| match broken {
        true => [web((tick == ONSET).then(|| cart(0).refused())).status(500)],
        false => [web([cart(5)])],
    });
    let finding = finding_in(&traces, Cluster::default()).await;
    assert_eq!((outline(&finding), finding.address), ("cart refuses".into(), Some(address_of("cart"))));

    let server = Server::with(&traces, Cluster::default()).await;
    let failure = async |at: usize| {
        server.json(&format!("/api/v1/traces/{}/tree", traces[at].id), 200).await["first_failure"].clone()
    };
    let (refused, fast) = (failure(800).await, failure(900).await);
    assert_eq!([&refused["reason"], &refused["callee"], &refused["address"]], ["refused", "cart", &address_of("cart")]);
    assert_eq!([&fast["reason"], &fast["culprit"]["place"]["service"]], ["own_error", "cart"]);
}

#[tokio::test]
async fn requests_that_wait_for_a_dead_callees_connection_accuse_it() {
    let traces = incident(|broken, tick| match broken {
        true => {
            let retry = (tick % 150 == 0).then(|| database(0).refused().called_by("cart"));
            retry.into_iter().chain([web([cart(2000).timed_out()]).status(504)]).collect()
        }
        false => vec![web([cart(2).calling([database(1)])])],
    });
    assert_eq!(outline(&finding_in(&traces, Cluster::default()).await), "database refuses");
}

#[tokio::test]
async fn a_short_outage_explains_the_queue_that_it_leaves() {
    let scene = |broken, tick| {
        let is_down = (ONSET..ONSET + 5).contains(&tick);
        let refusal = hop("database", "connect", 0).status(Breakdown::Refused.status());
        let refusals = [refusal, database(0).refused().called_by("cart")].into_iter().filter(move |_| is_down);
        refusals.chain([web([cart(if broken { 1000 } else { 2 }).calling(vec![database(1); 10])])])
    };
    // A slowdown of the caller that began just then leaves the same records.
    assert_eq!(verdict(scene).await, "database refuses?");
}

#[tokio::test]
async fn a_callee_that_no_agent_has_seen_is_named_by_its_address() {
    let scene = |broken, _| {
        [web([if broken { database(0).refused() } else { database(1).without_callee() }]).failing_if(broken)]
    };
    assert_eq!(verdict(scene).await, format!("{} refuses", address_of("database")));
}

#[tokio::test]
async fn calls_that_only_stop_accuse_the_callee_if_its_health_checks_stop_too() {
    let scene = |probed: fn(bool) -> bool| {
        move |broken: bool, _| {
            let probe = probed(broken).then(|| hop("cart", "GET /healthz", 0));
            probe.into_iter().chain([web((!broken).then(|| cart(5))).failing_if(broken)])
        }
    };
    assert_eq!(verdict(scene(|broken| !broken)).await, "cart gone");
    // A callee that answers its health checks may still be behind an open breaker.
    assert_eq!(verdict(scene(|_| true)).await, "web errors?");
    assert_eq!(verdict(scene(|_| false)).await, "web errors?");
}

#[tokio::test]
async fn a_gateway_error_points_at_the_one_callee_that_is_no_longer_called() {
    let scene = |broken: bool, _| {
        [web([database(1)].into_iter().chain((!broken).then(|| cart(5)))).status(if broken { 502 } else { 200 })]
    };
    assert_eq!(verdict(scene).await, "cart gone?");
}

/// Only the requests that do not fail get as far as the cart, and by chance the newest seconds have none of those.
#[tokio::test]
async fn a_callee_that_few_requests_reach_is_not_gone_after_a_short_idle_period() {
    for (onset, idle_period) in [(9_600, 10), (9_600, 25), (9_800, 10), (9_800, 25)] {
        let traces = play(880..1000, |tick| {
            let fails = tick >= onset && (tick % 5 != 0 || tick >= 9_900);
            let request = web([database(1)].into_iter().chain((!fails).then(|| cart(5))));
            (tick < 9_900 + idle_period).then(|| request.status(if fails { 502 } else { 200 }))
        });
        assert_eq!(outline(&finding_in(&traces, Cluster::default()).await), "web errors?", "{onset}, {idle_period}");
    }
}

#[tokio::test]
async fn a_queue_is_blamed_on_what_it_waits_for() {
    let queued = |query_ms| {
        move |broken, _| {
            [web([cart(if broken { 3000 } else { 2 }).calling([database(if broken { query_ms } else { 1 })])])]
        }
    };
    assert_eq!(verdict(queued(200)).await, "database slow");
    // Three times as slow, but far too quick to fill any pool.
    assert_eq!(verdict(queued(3)).await, "cart slow");
}

#[tokio::test]
async fn a_long_queue_is_blamed_on_a_pool_that_takes_little_of_its_time() {
    let scene = |broken, _| {
        let query = || database(if broken { 100 } else { 10 });
        [
            web([cart(if broken { 9_000 } else { 2 }).calling([hop("cache", "GET", 1), query()])]),
            hop("admin", "GET /", 1).calling([query()]),
        ]
    };
    assert_eq!(verdict(scene).await, "database slow");
}

#[tokio::test]
async fn a_stalling_callers_bursts_do_not_accuse_its_callees() {
    let scene = |cart_ms| {
        move |broken: bool, _| {
            let ms = |usual, now| if broken { now } else { usual };
            let calls = [cart(ms(30, cart_ms)), database(ms(2, 5)), hop("search", "GET /find", ms(10, 20))];
            [hop("web", "GET /", ms(2, 4000)).calling(calls)]
        }
    };
    assert_eq!(verdict(scene(130)).await, "web slow?");
    assert_eq!(verdict(scene(450)).await, "web slow?");
}

#[tokio::test]
async fn the_worst_of_many_that_slow_down_together_is_not_sure_to_be_at_fault() {
    let scene = |own: i64, others: i64| {
        move |broken: bool, _| {
            let ms = |usual, times| if broken { usual * times } else { usual };
            [hop("web", "GET /", ms(10, own)), cart(ms(5, others)), hop("search", "GET /find", ms(5, others))]
        }
    };
    assert_eq!(verdict(scene(4, 3)).await, "Unknown");
    assert_eq!(verdict(scene(25, 8)).await, "web slow?");
    assert_eq!(verdict(scene(25, 2)).await, "web slow?");
    assert_eq!(verdict(scene(25, 1)).await, "web slow");
}

#[tokio::test]
async fn a_service_that_collapses_while_its_bystanders_slow_down_is_not_sure_to_be_at_fault() {
    let scene = |times: i64| {
        move |broken: bool, _| {
            let ms = if broken { 2 * times } else { 2 };
            let orders = hop("orders", "GET /orders", if broken { 2000 } else { 5 });
            let others = [cart(ms), database(ms), hop("search", "GET /find", ms)].map(|other| web([other]));
            others.into_iter().chain([if broken { web([orders.timed_out()]).status(504) } else { web([orders]) }])
        }
    };
    assert_eq!(verdict(scene(1)).await, "orders hangs");
    assert_eq!(verdict(scene(3)).await, "orders hangs?");
}

#[tokio::test]
async fn stalls_in_the_answers_of_most_callees_point_at_their_caller() {
    let scene = |broken: bool, tick: i64| {
        let stall = |ms| if broken && tick % 10 == 0 { ms } else { 0 };
        let calls = [database(1 + stall(1000)), cart(10 + stall(50)), hop("search", "GET /find", 10 + stall(50))];
        [web(calls), hop("reports", "GET /sums", 1).calling([database(1)])]
    };
    assert_eq!(verdict(scene).await, "web network?");
}

#[tokio::test]
async fn but_not_if_the_callee_that_stalls_most_does_so_for_its_other_callers_too() {
    let scene = |broken: bool, tick: i64| {
        let stall = |ms| if broken && tick % 10 == 0 { ms } else { 0 };
        let calls = [database(1 + stall(300)), cart(10 + stall(50)), hop("search", "GET /find", 10 + stall(50))];
        [web(calls), hop("reports", "GET /sums", 1).calling([database(1 + stall(300))])]
    };
    assert_eq!(verdict(scene).await, "database slow?");
}

#[tokio::test]
async fn a_backlog_is_followed_through_a_gateway_whose_callees_share_the_added_time() {
    let scene = |broken: bool, _| {
        let ms = |now| if broken { now } else { 2 };
        let through =
            |service, method| hop("gateway", method, 1).calling([hop(service, method, 2).calling([database(ms(60))])]);
        [hop("web", "GET /", ms(900)).calling([
            through("cart", "GET /a"),
            through("search", "GET /b"),
            through("stock", "GET /c"),
        ])]
    };
    assert_eq!(verdict(scene).await, "database slow");
}

#[tokio::test]
async fn a_proxy_is_not_sure_to_be_at_fault_for_what_it_passes_on_unseen() {
    let scene = |app_calls: bool| {
        move |broken, _| {
            let requests =
                [hop("nginx", "GET /page", 9).failing_if(broken), hop("nginx", "GET /carts", 1).calling([cart(2)])];
            requests.into_iter().chain(app_calls.then(|| database(1).called_by("app")))
        }
    };
    // No failing request is seen to reach the app, which may as well be a queue's worker.
    assert_eq!(verdict(scene(true)).await, "nginx errors?");
    assert_eq!(verdict(scene(false)).await, "nginx errors?");
}

#[tokio::test]
async fn calls_that_the_end_of_a_recording_cuts_off_do_not_hang() {
    let mut traces = incident(|broken, tick| [web([cart(500)]).failing_if(broken && tick % 3 == 0)]);
    for trace in traces.iter_mut().rev().take(5) {
        trace.first_failure = None;
        for placed in &mut trace.spans {
            (placed.end_ns, placed.span.end_ns, placed.span.error, placed.span.status) = (None, None, None, 0);
        }
    }
    assert_eq!(outline(&finding_in(&traces, Cluster::default()).await), "web errors");
}

#[tokio::test]
async fn a_few_failures_elsewhere_are_not_added_to_an_unconnected_service() {
    let traces = incident(|broken, tick| {
        let is_rare = |offset| broken && tick % 100 == offset;
        let outside = hop("bank", "POST /charges", 5).failing_if(is_rare(0)).without_callee();
        let job = hop("reports", "GET /sums", 5).failing_if(broken).called_by("cron");
        let unseen_caller = hop("search", "GET /find", 5).failing_if(broken);
        [
            web([outside]).failing_if(is_rare(0)),
            web([cart(5).failing_if(is_rare(1))]).failing_if(is_rare(1)),
            job,
            unseen_caller,
        ]
    });
    let server = Server::with(&traces, Cluster::default()).await;
    let failures = client(&[&server.url]).overview(&OverviewQuery::default()).await.unwrap().failures;
    let requests = |service: &str| failures.iter().find(|it| it.place.service == service).map(|it| it.requests);
    assert_eq!([requests(&address_of("bank")), requests("cart")], [Some(4.0); 2]);
}

#[tokio::test]
async fn rare_own_errors_are_not_put_on_a_callee_that_has_rarer_ones() {
    let traces = play(930..1000, |tick| {
        let is_late = tick >= 9_400;
        (0..120).map(move |member| {
            let (is_own, is_passed_on) =
                (is_late && member == 0 && tick % 8 == 0, is_late && member == 1 && tick % 50 == 0);
            web([cart(1).failing_if(is_passed_on)]).failing_if(is_own || is_passed_on)
        })
    });
    let server = Server::with(&traces, Cluster::default()).await;
    let failures = client(&[&server.url]).overview(&OverviewQuery::default()).await.unwrap().failures;
    assert_eq!(Vec::from_iter(failures.iter().map(|it| it.place.service.as_str())), ["web", "cart"]);
}

#[tokio::test]
async fn rare_own_errors_are_not_put_on_a_callee_whose_own_a_sliver_of_calm_time_lacks() {
    let traces = play(939..1000, |tick| {
        let members = if tick < 9_399 { 0 } else { 60 };
        (0..members).map(move |member| {
            let (is_own, is_passed_on) = (member == 0 && tick % 20 == 0, member == 1 && tick % 50 == 0);
            web((member % 5 == 1).then(|| database(1).failing_if(is_passed_on))).failing_if(is_own || is_passed_on)
        })
    });
    let server = Server::with(&traces, Cluster::default()).await;
    let failures = client(&[&server.url]).overview(&OverviewQuery::default()).await.unwrap().failures;
    let groups = failures.iter().map(|it| (it.place.service.as_str(), it.requests));
    assert_eq!(Vec::from_iter(groups), [("web", 30.0), ("database", 12.0)]);
}

#[tokio::test]
async fn a_few_new_failures_at_the_end_of_a_period_get_no_all_clear() {
    // Sixty requests a second, of which some fail in the last 20 s.
    let finding = async |since_s, every: i64| {
        let fails = move |tick: i64, member| member == 0 && tick >= 9_800 && tick % every == 0;
        let request = |fails| web([cart(5).failing_if(fails)]).failing_if(fails);
        let traces = play(since_s..1000, |tick| (0..6).map(move |member| request(fails(tick, member))));
        finding_in(&traces, Cluster::default()).await
    };
    for (since_s, every) in [(953, 17), (953, 30), (800, 30)] {
        let finding = finding(since_s, every).await;
        assert_eq!(finding.mood, Mood::Unknown, "{finding:?}");
        assert!(finding.detail.contains("100%, began in cart"), "{finding:?}");
    }
    assert_eq!(finding(953, 100).await.mood, Mood::Calm);
}

#[tokio::test]
async fn background_calls_that_wait_for_work_explain_nothing() {
    let fetch = |broken| hop("broker", "FETCH", if broken { 500 } else { 10 }).called_by("web");
    assert_eq!(verdict(|broken, _| [web([database(1)]).failing_if(broken), fetch(broken)]).await, "web errors");
}

#[tokio::test]
async fn nested_timeouts_lead_to_the_slow_dependency() {
    let scene = |broken, _| match broken {
        true => vec![web([cart(100).timed_out()]).status(504), database(900).called_by("cart")],
        false => vec![web([cart(2).calling([database(1)])])],
    };
    assert_eq!(verdict(scene).await, "database slow");
}

#[tokio::test]
async fn what_is_open_tells_a_frozen_service_from_a_locked_database() {
    let traces = incident(|broken, _| {
        [if broken { web([cart(2000).timed_out()]).status(504) } else { web([cart(2).calling([database(1)])]) }]
    });
    let stuck = |kind, method: &str, callee: Option<&str>| Stuck {
        kind,
        method: method.into(),
        peer: callee.map(|callee| address_of(callee).parse().unwrap()),
        count: 8,
        oldest_age_ns: 40 * SECOND_NS,
        is_unproven: false,
    };
    let frozen = vec![("cart", stuck(Kind::Server, "GET /carts", None))];
    let waiting =
        [("cart", stuck(Kind::Client, "SELECT", Some("database"))), ("database", stuck(Kind::Server, "SELECT", None))];
    let locked = [&frozen[..], &waiting].concat();
    for (stuck, culprit) in [(frozen, "cart hangs"), (locked, "database hangs")] {
        assert_eq!(
            outline(&finding_in(&traces, Cluster { stuck: stuck.clone(), ..Cluster::default() }).await),
            culprit
        );
        // With no timeout anywhere, no request ever fails.
        assert_eq!(outline(&finding_in(&traces[..800], Cluster { stuck, ..Cluster::default() }).await), culprit);
    }
}

#[tokio::test]
async fn time_lost_on_the_way_belongs_to_the_end_that_all_slow_edges_share() {
    let scene = |broken, _| {
        let far = |hop: Hop| hop.far(if broken { 50 } else { 0 });
        [web([far(cart(2).calling([far(database(1))])), database(1)])]
    };
    assert_eq!(verdict(scene).await, "cart network");
}

#[tokio::test]
async fn more_calls_are_the_callers_fault() {
    assert_eq!(verdict(|broken, _| [web(vec![database(2); if broken { 40 } else { 2 }])]).await, "web floods");
}

#[tokio::test]
async fn an_error_that_requests_get_past_is_no_cause() {
    let scene =
        |broken, tick| [web([cart(1).failing_if(tick % 2 == 0), database(1)]).failing_if(broken && tick % 5 == 0)];
    let traces = incident(scene);
    assert!(traces.iter().filter_map(|trace| trace.first_failure).all(|failure| failure.span == 0));
    assert_eq!(outline(&finding_in(&traces, Cluster::default()).await), "web errors");
    assert_eq!(verdict(|broken, tick| [web([cart(1).failing_if(broken && tick % 2 == 0), database(1)])]).await, "Calm");
}

#[tokio::test]
async fn a_failed_call_explains_its_whole_batch() {
    let scene = |broken, tick| {
        let fails = broken && tick % 10 == 0;
        (0..8).map(move |member| web((member == 0).then(|| cart(5).failing_if(fails))).failing_if(fails))
    };
    let finding = finding_in(&incident(scene), Cluster::default()).await;
    assert_eq!(
        (outline(&finding), finding.headline),
        ("cart errors".into(), "is where 100% of 320 failures began".into())
    );
}

#[tokio::test]
async fn a_lone_own_error_among_passed_on_failures_is_doubted() {
    let traces = incident(|broken, tick| [web((tick != 9_990).then(|| cart(5).failing_if(broken))).failing_if(broken)]);
    assert!(traces[1_190].first_failure.is_some_and(|failure| failure.span == 0 && failure.confidence < 0.5));
}

#[tokio::test]
async fn rejections_matter_if_they_replace_answers() {
    let throttled = |broken, _| [web([cart(5).status(if broken { 429 } else { 200 })]).failing_if(broken)];
    assert_eq!(verdict(throttled).await, "cart throttles");
    assert_eq!(verdict(|broken, _| [web([]).status(if broken { 403 } else { 200 })]).await, "web rejects?");
    assert_eq!(
        verdict(|broken: bool, _| broken.then(|| web([]).status(404)).into_iter().chain([web([])])).await,
        "Calm"
    );
}

#[tokio::test]
async fn probes_and_polls_neither_hide_nor_invent_trouble() {
    let scene = |method, cart_ms| {
        move |broken, _| {
            let poll = hop("queue", method, if broken { 30_000 } else { 5_000 });
            [web([cart(if broken { cart_ms } else { 5 })]), poll, hop("reports", "GET /ready", 1).failing_if(broken)]
        }
    };
    assert_eq!(verdict(scene("GET /poll", 5)).await, "Calm");
    // With no telling name it may also be a slow route.
    assert_eq!(verdict(scene("GET /next", 5)).await, "Unknown");
    assert_eq!(verdict(scene("GET /next", 50)).await, "cart slow");
}

#[tokio::test]
async fn a_slowdown_is_named_for_as_long_as_it_lasts() {
    let traces = play(-1000..1000, |tick| (tick % 5 == 0).then(|| web([cart(if tick >= -9_700 { 100 } else { 10 })])));
    assert_eq!(outline(&finding_in(&traces, Cluster::default()).await), "cart slow");
}

#[tokio::test]
async fn a_cold_start_does_not_hide_a_later_slowdown() {
    let scene =
        |tick| [web([cart(if tick < 9_600 { 3000 } else { 20 }), database(if tick >= 9_800 { 30 } else { 1 })])];
    assert_eq!(outline(&finding_in(&play(950..1000, scene), Cluster::default()).await), "database slow");
}

#[tokio::test]
async fn an_incident_that_has_ended_gives_way_to_the_present_one() {
    let scene = |broken, tick| {
        let failed = (9_100..9_300).contains(&tick);
        [web([cart(5).failing_if(failed), database(if broken { 200 } else { 1 })]).failing_if(failed)]
    };
    assert_eq!(verdict(scene).await, "database slow");
}

#[tokio::test]
async fn two_equal_troubles_are_rivals() {
    let scene = |broken, _| [cart(5).failing_if(broken), hop("search", "GET /find", 5).failing_if(broken)];
    assert!(verdict(scene).await.ends_with("errors?"));
}

#[tokio::test]
async fn no_all_clear_is_given_without_the_data_for_it() {
    let headline = async |traces: Vec<Trace>| {
        let finding = finding_in(&traces, Cluster::default()).await;
        assert_eq!((finding.mood, finding.sure), (Mood::Unknown, false), "{finding:?}");
        finding.headline
    };
    assert!(headline(play(760..880, |_| [web([])])).await.starts_with("No request has arrived for 1.9"));
    assert_eq!(headline(play(900..1000, |tick| (tick % 50 == 0).then(|| web([])))).await, "Too few requests to tell");

    // A callee whose agent is silent takes no longer than it did.
    let mut silent = incident(|broken, _| [web([if broken { cart(50).without_callee() } else { cart(50) }])]);
    silent[800..].iter_mut().for_each(|trace| trace.reasons.push("agent_silent:cart".into()));
    let map = Server::with(&silent, Cluster::default()).await.json("/api/v1/map?since=30s&until=20s", 200).await;
    assert_eq!(
        map["coverage"]["partial_because"][0],
        "the agent on cart did not report its part of 100 traces in this period"
    );
    assert_eq!(headline(silent).await, "Nothing is seen to be wrong, but an agent was silent");
}

#[tokio::test]
async fn the_slowest_are_found_beyond_the_newest_page() {
    let traces = play(700..1000, |tick| [web([cart(1 + (tick * 7_919) % 3_001)])]);
    let found =
        Server::with(&traces, Cluster::default()).await.json("/api/v1/traces?order=slowest&limit=20", 200).await;
    let mut slowest: Vec<_> = traces.iter().collect();
    slowest.sort_by_key(|trace| trace.root().start_ns - trace.root().last_ns());
    let ids: Vec<_> = found["traces"].as_array().unwrap().iter().map(|it| it["trace_id"].as_str().unwrap()).collect();
    assert_eq!(ids, slowest[..20].iter().map(|trace| trace.id.to_string()).collect::<Vec<_>>());
}
