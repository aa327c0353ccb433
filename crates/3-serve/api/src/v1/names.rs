use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use reqpath_records::{Kind, Name};
use reqpath_store::Operation;
use serde::Deserialize;
use utoipa::IntoParams;

use super::Place;
use crate::problem::{Answer, Nothing, Problem, Query};
use crate::reads::Unread;
use crate::sources::{Shared, Sources};

const SIMILAR_MAX: usize = 8;

impl Sources {
    /// Those of one service, or of all.
    pub(crate) async fn operations(&self, service: Option<&str>) -> Result<Vec<Operation>, Problem> {
        let mut operations = self.traces.operations().await?.whole()?;
        operations.retain(|operation| service.is_none_or(|service| operation.service.as_str() == service));
        Ok(operations)
    }

    pub(crate) async fn service_names(&self) -> Result<BTreeSet<Name>, Problem> {
        Ok(self.operations(None).await?.iter().map(|operation| operation.service).collect())
    }

    pub(crate) async fn method_names(&self, service: Option<&str>) -> Result<BTreeSet<Name>, Problem> {
        Ok(self.operations(service).await?.iter().map(|operation| operation.method).collect())
    }

    /// Served methods whose names hold these in any case, the shortest first. None if the names are exact.
    pub(super) async fn similar_places(
        &self,
        service: Option<&str>,
        method: Option<&str>,
        unread: &Unread,
    ) -> Result<Vec<Place>, Problem> {
        let fits = |operation: &Operation, test: fn(&str, &str) -> bool| {
            service.is_none_or(|typed| test(operation.service.as_str(), typed))
                && method.is_none_or(|typed| test(operation.method.as_str(), typed))
        };
        let mut served = self.traces.operations().await?.noting(unread);
        served.retain(|operation| operation.kind == Kind::Server);
        if served.iter().any(|operation| fits(operation, |name, typed| name == typed)) {
            return Ok(Vec::new());
        }
        served.retain(|operation| {
            fits(operation, |name, typed| name.to_lowercase().contains(&typed.trim().to_lowercase()))
        });
        served.sort_by_key(|operation| operation.service.as_str().len() + operation.method.as_str().len());
        Ok(served.into_iter().take(SIMILAR_MAX).map(Place::from).collect())
    }
}

/// The names of all services in stored traces
#[utoipa::path(get, path = "/api/v1/services",
    responses((status = OK, body = Vec<String>), (status = "default", body = Problem)))]
pub(super) async fn services(State(sources): Shared, _: Query<Nothing>) -> Answer<BTreeSet<Name>> {
    sources.service_names().await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct MethodsQuery {
    /// Only those that this service serves or calls
    service: Option<String>,
}

/// The names of all methods in stored traces
#[utoipa::path(get, path = "/api/v1/methods", params(MethodsQuery),
    responses((status = OK, body = Vec<String>), (status = "default", body = Problem)))]
pub(super) async fn methods(State(sources): Shared, Query(query): Query<MethodsQuery>) -> Answer<BTreeSet<Name>> {
    sources.method_names(query.service.as_deref()).await.map(Json)
}
