//! The moments at which a request may send its next message, and how likely each message is.

use super::Search;
use super::odds::{Menu, Odds};
use crate::belief::board::Release;
use crate::belief::cursor::{Cursor, Pending};
use crate::belief::event::NEVER_NS;

use crate::model::Class;
use crate::model::forecast::Forecast;
use crate::model::plans::{StateKey, Trigger};
use crate::model::state::{Choice, LAG_SHARE_PRIOR};
use crate::model::trouble::Reaction;
use crate::window::Slot;

/// How many usual steps of one opening are looked for among all calls; the rest are looked for among the strays.
const LANES_MAX: usize = 12;
const NOVEL_RETURNS_MAX: usize = 4;
/// The least probability of a step to a call that names its request.
const NAMED_NOVELTY: f32 = 0.1;
const SEQUEL_PROBABILITY: f32 = 0.2;
const FAN_OUT_PROBABILITY: f32 = 0.15;
/// A method is known to make a call once it has been seen to this often.
const KNOWN_VISITS_MIN: f32 = 3.0;
/// The work of looking into a lane, beyond the first few.
const LANE_WORK: u64 = 2;
const FREE_LANES: usize = 3;
/// A shorter idle time is common enough without a queue.
const QUEUED_NS_MIN: f32 = 1e6;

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
    /// The next call of each chain that the path holds.
    pub named: [Option<Slot>; 2],
    /// Set if the source's connection tells when its return was dealt with.
    pub release: Option<Release>,
}

/// A call that only an unusual step could explain.
pub(super) struct Stranger {
    pub call: Slot,
    pub class: Class,
    pub start_ns: i64,
    pub is_aside: bool,
}

impl<'a> Search<'a> {
    pub(super) fn expand(&mut self, node: u32) {
        let cursor = &{ self.graph.nodes[node as usize].cursor };
        let last_ns = self.board[cursor.last].start_ns - i64::from(cursor.is_at_start());
        let chains = [Some(self.request), Some(cursor.chain).filter(|&chain| chain != self.request)];
        let named = chains.map(|root| self.board.next_in_chain(root?, last_ns));
        let opening = |trigger, source, from_ns, until_ns| Opening {
            node,
            cursor,
            trigger,
            source,
            from_ns,
            until_ns,
            trouble: None,
            factor: 1.0,
            named,
            release: None,
        };
        let join_ns = cursor.join_ns(self.board);
        let join = || opening(Trigger::Join, cursor.join, join_ns, NEVER_NS);
        self.board.work += 4;
        self.follow_plan(join());
        if cursor.is_at_start() {
            return;
        }
        let is_named_sooner = named.iter().flatten().any(|&call| self.board[call].start_ns < join_ns);
        let may_branch =
            is_named_sooner || self.breadth.strays_max > 0 || self.model.plans.state(cursor.state).branches;
        if may_branch {
            let sent_ns = self.board[cursor.last].start_ns + self.model.delays.sibling_ns;
            self.follow_plan(opening(Trigger::Sibling, cursor.last, sent_ns, join_ns));
        }
        if !may_branch && !cursor.has_failure {
            return;
        }
        // Of a wide fan-out's many returns, only the latest few are tried for a step never seen.
        let state = self.model.plans.state(cursor.state);
        let is_return = |choice: &Choice| matches!(choice.step.trigger, Trigger::Return(_)) && !choice.is_unusual();
        let passed_over = match cursor.pending().count().saturating_sub(NOVEL_RETURNS_MAX) {
            count if count > 0 && state.choices.iter().any(is_return) => 0,
            count => count,
        };
        for (place, pending) in cursor.pending().enumerate() {
            let call = &self.board[pending.call];
            let (class, end_ns, failed) = (call.class, call.end_ns, call.failed);
            let returned = || opening(Trigger::Return(class), pending.call, end_ns, NEVER_NS);
            if may_branch && place >= passed_over && pending.call != cursor.join {
                self.follow_plan(returned());
            }
            if failed {
                self.abort(Opening { trouble: Some((pending, Reaction::Abort)), ..returned() });
                self.abort(Opening { trouble: Some((pending, Reaction::AbortAfterJoin)), ..join() });
                self.retry(Opening { trouble: Some((pending, Reaction::Retry)), ..returned() });
            }
        }
    }

    #[inline(always)]
    fn follow_plan(&mut self, opening: Opening) {
        let state = self.model.plans.state(opening.cursor.state);
        let menu = Menu {
            state,
            rows: &self.model.plans.state(state.general).rows,
            trigger: opening.trigger,
            pace: self.model.spells.pace(opening.trigger, opening.from_ns),
        };
        let is_due =
            opening.trigger == Trigger::Join || opening.trigger == Trigger::Sibling && opening.named != [None; 2];
        if is_due || self.breadth.strays_max > 0 || menu.usual().next().is_some() {
            self.follow_menu(opening, &menu);
        }
    }

    fn follow_menu(&mut self, mut opening: Opening, menu: &Menu<'a>) {
        self.pass_failure(&mut opening);
        if !self.is_closed {
            let awaited = menu.usual().filter(|choice| !choice.step.is_aside).map(|choice| menu.odds(choice));
            self.keep_waiting(&opening, awaited.chain([self.novel(&opening, menu)]));
        }
        if opening.from_ns > self.end_ns {
            return;
        }
        let forecast = self.forecast(&opening);
        opening.release = self.release(&opening, &forecast, menu);
        if self.is_closed && self.end_ns < opening.until_ns {
            let class = self.board[self.request].class;
            let share = if (opening.trigger, class) == (Trigger::Join, Class::SUCCESS) { 0.5 } else { 0.05 };
            self.respond(&opening, &forecast, menu.odds_or(class, self.novel(&opening, menu).times(share)));
        }
        for call in opening.named.into_iter().flatten() {
            let novel = Odds::novel(NAMED_NOVELTY, opening.trigger, self.model);
            self.try_named(&opening, &forecast, call, &menu.odds_or(self.board[call].class, novel));
        }
        let mut scanned_ns = [0; LANES_MAX];
        let usual = || menu.usual().filter(|choice| !choice.step.class.is_response());
        for (choice, until_ns) in usual().zip(&mut scanned_ns) {
            *until_ns = self.scan_lane(&opening, &forecast, choice.step.class, &menu.odds(choice), choice.reach_ns);
        }
        let lanes = scanned_ns.iter().take_while(|&&until_ns| until_ns != 0).count();
        self.board.work += LANE_WORK * lanes.saturating_sub(FREE_LANES) as u64;
        if self.breadth.strays_max > 0 {
            let sequel = self.follow_sequel(&opening, &forecast, menu);
            self.scan_unusual(&opening, &forecast, menu.state.waits, |search, stranger| {
                let Stranger { class, is_aside, start_ns, .. } = *stranger;
                let is_same = |choice: &Choice| (choice.step.class, choice.step.is_aside) == (class, is_aside);
                let was_scanned =
                    usual().zip(&scanned_ns).any(|(choice, &until_ns)| is_same(choice) && start_ns < until_ns);
                let was_followed =
                    !is_aside && sequel.is_some_and(|(sequel, until_ns)| sequel == class && start_ns < until_ns);
                (!was_scanned && !was_followed).then(|| Odds {
                    is_unusual: true,
                    ..menu.odds_or(class, search.novel_odds(&opening, stranger, search.novel(&opening, menu)))
                })
            });
        }
    }

    /// Tries the step that the returning call's branch takes in other interleavings, if it is not usual in this one.
    /// Returns its class, and the time up to which it looked.
    fn follow_sequel(
        &mut self,
        opening: &Opening,
        forecast: &Option<Forecast>,
        menu: &Menu<'a>,
    ) -> Option<(Class, i64)> {
        let class = self.board.sequels.after(self.method, self.board[opening.source].class)?;
        if !opening.trigger.is_input() || menu.usual().any(|choice| choice.step.class == class) {
            return None;
        }
        let novel = Odds { probability: SEQUEL_PROBABILITY, ..Odds::novel(1.0, opening.trigger, self.model) };
        let odds = Odds { is_unusual: true, ..menu.odds_or(class, novel) };
        Some((class, self.scan_lane(opening, forecast, class, &odds, 3.0 * self.model.shapes.typical_ns)))
    }

    /// The odds of any step that this state has never been seen to take.
    #[inline(always)]
    fn novel(&self, opening: &Opening, menu: &Menu) -> Odds<'a> {
        let is_race = opening.trigger == Trigger::Return(self.board[opening.cursor.join].class);
        let novel = Odds::novel(menu.state.novel.max(self.breadth.novelty), opening.trigger, self.model);
        novel.times(if is_race { 10.0 } else { 1.0 })
    }

    /// Following the plan after a call has failed means carrying on regardless.
    fn pass_failure(&self, opening: &mut Opening) {
        if !opening.cursor.has_failure {
            return;
        }
        let has_failed =
            |pending: &Pending| self.board[pending.call].failed && self.board[pending.call].end_ns <= opening.from_ns;
        if let Some(failed) = opening.cursor.pending().find(has_failed) {
            let trouble = self.model.trouble(self.board[failed.call].class, failed.attempt);
            (opening.factor, opening.trouble) =
                (trouble.probability(self.method, Reaction::CarryOn), Some((failed, Reaction::CarryOn)));
        }
    }

    /// A step never seen goes to each class by its share of all calls, or by what such calls are known to follow.
    fn novel_odds(&self, opening: &Opening, stranger: &Stranger, novel: Odds<'a>) -> Odds<'a> {
        let lane = self.board.lane(stranger.call);
        let odds = novel.times(lane.share);
        if stranger.is_aside {
            return Odds { is_aside: true, outlives: 1.0, ..odds.times(0.5) };
        }
        let is_repeat = opening.trigger == Trigger::Sibling && stranger.class == self.board[opening.source].class;
        if is_repeat && self.breadth.seeks_asides {
            // A hedge, sent on a timer much like a retry's.
            return Odds {
                probability: 0.02,
                outlives: 0.3,
                gaps: &self.model.trouble(stranger.class, 0).backoff,
                ..odds
            };
        }
        if opening.trigger == Trigger::Sibling && self.may_complete_fan_out(opening.cursor, stranger) {
            return Odds { probability: odds.probability.max(FAN_OUT_PROBABILITY), ..odds };
        }
        // A failure often takes a form never seen, such as a refused connection, and then fails its request.
        if self.board[stranger.call].failed && self.board[self.request].failed {
            return Odds { probability: odds.probability.max(0.05), ..odds };
        }
        match (opening.trigger, lane.affinity.probability_after(self.board[opening.source].kind)) {
            (Trigger::Join, 0.0) if lane.affinity.reactive_share > 0.5 => odds.times(0.2),
            (Trigger::Join, affinity) if self.breadth.novel_max > 0 => {
                Odds { probability: odds.probability.max(0.3 * affinity), ..odds }
            }
            _ => odds,
        }
    }

    /// Only the last of a fan-out's calls to return is tied to what follows, so a strict model first learns it as a
    /// choice of one call, and leaves the others stray.
    fn may_complete_fan_out(&self, cursor: &Cursor, stranger: &Stranger) -> bool {
        let plans = &self.model.plans;
        self.model.is_strict()
            && self.breadth.novel_max > 0
            && self.board[stranger.call].is_stray()
            && cursor.pending().all(|sent| self.board[sent.call].class != stranger.class)
            && plans.state(plans.find(StateKey::general(self.method, stranger.class))).visits() > KNOWN_VISITS_MIN
    }

    fn abort(&mut self, opening: Opening) {
        let Some((failed, reaction)) = opening.trouble else { return };
        let probability =
            self.model.trouble(self.board[failed.call].class, failed.attempt).probability(self.method, reaction);
        let odds = Odds::new(probability, LAG_SHARE_PRIOR, &self.model.shapes.reaction, Some(opening.cursor.state));
        let odds = odds.at(self.model.spells.pace(opening.trigger, opening.from_ns));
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
        let (gaps, reach_ns) = trouble.retry_gaps(self.model.is_retry_stalled(trouble, opening.from_ns));
        let mut odds = Odds::new(trouble.probability(self.method, reaction), 0.0, gaps, Some(opening.cursor.state));
        odds.is_slow = true;
        odds.gap_min_ns = if self.board.ambiguity.is_thick { trouble.backoff_min_ns as i64 } else { 0 };
        odds.hints = Some(&trouble.hints).filter(|hints| hints.are_useful());
        if !self.is_closed {
            self.keep_waiting(&opening, [odds]);
        }
        let until_ns = self.scan_lane(&opening, &None, class, &odds, reach_ns);
        self.scan_unusual(&opening, &None, true, |_, stranger| {
            let is_retry = stranger.class == class && !stranger.is_aside && stranger.start_ns >= until_ns;
            is_retry.then_some(Odds { is_unusual: true, ..odds })
        });
    }

    /// An open request's path may end here, if its next message can still be to come.
    fn keep_waiting(&mut self, opening: &Opening, awaited: impl IntoIterator<Item = Odds<'a>>) {
        let waited_ns = self.end_ns.saturating_sub(opening.from_ns) as f32;
        let stop: f32 = awaited.into_iter().map(|odds| odds.probability * odds.gaps.survival(waited_ns)).sum();
        self.graph.add_stop(opening.node, opening.factor * stop);
    }

    #[inline(always)]
    fn release(&self, opening: &Opening, forecast: &Option<Forecast>, menu: &Menu) -> Option<Release> {
        let queued_density = |gap_ns| match (menu.pace, forecast) {
            (Some(pace), _) if pace.is_stall => pace.gaps.density_at(gap_ns),
            (_, Some(forecast)) if (QUEUED_NS_MIN..2.0 * forecast.latest_ns()).contains(&gap_ns) => {
                self.model.shapes.reaction.density_at(gap_ns) * forecast.ratio(gap_ns)
            }
            _ => 0.0,
        };
        opening.trigger.is_input().then(|| self.board.reuse.release(&self.board[opening.source], queued_density))?
    }

    #[inline(always)]
    fn forecast(&mut self, opening: &Opening) -> Option<Forecast<'a>> {
        let input = self.board[opening.source].input.filter(|_| opening.trigger.is_input())?;
        let mut forecast = self.board.inputs.forecast(input, self.model.lag.as_ref()?)?;
        forecast.is_doubted = self.model.spells.doubts_lag(opening.from_ns);
        Some(forecast)
    }
}
