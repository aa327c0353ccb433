//! Spreads a backup's requests over the nodes, and rides out the loss of any.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use futures::FutureExt;
use reqpath_access::TRANSFER_PATH;
use reqpath_agent::Urls;
use reqpath_node::backup::Request;
use reqpath_platform::hedge::{Budget, Health, Hedge};
use reqpath_platform::tagged;
use reqwest::StatusCode;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

/// Another node is asked too after this long.
const PATIENCE: Duration = Duration::from_secs(3);
const ANSWER_LIMIT: Duration = Duration::from_secs(300);
/// Outlasts an election, and a restart of the only nodes that have a blob.
const RETRY_FOR: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub struct Nodes {
    http: reqwest::Client,
    urls: Urls,
    turn: AtomicUsize,
    health: Health<usize>,
    budget: Budget,
}

impl Nodes {
    pub fn new(http: reqwest::Client, urls: Urls) -> Self {
        Nodes { http, urls, turn: 0.into(), health: Health::default(), budget: Budget::default() }
    }

    pub async fn ask<Answer: DeserializeOwned>(&self, request: Request) -> Result<Answer> {
        let body = Bytes::from(tagged::encode(&request));
        drop(request);
        self.ask_anew(|| ((), body.clone())).await.map(|((), answer)| answer)
    }

    /// Makes a body for each attempt, and gives what came with the one that was answered.
    pub async fn ask_anew<Tag: Send, Answer: DeserializeOwned>(
        &self,
        make: impl Fn() -> (Tag, Bytes) + Send + Sync,
    ) -> Result<(Tag, Answer)> {
        let (urls, began) = (self.urls.as_slice(), Instant::now());
        loop {
            let first = self.turn.fetch_add(1, Relaxed);
            let mut order = Vec::from_iter((first..first + urls.len()).map(|turn| turn % urls.len()));
            order.sort_by_key(|&node| self.health.is_suspect(node));
            let post = |node: usize| {
                let (url, (tag, body)) = (&urls[node], make());
                self.post(url, body)
                    .map(move |answer| answer.map(|it| (tag, it)).map_err(|it| format!("{url}: {it}")))
                    .boxed()
            };
            match Hedge::new((&self.health, &self.budget), order, PATIENCE, post).next_success().await {
                Ok((_, (tag, Ok(answer)))) => return Ok((tag, tagged::decode(&answer)?)),
                Ok((_, (_, Err(refusal)))) => bail!(refusal),
                Err(_) if began.elapsed() < RETRY_FOR => sleep(RETRY_PAUSE).await,
                Err(mut causes) => {
                    causes.sort();
                    bail!("no node could do it. {}", Vec::from_iter(causes.into_iter().map(|it| it.1)).join("; "));
                }
            }
        }
    }

    /// The inner error is a refusal, which no other node would answer otherwise.
    async fn post(&self, url: &str, body: Bytes) -> Result<Result<Bytes, String>, String> {
        let silent = |cause| anyhow::Error::from(cause).root_cause().to_string();
        let request = self.http.post(format!("{url}{TRANSFER_PATH}")).body(body).timeout(ANSWER_LIMIT);
        let answer = request.send().await.map_err(silent)?;
        let (status, body) = (answer.status(), answer.bytes().await.map_err(silent)?);
        let text = || String::from_utf8_lossy(&body).trim().to_owned();
        match status {
            StatusCode::OK => Ok(Ok(body)),
            StatusCode::NOT_FOUND | StatusCode::METHOD_NOT_ALLOWED => {
                Ok(Err(format!("{url} must be upgraded for this")))
            }
            StatusCode::TOO_MANY_REQUESTS => Err(text()),
            _ if status.is_client_error() => Ok(Err(text())),
            _ => Err(text()),
        }
    }
}
