//! The check-ins that one node has had.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::ToSchema;

use crate::{Answer, CheckIn, Labels, RuleSets, UNNAMED_ROUTES_MAX};

const KEPT_FOR: Duration = Duration::from_secs(120);
/// Room for about 60,000 ordinary agents. Further ones get their rules, and are not listed.
const BYTES_MAX: usize = 64 << 20;
const BYTES_PER_ITEM: usize = 96;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RulesState {
    /// It could not read one of the cluster's sets, and obeys only the switches of that.
    Refused,
    /// It has yet to apply the present ones.
    Behind,
    /// It ships spans, and has not checked in with any node that answered: it is older than 0.3.0, or no live agent.
    #[default]
    Unknown,
    Current,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Agent {
    pub host: String,
    pub labels: BTreeMap<String, String>,
    pub version: String,
    pub kernel: String,
    /// `probed`, or why not.
    pub probes: String,
    pub is_capturing: bool,
    /// The numbers of the cluster's sets that it goes by.
    pub rules: Vec<u32>,
    pub rules_state: RulesState,
    pub refusal: Option<String>,
    /// Its own file lets the cluster only turn things off.
    pub is_restricted: bool,
    /// Of one core, over its last few seconds.
    pub cpu_percent: f32,
    pub memory_bytes: u64,
    /// Since its last check-in.
    pub silent_ms: u64,
    /// Spans a second, of its busiest routes that hide a word.
    pub unnamed_routes: BTreeMap<String, f32>,
}

#[derive(Default)]
pub struct Inventory {
    by_host: HashMap<String, (Instant, CheckIn)>,
    bytes: usize,
    swept: Option<Instant>,
}

fn bytes_of(
    CheckIn { host, labels, version, kernel, probes, received, applied, refusal, unnamed_routes, .. }: &CheckIn,
) -> usize {
    let texts = [host, host, version, kernel, probes].into_iter().chain(refusal).chain(unnamed_routes.keys());
    let texts = texts.chain(Labels::keys(labels)).chain(labels.values());
    texts.map(|text| text.len() + BYTES_PER_ITEM).sum::<usize>()
        + size_of_val(&received[..])
        + size_of_val(&applied[..])
}

impl Inventory {
    pub fn answer(&mut self, check_in: CheckIn, sets: &RuleSets) -> Answer {
        let has_them = sets.for_host(&check_in).map(|set| &set.id).eq(&check_in.received);
        let answer = if has_them { Answer::default() } else { Answer::of(sets, &check_in) };
        if self.swept.is_none_or(|swept| swept.elapsed() > KEPT_FOR) {
            self.by_host.retain(|_, (heard, _)| heard.elapsed() < KEPT_FOR);
            self.bytes = self.by_host.values().map(|(_, check_in)| bytes_of(check_in)).sum();
            self.swept = Some(Instant::now());
        }
        self.bytes -= self.by_host.remove(&check_in.host).map_or(0, |(_, before)| bytes_of(&before));
        if self.bytes < BYTES_MAX && check_in.unnamed_routes.len() <= UNNAMED_ROUTES_MAX {
            self.bytes += bytes_of(&check_in);
            self.by_host.insert(check_in.host.clone(), (Instant::now(), check_in));
        }
        answer
    }

    pub fn agents(&self, sets: &RuleSets) -> Vec<Agent> {
        let agent = |(heard, it): &(Instant, CheckIn)| {
            let wanted = || sets.for_host(it).map(|set| &set.id);
            Agent {
                host: it.host.clone(),
                labels: it.labels.clone(),
                version: it.version.clone(),
                kernel: it.kernel.clone(),
                probes: it.probes.clone(),
                is_capturing: it.is_capturing,
                rules: it.applied.iter().map(|id| id.number).collect(),
                rules_state: match () {
                    () if wanted().eq(&it.applied) => RulesState::Current,
                    () if wanted().eq(&it.received) && it.refusal.is_some() => RulesState::Refused,
                    () => RulesState::Behind,
                },
                refusal: it.refusal.clone(),
                is_restricted: it.is_restricted,
                cpu_percent: it.cpu_percent,
                memory_bytes: it.memory_bytes,
                silent_ms: heard.elapsed().as_millis() as u64,
                unnamed_routes: it.unnamed_routes.clone(),
            }
        };
        self.by_host.values().filter(|(heard, _)| heard.elapsed() < KEPT_FOR).map(agent).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rule_sets::tests::set;

    #[tokio::test(start_paused = true)]
    async fn rules_are_sent_once_and_the_list_follows_the_agent_until_it_has_long_been_silent() {
        let (mut inventory, mut sets) = (Inventory::default(), RuleSets::default());
        let mut agent = CheckIn { host: "web".into(), ..CheckIn::default() };
        let mut check_in = |agent: &CheckIn, sets: &RuleSets| {
            let rules = inventory.answer(agent.clone(), sets).rules;
            (rules.map(|sets| Vec::from_iter(sets.iter().map(|set| set.id))), inventory.agents(sets)[0].rules_state)
        };
        assert_eq!(check_in(&agent, &sets), (None, RulesState::Current));
        sets.obey(set("", "1"));
        let (sent, state) = check_in(&agent, &sets);
        assert_eq!(state, RulesState::Behind);
        (agent.received, agent.refusal) = (sent.unwrap(), Some("line 1".into()));
        assert_eq!(check_in(&agent, &sets), (None, RulesState::Refused));
        (agent.applied, agent.refusal) = (agent.received.clone(), None);
        assert_eq!(check_in(&agent, &sets), (None, RulesState::Current));
        assert_eq!(check_in(&agent, &RuleSets::default()), (Some(Vec::new()), RulesState::Behind));
        tokio::time::sleep(KEPT_FOR).await;
        assert_eq!(inventory.agents(&sets), []);
    }

    #[test]
    fn past_its_memory_it_lists_no_more_agents_and_still_sends_them_their_rules() {
        let (mut inventory, mut sets) = (Inventory::default(), RuleSets::default());
        sets.obey(set("", "1"));
        for host in 0..100 {
            let agent = CheckIn { host: host.to_string(), kernel: "x".repeat(BYTES_MAX / 64), ..CheckIn::default() };
            assert!(inventory.answer(agent, &sets).rules.is_some());
        }
        assert_eq!(inventory.by_host.len(), 64);
    }
}
