//! How a notice reaches its receiver.

use std::time::Duration;

use async_trait::async_trait;
use reqpath_access::{KeySource, Vault};
use reqwest::{Client, Response, Url};
use serde_json::Value;

const ANSWER_LIMIT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct Message {
    pub url: String,
    /// The same whenever this notice is sent.
    pub idempotency_key: Option<String>,
    pub body: Value,
}

#[async_trait]
pub trait Courier: Send + Sync + 'static {
    /// An error says nothing of whether it arrived, and never holds the address, which may have a token.
    async fn deliver(&self, message: Message) -> Result<(), String>;

    /// The address that the catalog has in this form.
    fn address(&self, stored: &str) -> Result<String, String> {
        Ok(stored.into())
    }
}

pub(super) struct HttpCourier(pub KeySource);

#[async_trait]
impl Courier for HttpCourier {
    fn address(&self, stored: &str) -> Result<String, String> {
        let other_key = "its address was given under other credentials, or with none on another machine. Run `reqpath cluster notify` again";
        Vault::new(&self.0.hash_keys()).decrypt(stored).ok_or_else(|| other_key.into())
    }

    async fn deliver(&self, message: Message) -> Result<(), String> {
        let answer = post(message).await.map_err(|cause| format!("{:#}", anyhow::Error::from(cause.without_url())))?;
        match answer.status() {
            status if status.is_success() => Ok(()),
            status => Err(format!("it answered {status}, and no redirect is followed")),
        }
    }
}

async fn post(Message { url, idempotency_key, body }: Message) -> reqwest::Result<Response> {
    let http = Client::builder().redirect(reqwest::redirect::Policy::none()).timeout(ANSWER_LIMIT);
    // A machine with no certificates of its own can still use plain HTTP.
    let is_plain = Url::parse(&url).is_ok_and(|url| url.scheme() == "http");
    let request = if is_plain { http.tls_certs_only([]) } else { http }.build()?.post(url).json(&body);
    idempotency_key.into_iter().fold(request, |request, key| request.header("idempotency-key", key)).send().await
}
