//! `reqpath status`: nodes, agents, lag, evidence and the ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::time::Duration;

use reqpath_api::text::{count, counted, duration, percent};
use reqpath_api::v1::InstanceHealth;
use reqpath_records::MILLISECOND_NS;
use reqpath_records::status::{AgentState, Ledger, NodeState, RetentionStatus, Status};
use tabwriter::TabWriter;

use crate::remote::Remote;

const TROUBLED_AGENTS_SHOWN: usize = 10;
/// As in the alert `ReqpathWatchBehind`.
const WATCH_LAG_MS_MAX: u64 = 60_000;
const SERVICES_NAMED: usize = 4;
/// The rest of the status is needed most when a node does not answer.
const EVIDENCE_WAIT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    remote: Remote,
    /// Print everything as JSON, with each agent's own ledger
    #[arg(long)]
    json: bool,
    /// List each instance, with its evidence and its expected accuracy
    #[arg(long)]
    instances: bool,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.remote.client()?;
    let mut out = TabWriter::new(std::io::stdout().lock());
    if args.instances {
        match (client.instances().await?, args.json) {
            (instances, true) => writeln!(out, "{}", serde_json::to_string(&instances)?)?,
            (instances, false) => write_instances(&mut out, &instances)?,
        }
        return Ok(out.flush()?);
    }
    let mut status = client.partial_status().await?;
    excuse_idle_release(&mut status);
    if args.json {
        writeln!(out, "{}", serde_json::to_string(&status)?)?;
    } else {
        write_nodes(&mut out, &status)?;
        write_retention(&mut out, &status.retention)?;
        write_watch(&mut out, &status)?;
        write_agents(&mut out, &status)?;
        match tokio::time::timeout(EVIDENCE_WAIT, client.instances()).await {
            Ok(Ok(instances)) => write_evidence(&mut out, &instances)?,
            _ => writeln!(out, "The instances' evidence is out of reach just now")?,
        }
        write_ledger(&mut out, &status.ledger)?;
    }
    Ok(out.flush()?)
}

/// During an upgrade only one release has workers. A node of the earlier one takes the rest for benched, and whoever
/// waits for `working` would wait for ever.
fn excuse_idle_release(status: &mut Status) {
    let working = Vec::from_iter(status.nodes.iter().filter(|it| it.state == NodeState::Working).map(|it| it.level));
    for node in &mut status.nodes {
        if node.state == NodeState::Benched && !working.is_empty() && !working.contains(&node.level) {
            node.state = NodeState::Working;
        }
    }
}

fn lag(milliseconds: u64) -> String {
    duration((milliseconds as i64).saturating_mul(MILLISECOND_NS))
}

fn write_nodes(out: &mut impl Write, status: &Status) -> std::io::Result<()> {
    let has_zones = status.nodes.iter().any(|node| node.zone.is_some());
    let zone_title = if has_zones { "ZONE\t" } else { "" };
    writeln!(out, "NODE\tADDRESS\t{zone_title}STATE\tROLE\tHOSTS\tLAG\tDISK")?;
    for node in &status.nodes {
        let role = if node.leader {
            "leader"
        } else if node.witness {
            "witness"
        } else if node.voter {
            "voter"
        } else {
            "learner"
        };
        let (state, disk) = (format!("{:?}", node.state).to_lowercase(), indicatif::DecimalBytes(node.blob_bytes));
        let zone = node.zone.as_deref().unwrap_or("-").escape_debug();
        let zone = if has_zones { format!("{zone}\t") } else { String::new() };
        writeln!(
            out,
            "{}\t{}\t{zone}{state}\t{role}\t{}\t{}\t{disk}",
            node.id,
            node.url,
            node.hosts,
            if node.state == NodeState::Down { "unknown".into() } else { lag(node.lag_ms) }
        )?;
    }
    let voters = || status.nodes.iter().filter(|node| node.voter);
    let is_vital =
        |zone: &&str| 2 * voters().filter(|node| node.zone.as_deref() == Some(zone)).count() >= voters().count();
    for zone in BTreeSet::from_iter(voters().filter_map(|node| node.zone.as_deref()).filter(is_vital)) {
        writeln!(
            out,
            "Losing zone {} would stop the cluster. Use three zones of equal size, or two and a witness.",
            zone.escape_debug()
        )?;
    }
    for node in status.nodes.iter().filter(|node| node.needs_upgrade) {
        writeln!(out, "Node {} runs a release that is too old for this cluster. Upgrade it.", node.id)?;
    }
    if status.nodes.iter().all(|node| node.level > Some(status.level)) {
        writeln!(
            out,
            "Every node is upgraded, and can still go back. To use what is new: reqpath cluster finish-upgrade"
        )?;
    }
    let storage = &status.storage;
    let (blobs, short, unreachable) = (storage.blobs, storage.blobs_short_of_copies, storage.blobs_unreachable);
    writeln!(out, "\n{}: {short} short of copies, {unreachable} out of reach", counted(blobs, "blob"))?;
    if let Some(fault) = &storage.store_fault {
        writeln!(out, "Storage is failing on this node, so spans may have to wait: {}", fault.escape_debug())?;
    }
    if storage.blobs_lost > 0 {
        let lost = counted(storage.blobs_lost, "blob");
        writeln!(out, "No node has {lost}, and linking may wait for them. To go on: reqpath cluster write-off")?;
    }
    Ok(())
}

fn write_retention(out: &mut impl Write, retention: &RetentionStatus) -> std::io::Result<()> {
    let age = |seconds| humantime::format_duration(Duration::from_secs(seconds)).to_string();
    let [all, failed] = [retention.all_seconds, retention.failed_seconds].map(|limit| limit.map_or("ever".into(), age));
    let budget = retention.disk_budget_bytes.map(|bytes| format!(", within {}", indicatif::DecimalBytes(bytes)));
    writeln!(out, "Traces are kept for {all}, and failed ones for {failed}{}", budget.unwrap_or_default())?;
    for node in &retention.full_nodes {
        writeln!(out, "  Node {node}'s disk is full. Add room, or lower the budget with reqpath cluster retention")?;
    }
    for node in &retention.awaited_nodes {
        writeln!(
            out,
            "  Node {node} has not yet said what it keeps. Start it, remove it, or run reqpath cluster retention"
        )?;
    }
    for node in &retention.disagreeing_nodes {
        writeln!(
            out,
            "  Node {node}'s file disagrees, to no effect. To change retention, run reqpath cluster retention"
        )?;
    }
    Ok(())
}

fn write_watch(out: &mut impl Write, status: &Status) -> std::io::Result<()> {
    match status.watch_lag_ms {
        None => Ok(()),
        Some(lag_ms @ ..=WATCH_LAG_MS_MAX) => writeln!(out, "Incidents are judged up to {} ago", lag(lag_ms)),
        Some(lag_ms) => writeln!(out, "The watch for incidents is {} behind, so notices may be late", lag(lag_ms)),
    }
}

fn write_agents(out: &mut impl Write, status: &Status) -> std::io::Result<()> {
    let having = |state| status.agents.iter().filter(move |agent| agent.state == state);
    let [prompt, late, silent, stopped] =
        [AgentState::Prompt, AgentState::Late, AgentState::Silent, AgentState::Stopped]
            .map(|state| having(state).count());
    let agents = counted(status.agents.len() as u64, "agent");
    writeln!(out, "{agents}: {prompt} prompt, {late} late, {silent} silent, {stopped} stopped")?;
    if !status.unaccounted_hosts.is_empty() {
        let hosts = counted(status.unaccounted_hosts.len() as u64, "more host");
        writeln!(out, "The counts of {hosts} are out of reach, and their linking waits")?;
    }
    for agent in having(AgentState::Silent).chain(having(AgentState::Late)).take(TROUBLED_AGENTS_SHOWN) {
        write!(out, "  {}\t{} behind", agent.host.as_str().escape_debug(), lag(agent.lag_ms))?;
        match agent.leap_ms {
            0 => writeln!(out)?,
            leap_ms => writeln!(out, ", {} of it from a leap of the nodes' clocks or an outage", lag(leap_ms))?,
        }
    }
    Ok(())
}

fn write_evidence(out: &mut impl Write, instances: &[InstanceHealth]) -> std::io::Result<()> {
    let mut services_by_state = BTreeMap::<_, Vec<&str>>::new();
    for InstanceHealth { service, evidence, .. } in instances {
        evidence.iter().for_each(|state| services_by_state.entry(state).or_default().push(service));
    }
    if !services_by_state.is_empty() {
        writeln!(out, "\nEVIDENCE\tINSTANCES\tSERVICES")?;
    }
    for ((kind, state), services) in services_by_state {
        let (instances, services) = (count(services.len() as u64), Vec::from_iter(BTreeSet::from_iter(services)));
        let (named, others) = services.split_at(services.len().min(SERVICES_NAMED));
        let others = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
        let (state, named) = (format!("{kind}: {state}"), named.join(", "));
        writeln!(out, "{}\t{instances}\t{}{others}", state.escape_debug(), named.escape_debug())?;
    }
    Ok(())
}

fn write_instances(out: &mut impl Write, instances: &[InstanceHealth]) -> std::io::Result<()> {
    writeln!(out, "INSTANCE\tSERVICE\tHOST\tLINKS RIGHT\tEVIDENCE")?;
    for it in instances {
        let accuracy = it.expected_accuracy.map_or("-".into(), |share| percent(share.into()));
        let evidence = Vec::from_iter(it.evidence.iter().map(|(kind, state)| format!("{kind}: {state}"))).join("; ");
        let cells = [&it.instance, &it.service, &it.host, &accuracy, &evidence];
        writeln!(out, "{}", cells.map(|cell| cell.escape_debug().to_string()).join("\t"))?;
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
        let meaning = if loss.as_str() == Ledger::POSSIBLE_COPIES { "perhaps counted twice" } else { "never captured" };
        writeln!(out, "{meaning}: {}\t{}", loss.as_str().escape_debug(), count(amount))?;
    }
    if ledger.adds_up() { Ok(()) } else { writeln!(out, "The ledger does not add up.") }
}
