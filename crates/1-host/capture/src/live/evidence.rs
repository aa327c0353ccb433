//! Tells the cluster what each instance's links rest on.

use foldhash::HashMap;
use reqpath_records::{Batch, Instance, NAME_BYTES_MAX, Name, Process, SECOND_NS};

use crate::Rules;

/// A node that takes over a host has not heard what was said before.
const REPEAT_NS: i64 = 30 * SECOND_NS;

pub(super) struct Evidence {
    /// `probed`, or why not.
    sockets: Name,
    pub rules: Rules,
    /// What was last said of each instance's parents, and when.
    told: HashMap<Instance, (Name, i64)>,
}

pub(super) fn state(text: &str) -> Name {
    Name::new(&text[..text.floor_char_boundary(NAME_BYTES_MAX)])
}

impl Evidence {
    pub fn new(sockets: &str, rules: Rules) -> Self {
        Evidence { sockets: state(sockets), rules, told: HashMap::default() }
    }

    /// `parents` holds those instances of which more is known than that their links rest on timing.
    pub fn add_to(&mut self, batch: &mut Batch, parents: &HashMap<Instance, Name>) {
        self.told.retain(|_, (_, told_ns)| batch.watermark_ns - *told_ns < REPEAT_NS);
        let runs = batch.spans.chunk_by(|one, other| one.instance == other.instance);
        for instance in foldhash::HashSet::from_iter(runs.map(|spans| spans[0].instance)) {
            let parents = parents.get(&instance).copied().unwrap_or_else(|| "timing".into());
            if self.told.get(&instance).is_some_and(|(told, _)| *told == parents) {
                continue;
            }
            self.told.insert(instance, (parents, batch.watermark_ns));
            let sockets =
                if self.rules.mutes(instance.service()) { "probing is turned off".into() } else { self.sockets };
            let evidence = vec![("sockets".into(), sockets), ("parents".into(), parents)];
            match batch.processes.iter_mut().find(|process| process.instance == instance) {
                Some(process) => process.evidence = evidence,
                None => batch.processes.push(Process { instance, labels: Vec::new(), evidence }),
            }
        }
    }
}
