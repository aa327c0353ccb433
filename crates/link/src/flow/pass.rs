//! One pass over a process's messages in order of time, which offers each call to the requests that may have made it.

use reqpath_records::{Kind, Span};

use super::Flow;
use super::board::NEVER_NS;
use super::cues::{self, Cues};
use super::lattice::{Arc, Claim, Node};
use super::progress::{JOB, Progress, Trigger};
use super::source::{NOBODY, SourceId, Token};
use super::track::TrackId;
use crate::model::{Class, Method, gaps};
use crate::window::{Phase, Slot, Window, clamp_time};
use crate::x;

/// Calls that start together, as in one packet, are moved this far apart.
const TIE_STEP_NS: i64 = 2500;
const TIE_SPREAD_NS_MAX: i64 = 50_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Turn {
    Return,
    Arrival,
    /// On a coarse clock, a call that took no time comes before one that it may have set off.
    Instant,
    Send,
    Response,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Message {
    at_ns: i64,
    turn: Turn,
    slot: Slot,
}

/// One source's offer for a call.
#[derive(Clone, Copy)]
pub struct Offer {
    source: SourceId,
    first_density: u32,
    is_input: bool,
    scale: f32,
    factor: f32,
    bid: f32,
    plain: f32,
    /// The belief that it waits to make a call of this class.
    waiting: f32,
    cues: Cues,
}

#[derive(Clone, Copy)]
pub struct Move {
    track: TrackId,
    offer: u32,
    token: u32,
    mass: f32,
    weight: f32,
}

pub fn start_of(span: &Span, slot: Slot, is_finished: bool) -> Message {
    let is_instant = is_finished && span.end_ns.is_some_and(|end_ns| end_ns <= span.start_ns);
    let turn = match span.kind {
        Kind::Server => Turn::Arrival,
        Kind::Client if is_instant => Turn::Instant,
        Kind::Client => Turn::Send,
    };
    Message { at_ns: clamp_time(span.start_ns), turn, slot }
}

pub fn end_of(span: &Span, slot: Slot, is_new: bool) -> Option<Message> {
    let turn = if span.kind == Kind::Server { Turn::Response } else { Turn::Return };
    let was_instant = is_new && turn == Turn::Return && span.last_ns() == span.start_ns;
    (span.end_ns.is_some() && !was_instant).then(|| Message { at_ns: clamp_time(span.last_ns()), turn, slot })
}

impl Flow {
    pub(super) fn pass(&mut self, window: &Window) {
        let mut messages = std::mem::take(&mut self.messages);
        messages.sort_unstable_by_key(|message| message.at_ns);
        for tied in messages.chunk_by_mut(|a, b| a.at_ns == b.at_ns).filter(|tied| tied.len() > 1) {
            tied.sort_unstable_by_key(|&Message { turn, slot, .. }| {
                let span = window.span(slot);
                (turn, span.start_ns, span.local.port, span.peer.port, span.seq, slot)
            });
        }
        for Message { at_ns, turn, slot } in messages.drain(..) {
            let is_call = matches!(turn, Turn::Send | Turn::Instant);
            let is_tied = is_call && std::mem::replace(&mut self.last_sent_ns, at_ns) == at_ns;
            let step_ns = if is_tied && self.server.now.wall_ns - at_ns < TIE_SPREAD_NS_MAX { TIE_STEP_NS } else { 1 };
            // A span that comes late is taken at its own time.
            self.server.advance(if (0..2 * TIE_SPREAD_NS_MAX).contains(&(self.server.now.wall_ns - at_ns)) {
                self.server.now.wall_ns + step_ns
            } else {
                at_ns
            });
            match turn {
                Turn::Arrival => self.arrive(slot, window),
                Turn::Send => self.send(slot, is_tied, window),
                Turn::Instant => {
                    self.send(slot, is_tied, window);
                    self.server.advance(self.server.now.wall_ns + 1);
                    self.take_return(slot, window);
                }
                Turn::Return => self.take_return(slot, window),
                Turn::Response => self.respond(slot, window),
            }
        }
        self.messages = messages;
    }

    fn next_input(&mut self) -> u32 {
        self.inputs = self.inputs.wrapping_add(1);
        self.inputs
    }

    /// Call it once the source has its tokens.
    fn open_source(&mut self, id: SourceId) {
        let source = &mut self.board.sources[id as usize];
        source.regroup();
        (source.at, source.gone) = (self.server.now, 0.0);
        self.server.backlog += source.owed(&self.model.plans, source.at);
        if !std::mem::replace(&mut source.is_alert, true) {
            self.alert.push(id);
        }
        for token in &source.tokens {
            if token.track != NOBODY {
                self.tracks[token.track as usize].note_source(id);
            }
            for &call in &token.open_calls {
                let watchers = &mut self.board.events[call as usize].watchers;
                if watchers.last() != Some(&id) {
                    watchers.push(id);
                }
            }
        }
    }

    fn arrive(&mut self, slot: Slot, window: &Window) {
        let method = Method(self.model.methods.place(window.span(slot).method));
        let id = self.free_tracks.pop().unwrap_or_else(|| {
            self.tracks.push(Default::default());
            self.tracks.len() as u32 - 1
        });
        let (progress, input) = (Progress::start(method), self.next_input());
        let track = &mut self.tracks[id as usize];
        track.lattice.reset();
        track.sources.clear();
        track.facts.clear();
        (track.request, track.method, track.start) = (slot, method, self.server.now);
        (track.is_closed, track.was_cut, track.cut_confidence) = (false, false, 1.0);
        self.live.push(id);
        let (context, open_calls) = (self.model.plans.find(method, &progress), Default::default());
        self.board.sources[2 * slot as usize].tokens.push(Token {
            track: id,
            node: 0,
            mass: 1.0,
            carry: 1.0,
            context,
            progress,
            open_calls,
        });
        let event = &mut self.board[slot];
        (event.start, event.input, event.track) = (self.server.now, input, id);
        self.open_source(2 * slot);
    }

    fn take_return(&mut self, slot: Slot, window: &Window) {
        let (now, input, id) = (self.server.now, self.next_input(), 2 * slot + 1);
        if x!("ORACLE", 0.0) > 0.0 {
            let fact = super::track::Fact { end: now, failed: window.span(slot).failed(), ..self.fact(slot) };
            self.truth.entry(self.board[slot].tag).or_default().push(fact);
        }
        let (event, plans) = (&mut self.board.events[slot as usize], &self.model.plans);
        (event.end, event.failed, event.input) = (now, window.span(slot).failed(), input);
        event.end_thread = window.span(slot).end_thread;
        let mut moved = std::mem::take(&mut self.board.sources[id as usize].tokens);
        for watcher in event.watchers.drain(..) {
            let source = &mut self.board.sources[watcher as usize];
            let (scale, at, earlier) = (1.0 / source.total(plans, now), source.at, moved.len());
            for mut token in source.tokens.extract_if(.., |token| token.open_calls.contains(&slot)) {
                token.open_calls.retain(|call| *call != slot);
                let context = &plans.contexts[token.context as usize];
                let silent = context.silent(context.gap_ns(at, now) as f32);
                source.gone += token.mass * silent;
                (token.mass, token.carry) = (token.mass * silent * scale, token.carry * silent);
                token.progress = token.progress.after_return(event.class, event.failed, token.open_calls.len());
                let method = self.tracks.get(token.track as usize).map_or(JOB, |track| track.method);
                token.context = plans.find(method, &token.progress);
                moved.push(token);
            }
            if moved.len() > earlier {
                source.regroup();
            }
        }
        let mass: f32 = moved.iter().map(|token| token.mass).sum();
        self.board.work += moved.len() as u64;
        self.board.sources[id as usize].tokens = moved;
        if mass > 0.0 {
            let backlog = self.server.backlog;
            self.open_source(id);
            self.board.sources[id as usize].gone = (1.0 - mass).max(0.0);
            self.server.backlog = backlog + mass.min(1.0) * (self.server.backlog - backlog);
        }
    }

    /// Asks each alert source for its offer, and puts to sleep those that will make no more.
    fn gather_offers(&mut self, class: Class, call: Slot, is_tied: bool) {
        let Flow { alert, offers, densities, model, board, server, clock, tracks, .. } = self;
        let (plans, share, now) = (&model.plans, board.lanes[usize::from(class.0)].share, server.now);
        let (faint, mut backlog) = (x!("FAINT", 1e-3) * self.coarseness, 0.0);
        offers.clear();
        densities.clear();
        alert.retain(|&id| {
            let source = &mut board.sources[id as usize];
            let is_input = id % 2 == 1 || board.events[id as usize / 2].class.is_response();
            let (mut silent, mut calling, mut prompt, mut density, mut later, first) =
                (0.0, 0.0, 0.0, 0.0, 0.0, densities.len());
            for &(context, mass) in &source.groups {
                let context = &plans.contexts[context as usize];
                let gap_ns = clock.gap_ns(0, context.gap_ns(source.at, now), [id, call]);
                let (silence, mut odds) =
                    (context.silence[gaps::bin(gap_ns)], plans.odds(context, class, share, gap_ns));
                odds[0] *= if context.is_wall { 1.0 } else { server.speed };
                // Calls of many requests share a packet too, so that is not the evidence that so short a gap would be.
                if is_tied && !is_input {
                    odds[0] = odds[0].min(odds[1] / plans.typical_ns());
                }
                (silent, calling, prompt) =
                    (silent + mass * silence[0], calling + mass * silence[1], prompt + mass * silence[2]);
                (density, later) = (density + mass * odds[0], later + mass * odds[1]);
                densities.push(odds[0]);
            }
            board.work += source.groups.len() as u64 + 1;
            let (scale, busy) = (1.0 / (silent + source.gone).max(1e-20), f32::max(calling, prompt));
            backlog += prompt * scale;
            let is_young = ((now.served_ns - source.at.served_ns) as f32) < x!("AT", 5.0) * plans.typical_ns();
            source.is_alert =
                silent * scale > faint && (busy * scale > x!("AWAKE", 0.003) * self.coarseness || is_young);
            if source.is_alert {
                let bid = density * scale;
                offers.push(Offer {
                    source: id,
                    first_density: first as u32,
                    is_input,
                    scale,
                    factor: 1.0,
                    bid,
                    plain: bid,
                    waiting: later * scale,
                    cues: Cues::default(),
                });
            } else if silent * scale <= faint {
                for token in source.tokens.drain(..).filter(|token| token.track != NOBODY) {
                    let context = &plans.contexts[token.context as usize];
                    tracks[token.track as usize].lattice.nodes[token.node as usize].leak +=
                        token.carry * context.silent(context.gap_ns(source.at, now) as f32) * scale.min(1.0);
                }
                source.groups.clear();
            }
            source.is_alert
        });
        server.backlog = backlog;
    }

    /// Shares out the sum of the offers again, by what else speaks for each.
    fn weigh_cues(&mut self, call: Slot) {
        let Flow { offers, board, model, .. } = self;
        let event = &board[call];
        let all: f32 = offers.iter().filter(|it| it.is_input).map(|it| it.waiting).sum();
        let (table, mut plain, mut cued, mut ahead) = (model.cues.of(event.class), 0.0, 0.0, 0.0);
        for offer in offers.iter_mut() {
            let source = &board[offer.source / 2];
            if offer.is_input {
                let behind = all - ahead - offer.waiting;
                let rank = [0.1, 0.35, 0.75, 1.5, 3.0, 6.0, 15.0].iter().filter(|&&least| ahead > least).count();
                let back = [0.35, 1.5].iter().filter(|&&least| behind > least).count();
                offer.cues[cues::ORDER] = (1 + rank * 3 + back) as u8;
                ahead += offer.waiting;
                let step = source.input.wrapping_sub(self.served.0) as i32;
                offer.cues[cues::NEIGHBOUR] = (if self.served.1 > 0.6 { 16 } else { 0 } + 7 + step.clamp(-6, 6)) as u8;
            }
            if !source.class.is_response() {
                offer.cues[cues::CONNECTION] =
                    1 + u8::from(source.connection == event.connection) + 2 * u8::from(source.class == event.class);
            }
            if event.thread != 0 {
                let same = [source.thread, source.end_thread].map(|thread| u8::from(thread == event.thread));
                offer.cues[cues::THREAD] = 1 + same[0] + 2 * same[1];
            }
            offer.factor = table.ratio(offer.cues);
            (plain, cued) = (plain + offer.bid, cued + offer.bid * offer.factor);
        }
        let scale = plain / cued.max(f32::MIN_POSITIVE);
        for offer in offers.iter_mut() {
            offer.factor *= scale;
            offer.bid *= offer.factor;
        }
    }

    fn send(&mut self, call: Slot, is_tied: bool, window: &Window) {
        let (class, now) = (self.board[call].class, self.server.now);
        self.board[call].start = now;
        self.offered.push(call);
        self.gather_offers(class, call, is_tied);
        self.weigh_cues(call);
        let rate_per_ns = self.board.lanes[usize::from(class.0)].rate_per_ns;
        let unprompted =
            rate_per_ns * (self.model.callees.entries[usize::from(class.0)].1.unprompted_share() + x!("RES", 1e-3));
        let price = unprompted + self.offers.iter().map(|offer| offer.bid).sum::<f32>();
        let (bid_min, mut claimed, mut best, mut best_lone) =
            (x!("ARC", 5e-4) * self.coarseness * price, 0.0, (0, 0.0), (NOBODY, unprompted));
        let Flow { offers, board, tracks, moves, densities, model, server, .. } = self;
        moves.clear();
        for (place, offer) in (0..).zip(&*offers).filter(|(_, offer)| offer.bid.max(offer.plain) > 0.1 * bid_min) {
            let source = &mut board.sources[offer.source as usize];
            model.cues.observe(class, offer.cues, offer.plain / price, 0.0);
            source.gone += offer.bid / offer.scale / (price - offer.bid).max(unprompted);
            if offer.is_input {
                server.backlog -= offer.bid / price;
                best = if offer.bid > best.1 { (offer.source, offer.bid) } else { best };
            }
            if offer.bid < bid_min {
                continue;
            }
            board.work += source.tokens.len() as u64;
            for (index, token) in (0..).zip(&source.tokens) {
                let group = source.groups.iter().position(|&(context, _)| context == token.context).unwrap_or(0);
                let density = offer.factor * densities[offer.first_density as usize + group];
                let bid = token.mass * offer.scale * density;
                if token.track == NOBODY {
                    best_lone = if bid > best_lone.1 { (offer.source, bid) } else { best_lone };
                } else if bid > bid_min {
                    claimed += bid;
                    moves.push(Move {
                        track: token.track,
                        offer: place,
                        token: index,
                        mass: bid / price,
                        weight: token.carry * density / price,
                    });
                } else {
                    tracks[token.track as usize].lattice.nodes[token.node as usize].leak +=
                        token.carry * density / price;
                }
            }
        }
        if best.1 > 0.2 * price {
            self.served = (board[best.0 / 2].input, best.1 / price);
        }
        let lone_cause = board.sources.get(best_lone.0 as usize).and_then(|source| {
            let token = source.tokens.iter().find(|token| token.track == NOBODY)?;
            Some((token.progress, (now.served_ns - source.at.served_ns) as f32))
        });
        let event = &mut board[call];
        (event.reserve, event.bid_max) = ((price - claimed).max(unprompted), x!("BMAX", 1e4) * price.max(rate_per_ns));
        (event.first_worth, event.lone_cause) = (1.0 / price, lone_cause);
        let anonymous = event.reserve / price;
        let (mut moves, mut tokens) =
            (std::mem::take(moves), std::mem::take(&mut board.sources[2 * call as usize].tokens));
        moves.sort_unstable_by_key(|it| it.track);
        for moves in moves.chunk_by(|a, b| a.track == b.track) {
            self.claim(call, moves, price, &mut tokens, window);
        }
        self.moves = moves;
        if anonymous > x!("ANON", 0.003) {
            let progress = Progress::start(JOB).after_send(class);
            let (context, open_calls) = (self.model.plans.find(JOB, &progress), [call].into_iter().collect());
            tokens.push(Token { track: NOBODY, node: 0, mass: anonymous, carry: 1.0, context, progress, open_calls });
        }
        self.board.sources[2 * call as usize].tokens = tokens;
        self.open_source(2 * call);
    }

    /// Adds one request's moves to its lattice. Those that lead to the same place in its plan share a node and a token.
    fn claim(&mut self, call: Slot, moves: &[Move], price: f32, tokens: &mut Vec<Token>, window: &Window) {
        let id = moves[0].track;
        let (track, plans, board) = (&mut self.tracks[id as usize], &self.model.plans, &mut self.board);
        let (class, belief) = (board[call].class, moves.iter().map(|it| it.mass).sum::<f32>());
        let lattice = &mut track.lattice;
        let (claim, first_node, first_arc, first_token) =
            (lattice.claims.len() as u32, lattice.nodes.len(), lattice.arcs.len(), tokens.len());
        lattice.claims.push(Claim { call, belief, bid: belief * price, gain: 1.0 });
        lattice.is_stale = true;
        let end_of = |slot: Slot| {
            if window.phase(slot) == Phase::Open { NEVER_NS - 1 - i64::from(slot) } else { window.span(slot).last_ns() }
        };
        self.joins.clear();
        for &Move { offer, token, mass, weight, .. } in moves {
            let Offer { source, cues, .. } = self.offers[offer as usize];
            let token = &board.sources[source as usize].tokens[token as usize];
            let progress = token.progress.after_send(class);
            let context = plans.find(track.method, &progress);
            let join = if token.open_calls.is_empty() {
                0
            } else {
                token.open_calls.iter().map(|&slot| end_of(slot)).fold(end_of(call), i64::max)
            };
            let is_same = |(other, &(other_join, _)): (&Token, &(i64, f32))| {
                other.context == context && other_join == join && other.open_calls.len() == token.open_calls.len() + 1
            };
            let place = tokens[first_token..].iter().zip(&self.joins).position(is_same).unwrap_or(self.joins.len());
            let node = (first_node + place) as u32;
            if self.joins.get(place).is_none_or(|&(_, heaviest)| mass > heaviest) {
                let mut open_calls = token.open_calls.clone();
                open_calls.push(call);
                let mut next = Token { track: id, node, mass: 0.0, carry: 1.0, context, progress, open_calls };
                if let Some(merged) = tokens.get_mut(first_token + place) {
                    next.mass = merged.mass;
                    (*merged, self.joins[place].1) = (next, mass);
                } else {
                    tokens.push(next);
                    self.joins.push((join, mass));
                    lattice.nodes.push(Node { leak: x!("LEAK", 1e-5), entry: 0.0, stop: 0.0, claim });
                }
            }
            tokens[first_token + place].mass += mass;
            lattice.arcs.push(Arc { from: token.node, to: node, weight, source, cues });
        }
        lattice.arcs[first_arc..].sort_unstable_by_key(|arc| arc.to);
        board.work += 6 * moves.len() as u64;
        let event = &mut board[call];
        (event.price, event.pins) = (event.price + f64::from(belief * price), event.pins + 1);
    }

    fn respond(&mut self, request: Slot, window: &Window) {
        let (now, class) =
            (self.server.now, if window.span(request).failed() { Class::FAILURE } else { Class::SUCCESS });
        let event = &mut self.board[request];
        (event.end, event.failed) = (now, class == Class::FAILURE);
        let id = event.track;
        let (Some(track), plans) = (self.tracks.get_mut(id as usize), &self.model.plans) else { return };
        // A lost path could have responded at any time. Weights are in units of that.
        let (to, duration_ns) = (
            track.lattice.nodes.len() as u32,
            ((now.wall_ns - track.start.wall_ns).max(0) as f32 + 1e5) / x!("ANY", 1.0),
        );
        let mut total = x!("RLOST", 1e-3);
        self.landings.clear();
        for source_id in track.sources.drain(..) {
            let source = &mut self.board.sources[source_id as usize];
            if source.tokens.iter().all(|token| token.track != id) {
                continue;
            }
            let (scale, at, mut bid) = (1.0 / source.total(plans, now), source.at, 0.0);
            self.server.backlog -= if source.is_alert { source.owed(plans, now) } else { 0.0 };
            for token in source.tokens.extract_if(.., |token| token.track == id) {
                let context = &plans.contexts[token.context as usize];
                let gap_ns = self.clock.gap_ns(0, context.gap_ns(at, now), [source_id, request]);
                let density = plans.odds(context, class, 0.0, gap_ns)[0]
                    * duration_ns
                    * if context.is_wall { 1.0 } else { self.server.speed };
                track.lattice.arcs.push(Arc {
                    from: token.node,
                    to,
                    weight: token.carry * density,
                    source: source_id,
                    cues: [u8::MAX; _],
                });
                bid += token.mass * scale * density;
            }
            source.regroup();
            total += bid;
            self.landings.push((source_id, bid));
        }
        for &(source_id, bid) in &self.landings {
            let source = &mut self.board.sources[source_id as usize];
            source.gone += source.total(plans, now) * bid / (total - bid).max(1e-6 * total);
            self.server.backlog += if source.is_alert { source.owed(plans, now) } else { 0.0 };
            if bid > 0.5 * total && source_id % 2 == 1 {
                self.served = (self.board[source_id / 2].input, bid / total);
            }
        }
        track.lattice.nodes.iter_mut().for_each(|node| node.stop = node.leak);
        track.lattice.nodes.push(Node { leak: 0.0, entry: 0.0, stop: 1.0, claim: 0 });
        (track.is_closed, track.lattice.is_stale) = (true, true);
        self.closed.push(id);
    }
}
