//! Decides which requests to search, and how widely: most are explained by one narrow search.

use reqpath_records::MILLISECOND_NS;

use super::Belief;
use super::board::Board;
use super::effort::Scope;
use super::search::Search;
use crate::model::{Method, Model};

/// An open request is searched once it is this old. Most close before then, and are searched only once.
pub const YOUNG_NS: i64 = 120 * MILLISECOND_NS;
const CLOSED_SEARCHES_MAX: u8 = 5;
/// A request is badly explained if it expects this many surprising moves.
const SURPRISE_MAX: f32 = 0.3;
/// Lattices with less doubt than this are not reweighed when their neighbours change.
const LAG_DOUBT_MIN: f32 = 0.03;
/// A kind of search that pays less often than this is tried on only one request in `PROBE_EVERY`.
const PAYOFF_MIN: f32 = 0.03;
/// A stray near a request that is well explained is usually another's.
const NEAR_STRAYS_PAYOFF_MIN: f32 = 0.12;
const PROBE_EVERY: u32 = 12;
/// The longest typical gap of a process that looks far.
const FAR_GAP_NS_MAX: f32 = 5e5;
const FINE_EVERY: usize = 4;
const EXPLORE_EVERY: usize = 4;
/// A strict model tries novel steps on this many times as many calls.
const STRICT_NOVEL_FACTOR: usize = 3;
const DRAFT_VISITS_MIN: f32 = 20.0;

/// For one method: of searching open requests again, and then closed ones in each scope.
#[derive(Clone, Default)]
pub struct Payoffs {
    open: Payoff,
    closed: [Payoff; Scope::Exploring as usize + 1],
}

/// How often a kind of search has lately turned up an overlooked call.
#[derive(Clone, Copy)]
struct Payoff {
    share: f32,
    tried: f32,
    skipped: u32,
}

impl Default for Payoff {
    fn default() -> Self {
        Payoff { share: 0.3, tried: 0.0, skipped: 0 }
    }
}

impl Payoff {
    fn is_worth_trying(&mut self, share_min: f32) -> bool {
        self.skipped = if self.share > share_min { 0 } else { (self.skipped + 1) % PROBE_EVERY };
        self.skipped == 0
    }

    fn note(&mut self, has_paid: bool) {
        self.tried += 1.0;
        self.share += (1.0 / (self.tried + 4.0)).max(0.03) * (f32::from(has_paid) - self.share);
    }
}

impl Belief {
    /// Searches the requests that have closed or moved on since their last search.
    pub(super) fn search_first(&mut self, young_ns: i64) {
        let mut hard = Vec::new();
        for place in 0..self.tracks.len() {
            if self.effort.is_exhausted(self.board.work) {
                return;
            }
            let Some(scope) = self.first_scope(place, young_ns) else { continue };
            self.search(place, scope);
            if scope == Scope::Quick && !self.tracks[place].lattice.is_prompt(&self.sums) {
                self.tracks[place].closed_searches = 0;
                hard.push(place);
            }
        }
        // By now the easy requests have priced their calls, and shown the lag.
        for place in hard {
            if !self.effort.is_exhausted(self.board.work) {
                self.search(place, Scope::Narrow);
            }
        }
    }

    fn first_scope(&self, place: usize, young_ns: i64) -> Option<Scope> {
        let track = &self.tracks[place];
        let request = &self.board[track.request];
        if track.closed_searches > 0 || track.chained_ns.is_some() {
            return None;
        }
        let may_be_quick = || {
            self.board.tracks_inputs
                && !self.board.ambiguity.is_thick
                && !request.failed
                && self.calls_at_once(track.method)
        };
        let usual = || if may_be_quick() { Scope::Quick } else { Scope::Narrow };
        // With no response to land on, an open request can only follow a plan that is known.
        match (request.is_open(), self.model.is_new(track.method)) {
            (false, true) => Some(scope_for_new(&self.model, track.method, place)),
            (false, false) => Some(if self.board.ambiguity.is_thick { Scope::Ambiguous } else { usual() }),
            (true, _) if self.effort.was_exhausted => None,
            (true, false) if request.start_ns <= young_ns && track.may_have_moved(&self.board) => Some(usual()),
            (true, _) => None,
        }
    }

    /// If a request may begin by waiting, or make no call, then landing on its response says little for a path.
    fn calls_at_once(&self, method: Method) -> bool {
        let start = self.model.plans.state(self.model.plans.start(method));
        !start.waits && start.choices.iter().all(|choice| choice.is_unusual() || !choice.step.class.is_response())
    }

    /// Searches again, more widely, the requests that are badly explained. Returns whether there were any.
    pub(super) fn search_again(&mut self, includes_open: bool) -> bool {
        self.board.gather_strays();
        self.payoffs.resize(self.model.methods.entries.len(), Payoffs::default());
        let searches = self.searches;
        for place in 0..self.tracks.len() {
            let scope = match self.tracks[place].closed_searches {
                0 if includes_open => self.scope_for_open(place),
                0 => None,
                _ => self.scope_for_closed(place),
            };
            if let Some(scope) = scope.filter(|_| self.effort.can_afford(self.board.work)) {
                self.search_if_it_pays(place, scope);
            }
        }
        self.searches != searches
    }

    fn scope_for_open(&mut self, place: usize) -> Option<Scope> {
        let track = &mut self.tracks[place];
        let is_lost = track.was_just_searched(&self.board)
            && !self.board.ambiguity.is_thick
            && track.lattice.surprise + track.lattice.stranded(&mut self.sums) > SURPRISE_MAX;
        is_lost.then_some(if looks_far(&self.model, &self.board) { Scope::Far } else { Scope::Wide })
    }

    fn scope_for_closed(&mut self, place: usize) -> Option<Scope> {
        let (track, board, model) = (&mut self.tracks[place], &self.board, &self.model);
        let (is_new, have_rivals_bid) = (model.is_new(track.method), board[track.request].end_ns <= board.unbid_ns);
        if track.is_content || !is_new && !have_rivals_bid {
            return None;
        }
        let (surprise, unease) = (track.lattice.surprise, track.lattice.unease(board));
        // With no path lost and no call contested, a wider beam would only find the same again.
        let is_off_plan = surprise > SURPRISE_MAX && track.lattice.lost == 0.0 && unease - track.lattice.doubt < 0.3;
        let looks_far = looks_far(model, board);
        let scope = match track.closed_searches {
            _ if is_new && surprise > SURPRISE_MAX => Some(Scope::Exploring),
            searches if is_new => {
                (surprise + unease > 0.1).then(|| scope_for_new(model, track.method, place + usize::from(searches)))
            }
            CLOSED_SEARCHES_MAX.. => None,
            _ if board.ambiguity.has_done_with(track) => None,
            1 if surprise > SURPRISE_MAX || unease > 0.2 => Some(if looks_far { Scope::Far } else { Scope::Wide }),
            _ if self.effort.is_hurried && !model.is_cold() => None,
            2 if is_off_plan
                && self.payoffs[usize::from(track.method.0)].of(2, Scope::Exploring).share > PAYOFF_MIN =>
            {
                track.closed_searches += 1;
                Some(Scope::Exploring)
            }
            4 if is_off_plan && track.scope >= Scope::NearStrays => None,
            2 | 4 if looks_far && (surprise > SURPRISE_MAX || unease > 1.0) => Some(Scope::FarAndDeep),
            2 | 4 if !looks_far && (surprise > SURPRISE_MAX || unease > 0.5) => Some(Scope::Deep),
            1 | 2 if track.near_strays(board, model).next().is_some() => Some(Scope::NearStrays),
            _ => (surprise > SURPRISE_MAX).then_some(Scope::Exploring),
        };
        track.is_content = scope.is_none() && have_rivals_bid && track.is_obvious(board);
        scope
    }

    fn search_if_it_pays(&mut self, place: usize, scope: Scope) {
        let track = &self.tracks[place];
        let (method, searches) = (track.method, track.closed_searches);
        let is_near_background =
            || track.near_strays(&self.board, &self.model).any(|call| self.board.lane(call).lone_share > 0.1);
        let share_min = if scope == Scope::NearStrays { NEAR_STRAYS_PAYOFF_MIN } else { PAYOFF_MIN };
        if self.model.is_new(method)
            || self.payoffs[usize::from(method.0)].of(searches, scope).is_worth_trying(share_min)
        {
            let has_paid = self.search(place, scope);
            self.payoffs[usize::from(method.0)].of(searches, scope).note(has_paid);
        } else if searches == 1 && is_near_background() {
            // Evidence for a call that is not awaited builds up too slowly to show as a payoff.
            self.search(place, Scope::Asides);
        } else {
            self.tracks[place].closed_searches += u8::from(searches > 0);
        }
    }

    /// Returns whether the search found a call that had been overlooked.
    pub(super) fn search(&mut self, place: usize, scope: Scope) -> bool {
        self.searches += 1;
        let track = &mut self.tracks[place];
        let mut breadth = self.effort.breadth(scope, self.board.work);
        breadth.novel_max *= if self.model.is_strict() { STRICT_NOVEL_FACTOR } else { 1 };
        breadth.seeks_asides &= !self.model.is_strict() && !self.model.is_new(track.method);
        // An open request only holds calls against its rivals, which faint paths hardly do. With no plan the faint paths
        // are countless, and a sample of them is enough to start a rare step off.
        let is_planless = self.model.is_new(track.method) && !self.searches.is_multiple_of(FINE_EVERY);
        if self.board[track.request].is_open() && scope != Scope::Quick || is_planless {
            breadth = breadth.coarser(10.0);
        }
        let has_paid = Search::run(track, &self.model, &mut self.board, &mut self.graph, breadth);
        if self.board.ambiguity.is_thick {
            track.seek_endings(&mut self.board, &self.model);
        }
        (track.scope, track.chained_ns) = (scope, None);
        track.lattice.begin_bidding(&mut self.board, &mut self.sums, track.request, &self.model);
        has_paid
    }

    /// Lets the requests bid against each other until prices settle, lowering the reserves as they go.
    pub(super) fn sweep(&mut self, sweeps_max: usize) {
        let mut contenders: Vec<_> = self.tracks.iter_mut().filter(|track| track.lattice.has_alternatives).collect();
        for sweep in 0..sweeps_max {
            let mut is_moving = self.board.cool(self.model.is_cold());
            for track in &mut contenders {
                if self.effort.is_exhausted(self.board.work) {
                    return;
                }
                // A chain follows the lag only once, to measure it.
                let follows_lag = track.chained_ns.is_none() || track.was_just_searched(&self.board);
                let lattice = &mut track.lattice;
                if sweep == 0
                    && follows_lag
                    && self.board.tracks_inputs
                    && lattice.doubt > LAG_DOUBT_MIN
                    && !(self.board.ambiguity.is_thick && lattice.is_lost())
                {
                    lattice.follow_lag(&mut self.board, &self.model);
                }
                let is_contested = sweep == 0 && lattice.unease(&self.board) > LAG_DOUBT_MIN;
                if self.board.tracks_inputs && (lattice.doubt > LAG_DOUBT_MIN || is_contested) {
                    let is_named = self.board.has_named_calls(track.request);
                    lattice.follow_order(&mut self.board, is_named);
                }
                is_moving |= lattice.update(&mut self.board, &mut self.sums);
            }
            if !is_moving || sweep > 0 && !self.effort.can_afford(self.board.work) {
                break;
            }
        }
    }
}

/// Whether work is better spent on looking across pauses than on more sweeps. While plans are being learned, that would
/// find chance paths and teach them. Long gaps already reach as far, and high ambiguity finds its pauses itself.
pub(super) fn looks_far(model: &Model, board: &Board) -> bool {
    !model.is_cold() && !model.is_strict() && model.shapes.typical_ns < FAR_GAP_NS_MAX && !board.ambiguity.is_thick
}

/// Once a new method has the draft of a plan, most of its requests follow that, and a few go on exploring.
fn scope_for_new(model: &Model, method: Method, rng: usize) -> Scope {
    let has_draft = model.plans.state(model.plans.start(method)).visits() > DRAFT_VISITS_MIN;
    if has_draft && !rng.is_multiple_of(EXPLORE_EVERY) { Scope::Narrow } else { Scope::Exploring }
}

impl Payoffs {
    fn of(&mut self, closed_searches: u8, scope: Scope) -> &mut Payoff {
        if closed_searches == 0 { &mut self.open } else { &mut self.closed[scope as usize] }
    }
}
