//! What speaks against blaming a service that no callee excuses: all that could not be seen around it.

use std::ops::Range;

use reqpath_records::Name;

use crate::change::{BROKEN, Change};
use crate::culprit::{NEARLY, TOSS_UP};
use crate::evidence::Edge;
use crate::inquiry::Inquiry;
use crate::lead::{BROKEN_CALLS_MIN, Complaint};
use crate::purpose::{is_proxy, is_web, verb};
use crate::{Culprit, Doubt, Fault, Party, Trouble};

/// A caller floods a callee that serves this many times its usual rate, if it sends most of the rise.
const FLOOD_FACTOR: f64 = 2.5;
const KEPT_SHARE_MIN: f64 = 0.15;
const SPARED_CALLS_MIN: f64 = 20.0;
const TWIN_SHARE: Range<f64> = 0.95..1.05;
/// A proxy makes about one call for each request.
const PASSED_ON_EACH: Range<f64> = 0.8..1.2;
/// Only some spans are slow if their mean has grown this much more than the typical one.
const UNEVEN_FACTOR: f64 = 1.5;

impl Inquiry<'_> {
    pub fn convict(&self, mut culprit: Culprit, service: Name, complaint: Complaint) -> Culprit {
        let edges = self.evidence.edges_from(service);
        if matches!(culprit.fault, Fault::Impatient | Fault::Floods)
            && let Some(edge) = edges.iter().find(|edge| self.is_suspiciously_slow(edge))
        {
            culprit.doubt(Doubt::AlsoSlow(edge.callee), TOSS_UP);
        }
        if let Some(twin) = self.twin(service).filter(|_| matches!(complaint, Complaint::Errors(_))) {
            culprit.doubt(Doubt::Shared(twin), TOSS_UP);
        }
        if matches!(culprit.fault, Fault::Refuses | Fault::Unreachable | Fault::Impatient | Fault::Floods) {
            return culprit;
        }
        self.weigh_other_callers(&mut culprit);
        if !self.is_reported(culprit.party) && culprit.fault != Fault::Hangs && !edges.is_empty() {
            culprit.doubt(Doubt::Unreported, TOSS_UP);
        }
        if culprit.fault == Fault::Slow
            && culprit.through.is_empty()
            && self.may_wait_for_users(service, culprit.method)
        {
            culprit.doubt(Doubt::SlowUsers, TOSS_UP);
        }
        let is_waiting = matches!(culprit.fault, Fault::Hangs | Fault::Slow);
        let is_frozen = culprit.fault == Fault::Hangs && !self.evidence.is_live && !self.shows_strain(culprit.party);
        let below: Vec<_> = edges.iter().filter(|edge| !culprit.has_passed(edge.callee)).collect();
        for edge in below {
            let (change, callee) = (self.change(edge), edge.callee);
            if edge.is_unreadable() {
                culprit.doubt(Doubt::Unreadable(callee), TOSS_UP);
            } else if self.is_suspiciously_slow(edge) {
                culprit.doubt(Doubt::AlsoSlow(callee), TOSS_UP);
            } else if is_waiting && change.since_onset().excess(&BROKEN) >= BROKEN_CALLS_MIN {
                culprit.doubt(Doubt::AlsoFailing(callee), TOSS_UP);
            } else if is_waiting && change.usual.spans == 0.0 && self.could_fill_a_pool(change.now.durations.ns) {
                culprit.doubt(Doubt::Uncompared(callee), TOSS_UP);
            } else if is_frozen && change.lost(&self.evidence.timeline.seconds) > 0.0 && self.is_idle(callee) {
                culprit.doubt(Doubt::Uncalled(callee), TOSS_UP);
            } else if let Complaint::Errors(requests) = complaint {
                if change.now.hidden.iter().sum::<f64>() >= 0.5 * requests {
                    // Only traces that end at the service itself can show that it failed before those calls.
                    let is_clear = change.new_sizes().is_some() && culprit.through.is_empty();
                    culprit.doubt(Doubt::Hidden(callee), if is_clear { NEARLY } else { TOSS_UP });
                } else if self.lost_calls(edge) >= 0.5 * requests && self.has_stopped(edge) {
                    culprit.doubt(Doubt::Uncalled(callee), TOSS_UP);
                }
            }
        }
        let callers = self.evidence.edges_to(culprit.party).filter(|_| culprit.fault == Fault::Slow);
        let worst = callers.max_by_key(|edge| self.change(edge).delay().added_ns as u64);
        if let Some(edge) = worst
            && let Some(is_likely) = self.is_resending(edge)
        {
            if is_likely {
                culprit.through.retain(|&passer| passer != edge.caller);
                culprit.doubt(Doubt::OtherEnd(culprit.party), TOSS_UP);
                return Culprit { party: Party::Service(edge.caller), fault: Fault::Network, ..culprit };
            }
            culprit.doubt(Doubt::OtherEnd(Party::Service(edge.caller)), TOSS_UP);
        }
        // An entry that seems to call nothing may be a proxy in front of a Unix socket.
        let is_alone = edges.is_empty() && self.evidence.edges_to(culprit.party).next().is_none();
        if let Some(other) = self.evidence.headless().find(|_| is_alone) {
            culprit.doubt(Doubt::MaybeBehind(Party::Service(other)), TOSS_UP);
        }
        if let Some(kept) = self.kept_by_proxy(&culprit, service) {
            let calls = |app: &Name| self.usual_calls(*app);
            let Some(app) =
                self.evidence.headless().max_by_key(|app| calls(app) as u64).filter(|app| calls(app) >= 0.3 * kept)
            else {
                culprit.doubt(Doubt::UnseenUpstream, TOSS_UP);
                return culprit;
            };
            culprit.through.push(service);
            let mut app = Culprit { party: Party::Service(app), doubts: Vec::new(), ..culprit };
            app.doubt(Doubt::Upstream(Party::Service(service)), TOSS_UP);
            return app;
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

    /// Another callee of its caller that has begun to fail as often, and that no request gets past either. A trace names only
    /// one of the two, and none shows which the request could have done without.
    fn twin(&self, service: Name) -> Option<Party> {
        let fatal = |edge: &Edge| {
            let (change, kinds) = (self.change(edge), [Trouble::Error, Trouble::Refused]);
            let is_usual_call =
                change.usual.in_requests > 0.0 && change.now.spans <= 2.0 * change.expected(&self.load_of(edge.caller));
            if is_usual_call { change.excess(&kinds) - change.now.troubled(&kinds).passed } else { 0.0 }
        };
        let edges = self.evidence.edges_to(Party::Service(service)).map(|edge| (edge, fatal(edge)));
        let (edge, failed) = edges.max_by(|a, b| a.1.total_cmp(&b.1)).filter(|it| it.1 >= SPARED_CALLS_MIN)?;
        let is_apart =
            |other: &&Edge| !matches!(other.callee, Party::Service(it) if self.evidence.reaches(it, service));
        let mut others = self.evidence.edges_from(edge.caller).iter().filter(is_apart);
        others.find(|other| TWIN_SHARE.contains(&(fatal(other) / failed))).map(|other| other.callee)
    }

    /// A callee that fails one caller, and serves others' calls of the same method as ever, may be sent bad queries.
    pub fn weigh_other_callers(&self, culprit: &mut Culprit) {
        let callers = self.evidence.edges_to(culprit.party).filter_map(|edge| {
            let now = edge.flow.series.iter().find(|series| series.method == culprit.method)?.over(self.contrast.hot);
            Some((edge.caller, now.spans, now.troubled(&[Trouble::Error]).spans))
        });
        let callers: Vec<_> = callers.filter(|_| culprit.fault == Fault::Errors).collect();
        let Some(&(caller, calls, failed)) = callers.iter().max_by(|a, b| a.2.total_cmp(&b.2)) else { return };
        let others = callers.iter().filter(|it| it.0 != caller);
        let expected = others.clone().map(|it| it.1).sum::<f64>() * failed / calls.max(1.0);
        if expected >= SPARED_CALLS_MIN && others.map(|it| it.2).sum::<f64>() <= 0.1 * expected {
            culprit.doubt(Doubt::OtherEnd(Party::Service(caller)), TOSS_UP);
        }
    }

    /// A request lasts from its first packet to its answer's last, so an entry's own time includes its users' links. They are
    /// a likely cause at a proxy, which has little else to do, and where only some uploads are slow.
    fn may_wait_for_users(&self, service: Name, method: Name) -> bool {
        let Some(series) = self.evidence.series(service, method).filter(|it| self.evidence.is_entry(service, it))
        else {
            return false;
        };
        let [now, usual] = [self.contrast.hot, self.contrast.calm].map(|steps| series.over(steps));
        let sent = self.evidence.edges_from(service).iter().flat_map(|edge| &edge.flow.series);
        let passed_on = sent.filter(|call| call.method == method || !is_web(method) && is_web(call.method));
        let calls_each = passed_on.map(|call| call.over(self.contrast.hot).spans).sum::<f64>() / now.spans;
        let (now, usual) = (now.durations, usual.durations);
        let are_some_slow = now.mean_ns() / usual.mean_ns() >= UNEVEN_FACTOR * now.typical_ns() / usual.typical_ns();
        PASSED_ON_EACH.contains(&calls_each) || matches!(verb(method), "POST" | "PUT" | "PATCH") && are_some_slow
    }

    /// How many requests a proxy is not seen to pass on, if the troubled ones may be among them. It has little to do
    /// itself, so they probably go through a Unix socket.
    fn kept_by_proxy(&self, culprit: &Culprit, service: Name) -> Option<f64> {
        let is_plausible = is_proxy(service) && matches!(culprit.fault, Fault::Errors | Fault::Slow | Fault::Hangs);
        let served = self.evidence.served.get(&service).filter(|_| is_plausible)?.over(self.contrast.calm).spans;
        let mut sent = self.evidence.edges_from(service).iter().flat_map(|edge| &edge.flow.series);
        let kept = served - self.usual_calls(service);
        (kept > KEPT_SHARE_MIN * served && !sent.any(|series| series.method == culprit.method)).then_some(kept)
    }

    fn usual_calls(&self, service: Name) -> f64 {
        self.evidence.edges_from(service).iter().map(|edge| edge.flow.over(self.contrast.calm).spans).sum()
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
}
