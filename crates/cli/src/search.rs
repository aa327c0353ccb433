//! `reqpath search`: traces by id, label, service, method, time, duration and outcome.

use reqpath_api::text::{count, duration, period, time};
use reqpath_api::v1::{Order, Selection, TraceSummary};
use reqpath_records::FirstFailure;

use crate::remote::Remote;
use crate::terminal::{Page, print_json};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    remote: Remote,
    /// How many traces to show, at most 2,000
    #[arg(long, default_value_t = 20)]
    limit: usize,
    /// Show the slowest, and not the newest
    #[arg(long)]
    slowest: bool,
    /// Print the API's answer
    #[arg(long)]
    json: bool,
    #[command(flatten, next_help_heading = "Which traces (of the last 15 minutes, unless --since or --id is given)")]
    selection: Selection,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let found = args
        .remote
        .client()?
        .search(&Selection { limit: Some(args.limit), order: args.slowest.then_some(Order::Slowest), ..args.selection })
        .await?;
    if args.json {
        return print_json(&found);
    }
    let mut page = Page::default();
    if let Some(absence) = &found.absence {
        page.line(absence.explanation.clone());
    } else if found.traces.is_empty() {
        page.line(format!("No trace from {} matches.", period(found.period)));
    } else {
        page.row(["TRACE", "START", "DURATION", "SPANS", "REQUEST", "OUTCOME"]);
    }
    for trace in &found.traces {
        let took = trace.duration_ns.map_or("-".into(), duration);
        page.row([
            trace.trace_id.to_string(),
            time(trace.start_ms),
            took,
            count(trace.spans.into()),
            trace.entry.to_string(),
            outcome(trace),
        ]);
    }
    if found.next.is_some() {
        page.line("Older traces may match too: raise --limit, or give --until.");
    }
    page.note_coverage(&found.coverage);
    page.print()
}

pub fn outcome(trace: &TraceSummary) -> String {
    let failure = trace.first_failure.as_ref().map(|failure| match failure.reason.as_str() {
        FirstFailure::SHARED_CALL => format!("failed with a call that {} shared with other requests", failure.place),
        reason => format!("failed in {} ({reason})", failure.place),
    });
    let notes = [failure, (!trace.complete).then(|| "incomplete".into()), trace.detached.then(|| "detached".into())];
    notes.into_iter().flatten().reduce(|all, note| format!("{all}, {note}")).unwrap_or("ok".into())
}
