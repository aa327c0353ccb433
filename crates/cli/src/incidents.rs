//! `reqpath incidents`: what the cluster has declared, and whether its notices arrived.

use reqpath_api::text::period;
use reqpath_api::v1::{IncidentView, IncidentsQuery};
use reqpath_api::{Period, wall_ns};
use reqpath_records::MILLISECOND_NS;

use crate::remote::Remote;
use crate::terminal::{Page, print_json};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    remote: Remote,
    #[command(flatten)]
    query: IncidentsQuery,
    /// Print the API's whole answer
    #[arg(long)]
    json: bool,
}

fn state(incident: &IncidentView) -> String {
    let state = match (incident.until_ms, incident.all_clear) {
        (None, _) => "goes on",
        (_, true) => "over",
        _ if incident.closed => "closed",
        (_, false) => "no longer seen",
    };
    if incident.untold.is_empty() { state.into() } else { format!("{state}; not told: {}", incident.untold.join(", ")) }
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let answer = args.remote.client()?.incidents(&args.query).await?;
    if args.json {
        return print_json(&answer);
    }
    let mut page = Page::default();
    match answer.incidents.is_empty() {
        true => page.line("No incidents."),
        false => page.row(["ID", "SEEN", "STATE", "VERDICT", "EXAMPLE"]),
    }
    for incident in &answer.incidents {
        let seen =
            Period { since_ms: incident.since_ms, until_ms: incident.until_ms.unwrap_or(wall_ns() / MILLISECOND_NS) };
        let example = incident.example.map_or("-".into(), |id| id.to_string());
        let confined_to =
            String::from_iter(incident.confined_to.iter().map(|(key, value)| format!(" [{key}={value}]")));
        page.row([
            incident.id.to_string(),
            period(seen),
            state(incident),
            incident.headline.clone() + &confined_to,
            example,
        ]);
    }
    page.line(match answer.receivers.is_empty() {
        true => "Notices go nowhere; see `reqpath cluster notify --help`.".into(),
        false => format!("Notices go to {}.", answer.receivers.join(", ")),
    });
    page.print()
}
