//! Gives a process to the cheapest matcher that links it as well as the full one.
//!
//! The full matcher (`belief`) learns a process. Once that has settled, the cheap one (`routine`) runs beside
//! it, and takes over if it proves as good. It hands back when its audit fails, with every span that it has not decided.

use reqpath_records::{Kind, SECOND_NS, Span};

use crate::PlanReport;
use crate::belief::Belief;
use crate::engine::{Engine, Round};
use crate::horizon::Horizon;
use crate::model::Model;
use crate::report::describe_plans;
use crate::routine::{Lapse, Routine, Verdict};
use crate::window::{Changes, Tally, Window};

/// The full matcher has a process for this long before a proof. Each failure doubles that, a few times.
const REST_NS: i64 = SECOND_NS / 2;
const DOUBLINGS_MAX: u32 = 6;
const HURRIED_DOUBLINGS_MAX: u32 = 3;
/// A proof costs half as much as the full matcher. So one that comes to nothing is not tried again for this many times its
/// length, unless the host is short of time and its terms are easier.
const VAIN_REST_FACTOR: i64 = 8;
/// A routine that lasts this long makes up for one failure.
const FORGIVEN_NS: i64 = 10 * SECOND_NS;
/// Calls with no parent may be steps that are yet to be learned. With more than this share, or a class of
/// calls that is too rare to judge, that is given this long.
const LONE_SHARE_MAX: f32 = 0.025;
const LEARNING_NS: i64 = 12 * SECOND_NS;
/// A proof that was lenient, since the host was short of time, ends when it has had time to spare for this long.
const UNHURRIED_NS: i64 = 60 * SECOND_NS;
/// The cheap matcher reads no shared values, so it leaves a process in which this share of a round's calls have one.
const SHARING_MAX: f32 = 0.1;
/// No proof begins for this long after such a round, since the next would break it off.
const SHARED_NS: i64 = 5 * SECOND_NS;

enum Tier {
    Full,
    Proving(Box<Routine>),
    Routine(Box<Routine>),
}

pub struct Tiers {
    pub belief: Belief,
    tier: Tier,
    knows_spans: bool,
    /// When the tier last changed.
    since_ns: Option<i64>,
    failures: u32,
    /// How long the last proof ran, if it came to nothing.
    vain_ns: i64,
    /// When its calls last shared values.
    shared_ns: Option<i64>,
    /// How long the full matcher has had the process in all, and its last watermark.
    searched_ns: i64,
    watermark_ns: i64,
    /// If the routine was proven in a hurry: when its host was last in one.
    hurried_ns: Option<i64>,
}

/// Judges by the latest few.
fn shares_values(spans: &[&Span]) -> bool {
    let calls = spans.iter().rev().take(64).filter(|span| span.kind == Kind::Client);
    calls.clone().filter(|call| call.shares.is_some()).count() as f32 > SHARING_MAX * calls.count() as f32 + 1.0
}

impl Tiers {
    /// A model that was proven elsewhere, or before a move, starts as a routine.
    pub fn new(model: Model) -> Self {
        let tier = if model.is_routine && model.is_plain() { Tier::Routine(Box::default()) } else { Tier::Full };
        Tiers {
            belief: Belief::with_model(model),
            tier,
            knows_spans: false,
            since_ns: None,
            failures: 0,
            vain_ns: 0,
            shared_ns: None,
            searched_ns: 0,
            watermark_ns: 0,
            hurried_ns: None,
        }
    }

    pub fn is_routine(&self) -> bool {
        matches!(self.tier, Tier::Routine(_))
    }

    /// After a false start of the full matcher.
    pub fn start_again(&mut self) {
        *self = Tiers { belief: self.belief.successor(), ..Tiers::new(Model::default()) };
    }
}

impl Engine for Tiers {
    fn expected_accuracy(&self) -> f32 {
        if let Tier::Routine(routine) = &self.tier {
            routine.expected_accuracy()
        } else {
            self.belief.expected_accuracy()
        }
    }

    fn describe_plans(&self) -> Vec<PlanReport> {
        describe_plans(&self.belief.model)
    }

    fn forget_spans(&mut self) {
        self.knows_spans = false;
        self.belief.forget_spans();
        self.tier = match std::mem::replace(&mut self.tier, Tier::Full) {
            Tier::Routine(routine) => Tier::Routine(Box::new(routine.emptied())),
            _ => Tier::Full,
        };
    }

    fn advance(&mut self, window: &mut Window, Round { finished, open, changes, horizon, holders, workers }: Round) {
        self.belief.hear(holders);
        self.belief.hear_of_turns(workers, window, changes);
        let is_new = !std::mem::replace(&mut self.knows_spans, true) && window.len() > changes.admitted.len();
        let all = is_new.then(|| Changes { admitted: window.undecided().collect(), closed: Vec::new() });
        self.run(window, all.as_ref().unwrap_or(changes), [finished, open], horizon);
    }
}

impl Tiers {
    /// `spans` are the round's finished ones, and its open ones.
    fn run(&mut self, window: &mut Window, changes: &Changes, spans: [&[&Span]; 2], horizon: Horizon) {
        let now_ns = horizon.watermark_ns;
        let is_new = matches!(&self.tier, Tier::Proving(routine) | Tier::Routine(routine) if routine.is_new());
        let all = is_new.then(|| Changes { admitted: window.undecided().collect(), closed: Vec::new() });
        let (unseen, model) = (all.as_ref().unwrap_or(changes), &mut self.belief.model);
        self.hurried_ns = self.hurried_ns.map(|then_ns| if horizon.is_hurried() { now_ns } else { then_ns });
        let outcome = match &mut self.tier {
            Tier::Full => Ok(()),
            _ if shares_values(spans[0]) => Err(Lapse::Evidence),
            _ if self.hurried_ns.is_some_and(|then_ns| now_ns - then_ns > UNHURRIED_NS) => Err(Lapse::Leisure),
            Tier::Proving(routine) => routine.infer(window, unseen, model, horizon),
            Tier::Routine(routine) => routine.advance(window, unseen, model, horizon),
        };
        if let (Err(lapse), Some(span)) = (outcome, spans[0].first()) {
            tracing::debug!(instance = %span.instance.name(), ?lapse, "a process is left to the full matcher");
        }
        match (outcome, self.is_routine()) {
            (Ok(()), true) => {}
            (Ok(()), false) => self.search(window, changes, spans, horizon),
            (Err(_), false) => {
                self.fail(now_ns);
                self.search(window, changes, spans, horizon);
            }
            (Err(_), true) => {
                self.failures = self.failures.saturating_sub((self.age_ns(now_ns) / FORGIVEN_NS) as u32);
                self.fail(now_ns);
                let all = Changes { admitted: window.undecided().collect(), closed: Vec::new() };
                self.search(window, &all, spans, horizon);
            }
        }
    }

    /// A round of the full matcher.
    fn search(&mut self, window: &mut Window, changes: &Changes, spans: [&[&Span]; 2], horizon: Horizon) {
        let (earlier_fragments, now_ns) = (window.fragments.len(), horizon.watermark_ns);
        self.belief.advance(window, changes, horizon);
        self.belief.relearn(spans[0], spans[1], window, horizon);
        let Tally { linked_calls, lone_calls, .. } = window.tally;
        self.searched_ns +=
            now_ns.saturating_sub(std::mem::replace(&mut self.watermark_ns, now_ns)).clamp(0, SECOND_NS);
        let has_unknowns = lone_calls as f32 >= LONE_SHARE_MAX * linked_calls as f32
            || self.belief.model.callees.entries.iter().any(|(_, callee)| callee.is_unproven());
        let has_learned = horizon.is_hurried() || self.searched_ns > LEARNING_NS || !has_unknowns;
        let rest_ns = match horizon.is_hurried() {
            true => REST_NS << self.failures.min(HURRIED_DOUBLINGS_MAX),
            false => (REST_NS << self.failures.min(DOUBLINGS_MAX)).max(VAIN_REST_FACTOR * self.vain_ns),
        };
        let is_due = self.age_ns(now_ns) >= rest_ns || !matches!(self.tier, Tier::Full);
        self.shared_ns = if shares_values(spans[0]) { Some(now_ns) } else { self.shared_ns };
        let has_values = self.shared_ns.is_some_and(|then_ns| (0..SHARED_NS).contains(&(now_ns - then_ns)));
        let is_plain = false && is_due && has_learned && !has_values && self.belief.is_plain(window, horizon.is_hurried());
        match &mut self.tier {
            Tier::Proving(_) if !is_plain => self.enter(Tier::Full, now_ns),
            Tier::Proving(routine) => {
                match routine.compare(window, &window.fragments[earlier_fragments..], &self.belief.model, horizon) {
                    Verdict::Pending => {}
                    Verdict::Failed => self.fail(now_ns),
                    Verdict::Proven => {
                        let routine = std::mem::take(routine);
                        self.belief.rest();
                        window.forget_decided();
                        self.enter(Tier::Routine(routine), now_ns);
                        self.hurried_ns = horizon.is_hurried().then_some(now_ns);
                    }
                }
            }
            _ if is_plain => self.enter(Tier::Proving(Box::default()), now_ns),
            _ => {}
        }
    }

    fn age_ns(&mut self, now_ns: i64) -> i64 {
        let since_ns = self.since_ns.get_or_insert(now_ns);
        *since_ns = now_ns.min(*since_ns);
        now_ns - *since_ns
    }

    fn fail(&mut self, now_ns: i64) {
        self.failures += 1;
        self.enter(Tier::Full, now_ns);
    }

    fn enter(&mut self, tier: Tier, now_ns: i64) {
        let is_vain = matches!((&self.tier, &tier), (Tier::Proving(_), Tier::Full));
        self.vain_ns = if is_vain { self.age_ns(now_ns).min(LEARNING_NS) } else { 0 };
        (self.tier, self.since_ns, self.hurried_ns) = (tier, Some(now_ns), None);
        self.belief.model.is_routine = self.is_routine();
    }
}
