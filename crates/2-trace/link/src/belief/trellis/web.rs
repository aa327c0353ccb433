//! What all chains share in a round: the strands, and the gaps between them, each weighed when it is first needed.

use super::gap::{Answer, Answers, Delay, Row, Rows};
use super::sheet::Run;
use super::strand::{Strand, Way};
use crate::belief::board::{Board, Reuse};
use crate::model::{Class, Model};
use crate::window::Slot;

/// A search prices no call below this share of its class's rate.
const PRICE_SHARE_MIN: f32 = 0.01;
/// How many blocks are summed, or densities weighed, for one unit of the board's work.
const STEPS_PER_WORK: u64 = 5;
/// Finding a row costs as much as summing this many blocks.
const ROW_STEPS: u64 = 4;
/// For each call of a strand that is sorted, or whose answers are looked up.
const CALL_STEPS: u64 = 10;

/// The gaps from the returns of one strand to the starts of another.
struct Band {
    answers: usize,
    to: usize,
    /// By way, and by the place at which that way leaves a call: its end going forward, its start going backward.
    rows: [Vec<Option<Row>>; 2],
}

pub struct Web<'a> {
    pub model: &'a Model,
    reuse: &'a Reuse,
    pub strands: Vec<Strand>,
    answers: Vec<(usize, Delay, Answers<'a>)>,
    bands: Vec<Band>,
    pub rows: &'a mut Rows,
    /// The share of its reach to which a reaction is followed.
    stretch: f32,
    /// By slot: a call's strand, and its place there in order of start.
    places: Vec<Option<(u16, u32)>>,
    /// The blocks summed and densities weighed that have yet to be counted as work.
    pub steps: u64,
}

impl<'a> Web<'a> {
    pub fn new(model: &'a Model, reuse: &'a Reuse, board: &Board, rows: &'a mut Rows, stretch: f32) -> Self {
        rows.clear();
        let (strands, answers, bands) = Default::default();
        Web { model, reuse, strands, answers, bands, rows, stretch, steps: 0, places: vec![None; board.events.len()] }
    }

    pub fn strand(&mut self, class: Class, failed: bool, board: &Board) -> usize {
        self.strands.iter().position(|strand| (strand.class, strand.failed) == (class, failed)).unwrap_or_else(|| {
            let (number, strand) = (self.strands.len(), Strand::new(class, failed, board));
            for (place, &call) in (0..).zip(&strand[Way::Forward].calls) {
                self.places[call as usize] = Some((number as u16, place));
            }
            self.steps += CALL_STEPS * strand.len() as u64;
            self.strands.push(strand);
            number
        })
    }

    pub fn answers_to(&mut self, strand: usize, delay: Delay, board: &Board) -> usize {
        self.answers.iter().position(|known| (known.0, known.1) == (strand, delay)).unwrap_or_else(|| {
            self.steps += CALL_STEPS * self.strands[strand].len() as u64;
            self.answers.push((
                strand,
                delay,
                Answers::new(&self.strands[strand], delay, self.model, self.reuse, board, self.stretch),
            ));
            self.answers.len() - 1
        })
    }

    pub fn band(&mut self, from: usize, delay: Delay, to: usize, board: &Board) -> usize {
        let answers = self.answers_to(from, delay, board);
        self.bands.iter().position(|band| (band.answers, band.to) == (answers, to)).unwrap_or_else(|| {
            let rows = [from, to].map(|strand| vec![None; self.strands[strand].len()]);
            self.bands.push(Band { answers, to, rows });
            self.bands.len() - 1
        })
    }

    pub fn answers(&self, number: usize) -> &[Answer<'a>] {
        &self.answers[number].2.answers
    }

    pub fn arrival(&self, arrived_ns: i64) -> Answer<'a> {
        Answer::reaction(arrived_ns, self.model, self.stretch)
    }

    /// Over the calls that may answer a request's arrival.
    pub fn first_calls(&mut self, arrived_ns: i64, strand: usize) -> Row {
        self.arrival(arrived_ns).weigh_calls(&self.strands[strand][Way::Forward], self.rows)
    }

    /// Over the returns that a response may answer.
    pub fn last_calls(&mut self, responded_ns: i64, answers: usize) -> Row {
        self.answers[answers].2.weigh_returns(responded_ns, self.rows)
    }

    /// Over the calls that come after one, or before it. Going forward, that call must have returned.
    #[inline]
    pub fn neighbours(&mut self, band: usize, way: Way, place: usize) -> Run<'_> {
        let row = self.bands[band].rows[way as usize][place].unwrap_or_else(|| self.weigh(band, way, place));
        let run = self.rows.run(row);
        self.steps += ROW_STEPS + run.blocks.len() as u64;
        run
    }

    #[inline(never)]
    fn weigh(&mut self, band: usize, way: Way, place: usize) -> Row {
        let band = &mut self.bands[band];
        let (answers, calls) = (&self.answers[band.answers].2, &self.strands[band.to][Way::Forward]);
        *band.rows[way as usize][place].insert(match way {
            Way::Forward => answers.answers[place].weigh_calls(calls, self.rows),
            Way::Backward => answers.weigh_returns(calls.times_ns[place], self.rows),
        })
    }

    pub fn take_work(&mut self) -> u64 {
        (std::mem::take(&mut self.steps) + std::mem::take(&mut self.rows.weighed)) / STEPS_PER_WORK
    }

    /// Notes the present price of a call.
    pub fn reprice(&mut self, call: Slot, board: &Board) {
        if let Some((strand, place)) = self.places[call as usize] {
            self.strands[usize::from(strand)].set_worth(place as usize, worth(call, board));
        }
    }

    pub fn reprice_all(&mut self, board: &Board) {
        for strand in &mut self.strands {
            (0..strand.len())
                .for_each(|place| strand.set_worth(place, worth(strand[Way::Forward].calls[place], board)));
        }
    }
}

fn worth(call: Slot, board: &Board) -> f32 {
    let price_min = PRICE_SHARE_MIN * board.lane(call).rate_per_ns;
    if board[call].is_gone() { 0.0 } else { 1.0 / board[call].rivals(0.0).max(price_min) }
}
