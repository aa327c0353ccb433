//! Whose a connection's ends are.

use reqpath_records::{Endpoint, Instance};

/// An end has no owner if it is out of view, or is to be left out.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Owners {
    pub client: Option<Instance>,
    pub server: Option<Instance>,
    /// A later look may know better.
    pub provisional: bool,
}

pub(crate) trait Identity {
    fn owners(&mut self, client: Endpoint, server: Endpoint) -> Owners;

    fn listens(&mut self, endpoint: Endpoint) -> bool;
}
