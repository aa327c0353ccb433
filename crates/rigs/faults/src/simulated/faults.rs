//! Every fault, how it is aimed, and how it ends.

use std::time::Duration;

use anyhow::Result;
use reqpath_platform::simulation::{DiskImage, SimDisk, SimNetwork};
use reqpath_records::SECOND_NS;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::backlogs::SMALL_DISK_BYTES;
use super::hardware::BLOB_FOLDER;
use super::{Rig, SECOND, Server};

/// How long before it strikes a fault takes its copy of a disk, or measures the load.
const LEAD_TIME: Duration = Duration::from_secs(4);
const MILLISECOND: Duration = Duration::from_millis(1);

/// Their order decides which one a seed begins with, and [`Fault::sort`] goes by it.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize, strum::VariantArray)]
pub enum Fault {
    Pause,
    /// From its peers alone, so that clients still reach it.
    Partition,
    /// From peers and clients.
    Unplugged,
    Deaf,
    Mute,
    HalfConnected,
    Flapping,
    LossyNetwork,
    Slow,
    FullDisk,
    StalledDisk,
    FailingDisk,
    AgentCrash,
    AgentEmptyDisk,
    AgentOldDisk,
    /// Acknowledgements get lost, and shipments arrive again up to 20 s later.
    Resends,
    /// Every disk takes only half of the bytes a second that it has been getting.
    Overload,

    Kill,
    PowerLoss,
    RestartAll,
    RollingRestart,

    CorruptBlobs,
    TruncatedBlobs,
    EmptyDisk,
    OldDisk,
    /// Loses power and never returns.
    Lost,
    /// Is lost, then removed by force, and a spare joins.
    LostAndReplaced,
    ClockJump,
    AddNode,
    Drain,
    /// A spare joins, and the node is drained and removed.
    Replace,

    /// One agent reaches no node for 5 to 10 s.
    AgentCut,
    /// One agent crashes every second or two, and each time loses its open spans.
    AgentRestarts,
    /// One agent restarts under a clock that has been set.
    AgentClockStep,
    /// A host that is soon gone reports the addresses of one that stays.
    ReusedAddress,

    /// Nodes are added, most voters are lost, and the rest go on by the override.
    GrowthThenOverride,
    /// Nodes are added, and a backup from before or after that is restored.
    GrowthThenRestore,
    WriteOffThenResend,
    /// Three times a node is added, removed, lost or given a new disk, under a disk budget.
    NewMembers,

    /// A connection between two other nodes stalls just as the node is killed.
    StallAtALoss,
    /// The node is short of processor time, and all are tens of milliseconds apart.
    SlowAcrossZones,
    /// Every node can process only half to nine tenths of what it has been given.
    StarvedProcessors,
    /// All agents, or a half or a third, reach no node. The present then goes ahead of their backlogs.
    FleetCut,

    /// Every node can link only three to seven tenths of its traffic.
    StarvedLinkers,

    /// Blobs are written off while agents ship their present ahead of a backlog.
    BacklogThenWriteOff,
    /// An agent's disk goes back to an old copy meanwhile.
    BacklogThenRevert,
    /// A running cluster is backed up, and the restore takes eleven minutes.
    LongRestore,

    /// No agent reaches a node.
    AllAgentsCut,
    /// One of the agents that share a name reaches no node.
    #[serde(rename = "NamesakeCut")]
    ClashingAgentCut,

    /// The link between two sites drops all packets. Each of these ends with the loss of a site.
    SitesDrop,
    /// It resets connections.
    SitesRefuse,
    /// It does either, and comes back again and again.
    SitesFlap,
    /// The link between a site and the witness drops all packets.
    WitnessDrops,
    WitnessRefuses,

    /// No agent reaches a node. Hosts move until the backlog is gone, and once the cut is over sealing must not stand still.
    MovesAfterCut,
    /// The same after a time in which the nodes could link only a fifth to three fifths of their traffic.
    MovesAfterOverload,
    /// From then on each disk holds under a minute of the traffic.
    SmallDisks,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Sort {
    /// Any number of these may overlap.
    Passing,
    /// So may these, unless a node is gone for good: a voter that restarts needs a leader or all the others.
    Restart,
    /// A run has at most one of these, and three nodes or more. Two disks that forget can hold a blob's only copies,
    /// and two wrong clocks are a majority.
    Singular,
    /// Only seeds from [`Scenario::TROUBLED_FROM`](super::Scenario::TROUBLED_FROM) draw these, on top of the others.
    OfAgents,
    /// Each seed from [`Scenario::OPERATOR_SCENARIOS_FROM`](super::Scenario::OPERATOR_SCENARIOS_FROM) has one.
    OperatorScenario,
    /// Each seed from [`Scenario::STRAINED_FROM`](super::Scenario::STRAINED_FROM) has one or two.
    Strain,
    /// Seeds from [`Scenario::OVERLOADED_FROM`](super::Scenario::OVERLOADED_FROM) have it while their other faults strike.
    Backdrop,
    /// Each seed from [`Scenario::RECOVERIES_FROM`](super::Scenario::RECOVERIES_FROM) has one.
    Recovery,
    /// Seeds from [`Scenario::PARTING_FROM`](super::Scenario::PARTING_FROM) draw these.
    Parting,
    /// Each seed from [`Scenario::SITES_FROM`](super::Scenario::SITES_FROM) has one.
    OfSites,
    /// Seeds from [`Scenario::BACKLOGS_FROM`](super::Scenario::BACKLOGS_FROM) draw these.
    Backlog,
}

impl Fault {
    pub(super) fn spares_nodes(self) -> bool {
        self.sort() == Sort::OfAgents || matches!(self, Fault::AgentCrash | Fault::AgentEmptyDisk | Fault::AgentOldDisk)
    }

    pub(super) fn sort(self) -> Sort {
        match self {
            _ if self < Fault::Kill => Sort::Passing,
            _ if self < Fault::CorruptBlobs => Sort::Restart,
            _ if self < Fault::AgentCut => Sort::Singular,
            _ if self < Fault::GrowthThenOverride => Sort::OfAgents,
            _ if self < Fault::StallAtALoss => Sort::OperatorScenario,
            _ if self < Fault::StarvedLinkers => Sort::Strain,
            _ if self < Fault::BacklogThenWriteOff => Sort::Backdrop,
            _ if self < Fault::AllAgentsCut => Sort::Recovery,
            _ if self < Fault::SitesDrop => Sort::Parting,
            _ if self < Fault::MovesAfterCut => Sort::OfSites,
            _ => Sort::Backlog,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Aim {
    Leader,
    Follower,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct InjectedFault {
    pub fault: Fault,
    pub aim: Aim,
    /// From the start of the traffic.
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    /// It then waits until its target has written a blob and not yet heard of its commit.
    pub mid_commit: bool,
    #[serde(with = "humantime_serde")]
    pub lasting: Duration,
}

impl InjectedFault {
    /// Aimed at the leader, between a write and its commit.
    pub fn at_worst(fault: Fault, at: Duration, lasting: Duration) -> Self {
        InjectedFault { fault, aim: Aim::Leader, at, mid_commit: true, lasting }
    }
}

/// The cluster as it was a little before a injected fault.
struct Before {
    disks: Vec<DiskImage>,
    agent: usize,
    agent_disk: DiskImage,
    blob_bytes_written: Vec<u64>,
}

impl Rig {
    /// Returns once the fault is over.
    pub async fn injected_fault(&self, injected_fault: &InjectedFault) -> Result<()> {
        sleep(injected_fault.at.saturating_sub(LEAD_TIME)).await;
        let before = self.look_back();
        sleep(injected_fault.at.min(LEAD_TIME)).await;
        let target = self.aim(injected_fault.aim);
        if injected_fault.mid_commit {
            let (tripwire, tripped) = oneshot::channel();
            target.dials.lock().tripwires.push(tripwire);
            let _ = timeout(SECOND, tripped).await;
            if self.world.rng.chance(0.5) {
                sleep(self.world.rng.duration(MILLISECOND..=8 * MILLISECOND)).await;
            }
        }
        tracing::info!(fault = ?injected_fault.fault, target = target.host.address, "strikes");
        self.inflict(injected_fault.fault, injected_fault.lasting, target, before).await?;
        tracing::info!(fault = ?injected_fault.fault, target = target.host.address, "is over");
        Ok(())
    }

    /// At once, for a script that does its own aiming.
    pub async fn inflict_on(&self, target: &Server, fault: Fault, lasting: Duration) -> Result<()> {
        self.inflict(fault, lasting, target, self.look_back()).await
    }

    fn look_back(&self) -> Before {
        let (servers, agent) = (&self.cluster.servers, self.world.rng.below(self.fleet.agents.len()));
        Before {
            disks: servers.iter().map(|server| server.host.disk.image()).collect(),
            agent,
            agent_disk: self.fleet.agents[agent].0.disk.image(),
            blob_bytes_written: servers.iter().map(|server| server.dials.lock().blob_bytes_written).collect(),
        }
    }

    fn aim(&self, aim: Aim) -> &Server {
        match self.cluster.leader() {
            Some(leader) if aim == Aim::Leader => leader,
            Some(leader) => self.other_than(leader),
            None => self.cluster.any(),
        }
    }

    fn other_than<'a>(&'a self, server: &'a Server) -> &'a Server {
        let mut others = self.cluster.in_service();
        others.retain(|other| !std::ptr::eq(*other, server));
        others.get(self.world.rng.below(others.len().max(1))).copied().unwrap_or(server)
    }

    async fn inflict(&self, fault: Fault, lasting: Duration, target: &Server, before: Before) -> Result<()> {
        let (rng, disk) = (&self.world.rng, &target.host.disk);
        let process = target.host.process();
        match fault {
            Fault::Kill => during(lasting, || target.kill(), || target.release()).await,
            Fault::PowerLoss => power_cycle(target, lasting, None).await,
            Fault::EmptyDisk => power_cycle(target, lasting, Some(DiskImage::default())).await,
            Fault::OldDisk => {
                let old = self.cluster.servers.iter().zip(before.disks).find(|(it, _)| std::ptr::eq(*it, target));
                power_cycle(target, lasting, old.map(|(_, image)| image)).await;
            }
            Fault::Lost => target.lose_power(),
            Fault::RestartAll => {
                let cycle = |server| power_cycle(server, rng.duration(Duration::ZERO..=lasting), None);
                futures::future::join_all(self.cluster.in_service().into_iter().map(cycle)).await;
            }
            Fault::Pause => during(lasting, || process.pause(), || process.resume()).await,
            Fault::Slow => self.slow_down(target, lasting).await,
            Fault::FullDisk => switch(lasting, |on| disk.set_full(on)).await,
            Fault::FailingDisk => switch(lasting, |on| disk.set_failing(on)).await,
            Fault::StalledDisk => during(lasting, || disk.stall(lasting), || ()).await,
            Fault::CorruptBlobs => self.damage_blobs(disk, SimDisk::corrupt, lasting).await,
            Fault::TruncatedBlobs => self.damage_blobs(disk, SimDisk::truncate, lasting).await,
            Fault::Overload => self.overload(&before.blob_bytes_written, lasting).await,
            Fault::ClockJump => {
                let by_ns = [-3600, -20, -2, 2, 20, 400 * 86_400][rng.below(6)] * SECOND_NS;
                switch(lasting, |on| target.jump_clock(if on { by_ns } else { -by_ns })).await;
            }
            Fault::AgentCrash => self.crash_agent(before.agent, lasting, None).await,
            Fault::AgentEmptyDisk => self.crash_agent(before.agent, lasting, Some(DiskImage::default())).await,
            Fault::AgentOldDisk => self.crash_agent(before.agent, lasting, Some(before.agent_disk)).await,
            Fault::AgentCut => self.cut_agent(before.agent).await,
            Fault::AgentRestarts => self.restart_agent_often(before.agent, lasting).await,
            Fault::AgentClockStep => self.step_agents_clock(before.agent).await,
            Fault::ReusedAddress => self.reuse_addresses(before.agent, lasting).await,
            Fault::GrowthThenOverride => self.grow_and_override(lasting).await?,
            Fault::GrowthThenRestore => self.grow_and_restore(lasting).await?,
            Fault::WriteOffThenResend => self.write_off_and_resend(lasting).await?,
            Fault::BacklogThenWriteOff => self.write_off_amid_a_backlog(lasting).await?,
            Fault::BacklogThenRevert => self.revert_amid_a_backlog(before.agent, lasting).await?,
            Fault::LongRestore => self.restore_slowly(before.agent, lasting / 2).await?,
            Fault::NewMembers => self.change_members(lasting).await?,
            Fault::StallAtALoss => self.stall_at_a_loss(target, lasting).await,
            Fault::SlowAcrossZones => self.slow_down_across_zones(target, lasting).await,
            Fault::StarvedProcessors => self.starve_processors(None, lasting).await,
            Fault::StarvedLinkers => self.starve_linkers(0.3 + self.world.rng.below(5) as f64 / 10.0, lasting).await,
            Fault::FleetCut => self.cut_fleet(lasting).await,
            Fault::AllAgentsCut => switch(lasting, |on| self.fleet.uplink.set_cut(on)).await,
            Fault::MovesAfterCut => self.drain_amid_moves(switch(lasting, |on| self.fleet.uplink.set_cut(on))).await?,
            Fault::MovesAfterOverload => {
                self.drain_amid_moves(self.starve_linkers(0.2 + rng.below(5) as f64 / 10.0, lasting)).await?;
            }
            Fault::SmallDisks => self.cluster.servers.iter().for_each(|it| it.shrink_disk(SMALL_DISK_BYTES)),
            Fault::ClashingAgentCut => self.cut_clashing_agent(lasting).await,
            Fault::SitesDrop | Fault::SitesRefuse | Fault::SitesFlap | Fault::WitnessDrops | Fault::WitnessRefuses => {
                self.cut_and_lose_site(fault, target, lasting).await?;
            }
            Fault::Resends => switch(lasting, |on| self.set_resending(if on { 0.3 } else { 0.0 })).await,
            Fault::Unplugged => {
                let door = switch(lasting, |on| target.door.lock().loses_requests = on);
                futures::join!(door, self.cut(Fault::Partition, target, lasting));
            }
            Fault::Partition | Fault::Deaf | Fault::Mute | Fault::HalfConnected | Fault::Flapping => {
                self.cut(fault, target, lasting).await;
            }
            Fault::LossyNetwork => self.cluster.harm_network(lasting, |network| network.set_loss(0.03)).await,
            Fault::RollingRestart | Fault::AddNode | Fault::Drain | Fault::Replace | Fault::LostAndReplaced => {
                self.operate(fault, target, lasting).await?;
            }
        }
        Ok(())
    }

    async fn cut(&self, fault: Fault, target: &Server, lasting: Duration) {
        let peers: Vec<_> = match fault {
            Fault::HalfConnected => vec![self.other_than(target)],
            _ => self.cluster.servers.iter().filter(|server| !std::ptr::eq(*server, target)).collect(),
        };
        let (here, peers) =
            (target.host.address.clone(), Vec::from_iter(peers.iter().map(|it| it.host.address.clone())));
        let period = self.world.rng.duration(SECOND / 10..=3 * SECOND);
        let cut = move |network: &SimNetwork| {
            peers.iter().for_each(|peer| match fault {
                Fault::Deaf => network.cut_one_way(peer, &here),
                Fault::Mute => network.cut_one_way(&here, peer),
                Fault::Flapping => network.flap(&here, peer, period),
                _ => network.cut(&here, peer),
            });
        };
        self.cluster.harm_network(lasting, cut).await;
    }

    /// Its processor, its disk or its network, or all three.
    async fn slow_down(&self, target: &Server, lasting: Duration) {
        let (rng, parts) = (&self.world.rng, self.world.rng.below(4));
        let delay =
            |part, most| if parts == part || parts == 3 { rng.duration(most / 10..=most) } else { Duration::ZERO };
        let (compute, disk, network) = (delay(0, 2 * SECOND), delay(1, SECOND / 2), delay(2, SECOND / 3));
        target.slow_compute(compute);
        target.host.disk.set_latency(Duration::ZERO..=disk + 2 * MILLISECOND);
        let address = target.host.address.clone();
        self.cluster.harm_network(lasting, move |it| it.slow_down(&address, network)).await;
        target.slow_compute(Duration::ZERO);
        target.host.disk.set_latency(Duration::ZERO..=2 * MILLISECOND);
    }

    /// A third of the blobs on one disk, again every two seconds.
    async fn damage_blobs(&self, disk: &SimDisk, damage: fn(&SimDisk, &str), lasting: Duration) {
        let rng = self.world.streams.named("damaged blobs");
        for _ in 0..=lasting.as_secs() / 2 {
            let blobs = disk.paths().into_iter().filter(|path| path.starts_with(BLOB_FOLDER));
            blobs.filter(|_| rng.chance(0.33)).for_each(|path| damage(disk, &path));
            sleep(2 * SECOND).await;
        }
    }

    async fn overload(&self, written_before: &[u64], lasting: Duration) {
        let throttle = |on: bool| {
            for (server, before) in self.cluster.servers.iter().zip(written_before) {
                let dials = &mut *server.dials.lock();
                let bytes_per_second = (dials.blob_bytes_written - before) as f64 / LEAD_TIME.as_secs_f64();
                dials.blob_bytes_per_second = Some(bytes_per_second.max(1e3) / 2.0).filter(|_| on);
                dials.disk_busy_until = None;
            }
        };
        switch(lasting, throttle).await;
    }

    fn set_resending(&self, chance: f64) {
        for server in &self.cluster.servers {
            let door = &mut *server.door.lock();
            (door.answer_loss, door.copying) = (chance, chance);
        }
    }
}

pub(super) async fn during(lasting: Duration, begin: impl FnOnce(), end: impl FnOnce()) {
    begin();
    sleep(lasting).await;
    end();
}

pub(super) async fn switch(lasting: Duration, set: impl Fn(bool)) {
    during(lasting, || set(true), || set(false)).await;
}

async fn power_cycle(server: &Server, lasting: Duration, disk: Option<DiskImage>) {
    server.lose_power();
    disk.into_iter().for_each(|image| server.host.disk.restore(image));
    sleep(lasting).await;
    server.release();
}
