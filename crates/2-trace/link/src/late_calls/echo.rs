//! Whether a class of lone calls follows requests that lie too far back, too densely or too loosely to be tried one by one.
//!
//! Such calls echo the requests: there are as many of them, or they repeat each chance rise and fall of the requests one lag later.
//! So the two are counted in bins of every width and cross-correlated. That costs the same at any rate, and has no longest lag to speak of.
//! The belief is the sum over every lag and width, so it grows with the evidence from the first calls on.

use std::ops::Range;

use reqpath_records::{Name, SECOND_NS};
use rustc_hash::FxHashMap;

use super::Responder;
use super::correlogram::{BASELINE, BLOCK};
use super::history::{HELD_NS, History, SHIFTS, WIDTHS};
use super::responses::{ResponseKind, Spacing};
use super::suspect::{Counts, FIRST_REACH_NS, Source, Suspect};

const BLOCKS_PER_ROUND_MAX: usize = 2;
/// By then most lone calls have left.
const SETTLED_NS: i64 = SECOND_NS;
/// So many calls show whether a class keeps a rhythm.
const CALLS_MIN: u64 = 6;
const SUSPECTS_MAX: usize = 6;
/// A kind that is known to make this share of the calls is always one.
const CALLER_SHARE_MIN: f32 = 0.2;
/// The latest calls that are counted against the responses.
const COUNTED: Range<f32> = 12.0..2000.0;
/// That a class has one call for each response of a kind, and the share by which the counts may differ even so.
const EQUAL_ODDS: f32 = 0.03;
const EQUAL_SLACK: f32 = 0.05;
/// The log of the range over which a job's rate may lie.
const RATES: f32 = 7.0;

pub struct Sources {
    pub after_response: Source,
    /// For each kind: the probability that a call is from one of its open requests.
    pub while_open: Vec<(ResponseKind, f32)>,
}

#[derive(Default)]
pub struct Echo {
    calls: History,
    spacing: Spacing,
    /// All the calls, and how many there must be before the suspects are chosen again.
    count: u64,
    due: u64,
    suspects: Vec<Suspect>,
    /// The class's recent calls by their request's kind, and all of them with the lone ones.
    linked: FxHashMap<ResponseKind, f32>,
    recent: f32,
    /// By width: the first bin of the next block.
    blocks: [i64; WIDTHS],
}

impl Echo {
    pub fn note(&mut self, start_ns: i64) {
        self.calls.add(start_ns);
        self.spacing.note(self.calls.times_ns().end);
        self.count += 1;
        self.recent += 1.0;
    }

    pub fn note_linked(&mut self, method: Name) {
        *self.linked.entry((method, false)).or_default() += 1.0;
        self.recent += 1.0;
        if self.recent > COUNTED.end {
            self.recent /= 2.0;
            self.linked.values_mut().for_each(|calls| *calls /= 2.0);
            self.linked.retain(|_, calls| *calls >= 1.0);
        }
    }

    fn linked_share(&self, kind: ResponseKind) -> f32 {
        self.linked.get(&kind).map_or(0.0, |calls| calls / self.recent)
    }

    /// Lags up to `near_ns` are left to the ties.
    pub fn learn(
        &mut self,
        responders: &FxHashMap<ResponseKind, Responder>,
        near_ns: i64,
        watermark_ns: i64,
    ) -> Option<Sources> {
        if self.count >= self.due.max(CALLS_MIN) {
            self.due = self.count + 1 + self.count.min(COUNTED.end as u64) / 8;
            self.choose_suspects(responders);
        }
        self.suspects.retain(|suspect| responders.contains_key(&suspect.kind));
        if self.suspects.is_empty() {
            return None;
        }
        let last_ns = self.calls.times_ns().end;
        let known_ns = last_ns.clamp(watermark_ns - HELD_NS, watermark_ns - SETTLED_NS);
        for (level, shift) in SHIFTS.enumerate() {
            let oldest = ((known_ns - FIRST_REACH_NS) >> shift) - (BLOCKS_PER_ROUND_MAX * BLOCK) as i64;
            for _ in 0..BLOCKS_PER_ROUND_MAX {
                let first = self.calls.first_from(self.blocks[level].max(oldest) << shift).map(|ns| ns >> shift);
                let Some(first) = first.filter(|first| first + 1 + (BLOCK as i64) < known_ns >> shift) else { break };
                self.learn_block(responders, first, shift, near_ns);
                self.blocks[level] = first + BLOCK as i64;
            }
        }
        let prior = 1.0 / self.suspects.len() as f32;
        let sources = self.suspects.iter().map(|it| it.after_response(near_ns, prior));
        let after_response = sources.max_by(|a, b| a.belief.total_cmp(&b.belief))?;
        let open = self
            .suspects
            .iter()
            .map(|it| (it.kind, it.while_open(&responders[&it.kind], prior, self.linked_share(it.kind))));
        let total: f32 = open.clone().map(|(_, (odds, _))| odds).sum();
        let while_open = open.map(|(kind, (odds, share))| (kind, share * odds / (1.0 + total))).collect();
        Some(Sources { after_response, while_open })
    }

    fn learn_block(&mut self, responders: &FxHashMap<ResponseKind, Responder>, first: i64, shift: u32, near_ns: i64) {
        let earlier = (first - 1 - (self.calls.times_ns().start >> shift)).clamp(0, (BASELINE - BLOCK) as i64);
        let calls = &mut [0.0; BASELINE][..earlier as usize + BLOCK];
        self.calls.count_into(calls, first - earlier, shift);
        for suspect in &mut self.suspects {
            suspect.learn(&responders[&suspect.kind], &Counts { calls, first, shift }, near_ns);
        }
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
        let is_stranger = |kind| self.linked_share(kind) < CALLER_SHARE_MIN;
        ratios.sort_by(|a, b| is_stranger(a.0).cmp(&is_stranger(b.0)).then(a.1.total_cmp(&b.1)).then(a.0.cmp(&b.0)));
        let mut earlier = std::mem::take(&mut self.suspects);
        for (kind, ratio, calls) in ratios.into_iter().take(SUSPECTS_MAX) {
            let variance = 2.0 / calls + EQUAL_SLACK * EQUAL_SLACK;
            let density = (-0.5 * ratio * ratio / variance).exp() / (std::f32::consts::TAU * variance).sqrt();
            let odds_by_count = if calls < COUNTED.start { 0.0 } else { EQUAL_ODDS * RATES * density };
            let suspect = earlier.extract_if(.., |it| it.kind == kind).next().unwrap_or_else(|| Suspect::new(kind));
            self.suspects.push_mut(suspect).odds_by_count = odds_by_count;
        }
    }
}
