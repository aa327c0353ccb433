//! Moves harm down the graph of services, to the party whose callees do not explain it.

mod breakers;
mod control;
mod doubts;
mod ends;
mod first_failure;
mod leads;
mod missing;
mod proof;
mod reach;
mod unhindered;
mod waiting;

use reqpath_records::{Name, SECOND_NS, Trouble};

use crate::change::{Change, Contrast, Measure, largest};
use crate::evidence::Edge;
use crate::flow::{Delay, FAILED, Flow, Track, UNANSWERED};
use crate::purpose::{is_connect, is_handshake, is_web};
use crate::scale::*;
use crate::{Culprit, Doubt, Evidence, Fault, Party};

pub(crate) use leads::Lead;
pub(crate) use unhindered::Alibis;

#[derive(Clone, Copy)]
pub(crate) struct Inquiry<'a> {
    pub evidence: &'a Evidence,
    pub contrast: Contrast,
}

/// All of one sort of harm that a service's requests came to in the hot steps.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Complaint {
    Failures(f64),
    /// In nanoseconds.
    Time(f64),
}

impl<'a> Inquiry<'a> {
    /// Asks whether the accused's callees explain a complaint. Traces put the share `own` of it on the accused itself, and the
    /// rest on those callees already. They explain that part first, so they take its own only with what is left over.
    pub fn question(&self, mut accused: Culprit, complaint: Complaint, own: f64) -> Culprit {
        let Party::Service(service) = accused.party else { return self.look_behind(accused, complaint) };
        let (reached, apart) = self.reach(&accused, service, complaint);
        let needed = (1.0 - HALF * own).min(MOST);
        let explained = |leads: &[Lead]| leads.iter().map(|lead| lead.share).sum::<f64>();
        let mut leads = Vec::from_iter(reached.iter().flat_map(|edge| self.leads(&accused, edge, complaint)));
        if explained(&leads) < needed {
            leads.extend(reached.iter().flat_map(|edge| self.leads_beyond(&accused, edge, complaint)));
        }
        let is_ambiguous = leads.iter().filter(|lead| !lead.is_ambiguous).map(|lead| lead.share).sum::<f64>() < needed;
        let explained = explained(&leads);
        match largest(leads.iter().copied(), |lead| lead.strength) {
            Some(lead) if explained >= needed => {
                let followed = Lead { is_ambiguous: is_ambiguous || lead.is_ambiguous, ..lead };
                let mut culprit = self.follow(accused.clone(), followed);
                self.bear_out(&mut culprit, &accused, lead, &leads, complaint, own);
                return culprit;
            }
            Some(lead) if explained >= 1.0 - MOST * own => accused.doubt(Doubt::Callee(lead.edge.callee, lead.fault)),
            _ => {}
        }
        self.weigh_blind_spots(&mut accused, complaint, &reached, &apart);
        self.flooder(&accused).unwrap_or(accused)
    }

    /// Moves the blame along a troubled edge.
    pub fn follow(&self, mut accused: Culprit, lead: Lead) -> Culprit {
        let Lead { edge, fault, .. } = lead;
        let method = lead.method.filter(|&method| !is_connect(method));
        let method =
            method.or_else(|| self.calls(edge).worst_method(&FAILED, self.contrast.hot)).unwrap_or(accused.method);
        accused.through.extend(accused.party.service().into_iter().chain([edge.caller]));
        accused.through.dedup();
        // What was only guessed of the caller is borne out by its callee's trouble.
        accused.doubts.retain(|(doubt, _)| !matches!(doubt, Doubt::Indirect | Doubt::UnseenUpstream | Doubt::Users));
        let fault = if is_handshake(method) { Fault::Handshakes } else { fault };
        let is_unanswered = matches!(fault, Fault::Refuses | Fault::Unreachable | Fault::Drops | Fault::Hangs);
        let addresses = edge.addresses.iter().map(|(&it, calls)| (it, self.contrast.since_onset().hot.sum(calls)));
        let address = largest(addresses, |it| it.1).filter(|it| is_unanswered && it.1 > 0.0).map(|it| it.0);
        let mut culprit = Culprit { party: edge.callee, fault, method, address, ..accused };
        if let Some(other) = edge.other_owner {
            culprit.doubt(Doubt::Shared(other));
        }
        if lead.is_indirect {
            culprit.mention(Doubt::Indirect);
        }
        if lead.is_ambiguous {
            culprit.doubt(Doubt::OtherEnd(Party::Service(edge.caller)));
        }
        if self.settle_between(&mut culprit, edge) || matches!(fault, Fault::Gone | Fault::Handshakes) {
            return culprit;
        }
        let complaint = match culprit.fault {
            Fault::Slow | Fault::Hangs | Fault::Unreachable => {
                Complaint::Time(self.delay(self.calls(edge)).added_ns.max(self.added_in(edge.callee)))
            }
            _ => Complaint::Failures(lead.calls.max(self.failed_in(edge.callee)).max(FEW)),
        };
        self.question(culprit, complaint, 1.0)
    }

    /// Behind an address with no agent may lie a service that seems to be called from outside, and has begun to have the same
    /// trouble. One that serves the same method is likeliest, since proxies keep it.
    fn look_behind(&self, mut accused: Culprit, complaint: Complaint) -> Culprit {
        let has_trouble = |flow: &Flow| match accused.fault {
            Fault::Slow | Fault::Hangs => self.is_strained(flow),
            Fault::Errors => self.extra(flow, &FAILED) >= MANY,
            _ => false,
        };
        let is_as_large = |flow: &Flow| match complaint {
            Complaint::Failures(failures) => self.extra(flow, &FAILED) >= HALF * failures,
            Complaint::Time(ns) => self.hanging(flow) > 0.0 || self.delay(flow).added_ns >= TENTH * ns,
        };
        let edge = accused.through.last().and_then(|&caller| self.evidence.edge(caller, accused.party));
        let behind = edge.filter(|edge| is_web(accused.method) && has_trouble(&edge.flow)).and_then(|edge| {
            let upstream = self.evidence.upstream(edge.caller);
            let others = self.evidence.served.iter().filter(|&(&service, flow)| {
                !upstream.contains(&service)
                    && !accused.through.contains(&service)
                    && self.evidence.has_entries(service)
                    && has_trouble(flow)
                    && is_as_large(flow)
            });
            others.max_by_key(|(_, flow)| flow.method(accused.method).is_some())
        });
        let Some((&service, flow)) = behind else {
            accused.mention(Doubt::Unobserved);
            return accused;
        };
        accused.mention(Doubt::Proxied(accused.party));
        if flow.method(accused.method).is_none() {
            accused.doubt(Doubt::Proxied(accused.party));
            accused.method =
                self.delay(flow).method.or(flow.worst_method(&FAILED, self.contrast.hot)).unwrap_or(accused.method);
        }
        self.question(Culprit { party: Party::Service(service), address: None, ..accused }, complaint, 1.0)
    }

    /// An edge's calls. Where the caller's agent has fallen silent, what the callee served stands in for them.
    pub fn calls<'b>(&self, edge: &'b Edge) -> &'b Flow
    where
        'a: 'b,
    {
        let is_unseen = self.pace(&edge.flow).factor() < SOME && !self.is_reported(Party::Service(edge.caller));
        self.evidence.served_by(edge.callee).filter(|_| is_unseen).unwrap_or(&edge.flow)
    }

    fn since_onset(&self) -> Self {
        Inquiry { contrast: self.contrast.since_onset(), ..*self }
    }

    /// The change in the last hot steps. The newest may be a sliver, so there are enough for a sample, or else the later half.
    fn by_the_end(&self, measure: Measure) -> Change {
        let (hot, whole) = (self.contrast.hot, measure.change(self.contrast));
        let since = |step| measure.change(Contrast { hot: hot - hot.before(step), ..self.contrast });
        let suffices = |end: &Change| end.expected() >= PLENTY.min(HALF * whole.expected());
        hot.iter().rev().map(since).find(suffices).unwrap_or(whole)
    }

    /// The spans with these troubles beyond their usual share. With no baseline, it is enough that most have them.
    pub fn extra(&self, track: &Track, kinds: &[Trouble]) -> f64 {
        let change = track.troubles(kinds).rise(self.contrast);
        let is_plain = change.usual.exposure == 0.0 && (change.now.rate() >= HALF || !self.contrast.calm.is_empty());
        if is_plain { change.now.amount } else { change.gain() }
    }

    /// A lock is filed where it began, which may be in a step that is otherwise calm.
    pub fn delay(&self, flow: &Flow) -> Delay {
        let (hot, since_onset) = (flow.delay(self.contrast), flow.delay(self.contrast.since_onset()));
        if since_onset.added_ns >= DOUBLED * hot.added_ns { since_onset } else { hot }
    }

    /// Spans for each second.
    fn pace(&self, track: &Track) -> Change {
        track.per(|it| it.spans, &self.evidence.timeline.seconds).change(self.contrast)
    }

    fn hanging(&self, flow: &Flow) -> f64 {
        flow.hanging(self.contrast, &self.evidence.timeline)
    }

    fn is_strained(&self, flow: &Flow) -> bool {
        self.hanging(flow) > 0.0 || self.delay(flow).factor() >= RISEN
    }

    /// A service's requests in each step, or the steps' lengths if it has none.
    pub fn load_of(&self, service: Name) -> Vec<f64> {
        let requests = self.evidence.served.get(&service).map(|flow| flow.counts());
        requests.filter(|it| self.contrast.calm.sum(it) > 0.0).unwrap_or_else(|| self.evidence.timeline.seconds.clone())
    }

    fn hot_ns(&self) -> f64 {
        self.evidence.timeline.length(self.contrast.hot) * SECOND_NS as f64
    }

    pub fn added_in(&self, party: Party) -> f64 {
        self.evidence.served_by(party).map_or(0.0, |flow| self.delay(flow).added_ns)
    }

    fn failed_in(&self, party: Party) -> f64 {
        self.evidence.served_by(party).map_or(0.0, |flow| self.extra(flow, &FAILED))
    }

    fn held_in(&self, party: Party) -> f64 {
        self.evidence.served_by(party).map_or(0.0, |flow| self.hanging(flow))
    }

    fn shows_strain(&self, party: Party) -> bool {
        self.evidence.served_by(party).is_some_and(|flow| self.is_strained(flow))
    }

    /// Whether it has all but stopped serving.
    fn is_idle(&self, party: Party) -> bool {
        self.evidence.served_by(party).is_none_or(|flow| self.pace(flow).factor() < HALF)
    }

    /// Whether its agent has reported most of the calls that it answered.
    fn is_reported(&self, party: Party) -> bool {
        let calls = self.evidence.edges_to(party).map(|edge| edge.flow.troubles(&UNANSWERED).over(self.contrast.hot));
        let answered: f64 = calls.map(|it| it.exposure - it.amount).sum();
        let served = self.evidence.served_by(party).map_or(0.0, |flow| self.pace(flow).now.amount);
        party.service().is_some() && served >= HALF * answered - SEVERAL
    }
}
