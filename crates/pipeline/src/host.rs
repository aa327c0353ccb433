//! One host on the node that owns it: its linker, and all that is needed to redo its unsealed work.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use reqpath_catalog::{BatchRef, Cost, HostCheckpoint};
use reqpath_link::{HostLinker, Library, Options};
use reqpath_records::{Batch, HostProgress, Linked, MILLISECOND_NS, Name, SECOND_NS, Span, SpanId};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::given_up::GivenUp;
use crate::pace::Pace;
use crate::pin::Pin;
use crate::sealed_set::SealedSet;

const CHECKPOINT_VERSION: u8 = 1;

/// Long enough for an agent to find another node, and too long for any trace that waits on it to be on time.
const SILENT_AFTER_NS: i64 = 6500 * MILLISECOND_NS;
/// A batch of a backlog reaches up to 12 s past the horizon. One that claims more has a wrong clock.
const AHEAD_OF_HORIZON_NS_MAX: i64 = 15 * SECOND_NS;
/// A span that is unsealed after this long belongs to a long request. It is copied into the checkpoints, so that it
/// does not pin the feed.
const SURVIVOR_AFTER_NS: i64 = 12 * SECOND_NS;
/// What ingest spends on a span, on the owner that agents prefer.
const INGEST_COST: Duration = Duration::from_nanos(500);

/// A batch of the feed, and where it stands there.
pub(crate) struct FedBatch {
    pub position: u64,
    pub horizon_ns: i64,
    pub ordinals: Range<u64>,
    pub body: Bytes,
}

impl FedBatch {
    fn decode(&self) -> Batch {
        let mut batch = Batch::decode_stored(&self.body).expect("ingest read this batch, and blobs are checksummed");
        batch.spans.iter_mut().zip(self.ordinals.clone()).for_each(|(span, ordinal)| span.ordinal = ordinal);
        batch
    }
}

/// While a backlog is taken, the horizon leaps to where agents have already shipped. That does not make them silent.
fn heard_until_ns(batch: &Batch, horizon_ns: i64) -> i64 {
    let watermark_ns = batch.watermark_ns.saturating_sub(batch.anchor.map_or(0, |anchor| anchor.offset_ns));
    watermark_ns.clamp(horizon_ns, horizon_ns + AHEAD_OF_HORIZON_NS_MAX)
}

/// A checkpoint is this and then a [`GivenUp`], which the first release did not write.
#[derive(Serialize, Deserialize)]
struct Saved {
    version: u8,
    /// All spans before this ordinal are sealed, but for the survivors.
    next_ordinal: u64,
    survivors: Vec<Span>,
    models: Bytes,
}

pub(crate) struct OwnedHost {
    pub name: Name,
    pub tenure: u64,
    pub sealed: SealedSet,
    pub linker: HostLinker,
    pub pace: Pace,
    /// Waiting for the next step.
    pub arrived: Vec<FedBatch>,
    /// Batches of later steps, to be looked through for sealed spans. They have reached this ordinal.
    previews: Vec<FedBatch>,
    previewed_ordinal: u64,
    /// Of the sealed spans that batches yet to be linked may list as open.
    sealed_ids: FxHashSet<SpanId>,
    /// The feed before this position, and spans before this ordinal, have been dealt with.
    position: u64,
    next_ordinal: u64,
    /// Linked, with spans that may be unsealed.
    batches: VecDeque<FedBatch>,
    survivors: Vec<Span>,
    /// Survivors from a checkpoint that the linker has not had yet.
    unlinked: Vec<Span>,
    /// What the assembler was given, to give it again in a new view.
    output: Vec<Arc<Linked>>,
    given_up: GivenUp,
    /// This view has had the sealed ones before this ordinal.
    recalled_ordinal: u64,
    progress: Option<HostProgress>,
    /// How far the host's last batch reached, until it has been flushed.
    heard_ns: Option<i64>,
    spent: Duration,
    pub cost: u32,
    pin: Pin,
}

impl OwnedHost {
    pub fn fresh(name: Name, tenure: u64, position: u64, next_ordinal: u64) -> Self {
        OwnedHost {
            name,
            tenure,
            sealed: SealedSet::below(next_ordinal, std::iter::empty()),
            linker: HostLinker::new(name, Options::default()),
            pace: Pace::FULL,
            arrived: Vec::new(),
            previews: Vec::new(),
            previewed_ordinal: 0,
            sealed_ids: FxHashSet::default(),
            position,
            next_ordinal,
            batches: VecDeque::new(),
            survivors: Vec::new(),
            unlinked: Vec::new(),
            output: Vec::new(),
            given_up: GivenUp::default(),
            recalled_ordinal: 0,
            progress: None,
            heard_ns: None,
            spent: Duration::ZERO,
            cost: 0,
            pin: Pin::default(),
        }
    }

    pub fn restore(name: Name, tenure: u64, position: u64, checkpoint: &[u8], horizon_ns: i64) -> Result<Self> {
        ensure!(checkpoint.first() == Some(&CHECKPOINT_VERSION), "the checkpoint of {name} is from a later release");
        let (saved, rest): (Saved, _) = postcard::take_from_bytes(checkpoint)?;
        let mut host = Self::fresh(name, tenure, position, saved.next_ordinal);
        host.sealed = SealedSet::below(saved.next_ordinal, saved.survivors.iter().map(|span| span.ordinal));
        if !rest.is_empty() {
            host.given_up = postcard::from_bytes(rest)?;
        }
        match HostLinker::restore(name, Options::default(), &saved.models) {
            Ok(linker) => host.linker = linker,
            Err(cause) => tracing::warn!(host = %name, %cause, "learning its models again"),
        }
        (host.unlinked, host.survivors) = (saved.survivors.clone(), saved.survivors);
        (host.heard_ns, host.pace) = (Some(horizon_ns), Pace::MOVED);
        Ok(host)
    }

    pub fn wants(&self, position: u64, batch: &BatchRef) -> bool {
        position >= self.position && batch.ordinals().start >= self.next_ordinal
    }

    /// Whether a batch that is beyond this step may hold sealed spans, as after a move. Earlier batches list those as
    /// open, and the linker would let them compete for calls.
    pub fn wants_preview(&self, position: u64, batch: &BatchRef) -> bool {
        self.wants(position, batch) && (self.previewed_ordinal..self.sealed.end()).contains(&batch.ordinals().start)
    }

    pub fn preview(&mut self, batch: FedBatch) {
        self.previewed_ordinal = batch.ordinals.end;
        self.previews.push(batch);
    }

    pub fn pass(&mut self, position: u64, batch: &BatchRef) {
        self.position = self.position.max(position + 1);
        self.next_ordinal = self.next_ordinal.max(batch.ordinals().end);
    }

    pub fn has_work(&self, horizon_ns: i64) -> bool {
        !self.arrived.is_empty() || self.heard_ns.is_some_and(|heard_ns| horizon_ns - heard_ns > SILENT_AFTER_NS)
    }

    /// Links what has arrived, or flushes a host that has gone silent.
    pub fn step(&mut self, library: &Library) -> Arc<Linked> {
        let began = Instant::now();
        let horizon_ns = self.arrived.last().map(|batch| batch.horizon_ns);
        let batches = self.take_unsealed();
        self.heard_ns = horizon_ns.zip(batches.last()).map(|(horizon_ns, batch)| heard_until_ns(batch, horizon_ns));
        self.linker.set_effort(self.pace.effort);
        let mut linked = self.linker.step(&batches, library);
        if self.heard_ns.is_none() {
            let flushed = self.linker.flush();
            linked.fragments.extend(flushed.fragments);
            linked.unfinished.extend(flushed.unfinished);
            linked.progress = flushed.progress;
        }
        linked.sealed_calls = self.recall();
        if let Some(horizon_ns) = horizon_ns.filter(|_| self.linker.is_in_doubt()) {
            self.pin.note_doubt(horizon_ns);
        }
        let spans: usize = batches.iter().map(|batch| batch.spans.len()).sum();
        self.pace.note_step(began.elapsed(), &batches);
        self.spent += began.elapsed() + INGEST_COST * spans as u32;
        self.keep(linked)
    }

    fn take_unsealed(&mut self) -> Vec<Batch> {
        let mut read = |fed: &FedBatch| {
            let batch = fed.decode();
            self.given_up.gather(&batch, fed.horizon_ns);
            batch
        };
        let mut batches: Vec<Batch> = self.arrived.iter().map(&mut read).collect();
        let mut previews: Vec<Batch> = std::mem::take(&mut self.previews).iter().map(read).collect();
        self.batches.extend(self.arrived.drain(..).filter(|batch| !batch.ordinals.is_empty()));
        if let Some(watermark_ns) = self.unlinked.iter().map(Span::last_ns).max() {
            if batches.is_empty() {
                batches.push(Batch::empty(self.name, watermark_ns));
            }
            batches[0].spans.splice(..0, self.unlinked.drain(..));
        }
        let sealed = |span: &mut Span| self.sealed.contains(span.ordinal);
        for batch in batches.iter_mut().chain(&mut previews) {
            self.sealed_ids.extend(batch.spans.extract_if(.., sealed).map(|span| span.id));
        }
        if !self.sealed_ids.is_empty() {
            batches.iter_mut().for_each(|batch| batch.open.retain(|span| !self.sealed_ids.contains(&span.id)));
        }
        if self.next_ordinal >= self.previewed_ordinal {
            self.sealed_ids = FxHashSet::default();
        }
        batches
    }

    /// The calls that were given up and sealed, but for those that this view has had.
    fn recall(&mut self) -> Vec<Span> {
        let from = std::mem::replace(&mut self.recalled_ordinal, self.given_up.next_ordinal);
        self.given_up.since(from).filter(|call| self.sealed.contains(call.ordinal)).collect()
    }

    fn keep(&mut self, linked: Linked) -> Arc<Linked> {
        self.progress = Some(linked.progress.clone());
        let linked = Arc::new(linked);
        self.output.push(linked.clone());
        linked
    }

    /// All unsealed output as one step. Every receipt of earlier views must have been applied.
    pub fn output_again(&mut self) -> Option<Arc<Linked>> {
        let progress = self.progress.clone()?;
        let fragments = self.output.drain(..).flat_map(|linked| Arc::unwrap_or_clone(linked).fragments);
        let fragments = fragments.filter(|fragment| !self.sealed.contains(fragment.head().ordinal)).collect();
        self.recalled_ordinal = 0;
        let (unfinished, sealed_calls) = (self.linker.unfinished(), self.recall());
        Some(self.keep(Linked { fragments, unfinished, sealed_calls, progress }))
    }

    /// Lets go of sealed work, and describes the rest. The feed has been read up to `read_position`.
    pub fn checkpoint(&mut self, read_position: u64, horizon_ns: i64, since_last: Duration) -> (Bytes, HostCheckpoint) {
        self.forget_sealed(horizon_ns);
        let measured = (self.spent.as_secs_f64() / since_last.as_secs_f64() * 1e6) as u32;
        self.cost = if self.cost == 0 { measured } else { self.cost - self.cost / 3 + measured / 3 };
        self.spent = Duration::ZERO;
        let unread = (self.position.max(read_position), self.next_ordinal);
        let (position, next_ordinal) =
            self.batches.front().map_or(unread, |batch| (batch.position, batch.ordinals.start));
        let (survivors, models) = (self.survivors.clone(), self.linker.save().into());
        let saved = Saved { version: CHECKPOINT_VERSION, next_ordinal, survivors, models };
        let bytes = postcard::to_stdvec(&(saved, &self.given_up)).expect("a checkpoint serializes").into();
        let cost = Cost { millionths: self.cost, is_pinned: self.pin.holds(horizon_ns) };
        let (host, tenure, sealed) = (self.name, self.tenure, self.sealed.count());
        (bytes, HostCheckpoint { host, tenure, position, bytes: 0..0, sealed, cost })
    }

    fn forget_sealed(&mut self, horizon_ns: i64) {
        self.given_up.forget_old(horizon_ns);
        self.sealed.shrink();
        let sealed = &self.sealed;
        while let Some(batch) = self.batches.front() {
            if !sealed.contains_all(batch.ordinals.clone()) {
                if horizon_ns - batch.horizon_ns < SURVIVOR_AFTER_NS {
                    break;
                }
                self.survivors.extend(batch.decode().spans);
            }
            self.batches.pop_front();
        }
        self.survivors.retain(|span| !sealed.contains(span.ordinal));
        self.output.retain_mut(|linked| {
            let Some(linked) = Arc::get_mut(linked) else { return true };
            linked.fragments.retain(|fragment| !sealed.contains(fragment.head().ordinal));
            if linked.fragments.len() < linked.fragments.capacity() / 8 {
                linked.fragments.shrink_to_fit();
            }
            !linked.fragments.is_empty()
        });
    }
}

#[cfg(test)]
mod tests;
