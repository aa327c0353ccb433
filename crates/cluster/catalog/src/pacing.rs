//! How far each worker's pipelines have come, and the live window of time that the live pipeline has.

use std::ops::Range;

use reqpath_platform::Pressure;
use reqpath_records::status::FlowState;
use reqpath_records::{Name, SECOND_NS, WorkerId};
use serde::{Deserialize, Serialize};

use crate::State;

/// A live pipeline whose batches wait this long on some worker needs all the time that there is.
const LIVE_DELAY_NS_MAX: i64 = SECOND_NS;
/// A pipeline is level with the present after its start and each skip. In an overload it has fallen behind again by
/// then.
const AFTER_SKIP_NS: i64 = 3 * SECOND_NS;
/// A live window begins this near the present when a pipeline has been losing ground. One for an outage's backlog
/// begins earlier.
const LEVEL_START_NS_MAX: i64 = 5 * SECOND_NS / 4;
/// A host that has yet to reach an older one could bring nothing in time.
const SKIPS_KEPT: usize = 3;
/// A host that the horizon has passed by more fell silent by itself.
const SILENT_TOGETHER_NS: i64 = 5 * SECOND_NS;
/// How far ahead of the linking agents may ship while links or disks are short of room. It keeps the horizon moving.
pub const SHORT_LEAD_NS: i64 = 3 * SECOND_NS;
/// A fleet that is in touch ships more often.
const UNSHIPPED_NS_MIN: i64 = 2 * SECOND_NS;

/// Batches cut from `from_ns` on are linked ahead of the older ones. It ends with any new epoch but that of a
/// hand-over, so its end fences off its commits as the loss of a worker does.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LiveWindow {
    /// In which it was opened.
    pub epoch: u64,
    pub from_ns: i64,
    pub opened_ns: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LiveWindowOrder {
    /// In place of the one that is open, if any is.
    Open {
        from_ns: i64,
    },
    /// Its pipeline leaves this time to the backlog one.
    Skip {
        from_ns: i64,
        until_ns: i64,
    },
    Close,
}

/// What one pipeline of a worker tells the other workers.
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
    /// How many ship their present ahead of a backlog, in vain so far, and the earliest start of a live window that
    /// could use it.
    pub stranded: (u32, i64),
    /// The [keys](Backlog::key) of hosts that ship both, each with whether it must hold its present back, or else its backlog.
    pub held: Vec<(u32, bool)>,
    /// How long the middle host's next batch has waited.
    pub delay_ns: i64,
    pub backlogs: Vec<Backlog>,
    /// The end of the last skip that its worker knows of.
    pub skipped_ns: i64,
}

/// Hosts that are about equally far behind, for the same cause.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Backlog {
    pub cause: Cause,
    pub is_awaited: bool,
    /// How far the last of them has been linked.
    pub front_ns: i64,
    /// By [`Backlog::key`], since a whole fleet's names would swell every heartbeat.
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
    pub fn flow_state(&self) -> FlowState {
        match () {
            () if self.must_split() => FlowState::Splitting,
            () if self.is_short_of_room() => FlowState::ShortOfDisk,
            () if self.memory_pressure() > Pressure::None => FlowState::ShortOfMemory,
            () if self.are_links_full() => FlowState::LinksFull,
            () if self.is_overloaded() => FlowState::Overloaded,
            () if self.live_window().is_some() => FlowState::PresentFirst,
            () if self.has_backlog() => FlowState::Behind,
            () if self.is_fleet_cut_off() => FlowState::AgentsCutOff,
            () => FlowState::Steady,
        }
    }

    pub fn live_window(&self) -> Option<LiveWindow> {
        self.last_live_window.filter(|it| Some(it.epoch).max(self.live_epoch) == Some(self.host_partitions.epoch()))
    }

    /// The times that the open live window's pipeline leaves out, oldest first. The first has no beginning.
    pub fn skips_ns(&self, live_window: LiveWindow) -> Option<&[Range<i64>]> {
        (self.live_window() == Some(live_window)).then_some(&self.skips_ns)
    }

    /// Each worker's, of a live window's pipeline or else of the backlog one.
    pub fn pacings(&self, live_window: Option<LiveWindow>) -> impl Iterator<Item = (WorkerId, &Pacing)> + Clone {
        self.roster.working().filter_map(move |(worker_id, working)| {
            match (live_window, &working.standing.live_pipeline) {
                (None, _) => Some((worker_id, &working.standing.main)),
                (Some(live_window), Some((epoch, pacing))) if live_window.epoch == *epoch => Some((worker_id, pacing)),
                _ => None,
            }
        })
    }

    /// Even the present is well behind, so work that has a cost for each lot is done in larger ones.
    pub fn is_overloaded(&self) -> bool {
        let began_level = self
            .live_window()
            .is_some_and(|live_window| live_window.opened_ns - live_window.from_ns < LEVEL_START_NS_MAX);
        (began_level || self.skips_ns.len() > 1) && self.is_live_short()
    }

    /// The backlog pipelines give way meanwhile. One that has not been heard yet is short too, since each begins in the
    /// past.
    pub fn is_live_short(&self) -> bool {
        let keeping_up =
            |live_window| self.pacings(Some(live_window)).filter(|(_, it)| it.delay_ns <= LIVE_DELAY_NS_MAX);
        let has_skipped = self.skips_ns.iter().any(|skip| self.now.time_ns < skip.end + AFTER_SKIP_NS);
        self.live_window()
            .is_some_and(|live_window| has_skipped || keeping_up(live_window).count() < self.roster.working().count())
    }

    /// That of the worker which is worst off, since every worker's spans pass through it.
    pub fn memory_pressure(&self) -> Pressure {
        self.roster.working().map(|(_, working)| working.standing.memory).max().unwrap_or_default()
    }

    /// How far the middle one of the fleet's hosts is linked, roughly.
    pub fn median_ns(&self, live_window: Option<LiveWindow>) -> Option<i64> {
        let counted = self.pacings(live_window).filter(|(_, it)| it.hosts > 0);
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

    /// The credit of a worker's agents. When most links are filling, every agent's spans crowd those of the worker that
    /// is worst off.
    pub fn takes_until_ns(&self, owner: WorkerId) -> Option<i64> {
        let standings = || self.roster.working().map(|(worker_id, working)| (worker_id, &working.standing));
        let is_shared = self.are_most_links_filling();
        standings()
            .filter(|&(worker_id, _)| is_shared || worker_id == owner)
            .filter_map(|(_, it)| it.takes_until_ns)
            .min()
    }

    fn are_most_links_filling(&self) -> bool {
        2 * self.roster.working().filter(|(_, it)| it.standing.is_filling).count() > self.roster.working().count()
    }

    /// So full that all agents are held back.
    pub(crate) fn are_links_full(&self) -> bool {
        self.are_most_links_filling() && self.roster.working().any(|(_, it)| it.standing.takes_until_ns.is_some())
    }

    pub fn backlogs(&self, live_window: Option<LiveWindow>) -> impl Iterator<Item = &Backlog> {
        self.pacings(live_window).flat_map(|(_, pacing)| &pacing.backlogs)
    }

    /// A live window's assemblers know one view, so a new view ends it.
    pub(crate) fn order_live_window(&mut self, order: Option<LiveWindowOrder>, is_new_view: bool) {
        if matches!(order, Some(LiveWindowOrder::Open { .. } | LiveWindowOrder::Close))
            || is_new_view && self.live_window().is_some()
        {
            self.host_partitions.open_epoch();
        }
        match order {
            Some(LiveWindowOrder::Open { from_ns }) => {
                self.last_live_window =
                    Some(LiveWindow { epoch: self.host_partitions.epoch(), from_ns, opened_ns: self.now.time_ns });
                self.skips_ns = Vec::from_iter(Some(i64::MIN..from_ns));
            }
            Some(LiveWindowOrder::Skip { from_ns, until_ns }) => {
                self.skips_ns.push(from_ns..until_ns);
                self.skips_ns.drain(..self.skips_ns.len().saturating_sub(SKIPS_KEPT));
                self.skips_ns[0].start = i64::MIN;
            }
            Some(LiveWindowOrder::Close) | None => {}
        }
    }
}
