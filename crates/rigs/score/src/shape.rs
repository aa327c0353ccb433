//! The promises that every trace must keep, however accurate it is.

use reqpath_records::{Kind, Span, SpanId};
use rustc_hash::FxHashMap;

use crate::{AnswerSpan, AnswerTrace, Key};

type Spans<'a> = FxHashMap<SpanId, &'a AnswerSpan>;

/// Wide enough for any two times in a file.
fn between(from_ns: i64, until_ns: i64) -> i128 {
    i128::from(until_ns) - i128::from(from_ns)
}

/// Correcting a clock's rate may change an interval by a thousandth.
fn is_altered(length_ns: i128, recorded_ns: i128) -> bool {
    (length_ns - recorded_ns).abs() * 1000 > 1_000_000 + recorded_ns.abs()
}

/// Whether `parent` could hold `child`. The two sides of a call have different clocks, so only durations compare.
pub fn fits(child: &Span, parent: &Span) -> bool {
    let (Some(child_end_ns), Some(parent_end_ns)) = (child.end_ns, parent.end_ns) else { return false };
    if parent.failed() && parent.kind == Kind::Client {
        return false;
    }
    match child.kind {
        Kind::Server => (0..=between(parent.start_ns, parent_end_ns)).contains(&between(child.start_ns, child_end_ns)),
        Kind::Client => [parent.start_ns, child.start_ns, child_end_ns, parent_end_ns].is_sorted(),
    }
}

/// Calls `check` with each fault's name and whether it is present. A key that `is_share` lacks some real spans.
pub fn check_trace(trace: &AnswerTrace, key: &Key, is_share: bool, check: &mut impl FnMut(&'static str, bool)) {
    let spans: Spans = trace.spans.iter().map(|span| (span.id, span)).collect();
    let incomplete = trace.state == "incomplete";
    check("unknown state", !incomplete && !trace.is_complete());
    check("incomplete without a reason", incomplete && trace.reasons.as_ref().is_none_or(Vec::is_empty));
    check("first failure outside the trace", trace.first_failure.is_some_and(|id| !spans.contains_key(&id)));
    let caller = trace.caused_by.and_then(|id| key.span(id));
    let is_misnamed = |id| (caller.is_none() && !is_share) || spans.contains_key(&id);
    check("caused_by names no span of another trace", trace.caused_by.is_some_and(is_misnamed));
    check("not a tree", !is_tree(&spans));
    let confidences = spans.values().map(|span| span.confidence);
    let mut confidences = confidences.chain([trace.confidence, trace.first_failure_confidence]).flatten();
    check("confidence outside 0 to 1", confidences.any(|confidence| !(0.0..=1.0).contains(&confidence)));
    for span in spans.values() {
        let record = key.span(span.id);
        check("span that is not in the input", record.is_none() && !is_share);
        check("duration altered", record.is_some_and(|record| has_altered_duration(span, record)));
        let unread = record.filter(|record| record.opaque);
        let read_end = unread.and_then(|record| other_ends(span, record, &spans, key).find(|other| !other.opaque));
        check("span altered", record.is_some_and(|record| !repeats(span, record, read_end)));
        if let Some(parent) = span.parent.and_then(|id| spans.get(&id)) {
            check_link(span, record, parent, key, check);
        }
        if let (None, Some(root), Some(caller)) = (span.parent, record, caller) {
            check("detached from a parent that could hold it", trace.is_complete() && fits(root, caller));
        }
    }
}

/// The records of the spans that the trace gives as the other side of this one's call.
fn other_ends<'a>(
    span: &'a AnswerSpan,
    record: &'a Span,
    spans: &'a Spans,
    key: &'a Key,
) -> impl Iterator<Item = &'a Span> {
    let is_joined = |other: &&&AnswerSpan| match record.kind {
        Kind::Client => other.parent == Some(span.id),
        Kind::Server => span.parent == Some(other.id),
    };
    spans.values().filter(is_joined).filter_map(|other| key.span(other.id))
}

/// An end that was not read may take the name of one that was, and its outcome if it has none.
fn repeats(span: &AnswerSpan, record: &Span, read_end: Option<&Span>) -> bool {
    let names = [record.instance.host(), record.instance.service(), record.instance.name()];
    let has_name = |of: &Span| span.method.is_none_or(|method| method == of.method);
    let has_outcome =
        |of: &Span| span.status.is_none_or(|it| it == of.status) && span.error.is_none_or(|it| it == of.error);
    [span.host, span.service, span.instance]
        .into_iter()
        .zip(names)
        .all(|(given, name)| given.is_none_or(|it| it == name))
        && span.kind.is_none_or(|kind| kind == record.kind)
        && (has_name(record) || read_end.is_some_and(has_name))
        && (has_outcome(record) || (record.error.is_none() && read_end.is_some_and(has_outcome)))
}

fn has_altered_duration(span: &AnswerSpan, record: &Span) -> bool {
    let Some(recorded_end_ns) = record.end_ns else { return false };
    let recorded_ns = between(record.start_ns, recorded_end_ns).max(0);
    span.end_ns.is_none_or(|end_ns| is_altered(between(span.start_ns, end_ns), recorded_ns))
}

fn check_link(
    span: &AnswerSpan,
    record: Option<&Span>,
    parent: &AnswerSpan,
    key: &Key,
    check: &mut impl FnMut(&'static str, bool),
) {
    let ends_later = parent.end_ns.is_some_and(|end_ns| span.end_ns.unwrap_or(span.start_ns) > end_ns);
    check("child outside its parent", span.start_ns < parent.start_ns || ends_later);
    let Some(call) = record.filter(|record| record.kind == Kind::Client) else { return };
    let Some(request) = key.span(parent.id) else { return };
    check("inferred link without a confidence", span.confidence.is_none());
    let process = |span: &Span| (span.instance.host(), span.instance.name());
    let is_foreign = request.kind != Kind::Server || process(call) != process(request);
    check("call whose parent is not a request of its own instance", is_foreign);
    let moved = is_altered(between(parent.start_ns, span.start_ns), between(request.start_ns, call.start_ns));
    check("call moved against its parent", moved);
}

fn is_tree(spans: &Spans) -> bool {
    let mut links: Vec<(Option<SpanId>, SpanId)> = spans.values().map(|span| (span.parent, span.id)).collect();
    links.sort_unstable();
    let children = |parent: Option<SpanId>| {
        let from_first = &links[links.partition_point(|link| link.0 < parent)..];
        from_first.iter().take_while(move |link| link.0 == parent).map(|link| link.1)
    };
    let mut unvisited: Vec<SpanId> = children(None).collect();
    let (roots, mut reached) = (unvisited.len(), 0);
    while let Some(id) = unvisited.pop() {
        reached += 1;
        unvisited.extend(children(Some(id)));
    }
    roots == 1 && reached == spans.len()
}
