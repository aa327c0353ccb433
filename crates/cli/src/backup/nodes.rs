//! Spreads a backup's requests over the nodes, and rides out the loss of any.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use futures::future::select;
use futures::{FutureExt, TryFutureExt};
use reqpath_access::{READY_PATH, TRANSFER_PATH};
use reqpath_agent::Urls;
use reqpath_node::backup::Request;
use reqpath_platform::hedge::{Budget, Health, Hedge};
use reqpath_platform::tagged;
use reqwest::StatusCode;
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

/// Another node is asked too after this long, though the first still runs. On a slow link that only halves the speed.
const PATIENCE: Duration = Duration::from_secs(600);
/// While a request takes long, its node is asked this often whether it runs, and must answer within the second.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_LIMIT: Duration = Duration::from_secs(12);
/// One that has not is asked last for this long.
const AVOIDED_FOR: Duration = Duration::from_secs(120);
/// Outlasts an election, and a restart of the only nodes that have a blob.
const RETRY_FOR: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub struct Nodes {
    http: reqwest::Client,
    urls: Urls,
    turn: AtomicUsize,
    health: Health<usize>,
    budget: Budget,
    /// Each node's latest: when it ended, and whether it was answered.
    probes: Vec<Mutex<(Instant, bool)>>,
}

impl Nodes {
    pub fn new(http: reqwest::Client, urls: Urls) -> Self {
        let probes = urls.as_slice().iter().map(|_| Mutex::new((Instant::now(), true))).collect();
        Nodes { http, urls, turn: 0.into(), health: Health::default(), budget: Budget::default(), probes }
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
        let (urls, mut first_failure) = (self.urls.as_slice(), None);
        loop {
            let first = self.turn.fetch_add(1, Relaxed);
            let mut order = Vec::from_iter((first..first + urls.len()).map(|turn| turn % urls.len()));
            order.sort_by_cached_key(|&node| self.is_avoided(node));
            let post = |node: usize| {
                let (url, (tag, body)) = (&urls[node], make());
                select(self.post(url, body).boxed(), self.falls_silent(node).map(Err).boxed())
                    .map(|first| first.factor_first().0)
                    .map(move |answer| answer.map(|it| (tag, it)).map_err(|it| format!("{url}: {it}")))
                    .boxed()
            };
            match Hedge::new((&self.health, &self.budget), order, PATIENCE, post).next_success().await {
                Ok((_, (tag, Ok(answer)))) => return Ok((tag, tagged::decode(&answer)?)),
                Ok((_, (_, Err(refusal)))) => bail!(refusal),
                Err(_) if first_failure.get_or_insert_with(Instant::now).elapsed() < RETRY_FOR => {
                    sleep(RETRY_PAUSE).await
                }
                Err(mut causes) => {
                    causes.sort();
                    bail!("no node could do it. {}", Vec::from_iter(causes.into_iter().map(|it| it.1)).join("; "));
                }
            }
        }
    }

    fn is_avoided(&self, node: usize) -> bool {
        self.probes[node].try_lock().is_ok_and(|last| !last.1 && last.0.elapsed() < AVOIDED_FOR)
    }

    /// How long a transfer takes says nothing of its node, since the link may be slow.
    async fn falls_silent(&self, node: usize) -> String {
        loop {
            sleep(PROBE_INTERVAL).await;
            let mut last = self.probes[node].lock().await;
            if last.0.elapsed() >= PROBE_INTERVAL {
                let probe = self.http.get(format!("{}{READY_PATH}", self.urls.as_slice()[node])).timeout(PROBE_LIMIT);
                let is_answered = probe.send().and_then(reqwest::Response::bytes).await.is_ok();
                *last = (Instant::now(), is_answered);
            }
            if !last.1 {
                return "it has stopped answering".into();
            }
        }
    }

    /// The inner error is a refusal, which no other node would answer otherwise.
    async fn post(&self, url: &str, body: Bytes) -> Result<Result<Bytes, String>, String> {
        let silent = |cause| anyhow::Error::from(cause).root_cause().to_string();
        let request = self.http.post(format!("{url}{TRANSFER_PATH}")).body(body);
        let answer = request.send().await.map_err(silent)?;
        let (status, body) = (answer.status(), answer.bytes().await.map_err(silent)?);
        let text = || String::from_utf8_lossy(&body).trim().to_owned();
        match status {
            StatusCode::OK => Ok(Ok(body)),
            StatusCode::NOT_FOUND | StatusCode::METHOD_NOT_ALLOWED => {
                Ok(Err(format!("{url} must be upgraded for this")))
            }
            StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS => Err(text()),
            _ if status.is_client_error() => Ok(Err(text())),
            _ => Err(text()),
        }
    }
}
