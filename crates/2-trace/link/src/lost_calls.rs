//! Keeps a crowd's requests from being rated certain while their process is losing calls, whichever engine links it.
//!
//! Each call that is let go as not found was some request's. In a crowd that request has taken another's call instead, fits
//! as well as any, and may leave first. So nothing singles it out, and only the process's record tells of the risk.

use reqpath_records::{Fragment, Kind, Parentless, SECOND_NS, Span};

/// The most that a request is rated while its process loses calls.
const CONFIDENCE_MAX: f32 = 0.99;
/// With fewer requests open, a lost call lies in so few that each is [doubted by itself](crate::unwanted).
const CROWD_MIN: usize = 32;
/// How long a crowd and a lost call count. A new linker has no record for this long.
const MEMORY_NS: i64 = 5 * SECOND_NS;

/// Times are watermarks.
#[derive(Default)]
pub struct LostCalls {
    crowded_ns: Option<i64>,
    /// Or when the present crowd began, since its first losses show only later.
    lost_ns: i64,
}

impl LostCalls {
    pub fn follow(&mut self, fragments: &mut [Fragment], watermark_ns: i64, open_requests: usize) {
        let is_recent = |then_ns: i64| watermark_ns.abs_diff(then_ns) < MEMORY_NS as u64;
        let is_lost = |it: &Fragment| matches!(it, Fragment::Lone { why: Parentless::NotFound, .. });
        let was_crowded = self.crowded_ns.is_some_and(is_recent);
        if open_requests >= CROWD_MIN {
            self.crowded_ns = Some(watermark_ns);
        } else if !was_crowded {
            return;
        }
        if !was_crowded || fragments.iter().any(is_lost) {
            self.lost_ns = watermark_ns;
        }
        let is_inferred = |span: &Span| span.kind == Kind::Client && span.facts.observed.is_none();
        if !is_recent(self.lost_ns) || !fragments.iter().flat_map(Fragment::spans).any(is_inferred) {
            return;
        }
        for fragment in fragments {
            if let Fragment::Request { calls, confidence, .. } = fragment
                && (calls.is_empty() || calls.iter().any(|call| is_inferred(&call.span)))
            {
                *confidence = confidence.min(CONFIDENCE_MAX);
            }
        }
    }
}
