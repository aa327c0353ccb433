//! Scenarios that once failed, stored as data. What a seed draws changes with each new kind of fault, and these do not.

use std::collections::BTreeMap;

use reqpath_query::Retention;
use reqpath_sim::Window;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use super::{InjectedFault, Scenario, Sdks};

/// All that a seed can draw. The file holds only what differs from [`Scenario::calm`].
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    nodes: usize,
    zones: Option<usize>,
    #[serde(rename = "namesakes")]
    name_clash: usize,
    retention: Retention,
    spool_bytes_max: u64,
    traffic_seed: u64,
    seconds: Option<f64>,
    load: f64,
    load_during_s: Option<[f64; 2]>,
    prompt_agents: bool,
    unmonitored: f64,
    dead_agents: usize,
    agents_far_behind: bool,
    many_long_requests: bool,
    long_detached_calls: bool,
    sdks: Option<Sdks>,
    #[serde(rename = "strikes")]
    injected_faults: Vec<InjectedFault>,
}

impl Settings {
    fn of(scenario: &Scenario) -> Self {
        let (options, mesh) = (&scenario.options, scenario.workload.text());
        Settings {
            nodes: scenario.nodes,
            zones: scenario.zones,
            name_clash: scenario.name_clash,
            retention: scenario.retention.clone(),
            spool_bytes_max: scenario.spool_bytes_max,
            traffic_seed: options.seed,
            seconds: options.seconds,
            load: options.load,
            load_during_s: options.load_during.map(|window| [window.from_s, window.until_s]),
            prompt_agents: options.prompt_agents,
            unmonitored: options.unmonitored,
            dead_agents: options.dead_agents,
            agents_far_behind: mesh.contains("late_s = 30"),
            many_long_requests: !mesh.contains("users_per_s = 0.1"),
            long_detached_calls: mesh.contains("wait_ms = [4000"),
            sdks: scenario.sdks,
            injected_faults: scenario.injected_faults.clone(),
        }
    }

    fn into_scenario(self, seed: u64) -> Scenario {
        let Settings { nodes, zones, name_clash, retention, spool_bytes_max, injected_faults, .. } = self;
        let mut scenario =
            Scenario { nodes, zones, name_clash, retention, spool_bytes_max, injected_faults, ..Scenario::calm(seed) };
        scenario.sdks = self.sdks;
        scenario.options.seed = self.traffic_seed;
        scenario.options.seconds = self.seconds;
        scenario.options.load = self.load;
        scenario.options.load_during = self.load_during_s.map(|[from_s, until_s]| Window { from_s, until_s });
        scenario.options.prompt_agents = self.prompt_agents;
        scenario.options.unmonitored = self.unmonitored;
        scenario.options.dead_agents = self.dead_agents;
        if self.agents_far_behind {
            scenario.set_agents_far_behind();
        }
        if self.many_long_requests {
            scenario.set_many_long_requests();
        }
        if self.long_detached_calls {
            scenario.set_long_detached_calls();
        }
        scenario
    }
}

fn table_of(scenario: &Scenario) -> Table {
    let mut table = Table::try_from(Settings::of(scenario)).expect("settings make a table");
    // A size in words is rounded.
    if let Some(budget) = scenario.retention.disk_budget {
        table["retention"]["disk_budget"] = Value::Integer(budget.0 as i64);
    }
    table
}

fn parse(text: &str) -> BTreeMap<u64, Table> {
    let tables: BTreeMap<String, Table> = toml::from_str(text).expect("pinned.toml holds tables");
    tables.into_iter().map(|(seed, table)| (seed.parse().expect("a table is named by its seed"), table)).collect()
}

fn read(text: &str, seed: u64) -> Scenario {
    let mut table = table_of(&Scenario::calm(seed));
    table.extend(parse(text).remove(&seed).unwrap_or_else(|| panic!("seed {seed} is not in pinned.toml")));
    table.try_into::<Settings>().unwrap_or_else(|mistake| panic!("seed {seed}: {mistake}")).into_scenario(seed)
}

impl Scenario {
    /// What this seed drew when it was pinned.
    pub fn pinned(seed: u64) -> Self {
        read(include_str!("pinned.toml"), seed)
    }

    pub fn pinned_seeds() -> impl Iterator<Item = u64> {
        parse(include_str!("pinned.toml")).into_keys()
    }

    /// The entry of a drawn scenario for `pinned.toml`.
    pub fn to_pinned(&self) -> String {
        let calm = table_of(&Scenario::calm(self.seed));
        let changes = table_of(self).into_iter().filter(|(key, value)| calm.get(key) != Some(value));
        let lines = changes.map(|(key, value)| match value {
            Value::Array(injected_faults) if key == "strikes" => {
                format!("{key} = [\n{}]\n", String::from_iter(injected_faults.iter().map(|it| format!("  {it},\n"))))
            }
            value => format!("{key} = {value}\n"),
        });
        format!("[{}]\n{}", self.seed, String::from_iter(lines))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_holds_all_that_its_seed_drew() {
        let describe = |it: &Scenario| {
            let cluster =
                (it.nodes, it.zones, it.limits, &it.retention, it.spool_bytes_max, it.name_clash, it.oversees);
            format!("{cluster:?} {:?} {:?} {}", it.options, it.injected_faults, it.workload.text())
        };
        let families = [0, 1, 10, 20, 30, 50, 90].map(|millions| millions * 1_000_000);
        for seed in families.into_iter().flat_map(|first| first..first + 40) {
            let drawn = Scenario::drawn(seed);
            assert_eq!(describe(&read(&drawn.to_pinned(), seed)), describe(&drawn));
        }
    }
}
