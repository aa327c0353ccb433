//! Builds a request's lattice by a beam search, one call deeper at a time.

use super::board::{Board, NEVER_NS};
use super::cursor::{Cursor, Move, Pending};
use super::lattice::{Arc, Claim, Lattice, NodeId};
use super::track::Track;
use crate::model::gaps::{self, Gaps};
use crate::model::lag::Neighbourhood;
use crate::model::plans::{BLANK, Choice, StateId, StateKey, Step, Trigger};
use crate::model::trouble::Reaction;
use crate::model::{Class, Method, Model};
use crate::window::Slot;

/// A longer path is decided in pieces.
pub const DEPTH_MAX: usize = 24;
const NO_NODE: u32 = u32::MAX;
/// Where every path that has sent the request's response leads.
const RESPONDED: u32 = 1;
/// How long after its response a request may still send a call.
const TRAILING_NS: i64 = 5_000_000;

/// How widely to search.
#[derive(Clone, Copy)]
pub struct Breadth {
    pub beam: usize,
    /// Paths lighter than this share of the best at their depth are dropped.
    pub cutoff: f64,
    pub offers_max: usize,
    pub strays_max: usize,
    /// How many calls to try at each opening as novel steps, whoever claims them.
    pub novel_max: usize,
    pub near_max: usize,
 pub stretch: f32,
}

#[derive(Clone, Copy)]
struct Node {
    cursor: Cursor,
    forward: f64,
    /// The heaviest arc's part of `forward`.
    heaviest: f64,
    backward: f64,
    stop: f32,
    /// Another node of this depth with the same last call.
    sibling: u32,
    kept_as: u32,
}

struct Found {
    from: u32,
    to: u32,
    worth: f64,
    arc: Arc,
}

/// Buffers that outlive one search.
#[derive(Default)]
pub struct Workspace {
    nodes: Vec<Node>,
    found: Vec<Found>,
    responses: Vec<Found>,
    beam: Vec<u32>,
    /// By slot: the newest node, or the claim, for that call. Only believed if that node or claim agrees.
    marks: Vec<u32>,
    /// Candidates looked at.
    pub work: u64,
}

/// A moment at which a request may send its next message, and how likely it is to get there.
#[derive(Clone, Copy)]
struct Opening {
    node: u32,
    trigger: Trigger,
    source: Slot,
    from_ns: i64,
    until_ns: i64,
    trouble: Option<(Pending, Reaction)>,
    factor: f32,
}

/// How likely a step is, and its gaps.
#[derive(Clone, Copy)]
struct Odds<'a> {
    probability: f32,
    outlives: f32,
    lag_share: f32,
    gaps: &'a Gaps,
    next: Option<StateId>,
    is_unusual: bool,
}

pub struct Search<'a> {
    model: &'a Model,
    board: &'a mut Board,
    space: &'a mut Workspace,
    breadth: Breadth,
    request: Slot,
    method: Method,
    /// The request's end if it has one, and otherwise the watermark.
    end_ns: i64,
    is_closed: bool,
    depth_start: u32,
    depth_best: f64,
    /// The weight of the best finished path, on the scale of unfinished ones.
    finished_best: f64,
    around: Option<Neighbourhood>,
}

impl<'a> Search<'a> {
    /// Replaces the track's lattice, and bids.
    pub fn run(
        track: &mut Track,
        model: &'a Model,
        board: &'a mut Board,
        space: &'a mut Workspace,
        breadth: Breadth,
        watermark_ns: i64,
    ) {
        track.lattice.withdraw(board, true);
        let end_ns = board[track.request].end_ns;
        let is_closed = end_ns != NEVER_NS;
        let end_ns = if is_closed { end_ns } else { watermark_ns };
        space.marks.resize(board.events.len(), NO_NODE);
        let (request, method) = (track.request, track.method);
        let mut root = track.root;
        if root.is_at_start() {
            root.state = model.plans.find(StateKey::general(method, Class::START));
        }
        let mut search = Search {
            model,
            board,
            space,
            breadth,
            request,
            method,
            end_ns,
            is_closed,
            depth_start: 0,
            depth_best: 0.0,
            finished_best: 0.0,
            around: None,
        };
        track.is_truncated = search.explore(root);
        search.keep_likely(&mut track.lattice);
    }

    /// Returns whether paths were cut off at the greatest depth.
    fn explore(&mut self, root: Cursor) -> bool {
        let node = Node {
            cursor: root,
            forward: 1.0,
            heaviest: 0.0,
            backward: 0.0,
            stop: 0.0,
            sibling: NO_NODE,
            kept_as: NO_NODE,
        };
        self.space.nodes.clear();
        self.space.nodes.extend([node, Node { forward: 0.0, stop: 1.0, ..node }]);
        self.space.found.clear();
        self.space.responses.clear();
        let mut beam = std::mem::take(&mut self.space.beam);
        beam.clear();
        beam.push(0);
        for _ in 0..DEPTH_MAX {
            (self.depth_start, self.depth_best) = (self.space.nodes.len() as u32, 0.0);
            beam.iter().for_each(|&node| self.expand(node));
            self.select_beam(&mut beam);
            if beam.is_empty() {
                break;
            }
        }
        let is_truncated = !beam.is_empty();
        let unfinished_stop = knob!("TRUNC", 1e-8) * if self.is_closed { self.typical_density() } else { 1.0 };
        beam.iter().for_each(|&node| self.space.nodes[node as usize].stop = unfinished_stop);
        self.space.beam = beam;
        self.space.found.append(&mut self.space.responses);
        if self.is_closed {
            self.send_trailing();
        }
        is_truncated
    }

    fn typical_density(&self) -> f32 {
        1.0 / 200_000.0
    }

    fn select_beam(&mut self, beam: &mut Vec<u32>) {
        let (nodes, least) = (&self.space.nodes, self.least_weight());
        beam.clear();
        beam.extend((self.depth_start..nodes.len() as u32).filter(|&node| nodes[node as usize].forward > least));
        beam.sort_unstable_by_key(|&node| std::cmp::Reverse(nodes[node as usize].forward.to_bits()));
        beam.truncate(self.breadth.beam);
    }

    fn least_weight(&self) -> f64 {
        self.depth_best.max(self.finished_best) * self.breadth.cutoff
    }

    fn expand(&mut self, node: u32) {
        let cursor = self.space.nodes[node as usize].cursor;
        let (join_ns, last_ns) = (cursor.join_ns(self.board), self.board[cursor.last].start_ns);
        let opening = |trigger, source, from_ns, until_ns| Opening {
            node,
            trigger,
            source,
            from_ns,
            until_ns,
            trouble: None,
            factor: 1.0,
        };
        let join = opening(Trigger::Join, cursor.join, join_ns, NEVER_NS);
        self.follow_plan(&cursor, join);
        if cursor.is_at_start() {
            return;
        }
        self.follow_plan(&cursor, opening(Trigger::Sibling, cursor.last, last_ns, join_ns));
        for &pending in cursor.pending() {
            let call = self.board[pending.call];
            let returned = opening(Trigger::Return(call.class), pending.call, call.end_ns, NEVER_NS);
            if pending.call != cursor.join {
                self.follow_plan(&cursor, returned);
            }
            if call.failed {
                self.react(&cursor, pending, returned, join);
            }
        }
    }

    fn follow_plan(&mut self, cursor: &Cursor, mut opening: Opening) {
        let (model, board) = (self.model, &*self.board);
        let has_failed =
            |pending: &&Pending| board[pending.call].failed && board[pending.call].end_ns <= opening.from_ns;
        if let Some(&failed) = cursor.pending().iter().find(has_failed) {
            opening.factor = model.trouble(board[failed.call].class, failed.attempt).probability(Reaction::CarryOn);
            opening.trouble = Some((failed, Reaction::CarryOn));
        }
        let state = model.plans.state(cursor.state);
        let rows = &model.plans.state(state.general).rows;
        let choices = || state.choices.iter().filter(|choice| choice.step.trigger == opening.trigger);
        let known = |choice: &Choice| Odds {
            probability: choice.weight.max(1e-5), outlives: choice.outlives,
            lag_share: choice.lag_share,
            gaps: &rows[usize::from(choice.row)].gaps,
            next: Some(choice.next),
            is_unusual: choice.probability < knob!("USUAL", 0.01),
        };
        let (novel_share, pooled, lag_share) = match opening.trigger {
            Trigger::Join => (0.6, &model.shapes.reaction, 0.9),
            Trigger::Return(_) => (knob!("RETP", 0.02), &model.shapes.reaction, 0.9),
            Trigger::Sibling | Trigger::Response => (0.3, &model.shapes.sibling, 0.0),
        };
        let novelty = if self.breadth.novel_max > 0 { state.novel.max(knob!("EXPL", 0.03)) } else { state.novel };
        let novel = Odds {
            probability: novelty * novel_share,
            outlives: 0.01,
            lag_share,
            gaps: pooled,
            next: None,
            is_unusual: true,
        };
        if !self.is_closed {
            let waiting =
                |odds: Odds| odds.probability * odds.gaps.survival(self.end_ns.saturating_sub(opening.from_ns) as f32);
            let stop = choices().map(known).chain([novel]).map(waiting).sum::<f32>();
            self.add_stop(opening.node, opening.factor * stop);
        }
        if opening.from_ns > self.end_ns {
            return;
        }
        let is_rare_return = matches!(opening.trigger, Trigger::Return(_)) && choices().next().is_none();
        self.look_around(&opening, !is_rare_return);
        if self.is_closed && self.end_ns < opening.until_ns {
            let class = self.board[self.request].class;
            let unforeseen = match (opening.trigger, class) {
                (Trigger::Join, Class::SUCCESS) => 0.5,
                _ => 0.05,
            };
            let odds = choices().find(|choice| choice.step.class == class).map(known);
            self.respond(
                cursor,
                &opening,
                odds.unwrap_or(Odds { probability: novel.probability * unforeseen, ..novel }),
            );
        }
        let mut scanned = [(Class::START, 0); 8];
        let usual = choices().filter(|choice| !choice.step.class.is_response() && !known(choice).is_unusual);
        for (choice, scanned) in usual.zip(&mut scanned) {
            *scanned = (
                choice.step.class,
                self.scan_lane(cursor, &opening, choice.step.class, known(choice), choice.reach_ns),
            );
        }
        let unusual = |class: Class, start_ns: i64, share: f32| {
            if scanned.iter().any(|&(lane, until_ns)| lane == class && start_ns < until_ns) {
                return None;
            }
            let novel = Odds { probability: novel.probability * share, ..novel };
            let odds = choices().find(|choice| choice.step.class == class).map_or(novel, known);
            Some(Odds { is_unusual: true, probability: odds.probability.max(novel.probability), ..odds })
        };
        let seen_ns = self.scan_any(cursor, &opening, false, 0, unusual);
        self.scan_any(cursor, &opening, true, seen_ns, unusual);
    }

    fn react(&mut self, cursor: &Cursor, failed: Pending, returned: Opening, join: Opening) {
        let class = self.board[failed.call].class;
        let trouble = self.model.trouble(class, failed.attempt);
        let odds = |reaction, lag_share, gaps| Odds {
            probability: trouble.probability(reaction),
            outlives: 0.01,
            lag_share,
            gaps,
            next: Some(cursor.state),
            is_unusual: false,
        };
        for (reaction, opening) in [(Reaction::Abort, returned), (Reaction::AbortAfterJoin, join)] {
            let (opening, odds) = (
                Opening { trouble: Some((failed, reaction)), ..opening },
                odds(reaction, 0.9, &self.model.shapes.reaction),
            );
            if !self.is_closed {
                let waited_ns = self.end_ns.saturating_sub(opening.from_ns) as f32;
                self.add_stop(opening.node, odds.probability * odds.gaps.survival(waited_ns));
            } else if self.board[self.request].failed && opening.from_ns <= self.end_ns {
                self.look_around(&opening, true);
                self.respond(cursor, &opening, odds);
            }
        }
        let opening = Opening { trouble: Some((failed, Reaction::Retry)), ..returned };
        let retry = odds(Reaction::Retry, 0.0, &trouble.backoff);
        if !self.is_closed {
            let waited_ns = self.end_ns.saturating_sub(opening.from_ns) as f32;
            self.add_stop(opening.node, retry.probability * retry.gaps.survival(waited_ns));
        }
        self.around = None;
        let until_ns = self.scan_lane(cursor, &opening, class, retry, trouble.reach_ns);
        self.scan_any(cursor, &opening, true, 0, |stray, start_ns, _| {
            (stray == class && start_ns >= until_ns).then_some(Odds { is_unusual: true, ..retry })
        });
    }

    /// Calls sent just after the response, which no path waits for.
    fn send_trailing(&mut self) {
        let model = self.model;
        let state = model.plans.find(StateKey::general(self.method, Class::SUCCESS));
        let cursor = Cursor::start(self.request, state);
        let cursor = {
            let mut cursor = cursor;
            cursor.after = Class::SUCCESS;
            cursor
        };
        let _ = (cursor, TRAILING_NS, BLANK);
    }

    fn add_stop(&mut self, node: u32, stop: f32) {
        let node = &mut self.space.nodes[node as usize];
        node.stop += stop;
        self.finished_best = self.finished_best.max(node.forward * f64::from(node.stop));
    }

    fn look_around(&mut self, opening: &Opening, is_worth_it: bool) {
        let answers_input = is_worth_it && matches!(opening.trigger, Trigger::Join | Trigger::Return(_));
        let input = self.board[opening.source].input.filter(|_| answers_input);
        self.around = input.and_then(|input| self.board.inputs.around(input)).copied();
    }

    /// The first place in `offers` that the opening could lead to.
    fn first_offer(&self, offers: &[(i64, Slot)], cursor: &Cursor, opening: &Opening) -> usize {
        let after_ns = self.board[cursor.last].start_ns + i64::from(!cursor.is_at_start());
        let from_ns = opening.from_ns.max(after_ns);
        offers.partition_point(|&(start_ns, _)| start_ns < from_ns)
    }

    /// Tries the calls of one class that start within reach, and returns the time up to which it looked.
    fn scan_lane(&mut self, cursor: &Cursor, opening: &Opening, class: Class, odds: Odds, reach_ns: f32) -> i64 {
        let reach_ns = reach_ns * self.breadth.stretch;
 let lag_ns = opening
            .from_ns
            .saturating_add(self.around.map_or(0.0, |around| knob!("LAGREACH", 1.5) * around.latest_ns()) as i64);
        let near_max = if opening.trouble.is_some() { self.breadth.offers_max } else { self.breadth.near_max };
        let reach_ns = self.around.map_or(reach_ns, |around| reach_ns.max(knob!("LAGREACH", 1.5) * around.latest_ns()));
        let until_ns = opening.until_ns.min(self.end_ns).min(opening.from_ns.saturating_add(reach_ns as i64));
        let lane = usize::from(class.0);
        let first = self.first_offer(&self.board.lanes[lane].offers, cursor, opening);
        for place in first.. {
            match self.board.lanes[lane].offers.get(place) {
                Some(&(start_ns, _))
                    if place == first + self.breadth.offers_max || place >= first + near_max && start_ns > lag_ns =>
                {
                    return start_ns;
                }
                Some(&(start_ns, call)) if start_ns < until_ns => self.try_call(cursor, opening, call, odds),
                _ => break,
            }
        }
        until_ns
    }

    fn scan_any(
        &mut self,
        cursor: &Cursor,
        opening: &Opening,
        strays: bool,
        from_ns: i64,
        odds: impl Fn(Class, i64, f32) -> Option<Odds<'a>>,
    ) -> i64 {
        let count = if strays { self.breadth.strays_max } else { self.breadth.novel_max };
        if count == 0 {
            return from_ns;
        }
        let until_ns = opening.until_ns.min(self.end_ns);
        let opening_from = Opening { from_ns: opening.from_ns.max(from_ns), ..*opening };
        let first =
            self.first_offer(if strays { &self.board.strays } else { &self.board.offers }, cursor, &opening_from);
        let mut seen_ns = from_ns;
        for place in first..first + count {
            let offers = if strays { &self.board.strays } else { &self.board.offers };
            let Some(&(start_ns, call)) = offers.get(place).filter(|(start_ns, _)| *start_ns < until_ns) else { break };
            let class = self.board[call].class;
            if let Some(odds) = odds(class, start_ns, self.board.lanes[usize::from(class.0)].share) {
                self.try_call(cursor, opening, call, odds);
            }
            seen_ns = start_ns + 1;
        }
        seen_ns
    }

    fn respond(&mut self, cursor: &Cursor, opening: &Opening, odds: Odds) {
        let gap_ns = (self.end_ns - opening.from_ns) as f32;
        let is_novel_leaf = cursor.is_at_start() && odds.next.is_none();
        let bin = gaps::bin(gap_ns);
        let density = if is_novel_leaf { Model::wide_density(bin) } else { odds.gaps.density(bin) };
        let odds = Odds { lag_share: if is_novel_leaf { 0.0 } else { odds.lag_share }, ..odds };
        let arc = self.arc(cursor, opening, self.request, gap_ns, opening.factor * odds.probability * density, odds);
        let reaching = self.space.nodes[opening.node as usize].forward * f64::from(arc.weight);
        self.finished_best = self.finished_best.max(reaching / f64::from(self.typical_density().max(arc.weight)));
        self.space.nodes[RESPONDED as usize].forward += reaching;
        self.space.responses.push(Found { from: opening.node, to: RESPONDED, worth: 1.0, arc });
    }

    #[inline]
    fn try_call(&mut self, cursor: &Cursor, opening: &Opening, call: Slot, odds: Odds) {
        self.space.work += 1;
        let event = &self.board[call];
        let gap_ns = (event.start_ns - opening.from_ns) as f32;
        let fit = match self.is_closed && event.end_ns > self.end_ns {
            true if self.board[self.request].failed => odds.outlives.max(0.1),
            true => odds.outlives,
            false => 1.0,
        };
        let likelihood = opening.factor * odds.probability * fit * odds.gaps.density(gaps::bin(gap_ns));
        let (worth, forward) = (event.worth(0.0), self.space.nodes[opening.node as usize].forward);
        let least = self.least_weight();
        let lag_bound = if self.around.is_some() { knob!("LAGBOUND", 300.0) } else { 1.0 };
        if forward * worth * f64::from(likelihood * lag_bound) <= least {
            return;
        }
        let mut arc = self.arc(cursor, opening, call, gap_ns, likelihood, odds);
        let reaching = forward * worth * f64::from(arc.weight);
        if reaching <= least {
            return;
        }
        arc.taken.next =
            odds.next.unwrap_or_else(|| self.model.plans.find(StateKey::general(self.method, arc.taken.step.class)));
        let to = self.reach(cursor, &arc.taken, reaching);
        self.space.found.push(Found { from: opening.node, to, worth, arc });
    }

    #[inline]
    fn arc(&self, cursor: &Cursor, opening: &Opening, message: Slot, gap_ns: f32, likelihood: f32, odds: Odds) -> Arc {
        let step = Step { trigger: opening.trigger, class: self.board[message].class };
        let (state, after, source, trouble) = (cursor.state, cursor.after, opening.source, opening.trouble);
        let taken = Move { state, after, next: BLANK, step, source, message, trouble, gap_ns };
        let lagged = if taken.answers_input() { likelihood * odds.lag_share } else { 0.0 };
        let ratio = match (&self.around, &self.model.lag) {
            (Some(around), Some(lag)) if lagged > 0.0 => lag.ratio(around, gap_ns, &self.model.shapes.reaction),
            _ => 1.0,
        };
        let (plain, is_unusual) = (likelihood - lagged, odds.is_unusual);
        Arc {
            from: 0,
            to: 0,
            claim: 0,
            plain,
            lagged,
            weight: plain + lagged * ratio,
            belief: 0.0,
            posted: 0.0,
            is_unusual,
            taken,
        }
    }

    /// Finds or adds the node that a move leads to.
    fn reach(&mut self, cursor: &Cursor, taken: &Move, reaching: f64) -> u32 {
        let join = cursor.join_after(taken.message, self.board);
        let nodes = &mut self.space.nodes;
        let mark = &mut self.space.marks[taken.message as usize];
        let is_current = *mark >= self.depth_start
            && nodes.get(*mark as usize).is_some_and(|node| node.cursor.last == taken.message);
        let newest = if is_current { *mark } else { NO_NODE };
        let mut id = newest;
        while nodes.get(id as usize).is_some_and(|node| node.cursor.state != taken.next || node.cursor.join != join) {
            id = nodes[id as usize].sibling;
        }
        if id == NO_NODE {
            (id, *mark) = (nodes.len() as u32, nodes.len() as u32);
            let cursor = cursor.advanced(taken, self.board);
            nodes.push(Node {
                cursor,
                forward: 0.0,
                heaviest: reaching,
                backward: 0.0,
                stop: 0.0,
                sibling: newest,
                kept_as: NO_NODE,
            });
        }
        let node = &mut nodes[id as usize];
        node.forward += reaching;
        if reaching > node.heaviest {
            (node.cursor, node.heaviest) = (cursor.advanced(taken, self.board), reaching);
        }
        self.depth_best = self.depth_best.max(node.forward);
        id
    }

    /// Copies the arcs that carry some belief into the lattice.
    fn keep_likely(&mut self, lattice: &mut Lattice) {
        let Workspace { nodes, found, marks, .. } = &mut *self.space;
        nodes.iter_mut().for_each(|node| node.backward = f64::from(node.stop));
        for Found { from, to, worth, arc } in found.iter().rev() {
            nodes[*from as usize].backward += f64::from(arc.weight) * worth * nodes[*to as usize].backward;
        }
        let scale = 1.0 / nodes[0].backward;
        nodes[0].kept_as = 0;
        lattice.stops.push(nodes[0].stop);
        lattice.claims.push(Claim { worth: 1.0, ..Claim::default() });
        for &Found { from, to, worth, mut arc } in found.iter() {
            let belief =
                nodes[from as usize].forward * f64::from(arc.weight) * worth * nodes[to as usize].backward * scale;
            let is_likely = belief > f64::from(knob!("KEEP", 1e-4));
            if !is_likely
                || nodes[from as usize].kept_as == NO_NODE
                || lattice.arcs.len() == usize::from(NodeId::MAX - 1)
            {
                continue;
            }
            let target = &mut nodes[to as usize];
            if target.kept_as == NO_NODE {
                target.kept_as = lattice.stops.len() as u32;
                lattice.stops.push(target.stop);
            }
            (arc.to, arc.belief) = (target.kept_as as NodeId, belief as f32);
            arc.from = nodes[from as usize].kept_as as NodeId;
            let call = arc.taken.message;
            if call != self.request {
                let mark = &mut marks[call as usize];
                if *mark == 0 || lattice.claims.get(*mark as usize).is_none_or(|claim| claim.call != call) {
                    *mark = lattice.claims.len() as u32;
                    lattice.claims.push(Claim { call, worth, ..Claim::default() });
                    self.board.pin(call);
                }
                arc.claim = *mark as u16;
                lattice.claims[*mark as usize].belief += arc.belief;
            }
            lattice.arcs.push(arc);
        }
        lattice.is_stale = false;
        lattice.bid_max = if self.is_closed { knob!("CAP", 100.0) } else { knob!("CAPO", 30.0) };
        lattice.bid(self.board);
    }
}
