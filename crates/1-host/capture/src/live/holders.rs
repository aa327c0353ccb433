//! Finds the process that holds a socket. That means reading `/proc`, so it is done within a budget.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::HashMap;

use super::clock::thread_time;
use super::processes;

/// Of one core, with this much saved up for a burst of new connections.
const BUDGET_SHARE: f64 = 0.02;
const BUDGET_SECONDS_MAX: f64 = 0.5;
/// At this many new connections a second the budget covers few, which is of little use, so it grows this much slower.
const FLOOD_PER_SECOND: f64 = 4_000.0;
const FLOOD_SHARE: f64 = 0.25;
const FLOOD_MEMORY_SECONDS: f64 = 0.25;
/// The share of a budget that looks which can wait, or have a guess to fall back on, leave to the others.
pub(super) const RESERVE: f64 = 0.5;
/// Of asking the kernel for one socket, roughly. Timing each would cost a good part of that.
pub(super) const LOOK_UP_TIME: Duration = Duration::from_micros(4);
const SOCKETS_MAX: usize = 100_000;
const PLACES_MAX: usize = 64;

pub(super) struct Budget {
    seconds: f64,
    counted_at: Instant,
    /// New connections, fading.
    connections: f64,
}

impl Default for Budget {
    fn default() -> Self {
        Budget { seconds: BUDGET_SECONDS_MAX, counted_at: Instant::now(), connections: 0.0 }
    }
}

impl Budget {
    /// From 1 when nothing has been spent lately to 0 or less when all has.
    pub fn share_left(&mut self) -> f64 {
        let now = Instant::now();
        let elapsed = (now - std::mem::replace(&mut self.counted_at, now)).as_secs_f64();
        self.connections /= 1.0 + elapsed / FLOOD_MEMORY_SECONDS;
        let is_flooded = self.connections >= FLOOD_PER_SECOND * FLOOD_MEMORY_SECONDS;
        let share = BUDGET_SHARE * if is_flooded { FLOOD_SHARE } else { 1.0 };
        self.seconds = (self.seconds + elapsed * share).min(BUDGET_SECONDS_MAX);
        self.seconds / BUDGET_SECONDS_MAX
    }

    pub fn note_connection(&mut self) {
        self.connections += 1.0;
    }

    pub fn spend(&mut self, time: Duration) {
        self.seconds -= time.as_secs_f64();
    }
}

#[derive(Default)]
pub(super) struct Holders {
    pub budget: Budget,
    pids_by_inode: HashMap<u64, i32>,
    /// The processes and descriptors where sockets were lately found. A new socket takes its process's lowest free
    /// descriptor, so it is most often at one of these.
    places: VecDeque<(i32, i32)>,
}

impl Holders {
    pub fn known(&self, inode: u64) -> Option<i32> {
        self.pids_by_inode.get(&inode).copied()
    }

    pub fn note(&mut self, inode: u64, pid: i32) {
        self.pids_by_inode.insert(inode, pid);
    }

    pub fn forget(&mut self, inode: u64) {
        self.pids_by_inode.remove(&inode);
    }

    /// Looks in the likely places, and then at all that these processes hold.
    pub fn search(&mut self, inode: u64, pids: impl IntoIterator<Item = i32>) -> Option<i32> {
        let started = thread_time();
        if self.pids_by_inode.len() > SOCKETS_MAX {
            self.pids_by_inode.clear();
        }
        let place = self.take_likely_place(inode).or_else(|| pids.into_iter().find_map(|pid| self.scan(pid, inode)));
        if let Some(place) = place {
            self.places.truncate(PLACES_MAX - 1);
            self.places.push_front(place);
        }
        self.budget.spend(thread_time() - started);
        place.map(|(pid, _)| pid)
    }

    fn take_likely_place(&mut self, inode: u64) -> Option<(i32, i32)> {
        let index = self.places.iter().position(|&(pid, descriptor)| {
            let found = processes::socket_at(pid, descriptor);
            self.pids_by_inode.extend(found.map(|found| (found, pid)));
            found == Some(inode)
        })?;
        self.places.remove(index)
    }

    fn scan(&mut self, pid: i32, inode: u64) -> Option<(i32, i32)> {
        let sockets: Vec<_> = processes::sockets(pid).take(SOCKETS_MAX).collect();
        // With socket activation, systemd keeps a copy of the service's socket.
        if sockets.is_empty() || processes::short_name(pid) == "systemd" {
            return None;
        }
        self.pids_by_inode.extend(sockets.iter().map(|&(_, inode)| (inode, pid)));
        sockets.iter().find(|(_, found)| *found == inode).map(|&(descriptor, _)| (pid, descriptor))
    }
}
