//! `/metrics/services`: every service's and edge's counters, under the names that Grafana's service graph reads.
//!
//! The leader adds each commit's roll-ups to counters that the catalog keeps. So all nodes give the same figures, and no
//! restart or loss of a node sets them back. A restore starts them at zero.

mod counters;
mod counting;
mod exemplars;
mod exposition;
mod labelling;
mod listeners;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use futures::future::OptionFuture;
use reqpath_api::Problem;
use reqpath_api::reading::{Shared, Sources};
use reqpath_api::v1::IncidentView;
use reqpath_catalog::Catalog;
use reqpath_records::status::Ledger;

use self::counters::Counters;
pub(crate) use self::counting::keep_counting;
use self::exemplars::Exemplars;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// For [`reqpath_api::router_with`].
pub fn routes() -> Router<Arc<Sources>> {
    Router::new().route("/metrics/services", get(scrape))
}

async fn scrape(State(sources): Shared, headers: HeaderMap) -> Result<Response, Problem> {
    // A node that is behind would give lower counts than another has, which reads as a restart.
    let catalog = sources.fresh_catalog().await?.ok_or_else(|| Problem::not_found("only a cluster keeps counters"))?;
    let accepted = headers.get(ACCEPT).and_then(|accepted| accepted.to_str().ok()).unwrap_or_default();
    let is_open_metrics = accepted.contains("application/openmetrics-text");
    let exemplars = OptionFuture::from(is_open_metrics.then(|| Exemplars::find(&sources))).await;
    let text = page(catalog, exemplars.as_ref())?;
    let format = if is_open_metrics { OPEN_METRICS } else { "text/plain; version=0.0.4; charset=utf-8" };
    Ok(([(CONTENT_TYPE, format)], text).into_response())
}

fn page(catalog: &Catalog, exemplars: Option<&Exemplars>) -> Result<String, Problem> {
    let (counted, end) = catalog.read(|state| (state.alerting.counted.clone(), state.segments.next_sequence()));
    let counters = Counters::of(&counted)?;
    let owed: u64 = counters.owed.iter().map(|commits| commits.end - commits.start).sum();
    let uncounted = owed + end.saturating_sub(counted.next_sequence.unwrap_or(end));
    let incidents = catalog.read(|state| Vec::from_iter(state.alerting.ongoing().map(IncidentView::of)));
    Ok(exposition::write(&counters, &incidents, exemplars, uncounted))
}

/// What the ledger held at the backup that the cluster was restored from. It is empty if there was none.
pub fn inherited_ledger(catalog: &Catalog) -> Result<Ledger, Problem> {
    Ok(Counters::of(&catalog.read(|state| state.alerting.counted.clone()))?.inherited_ledger)
}

/// The page for a simulation, which has no HTTP.
pub fn service_metrics(catalog: &Catalog) -> Result<String, Problem> {
    page(catalog, None)
}
