//! A call that follows a reply on the same connection may be its request's next, or that of another which has waited in
//! a full pool. Both look the same, so this step has a proof of its own, for each server's port.

use reqpath_records::{Name, SpanId};

use super::Output;
use crate::observed::parents::budget::Recent;
use crate::observed::parents::proof::Credit;
use crate::observed::parents::{LINGERING_KEPT, Message};

/// Responses tell only when every request in flight has been mixed up. So this many missing calls end the trust at once.
const MISSING_CALLS_MAX: u8 = 3;

struct Server {
    credit: Credit,
    /// Since a call last found a free connection.
    missing_calls: u8,
    /// Node's numbers tell whose each queued call is, so a queue is no reason for doubt.
    is_queue_followed: bool,
}

#[derive(Default)]
pub(super) struct Handovers {
    /// By socket.
    last_calls: Recent<u32, SpanId, LINGERING_KEPT>,
    ports: Recent<Name, u16, 1024>,
    servers: Recent<u16, Server, 256>,
}

impl Handovers {
    fn server(&mut self, port: u16) -> &mut Server {
        self.servers.get_or_insert_with(port, || Server {
            credit: Credit::TRUST,
            missing_calls: 0,
            is_queue_followed: false,
        })
    }

    /// For an output, and the call whose reply seems to have caused it. `None` if that is no hand-over.
    pub fn trust(&mut self, output: &Output, after: Option<SpanId>) -> Option<bool> {
        (self.last_calls.get(output.socket) == Some(&after?)).then(|| self.server(output.port).credit.holds())
    }

    pub fn see(&mut self, output: &Output, call: &Message, is_handover: bool) {
        self.last_calls.insert(output.socket, call.id);
        self.ports.insert(call.method, output.port);
        if !is_handover {
            self.server(output.port).missing_calls = 0;
        }
    }

    /// For a call that is known to have waited, and the call whose reply the loop was at as it wrote that.
    pub fn see_queued(&mut self, output: &Output, after: Option<SpanId>) {
        if self.trust(output, after).is_some() {
            let server = self.server(output.port);
            if !std::mem::replace(&mut server.is_queue_followed, true) {
                server.credit = server.credit.max(Credit::TRUST);
            }
        }
    }

    /// For an input that has not caused the call that its like always has.
    pub fn miss(&mut self, call: Name) {
        let Some(&port) = self.ports.get(call) else { return };
        let server = self.server(port);
        server.missing_calls = server.missing_calls.saturating_add(1);
        if server.missing_calls >= MISSING_CALLS_MAX && !server.is_queue_followed {
            server.credit = server.credit.min(Credit::default());
        }
    }

    /// For a response at the end of a course that went through a hand-over.
    pub fn record(&mut self, port: u16, has_passed: bool) {
        self.server(port).credit.record(has_passed);
    }
}
