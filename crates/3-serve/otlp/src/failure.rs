//! Why a batch was not taken, and what follows from that.

use std::time::{Duration, SystemTime};

use reqwest::StatusCode;
use reqwest::header::{HeaderMap, RETRY_AFTER};

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum Failure {
    /// The same batch may be taken later.
    #[error("{cause}")]
    Passing { cause: String, asked_pause: Option<Duration> },
    /// The collector itself has said that it will never take this batch.
    #[error("{0}")]
    Rejected(String),
    /// No batch will be taken until the address or the credentials are put right, so none may be given up.
    #[error("{0}")]
    Unusable(String),
}

impl Failure {
    /// `said` is the message of the collector's own refusal. An answer without one may be any proxy's, or that of a
    /// port that wants TLS, and so tells nothing about the batch.
    pub fn of_http(status: StatusCode, headers: &HeaderMap, said: Option<&str>) -> Self {
        let cause = format!("{status} {}", said.unwrap_or_default()).trim_end().to_owned();
        match (status.as_u16(), said) {
            (408 | 429 | 502..=504, _) | (500 | 505.., None) => {
                Failure::Passing { cause, asked_pause: retry_after(headers) }
            }
            (300..=399 | 401 | 403..=405 | 407 | 415 | 501, _) => Failure::Unusable(cause),
            (_, Some(_)) => Failure::Rejected(cause),
            (413, None) => Failure::Unusable(format!("{cause}; lower --batch-spans")),
            (_, None) => Failure::Unusable(format!("{cause}, which is not OTLP; check the scheme, port and protocol")),
        }
    }
}

fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = headers.get(RETRY_AFTER)?.to_str().ok()?;
    let until_date = || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    text.parse().ok().map(Duration::from_secs).or_else(until_date)
}
