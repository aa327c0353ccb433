//! Makes a panic in any task fail the run. Tokio's own setting for this drops the other tasks while its scheduler is
//! borrowed, which aborts the process when one of them wakes another.

use std::cell::RefCell;
use std::sync::{Arc, Once};

use tokio::sync::Notify;

thread_local! {
    static ALARM: RefCell<Option<Arc<Notify>>> = const { RefCell::new(None) };
}

/// Watches this thread while it lives, and names the seed if the run fails.
pub(super) struct Watch {
    seed: u64,
    alarm: Arc<Notify>,
}

impl Watch {
    pub fn start(seed: u64) -> Self {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let report = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |panic| {
                report(panic);
                if let Ok(Some(alarm)) = ALARM.try_with(RefCell::take) {
                    alarm.notify_one();
                }
            }));
        });
        let alarm = Arc::new(Notify::new());
        ALARM.set(Some(alarm.clone()));
        Self { seed, alarm }
    }

    pub async fn over<T>(&self, test: impl Future<Output = T>) -> T {
        tokio::select! {
            biased;
            () = self.alarm.notified() => panic!("a task panicked"),
            outcome = test => outcome,
        }
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        ALARM.set(None);
        if std::thread::panicking() {
            eprintln!("the simulation failed with seed {}", self.seed);
        }
    }
}
