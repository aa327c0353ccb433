//! Calls from the turns alone: the client speaks, then the server, until the client speaks again or all is quiet.
//!
//! A client's turn may begin with a message that gets no answer, such as MySQL's close of a statement. The call then
//! starts with the next message. It keeps the turn's first sequence number, on which both ends agree whatever they
//! make of the pause.

use reqpath_records::{MILLISECOND_NS, Name};

use crate::call::Lapse;
use crate::calls::{Calls, Handover, QUIET_NS};
use crate::{Position, Role};

/// Ends that take turns never talk over each other, but a TLS session ticket or a goodbye may cross a request.
const CROSSINGS_MAX: u8 = 3;

/// What follows a packet of this size is likely to be more of the same message.
pub(crate) const FULL_PACKET_BYTES: u64 = 1200;
/// The longest last word of PostgreSQL, MySQL, memcached, SMTP, MQTT, LDAP and WebSocket.
pub(crate) const LAST_WORD_BYTES_MAX: usize = 8;

/// The parts of one request differ in size by more than this.
pub(crate) const ALIKE_BYTES: u64 = 4;
/// The parts of one message are most often written closer together than this.
pub(crate) const PARTS_APART_NS: i64 = MILLISECOND_NS;
/// Nagle's algorithm and a delayed acknowledgement hold a second part back for less.
const DOUBTED_PAUSE_NS: i64 = 50 * MILLISECOND_NS;
/// After this pause a message of any size was not the start of the request that follows.
const PARTING_PAUSE_NS: i64 = 2 * QUIET_NS;
/// A message that tidies up after a call follows its response this closely.
const TRAILING_NS: i64 = 10 * MILLISECOND_NS;
/// The head of a request that has a body is longer.
const SHORT_BYTES_MAX: u64 = 48;
/// How long a message that is taken to get no answer may still get one. The host's watermark waits as long.
const ONE_WAY_WAIT_NS: i64 = 100 * MILLISECOND_NS;

/// A client's packet or record.
pub(crate) struct Part {
    pub at: Position,
    pub bytes: u64,
    /// At most, without what encryption adds.
    pub plain_bytes: u64,
    pub may_be_last_word: bool,
    pub likeness: Likeness,
    /// Its server is known to speak HTTP, in some version.
    pub is_to_web_server: bool,
}

/// What a message of its size most often is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Likeness {
    Request,
    OneWay,
    Goodbye,
}

impl Part {
    pub fn plain(at: Position, bytes: u64) -> Self {
        let may_be_last_word = bytes <= LAST_WORD_BYTES_MAX as u64;
        Part { at, bytes, plain_bytes: bytes, may_be_last_word, likeness: Likeness::Request, is_to_web_server: false }
    }
}

/// A set of sizes that may hold others by chance.
#[derive(Default)]
struct Sizes([u64; 4]);

impl Sizes {
    fn holds(&self, bytes: u64) -> bool {
        self.0[bytes as usize / 64 % 4] >> (bytes % 64) & 1 == 1
    }

    fn insert(&mut self, bytes: u64) {
        self.0[bytes as usize / 64 % 4] |= 1 << (bytes % 64);
    }
}

#[derive(Default)]
pub(crate) struct Turns {
    /// Every request is answered, as in HTTP.
    pub always_answers: bool,
    crossings: u8,
    is_counted: bool,
    /// Where the client's present turn began.
    turn_seq: Option<u32>,
    /// Of the open request: its size without encryption, and when it paused, unless its last packet was full.
    plain_bytes: u64,
    paused_ns: Option<i64>,
    answered_ns: i64,
    /// Of requests that were answered, and of messages that were not.
    answered: Sizes,
    one_way: Sizes,
}

impl Turns {
    pub fn request(&mut self, method: Name, part: Part, calls: &mut Calls) {
        self.drop_one_way(&part, calls);
        if calls.open.front().is_none_or(|call| call.is_settling()) {
            self.crossings = self.crossings.saturating_add(calls.crossed.into());
            if self.crossings >= CROSSINGS_MAX {
                return self.give_up(calls);
            }
            let is_learned = self.one_way.holds(part.bytes) && !self.answered.holds(part.bytes);
            let lapse = match part.likeness {
                Likeness::Goodbye => Some((QUIET_NS, Lapse::Confirmed)),
                _ if self.always_answers => None,
                Likeness::Request if !is_learned || part.bytes >= FULL_PACKET_BYTES => None,
                _ => Some((ONE_WAY_WAIT_NS, Lapse::Forgotten)),
            };
            let call = calls.begin(method, part.at);
            call.seq = *self.turn_seq.get_or_insert(call.seq);
            (call.opaque, call.lapse) = (true, lapse.map(|(wait_ns, lapse)| (part.at.time_ns + wait_ns, lapse)));
            self.plain_bytes = 0;
        }
        self.plain_bytes += part.plain_bytes;
        self.paused_ns = (part.bytes < FULL_PACKET_BYTES).then_some(part.at.time_ns);
        calls.add_bytes(Role::Client, part.bytes);
        calls.open.back_mut().into_iter().for_each(|call| call.is_no_last_word |= !part.may_be_last_word);
    }

    /// Forgets the open request if it was a message of its own, and not the start of the one that `next` belongs to.
    fn drop_one_way(&mut self, next: &Part, calls: &mut Calls) {
        let Some(call) = calls.open.front().filter(|call| !call.is_settling() && !self.always_answers) else { return };
        if matches!(call.lapse, Some((_, Lapse::Forgotten))) {
            return calls.take_back(|_| true);
        }
        // In HTTP only short frames go unanswered, so this is the body of an upload, however long it was in coming.
        if next.is_to_web_server && next.bytes >= FULL_PACKET_BYTES && self.plain_bytes > SHORT_BYTES_MAX {
            return;
        }
        let (bytes, pause_ns) =
            (call.req_bytes.into(), self.paused_ns.map_or(0, |since_ns| next.at.time_ns - since_ns));
        let trails = call.start_ns - self.answered_ns < TRAILING_NS && self.answered.holds(next.bytes);
        let is_alike = next.bytes.abs_diff(bytes) <= ALIKE_BYTES;
        let is_apart = (self.plain_bytes <= SHORT_BYTES_MAX && !is_alike || trails) && pause_ns > PARTS_APART_NS;
        calls.has_unread |= pause_ns > DOUBTED_PAUSE_NS && next.likeness != Likeness::Goodbye;
        // A client that gives up on a request says goodbye too.
        if (is_apart || pause_ns > PARTING_PAUSE_NS)
            && !self.answered.holds(bytes)
            && next.likeness != Likeness::Goodbye
        {
            self.one_way.insert(bytes);
            calls.has_unread = true;
            calls.take_back(|_| true);
            calls.abandon_from(0);
        }
    }

    /// Notes a sign that a second request was sent before the first was answered.
    pub fn note_overlap(&mut self) {
        self.crossings = self.crossings.saturating_add(1);
    }

    pub fn response(&mut self, bytes: u64, quiet_ns: i64, calls: &mut Calls) {
        let was_asked = self.turn_seq.take().is_some();
        self.answered_ns = calls.now_ns;
        let Some(call) = calls.open.front_mut() else {
            // What was taken to get no answer has got one.
            if was_asked {
                (calls.has_unread, self.one_way) = (true, Sizes::default());
            }
            return calls.count_unparsed(bytes);
        };
        self.answered.insert(call.req_bytes.into());
        call.lapse = None;
        call.add_bytes(Role::Server, bytes);
        call.settle(calls.now_ns, quiet_ns);
    }

    /// The server's turn may have passed unseen.
    pub fn lose_turn(&mut self) {
        self.turn_seq = None;
    }

    /// Forgets the open calls, which overlap. One that a report has listed stays.
    pub fn take_back(&mut self, calls: &mut Calls) {
        self.lose_turn();
        match calls.probation.take() {
            Some(_) => calls.open.clear(),
            None => calls.take_back(|_| true),
        }
        calls.findings.losses.multiplexed_connections += u64::from(!std::mem::replace(&mut self.is_counted, true));
    }

    pub fn give_up(&mut self, calls: &mut Calls) {
        self.take_back(calls);
        calls.handover = Some(Handover::GiveUp);
    }
}
