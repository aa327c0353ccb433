//! How far each seat's lanes have come, and the slice of time that the express lane has.

use reqpath_records::{Name, SECOND_NS, Seat};
use serde::{Deserialize, Serialize};

use crate::State;

/// An express lane whose batches wait this long on some seat needs all the time that there is.
const EXPRESS_DELAY_NS_MAX: i64 = SECOND_NS;

/// Batches cut from `from_ns` on are linked ahead of the older ones. It lasts for one epoch, so its end fences off its
/// commits as the loss of a seat does.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    pub epoch: u64,
    pub from_ns: i64,
    pub opened_ns: i64,
    /// The slice before it fell behind.
    #[serde(default)]
    pub follows_overload: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SliceOrder {
    /// In place of the one that is open, if any is.
    Open {
        from_ns: i64,
        #[serde(default)]
        follows_overload: bool,
    },
    Close,
}

/// What one lane of a seat tells the other seats.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Pacing {
    /// Those that keep up with the horizon, and how far the middle one of them is linked.
    pub hosts: u32,
    pub median_ns: i64,
    /// How far the middle one of its live agents has shipped.
    pub shipped_ns: Option<i64>,
    /// Those whose agents are live, and of them the ones whose present waits behind older batches.
    pub active: u32,
    pub behind: u32,
    /// How many ship their present ahead of a backlog, in vain so far, and the earliest start of a slice that could use it.
    pub stranded: (u32, i64),
    /// The [keys](Backlog::key) of hosts that ship both, each with whether it must hold its present back, or else its backlog.
    pub held: Vec<(u32, bool)>,
    /// How long the middle host's next batch has waited.
    pub delay_ns: i64,
    pub backlogs: Vec<Backlog>,
}

/// Hosts that are about equally far behind, for the same cause.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Backlog {
    pub cause: Cause,
    pub is_awaited: bool,
    /// How far the last of them has been linked.
    pub front_ns: i64,
    /// By [`Backlog::key`], since a whole fleet's names would swell every pulse.
    pub hosts: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    /// Its batches are stored.
    Cluster,
    /// They are in its agent's spool.
    Agent,
    /// Its agent has said nothing of the time since.
    Silence,
    /// Its batches are stored, but came after their time.
    Lateness,
}

impl Backlog {
    pub fn key(host: Name) -> u32 {
        (host.stable_hash() >> 32) as u32
    }
}

impl State {
    pub fn slice(&self) -> Option<Slice> {
        self.last_slice.filter(|slice| slice.epoch == self.groups.epoch())
    }

    /// Each seat's, of a slice's lane or else of the main one.
    pub fn pacings(&self, slice: Option<Slice>) -> impl Iterator<Item = (Seat, &Pacing)> + Clone {
        self.roster.seated().filter_map(move |(seat, seated)| match (slice, &seated.standing.express) {
            (None, _) => Some((seat, &seated.standing.main)),
            (Some(slice), Some((epoch, pacing))) if slice.epoch == *epoch => Some((seat, pacing)),
            _ => None,
        })
    }

    /// Even the present is well behind, so work that has a cost for each lot is done in larger ones.
    pub fn is_overloaded(&self) -> bool {
        self.slice().is_some_and(|slice| slice.follows_overload) && self.is_express_short()
    }

    /// The main lanes give way meanwhile. One that has not been heard yet is short too, since each begins in the past.
    pub fn is_express_short(&self) -> bool {
        let keeping_up = |slice| self.pacings(Some(slice)).filter(|(_, it)| it.delay_ns <= EXPRESS_DELAY_NS_MAX);
        self.slice().is_some_and(|slice| keeping_up(slice).count() < self.roster.seated().count())
    }

    /// How far the middle one of the fleet's hosts is linked, roughly.
    pub fn median_ns(&self, slice: Option<Slice>) -> Option<i64> {
        let counted = self.pacings(slice).filter(|(_, it)| it.hosts > 0);
        let mut medians = Vec::from_iter(counted.map(|(_, it)| (it.median_ns, i64::from(it.hosts))));
        medians.sort_unstable();
        let mut left = medians.iter().map(|&(_, hosts)| hosts).sum::<i64>() / 2;
        let is_middle = |&(_, hosts): &(i64, i64)| {
            left -= hosts;
            left < 0
        };
        medians.into_iter().find(is_middle).map(|(median_ns, _)| median_ns)
    }

    /// The credit of a seat's agents. When most links are filling, every agent's spans crowd those of the seat that is worst off.
    pub fn takes_until_ns(&self, owner: Seat) -> Option<i64> {
        let standings = || self.roster.seated().map(|(seat, seated)| (seat, &seated.standing));
        let is_shared = 2 * standings().filter(|(_, it)| it.is_filling).count() > standings().count();
        standings().filter(|&(seat, _)| is_shared || seat == owner).filter_map(|(_, it)| it.takes_until_ns).min()
    }

    pub fn backlogs(&self, slice: Option<Slice>) -> impl Iterator<Item = &Backlog> {
        self.pacings(slice).flat_map(|(_, pacing)| &pacing.backlogs)
    }

    /// A slice's assemblers know one view, so a new view ends it.
    pub(crate) fn order_slice(&mut self, order: Option<SliceOrder>, is_new_view: bool) {
        if order.is_some() || is_new_view && self.slice().is_some() {
            self.groups.open_epoch();
        }
        if let Some(SliceOrder::Open { from_ns, follows_overload }) = order {
            self.last_slice =
                Some(Slice { epoch: self.groups.epoch(), from_ns, opened_ns: self.now.time_ns, follows_overload });
        }
    }
}
