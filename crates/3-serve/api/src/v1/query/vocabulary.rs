//! The names and values that a query can be completed with. These are hints, so they may lack the rare ones.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use reqpath_records::Name;
use reqpath_store::{About, OPERATION_GRAIN_NS, RollupQuery};
use reqpath_traceql::{self as traceql, Expr, Field, Function, Metric, Named, Sampling, Spans, Steps, Test, Value};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::USUAL_PERIOD;
use crate::jaeger::declaring;
use crate::problem::{Answer, Problem, Query};
use crate::reads::Unread;
use crate::sources::{Shared, Sources};
use crate::{Moment, Period};

const VALUES_MAX: usize = 5_000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(in crate::v1) struct FieldsQuery {
    /// By default 15 minutes before the end
    #[param(value_type = Option<String>)]
    since: Option<Moment>,
    #[param(value_type = Option<String>)]
    until: Option<Moment>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(in crate::v1) struct ValuesQuery {
    /// By default `name`
    field: Option<String>,
    /// By default 15 minutes before the end
    #[param(value_type = Option<String>)]
    since: Option<Moment>,
    #[param(value_type = Option<String>)]
    until: Option<Moment>,
}

#[derive(Serialize, ToSchema)]
pub(in crate::v1) struct FieldView {
    name: String,
    /// `string`, `int`, `float`, `bool`, `duration` or `keyword`.
    #[serde(rename = "type")]
    kind: &'static str,
}

impl Sources {
    /// With the labels of the instances that served requests in the period.
    pub(crate) async fn fields(&self, period: Period) -> Result<Vec<Field>, Problem> {
        let period = period.widened(OPERATION_GRAIN_NS);
        let (from_ns, until_ns) = (period.since_ns(), period.until_ns());
        let query = RollupQuery { from_ns, until_ns, about: About::Members, ..RollupQuery::default() };
        let members = self.traces.rollup(&query).await?.whole()?.members;
        let keys = BTreeSet::from_iter(members.iter().flat_map(|cell| cell.member.labels()).map(|(key, _)| key));
        let labels = keys.into_iter().map(|key| Field::Label(key.into())).filter(|label| !label.is_usual_label());
        Ok(Field::all().chain(labels).collect())
    }

    /// Of all spans, or of some. The commonest come first, but names are in order.
    pub(crate) async fn values(
        &self,
        field: Field,
        of: Option<Spans>,
        period: Period,
    ) -> Result<Vec<Value<'static>>, Problem> {
        if let (Field::Service | Field::Name, None) = (&field, &of) {
            let operations = self.traces.operations_in(period).await?.whole()?;
            let names = operations.iter().map(|it| if field == Field::Service { it.service } else { it.method });
            return Ok(BTreeSet::<Name>::from_iter(names).into_iter().take(VALUES_MAX).map(Value::from).collect());
        } else if field.kind().is_none_or(|kind| kind == traceql::Type::Duration) {
            return Ok(Vec::new());
        }
        let having = Spans::Filter(Expr::Test(field.clone(), Test::Exists(true)));
        let by = vec![Named { name: String::new(), it: field }];
        let query = traceql::Query {
            spans: Spans::Pipeline(of.into_iter().chain([having]).collect()),
            metric: Some(Metric { function: Function::Count, by, rank: None }),
            sampling: Sampling::Thinly,
        };
        let (from_ns, until_ns) = (period.since_ns(), period.until_ns());
        let steps = Steps { from_ns, until_ns, step_ns: until_ns - from_ns };
        let unread = Unread::default();
        let series = self.measure(&query, steps, VALUES_MAX, &unread).await?.series;
        unread.refuse()?;
        Ok(series.into_iter().flat_map(|series| series.labels).map(|(_, value)| value).collect())
    }
}

/// The fields that a query can name
#[utoipa::path(get, path = "/api/v1/query/fields", params(FieldsQuery),
    responses((status = OK, body = Vec<FieldView>), (status = "default", body = Problem)))]
pub(in crate::v1) async fn fields(State(sources): Shared, Query(query): Query<FieldsQuery>) -> Answer<Vec<FieldView>> {
    let period = Period::asked(query.since, query.until, USUAL_PERIOD, sources.status_snapshot().await?.now_ns)?;
    let view = |field: Field| Some(FieldView { name: field.name().into(), kind: field.kind()?.word() });
    Ok(Json(sources.fields(period).await?.into_iter().filter_map(view).collect()))
}

/// Values that a field has, as a query writes them
///
/// Up to 5,000. They come from a small sample, except for `name` and `resource.service.name`. If traces may be
/// missing, the header `Reqpath-Partial` says why.
#[utoipa::path(get, path = "/api/v1/query/values", params(ValuesQuery),
    responses((status = OK, body = Vec<String>), (status = "default", body = Problem)))]
pub(in crate::v1) async fn values(
    State(sources): Shared,
    Query(query): Query<ValuesQuery>,
) -> Result<Response, Problem> {
    let status_snapshot = sources.status_snapshot().await?;
    let period = Period::asked(query.since, query.until, USUAL_PERIOD, status_snapshot.now_ns)?;
    let name = query.field.as_deref().unwrap_or("name");
    let field = Field::named(name).ok_or_else(|| Problem::invalid(format!("`{name}` is no field")))?;
    let values = Vec::from_iter(sources.values(field, None, period).await?.iter().map(Value::literal));
    Ok(declaring(&status_snapshot.coverage(period, None, &Unread::default()).partial_because, Json(values)))
}
