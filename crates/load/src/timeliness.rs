//! How soon user requests became final traces, and whether those were complete.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use reqpath_records::{FINAL_WITHIN_NS, SECOND_NS};
use reqpath_score::{AnswerTrace, Share};
use reqpath_sim::TrueTrace;
use serde::Serialize;

use crate::meters::{Delays, Quantiles};

/// The promise of a complete trace within 10 s is made for records that arrive this soon after its root ends.
const TIMELY_NS: i64 = 5 * SECOND_NS;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Timeliness {
    /// From the true end of a user request until its trace was final.
    pub time_to_final: Quantiles,
    /// Requests whose trace was complete and final within 10 s, of those whose records all came within 5 s.
    pub timely_complete: Share,
    /// The others of those, by each reason that their traces give.
    pub misses: BTreeMap<String, u64>,
}

impl Timeliness {
    /// Takes each request with the trace that has it as root. `cluster_offset_ns` is cluster time minus true time.
    pub fn of<'a>(
        requests: impl Iterator<Item = (&'a TrueTrace, Option<&'a AnswerTrace>)>,
        cluster_offset_ns: i64,
    ) -> Self {
        let (delays, mut timeliness) = (Delays::default(), Timeliness::default());
        for (truth, answer) in requests {
            let took_ns = answer.and_then(|it| it.sealed_ns).map(|ns| ns - cluster_offset_ns - truth.root_end_ns);
            took_ns.into_iter().for_each(|took_ns| delays.add(took_ns));
            let arrived_ns = truth.spans.iter().filter_map(|span| span.record.shipped_ns).max();
            if !truth.lost_records && arrived_ns <= Some(truth.root_end_ns + TIMELY_NS) {
                let mut reasons = answer.map_or_else(|| ["not_a_root"].into(), reason_codes);
                reasons.extend(took_ns.filter(|&took_ns| took_ns > FINAL_WITHIN_NS).map(|_| "late"));
                timeliness.timely_complete.add(reasons.is_empty());
                reasons.into_iter().for_each(|code| *timeliness.misses.entry(code.into()).or_default() += 1);
            }
        }
        Timeliness { time_to_final: delays.total(), ..timeliness }
    }
}

fn reason_codes(trace: &AnswerTrace) -> BTreeSet<&str> {
    trace.reasons.iter().flatten().filter_map(|reason| reason.as_str()?.split(':').next()).collect()
}

impl fmt::Display for Timeliness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "time to final: {}", self.time_to_final)?;
        write!(f, "timely:        {:.3}% complete and final within 10 s, ", self.timely_complete.percent())?;
        write!(f, "of {} user requests whose records all arrived within 5 s", self.timely_complete.of)?;
        self.misses.iter().try_for_each(|(reason, count)| write!(f, "; {count} {reason}"))
    }
}
