//! Parallel work on a stream, with no barrier at which threads would idle.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rayon::prelude::*;

/// Does `work` on all cores, and gives the results to `take` in the items' order, up to its first error.
/// Items are begun in order and threads wait while `take` runs, so few results are held at once.
pub(crate) fn map_in_order<T: Send, R: Send, E: Send>(
    items: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> R + Sync,
    take: impl FnMut(R) -> Result<(), E> + Send,
) -> Result<(), E> {
    let queue = Mutex::new((take, 0, BTreeMap::new()));
    items.enumerate().par_bridge().try_for_each(|(number, item)| {
        let result = work(item);
        let (take, next, waiting) = &mut *queue.lock();
        waiting.insert(number, result);
        while let Some(result) = waiting.remove(next) {
            take(result)?;
            *next += 1;
        }
        Ok(())
    })
}
