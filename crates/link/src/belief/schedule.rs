//! Decides which requests to search, and how widely: most are explained by one narrow search.

use reqpath_records::MILLISECOND_NS;

use super::Belief;
use super::board::{Board, NEVER_NS};
use super::effort::Scope;
use super::search::Search;
use super::track::Track;
use crate::model::Model;

/// Neighbourhoods are surveyed afresh after this many searches.
const SEARCHES_PER_SURVEY: usize = 64;
/// A kind of search that seldom finds anything is still tried on one request in this many.
const PROBE_EVERY: u32 = 12;

/// How often searching again has lately turned up an overlooked call, for one method and scope.
#[derive(Clone, Copy)]
pub struct Payoff {
    share: f32,
    skipped: u32,
}

impl Default for Payoff {
    fn default() -> Self {
        Payoff { share: 0.3, skipped: 0 }
    }
}

impl Payoff {
    fn is_worth_trying(&mut self) -> bool {
        self.skipped = if self.share > knob!("PAYOFF", 0.03) { 0 } else { (self.skipped + 1) % PROBE_EVERY };
        self.skipped == 0
    }

    fn note(&mut self, has_paid: bool) {
        self.share += 0.03 * (f32::from(has_paid) - self.share);
    }
}

impl Belief {
    /// Searches the requests that have closed or moved on since their last search.
    pub(super) fn search_first(&mut self, young_ns: i64) {
        for place in 0..self.tracks.len() {
            let track = &self.tracks[place];
            let request = &self.board[track.request];
            let is_new = self.model.is_new(track.method);
            if request.end_ns != NEVER_NS && track.closed_searches == 0 {
                self.search(place, if is_new { Scope::Exploring } else { Scope::Narrow });
            } else if request.end_ns == NEVER_NS
                && request.start_ns <= young_ns
                && !is_new
                && has_moved(track, &self.board)
            {
                self.search(place, Scope::Narrow);
            }
        }
    }

    /// Whether far more of the requests that just closed are badly explained than usual.
    pub(super) fn have_gaps_shifted(&mut self) -> bool {
        let weight_min = knob!("SURP", 1e-3) / self.model.shapes.typical_ns;
        let fresh = self
            .tracks
            .iter()
            .filter(|track| track.closed_searches == 1 && track.searched_ns == Some(self.board.watermark_ns));
        let (count, surprised) = fresh.fold((0.0, 0.0), |(count, surprised), track| {
            (count + 1.0, surprised + track.lattice.surprise(weight_min).min(1.0))
        });
        let share = surprised / (count + 10.0);
        let has_shifted = share > knob!("SHIFT", 0.3) + 2.0 * self.surprised_share && !self.model.is_cold();
        self.surprised_share += 0.1 * (share - self.surprised_share);
        has_shifted
    }

    /// Searches again, more widely, the requests that are badly explained. Returns whether there were any.
    pub(super) fn search_again(&mut self, pass: usize) -> bool {
        self.board.gather_strays();
        self.payoffs.resize(self.model.methods.entries.len(), Default::default());
        let searches = self.searches;
        for place in 0..self.tracks.len() {
            if !self.effort.can_afford(self.board.work) {
                break;
            }
            let Some(scope) = self.next_scope(place, pass) else { continue };
            let track = &self.tracks[place];
            let kind = if track.closed_searches == 0 {
                0
            } else {
                match scope {
                    Scope::Exploring => 1,
                    Scope::Deep => 2,
                    _ => 3,
                }
            };
            let (method, is_new) = (usize::from(track.method.0), self.model.is_new(track.method));
            if is_new || self.payoffs[method][kind].is_worth_trying() {
                let has_paid = self.search(place, scope);
                self.payoffs[method][kind].note(has_paid);
            } else if track.closed_searches == 1 && is_near_stray(track, &self.board, &self.model, true) {
                self.search(place, Scope::Asides);
            } else {
                self.tracks[place].closed_searches += u8::from(kind > 0);
            }
        }
        self.searches != searches
    }

    fn next_scope(&mut self, place: usize, pass: usize) -> Option<Scope> {
        let (track, board, model) = (&mut self.tracks[place], &self.board, &self.model);
        let surprise = |track: &Track| track.lattice.surprise(knob!("SURP", 1e-3) / model.shapes.typical_ns);
        if track.closed_searches == 0 {
            let was_just_searched = pass == 0 && track.searched_ns == Some(board.watermark_ns);
            return (was_just_searched && surprise(track) + track.lattice.stranded(&mut self.sums) > 0.3)
                .then_some(Scope::Wide);
        }
        let is_new = model.is_new(track.method);
        if track.is_content || !is_new && board[track.request].end_ns > board.unbid_ns {
            return None;
        }
        let unease = track.lattice.unease(board);
        let scope = match track.closed_searches {
            _ if is_new => (surprise(track) + unease > 0.1).then_some(Scope::Exploring),
            count if count >= knob!("MAXS", 5.0) as u8 => None,
            1 if surprise(track) > 0.3 || unease > knob!("DOUBT", 0.2) => Some(Scope::Wide),
            2 | 4 if surprise(track) > 0.3 || unease > knob!("DOUBT2", 0.5) => Some(Scope::Deep),
            1 | 2 if is_near_stray(track, board, model, false) => Some(Scope::Exploring),
            _ => (surprise(track) > 0.3).then_some(Scope::Exploring),
        };
        track.is_content =
            scope.is_none() && unease < knob!("SETTLED", 0.002) && board[track.request].end_ns <= board.unbid_ns;
        scope
    }

    pub(super) fn search(&mut self, place: usize, scope: Scope) -> bool {
        self.searches += 1;
        if self.searches.is_multiple_of(SEARCHES_PER_SURVEY) {
            self.board.inputs.refresh();
        }
        stat!(
            match scope {
                Scope::Narrow | Scope::Asides => "narrow",
                Scope::Wide | Scope::Deep => "wide",
                Scope::Exploring => "expl",
            },
            10
        );
        let before = self.board.work;
        let mut breadth = self.effort.breadth(scope, self.board.work);
        breadth.seeks_asides &= !self.model.is_new(self.tracks[place].method);
        let has_paid = Search::run(&mut self.tracks[place], &self.model, &mut self.board, &mut self.graph, breadth);
        stat!(
            match scope {
                Scope::Narrow | Scope::Asides => "Wn",
                Scope::Wide | Scope::Deep => "Ww",
                Scope::Exploring => "Wx",
            },
            self.board.work - before
        );
        has_paid
    }

    /// Lets the requests bid against each other until prices settle, lowering the reserves as they go.
    pub(super) fn sweep(&mut self, sweeps_max: usize) {
        let before = self.board.work;
        let mut contenders = std::mem::take(&mut self.contenders);
        contenders.clear();
        contenders.extend((0..self.tracks.len()).filter(|&place| self.tracks[place].lattice.has_alternatives()));
        for sweep in 0..sweeps_max {
            let is_cooling = self.board.cool(self.model.is_cold());
            let follows_lag = sweep % knob!("LAGEV", 4.0) as usize == 0 && self.board.tracks_inputs;
            if follows_lag {
                self.board.inputs.refresh();
            }
            let mut has_changed = false;
            for &place in &contenders {
                let lattice = &mut self.tracks[place].lattice;
                if follows_lag && lattice.doubt > knob!("LAGDOUBT", 0.01) {
                    lattice.follow_lag(&mut self.board, &self.model);
                }
                has_changed |= lattice.update(&mut self.board, &mut self.sums);
            }
            if !has_changed && !is_cooling || sweep > 0 && !self.effort.can_afford(self.board.work) {
                break;
            }
        }
        stat!("Ws", self.board.work - before);
        self.contenders = contenders;
    }
}

/// Whether an open request may have sent something since its last search.
fn has_moved(track: &Track, board: &Board) -> bool {
    let Some(searched_ns) = track.searched_ns else { return true };
    let recent_ns = searched_ns - 50 * MILLISECOND_NS;
    let claims = track.lattice.call_claims().iter().filter(|claim| claim.belief > 0.01);
    let mut ends_ns = claims
        .map(|claim| claim.call)
        .chain(track.root.slots().filter(|&slot| slot != track.request))
        .map(|call| board[call].end_ns);
    let awaits_call = ends_ns.clone().any(|end_ns| end_ns == NEVER_NS);
    !awaits_call || ends_ns.any(|end_ns| (recent_ns..NEVER_NS).contains(&end_ns))
}

/// Whether a call that nobody explains was sent just after one of the request's events.
fn is_near_stray(track: &Track, board: &Board, model: &Model, only_background: bool) -> bool {
    let held = track.lattice.call_claims().iter().filter(|claim| claim.belief > 0.5).map(|claim| &board[claim.call]);
    let mut events_ns = held.flat_map(|call| [call.start_ns, call.end_ns]).chain([board[track.request].start_ns]);
    let reach_ns = (knob!("NEARS", 3.0) * model.shapes.typical_ns) as i64;
    !board.list(true).is_empty()
        && events_ns.any(|event_ns| board.has_stray_within(event_ns, reach_ns, only_background))
}
