//! What a culprit has harmed, and whether those same figures are back.
//!
//! That nobody is accused any more proves little: a fault may have become too faint for that, or lie in requests that are
//! still open. So an incident keeps its figures with their usual values, and asks only about those.

use std::collections::BTreeSet;

use reqpath_catalog::{Harmed, Ill, Indicator, Subject};
use reqpath_records::{Exchange, Name, Stuck, Trouble};
use reqpath_store::figures::{CLASS_BUCKETS, Figures};

use crate::change::{Change, Contrast, Measure, Sample, largest};
use crate::evidence::add_to;
use crate::flow::{FAILED, Flow, MILD_NS, NOTICED_NS, Series, Track};
use crate::harm::is_awaited;
use crate::purpose::{is_connect, topic};
use crate::scale::*;
use crate::{Evidence, Harm, Party, Steps, Symptom};

/// An incident is over only once so large a share of harmed requests is ruled out. That takes 100 requests.
const REST_MAX: f64 = 0.03;
/// It also takes this long with no more harm than is usual, or else long enough to rule out so many harmed requests a second.
const CLEAR_SECONDS_MIN: f64 = 30.0;
const REST_PER_SECOND_MAX: f64 = 0.1;
const TURNED_DOWN: [Trouble; 2] = [Trouble::Throttled, Trouble::Rejected];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Recovery {
    /// It is as usual, in so many requests that a tenth of the harm would have shown, and a rest of 3% of them.
    Back,
    /// The same in so many that half of it would have.
    Ceased,
    /// The same in fewer, or in none.
    Quiet,
    /// It is higher than usual, which may be chance.
    Raised,
    Harmed,
}

#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub recovery: Recovery,
    /// The period's steps in which it was harmed.
    pub hot: Steps,
    /// The step after them, if it holds the harm's last moment.
    pub trailing: Steps,
    /// Its failures began, and its overdue requests wait, neither at the culprit nor on the way to it.
    pub is_anothers: bool,
    /// The share at which it goes on, if that is far lower than it was.
    pub rest: Option<f64>,
    /// For a share: the least that would have shown beyond the usual one.
    pub bound: Option<f64>,
}

/// An indicator by step, and what the requests that are overdue now add to it.
struct Gauge {
    measure: Measure,
    open: Sample,
}

impl Gauge {
    fn over(&self, steps: Steps) -> Sample {
        let ended = self.measure.over(steps);
        Sample { amount: ended.amount + self.open.amount, exposure: ended.exposure + self.open.exposure, ..ended }
    }
}

/// What is left of its harm counts from here on: a tenth of it, but no less than a figure drifts by anyway.
fn limit(harmed @ &Harmed { usual, risen_to, .. }: &Harmed) -> f64 {
    usual + tenth(harmed).max((RISEN - 1.0) * usual).min(HALF * (risen_to - usual))
}

fn tenth(&Harmed { ref indicator, usual, risen_to, .. }: &Harmed) -> f64 {
    let tenth = TENTH * (risen_to - usual);
    if indicator.ill == Ill::Slow { tenth.clamp(SOME * MILD_NS, NOTICED_NS) } else { tenth }
}

/// It is over only once it is proven to be under this. A tenth of an outage would be an incident by itself.
fn bound(harmed @ &Harmed { ref indicator, usual, .. }: &Harmed) -> f64 {
    let rest = if indicator.ill == Ill::Slow { tenth(harmed) } else { REST_MAX.max((RISEN - 1.0) * usual) };
    limit(harmed).min(usual + rest)
}

fn has_risen(ill: Ill, change: &Change, deviations: f64) -> bool {
    match ill {
        Ill::Slow => change.rose(1.0 + TENTH, deviations) || change.excess() > 0.0 && change.is_unprecedented(),
        _ => change.odds_rose(NUDGED, deviations),
    }
}

impl Evidence {
    /// The figures that rose with a harm: its culprit's, and then those of the entries that reach it, the busiest first.
    pub fn harmed_by(&self, harm: &Harm) -> Vec<Harmed> {
        let (timeline, failures) =
            (&self.timeline, Measure::of(&self.failures_begun_at(harm.culprit.party), &self.requests));
        // Many failures are named before their onset is clear, and even if they have none.
        let onset = || largest(timeline.ends(timeline.recent(), 0.0), |&it| failures.change(it).deviations());
        let risen = harm.spell.or_else(onset).map(|spell| self.risen_with(harm, spell));
        let steady = || self.risen_with(harm, Contrast { hot: timeline.period, calm: Steps::default() });
        risen.filter(|it| !it.is_empty()).unwrap_or_else(steady)
    }

    fn risen_with(&self, Harm { culprit, symptom, .. }: &Harm, spell: Contrast) -> Vec<Harmed> {
        let risen = |subject: &Subject, ill| {
            let indicator = Indicator { subject: subject.clone(), ill };
            let (gauge, onset) = (self.gauge(&indicator)?, spell.since_onset());
            let now = gauge.over(spell.hot);
            let usual = match (subject, ill) {
                // What was never better must come down to the share that is not named.
                (Subject::Culprit(..), Ill::Failed) if spell.calm.is_empty() => {
                    Sample::count(RARE * spell.hot.sum(&self.requests), now.exposure)
                }
                (_, Ill::Stalled(class)) => {
                    let series = match *subject {
                        Subject::Entry(service, method) => vec![self.series(service, method)?],
                        Subject::Culprit(_, method) => {
                            self.series_of(culprit.party, ill).filter(|it| Some(it.method) == method).collect()
                        }
                    };
                    // A few stalls beside a general slowdown would only take long to be proven gone.
                    let track = Some(Track::sum(series.into_iter().map(|it| &**it)))
                        .filter(|it| it.is_slow_by_stalls(spell))?;
                    track.near(CLASS_BUCKETS * class).rise(onset).usual
                }
                _ => gauge.measure.rise(onset).usual,
            };
            (now.amount >= FEW && has_risen(ill, &Change { now, usual }, LIKELY)).then(|| Harmed {
                indicator,
                usual: usual.rate(),
                usual_requests: usual.exposure,
                risen_to: now.rate(),
            })
        };
        let classes = self.served.values().map(|it| it.over(spell.hot).tail_classes()).max().unwrap_or(0);
        let stalled = |subject: &Subject| (0..classes).find_map(|class| risen(subject, Ill::Stalled(class)));
        let own = |method| Subject::Culprit(culprit.party.to_string(), method);
        let shown = match symptom {
            Symptom::FailedCalls => return Vec::from_iter(risen(&own(None), Ill::FailedCalls)),
            Symptom::FailedMessages => {
                let consumers = self.consumers().filter(|it| culprit.has_passed(Party::Service(it.0)));
                let work = consumers.map(|(service, _, series)| Subject::Entry(service, series.method));
                return work.filter_map(|it| risen(&it, Ill::Failed)).collect();
            }
            Symptom::Backlog | Symptom::Lag => return Vec::new(),
            Symptom::Failures | Symptom::Hanging | Symptom::Outage => Ill::Failed,
            Symptom::Rejections => Ill::TurnedDown,
            Symptom::Slowness => Ill::Slow,
        };
        let ills = [Ill::Failed, Ill::TurnedDown, Ill::Refused, Ill::Slow];
        let methods = BTreeSet::from_iter(self.series_of(culprit.party, shown).map(|it| it.method.as_str()));
        let mut harmed = Vec::new();
        for subject in [None].into_iter().chain(methods.into_iter().map(|it| Some(it.into()))).map(own) {
            let own = Vec::from_iter(ills.into_iter().filter_map(|ill| risen(&subject, ill)));
            let stalled = own.iter().any(|it| it.indicator.ill == Ill::Slow).then(|| stalled(&subject)).flatten();
            harmed.extend(own.into_iter().chain(stalled));
        }
        // An entry's other ills may be another culprit's.
        let ills = ills.into_iter().filter(|&ill| ill == shown || harmed.iter().any(|it| it.indicator.ill == ill));
        let (ills, mut entries) = (Vec::from_iter(ills), self.entries_reaching(culprit.party));
        // Retries get past most of a mild rest, so it shows far sooner in the calls than in the requests.
        let calls = Track::sum(self.edges_to(culprit.party).map(|it| &*it.flow)).over(spell.hot).troubled(&FAILED);
        if calls.spans >= RISEN * spell.hot.sum(&self.failures_begun_at(culprit.party)) {
            harmed.extend(risen(&own(None), Ill::FailedCalls));
        }
        entries.sort_by_key(|(_, series)| std::cmp::Reverse(series.total(|it| it.spans) as u64));
        for (service, series) in entries {
            let entry = Subject::Entry(service, series.method);
            harmed.extend(ills.iter().filter_map(|&ill| risen(&entry, ill)));
            harmed.extend(ills.contains(&Ill::Slow).then(|| stalled(&entry)).flatten());
        }
        harmed
    }

    /// In the period, and in what is open now.
    pub fn read(&self, harmed: &Harmed, culprit: &str) -> Reading {
        let (period, ill, limit) = (self.timeline.period, harmed.indicator.ill, limit(harmed));
        let Some(gauge) = self.gauge(&harmed.indicator) else {
            return Reading {
                recovery: Recovery::Quiet,
                hot: Steps::default(),
                trailing: Steps::default(),
                is_anothers: false,
                rest: None,
                bound: None,
            };
        };
        let (now, usual) =
            (gauge.over(period), Sample::count(harmed.usual * harmed.usual_requests, harmed.usual_requests));
        let is_above = |deviations, level| {
            has_risen(ill, &Change { now, usual }, deviations)
                && (!matches!(ill, Ill::Slow | Ill::FailedCalls) || now.rate() >= level)
        };
        let (bound, at_most) = (bound(harmed), if ill == Ill::Slow { now.mean_at_most() } else { now.rate_at_most() });
        let is_clearly_below = |level: f64| match ill {
            Ill::Slow => now.exposure >= FEW / TENTH,
            _ => now.rate_at_most() < level,
        };
        // In a busy service, a rest that is far under the bound still harms someone every few seconds.
        let (seconds, change) = (self.timeline.length(period), Change { now, usual });
        let are_few = change.excess() <= change.expected().sqrt()
            || at_most * now.exposure - change.expected() <= REST_PER_SECOND_MAX * seconds;
        let is_spent = seconds >= CLEAR_SECONDS_MIN && (ill == Ill::Slow || are_few);
        // A mean that is back says nothing of a rest that none of its few requests has met.
        let is_bounded = at_most < bound && now.exposure * REST_MAX >= FEW;
        let recovery = match () {
            () if now.amount >= FEW && is_above(LIKELY, limit) => Recovery::Harmed,
            () if ill == Ill::Slow && is_above(LIKELY, bound) => Recovery::Raised,
            () if self.has_slow_rest(harmed, &change) => Recovery::Raised,
            () if is_above(HINT, limit) || ill != Ill::Slow && now.amount >= MANY && now.rate() >= limit => {
                Recovery::Raised
            }
            () if ill == Ill::FailedCalls && !are_few && is_above(HINT, 0.0) => Recovery::Raised,
            () if now.rate() >= limit || self.is_cut_short(&harmed.indicator) => Recovery::Quiet,
            () if is_clearly_below(limit) && is_bounded && is_spent => Recovery::Back,
            () if is_clearly_below(limit) => Recovery::Ceased,
            () if is_clearly_below(HALF * (harmed.usual + harmed.risen_to)) && now.exposure >= PLENTY => {
                Recovery::Ceased
            }
            () => Recovery::Quiet,
        };
        let from = limit.min(HALF * (harmed.usual + now.rate()));
        let is_hot = |step| {
            let now = gauge.measure.at(step);
            gauge.open.amount > 0.0
                || now.rate() > from && (harmed.usual == 0.0 || has_risen(ill, &Change { now, usual }, HINT))
        };
        let is_anothers = matches!(harmed.indicator, Indicator { subject: Subject::Entry(_, method), ill: Ill::Failed } if topic(method, Exchange::Process).is_none())
            && recovery >= Recovery::Raised
            && self.party_named(culprit).is_some_and(|party| {
                let parties = Vec::from_iter(self.callers_of(party).into_iter().map(Party::Service).chain([party]));
                let own: f64 = parties.iter().map(|&it| period.sum(&self.failures_begun_at(it))).sum();
                let held: f64 = parties.iter().map(|&it| self.held_up_by(it, None)).sum();
                own + held.min(gauge.open.amount) < SOME * Change { now, usual }.excess()
            });
        let hot = period.filter(|step| recovery == Recovery::Harmed && is_hot(step));
        let trailing = period.filter(|step| {
            let now = gauge.measure.at(step);
            let has_some = now.amount > 0.0 && (harmed.usual == 0.0 || has_risen(ill, &Change { now, usual }, HINT));
            ill != Ill::Slow && hot.last().is_some_and(|last| last + 1 == step) && has_some
        });
        // A lone step may hold only the last moment of the full harm, and chance can halve a step's.
        let rest = hot.iter().map(|step| gauge.measure.at(step).rate()).fold(now.rate(), f64::max);
        let has_eased = ill != Ill::Slow
            && hot.len() > 1
            && gauge.open.amount == 0.0
            && rest - harmed.usual < SOME * (harmed.risen_to - harmed.usual);
        let bound = (ill != Ill::Slow).then(|| (at_most - harmed.usual).min(1.0));
        Reading { recovery, hot, trailing, is_anothers, rest: has_eased.then_some(rest), bound }
    }

    /// Whether a culprit's own time is still raised by a few slow requests. They hardly move a mean, and may all fall short of
    /// the class of stalls that the incident keeps, so every bucket of the tail is held against the time before it.
    fn has_slow_rest(&self, &Harmed { ref indicator, usual, risen_to, .. }: &Harmed, own_time: &Change) -> bool {
        let Indicator { subject: Subject::Culprit(name, Some(method)), ill: Ill::Slow } = indicator else {
            return false;
        };
        let (each_ns, contrast) = (risen_to - usual, self.timeline.against_the_past());
        let mut series = self.party_named(name).into_iter().flat_map(|party| self.series_of(party, Ill::Slow));
        let has_more_stalls = |series: &Series| {
            (0..series.over(contrast.hot).tail.len()).any(|bucket| {
                let stalls = series.ratio(|it| it.reaching(bucket), |it| it.spans).rise(contrast);
                stalls.now.amount >= FEW && stalls.rose(DOUBLED, HINT)
            })
        };
        own_time.factor() >= NUDGED
            && own_time.excess() >= FEW * each_ns.max(NOTICED_NS)
            && series.find(|it| it.method == *method).is_some_and(has_more_stalls)
    }

    /// Whether it is an entry's time, and most of its requests fail. They may be quick because they skip the culprit.
    fn is_cut_short(&self, Indicator { subject, ill }: &Indicator) -> bool {
        let (&Subject::Entry(service, method), Ill::Slow | Ill::Stalled(_)) = (subject, ill) else { return false };
        self.series(service, method).is_some_and(|it| it.failures().over(self.timeline.period).rate() >= MOST)
    }

    fn party_named(&self, name: &str) -> Option<Party> {
        let services = self.served.keys().copied().map(Party::Service);
        services.chain(self.edges.iter().map(|it| it.callee)).find(|it| it.to_string() == name)
    }

    /// In any number of hops.
    pub(crate) fn callers_of(&self, party: Party) -> BTreeSet<Name> {
        self.edges_to(party).flat_map(|edge| self.upstream(edge.caller)).collect()
    }

    /// The overdue requests to a party that do not wait for its callees.
    fn held_up_by(&self, party: Party, method: Option<Name>) -> f64 {
        let held = |flow: &Flow| flow.work().filter_map(|it| it.held_up(&self.timeline)).sum::<f64>();
        let served = self.served_by(party).filter(|_| party.service().is_some_and(|it| self.may_be_awaited(it)));
        let asked = served.map_or(0.0, held).max(self.edges_to(party).map(|it| held(&it.flow)).sum());
        let own = (asked - self.edges_of(party).iter().map(|it| held(&it.flow)).sum::<f64>()).max(0.0);
        let of_method = self.series_of(party, Ill::Failed).filter(|it| Some(it.method) == method);
        method.map_or(own, |_| own.min(of_method.filter_map(|it| it.held_up(&self.timeline)).sum()))
    }

    pub(crate) fn entries_reaching(&self, party: Party) -> Vec<(Name, &Series)> {
        let callers = self.callers_of(party);
        let leads_there = |it: Party| it == party || it.service().is_some_and(|it| callers.contains(&it));
        let entries = self.entries().filter(|&(service, _, series)| {
            let mut edges = self.edges_from(service).iter().filter(|edge| leads_there(edge.callee));
            Party::Service(service) == party
                || edges.any(|edge| edge.parents.is_empty() || edge.parents.contains_key(&series.method))
        });
        entries.map(|(service, _, series)| (service, series)).collect()
    }

    /// `None` if nothing is known of it, or its subject cannot have that ill.
    fn gauge(&self, Indicator { subject, ill }: &Indicator) -> Option<Gauge> {
        let (measure, held) = match subject {
            &Subject::Entry(service, method) => {
                let series = self.series(service, method)?;
                let measure = match *ill {
                    Ill::Failed => series.failures(),
                    Ill::TurnedDown => series.troubles(&TURNED_DOWN),
                    Ill::Slow if !series.is_patient => series.durations(),
                    Ill::Stalled(class) if !series.is_patient => series.stalls(class),
                    _ => return None,
                };
                (measure, series.held_up(&self.timeline).unwrap_or(0.0))
            }
            Subject::Culprit(name, method) => {
                let party = self.party_named(name)?;
                (self.of_culprit(party, *method, *ill)?, self.held_up_by(party, *method))
            }
        };
        let open = match ill {
            Ill::TurnedDown | Ill::Refused => Sample::default(),
            Ill::Slow => Sample::count(held * Stuck::AFTER_NS as f64, held),
            Ill::Failed | Ill::FailedCalls | Ill::Stalled(_) => Sample::count(held, held),
        };
        Some(Gauge { measure, open })
    }

    /// Of a party with no agent only the calls to it are known.
    fn series_of(&self, party: Party, ill: Ill) -> impl Iterator<Item = &Series> {
        let served = self.served_by(party).filter(|_| ill != Ill::FailedCalls);
        let flows = served.map_or_else(|| self.edges_to(party).map(|edge| &edge.flow).collect(), |flow| vec![flow]);
        flows.into_iter().flat_map(|flow| &flow.series).filter(|it| is_awaited(it))
    }

    /// With no method, for the ills that belong to none, as a refused connection does.
    fn of_culprit(&self, party: Party, method: Option<Name>, ill: Ill) -> Option<Measure> {
        let series =
            Vec::from_iter(self.series_of(party, ill).filter(|it| method.is_none_or(|method| it.method == method)));
        let track = Track::sum(series.iter().map(|it| &***it));
        Some(match ill {
            Ill::Slow | Ill::TurnedDown if method.is_none() => return None,
            Ill::Refused if method.is_some() => return None,
            Ill::Failed => {
                let is_meant = |named| {
                    method.map_or_else(
                        || is_connect(named) || series.iter().all(|it| it.method != named),
                        |it| it == named,
                    )
                };
                // What it refuses, it does not serve.
                let failed = self.failures_begun_in(party, is_meant);
                let mut asked = failed.clone();
                add_to(&mut asked, track.steps().iter().map(Figures::well));
                Measure::of(&failed, &asked)
            }
            Ill::FailedCalls => track.troubles(&FAILED),
            Ill::TurnedDown => track.troubles(&TURNED_DOWN),
            Ill::Refused => self.users_refused(party.service()?).unwrap_or_else(|| track.troubles(&[])),
            Ill::Slow if self.served_by(party).is_some() => {
                let own = |it: &Figures| Sample { amount: it.own_ns, exposure: it.in_requests, spans: it.durations };
                track.steps().iter().map(own).collect()
            }
            Ill::Slow => track.durations(),
            // Each slow call may have held one of its requests up.
            Ill::Stalled(class) => {
                let calls = Track::sum(self.edges_of(party).iter().map(|it| &*it.flow)).stalls(class);
                let own =
                    |(step, it): (usize, &Figures)| Sample::count(it.in_tail(class) - calls.at(step).amount, it.spans);
                track.steps().iter().enumerate().map(own).collect()
            }
        })
    }
}
