//! The agents' versions and costs, and the rules that the cluster sends them.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use reqpath_records::status::AgentState;
use reqpath_rollout::{Agent, Agents, RuleSet};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Label;
use crate::problem::{Answer, Nothing, Problem, Query};
use crate::sources::{Shared, in_time};

const USUALLY_LISTED: usize = 100;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct AgentsQuery {
    /// Only hosts whose names hold this, in any case
    #[arg(long, value_name = "TEXT")]
    pub host: Option<String>,
    /// Only hosts with this label, such as `zone=eu-west-1a`. Repeat it for more
    #[arg(long, value_name = "KEY=VALUE")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[param(value_type = Option<Vec<String>>)]
    pub label: Vec<Label>,
    /// How many are listed. 100 unless given
    #[arg(long)]
    pub limit: Option<usize>,
}

/// Each agent's version, kernel, rules, probes, CPU and memory
///
/// With the busy routes that are still unnamed. An agent is left out once it has been silent for two minutes.
#[utoipa::path(get, path = "/api/v1/agents", params(AgentsQuery),
    responses((status = OK, body = Agents), (status = "default", body = Problem)))]
pub(super) async fn agents(State(sources): Shared, Query(query): Query<AgentsQuery>) -> Answer<Agents> {
    let health = sources.health()?;
    // So that no node judges its agents by the rules from before an order.
    sources.fresh_catalog().await?;
    let (mut agents, status) = tokio::try_join!(in_time(health.check_ins()), in_time(health.status()))?;
    // A roll-out must not pass for done while some agents cannot take part in it.
    let shipping = status.agents.iter().filter(|it| matches!(it.state, AgentState::Prompt | AgentState::Late));
    let shipping = shipping.map(|it| it.host).chain(status.unaccounted_hosts.iter().copied());
    agents.extend(shipping.map(|host| Agent { host: host.to_string(), ..Agent::default() }));
    let (sought, labels) = (query.host.unwrap_or_default().to_lowercase(), Label::pairs(&query.label));
    let is_wanted = |agent: &Agent| {
        let has = |(key, value): &(String, String)| {
            agent.labels.get(key).or((key == "host").then_some(&agent.host)) == Some(value)
        };
        agent.host.to_lowercase().contains(&sought) && labels.iter().all(has)
    };
    Ok(Json(Agents::of(agents, is_wanted, query.limit.unwrap_or(USUALLY_LISTED))))
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ClusterRules {
    /// In the order in which an agent tries them, after its own file.
    pub sets: Vec<RuleSetView>,
    /// The number of the change that `reqpath cluster rules undo` would take back.
    pub last_change: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = RuleSet)]
pub struct RuleSetView {
    pub number: u32,
    /// It goes to the hosts that have all of these.
    pub labels: BTreeMap<String, String>,
    pub text: String,
}

/// The rules that the cluster sends its agents
#[utoipa::path(get, path = "/api/v1/rules",
    responses((status = OK, body = ClusterRules), (status = "default", body = Problem)))]
pub(super) async fn rules(State(sources): Shared, _: Query<Nothing>) -> Answer<ClusterRules> {
    let Some(catalog) = sources.fresh_catalog().await? else { return Ok(Json(ClusterRules::default())) };
    let view =
        |set: &RuleSet| RuleSetView { number: set.id.number, labels: set.labels.clone(), text: set.text.clone() };
    Ok(Json(catalog.read(|state| ClusterRules {
        sets: state.settings.rules.all().iter().map(view).collect(),
        last_change: state.settings.rules.last_change(),
    })))
}
