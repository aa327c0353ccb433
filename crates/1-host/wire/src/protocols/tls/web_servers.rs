//! The servers that speak HTTP inside TLS, for connections that do not say so themselves: old ones, and Java's.

use reqpath_records::Endpoint;
use rustc_hash::FxHashSet;

const HTTPS_PORT: u16 = 443;
const SERVERS_MAX: usize = 1024;

/// Another client has offered them HTTP, or has been read to speak it.
#[derive(Default)]
pub(crate) struct WebServers(FxHashSet<Endpoint>);

impl WebServers {
    pub fn holds(&self, server: Endpoint) -> bool {
        server.port == HTTPS_PORT || self.0.contains(&server)
    }

    pub fn note(&mut self, server: Endpoint) {
        if !self.holds(server) {
            if self.0.len() >= SERVERS_MAX {
                self.0.clear();
            }
            self.0.insert(server);
        }
    }
}
