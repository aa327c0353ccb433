//! Stretches in which a process is recorded to begin no call. Assembly asks of each whether its calls went unrecorded.

use rustc_hash::FxHashMap;

use crate::{Batch, Instance, Kind, MILLISECOND_NS, REQUEST_NS_MAX};

/// An idle period that has ended is reported only if it lasted this long.
const ENDED_NS_MIN: i64 = 500 * MILLISECOND_NS;

/// Times are on the host's clock.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct IdlePeriod {
    pub instance: Instance,
    /// The start of its latest call, or of its first span if `is_first`.
    pub from_ns: i64,
    /// The start of its next call if `has_ended`, and otherwise when the process was last seen.
    pub until_ns: i64,
    pub is_first: bool,
    pub has_ended: bool,
}

impl IdlePeriod {
    /// Replaces the last step's idle periods with those of the next: one that goes on for each process, and the long
    /// ones that ended.
    pub fn follow(idle_periods: &mut Vec<IdlePeriod>, batches: &[Batch]) {
        let now_ns = batches.last().map_or(i64::MIN, |batch| batch.watermark_ns);
        idle_periods.retain(|idle_period| {
            !idle_period.has_ended && idle_period.until_ns >= now_ns.saturating_sub(REQUEST_NS_MAX)
        });
        let mut places: FxHashMap<Instance, usize> =
            idle_periods.iter().map(|idle_period| idle_period.instance).zip(0..).collect();
        // By place: the first and last starts of a batch's new calls.
        let (mut new_calls, mut ended) = (Vec::<Option<(i64, i64)>>::new(), Vec::new());
        for batch in batches {
            new_calls.resize(idle_periods.len(), None);
            for span in batch.spans.iter().chain(&batch.open) {
                let (instance, start_ns) = (span.instance, span.start_ns);
                let place = *places.entry(instance).or_insert_with(|| {
                    idle_periods.push(IdlePeriod {
                        instance,
                        from_ns: start_ns,
                        until_ns: 0,
                        is_first: true,
                        has_ended: false,
                    });
                    new_calls.push(None);
                    idle_periods.len() - 1
                });
                let idle_period = &mut idle_periods[place];
                idle_period.until_ns = batch.watermark_ns;
                if span.kind == Kind::Client && (start_ns > idle_period.from_ns || idle_period.is_first) {
                    let (first_ns, last_ns) = new_calls[place].unwrap_or((start_ns, start_ns));
                    new_calls[place] = Some((first_ns.min(start_ns), last_ns.max(start_ns)));
                } else if idle_period.is_first {
                    idle_period.from_ns = idle_period.from_ns.min(start_ns);
                }
            }
            for (idle_period, calls) in idle_periods.iter_mut().zip(new_calls.drain(..)) {
                if let Some((first_ns, last_ns)) = calls {
                    if first_ns.saturating_sub(idle_period.from_ns) >= ENDED_NS_MIN {
                        ended.push(IdlePeriod { until_ns: first_ns, has_ended: true, ..*idle_period });
                    }
                    (idle_period.from_ns, idle_period.is_first) = (last_ns, false);
                }
                // The clock may have been set back.
                idle_period.from_ns = idle_period.from_ns.min(batch.watermark_ns.saturating_add(ENDED_NS_MIN));
            }
        }
        idle_periods.append(&mut ended);
    }
}
