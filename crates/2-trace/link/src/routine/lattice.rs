//! The paths that one request may have taken, and its bids for the calls on them.

use super::market::Market;
use super::pace::Pace;
use super::ring::NONE;
use super::timeline::{CallId, InputId, Timeline, Turn};
use crate::bidding;
use crate::model::plans::{StateId, Step};
use crate::model::trouble::Reaction;
use crate::model::{Class, Model};

/// It keeps the other bids from being lost in the rounding of the price.
const BID_MAX: f32 = 3e3;
/// A request may bid this many times its fair share of its path.
const BID_FACTOR: f32 = 4.0;
/// Paths are weighed again when prices may have moved the beliefs by this much in all.
const SHIFT_MIN: f32 = 0.05;
/// Smaller changes of belief are not told to the neighbouring inputs.
const POSTED_CHANGE_MIN: f32 = 0.03;

/// That a message answers an input promptly.
#[derive(Clone, Copy)]
pub struct Answer {
    pub input: InputId,
    pub due: Turn,
    pub density: f32,
}

impl Answer {
    /// Of a message that follows a wait, or another message.
    pub const NONE: Answer = Answer { input: NONE, due: 0, density: 0.0 };
}

/// One message of a request, and why it was sent.
#[derive(Clone, Copy)]
pub struct Move {
    /// The state that it leaves, and that state's last call.
    pub state: StateId,
    pub after: Class,
    pub step: Step,
    pub answer: Answer,
    pub turn: Turn,
    pub gap_ns: f32,
    /// The class of the failed call that it reacts to, and the attempt.
    pub trouble: Option<(Class, u8, Reaction)>,
    /// It is far less likely than a usual one.
    pub is_surprising: bool,
}

/// Every arc into a node comes before every arc out of it.
#[derive(Clone, Copy)]
pub struct Arc {
    pub from: u16,
    pub to: u16,
    /// The first claim stands for no call.
    pub claim: u16,
    /// Its density, over the rate of its call's class.
    pub weight: f32,
    pub belief: f32,
    /// The belief that the neighbouring inputs were last told of.
    pub posted: f32,
    pub taken: Move,
}

#[derive(Clone, Copy, Default)]
pub struct Claim {
    pub call: CallId,
    pub belief: f32,
    pub bid: f32,
    /// What the call was worth when the paths were last weighed.
    pub worth: f32,
}

#[derive(Default)]
pub struct Lattice {
    pub arcs: Vec<Arc>,
    /// By node: the weight of a path that ends there. Paths begin at the first.
    pub stops: Vec<f32>,
    pub claims: Vec<Claim>,
    /// The expected number of its claims that are wrong, either way.
    pub doubt: f32,
    /// The expected number of its moves that are surprising, or one if it has no path.
    pub surprise: f32,
    pub has_alternatives: bool,
    /// The weight of leaving it unexplained, which sets how much it may bid.
    pub unexplained: f32,
    /// Its paths must be weighed again even if no price has moved.
    pub is_stale: bool,
}

/// Sums over the paths into and out of each node.
#[derive(Default)]
pub struct Sums {
    forward: Vec<f64>,
    backward: Vec<f64>,
}

impl Lattice {
    pub fn call_claims(&self) -> &[Claim] {
        self.claims.get(1..).unwrap_or_default()
    }

    /// One step of belief propagation, if prices have moved enough to need it. Returns the work done.
    pub fn update(&mut self, timeline: &mut Timeline, market: &Market, sums: &mut Sums) -> usize {
        let worth = |claim: &Claim| bidding::worth(market.rivals(&timeline.calls[claim.call], claim.bid), claim.bid);
        let shift = |claim: &Claim| {
            let (worth, spread) = (worth(claim), claim.belief * (1.0 - claim.belief));
            (worth - claim.worth).abs() / worth.min(claim.worth) * spread.max(1e-4)
        };
        if !std::mem::take(&mut self.is_stale) && self.call_claims().iter().map(shift).sum::<f32>() < SHIFT_MIN {
            return self.claims.len() / 2;
        }
        self.claims[1..].iter_mut().for_each(|claim| claim.worth = worth(claim));
        let total = self.weigh_paths(sums);
        self.bid(timeline, market, total);
        self.arcs.len() + self.claims.len()
    }

    fn weigh_paths(&mut self, Sums { forward, backward }: &mut Sums) -> f64 {
        forward.clear();
        forward.resize(self.stops.len(), 0.0);
        forward[0] = 1.0;
        backward.clear();
        backward.extend(self.stops.iter().map(|&stop| f64::from(stop)));
        let claims = &mut self.claims;
        for arc in self.arcs.iter().rev() {
            let weight = f64::from(arc.weight * claims[usize::from(arc.claim)].worth);
            backward[usize::from(arc.from)] += weight * backward[usize::from(arc.to)];
        }
        let scale = 1.0 / backward[0].max(f64::MIN_POSITIVE);
        claims.iter_mut().for_each(|claim| claim.belief = 0.0);
        self.surprise = f32::from(backward[0] == 0.0);
        for arc in &mut self.arcs {
            let claim = &mut claims[usize::from(arc.claim)];
            let reaching = forward[usize::from(arc.from)] * f64::from(arc.weight * claim.worth);
            forward[usize::from(arc.to)] += reaching;
            arc.belief = (reaching * backward[usize::from(arc.to)] * scale) as f32;
            claim.belief += arc.belief;
            self.surprise += arc.belief * f32::from(arc.taken.is_surprising);
        }
        backward[0]
    }

    /// Bids for its calls by their beliefs and worths, given the weight of all its paths.
    ///
    /// A path's worth is shared among its calls. If each bid the whole of it, a run of calls held by a poor explanation
    /// could never be won by a better one.
    pub fn bid(&mut self, timeline: &mut Timeline, market: &Market, total: f64) {
        let (mut worth_log, mut count) = (rough_log(total) - rough_log(self.unexplained.into()), 0.0);
        for claim in self.call_claims() {
            worth_log -= claim.belief * rough_log(claim.worth.into());
            count += claim.belief;
        }
        let bid_max = if count > 0.9 { (BID_FACTOR * rough_power(worth_log / count)).min(BID_MAX) } else { BID_MAX };
        self.doubt = 0.0;
        for claim in &mut self.claims[1..] {
            self.doubt += claim.belief.min(1.0 - claim.belief).max(0.0);
            let call = &mut timeline.calls[claim.call];
            let bid = if claim.belief > 0.99999 && claim.bid == 0.0 {
                bid_max
            } else {
                let value = claim.belief / ((1.0 - claim.belief).max(1e-6) * claim.worth);
                bidding::damped(bidding::bid_for(value, market.rivals(call, claim.bid)).min(bid_max), claim.bid)
            };
            call.price += if call.is_decided { 0.0 } else { bid - claim.bid };
            claim.bid = bid;
        }
        self.post(timeline);
    }

    fn post(&mut self, timeline: &mut Timeline) {
        for arc in self.arcs.iter_mut().filter(|arc| (arc.belief - arc.posted).abs() > POSTED_CHANGE_MIN) {
            timeline.answers.believe(arc.taken.answer.input, arc.taken.gap_ns, arc.belief - arc.posted);
            arc.posted = arc.belief;
        }
    }

    /// Brings the weights up to date with what is believed of the neighbouring inputs.
    pub fn follow_neighbours(&mut self, timeline: &mut Timeline, pace: &Pace, model: &Model) {
        for arcs in self.arcs.chunk_by_mut(|a, b| a.taken.answer.input == b.taken.answer.input) {
            let id = arcs[0].taken.answer.input;
            let Some(input) = timeline.inputs.get(id) else { continue };
            let outlook = pace.outlook((id, input), &mut timeline.answers, model, true, true);
            for Arc { weight, taken: Move { answer, turn, gap_ns, .. }, .. } in arcs {
                let density = outlook.density(*gap_ns, *turn, answer.due).max(f32::MIN_POSITIVE);
                self.is_stale |= (density - answer.density).abs() > 0.1 * density;
                (*weight, answer.density) = (*weight * (density / answer.density), density);
            }
        }
    }

    /// Takes back its bids and all that it told the neighbouring inputs.
    pub fn withdraw(&mut self, timeline: &mut Timeline) {
        self.arcs.iter_mut().for_each(|arc| arc.belief = 0.0);
        self.post(timeline);
        for claim in self.call_claims() {
            let call = &mut timeline.calls[claim.call];
            call.price -= if call.is_decided { 0.0 } else { claim.bid };
        }
        self.clear();
    }

    pub fn clear(&mut self) {
        self.arcs.clear();
        self.stops.clear();
        self.claims.clear();
        (self.doubt, self.surprise, self.has_alternatives) = (0.0, 1.0, false);
    }

    /// The expected number of calls that it insists on, for want of an alternative, against a rival.
    pub fn contest(&self, timeline: &Timeline, market: &Market) -> f32 {
        let contested = |it: &Claim| (it.belief - market.share_of(&timeline.calls[it.call], it.bid)).max(0.0);
        self.call_claims().iter().map(contested).sum()
    }
}

/// To base two, within a tenth. The bits of a float are a piecewise linear logarithm.
fn rough_log(value: f64) -> f32 {
    (value.to_bits() >> 32) as f32 / (1 << 20) as f32 - 1023.0
}

fn rough_power(log: f32) -> f32 {
    f32::from_bits(((log.clamp(-60.0, 60.0) + 127.0) * (1 << 23) as f32) as u32)
}
