//! What the graph has made of the plain requests of each shape: their method, their calls' classes, and what ties each to them.

use reqpath_records::SpanId;
use rustc_hash::FxHashMap;

use crate::share::Share;

/// A shape is trusted after so many requests, while the graph's confidence in them is this high.
const CHECKS_MIN: f32 = 4.0;
const CONFIDENCE_MIN: f32 = 0.97;
/// A disagreement is remembered for longer than a confidence, which grows with the graph's experience.
const MEMORY_CHECKS: f32 = 200.0;
const MEMORY_RATINGS: f32 = 6.0;
const SHAPES_MAX: usize = 4096;
const AWAITED_MAX: usize = 4096;

/// A hash.
pub type Shape = u64;

#[derive(Default)]
struct Checks {
    agreed: Share,
    /// Of those: the ratings of their least sure link, and of the whole.
    ratings: [Share; 2],
}

#[derive(Default)]
pub struct Shapes {
    checks: FxHashMap<Shape, Checks>,
    /// The plain requests that the graph has: the shape of each, and the sum of its calls' ids.
    awaited: FxHashMap<SpanId, (Shape, u64)>,
}

impl Shapes {
    /// Of a link and of the whole, if such a request may skip the graph.
    pub fn ratings(&self, shape: Shape) -> Option<[f32; 2]> {
        let Checks { agreed, ratings } = self.checks.get(&shape).filter(|it| it.agreed.part > CHECKS_MIN)?;
        let [link, whole] = ratings.map(|it| it.leaning_on(0.0, 0.0).min(agreed.leaning_on(0.0, 0.0)));
        (whole > CONFIDENCE_MIN).then_some([link, whole])
    }

    pub fn await_check(&mut self, request: SpanId, shape: Shape, id_sum: u64) {
        if self.awaited.len() >= AWAITED_MAX {
            self.awaited.clear();
        }
        self.awaited.insert(request, (shape, id_sum));
    }

    /// For each request that the graph decides, with its calls and their ratings.
    pub fn check(&mut self, request: SpanId, calls: impl Iterator<Item = SpanId>, links: &[f32], whole: f32) {
        let Some((shape, id_sum)) = self.awaited.remove(&request) else { return };
        if self.checks.len() >= SHAPES_MAX {
            self.checks.clear();
        }
        let agrees = calls.fold(0, |sum: u64, call| sum.wrapping_add(call.0)) == id_sum;
        let (checks, least) = (self.checks.entry(shape).or_default(), links.iter().copied().fold(1.0, f32::min));
        checks.agreed.add_fading(1.0, agrees.into(), MEMORY_CHECKS);
        for (share, rating) in checks.ratings.iter_mut().zip([least, whole]).filter(|_| agrees) {
            share.add_fading(1.0, rating, MEMORY_RATINGS);
        }
    }
}
