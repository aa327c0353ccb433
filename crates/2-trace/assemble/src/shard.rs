//! One thread's share of a worker's work.

use std::sync::Arc;

use reqpath_failure::Walker;
use reqpath_records::{Trace, View};

use crate::Origin;
use crate::fleet::Fleet;
use crate::gather::Gatherer;
use crate::inbox::Inbox;
use crate::join::{Joiner, Joining};
use crate::outboxes::Outboxes;
use crate::seal::seal;
use crate::wire::Dictionaries;
use crate::wire::messages::Parcel;

const MESSAGE_BYTES_TYPICAL: usize = 24;
/// Small trees are sealed together, so that they wait for memory together.
const SEALED_AT_ONCE_SPANS: usize = 256;

pub(crate) struct Shard {
    pub joiner: Joiner,
    pub gatherer: Gatherer,
    pub outboxes: Outboxes,
    pub sealed: Vec<Trace>,
    pub origins: Vec<Origin>,
    walker: Walker,
}

pub(crate) fn messages_in(bytes: usize) -> usize {
    bytes / MESSAGE_BYTES_TYPICAL
}

impl Shard {
    pub fn new(outboxes: Outboxes) -> Self {
        Shard {
            joiner: Joiner::default(),
            gatherer: Gatherer::default(),
            outboxes,
            sealed: Vec::new(),
            origins: Vec::new(),
            walker: Walker::default(),
        }
    }

    /// For a new worker. Only what it has learned stays.
    pub fn start_afresh(&mut self, outboxes: Outboxes) {
        let old = std::mem::replace(self, Shard::new(outboxes));
        (self.gatherer.habits, self.walker) = (old.gatherer.habits, old.walker);
        self.gatherer.kept = Some(Default::default());
    }

    pub fn enter_view(&mut self, view: Arc<View>, since_view: u64, dictionaries: &Dictionaries, fleet: &Fleet) {
        let Shard { joiner, gatherer, outboxes, .. } = self;
        outboxes.enter_view(view);
        Joining { joiner, fleet, outboxes }.repair(since_view);
        gatherer.repair(since_view, dictionaries.at(outboxes.place), &fleet.clocks, outboxes);
    }

    /// In messages and alarms.
    pub fn work(&self, parcels: &[Parcel], fleet: &Fleet) -> usize {
        messages_in(parcels.iter().map(Parcel::unread_bytes).sum()) + self.joiner.due_count(fleet.alarm_ns)
    }

    pub fn pass(&mut self, parcels: Vec<Parcel>, fleet: &Fleet, dictionaries: &Dictionaries, tag: u16) {
        self.joiner.expect(self.work(&parcels, fleet));
        let (place, present_view) = (self.outboxes.place, self.outboxes.view.number);
        let Shard { joiner, gatherer, outboxes, sealed, origins, walker } = self;
        let mut read = |inbox: &mut Inbox, view: u64, is_last: bool| {
            joiner.warm_index(inbox);
            gatherer.warm(inbox);
            inbox.unpack_stubs();
            if view < present_view {
                gatherer.mend(inbox, view, dictionaries.at(place), &fleet.clocks, outboxes);
            }
            joiner.warm_rows(inbox, fleet);
            gatherer.take_inbox(inbox, outboxes);
            let mut joining = Joining { joiner, fleet, outboxes };
            joining.take_stubs(inbox);
            // The hosts' progress already counts all these stubs, so none is judged to be alone until all are in.
            if is_last {
                joining.examine_due();
                gatherer.release_held(fleet, outboxes);
                gatherer.sweep(fleet, outboxes);
            }
            if is_last || gatherer.gathered.iter().map(|tree| tree.spans).sum::<usize>() >= SEALED_AT_ONCE_SPANS {
                seal(&gatherer.gathered, dictionaries, fleet, tag, walker, |trace, tree| {
                    sealed.push(trace);
                    origins.extend(gatherer.kept.as_ref().map(|_| tree.origin()));
                });
                gatherer.recycle_gathered();
            }
            inbox.clear();
        };
        let (mut inbox, mut view) = (Inbox::new(), present_view);
        for mut parcel in parcels {
            if parcel.view != view {
                read(&mut inbox, std::mem::replace(&mut view, parcel.view), false);
            }
            while parcel.unread_bytes() > 0 {
                parcel.read(place, &mut inbox);
                if inbox.is_full() {
                    read(&mut inbox, view, false);
                }
            }
        }
        read(&mut inbox, view, true);
    }
}
