//! Steps this node's assembler, between the link stage, its peers and the seal stage.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use reqpath_assemble::Assembler;
use reqpath_catalog::View;
use reqpath_records::{Linked, MILLISECOND_NS};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::{Context, Progress, Questions};

/// A trace takes about one step for each level of its tree, but each step also costs a call to every peer.
const STEP_INTERVAL_MIN: Duration = Duration::from_millis(20);
const STEP_INTERVAL_MAX: Duration = Duration::from_millis(50);
const STEP_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(2);

/// Short steps let sending, receiving and sealing overlap with the flood of fragments that follows a change of view.
const STEP_FRAGMENTS_PER_CORE_MAX: usize = 10_000;

pub(crate) enum Input {
    View(View),
    Linked { linked: Vec<Arc<Linked>>, horizon_ns: i64 },
}

pub(crate) async fn run(context: Arc<Context>, inputs: mpsc::Receiver<Input>, questions: Questions<Assembler>) {
    let assembler = Assembler::new(context.platform.machine.cores(), context.node.0 as u16);
    let mut stage = Stage { context, inputs, questions, assembler: Some(Box::new(assembler)) };
    let mut view = Some(View::default());
    while let Some(current) = view {
        view = stage.serve(current).await;
    }
}

/// Linked and not yet given to the assembler. The link stage stops 4 s ahead of the horizon, which bounds it.
struct Waiting {
    /// Each step of the link stage, with the horizon that holds once all of it is taken.
    steps: VecDeque<(Vec<Arc<Linked>>, i64)>,
    /// `i64::MIN` until the link stage has read the feed in this view.
    horizon_ns: i64,
}

impl Waiting {
    fn push(&mut self, linked: Vec<Arc<Linked>>, horizon_ns: i64) {
        match self.steps.back_mut() {
            Some((_, last_ns)) if linked.is_empty() => *last_ns = horizon_ns,
            _ => self.steps.push_back((linked, horizon_ns)),
        }
    }

    fn take(&mut self, fragments_max: usize) -> (Vec<Arc<Linked>>, i64) {
        let (mut taken, mut fragments) = (Vec::new(), 0);
        while let Some((step, horizon_ns)) = self.steps.front_mut().filter(|_| fragments < fragments_max) {
            if let Some(linked) = step.pop() {
                fragments += linked.fragments.len();
                taken.push(linked);
            } else {
                self.horizon_ns = self.horizon_ns.max(*horizon_ns);
                self.steps.pop_front();
            }
        }
        (taken, self.horizon_ns)
    }
}

struct Stage {
    context: Arc<Context>,
    inputs: mpsc::Receiver<Input>,
    questions: Questions<Assembler>,
    /// Away during a step.
    assembler: Option<Box<Assembler>>,
}

impl Stage {
    /// Works in one view, and returns the next.
    async fn serve(&mut self, view: View) -> Option<View> {
        let context = self.context.clone();
        let me = view.index_of(context.node).filter(|_| context.is_worker(&view));
        context.exchange.enter_view(context.node, view.number, me.map_or(0, |_| view.workers.len()));
        context.sealed.enter_view(view.number);
        let (index, members) = me.map_or((0, 1), |me| (me, view.workers.len()));
        self.with_assembler(move |assembler| assembler.enter_view(index, members)).await;
        let Some(me) = me else { return self.next_view().await };

        let (queues, senders): (Vec<_>, Vec<_>) = (view.workers.iter())
            .map(|peer| {
                let (queue, queued) = mpsc::unbounded_channel();
                (
                    queue,
                    context.exchange.send(context.platform.network.clone(), (view.number, me), peer.clone(), queued),
                )
            })
            .unzip();
        tokio::select! {
            biased;
            next = self.assemble(view.number, &queues) => next,
            _ = join_all(senders) => None,
        }
    }

    async fn next_view(&mut self) -> Option<View> {
        loop {
            if let Input::View(view) = self.inputs.recv().await? {
                return Some(view);
            }
        }
    }

    async fn assemble(&mut self, view: u64, queues: &[mpsc::UnboundedSender<Bytes>]) -> Option<View> {
        let mut waiting = Waiting { steps: VecDeque::new(), horizon_ns: i64::MIN };
        let interval = (STEP_INTERVAL_PER_MEMBER * queues.len() as u32).clamp(STEP_INTERVAL_MIN, STEP_INTERVAL_MAX);
        loop {
            let began = Instant::now();
            while let Some(input) = self.inputs.recv().now_or_never() {
                match input? {
                    Input::View(next) => return Some(next),
                    Input::Linked { linked, horizon_ns } => waiting.push(linked, horizon_ns),
                }
            }
            let cores = self.context.platform.machine.cores();
            let room = if self.context.exchange.is_backed_up() { 0 } else { STEP_FRAGMENTS_PER_CORE_MAX * cores };
            let (accepted, linked_ns) = waiting.take(room);
            let (received, now_ns) = (self.context.exchange.take_received(), self.context.catalog.now_ns());
            let step = move |assembler: &mut Assembler| {
                for (from, message) in received {
                    assembler.receive(from, message).expect("a peer of the same release sent this message");
                }
                assembler.accept(&accepted.iter().map(Arc::as_ref).collect::<Vec<_>>());
                (assembler.step(now_ns, linked_ns), assembler.least_horizon_ns(), assembler.held_spans())
            };
            let (step, slowest_ns, held_spans) = self.with_assembler(step).await;
            let (took, lag_ms) = (began.elapsed(), now_ns.saturating_sub(slowest_ns) / MILLISECOND_NS);
            let sent_bytes: usize = step.outgoing.iter().map(|(_, message)| message.len()).sum();
            tracing::trace!(?took, lag_ms, sent_bytes, sealed = step.sealed.len(), "assembled");
            for (peer, message) in step.outgoing {
                self.context.exchange.post(&queues[peer], message);
            }
            self.context.sealed.push(step.sealed);
            *self.context.progress.lock() = Progress { view, linked_ns, slowest_ns, held_spans: held_spans as u64 };
            if let Ok(question) = self.questions.try_recv() {
                self.with_assembler(question).await;
            }
            sleep_until(began + interval).await;
        }
    }

    async fn with_assembler<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Assembler) -> T + Send + 'static,
    ) -> T {
        let mut assembler = self.assembler.take().expect("steps do not overlap");
        let working = self.context.platform.compute(move || (work(&mut assembler), assembler));
        let (result, assembler) = self.context.busy.assembling.time(working).await;
        self.assembler = Some(assembler);
        result
    }
}
