//! Threads for work that only reads. Ingest never queues behind it, and its panics do not end the process.

use std::cell::Cell;

use tokio::runtime::{Builder, Runtime};

use super::machine::lower_thread_priority;
use crate::Priority;

/// Below linking's. A lower priority still would let a thread keep a lock from ingest for long, while it waits for a core.
pub(super) const LOW_NICENESS: i32 = 10;

thread_local! {
    static READING: Cell<Option<Priority>> = const { Cell::new(None) };
}

/// Whoever starts a task here must expect it to end with a panic. Threads inherit the priority of their maker, so
/// those of the usual one must be made at the start.
pub fn reading_threads(name: &str, priority: Priority, count: usize) -> Runtime {
    let on_start = move || {
        READING.set(Some(priority));
        if priority == Priority::Low {
            lower_thread_priority(LOW_NICENESS);
        }
    };
    let mut threads = Builder::new_multi_thread();
    threads.worker_threads(count).thread_name(name).on_thread_start(on_start);
    threads.enable_all().build().expect("threads start")
}

/// `None` unless this is one of the [`reading_threads`], whose work changes nothing that the process depends on.
pub fn reading_priority() -> Option<Priority> {
    READING.get()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::{Arc, Barrier};

    use rustix::process::getpriority_process;

    use super::*;
    use crate::{LocalMachine, Machine};

    #[tokio::test]
    async fn heavy_queries_have_threads_of_their_own_at_a_lower_priority() {
        let [usual, low] = [Priority::Usual, Priority::Low].map(|it| LocalMachine.query_runtime(it));
        let niceness = || getpriority_process(None).unwrap();
        let [began, go_on] = [(); 2].map(|()| Arc::new(Barrier::new(low.metrics().num_workers() + 1)));
        let heavy = Vec::from_iter((0..low.metrics().num_workers()).map(|_| {
            let (began, go_on) = (began.clone(), go_on.clone());
            low.spawn(async move { (began.wait(), go_on.wait(), niceness()).2 })
        }));
        began.wait();
        assert_eq!(usual.spawn(async move { niceness() }).await.unwrap(), niceness());
        go_on.wait();
        for heavy in heavy {
            assert_eq!(heavy.await.unwrap(), (niceness() + LOW_NICENESS).min(19));
        }
    }
}
