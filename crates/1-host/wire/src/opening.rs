//! A frozen server's kernel still accepts connections. Its clients then wait before their first call, for the answer
//! to a TLS hello or for a greeting, and that wait is part of their attempt to connect.

use std::collections::BTreeSet;

use reqpath_records::{Endpoint, MILLISECOND_NS};

use crate::Position;

/// An attempt to connect that takes this long has lost a packet or met a stalled server, and is worth a span.
pub const SLOW_CONNECT_NS: i64 = 600 * MILLISECOND_NS;

const MYSQL_PORT: u16 = 3306;
const GREETERS_MAX: usize = 1024;

#[derive(Clone, Copy)]
pub(crate) enum Opening {
    /// It has no span yet.
    Awaited(Position),
    /// The oldest open call stands for it.
    Slow,
}

/// The servers that speak first. A client that is silent before any other has only connected ahead of need.
#[derive(Default)]
pub(crate) struct Greeters(BTreeSet<Endpoint>);

impl Greeters {
    pub fn holds(&self, server: Endpoint) -> bool {
        // It may have been frozen since before the capture.
        self.0.contains(&server) != (server.port == MYSQL_PORT)
    }

    /// Only servers that defy their port's custom are kept.
    pub fn note(&mut self, server: Endpoint, greets: bool) {
        if greets == (server.port == MYSQL_PORT) {
            self.0.remove(&server);
        } else if self.0.len() < GREETERS_MAX {
            self.0.insert(server);
        }
    }
}
