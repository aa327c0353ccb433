//! A period beside the same period at an earlier time: what is new, what has gone and what has changed.
//!
//! These are differences between two sets of roll-ups, and name no culprit.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use reqpath_blame::{Directory, Party};
use reqpath_records::{Kind, MILLISECOND_NS, Trouble};
use reqpath_store::figures::{Beyond, Figures, Site};
use reqpath_store::{About, Load, OPERATION_GRAIN_NS, Rollup, RollupQuery, Spread};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Coverage;
use super::tally::{Traffic, USUAL_PERIOD, cut, whole};
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;
use crate::text::{duration, percent, rate};
use crate::{Length, Moment, Period};

const ROWS_MAX: usize = 200;
/// An absence is sure if the other period's rate would have brought so many calls.
const EXPECTED_CALLS_MIN: f64 = 20.0;
/// In standard deviations. A fleet has thousands of routes, and real calls come in bursts.
const CHANCE_MAX: f64 = 5.0;
const SHARE_DIFFERENCE_MIN: f64 = 0.01;
/// Quantiles are within 12%, and rates differ from day to day.
const FACTOR_MIN: f64 = 1.5;
const WIDE_FACTOR_MIN: f64 = 2.0;
const LATENCY_DIFFERENCE_NS_MIN: u64 = MILLISECOND_NS as u64;
const MEDIAN_CALLS_MIN: u64 = 100;
const P99_CALLS_MIN: u64 = 1_000;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Against {
    /// The earlier period.
    pub period: Period,
    /// False if no call of the earlier period is stored. The lists are then empty.
    pub is_stored: bool,
    /// The view's requests in the earlier period.
    pub requests: Option<Traffic>,
    pub new: Changes,
    pub gone: Changes,
    pub changed: Changes,
    /// Of the earlier period.
    pub coverage: Coverage,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Changes {
    /// The sure ones first, then by what differs, then the busiest.
    pub rows: Vec<Change>,
    pub left_out: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Change {
    pub subject: Subject,
    pub now: Option<Traffic>,
    pub before: Option<Traffic>,
    /// Empty for what is new or has gone.
    pub differs_in: Vec<Aspect>,
    /// The difference in words.
    pub text: String,
    /// False if the calls are few enough for chance, or if a partial period may explain the difference.
    pub sure: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Subject {
    pub kind: SubjectKind,
    /// For a call, the caller. A peer with no agent is named by its address.
    pub service: String,
    /// Only for a call.
    pub callee: Option<String>,
    /// A route's method or a version. A call has its method on its caller's page.
    pub name: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SubjectKind {
    Service,
    Version,
    Route,
    Call,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Aspect {
    Failures,
    /// Answers such as 404, which are no failure.
    Rejections,
    Median,
    P99,
    Rate,
}

/// Decides which subjects are listed.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum View<'a> {
    Overview,
    Map,
    Service(&'a str),
}

/// Whose spans tell of a subject, the best witness first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Witness {
    Server,
    /// For a service or a route, only the calls whose other side is missing. So a silent agent takes no route away.
    Caller,
    /// The calls that a service makes, which are all that is seen of a job.
    OwnCalls,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    load: Load,
    rejected: f64,
}

/// One of the two periods.
struct Side {
    subjects: BTreeMap<Subject, BTreeMap<Witness, Counts>>,
    seconds: f64,
    is_partial: bool,
}

/// One period's roll-ups.
struct Read {
    operations: Rollup,
    versions: Rollup,
    seconds: f64,
    coverage: Coverage,
}

impl Subject {
    fn new(kind: SubjectKind, service: impl ToString, name: Option<impl ToString>) -> Self {
        Subject { kind, service: service.to_string(), callee: None, name: name.map(|name| name.to_string()) }
    }

    fn service(service: impl ToString) -> Self {
        Subject::new(SubjectKind::Service, service, None::<&str>)
    }
}

impl std::fmt::Display for Subject {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.service)?;
        self.callee.iter().try_for_each(|callee| write!(f, " → {callee}"))?;
        self.name.iter().try_for_each(|name| write!(f, " {name}"))
    }
}

impl View<'_> {
    /// Up to one of each kind, and the service that made a call.
    fn subjects_of(self, site: &Site, directory: &Directory) -> [Option<(Subject, Witness)>; 4] {
        let party = Some(directory.party(site)).filter(|party| !matches!(party, Party::CalleeOf(_)));
        let (is_call, is_joined) = (site.kind == Kind::Client, matches!(site.beyond, Beyond::Service(_)));
        let witness = if is_call { Witness::Caller } else { Witness::Server };
        let served_by = party.filter(|_| !is_joined);
        let is_route = !matches!(site.method.as_str(), "connect" | "handshake");
        let method = (self == View::Service(site.service.as_str())).then_some(site.method);
        let call = |callee: Party| Subject {
            callee: Some(callee.to_string()),
            ..Subject::new(SubjectKind::Call, site.service, method)
        };
        [
            served_by.map(|party| (Subject::service(party), witness)),
            served_by.filter(|_| is_route).map(|it| (Subject::new(SubjectKind::Route, it, Some(site.method)), witness)),
            party.filter(|_| is_call).map(|callee| (call(callee), witness)),
            is_call.then(|| (Subject::service(site.service), Witness::OwnCalls)),
        ]
        .map(|found| found.filter(|(subject, _)| self.lists(subject)))
    }

    fn lists(self, Subject { kind, service, callee, .. }: &Subject) -> bool {
        match self {
            View::Overview => true,
            View::Map => matches!(kind, SubjectKind::Service | SubjectKind::Call),
            View::Service(own) => service == own || callee.as_deref() == Some(own),
        }
    }

    /// A change in a route shows in its service and its calls too, and is listed once.
    fn compares(self, kind: SubjectKind) -> bool {
        match kind {
            SubjectKind::Service => self == View::Map,
            SubjectKind::Version => false,
            SubjectKind::Route => true,
            SubjectKind::Call => self != View::Overview,
        }
    }
}

impl Side {
    fn of(read: &Read, view: View, directory: &Directory) -> Self {
        let sites = Vec::from_iter(read.operations.sheet.sites.iter().filter(|(site, _)| !site.is_mark()));
        let mut sums = BTreeMap::<_, (Spread, f64)>::new();
        let spreads = read.operations.spreads.by(|&site| Some(site));
        for (site, steps) in sites {
            let rejected = Figures::sum(steps).troubled(&[Trouble::Rejected]).spans;
            for key in view.subjects_of(site, directory).into_iter().flatten() {
                let sum = sums.entry(key).or_default();
                spreads[site].iter().for_each(|spread| sum.0 += spread);
                sum.1 += rejected;
            }
        }
        let mut subjects = BTreeMap::<_, BTreeMap<_, Counts>>::new();
        for ((subject, witness), (spread, rejected)) in sums {
            subjects.entry(subject).or_default().insert(witness, Counts { load: spread.load(), rejected });
        }
        for step in &read.versions.versions {
            let subject = Subject::new(SubjectKind::Version, step.service, Some(step.version));
            if view.lists(&subject) {
                subjects.entry(subject).or_default().entry(Witness::Server).or_default().load.count += step.requests;
            }
        }
        Side { subjects, seconds: read.seconds, is_partial: !read.coverage.partial_because.is_empty() }
    }

    fn traffic(&self, subject: &Subject, counts: &Counts) -> Traffic {
        let traffic = Traffic::of(counts.load, self.seconds.max(1.0));
        // Versions are only counted.
        if subject.kind == SubjectKind::Version { Traffic { p50_ns: None, p99_ns: None, ..traffic } } else { traffic }
    }

    /// What the other period lacks, as if this were the later one. In the overview a service stands for its routes.
    fn absent_from(&self, other: &Side, view: View) -> impl Iterator<Item = Change> {
        let is_listed = move |subject: &Subject| match (subject.kind, view) {
            (SubjectKind::Route | SubjectKind::Version, View::Overview) => {
                other.subjects.contains_key(&Subject::service(&subject.service))
            }
            _ => true,
        };
        let absent = self.subjects.iter().filter(move |(it, _)| !other.subjects.contains_key(it) && is_listed(it));
        absent.filter_map(|(subject, witnesses)| {
            let traffic = self.traffic(subject, witnesses.values().next()?);
            let calls = (traffic.per_second * other.seconds).min(traffic.calls as f64);
            Some(Change {
                subject: subject.clone(),
                now: Some(traffic),
                before: None,
                differs_in: Vec::new(),
                text: rate(traffic.per_second),
                sure: calls >= EXPECTED_CALLS_MIN && !other.is_partial,
            })
        })
    }

    fn changed_since(&self, earlier: &Side, view: View) -> impl Iterator<Item = Change> {
        self.subjects.iter().filter(move |(it, _)| view.compares(it.kind)).filter_map(|(subject, witnesses)| {
            let known = earlier.subjects.get(subject)?;
            let (now, before) = witnesses.iter().find_map(|(witness, now)| Some((now, known.get(witness)?)))?;
            let (differs_in, texts): (Vec<_>, Vec<_>) =
                differences([now, before], [self.seconds, earlier.seconds]).unzip();
            (!differs_in.is_empty()).then(|| Change {
                subject: subject.clone(),
                now: Some(self.traffic(subject, now)),
                before: Some(earlier.traffic(subject, before)),
                differs_in,
                text: texts.join("; "),
                sure: !self.is_partial && !earlier.is_partial,
            })
        })
    }
}

fn factor([now, before]: [f64; 2]) -> f64 {
    now.max(before) / now.min(before)
}

/// Whether events fell on two periods otherwise than chance would deal them, given each period's weight.
fn is_beyond_chance([now, before]: [f64; 2], weights: [f64; 2]) -> bool {
    let (all, share) = (now + before, weights[0] / (weights[0] + weights[1]));
    // The last term keeps a few events on a much lighter period from passing.
    (now - all * share).abs() > CHANCE_MAX * (all * share * (1.0 - share)).sqrt() + CHANCE_MAX
}

/// Each pair has the later period first.
fn differences(counts: [&Counts; 2], seconds: [f64; 2]) -> impl Iterator<Item = (Aspect, String)> {
    let (loads, calls) = (counts.map(|it| it.load), counts.map(|it| it.load.count as f64));
    let share = |aspect, verb: &str, events: [f64; 2]| {
        let shares @ [now, before] = [0, 1].map(|side| events[side] / calls[side]);
        let differs = (now - before).abs() >= SHARE_DIFFERENCE_MIN && factor(shares) >= FACTOR_MIN;
        (differs && is_beyond_chance(events, calls))
            .then(|| (aspect, format!("{verb} {}, against {}", percent(now), percent(before))))
    };
    let latency = |aspect, name: &str, ns @ [now, before]: [i64; 2], calls_min, factor_min| {
        let is_known = loads.iter().all(|load| load.count >= calls_min) && now.min(before) > 0;
        (is_known && now.abs_diff(before) >= LATENCY_DIFFERENCE_NS_MIN && factor(ns.map(|ns| ns as f64)) >= factor_min)
            .then(|| (aspect, format!("{name} {}, against {}", duration(now), duration(before))))
    };
    let rates @ [now, before] = [0, 1].map(|side| calls[side] / seconds[side].max(1.0));
    [
        share(Aspect::Failures, "fails", loads.map(|load| load.failed as f64)),
        share(Aspect::Rejections, "turns down", counts.map(|it| it.rejected)),
        latency(Aspect::Median, "median", loads.map(|load| load.p50_ns), MEDIAN_CALLS_MIN, FACTOR_MIN),
        latency(Aspect::P99, "99th percentile", loads.map(|load| load.p99_ns), P99_CALLS_MIN, WIDE_FACTOR_MIN),
        (factor(rates) >= WIDE_FACTOR_MIN && is_beyond_chance(calls, seconds))
            .then(|| (Aspect::Rate, format!("{}, against {}", rate(now), rate(before)))),
    ]
    .into_iter()
    .flatten()
}

impl FromIterator<Change> for Changes {
    fn from_iter<All: IntoIterator<Item = Change>>(all: All) -> Self {
        let mut rows = Vec::from_iter(all);
        rows.sort_by_key(|it| {
            let calls = it.now.or(it.before).map(|traffic| traffic.calls);
            (!it.sure, it.differs_in.first().copied(), it.subject.kind, Reverse(calls))
        });
        Changes { left_out: cut(&mut rows, ROWS_MAX), rows }
    }
}

impl Sources {
    /// `narrowing` has the view's entry point and labels. With no `shift`, nothing is read.
    pub(super) async fn against(
        &self,
        view: View<'_>,
        [since, until]: [Option<Moment>; 2],
        shift: Option<Length>,
        narrowing: RollupQuery,
    ) -> Result<Option<Against>, Problem> {
        let Some(Length(shift_ns)) = shift else { return Ok(None) };
        let (status, stored) = tokio::try_join!(self.status_snapshot(), self.stored())?;
        let asked = Period::asked(since, until, USUAL_PERIOD, status.now_ns)?;
        let watched = stored.map(|stored| status.observed(stored));
        let (period, shift_ms) = (watched.and_then(|it| it.overlap(asked)).unwrap_or(asked), shift_ns / MILLISECOND_NS);
        let later = period.widened(OPERATION_GRAIN_NS);
        let shifted = Period { since_ms: period.since_ms - shift_ms, until_ms: period.until_ms - shift_ms };
        let earlier = shifted.widened(OPERATION_GRAIN_NS).overlap(Period { since_ms: 0, until_ms: later.since_ms });
        // A period's ends are rounded outward to milliseconds.
        let Some(earlier) = earlier.filter(|_| shift_ms + 1 >= period.length_ms()) else {
            return Err(Problem::invalid("`against` must be at least as long as the period, or the two would overlap"));
        };
        let is_narrowed =
            narrowing.entry_service.is_some() || narrowing.entry_method.is_some() || !narrowing.labels.is_empty();
        let read = async |period: Period| {
            let (unread, RollupQuery { from_ns, until_ns, .. }) = (Unread::default(), whole(period, true));
            let fronts = self.fronts.lock().clone();
            let query =
                RollupQuery { from_ns, until_ns, operations: true, without_entries: true, fronts, ..narrowing.clone() };
            let operations = self.traces.rollup(&query).await?.noting(&unread);
            // Versions are counted for whole services only.
            let versions = match is_narrowed || view == View::Map {
                true => Rollup::default(),
                false => {
                    let query = RollupQuery { about: About::Versions, ..whole(period, false) };
                    self.traces.rollup(&query).await?.noting(&unread)
                }
            };
            let mut coverage = status.coverage(period, Some(&operations), &unread);
            coverage.partial_because.extend(self.removals(status.now_ns).of_rollups(period));
            let seconds = watched.and_then(|it| it.overlap(period)).map_or(0, Period::length_ms) as f64 / 1e3;
            Ok::<_, Problem>(Read { operations, versions, seconds, coverage })
        };
        let (now, before) = tokio::try_join!(read(later), read(earlier))?;
        Ok(Some(Against::of(view, &now, before, earlier, is_narrowed)))
    }
}

impl Against {
    fn of(view: View, now: &Read, before: Read, period: Period, is_narrowed: bool) -> Self {
        let mut directory = Directory::default();
        [&before, now].into_iter().for_each(|read| directory.learn(&read.operations));
        let [later, earlier] = [now, &before].map(|read| Side::of(read, view, &directory));
        let Read { operations, seconds, coverage, .. } = before;
        // That no request entered somewhere, or had a label, is a finding if the whole period could be read.
        let is_stored = !operations.sheet.sites.is_empty() || (is_narrowed && seconds > 0.0 && !earlier.is_partial);
        let requests = match view {
            View::Service(name) => {
                let served = earlier.subjects.get(&Subject::service(name)).and_then(BTreeMap::first_key_value);
                served.filter(|(witness, _)| **witness != Witness::OwnCalls).map(|(_, counts)| counts.load)
            }
            _ => Some(operations.steps[0].requests).filter(|load| load.count > 0),
        };
        let requests = requests.map(|load| Traffic::of(load, seconds.max(1.0)));
        let gone = |new: Change| Change { now: None, before: new.now, ..new };
        let [new, gone, changed] = match is_stored {
            true => [
                later.absent_from(&earlier, view).collect(),
                earlier.absent_from(&later, view).map(gone).collect(),
                later.changed_since(&earlier, view).collect(),
            ],
            false => Default::default(),
        };
        Against { period, is_stored, requests, new, gone, changed, coverage }
    }
}
