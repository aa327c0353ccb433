//! Checks the rule by which probes name parents, against an engine that does not read it.
//!
//! Containment cannot catch a rule that names the newest request, since that one mostly outlasts the call. Timing can, where
//! it is sure. So a blind flow now and then links the same spans, in a window of its own. It does so at once
//! when the `profile` of the rule's requests changes.

use std::ops::Range;

use reqpath_records::{Fragment, SECOND_NS, SpanId};
use rustc_hash::FxHashSet;

use super::profile::Profile;
use crate::engine::{Engine, Round};
use crate::flow::Flow;
use crate::horizon::Horizon;

use crate::share::Share;
use crate::window::{Changes, Window};

/// An audit lasts until it has had both the time and the calls. With fewer calls than the last it gives no verdict.
const AUDIT_NS: Range<i64> = 2 * SECOND_NS..120 * SECOND_NS;
const AUDIT_CALLS: u64 = 1500;
const CALLS_MIN: u64 = 100;
/// It ends sooner if timing has contradicted the rule on under this share of so many calls.
const AGREED: (u64, f32) = (200, 0.02);
/// And after its least time and so many calls, if timing expects to miss this share. It could then overrule nothing.
/// If it expects to miss twice as many, it ends at once.
const HOPELESS: (u64, f32) = (400, 0.25);
/// The rest after an audit is this many times as long, and doubles with each a few times.
const REST_FACTOR: i64 = 30;
const DOUBLINGS_MAX: u32 = 2;
/// A change ends it after this long, unless timing was hopeless.
const REST_NS_MIN: u64 = 10 * SECOND_NS as u64;
/// A process that timing links well needs no more.
const EFFORT: f32 = 0.1;
const MEMORY_CALLS: f32 = 300.0;
/// Timing overrules a rule if it expects to miss less than the first share of the calls. It gives way again above the second.
const DOUBT_MAX: [f32; 2] = [0.07, 0.2];
/// The same for the share of calls on which it contradicts the rule, beyond those that it expects to miss.
const CONTRADICTED_MIN: [f32; 2] = [0.05, 0.0];

struct Auditor {
    flow: Box<Flow>,
    window: Window,
    began_ns: i64,
}

#[derive(Default)]
pub struct Audit {
    auditor: Option<Auditor>,
    /// The last auditor's, if it did well. One that starts cold may miss a step, and then has no verdict.
    trained: Option<Box<Flow>>,
    audits: u32,
    rest_ns: Range<i64>,
    profile: Profile,
    /// Since the last audit began.
    has_changed: bool,
    was_hopeless: bool,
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

    /// For the output of the engine that reads the rule.
    pub fn watch(&mut self, fragments: &[Fragment]) {
        self.has_changed |= self.profile.has_changed(fragments);
    }

    /// Call it in each round while the rule is believed. Returns the auditor, if it has overruled that.
    pub fn advance(&mut self, round: Round, is_needed: bool) -> Option<Box<Flow>> {
        let now_ns = round.horizon.watermark_ns;
        let is_resting = self.rest_ns.contains(&now_ns);
        let is_due = is_needed && !is_resting
            || self.has_changed
                && now_ns.abs_diff(self.rest_ns.start) >= REST_NS_MIN
                && !(self.was_hopeless && is_resting);
        if self.auditor.is_none() && is_due && !round.horizon.is_hurried() {
            let flow = self.trained.take().unwrap_or_else(|| Box::new(Flow::blind()));
            let auditor = Auditor { flow, window: Window::default(), began_ns: now_ns };
            let profile = std::mem::take(&mut self.profile);
            *self = Audit { auditor: Some(auditor), audits: self.audits, profile, ..Audit::default() };
        }
        let (mut it, mut changes) = (self.auditor.take()?, Changes::default());
        it.window.admit(round.finished, round.open, &mut changes);
        let horizon = Horizon { effort: EFFORT, ..round.horizon };
        it.flow.advance(&mut it.window, Round { changes: &changes, horizon, ..round });
        self.judge(&std::mem::take(&mut it.window.fragments));
        if self.is_overruled {
            return Some(it.flow);
        }
        let lasted_ns = now_ns - it.began_ns;
        let [doubt, contradicted] = [self.doubt, self.contradicted].map(|share| share.leaning_on(0.0, 1.0));
        let has_agreed = self.calls >= AGREED.0 && contradicted < AGREED.1 && doubt < DOUBT_MAX[0];
        let is_lost = self.calls >= AGREED.0 && doubt > 2.0 * HOPELESS.1;
        self.was_hopeless = is_lost || self.calls >= HOPELESS.0 && doubt > HOPELESS.1;
        let is_done =
            has_agreed || is_lost || lasted_ns >= AUDIT_NS.start && (self.calls >= AUDIT_CALLS || self.was_hopeless);
        if is_done || round.horizon.is_final || !(0..AUDIT_NS.end).contains(&lasted_ns) {
            let rest_ns = (REST_FACTOR * lasted_ns.clamp(AUDIT_NS.start, AUDIT_NS.end)) << self.audits;
            (self.rest_ns, self.audits) = (now_ns..now_ns + rest_ns, DOUBLINGS_MAX.min(self.audits + 1));
            it.flow.forget_spans();
            self.trained = (self.doubt.leaning_on(1.0, 1.0) < DOUBT_MAX[0]).then_some(it.flow);
        } else {
            self.auditor = Some(it);
        }
        None
    }

    /// From the output of an engine that did not read the rule.
    pub fn judge(&mut self, fragments: &[Fragment]) {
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

                self.note(call.confidence.get(), !own.contains(&named) && !follows_value);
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
