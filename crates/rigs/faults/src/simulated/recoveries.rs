//! An operator's recovery at its worst: amid a backlog that is being overtaken, or for longer than any of the cluster's timers.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use reqpath_blobs::BlobId;
use reqpath_node::backup::{Request, Snapshot};
use reqpath_platform::simulation::DiskImage;
use reqpath_platform::tagged;
use tokio::time::{Instant, sleep};

use super::{Rig, SECOND, SETTLE_LIMIT, eventually};

const MEASURING_TIME: Duration = Duration::from_secs(3);
/// A lost checkpoint is given up after ten minutes.
const RESTORE_TIME: Duration = Duration::from_secs(11 * 60);

impl Rig {
    pub(super) async fn write_off_amid_a_backlog(&self, away: Duration) -> Result<()> {
        self.overtake_after(away).await?;
        self.write_off_and_resend(SECOND).await
    }

    /// The copy of an agent's disk is from before its backlog was overtaken, or from just after.
    pub(super) async fn revert_amid_a_backlog(&self, agent: usize, away: Duration) -> Result<()> {
        let copy = async {
            sleep(self.world.rng.duration(away / 2..=away + 3 * MEASURING_TIME)).await;
            self.fleet.agents[agent].0.disk.image()
        };
        let (overtaken, copy) = futures::join!(self.overtake_after(away), copy);
        sleep(self.world.rng.duration(Duration::ZERO..=4 * SECOND)).await;
        self.crash_agent(agent, SECOND, Some(copy)).await;
        overtaken
    }

    /// Cuts the fleet off, and returns soon after its present has begun to go ahead on narrow links.
    async fn overtake_after(&self, away: Duration) -> Result<()> {
        let links = || self.fleet.agents.iter().map(|(host, _)| &host.capacity);
        let before = Vec::from_iter(links().map(|link| link.usage().sent));
        sleep(MEASURING_TIME).await;
        for (link, before) in links().zip(before) {
            link.limit_bandwidth(Some(6.0 * (link.usage().sent - before) as f64 / MEASURING_TIME.as_secs_f64()));
        }
        self.fleet.uplink.set_cut(true);
        sleep(away).await;
        self.fleet.uplink.set_cut(false);
        let has_overtaken = async || self.fleet.uplink.has_carried_a_present().then_some(()).context("none has");
        eventually("an agent to overtake its backlog", SETTLE_LIMIT, has_overtaken).await?;
        sleep(self.world.rng.duration(Duration::ZERO..=3 * SECOND)).await;
        Ok(())
    }

    /// What `cluster backup` and `cluster restore` do, with an agent's restart between them.
    pub(super) async fn restore_slowly(&self, agent: usize, pause: Duration) -> Result<()> {
        self.fleet.is_needed.store(true, Relaxed);
        let whole_until_ns = self.history.now_ns();
        let begin = || Request::BeginBackup { lease: self.world.streams.named("backup leases").random() };
        let snapshot: Snapshot = tagged::decode(&self.transfer(begin).await?)?;
        let (state, mut blobs) = (snapshot.restored()?, Vec::new());
        for (id, _) in state.blobs.lost(BlobId::default()) {
            blobs.push((id, tagged::decode::<Bytes>(&self.transfer(|| Request::ReadBlob(id)).await?)?));
        }
        self.crash_agent(agent, SECOND, None).await;
        sleep(pause).await;

        let servers = self.cluster.in_service();
        let stamps = BTreeMap::from_iter(self.history.traces().iter().map(|trace| (trace.id, trace.sealed_ns)));
        servers.iter().for_each(|server| server.lose_power());
        sleep(SECOND).await;
        self.history.forget_hosts_after(whole_until_ns, &state.hosts.iter().map(|(name, _)| name).collect());
        self.go_on_after_loss(whole_until_ns, None);
        for server in &servers {
            server.host.disk.restore(DiskImage::default());
            server.release();
        }
        self.transfer(|| Request::BeginRestore(snapshot.clone())).await?;
        // These commands stand for the blobs of a large backup, each of which moves the catalog's time.
        let began = Instant::now();
        while began.elapsed() < RESTORE_TIME {
            self.transfer(|| Request::EndLease(0)).await?;
            sleep(SECOND / 4).await;
        }
        for (id, data) in blobs {
            self.transfer(|| Request::RestoreBlob(id, data.clone())).await?;
        }
        self.transfer(|| Request::FinishRestore { accepts_loss: false }).await?;
        sleep(20 * SECOND).await;
        self.fleet.is_needed.store(false, Relaxed);
        for trace in self.history.traces() {
            ensure!(stamps.get(&trace.id).is_none_or(|&it| it == trace.sealed_ns), "{} has another stamp", trace.id);
        }
        Ok(())
    }

    async fn transfer(&self, request: impl Fn() -> Request) -> Result<Vec<u8>> {
        let attempt = async || {
            let (server, request) = (self.cluster.any(), request());
            let transfers = server.running.lock().transfers.clone().context("the node is down")?;
            server.serve(async move { transfers.answer(request).await }).await?.map_err(|(_, cause)| anyhow!(cause))
        };
        eventually("a transfer", SETTLE_LIMIT, attempt).await
    }
}
