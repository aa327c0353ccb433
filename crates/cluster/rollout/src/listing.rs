//! The fleet's agents, summed up from all nodes' inventories.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Agent, RulesState};

/// Several check-ins, each of which may try a few nodes.
const MISSED_AFTER_MS: u64 = 30_000;
const ROUTES_MAX: usize = 50;

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Agents {
    /// This and the other counts are of all agents that were asked for, listed or not.
    pub count: usize,
    /// Those that go by the cluster's present rules.
    pub current: usize,
    /// Each the commonest first.
    pub versions: Vec<Count>,
    pub kernels: Vec<Count>,
    pub probes: Vec<Count>,
    /// The busiest first. Each hides a word, which a rule may reveal.
    pub unnamed_routes: Vec<UnnamedRoute>,
    /// Those without the present rules first, then those that use most CPU.
    pub agents: Vec<Agent>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = AgentCount)]
pub struct Count {
    pub value: String,
    pub agents: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UnnamedRoute {
    pub route: String,
    /// A call between two hosts with agents counts twice.
    pub spans_per_second: f32,
    pub hosts: usize,
    pub busiest_host: String,
}

impl Agents {
    /// An agent that has changed nodes is in several inventories, and its newest check-in counts. That gives way to
    /// shipments that go on long after it, since the host then runs an agent that does not check in.
    pub fn of(mut agents: Vec<Agent>, is_wanted: impl Fn(&Agent) -> bool, listed_max: usize) -> Self {
        let age =
            |agent: &Agent| agent.silent_ms + u64::from(agent.rules_state == RulesState::Unknown) * MISSED_AFTER_MS;
        agents.sort_unstable_by(|one, other| (&one.host, age(one)).cmp(&(&other.host, age(other))));
        agents.dedup_by(|later, first| later.host == first.host);
        agents.retain(is_wanted);
        agents.sort_by(|one, other| {
            one.rules_state.cmp(&other.rules_state).then(other.cpu_percent.total_cmp(&one.cpu_percent))
        });
        Agents {
            count: agents.len(),
            current: agents.iter().filter(|agent| agent.rules_state == RulesState::Current).count(),
            versions: counts(&agents, |agent| &agent.version),
            kernels: counts(&agents, |agent| &agent.kernel),
            probes: counts(&agents, |agent| &agent.probes),
            unnamed_routes: unnamed_routes(&agents),
            agents: agents.into_iter().take(listed_max).collect(),
        }
    }
}

fn counts(agents: &[Agent], value: impl Fn(&Agent) -> &String) -> Vec<Count> {
    let mut counts = BTreeMap::new();
    agents.iter().map(value).filter(|it| !it.is_empty()).for_each(|it| *counts.entry(it).or_default() += 1);
    let mut counts = Vec::from_iter(counts.into_iter().map(|(value, agents)| Count { value: value.clone(), agents }));
    counts.sort_by_key(|count| Reverse(count.agents));
    counts
}

fn unnamed_routes(agents: &[Agent]) -> Vec<UnnamedRoute> {
    let mut by_route = BTreeMap::<_, Vec<_>>::new();
    for agent in agents {
        agent
            .unnamed_routes
            .iter()
            .for_each(|(route, &rate)| by_route.entry(route).or_default().push((rate, &agent.host)));
    }
    let sum = |(route, hosts): (&String, Vec<(f32, &String)>)| UnnamedRoute {
        route: route.clone(),
        spans_per_second: hosts.iter().map(|(rate, _)| rate).sum(),
        hosts: hosts.len(),
        busiest_host: hosts
            .iter()
            .max_by(|one, other| one.0.total_cmp(&other.0))
            .map(|it| it.1.clone())
            .unwrap_or_default(),
    };
    let mut routes = Vec::from_iter(by_route.into_iter().map(sum));
    routes.sort_by(|one, other| other.spans_per_second.total_cmp(&one.spans_per_second));
    routes.truncate(ROUTES_MAX);
    routes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_ships_and_no_longer_checks_in_is_unknown() {
        let state = |shipped_ms| {
            let checked_in = Agent { rules_state: RulesState::Current, silent_ms: 45_000, ..Agent::default() };
            Agents::of(vec![checked_in, Agent { silent_ms: shipped_ms, ..Agent::default() }], |_| true, 1).agents[0]
                .rules_state
        };
        assert_eq!([state(200), state(43_000)], [RulesState::Unknown, RulesState::Current]);
    }

    #[test]
    fn each_agent_counts_once_by_its_newest_check_in_whether_or_not_it_is_listed() {
        let agent = |host: &str, rules_state, silent_ms, rate| Agent {
            host: host.into(),
            version: "0.3.0".into(),
            rules_state,
            silent_ms,
            unnamed_routes: [("POST /{id}".into(), rate)].into(),
            ..Agent::default()
        };
        let all = vec![
            Agent { host: "a".into(), ..Agent::default() },
            agent("a", RulesState::Behind, 9_000, 100.0),
            agent("a", RulesState::Current, 1_000, 2.0),
            agent("b", RulesState::Refused, 2_000, 3.0),
            Agent { host: "c".into(), ..Agent::default() },
            agent("left-out", RulesState::Behind, 0, 7.0),
        ];
        let agents = Agents::of(all, |agent| agent.host.len() == 1, 2);
        assert_eq!((agents.count, agents.current), (3, 1));
        assert_eq!(Vec::from_iter(agents.agents.iter().map(|it| &*it.host)), ["b", "c"]);
        assert_eq!(agents.versions, [Count { value: "0.3.0".into(), agents: 2 }]);
        let route =
            UnnamedRoute { route: "POST /{id}".into(), spans_per_second: 5.0, hosts: 2, busiest_host: "b".into() };
        assert_eq!(agents.unnamed_routes, [route]);
    }
}
