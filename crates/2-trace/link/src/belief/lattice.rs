//! The paths that one request may have taken, and its bids for the calls on them.

use super::board::Board;
use super::cursor::Move;
use super::ending::Endings;
use super::order::Place;
use crate::bidding;
use crate::model::Model;
use crate::model::plans::Trigger;
use crate::window::Slot;

pub type NodeId = u16;

/// The weight of leaving a request unexplained, against the best paths. It sets how much the request may bid.
const UNEXPLAINED_WEIGHT: f32 = 1e-3;
/// A move is a surprise if its density is below this share of a typical one's.
const SURPRISE_SHARE: f32 = 1e-3;
const PROMPT_SHARE: f32 = 5e-2;
/// As a multiple of the class's rate. It keeps the other bids from being lost in the rounding of the price.
pub const BID_MAX: f32 = 1e4;
/// Paths are weighed again when prices may have moved the beliefs by this much in all.
const SHIFT_MIN: f32 = 0.05;
/// Smaller changes of belief are not posted to the board.
const POSTED_CHANGE_MIN: f32 = 0.01;
const TOTAL_WEIGHT_MAX: f64 = 1e280;
const KNOWN_PLACES: usize = 64;

/// A move between two nodes. Arcs are in an order in which every arc into a node precedes every arc out of it.
#[derive(Clone, Copy)]
pub struct Arc {
    pub from: NodeId,
    pub to: NodeId,
    /// The claim on its call; the first claim stands for no call.
    pub claim: u16,
    /// Its weight is `plain`, plus `lagged` times what the neighbouring inputs say of its gap.
    pub plain: f32,
    pub lagged: f32,
    pub weight: f32,
    /// The share of that which it keeps for the outputs that it overtakes.
    pub order: f32,
    pub belief: f32,
    /// The belief that the board was last told of.
    pub posted: f32,
    pub is_unusual: bool,
    /// Its step usually has long gaps, and this one is no surprise.
    pub is_slow: bool,
    pub taken: Move,
}

impl Arc {
    /// One that follows no lag, and has yet to be given its nodes and its claim.
    pub fn new(taken: Move, weight: f32) -> Self {
        let (from, to, claim, lagged, belief, posted, is_unusual, is_slow) = Default::default();
        Arc { from, to, claim, plain: weight, lagged, weight, order: 1.0, belief, posted, is_unusual, is_slow, taken }
    }

    /// Whether its gap is the time that the process took to react to an input.
    pub fn is_reaction(&self) -> bool {
        self.lagged > 0.0 && !self.taken.step.is_aside && !self.is_slow
    }

    /// Unless its message waited on purpose, or is one of a burst of like calls.
    pub fn place_in_order(&self, board: &Board) -> Option<Place> {
        let (Move { step, source, cause, .. }, message) = (self.taken, &board[self.taken.message]);
        let is_prompt = match step.trigger {
            Trigger::Sibling => !self.is_slow && board[source].class != step.class,
            _ => self.is_reaction(),
        };
        Some(Place { class: step.class, turn: message.turn.filter(|_| is_prompt)?, input: cause? })
    }

    /// For a reaction, how much likelier the neighbouring inputs make its gap, unless they say nothing.
    pub fn lag_ratio(&self) -> Option<f32> {
        Some((self.weight - self.plain) / self.lagged).filter(|ratio| (ratio - 1.0).abs() > 1e-3)
    }
}

#[derive(Clone, Copy, Default)]
pub struct Claim {
    pub call: Slot,
    pub belief: f32,
    pub bid: f32,
    /// What the call was worth when the paths were last weighed.
    pub worth: f32,
}

impl Claim {
    /// The request's belief and the call's agree once bids have settled, unless a bid is at its limit.
    pub fn confidence(&self, board: &Board) -> f32 {
        self.belief.min(board[self.call].share_of(self.bid)).clamp(0.0, 1.0)
    }
}

#[derive(Default)]
pub struct Lattice {
    pub arcs: Vec<Arc>,
    /// By node: the weight of a path that ends there. Paths begin at the first.
    pub stops: Vec<f32>,
    pub claims: Vec<Claim>,
    pub endings: Endings,
    /// The returned calls that its arcs react to. They are pinned, as its claims are.
    causes: Vec<Slot>,
    /// The expected number of its claims that are wrong, either way.
    pub doubt: f32,
    /// The belief, when it was searched, that the true path did not fit in the beam.
    pub lost: f32,
    /// The expected number of its moves that are far less likely than usual.
    pub surprise: f32,
    /// It has more than one way to reach a response, and so could change its mind.
    pub has_alternatives: bool,
    surprising_weight: f32,
    /// Its paths must be weighed again even if no price has moved.
    is_stale: bool,
    unexplained_log: f32,
}

/// Sums over the paths into and out of each node.
#[derive(Default)]
pub struct Sums {
    forward: Vec<f64>,
    backward: Vec<f64>,
    reached: Vec<(f32, usize)>,
}

impl Lattice {
    pub fn is_lost(&self) -> bool {
        self.lost > 0.5
    }

    pub fn call_claims(&self) -> &[Claim] {
        self.claims.get(1..).unwrap_or_default()
    }

    /// Finds or adds the claim on a call. `mark` remembers its place, and is believed only if the claim there agrees.
    #[inline]
    pub fn claim_on(&mut self, call: Slot, worth: f32, mark: &mut u32, board: &mut Board) -> u16 {
        if *mark == 0 || self.claims.get(*mark as usize).is_none_or(|claim| claim.call != call) {
            *mark = self.claims.len() as u32;
            self.claims.push(Claim { call, worth, ..Claim::default() });
            board.pin(call);
        }
        *mark as u16
    }

    /// Merged paths keep the pending calls of the likelier one, whose own arcs may have been too faint to keep.
    pub fn pin_causes(&mut self, board: &mut Board) {
        for Arc { taken, .. } in &self.arcs {
            self.causes.extend(taken.trouble.map(|(failed, _)| failed.call));
            self.causes.extend(matches!(taken.step.trigger, Trigger::Return(_)).then_some(taken.source));
        }
        self.causes.iter().for_each(|&call| board.pin(call));
    }

    pub fn begin_bidding(&mut self, board: &mut Board, sums: &mut Sums, request: Slot, model: &Model) {
        self.has_alternatives =
            self.arcs.len() >= self.stops.len() || self.stops.iter().filter(|&&stop| stop > 0.0).count() > 1;
        self.surprising_weight = SURPRISE_SHARE / model.shapes.typical_ns;
        // The paths of a closed request include the density of its response's time.
        let request = &board[request];
        let duration_ns = if request.is_open() { 1.0 } else { (request.end_ns - request.start_ns) as f32 + 1e5 };
        self.unexplained_log = (UNEXPLAINED_WEIGHT / duration_ns).log2();
        self.is_stale = true;
        self.update(board, sums);
    }

    /// One step of belief propagation: weighs all paths at the current prices, and bids again.
    /// Returns whether prices had moved enough to need it.
    pub fn update(&mut self, board: &mut Board, sums: &mut Sums) -> bool {
        board.work += self.claims.len() as u64 / 2;
        let shift = |claim: &Claim| {
            let worth = board[claim.call].worth(claim.bid);
            let change = (worth - claim.worth).abs() / worth.min(claim.worth).max(f32::MIN_POSITIVE);
            change * (claim.belief * (1.0 - claim.belief)).max(1e-4)
        };

        if !self.is_stale && self.call_claims().iter().map(shift).sum::<f32>() < SHIFT_MIN {
            return false;
        }
        self.is_stale = false;
        self.claims[1..].iter_mut().for_each(|claim| claim.worth = board[claim.call].worth(claim.bid));
        self.weigh_paths(sums);
        board.work += (self.arcs.len() + self.claims.len()) as u64;
        self.bid(board, sums.backward[0]);
        true
    }

    fn weigh_paths(&mut self, sums: &mut Sums) {
        let Sums { forward, backward, .. } = sums;
        forward.clear();
        forward.resize(self.stops.len(), 0.0);
        forward[0] = 1.0;
        backward.clear();
        backward.extend(self.stops.iter().map(|&stop| f64::from(stop)));
        let claims = &mut self.claims;
        for arc in self.arcs.iter().rev() {
            let weight = f64::from(arc.weight * arc.order) * f64::from(claims[usize::from(arc.claim)].worth);
            backward[usize::from(arc.from)] += weight * backward[usize::from(arc.to)];
        }
        // Scores of calls that nobody has priced yet are worth more together than a number holds.
        if !(..TOTAL_WEIGHT_MAX).contains(&backward[0]) && claims[1..].iter().any(|claim| claim.worth > 1.0) {
            claims[1..].iter_mut().for_each(|claim| claim.worth = 0.1 * claim.worth.min(f32::MAX));
            return self.weigh_paths(sums);
        }
        let scale = 1.0 / backward[0].max(f64::MIN_POSITIVE);
        claims.iter_mut().for_each(|claim| claim.belief = 0.0);
        let mut surprise = 0.0;
        for arc in &mut self.arcs {
            let claim = &mut claims[usize::from(arc.claim)];
            let reaching = forward[usize::from(arc.from)] * f64::from(arc.weight * arc.order) * f64::from(claim.worth);
            forward[usize::from(arc.to)] += reaching;
            arc.belief = (reaching * backward[usize::from(arc.to)] * scale).max(1e-12) as f32;
            claim.belief += arc.belief;
            surprise += arc.belief * f32::from((arc.weight < self.surprising_weight) & !arc.is_slow);
        }
        self.surprise = surprise;
        self.endings.believe(claims);
    }

    /// The most that it may bid for each call, given the weight of all its paths.
    ///
    /// A path's worth is shared among its calls. If each bid the whole of it, a run of calls held by a poor explanation
    /// could never be won by a better one.
    fn fair_bid(&self, total: f64) -> f32 {
        let (mut worth_log, mut calls) = (total.log2() as f32 - self.unexplained_log, 0.0);
        for claim in self.call_claims().iter().filter(|claim| claim.worth > 0.0) {
            worth_log -= claim.belief * claim.worth.log2();
            calls += claim.belief;
        }
        if calls > 0.9 { (worth_log / calls).exp2() } else { f32::MAX }
    }

    fn bid(&mut self, board: &mut Board, total: f64) {
        let fair_bid = self.fair_bid(total) * board.ambiguity.bid_factor();
        self.doubt = 0.0;
        for claim in self.claims[1..].iter_mut().filter(|claim| claim.worth > 0.0) {
            self.doubt += claim.belief.min(1.0 - claim.belief).max(0.0);
            let bid_max = fair_bid.min(BID_MAX * board.lane(claim.call).rate_per_ns);
            let call = &mut board[claim.call];
            let fresh =
                call.bid_for(claim.belief / (1.0 - claim.belief).max(1e-6) / claim.worth, claim.bid).min(bid_max);
            let bid = bidding::damped(fresh, claim.bid);
            call.price += f64::from(bid) - f64::from(claim.bid);
            claim.bid = bid.max(0.0);
        }
        self.post(board);
    }

    /// Tells the board which inputs it believes were answered when, and which calls it holds by unusual steps.
    fn post(&mut self, board: &mut Board) {
        for arc in self.arcs.iter_mut().filter(|arc| (arc.belief - arc.posted).abs() > POSTED_CHANGE_MIN) {
            if let Some(input) = board[arc.taken.source].input.filter(|_| arc.is_reaction()) {
                board.inputs.believe(input, arc.taken.gap_ns, arc.belief - arc.posted);
            }
            if let Some(place) = arc.place_in_order(board) {
                board.order.believe(place, arc.belief - arc.posted);
            }
            board[arc.taken.message].unusual |= arc.is_unusual;
            arc.posted = arc.belief;
        }
    }

    /// Brings the weights up to date with what is believed of the neighbouring inputs.
    pub fn follow_lag(&mut self, board: &mut Board, model: &Model) {
        let Some(lag) = &model.lag else { return };
        let by_source = self.arcs.chunk_by_mut(|a, b| a.taken.source == b.taken.source);
        for arcs in by_source.filter(|arcs| arcs.iter().any(|arc| arc.lagged > 0.0)) {
            let input = board[arcs[0].taken.source].input;
            let Some(forecast) = input.and_then(|input| board.inputs.forecast(input, lag)) else { continue };
            for arc in arcs.iter_mut() {
                let weight = arc.plain + arc.lagged * forecast.ratio(arc.taken.gap_ns);
                self.is_stale |= (weight - arc.weight).abs() > 0.1 * weight;
                arc.weight = weight;
            }
            board.work += 3 + arcs.len() as u64;
        }
    }

    /// Brings the weights up to date with what is believed of the neighbouring outputs.
    ///
    /// In a crowded packet every move overtakes something. A request whose other calls are named loses nothing by leaving
    /// such a call out, so it weighs only against the call's other causes.
    pub fn follow_order(&mut self, board: &mut Board, is_named: bool) {
        // Paths that differ only earlier on make the same move.
        let mut known = [None::<(Place, f32)>; KNOWN_PLACES];
        for arc in &mut self.arcs {
            if let Some(place) = arc.place_in_order(board) {
                let weigh = || if is_named { board.order.relative_factor(place) } else { board.order.factor(place) };
                let known = &mut known[place.input.wrapping_mul(13).wrapping_add(place.turn) as usize % KNOWN_PLACES];
                let order = known.filter(|it| it.0 == place).map_or_else(weigh, |it| it.1);
                *known = Some((place, order));
                self.is_stale |= (order - arc.order).abs() > 0.1 * order;
                arc.order = order;
            }
        }
        board.work += self.arcs.len() as u64;
    }

    /// Takes back its bids and all that it told the board.
    pub fn withdraw(&mut self, board: &mut Board) {
        self.arcs.iter_mut().for_each(|arc| arc.belief = 0.0);
        self.post(board);
        self.call_claims().iter().for_each(|claim| board[claim.call].price -= f64::from(claim.bid));
        self.leave(board);
    }

    /// Empties it but lets its bids stand, so that its rivals stay as unsure as they were.
    pub fn leave(&mut self, board: &mut Board) {
        self.call_claims().iter().for_each(|claim| board.unpin(claim.call));
        self.causes.drain(..).for_each(|call| board.unpin(call));
        self.lost = 0.0;
        self.arcs.clear();
        self.stops.clear();
        self.claims.clear();
        self.endings.clear();
        (self.surprise, self.has_alternatives) = (0.0, false);
    }

    /// The moves of a likely path, taking the most believed arc at each node.
    pub fn likely_path(&self) -> impl Iterator<Item = &Arc> {
        let best_from =
            |node| self.arcs.iter().filter(|arc| arc.from == node).max_by(|a, b| a.belief.total_cmp(&b.belief));
        std::iter::successors(best_from(0), move |arc| best_from(arc.to))
    }

    /// The belief in the paths that take these calls and no others.
    pub fn belief_in(&self, sums: &mut Sums, is_taken: impl Fn(&Claim) -> bool) -> f32 {
        // By node: the belief in reaching it through those calls alone, and how many it has then taken.
        let Sums { backward: visits, reached, .. } = sums;
        reached.clear();
        reached.resize(self.stops.len(), (0.0, 0));
        visits.clear();
        visits.resize(self.stops.len(), 0.0);
        self.arcs.iter().for_each(|arc| visits[usize::from(arc.to)] += f64::from(arc.belief));
        let Some(first) = reached.first_mut() else { return 0.0 };
        (first.0, visits[0]) = (1.0, 1.0);
        let (calls, mut belief) = (self.call_claims().iter().filter(|claim| is_taken(claim)).count(), 0.0);
        for arc in &self.arcs {
            let (from, depth) = reached[usize::from(arc.from)];
            let through = from * (arc.belief / visits[usize::from(arc.from)].max(1e-12) as f32).min(1.0);
            if arc.claim == 0 {
                belief += if depth == calls { through } else { 0.0 };
            } else if is_taken(&self.claims[usize::from(arc.claim)]) && through > 0.0 {
                let to = &mut reached[usize::from(arc.to)];
                *to = (to.0 + through, to.1.max(depth + 1));
            }
        }
        belief
    }

    /// Like `doubt`, but also counts the calls that it insists on, for want of an alternative, against a rival.
    pub fn unease(&self, board: &Board) -> f32 {
        let contested = |claim: &Claim| (claim.belief - board[claim.call].share_of(claim.bid)).max(0.0);
        self.doubt + self.call_claims().iter().map(contested).sum::<f32>()
    }

    /// Whether it has likely found a whole path with no long gap, which a wider search would hardly better.
    /// `sums` are those of its last weighing.
    pub fn is_prompt(&self, sums: &Sums) -> bool {
        let weight_min = self.surprising_weight * (PROMPT_SHARE / SURPRISE_SHARE);
        let late = self.arcs.iter().filter(|arc| arc.weight < weight_min && !arc.is_slow);
        let has_path = self.stops.iter().any(|&stop| stop > 0.0);
        has_path && late.map(|arc| arc.belief).sum::<f32>() < 0.3 && self.stranded_as_weighed(sums) < 0.3
    }

    /// The belief that it has been waiting implausibly long to send its next message.
    pub fn stranded(&mut self, sums: &mut Sums) -> f32 {
        self.weigh_paths(sums);
        self.stranded_as_weighed(sums)
    }

    fn stranded_as_weighed(&self, sums: &Sums) -> f32 {
        let stranded = self.stops.iter().zip(&sums.forward).filter(|(stop, _)| **stop < 0.05);
        let weight: f64 = stranded.map(|(&stop, forward)| f64::from(stop) * forward).sum();
        (weight / sums.backward[0].max(f64::MIN_POSITIVE)) as f32
    }
}
