//! `reqpath route`: who needs one route, and when each was last seen.

use reqpath_api::text::{count, counted, percent, period};
use reqpath_api::v1::{Dependent, RoutePage, RouteQuery, Usage};

use crate::against::figures;
use crate::remote::Remote;
use crate::terminal::{Page, print_json};

#[derive(clap::Args)]
pub struct Args {
    /// Its name, or the address of a peer with no agent
    service: String,
    #[command(flatten)]
    query: RouteQuery,
    #[command(flatten)]
    remote: Remote,
    /// How many rows to show of each table
    #[arg(long, default_value_t = 20)]
    limit: usize,
    /// Print the API's whole answer, which has each row over time
    #[arg(long)]
    json: bool,
}

fn cells(name: String, teams: &[String], Usage { traffic, last_seen, .. }: &Usage) -> [String; 5] {
    let failed = percent(traffic.failed as f64 / traffic.calls.max(1) as f64);
    [name, list(teams), count(traffic.calls), failed, period(*last_seen)]
}

fn list(names: &[String]) -> String {
    if names.is_empty() { "-".into() } else { names.join(", ") }
}

fn name_of(Dependent { service, entry, is_background, .. }: &Dependent) -> String {
    let name = entry.as_ref().map_or(service.clone(), ToString::to_string);
    if *is_background { format!("{name} (no user's request)") } else { name }
}

fn tables(page: &mut Page, route: &RoutePage, limit: usize) {
    let outside = route.from_outside.as_ref().map(|usage| cells("(outside the monitored hosts)".into(), &[], usage));
    for (title, dependents, first) in [("CALLER", &route.callers, outside), ("ENTRY POINT", &route.entries, None)] {
        let rows = dependents.rows.iter().take(limit).map(|it| cells(name_of(it), &it.teams, &it.usage));
        let rows = Vec::from_iter(first.into_iter().chain(rows));
        if !rows.is_empty() {
            page.line("");
            page.row([title, "TEAM", "CALLS", "FAILED", "LAST SEEN"]);
        }
        rows.into_iter().for_each(|row| page.row(row));
        page.note_more(dependents.rows.len() + dependents.left_out, limit.min(dependents.rows.len()));
    }
    if !route.teams.is_empty() {
        page.line("");
        page.row(["TEAM", "CALLS IT FROM", "ENTERS AT", "LAST SEEN"]);
    }
    for team in route.teams.iter().take(limit) {
        page.row([team.name.clone(), list(&team.callers), list(&team.entry_services), period(team.last_seen)]);
    }
    page.note_more(route.teams.len(), limit);
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let route = args.remote.client()?.route(&args.service, &args.query).await?;
    if args.json {
        return print_json(&route);
    }
    let (mut page, name) = (Page::default(), format!("{} {}", args.service, args.query.method));
    match &route.requests {
        None => page.line(format!("Nothing was seen of {name}, {}.", period(route.period))),
        Some(Usage { traffic, last_seen, .. }) => {
            let (side, [_, failed, median, slow]) =
                (if route.by_callers { ", as its callers saw it" } else { "" }, figures(traffic));
            page.line(format!("{name}, {}{side}.", period(route.period)));
            let requests = counted(traffic.calls, "request");
            page.line(format!("{requests}, {failed} failed, median {median}, 99th percentile {slow}."));
            page.line(format!("Last seen {}.", period(*last_seen)));
        }
    }
    route.similar.iter().take(1).for_each(|place| page.line(format!("Did you mean {place}?")));
    if route.unexplained > 0 {
        let requests = counted(route.unexplained, "request");
        page.line(format!("No caller is known for {requests}: its side was lost, or names the route otherwise."));
    }
    page.note_coverage(&route.coverage);
    tables(&mut page, &route, args.limit);
    page.print()
}
