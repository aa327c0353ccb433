//! What a benchmark found, and whether that is a pass. The outcomes of a fleet's parts add up.

use std::fmt;

use reqpath_score::Share;
use serde::{Deserialize, Serialize};

use crate::Fed;
use crate::ledger::LedgerCheck;
use crate::meters::Quantiles;
use crate::queries::QueryTally;
use crate::unseen::Crossings;
use crate::verdict::Verdict;
use crate::watch::Usage;

const IN_TIME_PERCENT_MIN: f64 = 99.0;
/// The fifth promise. It is also the least that a link rated sure claims for itself.
const LINKS_PERCENT_MIN: f64 = 90.0;
const JOINS_PERCENT_MIN: f64 = 99.0;
/// For what is not promised: it must still be right more often than not.
const MOSTLY_PERCENT: f64 = 50.0;
/// How far the two ways of counting right links may differ by chance, given this many links. They differ only in their
/// wrong links, which come in clumps, so half of those are allowed on top.
const LINKS_GAP_POINTS_MAX: f64 = 3.0;
const LINKS_GAP_LINKS_MIN: u64 = 20_000;
/// Fewer say too little to fail a run.
const JUDGED_MIN: u64 = 100;
/// The same for what is rare, and has a floor far below what a working tracer gets.
const RARE_JUDGED_MIN: u64 = 20;
/// Few traces are checked unannounced, and late ones come in clumps, so these two are looser than the sample's limits.
const UNWATCHED_PERCENT_MIN: f64 = 90.0;
const UNANNOUNCED_POINTS_MAX: f64 = 10.0;
/// A wrong link can take the branch that lost a record out of its trace.
const LOSSES_PERCENT_MIN: f64 = 80.0;
/// The scorer asks for 200, which at full load hardly an instance has in the sample.
const SAMPLED_WINDOW_LINKS_MIN: u64 = 30;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    /// The run's true start, and the number of hosts, which are the same in all its parts.
    pub start_ns: i64,
    pub fleet_hosts: usize,
    pub(crate) timing_alone: bool,
    pub fed: Fed,
    pub verdict: Verdict,
    /// Absent if the cluster gave no status at the end.
    pub(crate) ledger: Option<LedgerCheck>,
    pub(crate) lookups: QueryTally,
    pub(crate) searches: QueryTally,
    pub(crate) exports: Quantiles,
    /// Only the first part measures the nodes.
    pub(crate) usage: Option<Usage>,
    /// What went wrong with the run as a whole.
    pub(crate) troubles: Vec<String>,
}

impl Outcome {
    /// The outcome of a whole fleet, from those of all its parts. Each delay is that of the part where it was longest.
    pub fn of_parts(parts: Vec<Outcome>) -> anyhow::Result<Outcome> {
        let mut parts = parts.into_iter();
        let mut whole = parts.next().ok_or_else(|| anyhow::anyhow!("there is no part"))?;
        for part in parts {
            anyhow::ensure!(part.start_ns == whole.start_ns, "the parts are of different runs");
            whole.fed += part.fed;
            whole.verdict.score += part.verdict.score;
            whole.verdict.calls_kept += part.verdict.calls_kept;
            whole.verdict.timeliness += part.verdict.timeliness;
            whole.verdict.candour += part.verdict.candour;
            whole.verdict.copies = whole.verdict.copies.max(part.verdict.copies);
            whole.ledger = whole.ledger.zip(part.ledger).map(|(one, other)| one.with(other));
            whole.lookups += part.lookups;
            whole.searches += part.searches;
            whole.exports += part.exports;
            whole.usage = whole.usage.or(part.usage);
            whole.troubles.extend(part.troubles);
        }
        let (hosts, fleet_hosts) = (whole.fed.hosts, whole.fleet_hosts);
        anyhow::ensure!(hosts == fleet_hosts, "the parts have {hosts} hosts, and their fleet {fleet_hosts}");
        whole.troubles.sort();
        whole.troubles.dedup();
        Ok(whole)
    }

    /// Why the cluster fails, or the figures are void. Cost and the speed of queries are reported, not judged.
    pub fn failures(&self) -> Vec<String> {
        let Verdict { score, calls_kept, timeliness, candour, copies } = &self.verdict;
        let Crossings { inward, outward } = candour.crossings;
        let mut failures = self.troubles.clone();
        failures.extend(score.faults.iter().map(|(fault, count)| format!("{fault} ({count} times)")));
        let (owed, all) = (timeliness.in_time.owed, timeliness.in_time.all);
        let gap = (calls_kept.from_calls.percent() - calls_kept.all.percent())
            - (100.0 - calls_kept.from_calls.percent()) / 2.0;
        let checks = [
            (self.ledger.as_ref().is_some_and(LedgerCheck::is_exact), "the ledger differs from what the agents saw"),
            (self.fed.kept_up(), "the generator did not keep up"),
            (all.of > 0, "no request was checked"),
            (2 * owed.of >= all.of, "most requests were left out, as their records were late or lost"),
            (owed.of == 0 || owed.percent() >= IN_TIME_PERCENT_MIN, "under 99% of requests were in time"),
            (calls_kept.all.of < LINKS_GAP_LINKS_MIN || gap <= LINKS_GAP_POINTS_MAX, "calls are in no trace"),
            (outward <= 2 * inward + RARE_JUDGED_MIN * copies, "requests were shown just outside the sample's windows"),
            (self.lookups.wrong + self.searches.wrong == 0, "a query got a wrong answer"),
            (self.lookups.unanswered + self.searches.unanswered == 0, "a query got no answer"),
        ];
        failures.extend(checks.into_iter().filter(|(holds, _)| !holds).map(|(_, why)| why.to_owned()));

        let share = |name: &str| score.shares.get(name).copied().unwrap_or_default();
        let (links, busy) =
            ([share("inferred links"), calls_kept.all], [share("inferred links: busy"), calls_kept.busy]);
        let promised = if self.timing_alone { MOSTLY_PERCENT } else { LINKS_PERCENT_MIN };
        // The promise is for busy instances. In a run with none, all instances stand in for them.
        let links_min = if busy[0].of < JUDGED_MIN { promised } else { MOSTLY_PERCENT };
        let mut sure = Share::default();
        score.sure_links.values().for_each(|&window| sure += window);
        let as_announced = calls_kept.all.percent() - UNANNOUNCED_POINTS_MAX;
        // Copies of a request fare alike, so together they say no more than one.
        let (few, many) = (RARE_JUDGED_MIN * copies, JUDGED_MIN * copies);
        let floors: [(&str, &[Share], u64, f64); 12] = [
            ("inferred links were right", &links, JUDGED_MIN, links_min),
            ("links on busy instances were right", &busy, JUDGED_MIN, promised),
            ("links rated sure were right", &[sure], JUDGED_MIN, promised),
            ("links in unannounced windows were right", &[calls_kept.unannounced], many, as_announced.floor()),
            ("joined links were right", &[share("joined links")], JUDGED_MIN, JOINS_PERCENT_MIN),
            ("first failures' services were right", &[share("first failure: service")], few, MOSTLY_PERCENT),
            ("requests in unannounced windows were complete", &[timeliness.unannounced], many, UNWATCHED_PERCENT_MIN),
            ("requests that a search owed were in it", &[candour.found], few, UNWATCHED_PERCENT_MIN),
            ("requests that lost records were marked", &[candour.losses_shown], RARE_JUDGED_MIN, LOSSES_PERCENT_MIN),
            ("background calls were stored", &[candour.loose.background], many, MOSTLY_PERCENT),
            ("failed calls' callees were stored", &[candour.loose.failed_callees], many, MOSTLY_PERCENT),
            ("detached parts were stored", &[candour.loose.detached], many, MOSTLY_PERCENT),
        ];
        for (what, shares, judged_min, least) in floors {
            if shares.iter().any(|share| share.of >= judged_min && share.percent() < least) {
                failures.push(format!("under {least}% of {what}"));
            }
        }
        failures
    }

    fn write_details(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Verdict { score, calls_kept, timeliness, candour, .. } = &self.verdict;
        writeln!(f, "{}", score.report().without_instances())?;
        let windows = score.sure_links.iter().filter(|(_, share)| share.of >= SAMPLED_WINDOW_LINKS_MIN);
        if let Some((name, worst)) = windows.min_by(|a, b| a.1.percent().total_cmp(&b.1.percent())) {
            write!(f, "worst 5 s:     {} of {} sure links are right ({name}), ", worst.hits, worst.of)?;
            writeln!(f, "among instances with {SAMPLED_WINDOW_LINKS_MIN} or more in the sample")?;
        }
        writeln!(f, "{}", self.fed)?;
        match &self.ledger {
            Some(ledger) => writeln!(f, "ledger:        {ledger}")?,
            None => writeln!(f, "ledger:        not given")?,
        }
        let checked_percent = 100.0 * score.spans as f64 / self.fed.spans as f64;
        write!(f, "checked:       {} spans, {checked_percent:.2}% of those shipped; ", score.spans)?;
        writeln!(f, "their requests hold {:.2}% of their true calls\n{timeliness}", calls_kept.all.percent())?;
        let [complete, links, found, marked] =
            [timeliness.unannounced, calls_kept.unannounced, candour.found, candour.losses_shown]
                .map(|share| format!("{} of {}", share.hits, share.of));
        writeln!(
            f,
            "unannounced:   {complete} requests complete, {links} calls kept, {found} requests found by searches"
        )?;
        writeln!(f, "lost records:  {marked} such requests are marked incomplete")?;
        writeln!(
            f,
            "look-ups:      {}\nsearches:      {}\nexports:       {}",
            self.lookups, self.searches, self.exports
        )?;
        let Some((usage, ledger)) = self.usage.as_ref().zip(self.ledger.as_ref()) else { return Ok(()) };
        let lag_ms = usage.timeline.iter().filter_map(|row| row.lag_ms).max().unwrap_or(0);
        write!(
            f,
            "nodes:         {:.1} CPU seconds, {} MiB at most, ",
            usage.cpu_seconds,
            usage.peak_resident_bytes >> 20
        )?;
        writeln!(f, "lag {lag_ms} ms at most, {:.1} bytes per span and copy", usage.disk_bytes_per_span)?;
        let per_span = usage.peer_bytes / ledger.fleet.stored as f64;
        writeln!(f, "between nodes: {:.0} MB, {per_span:.0} bytes per stored span", usage.peer_bytes / 1e6)?;
        write!(f, "{:.0} spans per CPU second, ", ledger.fleet.sealed() as f64 / usage.cpu_seconds)
    }
}

/// The last line sums it up.
impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_details(f)?;
        let (score, timeliness) = (self.verdict.score.report(), &self.verdict.timeliness);
        write!(f, "{:.2}% of links right", score.share("inferred links").percent())?;
        let busy = score.share("inferred links: busy");
        if busy.of > 0 {
            write!(f, " ({:.2}% on busy instances)", busy.percent())?;
        }
        write!(f, "{}, ", if self.timing_alone { " from timing alone" } else { "" })?;
        let (in_time, time_to_final) = (timeliness.in_time, timeliness.time_to_final);
        write!(f, "{:.2}% of requests in time ({:.2}% of all), ", in_time.owed.percent(), in_time.all.percent())?;
        write!(f, "final in {:.2} s (p50) and {:.2} s (p99)", time_to_final.p50_ms / 1e3, time_to_final.p99_ms / 1e3)?;
        let failures = self.failures();
        if failures.is_empty() { Ok(()) } else { write!(f, "; FAILED: {}", failures.join("; ")) }
    }
}
