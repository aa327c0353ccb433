//! The last test of an all-clear: no share of bad requests has risen, at any entry or instance.

use rand::prelude::*;
use reqpath_api::v1::{Mood, OverviewQuery};
use reqpath_records::{Exchange, Protocol, Trace, Unproven};

use crate::all_clear::holding;
use crate::scene::{Hop, hop, play};
use crate::support::{Cluster, Server, client};

/// Of the last so many seconds.
async fn headline(traces: &[Trace], cluster: Cluster, seconds: u32) -> String {
    let server = Server::with(traces, cluster).await;
    let query = OverviewQuery { since: format!("{seconds}s").parse().ok(), ..OverviewQuery::default() };
    let finding = client(&[&server.url]).overview(&query).await.unwrap().finding;
    if finding.mood == Mood::Calm { "Calm".into() } else { finding.headline }
}

fn items() -> Hop {
    hop("web", "GET /items", 5)
}

fn checkout(pay: Hop, fails: bool) -> Hop {
    hop("web", "POST /checkout", 2).calling([pay.failing_if(fails)]).failing_if(fails)
}

fn pay(own_ms: i64) -> Hop {
    hop("pay", "POST /charges", own_ms)
}

/// True for so many ticks in a hundred, evenly spread.
fn draw(tick: i64, percent: i64) -> bool {
    tick * 37 % 100 < percent
}

#[tokio::test]
async fn timeouts_that_have_gone_on_are_not_what_is_usual() {
    for (percent, open) in [(30, 84), (4, 3)] {
        let traces = play(840..1000, |tick| match tick >= 8_650 && draw(tick, percent) {
            true => (tick < 9_700).then(|| checkout(pay(30_000), true)),
            false => Some(checkout(pay(8), false)),
        });
        assert_ne!(headline(&traces, holding("POST /checkout", open, 30), 15).await, "Calm");
    }
}

#[tokio::test]
async fn nor_are_requests_that_have_long_taken_25_s_to_succeed() {
    let traces = play(840..1000, |tick| match tick >= 8_650 && draw(tick, 5) {
        true => (tick < 9_750).then(|| checkout(pay(25_000), false)),
        false => Some(checkout(pay(8), false)),
    });
    let headline = headline(&traces, holding("POST /checkout", 11, 25), 15).await;
    assert!(headline.ends_with("open for unusually long"), "{headline}");
}

#[tokio::test]
async fn a_route_that_fails_more_often_withholds_it_without_doubling() {
    for (percent, expected) in
        [(24, "Calm"), (40, "40% of the requests to web POST /checkout fail, against 24% before")]
    {
        let traces = play(860..1000, |tick| {
            let fails = draw(tick, if tick >= 9_400 { percent } else { 24 });
            vec![items(); 45].into_iter().chain([checkout(pay(8), fails)])
        });
        for seconds in [30, 300] {
            assert_eq!(headline(&traces, Cluster::default(), seconds).await, expected);
        }
    }
}

#[tokio::test]
async fn what_is_left_of_a_fault_is_not_held_against_its_peak() {
    for (percent, is_calm) in [(0, true), (10, false)] {
        let traces = play(850..1000, |tick| {
            let fails = tick >= 9_000 && (tick < 9_250 || draw(tick, percent));
            vec![items(); 20].into_iter().chain([checkout(pay(8), fails)])
        });
        assert_eq!(headline(&traces, Cluster::default(), 20).await == "Calm", is_calm);
    }
}

#[tokio::test]
async fn an_instance_that_goes_on_refusing_users_withholds_it_and_a_restart_does_not() {
    let downs = [9_400..9_440, 9_400..9_520, 9_400..10_000, 9_960..10_000];
    for (down, is_calm) in downs.into_iter().zip([true, false, false, false]) {
        let traces = play(880..1000, |tick| {
            let mark = (down.contains(&tick) && tick % 10 == 0).then(|| items().refusing());
            vec![items(); if down.contains(&tick) { 11 } else { 12 }].into_iter().chain(mark)
        });
        assert_eq!(headline(&traces, Cluster::default(), 300).await == "Calm", is_calm);
    }
}

#[tokio::test]
async fn one_instance_of_twenty_withholds_it_once_it_is_slower_than_it_was() {
    for (slow, is_calm) in [(0..10_000, true), (9_400..9_460, true), (9_400..10_000, false)] {
        let traces = play(860..1000, |tick| {
            [2 * tick % 20, 2 * tick % 20 + 1].map(|instance| {
                let own_ms = if instance == 7 && slow.contains(&tick) { 80 } else { 10 };
                checkout(pay(own_ms).on_instance(instance as u8), false)
            })
        });
        let headline = headline(&traces, Cluster::default(), 300).await;
        assert!(if is_calm { headline == "Calm" } else { headline.contains("pay-7") }, "{headline}");
    }
}

#[tokio::test]
async fn streams_of_ten_minutes_beside_quick_requests_keep_it_if_they_were_there_long_ago() {
    for (since, is_calm) in [(-20_000, true), (4_000, false)] {
        let traces = play(-1_500..1000, |tick| {
            let stream = ((since..4_000).contains(&tick) && tick % 50 == 0).then(|| hop("web", "GET /items", 600_000));
            stream.into_iter().chain([items()])
        });
        assert_eq!(headline(&traces, holding("GET /items", 120, 600), 20).await == "Calm", is_calm);
    }
}

#[tokio::test]
async fn a_slow_route_that_moves_to_another_instance_keeps_it() {
    let traces = play(860..1000, |tick| {
        let report = (tick % 15 == 0).then(|| hop("pay", "GET /report", 300).on_instance(u8::from(tick >= 9_300)));
        report.into_iter().chain([checkout(pay(10).on_instance((tick % 3) as u8), false)])
    });
    assert_eq!(headline(&traces, Cluster::default(), 60).await, "Calm");
}

#[tokio::test]
async fn the_slow_requests_that_there_always_are_do_not_make_one_pause_recur() {
    let traces = play(760..1000, |tick| {
        let paused = vec![hop("web", "GET /items", 400); if tick == 9_450 { 25 } else { 0 }];
        let usual = vec![hop("web", "GET /items", 100); 5];
        paused.into_iter().chain(usual).chain((tick % 100 == 0).then(|| hop("web", "GET /items", 300)))
    });
    assert_eq!(headline(&traces, Cluster::default(), 120).await, "Calm");
}

#[tokio::test]
async fn nor_do_those_that_are_too_rare_to_be_expected() {
    let traces = play(760..1000, |tick| {
        let paused = vec![hop("web", "GET /items", 400); if tick == 9_450 { 25 } else { 0 }];
        let stray = [8_200, 9_600, 9_900].contains(&tick).then(|| hop("web", "GET /items", 300));
        paused.into_iter().chain(vec![hop("web", "GET /items", 100); 5]).chain(stray)
    });
    assert_eq!(headline(&traces, Cluster::default(), 120).await, "Calm", "they pass for further pauses");
}

/// Of some drawn runs with 40 requests a second, a usual tail and pauses of half a second: how many keep the all-clear.
async fn calm_runs(seeds: std::ops::Range<u64>, tail_share: f64, pauses: &[i64]) -> usize {
    let mut calm = 0;
    for seed in seeds {
        let traces = play(800..1000, |tick| {
            let random = &mut StdRng::seed_from_u64(seed << 20 | tick as u64);
            let wait_ms =
                pauses.iter().find(|&&end| (end - 5..end).contains(&tick)).map_or(0, |end| 100 * (end - tick));
            [(); 4].map(|()| {
                let own_ms = if random.random_bool(tail_share) { 250..700 } else { 80..120 };
                hop("web", "GET /items", wait_ms + random.random_range(own_ms))
            })
        });
        calm += usize::from(headline(&traces, Cluster::default(), [120, 300][seed as usize % 2]).await == "Calm");
    }
    calm
}

#[tokio::test]
async fn beside_a_rare_tail_one_pause_keeps_it_and_three_do_not() {
    assert!(calm_runs(100..110, 0.0007, &[9_100]).await >= 9);
    assert_eq!(calm_runs(100..104, 0.0007, &[9_100, 9_400, 9_700]).await, 0);
}

#[tokio::test]
async fn messages_that_nobody_acknowledges_have_not_failed() {
    let process = hop("audit", "process mail", 1).exchange("process").hidden(0);
    let mut traces = play(940..1000, |_| [items(), process.clone()]);
    let messages = traces.iter_mut().map(|it| &mut it.spans[0].span).filter(|it| it.exchange() == Exchange::Process);
    for (number, message) in messages.enumerate() {
        (message.req_bytes, message.facts.protocol) = (150, Some(Protocol::Nats));
        // A new consumer's first ends are unproven.
        if number < 20 {
            message.facts.unproven |= Unproven::END;
        }
    }
    assert_eq!(headline(&traces, Cluster::default(), 20).await, "Calm");
    let server = Server::with(&traces, Cluster::default()).await;
    let message = traces.iter().rfind(|it| it.root().span.exchange() == Exchange::Process).unwrap();
    assert_eq!(client(&[&server.url]).tree(message.id).await.unwrap().spans[0].trouble, None);
}
