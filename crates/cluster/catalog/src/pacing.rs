//! How far each seat's lanes have come, and the slice of time that the express lane has.

use std::ops::Range;

use reqpath_platform::Pressure;
use reqpath_records::{Name, SECOND_NS, Seat};
use serde::{Deserialize, Serialize};

use crate::State;

/// An express lane whose batches wait this long on some seat needs all the time that there is.
const EXPRESS_DELAY_NS_MAX: i64 = SECOND_NS;
/// A lane is level with the present after its start and each skip. In an overload it has fallen behind again by then.
const AFTER_SKIP_NS: i64 = 3 * SECOND_NS;
/// A slice begins this near the present when a lane has been losing ground. One for an outage's backlog begins earlier.
const LEVEL_START_NS_MAX: i64 = 5 * SECOND_NS / 4;
/// A host that has yet to reach an older one could bring nothing in time.
const SKIPS_KEPT: usize = 3;
/// A host that the horizon has passed by more fell silent by itself.
const SILENT_TOGETHER_NS: i64 = 5 * SECOND_NS;
/// A fleet that is in touch ships more often.
const UNSHIPPED_NS_MIN: i64 = 2 * SECOND_NS;

/// Batches cut from `from_ns` on are linked ahead of the older ones. It lasts for one epoch, so its end fences off its
/// commits as the loss of a seat does.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    pub epoch: u64,
    pub from_ns: i64,
    pub opened_ns: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SliceOrder {
    /// In place of the one that is open, if any is.
    Open {
        from_ns: i64,
    },
    /// Its lane leaves this time to the main one.
    Skip {
        from_ns: i64,
        until_ns: i64,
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
    /// How far its traffic is linked on average, as if the skipped times were cut out from before that.
    pub front_ns: Option<i64>,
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
    /// The end of the last skip that its seat knows of.
    pub skipped_ns: i64,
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
    /// The same, and its agent has caught up since. So newer ones came in time, and wait behind those.
    FormerLateness,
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

    /// The times that the open slice's lane leaves out, oldest first. The first has no beginning.
    pub fn skips_ns(&self, slice: Slice) -> Option<&[Range<i64>]> {
        (self.slice() == Some(slice)).then_some(&self.skips_ns)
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
        let began_level = self.slice().is_some_and(|slice| slice.opened_ns - slice.from_ns < LEVEL_START_NS_MAX);
        (began_level || self.skips_ns.len() > 1) && self.is_express_short()
    }

    /// The main lanes give way meanwhile. One that has not been heard yet is short too, since each begins in the past.
    pub fn is_express_short(&self) -> bool {
        let keeping_up = |slice| self.pacings(Some(slice)).filter(|(_, it)| it.delay_ns <= EXPRESS_DELAY_NS_MAX);
        let has_skipped = self.skips_ns.iter().any(|skip| self.now.time_ns < skip.end + AFTER_SKIP_NS);
        self.slice().is_some_and(|slice| has_skipped || keeping_up(slice).count() < self.roster.seated().count())
    }

    /// That of the seat which is worst off, since every seat's spans pass through it.
    pub fn memory_pressure(&self) -> Pressure {
        self.roster.seated().map(|(_, seated)| seated.standing.memory).max().unwrap_or_default()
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

    /// The agents have fallen silent together, which is far likelier a cut than their end, and no deadline has passed since.
    pub fn is_fleet_cut_off(&self) -> bool {
        let is_recent = |it: &&Backlog| it.front_ns > self.roster.linked_ns() - SILENT_TOGETHER_NS;
        let silent = self.backlogs(None).filter(|it| it.cause == Cause::Silence).filter(is_recent);
        let shipped_ns = self.pacings(None).filter_map(|(_, it)| it.shipped_ns).max();
        shipped_ns < Some(self.now.time_ns - UNSHIPPED_NS_MIN)
            && silent.map(|it| it.hosts.len()).sum::<usize>() > 1
            && self.pacings(None).all(|(_, it)| it.active == 0)
    }

    /// The credit of a seat's agents. When most links are filling, every agent's spans crowd those of the seat that is worst off.
    pub fn takes_until_ns(&self, owner: Seat) -> Option<i64> {
        let standings = || self.roster.seated().map(|(seat, seated)| (seat, &seated.standing));
        let is_shared = self.are_most_links_filling();
        standings().filter(|&(seat, _)| is_shared || seat == owner).filter_map(|(_, it)| it.takes_until_ns).min()
    }

    fn are_most_links_filling(&self) -> bool {
        2 * self.roster.seated().filter(|(_, it)| it.standing.is_filling).count() > self.roster.seated().count()
    }

    /// So full that all agents are held back.
    pub(crate) fn are_links_full(&self) -> bool {
        self.are_most_links_filling() && self.roster.seated().any(|(_, it)| it.standing.takes_until_ns.is_some())
    }

    pub fn backlogs(&self, slice: Option<Slice>) -> impl Iterator<Item = &Backlog> {
        self.pacings(slice).flat_map(|(_, pacing)| &pacing.backlogs)
    }

    /// A slice's assemblers know one view, so a new view ends it.
    pub(crate) fn order_slice(&mut self, order: Option<SliceOrder>, is_new_view: bool) {
        if matches!(order, Some(SliceOrder::Open { .. } | SliceOrder::Close)) || is_new_view && self.slice().is_some() {
            self.groups.open_epoch();
        }
        match order {
            Some(SliceOrder::Open { from_ns }) => {
                self.last_slice = Some(Slice { epoch: self.groups.epoch(), from_ns, opened_ns: self.now.time_ns });
                self.skips_ns = Vec::from_iter(Some(i64::MIN..from_ns));
            }
            Some(SliceOrder::Skip { from_ns, until_ns }) => {
                self.skips_ns.push(from_ns..until_ns);
                self.skips_ns.drain(..self.skips_ns.len().saturating_sub(SKIPS_KEPT));
                self.skips_ns[0].start = i64::MIN;
            }
            Some(SliceOrder::Close) | None => {}
        }
    }
}
