//! What the next use of a connection says of when its last response was dealt with.
//!
//! A process frees a connection as it deals with the response, and a pool hands out the one freed last. So however long
//! a response waited in a queue, the message that it set off is sent at about the time that its connection is taken
//! again, by whichever request. Where a runtime frees connections before that queue, or a pool rotates them, this tells
//! nothing, and is learned not to be trusted. It takes a second to learn, so it is not saved.

use std::sync::LazyLock;

use crate::belief::event::Event;
use crate::model::Class;
use crate::model::gaps::{self, BINS, Gaps, Masses};

static PRIOR: LazyLock<Masses> = LazyLock::new(|| gaps::log_uniform(&[(0.98, 2e4, 1e9), (0.02, 0.0, 1e11)]));
const PRIOR_WEIGHT: f32 = 5.0;
/// How many reuses a pool needs before it is consulted.
const POOL_COUNT_MIN: f32 = 100.0;
/// How many a pool remembers, and how many a level does. A process that changes speed must soon forget.
const POOL_MEMORY: f32 = 1500.0;
const LEVEL_MEMORY: f32 = 300.0;
/// Trust is learned for gaps two octaves at a time. A long one is spent in the queue, and a short one may not be.
const LEVEL_BINS: usize = 8;
const LEVEL_SHIFT_BINS: usize = 4;
const LEVELS: usize = (BINS + LEVEL_SHIFT_BINS).div_ceil(LEVEL_BINS);
/// The shares of reuses that may be taken to follow the message, and not the response.
const TRUSTS: [f32; 5] = [0.0, 0.3, 0.6, 0.85, 0.97];
/// In nats: how much better than no trust some must do.
const TRUST_EVIDENCE_MIN: f32 = 3.0;
/// About this share of reuses is prompt.
const PROMPT_SHARE: f32 = 0.6;
/// A message this near the reuse is the reuse.
const SAME_CALL_NS: f32 = 1e3;
/// Other calls are seldom nearer than this, so their offsets say nothing of it.
const OFFSET_NS_MIN: f32 = 2e4;

/// The connections of one class of calls.
#[derive(Default)]
struct Pool {
    /// From a response to the next use of its connection.
    idle: Gaps,
    /// From the message that the response set off to that use: if the use came first, and if not.
    offsets: [Gaps; 2],
    shares: [f32; 2],
    is_known: bool,
    has_news: bool,
}

/// For the gaps of one level: the log likelihood of each trust, against none.
#[derive(Default)]
struct Level {
    scores: [f32; TRUSTS.len()],
    count: f32,
    trust: f32,
}

#[derive(Default)]
pub struct Reuse {
    /// By class.
    pools: Vec<Pool>,
    levels: [Level; LEVELS],
    is_trusted: bool,
}

/// The next use of one call's connection.
#[derive(Clone, Copy)]
pub struct Release {
    class: Class,
    pub idle_ns: f32,
    idle_density: f32,
    /// The reciprocal of how well so long an idle time was expected.
    scale: f32,
}

fn level(gap_ns: f32) -> usize {
    (gaps::bin(gap_ns) + LEVEL_SHIFT_BINS) / LEVEL_BINS
}

impl Pool {
    #[inline]
    fn offset_density(&self, offset_ns: f32) -> f32 {
        let side = usize::from(offset_ns >= 0.0);
        self.shares[side] * self.offsets[side].density_at(offset_ns.abs().max(OFFSET_NS_MIN))
    }

    fn fit(&mut self) {
        let total = self.idle.counts.total();
        (self.is_known, self.has_news) = (total > POOL_COUNT_MIN, false);
        if !self.is_known {
            return;
        }
        self.shares =
            self.offsets.each_ref().map(|it| (it.counts.total() + PRIOR_WEIGHT) / (total + 2.0 * PRIOR_WEIGHT));
        for gaps in self.offsets.iter_mut().chain([&mut self.idle]) {
            gaps.fit(&PRIOR, PRIOR_WEIGHT);
            gaps.fade((POOL_MEMORY / total).min(1.0));
        }
    }
}

impl Level {
    fn fit(&mut self) {
        let best = self.scores.into_iter().zip(TRUSTS).max_by(|a, b| a.0.total_cmp(&b.0));
        self.trust = best.filter(|&(score, _)| score > TRUST_EVIDENCE_MIN).map_or(0.0, |(_, trust)| trust);
        let kept = (LEVEL_MEMORY / self.count).min(1.0);
        self.count *= kept;
        self.scores.iter_mut().for_each(|score| *score *= kept);
    }
}

impl Release {
    /// Whether a call sent after this gap is the one that took the connection.
    pub fn is_taken_after(&self, gap_ns: f32) -> bool {
        (self.idle_ns - gap_ns).abs() < SAME_CALL_NS
    }
}

impl Reuse {
    /// A call's return is believed to have been answered after this gap.
    pub fn observe(&mut self, call: &Event, gap_ns: f32, belief: f32) {
        let (class, offset_ns) = (usize::from(call.class.0), call.idle_ns - gap_ns);
        // A call that takes over the connection of the one before is a hint of its own.
        if call.idle_ns == 0.0 || offset_ns.abs() < SAME_CALL_NS {
            return;
        }
        self.pools.resize_with(self.pools.len().max(class + 1), Pool::default);
        let (pool, level) = (&mut self.pools[class], &mut self.levels[level(gap_ns)]);
        if pool.is_known {
            let gain = pool.offset_density(offset_ns) / pool.idle.density_at(call.idle_ns) - 1.0;
            level
                .scores
                .iter_mut()
                .zip(TRUSTS)
                .skip(1)
                .for_each(|(score, trust)| *score += belief * (1.0 + trust * gain).ln());
            level.count += belief;
        }
        pool.idle.observe(call.idle_ns, belief);
        pool.offsets[usize::from(offset_ns >= 0.0)].observe(offset_ns, belief);
        pool.has_news = true;
    }

    pub fn fit(&mut self) {
        self.pools.iter_mut().filter(|pool| pool.has_news).for_each(Pool::fit);
        self.levels.iter_mut().for_each(Level::fit);
        self.is_trusted = self.levels.iter().any(|level| level.trust > 0.0);
    }

    /// Behind a queue a late reuse is no surprise, so `queued_density` gives that of a gap as long as the idle time.
    #[inline]
    pub fn release(&self, call: &Event, queued_density: impl FnOnce(f32) -> f32) -> Option<Release> {
        let Event { class, idle_ns, .. } = *call;
        let pool =
            self.pools.get(usize::from(class.0)).filter(|pool| pool.is_known && self.is_trusted && idle_ns > 0.0)?;
        let (idle_density, trust) = (pool.idle.density_at(idle_ns), self.levels[level(idle_ns)].trust);
        let prompt_density = if trust > 0.0 { trust * PROMPT_SHARE * queued_density(idle_ns) } else { 0.0 };
        Some(Release { class, idle_ns, idle_density, scale: 1.0 / idle_density.max(prompt_density) })
    }

    /// How much likelier a release makes this gap.
    #[inline]
    pub fn ratio(&self, release: &Release, gap_ns: f32) -> f32 {
        let (pool, trust) = (&self.pools[usize::from(release.class.0)], self.levels[level(gap_ns)].trust);
        let followed = if trust > 0.0 { trust * pool.offset_density(release.idle_ns - gap_ns) } else { 0.0 };
        (followed + (1.0 - trust) * release.idle_density) * release.scale
    }
}
