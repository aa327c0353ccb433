//! How likely each kind of next message is, whether learned or never seen.

use crate::model::gaps::Gaps;
use crate::model::hints::Hints;
use crate::model::plans::{StateId, Step, Trigger};
use crate::model::spells::Pace;
use crate::model::state::{Choice, LAG_SHARE_PRIOR, Row, State};
use crate::model::{Class, Model};

/// One kind of message that an opening may lead to.
#[derive(Clone, Copy)]
pub(super) struct Odds<'a> {
    pub probability: f32,
    /// The probability that the call ends after its request.
    pub outlives: f32,
    pub lag_share: f32,
    pub gaps: &'a Gaps,
    /// Set if its gaps are those of its time.
    pub pace: Option<&'a Pace>,
    pub hints: Option<&'a Hints>,
    /// `None` for a novel step.
    pub next: Option<StateId>,
    pub is_aside: bool,
    pub is_unusual: bool,
    /// Its gap is the request's own, not a sign of a stall.
    pub is_slow: bool,
    /// Earlier calls are not tried.
    pub gap_min_ns: i64,
}

impl<'a> Odds<'a> {
    pub fn new(probability: f32, lag_share: f32, gaps: &'a Gaps, next: Option<StateId>) -> Self {
        Odds {
            probability,
            outlives: 0.01,
            lag_share,
            gaps,
            pace: None,
            hints: None,
            next,
            is_aside: false,
            is_unusual: next.is_none(),
            is_slow: false,
            gap_min_ns: 0,
        }
    }

    pub fn novel(novelty: f32, trigger: Trigger, model: &'a Model) -> Self {
        match trigger {
            Trigger::Join => Odds::new(0.6 * novelty, LAG_SHARE_PRIOR, &model.shapes.reaction, None),
            Trigger::Sibling => Odds::new(0.3 * novelty, 0.0, &model.shapes.sibling, None),
            Trigger::Return(_) => Odds::new(0.02 * novelty, LAG_SHARE_PRIOR, &model.shapes.reaction, None),
        }
    }

    /// A prompt step takes the gaps of its time, where those are known. A hint that is only a tendency belongs to
    /// the speed at which it was learned, and doubtful paths would go on confirming it.
    #[inline]
    pub fn at(self, pace: Option<&'a Pace>) -> Self {
        match pace {
            Some(pace) if !self.is_slow => {
                Odds { gaps: &pace.gaps, pace: Some(pace), hints: self.hints.filter(|hints| hints.is_exact), ..self }
            }
            _ => self,
        }
    }

    pub fn times(self, factor: f32) -> Self {
        Odds { probability: self.probability * factor, ..self }
    }
}

/// The learned steps of one state that one trigger sets off.
pub(super) struct Menu<'a> {
    pub state: &'a State,
    pub rows: &'a [Row],
    pub trigger: Trigger,
    pub pace: Option<&'a Pace>,
}

impl<'a> Menu<'a> {
    pub fn usual(&self) -> impl Iterator<Item = &'a Choice> {
        let usual = self.state.choices.iter().take_while(|choice| !choice.is_unusual());
        usual.filter(|choice| choice.step.trigger == self.trigger)
    }

    #[inline(always)]
    pub fn odds(&self, choice: &Choice) -> Odds<'a> {
        let row = &self.rows[usize::from(choice.row)];
        Odds {
            probability: choice.weight,
            outlives: choice.outlives,
            lag_share: choice.lag_share,
            gaps: &row.gaps,
            pace: None,
            hints: row.hints.as_deref().filter(|hints| hints.are_useful()),
            next: Some(choice.next),
            is_aside: choice.step.is_aside,
            is_unusual: choice.is_unusual(),
            is_slow: choice.is_slow,
            gap_min_ns: 0,
        }
        // The whole duration of a request that makes no call is no reaction, and follows no lag.
        .at(self.pace.filter(|_| choice.lag_share > 0.0 || !self.trigger.is_input()))
    }

    /// The odds of a step if it is learned, and never less than those of a novel one.
    #[inline(always)]
    pub fn odds_or(&self, class: Class, novel: Odds<'a>) -> Odds<'a> {
        let step = Step { trigger: self.trigger, class, is_aside: novel.is_aside };
        let odds = self.state.choice(step).map_or(novel, |choice| self.odds(choice));
        Odds { probability: odds.probability.max(novel.probability), ..odds }
    }
}
