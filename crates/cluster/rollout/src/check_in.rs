//! What an agent posts as JSON, and the node's answer.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Labels, RuleSet, RuleSetId, RuleSets};

pub const CHECK_IN_PATH: &str = "/api/agent";
/// New rules arrive within 10 s even if the first node that is asked does not answer.
pub const CHECK_IN_INTERVAL: Duration = Duration::from_secs(4);
pub const UNNAMED_ROUTES_MAX: usize = 10;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct CheckIn {
    pub host: String,
    /// From the host's own options and file, so that no rule can change which rules it gets.
    pub labels: Labels,
    pub version: String,
    pub kernel: String,
    /// `probed`, or why not.
    pub probes: String,
    pub is_capturing: bool,
    /// The sets that it was last sent, and those that it goes by. They differ if it has refused one.
    pub received: Vec<RuleSetId>,
    pub applied: Vec<RuleSetId>,
    pub refusal: Option<String>,
    /// With this, the answer leaves out the texts that the agent has received, and any beyond so many bytes.
    pub text_bytes_max: Option<usize>,
    /// The host's own file lets the cluster only turn things off.
    pub is_restricted: bool,
    pub cpu_percent: f32,
    pub memory_bytes: u64,
    /// Spans a second, of the busiest routes that hide a word.
    pub unnamed_routes: BTreeMap<String, f32>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Answer {
    /// All that apply to the host, the most specific first. `None` if the agent has received just those.
    pub rules: Option<Vec<RuleSet>>,
    /// Those among them whose text is left out.
    pub withheld: Vec<RuleSetId>,
}

impl Answer {
    /// The shortest texts go first, so that a switch never waits behind a fleet's routes.
    pub(crate) fn of(sets: &RuleSets, check_in: &CheckIn) -> Answer {
        let mut by_length = Vec::from_iter(sets.for_host(check_in));
        by_length.sort_by_key(|set| set.text.len());
        let mut bytes = 0;
        let is_withheld = |set: &&RuleSet| {
            check_in.text_bytes_max.is_some_and(|bytes_max| {
                let is_received = check_in.received.contains(&set.id);
                bytes += if is_received { 0 } else { set.text.len() };
                is_received || bytes > bytes_max
            })
        };
        let withheld = Vec::from_iter(by_length.into_iter().filter(is_withheld).map(|set| set.id));
        let sent = |set: &RuleSet| {
            let text = if withheld.contains(&set.id) { String::new() } else { set.text.clone() };
            RuleSet { id: set.id, labels: set.labels.clone(), text }
        };
        Answer { rules: Some(sets.for_host(check_in).map(sent).collect()), withheld }
    }
}
