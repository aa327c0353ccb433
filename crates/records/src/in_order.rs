//! Parallel work on a stream, with no barrier at which threads would idle.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rayon::prelude::*;

/// A file is read or written by one thread at a time, which is over a tenth of the work, so more would only wait.
const THREADS_MAX: usize = 8;

/// Does `work` on several cores, and gives the results to `take` in the items' order, up to its first error.
/// Items are begun in order and threads wait while `take` runs, so few results are held at once.
pub(crate) fn map_in_order<T: Send, R: Send, E: Send>(
    items: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> R + Sync,
    take: impl FnMut(R) -> Result<(), E> + Send,
) -> Result<(), E> {
    let queue = Mutex::new((take, 0, BTreeMap::new()));
    let items = Mutex::new(Some(items.fuse().enumerate()));
    let next_item = || items.lock().as_mut()?.next();
    (0..rayon::current_num_threads().min(THREADS_MAX)).into_par_iter().with_max_len(1).try_for_each(|_| {
        while let Some((number, item)) = next_item() {
            let result = work(item);
            let (take, next, waiting) = &mut *queue.lock();
            waiting.insert(number, result);
            while let Some(result) = waiting.remove(next) {
                take(result).inspect_err(|_| *items.lock() = None)?;
                *next += 1;
            }
        }
        Ok(())
    })
}
