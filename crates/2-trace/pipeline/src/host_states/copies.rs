//! Keeps the counts right when several copies of a machine ship the spans that it had in memory.
//!
//! Only the linker can tell such a span from a new one. Services' counters can never fall, so the requests of a batch that
//! may hold one are withheld from them until then.

use reqpath_catalog::HostPartition;
use reqpath_records::{ServedByService, Span};
use serde::{Deserialize, Serialize};

use super::{Holder, HostState, HostStates};

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Copies {
    withheld: ServedByService,
    /// A twin of those requests has an ordinal below this. Which of the two is linked first is not known yet.
    twins_end: u64,
    /// A next owner may link the spans below this ordinal again, and must not count them again.
    counted_end: u64,
}

impl HostState {
    pub(super) fn withhold(&mut self, served: &ServedByService) {
        self.copies.withheld.add(served);
        self.copies.twins_end = self.next_ordinal;
    }

    /// Takes out of all counts the spans that another copy has shipped too, and counts those of which that cannot be told.
    pub fn settle_copies(&mut self, copies: &[Span], possible: &[u64]) {
        let Copies { withheld, counted_end, .. } = &mut self.copies;
        for copy in copies.iter().filter(|copy| !self.sealed.contains(copy.ordinal)) {
            self.account.forget_copies(1);
            withheld.discount(copy);
        }
        copies.iter().for_each(|copy| self.sealed.insert(copy.ordinal));
        self.account.count_possible_copies(possible.iter().filter(|&ordinal| ordinal >= counted_end).count() as u64);
        let ordinals = copies.iter().map(|copy| &copy.ordinal).chain(possible);
        *counted_end = ordinals.map(|ordinal| ordinal + 1).fold(*counted_end, u64::max);
    }

    /// The withheld requests, once no copy can be among them.
    fn release_served(&mut self) -> ServedByService {
        let next = self.unlinked.iter().chain(self.batches_ahead()).next();
        match next.is_none_or(|batch| batch.ordinals.start >= self.copies.twins_end) {
            true => std::mem::take(&mut self.copies.withheld),
            false => ServedByService::default(),
        }
    }
}

impl<H: Holder> HostStates<H> {
    /// The requests to count once a checkpoint of these host states is committed. Before that, a next owner would count
    /// them too.
    pub fn release_served(&mut self) -> ServedByService {
        for (&host, host_state) in &mut self.hosts {
            self.host_partitions
                .entry(HostPartition::of(host))
                .and_modify(|kept| kept.released.add(&host_state.release_served()));
        }
        let mut all = ServedByService::default();
        self.host_partitions.values().for_each(|kept| all.add(&kept.released));
        all
    }

    /// Those requests have been counted.
    pub fn forget_released(&mut self) {
        self.host_partitions.values_mut().for_each(|kept| kept.released = ServedByService::default());
    }
}
