//! The faults that befall one agent, which is given by its place in the fleet.

use std::sync::Arc;
use std::time::Duration;

use reqpath_agent::{Shipper, ShipperConfig};
use reqpath_platform::simulation::DiskImage;
use reqpath_records::{Batch, MILLISECOND_NS, Name};
use reqpath_sim::BATCH_NS;
use tokio::time::{Instant, sleep};

use super::faults::switch;
use super::{Mishap, Rig, SECOND};

impl Rig {
    fn agent_name(&self, agent: usize) -> Name {
        Name::new(&self.fleet.agents[agent].0.address)
    }

    async fn befall(&self, agent: usize, mishap: Mishap) {
        let down_for = mishap.down_for;
        // An agent that has finished has nothing left to lose.
        let _ = self.fleet.agents[agent].1.send(mishap);
        sleep(down_for).await;
    }

    pub(super) async fn crash_agent(&self, agent: usize, down_for: Duration, disk: Option<DiskImage>) {
        self.befall(agent, Mishap { down_for, disk, ..Mishap::default() }).await;
    }

    pub(super) async fn restart_agent(&self, agent: usize, clock_step_ns: i64) {
        let down_for = self.world.rng.duration(SECOND / 10..=SECOND);
        // Half are reboots. Another draw would change every seed's later faults.
        let keeps_uptime = down_for.as_millis().is_multiple_of(2);
        self.befall(agent, Mishap { down_for, disk: None, forgets_open_spans: true, keeps_uptime, clock_step_ns })
            .await;
    }

    pub async fn cut_agent(&self, agent: usize) {
        self.cut_agent_for(agent, self.world.rng.duration(5 * SECOND..=10 * SECOND)).await;
    }

    pub async fn cut_agent_for(&self, agent: usize, lasting: Duration) {
        switch(lasting, |on| self.fleet.uplink.set_host_cut(self.agent_name(agent), on)).await;
    }

    pub async fn restart_agent_often(&self, agent: usize, lasting: Duration) {
        for _ in 0..=lasting.as_secs() / 2 {
            self.restart_agent(agent, 0).await;
            sleep(self.world.rng.duration(SECOND / 2..=2 * SECOND)).await;
        }
    }

    pub(super) async fn step_agents_clock(&self, agent: usize) {
        let by_ms = [-3_600_000, -20_000, -2000, -200, 200, 2000, 20_000, 3_600_000][self.world.rng.below(8)];
        self.restart_agent(agent, by_ms * MILLISECOND_NS).await;
    }

    /// The other host has no spans, and says no farewell.
    pub async fn reuse_addresses(&self, agent: usize, lasting: Duration) {
        let (name, world) = (self.agent_name(agent), self.world.clone());
        let (host, addresses) =
            (Name::new(&format!("former-{name}")), self.history.record().agents[&name].addresses.clone());
        let config = ShipperConfig {
            clock: Arc::new(move || world.now_ns()),
            seed: self.world.rng.random(),
            ..ShipperConfig::new(host, self.cluster.urls())
        };
        let shipper =
            Shipper::start(config, Arc::new(self.fleet.uplink.clone())).await.expect("a spool in memory opens");
        shipper.greet(addresses.clone()).await;
        let until = Instant::now() + lasting;
        while Instant::now() < until {
            sleep(Duration::from_nanos(BATCH_NS as u64)).await;
            shipper.ship(Batch { addresses: addresses.clone(), ..Batch::empty(host, self.world.now_ns()) }).await;
        }
    }
}
