//! Whether the calls along one edge have changed in a way that explains their caller's trouble.

use reqpath_records::{MILLISECOND_NS, Name};

use crate::change::{BROKEN, Change, DEVIATIONS, is_beyond};
use crate::culprit::{NEARLY, SURE_FROM, TOSS_UP};
use crate::evidence::Edge;
use crate::inquiry::Inquiry;
use crate::steps::Contrast;
use crate::{Culprit, Doubt, Durations, Fault, Party, Trouble, is_probe};

/// One failed call may have served a batch, so it explains up to this many failures.
const FAILURES_PER_CALL_MAX: f64 = 50.0;
const BATCHES_MIN: f64 = 8.0;
pub(crate) const BROKEN_CALLS_MIN: f64 = 3.0;
/// Errors that requests get past this often are no cause of failures.
const PASSED_SHARE_MAX: f64 = 0.8;
/// Calls that have stopped, were turned down or look different explain failures if there are this many for each.
const CALLS_PER_FAILURE_MIN: f64 = 0.25;
const RARE_SHARE_MAX: f64 = 0.002;
const RARE_EXPLAINED_MIN: f64 = 0.7;
/// Broken calls explain waiting, through retries and fall-backs, if they are this share of the edge.
const BROKEN_SHARE_MIN: f64 = 0.05;
/// A sample of an unreadable connection's waits must have this many, and have grown by this factor and this much.
const SAMPLES_MIN: f64 = 5.0;
const SAMPLED_FACTOR: f64 = 4.0;
const SAMPLED_RISE_NS_MIN: f64 = 20.0 * MILLISECOND_NS as f64;
const TRIPPED_FACTOR: f64 = 5.0;
const STALL_NS_MIN: f64 = 250.0 * MILLISECOND_NS as f64;
const MULTIPLIED_FACTOR: f64 = 5.0;
/// The ages of open calls are newer than the last step by about this much.
const OPEN_LAG_SECONDS: f64 = 5.0;

/// What a service is accused of, over the hot steps.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Complaint {
    /// This many failed requests.
    Errors(f64),
    /// This much added time, in nanoseconds.
    Waiting(f64),
}

#[derive(Clone, Copy)]
pub(crate) struct Lead {
    pub fault: Fault,
    pub method: Option<Name>,
    /// What the callee is accused of in turn.
    pub complaint: Complaint,
    /// The strongest lead is followed. Up to 1 it is the share of the complaint that is explained.
    pub strength: f64,
    pub doubt: Option<(Doubt, f64)>,
}

impl Lead {
    pub fn new(fault: Fault, complaint: Complaint) -> Self {
        Lead { fault, method: None, complaint, strength: 1.0, doubt: None }
    }
}

/// Whether a few very slow calls lie among usual ones, as in the step in which a breaker opened.
fn has_stalls(now: &Durations, usual: &Durations) -> bool {
    stall_ns(now, usual).is_some_and(|each_ns| each_ns >= STALL_NS_MIN.max(2.0 * TRIPPED_FACTOR * usual.mean_ns()))
}

/// If some calls are slower and those are alike, the added time and the added squares give their size and their number.
pub(crate) fn stall_ns(now: &Durations, usual: &Durations) -> Option<f64> {
    let added_ns = now.ns - now.count * usual.mean_ns();
    let each_ns = (now.squares - now.count * usual.squares / usual.count.max(1.0)) / added_ns;
    (added_ns > DEVIATIONS * (now.count * usual.variance()).sqrt() && added_ns >= BROKEN_CALLS_MIN * each_ns)
        .then_some(each_ns)
}

impl Inquiry<'_> {
    pub fn lead(&self, edge: &Edge, complaint: Complaint) -> Option<Lead> {
        let change = self.change(edge);
        let leads = [
            self.hanging(edge, &change),
            self.breaking(edge, &change, complaint),
            self.slowing(edge, &change, complaint),
            self.tripping(edge, &change, complaint),
            self.answering_oddly(edge, &change, complaint),
            self.sampling(edge, complaint),
            self.vanishing(edge, complaint),
            self.failing_handshakes(edge, &change, complaint),
        ];
        leads.into_iter().flatten().max_by(|a, b| a.strength.total_cmp(&b.strength))
    }

    /// On a busy edge something has always changed a little. So rare failures take as many failed calls to explain them,
    /// or as large a share of the calls, as with batches. And those must be news: the hot steps of rare failures are a
    /// matter of chance, and the calm ones may be a sliver in which no call happened to fail.
    pub fn is_beside_the_point(&self, accused: &Culprit, edge: &Edge, complaint: Complaint) -> bool {
        let Complaint::Errors(failures) = complaint else { return false };
        let Some(served) = self.evidence.served.get(&edge.caller) else { return false };
        let (requests, change) = (served.over(self.contrast.hot), self.change(edge));
        let needed = RARE_EXPLAINED_MIN * failures * (change.now.spans / requests.spans).min(1.0);
        // No trace says that the failures are its own, and most of those that it has are this callee's.
        let broken = change.now.troubled(&BROKEN);
        let passes_on =
            !accused.through.is_empty() && broken.spans - broken.passed >= 0.5 * requests.troubled(&BROKEN).spans;
        let is_broken = || change.excess(&BROKEN) >= needed && (passes_on || change.has_surely_risen(&BROKEN));
        let is_gone = || self.has_stopped(edge) && self.lost_calls(edge) > 0.0;
        failures < RARE_SHARE_MAX * requests.spans && !is_broken() && !is_gone()
    }

    fn hanging(&self, edge: &Edge, change: &Change) -> Option<Lead> {
        let own_stuck = self.evidence.served.get(&edge.caller).map_or(0.0, |flow| self.held_up(flow));
        // Calls that were open while all was well, and that hold no request up, wait on purpose.
        let standing = if own_stuck == 0.0 { self.open_before_onset(edge) } else { 0.0 };
        let stuck = self.held_up(change.flow).max(edge.flow.stuck()) - standing;
        // One worker, or one connection, may hold up all the rest.
        let counts = stuck >= BROKEN_CALLS_MIN || stuck > 0.0 && own_stuck >= BROKEN_CALLS_MIN;
        let worst = edge.flow.series.iter().max_by_key(|series| series.stuck() as u64)?;
        let fault = if worst.method.as_str() == "connect" { Fault::Unreachable } else { Fault::Hangs };
        let strength = 1.0 + stuck / (stuck + own_stuck + 1.0);
        counts.then_some(Lead { strength, ..Lead::new(fault, Complaint::Waiting(0.0)) })
    }

    fn open_before_onset(&self, edge: &Edge) -> f64 {
        let (timeline, Contrast { hot, calm }) = (&self.evidence.timeline, self.contrast);
        let Some(last_calm) = (calm - timeline.distant).iter().rfind(|&step| Some(step) < hot.first()) else {
            return 0.0;
        };
        let seconds: f64 = timeline.seconds[last_calm..].iter().sum();
        let held = edge.flow.series.iter().flat_map(|series| &series.held);
        held.filter(|it| it.age_seconds > seconds + OPEN_LAG_SECONDS).map(|it| it.count).sum()
    }

    /// A breaker that has opened on one method's slow calls: about one is missing for each failure, and the few that
    /// are still tried take far longer than they did.
    fn tripping(&self, edge: &Edge, change: &Change, complaint: Complaint) -> Option<Lead> {
        let Complaint::Errors(requests) = complaint else { return None };
        let growth = change.expected(&self.load_of(edge.caller)) / change.usual.spans.max(1.0);
        change.flow.series.iter().filter(|series| !series.is_patient).find_map(|series| {
            let [now, usual] = [self.contrast.hot, change.usual_steps].map(|steps| series.over(steps).durations);
            let (expected, added_ns) = (usual.count * growth, now.ns - now.count * usual.mean_ns());
            let has_stopped = expected - now.count >= (0.5 * requests).max(0.5 * expected);
            let is_slow = now.count >= BROKEN_CALLS_MIN
                && now.mean_ns() >= TRIPPED_FACTOR * usual.mean_ns()
                && added_ns >= now.count * SAMPLED_RISE_NS_MIN;
            let lead = Lead::new(Fault::Slow, Complaint::Waiting(added_ns));
            (has_stopped && (is_slow || has_stalls(&now, &usual))).then_some(Lead {
                method: Some(series.method),
                strength: 0.7,
                ..lead
            })
        })
    }

    /// Calls that the failures bring about, as reports to an error tracker: they are in no request, and have multiplied.
    fn follows_from_failures(&self, edge: &Edge, change: &Change) -> bool {
        let answered = change.now.troubled(&[Trouble::Error, Trouble::Throttled]).spans;
        !self.contrast.calm.is_empty()
            && 2.0 * answered > change.now.troubled(&BROKEN).spans
            && 2.0 * change.now.in_requests < change.now.spans
            && change.now.spans >= MULTIPLIED_FACTOR * change.expected(&self.load_of(edge.caller))
            && change.usual.in_requests <= 0.5 * change.usual.spans
            && self.evidence.served.contains_key(&edge.caller)
    }

    /// Calls that fail, or that have stopped after some failed: a closed channel, an open circuit breaker, or a
    /// balancer whose health checks fail.
    fn breaking(&self, edge: &Edge, change: &Change, complaint: Complaint) -> Option<Lead> {
        use Trouble::*;
        let faults = [(Refused, Fault::Refuses), (Unreachable, Fault::Unreachable), (Dropped, Fault::Drops)];
        let faults =
            faults.into_iter().chain([(Error, Fault::Errors), (Throttled, Fault::Throttles), (GaveUp, Fault::Hangs)]);
        let faults: Vec<_> = faults.filter(|&(kind, _)| kind != GaveUp || !self.is_impatient(edge)).collect();
        let kinds: Vec<_> = faults.iter().map(|&(kind, _)| kind).collect();
        let (broken, lost) = (change.excess(&kinds), self.lost_calls(edge));
        let onset = change.since_onset();
        // A pool or a channel tries again only now and then, but the callee's host also tells of whom else it refused.
        let refusals = onset.excess(&[Refused, Unreachable])
            + if self.has_stopped(edge) { self.refusals_by(edge.callee) } else { 0.0 };
        let was_broken = refusals > 0.0 || onset.excess(&kinds) >= BROKEN_CALLS_MIN;
        // The last calls before silence may be all there is, since a TLS handshake that hangs leaves no span.
        let ended_badly = || onset.excess(&[Dropped]) > 0.0 || onset.excess(&[GaveUp]) > 0.0 && !onset.gave_up_early();
        let was_broken = was_broken || lost > 0.0 && ended_badly() && self.has_stopped(edge);
        let troubled = change.now.troubled(&kinds);
        let is_batched = |requests: f64| {
            broken >= BATCHES_MIN.max(requests / FAILURES_PER_CALL_MAX) && troubled.passed < 0.2 * troubled.spans
        };
        let strength = match complaint {
            Complaint::Errors(_) if broken >= 20.0 && troubled.passed >= PASSED_SHARE_MAX * troubled.spans => {
                return None;
            }
            Complaint::Errors(_) if self.follows_from_failures(edge, change) => return None,
            Complaint::Errors(requests) if was_broken && lost >= CALLS_PER_FAILURE_MIN * requests => lost / requests,
            Complaint::Errors(requests) if broken >= BROKEN_CALLS_MIN.max(CALLS_PER_FAILURE_MIN * requests) => {
                broken / requests
            }
            Complaint::Errors(requests) if is_batched(requests) => broken / requests,
            // With nothing to compare with, it is enough that all calls are refused.
            Complaint::Errors(_) if refusals > 0.0 && self.contrast.calm.is_empty() => 1.0,
            Complaint::Errors(_) => return None,
            // However briefly it was down, requests that wait for a connection leave a queue behind.
            Complaint::Waiting(_) if refusals >= BROKEN_CALLS_MIN && self.refusals_by(edge.callee) > 0.0 => 0.5,
            Complaint::Waiting(_) => {
                // Requests that wait for a connection have not ended, so the calls that they would make are missed by time.
                let lost = if refusals > 0.0 { lost.max(change.lost(&self.evidence.timeline.seconds)) } else { lost };
                let share = (broken + lost) / (change.now.spans + lost).max(1.0);
                Some(share).filter(|&share| was_broken && share >= BROKEN_SHARE_MIN && broken + lost >= 10.0)?
            }
        };
        // A dead callee drops the calls that it had, and then refuses the few that are still tried.
        let weight = |kind| {
            if kind == Refused { 20.0 * (refusals - onset.excess(&[Unreachable])) } else { onset.excess(&[kind]) }
        };
        let &(kind, fault) = faults.iter().max_by(|a, b| weight(a.0).total_cmp(&weight(b.0)))?;
        let is_unconfirmed = self.contrast.calm.is_empty() && broken < BROKEN_CALLS_MIN * BROKEN_CALLS_MIN;
        Some(Lead {
            method: change.worst_method(&[kind]),
            strength: 1.5 * strength.min(1.0),
            doubt: is_unconfirmed.then_some((Doubt::OtherEnd(Party::Service(edge.caller)), TOSS_UP)),
            ..Lead::new(fault, Complaint::Errors(broken.max(BROKEN_CALLS_MIN)))
        })
    }

    fn refusals_by(&self, callee: Party) -> f64 {
        let Party::Service(service) = callee else { return 0.0 };
        self.evidence.refusals.get(&service).map_or(0.0, |signs| signs.over(self.contrast.since_onset()).spans)
    }

    /// A callee whose name no longer resolves refuses nothing. A caller that fails early also stops calling, but that
    /// does not stop the callee's health checks, nor its other callers.
    fn vanishing(&self, edge: &Edge, complaint: Complaint) -> Option<Lead> {
        let Complaint::Errors(requests) = complaint else { return None };
        let lost = Some(self.lost_calls(edge)).filter(|&lost| lost >= 0.5 * requests && self.has_stopped(edge))?;
        let served = Change::new(self.evidence.served_by(edge.callee)?, self.contrast);
        let mut others = self.evidence.edges_to(edge.callee).filter(|other| other.caller != edge.caller);
        let had_probes = served.usual_of(is_probe) >= BROKEN_CALLS_MIN && self.change(edge).usual_of(is_probe) == 0.0;
        (had_probes || others.any(|other| self.lost_calls(other) > 0.0)).then_some(Lead {
            strength: (lost / requests).min(0.9),
            doubt: Some((Doubt::OtherEnd(Party::Service(edge.caller)), SURE_FROM)),
            ..Lead::new(Fault::Gone, complaint)
        })
    }

    /// A call whose TLS handshake fails is only missing, but the callee's agent leaves a mark. Either end may have the wrong
    /// certificates.
    fn failing_handshakes(&self, edge: &Edge, change: &Change, complaint: Complaint) -> Option<Lead> {
        let (Complaint::Errors(requests), Party::Service(callee)) = (complaint, edge.callee) else { return None };
        let (marks, seconds) = (self.evidence.handshakes.get(&callee)?, &self.evidence.timeline.seconds);
        let Contrast { hot, calm } = self.contrast;
        let [failed, earlier] = [hot, calm].map(|steps| marks.over(steps).troubled(&[Trouble::Dropped]).spans);
        let have_risen = is_beyond(failed, earlier * hot.sum(seconds) / calm.sum(seconds).max(1.0));
        let missing = change.missing(&self.load_of(edge.caller));
        (failed >= BROKEN_CALLS_MIN && have_risen && missing >= CALLS_PER_FAILURE_MIN * requests).then_some(Lead {
            strength: (missing / requests).min(1.0),
            doubt: Some((Doubt::OtherEnd(Party::Service(edge.caller)), TOSS_UP)),
            ..Lead::new(Fault::Drops, complaint)
        })
    }

    /// Calls that are given up sooner than they usually end say nothing against their callee.
    pub fn is_impatient(&self, edge: &Edge) -> bool {
        let change = self.change(edge);
        let gave_up = change.now.troubled(&[Trouble::GaveUp]);
        // Older agents report a dropped connection as given up. Refusals or silence follow it.
        let is_alive = self.lost_calls(edge) <= 2.0 * gave_up.spans && change.excess(&BROKEN[2..4]) == 0.0;
        is_alive && change.gave_up_early()
    }

    /// On connections that give no calls: a sample of the answers that come far later, or in a new size.
    fn sampling(&self, edge: &Edge, complaint: Complaint) -> Option<Lead> {
        let marks = edge.is_unreadable().then(|| Change::new(&edge.marks, self.contrast))?;
        let [now_ns, usual_ns] = [&marks.now, &marks.usual].map(|figures| figures.durations.typical_ns());
        let (fault, doubt) = match complaint {
            _ if marks.now.spans.min(marks.usual.spans) < SAMPLES_MIN => return None,
            _ if now_ns >= SAMPLED_FACTOR * usual_ns && now_ns - usual_ns >= SAMPLED_RISE_NS_MIN => {
                (Fault::Slow, Doubt::Sampled)
            }
            Complaint::Errors(_) if marks.new_sizes()? >= 0.2 * marks.now.spans => (Fault::Errors, Doubt::JudgedBySize),
            _ => return None,
        };
        Some(Lead { strength: 0.3, doubt: Some((doubt, SURE_FROM)), ..Lead::new(fault, complaint) })
    }

    /// Answers that are no errors on their face, but came with the failures: rejections, and hidden ones of a new size.
    fn answering_oddly(&self, edge: &Edge, change: &Change, complaint: Complaint) -> Option<Lead> {
        let Complaint::Errors(requests) = complaint else { return None };
        let needed = BROKEN_CALLS_MIN.max(CALLS_PER_FAILURE_MIN * requests);
        let (rejected, odd) = (change.excess(&[Trouble::Rejected]), change.new_sizes().unwrap_or(0.0));
        let troubled = change.now.troubled(&[Trouble::Rejected]);
        let (fault, count, doubt) = if odd >= needed {
            (Fault::Errors, odd, (Doubt::JudgedBySize, SURE_FROM + 0.1))
        } else if rejected >= needed && troubled.passed < PASSED_SHARE_MAX * troubled.spans {
            // It is the caller's fault if it asks wrongly, but several callers do not begin to at once.
            let callers =
                self.evidence.edges_to(edge.callee).filter(|it| self.change(it).excess(&[Trouble::Rejected]) > 0.0);
            let confidence = if callers.count() > 1 { NEARLY } else { TOSS_UP };
            (Fault::Rejects, rejected, (Doubt::OtherEnd(Party::Service(edge.caller)), confidence))
        } else {
            return None;
        };
        Some(Lead {
            method: change.worst_method(&[Trouble::Rejected]),
            strength: (count / requests).min(1.0),
            doubt: Some(doubt),
            ..Lead::new(fault, Complaint::Errors(count))
        })
    }
}
