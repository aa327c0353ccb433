//! The densities of the gaps between an input and the calls that may answer it, or a message and the returns before it.

use std::ops::Range;

use super::sheet::{BLOCK, Block, Run};
use super::strand::{Order, Strand, Way};
use crate::belief::board::{Board, Release, Reuse};
use crate::belief::event::NEVER_NS;
use crate::model::gaps::Gaps;
use crate::model::plans::Trigger;
use crate::model::{Class, Model};
use crate::window::Slot;

/// A gap is followed to no more calls than this.
const ROW_CALLS_MAX: usize = 512;
/// How far gaps are followed, as multiples of their reach.
const STALL_STRETCH: f32 = 2.0;
const BACKOFF_STRETCH: f32 = 1.2;

/// What passes between an input and the message that it sets off.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Delay {
    Reaction,
    /// After this attempt has failed.
    Backoff(u8),
}

/// When one input may be answered.
#[derive(Clone, Copy)]
pub struct Answer<'a> {
    gaps: &'a Gaps,
    input_ns: i64,
    until_ns: i64,
    /// Outside a stall, the gap comes after the release.
    release: Option<(Release, &'a Reuse)>,
}

impl<'a> Answer<'a> {
    pub fn reaction(input_ns: i64, model: &'a Model, stretch: f32) -> Self {
        let (gaps, reach_ns) = match model.spells.pace(Trigger::Join, input_ns) {
            Some(pace) => (&pace.gaps, pace.reach_ns * if pace.is_stall { STALL_STRETCH } else { stretch }),
            None => (&model.shapes.reaction, 0.0),
        };
        Answer { gaps, input_ns, until_ns: input_ns + reach_ns as i64, release: None }
    }

    fn backoff(class: Class, attempt: u8, input_ns: i64, model: &'a Model) -> Self {
        let trouble = model.trouble(class, attempt);
        let (gaps, reach_ns) = trouble.retry_gaps(model.is_retry_stalled(trouble, input_ns));
        Answer { gaps, input_ns, until_ns: input_ns + (BACKOFF_STRETCH * reach_ns) as i64, release: None }
    }

    #[inline(always)]
    fn density_at(&self, sent_ns: i64) -> f32 {
        if sent_ns >= self.until_ns {
            return 0.0;
        }
        let gap_ns = (sent_ns - self.input_ns) as f32;
        let density = self.gaps.density_at(gap_ns);
        match &self.release {
            Some((release, reuse)) => density * reuse.ratio(release, gap_ns),
            None => density,
        }
    }

    /// The probability that it is still unanswered.
    #[inline]
    pub fn waits(&self, now_ns: i64) -> f32 {
        if now_ns < self.until_ns { self.gaps.survival((now_ns - self.input_ns) as f32) } else { 0.0 }
    }

    /// Adds the densities of the calls that may answer it.
    pub fn weigh_calls(&self, calls: &Order, rows: &mut Rows) -> Row {
        let first = calls.place_from(self.input_ns + 1);
        let near = calls.times_ns[first..].iter().take(ROW_CALLS_MAX).take_while(|&&start_ns| start_ns < self.until_ns);
        rows.push(first..first + near.count(), |place| self.density_at(calls.times_ns[place]))
    }
}

/// The answers to the returns of one strand, in order of their ends. Open calls have none.
pub struct Answers<'a> {
    pub answers: Vec<Answer<'a>>,
    /// The latest answer to any return up to each.
    latest_ns: Vec<i64>,
}

impl<'a> Answers<'a> {
    pub fn new(strand: &Strand, delay: Delay, model: &'a Model, reuse: &'a Reuse, board: &Board, stretch: f32) -> Self {
        let ends_ns = strand[Way::Backward].times_ns.iter().take_while(|&&end_ns| end_ns != NEVER_NS);
        let answer = |(&end_ns, &call): (&i64, &Slot)| match delay {
            Delay::Reaction => {
                let stall = model.spells.stalls.pace(end_ns);
                let release = stall.and_then(|pace| reuse.release(&board[call], |gap_ns| pace.gaps.density_at(gap_ns)));
                Answer { release: release.map(|release| (release, reuse)), ..Answer::reaction(end_ns, model, stretch) }
            }
            Delay::Backoff(attempt) => Answer::backoff(strand.class, attempt, end_ns, model),
        };
        let answers: Vec<Answer> = ends_ns.zip(&strand[Way::Backward].calls).map(answer).collect();
        let latest = |latest_ns: &mut i64, answer: &Answer| {
            *latest_ns = answer.until_ns.max(*latest_ns);
            Some(*latest_ns)
        };
        Answers { latest_ns: answers.iter().scan(i64::MIN, latest).collect(), answers }
    }

    /// Adds the densities of the returns that a message sent at this time may answer.
    pub fn weigh_returns(&self, sent_ns: i64, rows: &mut Rows) -> Row {
        let first = self.latest_ns.partition_point(|&latest_ns| latest_ns <= sent_ns);
        let end = first + self.answers[first..].iter().take_while(|answer| answer.input_ns < sent_ns).count();
        rows.push(first.max(end.saturating_sub(ROW_CALLS_MAX))..end, |place| self.answers[place].density_at(sent_ns))
    }
}

/// The densities of the gaps between one event and the calls of a strand.
#[derive(Clone, Copy)]
pub struct Row {
    stored_at: u32,
    first: u32,
    blocks: u32,
}

#[derive(Default)]
pub struct Rows {
    blocks: Vec<Block>,
    /// The densities that have yet to be counted as work.
    pub weighed: u64,
}

impl Rows {
    pub fn clear(&mut self) {
        self.blocks.clear();
    }

    fn push(&mut self, places: Range<usize>, density_at: impl Fn(usize) -> f32) -> Row {
        let (stored_at, first) = (self.blocks.len(), places.start / BLOCK);
        let blocks = if places.is_empty() { 0 } else { places.end.div_ceil(BLOCK) - first };
        self.blocks.resize(stored_at + blocks, [0.0; BLOCK]);
        let cells = self.blocks[stored_at..].as_flattened_mut();
        self.weighed += places.len() as u64;
        places.for_each(|place| cells[place - first * BLOCK] = density_at(place));
        Row { stored_at: stored_at as u32, first: first as u32, blocks: blocks as u32 }
    }

    #[inline]
    pub fn run(&self, row: Row) -> Run<'_> {
        Run { first: row.first as usize, blocks: &self.blocks[row.stored_at as usize..][..row.blocks as usize] }
    }
}
