//! Which seat links which hosts, and where another would take them up.
//!
//! Hosts fall into a fixed number of groups by their names. So a new host needs no decision, and this table does not
//! grow with the fleet.

use std::ops::Range;

use reqpath_blobs::BlobId;
use reqpath_records::{Name, Seat};
use serde::{Deserialize, Serialize};

use crate::{Cost, DormantBooks, Feed, Moment, Progress};

const GROUPS: u16 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Group(u16);

impl Group {
    /// Stored data depends on this.
    pub fn of(host: Name) -> Self {
        Group((host.stable_hash() % u64::from(GROUPS)) as u16)
    }

    pub fn all() -> impl Iterator<Item = Group> {
        (0..GROUPS).map(Group)
    }

    pub(crate) fn index(self) -> usize {
        self.0.into()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Groups {
    holdings: Vec<Holding>,
    /// Counts the events that change whom packs and receipts are addressed to, or what may be sealed.
    epoch: u64,
    /// Counts changes of owner and of heir.
    changes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    /// It may have lost its seat.
    pub owner: Seat,
    /// The epoch and the feed's position at which the owner got the group. Work in memory is valid for one tenure.
    pub tenure: u64,
    pub since_position: u64,
    /// The owner is to hand the group over to this seat. That is never called off, since it may be under way.
    pub heir: Option<Seat>,
    /// Earlier owners that still keep fragments of its hosts.
    pub lenders: Vec<Seat>,
    pub resume: Resume,
    pub cost: Cost,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Resume {
    pub start: Start,
    pub packs_position: u64,
    pub receipts_position: u64,
    oldest_position: u64,
    /// The seats to which the entries since then are addressed.
    pub readers: Vec<Seat>,
    /// The packs and the traces have every span that the checkpoint has.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_replaceable: bool,
}

/// What is known of a group at its positions.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Start {
    /// Only what the first release left, if anything.
    Beginning,
    Checkpoint {
        blob: BlobId,
        head_start: u32,
        head_end: u32,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        dormant: Option<DormantBooks>,
    },
    /// Its checkpoint was written off. Its hosts' ordinals go on from here, beyond any that they had.
    Loss { next_ordinal: u64 },
}

impl Default for Groups {
    fn default() -> Self {
        let (owner, position) = (Seat::default(), Feed::FIRST_POSITION);
        let (start, readers) = (Start::Beginning, vec![owner]);
        let resume = Resume {
            start,
            packs_position: position,
            receipts_position: position,
            oldest_position: 0,
            readers,
            is_replaceable: false,
        };
        let (heir, lenders, cost) = Default::default();
        let holding = Holding { owner, tenure: 0, since_position: position, heir, lenders, resume, cost };
        Groups { holdings: vec![holding; GROUPS.into()], epoch: 0, changes: 0 }
    }
}

impl Start {
    pub(crate) fn blobs(&self) -> impl Iterator<Item = BlobId> + use<> {
        let blobs = match *self {
            Start::Checkpoint { blob, dormant, .. } => [Some(blob), dormant.map(|it| it.blob)],
            _ => [None; 2],
        };
        blobs.into_iter().flatten()
    }
}

impl Resume {
    /// Of the first batch that the checkpoint named. After a loss, any before `packs_position` are given up.
    pub fn first_position(&self) -> u64 {
        self.oldest_position.max(Feed::FIRST_POSITION)
    }

    /// Groups that have the same can be taken up together, whichever seats they have passed through since.
    pub fn point(&self) -> (&Start, u64, u64) {
        (&self.start, self.packs_position, self.receipts_position)
    }
}

impl Holding {
    pub(crate) fn needs(&self, blob: BlobId) -> bool {
        self.resume.start.blobs().any(|it| it == blob)
    }

    /// The seats that need the receipts for its hosts.
    pub fn keepers(&self) -> impl Iterator<Item = Seat> {
        self.lenders.iter().copied().filter(|&lender| lender != self.owner).chain([self.owner])
    }
}

impl Groups {
    pub fn get(&self, group: Group) -> &Holding {
        &self.holdings[group.index()]
    }

    pub fn of_host(&self, host: Name) -> &Holding {
        self.get(Group::of(host))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Group, &Holding)> {
        Group::all().zip(&self.holdings)
    }

    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// No seal or pack that was prepared before this is taken.
    pub(crate) fn open_epoch(&mut self) {
        self.epoch += 1;
    }

    pub(crate) fn forget_lenders(&mut self, is_lost: impl Fn(Seat) -> bool) {
        self.holdings.iter_mut().for_each(|holding| holding.lenders.retain(|&lender| !is_lost(lender)));
    }

    pub(crate) fn name_heir(&mut self, group: Group, heir: Seat) {
        self.holdings[group.index()].heir = Some(heir);
        self.changes += 1;
    }

    pub(crate) fn give(&mut self, group: Group, owner: Seat, position: u64) {
        (self.epoch, self.changes) = (self.epoch + 1, self.changes + 1);
        let holding = &mut self.holdings[group.index()];
        (holding.owner, holding.tenure, holding.since_position, holding.heir) = (owner, self.epoch, position, None);
        if !holding.resume.readers.contains(&owner) {
            holding.resume.readers.push(owner);
        }
    }

    pub(crate) fn record(&mut self, seat: Seat, blob: BlobId, progress: &Progress, keeps: &[Group], position: u64) {
        let &Progress { head: Range { start: head_start, end: head_end }, packs_position, receipts_position, .. } =
            progress;
        let (start, oldest_position) =
            (Start::Checkpoint { blob, head_start, head_end, dormant: progress.dormant }, progress.oldest_position);
        let resume = Resume {
            start,
            packs_position,
            receipts_position,
            oldest_position,
            readers: vec![seat],
            is_replaceable: false,
        };
        let is_handed_over = |group| progress.handed_over.binary_search(&group).is_ok();
        for (group, holding) in Group::all().zip(&mut self.holdings).filter(|(_, it)| it.lenders.contains(&seat)) {
            holding.lenders.retain(|&lender| lender != seat || keeps.contains(&group) || is_handed_over(group));
        }
        for &(group, tenure, cost) in &progress.groups {
            let holding = &mut self.holdings[group.index()];
            if (holding.owner, holding.tenure) != (seat, tenure) {
                continue;
            }
            holding.resume.clone_from(&resume);
            holding.resume.is_replaceable =
                progress.holds_spans_of.as_ref().is_some_and(|it| it.binary_search(&group).is_err());
            holding.cost = cost;
            if let Some(heir) = holding.heir.filter(|_| is_handed_over(group)) {
                holding.lenders.extend(Some(seat).filter(|seat| !holding.lenders.contains(seat)));
                self.give(group, heir, position);
            }
        }
    }

    /// The batches that the checkpoint named are still in the feed, and are read again under new ordinals. Lenders go by
    /// the old ones, so where there are any, what came before the present owner is given up.
    pub(crate) fn write_off(&mut self, is_lost: impl Fn(&Holding) -> bool, now: Moment) {
        for holding in self.holdings.iter_mut().filter(|holding| is_lost(holding)) {
            let resume = &mut holding.resume;
            let position = match holding.lenders.is_empty() {
                true => resume.oldest_position.max(Feed::FIRST_POSITION),
                false => holding.since_position.max(resume.packs_position),
            };
            // No host captures a span in each microsecond.
            resume.start = Start::Loss { next_ordinal: now.time_ns.max(0) as u64 / 1000 };
            (resume.packs_position, resume.receipts_position) = (position, position);
        }
    }

    /// The earliest position in the feed that any group needs.
    pub(crate) fn oldest_position(&self) -> u64 {
        self.holdings.iter().map(|holding| holding.resume.oldest_position).min().unwrap_or(0)
    }

    pub(crate) fn needs(&self) -> impl Iterator<Item = BlobId> {
        self.holdings.iter().flat_map(|holding| holding.resume.start.blobs())
    }
}
