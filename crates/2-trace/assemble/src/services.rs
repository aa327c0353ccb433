//! Which services call a monitored host, learned from a sample of the joined calls.

use reqpath_records::{Name, SECOND_NS};

use crate::dense_map::DenseMap;

/// A service that has served this long, and made no such call, is taken to make none.
const LEAF_AFTER_NS: i64 = 5 * SECOND_NS;
const CALLEES_MAX: usize = 256;

#[derive(Clone, Default)]
pub(crate) struct Services(DenseMap<Name, Service>);

#[derive(Clone)]
struct Service {
    first_seen_ns: i64,
    last_seen_ns: i64,
    callees: Vec<Name>,
}

impl Services {
    pub fn learn(&mut self, [caller, callee]: [Name; 2], time_ns: i64) {
        for (name, callee) in [(caller, Some(callee)), (callee, None)] {
            let new = Service { first_seen_ns: time_ns, last_seen_ns: time_ns, callees: Vec::new() };
            let service = self.0.get_or_insert_with(name, || new);
            service.last_seen_ns = time_ns;
            let is_news = |callee: &Name| service.callees.len() < CALLEES_MAX && !service.callees.contains(callee);
            service.callees.extend(callee.filter(is_news));
        }
    }

    pub fn callees(&self, name: Name) -> &[Name] {
        self.0.get(name).map_or(&[], |service| &service.callees)
    }

    /// No callee would ever show that one of its calls went unrecorded.
    pub fn is_leaf(&self, name: Name) -> bool {
        self.0
            .get(name)
            .is_some_and(|it| it.callees.is_empty() && it.last_seen_ns.saturating_sub(it.first_seen_ns) > LEAF_AFTER_NS)
    }

    pub fn forget_before(&mut self, time_ns: i64) {
        self.0.retain(|_, service| service.last_seen_ns >= time_ns);
    }
}
