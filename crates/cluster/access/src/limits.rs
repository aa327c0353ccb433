//! How much one kind of request may ask of a node. Each kind has its own limits, so readers cannot starve agents.

use std::collections::HashMap;
use std::net::IpAddr;
use std::pin::Pin;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use futures::future::poll_fn;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use crate::refusal::Refusal;

const BODY_WITHIN: Duration = Duration::from_secs(30);
/// All of one kind's bodies together.
pub(crate) const BODIES_BYTES_MAX: usize = 512 << 20;

pub(crate) struct Limits {
    per_second_max: u32,
    body_bytes_max: usize,
    is_patient: bool,
    reserves_ahead: bool,
    /// When the current second began, and each address's requests since.
    counts: Mutex<(Instant, HashMap<IpAddr, u32>)>,
    requests_free: Semaphore,
    bytes_free: Semaphore,
}

impl Limits {
    pub fn new(per_second_max: u32, at_once_max: usize, body_bytes_max: usize) -> Self {
        Self {
            per_second_max,
            body_bytes_max,
            is_patient: false,
            reserves_ahead: true,
            counts: Mutex::new((Instant::now(), HashMap::new())),
            requests_free: Semaphore::new(at_once_max),
            bytes_free: Semaphore::new(BODIES_BYTES_MAX),
        }
    }

    /// A body may then take any time, as long as it keeps coming.
    pub fn patient(self) -> Self {
        Self { is_patient: true, ..self }
    }

    /// A body then takes room only for the bytes that have come, so that slow senders cannot shut the others out.
    pub fn metered(self) -> Self {
        Self { reserves_ahead: false, ..self }
    }

    pub fn limit_all_bodies(&mut self, bytes: usize) {
        assert!(bytes > self.body_bytes_max, "the largest body must fit");
        self.bytes_free = Semaphore::new(bytes);
    }

    pub fn count(&self, caller: IpAddr) -> Result<(), Refusal> {
        let (since, counts) = &mut *self.counts.lock();
        if since.elapsed() >= Duration::from_secs(1) {
            *since = Instant::now();
            counts.clear();
        }
        let count = counts.entry(caller).or_default();
        *count += 1;
        if *count > self.per_second_max {
            Err(Refusal::TooFrequent { per_second_max: self.per_second_max })
        } else {
            Ok(())
        }
    }

    /// Replaces the body with all of its bytes, and gives its turn and its room. One that does not say its length, as
    /// none of gRPC's does, takes room as it comes.
    pub async fn read(&self, body: &mut Body) -> Result<[SemaphorePermit<'_>; 2], Refusal> {
        let stated_bytes = body.size_hint().lower().try_into().unwrap_or(usize::MAX);
        if stated_bytes > self.body_bytes_max {
            return Err(self.too_large());
        }
        let take = |bytes: usize| self.bytes_free.try_acquire_many(bytes as u32).map_err(|_| Refusal::Busy);
        let (turn, mut room) = (self.requests_free.try_acquire().map_err(|_| Refusal::Busy)?, take(stated_bytes)?);
        if !self.reserves_ahead {
            drop(room.split(stated_bytes));
        }
        let (mut whole, mut deadline) = (Vec::with_capacity(room.num_permits()), Instant::now() + BODY_WITHIN);
        while let Some(frame) = timeout_at(deadline, poll_fn(|context| Pin::new(&mut *body).poll_frame(context)))
            .await
            .map_err(|_| Refusal::BrokenBody)?
        {
            let part = frame.map_err(|_| Refusal::BrokenBody)?.into_data().unwrap_or_default();
            if whole.len() + part.len() > self.body_bytes_max {
                return Err(self.too_large());
            }
            room.merge(take((whole.len() + part.len()).saturating_sub(room.num_permits()))?);
            whole.extend_from_slice(&part);
            if self.is_patient {
                deadline = Instant::now() + BODY_WITHIN;
            }
        }
        *body = whole.into();
        Ok([turn, room])
    }

    fn too_large(&self) -> Refusal {
        Refusal::LargeBody { bytes_max: self.body_bytes_max }
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_patient_limits_take_a_slow_body_and_none_a_stalled_one() {
        let with_pauses = |seconds| {
            let part = move |_| async move {
                tokio::time::sleep(Duration::from_secs(seconds)).await;
                std::io::Result::Ok("x")
            };
            Body::from_stream(futures::stream::iter(0..9).then(part))
        };
        let (usual, patient) = (Limits::new(1, 1, 9), Limits::new(1, 1, 9).patient());
        assert!(patient.read(&mut with_pauses(20)).await.is_ok());
        assert!(patient.read(&mut with_pauses(40)).await.is_err() && usual.read(&mut with_pauses(20)).await.is_err());
    }
}
