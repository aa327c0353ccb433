//! `reqpath agents`: what each agent runs, and how far a roll-out has come.

use bytesize::ByteSize;
use reqpath_api::text::counted;
use reqpath_api::v1::AgentsQuery;
use reqpath_rollout::{Agent, Count, RulesState};

use crate::remote::Remote;
use crate::terminal::{Page, print_json};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    remote: Remote,
    #[command(flatten)]
    query: AgentsQuery,
    /// Print the API's whole answer
    #[arg(long)]
    json: bool,
}

fn rules(agent: &Agent) -> String {
    let numbers = Vec::from_iter(agent.rules.iter().map(u32::to_string));
    let numbers = if numbers.is_empty() { "none".into() } else { numbers.join(",") };
    match agent.rules_state {
        RulesState::Unknown => "unknown".into(),
        RulesState::Refused => format!("{numbers}; refused {}", agent.refusal.as_deref().unwrap_or_default()),
        RulesState::Behind => format!("{numbers}; behind"),
        RulesState::Current if agent.is_restricted => format!("{numbers}; restricted by its own file"),
        RulesState::Current => numbers,
    }
}

fn counts(counts: &[Count]) -> String {
    Vec::from_iter(counts.iter().map(|Count { value, agents }| format!("{value} ({agents})"))).join(", ")
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let answer = args.remote.client()?.agents(&args.query).await?;
    if args.json {
        return print_json(&answer);
    }
    let mut page = Page::default();
    page.line(format!(
        "The cluster's present rules are on {} of {}.",
        answer.current,
        counted(answer.count as u64, "agent")
    ));
    for (title, list) in [("Versions", &answer.versions), ("Kernels", &answer.kernels), ("Probes", &answer.probes)] {
        if !list.is_empty() {
            page.line(format!("{title}: {}", counts(list)));
        }
    }
    if !answer.agents.is_empty() {
        page.line("");
        page.row(["HOST", "VERSION", "KERNEL", "CPU", "MEMORY", "HEARD", "PROBES", "RULES"]);
    }
    for agent in &answer.agents {
        let known = [
            agent.version.clone(),
            agent.kernel.clone(),
            format!("{:.1}%", agent.cpu_percent),
            ByteSize(agent.memory_bytes).to_string(),
            format!("{} s ago", agent.silent_ms / 1000),
            agent.probes.clone(),
        ];
        let known = known.map(|cell| if agent.rules_state == RulesState::Unknown { "-".into() } else { cell });
        page.row([agent.host.clone()].into_iter().chain(known).chain([rules(agent)]));
    }
    if answer.count > answer.agents.len() {
        page.line(format!("and {} more; see --host, --label and --limit", answer.count - answer.agents.len()));
    }
    if !answer.unnamed_routes.is_empty() {
        page.line("");
        page.row(["ROUTE THAT HIDES A WORD", "SPANS/S", "HOSTS", "BUSIEST HOST"]);
    }
    for route in answer.unnamed_routes {
        page.row([route.route, format!("{:.1}", route.spans_per_second), route.hosts.to_string(), route.busiest_host]);
    }
    page.print()
}
