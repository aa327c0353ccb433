//! A group of tasks that pause and die together.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::panic::Location;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use tokio::task::JoinHandle;

thread_local! {
    static RUNNING: RefCell<Option<Process>> = const { RefCell::new(None) };
    /// Futures that the running task has given an owner and not yet spawned.
    static UNSPAWNED: Cell<usize> = const { Cell::new(0) };
}

#[derive(Clone, Default)]
pub struct Process(Arc<Mutex<Tasks>>);

#[derive(Default)]
struct Tasks {
    phase: Phase,
    last: u64,
    wakers: BTreeMap<u64, Waker>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Running,
    Paused,
    Dead,
}

impl Process {
    /// Runs a task inside this process. If the process dies first, the handle never resolves.
    pub fn spawn<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        self.enter(|| crate::spawn(task))
    }

    /// Runs code inside this process, so that the tasks that it starts belong to it.
    pub fn enter<T>(&self, code: impl FnOnce() -> T) -> T {
        struct Leave(Option<Process>, usize);
        impl Drop for Leave {
            fn drop(&mut self) {
                RUNNING.set(self.0.take());
                UNSPAWNED.set(self.1);
            }
        }
        let _leave = Leave(RUNNING.replace(Some(self.clone())), UNSPAWNED.replace(0));
        code()
    }

    /// Like SIGSTOP: no task runs, while time passes and messages wait.
    pub fn pause(&self) {
        self.set(Phase::Paused);
    }

    pub fn resume(&self) {
        self.set(Phase::Running);
    }

    /// Like SIGKILL: no task ever runs again.
    pub fn kill(&self) {
        self.set(Phase::Dead);
    }

    pub fn is_alive(&self) -> bool {
        self.0.lock().phase != Phase::Dead
    }

    fn set(&self, phase: Phase) {
        let mut tasks = self.0.lock();
        if tasks.phase != Phase::Dead {
            tasks.phase = phase;
            tasks.wakers.values().for_each(Waker::wake_by_ref);
        }
    }
}

/// A task that escaped its process would outlive a crash, and hide what the crash should have shown.
pub(super) fn check_owned(spawned_at: &Location) {
    if RUNNING.with_borrow(Option::is_some) {
        let unspawned = UNSPAWNED.get().checked_sub(1);
        UNSPAWNED.set(unspawned.unwrap_or_else(|| panic!("{spawned_at} must use reqpath_platform::spawn or owned")));
    }
}

pub(crate) struct Owned<F> {
    /// Gone once the process is dead.
    future: Option<Pin<Box<F>>>,
    owner: Option<(Process, u64)>,
}

impl<F> Owned<F> {
    pub fn by_caller(future: F) -> Self {
        let owner = RUNNING.with_borrow(Clone::clone).map(|process| {
            UNSPAWNED.set(UNSPAWNED.get() + 1);
            let mut tasks = process.0.lock();
            tasks.last += 1;
            (process.clone(), tasks.last)
        });
        Self { future: Some(Box::pin(future)), owner }
    }
}

impl<F: Future> Future for Owned<F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let Self { future, owner } = &mut *self;
        let poll = |future: &mut Option<Pin<Box<F>>>, waker: &Waker| {
            future.as_mut().map_or(Poll::Pending, |future| future.as_mut().poll(&mut Context::from_waker(waker)))
        };
        let Some((process, task)) = owner else { return poll(future, context.waker()) };
        let phase = {
            let mut tasks = process.0.lock();
            tasks.wakers.entry(*task).or_insert_with(|| context.waker().clone());
            tasks.phase
        };
        if phase == Phase::Dead {
            process.enter(|| *future = None);
        }
        if phase == Phase::Running { process.enter(|| poll(future, context.waker())) } else { Poll::Pending }
    }
}

impl<F> Drop for Owned<F> {
    fn drop(&mut self) {
        if let Some((process, task)) = &self.owner {
            let _waker = process.0.lock().wakers.remove(task);
            process.enter(|| self.future = None);
        }
    }
}
