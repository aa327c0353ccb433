//! Threads for work that only reads. Ingest never queues behind it, and its panics do not end the process.

use std::cell::Cell;

use tokio::runtime::{Builder, Runtime};

use crate::{LocalMachine, Machine};

thread_local! {
    static IS_READING: Cell<bool> = const { Cell::new(false) };
}

/// Whoever starts a task here must expect it to end with a panic.
pub fn reading_threads(name: &str) -> Runtime {
    let mut threads = Builder::new_multi_thread();
    threads.worker_threads(LocalMachine.cores()).thread_name(name).on_thread_start(|| IS_READING.set(true));
    threads.enable_all().build().expect("threads start")
}

/// For a panic hook: whether this thread's work has changed nothing that the process depends on.
pub fn is_reading_thread() -> bool {
    IS_READING.get()
}
