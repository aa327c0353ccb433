//! Hosts that move while a backlog drains.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use reqpath_catalog::{Command, Decision, HostPartition, ProposeError, Rejection};

use super::Rig;

impl Rig {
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
