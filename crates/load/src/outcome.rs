//! What a benchmark found.

use std::fmt;

use reqpath_records::status::{Ledger, Status};
use serde::Serialize;

use crate::Fed;
use crate::queries::QueryTally;
use crate::verdict::Verdict;
use crate::watch::Row;

#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    pub fed: Fed,
    pub verdict: Verdict,
    pub(crate) ledger: LedgerChange,
    pub cpu_seconds: f64,
    pub peak_resident_bytes: u64,
    /// Of one copy of all that the cluster holds in final traces.
    pub bytes_per_span: f64,
    pub(crate) lookups: QueryTally,
    pub(crate) searches: QueryTally,
    pub(crate) timeline: Vec<Row>,
}

/// What the run added to the cluster's ledger, in spans.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct LedgerChange {
    adds_up: bool,
    captured: i64,
    stored: i64,
    dropped: i64,
    refused: i64,
    /// In traces, or expired from them.
    sealed: i64,
}

impl LedgerChange {
    pub fn between(before: &Status, after: &Status) -> Self {
        let change = |count: fn(&Ledger) -> u64| count(&after.ledger) as i64 - count(&before.ledger) as i64;
        LedgerChange {
            adds_up: after.ledger.adds_up(),
            captured: change(|ledger| ledger.captured),
            stored: change(|ledger| ledger.stored),
            dropped: change(|ledger| ledger.dropped),
            refused: change(|ledger| ledger.refused),
            sealed: change(|ledger| ledger.in_traces + ledger.expired),
        }
    }

    fn is_exact(&self, shipped: u64, missed: u64) -> bool {
        let expected = [shipped + missed, shipped, missed, 0, shipped].map(|count| count as i64);
        self.adds_up && [self.captured, self.stored, self.dropped, self.refused, self.sealed] == expected
    }
}

impl Outcome {
    /// Why the run is wrong or its figures void. Accuracy and speed are reported, not judged.
    pub fn failures(&self) -> Vec<String> {
        let Verdict { fleet_spans, fleet_missed, score, .. } = &self.verdict;
        let mut failures: Vec<_> =
            score.faults.iter().map(|(fault, count)| format!("{fault} ({count} times)")).collect();
        let others = [
            (!self.ledger.is_exact(*fleet_spans, *fleet_missed), "the ledger differs from what the agents saw"),
            (score.spans == 0, "no trace was checked"),
            (!self.fed.kept_up(), "the generator did not keep up"),
            (self.lookups.wrong + self.searches.wrong > 0, "a query got a wrong answer"),
        ];
        failures.extend(others.into_iter().filter(|(failed, _)| *failed).map(|(_, why)| why.to_owned()));
        failures
    }

    fn write_details(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Verdict { fleet_spans, fleet_missed, score, timeliness } = &self.verdict;
        let LedgerChange { captured, stored, dropped, refused, sealed, .. } = self.ledger;
        writeln!(f, "{}\n{}", score.without_instances(), self.fed)?;
        writeln!(
            f,
            "fleet:         {fleet_spans} spans shipped and {fleet_missed} missed, by the same seed run again"
        )?;
        let exact = if self.ledger.is_exact(*fleet_spans, *fleet_missed) { "exact" } else { "WRONG" };
        write!(f, "ledger:        {exact}: {captured} captured, {stored} stored, {sealed} sealed, ")?;
        writeln!(f, "{dropped} dropped, {refused} refused")?;
        let checked_percent = 100.0 * score.spans as f64 / *fleet_spans as f64;
        writeln!(f, "checked:       {} spans, {checked_percent:.2}% of the run\n{timeliness}", score.spans)?;
        writeln!(f, "look-ups:      {}\nsearches:      {}", self.lookups, self.searches)?;
        let lag_ms = self.timeline.iter().filter_map(|row| row.lag_ms).max().unwrap_or(0);
        write!(
            f,
            "nodes:         {:.1} CPU seconds, {} MiB at most, ",
            self.cpu_seconds,
            self.peak_resident_bytes >> 20
        )?;
        writeln!(f, "lag {lag_ms} ms at most, {:.1} bytes per span and copy", self.bytes_per_span)
    }
}

/// The last line sums it up.
impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_details(f)?;
        let (score, time_to_final) = (&self.verdict.score, self.verdict.timeliness.time_to_final);
        write!(f, "{:.0} spans per CPU second, ", self.ledger.sealed as f64 / self.cpu_seconds)?;
        write!(f, "{:.2}% of links right", score.share("inferred links").percent())?;
        let busy = score.share("inferred links: busy");
        if busy.of > 0 {
            write!(f, " ({:.2}% on busy instances)", busy.percent())?;
        }
        write!(f, ", {:.2}% of traces complete, ", score.share("traces marked complete").percent())?;
        write!(f, "final in {:.2} s (p50) and {:.2} s (p99)", time_to_final.p50_ms / 1e3, time_to_final.p99_ms / 1e3)?;
        let failures = self.failures();
        if failures.is_empty() { Ok(()) } else { write!(f, "; FAILED: {}", failures.join(", ")) }
    }
}
