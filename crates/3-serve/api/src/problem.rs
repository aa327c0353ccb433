//! Why a request has no answer.

use axum::Json;
use axum::extract::FromRequestParts;
use axum::extract::path::ErrorKind;
use axum::extract::rejection::PathRejection;
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use reqpath_platform::Shortage;
use reqpath_store::QueryError;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Comes with status 400 for a wrong question, 404 for a thing that is not stored, or 503 for data out of reach.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    #[serde(skip)]
    pub status: StatusCode,
    pub error: String,
}

pub(crate) type Answer<T> = Result<Json<T>, Problem>;

impl Problem {
    pub fn invalid(error: impl ToString) -> Self {
        Problem { status: StatusCode::BAD_REQUEST, error: error.to_string() }
    }

    pub fn not_found(error: impl ToString) -> Self {
        Problem { status: StatusCode::NOT_FOUND, error: error.to_string() }
    }

    pub fn unavailable(error: impl ToString) -> Self {
        Problem { status: StatusCode::SERVICE_UNAVAILABLE, error: error.to_string() }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.status, Json(self)).into_response()
    }
}

impl From<QueryError> for Problem {
    fn from(error: QueryError) -> Self {
        match error {
            QueryError::Invalid(_) => Problem::invalid(error),
            QueryError::Unavailable(_) => Problem::unavailable(error),
            QueryError::Memory(shortage) => shortage.into(),
        }
    }
}

impl From<Shortage> for Problem {
    fn from(shortage: Shortage) -> Self {
        match shortage {
            Shortage::Busy => Problem::unavailable(shortage),
            Shortage::TooLarge { .. } => Problem::invalid(format!("{shortage}; ask for less, or give the nodes more")),
        }
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Self {
        match &rejection {
            PathRejection::FailedToDeserializePathParams(failure)
                if let ErrorKind::DeserializeError { message, .. } = failure.kind() =>
            {
                Problem::invalid(message)
            }
            _ => Problem::invalid(rejection.body_text()),
        }
    }
}

/// Like axum's, but a parameter may repeat, and a refusal is a [`Problem`].
pub(crate) struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let query = serde_html_form::Deserializer::from_bytes(parts.uri.query().unwrap_or_default().as_bytes());
        serde_path_to_error::deserialize(query).map(Query).map_err(Problem::invalid)
    }
}

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(Problem))]
pub(crate) struct Path<T>(pub T);

/// For a route that takes no parameters, so that it refuses any.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Nothing {}
