//! The connections that are known to lead to no agent.
//!
//! The first call of such a connection waits for every host, and so for the latest agent. A connection's calls fall to all
//! workers, so each tells the others what it proves. Otherwise that wait would come once for each worker.
//! Joins take proofs back by [retractions](crate::retractions).

use reqpath_records::MILLISECOND_NS;
use serde::{Deserialize, Serialize};

use crate::connections::{Connection, Connections};
use crate::side::Side;
use crate::warm::Depth;

/// A proof takes seconds, and each telling is a message to every peer.
const TELL_EVERY_NS: i64 = 400 * MILLISECOND_NS;

/// The cluster times of the first and the latest span that waited for hosts, and showed a connection to lead to no agent.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Proof {
    pub first_ns: i64,
    pub latest_ns: i64,
    /// This worker has met a span of the connection, and has counted it for its route.
    #[serde(skip)]
    is_counted: bool,
}

pub(crate) type ProofNews = Vec<(Connection, Proof)>;

#[derive(Clone, Default)]
pub(crate) struct Proofs {
    connections: Connections<Proof>,
    news: ProofNews,
    tell_at_ns: i64,
}

impl Proofs {
    pub fn get(&self, span: &Side) -> Option<Proof> {
        self.connections.get(span)
    }

    pub fn of(&self, connection: Connection) -> Option<Proof> {
        self.connections.of(connection)
    }

    /// Whether another span of its connection would teach nothing.
    pub fn is_settled(&self, span: &Side) -> bool {
        self.connections.fresh(Connection::of(span)).is_some_and(|proof| proof.is_counted)
    }

    /// Returns whether the connection is new to this worker's routes. `has_newcomers` says that some host is newer than its
    /// last proof, and `is_restored` that this outdates a retraction.
    pub fn learn(&mut self, connection: Connection, latest_ns: i64, has_newcomers: bool, is_restored: bool) -> bool {
        let known = self.connections.of(connection);
        let proof = Proof { first_ns: known.map_or(latest_ns, |it| it.first_ns), latest_ns, is_counted: true };
        let is_news = |told: Proof| has_newcomers && latest_ns.saturating_sub(told.latest_ns) > TELL_EVERY_NS;
        if is_restored || self.connections.fresh(connection).is_none_or(is_news) {
            self.news.push((connection, proof));
        }
        self.connections.learn(connection, proof);
        known.is_none_or(|known| !known.is_counted)
    }

    /// A call on it has met its other side after all. Returns whether it had a proof.
    pub fn forget(&mut self, connection: Connection) -> bool {
        let had_proof = self.connections.of(connection).is_some();
        if had_proof {
            self.connections.forget(connection);
        }
        had_proof
    }

    pub fn take_news(&mut self, now_ns: i64) -> ProofNews {
        if self.news.is_empty() || now_ns < self.tell_at_ns {
            return ProofNews::new();
        }
        self.tell_at_ns = now_ns.saturating_add(TELL_EVERY_NS);
        std::mem::take(&mut self.news)
    }

    pub fn hear(&mut self, connection: Connection, told: Proof) {
        let known = self.connections.of(connection).unwrap_or(told);
        self.connections.learn(connection, Proof { latest_ns: known.latest_ns.max(told.latest_ns), ..known });
    }

    /// Forgets those that no worker has learned since this was last called.
    pub fn age(&mut self) {
        self.connections.age();
    }

    #[inline(always)]
    pub fn warm(&self, span: &Side, depth: Depth) {
        self.connections.warm(span, depth);
    }
}
