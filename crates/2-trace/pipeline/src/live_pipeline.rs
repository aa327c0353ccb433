//! Links the present ahead of a backlog, in a pipeline that is thrown away when its live window ends.
//!
//! The pipeline is lent each host's batches from the start of the live window, and the backlog pipeline stops there. It
//! commits only the trees that the backlog pipeline could not improve. When the live window has ended and its receipts
//! are read, the backlog pipeline links what they do not cover. So one pipeline at a time answers for a span, and a
//! tree across a live window's edge is still whole.
//!
//! A host is handed over in both pipelines at once. Its batches stay lent, and the giver's live pipeline sees through the
//! fragments that it has made.

use std::sync::Arc;

use anyhow::Result;
use futures::FutureExt;
use reqpath_assemble::Assembler;
use reqpath_catalog::{HostPartition, LiveWindow, Moment, Worker};
use reqpath_records::{View, WorkerId};
use tokio::task::JoinSet;

use crate::host_states::{BATCH_GAP_NS_MAX, Kept, LiveLoan, Loading, Loan, Marks, Stored};
use crate::linking::{Host, HostStates};
use crate::pipeline::{Input, Pipeline};
use crate::receipt::SealedOrdinals;
use crate::stages;

pub(crate) struct LivePipeline {
    pub pipeline: Arc<Pipeline>,
    live_window: LiveWindow,
    /// Until the assembler has been told.
    view: Option<Input>,
    stages: JoinSet<Result<()>>,
}

impl LivePipeline {
    /// The backlog pipeline's host states must have every receipt from before the live window. It gets the matchers of
    /// the live window `before` it.
    pub fn start(
        main: &Pipeline,
        live_window: LiveWindow,
        before: Option<&LivePipeline>,
        assembler: Assembler,
        view: Arc<View>,
        peers: Vec<(WorkerId, Worker)>,
    ) -> Self {
        let (place, mut stages) = ((main.context.clone(), main.worker_id), JoinSet::new());
        let spares = before.and_then(|it| it.pipeline.spares.clone()).unwrap_or_default();
        let pipeline =
            Pipeline::new(place, Some(live_window), (HostStates::default(), Some(spares)), Arc::new(assembler.into()));
        let pipeline = stages::start(pipeline, &mut stages);
        LivePipeline { pipeline, live_window, view: Some(Input::View(view, peers)), stages }
    }

    /// Takes over what the live window before it has learned, before it borrows any batch.
    pub fn succeed(&self, ended: &LivePipeline, main: &HostStates) {
        let (ended, mut host_states) = (ended.pipeline.host_states.lock(), self.pipeline.host_states.lock());
        for (&host, host_state) in &main.hosts {
            let (next, earlier) = (
                host_states.hosts.entry(host).or_insert(host_state.for_live()),
                ended.hosts.get(&host).unwrap_or(host_state),
            );
            (next.work, next.host_state.detached) = (earlier.work.successor(), earlier.detached.for_live());
            next.name_clash.clone_from(&earlier.name_clash);
        }
    }

    /// Fails if a stage has.
    pub fn check(&mut self) -> Result<()> {
        self.stages.join_next().now_or_never().flatten().map_or(Ok(()), |outcome| outcome.expect("a stage panicked"))
    }

    /// To be called whenever the backlog pipeline's host partitions have changed, before that is unlocked.
    pub fn follow_host_partitions(&self, main: &HostStates) {
        let HostStates { hosts, host_partitions, leaving, .. } = &mut *self.pipeline.host_states.lock();
        let has_stayed = |it| host_partitions.get(&it).is_none_or(|own| main.host_partitions[&it].tenure == own.tenure);
        hosts.retain(|host, _| main.hosts.contains_key(host) && has_stayed(HostPartition::of(*host)));
        let tenures =
            main.host_partitions.iter().map(|(&it, kept)| (it, Kept { tenure: kept.tenure, ..Kept::default() }));
        (*host_partitions, *leaving) = (tenures.collect(), main.leaving.clone());
        self.pipeline.link_now.notify_one();
    }

    /// Takes the batches of the live window that have come since the last call.
    pub fn borrow(&mut self, main: &mut HostStates, read_at: Moment) {
        let host_states = &mut *self.pipeline.host_states.lock();
        let horizon_ns = self.pipeline.flow.lock().horizon_ns;
        self.pipeline.flow.lock().read_at = read_at;
        if let Some(Input::View(view, peers)) = self.view.take() {
            (host_states.view, host_states.workers) = (view.number, view.workers);
            self.pipeline.tell_assembler(Input::View(view, peers));
        }
        host_states.loading =
            main.loading.iter().map(|(&host_partition, loading)| (host_partition, Loading { ..*loading })).collect();
        for (&host, host_state) in &mut main.hosts {
            let live =
                host_states.hosts.entry(host).or_insert_with(|| host_state.inherit(host_states.view, horizon_ns));
            live.borrow(host_state, self.live_window.from_ns, horizon_ns);
        }
        self.pipeline.link_now.notify_one();
    }

    pub fn note_sealed(&self, sealed: &SealedOrdinals) {
        self.pipeline.tell_assembler(Input::Sealed(sealed.clone()));
    }

    /// The backlog pipeline's host states must have every receipt from before the live window's end.
    pub fn give_back(self, main: &mut HostStates) {
        main.hosts.values_mut().for_each(|host_state| host_state.take_back_from_live());
    }
}

impl Host {
    pub(crate) fn for_live(&self) -> Host {
        let mut host = Host { work: self.work.successor(), ..Host::default() };
        let host_state = &mut host.host_state;
        (host_state.sealed, host_state.models) = (self.sealed.clone(), self.models.clone());
        (host_state.detached, host_state.name_clash) = (self.detached.for_live(), self.name_clash.clone());
        host
    }

    /// For a host that has stopped in this live pipeline. It may be done again.
    pub(crate) fn hand_over(&mut self, main: &mut Host, live_window: LiveWindow, lender: WorkerId) {
        main.host_state.detached.take_causes(&mut self.detached);
        // A new linker answers for no span that began before the end of its first batch.
        let read_from_ns = self.stop_live().map_or(i64::MIN, |ns| ns.saturating_sub(BATCH_GAP_NS_MAX));
        let mut copied = Vec::from_iter(main.batches_mut().filter(|batch| batch.marks.is_copied));
        let linked = copied.len().saturating_sub(self.unlinked.len());
        let passed = copied[..linked].iter_mut().take_while(|it| it.marks.is_passed || it.reach_ns() < read_from_ns);
        passed.for_each(|batch| batch.marks.is_passed = true);
        let (read, finished) =
            (main.batches().filter(|it| it.marks.is_copied && !it.marks.is_passed), self.spoken_for());
        let unsealed = read.flat_map(|batch| main.sealed.missing(batch.ordinals.clone()));
        let mut ordinals = Vec::from_iter(unsealed.filter(|&ordinal| finished.contains(ordinal)));
        ordinals.sort_unstable();
        main.live_loan = Some(LiveLoan {
            epoch: live_window.epoch,
            loan: Loan { lender, ordinals },
            unlinked: self.unlinked.len() - self.inherited(),
            may_lack_calls: self.may_lack_calls.clone(),
        });
    }

    /// The same host in a live pipeline that it is new to, as far as its giver's had come.
    pub(crate) fn inherit(&mut self, view: u64, horizon_ns: i64) -> Host {
        let mut live = self.for_live();
        let Some(LiveLoan { loan, unlinked, may_lack_calls, .. }) = self.live_loan.take() else { return live };
        (live.loans, live.may_lack_calls, live.inherited_view) = (vec![loan], may_lack_calls, view);
        self.ahead.iter_mut().for_each(|ahead| ahead.is_lent = ahead.batches.iter().any(|it| it.marks.is_copied));
        let copied = Vec::from_iter(self.batches().filter(|batch| batch.marks.is_copied));
        for (index, batch) in copied.iter().enumerate() {
            if !batch.marks.is_passed {
                live.unlinked.push_back(batch.for_live(index + unlinked < copied.len(), horizon_ns));
            }
            live.watermark_ns = batch.cut_ns;
        }
        live
    }

    pub(crate) fn borrow(&mut self, main: &mut Host, from_ns: i64, horizon_ns: i64) {
        // Batches that went ahead of a backlog are of use only if they leave no gap in the live window.
        main.host_state
            .ahead
            .iter_mut()
            .for_each(|ahead| ahead.is_lent |= ahead.from_ns <= from_ns && self.watermark_ns == 0);
        let ahead = main.host_state.ahead.as_ref().filter(|ahead| ahead.is_lent);
        let shipped_through_ns = ahead.map_or(main.host_state.shipped_through_ns, |ahead| ahead.shipped_through_ns);
        (self.heard, self.shipped_through_ns) = (main.host_state.heard, shipped_through_ns.max(from_ns));
        self.dedup_candidates.clone_from(&main.host_state.dedup_candidates);
        main.host_state.detached.take_causes(&mut self.detached);
        self.linked.clear();
        // Once it has a batch it has all that follow, whatever their clocks say.
        let (usual_ns, from_ns) = (from_ns + BATCH_GAP_NS_MAX, if self.watermark_ns == 0 { from_ns } else { i64::MIN });
        let is_new = |batch: &&Stored| !batch.marks.is_copied && batch.cut_ns >= from_ns;
        let (linked, queued) =
            (main.host_state.linked.len(), main.host_state.linked.len() + main.host_state.unlinked.len());
        let (all, new) = match ahead {
            Some(ahead) => (queued + ahead.batches.len(), ahead.batches.iter().rev().take_while(is_new).count()),
            None => (
                queued,
                main.host_state.linked.iter().chain(&main.host_state.unlinked).rev().take_while(is_new).count(),
            ),
        };
        for index in all - new..all {
            let is_taken = index < linked || index < queued && main.has_taken(index - linked);
            let batch = match &mut main.host_state.ahead {
                Some(ahead) if index >= queued => &mut ahead.batches[index - queued],
                _ if index >= linked => &mut main.host_state.unlinked[index - linked],
                _ => &mut main.host_state.linked[index],
            };
            (batch.marks.is_copied, batch.marks.is_foreign) = (true, !is_taken);
            if self.watermark_ns == 0 && batch.cut_ns > usual_ns {
                // Its agent was away as the live window began, which shows only against where it left off.
                self.former_clocks = main.host_state.former_clocks.clone();
            }
            self.unlinked.push_back(batch.for_live(false, horizon_ns));
            self.watermark_ns = batch.cut_ns;
        }
    }
}

impl Stored {
    /// The live pipeline's copy of a batch that is marked as copied.
    fn for_live(&self, is_inherited: bool, horizon_ns: i64) -> Stored {
        let Marks { is_foreign: is_lent, salted, .. } = self.marks;
        let marks = Marks { is_foreign: !is_lent, is_inherited, salted, ..Marks::default() };
        Stored { marks, due_ns: self.cut_ns.max(horizon_ns), ..self.clone() }
    }
}
