//! One test for each seed, so that the runner spreads them over the cores and a failure names its seed.

use libtest_mimic::{Arguments, Trial};
use reqpath_faults::simulated::Scenario;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Each family's name, first seed and number of seeds.
const DRAWN: [(&str, u64, u64); 10] = [
    ("node_faults", 0, 256),
    ("agent_faults", Scenario::TROUBLED_FROM, 64),
    ("operations", Scenario::OPERATOR_SCENARIOS_FROM, 16),
    ("stalls_and_backlogs", Scenario::STRAINED_FROM, 16),
    ("faults_in_an_overload", Scenario::OVERLOADED_FROM, 12),
    ("outages_and_name_clashes", Scenario::PARTING_FROM, 9),
    ("backlog_recoveries", Scenario::RECOVERIES_FROM, 9),
    ("two_sites", Scenario::SITES_FROM, 20),
    ("backlogs_amid_moves", Scenario::BACKLOGS_FROM, 12),
    ("sdks", Scenario::SDKS_FROM, 24),
];

fn trial(family: &str, seed: u64, scenario: fn(u64) -> Scenario) -> Trial {
    Trial::test(format!("{family}::{seed}"), move || {
        let scenario = Scenario { is_judged_exactly: true, ..scenario(seed) };
        scenario.run_checked().map(drop).map_err(|failure| failure.account.into())
    })
}

fn main() {
    let mut trials = Vec::from_iter(Scenario::pinned_seeds().map(|seed| trial("pinned", seed, Scenario::pinned)));
    for (family, first, count) in DRAWN {
        trials.extend((first..first + count).map(|seed| trial(family, seed, Scenario::drawn)));
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit();
}
