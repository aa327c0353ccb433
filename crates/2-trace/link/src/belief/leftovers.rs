//! What becomes of the calls that no request takes.

use reqpath_records::{Inference, MILLISECOND_NS, Parentless, SECOND_NS};

use super::Belief;
use super::decide::UNDECIDED_NS_MAX;
use super::event::Event;
use super::guess::GUESS_CONFIDENCE;
use super::lane::{Lane, place_from};
use crate::horizon::Horizon;
use crate::window::{Slot, Window};

/// How long after its end a call that nobody wants is kept, in case an open request turns out to need it: if its class
/// is mostly background work, and if not.
const BACKGROUND_PATIENCE_NS: i64 = SECOND_NS / 2;
const PATIENCE_NS: i64 = 6 * SECOND_NS;
/// A tick is learned from at this age, just before its call can be let go.
const TICK_SETTLED_NS: i64 = 440 * MILLISECOND_NS;
const FAILURES_TRIED_MAX: usize = 32;
/// Among many requests, some will fit any call of a rare class. So however sure they are, it may be a timer's.
const RARE_SHARE_MAX: f32 = 0.05;
const RARE_RATE_PER_NS_MAX: f32 = 1e-8;
const RARE_UNCLAIMED: f32 = 0.6;

fn is_rare(lane: &Lane) -> bool {
    lane.share < RARE_SHARE_MAX && lane.rate_per_ns < RARE_RATE_PER_NS_MAX
}

impl Belief {
    /// Works back from the response of a failed request whose path was never found, to a call that failed just before.
    pub(super) fn adopt_last_failure(&mut self, request: Slot, window: &mut Window) {
        let (board, reaction) = (&self.board, &self.model.shapes.reaction);
        let Event { start_ns, end_ns, .. } = board[request];
        let earlier = board.failures[..place_from(&board.failures, end_ns)].iter().rev().take(FAILURES_TRIED_MAX);
        let reach_ns = reaction.quantile_ns(0.99);
        let near = earlier
            .map(|&(failed_ns, call)| ((end_ns - failed_ns) as f32, call))
            .filter(|&(gap_ns, _)| gap_ns < reach_ns);
        let total: f32 = near.clone().map(|(gap_ns, _)| reaction.density_at(gap_ns)).sum();
        let free = near
            .filter(|&(_, call)| !board[call].decided && !self.is_spoken_for(call) && board[call].start_ns >= start_ns);
        let likeliest =
            free.map(|(gap_ns, call)| (reaction.density_at(gap_ns), call)).max_by(|a, b| a.0.total_cmp(&b.0));
        if let Some((density, call)) = likeliest {
            let confidence = GUESS_CONFIDENCE * density / total;
            self.commit(call, request, Inference { confidence, runners_up: Box::default() }, window);
        }
    }

    /// Whether a call that nobody takes is background work, and not one whose request was not found.
    pub(super) fn is_background_work(&self, call: Slot) -> bool {
        let (event, lane) = (&self.board[call], self.board.lane(call));
        let is_waiting = self.is_queued() || self.board.handovers.is_common();
        let is_searched_well = self.health.is_well_explained() && !self.effort.is_cut_short() && !is_waiting;
        let callee = self.model.callee(event.class);
        // Even a small share of a class is background work if that much of it goes on while the process is idle.
        let goes_on_idle =
            lane.presence.free_share() > 0.5 * callee.lone_share() && event.start_ns > self.going_on_until_ns;
        let may_be_background = callee.may_be_background() || goes_on_idle;
        let is_apart = may_be_background && lane.prompted_share() < 0.5;
        let is_plain = event.is_tick() || is_apart && is_rare(lane) || !event.is_within_request && may_be_background;
        is_plain || is_searched_well && (is_apart || event.follows_background())
    }

    pub(super) fn release_lone_calls(&mut self, window: &mut Window, horizon: Horizon) {
        self.learn_timers(window, horizon);
        let earliest_ns = self.earliest_undecided_ns();
        for place in 0..self.board.offers.len() {
            let (start_ns, slot) = self.board.offers[place];
            if self.board[slot].decided || !horizon.is_due(start_ns) {
                continue;
            }
            if let Some(root) = self.board[slot].root().filter(|&root| !self.board[root].decided) {
                if self.board[root].class.is_response() && horizon.watermark_ns - start_ns > 2 * UNDECIDED_NS_MAX {
                    self.link_by_name(slot, root, 1.0, window);
                }
                continue;
            }
            let (is_background, is_unclaimed) = (self.is_background_work(slot), self.is_unclaimed(slot));
            let call = &mut self.board.events[slot as usize];
            let callee = self.model.callee_mut(call.class);
            let (had_no_claim, is_tick) = (call.unclaimed() > 0.5, call.is_tick());
            let lane = &self.board.lanes[usize::from(call.class.0)];
            let is_bound = lane.presence.bound_share() > 0.5 || lane.is_confirmed(None);
            let is_likely_lone = !call.is_within_request || (is_tick || callee.is_background()) && !is_bound;
            let patience_ns = if is_likely_lone { BACKGROUND_PATIENCE_NS } else { PATIENCE_NS };
            let is_unwanted = is_unclaimed && horizon.watermark_ns - call.end_ns > patience_ns;
            let is_overdue = !(0..2 * UNDECIDED_NS_MAX).contains(&(horizon.watermark_ns - start_ns));
            if is_unwanted || is_overdue || earliest_ns.is_none_or(|earliest_ns| start_ns < earliest_ns) {
                call.decided = true;
                if !is_background {
                    (0..=window.followers_of(slot)).for_each(|_| self.health.note_lost_call());
                    call.tenant.into_iter().for_each(|method| self.rater.note_own_leftover(method));
                }
                if !is_background || !is_likely_lone {
                    self.rater.note_leftover(call.class, self.board.lanes[usize::from(call.class.0)].presence.holder);
                }
                let is_proven = is_tick || window.tally.has_turned_over();
                window.leave_unlinked(
                    slot,
                    if is_background && is_proven { Parentless::Background } else { Parentless::NotFound },
                );
                // In high ambiguity, a call that nobody takes has more likely been lost by its request.
                if !self.board.ambiguity.is_thick || callee.is_background() {
                    callee.observe(had_no_claim);
                }
            }
        }
    }

    fn learn_timers(&mut self, window: &Window, horizon: Horizon) {
        let Some(&(_, slot)) = self.board.offers.first() else { return };
        let (instance, unguessed_ns) = (window.span(slot).instance, self.unguessed_from_ns());
        let due_ns = horizon.watermark_ns - TICK_SETTLED_NS;
        for (lane, (_, callee)) in self.board.lanes.iter_mut().zip(&mut self.model.callees.entries) {
            // A request that adopts a rare call may leave with it at once.
            let is_rare = is_rare(lane);
            let (until_ns, unclaimed_min) =
                if is_rare { (horizon.watermark_ns, RARE_UNCLAIMED) } else { (due_ns, 0.0) };
            let offers = &lane.offers[..lane.place_from(until_ns.min(unguessed_ns))];
            let calls = offers.iter().map(|&(_, slot)| &self.board.events[slot as usize]);
            let is_unguessed = |call: &&Event| !call.decided || is_rare && call.start_ns > due_ns - SECOND_NS;
            lane.timers
                .strays
                .observe(calls.filter(is_unguessed).filter(|call| !call.follows_arrival()), unclaimed_min);
            lane.timers.learn(due_ns, horizon.watermark_ns, &lane.offers, &mut self.board.events);
            lane.timers.save(&mut callee.beats, instance);
        }
    }
}
