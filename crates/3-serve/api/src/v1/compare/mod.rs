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

use super::{Coverage, Label, Place, Release};
use crate::problem::{Answer, Problem, Query};
use crate::reads::Unread;
use crate::sources::Shared;
use crate::text::{duration, percent};
use crate::{Length, Moment, Period};

const USUAL_PERIOD: Length = Length(15 * 60 * SECOND_NS);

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
    /// Only requests that pass through an instance with this label. Repeat it for more
    #[arg(long, value_name = "KEY=VALUE")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[param(value_type = Option<Vec<String>>)]
    pub label: Vec<Label>,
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
    let (pulse, unread) = (sources.pulse().await?, Unread::default());
    let period = Period::asked(query.since, query.until, USUAL_PERIOD, pulse.now_ns)?;
    let sets::Sets { entry, entries, release, drawn: [subject, baseline] } =
        sets::draw(&sources, &query, period, pulse.now_ns, &unread).await?;
    let traces = [&subject.traces[..], &baseline.traces];
    let ((calls, calls_left_out), markers) = (call_tree::merge(traces), markers::find(traces));
    let mut coverage = pulse.coverage(period, None, &unread);
    coverage.partial_because.extend(sources.removals(pulse.now_ns).of_search(period.since_ns(), &Default::default()));
    let (headline, detail, subject, baseline) = (String::new(), String::new(), subject.set, baseline.set);
    let compared = Compared {
        headline,
        detail,
        period,
        entry,
        entries,
        release,
        subject,
        baseline,
        calls,
        calls_left_out,
        markers,
        coverage,
    };
    let (headline, detail) = compared.in_words(query.by);
    Ok(Json(Compared { headline, detail, ..compared }))
}

impl Compared {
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
        let errors =
            most(Difference::Errors, |it| (it.subject.first_failures - it.baseline.first_failures).abs()).map(|call| {
                let [now, usual] = [&call.subject, &call.baseline].map(|it| percent(it.failed_share));
                format!("{} fails in {now} of its calls, against {usual}", call.place)
            });
        let number =
            most(Difference::Calls, |it| (it.subject.per_request - it.baseline.per_request).abs()).map(|call| {
                let (now, usual) = (call.subject.per_request, call.baseline.per_request);
                format!("{} is called {now:.1} times a request, against {usual:.1}", call.place)
            });
        let is_about_errors = by == Contrast::Failed || (by != Contrast::Slow && errors.is_some());
        let mut findings =
            if is_about_errors { [errors, time, number] } else { [time, errors, number] }.into_iter().flatten();
        let headline = findings.next().unwrap_or("No call differs by more than chance".into());
        let marker = self.markers.first().map(|marker| {
            let labels = Vec::from_iter(marker.labels.iter().map(|(key, value)| format!("{key} {value}"))).join(", ");
            let [now, usual] = [marker.subject_share, marker.baseline_share].map(percent);
            format!("Of those that reach {}, {now} meet {labels}, against {usual}", marker.service)
        });
        (headline, Vec::from_iter(marker.into_iter().chain(findings).map(|sentence| sentence + ".")).join(" "))
    }
}
