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
use crate::model::plans::{BLANK, StateKey};
use crate::model::{Method, Model};
use crate::window::Slot;

/// A request less likely than this to have lost its path looks for no ending.
const LOST_MIN: f32 = 0.05;
/// Requests are searched soon after they close, so older returns are not needed.
const RETURNS_NS: i64 = 4 * SECOND_NS;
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
        if self.haze.is_thick {
            let ends = self.offers.iter().map(|&(_, slot)| (self.events[slot as usize].end_ns, slot));
            let recent_ns = self.watermark_ns - RETURNS_NS..=self.watermark_ns;
            self.returns.extend(ends.filter(|(end_ns, _)| recent_ns.contains(end_ns)));
            self.returns.sort_unstable();
            self.work += self.returns.len() as u64;
        }
        self.failed_returns = self.returns.iter().copied().filter(|&(_, call)| self[call].failed).collect();
    }

    /// The calls that may have been this closed request's last, each with the weight of responding after it.
    pub fn last_calls(&self, request: Slot, method: Method, model: &Model) -> impl Iterator<Item = (Slot, f32)> {
        let (request, gaps) = (&self[request], model.reactions_at(self[request].end_ns));
        let earlier = self.returns[..place_from(&self.returns, request.end_ns)].iter().rev().take(RETURNS_TRIED_MAX);
        let weigh = move |&(end_ns, call): &(i64, Slot)| {
            let density = gaps.density_at((request.end_ns - end_ns) as f32);
            (call, density * last_call_odds(&self[call], request, method, model))
        };
        earlier.map(weigh).filter(|&(_, weight)| weight > 0.0)
    }
}

impl Track {
    /// Call it after a search, before bidding.
    pub fn seek_endings(&mut self, board: &mut Board, model: &Model) {
        if board[self.request].is_open() || self.lattice.lost <= LOST_MIN {
            return;
        }
        let weighed: Vec<(Slot, f32)> = board.last_calls(self.request, self.method, model).collect();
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
