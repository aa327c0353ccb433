//! A process that pauses and then answers in no order, and what its pool of connections gives away.

use std::collections::{BTreeMap, VecDeque};

use rand::Rng;
use reqpath_records::{Kind, Span};

use crate::process::{EPOCH_NS, Handler, Process, assert_at_least, ms};

#[derive(Clone, Copy, PartialEq)]
enum Pool {
    /// Each call has a connection of its own.
    Absent,
    /// Frees a connection as it deals with the response, and hands out the one freed last.
    Telling,
    FreedOnArrival,
    Rotating,
}

/// What arrives in the first 30 ms of each quarter of a second is answered at random in the next 15 ms.
fn wait_out_pause(handler: &mut Handler) {
    let phase_ns = (handler.now_ns - EPOCH_NS) % ms(250.0);
    if phase_ns < ms(30.0) {
        handler.now_ns += ms(handler.process.rng.random_range(30.0..45.0)) - phase_ns;
    }
}

fn percent_right_with(pool: Pool) -> f64 {
    let mut process = Process::new(41);
    process.serve("GET /order", 2000.0, 0.0..6.0, |handler| {
        for method in ["token", "query", "stock", "audit"] {
            handler.call(method, 60.0);
            wait_out_pause(handler);
        }
    });
    if pool != Pool::Absent {
        share_connections(&mut process.spans, pool);
    }
    process.link().percent_right_during(3.0..6.0)
}

/// A request's spans are consecutive, and begin with its own.
fn share_connections(spans: &mut [Span], pool: Pool) {
    let (mut events, mut responded_ns) = (Vec::new(), 0);
    for (place, span) in spans.iter().enumerate() {
        if span.kind == Kind::Server {
            responded_ns = span.last_ns();
            continue;
        }
        let next_call = spans.get(place + 1).filter(|next| next.kind == Kind::Client);
        let answered_ns = next_call.map_or(responded_ns, |next| next.start_ns);
        let freed_ns = if pool == Pool::FreedOnArrival { 0 } else { answered_ns - ms(0.02) };
        events.extend([(span.start_ns, false, place), (freed_ns.max(span.last_ns()), true, place)]);
    }
    events.sort_unstable();
    let mut idle: BTreeMap<String, VecDeque<u16>> = BTreeMap::new();
    let mut unused_ports = 1..;
    for (_, is_freed, place) in events {
        let ports = idle.entry(spans[place].method.to_string()).or_default();
        if is_freed {
            ports.push_back(spans[place].local.port);
        } else {
            let reused = if pool == Pool::Rotating { ports.pop_front() } else { ports.pop_back() };
            spans[place].local.port = reused.or_else(|| unused_ports.next()).unwrap();
        }
    }
}

#[test]
fn a_pool_shows_when_each_queued_response_was_dealt_with() {
    assert_at_least(percent_right_with(Pool::Telling), percent_right_with(Pool::Absent) + 3.5);
}

#[test]
fn a_pool_that_shows_nothing_costs_nothing() {
    let without = percent_right_with(Pool::Absent);
    for pool in [Pool::FreedOnArrival, Pool::Rotating] {
        assert_at_least(percent_right_with(pool), without - 0.5);
    }
}
