//! The machines that nodes run on, and the operator who looks after them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::FutureExt;
use parking_lot::Mutex;
use reqpath_agent::Urls;
use reqpath_alerting::oversee_on;
use reqpath_catalog::Catalog;
use reqpath_node::backup::Transfers;
use reqpath_node::operator::{Order, Outcome, obey};
use reqpath_node::{Config, Node};
use reqpath_platform::simulation::{Host, SimNetwork, World};
use reqpath_platform::{Memory, owned};
use reqpath_records::{Name, ServedByService};
use tokio::runtime::Handle;

use super::door::Door;
use super::hardware::{self, Dials};
use super::{Pager, SECOND, Scenario, eventually};

const ORDER_LIMIT: Duration = Duration::from_secs(300);

type NetworkFault = Box<dyn Fn(&SimNetwork) + Send>;

pub struct Cluster {
    pub(super) world: World,
    /// The founders, then the spares.
    pub servers: Vec<Server>,
    pub pager: Arc<Pager>,
    network_faults: Mutex<BTreeMap<u64, NetworkFault>>,
}

pub struct Server {
    pub host: Arc<Host>,
    pub(super) config: Config,
    pub(super) world: World,
    pub(super) dials: Arc<Mutex<Dials>>,
    pub(super) door: Mutex<Door>,
    pub(super) running: Arc<Mutex<Running>>,
    /// How many faults keep it from being started. A spare, or a node that has left, has one.
    held_down: Mutex<usize>,
    was_removed: AtomicBool,
    /// As its file has them now.
    founders: Mutex<Vec<String>>,
    /// Without one it does not oversee.
    pager: Option<Arc<Pager>>,
}

#[derive(Clone, Default)]
pub(super) struct Running {
    pub catalog: Option<Catalog>,
    pub transfers: Option<Arc<Transfers>>,
    pub node: Option<Arc<Node>>,
}

impl Cluster {
    pub(super) async fn found(world: World, scenario: &Scenario) -> Result<Arc<Self>> {
        let addresses: Vec<_> = (1..=scenario.nodes + scenario.spares()).map(|it| format!("node-{it}")).collect();
        let pager = Arc::new(Pager { world: world.clone(), messages: Mutex::default() });
        let holders = scenario.nodes - usize::from(scenario.has_witness);
        let is_witness = |place| (holders..scenario.nodes).contains(&place);
        let zone_at = |place| {
            let zones = scenario.zones.filter(|_| !is_witness(place))?;
            Some(Name::new(&format!("zone-{}", place * zones / holders % zones)))
        };
        let server = |(place, address): (usize, &String)| Server {
            host: world.host(address),
            config: Config {
                url: format!("http://{address}"),
                zone: zone_at(place),
                witness: is_witness(place),
                retention: Some(scenario.retention.clone()),
                ..Config::local("data".into(), 0, address.clone(), addresses[..scenario.nodes].to_vec())
            },
            world: world.clone(),
            dials: Arc::default(),
            door: Mutex::default(),
            running: Arc::default(),
            held_down: Mutex::new(1),
            was_removed: AtomicBool::new(false),
            founders: addresses[..scenario.nodes].to_vec().into(),
            pager: scenario.oversees.then(|| pager.clone()),
        };
        let servers: Vec<_> = addresses.iter().enumerate().map(server).collect();
        for server in &servers {
            server.host.capacity.limit_bandwidth(scenario.limits.bandwidth);
            server.host.capacity.limit_processor(scenario.limits.processor);
        }
        servers[..scenario.nodes].iter().for_each(Server::release);
        let first = servers[0].catalog().context("the node is down")?;
        servers[0].host.process().spawn(async move { first.found_when_possible(|| true).await }).await?;
        for server in &servers[..scenario.nodes] {
            server.wait_until_ready().await?;
        }
        Ok(Arc::new(Cluster { world, servers, pager, network_faults: Mutex::default() }))
    }

    pub fn urls(&self) -> Urls {
        let urls = Vec::from_iter(
            self.servers.iter().filter(|server| !server.config.witness).map(|server| server.config.url.as_str()),
        );
        urls.join(",").parse().expect("nodes have addresses")
    }

    pub fn in_service(&self) -> Vec<&Server> {
        self.servers.iter().filter(|server| server.is_in_service()).collect()
    }

    /// The node that leads in the highest term, as far as the nodes themselves know.
    pub fn leader(&self) -> Option<&Server> {
        let term = |server: &Server| server.catalog().filter(|it| it.leader() == Some(it.id())).map(|it| it.term());
        self.in_service().into_iter().filter(|server| term(server).is_some()).max_by_key(|server| term(server))
    }

    pub fn any(&self) -> &Server {
        let servers = self.in_service();
        let place = self.world.streams.named("any node").below(servers.len().max(1));
        servers.get(place).copied().unwrap_or(&self.servers[0])
    }

    /// Starts the first spare that has never run, with the files that `init` would leave.
    pub(super) async fn add_node(&self) -> Result<()> {
        let spare = {
            let mut known = self.servers[0].founders.lock();
            let spare = self.servers.get(known.len()).context("no spare is left")?;
            known.push(spare.host.address.clone());
            spare
        };
        // A founder whose address has gone out of use gives its place to a living node.
        *spare.founders.lock() = self.in_service().iter().map(|server| server.host.address.clone()).collect();
        spare.release();
        spare.wait_until_ready().await
    }

    /// The network can only be healed as a whole, so the faults that go on are then put back.
    pub async fn harm_network(&self, lasting: Duration, fault: impl Fn(&SimNetwork) + Send + 'static) {
        fault(&self.world.network);
        let key = self.world.rng.random();
        self.network_faults.lock().insert(key, Box::new(fault));
        tokio::time::sleep(lasting).await;
        self.world.network.heal();
        let mut faults = self.network_faults.lock();
        faults.remove(&key);
        faults.values().for_each(|fault| fault(&self.world.network));
    }

    /// Gives the order to one node after another until it has been carried out.
    pub async fn order(&self, order: Order) -> Result<()> {
        let may_have_been_obeyed = AtomicBool::new(false);
        let attempt = async || {
            let (server, order) = (self.any(), order.clone());
            let catalog = server.catalog().context("the node is down")?;
            let is_repeated = may_have_been_obeyed.swap(true, Relaxed);
            // A removal or an override whose answer was lost is refused the second time.
            let is_member = |node| catalog.readiness().is_err() || catalog.members().iter().any(|it| it.id == node);
            let is_running = |node| self.in_service().iter().filter_map(|it| it.catalog()).any(|it| it.id() == node);
            let was_done = match order {
                Order::Remove { node, .. } => !is_member(node),
                Order::AbandonMissing => {
                    is_repeated && catalog.readiness().is_ok() && catalog.members().iter().all(|it| is_running(it.id))
                }
                _ => false,
            };
            let answer = server.serve(async move { obey(&catalog, order).await }).await?;
            // Only this refusal says for certain that the attempt did nothing.
            if matches!(&answer, Err((status, _)) if status.as_u16() == 409) {
                may_have_been_obeyed.store(is_repeated, Relaxed);
            }
            match answer {
                Ok(Outcome::Draining { obstacle }) => bail!("it is still draining. {}", obstacle.unwrap_or_default()),
                Err((_, cause)) if !was_done => bail!(cause),
                _ => Ok(()),
            }
        };
        eventually(&format!("{order:?}"), ORDER_LIMIT, attempt).await
    }
}

/// A node holds its machine's network, which holds the node's handlers.
impl Drop for Server {
    fn drop(&mut self) {
        drop(std::mem::take(&mut *self.running.lock()));
    }
}

impl Server {
    pub fn jump_clock(&self, by_ns: i64) {
        self.dials.lock().has_jumped = true;
        self.host.jump_clock(by_ns);
    }

    pub fn is_in_service(&self) -> bool {
        *self.held_down.lock() == 0
    }

    pub fn zone(&self) -> Option<Name> {
        self.config.zone
    }

    pub fn catalog(&self) -> Option<Catalog> {
        self.running.lock().catalog.clone()
    }

    /// In its assembler's memory.
    pub fn held_spans(&self) -> u64 {
        self.running.lock().node.as_ref().map_or(0, |node| node.pipeline.held_spans().0)
    }

    /// In traces that wait for its next commit.
    pub fn sealing_spans(&self) -> u64 {
        self.running.lock().node.as_ref().map_or(0, |node| node.pipeline.held_spans().1)
    }

    /// Sides of calls that its assembler keeps for their other sides.
    pub fn stubs(&self) -> u64 {
        self.running.lock().node.as_ref().map_or(0, |node| node.pipeline.stubs())
    }

    /// One of those that `/metrics` gives for the node itself, without the prefix.
    pub fn measure(&self, name: &str) -> Option<f64> {
        let measures = reqpath_api::Health::measures(&*self.running.lock().node.as_ref()?.health);
        Some(measures.into_iter().find(|measure| measure.name == name)?.value)
    }

    pub fn possibly_uncounted(&self) -> u64 {
        self.running.lock().node.as_ref().map_or(0, |node| node.pipeline.possibly_uncounted())
    }

    pub fn served(&self) -> ServedByService {
        self.running.lock().node.as_ref().map(|node| node.pipeline.served()).unwrap_or_default()
    }

    /// Those that it took over unsealed with their hosts.
    pub fn relinked_spans(&self) -> u64 {
        self.running.lock().node.as_ref().map_or(0, |node| node.pipeline.redone()[0])
    }

    /// Each piece of work on its processor then takes this long.
    pub fn slow_compute(&self, delay: Duration) {
        self.dials.lock().compute_delay = delay;
    }

    /// From now on its disk has only the reserve left, in which the catalog's log still fits.
    pub fn leave_no_room_for_blobs(&self) {
        self.dials.lock().is_at_reserve = true;
    }

    /// What its machine says from now on.
    pub fn set_memory(&self, memory: Memory) {
        self.dials.lock().memory = Some(memory);
    }

    /// While it does, no blob on its disk can be read or written. The catalog's files can.
    pub fn fail_blobs(&self, fails: bool) {
        self.dials.lock().fails_blobs = fails;
    }

    /// From now on its disk offers only this much to blobs.
    pub fn shrink_disk(&self, room_bytes: u64) {
        self.dials.lock().disk_room_bytes = Some(room_bytes);
    }

    /// From now on its machine says that this share of its time is stolen. Its capacity must be limited to match.
    pub fn report_steal(&self, share: f64) {
        self.dials.lock().steal = Some((tokio::time::Instant::now(), share));
    }

    /// What `/ready` says.
    pub fn readiness(&self) -> Result<()> {
        let Running { catalog, node, .. } = self.running.lock().clone();
        catalog.context("the node is down")?.readiness().map_err(anyhow::Error::msg)?;
        node.context("the node is starting")?.readiness().map_err(anyhow::Error::msg)
    }

    /// Or until the operator has removed it.
    pub async fn wait_until_ready(&self) -> Result<()> {
        let readiness = async || if self.was_removed.load(Relaxed) { Ok(()) } else { self.readiness() };
        eventually(&self.host.address, ORDER_LIMIT, readiness).await
    }

    /// It stays down until it is released as often as it was stopped.
    pub fn kill(&self) {
        *self.held_down.lock() += 1;
        self.host.process().kill();
        drop(std::mem::take(&mut *self.running.lock()));
    }

    pub fn lose_power(&self) {
        self.kill();
        self.host.lose_power();
        self.door.lock().has_power = false;
    }

    pub fn dismantle(&self) {
        self.was_removed.store(true, Relaxed);
        self.lose_power();
    }

    pub fn release(&self) {
        *self.held_down.lock() -= 1;
        if self.is_in_service() {
            self.start();
        }
    }

    fn start(&self) {
        self.door.lock().has_power = true;
        let config = Config { founders: self.founders.lock().clone(), ..self.config.clone() };
        run_program(self.host.clone(), self.dials.clone(), self.running.clone(), config, self.pager.clone());
    }
}

/// What `reqpath node` does.
fn run_program(
    host: Arc<Host>,
    dials: Arc<Mutex<Dials>>,
    running: Arc<Mutex<Running>>,
    config: Config,
    pager: Option<Arc<Pager>>,
) {
    let (process, platform) = host.boot();
    let platform = hardware::wrap(platform, dials.clone());
    let catalog = process.enter(|| Node::open_catalog(&platform, &config));
    let transfers = Arc::new(Transfers::new(catalog.clone(), &config));
    let starting = Running { catalog: Some(catalog.clone()), transfers: Some(transfers.clone()), node: None };
    let earlier = std::mem::replace(&mut *running.lock(), starting);
    drop(earlier);
    let (ask_for_restart, restart_asked) = tokio::sync::oneshot::channel();
    // Outside the process, which a restart ends.
    tokio::spawn(async move {
        restart_asked.await.map(|(running, config, pager)| run_program(host, dials, running, config, pager))
    });
    process.spawn(async move {
        let work = async {
            // A real node exits if it cannot open its blobs, and its service manager starts it again.
            let (node, mut tasks) = loop {
                match Node::start_sharing_blobs(platform.clone(), catalog.clone(), &config, &transfers).await {
                    Ok(started) => break started,
                    Err(_) => tokio::time::sleep(SECOND).await,
                }
            };
            if let Some(pager) = pager.clone() {
                let alerting = oversee_on(Handle::current(), pager, node.traces.clone(), node.health.clone());
                tasks.spawn(owned(alerting.map(|never| match never {})));
            }
            running.lock().node = Some(Arc::new(node));
            tasks.join_next().await
        };
        tokio::select! {
            biased;
            () = catalog.abandoned() => {}
            stopped = work => panic!("a stage stopped: {stopped:?}"),
        }
        drop(ask_for_restart.send((running, config, pager)));
    });
}
