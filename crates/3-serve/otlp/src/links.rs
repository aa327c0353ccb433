//! Links between a message's `send` and its `process`. They are in different traces, and either may be final first, so
//! the one that is exported later links to the other.

use opentelemetry_proto::tonic::trace::v1::span::Link;
use reqpath_records::{Exchange, Fingerprint, MessageEnd, SpanId, Trace, TraceId};
use rustc_hash::FxHashMap;

use crate::span_id;

/// At least this many of the latest keys are remembered, and at most twice as many besides one page's: about 70 MB.
const KEYS_KEPT: usize = 200_000;
/// Of one message, before its send has come.
const CONSUMERS_MAX: usize = 16;

#[derive(Clone, Copy)]
struct End {
    trace: TraceId,
    span: SpanId,
    message: MessageEnd,
    is_send: bool,
}

/// For some traces' spans.
#[derive(Default)]
pub struct Links(FxHashMap<SpanId, Vec<End>>);

/// In two generations. A key with no ends has had several sends, as like bodies do, and gives no link.
#[derive(Default)]
pub struct Messages([FxHashMap<Fingerprint, Vec<End>>; 2]);

impl End {
    fn fits(&self, other: &End) -> bool {
        let [send, process] = if self.is_send { [self, other] } else { [other, self] };
        self.is_send != other.is_send && send.message.may_reach(&process.message)
    }
}

fn ends_of(traces: &[Trace], are_sends: bool) -> impl Iterator<Item = (Fingerprint, End)> {
    let spans = traces.iter().flat_map(|trace| trace.spans.iter().map(move |placed| (trace, placed)));
    let spans = spans.filter(|(_, placed)| placed.message_keys().next().is_some());
    spans.flat_map(move |(trace, placed)| {
        let is_send = placed.span.facts.exchange != Some(Exchange::Process);
        let end = End {
            trace: trace.propagated_id().unwrap_or(trace.id),
            span: placed.span.id,
            message: MessageEnd::of(&placed.span),
            is_send,
        };
        placed.message_keys().filter(move |_| is_send == are_sends).map(move |key| (key, end))
    })
}

impl Messages {
    /// Where both ends are among these traces, the `process` has the link.
    pub fn link(&mut self, traces: &[Trace]) -> Links {
        if self.0[0].len() >= KEYS_KEPT {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        let mut links = Links::default();
        for are_sends in [true, false] {
            ends_of(traces, are_sends).for_each(|(key, end)| self.note(key, end));
            for (key, end) in ends_of(traces, are_sends) {
                for &other in self.0[0][&key].iter().filter(|other| other.fits(&end)) {
                    links.0.entry(end.span).or_default().push(other);
                }
            }
        }
        links
    }

    fn note(&mut self, key: Fingerprint, end: End) {
        let ends = match self.0.iter_mut().find_map(|generation| generation.remove(&key)) {
            None => vec![end],
            Some(ends) if ends.is_empty() || end.is_send && ends.iter().any(|it| it.is_send) => Vec::new(),
            Some(ends) if !end.is_send && ends.len() >= CONSUMERS_MAX => ends,
            Some(ends) => [&ends[..], &[end]].concat(),
        };
        self.0[0].insert(key, ends);
    }
}

impl Links {
    pub(crate) fn of(&self, span: SpanId) -> Vec<Link> {
        let link = |end: &End| Link {
            trace_id: end.trace.0.to_be_bytes().to_vec(),
            span_id: span_id(end.span).0.to_be_bytes().to_vec(),
            ..Link::default()
        };
        self.0.get(&span).into_iter().flatten().map(link).collect()
    }
}

#[cfg(test)]
mod tests {
    use reqpath_records::{Instance, Kind, PlacedSpan, Span};

    use super::*;
    use crate::{resource_spans, spans_of};

    fn trace((id, method, key): (u8, &str, u64)) -> Trace {
        let (kind, exchange) =
            if method.starts_with("send") { (Kind::Client, Exchange::Send) } else { (Kind::Server, Exchange::Process) };
        let mut span = Span::new(SpanId(id.into()), Instance::named("host", "app", "app-1"), kind, method.into(), 0);
        (span.facts.exchange, span.facts.message_key) = (Some(exchange), Some(Fingerprint::of(key)));
        let (parent, start_ns, end_ns, inference, unobserved_beyond, callee) = Default::default();
        let spans = vec![PlacedSpan { span, parent, start_ns, end_ns, inference, unobserved_beyond, callee }];
        let (sealed_ns, confidence, reasons, notes, caused_by, first_failure) = Default::default();
        Trace {
            id: TraceId(100 + u128::from(id)),
            sealed_ns,
            confidence,
            doubt: None,
            reasons,
            notes,
            caused_by,
            first_failure,
            spans,
        }
    }

    /// Each link of the export, by the ids of its spans.
    fn links(pages: &[&[(u8, &str, u64)]]) -> Vec<(u8, u8)> {
        let (mut messages, mut found) = (Messages::default(), Vec::new());
        for page in pages {
            let traces = Vec::from_iter(page.iter().copied().map(trace));
            for span in &resource_spans(spans_of(&traces), &messages.link(&traces))[0].scope_spans[0].spans {
                assert!(span.links.iter().all(|link| link.trace_id[15] == 100 + link.span_id[7]));
                found.extend(span.links.iter().map(|link| (span.span_id[7], link.span_id[7])));
            }
        }
        found
    }

    #[test]
    fn the_end_that_comes_later_links_to_the_other() {
        let (send, process, again) = ((1, "send jobs", 7), (2, "process jobs", 7), (3, "process", 7));
        assert_eq!(links(&[&[process, send], &[again]]), [(2, 1), (3, 1)]);
        assert_eq!(links(&[&[process], &[again], &[send]]), [(1, 2), (1, 3)]);
    }

    #[test]
    fn like_bodies_and_other_topics_get_no_link() {
        let (send, like) = ((1, "send jobs", 7), (2, "send jobs", 7));
        assert_eq!(links(&[&[send, (3, "process jobs", 7), like], &[(4, "process jobs", 7), (5, "send jobs", 7)]]), []);
        assert_eq!(links(&[&[send, (3, "process mail", 7), (4, "process jobs", 8)]]), []);
    }
}
