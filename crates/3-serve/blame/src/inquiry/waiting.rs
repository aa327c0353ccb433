//! Whether calls that hang or are slower explain their caller's trouble, or are only its echo.
//!
//! A slow callee fills its caller's pool or backlog, so the caller waits far longer than its calls take. But so does a
//! caller that stalls, which then sends its calls in bursts that slow its callees down.

use std::ops::Range;

use super::leads::FAILING;
use super::{Complaint, Inquiry, Lead};
use crate::change::{Change, Contrast, largest, quantile};
use crate::evidence::Edge;
use crate::purpose::is_connect;
use crate::scale::*;
use crate::{Culprit, Fault, Party};

/// Slower calls can fill a pool or a backlog only if they keep about one more connection or worker busy.
const BUSY_ADDED_MIN: f64 = 0.4;
/// Bursts make most callees slower by such a factor. They have been seen to make one 15 times slower.
const BURST_FACTORS: Range<f64> = NUDGED..10.0;
const ECHO_FACTOR_MAX: f64 = 20.0;
/// The ages of open calls are newer than the last step by about this much.
const OPEN_LAG_SECONDS: f64 = 5.0;

/// If some spans are slower and those are alike, the added time and the added squares give their size.
pub(super) fn stall_ns(time: &Change) -> Option<f64> {
    let (now, usual) = (time.now.spans, time.usual.spans);
    let each_ns = (now.squares - now.count * usual.squares / usual.count.max(1.0)) / time.excess();
    let is_beyond_chance = time.excess() > CLEAR * (now.count * usual.variance()).sqrt();
    (is_beyond_chance && time.excess() >= MOST * FEW * each_ns).then_some(each_ns)
}

impl<'a> Inquiry<'a> {
    pub(super) fn held_calls(&self, edge: &'a Edge, complaint: Complaint) -> Option<Lead<'a>> {
        let held = Some(self.hanging(self.calls(edge)).max(edge.flow.held())).filter(|&held| held > 0.0)?;
        let requests = self.held_in(Party::Service(edge.caller));
        // Calls that were open while all was well, and that hold no request up, wait on purpose.
        let held = held - if requests == 0.0 { self.open_before_onset(edge) } else { 0.0 };
        let worst = largest(&edge.flow.series, |series| series.held()).filter(|series| series.held() > 0.0);
        let fault = if worst.is_some_and(|it| is_connect(it.method)) { Fault::Unreachable } else { Fault::Hangs };
        // If most requests that hang have an open call, they wait for that, whatever else fails.
        let are_awaited = matches!(complaint, Complaint::Time(_)) && held >= FEW.max(HALF * requests);
        let strength = FAILING - if are_awaited { 0.0 } else { HALF } + held / (held + requests + 1.0);
        // One worker, or one connection, may hold up all the rest.
        (held >= FEW || held > 0.0 && requests >= FEW).then(|| Lead { strength, ..Lead::new(edge, fault) })
    }

    fn open_before_onset(&self, edge: &Edge) -> f64 {
        let timeline = &self.evidence.timeline;
        let calm = (self.contrast.calm - timeline.distant).before(self.contrast.hot.first().unwrap_or(0));
        let seconds = calm.last().map_or(f64::MAX, |last| timeline.seconds[last..].iter().sum());
        let open = edge.flow.series.iter().flat_map(|series| &series.overdue);
        open.filter(|it| it.age_seconds - OPEN_LAG_SECONDS > seconds).map(|it| it.count).sum()
    }

    /// They explain the time that they add themselves, or everything if requests must queue for them.
    pub(super) fn slower_calls(&self, accused: &Culprit, edge: &'a Edge, complaint: Complaint) -> Option<Lead<'a>> {
        let delay = Some(self.delay(self.calls(edge))).filter(|delay| delay.factor() >= RISEN)?;
        let (factor, caller) = (delay.factor(), Party::Service(edge.caller));
        let share = match complaint {
            // Requests that never end have added no time, so the slightest slowdown would seem to take all of it.
            Complaint::Time(_) if accused.fault == Fault::Hangs && self.held_in(caller) > 0.0 => 0.0,
            Complaint::Time(ns) if ns > 0.0 => delay.added_ns / ns,
            // Requests that fail as quickly as others succeed have not waited for anything.
            _ if self.evidence.is_read(edge.caller) && !self.shows_strain(caller) => return None,
            _ => 0.0,
        };
        let lead = Lead { method: delay.method, ..Lead::new(edge, Fault::Slow) }.explaining(share, 1.0);
        let is_dwarfed = matches!(complaint, Complaint::Time(ns) if delay.added_ns < HALF * SLIGHT * ns);
        // The less of the time they take themselves, the less it takes to see a burst in them.
        let echo = || self.burst_factor(edge, if is_dwarfed { 0.0 } else { HALF });
        let is_echo = || echo().is_some_and(|others| factor < ECHO_FACTOR_MAX * others);
        let is_queued_for =
            self.could_fill_a_pool(delay.added_ns) && factor >= if share >= TENTH { DOUBLED } else { FAR };
        if !is_queued_for || self.was_borne(edge) || share < HALF && is_echo() {
            return (share > 0.0).then_some(lead);
        }
        let is_slow_too = |other: &Edge| self.delay(&other.flow).factor() >= DOUBLED.max(factor / FAR);
        let is_confirmed = || share >= TENTH || self.evidence.other_callers(edge).any(is_slow_too);
        Some(Lead {
            share: 1.0,
            strength: lead.strength.max(MOST * delay.added_ns / (self.hot_ns() + delay.added_ns)),
            is_ambiguous: factor < ECHO_FACTOR_MAX && !is_confirmed(),
            ..lead
        })
    }

    /// Whether most calls were about as slow while their caller was well. It then needed no queue for them.
    fn was_borne(&self, edge: &Edge) -> bool {
        let (time, Contrast { hot, calm }) = (self.calls(edge).durations(), self.contrast);
        let as_slow = calm.filter(|step| NUDGED * time.at(step).rate() >= time.over(hot).rate());
        as_slow.has_neighbours() && time.over(as_slow).exposure >= MOST * time.over(calm).exposure
    }

    pub(super) fn could_fill_a_pool(&self, busy_ns: f64) -> bool {
        busy_ns >= BUSY_ADDED_MIN * self.hot_ns()
    }

    /// Whether requests may be queueing for an edge's calls, though those did not prove it.
    pub(super) fn is_suspiciously_slow(&self, edge: &Edge) -> bool {
        let delay = self.delay(self.calls(edge));
        self.could_fill_a_pool(delay.added_ns)
            && delay.factor() >= self.burst_factor(edge, HALF).map_or(DOUBLED, |others| FAR * others)
    }

    /// How much slower the caller's other busy edges are, if two and this share are a little.
    pub(super) fn burst_factor(&self, edge: &Edge, share: f64) -> Option<f64> {
        let changes = self.evidence.siblings(edge).map(|other| other.flow.durations().rise(self.contrast));
        let factors = Vec::from_iter(changes.filter(|it| it.now.exposure >= PLENTY).map(|it| it.factor()));
        let slower = Vec::from_iter(factors.iter().copied().filter(|factor| BURST_FACTORS.contains(factor)));
        (slower.len() >= 2 && slower.len() as f64 >= share * factors.len() as f64).then(|| quantile(slower, HALF))?
    }
}
