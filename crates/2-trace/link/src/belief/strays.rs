//! One ordered pass over the calls that no search explains.
//!
//! A plan that lacks a step never finds it by itself: the call is left over, and its class passes for background work.
//! But a call's cause is nearly always one of the last few events, whatever the plan. So a stray that promptly follows
//! an event of some request, or of a stray that does, is given that request's name. Its search must then try the call,
//! which teaches the step. If the search still finds no path, the call is linked by its name alone.
//!
//! Where many events are near, one stray does not show which was its cause. All the strays of a class do: the kind of
//! event that sets them off is more often just before them than just after.

use rustc_hash::FxHashMap;

use super::Belief;
use super::board::Board;
use super::effort::Scope;
use super::lane::place_from;
use super::schedule::YOUNG_NS;
use crate::model::{Class, Method, Model};
use crate::share::Share;
use crate::window::Slot;

/// How many events on each side of a stray are looked at, and how far back the first stray's may lie.
pub const CAUSES_MAX: usize = 24;
const REACH_NS: i64 = 50_000_000;
const PROMPT_NS_MIN: f32 = 3e6;
const PROMPT_GAPS: f32 = 20.0;
/// A call is a stray if all requests together believe in it less than this.
pub const CLAIMED_MAX: f32 = 0.3;
const CONFIDENCE_MIN: f32 = 0.45;
/// Against an input, as a cause: a call that is still open.
const SIBLING_WEIGHT: f32 = 0.5;
/// Strays come in runs. A cause is this much likelier if it is a named stray, a stray of the same class, and also the
/// last on the same connection.
const NAMED_RATIO: f32 = 5.0;
const LIKE_RATIO: f32 = 3.0;
const CONNECTION_RATIO: f32 = 10.0;
const MEMORY_STRAYS: f32 = 300.0;
const LEAD_PRIOR: f32 = 2.0;
const LEAD_RATIOS: (f32, f32) = (0.1, 100.0);

/// An event's kind: the method of its request if it has one, the class of its span, and whether it is an input.
type CauseKind = (Option<Method>, Class, bool);

/// What the strays of one class have shown.
#[derive(Default)]
pub struct Strays {
    /// Fading weights of the events just before them, and just after.
    leads: FxHashMap<CauseKind, [f32; 2]>,
    /// The share that those weights show to follow requests' events.
    pub led_share: f32,
    /// Those that followed some request's event.
    pub prompted: Share,
}

impl Strays {
    fn lead_ratio(&self, kind: CauseKind) -> f32 {
        let [before, after] = self.leads.get(&kind).copied().unwrap_or_default().map(|weight| weight + LEAD_PRIOR);
        (before / after).powi(3).clamp(LEAD_RATIOS.0, LEAD_RATIOS.1)
    }

    /// Each event near one stray, with whether it came after, and its density.
    fn observe(&mut self, near: &[(CauseKind, bool, f32)], events_per_ns: f32) {
        self.leads.retain(|_, lead| {
            *lead = lead.map(|weight| weight * (1.0 - 1.0 / MEMORY_STRAYS));
            lead[0] + lead[1] > 0.01
        });
        let scale = 2.0 / (near.iter().map(|&(.., density)| density).sum::<f32>() + events_per_ns);
        for &(kind, is_after, density) in near {
            self.leads.entry(kind).or_default()[usize::from(is_after)] += scale * density;
        }
        let owned = self.leads.iter().filter(|((method, ..), _)| method.is_some());
        let excess = |[before, after]: [f32; 2]| (before - after - 2.0 * (before + after).sqrt()).max(0.0);
        let all: f32 = self.leads.values().map(|lead| lead[0]).sum();
        self.led_share = (2.0 * owned.map(|(_, &lead)| excess(lead)).sum::<f32>() / (all + 10.0)).min(0.9);
    }
}

/// An arrival, a call's start or its return.
#[derive(Clone, Copy)]
struct Cause {
    at_ns: i64,
    slot: Slot,
    is_input: bool,
}

impl Cause {
    /// The density of its setting off the call, or of its doing so if time ran backwards.
    fn density(self, call: Slot, board: &Board, model: &Model) -> f32 {
        let (cause, event, shapes) = (&board[self.slot], &board[call], &model.shapes);
        let gap_ns = (event.start_ns - self.at_ns).abs() as f32;
        let is_like = cause.class == event.class && cause.was_stray && !event.is_tied;
        let density = match self.is_input {
            true if is_like && board.share_a_connection(self.slot, call) => {
                CONNECTION_RATIO * shapes.reaction.density_at(gap_ns)
            }
            true => shapes.reaction.density_at(gap_ns),
            false if (cause.end_ns - self.at_ns) as f32 <= gap_ns => 0.0,
            // Calls of many requests share a packet too.
            false if event.is_tied => SIBLING_WEIGHT * shapes.sibling.density_at(gap_ns.max(shapes.typical_ns)),
            false => SIBLING_WEIGHT * shapes.sibling.density_at(gap_ns),
        };
        density * if is_like { LIKE_RATIO } else { 1.0 }
    }
}

impl Belief {
    /// Names the strays, and searches their requests again. Call it once claims are ranked.
    pub(super) fn explain_strays(&mut self) {
        let strays = self.fresh_strays();
        let Some(&first) = strays.first() else { return };
        let from_ns = self.board[first].start_ns - REACH_NS;
        let causes = self.causes_from(from_ns);
        let owned = causes.iter().filter(|cause| self.owner(cause.slot).is_some()).count();
        let owned_per_ns = (owned as f32 + 0.1) / (self.board.watermark_ns - from_ns) as f32;
        self.board.work += (causes.len() + CAUSES_MAX * strays.len()) as u64;
        let mut requests: Vec<Slot> =
            strays.into_iter().filter_map(|call| self.name_stray(call, &causes, owned_per_ns)).collect();
        requests.sort_unstable();
        for place in 0..self.tracks.len() {
            let track = &self.tracks[place];
            let is_named = track.closed_searches > 0 && requests.binary_search(&track.request).is_ok();
            if is_named && self.effort.can_afford(self.board.work) {
                self.search(place, Scope::Exploring);
            }
        }
    }

    /// Until a request has closed and been searched, its calls are not known to be strays.
    fn fresh_strays(&self) -> Vec<Slot> {
        let board = &self.board;
        let closed = self.tracks.iter().filter(|it| it.closed_searches > 0 && !it.is_content || it.is_fresh(board));
        let Some(from_ns) = closed.map(|track| board[track.request].start_ns).min() else { return Vec::new() };
        let is_stray = |call: &Slot| {
            let (event, claimed) = (&board[*call], self.leaders[*call as usize].iter().map(|it| it.1).sum::<f32>());
            let is_spoken_for = event.decided || event.is_tick() || event.follows_background();
            claimed < CLAIMED_MAX && !is_spoken_for && !event.is_named()
        };
        let offers = board.offers[place_from(&board.offers, from_ns)..].iter();
        let old = offers.take_while(|(start_ns, _)| *start_ns < board.watermark_ns - YOUNG_NS);
        old.map(|&(_, call)| call).filter(is_stray).collect()
    }

    fn causes_from(&self, from_ns: i64) -> Vec<Cause> {
        let calls = self.board.offers.iter().map(|&(_, slot)| slot);
        let causes = calls.chain(self.tracks.iter().map(|track| track.request)).flat_map(|slot| {
            let event = &self.board[slot];
            let sent = (!event.class.is_response()).then_some(Cause { at_ns: event.start_ns, slot, is_input: false });
            [Cause { at_ns: event.input_ns(), slot, is_input: true }].into_iter().chain(sent)
        });
        let mut causes: Vec<_> = causes.filter(|it| (from_ns..self.board.watermark_ns).contains(&it.at_ns)).collect();
        causes.sort_unstable_by_key(|cause| (cause.at_ns, cause.slot, cause.is_input));
        causes
    }

    /// The request that a span is believed to belong to, and how surely.
    fn owner(&self, slot: Slot) -> Option<(Slot, f32)> {
        let event = &self.board[slot];
        let named = event.name.filter(|name| self.board[name.root].class.is_response());
        match self.leaders[slot as usize][0] {
            _ if event.class.is_response() => Some((slot, 1.0)),
            (leader, belief) if belief > 0.5 && leader != slot => Some((leader, belief)),
            _ => named.and_then(|name| Some((name.root, 1.0 - name.error?))),
        }
    }

    fn kind_of(&self, cause: &Cause) -> CauseKind {
        let method = self.owner(cause.slot).map(|(request, _)| self.board[request].kind.method());
        (method, self.board[cause.slot].class, cause.is_input)
    }

    /// Returns the request whose name the call was given.
    fn name_stray(&mut self, call: Slot, causes: &[Cause], owned_per_ns: f32) -> Option<Slot> {
        let (event, class) = (self.board[call], usize::from(self.board[call].class.0));
        let (earlier, later) = causes.split_at(causes.partition_point(|cause| cause.at_ns < event.start_ns));
        let earlier = earlier.iter().rev().take(CAUSES_MAX);
        if !std::mem::replace(&mut self.board[call].was_looked_at, true) {
            let later = later.iter().filter(|cause| cause.slot != call).take(CAUSES_MAX);
            let weigh =
                |it: &Cause| (self.kind_of(it), it.at_ns >= event.start_ns, it.density(call, &self.board, &self.model));
            let near: Vec<_> = earlier.clone().chain(later).map(weigh).collect();
            self.board.lanes[class].strays.observe(&near, owned_per_ns);
        }
        let (board, lane) = (&self.board, &self.board.lanes[class]);
        let (mut of_requests, mut of_nobody) = (0.0, owned_per_ns * (1.0 / lane.prompted_share() - 1.0));
        let mut owners = Vec::<(Slot, f32)>::new();
        // Where requests wait, the process's gaps reach far enough to fit any background work of a class that they call promptly.
        let prompt_ns = || PROMPT_NS_MIN.max(PROMPT_GAPS * self.model.shapes.reaction.quantile_ns(0.3));
        let reach_ns = if lane.affinity.reactive_share > 0.5 { prompt_ns() } else { f32::MAX };
        let may_be_last =
            |cause: &Cause| self.owner(cause.slot).is_some_and(|it| self.may_set_off_response(call, it.0));
        for cause in earlier.filter(|cause| ((event.start_ns - cause.at_ns) as f32) < reach_ns || may_be_last(cause)) {
            let density = lane.strays.lead_ratio(self.kind_of(cause)) * cause.density(call, board, &self.model);
            let Some((request, belief)) = self.owner(cause.slot) else {
                of_nobody += density * (1.0 - 0.9 * lane.presence.bound_share());
                continue;
            };
            let last_ns = if event.is_open() { event.start_ns } else { event.end_ns };
            if !board[request].decided && last_ns <= board[request].end_ns {
                let is_named = board[cause.slot].name.is_some() && self.leaders[cause.slot as usize][0].1 <= 0.5;
                let weight = density * if is_named { NAMED_RATIO } else { 1.0 };
                of_requests += weight;
                // Doubt in a run's first call is not new doubt in each later one.
                match owners.iter_mut().find(|(known, _)| *known == request) {
                    Some((_, known)) => *known += weight * belief.sqrt(),
                    None => owners.push((request, weight * belief.sqrt())),
                }
            }
        }
        let total = of_requests + of_nobody;
        let are_closed = owners.iter().all(|&(request, _)| !board[request].is_open());
        if are_closed && !std::mem::replace(&mut self.board[call].was_stray, true) {
            self.board.lanes[class].strays.prompted.add_fading(1.0, of_requests / total, MEMORY_STRAYS / 3.0);
        }
        let (request, weight) = owners.into_iter().max_by(|a, b| a.1.total_cmp(&b.1))?;
        (weight > CONFIDENCE_MIN * total && !self.board[request].is_open()).then(|| {
            self.board.name_by_timing(call, request, weight / total);
            request
        })
    }
}
