//! Whether a class of lone calls follows responses that lie too far back, or too densely, to be tried one by one.
//!
//! Such calls echo the requests: there are as many of them, or they repeat each chance rise and fall of the responses one lag later.
//! So the two are counted in bins of every width and cross-correlated. That costs the same at any rate, and has no longest lag to speak of.
//! A lag gains only as far as it fits better than the other lags do, so bursts, swells and rhythms favour none.

use std::ops::Range;

use reqpath_records::SECOND_NS;
use rustc_hash::FxHashMap;

use super::Responder;
use super::history::{BINS, HELD_NS, History, SHIFTS};
use super::responses::ResponseKind;
use crate::spacing::Spacing;

/// Calls are compared in blocks of this many bins.
const BLOCK: usize = 16;
const BLOCKS_PER_ROUND_MAX: usize = 2;
/// By then most lone calls have left.
const SETTLED_NS: i64 = SECOND_NS;
const LAGS: usize = BINS - BLOCK;
/// A shorter lag is that of a swell which brings requests and jobs alike.
const LAG_MIN: usize = 2;
/// The correlations that are looked for: of a call for most responses, and for one in twenty.
const STRENGTHS: [f32; 2] = [0.6, 0.2];
/// The share of blocks that may show nothing.
const SILENT_SHARE: f32 = 0.1;
/// Logs. Thousands of lags are tried each second, and a few blocks must be able to clear one.
const PRIOR_EVIDENCE: f32 = -17.0;
const EVIDENCE_MAX: f32 = 40.0;
/// A peak this many lags from the highest is another, as rhythms make them.
const PEAK_LAGS: usize = 6;
const SUSPECTS_MAX: usize = 6;
/// The latest calls that are counted against the responses.
const COUNTED: Range<f32> = 12.0..2000.0;
/// That a class has one call for each response of a kind, and the share by which the counts may differ even so.
const EQUAL_ODDS: f32 = 0.03;
const EQUAL_SLACK: f32 = 0.05;
/// The log of the range over which a job's rate may lie.
const RATES: f32 = 7.0;

/// What the calls seem to follow.
#[derive(Clone, Copy)]
pub struct Source {
    pub kind: ResponseKind,
    pub belief: f32,
    /// Counts alone give none.
    pub lag_ns: Option<i64>,
}

/// For one kind and one width of bins.
struct Correlogram {
    /// By strength and lag: the log of how much likelier than chance it has made the calls.
    evidence: [[f32; LAGS]; 2],
    /// The best lag, and by how much it stands out.
    peak: (usize, f32),
}

fn deviations(counts: &[f32; BLOCK]) -> ([f32; BLOCK], f32) {
    let mean = counts.iter().sum::<f32>() / BLOCK as f32;
    let deviations = counts.map(|count| count - mean);
    (deviations, deviations.iter().map(|it| it * it).sum())
}

impl Correlogram {
    /// The responses end with the calls' last bin, and are known for so many `lags`.
    fn learn(&mut self, calls: &[f32; BLOCK], responses: &[f32; BINS], lags: usize) {
        let (calls, call_squares) = deviations(calls);
        let scores = Vec::from_iter((0..lags).map(|lag| {
            // The calls of one bin come from two.
            let (pairs, squares) =
                deviations(&std::array::from_fn(|bin| responses[LAGS + bin - lag] + responses[LAGS + bin - lag - 1]));
            let products: f32 = calls.iter().zip(pairs).map(|(call, pair)| call * pair).sum();
            BLOCK as f32 * products / (call_squares * squares).sqrt().max(f32::EPSILON)
        }));
        self.peak = (0, 0.0);
        for (evidence, strength) in self.evidence.iter_mut().zip(STRENGTHS) {
            let fits = Vec::from_iter(scores.iter().map(|score| (strength * score).exp()));
            let scale = (1.0 - SILENT_SHARE) * lags as f32 / fits.iter().sum::<f32>();
            for (evidence, fit) in evidence.iter_mut().zip(fits) {
                *evidence = (*evidence + (SILENT_SHARE + scale * fit).ln()).clamp(0.0, EVIDENCE_MAX);
            }
            let best = (0..LAGS).rev().max_by(|&a, &b| evidence[a].total_cmp(&evidence[b])).unwrap_or(0);
            let rivals = (0..LAGS).filter(|lag| lag.abs_diff(best) > PEAK_LAGS).map(|lag| evidence[lag]);
            // Chance alone lifts one of the lags about this far.
            let lead = evidence[best] - 2.0 * (rivals.fold(0.0, f32::max) - (LAGS as f32).ln()).max(0.0);
            if best >= LAG_MIN && lead > self.peak.1 {
                self.peak = (best, lead);
            }
        }
    }
}

/// A kind that has enough responses to explain the calls.
struct Suspect {
    kind: ResponseKind,
    odds_by_count: f32,
    correlograms: [Option<Box<Correlogram>>; SHIFTS.len()],
}

#[derive(Default)]
pub struct Echo {
    calls: History,
    spacing: Spacing,
    /// All the calls, and how many there must be before the suspects are chosen again.
    count: u64,
    due: u64,
    suspects: Vec<Suspect>,
    /// By width: the first bin of the next block.
    blocks: [i64; SHIFTS.len()],
}

impl Echo {
    pub fn note(&mut self, start_ns: i64) {
        self.calls.add(start_ns);
        self.spacing.note(self.calls.times_ns().end);
        self.count += 1;
    }

    /// Lags up to `near_ns` are left to the ties.
    pub fn learn(
        &mut self,
        responders: &FxHashMap<ResponseKind, Responder>,
        near_ns: i64,
        watermark_ns: i64,
    ) -> Option<Source> {
        if self.count >= self.due.max(COUNTED.start as u64) {
            self.due = self.count + self.count.min(COUNTED.end as u64) / 8;
            self.choose_suspects(responders);
        }
        if self.suspects.is_empty() {
            return None;
        }
        let last_ns = self.calls.times_ns().end;
        let known_ns = last_ns.clamp(watermark_ns - HELD_NS, watermark_ns - SETTLED_NS);
        for (level, shift) in SHIFTS.into_iter().enumerate().filter(|it| (LAGS as i64) << it.1 > near_ns) {
            let mut first = self.blocks[level].max((known_ns >> shift) - (BLOCKS_PER_ROUND_MAX * BLOCK) as i64);
            while first + BLOCK as i64 <= known_ns >> shift {
                self.learn_block(responders, level, first);
                first += BLOCK as i64;
            }
            self.blocks[level] = first;
        }
        self.source(near_ns)
    }

    fn learn_block(&mut self, responders: &FxHashMap<ResponseKind, Responder>, level: usize, first: i64) {
        let shift = SHIFTS[level];
        let calls = self.calls.bins(first, shift);
        for suspect in self.suspects.iter_mut().filter(|_| calls != [0.0; BLOCK]) {
            let Some(Responder { history, .. }) = responders.get(&suspect.kind) else { continue };
            let lags = (first - 1 - (history.times_ns().start >> shift)).clamp(0, LAGS as i64) as usize;
            let new = || Box::new(Correlogram { evidence: [[0.0; LAGS]; 2], peak: (0, 0.0) });
            let responses = history.bins(first - LAGS as i64, shift);
            suspect.correlograms[level].get_or_insert_with(new).learn(&calls, &responses, lags);
        }
    }

    /// The sharpest lag that is believed, or else the likeliest source.
    fn source(&self, near_ns: i64) -> Option<Source> {
        let sources = self.suspects.iter().flat_map(|suspect| {
            let peaks = suspect.correlograms.iter().zip(SHIFTS).filter_map(|(it, shift)| {
                let (lag, lead) = it.as_ref()?.peak;
                let lag_ns = (2 * lag as i64 + 1) << (shift - 1);
                (lag_ns > near_ns).then(|| ((lead + PRIOR_EVIDENCE).exp(), Some(lag_ns)))
            });
            let source = |(odds, lag_ns): (f32, _)| Source { kind: suspect.kind, belief: odds / (1.0 + odds), lag_ns };
            peaks.chain([(suspect.odds_by_count, None)]).map(source)
        });
        sources.clone().find(|it| it.belief > 0.9).or_else(|| sources.max_by(|a, b| a.belief.total_cmp(&b.belief)))
    }

    /// Two rhythms keep step without one setting off the other, so both must come at random.
    fn choose_suspects(&mut self, responders: &FxHashMap<ResponseKind, Responder>) {
        let (from_ns, until_ns) = (self.calls.time_of_latest(COUNTED.end), self.calls.times_ns().end);
        let random = responders.iter().filter(|(_, it)| it.spacing.is_random() && self.spacing.is_random());
        let mut ratios = Vec::from_iter(random.filter_map(|(&kind, Responder { history, .. })| {
            let times_ns = from_ns.max(history.times_ns().start)..until_ns.min(history.times_ns().end);
            let [calls, responses] = [&self.calls, history].map(|it| it.count(times_ns.clone()) + 1.0);
            (3.0 * responses > calls).then(|| (kind, (responses / calls).ln().abs(), calls))
        }));
        ratios.sort_by(|a, b| a.1.total_cmp(&b.1).then(a.0.cmp(&b.0)));
        let mut earlier = std::mem::take(&mut self.suspects);
        for (kind, ratio, calls) in ratios.into_iter().take(SUSPECTS_MAX) {
            let variance = 2.0 / calls + EQUAL_SLACK * EQUAL_SLACK;
            let density = (-0.5 * ratio * ratio / variance).exp() / (std::f32::consts::TAU * variance).sqrt();
            let odds_by_count = if calls < COUNTED.start { 0.0 } else { EQUAL_ODDS * RATES * density };
            let correlograms = earlier.extract_if(.., |it| it.kind == kind).next().map(|it| it.correlograms);
            self.suspects.push(Suspect { kind, odds_by_count, correlograms: correlograms.unwrap_or_default() });
        }
    }
}
