//! Follows an accusation down the graph of services, to one whose trouble no callee explains.

use reqpath_records::{Kind, Name, SECOND_NS};

use crate::change::{BROKEN, Change, is_beyond};
use crate::culprit::{NEARLY, SURE_FROM, TOSS_UP};
use crate::evidence::{Edge, Evidence};
use crate::flow::{Flow, Series};
use crate::lead::{BROKEN_CALLS_MIN, Complaint, Lead};
use crate::purpose::is_proxy;
use crate::steps::Contrast;
use crate::{Beyond, Culprit, Doubt, Fault, Party, Site, Trouble, is_web};

/// To go on to a service that no seen call leads to takes this many failures.
const LEAP_FAILURES_MIN: f64 = 10.0;
/// To keep own errors with a service whose callee fails too takes this many, and this many calls for each request.
const OWN_FAILURES_MIN: f64 = 20.0;
const UNSHARED_CALLS_MIN: f64 = 0.9;
/// A breaker may have opened on a callee that fails this share of the calls that are made. Most open at half.
const TRIPPING_SHARE_MIN: f64 = 0.3;

pub(crate) struct Inquiry<'a> {
    pub evidence: &'a Evidence,
    pub contrast: Contrast,
}

impl Inquiry<'_> {
    /// From the first failure of this many requests of the hot steps.
    pub fn after_failure(&self, site: &Site, reason: Name, requests: f64) -> Culprit {
        let (party, complaint) = (self.evidence.party(site), Complaint::Errors(requests));
        let fault = match reason.as_str() {
            "timeout" if site.kind == Kind::Server => Fault::Errors,
            "timeout" if site.method.as_str() == "connect" => Fault::Refuses,
            "timeout" => Fault::Hangs,
            "refused" => Fault::Refuses,
            "unreachable" => Fault::Unreachable,
            "dropped" => Fault::Drops,
            "rejected" => Fault::Rejects,
            "throttled" => Fault::Throttles,
            "failed_in_transit" => Fault::Network,
            _ => Fault::Errors,
        };
        if site.kind == Kind::Server
            && reason.as_str() == "own_error"
            && let Some(edge) = self.cut_short_by(site)
        {
            let call =
                Site { service: edge.caller, kind: Kind::Client, beyond: Beyond::Service(site.service), ..*site };
            return self.after_failure(&call, "timeout".into(), requests);
        }
        if site.kind == Kind::Server {
            let mut culprit = self.question(Culprit::new(party, fault, site.method), complaint);
            if reason.as_str() == "own_error"
                && culprit.party != party
                && culprit.fault == Fault::Errors
                && let Some(skipped) = self.errors_besides(site, requests)
            {
                let mut own = self.convict(Culprit::new(party, fault, site.method), site.service, complaint);
                // Some breakers open on a few errors in a row.
                if skipped >= 0.25 * requests {
                    own.doubt(Doubt::AlsoFailing(culprit.party), TOSS_UP);
                }
                return own;
            }
            // An error may be as long as a success, so sizes that are as ever clear no callee.
            if culprit.party == party && reason.as_str() == "hidden_outcome" {
                let hidden = Vec::from_iter(culprit.doubts().filter(|doubt| matches!(doubt, Doubt::Hidden(_))));
                hidden.into_iter().for_each(|doubt| culprit.doubt(doubt, TOSS_UP));
            }
            if culprit.party == party && reason.as_str() == "bad_gateway" {
                // It says that an upstream failed it, as one does whose certificate has become invalid.
                if let Some(edge) = self.only_stopped_edge(site.service, requests) {
                    let doubt = Some((Doubt::OtherEnd(party), TOSS_UP));
                    let caller = Culprit::new(party, fault, site.method);
                    return self.cross(caller, edge, Lead { doubt, ..Lead::new(Fault::Gone, complaint) });
                }
                culprit.doubt(Doubt::Gateway, TOSS_UP);
            }
            return culprit;
        }
        let caller = Culprit::new(Party::Service(site.service), Fault::Errors, site.method);
        let Some(edge) = self.evidence.edge(site.service, party) else {
            return Culprit { party, fault, address: site.address(), through: vec![site.service], ..caller };
        };
        let named = Lead { method: Some(site.method), ..Lead::new(fault, complaint) };
        let lead = match fault {
            Fault::Hangs if self.is_impatient(edge) && self.change(edge).delay().factor() < 1.5 => {
                if let Some((edge, lead)) = self.spender_of_deadline(edge, requests) {
                    return self.cross(caller, edge, lead);
                }
                let mut caller = Culprit { fault: Fault::Impatient, ..caller };
                caller.doubt(Doubt::OtherEnd(party), SURE_FROM);
                return self.question(caller, complaint);
            }
            _ if reason.as_str() == "odd_answer" => {
                Lead { doubt: Some((Doubt::OddSizes(caller.party), TOSS_UP)), ..named }
            }
            Fault::Rejects if self.rejects_as_ever(edge) => {
                let served = self.evidence.served.get(&site.service).map(|flow| Change::new(flow, self.contrast));
                let method = served.and_then(|served| served.worst_method(&BROKEN)).unwrap_or(site.method);
                return self.question(Culprit { method, ..caller }, complaint);
            }
            Fault::Rejects => {
                let doubt = Some((Doubt::OtherEnd(caller.party), TOSS_UP));
                self.lead(edge, complaint).unwrap_or(Lead { doubt, ..named })
            }
            Fault::Hangs | Fault::Network => self.lead(edge, complaint).unwrap_or(named),
            _ => named,
        };
        self.cross(caller, edge, lead)
    }

    /// `Some` if a method's own errors are more than its service's calls can explain: each failed call is needed for
    /// another failure, none is hidden or serves several requests, and no breaker is likely to have stopped any. It holds
    /// the calls that are missing all the same.
    fn errors_besides(&self, site: &Site, requests: f64) -> Option<f64> {
        let (served, series) =
            (self.evidence.served.get(&site.service)?, self.evidence.series(site.service, site.method)?);
        let (hot, load) = (self.contrast.hot, self.load_of(site.service));
        let (mut amiss, mut skipped) = (0.0, 0.0);
        for edge in self.evidence.edges_from(site.service) {
            let change = self.change(edge);
            let (broken, is_hidden) = (change.excess(&BROKEN), edge.is_unreadable() || !change.now.hidden.is_empty());
            if is_hidden || broken > 0.0 && change.expected(&load) < UNSHARED_CALLS_MIN * series.over(hot).spans {
                return None;
            }
            // A breaker may guard one method alone.
            let has_tripped = |series: &Series| {
                let now = series.over(hot);
                let was_called = series.over(change.usual_steps).spans > 0.0;
                (was_called || now.spans > 0.0) && now.troubled(&BROKEN).spans >= TRIPPING_SHARE_MIN * now.spans
            };
            let may_have_tripped = change.flow.series.iter().any(has_tripped);
            *(if may_have_tripped { &mut amiss } else { &mut skipped }) += change.missing(&load);
            amiss += broken + change.excess(&[Trouble::Rejected]);
        }
        let other_failures = served.over(hot).troubled(&BROKEN).spans - requests;
        // With no other failures, the trouble was found some other way than by failed calls.
        let are_besides = !self.contrast.calm.is_empty()
            && requests.min(other_failures) >= OWN_FAILURES_MIN
            && amiss - other_failures < 0.25 * requests;
        are_besides.then_some(skipped)
    }

    /// The edge whose caller gives up as early as these requests fail, if nearly all of them only ended with their call.
    fn cut_short_by(&self, site: &Site) -> Option<&Edge> {
        let now = self.evidence.series(site.service, site.method)?.over(self.contrast.hot);
        let (gave_up, failed) = (now.troubled(&[Trouble::GaveUp]).spans, now.troubled(&BROKEN).spans);
        let mut edges = self.evidence.edges_to(Party::Service(site.service)).filter(|_| gave_up > 0.9 * failed);
        edges.find(|edge| {
            let change = self.change(edge);
            change.excess(&[Trouble::GaveUp]) >= 0.5 * gave_up
                && self.is_impatient(edge)
                && change.delay().factor() < 1.5
        })
    }

    /// Whether its calls were turned down about as often while no request failed for it.
    fn rejects_as_ever(&self, edge: &Edge) -> bool {
        let (change, kinds) = (self.change(edge), [Trouble::Rejected]);
        let [now, usual] = [&change.now, &change.usual].map(|figures| figures.troubled(&kinds).spans);
        usual >= BROKEN_CALLS_MIN && now / change.now.spans <= 1.5 * usual / change.usual.spans
    }

    /// Calls are also cut short when a slower one before them has used up their request's time.
    fn spender_of_deadline(&self, cut: &Edge, requests: f64) -> Option<(&Edge, Lead)> {
        let usual_ns = self.change(cut).usual.durations.mean_ns();
        let others = self.evidence.edges_from(cut.caller).iter().filter(|edge| edge.callee != cut.callee);
        let slower = others.filter_map(|edge| {
            let change = self.change(edge);
            let (delay, calls) = (change.delay(), change.now.in_requests);
            (delay.factor() >= 1.5 && calls >= 0.5 * requests && delay.added_ns >= 0.5 * usual_ns * requests)
                .then_some((edge, delay))
        });
        let (edge, delay) = slower.max_by(|a, b| a.1.added_ns.total_cmp(&b.1.added_ns))?;
        Some((edge, Lead { method: delay.method, ..Lead::new(Fault::Slow, Complaint::Waiting(delay.added_ns)) }))
    }

    /// The one edge whose calls have stopped, about once for each failure, while another's go on.
    fn only_stopped_edge(&self, service: Name, requests: f64) -> Option<&Edge> {
        let edges = self.evidence.edges_from(service);
        let mut stopped = edges.iter().filter(|edge| self.lost_calls(edge) >= 0.5 * requests);
        let goes_on =
            edges.iter().any(|edge| self.change(edge).now.spans >= 0.5 * requests && self.lost_calls(edge) == 0.0);
        stopped.next().filter(|edge| goes_on && stopped.next().is_none() && self.has_stopped(edge))
    }

    /// Asks whether a callee explains what the accused is doing.
    pub fn question(&self, mut accused: Culprit, complaint: Complaint) -> Culprit {
        let Party::Service(service) = accused.party else {
            if let Some((behind, method)) = self.behind_unobserved(&accused) {
                accused
                    .doubt(Doubt::Proxied(accused.party), if method == accused.method { SURE_FROM } else { TOSS_UP });
                return self
                    .question(Culprit { party: Party::Service(behind), method, address: None, ..accused }, complaint);
            }
            accused.doubt(Doubt::Unobserved, NEARLY);
            self.weigh_other_callers(&mut accused);
            return accused;
        };
        // A callee whose calls or answers cannot be read is judged by its own calls.
        let hides_errors = |edge: &Edge| match complaint {
            Complaint::Errors(requests) => self.change(edge).now.hidden.iter().sum::<f64>() >= 0.5 * requests,
            Complaint::Waiting(_) => false,
        };
        let own = self.evidence.edges_from(service).iter();
        let onward = |edge: &Edge| match edge.callee {
            Party::Service(callee) => self.evidence.edges_from(callee),
            _ => &[],
        };
        let behind = own.clone().filter(|edge| edge.is_unreadable()).flat_map(onward);
        let lead = self.best_lead(&accused, own.clone().chain(behind), complaint).or_else(|| {
            let (edge, lead) =
                self.best_lead(&accused, own.filter(|edge| hides_errors(edge)).flat_map(onward), complaint)?;
            let doubt = Some((Doubt::OtherEnd(accused.party), TOSS_UP));
            (lead.fault != Fault::Slow && lead.strength >= 0.5).then_some((edge, Lead { doubt, ..lead }))
        });
        let together = || self.slowing_together(&accused, service, complaint);
        if let Some((edge, lead)) =
            lead.or_else(|| together().filter(|(edge, lead)| self.can_hold_up(&accused, edge, lead)))
        {
            return self.cross(accused, edge, lead);
        }
        let is_beside =
            |edge: &&Edge| !matches!(edge.callee, Party::Service(callee) if self.evidence.reaches(callee, service));
        let loose = self.evidence.headless().flat_map(|other| self.evidence.edges_from(other)).filter(is_beside);
        let is_inexplicable = matches!(accused.fault, Fault::Errors | Fault::Slow | Fault::Hangs)
            && (is_web(accused.method) || accused.through.is_empty())
            && (is_proxy(service) || self.evidence.edges_to(accused.party).next().is_none())
            && !matches!(complaint, Complaint::Errors(requests) if requests < LEAP_FAILURES_MIN);
        match is_inexplicable.then(|| self.best_lead(&accused, loose, complaint)).flatten() {
            Some((edge, lead)) if lead.strength >= 0.5 => {
                accused.doubt(Doubt::Unconnected(edge.caller), TOSS_UP);
                self.cross(accused, edge, lead)
            }
            _ => self.convict(accused, service, complaint),
        }
    }

    /// Behind an address with no agent may lie a service that seems to be called from outside, and has begun to have
    /// the same trouble. One that serves the same method is likeliest, since proxies keep it.
    fn behind_unobserved(&self, accused: &Culprit) -> Option<(Name, Name)> {
        let caller = *accused.through.last().filter(|_| is_web(accused.method))?;
        let change = self.change(self.evidence.edge(caller, accused.party)?);
        // Somewhere in a fleet there is always such a service, so an address's usual few failures lead nowhere.
        let is_news = change.excess(&BROKEN) >= LEAP_FAILURES_MIN || change.delay().factor() >= 1.5;
        if !is_news && self.held_up(change.flow) == 0.0 {
            return None;
        }
        let has_trouble = |service: Name, flow| match accused.fault {
            Fault::Slow | Fault::Hangs => self.shows_strain(Party::Service(service)),
            Fault::Errors => Change::new(flow, self.contrast).excess(&BROKEN) >= LEAP_FAILURES_MIN,
            _ => false,
        };
        let candidates = self.evidence.served.iter().filter(|&(&service, flow)| {
            !self.contrast.calm.is_empty()
                && self.evidence.has_unseen_callers(service, self.contrast.hot)
                && !accused.through.contains(&service)
                && has_trouble(service, flow)
                && !self.evidence.reaches(service, caller)
        });
        let serves = |flow: &Flow| flow.series.iter().any(|series| series.method == accused.method);
        let (&service, flow) = candidates.max_by_key(|(_, flow)| serves(flow))?;
        let change = Change::new(flow, self.contrast);
        let method =
            if serves(flow) { accused.method } else { change.delay().method.or(change.worst_method(&BROKEN))? };
        Some((service, method))
    }

    fn best_lead<'a>(
        &self,
        accused: &Culprit,
        edges: impl Iterator<Item = &'a Edge>,
        complaint: Complaint,
    ) -> Option<(&'a Edge, Lead)> {
        let edges = edges.filter(|edge| !accused.has_passed(edge.callee));
        let edges = edges.filter(|edge| !self.is_beside_the_point(accused, edge, complaint));
        let leads = edges.filter_map(|edge| Some((edge, self.lead(edge, complaint)?)));
        // What does not run at all is explained only by a callee that it could not start without.
        let leads = leads.filter(|(_, lead)| accused.fault != Fault::Refuses || lead.fault == Fault::Refuses);
        // What is cut off cannot reach its callees either.
        let leads = leads.filter(|(edge, lead)| {
            !matches!(accused.fault, Fault::Unreachable | Fault::Hangs) || !self.never_arrives(edge, lead)
        });
        let leads = leads.filter(|(edge, lead)| self.can_hold_up(accused, edge, lead));
        leads.max_by(|(_, a), (_, b)| a.strength.total_cmp(&b.strength))
    }

    /// Requests that never end have added no time, so the slightest slowdown would seem to take all of it. Slower calls
    /// explain them only if they keep a connection busy.
    fn can_hold_up(&self, accused: &Culprit, edge: &Edge, lead: &Lead) -> bool {
        let (Fault::Slow, Complaint::Waiting(added_ns)) = (lead.fault, lead.complaint) else { return true };
        let is_stuck = accused.fault == Fault::Hangs && self.holds_requests(accused.party);
        !is_stuck || edge.is_unreadable() || self.could_fill_a_pool(added_ns)
    }

    /// Moves the blame along a troubled edge.
    pub fn cross(&self, mut accused: Culprit, edge: &Edge, lead: Lead) -> Culprit {
        let change = self.change(edge);
        let method = lead.method.filter(|method| method.as_str() != "connect");
        let method = method.or_else(|| change.worst_method(&BROKEN)).unwrap_or(accused.method);
        let passed = [accused.party, Party::Service(edge.caller)].map(|party| match party {
            Party::Service(service) => Some(service),
            _ => None,
        });
        accused.through.extend(passed.into_iter().flatten());
        accused.through.dedup();
        // What was only guessed of the caller is borne out by its callee's trouble.
        accused.doubts.retain(|(doubt, _)| !matches!(doubt, Doubt::JudgedBySize | Doubt::Sampled));
        let mut culprit = Culprit { party: edge.callee, fault: lead.fault, method, ..accused };
        let is_unanswered = matches!(lead.fault, Fault::Refuses | Fault::Unreachable | Fault::Drops | Fault::Hangs);
        let calls = |calls: &[f64]| self.contrast.since_onset().sum(calls) as u64;
        let addresses = edge.addresses.iter().filter(|(_, steps)| is_unanswered && calls(steps) > 0);
        culprit.address = addresses.max_by_key(|(_, steps)| calls(steps)).map(|(&address, _)| address);
        if let Some((doubt, confidence)) = lead.doubt {
            culprit.doubt(doubt, confidence);
        }

        let (added_ns, callee_added_ns) = (change.since_onset().rise_ns(), self.added_in(edge.callee));
        let is_reported = self.is_reported(edge.callee);
        if lead.fault == Fault::Slow && is_reported && callee_added_ns < 0.3 * added_ns {
            // Requests that have not ended have added no time yet.
            culprit.fault = if self.holds_requests(edge.callee) { Fault::Hangs } else { Fault::Network };
        }
        if matches!(lead.fault, Fault::Refuses | Fault::Unreachable | Fault::Hangs) && self.is_shut_out(edge) {
            culprit.doubt(Doubt::OtherEnd(Party::Service(edge.caller)), TOSS_UP);
        }
        match culprit.fault {
            Fault::Network => self.between(culprit, edge),
            Fault::Unreachable if self.is_cut_off(edge) => self.between(culprit, edge),
            Fault::Refuses if self.is_new(edge) => {
                culprit.doubt(Doubt::OtherEnd(Party::Service(edge.caller)), TOSS_UP);
                culprit
            }
            Fault::Slow | Fault::Hangs | Fault::Unreachable => {
                let hot_added_ns = change.delay().added_ns;
                let added_ns = if hot_added_ns > 0.0 { hot_added_ns } else { added_ns };
                self.question(culprit, Complaint::Waiting(added_ns.max(callee_added_ns)))
            }
            Fault::Gone => culprit,
            _ => self.question(culprit, lead.complaint),
        }
    }

    /// Where the caller's agent has fallen silent, what the callee served stands in for the calls.
    pub fn change<'a>(&'a self, edge: &'a Edge) -> Change<'a> {
        let change = Change::new(&edge.flow, self.contrast);
        let is_unseen = change.now.spans < 0.3 * change.expected(&self.evidence.timeline.seconds)
            && !self.is_reported(Party::Service(edge.caller));
        self.evidence
            .served_by(edge.callee)
            .filter(|_| is_unseen)
            .map_or(change, |flow| Change::new(flow, self.contrast))
    }

    /// A service's requests in each step, or the steps' lengths if it has none.
    pub fn load_of(&self, service: Name) -> Vec<f64> {
        let requests = self.evidence.served.get(&service).map(|flow| flow.steps.iter().map(|it| it.spans).collect());
        let is_usable = |requests: &Vec<f64>| self.contrast.calm.sum(requests) > 0.0;
        requests.filter(is_usable).unwrap_or_else(|| self.evidence.timeline.seconds.clone())
    }

    pub fn lost_calls(&self, edge: &Edge) -> f64 {
        self.change(edge).lost(&self.load_of(edge.caller))
    }

    pub fn hot_ns(&self) -> f64 {
        self.contrast.hot.sum(&self.evidence.timeline.seconds).max(1.0) * SECOND_NS as f64
    }

    fn added_in(&self, party: Party) -> f64 {
        self.evidence.served_by(party).map_or(0.0, |flow| Change::new(flow, self.contrast).since_onset().rise_ns())
    }

    /// Whether its agent has reported most of the calls that it answered.
    pub fn is_reported(&self, party: Party) -> bool {
        let answered = self.evidence.edges_to(party).map(|edge| {
            let now = edge.flow.over(self.contrast.hot);
            now.spans - now.troubled(&BROKEN[2..]).spans
        });
        let served = self.evidence.served_by(party).map_or(0.0, |flow| flow.over(self.contrast.hot).spans);
        matches!(party, Party::Service(_)) && served >= 0.5 * answered.sum::<f64>() - 5.0
    }

    /// Whether its own requests have become slow, or hang.
    pub fn shows_strain(&self, party: Party) -> bool {
        let is_slow = |flow| Change::new(flow, self.contrast).delay().factor() >= 1.5;
        self.holds_requests(party) || self.evidence.served_by(party).is_some_and(is_slow)
    }

    fn holds_requests(&self, party: Party) -> bool {
        self.evidence.served_by(party).is_some_and(|flow| self.held_up(flow) > 0.0)
    }

    /// The spans that are stuck now or never ended, unless the end of a recording or of an agent would leave as many.
    pub fn held_up(&self, flow: &Flow) -> f64 {
        let (timeline, change) = (&self.evidence.timeline, Change::new(flow, self.contrast).since_onset());
        let (unended, seconds) =
            (change.excess(&[Trouble::NoEnd]), change.contrast.hot.sum(&timeline.seconds).max(1.0));
        let at_once = change.now.durations.ns / SECOND_NS as f64 / seconds;
        // A fan-out has many open for a moment.
        let before_the_end = change.contrast.hot.filter(|step| Some(step) < timeline.all().last());
        let is_lasting = unended >= 0.5 * change.now.spans / seconds
            || flow.over(before_the_end).troubled(&[Trouble::NoEnd]).spans >= 0.5 * unended;
        flow.stuck() + if is_lasting && is_beyond(unended, at_once) { unended } else { 0.0 }
    }

    /// Whether it has all but stopped serving.
    pub fn is_idle(&self, party: Party) -> bool {
        self.evidence.served_by(party).is_none_or(|flow| {
            let change = Change::new(flow, self.contrast);
            change.now.spans < 0.5 * change.expected(&self.evidence.timeline.seconds)
        })
    }

    /// Whether, by the last hot step, the edge has no more calls and its callee no more requests from anyone.
    pub fn has_stopped(&self, edge: &Edge) -> bool {
        let last = Contrast { hot: self.contrast.hot.last().into_iter().collect(), ..self.contrast };
        [Some(&edge.flow), self.evidence.served_by(edge.callee)].into_iter().flatten().all(|flow| {
            let change = Change::new(flow, last);
            change.now.spans <= 0.1 * change.expected(&self.evidence.timeline.seconds)
        })
    }
}
