//! `reqpath trace`: one trace as a tree.

use std::collections::HashSet;

use reqpath_api::text::{chance, counted, duration, time};
use reqpath_api::v1::{Link, QueueView, SdkSpanView, SpanView, TraceView};
use reqpath_records::{Breakdown, Kind, TraceId};

use crate::remote::Remote;
use crate::terminal::{Page, print_json};

/// Deeper spans are drawn with their nearest levels only, and their depth as a number.
const DRAWN_LEVELS_MAX: usize = 24;
const UNSURE_BELOW: f32 = 0.9;

#[derive(clap::Args)]
pub struct Args {
    /// The trace's id, as `search` and `failures` print it, or that of its W3C or B3 header
    #[arg(value_parser = parse_id)]
    id: TraceId,
    #[command(flatten)]
    remote: Remote,
    /// Print the API's answer
    #[arg(long)]
    json: bool,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let trace = args.remote.client()?.tree(args.id).await?;
    if args.json { print_json(&trace) } else { page(&trace).print() }
}

/// B3's may have 16 digits.
fn parse_id(text: &str) -> Result<TraceId, String> {
    if text.len() == 16 { format!("{text:0>32}").parse() } else { text.parse() }
}

fn page(trace: &TraceView) -> Page {
    let mut page = Page::default();
    page.line(format!(
        "Trace {} began at {}, with {}.",
        trace.id,
        time(trace.start_ms),
        counted(trace.spans.len() as u64, "span")
    ));
    if let Some(id) = trace.propagated_id {
        page.line(format!("Other tracers and the logs know it as {id}."));
    }
    if let Some(confidence) = trace.confidence {
        let doubt = trace.doubt.as_ref().filter(|_| confidence < UNSURE_BELOW);
        let why = doubt.map_or(String::new(), |doubt| format!(" {}", doubt.explanation));
        page.line(format!("It is {} sure to have exactly the right calls.{why}", chance(confidence)));
    }
    if let Some(first) = &trace.first_failure {
        let callee = first.callee.as_ref().map_or(String::new(), |callee| format!("{callee} at "));
        let to = first.address.as_ref().map_or(String::new(), |address| format!(" to {callee}{address}"));
        let sure = chance(first.confidence);
        let lead_in = if first.shared_call.is_some() { "Failed with others" } else { "First failure" };
        page.line(format!("{lead_in}: {}{to}, {sure} sure. {}", first.place, first.explanation));
        if let Some((holder, place)) = first.shared_call.as_ref().and_then(|it| Some((it.trace?, &it.place))) {
            let began = place.as_ref().map_or(String::new(), |place| format!(", whose failure began at {place}"));
            page.line(format!("That call is in trace {holder}{began}."));
        }
        if let Some(culprit) = &first.culprit {
            let lead_in = if culprit.sure { "Behind it" } else { "Perhaps behind it" };
            page.line(format!("{lead_in}: {} {}.", culprit.place.service, culprit.explanation));
        }
    }
    for reason in &trace.parts[0].reasons {
        page.line(format!("Incomplete: {}", reason.explanation));
    }
    for note in &trace.parts[0].notes {
        page.line(format!("Note: {}", note.explanation));
    }
    if trace.root > 0 {
        let top = &trace.parts[trace.spans[0].part];
        page.line(format!("It is shown inside trace {}, which led to it.", top.id));
    }
    if trace.parts_left_out {
        page.line("Linked traces may be missing: they are too many, expired or out of reach.");
    }
    trace.sdk_spans_left_out.iter().for_each(|cause| page.line(format!("This may be partial: {cause}.")));
    let noted = &trace.spans[trace.first_failure.as_ref().map_or(trace.root, |first| first.span)];
    noted.logs.iter().for_each(|link| page.line(format!("Logs of {}: {link}", noted.service)));
    page.line("");
    page.row(["SPAN", "START", "TOOK", "STATUS", "NOTES"]);
    let delivered = HashSet::<usize>::from_iter(trace.spans.iter().filter_map(|it| it.queue.as_ref().and(it.parent)));
    for (index, (span, branches)) in trace.spans.iter().zip(branches(&trace.spans)).enumerate() {
        let is_first_failure =
            trace.first_failure.as_ref().is_some_and(|first| first.span == index && first.shared_call.is_none());
        let name = if span.kind == Kind::Server { &span.service } else { "→" };
        page.row([
            format!("{branches}{name} {}", span.method),
            duration(span.offset_ns),
            span.duration_ns.map_or("no end".into(), duration),
            status(span.status),
            notes(span, is_first_failure, delivered.contains(&index)),
        ]);
        let trunk = branches.replace('├', "│").replace('└', " ");
        let has_calls = trace.spans.get(index + 1).is_some_and(|next| next.parent == Some(index));
        sdk_rows(&mut page, &span.sdk_spans, &(trunk + if has_calls { "│ " } else { "  " }));
    }
    if !trace.other_sdk_spans.is_empty() {
        page.line("Spans from SDKs that fit none of its requests:");
        sdk_rows(&mut page, &trace.other_sdk_spans, "");
    }
    page
}

fn sdk_rows(page: &mut Page, spans: &[SdkSpanView], trunk: &str) {
    for span in spans {
        let exceptions = Vec::from_iter(span.exceptions()).join("; ");
        page.row([
            format!("{trunk}{}· {}", "  ".repeat(span.depth.min(DRAWN_LEVELS_MAX)), span.name),
            duration(span.offset_ns),
            duration(span.duration_ns),
            if span.failed { "error" } else { "-" }.into(),
            if exceptions.is_empty() { span.status_message.clone() } else { exceptions },
        ]);
    }
}

/// The lines that lead to each span.
fn branches(spans: &[SpanView]) -> Vec<String> {
    let mut last_child = vec![0; spans.len()];
    for (index, span) in spans.iter().enumerate() {
        span.parent.inspect(|&parent| last_child[parent] = index);
    }
    // From below the root down to the current span: each ancestor, and whether a sibling follows it.
    let mut path: Vec<(usize, bool)> = Vec::new();
    let branch = |(index, span): (usize, &SpanView)| {
        let Some(parent) = span.parent else { return String::new() };
        path.truncate(path.iter().rposition(|&(above, _)| above == parent).map_or(0, |at| at + 1));
        let hidden = path.len().saturating_sub(DRAWN_LEVELS_MAX);
        let depth = if hidden > 0 { format!("[{}] ", path.len() + 1) } else { String::new() };
        let trunk: String = path[hidden..].iter().map(|&(_, goes_on)| if goes_on { "│ " } else { "  " }).collect();
        let goes_on = last_child[parent] != index;
        path.push((index, goes_on));
        format!("{depth}{trunk}{}", if goes_on { "├ " } else { "└ " })
    };
    spans.iter().enumerate().map(branch).collect()
}

fn status(status: u16) -> String {
    match Breakdown::of(status) {
        Some(breakdown) => breakdown.word().into(),
        None if status == 0 => "-".into(),
        None => status.to_string(),
    }
}

fn queueing(queue: &QueueView) -> String {
    let again = if queue.redelivered { "delivered again, " } else { "" };
    let like =
        (queue.confidence < UNSURE_BELOW).then(|| format!(", {} sure among like messages", chance(queue.confidence)));
    format!("{again}{} in the queue{}", duration(queue.waited_ns), like.unwrap_or_default())
}

fn notes(span: &SpanView, is_first_failure: bool, is_delivered: bool) -> String {
    let unsure = span.confidence.filter(|&confidence| confidence < UNSURE_BELOW);
    let is_unanswered = span.kind == Kind::Client
        && matches!(span.trouble.as_deref(), Some("refused" | "unreachable" | "dropped" | "gave_up"));
    let [is_send, is_process] = ["send", "process"].map(|word| span.exchange.as_deref() == Some(word));
    let peer = span.peer_service.as_ref().unwrap_or(&span.peer);
    let notes = [
        is_first_failure.then(|| "FIRST FAILURE".into()),
        (span.error == Some(true) && !is_first_failure).then(|| "failed".into()),
        unsure.map(|confidence| format!("link {} sure", chance(confidence))),
        (span.sdk_agrees == Some(true) && unsure.is_some()).then(|| "confirmed by its SDK".into()),
        (span.sdk_agrees == Some(false)).then(|| "its SDK names another request".into()),
        (span.link == Link::Caused).then(|| "detached".into()),
        span.queue.as_ref().map(queueing),
        (is_process && span.queue.is_none()).then(|| "its send was not found".into()),
        (is_send && span.kind == Kind::Client && !is_delivered).then(|| "no consumer found".into()),
        (span.error.is_none() && span.duration_ns.is_some() && !is_process).then(|| "outcome hidden".into()),
        (is_unanswered && !span.unobserved_beyond).then(|| format!("no answer from {peer}")),
        (span.unobserved_beyond && !is_delivered).then(|| format!("not observed beyond {peer}")),
        span.statement.clone().filter(|_| span.kind == Kind::Client || span.parent.is_none()),
    ];
    notes.into_iter().flatten().collect::<Vec<String>>().join(", ")
}
