//! The connections that a port has room for. Callers that have shown no credential cannot keep others out.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// A stranger keeps its place for this long in any case, which is enough for a usual handshake.
const GRACE: Duration = Duration::from_millis(250);

/// By address, in the order of their arrival.
type Strangers = Mutex<BTreeMap<IpAddr, BTreeMap<u64, (Instant, Arc<Notify>)>>>;

pub struct Places {
    count: usize,
    arrivals: u64,
    free: Arc<Semaphore>,
    strangers: Arc<Strangers>,
}

pub struct Place {
    pub address: IpAddr,
    arrival: u64,
    eviction: Arc<Notify>,
    strangers: Arc<Strangers>,
    permit: OwnedSemaphorePermit,
}

impl Places {
    pub fn new(count: usize) -> Self {
        Self { count, arrivals: 0, free: Arc::new(Semaphore::new(count)), strangers: Arc::default() }
    }

    /// It waits for the evicted one's task, so a node that is short of CPU serves all others between two evictions.
    pub async fn take(&mut self, address: IpAddr) -> Place {
        let permit = loop {
            if self.free.available_permits() == 0 {
                self.evict();
            }
            if let Ok(permit) = timeout(GRACE / 10, self.free.clone().acquire_owned()).await {
                break permit.expect("it is never closed");
            }
        };
        self.arrivals += 1;
        let (arrival, eviction) = (self.arrivals, Arc::<Notify>::default());
        self.strangers.lock().entry(address).or_default().insert(arrival, (Instant::now(), eviction.clone()));
        Place { address, arrival, eviction, strangers: self.strangers.clone(), permit }
    }

    /// If strangers hold half of all places, the address with the most of them loses its oldest.
    fn evict(&self) {
        let strangers = self.strangers.lock();
        let oldest = strangers.values().filter_map(|held| Some((held.len(), held.first_key_value()?.1)));
        if 2 * strangers.values().map(BTreeMap::len).sum::<usize>() >= self.count
            && let Some((_, (since, eviction))) = oldest.max_by_key(|(held, (since, _))| (*held, Reverse(*since)))
            && since.elapsed() >= GRACE
        {
            eviction.notify_one();
        }
    }
}

impl Place {
    /// Its caller is no stranger any more.
    pub fn keep(&self) {
        let mut strangers = self.strangers.lock();
        if let Some(held) = strangers.get_mut(&self.address)
            && held.remove(&self.arrival).is_some()
            && held.is_empty()
        {
            strangers.remove(&self.address);
        }
    }

    pub fn are_all_taken(&self) -> bool {
        self.permit.semaphore().available_permits() == 0
    }

    pub async fn unless_evicted<T>(&self, work: impl Future<Output = std::io::Result<T>>) -> std::io::Result<T> {
        tokio::select! {
            biased;
            done = work => done,
            () = self.evicted() => Err(std::io::Error::other("it showed no credential, and its place was needed")),
        }
    }

    /// A credential that was only waiting to be read still counts.
    async fn evicted(&self) {
        self.eviction.notified().await;
        if !self.strangers.lock().get(&self.address).is_some_and(|held| held.contains_key(&self.arrival)) {
            std::future::pending().await
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.keep();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Which of these callers make way for one more within this time. Each has an address, and may be known.
    async fn evicted(callers: &[(u8, bool)], within: Duration) -> Vec<usize> {
        let (mut places, mut taken) = (Places::new(callers.len()), Vec::new());
        drop(places.take([10, 0, 0, 2].into()).await);
        for &(address, is_known) in callers {
            let place = taken.push_mut(places.take([10, 0, 0, address].into()).await);
            is_known.then(|| place.keep());
        }
        assert!(timeout(within, places.take([10, 0, 0, 9].into())).await.is_err());
        (0..taken.len()).filter(|&index| taken[index].evicted().now_or_never().is_some()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_oldest_stranger_of_a_crowd_makes_way() {
        let crowd = [(2, true), (1, false), (2, false), (2, false)];
        assert_eq!(evicted(&crowd, 9 * GRACE).await, [2]);
        assert_eq!(evicted(&crowd, GRACE / 2).await, [0; 0]);
        assert_eq!(evicted(&[(1, true), (1, true), (2, false)], 9 * GRACE).await, [0; 0]);
    }
}
