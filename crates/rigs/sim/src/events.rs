//! What can happen in a cell, and the queue that orders it.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

const NEAR_NS: i64 = 2_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CallRef {
    pub journey: u32,
    pub call: u32,
}

/// Work that needs one of a process's cores.
#[derive(Clone, Copy, Debug)]
pub enum Task {
    /// The caller makes a retry or a timer's call.
    Issue(CallRef),
    /// The callee starts on the request, or goes on after a wait.
    Handle(CallRef),
    /// The caller takes in the response or the timeout.
    Settle(CallRef),
}

#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// A user arrives or a timer fires.
    Source(u32),
    Ready(Task),
    /// A core of this process is free for its queue.
    Dispatch(u32),
    /// The caller asks its pool for a connection.
    Connect(CallRef),
    Send(CallRef),
    Arrive(CallRef),
    Respond(CallRef),
    Return(CallRef),
    /// The caller has read the response, or given up, and lets go of the connection.
    Release(CallRef),
    /// With the journey's serial number, since the journey may be long over.
    Timeout(CallRef, u32),
    /// The caller stops waiting for a connection. With the serial number too.
    GiveUp(CallRef, u32),
    /// A new pod takes this one's place.
    Replace(u32),
    /// This host's agent closes a batch.
    Cut(u32),
}

struct Entry {
    at_ns: i64,
    serial: u64,
    event: Event,
}

impl Ord for Entry {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at_ns, other.serial).cmp(&(self.at_ns, self.serial))
    }
}

impl PartialOrd for Entry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Entry {
    fn eq(&self, other: &Self) -> bool {
        self.serial == other.serial
    }
}

impl Eq for Entry {}

/// Times count from the start of the run. Events of one instant come in the order that they were added.
#[derive(Default)]
pub struct Events {
    /// Most events are due at once, and need not sift through the many waits and timeouts. The order is that of one heap.
    near: BinaryHeap<Entry>,
    far: BinaryHeap<Entry>,
    now_ns: i64,
    added: u64,
}

impl Events {
    pub fn add(&mut self, at_ns: i64, event: Event) {
        self.added += 1;
        let heap = if at_ns - self.now_ns < NEAR_NS { &mut self.near } else { &mut self.far };
        heap.push(Entry { at_ns, serial: self.added, event });
    }

    pub fn next_until(&mut self, until_ns: i64) -> Option<(i64, Event)> {
        let heap = if self.near.peek() > self.far.peek() { &mut self.near } else { &mut self.far };
        self.now_ns = heap.peek().filter(|entry| entry.at_ns <= until_ns)?.at_ns;
        heap.pop().map(|entry| (entry.at_ns, entry.event))
    }

    pub fn is_empty(&self) -> bool {
        self.near.is_empty() && self.far.is_empty()
    }
}
