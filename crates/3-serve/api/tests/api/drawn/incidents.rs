//! An incident lasts as long as its own harm does.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use reqpath_api::v1::Mood;
use reqpath_api::{Past, Watch};
use reqpath_catalog::{Oversight, OversightCommand};
use reqpath_records::{MILLISECOND_NS, Trace};
use reqpath_store::MemoryTraces;
use tokio::time::sleep;

use super::mesh::{Call, Effect, Fault, Mesh, call, route};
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

/// It looks every 5 s. An operator may close each incident at once.
async fn watched(traces: &[Trace], closes: bool) -> Oversight {
    let round_of = |trace: &Trace| (trace.root().start_ns - START_NS) / (5_000 * MILLISECOND_NS);
    let store = Arc::new(MemoryTraces::new([]));
    let (mut watch, mut oversight) = (Watch::new(store.clone(), Stage::begin()), Oversight::default());
    for more in traces.chunk_by(|a, b| round_of(a) == round_of(b)) {
        sleep(Duration::from_secs(5)).await;
        store.add(more);
        let mut commands = watch.look_around(Past::of(&oversight)).await.unwrap();
        commands.extend(
            oversight.ongoing().filter(|_| closes).map(|it| OversightCommand::Close { id: it.id, until_ms: it.id }),
        );
        commands.into_iter().for_each(|command| oversight.apply(command).unwrap());
    }
    oversight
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
        assert_eq!([outline(mesh(0.2)).await, outline(mesh(0.0)).await], [["pay goes on"], ["pay AllClear"]]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slowdown_that_began_with_a_graver_fault_outlasts_it() {
    let faults = [fault("pay", Effect::Errors, [(50..85, 0.6)]), fault("cache", Effect::Slow(200), [(50..EVER, 1.0)])];
    assert_eq!(outline(shop(1, 10.0, faults)).await, ["pay AllClear", "cache goes on"]);
}

#[tokio::test(start_paused = true)]
async fn a_mended_service_is_cleared_while_another_is_accused_with_a_hedge() {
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

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_declares_none_for_the_requests_of_its_backup() {
    let traces = play(0..45, |tick| [hop("web", "GET /", 5).failing_if(tick >= 380)]);
    for (restored_ms, is_declared) in [(0, true), (START_NS / MILLISECOND_NS + 45_000, false)] {
        let mut watch = Watch::new(Arc::new(MemoryTraces::new(&traces)), Stage::begin());
        let (mut oversight, mut commands) = (Oversight::default(), Vec::new());
        oversight.restored_ms = restored_ms;
        sleep(Duration::from_secs(46)).await;
        for _ in 0..15 {
            commands.extend(watch.look_around(Past::of(&oversight)).await.unwrap());
            sleep(Duration::from_secs(2)).await;
        }
        assert_eq!(!commands.is_empty(), is_declared);
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_slowdown_comes_back_only_if_it_gets_worse() {
    let own_ms = |second| [5, 100, 900][usize::from(second >= 60) + usize::from(second >= 900)];
    let traces = play(0..940, |tick| [hop("web", "GET /", own_ms(tick / 10))]);
    let oversight = watched(&traces, true).await;
    assert_eq!(Vec::from_iter(oversight.incidents.iter().map(|it| second_of(it.since_ms))), [60, 900]);
}

#[tokio::test(start_paused = true)]
async fn faults_that_begin_together_on_different_routes_are_two() {
    let faults = ["pay", "cache"].map(|service| fault(service, Effect::Errors, [(50..EVER, 0.5)]));
    assert_eq!(outline(shop(1, 10.0, faults)).await, ["cache goes on", "pay goes on"]);
}

/// The lesser may be the other's echo.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "they are one")]
async fn known_issue_faults_that_begin_together_on_one_route_are_two() {
    let faults =
        [("catalog", 0.5), ("cache", 1.0)].map(|(service, share)| fault(service, Effect::Errors, [(50..EVER, share)]));
    assert_eq!(outline(shop(1, 10.0, faults)).await.len(), 2, "they are one");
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
