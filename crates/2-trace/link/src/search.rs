//! `belief` as an engine.

use reqpath_records::SpanId;

use crate::PlanReport;
use crate::belief::Belief;
use crate::engine::{Engine, Round};
use crate::model::Model;
use crate::report::describe_plans;
use crate::window::{Changes, Window};

#[derive(Default)]
pub struct Search {
    pub belief: Belief,
    knows_spans: bool,
}

impl Search {
    pub fn new(model: Model) -> Self {
        Search { belief: Belief::with_model(model), knows_spans: false }
    }

    /// After a false start.
    pub fn start_again(&mut self) {
        *self = Search { belief: self.belief.successor(), knows_spans: false };
    }
}

impl Engine for Search {
    fn advance(&mut self, window: &mut Window, Round { finished, open, changes, horizon, holders }: Round) {
        let is_new = !std::mem::replace(&mut self.knows_spans, true) && window.len() > changes.admitted.len();
        if is_new {
            window.reopen_links();
        }
        let all = is_new.then(|| Changes { admitted: window.undecided().collect(), closed: Vec::new() });
        let earlier_fragments = window.fragments.len();
        self.belief.rater.trusts.clear();
        self.belief.hear(holders);
        self.belief.advance(window, all.as_ref().unwrap_or(changes), horizon);
        self.belief.check_self(&window.fragments[earlier_fragments..], window.tally.doubt(), horizon);
        self.belief.relearn(finished, open, window, horizon);
    }

    fn forget_spans(&mut self) {
        self.knows_spans = false;
        self.belief.forget_spans();
    }

    fn expected_accuracy(&self) -> f32 {
        self.belief.expected_accuracy()
    }

    fn trusts(&self) -> &[(SpanId, f32)] {
        &self.belief.rater.trusts
    }

    fn describe_plans(&self) -> Vec<PlanReport> {
        describe_plans(&self.belief.model)
    }
}
