//! The incidents that the cluster has declared.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use reqpath_catalog::{Alerting, EndReason, Incident};
use reqpath_records::{MILLISECOND_NS, TraceId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Mood;
use crate::Moment;
use crate::problem::{Answer, Problem, Query};
use crate::sources::Shared;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct IncidentsQuery {
    /// Only those that went on after this time: `2d` (ago), RFC 3339, or Unix time
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub since: Option<Moment>,
    /// Only those of this culprit
    #[arg(long)]
    pub service: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Incidents {
    /// Newest first.
    pub incidents: Vec<IncidentView>,
    /// Where notices go, each by its kind and host.
    pub receivers: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = Incident)]
pub struct IncidentView {
    /// When it was declared, in Unix milliseconds.
    pub id: i64,
    /// When its harm began and ended, to between 1 and 10 s. It has no end while it goes on.
    pub since_ms: i64,
    pub until_ms: Option<i64>,
    /// It ended with an all-clear. Otherwise it goes on, was closed or no longer seen, or gave way to another.
    pub all_clear: bool,
    /// An operator ended it.
    pub closed: bool,
    /// The culprit. This and the rest are from the verdict that declared it.
    pub service: String,
    pub method: String,
    pub mood: Mood,
    pub sure: bool,
    pub headline: String,
    pub detail: String,
    pub confined_to: BTreeMap<String, String>,
    /// Those that the culprit's instances share, such as its team.
    #[serde(default)]
    pub labels: BTreeMap<String, String>,
    /// `critical` if requests or messages have failed, and otherwise `warning`. Null if it was declared before 0.3.0.
    #[serde(default)]
    pub severity: Option<String>,
    #[schema(value_type = Option<String>)]
    pub example: Option<TraceId>,
    /// The receivers that have yet to accept its last notice.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub untold: Vec<String>,
}

impl IncidentView {
    pub fn of(incident: &Incident) -> Self {
        let (charge, routing) = (incident.charge.clone(), incident.routing.clone().unwrap_or_default());
        IncidentView {
            id: incident.id,
            since_ms: incident.since_ms,
            until_ms: incident.end.map(|end| end.until_ms),
            all_clear: incident.end_reason() == Some(EndReason::AllClear),
            closed: incident.end_reason() == Some(EndReason::Closed),
            service: charge.service,
            method: charge.method,
            mood: if charge.is_failing { Mood::Failing } else { Mood::Slow },
            sure: charge.is_sure,
            headline: charge.headline,
            detail: charge.detail,
            confined_to: charge.confined_to,
            labels: routing.labels,
            severity: routing.severities.last().map(|it| it.word().into()),
            example: charge.example,
            untold: Vec::new(),
        }
    }
}

/// Past and present incidents
///
/// The newest 1,000 are kept.
#[utoipa::path(get, path = "/api/v1/incidents", params(IncidentsQuery),
    responses((status = OK, body = Incidents), (status = "default", body = Problem)))]
pub(super) async fn incidents(State(sources): Shared, Query(query): Query<IncidentsQuery>) -> Answer<Incidents> {
    let since_ms = query.since.map_or(i64::MIN, |since| since.unix_ns(crate::wall_ns()) / MILLISECOND_NS);
    let is_wanted = |incident: &&Incident| {
        incident.end.is_none_or(|end| end.until_ms >= since_ms)
            && query.service.as_ref().is_none_or(|service| *service == incident.charge.service)
    };
    let list = |Alerting { incidents, notify, .. }: &Alerting| {
        let view = |incident: &Incident| {
            let untold = notify.receivers.iter().filter(|&(&number, _)| {
                incident.told.get(&number) != Some(&incident.stage()) || incident.has_news_for(number)
            });
            IncidentView {
                untold: untold.map(|(_, receiver)| receiver.to_string()).collect(),
                ..IncidentView::of(incident)
            }
        };
        let receivers = notify.receivers.values().map(ToString::to_string).collect();
        Incidents { incidents: incidents.iter().rev().filter(is_wanted).map(view).collect(), receivers }
    };
    let catalog = sources.fresh_catalog().await?;
    Ok(Json(catalog.map_or_else(|| list(&Alerting::default()), |it| it.read(|state| list(&state.alerting)))))
}
