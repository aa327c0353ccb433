//! What servers of TLS 1.3 have been seen to send first after a handshake. A lone session ticket that crosses the first
//! request looks like its response.

use std::collections::BTreeSet;

use reqpath_records::Endpoint;

const ENTRIES_MAX: usize = 4096;

/// A server, and whether the session is a resumed one.
pub(crate) type Issuer = (Endpoint, bool);

#[derive(Default)]
pub(crate) struct Tickets {
    sizes: BTreeSet<(Issuer, usize)>,
    /// By the latest evidence, these send none.
    withheld: BTreeSet<Issuer>,
}

impl Tickets {
    /// `fits` says that the handshake has foretold a ticket of this size.
    pub fn expects(&self, issuer: Issuer, bytes: usize, fits: bool) -> bool {
        (fits || self.sizes.contains(&(issuer, bytes))) && !self.withheld.contains(&issuer)
    }

    pub fn note_sent(&mut self, issuer: Issuer, bytes: usize) {
        self.withheld.remove(&issuer);
        remember(&mut self.sizes, (issuer, bytes));
    }

    pub fn note_withheld(&mut self, issuer: Issuer) {
        remember(&mut self.withheld, issuer);
    }
}

fn remember<T: Ord>(set: &mut BTreeSet<T>, entry: T) {
    if set.len() >= ENTRIES_MAX {
        set.clear();
    }
    set.insert(entry);
}
