//! A trace and those linked to it, as one tree in reading order.

use reqpath_failure::explain_first_failure;
use reqpath_records::{Exchange, Kind, MILLISECOND_NS, PlacedSpan, Protocol, SpanId, Trace, TraceId, Trouble};
use reqpath_store::{Operation, critical_path_ns};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::messages::Deliveries;
use super::{Place, SdkSpanView};
use crate::reasons::explain_reason;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TraceView {
    #[schema(value_type = String)]
    pub id: TraceId,
    /// The id that its W3C or B3 headers carried, by which other tracers and the logs know it. Every look-up takes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub propagated_id: Option<TraceId>,
    /// The index in `spans` of this trace's root: zero, unless it is shown inside the trace that caused it.
    pub root: usize,
    /// When `spans[0]` began, in Unix nanoseconds as text. Offsets count from it.
    pub start_ns: String,
    pub start_ms: i64,
    /// The probability that the trace has exactly the right spans and links, where that was estimated. It covers the traces that it caused.
    pub confidence: Option<f32>,
    /// What lowered that most.
    #[serde(default)]
    pub doubt: Option<ReasonView>,
    pub first_failure: Option<FailureView>,
    /// Each before its descendants, and siblings in order of start.
    pub spans: Vec<SpanView>,
    /// This trace, then those that are linked to it by `caused_by` or by a message.
    pub parts: Vec<Part>,
    /// Linked traces may be missing: they are too many, not stored or out of reach, or retention has thinned their time.
    pub parts_left_out: bool,
    /// Spans that SDKs sent under its id, and that fit none of its requests.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_sdk_spans: Vec<SdkSpanView>,
    /// Why it may lack the spans that SDKs sent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sdk_spans_left_out: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Part {
    #[schema(value_type = String)]
    pub id: TraceId,
    /// What is missing. Empty if the trace is complete.
    pub reasons: Vec<ReasonView>,
    /// What it may lack though it is complete. Its confidence allows for these.
    #[serde(default)]
    pub notes: Vec<ReasonView>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReasonView {
    pub code: String,
    pub explanation: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FailureView {
    /// An index into `spans`.
    pub span: usize,
    pub place: Place,
    pub reason: String,
    /// Why this span was chosen.
    pub explanation: String,
    /// The probability that all links from the root down to it are right, and that no failed call is missing there.
    pub confidence: f32,
    /// For a call: the address that it went to, and the service that is known to have been there.
    pub address: Option<String>,
    pub callee: Option<String>,
    /// For the reason `shared_call`: the failed call, which is in another trace.
    pub shared_call: Option<SharedCallView>,
    /// Who is behind it, if the traffic of that time points beyond this span.
    pub culprit: Option<CulpritView>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SharedCallView {
    #[schema(value_type = String)]
    pub span: SpanId,
    /// The trace that holds it, and where that trace's failure began. Null until that is stored, and once it has expired.
    #[schema(value_type = Option<String>)]
    pub trace: Option<TraceId>,
    pub place: Option<Place>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CulpritView {
    pub place: Place,
    pub fault: String,
    pub sure: bool,
    /// Goes on from the culprit's name.
    pub explanation: String,
}

/// How a span is tied to its parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Link {
    Root,
    /// The callee's side of its parent's call.
    Joined,
    /// A call that its parent is believed to have made.
    Inferred,
    /// The root of another trace, which its parent caused but cannot contain.
    Caused,
    /// The root of another trace, which processed the message that its parent sent.
    Queued,
}

/// How a message came to its consumer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct QueueView {
    /// From when it was sent until the consumer began on it, or else was given it.
    pub waited_ns: i64,
    /// The probability that it is its parent's message, and not one with a like body.
    pub confidence: f32,
    /// The same instance was given it before, or another of its service that then failed or never finished.
    pub redelivered: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SpanView {
    #[schema(value_type = String)]
    pub id: SpanId,
    /// An index into `parts`.
    pub part: usize,
    /// An index into `spans`.
    pub parent: Option<usize>,
    pub link: Link,
    /// On an inferred link: the probability that it is right.
    pub confidence: Option<f32>,
    /// On an inferred link, if the call's SDK has sent its parents: whether those name the same request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sdk_agrees: Option<bool>,
    /// On a queued link.
    pub queue: Option<QueueView>,
    /// Other likely parents, best first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub runners_up: Vec<RunnerUpView>,
    /// `server` or `client`.
    #[schema(value_type = String)]
    pub kind: Kind,
    pub host: String,
    pub service: String,
    pub instance: String,
    /// Its instance's, but for `host`.
    #[serde(default, skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    pub labels: std::collections::BTreeMap<String, String>,
    pub method: String,
    /// After clock correction.
    pub offset_ns: i64,
    /// Null if no end was seen.
    pub duration_ns: Option<i64>,
    /// Pairs of offsets between which its request waited for this span alone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub critical: Vec<[i64; 2]>,
    /// As recorded: Unix nanoseconds on the host's clock, as text.
    pub raw_start_ns: String,
    pub raw_end_ns: Option<String>,
    /// The raw start minus the corrected one.
    pub clock_offset_ns: i64,
    pub local: String,
    pub peer: String,
    /// The Kubernetes Service that had a call's `peer` address at the time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer_service: Option<String>,
    pub status: u16,
    /// What went wrong, if anything: `error`, `rejected`, `throttled`, `refused`, `unreachable`, `dropped`, `gave_up`
    /// or `no_end`.
    pub trouble: Option<String>,
    /// Null if the outcome was not seen.
    pub error: Option<bool>,
    /// A call to a peer with no agent.
    pub unobserved_beyond: bool,
    /// Its protocol could not be read.
    pub opaque: bool,
    /// As the agent read it, such as `http1` or `postgresql`.
    pub protocol: Option<String>,
    /// Unless it is a plain call: `send`, `process`, `wait`, `one_way`, `connect`, `handshake` or `unread`.
    pub exchange: Option<String>,
    /// A query's text, without its literals and comments.
    pub statement: Option<String>,
    /// The trace id in its W3C or B3 header.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub propagated_id: Option<TraceId>,
    /// Zero if unknown.
    pub req_bytes: u32,
    pub resp_bytes: u32,
    /// What an OpenTelemetry SDK sent of this request, depth first. More may come after the trace is final.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sdk_spans: Vec<SdkSpanView>,
    /// Where its logs are, if the cluster has a link for that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub logs: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RunnerUpView {
    #[schema(value_type = String)]
    pub parent: SpanId,
    pub confidence: f32,
}

/// A span of the family: its trace, and its index there.
type At = (usize, usize);

impl TraceView {
    /// The first trace is the one asked for.
    pub(super) fn of(family: &[Trace], deliveries: &Deliveries, is_cut: bool) -> Self {
        let order = reading_order(family, deliveries);
        let (top, _) = order[0].0;
        let origin_ns = family[top].root().start_ns;
        let index_of: FxHashMap<At, usize> = order.iter().enumerate().map(|(index, &(at, _))| (at, index)).collect();
        let mut spans: Vec<_> = (order.iter())
            .map(|&((part, span), parent)| SpanView::of(&family[part].spans[span], part, parent, origin_ns))
            .collect();
        for (index, &((part, span), parent)) in order.iter().enumerate() {
            let process = &family[part].spans[span].span;
            if let Some((delivery, send)) = deliveries.get(&process.id).zip(parent) {
                let lag_ns = 1000 * i64::from(process.facts.start_lag_us.unwrap_or(0));
                let waited_ns =
                    spans[index].offset_ns.saturating_sub(spans[send].offset_ns).saturating_add(lag_ns).max(0);
                let queue = QueueView { waited_ns, confidence: delivery.confidence, redelivered: delivery.is_repeat };
                if let Some(name) = spans[send].method.strip_prefix(Exchange::Send.word()).filter(|it| !it.is_empty()) {
                    spans[index].method = format!("{}{name}", Exchange::Process.word());
                }
                (spans[index].link, spans[index].queue) = (Link::Queued, Some(queue));
            }
        }
        let asked = &family[0];
        let (awaited, indexes) = awaited(family, &order, index_of[&(0, 0)]);
        for (span, times_ns) in critical_stretches(&awaited) {
            spans[indexes[span]].critical.push(times_ns.map(|time_ns| time_ns.saturating_sub(origin_ns)));
        }
        let first_failure = asked.first_failure.map(|failure| FailureView {
            span: index_of[&(0, failure.span as usize)],
            place: Operation::of(&asked.spans[failure.span as usize].span).into(),
            reason: failure.reason.to_string(),
            explanation: explain_first_failure(failure.reason, asked.spans[failure.span as usize].span.kind).into(),
            confidence: failure.confidence,
            address: Some(&asked.spans[failure.span as usize].span)
                .filter(|it| it.kind == Kind::Client)
                .map(|call| call.peer.to_string()),
            callee: None,
            shared_call: failure.shared_call.map(|span| SharedCallView { span, trace: None, place: None }),
            culprit: None,
        });
        // A trace is sealed without the work that outlives it, so its own confidence says nothing of that.
        let caused = caused_parts(&spans, index_of[&(0, 0)]);
        let rated = Vec::from_iter(caused.filter_map(|part| Some((family[part].confidence?, family[part].doubt))));
        let doubt = rated.iter().min_by(|a, b| a.0.total_cmp(&b.0)).map_or(asked.doubt, |it| it.1);
        let all_spans: usize = family.iter().map(|trace| trace.spans.len()).sum();
        TraceView {
            id: asked.id,
            propagated_id: asked.propagated_id(),
            root: index_of[&(0, 0)],
            start_ns: origin_ns.to_string(),
            start_ms: origin_ns.div_euclid(MILLISECOND_NS),
            confidence: asked.confidence.map(|_| rated.iter().map(|it| it.0).product()),
            doubt: doubt.map(|it| ReasonView { code: it.word().into(), explanation: it.explanation().into() }),
            first_failure,
            other_sdk_spans: Vec::new(),
            sdk_spans_left_out: None,
            parts: family.iter().map(Part::of).collect(),
            parts_left_out: is_cut || family[top].caused_by.is_some() || spans.len() < all_spans,
            spans,
        }
    }
}

/// Each span with its parent's position, depth first. It uses no recursion, since a trace may be very deep.
fn reading_order(family: &[Trace], deliveries: &Deliveries) -> Vec<(At, Option<usize>)> {
    let all =
        || (family.iter().enumerate()).flat_map(|(part, trace)| (0..trace.spans.len()).map(move |span| (part, span)));
    let placed = |(part, span): At| &family[part].spans[span];
    let by_id: FxHashMap<SpanId, At> = all().map(|at| (placed(at).span.id, at)).collect();
    let cause_of = |part: usize| {
        let send = deliveries.get(&family[part].root().span.id).map(|delivery| delivery.send);
        by_id.get(&send.or(family[part].caused_by.map(|cause| cause.span))?).copied()
    };

    // Bounded, so that a cycle of causes in a file from elsewhere still ends.
    let ancestry = std::iter::successors(Some(0), |&part| Some(cause_of(part)?.0));
    let top = ancestry.take(family.len()).last().unwrap_or(0);
    let mut children = FxHashMap::<At, Vec<At>>::default();
    for at @ (part, _) in all().filter(|&at| at != (top, 0)) {
        if let Some(parent) = placed(at).parent.map(|span| (part, span as usize)).or_else(|| cause_of(part)) {
            children.entry(parent).or_default().push(at);
        }
    }

    let mut order = Vec::with_capacity(by_id.len());
    let mut stack = vec![((top, 0), None)];
    while let Some((at, parent)) = stack.pop() {
        let mut below = children.remove(&at).unwrap_or_default();
        // A broker's side of a send comes straight after it, whatever the consumers' clocks say.
        below.sort_by_key(|&child| (deliveries.contains_key(&placed(child).span.id), placed(child).start_ns));
        stack.extend(below.into_iter().rev().map(|child| (child, Some(order.len()))));
        order.push((at, parent));
    }
    order
}

/// The part that begins at `root`, and those that it caused. A consumer's work has its message's confidence instead.
fn caused_parts(spans: &[SpanView], root: usize) -> impl Iterator<Item = usize> {
    let mut is_below = vec![false; spans.len()];
    spans.iter().enumerate().filter_map(move |(index, span)| {
        is_below[index] = index == root || span.link != Link::Queued && span.parent.is_some_and(|it| is_below[it]);
        (index == root || is_below[index] && span.link == Link::Caused).then_some(span.part)
    })
}

/// The asked trace with the parts that it waited for, each cut off where its parent gave up, and each span's place in `order`.
/// A call that outlived a request which went well was not waited for, and nor was a message unless its reply ended the send.
fn awaited(family: &[Trace], order: &[(At, Option<usize>)], root: usize) -> (Trace, Vec<usize>) {
    let (mut spans, mut indexes) = (vec![family[0].root().clone()], vec![root]);
    for (index, &((part, span), parent)) in order.iter().enumerate().skip(root + 1) {
        let Some(parent) = parent.and_then(|parent| indexes.binary_search(&parent).ok()) else { continue };
        let (placed, above) = (&family[part].spans[span], &spans[parent]);
        let is_left_behind = span == 0 && placed.span.kind == Kind::Client && Trouble::of(&above.span).is_none();
        let is_replied = placed.span.facts.protocol == Some(Protocol::Nats) && placed.last_ns() <= above.last_ns();
        let is_left_behind = is_left_behind || (placed.span.exchange() == Exchange::Process && !is_replied);
        if part == 0 || !is_left_behind && placed.start_ns < above.last_ns() {
            let end_ns =
                if part == 0 { placed.end_ns } else { Some(placed.end_ns.unwrap_or(i64::MAX).min(above.last_ns())) };
            spans.push(PlacedSpan { parent: Some(parent as u32), end_ns, ..placed.clone() });
            indexes.push(index);
        }
    }
    (Trace { spans, reasons: Vec::new(), notes: Vec::new(), ..family[0] }, indexes)
}

/// When each span of the critical path had no child on that path running.
fn critical_stretches(trace: &Trace) -> Vec<(usize, [i64; 2])> {
    let mut is_on_path: Vec<bool> = critical_path_ns(trace).into_iter().map(|own_ns| own_ns > 0).collect();
    let mut awaited = Vec::new();
    for (index, placed) in trace.spans.iter().enumerate().rev() {
        if let Some(parent) = placed.parent.filter(|_| is_on_path[index]) {
            is_on_path[parent as usize] = true;
            awaited.push((placed.start_ns, placed.last_ns(), parent as usize));
        }
    }
    awaited.sort_unstable();
    let mut resumed_ns: Vec<i64> = trace.spans.iter().map(|placed| placed.start_ns).collect();
    let mut stretches = Vec::new();
    for (start_ns, end_ns, parent) in awaited {
        stretches.push((parent, [std::mem::replace(&mut resumed_ns[parent], end_ns), start_ns]));
    }
    let on_path = (0..trace.spans.len()).filter(|&index| is_on_path[index]);
    stretches.extend(on_path.map(|index| (index, [resumed_ns[index], trace.spans[index].last_ns()])));
    stretches.retain(|(_, [from_ns, until_ns])| from_ns < until_ns);
    stretches
}

impl Part {
    fn of(trace: &Trace) -> Self {
        let [reasons, notes] = [&trace.reasons, &trace.notes].map(|all| {
            all.iter().map(|&it| ReasonView { code: it.to_string(), explanation: explain_reason(it) }).collect()
        });
        Part { id: trace.id, reasons, notes }
    }
}

impl SpanView {
    fn of(placed: &PlacedSpan, part: usize, parent: Option<usize>, origin_ns: i64) -> Self {
        let span = &placed.span;
        let link = match (parent, placed.parent, span.kind) {
            (None, ..) => Link::Root,
            (Some(_), None, _) => Link::Caused,
            (Some(_), Some(_), Kind::Server) => Link::Joined,
            (Some(_), Some(_), Kind::Client) => Link::Inferred,
        };
        let runners_up = placed.inference.iter().flat_map(|inference| &inference.runners_up);
        SpanView {
            id: span.id,
            part,
            parent,
            link,
            queue: None,
            confidence: placed.inference.as_ref().map(|inference| inference.confidence),
            runners_up: runners_up
                .map(|other| RunnerUpView { parent: other.parent, confidence: other.confidence })
                .collect(),
            kind: span.kind,
            host: span.instance.host().to_string(),
            service: span.instance.service().to_string(),
            instance: span.instance.name().to_string(),
            labels: span.member().labels().skip(1).map(|(key, value)| (key.into(), value.into())).collect(),
            method: span.method.to_string(),
            offset_ns: placed.start_ns.saturating_sub(origin_ns),
            duration_ns: placed.end_ns.map(|end_ns| end_ns.saturating_sub(placed.start_ns)),
            critical: Vec::new(),
            raw_start_ns: span.start_ns.to_string(),
            raw_end_ns: span.end_ns.map(|end_ns| end_ns.to_string()),
            clock_offset_ns: span.start_ns.saturating_sub(placed.start_ns),
            local: span.local.to_string(),
            peer: span.peer.to_string(),
            peer_service: None,
            status: span.status,
            trouble: Trouble::of(span).map(|trouble| trouble.code().into()),
            error: span.error,
            unobserved_beyond: placed.unobserved_beyond,
            opaque: span.opaque,
            protocol: span.facts.protocol.map(|it| it.word().into()),
            exchange: span.facts.exchange.map(|it| it.word().into()),
            statement: span.facts.statement.map(|it| it.to_string()),
            propagated_id: span.facts.trace_context.trace(),
            req_bytes: span.req_bytes,
            resp_bytes: span.resp_bytes,
            sdk_agrees: None,
            sdk_spans: Vec::new(),
            logs: None,
        }
    }
}
