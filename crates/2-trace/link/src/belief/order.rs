//! Whether like outputs leave in the order in which their inputs came.
//!
//! An event loop answers its inputs in turn, but may hold the calls to one peer and write them in one packet. Their gaps
//! then say nothing of which is whose, and their order says it all. So each class of outputs is a line, and a move is
//! less likely if it overtakes a neighbour in that line, by as much as overtaking has been seen to be rare.

use std::collections::VecDeque;

use super::board::TIE_STEP_NS;
use super::inputs::InputId;
use crate::model::Class;
use crate::share::Share;

/// Counts all the outputs ever added to a line, wrapping.
pub type TurnId = u32;

const KEPT_NS: i64 = 8_000_000_000;
const MEMORY_PAIRS: f32 = 500.0;
/// How far a line is looked along, for how many neighbours on each side, and for how many of the same packet.
const PLACES_MAX: i32 = 12;
const NEIGHBOURS: i32 = 2;
const TIED_NEIGHBOURS: i32 = 5;
const OVERTAKING_PRIOR: f32 = 0.2;
const CAUSE_BELIEF_MIN: f32 = 0.05;

/// An output, and an input that may have set it off.
#[derive(Clone, Copy, PartialEq)]
pub struct Place {
    pub class: Class,
    pub turn: TurnId,
    pub input: InputId,
}

/// One output, and the inputs believed to have set it off.
#[derive(Clone, Copy, Default)]
struct Turn {
    at_ns: i64,
    /// Each worker keeps an order of its own. Zero if unknown.
    worker: u32,
    causes: [(InputId, f32); 4],
}

impl Turn {
    /// The belief in causes before this input, in the input itself, and in later ones.
    #[inline(always)]
    fn around(&self, input: InputId) -> [f32; 3] {
        // Without branches or computed places, so that the sums stay in registers.
        let masked = |belief: f32, counts: bool| f32::from_bits(belief.to_bits() & u32::from(counts).wrapping_neg());
        self.causes.iter().fold([0.0; 3], |[earlier, same, later], &(cause, belief)| {
            let offset = cause.wrapping_sub(input) as i32;
            [
                earlier + masked(belief, offset < 0),
                same + masked(belief, offset == 0),
                later + masked(belief, offset > 0),
            ]
        })
    }
}

#[derive(Default)]
struct Line {
    first: TurnId,
    turns: VecDeque<Turn>,
    /// Of the neighbours that could have left in either order: those that overtook.
    habit: Share,
    /// The share of its weight that a move loses by overtaking an output of another packet, and one of its own.
    losses: [f32; 2],
}

impl Line {
    fn turn(&self, id: TurnId) -> Option<&Turn> {
        self.turns.get(id.wrapping_sub(self.first) as usize)
    }

    /// The same worker's outputs on one side, nearest first.
    fn neighbours(&self, id: TurnId, way: i32, worker: u32) -> impl Iterator<Item = &Turn> {
        let near = (1..=PLACES_MAX).map_while(move |distance| self.turn(id.wrapping_add_signed(way * distance)));
        near.filter(move |turn| turn.worker == worker)
    }

    /// If `input` set off `own`: the belief that the neighbour's cause came earlier, and later.
    #[inline(always)]
    fn sides(own: [f32; 3], neighbour: &Turn, input: InputId) -> [f32; 2] {
        let [earlier, same, later] = neighbour.around(input);
        if same == 0.0 {
            return [earlier, later];
        }
        // A neighbour that loses its cause to this output would take this output's in exchange.
        let exchanged = same / (own[0] + own[2] + earlier + later).max(1e-6);
        [earlier + exchanged * (own[0] + earlier), later + exchanged * (own[2] + later)]
    }
}

#[derive(Default)]
pub struct Order {
    /// Responses first, and then calls by class.
    lines: Vec<Line>,
    habit: Share,
}

fn line_of(class: Class) -> usize {
    if class.is_response() { 0 } else { usize::from(class.0) + 1 }
}

impl Order {
    pub fn push(&mut self, class: Class, at_ns: i64, worker: u32) -> TurnId {
        if self.lines.len() <= line_of(class) {
            self.lines.resize_with(line_of(class) + 1, Line::default);
        }
        let line = &mut self.lines[line_of(class)];
        line.turns.push_back(Turn { at_ns, worker, ..Turn::default() });
        line.first.wrapping_add(line.turns.len() as u32 - 1)
    }

    /// Adds to, or takes from, the belief that this input set off this output.
    pub fn believe(&mut self, Place { class, turn: id, input }: Place, change: f32) {
        let line = &mut self.lines[line_of(class)];
        let Some(Turn { causes, .. }) = line.turns.get_mut(id.wrapping_sub(line.first) as usize) else { return };
        if let Some((_, belief)) = causes.iter_mut().find(|(cause, _)| *cause == input) {
            *belief = (*belief + change).max(0.0);
        } else if let Some(faintest) = causes.iter_mut().min_by(|a, b| a.1.total_cmp(&b.1)).filter(|it| it.1 < change) {
            *faintest = (input, change);
        }
    }

    /// The share of its weight that this move keeps, against the output's other causes.
    pub fn relative_factor(&self, place: Place) -> f32 {
        let own = self.factor(place);
        let Some(turn) = self.lines[line_of(place.class)].turn(place.turn).filter(|_| own < 0.9) else { return own };
        let mut usual = Share::default();
        for (input, belief) in turn.causes.into_iter().filter(|&(_, belief)| belief > CAUSE_BELIEF_MIN) {
            usual.add(belief, belief * if input == place.input { own } else { self.factor(Place { input, ..place }) });
        }
        (own / usual.leaning_on(own, CAUSE_BELIEF_MIN).max(f32::MIN_POSITIVE)).min(1.0)
    }

    /// The share of its weight that this move keeps.
    pub fn factor(&self, Place { class, turn: id, input }: Place) -> f32 {
        let line = &self.lines[line_of(class)];
        let Some(turn) = line.turn(id).filter(|_| line.losses[0] > 0.0) else { return 1.0 };
        let (own, mut factor) = (turn.around(input), 1.0);
        for (way, wrong_side) in [(-1, 1), (1, 0)] {
            for (distance, neighbour) in (1..=TIED_NEIGHBOURS).zip(line.neighbours(id, way, turn.worker)) {
                let is_tied = (neighbour.at_ns - turn.at_ns).abs() <= i64::from(distance) * TIE_STEP_NS;
                if !is_tied && distance > NEIGHBOURS {
                    break;
                }
                let overtaken = Line::sides(own, neighbour, input)[wrong_side].min(1.0);
                factor *= 1.0 - line.losses[usize::from(is_tied)] * overtaken;
            }
        }
        factor
    }

    /// Counts a move whose input came at `input_ns` against the output before it.
    pub fn observe(&mut self, Place { class, turn: id, input }: Place, input_ns: i64, belief: f32) {
        let line = &mut self.lines[line_of(class)];
        let Some(own) = line.turn(id) else { return };
        let Some(before) = line.neighbours(id, -1, own.worker).next() else { return };
        if input_ns < before.at_ns {
            let [earlier, later] = Line::sides(own.around(input), before, input).map(|side| belief * side);
            line.habit.add_fading(earlier + later, later, MEMORY_PAIRS);
            self.habit.add_fading(earlier + later, later, MEMORY_PAIRS);
        }
    }

    /// Refits, and drops the outputs that no request starting from `needed_ns` on can need.
    pub fn tidy(&mut self, needed_ns: i64, watermark_ns: i64) {
        let (from_ns, usual_share) =
            (needed_ns.max(watermark_ns - KEPT_NS), self.habit.leaning_on(OVERTAKING_PRIOR, 20.0));
        for line in &mut self.lines {
            while line.turns.pop_front_if(|turn| turn.at_ns < from_ns).is_some() {
                line.first = line.first.wrapping_add(1);
            }
            let share = line.habit.leaning_on(usual_share, 50.0).max(0.005);
            // Each overtaking is scored from both its ends, hence the root. Within a packet order is all there is to go
            // by, and what is learned from such ties alone stays near its prior, so it counts for far more.
            let odds = (share / (1.0 - share)).min(1.0);
            line.losses = [1.0 - odds.sqrt(), 1.0 - odds * odds];
        }
    }
}
