//! Calls that may be another request's as far as their agent could tell: a pool's between two responses, and a consumer's
//! while several messages wait. A message is marked too if it may lack such a call.
//!
//! Their threads and times fit both alike, so an engine that is sure of one has only its habit to go by.

use reqpath_records::{Call, Fragment, Rule, Span, SpanId};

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
            match fragment {
                Fragment::Request { request, calls, confidence } => {
                    if is_unproven(request) {
                        *confidence = confidence.min(CONFIDENCE);
                    }
                    for call in calls {
                        *confidence = confidence.min(self.discount(call, request.id));
                    }
                }
                Fragment::Detached { call, cause, .. } => _ = self.discount(call, *cause),
                _ => {}
            }
        }
    }

    /// Gives the most that its request's confidence can be.
    fn discount(&mut self, call: &mut Call, request: SpanId) -> f32 {
        self.0.add(1.0, 0.0);
        if !is_unproven(&call.span) || call.span.shares == Some(request) {
            return 1.0;
        }
        self.0.add(0.0, (1.0 - CONFIDENCE) * call.inference.confidence);
        call.inference.confidence *= CONFIDENCE;
        call.inference.confidence
    }
}

fn is_unproven(span: &Span) -> bool {
    span.facts.observed_by == Some(Rule::Unproven)
}
