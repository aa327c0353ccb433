//! OTLP over HTTP, in protobuf.

use opentelemetry_proto::tonic::collector::trace::v1::{ExportTraceServiceRequest, ExportTraceServiceResponse};
use prost::Message;
use reqwest::header::{CONTENT_TYPE, HeaderMap};
use reqwest::{Client, Url};

use crate::collector::{ANSWER_BYTES_MAX, ANSWER_WITHIN};
use crate::failure::Failure;

const TRACES_PATH: &str = "/v1/traces";
const PROTOBUF: &str = "application/x-protobuf";

pub(crate) struct HttpTransport {
    client: Client,
    url: Url,
}

impl HttpTransport {
    pub fn new(mut url: Url, headers: HeaderMap) -> Result<Self, String> {
        if url.path() == "/" {
            url.set_path(TRACES_PATH);
        }
        // A redirect would turn the POST into a GET, or carry the credentials elsewhere.
        let builder = Client::builder().http1_only().redirect(reqwest::redirect::Policy::none());
        let client = builder.default_headers(headers).timeout(ANSWER_WITHIN).build();
        Ok(HttpTransport { client: client.map_err(describe)?, url })
    }

    pub async fn send(&self, request: ExportTraceServiceRequest) -> Result<ExportTraceServiceResponse, Failure> {
        let no_reply = |error| Failure::Passing { cause: describe(error), asked_pause: None };
        let post = self.client.post(self.url.clone()).header(CONTENT_TYPE, PROTOBUF);
        let mut response = post.body(request.encode_to_vec()).send().await.map_err(no_reply)?;
        let mut body = Vec::new();
        while body.len() < ANSWER_BYTES_MAX
            && let Some(chunk) = response.chunk().await.map_err(no_reply)?
        {
            body.extend_from_slice(&chunk);
        }
        let (status, headers) = (response.status(), response.headers());
        // By OTLP's rules a collector's refusal is a `Status`, in the encoding of the request.
        let is_of = |kind: &str| headers.get(CONTENT_TYPE).map(|given| given.as_bytes().starts_with(kind.as_bytes()));
        let is_protobuf = is_of(PROTOBUF) == Some(true);
        let refusal = tonic_types::Status::decode(&*body).ok().filter(|_| is_protobuf);
        let failure = || Failure::of_http(status, headers, refusal.as_ref().map(|refusal| &*refusal.message));
        let not_otlp = || Failure::Unusable("its answer is not OTLP".into());
        match status.as_u16() {
            // Some collectors answer an empty JSON object whatever they were sent.
            200..300 if body.trim_ascii() == b"{}" => Ok(ExportTraceServiceResponse::default()),
            // A web server's empty page would decode as a success.
            200..300 if !is_protobuf && is_of("application/json") == Some(false) => Err(not_otlp()),
            200..300 => Message::decode(&*body).map_err(|_| not_otlp()),
            404 | 405 if !self.url.path().ends_with(TRACES_PATH) => Err(Failure::Unusable(format!(
                "{}; an address with a path is used as it is, so add {TRACES_PATH} to a base address",
                failure()
            ))),
            _ => Err(failure()),
        }
    }
}

/// Without the address, which may hold a secret.
fn describe(error: reqwest::Error) -> String {
    format!("{:#}", anyhow::Error::from(error.without_url()))
}
