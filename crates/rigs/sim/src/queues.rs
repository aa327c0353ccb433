//! An endpoint named `process TOPIC` is a queue's consumer. A call to it is a message, whose sender does not wait.

use reqpath_records::{Exchange, Facts, Fingerprint, Kind, Name, Protocol, Span};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::agent::Outcome;
use crate::bounded::LogNormal;
use crate::cell::Cell;
use crate::events::CallRef;

const WAIT_NS: LogNormal = LogNormal::new(120e6, 0.5);
/// It has no agent.
const BROKER: &str = "192.0.2.10:5672";

impl Cell {
    fn topic(&mut self, at: CallRef) -> Option<&'static str> {
        let endpoint = self.call(at).endpoint;
        self.layout.methods[endpoint as usize].as_str().strip_prefix("process ")
    }

    /// Ends a message's send, and gives its time in the queue. Any other call has none.
    pub fn enqueue(&mut self, at: CallRef) -> i64 {
        self.topic(at).map_or(0, |_| {
            self.conclude(at, Outcome { status: 200, resp_bytes: 0 });
            WAIT_NS.draw(&mut self.rng) as i64
        })
    }

    /// A message's two sides are on different connections, and share only a key.
    pub fn as_message(&mut self, at: CallRef, span: Span) -> Span {
        let Some(topic) = self.topic(at) else { return span };
        let journey = &self.journeys[at.journey as usize];
        let key = xxh3_64_with_seed(&[journey.serial, at.call].map(u32::to_le_bytes).concat(), journey.began_ns as u64);
        let (exchange, method, seq) = match span.kind {
            Kind::Client => (Exchange::Send, Name::new(&format!("send {topic}")), span.seq),
            Kind::Server => (Exchange::Process, span.method, key as u32),
        };
        let (protocol, exchange, message_key) = (Some(Protocol::Amqp), Some(exchange), Some(Fingerprint::of(key)));
        let peer = BROKER.parse().expect("it is an address");
        Span { method, seq, peer, facts: Facts { protocol, exchange, message_key, ..span.facts }, ..span }
    }
}
