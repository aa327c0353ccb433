//! What one run is made of, and how a seed chooses it.

use std::fmt;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use reqpath_query::Retention;
use reqpath_sim::{Options, Window, Workload};
use strum::VariantArray;

use super::Fault::*;
use super::backlogs::SMALL_DISK_BYTES;
use super::faults::Sort::{self, *};
use super::{Aim, Fault, InjectedFault, SECOND, Sdks};
use crate::Kept;

/// What each node can take in a second, in bytes and in units of work. [`Capacity`](reqpath_platform::simulation::Capacity) has the model.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    pub bandwidth: Option<f64>,
    pub processor: Option<f64>,
}

#[derive(Clone)]
pub struct Scenario {
    pub seed: u64,
    pub nodes: usize,
    /// The nodes fill this many, one after another.
    pub zones: Option<usize>,
    /// The last node is one, outside the zones.
    pub has_witness: bool,
    pub limits: Limits,
    pub workload: Workload,
    pub options: Options,
    pub retention: Retention,
    pub spool_bytes_max: u64,
    /// So many machines' agents run under one name.
    pub name_clash: usize,
    pub injected_faults: Vec<InjectedFault>,
    /// They export spans over OTLP beside the traffic.
    pub sdks: Option<Sdks>,
    /// The leader judges incidents and sends notices.
    pub oversees: bool,
    /// Causes, dates, periods of loss and warnings are judged too.
    pub is_judged_exactly: bool,
}

impl Scenario {
    /// Seeds from here on add faults of agents and long requests to what they would otherwise draw.
    pub const TROUBLED_FROM: u64 = 1_000_000;
    /// Seeds from here on draw an operator's scenario instead.
    pub const OPERATOR_SCENARIOS_FROM: u64 = 10_000_000;
    /// Seeds from here on draw a stall, a slow node, an overload or a backlog instead, and other faults as it ends.
    pub const STRAINED_FROM: u64 = 20_000_000;
    /// Seeds from here on draw as troubled ones do, and strike during an overload.
    pub const OVERLOADED_FROM: u64 = 30_000_000;
    /// Seeds from here on draw a cut of all agents, clashing agents or long detached calls, while hosts change owners.
    pub const PARTING_FROM: u64 = 50_000_000;
    /// Seeds from here on draw a write-off or a revert amid a backlog, or a long restore.
    pub const RECOVERIES_FROM: u64 = 90_000_000;
    /// Seeds from here on have two sites and a witness, cut a link between them, and lose a site.
    pub const SITES_FROM: u64 = 200_000_000;
    /// Seeds from here on draw a backlog that drains while hosts move, with new connections or on small disks.
    pub const BACKLOGS_FROM: u64 = 300_000_000;
    /// Seeds from here on add SDKs to what another family draws, and some tighten retention meanwhile.
    pub const SDKS_FROM: u64 = 900_000_000;

    /// Three nodes, default settings and no fault.
    pub fn calm(seed: u64) -> Self {
        let (workload, limits) = (mesh(0.2, 5), Limits::default());
        let (options, retention) = (Options::seeded(seed), Retention::default());
        Scenario {
            seed,
            nodes: 3,
            zones: None,
            has_witness: false,
            limits,
            workload,
            options,
            retention,
            spool_bytes_max: 256 << 20,
            name_clash: 0,
            injected_faults: Vec::new(),
            sdks: None,
            oversees: false,
            is_judged_exactly: false,
        }
    }

    /// The first fault goes by the seed's remainder, so that each 128 seeds in a row have every fault at the leader and
    /// at a follower, both mid-commit and not. Up to four more overlap with it.
    pub fn drawn(seed: u64) -> Self {
        let random = &mut SmallRng::seed_from_u64(seed);
        if seed >= Self::SDKS_FROM {
            return Scenario::draw_sdks(seed, random);
        }
        if seed >= Self::BACKLOGS_FROM {
            return Scenario::draw_backlog(seed, random);
        }
        if seed >= Self::SITES_FROM {
            return Scenario::draw_sites(seed, random);
        }
        if seed >= Self::RECOVERIES_FROM {
            return Scenario::draw_recovery(seed, random);
        }
        if seed >= Self::PARTING_FROM {
            return Scenario::draw_parting(seed, random);
        }
        if seed >= Self::OVERLOADED_FROM {
            return Scenario { seed, ..Scenario::drawn(Self::TROUBLED_FROM + seed % Self::TROUBLED_FROM).overloaded() };
        }
        if seed >= Self::STRAINED_FROM {
            return Scenario::draw_strain(seed, random);
        }
        if seed >= Self::OPERATOR_SCENARIOS_FROM {
            return Scenario::draw_operator_scenario(seed, random);
        }
        // A pause has two turns.
        let all = [of_sort(Passing), vec![Pause], of_sort(Restart), of_sort(Singular)].concat();
        let (fault, turn) = (all[seed as usize % all.len()], seed as usize / all.len());
        let mut injected_faults = vec![InjectedFault {
            aim: [Aim::Leader, Aim::Follower][turn % 2],
            mid_commit: turn % 4 < 2,
            ..draw_injected_fault(fault, 16 * SECOND, random)
        }];
        let nodes =
            *[3, 3, 3, 3, 4, 5, 6, 1, 2][..if fault.sort() == Singular { 7 } else { 9 }].choose(random).unwrap();
        let near = injected_faults[0].at;
        for _ in 0..random.random_range(0..=4) {
            let fault = *[all.clone(), of_sort(Restart)].concat().choose(random).unwrap();
            if (nodes >= 3 || fault.sort() != Singular)
                && injected_faults.iter().all(|other| go_together(fault, other.fault))
            {
                injected_faults.push(draw_injected_fault(fault, near, random));
            }
        }
        let mut scenario = Scenario { nodes, injected_faults, ..Scenario::calm(seed) };
        scenario.draw_settings(random);
        if seed >= Self::TROUBLED_FROM {
            scenario.draw_troubles(random);
        }
        scenario
    }

    /// No agent dies or loses its spool, since only an agent's own count tells of what the cluster has forgotten.
    fn draw_operator_scenario(seed: u64, random: &mut SmallRng) -> Self {
        let operator_scenarios = of_sort(OperatorScenario);
        let (fault, at) = (
            operator_scenarios[seed as usize % operator_scenarios.len()],
            random.random_range(3 * SECOND..=20 * SECOND),
        );
        let lasting = *[SECOND / 10, SECOND, 3 * SECOND, 8 * SECOND].choose(random).unwrap();
        let mut injected_faults = vec![InjectedFault { at, lasting, ..draw_injected_fault(fault, at, random) }];
        if random.random() {
            injected_faults.push(draw_injected_fault(
                *[Resends, Resends, LossyNetwork].choose(random).unwrap(),
                at,
                random,
            ));
        }
        let nodes = *[1, 2, 3, 3, 3, 4, 5].choose(random).unwrap();
        let mut scenario = Scenario { nodes, injected_faults, ..Scenario::calm(seed) };
        scenario.options.prompt_agents = random.random();
        scenario.options.seconds = Some(60.0);
        if fault == NewMembers {
            scenario.retention.disk_budget = ["210 kB", "400 kB", "100 MB"].choose(random).unwrap().parse().ok();
        }
        scenario
    }

    fn draw_recovery(seed: u64, random: &mut SmallRng) -> Self {
        let (all, at) = (of_sort(Recovery), random.random_range(8 * SECOND..=14 * SECOND));
        let lasting = random.random_range(14 * SECOND..=30 * SECOND);
        let injected_faults =
            vec![InjectedFault { at, lasting, ..draw_injected_fault(all[seed as usize % all.len()], at, random) }];
        let mut scenario =
            Scenario { nodes: *[2, 3, 3, 4].choose(random).unwrap(), injected_faults, ..Scenario::calm(seed) };
        // What counts as a large backlog goes by this.
        scenario.spool_bytes_max = 1 << 20;
        scenario.options.prompt_agents = true;
        scenario.options.seconds = Some((at + lasting + 25 * SECOND).as_secs() as f64);
        scenario
    }

    fn draw_sites(seed: u64, random: &mut SmallRng) -> Self {
        let (all, at) = (of_sort(OfSites), random.random_range(6 * SECOND..=14 * SECOND));
        let injected_fault = InjectedFault { at, ..draw_injected_fault(all[seed as usize % all.len()], at, random) };
        let mut scenario = Scenario {
            nodes: *[5, 5, 5, 6, 7].choose(random).unwrap(),
            zones: Some(2),
            has_witness: true,
            injected_faults: vec![injected_fault],
            ..Scenario::calm(seed)
        };
        scenario.options.prompt_agents = random.random();
        scenario.options.seconds = Some((at + injected_fault.lasting + 16 * SECOND).as_secs() as f64);
        scenario
    }

    fn draw_backlog(seed: u64, random: &mut SmallRng) -> Self {
        let (fault, at) = ([MovesAfterCut, MovesAfterOverload][seed as usize % 2], 14 * SECOND);
        let lasting = random.random_range(25 * SECOND..=55 * SECOND);
        let mut scenario = Scenario { nodes: *[3, 3, 4, 5].choose(random).unwrap(), ..Scenario::calm(seed) };
        scenario.injected_faults.push(InjectedFault::at_worst(fault, at, lasting));
        if (seed / 2).is_multiple_of(2) {
            scenario.injected_faults.push(InjectedFault::at_worst(SmallDisks, Duration::ZERO, Duration::ZERO));
            scenario.retention.disk_budget = format!("{} B", SMALL_DISK_BYTES * 3 / 2).parse().ok();
        }
        if seed.is_multiple_of(3) {
            let at = random.random_range(at + lasting / 2..=at + lasting + 8 * SECOND);
            scenario
                .injected_faults
                .push(InjectedFault { aim: Aim::Follower, ..InjectedFault::at_worst(Kill, at, 3 * SECOND) });
        }
        // A request on a new connection needs every host's word.
        let connections = if random.random_bool(0.7) { "single_use" } else { "pooled" };
        let web = format!("users_per_s = 60\nconnections = \"{connections}\"");
        let text = scenario.workload.text().replace("users_per_s = 18", &web);
        scenario.workload = Workload::parse(&text, "mesh.toml".as_ref()).expect("the mesh is valid");
        // What counts as a large backlog goes by this.
        scenario.spool_bytes_max = *[4 << 20, 256 << 20].choose(random).unwrap();
        (scenario.options.scale, scenario.options.prompt_agents) = (3.0, random.random());
        scenario.options.seconds = Some((at + lasting).as_secs() as f64 + *[2.0, 25.0].choose(random).unwrap());
        scenario
    }

    fn draw_sdks(seed: u64, random: &mut SmallRng) -> Self {
        let (number, families) =
            (seed - Self::SDKS_FROM, [0, 0, 0, Self::OPERATOR_SCENARIOS_FROM, Self::RECOVERIES_FROM, Self::SITES_FROM]);
        let mut scenario = Scenario {
            seed,
            ..Scenario::drawn(families[number as usize % 6] + random.random_range(0..Self::TROUBLED_FROM))
        };
        let tightened = match number % 6 {
            // The traces fit in this, and the SDKs' spans do not.
            1 => Some(Retention { disk_budget: "1500 kB".parse().ok(), ..Retention::default() }),
            2 => Some(Retention { all: 12 * SECOND, failed: 30 * SECOND, disk_budget: None }),
            _ => None,
        };
        scenario.sdks = Some(Sdks { tightened_at_s: tightened.is_some().then(|| random.random_range(20..38)) });
        Scenario { retention: tightened.unwrap_or(scenario.retention), ..scenario }
    }

    fn draw_strain(seed: u64, random: &mut SmallRng) -> Self {
        let strains = of_sort(Strain);
        let (fault, at) = (strains[seed as usize % strains.len()], random.random_range(8 * SECOND..=14 * SECOND));
        let lasting = random.random_range(8 * SECOND..=36 * SECOND);
        let mut injected_faults = vec![InjectedFault { at, lasting, ..draw_injected_fault(fault, at, random) }];
        let others = [of_sort(Passing), of_sort(Restart), of_sort(OfAgents), strains, vec![Kill, Pause]].concat();
        for _ in 0..random.random_range(0..=2) {
            let other = *others.choose(random).unwrap();
            injected_faults
                .extend((other != fault).then(|| draw_injected_fault(other, at + lasting + 3 * SECOND, random)));
        }
        let mut scenario =
            Scenario { nodes: *[3, 3, 4, 5].choose(random).unwrap(), injected_faults, ..Scenario::calm(seed) };
        scenario.zones = (fault == SlowAcrossZones).then_some(3);
        scenario.options.prompt_agents = random.random();
        scenario.options.seconds = Some((at + lasting + 16 * SECOND).as_secs() as f64);
        scenario
    }

    fn draw_parting(seed: u64, random: &mut SmallRng) -> Self {
        let mut scenario = Scenario { nodes: *[3, 3, 4, 5].choose(random).unwrap(), ..Scenario::calm(seed) };
        let moves = [Kill, Pause, Drain, RestartAll, RollingRestart];
        let (fault, longest_s) =
            [(AllAgentsCut, 75), (ClashingAgentCut, 40), (*moves.choose(random).unwrap(), 10)][seed as usize % 3];
        let (at, lasting) =
            (random.random_range(12 * SECOND..=20 * SECOND), random.random_range(SECOND..=longest_s * SECOND));
        scenario.injected_faults.push(InjectedFault { at, lasting, ..draw_injected_fault(fault, at, random) });
        for _ in 0..random.random_range(0..=2) {
            let (other, near) = (*moves.choose(random).unwrap(), random.random_range(at..=at + lasting));
            if scenario.injected_faults.iter().all(|it| go_together(other, it.fault)) {
                scenario.injected_faults.push(draw_injected_fault(other, near, random));
            }
        }
        scenario.name_clash = if fault == ClashingAgentCut { random.random_range(2..=3) } else { 0 };
        if fault.sort() != Parting || random.random_bool(0.25) {
            scenario.set_long_detached_calls();
        }
        scenario.options.prompt_agents = random.random();
        scenario.options.seconds = Some((at + lasting + 16 * SECOND).as_secs() as f64);
        scenario
    }

    /// A fifth of all requests leave a call open for about 4 s, and some for 20.
    pub fn set_long_detached_calls(&mut self) {
        let text = self.workload.text().replace("detached = true, chance = 0.2", "detached = true, chance = 0.6");
        let text = text.replace("wait_ms = [100, 0.5]", "wait_ms = [4000, 0.7]").replace("\"python\"", "\"go\"");
        self.workload = Workload::parse(&text, "mesh.toml".as_ref()).expect("the mesh is valid");
    }

    fn overloaded(mut self) -> Self {
        self.injected_faults.iter_mut().for_each(|injected_fault| injected_fault.at += 15 * SECOND);
        self.injected_faults.push(InjectedFault {
            mid_commit: false,
            ..InjectedFault::at_worst(StarvedLinkers, 5 * SECOND, 42 * SECOND)
        });
        self.options.seconds = Some(60.0);
        self
    }

    fn draw_troubles(&mut self, random: &mut SmallRng) {
        // Faults of nodes make most traces late, and so would hide what is wrongly called complete.
        if random.random() {
            self.injected_faults.clear();
        }
        for _ in 0..random.random_range(1..=3) {
            self.injected_faults.push(draw_injected_fault(
                *of_sort(OfAgents).choose(random).unwrap(),
                16 * SECOND,
                random,
            ));
        }
        if random.random() {
            self.set_many_long_requests();
        }
        self.draw_stale_seals(random);
    }

    /// A seal must be held up while a worker is lost for its fences to matter, which single faults very seldom do.
    fn draw_stale_seals(&mut self, random: &mut SmallRng) {
        let at = random.random_range(6 * SECOND..=16 * SECOND);
        let at_follower =
            |fault, at, lasting| InjectedFault { aim: Aim::Follower, ..InjectedFault::at_worst(fault, at, lasting) };
        let injected_faults = match self.seed % 8 {
            0 => Vec::from_iter((0..5).map(|turn| at_follower(Pause, at / 2 + turn * 6 * SECOND, 3 * SECOND))),
            4 => vec![
                InjectedFault::at_worst(Overload, at, 12 * SECOND),
                at_follower(Kill, at + 2 * SECOND, 20 * SECOND),
            ],
            _ => return,
        };
        self.injected_faults.retain(|injected_fault| injected_fault.fault.spares_nodes());
        self.injected_faults.extend(injected_faults);
        self.nodes = 4;
    }

    /// About 45 requests of 22 s are open at once, where there were two.
    pub fn set_many_long_requests(&mut self) {
        let text = self.workload.text().replace("users_per_s = 0.1", "users_per_s = 2");
        self.workload = Workload::parse(&text, "mesh.toml".as_ref()).expect("the mesh is valid");
    }

    fn draw_settings(&mut self, random: &mut SmallRng) {
        let from_s = random.random_range(2.0..25.0);
        self.options.load = random.random_range(0.3..3.0);
        self.options.load_during = Some(Window { from_s, until_s: from_s + 6.0 });
        self.options.prompt_agents = random.random_bool(0.3);
        self.options.unmonitored = if random.random_bool(0.25) { 0.3 } else { 0.0 };
        self.options.dead_agents = usize::from(random.random_bool(0.25));
        match random.random_range(0..6) {
            0 => (self.retention.all, self.retention.failed) = (12 * SECOND, 30 * SECOND),
            1 => self.retention.disk_budget = "210 kB".parse().ok(),
            2 => self.spool_bytes_max = 16 << 10,
            _ => {}
        }
        // What nodes know of agents that say nothing, or nothing yet, must outlast the nodes.
        if self.injected_faults.iter().any(|injected_fault| injected_fault.fault.sort() == Restart)
            && random.random_bool(0.6)
        {
            self.options.dead_agents = random.random_range(0..=3);
            self.options.prompt_agents = self.options.dead_agents > 0 && random.random();
            self.set_agents_far_behind();
        }
    }

    /// A quarter of the agents are up to 30 s late from their start, unless all are prompt.
    pub fn set_agents_far_behind(&mut self) {
        self.workload = mesh(0.25, 30);
    }

    pub(super) fn spares(&self) -> usize {
        if self.injected_faults.iter().any(|injected_fault| injected_fault.fault.sort() == OperatorScenario) {
            return super::operator_scenarios::SPARES;
        }
        usize::from(
            self.injected_faults
                .iter()
                .any(|injected_fault| matches!(injected_fault.fault, AddNode | Replace | LostAndReplaced)),
        )
    }

    pub(super) fn kept(&self) -> Kept {
        let Retention { all, failed, disk_budget } = self.retention;
        Kept { all, failed, budget_bytes: disk_budget.map(|budget| budget.0) }
    }
}

fn mesh(late_share: f64, late_s: u32) -> Workload {
    let text = format!("{}late_share = {late_share}\nlate_s = {late_s}\n", include_str!("mesh.toml"));
    Workload::parse(&text, "mesh.toml".as_ref()).expect("the mesh is valid")
}

fn of_sort(sort: Sort) -> Vec<Fault> {
    Fault::VARIANTS.iter().copied().filter(|fault| fault.sort() == sort).collect()
}

fn go_together(one: Fault, other: Fault) -> bool {
    let strands = |gone, restart: Fault| matches!(gone, Lost | LostAndReplaced) && restart.sort() == Restart;
    !(one.sort() == Singular && other.sort() == Singular || strands(one, other) || strands(other, one))
}

fn draw_injected_fault(fault: Fault, near: Duration, random: &mut SmallRng) -> InjectedFault {
    let spread = *[SECOND / 5, 3 * SECOND, 14 * SECOND, 14 * SECOND].choose(random).unwrap();
    let lasting = match random.random_range(0..4) {
        0 if fault == Pause => 30 * SECOND,
        0 => random.random_range(Duration::ZERO..=SECOND),
        1 => random.random_range(SECOND..=4 * SECOND),
        _ => random.random_range(4 * SECOND..=30 * SECOND),
    };
    InjectedFault {
        fault,
        aim: if random.random() { Aim::Leader } else { Aim::Follower },
        at: random.random_range(near.saturating_sub(spread)..=near + spread),
        mid_commit: random.random(),
        lasting,
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seed {}, {} nodes", self.seed, self.nodes)?;
        self.sdks.iter().try_for_each(|sdks| write!(f, ", {sdks:?}"))?;
        for InjectedFault { fault, aim, at, mid_commit, lasting } in &self.injected_faults {
            let moment = if *mid_commit { " mid-commit" } else { "" };
            write!(f, ", {fault:?} {aim:?}{moment} at {at:.1?} for {lasting:.1?}")?;
        }
        Ok(())
    }
}
