//! One thread's share of a member's work.

use reqpath_blame::Walker;
use reqpath_records::Trace;

use crate::fleet::Fleet;
use crate::gather::Gatherer;
use crate::join::{Joiner, Joining};
use crate::mail::Mail;
use crate::post::Post;
use crate::seal::seal;
use crate::wire::Glossaries;
use crate::wire::letters::Parcel;

const LETTER_BYTES_TYPICAL: usize = 24;

pub(crate) struct Shard {
    pub joiner: Joiner,
    pub gatherer: Gatherer,
    pub post: Post,
    pub sealed: Vec<Trace>,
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
            walker: Walker::default(),
        }
    }

    /// In letters and alarms.
    pub fn work(&self, parcels: &[Parcel], fleet: &Fleet) -> usize {
        letters_in(parcels.iter().map(Parcel::unread_bytes).sum()) + self.joiner.due_count(fleet.horizon_ns)
    }

    pub fn pass(&mut self, parcels: Vec<Parcel>, fleet: &Fleet, glossaries: &Glossaries, tag: u16) {
        self.joiner.expect(self.work(&parcels, fleet));
        let place = self.post.place;
        let Shard { joiner, gatherer, post, sealed, walker } = self;
        let mut read = |mail: &mut Mail, is_last: bool| {
            joiner.warm_buckets(&mail.stubs);
            gatherer.warm(mail);
            joiner.warm_partners(&mail.stubs);
            gatherer.take_mail(mail, post);
            let mut joining = Joining { joiner, fleet, post };
            joining.take_stubs(&mail.stubs);
            mail.sealed_calls.iter().for_each(|stub| joining.take_sealed(stub));
            // The hosts' progress already counts all these stubs, so none is judged to be alone until all are in.
            if is_last {
                joining.examine_due();
                gatherer.release_hushed(fleet, post);
                gatherer.sweep(fleet.horizon_ns, post);
            }
            for tree in gatherer.gathered.drain(..) {
                let first = sealed.len();
                seal(&tree, glossaries, fleet, tag, sealed);
                sealed[first..].iter_mut().for_each(|trace| trace.first_failure = walker.first_failure(&trace.spans));
            }
            mail.clear();
        };
        let mut mail = Mail::default();
        for mut parcel in parcels {
            while parcel.unread_bytes() > 0 {
                parcel.read(place, &mut mail).expect("their message's checksum was right");
                if mail.is_full() {
                    read(&mut mail, false);
                }
            }
        }
        read(&mut mail, true);
    }
}
