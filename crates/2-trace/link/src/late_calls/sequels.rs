//! The lone calls that go on from another lone call, as the steps of a job do.
//!
//! A job that requests put in a queue runs soon after their responses, so its calls follow those by more than chance. But each
//! follows the return of the job's last call far more closely. Such a call belongs wherever that one does.

use std::collections::BTreeMap;

use reqpath_records::{MILLISECOND_NS, Span, SpanId};

use crate::window::clamp_time;

/// A call this soon after another's start or end is part of the same job.
pub const JOB_GAP_NS: i64 = MILLISECOND_NS;
/// A return this much earlier stands for chance.
const CHANCE_LAG_NS: i64 = 20 * MILLISECOND_NS;
const RETURNS_MAX: usize = 4096;

/// By the end of each recent lone call: the request that it was given to, if any, and how surely.
#[derive(Default)]
pub struct Returns(BTreeMap<i64, Option<(SpanId, f32)>>);

impl Returns {
    pub fn note(&mut self, call: &Span, cause: Option<(SpanId, f32)>) {
        self.0.insert(clamp_time(call.last_ns()), cause);
        if self.0.len() > RETURNS_MAX {
            self.0.pop_first();
        }
    }

    fn before(&self, at_ns: i64) -> Option<Option<(SpanId, f32)>> {
        self.0.range(at_ns - JOB_GAP_NS..at_ns).next_back().map(|(_, cause)| *cause)
    }

    /// One if the call follows a return, less one if chance would have it do so.
    pub fn excess(&self, call: &Span) -> f32 {
        let follows = |lag_ns| f32::from(self.before(clamp_time(call.start_ns) - lag_ns).is_some());
        follows(0) - follows(CHANCE_LAG_NS)
    }

    /// What became of the lone call that this one follows, if there is one.
    pub fn followed_by(&self, call: &Span) -> Option<Option<(SpanId, f32)>> {
        self.before(clamp_time(call.start_ns))
    }
}
