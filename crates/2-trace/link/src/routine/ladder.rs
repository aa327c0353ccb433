//! Decides which requests to search, and how widely: most are explained by one look near each turn.

use reqpath_records::MILLISECOND_NS;

use super::graph::Graph;
use super::lattice::{Lattice, Sums};
use super::leads::Leads;
use super::market::Market;
use super::pace::Pace;
use super::paths::{Breadth, Search};
use super::ring::NONE;
use super::timeline::{CallId, Request, Timeline};
use crate::belief::NEVER_NS;
use crate::model::Model;

const OPEN: Breadth =
    Breadth { beam: 6, cutoff: 3e-2, belief_min: 1e-2, is_far: false, is_led: false, explores: false };
const NEAR: Breadth = Breadth { beam: 12, cutoff: 1e-3, belief_min: 3e-4, ..OPEN };
const LED: Breadth = Breadth { beam: 8, cutoff: 1e-4, belief_min: 3e-4, is_led: true, ..OPEN };
const FAR: Breadth = Breadth { beam: 60, cutoff: 2e-4, belief_min: 3e-4, is_far: true, ..OPEN };
const HURRIED_FAR: Breadth = Breadth { beam: 16, cutoff: 2e-3, belief_min: 1e-3, ..FAR };

/// An open request is searched once it is this old.
pub const YOUNG_NS: i64 = 30 * MILLISECOND_NS;
/// After the first searches, and after each round of further ones.
const SWEEPS: [usize; 3] = [3, 2, 2];
const HEAT_KEPT: f32 = 0.3;
/// A request is badly explained if it expects this many surprising moves.
pub const SURPRISE_MAX: f32 = 0.3;
const CONTEST_MAX: f32 = 0.3;
const DOUBT_MAX: f32 = 0.25;
/// Lattices with less doubt than this are not reweighed when their neighbours change.
const FOLLOWED_DOUBT_MIN: f32 = 0.03;
/// The weight of leaving a request unexplained, against the best paths.
const UNEXPLAINED_WEIGHT: f32 = 1e-3;
/// Strays are looked for among this many calls around a turn.
const NEAR_CALLS: u32 = 8;
const STRAY_PRICE_MAX: f32 = 0.3;
const RARE_PROBABILITY_MAX: f32 = 0.1;
/// A reason that pays less often than this gets a search for only one request in `PROBE_EVERY`.
const PAYOFF_MIN: f32 = 0.05;
const HURRIED_PAYOFF_MIN: f32 = 0.3;
const PROBE_EVERY: u32 = 10;
/// No more lattices are kept for other requests, and none with room for more arcs.
const SPARE_LATTICES_MAX: usize = 4096;
const SPARE_ARCS_MAX: usize = 32;

/// How far one request has been matched.
#[derive(Default)]
pub struct Track {
    pub lattice: Lattice,
    /// How often it has been searched since it closed.
    pub searches: u8,
    /// While it is open, it is not searched again until this call has returned.
    awaited: Option<CallId>,
    /// If it awaits none, it may be waiting or have lost its way. It is searched again when its age has doubled.
    due_ns: i64,
}

impl Track {
    /// Has it searched afresh.
    pub fn start_over(&mut self) {
        (self.searches, self.awaited, self.due_ns) = (0, None, 0);
    }
}

/// Why a request is searched again.
#[derive(Clone, Copy)]
enum Reason {
    Surprise,
    MoreSurprise,
    Contest,
    Doubt,
    Stray,
    NewStray,
}

/// How often a reason has lately failed to turn up an overlooked call.
#[derive(Clone, Copy, Default)]
struct Payoff {
    vain_share: f32,
    skipped: u32,
}

#[derive(Default)]
pub struct Payoffs([Payoff; Reason::NewStray as usize + 1]);

#[derive(Default)]
pub struct Buffers {
    graph: Graph,
    sums: Sums,
    leads: Leads,
    /// The requests that have several paths, and the closed ones.
    contenders: Vec<usize>,
    closed: Vec<usize>,
    known_calls: Vec<CallId>,
    /// Empty ones, whose memory is in the cache.
    lattices: Vec<Lattice>,
}

impl Buffers {
    pub fn recycle(&mut self, lattice: &mut Lattice) {
        if self.lattices.len() < SPARE_LATTICES_MAX && (1..=SPARE_ARCS_MAX).contains(&lattice.arcs.capacity()) {
            lattice.clear();
            self.lattices.push(std::mem::take(lattice));
        }
    }
}

/// One round's searches and bids.
pub struct Ladder<'a> {
    pub timeline: &'a mut Timeline,
    /// Beside the timeline's requests.
    pub tracks: &'a mut [Track],
    pub market: &'a mut Market,
    pub pace: &'a Pace,
    pub model: &'a Model,
    pub payoffs: &'a mut Payoffs,
    pub buffers: &'a mut Buffers,
    pub is_crowded: bool,
    pub is_hurried: bool,
    pub work: usize,
    /// Beyond the first it searches no request again, and beyond the second not at all.
    pub work_max: [usize; 2],
}

impl Ladder<'_> {
    /// Returns the work done.
    pub fn climb(mut self) -> usize {
        self.buffers.graph.cover(self.timeline.calls.first(), self.timeline.calls.len());
        self.market.heat = 1.0;
        let mut closed = std::mem::take(&mut self.buffers.closed);
        closed.clear();
        closed.extend((0..self.tracks.len()).filter(|&place| !self.timeline.requests[place].is_open()));
        let first = if self.is_crowded && !self.is_hurried { LED } else { NEAR };
        for &place in &closed {
            if self.tracks[place].searches == 0 && self.work < self.work_max[1] {
                self.search(place, first);
            }
        }
        for place in 0..self.tracks.len() {
            if self.has_moved(place) && self.work < self.work_max[1] {
                self.search(place, OPEN);
            }
        }
        for &place in &closed {
            if self.tracks[place].searches == 1 && self.tracks[place].lattice.surprise > SURPRISE_MAX {
                self.search_again(place, Reason::Surprise);
            }
        }
        self.sweep(SWEEPS[0]);
        for (pass, &sweeps) in (1..).zip(&SWEEPS[1..]) {
            let mut has_searched = false;
            for &place in &closed {
                has_searched |= self.reason(place, pass).is_some_and(|reason| self.search_again(place, reason));
            }
            if has_searched || pass == 1 {
                self.sweep(sweeps);
            }
        }
        (self.buffers.closed, self.market.heat) = (closed, 0.0);
        self.work
    }

    /// Whether an open request may have sent something since its last search.
    fn has_moved(&self, place: usize) -> bool {
        let (request, calls) = (&self.timeline.requests[place], &self.timeline.calls);
        let Track { awaited, due_ns, .. } = self.tracks[place];
        let has_returned =
            || awaited.map_or(due_ns <= self.timeline.watermark_ns, |call| calls[call].end_ns != NEVER_NS);
        request.is_open() && request.start_ns < self.market.young_ns && has_returned()
    }

    fn reason(&self, place: usize, pass: u8) -> Option<Reason> {
        let (Track { lattice, searches, .. }, request) = (&self.tracks[place], &self.timeline.requests[place]);
        if !(1..=pass).contains(searches) || request.end_ns >= self.market.young_ns {
            None
        } else if lattice.surprise > SURPRISE_MAX {
            Some(if *searches == 1 { Reason::Surprise } else { Reason::MoreSurprise })
        } else if lattice.contest(self.timeline, self.market) > CONTEST_MAX {
            Some(Reason::Contest)
        } else if *searches == 1 && lattice.doubt > DOUBT_MAX {
            Some(Reason::Doubt)
        } else {
            if pass == 1 { self.reason_to_have_skipped(request, lattice) } else { None }
        }
    }

    /// Leaving out a short call, or one of several in parallel, hardly changes a request's timing.
    fn reason_to_have_skipped(&self, request: &Request, lattice: &Lattice) -> Option<Reason> {
        lattice.arcs.iter().filter(|arc| arc.belief > 0.5).find_map(|arc| {
            let (state, taken) = (self.model.plans.state(arc.taken.state), &arc.taken);
            let is_rare = || state.choice(taken.step).is_some_and(|it| it.probability < RARE_PROBABILITY_MAX);
            if state.habits.sibling_share > 0.5 && is_rare() {
                return Some(Reason::Stray);
            }
            let input = self.timeline.inputs.get(taken.answer.input)?;
            let first = input.next_call.max(input.due_call.saturating_sub(NEAR_CALLS / 2));
            let near = self.timeline.calls.from(first).take(NEAR_CALLS as usize).map(|(_, call)| call);
            near.take_while(|call| call.turn < taken.turn).filter(|call| call.price < STRAY_PRICE_MAX).find_map(
                |call| match state.habits.prompt & call.class.bit() {
                    0 => (call.turn + 1 == taken.turn).then_some(Reason::NewStray),
                    _ => (call.end_ns - request.end_ns < 50 * MILLISECOND_NS).then_some(Reason::Stray),
                },
            )
        })
    }

    /// Returns whether it did.
    fn search_again(&mut self, place: usize, reason: Reason) -> bool {
        let payoff = &mut self.payoffs.0[reason as usize];
        payoff.skipped = if matches!(reason, Reason::Surprise)
            || 1.0 - payoff.vain_share > if self.is_hurried { HURRIED_PAYOFF_MIN } else { PAYOFF_MIN }
        {
            0
        } else {
            (payoff.skipped + 1) % PROBE_EVERY
        };
        if payoff.skipped != 0 || self.work > self.work_max[0] {
            self.tracks[place].searches += 1;
            return false;
        }
        let known = self.tracks[place].lattice.call_claims().iter().filter(|claim| claim.belief > 0.02);
        self.buffers.known_calls.clear();
        self.buffers.known_calls.extend(known.map(|claim| claim.call));
        let explores = matches!(reason, Reason::MoreSurprise | Reason::NewStray);
        self.search(place, Breadth { explores, ..if self.is_hurried { HURRIED_FAR } else { FAR } });
        // Evidence for a new step builds up from next to nothing.
        let belief_min = if matches!(reason, Reason::NewStray) { 0.02 } else { 0.3 };
        let mut claims = self.tracks[place].lattice.call_claims().iter();
        let has_paid = claims.any(|claim| claim.belief > belief_min && !self.buffers.known_calls.contains(&claim.call));
        let payoff = &mut self.payoffs.0[reason as usize];
        payoff.vain_share += 0.03 * (f32::from(!has_paid) - payoff.vain_share);
        true
    }

    fn search(&mut self, place: usize, breadth: Breadth) {
        let (track, request) = (&mut self.tracks[place], self.timeline.requests[place]);
        if track.lattice.stops.capacity() == 0 {
            track.lattice = self.buffers.lattices.pop().unwrap_or_default();
        }
        let (lattice, graph) = (&mut track.lattice, &mut self.buffers.graph);
        lattice.withdraw(self.timeline);
        let leads = &mut self.buffers.leads;
        if breadth.is_led {
            self.work += leads.find(&request, self.timeline, (self.model, self.pace, self.market));
        }
        let leads = if breadth.is_led { &leads.calls[..] } else { &[] };
        let Timeline { calls, inputs, answers, watermark_ns, .. } = self.timeline;
        let (model, pace, market, watermark_ns) = (self.model, self.pace, &*self.market, *watermark_ns);
        self.work += Search {
            model,
            pace,
            market,
            calls,
            inputs,
            answers,
            graph,
            request,
            leads,
            watermark_ns,
            breadth,
            work: 0,
            depth: 0,
        }
        .run();
        if let Some(total) = graph.keep_likely(lattice, breadth.belief_min) {
            // The paths of a closed request include the density of its response's time.
            let duration_ns = if request.is_open() { 1.0 } else { (request.end_ns - request.start_ns) as f32 + 1e5 };
            lattice.unexplained = UNEXPLAINED_WEIGHT / duration_ns;
            lattice.bid(self.timeline, self.market, total);
        }
        if request.is_open() {
            track.due_ns = watermark_ns.saturating_add(watermark_ns - request.start_ns);
            let mut likely = lattice.call_claims().iter().filter(|claim| claim.belief > 0.3).map(|claim| claim.call);
            track.awaited = likely.rfind(|&call| self.timeline.calls[call].input == NONE);
        } else {
            track.searches += 1;
        }
    }

    /// Lets the requests bid against each other, while the reserves fall.
    fn sweep(&mut self, sweeps: usize) {
        let Buffers { contenders, sums, .. } = self.buffers;
        contenders.clear();
        contenders.extend((0..self.tracks.len()).filter(|&place| self.tracks[place].lattice.has_alternatives));
        for sweep in 0..sweeps {
            self.market.heat *= HEAT_KEPT;
            for &place in contenders.iter() {
                let lattice = &mut self.tracks[place].lattice;
                if sweep == 0 && lattice.doubt > FOLLOWED_DOUBT_MIN && self.model.lag.is_some() {
                    lattice.follow_neighbours(self.timeline, self.pace, self.model);
                    self.work += 2 * lattice.arcs.len();
                }
                self.work += lattice.update(self.timeline, self.market, sums);
            }
        }
    }
}
