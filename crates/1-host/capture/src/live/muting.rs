//! The services whose probes the rules turn off.

use std::sync::Arc;

use foldhash::HashSet;
use parking_lot::RwLock;
use reqpath_records::Name;

use crate::Rules;

/// Clones share it, so that new rules reach every thread.
#[derive(Clone, Default)]
pub(super) struct MutedServices(Arc<RwLock<HashSet<Name>>>);

impl MutedServices {
    pub fn set(&self, rules: &Rules) {
        *self.0.write() = rules.muted_services().collect();
    }

    /// For a process that a rule mutes, and that bears another name than that rule's.
    pub fn insert(&self, service: Name) {
        self.0.write().insert(service);
    }

    pub fn contains(&self, service: Name) -> bool {
        self.0.read().contains(&service)
    }
}
