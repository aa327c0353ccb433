//! Checks the rule by which probes name parents, against an engine that does not read it.
//!
//! Containment cannot catch a rule that names the newest request, since that one mostly outlasts the call. Timing can, where
//! it is sure. So a blind flow now and then links the same spans, in a window of its own.

use std::ops::Range;

use reqpath_records::{Fragment, SECOND_NS, SpanId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::trial::Understudy;
use crate::engine::{Engine, Round};
use crate::flow::Flow;
use crate::horizon::Horizon;
use crate::share::Share;

/// An audit lasts until it has had both the time and the calls. The last are enough if timing surely agrees with the rule, and
/// with fewer it gives no verdict.
const AUDIT_NS: Range<i64> = 2 * SECOND_NS..120 * SECOND_NS;
const AUDIT_CALLS: u64 = 1500;
const CALLS_MIN: u64 = 100;
/// The rest after an audit is this many times as long, and doubles with each a few times.
const REST_FACTOR: i64 = 30;
const DOUBLINGS_MAX: u32 = 2;
/// With so many spans open a wrong rule can fit the times by chance, so it is audited once in any case.
const FIRST_OPEN_MIN: usize = 64;
/// An audit that contradicts the rule on this share of the calls goes on for longer, so that it can grow sure.
const SUSPECT_SHARE_MIN: f32 = 0.15;
const SUSPECT_NS: i64 = 8 * SECOND_NS;
/// A process that timing links well needs no more.
const EFFORT: f32 = 0.1;
const MEMORY_CALLS: f32 = 300.0;
/// Timing overrules a rule if it expects to miss less than the first share of the calls. It gives way again above the second.
const DOUBT_MAX: [f32; 2] = [0.07, 0.2];
/// The same for the share of calls on which it contradicts the rule, beyond those that it expects to miss.
const CONTRADICTED_MIN: [f32; 2] = [0.05, 0.0];

#[derive(Default)]
pub struct Audit {
    auditor: Option<Understudy>,
    audits: u32,
    rest_ns: Range<i64>,
    /// The observed calls that timing has decided; those that it expects to have missed; and those that it expects the rule to have.
    calls: u64,
    doubt: Share,
    contradicted: Share,
    is_overruled: bool,
}

impl Audit {
    pub fn is_overruled(&self) -> bool {
        self.is_overruled
    }

    /// Call it in each round while the rule is believed. Returns the auditor, if it has overruled that.
    pub fn advance(&mut self, round: Round, is_needed: bool) -> Option<Box<Flow>> {
        let now_ns = round.horizon.watermark_ns;
        let is_first = self.audits == 0 && !round.horizon.is_hurried() && round.open.len() >= FIRST_OPEN_MIN;
        if self.auditor.is_none() && (is_needed || is_first) && !self.rest_ns.contains(&now_ns) {
            *self = Audit { auditor: Some(Understudy::new(true, now_ns)), audits: self.audits, ..Audit::default() };
        }
        let mut it = self.auditor.take()?;
        it.advance(Round { horizon: Horizon { effort: EFFORT, ..round.horizon }, ..round });
        self.judge(&it.window.fragments, it.flow.trusts());
        if self.is_overruled {
            return Some(it.flow);
        }
        let lasted_ns = now_ns - it.began_ns;
        let least_ns =
            if self.contradicted.leaning_on(0.0, 1.0) > SUSPECT_SHARE_MIN { SUSPECT_NS } else { AUDIT_NS.start };
        let unconfirmed = self.doubt.leaning_on(0.0, 1.0) + self.contradicted.leaning_on(0.0, 1.0);
        let calls = if unconfirmed < CONTRADICTED_MIN[0] { CALLS_MIN } else { AUDIT_CALLS };
        let is_done = lasted_ns >= least_ns && self.calls >= calls;
        if is_done || round.horizon.is_final || !(0..AUDIT_NS.end).contains(&lasted_ns) {
            let rest_ns = (REST_FACTOR * lasted_ns.clamp(0, AUDIT_NS.end)) << self.audits;
            (self.rest_ns, self.audits) = (now_ns..now_ns + rest_ns, DOUBLINGS_MAX.min(self.audits + 1));
        } else {
            self.auditor = Some(it);
        }
        None
    }

    /// From the output of an engine that did not read the rule. A flow's `trusts` stand for its confidences.
    pub fn judge(&mut self, fragments: &[Fragment], trusts: &[(SpanId, f32)]) {
        let trusts = FxHashMap::from_iter(trusts.iter().copied());
        for fragment in fragments {
            let Fragment::Request { calls, .. } = fragment else {
                fragment.head().facts.observed.into_iter().for_each(|_| self.note(0.0, false));
                continue;
            };
            let own = FxHashSet::<SpanId>::from_iter(fragment.spans().map(|span| span.id));
            for call in calls {
                let Some(named) = call.span.facts.observed else { continue };
                // A hot key makes timing sure, and says less than a probe does.
                let follows_value = call.span.shares.is_some_and(|other| own.contains(&other));
                let trust = trusts.get(&call.span.id).copied().unwrap_or(call.inference.confidence);
                self.note(trust, !own.contains(&named) && !follows_value);
            }
        }
        let [doubt, contradicted] = [self.doubt, self.contradicted].map(|share| share.leaning_on(0.0, 1.0));
        let side = usize::from(self.is_overruled);
        self.is_overruled =
            self.calls >= CALLS_MIN && doubt < DOUBT_MAX[side] && contradicted - doubt > CONTRADICTED_MIN[side];
    }

    fn note(&mut self, confidence: f32, differs: bool) {
        self.calls += 1;
        self.doubt.add_fading(1.0, 1.0 - confidence, MEMORY_CALLS);
        self.contradicted.add_fading(1.0, if differs { confidence } else { 0.0 }, MEMORY_CALLS);
    }
}
