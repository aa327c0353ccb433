//! Searches. Grafana refuses an answer that has a field which Tempo's lacks.

use std::collections::BTreeMap;

use axum::extract::State;
use reqpath_otlp::span_id;
use reqpath_records::{MILLISECOND_NS, Name, PlacedSpan};
use reqpath_store::SEARCH_LIMIT_MAX;
use reqpath_traceql::{Field, Spanset, Tree};
use serde_json::{Value, json};

use super::{Answer, Parameters, attribute, jobs};
use crate::HashKeys;
use crate::jaeger::declaring;
use crate::problem::{Problem, Query};
use crate::reads::Unread;
use crate::sources::Shared;
use crate::streaming::{encoded, json_list};
use crate::v1::parse_query;

const USUAL_TRACES: usize = 20;
const USUAL_SPANS: usize = 3;
const SPANS_MAX: usize = 100;

pub(super) async fn search(State(sources): Shared, keys: HashKeys, Query(asked): Query<Parameters>) -> Answer {
    if asked.tags.is_some() || asked.min_duration.is_some() || asked.max_duration.is_some() {
        return Err(
            Problem::invalid("`tags`, `minDuration` and `maxDuration` are not supported; give TraceQL in `q`").into()
        );
    }
    let (query, status_snapshot, unread) =
        (parse_query(&asked.q, &keys)?.query, sources.status_snapshot().await?, Unread::default());
    if query.metric.is_some() {
        return Err(Problem::invalid("a metric is asked for at /api/metrics/query_range").into());
    }
    let (period, fields) = (asked.period(&status_snapshot)?, query.spans.shown_fields());
    let spans_shown = asked.spss.map_or(USUAL_SPANS, |spans| if spans == 0 { SPANS_MAX } else { spans.min(SPANS_MAX) });
    let show = |tree: &Tree, sets: Vec<Spanset>| {
        let set = |set: &Spanset| {
            json!({
                "spans": Vec::from_iter(set.spans().take(spans_shown).map(|index| span(tree, index, &fields))),
                "matched": set.spans().count(),
                "attributes": Vec::from_iter(set.attributes.iter().map(|(name, value)| attribute(name, value))),
            })
        };
        encoded(&trace(tree, sets.iter().map(set).collect()))
    };
    let page = (asked.limit(USUAL_TRACES, SEARCH_LIMIT_MAX), None);
    let (traces, _) = sources.matches(&query.spans, period, page, &unread, show).await?;
    if traces.is_empty() {
        unread.refuse()?;
    }
    let partial_because = sources.coverage_of(&query.spans, period, &status_snapshot, &unread).partial_because;
    let opening = format!(r#"{{"metrics":{},"traces":["#, jobs(&partial_because));
    Ok(declaring(&partial_because, json_list(opening, traces.into_iter(), "]}")))
}

fn length_ns(placed: &PlacedSpan) -> i64 {
    placed.last_ns().saturating_sub(placed.start_ns).max(0)
}

fn span(tree: &Tree, index: usize, fields: &[&Field]) -> Value {
    let (placed, node) = (&tree.trace.spans[index], tree.node(index));
    // These have places of their own.
    let others = fields.iter().filter(|field| {
        use Field::*;
        !matches!(field, Name | Duration | TraceDuration | RootService | RootName | TraceId | SpanId)
    });
    let values = others.map(|field| (field.key(), field.read(&node))).filter(|(_, value)| !value.is_nil());
    json!({
        "spanID": span_id(placed.span.id),
        "name": placed.span.method,
        "startTimeUnixNano": placed.start_ns.max(0).to_string(),
        "durationNanos": length_ns(placed).to_string(),
        "attributes": Vec::from_iter(values.map(|(key, value)| attribute(&key, &value))),
    })
}

fn trace(Tree { trace, .. }: &Tree, sets: Vec<Value>) -> Value {
    let mut services = BTreeMap::<Name, [u32; 2]>::new();
    for PlacedSpan { span, .. } in &trace.spans {
        let [spans, errors] = services.entry(span.instance.service()).or_default();
        (*spans, *errors) = (*spans + 1, *errors + u32::from(span.failed()));
    }
    let counts =
        |(service, [spans, errors]): (Name, [u32; 2])| (service, json!({ "spanCount": spans, "errorCount": errors }));
    json!({
        "traceID": trace.id,
        "rootServiceName": trace.root().span.instance.service(),
        "rootTraceName": trace.root().span.method,
        "startTimeUnixNano": trace.root().start_ns.max(0).to_string(),
        "durationMs": u32::try_from(length_ns(trace.root()) / MILLISECOND_NS).unwrap_or(u32::MAX),
        "spanSets": sets,
        "serviceStats": BTreeMap::from_iter(services.into_iter().map(counts)),
    })
}
