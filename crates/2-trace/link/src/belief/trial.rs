//! A second matcher that starts cold beside the first, and is judged against it on the same requests.

use reqpath_records::{SECOND_NS, Span};
use rustc_hash::FxHashMap;

use super::Belief;
use super::board::Board;
use super::lattice::Arc;
use super::track::Track;
use crate::horizon::Horizon;
use crate::model::Model;
use crate::window::{Changes, Window};

/// The challenger may win once it has had this long, and this many requests are compared.
const WIN: (i64, usize) = (2 * SECOND_NS, 100);
/// It has lost if it has not won by then, or in any case by the longest time.
const LOSS: (i64, usize) = (4 * SECOND_NS, 1200);
const TRIAL_NS_MAX: i64 = 15 * SECOND_NS;
/// One that is ahead, though not yet clearly, has this long.
const AHEAD_NS_MAX: i64 = 8 * SECOND_NS;
/// It must gain this many standard errors.
const DEVIATIONS: f32 = 3.0;
/// A cold model is too sure of itself and fits noise, so a smaller gain counts only if more links are expected to be right.
const CLEAR_GAIN_NATS: f32 = 1.0;
/// For each request. A call that many could have made counts for less than chance, so a plan gains by leaving it out.
const OMITTED_CALLS_MAX: f32 = 0.1;
const BELIEF_MIN: f32 = 1e-3;
/// The least that one message can count for, against chance.
const RATIO_MIN: f32 = 1e-6;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Better,
    NoBetter,
}

/// How well a request is explained.
#[derive(Clone, Copy)]
struct Fit {
    /// How much likelier its paths make its messages than chance does.
    nats: f32,
    right_links: f32,
    calls: f32,
}

impl Fit {
    fn of(track: &Track, board: &Board) -> Self {
        let (lattice, request) = (&track.lattice, &board[track.request]);
        let mut visits = vec![0.0; lattice.stops.len()];
        lattice.arcs.iter().for_each(|arc| visits[usize::from(arc.from)] += arc.belief);
        let nats = |arc: &Arc| {
            let chance_per_ns = match arc.claim {
                0 => 1.0 / ((request.end_ns - request.start_ns) as f32 + 1e5),
                _ => board.lane(arc.taken.message).rate_per_ns,
            };
            // Arcs that are alternatives add up.
            let share = arc.belief / visits[usize::from(arc.from)];
            arc.belief * ((arc.weight / chance_per_ns).max(RATIO_MIN) / share).ln()
        };
        Fit {
            nats: lattice.arcs.iter().filter(|arc| arc.belief > BELIEF_MIN).map(nats).sum(),
            calls: lattice.call_claims().iter().map(|claim| claim.belief).sum(),
            right_links: lattice.call_claims().iter().map(|claim| claim.belief * claim.confidence(board)).sum(),
        }
    }
}

/// Of the requests that one side has decided and the other not yet, by their starts, ends and places in their streams.
#[derive(Default)]
pub struct Fits(FxHashMap<(i64, i64, u32), Fit>);

impl Fits {
    pub fn observe(&mut self, track: &Track, board: &Board) {
        let request = &board[track.request];
        self.0.insert((request.start_ns, request.end_ns, request.seq), Fit::of(track, board));
    }
}

pub struct Trial {
    pub challenger: Belief,
    window: Window,
    from_ns: i64,
    /// The challenger's fit less the other's, for each request that both have decided, oldest first.
    gains: Vec<Fit>,
}

impl Trial {
    pub fn new(model: Model, from_ns: i64) -> Self {
        let mut challenger = Belief::with_model(model);
        challenger.teacher.fits = Some(Fits::default());
        challenger.rater.is_unheard = true;
        Trial { challenger, window: Window::default(), from_ns, gains: Vec::new() }
    }

    pub fn age_ns(&self, now_ns: i64) -> i64 {
        (now_ns - self.from_ns).max(0)
    }

    /// Call it after the round of the matcher whose model is `standing`.
    pub fn advance(&mut self, finished: &[&Span], open: &[&Span], standing: &Model, horizon: Horizon) {
        self.challenger.model.number_like(standing);
        // An earlier request would lack its first calls.
        let [finished, open]: [Vec<&Span>; 2] =
            [finished, open].map(|spans| spans.iter().copied().filter(|span| span.start_ns >= self.from_ns).collect());
        let mut changes = Changes::default();
        self.window.admit(&finished, &open, &mut changes);
        self.challenger.advance(&mut self.window, &changes, horizon);
        self.window.fragments.clear();
    }

    /// Returns nothing while it is too early to tell.
    pub fn judge(&mut self, standing: &mut Fits, now_ns: i64) -> Option<Verdict> {
        self.challenger.teacher.fits.as_mut()?.0.retain(|request, own| {
            let gain = |other: Fit| Fit {
                nats: own.nats - other.nats,
                right_links: own.right_links - other.right_links,
                calls: own.calls - other.calls,
            };
            standing.0.remove(request).map(|other| self.gains.push(gain(other))).is_none()
        });
        // It was still learning in the first half.
        let (gains, age_ns) = (&self.gains[self.gains.len() / 2..], self.age_ns(now_ns));
        let has_reached = |(least_ns, requests): (i64, usize)| age_ns >= least_ns && gains.len() >= requests;
        if has_reached(WIN) && are_convincing(gains) {
            return Some(Verdict::Better);
        }
        let may_yet_win = age_ns < AHEAD_NS_MAX && gains.iter().map(|gain| gain.nats).sum::<f32>() > 0.0;
        (has_reached(LOSS) && !may_yet_win || age_ns >= TRIAL_NS_MAX).then_some(Verdict::NoBetter)
    }
}

fn are_convincing(gains: &[Fit]) -> bool {
    let count = gains.len() as f32;
    let nats = gains.iter().map(|gain| gain.nats).sum::<f32>() / count;
    let error = gains.iter().map(|gain| (gain.nats - nats).powi(2)).sum::<f32>().sqrt() / count;
    let has_more_right = gains.iter().map(|gain| gain.right_links).sum::<f32>() > 0.0;
    let leaves_calls_out = gains.iter().map(|gain| gain.calls).sum::<f32>() < -OMITTED_CALLS_MAX * count;
    !leaves_calls_out && nats > DEVIATIONS * error && (has_more_right || nats > CLEAR_GAIN_NATS)
}
