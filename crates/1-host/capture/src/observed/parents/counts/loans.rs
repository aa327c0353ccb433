//! The calls in doubt, as seen by the requests that may lack them.
//!
//! Among a few open requests, each is charged in equal parts to the others, which gives the number of calls that one can be
//! expected to have lost. In a crowd only some are at the step that shares, and nothing tells which. So there a request
//! of a route whose numbers vary gets its process's estimate: the chance that the calls made meanwhile were shared at all.

use super::{CROWD_MIN, UNPROVEN};

/// Of the calls in doubt, about one in so many is another's if there is any sharing at all.
const CALLS_PER_FOREIGN: f32 = 3.0;
const MEMORY_JOBS: f32 = 8.0;
/// Jobs come in bursts, and routes need not start them equally often.
const PATIENCE_JOBS: f32 = 4.0;

/// Running sums over the calls, for one open request.
#[derive(Clone, Copy, Default)]
pub(super) struct Charges {
    calls: f64,
    /// The same, each weighted by its doubt.
    doubts: f64,
    /// Those that were made in a crowd.
    in_crowd: u64,
}

#[derive(Default)]
pub(super) struct Loans {
    pub charges: Charges,
    /// The process's responses since the last job of several calls in doubt began, and for each such job lately.
    responses: f32,
    responses_per_job: f32,
}

impl Loans {
    /// For a work's `nth` call, while so many requests are open.
    pub fn add(&mut self, doubt: f32, nth: u16, requests: u32) {
        if doubt > 0.0 && requests > 1 {
            let part = f64::from(doubt) / f64::from(requests - 1);
            self.charges.calls += part;
            self.charges.doubts += part * f64::from(doubt);
            self.charges.in_crowd += u64::from(requests >= CROWD_MIN);
            if nth == 2 {
                let responses = std::mem::take(&mut self.responses);
                self.responses_per_job = responses.max(self.responses_per_job * (1.0 - 1.0 / MEMORY_JOBS));
            }
        }
    }

    pub fn respond(&mut self) {
        self.responses += 1.0;
    }

    /// That a request lacks a call, if it was read at these charges. The doubts stand or fall together, so they do not add up.
    /// The second figure is for a route whose numbers vary.
    pub fn doubts_since(&self, then: Charges) -> [f32; 2] {
        let calls = (self.charges.calls - then.calls) as f32;
        if calls <= 0.0 {
            return [0.0; 2];
        }
        let of_sharing = (CALLS_PER_FOREIGN * (self.charges.doubts - then.doubts) as f32 / calls).clamp(1e-6, 1.0);
        let of_its_part = of_sharing * (1.0 - (-calls / UNPROVEN / of_sharing).exp());
        [of_its_part, if self.charges.in_crowd > then.in_crowd { of_sharing } else { of_its_part }]
    }

    /// That a route shares calls, though none of so many requests has been seen to. One in each job is its starter.
    pub fn chance_of_unseen(&self, responses: u32) -> f32 {
        (-(responses as f32) / (PATIENCE_JOBS * self.responses_per_job.max(self.responses).max(1.0))).exp()
    }
}
