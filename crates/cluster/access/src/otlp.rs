//! OTLP's routes, and the forms in which it wants to be told of a failure, whether by the gate or by the receiver.

use axum::http::header::{CONTENT_TYPE, RETRY_AFTER};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};

pub const HTTP_PATH: &str = "/v1/traces";
pub const GRPC_PATH: &str = "/opentelemetry.proto.collector.trace.v1.TraceService/Export";
/// Also after it is decompressed.
pub const BODY_BYTES_MAX: usize = 16 << 20;

const IN_GRPC_MESSAGE: &AsciiSet = &CONTROLS.add(b'%');

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    Protobuf,
    Json,
    Grpc,
}

/// `google.rpc.Status`, whose code OTLP leaves unused.
#[derive(prost::Message, serde::Serialize)]
struct Status {
    #[prost(string, tag = 2)]
    message: String,
}

pub(crate) fn is_path(path: &str) -> bool {
    matches!(path, HTTP_PATH | GRPC_PATH)
}

impl Form {
    pub fn of(headers: &HeaderMap) -> Option<Form> {
        let given = headers.get(CONTENT_TYPE)?.to_str().ok()?.split(';').next()?.trim().to_lowercase();
        let forms = [Form::Protobuf, Form::Json, Form::Grpc];
        forms.into_iter().find(|form| form.content_type() == given.strip_suffix("+proto").unwrap_or(&given))
    }

    pub fn content_type(self) -> &'static str {
        match self {
            Form::Protobuf => "application/x-protobuf",
            Form::Json => "application/json",
            Form::Grpc => "application/grpc",
        }
    }

    /// After a failure of the node's own making, the sender tries again.
    pub fn failure(self, status: StatusCode, message: &str) -> Response {
        let (kind, body) = ([(CONTENT_TYPE, self.content_type())], Status { message: message.into() });
        let retry = matches!(status.as_u16(), 429 | 503).then_some([(RETRY_AFTER, "1")]);
        match self {
            Form::Protobuf => (status, kind, retry, prost::Message::encode_to_vec(&body)).into_response(),
            Form::Json => (status, retry, axum::Json(body)).into_response(),
            Form::Grpc => {
                let message = utf8_percent_encode(message, IN_GRPC_MESSAGE).to_string();
                let outcome = [("grpc-status", grpc_code(status).to_string()), ("grpc-message", message)];
                (kind, outcome, [("grpc-accept-encoding", "gzip")]).into_response()
            }
        }
    }
}

fn grpc_code(status: StatusCode) -> u8 {
    match status {
        StatusCode::UNAUTHORIZED => 16,
        StatusCode::FORBIDDEN => 7,
        // RESOURCE_EXHAUSTED, which is not tried again without a `RetryInfo`.
        StatusCode::PAYLOAD_TOO_LARGE => 8,
        StatusCode::UNSUPPORTED_MEDIA_TYPE => 12,
        StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => 14,
        _ => 3,
    }
}
