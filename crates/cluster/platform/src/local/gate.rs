//! Holds a node's writers to their [`Shares`] of its link.

use std::collections::HashMap;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::congestion::{Congestion, FAR};
use super::shares::{Key, Shares};
use crate::Class;

/// The kernel does not tell when bytes are acknowledged, so it is asked this often while any writer waits.
const BUSY_PAUSE: Duration = Duration::from_millis(1);
const EASY_PAUSE: Duration = Duration::from_millis(20);
const ROUND_TRIP_MAX: Duration = Duration::from_millis(500);

pub(super) struct Gate {
    state: Mutex<State>,
    stirred: Notify,
}

struct State {
    shares: Shares,
    sockets: HashMap<Key, (RawFd, Arc<Notify>)>,
    last_key: Key,
    /// The quickest that each peer has been connected to.
    round_trips: HashMap<String, Duration>,
}

/// One connection's right to write. It must not outlast its socket.
pub(super) struct Pass {
    gate: Arc<Gate>,
    key: Key,
    turn: Arc<Notify>,
    class: Class,
    socket: RawFd,
    congestion: Mutex<Congestion>,
}

impl Gate {
    pub fn new() -> Arc<Self> {
        let (sockets, last_key, round_trips) = Default::default();
        let state = State { shares: Shares::new(Instant::now()), sockets, last_key, round_trips };
        Arc::new(Gate { state: Mutex::new(state), stirred: Notify::new() })
    }

    pub fn pass(self: &Arc<Self>, socket: &TcpStream, class: Class) -> Pass {
        let (mut state, turn) = (self.state.lock(), Arc::new(Notify::new()));
        state.last_key += 1;
        let key = state.last_key;
        state.shares.open(key, class, Instant::now());
        state.sockets.insert(key, (socket.as_raw_fd(), turn.clone()));
        Pass { gate: self.clone(), key, turn, class, socket: socket.as_raw_fd(), congestion: Congestion::new().into() }
    }

    /// A far peer needs more bytes under way to fill the link.
    pub fn note_round_trip(&self, address: &str, taken: Duration) {
        let State { shares, round_trips, .. } = &mut *self.state.lock();
        let quickest = round_trips.entry(address.to_owned()).or_insert(ROUND_TRIP_MAX);
        *quickest = taken.min(*quickest);
        shares.round_trip = round_trips.values().copied().max().unwrap_or_default();
    }

    pub async fn keep_dealing(self: Arc<Self>) {
        loop {
            match self.deal() {
                (true, _) => sleep(BUSY_PAUSE).await,
                (_, true) => self.stirred.notified().await,
                _ => drop(timeout(EASY_PAUSE, self.stirred.notified()).await),
            }
        }
    }

    /// Says whether any writer still waits, and whether nothing is under way.
    fn deal(&self) -> (bool, bool) {
        let State { shares, sockets, .. } = &mut *self.state.lock();
        // On a long way one lost packet keeps all behind it unacknowledged for round trips, which would pass for a queue.
        let request = if shares.round_trip >= FAR { libc::SIOCOUTQNSD as _ } else { libc::TIOCOUTQ };
        shares.look(Instant::now(), |key| queued_bytes(sockets[&key].0, request));
        shares.deal().iter().for_each(|key| sockets[key].1.notify_one());
        (shares.has_waiting(), shares.is_idle())
    }
}

impl Pass {
    /// How many of these bytes may be written now. If none, ask again after [`turn`](Self::turn).
    pub fn ask(&self, bytes: usize) -> usize {
        #[expect(unsafe_code, reason = "the stream that owns the socket is split and wrapped")]
        // SAFETY: only the socket's writer asks.
        self.congestion.lock().review(unsafe { BorrowedFd::borrow_raw(self.socket) });
        if self.class == Class::Control {
            return bytes;
        }
        let shares = &mut self.gate.state.lock().shares;
        let (was_idle, granted_bytes) = (shares.is_idle(), shares.ask(self.key, bytes));
        if granted_bytes == 0 || was_idle && !shares.is_idle() {
            self.gate.stirred.notify_one();
        }
        granted_bytes
    }

    pub async fn turn(&self) {
        self.turn.notified().await;
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let mut state = self.gate.state.lock();
        state.shares.close(self.key);
        state.sockets.remove(&self.key);
    }
}

/// The unsent or the unacknowledged ones. Unlike an answer from the peer's process, this does not depend on how busy that is.
#[expect(unsafe_code, reason = "no safe crate offers this request")]
fn queued_bytes(socket: RawFd, request: libc::Ioctl) -> usize {
    let mut bytes: libc::c_int = 0;
    // SAFETY: either request writes one int, or fails and writes nothing, whatever the descriptor is.
    unsafe { libc::ioctl(socket, request, &raw mut bytes) };
    bytes.max(0) as usize
}
