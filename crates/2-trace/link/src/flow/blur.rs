//! Notices a slowdown in its first round, long before the requests that it has touched are decided.

use crate::share::Share;

/// A rise in the mean surprise that is sudden, in nats and in its usual deviations besides.
const RISE_MIN: f32 = 0.15;
const DEVIATIONS: f32 = 2.5;
const MEMORY_FALLS: f32 = 10.0;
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
    /// The squares of its falls. Pauses that come and go make those too, and a slowdown does not.
    falls: Share,
    pub is_sudden: bool,
}

impl Blur {
    pub fn note_output(&mut self, best_weight: f32) {
        self.fresh.add(1.0, -(best_weight + WEIGHT_MIN).ln());
    }

    pub fn end_round(&mut self) {
        let (fresh, usual) = (std::mem::take(&mut self.fresh), self.usual.leaning_on(-WEIGHT_MIN.ln(), 1.0));
        let rise = fresh.leaning_on(usual, USUAL_WEIGHT) - usual;
        self.is_sudden = rise > RISE_MIN + DEVIATIONS * self.falls.leaning_on(0.0, 1.0).sqrt();
        if self.usual.all > 0.0 && rise < 0.0 {
            self.falls.add_fading(1.0, rise * rise, MEMORY_FALLS);
        }
        self.usual.fade_down_to(KEPT, USUAL_WEIGHT);
        self.usual.add(fresh.all, fresh.part);
    }
}
