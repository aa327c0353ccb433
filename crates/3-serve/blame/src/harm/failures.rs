//! Gives failed requests to their culprits. Only those beyond the usual can be a callee's that has just changed.

use std::collections::BTreeMap;

use reqpath_records::{Kind, Name, Trouble};
use reqpath_store::figures::{Accusation, Site};

use crate::change::{Change, Contrast, Measure, Sample, largest};
use crate::evidence::add_to;
use crate::flow::Track;
use crate::inquiry::Inquiry;
use crate::scale::*;
use crate::{Case, Culprit, Doubt, Evidence, Fault, Harm, Party, Steps, Symptom, Timeline};

/// One culprit's part of the requests that name one first failure.
#[derive(Clone)]
pub struct Part {
    pub culprit: Culprit,
    /// Its share in each step of the timeline, in the period, and before the period.
    pub steps: Vec<f64>,
    pub share: f64,
    pub earlier_share: f64,
}

impl Measure {
    /// When they rose, and were enough to accuse somebody.
    pub(super) fn spell_of_failures(&self, timeline: &Timeline) -> Option<Contrast> {
        self.spell(timeline, DOUBLED).filter(|spell| self.over(spell.hot).are_enough_failures())
    }
}

impl Sample {
    pub(super) fn are_enough_failures(&self) -> bool {
        self.amount >= MANY || self.amount >= SEVERAL && self.rate() >= HALF
    }
}

impl Evidence {
    /// Failed requests for each request.
    pub(crate) fn all_failures(&self) -> Measure {
        let mut counts = vec![0.0; self.requests.len()];
        self.failures.values().for_each(|more| add_to(&mut counts, more.iter().copied()));
        Measure::of(&counts, &self.requests)
    }

    /// Whether users' requests certainly fail with a harm, whoever's it is. An entry's outcomes rest on no link.
    pub fn are_failures_certain(&self, Harm { symptom, culprit, spell, .. }: &Harm) -> bool {
        let may_be_none = culprit.doubts().any(|it| matches!(it, Doubt::Unproven | Doubt::Users | Doubt::Chance));
        spell.filter(|_| *symptom == Symptom::Failures && !may_be_none).is_some_and(|spell| {
            let mut changes = self.entries_reaching(culprit.party).into_iter().map(|it| it.1.failures().change(spell));
            changes.any(|it| it.now.are_enough_failures() && it.rose(FAR, CERTAIN))
        })
    }

    /// Whether it is of failures, and every entry that reaches its culprit fails about as large a share as it did.
    pub fn are_failures_as_ever(&self, Harm { symptom, culprit, spell, .. }: &Harm) -> bool {
        let contrast = spell.unwrap_or_else(|| self.timeline.against_the_past());
        let is_as_ever = |it: Change| it.usual.exposure > 0.0 && !it.rose(NUDGED, LIKELY);
        *symptom == Symptom::Failures
            && self.entries_reaching(culprit.party).into_iter().all(|it| is_as_ever(it.1.failures().change(contrast)))
    }

    /// The failed requests whose traces name this party.
    pub(crate) fn failures_begun_at(&self, party: Party) -> Vec<f64> {
        self.failures_begun_in(party, |_| true)
    }

    /// The same for some of its methods.
    pub(crate) fn failures_begun_in(&self, party: Party, is_meant: impl Fn(Name) -> bool) -> Vec<f64> {
        let mut counts = vec![0.0; self.requests.len()];
        let own = self.failures.iter().filter(|((site, _), _)| is_meant(site.method) && self.party(site) == party);
        own.for_each(|(_, more)| add_to(&mut counts, more.iter().copied()));
        counts
    }

    /// The requests that their users gave up sooner than others were served, if nearly all that were given up are.
    pub(crate) fn left_early(&self, steps: Steps) -> f64 {
        let (mut early, mut all) = (0.0, 0.0);
        for (.., series) in self.entries() {
            let figures = series.over(steps);
            let (gave_up, (served, served_ns)) = (figures.troubled(&[Trouble::GaveUp]), figures.served());
            all += gave_up.spans;
            early += if served > gave_up.spans && gave_up.ns < gave_up.spans * served_ns { gave_up.spans } else { 0.0 };
        }
        if early >= MOST * all { early } else { 0.0 }
    }

    fn failures_at(&self, site: &Site, reason: Name) -> Vec<f64> {
        self.failures.get(&(*site, reason)).cloned().unwrap_or_else(|| vec![0.0; self.requests.len()])
    }

    /// Failures for each request of the place where they began. What is new has had no chance to fail, and goes by time.
    fn per_request(&self, counts: &[f64], site: &Site) -> Measure {
        let served = self.served.get(&site.service);
        let load =
            served.map(|flow| flow.method(site.method).filter(|_| site.kind == Kind::Server).map_or(&**flow, |it| it));
        let unharmed =
            self.timeline.all().filter(|step| counts[step] == 0.0) | (self.timeline.all() - self.timeline.period);
        let is_usable = |load: &Vec<f64>| unharmed.is_empty() || unharmed.sum(load) >= MANY;
        Measure::of(counts, load.map(Track::counts).filter(is_usable).as_ref().unwrap_or(&self.timeline.seconds))
    }
}

impl Case<'_> {
    /// For each accusation its parts, the largest first.
    pub fn blame(&self, accusations: &[Accusation]) -> Vec<Vec<Part>> {
        let (incident, left) = (self.incident(), self.requests.left_early(self.requests.timeline.period));
        let parts = |it: &Accusation| {
            let mut parts = self.parts(&it.site, it.reason, incident);
            if left >= MOST * it.requests && self.was_given_up(it) {
                parts.iter_mut().for_each(|part| part.culprit.grade(Doubt::Users, 0.0));
            }
            parts
        };
        accusations.iter().map(parts).collect()
    }

    /// Who is most likely behind one first failure of the period.
    pub fn culprit(&self, site: &Site, reason: Name) -> Culprit {
        self.parts(site, reason, self.incident()).swap_remove(0).culprit
    }

    fn incident(&self) -> Option<Contrast> {
        self.fleet.all_failures().spell(&self.fleet.timeline, RISEN)
    }

    fn parts(&self, site: &Site, reason: Name, incident: Option<Contrast>) -> Vec<Part> {
        let (timeline, counts) = (&self.fleet.timeline, self.requests.failures_at(site, reason));
        let measure = self.requests.per_request(&counts, site);
        let ask = |contrast: Contrast| {
            Inquiry { evidence: self.fleet, contrast }.after_failure(site, reason, contrast.hot.sum(&counts).max(1.0))
        };
        // With nothing before it, a period is held against its own beginning.
        let earlier = (timeline.recent() - timeline.period) | timeline.recent().first().into_iter().collect();
        let part = |mut culprit, steps: Vec<f64>| {
            self.doubt_if_unproven(&mut culprit, timeline.period);
            let own = Vec::from_iter(counts.iter().zip(&steps).map(|(count, share)| count * share));
            let share = |within: Steps| match within.sum(&counts) {
                0.0 => within.first().map_or(0.0, |step| steps[step]),
                all => within.sum(&own) / all,
            };
            Part { culprit, share: share(timeline.period), earlier_share: share(earlier), steps }
        };
        let steady = |hot| ask(Contrast { hot, calm: Steps::default() });
        // Too few to show an onset of their own may still belong to that of all.
        let joins = |&contrast: &Contrast| {
            let change = measure.change(contrast);
            change.rose(DOUBLED, if site.kind == Kind::Server || change.usual.amount > 0.0 { HINT } else { 0.0 })
        };
        let Some(contrast) = measure.spell(timeline, DOUBLED).or(incident.filter(joins)) else {
            // The period's first seconds may hold the end of a trouble, which its whole steps know nothing of.
            let are_at_edge = timeline.fringe.sum(&counts) > timeline.period.sum(&counts);
            let hot = if are_at_edge { timeline.fringe } else { timeline.period };
            return vec![part(steady(hot), vec![1.0; counts.len()])];
        };
        let (culprit, onset) = (ask(contrast), contrast.since_onset());
        let rate = measure.over(onset.calm).rate();
        let Some(usual) = (rate > 0.0).then(|| steady(timeline.period)).filter(|usual| usual.party != culprit.party)
        else {
            return vec![part(culprit, vec![1.0; counts.len()])];
        };
        let usual_share = |step: usize| match Some(step) < onset.hot.first() || onset.calm.holds(step) {
            true => 1.0,
            false => {
                // Only the requests that the new trouble spares can fail in the usual way.
                let requests = measure.at(step).exposure;
                let spared = requests - (counts[step] - rate * requests).max(0.0);
                (rate * spared / counts[step].max(1.0)).clamp(0.0, 1.0)
            }
        };
        let shares = Vec::from_iter((0..counts.len()).map(usual_share));
        let mut parts = vec![part(culprit, shares.iter().map(|share| 1.0 - share).collect()), part(usual, shares)];
        parts.sort_by(|a, b| b.share.total_cmp(&a.share));
        parts
    }

    /// Each party's failures, if they have risen or are a large part of many. `requests` are the period's.
    pub(crate) fn failures(&self, accusations: &[Accusation], blames: &[Vec<Part>], requests: f64) -> Vec<Harm> {
        let mut by_party = BTreeMap::<Party, Vec<_>>::new();
        for (accusation, parts) in accusations.iter().zip(blames) {
            for part in parts.iter().filter(|part| part.culprit.confidence() > 0.0) {
                by_party.entry(part.culprit.party).or_default().push((
                    accusation,
                    part,
                    accusation.requests * part.share,
                ));
            }
        }
        let failed: f64 = by_party.values().flatten().map(|it| it.2).sum();
        let are_many = failed > RARE * requests + CLEAR * (RARE * requests).sqrt();
        let mut harms = Vec::new();
        for parts in by_party.values() {
            let (mut counts, amount) =
                (vec![0.0; self.requests.requests.len()], parts.iter().map(|it| it.2).sum::<f64>());
            for (it, part, _) in parts {
                let all = self.requests.failures_at(&it.site, it.reason);
                add_to(&mut counts, all.iter().zip(&part.steps).map(|(count, share)| count * share));
            }
            let (most, ..) = largest(parts, |it| it.2).expect("it has a part");
            let measure = self.requests.per_request(&counts, &most.site);
            let spell = measure.spell_of_failures(&self.fleet.timeline);
            let rise = spell.map(|it| measure.change(it));
            let may_be_chance =
                rise.is_some_and(|it| it.usual.amount >= FEW && it.now.rate() < SLIGHT && it.deviations() < CERTAIN);
            if spell.is_some() || are_many && amount >= TENTH * failed {
                // With no onset there is no baseline, and so nothing would show that they lack their usual calls.
                let timeline = &self.fleet.timeline;
                let are_undated = spell.is_none()
                    && timeline.ends(timeline.period, 0.0).any(|it| measure.change(it).excess() >= HALF * amount);
                harms.extend(parts.iter().map(|&(_, part, amount)| {
                    let mut culprit = part.culprit.clone();
                    if spell.is_some_and(|spell| self.fails_as_ever(&culprit, spell)) {
                        culprit.doubt(Doubt::Unchanged);
                    }
                    if may_be_chance {
                        culprit.doubt(Doubt::Chance);
                    }
                    if are_undated && culprit.fault == Fault::Errors && !self.fleet.edges_of(culprit.party).is_empty() {
                        culprit.doubt(Doubt::Undated);
                    }
                    Harm { rise, ..Harm::new(Symptom::Failures, culprit, amount, spell) }
                }));
            }
        }
        harms
    }

    /// Whether a culprit's own errors were about as common before the failures that it is accused of.
    fn fails_as_ever(&self, culprit: &Culprit, spell: Contrast) -> bool {
        let series = self.fleet.served_by(culprit.party).and_then(|flow| flow.method(culprit.method));
        let errors =
            series.filter(|_| culprit.fault == Fault::Errors).map(|it| it.troubles(&[Trouble::Error]).change(spell));
        errors.is_some_and(|errors| errors.usual.amount >= MANY && errors.factor() < NUDGED)
    }

    /// Whether the accused spans were given up, and little later than such spans usually end. Users more often leave long ones.
    fn was_given_up(&self, Accusation { site, reason, requests, .. }: &Accusation) -> bool {
        let flow = match site.kind {
            Kind::Server => self.requests.served.get(&site.service),
            Kind::Client if reason.as_str() != "timeout" => None,
            Kind::Client => self.requests.edge(site.service, self.requests.party(site)).map(|edge| &edge.flow),
        };
        flow.and_then(|flow| flow.method(site.method)).is_some_and(|series| {
            let figures = series.over(self.requests.timeline.period);
            let (gave_up, served_ns) = (figures.troubled(&[Trouble::GaveUp]), figures.served().1);
            gave_up.spans >= MOST * requests && gave_up.ns < RISEN * gave_up.spans * served_ns
        })
    }
}
