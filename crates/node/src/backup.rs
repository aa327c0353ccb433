//! A node's part in a backup or a restore. The operator's command drives both, so no node ever sees the archive.
//!
//! A backup is one snapshot of the catalog, and the blobs that it lists. Every request may be made again, of any node.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::post;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::join;
use reqpath_access::TRANSFER_PATH;
use reqpath_blobs::{BlobCommand, BlobError, BlobId, Blobs, LeaseStep};
use reqpath_catalog::{Catalog, Command, State as Cluster};
use reqpath_consensus::{Applied, NotFounded, founders_of_restore, read_snapshot};
use reqpath_platform::Class;
use reqpath_platform::tagged::{self, Unreadable};
use reqpath_segments::Past;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::Config;
use crate::http::unavailable;
use crate::operator::Refusal;

const LACKING_BLOBS_MAX: usize = 10_000;
/// Longer than any trace is withheld. A cluster that publishes nothing is backed up all the same.
const SHOWN_WITHIN: Duration = Duration::from_secs(12);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// It is posted to [`TRANSFER_PATH`]. Requests and answers are [`tagged`].
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Gives a [`Snapshot`], whose blobs stay for as long as the lease is renewed.
    BeginBackup {
        lease: u64,
    },
    RenewLease(u64),
    EndLease(u64),
    /// Gives its bytes.
    ReadBlob(BlobId),
    /// Founds a cluster on empty nodes, unless one is being restored from this snapshot already.
    BeginRestore(Snapshot),
    /// Gives some of the blobs that are yet to be restored, from this id on, with their sizes.
    ListLacking(BlobId),
    RestoreBlob(BlobId, Bytes),
    FinishRestore {
        accepts_loss: bool,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Snapshot {
    pub cluster_id: u64,
    /// By the cluster's clocks.
    pub taken_ns: i64,
    catalog: Bytes,
    /// The backups that were finished in its place before it began. They are known to be older even once damaged.
    #[serde(default)]
    pub follows: BTreeSet<String>,
    /// Of the segments that were published while it was taken, in order.
    #[serde(default)]
    stamps_ns: Vec<(BlobId, i64)>,
}

/// Where in a cluster's history a snapshot was taken.
pub struct Position {
    /// Each founding and each restore draws its own.
    history: Option<u64>,
    applied: Applied,
    /// Tells apart clusters that run from copies of the same data folders.
    past: Past,
    pub is_restored: bool,
}

impl Position {
    /// Neither the count of commands nor cluster time goes back, whatever clocks do. If only one of them has, the
    /// history has forked, as when copies of the data folders are put back.
    pub fn leads_to(&self, later: &Position) -> bool {
        self.history == later.history
            && self.applied.index <= later.applied.index
            && self.applied.time_ns <= later.applied.time_ns
            && self.past.may_lead_to(&later.past)
    }
}

impl Snapshot {
    pub fn open(&self) -> Result<(Position, Cluster), Unreadable> {
        let (applied, state): (_, Cluster) = read_snapshot(&self.catalog)?;
        let (history, past) = (state.blobs.cluster_name(), state.segments.past());
        Ok((Position { history, applied, past, is_restored: state.is_restored() }, state))
    }

    /// The first state of a cluster that is restored from it.
    pub fn restored(&self) -> Result<Cluster, Unreadable> {
        let (_, mut state) = self.open()?;
        self.adapt(&mut state, Vec::new());
        Ok(state)
    }

    fn adapt(&self, state: &mut Cluster, members: Vec<String>) {
        state.publish_as_before(&self.stamps_ns);
        state.begin_restore(self.cluster_id, members);
    }
}

pub struct Transfers {
    catalog: Catalog,
    /// A restore needs them before the rest of the node may start.
    pub(crate) blobs: OnceLock<Blobs>,
    config: Config,
}

fn conflict(cause: impl ToString) -> Refusal {
    (StatusCode::CONFLICT, cause.to_string())
}

impl Transfers {
    pub fn new(catalog: Catalog, config: &Config) -> Self {
        Transfers { catalog, blobs: OnceLock::new(), config: config.clone() }
    }

    pub(crate) fn routes(self: Arc<Self>) -> Router {
        let handle = async |State(transfers): State<Arc<Self>>, body: Bytes| {
            let request = tagged::take(&body).map_err(|cause| (StatusCode::BAD_REQUEST, cause.to_string()))?.0;
            let name = match request {
                Request::BeginBackup { .. } | Request::RenewLease(_) | Request::EndLease(_) | Request::ReadBlob(_) => {
                    "backup"
                }
                _ => "restore",
            };
            Ok::<_, Refusal>((axum::Extension(reqpath_access::OrderName(name.into())), transfers.answer(request).await))
        };
        // The gate limits the body.
        Router::new().route(TRANSFER_PATH, post(handle).layer(DefaultBodyLimit::disable())).with_state(self)
    }

    pub async fn answer(&self, request: Request) -> Result<Vec<u8>, Refusal> {
        Ok(match request {
            Request::BeginBackup { lease } => tagged::encode(&self.begin_backup(lease).await?),
            Request::RenewLease(lease) => tagged::encode(&self.renew(lease).await?),
            Request::EndLease(lease) => tagged::encode(&self.step(lease, LeaseStep::End).await?),
            Request::ReadBlob(id) => tagged::encode(&self.read(id).await?),
            Request::BeginRestore(snapshot) => tagged::encode(&self.begin_restore(snapshot).await?),
            Request::ListLacking(from) => tagged::encode(&self.lacking(from).await?),
            Request::RestoreBlob(id, data) => tagged::encode(&self.restore(id, data).await?),
            Request::FinishRestore { accepts_loss } => tagged::encode(&self.finish_restore(accepts_loss).await?),
        })
    }

    fn blobs(&self) -> Result<Blobs, Refusal> {
        self.catalog.readiness().and_then(|()| self.catalog.check_own_store()).map_err(unavailable)?;
        Ok(self.blobs.get().ok_or_else(|| unavailable("the node is starting"))?.with_class(Class::Bulk))
    }

    async fn begin_backup(&self, lease: u64) -> Result<Snapshot, Refusal> {
        self.catalog.readiness().and_then(|()| self.catalog.check_restored()).map_err(unavailable)?;
        self.catalog.read(|state| state.blobs.cluster_name()).ok_or_else(|| unavailable("the cluster is starting"))?;
        self.step(lease, LeaseStep::Begin).await?;
        let taken_ns = self.catalog.applied().borrow().wall_ns();
        let (catalog, stamps_ns) = self.snapshot_with_stamps().await?;
        self.renew(lease).await?;
        Ok(Snapshot { cluster_id: self.catalog.cluster_id(), taken_ns, catalog, follows: BTreeSet::new(), stamps_ns })
    }

    /// A trace gets its stamp just after its commit, and that is as much a part of it as its spans.
    async fn snapshot_with_stamps(&self) -> Result<(Bytes, Vec<(BlobId, i64)>), Refusal> {
        let (mut next, mut stamps_ns) = (self.catalog.read(|state| state.segments.next_sequence()), Vec::new());
        let taken = OnceLock::new();
        let take = self.catalog.snapshot().inspect(|_| _ = taken.set((Instant::now(), self.catalog.now_ns())));
        // They are noted at once, since a merge hides them.
        let mut note_all = |state: &Cluster| {
            let shown = state.segments.covering_from(next, |_| true);
            stamps_ns.extend(shown.filter_map(|segment| Some((segment.blob, segment.stamp_ns()?))));
            next = state.segments.next_sequence();
            taken.get().is_some_and(|(at, time_ns)| state.has_shown_all_before(*time_ns) || at.elapsed() > SHOWN_WITHIN)
        };
        let watch = async {
            while !self.catalog.read(&mut note_all) {
                sleep(POLL_INTERVAL).await;
            }
        };
        let (catalog, ()) = join(take, watch).await;
        Ok((catalog.map_err(unavailable)?, stamps_ns))
    }

    /// New spans matter more than a backup, which can be taken again.
    async fn renew(&self, lease: u64) -> Result<(), Refusal> {
        if self.blobs()?.is_full() && self.catalog.read(|state| state.blobs.has_pinned_any()) {
            return Err(conflict("the nodes' disks are too full to keep what a backup has yet to copy"));
        }
        self.step(lease, LeaseStep::Renew).await?;
        let is_held = self.catalog.read(|state| state.blobs.has_lease(lease));
        is_held.then_some(()).ok_or_else(|| conflict("the backup was held up for too long. Run it again"))
    }

    async fn step(&self, lease: u64, step: LeaseStep) -> Result<(), Refusal> {
        self.catalog.barrier().await.map_err(unavailable)?;
        self.catalog.propose(Command::Blobs(BlobCommand::Lease(lease, step))).await.map(drop).map_err(unavailable)
    }

    async fn read(&self, id: BlobId) -> Result<Bytes, Refusal> {
        let bytes = self.catalog.read(|state| state.blobs.size(id)).ok_or_else(|| unavailable(BlobError::Gone(id)))?;
        self.blobs()?.read(id, 0..bytes).await.map_err(|cause| {
            match self.catalog.read(|state| state.blobs.is_lost(id)) {
                true => conflict(format!("no node has blob {id}. See `reqpath status`")),
                false => unavailable(cause),
            }
        })
    }

    async fn begin_restore(&self, snapshot: Snapshot) -> Result<(), Refusal> {
        let begin = |state: &mut Cluster, members| snapshot.adapt(state, members);
        match self.catalog.restore(snapshot.catalog.clone(), begin).await {
            Ok(()) => Ok(()),
            Err(NotFounded::NotYet(cause)) => Err(unavailable(cause)),
            Err(exists @ NotFounded::Exists(_)) => {
                self.catalog.barrier().await.map_err(|cause| unavailable(format!("{exists}, and {cause}")))?;
                let backup_of = |state: &Cluster| state.restoring.as_ref().map(|restoring| restoring.backup);
                let is_resumed = self.catalog.read(backup_of).is_some_and(|under_way| {
                    snapshot.restored().is_ok_and(|state| backup_of(&state) == Some(under_way))
                });
                is_resumed.then_some(()).ok_or_else(|| {
                    conflict(format!(
                        "{exists}, and a restore needs empty nodes. Stop all, move their data folders away and start \
                         them again. On one machine, use `reqpath cluster up --restore` with a new --dir"
                    ))
                })
            }
        }
    }

    /// Waits for all nodes, or the first would get every copy.
    async fn lacking(&self, from: BlobId) -> Result<Vec<(BlobId, u64)>, Refusal> {
        self.catalog.barrier().await.map_err(unavailable)?;
        let members = self.catalog.members();
        self.catalog.read(|state| {
            let has_started = |address: &&String| {
                members.iter().any(|member| member.address == **address && state.blobs.has_writer(member.id))
            };
            let (Config { founders, peer_address, .. }, restoring) = (&self.config, state.restoring.as_ref());
            let founders = restoring.map(|it| founders_of_restore(founders, peer_address, &it.addresses));
            match founders.iter().flatten().find(|founder| !has_started(founder)) {
                Some(founder) => Err(unavailable(format!("the restore waits for the node at {founder}"))),
                None => Ok(state.blobs.lost(from).take(LACKING_BLOBS_MAX).collect()),
            }
        })
    }

    async fn restore(&self, id: BlobId, data: Bytes) -> Result<(), Refusal> {
        let blobs = self.blobs()?;
        if self.catalog.check_restored().is_ok() {
            return Err(conflict("no restore is under way"));
        }
        match blobs.restore(id, data).await {
            Ok(()) => Ok(()),
            Err(cause @ BlobError::Unavailable(_)) => Err(unavailable(cause)),
            Err(cause) => Err(conflict(cause)),
        }
    }

    async fn finish_restore(&self, accepts_loss: bool) -> Result<(), Refusal> {
        let is_whole = self.lacking(BlobId::default()).await?.is_empty();
        if self.catalog.check_restored().is_ok() {
            return Ok(());
        }
        let members = self.catalog.members();
        match self.catalog.read(|state| state.restored_bytes_over_budget(&members)) {
            _ if !is_whole && !accepts_loss => Err(conflict("some blobs have no copy yet. Run the restore again")),
            excess @ 1.. if !accepts_loss => Err(conflict(format!(
                "these nodes' disk budget would delete {excess} bytes of the traces at once. Raise it with `reqpath \
                 cluster retention --disk-budget` and run the restore again, or add --accept-data-loss"
            ))),
            _ => self.catalog.propose(Command::FinishRestore).await.map(drop).map_err(unavailable),
        }
    }
}
