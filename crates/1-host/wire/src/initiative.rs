//! Which end of an unread connection starts its exchanges.
//!
//! A push and its acknowledgement take turns just as an answer and the next request do. Only the silences tell them
//! apart: the end that starts an exchange breaks the long ones, and the other follows.

use std::collections::BTreeMap;

use reqpath_records::{Endpoint, MILLISECOND_NS, SECOND_NS};

use crate::Role;
use crate::calls::QUIET_NS;
use crate::turns::ALIKE_BYTES;

/// A client follows its server if that has broken so many times as much silence.
const FOLLOWING_RATIO: i64 = 4;
/// About this much of the latest silence counts, and no one pause for more than a part of it.
const MEMORY_NS: i64 = 8 * SECOND_NS;
const PAUSE_NS_MAX: i64 = SECOND_NS;
/// A client that has broken this much, and does not follow, makes calls. A login has too few turns to show it.
const LED_NS_MIN: i64 = 100 * MILLISECOND_NS;
const LED_TURNS_MIN: u8 = 4;
/// Pushes that come sooner after each acknowledgement make nothing seem slow.
const UNEVEN_WAIT_NS_MIN: i64 = 20 * MILLISECOND_NS;
/// A server's last word before its close is no push. Whatever follows that word comes sooner than this.
const CLOSING_NS: i64 = 10 * MILLISECOND_NS;
const PUSHERS_MAX: usize = 1024;
const PUSHER_KEPT_NS: i64 = 600 * SECOND_NS;

#[derive(Default)]
pub(crate) struct Initiative {
    latest: Option<(Role, i64)>,
    /// By the role that broke it.
    silence_ns: [i64; 2],
    /// The shortest and the longest wait for the server, among the client's latest turns that began alike.
    waits_ns: Option<[i64; 2]>,
    turns: u8,
    alike_turns: u8,
    turn_bytes: u64,
    has_client_led: bool,
    /// Since the client last led.
    pub has_server_pushed: bool,
    /// When it last did, until the connection has gone on after that.
    pushed_ns: Option<i64>,
}

impl Initiative {
    /// Says whether the server has now proved to be one that speaks unasked.
    pub fn see(&mut self, role: Role, bytes: u64, now_ns: i64) -> bool {
        let (speaker, spoke_ns) = self.latest.replace((role, now_ns)).unzip();
        let pause_ns = spoke_ns.map_or(0, |spoke_ns| (now_ns - spoke_ns).clamp(0, PAUSE_NS_MAX));
        self.silence_ns[role as usize] += pause_ns;
        if self.silence_ns.iter().sum::<i64>() > MEMORY_NS {
            self.silence_ns = self.silence_ns.map(|silence_ns| silence_ns / 2);
        }
        if role == Role::Client && speaker != Some(role) {
            let is_alike = std::mem::replace(&mut self.turn_bytes, bytes).abs_diff(bytes) <= ALIKE_BYTES;
            self.alike_turns = if is_alike { self.alike_turns.saturating_add(1) } else { 0 };
            self.waits_ns.take_if(|_| !is_alike);
            self.turns = self.turns.saturating_add(1);
            let has_led = self.silence_ns[role as usize] >= LED_NS_MIN && !self.is_client_following();
            if has_led && self.turns >= LED_TURNS_MIN {
                (self.has_client_led, self.has_server_pushed) = (true, false);
            }
        } else if role == Role::Server && speaker == Some(Role::Client) {
            let [shortest_ns, longest_ns] = self.waits_ns.unwrap_or([pause_ns; 2]);
            self.waits_ns = Some([shortest_ns.min(pause_ns), longest_ns.max(pause_ns)]);
        }
        self.pushed_ns.take_if(|pushed_ns| now_ns - *pushed_ns > CLOSING_NS).is_some()
    }

    /// How long the server has been silent, if it spoke last.
    pub fn server_pause_ns(&self, now_ns: i64) -> i64 {
        self.latest.filter(|(role, _)| *role == Role::Server).map_or(0, |(_, spoke_ns)| now_ns - spoke_ns)
    }

    /// The server has broken a silence in which no call was seen to await an answer. It `is_sure` unless one may have
    /// begun before the capture.
    pub fn note_push(&mut self, now_ns: i64, is_sure: bool) {
        (self.silence_ns, self.has_server_pushed, self.pushed_ns) = ([0, QUIET_NS], true, is_sure.then_some(now_ns));
    }

    pub fn is_client_following(&self) -> bool {
        self.silence_ns[Role::Server as usize] > FOLLOWING_RATIO * self.silence_ns[Role::Client as usize]
    }

    /// Whether the client's latest turn began as its last one did.
    pub fn is_client_repeating(&self) -> bool {
        self.alike_turns > 0
    }

    /// For how many turns a client that has never done more than follow has repeated itself.
    pub fn echoes(&self) -> u8 {
        if self.is_client_following() && !self.has_client_led { self.alike_turns } else { 0 }
    }

    /// Whether the server has let it wait for as uneven times as pushes come at.
    pub fn has_waited_unevenly(&self) -> bool {
        self.waits_ns.is_some_and(|[shortest_ns, longest_ns]| longest_ns >= UNEVEN_WAIT_NS_MIN.max(2 * shortest_ns))
    }
}

/// The servers that have lately spoken unasked, or gone on with an answer after a silence, and when.
#[derive(Default)]
pub(crate) struct Pushers(BTreeMap<Endpoint, i64>);

impl Pushers {
    pub fn note(&mut self, server: Endpoint, now_ns: i64) {
        if self.0.len() >= PUSHERS_MAX {
            self.0.pop_first();
        }
        self.0.insert(server, now_ns);
    }

    pub fn holds(&self, server: Endpoint, now_ns: i64) -> bool {
        self.0.get(&server).is_some_and(|pushed_ns| now_ns - pushed_ns < PUSHER_KEPT_NS)
    }
}
