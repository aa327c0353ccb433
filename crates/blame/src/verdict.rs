//! What a period comes to.
//!
//! News comes first: failures that have risen, then added time, and only then failures that were there before. So a
//! service that always fails a little does not hide the one that broke a minute ago. journal/finding.md has the
//! trials behind the thresholds.

use std::collections::BTreeMap;

use reqpath_records::{MILLISECOND_NS, Name};

use crate::change::{BROKEN, Change, DEVIATIONS, is_beyond};
use crate::inquiry::{Inquiry, SURE_FROM, TOSS_UP};
use crate::lead::Complaint;
use crate::slowness::{Expense, expenses};
use crate::steps::Contrast;
use crate::{Accusation, Culprit, Doubt, Evidence, Fault, Party, Site, Steps, Trouble};

/// Failures have risen at this many times the earlier rate, if chance cannot explain it.
const RISEN_FACTOR: f64 = 2.0;
/// A rise is not the news in a party with less than this part of the failures of the worst.
const RISEN_SHARE_MIN: f64 = 0.1;
/// Steady failures are still a finding if they are clearly above this share of requests.
const STEADY_FAILED_SHARE_MIN: f64 = 0.01;
/// A slowdown is a finding if it adds this share to the average request and this much time, and is this part of all
/// that was added.
const SLOW_SHARE_MIN: f64 = 0.5;
const SLOW_NS_MIN: f64 = 2.0 * MILLISECOND_NS as f64;
const SLOW_PART_MIN: f64 = 0.4;
/// Or if it adds a smaller share all alone and for two steps, and this much to each span that it hits, in traffic that has not grown.
const MILD_SHARE_MIN: f64 = 0.1;
const MILD_PART_MIN: f64 = 0.7;
const FELT_NS: f64 = 8.0 * MILLISECOND_NS as f64;
/// Or if it adds this much to each span that it hits, and this many times the usual, however rare those are.
const SEVERE_NS: f64 = 100.0 * MILLISECOND_NS as f64;
const SEVERE_FACTOR: f64 = 2.0;
const REFUSALS_MIN: f64 = 3.0;
const TURNED_DOWN_MIN: f64 = 20.0;
const STUCK_REQUESTS_MIN: f64 = 5.0;
/// Another party with this much of the first's part is its rival.
const RIVAL_SHARE_MIN: f64 = 0.5;
/// Calls that harm no request are worth a mention if this share of an edge's have begun to fail.
const NOTABLE_SHARE_MIN: f64 = 0.2;

/// The failed requests of a stretch of time, to the second.
#[derive(Clone, Copy)]
pub struct Failed<'a> {
    pub accusations: &'a [Accusation],
    pub requests: f64,
    pub seconds: f64,
}

pub struct Case<'a> {
    /// Of the requests that were asked about, and of all that ran at the time.
    pub requests: &'a Evidence,
    pub fleet: &'a Evidence,
    /// By the evidence's steps, like `request_counts`.
    pub history: &'a [Accusation],
    pub request_counts: &'a [f64],
    pub period: Failed<'a>,
    pub baseline: Option<Failed<'a>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Symptom {
    Failures,
    /// Requests that are still open, and have been for long.
    Hanging,
    /// Users cannot connect, so their requests are never seen.
    Outage,
    Slowness,
    Rejections,
}

/// One party's part in one symptom.
#[derive(Clone, Debug)]
pub struct Charge {
    pub symptom: Symptom,
    /// As its largest part has it.
    pub culprit: Culprit,
    /// Requests, or nanoseconds.
    pub amount: f64,
    pub hot: Steps,
}

pub struct Verdict {
    /// For each of the period's accusations.
    pub culprits: Vec<Culprit>,
    pub expenses: Vec<Expense>,
    pub headline: Option<Charge>,
    /// The largest other trouble of the period.
    pub besides: Option<Charge>,
    /// A caller, and a callee that has begun to fail many of its calls, with their share.
    pub harmless: Option<(Name, Party, f64)>,
}

impl Evidence {
    /// Who is behind a first failure, given how many requests it was named in, step by step.
    pub fn culprit(&self, site: &Site, reason: Name, history: &[f64]) -> Culprit {
        let contrast = self.contrast_of(history);
        Inquiry { evidence: self, contrast }.after_failure(site, reason, contrast.hot.sum(history).max(1.0))
    }

    fn contrast_of(&self, counts: &[f64]) -> Contrast {
        let timeline = &self.timeline;
        // A sliver of a step would make a high rate of one failure.
        let longest_s = timeline.period.iter().map(|step| timeline.seconds[step]).fold(1.0, f64::max);
        let rate = |step: usize| counts.get(step).unwrap_or(&0.0) / timeline.seconds[step].max(longest_s / 2.0);
        let contrast = Contrast::of(rate, timeline.period, timeline.all());
        let recent = contrast.calm - timeline.distant;
        if recent.is_empty() { contrast } else { Contrast { calm: recent, ..contrast } }
    }
}

impl Case<'_> {
    pub fn decide(&self) -> Verdict {
        let history: BTreeMap<_, _> = self.history.iter().map(|it| ((it.site, it.reason), &it.steps[..])).collect();
        let steps_of = |it: &Accusation| history.get(&(it.site, it.reason)).copied().unwrap_or_default();
        let examine = |it: &Accusation| {
            let mut culprit = self.fleet.culprit(&it.site, it.reason, steps_of(it));
            if culprit.through.is_empty() && it.reason.as_str() == "own_error" && it.weight < 0.5 * it.requests {
                culprit.doubt(Doubt::UnsureLinks, SURE_FROM);
            }
            culprit
        };
        let culprits: Vec<Culprit> = self.period.accusations.iter().map(examine).collect();
        let expenses = expenses(self.requests, self.fleet);

        let mut by_party = BTreeMap::<Party, Vec<(&Accusation, &Culprit)>>::new();
        for (accusation, culprit) in self.period.accusations.iter().zip(&culprits) {
            by_party.entry(culprit.party).or_default().push((accusation, culprit));
        }
        let (mut risen, mut steady) = (Vec::new(), Vec::new());
        for parts in by_party.values() {
            let mut counts = vec![0.0; self.request_counts.len()];
            for (accusation, _) in parts {
                counts.iter_mut().zip(steps_of(accusation)).for_each(|(sum, more)| *sum += more);
            }
            let contrast = self.fleet.contrast_of(&counts);
            let weighed = parts.iter().map(|&(accusation, culprit)| (culprit, accusation.requests));
            let charge = Charge::of(Symptom::Failures, weighed, contrast.hot);
            let has_risen = self.has_risen(parts, charge.amount) || self.has_burst(&counts, contrast);
            if has_risen { &mut risen } else { &mut steady }.push(charge);
        }
        let worst = risen.iter().chain(&steady).map(|charge| charge.amount).fold(0.0, f64::max);
        steady.extend(
            risen.extract_if(.., |charge| charge.amount < RISEN_SHARE_MIN * worst && !self.is_acute(charge, worst)),
        );
        let tolerated = self.period.requests * STEADY_FAILED_SHARE_MIN;
        let failed: f64 = self.period.accusations.iter().map(|accusation| accusation.requests).sum();
        steady.retain(|charge| {
            charge.amount >= RISEN_SHARE_MIN * worst && failed > tolerated + DEVIATIONS * tolerated.sqrt()
        });

        let tiers =
            [risen, [self.hanging(), self.dead_entries()].concat(), self.slow(&expenses), self.turned_down(), steady];
        let mut charges =
            tiers.into_iter().enumerate().filter_map(|(tier, all)| Some((tier, foremost(all)?))).collect::<Vec<_>>();
        // What has ended gives way to what has gone on since.
        let is_overtaken =
            |(_, charge): &(usize, Charge)| charges.iter().any(|(tier, other)| *tier < 4 && other.follows(charge));
        let first = charges.iter().position(|charge| !is_overtaken(charge));
        let mut headline = first.map(|at| charges.remove(at).1);
        // A party that is both slow and failing is reported as failing.
        if let Some(slow) = headline.as_mut().filter(|charge| charge.symptom == Symptom::Slowness)
            && let Some(at) = charges.iter().position(|(tier, it)| *tier == 4 && it.culprit.party == slow.culprit.party)
        {
            *slow = charges.remove(at).1;
        }
        let named = headline.as_ref().map(|charge| charge.culprit.party);
        let besides = charges.into_iter().map(|(_, charge)| charge).find(|charge| Some(charge.culprit.party) != named);
        Verdict { culprits, expenses, headline, besides, harmless: self.harmless() }
    }

    /// The baseline's count is a matter of chance too. If nothing changed, each failure of both periods fell into this
    /// one with a probability that only their lengths decide.
    fn has_risen(&self, parts: &[(&Accusation, &Culprit)], seen: f64) -> bool {
        let Some(baseline) = self.baseline else { return false };
        let is_among =
            |earlier: &&Accusation| parts.iter().any(|(it, _)| (it.site, it.reason) == (earlier.site, earlier.reason));
        let earlier: f64 = baseline.accusations.iter().filter(is_among).map(|earlier| earlier.requests).sum();
        let (both, chance) = (seen + earlier, self.period.seconds / (self.period.seconds + baseline.seconds));
        seen / self.period.seconds > earlier / baseline.seconds * RISEN_FACTOR
            && seen > both * chance + DEVIATIONS * (both * chance * (1.0 - chance)).sqrt()
    }

    /// A baseline may hold an earlier round of the same trouble, so its calm steps are asked too.
    fn has_burst(&self, counts: &[f64], Contrast { hot, calm }: Contrast) -> bool {
        let seconds = &self.fleet.timeline.seconds;
        let before = calm.filter(|step| Some(step) < hot.last());
        let expected = (before.sum(counts) + 1.0) * hot.sum(seconds) / before.sum(seconds).max(1e-9);
        is_beyond(hot.sum(counts), 2.0 * expected + 2.0 * hot.len() as f64)
    }

    /// Whether it is small over the period only because it is young.
    fn is_acute(&self, charge: &Charge, worst: f64) -> bool {
        let hot_s = charge.hot.sum(&self.fleet.timeline.seconds).max(1.0);
        charge.amount / hot_s >= 0.5 * worst / self.period.seconds
    }

    fn hanging(&self) -> Vec<Charge> {
        let (timeline, mut charges) = (&self.fleet.timeline, Vec::new());
        let latest: Steps = timeline.period.iter().rev().take(2).collect();
        for (&service, flow) in &self.requests.served {
            let mut counts = vec![0.0; timeline.seconds.len()];
            let open =
                flow.series.iter().map(|series| (series.method, series.stuck + series.unended(timeline, &mut counts)));
            let open: Vec<_> = open.collect();
            let amount: f64 = open.iter().map(|(_, open)| open).sum();
            // Of a great many requests, some are always slow.
            let per_second = || flow.over(timeline.recent()).spans / timeline.recent().sum(&timeline.seconds).max(1.0);
            if amount >= STUCK_REQUESTS_MIN && amount >= 0.05 * per_second() {
                let contrast = match flow.stuck() > 0.0 {
                    true => Contrast { hot: latest, calm: timeline.recent() - latest },
                    false => self.fleet.contrast_of(&counts),
                };
                let &(method, _) = open.iter().max_by_key(|(_, open)| *open as u64).expect("some are open");
                let accused = Culprit::new(Party::Service(service), Fault::Hangs, method);
                let culprit = Inquiry { evidence: self.fleet, contrast }.question(accused, Complaint::Waiting(0.0));
                charges.push((culprit, amount, contrast.hot));
            }
        }
        // One request is open in every service on its way.
        let largest = |party| charges.iter().filter(|it| it.0.party == party).map(|it| it.1).fold(0.0, f64::max);
        let charges = by_party(Symptom::Hanging, &charges).into_iter();
        charges.map(|charge| Charge { amount: largest(charge.culprit.party), ..charge }).collect()
    }

    fn dead_entries(&self) -> Vec<Charge> {
        let timeline = &self.fleet.timeline;
        let dead = self.fleet.refusals.iter().filter_map(|(&service, signs)| {
            let counts: Vec<f64> = signs.steps.iter().map(|figures| figures.spans).collect();
            let (party, contrast) = (Party::Service(service), self.fleet.contrast_of(&counts));
            let served = Change::new(self.requests.served.get(&service)?, contrast);
            let (amount, method) = (served.lost(&timeline.seconds), served.worst_method(&[])?);
            let is_dead =
                contrast.hot.sum(&counts) >= REFUSALS_MIN && amount >= 0.2 * served.expected(&timeline.seconds);
            (is_dead && amount > 0.0 && self.fleet.edges_to(party).next().is_none())
                .then(|| (Culprit::new(party, Fault::Refuses, method), amount, contrast.hot))
        });
        by_party(Symptom::Outage, &dead.collect::<Vec<_>>())
    }

    fn slow(&self, expenses: &[Expense]) -> Vec<Charge> {
        let slowed = || expenses.iter().filter_map(|expense| Some((expense, expense.slowdown.as_ref()?)));
        let parts: Vec<_> = slowed().map(|(expense, it)| (it.culprit.clone(), expense.added_ns, it.hot)).collect();
        let period = self.requests.timeline.period;
        let usual_ns: f64 = expenses.iter().map(|expense| expense.all_ns - expense.added_ns).sum();
        let usual_each_ns = usual_ns / period.sum(self.request_counts).max(1.0);
        let all_added_ns: f64 = expenses.iter().map(|expense| expense.added_ns).sum();
        let matters = |charge: &Charge| {
            // A spell that has passed must matter to the whole period.
            let is_over = charge.hot.last().zip(period.last()).is_some_and(|(last, end)| last + 1 < end);
            let each_ns = charge.amount / if is_over { period } else { charge.hot }.sum(self.request_counts).max(1.0);
            let is_severe = slowed().any(|(_, it)| {
                it.culprit.party == charge.culprit.party && it.rise_ns >= SEVERE_NS.max(SEVERE_FACTOR * it.usual_ns)
            });
            // On a busy machine, or under more traffic, everything takes a little longer.
            let (share, part) = (each_ns / usual_each_ns, charge.amount / all_added_ns);
            let is_felt = slowed().any(|(_, it)| it.culprit.party == charge.culprit.party && it.rise_ns >= FELT_NS);
            let is_mild = share >= MILD_SHARE_MIN && part >= MILD_PART_MIN && is_felt;
            let is_mild = is_mild && charge.hot.has_neighbours() && !self.is_busier(charge.hot);
            is_severe || is_mild || share >= SLOW_SHARE_MIN && part >= SLOW_PART_MIN && each_ns >= SLOW_NS_MIN
        };
        by_party(Symptom::Slowness, &parts).into_iter().filter(matters).collect()
    }

    fn is_busier(&self, hot: Steps) -> bool {
        let timeline = &self.requests.timeline;
        let rate = |steps: Steps| steps.sum(self.request_counts) / steps.sum(&timeline.seconds).max(1.0);
        rate(hot) >= 1.5 * rate(timeline.recent() - hot)
    }

    /// Requests that are turned down have no first failure. They are news if they replace some that used to be served.
    fn turned_down(&self) -> Vec<Charge> {
        let (kinds, mut parts) = ([Trouble::Throttled, Trouble::Rejected], Vec::new());
        for (&service, flow) in &self.requests.served {
            let counts: Vec<f64> = flow.steps.iter().map(|it| it.troubled(&kinds).spans).collect();
            let timeline = &self.fleet.timeline;
            if timeline.period.sum(&counts) < TURNED_DOWN_MIN || !self.fleet.is_first_readable(service) {
                continue;
            }
            // Some are always turned down, so the calm steps are found by what exceeds the least share.
            let share = |step: usize| counts[step] / flow.steps[step].spans.max(1.0);
            let least =
                timeline.recent().iter().filter(|&step| flow.steps[step].spans >= 20.0).map(share).fold(1.0, f64::min);
            let extra: Vec<f64> =
                counts.iter().zip(&flow.steps).map(|(count, all)| (count - least * all.spans).max(0.0)).collect();
            let contrast = self.fleet.contrast_of(&extra);
            let change = Change::new(flow, contrast);
            let (count, expected) = (change.excess(&kinds), change.expected(&timeline.seconds));
            let is_displacing = change.now.spans - count <= expected - 0.5 * count;
            if count >= TURNED_DOWN_MIN.max(0.05 * expected) && is_displacing {
                let is_throttled = change.excess(&kinds[..1]) >= 0.5 * count;
                let fault = if is_throttled { Fault::Throttles } else { Fault::Rejects };
                let mut accused =
                    Culprit::new(Party::Service(service), fault, change.worst_method(&kinds).expect("it has spans"));
                if !is_throttled {
                    accused.doubt(Doubt::BadRequests, TOSS_UP);
                }
                let culprit = Inquiry { evidence: self.fleet, contrast }.question(accused, Complaint::Errors(count));
                parts.push((culprit, count, contrast.hot));
            }
        }
        by_party(Symptom::Rejections, &parts)
    }

    fn harmless(&self) -> Option<(Name, Party, f64)> {
        let timeline = &self.fleet.timeline;
        let failing = self.requests.edges.iter().filter_map(|edge| {
            let counts: Vec<f64> = edge.flow.steps.iter().map(|it| it.troubled(&BROKEN).spans).collect();
            let contrast = (timeline.period.sum(&counts) >= 5.0).then(|| self.fleet.contrast_of(&counts))?;
            let change = Change::new(&edge.flow, contrast);
            Some((
                edge.caller,
                edge.callee,
                change.excess(&BROKEN).min(change.now.troubled(&BROKEN).passed) / change.now.spans.max(1.0),
            ))
        });
        failing.filter(|&(.., share)| share >= NOTABLE_SHARE_MIN).max_by(|a, b| a.2.total_cmp(&b.2))
    }
}

impl Charge {
    /// A party's parts may have been found in different ways. The surest of the large ones speaks for all.
    fn of<'a>(symptom: Symptom, parts: impl Iterator<Item = (&'a Culprit, f64)> + Clone, hot: Steps) -> Self {
        let largest = parts.clone().map(|(_, amount)| amount).fold(0.0, f64::max);
        let large = parts.clone().filter(|&(_, amount)| amount >= 0.3 * largest);
        let (culprit, _) = large
            .max_by(|a, b| (a.0.is_sure(), a.1).partial_cmp(&(b.0.is_sure(), b.1)).expect("amounts are numbers"))
            .expect("it has a part");
        Charge { symptom, culprit: culprit.clone(), amount: parts.map(|(_, amount)| amount).sum(), hot }
    }

    /// Whether it has lasted, and goes on well after another has ended.
    fn follows(&self, other: &Charge) -> bool {
        let lasts = self.hot.has_neighbours() || self.symptom == Symptom::Failures;
        lasts && self.hot.last().zip(other.hot.last()).is_some_and(|(last, other)| last > other + 1)
    }
}

fn by_party(symptom: Symptom, parts: &[(Culprit, f64, Steps)]) -> Vec<Charge> {
    let mut parties = BTreeMap::<Party, Vec<_>>::new();
    parts.iter().for_each(|part| parties.entry(part.0.party).or_default().push(part));
    let charge = |parts: Vec<&(Culprit, f64, Steps)>| {
        let hot = parts.iter().max_by(|a, b| a.1.total_cmp(&b.1)).expect("it has a part").2;
        Charge::of(symptom, parts.iter().map(|(culprit, amount, _)| (culprit, *amount)), hot)
    };
    parties.into_values().map(charge).collect()
}

/// The largest of those that have not been overtaken. It is not sure if another comes close.
fn foremost(charges: Vec<Charge>) -> Option<Charge> {
    let mut current: Vec<_> = charges.iter().filter(|it| !charges.iter().any(|other| other.follows(it))).collect();
    current.sort_by(|a, b| b.amount.total_cmp(&a.amount));
    let mut first = (*current.first()?).clone();
    for rival in current[1..].iter().take(3).filter(|rival| rival.amount >= RIVAL_SHARE_MIN * current[0].amount) {
        first.culprit.doubt(Doubt::Shared(rival.culprit.party), TOSS_UP);
    }
    Some(first)
}
