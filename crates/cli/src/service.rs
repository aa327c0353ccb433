//! `reqpath service`: one service's routes, statements, instances, versions, callers and callees.

use reqpath_api::text::{count, duration, percent, period};
use reqpath_api::v1::{ServiceQuery, ServiceRow, ServiceRows, StatusCount};

use crate::against::{self, figures};
use crate::remote::Remote;
use crate::terminal::{Page, print_json};

const STATUSES_SHOWN: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    /// Its name, or the address of a peer with no agent
    name: String,
    #[command(flatten)]
    remote: Remote,
    #[command(flatten)]
    query: ServiceQuery,
    /// How many rows to show of each table
    #[arg(long, default_value_t = 10)]
    limit: usize,
    /// Print the API's whole answer, which has each row over time
    #[arg(long)]
    json: bool,
}

fn cells(ServiceRow { name, detail, traffic, refusals, statuses, .. }: &ServiceRow) -> [String; 6] {
    let name = detail.as_ref().map_or(name.clone(), |detail| format!("{name} {detail}"));
    let name = if *refusals > 0 { format!("{name} (refused connections)") } else { name };
    let [rate, failed, median, slow] = figures(traffic);
    let share = |calls: u64| percent(calls as f64 / traffic.calls.max(1) as f64);
    let statuses = statuses.iter().take(STATUSES_SHOWN).map(|StatusCount { status, class, calls }| {
        format!("{}{status} ({})", if class == "grpc" { "gRPC " } else { "" }, share(*calls))
    });
    [name, rate, failed, median, slow, Vec::from_iter(statuses).join(", ")]
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let service = args.remote.client()?.service(&args.name, &args.query).await?;
    if args.json {
        return print_json(&service);
    }
    let mut page = Page::default();
    page.line(match (&service.requests, service.by_callers) {
        (None, _) if service.calls.rows.is_empty() => {
            format!("Nothing was seen of {}, {}.", args.name, period(service.period))
        }
        (_, true) => format!("{}, {}, as its callers saw it.", args.name, period(service.period)),
        _ => format!("{}, {}.", args.name, period(service.period)),
    });
    page.note_coverage(&service.coverage);
    let all = ServiceRows { rows: Vec::from_iter(service.requests), left_out: 0 };
    let tables = [
        ("ALL REQUESTS", all),
        ("ROUTE", service.routes),
        ("VERSION", service.versions),
        ("INSTANCE", service.instances),
        ("CALLER", service.callers),
        ("CALL", service.calls),
    ];
    for (title, ServiceRows { rows, left_out }) in tables.into_iter().filter(|(_, table)| !table.rows.is_empty()) {
        page.line("");
        page.row([title, "RATE", "FAILED", "MEDIAN", "99TH", "OTHER THAN OK"]);
        rows.iter().take(args.limit).for_each(|row| page.row(cells(row)));
        page.note_more(rows.len() + left_out, args.limit.min(rows.len()));
    }
    if !service.strains.is_empty() {
        page.line("");
        page.row(["STRAINED INSTANCE", "STARTS", "SHARE OF ITS REQUESTS"]);
    }
    for it in service.strains.into_iter().take(args.limit) {
        let shares = it.shares.iter().map(|(word, &share)| format!("{} {}", word.replace('_', " "), percent(share)));
        page.row([format!("{} on {}", it.instance, it.host), it.starts.to_string(), Vec::from_iter(shares).join(", ")]);
    }
    if !service.statements.is_empty() {
        page.line("");
        page.row(["SAMPLED", "MEAN", "SLOWEST IN", "STATEMENT"]);
    }
    for it in service.statements.into_iter().take(args.limit) {
        page.row([count(it.sampled), duration(it.mean_ns), it.example.to_string(), it.text]);
    }
    against::show(&mut page, &service.against, args.limit);
    page.print()
}
