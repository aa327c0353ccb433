//! The memory of the reader's question that the calling task answers. Outside of one, nothing is reserved or refused.

use std::cell::RefCell;
use std::time::Duration;

use tokio::time::Instant;

use crate::{Reservation, Shortage};

/// For memory that others hold. Our own client gives a node 15 s.
pub const WAIT_MAX: Duration = Duration::from_secs(8);

tokio::task_local! {
    static CHARGED: RefCell<Reservation>;
}

/// Gives the reservation back, with all that the work has [charged](charge) to it.
pub async fn answer<T>(reservation: Reservation, work: impl Future<Output = T>) -> (T, Reservation) {
    CHARGED.scope(RefCell::new(reservation), async { (work.await, CHARGED.with(RefCell::take)) }).await
}

/// For data that is kept until the question is answered.
pub fn charge(bytes: usize) -> Result<(), Shortage> {
    CHARGED.try_with(|charged| charged.borrow_mut().try_grow(bytes)).unwrap_or(Ok(()))
}

/// The same, but it waits for room.
pub async fn charge_patiently(bytes: usize) -> Result<(), Shortage> {
    let Some(mut more) = reservation() else { return Ok(()) };
    more.grow_by(bytes, Instant::now() + WAIT_MAX).await.map(|()| keep(more))
}

/// Charges what has been [reserved apart](reservation).
pub fn keep(reservation: Reservation) {
    _ = CHARGED.try_with(|charged| charged.borrow_mut().absorb(reservation));
}

/// For a step whose data goes sooner. What it charges lasts as long as the reservation that comes back.
pub async fn apart<T>(work: impl Future<Output = T>) -> (T, Reservation) {
    answer(reservation().unwrap_or_default(), work).await
}

/// For data that is gone before the caller next waits. So no more of it is there at once than there are threads.
pub async fn briefly<T>(work: impl Future<Output = T>) -> T {
    apart(work).await.0
}

/// An empty one, for data that has a life of its own.
pub fn reservation() -> Option<Reservation> {
    CHARGED.try_with(|charged| charged.borrow().sibling()).ok()
}
