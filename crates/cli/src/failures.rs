//! `reqpath failures`: where failures began and where time was added.

use reqpath_api::text::{count, duration, percent, period, rate};
use reqpath_api::v1::{Overview, OverviewQuery};

use crate::remote::Remote;
use crate::terminal::{Page, print_json};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    remote: Remote,
    #[command(flatten)]
    query: OverviewQuery,
    /// How many rows to show of each table
    #[arg(long, default_value_t = 10)]
    limit: usize,
    /// Print the API's whole answer
    #[arg(long)]
    json: bool,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let overview = args.remote.client()?.overview(&args.query).await?;
    if args.json {
        return print_json(&overview);
    }
    let mut page = Page::default();
    finding(&mut page, &overview);
    failures(&mut page, &overview, args.limit);
    slowdowns(&mut page, &overview, args.limit);
    crate::against::show(&mut page, &overview.against, args.limit);
    page.print()
}

fn finding(page: &mut Page, overview: &Overview) {
    let finding = &overview.finding;
    let service = finding.place.as_ref().map_or(String::new(), |place| format!("{} ", place.service));
    page.line(format!("{service}{}. {}", finding.headline, finding.detail));
    let against =
        overview.baseline.as_ref().map_or(String::new(), |before| format!(", against {}", period(before.period)));
    page.line(format!("Period: {}{against}.", period(overview.period)));
    page.note_coverage(&overview.coverage);
}

fn failures(page: &mut Page, overview: &Overview, limit: usize) {
    if overview.failures.is_empty() {
        return;
    }
    page.line("");
    page.row(["FIRST FAILURE", "HOW", "SHARE", "REQUESTS", "RATE", "BEFORE", "EXAMPLE"]);
    for group in overview.failures.iter().take(limit) {
        let address = group.address.as_ref().filter(|&address| *address != group.place.service);
        let at = address.map_or(String::new(), |address| format!(" at {address}"));
        let how = if group.place == group.named { &group.reason } else { &group.fault };
        page.row([
            format!("{}{at}{}", group.place, if group.sure { "" } else { " (not sure)" }),
            how.clone(),
            percent(group.share),
            count(group.requests.round() as u64),
            rate(group.per_second),
            group.baseline_per_second.map_or("-".into(), rate),
            group.examples.first().map_or("-".into(), ToString::to_string),
        ]);
    }
    let left_out = overview.failures.len().saturating_sub(limit) + overview.failures_left_out;
    if left_out > 0 {
        page.line(format!("and {left_out} more"));
    }
}

fn slowdowns(page: &mut Page, overview: &Overview, limit: usize) {
    if overview.slowdowns.is_empty() {
        return;
    }
    page.line("");
    page.row(["MOST ADDED TIME", "SHARE", "ADDED PER REQUEST", "IN ALL"]);
    for slowdown in overview.slowdowns.iter().take(limit) {
        page.row([
            slowdown.place.to_string(),
            percent(slowdown.share),
            duration(slowdown.added_ns),
            duration(slowdown.mean_ns),
        ]);
    }
}
