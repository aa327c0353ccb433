//! From packets to traces, for a drawn service that sends one-way messages on an unread connection older than the capture.
//! Every request makes one call on it, so none may be sure without a call.
//!
//! `REQPATH_SEEDS=5000..9000` draws others.

#[allow(dead_code)]
#[path = "../../1-host/capture/tests/files/recording.rs"]
mod recording;

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_capture::Options;
use reqpath_offline::reconstruct;
use serde_json::Value;

use self::recording::{CLIENT, Connection, Flag, Found, OK, Recording, SERVER, get};

const REQUESTS: usize = 120;
const MICROSECOND_NS: f64 = 1000.0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Place {
    BeforeCall,
    AfterCall,
    AfterResponse,
}

#[derive(Clone, Copy, Debug)]
struct Habits {
    place: Place,
    one_way_chance: f64,
    pause_us: f64,
    wait_us: f64,
    one_way_bytes: usize,
    request_bytes: usize,
    extra_bytes_max: usize,
    is_tls: bool,
}

struct Service {
    random: SmallRng,
    habits: Habits,
    recording: Recording,
    /// The user's, and the one to the callee.
    connections: [Connection; 2],
}

impl Service {
    fn draw(seed: u64) -> Service {
        let mut random = SmallRng::seed_from_u64(seed);
        let spread = |range: Range<f64>| random.random_range(range.start.ln()..range.end.ln()).exp();
        let [pause_us, wait_us, one_way_bytes, request_bytes] =
            [100.0..4e5, 500.0..3e4, 12.0..300.0, 30.0..300.0].map(spread);
        let habits = Habits {
            place: [Place::BeforeCall, Place::AfterCall, Place::AfterResponse][random.random_range(0..3)],
            one_way_chance: [1.0, 1.0, 0.5, 0.1][random.random_range(0..4)],
            pause_us,
            wait_us,
            one_way_bytes: one_way_bytes as usize,
            request_bytes: request_bytes as usize,
            extra_bytes_max: [0, 0, 3, 40][random.random_range(0..4)],
            is_tls: random.random_bool(0.3),
        };
        let connections = [("198.18.0.1:40000", "198.18.0.2:8080"), ("198.18.0.2:40001", "198.18.0.3:9090")]
            .map(|(client, server)| Connection::new(client, server));
        let mut service =
            Service { random, habits, recording: Recording { step_ns: 0, ..Recording::midway() }, connections };
        (0..REQUESTS).for_each(|number| service.serve(number));
        service.recording.packets.drain(..service.random.random_range(0..10));
        service
    }

    fn serve(&mut self, number: usize) {
        let Habits { place, pause_us, wait_us, one_way_bytes, request_bytes, .. } = self.habits;
        let place = self.random.random_bool(self.habits.one_way_chance).then_some(place);
        let notify = |service: &mut Self, here| {
            if place == Some(here) {
                service.say(200.0, CLIENT, one_way_bytes);
            }
        };
        self.send(pause_us, 0, CLIENT, get(&format!("/orders/{}", 10_000 + number)).as_bytes());
        notify(self, Place::BeforeCall);
        self.say(300.0, CLIENT, request_bytes);
        self.say(wait_us, SERVER, 28);
        notify(self, Place::AfterCall);
        self.send(200.0, 0, SERVER, OK.as_bytes());
        notify(self, Place::AfterResponse);
    }

    fn say(&mut self, after_us: f64, from: usize, bytes: usize) {
        let bytes = bytes + self.random.random_range(0..=self.habits.extra_bytes_max);
        let head = if self.habits.is_tls { vec![23, 3, 3, (bytes >> 8) as u8, bytes as u8] } else { vec![0x7e, 1] };
        let body = Vec::from_iter((0..bytes).map(|_| self.random.random_range(0..0x80)));
        self.send(after_us, 1, from, &[head, body].concat());
    }

    fn send(&mut self, after_us: f64, connection: usize, from: usize, bytes: &[u8]) {
        self.recording.now_ns += (after_us * MICROSECOND_NS * self.random.random_range(0.7..1.3)) as i64;
        self.recording.on = self.connections[connection];
        self.connections[connection] = self.recording.send(from, Flag::Ack, bytes).on;
    }

    /// Prints the spans of the service's own calls in the 1.2 s up to a request, in milliseconds.
    fn show(&self, until_ms: i64) {
        let found = Found::unchecked(&self.recording.raw_pcap(), &Options::new("host".into())).unwrap();
        let ms = |ns: i64| (ns - recording::START_NS) as f64 / 1e6;
        let is_near = |ns| (-1200.0..1200.0).contains(&(ms(ns) - until_ms as f64));
        for span in found.select(|span| span.peer.port == 9090 && is_near(span.start_ns)) {
            print!(
                "[{:?} {} {:.1}..{:.1} {:?}] ",
                span.kind,
                span.method,
                ms(span.start_ns),
                ms(span.last_ns()),
                span.facts.unproven
            );
        }
        println!();
    }

    fn traces(&self) -> Vec<Value> {
        let (found, folder) =
            (Found::unchecked(&self.recording.raw_pcap(), &Options::new("host".into())), tempfile::tempdir());
        let (batches, folder) = (found.unwrap().batches.into_iter().map(|batch| (batch, None)), folder.unwrap());
        let out = folder.path().join("traces.jsonl");
        let recording = reqpath_offline::Recording::from_batches(&folder.path().join("drawn.pcap"), batches).unwrap();
        reconstruct(&recording, reqpath_offline::Options { link: Default::default(), live: true }, &out).unwrap();
        std::fs::read_to_string(out).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

fn seeds() -> Range<u64> {
    let text = std::env::var("REQPATH_SEEDS").unwrap_or("0..150".into());
    let (from, until) = text.split_once("..").expect("REQPATH_SEEDS is a range");
    from.parse().unwrap()..until.parse().unwrap()
}

/// How many requests have a trace, and how many of those are sure.
fn judge(seeds: Range<u64>) -> [usize; 2] {
    let (mut requests, mut sure, mut failures) = (0, 0, Vec::new());
    for seed in seeds {
        let service = Service::draw(seed);
        let mut bare_ms = Vec::new();
        for trace in service.traces() {
            let spans = trace["spans"].as_array().unwrap();
            let Some(request) = spans.iter().find(|span| span["method"] == "GET /orders/{id}") else { continue };
            let is_sure = trace["state"] == "complete" && trace["confidence"].as_f64().unwrap() >= 0.9;
            (requests, sure) = (requests + 1, sure + usize::from(is_sure));
            if is_sure && !spans.iter().any(|span| span["method"] == "TCP" || span["method"] == "TLS") {
                bare_ms.push((request["start_ns"].as_i64().unwrap() - recording::START_NS) / 1_000_000);
            }
        }
        if let Some(&ms) = bare_ms.iter().min() {
            service.show(ms);
            failures.push(format!("seed {seed}: sure without a call at {bare_ms:?} ms, {:?}", service.habits));
        }
    }
    println!("{sure} of {requests} requests are sure");
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    [requests, sure]
}

#[test]
fn no_request_is_sure_without_its_call() {
    let [requests, sure] = judge(seeds());
    assert!(requests > seeds().count() * (REQUESTS - 5) && sure > requests / 4, "{sure} of {requests} are sure");
}

#[test]
fn nor_is_one_whose_call_has_just_the_size_of_a_control_frame() {
    judge(5_000_342..5_000_343);
}

#[test]
fn nor_is_one_just_after_its_connection_has_become_unreadable() {
    judge(7_002_931..7_002_932);
}
