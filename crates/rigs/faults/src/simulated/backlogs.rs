//! Hosts that move while a backlog drains.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqpath_catalog::{Command, Decision, HostPartition, ProposeError, Rejection};

use tokio::time::{Instant, sleep, sleep_until};

use super::{Rig, SECOND};

pub(super) const SMALL_DISK_BYTES: u64 = 2 << 20;
/// Longer than any deadline, and than agents take to return.
const STANDSTILL_MAX: Duration = Duration::from_secs(12);

impl Rig {
    pub(super) async fn drain_amid_moves(&self, strain: impl Future<Output = ()>) -> Result<()> {
        let moves = async {
            loop {
                sleep(self.world.rng.duration(SECOND / 2..=4 * SECOND)).await;
                // Another fault may have left no leader.
                let _ = self.move_hosts(self.world.rng.below(3)).await;
            }
        };
        tokio::select! {
            biased;
            outcome = self.drain_after(strain) => outcome,
            never = moves => never,
        }
    }

    /// Fails if under a second's traffic is sealed in so long a time, while over ten seconds' is waiting.
    async fn drain_after(&self, strain: impl Future<Output = ()>) -> Result<()> {
        let (captured, began) = (|(sealed, waiting)| sealed + waiting, Instant::now());
        let before = captured(self.history.progress());
        strain.await;
        let spans_per_s = (captured(self.history.progress()) - before) / began.elapsed().as_secs();
        // A step that began on a starved processor takes its whole time.
        let busy_until = self.cluster.servers.iter().filter_map(|server| server.dials.lock().linking_until).max();
        sleep_until(busy_until.unwrap_or(began)).await;
        let (mut last_sealed, mut since) = (self.history.progress().0, Instant::now());
        while let (sealed, waiting) = self.history.progress()
            && waiting > 10 * spans_per_s
        {
            if sealed >= last_sealed + spans_per_s {
                (last_sealed, since) = (sealed, Instant::now());
            }
            ensure!(since.elapsed() < STANDSTILL_MAX, "sealing stands still, with {waiting} spans waiting");
            sleep(SECOND).await;
        }
        Ok(())
    }

    /// Gives every third host, counted from `first`, to the worker after its owner's.
    pub async fn move_hosts(&self, first: usize) -> Result<()> {
        let leader = self.cluster.leader().context("no node leads")?;
        let catalog = leader.catalog().context("the leader is down")?;
        let host_partitions = catalog.read(|state| {
            let workers = Vec::from_iter(state.roster.working().map(|(worker_id, _)| worker_id));
            let next = |owner| workers.iter().copied().find(|&worker_id| worker_id > owner).unwrap_or(workers[0]);
            let host_partitions = BTreeSet::from_iter(state.hosts.iter().map(|(host, _)| HostPartition::of(host)));
            let chosen = host_partitions
                .into_iter()
                .skip(first % 3)
                .step_by(3)
                .filter(|&it| state.host_partitions.get(it).heir.is_none());
            Vec::from_iter(chosen.map(|partition| (partition, next(state.host_partitions.get(partition).owner))))
        });
        let order = async move {
            let mut decision = Decision { host_partitions, ..Decision::default() };
            loop {
                match catalog.propose(Command::Decide(decision.clone())).await {
                    Err(ProposeError::Rejected(Rejection::Conflict)) => decision.number += 1,
                    outcome => return outcome.map(drop),
                }
            }
        };
        Ok(leader.host.process().spawn(order).await??)
    }
}
