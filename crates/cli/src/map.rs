//! `reqpath map`: the services and the calls between them.

use std::cmp::Reverse;

use reqpath_api::text::{count, counted, period};
use reqpath_api::v1::{MapQuery, Seen};

use crate::against::{self, figures};
use crate::remote::Remote;
use crate::terminal::{Page, print_json};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    remote: Remote,
    #[command(flatten)]
    query: MapQuery,
    /// How many rows to show of each table
    #[arg(long, default_value_t = 20)]
    limit: usize,
    /// Print the API's whole answer
    #[arg(long)]
    json: bool,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let mut map = args.remote.client()?.map(&args.query).await?;
    if args.json {
        return print_json(&map);
    }
    let mut page = Page::default();
    page.line(format!("{}, {}.", counted(map.services.len() as u64, "service"), period(map.period)));
    page.note_coverage(&map.coverage);
    if !map.services.is_empty() {
        page.line("");
        page.row(["SERVICE", "RATE", "FAILED", "MEDIAN", "99TH", "FIRST FAILURES"]);
    }
    for service in map.services.iter().take(args.limit) {
        let (name, traffic) = match service.seen != Seen::Reported {
            true => (format!("{} (as its callers saw it)", service.name), service.called),
            false => (service.name.clone(), service.traffic),
        };
        page.row([name].into_iter().chain(figures(&traffic)).chain([count(service.first_failures)]));
    }
    page.note_more(map.services.len(), args.limit);
    if !map.edges.is_empty() {
        page.line("");
        page.row(["CALL", "RATE", "FAILED", "MEDIAN", "99TH"]);
    }
    map.edges.sort_by_key(|edge| Reverse((edge.traffic.failed, edge.traffic.calls)));
    for edge in map.edges.iter().take(args.limit) {
        let name = format!("{} → {}", edge.caller, edge.callee.as_deref().unwrap_or("other peers with no agent"));
        page.row([name].into_iter().chain(figures(&edge.traffic)));
    }
    page.note_more(map.edges.len(), args.limit);
    against::show(&mut page, &map.against, args.limit);
    page.print()
}
