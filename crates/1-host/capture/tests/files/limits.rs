use std::collections::HashSet;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_records::{Kind, REQUEST_NS_MAX};

use crate::recording::{Connection, OK, Recording, get};

fn methods(paths: impl Iterator<Item = String>) -> Vec<&'static str> {
    let mut recording = Recording::connected();
    paths.for_each(|path| _ = recording.ask(get(&path)).answer(OK));
    recording.read().spans(Kind::Server).iter().map(|span| span.method.as_str()).collect()
}

#[test]
fn a_hundred_thousand_paths_of_words_leave_the_fixed_routes_distinct() {
    let fixed = ["/health", "/track/summary", "/orders/new", "/orders/search", "/api/v2/line-items"];
    for vocabulary in [300, u32::MAX] {
        let mut random = SmallRng::seed_from_u64(17);
        let mut word = || {
            let mut letters = SmallRng::seed_from_u64(random.random_range(0..vocabulary).into());
            (0..7).map(|_| letters.random_range('a'..='z')).collect::<String>()
        };
        let path = |index: usize| match index % 100 {
            99 => fixed[index / 100 % 5].to_owned(),
            _ => format!("/track/{}/{}", word(), word()),
        };
        let names: HashSet<_> = methods((0..101_000).map(path)).into_iter().map(|name| &name[4..]).collect();
        assert_eq!(names, fixed.into_iter().chain(["/track/{id}/{id}"]).collect());
    }
}

#[test]
fn segments_that_are_plainly_values_are_variables_at_once() {
    let paths =
        ["/a/42", "/a/3f2b8c1e-aaaa-bbbb-cccc-0123456789ab/b", "/v1/getUserById/", "/a/XkQpZrTw", "/a/%20", "/"];
    let expected = ["GET /a/{id}", "GET /a/{id}/b", "GET /v1/getUserById/", "GET /a/{id}", "GET /a/{id}", "GET /"];
    assert_eq!(methods(paths.into_iter().map(String::from)), expected);
}

#[test]
fn names_are_bounded_even_when_every_place_has_few_words() {
    let path = |number: u32| {
        (0..8).map(|place| format!("/{}", ["a", "b", "c", "d"][(number >> (2 * place)) as usize % 4])).collect()
    };
    assert!(methods((0..65_536).map(path)).into_iter().collect::<HashSet<_>>().len() <= 4097);
}

#[test]
fn a_flood_of_connections_is_evicted_and_counted_while_a_busy_one_lives() {
    let mut recording = Recording::connected();
    let busy = recording.ask(get("/slow")).on;
    recording.step_ns = 1000;
    for number in 0..100_000 {
        let client = format!("198.18.1.{}:{}", number / 50_000, 1024 + number % 50_000);
        recording.connect(Connection::new(&client, "198.18.0.2:80"));
    }
    recording.on = busy;
    let found = recording.answer(OK).read();
    assert_eq!(found.calls(), ["GET /slow 200 ok"]);
    assert!(found.unseen("evicted_connections") > 10_000);
}

#[test]
fn a_request_past_the_time_limit_is_reported_once_and_keeps_its_place() {
    let mut recording = Recording::connected();
    recording.ask(get("/stream")).now_ns += 2 * REQUEST_NS_MAX;
    recording.ask(get("/next")).answer("HTTP/1.1 500 Late\r\nContent-Length: 0\r\n\r\n").answer(OK);
    assert_eq!(recording.read().calls(), ["GET /stream 0 endless", "GET /next 200 ok"]);
}
