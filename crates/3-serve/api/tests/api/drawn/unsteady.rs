//! Each service is judged by its own harm, whatever else goes on, however slow looks are and whoever leads.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use reqpath_alerting::{Past, Watch};
use reqpath_catalog::{Alerting, AlertingCommand, Charge, Incident, Routing, Severity};
use reqpath_records::Trace;
use reqpath_store::MemoryTraces;
use tokio::time::sleep;

use super::replay::{Stage, second_of};
use crate::scene::{Hop, hop, play};
use crate::support::START_NS;

const EVER: i64 = i64::MAX;

#[derive(Clone, Copy, PartialEq)]
enum Second {
    Passes,
    Looks,
    /// And a new leader looks.
    Elects,
}

fn promptly(second: i64) -> Second {
    if second % 2 == 0 { Second::Looks } else { Second::Passes }
}

/// Each incident with the second in which its end was declared.
async fn watched(traces: &[Trace], pace: impl Fn(i64) -> Second) -> Vec<(Incident, Option<i64>)> {
    let (store, stage) = (Arc::new(MemoryTraces::new([])), Stage::begin());
    let (mut watch, mut alerting, mut ends) =
        (Watch::new(store.clone(), stage.clone()), Alerting::default(), Vec::new());
    let second_of = |trace: &Trace| second_of(trace.root().start_ns / 1_000_000);
    for (second, more) in (1..).zip(traces.chunk_by(|a, b| second_of(a) == second_of(b))) {
        sleep(Duration::from_secs(1)).await;
        store.add(more);
        match pace(second) {
            Second::Passes => continue,
            Second::Looks => {}
            Second::Elects => watch = Watch::new(store.clone(), stage.clone()),
        }
        let commands = watch.look_around(Past::of(&alerting)).await.unwrap();
        let progress = watch.progress().map(AlertingCommand::Watched);
        progress.into_iter().chain(commands).for_each(|command| alerting.apply(command).unwrap());
        ends.resize(alerting.incidents.len(), None);
        ends.iter_mut().zip(&alerting.incidents).for_each(|(end, it)| *end = end.or(it.end.map(|_| second)));
    }
    alerting.incidents.into_iter().zip(ends).collect()
}

fn outline(incidents: &[(Incident, Option<i64>)]) -> Vec<String> {
    let severity = |it: &Incident| it.routing.as_ref().unwrap().severities.last().unwrap().word();
    incidents.iter().map(|(it, _)| format!("{} {}", it.charge.service, severity(it))).collect()
}

fn dates((incident, _): &(Incident, Option<i64>)) -> [i64; 2] {
    [second_of(incident.since_ms), incident.end.map_or(EVER, |end| second_of(end.until_ms))]
}

/// An entry with one callee, which is slow in some seconds and fails in others.
fn pair(names: [&'static str; 2], tick: i64, slow: Range<i64>, fails: Range<i64>) -> Hop {
    let (own_ms, fails) = (if slow.contains(&(tick / 10)) { 400 } else { 10 }, fails.contains(&(tick / 10)));
    hop(names[0], "GET /", 1).calling([hop(names[1], "POST /", own_ms).failing_if(fails)]).failing_if(fails)
}

fn pay(tick: i64, slow: Range<i64>, fails: Range<i64>) -> Hop {
    pair(["checkout", "pay"], tick, slow, fails)
}

#[tokio::test(start_paused = true)]
async fn harm_between_two_slow_looks_is_declared_with_its_dates_and_a_hiccup_is_not() {
    for apart in [25, 70] {
        for (slow, fails, expected) in
            [(0..0, 82..97, Some("pay critical")), (80..115, 0..0, Some("pay warning")), (88..93, 0..0, None)]
        {
            let traces = play(0..430, |tick| [pay(tick, slow.clone(), fails.clone())]);
            let incidents = watched(&traces, |it| if it % apart == 0 { Second::Looks } else { Second::Passes }).await;
            assert_eq!(outline(&incidents), Vec::from_iter(expected), "{apart} s apart");
            let harm = [slow.start.max(fails.start), slow.end.max(fails.end)];
            assert!(incidents.iter().all(|it| dates(it) == harm), "{apart} s apart: {:?}", dates(&incidents[0]));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_leader_tells_of_the_present_first_and_then_of_each_outage_that_nobody_watched() {
    let search = |tick| pair(["site", "search"], tick, 0..0, 495..EVER);
    let traces = play(0..600, |tick| [pay(tick, 0..0, if tick < 2_000 { 100..120 } else { 300..330 }), search(tick)]);
    let pace = |second| match second {
        61..500 => Second::Passes,
        500 => Second::Elects,
        _ => promptly(second),
    };
    let mut incidents = watched(&traces, pace).await;
    incidents.sort_by_key(|it| it.0.since_ms);
    assert_eq!(Vec::from_iter(incidents.iter().map(dates)), [[100, 120], [300, 330], [495, EVER]]);
    assert!(second_of(incidents[2].0.id) <= 510);
}

#[tokio::test(start_paused = true)]
async fn changing_leaders_neither_delay_nor_misdate_an_end() {
    let traces = play(0..130, |tick| [pay(tick, 0..0, 30..60)]);
    let pace = |second| match second % 20 {
        10..15 => Second::Passes,
        15 => Second::Elects,
        _ => promptly(second),
    };
    let incidents = watched(&traces, pace).await;
    assert_eq!(Vec::from_iter(incidents.iter().map(dates)), [[30, 60]]);
    assert!(incidents[0].1 <= Some(110), "{:?}", incidents[0].1);
}

#[tokio::test(start_paused = true)]
async fn a_hedged_outage_is_declared_beside_a_warning_on_its_own_route_or_another() {
    for entry in ["office", "checkout"] {
        let traces = play(0..90, |tick| {
            let fails = tick >= 700;
            let pay = hop("pay", "POST /", 2).calling((!fails).then(|| hop("db", "SELECT", 3))).failing_if(fails);
            [
                pair([entry, "reports"], tick, 30..EVER, 0..0),
                hop("checkout", "GET /", 1).calling([pay]).failing_if(fails),
            ]
        });
        assert_eq!(outline(&watched(&traces, promptly).await), ["reports warning", "pay critical"], "{entry}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slowdown_that_becomes_an_outage_is_critical_beside_a_larger_one_and_if_it_is_hedged() {
    for is_hedged in [false, true] {
        let traces = play(0..105, |tick| {
            let (own_ms, fails) = (if tick >= 300 { 400 } else { 10 }, tick >= 850);
            let query = (!(fails && is_hedged)).then(|| hop("db", "SELECT", 3));
            let pay = hop("pay", "POST /", own_ms).calling(query).failing_if(fails);
            let search = vec![pair(["site", "search"], tick, 0..0, 60..EVER); 3];
            search.into_iter().chain([hop("checkout", "GET /", 1).calling([pay]).failing_if(fails)])
        });
        let incidents = watched(&traces, promptly).await;
        assert_eq!(outline(&incidents), ["pay critical", "search critical"]);
        assert_eq!(Vec::from_iter(incidents.iter().map(|it| it.0.edition)), [1, 0], "receivers are told once more");
    }
}

#[tokio::test(start_paused = true)]
async fn anothers_hiccup_leaves_a_slowdown_a_warning() {
    let traces = play(0..100, |tick| {
        let fails = [480, 800].iter().any(|&from| (from..from + 5).contains(&tick));
        let reports =
            hop("office", "GET /", 1).calling([hop("reports", "POST /", if tick >= 400 { 2_000 } else { 10 })]);
        [vec![reports; 5], vec![hop("search", "GET /", 5).failing_if(fails); 4]].concat()
    });
    let outline = outline(&watched(&traces, promptly).await);
    assert_eq!(Vec::from_iter(outline.iter().filter(|it| it.starts_with("reports"))), ["reports warning"]);
}

#[tokio::test(start_paused = true)]
async fn each_of_twelve_failing_services_is_named() {
    const SERVICES: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
    let traces = play(0..75, |tick| SERVICES.map(|service| hop(service, "GET /", 5).failing_if(tick >= 300)));
    let incidents = watched(&traces, promptly).await;
    let [named @ .., (rest, _)] = &incidents[..] else { panic!("none was declared") };
    let rest = rest.charge.headline.split_once(": ").unwrap().1.split(", ");
    let mut services = Vec::from_iter(named.iter().map(|it| &*it.0.charge.service).chain(rest));
    services.sort_unstable();
    assert_eq!(services, SERVICES);
}

#[tokio::test(start_paused = true)]
async fn failed_calls_that_nobody_feels_are_dated_from_their_first_step() {
    let traces = play(0..150, |tick| {
        let cache = hop("cache", "GET", 1);
        [hop("web", "GET /", 5).calling([if (500..900).contains(&tick) { cache.refused() } else { cache }])]
    });
    let incidents = watched(&traces, promptly).await;
    assert_eq!((outline(&incidents), dates(&incidents[0])), (vec!["cache warning".into()], [50, 90]));
}

#[tokio::test(start_paused = true)]
async fn two_hiccups_that_one_late_look_holds_are_no_incident() {
    let traces = play(0..200, |tick| [pay(tick, if tick < 1_000 { 88..92 } else { 118..122 }, 0..0)]);
    let pace = |second| if (80..150).contains(&second) { Second::Passes } else { promptly(second) };
    assert_eq!(outline(&watched(&traces, pace).await), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn an_outage_that_a_late_look_finds_makes_its_services_warning_critical() {
    let traces = play(0..460, |tick| [pay(tick, 385..EVER, 340..365)]);
    let pace = |second| match second {
        40..420 => Second::Passes,
        _ => promptly(second),
    };
    let (store, stage) = (Arc::new(MemoryTraces::new(&traces)), Stage::begin());
    let (mut watch, mut alerting) = (Watch::new(store, stage), Alerting::default());
    let charge = Charge { service: "pay".into(), ..Charge::default() };
    let routing = Some(Routing { severities: [Severity::Warning].into(), ..Routing::default() });
    let since_ms = START_NS / 1_000_000 + 385_000;
    for second in 1..450 {
        sleep(Duration::from_secs(1)).await;
        if second == 420 {
            let (charge, routing) = (charge.clone(), routing.clone());
            alerting.incidents.push_back(Incident { id: since_ms, since_ms, charge, routing, ..Incident::default() });
        }
        if pace(second) == Second::Looks {
            let commands = watch.look_around(Past::of(&alerting)).await.unwrap();
            commands.into_iter().for_each(|command| alerting.apply(command).unwrap());
        }
    }
    assert_eq!(outline(&Vec::from_iter(alerting.incidents.into_iter().map(|it| (it, None)))), ["pay critical"]);
}

#[tokio::test(start_paused = true)]
async fn each_of_six_brief_outages_at_once_is_named() {
    const SERVICES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
    let fails = |tick| (460..490).contains(&tick);
    let traces = play(0..90, |tick| SERVICES.map(|service| hop(service, "GET /", 5).failing_if(fails(tick))));
    let incidents = watched(&traces, promptly).await;
    assert!(incidents.len() == 5 && incidents[4].0.charge.headline.contains(", "), "{:?}", outline(&incidents));
}
