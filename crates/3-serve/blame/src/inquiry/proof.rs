//! The last gate on blame that moves from a service to its callee: whether the harmed requests bear that out.
//!
//! Sums can give a callee all of its caller's harm, since a breaker or a full pool fails requests that never reach it. But a
//! fault of the caller leaves the same sums. So the move is sure only if the harmed requests hold a failed, open or slow call
//! to the callee, or if no request gets its answer without that callee or without queueing for it. Otherwise it is a hedge.

use std::collections::BTreeSet;

use reqpath_records::{FirstFailure, Kind, Name, SECOND_NS};
use reqpath_store::figures::{Figures, bucket_from_ns};

use super::{Complaint, Inquiry, Lead};
use crate::change::{Contrast, Measure, Sample};
use crate::culprit::SURE_FROM;
use crate::evidence::Edge;
use crate::flow::{FAILED, Flow, Track};
use crate::purpose::{is_connect, is_handshake};
use crate::scale::*;
use crate::{Culprit, Doubt, Fault, Party, Steps};

/// The answers of the newest seconds may still be on their way.
const UNHEARD_SECONDS: f64 = 2.0;

/// The service that the blame would leave.
struct Caller<'a> {
    service: Name,
    served: &'a Flow,
    /// Its harmed method, or all if that is not known.
    harmed: &'a Track,
}

impl<'a> Inquiry<'a> {
    /// Blame has moved from the accused to the culprit along `lead`, the strongest of `leads`. Traces leave the share `own` of
    /// the complaint with the accused, and only that needs a proof.
    pub(super) fn bear_out(
        &self,
        culprit: &mut Culprit,
        accused: &Culprit,
        lead: Lead<'a>,
        leads: &[Lead<'a>],
        complaint: Complaint,
        own: f64,
    ) {
        // Without its requests only its calls are known, and traces end at those.
        let known = accused.party.service().zip(self.evidence.served_by(accused.party));
        let Some((service, served)) = known.filter(|_| culprit.party != accused.party) else { return };
        let caller = Caller { service, served, harmed: served.method(accused.method).map_or(served, |it| it) };
        let held = |lead: &Lead| match complaint {
            // A request that was refused has made no call.
            _ if accused.fault == Fault::Refuses => 0.0,
            // Of connections that give no calls there is only a sample, which the headline mentions.
            _ if lead.is_indirect && lead.calls == 0.0 => 1.0,
            Complaint::Failures(failures) => self.failures_held(&caller, lead, failures) / failures,
            Complaint::Time(ns) => self.time_held(accused, lead, ns),
        };
        // Several of its callees may pass the same trouble on.
        let above =
            BTreeSet::from_iter(self.evidence.edges_to(culprit.party).flat_map(|it| self.evidence.upstream(it.caller)));
        let leads_there = |edge: &Edge| {
            edge.callee == lead.edge.callee
                || edge.callee == culprit.party
                || edge.callee.service().is_some_and(|it| above.contains(&it))
        };
        let by_edge =
            leads.chunk_by(|one, next| std::ptr::eq(one.edge, next.edge)).filter(|it| leads_there(it[0].edge));
        let held: f64 = by_edge.map(|leads| leads.iter().map(held).fold(0.0, f64::max)).sum();
        if held - (1.0 - own) >= SURE_FROM * own {
            return;
        }
        if self.is_down_and_needed(&caller, &lead) || lead.is_waited_for() && self.is_queued_for(&caller, &lead) {
            culprit.ends_in = Some(service);
        } else if accused.fault == Fault::Slow && lead.calls > 0.0 {
            culprit.is_by_retries = true;
        } else {
            culprit.ends_in = Some(service);
            culprit.doubt(Doubt::OtherEnd(accused.party));
        }
    }

    /// The failed requests whose traces end at a service itself, for these reasons.
    pub(super) fn failures_in(&self, service: Name, reasons: &[&str]) -> f64 {
        let own = self.evidence.failures.iter().filter(|((site, reason), _)| {
            (site.service, site.kind) == (service, Kind::Server) && reasons.contains(&reason.as_str())
        });
        own.map(|(_, counts)| self.contrast.hot.sum(counts)).sum()
    }

    /// The caller's failed requests that hold one of the lead's calls.
    fn failures_held(&self, caller: &Caller, lead: &Lead, failures: f64) -> f64 {
        let traces = |reasons: &[&str]| self.failures_in(caller.service, reasons);
        // Retries fail several calls for one request, and these traces say that they have none.
        let without =
            if lead.is_indirect || lead.fault == Fault::Rejects { 0.0 } else { traces(&["own_error", "bad_gateway"]) };
        let with_failed_calls = lead.calls.min(failures - without);
        let outwaited = if lead.is_waited_for() { self.outwaited(caller, lead) } else { 0.0 };
        (with_failed_calls + traces(&[FirstFailure::SHARED_CALL])).max(outwaited).max(self.in_batches(caller, lead))
    }

    /// Where one call serves several requests, and as many are made as ever: the requests of those that failed.
    fn in_batches(&self, caller: &Caller, lead: &Lead) -> f64 {
        let made = self.calls(lead.edge).per(|it| it.spans, &caller.served.counts()).change(self.contrast);
        let are_batches = made.usual.rate() <= HALF && (MOST..1.0 / MOST).contains(&made.factor());
        if are_batches && made.usual.amount > 0.0 { lead.calls / made.now.rate() } else { 0.0 }
    }

    /// The calls that lasted as long as the failed requests did, less those that other requests of that length waited for.
    fn outwaited(&self, caller: &Caller, lead: &Lead) -> f64 {
        let (requests, calls) = (caller.served.over(self.contrast.hot), self.calls(lead.edge));
        let failed = requests.troubled(&FAILED);
        let buckets = (0..requests.tail.len()).take_while(|&it| bucket_from_ns(it) * failed.spans <= MOST * failed.ns);
        buckets.last().map_or(0.0, |bucket| {
            let long = calls.ratio(|it| it.reaching(bucket), |it| it.spans).rise(self.contrast).excess();
            let others = (requests.reaching(bucket) - failed.spans).max(0.0) + self.hanging(caller.served);
            long + self.hanging(calls) - others
        })
    }

    /// The share of the caller's added time, or of its open requests, that the lead's calls take themselves.
    fn time_held(&self, accused: &Culprit, lead: &Lead, ns: f64) -> f64 {
        let calls = self.calls(lead.edge);
        let failed_ns = calls.over(self.contrast.hot).troubled(&FAILED).ns;
        let of_time = if ns > 0.0 { self.delay(calls).added_ns.max(failed_ns) / ns } else { 0.0 };
        let inbound: f64 = self.evidence.edges_to(accused.party).map(|it| self.hanging(&it.flow)).sum();
        match self.held_in(accused.party).max(inbound) {
            open if open == 0.0 || accused.fault == Fault::Slow => of_time,
            open => of_time.max(self.hanging(calls).max(lead.edge.flow.held()) / open),
        }
    }

    /// Whether the callee answered until the harm began and gave no good answer during it, and the caller's good answers
    /// went with its own. A callee that requests had been doing without, or that some still do without, proves nothing.
    fn is_down_and_needed(&self, caller: &Caller, lead: &Lead) -> bool {
        let (Contrast { hot, calm }, calls) = (self.contrast, self.calls(lead.edge));
        let (before, since) = (self.contrast.last_calm(), self.contrast.since_onset().hot);
        let arrivals = self.arrivals(caller);
        let load = |steps: Steps| steps.sum(&arrivals).max(1.0);
        let expected = |track: &Track, steps: Steps| track.over(before).well() * load(steps) / load(before);
        let work = calls.work().filter(|it| !it.is_patient && !is_connect(it.method) && !is_handshake(it.method));
        let answers = Track::sum(work.filter(|it| calm.is_empty() || it.over(before).well() > 0.0).map(|it| &**it));
        let is_unknown = calm.is_empty() || lead.edge.is_unreadable();
        let failed = calls.over(since).troubled(&FAILED);
        let last_calm: Steps = before.last().into_iter().collect();
        // Requests may have done without it in the steps that a look skips.
        let was_answering = !self.evidence.timeline.skips_incident
            && (is_unknown || answers.over(last_calm).well() > SOME * expected(&answers, last_calm));
        let were_passed = failed.passed >= FEW.max(SOME * failed.spans);
        if were_passed || !was_answering || !is_unknown && self.have_done_without(caller, &answers) {
            return false;
        }
        let down = (since - calm).filter(|step| {
            let step = Steps::from_iter([step]);
            let usual = expected(&answers, step);
            (is_unknown || usual >= FEW) && answers.over(step).well() <= SLIGHT * usual
        });
        // Failures that came only once it was called again do not say why it was not.
        let until_then = since.before(down.last().map_or(0, |last| last + 1));
        if failed.spans > 0.0 && calls.over(until_then).troubled(&FAILED).spans + self.hanging(calls) == 0.0 {
            return false;
        }
        // Its first and last steps hold answers from before and after.
        let near = hot.filter(|step| (step.saturating_sub(1)..=step + 1).any(|it| down.holds(it)));
        let lost = |track: &Track, steps| expected(track, steps) - track.over(steps).well();
        let usual = expected(caller.harmed, down).max(caller.harmed.over(down).spans);
        // Among few requests, a caller's own fault can leave so few good answers by chance.
        let well = caller.harmed.over(down).well();
        let is_needed = well <= (1.0 - MOST) * usual
            || !is_unknown && lost(caller.served, down) - HINT * well.sqrt() >= SURE_FROM * lost(&answers, down);
        !down.is_empty() && is_needed && lost(caller.harmed, near) >= SURE_FROM * lost(caller.harmed, hot)
    }

    /// Whether more requests go well without a good answer from a callee than did before the onset. Behind a breaker they
    /// leave no failed call to show that.
    fn have_done_without(&self, caller: &Caller, answers: &Track) -> bool {
        let without = |step| {
            let requests = caller.harmed.at(step);
            Sample::count(requests.well() - answers.at(step).well(), requests.spans)
        };
        let change =
            Measure::from_iter(self.evidence.timeline.all().iter().map(without)).change(self.contrast.since_onset());
        change.gain() >= FEW.max(RARE * change.now.exposure)
    }

    /// The caller's requests by step. Those that hang are not stored yet, and are taken to have come at the usual rate.
    fn arrivals(&self, caller: &Caller) -> Vec<f64> {
        let (timeline, mut counts) = (&self.evidence.timeline, caller.served.counts());
        let inbound = Track::sum(self.evidence.edges_to(Party::Service(caller.service)).map(|it| &*it.flow));
        counts.iter_mut().zip(inbound.counts()).for_each(|(served, called)| *served = served.max(called));
        if self.hanging(caller.served) > 0.0 {
            let per_second = caller.served.per(|it| it.spans, &timeline.seconds).over(self.contrast.calm).rate();
            for step in self.contrast.since_onset().hot.iter() {
                let unheard = if timeline.all().last() == Some(step) { UNHEARD_SECONDS } else { 0.0 };
                counts[step] = counts[step].max(per_second * (timeline.seconds[step] - unheard));
            }
        }
        counts
    }

    /// Whether in some step the requests that got through to the callee had all waited for that. A queue spares none of them,
    /// whereas a fault of the caller that hits some requests leaves the rest as quick as their calls.
    fn is_queued_for(&self, caller: &Caller, lead: &Lead) -> bool {
        let Contrast { hot, calm } = self.contrast.since_onset();
        let (calls, usual) = (self.calls(lead.edge), caller.harmed.over(calm));
        let evenness = |it: &Figures| it.durations.typical_ns() / it.durations.mean_ns().max(1.0);
        let delay = |step| calls.delay(Contrast { hot: Steps::from_iter([step]), calm });
        let most_ns = hot.iter().map(|step| delay(step).added_ns).fold(0.0, f64::max);
        hot.iter().any(|step| {
            let (now, added_ns) = (&caller.harmed.at(step), delay(step).added_ns);
            let (served, served_ns) = now.served();
            // Callers that give up first leave no good answers, but the pool stays full.
            let waited_ns = match () {
                () if served >= FEW.max(TENTH * now.spans) => served_ns,
                () if added_ns >= MOST * most_ns => now.durations.mean_ns(),
                () => return false,
            };
            let each_ns = added_ns / calls.at(step).durations.count.max(1.0);
            added_ns >= SLIGHT * self.evidence.timeline.seconds[step] * SECOND_NS as f64
                && waited_ns - usual.served().1 >= RISEN * each_ns
                && evenness(now) >= SOME * evenness(&usual).min(1.0)
        })
    }
}
