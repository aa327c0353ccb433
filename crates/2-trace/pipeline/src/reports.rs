//! What a worker can say of its hosts' instances and clocks, and for which host partitions of hosts that is all there
//! is.

use std::collections::BTreeSet;
use std::time::Duration;

use reqpath_assemble::ClockReport;
use reqpath_catalog::{HostPartition, Moment};
use reqpath_link::InstanceReport;
use reqpath_records::{Name, SECOND_NS};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::Pipelines;
use crate::host_states::HostState;
use crate::linking::HostStates;

/// In uptime. After this much silence the status says so, and nothing is known of a host's present.
const PRESENT_FOR_NS: i64 = 20 * SECOND_NS;
const PLANS_WAIT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub struct Reports<T> {
    /// No host of these is missing. The other host partitions are another worker's, or this one is not ready to answer
    /// for them.
    #[serde(rename = "groups")]
    pub host_partitions: BTreeSet<HostPartition>,
    pub items: Vec<T>,
}

impl<T> Default for Reports<T> {
    fn default() -> Self {
        Reports { host_partitions: BTreeSet::new(), items: Vec::new() }
    }
}

impl HostState {
    fn is_present(&self, now: Moment) -> bool {
        now.uptime_ns - self.heard.uptime_ns < PRESENT_FOR_NS && !self.account.is_closed()
    }

    fn lacks_reports(&self) -> bool {
        self.reports.is_none() && self.unlinked.iter().any(|batch| !batch.ordinals.is_empty())
    }
}

impl HostStates {
    fn host_partitions_without(&self, missing: impl Iterator<Item = Name>) -> BTreeSet<HostPartition> {
        let mut host_partitions: BTreeSet<HostPartition> = self.host_partitions.keys().copied().collect();
        missing.for_each(|host| _ = host_partitions.remove(&HostPartition::of(host)));
        host_partitions
    }

    pub fn instance_reports(&self, now: Moment) -> Reports<InstanceReport> {
        let missing = self.hosts.iter().filter(|(_, host_state)| host_state.lacks_reports()).map(|(&host, _)| host);
        let items = self.hosts.values().flat_map(|host_state| {
            host_state.reports.iter().flatten().cloned().map(move |mut report| {
                report.stuck.retain(|_| host_state.is_present(now));
                report
            })
        });
        Reports { host_partitions: self.host_partitions_without(missing), items: items.collect() }
    }
}

impl Pipelines {
    /// As of each host's last step.
    pub fn instance_reports(&self) -> Reports<InstanceReport> {
        let now = self.context.catalog.read(|state| state.now());
        self.lease.backlog_pipeline().map(|main| main.host_states.lock().instance_reports(now)).unwrap_or_default()
    }

    /// Of one host's instances, with their plans. Waits for the end of its step, if it is in one.
    pub async fn plans(&self, host: Name) -> Reports<InstanceReport> {
        let (Some(main), began) = (self.lease.backlog_pipeline(), Instant::now()) else { return Reports::default() };
        loop {
            let answer = |host_states: &HostStates| {
                let host_state = host_states.hosts.get(&host);
                let without_plans = || host_state?.reports.clone().filter(|_| began.elapsed() > PLANS_WAIT);
                let host_partitions = host_states.host_partitions_without(
                    host_state.filter(|host_state| host_state.lacks_reports()).map(|_| host).into_iter(),
                );
                let items = host_state.map_or(Some(Vec::new()), |host_state| host_state.plans()).or_else(without_plans);
                items.map(|items| Reports { host_partitions, items })
            };
            match answer(&main.host_states.lock()) {
                None if began.elapsed() <= PLANS_WAIT => {}
                reports => return reports.unwrap_or_default(),
            }
            sleep(Duration::from_millis(5)).await;
        }
    }

    /// Of every host that this node's assembler knows, whoever owns it.
    pub async fn clock_reports(&self) -> Reports<ClockReport> {
        let (Some(main), now) = (self.lease.backlog_pipeline(), self.context.catalog.read(|state| state.now())) else {
            return Reports::default();
        };
        let (mut host_partitions, hosts) = {
            let host_states = main.host_states.lock();
            let present = host_states
                .hosts
                .iter()
                .filter(|(_, host_state)| host_state.is_present(now) && host_state.watermark_ns != 0);
            (
                BTreeSet::from_iter(host_states.host_partitions.keys().copied()),
                Vec::from_iter(present.map(|(&host, _)| host)),
            )
        };
        let report = move |assembler: &mut reqpath_assemble::Assembler| {
            let unheard = hosts.into_iter().filter(|&host| !assembler.has_heard(host));
            unheard.for_each(|host| _ = host_partitions.remove(&HostPartition::of(host)));
            Reports { host_partitions, items: assembler.clock_reports() }
        };
        main.with_assembler(report).await
    }
}
