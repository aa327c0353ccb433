//! What a period comes to.
//!
//! News comes first: failures that have risen, then added time, and only then failures that were there before. So a
//! service that always fails a little does not hide the one that broke a minute ago. journal/finding.md has the
//! trials behind the thresholds.

use std::collections::BTreeMap;

use reqpath_records::{Kind, Name};

use crate::change::{DEVIATIONS, is_a_rise, is_beyond};
use crate::company::shares_added_time;
use crate::culprit::{SURE_FROM, TOSS_UP};
use crate::inquiry::Inquiry;
use crate::slowness::{Expense, expenses};
use crate::steps::Contrast;
use crate::{Accusation, Blame, Culprit, Doubt, Evidence, Fault, Party, Site, Stalls, Steps, Trouble, Unusual};

/// Steps are picked for their failures, so among them it takes this many as well.
const BURST_FAILURES_MIN: f64 = 15.0;
/// A rise is not the news in a party with less than this part of the failures of the worst.
const RISEN_SHARE_MIN: f64 = 0.1;
const PLAIN_RISE_MIN: f64 = 30.0;
/// Failures are compared per request if there were this many requests before them.
const LOAD_MIN: f64 = 30.0;
/// Users who go away explain failures if they are this part of them.
const LEFT_SHARE_MIN: f64 = 0.8;
/// The calls that they leave are more often long ones, so those may last this many times the usual.
const LEFT_FACTOR_MAX: f64 = 1.5;
/// Steady failures are still a finding if they are clearly above this share of requests.
const STEADY_FAILED_SHARE_MIN: f64 = 0.01;
/// Less will do to withhold the all-clear: this many failures, if they are that share, or are this share and have risen
/// by this many deviations.
const UNCLEAR_FAILURES_MIN: f64 = 5.0;
const UNCLEAR_SHARE_MIN: f64 = 0.0025;
const UNCLEAR_DEVIATIONS: f64 = 2.0;
/// Another party with this much of the first's part is its rival.
const RIVAL_SHARE_MIN: f64 = 0.5;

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
    /// Answers that cannot be read, in sizes that are new.
    OddAnswers,
}

/// The order in which symptoms are news.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    Risen,
    Unserved,
    Slow,
    TurnedDown,
    Steady,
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
    pub blames: Vec<Blame>,
    pub expenses: Vec<Expense>,
    pub headline: Option<Charge>,
    /// The largest other trouble of the period.
    pub besides: Option<Charge>,
    /// The largest slowdown that is too small to be a finding.
    pub slight: Option<Charge>,
    /// All that is clearly added to the period's requests, or to those of a spell that goes on, against their usual time.
    pub added_share: f64,
    /// Whether too many requests have lately failed for an all-clear, even if they are too few to accuse anyone.
    pub has_late_failures: bool,
    /// What stands in the way of an all-clear, if there is no headline.
    pub unusual: Option<Unusual>,
    /// If nothing does, stalls that will if they are more than one pause. It may take shorter steps to tell.
    pub stalls: Vec<Stalls>,
    /// A caller, and a callee that has begun to fail many of its calls, with their share.
    pub harmless: Option<(Name, Party, f64)>,
}

impl Evidence {
    /// Who is behind a first failure, given how many requests it was named in, step by step.
    pub fn culprit(&self, site: &Site, reason: Name, history: &[f64]) -> Culprit {
        let contrast = self.contrast_of(history);
        Inquiry { evidence: self, contrast }.after_failure(site, reason, contrast.hot.sum(history).max(1.0))
    }

    pub(crate) fn contrast_of(&self, counts: &[f64]) -> Contrast {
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
        let left = self.left_early();
        let mut blames = self.fleet.attribute(self.period.accusations, self.history);
        for (it, Blame { culprit, .. }) in self.period.accusations.iter().zip(&mut blames) {
            if culprit.through.is_empty() && it.reason.as_str() == "own_error" && it.weight < 0.5 * it.requests {
                culprit.doubt(Doubt::UnsureLinks, SURE_FROM);
            }
            if left >= LEFT_SHARE_MIN * it.requests && self.was_given_up(it) {
                culprit.doubt(Doubt::UsersLeft, 0.0);
            }
        }
        let expenses = expenses(self.requests, self.fleet);

        let mut by_party = BTreeMap::<Party, Vec<(&Accusation, &Culprit)>>::new();
        for (accusation, Blame { culprit, .. }) in self.period.accusations.iter().zip(&blames) {
            if culprit.doubts().any(|doubt| doubt == Doubt::UsersLeft) {
                continue;
            }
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
            let mut charge = Charge::of(Symptom::Failures, weighed, contrast.hot);
            let load = self.load_behind(parts, contrast);
            let has_risen = self.has_risen(parts, charge.amount, &load) || self.has_burst(&counts, contrast, &load);
            if has_risen && self.fails_as_ever(&charge.culprit, contrast) {
                charge.culprit.doubt(Doubt::Unchanged, TOSS_UP);
            }
            if has_risen { &mut risen } else { &mut steady }.push(charge);
        }
        let worst = risen.iter().chain(&steady).map(|charge| charge.amount).fold(0.0, f64::max);
        let worst_risen = risen.iter().map(|charge| charge.amount).fold(0.0, f64::max);
        steady.extend(risen.extract_if(.., |charge| {
            // Steady failures outweigh only a rise that is small in itself.
            let worst = if charge.amount < PLAIN_RISE_MIN { worst } else { worst_risen };
            charge.amount < RISEN_SHARE_MIN * worst && !self.is_acute(charge, worst)
        }));
        let tolerated = self.period.requests * STEADY_FAILED_SHARE_MIN;
        let failed: f64 = by_party.values().flatten().map(|(accusation, _)| accusation.requests).sum();
        steady.retain(|charge| {
            charge.amount >= RISEN_SHARE_MIN * worst && failed > tolerated + DEVIATIONS * tolerated.sqrt()
        });

        let (slow, slight, added_share) = self.slow(&expenses);
        let tiers = [
            (Tier::Risen, risen),
            (Tier::Unserved, [self.hanging(), self.dead_entries()].concat()),
            (Tier::Slow, slow),
            (Tier::TurnedDown, [self.turned_down(), self.odd_answers()].concat()),
            (Tier::Steady, steady),
        ];
        let mut charges = tiers.into_iter().filter_map(|(tier, all)| Some((tier, foremost(all)?))).collect::<Vec<_>>();
        // What has ended gives way to what has gone on since.
        let is_overtaken = |(_, charge): &(Tier, Charge)| {
            charges.iter().any(|(tier, other)| *tier <= Tier::Slow && other.follows(charge))
        };
        let first = charges.iter().position(|charge| !is_overtaken(charge));
        let mut headline = first.map(|at| charges.remove(at).1);
        // A party that is both slow and failing is reported as failing.
        if let Some(slow) = headline.as_mut().filter(|charge| charge.symptom == Symptom::Slowness)
            && let Some(at) =
                charges.iter().position(|(tier, it)| *tier == Tier::Steady && it.culprit.party == slow.culprit.party)
        {
            *slow = charges.remove(at).1;
        }
        // Requests that time out in one place, while another below it is slow, may be waiting for that.
        if let Some(Charge { culprit, .. }) = headline.as_mut().filter(|charge| charge.culprit.fault == Fault::Hangs)
            && let Some((_, slow)) = charges.iter().find(|(_, charge)| charge.symptom == Symptom::Slowness)
            && matches!(culprit.party, Party::Service(service) if slow.culprit.through.contains(&service))
        {
            culprit.doubt(Doubt::AlsoSlow(slow.culprit.party), TOSS_UP);
        }
        if let Some(charge) = &mut headline
            && (self.factor_in_company(charge, &expenses).is_some()
                || self.has_slow_bystanders(charge)
                || self.is_everyone_slower(charge)
                || shares_added_time(charge, &expenses))
        {
            charge.culprit.doubt(Doubt::InCompany, TOSS_UP);
        }
        let named = headline.as_ref().map(|charge| charge.culprit.party);
        let besides = charges.into_iter().map(|(_, charge)| charge).find(|charge| Some(charge.culprit.party) != named);
        let (harmless, has_late_failures) = (self.harmless(), self.has_late_failures());
        let unusual = headline.is_none().then(|| self.requests.unusual(self.request_counts)).flatten();
        let stalls = if headline.is_none() && unusual.is_none() { self.requests.stalls() } else { Vec::new() };
        Verdict {
            unusual,
            stalls,
            blames,
            expenses,
            headline,
            besides,
            slight,
            added_share,
            has_late_failures,
            harmless,
        }
    }

    /// A whole period dilutes what began near its end, so each of its steps is tried as the onset.
    fn has_late_failures(&self) -> bool {
        let timeline = &self.fleet.timeline;
        timeline.period.iter().any(|onset| {
            let spans = [timeline.period.filter(|step| step >= onset), timeline.recent().filter(|step| step < onset)];
            let failed = spans.map(|steps| self.history.iter().map(|it| steps.sum(&it.steps)).sum::<f64>());
            let requests = spans.map(|steps| steps.sum(self.request_counts));
            failed[0] >= UNCLEAR_FAILURES_MIN.max(UNCLEAR_SHARE_MIN * requests[0])
                && (failed[0] >= STEADY_FAILED_SHARE_MIN * requests[0]
                    || is_a_rise(failed, requests, UNCLEAR_DEVIATIONS))
        })
    }

    /// The period's requests that their users gave up sooner than others were served, if nearly all that were given up are.
    fn left_early(&self) -> f64 {
        let (mut early, mut all) = (0.0, 0.0);
        for (.., series) in self.requests.entries() {
            let figures = series.over(self.requests.timeline.period);
            let (gave_up, (served, served_ns)) = (figures.troubled(&[Trouble::GaveUp]), figures.served());
            all += gave_up.spans;
            early += if served > gave_up.spans && gave_up.ns < gave_up.spans * served_ns { gave_up.spans } else { 0.0 };
        }
        if early >= LEFT_SHARE_MIN * all { early } else { 0.0 }
    }

    /// Whether the accused spans were given up, and no later than such spans usually end.
    fn was_given_up(&self, Accusation { site, reason, requests, .. }: &Accusation) -> bool {
        let flow = match site.kind {
            Kind::Server => self.requests.served.get(&site.service),
            Kind::Client if reason.as_str() != "timeout" => None,
            Kind::Client => self.requests.edge(site.service, self.requests.party(site)).map(|edge| &edge.flow),
        };
        flow.into_iter().flat_map(|flow| &flow.series).filter(|series| series.method == site.method).any(|series| {
            let figures = series.over(self.requests.timeline.period);
            let (gave_up, served_ns) = (figures.troubled(&[Trouble::GaveUp]), figures.served().1);
            gave_up.spans >= LEFT_SHARE_MIN * requests && gave_up.ns < LEFT_FACTOR_MAX * gave_up.spans * served_ns
        })
    }

    /// Whether a culprit's own errors were about as common before the failures that it is accused of.
    fn fails_as_ever(&self, culprit: &Culprit, Contrast { hot, calm }: Contrast) -> bool {
        let (Party::Service(service), Fault::Errors) = (culprit.party, culprit.fault) else { return false };
        self.fleet.series(service, culprit.method).is_some_and(|series| {
            let [now, usual] = [hot, calm].map(|steps| series.over(steps));
            let [failed, usually_failed] = [&now, &usual].map(|figures| figures.troubled(&[Trouble::Error]).spans);
            usually_failed >= BURST_FAILURES_MIN && failed / now.spans < 1.2 * usually_failed / usual.spans
        })
    }

    /// What failures are in proportion to, by step: the requests of the place where most began, or else time.
    fn load_behind(&self, parts: &[(&Accusation, &Culprit)], contrast: Contrast) -> Vec<f64> {
        let timeline = &self.requests.timeline;
        let largest = parts.iter().map(|(it, _)| it).max_by(|a, b| a.requests.total_cmp(&b.requests));
        let steps = largest.and_then(|Accusation { site, .. }| match site.kind {
            Kind::Server => self.requests.series(site.service, site.method).map(|series| &series.steps),
            Kind::Client => self.requests.served.get(&site.service).map(|flow| &flow.steps),
        });
        let load = steps.map(|steps| Vec::from_iter(steps.iter().map(|figures| figures.spans)));
        let earlier = timeline.recent().filter(|step| Some(step) < contrast.hot.first());
        // What is new has had no chance to fail, and is compared by time.
        let is_usable = |load: &Vec<f64>| earlier.sum(load) >= LOAD_MIN && contrast.hot.sum(load) > 0.0;
        load.filter(is_usable).unwrap_or_else(|| timeline.seconds.clone())
    }

    fn has_risen(&self, parts: &[(&Accusation, &Culprit)], seen: f64, load: &[f64]) -> bool {
        let Some(baseline) = self.baseline else { return false };
        let is_among =
            |earlier: &&Accusation| parts.iter().any(|(it, _)| (it.site, it.reason) == (earlier.site, earlier.reason));
        let earlier: f64 = baseline.accusations.iter().filter(is_among).map(|earlier| earlier.requests).sum();
        let timeline = &self.requests.timeline;
        let rate = |steps: Steps| steps.sum(load) / steps.sum(&timeline.seconds);
        let growth =
            Some(rate(timeline.period) / rate(timeline.recent() - timeline.period)).filter(|it| it.is_normal());
        is_a_rise([seen, earlier], [self.period.seconds * growth.unwrap_or(1.0), baseline.seconds], DEVIATIONS)
    }

    /// A baseline may hold an earlier round of the same trouble, or be short, so the calm steps are asked too, and all
    /// those before the trouble.
    fn has_burst(&self, counts: &[f64], Contrast { hot, calm }: Contrast, load: &[f64]) -> bool {
        let before = calm.filter(|step| Some(step) < hot.last());
        let expected = (before.sum(counts) + 1.0) * hot.sum(load) / before.sum(load).max(1e-9);
        let earlier = self.fleet.timeline.recent().filter(|step| Some(step) < hot.first());
        let spell = self.fleet.timeline.recent().filter(|step| Some(step) >= hot.first() && Some(step) <= hot.last());
        is_beyond(hot.sum(counts), 2.0 * expected + 2.0 * hot.len() as f64)
            || spell.sum(counts) >= BURST_FAILURES_MIN
                && is_a_rise(
                    [spell, earlier].map(|it| it.sum(counts)),
                    [spell, earlier].map(|it| it.sum(load)),
                    DEVIATIONS,
                )
    }

    /// Whether it is small over the period only because it is young.
    fn is_acute(&self, charge: &Charge, worst: f64) -> bool {
        let hot_s = charge.hot.sum(&self.fleet.timeline.seconds).max(1.0);
        charge.amount / hot_s >= 0.5 * worst / self.period.seconds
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

pub(crate) fn by_party(symptom: Symptom, parts: &[(Culprit, f64, Steps)]) -> Vec<Charge> {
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
