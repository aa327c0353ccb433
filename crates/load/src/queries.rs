//! Look-ups and searches at fixed rates, whatever their answers take. Each answer is checked and timed.
//!
//! A search's hits are checked by looking some of them up, and those traces' spans against the truth. What it left out
//! is checked against the sample, and against true requests drawn from the whole run.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use reqpath_api::v1::Selection;
use reqpath_api::{Length, Moment};
use reqpath_records::{FINAL_WITHIN_NS, MILLISECOND_NS, Name, SECOND_NS, SpanId, Trace, TraceId};
use reqpath_score::Share;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::TrueClock;
use crate::meters::{Delays, Quantiles};
use crate::nodes::{Hit, Nodes, root_of};
use crate::sample::Sample;
use crate::seen::{Claim, Outline, Seen, claims};
use crate::timeliness::Request;
use crate::unseen::SHIFT_NS_MAX;

/// Beyond this many unanswered queries of one kind, a new one is not sent.
const UNANSWERED_MAX: usize = 500;
const KNOWN_TRACES_MAX: usize = 200_000;
const KNOWN_PER_ANSWER: usize = 5;
const CLAIMS_MAX: usize = 2_000_000;
const PAGE_HITS: usize = 100;
/// More than the cluster's clock and the benchmark's differ.
const CLOCK_MARGIN_NS: i64 = SECOND_NS;

#[derive(Default)]
pub struct QueryMeter {
    pub delays: Delays,
    tally: Mutex<QueryTally>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QueryTally {
    pub latency: Quantiles,
    /// Refused, timed out, or said to be partial.
    pub unanswered: u64,
    pub wrong: u64,
    /// Not found, and older than the search window by the time of the answer.
    pub expired: u64,
    pub first_failure: Option<String>,
}

impl std::ops::AddAssign for QueryTally {
    fn add_assign(&mut self, other: Self) {
        self.latency += other.latency;
        self.unanswered += other.unanswered;
        self.wrong += other.wrong;
        self.expired += other.expired;
        self.first_failure = self.first_failure.take().or(other.first_failure);
    }
}

impl fmt::Display for QueryTally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}; {} unanswered, {} wrong", self.latency, self.unanswered, self.wrong)?;
        if self.expired > 0 {
            write!(f, ", {} of traces that had expired", self.expired)?;
        }
        self.first_failure.iter().try_for_each(|why| write!(f, " (first: {why})"))
    }
}

enum Failure {
    Unanswered(String),
    Wrong(String),
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Failure::Unanswered(format!("{error:#}"))
    }
}

impl QueryMeter {
    fn fail(&self, failure: Failure) {
        let tally = &mut *self.tally.lock();
        let (count, why) = match failure {
            Failure::Unanswered(why) => (&mut tally.unanswered, why),
            Failure::Wrong(why) => (&mut tally.wrong, why),
        };
        *count += 1;
        tally.first_failure.get_or_insert(why);
    }

    pub fn tally(&self) -> QueryTally {
        QueryTally { latency: self.delays.total(), ..self.tally.lock().clone() }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Question {
    service: Option<Name>,
    method: Option<Name>,
    failed: bool,
    duration_ns_min: Option<i64>,
}

impl Question {
    fn is_met_by(self, trace: &Outline) -> bool {
        let is = |wanted: Option<Name>, name| wanted.is_none_or(|wanted| wanted == name);
        trace.duration_ns >= self.duration_ns_min
            && (trace.failed || !self.failed)
            && trace.operations.iter().any(|&(service, method)| is(self.service, service) && is(self.method, method))
    }

    /// By its root alone, so however its calls were linked.
    fn is_surely_met_by(self, request: &Request) -> bool {
        let ((service, method), duration_ns) = (request.entry, request.end_ns - request.start_ns);
        self.service.is_none_or(|it| it == service)
            && self.method.is_none_or(|it| it == method)
            && (request.failed || !self.failed)
            && Some(duration_ns - request.slack_ns()) >= self.duration_ns_min
    }
}

/// A trace that the cluster has given.
#[derive(Clone)]
pub enum Known {
    Sampled(Outline),
    Found(Hit, Question),
}

impl Known {
    /// Its id and start, and whether it failed.
    fn key(&self) -> (TraceId, i64, bool) {
        match self {
            Known::Sampled(outline) => (outline.id, outline.start_ns, outline.failed),
            Known::Found(hit, _) => (hit.id, hit.start_ms.saturating_mul(MILLISECOND_NS), hit.first_failure.is_some()),
        }
    }

    fn agrees_with(&self, trace: &Trace) -> bool {
        let now = Outline::of(trace);
        match self {
            Known::Sampled(before) => now == *before,
            Known::Found(hit, question) => {
                let start_ns = now.start_ns - now.start_ns.rem_euclid(MILLISECOND_NS);
                (now.id, start_ns, now.failed) == self.key()
                    && (now.duration_ns, trace.spans.len()) == (hit.duration_ns, hit.spans)
                    && trace.is_complete() == hit.complete
                    && question.is_met_by(&now)
            }
        }
    }
}

struct Searched {
    question: Question,
    asked_ns: i64,
    /// It owed every trace that began from then on.
    owed_from_ns: i64,
    /// In order.
    roots: Vec<SpanId>,
}

pub struct Queries {
    nodes: Nodes,
    operations: Vec<(Name, Name)>,
    /// How far back searches and look-ups reach.
    window: Length,
    clock: TrueClock,
    during_ns: Range<i64>,
    /// Look-ups draw from all of them, so most are of old, uncached traces.
    known: Mutex<Vec<Known>>,
    searched: Mutex<Vec<Searched>>,
    /// The spans of the hits that were looked up.
    pub claims: Mutex<Vec<Claim>>,
    pub lookups: Arc<QueryMeter>,
    pub searches: Arc<QueryMeter>,
    /// How long the sample's reader took to catch up, each time.
    pub exports: Delays,
}

impl Queries {
    /// It will ask between two true times.
    pub fn new(
        nodes: Nodes,
        operations: Vec<(Name, Name)>,
        window: Length,
        clock: TrueClock,
        during_ns: Range<i64>,
    ) -> Arc<Self> {
        let (known, searched, claims, lookups, searches, exports) = Default::default();
        Arc::new(Queries {
            nodes,
            operations,
            window,
            clock,
            during_ns,
            known,
            searched,
            claims,
            lookups,
            searches,
            exports,
        })
    }

    /// Returns once the last queries are answered.
    pub async fn run(self: &Arc<Self>, [lookups_per_s, searches_per_s]: [f64; 2]) {
        sleep(self.clock.until(self.during_ns.start)).await;
        let until = Instant::now() + self.clock.until(self.during_ns.end);
        tokio::join!(
            at_rate(lookups_per_s, until, &self.lookups, || Some(self.clone().look_up(self.draw_known()?))),
            at_rate(searches_per_s, until, &self.searches, || Some(self.clone().search(self.draw_question()))),
        );
    }

    /// Keeps a few traces of one answer, to look them up later.
    pub fn learn<T>(&self, traces: &[T], describe: impl Fn(&T) -> Known) {
        let mut known = self.known.lock();
        for trace in traces.choose_multiple(&mut rand::rng(), KNOWN_PER_ANSWER) {
            if known.len() >= KNOWN_TRACES_MAX {
                known.swap_remove(rand::random_range(..KNOWN_TRACES_MAX));
            }
            known.push(describe(trace));
        }
    }

    fn draw_known(&self) -> Option<Known> {
        let (mut known, oldest_ns) = (self.known.lock(), self.clock.now_ns() - self.window.0);
        while !known.is_empty() {
            let place = rand::random_range(..known.len());
            if known[place].key().1 >= oldest_ns {
                return Some(known[place].clone());
            }
            known.swap_remove(place);
        }
        None
    }

    /// Common and rare conditions alike: a rare one cannot stop at the newest traces.
    fn draw_question(&self) -> Question {
        let (mut rng, any) = (rand::rng(), Question::default());
        let (service, method) = self.operations.choose(&mut rng).copied().unzip();
        let duration_ns_min = Some(rng.random_range(500..5000) * MILLISECOND_NS);
        match rng.random_range(0..6) {
            0 => Question { service, ..any },
            1 => Question { service, method, ..any },
            2 => Question { failed: true, ..any },
            3 => Question { service, failed: true, ..any },
            4 => Question { duration_ns_min, ..any },
            _ => Question { service, duration_ns_min, ..any },
        }
    }

    async fn look_up(self: Arc<Self>, known: Known) -> Result<(), Failure> {
        let (id, start_ns, _) = known.key();
        let Some(trace) = self.nodes.trace(id).await? else { return self.explain_absence(id, start_ns) };
        if !known.agrees_with(&trace) {
            return Err(Failure::Wrong(format!("trace {id} is not as it was given, or does not meet its search")));
        }
        // Older traces may be those of an earlier run.
        if matches!(known, Known::Found(..))
            && start_ns >= self.during_ns.start
            && self.claims.lock().len() < CLAIMS_MAX
        {
            self.claims.lock().extend(claims(&trace));
        }
        Ok(())
    }

    /// What the cluster says of its retention is no excuse, or it could excuse every silence.
    fn explain_absence(&self, id: TraceId, start_ns: i64) -> Result<(), Failure> {
        if start_ns >= self.clock.now_ns() - self.window.0 + CLOCK_MARGIN_NS {
            return Err(Failure::Wrong(format!("trace {id} is gone, though it is inside the search window")));
        }
        self.lookups.tally.lock().expired += 1;
        Ok(())
    }

    async fn search(self: Arc<Self>, question: Question) -> Result<(), Failure> {
        let [service, method] = [question.service, question.method].map(|name| name.map(|name| name.to_string()));
        let (failed, min_duration) = (question.failed.then_some(true), question.duration_ns_min.map(Length));
        let (since, limit, asked_ns) = (Some(Moment::Ago(self.window)), Some(PAGE_HITS), self.clock.now_ns());
        let selection = Selection { since, service, method, failed, min_duration, limit, ..Selection::default() };
        let found = self.nodes.search(&selection).await?;
        // Late agents and lag make an answer partial too, but those show in the share of requests that are in time.
        if let Some(cause) = found.coverage.partial_because.iter().find(|it| it.contains("traces are out of reach")) {
            return Err(Failure::Unanswered(format!("partial: {cause}")));
        }
        let mut roots: Vec<_> = found.traces.iter().map(|hit| root_of(hit.id)).collect();
        roots.sort_unstable();
        let fits = |hit: &Hit| {
            hit.duration_ns >= question.duration_ns_min && (hit.first_failure.is_some() || !question.failed)
        };
        let is_in_order = found.traces.is_sorted_by(|newer, older| newer.start_ms >= older.start_ms);
        if !(found.traces.iter().all(fits) && is_in_order && roots.is_sorted_by(|one, next| one < next)) {
            return Err(Failure::Wrong(format!("hits repeat, are out of order, or do not meet {question:?}")));
        }
        let owed_from_ns = match found.traces.get(PAGE_HITS - 1) {
            Some(oldest) => oldest.start_ms.saturating_add(1).saturating_mul(MILLISECOND_NS),
            None => self.clock.now_ns() - self.window.0 + CLOCK_MARGIN_NS,
        };
        self.searched.lock().push(Searched { question, asked_ns, owed_from_ns, roots });
        self.learn(&found.traces, |&hit| Known::Found(hit, question));
        Ok(())
    }

    /// Fails each search that left out a trace which a reader had been given before.
    pub fn check_omissions(&self, sample: &Sample) {
        let mut by_start: Vec<&Seen> = sample.seen().collect();
        by_start.sort_unstable_by_key(|seen| seen.outline.start_ns);
        self.searched.lock().par_iter().for_each(|Searched { question, asked_ns, owed_from_ns, roots }| {
            let owed = &by_start[by_start.partition_point(|seen| seen.outline.start_ns < *owed_from_ns)..];
            let owed = owed.iter().filter(|seen| seen.times.answered_ns < *asked_ns).map(|seen| &seen.outline);
            if let Some(left_out) =
                owed.filter(|it| question.is_met_by(it)).find(|it| roots.binary_search(&root_of(it.id)).is_err())
            {
                self.searches.fail(Failure::Wrong(format!("trace {} was left out of {question:?}", left_out.id)));
            }
        });
    }

    /// Of the requests that searches owed since their deadline had passed, those that all these searches had. No search
    /// names a time, so this also speaks for the traces that the cluster knows to be outside the sample.
    pub fn found_when_owed(&self, requests: &[Request], cluster_offset_ns: i64) -> Share {
        let searched = &*self.searched.lock();
        let was_found = |request: &Request| {
            let owing = searched.iter().filter(|it| {
                request.end_ns + FINAL_WITHIN_NS < it.asked_ns
                    && request.start_ns + cluster_offset_ns - SHIFT_NS_MAX >= it.owed_from_ns
                    && it.question.is_surely_met_by(request)
            });
            owing.map(|it| it.roots.binary_search(&request.root).is_ok()).reduce(|all, this| all && this)
        };
        requests.par_iter().filter(|it| it.is_owed()).filter_map(was_found).collect::<Vec<_>>().into_iter().collect()
    }
}

/// A query's time counts from when it was due, and a failed one's counts too.
async fn at_rate<Query>(per_s: f64, until: Instant, meter: &Arc<QueryMeter>, next: impl Fn() -> Option<Query>)
where
    Query: Future<Output = Result<(), Failure>> + Send + 'static,
{
    let (began, mut unanswered) = (Instant::now(), JoinSet::new());
    let count = ((until - began).as_secs_f64() * per_s) as u64;
    for due in (1..=count).map(|number| began + Duration::from_secs_f64(number as f64 / per_s)) {
        sleep_until(due).await;
        while unanswered.try_join_next().is_some() {}
        if unanswered.len() >= UNANSWERED_MAX {
            meter.fail(Failure::Unanswered(format!("{UNANSWERED_MAX} queries are waiting")));
        } else if let Some(query) = next() {
            let meter = meter.clone();
            unanswered.spawn(async move {
                query.await.unwrap_or_else(|error| meter.fail(error));
                meter.delays.add(due.elapsed().as_nanos() as i64);
            });
        }
    }
    unanswered.join_all().await;
}
