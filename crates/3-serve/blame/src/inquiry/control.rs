//! Whether a failed call is why its request failed.
//!
//! A trace names one place, though its request may have met two faults. So it proves nothing by itself: the requests with such
//! a call must fare worse than those without, at the same time. Where all have one, nothing else may be wrong with the caller.

use std::collections::BTreeSet;

use reqpath_records::Kind;
use reqpath_store::figures::{Figures, Site};

use super::breakers::STALL_CLASS;
use super::{Complaint, Inquiry};
use crate::change::{Change, Sample, largest};
use crate::culprit::SURE_FROM;
use crate::evidence::Edge;
use crate::flow::FAILED;
use crate::scale::*;
use crate::{Doubt, Fault, Party, Steps};

/// The failed calls whose requests failed too.
fn fatal(calls: &Figures) -> f64 {
    let failed = calls.troubled(&FAILED);
    failed.spans - failed.passed
}

pub(super) fn are_survived(calls: &Figures) -> bool {
    let failed = calls.troubled(&FAILED);
    failed.passed > 0.0 && failed.passed >= (1.0 - MOST) * failed.spans
}

/// Whether the same requests may use both.
fn share_requests(one: &Edge, other: &Edge) -> bool {
    one.parents.is_empty() || other.parents.is_empty() || one.parents.keys().any(|it| other.parents.contains_key(it))
}

impl<'a> Inquiry<'a> {
    /// The edge above a first failure whose failed calls are not shown to have failed these requests, and what else may have.
    pub(super) fn unproven_on_the_way(&self, site: &Site, requests: f64) -> Option<(&'a Edge, Doubt)> {
        let named = self.evidence.party(site);
        let (hot, mut party, mut passed) = (self.contrast.hot, named, BTreeSet::new());
        while passed.insert(party) {
            let in_hot = |edge: &&Edge| fatal(&edge.flow.over(hot));
            // A failed call tells whose it was. Another caller's calls to the same callee are other requests'.
            let is_on_the_way =
                |edge: &&Edge| party != named || site.kind == Kind::Server || edge.caller == site.service;
            let edge = largest(self.evidence.edges_to(party).filter(is_on_the_way), in_hot)
                .filter(|it| in_hot(it) >= SOME * requests)?;
            let rival = self.troubled_beside(edge, named, requests);
            party = Party::Service(edge.caller);
            if self.may_have_failed_anyway(edge, rival.is_some()) || self.are_survived_without_control(edge) {
                return Some((edge, rival.map_or(Doubt::OtherEnd(party), Doubt::Beside)));
            }
        }
        None
    }

    /// Whether half of the requests with a failed call may have failed without it. Two faults can come and go together, so
    /// each step is held against its own good calls.
    fn may_have_failed_anyway(&self, edge: &Edge, has_rival: bool) -> bool {
        let (hot, mut anyway, mut lost_survivors) = (self.contrast.hot, 0.0, 0.0);
        let share_in = |step| self.failing_after_good_calls(edge, step);
        for step in hot.iter() {
            let calls = edge.flow.at(step);
            let (failed, fatal) = (calls.troubled(&FAILED), fatal(&calls));
            // A step in which they begin or end holds good calls from before or after, so its neighbours must agree.
            let beside = hot.iter().filter(|&it| it.abs_diff(step) == 1 && edge.flow.at(it).spans >= SEVERAL);
            let beside = beside.map(|it| share_in(it).unwrap_or(1.0)).reduce(f64::max).unwrap_or(1.0);
            match share_in(step) {
                Some(share) => {
                    let at_most = share.max(beside);
                    anyway += fatal.min(failed.spans * if has_rival { at_most } else { share });
                    lost_survivors += fatal - at_most * failed.spans;
                }
                None if has_rival || failed.passed > calls.well() && are_survived(&calls) => anyway += fatal,
                None => {}
            }
        }
        // Where most requests fail of something else, it shows in those that should have gone well.
        let calls = edge.flow.over(hot);
        let is_needed = lost_survivors >= MANY.max(FAR * calls.troubled(&FAILED).passed);
        anyway > HALF * fatal(&calls) && !is_needed
    }

    /// The share of one step's good calls whose requests failed, if there are enough. A breaker's failures have no call.
    fn failing_after_good_calls(&self, edge: &Edge, step: usize) -> Option<f64> {
        let calls = edge.flow.at(step);
        let well = Some(calls.well()).filter(|&well| well >= FEW.max(TENTH * calls.troubled(&FAILED).spans))?;
        let requests = self.evidence.served.get(&edge.caller).map(|it| it.at(step)).unwrap_or_default();
        let others = (requests.troubled(&FAILED).spans - fatal(&calls)).min(well - requests.well());
        Some(others.max(0.0) / well)
    }

    /// If many requests survive a failed call, it is the cause only where those without one clearly fail far less often.
    fn are_survived_without_control(&self, edge: &Edge) -> bool {
        let (hot, calls) = (self.contrast.hot, edge.flow.over(self.contrast.hot));
        let (failed, own) = (calls.troubled(&FAILED), self.failures_in(edge.caller, &["own_error"]));
        // Its first step holds good calls from before the failures.
        let later = hot.first().map_or(Steps::default(), |first| hot.after(first));
        let has_control = edge.flow.over(later).well() >= SEVERAL
            || hot.len() == 1 && !self.failures_were_borne(&edge.flow) && calls.well() >= failed.passed;
        let change =
            Change { now: Sample::count(fatal(&calls), failed.spans), usual: Sample::count(own, calls.well()) };
        failed.passed >= FEW && are_survived(&calls) && !(has_control && change.rose(DOUBLED, LIKELY))
    }

    /// Another callee of the same requests that is in trouble, and has failed or lost as many calls. They may have got past
    /// the call that their traces name, and failed at that callee's breaker.
    fn troubled_beside(&self, edge: &'a Edge, named: Party, requests: f64) -> Option<Party> {
        let (load, onset) = (self.load_of(edge.caller), self.since_onset());
        let is_cut_off = |other: &&Edge| {
            let lost = -other.flow.per(|it| it.spans, &load).change(self.contrast).excess();
            let failed = onset.extra(&other.flow, &FAILED);
            let has_stalled = || other.flow.stalls(STALL_CLASS).rise(onset.contrast).gain() > 0.0;
            lost + failed >= SURE_FROM * requests && (failed > 0.0 || self.hanging(&other.flow) > 0.0 || has_stalled())
        };
        let passes_it_on = |other: &Edge| {
            let above = |it: &Edge| {
                other.callee.service().is_some_and(|callee| self.evidence.upstream(it.caller).contains(&callee))
            };
            other.callee == named || self.evidence.edges_to(named).any(above)
        };
        let fallen = self.evidence.siblings(edge).filter(|it| self.pace(&it.flow).factor() <= HALF);
        fallen.filter(is_cut_off).find(|it| share_requests(edge, it) && !passes_it_on(it)).map(|it| it.callee)
    }

    /// The converse: what may be wrong with a callee, if the failures that traces leave with its caller hold failed calls to it.
    ///
    /// A trace passes over an error that requests usually survive, though its retry failed too. And calls that were failing
    /// in the baseline give no lead.
    pub(super) fn may_have_failed_them(&self, edge: &'a Edge, complaint: Complaint) -> Option<Fault> {
        let Complaint::Failures(_) = complaint else { return None };
        let (hot, own) = (self.contrast.hot, self.failures_in(edge.caller, &["own_error"]));
        let (calls, requests) = (edge.flow.over(hot), self.evidence.served.get(&edge.caller)?.over(hot));
        let all = requests.troubled(&FAILED).spans;
        let are_held = own > 0.0 && fatal(&calls) - (all - own).max(0.0) >= FEW.max((1.0 - SURE_FROM) * own);
        self.fault_with_failures(edge).filter(|_| are_held)
    }

    /// How an edge's calls fail, if that goes with the failure of their requests. Good requests hold those of a dead optional
    /// callee just as often.
    pub(super) fn fault_with_failures(&self, edge: &'a Edge) -> Option<Fault> {
        let hot = self.contrast.hot;
        let (calls, requests) = (edge.flow.over(hot), self.evidence.served.get(&edge.caller)?.over(hot));
        let [failed, all] = [&calls, &requests].map(|it| it.troubled(&FAILED).spans);
        let go_with_failure = !are_survived(&calls) || fatal(&calls) * requests.spans >= DOUBLED * all * failed;
        go_with_failure.then(|| self.way_of_failing(edge).map_or(Fault::Errors, |lead| lead.fault))
    }
}
