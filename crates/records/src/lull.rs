//! Stretches in which a process is recorded to begin no call. Assembly asks of each whether its calls went unrecorded.

use rustc_hash::FxHashMap;

use crate::{Batch, Instance, Kind, MILLISECOND_NS, REQUEST_NS_MAX};

/// A lull that has ended is reported only if it lasted this long.
const ENDED_NS_MIN: i64 = 500 * MILLISECOND_NS;

/// Times are on the host's clock.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lull {
    pub instance: Instance,
    /// The start of its latest call, or of its first span if `is_first`.
    pub from_ns: i64,
    /// The start of its next call if `has_ended`, and otherwise when the process was last seen.
    pub until_ns: i64,
    pub is_first: bool,
    pub has_ended: bool,
}

impl Lull {
    /// Replaces the last step's lulls with those of the next: one that goes on for each process, and the long ones that ended.
    pub fn follow(lulls: &mut Vec<Lull>, batches: &[Batch]) {
        let now_ns = batches.last().map_or(i64::MIN, |batch| batch.watermark_ns);
        lulls.retain(|lull| !lull.has_ended && lull.until_ns >= now_ns.saturating_sub(REQUEST_NS_MAX));
        let mut places: FxHashMap<Instance, usize> = lulls.iter().map(|lull| lull.instance).zip(0..).collect();
        // By place: the first and last starts of a batch's new calls.
        let (mut new_calls, mut ended) = (Vec::<Option<(i64, i64)>>::new(), Vec::new());
        for batch in batches {
            new_calls.resize(lulls.len(), None);
            for span in batch.spans.iter().chain(&batch.open) {
                let (instance, start_ns) = (span.instance, span.start_ns);
                let place = *places.entry(instance).or_insert_with(|| {
                    lulls.push(Lull { instance, from_ns: start_ns, until_ns: 0, is_first: true, has_ended: false });
                    new_calls.push(None);
                    lulls.len() - 1
                });
                let lull = &mut lulls[place];
                lull.until_ns = batch.watermark_ns;
                if span.kind == Kind::Client && (start_ns > lull.from_ns || lull.is_first) {
                    let (first_ns, last_ns) = new_calls[place].unwrap_or((start_ns, start_ns));
                    new_calls[place] = Some((first_ns.min(start_ns), last_ns.max(start_ns)));
                } else if lull.is_first {
                    lull.from_ns = lull.from_ns.min(start_ns);
                }
            }
            for (lull, calls) in lulls.iter_mut().zip(new_calls.drain(..)) {
                if let Some((first_ns, last_ns)) = calls {
                    if first_ns.saturating_sub(lull.from_ns) >= ENDED_NS_MIN {
                        ended.push(Lull { until_ns: first_ns, has_ended: true, ..*lull });
                    }
                    (lull.from_ns, lull.is_first) = (last_ns, false);
                }
                // The clock may have been set back.
                lull.from_ns = lull.from_ns.min(batch.watermark_ns.saturating_add(ENDED_NS_MIN));
            }
        }
        lulls.append(&mut ended);
    }
}
