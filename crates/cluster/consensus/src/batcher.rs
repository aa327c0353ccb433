//! A bounded queue of callers that are served together.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::Unavailable;

const WAITING_MAX: usize = 4096;
/// A batch stops growing once it has this much.
const BATCH_BYTES: usize = 1 << 20;

pub(crate) struct Batcher<In, Out> {
    waiting: Mutex<VecDeque<Caller<In, Out>>>,
    arrived: Notify,
}

pub(crate) struct Caller<In, Out> {
    pub request: In,
    bytes: usize,
    answer: oneshot::Sender<Result<Out, Unavailable>>,
}

impl<In, Out> Caller<In, Out> {
    pub fn answer(self, answer: Result<Out, Unavailable>) {
        drop(self.answer.send(answer));
    }
}

impl<In, Out> Default for Batcher<In, Out> {
    fn default() -> Self {
        Self { waiting: Mutex::default(), arrived: Notify::new() }
    }
}

impl<In, Out> Batcher<In, Out> {
    pub async fn submit(&self, request: In, bytes: usize) -> Result<Out, Unavailable> {
        let (answer, answered) = oneshot::channel();
        {
            let mut waiting = self.waiting.lock();
            if waiting.len() >= WAITING_MAX {
                return Err(Unavailable::because(format!("{WAITING_MAX} requests are waiting already")));
            }
            waiting.push_back(Caller { request, bytes, answer });
        }
        self.arrived.notify_one();
        answered.await.map_err(Unavailable::because)?
    }

    /// Leaves out the callers that have given up.
    pub async fn next_batch(&self) -> Vec<Caller<In, Out>> {
        loop {
            let batch = self.take();
            if !batch.is_empty() {
                return batch;
            }
            self.arrived.notified().await;
        }
    }

    fn take(&self) -> Vec<Caller<In, Out>> {
        let (mut waiting, mut batch, mut bytes) = (self.waiting.lock(), Vec::new(), 0);
        waiting.retain(|caller| !caller.answer.is_closed());
        while let Some(caller) = waiting.pop_front_if(|_| bytes < BATCH_BYTES) {
            bytes += caller.bytes;
            batch.push(caller);
        }
        batch
    }

    pub fn put_back(&self, batch: Vec<Caller<In, Out>>) {
        let mut waiting = self.waiting.lock();
        batch.into_iter().rev().for_each(|caller| waiting.push_front(caller));
        self.arrived.notify_one();
    }
}
