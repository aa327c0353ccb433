//! A share that is taken from windows, with its margin of error. Within a window, outcomes come in clumps.

use reqpath_score::Share;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, derive_more::AddAssign)]
pub struct Estimate {
    pub share: Share,
    /// Sums over the windows of hits², hits × cases and cases².
    hits_squared: f64,
    products: f64,
    cases_squared: f64,
}

impl Estimate {
    pub fn of(windows: impl IntoIterator<Item = Share>) -> Self {
        let mut sum = Estimate::default();
        for share in windows {
            let (hits, cases) = (share.hits as f64, share.of as f64);
            sum += Estimate { share, hits_squared: hits * hits, products: hits * cases, cases_squared: cases * cases };
        }
        sum
    }

    /// Either way, with 95% confidence, if the windows were drawn independently from a long run.
    pub fn margin_points(&self) -> f64 {
        let ratio = self.share.percent() / 100.0;
        let residuals = self.hits_squared - 2.0 * ratio * self.products + ratio * ratio * self.cases_squared;
        196.0 * residuals.max(0.0).sqrt() / self.share.of as f64
    }
}
