//! Runs a node on this machine. It listens from the start, so that a node that has to wait can say why.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, bail};
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use reqpath_access::{AccessLog, KeySource, Keys, MachineKeys, READY_PATH, Server, otlp};
use reqpath_api::{HashKeys, Problem};
use reqpath_catalog::Catalog;
use reqpath_ingest::{Ingest, IngestError};
use reqpath_kubernetes::Api;
use reqpath_platform::{LocalDisk, LocalMachine, Machine, Platform, TcpNetwork};
use reqpath_records::{SHIPMENT_BYTES_MAX, Shipment};
use reqpath_rollout::{Answer, CHECK_IN_PATH, CheckIn, Inventory};
use tower::ServiceExt;

use crate::backup::Transfers;
use crate::kubernetes::{keep_naming_addresses, remember_zone};
use crate::{Config, Founding, Node, operator};

/// On every answer of a node that is cut off.
const STALE_HEADER: &str = "reqpath-stale";

struct Front {
    catalog: Catalog,
    transfers: Arc<Transfers>,
    keys: KeySource,
    started: OnceLock<(Node, Router)>,
}

/// Why the node can go on only as a new process.
pub enum Restart {
    /// An override took it for dead.
    Abandoned,
    WithOtherFounders,
}

/// Returns only with the reason why the node cannot go on.
/// `kubernetes` has the name of the pod's machine.
pub async fn serve(mut config: Config, founding: Founding, kubernetes: Option<(Api, String)>) -> Result<Restart> {
    config.memory.into_iter().for_each(|memory| LocalMachine::limit_memory(memory.as_u64()));
    config.check_memory(LocalMachine.memory())?;
    config.origin = config.origin.or(founding.recorded_origin());
    let disk = LocalDisk::open(&config.data).with_context(|| format!("cannot open {}", config.data.display()))?;
    if let Some((api, machine)) = kubernetes.as_ref().filter(|_| config.zone.is_none()) {
        config.zone = remember_zone(&disk, machine, api.zone_of(machine).await).await?.as_deref().map(Into::into);
    }
    let kubernetes = kubernetes.map(|(api, _)| api);
    let keys = config.credentials.as_deref().map(|file| Keys::follow(file, &config.peer_address)).transpose()?;
    let network = TcpNetwork::bind_with(&config.peer_listen, keys.as_ref().map(|keys| keys.peers())).await?;
    let mut server = Server::bind(&config.listen, keys.clone()).await?;
    server.memory = LocalMachine.memory();
    server.log = config.access_log.clone().map(AccessLog::open).transpose().context("cannot open `access_log`")?;
    let keys = match keys {
        Some(keys) => KeySource::Credentials(keys),
        None => KeySource::Machine(MachineKeys::present().remembered(&disk).await),
    };
    let hash_keys = HashKeys::new(keys.hash_keys());
    let disk = Arc::new(disk);
    let platform = Platform { machine: Arc::new(LocalMachine), network: Arc::new(network), disk: disk.clone() };
    let catalog = Node::open_catalog(&platform, &config);
    server.tokens = Some(Box::new(crate::tokens::CatalogTokens(catalog.clone())));
    let transfers = Arc::new(Transfers::new(catalog.clone(), &config));
    let front =
        Arc::new(Front { catalog: catalog.clone(), transfers: transfers.clone(), keys, started: OnceLock::new() });
    let routes = Router::new().route(READY_PATH, get(ready)).fallback(once_started).with_state(front.clone());
    let routes = routes.merge(operator::routes(catalog.clone(), front.keys.clone())).merge(transfers.routes());
    let work = async {
        founding.carry_out(&catalog, &config).await;
        work(platform, catalog.clone(), &config, kubernetes, &front).await
    };
    tokio::select! {
        biased;
        never = server.serve(hash_keys.give_to(routes)) => match never {},
        never = crate::name_files::run(&*disk, &config.data) => match never {},
        () = catalog.abandoned() => Ok(Restart::Abandoned),
        () = founding.await_other_founders(&catalog, &config) => Ok(Restart::WithOtherFounders),
        worked = work => worked.map(|never| match never {}),
    }
}

async fn work(
    platform: Platform,
    catalog: Catalog,
    config: &Config,
    kubernetes: Option<Api>,
    front: &Front,
) -> Result<Infallible> {
    let (node, mut tasks) = Node::start_sharing_blobs(platform, catalog, config, &front.transfers).await?;
    let mut routes =
        reqpath_api::router_with(node.traces.clone(), Some(node.health.clone()), reqpath_alerting::routes());
    if config.witness {
        for path in [Shipment::PATH, CHECK_IN_PATH, otlp::HTTP_PATH, otlp::GRPC_PATH] {
            routes = routes.route(path, post(async || unavailable("this node is a witness, and takes no spans")));
        }
    } else {
        let ingest = post(ingest).layer(DefaultBodyLimit::max(SHIPMENT_BYTES_MAX)).with_state(node.ingest.clone());
        let check_in = post(check_in).with_state((node.catalog.clone(), node.inventory.clone()));
        routes =
            routes.route(Shipment::PATH, ingest).route(CHECK_IN_PATH, check_in).merge(node.receiver.clone().routes());
        let alerting = reqpath_alerting::oversee(node.traces.clone(), node.health.clone(), front.keys.clone());
        tasks.spawn(alerting.map(|never| match never {}));
    }
    if let Some(api) = kubernetes {
        tasks.spawn(keep_naming_addresses(api, node.catalog.clone()).map(|never| match never {}));
    }
    tracing::info!(node = %node.catalog.id(), url = config.url, "started");
    front.started.get_or_init(|| (node, routes));
    tasks.join_next().await.transpose()?;
    bail!("a stage stopped")
}

impl Front {
    fn started(&self) -> Result<&(Node, Router), (StatusCode, String)> {
        let catalog = &self.catalog;
        let trouble = || catalog.readiness().and(catalog.check_own_store()).and(catalog.check_restored()).err();
        self.started.get().ok_or_else(|| unavailable(trouble().unwrap_or_else(|| "the node is starting".into())))
    }
}

async fn ready(State(front): State<Arc<Front>>) -> Result<&'static str, (StatusCode, String)> {
    front.started()?.0.readiness().map(|()| "ready\n").map_err(unavailable)
}

async fn once_started(State(front): State<Arc<Front>>, request: Request) -> Response {
    match front.started() {
        Ok((_, routes)) => {
            // A request may wait for the catalog, and its answer is then as fresh as that.
            let answer = routes.clone().oneshot(request).await;
            (front.catalog.staleness().map(|_| [(STALE_HEADER, "true")]), answer).into_response()
        }
        Err((_, cause)) if request.uri().path().starts_with("/api/v1/") => Problem::unavailable(cause).into_response(),
        Err((status, cause)) if let Some(form) = otlp::Form::of(request.headers()) => form.failure(status, &cause),
        Err(waiting) => reqpath_api::ui().fallback(async || waiting).oneshot(request).await.into_response(),
    }
}

async fn ingest(
    State(ingest): State<Arc<Ingest>>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<impl IntoResponse, (StatusCode, String)> {
    if headers.get(CONTENT_TYPE).is_none_or(|given| given != Shipment::CONTENT_TYPE) {
        return Err((StatusCode::UNSUPPORTED_MEDIA_TYPE, format!("expected {}", Shipment::CONTENT_TYPE)));
    }
    match ingest.receive(body).await {
        Ok(ack) => {
            let headers = [(Shipment::LEVEL_HEADER, ack.level.into()), (Shipment::CLUSTER_HEADER, ack.cluster)];
            Ok((headers, ack.encode()))
        }
        Err(error @ IngestError::Unreadable(_)) => Err((StatusCode::BAD_REQUEST, error.to_string())),
        Err(error) => Err(unavailable(error)),
    }
}

/// A node that is cut off or catching up would send an agent back to earlier rules.
async fn check_in(
    State((catalog, inventory)): State<(Catalog, Arc<Mutex<Inventory>>)>,
    Json(check_in): Json<CheckIn>,
) -> Result<Json<Answer>, (StatusCode, String)> {
    catalog.readiness().and(catalog.staleness().map_or(Ok(()), Err)).map_err(unavailable)?;
    let answer = || catalog.read(|state| inventory.lock().answer(check_in.clone(), &state.settings.rules));
    if answer().rules.is_none() {
        return Ok(Json(Answer::default()));
    }
    catalog.barrier().await.map_err(unavailable)?;
    Ok(Json(answer()))
}

pub(crate) fn unavailable(cause: impl ToString) -> (StatusCode, String) {
    (StatusCode::SERVICE_UNAVAILABLE, cause.to_string())
}
