//! Calls that a pool's thread made between two responses, for either request as far as its agent could tell.
//!
//! Their threads and times fit both alike, so an engine that is sure of one has only its habit to go by.

use reqpath_records::{Fragment, Rule};

use crate::share::Share;

/// Of two requests, one made it.
const CONFIDENCE: f32 = 0.5;
const MEMORY_CALLS: f32 = 200.0;

/// Of the recent links: the confidence that they lost here.
#[derive(Default)]
pub struct Unproven(Share);

impl Unproven {
    /// What is left of the engine's expected accuracy.
    pub fn accuracy_factor(&self) -> f32 {
        1.0 - self.0.leaning_on(0.0, 1.0)
    }

    pub fn follow(&mut self, fragments: &mut [Fragment]) {
        self.0.fade_down_to(0.0, MEMORY_CALLS);
        for fragment in fragments {
            let Fragment::Request { request, calls, confidence } = fragment else { continue };
            self.0.add(calls.len() as f32, 0.0);
            for call in calls {
                if call.span.facts.observed_by == Some(Rule::Unproven) && call.span.shares != Some(request.id) {
                    self.0.add(0.0, (1.0 - CONFIDENCE) * call.inference.confidence);
                    call.inference.confidence *= CONFIDENCE;
                    *confidence = confidence.min(call.inference.confidence);
                }
            }
        }
    }
}
