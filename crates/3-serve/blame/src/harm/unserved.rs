//! Harm that leaves no failed trace: requests that hang, never arrive or are turned down, and work that nobody waits for.

use std::collections::BTreeSet;

use reqpath_records::{Exchange, Name, Trouble};
use reqpath_store::figures::Figures;

use crate::change::{Contrast, Measure, largest};
use crate::evidence::Edge;
use crate::flow::{FAILED, Flow, Track};
use crate::inquiry::{Complaint, Inquiry, Lead};
use crate::purpose::topic;
use crate::scale::*;
use crate::{Case, Culprit, Doubt, Fault, Harm, Party, Symptom};

impl Case<'_> {
    pub(crate) fn unserved(&self) -> Vec<Harm> {
        let mut harms = Vec::new();
        for (&service, flow) in &self.requests.served {
            let found = [self.hanging(service, flow), self.outage(service, flow), self.turned_down(service, flow)];
            harms.extend(found.into_iter().flatten().chain(self.of_consumer(service, flow)));
        }
        harms.extend(self.stalled_brokers());
        let callees = BTreeSet::from_iter(self.requests.edges.iter().map(|edge| edge.callee));
        let consumers = BTreeSet::from_iter(self.fleet.consumers().map(|it| it.0));
        let of_callee = |callee| self.failed_calls(callee, &consumers).or_else(|| self.unanswered_calls(callee));
        harms.extend(callees.into_iter().filter_map(of_callee));
        harms
    }

    pub(super) fn harm(
        &self,
        symptom: Symptom,
        amount: f64,
        contrast: Contrast,
        accused: Culprit,
        complaint: Complaint,
    ) -> Harm {
        let culprit = Inquiry { evidence: self.fleet, contrast }.question(accused, complaint, 1.0);
        Harm::new(symptom, culprit, amount, Some(contrast))
    }

    fn hanging(&self, service: Name, flow: &Flow) -> Option<Harm> {
        let timeline = &self.fleet.timeline;
        let open = Vec::from_iter(flow.work().filter_map(|series| {
            let unended = series.unended(timeline.period, timeline);
            let lack = series.lacks_answers(timeline).filter(|it| !series.has_had_such_a_burst(it.calm, timeline));
            let lack = lack.filter(|it| !series.answers_again(it.calm, timeline) || self.fleet.may_be_awaited(service));
            let held = lack.map(|contrast| (series.held() + unended, contrast));
            let never_ended = || Some((unended, series.troubles(&[Trouble::NoEnd]).spell(timeline, DOUBLED)?));
            held.or_else(|| (unended > 0.0).then(never_ended)?).map(|(open, contrast)| (series.method, open, contrast))
        }));
        let (amount, &(method, _, contrast)) = (open.iter().map(|it| it.1).sum(), largest(&open, |it| it.1)?);
        // Of a great many requests, some are always slow.
        let per_second = flow.per(|it| it.spans, &timeline.seconds).over(timeline.recent()).rate();
        let mut accused = Culprit::new(Party::Service(service), Fault::Hangs, method);
        // A few long requests come together by chance.
        if amount < MANY && flow.method(method).is_some_and(|it| it.are_held_no_longer_than_ever(timeline)) {
            accused.doubt(Doubt::HeavierMix);
        }
        let symptom = if topic(method, Exchange::Process).is_some() { Symptom::Backlog } else { Symptom::Hanging };
        (amount >= SEVERAL.max(SLIGHT * per_second))
            .then(|| self.harm(symptom, amount, contrast, accused, Complaint::Time(0.0)))
    }

    /// An entry whose host refuses connections, while its requests are missing.
    fn outage(&self, service: Name, flow: &Flow) -> Option<Harm> {
        let (timeline, party, marks) =
            (&self.fleet.timeline, Party::Service(service), self.fleet.refusals.get(&service)?);
        let spell = Measure::of(marks, &timeline.seconds).spell(timeline, DOUBLED).unwrap_or_else(|| {
            let marked = timeline.all().filter(|step| marks[step] > 0.0);
            Contrast { hot: marked & timeline.period, calm: timeline.all() - marked }
        });
        let answers = flow.per(Figures::well, &timeline.seconds).change(spell);
        let serves_users = self.fleet.has_entries(service) || self.fleet.edges_to(party).next().is_none();
        let culprit = Culprit::new(party, Fault::Refuses, flow.worst_method(&[], spell.hot)?);
        (spell.hot.sum(marks) >= FEW && answers.fell(1.0 - MOST, CLEAR) && serves_users)
            .then(|| Harm::new(Symptom::Outage, culprit, answers.loss(), Some(spell)))
    }

    /// Requests that are turned down have no first failure. They are harm if they replace some that used to be served.
    fn turned_down(&self, service: Name, flow: &Flow) -> Option<Harm> {
        let (timeline, party, kinds) =
            (&self.fleet.timeline, Party::Service(service), [Trouble::Throttled, Trouble::Rejected]);
        let spell = flow.troubles(&kinds).spell(timeline, RISEN)?;
        let [count, throttled] = [&kinds[..], &kinds[..1]].map(|kinds| flow.troubles(kinds).change(spell).excess());
        let answers = flow.per(Figures::well, &timeline.seconds).change(spell);
        let is_unread_entry = |it| !self.fleet.is_read(it) && self.fleet.edges_to(Party::Service(it)).next().is_none();
        let answers_users =
            self.fleet.has_entries(service) || self.fleet.edges_to(party).all(|it| is_unread_entry(it.caller));
        let mut accused = Culprit::new(party, Fault::Throttles, flow.worst_method(&kinds, spell.hot)?);
        if throttled < HALF * count {
            accused.fault = Fault::Rejects;
            accused.doubt(Doubt::Users);
        }
        (answers_users && count >= MANY.max(SLIGHT * answers.expected()) && answers.loss() >= HALF * count)
            .then(|| self.harm(Symptom::Rejections, count, spell, accused, Complaint::Failures(count)))
    }

    /// A party that has begun to fail nearly every call, whether or not any request depends on those.
    /// Or those of one consumer, whose work shows its failure nowhere else.
    fn failed_calls(&self, callee: Party, consumers: &BTreeSet<Name>) -> Option<Harm> {
        let edges = self.requests.edges_to(callee);
        let mut of_consumers = edges.clone().filter(|edge| consumers.contains(&edge.caller));
        self.failed_along(callee, edges)
            .or_else(|| of_consumers.find_map(|edge| self.failed_along(callee, [edge].into_iter())))
    }

    fn failed_along<'a>(&self, callee: Party, edges: impl Iterator<Item = &'a Edge> + Clone) -> Option<Harm> {
        let timeline = &self.fleet.timeline;
        let worst =
            largest(edges.clone().map(|it| (it, it.flow.troubles(&FAILED).over(timeline.period).amount)), |it| it.1);
        let edge = self.fleet.edge(worst.filter(|it| it.1 >= SEVERAL)?.0.caller, callee)?;
        let measure = Track::sum(edges.flat_map(|edge| edge.flow.work()).map(|it| &**it)).troubles(&FAILED);
        let contrast = measure.spell(timeline, DOUBLED)?;
        let amount = measure.over(contrast.hot.filter(|step| measure.at(step).rate() >= MOST)).amount;
        let (inquiry, all) = (Inquiry { evidence: self.fleet, contrast }, measure.over(contrast.hot).amount);
        let caller =
            Culprit::new(Party::Service(edge.caller), Fault::Errors, edge.flow.worst_method(&FAILED, contrast.hot)?);
        let lead = (amount >= MANY.max(HALF * all)).then(|| inquiry.way_of_failing(edge))??;
        Some(Harm::new(Symptom::FailedCalls, inquiry.follow(caller, lead), all, Some(contrast)))
    }

    /// A party that holds calls and has stopped answering, as a frozen broker does long before its producers give up.
    fn unanswered_calls(&self, callee: Party) -> Option<Harm> {
        let (timeline, edges) = (&self.fleet.timeline, self.requests.edges_to(callee));
        let series = edges.flat_map(|edge| edge.flow.work().map(|it| (edge.caller, it)));
        let (caller, method, contrast) = series.clone().find_map(|(caller, it)| {
            let lack = it.lacks_answers(timeline).filter(|lack| !it.has_had_such_a_burst(lack.calm, timeline));
            Some((caller, it.method, lack?))
        })?;
        let track = Track::sum(series.map(|(_, it)| &**it));
        let (answers, usual) = (track.per(Figures::well, &timeline.seconds), track.over(contrast.calm));
        // What cannot be read may be polls, which are answered in bursts and held in between.
        let is_steady = 2 * contrast.calm.filter(|step| answers.at(step).amount > 0.0).len() > contrast.calm.len();
        let is_read = usual.hidden.iter().sum::<f64>() < HALF * usual.spans;
        let has_stopped = (is_read || is_steady)
            && answers
                .change(Contrast { hot: contrast.hot.after(contrast.hot.first()?), ..contrast })
                .fell(MOST, CLEAR);
        let lead = Lead {
            method: Some(method),
            ..Lead::new(self.fleet.edge(caller, callee).filter(|_| has_stopped)?, Fault::Hangs)
        };
        let culprit = Inquiry { evidence: self.fleet, contrast }
            .follow(Culprit::new(Party::Service(caller), Fault::Hangs, method), lead);
        Some(Harm::new(Symptom::FailedCalls, culprit, answers.change(contrast).loss(), Some(contrast)))
    }

    /// A caller, and a callee that has begun to fail many of its calls in the period, with their share. The caller's requests
    /// must succeed, and be about as quick as they were.
    pub(crate) fn harmless(&self) -> Option<(Name, Party, f64)> {
        let timeline = &self.fleet.timeline;
        let failing = self.requests.edges.iter().filter_map(|edge| {
            let measure = edge.flow.troubles(&FAILED);
            let spell =
                (measure.over(timeline.period).amount >= SEVERAL).then(|| measure.spell(timeline, DOUBLED))??;
            let passed = edge.flow.ratio(|it| it.troubled(&FAILED).passed, |it| it.spans).over(spell.hot).rate();
            let is_slower = self.requests.served.get(&edge.caller).is_some_and(|it| it.delay(spell).factor() >= RISEN);
            (passed >= 1.0 - MOST && !is_slower)
                .then(|| (edge.caller, edge.callee, measure.over(timeline.period).rate()))
        });
        largest(failing, |it| it.2)
    }
}
