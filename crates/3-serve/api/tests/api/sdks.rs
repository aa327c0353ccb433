//! An SDK's span is under its true request or under none, and can always be read. `SEEDS=100..200` runs other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use async_trait::async_trait;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_api::v1::TraceView;
use reqpath_api::{HashKeys, SdkSpans};
use reqpath_otlp::fit::Request;
use reqpath_otlp::proto::resource::v1::Resource;
use reqpath_otlp::proto::trace::v1::span::SpanKind;
use reqpath_otlp::proto::trace::v1::{self as otlp, ResourceSpans, ScopeSpans, TracesData};
use reqpath_otlp::sdk::{Found, SdkSpan};
use reqpath_otlp::text;
use reqpath_records::{
    Cause, Endpoint, HashKey, Instance, Kind, MILLISECOND_NS, Outcome, PlacedSpan, Protocol, Span, SpanId, Trace,
    TraceContext, TraceId,
};
use reqpath_store::MemoryTraces;

use crate::support::{self, Cluster, START_NS, Server, seeds};
use crate::tempo::by_id;

const INSIDE_NS: i64 = MILLISECOND_NS / 10;
/// One host's clock is said to be.
const FAR_AHEAD_NS: i64 = 300_000 * MILLISECOND_NS;

#[derive(Default)]
pub struct Sent {
    spans: Vec<SdkSpan>,
    lacks: Option<String>,
}

#[async_trait]
impl SdkSpans for Sent {
    fn has_any(&self) -> bool {
        !self.spans.is_empty()
    }

    /// Each was sent twice.
    async fn of_traces(&self, ids: &[TraceId], _: RangeInclusive<i64>) -> Found<SdkSpan> {
        let spans = self.spans.iter().chain(&self.spans).filter(|it| ids.contains(&it.trace())).map(|it| {
            let scope_spans = vec![ScopeSpans { spans: vec![it.span.clone()], ..ScopeSpans::default() }];
            ResourceSpans { resource: Some((*it.resource).clone()), scope_spans, ..ResourceSpans::default() }
        });
        Found { all: SdkSpan::all_of([TracesData { resource_spans: spans.collect() }]), lacks: self.lacks.clone() }
    }

    async fn first_requests(
        &self,
        starts_ns: &[RangeInclusive<i64>],
        is_wanted: &(dyn for<'r> Fn(&'r Request) -> bool + Sync),
    ) -> Found<Request> {
        let first = self.spans.iter().filter(|it| Request::is_indexed(&it.span)).map(SdkSpan::request);
        Found {
            all: first
                .filter(|it| starts_ns.iter().any(|times| times.contains(&it.start_ns)) && is_wanted(it))
                .collect(),
            lacks: None,
        }
    }
}

/// Captured traces and SDKs' spans. Each of the latter has a name of its own.
struct Scene {
    random: SmallRng,
    traces: Vec<Trace>,
    sent: Sent,
    /// By name: the request that a span is of, and whether it must be found there.
    truth: BTreeMap<String, (SpanId, bool)>,
}

impl Scene {
    fn new(seed: u64) -> Self {
        Scene {
            random: SmallRng::seed_from_u64(seed),
            traces: Vec::new(),
            sent: Sent::default(),
            truth: BTreeMap::new(),
        }
    }

    fn header(&mut self) -> TraceContext {
        TraceContext::new(Some(TraceId(self.random.random())), Some(SpanId(self.random.random())))
    }

    /// On a connection of its own.
    fn request(&mut self, service: &str, start_ms: f64, length_ms: f64, header: TraceContext) -> Span {
        let [start_ns, length_ns] = [start_ms, length_ms].map(|ms| (ms * 1e6) as i64);
        let (instance, method) = (Instance::named(service, service, service), format!("GET /{service}/{{id}}"));
        let mut span = Span::new(
            SpanId(self.random.random()),
            instance,
            Kind::Server,
            method.as_str().into(),
            START_NS + start_ns,
        );
        (span.end_ns, span.status, span.error) = (Some(span.start_ns + length_ns), 200, Some(false));
        span.peer = Endpoint::new([10, 0, 0, 9].into(), self.random.random_range(32_768..61_000));
        (span.facts.trace_context, span.facts.protocol) = (header, Some(Protocol::Http1));
        span
    }

    /// The root calls each of the others, by an inferred link.
    fn store(&mut self, root: Span, callees: &[Span]) -> TraceId {
        let template = support::Request::USUAL.trace(0);
        let placed = |span: Span, parent, like: &PlacedSpan| PlacedSpan {
            parent,
            start_ns: span.start_ns,
            end_ns: span.end_ns,
            span,
            ..like.clone()
        };
        let (id, mut spans) = (TraceId::new(root.start_ns, 0, root.id), vec![placed(root, None, &template.spans[0])]);
        for callee in callees {
            let call =
                Span { id: SpanId(self.random.random()), instance: root.instance, kind: Kind::Client, ..*callee };
            spans.push(placed(call, Some(0), &template.spans[1]));
            spans.push(placed(*callee, Some(spans.len() as u32 - 1), &template.spans[2]));
        }
        self.traces.push(Trace { id, spans, ..template });
        id
    }

    /// Its server span, just inside it, with all the usual attributes. With no header it begins a trace.
    fn serve(&mut self, request: &Span) -> SdkSpan {
        let (header, service) = (request.facts.trace_context, request.instance.service());
        let attributes = [
            ("network.peer.port", request.peer.port.to_string()),
            ("network.peer.address", request.peer.ip().to_string()),
            ("http.response.status_code", request.status.to_string()),
            ("http.request.method", "GET".into()),
            ("url.path", format!("/{service}/17")),
        ];
        let span = otlp::Span {
            trace_id: header.trace().unwrap_or(TraceId(self.random.random())).0.to_be_bytes().into(),
            span_id: self.random.random::<[u8; 8]>().into(),
            parent_span_id: header.span().map_or(Vec::new(), |id| id.0.to_be_bytes().into()),
            kind: SpanKind::Server.into(),
            start_time_unix_nano: (request.start_ns + INSIDE_NS) as u64,
            end_time_unix_nano: (request.last_ns() - INSIDE_NS) as u64,
            attributes: attributes.map(|(key, value)| text(key, value)).into(),
            ..otlp::Span::default()
        };
        let resource = Resource { attributes: vec![text("service.name", service.as_str())], ..Resource::default() };
        SdkSpan { resource: resource.into(), scope: Arc::default(), span }
    }

    fn below(&mut self, parent: &SdkSpan, kind: SpanKind, later_ms: u64) -> SdkSpan {
        let start_time_unix_nano = parent.span.start_time_unix_nano + later_ms * 1_000_000;
        let span = otlp::Span {
            trace_id: parent.span.trace_id.clone(),
            span_id: self.random.random::<[u8; 8]>().into(),
            parent_span_id: parent.span.span_id.clone(),
            kind: kind.into(),
            start_time_unix_nano,
            end_time_unix_nano: start_time_unix_nano + 1_000,
            ..otlp::Span::default()
        };
        SdkSpan { span, ..parent.clone() }
    }

    fn send(&mut self, mut sdk: SdkSpan, request: &Span, must_be_placed: bool) {
        sdk.span.name = format!("span {}", self.truth.len());
        self.truth.insert(sdk.span.name.clone(), (request.id, must_be_placed));
        self.sent.spans.push(sdk);
    }

    fn serve_and_send(&mut self, request: &Span, must_be_placed: bool) -> SdkSpan {
        let sdk = self.serve(request);
        self.send(sdk.clone(), request, must_be_placed);
        sdk
    }

    async fn server(&self) -> Server {
        let sent = Sent { spans: self.sent.spans.clone(), lacks: self.sent.lacks.clone() };
        let router = reqpath_api::router(
            Arc::new(MemoryTraces::new(&self.traces)),
            Arc::new(Cluster { sent, clock_offset_ns: Some(FAR_AHEAD_NS), ..Cluster::default() }),
        );
        Server::of(HashKeys::new([HashKey::derive(b"a secret")]).give_to(router)).await
    }

    /// Returns the share that has its place, of the spans that must.
    async fn judge(&self) -> f64 {
        let (server, mut placed) = (self.server().await, BTreeSet::new());
        for trace in &self.traces {
            let view = tree(&server, trace.id).await;
            assert_eq!(view.sdk_spans_left_out, None);
            for (request, sdk) in view.spans.iter().flat_map(|span| span.sdk_spans.iter().map(move |sdk| (span, sdk))) {
                assert_eq!(request.id, self.truth[&sdk.name].0, "{} is under another request", sdk.name);
                assert!(placed.insert(sdk.name.clone()), "{} is shown twice", sdk.name);
            }
        }
        for id in BTreeSet::from_iter(self.sent.spans.iter().map(SdkSpan::trace)) {
            let resources = by_id(&server, &id.to_string()).await.trace.unwrap().resource_spans;
            let given = Vec::from_iter(resources.iter().flat_map(|it| &it.scope_spans).flat_map(|it| &it.spans));
            assert_eq!(BTreeSet::from_iter(given.iter().map(|it| &it.span_id)).len(), given.len(), "ids are shared");
            let own = Vec::from_iter(self.sent.spans.iter().filter(|it| it.trace() == id).map(|it| &it.span.name));
            let is_given =
                |name: &&String| given.iter().any(|it| &&it.name == name && it.trace_id == id.0.to_be_bytes());
            assert!(own.iter().all(is_given), "some of {own:?} are not given");
            let has_request = given.iter().any(|it| !self.truth.contains_key(&it.name));
            assert_eq!(has_request, own.iter().any(|name| placed.contains(*name)), "what the id of {own:?} opens");
        }
        let due = Vec::from_iter(self.truth.iter().filter(|(_, truth)| truth.1).map(|(name, _)| placed.contains(name)));
        due.iter().filter(|&&is_placed| is_placed).count() as f64 / due.len().max(1) as f64
    }

    /// One span, by an SDK with drawn habits.
    fn draw_sdk(&mut self, request: &Span, is_crowded: bool) {
        let (mut sdk, has_header) = (self.serve(request), !request.facts.trace_context.is_empty());
        let mut is_due = has_header || !is_crowded;
        match self.random.random_range(0..10) {
            0 => {
                sdk.span.attributes.drain(..2);
                is_due = has_header;
            }
            1 => sdk.resource = Arc::default(),
            2 => sdk.span.start_time_unix_nano -= sdk.span.start_time_unix_nano % 1_000_000,
            3 if !is_crowded => sdk.span.end_time_unix_nano += 200_000_000,
            4 if has_header => (sdk.span.span_id, sdk.span.parent_span_id) = (sdk.span.parent_span_id, vec![7; 8]),
            5 => {
                let inner = self.below(&sdk, SpanKind::Server, 1);
                let work = self.below(&inner, SpanKind::Internal, 0);
                [inner, work].into_iter().for_each(|it| self.send(it, request, is_due));
            }
            6 => {
                let job = self.below(&sdk, SpanKind::Internal, 7_200_000);
                self.send(job, request, is_due);
            }
            // It is not sampled, or not yet exported.
            7 => return,
            _ => {}
        }
        self.send(sdk, request, is_due);
    }

    fn draw_request(&mut self) {
        let (at_ms, length_ms) = (self.random.random_range(0.0..3_000.0), self.random.random_range(5.0..120.0));
        let header = if self.random.random() { self.header() } else { TraceContext::default() };
        match self.random.random_range(0..6) {
            // On a shared connection.
            0 | 1 => {
                let mut request = self.request("rates", at_ms, length_ms, header);
                (request.peer.port, request.facts.protocol) = (41_000, Some(Protocol::Http2));
                self.draw_sdk(&request, true);
                self.store(request, &[]);
            }
            // A gateway with no SDK, which passes its header on, and may be slow or give up.
            2 => {
                let wait_ms = [1.0, 3_500.0, 40_000.0, 600_000.0][self.random.random_range(0..4)];
                let root = self.request("gateway", at_ms, wait_ms + 2_000.0, header);
                let callees = Vec::from_iter((0..self.random.random_range(1..12)).map(|number| {
                    let mut callee = self.request(
                        &format!("callee{number}"),
                        at_ms + wait_ms + 130.0 * f64::from(number),
                        length_ms,
                        header,
                    );
                    if self.random.random_ratio(1, 5) {
                        let mut sdk = self.serve(&callee);
                        sdk.span.end_time_unix_nano += 5_000_000_000;
                        (callee.status, callee.error, callee.facts.outcome) = (0, Some(true), Some(Outcome::GaveUp));
                        self.send(sdk, &callee, true);
                    } else {
                        self.draw_sdk(&callee, false);
                    }
                    callee
                }));
                self.store(root, &callees);
            }
            // Retries with one header, perhaps while the first attempt goes on. An attempt may be uncaptured.
            3 => {
                let (header, mut at_ms) = (self.header(), at_ms);
                for status in [503, 503, 200] {
                    let attempt = Span { status, ..self.request("billing", at_ms, length_ms, header) };
                    let is_stored = self.random.random_ratio(4, 5);
                    let mut sdk = self.serve(&attempt);
                    sdk.span.attributes.drain(..2 * usize::from(self.random.random::<bool>()));
                    self.send(sdk, &attempt, is_stored);
                    is_stored.then(|| self.store(attempt, &[]));
                    at_ms += self.random.random_range(3.0..200.0);
                }
            }
            // An SDK whose clock is off. Only the hash of its header would lead from its id to its request.
            4 => {
                let header = self.header();
                let mut request = self.request("legacy", at_ms, length_ms, header);
                request
                    .facts
                    .ids
                    .insert(HashKey::derive(b"a secret").of_id(header.trace().unwrap().to_string().as_bytes()));
                let (mut sdk, off_ns) = (self.serve(&request), self.random.random_range(-9_000_000_000..9_000_000_000));
                for time_ns in [&mut sdk.span.start_time_unix_nano, &mut sdk.span.end_time_unix_nano] {
                    *time_ns = time_ns.saturating_add_signed(off_ns);
                }
                self.send(sdk, &request, true);
                self.store(request, &[]);
            }
            // A service with no agent, whose caller happens to have the port of another's.
            _ => {
                let request = self.request("search", at_ms, length_ms, TraceContext::default());
                let stranger = Span {
                    peer: request.peer,
                    ..self.request("payroll", at_ms + 1.0, length_ms, TraceContext::default())
                };
                let mut sdk = self.serve(&stranger);
                sdk.span.attributes.truncate(self.random.random_range(0..2) * 4 + 1);
                self.send(sdk, &stranger, false);
                self.store(request, &[]);
            }
        }
    }
}

async fn tree(server: &Server, id: TraceId) -> TraceView {
    serde_json::from_value(server.json(&format!("/api/v1/traces/{id}/tree"), 200).await).unwrap()
}

#[tokio::test]
async fn every_drawn_span_is_under_its_true_request_or_under_none() {
    for seed in seeds(6) {
        let mut scene = Scene::new(seed);
        (0..120).for_each(|_| scene.draw_request());
        println!("seed {seed}");
        let placed = scene.judge().await;
        assert!(placed >= 0.99, "{placed}");
    }
}

#[tokio::test]
async fn on_a_shared_connection_only_right_links_are_confirmed() {
    for has_headers in [true, false] {
        let (mut scene, mut requests, mut callees) = (Scene::new(1), Vec::new(), Vec::new());
        for number in 0..20 {
            let (at_ms, header) =
                (15.0 * f64::from(number), if has_headers { scene.header() } else { TraceContext::default() });
            let mut request = scene.request("rates", at_ms, 100.0, header);
            (request.peer.port, request.facts.protocol) = (41_000, Some(Protocol::Grpc));
            let (served, is_nested) = (scene.serve_and_send(&request, true), number % 3 == 0);
            let inner = scene.below(&served, if is_nested { SpanKind::Server } else { SpanKind::Internal }, 1);
            let call = scene.below(&inner, SpanKind::Client, 40);
            callees.push(scene.request(
                "tariffs",
                at_ms + 41.0,
                5.0,
                TraceContext::new(Some(call.trace()), Some(call.id())),
            ));
            [inner, call].into_iter().for_each(|it| scene.send(it, &request, true));
            requests.push(request);
        }
        callees[..10].chunks_mut(2).for_each(|pair| pair.swap(0, 1));
        let ids =
            Vec::from_iter(requests.into_iter().zip(callees).map(|(request, callee)| scene.store(request, &[callee])));
        let server = scene.server().await;
        for (number, id) in ids.into_iter().enumerate() {
            let view = tree(&server, id).await;
            // Times alone place a span among its neighbours, and confirm nothing.
            assert_eq!(view.spans[1].sdk_agrees, has_headers.then_some(number >= 10));
            assert_eq!(
                Vec::from_iter(view.spans[0].sdk_spans.iter().map(|it| (scene.truth[&it.name].0, it.depth))),
                [0, 1, 2].map(|depth| (view.spans[0].id, depth))
            );
        }
    }
}

#[tokio::test]
async fn both_sides_of_a_call_are_shown_though_they_share_an_id() {
    let mut scene = Scene::new(2);
    let root = scene.request("orders", 0.0, 50.0, TraceContext::default());
    let served = scene.serve_and_send(&root, true);
    let call = scene.below(&served, SpanKind::Client, 5);
    let callee = scene.request("rates", 6.0, 20.0, TraceContext::new(Some(call.trace()), Some(call.id())));
    let mut other_side = scene.serve(&callee);
    (other_side.span.span_id, other_side.span.parent_span_id) = (call.span.span_id.clone(), served.span.span_id);
    let work = scene.below(&other_side, SpanKind::Internal, 1);
    [(call, &root), (other_side, &callee), (work, &callee)]
        .into_iter()
        .for_each(|(it, request)| scene.send(it, request, true));
    let id = scene.store(root, &[callee]);
    assert_eq!(scene.judge().await, 1.0);
    assert_eq!(tree(&scene.server().await, id).await.spans[1].sdk_agrees, Some(true));
}

#[tokio::test]
async fn a_callee_that_outlived_its_call_has_its_spans_in_its_callers_tree() {
    let mut scene = Scene::new(3);
    let [root, call, callee] = [("gateway", 0.0, 520.0), ("billing", 10.0, 500.0), ("billing", 10.0, 1_500.0)]
        .map(|(service, at_ms, length_ms)| scene.request(service, at_ms, length_ms, TraceContext::default()));
    scene.serve_and_send(&callee, true);
    let id = scene.store(root, &[call]);
    scene.traces[0].spans.pop();
    let call = scene.traces[0].spans[1].clone();
    scene.store(callee, &[]);
    scene.traces[1].caused_by = Some(Cause { span: call.span.id, instance: call.span.instance });
    let view = tree(&scene.server().await, id).await;
    assert_eq!(Vec::from_iter(view.spans.iter().map(|span| span.sdk_spans.len())), [0, 0, 1]);
}

#[tokio::test]
async fn an_answer_gives_what_could_be_read_and_says_that_there_may_be_more() {
    let mut scene = Scene::new(4);
    let [stored, uncaptured] =
        ["cart", "payroll"].map(|service| scene.request(service, 0.0, 50.0, TraceContext::default()));
    let ids = [&stored, &uncaptured].map(|request| scene.serve_and_send(request, true).trace());
    scene.store(stored, &[]);
    scene.sent.lacks = Some("a parcel is lost".into());
    let server = scene.server().await;
    let view = tree(&server, ids[0]).await;
    assert_eq!((view.spans[0].sdk_spans.len(), view.sdk_spans_left_out), (1, scene.sent.lacks));
    for id in ids {
        let found = by_id(&server, &id.to_string()).await;
        assert!(found.status == 1 && found.message.contains("a parcel is lost"));
    }
    assert_eq!(server.get(&format!("/tempo/api/v2/traces/{}", "f".repeat(32))).await.status(), 503);
}

#[tokio::test]
async fn on_a_host_whose_clock_is_far_off_a_request_and_its_rivals_are_still_found() {
    let mut scene = Scene::new(5);
    let [stored, neighbour] = [0.0, 20.0].map(|at_ms| {
        let mut request = scene.request("rates", at_ms, 100.0, TraceContext::default());
        (request.peer.port, request.facts.protocol) = (41_000, Some(Protocol::Grpc));
        scene.store(request, &[]);
        let raw = &mut scene.traces.last_mut().unwrap().spans[0].span;
        (raw.start_ns, raw.end_ns) = (raw.start_ns + FAR_AHEAD_NS, Some(raw.last_ns() + FAR_AHEAD_NS));
        *raw
    });
    let id = scene.serve_and_send(&neighbour, true).trace();
    assert_eq!(scene.judge().await, 1.0);
    assert_ne!(tree(&scene.server().await, id).await.spans[0].id, stored.id);
}

#[tokio::test]
async fn a_service_s_name_alone_places_no_span_of_another_host_or_route() {
    let mut scene = Scene::new(6);
    for (at_ms, host, path) in
        [(0.0, "other", "/cart/17"), (100.0, "cart", "/refunds"), (200.0, "cart.example.com", "/cart/17")]
    {
        let [stored, uncaptured] = [(); 2].map(|()| scene.request("cart", at_ms, 20.0, TraceContext::default()));
        let mut sdk = scene.serve(&stored);
        sdk.span.attributes = vec![text("http.request.method", "GET"), text("url.path", path)];
        Arc::make_mut(&mut sdk.resource).attributes.push(text("host.name", host));
        let is_own = at_ms == 200.0;
        scene.send(sdk, if is_own { &stored } else { &uncaptured }, is_own);
        scene.store(stored, &[]);
    }
    assert_eq!(scene.judge().await, 1.0);
}

#[tokio::test]
async fn a_connection_places_a_span_whose_header_was_unread_or_ignored_or_that_ends_late() {
    let mut scene = Scene::new(7);
    for number in 0..3 {
        let mut request = scene.request("cart", 100.0 * f64::from(number), 20.0, TraceContext::default());
        let mut sdk = scene.serve(&request);
        match number {
            0 => sdk.span.parent_span_id = vec![7; 8],
            1 => request.facts.trace_context = scene.header(),
            _ => sdk.span.end_time_unix_nano += 5_000_000_000,
        }
        scene.send(sdk, &request, true);
        scene.store(request, &[]);
    }
    assert_eq!(scene.judge().await, 1.0);
}
