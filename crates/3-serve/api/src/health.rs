//! What the API needs from a node, beside its traces.

use std::time::Duration;

use async_trait::async_trait;
use reqpath_catalog::Catalog;
use reqpath_otlp::sdk::SdkSpans;
use reqpath_records::reports::{ClockReport, InstanceReport};
use reqpath_records::status::{Ledger, Status};
use reqpath_records::{Instance, Name, ServedByService, Stuck};

use crate::text::counted;
use crate::{Problem, StatusSummary};

/// All but `served` and `measures` speak for the whole cluster. An error says why there is no answer for now.
#[async_trait]
pub trait Health: Send + Sync + 'static {
    /// It may lack hosts, which it then names.
    async fn status(&self) -> Result<Status, String>;

    /// Fails rather than show less than is stored.
    async fn whole_status(&self) -> Result<Status, String> {
        let status = self.status().await?;
        if status.unaccounted_hosts.is_empty() {
            return Ok(status);
        }
        let hosts = counted(status.unaccounted_hosts.len() as u64, "host");
        Err(format!("the counts of {hosts} are out of reach; `partial=true` gives the rest of the status"))
    }

    /// What answers need of it, with the time since that was gathered.
    async fn summary(&self) -> Result<(Duration, StatusSummary), String> {
        Ok((Duration::ZERO, StatusSummary::of(&self.status().await?)))
    }

    /// Every instance, with only its spans that have been open for long.
    async fn overdue(&self) -> Result<Vec<(Instance, Vec<Stuck>)>, String> {
        Ok(self.instances().await?.into_iter().map(|it| (it.instance, it.stuck)).collect())
    }

    /// What live agents have told each node of themselves.
    async fn check_ins(&self) -> Result<Vec<reqpath_rollout::Agent>, String> {
        Ok(Vec::new())
    }

    /// Every instance, without its plans.
    async fn instances(&self) -> Result<Vec<InstanceReport>, String>;

    /// One host's instances, with their plans.
    async fn plans(&self, host: Name) -> Result<Vec<InstanceReport>, String>;

    async fn clocks(&self) -> Result<Vec<ClockReport>, String>;

    /// The status's `all_kept_since_ns` and `failed_kept_since_ns`, at least as new as this node's last answer to a query.
    fn kept_since_ns(&self) -> [Option<i64>; 2] {
        [None; 2]
    }

    /// The requests of this node's hosts, counted before any linking.
    fn served(&self) -> ServedByService {
        ServedByService::default()
    }

    /// This node's copy, which has the services' counters and the incidents.
    fn catalog(&self) -> Option<&Catalog> {
        None
    }

    /// What the ledger held at the backup that the cluster was restored from. It is empty if there was none.
    fn inherited_ledger(&self) -> Result<Ledger, Problem> {
        Ok(Ledger::default())
    }

    fn sdk_spans(&self) -> Option<&dyn SdkSpans> {
        None
    }

    /// This node's own counters and queue lengths, for `/metrics`.
    fn measures(&self) -> Vec<Measure>;
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Measure {
    /// Without the prefix `reqpath_`, and for a counter without the suffix `_total`.
    pub name: &'static str,
    /// A sentence without its full stop.
    pub help: &'static str,
    pub kind: MeasureKind,
    pub value: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MeasureKind {
    Counter,
    Gauge,
}
