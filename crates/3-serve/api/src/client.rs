//! A typed client of the API, which moves on to another node when one fails or falls silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqpath_access::Urls;
use reqpath_platform::hedge::{Budget, Health, Hedge};
use reqpath_records::status::Status;
use reqpath_records::{MILLISECOND_NS, Trace, TraceId, TraceLine};
use reqpath_rollout::Agents;
use reqpath_store::ExportPage;
use reqwest::StatusCode;
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};

use crate::problem::Problem;
use crate::v1::{
    AgentsQuery, Answered, BINARY_PAGE, ClusterRules, CompareQuery, Compared, Found, Groups, GroupsQuery, Incidents,
    IncidentsQuery, InstanceHealth, MapQuery, Overview, OverviewQuery, ProcessUse, Question, Releases, ReleasesQuery,
    RoutePage, RouteQuery, Selection, ServiceMap, ServicePage, ServiceQuery, StatusQuery, TraceView,
};
use crate::{Length, Moment};

const JSON: &str = "application/json";
/// For an answer's head, and then for each further piece, so that a slow link only takes longer.
const ANSWER_WITHIN: Duration = Duration::from_secs(15);
const PROBE_PAUSE: Duration = Duration::from_millis(150);
const PROBE_LIMIT: Duration = Duration::from_millis(400);
/// How long an export waits for the cluster to recover, and how often it asks meanwhile.
const EXPORT_PATIENCE: Duration = Duration::from_secs(60);
const EXPORT_RETRY_PAUSE: Duration = Duration::from_millis(250);
const QUOTED_CHARACTERS_MAX: usize = 300;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// Asking again will not help.
    #[error("{message}")]
    Refused { status: StatusCode, message: String },
    /// One cause for each node.
    #[error("no node could answer ({})", causes.join("; "))]
    Unanswered { causes: Vec<String>, any_listening: bool },
}

/// Clones share their connections, and which node is being asked.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    urls: Urls,
    current: Arc<AtomicUsize>,
    /// An export waits even for addresses at which nothing has listened yet.
    awaits_start: bool,
    hedging: Arc<(Health<usize>, Budget)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    Silent,
    /// It may still answer reads, as when it can only not store.
    Unready,
    Ready,
}

enum Miss {
    Refused(StatusCode, String),
    NotListening(String),
    NoAnswer(String),
}

impl From<reqwest::Error> for Miss {
    fn from(error: reqwest::Error) -> Self {
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
        let cause = causes.last().map(ToString::to_string).unwrap_or_default();
        if error.is_connect() { Miss::NotListening(cause) } else { Miss::NoAnswer(cause) }
    }
}

impl From<Elapsed> for Miss {
    fn from(_: Elapsed) -> Self {
        Miss::NoAnswer("operation timed out".into())
    }
}

impl Client {
    pub fn new(http: reqwest::Client, urls: Urls) -> Self {
        Client { http, urls, current: Arc::default(), awaits_start: false, hedging: Arc::default() }
    }

    /// The address of the node that answered last.
    pub fn url(&self) -> &str {
        &self.urls.as_slice()[self.current.load(Relaxed)]
    }

    /// For a person, who needs it most when part of the cluster is out of reach. It names the hosts that it lacks.
    pub async fn partial_status(&self) -> Result<Status, ClientError> {
        self.json("status", &StatusQuery { partial: true }).await
    }

    pub async fn status(&self) -> Result<Status, ClientError> {
        self.json("status", &()).await
    }

    pub async fn instances(&self) -> Result<Vec<InstanceHealth>, ClientError> {
        self.json("instances", &()).await
    }

    /// Of whichever node answers, so make a client for each node.
    pub async fn process(&self) -> Result<ProcessUse, ClientError> {
        self.json("process", &()).await
    }

    pub async fn overview(&self, query: &OverviewQuery) -> Result<Overview, ClientError> {
        self.json("overview", query).await
    }

    pub async fn service(&self, name: &str, query: &ServiceQuery) -> Result<ServicePage, ClientError> {
        self.json(&format!("services/{}", utf8_percent_encode(name, NON_ALPHANUMERIC)), query).await
    }

    pub async fn route(&self, service: &str, query: &RouteQuery) -> Result<RoutePage, ClientError> {
        self.json(&format!("services/{}/route", utf8_percent_encode(service, NON_ALPHANUMERIC)), query).await
    }

    pub async fn map(&self, query: &MapQuery) -> Result<ServiceMap, ClientError> {
        self.json("map", query).await
    }

    pub async fn incidents(&self, query: &IncidentsQuery) -> Result<Incidents, ClientError> {
        self.json("incidents", query).await
    }

    pub async fn agents(&self, query: &AgentsQuery) -> Result<Agents, ClientError> {
        self.json("agents", query).await
    }

    pub async fn rules(&self) -> Result<ClusterRules, ClientError> {
        self.json("rules", &[(); 0]).await
    }

    pub async fn labels(&self, query: &GroupsQuery) -> Result<Groups, ClientError> {
        self.json("labels", query).await
    }

    pub async fn releases(&self, query: &ReleasesQuery) -> Result<Releases, ClientError> {
        self.json("releases", query).await
    }

    pub async fn query(&self, question: &Question) -> Result<Answered, ClientError> {
        self.json("query", question).await
    }

    pub async fn compare(&self, query: &CompareQuery) -> Result<Compared, ClientError> {
        self.json("compare", query).await
    }

    pub async fn search(&self, selection: &Selection) -> Result<Found, ClientError> {
        self.json("traces", selection).await
    }

    pub async fn tree(&self, id: TraceId) -> Result<TraceView, ClientError> {
        self.json(&format!("traces/{id}/tree"), &()).await
    }

    /// `None` if it is not stored.
    pub async fn trace(&self, id: TraceId) -> Result<Option<Trace>, ClientError> {
        let read = |body: Bytes| Trace::try_from(read_json::<TraceLine>(body)?);
        match self.get(&format!("traces/{id}"), &(), JSON, read).await {
            Err(ClientError::Refused { status: StatusCode::NOT_FOUND, .. }) => Ok(None),
            answer => answer.map(Some),
        }
    }

    /// For an export that runs as a service, and so may be started before the nodes are.
    pub fn awaiting_start(self) -> Self {
        Client { awaits_start: true, ..self }
    }

    /// Counts relative times back from the server's present, as a search does. This machine's clock may be wrong.
    pub async fn with_fixed_times(&self, selection: Selection) -> Result<Selection, ClientError> {
        if !selection.is_relative() {
            return Ok(selection);
        }
        let newest = Selection { since: Some(Moment::Ago(Length(1))), limit: Some(1), ..Selection::default() };
        let now_ns =
            patiently(&mut { self.awaits_start }, || self.search(&newest)).await?.period.until_ms * MILLISECOND_NS;
        let [since, until] = [selection.since, selection.until].map(|time| Some(time?.fixed(now_ns)));
        Ok(Selection { since, until, ..selection })
    }

    /// Relative times would move from page to page, so [fix them](Self::with_fixed_times) first.
    pub fn export(&self, selection: Selection) -> Export {
        Export { client: self.clone(), selection, has_listened: self.awaits_start }
    }

    async fn json<T: DeserializeOwned + Send>(
        &self,
        route: &str,
        query: &(impl Serialize + Sync),
    ) -> Result<T, ClientError> {
        self.get(route, query, JSON, read_json).await
    }

    /// Asks each node once, beginning with the one that answered last. A long query is left to a node for as long as
    /// that shows signs of life, so that a busy cluster is not asked everything twice.
    async fn get<T: Send>(
        &self,
        route: &str,
        query: &(impl Serialize + Sync),
        media_type: &str,
        read: fn(Bytes) -> Result<T, String>,
    ) -> Result<T, ClientError> {
        let (urls, latest) = (self.urls.as_slice(), AtomicUsize::new(0));
        let query = serde_html_form::to_string(query).expect("questions are flat");
        let mark = if query.is_empty() { "" } else { "?" };
        let attempt = |index: usize| {
            latest.store(index, Relaxed);
            let request = self.http.get(format!("{}/api/v1/{route}{mark}{query}", urls[index]));
            let answer = async move {
                match ask(request, media_type).await.and_then(|body| read(body).map_err(Miss::NoAnswer)) {
                    Ok(answer) => Ok(Ok(answer)),
                    Err(Miss::Refused(status, message)) => Ok(Err(ClientError::Refused { status, message })),
                    Err(Miss::NotListening(cause)) => Err((cause, false)),
                    Err(Miss::NoAnswer(cause)) => Err((cause, true)),
                }
            };
            answer.boxed()
        };
        let in_turn = (0..urls.len()).cycle().skip(self.current.load(Relaxed)).take(urls.len());
        let mut hedge = Hedge::new((&self.hedging.0, &self.hedging.1), in_turn, ANSWER_WITHIN, attempt);
        let failures = loop {
            let untried = Vec::from(hedge.untried.clone());
            tokio::select! {
                biased;
                answer = hedge.next_success() => match answer {
                    Ok((index, answer)) => {
                        self.current.store(index, Relaxed);
                        return answer;
                    }
                    Err(failures) => break failures,
                },
                Some(index) = self.find_stand_in(&latest, untried) => {
                    if let Some(place) = hedge.untried.iter().position(|&other| other == index) {
                        hedge.untried.rotate_left(place);
                        hedge.lose_patience();
                    }
                }
            }
        };
        let any_listening = failures.iter().any(|(_, (_, is_listening))| *is_listening);
        let causes = failures.into_iter().map(|(index, (cause, _))| format!("{}: {cause}", urls[index])).collect();
        Err(ClientError::Unanswered { causes, any_listening })
    }

    /// Waits until the node that was asked last is less fit than another.
    async fn find_stand_in(&self, latest: &AtomicUsize, others: Vec<usize>) -> Option<usize> {
        while !others.is_empty() {
            sleep(PROBE_PAUSE).await;
            let asked = self.probe(latest.load(Relaxed)).await;
            for wanted in [Fitness::Ready, Fitness::Unready].into_iter().filter(|&wanted| wanted > asked) {
                if let Some(index) = self.first_with(wanted, others.iter().copied()).await {
                    return Some(index);
                }
            }
        }
        None
    }

    /// Of these places in the list of addresses, the first whose node says promptly that it can serve.
    pub async fn first_ready(&self, places: impl IntoIterator<Item = usize>) -> Option<usize> {
        self.first_with(Fitness::Ready, places).await
    }

    async fn first_with(&self, wanted: Fitness, places: impl IntoIterator<Item = usize>) -> Option<usize> {
        let probe = |index| self.probe(index).map(move |fitness| (fitness >= wanted).then_some(index));
        FuturesUnordered::from_iter(places.into_iter().map(probe)).filter_map(std::future::ready).next().await
    }

    async fn probe(&self, index: usize) -> Fitness {
        match self.http.get(format!("{}/ready", self.urls.as_slice()[index])).timeout(PROBE_LIMIT).send().await {
            Err(_) => Fitness::Silent,
            Ok(answer) if answer.status().is_server_error() => Fitness::Unready,
            Ok(_) => Fitness::Ready,
        }
    }
}

async fn ask(request: reqwest::RequestBuilder, media_type: &str) -> Result<Bytes, Miss> {
    let mut response = timeout(ANSWER_WITHIN, request.header(ACCEPT, media_type).send()).await??;
    let (status, url) = (response.status(), response.url().origin().ascii_serialization());
    let is_as_asked = response.headers().get(CONTENT_TYPE).is_some_and(|given| given == media_type);
    let mut body = Vec::new();
    while let Some(piece) = timeout(ANSWER_WITHIN, response.chunk()).await?? {
        body.extend_from_slice(&piece);
    }
    if status.is_success() {
        let stranger = || format!("{url} is not a node of reqpath, or runs another release than this command");
        return if is_as_asked { Ok(body.into()) } else { Err(Miss::Refused(status, stranger())) };
    }
    let quoted = || String::from_utf8_lossy(&body).trim().chars().take(QUOTED_CHARACTERS_MAX).collect::<String>();
    let ours = serde_json::from_slice::<Problem>(&body).map(|problem| problem.error);
    if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS {
        return Err(Miss::NoAnswer(ours.unwrap_or_else(|_| format!("{status} {:?}", quoted()))));
    }
    Err(Miss::Refused(status, ours.unwrap_or_else(|_| format!("{url} answered {status} {:?}", quoted()))))
}

fn read_json<T: DeserializeOwned>(body: Bytes) -> Result<T, String> {
    serde_json::from_slice(&body).map_err(|cause| format!("unreadable answer: {cause}"))
}

/// Every selected trace exactly once, in the order in which they became final.
pub struct Export {
    client: Client,
    selection: Selection,
    has_listened: bool,
}

impl Export {
    /// Waits up to a minute for a cluster in trouble. After an error or a cancellation it may be called again, and
    /// loses nothing. Past a page that is `caught_up`, it gives the traces that have become final since.
    pub async fn next_page(&mut self) -> Result<ExportPage, ClientError> {
        let read = |body: Bytes| postcard::from_bytes(&body).map_err(|cause| format!("unreadable page: {cause}"));
        let ask = || self.client.get("export", &self.selection, BINARY_PAGE, read);
        let page: ExportPage = patiently(&mut self.has_listened, ask).await?;
        self.selection.after = Some(page.next.to_string());
        Ok(page)
    }
}

/// Addresses at which nothing has ever listened are more likely mistyped than recovering, so they get no patience.
async fn patiently<T, Answer>(has_listened: &mut bool, ask: impl Fn() -> Answer) -> Result<T, ClientError>
where
    Answer: Future<Output = Result<T, ClientError>>,
{
    let give_up = Instant::now() + EXPORT_PATIENCE;
    loop {
        let answer = ask().await;
        *has_listened |= !matches!(answer, Err(ClientError::Unanswered { any_listening: false, .. }));
        match answer {
            Err(ClientError::Unanswered { .. }) if *has_listened && Instant::now() < give_up => {
                sleep(EXPORT_RETRY_PAUSE).await;
            }
            answer => return answer,
        }
    }
}
