//! All the calls that follow from one user request or one tick of a timer, while they are under way.

use reqpath_records::{Record, SpanId};

use crate::agent::{Begun, Outcome};
use crate::plan::Policy;
use crate::pool::Connection;
use crate::probes::Work;

#[derive(Default)]
pub struct Journey {
    pub serial: u32,
    /// The root first, and every parent before its children.
    pub calls: Vec<Call>,
    /// Sides of calls that still have something to do.
    pub unfinished: u32,
    /// The records that will be shipped, each with its call.
    pub records: Vec<(u32, Record)>,
    /// Some span was missed by an agent, or ran on a host that should have had one.
    pub lost_records: bool,
    pub from_user: bool,
    pub began_ns: i64,
    pub root_end_ns: i64,
}

impl Journey {
    /// It is a user request, and it failed.
    pub fn failed(&self) -> bool {
        self.from_user && self.calls[0].result.is_some_and(Outcome::failed)
    }
}

/// One attempt at a call, with both its sides.
#[derive(Clone, Copy, Default)]
pub struct Call {
    pub parent: Option<u32>,
    pub caller: u32,
    pub service: u32,
    pub endpoint: u32,
    pub policy: Policy,
    pub req_bytes: u32,
    /// How many attempts came before this one, and the first of them.
    pub attempt: u32,
    pub first_attempt: u32,
    pub pool: u32,
    pub connection: Connection,
    /// The connection carries other calls meanwhile.
    pub shares_connection: bool,
    /// Its request does not wait for it alone.
    pub is_parallel: bool,
    pub work: Option<Work>,
    pub client: Option<Begun>,
    pub server: Option<Begun>,
    pub began_in_incident: bool,
    /// What the caller got.
    pub result: Option<Outcome>,
    pub timed_out: bool,
    /// It is the first attempt of a call that made its parent fail.
    pub fatal: bool,
    pub handler: Handler,
}

/// How far the callee has got.
#[derive(Clone, Copy, Default)]
pub struct Handler {
    pub arrived_ns: i64,
    pub has_thread: bool,
    /// Which worker has it, from one, or else zero.
    pub worker: u32,
    /// It has had its first turn on a core.
    pub has_begun: bool,
    /// The latest of its calls that was answered.
    pub last_reply: Option<SpanId>,
    /// The next step to enter. The one before it has `rounds_left` rounds to go.
    pub next_step: u32,
    pub rounds_left: u32,
    /// This round's wait is over.
    pub waited: bool,
    pub awaited_calls: u32,
    /// It fails by itself instead of entering this step.
    pub fails_at_step: Option<u32>,
    pub callee_failed: bool,
    pub response: Option<Outcome>,
}
