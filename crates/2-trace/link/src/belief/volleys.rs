//! Cuts a burst that several requests made into the volleys that each of them sent.
//!
//! One thread sends a request's parallel calls in quick succession, and needs far longer to turn to the next request. So a burst
//! falls apart at its long gaps. Threads that send at the same time leave no such gap, but then a piece has too many calls.

use crate::share::Share;

/// A volley ends at a gap this many times the median.
const CUT_GAPS_MIN: i64 = 4;
/// It has up to this many times the calls that one input sets off on average, or that the usual piece has.
const WIDTH_FACTOR_MAX: f32 = 1.4;
/// Bursts are cut while this share of their calls have rivals, since the rivals of the rest may just have gone unseen.
const CONTESTED_SHARE_MIN: f32 = 0.1;
/// With more of their calls in pieces that are too wide, the others may be mixed as well.
const MERGED_SHARE_MAX: f32 = 0.25;
const MEMORY_CALLS: f32 = 5000.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    First,
    Later,
    /// In a piece that may hold the calls of several requests.
    Mixed,
}

/// For one class of calls. Each is a share of its calls.
#[derive(Default)]
pub struct Volleys {
    starters: Share,
    /// Its mean is the width of a call's piece.
    widths: Share,
    contested: Share,
    merged: Share,
}

impl Volleys {
    /// The place of each of a round's calls, given their starts in order, and how many inputs set them off.
    pub fn cut(&mut self, starts_ns: &[i64], starters: usize) -> Vec<Place> {
        let mut gaps_ns: Vec<i64> = starts_ns.windows(2).map(|pair| pair[1] - pair[0]).collect();
        gaps_ns.sort_unstable();
        let cut_ns = CUT_GAPS_MIN.saturating_mul(gaps_ns.get(gaps_ns.len() / 2).copied().unwrap_or(0));
        let calls = (starts_ns.len() as f32).min(MEMORY_CALLS);
        self.starters.add_fading(calls, starters as f32, MEMORY_CALLS);
        let pieces = starts_ns.chunk_by(|earlier, later| later - earlier <= cut_ns);
        self.widths.add_fading(calls, pieces.clone().map(|piece| (piece.len() as f32).powi(2)).sum(), MEMORY_CALLS);
        let width = (self.starters.all / self.starters.part.max(1.0)).min(self.widths.leaning_on(0.0, 1.0));
        let mut places = Vec::with_capacity(starts_ns.len());
        for piece in pieces {
            let is_merged = piece.len() as f32 > WIDTH_FACTOR_MAX * width;
            places.push(Place::First);
            places.extend(piece[1..].iter().map(|_| if is_merged { Place::Mixed } else { Place::Later }));
        }
        let merged = places.iter().filter(|&&place| place == Place::Mixed).count() as f32;
        self.merged.add_fading(calls, merged.min(calls), MEMORY_CALLS);
        places
    }

    /// Notes whether a call of a burst had rivals. Returns whether the burst is to be cut.
    pub fn are_followed(&mut self, has_rivals: bool) -> bool {
        self.contested.add_fading(1.0, f32::from(has_rivals), MEMORY_CALLS);
        let is_contested = has_rivals || self.contested.leaning_on(0.0, 1.0) > CONTESTED_SHARE_MIN;
        is_contested && self.merged.leaning_on(0.0, 1.0) < MERGED_SHARE_MAX
    }
}
