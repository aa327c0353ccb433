//! `reqpath status`: nodes, agents, lag and the ledger.

use std::io::Write;

use reqpath_api::text::{count, counted, duration};
use reqpath_records::MILLISECOND_NS;
use reqpath_records::status::{AgentState, Ledger, Status};
use tabwriter::TabWriter;

use crate::remote::Remote;

const TROUBLED_AGENTS_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    remote: Remote,
    /// Print everything as JSON, with each agent's own ledger
    #[arg(long)]
    json: bool,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let status = args.remote.client()?.status().await?;
    let mut out = TabWriter::new(std::io::stdout().lock());
    if args.json {
        writeln!(out, "{}", serde_json::to_string(&status)?)?;
    } else {
        write_nodes(&mut out, &status)?;
        write_agents(&mut out, &status)?;
        write_ledger(&mut out, &status.ledger)?;
    }
    Ok(out.flush()?)
}

fn lag(milliseconds: u64) -> String {
    duration((milliseconds as i64).saturating_mul(MILLISECOND_NS))
}

fn write_nodes(out: &mut impl Write, status: &Status) -> std::io::Result<()> {
    writeln!(out, "NODE\tADDRESS\tSTATE\tROLE\tHOSTS\tLAG\tDISK")?;
    for node in &status.nodes {
        let role = if node.leader {
            "leader"
        } else if node.voter {
            "voter"
        } else {
            "learner"
        };
        let (state, disk) = (format!("{:?}", node.state).to_lowercase(), indicatif::DecimalBytes(node.blob_bytes));
        writeln!(out, "{}\t{}\t{state}\t{role}\t{}\t{}\t{disk}", node.id, node.url, node.hosts, lag(node.lag_ms))?;
    }
    let storage = &status.storage;
    let (blobs, short, unreachable) = (storage.blobs, storage.blobs_short_of_copies, storage.blobs_unreachable);
    writeln!(out, "\n{}: {short} short of copies, {unreachable} out of reach", counted(blobs, "blob"))?;
    if storage.blobs_lost > 0 {
        let lost = counted(storage.blobs_lost, "blob");
        writeln!(out, "No node has {lost}, and linking may wait for them. To go on: reqpath cluster write-off")?;
    }
    Ok(())
}

fn write_agents(out: &mut impl Write, status: &Status) -> std::io::Result<()> {
    let having = |state| status.agents.iter().filter(move |agent| agent.state == state);
    let [prompt, late, silent, stopped] =
        [AgentState::Prompt, AgentState::Late, AgentState::Silent, AgentState::Stopped]
            .map(|state| having(state).count());
    let agents = counted(status.agents.len() as u64, "agent");
    writeln!(out, "{agents}: {prompt} prompt, {late} late, {silent} silent, {stopped} stopped")?;
    for agent in having(AgentState::Silent).chain(having(AgentState::Late)).take(TROUBLED_AGENTS_SHOWN) {
        writeln!(out, "  {}\t{} behind", agent.host.as_str().escape_debug(), lag(agent.lag_ms))?;
    }
    Ok(())
}

fn write_ledger(out: &mut impl Write, ledger: &Ledger) -> std::io::Result<()> {
    writeln!(out, "\nSPANS\t")?;
    let rows = [
        ("captured", ledger.captured, None),
        ("  in flight", ledger.in_flight, None),
        ("  dropped", ledger.dropped, Some(&ledger.dropped_by_reason)),
        ("  refused", ledger.refused, Some(&ledger.refused_by_reason)),
        ("  stored", ledger.stored, None),
        ("    in traces", ledger.in_traces, None),
        ("    pending", ledger.pending, None),
        ("    expired", ledger.expired, None),
    ];
    for (label, spans, reasons) in rows {
        writeln!(out, "{label}\t{}", count(spans))?;
        for (reason, &spans) in reasons.into_iter().flatten() {
            writeln!(out, "    {}\t{}", reason.as_str().escape_debug(), count(spans))?;
        }
    }
    for (loss, &amount) in &ledger.unseen {
        writeln!(out, "never captured: {}\t{}", loss.as_str().escape_debug(), count(amount))?;
    }
    if ledger.adds_up() { Ok(()) } else { writeln!(out, "The ledger does not add up.") }
}
