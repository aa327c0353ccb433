//! Chooses the two sets, and draws their samples.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::f64::consts::LN_2;

use reqpath_blame::topic;
use reqpath_records::{Exchange, Kind, Labels, MILLISECOND_NS, Trace, TraceId};
use reqpath_store::figures::is_probe;
use reqpath_store::{Filter, Operation, RollupQuery, Sample, Search, TraceSummary};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::call_tree::{ERRORS_MIN, Moments};
use super::{CompareQuery, Contrast};
use crate::Period;
use crate::problem::Problem;
use crate::reads::Unread;
use crate::sources::Sources;
use crate::text::duration;
use crate::v1::tally::whole;
use crate::v1::{Label, Place, Release};

/// Summaries are cheap, so the entry and the bound of the slow are chosen from more.
const SURVEYED: usize = 2_000;
const DRAWN: usize = 500;
const DRAWN_SPANS_MAX: usize = 100_000;
const SLOW_SHARE: f64 = 0.05;
/// Fewer would show nothing, so the slow set takes more than its share, up to a quarter.
const SLOW_MIN: usize = 20;
/// A time that is this near to a release means that release.
const NEAR_NS: u64 = 1_000_000_000;
pub(super) const ENTRIES_MAX: usize = 20;
/// To displace the busiest entry, the logarithm of another's time or spans must grow by this much, which is about a fifth.
/// Less is the drift of a busy machine.
const GROWTH_MIN: f64 = 0.2;
/// The busiest keeps its place with less, but not with so little that none of its calls would be marked.
const BUSIEST_GROWTH_MIN: f64 = 0.05;
/// So many requests whose time or spans have doubled weigh as much as one that fails.
const DOUBLINGS_PER_FAILURE: f64 = 4.0;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ComparedSet {
    /// Such as `slower than 250 ms`.
    pub name: String,
    /// Exact if it equals `sampled`, and otherwise an estimate.
    pub requests: u64,
    pub sampled: usize,
    pub mean_ns: i64,
    pub median_ns: i64,
    pub failed_share: f64,
    /// The request of the median duration.
    #[schema(value_type = Option<String>)]
    pub example: Option<TraceId>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ComparedEntry {
    pub place: Place,
    /// Of the subject's requests or, for `slow`, of the time that requests take beyond their entry's median.
    pub share: f64,
}

/// The two sets, before an entry point is chosen.
pub(super) struct Survey {
    pub release: Option<Release>,
    /// The user named an entry service at which no request enters, so these pass through it.
    pub is_widened: bool,
    /// The subject and the baseline.
    wanted: [Wanted; 2],
    /// The one that matters most first.
    ranked: Vec<Ranked>,
    /// It has all of the subject's requests.
    is_whole: bool,
    seeks_bound: bool,
}

/// An entry point with its weight, and its surveyed durations in order.
type Ranked = (Operation, i64, Vec<i64>);

pub(super) struct Drawn {
    pub set: ComparedSet,
    pub traces: Vec<Trace>,
}

#[derive(Clone)]
struct Wanted {
    name: String,
    filter: Filter,
}

impl Wanted {
    fn new(name: impl ToString, filter: Filter) -> Self {
        Wanted { name: name.to_string(), filter }
    }

    async fn draw(self, sources: &Sources, unread: &Unread) -> Result<Drawn, Problem> {
        let Sample { traces: summaries, of, .. } = sources.traces.draw(&self.filter, DRAWN).await?.noting(unread);
        let (mut spans, spans_max) = (0, DRAWN_SPANS_MAX.min(sources.traces.spans_max() / 3));
        let fitting = summaries.iter().take_while(|trace| {
            let has_room = spans < spans_max;
            spans += trace.spans as usize;
            has_room
        });
        let ids = Vec::from_iter(fitting.map(|trace| trace.id));
        let mut traces = sources.traces.traces(&ids).await?;
        let took_ns = |trace: &Trace| trace.root().last_ns().saturating_sub(trace.root().start_ns);
        traces.sort_by_key(took_ns);
        let (count, median) = (traces.len().max(1) as f64, traces.get(traces.len() / 2));
        let set = ComparedSet {
            name: self.name,
            requests: of,
            sampled: traces.len(),
            mean_ns: (traces.iter().map(|trace| took_ns(trace) as f64).sum::<f64>() / count) as i64,
            median_ns: median.map_or(0, took_ns),
            failed_share: traces.iter().filter(|trace| trace.first_failure.is_some()).count() as f64 / count,
            example: median.map(|trace| trace.id),
        };
        Ok(Drawn { set, traces })
    }
}

fn labelled(filter: &Filter, key: &str, value: &str) -> Filter {
    Filter { labels: [filter.labels.clone(), vec![(key.into(), value.into())]].concat(), ..filter.clone() }
}

/// By version as well as by time, since the old one goes on serving during a roll-out.
fn around(Release { service, version, previous, at_ms, .. }: &Release, all: Filter) -> [Wanted; 2] {
    let (all, at_ns) = (Filter { service: Some(service.clone()), ..all }, Some(at_ms * MILLISECOND_NS));
    let after = Filter { from_ns: at_ns, ..labelled(&all, Labels::VERSION, version) };
    // In an earlier try of the same release, a request may have failed there and been retried on the old one.
    let without_label = Some((Labels::VERSION.into(), version.clone()));
    let before = Filter { until_ns: at_ns, without_label, ..labelled(&all, Labels::VERSION, previous) };
    [Wanted::new(format!("{service} {version}"), after), Wanted::new(format!("{service} {previous} before it"), before)]
}

impl CompareQuery {
    fn check(&self) -> Result<(), Problem> {
        let options = [
            (self.slower_than.is_some(), Contrast::Slow, "`slower_than` is for comparing by `slow`"),
            (self.at.is_some(), Contrast::Release, "`at` is for comparing by `release`"),
            (self.with.is_some(), Contrast::Label, "`with` is for comparing by `label`"),
        ];
        let misplaced = options.into_iter().find(|&(is_given, by, _)| is_given && by != self.by);
        misplaced.map_or(Ok(()), |(.., why)| Err(Problem::invalid(why)))
    }
}

pub(super) async fn survey(
    sources: &Sources,
    query: &CompareQuery,
    period: Period,
    now_ns: i64,
    unread: &Unread,
) -> Result<Survey, Problem> {
    query.check()?;
    let CompareQuery { mut entry_service, entry_method, mut service, .. } = query.clone();
    let entered = RollupQuery { entry_service: entry_service.clone(), ..whole(period, false) };
    let entered = sources.traces.rollup(&entered).await?.noting(unread);
    let roots = Vec::from_iter(entered.entries.iter().chain(&entered.loose).map(|it| it.operation));
    let is_consumer = |root: &Operation| topic(root.method, Exchange::Process).is_some();
    let is_entry = !entered.entries.is_empty() || roots.iter().any(is_consumer);
    let is_widened = match &entry_service {
        Some(name) if !is_entry && entry_method.is_none() && service.is_none() => {
            is_called(sources, name, period, unread).await?
        }
        _ => false,
    };
    if is_widened {
        service = entry_service.take();
    }
    let through = Label::pairs(&query.through);
    let relatives = sources.traces.relatives(&through, period).await?.noting(unread);
    let (from_ns, until_ns, labels) = (Some(period.since_ns()), Some(period.until_ns()), Label::pairs(&query.label));
    let all = Filter {
        from_ns,
        until_ns,
        entry_service,
        entry_method,
        service,
        labels,
        caused: Some(false),
        through,
        relatives,
        ..Filter::default()
    };
    let (mut release, with_duration_ns_min) = (None, query.slower_than.map(|length| length.0));
    let wanted = match query.by {
        Contrast::Slow => [
            Wanted::new("slow", Filter { duration_ns_min: with_duration_ns_min, ..all.clone() }),
            Wanted::new("usual", all),
        ],
        Contrast::Failed => [("failed", true), ("good", false)]
            .map(|(name, failed)| Wanted::new(name, Filter { failed: Some(failed), ..all.clone() })),
        Contrast::Label => {
            let with = query.with.as_ref().ok_or_else(|| Problem::invalid("give the label to compare by as `with`"))?;
            let without_label = Some((with.key.clone(), with.value.clone()));
            [
                Wanted::new(format!("with {with}"), labelled(&all, &with.key, &with.value)),
                Wanted::new(format!("without {with}"), Filter { without_label, ..all }),
            ]
        }
        Contrast::Release => {
            let at_ns = query.at.map(|at| at.unix_ns(now_ns));
            if at_ns.is_some() && (at_ns <= from_ns || at_ns >= until_ns) {
                return Err(Problem::invalid("`at` must lie between `since` and `until`"));
            }
            let is_meant =
                |it: &Release| at_ns.is_none_or(|at_ns| at_ns.abs_diff(it.at_ms * MILLISECOND_NS) <= NEAR_NS);
            let changes = match all.labels.is_empty() {
                true => sources.releases_through(query.service.as_deref(), &all.through, period, unread).await?,
                false => sources.releases(query.service.as_deref(), &all.labels, period, unread).await?,
            };
            let named = changes.possible.iter().filter(|_| at_ns.is_some()).cloned();
            release = named.chain(changes.releases).rfind(is_meant);
            match (&release, at_ns) {
                (Some(release), _) => around(release, all),
                (None, Some(_)) => [
                    Wanted::new("after", Filter { from_ns: at_ns, ..all.clone() }),
                    Wanted::new("before", Filter { until_ns: at_ns, ..all }),
                ],
                (None, None) => {
                    unread.refuse()?;
                    return Err(Problem::not_found(match changes.possible.is_empty() {
                        true => "no release was seen in this period; widen it, or give its time as `at`",
                        false => {
                            "versions took turns in this period, and any turn may be a release; give its time as `at`"
                        }
                    }));
                }
            }
        }
    };
    let seeks_bound = query.by == Contrast::Slow && query.slower_than.is_none();
    let survey = sources.traces.draw(&wanted[0].filter, SURVEYED).await?.noting(unread);
    let mut ranked = rank_entries(&survey.traces, seeks_bound);
    if query.by != Contrast::Slow && ranked.len() > 1 {
        let comparable =
            first_comparable(sources, ranked.iter().map(|it| it.0).collect(), &wanted[1].filter, unread).await?;
        ranked[..=comparable].rotate_right(1);
    }
    if matches!(query.by, Contrast::Release | Contrast::Label) && ranked.len() > 1 {
        let others = sources.traces.draw(&wanted[1].filter, SURVEYED).await?.noting(unread);
        put_harmed_first(&mut ranked, [&survey.traces, &others.traces]);
    }
    // The sample may have missed a rare one.
    let is_whole = survey.of <= survey.traces.len() as u64;
    let is_asked = |root: &Operation| query.entry_method.as_ref().is_none_or(|method| method == root.method.as_str());
    let requests = match is_widened {
        true => sources.traces.rollup(&whole(period, false)).await?.noting(unread).entries,
        false => entered.entries,
    };
    let unseen = requests.iter().map(|it| it.operation).filter(|it| !is_whole && is_asked(it));
    let unseen = Vec::from_iter(unseen.filter(|entry| ranked.iter().all(|it| it.0 != *entry)));
    ranked.extend(unseen.into_iter().map(|entry| (entry, 0, Vec::new())));
    Ok(Survey { release, is_widened, wanted, ranked, is_whole, seeks_bound })
}

/// Whether requests pass through the service.
async fn is_called(sources: &Sources, service: &str, period: Period, unread: &Unread) -> Result<bool, Problem> {
    let served = sources.traces.rollup(&whole(period, true)).await?.noting(unread).services;
    Ok(served.iter().any(|it| it.service.as_str() == service))
}

impl Survey {
    pub fn entries(&self) -> Vec<ComparedEntry> {
        let total: f64 = self.ranked.iter().map(|(_, weight, _)| *weight as f64).sum();
        let entry =
            |&(entry, weight, _): &Ranked| ComparedEntry { place: entry.into(), share: weight as f64 / total.max(1.0) };
        self.ranked.iter().map(entry).collect()
    }

    /// Whether the entry of this rank is worth comparing only because the first showed nothing. Health checks and
    /// background work harm nobody.
    pub fn is_alternative(&self, rank: usize) -> bool {
        let entry = self.ranked[rank].0;
        entry.kind == Kind::Server && !is_probe(entry.method)
    }

    /// The subject and the baseline at the entry of this rank, if there is one.
    pub async fn draw(&self, sources: &Sources, rank: usize, unread: &Unread) -> Result<[Drawn; 2], Problem> {
        let mut wanted = self.wanted.clone();
        if let Some((entry, _, durations_ns)) = self.ranked.get(rank) {
            for Wanted { filter, .. } in &mut wanted {
                (filter.entry_service, filter.entry_method) =
                    (Some(entry.service.to_string()), Some(entry.method.to_string()));
            }
            // Among many entries each has too few in the survey to show its tail.
            let is_enough = durations_ns.len() as f64 * SLOW_SHARE >= SLOW_MIN as f64 || self.is_whole;
            let bound_ns = match (self.seeks_bound, is_enough) {
                (false, _) => wanted[0].filter.duration_ns_min,
                (true, true) => slow_from_ns(durations_ns),
                (true, false) => {
                    let own = sources.traces.draw(&wanted[0].filter, SURVEYED).await?.noting(unread);
                    rank_entries(&own.traces, true).first().and_then(|(.., durations_ns)| slow_from_ns(durations_ns))
                }
            };
            if let (Some(bound_ns), [slow, usual]) = (bound_ns, &mut wanted) {
                slow.name = format!("{} or slower", duration(bound_ns));
                (slow.filter.duration_ns_min, usual.filter.duration_ns_max) = (Some(bound_ns), Some(bound_ns - 1));
            }
        }
        let [subject, baseline] = wanted.map(|wanted| wanted.draw(sources, unread));
        Ok(tokio::try_join!(subject, baseline)?.into())
    }
}

/// The first is given as the busiest.
fn put_harmed_first(ranked: &mut [Ranked], [subject, baseline]: [&[TraceSummary]; 2]) {
    let fails_more = |entry| is_request(entry) && harm_at(entry, [subject, baseline], f64::INFINITY) > 0.0;
    // What may be drift does not hide another's failures.
    let favoured = Some(ranked[0].0).filter(|_| !ranked[1..].iter().any(|it| fails_more(it.0)));
    ranked.sort_by_cached_key(|&(entry, ..)| {
        let growth_min = if Some(entry) == favoured { BUSIEST_GROWTH_MIN } else { GROWTH_MIN };
        let harm = harm_at(entry, [subject, baseline], growth_min).ceil() as u64;
        Reverse((harm > 0 && is_request(entry), harm))
    });
}

/// How much worse an entry's requests are in the first set, in all, counted in failures. A probe harms nobody.
fn harm_at(entry: Operation, sets: [&[TraceSummary]; 2], growth_min: f64) -> f64 {
    if is_probe(entry.method) {
        return 0.0;
    }
    let total_rise = |figure: fn(&TraceSummary) -> Option<f64>, by_min| {
        let values = sets.map(|set| Vec::from_iter(set.iter().filter(|it| it.entry == entry).filter_map(figure)));
        let counts = values.each_ref().map(|values| values.len() as f64);
        let mut moments = [Moments::default(); 2];
        moments.iter_mut().zip(&values).for_each(|(sum, values)| values.iter().for_each(|&value| sum.add(value)));
        let mean = |set: usize| values[set].iter().sum::<f64>() / counts[set];
        if Moments::differ(moments, counts, by_min) { (mean(0) - mean(1)).max(0.0) * counts[0] } else { 0.0 }
    };
    let failures = total_rise(|it| Some(f64::from(it.failure.is_some())), ERRORS_MIN);
    let time = total_rise(|it| Some((it.duration_ns?.max(1) as f64).ln()), growth_min);
    let spans = total_rise(|it| Some(f64::from(it.spans.max(1)).ln()), growth_min);
    failures + time.max(spans) / LN_2 / DOUBLINGS_PER_FAILURE
}

fn is_request(entry: Operation) -> bool {
    entry.kind == Kind::Server && topic(entry.method, Exchange::Process).is_none()
}

/// The place of the first entry that has requests in the other set too, or else of the first.
async fn first_comparable(
    sources: &Sources,
    entries: Vec<Operation>,
    other: &Filter,
    unread: &Unread,
) -> Result<usize, Problem> {
    for (place, entry) in entries.into_iter().take(ENTRIES_MAX).enumerate() {
        let [entry_service, entry_method] = [entry.service, entry.method].map(|name| Some(name.to_string()));
        let search = Search { filter: Filter { entry_service, entry_method, ..other.clone() }, limit: 1, after: None };
        if !sources.traces.search(&search).await?.noting(unread).traces.is_empty() {
            return Ok(place);
        }
    }
    Ok(0)
}

fn slow_from_ns(sorted_ns: &[i64]) -> Option<i64> {
    let slow = ((sorted_ns.len() as f64 * SLOW_SHARE) as usize).max(SLOW_MIN.min(sorted_ns.len() / 4)).max(1);
    sorted_ns.get(sorted_ns.len().checked_sub(slow)?).copied()
}

/// Requests come before background work and messages.
fn rank_entries(traces: &[TraceSummary], by_slowness: bool) -> Vec<Ranked> {
    let mut entries = BTreeMap::<_, Vec<_>>::new();
    for trace in traces {
        entries.entry(trace.entry).or_default().push(trace.duration_ns.unwrap_or(0));
    }
    let weighed = |(entry, mut durations_ns): (Operation, Vec<i64>)| {
        durations_ns.sort_unstable();
        let upper = &durations_ns[durations_ns.len() / 2..];
        let weight = if by_slowness { upper.iter().map(|ns| ns - upper[0]).sum() } else { durations_ns.len() as i64 };
        (entry, weight, durations_ns)
    };
    let mut entries = Vec::from_iter(entries.into_iter().map(weighed));
    entries.sort_by_key(|&(entry, weight, _)| Reverse((is_request(entry), weight)));
    entries
}
