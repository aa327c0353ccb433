//! Gives a process to the flow, unless that is in doubt and the search does better.
//!
//! The engine that does not lead runs beside the other now and then, on a copy of its window. The search leads while it is
//! clearly surer of the calls on which the two differ. Only the flow reads what probes observe, so such a process is its
//! alone, unless the `audit` finds the probes wrong. A flow that is lost, and that the search does not relieve, faces a new one in a `trial`.

mod audit;
mod challenge;
mod score;
mod trial;

use reqpath_records::{Kind, Name};

use crate::engine::{Engine, Round};
use crate::flow::Flow;
use crate::learned::{Experience, Learned};
use crate::search::Search;
use crate::share::Share;
use crate::window::Window;
use crate::{Matcher, PlanReport};
use audit::Audit;
use challenge::{Budget, Challenge};
use trial::Trials;

/// A process is cold until it has served this many.
const COLD_REQUESTS_MAX: f32 = 1000.0;
/// The search is not asked while this share of the recent calls have an observed parent.
const OBSERVED_SHARE_MIN: f32 = 0.1;
const OBSERVED_MEMORY_CALLS: f32 = 50.0;

pub struct Contest {
    flow: Box<Flow>,
    /// From its first challenge on. It keeps its model between them, since it is slow to learn.
    search: Option<Box<Search>>,
    flow_leads: bool,
    challenge: Option<Challenge>,
    /// There is no contest, since one engine was asked for.
    is_fixed: bool,
    budget: Budget,
    /// Of the recent calls: those whose parent was observed.
    observed: Share,
    audit: Audit,
    trials: Trials,
}

impl Contest {
    pub fn new(matcher: Matcher, model: Option<Learned>) -> Self {
        let mut contest = Contest {
            flow: Box::default(),
            search: (matcher == Matcher::Search).then(Box::default),
            flow_leads: matcher != Matcher::Search,
            challenge: None,
            is_fixed: matcher != Matcher::default(),
            budget: Budget::default(),
            observed: Share::default(),
            audit: Audit::default(),
            trials: Trials::default(),
        };
        model.into_iter().for_each(|model| contest.adopt(model));
        contest
    }

    /// Call it only while no span is in custody.
    pub fn adopt(&mut self, model: Learned) {
        if !self.is_fixed {
            self.flow_leads = matches!(model, Learned::Flow(_));
        }
        match model {
            Learned::Flow(saved) => *self.flow = Flow::restore(&saved).blind_if(self.audit.is_overruled()),
            Learned::Search(model) => self.search = Some(Box::new(Search::new(*model))),
        }
        self.dismiss_challenger();
    }

    pub fn learned(&self) -> Learned {
        match self.leading_model() {
            Some(model) => Learned::Search(Box::new(model.clone())),
            None => Learned::Flow(Box::new(self.flow.save())),
        }
    }

    pub fn experience(&self) -> Experience {
        match self.leading_model() {
            Some(model) => Experience { revisions: model.revisions, requests: model.evidence.seen },
            None => Experience { revisions: self.trials.successes, requests: self.flow.requests() as f32 },
        }
    }

    pub fn requests_by_method(&self) -> Vec<(Name, f32)> {
        match self.leading_model() {
            Some(model) => model.methods.entries.iter().map(|(name, evidence)| (*name, evidence.seen)).collect(),
            None => self.flow.requests_by_method().map(|(name, requests)| (name, requests as f32)).collect(),
        }
    }

    pub fn is_cold(&self) -> bool {
        self.experience().requests < COLD_REQUESTS_MAX
    }

    /// How long the process may take to react to a reply.
    pub fn long_gap_ns(&self) -> i64 {
        match self.leading_model() {
            Some(model) => model.shapes.reaction.quantile_ns(0.99) as i64,
            None => self.flow.long_gap_ns(),
        }
    }

    pub fn leading_search(&self) -> Option<&Search> {
        self.search.as_deref().filter(|_| !self.flow_leads)
    }

    fn leading_model(&self) -> Option<&crate::model::Model> {
        Some(&self.leading_search()?.belief.model)
    }

    pub fn is_searching(&self) -> bool {
        !self.flow_leads || self.challenge.is_some()
    }

    pub fn restart_search(&mut self) {
        self.search.iter_mut().for_each(|search| search.start_again());
    }

    fn leader(&self) -> &dyn Engine {
        if let Some(search) = self.leading_search() { search } else { &*self.flow }
    }

    fn engine(&mut self, is_flow: bool) -> &mut dyn Engine {
        if is_flow { &mut *self.flow } else { &mut **self.search.get_or_insert_default() }
    }

    fn dismiss_challenger(&mut self) {
        self.challenge = None;
        match self.flow_leads {
            true => self.search.iter_mut().for_each(|search| search.forget_spans()),
            // It learns in seconds, and may have lost by a wrong plan.
            false => *self.flow = Flow::default().blind_if(self.audit.is_overruled()),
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

    fn follow_probes(&mut self, window: &mut Window, round: Round) {
        if !std::mem::replace(&mut self.flow_leads, true) {
            self.engine(true).forget_spans();
            window.change_hands();
            self.dismiss_challenger();
        } else if self.challenge.is_some() {
            self.dismiss_challenger();
        }
        let flow = &mut self.flow;
        if flow.is_blind() {
            **flow = Flow::default();
        }
        if let Some(auditor) = self.audit.advance(round, flow.needs_audit() && !round.horizon.is_hurried()) {
            *flow = auditor;
            flow.forget_spans();
        }
        flow.advance(window, round);
    }
}

impl Engine for Contest {
    fn advance(&mut self, window: &mut Window, round: Round) {
        if self.is_observed(round) {
            self.trials.stop();
            return self.follow_probes(window, round);
        }
        let earlier_fragments = window.fragments.len();
        if self.challenge.is_none() && !self.is_fixed && self.is_challenge_due(window, round) {
            self.challenge = Some(Challenge::new(round));
        }
        if !self.flow_leads {
            self.trials.stop();
        } else if let Some(flow) = self.trials.advance(&self.flow, round) {
            self.flow = flow;
            self.dismiss_challenger();
        }
        if let Some(challenge) = self.challenge.take() {
            self.challenge = self.compete(challenge, window, round);
        } else {
            self.engine(self.flow_leads).advance(window, round);
            if self.flow_leads && !self.is_fixed {
                self.challenge = self.meet_slowdown(window, round);
            }
        }
        if self.audit.is_overruled() {
            let trusts = self.leader().trusts().to_vec();
            self.audit.judge(&window.fragments[earlier_fragments..], &trusts);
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
