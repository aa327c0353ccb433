//! Which hosts are behind, whose fault that is, and whether the others should wait for them.

use reqpath_assemble::WAIT_NS;
use reqpath_catalog::{Backlog, Cause, Pacing};
use reqpath_records::{FINAL_WITHIN_NS, Name, SECOND_NS};

use super::credit::WINDOW_NS;
use super::{Host, HostStates, Moment};
use crate::clashing_agents::SILENT_AFTER_NS;
use crate::host_states::Stored;

/// More than shipping and linking usually take.
const BACKLOG_NS_MIN: i64 = 2 * SECOND_NS;
/// Traces that wait this much longer than usual are about to be late.
const BEHIND_NS: i64 = 4 * SECOND_NS;
/// How long an agent that is behind may stall. One shipment on a narrow link takes seconds.
const PATIENCE_NS: i64 = 10 * SECOND_NS;
/// If the agents have really all died, their last moments' traces are this late.
const FLEET_AWAITED_NS: i64 = 60 * SECOND_NS;
/// Agents that were cut off together are all back this long after the first.
const GATHER_NS: i64 = 3 * SECOND_NS;
/// A minute. While a host's present is being linked, the rest of its backlog would only crowd the links and the ingest
/// log.
const BACKLOG_BATCHES_MAX: usize = 240;

/// An agent that trails the fleet is waited for while it ships a quarter faster than time passes.
#[derive(Default)]
pub(crate) struct Patience {
    /// It is given up past [`PATIENCE_NS`], and must gain as much again to be sure of another chance.
    debt_ns: i64,
    /// The uptime at the last look, how far it had shipped, and whether it was being heard.
    seen: Option<(i64, i64, bool)>,
    heard_ns: i64,
    /// Once it is back from a silence: until which uptime its front stays where, so that it does not run ahead of others
    /// that are about to return.
    gathering: Option<(i64, i64)>,
    /// The last uptime at which it was cut off together with the whole fleet.
    cut_off_ns: Option<i64>,
    /// The cluster time at the last look, and the last uptime at which that had leapt while the agent was being heard.
    looked_ns: i64,
    leapt_ns: Option<i64>,
}

fn came_late(batch: &Stored) -> bool {
    batch.due_ns.saturating_sub(batch.cut_ns) > BACKLOG_NS_MIN
}

/// It came late, though soon enough for other hosts' traces to be waiting for it.
pub(crate) fn is_of_late_agent(batch: &Stored) -> bool {
    came_late(batch) && batch.due_ns.saturating_sub(batch.cut_ns) < WAIT_NS
}

impl Host {
    /// The first that no owner has linked.
    fn next_new(&self) -> Option<&Stored> {
        self.unlinked.get(self.inherited())
    }

    /// All that was cut before this is linked, here or by the host's giver.
    pub(crate) fn position_ns(&self) -> i64 {
        self.next_new().map_or(self.shipped_through_ns, |batch| batch.cut_ns)
    }

    /// Of its next batch.
    pub(crate) fn came_late(&self) -> bool {
        self.next_new().is_some_and(came_late)
    }

    /// It goes by the batches of the traces whose deadlines are near. One that was cut long after its watermark is late too.
    fn lateness(&self, now: Moment) -> Cause {
        let needed = self.unlinked.iter().rfind(|batch| batch.cut_ns < now.time_ns - BEHIND_NS);
        let has_caught_up = needed.is_some_and(|batch| batch.due_ns.saturating_sub(batch.reach_ns()) <= BACKLOG_NS_MIN);
        if has_caught_up { Cause::FormerLateness } else { Cause::Lateness }
    }

    /// The horizon waits here while the fleet is cut off, and for the last of its agents to return.
    pub(crate) fn cut_off_since_ns(&self, now: Moment) -> Option<i64> {
        self.work
            .patience
            .cut_off_ns
            .filter(|ns| now.read_at.uptime_ns - ns < GATHER_NS && !self.account.is_closed())?;
        // A shipment that was held up in the cut says nothing of the backlog behind it.
        Some(self.reported_ns().max(now.slowest_ns))
    }

    /// Its linker must let go of what it holds before the horizon leaps past all their deadlines.
    pub(crate) fn is_cut_off_for_good(&self, now: Moment) -> bool {
        self.cut_off_since_ns(now).is_some() && now.read_at.uptime_ns - self.heard.uptime_ns >= FLEET_AWAITED_NS
    }

    /// Time that passed in a pause of the nodes, or in a leap of their clocks, gave its agent no chance to report.
    pub(crate) fn has_time_just_leapt(&self, now: Moment) -> bool {
        self.work.patience.leapt_ns.is_some_and(|ns| now.read_at.uptime_ns - ns < SILENT_AFTER_NS)
    }

    fn follow_agent(&mut self, now: Moment, fleet_shipped_ns: Option<i64>) {
        let seen @ (uptime_ns, shipped_ns, is_live) =
            (now.read_at.uptime_ns, self.shipped_ns(), self.is_live(now.read_at));
        let is_expected = !is_live && uptime_ns - self.heard.uptime_ns < FLEET_AWAITED_NS;
        let (is_cut_off, is_near_horizon) =
            (now.is_fleet_cut_off && is_expected, shipped_ns > now.slowest_ns - WAIT_NS);
        let is_excused = is_cut_off || self.was_just_refused(now.read_at);
        let (position_ns, patience) = (self.position_ns(), &mut self.work.patience);
        // The fleet counts as cut off only once its new owners have said that they wait for it.
        let begins_afresh = is_expected && is_near_horizon && fleet_shipped_ns.is_none();
        let waited_since_ns = if begins_afresh { uptime_ns } else { self.host_state.heard.uptime_ns };
        let before = patience.seen.replace(seen).unwrap_or((waited_since_ns, shipped_ns, is_live));
        let fleet_shipped_ns = fleet_shipped_ns.unwrap_or(now.read_at.time_ns);
        let lost_ns = ((uptime_ns - before.0) / 4 * 5).saturating_sub(shipped_ns.saturating_sub(before.1).max(0));
        let trails = shipped_ns < now.slowest_ns.min(fleet_shipped_ns - WAIT_NS) && !is_excused;
        patience.debt_ns = if trails { patience.debt_ns.saturating_add(lost_ns).clamp(0, 2 * PATIENCE_NS) } else { 0 };
        if is_live && !before.2 && uptime_ns - patience.heard_ns > WAIT_NS {
            (patience.debt_ns, patience.gathering) = (0, Some((uptime_ns + GATHER_NS, position_ns)));
        }
        if is_cut_off && is_near_horizon {
            patience.cut_off_ns = Some(uptime_ns);
        }
        let looked_ns = std::mem::replace(&mut patience.looked_ns, now.read_at.time_ns);
        if before.2 && looked_ns > 0 && now.read_at.time_ns - looked_ns > SILENT_AFTER_NS / 2 {
            patience.leapt_ns = Some(uptime_ns);
        }
        patience.heard_ns = self.host_state.heard.uptime_ns;
        patience.gathering.take_if(|(until_ns, _)| uptime_ns >= *until_ns);
    }

    pub(crate) fn backlog(&self, now: Moment) -> Option<Backlog> {
        let Patience { debt_ns, gathering, .. } = self.work.patience;
        let front_ns = gathering.map_or(i64::MAX, |(_, front_ns)| front_ns).min(self.position_ns());
        let (cause, is_awaited) = match () {
            () if front_ns > now.read_at.time_ns - BACKLOG_NS_MIN => return None,
            () if self.came_late() && !self.work.is_stuck(now) => (self.lateness(now), true),
            () if !self.unlinked.is_empty() => (Cause::Cluster, !self.work.is_stuck(now)),
            () if self.account.is_closed() => return None,
            () if self.shipped_through_ns < self.heard.time_ns - BACKLOG_NS_MIN => (Cause::Agent, true),
            () => (Cause::Silence, true),
        };
        let is_awaited = is_awaited && (debt_ns < PATIENCE_NS || self.waited_ns() > BEHIND_NS);
        // A backlog of the cluster's that is not awaited says that its blobs cannot be read.
        let is_given_up = cause == Cause::Cluster && !is_awaited && !self.work.is_stuck(now);
        let cause = if is_given_up { Cause::Lateness } else { cause };
        let is_silent = cause == Cause::Silence || cause == Cause::Agent && !self.is_live(now.read_at);
        (is_awaited || !is_silent).then_some(Backlog { cause, is_awaited, front_ns, hosts: Vec::new() })
    }

    /// How much its agent has shipped since the next batch that is this pipeline's to link.
    pub(crate) fn waited_ns(&self) -> i64 {
        let next = self.own_batches().nth(self.inherited());
        next.map_or(0, |batch| self.shipped_through_ns.saturating_sub(batch.cut_ns).max(0))
    }

    /// Whether a live pipeline would bring its present sooner.
    fn is_behind(&self, backlog: &Backlog, now: Moment) -> bool {
        let age_ns = now.time_ns.saturating_sub(self.position_ns());
        let is_queued = self.waited_ns() > SECOND_NS && age_ns > BEHIND_NS;
        let is_shipping =
            self.heard.time_ns.saturating_sub(self.shipped_through_ns) > FINAL_WITHIN_NS && !now.is_live_pipeline;
        backlog.is_awaited && !self.work.pace.is_hot() && (is_queued || is_shipping)
    }
}

/// `unloaded` are the hosts whose host states cannot be read.
pub(crate) fn survey(
    host_states: &mut HostStates,
    unloaded: &[Name],
    fleet_shipped_ns: Option<i64>,
    now: Moment,
) -> Pacing {
    let (mut pacing, mut positions_ns, mut shipped_ns, mut delays_ns) = (Pacing::default(), vec![], vec![], vec![]);
    let is_catching_up = now.time_ns - now.slowest_ns > BEHIND_NS;
    for (&host, host_state) in &mut host_states.hosts {
        host_state.follow_agent(now, fleet_shipped_ns);
        let (backlog, is_live) = (host_state.backlog(now), host_state.is_live(now.read_at));
        let is_awaited = backlog.as_ref().is_some_and(|backlog| backlog.is_awaited);
        // Hosts that fall silent must still meet their deadlines, but those that an outage has silenced get time to return.
        if (is_live || is_awaited && is_catching_up) && host_state.position_ns() > now.slowest_ns - WAIT_NS {
            positions_ns.push(host_state.position_ns());
        }
        shipped_ns.extend(is_live.then_some(host_state.shipped_through_ns));
        delays_ns.extend((is_live && !host_state.work.pace.is_hot()).then(|| host_state.waited_ns()));
        pacing.active += u32::from(is_live);
        match host_state.ahead.as_ref().filter(|_| is_live) {
            Some(ahead) if !ahead.is_lent => {
                pacing.stranded = (pacing.stranded.0 + 1, pacing.stranded.1.max(ahead.from_ns))
            }
            Some(_) if host_state.unlinked.len() > BACKLOG_BATCHES_MAX => pacing.held.push((Backlog::key(host), false)),
            _ => {}
        }
        pacing.behind +=
            u32::from(backlog.as_ref().is_some_and(|backlog| is_live && host_state.is_behind(backlog, now)));
        pacing.backlogs.extend(backlog.map(|backlog| Backlog { hosts: vec![Backlog::key(host)], ..backlog }));
    }
    let hosts = Vec::from_iter(unloaded.iter().copied().map(Backlog::key));
    let unloaded = Backlog { cause: Cause::Cluster, is_awaited: false, front_ns: 0, hosts };
    pacing.backlogs.extend(Some(unloaded).filter(|backlog| !backlog.hosts.is_empty()));
    merge_neighbours(&mut pacing.backlogs);
    (pacing.hosts, pacing.median_ns) = (positions_ns.len() as u32, median(&mut positions_ns).unwrap_or(0));
    (pacing.shipped_ns, pacing.delay_ns) = (median(&mut shipped_ns), median(&mut delays_ns).unwrap_or(0));
    pacing
}

fn median(values: &mut [i64]) -> Option<i64> {
    (!values.is_empty()).then(|| *values.select_nth_unstable(values.len() / 2).1)
}

fn merge_neighbours(backlogs: &mut Vec<Backlog>) {
    backlogs.sort_unstable_by_key(|it| (it.cause, it.is_awaited, it.front_ns, it.hosts[0]));
    backlogs.dedup_by(|later, kept| {
        let is_near = later.front_ns.saturating_sub(kept.front_ns) < 2 * WINDOW_NS || !kept.is_awaited;
        let is_alike = is_near && (later.cause, later.is_awaited) == (kept.cause, kept.is_awaited);
        if is_alike {
            kept.hosts.append(&mut later.hosts);
        }
        is_alike
    });
}
