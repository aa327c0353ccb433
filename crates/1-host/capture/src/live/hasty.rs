//! The instances that give up on a silent neighbour so soon that looks at their sockets miss some attempts.

use foldhash::HashMap;
use reqpath_records::{Instance, SECOND_NS};

use super::neighbours::LOOKS_APART_NS;
use crate::unsent::Attempt;

/// One that is not found waiting for this long has stopped trying.
const TRYING_NS: i64 = 3 * SECOND_NS;

#[derive(Default)]
struct Caller {
    seen_ns: i64,
    longest_wait_ns: i64,
    has_left: bool,
}

#[derive(Default)]
pub(super) struct Hasty {
    /// Of the last look's attempts, by inode.
    holders: HashMap<u64, Option<Instance>>,
    callers: HashMap<Instance, Caller>,
}

impl Hasty {
    pub fn handle_look<'a>(
        &mut self,
        attempts: impl Iterator<Item = &'a Attempt>,
        holder_of: impl Fn(u64) -> Option<Instance>,
        now_ns: i64,
    ) -> Vec<Instance> {
        let mut gone = std::mem::take(&mut self.holders);
        for attempt in attempts {
            let holder = gone.remove(&attempt.inode).unwrap_or_else(|| holder_of(attempt.inode));
            self.holders.insert(attempt.inode, holder);
            if let Some(caller) = holder.map(|holder| self.callers.entry(holder).or_default()) {
                (caller.seen_ns, caller.longest_wait_ns) =
                    (now_ns, caller.longest_wait_ns.max(now_ns - attempt.since_ns));
            }
        }
        gone.into_values().flatten().for_each(|holder| self.callers.entry(holder).or_default().has_left = true);
        self.callers.retain(|_, caller| now_ns - caller.seen_ns < TRYING_NS);
        let hasty = self.callers.iter().filter(|(_, it)| it.has_left && it.longest_wait_ns < LOOKS_APART_NS);
        hasty.map(|(instance, _)| *instance).collect()
    }
}

#[cfg(test)]
mod tests {
    use reqpath_records::{Endpoint, MILLISECOND_NS};

    use super::*;

    #[test]
    fn only_a_caller_whose_attempts_fit_between_two_looks_is_doubted_and_not_for_long() {
        let end = Endpoint::new([10, 0, 0, 1].into(), 80);
        let attempt = Attempt { client: end, server: end, inode: 1, since_ns: 0 };
        let doubted = |looks: [(i64, bool); 4]| {
            let (mut hasty, holder) = (Hasty::default(), |_| Some(Instance::named("host", "shop", "shop")));
            looks.map(|(ms, waits)| {
                hasty.handle_look(waits.then_some(&attempt).into_iter(), holder, ms * MILLISECOND_NS).len()
            })
        };
        assert_eq!(doubted([(10, true), (50, false), (900, false), (4000, false)]), [0, 1, 1, 0]);
        assert_eq!(doubted([(10, true), (50, true), (90, false), (900, false)]), [0; 4]);
    }
}
