//! What could not be seen around a service that no callee excuses.

use reqpath_records::{Name, Trouble};

use super::{Complaint, Inquiry};
use crate::change::largest;
use crate::evidence::Edge;
use crate::purpose::{is_proxy, is_web, verb};
use crate::scale::*;
use crate::{Culprit, Doubt, Fault, Party};

impl<'a> Inquiry<'a> {
    /// `reached` are the edges that its harmed requests use, and `apart` those that it uses for no request.
    pub(super) fn weigh_blind_spots(
        &self,
        culprit: &mut Culprit,
        complaint: Complaint,
        reached: &[&Edge],
        apart: &[&'a Edge],
    ) {
        let Party::Service(service) = culprit.party else { return };
        if matches!(culprit.fault, Fault::Refuses | Fault::Unreachable) {
            return;
        }
        reached.iter().for_each(|edge| self.weigh_callee(culprit, edge, complaint));
        // A thread of its own may make the calls that its requests wait for.
        let usual = apart.iter().filter(|edge| self.pace(&edge.flow).factor() < FAR);
        let failing = usual.filter_map(|edge| self.failed_calls(edge, complaint)).find(|lead| lead.share >= HALF);
        let is_unreported = culprit.fault != Fault::Hangs && !reached.is_empty() && !self.is_reported(culprit.party);
        let doubts = [
            failing.map(|lead| Doubt::Callee(lead.edge.callee, lead.fault)),
            self.twin(culprit, service).map(Doubt::Beside),
            is_unreported.then_some(Doubt::Unreported),
            self.may_wait_for_users(culprit, service).then_some(Doubt::Users),
            self.may_pass_on_unseen(culprit, service).then_some(Doubt::UnseenUpstream),
        ];
        doubts.into_iter().flatten().for_each(|doubt| culprit.doubt(doubt));
        // Where traces name the service itself, no edge has led to it, so its callers have not been weighed yet.
        let harm = |edge: &&Edge| match complaint {
            Complaint::Failures(_) => self.extra(&edge.flow, &[Trouble::Error]),
            Complaint::Time(_) => self.delay(&edge.flow).added_ns,
        };
        if culprit.through.is_empty()
            && let Some(edge) = largest(self.evidence.edges_to(culprit.party), harm)
            && (culprit.fault == Fault::Errors || culprit.fault == Fault::Slow && self.may_be_resent(edge, culprit))
        {
            self.settle_between(culprit, edge);
        }
    }

    fn weigh_callee(&self, culprit: &mut Culprit, edge: &Edge, complaint: Complaint) {
        let (callee, pace) = (edge.callee, self.pace(&edge.flow));
        let is_new_and_long = || {
            let busy_ns = edge.flow.durations().over(self.contrast.hot).amount;
            matches!(complaint, Complaint::Time(_)) && pace.usual.amount == 0.0 && self.could_fill_a_pool(busy_ns)
        };
        let is_uncalled = || match complaint {
            Complaint::Failures(failures) => pace.loss() >= HALF * failures && self.has_stopped(edge),
            // Without the list of open calls, a frozen service looks like one that waits for a frozen callee.
            Complaint::Time(_) => {
                let is_silent =
                    culprit.fault == Fault::Hangs && !self.evidence.is_live && !self.shows_strain(culprit.party);
                is_silent && pace.loss() > 0.0 && self.is_idle(callee)
            }
        };
        if self.is_suspiciously_slow(edge) {
            culprit.doubt(Doubt::Callee(callee, Fault::Slow));
        } else if matches!(culprit.fault, Fault::Impatient | Fault::Floods) {
            // What it does itself was seen.
        } else if edge.is_unreadable() {
            culprit.doubt(Doubt::Unread(callee));
        } else if is_new_and_long() {
            culprit.doubt(Doubt::Callee(callee, Fault::Slow));
        } else if self.hides_failures(edge, complaint) {
            // Only traces that end at the service itself can show that it failed before those calls.
            match culprit.through.is_empty() && edge.flow.new_sizes(self.contrast).is_some() {
                true => culprit.mention(Doubt::Unread(callee)),
                false => culprit.doubt(Doubt::Unread(callee)),
            }
            // A breaker opens on errors that cannot be read too.
            if self.may_be_cut_off(edge, complaint).is_some() {
                culprit.doubt(Doubt::Unread(callee));
            }
        } else if let Some(fault) =
            self.may_be_cut_off(edge, complaint).or_else(|| self.may_have_failed_them(edge, complaint))
        {
            let go_on = fault == Fault::Gone && !self.has_ceased_altogether(edge);
            culprit.doubt(if go_on { Doubt::FewerCalls(callee) } else { Doubt::Callee(callee, fault) });
        } else if is_uncalled() {
            culprit.doubt(Doubt::Callee(callee, Fault::Gone));
        }
    }

    /// Another callee of its caller that has begun to fail as often, and that no request gets past either. A trace names only
    /// one of the two, and none shows which the request could have done without.
    fn twin(&self, culprit: &Culprit, service: Name) -> Option<Party> {
        let fatal = |edge: &Edge| {
            let (flow, kinds) = (&edge.flow, [Trouble::Error, Trouble::Refused]);
            let calls = flow.per(|it| it.in_requests, &self.load_of(edge.caller)).change(self.contrast);
            let failed = self.extra(flow, &kinds) - flow.over(self.contrast.hot).troubled(&kinds).passed;
            if calls.usual.amount > 0.0 && calls.factor() <= DOUBLED { failed } else { 0.0 }
        };
        let edges = self.evidence.edges_to(culprit.party).filter(|_| culprit.fault == Fault::Errors);
        let (edge, failed) = largest(edges.map(|edge| (edge, fatal(edge))), |it| it.1).filter(|it| it.1 >= MANY)?;
        let upstream = self.evidence.upstream(service);
        let mut others =
            self.evidence.siblings(edge).filter(|it| it.callee.service().is_none_or(|it| !upstream.contains(&it)));
        others.find(|other| (fatal(other) - failed).abs() < SLIGHT * failed).map(|other| other.callee)
    }

    /// A request lasts from its first packet to its answer's last, so an entry's own time includes its users' links. They are
    /// a likely cause at a proxy, which has little else to do, and where only some uploads are slow.
    fn may_wait_for_users(&self, &Culprit { method, fault, ref through, .. }: &Culprit, service: Name) -> bool {
        let series = self.evidence.series(service, method).filter(|_| fault == Fault::Slow && through.is_empty());
        series.filter(|series| self.evidence.is_entry(service, series)).is_some_and(|series| {
            let time = series.durations().change(self.contrast);
            let sent = self.evidence.edges_from(service).iter().flat_map(|edge| &edge.flow.series);
            let passed_on = sent.filter(|call| call.method == method || !is_web(method) && is_web(call.method));
            let calls_each = passed_on.map(|call| self.pace(call).now.amount).sum::<f64>() / time.now.exposure;
            let are_some_slow = time.factor() >= RISEN * time.now.spans.typical_ns() / time.usual.spans.typical_ns();
            (MOST..1.0 / MOST).contains(&calls_each)
                || matches!(verb(method), "POST" | "PUT" | "PATCH") && are_some_slow
        })
    }

    /// A proxy has little to do itself, so requests that it is not seen to pass on probably go through a Unix socket.
    fn may_pass_on_unseen(&self, culprit: &Culprit, service: Name) -> bool {
        let edges = self.evidence.edges_from(service);
        self.evidence.served.get(&service).filter(|_| is_proxy(service)).is_some_and(|served| {
            let calls: f64 = edges.iter().map(|edge| self.pace(&edge.flow).usual.amount).sum();
            matches!(culprit.fault, Fault::Errors | Fault::Slow | Fault::Hangs)
                && calls < (1.0 - TENTH) * self.pace(served).usual.amount
                && edges.iter().all(|edge| edge.flow.method(culprit.method).is_none())
        })
    }
}
