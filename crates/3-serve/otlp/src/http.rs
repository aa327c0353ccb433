//! OTLP over HTTP, in protobuf.

use std::time::{Duration, SystemTime};

use opentelemetry_proto::tonic::collector::trace::v1::{ExportTraceServiceRequest, ExportTraceServiceResponse};
use prost::Message;
use reqwest::header::{CONTENT_TYPE, HeaderMap, RETRY_AFTER};
use reqwest::{Client, Response, Url};

use crate::collector::{ANSWER_WITHIN, Failure};

const TRACES_PATH: &str = "/v1/traces";
const ANSWER_BYTES_MAX: usize = 4 << 20;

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
        let builder = Client::builder().redirect(reqwest::redirect::Policy::none());
        let client = builder.default_headers(headers).timeout(ANSWER_WITHIN).build();
        Ok(HttpTransport { client: client.map_err(describe)?, url })
    }

    pub async fn send(&self, request: ExportTraceServiceRequest) -> Result<ExportTraceServiceResponse, Failure> {
        let no_reply = |error| Failure::Passing { cause: describe(error), asked_pause: None };
        let post = self.client.post(self.url.clone()).header(CONTENT_TYPE, "application/x-protobuf");
        let mut response = post.body(request.encode_to_vec()).send().await.map_err(no_reply)?;
        let mut body = Vec::new();
        while body.len() < ANSWER_BYTES_MAX
            && let Some(chunk) = response.chunk().await.map_err(no_reply)?
        {
            body.extend_from_slice(&chunk);
        }
        let status = response.status();
        let cause = || {
            format!("{status} {}", tonic_types::Status::decode(&*body).unwrap_or_default().message)
                .trim_end()
                .to_owned()
        };
        match status.as_u16() {
            // Some collectors answer an empty JSON object whatever they were sent.
            200..300 if body.trim_ascii() == b"{}" => Ok(ExportTraceServiceResponse::default()),
            200..300 => Message::decode(&*body).map_err(|_| Failure::Unusable("its answer is not OTLP".into())),
            429 | 502 | 503 | 504 => Err(Failure::Passing { cause: cause(), asked_pause: retry_after(&response) }),
            404 | 405 if !self.url.path().ends_with(TRACES_PATH) => Err(Failure::Unusable(format!(
                "{}; an address with a path is used as it is, so add {TRACES_PATH} to a base address",
                cause()
            ))),
            300..=399 | 401 | 403 | 404 | 405 | 407 | 415 | 501 => Err(Failure::Unusable(cause())),
            _ => Err(Failure::Rejected(cause())),
        }
    }
}

fn retry_after(response: &Response) -> Option<Duration> {
    let text = response.headers().get(RETRY_AFTER)?.to_str().ok()?;
    let until_date = || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    text.parse().ok().map(Duration::from_secs).or_else(until_date)
}

/// Without the address, which may hold a secret.
fn describe(error: reqwest::Error) -> String {
    format!("{:#}", anyhow::Error::from(error.without_url()))
}
