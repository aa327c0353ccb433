//! The paths that one request may have taken, and its bids for the calls on them.

use super::board::Board;
use super::cursor::Move;
use crate::model::Model;
use crate::window::Slot;

pub type NodeId = u16;

/// A move between two nodes. Arcs are in an order in which every arc into a node precedes every arc out of it.
#[derive(Clone, Copy)]
pub struct Arc {
    pub from: NodeId,
    pub to: NodeId,
    /// The claim on its call; the first claim stands for no call.
    pub claim: u16,
    /// Its likelihood is `plain`, plus `lagged` times what the neighbouring inputs say of its gap.
    pub plain: f32,
    pub lagged: f32,
    pub weight: f32,
    pub belief: f32,
    /// The belief that the board's inputs were last told of.
    pub posted: f32,
    pub is_unusual: bool,
    pub taken: Move,
}

#[derive(Clone, Copy, Default)]
pub struct Claim {
    pub call: Slot,
    pub belief: f32,
    pub bid: f64,
    /// What the call was worth at the last update.
    pub worth: f64,
}

#[derive(Default)]
pub struct Lattice {
    pub arcs: Vec<Arc>,
    /// By node: the weight of a path that ends there. Paths begin at the first.
    pub stops: Vec<f32>,
    pub claims: Vec<Claim>,
    /// Its weights have changed since the last update.
    pub is_stale: bool,
    pub bid_max: f32,
}

/// Sums over the paths into and out of each node.
#[derive(Default)]
pub struct Sums {
    pub forward: Vec<f64>,
    pub backward: Vec<f64>,
    choices: Vec<u32>,
}

/// Keeps odds finite, and a bid within what the price can hold without losing the others.
const DOUBT_MIN: f64 = 1e-6;

impl Lattice {
    pub fn call_claims(&self) -> &[Claim] {
        self.claims.get(1..).unwrap_or_default()
    }

    /// One step of belief propagation: weighs all paths at the current prices, and bids again.
    /// Returns whether prices had moved enough to need it.
    pub fn update(&mut self, board: &mut Board, sums: &mut Sums) -> bool {
        let tolerance = knob!("TOL", 0.02);
        let mut shift = 0.0;
        for claim in self.call_claims() {
            let ratio = ((board[claim.call].worth(claim.bid) + 1e-30) / (claim.worth + 1e-30)) as f32;
            shift += (ratio.max(1.0 / ratio) - 1.0) * (claim.belief * (1.0 - claim.belief)).max(knob!("TOLMIN", 0.001));
        }
        if shift < tolerance && !self.is_stale || self.stops.is_empty() {
            return false;
        }
        self.is_stale = false;
        for claim in &mut self.claims[1..] {
            claim.worth = board[claim.call].worth(claim.bid);
        }
        self.weigh_paths(sums);
        self.bid(board);
        true
    }

    fn weigh_paths(&mut self, Sums { forward, backward, .. }: &mut Sums) {
        forward.clear();
        forward.resize(self.stops.len(), 0.0);
        forward[0] = 1.0;
        backward.clear();
        backward.extend(self.stops.iter().map(|&stop| f64::from(stop)));
        let claims = &mut self.claims;
        for arc in self.arcs.iter().rev() {
            let weight = f64::from(arc.weight) * claims[usize::from(arc.claim)].worth;
            backward[usize::from(arc.from)] += weight * backward[usize::from(arc.to)];
        }
        let scale = if backward[0] > 1e-300 { 1.0 / backward[0] } else { 0.0 };
        claims.iter_mut().for_each(|claim| claim.belief = 0.0);
        for arc in &mut self.arcs {
            let claim = &mut claims[usize::from(arc.claim)];
            let reaching = forward[usize::from(arc.from)] * f64::from(arc.weight) * claim.worth;
            forward[usize::from(arc.to)] += reaching;
            arc.belief = (reaching * backward[usize::from(arc.to)] * scale).max(1e-20) as f32;
            claim.belief += arc.belief;
        }
    }

    pub fn bid(&mut self, board: &mut Board) {
        for claim in self.claims[1..].iter_mut().filter(|claim| claim.worth > 0.0) {
            let belief = f64::from(claim.belief);
            let fresh = belief / (1.0 - belief).max(DOUBT_MIN) / claim.worth;
            let rivals = board[claim.call].rivals(claim.bid);
let g = knob!("GAMMA", 0.25);
let guess = fresh * f64::from(((1.0 + fresh / rivals) as f32).powf(-(1.0 - g) / (2.0 - g)));
let fresh = (guess * fresh * f64::from(((1.0 + guess / rivals) as f32).powf(g - 1.0))).sqrt();
let fresh = fresh.min(f64::from(board.lanes[usize::from(board[claim.call].class.0)].rate_per_ns * self.bid_max));
            let damp = knob!("DAMP", 0.25);
            let bid = if claim.bid > 0.0 && damp > 0.0 {
                if damp == 0.25 { (fresh * (fresh * claim.bid).sqrt()).sqrt() } else { (fresh * claim.bid).sqrt() }
            } else {
                fresh
            };
            board[claim.call].price += bid - claim.bid;
            claim.bid = bid;
        }
    }

    /// Tells the board which inputs it believes were answered when, and which calls it holds by unusual steps.
    pub fn post(&mut self, board: &mut Board) {
        for arc in self.arcs.iter_mut().filter(|arc| (arc.belief - arc.posted).abs() > 0.02) {
            if let Some(input) = board[arc.taken.source].input.filter(|_| arc.lagged > 0.0) {
                board.inputs.believe(input, arc.taken.gap_ns, arc.belief - arc.posted);
            }
            board[arc.taken.message].unusual |= arc.is_unusual;
            arc.posted = arc.belief;
        }
    }

    /// Brings the weights up to date with what is believed of the neighbouring inputs.
    pub fn follow_lag(&mut self, board: &mut Board, model: &Model) {
        let Some(lag) = &model.lag else { return };
        for arc in self.arcs.iter_mut().filter(|arc| arc.lagged > 0.0) {
            if let Some(around) = board[arc.taken.source].input.and_then(|input| board.inputs.around(input)) {
                let weight = arc.plain + arc.lagged * lag.ratio(around, arc.taken.gap_ns, &model.shapes.reaction);
                self.is_stale |= weight != arc.weight;
                arc.weight = weight;
            }
        }
    }

    /// Takes back its bids. What it said of inputs stays on the board, unless `unpost` is set.
    pub fn withdraw(&mut self, board: &mut Board, unpost: bool) {
        if unpost {
            self.arcs.iter_mut().for_each(|arc| arc.belief = 0.0);
            self.post(board);
        }
        for claim in self.call_claims() {
            board[claim.call].price -= claim.bid;
            board.unpin(claim.call);
        }
        self.arcs.clear();
        self.stops.clear();
        self.claims.clear();
    }

    /// The arcs of the path whose calls are most surely this request's, leaving out calls already decided.
    pub fn best_path(&self, board: &Board, sums: &mut Sums, path: &mut Vec<Arc>) {
        const STOP: u32 = u32::MAX;
        let Sums { backward: gains, choices, .. } = sums;
        gains.clear();
        gains.extend(self.stops.iter().map(|&stop| if stop > 0.0 { 0.0 } else { f64::NEG_INFINITY }));
        choices.clear();
        choices.resize(self.stops.len(), STOP);
        for (place, arc) in self.arcs.iter().enumerate().rev() {
            let claim = &self.claims[usize::from(arc.claim)];
            let gain = match arc.claim {
                0 => 0.0,
                _ if board[claim.call].decided => -knob!("TAKEN", 0.3),
                _ => claim.belief - knob!("GAIN", 0.3),
            };
            let gain = f64::from(gain + 0.01 * arc.belief) + gains[usize::from(arc.to)];
            if gain > gains[usize::from(arc.from)] {
                (gains[usize::from(arc.from)], choices[usize::from(arc.from)]) = (gain, place as u32);
            }
        }
        path.clear();
        let mut node = 0;
        while let Some(&arc) = choices.get(node).and_then(|&place| self.arcs.get(place as usize)) {
            path.push(arc);
            node = usize::from(arc.to);
        }
    }

    /// The expected number of its moves that are lighter than this.
    pub fn surprise(&self, weight_min: f32) -> f32 {
        self.arcs.iter().filter(|arc| arc.weight < weight_min).map(|arc| arc.belief).sum()
    }

    /// The belief that it has been waiting implausibly long to send its next message.
    pub fn stranded(&mut self, sums: &mut Sums) -> f32 {
        self.weigh_paths(sums);
        let stranded = self.stops.iter().zip(&sums.forward).filter(|(stop, _)| **stop < 0.05);
        (stranded.map(|(&stop, forward)| f64::from(stop) * forward).sum::<f64>() / sums.backward[0]) as f32
    }

    /// The expected number of its claims that are wrong either way.
    pub fn doubt(&self) -> f32 {
        self.call_claims().iter().map(|claim| claim.belief.min(1.0 - claim.belief).abs()).sum()
    }
}
