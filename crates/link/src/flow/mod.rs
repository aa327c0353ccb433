//! The matcher.

mod board;
mod cues;
mod lattice;
mod pass;
mod plans;
mod progress;
mod settle;
mod source;
mod teach;
mod time;
mod track;

use std::hash::BuildHasher;

use reqpath_records::{Kind, Name, Span};
use rustc_hash::FxBuildHasher;

use crate::belief::clock::Clock;
use crate::instance::Horizon;
use crate::model::named::Named;
use crate::model::{Class, sharpen};
use crate::window::{Changes, Phase, Slot, Window, clamp_time};
use crate::x;
use board::{Board, Event, NEVER_NS};
use cues::CueTables;
use lattice::Sums;
use pass::{Message, Offer, end_of, start_of};
use plans::Plans;
use track::{Track, TrackId};

#[derive(Clone, Default)]
pub struct Callee {
    decided: f32,
    unprompted: f32,
    background: f32,
}

impl Callee {
    fn unprompted_share(&self) -> f32 {
        sharpen((self.unprompted + x!("UP", 0.1)) / (self.decided + 2.0), x!("UK", 0.1))
    }

    fn observe(&mut self, unprompted: f32, background: f32) {
        let kept = 1.0 - 1.0 / (20.0 + 0.5 * self.decided).min(2000.0);
        self.decided = self.decided * kept + 1.0;
        self.unprompted = (self.unprompted * kept + unprompted).max(1e-6);
        self.background = (self.background * kept + background).max(1e-6);
    }
}

#[derive(Clone, Default)]
pub struct Model {
    methods: Named<f32>,
    callees: Named<Callee>,
    plans: Plans,
    cues: CueTables,
    taught: f32,
}

#[derive(Default)]
pub struct Flow {
    model: Model,
    board: Board,
    tracks: Vec<Track>,
    free_tracks: Vec<TrackId>,
    live: Vec<TrackId>,
    alert: Vec<u32>,
    closed: Vec<TrackId>,
    /// The calls in hand, in order of start.
    offered: Vec<Slot>,
    clock: Clock,
    server: time::Server,
    last_sent_ns: i64,
    watermark_ns: i64,
    inputs: u32,
    served: (u32, f32),
    lost_share: f32,
    coarseness: f32,
    dice: u64,
    truth: rustc_hash::FxHashMap<u32, Vec<track::Fact>>,
    messages: Vec<Message>,
    offers: Vec<Offer>,
    moves: Vec<pass::Move>,
    densities: Vec<f32>,
    joins: Vec<(i64, f32)>,
    landings: Vec<(u32, f32)>,
    path: Vec<Slot>,
    sums: Sums,
}

impl Model {
    fn class_of(&mut self, call: &Span) -> Class {
        if !call.opaque {
            return Class(self.callees.place(call.method));
        }
        let text = format!("{} {}", call.method, call.peer);
        let is_full = self.callees.is_full();
        Class(self.callees.place(if is_full { Name::existing(&text).unwrap_or(call.method) } else { Name::new(&text) }))
    }
}

impl Flow {
    pub fn restart(&mut self) {
        *self = Flow { model: std::mem::take(&mut self.model), ..Flow::default() };
    }

    pub fn advance(&mut self, window: &mut Window, changes: &Changes, horizon: Horizon) {
        self.coarseness = self.coarseness.max(1.0);
        let spans = changes.admitted.iter().map(|&slot| window.span(slot));
        self.clock.observe(spans.flat_map(|span| [span.start_ns, span.last_ns()]).map(clamp_time));
        self.board.events.resize(window.slots(), Event::default());
        self.board.sources.resize_with(2 * window.slots(), Default::default);
        for &slot in &changes.admitted {
            self.admit(slot, window);
            let class = self.board[slot].class;
            if !class.is_response() {
                self.board.lanes.resize_with(self.model.callees.entries.len(), Default::default);
                self.board.lanes[usize::from(class.0)].count += 1.0;
            }
        }
        for &slot in changes.closed.iter().filter(|&&slot| window.phase(slot) == Phase::Finished) {
            self.messages.extend(end_of(window.span(slot), slot, false));
        }
        let elapsed_ns = self.measure_rates(horizon.watermark_ns);
        self.pass(window);
        self.settle();
        let is_cold = |flow: &Flow| flow.model.taught < x!("COLD", 1000.0) && flow.board.work < x!("CWORK", 2e7) as u64;
        for _ in 0..if changes.admitted.is_empty() { 0 } else { x!("REDO", 3.0) as usize } {
            if !is_cold(self) || self.live.iter().any(|&id| self.tracks[id as usize].was_cut) || !self.teach_early() {
                break;
            }
            self.redo(window);
        }
        self.decide(window, horizon);
        self.model.plans.fit();
        self.model.cues.fit();
        let allowed = (x!("WORK", 0.04) * elapsed_ns).max(200.0 * changes.admitted.len() as f32);
        self.coarseness = (self.coarseness * (std::mem::take(&mut self.board.work) as f32 / allowed).clamp(0.5, 3.0))
            .clamp(1.0, 100.0);
        if x!("SHOW", 0.0) > 0.0 && (horizon.watermark_ns / 250_000_000) % x!("SHOW", 0.0) as i64 == 0 {
            self.show();
        }
    }

    fn show(&self) {
        eprintln!(
            "== backlog {} coarse {} lost {} live {} alert {} ctx {} typ {}",
            self.server.backlog,
            self.coarseness,
            self.lost_share,
            self.live.len(),
            self.alert.len(),
            self.model.plans.contexts.len(),
            self.model.plans.typical_ns()
        );
        if x!("SP", 0.0) == 0.0 {
            return;
        }
        let name = |c: Class| {
            self.model
                .callees
                .entries
                .get(usize::from(c.0))
                .map_or(if c == Class::FAILURE { "FAIL" } else { "." }, |it| it.0.as_str())
        };
        let mut lines = Vec::new();
        for c in &self.model.plans.contexts {
            let plans::Scope::Method(m) = c.scope else { continue };
            let steps: String = c
                .choices
                .iter()
                .filter(|it| it.probability > 0.02)
                .map(|it| {
                    format!(
                        " {}={:.2}@{:.0}",
                        name(it.class),
                        it.probability,
                        self.model.plans.shapes[it.shape as usize].median_ns / 1e3
                    )
                })
                .collect();
            if !steps.is_empty() && c.visits > x!("SP", 0.0) {
                lines.push(format!(
                    "{} | {:?} {} {} n{:.0}:{steps}",
                    self.model.methods.entries.get(usize::from(m.0)).map_or("JOB", |it| it.0.as_str()),
                    c.moment.trigger,
                    name(c.moment.class),
                    c.moment.count,
                    c.visits
                ));
            }
        }
        lines.sort();
        eprintln!("{}", lines.join("\n"));
        for (n, c) in &self.model.callees.entries {
            eprint!("{n} {:.3}; ", c.unprompted_share());
        }
        for k in 0..3 {
            eprintln!("\n{:.2?}", self.model.cues.process.ratios[k]);
        }
    }

    fn admit(&mut self, slot: Slot, window: &Window) {
        let (span, is_finished) = (window.span(slot), window.phase(slot) == Phase::Finished);
        let class = if span.kind == Kind::Client { self.model.class_of(span) } else { Class::SUCCESS };
        let connection = FxBuildHasher.hash_one((span.local.port, span.peer)) as u32;
        self.board[slot] = Event {
            end: time::NEVER,
            track: u32::MAX,
            class,
            connection,
            thread: span.thread,
            tag: span.req_bytes,
            ..Event::default()
        };
        self.messages.push(start_of(span, slot, is_finished));
        self.messages.extend(end_of(span, slot, true).filter(|_| is_finished));
    }

    /// Passes over all undecided spans again.
    fn redo(&mut self, window: &Window) {
        let mut slots = std::mem::take(&mut self.offered);
        self.offered = slots.extract_if(.., |&mut slot| self.board[slot].decided).collect();
        self.offered.iter().for_each(|&slot| self.board.events[slot as usize].pins = 0);
        slots.extend(self.live.drain(..).map(|id| self.tracks[id as usize].request));
        self.board.sources.iter_mut().for_each(|source| {
            source.tokens.clear();
            source.groups.clear();
            source.is_alert = false;
        });
        self.free_tracks = (0..self.tracks.len() as u32).rev().collect();
        self.alert.clear();
        self.truth.clear();
        self.server.backlog = 0.0;
        slots.into_iter().for_each(|slot| self.admit(slot, window));
        self.pass(window);
        self.settle();
    }

    fn measure_rates(&mut self, watermark_ns: i64) -> f32 {
        let board = &mut self.board;
        let elapsed_ns =
            ((watermark_ns - std::mem::replace(&mut self.watermark_ns, watermark_ns)) as f32).clamp(1e6, 1e10);
        let elapsed_ns = if board.counted_ns > 0.0 { elapsed_ns } else { 2.5e8 };
        board.counted_ns += elapsed_ns;
        let total: f32 = board.lanes.iter().map(|lane| lane.count).sum();
        let kept = (3e9 / board.counted_ns).max(300.0 / total).min(1.0);
        for lane in &mut board.lanes {
            (lane.rate_per_ns, lane.share) =
                ((lane.count + 0.1) / board.counted_ns, (lane.count + 0.1) / (total + 1.0));
            lane.count = (lane.count * kept).max(1e-3);
        }
        board.counted_ns *= kept;
        elapsed_ns
    }
}
