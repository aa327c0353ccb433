//! Runs many scenarios, one on each thread.

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};

use parking_lot::Mutex;

use super::Scenario;
use crate::Verdict;

pub struct Failure {
    pub seed: u64,
    pub account: String,
}

impl fmt::Debug for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.account)
    }
}

/// Gives `finished` each run as it ends. A run fails by a broken promise, a panic, or a cluster that never recovers.
pub fn run_seeds(
    scenarios: impl Iterator<Item = Scenario> + Send,
    threads: usize,
    finished: impl FnMut(&Scenario, Result<Verdict, Failure>) + Send,
) {
    let (scenarios, finished) = (Mutex::new(scenarios), Mutex::new(finished));
    let next = || scenarios.lock().next();
    let work = || {
        while let Some(scenario) = next() {
            let outcome = match catch_unwind(AssertUnwindSafe(|| scenario.run())) {
                Ok(Ok((verdict, _))) if verdict.is_clean() => Ok(verdict),
                Ok(Ok((verdict, _))) => Err(verdict.to_string()),
                Ok(Err(stuck)) => Err(format!("{stuck:#}")),
                Err(_) => Err("a panic".into()),
            };
            let fail = |cause| Failure { seed: scenario.seed, account: format!("{scenario}: {cause}") };
            finished.lock()(&scenario, outcome.map_err(fail));
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
}
