//! What an operator does in several steps, each as docs/guide/cluster.md tells it. The RNG chooses among the ways that
//! it allows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rand::{SeedableRng, rngs::SmallRng};
use reqpath_node::operator::{Order, obey};
use reqpath_platform::Disk;
use reqpath_platform::simulation::DiskImage;
use reqpath_records::status::NodeState;
use reqpath_records::{Name, SECOND_NS};
use reqpath_store::Segment;
use tokio::time::sleep;

use super::hardware::BLOB_FOLDER;
use super::{Rig, SECOND, SETTLE_LIMIT, Server, eventually};
use crate::Reader;
use crate::history::WrittenOff;

/// No operator scenario adds more nodes.
pub(super) const SPARES: usize = 3;
/// How long the operator keeps looking for blobs that no node has.
const LOOKS_FOR_LOST_BLOBS: u32 = 15;
/// By then a second node must have a copy of all that the first wrote alone. Repair begins after 3 s.
const TIME_TO_COPY_NS: i64 = 6 * SECOND_NS;

struct Backup<'a> {
    disks: Vec<(&'a Server, DiskImage)>,
    is_of_all_nodes: bool,
    /// It has every trace that was shown before this.
    whole_until_ns: i64,
    /// It has nothing of what happened after this, and these hosts were in some node's catalog by then.
    taken_ns: i64,
    hosts: BTreeSet<Name>,
}

fn blobs_on(servers: &[&Server]) -> BTreeSet<String> {
    let paths = servers.iter().flat_map(|server| server.host.disk.paths());
    paths.filter(|path| path.starts_with(BLOB_FOLDER)).collect()
}

impl Rig {
    pub(super) async fn grow_and_override(&self, pause: Duration) -> Result<()> {
        let founders = self.cluster.in_service();
        let written_alone = if founders.len() == 1 { blobs_on(&founders) } else { BTreeSet::new() };
        let added = self.grow().await?;
        let grown_ns = self.history.now_ns();
        sleep(pause).await;
        let is_voter = |server: &&Server| {
            server.catalog().is_some_and(|it| it.members().iter().any(|member| member.id == it.id() && member.voter))
        };
        let mut lost = self.shuffled(self.cluster.in_service());
        // The founders are often the voters, and then only added nodes may be left.
        let spared = lost.pop();
        lost.retain(is_voter);
        let voters = lost.len() + usize::from(spared.is_some_and(|it| is_voter(&it)));
        lost.truncate(voters / 2 + 1 + self.world.rng.below(2));
        if lost.len() < voters.div_ceil(2) {
            return Ok(());
        }
        // What was committed a moment ago may not have reached the nodes that are left.
        let copied_until_ns = self.history.now_ns() - 2 * SECOND_NS;
        lost.iter().for_each(|server| server.lose_power());
        let survived = blobs_on(&self.cluster.in_service());
        let only_on_lost = &blobs_on(&lost) - &survived;
        // Before a further node was added, a status had shown no blob short of copies.
        let was_copying = added == 1 && self.history.now_ns() - grown_ns < TIME_TO_COPY_NS;
        sleep(5 * SECOND).await;
        self.cluster.order(Order::AbandonMissing).await?;
        if self.world.rng.chance(0.7) {
            lost.iter().for_each(|server| server.host.disk.restore(DiskImage::default()));
            self.start_all(&lost).await?;
        }
        let segments = self.write_off_what_is_lost(&survived).await?;
        // One lost disk takes no blob, unless that was written in a cluster of one and had yet to be copied.
        let may_lack_until_ns = match lost.len() {
            1 => (was_copying && !only_on_lost.is_disjoint(&written_alone)).then_some(grown_ns),
            _ => Some(i64::MAX),
        };
        self.go_on_after_loss(copied_until_ns, may_lack_until_ns.map(|until_ns| WrittenOff { segments, until_ns }));
        Ok(())
    }

    pub(super) async fn grow_and_restore(&self, pause: Duration) -> Result<()> {
        let early = if self.world.rng.chance(0.6) { Some(self.back_up().await?) } else { None };
        self.grow().await?;
        let backup = match early {
            Some(backup) => backup,
            None => self.back_up().await?,
        };
        sleep(pause).await;
        let mut others = self.cluster.in_service();
        for server in &others {
            server.lose_power();
            server.host.disk.restore(DiskImage::default());
        }
        sleep(SECOND).await;
        self.history.forget_hosts_after(backup.taken_ns, &backup.hosts);
        for (server, image) in backup.disks {
            others.retain(|other| !std::ptr::eq(*other, server));
            server.host.disk.restore(image);
            server.release();
        }
        self.fleet.is_needed.store(false, Relaxed);
        if !backup.is_of_all_nodes {
            self.cluster.order(Order::AbandonMissing).await?;
        }
        self.start_all(&others).await?;
        self.write_off_what_is_lost(&blobs_on(&self.cluster.in_service())).await?;
        self.go_on_after_loss(backup.whole_until_ns, None);
        Ok(())
    }

    /// Every copy of a few blobs is lost, and shipments from before that come again after the write-off.
    pub(super) async fn write_off_and_resend(&self, quiet: Duration) -> Result<()> {
        let (rng, uplink, servers) = (&self.world.rng, &self.fleet.uplink, self.cluster.in_service());
        let blobs = || blobs_on(&servers);
        let older = if rng.chance(0.7) { blobs() } else { Default::default() };
        sleep(SECOND / 2).await;
        // No later report then tells the owners what the blobs held.
        uplink.set_cut(true);
        sleep(rng.duration(Duration::ZERO..=quiet)).await;
        servers.iter().for_each(|server| server.kill());
        for path in self.shuffled(blobs().difference(&older).collect()).into_iter().take(1 + rng.below(3)) {
            try_join_all(servers.iter().map(|server| server.host.disk.remove(path))).await?;
        }
        let survived = blobs();
        self.start_all(&servers).await?;
        uplink.set_cut(rng.chance(0.7));
        let segments = self.write_off_what_is_lost(&survived).await?;
        self.go_on_after_loss(i64::MAX, Some(WrittenOff { segments, until_ns: i64::MAX }));
        uplink.repeat_latest().await;
        uplink.set_cut(false);
        Ok(())
    }

    pub(super) async fn change_members(&self, pause: Duration) -> Result<()> {
        for _ in 0..SPARES {
            self.wait_until_whole().await?;
            let (server, nodes) = (self.cluster.any(), self.cluster.in_service().len());
            let node = server.catalog().context("the node is down")?.id();
            match self.world.rng.below(4) {
                0 if nodes > 1 => {
                    self.cluster.order(Order::Remove { node, force: false }).await?;
                    server.dismantle();
                }
                1 if nodes > 2 => {
                    server.dismantle();
                    self.cluster.order(Order::Remove { node, force: true }).await?;
                }
                2 if nodes > 2 => {
                    server.lose_power();
                    server.host.disk.restore(DiskImage::default());
                    self.start_all(&[server]).await?;
                }
                _ => self.cluster.add_node().await?,
            }
            sleep(self.world.rng.duration(Duration::ZERO..=pause)).await;
        }
        Ok(())
    }

    /// Returns how many nodes it added, as soon as the last is ready.
    async fn grow(&self) -> Result<usize> {
        let added = 1 + self.world.rng.below(SPARES);
        for _ in 0..added {
            self.wait_until_whole().await?;
            self.cluster.add_node().await?;
        }
        Ok(added)
    }

    async fn back_up(&self) -> Result<Backup<'_>> {
        let whole_until_ns = self.wait_until_whole().await?;
        // Only an agent that outlasts the restore can tell what it had shipped since the backup.
        self.fleet.is_needed.store(true, Relaxed);
        let mut servers = self.shuffled(self.cluster.in_service());
        let nodes = servers.len();
        if nodes <= 3 && self.world.rng.chance(0.7) {
            servers.truncate(1);
        }
        let (taken_ns, mut hosts) = (self.history.now_ns(), BTreeSet::new());
        for catalog in self.cluster.in_service().iter().filter_map(|server| server.catalog()) {
            catalog.read(|state| hosts.extend(state.hosts.iter().map(|(name, _)| name)));
        }
        servers.iter().for_each(|server| server.kill());
        let disks = Vec::from_iter(servers.iter().map(|&server| (server, server.host.disk.image())));
        sleep(SECOND).await;
        self.start_all(&servers).await?;
        Ok(Backup { is_of_all_nodes: disks.len() == nodes, disks, whole_until_ns, taken_ns, hosts })
    }

    /// Until a status shows every node at work and no blob short of copies. Returns when that was asked for.
    pub(super) async fn wait_until_whole(&self) -> Result<i64> {
        let is_whole = async || {
            let asked_ns = self.history.now_ns();
            let status = self.cluster.any().status().await?;
            let states = Vec::from_iter(status.nodes.iter().map(|node| node.state));
            ensure!(states.len() == self.cluster.in_service().len(), "the members are {states:?}");
            ensure!(states.iter().all(|&state| state == NodeState::Working), "the nodes are {states:?}");
            ensure!(status.storage.blobs_short_of_copies == 0, "blobs are short of copies");
            Ok(asked_ns)
        };
        eventually("a whole cluster", SETTLE_LIMIT, is_whole).await
    }

    async fn start_all(&self, servers: &[&Server]) -> Result<()> {
        servers.iter().for_each(|server| server.release());
        try_join_all(servers.iter().map(|server| server.wait_until_ready())).await.map(drop)
    }

    /// Returns the segments that it gave up, of those that the fault left no copy of.
    async fn write_off_what_is_lost(&self, survived: &BTreeSet<String>) -> Result<Vec<Segment>> {
        let lost = Mutex::new(BTreeMap::new());
        // The order is refused if the blob has gone out of use meanwhile, so only the next status tells that it is done.
        let write_off = async || {
            let server = self.cluster.any();
            if server.partial_status().await?.storage.blobs_lost == 0 {
                return Ok(());
            }
            let catalog = server.catalog().context("the node is down")?;
            let copies = survived | &blobs_on(&self.cluster.in_service());
            for segment in catalog.read(|state| Vec::from_iter(state.segments.visible())) {
                let name = format!("{BLOB_FOLDER}{}.", segment.blob);
                if !copies.iter().any(|path| path.starts_with(&name)) {
                    lost.lock().insert(segment.blob, segment);
                }
            }
            let answer = server.serve(async move { obey(&catalog, Order::WriteOff).await }).await?;
            bail!("blobs are lost, and a write-off gives {answer:?}")
        };
        for _ in 0..LOOKS_FOR_LOST_BLOBS {
            eventually("a write-off", SETTLE_LIMIT, &write_off).await?;
            sleep(SECOND).await;
        }
        Ok(lost.into_inner().into_values().collect())
    }

    pub(super) fn go_on_after_loss(&self, kept_until_ns: i64, written_off: Option<WrittenOff>) {
        self.sdks.lock().accept_loss(kept_until_ns, written_off.is_some());
        self.history.accept_loss(kept_until_ns, written_off);
        self.reads_begin_again.notify_one();
    }

    fn shuffled<T>(&self, mut items: Vec<T>) -> Vec<T> {
        items.shuffle(&mut SmallRng::seed_from_u64(self.world.rng.random()));
        items
    }
}
