//! Given-up calls that their hosts' owners no longer keep. A worker that takes over a join partition is not told of
//! those, so it must not take a request that one of them may have made for a user's.

use std::collections::BTreeMap;

use reqpath_records::{Name, REQUEST_NS_MAX};
use serde::{Deserialize, Serialize};

/// Further methods count as any.
const METHODS_MAX: usize = 1024;

/// The cluster time by which the last such call of each method had ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ForgottenCalls(BTreeMap<Option<Name>, i64>);

impl ForgottenCalls {
    pub fn note(&mut self, method: Name, ended_ns: i64) {
        self.insert(Some(method), ended_ns);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// No request that is still open began before these ended.
    pub fn tidy(&mut self, horizon_ns: i64) {
        self.0.retain(|_, ended_ns| horizon_ns.saturating_sub(*ended_ns) < 2 * REQUEST_NS_MAX);
    }

    /// Whether a call of that method, or else of any, may have been open at this time.
    pub fn may_have(&self, method: Option<Name>, time_ns: i64) -> bool {
        match method {
            Some(_) => self.0.get(&method).max(self.0.get(&None)) >= Some(&time_ns),
            None => self.0.values().any(|&ended_ns| ended_ns >= time_ns),
        }
    }

    pub fn merge(&mut self, other: &ForgottenCalls) {
        other.0.iter().for_each(|(&method, &ended_ns)| self.insert(method, ended_ns));
    }

    fn insert(&mut self, method: Option<Name>, ended_ns: i64) {
        let method = method.filter(|_| self.0.len() < METHODS_MAX || self.0.contains_key(&method));
        self.0.entry(method).and_modify(|ns| *ns = ended_ns.max(*ns)).or_insert(ended_ns);
    }
}
