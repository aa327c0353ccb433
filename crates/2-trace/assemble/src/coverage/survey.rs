//! Sums up all hosts' coverage a few times a second, so that no span has to look through the fleet.

use reqpath_records::{MILLISECOND_NS, SECOND_NS};

use super::holes::{Hole, Holes, Hosts, Why};
use super::{Coverage, FORGET_AFTER_NS, GIVEN_UP_AFTER_NS, Host};
use crate::fleet::MARGIN_NS;
use crate::roles::Roles;
use crate::{Clocks, WAIT_NS};

const SURVEY_EVERY_NS: i64 = 100 * MILLISECOND_NS;
const STEP_NS_MAX: i64 = 2 * SECOND_NS;
/// While agents keep making their first contact, more are taken to be about to.
const NEWCOMERS_NS: i64 = 2 * SECOND_NS;

#[derive(Clone)]
pub(crate) struct Survey {
    /// How far all hosts have reported in this view that are shipping, and near enough for a deadline to wait for.
    pub all_reported_ns: i64,
    /// Recent first contacts in order, each with the same for the hosts that came then or later.
    newcomers: Vec<(i64, i64)>,
    pub holes: Holes,
    made_ns: i64,
    horizon_ns: i64,
}

impl Survey {
    pub(super) fn new() -> Self {
        let (newcomers, holes) = Default::default();
        Survey { all_reported_ns: i64::MIN, newcomers, holes, made_ns: i64::MIN, horizon_ns: i64::MIN }
    }

    pub(super) fn outdate(&mut self) {
        (self.all_reported_ns, self.horizon_ns) = (i64::MIN, i64::MIN);
    }

    /// How far the hosts have reported that are new since this time.
    pub fn newcomers_reported_ns(&self, after_ns: i64) -> Option<i64> {
        let first = self.newcomers.partition_point(|&(contact_ns, _)| contact_ns <= after_ns);
        self.newcomers.get(first).map(|&(_, reported_ns)| reported_ns)
    }
}

impl Coverage {
    /// `is_caught_up` says that no seat is still joining again what it took over, so a host that is not heard is quiet.
    pub fn advance(&mut self, [now_ns, horizon_ns]: [i64; 2], is_caught_up: bool, clocks: &Clocks, roles: &Roles) {
        (self.now_ns, self.horizon_ns) = (now_ns, horizon_ns);
        let passed_ns = now_ns.saturating_sub(self.survey.made_ns);
        if passed_ns < SURVEY_EVERY_NS && horizon_ns.saturating_sub(self.survey.horizon_ns) < MARGIN_NS {
            return;
        }
        self.uptime_ns += passed_ns.clamp(0, STEP_NS_MAX);
        let (mut all_reported_ns, mut newcomers) = (if is_caught_up { i64::MAX } else { i64::MIN }, Vec::new());
        let (mut holes, mut oldest_ns) = (Vec::new(), horizon_ns);
        for (&name, host) in self.hosts.iter().filter(|(_, host)| self.stop_ns(host).is_none()) {
            let hole = |why, from_ns, until_ns| Hole { host: name, why, from_ns, until_ns };
            let (backlog, told_ns) = (self.backlogs.get(&name), host.told.map_or(i64::MIN, |told| told.reported_ns));
            if backlog.is_none() && self.is_given_up(host) {
                holes.push(hole(Why::GivenUp, host.reached_ns, host.reached_ns.saturating_add(FORGET_AFTER_NS)));
                continue;
            }
            // What it reported in an earlier view may be in its backlog again.
            let reached_ns = if backlog.is_some() { told_ns.min(host.reached_ns) } else { host.reached_ns };
            holes.extend(backlog.map(|backlog| hole(Why::Awaited, told_ns, backlog.awaited_until_ns)));
            if reached_ns < horizon_ns.saturating_sub(WAIT_NS / 2) {
                holes.push(hole(Why::Behind, reached_ns, i64::MAX));
                oldest_ns = oldest_ns.min(reached_ns);
            }
            let contact_ns = host.listing.map_or(i64::MIN, |listing| listing.contact_ns);
            if (horizon_ns.saturating_sub(NEWCOMERS_NS) + 1..=now_ns).contains(&contact_ns) {
                all_reported_ns = i64::MIN;
            }
            if reached_ns < horizon_ns.saturating_sub(WAIT_NS) {
                continue;
            }
            if host.heard_ns > i64::MIN && !self.is_heard_lately(host) {
                holes.push(hole(Why::Quiet, reached_ns, i64::MAX));
                continue;
            }
            // One that is not quiet is about to be heard in this view, unless it is in a file and has not begun.
            let is_due = !self.is_quiet(host) && (host.heard_ns > i64::MIN || reached_ns < now_ns);
            let reported_ns = if host.told.is_some() || is_due { told_ns } else { reached_ns };
            all_reported_ns = all_reported_ns.min(reported_ns);
            if contact_ns > horizon_ns.saturating_sub(GIVEN_UP_AFTER_NS) {
                newcomers.push((contact_ns, reported_ns));
            }
        }
        newcomers.sort_unstable();
        (1..newcomers.len()).rev().for_each(|at| newcomers[at - 1].1 = newcomers[at - 1].1.min(newcomers[at].1));
        let stale_ns = oldest_ns.saturating_sub(3 * WAIT_NS);
        let uncovered = self.hosts.iter().flat_map(|(&name, host)| self.holes(name, host, stale_ns, clocks));
        holes.extend(uncovered.filter(|hole| hole.until_ns > stale_ns));
        let holes = self.index(holes, roles);
        self.survey = Survey { all_reported_ns, newcomers, holes, made_ns: now_ns, horizon_ns };
    }

    fn is_given_up(&self, host: &Host) -> bool {
        let is_long_before = |then_ns: i64, ns: i64| then_ns <= ns.saturating_sub(GIVEN_UP_AFTER_NS);
        match (host.seen_ns, host.listing) {
            (Some((_, seen_ns)), _) => is_long_before(seen_ns, self.uptime_ns),
            // An old host that was still waited for would have a record. The hosts of a file are known before they begin.
            (None, Some(listing)) => {
                is_long_before(listing.since_ns, self.recalled_ns)
                    || is_long_before(listing.since_ns, self.now_ns)
                        && is_long_before(listing.uptime_ns, self.uptime_ns)
            }
            (None, None) => true,
        }
    }

    fn index(&self, mut holes: Vec<Hole>, roles: &Roles) -> Holes {
        holes.sort_unstable_by_key(|hole| (hole.from_ns, hole.until_ns, hole.why, hole.host));
        let mut index = Holes::default();
        for hole in holes {
            let (services, is_watched) = (roles.services(hole.host), self.hosts[&hole.host].is_watched());
            let is_familiar = is_watched && !services.is_empty() && services.iter().all(|&it| roles.knows(it));
            let sets = [
                (Hosts::All, true),
                (Hosts::Unfamiliar, !is_familiar),
                (Hosts::Idle, is_watched && services.is_empty()),
                (Hosts::NotServing, services.iter().any(|&service| !roles.has_served(service))),
            ];
            let sets = sets.into_iter().filter_map(|(set, is_member)| is_member.then_some(set));
            sets.chain(services.iter().copied().map(Hosts::Running)).for_each(|set| index.add(set, hole));
        }
        index
    }
}
