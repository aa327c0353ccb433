//! How likely each lag has made a class's calls, for one kind of event and one width of bins.
//!
//! A job goes on at its recent rate, and a request's calls follow the events of one lag earlier. The ratio of the two likelihoods
//! needs no share of calling requests, and under chance it is a martingale. So the lags' odds can start from their true prior,
//! and for a job their sum seldom rises far above it.

use std::ops::Range;

/// Calls are learned in blocks of this many bins. Their rate is taken from up to the second, which end with the block.
pub const BLOCK: usize = 8;
pub const BASELINE: usize = 64;
/// The part of a class that may follow the events, each with its probability.
const SHARES: [(f32, f32); 2] = [(0.95, 0.8), (0.35, 0.2)];
/// Logs. A few blocks must be able to clear a lag, or to bring it back.
const EVIDENCE: Range<f32> = -5.0..40.0;
/// A peak this many lags from the highest is another, as rhythms make them.
const PEAK_LAGS: usize = 6;
/// The variance of a job's counts over their mean is one. Up to this, more is put down to chance.
const DISPERSION_MAX: f32 = 1.3;
/// The same for the events of the baseline's blocks.
const STEADY_DISPERSION_MAX: f32 = 2.5;
/// That the traffic swells and ebbs within the baseline, and brings jobs too.
const SWELL_ODDS: f32 = 0.1;

pub struct Correlogram {
    /// By share and lag: the log of how much likelier than chance it has made the calls. The first lag stands for swells.
    evidence: [Vec<f32>; 2],
    /// The odds that the calls follow at any of its lags, over their prior.
    pub gain: f32,
    /// If so: the part of them that does.
    pub share: f32,
    pub best_lag: usize,
    pub blocks: u64,
}

/// Every scale is about as likely, and they sum to about one.
fn prior_of(lag: usize) -> f32 {
    0.2 / lag as f32
}

fn dispersion(counts: &[f32]) -> f32 {
    let mean = counts.iter().sum::<f32>() / counts.len() as f32;
    counts.iter().map(|count| (count - mean).powi(2)).sum::<f32>() / (counts.len() - 1) as f32 / mean
}

/// Of the last block of the calls, given the earlier ones, for each lag from zero up. Both lists end with the same bin.
fn log_likelihood_ratios(calls: &[f32], events: &[f32], lags: usize, share: f32) -> Vec<f32> {
    let mean = events.iter().sum::<f32>() / events.len() as f32;
    let rates = Vec::from_iter(events.iter().map(|it| if mean > 0.0 { share * it / mean + 1.0 - share } else { 1.0 }));
    let log_rates = Vec::from_iter(rates.iter().map(|rate| rate.ln()));
    // Of the rates' excess over their mean, which the bins before the first are taken to have.
    let mut sums = vec![0.0];
    rates.iter().for_each(|rate| sums.push(sums[sums.len() - 1] + rate - 1.0));
    let log_mean =
        |end: usize, bins: usize| ((sums[end] - sums[end.saturating_sub(bins)]) / bins.max(1) as f32).ln_1p();
    let (earlier, block) = calls.split_at(calls.len() - BLOCK);
    let [count, earlier_count] = [calls, earlier].map(|it| it.iter().sum::<f32>());
    // Calls that come in bursts prove less than as many independent ones.
    let weight = (DISPERSION_MAX / dispersion(calls)).min(1.0);
    let ratio = |end: usize| {
        let fit: f32 = block.iter().zip(&log_rates[end - BLOCK..]).map(|(calls, log_rate)| calls * log_rate).sum();
        weight * (fit - count * log_mean(end, calls.len()) + earlier_count * log_mean(end - BLOCK, earlier.len()))
    };
    (BLOCK..=rates.len()).rev().take(lags).map(ratio).collect()
}

impl Correlogram {
    pub fn new(lags: usize) -> Self {
        Correlogram { evidence: [vec![0.0; lags], vec![0.0; lags]], gain: 1.0, share: 1.0, best_lag: 0, blocks: 0 }
    }

    pub fn lags(&self) -> usize {
        self.evidence[0].len()
    }

    pub fn keep_lags(&mut self, lags: usize) {
        for evidence in &mut self.evidence {
            evidence.truncate(lags);
            evidence.shrink_to_fit();
        }
    }

    /// From the last block of these calls. The events end one bin later, and have at least two more than a block.
    pub fn learn(&mut self, calls: &[f32], events: &[f32]) {
        // Where the traffic has changed, a job's earlier rate says nothing.
        let blocks = Vec::from_iter(events.rchunks_exact(BLOCK).take(calls.len() / BLOCK).map(|it| it.iter().sum()));
        let calls = if dispersion(&blocks) > STEADY_DISPERSION_MAX { &calls[calls.len() - BLOCK..] } else { calls };
        // The calls of one bin come from its neighbours too.
        let events = Vec::from_iter(events.windows(3).map(|bins| bins[1] + 0.5 * (bins[0] + bins[2])));
        let (mut gain, mut shares, mut best) = (f32::MIN_POSITIVE, 0.0, (0.0, 0));
        for (evidence, (share, prior)) in self.evidence.iter_mut().zip(SHARES) {
            let lags = evidence.len();
            add_block(evidence, &log_likelihood_ratios(calls, &events, lags, share));
            let peak = (1..lags).rev().max_by(|&a, &b| evidence[a].total_cmp(&evidence[b])).unwrap_or(1);
            let rivals = (1..lags).filter(|lag| lag.abs_diff(peak) > PEAK_LAGS).map(|lag| evidence[lag]);
            // Chance alone lifts one of the lags about this far.
            let by_rhythm = 2.0 * (rivals.fold(0.0, f32::max) - (lags as f32).ln()).max(0.0);
            let odds = prior * (1..lags).map(|lag| prior_of(lag) * (evidence[lag] - by_rhythm).exp()).sum::<f32>();
            (gain, shares) = (gain + odds, shares + odds * share);
            best = if odds > best.0 { (odds, peak) } else { best };
        }
        (self.gain, self.share, self.best_lag) = (gain, shares / gain, best.1);
    }
}

/// A lag gains only as far as it fits better than the other lags do, and than a swell that brings requests and jobs at once.
fn add_block(evidence: &mut [f32], ratios: &[f32]) {
    let likelihood = |ratio: f32| ratio.min(EVIDENCE.end).exp();
    let is_calm = 1.0 / (1.0 + SWELL_ODDS * evidence[0].exp());
    let by_swell = likelihood(ratios[0]);
    let unknown = evidence.len() - ratios.len();
    let by_any_lag = (ratios.iter().copied().map(likelihood).sum::<f32>() + unknown as f32) / evidence.len() as f32;
    for (lag, (evidence, ratio)) in evidence.iter_mut().zip(ratios).enumerate() {
        // In a swell the two are as likely to fit better, so the rival is their mean.
        let rival = (is_calm + (1.0 - is_calm) * by_swell.midpoint(likelihood(*ratio))).max(by_any_lag).max(1.0).ln();
        let gain = ratio.min(EVIDENCE.end) - if lag == 0 { 0.0 } else { rival };
        *evidence = (*evidence + gain).clamp(EVIDENCE.start, EVIDENCE.end);
    }
}
