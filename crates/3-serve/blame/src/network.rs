//! Trouble that lies between the two ends of a call, and which end it belongs to.

use crate::change::BROKEN;
use crate::culprit::{NEARLY, TOSS_UP};
use crate::evidence::Edge;
use crate::inquiry::Inquiry;
use crate::lead::Lead;
use crate::{Culprit, Doubt, Fault, Party, Trouble};

impl Inquiry<'_> {
    /// The trouble lies between an edge's ends. It belongs to the one whose other edges have it too.
    pub fn between(&self, mut culprit: Culprit, edge: &Edge) -> Culprit {
        let caller = Party::Service(edge.caller);
        let (own_share, other_share) = (self.hurt_share(edge, caller), self.hurt_share(edge, edge.callee));
        let mut other_callers = self.evidence.edges_to(edge.callee).filter(|other| other.caller != edge.caller);
        let is_callers = match (own_share, other_share) {
            _ if other_callers.any(|other| self.is_hurt_like(other, edge)) && own_share < Some(0.9) => false,
            (Some(own), Some(other)) => own > other && own >= 0.5,
            (Some(_), None) => self.is_cut_off(edge),
            (None, other) => other.is_some_and(|other| other < 0.5),
        };
        let (share, rival) = if is_callers { (own_share, edge.callee) } else { (other_share, caller) };
        let is_clear = share.map_or(!is_callers, |share| share >= 0.5);
        if is_callers {
            culprit.through.pop();
            (culprit.party, culprit.fault, culprit.address) = (caller, Fault::Network, None);
        }
        culprit.doubt(Doubt::OtherEnd(rival), if is_clear { NEARLY } else { TOSS_UP });
        culprit
    }

    /// Whether the calls that an edge's caller gets are hurt on their way as well as those that it makes.
    pub fn is_cut_off(&self, edge: &Edge) -> bool {
        let caller = Party::Service(edge.caller);
        self.hurt_share(edge, caller).is_some_and(|share| share >= 0.5)
            && self.evidence.edges_to(caller).any(|other| self.is_hurt_like(other, edge))
    }

    /// Of an end's other edges that were in use.
    fn hurt_share(&self, edge: &Edge, end: Party) -> Option<f64> {
        let outbound = if let Party::Service(service) = end { self.evidence.edges_from(service) } else { &[] };
        let others = self.evidence.edges_to(end).chain(outbound).filter(|other| !std::ptr::eq(*other, edge));
        let used = others.filter(|other| other.flow.over(self.contrast.hot).in_requests >= 10.0);
        let hurt: Vec<bool> = used.map(|other| self.is_hurt_like(other, edge)).collect();
        (!hurt.is_empty()).then(|| hurt.iter().filter(|&&is_hurt| is_hurt).count() as f64 / hurt.len() as f64)
    }

    fn is_hurt_like(&self, other: &Edge, edge: &Edge) -> bool {
        let added_transit_ns =
            |edge: &Edge| edge.flow.transit_ns(self.contrast.hot) - edge.flow.transit_ns(self.change(edge).usual_steps);
        self.change(other).excess(&[Trouble::Unreachable]) > 0.0
            || added_transit_ns(other) >= (0.1 * added_transit_ns(edge)).max(1e6)
    }

    /// Whether one caller alone cannot get through, as behind a firewall's rule, while the callee serves others well.
    pub fn is_shut_out(&self, edge: &Edge) -> bool {
        let Party::Service(callee) = edge.callee else { return false };
        let answered = |edge: &Edge| {
            let change = self.change(edge);
            let calls = change.now.spans - change.now.troubled(&BROKEN).spans;
            (calls, change.expected(&self.evidence.timeline.seconds))
        };
        let is_served = |(calls, expected): (f64, f64)| expected >= 20.0 && calls >= 0.8 * expected;
        let (calls, expected) = answered(edge);
        calls < 0.5 * expected
            && self.evidence.edges_to(edge.callee).map(answered).any(is_served)
            && !self.evidence.refusals.contains_key(&callee)
            && !self.shows_strain(edge.callee)
    }

    /// Whether calls go unanswered while their callee serves others and has not noticed.
    pub fn never_arrives(&self, edge: &Edge, lead: &Lead) -> bool {
        let has_agent = self.evidence.served_by(edge.callee).is_some();
        matches!(lead.fault, Fault::Hangs | Fault::Unreachable)
            && has_agent
            && !self.shows_strain(edge.callee)
            && (lead.fault == Fault::Unreachable && self.is_cut_off(edge) || !self.is_idle(edge.callee))
    }

    /// Whether its calls go to an address that never answered, as after a wrong setting.
    pub fn is_new(&self, edge: &Edge) -> bool {
        let all = edge.flow.over(self.evidence.timeline.all());
        !self.contrast.calm.is_empty()
            && matches!(edge.callee, Party::Address(_))
            && all.troubled(&[Trouble::Refused]).spans >= all.spans
            && !edge.is_unreadable()
    }
}
