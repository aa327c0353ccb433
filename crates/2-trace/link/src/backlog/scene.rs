//! How a queue's head may move, and how well each place explains an output.

use super::habits::Habits;
use super::line::{Head, Line, Place};
use super::owners::Owners;
use super::traffic::Message;

/// The probability of each step against the head's way and along it, where the order is broken.
const BACK_STEPS: [f32; 3] = [0.22, 0.08, 0.03];
const ONWARD_STEPS: [f32; 7] = [0.1, 0.32, 0.14, 0.06, 0.03, 0.015, 0.005];
/// How far a step may go, gaps included.
pub const STRIDE_MAX: Place = 96;

/// All that a step is judged by.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub line: &'a Line,
    pub habits: &'a Habits,
    pub owners: &'a Owners,
    /// Earlier inputs have all been taken.
    pub floor: Place,
    /// The first turn of the latest poll that was in order of turns.
    pub first_turn: Place,
    /// The habits have lately foretold the outputs.
    pub is_trusted: bool,
}

/// Calls `visit` with each place that a head may move to, and its probability given that it moves.
/// Returns how many places it looked at.
#[inline]
pub fn moves(head: Head, polled_ns: i64, scene: Scene, mut visit: impl FnMut(Head, f32)) -> u64 {
    let Scene { line, habits, .. } = scene;
    (1..).zip(BACK_STEPS).for_each(|(steps, odd)| visit(head.moved(-steps), habits.disorder * odd));
    let mut onward = (1..=STRIDE_MAX).map(|steps| head.moved(steps)).filter(|&head| !line.is_gap(head, polled_ns));
    let mut last = head;
    let mut passed = 1.0 - habits.disorder;
    for odd in ONWARD_STEPS {
        let Some((head, entry)) = onward.next().and_then(|head| Some((head, line.at(head)?))) else {
            return STRIDE_MAX as u64;
        };
        let silent = habits.silent[entry.input.message.label.index()];
        visit(head, habits.disorder * odd + passed * (1.0 - silent));
        (passed, last) = (passed * silent, head);
    }
    last.steps_from(head) as u64
}

/// The likelihood of an output as the first answer to the input at this head.
#[inline]
pub fn fit(head: Head, output: &Message, scene: Scene) -> f32 {
    let Some(place) = scene.line.place_of(head).filter(|&place| place >= scene.floor - BACK_STEPS.len() as Place)
    else {
        return 0.0;
    };
    let input = scene.line.entries.get(place).map(|entry| &entry.input.message).filter(|it| it.at_ns <= output.at_ns);
    input.map_or(0.0, |input| {
        scene.habits.answer[input.label.index()][output.label.index()] * scene.owners.agreement(input, output)
    })
}
