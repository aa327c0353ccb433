//! The shipped nodes and shippers on the simulated platform. A [`Scenario`] gives the same run every time.

mod agent_faults;
mod backlogs;
mod cluster;
mod door;
mod faults;
mod fleet;
mod hardware;
mod name_clash;
mod operator;
mod operator_scenarios;
mod pager;
mod pinned;
mod recoveries;
mod scenario;
mod sdks;
mod seeds;
mod sites;
mod strains;
mod traffic;
mod uplink;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use reqpath_platform::simulation::{World, run};
use reqpath_sim::{Mesh, Options};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

pub use cluster::{Cluster, Server};
pub use faults::{Aim, Fault, InjectedFault};
pub use fleet::{Fleet, Mishap};
pub use pager::Pager;
pub use scenario::{Limits, Scenario};
pub use sdks::Sdks;
pub use seeds::{Failure, run_seeds};
pub use traffic::{Traffic, Volume, measure_traffic};
pub use uplink::Uplink;

use crate::{History, Verdict, audit, judge, judge_exactly, watch};

pub const SECOND: Duration = Duration::from_secs(1);
/// How long after the last fault and the last request the cluster may take to have everything in traces.
const SETTLE_LIMIT: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// A running simulation, for a script to disturb.
pub struct Rig {
    pub world: World,
    pub cluster: Arc<Cluster>,
    pub fleet: Fleet,
    pub history: History,
    sdks: Mutex<judge::sdks::Record>,
    reads_begin_again: Notify,
}

impl Scenario {
    /// Fails if the cluster does not come back.
    pub fn run(&self) -> Result<(Verdict, History)> {
        self.run_with(async |_| Ok(()))
    }

    /// Runs `script` beside the traffic and the injected faults.
    pub fn run_with(&self, script: impl AsyncFnOnce(&Rig) -> Result<()> + Send) -> Result<(Verdict, History)> {
        self.simulate(async |world| self.play(world, script).await)
    }

    /// With no fleet and no judge, for a script that is its own agent.
    pub fn run_bare<T: Send>(&self, script: impl AsyncFnOnce(&Cluster) -> Result<T> + Send) -> Result<T> {
        self.run_with_own_agents(async |cluster, _, _| script(cluster).await)
    }

    /// The same for a script that starts shippers.
    pub fn run_with_own_agents<T: Send>(
        &self,
        script: impl AsyncFnOnce(&Cluster, &World, Uplink) -> Result<T> + Send,
    ) -> Result<T> {
        self.simulate(async |world| {
            let cluster = Cluster::found(world.clone(), self).await?;
            script(&cluster, &world, Uplink::new(door::Wire(cluster.clone()))).await
        })
    }

    fn simulate<T: Send>(&self, play: impl AsyncFnOnce(World) -> Result<T> + Send) -> Result<T> {
        // With a pool of its own, the nodes' parallel iterators stay on the simulation's thread.
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).stack_size(16 << 20).build()?;
        pool.install(|| run(self.seed, async |world| play(world).await))
    }

    async fn play(&self, world: World, script: impl AsyncFnOnce(&Rig) -> Result<()>) -> Result<(Verdict, History)> {
        let cluster = Cluster::found(world.clone(), self).await?;
        let mesh = Mesh::new(&self.workload, &Options { start_ns: world.now_ns(), ..self.options.clone() })?;
        let clock = world.clone();
        let history = History::new(Arc::new(move || clock.now_ns()), &mesh);
        let (fleet, agents) = Fleet::new(&cluster, &history, &mesh, self);
        let rig = Rig { world, cluster, fleet, history, sdks: Mutex::default(), reads_begin_again: Notify::new() };

        let disturb = async {
            let injected_faults =
                try_join_all(self.injected_faults.iter().map(|injected_fault| rig.injected_fault(injected_fault)));
            futures::try_join!(injected_faults, script(&rig), rig.fleet.feed(mesh).map(Ok), rig.run_sdks(self))?;
            rig.settle().await?;
            rig.audit_sdks().await
        };
        let recovery = tokio::select! {
            biased;
            recovery = disturb => recovery,
            _ = futures::future::join3(rig.watch(self.seed), agents, rig.watch_sdks(self)) => unreachable!("watchers never stop"),
        };
        let has_true_time = rig.cluster.servers.iter().all(|server| !server.dials.lock().has_jumped);
        let mut verdict = match self.is_judged_exactly {
            true => judge_exactly(&rig.history, self.kept(), has_true_time),
            false => judge(&rig.history, self.kept()),
        };
        rig.sdks.lock().check(self.kept(), &mut verdict.breaches);
        recovery.map_err(|stuck| anyhow!("{stuck:#}; {verdict}"))?;
        Ok((verdict, rig.history))
    }
}

impl Rig {
    async fn watch(&self, seed: u64) {
        loop {
            tokio::select! {
                biased;
                () = self.reads_begin_again.notified() => {}
                _ = join_all(self.cluster.servers.iter().map(|server| watch(&self.history, server, seed))) => {}
            }
        }
    }

    async fn settle(&self) -> Result<()> {
        eventually("the end of shipping", SETTLE_LIMIT, async || self.fleet.check_finished()).await?;
        let servers = self.cluster.servers.iter().filter(|server| server.is_in_service());
        let audits = servers.map(|server| {
            let rng = self.world.streams.named(format!("audits of {}", server.host.address));
            eventually("an audit", SETTLE_LIMIT, async move || audit(&self.history, server, rng.random()).await)
        });
        try_join_all(audits).await.map(drop)
    }
}

/// Tries until `attempt` succeeds, and fails with its last error.
pub async fn eventually<T>(what: &str, limit: Duration, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let give_up = Instant::now() + limit;
    loop {
        match timeout(limit, attempt()).await.map_err(|_| anyhow!("no answer")).flatten() {
            Err(_) if Instant::now() < give_up => sleep(RETRY_PAUSE).await,
            outcome => return outcome.map_err(|cause| anyhow!("waited {limit:?} for {what}: {cause:#}")),
        }
    }
}
