//! Lets requests bid against each other, and turns beliefs into links once waiting would tell no more.

use reqpath_records::{Inference, Parentless, REQUEST_NS_MAX, RunnerUp, SECOND_NS};

use super::Flow;
use super::board::NEVER_NS;
use super::lattice::Claim;
use super::progress::{JOB, Progress};
use super::source::NOBODY;
use super::track::TrackId;
use crate::instance::Horizon;
use crate::window::{Phase, Window};
use crate::x;

impl Flow {
    /// Weighs one track's paths at the present prices, and bids again.
    fn update(&mut self, id: TrackId) {
        let (track, plans) = (&mut self.tracks[id as usize], &self.model.plans);
        let now = self.server.at(self.watermark_ns);
        if !track.is_closed {
            track.lattice.nodes.iter_mut().for_each(|node| node.stop = node.leak);
            track.sources.sort_unstable();
            track.sources.dedup();
            track.sources.retain(|&source| {
                let (source, mut is_held) = (&self.board.sources[source as usize], false);
                for token in source.tokens.iter().filter(|token| token.track == id) {
                    track.lattice.nodes[token.node as usize].stop +=
                        token.carry * source.silence(token.context, plans, now)[0];
                    is_held = true;
                }
                is_held
            });
        }
        track.lattice.update(&mut self.board, &mut self.sums);
        if !track.is_closed && x!("FEED", 1.0) > 0.0 {
            for &source in &track.sources {
                let source = &mut self.board.sources[source as usize];
                let total = source.total(plans, now).min(1.0);
                for token in source.tokens.iter_mut().filter(|token| token.track == id) {
                    token.mass = ((self.sums.forward[token.node as usize] * f64::from(token.carry) / self.sums.total)
                        as f32
                        * total)
                        .clamp(1e-9, 1.0);
                }
                source.regroup();
            }
        }
    }

    /// Drops the nodes that hardly any belief passes through.
    fn thin(&mut self, id: TrackId) {
        let (track, board) = (&mut self.tracks[id as usize], &mut self.board);
        if track.lattice.nodes.len() < 12 || !track.is_closed {
            return;
        }
        let least = f64::from(x!("THIN", 1e-5)) * self.sums.total;
        let (last, nodes) = (track.lattice.nodes.len() - 1, &track.lattice.nodes);
        let _ = nodes;
        track.lattice.keep(
            &mut self.sums,
            |place, sums| place == 0 || place == last || sums.forward[place] * sums.backward[place] > least,
            0,
            |claim| {
                let call = &mut board[claim.call];
                (call.price, call.pins) = (call.price - f64::from(claim.bid), call.pins - 1);
            },
        );
    }

    pub(super) fn settle(&mut self) {
        for id in std::mem::take(&mut self.closed) {
            self.update(id);
            self.thin(id);
        }
        for _ in 0..x!("SWEEPS", 4.0) as usize {
            let mut has_moved = false;
            for place in 0..self.live.len() {
                let id = self.live[place];
                if self.tracks[id as usize].lattice.is_outdated(&self.board) {
                    self.update(id);
                    has_moved = true;
                }
            }
            if !has_moved {
                break;
            }
        }
    }

    fn confidence(&self, claim: &Claim) -> f32 {
        claim.belief.min(self.board[claim.call].share_of(claim.bid)).clamp(0.0, 1.0)
    }

    fn rank_claims(&mut self) {
        for &call in &self.offered {
            self.board[call].leaders = [(TrackId::MAX, 0.0); 3];
        }
        for &id in &self.live {
            for claim in self.tracks[id as usize].lattice.call_claims().iter().filter(|claim| claim.belief > 1e-3) {
                let confidence = self.confidence(claim);
                let leaders = &mut self.board.events[claim.call as usize].leaders;
                if let Some(place) = leaders.iter().position(|&(_, best)| best < confidence) {
                    leaders[place..].rotate_right(1);
                    leaders[place] = (id, confidence);
                }
            }
        }
    }

    fn is_leaving(&self, id: TrackId, window: &Window, horizon: Horizon) -> bool {
        let track = &self.tracks[id as usize];
        let request = track.request;
        if horizon.is_final {
            return true;
        }
        let event = &self.board[request];
        let unease =
            || track.lattice.call_claims().iter().map(|it| it.belief.min(1.0 - self.confidence(it))).sum::<f32>();
        let waited = Horizon { watermark_ns: horizon.watermark_ns - (x!("PAT", 0.0) * 1e6) as i64, ..horizon };
        window.phase(request) != Phase::Open
            && (event.end.wall_ns == NEVER_NS
                || waited.is_due(event.end.wall_ns)
                || self.model.taught > x!("COLD", 1000.0) && unease() < x!("OBV", 0.002))
    }

    pub(super) fn decide(&mut self, window: &mut Window, horizon: Horizon) {
        self.rank_claims();
        let mut live = std::mem::take(&mut self.live);
        let leaving: Vec<TrackId> = live.extract_if(.., |&mut id| self.is_leaving(id, window, horizon)).collect();
        for &id in &live {
            self.shorten(id, window);
        }
        self.live = live;
        for &id in &leaving {
            self.release(id, window);
        }
        for id in leaving {
            let track = &mut self.tracks[id as usize];
            for source in track.sources.drain(..) {
                let source = &mut self.board.sources[source as usize];
                source.tokens.retain(|token| token.track != id);
                source.regroup();
            }
            window.forget(track.request);
            self.free_tracks.push(id);
        }
        let (board, model) = (&mut self.board, &mut self.model);
        self.offered.retain(|&call| {
            let event = &mut board.events[call as usize];
            let is_unwanted = event.pins == 0 && horizon.is_due(event.start.wall_ns)
                || event.leaders[0].1 < 0.01 && self.watermark_ns - event.start.wall_ns > 2 * SECOND_NS;
            if !event.decided && (is_unwanted || horizon.is_final) {
                event.decided = true;
                let callee = &mut model.callees.entries[usize::from(event.class.0)].1;
                let is_background = callee.background > 0.3 * callee.decided;
                let unclaimed = event.reserve / event.rivals(0.0);
                callee.observe(if event.lone_cause.is_none() { unclaimed } else { 0.0 }, unclaimed);
                let sent = Progress::start(JOB).after_send(event.class);
                for progress in [sent, sent.after_return(event.class, event.failed, 0)] {
                    model.plans.observe(JOB, &progress, None, f32::INFINITY, unclaimed);
                }
                if let Some((progress, gap_ns)) = event.lone_cause {
                    model.plans.observe(JOB, &progress, Some(event.class), gap_ns, unclaimed);
                }
                window.leave_unlinked(call, if is_background { Parentless::Background } else { Parentless::NotFound });
            }
            let is_gone = event.decided && event.pins == 0 && window.phase(call) != Phase::Open;
            let sources = &mut board.sources[2 * call as usize..][..2];
            let is_gone = is_gone
                && sources.iter().all(|source| {
                    source.tokens.iter().all(|token| token.track == NOBODY)
                        && (!source.is_alert || horizon.is_due(source.at.wall_ns))
                });
            if is_gone {
                sources.iter_mut().for_each(|source| {
                    source.tokens.clear();
                    source.groups.clear()
                });
                window.forget(call);
            }
            !is_gone
        });
        self.alert.retain(|&id| {
            let source = &mut self.board.sources[id as usize];
            source.is_alert = !source.tokens.is_empty();
            source.is_alert
        });
    }

    /// Gives a track the call if it believes in it more than any other does.
    fn take(&mut self, id: TrackId, claim: &Claim, window: &mut Window) -> bool {
        let confidence = self.confidence(claim);
        let (event, track) = (&mut self.board[claim.call], &self.tracks[id as usize]);
        if event.decided || event.leaders[0].0 != id || confidence < x!("TAKE", 0.1) * event.reserve / event.rivals(0.0)
        {
            return false;
        }
        event.decided = true;
        let callee = &mut self.model.callees.entries[usize::from(event.class.0)].1;
        let request = track.request;
        callee.observe(0.0, 0.0);
        let rivals = event.leaders[1..].iter().map(|&(rival, belief)| (rival, belief.min(1.0 - confidence)));
        let runner_up = |(rival, confidence): (TrackId, f32)| {
            Some(RunnerUp { parent: window.span(self.tracks[rival as usize].request).id, confidence })
        };
        let runners_up = rivals.filter(|&(_, belief)| belief >= 0.02).filter_map(runner_up).collect();
        window.link(claim.call, request, Inference { confidence, runners_up });
        true
    }

    fn release(&mut self, id: TrackId, window: &mut Window) {
        if !self.tracks[id as usize].is_closed {
            self.update(id);
        }
        self.teach(id, true);
        let mut lattice = std::mem::replace(
            &mut self.tracks[id as usize].lattice,
            super::lattice::Lattice {
                nodes: Vec::new(),
                arcs: Vec::new(),
                claims: Vec::new(),
                doubt: 0.0,
                is_stale: false,
            },
        );
        let mut least = 1.0_f32;
        for place in 1..lattice.claims.len() {
            let claim = lattice.claims[place];
            let is_taken = self.take(id, &claim, window);
            if is_taken {
                least = least.min(self.confidence(&claim));
            }
            lattice.claims[place].bid = f32::from(is_taken);
            self.board[claim.call].pins -= 1;
        }
        {
            let request = self.tracks[id as usize].request;
            let confidence = lattice.belief_in(&mut self.sums, |claim| claim.bid > 0.0).min(least);
            window.release_with(request, confidence * self.tracks[id as usize].cut_confidence);
        }
        self.tracks[id as usize].lattice = lattice;
    }

    /// Decides the early calls of a track that has been open for long.
    fn shorten(&mut self, id: TrackId, window: &mut Window) {
        let track = &self.tracks[id as usize];
        if let Some(request) = Some(track.request).filter(|_| self.watermark_ns - track.start.wall_ns > REQUEST_NS_MAX)
        {
            window.abandon_calls(request);
        }
        let old_ns = self.watermark_ns - 10 * SECOND_NS;
        let old = track.lattice.call_claims().partition_point(|claim| self.board[claim.call].start.wall_ns < old_ns);
        if old == 0 || track.is_closed {
            return;
        }
        self.update(id);
        for place in 1..=old {
            let claim = self.tracks[id as usize].lattice.claims[place];
            if self.take(id, &claim, window) {
                let (fact, confidence) = (self.fact(claim.call), self.confidence(&claim));
                let track = &mut self.tracks[id as usize];
                track.facts.push(fact);
                track.cut_confidence *= confidence;
            }
        }
        let (track, board) = (&mut self.tracks[id as usize], &mut self.board);
        let mut is_kept: Vec<bool> = track.lattice.nodes.iter().map(|node| node.claim as usize > old).collect();
        track
            .sources
            .iter()
            .flat_map(|&it| &board.sources[it as usize].tokens)
            .filter(|it| it.track == id)
            .for_each(|token| is_kept[token.node as usize] = true);
        if !is_kept.contains(&true) {
            is_kept[0] = true;
        }
        track.lattice.keep(
            &mut self.sums,
            |place, _| is_kept[place],
            old as u32 + 1,
            |claim| board[claim.call].pins -= 1,
        );
        for &source in &track.sources {
            board.sources[source as usize]
                .tokens
                .iter_mut()
                .filter(|it| it.track == id)
                .for_each(|token| token.node = self.sums.new_place(token.node).expect("it was kept"));
        }
        track.was_cut = true;
        if track.facts.len() > 100 {
            self.teach_facts(id);
        }
    }
}
