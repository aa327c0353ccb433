//! OTLP over gRPC.

use std::error::Error;

use opentelemetry_proto::tonic::collector::trace::v1::trace_service_client::TraceServiceClient;
use opentelemetry_proto::tonic::collector::trace::v1::{ExportTraceServiceRequest, ExportTraceServiceResponse};
use reqwest::Url;
use reqwest::header::HeaderMap;
use tonic::metadata::MetadataMap;
use tonic::transport::{Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Extensions, Request, Status};
use tonic_types::StatusExt;

use crate::collector::{ANSWER_WITHIN, Failure};

pub(crate) struct GrpcTransport {
    client: TraceServiceClient<Channel>,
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
        Ok(GrpcTransport {
            client: TraceServiceClient::new(endpoint.connect_lazy()),
            metadata: MetadataMap::from_headers(headers),
        })
    }

    pub async fn send(&self, request: ExportTraceServiceRequest) -> Result<ExportTraceServiceResponse, Failure> {
        let request = Request::from_parts(self.metadata.clone(), Extensions::new(), request);
        self.client.clone().export(request).await.map(tonic::Response::into_inner).map_err(failure)
    }
}

fn failure(status: Status) -> Failure {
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
