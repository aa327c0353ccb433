//! Calls that were sealed with no parent before this linker began. Their matcher doubted the requests around them, but one
//! that links those again cannot see the calls, and would be sure that they lack none.

use reqpath_records::{DoubtCause, Fragment, Instance, Kind, Linked, MILLISECOND_NS, SECOND_NS, Span};
use rustc_hash::FxHashMap;

/// By then all but the longest requests around one have left.
const KEPT_NS: i64 = 30 * SECOND_NS;
/// Nothing here tells whether such a call was background work.
const CONFIDENCE_MAX: f32 = 0.5;
/// A request that responds this soon after a call's return probably waited for it, unless calls return so often that
/// one request in this many does so by chance.
const PROMPT_NS_MAX: i64 = MILLISECOND_NS;
const BY_CHANCE_ONE_IN: i64 = 20;

/// The start and end of each sealed call, in order, and whether a sealed request could be its parent.
#[derive(Default)]
pub(crate) struct Strays(FxHashMap<Instance, Vec<(i64, i64, bool)>>);

impl Strays {
    /// For the spans of a step that were linked elsewhere. A call that lies in none of those requests had no parent.
    pub fn note<'a>(&mut self, linked: impl Iterator<Item = &'a Span>) {
        let mut linked = Vec::from_iter(linked);
        linked.sort_unstable_by_key(|span| (span.start_ns, span.kind));
        let mut open_until_ns = FxHashMap::default();
        for span in linked {
            let until_ns = open_until_ns.entry(span.instance).or_insert(i64::MIN);
            match span.kind {
                Kind::Server => *until_ns = span.last_ns().max(*until_ns),
                Kind::Client => self.0.entry(span.instance).or_default().push((
                    span.start_ns,
                    span.last_ns(),
                    span.last_ns() <= *until_ns,
                )),
            }
        }
        self.0.values_mut().for_each(|calls| calls.sort_unstable());
    }

    pub fn doubt_requests(&mut self, Linked { fragments, progress, .. }: &mut Linked) {
        for fragment in fragments.iter_mut().take_while(|_| !self.0.is_empty()) {
            let Fragment::Request { request, confidence, .. } = fragment else { continue };
            let Some(calls) = self.0.get(&request.instance) else { continue };
            let later = calls[calls.partition_point(|call| call.0 < request.start_ns)..].iter();
            let spacing_ns = calls[calls.len() - 1].0.saturating_sub(calls[0].0).max(SECOND_NS) / calls.len() as i64;
            let prompt_ns = PROMPT_NS_MAX.min(spacing_ns / BY_CHANCE_ONE_IN);
            let may_be_its = |&(_, end_ns, is_enclosed): &(i64, i64, bool)| {
                (0..if is_enclosed { prompt_ns } else { i64::MAX }).contains(&request.last_ns().saturating_sub(end_ns))
            };
            if later.take_while(|call| call.0 <= request.last_ns()).any(may_be_its) {
                confidence.cap(DoubtCause::MissingRecords, CONFIDENCE_MAX);
            }
        }
        self.0.retain(|_, calls| {
            calls.retain(|call| progress.watermark_ns.abs_diff(call.1) < KEPT_NS as u64);
            !calls.is_empty()
        });
    }
}
