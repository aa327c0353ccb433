//! Writing a blob to its holders.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use reqpath_platform::hedge::Hedge;
use reqpath_platform::{Class, NodeId};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use crate::ask::{describe, time_limit};
use crate::bucket::Bucket;
use crate::format::BlobFile;
use crate::local_store::{Claim, FULL};
use crate::node::Node;
use crate::placement::{Placement, SET_OF_SERIES, count_zones, set_in_turn};
use crate::protocol::Request;
use crate::series::{NOT_REBUILT, Outline, Part, Series};
use crate::table::{NUMBERS_PER_GENERATION, QUORUM, is_each_a_holder};
use crate::{BLOB_BYTES_MAX, BUCKET, BlobError, BlobId, NewBlob, Peer};

const PATIENCE: Duration = Duration::from_millis(200);
/// Nobody waits for the last copy, and a fourth would only add to the load that delays it.
const LAST_COPY_PATIENCE: Duration = Duration::from_secs(1);
const ZONES_REVIEW_INTERVAL: Duration = Duration::from_millis(50);
const GENERATION_WAIT: Duration = Duration::from_secs(5);
/// A larger blob is pulled in pieces, so that it does not hold up the small ones on the same connection.
pub(crate) const PUSH_BYTES_MAX: u64 = 16 << 20;

type Outcome = Result<Vec<NodeId>, BlobError>;

/// The copies that a put waits for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Until {
    Quorum,
    /// It still succeeds with a quorum, once the last copy has failed.
    AllTried,
}

impl Node {
    pub async fn put(
        self: &Arc<Self>,
        class: Class,
        claim: Claim,
        until: Until,
        parts: Vec<Bytes>,
    ) -> Result<NewBlob, BlobError> {
        let id = self.take_id(parts.iter().map(|part| part.len() as u64).sum(), None).await?;
        self.put_as(id, class, claim, until, parts, None).await
    }

    pub async fn put_in(
        self: &Arc<Self>,
        class: Class,
        claim: Claim,
        series: Series,
        parts: Vec<Part>,
    ) -> Result<NewBlob, BlobError> {
        let id = self.take_id(parts.iter().map(|(_, part)| part.len() as u64).sum(), Some(series)).await?;
        let (outline, parts) = (self.outline(series, id, &parts), parts.into_iter().map(|(_, part)| part).collect());
        self.put_as(id, class, claim, Until::Quorum, parts, Some(outline)).await
    }

    pub async fn put_as(
        self: &Arc<Self>,
        id: BlobId,
        class: Class,
        claim: Claim,
        until: Until,
        parts: Vec<Bytes>,
        outline: Option<Outline>,
    ) -> Result<NewBlob, BlobError> {
        let file = self.seal(id, parts).await;
        let bytes = file.bytes();
        let (quorum, reached) = oneshot::channel();
        let last_copies = reqpath_platform::spawn(self.clone().replicate(class, claim, file, outline, quorum));
        let stopping = |_| Err(BlobError::Unavailable("cannot store a blob: the node is stopping".into()));
        let mut copies = reached.await.unwrap_or_else(stopping).inspect_err(|error| {
            self.count("failed_puts", 1);
            match error {
                BlobError::Full(_) => *self.found_full.lock() = Some(Instant::now()),
                _ => self.puts.note(error.to_string()),
            }
        })?;
        self.puts.end();
        self.count("put_bytes", bytes);
        if until == Until::AllTried {
            copies.extend(last_copies.await.unwrap_or_default());
        }
        Ok(NewBlob { id, bytes, copies })
    }

    pub async fn store_here(&self, file: &BlobFile, claim: Claim) -> Result<(), String> {
        self.local_store.write(file, claim).await.map_err(|cause| {
            self.count("refused_copies", 1);
            if cause.kind() == ErrorKind::StorageFull { FULL.into() } else { cause.to_string() }
        })
    }

    /// Reads a whole blob from wherever it is sound, and stores it on this node.
    pub async fn copy_here(&self, class: Class, claim: Claim, id: BlobId, bytes: u64) -> Result<(), String> {
        let (available, _) = self.local_store.space(claim).await.map_err(|cause| cause.to_string())?;
        if available < bytes {
            return Err(FULL.into());
        }
        let data = self.read(class, id, 0..bytes).await.map_err(|cause| cause.to_string())?;
        self.store_here(&self.seal(id, vec![data]).await, claim).await
    }

    async fn take_id(&self, bytes: u64, series: Option<Series>) -> Result<BlobId, BlobError> {
        if bytes > BLOB_BYTES_MAX {
            return Err(BlobError::TooLarge(bytes));
        }
        let usable = |next: &Option<BlobId>| next.is_some_and(|id| id.number < NUMBERS_PER_GENERATION);
        let _ = timeout(GENERATION_WAIT, self.next_id.subscribe().wait_for(usable).map(drop)).await;
        let (mut taken, turn) = (None, self.turn.fetch_add(1, Relaxed));
        let set = if series.is_some() { SET_OF_SERIES } else { set_in_turn(turn) };
        self.next_id.send_if_modified(|next| {
            taken = Some(next.map(|id| id.next_in_set(set))).filter(usable).flatten();
            *next = taken.map(|id| BlobId { number: id.number + 1, ..id }).or(*next);
            false
        });
        taken.ok_or_else(|| BlobError::Unavailable("the catalog has not granted this node names for its blobs".into()))
    }

    async fn seal(&self, id: BlobId, parts: Vec<Bytes>) -> BlobFile {
        let is_large = parts.iter().map(|part| part.len() as u64).sum::<u64>() > PUSH_BYTES_MAX;
        let seal = move || BlobFile::new(id, if parts.len() == 1 { parts[0].clone() } else { parts.concat().into() });
        if is_large { self.platform.compute_bulk(seal).await } else { seal() }
    }

    /// Reports once a quorum has the blob, and goes on until all copies are made. It returns the holders of those later ones,
    /// who also record them.
    async fn replicate(
        self: Arc<Self>,
        class: Class,
        claim: Claim,
        file: BlobFile,
        outline: Option<Outline>,
        mut quorum: oneshot::Sender<Outcome>,
    ) -> Vec<NodeId> {
        let is_pulled = self.is_pulled(&file);
        match is_pulled {
            true => self.cache.lock().pin(file.id, file.data.clone()),
            false => self.cache.lock().add(file.id, file.data.clone()),
        }
        let peers = self.placement(file.id);
        let needed = peers.len().clamp(1, QUORUM);
        let most = self.registry.copies_that_fit();
        let wanted = peers.iter().filter(|peer| peer.takes_copies()).count().clamp(needed, most);
        let zones_needed = count_zones(peers.iter().filter(|peer| peer.takes_copies())).min(needed);
        let store = |peer| self.store_on(class, claim, peer, &file, outline.as_ref()).boxed();
        let mut hedge = self.hedge(&self.put_budgets[class as usize], &peers, (PATIENCE, file.bytes()), store);
        (0..wanted).for_each(|_| _ = hedge.ask_another());

        let mut copies = Vec::new();
        let make_quorum = async {
            let zones_of = |copies: &[NodeId]| count_zones(peers.iter().filter(|peer| copies.contains(&peer.id)));
            let mut failures = Vec::new();
            while copies.len() < needed || zones_of(&copies) < zones_needed {
                let answer = tokio::select! {
                    biased;
                    answer = hedge.next_success() => answer,
                    () = self.await_fewer_zones(zones_needed), if copies.len() >= needed => break,
                };
                match answer {
                    Ok((holder, ())) => copies.push(holder),
                    Err(all) if copies.len() >= needed => {
                        failures = all;
                        break;
                    }
                    Err(failures) => return Err(refusal(failures, peers.len().saturating_sub(needed))),
                }
            }
            self.satisfy_catalog(&mut hedge, (&mut copies, failures), &peers, file.bytes()).await?;
            Ok(copies.clone())
        };
        // Nobody will commit a blob whose writer has stopped waiting.
        let outcome = tokio::select! {
            biased;
            () = quorum.closed() => None,
            outcome = make_quorum => Some(outcome),
        };
        let mut last_copies = Vec::new();
        if outcome.is_some_and(|outcome| quorum.send(outcome).is_ok()) {
            // A draining node gets only a last copy, so that no blob depends on it.
            let takes_last = |peer: &&Peer| peer.takes_copies() || peer.up && is_each_a_holder(&peers);
            let wanted = peers.iter().filter(takes_last).count().clamp(wanted, most);
            hedge.untried.retain(|&id| peers.iter().filter(takes_last).any(|peer| peer.id == id));
            (hedge.patience, hedge.budget) = (hedge.patience + LAST_COPY_PATIENCE, &self.last_copy_budget);
            for _ in copies.len()..wanted {
                last_copies.extend(hedge.next_success().await.map(|(holder, ())| holder));
            }
        }
        if is_pulled {
            self.cache.lock().remove(file.id);
        }
        last_copies
    }

    /// Failed calls do not show that the other zones are out, since this node's own may be the one. So it asks them again
    /// until one takes a copy, or the catalog has them out.
    async fn satisfy_catalog(
        &self,
        hedge: &mut Hedge<'_, NodeId, (), String>,
        (copies, mut failures): (&mut Vec<NodeId>, Vec<(NodeId, String)>),
        peers: &[Peer],
        bytes: u64,
    ) -> Result<(), BlobError> {
        let began = Instant::now();
        while !self.registry.are_enough_copies(copies) && !self.are_other_zones_full(copies, &failures) {
            if began.elapsed() > time_limit(bytes) {
                let cause = if failures.is_empty() { "no answer".into() } else { describe(failures) };
                return Err(BlobError::Unavailable(format!("cannot store a blob in a second zone: {cause}")));
            }
            match timeout(ZONES_REVIEW_INTERVAL, hedge.next_success()).await {
                Ok(Ok((holder, ()))) => copies.push(holder),
                Ok(Err(latest)) => {
                    failures = latest;
                    sleep(ZONES_REVIEW_INTERVAL).await;
                    let zone = peers.iter().find(|peer| copies.contains(&peer.id)).map(Peer::failure_zone);
                    hedge.untried.extend(peers.iter().filter(|it| Some(it.failure_zone()) != zone).map(|it| it.id));
                }
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// A node that answers so is not cut off. One of release 0.3.0 does not say it in its heartbeats.
    fn are_other_zones_full(&self, copies: &[NodeId], failures: &[(NodeId, String)]) -> bool {
        let peers = self.registry.peers();
        let zone = peers.iter().find(|peer| copies.contains(&peer.id)).map(Peer::failure_zone);
        let is_full = |peer: &Peer| failures.iter().any(|(id, cause)| *id == peer.id && cause.contains(FULL));
        let mut others = peers.iter().filter(|it| it.takes_copies() && Some(it.failure_zone()) != zone).peekable();
        others.peek().is_some() && others.all(is_full)
    }

    /// When one of two sites is lost, the puts that are under way must not wait out their calls to it.
    async fn await_fewer_zones(&self, zones: usize) {
        loop {
            sleep(ZONES_REVIEW_INTERVAL).await;
            if count_zones(self.registry.peers().iter().filter(|peer| peer.takes_copies())) < zones {
                return;
            }
        }
    }

    /// A restored blob never is, since nobody would look for it here.
    fn is_pulled(&self, file: &BlobFile) -> bool {
        file.bytes() > PUSH_BYTES_MAX && file.id.writer == self.id
    }

    /// Nodes that are down or draining come last, but they come: the cluster's view of them may be stale.
    fn placement(&self, id: BlobId) -> Vec<Peer> {
        if self.bucket.is_some() && self.registry.is_store_shared() {
            return vec![Bucket::as_peer()];
        }
        let peers = self.registry.peers();
        let grade = |peer: &Peer| Some((!peer.up, peer.draining, self.health.is_suspect(peer.id)));
        // A restored blob goes where one of this node's own would.
        Placement::new(&peers).ranked(BlobId { writer: self.id, ..id }, grade).into_iter().cloned().collect()
    }

    async fn store_in_bucket(&self, file: &BlobFile) -> std::io::Result<()> {
        let was_down = self.store_writes.cause().is_some();
        let write = self.store_writes.watch(async { self.bucket_folder()?.write(file).await }, &[]);
        self.store_writes_by_size.watch(file.bytes(), write).await?;
        // What failed along with every write may not be asked again for a while.
        if was_down {
            self.store_writes_by_size.end();
            self.store_reads.end();
        }
        Ok(())
    }

    async fn store_on(
        self: &Arc<Self>,
        class: Class,
        claim: Claim,
        peer: &Peer,
        file: &BlobFile,
        outline: Option<&Outline>,
    ) -> Result<(), String> {
        if peer.id == BUCKET {
            return self.store_in_bucket(file).await.map_err(|cause| cause.to_string());
        }
        if peer.id == self.id {
            let (node, file) = (self.clone(), file.clone());
            let stored = reqpath_platform::spawn(async move { node.store_here(&file, claim).await });
            return stored.await.map_err(|cause| cause.to_string())?;
        }
        let Some(outline) = outline else { return self.send_whole(class, claim, peer, file).await };
        let changes = self.changes_for(peer.id, file, outline).await.filter(|it| it.len() as u64 <= PUSH_BYTES_MAX);
        if !self.send_changes(class, claim, peer, file, changes).await? {
            self.send_whole(class, claim, peer, file).await?;
        }
        outline.note_holder(peer.id);
        Ok(())
    }

    /// Says whether they were enough.
    async fn send_changes(
        &self,
        class: Class,
        claim: Claim,
        peer: &Peer,
        file: &BlobFile,
        changes: Option<Bytes>,
    ) -> Result<bool, String> {
        let (Some(changes), id, bytes) = (changes, file.id, file.bytes()) else { return Ok(false) };
        let saved_bytes = bytes.saturating_sub(changes.len() as u64);
        match (Request::Rebuild { id, bytes, claim }).send(self, class, peer, vec![changes], bytes).await {
            Ok(_) => self.count("spared_bytes", saved_bytes),
            Err(cause) if cause.contains(NOT_REBUILT) => {
                self.count("failed_rebuilds", 1);
                return Ok(false);
            }
            Err(cause) => return Err(cause),
        }
        Ok(true)
    }

    async fn send_whole(&self, class: Class, claim: Claim, peer: &Peer, file: &BlobFile) -> Result<(), String> {
        let (id, bytes) = (file.id, file.bytes());
        let (request, payload) = match self.is_pulled(file) {
            true => (Request::Pull { id, bytes, class, claim }, Vec::new()),
            false => (Request::Store { id, claim }, file.parts()),
        };
        request.send(self, class, peer, payload, bytes).await.map(drop)
    }
}

/// `spare` is how many of the nodes a put can do without.
fn refusal(failures: Vec<(NodeId, String)>, spare: usize) -> BlobError {
    let full = failures.iter().filter(|(_, cause)| cause.contains(FULL)).count();
    let message = format!("cannot store a blob: {}", describe(failures));
    match full {
        0 => BlobError::Unavailable(message),
        _ if full > spare => BlobError::Full(message),
        _ => {
            BlobError::Unavailable(format!("{message}. Add room, or lower the budget with `reqpath cluster retention`"))
        }
    }
}
