use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use reqpath_platform::question;
use reqpath_records::TraceLine;
use reqpath_store::{EXPORT_SPANS_MAX, ExportPage, ExportQuery, memory_bytes};

use super::Selection;
use crate::HashKeys;
use crate::problem::{Problem, Query};
use crate::reads::PAGE_SPANS_MIN;
use crate::sources::Shared;

/// An [`ExportPage`] in postcard's format, which costs a node far less than JSON. It may change with any version.
pub(crate) const BINARY_PAGE: &str =
    concat!("application/vnd.reqpath.page; form=4; version=", env!("CARGO_PKG_VERSION"));
const USUAL_SPANS: usize = 50_000;
/// Of a span in a page, on the safe side.
const BINARY_SPAN_BYTES: usize = 250;
const JSON_SPAN_BYTES: usize = 800;

/// Final traces, a page at a time
///
/// Pages follow the order in which traces became final, so passing each page's `Reqpath-Next` as `after`, to any node,
/// gives every trace exactly once. A page may be short or empty before the end.
#[utoipa::path(get, path = "/api/v1/export", params(Selection), responses(
    (status = OK, description = "One trace a line, in the trace file format", content_type = "application/jsonl", body = String,
        headers(
            ("Reqpath-Next" = String, description = "The `after` of the next page"),
            ("Reqpath-Caught-Up" = bool, description = "No later trace was final when this page was asked for"),
            ("Reqpath-Overtaken" = bool, description = "Retention has removed traces that lay after `after`"),
            ("Reqpath-Rewound" = bool, description = "`after` is of another history, since this cluster or the one that gave it was restored from a backup. The page begins where the two parted"),
            ("Reqpath-Removed-Before" = Option<String>, description = "Only without `after`, or when overtaken with no failed trace lost: retention had removed chosen traces from before this Unix time in nanoseconds"),
        )),
    (status = "default", body = Problem),
))]
pub(super) async fn export(
    State(sources): Shared,
    headers: HeaderMap,
    keys: HashKeys,
    Query(selection): Query<Selection>,
) -> Result<Response, Problem> {
    if selection.order.is_some() {
        return Err(Problem::invalid("an export takes no `order`: it follows the order in which traces became final"));
    }
    if selection.related.is_some() || selection.side.is_some() || !selection.through.is_empty() {
        return Err(Problem::invalid("an export takes no `related`, `side` or `through`"));
    }
    // An export asks often, and with fixed times it need not wait for the cluster's status.
    let now_ns = if selection.is_relative() { sources.status_snapshot().await?.now_ns } else { 0 };
    let (filter, after) = (selection.filter(now_ns, &keys)?, selection.cursor()?.unwrap_or_default());
    let is_binary = headers.get(ACCEPT).is_some_and(|accept| accept == BINARY_PAGE);
    let span_bytes = if is_binary { BINARY_SPAN_BYTES } else { JSON_SPAN_BYTES };
    let fitting = (sources.traces.spare_bytes() / (memory_bytes(1) + span_bytes)).max(PAGE_SPANS_MIN);
    let asked = selection.limit.unwrap_or(USUAL_SPANS);
    // The store refuses what is past its limit.
    let spans = if asked <= EXPORT_SPANS_MAX { asked.min(fitting) } else { asked };
    let reserved = spans.min(fitting);
    question::charge_patiently(reserved * span_bytes).await?;
    let page = sources.traces.export(&ExportQuery { filter, after, spans }).await?;
    let found: usize = page.traces.iter().map(|trace| trace.spans.len()).sum();
    question::charge_patiently(found.saturating_sub(reserved) * span_bytes).await?;
    Ok(if is_binary { binary(&page) } else { lines(&page) })
}

fn binary(page: &ExportPage) -> Response {
    ([(CONTENT_TYPE, BINARY_PAGE)], postcard::to_stdvec(page).expect("pages serialize")).into_response()
}

fn lines(page: &ExportPage) -> Response {
    let mut body = Vec::new();
    for trace in &page.traces {
        serde_json::to_writer(&mut body, &TraceLine::from(trace)).expect("traces serialize");
        body.push(b'\n');
    }
    let headers = [
        ("content-type", "application/jsonl".to_owned()),
        ("reqpath-next", page.next.to_string()),
        ("reqpath-caught-up", page.caught_up.to_string()),
        ("reqpath-overtaken", page.overtaken.to_string()),
        ("reqpath-rewound", page.rewound.to_string()),
    ];
    let removed_before = page.removed_before_ns.map(|time_ns| [("reqpath-removed-before", time_ns.to_string())]);
    (headers, removed_before, body).into_response()
}
