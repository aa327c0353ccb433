//! Turns the matcher's beliefs into evidence for its model.

use super::Flow;
use super::progress::{JOB, Progress};
use super::time::NEVER;
use super::track::{Fact, TrackId};
use crate::model::Class;
use crate::window::Slot;
use crate::x;

fn random(state: &mut u64) -> f64 {
    *state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
    (*state >> 11) as f64 / (1u64 << 53) as f64
}

impl Flow {
    pub(super) fn fact(&self, call: Slot) -> Fact {
        let event = &self.board[call];
        Fact { start: event.start, end: event.end, class: event.class, failed: event.failed }
    }

    pub(super) fn teach_early(&mut self) -> bool {
        let closed: Vec<TrackId> = self.live.iter().copied().filter(|&id| self.tracks[id as usize].is_closed).collect();
        closed.iter().for_each(|&id| self.teach(id, false));
        self.model.plans.fit();
        self.model.cues.fit();
        !closed.is_empty()
    }

    /// Leaves the track's sums in place.
    pub(super) fn teach(&mut self, id: TrackId, is_final: bool) {
        let track = &mut self.tracks[id as usize];
        track.lattice.weigh(&mut self.sums);
        if !track.is_closed {
            return;
        }
        for arc in track.lattice.arcs.iter().filter(|arc| arc.cues[0] != u8::MAX) {
            let belief = track.lattice.arc_belief(arc, &self.sums);
            if belief > 1e-3 {
                let call = track.lattice.claims[track.lattice.nodes[arc.to as usize].claim as usize].call;
                self.model.cues.observe(self.board[call].class, arc.cues, 0.0, belief);
            }
        }
        let last = track.lattice.draw(&self.sums, || random(&mut self.dice), &mut self.path);
        let is_lost = track.is_closed && last as usize + 1 != track.lattice.nodes.len();
        if is_final && track.is_closed {
            self.model.taught += 1.0;
            self.lost_share += x!("LR", 0.002) * (f32::from(is_lost) - self.lost_share);
        }
        if x!("ORACLE", 0.0) > 0.0 {
            let mut facts = self.truth.get(&self.board[track.request].tag).cloned().unwrap_or_default();
            facts.sort_by_key(|it| it.start);
            let kept = std::mem::replace(&mut track.facts, facts);
            self.replay(id, true);
            self.tracks[id as usize].facts = kept;
            return;
        }
        if is_lost || track.method == JOB && self.path.is_empty() {
            return;
        }
        let known = track.facts.len();
        for place in 0..self.path.len() {
            let fact = self.fact(self.path[place]);
            self.tracks[id as usize].facts.push(fact);
        }
        self.replay(id, true);
        self.tracks[id as usize].facts.truncate(known);
    }

    pub(super) fn teach_facts(&mut self, id: TrackId) {
        self.replay(id, false);
        let track = &mut self.tracks[id as usize];
        track.facts.clear();
    }

    fn replay(&mut self, id: TrackId, has_ended: bool) {
        let (track, plans) = (&self.tracks[id as usize], &mut self.model.plans);
        let (mut progress, mut since_ns) = (Progress::start(track.method), track.start);
        let response =
            Some(track.request).map(|request| &self.board[request]).filter(|_| has_ended).map(|event| Fact {
                start: event.end,
                end: NEVER,
                class: if event.failed { Class::FAILURE } else { Class::SUCCESS },
                failed: false,
            });
        let silence = Fact { start: NEVER, end: NEVER, class: Class::START, failed: false };
        let mut open: Vec<Fact> = Vec::new();
        for (place, sent) in
            track.facts.iter().copied().chain(has_ended.then(|| response.unwrap_or(silence))).enumerate()
        {
            while let Some(returned) = open.pop_if(|call| call.end < sent.start) {
                plans.observe(track.method, &progress, None, (returned.end.served_ns - since_ns.served_ns) as f32, 1.0);
                (progress, since_ns) =
                    (progress.after_return(returned.class, returned.failed, open.len()), returned.end);
            }
            if place > 0 || track.method != JOB {
                let gap_ns = self.clock.gap_ns(
                    since_ns.served_ns,
                    sent.start.served_ns.min(since_ns.served_ns + (1 << 40)),
                    [since_ns.wall_ns as u32, place as u32],
                );
                plans.observe(
                    track.method,
                    &progress,
                    Some(sent.class).filter(|&class| class != Class::START),
                    gap_ns,
                    1.0,
                );
            }
            (progress, since_ns) = (progress.after_send(sent.class), sent.start);
            open.insert(open.partition_point(|call| call.end > sent.end), sent);
        }
    }
}
