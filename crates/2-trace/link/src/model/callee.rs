//! What is known of one class of calls, whichever request makes them.

use serde::{Deserialize, Serialize};

use super::sharpen;
use super::trouble::Trouble;
use crate::timers::beat::Beats;

/// Any call may be one whose request was never recorded.
pub const LONE_SHARE_MIN: f32 = 0.002;
const MEMORY_CALLS_MAX: f32 = 2000.0;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Callee {
    /// Fading counts.
    decided: f32,
    lone: f32,
    /// By attempt; empty until a call fails.
    pub(super) troubles: Vec<Trouble>,
    /// Saved after the models.
    #[serde(skip)]
    pub beats: Beats,
}

impl Callee {
    /// The share of these calls that no request makes.
    pub fn lone_share(&self) -> f32 {
        sharpen((self.lone + 0.1) / (self.decided + 2.0), 0.3).max(LONE_SHARE_MIN)
    }

    pub fn is_often_lone(&self) -> bool {
        self.lone_share() > 2.0 * LONE_SHARE_MIN
    }

    /// Whether most of these calls are background work.
    pub fn is_background(&self) -> bool {
        self.decided > 8.0 && self.lone > 0.5 * self.decided
    }

    /// Whether one that nobody claims is likelier to be background work than to have lost its request.
    pub fn may_be_background(&self) -> bool {
        self.lone + 1.0 > 0.3 * self.decided
    }

    pub fn is_unseen(&self) -> bool {
        self.decided == 0.0
    }

    pub fn observe(&mut self, was_lone: bool) {
        let kept = 1.0 - 1.0 / (20.0 + 0.5 * self.decided).min(MEMORY_CALLS_MAX);
        self.decided = self.decided * kept + 1.0;
        self.lone = if was_lone || self.lone > 1e-6 { self.lone * kept + f32::from(was_lone) } else { self.lone };
    }
}
