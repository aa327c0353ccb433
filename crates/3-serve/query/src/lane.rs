//! A part of a task's segments, read in turn. Heavy work runs at a low priority, so that it delays neither ingest nor light work.
//!
//! Long sums and metrics are heavy from the start. A search's cost is not known ahead, so it becomes heavy as it computes.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use reqpath_platform::{Machine, Priority, Reservation, owned};
use reqpath_store::{Effort, OUT_OF_TIME, Outcome, Segment, Task};
use tokio::sync::SemaphorePermit;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, timeout_at};

use crate::Node;

/// A search that an index serves computes for less, even at the peak.
const LIGHT_TIME_MAX: Duration = Duration::from_millis(50);

pub(crate) fn priority_of(task: &Task) -> Priority {
    match task.effort() {
        Effort::Sum | Effort::Metric => Priority::Low,
        Effort::LookUp | Effort::ShortSum | Effort::Scan | Effort::Query => Priority::Usual,
    }
}

pub(crate) struct Lane {
    node: Arc<Node>,
    task: Task,
    /// Those that are left.
    segments: Vec<Segment>,
    deadline: Instant,
    outcome: Outcome,
}

impl Node {
    pub(crate) async fn slot_for(&self, task: &Task) -> Option<SemaphorePermit<'_>> {
        match task.effort() {
            Effort::Sum | Effort::Metric => self.sum_slots.acquire().await.ok(),
            Effort::ShortSum => self.short_sum_slots.acquire().await.ok(),
            Effort::LookUp | Effort::Scan | Effort::Query => None,
        }
    }
}

impl Lane {
    pub fn new(
        node: Arc<Node>,
        task: Task,
        segments: Vec<Segment>,
        deadline: Instant,
        memory: Reservation,
    ) -> Box<Self> {
        Box::new(Lane { node, task, segments, deadline, outcome: Outcome::within(memory) })
    }

    pub fn start(self: Box<Self>, priority: Priority, running: &mut JoinSet<Box<Lane>>) {
        let runtime = self.node.platform.machine.query_runtime(priority);
        let may_become_heavy =
            priority == Priority::Usual && matches!(self.task.effort(), Effort::Scan | Effort::Query);
        running.spawn_on(owned(self.run(if may_become_heavy { LIGHT_TIME_MAX } else { Duration::MAX })), &runtime);
    }

    /// Gives itself back if it stopped because it had become heavy.
    pub fn finish(self: Box<Self>) -> Result<Outcome, Box<Lane>> {
        if self.segments.is_empty() { Ok(self.outcome) } else { Err(self) }
    }

    /// Yields between segments, so that other lanes get their turn.
    async fn run(mut self: Box<Self>, time_max: Duration) -> Box<Self> {
        let Lane { node, task, segments, deadline, outcome } = &mut *self;
        let (mut done, mut computed) = (0, Duration::ZERO);
        for batch in task.batches(segments) {
            let is_settled = task.is_settled(&batch[0], outcome);
            if !is_settled && computed > time_max {
                break;
            }
            done += batch.len();
            if is_settled {
                continue;
            }
            let run = async {
                let _slot = node.slot_for(task).await;
                computed += time_computed(&*node.platform.machine, task.run(&node.reader, batch, outcome)).await;
            };
            let in_time = async { Instant::now() < *deadline && timeout_at(*deadline, run).await.is_ok() };
            if !in_time.await {
                batch.iter().for_each(|segment| outcome.add_unread(segment, OUT_OF_TIME));
            } else if task.effort() != Effort::LookUp {
                yield_now().await;
            }
        }
        segments.drain(..done);
        self
    }
}

/// Waits for reads and for a core do not count, so a busy machine makes no light search heavy.
async fn time_computed(machine: &dyn Machine, work: impl Future<Output = ()>) -> Duration {
    let (mut work, mut computed) = (pin!(work), Duration::ZERO);
    poll_fn(|context| {
        let began = machine.thread_time();
        let progress = work.as_mut().poll(context);
        computed += machine.thread_time().saturating_sub(began);
        progress.map(|()| computed)
    })
    .await
}
