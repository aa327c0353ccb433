//! The last call of a request whose path was lost, found by working back from its response.
//!
//! Without it such a request would not compete for the one call that it can still be sure of, and if it failed it would
//! be blamed for the failure itself.

use reqpath_records::SECOND_NS;

use super::board::Board;
use super::event::Event;
use super::lane::place_from;
use super::lattice::Claim;
use super::track::Track;
use crate::model::plans::{BLANK, StateKey, Trigger};
use crate::model::{Method, Model};
use crate::window::Slot;

/// A request less likely than this to have lost its path looks for no ending.
const LOST_MIN: f32 = 0.05;
/// Requests are searched soon after they close, so older returns are not needed.
const RETURNS_NS: i64 = 2 * SECOND_NS;
const RETURNS_TRIED_MAX: usize = 96;
/// Against the likeliest ending.
const WEIGHT_SHARE_MIN: f32 = 0.01;
/// The weight of an ending that is not among the candidates, where a typical one has 1.
const UNSEEN_WEIGHT: f32 = 0.05;

/// The calls that may have been a request's last.
#[derive(Default)]
pub struct Endings {
    /// The place of its claim, and the density of the gap from its return to the response.
    candidates: Vec<(u16, f32)>,
}

impl Endings {
    pub fn clear(&mut self) {
        self.candidates.clear();
    }

    /// Shares among the candidates the belief that no known path reaches the response.
    #[inline]
    pub fn believe(&self, claims: &mut [Claim]) {
        if self.candidates.is_empty() {
            return;
        }
        let odds = |claims: &[Claim], &(place, weight): &(u16, f32)| weight * claims[usize::from(place)].worth;
        let total: f32 = self.candidates.iter().map(|candidate| odds(claims, candidate)).sum();
        let scale = (1.0 - claims[0].belief).max(0.0) / (total + UNSEEN_WEIGHT);
        for candidate in &self.candidates {
            let belief = scale * odds(claims, candidate);
            let claim = &mut claims[usize::from(candidate.0)];
            claim.belief = (claim.belief + belief).min(1.0);
        }
    }
}

impl Board {
    pub fn gather_returns(&mut self) {
        self.returns.clear();
        if self.ambiguity.is_thick {
            let ends = self.offers.iter().map(|&(_, slot)| (self.events[slot as usize].end_ns, slot));
            let recent_ns = self.watermark_ns - RETURNS_NS..=self.watermark_ns;
            self.returns.extend(ends.filter(|(end_ns, _)| recent_ns.contains(end_ns)));
            self.returns.sort_unstable();
        }
    }
}

impl Track {
    /// Call it after a search, before bidding.
    pub fn seek_endings(&mut self, board: &mut Board, model: &Model) {
        let request = board[self.request];
        let is_wanted = !request.is_open() && self.lattice.lost > LOST_MIN;
        let Some(pace) = model.spells.pace(Trigger::Join, request.end_ns).filter(|_| is_wanted) else { return };
        let earlier = board.returns[..place_from(&board.returns, request.end_ns)].iter().rev().take(RETURNS_TRIED_MAX);
        let weigh = |&(end_ns, call): &(i64, Slot)| {
            let density = model
                .spells
                .pace(Trigger::Join, end_ns)
                .unwrap_or(pace)
                .gaps
                .density_at((request.end_ns - end_ns) as f32);
            (call, density * last_call_odds(&board[call], &request, self.method, model))
        };
        let weighed: Vec<(Slot, f32)> = earlier.map(weigh).collect();
        let weight_min = WEIGHT_SHARE_MIN * weighed.iter().map(|&(_, weight)| weight).fold(0.0, f32::max);
        board.work += weighed.len() as u64;
        for (call, weight) in weighed.into_iter().filter(|&(_, weight)| weight > weight_min) {
            let claims = &mut self.lattice.claims;
            let place = (1..claims.len()).find(|&place| claims[place].call == call).unwrap_or(claims.len());
            let Ok(number) = u16::try_from(place) else { return };
            if place == claims.len() {
                claims.push(Claim { call, ..Claim::default() });
                board.pin(call);
            }
            self.lattice.endings.candidates.push((number, weight));
        }
    }
}

/// Roughly how likely this request is to respond after such a call.
fn last_call_odds(call: &Event, request: &Event, method: Method, model: &Model) -> f32 {
    let state = model.plans.find(StateKey::general(method, call.class));
    if state == BLANK || call.is_gone() || call.start_ns < request.start_ns || call.failed != request.failed {
        return 0.0;
    }
    let responses = model.plans.state(state).choices.iter().filter(|choice| choice.step.class.is_response());
    if request.failed { 1.0 } else { responses.map(|choice| choice.weight).sum() }
}
