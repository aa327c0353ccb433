//! Follows an accusation down the graph of services, to one whose trouble no callee explains.

use reqpath_records::{Endpoint, Kind, Name, SECOND_NS};

use crate::change::{BROKEN, Change};
use crate::evidence::{Edge, Evidence, Flow};
use crate::lead::{Complaint, Lead};
use crate::steps::Contrast;
use crate::{Party, Site, Trouble, is_web};

/// From this confidence on, a culprit is named without a hedge.
pub const SURE_FROM: f64 = 0.7;
/// What is left of the confidence by a doubt that is worth a mention, and by one that has a rival just as likely.
pub(crate) const NEARLY: f64 = 0.9;
pub(crate) const TOSS_UP: f64 = 0.55;
/// A caller floods a callee that serves this many times its usual rate, if it sends most of the rise.
const FLOOD_FACTOR: f64 = 2.5;

/// What a culprit is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Fault {
    Errors,
    Rejects,
    Throttles,
    Refuses,
    Unreachable,
    Drops,
    /// Its requests get no answer.
    Hangs,
    Slow,
    /// Calls lose time, or fail, on their way to or from it.
    Network,
    /// It makes many more calls than it did.
    Floods,
    /// It gives up on calls that take no longer than they did.
    Impatient,
}

/// What could not be seen, or speaks for someone else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// The accused has connections to this party whose calls cannot be read.
    Unreadable(Party),
    /// Its calls to this party can be timed, but their answers cannot be read.
    Hidden(Party),
    /// Its own answers cannot be read, and are judged by their sizes.
    JudgedBySize,
    /// The calls to it cannot be read, and are judged by a sample of their timing.
    Sampled,
    /// Its agent did not report most of its requests.
    Unreported,
    /// It has no agent, so nothing is known of what it calls.
    Unobserved,
    /// It is taken to lie behind this address, which has no agent.
    Proxied(Party),
    /// This callee has become slower too, or has stopped being called.
    AlsoSlow(Party),
    Uncalled(Party),
    /// It waits for this callee, and nothing earlier shows how long that should take.
    Uncompared(Party),
    /// The other end of the troubled calls may be at fault instead.
    OtherEnd(Party),
    UnsureLinks,
    /// What it turns down may really be wrong.
    BadRequests,
    /// This party has about as large a part in the trouble.
    Shared(Party),
}

#[derive(Clone, Debug)]
pub struct Culprit {
    pub party: Party,
    pub fault: Fault,
    pub method: Name,
    /// Where the calls went that it did not answer.
    pub address: Option<Endpoint>,
    pub confidence: f64,
    pub doubts: Vec<Doubt>,
    /// The services that passed its trouble on, the outermost first.
    pub through: Vec<Name>,
}

impl Doubt {
    /// Who else it may be.
    pub fn rival(self) -> Option<Party> {
        use Doubt::*;
        match self {
            Unreadable(party) | Hidden(party) | AlsoSlow(party) | Uncalled(party) | Uncompared(party)
            | OtherEnd(party) | Shared(party) => Some(party),
            JudgedBySize | Sampled | Unreported | Unobserved | Proxied(_) | UnsureLinks | BadRequests => None,
        }
    }
}

impl Culprit {
    pub(crate) fn new(party: Party, fault: Fault, method: Name) -> Self {
        Culprit { party, fault, method, address: None, confidence: 1.0, doubts: Vec::new(), through: Vec::new() }
    }

    pub fn is_sure(&self) -> bool {
        self.confidence >= SURE_FROM
    }

    /// Doubts do not multiply: the gravest decides, and comes first.
    pub(crate) fn doubt(&mut self, doubt: Doubt, confidence: f64) {
        self.doubts.retain(|&known| known != doubt);
        self.doubts.insert(if confidence < self.confidence { 0 } else { self.doubts.len() }, doubt);
        self.confidence = self.confidence.min(confidence);
    }

    fn has_passed(&self, party: Party) -> bool {
        party == self.party || matches!(party, Party::Service(service) if self.through.contains(&service))
    }
}

pub(crate) struct Inquiry<'a> {
    pub evidence: &'a Evidence,
    pub contrast: Contrast,
}

impl Inquiry<'_> {
    /// From the first failure of this many requests of the hot steps.
    pub fn after_failure(&self, site: &Site, reason: Name, requests: f64) -> Culprit {
        let (party, complaint) = (self.evidence.party(site), Complaint::Errors(requests));
        let fault = match reason.as_str() {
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
        if site.kind == Kind::Server {
            return self.question(Culprit::new(party, fault, site.method), complaint);
        }
        let caller = Culprit::new(Party::Service(site.service), Fault::Errors, site.method);
        let Some(edge) = self.evidence.edge(site.service, party) else {
            return Culprit { party, fault, address: site.address(), through: vec![site.service], ..caller };
        };
        let named = Lead { method: Some(site.method), ..Lead::new(fault, complaint) };
        let lead = match fault {
            Fault::Hangs if self.is_impatient(edge) && self.change(edge).delay().factor() < 1.5 => {
                let mut caller = Culprit { fault: Fault::Impatient, ..caller };
                caller.doubt(Doubt::OtherEnd(party), SURE_FROM);
                return self.question(caller, complaint);
            }
            Fault::Hangs | Fault::Rejects | Fault::Network => self.lead(edge, complaint).unwrap_or(named),
            _ => named,
        };
        self.cross(caller, edge, lead)
    }

    /// Asks whether a callee explains what the accused is doing.
    pub fn question(&self, mut accused: Culprit, complaint: Complaint) -> Culprit {
        let Party::Service(service) = accused.party else {
            if let Some((behind, method)) = self.behind_unobserved(&accused) {
                accused.doubt(Doubt::Proxied(accused.party), SURE_FROM);
                return self
                    .question(Culprit { party: Party::Service(behind), method, address: None, ..accused }, complaint);
            }
            accused.doubt(Doubt::Unobserved, NEARLY);
            return accused;
        };
        match self.best_lead(&accused, service, complaint) {
            Some((edge, lead)) => self.cross(accused, edge, lead),
            None => self.convict(accused, service, complaint),
        }
    }

    /// Behind an address with no agent may lie a service that seems to be called from outside, and has begun to have
    /// the same trouble. One that serves the same method is likeliest, since proxies keep it.
    fn behind_unobserved(&self, accused: &Culprit) -> Option<(Name, Name)> {
        let caller = *accused.through.last().filter(|_| is_web(accused.method))?;
        let has_trouble = |service: Name, flow| match accused.fault {
            Fault::Slow | Fault::Hangs => self.shows_strain(Party::Service(service)),
            Fault::Errors => Change::new(flow, self.contrast).excess(&BROKEN) >= 10.0,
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

    /// A callee whose calls cannot be read is judged by its own calls.
    fn best_lead(&self, accused: &Culprit, service: Name, complaint: Complaint) -> Option<(&Edge, Lead)> {
        let edges = self.evidence.edges_from(service).iter().filter(|edge| !accused.has_passed(edge.callee));
        let behind = edges.clone().filter(|edge| edge.is_unreadable()).flat_map(|edge| match edge.callee {
            Party::Service(callee) => self.evidence.edges_from(callee),
            _ => &[],
        });
        let behind = behind.filter(|edge| !accused.has_passed(edge.callee));
        let leads = edges.chain(behind).filter_map(|edge| Some((edge, self.lead(edge, complaint)?)));
        // What does not run at all is explained only by a callee that it could not start without.
        let leads = leads.filter(|(_, lead)| accused.fault != Fault::Refuses || lead.fault == Fault::Refuses);
        // What is cut off cannot reach its callees either.
        let leads = leads.filter(|(edge, lead)| {
            !matches!(accused.fault, Fault::Unreachable | Fault::Hangs) || !self.never_arrives(edge, lead)
        });
        leads.max_by(|(_, a), (_, b)| a.strength.total_cmp(&b.strength))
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
            culprit.fault = Fault::Network;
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
            _ => self.question(culprit, lead.complaint),
        }
    }

    /// No callee explains the trouble. What remains is to say what could not be seen.
    fn convict(&self, mut culprit: Culprit, service: Name, complaint: Complaint) -> Culprit {
        let edges = self.evidence.edges_from(service);
        if matches!(culprit.fault, Fault::Refuses | Fault::Unreachable | Fault::Impatient | Fault::Floods) {
            return culprit;
        }
        if !self.is_reported(culprit.party) && culprit.fault != Fault::Hangs && !edges.is_empty() {
            culprit.doubt(Doubt::Unreported, TOSS_UP);
        }
        let is_waiting = matches!(culprit.fault, Fault::Hangs | Fault::Slow);
        let is_frozen = culprit.fault == Fault::Hangs && !self.evidence.is_live && !self.shows_strain(culprit.party);
        for edge in edges
            .iter()
            .filter(|edge| !culprit.through.iter().any(|&above| edge.callee == Party::Service(above)))
            .collect::<Vec<_>>()
        {
            let (change, callee) = (self.change(edge), edge.callee);
            if edge.is_unreadable() {
                culprit.doubt(Doubt::Unreadable(callee), TOSS_UP);
            } else if self.is_suspiciously_slow(&change) {
                culprit.doubt(Doubt::AlsoSlow(callee), TOSS_UP);
            } else if is_waiting && change.usual.spans == 0.0 && self.could_fill_a_pool(change.now.durations.ns) {
                culprit.doubt(Doubt::Uncompared(callee), TOSS_UP);
            } else if is_frozen && change.lost(&self.evidence.timeline.seconds) > 0.0 && self.is_idle(callee) {
                culprit.doubt(Doubt::Uncalled(callee), TOSS_UP);
            } else if let Complaint::Errors(requests) = complaint {
                if change.now.hidden.iter().sum::<f64>() >= 0.5 * requests {
                    culprit.doubt(Doubt::Hidden(callee), if change.new_sizes().is_some() { NEARLY } else { TOSS_UP });
                } else if self.lost_calls(edge) >= 0.5 * requests && self.is_idle(callee) {
                    culprit.doubt(Doubt::Uncalled(callee), SURE_FROM);
                }
            }
        }
        if matches!(culprit.fault, Fault::Slow | Fault::Hangs | Fault::Throttles)
            && let Some(edge) = self.flood(culprit.party)
        {
            let mut caller = Culprit::new(Party::Service(edge.caller), Fault::Floods, culprit.method);
            caller.doubt(Doubt::OtherEnd(culprit.party), TOSS_UP);
            return caller;
        }
        culprit
    }

    /// The trouble lies between an edge's ends. It belongs to the one whose other edges have it too.
    fn between(&self, mut culprit: Culprit, edge: &Edge) -> Culprit {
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
    fn is_cut_off(&self, edge: &Edge) -> bool {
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

    /// The edge that has brought a party most of a great rise in load, though its caller's own load has not risen so.
    fn flood(&self, party: Party) -> Option<&Edge> {
        let seconds = &self.evidence.timeline.seconds;
        let served = Change::new(self.evidence.served_by(party)?, self.contrast);
        let expected = served.expected(seconds);
        self.evidence.edges_to(party).find(|edge| {
            let change = self.change(edge);
            let extra = change.now.spans - change.expected(&self.load_of(edge.caller));
            let is_retrying = change.excess(&BROKEN) > 0.2 * extra;
            expected > 0.0
                && served.now.spans >= FLOOD_FACTOR * expected
                && extra >= 0.5 * (served.now.spans - expected)
                && !is_retrying
        })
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
    fn is_reported(&self, party: Party) -> bool {
        let answered = self.evidence.edges_to(party).map(|edge| {
            let now = edge.flow.over(self.contrast.hot);
            now.spans - now.troubled(&BROKEN[2..]).spans
        });
        let served = self.evidence.served_by(party).map_or(0.0, |flow| flow.over(self.contrast.hot).spans);
        matches!(party, Party::Service(_)) && served >= 0.5 * answered.sum::<f64>() - 5.0
    }

    /// Whether its own requests have become slow, or hang.
    pub fn shows_strain(&self, party: Party) -> bool {
        self.evidence.served_by(party).is_some_and(|flow| {
            let change = Change::new(flow, self.contrast);
            flow.stuck() > 0.0 || change.since_onset().excess(&[Trouble::NoEnd]) > 0.0 || change.delay().factor() >= 1.5
        })
    }

    /// Whether it has all but stopped serving.
    fn is_idle(&self, party: Party) -> bool {
        self.evidence.served_by(party).is_none_or(|flow| {
            let change = Change::new(flow, self.contrast);
            change.now.spans < 0.5 * change.expected(&self.evidence.timeline.seconds)
        })
    }

    /// Whether calls go unanswered while their callee serves others and has not noticed.
    fn never_arrives(&self, edge: &Edge, lead: &Lead) -> bool {
        let has_agent = self.evidence.served_by(edge.callee).is_some();
        matches!(lead.fault, Fault::Hangs | Fault::Unreachable)
            && has_agent
            && !self.shows_strain(edge.callee)
            && (lead.fault == Fault::Unreachable && self.is_cut_off(edge) || !self.is_idle(edge.callee))
    }

    /// Whether its calls go to an address that never answered, as after a wrong setting.
    fn is_new(&self, edge: &Edge) -> bool {
        let all = edge.flow.over(self.evidence.timeline.all());
        !self.contrast.calm.is_empty()
            && matches!(edge.callee, Party::Address(_))
            && all.troubled(&[Trouble::Refused]).spans >= all.spans
            && !edge.is_unreadable()
    }
}
