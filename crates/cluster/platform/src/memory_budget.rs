//! The memory that a node lends to requests. Whatever grows with a request reserves its bytes here before it allocates.
//!
//! A refusal is immediate, so requests that grow side by side cannot wait for each other for ever. The one that is
//! refused lets go of what it has, and may try again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::Memory;

// In thirty-seconds of the node's limit.
/// For all large requests. So each consumer has some that the other cannot take.
const ALL_SHARE: usize = 11;
const CONSUMER_SHARE: usize = 7;
const REQUEST_SHARE: usize = 6;
/// Kept for each consumer's small requests, so that large ones never shut them out.
const SMALL_SHARE: usize = 1;
/// Large requests do not take the process past this, where linking would have to give way.
const CEILING_SHARE: usize = 24;
/// They get this much however full the node is, or a long backlog would leave it without answers.
const FLOOR_SHARE: usize = 1;
/// For a request that cannot be made smaller. Refusing it for good would be worse than slowing linking for a moment.
const INDIVISIBLE_SHARE: usize = 24;
const INDIVISIBLE_CEILING_SHARE: usize = 30;

const SMALL_BYTES_MAX: usize = 1 << 20;
/// Stands in for a limit that is not known, and no larger one lends more.
const LIMIT_BYTES_MAX: u64 = 32 << 30;
/// Room also comes as the process shrinks, which nothing announces.
const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consumer {
    Readers,
    Sdks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub enum Shortage {
    #[error("a node's memory is taken by other work just now; try again")]
    Busy,
    /// Asking again will not help.
    #[error("this needs more than the {mib} MiB that a node of this size lends to one request")]
    TooLarge { mib: usize },
}

/// Clones share it.
#[derive(Clone)]
pub struct MemoryBudget(Arc<Ledger>);

struct Ledger {
    read: Box<dyn Fn() -> Memory + Send + Sync>,
    /// By consumer.
    held: Mutex<[Held; 2]>,
}

#[derive(Clone, Copy, Default)]
struct Held {
    small_bytes: usize,
    large_bytes: usize,
}

/// All that one request holds.
struct Account {
    budget: MemoryBudget,
    consumer: Consumer,
    /// It changes only under the ledger's lock.
    bytes: AtomicUsize,
    is_indivisible: AtomicBool,
}

/// Gives its bytes back when it is dropped, so it belongs with the data and not with whoever waits for that.
/// The default is of no budget, and is never refused.
#[derive(Default)]
pub struct Reservation {
    account: Option<Arc<Account>>,
    bytes: usize,
}

impl Default for MemoryBudget {
    fn default() -> Self {
        Self::new(|| Memory::UNLIMITED)
    }
}

impl Memory {
    fn thirty_seconds(self, count: usize) -> usize {
        (self.limit_bytes.min(LIMIT_BYTES_MAX) / 32) as usize * count
    }
}

impl MemoryBudget {
    pub fn new(read: impl Fn() -> Memory + Send + Sync + 'static) -> Self {
        MemoryBudget(Arc::new(Ledger { read: Box::new(read), held: Mutex::default() }))
    }

    /// The first of a new request's reservations. It is empty.
    pub fn open(&self, consumer: Consumer) -> Reservation {
        let account = Account { budget: self.clone(), consumer, bytes: 0.into(), is_indivisible: false.into() };
        Reservation { account: Some(Arc::new(account)), bytes: 0 }
    }

    pub fn memory(&self) -> Memory {
        (self.0.read)()
    }

    pub fn request_bytes_max(&self) -> usize {
        self.memory().thirty_seconds(REQUEST_SHARE)
    }

    pub fn reserved_bytes(&self, consumer: Consumer) -> usize {
        let Held { small_bytes, large_bytes } = self.0.held.lock()[consumer as usize];
        small_bytes + large_bytes
    }

    /// For work that can be done in pieces of any size. It leaves half of the consumer's share to work that cannot.
    pub fn spare_bytes(&self, consumer: Consumer) -> usize {
        let (memory, held) = (self.memory(), *self.0.held.lock());
        (large_bytes_max(memory, held, consumer) / 2).saturating_sub(held[consumer as usize].large_bytes)
    }
}

fn all_bytes(held: [Held; 2]) -> usize {
    held[0].large_bytes + held[1].large_bytes
}

/// For all large requests, if the process is to stay under this share of its limit.
fn room_under(share: usize, memory: Memory, held: [Held; 2]) -> usize {
    // How much of what is reserved is resident already is not known. Half is taken to be.
    let rest_bytes = (memory.used_bytes as usize).saturating_sub(all_bytes(held) / 2);
    (memory.limit_bytes / 32 * share as u64).try_into().unwrap_or(usize::MAX).saturating_sub(rest_bytes)
}

/// What the consumer's large requests may hold together just now.
fn large_bytes_max(memory: Memory, held: [Held; 2], consumer: Consumer) -> usize {
    let others_bytes = all_bytes(held) - held[consumer as usize].large_bytes;
    let all_bytes_max = room_under(CEILING_SHARE, memory, held).min(memory.thirty_seconds(ALL_SHARE));
    let [least, most] = [FLOOR_SHARE, CONSUMER_SHARE].map(|share| memory.thirty_seconds(share));
    all_bytes_max.saturating_sub(others_bytes).clamp(least, most)
}

impl Held {
    fn of_request(&mut self, bytes: usize) -> &mut usize {
        if bytes <= SMALL_BYTES_MAX { &mut self.small_bytes } else { &mut self.large_bytes }
    }
}

impl Account {
    /// One of its reservations goes from one size to another.
    fn change(&self, from_bytes: usize, to_bytes: usize) -> Result<(), Shortage> {
        let ledger = &self.budget.0;
        let memory = (to_bytes > from_bytes).then(&ledger.read);
        let mut held = ledger.held.lock();
        let before = self.bytes.load(Relaxed);
        let (after, mut own) = ((before - from_bytes).saturating_add(to_bytes), held[self.consumer as usize]);
        let share = if self.is_indivisible.load(Relaxed) { INDIVISIBLE_SHARE } else { REQUEST_SHARE };
        if let Some(bytes_max) = memory.map(|it| it.thirty_seconds(share)).filter(|&max| after > max) {
            return Err(Shortage::TooLarge { mib: bytes_max >> 20 });
        }
        *own.of_request(before) -= before;
        *own.of_request(after) += after;
        if let Some(memory) = memory {
            let excess_bytes = own.small_bytes.saturating_sub(memory.thirty_seconds(SMALL_SHARE));
            let fits = match after {
                ..=SMALL_BYTES_MAX if excess_bytes == 0 => true,
                // The others keep to their share, so there is one such request at a time.
                _ if after > memory.thirty_seconds(REQUEST_SHARE) => {
                    own.large_bytes - after <= memory.thirty_seconds(REQUEST_SHARE)
                        && all_bytes(*held) + after - before <= room_under(INDIVISIBLE_CEILING_SHARE, memory, *held)
                }
                _ => own.large_bytes + excess_bytes <= large_bytes_max(memory, *held, self.consumer),
            };
            if !fits {
                return Err(Shortage::Busy);
            }
        }
        held[self.consumer as usize] = own;
        self.bytes.store(after, Relaxed);
        Ok(())
    }
}

impl Reservation {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// An empty one of the same request.
    pub fn sibling(&self) -> Reservation {
        Reservation { account: self.account.clone(), bytes: 0 }
    }

    /// The request holds something large that has no parts, so it may pass its share, as far as the node has room.
    pub fn mark_indivisible(&self) {
        self.account.iter().for_each(|account| account.is_indivisible.store(true, Relaxed));
    }

    /// After a refusal it is as it was.
    pub fn try_resize(&mut self, bytes: usize) -> Result<(), Shortage> {
        if let Some(account) = self.account.as_ref().filter(|_| bytes != self.bytes) {
            account.change(self.bytes, bytes)?;
        }
        self.bytes = bytes;
        Ok(())
    }

    pub fn try_grow(&mut self, more_bytes: usize) -> Result<(), Shortage> {
        self.try_resize(self.bytes.saturating_add(more_bytes))
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        self.try_resize(bytes.min(self.bytes)).expect("only growth is refused");
    }

    /// Waits while the budget is busy. The request should hold little meanwhile.
    pub async fn grow_by(&mut self, more_bytes: usize, deadline: Instant) -> Result<(), Shortage> {
        loop {
            match self.try_grow(more_bytes) {
                Err(Shortage::Busy) if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    /// Takes over a [sibling](Self::sibling). One that is of no budget takes over any.
    pub fn absorb(&mut self, mut other: Reservation) {
        match (&self.account, &other.account) {
            (None, _) => *self = other,
            (Some(own), Some(others)) if Arc::ptr_eq(own, others) => self.bytes += std::mem::take(&mut other.bytes),
            _ => {}
        }
    }
}

impl std::fmt::Debug for Reservation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} reserved bytes", self.bytes)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

/// The same data, which keeps its room until its last clone or slice is gone.
pub fn holding(data: Bytes, room: impl Send + 'static) -> Bytes {
    struct Holder<Room>(Bytes, Room);

    impl<Room> AsRef<[u8]> for Holder<Room> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(Holder(data, room))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn budget(used_mib: u64) -> MemoryBudget {
        MemoryBudget::new(move || Memory { used_bytes: used_mib << 20, limit_bytes: 512 << 20 })
    }

    /// As many requests of this size as are let in.
    fn fill(budget: &MemoryBudget, consumer: Consumer, mib: usize) -> Vec<Reservation> {
        let next = || {
            let mut reservation = budget.open(consumer);
            reservation.try_grow(mib * MIB).ok().map(|()| reservation)
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn large_requests_shut_out_neither_small_ones_nor_the_other_consumer() {
        let budget = budget(50);
        let held = [(Consumer::Readers, 16), (Consumer::Sdks, 16), (Consumer::Readers, 1), (Consumer::Sdks, 1)]
            .map(|(consumer, mib)| fill(&budget, consumer, mib));
        assert_eq!(held.each_ref().map(Vec::len), [7, 4, 16, 16]);
        drop(held);
        assert_eq!([Consumer::Readers, Consumer::Sdks].map(|it| budget.reserved_bytes(it)), [0, 0]);
    }

    #[test]
    fn a_full_node_lends_less_but_never_nothing() {
        let lent_mib = |used_mib| 2 * fill(&budget(used_mib), Consumer::Readers, 2).len();
        assert_eq!([200, 360, 500].map(lent_mib), [112, 46, 16]);
    }

    #[test]
    fn one_indivisible_request_at_a_time_may_take_what_the_node_has_free() {
        let take = |budget: &MemoryBudget, mib: usize| {
            let mut reservation = budget.open(Consumer::Readers);
            reservation.mark_indivisible();
            reservation.try_grow(mib * MIB).map(|()| reservation)
        };
        let budget = &budget(200);
        assert_eq!(
            [385, 281].map(|mib| take(budget, mib).err()),
            [Some(Shortage::TooLarge { mib: 384 }), Some(Shortage::Busy)]
        );
        let _held = (fill(budget, Consumer::Readers, 40), take(budget, 100).unwrap());
        assert_eq!(take(budget, 100).err(), Some(Shortage::Busy));
        assert_eq!(fill(budget, Consumer::Readers, 1).len(), 16);
    }

    #[test]
    fn all_reservations_of_a_request_count_together() {
        let budget = budget(50);
        let mut first = budget.open(Consumer::Readers);
        let mut second = first.sibling();
        assert_eq!(
            [first.try_grow(60 * MIB), second.try_grow(40 * MIB)],
            [Ok(()), Err(Shortage::TooLarge { mib: 96 })]
        );
        assert_eq!(budget.open(Consumer::Readers).try_grow(60 * MIB), Err(Shortage::Busy));
        second.try_grow(30 * MIB).unwrap();
        first.absorb(second);
        let slice = holding("data".into(), first).slice(1..);
        assert_eq!(budget.reserved_bytes(Consumer::Readers), 90 * MIB);
        drop(slice);
        assert_eq!(budget.reserved_bytes(Consumer::Readers), 0);
    }
}
