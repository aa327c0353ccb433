//! Lets requests be decoded as far as the node has cores and memory to spare, and turns the others away.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use reqpath_platform::{Consumer, Machine, MemoryBudget, Reservation, Shortage};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout_at};

use crate::request::likely_bytes;
use crate::{Contents, Encoding, Unusable};

const AT_ONCE_MAX: usize = 2;
/// For a turn and for memory. It leaves time to answer a collector, which waits for 5 s.
const WAIT_MAX: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// While linking is behind, decoding rests this many times as long as it works. Under a CPU quota, a low priority
/// alone leaves linking no more.
const REST_FACTOR: u32 = 3;

pub(crate) struct Decoder {
    machine: Arc<dyn Machine>,
    memory: MemoryBudget,
    turns: Arc<Semaphore>,
    /// Since the last turn was taken.
    worked: Arc<Mutex<Duration>>,
}

impl Decoder {
    pub fn new(machine: Arc<dyn Machine>) -> Self {
        let turns = Arc::new(Semaphore::new(machine.cores().div_ceil(2).min(AT_ONCE_MAX)));
        Decoder { memory: machine.memory_budget(), machine, turns, worked: Arc::default() }
    }

    /// The work owns the turn and the memory, so a sender that hangs up frees neither before it has ended.
    pub async fn decode(
        &self,
        body: Bytes,
        (encoding, is_gzip): (Encoding, bool),
        linking_is_behind: impl Fn() -> bool,
    ) -> Result<Contents, Unusable> {
        let bytes = likely_bytes(&body, is_gzip).min(self.memory.request_bytes_max());
        let admitted = timeout_at(Instant::now() + WAIT_MAX, self.admit(bytes, linking_is_behind)).await;
        let (turn, memory) = admitted.map_err(|_| Shortage::Busy)?;
        let (machine, worked) = (self.machine.clone(), self.worked.clone());
        let work = move || {
            let (_turn, began) = (turn, machine.thread_time());
            let contents = Contents::decode_within(body, encoding, is_gzip, memory);
            *worked.lock() += machine.thread_time().saturating_sub(began);
            contents
        };
        self.machine.compute_in_background(work).await
    }

    /// It waits for neither while it has the other, so that a large request holds up no small one.
    async fn admit(&self, bytes: usize, linking_is_behind: impl Fn() -> bool) -> (OwnedSemaphorePermit, Reservation) {
        loop {
            let turn = self.turns.clone().acquire_owned().await.expect("it is never closed");
            while linking_is_behind() && !self.worked.lock().is_zero() {
                // In short pieces, since this sender may leave and the next must then rest.
                let piece = RETRY_PAUSE.min(*self.worked.lock());
                sleep(REST_FACTOR * piece).await;
                let mut worked = self.worked.lock();
                *worked = worked.saturating_sub(piece);
            }
            *self.worked.lock() = Duration::ZERO;
            let mut memory = self.memory.open(Consumer::Sdks);
            if memory.try_grow(bytes).is_ok() {
                return (turn, memory);
            }
            drop(turn);
            sleep(RETRY_PAUSE).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use reqpath_platform::{Memory, Uptime};
    use tokio::time::timeout;

    use super::*;
    use crate::request::tests::{gzip, request, span};

    /// Its background work waits to be run by hand, and takes 100 ms.
    struct Held {
        jobs: Mutex<Vec<Box<dyn FnOnce() + Send>>>,
        budget: MemoryBudget,
        readings: AtomicU64,
    }

    impl Machine for Held {
        fn wall_ns(&self) -> i64 {
            0
        }

        fn uptime(&self) -> Option<Uptime> {
            None
        }

        fn random(&self) -> u64 {
            0
        }

        fn cores(&self) -> usize {
            1
        }

        fn memory_budget(&self) -> MemoryBudget {
            self.budget.clone()
        }

        fn thread_time(&self) -> Duration {
            Duration::from_millis(100 * self.readings.fetch_add(1, Relaxed))
        }

        fn spawn_compute(&self, _: Box<dyn FnOnce() + Send>) {
            panic!("linking would wait for this");
        }

        fn spawn_background(&self, work: Box<dyn FnOnce() + Send>) {
            self.jobs.lock().push(work);
        }
    }

    fn smallest_node() -> (Arc<Held>, Decoder) {
        let budget = MemoryBudget::new(|| Memory { used_bytes: 0, limit_bytes: 256 << 20 });
        let machine = Arc::new(Held { jobs: Mutex::default(), budget, readings: 0.into() });
        (machine.clone(), Decoder::new(machine))
    }

    async fn decode(machine: &Held, decoder: &Decoder, plain: &[u8], is_behind: bool) -> Result<Contents, Unusable> {
        let work = async {
            loop {
                sleep(Duration::from_millis(1)).await;
                std::mem::take(&mut *machine.jobs.lock()).into_iter().for_each(|job| job());
            }
        };
        tokio::select! {
            biased;
            decoded = decoder.decode(gzip(plain), (Encoding::Protobuf, true), || is_behind) => decoded,
            never = work => never,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn senders_that_hang_up_queue_no_more_work_than_there_are_turns_and_it_is_left_out() {
        let ((machine, decoder), body) = (smallest_node(), gzip(&request(9, [span(1, "a")].into_iter())));
        let send = || decoder.decode(body.clone(), (Encoding::Protobuf, true), || false);
        for _ in 0..20 {
            timeout(Duration::from_millis(100), send()).await.unwrap_err();
        }
        assert_eq!(send().await.unwrap_err(), Unusable::Memory(Shortage::Busy));
        let [job] = <[_; 1]>::try_from(std::mem::take(&mut *machine.jobs.lock())).ok().unwrap();
        assert!(machine.budget.reserved_bytes(Consumer::Sdks) > 0);
        job();
        assert_eq!((machine.budget.reserved_bytes(Consumer::Sdks), machine.readings.load(Relaxed)), (0, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn decoding_rests_only_while_linking_is_behind() {
        let ((machine, decoder), body) = (smallest_node(), request(9, [span(1, "a")].into_iter()));
        for (is_behind, tenths) in [(false, 0), (false, 0), (true, 3), (true, 3), (false, 0)] {
            let began = Instant::now();
            decode(&machine, &decoder, &body, is_behind).await.unwrap();
            assert_eq!(began.elapsed().as_millis() / 100, tenths);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_smallest_node_takes_the_largest_usual_body_and_refuses_what_would_not_fit() {
        let ((machine, decoder), name) = (smallest_node(), "n".repeat(350));
        let largest = request(500, (8..42_000).map(|number| span(number / 8, &name)));
        assert!(largest.len() > 15 << 20);
        let first = decode(&machine, &decoder, &largest, false).await.unwrap();
        assert_eq!(decode(&machine, &decoder, &largest, false).await.unwrap_err(), Unusable::Memory(Shortage::Busy));
        assert!(decode(&machine, &decoder, &request(9, [span(1, "a")].into_iter()), false).await.is_ok());
        drop(first);
        let swelling = request(60_000, (1..1_000).map(|trace| span(trace, "")));
        let refusal = decode(&machine, &decoder, &swelling, false).await.unwrap_err();
        assert_eq!(refusal, Unusable::Memory(Shortage::TooLarge { mib: 48 }));
        assert_eq!(machine.budget.reserved_bytes(Consumer::Sdks), 0);
    }
}
