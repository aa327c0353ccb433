//! How much of a process's recent traffic is expected to be linked rightly.

use crate::share::Share;

/// An instance is flagged as perhaps below the promised floor under this expected accuracy, which is often a few points off.
pub const FLAGGED_BELOW: f32 = 0.93;
/// Counts fade over this long, or over this many if that is longer.
const MEMORY_NS: f32 = 1e9;
const MEMORY_COUNT: f32 = 40.0;
/// A long request is right or wrong as a whole, and so is a burst. So the counts of calls cover this many of those too.
const MEMORY_REQUESTS: f32 = 12.0;
/// A quiet process's first links are unsure, and would keep it flagged for a minute. So it remembers only this share of all.
const YOUNG_MEMORY_SHARE: f32 = 0.25;
/// A few tell little, so each share starts from none in this many.
const PRIOR_COUNT: f32 = 3.0;
/// With more wrong links or surprise, a process cannot tell background work from calls that it has lost.
const WELL_EXPLAINED_SHARE_MAX: f32 = 0.15;

#[derive(Default)]
pub struct Health {
    /// Of the calls that are not background work: those given no parent.
    lost_calls: Share,
    /// Of the links made: those expected to be wrong.
    wrong_links: Share,
    /// Of the requests decided: those with a surprising move or no search.
    surprised_requests: Share,
    /// For each request or burst: its links.
    length: Share,
    /// All that there have been.
    links: u64,
}

/// What counts keep over this time.
pub fn kept_over(elapsed_ns: f32) -> f32 {
    (-elapsed_ns.max(0.0) / MEMORY_NS).exp()
}

impl Health {
    /// Call it once a round.
    pub fn pass(&mut self, elapsed_ns: f32) {
        let kept = kept_over(elapsed_ns);
        let calls = MEMORY_COUNT.max(MEMORY_REQUESTS * self.length.leaning_on(0.0, 1.0));
        let calls = calls.min(PRIOR_COUNT + YOUNG_MEMORY_SHARE * self.links as f32);
        self.lost_calls.fade_down_to(kept, calls);
        self.wrong_links.fade_down_to(kept, calls);
        self.surprised_requests.fade_down_to(kept, MEMORY_COUNT);
        self.length.fade_down_to(kept, MEMORY_COUNT);
    }

    pub fn note_link(&mut self, confidence: f32) {
        self.lost_calls.add(1.0, 0.0);
        self.wrong_links.add(1.0, 1.0 - confidence);
        self.links += 1;
    }

    pub fn note_lost_call(&mut self) {
        self.lost_calls.add(1.0, 1.0);
    }

    pub fn note_request(&mut self, is_surprised: bool, links: usize, twins: f32) {
        self.length.add(1.0 / (1.0 + twins), links as f32);
        self.surprised_requests.add(1.0, f32::from(is_surprised));
    }

    /// The share of recent calls that are expected to have their true parent.
    pub fn expected_accuracy(&self) -> f32 {
        (1.0 - self.wrong_links.leaning_on(0.0, PRIOR_COUNT)) * (1.0 - self.lost_calls.leaning_on(0.0, PRIOR_COUNT))
    }

    pub fn is_well_explained(&self) -> bool {
        let shares = [self.wrong_links, self.surprised_requests];
        shares.iter().all(|share| share.leaning_on(0.0, PRIOR_COUNT) < WELL_EXPLAINED_SHARE_MAX)
    }
}
