//! Offsets between clocks from joined calls: a spanning forest of the tightest samples.

use reqpath_records::{Name, Span};
use rustc_hash::FxHashMap;

/// What one call says of two clocks: the callee's reads `offset_ns ± uncertainty_ns` more than the caller's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ClockSample {
    /// The caller, then the callee.
    pub hosts: [Name; 2],
    pub offset_ns: i64,
    pub uncertainty_ns: i64,
}

impl ClockSample {
    /// Only a call that was answered orders all four of its times.
    pub fn of(client: &Span, server: &Span) -> Option<Self> {
        let hosts = [client.instance.host(), server.instance.host()];
        let at_most_ns = server.start_ns.checked_sub(client.start_ns)?;
        let at_least_ns = server.end_ns?.checked_sub(client.end_ns?)?;
        let uncertainty_ns = at_most_ns.checked_sub(at_least_ns)? / 2;
        let was_answered = client.error == Some(false) || client.opaque && !client.failed();
        let is_sound = hosts[0] != hosts[1] && was_answered && server.end_ns >= Some(server.start_ns);
        (is_sound && uncertainty_ns >= 0).then(|| ClockSample {
            hosts,
            offset_ns: at_least_ns + uncertainty_ns,
            uncertainty_ns,
        })
    }
}

/// A host's clock against the first host of its group.
pub(crate) struct Relative {
    pub host: Name,
    pub offset_ns: i64,
    /// Of its tightest sample.
    pub uncertainty_ns: i64,
}

/// Leaves only the forest in `samples`, and returns the groups of hosts that it connects.
pub(crate) fn solve(samples: &mut Vec<ClockSample>) -> Vec<Vec<Relative>> {
    samples.sort_by_key(|sample| sample.uncertainty_ns);
    let mut groups: Vec<Vec<Relative>> = Vec::new();
    let mut places: FxHashMap<Name, (usize, usize)> = FxHashMap::default();
    samples.retain(|sample| {
        let [caller, callee] = sample.hosts.map(|host| {
            *places.entry(host).or_insert_with(|| {
                groups.push(vec![Relative { host, offset_ns: 0, uncertainty_ns: sample.uncertainty_ns }]);
                (groups.len() - 1, 0)
            })
        });
        if caller.0 == callee.0 {
            return false;
        }
        let offset_at = |(group, index): (usize, usize)| groups[group][index].offset_ns;
        let callee_shift_ns = offset_at(caller).saturating_add(sample.offset_ns).saturating_sub(offset_at(callee));
        let (larger, smaller, shift_ns) = if groups[caller.0].len() >= groups[callee.0].len() {
            (caller.0, callee.0, callee_shift_ns)
        } else {
            (callee.0, caller.0, callee_shift_ns.saturating_neg())
        };
        for member in std::mem::take(&mut groups[smaller]) {
            places.insert(member.host, (larger, groups[larger].len()));
            groups[larger].push(Relative { offset_ns: member.offset_ns.saturating_add(shift_ns), ..member });
        }
        true
    });
    groups.retain(|group| !group.is_empty());
    groups
}
