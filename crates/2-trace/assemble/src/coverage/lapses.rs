//! The periods that each host has left uncovered.

use reqpath_records::{ClockAnchor, Lapse, Name, Uncovered};

use super::{Hole, Why};
use crate::Clocks;
use crate::dense_map::DenseMap;

/// For each host. Older ones are merged.
const PERIODS_MAX: usize = 64;

#[derive(Clone, Default)]
pub(crate) struct Lapses {
    /// Oldest first.
    by_host: DenseMap<Name, Vec<Uncovered>>,
    /// The hosts with periods that the survey does not have yet.
    pub(super) changed: Vec<Name>,
}

impl Lapses {
    /// A period may be told many times.
    pub fn note(&mut self, host: Name, periods: &[Uncovered]) {
        periods.iter().for_each(|&period| add(self.by_host.get_or_default(host), period));
        self.changed.extend(periods.first().map(|_| host));
    }

    pub fn of(&self, host: Name) -> &[Uncovered] {
        self.by_host.get(host).map_or(&[], Vec::as_slice)
    }

    pub(super) fn holes(&self, host: Name, clocks: &Clocks) -> impl Iterator<Item = Hole> {
        self.of(host).iter().map(move |period| hole_of(host, period, clocks))
    }

    pub(super) fn has_missed_a_clashing_agent(&self, host: Name) -> bool {
        self.of(host).iter().any(is_of_clashing_agent)
    }

    pub fn has_any_before_a_jump(&self, host: Name, clocks: &Clocks) -> bool {
        self.of(host)
            .iter()
            .any(|it| it.anchor.is_some_and(|then| present_anchor(host, it, clocks).has_jumped_from(then)))
    }

    /// Those with a period that may have ended after this cluster time.
    pub(super) fn hosts_since(&self, time_ns: i64) -> impl Iterator<Item = Name> {
        let is_recent =
            move |it: &Uncovered| it.anchor.is_none_or(|at| it.until_ns.saturating_sub(at.offset_ns) >= time_ns);
        self.by_host.iter().filter(move |(_, periods)| periods.iter().any(is_recent)).map(|(host, _)| host)
    }

    /// Forgets each host's periods from before a cluster time.
    pub(super) fn tidy(&mut self, clocks: &Clocks, stale_ns: impl Fn(Name) -> i64) {
        self.by_host.retain(|host, periods| {
            let stale_ns = stale_ns(host);
            periods.retain(|period| hole_of(host, period, clocks).until_ns > stale_ns);
            !periods.is_empty()
        });
    }
}

fn add(periods: &mut Vec<Uncovered>, period: Uncovered) {
    let is_like = |one: &Uncovered, other: &Uncovered| {
        let has_jumped = one.anchor.zip(other.anchor).is_some_and(|(old, new)| new.has_jumped_from(old));
        (one.lapse, one.is_declared, one.instance) == (other.lapse, other.is_declared, other.instance) && !has_jumped
    };
    let goes_on = |it: &&mut Uncovered| is_like(it, &period) && (it.from_ns..=it.until_ns).contains(&period.from_ns);
    match periods.iter_mut().rfind(goes_on) {
        Some(known) => known.until_ns = known.until_ns.max(period.until_ns),
        None => periods.push(period),
    }
    if periods.len() > PERIODS_MAX {
        // Two of one sort if there are, or a process that keeps losing calls would cast doubt on all its host's.
        let mut pairs = (1..periods.len()).flat_map(|later| (0..later).map(move |earlier| (earlier, later)));
        let alike = pairs.find(|&(earlier, later)| is_like(&periods[earlier], &periods[later]));
        let (earlier, later) = alike.unwrap_or((0, 1));
        let (earlier, both) = (periods.remove(earlier), &mut periods[later - 1]);
        (both.from_ns, both.until_ns) = (both.from_ns.min(earlier.from_ns), both.until_ns.max(earlier.until_ns));
        // A request that lies within merged pauses may have been open throughout one of them.
        both.lapse = both.lapse.max(earlier.lapse).max(Lapse::Missing);
        both.instance.take_if(|instance| Some(*instance) != earlier.instance);
    }
}

/// Such a period names no process that is heard.
fn is_of_clashing_agent(period: &Uncovered) -> bool {
    period.instance.is_some_and(|it| it.service().as_str().is_empty())
}

fn present_anchor(host: Name, period: &Uncovered, clocks: &Clocks) -> ClockAnchor {
    ClockAnchor { offset_ns: clocks.offset_ns(host, period.until_ns), uncertainty_ns: clocks.uncertainty_ns(host) }
}

fn hole_of(host: Name, period: &Uncovered, clocks: &Clocks) -> Hole {
    let present = present_anchor(host, period, clocks);
    let anchor = period.anchor.filter(|&then| present.has_jumped_from(then)).unwrap_or(present);
    Hole {
        host,
        why: match period.lapse {
            Lapse::Paused => Why::Paused,
            Lapse::Missing if is_of_clashing_agent(period) => Why::ClashingAgent,
            Lapse::Missing => Why::Missing,
            Lapse::Dropped => Why::Lost,
        },
        from_ns: period.from_ns.saturating_sub(anchor.offset_ns).saturating_sub(anchor.uncertainty_ns),
        until_ns: period.until_ns.saturating_sub(anchor.offset_ns).saturating_add(anchor.uncertainty_ns),
    }
}
