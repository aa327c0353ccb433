//! OTLP's two transports. A passing fault is always answered so that the sender tries again.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::Router;
use axum::body::Body;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use prost::Message;
use reqpath_access::otlp::{Form, GRPC_PATH, HTTP_PATH};
use reqpath_blobs::Registry;
use reqpath_otlp::proto::collector::trace::v1::{ExportTracePartialSuccess, ExportTraceServiceResponse};
use reqpath_platform::Shortage;
use serde_json::json;

use crate::{Encoding, Receiver, Unusable};

type Failure = (StatusCode, String);

impl Receiver {
    /// The gate has limited the bodies' sizes.
    pub fn routes(self: Arc<Self>) -> Router {
        let routes = Router::new().route(HTTP_PATH, post(export)).route(GRPC_PATH, post(export));
        routes.layer(DefaultBodyLimit::disable()).with_state(self)
    }

    async fn take(&self, form: Form, headers: &HeaderMap, body: Bytes) -> Result<ExportTraceServiceResponse, Failure> {
        let (body, encoding, is_gzip) = match form {
            Form::Protobuf => (body, Encoding::Protobuf, is_gzip(headers, CONTENT_ENCODING.as_str())?),
            Form::Json => (body, Encoding::Json, is_gzip(headers, CONTENT_ENCODING.as_str())?),
            Form::Grpc => {
                let (message, is_compressed) = unframed(body)?;
                (message, Encoding::Protobuf, is_gzip(headers, "grpc-encoding")? && is_compressed)
            }
        };
        let contents = self.decoder.decode(body, (encoding, is_gzip), || self.catalog.is_behind()).await;
        let contents = contents.map_err(|unusable| match unusable {
            Unusable::Malformed(cause) => (StatusCode::BAD_REQUEST, cause),
            Unusable::TooLarge(max) => (StatusCode::PAYLOAD_TOO_LARGE, format!("it is over {max} bytes when unpacked")),
            Unusable::Memory(Shortage::Busy) => {
                (StatusCode::SERVICE_UNAVAILABLE, "the node is busy with other spans".into())
            }
            Unusable::Memory(shortage) => (StatusCode::PAYLOAD_TOO_LARGE, format!("{shortage}; send smaller batches")),
        })?;
        let (rejected, error_message) = (contents.rejected, contents.complaint.clone());
        self.store(contents).await.map_err(|cause| (StatusCode::SERVICE_UNAVAILABLE, cause))?;
        self.counters.spans_rejected.fetch_add(rejected, Relaxed);
        let partial = ExportTracePartialSuccess { rejected_spans: rejected as i64, error_message };
        Ok(ExportTraceServiceResponse { partial_success: (rejected > 0).then_some(partial) })
    }
}

fn is_gzip(headers: &HeaderMap, name: &str) -> Result<bool, Failure> {
    match headers.get(name).map(|value| value.as_bytes().to_ascii_lowercase()).as_deref() {
        None | Some(b"identity") => Ok(false),
        Some(b"gzip") => Ok(true),
        Some(_) => Err((StatusCode::UNSUPPORTED_MEDIA_TYPE, "the only compression that is taken is gzip".into())),
    }
}

/// The one message of a gRPC call, and whether it is compressed.
fn unframed(body: Bytes) -> Result<(Bytes, bool), Failure> {
    match body.split_first_chunk::<5>() {
        Some((&[flag @ (0 | 1), length @ ..], rest)) if u32::from_be_bytes(length) as usize == rest.len() => {
            Ok((body.slice(5..), flag == 1))
        }
        _ => Err((StatusCode::BAD_REQUEST, "the call must have one whole message".into())),
    }
}

async fn export(State(receiver): State<Arc<Receiver>>, headers: HeaderMap, body: Bytes) -> Response {
    let unknown = || (StatusCode::UNSUPPORTED_MEDIA_TYPE, "send application/x-protobuf or application/json".into());
    let form = Form::of(&headers);
    let taken = async { receiver.take(form.ok_or_else(unknown)?, &headers, body).await }.await;
    let (form, counters) = (form.unwrap_or(Form::Protobuf), &receiver.counters);
    match taken {
        Ok(answer) => ([(CONTENT_TYPE, form.content_type())], success(form, answer)).into_response(),
        Err((status, cause)) => {
            if status.is_server_error() { &counters.requests_deferred } else { &counters.requests_unusable }
                .fetch_add(1, Relaxed);
            form.failure(status, &cause)
        }
    }
}

fn success(form: Form, answer: ExportTraceServiceResponse) -> Body {
    match (form, &answer.partial_success) {
        (Form::Protobuf, _) => answer.encode_to_vec().into(),
        (Form::Json, None) => "{}".into(),
        (Form::Json, Some(it)) => {
            let partial = json!({ "rejectedSpans": it.rejected_spans.to_string(), "errorMessage": it.error_message });
            json!({ "partialSuccess": partial }).to_string().into()
        }
        (Form::Grpc, _) => {
            let frame = [&[0], &(answer.encoded_len() as u32).to_be_bytes()[..], &answer.encode_to_vec()].concat();
            let trailers = HeaderMap::from_iter([(HeaderName::from_static("grpc-status"), HeaderValue::from(0))]);
            Body::new(
                Full::new(Bytes::from(frame)).with_trailers(std::future::ready(Some(Ok::<_, Infallible>(trailers)))),
            )
        }
    }
}
