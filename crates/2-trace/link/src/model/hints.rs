//! Evidence other than time: threads, connections and sizes.
//!
//! A hint that is exact in one runtime misleads in another, so each step learns its own worth for each, by comparing
//! the calls believed to take it with decoys of the same class sent at about the same time.

use serde::{Deserialize, Serialize};

use super::counts::Counts;

const VALUES: usize = 16;
const THREAD: usize = 0;
const CONNECTION: usize = 1;
const SIZES: std::ops::Range<usize> = 2..KINDS;
const KINDS: usize = 5;
/// Observations of "no difference" that each hint starts with.
const PRIOR_WEIGHT: f32 = 20.0;
/// In nats per call. A weaker hint is noise, and is ignored.
const INFORMATION_MIN: f32 = 0.05;
const RATIO_MIN: f32 = 0.003;
const EXACT_RATIO_MAX: f32 = 0.1;
/// A value with a higher ratio speaks for its call.
const TELLING_RATIO_MIN: f32 = 3.0;
/// A hint is false if it errs twice as often as expected, and for this share of the calls and this many more.
const FALSE_SHARE_MIN: f32 = 0.05;
const FALSE_COUNT_MIN: f32 = 6.0;

/// What a span shows besides its times. Zero is unknown.
#[derive(Clone, Copy, Default)]
pub struct Marks {
    pub thread: u32,
    pub end_thread: u32,
    pub connection: u32,
    pub req_bytes: u32,
    pub resp_bytes: u32,
}

/// The three spans that a step relates.
#[derive(Clone, Copy)]
pub struct Trio<'a> {
    pub request: &'a Marks,
    /// The span whose event set the call off.
    pub source: &'a Marks,
    pub call: &'a Marks,
}

impl Trio<'_> {
    fn value(self, kind: usize) -> usize {
        let Trio { request, source, call } = self;
        let hashed = |bytes: u32| (bytes.wrapping_mul(0x9e37_79b9) >> 28) as usize;
        match kind {
            THREAD if call.thread == 0 => VALUES - 1,
            THREAD => {
                let same = [request.thread, source.thread, source.end_thread].map(|thread| thread == call.thread);
                usize::from(same[0]) + 2 * usize::from(same[1]) + 4 * usize::from(same[2])
            }
            CONNECTION => usize::from(call.connection == source.connection),
            _ if call.req_bytes == 0 => 0,
            2 => hashed(call.req_bytes),
            3 => hashed(call.req_bytes.wrapping_sub(request.req_bytes)),
            _ => hashed(call.req_bytes.wrapping_sub(source.resp_bytes)),
        }
    }
}

/// How often something happened, and how often it was expected to.
#[derive(Clone, Copy, Default)]
struct Errors {
    seen: f32,
    expected: f32,
}

impl Errors {
    fn note(&mut self, counts: &Counts<VALUES>, value: usize, is_error: impl Fn(usize) -> bool, belief: f32) {
        let errors: f32 = (0..VALUES).filter(|&value| is_error(value)).map(|value| counts.0[value]).sum();
        self.expected += belief * errors / (counts.total() + 1.0);
        self.seen += belief * f32::from(is_error(value));
    }
}

/// For each kind of hint: the calls checked, those that it speaks against, and the decoys that it speaks for.
#[derive(Clone, Default)]
pub struct Audit([(f32, [Errors; 2]); KINDS]);

impl Audit {
    pub fn false_kinds(&self) -> impl Iterator<Item = usize> {
        (0..KINDS).filter(|&kind| {
            let (calls, errors) = self.0[kind];
            errors.iter().any(|errors| errors.seen > 2.0 * errors.expected + FALSE_SHARE_MIN * calls + FALSE_COUNT_MIN)
        })
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Hints {
    believed: [Counts<VALUES>; KINDS],
    decoys: [Counts<VALUES>; KINDS],
    /// The hints worth using, each with a likelihood ratio for each value.
    #[serde(skip)]
    ratios: Vec<(usize, [f32; VALUES])>,
    #[serde(skip)]
    pub ratio_max: f32,
    /// Some hint all but rules out the calls that contradict it.
    #[serde(skip)]
    pub is_exact: bool,
}

fn is_exact(ratios: &[f32; VALUES]) -> bool {
    ratios.iter().any(|&ratio| ratio < EXACT_RATIO_MAX)
}

impl Hints {
    pub fn are_useful(&self) -> bool {
        !self.ratios.is_empty()
    }

    pub fn ratio(&self, trio: Trio) -> f32 {
        self.ratios.iter().map(|(kind, ratios)| ratios[trio.value(*kind)]).product()
    }

    pub fn observe(&mut self, trio: Trio, decoy: &Marks, belief: f32) {
        for kind in 0..KINDS {
            self.believed[kind].0[trio.value(kind)] += belief;
            self.decoys[kind].0[Trio { call: decoy, ..trio }.value(kind)] += belief;
        }
    }

    /// Compares a believed call and its decoy with those that the exact hints were learned from.
    pub fn audit(&self, trio: Trio, decoy: &Marks, belief: f32, audit: &mut Audit) {
        for &(kind, ratios) in self.ratios.iter().filter(|(_, ratios)| is_exact(ratios)) {
            let (calls, [opposed, favoured]) = &mut audit.0[kind];
            *calls += belief;
            opposed.note(&self.believed[kind], trio.value(kind), |value| ratios[value] < EXACT_RATIO_MAX, belief);
            let decoy_value = Trio { call: decoy, ..trio }.value(kind);
            favoured.note(&self.decoys[kind], decoy_value, |value| ratios[value] > TELLING_RATIO_MIN, belief);
        }
    }

    /// The size hints go together.
    pub fn forget(&mut self, kind: usize) {
        for kind in if SIZES.contains(&kind) { SIZES } else { kind..kind + 1 } {
            (self.believed[kind], self.decoys[kind]) = Default::default();
        }
        self.fit();
    }

    pub fn fit(&mut self) {
        let useful = |kind: usize| Some(self.weigh(kind)).filter(|(information, ..)| *information > INFORMATION_MIN);
        // The size hints say much the same, so only the best of them counts.
        let size = SIZES.filter_map(useful).max_by(|a, b| a.0.total_cmp(&b.0));
        let chosen = [useful(THREAD), useful(CONNECTION), size];
        self.ratios = chosen.into_iter().flatten().map(|(_, kind, ratios)| (kind, ratios)).collect();
        self.ratio_max = self.ratios.iter().map(|(_, ratios)| ratios.iter().copied().fold(1.0, f32::max)).product();
        self.is_exact = self.ratios.iter().any(|(_, ratios)| is_exact(ratios));
    }

    fn weigh(&self, kind: usize) -> (f32, usize, [f32; VALUES]) {
        let (believed, decoys) = (&self.believed[kind], &self.decoys[kind]);
        let total = believed.total() + 1.0;
        let (mut ratios, mut information) = ([1.0; VALUES], 0.0);
        for (value, ratio) in
            ratios.iter_mut().enumerate().filter(|(value, _)| believed.0[*value] + decoys.0[*value] > 0.0)
        {
            let prior = 1.0 + PRIOR_WEIGHT * (believed.0[value] + decoys.0[value]) / (2.0 * total);
            *ratio = ((believed.0[value] + prior) / (decoys.0[value] + prior)).max(RATIO_MIN);
            information += believed.0[value] / total * ratio.ln();
        }
        (information, kind, ratios)
    }

    pub fn fade(&mut self, kept: f32) {
        self.believed.iter_mut().chain(&mut self.decoys).for_each(|counts| counts.fade(kept));
    }
}
