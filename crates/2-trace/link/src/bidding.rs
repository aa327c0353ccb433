//! How a request bids for a call, given what stands against it. This is belief propagation for "one parent per call".
//!
//! In its plain form a call is worth `1 / rivals`, and bids lock onto one of two equally good matchings. Letting three
//! quarters of a request's own bid count against it, in ratio, keeps such doubts alive.

#[inline]
fn soften(share: f32) -> f32 {
    let root = share.sqrt();
    root * root.sqrt()
}

/// What a call is worth to a request that now bids `own_bid` for it.
#[inline]
pub fn worth(rivals: f32, own_bid: f32) -> f32 {
    soften(rivals / (rivals + own_bid)) / rivals
}

/// The bid of a request whose odds for a call are `value` times its worth.
/// Solves `bid = value * (rivals / (rivals + bid))^(3/4)` by a guess and one correction.
#[inline]
pub fn bid_for(value: f32, rivals: f32) -> f32 {
    let guess = (rivals / (rivals + value)).sqrt();
    value * (guess * soften(rivals / (rivals + value * guess))).sqrt()
}

/// Only a quarter counts against a firm bid. Where paths are countless, nothing else takes the sure calls out of the contest.
#[inline]
pub fn firm_worth(rivals: f32, own_bid: f32) -> f32 {
    (rivals / (rivals + own_bid)).sqrt().sqrt() / rivals
}

#[inline]
pub fn firm_bid_for(value: f32, rivals: f32) -> f32 {
    let softened = |bid: f32| value * (rivals / (rivals + bid)).sqrt().sqrt();
    softened(softened(value))
}

/// Goes three quarters of the way, in ratio, from an earlier bid if there was one.
#[inline]
pub fn damped(fresh: f32, earlier: f32) -> f32 {
    if earlier > 0.0 { fresh * (earlier / fresh.max(1e-30)).sqrt().sqrt() } else { fresh }
}
