//! Where an inquiry into failed requests begins: at the span that their traces name.

use reqpath_records::{Kind, Name, Trouble};
use reqpath_store::figures::Site;

use super::control::are_survived;
use super::{Complaint, Inquiry, Lead};
use crate::change::largest;
use crate::evidence::Edge;
use crate::flow::FAILED;
use crate::purpose::is_connect;
use crate::scale::*;
use crate::{Culprit, Doubt, Fault, Party};

fn fault_of(site: &Site, reason: Name) -> Fault {
    match reason.as_str() {
        "timeout" if site.kind == Kind::Server => Fault::Errors,
        "timeout" if is_connect(site.method) => Fault::Refuses,
        "timeout" => Fault::Hangs,
        "refused" => Fault::Refuses,
        "unreachable" => Fault::Unreachable,
        "dropped" => Fault::Drops,
        "rejected" => Fault::Rejects,
        "throttled" => Fault::Throttles,
        "failed_in_transit" => Fault::Network,
        _ => Fault::Errors,
    }
}

impl<'a> Inquiry<'a> {
    /// Who is behind the first failure of this many requests of the hot steps.
    pub fn after_failure(&self, site: &Site, reason: Name, requests: f64) -> Culprit {
        let Some((edge, doubt)) = self.unproven_on_the_way(site, requests) else {
            return self.after_named_failure(site, reason, requests);
        };
        // What requests had been doing without, and still do, is not why some fail now.
        if self.failures_were_borne(&edge.flow) && are_survived(&edge.flow.over(self.contrast.last_calm())) {
            let served = self.evidence.served.get(&edge.caller);
            let method = served.and_then(|it| it.worst_method(&FAILED, self.contrast.hot)).unwrap_or(site.method);
            let caller = Culprit::new(Party::Service(edge.caller), Fault::Errors, method);
            let mut culprit = self.after_own_failure(caller, edge.caller, "own_error".into(), requests);
            // A callee that has long failed some calls still fails the requests whose retry fails too.
            if let Some(fault) = self.fault_with_failures(edge).filter(|_| culprit.party.service() == Some(edge.caller))
            {
                culprit.doubt(Doubt::Callee(edge.callee, fault));
            }
            return culprit;
        }
        let mut culprit = self.after_named_failure(site, reason, requests);
        if Some(culprit.party) != doubt.rival() {
            culprit.doubt(doubt);
        }
        culprit
    }

    fn after_named_failure(&self, site: &Site, reason: Name, requests: f64) -> Culprit {
        let (party, fault) = (self.evidence.party(site), fault_of(site, reason));
        let caller = Culprit::new(Party::Service(site.service), Fault::Errors, site.method);
        if site.kind == Kind::Server {
            // A proxy's 504 counts as given up at both its ends, though its caller would have waited.
            let has_answered = matches!(reason.as_str(), "timeout" | "bad_gateway");
            return match self.cut_short_by(site).filter(|_| !has_answered) {
                Some(edge) => self.after_early_timeout(edge, site.method, requests),
                None => self.after_own_failure(Culprit { fault, ..caller }, site.service, reason, requests),
            };
        }
        let Some(edge) = self.evidence.edge(site.service, party) else {
            return Culprit { party, fault, address: site.address(), through: vec![site.service], ..caller };
        };
        // An answer that is no error may be the callee's mistake, or one that the caller should have borne.
        let is_odd = reason.as_str() == "odd_answer";
        let named = Lead {
            method: Some(site.method),
            calls: requests,
            is_indirect: is_odd,
            is_ambiguous: is_odd || fault == Fault::Rejects,
            ..Lead::new(edge, fault)
        };
        match fault {
            Fault::Hangs if self.is_impatient(edge) => self.after_early_timeout(edge, site.method, requests),
            Fault::Rejects if self.rejects_as_ever(edge) => {
                let served = self.evidence.served.get(&site.service);
                let method = served.and_then(|it| it.worst_method(&FAILED, self.contrast.hot)).unwrap_or(site.method);
                self.after_own_failure(Culprit { method, ..caller }, site.service, reason, requests)
            }
            // These say little of what is wrong, and the edge's other calls may say more.
            Fault::Rejects | Fault::Hangs | Fault::Network => {
                let leads = self.leads(&caller, edge, Complaint::Failures(requests));
                self.follow(caller, largest(leads, |it| it.strength).filter(|it| it.share >= SOME).unwrap_or(named))
            }
            _ => self.follow(caller, named),
        }
    }

    fn after_own_failure(&self, mut accused: Culprit, service: Name, reason: Name, requests: f64) -> Culprit {
        let named =
            self.evidence.failures.iter().filter(|((it, _), _)| it.service == service && it.kind == Kind::Server);
        let own = named.map(|(_, counts)| self.contrast.hot.sum(counts)).sum::<f64>().max(requests);
        let all = self.failed_in(accused.party).max(requests);
        if matches!(reason.as_str(), "bad_gateway" | "unrecorded_call") {
            accused.doubt(Doubt::UnseenUpstream);
        }
        let mut culprit = self.question(accused, Complaint::Failures(all), (own / all).min(1.0));
        // An error may be as long as a success, so sizes that are as ever clear no callee.
        if culprit.through.is_empty() && reason.as_str() == "hidden_outcome" {
            let unread = Vec::from_iter(culprit.doubts().filter(|doubt| matches!(doubt, Doubt::Unread(_))));
            unread.into_iter().for_each(|doubt| culprit.doubt(doubt));
        }
        culprit
    }

    /// Calls are cut short by a lowered timeout, or because a slower one before them has used up their request's time.
    fn after_early_timeout(&self, cut: &Edge, method: Name, requests: f64) -> Culprit {
        let mut caller = Culprit::new(Party::Service(cut.caller), Fault::Impatient, method);
        let cut_ns = requests * cut.flow.durations().over(self.contrast.calm).rate();
        let delays = self.evidence.siblings(cut).map(|edge| (edge, self.delay(&edge.flow))).filter(|(edge, delay)| {
            let calls = edge.flow.over(self.contrast.hot).in_requests;
            delay.factor() >= RISEN && delay.added_ns >= HALF * cut_ns && calls >= HALF * requests
        });
        if let Some((edge, delay)) = largest(delays, |(_, delay)| delay.added_ns) {
            return self.follow(caller, Lead { method: delay.method, ..Lead::new(edge, Fault::Slow) });
        }
        caller.mention(Doubt::OtherEnd(cut.callee));
        let all = self.failed_in(caller.party).max(requests);
        self.question(caller, Complaint::Failures(all), requests / all)
    }

    /// The edge whose caller gives up early, if nearly all of these requests that failed only ended with their call.
    fn cut_short_by(&self, site: &Site) -> Option<&'a Edge> {
        let now = self.evidence.series(site.service, site.method)?.over(self.contrast.hot);
        let gave_up =
            Some(now.troubled(&[Trouble::GaveUp]).spans).filter(|&it| it > MOST * now.troubled(&FAILED).spans)?;
        let mut edges = self.evidence.edges_to(Party::Service(site.service));
        edges.find(|edge| self.extra(&edge.flow, &[Trouble::GaveUp]) >= HALF * gave_up && self.is_impatient(edge))
    }

    fn rejects_as_ever(&self, edge: &Edge) -> bool {
        let change = edge.flow.troubles(&[Trouble::Rejected]).change(self.contrast);
        change.usual.amount >= FEW && change.factor() <= RISEN
    }

    /// Whether most calls that are given up last no longer than some of their method usually do, while the rest go on as ever.
    pub(super) fn is_impatient(&self, edge: &Edge) -> bool {
        let gave_up = edge.flow.troubles(&[Trouble::GaveUp]).over(self.contrast.hot).amount;
        let early = edge.flow.series.iter().filter_map(|series| {
            let gave_up = series.over(self.contrast.hot).troubled(&[Trouble::GaveUp]);
            let usual = series.over(self.contrast.since_onset().calm).without_given_up();
            // A timeout that cuts nearly all short lies well below their usual time.
            let are_most = gave_up.spans >= MOST * self.pace(series).now.amount;
            let limit_ns = if are_most {
                (1.0 - TENTH) * usual.mean_ns()
            } else {
                usual.mean_ns() + HINT * usual.variance().sqrt()
            };
            (gave_up.ns <= gave_up.spans * limit_ns).then_some(gave_up.spans)
        });
        // The same timeout ends its slower attempts to connect.
        let attempts = edge.flow.over(self.contrast.hot).troubled(&[Trouble::Unreachable]);
        let usual_ns = edge.flow.durations().over(self.contrast.calm).rate();
        let are_cut_short = attempts.spans < gave_up && attempts.ns <= attempts.spans * usual_ns;
        // Older agents report a dropped connection as given up. Refusals or silence follow it.
        let is_alive = || {
            edge.flow.missing(self.contrast, &self.load_of(edge.caller)).is_none_or(|(_, missing)| missing <= gave_up)
                && self.extra(&edge.flow, &[Trouble::Refused]) == 0.0
                && (are_cut_short || self.extra(&edge.flow, &[Trouble::Unreachable]) == 0.0)
        };
        gave_up > 0.0 && early.sum::<f64>() > HALF * gave_up && is_alive() && self.delay(&edge.flow).factor() < RISEN
    }
}
