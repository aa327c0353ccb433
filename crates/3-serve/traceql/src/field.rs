//! The fields of a span, by the names that queries and exports give them.

use std::borrow::Cow;

use reqpath_records::{Instance, Kind, Member, PlacedSpan};
use serde::{Deserialize, Serialize};

use crate::conventions::Family;
use crate::{Node, Status, Type, Value};

/// The labels for which OpenTelemetry has a name.
const LABEL_ATTRIBUTES: [(&str, &str); 5] = [
    ("host", "host.name"),
    ("version", "service.version"),
    ("zone", "cloud.availability_zone"),
    ("namespace", "k8s.namespace.name"),
    ("pod", "k8s.pod.name"),
];
const OTHER_LABEL: &str = "reqpath.label.";
const CALLEE_LABEL: &str = "reqpath.callee.label.";

/// How much of a trace must be decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    /// The root's service, name, times and whether it failed.
    Root,
    /// Every span's parent, service, name, kind, times, ports, status, protocol and confidence, and all about the trace.
    Outline,
    Whole,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    Intrinsic,
    Resource,
    Span,
}

macro_rules! fields {
    (|$node:ident, $placed:ident, $span:ident|
        $($group:ident { $($field:ident $($name:literal)|+ $kind:ident $detail:ident = $read:expr;)* })*
    ) => {
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum Field {
            $($($field,)*)*
            /// Of the span's instance, by its key.
            Label(String),
            CalleeLabel(String),
            /// One that no span here has, by its whole name.
            Absent(String),
        }

        impl Field {
            $(pub const $group: &[Field] = &[$(Field::$field),*];)*

            /// The usual one first. A field with a key has none.
            fn spellings(&self) -> &'static [&'static str] {
                match self {
                    $($(Field::$field => &[$($name),+],)*)*
                    _ => &[],
                }
            }

            pub fn kind(&self) -> Option<Type> {
                match self {
                    $($(Field::$field => Some(Type::$kind),)*)*
                    Field::Label(_) | Field::CalleeLabel(_) => Some(Type::Text),
                    Field::Absent(_) => None,
                }
            }

            pub fn detail(&self) -> Detail {
                match self {
                    $($(Field::$field => Detail::$detail,)*)*
                    Field::Label(_) | Field::CalleeLabel(_) => Detail::Whole,
                    Field::Absent(_) => Detail::Root,
                }
            }

            pub fn read(&self, $node: &Node) -> Value<'static> {
                let ($placed, $span) = ($node.placed, &$node.placed.span);
                match self {
                    $($(Field::$field => $read.into(),)*)*
                    Field::Label(key) => $span.member().label(key).into(),
                    Field::CalleeLabel(key) => callee($placed).and_then(|it| it.label(key)).into(),
                    Field::Absent(_) => Value::Nil,
                }
            }
        }
    };
}

fields! {
    |node, placed, span|
    INTRINSIC {
        Name "name" | "span:name" Text Root = span.method;
        Status "status" | "span:status" Status Root = if span.failed() { Status::Error } else { Status::Unset };
        Kind "kind" | "span:kind" Kind Outline = node.kind();
        Duration "duration" | "span:duration" Duration Root = duration(placed);
        SpanId "span:id" Text Whole = span.id.to_string();
        ParentId "span:parentID" Text Whole = placed.parent.map(|it| node.trace.spans[it as usize].span.id.to_string());
        ChildCount "span:childCount" | "childCount" Int Outline = node.nest().children;
        NestedSetLeft "nestedSetLeft" Int Outline = node.nest().left;
        NestedSetRight "nestedSetRight" Int Outline = node.nest().right;
        NestedSetParent "nestedSetParent" Int Outline = node.parent_nest().map_or(-1, |it| i64::from(it.left));
        TraceId "trace:id" Text Root = node.trace.id.to_string();
        RootService "trace:rootService" | "rootServiceName" Text Root = node.trace.root().span.instance.service();
        RootName "trace:rootName" | "rootName" Text Root = node.trace.root().span.method;
        TraceDuration "trace:duration" | "traceDuration" Duration Root = duration(node.trace.root());
    }
    RESOURCE {
        Service "resource.service.name" Text Root = span.instance.service();
        InstanceId "resource.service.instance.id" Text Whole = Field::instance_id(span.instance);
        Instance "resource.reqpath.instance" Text Whole = span.instance.name();
    }
    EXPORTED {
        LocalAddress "span.network.local.address" Text Whole = span.local.ip();
        LocalPort "span.network.local.port" Int Outline = span.local.port;
        PeerAddress "span.network.peer.address" Text Whole = span.peer.ip();
        PeerPort "span.network.peer.port" Int Outline = span.peer.port;
        ServerAddress "span.server.address" Text Whole = node.server().ip();
        ServerPort "span.server.port" Int Outline = node.server().port;
        HttpMethod "span.http.request.method" | "span.http.method" Text Outline = node.http_method();
        HttpRoute "span.http.route" Text Outline = node.route_on(Kind::Server);
        UrlTemplate "span.url.template" Text Outline = node.route_on(Kind::Client);
        GraphqlOperation "span.graphql.operation.name" Text Outline = node.http_target().and_then(|it| it.1);
        RpcSystem "span.rpc.system.name" | "span.rpc.system" Text Outline = node.rpc_system();
        RpcMethod "span.rpc.method" Text Outline = node.rpc_method();
        RpcCode "span.rpc.response.status_code" Text Outline = node.grpc_code();
        Broker "span.messaging.system" Text Outline = node.broker();
        MessagingOperation "span.messaging.operation.name" Text Outline = node.broker().map(|_| node.verb());
        MessagingType "span.messaging.operation.type" Text Outline = node.messaging_type();
        Destination "span.messaging.destination.name" Text Outline = node.broker().and_then(|_| node.subject());
        DnsQuestion "span.dns.question.name" Text Outline = (node.family() == Family::Dns).then(|| node.verb());
        Database "span.db.system.name" | "span.db.system" Text Outline = node.database();
        DatabaseOperation "span.db.operation.name" Text Outline = node.database().map(|_| node.verb());
        Collection "span.db.collection.name" Text Outline = node.database().and_then(|_| node.subject());
        Statement "span.db.query.text" | "span.db.statement" Text Whole = node.database().and(span.facts.statement);
        DatabaseCode "span.db.response.status_code" Text Outline =
            node.database().and(node.code()).map(|code| code.to_string());
        HttpCode "span.http.response.status_code" | "span.http.status_code" Int Outline =
            node.code().filter(|_| node.has_http_code());
        OtherCode "span.reqpath.status" Int Outline = node.code().filter(|_| !node.has_http_code());
        ErrorType "span.error.type" Text Outline = node.error_type();
        Protocol "span.reqpath.protocol" Text Outline = span.facts.protocol.map(|it| it.word());
        Exchange "span.reqpath.exchange" Text Outline = span.facts.exchange.map(|it| it.word());
        Outcome "span.reqpath.outcome" Text Whole = span.facts.outcome.map(|it| it.word());
        ObservedBy "span.reqpath.observed_by" Text Whole = span.facts.observed_by.map(|it| it.word());
        RealPeer "span.reqpath.real_peer" Text Whole = span.facts.real_peer.map(|it| it.to_string());
        StartLag "span.reqpath.start_lag_us" Int Whole = span.facts.start_lag_us;
        EndLag "span.reqpath.end_lag_us" Int Whole = span.facts.end_lag_us;
        MessageKey "span.reqpath.message_key" Text Whole = span.facts.message_key.map(|it| it.to_string());
        Ids "span.reqpath.ids" Text Whole = list(span.facts.ids.iter());
        TraceContext "span.reqpath.trace_context" Text Whole =
            Some(span.facts.trace_context).filter(|it| !it.is_empty()).map(String::from);
        ClockOffset "span.reqpath.clock_offset_ns" Int Whole = span.start_ns.saturating_sub(placed.start_ns);
        Confidence "span.reqpath.confidence_percent" Int Outline =
            placed.inference.as_ref().map(|it| percent(it.confidence));
        RunnersUp "span.reqpath.runners_up" Text Whole = runners_up(placed);
        NotObserved "span.reqpath.not_observed" Text Outline = not_observed(placed);
        FailedWith "span.reqpath.failed_with" Text Outline =
            node.own_failure().and_then(|it| it.shared_call).map(|call| call.to_string());
        FirstFailure "span.reqpath.first_failure" Text Outline =
            node.own_failure().filter(|it| it.shared_call.is_none()).map(|it| it.reason);
        Incomplete "span.reqpath.incomplete" Text Outline = node.as_root().and_then(|it| list(&it.reasons));
        Notes "span.reqpath.notes" Text Outline = node.as_root().and_then(|it| list(&it.notes));
        CausedBy "span.reqpath.caused_by" Text Outline =
            node.as_root().and_then(|it| it.caused_by).map(|cause| cause.span.to_string());
    }
    UNEXPORTED {
        RequestBytes "span.reqpath.request_bytes" Int Whole = Some(span.req_bytes).filter(|&bytes| bytes > 0);
        ResponseBytes "span.reqpath.response_bytes" Int Whole = Some(span.resp_bytes).filter(|&bytes| bytes > 0);
        Thread "span.reqpath.thread" Int Whole = Some(span.thread).filter(|&thread| thread > 0);
        RawStart "span.reqpath.raw_start_ns" Int Whole = span.start_ns;
        RawEnd "span.reqpath.raw_end_ns" Int Whole = span.end_ns;
        ParentService "span.reqpath.parent.service" Text Outline =
            placed.parent.map(|it| node.trace.spans[it as usize].span.instance.service());
        CalleeService "span.reqpath.callee.service" Text Whole = callee(placed).map(|it| it.instance.service());
        CalleeInstance "span.reqpath.callee.instance" Text Whole = callee(placed).map(|it| it.instance.name());
    }
    OF_TRACE {
        Failed "span.reqpath.trace.failed" | "trace:failed" Bool Outline = node.trace.first_failure.is_some();
        FailureService "span.reqpath.trace.failure.service" | "trace:failureService" Text Outline =
            node.failed_span().map(|it| it.span.instance.service());
        FailureName "span.reqpath.trace.failure.name" | "trace:failureName" Text Outline =
            node.failed_span().map(|it| it.span.method);
        Complete "span.reqpath.trace.complete" | "trace:complete" Bool Outline = node.trace.is_complete();
        Detached "span.reqpath.trace.detached" | "trace:detached" Bool Outline = node.trace.caused_by.is_some();
        Client "span.reqpath.trace.client" | "trace:client" Text Whole = client(node.trace.root());
        TraceSpans "span.reqpath.trace.spans" | "trace:spans" Int Outline = node.trace.spans.len() as i64;
        TraceConfidence "span.reqpath.trace.confidence" | "trace:confidence" Float Outline = node.trace.confidence;
    }
}

fn duration(placed: &PlacedSpan) -> Value<'static> {
    placed.end_ns.map_or(Value::Nil, |end_ns| Value::Duration(end_ns.saturating_sub(placed.start_ns)))
}

fn callee(placed: &PlacedSpan) -> Option<Member> {
    placed.callee.map(|callee| callee.member())
}

fn client(PlacedSpan { span, .. }: &PlacedSpan) -> std::net::IpAddr {
    if span.kind == Kind::Server { span.peer } else { span.local }.ip()
}

fn percent(confidence: f32) -> i64 {
    (confidence * 100.0) as i64
}

fn list(items: impl IntoIterator<Item = impl ToString>) -> Option<String> {
    items.into_iter().map(|item| item.to_string()).reduce(|all, item| all + ", " + &item)
}

fn runners_up(placed: &PlacedSpan) -> Option<String> {
    let others = placed.inference.as_ref()?.runners_up.iter();
    list(others.map(|other| format!("{} {}%", other.parent, percent(other.confidence))))
}

fn not_observed(placed: &PlacedSpan) -> Option<String> {
    let unseen = [
        (placed.end_ns.is_none(), "end"),
        (placed.span.error.is_none(), "outcome"),
        (placed.unobserved_beyond, "callee"),
    ];
    list(unseen.into_iter().filter(|it| it.0).map(|it| it.1))
}

impl Node<'_> {
    fn as_root(&self) -> Option<&reqpath_records::Trace> {
        (self.index == 0).then_some(self.trace)
    }

    fn own_failure(&self) -> Option<reqpath_records::FirstFailure> {
        self.trace.first_failure.filter(|failure| failure.span as usize == self.index)
    }

    fn failed_span(&self) -> Option<&PlacedSpan> {
        self.trace.spans.get(self.trace.first_failure?.span as usize)
    }
}

impl Field {
    /// Those that `compare` counts besides the labels. The others differ in nearly every span.
    pub const COMPARED: &[Field] = &[
        Field::Name,
        Field::Status,
        Field::Kind,
        Field::RootService,
        Field::RootName,
        Field::Service,
        Field::Instance,
        Field::HttpMethod,
        Field::HttpRoute,
        Field::UrlTemplate,
        Field::HttpCode,
        Field::RpcMethod,
        Field::RpcCode,
        Field::Destination,
        Field::Database,
        Field::DatabaseOperation,
        Field::Collection,
        Field::ErrorType,
        Field::Protocol,
        Field::Outcome,
    ];

    /// All that have a fixed name, and the usual labels.
    pub fn all() -> impl Iterator<Item = Field> {
        let fixed = [Field::INTRINSIC, Field::RESOURCE, Field::EXPORTED, Field::UNEXPORTED, Field::OF_TRACE];
        fixed.into_iter().flatten().cloned().chain(LABEL_ATTRIBUTES.map(|(key, _)| Field::Label(key.into())))
    }

    /// By any spelling. An attribute that is no known one is a label, or [absent](Field::Absent).
    pub fn named(name: &str) -> Option<Field> {
        let fixed = |name: &str| Field::all().find(|field| field.spellings().contains(&name));
        let label = |key: &str| Field::label_of_attribute(key).map(|key| Field::Label(key.into()));
        let of_callee = |key: &str| key.strip_prefix(CALLEE_LABEL).map(|key| Field::CalleeLabel(key.into()));
        fixed(name).or_else(|| match name.split_once('.')? {
            ("resource", key) => label(key).or_else(|| Some(Field::Label(key.into()))),
            ("span", key) => of_callee(key).or_else(|| Some(Field::Absent(name.into()))),
            ("", key) => {
                let scoped = fixed(&format!("span{name}")).or_else(|| fixed(&format!("resource{name}")));
                scoped.or_else(|| label(key)).or_else(|| of_callee(key)).or_else(|| Some(Field::Label(key.into())))
            }
            ("event" | "link" | "instrumentation", _) => Some(Field::Absent(name.into())),
            _ => None,
        })
    }

    /// The fixed name that is most like this one, if any is close.
    pub(crate) fn likest(name: &str) -> Option<&'static str> {
        let bare = |name: &str| {
            let name = ["span.", "resource.", "."].iter().find_map(|scope| name.strip_prefix(scope)).unwrap_or(name);
            name.to_lowercase()
        };
        let spellings = Field::all().flat_map(|field| field.spellings());
        let distances = spellings.map(|&known| (strsim::damerau_levenshtein(&bare(known), &bare(name)), known));
        distances.min().filter(|&(distance, _)| distance <= bare(name).len() / 4).map(|(_, known)| known)
    }

    /// With its scope.
    pub fn name(&self) -> Cow<'static, str> {
        match self {
            Field::Label(_) => format!("resource.{}", self.key()).into(),
            Field::CalleeLabel(key) => format!("span.{CALLEE_LABEL}{key}").into(),
            Field::Absent(name) => name.clone().into(),
            fixed => fixed.spellings()[0].into(),
        }
    }

    pub fn scope(&self) -> Scope {
        match self.name().split_once('.') {
            Some(("resource", _)) => Scope::Resource,
            Some(_) => Scope::Span,
            None => Scope::Intrinsic,
        }
    }

    /// Without its scope, as the key of an attribute.
    pub fn key(&self) -> Cow<'static, str> {
        let unscoped = |name| str::split_once(name, '.').map_or(name, |(_, key)| key);
        match (self, self.spellings().first()) {
            (_, Some(name)) => unscoped(name).into(),
            (Field::Label(key), _) => match LABEL_ATTRIBUTES.iter().find(|known| known.0 == key) {
                Some(known) => known.1.into(),
                None => format!("{OTHER_LABEL}{key}").into(),
            },
            _ => self.name().split_once('.').map_or_else(|| self.name(), |(_, key)| key.to_owned().into()),
        }
    }

    /// The key of the label that a resource's attribute holds.
    pub fn label_of_attribute(attribute: &str) -> Option<&str> {
        let known = LABEL_ATTRIBUTES.iter().find(|known| known.1 == attribute);
        known.map(|known| known.0).or(attribute.strip_prefix(OTHER_LABEL))
    }

    /// Instances are numbered on each host, and OpenTelemetry needs an id that is unique within the service.
    pub fn instance_id(instance: Instance) -> String {
        format!("{}/{}", instance.host(), instance.name())
    }

    /// Whether it is a label for which OpenTelemetry has a name.
    pub fn is_usual_label(&self) -> bool {
        matches!(self, Field::Label(key) if LABEL_ATTRIBUTES.iter().any(|it| it.0 == key))
    }

    /// Whether a wrong parent could change its value on some span, or on a root.
    pub(crate) fn rests_on_links(&self, of_root: bool) -> bool {
        use Field::*;
        match self {
            TraceId | RootService | RootName | TraceDuration | Client | Detached => !of_root,
            ParentId | ChildCount | NestedSetLeft | NestedSetRight | NestedSetParent | FirstFailure | FailedWith => {
                true
            }
            _ => Field::OF_TRACE.contains(self),
        }
    }

    /// That of its value, without reading the text of a name.
    #[inline]
    pub(crate) fn fingerprint(&self, node: &Node) -> u64 {
        match self {
            Field::Service => node.placed.span.instance.service().stable_hash(),
            Field::Name => node.placed.span.method.stable_hash(),
            _ => self.read(node).fingerprint(),
        }
    }
}
