//! The names and values that Grafana's editors offer.

use axum::Json;
use axum::extract::State;
use reqpath_traceql::{Expr, Field, Scope, Spans};
use serde_json::{Value, json};

use super::{Answer, Parameters};
use crate::HashKeys;
use crate::problem::{Path, Problem, Query};
use crate::sources::Shared;
use crate::v1::parse_query;

const SCOPES: [(Scope, &str); 3] =
    [(Scope::Resource, "resource"), (Scope::Span, "span"), (Scope::Intrinsic, "intrinsic")];

pub(super) async fn tags(State(sources): Shared, Query(asked): Query<Parameters>) -> Answer<Json<Value>> {
    let fields = sources.fields(asked.period(&sources.status_snapshot().await?)?).await?;
    let is_wanted = |name: &str| asked.scope.as_deref().is_none_or(|wanted| wanted == name || wanted == "all");
    let scopes = SCOPES.into_iter().filter(|(_, name)| is_wanted(name)).map(|(scope, name)| {
        let tags = fields.iter().filter(|field| field.scope() == scope).map(Field::key);
        json!({ "name": name, "tags": Vec::from_iter(tags.take(asked.limit(usize::MAX, usize::MAX))) })
    });
    Ok(Json(json!({ "scopes": Vec::from_iter(scopes) })))
}

/// A tag may hold a slash.
pub(super) async fn values(
    State(sources): Shared,
    keys: HashKeys,
    Path(rest): Path<String>,
    Query(asked): Query<Parameters>,
) -> Answer<Json<Value>> {
    let tag = rest.strip_suffix("/values").ok_or_else(|| Problem::not_found("there is no such route"))?;
    let Some(field) = Field::named(&tag.replace('"', "")) else { return Ok(Json(json!({ "tagValues": [] }))) };
    // The editor sends what has been typed so far, which need not parse.
    let among = parse_query(&asked.q, &keys).ok().and_then(|parsed| other_conditions(&parsed.query.spans, &field));
    let values = sources.values(field, among, asked.period(&sources.status_snapshot().await?)?).await?;
    let values = values.iter().filter_map(|it| Some(json!({ "type": it.kind()?.word(), "value": it.to_string() })));
    Ok(Json(json!({ "tagValues": Vec::from_iter(values.take(asked.limit(usize::MAX, usize::MAX))) })))
}

/// A condition on the field itself would leave only the value that is already chosen.
fn other_conditions(spans: &Spans, field: &Field) -> Option<Spans> {
    let Spans::Filter(condition) = spans else { return None };
    let others = Vec::from_iter(condition.conjuncts().into_iter().filter(|it| !it.fields().contains(&field)).cloned());
    (!others.is_empty()).then_some(Spans::Filter(Expr::All(others)))
}
