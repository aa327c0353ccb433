//! When a saturated process took up each input, if no probe says so. The crate's `backlog` finds that.

use reqpath_records::{Kind, SECOND_NS, Span, SpanId};
use rustc_hash::FxHashMap;

use super::graph::{NEVER_NS, Ticket};
use super::plans::{BACKGROUND, FIRST_CALL, START, Trigger};
use super::{Flow, Model, YOUNG_NODES};
use crate::backlog::{Backlog, Condition, Label, PlannedStep, Repertoire};
use crate::clock::Clock;
use crate::engine::{Engine, Round};
use crate::window::{Slot, Window, clamp_time};

/// A model that is younger when a queue is found has learned only from wrong times.
const FALSE_START_NS: i64 = SECOND_NS;

#[derive(Default)]
pub struct Queued {
    pub backlog: Backlog,
    pub clock: Clock,
    /// By the span of each input that has queued. The time is `NEVER_NS` while it waits.
    taken: FxHashMap<Slot, (SpanId, i64)>,
}

impl Queued {
    /// Returns whether it has found a queue that earlier rounds knew nothing of.
    fn follow(&mut self, window: &Window, round: Round, model: &mut Model, elapsed_ns: i64) -> bool {
        self.clock.observe(round.finished.iter().flat_map(|span| [span.start_ns, span.last_ns()]).map(clamp_time));
        let condition = Condition {
            horizon: round.horizon,
            elapsed_ns: elapsed_ns as f32,
            is_cut_short: false,
            was_exhausted: model.age_ns <= FALSE_START_NS / 2,
            is_clock_coarse: self.clock.is_coarse(),
        };
        let turnover = self.backlog.follow(window, round.changes, model, condition);
        self.taken.extend(turnover.joined.iter().map(|input| (input.message.slot, (input.span, NEVER_NS))));
        self.taken.extend(turnover.earlier.iter().flatten().map(|&(it, at_ns)| (it.message.slot, (it.span, at_ns))));
        for (input, at_ns) in turnover.taken {
            if let Some(taken) = self.taken.get_mut(&input.message.slot).filter(|it| **it == (input.span, NEVER_NS)) {
                taken.1 = at_ns;
            }
        }
        self.taken.retain(|&slot, &mut (id, at_ns)| {
            let span = window.span(slot);
            let has_responded = span.kind == Kind::Server && span.end_ns.is_some_and(|end_ns| end_ns <= at_ns);
            span.id == id && !has_responded && !(turnover.is_over && at_ns == NEVER_NS)
        });
        turnover.earlier.is_some()
    }

    /// For a request's arrival, or a call's reply.
    pub fn taken_ns(&self, ticket: Ticket) -> Option<i64> {
        self.taken.get(&ticket.slot).filter(|it| it.0 == ticket.id).map(|it| it.1)
    }
}

impl Flow {
    pub(super) fn follow_backlog(&mut self, window: &Window, round: Round, elapsed_ns: i64) {
        if self.intake.knows_reads {
            self.queued = Queued::default();
        } else if self.queued.follow(window, round, &mut self.model, elapsed_ns) {
            if self.model.age_ns < FALSE_START_NS {
                self.model = Model { classes: self.model.classes.names_only(), ..Model::default() };
            }
            self.redo_graph();
        }
    }

    pub(super) fn redo_graph(&mut self) {
        let queued = std::mem::take(&mut self.queued);
        self.forget_spans();
        self.queued = queued;
    }
}

impl Repertoire for Model {
    fn label(&mut self, span: &Span) -> Label {
        match span.kind {
            Kind::Client => Label::of_call(self.classes.class_of(span) - FIRST_CALL),
            Kind::Server => Label::of_request(self.classes.method_of(span)),
        }
    }

    fn steps(&self) -> Vec<PlannedStep> {
        let steps = || self.plans.steps().filter(|step| self.nodes >= YOUNG_NODES && step.0.method != BACKGROUND);
        let requests: f32 = steps().filter(|step| step.0.class == START).map(|step| step.3).sum();
        Vec::from_iter(steps().map(|(place, class, trigger, count, _)| {
            let [after, output] = [place.class, class].map(|class| match (FIRST_CALL..START).contains(&class) {
                true => Label::of_call(class - FIRST_CALL),
                false => Label::of_request(place.method),
            });
            PlannedStep { after, output, is_sibling: trigger == Trigger::Sent, per_request: count / requests.max(1.0) }
        }))
    }
}
