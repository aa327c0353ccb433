//! In an overload the live pipeline passes over the same times on every host, and does not read their batches.

use std::ops::Range;

use reqpath_assemble::WAIT_NS;
use reqpath_link::{HostLinker, Library, Options};
use reqpath_records::{Batch, ClockAnchor, Fragment, Lapse, Linked, SECOND_NS, Span, Uncovered};

use super::job::{Cutoff, Job, Linker, link};
use super::name_clash::NameClash;
use super::{Host, HostStates, Moment};
use crate::host_states::{BATCH_GAP_NS_MAX, Stored};

/// A linker leaves to the backlog pipeline what began this soon after a skip, having missed the first calls of open
/// requests.
const WARM_UP_NS: i64 = SECOND_NS / 4;
/// A host that is further from the middle one has its own reasons.
const SPREAD_NS: i64 = 6 * SECOND_NS;

/// Where a host's next job lies among the skips.
pub(crate) struct Stretch {
    /// The end of the skip that the host has reached, and the start of the next.
    pub within_ns: Range<i64>,
    /// How many of its next batches lie in that skip.
    pub skipped: usize,
}

impl Host {
    pub(crate) fn stretch(&self, skips_ns: &[Range<i64>]) -> Stretch {
        let linked_ns = self.work.linked_ns();
        let (reached, ahead) =
            skips_ns.split_at(skips_ns.partition_point(|it| it.start <= linked_ns.unwrap_or(i64::MIN)));
        let within_ns = reached.last().map_or(i64::MIN, |it| it.end)..ahead.first().map_or(i64::MAX, |it| it.start);
        // A batch that seems later than that may have a wrong clock.
        let is_skipped = |it: &&Stored| linked_ns.is_some() && it.reach_ns() < within_ns.start && it.late_ns < WAIT_NS;
        Stretch { skipped: self.own_batches().take_while(is_skipped).count(), within_ns }
    }
}

/// See [`Pacing::front_ns`](reqpath_catalog::Pacing::front_ns). The middle host moves by whole steps, and this does not.
pub(crate) fn front_ns(host_states: &HostStates, skips_ns: &[Range<i64>], median_ns: i64, now: Moment) -> Option<i64> {
    let closed_up = |ns: i64| {
        skips_ns.iter().fold(ns, |sum, it| sum.saturating_add(it.end.saturating_sub(it.start.max(ns)).max(0)))
    };
    let (median_ns, mut sum, mut weights) = (closed_up(median_ns), 0.0, 0.0);
    for Host { work, .. } in host_states
        .hosts
        .values()
        .filter(|host_state| host_state.is_live(now.read_at) && !host_state.work.pace.is_hot())
    {
        let lead_ns = closed_up(work.linked_ns().unwrap_or(0)).saturating_sub(median_ns);
        let weight = if (-SPREAD_NS..SPREAD_NS).contains(&lead_ns) { 1.0 + work.pace.spans_per_s() } else { 0.0 };
        (sum, weights) = (sum + weight * lead_ns as f32, weights + weight);
    }
    (weights > 0.0).then(|| median_ns + (sum / weights) as i64)
}

/// Takes a job's linker across a skip, or into its live window.
#[derive(Default)]
pub(crate) struct Seam {
    from_ns: i64,
    has_unread: bool,
    /// The last of the job's first batches that lie in the skip, without its spans.
    pub early: Option<Batch>,
    overshoot: Option<Uncovered>,
    /// What the matcher held, and no assembler has heard of.
    left: Vec<Span>,
}

impl Seam {
    pub fn new(job: &Job) -> Self {
        Seam { from_ns: job.from_ns, has_unread: job.unread > 0, ..Seam::default() }
    }

    /// Whether the matcher is to have this batch. `is_first` says that it has none of the job's yet.
    pub fn admits(&mut self, stored: &Stored, batch: &mut Batch, is_first: bool, linker: &mut Linker) -> bool {
        let &mut Batch { watermark_ns, anchor, .. } = batch;
        let early_ns = anchor.map_or(0, |_| self.from_ns.saturating_sub(batch.cluster_watermark_ns()));
        // Its clock may have been set back meanwhile.
        linker.foreign.take_if(|_| is_first && self.has_unread && self.early.is_none());
        let started_by_ns = watermark_ns.saturating_add(WARM_UP_NS / 2);
        let foreign = linker.foreign.get_or_insert(Cutoff { before_ordinal: 0, started_by_ns });
        if early_ns > 0 || stored.marks.is_foreign {
            let after_ns = if early_ns > 0 { early_ns.saturating_add(WARM_UP_NS) } else { 0 };
            foreign.before_ordinal = stored.ordinals.end;
            foreign.started_by_ns = watermark_ns.saturating_add(after_ns).max(foreign.started_by_ns);
        }
        if early_ns > 0 {
            (batch.spans, batch.open) = Default::default();
            self.early = is_first.then(|| batch.clone()).or(self.early.take());
        } else if is_first && self.has_unread && self.early.is_none() {
            // A wrong clock has put it in the skip, so those that were passed over may have lain beyond that too.
            let period = Uncovered::within(watermark_ns.saturating_sub(WAIT_NS), watermark_ns);
            self.overshoot = Some(Uncovered { lapse: Lapse::Missing, anchor, ..period });
        }
        !(is_first && early_ns > 0)
    }

    /// The matcher drops its spans undecided, since it would learn wrongly from requests that are cut short.
    pub fn break_off(&mut self, Job { host, linker, untold, .. }: &mut Job) {
        if self.has_unread || self.early.is_some() {
            let matcher = std::mem::replace(&mut linker.matcher, HostLinker::new(*host, Options::default()));
            (linker.matcher, linker.name_clash) =
                (matcher.without_spans(), NameClash::after(linker.name_clash.clashing_agents()));
            self.left = std::mem::take(untold).to_vec();
        }
        if let Some(&Batch { watermark_ns, anchor: Some(anchor), .. }) = self.early.as_ref() {
            linker.matcher.resume_from(watermark_ns, anchor);
        }
    }

    /// The host's progress goes on within a skip, or it would pass for silent.
    pub fn add_to(self, linked: &mut Linked, is_within: bool) {
        if let Some(batch) = self.early.filter(|_| is_within) {
            *linked = link(&mut HostLinker::new(batch.host, Options::default()), &[batch], false, &Library::default());
        }
        let (open, ended): (Vec<_>, Vec<_>) = self.left.into_iter().partition(|span| span.end_ns.is_none());
        linked.fragments.extend(ended.into_iter().map(|span| Fragment::Unmatched { span }));
        linked.unfinished.extend(open);
        linked.progress.uncovered.extend(self.overshoot);
    }
}

/// For a pipeline's first batch of a host. If that begins a run, its agent was away as the live window began, however
/// briefly.
pub(crate) fn left_off_before_run(first: &Batch) -> Option<(i64, ClockAnchor)> {
    let run = first.coverage.as_ref().filter(|coverage| coverage.from_ns == coverage.began_ns)?;
    Some((run.began_ns.saturating_sub(BATCH_GAP_NS_MAX), first.anchor?))
}
