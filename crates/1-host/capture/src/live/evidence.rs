//! Tells the cluster each instance's labels, and what its links rest on.
//!
//! Every batch says it anew, so a node needs no earlier one to label its spans.

use foldhash::HashMap;
use reqpath_records::{Batch, Instance, NAME_BYTES_MAX, Name, Process};

use super::ages::Ages;
use super::muting::MutedServices;
use crate::Options;

pub(super) struct Evidence {
    /// `probed`, or why not.
    pub sockets: Name,
    key: Option<(Name, Name)>,
    muted: MutedServices,
    pub ages: Ages,
    /// Whether each instance that uses TLS is read.
    pub tls: HashMap<Instance, Name>,
}

pub(super) fn state(text: &str) -> Name {
    Name::new(&text[..text.floor_char_boundary(NAME_BYTES_MAX)])
}

impl Evidence {
    pub fn new(sockets: &str, options: &Options, muted: MutedServices) -> Self {
        Evidence {
            sockets: state(sockets),
            key: options.hash_key.map(|key| key.evidence()),
            muted,
            ages: Ages::default(),
            tls: HashMap::default(),
        }
    }

    /// `parents` holds those instances of which more is known than that their links rest on timing.
    pub fn add_to(
        &self,
        batch: &mut Batch,
        parents: &HashMap<Instance, Name>,
        labels: impl Fn(Instance) -> Vec<(Name, Name)>,
    ) {
        let runs = batch.spans.chunk_by(|one, other| one.instance == other.instance);
        for instance in foldhash::HashSet::from_iter(runs.map(|spans| spans[0].instance)) {
            let parents = parents.get(&instance).copied().unwrap_or_else(|| "timing".into());
            let sockets =
                if self.muted.contains(instance.service()) { "probing is turned off".into() } else { self.sockets };
            let mut evidence = vec![("sockets".into(), sockets), ("parents".into(), parents)];
            evidence.extend(self.tls.get(&instance).map(|state| ("tls".into(), *state)));
            evidence.extend(self.key);
            batch.processes.push(Process { instance, labels: labels(instance), evidence });
        }
    }
}
