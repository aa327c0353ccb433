//! Tasks that belong to a process, so that a simulation can pause or kill all of a node's tasks and no others.

use tokio::task::JoinHandle;

/// Use this in place of `tokio::spawn`.
#[track_caller]
pub fn spawn<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    tokio::spawn(owned(task))
}

/// Ties a future to the calling process, for other ways to start a task: `join_set.spawn(owned(task))`.
pub fn owned<F: Future>(task: F) -> impl Future<Output = F::Output> {
    #[cfg(feature = "simulation")]
    let task = crate::simulation::Owned::by_caller(task);
    task
}
