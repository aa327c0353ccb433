//! Gives a process to the engine that links it best.
//!
//! While the leader is in doubt, the other engine runs beside it now and then, on a copy of its window. It takes the lead if
//! it is clearly surer of the calls on which the two differ. Only `flow` reads what probes observe, so such a process
//! is its alone, unless the `audit` finds the probes wrong. Shared values and hard bursts of requests too favour the flow,
//! so it gets a head `start` on such a process.

mod audit;
mod profile;
mod schedule;
mod score;
mod start;

use reqpath_records::{Kind, SECOND_NS};

use crate::engine::{Engine, Round};
use crate::flow::{self, Flow};
use crate::model::Model;
use crate::share::Share;
use crate::tiers::Tiers;
use crate::window::{Changes, Window};
use crate::{Matcher, PlanReport};
use audit::Audit;
use schedule::{CONTENT_MIN, Ending, Leader, Schedule};
use score::{CALLS_MIN, Score};
use start::{HOPELESS_MAX, Start};

/// If calls come more often and more are disputed, the search has probably learned a step that the flow lacks.
const QUIET_INTERVAL_NS: i64 = SECOND_NS / 64;
const DISPUTED_SHARE_MAX: f32 = 0.06;
/// A challenge lasts this long after the challenger was last ahead, and for this many calls.
const CHALLENGE_NS: i64 = 4 * SECOND_NS;
const CHALLENGE_CALLS: u64 = 800;
/// The search takes longer to find a timer, a queue or a changed plan.
const SEARCH_CHALLENGE_NS: i64 = 15 * SECOND_NS;
const CHALLENGE_NS_MAX: i64 = 120 * SECOND_NS;
/// The lead changes by this share of the calls, beyond so many standard deviations.
const MARGIN: f32 = 0.002;
/// The flow needs more against the cheap matcher. It costs five times as much, and is bolder on the same links.
const FLOW_MARGIN: f32 = 0.015;
const DEVIATIONS: f32 = 2.0;
/// The search is not asked while this share of the recent calls have an observed parent.
const OBSERVED_SHARE_MIN: f32 = 0.1;
const OBSERVED_MEMORY_CALLS: f32 = 50.0;
/// By how much a challenger may expect less than the leader does.
const SHORTFALL_MAX: f32 = 0.12;
/// A search in doubt may still be learning a pattern that the flow lacks. So its doubt counts in its favour, up to this.
const HANDICAP_MAX: f32 = 0.12;
/// A flow that expects less of requests that share packets has to win like any other.
const PIPELINING_ACCURACY_MIN: f32 = 0.85;

fn pipelines_well(flow: &Flow) -> bool {
    flow.is_pipelining() && flow.expected_accuracy() >= PIPELINING_ACCURACY_MIN
}

struct Challenge {
    began_ns: i64,
    /// When the challenger was last ahead.
    ahead_ns: i64,
    score: Score,
    /// The challenger's own, from its first round on.
    window: Option<Window>,
}

pub struct Contest {
    pub search: Tiers,
    flow: Option<Box<Flow>>,
    flow_leads: bool,
    challenge: Option<Challenge>,
    /// There is no contest, since one engine was asked for.
    is_fixed: bool,
    schedule: Schedule,
    /// Of the recent calls: those whose parent was observed.
    observed: Share,
    audit: Audit,
    start: Start,
    has_flow_led: bool,
}

impl Contest {
    pub fn new(matcher: Matcher, model: Model) -> Self {
        Contest {
            search: Tiers::new(model),
            flow: None,
            flow_leads: matcher == Matcher::Flow,
            challenge: None,
            is_fixed: matcher != Matcher::default(),
            schedule: Schedule::default(),
            observed: Share::default(),
            audit: Audit::default(),
            start: Start::default(),
            has_flow_led: false,
        }
    }

    /// The flow's model, if that leads.
    pub fn flow_to_save(&self) -> Option<&flow::Model> {
        self.flow.as_ref().filter(|_| self.flow_leads)?.model_worth_saving()
    }

    /// Gives the lead to the flow that had it on an earlier owner.
    pub fn resume_flow(&mut self, model: flow::Model) {
        if self.flow_leads || !self.is_fixed {
            (self.flow, self.flow_leads) = (Some(Box::new(Flow::with_model(model))), true);
        }
    }

    pub fn leading_search(&self) -> Option<&Tiers> {
        (!self.flow_leads).then_some(&self.search)
    }

    /// Whether the flow leads, and has observed parents or shared values.
    pub fn goes_by_evidence(&self) -> bool {
        self.flow_leads && (self.start.has_evidence() || self.observed.leaning_on(0.0, 1.0) > OBSERVED_SHARE_MIN)
    }

    pub fn challengers_window(&self) -> Option<&Window> {
        self.challenge.as_ref()?.window.as_ref()
    }

    fn leader(&self) -> &dyn Engine {
        match &self.flow {
            Some(flow) if self.flow_leads => &**flow,
            _ => &self.search,
        }
    }

    fn engine(&mut self, is_flow: bool) -> &mut dyn Engine {
        let new = || Box::new(if self.audit.is_overruled() { Flow::blind() } else { Flow::default() });
        if is_flow { &mut **self.flow.get_or_insert_with(new) } else { &mut self.search }
    }

    fn is_challenge_due(&mut self, window: &Window, round: Round) -> bool {
        let is_lost = self.flow_leads && self.flow.as_ref().is_some_and(|flow| flow.is_lost_in_runs());
        let leader = Leader {
            is_lost,
            accuracy: self.expected_accuracy(),
            calls: window.tally.linked_calls + window.tally.lone_calls,
            is_searching: !self.flow_leads && !self.search.is_routine(),
            is_routine: !self.flow_leads && self.search.is_routine(),
            has_full_pool: !self.flow_leads && self.search.belief.has_full_pool(),
            has_hard_bursts: self.start.has_hard_bursts,
            has_evidence: self.flow_leads && self.start.has_evidence(),
        };
        self.schedule.is_due(leader, round) && !self.is_fixed && (is_lost || !self.needs_flow())
    }

    fn needs_flow(&self) -> bool {
        self.flow.as_ref().is_some_and(|flow| flow.has_queue() || pipelines_well(flow))
    }

    /// Runs both engines. If the lead changes, the old leader's round is taken back. Returns the challenge if it goes on.
    fn compete(&mut self, mut it: Challenge, window: &mut Window, round: Round) -> Option<Challenge> {
        let (before, flow_led, now_ns) = (window.clone(), self.flow_leads, round.horizon.watermark_ns);
        let mut changes = Changes::default();
        it.window.iter_mut().for_each(|copy| copy.admit(round.finished, round.open, &mut changes));
        let copy = it.window.get_or_insert_with(|| window.clone());
        copy.keep_output_for(window);
        let earlier_fragments = copy.fragments.len();
        self.engine(!flow_led).advance(copy, Round { changes: &changes, ..round });
        self.engine(flow_led).advance(window, round);
        // Among hard bursts the search rates the same links higher than the flow does.
        let handicap = HANDICAP_MAX.min(1.0 - self.search.expected_accuracy());
        let is_hopeless = self.start.has_hard_bursts && self.search.expected_accuracy() < HOPELESS_MAX;
        it.score.handicap = if is_hopeless { -HANDICAP_MAX } else { handicap };
        it.score.fade();
        it.score.note(&copy.fragments[earlier_fragments..], !flow_led);
        it.score.note(&window.fragments[before.fragments.len()..], flow_led);
        let leads_cheaply = !flow_led && self.search.is_routine();
        let margin = if leads_cheaply { FLOW_MARGIN } else { MARGIN };
        let lead = if flow_led { -it.score.lead } else { it.score.lead } - margin * it.score.calls;
        let is_ahead = lead > if flow_led { 0.0 } else { DEVIATIONS } * it.score.squares.sqrt();
        // Behind a full pool the search stays sure after its count has slipped. The flow checks its own against the responses.
        // Nor can the search learn a call that lies in a buffer until the turn ends.
        let flow_wins = self.flow.as_ref().is_some_and(|flow| flow.has_proven_queue() || pipelines_well(flow));
        // The search adopts or loses the calls within waits, and a score would take minutes to show that.
        // The cheap matcher is not given a process whose calls are being lost.
        let knower = self.flow.as_ref().filter(|flow| flow.knows_waits(flow_led) && !leads_cheaply);
        let is_quiet = it.score.compared as i64 * QUIET_INTERVAL_NS <= now_ns - it.began_ns;
        // A search that is sure of the calls that the flow leaves alone has found their step, however quiet the process.
        let is_outdone = it.score.lead < -SHORTFALL_MAX * it.score.calls;
        let is_safe = is_quiet && !is_outdone || it.score.disputed.leaning_on(0.0, 1.0) < DISPUTED_SHARE_MAX;
        let knows_waits = knower.is_some();
        let suits_flow =
            is_safe && knower.is_some_and(|it| !it.is_young() && (flow_led || is_quiet || it.has_shown_waits()));
        let has_won = if suits_flow { !flow_led } else { is_ahead && it.score.compared >= CALLS_MIN };
        let has_won = has_won && self.is_challenger_fit();
        if flow_wins && !flow_led || !flow_wins && has_won {
            std::mem::swap(window, copy);
            window.succeed(before);
            self.flow_leads = !flow_led;
        }
        if lead > 0.0 {
            it.ahead_ns = now_ns;
        }
        // A flow that has begun with a wrong plan keeps it, and a new one may do better.
        let is_far_behind = !flow_led && lead < -SHORTFALL_MAX * it.score.calls;
        let patience_ns = if self.flow_leads { SEARCH_CHALLENGE_NS } else { CHALLENGE_NS };
        let has_had_its_time =
            (is_far_behind || now_ns >= it.ahead_ns + patience_ns) && it.score.compared >= CHALLENGE_CALLS;
        let is_needless =
            !self.flow_leads && lead < 0.0 && it.score.compared >= CALLS_MIN && self.expected_accuracy() > CONTENT_MIN;
        let is_overdue = !(0..CHALLENGE_NS_MAX).contains(&(now_ns - it.began_ns));
        if !(flow_wins || has_had_its_time || is_needless && !knows_waits || is_overdue) {
            return Some(it);
        }
        let ending = match (is_far_behind, is_needless) {
            (_, true) => Ending::Needless,
            (true, false) => Ending::FarBehind,
            (false, false) => Ending::Decided,
        };
        let lasted_ns = (now_ns - it.began_ns).clamp(0, CHALLENGE_NS_MAX);
        self.schedule.end(ending, lasted_ns, round);
        self.dismiss_challenger();
        None
    }

    /// One that adopts background work can be ahead and still be worse.
    fn is_challenger_fit(&mut self) -> bool {
        let [leader, challenger] =
            [self.flow_leads, !self.flow_leads].map(|is_flow| self.engine(is_flow).expected_accuracy());
        challenger > leader - SHORTFALL_MAX
    }

    fn dismiss_challenger(&mut self) {
        self.challenge = None;
        match self.flow_leads {
            true => self.search.forget_spans(),
            // It learns in seconds, and may have lost by a wrong plan.
            false => self.flow = None,
        }
    }

    /// Whether the process has observed parents that are believed.
    fn is_observed(&mut self, round: Round) -> bool {
        self.observed.fade_down_to(0.0, OBSERVED_MEMORY_CALLS);
        for span in round.finished {
            self.observed.add((span.kind == Kind::Client).into(), span.facts.observed.is_some().into());
        }
        !self.is_fixed && !self.audit.is_overruled() && self.observed.leaning_on(0.0, 1.0) > OBSERVED_SHARE_MIN
    }

    fn give_to_flow(&mut self, window: &mut Window) {
        if !std::mem::replace(&mut self.flow_leads, true) {
            self.engine(true).forget_spans();
            window.change_hands();
            self.dismiss_challenger();
        } else if self.challenge.is_some() {
            self.dismiss_challenger();
        }
    }

    fn follow_probes(&mut self, window: &mut Window, round: Round) {
        self.give_to_flow(window);
        self.flow.take_if(|flow| flow.is_blind());
        let flow = self.flow.get_or_insert_default();
        if let Some(auditor) = self.audit.advance(round, flow.needs_audit()) {
            *flow = auditor;
            flow.forget_spans();
        }
        let earlier_fragments = window.fragments.len();
        flow.advance(window, round);
        self.audit.watch(&window.fragments[earlier_fragments..]);
    }
}

impl Engine for Contest {
    fn advance(&mut self, window: &mut Window, round: Round) {
        self.has_flow_led |= self.flow_leads;
        if self.is_observed(round) {
            return self.follow_probes(window, round);
        }
        let (began_ns, earlier_fragments) = (round.horizon.watermark_ns, window.fragments.len());
        let first_leader = (!self.is_fixed && !self.has_flow_led).then_some(&self.search);
        if self.start.suits_flow(round, first_leader, window.tally.linked_calls) {
            self.give_to_flow(window);
            self.schedule.give_head_start(began_ns);
        }
        let new = || Challenge { began_ns, ahead_ns: began_ns, score: Score::default(), window: None };
        match self.challenge.take().or_else(|| self.is_challenge_due(window, round).then(new)) {
            Some(challenge) => self.challenge = self.compete(challenge, window, round),
            None => self.engine(self.flow_leads).advance(window, round),
        }
        if self.audit.is_overruled() {
            self.audit.judge(&window.fragments[earlier_fragments..]);
        }
    }

    fn forget_spans(&mut self) {
        self.engine(self.flow_leads).forget_spans();
        self.dismiss_challenger();
    }

    fn expected_accuracy(&self) -> f32 {
        self.leader().expected_accuracy()
    }

    fn describe_plans(&self) -> Vec<PlanReport> {
        self.leader().describe_plans()
    }
}
