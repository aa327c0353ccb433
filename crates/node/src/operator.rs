//! What an operator can tell a running cluster to do.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Json, Router};
use ipnet::IpNet;
use reqpath_access::{Caller, KeySource, OrderName, Vault};
use reqpath_catalog::{
    AlertingCommand, Catalog, Command, ProposeError, RaiseError, Receiver, Rejection, Reply, RetentionOrder,
    SettingsCommand, State as Cluster,
};
use reqpath_consensus::{NotFounded, NotOverridden};
use reqpath_platform::NodeId;
use reqpath_records::MILLISECOND_NS;
use reqpath_records::Name;
use reqpath_rollout::{RULES_ORDER_PATH, RulesOrder};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::http::unavailable;
use crate::membership::{forget_departed_nodes, is_drained, obstacle_to_draining};
use crate::tokens::{self, ListedToken, TokenOrder};

/// Takes an [`Order`] as JSON and answers with an [`Outcome`].
pub const PATH: &str = "/api/operator";
/// Each span that meets nobody is compared with all of them.
const UNMONITORED_RANGES_MAX: usize = 256;
const RECEIVERS_MAX: usize = 16;
/// Each span of a tree has its own copy.
const LOGS_LINK_BYTES_MAX: usize = 1024;
const JOIN_LIMIT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "order", rename_all = "snake_case", deny_unknown_fields)]
pub enum Order {
    /// Founds a new cluster on empty nodes.
    Found,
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
    /// Sees how far an earlier `Drain` or `Remove` has got, without ordering it again.
    FinishDrain {
        node: NodeId,
        then_remove: bool,
    },
    RetireHost {
        host: String,
    },
    /// Goes on without the nodes that do not answer.
    AbandonMissing,
    /// Asks whether the node would obey `AbandonMissing`.
    CheckOverride,
    /// Raises the feature level to this release's.
    FinishUpgrade,
    /// Goes on without the blobs that no member has.
    WriteOff,
    /// Sets the cluster's retention, whatever the nodes' files say.
    Retain {
        retention: RetentionOrder,
        may_shorten: bool,
    },
    /// Changes the ranges of addresses that have no agents.
    Unmonitored {
        add: Vec<IpNet>,
        remove: Vec<IpNet>,
    },
    /// Replaces all receivers of notices. `link` is where people open the UI.
    Notify {
        receivers: Vec<Receiver>,
        link: Option<String>,
    },
    /// Sets the template of each span's link to its logs.
    LinkLogs {
        template: Option<String>,
    },
    CloseIncident {
        id: i64,
    },
    /// Changes the rules that agents are sent. Only they and the command line can read a rules file.
    Rules {
        rules: RulesOrder,
    },
    Tokens {
        tokens: TokenOrder,
    },
}

impl Order {
    fn name(&self) -> OrderName {
        OrderName(match self {
            Order::Tokens { tokens: TokenOrder::Add { name, .. } } => format!("add token {name}"),
            Order::Tokens { tokens: TokenOrder::Withdraw { name } } => format!("withdraw token {name}"),
            _ => serde_json::json!(self)["order"].as_str().unwrap_or_default().into(),
        })
    }

    pub fn path(&self) -> &'static str {
        if matches!(self, Order::Rules { .. }) { RULES_ORDER_PATH } else { PATH }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Outcome {
    Done,
    /// The node is in a cluster already.
    Exists,
    /// `FinishDrain` sees it finished.
    Draining {
        /// What it waits for, if it cannot end by itself.
        obstacle: Option<String>,
    },
    Abandoned {
        nodes: Vec<NodeId>,
    },
    WrittenOff {
        spans: u64,
    },
    Unmonitored {
        ranges: Vec<IpNet>,
    },
    Tokens {
        tokens: Vec<ListedToken>,
    },
}

pub type Refusal = (StatusCode, String);

/// Served before the node has started too, since that is when an override is needed.
pub(crate) fn routes(catalog: Catalog, keys: KeySource) -> Router {
    let handle =
        async |State((catalog, keys)): State<(Catalog, KeySource)>, Extension(caller), Json(order): Json<Order>| {
            (Extension(order.name()), obey_with(&keys, &catalog, caller, order).await.map(Json))
        };
    Router::new().route(PATH, post(handle)).route(RULES_ORDER_PATH, post(handle)).with_state((catalog, keys))
}

/// Also obeys the orders that need the node's keys.
async fn obey_with(keys: &KeySource, catalog: &Catalog, caller: Caller, order: Order) -> Result<Outcome, Refusal> {
    match order {
        Order::Tokens { tokens } => tokens::obey(keys, catalog, caller, tokens).await,
        Order::Notify { receivers, link } => notify(catalog, receivers, link, Some(keys)).await,
        Order::FinishUpgrade => {
            let outcome = obey(catalog, order).await?;
            encrypt_known(keys, catalog).await.map(|()| outcome)
        }
        order => obey(catalog, order).await,
    }
}

async fn encrypt_known(keys: &KeySource, catalog: &Catalog) -> Result<(), Refusal> {
    let changed = catalog.read(|state| under_present_key(keys, &state.alerting.notify.receivers));
    if !changed.is_empty() {
        commit(catalog, Command::Alerting(AlertingCommand::Encrypt(changed))).await?;
    }
    Ok(())
}

/// Those that are stored plainly, or under an earlier key. They would pass for other receivers when they are named again.
fn under_present_key(keys: &KeySource, known: &BTreeMap<u32, Receiver>) -> Vec<(u32, Receiver)> {
    let (any, present) = (Vault::new(&keys.hash_keys()), keys.vault());
    let anew =
        known.iter().filter_map(|(&number, it)| Some((number, it.with_url(present.encrypt(&any.decrypt(it.url())?)))));
    anew.filter(|(number, it)| known[number] != *it).collect()
}

pub async fn obey(catalog: &Catalog, order: Order) -> Result<Outcome, Refusal> {
    match order {
        Order::Found => match catalog.found().await {
            // An order is given again when its answer is lost.
            Err(NotFounded::Exists(_)) if timeout(JOIN_LIMIT, catalog.ready()).await.is_ok() => Ok(Outcome::Exists),
            founded => founded.map(|()| Outcome::Done).map_err(not_founded),
        },
        Order::Drain { node } => drain(catalog, node).await,
        Order::Resume { node } => commit(catalog, Command::Drain(node, false)).await,
        // An order is given again when its answer is lost.
        Order::Remove { node, .. } | Order::FinishDrain { node, .. } if catalog.was_removed(node) => Ok(Outcome::Done),
        Order::Remove { node, force } => {
            if force && catalog.readiness().is_ok() && catalog.members().iter().all(|member| member.id != node) {
                return Err((StatusCode::CONFLICT, Rejection::UnknownNode.to_string()));
            }
            check_room_without(catalog, node)?;
            if !force
                && !has_never_worked(catalog, node).await?
                && let draining @ Outcome::Draining { .. } = drain(catalog, node).await?
            {
                return Ok(draining);
            }
            catalog.remove(node).await.map(|()| Outcome::Done).map_err(unavailable)
        }
        Order::FinishDrain { node, then_remove } => {
            catalog.barrier().await.map_err(unavailable)?;
            if catalog.read(|state| state.roster.nodes().get(&node).is_some_and(|node| !node.draining)) {
                return Err((StatusCode::CONFLICT, format!("node {node} was resumed, so it stays")));
            }
            match (is_drained(catalog, node), then_remove) {
                (false, _) => Ok(draining(catalog, node)),
                (true, false) => Ok(Outcome::Done),
                (true, true) => Box::pin(obey(catalog, Order::Remove { node, force: false })).await,
            }
        }
        Order::RetireHost { host } => {
            let host = Name::existing(&host).ok_or((StatusCode::CONFLICT, Rejection::UnknownHost.to_string()))?;
            commit(catalog, Command::RetireHost(host)).await
        }
        Order::FinishUpgrade => match catalog.raise_level().await {
            Ok(()) => Ok(Outcome::Done),
            Err(cause @ RaiseError::NotUpgraded(_)) => Err((StatusCode::CONFLICT, cause.to_string())),
            Err(cause) => Err(unavailable(cause)),
        },
        Order::WriteOff => {
            forget_departed_nodes(catalog).await.map_err(unavailable)?;
            commit(catalog, Command::WriteOff).await
        }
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
        Order::Unmonitored { add, remove } => declare_unmonitored(catalog, add, remove).await,
        Order::Notify { receivers, link } => notify(catalog, receivers, link, None).await,
        Order::LinkLogs { template } => link_logs(catalog, template).await,
        Order::Rules { rules } => {
            require_fifth_level(catalog).await?;
            catalog.read(|state| state.settings.rules.check(&rules)).map_err(|cause| (StatusCode::CONFLICT, cause))?;
            commit(catalog, Command::Settings(SettingsCommand::Rules(rules))).await
        }
        Order::Tokens { .. } => Err((StatusCode::CONFLICT, "tokens need a node with credentials".into())),
        Order::CloseIncident { id } => close_incident(catalog, id).await,
        Order::AbandonMissing => {
            catalog.abandon_missing().await.map(|nodes| Outcome::Abandoned { nodes }).map_err(not_overridden)
        }
        Order::CheckOverride => catalog.check_override().await.map(|()| Outcome::Done).map_err(not_overridden),
    }
}

async fn declare_unmonitored(catalog: &Catalog, add: Vec<IpNet>, remove: Vec<IpNet>) -> Result<Outcome, Refusal> {
    catalog.barrier().await.map_err(unavailable)?;
    let ranges = || catalog.read(|state| state.settings.unmonitored());
    if !add.is_empty() && ranges().len() + add.len() > UNMONITORED_RANGES_MAX {
        return Err((
            StatusCode::CONFLICT,
            format!("a cluster has at most {UNMONITORED_RANGES_MAX} unmonitored ranges"),
        ));
    }
    let listed = ranges();
    for part in remove.iter().filter(|range| !listed.contains(&range.trunc())) {
        if let Some(whole) = listed.iter().find(|whole| whole.contains(part) || part.contains(*whole)) {
            return Err((
                StatusCode::CONFLICT,
                format!("{part} is not listed, but {whole} is. Remove a range as it was added"),
            ));
        }
    }
    if !add.is_empty() || !remove.is_empty() {
        commit(catalog, Command::Settings(SettingsCommand::Unmonitored { add, remove })).await?;
    }
    Ok(Outcome::Unmonitored { ranges: ranges() })
}

async fn link_logs(catalog: &Catalog, template: Option<String>) -> Result<Outcome, Refusal> {
    let is_web = |it: &String| ["http://", "https://"].iter().any(|scheme| it.starts_with(scheme));
    if template.as_ref().is_some_and(|it| !is_web(it) || it.len() > LOGS_LINK_BYTES_MAX) {
        let rule = format!("the link must begin with http:// or https://, and have up to {LOGS_LINK_BYTES_MAX} bytes");
        return Err((StatusCode::BAD_REQUEST, rule));
    }
    require_fifth_level(catalog).await?;
    commit(catalog, Command::Settings(SettingsCommand::LinkLogs(template))).await
}

pub(crate) async fn require_fifth_level(catalog: &Catalog) -> Result<(), Refusal> {
    catalog.barrier().await.map_err(unavailable)?;
    match catalog.has_fifth_level() {
        true => Ok(()),
        false => Err((StatusCode::CONFLICT, "run `reqpath cluster finish-upgrade` first".into())),
    }
}

async fn notify(
    catalog: &Catalog,
    mut receivers: Vec<Receiver>,
    link: Option<String>,
    keys: Option<&KeySource>,
) -> Result<Outcome, Refusal> {
    let is_web = |text| url::Url::parse(text).is_ok_and(|url| ["http", "https"].contains(&url.scheme()));
    if !receivers.iter().map(Receiver::url).chain(link.as_deref()).all(is_web) {
        return Err((
            StatusCode::BAD_REQUEST,
            "each address must be a URL that begins with http:// or https://".into(),
        ));
    }
    if receivers.len() > RECEIVERS_MAX {
        return Err((StatusCode::BAD_REQUEST, format!("a cluster has at most {RECEIVERS_MAX} receivers")));
    }
    catalog.barrier().await.map_err(unavailable)?;
    if let Some(keys) = keys {
        encrypt_known(keys, catalog).await?;
        let vault = keys.vault();
        receivers.iter_mut().for_each(|it| *it = it.with_url(vault.encrypt(it.url())));
    }
    commit(catalog, Command::Alerting(AlertingCommand::Notify { receivers, link })).await
}

async fn close_incident(catalog: &Catalog, id: i64) -> Result<Outcome, Refusal> {
    catalog.barrier().await.map_err(unavailable)?;
    if catalog.read(|state| state.alerting.incidents.iter().all(|it| it.id != id)) {
        return Err((StatusCode::CONFLICT, format!("no incident has the id {id}; `reqpath incidents` lists them")));
    }
    let until_ms = catalog.now_ns() / MILLISECOND_NS;
    commit(catalog, Command::Alerting(AlertingCommand::Close { id, until_ms })).await
}

fn not_founded(cause: NotFounded) -> Refusal {
    match cause {
        NotFounded::Exists(_) => (StatusCode::CONFLICT, cause.to_string()),
        NotFounded::NotYet(cause) => unavailable(cause),
    }
}

fn not_overridden(cause: NotOverridden) -> Refusal {
    match cause {
        NotOverridden::Refused(_) => (StatusCode::CONFLICT, cause.to_string()),
        NotOverridden::Unavailable(cause) => unavailable(cause),
    }
}

fn check_room_without(catalog: &Catalog, node: NodeId) -> Result<(), Refusal> {
    let members = catalog.members();
    let Some(bytes) = catalog.read(|state| state.budget_too_small_without(node, &members)) else { return Ok(()) };
    let refusal = format!(
        "the other nodes' disks cannot keep all traces. Add a node first, or give up the oldest with \
         `reqpath cluster retention --disk-budget {bytes} --accept-data-loss`"
    );
    Err((StatusCode::CONFLICT, refusal))
}

/// A member that has never asked for work, and holds no copy that is needed, has nothing to drain.
async fn has_never_worked(catalog: &Catalog, node: NodeId) -> Result<bool, Refusal> {
    catalog.barrier().await.map_err(unavailable)?;
    let is_member = catalog.members().iter().any(|member| member.id == node);
    Ok(is_member && catalog.read(|state| !state.roster.nodes().contains_key(&node)) && is_drained(catalog, node))
}

async fn drain(catalog: &Catalog, node: NodeId) -> Result<Outcome, Refusal> {
    commit(catalog, Command::Drain(node, true)).await?;
    Ok(if is_drained(catalog, node) { Outcome::Done } else { draining(catalog, node) })
}

fn draining(catalog: &Catalog, node: NodeId) -> Outcome {
    Outcome::Draining { obstacle: obstacle_to_draining(catalog, node) }
}

pub(crate) async fn commit(catalog: &Catalog, command: Command) -> Result<Outcome, Refusal> {
    catalog.readiness().map_err(unavailable)?;
    match catalog.propose(command).await {
        Ok(Reply::WrittenOff(spans)) => Ok(Outcome::WrittenOff { spans }),
        Ok(_) => Ok(Outcome::Done),
        Err(ProposeError::Rejected(rejection)) => Err((StatusCode::CONFLICT, rejection.to_string())),
        Err(error) => Err(unavailable(error)),
    }
}

#[cfg(test)]
mod tests {
    use reqpath_access::MachineKeys;
    use reqpath_catalog::Alerting;
    use reqpath_records::HashKey;

    use super::*;

    #[test]
    fn a_receiver_that_is_named_again_after_a_reboot_stays_the_same() {
        let machine = |boots: &[&str]| {
            let keys = boots.iter().map(|boot| HashKey::derive(boot.as_bytes())).collect();
            KeySource::Machine(MachineKeys { keys, since_ns: None })
        };
        let mut alerting = Alerting::default();
        let mut number_after_order = |keys: KeySource, address: &str| {
            alerting.apply(AlertingCommand::Encrypt(under_present_key(&keys, &alerting.notify.receivers))).unwrap();
            let receivers = vec![Receiver::Webhook(keys.vault().encrypt(address))];
            alerting.apply(AlertingCommand::Notify { receivers, link: None }).unwrap();
            alerting.notify.receivers.keys().copied().sum::<u32>()
        };
        assert_eq!(number_after_order(machine(&["first"]), "http://a/token"), 1);
        assert_eq!(number_after_order(machine(&["second", "first"]), "http://a/token"), 1);
        assert_eq!(number_after_order(machine(&["third", "second"]), "http://a/other"), 2);
    }
}
