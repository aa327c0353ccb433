//! What an operator can tell a running cluster to do.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use reqpath_catalog::{
    Catalog, Command, ProposeError, Rejection, Reply, RetentionOrder, SettingsCommand, State as Cluster,
};
use reqpath_consensus::OrderError;
use reqpath_platform::NodeId;
use reqpath_records::Name;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::http::unavailable;
use crate::membership::is_drained;

/// Takes an [`Order`] as JSON and answers with an [`Outcome`].
pub const PATH: &str = "/api/operator";
const SERVES_WITHIN: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "order", rename_all = "snake_case", deny_unknown_fields)]
pub enum Order {
    Drain {
        node: NodeId,
    },
    Resume {
        node: NodeId,
    },
    /// Drains the node first, unless forced.
    Remove {
        node: NodeId,
        force: bool,
    },
    /// Waits on with a drain, or a removal, that has begun. Unlike giving that again, it undoes no `Resume`.
    Finish {
        node: NodeId,
        remove: bool,
    },
    RetireHost {
        host: String,
    },
    /// Founds a new cluster.
    Found,
    /// Changes nothing, and is refused if `AbandonMissing` would be. Each node must be asked this first.
    ConsiderAbandoning,
    /// Goes on without the nodes that do not answer.
    AbandonMissing,
    /// Goes on without the blobs that no member has.
    WriteOff,
    /// Sets the cluster's retention, whatever the nodes' files say.
    Retain {
        retention: RetentionOrder,
        may_shorten: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Outcome {
    Done,
    /// Give [`Order::Finish`] to see it finished.
    Draining,
    Abandoned {
        nodes: Vec<NodeId>,
    },
    WrittenOff {
        spans: u64,
    },
}

type Refusal = (StatusCode, String);

/// Served before the node has started too, since that is when an override is needed.
pub(crate) fn routes(catalog: Catalog) -> Router {
    let handle = async |State(catalog), Json(order)| obey(&catalog, order).await.map(Json);
    Router::new().route(PATH, post(handle)).with_state(catalog)
}

pub async fn obey(catalog: &Catalog, order: Order) -> Result<Outcome, Refusal> {
    match order {
        Order::Drain { node } => drain(catalog, node).await,
        Order::Resume { node } => commit(catalog, Command::Drain(node, false)).await,
        // An order is given again when its answer is lost.
        Order::Remove { node, .. } | Order::Finish { node, .. } if catalog.was_removed(node) => Ok(Outcome::Done),
        Order::Remove { node, force } => {
            if force && catalog.readiness().is_ok() && catalog.members().iter().all(|member| member.id != node) {
                return Err((StatusCode::CONFLICT, Rejection::UnknownNode.to_string()));
            }
            if !force && !is_idle_member(catalog, node).await? && drain(catalog, node).await? == Outcome::Draining {
                return Ok(Outcome::Draining);
            }
            remove(catalog, node).await
        }
        Order::Finish { node, remove: is_removal } => {
            catalog.barrier().await.map_err(unavailable)?;
            if catalog.read(|state| state.roster.nodes().get(&node).is_some_and(|node| !node.draining)) {
                return Err((StatusCode::CONFLICT, format!("node {node} has been resumed meanwhile")));
            }
            match (is_drained(catalog, node), is_removal) {
                (false, _) => Ok(Outcome::Draining),
                (true, false) => Ok(Outcome::Done),
                (true, true) => remove(catalog, node).await,
            }
        }
        Order::RetireHost { host } => {
            let host = Name::existing(&host).ok_or((StatusCode::CONFLICT, Rejection::UnknownHost.to_string()))?;
            commit(catalog, Command::RetireHost(host)).await
        }
        Order::WriteOff => commit(catalog, Command::WriteOff).await,
        Order::Retain { retention, may_shorten } => {
            catalog.barrier().await.map_err(unavailable)?;
            let members = catalog.members();
            let shortens =
                |state: &Cluster| state.kept_after(retention, &members).is_shorter_than(state.kept(&members));
            if !may_shorten && catalog.read(shortens) {
                let refusal = "that keeps less than the cluster does now, so it needs --accept-data-loss";
                return Err((StatusCode::CONFLICT, refusal.into()));
            }
            commit(catalog, Command::Settings(SettingsCommand::Retain(retention))).await
        }
        Order::Found => {
            catalog.found().await.map_err(refusal)?;
            once_serving(catalog, &[]).await.map(|()| Outcome::Done)
        }
        Order::ConsiderAbandoning => catalog.consider_abandoning().await.map(|()| Outcome::Done).map_err(refusal),
        Order::AbandonMissing => {
            let nodes = catalog.abandon_missing().await.map_err(refusal)?;
            once_serving(catalog, &nodes).await.map(|()| Outcome::Abandoned { nodes })
        }
    }
}

fn refusal(error: OrderError) -> Refusal {
    match error {
        OrderError::Refused(reason) => (StatusCode::CONFLICT, reason),
        OrderError::Unavailable(cause) => unavailable(cause),
    }
}

/// The order has been taken, so a failure is a conflict: another node must not be given it too.
async fn once_serving(catalog: &Catalog, without: &[NodeId]) -> Result<(), Refusal> {
    let began = Instant::now();
    loop {
        sleep(POLL_INTERVAL).await;
        let are_gone = || catalog.members().iter().all(|member| !without.contains(&member.id));
        match catalog.barrier().await {
            Ok(()) if are_gone() => return Ok(()),
            outcome if began.elapsed() > SERVES_WITHIN => {
                let cause = outcome.err().map_or("the missing nodes are still members".into(), |cause| cause.0);
                return Err((
                    StatusCode::CONFLICT,
                    format!("the order was taken, but the node does not serve: {cause}"),
                ));
            }
            _ => {}
        }
    }
}

/// It joined and never asked for work, so there is nothing to drain.
async fn is_idle_member(catalog: &Catalog, node: NodeId) -> Result<bool, Refusal> {
    catalog.barrier().await.map_err(unavailable)?;
    let is_member = catalog.members().iter().any(|member| member.id == node);
    Ok(is_member && !catalog.read(|state| state.has_known(node)) && is_drained(catalog, node))
}

async fn remove(catalog: &Catalog, node: NodeId) -> Result<Outcome, Refusal> {
    catalog.remove(node).await.map(|()| Outcome::Done).map_err(unavailable)
}

async fn drain(catalog: &Catalog, node: NodeId) -> Result<Outcome, Refusal> {
    commit(catalog, Command::Drain(node, true)).await?;
    Ok(if is_drained(catalog, node) { Outcome::Done } else { Outcome::Draining })
}

async fn commit(catalog: &Catalog, command: Command) -> Result<Outcome, Refusal> {
    catalog.readiness().map_err(unavailable)?;
    match catalog.propose(command).await {
        Ok(Reply::WrittenOff(spans)) => Ok(Outcome::WrittenOff { spans }),
        Ok(_) => Ok(Outcome::Done),
        Err(ProposeError::Rejected(rejection)) => Err((StatusCode::CONFLICT, rejection.to_string())),
        Err(error) => Err(unavailable(error)),
    }
}
