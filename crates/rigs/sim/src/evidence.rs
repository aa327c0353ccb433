//! Worker ids and shared values, as an agent would report them. They have RNG of their own, so the traffic is the
//! same with and without them.

use rand::Rng as _;
use reqpath_records::SpanId;

use crate::cell::Cell;
use crate::events::CallRef;
use crate::journey::Call;
use crate::schema::{Value, Workers};

/// The agent misses a worker's id or a value this often.
const UNSEEN: f64 = 0.02;
/// A value is also in a newer request this often.
const AMBIGUOUS: f64 = 0.01;
const FIRST_WORKER_ID: u32 = 1000;

impl Cell {
    /// The id on a request, or on one of its calls. Zero if there is none.
    pub fn worker_id(&mut self, request: CallRef) -> u32 {
        let Call { connection, handler, .. } = *self.call(request);
        let runtime = &self.layout.processes[connection.callee as usize].scheduler.runtime;
        let (Some(rng), Some(workers)) = (&mut self.evidence_rng, runtime.workers) else { return 0 };
        let worker = match workers {
            Workers::Prefork => handler.worker,
            Workers::EventLoops => u32::from(connection.port) % runtime.cores.0,
            Workers::Unrelated => rng.random_range(0..runtime.threads.unwrap_or_default().0),
        };
        if rng.random_bool(UNSEEN) { 0 } else { FIRST_WORKER_ID + worker }
    }

    /// Its worker's id, and the span that it shares a value with.
    pub fn evidence_of_call(&mut self, at: CallRef) -> (u32, Option<SpanId>) {
        let Call { parent, caller, policy, .. } = *self.call(at);
        let Some(request) = parent.map(|call| CallRef { call, ..at }) else { return (0, None) };
        let Call { server, handler, .. } = *self.call(request);
        let newest = self.layout.processes[caller as usize].newest_request;
        let shares = policy.shares.zip(self.evidence_rng.as_mut()).and_then(|(value, rng)| match value {
            _ if rng.random_bool(UNSEEN) => None,
            _ if rng.random_bool(AMBIGUOUS) => newest,
            Value::HotKey => newest,
            Value::Reply => handler.last_reply,
            // The agent forgets a request's values when it ends.
            Value::Request => server.filter(|_| handler.response.is_none()).map(|server| server.id),
        });
        (self.worker_id(request), shares)
    }
}
