//! What the other workers are told of one host, when its [cohort](crate::coverage::Watermarks) does not say it all.

use reqpath_records::{ClockAnchor, HostProgress, Name, Uncovered};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub host: Name,
    /// On the host's clock. Every span that began before it has sent a stub.
    pub reported_ns: i64,
    /// How far the host's linking trails that.
    pub unlinked_s: u32,
    /// Since its worker heard this.
    pub age_ns: i64,
    /// The host goes by this one of its worker's cohorts from now on.
    pub cohort: Option<u8>,
    /// As in [`HostProgress`], like the rest.
    pub anchor: Option<ClockAnchor>,
    pub last: bool,
    pub is_declared: bool,
    pub uncovered: Vec<Uncovered>,
    /// It follows the rest of the [news](crate::coverage::News).
    #[serde(skip)]
    pub tenure: u64,
}

impl Progress {
    pub fn of(progress: &HostProgress, unlinked_s: u32) -> Self {
        let &HostProgress { host, linked_ns: reported_ns, anchor, last, is_declared, tenure, .. } = progress;
        let (age_ns, cohort, uncovered) = (0, None, progress.uncovered.clone());
        Progress { host, reported_ns, unlinked_s, age_ns, cohort, anchor, last, is_declared, uncovered, tenure }
    }

    /// The cluster time up to which the host has reported, by its anchor alone.
    pub fn by_anchor_ns(&self) -> i64 {
        self.reported_ns.saturating_sub(self.anchor.map_or(0, |anchor| anchor.offset_ns))
    }
}
