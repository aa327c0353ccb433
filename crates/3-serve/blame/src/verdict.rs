//! The one ranking: each party by the harm that is left with it.
//!
//! Harm that is new comes before any that was always there, so a service that always fails a little does not hide the one
//! that broke a minute ago. The first party is as sure as its share of all harm is large.

use std::collections::{BTreeMap, BTreeSet};

use reqpath_records::{MILLISECOND_NS, Name};
use reqpath_store::figures::Accusation;

use crate::change::{Contrast, Measure, largest, quantile};
use crate::culprit::SURE_FROM;
use crate::flow::{FAILED, Flow, MILD_NS, NOTICED_NS};
use crate::harm::Expenses;
use crate::scale::*;
use crate::{
    Culprit, Doubt, Evidence, Expense, Fault, Harm, Part, Party, Sign, Slowdown, Stalls, Steps, Symptom, Unusual,
};

/// Less than this for the average request is never a finding.
const SLOW_NS_MIN: f64 = 2.0 * MILLISECOND_NS as f64;
/// A mild slowdown must last for this many steps.
const MILD_STEPS_MIN: usize = 4;
/// The requests of the newest seconds have had no time to be slow, or to time out.
const UNSETTLED_SECONDS: f64 = 5.0;
/// A slowdown that is younger is spread over this time.
const LASTING_SECONDS: f64 = 10.0;

#[derive(Clone, Copy)]
pub struct Case<'a> {
    /// Of the requests that were asked about, and of all that ran at the time.
    pub requests: &'a Evidence,
    pub fleet: &'a Evidence,
}

pub struct Verdict {
    /// For each of the period's accusations.
    pub blames: Vec<Vec<Part>>,
    pub expenses: Vec<Expense>,
    pub headline: Option<Harm>,
    /// The other troubles of the period, the largest first.
    pub besides: Vec<Harm>,
    /// The largest slowdown that is too small to be a finding.
    pub slight: Option<Party>,
    /// All that is clearly added to the period's requests, or to those of a spell that goes on, against their usual time.
    pub added_share: f64,
    /// Whether users feel some slowdown, though nobody may stand out in it.
    pub is_slower: bool,
    /// Whether clearly more requests fail than did.
    pub has_new_failures: bool,
    /// Whether too many requests have lately failed for an all-clear, even if they are too few to accuse anyone.
    pub has_late_failures: bool,
    /// What stands in the way of an all-clear, if there is no headline.
    pub unusual: Option<Unusual>,
    /// If nothing does, stalls that will if they are more than one pause, which only their traces can tell.
    pub stalls: Vec<Stalls>,
    /// A caller, and a callee that has begun to fail many of its calls, with their share in the period.
    pub harmless: Option<(Name, Party, f64)>,
}

impl Case<'_> {
    /// `accusations` and `requests` are the period's, to the second. The ranking is cut at `parties_max`.
    pub fn decide(&self, accusations: &[Accusation], requests: f64, parties_max: usize) -> Verdict {
        let (blames, Expenses { places: expenses, new_entry }) = (self.blame(accusations), self.expenses());
        let slowdowns = expenses.iter().filter_map(|Expense { slowdown, added_ns, .. }| {
            let (culprit, spell) = slowdown.as_ref().map(|it| (it.culprit.clone(), Some(it.spell)))?;
            Some(Harm::new(Symptom::Slowness, culprit, *added_ns, spell))
        });
        let mut harms =
            by_party(self.failures(accusations, &blames, requests).into_iter().chain(self.unserved()).chain(slowdowns));
        for harm in harms.iter_mut().filter(|harm| harm.symptom != Symptom::Slowness) {
            self.doubt_if_unproven(&mut harm.culprit, harm.spell.map_or(self.fleet.timeline.period, |it| it.hot));
        }
        let usual_ns = expenses.iter().map(|expense| expense.usual_ns).sum::<f64>().max(1.0);
        let slow = || harms.iter().filter(|harm| harm.symptom == Symptom::Slowness);
        let is_finding =
            |harm: &Harm| harm.symptom != Symptom::Slowness || self.stands_out(harm, &expenses, usual_ns) == Some(true);
        let is_slower = slow().any(|harm| self.stands_out(harm, &expenses, usual_ns).is_some());
        let mut ranking = self.rank(&harms, is_finding, parties_max).into_iter();
        let (headline, besides) = (ranking.next(), ranking.collect());
        let new_entry = new_entry.map(|entry| Unusual { entry: Some(entry), sign: Sign::NewAndHeavy });
        let failed = accusations.iter().map(|it| it.requests).sum();
        let unusual = headline.is_none().then(|| self.requests.unusual(failed).or(new_entry)).flatten();
        Verdict {
            stalls: if headline.is_none() && unusual.is_none() { self.requests.stalls() } else { Vec::new() },
            slight: largest(slow(), |it| it.amount)
                .filter(|it| it.amount >= SLIGHT * usual_ns)
                .map(|it| it.culprit.party),
            added_share: slow()
                .map(|it| if it.hot().has_neighbours() { self.added_ns(it) } else { it.amount })
                .sum::<f64>()
                / usual_ns,
            is_slower,
            has_new_failures: harms.iter().any(|harm| harm.symptom == Symptom::Failures && harm.spell.is_some()),
            has_late_failures: self.requests.has_late_failures(),
            harmless: self.harmless(),
            unusual,
            blames,
            expenses,
            headline,
            besides,
        }
    }

    pub(crate) fn doubt_if_unproven(&self, culprit: &mut Culprit, steps: Steps) {
        if self.fleet.is_unproven(culprit.party, steps) {
            culprit.doubt(Doubt::Unproven);
        }
    }

    /// The parties that have a finding, each by its gravest symptom, and the one with most harm first.
    fn rank(&self, harms: &[Harm], is_finding: impl Fn(&Harm) -> bool, parties_max: usize) -> Vec<Harm> {
        let findings = Vec::from_iter(harms.iter().filter(|harm| is_finding(harm)));
        let timeline = &self.fleet.timeline;
        let is_news = |harm: &Harm| harm.spell.is_some() && harm.symptom != Symptom::FailedCalls;
        let latest = findings.iter().filter(|harm| is_news(harm)).filter_map(|harm| harm.hot().last()).max();
        let seconds_between = |one, next| timeline.period.after(one).before(next).sum(&timeline.seconds);
        // What has ended fades, and so gives way to what has gone on since.
        let weight = |harm: &Harm| match (latest, harm.hot().last()) {
            (Some(latest), Some(last)) => {
                // What comes and goes has not ended before it has outlasted its pauses.
                let hot = harm.hot();
                let pauses = hot.iter().zip(hot.iter().skip(1)).map(|(one, next)| seconds_between(one, next));
                let since_seconds = seconds_between(last, latest + 1) - pauses.fold(0.0, f64::max);
                harm.weight()
                    * SLIGHT.powf(
                        (since_seconds - UNSETTLED_SECONDS).max(0.0) / timeline.seconds[last].max(UNSETTLED_SECONDS),
                    )
            }
            (Some(_), None) => 0.0,
            (None, _) => harm.weight(),
        };
        let mut weights = BTreeMap::<Party, f64>::new();
        harms.iter().for_each(|harm| *weights.entry(harm.culprit.party).or_default() += weight(harm));
        let of_party = findings.chunk_by(|a, b| a.culprit.party == b.culprit.party);
        let mut ranking = Vec::from_iter(of_party.map(|harms| harms[0].clone()));
        ranking.sort_by(|a, b| {
            weights[&b.culprit.party].total_cmp(&weights[&a.culprit.party]).then(b.weight().total_cmp(&a.weight()))
        });
        ranking.truncate(parties_max);
        for harm in ranking.iter_mut().filter(|harm| self.company(harm).is_some()) {
            harm.culprit.doubt(Doubt::InCompany);
        }
        let rivals = Vec::from_iter(ranking.iter().map(|harm| self.second_fault(harm, &findings)));
        for (harm, rival) in ranking.iter_mut().zip(rivals) {
            rival.into_iter().for_each(|it| harm.culprit.doubt(Doubt::Beside(it)));
        }
        if let Some(first) = ranking.first_mut() {
            let share = weights[&first.culprit.party] / weights.values().sum::<f64>();
            weights.remove(&first.culprit.party);
            if let Some((rival, _)) = largest(weights, |it| it.1).filter(|_| share < SURE_FROM) {
                first.culprit.grade(Doubt::Shared(rival), share);
            }
        }
        ranking
    }

    /// Another party with a fault of its own on the same routes and at the same time, if the harmed traces do not bear this
    /// culprit out by themselves. Every other proof takes the harm to have one cause.
    fn second_fault(&self, harm: &Harm, findings: &[&Harm]) -> Option<Party> {
        let Harm { culprit, unmet, .. } = harm;
        let is_inferred = unmet.is_some_and(|(share, _)| share > 1.0 - SURE_FROM)
            || matches!(culprit.fault, Fault::Gone | Fault::Floods);
        let spell = harm.spell.filter(|_| is_inferred && culprit.is_sure())?.since_onset();
        let routes =
            |party| BTreeSet::from_iter(self.fleet.entries_reaching(party).iter().map(|it| (it.0, it.1.method)));
        let own_routes = routes(culprit.party);
        let others = findings.iter().filter(|other| {
            // A little of a trouble always stays with the services that pass it on, and a queue holds up whoever is near it.
            let is_near = culprit.has_passed(other.culprit.party) || culprit.fault == Fault::Slow;
            let is_echo = is_near && other.weight() < SLIGHT * harm.weight();
            other.culprit.party != culprit.party
                && other.culprit.is_sure()
                && !is_echo
                && !(other.hot() & spell.hot).is_empty()
                && !routes(other.culprit.party).is_disjoint(&own_routes)
        });
        largest(others, |it| it.weight()).map(|it| it.culprit.party)
    }

    /// What a slowdown adds to the period's requests, or would if it had lasted throughout and is not over.
    fn added_ns(&self, harm: &Harm) -> f64 {
        let Evidence { timeline, requests, .. } = self.requests;
        let is_over = harm.hot().last().zip(timeline.period.last()).is_some_and(|(last, end)| last + 1 < end);
        let all = timeline.period.sum(requests);
        // The newest step may be a sliver that one pause fills.
        let times = (all / harm.hot().sum(requests).max(1.0)).min(timeline.length(timeline.period) / LASTING_SECONDS);
        harm.amount * if is_over { 1.0 } else { times.max(1.0) }
    }

    /// `None` unless a slowdown is felt: large for the average request, sharp for those that it hits, or mild but lasting. On a busy
    /// machine, or against a sliver of history, everything takes longer, so to be named it must also stand out.
    fn stands_out(&self, harm: &Harm, expenses: &[Expense], usual_ns: f64) -> Option<bool> {
        let Evidence { timeline, requests, .. } = self.requests;
        let (added_ns, party) = (self.added_ns(harm), harm.culprit.party);
        let part = harm.amount / expenses.iter().map(|expense| expense.added_ns).sum::<f64>();
        // Of a party's many places one always stands out, so it takes those that have half of its added time.
        let mostly = |holds: &dyn Fn(&Slowdown) -> bool| {
            let is_such = |it: &&Expense| it.slowdown.as_ref().is_some_and(|it| it.culprit.party == party && holds(it));
            expenses.iter().filter(is_such).map(|it| it.added_ns).sum::<f64>() >= HALF * harm.amount
        };
        let adds = |ns: f64, factor: f64, steps: usize| {
            mostly(&|it| it.rise_ns >= ns.max(factor * it.usual_ns) && it.steps >= steps)
        };
        let is_busier =
            harm.spell.is_some_and(|it| Measure::of(requests, &timeline.seconds).change(it).factor() >= RISEN);
        let is_large =
            added_ns >= (HALF * usual_ns).max(SLOW_NS_MIN * timeline.period.sum(requests)) && part >= MOST * HALF;
        let is_alone = added_ns >= TENTH * usual_ns && part >= SURE_FROM && !is_busier;
        let is_mild = is_alone && (adds(MILD_NS, 0.0, MILD_STEPS_MIN) || adds(NOTICED_NS, FAR - 1.0, 2));
        let is_sharp = adds(DOUBLED * NOTICED_NS, DOUBLED, 2);
        // A service that only passes requests on has so little time of its own that a short wait for a core is ten times that.
        let is_tenfold =
            added_ns >= TENTH * usual_ns && adds(SLOW_NS_MIN, 1.0 / TENTH, 2) && mostly(&|it| it.rise_ns >= it.span_ns);
        // What is wrong with a callee whose errors cost only quick retries is told by its failed calls.
        let is_quickly_retried = harm.culprit.fault == Fault::Errors && !adds(DOUBLED * NOTICED_NS, 0.0, 0) && {
            let failed = self.fleet.edges_to(party).map(|it| it.flow.over(timeline.period).troubled(&FAILED).spans);
            harm.amount < DOUBLED * NOTICED_NS * failed.sum::<f64>()
        };
        let stands_out = || {
            (is_tenfold || !harm.culprit.has(Doubt::ShortHistory))
                && !is_quickly_retried
                && self.company(harm) != Some(false)
        };
        (is_tenfold || is_large || is_mild || is_sharp).then(stands_out)
    }

    /// If most services that do not wait for the culprit have slowed down with it, as on a machine that is short of CPU: whether
    /// it stands out. The more they are, the further it must.
    fn company(&self, Harm { culprit, spell, .. }: &Harm) -> Option<bool> {
        let service = culprit.party.service().filter(|_| matches!(culprit.fault, Fault::Slow | Fault::Hangs))?;
        let (spell, upstream): (Contrast, _) = ((*spell)?, self.fleet.upstream(service));
        let factor = |flow: &Flow| {
            let changes = Vec::from_iter(flow.work().filter(|it| !it.is_patient).map(|it| it.own_time().rise(spell)));
            let sum = |of: fn(&_) -> f64| changes.iter().map(of).sum::<f64>();
            (sum(|it| it.now.exposure.min(it.usual.exposure)) >= MANY)
                .then(|| 1.0 + sum(|it| it.excess()) / sum(|it| it.expected()).max(1.0))
        };
        let others = self.fleet.served.iter().filter(|(other, _)| !upstream.contains(other));
        let factors = Vec::from_iter(others.filter_map(|(_, flow)| factor(flow)));
        let slower = factors.iter().filter(|&&factor| factor >= RISEN).count();
        let own = self.fleet.served.get(&service).and_then(factor).unwrap_or(f64::INFINITY);
        (slower >= 2 && 2 * slower > factors.len())
            .then(|| Some(own >= (slower as f64).min(1.0 / TENTH) * quantile(factors, HALF)?))?
    }
}

/// Adds up each party's harm of each symptom, in that order. Its parts may have been found in different ways, so the largest
/// speaks for all, and is sure if enough of them are.
fn by_party(harms: impl Iterator<Item = Harm>) -> Vec<Harm> {
    let mut groups = BTreeMap::<_, Vec<Harm>>::new();
    harms.for_each(|harm| groups.entry((harm.culprit.party, harm.symptom)).or_default().push(harm));
    let merge = |parts: Vec<Harm>| {
        let (all, sure) = (parts.iter(), parts.iter().filter(|part| part.culprit.is_sure()));
        let [sum, sure_sum] = [all.clone().map(|it| it.amount).sum::<f64>(), sure.clone().map(|it| it.amount).sum()];
        let most = largest(all, |it| it.amount).expect("it has a part");
        let speaker = largest(sure, |it| it.amount).filter(|_| sure_sum >= SURE_FROM * sum);
        let speaker =
            speaker.or(largest(parts.iter().filter(|it| !it.culprit.is_sure()), |it| it.amount)).unwrap_or(most);
        // One request is open in every service on its way.
        let amount = if most.symptom == Symptom::Hanging { most.amount } else { sum };
        let unmet = parts.iter().filter(|part| part.unmet.is_some());
        let unmet_share = unmet.clone().map(|it| it.amount).sum::<f64>() / sum.max(f64::MIN_POSITIVE);
        let unmet = largest(unmet, |it| it.amount).and_then(|it| Some((unmet_share, it.unmet?.1)));
        Harm { amount, culprit: speaker.culprit.clone(), unmet, ..*most }
    };
    groups.into_values().map(merge).collect()
}
