//! Made-up traffic of any shape, with its first failures named as the seal names them.

use reqpath_failure::Walker;
use reqpath_records::{Breakdown, MILLISECOND_NS, Trace, TraceLine};
use serde_json::{Value, json};

use crate::support::START_NS;

/// A request, with the call that brought it. It works for `own_ms`, and then makes its calls one after another.
#[derive(Clone)]
pub struct Hop {
    service: &'static str,
    method: &'static str,
    own_ms: i64,
    transit_ms: i64,
    status: u16,
    /// The answer's size, and whether it cannot be read.
    bytes: u32,
    is_hidden: bool,
    /// Whether the request itself was recorded, and not only the call.
    is_seen: bool,
    calls: Vec<Hop>,
    /// It begins together with the call before it.
    is_parallel: bool,
    is_awaited: bool,
    instance: u8,
    /// The service whose address it has.
    address: &'static str,
    port: u16,
    exchange: Option<&'static str>,
}

pub fn hop(service: &'static str, method: &'static str, own_ms: i64) -> Hop {
    Hop {
        service,
        method,
        own_ms,
        transit_ms: 0,
        status: 200,
        bytes: 0,
        is_hidden: false,
        is_seen: true,
        calls: Vec::new(),
        is_parallel: false,
        is_awaited: true,
        instance: 0,
        address: service,
        port: 80,
        exchange: None,
    }
}

pub fn address_of(service: &str) -> String {
    format!("10.0.{}.{}:80", service.len(), service.bytes().fold(0, u8::wrapping_add))
}

impl Hop {
    pub fn calling(self, calls: impl IntoIterator<Item = Hop>) -> Self {
        Hop { calls: calls.into_iter().collect(), ..self }
    }

    pub fn status(self, status: u16) -> Self {
        Hop { status, ..self }
    }

    pub fn failing_if(self, fails: bool) -> Self {
        self.status(if fails { 500 } else { 200 })
    }

    pub fn in_parallel(self) -> Self {
        Hop { is_parallel: true, ..self }
    }

    pub fn unawaited(self) -> Self {
        Hop { is_awaited: false, ..self }
    }

    pub fn far(self, transit_ms: i64) -> Self {
        Hop { transit_ms, ..self }
    }

    pub fn hidden(self, bytes: u32) -> Self {
        Hop { method: "TLS", status: 0, bytes, is_hidden: true, ..self }
    }

    /// Its agent's sign that a connection to it failed before any request.
    pub fn failed_handshake(self) -> Self {
        Hop { method: "handshake", own_ms: 0, ..self.hidden(0).status(Breakdown::Closed.status()) }
    }

    pub fn exchange(self, word: &'static str) -> Self {
        Hop { exchange: Some(word), ..self }
    }

    /// Each has a host of its own.
    pub fn on_instance(self, instance: u8) -> Self {
        Hop { instance, ..self }
    }

    /// Its host's sign that a connection to it was refused.
    pub fn refusing(self) -> Self {
        Hop { is_seen: true, ..self.refused().exchange("connect") }
    }

    pub fn at_address_of(self, address: &'static str) -> Self {
        Hop { address, ..self }
    }

    pub fn on_port(self, port: u16) -> Self {
        Hop { port, ..self }
    }

    pub fn sized(self, bytes: u32) -> Self {
        Hop { bytes, ..self }
    }

    pub fn without_callee(self) -> Self {
        Hop { is_seen: false, ..self }
    }

    pub fn refused(self) -> Self {
        Hop { method: "connect", own_ms: 0, ..self.status(Breakdown::Refused.status()).without_callee() }
    }

    pub fn timed_out(self) -> Self {
        self.status(0).without_callee()
    }

    /// A root that is a call of this service, made for no request that was seen.
    pub fn called_by(self, caller: &'static str) -> Self {
        Hop { is_seen: false, ..hop(caller, "", 0).calling([self]) }
    }

    /// Adds its spans, and returns when it ends.
    fn lay_out(&self, caller: Option<(&str, Option<usize>)>, start_ns: i64, spans: &mut Vec<Value>) -> i64 {
        let (first, mut parent) = (spans.len(), caller.and_then(|(_, parent)| parent));
        let mut add = |service: &str, kind: &str, start_ns: i64| {
            let ends = [address_of(self.address).replace(":80", &format!(":{}", self.port)), "203.0.113.7:5000".into()];
            let is_client = kind == "client";
            let host =
                if is_client || self.instance == 0 { service.into() } else { format!("{service}-{}", self.instance) };
            spans.push(json!({
                "parent": parent.replace(spans.len()), "confidence": (is_client && !spans.is_empty()).then_some(1.0),
                "host": host, "service": service, "instance": host, "kind": kind, "method": self.method,
                "local": ends[usize::from(is_client)], "peer": ends[usize::from(!is_client)], "seq": 1,
                "start_ns": start_ns, "status": self.status, "opaque": self.is_hidden,
                "error": (!self.is_hidden).then_some(self.status == 0 || self.status >= 500),
                "resp_bytes": self.bytes,
                "exchange": self.exchange,
            }));
        };
        let arrived_ns = start_ns + self.transit_ms * MILLISECOND_NS;
        caller.inspect(|(caller, _)| add(caller, "client", start_ns));
        self.is_seen.then(|| add(self.service, "server", arrived_ns));
        let (last, mut end_ns) = (spans.len(), arrived_ns + self.own_ms * MILLISECOND_NS + 1_000);
        let mut began_ns = end_ns;
        for call in &self.calls {
            began_ns = if call.is_parallel { began_ns } else { end_ns };
            let ended_ns = call.lay_out(Some((self.service, parent)), began_ns, spans) + 1_000;
            end_ns = if call.is_awaited { end_ns.max(ended_ns) } else { end_ns };
        }
        spans[first..last].iter_mut().for_each(|span| span["end_ns"] = end_ns.into());
        end_ns
    }

    fn trace(&self, start_ns: i64, number: usize) -> Trace {
        let mut spans = Vec::new();
        self.lay_out(None, start_ns, &mut spans);
        let id = |at: usize| format!("{:016x}", number * 1000 + at + 1);
        for (at, span) in spans.iter_mut().enumerate() {
            span["parent"] = span["parent"].as_u64().map(|parent| id(parent as usize)).into();
            (span["id"], span["raw_start_ns"], span["raw_end_ns"]) =
                (id(at).into(), span["start_ns"].clone(), span["end_ns"].clone());
        }
        let trace_id = format!("{:012x}0000{}", start_ns / MILLISECOND_NS, id(0));
        let line = json!({ "trace_id": trace_id, "state": "complete", "first_failure": null, "spans": spans });
        serde_json::from_value::<TraceLine>(line).unwrap().try_into().unwrap()
    }
}

/// The roots of each tenth of a second, given its number.
pub fn play<Roots: IntoIterator<Item = Hop>>(
    seconds: std::ops::Range<i64>,
    roots: impl Fn(i64) -> Roots,
) -> Vec<Trace> {
    let mut walker = Walker::default();
    let timed =
        (seconds.start * 10..seconds.end * 10).flat_map(|tick| roots(tick).into_iter().map(move |it| (tick, it)));
    let seal = |(number, (tick, root)): (usize, (i64, Hop))| {
        let trace = root.trace(START_NS + tick * 100 * MILLISECOND_NS, number);
        Trace { first_failure: walker.first_failure(&trace.spans, &[], &trace.reasons), ..trace }
    };
    timed.enumerate().map(seal).collect()
}
