//! Look-ups and searches at fixed rates, whatever their answers take. Each answer is checked and timed.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use reqpath_api::v1::{Selection, TraceSummary};
use reqpath_api::{Client, ClientError, Length, Moment};
use reqpath_records::status::StorageStatus;
use reqpath_records::{MILLISECOND_NS, Name};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::TrueClock;
use crate::meters::{Delays, Quantiles};

/// Beyond this many unanswered queries of one kind, a new one is not sent.
const UNANSWERED_MAX: usize = 500;
const KNOWN_TRACES_MAX: usize = 200_000;

#[derive(Default)]
pub struct QueryMeter {
    pub delays: Delays,
    unanswered: AtomicU64,
    wrong: AtomicU64,
    expired: AtomicU64,
    first_failure: Mutex<Option<String>>,
}

#[derive(Clone, Debug, Serialize)]
pub struct QueryTally {
    pub latency: Quantiles,
    /// Refused, timed out, or said to be partial.
    pub unanswered: u64,
    pub wrong: u64,
    /// Rightly not found, since retention had removed the trace after a search gave it.
    pub expired: u64,
    pub first_failure: Option<String>,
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

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        Failure::Unanswered(error.to_string())
    }
}

impl QueryMeter {
    fn fail(&self, failure: Failure) {
        let (count, why) = match failure {
            Failure::Unanswered(why) => (&self.unanswered, why),
            Failure::Wrong(why) => (&self.wrong, why),
        };
        count.fetch_add(1, Relaxed);
        self.first_failure.lock().get_or_insert(why);
    }

    pub fn tally(&self) -> QueryTally {
        let first_failure = self.first_failure.lock().clone();
        let [unanswered, wrong, expired] =
            [&self.unanswered, &self.wrong, &self.expired].map(|count| count.load(Relaxed));
        QueryTally { latency: self.delays.total(), unanswered, wrong, expired, first_failure }
    }
}

pub struct Queries {
    /// One that prefers each node.
    clients: Vec<Client>,
    operations: Vec<(Name, Name)>,
    /// How far back searches and look-ups reach.
    window: Length,
    clock: TrueClock,
    /// Traces that searches found. Look-ups draw from all of them, so most are of old, uncached traces.
    known: Mutex<Vec<TraceSummary>>,
    /// As of the last look-up that had to ask.
    storage: Mutex<StorageStatus>,
    pub lookups: Arc<QueryMeter>,
    pub searches: Arc<QueryMeter>,
}

impl Queries {
    pub fn new(clients: Vec<Client>, operations: Vec<(Name, Name)>, window: Length, clock: TrueClock) -> Arc<Self> {
        let (known, storage, lookups, searches) = Default::default();
        Arc::new(Queries { clients, operations, window, clock, known, storage, lookups, searches })
    }

    /// Asks between two true times, and returns once the last queries are answered.
    pub async fn run(self: &Arc<Self>, [lookups_per_s, searches_per_s]: [f64; 2], during_ns: Range<i64>) {
        sleep(self.clock.until(during_ns.start)).await;
        let until = Instant::now() + self.clock.until(during_ns.end);
        tokio::join!(
            at_rate(lookups_per_s, until, &self.lookups, || Some(self.clone().look_up(self.draw_known()?))),
            at_rate(searches_per_s, until, &self.searches, || Some(self.clone().search(self.draw_search()))),
        );
    }

    fn client(&self) -> &Client {
        self.clients.choose(&mut rand::rng()).expect("there is a node")
    }

    fn draw_known(&self) -> Option<TraceSummary> {
        let (mut known, oldest_ms) = (self.known.lock(), (self.clock.now_ns() - self.window.0) / MILLISECOND_NS);
        while !known.is_empty() {
            let place = rand::random_range(..known.len());
            if known[place].start_ms >= oldest_ms {
                return Some(known[place].clone());
            }
            known.swap_remove(place);
        }
        None
    }

    /// Common and rare conditions alike: a rare one cannot stop at the newest traces.
    fn draw_search(&self) -> Selection {
        let mut rng = rand::rng();
        let operation = self.operations.choose(&mut rng);
        let (service, method) = operation.map(|(service, method)| (service.to_string(), method.to_string())).unzip();
        let min_duration = Some(Length(rng.random_range(500..5000) * MILLISECOND_NS));
        let any = Selection { since: Some(Moment::Ago(self.window)), ..Selection::default() };
        match rng.random_range(0..6) {
            0 => Selection { service, ..any },
            1 => Selection { service, method, ..any },
            2 => Selection { failed: Some(true), ..any },
            3 => Selection { service, failed: Some(true), ..any },
            4 => Selection { min_duration, ..any },
            _ => Selection { service, min_duration, ..any },
        }
    }

    async fn look_up(self: Arc<Self>, found: TraceSummary) -> Result<(), Failure> {
        let Some(trace) = self.client().trace(found.id).await? else { return self.explain_absence(&found).await };
        if (trace.id, trace.spans.len(), trace.is_complete()) != (found.id, found.spans as usize, found.complete) {
            return Err(Failure::Wrong(format!("trace {} is not as a search gave it", found.id)));
        }
        Ok(())
    }

    /// An absence is right only if the cluster says that retention has reached such traces of that time.
    async fn explain_absence(&self, found: &TraceSummary) -> Result<(), Failure> {
        let is_expired = |storage: &StorageStatus| {
            let kept_since_ns =
                if found.first_failure.is_some() { storage.failed_kept_since_ns } else { storage.all_kept_since_ns };
            Some(found.id.assembled_ns()) < kept_since_ns
        };
        if !is_expired(&self.storage.lock()) {
            let storage = self.client().status().await?.storage;
            if !is_expired(&storage) {
                return Err(Failure::Wrong(format!("trace {} is gone, though retention has not reached it", found.id)));
            }
            *self.storage.lock() = storage;
        }
        self.lookups.expired.fetch_add(1, Relaxed);
        Ok(())
    }

    async fn search(self: Arc<Self>, asked: Selection) -> Result<(), Failure> {
        let found = self.client().search(&asked).await?;
        // Late agents and lag make an answer partial too, but those are reported elsewhere.
        if let Some(cause) = found.coverage.partial_because.iter().find(|cause| cause.contains("out of reach")) {
            return Err(Failure::Unanswered(format!("partial: {cause}")));
        }
        for trace in &found.traces {
            let is_long = asked.min_duration.is_none_or(|least| trace.duration_ns >= Some(least.0));
            let has_failed = asked.failed.is_none_or(|failed| failed == trace.first_failure.is_some());
            if !(is_long && has_failed) {
                return Err(Failure::Wrong(format!("a search found trace {}, which does not meet it", trace.id)));
            }
        }
        let mut known = self.known.lock();
        for trace in found.traces.choose_multiple(&mut rand::rng(), 10) {
            if known.len() >= KNOWN_TRACES_MAX {
                known.swap_remove(rand::random_range(..KNOWN_TRACES_MAX));
            }
            known.push(trace.clone());
        }
        Ok(())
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
