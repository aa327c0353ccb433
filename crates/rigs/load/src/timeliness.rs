//! How soon user requests became final traces, and whether those were complete.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use reqpath_records::{FINAL_WITHIN_NS, MILLISECOND_NS, SECOND_NS, SpanId};
use reqpath_score::Share;
use serde::{Deserialize, Serialize};

use crate::estimate::Estimate;
use crate::meters::{Delays, Quantiles};
use crate::seen::{Asking, Seen};

/// The promise of a complete trace within 10 s is made for records that are offered this soon after its root ends.
const OFFERED_WITHIN_NS: i64 = 5 * SECOND_NS;
pub const PERIOD_S: i64 = 5;
/// The most that a root's start may be shown off its true time.
pub const SHIFT_NS_MAX: i64 = 250 * MILLISECOND_NS;

/// A user's request as it really was, in true time.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub root: SpanId,
    pub start_ns: i64,
    pub end_ns: i64,
    /// When its last record was offered to the cluster, if none was lost.
    pub offered_ns: Option<i64>,
}

impl Request {
    /// It is owed a complete trace within 10 s.
    pub fn is_owed(&self) -> bool {
        self.offered_ns.is_some_and(|ns| ns - self.end_ns <= OFFERED_WITHIN_NS)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, derive_more::AddAssign)]
pub struct InTime {
    /// Of the requests whose records were all offered within 5 s.
    pub owed: Share,
    pub all: Share,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeliness {
    pub in_time: InTime,
    /// Of the complete traces, those that the reader had by their deadline. A slow export can keep one from it.
    pub delivered: Share,
    /// By the second of the run in which the requests began.
    pub by_second: BTreeMap<i64, InTime>,
    /// The owed requests that were not in time, by each reason.
    pub misses: BTreeMap<String, u64>,
    /// From the true end of a request until a reader who kept asking had its trace.
    pub time_to_final: Quantiles,
    /// The same until the time that the cluster stamped on it, which is not judged.
    pub time_to_stamp: Quantiles,
}

impl Timeliness {
    /// Takes each request with the trace that has it as root. `cluster_offset_ns` is cluster time minus true time.
    pub fn of(requests: &[(&Request, Option<&Seen>)], start_ns: i64, cluster_offset_ns: i64) -> Self {
        let (to_final, to_stamp, mut timeliness) = (Delays::default(), Delays::default(), Timeliness::default());
        for &(request, seen) in requests {
            let mut reasons: BTreeSet<&str> = seen.map_or_else(|| ["never_seen"].into(), reason_codes);
            if let Some(Seen { times, answer, .. }) = seen {
                let is_late = times.visible_ns - request.end_ns > FINAL_WITHIN_NS;
                answer.is_complete().then(|| timeliness.delivered.add(!is_late));
                reasons.extend(is_late.then_some("late"));
                if times.asking == Asking::FromItsStart {
                    to_final.add(times.visible_ns - request.end_ns);
                }
                answer
                    .sealed_ns
                    .into_iter()
                    .for_each(|ns| to_stamp.add(ns.saturating_sub(cluster_offset_ns + request.end_ns)));
            }
            let mut mark = InTime::default();
            mark.all.add(reasons.is_empty());
            if request.is_owed() {
                mark.owed.add(reasons.is_empty());
                reasons.into_iter().for_each(|code| *timeliness.misses.entry(code.into()).or_default() += 1);
            }
            timeliness.in_time += mark;
            *timeliness.by_second.entry((request.start_ns - start_ns) / SECOND_NS).or_default() += mark;
        }
        Timeliness { time_to_final: to_final.total(), time_to_stamp: to_stamp.total(), ..timeliness }
    }

    pub fn period(&self, from_second: i64) -> InTime {
        let mut sum = InTime::default();
        self.by_second.range(from_second..from_second + PERIOD_S).for_each(|(_, marks)| sum += *marks);
        sum
    }

    /// The lowest share over five seconds in a row, and the first of those seconds.
    fn worst(&self, share: fn(&InTime) -> Share) -> (f64, i64) {
        let (Some(&first), Some(&last)) = (self.by_second.keys().next(), self.by_second.keys().last()) else {
            return (f64::NAN, 0);
        };
        let spells = (first..=first.max(last + 1 - PERIOD_S)).map(|from| (share(&self.period(from)).percent(), from));
        spells.filter(|spell| !spell.0.is_nan()).min_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or((f64::NAN, first))
    }
}

fn reason_codes(seen: &Seen) -> BTreeSet<&str> {
    seen.answer.reasons.iter().flatten().filter_map(|reason| reason.as_str()?.split(':').next()).collect()
}

impl std::ops::AddAssign for Timeliness {
    fn add_assign(&mut self, other: Self) {
        self.in_time += other.in_time;
        self.delivered += other.delivered;
        other.by_second.into_iter().for_each(|(second, marks)| *self.by_second.entry(second).or_default() += marks);
        other.misses.into_iter().for_each(|(reason, count)| *self.misses.entry(reason).or_default() += count);
        self.time_to_final += other.time_to_final;
        self.time_to_stamp += other.time_to_stamp;
    }
}

impl fmt::Display for Timeliness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let line = |f: &mut fmt::Formatter<'_>, heading: &str, which: &str, share: fn(&InTime) -> Share| {
            let (whole, (worst, second)) = (share(&self.in_time), self.worst(share));
            write!(f, "{heading:14} {:.3}% of {} {which}; ", whole.percent(), whole.of)?;
            writeln!(f, "{worst:.2}% in the worst 5 s, from second {second}")
        };
        let margin = Estimate::of(self.by_second.values().map(|marks| marks.owed)).margin_points();
        line(f, "in time:", "requests whose records were all offered within 5 s", |marks| marks.owed)?;
        line(f, "", "requests in all", |marks| marks.all)?;
        writeln!(f, "               the first is good to {margin:.2} points, with 95% confidence")?;
        let misses = Vec::from_iter(self.misses.iter().map(|(reason, count)| format!("{count} {reason}")));
        writeln!(f, "missed as:     {}", if misses.is_empty() { "none".into() } else { misses.join(", ") })?;
        write!(f, "time to final: {}\ntime to stamp: {}", self.time_to_final, self.time_to_stamp)
    }
}
