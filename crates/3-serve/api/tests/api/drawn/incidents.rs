//! An incident lasts as long as its own harm does.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use reqpath_alerting::{Past, Watch};
use reqpath_api::v1::Mood;
use reqpath_catalog::{Alerting, AlertingCommand, EndReason};
use reqpath_records::{MILLISECOND_NS, Reason, SECOND_NS, Trace};
use reqpath_store::MemoryTraces;
use tokio::time::sleep;

use super::Score;
use super::mesh::{Breaker, Call, Effect, Fault, Mesh, call, route};
use super::replay::{Replay, Stage, second_of};
use crate::reach::send;
use crate::scene::{hop, play};
use crate::support::START_NS;

const EVER: i64 = i64::MAX;

fn fault(service: &'static str, effect: Effect, bouts: impl IntoIterator<Item = (Range<i64>, f64)>) -> Fault {
    Fault { service, effect, bouts: Vec::from_iter(bouts) }
}

fn shop(seed: u64, checkouts: f64, faults: impl IntoIterator<Item = Fault>) -> Mesh {
    let hints = Call { is_optional: true, ..call("hints", 2, []) };
    let routes = vec![
        route("GET /items", 40.0, call("catalog", 3, [call("cache", 1, []), hints])),
        route("POST /checkout", checkouts, call("orders", 3, [call("pay", 40, [])])),
    ];
    Mesh { seed, seconds: 170, routes, faults: Vec::from_iter(faults), steady_errors: None }
}

/// `orders` asks `stock` before `pay`.
fn with_stock(mut mesh: Mesh) -> Mesh {
    mesh.routes[1].entry.calls[0].calls.insert(0, call("stock", 4, []));
    mesh
}

/// It looks every 5 s. An operator may close each incident at once.
async fn watched(traces: &[Trace], closes: bool) -> Alerting {
    watched_beside(traces, &[], closes).await
}

async fn watched_beside(traces: &[Trace], unended: &[Trace], closes: bool) -> Alerting {
    let round_of = |trace: &Trace| (trace.root().start_ns - START_NS) / (5_000 * MILLISECOND_NS);
    let (store, stage) = (Arc::new(MemoryTraces::new([])), Stage::begin());
    let (mut watch, mut alerting) = (Watch::new(store.clone(), stage.clone()), Alerting::default());
    for more in traces.chunk_by(|a, b| round_of(a) == round_of(b)) {
        sleep(Duration::from_secs(5)).await;
        store.add(more);
        stage.hold(unended);
        let mut commands = watch.look_around(Past::of(&alerting)).await.unwrap();
        commands.extend(
            alerting.ongoing().filter(|_| closes).map(|it| AlertingCommand::Close { id: it.id, until_ms: it.id }),
        );
        commands.into_iter().for_each(|command| alerting.apply(command).unwrap());
    }
    alerting
}

async fn outline(mesh: Mesh) -> Vec<String> {
    let incidents = Replay::of(&mesh).await.incidents.into_iter();
    let state = |reason: Option<_>| reason.map_or("goes on".into(), |it| format!("{it:?}"));
    incidents.map(|(it, _)| format!("{} {}", it.charge.service, state(it.end_reason()))).collect()
}

#[tokio::test(start_paused = true)]
async fn it_goes_on_while_requests_time_out_though_the_newest_that_ended_are_well() {
    for (effect, share) in [(Effect::Hangs(30_000), 0.05), (Effect::Hangs(12_000), 0.03), (Effect::Slow(25_000), 0.1)] {
        assert_eq!(outline(shop(1, 30.0, [fault("orders", effect, [(25..EVER, share)])])).await, ["orders goes on"]);
    }
}

#[tokio::test(start_paused = true)]
async fn it_goes_on_while_a_fifth_of_a_rare_route_still_fails() {
    for seed in 1..4 {
        let mesh = |rest| shop(seed, 1.0, [fault("pay", Effect::Errors, [(50..75, 1.0), (75..EVER, rest)])]);
        assert_eq!([outline(mesh(0.2)).await, outline(mesh(0.0)).await], [["pay goes on"], ["pay NoLongerSeen"]]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slowdown_that_began_with_a_graver_fault_outlasts_it() {
    let faults = [fault("pay", Effect::Errors, [(50..85, 0.6)]), fault("cache", Effect::Slow(200), [(50..EVER, 1.0)])];
    assert_eq!(outline(shop(1, 10.0, faults)).await, ["pay AllClear", "cache goes on"]);
}

#[tokio::test(start_paused = true)]
async fn a_fixed_service_is_cleared_while_another_is_accused_with_a_hedge() {
    let faults = [fault("pay", Effect::Errors, [(35..55, 0.6)]), fault("gateway", Effect::Rejects, [(60..EVER, 0.7)])];
    assert_eq!(outline(shop(1, 10.0, faults)).await, ["pay AllClear", "gateway goes on"]);
}

#[tokio::test(start_paused = true)]
async fn it_begins_and_ends_when_its_harm_does() {
    for effect in [Effect::Errors, Effect::Slow(400)] {
        let replay = Replay::of(&shop(1, 20.0, [fault("pay", effect, [(47..73, 1.0)])])).await;
        let times = replay.incidents.iter().map(|(it, _)| [it.since_ms, it.end.unwrap().until_ms].map(second_of));
        assert_eq!(Vec::from_iter(times), [[47, 73]]);
    }
}

/// Roll-ups have steps of 10 s, so the onsets are spread over one.
#[tokio::test(start_paused = true)]
async fn certain_failures_are_declared_at_once_with_their_hedge() {
    for onset in 30..40 {
        let mesh =
            Mesh { seconds: onset + 15, ..shop(1, 20.0, [fault("orders", Effect::Errors, [(onset..EVER, 1.0)])]) };
        let incidents = Replay::of(&mesh).await.incidents;
        let outline =
            incidents.iter().map(|(it, _)| (&*it.charge.service, it.charge.is_sure, second_of(it.id) - onset <= 6));
        assert_eq!(Vec::from_iter(outline), [("orders", false, true)], "from {onset}");
    }
}

#[tokio::test(start_paused = true)]
async fn it_is_over_wherever_in_a_step_its_last_failure_falls() {
    for mended in [500, 501, 502, 503, 530] {
        let traces = play(0..125, |tick| [hop("web", "GET /", 5).failing_if((300..mended).contains(&tick))]);
        let end = watched(&traces, false).await.incidents[0].end;
        assert_eq!(end.map(|it| it.reason), Some(EndReason::AllClear), "at tick {mended}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hedged_one_becomes_sure_once_its_culprits_callees_are_cleared() {
    let mesh = Mesh { seconds: 70, ..shop(1, 20.0, [fault("orders", Effect::Errors, [(44..EVER, 0.5)])]) };
    let incidents = Replay::of(&mesh).await.incidents;
    assert_eq!(
        Vec::from_iter(incidents.iter().map(|(it, _)| (second_of(it.id) <= 50, it.charge.is_sure))),
        [(true, true)]
    );
}

#[tokio::test(start_paused = true)]
async fn a_caller_is_not_declared_in_haste_while_its_callee_is_in_trouble_too() {
    for (seed, culprit) in [(3_100_469, "stock"), (3_101_660, "hints")] {
        let incidents = Replay::of(&Mesh { seconds: 80, ..Mesh::draw(seed) }).await.incidents;
        assert_eq!(Vec::from_iter(incidents.iter().map(|(it, _)| &*it.charge.service)), [culprit]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slowdown_that_returns_keeps_its_slow_traces_each_time_and_no_usual_ones() {
    for (bouts, slow_ms) in [(&[50..80, 150..190][..], 400), (&[50..80, 200..230, 420..450], 150)] {
        let is_slow = |second| bouts.iter().any(|bout| bout.contains(&second));
        let seconds = 0..bouts[bouts.len() - 1].end + 5;
        let traces = play(seconds, |tick| [hop("web", "GET /", if is_slow(tick / 10) { slow_ms } else { 5 })]);
        let incidents = watched(&traces, false).await.incidents;
        assert_eq!(incidents.len(), bouts.len());
        for (incident, bout) in incidents.iter().zip(bouts) {
            let at_ns = START_NS + (bout.start + 10) * 1000 * MILLISECOND_NS;
            let is_kept =
                |ms: i64| incident.slow.hold(["web".into(), "GET /".into()], at_ns, Some(ms * MILLISECOND_NS));
            assert_eq!([4, slow_ms * 9 / 10].map(is_kept), [false, true], "{bout:?}: {:?}", incident.slow);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_slowdown_after_a_hiccup_keeps_its_slow_traces() {
    let is_slow = |tick| (800..820).contains(&tick) || tick >= 1500;
    let traces = play(0..190, |tick| [hop("web", "GET /", if is_slow(tick) { 400 } else { 5 })]);
    let incidents = watched(&traces, false).await.incidents;
    assert_eq!(Vec::from_iter(incidents.iter().map(|it| second_of(it.since_ms))), [150]);
    let (entry, at_ns) = (["web".into(), "GET /".into()], START_NS + 160_000 * MILLISECOND_NS);
    assert!(incidents[0].slow.hold(entry, at_ns, Some(360 * MILLISECOND_NS)), "they pass for usual");
}

#[tokio::test(start_paused = true)]
async fn drawn_hiccups_cost_an_incident_none_of_its_slow_traces_and_keep_no_usual_ones() {
    use crate::support::{lot, seeds};
    for seed in seeds(4) {
        let hiccups = [0, 1, 2].map(|number| (lot((seed, number)) % 2_600) as i64 + 200);
        let is_slow = |tick| tick >= 3_000 || hiccups.iter().any(|&from| (from..from + 10 + from % 15).contains(&tick));
        let own_ms = |tick| if is_slow(tick) { 400 } else { 5 + (lot((seed, tick)) % 10) as i64 };
        let rare = |tick| (tick % 7 == 0).then(|| hop("web", "POST /", own_ms(tick)));
        let traces = play(0..330, |tick| [hop("web", "GET /", own_ms(tick))].into_iter().chain(rare(tick)));
        let incidents = watched(&traces, false).await.incidents;
        for method in ["GET /", "POST /"] {
            let (entry, at_ns) = (["web".into(), method.into()], START_NS + 310_000 * MILLISECOND_NS);
            let holds = |ms: i64| incidents.iter().any(|it| it.slow.hold(entry, at_ns, Some(ms * MILLISECOND_NS)));
            assert!(holds(360) && !holds(12), "seed {seed}, {method}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_declares_none_for_the_requests_of_its_backup() {
    let traces = play(0..45, |tick| [hop("web", "GET /", 5).failing_if(tick >= 380)]);
    for (restored_ms, is_declared) in [(0, true), (START_NS / MILLISECOND_NS + 45_000, false)] {
        let mut watch = Watch::new(Arc::new(MemoryTraces::new(&traces)), Stage::begin());
        let (mut alerting, mut commands) = (Alerting::default(), Vec::new());
        alerting.restored_ms = restored_ms;
        sleep(Duration::from_secs(46)).await;
        for _ in 0..15 {
            commands.extend(watch.look_around(Past::of(&alerting)).await.unwrap());
            sleep(Duration::from_secs(2)).await;
        }
        assert_eq!(!commands.is_empty(), is_declared);
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_slowdown_comes_back_only_if_it_gets_worse() {
    let own_ms = |second| [5, 100, 900][usize::from(second >= 60) + usize::from(second >= 900)];
    let traces = play(0..940, |tick| [hop("web", "GET /", own_ms(tick / 10))]);
    let alerting = watched(&traces, true).await;
    assert_eq!(Vec::from_iter(alerting.incidents.iter().map(|it| second_of(it.since_ms))), [60, 900]);
}

#[tokio::test(start_paused = true)]
async fn faults_that_begin_together_on_different_routes_are_two() {
    let faults = ["pay", "cache"].map(|service| fault(service, Effect::Errors, [(50..EVER, 0.5)]));
    assert_eq!(outline(shop(1, 10.0, faults)).await, ["cache goes on", "pay goes on"]);
}

/// A breaker that lets half of the calls through leaves the same records.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "they are one")]
async fn known_issue_faults_that_begin_together_on_one_route_are_two() {
    let faults =
        [("catalog", 0.5), ("cache", 1.0)].map(|(service, share)| fault(service, Effect::Errors, [(50..EVER, share)]));
    assert_eq!(outline(shop(1, 10.0, faults)).await.len(), 2, "they are one");
}

#[tokio::test(start_paused = true)]
async fn they_are_two_if_neither_explains_the_other_and_each_ends_by_itself() {
    let faults = [fault("stock", Effect::Errors, [(45..EVER, 0.2)]), fault("pay", Effect::Refuses, [(45..90, 0.5)])];
    let incidents = Replay::of(&with_stock(shop(2, 25.0, faults))).await.incidents;
    let outline = incidents.iter().map(|(it, end)| (&*it.charge.service, second_of(it.id) < 70, end.is_some()));
    assert_eq!(Vec::from_iter(outline), [("pay", true, true), ("stock", true, false)]);
}

#[tokio::test(start_paused = true)]
async fn it_ends_though_its_culprit_is_no_longer_reached_but_not_for_another_routes_outage() {
    for (dead, expected) in [("orders", "pay NoLongerSeen"), ("catalog", "pay goes on")] {
        let faults =
            [fault("pay", Effect::Slow(600), [(40..EVER, 1.0)]), fault(dead, Effect::Refuses, [(80..EVER, 1.0)])];
        assert_eq!(outline(Mesh { seconds: 190, ..shop(1, 10.0, faults) }).await[0], expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rest_that_retries_mostly_get_past_keeps_it_going() {
    for (seed, rest, expected) in [(1, 0.1, "pay goes on"), (2, 0.1, "pay goes on"), (1, 0.0, "pay AllClear")] {
        let mut mesh = shop(seed, 20.0, [fault("pay", Effect::Errors, [(45..80, 0.7), (80..EVER, rest)])]);
        mesh.routes[1].entry.calls[0].calls[0].is_retried = true;
        assert_eq!(outline(mesh).await, [expected]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_few_requests_that_never_end_keep_it_going_for_minutes() {
    let faults = [fault("orders", Effect::Hangs(900_000), [(60..80, 0.5), (80..EVER, 0.03)])];
    let replay = Replay::of(&Mesh { seconds: 400, ..shop(1, 30.0, faults) }).await;
    assert_eq!(Vec::from_iter(replay.incidents.iter().map(|it| it.1)), [None]);
    assert!(replay.overviews.iter().all(|(period, finding)| period[1] <= 70 || finding.mood != Mood::Calm));
}

/// It is far under a tenth of the harm, and sooner or later half a minute has hardly any of it.
#[tokio::test(start_paused = true)]
async fn a_faint_rest_of_a_fault_keeps_it_going() {
    let faults = [fault("orders", Effect::Errors, [(60..80, 0.5), (80..EVER, 0.012)])];
    let ended_at = Replay::of(&Mesh { seconds: 300, ..shop(1, 30.0, faults) }).await.incidents[0].1;
    assert_eq!(ended_at, None, "it ended early");
}

#[tokio::test(start_paused = true)]
async fn a_shift_to_its_culprits_slower_route_does_not_prolong_it() {
    let traces = play(0..170, |tick| match tick % 10 < if tick < 900 { 1 } else { 5 } {
        true => [hop("web", "GET /report", 100)],
        false => [hop("web", "GET /", if (500..900).contains(&tick) { 200 } else { 5 })],
    });
    assert_eq!(watched(&traces, false).await.incidents[0].end.map(|end| second_of(end.until_ms)), Some(90));
}

#[tokio::test(start_paused = true)]
async fn that_of_a_consumer_lasts_while_some_of_its_messages_fail() {
    for (every, goes_on) in [(15, true), (i64::MAX, false)] {
        let fails = |tick| tick >= 500 && (tick < 800 || tick % every == 0);
        let traces =
            play(0..200, |tick| [hop("worker", "process labels", 5).exchange("process").failing_if(fails(tick))]);
        let incidents = watched(&traces, false).await.incidents;
        assert_eq!(Vec::from_iter(incidents.iter().map(|it| it.end.is_none())), [goes_on]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slowdown_that_turns_into_failures_says_so() {
    let faults = [fault("pay", Effect::Slow(400), [(40..90, 1.0)]), fault("pay", Effect::Errors, [(90..EVER, 1.0)])];
    let incidents = Replay::of(&shop(1, 10.0, faults)).await.incidents;
    assert_eq!(Vec::from_iter(incidents.iter().map(|(it, end)| (it.charge.is_failing, *end))), [(true, None)]);
}

#[tokio::test(start_paused = true)]
async fn a_few_stalls_beside_a_mild_slowdown_do_not_prolong_it() {
    let own_ms = |tick| {
        if !(500..900).contains(&tick) {
            10
        } else if tick % 25 == 0 {
            150
        } else {
            90
        }
    };
    let incidents = watched(&play(0..135, |tick| [hop("web", "GET /", own_ms(tick))]), false).await.incidents;
    assert!(incidents[0].end.is_some());
}

#[tokio::test(start_paused = true)]
async fn that_of_a_consumer_on_a_timer_lasts_until_it_is_back() {
    for (back, goes_on) in [(i64::MAX, true), (2_700, false)] {
        let round = |tick: i64| match tick {
            _ if tick == back => 1_800,
            _ if tick % 300 == 0 && (tick <= 900 || tick > back) => 300,
            _ => 0,
        };
        let work = |tick| vec![hop("worker", "process labels", 5).exchange("process"); round(tick)];
        let traces = play(0..330, |tick| work(tick).into_iter().chain([hop("web", "GET /", 2).calling([send()])]));
        let incidents = watched(&traces, false).await.incidents;
        assert_eq!(Vec::from_iter(incidents.iter().map(|it| it.end.is_none())), [goes_on]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_one_on_a_route_begins_with_its_own_harm() {
    for (first, second) in [(Effect::Errors, Effect::Errors), (Effect::Slow(300), Effect::Slow(900))] {
        let faults = [fault("pay", first, [(35..EVER, 0.6)]), fault("stock", second, [(77..EVER, 1.0)])];
        let incidents = Replay::of(&Mesh { seconds: 110, ..with_stock(shop(1, 20.0, faults)) }).await.incidents;
        assert_eq!(Vec::from_iter(incidents.iter().map(|(it, _)| second_of(it.since_ms))), [35, 77], "{first:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_soon_after_a_closed_one_gets_its_own_eight_minutes_later() {
    // The share of failures in fifths: from 30 s, from 65 s and from 130 s.
    for (fifths, incidents) in [([5, 5, 5], 1), ([1, 1, 1], 1), ([1, 0, 5], 2), ([5, 0, 5], 2), ([1, 1, 5], 2)] {
        let fails = |tick: i64| tick >= 300 && tick % 5 < fifths[usize::from(tick >= 650) + usize::from(tick >= 1_300)];
        let traces = play(0..560, |tick| (tick % 3 == 0).then(|| hop("web", "GET /", 5).failing_if(fails(tick))));
        assert_eq!(watched(&traces, true).await.incidents.len(), incidents);
    }
}

#[tokio::test(start_paused = true)]
async fn a_breaker_that_closes_after_its_callees_fix_gets_none() {
    for (mended, closed) in [(1_040, 1_060), (1_000, 1_050), (1_080, 1_180), (930, 1_400), (2_700, 2_740)] {
        let traces = play(0..closed / 10 + 50, |tick| {
            [0, 1].map(|n| {
                let (is_open, fails) =
                    ((450..closed).contains(&tick) && (tick % 25, n) != (0, 0), (300..mended).contains(&tick));
                let call = (!is_open).then(|| hop("pay", "POST /charges", 40).failing_if(fails));
                let orders = hop("orders", "POST /orders", 3).calling(call).failing_if(is_open || fails);
                hop("web", "POST /checkout", 1).calling([orders]).failing_if(is_open || fails)
            })
        });
        let incidents = watched(&traces, false).await.incidents;
        let outline = incidents.iter().map(|it| (&*it.charge.service, it.end.map(|it| second_of(it.until_ms))));
        assert_eq!(Vec::from_iter(outline), [("pay", Some(closed / 10))]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lasting_rise_to_about_one_percent_keeps_it_going() {
    for seed in 1..3 {
        let faults = [fault("catalog", Effect::Errors, [(120..EVER, 0.012)])];
        assert_eq!(outline(Mesh { seconds: 300, ..shop(seed, 1.0, faults) }).await, ["catalog goes on"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_fails_just_after_its_callees_outage_gets_its_own() {
    for (effect, onset, share) in [(Effect::Refuses, 76, 0.6), (Effect::Refuses, 83, 1.0), (Effect::Errors, 77, 1.0)] {
        let faults = [fault("pay", effect, [(40..68, 1.0)]), fault("orders", Effect::Errors, [(onset..EVER, share)])];
        let Replay { overviews, incidents, .. } = Replay::of(&shop(3, 12.0, faults)).await;
        for (period, finding) in overviews.iter().filter(|(period, _)| period[0] >= onset) {
            assert_eq!(finding.place.as_ref().map(|it| &*it.service), Some("orders"), "{effect:?} {period:?}");
        }
        let outline =
            incidents.iter().map(|(it, end)| (&*it.charge.service, second_of(it.id) < onset + 40, end.is_some()));
        assert_eq!(Vec::from_iter(outline), [("pay", true, true), ("orders", true, false)], "{effect:?} {onset}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_optional_callees_errors_are_no_first_attempt_at_the_next_callee() {
    let faults = [fault("stock", Effect::Errors, [(45..EVER, 1.0)]), fault("pay", Effect::Errors, [(45..EVER, 0.4)])];
    let mut mesh = Mesh { seconds: 90, ..with_stock(shop(1, 10.0, faults)) };
    mesh.routes[1].entry.calls[0].calls[0].is_optional = true;
    assert_eq!(outline(mesh).await[0], "pay goes on");
}

#[tokio::test(start_paused = true)]
async fn the_end_of_a_short_bout_of_very_slow_requests_withholds_the_all_clear() {
    let mesh = Mesh { seconds: 140, ..shop(1, 20.0, [fault("pay", Effect::Slow(12_000), [(71..80, 0.6)])]) };
    let overviews = Replay::of(&mesh).await.overviews;
    assert!(overviews.iter().any(|(period, finding)| *period == [76, 136] && finding.mood != Mood::Calm));
}

#[tokio::test(start_paused = true)]
async fn a_caller_whose_instances_come_back_one_by_one_gets_none() {
    for (is_refused, closed) in [(true, [830, 830, 830]), (true, [710, 930, 1_240]), (false, [720, 860, 1_130])] {
        let traces = play(0..170, |tick| {
            [0, 1, 2].map(|instance| {
                let (is_down, pay) = ((300..700).contains(&tick), hop("pay", "POST /charges", 40));
                let is_open = (340..closed[usize::from(instance)]).contains(&tick) && !(is_down && tick % 50 == 0);
                let call = if is_down && is_refused { pay.refused() } else { pay.failing_if(is_down) };
                let orders = hop("orders", "POST /orders", 3).on_instance(instance).calling((!is_open).then_some(call));
                hop("web", "POST /checkout", 1)
                    .calling([orders.failing_if(is_open || is_down)])
                    .failing_if(is_open || is_down)
            })
        });
        let incidents = watched(&traces, false).await.incidents;
        assert_eq!(Vec::from_iter(incidents.iter().map(|it| &*it.charge.service)), ["pay"], "{closed:?}");
    }
}

/// It opens after five failures, and then lets one call through every 10 s.
#[tokio::test(start_paused = true)]
async fn a_caller_whose_breaker_opens_after_five_failures_gets_none() {
    for onset in [400, 413, 426, 439] {
        let traces = play(0..90, |tick| {
            let (fails, is_open) = (tick >= onset, tick >= onset + 5 && (tick - onset - 4) % 100 != 0);
            let stock = (!is_open).then(|| hop("stock", "GET /stock", 20).failing_if(fails));
            let calls = [hop("prices", "GET /prices", 20)].into_iter().chain(stock);
            let orders = hop("orders", "GET /orders", 1).calling(calls).failing_if(fails);
            [hop("web", "GET /orders", 1).calling([orders]).failing_if(fails)]
        });
        let incidents = watched(&traces, false).await.incidents;
        let services = Vec::from_iter(incidents.iter().map(|it| &*it.charge.service));
        assert!(!services.contains(&"orders"), "the healthy caller has an incident: {services:?} from tick {onset}");
        assert_eq!(services, ["stock"]);
    }
}

/// From 40 s, `stock` fails 60% of its calls. From 65 s, `audit` hangs, and no request waits for it.
#[tokio::test(start_paused = true)]
async fn that_of_a_retried_callee_goes_on_when_an_unawaited_one_hangs() {
    let audit = |tick: i64, own_ms| (tick % 3 == 0).then(|| hop("audit", "GET /status", own_ms).unawaited());
    for (hangs_from, complaint) in [(EVER, "it ended by itself"), (650, "it ended beside the hang")] {
        let hung = |tick| audit(tick, 900_000).filter(|_| tick >= hangs_from);
        let traces = play(0..130, |tick| {
            let failures = if tick < 400 { 0 } else { [0, 1, 0, 3, 2, 0, 1, 6, 0, 2][tick as usize % 10] };
            let tries = (0..=failures).map(|n| hop("stock", "GET /stock", 20).failing_if(n < failures));
            let calls = audit(tick, 20).into_iter().chain([hop("prices", "GET /prices", 20)]).chain(tries);
            let orders = hop("orders", "GET /orders", 1 + 150 * failures).calling(calls);
            // A trace with an open call is not stored yet.
            hung(tick).is_none().then(|| hop("web", "GET /orders", 1).calling([orders]))
        });
        let unended = play(0..130, |tick| hung(tick).map(|it| it.called_by("orders")));
        let incidents = watched_beside(&traces, &unended, false).await.incidents;
        let incident = incidents.iter().find(|it| it.charge.service == "stock").expect("stock has an incident");
        assert_eq!(incident.end_reason(), None, "{complaint}");
    }
}

/// A fleet of copies fails in bursts too, since each of its chance failures comes once in every copy.
#[tokio::test(start_paused = true)]
async fn a_few_bursts_among_many_requests_get_none_and_as_many_scattered_failures_do() {
    let in_bursts = |tick: i64, copy: i64| [431, 468].contains(&tick) && copy < 10;
    let scattered = |tick: i64, copy: i64| (430..470).contains(&tick) && tick % 2 == 0 && copy == 0;
    for (fails, incidents) in [(in_bursts as fn(i64, i64) -> bool, 0), (scattered, 1)] {
        let traces = play(0..65, |tick| (0..20).map(move |copy| hop("web", "GET /", 5).failing_if(fails(tick, copy))));
        assert_eq!(watched(&traces, false).await.incidents.len(), incidents);
    }
}

#[tokio::test(start_paused = true)]
async fn those_beyond_four_are_told_as_one_for_as_long_as_they_last() {
    const SERVICES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
    for (mended, goes_on) in [(EVER, true), (1_700, false)] {
        let traces = play(0..230, |tick| {
            let fails = move |at: i64| tick >= 300 + 200 * at && (at < 4 || tick < mended);
            (0..).zip(SERVICES).map(move |(at, service)| hop(service, "GET /", 5).failing_if(fails(at)))
        });
        let incidents = watched(&traces, false).await.incidents;
        let services = Vec::from_iter(incidents.iter().map(|it| &*it.charge.service));
        assert_eq!(services, ["a", "b", "c", "d", "(other)"]);
        assert_eq!(incidents[4].end.is_none(), goes_on);
        assert!(!goes_on || incidents[4].charge.headline.ends_with(": e, f"), "{}", incidents[4].charge.headline);
    }
}

/// One request in 30 fails, or six in a row of 96, with a pause that is long enough for a tenth to have shown.
#[tokio::test(start_paused = true)]
async fn it_is_not_over_while_under_a_tenth_of_an_outage_goes_on() {
    for (every, ticks, is_over) in [(150, 1, false), (480, 30, false), (EVER, 0, true)] {
        let fails = |tick: i64| (450..700).contains(&tick) || tick >= 700 && (tick - 670) % every < ticks;
        let traces = play(0..170, |tick| (tick % 5 == 0).then(|| hop("web", "GET /", 5).failing_if(fails(tick))));
        let incidents = watched(&traces, false).await.incidents;
        assert_eq!(incidents[0].end_reason() == Some(EndReason::AllClear), is_over);
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_ends_with_too_few_requests_says_how_much_harm_may_be_left() {
    let replay = Replay::of(&shop(1, 1.0, [fault("pay", Effect::Errors, [(50..75, 1.0)])])).await;
    let incident = &replay.incidents[0].0;
    assert_eq!(incident.end_reason(), Some(EndReason::NoLongerSeen));
    assert!(incident.charge.detail.ends_with("% are still harmed."), "{}", incident.charge.detail);
}

/// That is under a fifth of a percent of its requests.
#[tokio::test(start_paused = true)]
async fn that_of_a_busy_service_is_not_over_while_a_request_fails_every_twelve_seconds() {
    for (every, is_over) in [(120, false), (EVER, true)] {
        let fails = |tick: i64, copy| (300..500).contains(&tick) || tick >= 500 && (tick % every, copy) == (0, 0);
        let traces = play(0..110, |tick| (0..5).map(move |copy| hop("web", "GET /", 5).failing_if(fails(tick, copy))));
        let incidents = watched(&traces, false).await.incidents;
        assert_eq!(incidents[0].end_reason() == Some(EndReason::AllClear), is_over);
    }
}

#[tokio::test(start_paused = true)]
async fn calls_that_come_back_when_a_breaker_closes_are_no_flood() {
    let meshes = [(30..130, 0.03), (40..100, 0.005), (25..150, 0.005)].map(|(seconds, trials)| {
        let breaker = Some(Breaker { lag: 20, trials, is_armed: true.into() });
        let hints = Call { is_optional: true, breaker, ..call("hints", 150, []) };
        let routes = vec![route("GET /items", 10.0, call("catalog", 3, [call("cache", 1, []), hints]))];
        Mesh { routes, seconds: 200, ..shop(1, 0.0, [fault("hints", Effect::Refuses, [(seconds, 1.0)])]) }
    });
    assert_eq!(Score::of(meshes).await.breaches, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_callees_failures_do_not_explain_the_gap_in_its_calls_before_them() {
    let faults = [fault("orders", Effect::Errors, [(40..78, 1.0)]), fault("pay", Effect::Errors, [(78..EVER, 0.5)])];
    let mut mesh = Mesh { seconds: 104, ..shop(1, 5.0, faults) };
    mesh.routes.remove(0);
    // Until it gives good answers too, its first failures look like a breaker's trials.
    let overviews = Replay::of(&mesh).await.overviews.into_iter();
    for (period, finding) in overviews.filter(|&([since, until], _)| since < 78 && until >= 84) {
        let is_callees = finding.sure && finding.place.is_some_and(|it| it.service == "pay");
        assert!(!is_callees, "{period:?}: {}", finding.headline);
    }
}

/// Batches of 18 requests take 6 s. The newest seconds' answers are not in traces yet, and some request always fails.
#[tokio::test(start_paused = true)]
async fn long_requests_that_come_together_get_none_unless_they_hang() {
    for (onsets, later_ms, expected) in [(&[480][..], 5, 0), (&[200, 480], 5, 0), (&[200, 480], 900_000, 1)] {
        let mut traces = play(0..80, |tick| {
            let audit = |own_ms, count| vec![hop("audit", "GET /slots", own_ms); count];
            let batch = audit(6_000, if onsets.contains(&tick) { 18 } else { 0 });
            let web = hop("web", "GET /", 5).failing_if(tick % 100 == 0);
            [batch, audit(if tick >= 480 { later_ms } else { 5 }, 2), vec![web]].concat()
        });
        traces.sort_by_key(|it| it.root().last_ns());
        let (store, stage) = (Arc::new(MemoryTraces::new([])), Stage::begin());
        let (mut watch, mut unended, mut declared) = (Watch::new(store.clone(), stage.clone()), &traces[..], 0);
        for second in (1..80).step_by(2) {
            sleep(Duration::from_secs(if second == 1 { 1 } else { 2 })).await;
            let sealed = unended.partition_point(|it| it.root().last_ns() <= START_NS + (second - 6) * SECOND_NS);
            store.add(unended.split_off(..sealed).unwrap());
            stage.hold(unended);
            declared |= watch.look_around(Past::of(&Alerting::default())).await.unwrap().len();
            let finding = watch.overview(Default::default()).await.unwrap().finding;
            let is_repeat = onsets.len() > 1 && expected == 0 && second > 40;
            assert!(!is_repeat || !finding.headline.contains("hold"), "second {second}: {}", finding.headline);
        }
        assert_eq!(declared, expected, "{onsets:?}, {later_ms} ms");
    }
}

/// A firewall drops the callee's packets, so its requests stay open after their callers have given up.
#[tokio::test(start_paused = true)]
async fn it_ends_though_requests_that_nobody_waits_for_stay_open() {
    let traces = play(0..130, |tick| match (400..700).contains(&tick) {
        true => [hop("web", "GET /", 1).calling([hop("cache", "GET", 500).timed_out()]).failing_if(true)],
        false => [hop("web", "GET /", 1).calling([hop("cache", "GET", 1)])],
    });
    let unended = play(0..130, |tick| (400..412).contains(&tick).then(|| hop("cache", "GET", 900_000)));
    let incidents = watched_beside(&traces, &unended, false).await.incidents;
    assert_eq!(Vec::from_iter(incidents.iter().map(|it| it.end.map(|end| second_of(end.until_ms)))), [Some(70)]);
}

/// From 50 s on, only the records of `hints` are left. It has always failed a fifth of its calls.
#[tokio::test(start_paused = true)]
async fn a_dead_agent_pages_only_if_more_of_its_hosts_calls_fail_than_did() {
    for (later_fifths, expected) in [(1, 0), (5, 1)] {
        let mut traces = play(0..330, |tick| {
            let hints =
                hop("hints", "GET /hints", 2).failing_if(tick % 5 < if tick >= 2_800 { later_fifths } else { 1 });
            [if tick < 500 { hop("orders", "POST /orders", 5).calling([hints]) } else { hints }]
        });
        let reason = Reason { code: "peer_unproven".into(), subject: Some("orders".into()) };
        traces[500..].iter_mut().for_each(|it| it.reasons = vec![reason]);
        let incidents = watched(&traces, false).await.incidents;
        assert_eq!(Vec::from_iter(incidents.iter().map(|it| second_of(it.id) > 280)), vec![true; expected]);
    }
}

/// From 80 s on, the calls of `cart`, whose agent is silent, count as requests. `hints` has always failed three in ten.
#[tokio::test(start_paused = true)]
async fn nor_does_it_page_for_steady_errors_beside_anothers_outage() {
    let mut traces = play(0..130, |tick| {
        let fails = (700..980).contains(&tick);
        let calls =
            [hop("hints", "GET /hints", 2).failing_if(tick % 10 < 3), hop("pay", "POST /", 2).failing_if(fails)];
        let cart = hop("cart", "POST /carts", 2).failing_if(fails);
        let web = |cart| hop("web", "GET /", 1).calling([cart]).failing_if(fails);
        let roots = if tick < 800 {
            vec![web(cart.calling(calls))]
        } else {
            [&[web(cart.without_callee())][..], &calls].concat()
        };
        [roots.clone(), roots].concat()
    });
    let reason = Reason { code: "peer_unproven".into(), subject: Some("cart".into()) };
    traces[1_600..].iter_mut().for_each(|it| it.reasons = vec![reason]);
    let incidents = watched(&traces, false).await.incidents;
    let services = Vec::from_iter(incidents.iter().map(|it| &*it.charge.service));
    assert!(services.contains(&"pay") && !services.contains(&"hints"), "{services:?}");
}
