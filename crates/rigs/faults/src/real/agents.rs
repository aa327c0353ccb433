//! A shipper for each host of a mesh, fed in real time.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use reqpath_agent::{Shipper, ShipperConfig, Transport, Urls};
use reqpath_platform::{Disk, LocalDisk};
use reqpath_records::Name;
use reqpath_sim::{Handover, Host, Mesh};
use tokio::sync::RwLock;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::History;

const STEP: Duration = Duration::from_millis(10);
/// A mesh that is behind catches up in steps no longer than this.
const STEP_NS_MAX: i64 = 100_000_000;

#[derive(Clone, Default)]
pub struct Spools {
    /// Holds a folder for each host. Without it, spools are in memory.
    pub dir: Option<PathBuf>,
    /// If not an agent's default.
    pub bytes_max: Option<u64>,
}

pub struct Agents {
    history: History,
    urls: Urls,
    transport: Arc<dyn Transport>,
    spool_bytes_max: Option<u64>,
    hosts: BTreeMap<Name, Agent>,
}

struct Agent {
    host: Host,
    disk: Option<Arc<dyn Disk>>,
    /// `None` while it is down.
    shipper: RwLock<Option<Shipper>>,
}

impl Agents {
    pub(super) async fn start(
        history: &History,
        mesh: &Mesh,
        urls: &Urls,
        transport: impl Transport,
        spools: &Spools,
    ) -> Result<Self> {
        let mut hosts = BTreeMap::new();
        for host in mesh.hosts() {
            let disk = spools.dir.as_ref().map(|dir| LocalDisk::open(dir.join(host.name.as_str()))).transpose()?;
            let disk = disk.map(|disk| Arc::new(disk) as Arc<dyn Disk>);
            hosts.insert(host.name, Agent { host, disk, shipper: RwLock::default() });
        }
        let (urls, transport, spool_bytes_max) = (urls.clone(), history.witness(transport), spools.bytes_max);
        let agents = Agents { history: history.clone(), urls, transport, spool_bytes_max, hosts };
        agents.restart().await?;
        for (host, addresses) in mesh.addresses() {
            if let Some(shipper) = &*agents.hosts[&host].shipper.read().await {
                shipper.greet(addresses).await;
            }
        }
        Ok(agents)
    }

    /// Stops every other agent at once, with whatever it was sending. Those hosts capture nothing until a restart.
    pub async fn crash_half(&self) {
        for agent in self.hosts.values().step_by(2) {
            agent.shipper.write().await.take();
        }
    }

    /// Starts each agent that is down.
    pub async fn restart(&self) -> Result<()> {
        for Agent { host, disk, shipper } in self.hosts.values() {
            let mut shipper = shipper.write().await;
            if shipper.is_none() {
                let (history, host_clock) = (self.history.clone(), host.clock);
                let usual = ShipperConfig::new(host.name, self.urls.clone());
                let config = ShipperConfig {
                    clock: Arc::new(move || host_clock.at(history.now_ns())),
                    disk: disk.clone(),
                    spool_bytes_max: self.spool_bytes_max.unwrap_or(usual.spool_bytes_max),
                    ..usual
                };
                *shipper = Some(Shipper::start(config, self.transport.clone()).await?);
            }
        }
        Ok(())
    }

    /// Runs the mesh to its end whatever the cluster does, and returns the most that it ever fell behind.
    pub(super) async fn feed(&self, mut mesh: Mesh) -> Duration {
        let (mut reached_ns, mut behind_ns_max) = (mesh.start_ns(), 0);
        while !mesh.is_finished() {
            let behind_ns = self.history.now_ns() - reached_ns;
            if behind_ns < STEP.as_nanos() as i64 {
                sleep(STEP).await;
                continue;
            }
            behind_ns_max = behind_ns_max.max(behind_ns);
            reached_ns += behind_ns.min(STEP_NS_MAX);
            let mut step = block_in_place(|| mesh.advance(reached_ns));
            self.history.learn(&mut step, &mesh);
            for handover in step.handovers {
                self.hand_over(handover).await;
            }
        }
        Duration::from_nanos(behind_ns_max as u64)
    }

    async fn hand_over(&self, Handover { batch, missed, .. }: Handover) {
        if let Some(shipper) = &*self.hosts[&batch.host].shipper.read().await {
            self.history.captured(batch.host, batch.spans.len() as u64 + missed);
            shipper.count_dropped("capture_overflow", missed);
            shipper.ship(batch).await;
        }
    }

    /// Waits, without limit, until the cluster has all that the agents hold.
    pub(super) async fn finish(&self) {
        let finish = async |agent: &Agent| match &*agent.shipper.read().await {
            Some(shipper) if !agent.host.dies => drop(shipper.finish().await),
            _ => {}
        };
        join_all(self.hosts.values().map(finish)).await;
    }
}
