//! Whether turns have shown that an unread server speaks only when it is asked.
//!
//! A push that soon follows an answer is the same packets as that answer's rest. A push that follows an acknowledgement,
//! or a message that awaits no answer, is the same as an answer. Only many turns in which neither end goes on after a
//! pause make those readings unlikely.

use std::collections::BTreeMap;

use reqpath_records::Endpoint;

use crate::Role;
use crate::calls::Calls;

/// A server that pushes in one exchange of five shows it within so many, all but once in a thousand.
pub const PLAIN_TURNS_MIN: u8 = 32;
const SERVERS_MAX: usize = 1024;

/// The plain turns that each server has had, on all its connections.
#[derive(Default)]
struct Answerers(BTreeMap<Endpoint, u8>);

#[derive(Default)]
pub(crate) struct PlainTurns {
    /// In a row. `None` while the connection has given no cause for doubt, so that its server's count holds for it.
    own: Option<u8>,
}

impl PlainTurns {
    pub fn count(&mut self, calls: &mut Calls) {
        let (server, Answerers(counts)) = (calls.ends[Role::Server as usize], calls.findings.shared());
        if counts.len() >= SERVERS_MAX && !counts.contains_key(&server) {
            counts.pop_first();
        }
        let turns = self.own.as_mut().unwrap_or_else(|| counts.entry(server).or_default());
        *turns = turns.saturating_add(1);
    }

    pub fn restart(&mut self) {
        self.own = Some(0);
    }

    pub fn are_enough(&self, calls: &mut Calls) -> bool {
        let (server, Answerers(counts)) = (calls.ends[Role::Server as usize], calls.findings.shared());
        self.own.or(counts.get(&server).copied()) >= Some(PLAIN_TURNS_MIN)
    }
}
