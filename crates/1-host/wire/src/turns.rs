//! Calls from the turns alone: the client speaks, then the server, until the client speaks again or all is quiet.
//!
//! A client's turn may begin with a message that gets no answer, such as MySQL's close of a statement. The call then
//! starts with the next message. It keeps the turn's first sequence number, on which both ends agree whatever they
//! make of the pause.
//!
//! A client's turn may also only acknowledge what the server has pushed. It is then no call.

use std::ops::Range;

use reqpath_records::{MILLISECOND_NS, Name, Protocol, Unproven};

use crate::call::{Lapse, Stage};
use crate::calls::{Calls, Handover, QUIET_NS};
use crate::initiative::{Initiative, Pushers};
use crate::plain_turns::PlainTurns;
use crate::{Position, Role};

/// Ends that take turns never talk over each other, but a TLS session ticket or a goodbye may cross a request.
const CROSSINGS_MAX: u8 = 3;

/// What follows a packet of this size is likely to be more of the same message.
pub(crate) const FULL_PACKET_BYTES: u64 = 1200;
/// The longest last word of PostgreSQL, MySQL, memcached, SMTP, MQTT, LDAP and WebSocket.
pub(crate) const LAST_WORD_BYTES_MAX: usize = 8;

/// The parts of one request differ in size by more than this.
pub(crate) const ALIKE_BYTES: u64 = 4;
/// A connection cannot pass from one request's message to another's sooner than this.
pub(crate) const HANDOVER_NS_MIN: i64 = MILLISECOND_NS / 10;
/// The parts of one message are most often written closer together than this.
pub(crate) const PARTS_APART_NS: i64 = MILLISECOND_NS;
/// A longer pause within a request may follow a message of its own, so the call may seem to begin too early.
pub(crate) const DOUBTED_PAUSE_NS: i64 = 5 * MILLISECOND_NS;
/// Nagle's algorithm holds a second part back until Linux's delayed acknowledgement, which is due after 40 ms.
const NAGLE_PAUSES_NS: Range<i64> = 38 * MILLISECOND_NS..PARTS_APART_NS_MAX;
pub(crate) const PARTS_APART_NS_MAX: i64 = 50 * MILLISECOND_NS;
/// A message belongs to the call before it if the pause after it is so many times as long as the one before.
const TRAILING_RATIO: i64 = 10;
/// Few requests are so short, and MQTT's acknowledgements are.
const TINY_BYTES_MAX: u64 = 8;
/// Requests are seldom alike so often in a row by chance.
const ECHOES_MIN: u8 = 3;
/// ActiveMQ's are the longest that are common.
const ACKNOWLEDGEMENT_BYTES_MAX: u64 = 320;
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

/// A server's packet or record, whose last byte is passing.
pub(crate) struct Reply {
    pub began_ns: i64,
    pub bytes: u64,
    /// The pause that ends a response after it.
    pub quiet_ns: i64,
    /// It has the size of something that TLS itself sends.
    pub may_be_control: bool,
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

/// For how long a client's message may be one that awaits no answer.
#[derive(Clone, Copy)]
enum Doubt {
    UntilAnswered,
    /// For good, unless it grows beyond this size.
    UpTo(u64),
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
    /// Only a push that was seen, and no likeness, makes a message an acknowledgement.
    is_client_led: bool,
    crossings: u8,
    is_counted: bool,
    /// Where the client's present turn began.
    turn_seq: Option<u32>,
    /// That turn has begun a call, which may have been taken back since.
    was_asked: bool,
    doubt: Option<Doubt>,
    /// Of the open request: its size without encryption, and when it paused, unless its last packet was full.
    plain_bytes: u64,
    paused_ns: Option<i64>,
    /// When it began, or last went on after a full packet.
    asked_ns: i64,
    answered_ns: i64,
    /// What the server sent before its latest silence was taken for an answer.
    has_answered_last: bool,
    /// Of requests that were answered, and of messages that were not.
    answered: Sizes,
    one_way: Sizes,
    /// Of messages that a pause and more from the client have followed. What answers another such may be a push.
    unanswered: Option<Sizes>,
    /// Of those that were answered before the server first spoke unasked.
    answered_early: Sizes,
    initiative: Initiative,
    plain_turns: PlainTurns,
    /// The connection is one of HTTP, or of another protocol whose server only answers, and whose one-way messages are known.
    takes_strict_turns: bool,
    /// The server's latest packet or record was full.
    may_answer_go_on: bool,
}

impl Turns {
    pub fn request(&mut self, method: Name, part: Part, calls: &mut Calls) {
        self.is_client_led = calls.is_client_led;
        self.takes_strict_turns = self.is_client_led || self.always_answers || part.is_to_web_server;
        let asking = calls.open.front_mut().filter(|call| !call.is_settling() && part.likeness != Likeness::Goodbye);
        let pause_ns = asking.as_ref().and(self.paused_ns).map_or(0, |since_ns| part.at.time_ns - since_ns);
        // What came before the pause may await no answer, and be another request's.
        if let Some(call) = asking.filter(|_| pause_ns > HANDOVER_NS_MIN && !self.takes_strict_turns) {
            call.unproven |= Unproven::PAIRING;
        }
        if pause_ns > PARTS_APART_NS || !calls.is_in_step {
            self.plain_turns.restart();
        }
        self.drop_one_way(&part, calls);
        self.see(Role::Client, part.bytes, part.at.time_ns, calls);
        if calls.open.front().is_none_or(|call| call.is_settling()) {
            self.crossings = self.crossings.saturating_add(calls.crossed.into());
            if self.crossings >= CROSSINGS_MAX {
                return self.give_up(calls);
            }
            self.turn_seq.get_or_insert(part.at.seq);
            if self.is_acknowledgement(&part) {
                calls.finish_settling();
                return calls.count_unparsed(part.bytes);
            }
            self.begin(method, &part, calls);
        }
        if self.plain_bytes == 0 || self.paused_ns.is_none() {
            self.asked_ns = part.at.time_ns;
        }
        self.plain_bytes += part.plain_bytes;
        self.paused_ns = (part.bytes < FULL_PACKET_BYTES).then_some(part.at.time_ns);
        calls.add_bytes(Role::Client, part.bytes);
        calls.open.back_mut().into_iter().for_each(|call| call.is_no_last_word |= !part.may_be_last_word);
    }

    fn begin(&mut self, method: Name, part: &Part, calls: &mut Calls) {
        let is_web = self.always_answers || part.is_to_web_server;
        if let Some(earlier) = calls.open.front_mut().filter(|_| is_web && calls.is_in_step) {
            // A client of HTTP asks again only when it has the whole response.
            earlier.unproven = earlier.unproven.without(Unproven::END);
        }
        let is_learned = self.one_way.holds(part.bytes) && !self.answered.holds(part.bytes);
        let lapse = match part.likeness {
            Likeness::Goodbye => Some((QUIET_NS, Lapse::Confirmed)),
            _ if self.always_answers => None,
            Likeness::Request if !is_learned || part.bytes >= FULL_PACKET_BYTES => None,
            _ => Some((ONE_WAY_WAIT_NS, Lapse::Forgotten)),
        };
        (self.doubt, self.plain_bytes, self.was_asked) = (self.doubt_of(part, calls), 0, true);
        // Acknowledgements take plain turns too.
        if !(self.takes_strict_turns || (self.is_prompt(part) && self.initiative.is_client_repeating())) {
            self.plain_turns.count(calls);
        }
        let call = calls.begin(method, part.at);
        call.seq = self.turn_seq.unwrap_or(call.seq);
        (call.opaque, call.lapse) = (true, lapse.map(|(wait_ns, lapse)| (part.at.time_ns + wait_ns, lapse)));
        if self.doubt.is_some() {
            call.unproven |= Unproven::END;
        }
    }

    /// For a client's bytes that give no call.
    pub fn pass_request(&mut self, bytes: u64, calls: &mut Calls) {
        self.see(Role::Client, bytes, calls.now_ns, calls);
        calls.count_unparsed(bytes);
    }

    fn see(&mut self, role: Role, bytes: u64, now_ns: i64, calls: &mut Calls) {
        if self.initiative.see(role, bytes, now_ns) {
            calls.findings.shared::<Pushers>().note(calls.ends[Role::Server as usize], now_ns);
        }
    }

    fn may_follow_push(&self, part: &Part) -> bool {
        !self.always_answers && part.likeness == Likeness::Request && part.plain_bytes <= ACKNOWLEDGEMENT_BYTES_MAX
    }

    fn is_prompt(&self, part: &Part) -> bool {
        part.at.time_ns - self.answered_ns < TRAILING_NS
    }

    fn may_be_pushed_to(&self, calls: &mut Calls) -> bool {
        !self.takes_strict_turns && !self.plain_turns.are_enough(calls)
    }

    fn echoes(&self) -> u8 {
        if self.is_client_led { 0 } else { self.initiative.echoes() }
    }

    /// For a message that would begin a call.
    fn is_acknowledgement(&self, part: &Part) -> bool {
        let follows_pushes = self.initiative.has_server_pushed && self.initiative.is_client_following();
        let is_echo = part.plain_bytes <= TINY_BYTES_MAX && self.echoes() > 0;
        self.may_follow_push(part) && ((follows_pushes && !self.answered_early.holds(part.bytes)) || is_echo)
    }

    /// For one that does. A loop of calls that never rests leaves the same evidence as acknowledgements.
    fn doubt_of(&self, part: &Part, calls: &mut Calls) -> Option<Doubt> {
        let (is_in_step, is_prompt) = (calls.is_in_step, self.is_prompt(part));
        let (echoes, unanswered) = (self.echoes(), self.unanswered.as_ref().filter(|_| is_prompt));
        let is_like_pushes = !is_in_step || (echoes >= ECHOES_MIN && self.initiative.has_waited_unevenly());
        let follows_push = self.initiative.has_server_pushed && is_prompt && !self.answered_early.holds(part.bytes);
        let follows_push = follows_push || (is_prompt && self.may_be_pushed_to(calls));
        match () {
            _ if !self.may_follow_push(part) => None,
            _ if follows_push || (echoes > 0 && is_like_pushes) => Some(Doubt::UpTo(ACKNOWLEDGEMENT_BYTES_MAX)),
            _ if unanswered.is_some_and(|sizes| sizes.holds(part.bytes)) => Some(Doubt::UpTo(part.plain_bytes)),
            _ if is_prompt && part.plain_bytes <= TINY_BYTES_MAX && !self.is_client_led => {
                Some(Doubt::UpTo(TINY_BYTES_MAX))
            }
            _ if echoes > 0 || unanswered.is_some() || (!is_in_step && (is_prompt || self.answered_ns == 0)) => {
                Some(Doubt::UntilAnswered)
            }
            _ if is_prompt && is_server_a_pusher(calls) => Some(Doubt::UntilAnswered),
            _ => None,
        }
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
        let gap_ns = call.start_ns - self.answered_ns;
        let is_nagles = NAGLE_PAUSES_NS.contains(&pause_ns);
        let stands_apart = pause_ns > DOUBTED_PAUSE_NS.max(gap_ns.saturating_mul(TRAILING_RATIO)) && !is_nagles;
        let trails =
            gap_ns < TRAILING_NS && (self.answered.holds(next.bytes) || (stands_apart && !next.is_to_web_server));
        let is_alike = next.bytes.abs_diff(bytes) <= ALIKE_BYTES;
        let is_apart = (self.plain_bytes <= SHORT_BYTES_MAX && !is_alike || trails) && pause_ns > PARTS_APART_NS;
        if gap_ns < TRAILING_NS && pause_ns > PARTS_APART_NS && !next.is_to_web_server {
            self.unanswered.get_or_insert_default();
        }
        let doubted_ns = if next.is_to_web_server { PARTS_APART_NS_MAX } else { DOUBTED_PAUSE_NS };
        if pause_ns > PARTS_APART_NS
            && next.at.time_ns - self.asked_ns > doubted_ns
            && next.likeness != Likeness::Goodbye
        {
            calls.has_unread = true;
            if !next.is_to_web_server {
                self.unanswered.get_or_insert_default().insert(bytes);
            }
        }
        // A client that gives up on a request says goodbye too.
        if (is_apart || pause_ns > PARTING_PAUSE_NS)
            && !self.answered.holds(bytes)
            && next.likeness != Likeness::Goodbye
        {
            self.one_way.insert(bytes);
            calls.has_unread = true;
            calls.take_back(|_| true);
            calls.open.iter_mut().for_each(|listed| listed.unproven |= Unproven::END);
            calls.abandon_from(0);
        }
    }

    /// Notes a sign that a second request was sent before the first was answered.
    pub fn note_overlap(&mut self) {
        self.crossings = self.crossings.saturating_add(1);
    }

    pub fn response(&mut self, Reply { began_ns, bytes, quiet_ns, may_be_control }: Reply, calls: &mut Calls) {
        let (was_asked, now_ns) = (self.was_asked, calls.now_ns);
        self.lose_turn();
        let follows_silence = match calls.open.front() {
            Some(call) => {
                matches!(call.stage, Stage::Settling { until_ns } if until_ns < began_ns) && !call.may_be_unanswered
            }
            None => calls.breaks_silence || self.initiative.server_pause_ns(began_ns) > QUIET_NS,
        };
        let parts_apart_ns = if self.may_answer_go_on { DOUBTED_PAUSE_NS } else { PARTS_APART_NS };
        if self.initiative.server_pause_ns(began_ns) > parts_apart_ns && !may_be_control {
            self.plain_turns.restart();
        }
        self.may_answer_go_on = bytes >= FULL_PACKET_BYTES;
        let goes_on = calls.open.front().is_some_and(|call| call.is_settling()) && !may_be_control;
        self.see(Role::Server, bytes, now_ns, calls);
        let is_unasked = follows_silence && !may_be_control;
        if is_unasked {
            self.initiative.note_push(now_ns, !calls.breaks_silence);
            // It may be the rest of an answer whose span has ended too soon.
            calls.has_unread |= std::mem::take(&mut self.has_answered_last);
        }
        self.answered_ns = now_ns;
        let may_push = is_unasked || is_server_a_pusher(calls) || (goes_on && self.may_be_pushed_to(calls));
        self.has_answered_last |= !calls.open.is_empty();
        let Some(call) = calls.open.front_mut() else {
            // What was taken to get no answer has got one.
            if was_asked {
                (calls.has_unread, self.one_way) = (true, Sizes::default());
            }
            return calls.count_unparsed(bytes);
        };
        self.answered.insert(call.req_bytes.into());
        if !self.initiative.has_server_pushed {
            self.answered_early.insert(call.req_bytes.into());
        }
        match self.doubt.take() {
            Some(Doubt::UpTo(bytes)) if self.plain_bytes <= bytes => call.unproven |= Unproven::PAIRING,
            Some(_) => call.unproven = call.unproven.without(Unproven::END),
            None => {}
        }
        if may_push {
            call.unproven |= Unproven::END;
        }
        call.lapse = None;
        call.add_bytes(Role::Server, bytes);
        call.settle(calls.now_ns, quiet_ns);
    }

    /// The server's turn may have passed unseen.
    pub fn lose_turn(&mut self) {
        (self.turn_seq, self.was_asked) = (None, false);
    }

    /// Forgets the open calls, which overlap. One that a report has listed stays.
    pub fn take_back(&mut self, calls: &mut Calls) {
        self.lose_turn();
        let earliest = calls.probation.iter().flat_map(|held| held.finished.first()).chain(calls.open.front()).next();
        // The capture decides whether the callers of an unknown protocol get marks.
        let earliest = earliest.filter(|_| calls.protocol == Protocol::Tls);
        // Only a probation has held the watermark back.
        let since_ns = if calls.probation.is_some() { i64::MIN } else { calls.findings.reported_ns };
        calls.unread_since = earliest.map(|call| Position { seq: call.seq, time_ns: call.start_ns.max(since_ns) });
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

fn is_server_a_pusher(calls: &mut Calls) -> bool {
    calls.findings.shared::<Pushers>().holds(calls.ends[Role::Server as usize], calls.now_ns)
}
