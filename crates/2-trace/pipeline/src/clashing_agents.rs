//! The agents that run under a host's name, while they are several. One that is heard cannot vouch for one that is missed,
//! so the list of clashing agents goes with the host's state to its next linker.

use std::hash::BuildHasher;
use std::net::IpAddr;

use reqpath_records::{Batch, ClockAnchor, Instance, Lapse, MILLISECOND_NS, SECOND_NS, StreamId, Uncovered};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

/// Long enough for an agent to find another node, and too long for any trace that waits on it to be on time.
pub(crate) const SILENT_AFTER_NS: i64 = 6500 * MILLISECOND_NS;
/// One that is silent this long is taken to be dead, as a host is.
const MISSED_NS_MAX: i64 = 120 * SECOND_NS;
/// Answers warn of it for this long, as they do of a host.
const REMEMBERED_NS: i64 = 600 * SECOND_NS;
const MISSED_MAX: usize = 32;

/// One stream of one agent.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Run {
    pub stream: StreamId,
    /// When it cut its first and its latest batch, in cluster time.
    pub cuts_ns: (i64, i64),
    /// Its latest watermark.
    pub heard_ns: i64,
    /// Of the clock that gave that watermark.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub offset_ns: Option<i64>,
    pub has_stopped: bool,
    /// A hash of its addresses, which outlast a restart.
    pub machine: u64,
    /// How many agents the host had when it was last heard.
    pub company: usize,
    /// It is missed only because the linker is new.
    pub is_inherited: bool,
    /// Only if nothing else is known of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<IpAddr>,
}

impl Run {
    /// Its latest watermark by the clock of another agent, if that is behind. It goes by whole steps, so that the
    /// clocks' drift does not begin a new period with each batch.
    fn heard_by_ns(&self, anchor: Option<ClockAnchor>) -> i64 {
        let ahead_ns = self.offset_ns.zip(anchor).map_or(0, |(own_ns, other)| own_ns.saturating_sub(other.offset_ns));
        let steps = (ahead_ns.clamp(0, SILENT_AFTER_NS) + ClockAnchor::STEP_NS_MIN - 1) / ClockAnchor::STEP_NS_MIN;
        self.heard_ns.saturating_sub(steps * ClockAnchor::STEP_NS_MIN)
    }
}

/// The runs that are missed. A new linker misses all of them, until it has heard them take turns.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ClashingAgents(Vec<Run>);

pub(crate) fn machine(addresses: &[IpAddr]) -> u64 {
    addresses.iter().fold(0, |sum, address| sum.wrapping_add(FxBuildHasher.hash_one(address)))
}

/// The most that ran at one time, and have not stopped. A restarted agent's runs only follow each other.
fn side_by_side(runs: &[Run]) -> usize {
    let running_at =
        |ns| runs.iter().filter(|it| !it.has_stopped && (it.cuts_ns.0..=it.cuts_ns.1).contains(&ns)).count();
    runs.iter().map(|run| running_at(run.cuts_ns.0)).max().unwrap_or(0)
}

impl ClashingAgents {
    /// In place of one that was lost with its checkpoint. Each address is of one of the machines, and was listed at that cluster time.
    pub fn of_addresses(listed: impl Iterator<Item = (IpAddr, i64)>) -> Self {
        let run = |(address, ns)| Run { address: Some(address), cuts_ns: (ns, ns), heard_ns: ns, ..Run::default() };
        let mut runs = Vec::from_iter(listed.map(run));
        runs.sort_by_key(|run| run.heard_ns);
        runs.truncate(MISSED_MAX / 2);
        ClashingAgents(runs)
    }

    pub(crate) fn hear_addresses(&mut self, batch: &Batch) {
        self.0.retain(|missed| missed.address.is_none_or(|address| !batch.addresses.contains(&address)));
        for missed in self.0.iter_mut().filter(|missed| missed.address.is_some()) {
            missed.heard_ns = batch.anchor.map_or(missed.heard_ns, |it| missed.cuts_ns.1.saturating_add(it.offset_ns));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn add(&mut self, runs: impl Iterator<Item = Run>) {
        for run in runs {
            if self.0.len() < MISSED_MAX && self.0.iter().all(|missed| missed.stream != run.stream) {
                self.0.push(run);
            }
        }
    }

    /// How many agents the host has, while these are heard.
    pub(crate) fn company(&self, heard: &[Run]) -> usize {
        self.0.iter().map(|missed| missed.company).fold(side_by_side(heard), usize::max)
    }

    /// For runs that take turns. A later one stands for one that is missed only if it is on that machine, and makes the
    /// number full again: machines may share their addresses.
    pub(crate) fn tick_off(&mut self, heard: &[Run]) {
        self.0.retain(|missed| {
            let goes_on = |run: &Run| run.stream == missed.stream && run.cuts_ns.1 > missed.cuts_ns.1;
            let follows = |run: &Run| run.machine == missed.machine && run.cuts_ns.0 > missed.cuts_ns.1;
            !(heard.iter().any(goes_on) || heard.iter().any(follows) && side_by_side(heard) >= missed.company)
        });
    }

    /// For each batch. One that stops is missed too, since its machine runs on, and its next run may reach no node.
    pub(crate) fn hear(&mut self, run: Run, takes_turns: bool) {
        let place = self.0.iter().position(|missed| missed.stream == run.stream);
        match place.map(|place| &mut self.0[place]) {
            None => self.add((run.has_stopped && takes_turns).then_some(run).into_iter()),
            Some(missed) if run.has_stopped => *missed = Run { company: missed.company, ..run },
            Some(missed) if missed.is_inherited && !takes_turns && run.cuts_ns.1 > missed.cuts_ns.1 => {
                (missed.cuts_ns.1, missed.heard_ns) = (run.cuts_ns.1, run.heard_ns);
                if self.0.len() == 1 {
                    self.0.clear();
                }
            }
            Some(_) => {}
        }
    }

    pub(crate) fn forget_dead(&mut self, watermark_ns: i64) {
        let kept_ns = |missed: &Run| if missed.has_stopped { MISSED_NS_MAX } else { REMEMBERED_NS };
        self.0.retain(|missed| watermark_ns.saturating_sub(missed.heard_ns) < kept_ns(missed));
    }

    /// The oldest watermark of those that are silent though another has reached this one, or its own in the list.
    pub fn silent_since_ns(&self, watermark_ns: i64) -> Option<i64> {
        let heard_ns = self.0.iter().filter(|run| !run.has_stopped).map(|run| run.heard_ns).min()?;
        // The host's last batch may be a late agent's.
        let runs = self.0.iter().filter(|run| run.address.is_none());
        let furthest_ns = runs.map(|run| run.heard_ns).fold(watermark_ns, i64::max);
        (furthest_ns.saturating_sub(heard_ns) >= SILENT_AFTER_NS).then_some(heard_ns)
    }

    /// What the missed agents have left uncovered, up to this batch of the others.
    pub(crate) fn holes(&self, newest: &Batch) -> impl Iterator<Item = Uncovered> {
        self.0
            .iter()
            .filter(|missed| (1..MISSED_NS_MAX).contains(&newest.watermark_ns.saturating_sub(missed.heard_ns)))
            .map(|missed| {
                let period = Uncovered::declared(missed.heard_by_ns(newest.anchor), newest.watermark_ns);
                // No process that is heard has lost anything.
                let instance = Some(Instance::named(newest.host.as_str(), "", ""));
                Uncovered { anchor: newest.anchor, lapse: Lapse::Missing, instance, ..period }
            })
    }
}
