//! The fingerprints of the batches that this node has taken as an owner, on its own disk and on one other node's.
//!
//! A snapshot can be weeks old, which is more than a checkpoint can remember. These files are never
//! synced: without both, their batches are merely counted as unverified. The host states never read them, as they must
//! be a function of the ingest log. The node that takes a shipment asks for them, and puts them in its log object.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join, join_all};
use reqpath_catalog::{Fingerprints, HostPartition, Recall};
use reqpath_platform::{Disk, Handler, Service, tagged};
use reqpath_records::{Name, SECOND_NS, StreamId};

use crate::Context;
use crate::host_states::FORGOTTEN_AFTER_NS;
use crate::pipeline::CurrentLease;

const FOLDER: &str = "fingerprints";
/// Half of what a checkpoint remembers, so that the next owner files what a crash left unfiled.
const FILING_PAUSE: Duration = Duration::from_secs(60);
const FILINGS_PER_PRUNING: usize = 10;
/// A host takes about 1.8 MB a day.
const BYTES_MAX: u64 = 4 << 30;
const DISK_PARTS: u64 = 100;
/// What a file counts for at least, so that their number is bounded too.
const FILE_BYTES_MIN: u64 = 64 << 10;
/// An agent's acknowledgement waits for this.
const ANSWER_LIMIT: Duration = Duration::from_millis(600);
const COPYING_LIMIT: Duration = Duration::from_secs(10);
/// A file that has had nothing added for so long is left for a new one.
const OPEN_FOR_NS: i64 = 5 * FILING_PAUSE.as_nanos() as i64;

struct File {
    opened_s: u64,
    branch: StreamId,
    first_number: u64,
}

impl File {
    fn parse(name: &str) -> Option<Self> {
        let mut fields = name.strip_suffix(".v1")?.split('-').map(|field| u64::from_str_radix(field, 16).ok());
        Some(File { opened_s: fields.next()??, branch: StreamId(fields.next()??), first_number: fields.next()?? })
    }

    /// Sorts by age.
    fn path(&self) -> String {
        format!("{FOLDER}/{:09x}-{:x}-{:x}.v1", self.opened_s, self.branch.0, self.first_number)
    }

    fn end(&self) -> u64 {
        self.first_number.saturating_add(Fingerprints::BATCHES_MAX as u64)
    }
}

/// The files that this process has appended to without a failure, and when. Any other may end in a torn record.
#[derive(Default)]
struct Filing(BTreeMap<StreamId, (File, i64)>);

impl Filing {
    async fn add(&mut self, disk: &dyn Disk, all: Vec<Fingerprints>, now_ns: i64) {
        self.0.retain(|_, (_, added_ns)| now_ns - *added_ns < OPEN_FOR_NS);
        for prints in all {
            let (branch, numbers, opened_s) = (prints.branch, prints.numbers(), (now_ns / SECOND_NS) as u64);
            let open = self.0.remove(&branch).map(|(file, _)| file);
            let file = open.filter(|it| it.first_number <= numbers.start && numbers.end <= it.end());
            let file = file.unwrap_or(File { opened_s, branch, first_number: numbers.start });
            let body = postcard::to_stdvec(&prints).expect("fingerprints serialize");
            let record = postcard::to_stdvec(&(crc32fast::hash(&body), body)).expect("bytes serialize");
            match disk.append(&file.path(), record.into()).await {
                Ok(()) => _ = self.0.insert(branch, (file, now_ns)),
                Err(cause) => tracing::debug!(%cause, "cannot file fingerprints"),
            }
        }
    }
}

async fn find(disk: &dyn Disk, branches: &[StreamId], numbers: Range<u64>) -> io::Result<Vec<Fingerprints>> {
    let mut found = Vec::new();
    for (name, _) in disk.list(FOLDER).await? {
        let may_hold =
            |it: &File| branches.contains(&it.branch) && it.first_number < numbers.end && numbers.start < it.end();
        if let Some(file) = File::parse(&name).filter(may_hold) {
            found.extend(records(&disk.read(&file.path()).await?).filter_map(|prints| prints.within(&numbers)));
        }
    }
    Ok(found)
}

/// Up to the first that is damaged.
fn records(mut bytes: &[u8]) -> impl Iterator<Item = Fingerprints> {
    std::iter::from_fn(move || {
        let ((checksum, body), rest) = postcard::take_from_bytes::<(u32, &[u8])>(bytes).ok()?;
        bytes = rest;
        (crc32fast::hash(body) == checksum).then(|| postcard::from_bytes(body).ok())?
    })
}

/// Keeps the newest files that fit.
async fn prune(disk: &dyn Disk, bytes_max: u64, now_ns: i64) -> io::Result<()> {
    let (oldest_s, mut bytes) = ((now_ns - FORGOTTEN_AFTER_NS).max(0) / SECOND_NS, 0);
    for (name, size) in disk.list(FOLDER).await?.into_iter().rev() {
        bytes += size.max(FILE_BYTES_MIN);
        if let Some(file) = File::parse(&name).filter(|file| bytes > bytes_max || file.opened_s < oldest_s as u64) {
            disk.remove(&file.path()).await?;
        }
    }
    Ok(())
}

pub(crate) async fn run(context: Arc<Context>, lease: CurrentLease) {
    // The network outlives the tasks, and must not keep the node's work alive.
    let shared = Arc::new((context.clone(), lease.clone()));
    let recaller = Recaller { shared: Arc::downgrade(&shared), copies: Default::default() };
    context.platform.network.serve(Service::Fingerprints, Arc::new(recaller));
    let (disk, mut filing) = (&*context.platform.disk, Filing::default());
    loop {
        for _ in 0..FILINGS_PER_PRUNING {
            tokio::time::sleep(FILING_PAUSE).await;
            let Some(main) = lease.backlog_pipeline() else { continue };
            let unfiled =
                Vec::from_iter(main.host_states.lock().hosts.values_mut().flat_map(|it| it.account.take_unfiled()));
            join(filing.add(disk, unfiled.clone(), context.catalog.now_ns()), send_copies(&context, unfiled)).await;
        }
        let bytes_max = disk.space().await.map_or(BYTES_MAX, |(_, total)| BYTES_MAX.min(total / DISK_PARTS));
        if let Err(cause) = prune(disk, bytes_max, context.catalog.now_ns()).await {
            tracing::debug!(%cause, "cannot remove old fingerprints");
        }
    }
}

/// To the next node that takes them, in another zone if there is one.
async fn send_copies(context: &Context, prints: Vec<Fingerprints>) {
    let own = context.catalog.id();
    let others = context.catalog.read(|state| {
        let rank = |id| (state.settings.zone(id) == state.settings.zone(own), id < own, id);
        let others = state.roster.nodes().iter().filter(|&(&id, _)| id != own && !prints.is_empty());
        BTreeMap::from_iter(others.map(|(&id, node)| (rank(id), node.address.clone())))
    });
    let (network, copies) = (&context.platform.network, Recall::Copies(prints));
    for address in others.values() {
        if network.ask::<_, Vec<Fingerprints>>(address, Service::Fingerprints, &copies, COPYING_LIMIT).await.is_ok() {
            return;
        }
    }
}

struct Recaller {
    shared: Weak<(Arc<Context>, CurrentLease)>,
    copies: tokio::sync::Mutex<Filing>,
}

#[async_trait]
impl Handler for Recaller {
    async fn handle(&self, request: Bytes) -> Result<Bytes, String> {
        let (context, lease) = &*self.shared.upgrade().ok_or("it is stopping")?;
        let found = match tagged::decode(&request).map_err(|cause| cause.to_string())? {
            Recall::OfStream { host, stream, numbers, is_suspect } => {
                gather(context, lease, host, stream, numbers, is_suspect).await
            }
            Recall::Filed { branches, numbers } => {
                find(&*context.platform.disk, &branches, numbers).await.map_err(|cause| cause.to_string())?
            }
            Recall::Copies(prints) => {
                self.copies.lock().await.add(&*context.platform.disk, prints, context.catalog.now_ns()).await;
                Vec::new()
            }
        };
        Ok(tagged::encode(&found).into())
    }
}

async fn gather(
    context: &Context,
    lease: &CurrentLease,
    host: Name,
    stream: StreamId,
    numbers: Range<u64>,
    is_suspect: bool,
) -> Vec<Fingerprints> {
    let own = lease.backlog_pipeline().and_then(|main| {
        let host_states = main.host_states.lock();
        if !host_states.host_partitions.contains_key(&HostPartition::of(host)) {
            // Only the host state knows of branches.
            return is_suspect.then(|| (Vec::new(), vec![stream]));
        }
        let account = &host_states.hosts.get(&host)?.account;
        let branches = Some(account.forgetful(stream, &numbers)).filter(|branches| !branches.is_empty())?;
        Some((account.unfiled(&branches, &numbers), branches))
    });
    let Some((unfiled, branches)) = own else { return Vec::new() };
    let addresses =
        context.catalog.read(|state| Vec::from_iter(state.roster.nodes().values().map(|it| it.address.clone())));
    let (network, recall) = (&context.platform.network, Recall::Filed { branches, numbers });
    let ask = |address| network.ask::<_, Vec<Fingerprints>>(address, Service::Fingerprints, &recall, ANSWER_LIMIT);
    join_all(addresses.iter().map(String::as_str).map(ask))
        .await
        .into_iter()
        .flatten()
        .flatten()
        .chain(unfiled)
        .collect()
}

#[cfg(test)]
mod tests {
    use reqpath_platform::simulation;
    use reqpath_records::BatchId;

    use super::*;

    const BRANCH: StreamId = StreamId(7);

    fn id(number: u64) -> BatchId {
        BatchId { number, cut_ns: number as i64 + 1 }
    }

    async fn add(filing: &mut Filing, disk: &dyn Disk, numbers: Range<u64>, at_s: i64) {
        let mut prints = Fingerprints::default();
        numbers.for_each(|number| prints.push(BRANCH, id(number), Fingerprints::BATCHES_MAX));
        filing.add(disk, vec![prints], at_s * SECOND_NS).await;
    }

    async fn knows(disk: &dyn Disk, numbers: &[u64]) -> Vec<bool> {
        let found = find(disk, &[BRANCH], 0..u64::MAX).await.unwrap();
        numbers.iter().map(|&number| found.iter().any(|it| it.has(id(number)) == Some(true))).collect()
    }

    #[test]
    fn a_damaged_record_is_unknown_and_never_wrong() {
        simulation::run(1, async |world| {
            let (disk, mut filing) = (&*world.host("node").disk.clone(), Filing::default());
            add(&mut filing, disk, 0..5, 0).await;
            add(&mut filing, disk, 5..9, 60).await;
            let path = filing.0[&BRANCH].0.path();
            let whole = disk.read(&path).await.unwrap();
            assert_eq!(records(&whole).count(), 2);
            for index in 0..whole.len() {
                let mut flipped = whole.to_vec();
                flipped[index] ^= 1;
                for damaged in [&flipped, &whole[..index]] {
                    assert!(records(damaged).count() < 2 && records(damaged).zip(records(&whole)).all(|(a, b)| a == b));
                }
            }
            disk.append(&path, "torn".into()).await.unwrap();
            add(&mut Filing::default(), disk, 9..12, 120).await;
            assert_eq!(knows(disk, &[0, 8, 11, 12]).await, [true, true, true, false]);
        });
    }

    #[test]
    fn the_oldest_files_go_for_want_of_room_and_with_age() {
        simulation::run(1, async |world| {
            let (disk, mut filing) = (&*world.host("node").disk.clone(), Filing::default());
            let firsts = [0, 40_000, 80_000];
            for first in firsts {
                add(&mut filing, disk, first..first + 40_000, first as i64).await;
            }
            prune(disk, 300_000, 0).await.unwrap();
            assert_eq!(knows(disk, &firsts).await, [false, true, true]);
            prune(disk, BYTES_MAX, FORGOTTEN_AFTER_NS + 50_000 * SECOND_NS).await.unwrap();
            assert_eq!(knows(disk, &firsts).await, [false, false, true]);
        });
    }
}
