//! Decides, before any route sees a request, whether it may go on.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::header::EXPECT;
use axum::http::{HeaderMap, Method};
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use reqpath_platform::{Buffer, Memory};
use reqpath_records::{SHIPMENT_BYTES_MAX, Shipment};
use reqpath_rollout::{CHECK_IN_PATH, RULES_ORDER_PATH};
use tower::ServiceExt;

use crate::access_log::Pending;
use crate::limits::{BODIES_BYTES_MAX, Limits};
use crate::refusal::Refusal;
use crate::{AccessLog, Caller, Keys, NamedTokens, OrderName, Role, Token, browser, otlp};

const ADDRESS_BYTES_MAX: usize = 8 << 10;
/// The server stops reading a head soon after this, but not exactly at it.
pub(crate) const HEAD_BYTES_MAX: usize = 64 << 10;
const SMALL_BODY_BYTES_MAX: usize = 64 << 10;
const DISCARD_FOR: Duration = Duration::from_millis(500);
/// A body that is slow to come must not hold its room for long after its token has ended.
const TOKEN_REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// Anyone may see its status, for load balancers. Only a reader gets the body.
pub const READY_PATH: &str = "/ready";

/// Where a backup's blobs and catalog come and go.
pub const TRANSFER_PATH: &str = "/api/operator/transfer";

/// By all gates of this process.
pub static REFUSED_REQUESTS: AtomicU64 = AtomicU64::new(0);

/// Shipping, check-ins and OTLP need the agent's role, a `GET` the reader's, and everything else the operator's.
pub struct Gate {
    router: Router,
    keys: Option<Arc<Keys>>,
    pub(crate) tokens: Option<Box<dyn NamedTokens>>,
    pub(crate) log: Option<AccessLog>,
    ingest: Limits,
    /// Apart from ingest, so that SDKs cannot starve agents.
    otlp: Limits,
    check_ins: Limits,
    reads: Limits,
    /// Orders and readiness probes, which must get through when readers have filled their share.
    control: Limits,
    transfers: Limits,
    strangers: Limits,
}

impl Gate {
    /// Without keys, whoever can connect has every role.
    pub fn new(router: Router, keys: Option<Arc<Keys>>) -> Self {
        Self {
            // One address may speak for a whole fleet: a load balancer, a NAT or the simulator.
            ingest: Limits::new(50_000, 16_384, SHIPMENT_BYTES_MAX),
            otlp: Limits::new(50_000, 4_096, otlp::BODY_BYTES_MAX).metered(),
            check_ins: Limits::new(50_000, 512, SMALL_BODY_BYTES_MAX),
            reads: Limits::new(2_000, 512, SMALL_BODY_BYTES_MAX),
            control: Limits::new(2_000, 512, SMALL_BODY_BYTES_MAX),
            transfers: Limits::new(50_000, 512, BODIES_BYTES_MAX).patient(),
            strangers: Limits::new(100, 512, 0),
            router,
            keys,
            tokens: None,
            log: None,
        }
    }

    /// A fleet that comes back from an outage sends its largest shipments all at once.
    pub(crate) fn fit_into(&mut self, memory: Memory) {
        self.ingest.limit_all_bodies(memory.allot(Buffer::ShipmentBodies));
        self.otlp.limit_all_bodies(memory.allot(Buffer::OtlpBodies));
    }

    pub(crate) fn keys(&self) -> Option<&Keys> {
        self.keys.as_deref()
    }

    pub async fn handle(&self, address: IpAddr, request: Request) -> Response {
        self.handle_noting(address, request, || {}).await
    }

    /// Tells of a valid credential before the body is read.
    pub(crate) async fn handle_noting(
        &self,
        address: IpAddr,
        mut request: Request,
        on_role: impl FnOnce(),
    ) -> Response {
        let caller = self.caller(request.headers()).inspect(|_| on_role());
        let mut logged = None;
        let (mut response, is_refused) = match self.pass(address, caller, &mut request, &mut logged).await {
            Ok(response) => (response, false),
            Err(refusal) => (refusal.answer(request.uri().path(), request.headers()), true),
        };
        if let Some(mut logged) = logged {
            logged.entry().status = Some(response.status().as_u16());
            logged.entry().order = response.extensions_mut().remove().map(|OrderName(name)| name);
        }
        if is_refused {
            REFUSED_REQUESTS.fetch_add(1, Relaxed);
            discard_body(request).await;
        }
        browser::forbid_embedding(response.headers_mut());
        response
    }

    async fn pass(
        &self,
        address: IpAddr,
        caller: Result<Caller, Refusal>,
        request: &mut Request,
        logged: &mut Option<Pending>,
    ) -> Result<Response, Refusal> {
        self.check_source(request)?;
        let (needed, limits) = self.rules_for(request);
        let is_allowed = caller.as_ref().is_ok_and(|caller| caller.may_act_as(needed));
        let limits = if is_allowed { limits } else { &self.strangers };
        limits.count(address)?;
        let is_probe = request.uri().path() == READY_PATH;
        // Strangers and agents are not logged, nor is a flood, since they could fill the disk.
        if let (Some(log), Ok(caller)) = (&self.log, &caller)
            && ![needed, caller.role].contains(&Role::Agent)
            && !is_probe
        {
            let asked = format!("{} {}", request.method(), request.uri().path_and_query().map_or("", |it| it.as_str()));
            *logged = Some(log.begin(address, caller, asked).ok_or(Refusal::Busy)?);
        }
        if !is_allowed && !is_probe {
            return Err(caller.err().unwrap_or(Refusal::NeedsRole(needed)));
        }
        let mut body = std::mem::take(request.body_mut());
        let room = tokio::select! {
            biased;
            room = limits.read(&mut body) => room,
            () = self.await_end_of_token(request.headers()), if is_allowed => Err(Refusal::NoCredential),
        };
        *request.body_mut() = body;
        let _room = room?;
        if is_allowed {
            let caller = self.confirm_caller(request.headers(), needed).await?;
            if needed == Role::Operator {
                request.extensions_mut().insert(caller);
            }
        }
        let Ok(response) = self.router.clone().oneshot(std::mem::take(request)).await;
        Ok(if is_allowed { response } else { response.status().into_response() })
    }

    fn caller(&self, headers: &HeaderMap) -> Result<Caller, Refusal> {
        Caller::of(headers, self.keys(), self.tokens.as_deref())
    }

    async fn await_end_of_token(&self, headers: &HeaderMap) {
        loop {
            tokio::time::sleep(TOKEN_REVIEW_INTERVAL).await;
            if matches!(self.caller(headers), Err(Refusal::NoCredential)) {
                return;
            }
        }
    }

    /// A sender decides when its request is whole, so the credential must hold then. An order also waits for any withdrawal
    /// that this node has yet to hear of.
    async fn confirm_caller(&self, headers: &HeaderMap, needed: Role) -> Result<Caller, Refusal> {
        let mut caller = self.caller(headers)?;
        if let (Role::Operator, Token::Named(_), Some(tokens)) = (needed, &caller.token, &self.tokens) {
            tokens.catch_up().await.map_err(|_| Refusal::CutOff)?;
            caller = self.caller(headers)?;
        }
        if caller.may_act_as(needed) { Ok(caller) } else { Err(Refusal::NeedsRole(needed)) }
    }

    fn check_source(&self, request: &Request) -> Result<(), Refusal> {
        if self.keys.is_none() && !browser::names_loopback(request.headers()) {
            return Err(Refusal::ForeignHost);
        }
        if browser::is_from_foreign_page(request.method(), request.headers()) {
            return Err(Refusal::ForeignPage);
        }
        if request.uri().path_and_query().is_some_and(|address| address.as_str().len() > ADDRESS_BYTES_MAX) {
            return Err(Refusal::LongAddress { bytes_max: ADDRESS_BYTES_MAX });
        }
        if request.headers().iter().map(|(name, value)| name.as_str().len() + value.len()).sum::<usize>()
            > HEAD_BYTES_MAX
        {
            return Err(Refusal::LargeHead { bytes_max: HEAD_BYTES_MAX });
        }
        Ok(())
    }

    fn rules_for(&self, request: &Request) -> (Role, &Limits) {
        match (request.method(), request.uri().path()) {
            (&Method::POST, Shipment::PATH) => (Role::Agent, &self.ingest),
            (&Method::POST, CHECK_IN_PATH) => (Role::Agent, &self.check_ins),
            (&Method::POST, path) if otlp::is_path(path) => (Role::Agent, &self.otlp),
            (&Method::POST, TRANSFER_PATH | RULES_ORDER_PATH) => (Role::Operator, &self.transfers),
            (&Method::GET | &Method::HEAD, READY_PATH) => (Role::Reader, &self.control),
            (&Method::GET | &Method::HEAD, _) => (Role::Reader, &self.reads),
            _ => (Role::Operator, &self.control),
        }
    }
}

/// Closing a connection with unread data resets it, and the caller would see that in place of the reason.
async fn discard_body(request: Request<Body>) {
    if !request.headers().contains_key(EXPECT) {
        let parts = request.into_body().into_data_stream().take_while(|part| std::future::ready(part.is_ok()));
        drop(tokio::time::timeout(DISCARD_FOR, parts.count()).await);
    }
}
