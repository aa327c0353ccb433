//! Steps this node's assembler, between the link stage, its peers and the seal stage.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use reqpath_assemble::Assembler;
use reqpath_catalog::View;
use reqpath_records::Linked;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::{Context, Progress, Questions};

/// A trace takes about one step for each level of its tree.
const STEP_INTERVAL: Duration = Duration::from_millis(20);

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
        context.exchange.enter_view(view.number, me.map_or(0, |_| view.workers.len()));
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
        let mut linked_ns = 0;
        loop {
            let next_step = Instant::now() + STEP_INTERVAL;
            let mut accepted = Vec::new();
            while let Some(input) = self.inputs.recv().now_or_never() {
                match input? {
                    Input::View(next) => return Some(next),
                    Input::Linked { linked, horizon_ns } => {
                        accepted.extend(linked);
                        linked_ns = horizon_ns.max(linked_ns);
                    }
                }
            }
            let (received, now_ns) = (self.context.exchange.take_received(), self.context.catalog.now_ns());
            let step = move |assembler: &mut Assembler| {
                for (from, message) in received {
                    assembler.receive(from, message).expect("a peer of the same release sent this message");
                }
                assembler.accept(&accepted.iter().map(Arc::as_ref).collect::<Vec<_>>());
                (assembler.step(now_ns, linked_ns), assembler.least_horizon_ns(), assembler.held_spans())
            };
            let (step, slowest_ns, held_spans) = self.with_assembler(step).await;
            for (peer, message) in step.outgoing {
                queues[peer].send(message).expect("senders run as long as this loop");
            }
            self.context.sealed.push(step.sealed);
            *self.context.progress.lock() = Progress { view, linked_ns, slowest_ns, held_spans: held_spans as u64 };
            if let Ok(question) = self.questions.try_recv() {
                self.with_assembler(question).await;
            }
            sleep_until(next_step).await;
        }
    }

    async fn with_assembler<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Assembler) -> T + Send + 'static,
    ) -> T {
        let mut assembler = self.assembler.take().expect("steps do not overlap");
        let (result, assembler) = self.context.platform.compute(move || (work(&mut assembler), assembler)).await;
        self.assembler = Some(assembler);
        result
    }
}
