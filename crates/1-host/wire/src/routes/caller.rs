//! Tells one caller from another, also behind a proxy. In doubt, two are taken for one.

use std::hash::BuildHasher;

use reqpath_records::Endpoint;
use rustc_hash::FxBuildHasher;

const REMEMBERED_MAX: usize = 16;

/// Hashes of who sent a request.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    address: u32,
    /// The address is the user's own, as a proxy passed it on.
    forwarded: bool,
    credential: Option<u32>,
}

fn hash(bytes: &[u8]) -> u32 {
    FxBuildHasher.hash_one(bytes) as u32
}

impl Caller {
    /// `header` looks one up by its name in lower case.
    pub fn new<'a>(peer: Endpoint, header: impl Fn(&str) -> Option<&'a [u8]>) -> Self {
        let chain = ["x-forwarded-for", "x-real-ip"].into_iter().find_map(&header);
        let forwarded = chain.and_then(|chain| chain.split(|byte| *byte == b',').next());
        let credential = ["authorization", "cookie"].into_iter().find_map(&header).map(hash);
        Caller { address: hash(forwarded.unwrap_or(&peer.octets)), forwarded: forwarded.is_some(), credential }
    }

    /// Nothing says that a person is behind it.
    pub(super) fn is_anonymous(self) -> bool {
        !self.forwarded && self.credential.is_none()
    }
}

/// Each with whether it is known to differ from the others.
#[derive(Default)]
pub(super) struct Callers(Vec<(Caller, bool)>);

impl Callers {
    pub fn count(&self) -> usize {
        self.0.iter().filter(|(_, is_distinct)| *is_distinct).count()
    }

    pub fn note(&mut self, caller: Caller) {
        let has_credential =
            |(known, _): &(Caller, bool)| known.credential.is_some() && known.credential == caller.credential;
        if let Some(index) = self.0.iter().position(has_credential) {
            // One user's changing token never comes back once it has been replaced.
            self.0[index].1 |= index + 1 < self.0.len();
            return;
        }
        let is_new_address = self.0.iter().all(|(known, _)| known.address != caller.address);
        if is_new_address || (caller.credential.is_some() && !caller.forwarded) {
            if self.0.len() >= REMEMBERED_MAX {
                // The older ones stay, since among many users it takes long for one to come back.
                let Some(index) = self.0.iter().rposition(|(_, is_distinct)| !is_distinct) else { return };
                self.0.remove(index);
            }
            self.0.push((caller, is_new_address));
        }
    }
}
