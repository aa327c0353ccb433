//! Notices a slowdown in its first round, long before the requests that it has touched are decided.

use crate::share::Share;

/// A rise in the mean surprise that is sudden, in nats.
const RISE_MIN: f32 = 0.15;
/// A weaker edge is no more surprising.
const WEIGHT_MIN: f32 = 1e-5;
/// A round's mean leans on the usual one as if that were so many outputs.
const USUAL_WEIGHT: f32 = 200.0;
const KEPT: f32 = 0.8;

#[derive(Default)]
pub struct Blur {
    /// The surprise of the outputs: of this round, and of earlier ones.
    fresh: Share,
    usual: Share,
    pub is_sudden: bool,
}

impl Blur {
    pub fn note_output(&mut self, best_weight: f32) {
        self.fresh.add(1.0, -(best_weight + WEIGHT_MIN).ln());
    }

    pub fn end_round(&mut self) {
        let (fresh, usual) = (std::mem::take(&mut self.fresh), self.usual.leaning_on(-WEIGHT_MIN.ln(), 1.0));
        self.is_sudden = fresh.leaning_on(usual, USUAL_WEIGHT) > usual + RISE_MIN;
        self.usual.fade_down_to(KEPT, USUAL_WEIGHT);
        self.usual.add(fresh.all, fresh.part);
    }
}
