//! The reasons for which the gate turns a request away.

use std::collections::BTreeMap;

use axum::Json;
use axum::http::header::{CONNECTION, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};

use crate::{Role, otlp};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    NoCredential,
    NeedsRole(Role),
    NoIdentity,
    CutOff,
    ForeignHost,
    ForeignPage,
    LongAddress { bytes_max: usize },
    LargeHead { bytes_max: usize },
    LargeBody { bytes_max: usize },
    BrokenBody,
    TooFrequent { per_second_max: u32 },
    Busy,
}

impl Refusal {
    fn status_and_message(self) -> (StatusCode, String) {
        match self {
            Self::NoCredential => (
                StatusCode::UNAUTHORIZED,
                "this node needs a valid credential: pass --credentials, or log in with a token as the password".into(),
            ),
            Self::NeedsRole(role) => (StatusCode::FORBIDDEN, format!("this needs the {}'s credential", role.name())),
            Self::NoIdentity => {
                (StatusCode::FORBIDDEN, "this token is a proxy's, and needs its identity header once".into())
            }
            Self::CutOff => (
                StatusCode::SERVICE_UNAVAILABLE,
                "this node is cut off, so it cannot tell whether a named token has been withdrawn".into(),
            ),
            Self::ForeignHost => {
                (StatusCode::FORBIDDEN, "a node without credentials answers only as localhost or 127.0.0.1".into())
            }
            Self::ForeignPage => (StatusCode::FORBIDDEN, "requests from another site's page are refused".into()),
            Self::LongAddress { bytes_max } => {
                (StatusCode::URI_TOO_LONG, format!("the path and query are over the limit of {bytes_max} bytes"))
            }
            Self::LargeHead { bytes_max } => (
                StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
                format!("the headers are over the limit of {bytes_max} bytes"),
            ),
            Self::LargeBody { bytes_max } => {
                (StatusCode::PAYLOAD_TOO_LARGE, format!("the body is over the limit of {bytes_max} bytes"))
            }
            Self::BrokenBody => (StatusCode::REQUEST_TIMEOUT, "the body did not arrive whole and in time".into()),
            Self::TooFrequent { per_second_max } => (
                StatusCode::TOO_MANY_REQUESTS,
                format!("this address is over the limit of {per_second_max} such requests a second"),
            ),
            Self::Busy => (StatusCode::SERVICE_UNAVAILABLE, "too many requests are being served at once".into()),
        }
    }

    /// The query API's errors are JSON, OTLP has forms of its own, and all others are text.
    pub fn answer(self, path: &str, headers: &HeaderMap) -> Response {
        let (status, message) = self.status_and_message();
        if otlp::is_path(path) {
            return otlp::Form::of(headers).unwrap_or(otlp::Form::Protobuf).failure(status, &message);
        }
        let header = match self {
            Self::NoCredential => (WWW_AUTHENTICATE, r#"Basic realm="reqpath""#),
            Self::TooFrequent { .. } | Self::Busy => (RETRY_AFTER, "1"),
            _ => (CONNECTION, "close"),
        };
        match path.starts_with("/api/v1/") {
            true => (status, [header], Json(BTreeMap::from([("error", message)]))).into_response(),
            false => (status, [header], message + "\n").into_response(),
        }
    }
}
