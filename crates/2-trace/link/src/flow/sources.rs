//! Finds and weighs the nodes that an output may follow. The work for one output is bounded, however many wait.

use super::Flow;
use super::frontier::{Entry, enter, sample};
use super::graph::{Arc, Node, NodeId, PAST};
use super::order::{Context, context};
use super::pipelined::between_packets;
use super::plans::{FIRST_CALL, Output, Trigger, set_of};
use super::propagate::STOP;
use super::reaction::Reaction;
use super::ring::NONE;

/// How likely a node must be to act, to stay awake. That grows with the square of the crowd, up to a limit.
pub const AWAKE_MIN: f32 = 0.00096;
const CROWDING: f32 = 1e-6;
const AWAKE_MIN_MAX: f32 = 0.2;
/// A node dozes once it has been passed over so often, and has waited so long.
const OVERTAKEN_MAX: u8 = 4;
const NEW_PARTS: usize = 2;
/// How many nodes on either side are asked for the connection that they reuse.
const REUSE_REACH: NodeId = 8;
/// The share of its bid that ranks a source without the label that is wanted, since labels may be wrong or lacking.
const MISLABELLED_SHARE: f32 = 0.0034;
const UNLABELLED_SHARE: f32 = 0.03;
/// The same for a node whose requests have all ended.
const LIVE_SHARE_MIN: f32 = 7.2e-5;
/// The rest of its packet has yet to speak for a pipelined call, so its labels rank for this many times more.
const PIPELINED_ALLOWANCE: f32 = 20.0;

#[derive(Clone, Default)]
pub struct Source {
    pub node: NodeId,
    pub turn: u64,
    pub moves: std::ops::Range<usize>,
    /// How many it stands for, if it is a sample of a crowd.
    pub count: f32,
    /// One over the weight of its other uses.
    pub offer: f32,
    /// Its bid from timing alone; with evidence; and with some allowance for wrong labels.
    pub timed: f32,
    pub bid: f32,
    pub rank: f32,
    /// Of its likeliest stance.
    pub best: Reaction,
    pub context: Context,
    pub factor: f32,
    /// What the neighbouring outputs say of its input, and the part of the factor that is for that.
    pub lag: f32,
    pub by_lag: f32,
    /// The part that is from the call before the output in its packet.
    pub in_packet: f32,
}

/// From one stance of a source.
#[derive(Clone, Copy)]
pub struct Move {
    pub arc: Arc,
    pub rank: f32,
    pub draft: Option<usize>,
}

#[derive(Default)]
pub struct Sources {
    /// The dozing and then the awake, each oldest first, and then those that evidence points at.
    pub all: Vec<Source>,
    pub moves: Vec<Move>,
    /// The sums of their bids from timing alone, and with evidence.
    pub timed: f32,
    pub bids: f32,
    /// A buffer.
    places: Vec<usize>,
}

/// The output in hand.
pub struct Target {
    pub id: NodeId,
    pub node: Node,
    pub output: Output,
}

impl Flow {
    /// Looks at about `scanned` nodes of the frontier.
    pub(super) fn find_sources(&mut self, target: &Target, scanned: usize, sources: &mut Sources) {
        sources.all.clear();
        sources.moves.clear();
        if scanned > 0 {
            let class = target.node.class;
            let dozing = std::mem::take(self.frontier.dozing(class));
            *self.frontier.dozing(class) = self.scan(dozing, false, scanned / 2, target, sources);
            let awake = std::mem::take(&mut self.frontier.awake);
            self.frontier.awake = self.scan(awake, true, scanned, target, sources);
            self.add_freed(target, sources);
            if self.graph.shares_packet_with_last(target.id) {
                for id in self.inputs.after(self.graph.nodes[target.id - 1].prompt).into_iter().flatten() {
                    self.add_source(id, target, sources);
                }
            }
            self.waits.due(&target.node).into_iter().for_each(|input| self.add_source(input, target, sources));
        }
        for place in 0..self.pools.near.len() {
            self.add_source(self.pools.near[place].node, target, sources);
        }
        self.add_named(target, sources);
        self.appraise(target, sources);
    }

    /// Returns the entries that stay.
    fn scan(
        &mut self,
        mut entries: Vec<Entry>,
        are_awake: bool,
        scanned: usize,
        target: &Target,
        sources: &mut Sources,
    ) -> Vec<Entry> {
        let (part, served_turn, class) = (scanned.div_ceil(8), self.frontier.served_turn, set_of(target.node.class));
        // By the end of a turn, the node that has put a call in a buffer is no longer among the newest.
        let class = if target.node.is_pipelined && target.node.clues.naming == 0 { !0 } else { class };
        // The newest may take any step, or none could ever be learned.
        let first_new = entries.len().saturating_sub(if are_awake { part * NEW_PARTS / 2 } else { 0 });
        let mut places = std::mem::take(&mut sources.places);
        places.clear();
        let is_wanted = |place: usize, it: &Entry| it.classes & class != 0 || it.classes == 0 || place >= first_new;
        places.extend(entries.iter().enumerate().filter(|&(place, entry)| is_wanted(place, entry)).map(|it| it.0));
        let (near, newest) = match are_awake {
            true => (places.partition_point(|&place| entries[place].turn < served_turn).saturating_sub(part), 4 * part),
            false => (part, 2 * part),
        };
        let awake_min = (AWAKE_MIN + CROWDING * places.len().pow(2) as f32).min(AWAKE_MIN_MAX);
        let mut first_gone = entries.len();
        for (wanted, count) in sample(places.len(), part, near, newest, target.node.sent.outputs as usize * 7919) {
            let place = places[wanted];
            let entry @ Entry { node: id, turn, classes } = entries[place];
            let mut stays = (classes != 0 || place >= first_new)
                && self.graph.nodes[id].standing.turn == turn
                && self.consider(id, count as f32, awake_min, target, sources);
            if let Some(source) = sources.all.last().filter(|it| stays && are_awake && it.node == id) {
                let standing = &mut self.graph.nodes[id].standing;
                standing.overtaken =
                    standing.overtaken.saturating_add(if served_turn > turn { count.min(255) as u8 } else { 0 });
                if standing.overtaken >= OVERTAKEN_MAX && source.best.arc.bin >= self.model.plans.pace.wait_bin {
                    stays = false;
                    match self.model.plans[source.best.state].class_after_wait() {
                        class @ FIRST_CALL.. => {
                            enter(self.frontier.dozing(class), Entry { classes: set_of(class), ..entry })
                        }
                        _ => standing.turn = 0,
                    }
                }
            }
            if !stays {
                (entries[place].node, first_gone) = (NONE, first_gone.min(place));
            }
        }
        entries.extract_if(first_gone.., |entry| entry.node == NONE).for_each(drop);
        sources.places = places;
        entries
    }

    /// Adds the calls whose connections were used again at about this time.
    fn add_freed(&mut self, target: &Target, sources: &mut Sources) {
        if self.frontier.awake.len() <= 8 {
            return;
        }
        for near in target.id.saturating_sub(REUSE_REACH)..=target.id + REUSE_REACH {
            let freed = self.graph.nodes.get(near).map_or(NONE, |node| node.clues.reuses);
            if freed < target.id && self.graph.nodes.get(freed).is_some_and(|it| self.graph.gates[it.gate].missing == 0)
            {
                self.add_source(freed, target, sources);
            }
        }
    }

    /// Adds its kin, its thread's last message, and the latest nodes of the request that it names.
    fn add_named(&mut self, target: &Target, sources: &mut Sources) {
        let clues = target.node.clues;
        self.add_source(clues.kin, target, sources);
        let on_thread = self.evidence.follow_thread(target.id, &target.node);
        self.add_source(on_thread, target, sources);
        let (request, most) = self.graph.nodes.get(clues.kin).map_or((clues.request, 16), |kin| (kin.owner().0, 4));
        let mut list = self.graph.requests.get(request).map_or(NONE, |request| request.holders);
        for _ in 0..most {
            let Some(&(holder, rest)) = self.graph.cells.get(list) else { break };
            self.add_source(holder, target, sources);
            list = if self.graph.nodes.get(holder).is_some_and(|it| it.is_anchor) { NONE } else { rest };
        }
    }

    fn add_source(&mut self, id: NodeId, target: &Target, sources: &mut Sources) {
        let is_due = || id == target.node.clues.kin || self.pools.near.iter().any(|it| it.node == id);
        if self.graph.nodes.get(id).is_some_and(|it| !it.standing.is_spent || is_due()) {
            match sources.all.iter_mut().find(|source| source.node == id) {
                Some(source) => source.count = 1.0,
                None => _ = self.consider(id, 1.0, AWAKE_MIN, target, sources),
            }
        }
    }

    /// Weighs one node as the predecessor. Returns whether it is to stay awake.
    fn consider(&mut self, id: NodeId, count: f32, awake_min: f32, target: &Target, sources: &mut Sources) -> bool {
        let (graph, plans, to) = (&self.graph, &mut self.model.plans, &target.node);
        let (node, named) = (&graph.nodes[id], graph.requests.get(to.clues.request));
        let (mut source, first_move) =
            (Source { node: id, turn: node.standing.turn, count, ..Source::default() }, sources.moves.len());
        let (mut waiting, mut stopping, mut alert, mut best) = (0.0, STOP, 0.0, 0.0);
        for place in 0..node.stances {
            let stance = graph.stance(node, place);
            let reaction = Reaction::of(graph, plans, id, stance, to.at_ns, &target.output);
            let reaction = reaction.in_queue(to, &self.pools.near, plans);
            let (live, weight) = (stance.live.max(LIVE_SHARE_MIN * stance.mass), reaction.arc.weight);
            let timed = live * weight;
            waiting += live * (reaction.soon + reaction.later);
            stopping += live * plans[stance.state].stop_chance();
            alert += live * reaction.soon;
            source.timed += timed;
            if timed > best {
                (best, source.best) = (timed, reaction);
            }
            let (bid, allowance) = match named {
                None => (timed, 0.0),
                Some(request) if request.method != plans[stance.state].place.method => (timed * to.clues.doubt, 0.0),
                Some(_) => {
                    let own = graph.labels[id][PAST].get(to.clues.request, place.into());
                    let faint = if node.is_pipelined { (PIPELINED_ALLOWANCE * own).min(0.5) } else { 0.0 };
                    let label = own + stance.unknown * to.guess;
                    (
                        timed * to.clues.doubt + label * weight,
                        (MISLABELLED_SHARE * live + UNLABELLED_SHARE * stance.unknown + faint) * weight,
                    )
                }
            };
            let rank = bid + if node.is_anchor { 0.0 } else { allowance };
            if rank > 0.0 {
                (source.bid, source.rank) = (source.bid + bid, source.rank + rank);
                sources.moves.push(Move { arc: Arc { stances: [place, 0], ..reaction.arc }, rank, draft: None });
            }
        }
        let standing = &mut self.graph.nodes[id].standing;
        let offer = (waiting + standing.used + stopping).recip();
        if source.timed > 0.0 {
            sources.all.push(Source { moves: first_move..sources.moves.len(), offer, ..source });
        }
        standing.is_spent = waiting * offer < 0.3 * AWAKE_MIN && standing.used > STOP;
        let stays = alert * offer > awake_min;
        if !stays {
            (standing.turn, standing.leak) = (0, standing.leak + alert);
        }
        stays
    }

    /// Weighs each source's circumstances and evidence.
    fn appraise(&mut self, target: &Target, sources: &mut Sources) {
        let Target { id, node, .. } = target;
        // The lag tells rival sources apart. Until it is trusted, only lessons need it.
        let is_plain = sources.all.len() <= 1 || !(self.model.lag.is_trusted() || node.teaches);
        let around = (!is_plain).then(|| self.model.lag.around(&self.graph, *id, node.class, node.sent.inputs));
        let by_wait = self.waits.densities(&target.node, self.model.classes[target.node.class].interval_us);
        let neighbour = self.graph.neighbour_in_packet(target.id, PAST);
        (sources.timed, sources.bids) = (0.0, 0.0);
        for source in &mut sources.all {
            source.context =
                context(&self.graph, &self.graph.nodes[source.node], &source.best, target.id, &target.node);
            let by_order = self.model.order.of(source.context);
            source.lag = around.as_ref().map_or(0.0, |it| self.model.lag.evidence(it, source.best.served_input()));
            source.by_lag = self.model.lag.factor(source.lag);
            source.factor = by_order * source.by_lag * self.evidence.factor(&self.graph, source.node, &target.node);
            source.in_packet =
                neighbour.as_ref().map_or(1.0, |it| it.factor(&self.graph, source.node, source.best.served_input()));
            source.factor *= source.in_packet;
            if source.best.arc.trigger == Trigger::Sent {
                source.factor *=
                    between_packets(&self.graph.nodes[source.node], &target.node, self.model.plans.pace.typical_ns);
            }
            if let (Some(by_wait), Some(input)) = (&by_wait, self.graph.nodes.get(source.best.cause))
                && source.best.arc.trigger != Trigger::Sent
            {
                let planned = source.best.arc.weight;
                source.factor *= by_wait(self.graph.gates[input.gate].at_ns, planned) / planned;
            }
            source.timed *= source.in_packet * source.offer * source.count;
            source.bid *= source.factor * source.offer;
            source.rank *= source.factor * source.offer;
            sources.timed += source.timed * by_order * source.by_lag;
            sources.bids += source.bid * source.count;
        }
    }
}
