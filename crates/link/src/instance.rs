//! One process: its spans in custody, and the matcher that decides them.

use reqpath_records::{Instance, Kind, MILLISECOND_NS, SECOND_NS, Span};

use crate::belief::Belief;
use crate::greedy::Greedy;
use crate::model::Model;
use crate::orphans::Orphans;
use crate::report::describe_plans;
use crate::window::{Changes, Window};
use crate::{InstanceReport, Library, Matcher};

/// How long after a request's end its rivals get to show how they end.
const DECISION_DELAY_NS: i64 = 450 * MILLISECOND_NS;
/// A time this far past the watermark comes from a clock step, and is not waited for.
const FUTURE_NS: i64 = 2 * SECOND_NS;
/// Past this many spans in custody, all are decided at once. Only a stalled watermark gets here.
const HELD_SPANS_MAX: usize = 1 << 20;
/// The share of links that is promised to be right.
pub const ACCURACY_FLOOR: f32 = 0.9;
/// Down to this effort only the allowance shrinks, which saves the most time for each link lost.
const UNHURRIED_EFFORT_MIN: f32 = 0.6;

/// How far the input is known.
#[derive(Clone, Copy)]
pub struct Horizon {
    pub watermark_ns: i64,
    /// No more input is to be waited for.
    pub is_final: bool,
    /// The share of the usual work that the caller has time for.
    pub effort: f32,
}

impl Horizon {
    /// Whether to leave out the searches and sweeps that buy least, even where the allowance would cover them.
    pub fn is_hurried(self) -> bool {
        self.effort < UNHURRIED_EFFORT_MIN
    }

    /// Whether something that happened at this time must be decided now.
    pub fn is_due(self, time_ns: i64) -> bool {
        self.is_final || !(-FUTURE_NS..DECISION_DELAY_NS).contains(&(self.watermark_ns - time_ns))
    }
}

enum Engine {
    Belief(Box<Belief>),
    Greedy(Greedy),
}

pub struct InstanceLinker {
    pub instance: Instance,
    pub window: Window,
    engine: Engine,
    orphans: Orphans,
    concurrency: f32,
    overflowed: bool,
}

impl InstanceLinker {
    pub fn new(instance: Instance, matcher: Matcher, model: Model) -> Self {
        let engine = match matcher {
            Matcher::Belief => Engine::Belief(Box::new(Belief::with_model(model))),
            Matcher::Greedy => Engine::Greedy(Greedy::default()),
        };
        let (window, orphans) = Default::default();
        InstanceLinker { instance, window, engine, orphans, concurrency: 0.0, overflowed: false }
    }

    /// Takes the service's model if it is much better informed, and no span in custody depends on the present one.
    pub fn consult(&mut self, library: &Library) {
        if let Engine::Belief(belief) = &mut self.engine
            && self.window.len() == 0
            && let Some(model) = library.better_model(self.instance.service(), &belief.model)
        {
            **belief = Belief::with_model(model.clone());
        }
    }

    pub fn advance(&mut self, finished: &[&Span], open: &[&Span], mut horizon: Horizon) {
        let mut changes = Changes::default();
        self.window.admit(finished, open, &mut changes);
        let open_requests = open.iter().filter(|span| span.kind == Kind::Server).count();
        self.concurrency += 0.2 * (open_requests as f32 - self.concurrency);
        self.overflowed = self.window.len() > HELD_SPANS_MAX;
        horizon.is_final |= self.overflowed;
        match &mut self.engine {
            Engine::Belief(belief) => {
                let earlier_fragments = self.window.fragments.len();
                belief.advance(&mut self.window, &changes, horizon);
                belief.check_self(&self.window.fragments[earlier_fragments..], horizon);
                belief.relearn(finished, open, &self.window, horizon);
            }
            Engine::Greedy(greedy) => greedy.advance(&mut self.window, &changes, horizon),
        }
        let finished_requests = finished.iter().filter(|span| span.kind == Kind::Server).count();
        self.orphans.observe(&self.window.tally, finished_requests, open_requests);
        if horizon.is_final {
            self.window.clear();
            match &mut self.engine {
                Engine::Belief(belief) => **belief = Belief::with_model(std::mem::take(&mut belief.model)),
                Engine::Greedy(greedy) => *greedy = Greedy::default(),
            }
        }
    }

    /// Whether long rounds would cost it accuracy: in a haze, behind a queue, or below the floor.
    pub fn needs_short_rounds(&self) -> bool {
        let Engine::Belief(belief) = &self.engine else { return false };
        let is_in_doubt = self.window.tally.doubt().is_some_and(|doubt| doubt > 1.0 - ACCURACY_FLOOR);
        belief.is_hazy() || belief.is_queued() || is_in_doubt
    }

    pub fn model(&self) -> Option<&Model> {
        match &self.engine {
            Engine::Belief(belief) => Some(&belief.model),
            Engine::Greedy(_) => None,
        }
    }

    pub fn report(&self, with_plans: bool) -> InstanceReport {
        let tally = &self.window.tally;
        let expected_accuracy = match self.orphans.doubtful_linked_share() {
            Some(share) => Some(share * tally.confidence),
            None => (tally.linked_calls > 0).then_some(tally.confidence),
        };
        InstanceReport {
            instance: self.instance,
            expected_accuracy,
            below_floor: expected_accuracy.is_some_and(|accuracy| accuracy < ACCURACY_FLOOR),
            concurrency: self.concurrency,
            cut_short: self.overflowed || matches!(&self.engine, Engine::Belief(belief) if belief.is_cut_short()),
            linked_calls: tally.linked_calls,
            lone_calls: tally.lone_calls,
            plans: self.model().filter(|_| with_plans).map_or_else(Vec::new, describe_plans),
        }
    }
}
