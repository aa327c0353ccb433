//! One thread's share of a seat's work.

use std::sync::Arc;

use reqpath_failure::Walker;
use reqpath_records::{Trace, View};

use crate::Origin;
use crate::fleet::Fleet;
use crate::gather::Gatherer;
use crate::join::{Joiner, Joining};
use crate::mail::Mail;
use crate::post::Post;
use crate::seal::seal;
use crate::wire::Glossaries;
use crate::wire::letters::Parcel;

const LETTER_BYTES_TYPICAL: usize = 24;
/// Small trees are sealed together, so that they wait for memory together.
const SEALED_AT_ONCE_SPANS: usize = 256;

pub(crate) struct Shard {
    pub joiner: Joiner,
    pub gatherer: Gatherer,
    pub post: Post,
    pub sealed: Vec<Trace>,
    pub origins: Vec<Origin>,
    walker: Walker,
}

pub(crate) fn letters_in(bytes: usize) -> usize {
    bytes / LETTER_BYTES_TYPICAL
}

impl Shard {
    pub fn new(post: Post) -> Self {
        Shard {
            joiner: Joiner::default(),
            gatherer: Gatherer::default(),
            post,
            sealed: Vec::new(),
            origins: Vec::new(),
            walker: Walker::default(),
        }
    }

    /// For a new seat. Only what it has learned stays.
    pub fn start_afresh(&mut self, post: Post) {
        let old = std::mem::replace(self, Shard::new(post));
        (self.gatherer.habits, self.walker) = (old.gatherer.habits, old.walker);
        self.gatherer.kept = Some(Default::default());
    }

    pub fn enter_view(&mut self, view: Arc<View>, since_view: u64, glossaries: &Glossaries, fleet: &Fleet) {
        let Shard { joiner, gatherer, post, .. } = self;
        post.enter_view(view);
        Joining { joiner, fleet, post }.repair(since_view);
        gatherer.repair(since_view, glossaries.at(post.place), post);
    }

    /// In letters and alarms.
    pub fn work(&self, parcels: &[Parcel], fleet: &Fleet) -> usize {
        letters_in(parcels.iter().map(Parcel::unread_bytes).sum()) + self.joiner.due_count(fleet.alarm_ns)
    }

    pub fn pass(&mut self, parcels: Vec<Parcel>, fleet: &Fleet, glossaries: &Glossaries, tag: u16) {
        self.joiner.expect(self.work(&parcels, fleet));
        let (place, present_view) = (self.post.place, self.post.view.number);
        let Shard { joiner, gatherer, post, sealed, origins, walker } = self;
        let mut read = |mail: &mut Mail, view: u64, is_last: bool| {
            joiner.warm_index(mail);
            gatherer.warm(mail);
            mail.unpack_stubs();
            if view < present_view {
                gatherer.mend(mail, view, glossaries.at(place), post);
            }
            joiner.warm_rows(mail, fleet);
            gatherer.take_mail(mail, post);
            let mut joining = Joining { joiner, fleet, post };
            joining.take_stubs(mail);
            // The hosts' progress already counts all these stubs, so none is judged to be alone until all are in.
            if is_last {
                joining.examine_due();
                gatherer.release_held(fleet, post);
                gatherer.sweep(fleet, post);
            }
            if is_last || gatherer.gathered.iter().map(|tree| tree.spans).sum::<usize>() >= SEALED_AT_ONCE_SPANS {
                seal(&gatherer.gathered, glossaries, fleet, tag, walker, |trace, tree| {
                    sealed.push(trace);
                    origins.extend(gatherer.kept.as_ref().map(|_| tree.origin()));
                });
                gatherer.recycle_gathered();
            }
            mail.clear();
        };
        let (mut mail, mut view) = (Mail::new(), present_view);
        for mut parcel in parcels {
            if parcel.view != view {
                read(&mut mail, std::mem::replace(&mut view, parcel.view), false);
            }
            while parcel.unread_bytes() > 0 {
                parcel.read(place, &mut mail);
                if mail.is_full() {
                    read(&mut mail, view, false);
                }
            }
        }
        read(&mut mail, view, true);
    }
}
