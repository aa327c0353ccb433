//! What each host runs, and what those services serve and call, as every seat's glossary tells.

use reqpath_records::{Instance, Kind, Name, Span};
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Default)]
pub(crate) struct Roles {
    /// By host.
    services: FxHashMap<Name, Vec<Name>>,
    /// Services with the methods that they serve or call.
    uses: FxHashSet<(Name, Kind, Name)>,
    servers: FxHashSet<Name>,
}

impl Roles {
    pub fn note_instance(&mut self, instance: Instance) {
        if !self.runs(instance.host(), instance.service()) {
            self.services.entry(instance.host()).or_default().push(instance.service());
        }
    }

    pub fn note_use(&mut self, service: Name, kind: Kind, method: Name) {
        self.uses.insert((service, kind, method));
        self.servers.extend((kind == Kind::Server).then_some(service));
    }

    pub fn forget(&mut self, host: Name) {
        self.services.remove(&host);
    }

    pub fn runs(&self, host: Name, service: Name) -> bool {
        self.services.get(&host).is_some_and(|services| services.contains(&service))
    }

    /// It has had no span, so it may run anything.
    pub fn is_idle(&self, host: Name) -> bool {
        !self.services.contains_key(&host)
    }

    /// Whether a service on the host has served what this span calls, or called what it serves.
    pub fn has_other_side(&self, host: Name, span: &Span) -> bool {
        let other = if span.kind == Kind::Client { Kind::Server } else { Kind::Client };
        self.services.get(&host).is_some_and(|all| all.iter().any(|&it| self.uses.contains(&(it, other, span.method))))
    }

    /// Whether all that the host is known to run has other work than the other side of this span. A service that has
    /// never served anything may be waiting for its first connection.
    pub fn rule_out(&self, host: Name, span: &Span) -> bool {
        let is_known = |service: &Name| span.kind == Kind::Server || self.servers.contains(service);
        let are_known = self.services.get(&host).is_some_and(|services| services.iter().all(is_known));
        are_known && !span.opaque && !self.has_other_side(host, span)
    }
}
