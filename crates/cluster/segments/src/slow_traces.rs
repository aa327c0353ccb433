//! Which traces of an incident were slow. They are kept as long as failed ones.

use reqpath_records::Name;
use serde::{Deserialize, Serialize};

use crate::Bounds;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SlowTraces {
    pub start_ns: Bounds,
    /// A root that took longer than this was slow, unless its service and method have a bound of their own.
    pub usual_ns: i64,
    pub usual_by_entry_ns: Vec<([Name; 2], i64)>,
}

impl SlowTraces {
    /// Takes the other's bounds where they are lower.
    pub fn lower_to(&mut self, other: &Self) {
        self.usual_ns = self.usual_ns.min(other.usual_ns);
        for (entry, usual_ns) in &mut self.usual_by_entry_ns {
            let others = other.usual_by_entry_ns.iter().find(|it| it.0 == *entry);
            *usual_ns = others.map_or(*usual_ns, |it| it.1.min(*usual_ns));
        }
    }

    /// A root with no end counts as slow.
    pub fn hold(&self, entry: [Name; 2], start_ns: i64, duration_ns: Option<i64>) -> bool {
        let usual_ns = || self.usual_by_entry_ns.iter().find(|it| it.0 == entry).map_or(self.usual_ns, |it| it.1);
        self.start_ns.holds(start_ns) && duration_ns.is_none_or(|duration_ns| duration_ns > usual_ns())
    }
}
