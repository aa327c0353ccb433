//! Tries the calls that follow an opening, and the request's own response, as its next message.

use super::Search;
use super::odds::Odds;
use super::openings::{Opening, Stranger};
use crate::belief::board::{Board, TIE_SPREAD_NS_MAX};
use crate::belief::cursor::Move;
use crate::belief::event::NEVER_NS;
use crate::belief::lane::{Offers, place_from};
use crate::belief::lattice::Arc;
use crate::model::forecast::Forecast;
use crate::model::gaps;
use crate::model::plans::{BLANK, StateKey, Step, Trigger};
use crate::model::{Class, Model};
use crate::window::Slot;

/// How long after its response a request may still send a call that it does not wait for.
const TRAILING_NS: i64 = 2_000_000;
/// A step that waits on a timer must see all its candidates, or it would learn that its gaps are short.
const SLOW_OFFERS_MAX: usize = 400;
const STRONG_HINT_RATIO: f32 = 30.0;
/// How many calls are tried in case an input was served ahead of its queue.
const QUEUE_JUMPERS: usize = 4;
/// The share of responses, by steps never seen, taken to follow a wait of any length.
const NOVEL_WAIT_SHARE: f32 = 0.2;
/// Making no call explains any request, so it must not be learned before the plans that compete with it.
const COLD_LEAF_WEIGHT: f32 = 0.03;
/// A request that fails often leaves calls behind, whatever its plan.
const OUTLIVES_FAILED_MIN: f32 = 0.2;

type List = fn(&Board) -> &Offers;

impl<'a> Search<'a> {
    /// The place in `offers` of the first call that could follow, from `from_ns` on.
    fn first_offer(&self, offers: &Offers, opening: &Opening, from_ns: i64) -> usize {
        let last = opening.cursor.last;
        let from_ns = from_ns.max(opening.from_ns).max(self.board[last].start_ns + i64::from(last != self.request));
        place_from(offers, from_ns)
    }

    fn until_ns(&self, opening: &Opening, is_aside: bool) -> i64 {
        opening.until_ns.min(self.end_ns + if is_aside && self.is_closed { TRAILING_NS } else { TIE_SPREAD_NS_MAX })
    }

    /// Tries the calls of one class that start within reach, and returns the time up to which it looked.
    pub(super) fn scan_lane(
        &mut self,
        opening: &Opening,
        forecast: &Option<Forecast>,
        class: Class,
        odds: &Odds,
        reach_ns: f32,
    ) -> i64 {
        let after = |gap_ns: f32| opening.from_ns.saturating_add(gap_ns as i64);
        let lag_ns = after(forecast.as_ref().map_or(0.0, |forecast| 1.5 * forecast.latest_ns()));
        let until_ns = self.until_ns(opening, odds.is_aside).min(after(reach_ns * self.breadth.stretch).max(lag_ns));
        // Looking far pays where the gap is a timer's, or where a hint can pick one call out of many.
        let looks_far = odds.is_slow || odds.hints.is_some_and(|hints| hints.ratio_max > STRONG_HINT_RATIO);
        let far_ns = lag_ns.max(after(if looks_far { reach_ns * self.breadth.stretch } else { 0.0 }));
        let offers_max = if odds.is_slow { SLOW_OFFERS_MAX } else { self.breadth.offers_max };
        let ends_from_ns = self.earliest_useful_end_ns(opening, odds);
        let lane = usize::from(class.0);
        let mut first = self.first_offer(&self.board.lanes[lane].offers, opening, 0);
        let queued_ns =
            after(forecast.as_ref().filter(|_| !odds.is_slow).map_or(0.0, |forecast| 0.7 * forecast.earliest_ns()));
        let scale = opening.factor * odds.probability * odds.hints.map_or(1.0, |hints| hints.ratio_max);
        let scale =
            self.graph.nodes[opening.node as usize].forward * f64::from(scale / self.board.lanes[lane].rate_per_ns);
        let mut count = 0;
        while let Some(&(start_ns, call)) =
            self.board.lanes[lane].offers.get(first + count).filter(|offer| offer.0 < until_ns)
        {
            if count >= if start_ns < far_ns { offers_max } else { self.breadth.near_max } {
                return start_ns;
            }
            let gap_ns = (start_ns - opening.from_ns) as f32;
            let density_max = odds.gaps.density_max_from(gap_ns)
                * forecast.as_ref().map_or(1.0, |forecast| forecast.ratio_max(gap_ns));
            if scale * f64::from(density_max) <= self.graph.weight_min {
                return NEVER_NS;
            }
            if self.board[call].end_ns >= ends_from_ns {
                self.try_call(opening, forecast, call, odds);
            }
            count += 1;
            // Behind a long queue, most calls before its end are out of the question.
            if count == QUEUE_JUMPERS && start_ns < queued_ns {
                first = place_from(&self.board.lanes[lane].offers, queued_ns) - count;
            }
        }
        until_ns
    }

    /// A narrow search passes over a plan's last call if it returned too long before the response.
    fn earliest_useful_end_ns(&self, opening: &Opening, odds: &Odds) -> i64 {
        let is_plain = self.breadth.strays_max == 0 && self.is_closed && !self.board[self.request].failed;
        let next = odds.next.filter(|_| is_plain && opening.trigger == Trigger::Join && !odds.is_aside);
        next.and_then(|next| self.model.plans.state(next).responds_within_ns)
            .map_or(0, |within_ns| self.end_ns - within_ns)
    }

    /// Tries the next few calls whoever claims them, then the next few strays, at the odds that `odds_of` gives.
    pub(super) fn scan_unusual(
        &mut self,
        opening: &Opening,
        forecast: &Option<Forecast>,
        odds_of: impl Fn(&Self, &Stranger) -> Option<Odds<'a>>,
    ) {
        let lists: [(List, usize); 2] =
            [(|board| &board.offers, self.breadth.novel_max), (|board| &board.strays, self.breadth.strays_max)];
        let mut from_ns = 0;
        for (list, count) in lists.into_iter().filter(|&(_, count)| count > 0) {
            let first = self.first_offer(list(self.board), opening, from_ns);
            for place in first..first + count {
                let offer = list(self.board).get(place).filter(|offer| offer.0 < self.until_ns(opening, true));
                let Some(&(start_ns, call)) = offer else { break };
                let may_be_awaited = start_ns < self.until_ns(opening, false);
                let may_be_aside =
                    self.breadth.seeks_asides && opening.trigger == Trigger::Join && self.board[call].is_stray();
                for (is_aside, is_possible) in [(false, may_be_awaited), (true, may_be_aside)] {
                    let stranger = Stranger { call, class: self.board[call].class, start_ns, is_aside };
                    if is_possible && let Some(odds) = odds_of(self, &stranger) {
                        self.try_call(opening, forecast, call, &odds);
                    }
                }
                self.board.work += 1;
                from_ns = start_ns + 1;
            }
        }
    }

    pub(super) fn respond(&mut self, opening: &Opening, forecast: &Option<Forecast>, mut odds: Odds) {
        let gap_ns = (self.end_ns - opening.from_ns) as f32;
        let mut density = odds.gaps.density_at(gap_ns);
        if odds.next.is_none() {
            let wide_share = if opening.cursor.is_at_start() { 1.0 } else { NOVEL_WAIT_SHARE };
            let wide = wide_share * Model::wide_density(gaps::bin(gap_ns));
            density = wide + (1.0 - wide_share) * density;
            odds.lag_share *= 1.0 - wide / density;
        }
        if opening.cursor.is_at_start() && self.model.is_cold() {
            density *= COLD_LEAF_WEIGHT;
        }
        let likelihood = opening.factor * odds.probability * density;
        let bound = likelihood * forecast.as_ref().map_or(1.0, |forecast| forecast.ratio_max(gap_ns));
        if self.graph.nodes[opening.node as usize].forward * f64::from(bound) >= self.graph.response_weight_min() {
            let arc = self.arc(opening, forecast, self.request, gap_ns, likelihood, &odds);
            self.graph.add_response(opening.node, arc, self.model.shapes.typical_ns);
        }
    }

    #[inline]
    fn likelihood(&self, opening: &Opening, call: Slot, gap_ns: f32, odds: &Odds) -> f32 {
        let event = &self.board[call];
        let mut density = odds.gaps.density_at(gap_ns);
        // Calls of many requests share a packet too, so sharing one is not the evidence that so short a gap would be.
        if event.is_tied && opening.trigger == Trigger::Sibling {
            density = density.min(1.0 / self.model.shapes.typical_ns);
        }
        if self.is_closed && event.end_ns > self.end_ns {
            density *= odds.outlives.max(if self.board[self.request].failed { OUTLIVES_FAILED_MIN } else { 0.0 });
        }
        if let Some(hints) = odds.hints {
            density *= hints.ratio(self.board.trio(self.request, opening.source, call));
        }
        opening.factor * odds.probability * density
    }

    #[inline]
    fn try_call(&mut self, opening: &Opening, forecast: &Option<Forecast>, call: Slot, odds: &Odds) {
        self.board.work += 1;
        let (event, request) = (&self.board[call], &self.board[self.request]);
        let gap_ns = (event.start_ns - opening.from_ns) as f32;
        let likelihood = self.likelihood(opening, call, gap_ns, odds);
        // At its true price an unclaimed call is worth so much that any path through it would push the right one out.
        let rivals = event.rivals(0.0).max(self.board.lane(call).rate_per_ns);
        let bound = likelihood * forecast.as_ref().map_or(1.0, |forecast| forecast.ratio_max(gap_ns));
        let is_too_light = self.graph.nodes[opening.node as usize].forward * f64::from(bound)
            <= self.graph.weight_min * f64::from(rivals);
        // A process that calls itself sees both sides of the call.
        let is_itself = event.seq == request.seq && event.end_ns >= request.end_ns && gap_ns < 1000.0;
        if is_too_light || is_itself || event.decided {
            return;
        }
        self.board.work += 2;
        let mut arc = self.arc(opening, forecast, call, gap_ns, likelihood, odds);
        arc.taken.next = match odds.next {
            _ if odds.is_aside => opening.cursor.state,
            Some(next) => next,
            None => self.model.plans.find(StateKey::general(self.method, arc.taken.step.class)),
        };
        self.graph.add_call(opening.node, arc, 1.0 / rivals, self.board);
    }

    #[inline]
    fn arc(
        &self,
        opening: &Opening,
        forecast: &Option<Forecast>,
        message: Slot,
        gap_ns: f32,
        likelihood: f32,
        odds: &Odds,
    ) -> Arc {
        let step = Step { trigger: opening.trigger, class: self.board[message].class, is_aside: odds.is_aside };
        let Opening { cursor, source, trouble, .. } = *opening;
        let taken =
            Move { state: cursor.state, after: cursor.after, next: BLANK, step, source, message, trouble, gap_ns };
        let lagged = if opening.trigger.is_input() { likelihood * odds.lag_share } else { 0.0 };
        let ratio = forecast.as_ref().map_or(1.0, |forecast| forecast.ratio(gap_ns));
        let (plain, is_unusual) = (likelihood - lagged, odds.is_unusual);
        let weight = plain + lagged * ratio;
        let is_slow = odds.is_slow && odds.probability > 0.3 && odds.gaps.survival(gap_ns) > 0.02;
        Arc { from: 0, to: 0, claim: 0, plain, lagged, weight, belief: 0.0, posted: 0.0, is_unusual, is_slow, taken }
    }
}
