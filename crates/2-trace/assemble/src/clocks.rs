//! Each host's clock against cluster time.
//!
//! Joined calls say precisely how clocks differ from each other, and agents' anchors say roughly where cluster time
//! is. So offsets come from the calls, and each connected group of hosts is then moved to agree with its median anchor.
//! A sample that contradicts the current picture is set aside until it is clear whose clock jumped, so that one jump
//! never moves other hosts.

use std::cmp::Reverse;

pub use reqpath_records::reports::ClockReport;
use reqpath_records::{ClockAnchor, FormerClock, MILLISECOND_NS, Name, REQUEST_NS_MAX, SECOND_NS, Span};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::clock_tree::{self, ClockSample, Relative};
use crate::dense_map::DenseMap;
use crate::fleet::MARGIN_NS;
use crate::warm::Depth;

const SOLVE_EVERY_NS: i64 = SECOND_NS;
/// How soon a host that no call has placed yet is worth solving again for.
const SOLVE_FOR_NEW_HOST_NS: i64 = 100 * MILLISECOND_NS;
/// A solution takes time in proportion to the fleet, so a large one has fewer. Anchors place its hosts meanwhile.
const SOLVE_EVERY_NS_PER_HOST: i64 = 400_000;
/// An old sample grows less certain as the clocks drift apart, by 1 ns in this many.
const DRIFT_PARTS: i64 = 5000;
const DRIFT_PPM_MAX: f64 = 500.0;
const DRIFT_BASELINE_NS_MIN: i64 = 10 * SECOND_NS;
const DRIFT_BASELINE_NS_MAX: i64 = 600 * SECOND_NS;
const UNCERTAINTY_NS_MIN: i64 = MILLISECOND_NS;
const UNKNOWN_UNCERTAINTY_NS: i64 = 500 * MILLISECOND_NS;
/// The margin covers the errors of two groups with tighter anchors.
const LOOSE_ANCHOR_NS: i64 = MARGIN_NS / 2;
/// Samples from before a jump keep arriving for as long as agents may be late.
const UNSETTLED_NS: i64 = 10 * SECOND_NS;
const FAR_OFF_NS: i64 = SECOND_NS;
/// A call this young is believed against anchors, which in a long file do not follow drift.
const RECENT_NS: i64 = 3 * SECOND_NS;

#[derive(Clone, Default)]
pub struct Clocks {
    clocks: DenseMap<Name, Clock>,
    /// The tightest sample of each pair of hosts since the last solution.
    fresh: FxHashMap<[Name; 2], ClockSample>,
    forest: Vec<ClockSample>,
    /// The hosts whose samples so far no longer hold. All hosts can step at once, so those are dropped together.
    outdated: FxHashSet<Name>,
    has_new_host: bool,
    solved_ns: Option<i64>,
}

/// What places a span comes first.
#[derive(Clone, Default)]
#[repr(C)]
struct Clock {
    offset_ns: i64,
    /// When it had that offset, in cluster time.
    at_ns: i64,
    drift_ppm: f64,
    /// Oldest first. Every worker is told, since one that has handed the host over still seals traces that begin there.
    former: Vec<FormerClock>,
    /// The offset that still dates its later spans, while the anchors that are heard are from before a jump.
    held_ns: Option<i64>,
    /// Its offset before its anchors became loose, while they allow that and no call has placed it.
    before_loose_ns: Option<i64>,
    uncertainty_ns: i64,
    /// How far its whole group may be off, if loose anchors have placed that.
    group_error_ns: i64,
    anchor: Option<ClockAnchor>,
    /// Its anchor's offsets before that moved by over a second, each with when that was heard. Spans of then may still come.
    leapt_from: Vec<(i64, i64)>,
    /// It has been told of former clocks since its last anchor.
    has_new_former: bool,
    /// The hosts of one group have been compared by calls.
    group: Option<usize>,
    /// The time and offset from which drift is measured.
    baseline: Option<(i64, i64)>,
    stepped_ns: Option<i64>,
    /// Most of its samples contradicted the previous solution too.
    was_doubted: bool,
}

fn is_leap(from_offset_ns: i64, to_offset_ns: i64) -> bool {
    from_offset_ns.abs_diff(to_offset_ns) > FAR_OFF_NS as u64
}

fn is_near(one_offset_ns: i64, other_offset_ns: i64) -> bool {
    one_offset_ns.abs_diff(other_offset_ns) < ClockAnchor::STEP_NS_MIN as u64
}

impl Clock {
    #[inline]
    fn offset_ns(&self, host_ns: i64) -> i64 {
        let since_ns = host_ns.saturating_sub(self.offset_ns).saturating_sub(self.at_ns);
        let since_s = since_ns.clamp(-REQUEST_NS_MAX, REQUEST_NS_MAX) / SECOND_NS;
        self.offset_ns.saturating_add((since_s as f64 * self.drift_ppm * 1e3) as i64) / 1000 * 1000
    }

    /// By its offset and, just after a jump, by its anchor alone. A late agent's calls from before the jump can then pull
    /// the offset back.
    #[inline]
    fn readings_ns(&self, host_ns: i64, now_ns: i64) -> [i64; 2] {
        let (offset_ns, new_anchor) = (self.offset_ns(host_ns), self.anchor.filter(|_| self.is_unsettled(now_ns)));
        [offset_ns, new_anchor.map_or(offset_ns, |anchor| anchor.offset_ns)].map(|ns| host_ns.saturating_sub(ns))
    }

    #[inline]
    fn offsets_before_leaps_ns(&self, host_ns: i64) -> impl Iterator<Item = i64> + Clone {
        let may_have_read = move |&&(offset_ns, heard_ns): &&(i64, i64)| host_ns.saturating_sub(offset_ns) <= heard_ns;
        self.leapt_from.iter().filter(may_have_read).map(|leap| leap.0)
    }

    fn set(&mut self, offset_ns: i64, uncertainty_ns: i64, now_ns: i64) {
        let drift_ns_max = now_ns.saturating_sub(self.at_ns) / DRIFT_PARTS + 2 * UNCERTAINTY_NS_MIN;
        // A better estimate is not drift.
        self.baseline.take_if(|_| offset_ns.saturating_sub(self.offset_ns).saturating_abs() > drift_ns_max);
        (self.offset_ns, self.at_ns) = (offset_ns, now_ns);
        self.uncertainty_ns = uncertainty_ns.max(0).saturating_add(UNCERTAINTY_NS_MIN);
    }

    fn measure_drift(&mut self) {
        let (from_ns, from_offset_ns) = *self.baseline.get_or_insert((self.at_ns, self.offset_ns));
        let (elapsed_ns, gained_ns) =
            (self.at_ns.saturating_sub(from_ns), self.offset_ns.saturating_sub(from_offset_ns));
        if elapsed_ns >= DRIFT_BASELINE_NS_MIN {
            self.drift_ppm = (1e6 * gained_ns as f64 / elapsed_ns as f64).clamp(-DRIFT_PPM_MAX, DRIFT_PPM_MAX);
        }
        if elapsed_ns >= DRIFT_BASELINE_NS_MAX {
            self.baseline = Some((from_ns + elapsed_ns / 2, from_offset_ns + gained_ns / 2));
        }
    }

    fn note_step(&mut self, now_ns: i64) {
        (self.stepped_ns, self.group, self.baseline, self.was_doubted) = (Some(now_ns), None, None, false);
    }

    fn note_leap(&mut self, from_offset_ns: i64, now_ns: i64) {
        self.leapt_from.retain(|&(offset_ns, _)| !is_near(offset_ns, from_offset_ns));
        self.leapt_from.drain(..self.leapt_from.len().saturating_sub(FormerClock::KEPT_MAX - 1));
        self.leapt_from.push((from_offset_ns, now_ns));
    }

    /// A worker that is new has not heard the anchors that they had.
    fn note_former_leaps(&mut self, present: ClockAnchor, now_ns: i64) {
        for FormerClock { offset_ns, .. } in self.former.clone() {
            let is_known = self.leapt_from.iter().any(|&(known_ns, _)| is_near(known_ns, offset_ns));
            if !is_known && is_leap(offset_ns, present.offset_ns) {
                self.note_leap(offset_ns, now_ns);
            }
        }
    }

    fn is_unsettled(&self, now_ns: i64) -> bool {
        self.stepped_ns.is_some_and(|stepped_ns| now_ns.saturating_sub(stepped_ns) < UNSETTLED_NS)
    }
}

/// Of the first of these clocks that timed the span, if any did.
#[inline(always)]
pub(crate) fn offset_by(clocks: &[FormerClock], span: &Span) -> Option<i64> {
    clocks.iter().find(|clock| span.ordinal < clock.until_ordinal).map(|clock| clock.offset_ns)
}

impl Clocks {
    /// Host time minus cluster time, around a time on the host's clock. Whole microseconds, which store smaller.
    pub fn offset_ns(&self, host: Name, host_ns: i64) -> i64 {
        self.clocks.get(host).map_or(0, |clock| clock.offset_ns(host_ns))
    }

    /// The same for the clock that timed this span, which in a backlog need not be the host's present one.
    #[inline]
    pub(crate) fn offset_of(&self, host: Name, span: &Span) -> i64 {
        let Some(clock) = self.clocks.get(host) else { return 0 };
        let former = clock.former.iter().find(|former| span.ordinal < former.until_ordinal);
        let earlier_ns = former.map(|former| former.offset_ns).or(clock.held_ns).or(clock.before_loose_ns);
        earlier_ns.map_or_else(|| clock.offset_ns(span.start_ns), |offset_ns| offset_ns / 1000 * 1000)
    }

    /// To be called before an anchor of an earlier time than the last is heard. If the clock has jumped between the two,
    /// spans are dated by the later one until it is [released](Self::release).
    pub(crate) fn hold_against(&mut self, host: Name, earlier: ClockAnchor) {
        let has_jumped = |clock: &&mut Clock| clock.anchor.is_some_and(|anchor| anchor.has_jumped_from(earlier));
        if let Some(clock) = self.clocks.get_mut(host).filter(has_jumped) {
            clock.held_ns.get_or_insert(clock.offset_ns);
        }
    }

    pub(crate) fn release(&mut self, host: Name) {
        self.clocks.get_mut(host).into_iter().for_each(|clock| clock.held_ns = None);
    }

    pub(crate) fn note_former(&mut self, host: Name, former: FormerClock) {
        let Clock { former: known, has_new_former, .. } = self.clocks.get_or_default(host);
        *has_new_former = true;
        // A next owner tells them again.
        known.retain(|known| known.until_ordinal < former.until_ordinal);
        known.drain(..known.len().saturating_sub(FormerClock::KEPT_MAX - 1));
        known.push(former);
    }

    /// Oldest first.
    #[inline]
    pub(crate) fn former(&self, host: Name) -> &[FormerClock] {
        self.clocks.get(host).map_or(&[], |clock| &clock.former)
    }

    #[inline(always)]
    pub(crate) fn warm(&self, host: Name, depth: Depth) {
        self.clocks.warm(host, depth);
    }

    /// For [`offset_of`](Self::offset_of) alone.
    #[inline(always)]
    pub(crate) fn warm_offset(&self, host: Name, depth: Depth) {
        self.clocks.warm_first(host, depth, std::mem::offset_of!(Clock, uncertainty_ns));
    }

    pub(crate) fn correct(&self, host: Name, host_ns: i64) -> i64 {
        host_ns.saturating_sub(self.offset_ns(host, host_ns))
    }

    /// The offsets from before the host's leaps under which this time may have been read.
    pub(crate) fn offsets_before_leaps_ns(&self, host: Name, host_ns: i64) -> impl Iterator<Item = i64> + Clone {
        self.clocks.get(host).into_iter().flat_map(move |clock| clock.offsets_before_leaps_ns(host_ns))
    }

    pub(crate) fn correct_at_earliest(&self, host: Name, host_ns: i64, now_ns: i64) -> i64 {
        let [one_ns, other_ns] = self.clocks.get(host).map_or([host_ns; 2], |it| it.readings_ns(host_ns, now_ns));
        one_ns.min(other_ns)
    }

    /// The latest cluster time that this can stand for, up to now, whether it was read before a leap or after.
    pub(crate) fn correct_at_latest(&self, host: Name, host_ns: i64, now_ns: i64) -> i64 {
        let Some(clock) = self.clocks.get(host) else { return host_ns.min(now_ns) };
        let [one_ns, other_ns] = clock.readings_ns(host_ns, now_ns);
        let present_ns = one_ns.max(other_ns);
        let former_ns = clock.offsets_before_leaps_ns(host_ns).min().map(|offset_ns| host_ns.saturating_sub(offset_ns));
        match former_ns {
            Some(former_ns) if former_ns > present_ns || present_ns > now_ns.saturating_add(FAR_OFF_NS) => former_ns,
            _ => present_ns.min(now_ns),
        }
    }

    pub(crate) fn uncertainty_ns(&self, host: Name) -> i64 {
        self.clocks.get(host).map_or(UNKNOWN_UNCERTAINTY_NS, |clock| clock.uncertainty_ns)
    }

    /// Against cluster time, and so against any time that was dated earlier or on another worker.
    pub(crate) fn dating_error_ns(&self, host: Name) -> i64 {
        self.clocks.get(host).map_or(UNKNOWN_UNCERTAINTY_NS, |it| it.uncertainty_ns.saturating_add(it.group_error_ns))
    }

    pub(crate) fn is_unsettled(&self, host: Name, now_ns: i64) -> bool {
        self.clocks.get(host).is_some_and(|clock| clock.is_unsettled(now_ns))
    }

    pub(crate) fn has_stepped(&self, host: Name) -> bool {
        self.clocks.get(host).is_some_and(|clock| clock.stepped_ns.is_some())
    }

    pub fn anchor(&mut self, host: Name, anchor: ClockAnchor, now_ns: i64) {
        let clock = self.clocks.get_or_default(host);
        if std::mem::take(&mut clock.has_new_former) {
            clock.note_former_leaps(anchor, now_ns);
        }
        let is_loose = |anchor: ClockAnchor| anchor.uncertainty_ns > LOOSE_ANCHOR_NS;
        let is_allowed = |offset_ns: &i64| offset_ns.abs_diff(anchor.offset_ns) <= anchor.uncertainty_ns as u64;
        let tight_ns = clock.anchor.filter(|&old| !is_loose(old)).map(|_| clock.offset_ns).or(clock.before_loose_ns);
        clock.before_loose_ns = tight_ns.filter(|ns| is_loose(anchor) && clock.group.is_none() && is_allowed(ns));
        if let Some(old) = clock.anchor.replace(anchor).filter(|&old| anchor.has_jumped_from(old)) {
            if is_leap(old.offset_ns, anchor.offset_ns) {
                clock.note_leap(old.offset_ns, now_ns);
            }
            clock.note_step(now_ns);
            self.outdated.insert(host);
        }
        if clock.group.is_none() {
            clock.set(anchor.offset_ns, anchor.uncertainty_ns, now_ns);
            clock.group_error_ns = 0;
        }
    }

    fn drop_outdated_samples(&mut self) {
        if !self.outdated.is_empty() {
            let outdated = std::mem::take(&mut self.outdated);
            let holds = |hosts: &[Name; 2]| !hosts.iter().any(|host| outdated.contains(host));
            self.forest.retain(|sample| holds(&sample.hosts));
            self.fresh.retain(|hosts, _| holds(hosts));
        }
    }

    pub(crate) fn forget(&mut self, host: Name) {
        self.clocks.remove(host);
        self.outdated.insert(host);
    }

    /// It fits the clock that one of its hosts had before a leap, and not the present one.
    fn is_outdated(&self, sample: &ClockSample) -> bool {
        let [Some(caller), Some(callee)] = sample.hosts.map(|host| self.clocks.get(host)) else { return false };
        let fits = |caller_ns: i64, callee_ns: i64| {
            callee_ns.saturating_sub(caller_ns).abs_diff(sample.offset_ns) < FAR_OFF_NS as u64 / 2
        };
        !fits(caller.offset_ns, callee.offset_ns)
            && (caller.leapt_from.iter().any(|&(former_ns, _)| fits(former_ns, callee.offset_ns))
                || callee.leapt_from.iter().any(|&(former_ns, _)| fits(caller.offset_ns, former_ns)))
    }

    /// Whether it contradicts its hosts' anchors, and by those is not of just now. A long request's early call can come
    /// minutes after a leap that this worker has never heard of.
    pub(crate) fn is_stale(&self, sample: &ClockSample, sides: [&Span; 2], now_ns: i64) -> bool {
        let [Some(caller), Some(callee)] = sample.hosts.map(|host| self.clocks.get(host)?.anchor) else {
            return false;
        };
        let allowed_ns = [caller.uncertainty_ns, callee.uncertainty_ns, sample.uncertainty_ns];
        let error_ns = callee.offset_ns.saturating_sub(caller.offset_ns).saturating_sub(sample.offset_ns);
        let is_recent = |(span, anchor): (&Span, ClockAnchor)| {
            span.last_ns().saturating_sub(anchor.offset_ns).abs_diff(now_ns) < RECENT_NS as u64
        };
        error_ns.saturating_abs() > allowed_ns.into_iter().fold(FAR_OFF_NS, i64::saturating_add)
            && !sides.into_iter().zip([caller, callee]).all(is_recent)
    }

    pub fn observe(&mut self, sample: ClockSample) {
        if self.is_outdated(&sample) {
            return;
        }
        self.drop_outdated_samples();
        let best = self.fresh.entry(sample.hosts).or_insert(sample);
        if sample.uncertainty_ns < best.uncertainty_ns {
            *best = sample;
        }
        self.has_new_host |=
            sample.hosts.iter().any(|&host| self.clocks.get(host).is_none_or(|clock| clock.group.is_none()));
    }

    /// Takes in the samples observed so far, unless it did so only a moment ago.
    pub fn solve(&mut self, now_ns: i64) {
        let elapsed_ns = self.solved_ns.map_or(i64::MAX, |solved_ns| now_ns.saturating_sub(solved_ns));
        let every_ns = if self.has_new_host { SOLVE_FOR_NEW_HOST_NS } else { SOLVE_EVERY_NS };
        self.drop_outdated_samples();
        if self.fresh.is_empty() || elapsed_ns < every_ns.max(SOLVE_EVERY_NS_PER_HOST * self.clocks.len() as i64) {
            return;
        }
        (self.solved_ns, self.has_new_host) = (Some(now_ns), false);
        self.set_contradictions_aside(now_ns);
        self.forest.retain_mut(|old| {
            old.uncertainty_ns = old.uncertainty_ns.saturating_add(elapsed_ns / DRIFT_PARTS);
            old.uncertainty_ns < UNKNOWN_UNCERTAINTY_NS
        });
        self.forest.extend(self.fresh.drain().map(|(_, sample)| sample));
        self.clocks.values_mut().for_each(|clock| clock.group = None);
        for (number, group) in clock_tree::solve(&mut self.forest).iter().enumerate() {
            let (shift_ns, error_ns) = (self.shift_to_cluster_time(group), self.group_error_ns(group));
            for member in group {
                let clock = self.clocks.get_or_default(member.host);
                clock.set(member.offset_ns.saturating_add(shift_ns), member.uncertainty_ns, now_ns);
                (clock.group, clock.group_error_ns, clock.before_loose_ns) = (Some(number), error_ns, None);
                clock.measure_drift();
            }
        }
    }

    fn contradicts(&self, sample: &ClockSample) -> bool {
        let [Some(caller), Some(callee)] = sample.hosts.map(|host| self.clocks.get(host)) else { return false };
        let allowed = [caller.uncertainty_ns, callee.uncertainty_ns, sample.uncertainty_ns];
        let error_ns = callee.offset_ns.saturating_sub(caller.offset_ns).saturating_sub(sample.offset_ns);
        let is_comparable = caller.group.is_some() && caller.group == callee.group;
        is_comparable
            && error_ns.saturating_abs() > allowed.into_iter().fold(ClockAnchor::STEP_NS_MIN, i64::saturating_add)
    }

    /// A host jumped if most of its samples contradict the picture: two or more at once, or one twice in a row.
    /// Its contradicting samples then replace all its others.
    fn set_contradictions_aside(&mut self, now_ns: i64) {
        let against = Vec::from_iter(self.fresh.values().copied().filter(|sample| self.contradicts(sample)));
        // Each with the hosts at the other end of its contradicting samples, and of its agreeing ones.
        let mut suspects = FxHashMap::<Name, [Vec<Name>; 2]>::default();
        let both_ways = |[one, other]: [Name; 2]| [(one, other), (other, one)];
        for sample in &against {
            self.fresh.remove(&sample.hosts);
            both_ways(sample.hosts)
                .into_iter()
                .for_each(|(host, other)| suspects.entry(host).or_default()[0].push(other));
        }
        for (host, other) in self.fresh.keys().copied().flat_map(both_ways) {
            suspects.get_mut(&host).into_iter().for_each(|[_, agreeing]| agreeing.push(other));
        }
        self.clocks.iter_mut().for_each(|(host, clock)| clock.was_doubted &= suspects.contains_key(&host));
        let mut suspects = Vec::from_iter(suspects);
        suspects.sort_by_cached_key(|(host, [contradicting, _])| {
            (Reverse(contradicting.len()), !self.has_stepped(*host), *host)
        });
        for (host, others) in suspects {
            let [contradicting, agreeing] =
                others.map(|it| it.iter().filter(|&&it| !self.is_unsettled(it, now_ns)).count());
            let clock = self.clocks.get_or_default(host);
            if contradicting > agreeing && (std::mem::replace(&mut clock.was_doubted, true) || contradicting > 1) {
                clock.note_step(now_ns);
                self.outdated.insert(host);
            }
        }
        let shows_a_jump = |it: &ClockSample| it.hosts.iter().filter(|host| self.outdated.contains(host)).count() == 1;
        let replacing = Vec::from_iter(against.into_iter().filter(shows_a_jump));
        self.drop_outdated_samples();
        self.fresh.extend(replacing.into_iter().map(|sample| (sample.hosts, sample)));
    }

    /// By the group's anchors or, without any, by where its clocks were thought to be. Hosts that never jumped come first.
    fn shift_to_cluster_time(&self, group: &[Relative]) -> i64 {
        let witness = |member: &Relative| {
            let clock = self.clocks.get(member.host);
            let anchor = clock.and_then(|clock| clock.anchor).map(|anchor| anchor.offset_ns);
            let believed_ns = anchor.or(clock.map(|clock| clock.offset_ns)).unwrap_or(0);
            ((anchor.is_none(), self.has_stepped(member.host)), believed_ns.saturating_sub(member.offset_ns))
        };
        let mut witnesses: Vec<_> = group.iter().map(witness).collect();
        witnesses.sort_unstable();
        let best = witnesses.partition_point(|(rank, _)| *rank == witnesses[0].0);
        // Of two middle values, the one that leaves the group's first host, a caller, nearer to cluster time.
        let middle = [witnesses[(best - 1) / 2].1, witnesses[best / 2].1];
        middle.into_iter().min_by_key(|shift_ns| shift_ns.unsigned_abs()).unwrap_or(0)
    }

    /// The middle anchor is no further off than most are.
    fn group_error_ns(&self, group: &[Relative]) -> i64 {
        let mut errors_ns = Vec::from_iter(
            group.iter().filter_map(|member| Some(self.clocks.get(member.host)?.anchor?.uncertainty_ns)),
        );
        errors_ns.sort_unstable();
        errors_ns.get(errors_ns.len() / 2).copied().filter(|&ns| ns > LOOSE_ANCHOR_NS).unwrap_or(0)
    }

    pub fn reports(&self) -> Vec<ClockReport> {
        let report = |(host, clock): (Name, &Clock)| ClockReport {
            host,
            offset_ns: clock.offset_ns,
            uncertainty_ns: clock.uncertainty_ns,
            drift_ppm: clock.drift_ppm,
            far_off: clock.offset_ns.saturating_abs() > FAR_OFF_NS,
            stepped_ns: clock.stepped_ns,
        };
        let mut reports: Vec<_> = self.clocks.iter().map(report).collect();
        reports.sort_by_key(|report| report.host);
        reports
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_from_before_a_small_step_rules_no_host_out_too_soon() {
        for offset_ns in [-400 * MILLISECOND_NS, 400 * MILLISECOND_NS] {
            let (hosts, mut clocks, now_ns) = (["a", "b"].map(Name::new), Clocks::default(), 6 * SECOND_NS);
            let anchor = |offset_ns| ClockAnchor { offset_ns, uncertainty_ns: 1 };
            hosts.into_iter().for_each(|host| clocks.anchor(host, anchor(0), 0));
            clocks.anchor(hosts[0], anchor(offset_ns), SECOND_NS);
            clocks.observe(ClockSample { hosts, offset_ns: 0, uncertainty_ns: 1 });
            clocks.solve(now_ns);
            let (true_ns, host_ns) = (5 * SECOND_NS, 5 * SECOND_NS + offset_ns);
            assert!(clocks.correct_at_earliest(hosts[0], host_ns, now_ns) <= true_ns);
            assert!(clocks.correct_at_latest(hosts[0], host_ns, now_ns) >= true_ns);
        }
    }

    #[test]
    fn a_call_from_before_a_leap_moves_no_clock() {
        let (hosts, mut clocks) = (["a", "b"].map(Name::new), Clocks::default());
        let anchor = |offset_ns| ClockAnchor { offset_ns, uncertainty_ns: 1 };
        hosts.into_iter().for_each(|host| clocks.anchor(host, anchor(0), 0));
        clocks.anchor(hosts[0], anchor(60 * SECOND_NS), 5 * SECOND_NS);
        clocks.observe(ClockSample { hosts, offset_ns: 0, uncertainty_ns: 1 });
        clocks.solve(6 * SECOND_NS);
        assert_eq!(hosts.map(|host| clocks.offset_ns(host, 0)), [60 * SECOND_NS, 0]);
        let at_latest_s = |host_s| clocks.correct_at_latest(hosts[0], host_s * SECOND_NS, 7 * SECOND_NS) / SECOND_NS;
        assert_eq!([4, 66].map(at_latest_s), [4, 6]);
    }

    /// As after a reboot, if the first answer comes from a node that was paused.
    #[test]
    fn a_loose_anchor_dates_spans_only_if_it_rules_the_tight_one_before_it_out() {
        let (instance, mut clocks) = (reqpath_records::Instance::named("a", "web", "web"), Clocks::default());
        let span = Span::new(reqpath_records::SpanId(1), instance, reqpath_records::Kind::Server, "GET /".into(), 0);
        let dated_ms = [(32, 1), (-1204, 1244), (-1204, 1244), (-3000, 1244), (40, 1)].map(|(offset_ms, error_ms)| {
            let [offset_ns, uncertainty_ns] = [offset_ms, error_ms].map(|ms| ms * MILLISECOND_NS);
            clocks.anchor(instance.host(), ClockAnchor { offset_ns, uncertainty_ns }, 0);
            clocks.offset_of(instance.host(), &span) / MILLISECOND_NS
        });
        assert_eq!(dated_ms, [32, 32, 32, -3000, 40]);
    }

    #[test]
    fn a_host_without_a_clock_may_call_one_that_is_in_doubt() {
        let sample =
            |hosts: [&str; 2], offset_ns| ClockSample { hosts: hosts.map(Name::new), offset_ns, uncertainty_ns: 1 };
        let mut clocks = Clocks::default();
        clocks.observe(sample(["a", "b"], 0));
        clocks.solve(0);
        clocks.observe(sample(["a", "b"], SECOND_NS));
        clocks.observe(sample(["new", "b"], 0));
        clocks.solve(2 * SECOND_NS);
        assert_eq!(clocks.reports().len(), 3);
    }
}
