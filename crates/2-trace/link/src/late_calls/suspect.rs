//! A kind of request that comes often enough to explain a class of lone calls, and the odds that it does.
//!
//! Calls that are sent after the response echo the responses. Those that are sent while the request is open, with nothing to prompt
//! them and nothing that awaits them, echo the arrivals.

use super::Responder;
use super::correlogram::{BASELINE, BLOCK, Correlogram};
use super::history::{BINS, HELD_NS, History, SHIFTS, WIDTHS};
use super::responses::ResponseKind;

const LAGS: usize = BINS - BLOCK - 2;
/// Narrow bins have more lags at first, to reach this far. An exact lag shows within so many blocks.
pub const FIRST_REACH_NS: i64 = HELD_NS / 2;
const FIRST_BLOCKS: u64 = 48;
const ARRIVAL_LAGS: usize = 32;
/// That a class which comes at random is an echo, at one width of bins. It is a guess, and makes about 3% for all widths.
const WIDTH_ODDS: f32 = 0.003;
/// The odds that an open request sent them, in all: for any class, and more for one whose calls are mostly this kind's.
const OPEN_ODDS: f32 = 0.05;
const CALLER_ODDS: f32 = 1.0;
/// Once the odds have fallen to this part of their prior, only one block in so many is looked at.
const CLEARED_GAIN_MAX: f32 = 0.1;
const CLEARED_STRIDE: u64 = 4;
const BELIEVED_ODDS_MIN: f32 = 9.0;

/// What the calls seem to follow.
#[derive(Clone, Copy)]
pub struct Source {
    pub kind: ResponseKind,
    /// That a request of this kind made any one of them.
    pub belief: f32,
    /// After the response, if that is likelier than not.
    pub lag_ns: Option<i64>,
}

/// By width.
type Correlograms = [Option<Box<Correlogram>>; WIDTHS];

pub struct Suspect {
    pub kind: ResponseKind,
    pub odds_by_count: f32,
    of_responses: Correlograms,
    of_arrivals: Correlograms,
}

/// Some bins of calls, of which the last block is new.
pub struct Counts<'a> {
    pub calls: &'a [f32],
    /// The number of the block's first bin.
    pub first: i64,
    pub shift: u32,
}

/// What one width says.
#[derive(Clone, Copy)]
struct Peak {
    odds: f32,
    share: f32,
    lag_ns: i64,
}

fn first_lags(shift: u32) -> usize {
    LAGS.max((FIRST_REACH_NS >> shift) as usize)
}

fn learn(correlograms: &mut Correlograms, lags: usize, events: &History, Counts { calls, first, shift }: Counts) {
    let correlogram =
        correlograms[(shift - SHIFTS.start) as usize].get_or_insert_with(|| Correlogram::new(lags).into());
    correlogram.blocks += 1;
    if correlogram.blocks > FIRST_BLOCKS && WIDTH_ODDS * correlogram.gain < 1.0 {
        correlogram.keep_lags(LAGS);
    }
    let known = (first - 1 - (events.times_ns().start >> shift)).clamp(0, (correlogram.lags() + BASELINE) as i64);
    if known > 0 && (correlogram.gain > CLEARED_GAIN_MAX || correlogram.blocks.is_multiple_of(CLEARED_STRIDE)) {
        let mut bins = vec![0.0; known as usize + BLOCK + 1];
        events.count_into(&mut bins, first - known, shift);
        correlogram.learn(calls, &bins);
    }
}

/// Whether a request lasts for bins of this width.
fn is_within(responder: &Responder, shift: u32) -> bool {
    shift == SHIFTS.start || 1 << shift < responder.length_ns() / 2
}

impl Suspect {
    pub fn new(kind: ResponseKind) -> Self {
        Suspect { kind, odds_by_count: 0.0, of_responses: Default::default(), of_arrivals: Default::default() }
    }

    /// Lags up to `near_ns` after the response are left to the ties.
    pub fn learn(&mut self, responder: &Responder, counts: &Counts, near_ns: i64) {
        let lags = first_lags(counts.shift);
        if (lags as i64) << counts.shift > near_ns {
            learn(&mut self.of_responses, lags, &responder.history, Counts { ..*counts });
        }
        if is_within(responder, counts.shift) {
            // A call may share its arrival's bin.
            learn(
                &mut self.of_arrivals,
                ARRIVAL_LAGS,
                &responder.arrivals,
                Counts { first: counts.first + 1, ..*counts },
            );
        }
    }

    /// With the sharpest lag that is believed. It has this `prior` among the suspects.
    pub fn after_response(&self, near_ns: i64, prior: f32) -> Source {
        let peaks = self.of_responses.iter().zip(SHIFTS).filter_map(|(correlogram, shift)| {
            let &Correlogram { gain, share, best_lag, .. } = correlogram.as_deref()?;
            Some(Peak { odds: prior * WIDTH_ODDS * gain, share, lag_ns: (best_lag as i64) << shift })
        });
        let peaks = peaks.filter(|it| it.lag_ns > near_ns);
        let likeliest = || peaks.clone().max_by(|a, b| a.odds.total_cmp(&b.odds)).filter(|it| it.odds > 1.0);
        let lag_ns = peaks.clone().find(|it| it.odds > BELIEVED_ODDS_MIN).or_else(likeliest).map(|it| it.lag_ns);
        let odds = self.odds_by_count + peaks.clone().map(|it| it.odds).sum::<f32>();
        let belief = (self.odds_by_count + peaks.map(|it| it.odds * it.share).sum::<f32>()) / (1.0 + odds);
        Source { kind: self.kind, belief, lag_ns }
    }

    /// The odds that its requests send such calls while open, and the part of them that they then send. This share of all the
    /// class's calls are linked to its requests.
    pub fn while_open(&self, responder: &Responder, prior: f32, linked_share: f32) -> (f32, f32) {
        let widths = SHIFTS.filter(|&shift| is_within(responder, shift)).count();
        let (mut gain, mut shares) = (f32::MIN_POSITIVE, 0.0);
        for (correlogram, shift) in self.of_arrivals[..widths].iter().zip(SHIFTS) {
            let (more, share) = match correlogram {
                None => (1.0, 1.0),
                Some(it) if (it.best_lag as i64 - 1) << shift < responder.length_ns() => (it.gain, it.share),
                Some(it) => (it.gain.min(1.0), it.share),
            };
            (gain, shares) = (gain + more, shares + more * share);
        }
        ((prior * OPEN_ODDS + linked_share * CALLER_ODDS) * gain / widths as f32, shares / gain)
    }
}
