//! Look-ups and searches at fixed rates, whatever their answers take. Each answer is checked and timed.
//!
//! A search's hits are checked by looking some of them up, and those traces' spans against the truth. What it left out
//! is checked against the samples, and by asking it again after the run.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, SliceRandom};
use rayon::prelude::*;
use reqpath_api::{Length, Moment};
use reqpath_records::{MILLISECOND_NS, Name, SpanId};
use reqpath_score::Share;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::hit::Hit;
use crate::meters::{Delays, Quantiles};
use crate::nodes::{Nodes, SEARCH_HITS_MAX};
use crate::question::{Question, overdue_until_ns};
use crate::sample::{CLOCK_MARGIN_NS, Sample};
use crate::seen::{Asking, Claim, Outline, Seen, claims};
use crate::{TrueClock, rogue};

/// Beyond this many unanswered queries of one kind, a new one is not sent.
const UNANSWERED_MAX: usize = 500;
const KNOWN_TRACES_MAX: usize = 200_000;
const KNOWN_PER_ANSWER: usize = 5;
const CLAIMS_MAX: usize = 2_000_000;
const PAGE_HITS: usize = 100;
/// Searches go on this long after the load, so that its last traces are asked for when they are due.
const LAST_DEADLINE: Duration = Duration::from_secs(11);
/// These are for after the run.
const LAST_LOOKUPS: usize = 300;
const LISTED_LOOKUPS_MAX: usize = 4000;
const ASKED_AGAIN_MAX: usize = 1000;
const QUERIES_AT_ONCE: usize = 16;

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

/// What searches had of the traces that were due when they were first asked.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, derive_more::AddAssign)]
pub struct WhenDue {
    pub complete: Share,
    /// In searches with no condition: the requests, and the calls that came later as traces of their own.
    pub requests: u64,
    pub late_calls: u64,
}

/// A trace that the cluster has given.
#[derive(Clone)]
pub enum Known {
    Sampled(Outline),
    Found(Hit, Question),
}

impl Known {
    fn hit(&self) -> &Hit {
        match self {
            Known::Sampled(Outline { hit, .. }) | Known::Found(hit, _) => hit,
        }
    }

    fn agrees_with(&self, now: &Outline) -> bool {
        match self {
            Known::Sampled(before) => now == before,
            Known::Found(hit, question) => now.hit == *hit && question.is_met_by(now),
        }
    }
}

/// In cluster time.
#[derive(Clone)]
struct Searched {
    question: Question,
    asked_ns: i64,
    /// It owed every trace that began from then on.
    owed_from_ns: i64,
    /// In order.
    roots: Vec<SpanId>,
}

impl Searched {
    /// A complete trace says that it was final by its deadline.
    fn owed(&self, hit: &Hit) -> bool {
        hit.complete && self.was_due(hit)
    }

    fn was_due(&self, hit: &Hit) -> bool {
        let end_ns = hit.duration_ns.map(|duration_ns| duration_ns.saturating_add(hit.start_ns() + MILLISECOND_NS));
        end_ns.is_some_and(|end_ns| end_ns < overdue_until_ns(self.asked_ns))
    }

    fn had(&self, hit: &Hit) -> bool {
        self.roots.binary_search(&hit.root()).is_ok()
    }
}

pub struct Queries {
    nodes: Nodes,
    operations: Vec<(Name, Name)>,
    /// How far back searches and look-ups reach.
    window: Length,
    clock: TrueClock,
    during_ns: Range<i64>,
    /// Cluster time minus true time.
    cluster_offset_ns: i64,
    /// Look-ups draw from all of them, so most are of old, uncached traces.
    known: Mutex<Vec<Known>>,
    searched: Mutex<Vec<Searched>>,
    /// The spans of the hits that were looked up.
    pub claims: Mutex<Vec<Claim>>,
    pub lookups: Arc<QueryMeter>,
    pub searches: Arc<QueryMeter>,
    /// How long each page of the watched sample took.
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
        cluster_offset_ns: i64,
    ) -> Arc<Self> {
        let (known, searched, claims, lookups, searches, exports) = Default::default();
        Arc::new(Queries {
            nodes,
            operations,
            window,
            clock,
            during_ns,
            cluster_offset_ns,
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
            at_rate(searches_per_s, until + LAST_DEADLINE, &self.searches, || Some(
                self.clone().search(Question::draw(&self.operations, self.now_ns()))
            )),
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
        let (mut known, oldest_ns) = (self.known.lock(), self.now_ns() - self.window.0);
        while !known.is_empty() {
            let place = rand::random_range(..known.len());
            if known[place].hit().start_ns() >= oldest_ns {
                return Some(known[place].clone());
            }
            known.swap_remove(place);
        }
        None
    }

    /// In cluster time.
    fn now_ns(&self) -> i64 {
        self.clock.now_ns() + self.cluster_offset_ns
    }

    async fn look_up(self: Arc<Self>, known: Known) -> Result<(), Failure> {
        let hit = known.hit();
        let Some(trace) = self.nodes.trace(hit.id).await? else { return self.explain_absence(hit) };
        if !known.agrees_with(&Outline::of(&trace)) {
            return Err(Failure::Wrong(format!(
                "trace {} is not as it was given, or does not meet its search",
                hit.id
            )));
        }
        // Older traces may be those of an earlier run.
        let is_of_this_run = hit.start_ns() >= self.during_ns.start + self.cluster_offset_ns && !rogue::owns(hit);
        if matches!(known, Known::Found(..)) && is_of_this_run && self.claims.lock().len() < CLAIMS_MAX {
            self.claims.lock().extend(claims(&trace));
        }
        Ok(())
    }

    /// What the cluster says of its retention is no excuse, or it could excuse every silence.
    fn explain_absence(&self, hit: &Hit) -> Result<(), Failure> {
        if hit.start_ns() >= self.kept_from_ns() {
            return Err(Failure::Wrong(format!("trace {} is gone, though it is inside the search window", hit.id)));
        }
        self.lookups.tally.lock().expired += 1;
        Ok(())
    }

    fn kept_from_ns(&self) -> i64 {
        self.now_ns() - self.window.0 + CLOCK_MARGIN_NS
    }

    async fn search(self: Arc<Self>, question: Question) -> Result<(), Failure> {
        let asked_ns = self.now_ns();
        if question.until_ns.is_some_and(|until_ns| until_ns <= self.kept_from_ns()) {
            return Ok(());
        }
        let hits = self.nodes.search(&question.selection(Moment::Ago(self.window), PAGE_HITS)).await?.traces;
        let mut roots = Vec::from_iter(hits.iter().map(Hit::root));
        roots.sort_unstable();
        let is_in_order = hits.is_sorted_by(|newer, older| newer.start_ms >= older.start_ms);
        if !(hits.iter().all(|hit| question.allows(hit)) && is_in_order && roots.is_sorted_by(|one, next| one < next)) {
            return Err(Failure::Wrong(format!("hits repeat, are out of order, or do not meet {question:?}")));
        }
        let oldest = hits.get(PAGE_HITS - 1);
        let owed_from_ns = oldest.map_or(self.kept_from_ns(), |it| it.start_ns().saturating_add(MILLISECOND_NS));
        self.searched.lock().push(Searched { question, asked_ns, owed_from_ns, roots });
        self.learn(&hits, |&hit| Known::Found(hit, question));
        Ok(())
    }

    /// Looks up some traces that were given during the run, and those that were `listed` after it.
    pub async fn look_up_at_last(self: &Arc<Self>, listed: &[Hit]) {
        let listed = listed.choose_multiple(&mut rand::rng(), LISTED_LOOKUPS_MAX);
        let mut chosen = Vec::from_iter(listed.map(|&hit| Known::Found(hit, Question::default())));
        chosen.extend((0..LAST_LOOKUPS).filter_map(|_| self.draw_known()));
        let look_up = async |known| self.clone().look_up(known).await.unwrap_or_else(|why| self.lookups.fail(why));
        stream::iter(chosen).for_each_concurrent(QUERIES_AT_ONCE, look_up).await;
    }

    pub async fn ask_again(self: Arc<Self>) -> WhenDue {
        let mut searches = self.searched.lock().clone();
        searches.shuffle(&mut rand::rng());
        let narrowed = searches.into_iter().filter_map(|searched| {
            let (question, due_until_ns) = (searched.question, overdue_until_ns(searched.asked_ns));
            let since_ns = searched.owed_from_ns.max(self.kept_from_ns());
            let until_ns = question.until_ns.unwrap_or(due_until_ns);
            let mut selection = question.selection(Moment::UnixNs(since_ns), SEARCH_HITS_MAX);
            selection.until = Some(Moment::UnixNs(until_ns));
            (since_ns < until_ns).then_some((searched, selection))
        });
        let ask = |(searched, selection): (Searched, _)| {
            let queries = self.clone();
            async move {
                let found = queries.nodes.search(&selection).await.map_err(|why| queries.searches.fail(why.into()));
                let hits = found.iter().flat_map(|found| &found.traces);
                let due = hits.filter(|hit| searched.was_due(hit) && !rogue::owns(hit));
                let (calls, requests): (Vec<&Hit>, Vec<&Hit>) =
                    due.clone().filter(|_| searched.question.is_about_all()).partition(|hit| hit.entry.outgoing);
                WhenDue {
                    complete: due.filter(|hit| hit.complete).map(|hit| searched.had(hit)).collect(),
                    requests: requests.len() as u64,
                    late_calls: calls.into_iter().filter(|hit| !searched.had(hit)).count() as u64,
                }
            }
        };
        let mut sum = WhenDue::default();
        let asked = Vec::from_iter(narrowed.take(ASKED_AGAIN_MAX).map(ask));
        stream::iter(asked)
            .buffer_unordered(QUERIES_AT_ONCE)
            .collect::<Vec<_>>()
            .await
            .into_iter()
            .for_each(|more| sum += more);
        sum
    }

    /// Fails each search that left out a trace which a reader had been given before, or which was due.
    pub fn check_omissions(&self, sample: &Sample) {
        let mut by_start: Vec<&Seen> = sample.seen().collect();
        by_start.sort_unstable_by_key(|seen| seen.outline.hit.start_ms);
        let place = |time_ns: i64| by_start.partition_point(|seen| seen.outline.hit.start_ns() < time_ns);
        self.searched.lock().par_iter().for_each(|searched @ Searched { question, asked_ns, owed_from_ns, .. }| {
            let was_owed = |Seen { times, outline, .. }: &Seen| match times.asking {
                Asking::AfterTheRun => searched.owed(&outline.hit),
                _ => times.answered_ns + self.cluster_offset_ns < *asked_ns,
            };
            let covered = by_start.get(place(*owed_from_ns)..place(question.until_ns.unwrap_or(*asked_ns)));
            let mut owed = covered.into_iter().flatten().filter(|it| question.is_met_by(&it.outline) && was_owed(it));
            if let Some(Seen { outline, .. }) = owed.find(|it| !searched.had(&it.outline.hit)) {
                self.searches.fail(Failure::Wrong(format!("trace {} was left out of {question:?}", outline.hit.id)));
            }
        });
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
