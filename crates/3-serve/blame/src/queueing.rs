//! Whether slower calls explain their caller's trouble, or are only its echo.
//!
//! A slow callee fills its caller's pool or backlog, so the caller waits far longer than its calls take. But so does a
//! caller that stalls, which then sends its calls in bursts that slow its callees down.

use std::ops::Range;

use reqpath_records::{MILLISECOND_NS, Name};

use crate::change::{Change, Delay};
use crate::culprit::TOSS_UP;
use crate::evidence::Edge;
use crate::inquiry::Inquiry;
use crate::lead::{Complaint, Lead, stall_ns};
use crate::{Culprit, Doubt, Fault, Party};

/// Slower calls can fill a pool or a backlog only if they keep about one more connection or worker busy.
const BUSY_ADDED_MIN: f64 = 0.4;
/// They must be this many times slower, or half that if they take a fair part of the added time themselves.
const QUEUEING_FACTOR: f64 = 4.0;
const SUSPICIOUS_FACTOR: f64 = 2.0;
const FAIR_PART: f64 = 0.1;
const JOINT_PART_MIN: f64 = 0.7;
/// Bursts have been seen to make calls 15 times slower.
const BURST_FACTOR_MAX: f64 = 20.0;
const SLOWER_FACTOR: f64 = 1.3;
const CALLS_TO_COMPARE: f64 = 50.0;
/// Linux sends a lost packet again after 200 ms, and a second time after 400 more. Sums give a size only roughly.
const RESENT_NS: Range<f64> = 160.0 * MILLISECOND_NS as f64..450.0 * MILLISECOND_NS as f64;

impl Inquiry<'_> {
    /// Calls that take the added time themselves, or are slow enough to make requests queue for them.
    pub fn slowing(&self, edge: &Edge, change: &Change, complaint: Complaint) -> Option<Lead> {
        let delays = [change.since_onset().delay(), change.delay()];
        let delay = delays[usize::from(delays[0].added_ns < 2.0 * delays[1].added_ns)];
        let part = match complaint {
            Complaint::Waiting(added_ns) if added_ns > 0.0 => (delay.added_ns / added_ns).min(1.0),
            _ => 0.0,
        };
        let (factor, is_fair) = (delay.factor(), part >= FAIR_PART);
        let takes_it = part >= 0.5 && factor >= 1.5;
        let queues = || {
            self.could_fill_a_pool(delay.added_ns)
                && !self.is_background(edge, change)
                && factor >= if is_fair { SUSPICIOUS_FACTOR } else { QUEUEING_FACTOR }
                && !self.is_one_of_a_burst(edge, factor)
                && !(factor < 5.0 * BURST_FACTOR_MAX && self.slower_siblings(edge, SLOWER_FACTOR..10.0) >= 2)
        };
        let is_confirmed = || {
            let mut others = self.evidence.edges_to(edge.callee).filter(|other| other.caller != edge.caller);
            others.any(|other| self.change(other).delay().factor() >= SUSPICIOUS_FACTOR.max(factor / 3.0))
        };
        let is_thin = || !is_fair && !is_confirmed() || self.is_only_for_caller(edge, delay);
        let may_be_echo = || !takes_it && factor < BURST_FACTOR_MAX && is_thin();
        (takes_it || queues()).then(|| Lead {
            method: delay.method,
            strength: part.max(0.8 * delay.added_ns / (self.hot_ns() + delay.added_ns)),
            doubt: may_be_echo().then_some((Doubt::OtherEnd(Party::Service(edge.caller)), TOSS_UP)),
            ..Lead::new(Fault::Slow, Complaint::Waiting(delay.added_ns))
        })
    }

    /// The slowest of the callees that between them take the time for which the accused's caller waited, as when they
    /// share a database.
    pub fn slowing_together(&self, accused: &Culprit, service: Name, complaint: Complaint) -> Option<(&Edge, Lead)> {
        let Complaint::Waiting(added_ns) = complaint else { return None };
        let edges = self.evidence.edges_from(service).iter().filter(|edge| !accused.has_passed(edge.callee));
        let delays = edges.map(|edge| (edge, self.change(edge).delay()));
        let slower: Vec<_> = delays.filter(|(_, delay)| delay.factor() >= SUSPICIOUS_FACTOR).collect();
        let &(edge, delay) = slower.iter().max_by(|a, b| a.1.added_ns.total_cmp(&b.1.added_ns))?;
        let part = slower.iter().map(|(_, delay)| delay.added_ns).sum::<f64>() / added_ns;
        let lead = Lead { method: delay.method, ..Lead::new(Fault::Slow, Complaint::Waiting(delay.added_ns)) };
        (!accused.through.is_empty() && added_ns > 0.0 && part >= JOINT_PART_MIN).then_some((edge, lead))
    }

    pub fn could_fill_a_pool(&self, busy_ns: f64) -> bool {
        busy_ns >= BUSY_ADDED_MIN * self.hot_ns()
    }

    pub fn is_suspiciously_slow(&self, edge: &Edge) -> bool {
        let change = self.change(edge);
        let delay = change.delay();
        delay.factor() >= SUSPICIOUS_FACTOR
            && !self.is_background(edge, &change)
            && self.could_fill_a_pool(delay.added_ns)
            && !self.is_one_of_a_burst(edge, delay.factor())
    }

    /// A callee that is slow in only a few of its calls may be sending its answers again to a host that loses packets.
    /// `Some` if there is a sign of that, with whether there are two, which makes it likelier than not.
    pub fn is_resending(&self, edge: &Edge) -> Option<bool> {
        let change = self.change(edge);
        let (delay, now, usual) = (change.delay(), &change.now.durations, &change.usual.durations);
        if now.typical_ns() / usual.typical_ns() >= delay.factor() / QUEUEING_FACTOR {
            return None;
        }
        let mut callers = self.evidence.edges_to(edge.callee).filter(|other| other.caller != edge.caller);
        let spares_others = self.is_only_for_caller(edge, delay);
        let waits_for_timer = stall_ns(now, usual).is_some_and(|each_ns| RESENT_NS.contains(&each_ns))
            && (spares_others || callers.all(|other| self.change(other).delay().factor() < SUSPICIOUS_FACTOR));
        let has_slow_siblings = self.slower_siblings(edge, SLOWER_FACTOR..f64::MAX) >= 2;
        let signs = [spares_others, waits_for_timer, has_slow_siblings].into_iter().filter(|&sign| sign).count();
        (spares_others || waits_for_timer).then_some(signs >= 2)
    }

    /// No request queues for calls that none makes, such as a consumer's fetches, which last longer when work dries up.
    fn is_background(&self, edge: &Edge, change: &Change) -> bool {
        let is_linked = |edge: &Edge| self.change(edge).usual.in_requests > 0.0;
        change.usual.in_requests < 0.05 * change.usual.spans && self.siblings(edge).any(is_linked)
    }

    /// Whether most of the caller's other callees are slower in like measure.
    fn is_one_of_a_burst(&self, edge: &Edge, factor: f64) -> bool {
        factor < BURST_FACTOR_MAX
            && self.slower_siblings(edge, (factor / QUEUEING_FACTOR).max(SLOWER_FACTOR)..f64::MAX) > 0
    }

    /// How many of the caller's other busy edges are slower by such a factor, if at least half of them are.
    fn slower_siblings(&self, edge: &Edge, factors: Range<f64>) -> usize {
        let busy = self.siblings(edge).map(|other| self.change(other)).filter(|it| it.now.spans >= CALLS_TO_COMPARE);
        let all: Vec<f64> = busy.map(|it| it.now.durations.mean_ns() / it.usual.durations.mean_ns().max(1.0)).collect();
        let slower = all.iter().filter(|factor| factors.contains(factor)).count();
        if 2 * slower >= all.len() { slower } else { 0 }
    }

    fn siblings(&self, edge: &Edge) -> impl Iterator<Item = &Edge> {
        self.evidence.edges_from(edge.caller).iter().filter(|other| other.callee != edge.callee)
    }

    /// Whether others call the same method there, and are served about as quickly as ever.
    fn is_only_for_caller(&self, edge: &Edge, delay: Delay) -> bool {
        let others = self.evidence.edges_to(edge.callee).filter(|other| other.caller != edge.caller);
        let alike = others.filter(|other| other.flow.series.iter().any(|it| Some(it.method) == delay.method));
        let busy: Vec<_> =
            alike.map(|other| self.change(other)).filter(|it| it.now.spans >= CALLS_TO_COMPARE).collect();
        !busy.is_empty() && busy.iter().all(|other| other.delay().factor() < (delay.factor() / 10.0).max(1.5))
    }
}
