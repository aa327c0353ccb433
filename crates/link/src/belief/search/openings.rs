//! The moments at which a request may send its next message, and how likely each message is.

use super::Search;
use crate::belief::board::NEVER_NS;
use crate::belief::cursor::{Cursor, Pending};
use crate::model::gaps::Gaps;
use crate::model::hints::Hints;
use crate::model::lag::Forecast;
use crate::model::plans::{Choice, Row, StateId, Step, Trigger};
use crate::model::trouble::Reaction;
use crate::model::{Class, Model};
use crate::window::Slot;

/// How many usual steps of one opening are looked for among all calls; the rest are looked for among the strays.
const LANES_MAX: usize = 12;
/// The share of a step's gaps taken to follow the process's lag, until it has evidence of its own.
const LAG_SHARE_PRIOR: f32 = 0.9;

pub(super) struct Opening<'a> {
    pub node: u32,
    pub cursor: &'a Cursor,
    pub trigger: Trigger,
    pub source: Slot,
    pub from_ns: i64,
    pub until_ns: i64,
    pub trouble: Option<(Pending, Reaction)>,
    /// The probability of getting past that trouble to the plan.
    pub factor: f32,
}

/// One kind of message that an opening may lead to.
#[derive(Clone, Copy)]
pub(super) struct Odds<'a> {
    pub probability: f32,
    /// The probability that the call ends after its request.
    pub outlives: f32,
    pub lag_share: f32,
    pub gaps: &'a Gaps,
    pub hints: Option<&'a Hints>,
    /// `None` for a novel step.
    pub next: Option<StateId>,
    pub is_aside: bool,
    pub is_unusual: bool,
    /// Its gap is the request's own, not a sign of a stall.
    pub is_slow: bool,
}

impl<'a> Odds<'a> {
    fn of_choice(choice: &Choice, rows: &'a [Row]) -> Self {
        let row = &rows[usize::from(choice.row)];
        Odds {
            probability: choice.weight,
            outlives: choice.outlives,
            lag_share: choice.lag_share,
            gaps: &row.gaps,
            hints: row.hints.as_deref().filter(|hints| hints.are_useful()),
            next: Some(choice.next),
            is_aside: choice.step.is_aside,
            is_unusual: choice.is_unusual(),
            is_slow: choice.is_slow,
        }
    }

    fn new(probability: f32, lag_share: f32, gaps: &'a Gaps, next: Option<StateId>) -> Self {
        Odds {
            probability,
            outlives: 0.01,
            lag_share,
            gaps,
            hints: None,
            next,
            is_aside: false,
            is_unusual: next.is_none(),
            is_slow: false,
        }
    }

    fn novel(novelty: f32, trigger: Trigger, model: &'a Model) -> Self {
        match trigger {
            Trigger::Join => Odds::new(0.6 * novelty, LAG_SHARE_PRIOR, &model.shapes.reaction, None),
            Trigger::Sibling => Odds::new(0.3 * novelty, 0.0, &model.shapes.sibling, None),
            Trigger::Return(_) => {
                Odds::new(knob!("RETP", 0.02) * novelty, LAG_SHARE_PRIOR, &model.shapes.reaction, None)
            }
        }
    }

    fn times(self, factor: f32) -> Self {
        Odds { probability: self.probability * factor, ..self }
    }
}

impl<'a> Search<'a> {
    pub(super) fn expand(&mut self, node: u32) {
        let cursor = &{ self.graph.nodes[node as usize].cursor };
        let opening = |trigger, source, from_ns, until_ns| Opening {
            node,
            cursor,
            trigger,
            source,
            from_ns,
            until_ns,
            trouble: None,
            factor: 1.0,
        };
        let join_ns = cursor.join_ns(self.board);
        let join = || opening(Trigger::Join, cursor.join, join_ns, NEVER_NS);
        self.board.work += 4;
        self.follow_plan(join());
        if cursor.is_at_start() {
            return;
        }
        self.follow_plan(opening(Trigger::Sibling, cursor.last, self.board[cursor.last].start_ns, join_ns));
        for &pending in cursor.pending() {
            let call = &self.board[pending.call];
            let (class, end_ns, failed) = (call.class, call.end_ns, call.failed);
            let returned = || opening(Trigger::Return(class), pending.call, end_ns, NEVER_NS);
            if pending.call != cursor.join {
                self.follow_plan(returned());
            }
            if failed {
                self.abort(Opening { trouble: Some((pending, Reaction::Abort)), ..returned() });
                self.abort(Opening { trouble: Some((pending, Reaction::AbortAfterJoin)), ..join() });
                self.retry(Opening { trouble: Some((pending, Reaction::Retry)), ..returned() });
            }
        }
    }

    fn follow_plan(&mut self, mut opening: Opening) {
        let (model, board, trigger) = (self.model, &*self.board, opening.trigger);
        let state = model.plans.state(opening.cursor.state);
        let rows = &model.plans.state(state.general).rows;
        let choices = || state.choices.iter().filter(|choice| choice.step.trigger == trigger);
        let seeks_novelty = self.breadth.strays_max > 0;
        if trigger != Trigger::Join && !seeks_novelty && choices().all(Choice::is_unusual) {
            return;
        }
        let has_failed =
            |pending: &&Pending| board[pending.call].failed && board[pending.call].end_ns <= opening.from_ns;
        if let Some(&failed) = opening.cursor.pending().iter().find(has_failed) {
            opening.factor = model.trouble(board[failed.call].class, failed.attempt).probability(Reaction::CarryOn);
            opening.trouble = Some((failed, Reaction::CarryOn));
        }
        let novel = Odds::novel(state.novel.max(self.breadth.novelty), trigger, model);
        if !self.is_closed {
            let awaited = choices().filter(|choice| !choice.step.is_aside).map(|choice| Odds::of_choice(choice, rows));
            self.keep_waiting(&opening, awaited.chain([novel]));
        }
        if opening.from_ns > self.end_ns {
            return;
        }
        let forecast = self.forecast(&opening);
        let odds_of = |class: Class, is_aside: bool, novel: Odds<'a>| {
            let choice = choices().find(|choice| choice.step == Step { trigger, class, is_aside });
            let odds = choice.map_or(novel, |choice| Odds::of_choice(choice, rows));
            Odds { probability: odds.probability.max(novel.probability), ..odds }
        };
        if self.is_closed && self.end_ns < opening.until_ns {
            let class = self.board[self.request].class;
            let share = if (trigger, class) == (Trigger::Join, Class::SUCCESS) { 0.5 } else { 0.05 };
            self.respond(&opening, &forecast, odds_of(class, false, novel.times(share)));
        }
        let mut scanned = [(Class::START, false, 0); LANES_MAX];
        let usual = choices().filter(|choice| !choice.step.class.is_response() && !choice.is_unusual());
        for (choice, scanned) in usual.zip(&mut scanned) {
            let Step { class, is_aside, .. } = choice.step;
            let odds = Odds::of_choice(choice, rows);
            *scanned = (class, is_aside, self.scan_lane(&opening, &forecast, class, &odds, choice.reach_ns));
        }
        if seeks_novelty {
            let affinity_weight = if self.breadth.novel_max > 0 { 0.3 } else { 0.0 };
            let aside = Odds { is_aside: true, outlives: 1.0, ..novel.times(knob!("ASIDE", 0.5)) };
            self.scan_unusual(&opening, &forecast, |class, is_aside, start_ns, share| {
                let was_scanned = scanned.iter().any(|lane| (lane.0, lane.1) == (class, is_aside) && start_ns < lane.2);
                let mut novel = if is_aside { aside } else { novel }.times(share.0);
                novel.probability = novel.probability.max(knob!("AFF", 1.0) * share.1 * affinity_weight);
                (!was_scanned).then(|| Odds { is_unusual: true, ..odds_of(class, is_aside, novel) })
            });
        }
    }

    fn abort(&mut self, opening: Opening) {
        let Some((failed, reaction)) = opening.trouble else { return };
        let probability = self.model.trouble(self.board[failed.call].class, failed.attempt).probability(reaction);
        let odds = Odds::new(probability, LAG_SHARE_PRIOR, &self.model.shapes.reaction, Some(opening.cursor.state));
        if !self.is_closed {
            self.keep_waiting(&opening, [odds]);
        } else if self.board[self.request].failed && opening.from_ns <= self.end_ns {
            let forecast = self.forecast(&opening);
            self.respond(&opening, &forecast, odds);
        }
    }

    fn retry(&mut self, opening: Opening) {
        let Some((failed, reaction)) = opening.trouble else { return };
        let class = self.board[failed.call].class;
        let trouble = self.model.trouble(class, failed.attempt);
        let mut odds = Odds::new(trouble.probability(reaction), 0.0, &trouble.backoff, Some(opening.cursor.state));
        odds.is_slow = true;
        odds.hints = Some(&trouble.hints).filter(|hints| hints.are_useful());
        if !self.is_closed {
            self.keep_waiting(&opening, [odds]);
        }
        let until_ns = self.scan_lane(&opening, &None, class, &odds, trouble.reach_ns);
        self.scan_unusual(&opening, &None, |stray, is_aside, start_ns, _| {
            (stray == class && !is_aside && start_ns >= until_ns).then_some(Odds { is_unusual: true, ..odds })
        });
    }

    /// An open request's path may end here, if its next message can still be to come.
    fn keep_waiting(&mut self, opening: &Opening, awaited: impl IntoIterator<Item = Odds<'a>>) {
        let waited_ns = self.end_ns.saturating_sub(opening.from_ns) as f32;
        let stop: f32 = awaited.into_iter().map(|odds| odds.probability * odds.gaps.survival(waited_ns)).sum();
        self.graph.add_stop(opening.node, opening.factor * stop);
    }

    fn forecast(&mut self, opening: &Opening) -> Option<Forecast<'a>> {
        let input = self.board[opening.source].input.filter(|_| opening.trigger.is_input())?;
        Some(self.model.lag.as_ref()?.forecast(self.board.inputs.around(input)?, &self.model.shapes.reaction))
    }
}
