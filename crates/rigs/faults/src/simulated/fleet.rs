//! One shipper for each host of the mesh, with its spool on a simulated disk.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use reqpath_agent::{Boot, Shipper, ShipperConfig, Transport, Urls};
use reqpath_platform::simulation::{DiskImage, Host, World};
use reqpath_records::{Batch, Name};
use reqpath_sim::{Handover, Mesh};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::sleep;

use super::door::Wire;
use super::name_clash::NameClash;
use super::{Cluster, SECOND, Scenario, Uplink};
use crate::History;

const FEED_STEP: Duration = Duration::from_millis(50);

/// The agent's host loses power, and is back after a while.
#[derive(Default)]
pub struct Mishap {
    pub down_for: Duration,
    /// What its disk then holds, if not what it held.
    pub disk: Option<DiskImage>,
    /// It then knows nothing of the spans that had begun.
    pub forgets_open_spans: bool,
    /// Its uptime runs on, as if only the agent had stopped.
    pub keeps_uptime: bool,
    /// Its clock is then set by this much.
    pub clock_step_ns: i64,
}

pub struct Fleet {
    history: History,
    /// Emptied when the mesh ends.
    batches: Mutex<BTreeMap<Name, UnboundedSender<Handover>>>,
    pub agents: Vec<(Arc<Host>, UnboundedSender<Mishap>)>,
    pub uplink: Uplink,
    pub(super) name_clash: NameClash,
    /// No agent stops meanwhile, though the mesh has ended.
    pub(super) is_needed: AtomicBool,
}

struct Agent {
    host: reqpath_sim::Host,
    machine: Arc<Host>,
    world: World,
    history: History,
    transport: Arc<dyn Transport>,
    urls: Urls,
    spool_bytes_max: u64,
    /// Captured, and not yet in the spool.
    in_hand: Cell<u64>,
    /// As of its latest batch.
    addresses: RefCell<Vec<IpAddr>>,
    /// On the mesh's clock for its host. It has no span that began before this.
    sees_from_ns: Cell<i64>,
    /// How far its clock is ahead of that one.
    set_by_ns: Cell<i64>,
}

impl Fleet {
    /// The agents work while the returned future runs.
    pub(super) fn new(
        cluster: &Arc<Cluster>,
        history: &History,
        mesh: &Mesh,
        scenario: &Scenario,
    ) -> (Self, impl Future + use<>) {
        let uplink = Uplink::new(Wire(cluster.clone()));
        let (batches, agents, is_needed) = Default::default();
        let name_clash = NameClash::choose(mesh, scenario);
        let mut fleet = Fleet { history: history.clone(), batches, agents, uplink, name_clash, is_needed };
        let (mut running, mut addresses) = (Vec::new(), mesh.addresses());
        for host in mesh.hosts() {
            let name = fleet.name_clash.name(host.name);
            if name != host.name {
                history.note_clashing_agent(host.name, name);
            }
            let agent = Agent {
                host: reqpath_sim::Host { name, ..host },
                machine: cluster.world.host(host.name.as_str()),
                world: cluster.world.clone(),
                history: history.clone(),
                transport: history.witness(fleet.uplink.of_machine(host.name)),
                urls: cluster.urls(),
                spool_bytes_max: scenario.spool_bytes_max,
                in_hand: Cell::new(0),
                addresses: addresses.remove(&host.name).unwrap_or_default().into(),
                sees_from_ns: i64::MIN.into(),
                set_by_ns: 0.into(),
            };
            let ((batches, to_ship), (mishaps, to_suffer)) = (unbounded_channel(), unbounded_channel());
            fleet.batches.get_mut().insert(host.name, batches);
            fleet.agents.push((agent.machine.clone(), mishaps));
            running.push(agent.run(to_ship, to_suffer));
        }
        (fleet, join_all(running))
    }

    /// Open-loop: nothing that happens to the cluster slows the mesh.
    pub(super) async fn feed(&self, mut mesh: Mesh) {
        while !mesh.is_finished() {
            sleep(FEED_STEP).await;
            let mut step = mesh.advance(self.history.now_ns());
            self.name_clash.rename_truth(&mut step.truth);
            self.history.learn(&mut step, &mesh);
            let batches = self.batches.lock();
            for mut handover in step.handovers {
                let agent = &batches[&handover.batch.host];
                self.name_clash.rename_batch(&mut handover.batch);
                agent.send(handover).expect("agents outlast the mesh");
            }
        }
        while self.is_needed.load(Relaxed) {
            sleep(FEED_STEP).await;
        }
        self.batches.lock().clear();
    }

    pub fn check_finished(&self) -> Result<()> {
        let shipping = self.agents.iter().filter(|(_, mishaps)| !mishaps.is_closed());
        let names = Vec::from_iter(shipping.map(|(machine, _)| &machine.address));
        ensure!(names.is_empty(), "{} agents still ship, such as {}", names.len(), names[0]);
        Ok(())
    }
}

impl Agent {
    async fn run(self, mut batches: UnboundedReceiver<Handover>, mut mishaps: UnboundedReceiver<Mishap>) {
        let (mut missed_batches, mut boot) = (false, Boot { id: 0, ..Boot::unique() });
        loop {
            let mishap = tokio::select! {
                biased;
                Some(mishap) = mishaps.recv() => mishap,
                () = self.ship_all(&mut batches, boot.clone(), missed_batches) => return,
            };
            self.machine.lose_power();
            self.history.excuse(self.host.name, self.in_hand.take());
            if let Some(image) = mishap.disk {
                self.machine.disk.restore(image);
                self.history.excuse_spool(self.host.name);
            }
            let down_ns = self.history.now_ns() - self.host.late_ns;
            sleep(mishap.down_for).await;
            self.history.note_down(self.host.name, down_ns);
            while batches.try_recv().is_ok() {}
            missed_batches = true;
            boot = if mishap.keeps_uptime { boot } else { Boot { id: boot.id + 1, ..Boot::unique() } };
            self.set_by_ns.update(|by_ns| by_ns + mishap.clock_step_ns);
            if mishap.forgets_open_spans {
                self.sees_from_ns.set(self.host.clock.at(self.world.now_ns() - self.host.late_ns));
            }
        }
    }

    /// Makes the mesh's batch what this run of the agent would have cut.
    fn see(&self, batch: &mut Batch) {
        let by_ns = self.set_by_ns.get();
        let from_ns = self.sees_from_ns.get();
        for spans in [&mut batch.spans, &mut batch.open] {
            spans.retain(|span| span.start_ns >= from_ns);
        }
        batch.coverage.iter_mut().for_each(|coverage| coverage.from_ns = coverage.from_ns.max(from_ns));
        batch.shift(by_ns);
        if by_ns != 0 {
            self.history.note_set_clock(batch, by_ns);
        }
    }

    async fn ship_all(&self, batches: &mut UnboundedReceiver<Handover>, boot: Boot, mut missed_batches: bool) {
        let (host, world, set_by_ns) = (self.host, self.world.clone(), self.set_by_ns.get());
        let config = ShipperConfig {
            host: host.name,
            urls: self.urls.clone(),
            clock: Arc::new(move || host.clock.at(world.now_ns()) + set_by_ns),
            boot,
            disk: Some(self.machine.disk.clone()),
            tally: None,
            spool_bytes_max: self.spool_bytes_max,
            seed: self.world.streams.named(format!("shipper {}", self.machine.address)).random(),
        };
        let shipper = Shipper::start(config, self.transport.clone()).await.expect("the spool opens");
        let addresses = self.addresses.borrow().clone();
        shipper.greet(addresses).await;
        while let Some(Handover { mut batch, missed, .. }) = batches.recv().await {
            self.see(&mut batch);
            self.addresses.borrow_mut().clone_from(&batch.addresses);
            self.in_hand.set(batch.spans.len() as u64 + missed);
            self.history.captured(host.name, self.in_hand.get());
            self.history.note_cut(&batch, missed);
            shipper.count_dropped("capture_overflow", missed);
            batch.lossy |= std::mem::take(&mut missed_batches);
            shipper.ship(batch).await;
            self.in_hand.set(0);
        }
        if host.dies {
            // It says no farewell, but what it had spooled may still be on its way.
            while shipper.status().spool_bytes > 0 {
                sleep(SECOND).await;
            }
        } else {
            shipper.finish().await;
        }
    }
}
