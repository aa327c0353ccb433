//! One run: ship a mesh's spans, read from every node meanwhile, audit them afterwards, and judge.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use reqpath_agent::Urls;
use reqpath_api::Client;
use reqpath_load::TrueClock;
use reqpath_records::status::NodeState;
use reqpath_sim::{Mesh, Options, Workload};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::agents::{Agents, Spools};
use super::timeline::Timeline;
use super::{Connection, eventually};
use crate::judge::BUSY_LINKS_MIN;
use crate::{History, Kept, Promise, Verdict, audit, judge, watch};

pub struct Witness {
    pub urls: Urls,
    pub connection: Connection,
    pub workload: Workload,
    pub options: Options,
    pub spools: Spools,
    /// How long the cluster is given to start, to take what is left after the load, and to answer its audit.
    pub patience: Duration,
}

pub struct Testimony {
    pub verdict: Verdict,
    pub audited: Vec<String>,
    timeline: Timeline,
    mesh_behind: Duration,
    /// From the end of the load and of the faults until the last audit.
    settled_in: Duration,
}

impl Witness {
    /// Runs `meanwhile` from the start of the load, and audits once both are over. The cluster must be new.
    pub async fn run(self, meanwhile: impl AsyncFnOnce(&Agents) -> Result<()>) -> Result<Testimony> {
        let status = eventually(self.patience, async || Ok(self.client().status().await?)).await?;
        ensure!(status.ledger.captured == 0, "the cluster has had other traffic, so its ledger cannot be checked");
        let clock = TrueClock::start();
        let start_ns = clock.agree_start(None)?;
        let mesh = Mesh::new(&self.workload, &Options { start_ns, ..self.options.clone() })?;
        let history = History::new(Arc::new(move || clock.now_ns()), &mesh);
        let agents = Arc::new(Agents::start(&history, &mesh, &self.urls, self.connection.clone(), &self.spools).await?);

        let (mut readers, mut load) = (JoinSet::new(), JoinSet::new());
        for (seed, url) in (self.options.seed..).zip(self.urls.as_slice()) {
            let (history, node) = (history.clone(), self.connection.reader(url));
            readers.spawn(async move { watch(&history, &node, seed).await });
        }
        let fed = agents.clone();
        load.spawn(async move { fed.feed(mesh).await });
        sleep(clock.until(start_ns)).await;
        meanwhile(&agents).await?;
        let mesh_behind = load.join_all().await[0];

        let ended = Instant::now();
        timeout(self.patience, agents.finish()).await.context("the cluster did not take all that the agents held")?;
        let audited = self.audit_living_nodes(&history).await?;
        let settled_in = ended.elapsed();
        readers.shutdown().await;
        let timeline = Timeline::of(&history.record(), start_ns);
        Ok(Testimony { verdict: judge(&history, Kept::FOR_THE_WHOLE_RUN), audited, timeline, mesh_behind, settled_in })
    }

    fn client(&self) -> Client {
        Client::new(self.connection.http(), self.urls.clone())
    }

    /// Of the given nodes, those that the cluster does not call down, or have left it.
    async fn audit_living_nodes(&self, history: &History) -> Result<Vec<String>> {
        let status = eventually(self.patience, async || Ok(self.client().status().await?)).await?;
        let living = status.nodes.iter().filter(|node| node.state != NodeState::Down).map(|node| &node.url);
        let urls: Vec<String> = living.filter(|url| self.urls.as_slice().contains(url)).cloned().collect();
        let audit = async |url: &String| {
            let node = self.connection.reader(url);
            let audited = eventually(self.patience, async || audit(history, &node, self.options.seed).await).await;
            audited.with_context(|| format!("cannot audit {url}"))
        };
        try_join_all(urls.iter().map(audit)).await?;
        Ok(urls)
    }
}

impl fmt::Display for Testimony {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Testimony { verdict, audited, timeline, mesh_behind, settled_in } = self;
        writeln!(f, "{timeline}the load was at most {mesh_behind:.2?} behind its time")?;
        writeln!(f, "audited within {settled_in:.1?} of the end: {}", audited.join(" "))?;
        let has_busy_links = verdict.accuracy.share("inferred links: busy").of >= BUSY_LINKS_MIN;
        for promise in [Promise::Durable, Promise::Counted, Promise::Tree, Promise::Final, Promise::Accurate] {
            let outcome = if verdict.breaches.0.keys().any(|(broken, _)| *broken == promise) {
                "BROKEN"
            } else if promise == Promise::Accurate && !has_busy_links {
                "not tried: no instance had 500 requests at once"
            } else {
                "kept"
            };
            writeln!(f, "promise {} ({promise:?}): {outcome}", promise as u8)?;
        }
        write!(f, "{verdict}")
    }
}
