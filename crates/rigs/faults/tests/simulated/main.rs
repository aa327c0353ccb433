mod absent_agents;
mod ahead;
mod clocks;
mod coverage;
mod exact;
mod fleet_cut;
mod full_disks;
mod hung_spools;
mod lag;
mod local_trouble;
mod lost_disks;
mod membership;
mod memory;
mod metrics;
mod moves;
mod notices;
mod operations;
mod out_of_reach;
mod overload;
mod present;
mod ratings;
mod recovery;
mod regressions;
mod replay;
mod sdks;
mod sites;
mod snapshots;
mod tokens;
mod traps;
mod write_off;
mod zones;

use std::time::Duration;

use reqpath_faults::simulated::{InjectedFault, Rig, Scenario};
use reqpath_faults::{History, Verdict};
use reqpath_records::Trace;
use reqpath_records::status::Ledger;
use reqpath_sim::{Options, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// After the ten seconds in which a new cluster learns its fleet.
const WARM: Duration = Duration::from_secs(15);

/// No agent is late, so every request counts towards `prompt_complete`.
fn prompt(seed: u64, injected_faults: &[InjectedFault]) -> Scenario {
    let options = Options { prompt_agents: true, ..Options::seeded(seed) };
    Scenario { options, injected_faults: injected_faults.into(), ..Scenario::calm(seed) }
}

/// The same with traffic for this long, and no long requests.
fn lasting(traffic: Duration, seed: u64) -> Scenario {
    let mut scenario = prompt(seed, &[]);
    let text = scenario.workload.text().replace("waits = 8", "waits = 1");
    scenario.workload = Workload::parse(&text, "test".as_ref()).unwrap();
    scenario.options.seconds = Some(traffic.as_secs_f64());
    scenario
}

fn survive(scenario: &Scenario) -> (Verdict, History) {
    survive_with(scenario, async |_| Ok(()))
}

fn survive_with(
    scenario: &Scenario,
    script: impl AsyncFnOnce(&Rig) -> anyhow::Result<()> + Send,
) -> (Verdict, History) {
    let (verdict, history) = scenario.run_with(script).unwrap_or_else(|stuck| panic!("{scenario}: {stuck:#}"));
    println!("{scenario}: {verdict}");
    assert!(verdict.is_clean() && verdict.acknowledged_spans > 0);
    (verdict, history)
}

/// The first few, each with its start and its sealing in seconds after that time.
fn list(traces: &[Trace], after_ns: i64) -> String {
    let line = |trace: &Trace| {
        let [began, sealed] = [trace.root().start_ns, trace.sealed_ns.unwrap()].map(|ns| (ns - after_ns) as f64 / 1e9);
        let reasons = Vec::from_iter(trace.reasons.iter().map(ToString::to_string));
        format!("\n{began:.2} to {sealed:.2}: {:?} {reasons:?}", trace.root().span.instance)
    };
    traces.iter().take(12).map(line).collect()
}

fn closing_ledger(history: &History) -> Ledger {
    history.statuses().pop().unwrap().ledger
}
