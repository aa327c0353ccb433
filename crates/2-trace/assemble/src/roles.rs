//! What each host runs, and what those services serve and call, as every worker's dictionary tells.

use reqpath_records::{Kind, Name};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::side::Side;

/// One side of a method. All calls that cannot be read count as one, since their two sides may be named differently.
pub(crate) type Work = (Kind, Option<Name>);

pub(crate) fn work_of(span: &Side) -> Work {
    (span.kind, (!span.opaque).then_some(span.method))
}

#[derive(Clone, Default)]
pub(crate) struct Roles {
    /// By host.
    services: FxHashMap<Name, Vec<Name>>,
    /// The hosts among those of which nothing else is remembered.
    absent: FxHashSet<Name>,
    /// The services that have done it.
    doers: FxHashMap<Work, Vec<Name>>,
    /// Services with the kinds of span that they have had.
    sides: FxHashSet<(Name, Kind)>,
}

fn add(names: &mut Vec<Name>, name: Name) {
    if !names.contains(&name) {
        names.push(name);
    }
}

impl Roles {
    pub fn note_service(&mut self, host: Name, service: Name) {
        add(self.services.entry(host).or_default(), service);
    }

    pub fn note_work(&mut self, service: Name, work: Work) {
        add(self.doers.entry(work).or_default(), service);
        self.sides.insert((service, work.0));
    }

    /// For a host that has long been silent. If its services answer at its address, only its agent has gone.
    pub fn note_absence(&mut self, host: Name) {
        self.absent.insert(host);
    }

    /// Forgets the absent hosts that have no address left, and takes those that are back for present.
    pub fn review_absent(&mut self, has_address: impl Fn(Name) -> bool, is_back: impl Fn(Name) -> bool) {
        self.absent.retain(|&host| !is_back(host));
        self.absent.extract_if(|&host| !has_address(host)).for_each(|host| _ = self.services.remove(&host));
    }

    pub fn absent(&self) -> impl Iterator<Item = (Name, Vec<Name>)> {
        self.absent.iter().map(|&host| (host, self.services(host).to_vec()))
    }

    pub fn services(&self, host: Name) -> &[Name] {
        self.services.get(&host).map_or(&[], Vec::as_slice)
    }

    pub fn has_served(&self, service: Name) -> bool {
        self.sides.contains(&(service, Kind::Server))
    }

    pub fn knows(&self, service: Name) -> bool {
        self.has_served(service) || self.sides.contains(&(service, Kind::Client))
    }

    /// The services that have served what this span calls, or called what it serves.
    pub fn counterparts(&self, span: &Side) -> &[Name] {
        let other = if span.kind == Kind::Client { Kind::Server } else { Kind::Client };
        self.doers.get(&(other, work_of(span).1)).map_or(&[], Vec::as_slice)
    }

    /// The services that have done what this span does.
    pub fn doers(&self, span: &Side) -> &[Name] {
        self.doers.get(&work_of(span)).map_or(&[], Vec::as_slice)
    }

    pub fn work_of(&self, services: &FxHashSet<Name>) -> impl Iterator<Item = (Name, Work)> {
        let all = self.doers.iter().take_while(|_| !services.is_empty());
        all.flat_map(|(&work, doers)| doers.iter().filter(|it| services.contains(it)).map(move |&it| (it, work)))
    }
}
