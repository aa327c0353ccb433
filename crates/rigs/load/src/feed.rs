//! Runs a mesh in real time into a cluster. It is open-loop: a slow cluster fills the spools and never slows the mesh.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::bail;
use futures::future::{join_all, try_join_all};
use reqpath_agent::{HttpTransport, Shipper, ShipperConfig, Urls};
use reqpath_records::{Name, SECOND_NS, StreamReport};
use reqpath_sim::{Host, Mesh, Options, Workload};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::TrueClock;
use crate::meters::{FeedMeters, MeteredTransport, Quantiles};
use crate::rogue::{self, Batches, Rogue};
use crate::shipped::Shipped;

const STEP: Duration = Duration::from_millis(10);
/// A generator that is behind catches up in steps no longer than this, which bounds its memory.
const STEP_NS_MAX: i64 = 100_000_000;
/// A generator whose batches are later than this at p99 has distorted the run.
const KEPT_UP_MS: f64 = 250.0;
/// The feed gives up on a cluster that has acknowledged nothing for this long, once the mesh has ended.
const PATIENCE: Duration = Duration::from_secs(60);
const FIRST_ANSWER_WITHIN_NS: i64 = 10 * SECOND_NS;
const MISSED: &str = "capture_overflow";

type Shippers = FxHashMap<Name, (Host, Shipper)>;

pub struct Feed {
    shippers: Arc<Shippers>,
    pub(crate) meters: Arc<FeedMeters>,
    pub(crate) clock: TrueClock,
}

/// What the mesh gave the shippers, counted before either they or the cluster had it.
#[derive(Default)]
pub(crate) struct Handed {
    turned_away: u64,
    pub by_host: FxHashMap<Name, HostCounts>,
    pub shipped: Shipped,
}

#[derive(Default)]
pub(crate) struct HostCounts {
    pub spans: u64,
    pub missed: u64,
}

/// What a feed came to.
#[derive(Clone, Debug, Serialize, Deserialize, derive_more::AddAssign)]
pub struct Fed {
    pub hosts: usize,
    pub spans: u64,
    pub acknowledged: u64,
    /// Lost by the simulated agents, as the workload says.
    pub missed: u64,
    /// Lost because a spool was full.
    pub dropped: u64,
    pub turned_away: u64,
    pub generator_delay: Quantiles,
    pub acknowledgement_delay: Quantiles,
}

impl Feed {
    /// Begins at `start_ns` if the parts of a fleet agreed on a time, and else at once.
    pub async fn whole_run(
        workload: &Workload,
        options: Options,
        start_ns: Option<i64>,
        urls: &Urls,
        http: reqwest::Client,
    ) -> anyhow::Result<Fed> {
        let clock = TrueClock::start();
        let mesh = Mesh::new(workload, &Options { start_ns: clock.agree_start(start_ns)?, ..options })?;
        let feed = Feed::connect(&mesh, urls, http, clock).await?;
        let (_, handed) = tokio::try_join!(feed.meet_cluster(mesh.start_ns()), feed.generate(mesh))?;
        tokio::select! {
            () = feed.finish() => Ok(feed.fed(&handed)),
            () = feed.until_stalled() => bail!("{} spans were not acknowledged: {}", feed.waiting_spans(), feed.trouble()),
        }
    }

    pub(crate) async fn connect(
        mesh: &Mesh,
        urls: &Urls,
        http: reqwest::Client,
        clock: TrueClock,
    ) -> anyhow::Result<Self> {
        // Each host may have a connection to each node, and the usual limit is 1,024.
        rlimit::increase_nofile_limit(u64::MAX)?;
        let meters = Arc::new(FeedMeters::default());
        let transport = Arc::new(MeteredTransport { inner: HttpTransport(http), meters: meters.clone(), clock });
        let (mut shippers, mut addresses) = (Shippers::default(), mesh.addresses());
        for host in mesh.hosts() {
            let clock = Arc::new(move || host.clock.at(clock.now_ns()));
            let config = ShipperConfig { clock, ..ShipperConfig::new(host.name, urls.clone()) };
            let shipper = Shipper::start(config, transport.clone()).await?;
            shipper.greet(addresses.remove(&host.name).unwrap_or_default()).await;
            shippers.insert(host.name, (host, shipper));
        }
        Ok(Feed { shippers: Arc::new(shippers), meters, clock })
    }

    /// Returns just before the start, or at the first answer after it, with cluster time minus true time.
    pub(crate) async fn meet_cluster(&self, start_ns: i64) -> anyhow::Result<i64> {
        sleep(self.clock.until(start_ns - STEP_NS_MAX)).await;
        loop {
            match self.cluster_offset_ns() {
                Some(offset_ns) => return Ok(offset_ns),
                // Addresses that have never answered are more likely mistyped than recovering.
                None if self.clock.now_ns() > start_ns + FIRST_ANSWER_WITHIN_NS => {
                    bail!("no node takes shipments: {}", self.trouble())
                }
                None => sleep(STEP).await,
            }
        }
    }

    fn cluster_offset_ns(&self) -> Option<i64> {
        let measured = self.meters.cluster_offset.lock().map(|(_, offset_ns)| offset_ns);
        measured.or(self.shippers.is_empty().then_some(0))
    }

    /// Returns when the mesh has ended. Dropping it stops the mesh.
    pub(crate) async fn generate(&self, mesh: Mesh) -> anyhow::Result<Handed> {
        let cells = mesh.with_truth_of_failures().split().into_iter().map(|cell| self.spawn(cell));
        let mut all = Handed::default();
        for handed in try_join_all(cells.collect::<std::io::Result<Vec<_>>>()?).await? {
            all.turned_away += handed.turned_away;
            all.by_host.extend(handed.by_host);
            all.shipped += handed.shipped;
        }
        Ok(all)
    }

    /// Returns its shipper once it has every batch between two true times. No meter counts it.
    pub(crate) async fn go_rogue(
        &self,
        rogue: Rogue,
        times_ns: Range<i64>,
        urls: &Urls,
        http: reqwest::Client,
    ) -> anyhow::Result<Shipper> {
        let (clock, runtime) = (self.clock, Handle::current());
        let config = ShipperConfig::new(Name::new(rogue::SERVICE), urls.clone());
        let config = ShipperConfig { clock: Arc::new(move || clock.now_ns()), ..config };
        let shipper = Shipper::start(config, Arc::new(HttpTransport(http))).await?;
        sleep(clock.until(times_ns.start)).await;
        shipper.greet(Batches::addresses()).await;
        let shipping = tokio::task::spawn_blocking(move || {
            for batch in Batches::new(rogue, times_ns) {
                std::thread::sleep(clock.until(batch.watermark_ns));
                runtime.block_on(shipper.ship(batch));
            }
            shipper
        });
        Ok(shipping.await?)
    }

    /// Returns when the cluster has acknowledged everything.
    pub(crate) async fn finish(&self) {
        let finishing = self.shippers.values().filter(|(host, _)| !host.dies).map(|(_, shipper)| shipper.finish());
        futures::future::join(join_all(finishing), self.until_spools_are_empty()).await;
    }

    pub(crate) fn fed(&self, handed: &Handed) -> Fed {
        let missed = self.sum(|report| report.dropped.get(&Name::new(MISSED)).copied().unwrap_or(0));
        Fed {
            hosts: self.shippers.len(),
            spans: self.meters.spans.load(Relaxed),
            acknowledged: self.sum(|report| report.acknowledged),
            missed,
            dropped: self.sum(|report| report.dropped.values().sum()) - missed,
            turned_away: handed.turned_away,
            generator_delay: self.meters.generator.total(),
            acknowledgement_delay: self.meters.acknowledgement.total(),
        }
    }

    /// A thread for each cell simulates and encodes, which leaves the async threads free to send and to keep time.
    fn spawn(&self, mut cell: Mesh) -> std::io::Result<oneshot::Receiver<Handed>> {
        let (shippers, meters, clock) = (self.shippers.clone(), self.meters.clone(), self.clock);
        let (runtime, (done, handed)) = (Handle::current(), oneshot::channel());
        std::thread::Builder::new().name("cell".into()).spawn(move || {
            let (mut reached_ns, mut by_host) = (cell.start_ns(), FxHashMap::<Name, HostCounts>::default());
            let (mut shipped, users) = (Shipped::default(), cell.users());
            while !cell.is_finished() && !done.is_closed() {
                std::thread::sleep(clock.until(reached_ns + STEP.as_nanos() as i64).min(STEP));
                reached_ns = clock.now_ns().min(reached_ns + STEP_NS_MAX);
                let step = cell.advance(reached_ns);
                step.truth.iter().for_each(|trace| shipped.add_failure(trace));
                for handover in step.handovers {
                    let (host, shipper) = &shippers[&handover.batch.host];
                    let (counts, spans) =
                        (by_host.entry(handover.batch.host).or_default(), handover.batch.spans.len() as u64);
                    (counts.spans, counts.missed) = (counts.spans + spans, counts.missed + handover.missed);
                    shipped.add(&handover.batch.spans, host.clock.at(reached_ns) - reached_ns, &users);
                    meters.spans.fetch_add(spans, Relaxed);
                    shipper.count_dropped(MISSED, handover.missed);
                    runtime.block_on(shipper.ship(handover.batch));
                    meters.generator.add(clock.now_ns() - handover.at_ns);
                }
            }
            // Nobody listens if the feed was dropped.
            let _ = done.send(Handed { turned_away: cell.turned_away(), by_host, shipped });
        })?;
        Ok(handed)
    }

    fn sum(&self, count: impl Fn(&StreamReport) -> u64) -> u64 {
        self.shippers.values().map(|(_, shipper)| count(&shipper.status().report)).sum()
    }

    /// In the spools.
    pub(crate) fn waiting_spans(&self) -> u64 {
        self.sum(|report| report.in_flight)
    }

    async fn until_spools_are_empty(&self) {
        while self.waiting_spans() > 0 {
            sleep(10 * STEP).await;
        }
    }

    async fn until_stalled(&self) {
        let (mut waiting, mut moved) = (self.waiting_spans(), Instant::now());
        while moved.elapsed() < PATIENCE {
            sleep(Duration::from_secs(1)).await;
            if std::mem::replace(&mut waiting, self.waiting_spans()) != waiting {
                moved = Instant::now();
            }
        }
    }

    fn trouble(&self) -> String {
        let error = self.shippers.values().find_map(|(_, shipper)| shipper.status().error);
        error.unwrap_or_else(|| "the cluster keeps pushing back".into())
    }
}

impl Fed {
    pub fn kept_up(&self) -> bool {
        self.generator_delay.p99_ms <= KEPT_UP_MS && self.turned_away == 0
    }
}

impl fmt::Display for Fed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Fed { hosts, spans, acknowledged, missed, dropped, turned_away, .. } = self;
        write!(f, "shipped:       {spans} spans from {hosts} hosts: {acknowledged} acknowledged, ")?;
        writeln!(f, "{dropped} dropped by full spools; {missed} more missed as the workload says")?;
        writeln!(f, "acknowledged:  {}", self.acknowledgement_delay)?;
        let verdict = if self.kept_up() { "kept up" } else { "DID NOT KEEP UP" };
        write!(f, "generator:     {verdict}; its batches were late by {}", self.generator_delay)?;
        if *turned_away > 0 { write!(f, "; {turned_away} arrivals turned away") } else { Ok(()) }
    }
}
