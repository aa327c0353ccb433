//! The leader's task: asks for the verdict on the present again and again, and records incidents in the catalog.

mod follow;
mod look;
mod search;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use reqpath_api::reading::{Asker, Sources, overview_of};
use reqpath_api::v1::{Overview, OverviewQuery};
use reqpath_api::{Health, Problem};
use reqpath_catalog::{Alerting, AlertingCommand, Catalog, Command, Incident, Watched};
use reqpath_platform::tagged;
use reqpath_records::MILLISECOND_NS;
use reqpath_store::Traces;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::arrears::Arrears;
use crate::judge::{self, REACHES_MS, Suspicion};
use crate::recovery_check::RecoveryCheck;

const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(6);
const REST_FACTOR: u32 = 10;
/// One look in this many is a long one too.
const LONG_LOOKS_APART: u64 = 5;
/// A new leader takes over the suspicions too, if the last one looked this recently.
const HANDED_OVER_WITHIN_MS: i64 = 15_000;
/// A round that fails or takes longer is logged, at most this often.
const SLOW_ROUND: Duration = Duration::from_secs(10);
const WARNINGS_APART: Duration = Duration::from_secs(60);

/// Finds incidents and follows them. A test can drive it without a catalog.
pub struct Watch {
    sources: Arc<Sources>,
    round: u64,
    /// `None` before its first round.
    arrears: Option<Arrears>,
    findings: Findings,
}

/// What looks have found that is in no incident. The catalog keeps it for the next leader.
#[derive(Serialize, Deserialize)]
struct Findings {
    looked_ms: i64,
    /// The incidents that went on then.
    ongoing: Vec<i64>,
    suspicions: [Suspicion; 2],
    /// By their incidents' ids.
    recovery_checks: BTreeMap<i64, RecoveryCheck>,
    /// The services, and whether they fail, that have been found to be part of the incidents that go on.
    company: BTreeSet<(String, bool)>,
    /// The closed incidents whose harm has since begun anew or got worse, by their ids.
    relapsed: BTreeSet<i64>,
}

/// What a look builds on.
pub struct Past {
    /// Oldest first.
    incidents: Vec<Incident>,
    restored_ms: i64,
    watched: Option<Watched>,
}

impl Past {
    pub fn of(Alerting { incidents, restored_ms, watched, .. }: &Alerting) -> Self {
        Past { incidents: incidents.iter().cloned().collect(), restored_ms: *restored_ms, watched: watched.clone() }
    }

    fn ongoing(&self) -> impl Iterator<Item = &Incident> + Clone {
        self.incidents.iter().filter(|it| it.end.is_none())
    }
}

pub(super) async fn keep_watching(sources: Arc<Sources>, catalog: Catalog) -> Infallible {
    let (mut watch, mut warned_at) = (Watch::of(sources), None::<Instant>);
    // What the last leader recorded may not have been applied here yet.
    while catalog.barrier().await.is_err() {
        sleep(PAUSE_MIN).await;
    }
    loop {
        let began = Instant::now();
        let found = watch.look_around(catalog.read(|state| Past::of(&state.alerting))).await;
        let looked_for = began.elapsed();
        let round = async {
            // It goes first, since a next leader finds a lost command again, but not what led to one.
            let watched = watch.progress().filter(|_| catalog.has_sixth_level()).map(AlertingCommand::Watched);
            for command in watched.into_iter().chain(found.iter().flatten().cloned()) {
                catalog.propose(Command::Alerting(at_level(command, &catalog))).await.map_err(Problem::unavailable)?;
            }
            found.map(drop)
        };
        let trouble = match round.await {
            Err(problem) => Some(problem.error),
            Ok(()) => (looked_for > SLOW_ROUND).then(|| format!("a round of looks took {} s", looked_for.as_secs())),
        };
        if let Some(trouble) = trouble.filter(|_| warned_at.is_none_or(|it| it.elapsed() > WARNINGS_APART)) {
            tracing::warn!("the watch for incidents is falling behind: {trouble}");
            warned_at = Some(Instant::now());
        }
        sleep((REST_FACTOR * looked_for).clamp(PAUSE_MIN, PAUSE_MAX)).await;
    }
}

/// Without what nodes of the cluster's level would pass over.
fn at_level(mut command: AlertingCommand, catalog: &Catalog) -> AlertingCommand {
    match &mut command {
        // A leader of an earlier release would go on without the labels, and so page a second time.
        AlertingCommand::Declare { incident, .. } => drop(incident.routing.take_if(|_| !catalog.has_fifth_level())),
        AlertingCommand::Revise { is_news, .. } => *is_news &= catalog.has_sixth_level(),
        _ => {}
    }
    command
}

impl Findings {
    fn new() -> Self {
        let (looked_ms, ongoing, recovery_checks, company, relapsed) = Default::default();
        Findings { looked_ms, ongoing, suspicions: REACHES_MS.map(Suspicion::new), recovery_checks, company, relapsed }
    }

    fn inherited(watched: &Watched, now_ms: i64) -> Option<Self> {
        let mut findings: Findings = tagged::decode(&watched.findings).ok()?;
        if now_ms - findings.looked_ms > HANDED_OVER_WITHIN_MS {
            findings.suspicions = REACHES_MS.map(Suspicion::new);
        }
        Some(findings)
    }

    fn begin_round(&mut self, past: &Past, now_ms: i64) {
        let ongoing = Vec::from_iter(past.ongoing().map(|it| it.id));
        self.recovery_checks.retain(|id, _| ongoing.contains(id));
        for &id in &ongoing {
            self.recovery_checks.entry(id).or_insert_with(|| RecoveryCheck::new(now_ms, now_ms));
        }
        if ongoing != self.ongoing {
            self.company.clear();
        }
        // Those of a brief outage of several services must outlast the first one's declaration.
        if !self.ongoing.iter().all(|id| ongoing.contains(id)) {
            self.suspicions = REACHES_MS.map(Suspicion::new);
        }
        (self.looked_ms, self.ongoing) = (now_ms, ongoing);
    }
}

impl Watch {
    pub fn new(traces: Arc<dyn Traces>, health: Arc<dyn Health>) -> Self {
        Watch::of(Arc::new(Sources::new(traces, Some(health))))
    }

    fn of(sources: Arc<Sources>) -> Self {
        Watch { sources, round: 0, arrears: None, findings: Findings::new() }
    }

    /// What a reader is told.
    pub async fn overview(&self, query: OverviewQuery) -> Result<Overview, Problem> {
        Ok(overview_of(&self.sources, query, Asker::Reader).await?.overview)
    }

    /// What the next leader needs.
    pub fn progress(&self) -> Option<Watched> {
        let until_ms = self.arrears.as_ref()?.judged_until_ms();
        Some(Watched { until_ms, findings: tagged::encode_compressed(&self.findings).into() })
    }

    /// Gives what is to be recorded. It is meant to be asked every few seconds.
    pub async fn look_around(&mut self, past: Past) -> Result<Vec<AlertingCommand>, Problem> {
        let (stored, status_snapshot) = (self.sources.stored().await?, self.sources.status_snapshot().await?);
        let now_ms = status_snapshot.now_ns / MILLISECOND_NS;
        let mut arrears = self.arrears.take().unwrap_or_else(|| {
            let watched = past.watched.as_ref();
            self.findings = watched.and_then(|it| Findings::inherited(it, now_ms)).unwrap_or_else(Findings::new);
            Arrears::since(watched.map_or(judge::since_ms(now_ms - REACHES_MS[0]), |it| it.until_ms))
        });
        if let Some(heard) = status_snapshot.heard() {
            arrears.note(heard, now_ms, stored.map_or(now_ms, |it| it.since_ms).max(past.restored_ms));
        }
        self.findings.begin_round(&past, now_ms);
        let with_long_look = self.round.is_multiple_of(LONG_LOOKS_APART);
        self.round += 1;
        let mut found = Vec::new();
        if stored.is_some() {
            for incident in past.ongoing() {
                found.push(self.follow(incident, &past, now_ms, arrears.stride_ms()).await);
            }
            found.push(self.search(&past, &mut arrears, now_ms, with_long_look).await);
        }
        self.arrears = Some(arrears);
        // One look that fails holds up no other's finding.
        let commands = Vec::from_iter(found.iter_mut().flatten().filter_map(Option::take));
        found.into_iter().find_map(Result::err).filter(|_| commands.is_empty()).map_or(Ok(commands), Err)
    }
}
