//! Notices a middlebox that rewrites TCP sequence numbers: both ends of one connection record calls, and none join.

use reqpath_records::{Endpoint, Kind};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::side::Side;

/// What is forgotten is learned again from the next calls.
const REMEMBERED_MAX: usize = 1 << 16;

/// One side of a connection.
#[derive(Clone, Copy)]
pub(crate) struct End {
    kind: Kind,
    client: Endpoint,
    server: Endpoint,
}

impl End {
    pub fn of(span: &Side) -> Self {
        let (client, server) =
            if span.kind == Kind::Client { (span.local, span.peer) } else { (span.peer, span.local) };
        End { kind: span.kind, client, server }
    }

    fn path(self) -> ([u8; 16], Endpoint) {
        (self.client.octets, self.server)
    }
}

#[derive(Clone, Default)]
pub(crate) struct Renumbering {
    lone_sides: FxHashMap<(Endpoint, Endpoint), Kind>,
    /// From a client's address to a server.
    paths: FxHashSet<([u8; 16], Endpoint)>,
}

impl Renumbering {
    pub fn note_lone(&mut self, end: End) {
        if self.lone_sides.len().max(self.paths.len()) >= REMEMBERED_MAX {
            *self = Self::default();
        }
        if self.lone_sides.insert((end.client, end.server), end.kind).is_some_and(|kind| kind != end.kind) {
            self.paths.insert(end.path());
        }
    }

    pub fn explains(&self, end: End) -> bool {
        self.paths.contains(&end.path())
    }
}
