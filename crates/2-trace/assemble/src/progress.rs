//! What every seat is told of a host.

use reqpath_records::{ClockAnchor, HostProgress, Name, Uncovered};

/// How far a host has reported is rounded down, to about a millisecond.
pub(crate) const REPORTED_SHIFT: u32 = 20;

pub(crate) struct Progress {
    pub host: Name,
    /// On the host's clock. Every span that began before it has sent a stub.
    pub reported_ns: i64,
    /// How far the host's linking trails that.
    pub unlinked_s: u32,
    /// As in [`HostProgress`], like the rest.
    pub anchor: Option<ClockAnchor>,
    pub last: bool,
    pub is_declared: bool,
    pub uncovered: Vec<Uncovered>,
}

impl Progress {
    pub fn of(progress: &HostProgress, unlinked_s: u32) -> Self {
        let &HostProgress { host, linked_ns, anchor, last, is_declared, ref uncovered, .. } = progress;
        let reported_ns = linked_ns >> REPORTED_SHIFT << REPORTED_SHIFT;
        Progress { host, reported_ns, unlinked_s, anchor, last, is_declared, uncovered: uncovered.clone() }
    }
}
