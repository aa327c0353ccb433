//! Whether a service whose failures lack their usual calls has failed by itself.
//!
//! A breaker opens on a call that went wrong, a bulkhead fills with calls that last, and a shard is withdrawn with its
//! instance. Each leaves a record. So the callees are cleared only if the records are whole and hold none of those.

use std::collections::{BTreeMap, BTreeSet};

use reqpath_records::{Name, Trouble};
use reqpath_store::Rollup;
use rustc_hash::FxHashMap;

use super::Inquiry;
use crate::change::{Contrast, Measure};
use crate::culprit::SURE_FROM;
use crate::evidence::{Edge, add_to};
use crate::flow::{FAILED, Series};
use crate::scale::*;
use crate::{Evidence, Steps};

/// By then a call that hangs is overdue, and its agent has said so.
const SETTLED_SECONDS: f64 = 5.0;

/// What takes further reads, and so is known only where it may clear a callee.
#[derive(Default)]
pub(crate) struct Alibis {
    /// The steps from which no record is missing.
    whole: Steps,
    /// By service: each instance's requests in each step.
    instances: BTreeMap<Name, Vec<Vec<f64>>>,
}

impl Evidence {
    /// The callees of those services that have begun to fail with no failed call.
    pub fn callees_to_clear(&self) -> BTreeSet<Name> {
        let mut own = BTreeMap::<Name, Vec<f64>>::new();
        for ((site, _), counts) in &self.failures {
            let Some(service) = self.party(site).service() else { continue };
            add_to(own.entry(service).or_insert_with(|| vec![0.0; counts.len()]), counts.iter().copied());
        }
        own.retain(|&service, counts| {
            self.timeline.period.sum(counts) >= SEVERAL
                && self.edges_from(service).iter().all(|edge| self.has_no_failed_call(edge))
                && Measure::of(counts, &self.requests).spell(&self.timeline, DOUBLED).is_some()
        });
        own.into_keys().flat_map(|service| self.edges_from(service)).filter_map(|edge| edge.callee.service()).collect()
    }

    pub fn note_whole_steps(&mut self, steps: Steps) {
        self.alibis.whole = steps;
    }

    /// The roll-ups are of this service's instances, and follow each other on the timeline.
    pub fn note_instances(&mut self, service: Name, rollups: &[Rollup]) {
        let (mut members, mut first) = (FxHashMap::default(), 0);
        for rollup in rollups {
            for cell in &rollup.members {
                let counts = members.entry(cell.member).or_insert_with(|| vec![0.0; self.timeline.seconds.len()]);
                counts[first + cell.step] += cell.requests.count() as f64;
            }
            first += rollup.steps.len();
        }
        self.alibis.instances.insert(service, members.into_values().collect());
    }

    fn has_no_failed_call(&self, edge: &Edge) -> bool {
        edge.flow.over(self.timeline.recent()).troubled(&FAILED).spans == 0.0
    }
}

impl Inquiry<'_> {
    /// Whether nothing can have held back this edge's calls in so many failed requests.
    pub(super) fn is_unhindered(&self, edge: &Edge, failures: f64) -> bool {
        let Evidence { timeline, alibis, .. } = self.evidence;
        let before = self.contrast.last_calm() & timeline.recent();
        let Some(last_calm) = before.last().filter(|_| !timeline.skips_incident) else { return false };
        // The first step holds good calls from before the failures, and the last may hold some from after. Those will do
        // only if the callee's own agent shows that it was there meanwhile.
        let mut later = self.contrast.hot.after(last_calm + 1);
        if edge.callee.service().is_none() {
            later = later.before(later.last().unwrap_or(0));
        }
        let goes_on = |series: &Series| {
            let made =
                series.per(|it| it.well(), &self.load_of(edge.caller)).change(Contrast { hot: later, calm: before });
            made.expected() < SEVERAL || made.now.amount > 0.0
        };
        let keeps_its_instances = |service| {
            let stopped = alibis.instances.get(&service)?.iter().filter(|counts| later.sum(counts) == 0.0);
            let per_second = stopped.map(|counts| before.sum(counts)).sum::<f64>() / timeline.length(before);
            Some(per_second * timeline.length(self.contrast.hot) < (1.0 - SURE_FROM) * failures)
        };
        // A fainter rise may be chance, and the calls that it lacks say nothing.
        failures >= SLIGHT * self.contrast.hot.sum(&self.load_of(edge.caller))
            && later.sum(&timeline.seconds) >= SETTLED_SECONDS
            && ((before | timeline.recent().after(last_calm)) - alibis.whole).is_empty()
            && [before, later].iter().all(|&steps| edge.flow.over(steps).well() >= SEVERAL)
            && edge.flow.work().all(goes_on)
            && edge.callee.service().is_none_or(|service| keeps_its_instances(service) == Some(true))
            && self.evidence.edges_from(edge.caller).iter().all(|edge| self.is_as_ever(edge))
    }

    fn is_as_ever(&self, edge: &Edge) -> bool {
        let (onset, calls) = (self.since_onset(), &edge.flow);
        let has_stalled = |series: &Series| !series.is_patient && series.stalls(0).rise(onset.contrast).gain() > 0.0;
        self.evidence.has_no_failed_call(edge)
            && !edge.is_unreadable()
            && calls.over(onset.contrast.hot).hidden.iter().sum::<f64>() == 0.0
            && onset.extra(calls, &[Trouble::Rejected, Trouble::Unproven]) == 0.0
            && self.hanging(calls) == 0.0
            && self.delay(calls).factor() < RISEN
            && !calls.series.iter().any(has_stalled)
            && self.refusals_at(edge) == 0.0
            && onset.failed_in(edge.callee) == 0.0
    }
}
