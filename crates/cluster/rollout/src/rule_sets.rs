//! The rules files that an operator has given the cluster, each for the hosts that have some labels.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::CheckIn;

/// Takes an operator's orders that are too large for the usual route.
pub const RULES_ORDER_PATH: &str = "/api/operator/rules";
/// Of all sets together. Every node holds them, and each change goes to every agent that it concerns.
pub const RULES_BYTES_MAX: usize = 512 << 10;
const SETS_MAX: usize = 64;
const CHANGES_KEPT: usize = 10;

pub type Labels = BTreeMap<String, String>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleSetId {
    pub number: u32,
    /// A restored cluster gives its numbers out again.
    digest: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RuleSet {
    pub id: RuleSetId,
    /// A host must have all of these. Its name is the label `host`.
    pub labels: Labels,
    pub text: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RulesOrder {
    /// Replaces the set for just these labels, or with no text removes it.
    Set { labels: Labels, text: Option<String> },
    /// Takes back the last change. It is named, since an order is given again when its answer is lost.
    Undo { change: u32 },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RuleSets {
    /// The most labels first, and then the newest.
    sets: Vec<RuleSet>,
    changes: VecDeque<Change>,
    last_number: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Change {
    number: u32,
    labels: Labels,
    before: Option<RuleSet>,
}

impl RuleSets {
    pub fn is_unused(&self) -> bool {
        self.last_number == 0
    }

    pub fn all(&self) -> &[RuleSet] {
        &self.sets
    }

    pub fn last_change(&self) -> Option<u32> {
        self.changes.back().map(|change| change.number)
    }

    pub fn for_host<'a>(&'a self, CheckIn { host, labels, .. }: &'a CheckIn) -> impl Iterator<Item = &'a RuleSet> {
        let has =
            move |(key, value): (&String, &String)| labels.get(key).or((key == "host").then_some(host)) == Some(value);
        self.sets.iter().filter(move |set| set.labels.iter().all(has))
    }

    pub fn check(&self, order: &RulesOrder) -> Result<(), String> {
        match order {
            RulesOrder::Set { labels, text: Some(text) } => {
                let others = self.sets.iter().filter(|set| set.labels != *labels);
                if others.clone().count() >= SETS_MAX {
                    return Err(format!("a cluster has at most {SETS_MAX} sets of rules"));
                }
                let bytes = others.map(|set| set.text.len()).sum::<usize>() + text.len();
                if bytes > RULES_BYTES_MAX {
                    return Err(format!(
                        "all sets of rules together would have {bytes} bytes, and may have {RULES_BYTES_MAX}"
                    ));
                }
                Ok(())
            }
            RulesOrder::Undo { change } if self.last_change() > Some(*change) => {
                Err("the rules have been changed again meanwhile".into())
            }
            _ => Ok(()),
        }
    }

    /// An order that fails its check, or that has been obeyed already, changes nothing.
    pub fn obey(&mut self, order: RulesOrder) {
        if self.check(&order).is_err() {
            return;
        }
        match order {
            RulesOrder::Set { labels, text } => {
                if self.sets.iter().find(|set| set.labels == labels).map(|set| &set.text) == text.as_ref() {
                    return;
                }
                self.last_number += 1;
                let number = self.last_number;
                let id = |text: &str| RuleSetId { number, digest: xxh3_64(text.as_bytes()) };
                let before =
                    self.replace(&labels, text.map(|text| RuleSet { id: id(&text), labels: labels.clone(), text }));
                self.changes.push_back(Change { number, labels, before });
                self.changes.drain(..self.changes.len().saturating_sub(CHANGES_KEPT));
            }
            RulesOrder::Undo { change } => {
                if let Some(Change { labels, before, .. }) = self.changes.pop_back_if(|last| last.number == change) {
                    self.replace(&labels, before);
                }
            }
        }
    }

    fn replace(&mut self, labels: &Labels, set: Option<RuleSet>) -> Option<RuleSet> {
        let before = self.sets.iter().position(|set| set.labels == *labels).map(|at| self.sets.remove(at));
        self.sets.extend(set);
        self.sets.sort_by_key(|set| Reverse((set.labels.len(), set.id.number)));
        before
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn labels(pairs: &str) -> Labels {
        pairs
            .split_whitespace()
            .filter_map(|pair| pair.split_once('='))
            .map(|(key, value)| (key.into(), value.into()))
            .collect()
    }

    pub fn set(pairs: &str, text: &str) -> RulesOrder {
        RulesOrder::Set { labels: labels(pairs), text: Some(text.into()) }
    }

    fn texts(sets: &RuleSets, host: &str, pairs: &str) -> String {
        let check_in = CheckIn { host: host.into(), labels: labels(pairs), ..CheckIn::default() };
        sets.for_host(&check_in).map(|set| set.text.as_str()).collect()
    }

    #[test]
    fn a_host_gets_every_set_whose_labels_it_has_with_the_most_specific_first() {
        let mut sets = RuleSets::default();
        [set("zone=a os=old", "1"), set("", "2"), set("zone=a", "3"), set("host=web", "4")]
            .into_iter()
            .for_each(|it| sets.obey(it));
        assert_eq!(texts(&sets, "web", "zone=a os=old"), "1432");
        assert_eq!(texts(&sets, "db", "zone=a"), "32");
        assert_eq!(texts(&sets, "db", "zone=b os=old"), "2");
    }

    #[test]
    fn changes_are_undone_one_by_one_and_an_order_that_comes_twice_counts_once() {
        let mut sets = RuleSets::default();
        let removal = RulesOrder::Set { labels: labels(""), text: None };
        for order in [set("", "1"), set("", "2"), removal] {
            [order.clone(), order].into_iter().for_each(|it| sets.obey(it));
        }
        for expected in ["2", "1", ""] {
            let undo = RulesOrder::Undo { change: sets.last_change().unwrap() };
            [undo.clone(), undo].into_iter().for_each(|it| sets.obey(it));
            assert_eq!(texts(&sets, "web", ""), expected);
        }
        assert_eq!(sets.last_change(), None);
    }

    #[test]
    fn an_undo_that_a_later_change_has_overtaken_and_too_many_bytes_are_refused() {
        let mut sets = RuleSets::default();
        [set("", "1"), set("", "2")].into_iter().for_each(|it| sets.obey(it));
        for order in [RulesOrder::Undo { change: 1 }, set("zone=a", &"x".repeat(RULES_BYTES_MAX))] {
            assert!(sets.check(&order).is_err());
            sets.obey(order);
            assert_eq!(texts(&sets, "web", "zone=a"), "2");
        }
        assert_eq!(sets.check(&set("", &"x".repeat(RULES_BYTES_MAX))), Ok(()));
    }
}
