//! Two sets of requests side by side: where their time, errors and calls differ, and which labels set them apart.

mod call_tree;
mod markers;
mod sets;

use axum::Json;
use axum::extract::State;
use reqpath_records::SECOND_NS;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

pub use call_tree::{ComparedCall, Difference};
pub use markers::Marker;
pub use sets::{ComparedEntry, ComparedSet};

use self::sets::{ENTRIES_MAX, Survey};
use super::{Coverage, Label, Place, Release};
use crate::problem::{Answer, Problem, Query};
use crate::reads::Unread;
use crate::sources::{Shared, Sources};
use crate::text::{counted, duration, percent};
use crate::{Length, Moment, Period};

const USUAL_PERIOD: Length = Length(15 * 60 * SECOND_NS);
/// While no call differs, so many entry points are compared in turn. Each reads up to 1,000 traces.
const COMPARED_MAX: usize = 8;
const NAMED_MAX: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Contrast {
    /// The slowest twentieth with the usual ones
    #[default]
    Slow,
    /// The failed with the good
    Failed,
    /// Those after the latest release, or after a given time, with those before
    Release,
    /// Those that pass through a label with those that do not
    Label,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams, clap::Args)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CompareQuery {
    /// What to compare
    #[arg(value_enum, default_value_t)]
    #[serde(default)]
    #[param(inline, required = false)]
    pub by: Contrast,
    /// For `slow`: the duration from which a request is slow
    #[arg(long, value_name = "DURATION")]
    pub slower_than: Option<Length>,
    /// For `release`: the time that parts the two
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub at: Option<Moment>,
    /// For `label`: the one that parts the two, in `service` if that is given
    #[arg(long, value_name = "KEY=VALUE")]
    #[param(value_type = Option<String>)]
    pub with: Option<Label>,
    /// The period's start: `15m` (ago), RFC 3339, or Unix time. Fifteen minutes before its end unless given
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub since: Option<Moment>,
    /// The period's end. Now unless given
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub until: Option<Moment>,
    /// Only requests that entered at this service
    #[arg(long, value_name = "SERVICE")]
    pub entry_service: Option<String>,
    /// Only requests that entered with this method. Unless given, the one that matters most to the first set
    #[arg(long, value_name = "METHOD")]
    pub entry_method: Option<String>,
    /// Only requests that pass through this service
    #[arg(long)]
    pub service: Option<String>,
    /// Only requests that pass through an instance with this label, in `service` if that is given. Repeat it for more
    #[arg(long, value_name = "KEY=VALUE")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[param(value_type = Option<Vec<String>>)]
    pub label: Vec<Label>,
    /// The same in any service, as in the overview
    #[arg(long, value_name = "KEY=VALUE")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[param(value_type = Option<Vec<String>>)]
    pub through: Vec<Label>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Compared {
    pub headline: String,
    pub detail: String,
    pub period: Period,
    /// Both sets are of this entry point, since two of them differ in everything.
    pub entry: Option<Place>,
    /// Those that could be compared, the one that matters most first.
    pub entries: Vec<ComparedEntry>,
    /// If no call differs: the entry points of which that is not known.
    #[serde(default)]
    pub entries_not_compared: Vec<Place>,
    /// The release that parts the two, if one does.
    pub release: Option<Release>,
    /// The set in question, such as the slow requests.
    pub subject: ComparedSet,
    pub baseline: ComparedSet,
    /// One merged tree, depth first.
    pub calls: Vec<ComparedCall>,
    pub calls_left_out: usize,
    /// The labels that the subject has more often than the baseline, the most telling first.
    pub markers: Vec<Marker>,
    pub coverage: Coverage,
}

/// Compare two sets of requests
///
/// Slow with usual, failed with good, after a release with before, or one label with the rest. Each set is an even
/// sample of up to 500 from all its requests.
#[utoipa::path(get, path = "/api/v1/compare", params(CompareQuery),
    responses((status = OK, body = Compared), (status = "default", body = Problem)))]
pub(super) async fn compare(State(sources): Shared, Query(query): Query<CompareQuery>) -> Answer<Compared> {
    let (status_snapshot, unread) = (sources.status_snapshot().await?, Unread::default());
    let period = Period::asked(query.since, query.until, USUAL_PERIOD, status_snapshot.now_ns)?;
    let survey = sets::survey(&sources, &query, period, status_snapshot.now_ns, &unread).await?;
    let mut entries = survey.entries();
    let mut compared = Compared::at(&sources, &survey, 0, period, &unread).await?;
    let (mut not_compared, mut tries) = (Vec::new(), 1);
    for rank in 1..entries.len() {
        if compared.differs() || compared.is_empty() {
            break;
        }
        if tries == COMPARED_MAX || !survey.is_alternative(rank) {
            not_compared.push(entries[rank].place.clone());
            continue;
        }
        let other = Compared::at(&sources, &survey, rank, period, &unread).await?;
        tries += 1;
        if other.differs() {
            entries[..=rank].rotate_right(1);
            (compared, not_compared) = (other, Vec::new());
        } else if other.subject.sampled > 0 && other.baseline.sampled == 0 {
            not_compared.push(entries[rank].place.clone());
        }
    }
    entries.truncate(ENTRIES_MAX);
    let mut coverage = status_snapshot.coverage(period, None, &unread);
    coverage
        .partial_because
        .extend(sources.removals(status_snapshot.now_ns).of_search(period.since_ns(), &Default::default()));
    let compared = Compared { entries, entries_not_compared: not_compared, coverage, ..compared };
    let (headline, detail) = compared.in_words(query.by);
    let preface = match (&query.entry_service, &compared.entry) {
        (Some(service), _) if survey.is_widened => {
            format!("No request enters at {service}, so these pass through it. ")
        }
        (_, Some(Place { service, outgoing: true, .. })) => format!("These calls of {service} belong to no request. "),
        _ => String::new(),
    };
    Ok(Json(Compared { headline, detail: (preface + &detail).trim().into(), ..compared }))
}

/// For each request.
fn added_rejections(call: &ComparedCall) -> f64 {
    call.subject.rejected_share * call.subject.per_request - call.baseline.rejected_share * call.baseline.per_request
}

impl Compared {
    /// At the entry point of this rank, and without its words.
    async fn at(
        sources: &Sources,
        survey: &Survey,
        rank: usize,
        period: Period,
        unread: &Unread,
    ) -> Result<Self, Problem> {
        let [subject, baseline] = survey.draw(sources, rank, unread).await?;
        let traces = [&subject.traces[..], &baseline.traces];
        let ((calls, calls_left_out), markers) = (call_tree::merge(traces), markers::find(traces));
        let (headline, detail, entries, entries_not_compared, coverage) = Default::default();
        Ok(Compared {
            headline,
            detail,
            period,
            entry: survey.entries().into_iter().nth(rank).map(|it| it.place),
            entries,
            entries_not_compared,
            release: survey.release.clone(),
            subject: subject.set,
            baseline: baseline.set,
            calls,
            calls_left_out,
            markers,
            coverage,
        })
    }

    fn is_empty(&self) -> bool {
        self.subject.sampled.min(self.baseline.sampled) == 0
    }

    fn differs(&self) -> bool {
        self.calls.iter().any(|call| !call.differs.is_empty())
    }

    /// The callee whose rejections account for most added failures, which begin at it or at its caller. They must be
    /// more than begin at the call that fails.
    fn rejecting_callee(&self, failing: &ComparedCall) -> Option<&ComparedCall> {
        let added_failures = |call: &ComparedCall| call.subject.first_failures - call.baseline.first_failures;
        let explained = |(place, call): (usize, &ComparedCall)| {
            let caller = self.calls[..place].iter().rfind(|it| it.depth < call.depth);
            added_rejections(call).min(added_failures(call) + caller.map_or(0.0, added_failures))
        };
        let rejecting = self.calls.iter().enumerate().filter(|(_, it)| it.differs.contains(&Difference::Rejections));
        let most = rejecting.max_by(|&a, &b| explained(a).total_cmp(&explained(b)))?;
        (2.0 * explained(most) > added_failures(failing).abs()).then_some(most.1)
    }

    fn not_compared_in_words(&self) -> Option<String> {
        let named = Vec::from_iter(self.entries_not_compared.iter().take(NAMED_MAX).map(Place::to_string)).join(", ");
        let others = self.entries_not_compared.len().saturating_sub(NAMED_MAX) as u64;
        let others = if others > 0 { format!(" and {}", counted(others, "other entry point")) } else { String::new() };
        (!named.is_empty()).then(|| format!("That was not tested for {named}{others}"))
    }

    fn in_words(&self, by: Contrast) -> (String, String) {
        let Compared { subject, baseline, calls, .. } = self;
        if let Some(empty) = [subject, baseline].into_iter().find(|set| set.sampled == 0) {
            let entry = self.entry.as_ref().map_or(String::new(), |it| format!(" to {} {}", it.service, it.method));
            let lack = format!("no request{entry} of the set \"{}\"", empty.name);
            let detail = match self.coverage.partial_because.first() {
                None => format!("This period has {lack}."),
                Some(cause) => format!("There was {lack} to be found, but {cause}."),
            };
            return ("Nothing to compare".into(), detail);
        }
        let most = |difference: Difference, size: fn(&ComparedCall) -> f64| {
            calls.iter().filter(|call| call.differs.contains(&difference)).max_by(|a, b| size(a).total_cmp(&size(b)))
        };
        let time = most(Difference::Time, |it| (it.subject.own_ns - it.baseline.own_ns).abs() as f64).map(|call| {
            let added_ns = call.subject.own_ns - call.baseline.own_ns;
            format!(
                "{} takes {} {} of each request",
                call.place,
                duration(added_ns.abs()),
                if added_ns > 0 { "more" } else { "less" }
            )
        });
        let failing = most(Difference::Errors, |it| (it.subject.first_failures - it.baseline.first_failures).abs());
        let errors = failing.map(|call| {
            let [now, usual] = [&call.subject, &call.baseline].map(|it| percent(it.failed_share));
            format!("{} fails in {now} of its calls, against {usual}", call.place)
        });
        let behind = failing.and_then(|call| self.rejecting_callee(call));
        let rejections = behind.or(most(Difference::Rejections, |it| added_rejections(it).abs())).map(|call| {
            let [now, usual] = [&call.subject, &call.baseline].map(|it| percent(it.rejected_share));
            format!("{} rejects {now} of its calls, against {usual}", call.place)
        });
        let number =
            most(Difference::Calls, |it| (it.subject.per_request - it.baseline.per_request).abs()).map(|call| {
                let (now, usual) = (call.subject.per_request, call.baseline.per_request);
                format!("{} is called {now:.1} times a request, against {usual:.1}", call.place)
            });
        let is_about_errors = by == Contrast::Failed || (by != Contrast::Slow && errors.is_some());
        let findings = match (is_about_errors, behind) {
            (true, Some(_)) => [rejections, errors, time, number],
            (true, None) => [errors, time, rejections, number],
            (false, _) => [time, errors, rejections, number],
        };
        let mut findings = findings.into_iter().flatten();
        let headline = findings.next().unwrap_or("No call differs by more than chance".into());
        let marker = self.markers.first().map(|marker| {
            let labels = Vec::from_iter(marker.labels.iter().map(|(key, value)| format!("{key} {value}"))).join(", ");
            let [now, usual] = [marker.subject_share, marker.baseline_share].map(percent);
            format!("Of those that reach {}, {now} meet {labels}, against {usual}", marker.service)
        });
        let sentences = self.not_compared_in_words().into_iter().chain(marker).chain(findings);
        (headline, Vec::from_iter(sentences.map(|sentence| sentence + ".")).join(" "))
    }
}
