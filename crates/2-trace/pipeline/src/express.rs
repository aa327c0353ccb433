//! Links the present ahead of a backlog, in a lane that is thrown away when its slice ends.
//!
//! The lane is lent each host's batches from the start of the slice, and the main lane stops there. It commits only the
//! trees that the main lane could not improve. When the slice has ended and its receipts are read, the main lane links
//! what they do not cover. So one lane at a time answers for a span, and a tree across a slice's edge is still whole.

use std::sync::Arc;

use anyhow::Result;
use futures::FutureExt;
use reqpath_assemble::Assembler;
use reqpath_catalog::{Moment, Slice, Worker};
use reqpath_records::{Seat, View};
use tokio::task::JoinSet;

use crate::books::{BATCH_GAP_NS_MAX, Loading, Marks, Stored};
use crate::lane::{Input, Lane};
use crate::linking::{Books, Host};
use crate::receipt::SealedOrdinals;
use crate::stages;

pub(crate) struct Express {
    pub lane: Arc<Lane>,
    slice: Slice,
    /// Until the assembler has been told.
    view: Option<Input>,
    stages: JoinSet<Result<()>>,
}

impl Express {
    /// The main lane's books must have every receipt from before the slice. It gets the matchers of the slice `before` it.
    pub fn start(
        main: &Lane,
        slice: Slice,
        before: Option<&Express>,
        assembler: Assembler,
        view: Arc<View>,
        peers: Vec<(Seat, Worker)>,
    ) -> Self {
        let (place, mut stages) = ((main.context.clone(), main.seat), JoinSet::new());
        let spares = before.and_then(|it| it.lane.spares.clone()).unwrap_or_default();
        let lane = Lane::new(place, Some(slice), (Books::default(), Some(spares)), Arc::new(assembler.into()));
        let lane = stages::start(lane, &mut stages);
        Express { lane, slice, view: Some(Input::View(view, peers)), stages }
    }

    /// Takes over what the slice before it has learned, before it borrows any batch.
    pub fn succeed(&self, ended: &Express, main: &Books) {
        let (ended, mut books) = (ended.lane.books.lock(), self.lane.books.lock());
        for (&host, book) in &main.hosts {
            let (next, earlier) =
                (books.hosts.entry(host).or_insert(book.for_express()), ended.hosts.get(&host).unwrap_or(book));
            (next.work, next.book.detached) = (earlier.work.successor(), earlier.detached.for_express());
            next.namesakes.clone_from(&earlier.namesakes);
        }
    }

    /// Fails if a stage has.
    pub fn check(&mut self) -> Result<()> {
        self.stages.join_next().now_or_never().flatten().map_or(Ok(()), |outcome| outcome.expect("a stage panicked"))
    }

    /// Takes the batches of the slice that have come since the last call.
    pub fn borrow(&mut self, main: &mut Books, read_at: Moment) {
        let books = &mut *self.lane.books.lock();
        let horizon_ns = self.lane.flow.lock().horizon_ns;
        self.lane.flow.lock().read_at = read_at;
        if let Some(Input::View(view, peers)) = self.view.take() {
            (books.view, books.seats) = (view.number, view.seats);
            self.lane.tell_assembler(Input::View(view, peers));
        }
        books.loading = main.loading.iter().map(|(&group, loading)| (group, Loading { ..*loading })).collect();
        for (&host, book) in &mut main.hosts {
            books.hosts.entry(host).or_insert_with(|| book.for_express()).borrow(book, self.slice.from_ns, horizon_ns);
        }
        self.lane.link_now.notify_one();
    }

    pub fn note_sealed(&self, sealed: &SealedOrdinals) {
        self.lane.tell_assembler(Input::Sealed(sealed.clone()));
    }

    /// The main lane's books must have every receipt from before the slice's end.
    pub fn give_back(self, main: &mut Books) {
        for Host { book, .. } in main.hosts.values_mut() {
            book.ahead.iter_mut().for_each(|ahead| ahead.is_lent = false);
            let ahead = book.ahead.iter_mut().flat_map(|ahead| &mut ahead.batches);
            let copied = book
                .linked
                .iter_mut()
                .chain(&mut book.unlinked)
                .chain(ahead)
                .rev()
                .skip_while(|it| !it.marks.is_copied);
            for batch in copied.take_while(|batch| batch.marks.is_copied) {
                batch.marks = Marks { salted: batch.marks.salted, ..Marks::default() };
            }
        }
    }
}

impl Host {
    pub(crate) fn for_express(&self) -> Host {
        let mut host = Host { work: self.work.successor(), ..Host::default() };
        let book = &mut host.book;
        (book.sealed, book.models) = (self.sealed.clone(), self.models.clone());
        (book.detached, book.namesakes) = (self.detached.for_express(), self.namesakes.clone());
        host
    }

    pub(crate) fn borrow(&mut self, main: &mut Host, from_ns: i64, horizon_ns: i64) {
        // Batches that went ahead of a backlog are of use only if they leave no gap in the slice.
        main.book
            .ahead
            .iter_mut()
            .for_each(|ahead| ahead.is_lent |= ahead.from_ns <= from_ns && self.watermark_ns == 0);
        let ahead = main.book.ahead.as_ref().filter(|ahead| ahead.is_lent);
        let shipped_through_ns = ahead.map_or(main.book.shipped_through_ns, |ahead| ahead.shipped_through_ns);
        (self.heard, self.shipped_through_ns) = (main.book.heard, shipped_through_ns.max(from_ns));
        self.suspects.clone_from(&main.book.suspects);
        main.book.detached.take_causes(&mut self.detached);
        self.linked.clear();
        // Once it has a batch it has all that follow, whatever their clocks say.
        let (usual_ns, from_ns) = (from_ns + BATCH_GAP_NS_MAX, if self.watermark_ns == 0 { from_ns } else { i64::MIN });
        let is_new = |batch: &&Stored| !batch.marks.is_copied && batch.cut_ns >= from_ns;
        let (linked, queued) = (main.book.linked.len(), main.book.linked.len() + main.book.unlinked.len());
        let (all, new) = match ahead {
            Some(ahead) => (queued + ahead.batches.len(), ahead.batches.iter().rev().take_while(is_new).count()),
            None => (queued, main.book.linked.iter().chain(&main.book.unlinked).rev().take_while(is_new).count()),
        };
        for index in all - new..all {
            let is_taken = index < linked || index < queued && main.has_taken(index - linked);
            let batch = match &mut main.book.ahead {
                Some(ahead) if index >= queued => &mut ahead.batches[index - queued],
                _ if index >= linked => &mut main.book.unlinked[index - linked],
                _ => &mut main.book.linked[index],
            };
            (batch.marks.is_copied, batch.marks.is_foreign) = (true, !is_taken);
            if self.watermark_ns == 0 && batch.cut_ns > usual_ns {
                // Its agent was away as the slice began, which shows only against where it left off.
                self.former_clocks = main.book.former_clocks.clone();
            }
            let marks = Marks { is_foreign: is_taken, salted: batch.marks.salted, ..Marks::default() };
            self.unlinked.push_back(Stored { marks, due_ns: batch.cut_ns.max(horizon_ns), ..batch.clone() });
            self.watermark_ns = batch.cut_ns;
        }
    }
}
