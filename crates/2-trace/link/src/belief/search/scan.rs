//! Tries the calls that follow an opening, and the request's own response, as its next message.

use super::Search;
use super::odds::Odds;
use super::openings::{Opening, Stranger};
use crate::belief::board::{Board, TIE_SPREAD_NS_MAX};
use crate::belief::cursor::Move;
use crate::belief::event::NEVER_NS;
use crate::belief::lane::{Offers, place_from};
use crate::belief::lattice::Arc;
use crate::belief::pairs::{Cause, Effect};
use crate::horizon::TRAILING_NS;
use crate::model::forecast::Forecast;
use crate::model::gaps;
use crate::model::plans::{BLANK, StateKey, Step, Trigger};
use crate::model::trouble::Reaction;
use crate::model::{Class, Model};
use crate::window::Slot;

/// A step that waits on a timer must see all its candidates, or it would learn that its gaps are short.
const SLOW_OFFERS_MAX: usize = 400;
/// How many calls that name others a scan looks past.
const PASSED_OVER_MAX: usize = 200;
/// Passing over a call that cannot be the step's is this much cheaper than trying one.
const SKIPS_PER_WORK: usize = 8;
/// The share of gaps before a named call that are waits of any length.
const NAMED_WAIT_SHARE: f32 = 0.1;
/// Of a path that passes over a call which evidence gives it.
const SKIPPED_WEIGHT: f32 = 0.1;
/// A named stray is cheap enough to pay for the novel steps to it and from it.
const STRAY_PRICE_SHARE: f32 = 0.02;
const DUE_PROBABILITY_MIN: f32 = 0.3;
const STRONG_HINT_RATIO: f32 = 30.0;
/// How many calls are tried in case an input was served ahead of its queue.
const QUEUE_JUMPERS: usize = 4;
/// The share of responses, by steps never seen, taken to follow a wait of any length.
const NOVEL_WAIT_SHARE: f32 = 0.2;
/// Making no call, or waiting long after the last, explains any request. So neither must be learned before the plans
/// that compete with it. A wait is this many typical gaps.
const COLD_UNANCHORED_WEIGHT: f32 = 0.03;
const WAIT_FACTOR: f32 = 20.0;
const STRICT_UNANCHORED_WEIGHT: f32 = 1e-3;
/// A request that fails often leaves calls behind, whatever its plan.
const OUTLIVES_FAILED_MIN: f32 = 0.2;
/// With no neighbour to go by, a forecast knows only the gaps of all times, so in high ambiguity it yields to those of
/// its own. So does one that is doubted.
const UNAIDED_LAG_FACTOR: f32 = 0.3;
/// A path's first calls are too few to be a run, and their gains pay for a step never seen.
const RUN_DEPTH_MIN: usize = 4;

#[derive(Clone, Copy)]
enum List {
    All,
    Strays,
}

impl List {
    fn of(self, board: &Board) -> &Offers {
        match self {
            List::All => &board.offers,
            List::Strays => &board.strays,
        }
    }
}

/// Unlike `f32::max` it spends nothing on NaN.
fn larger(one: f32, other: f32) -> f32 {
    if one > other { one } else { other }
}

impl<'a> Search<'a> {
    /// The earliest start of a call that could follow.
    fn first_start_ns(&self, opening: &Opening) -> i64 {
        let last = opening.cursor.last;
        opening.from_ns.max(self.board[last].start_ns + i64::from(last != self.request))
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
        let lane = &self.board.lanes[usize::from(class.0)];
        let mut place =
            lane.place_from(self.first_start_ns(opening).max(opening.from_ns.saturating_add(odds.gap_min_ns)));
        let Some(&(first_ns, _)) = lane.offers.get(place) else { return NEVER_NS };
        let lag_ns = 1.5 * forecast.as_ref().map_or(0.0, Forecast::latest_ns);
        let stretch = if odds.is_slow { self.breadth.wait_stretch } else { self.breadth.stretch };
        let reach_ns = odds.pace.map_or(reach_ns, |pace| pace.reach_ns) * stretch;
        let until_ns = opening.from_ns.saturating_add(larger(reach_ns, lag_ns) as i64);
        // Names show a path however long the process paused, so the next packet of a step that is due may hold its call.
        let is_due = odds.probability > DUE_PROBABILITY_MIN && !self.board.chain(self.request).is_empty();
        let until_ns = if is_due { until_ns.max(first_ns + TIE_SPREAD_NS_MAX) } else { until_ns };
        let until_ns = until_ns.min(self.until_ns(opening, odds.is_aside));
        if first_ns >= until_ns {
            return until_ns;
        }
        // Looking far pays where the gap is a timer's, or where a hint can pick one call out of many.
        let hint_max = odds.hints.map_or(1.0, |hints| hints.ratio_max);
        let far_ns = match odds.pace {
            Some(pace) if pace.is_stall => f32::INFINITY,
            _ if odds.is_slow || hint_max > STRONG_HINT_RATIO => larger(reach_ns, lag_ns),
            _ => lag_ns,
        };
        let offers_max = if odds.is_slow { SLOW_OFFERS_MAX } else { self.breadth.offers_max };
        let ends_from_ns = self.earliest_useful_end_ns(opening, odds);
        // High ambiguity cannot afford the calls that outlive the request, unless the step is known to leave them
        // behind.
        let is_pruned = self.landing_ns.is_some() && odds.outlives < OUTLIVES_FAILED_MIN;
        let ends_until_ns = if is_pruned { self.end_ns } else { NEVER_NS };
        let scale = opening.factor * odds.probability * hint_max;
        let density_min = if odds.is_slow { 0.0 } else { self.likelihood_min / scale };
        let scale = self.graph.nodes[opening.node as usize].forward * f64::from(scale / lane.rate_per_ns);
        let (roots, mut count, mut passed_over) = ([self.request, opening.cursor.chain], usize::MAX, 0);
        loop {
            let lane = &self.board.lanes[usize::from(class.0)];
            let Some(&(start_ns, call)) = lane.offers.get(place).filter(|offer| offer.0 < until_ns) else { break };
            // Only a wider search doubts a name.
            if self.breadth.strays_max == 0
                && self.board[call].is_witnessed()
                && self.board[call].root().is_some_and(|root| !roots.contains(&root))
            {
                place += 1;
                passed_over += 1;
                if passed_over > PASSED_OVER_MAX {
                    return start_ns;
                }
                continue;
            }
            // The calls that start during a wait are too many to try, but few of them end in time to be a plan's last.
            let ends_too_soon = odds.is_slow && self.landing_ns.is_none() && self.board[call].end_ns < ends_from_ns;
            if ends_too_soon && !self.board[call].failed || self.is_ruled_out(call) {
                place += 1;
                self.board.work += u64::from(place.is_multiple_of(SKIPS_PER_WORK));
                continue;
            }
            // A packet counts once, or a long one would hide its last calls.
            count = count.wrapping_add(usize::from(count == usize::MAX || !self.board[call].is_tied));
            let gap_ns = (start_ns - opening.from_ns) as f32;
            if count >= if gap_ns < far_ns { offers_max } else { self.breadth.near_max } {
                return start_ns;
            }
            let event = &self.board[call];
            let is_useful = (event.end_ns >= ends_from_ns || event.failed) && event.end_ns <= ends_until_ns;
            // In high ambiguity most are useless, and not worth a look at their density.
            if !is_useful && count >= QUEUE_JUMPERS && self.landing_ns.is_some() {
                place += 1;
                continue;
            }
            let ratio_max = forecast.as_ref().map_or(1.0, |forecast| forecast.ratio_max(gap_ns));
            let density_max = odds.gaps.density_max_from(gap_ns) * ratio_max;
            if scale * f64::from(density_max) <= self.graph.weight_min || density_max < density_min {
                return NEVER_NS;
            }
            place += 1;
            // Behind a long queue, most calls before its end are out of the question, unless a hint speaks for one.
            if count + 1 == QUEUE_JUMPERS
                && hint_max <= STRONG_HINT_RATIO
                && let Some(forecast) = forecast.as_ref().filter(|it| !odds.is_slow && gap_ns < 0.7 * it.earliest_ns())
            {
                place = place.max(lane.place_from(opening.from_ns + (0.7 * forecast.earliest_ns()) as i64));
            }
            if is_useful {
                self.try_call(opening, forecast, call, odds);
            }
        }
        until_ns
    }

    /// Whether the call may only be a request's last, and cannot be this one's.
    #[inline(always)]
    fn is_ruled_out(&self, call: Slot) -> bool {
        let event = &self.board[call];
        self.last_call.is_some_and(|last| {
            let lands = self.is_closed && (self.end_ns - last.reach_ns..=self.end_ns).contains(&event.end_ns);
            last.class == event.class && !lands && !event.is_witnessed()
        })
    }

    /// A narrow search passes over a plan's last call if it succeeded too long before the response.
    fn earliest_useful_end_ns(&self, opening: &Opening, odds: &Odds) -> i64 {
        let is_plain = self.breadth.strays_max == 0 && self.is_closed;
        let next = odds.next.filter(|_| {
            is_plain && opening.source == opening.cursor.join && opening.trigger.is_input() && !odds.is_aside
        });
        next.and_then(|next| self.model.plans.state(next).responds_within_ns)
            .map_or(0, |within_ns| self.landing_ns.unwrap_or(self.end_ns - within_ns))
    }

    /// Tries the next few calls whoever claims them, then the next few strays, at the odds that `odds_of` gives.
    /// `may_wait` says that those odds may be of a step with a wait of its own.
    pub(super) fn scan_unusual(
        &mut self,
        opening: &Opening,
        forecast: &Option<Forecast>,
        may_wait: bool,
        odds_of: impl Fn(&Self, &Stranger) -> Option<Odds<'a>>,
    ) {
        let mut from_ns = self.first_start_ns(opening);
        for (list, count) in [(List::All, self.breadth.novel_max), (List::Strays, self.breadth.strays_max)] {
            let first = if count > 0 { place_from(list.of(self.board), from_ns) } else { 0 };
            for place in first..first + count {
                let offer = list.of(self.board).get(place).filter(|offer| offer.0 < self.until_ns(opening, true));
                let Some(&(start_ns, call)) = offer else { break };
                from_ns = start_ns + 1;
                if !may_wait && !self.breadth.seeks_asides && self.is_out_of_reach(opening, forecast, call) {
                    continue;
                }
                // A new wait would fit any call, so it is not tried on one that an arrival explains.
                let has_waited = (start_ns - opening.from_ns) as f32 > WAIT_FACTOR * self.model.shapes.typical_ns;
                if has_waited && !may_wait && self.board[call].follows_arrival() {
                    continue;
                }
                let may_be_awaited = start_ns < self.until_ns(opening, false);
                let may_be_aside = self.breadth.seeks_asides
                    && !matches!(opening.trigger, Trigger::Return(_))
                    && self.board[call].is_stray();
                for (is_aside, is_possible) in [(false, may_be_awaited), (true, may_be_aside)] {
                    let stranger = Stranger { call, class: self.board[call].class, start_ns, is_aside };
                    if is_possible && let Some(odds) = odds_of(self, &stranger) {
                        self.try_call(opening, forecast, call, &odds);
                    }
                }
                self.board.work += 1;
            }
        }
    }

    /// Whether this call comes too late to matter even as a certain step, if its gap is like those of the process.
    fn is_out_of_reach(&self, opening: &Opening, forecast: &Option<Forecast>, call: Slot) -> bool {
        let gap_ns = (self.board[call].start_ns - opening.from_ns) as f32;
        let gaps = if opening.trigger.is_input() { &self.model.shapes.reaction } else { &self.model.shapes.sibling };
        let bound = gaps.density_max_from(gap_ns) * forecast.as_ref().map_or(1.0, |it| it.ratio_max(gap_ns));
        self.graph.nodes[opening.node as usize].forward * f64::from(bound)
            <= self.graph.weight_min * f64::from(self.board.lane(call).rate_per_ns)
    }

    #[inline(always)]
    pub(super) fn respond(&mut self, opening: &Opening, forecast: &Option<Forecast>, mut odds: Odds) {
        if odds.next.is_none() && self.likelihood_min > 0.0 {
            return;
        }
        let gap_ns = self.board.clock.gap_ns(opening.from_ns, self.end_ns, [opening.source, self.request]);
        let mut density = odds.gaps.density_at(gap_ns);
        if odds.next.is_none() {
            let wide_share = if opening.cursor.is_at_start() { 1.0 } else { NOVEL_WAIT_SHARE };
            let wide = wide_share * Model::wide_density(gaps::bin(gap_ns));
            density = wide + (1.0 - wide_share) * density;
            odds.lag_share *= 1.0 - wide / density;
        }
        density *= self.support(opening, Effect::Response(self.method));
        let has_waited = (odds.is_slow || odds.is_unusual) && gap_ns > WAIT_FACTOR * self.model.shapes.typical_ns;
        if opening.cursor.is_at_start() || has_waited {
            density *= if self.model.is_cold() { COLD_UNANCHORED_WEIGHT } else { 1.0 };
            density *= if self.model.is_strict() { STRICT_UNANCHORED_WEIGHT } else { 1.0 };
        }
        let likelihood = opening.factor
            * odds.probability
            * density
            * self.released(opening, gap_ns, &odds)
            * self.skipped(opening, self.end_ns);
        let bound = likelihood * forecast.as_ref().map_or(1.0, |forecast| forecast.ratio_max(gap_ns));
        if (bound >= self.likelihood_min || odds.is_slow)
            && self.graph.nodes[opening.node as usize].forward * f64::from(bound) >= self.graph.response_weight_min()
        {
            let arc = self.arc(opening, forecast, self.request, gap_ns, likelihood, &odds);
            self.graph.add_response(opening.node, arc, self.model.shapes.typical_ns);
        }
    }

    #[inline(always)]
    fn likelihood(&self, opening: &Opening, call: Slot, gap_ns: f32, odds: &Odds) -> f32 {
        let event = &self.board[call];
        let mut density = odds.gaps.density_at(gap_ns) * self.support(opening, Effect::Call(event.class));
        // Calls of many requests share a packet too, so sharing one is not the evidence that so short a gap would be.
        if event.is_tied && opening.trigger == Trigger::Sibling {
            density = density.min(1.0 / self.model.shapes.typical_ns);
        }
        if self.is_closed && event.end_ns > self.end_ns {
            density *= odds.outlives.max(if self.board[self.request].failed { OUTLIVES_FAILED_MIN } else { 0.0 });
        }
        let hinted = odds.hints.map_or(1.0, |hints| hints.ratio(self.board.trio(self.request, opening.source, call)));
        let released = self.released(opening, gap_ns, odds);
        // Of the call that takes over the source's connection, both say the same.
        let is_said_twice = hinted > 1.0 && opening.release.is_some_and(|release| release.is_taken_after(gap_ns));
        opening.factor
            * odds.probability
            * density
            * if is_said_twice { larger(hinted, released) } else { hinted * released }
    }

    /// A strict model hardly believes in a step that the traffic as a whole does not show.
    #[inline(always)]
    fn support(&self, opening: &Opening, effect: Effect) -> f32 {
        if !self.model.is_strict() {
            return 1.0;
        }
        let source = &self.board[opening.source];
        let cause = if opening.trigger.is_input() { Cause::Input(source.kind) } else { Cause::Sent(source.class) };
        self.board.pairs.weight(cause, effect)
    }

    /// How much likelier the next use of the source's connection makes this gap.
    #[inline(always)]
    fn released(&self, opening: &Opening, gap_ns: f32, odds: &Odds) -> f32 {
        let Some(release) = opening.release.filter(|_| !odds.is_slow) else { return 1.0 };
        let ratio = self.board.reuse.ratio(&release, gap_ns);
        // A lag that is trusted has said some of the same, and firm bids make more of what is counted twice.
        match (self.board.ambiguity.is_thick, self.model.spells.doubts_lag(opening.from_ns)) {
            (_, true) => ratio,
            (true, false) => ratio.sqrt(),
            (false, false) => (ratio * ratio.sqrt()).sqrt(),
        }
    }

    pub(super) fn try_named(&mut self, opening: &Opening, forecast: &Option<Forecast>, call: Slot, odds: &Odds) {
        if (self.first_start_ns(opening)..self.until_ns(opening, false)).contains(&self.board[call].start_ns) {
            self.try_move(opening, forecast, call, odds, true);
        }
    }

    #[inline(always)]
    fn try_call(&mut self, opening: &Opening, forecast: &Option<Forecast>, call: Slot, odds: &Odds) {
        let is_retry = matches!(opening.trouble, Some((_, Reaction::Retry)));
        if is_retry || odds.is_aside || !opening.named.contains(&Some(call)) {
            self.try_move(opening, forecast, call, odds, false);
        }
    }

    #[inline(always)]
    fn try_move(&mut self, opening: &Opening, forecast: &Option<Forecast>, call: Slot, odds: &Odds, is_next: bool) {
        self.board.work += 1;
        let (event, request) = (&self.board[call], &self.board[self.request]);
        let gap_ns = self.board.clock.gap_ns(opening.from_ns, event.start_ns, [opening.source, call]);
        let mut likelihood = self.likelihood(opening, call, gap_ns, odds);
        if is_next {
            likelihood += opening.factor * odds.probability * NAMED_WAIT_SHARE * Model::wide_density(gaps::bin(gap_ns));
        }
        let named =
            self.board.name_ratio(call, [self.request, opening.cursor.chain]) * self.skipped(opening, event.start_ns);
        let likelihood = likelihood * named;
        // At its true price an unclaimed call is worth so much that any path through it would push the right one out.
        let rivals = event.rivals(0.0).max(self.board.lane(call).rate_per_ns * self.board.ambiguity.price_share_min());
        let is_stray = is_next && !event.is_witnessed();
        let rivals = if is_stray { event.rivals(0.0).max(STRAY_PRICE_SHARE * rivals) } else { rivals };
        let rivals = self.price_in_run(rivals, event.best_move);
        let bound = likelihood * forecast.as_ref().map_or(1.0, |forecast| forecast.ratio_max(gap_ns));
        let is_too_light = self.graph.nodes[opening.node as usize].forward * f64::from(bound)
            <= self.graph.weight_min * f64::from(rivals);
        // A process that calls itself sees both sides of the call.
        let is_itself =
            event.seq == request.seq && event.end_ns >= request.end_ns && event.start_ns - opening.from_ns < 1000;
        if is_too_light
            || bound < self.likelihood_min && !odds.is_slow && !is_next
            || is_itself
            || event.is_gone()
            || self.is_ruled_out(call)
        {
            return;
        }
        self.board.work += 2;
        let mut arc = self.arc(opening, forecast, call, gap_ns, likelihood, odds);
        arc.taken.next = match odds.next {
            _ if odds.is_aside => opening.cursor.state,
            Some(next) => next,
            None => self.model.plans.find(StateKey::general(self.method, arc.taken.step.class)),
        };
        self.board[call].best_move = larger(self.board[call].best_move, arc.weight / named.max(1.0));
        // Every path takes its named calls. If they were a gain, one that skips a call to get there sooner would push
        // the true path from the beam.
        let neutral = if is_next && !is_stray { named.max(1.0) * self.board[call].best_move } else { 0.0 };
        let worth = 1.0 / self.price_in_run(rivals, arc.weight / named.max(1.0)).max(neutral);
        self.graph.add_call(opening.node, opening.cursor, arc, worth, self.board);
    }

    /// What a path keeps of its weight for passing over named calls, to send a message at this time.
    #[inline(always)]
    fn skipped(&self, opening: &Opening, at_ns: i64) -> f32 {
        let is_skipped = |call: &&Slot| self.board[**call].start_ns < at_ns && self.board[**call].is_witnessed();
        opening.named.iter().flatten().filter(is_skipped).map(|_| SKIPPED_WEIGHT).product()
    }

    /// A call that plainly follows another does so whoever owns the two, so it speaks for no path. If each such call
    /// were a gain, a long run of them would pay for any way in and any way out, and push the true path from the beam.
    #[inline(always)]
    fn price_in_run(&self, price: f32, move_weight: f32) -> f32 {
        if self.depth < RUN_DEPTH_MIN { price } else { larger(price, move_weight) }
    }

    #[inline(always)]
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
        let cause = if step.trigger.is_input() { self.board[source].input } else { cursor.cause };
        let (state, after) = (cursor.state, cursor.after);
        let taken = Move { state, after, next: BLANK, step, source, message, trouble, gap_ns, cause };
        let is_unaided = odds.pace.is_some() && forecast.as_ref().is_none_or(|it| it.is_doubted || it.is_unaided());
        let lag_share = odds.lag_share * if is_unaided { UNAIDED_LAG_FACTOR } else { 1.0 };
        let lagged = if opening.trigger.is_input() { likelihood * lag_share } else { 0.0 };
        let ratio = forecast.as_ref().map_or(1.0, |forecast| forecast.ratio(gap_ns));
        let (plain, is_unusual) = (likelihood - lagged, odds.is_unusual);
        // The forecast's ratio is against the gaps of the process at all times.
        let pooled = &self.model.shapes.reaction;
        let lagged = odds.pace.map_or(lagged, |pace| lagged * pooled.density_at(gap_ns) / pace.gaps.density_at(gap_ns));
        let weight = plain + lagged * ratio;
        let is_slow = odds.is_slow && odds.probability > 0.3 && odds.gaps.survival(gap_ns) > 0.02;
        Arc {
            from: 0,
            to: 0,
            claim: 0,
            plain,
            lagged,
            weight,
            order: 1.0,
            belief: 0.0,
            posted: 0.0,
            is_unusual,
            is_slow,
            taken,
        }
    }
}
