//! OTLP over gRPC.

use std::error::Error;

use http_body_util::{BodyExt, Limited};
use opentelemetry_proto::tonic::collector::trace::v1::trace_service_client::TraceServiceClient;
use opentelemetry_proto::tonic::collector::trace::v1::{ExportTraceServiceRequest, ExportTraceServiceResponse};
use reqwest::header::HeaderMap;
use reqwest::{StatusCode, Url};
use tonic::body::Body;
use tonic::metadata::MetadataMap;
use tonic::transport::{Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Extensions, Request, Status};
use tonic_types::StatusExt;
use tower::{BoxError, ServiceExt};

use crate::collector::{ANSWER_BYTES_MAX, ANSWER_WITHIN};
use crate::failure::Failure;

pub(crate) struct GrpcTransport {
    channel: Channel,
    metadata: MetadataMap,
}

impl GrpcTransport {
    pub fn new(url: &Url, headers: HeaderMap) -> Result<Self, String> {
        let mut endpoint = Endpoint::from_shared(url.origin().ascii_serialization());
        if url.scheme() == "https" {
            endpoint = endpoint.and_then(|endpoint| endpoint.tls_config(ClientTlsConfig::new().with_native_roots()));
        }
        let endpoint = endpoint.map_err(|error| format!("{:#}", anyhow::Error::from(error)))?;
        // Pings end a connection to a machine that has vanished, which a request's own time limit does not.
        let endpoint =
            endpoint.timeout(ANSWER_WITHIN).connect_timeout(ANSWER_WITHIN).http2_keep_alive_interval(ANSWER_WITHIN);
        Ok(GrpcTransport { channel: endpoint.connect_lazy(), metadata: MetadataMap::from_headers(headers) })
    }

    pub async fn send(&self, request: ExportTraceServiceRequest) -> Result<ExportTraceServiceResponse, Failure> {
        let request = Request::from_parts(self.metadata.clone(), Extensions::new(), request);
        let mut client = TraceServiceClient::new(self.channel.clone().map_err(BoxError::from).and_then(from_collector));
        client.export(request).await.map(tonic::Response::into_inner).map_err(failure)
    }
}

/// Lets through only an answer that has a gRPC status. For any other tonic makes one up, such as `Internal` for a
/// proxy's error page, which would pass for the collector's.
async fn from_collector(answer: ::http::Response<Body>) -> Result<::http::Response<Body>, BoxError> {
    let (head, body) = answer.into_parts();
    let body = tokio::time::timeout(ANSWER_WITHIN, Limited::new(body, ANSWER_BYTES_MAX).collect()).await??;
    if body.trailers().into_iter().chain([&head.headers]).any(|fields| fields.contains_key("grpc-status")) {
        return Ok(::http::Response::from_parts(head, Body::new(body)));
    }
    match head.status {
        StatusCode::OK => Err("its answer ended without a gRPC status".into()),
        status => Err(Failure::of_http(status, &head.headers, None).into()),
    }
}

fn failure(status: Status) -> Failure {
    if let Some(failure) = status.source().and_then(|source| source.downcast_ref::<Failure>()) {
        return failure.clone();
    }
    let cause = format!("{:?}: {}", status.code(), status.message());
    let asked_pause = status.get_details_retry_info().and_then(|info| info.retry_delay);
    match status.code() {
        // A status with a source was made on our side, from a broken connection.
        _ if status.source().is_some() => Failure::Passing { cause, asked_pause },
        Code::Cancelled
        | Code::DeadlineExceeded
        | Code::Aborted
        | Code::OutOfRange
        | Code::Unavailable
        | Code::DataLoss => Failure::Passing { cause, asked_pause },
        Code::ResourceExhausted if asked_pause.is_some() => Failure::Passing { cause, asked_pause },
        Code::Unauthenticated | Code::PermissionDenied | Code::Unimplemented => Failure::Unusable(cause),
        _ => Failure::Rejected(cause),
    }
}
