//! What every seat is told of a host.

use reqpath_records::{ClockAnchor, HostProgress, Name};
use serde::{Deserialize, Serialize};

/// How far a host has been linked is rounded down, to about a millisecond.
pub(crate) const LINKED_SHIFT: u32 = 20;

pub(crate) struct Progress {
    pub host: Name,
    /// As in [`HostProgress`], like the next two.
    pub linked_ns: i64,
    pub anchor: Option<ClockAnchor>,
    pub last: bool,
    pub blind: Vec<Blind>,
}

/// A time on the host's clock in which its agent may have missed spans.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Blind {
    pub from_ns: i64,
    pub until_ns: i64,
    /// The agent did not run at all.
    pub is_pause: bool,
}

impl Progress {
    pub fn of(progress: &HostProgress) -> Self {
        let &HostProgress { host, linked_ns, anchor, lossy_ns, paused_ns, last, .. } = progress;
        let blind = [(paused_ns, true), (lossy_ns, false)]
            .into_iter()
            .filter_map(|(period, is_pause)| period.map(|(from_ns, until_ns)| Blind { from_ns, until_ns, is_pause }));
        Progress { host, linked_ns: linked_ns >> LINKED_SHIFT << LINKED_SHIFT, anchor, last, blind: blind.collect() }
    }
}
