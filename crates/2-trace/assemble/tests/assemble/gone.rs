//! Machines that go without a word, and whoever has their addresses next.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_assemble::Assembler;
use reqpath_records::{Endpoint, Fragment, KnownHost, SECOND_NS, Span, Trace};

use crate::scenes::{START_NS, batch, call, host_name, lone, request, seeds};

const DEATH_S: i64 = 20;
const GONE_S: i64 = DEATH_S + 3600;

/// What host 2 did.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Past {
    ServedUsers,
    CalledOtherMethod,
    /// It made the very calls that the balancer makes.
    CalledAlike,
}

/// Host 2 goes in second 20. A balancer and a database without agents then have its two addresses, and host 1 serves the
/// one and calls the other.
#[derive(Clone, Copy, Debug)]
struct Scene {
    reused_s: i64,
    past: Past,
    stops_cleanly: bool,
    restart_s: Option<i64>,
    until_s: i64,
}

const PLAIN: Scene =
    Scene { reused_s: DEATH_S + 2, past: Past::CalledOtherMethod, stops_cleanly: false, restart_s: None, until_s: 80 };

fn at_ns(second: i64) -> i64 {
    START_NS + second * SECOND_NS
}

fn named(method: &str, sides: [Span; 2]) -> [Span; 2] {
    sides.map(|span| Span { method: method.into(), ..span })
}

impl Scene {
    fn know_hosts(&self, worker_id: &mut Assembler, second: i64) {
        for (host, addresses) in [(1, &[1][..]), (2, &[2, 102])] {
            let gone_ns = (host == 2 && self.stops_cleanly && second > DEATH_S).then(|| at_ns(DEATH_S));
            let until_ns = gone_ns.map_or(i64::MAX, |_| at_ns(GONE_S));
            let addresses = addresses.iter().map(|&it| ([10, 0, 0, it].into(), i64::MIN, until_ns)).collect();
            worker_id.know(KnownHost { name: host_name(host), since_ns: START_NS, gone_ns, addresses });
        }
    }

    /// Of hosts 1 and 2, in the second before this one.
    fn fragments(&self, second: i64) -> [Vec<Fragment>; 2] {
        let (number, from_ms) = (2 * second as u32, 1000 * second - 500);
        if second < DEATH_S - 1 {
            let method = if self.past == Past::CalledAlike { "GET /orders" } else { "PUT /work" };
            let (caller, callee) = if self.past == Past::ServedUsers { (250, 2) } else { (2, 1) };
            let [client, server] = named(method, call(number, caller, callee, from_ms, from_ms + 9));
            return match self.past {
                Past::ServedUsers => [Vec::new(), vec![request(server, &[])]],
                _ => [vec![request(server, &[])], vec![lone(client)]],
            };
        }
        let [_, served] = named("GET /orders", call(number, 2, 1, from_ms, from_ms + 20));
        let [query, _] = named("SELECT", call(number + 1, 1, 102, from_ms + 2, from_ms + 15));
        let query = Span { local: Endpoint { port: 5, ..query.local }, ..query };
        [Vec::from_iter((second > self.reused_s).then(|| request(served, &[query]))), Vec::new()]
    }

    /// The balancer's requests, each after the seconds for which host 2 had been silent.
    fn play(&self) -> Vec<(i64, Trace)> {
        let (mut worker_id, mut sealed) = (Assembler::new(1, 0), Vec::new());
        self.know_hosts(&mut worker_id, 0);
        for second in 1..self.until_s {
            if self.restart_s == Some(second) {
                let assembler_checkpoint =
                    std::mem::replace(&mut worker_id, Assembler::new(1, 0)).assembler_checkpoint();
                self.know_hosts(&mut worker_id, second);
                worker_id.take_assembler_checkpoint(&assembler_checkpoint);
            }
            let [of_living, of_dying] = self.fragments(second);
            worker_id.accept(&[&batch(1, at_ns(second), of_living).1]);
            if second <= DEATH_S {
                let (_, mut linked) = batch(2, at_ns(second), of_dying);
                linked.progress.last = self.stops_cleanly && second == DEATH_S;
                worker_id.accept(&[&linked]);
            }
            sealed.extend(worker_id.step(at_ns(second), at_ns(second)).sealed);
        }
        let dated = sealed.into_iter().map(|trace| ((trace.root().start_ns - at_ns(DEATH_S)) / SECOND_NS, trace));
        Vec::from_iter(dated.filter(|(silent_s, _)| *silent_s >= self.reused_s - DEATH_S))
    }
}

/// Roll-ups count no trace as a request that says this.
fn lacks_caller(trace: &Trace) -> bool {
    trace.reasons.iter().any(|reason| ["caller_missing", "caller_apart"].contains(&reason.code.as_str()))
}

#[test]
fn requests_from_a_vanished_machines_address_count_from_the_first_seconds() {
    let traces = PLAIN.play();
    assert!(traces.len() > 45 && traces[0].0 == 2);
    assert!(traces.iter().all(|(_, trace)| !lacks_caller(trace) && !trace.is_complete()));
}

#[test]
fn a_silent_hosts_usual_calls_are_its_own_for_half_a_minute() {
    for (silent_s, trace) in (Scene { past: Past::CalledAlike, ..PLAIN }).play() {
        assert!(lacks_caller(&trace) == (silent_s < 30) || silent_s == 29, "after {silent_s} s");
        assert!(trace.reasons.iter().all(|reason| reason.subject == Some(host_name(2))) && !trace.is_complete());
    }
}

#[test]
fn a_host_that_is_heard_again_after_an_hour_has_its_addresses_back() {
    let mut worker_id = Assembler::new(1, 0);
    PLAIN.know_hosts(&mut worker_id, 0);
    let step = |second: i64| {
        let calls = [3700, 3800].iter().filter(|&&it| it == second);
        let calls = calls.map(|_| call(second as u32, 1, 2, 1000 * second - 500, 1000 * second - 490)[0]);
        let calls = calls.map(|call| lone(Span { peer: Endpoint { port: second as u16, ..call.peer }, ..call }));
        worker_id.accept(&[&batch(1, at_ns(second), calls.collect()).1]);
        worker_id.accept(&[&batch(2, at_ns(second), Vec::new()).1][..usize::from(!(DEATH_S..3750).contains(&second))]);
        worker_id.step(at_ns(second), at_ns(second)).sealed
    };
    assert_eq!(crate::scenes::outline(&Vec::from_iter((1..3820).flat_map(step))), ["7400", "7600 callee_missing:h2"]);
}

#[test]
fn a_machine_that_has_gone_hides_no_request_and_stops_mattering_by_itself() {
    for seed in seeds(24) {
        let random = &mut SmallRng::seed_from_u64(seed);
        let reused_s = DEATH_S + [2, 40, 200, 3700][random.random_range(0..4)] + random.random_range(0..20);
        let past = [Past::ServedUsers, Past::CalledOtherMethod, Past::CalledAlike][random.random_range(0..3)];
        let stops_cleanly = random.random();
        let restart_s = random.random_bool(0.6).then(|| random.random_range(DEATH_S + 5..reused_s + 150));
        let scene = Scene { reused_s, past, stops_cleanly, restart_s, until_s: GONE_S + 320 };
        let traces = scene.play();
        assert!(traces.len() as i64 > scene.until_s - reused_s - 20, "seed {seed}: {scene:?}");
        for (silent_s, trace) in &traces {
            let context =
                || format!("seed {seed}, {scene:?}, after {silent_s} s: {:?} {:?}", trace.reasons, trace.notes);
            assert!(!lacks_caller(trace) || past == Past::CalledAlike && *silent_s < 31, "{}", context());
            let is_spotless = trace.is_complete() && trace.notes.is_empty() && trace.confidence == Some(1.0);
            match silent_s {
                // Its agent alone may be cut off.
                ..110 => assert!(!trace.is_complete(), "{}", context()),
                130..3590 => {
                    assert!(!is_spotless, "{}", context());
                    assert!(trace.is_complete() || past != Past::ServedUsers, "{}", context());
                    assert!(!trace.is_complete() || past != Past::CalledAlike, "{}", context());
                }
                3650.. => assert!(is_spotless, "{}", context()),
                _ => {}
            }
        }
    }
}

/// Host 2 serves host 1 until its agent dies. Its service goes on, with or without a pause, until its machine goes too.
#[test]
fn a_host_whose_service_still_answers_has_not_gone() {
    const SERVED_UNTIL_S: i64 = GONE_S + 900;
    for (is_opaque, idle_s, restart_s) in
        [(false, 0..0, 0), (true, 0..0, GONE_S + 200), (false, 60..GONE_S + 300, GONE_S + 200)]
    {
        let (mut assembler, mut sealed, mut servers) = (Assembler::new(1, 0), Vec::new(), Vec::new());
        PLAIN.know_hosts(&mut assembler, 0);
        for second in 1..SERVED_UNTIL_S + 3700 {
            if second == restart_s {
                let checkpoint = std::mem::replace(&mut assembler, Assembler::new(1, 0)).assembler_checkpoint();
                PLAIN.know_hosts(&mut assembler, second);
                assembler.take_assembler_checkpoint(&checkpoint);
            }
            let (number, from_ms) = (2 * second as u32, 1000 * second - 500);
            let sides = named("GET /orders", call(number, 1, 2, from_ms, from_ms + 9));
            let [client, server] = sides.map(|span| Span { opaque: is_opaque, ..span });
            let [_, from_it] = named("SELECT", call(number + 1, 2, 1, from_ms + 2, from_ms + 5));
            let mut seen = Vec::from_iter((second < SERVED_UNTIL_S && !idle_s.contains(&second)).then(|| lone(client)));
            seen.extend((second > GONE_S + 400).then(|| request(from_it, &[])));
            assembler.accept(&[&batch(1, at_ns(second), seen).1]);
            if second <= DEATH_S {
                assembler.accept(&[&batch(2, at_ns(second), vec![request(server, &[])]).1]);
            }
            sealed.extend(assembler.step(at_ns(second), at_ns(second)).sealed);
            servers.push(assembler.silent_servers().len());
        }
        assert_eq!([servers[SERVED_UNTIL_S as usize], servers[servers.len() - 1]], [1, 0]);
        for trace in sealed.iter().filter(|it| it.root().start_ns > at_ns(DEATH_S)) {
            let after_s = (trace.root().start_ns - at_ns(SERVED_UNTIL_S)) / SECOND_NS;
            let names_it = trace.reasons.iter().any(|reason| reason.subject == Some(host_name(2)));
            assert!(
                if after_s < 3590 { names_it } else { after_s < 3650 || trace.is_complete() },
                "{after_s}: {trace:?}"
            );
        }
    }
}
