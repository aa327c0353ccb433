//! Redis's protocol, RESP 2 and 3. A call is one command and its reply; only the command's first word names it.

mod commands;

use reqpath_records::Name;

use crate::calls::{Calls, Handover};
use crate::framer::{Head, Protocol, Step};
use crate::names::UNKNOWN;
use crate::{Role, decimal};

const REPLY_TYPES: &[u8] = b"+-:$*_#,(!=%~|>";
const COMMAND_BYTES_MAX: u64 = 64;
/// Redis's own limit.
const INLINE_BYTES_MAX: usize = 64 << 10;

/// After these, replies no longer answer commands one for one.
const STREAMING_COMMANDS: [&str; 7] = ["SUBSCRIBE", "PSUBSCRIBE", "SSUBSCRIBE", "MONITOR", "PSYNC", "SYNC", "REPLCONF"];

/// Errors that only tell a client its next step: to send the script, ask another node, or use what exists.
const SIGNALS: [&[u8]; 4] = [b"-NOSCRIPT", b"-MOVED", b"-ASK", b"-BUSYGROUP"];
/// Clients try what a new connection can do, and go on without what the server lacks.
const PROBING_COMMANDS: [&str; 2] = ["CLIENT", "HELLO"];
const LACKS: [&[u8]; 5] = [b"-ERR unknown", b"-ERR Unknown", b"-ERR Syntax", b"-NOPROTO", b"-NOPERM"];

/// As set by `CLIENT REPLY`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Replies {
    #[default]
    On,
    Off,
    SkipNext,
}

#[derive(Default)]
pub(crate) struct Redis {
    /// How many values remain of each direction's message. Nested values just add to the count.
    remaining: [u64; 2],
    /// How many commands of a transaction have yet to give their results in the passing reply.
    results: u64,
    /// The passing reply is a push, which answers no command.
    pushing: bool,
    replies: Replies,
    has_replied: bool,
    /// The client has shown that it speaks to Redis. Until then a line of text is no command.
    is_confirmed: bool,
    /// The passing command gets no reply, so it is no call.
    unanswered: bool,
}

pub(crate) fn sniff(bytes: &[u8]) -> Option<Option<Role>> {
    command(bytes).ok().map(|(_, word, _)| is_upper_case_command(word).then_some(Role::Client))
}

/// Memcached's commands look like inline ones, and a reply may begin with a command's word, but both in lower case.
fn is_upper_case_command(word: &[u8]) -> bool {
    !word.iter().any(u8::is_ascii_lowercase) && commands::name(word).is_some()
}

/// No proof of Redis: memcached has `EXISTS`, NATS has `INFO` and `PING`, and SMTP has `AUTH`.
pub(crate) fn may_be_inline(bytes: &[u8]) -> bool {
    bytes.len() <= INLINE_BYTES_MAX && is_upper_case_command(first_word(bytes)) && bytes.contains(&b'\n')
}

pub(crate) fn may_be_reply(bytes: &[u8]) -> bool {
    bytes.first().is_some_and(|kind| REPLY_TYPES.contains(kind))
}

/// The replies that few other protocols send.
pub(crate) fn is_plain_reply(bytes: &[u8]) -> bool {
    let whole = |(count, line): (Option<u64>, usize)| {
        let body = count.filter(|_| bytes[0] == b'$').map_or(0, |count| count + 2);
        line as u64 + body == bytes.len() as u64
    };
    match bytes {
        b"+OK\r\n" | b"+PONG\r\n" | b"+QUEUED\r\n" => true,
        [b'$' | b':', .., b'\r', b'\n'] => counted_line(bytes).is_ok_and(whole),
        _ => bytes.starts_with(b"-ERR ") || bytes.starts_with(b"-WRONGTYPE "),
    }
}

pub(crate) fn is_command(text: &str) -> bool {
    commands::name(text.as_bytes()).is_some_and(|name| name.as_str() == text)
}

pub(crate) fn may_begin(bytes: &[u8]) -> bool {
    bytes.len() < 2 * COMMAND_BYTES_MAX as usize && command(bytes) == Err(Step::NeedMore)
}

fn first_word(line: &[u8]) -> &[u8] {
    line.split(u8::is_ascii_whitespace).next().unwrap_or_default()
}

fn name(word: &[u8]) -> Name {
    commands::name(word).unwrap_or_else(|| UNKNOWN.into())
}

/// The number on a value's first line, which is `None` for a null, and the line's length.
fn counted_line(bytes: &[u8]) -> Result<(Option<u64>, usize), Step> {
    let digits = bytes[1..].iter().take(12).take_while(|byte| byte.is_ascii_digit() || **byte == b'-').count();
    match (&bytes[1..=digits], &bytes[1 + digits..]) {
        (_, [] | [b'\r']) => Err(Step::NeedMore),
        (b"-1", [b'\r', b'\n', ..]) => Ok((None, digits + 3)),
        (number, [b'\r', b'\n', ..]) => Ok((Some(decimal(number).ok_or(Step::Invalid)?), digits + 3)),
        _ => Err(Step::Invalid),
    }
}

/// The count on the line of this kind that begins at `offset`, and where the line ends.
fn line_at(bytes: &[u8], offset: usize, kind: u8) -> Result<(u64, usize), Step> {
    match bytes.get(offset) {
        None => Err(Step::NeedMore),
        Some(first) if *first == kind => match counted_line(&bytes[offset..])? {
            (Some(count @ 1..), length) => Ok((count, offset + length)),
            _ => Err(Step::Invalid),
        },
        Some(_) => Err(Step::Invalid),
    }
}

/// The short word that begins at `offset`, and where its line ends.
fn word_at(bytes: &[u8], offset: usize) -> Result<(&[u8], usize), Step> {
    let (length, offset) = line_at(bytes, offset, b'$')?;
    if length > COMMAND_BYTES_MAX {
        return Err(Step::Invalid);
    }
    let end = offset + length as usize;
    Ok((bytes.get(offset..end).ok_or(Step::NeedMore)?, end + 2))
}

/// A command's number of words, its first word, and its length up to the end of that word's line.
fn command(bytes: &[u8]) -> Result<(u64, &[u8], usize), Step> {
    let (words, offset) = line_at(bytes, 0, b'*')?;
    word_at(bytes, offset).map(|(word, end)| (words, word, end))
}

/// What a `CLIENT` command sets, if anything, given its two arguments from `offset` on, and where they end.
fn reply_mode(bytes: &[u8], offset: usize) -> Result<(Option<Replies>, usize), Step> {
    let (subcommand, offset) = word_at(bytes, offset)?;
    if !subcommand.eq_ignore_ascii_case(b"REPLY") {
        return line_at(bytes, offset, b'$').map(|(length, offset)| (None, offset + length as usize + 2));
    }
    let (word, end) = word_at(bytes, offset)?;
    let modes = [("ON", Replies::On), ("OFF", Replies::Off), ("SKIP", Replies::SkipNext)];
    Ok((modes.into_iter().find(|(text, _)| word.eq_ignore_ascii_case(text.as_bytes())).map(|(_, mode)| mode), end))
}

/// A string's or an integer's text.
fn content(value: &[u8]) -> &[u8] {
    match value[0] {
        b'$' => memchr::memchr(b'\n', value).map_or(&[], |end| &value[end..]),
        b':' => value,
        _ => &[],
    }
}

fn is_failure(method: Name, reply: &[u8]) -> bool {
    let begins_with = |texts: &[&[u8]]| texts.iter().any(|text| reply.starts_with(text));
    let is_expected = || begins_with(&SIGNALS) || (PROBING_COMMANDS.contains(&method.as_str()) && begins_with(&LACKS));
    matches!(reply[0], b'-' | b'!') && !is_expected()
}

/// A value's own length, and how many values it holds.
fn value(head: &Head) -> Result<(u64, u64), Step> {
    let kind = head.bytes[0];
    if b"+-:_#,(".contains(&kind) {
        let end = memchr::memchr(b'\n', head.bytes).or(head.cut.then_some(head.bytes.len()));
        return Ok((end.ok_or(Step::NeedMore)? as u64 + 1, 0));
    }
    let (count, line) = counted_line(head.bytes)?;
    let line = line as u64;
    match (kind, count.unwrap_or(0)) {
        (b'$' | b'!' | b'=', _) => Ok((line + count.map_or(0, |count| count + 2), 0)),
        (b'*' | b'~' | b'>', count) => Ok((line, count)),
        (b'%', count) => Ok((line, 2 * count)),
        // Attributes stand before the value that they describe.
        (b'|', count) => Ok((line, 2 * count + 1)),
        _ => Err(Step::Invalid),
    }
}

impl Redis {
    pub fn confirmed() -> Self {
        Redis { is_confirmed: true, ..Redis::default() }
    }

    fn begin_command(&mut self, head: &Head, calls: &mut Calls) -> Result<(u64, u64), Step> {
        if head.bytes[0] != b'*' {
            if !self.is_confirmed {
                return Err(Step::Invalid);
            }
            let end = memchr::memchr(b'\n', head.bytes).ok_or(Step::NeedMore)?;
            let line = head.bytes[..end].trim_ascii();
            if !line.iter().all(|byte| byte.is_ascii_graphic() || *byte == b' ') {
                return Err(Step::Invalid);
            }
            if !line.is_empty() {
                let words = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty()).count();
                self.begin_call(name(first_word(line)), words as u64, head, calls);
            }
            return Ok((end as u64 + 1, 0));
        }
        let (words, word, length) = command(head.bytes)?;
        let method = name(word);
        self.is_confirmed = true;
        let (mode, unit) = match (words == 3 && method.as_str() == "CLIENT").then(|| reply_mode(head.bytes, length)) {
            Some(Ok((mode, end))) => (mode, (end as u64, 0)),
            Some(Err(Step::NeedMore)) if !head.cut => return Err(Step::NeedMore),
            _ => (None, (length as u64, words - 1)),
        };
        if self.replies != Replies::Off || mode == Some(Replies::On) {
            self.replies = mode.unwrap_or(self.replies);
        }
        match mode {
            Some(Replies::Off | Replies::SkipNext) => self.unanswered = true,
            _ => self.begin_call(method, words, head, calls),
        }
        Ok(unit)
    }

    fn begin_call(&mut self, method: Name, words: u64, head: &Head, calls: &mut Calls) {
        self.unanswered = self.replies != Replies::On && method.as_str() != "RESET";
        if self.replies == Replies::SkipNext || !self.unanswered {
            self.replies = Replies::On;
        }
        if STREAMING_COMMANDS.contains(&method.as_str()) {
            calls.handover = Some(Handover::Ignore);
        } else if !self.unanswered {
            // Commands that come from the listening end, and get no reply, are a primary's stream to its replica.
            let is_call = self.has_replied || !calls.reversed;
            let call = calls.begin(method, head.at);
            (call.for_client, call.for_server) = (is_call, is_call);
            // Its tag counts the replies that it still awaits, where each channel gets one.
            if method.as_str().ends_with("UNSUBSCRIBE") {
                call.tag = words.saturating_sub(1).max(1) as u32;
            }
        }
    }

    fn begin_reply(&mut self, head: &Head, calls: &mut Calls) -> Result<(u64, u64), Step> {
        let unit = value(head)?;
        if !self.has_replied && command(head.bytes).is_ok_and(|(_, word, _)| word == b"REPLCONF") {
            calls.take_back(|_| true);
            calls.handover = Some(Handover::Ignore);
            return Ok(unit);
        }
        (self.has_replied, self.results) = (true, 0);
        // In RESP 3 a channel's reply is a push.
        let is_of_channel =
            matches!(head.bytes, [b'*' | b'>', b'3', b'\r', ..]) && calls.open.front().is_some_and(|call| call.tag > 0);
        self.pushing = head.bytes[0] == b'>' && !is_of_channel;
        if !self.pushing
            && let Some(call) = calls.begin_answer()
        {
            call.error = Some(is_failure(call.method, head.bytes));
            call.tag = if is_of_channel { call.tag - 1 } else { 0 };
            self.results = if call.method.as_str() == "EXEC" { unit.1 } else { 0 };
        }
        Ok(unit)
    }

    /// A queued command's error shows only here, in the reply to `EXEC`.
    fn begin_result(&mut self, head: &Head, calls: &mut Calls) -> Result<(u64, u64), Step> {
        let unit = value(head)?;
        self.results -= 1;
        if let Some(call) = calls.answering().filter(|call| is_failure(call.method, head.bytes)) {
            call.error = Some(true);
        }
        Ok(unit)
    }
}

impl Protocol for Redis {
    fn resumes(&self, role: Role, bytes: &[u8], turned: bool) -> bool {
        match role {
            Role::Client => command(bytes).is_ok() || (self.is_confirmed && turned && may_be_inline(bytes)),
            Role::Server => turned && may_be_reply(bytes),
        }
    }

    fn head(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Step {
        let remaining = self.remaining[role as usize];
        let unit = match role {
            Role::Server if remaining > 0 && remaining == self.results => self.begin_result(head, calls),
            _ if remaining > 0 => value(head),
            Role::Client => self.begin_command(head, calls),
            Role::Server => self.begin_reply(head, calls),
        };
        unit.map_or_else(
            |step| step,
            |(length, nested)| {
                self.remaining[role as usize] = remaining.saturating_sub(1).saturating_add(nested);
                match role {
                    Role::Client if self.unanswered => calls.count_unparsed(length),
                    Role::Server if self.pushing => {}
                    _ => {
                        calls.add_bytes(role, length);
                        calls.search(role, |scanner| scanner.text(content(head.up_to(length))));
                    }
                }
                Step::Unit(length)
            },
        )
    }

    fn tail(&mut self, role: Role, calls: &mut Calls) {
        let is_whole = role == Role::Server && self.remaining[role as usize] == 0 && !self.pushing;
        if is_whole && calls.answering().is_some_and(|call| call.tag == 0) {
            calls.finish_answer();
        }
    }

    fn lose(&mut self, role: Role, packet_seen: bool, calls: &mut Calls) {
        self.remaining[role as usize] = 0;
        if role == Role::Server {
            calls.lose_answers(packet_seen);
        }
    }
}
