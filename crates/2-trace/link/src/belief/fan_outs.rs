//! Teaches fan-outs that were not seen, but may well happen.
//!
//! Finding a call at the head of a fan-out takes several novel steps at once, and leaving it out barely changes the
//! timing. So without this a plan learns to do without it.

use super::board::Board;
use super::cursor::Move;
use super::lane::place_from;
use super::track::Track;
use crate::model::Model;
use crate::model::plans::{Step, Trigger};

const REORDERED_WEIGHT: f32 = 0.2;
/// Later on, strays are mostly those of a slowdown, and teaching them loses links.
const WIDENED_REQUESTS_MAX: f32 = 1500.0;
const STRAYS_TRIED_MAX: usize = 4;

/// `rng` picks among the orders.
pub fn teach_variants(track: &Track, model: &mut Model, board: &Board, rng: usize) {
    let fans_out = || track.lattice.arcs.iter().any(|arc| arc.taken.step.trigger == Trigger::Sibling);
    // A strict model's requests are all in doubt, and its fan-outs begin as single calls.
    let is_strict = model.is_strict();
    if !is_strict && (track.lattice.doubt > 1.0 || !fans_out()) {
        return;
    }
    let path: Vec<Move> =
        track.lattice.likely_path().map(|arc| arc.taken).filter(|taken| !taken.step.is_aside).collect();
    let stages: Vec<&[Move]> = path.chunk_by(|_, next| next.step.trigger == Trigger::Sibling).collect();
    for pair in stages.windows(2) {
        let (stage, following) = (pair[0], pair[1][0]);
        if stage.len() == 1 && !is_strict || stage.iter().chain([&following]).any(|taken| taken.trouble.is_some()) {
            continue;
        }
        let following = [(following.step, following.gap_ns)];
        if stage.len() > 1 {
            model.plans.imagine(stage[0].state, reordered(stage, rng).chain(following), REORDERED_WEIGHT);
        }
        if model.requests_of(track.method) < WIDENED_REQUESTS_MAX
            && let Some(steps) = widened(stage, board[track.request].end_ns, model, board)
        {
            model.plans.imagine(stage[0].state, steps.into_iter().chain(following), 1.0);
        }
    }
}

/// Which of several parallel calls leaves first is an accident.
fn reordered(stage: &[Move], rng: usize) -> impl Iterator<Item = (Step, f32)> {
    let mut classes: Vec<_> = stage.iter().map(|taken| taken.step.class).collect();
    let from = rng % stage.len();
    let moved = classes.remove(from);
    classes.insert((from + 1 + rng / stage.len() % (stage.len() - 1)) % stage.len(), moved);
    stage.iter().zip(classes).map(|(taken, class)| (Step { class, ..taken.step }, taken.gap_ns))
}

/// With a stray of another class that was sent just before it or within it, if there is one.
fn widened(stage: &[Move], end_ns: i64, model: &Model, board: &Board) -> Option<Vec<(Step, f32)>> {
    let mut calls: Vec<_> = stage.iter().map(|taken| &board[taken.message]).collect();
    let (first_ns, last_ns) = (calls[0].start_ns, calls[calls.len() - 1].start_ns);
    let from_ns = first_ns - stage[0].gap_ns.min(model.shapes.sibling.quantile_ns(0.9)) as i64;
    let until_ns = last_ns + if model.is_strict() { model.shapes.sibling.quantile_ns(0.7) as i64 } else { 0 };
    let strays = board.strays[place_from(&board.strays, from_ns)..].iter().take_while(|stray| stray.0 < until_ns);
    let mut strays = strays.take(STRAYS_TRIED_MAX).map(|&(_, call)| &board[call]);
    let stray = strays.find(|stray| stray.end_ns < end_ns && calls.iter().all(|call| call.class != stray.class))?;
    calls.insert(calls.partition_point(|call| call.start_ns < stray.start_ns), stray);
    let first =
        (Step { class: calls[0].class, ..stage[0].step }, stage[0].gap_ns - (first_ns - calls[0].start_ns) as f32);
    let others = calls.windows(2).map(|pair| {
        (
            Step { class: pair[1].class, trigger: Trigger::Sibling, is_aside: false },
            (pair[1].start_ns - pair[0].start_ns) as f32,
        )
    });
    Some([first].into_iter().chain(others).collect())
}
