//! What a benchmark found, and whether that is a pass. The outcomes of a fleet's parts add up.

use std::collections::BTreeMap;

use reqpath_score::{Share, Tally};
use serde::{Deserialize, Serialize};

use crate::Fed;
use crate::census::Census;
use crate::incidents::Incidents;
use crate::ledger::LedgerCheck;
use crate::map::Maps;
use crate::meters::Quantiles;
use crate::overview::{Harmed, Overview, overlap};
use crate::queries::{QueryTally, WhenDue};
use crate::rogue::Fate;
use crate::shipped::Shipped;
use crate::verdict::{Marks, Verdict};
use crate::watch::{Period, Usage};

const IN_TIME_PERCENT_MIN: f64 = 99.0;
/// Of complete traces, by the reader's clock. It leaves room for a slow export now and then, and none for hiding in one.
const DELIVERED_PERCENT_MIN: f64 = 99.9;
/// The fifth promise. It is also the least that anything rated sure claims for itself.
const SURE_PERCENT: f64 = 90.0;
/// For links that are not promised.
const LINKS_PERCENT_MIN: f64 = 80.0;
const JOINS_PERCENT_MIN: f64 = 99.9;
const CULPRITS_PERCENT_MIN: f64 = 90.0;
/// The mean distance between confidence and accuracy.
const LINK_CALIBRATION_POINTS_MAX: f64 = 5.0;
const TRACE_CALIBRATION_POINTS_MAX: f64 = 10.0;
/// A wrong link can take the branch that lost a record out of its trace.
const LOSSES_SHARE_MIN: f64 = 0.95;
/// The watched sample is smaller, so its links get their margin of error as slack, up to this.
const WATCHED_POINTS_MAX: f64 = 10.0;
/// A cluster can finish a late trace while it holds an answer back, so these bound the lateness that goes unseen.
const ANSWER_MS_MAX: f64 = 2000.0;
const MEDIAN_ANSWER_MS_MAX: f64 = 500.0;
/// The worst of hundreds of services, or of thousands of instances' five seconds, is low by chance too.
const SURE_IN_A_SERVICE_PERCENT_MIN: f64 = 75.0;
const SURE_IN_A_SPELL_PERCENT_MIN: f64 = 50.0;
/// For each request. A call that no request was found for can be held up by itself.
const LATE_CALLS_SHARE_MAX: f64 = 0.01;
const LATE_CALLS_MIN: u64 = 10;
/// Fewer say too little to fail a run.
pub(crate) const JUDGED_MIN: u64 = 100;
/// The same for what is rare.
pub(crate) const RARE_JUDGED_MIN: u64 = 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    /// The run's true start, and the number of hosts, which are the same in all its parts.
    pub start_ns: i64,
    pub fleet_hosts: usize,
    pub(crate) timing_alone: bool,
    pub(crate) agents_died: bool,
    pub fed: Fed,
    pub(crate) shipped: Shipped,
    pub verdict: Verdict,
    /// Absent if the cluster gave no status at the end.
    pub(crate) ledger: Option<LedgerCheck>,
    /// These two are absent unless all was sealed, and is still inside the search window.
    pub(crate) census: Option<Census>,
    pub(crate) maps: Option<Maps>,

    pub(crate) overviews: Vec<Overview>,
    pub(crate) incidents: Option<Incidents>,
    pub(crate) harmed: Harmed,
    pub(crate) found_when_due: WhenDue,
    /// Every node was killed and started again before the census.
    pub(crate) was_restarted: bool,
    pub(crate) lookups: QueryTally,
    pub(crate) searches: QueryTally,
    pub(crate) exports: Quantiles,
    pub(crate) periods: BTreeMap<i64, Period>,
    /// Only the first part measures the nodes, reads the map, the overviews and the incidents, and has the rogue host.
    pub(crate) usage: Option<Usage>,
    pub(crate) rogue: Option<Fate>,
    /// From the end of the load until the verdict.
    pub(crate) judged_in_s: f64,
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
            whole.shipped += part.shipped;
            whole.verdict += part.verdict;
            whole.ledger = whole.ledger.zip(part.ledger).map(|(one, other)| one.with(other));
            whole.census = whole.census.zip(part.census).map(|(mut sum, more)| {
                sum += more;
                sum
            });
            whole.found_when_due += part.found_when_due;
            whole.lookups += part.lookups;
            whole.searches += part.searches;
            whole.exports += part.exports;
            part.periods.into_iter().for_each(|(second, period)| *whole.periods.entry(second).or_default() += period);
            (whole.usage, whole.maps) = (whole.usage.or(part.usage), whole.maps.or(part.maps));
            whole.overviews.extend(part.overviews);
            whole.incidents = whole.incidents.or(part.incidents);
            (whole.rogue, whole.judged_in_s) = (whole.rogue.or(part.rogue), whole.judged_in_s.max(part.judged_in_s));
            whole.troubles.extend(part.troubles);
        }
        let (hosts, fleet_hosts) = (whole.fed.hosts, whole.fleet_hosts);
        anyhow::ensure!(hosts == fleet_hosts, "the parts have {hosts} hosts, and their fleet {fleet_hosts}");
        whole.troubles.sort();
        whole.troubles.dedup();
        Ok(whole)
    }

    /// Else it is one part's, and the sums over all traces cannot be judged yet.
    pub(crate) fn is_whole_fleet(&self) -> bool {
        self.fed.hosts == self.fleet_hosts
    }

    /// Why the cluster fails, or the figures are void. Cost is reported, not judged.
    pub fn failures(&self) -> Vec<String> {
        let mut failures = self.troubles.clone();
        failures.extend(self.verdict.score.faults.iter().map(|(fault, count)| format!("{fault} ({count} times)")));
        failures.extend(self.broken_rules());
        failures.extend(self.missed_floors());
        if self.is_whole_fleet() {
            let (Outcome { shipped, agents_died, .. }, census) = (self, self.census.as_ref());
            failures.extend(census.into_iter().flat_map(|it| it.failures(shipped, self.fed.spans, *agents_died)));
            failures.extend(
                self.maps.iter().flat_map(|it| it.failures(shipped, census, &self.verdict.edges, *agents_died)),
            );
            failures.extend(self.overviews.iter().flat_map(|it| it.failures(shipped, &self.harmed)));
            failures.extend(self.incidents.iter().flat_map(|it| it.failures(shipped, &self.harmed)));
        }
        failures
    }

    fn broken_rules(&self) -> impl Iterator<Item = String> {
        let (Verdict { score, timeliness, marks, copies, .. }, found) = (&self.verdict, self.found_when_due);
        let (owed, all, report) = (timeliness.in_time.owed, timeliness.in_time.all, score.report());
        let delays = [self.lookups.latency, self.searches.latency, self.exports];
        let is_calibrated = |error: Option<f64>, share: &str, most: f64| {
            report.share(share).of < JUDGED_MIN * copies || error.is_none_or(|points| points <= most)
        };
        let are_few = |met: u64, calls: f64, requests: u64| {
            met < LATE_CALLS_MIN || calls <= LATE_CALLS_SHARE_MAX * requests as f64
        };
        let rules = [
            (self.ledger.as_ref().is_some_and(LedgerCheck::is_exact), "the ledger differs from what the agents saw"),
            (self.rogue.is_none_or(|fate| fate.is_counted()), "the rogue host's spans are not all counted"),
            (self.fed.kept_up(), "the generator did not keep up"),
            (all.of > 0 && score.spans > 0, "no request was checked"),
            (2 * owed.of >= all.of, "most requests were left out, as their records were late or lost"),
            (owed.of == 0 || owed.percent() >= IN_TIME_PERCENT_MIN, "under 99% of requests were in time"),
            (
                are_few(marks.late_calls_met, marks.late_calls, marks.complete.of),
                "complete traces lack calls that came late",
            ),
            (
                are_few(found.late_calls, found.late_calls as f64, found.requests),
                "searches met calls that came late by themselves",
            ),
            (found.complete.hits == found.complete.of, "a search lacked a complete trace after its deadline"),
            (self.lookups.wrong + self.searches.wrong == 0, "a query got a wrong answer"),
            (self.lookups.unanswered + self.searches.unanswered == 0, "a query got no answer"),
            (delays.iter().all(|it| it.max_ms <= ANSWER_MS_MAX), "a query stalled for over 2 s"),
            (
                delays.iter().all(|it| it.p50_ms <= MEDIAN_ANSWER_MS_MAX),
                "most queries of a kind stalled for over 0.5 s",
            ),
            (
                is_calibrated(report.calibration_error_percent, "inferred links", LINK_CALIBRATION_POINTS_MAX),
                "links' confidence is over 5 points off",
            ),
            (
                is_calibrated(report.trace_calibration_error_percent, "exact traces", TRACE_CALIBRATION_POINTS_MAX),
                "traces' confidence is over 10 points off",
            ),
        ];
        rules.into_iter().filter(|(holds, _)| !holds).map(|(_, why)| why.to_owned())
    }

    /// Of all failed requests, how many can be blamed rightly by searches, and by the overview.
    pub(crate) fn rightly_blamed(&self) -> [Share; 2] {
        let culprits = &self.shipped.culprits;
        let by_searches = self.census.as_ref().map(|census| overlap(&census.blamed, culprits));
        let by_overview = Some(self.overviews.iter().map(|it| it.rightly_blamed(culprits, &self.harmed)).sum());
        [by_searches, by_overview].map(|share| share.filter(|_| self.is_whole_fleet()).unwrap_or_default())
    }

    fn missed_floors(&self) -> Vec<String> {
        let Verdict { score, timeliness, marks, watched_score, watched_marks, copies, .. } = &self.verdict;
        let [by_searches, by_overview] = self.rightly_blamed();
        // They are few, so two standard deviations are allowed for.
        let deviation = (LOSSES_SHARE_MIN * (1.0 - LOSSES_SHARE_MIN) / marks.losses_shown.of as f64).sqrt();
        let losses_min = 100.0 * (LOSSES_SHARE_MIN - 2.0 * deviation);
        let few = RARE_JUDGED_MIN * copies;
        let mut failures = missed(&[
            ("failures that searches list can have begun there", &[by_searches], few, CULPRITS_PERCENT_MIN),
            ("failures in the overview can have begun there", &[by_overview], few, CULPRITS_PERCENT_MIN),
            ("requests in unannounced windows were complete", &[marks.complete], JUDGED_MIN, IN_TIME_PERCENT_MIN),
            ("complete traces reached the reader within 10 s", &[timeliness.delivered], 1, DELIVERED_PERCENT_MIN),
            ("requests that lost records were marked", &[marks.losses_shown], RARE_JUDGED_MIN, losses_min.floor()),
        ]);
        let unannounced = self.wrong_answers(score, marks, 0.0);
        let margins = [watched_marks.calls, watched_marks.busy_calls].map(|calls| calls.margin_points());
        let slack = margins.into_iter().fold(0.0, f64::max).min(WATCHED_POINTS_MAX).ceil();
        let watched = self.wrong_answers(watched_score, watched_marks, slack);
        let only_watched = watched.into_iter().filter(|_| unannounced.is_empty());
        failures.extend(only_watched.map(|failure| failure + " in watched windows"));
        failures.extend(unannounced);
        failures
    }

    /// Of one sample, whose shares of right links may be `slack` points lower.
    fn wrong_answers(&self, score: &Tally, marks: &Marks, slack: f64) -> Vec<String> {
        let share = |name: &str| score.shares.get(name).copied().unwrap_or_default();
        let links = [share("inferred links"), marks.calls.share];
        let busy = [share("inferred links: busy"), marks.busy_calls.share];
        let (promised, unpromised) = (SURE_PERCENT - slack, LINKS_PERCENT_MIN - slack);
        // The promise is for busy instances. In a run with none, all instances stand in for them.
        let links_min = if busy[0].of < JUDGED_MIN { promised } else { unpromised };
        let [by_window, by_service, failures] = [&score.sure_links, &score.sure_links_by_service, &score.sure_failures]
            .map(|shares| Vec::from_iter(shares.values().copied()));
        // Copies of a request fare alike, so together they say no more than one.
        let (few, many) = (RARE_JUDGED_MIN * self.verdict.copies, JUDGED_MIN * self.verdict.copies);
        missed(&[
            ("inferred links were right", &links, JUDGED_MIN, links_min),
            ("links on busy instances were right", &busy, JUDGED_MIN, promised),
            ("links were right where 500 requests were open", &[share("inferred links: 500 at once")], many, promised),
            ("busy links in the incident were right", &[share("inferred links: busy, incident")], many, unpromised),
            ("joined links were right", &[share("joined links")], JUDGED_MIN, JOINS_PERCENT_MIN),
            ("first failures' services were right", &[share("first failure: service")], few, CULPRITS_PERCENT_MIN),
            ("first failures' calls were right", &[share("first failure: call")], few, unpromised),
            ("links rated sure were right", &[by_window.iter().copied().sum()], JUDGED_MIN, SURE_PERCENT),
            ("sure links were right in one service", &by_service, many, SURE_IN_A_SERVICE_PERCENT_MIN),
            ("sure links were right in one instance's 5 s", &by_window, 2 * JUDGED_MIN, SURE_IN_A_SPELL_PERCENT_MIN),
            ("traces rated sure were exact", &[score.sure_traces()], many, SURE_PERCENT),
            ("first failures rated sure were right", &[failures.iter().copied().sum()], few, SURE_PERCENT),
            ("sure first failures were right in one service", &failures, few, SURE_IN_A_SERVICE_PERCENT_MIN),
        ])
    }
}

/// What it is of, its shares, the fewest cases that a share is judged with, and the least percentage.
type Floor<'a> = (&'a str, &'a [Share], u64, f64);

fn missed(floors: &[Floor]) -> Vec<String> {
    let is_missed = |&&(_, shares, judged_min, least): &&Floor| {
        shares.iter().any(|share| share.of >= judged_min && share.percent() < least)
    };
    floors.iter().filter(is_missed).map(|(what, .., least)| format!("under {least}% of {what}")).collect()
}
