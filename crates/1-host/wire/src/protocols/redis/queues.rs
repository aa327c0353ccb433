//! Lists and streams as queues. A push is a `send`, and each element of a pop's reply a `process`.

use std::collections::VecDeque;

use reqpath_records::{Exchange, Name};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::resp::counted_line;
use crate::calls::Calls;
use crate::names::Subject;
use crate::parser::{Head, Step};
use crate::queues::{AWAITED_MAX, KEYED_BYTES, SENDS_MAX};
use crate::{Call, Position, Role};

/// What a command does, and how its reply is laid out.
#[derive(Clone, Copy, PartialEq)]
enum Use {
    Push,
    Append,
    /// Elements, of the list that is its first argument.
    Pop,
    /// A list's key, and then its elements.
    PopAny,
    /// Streams' keys and their entries, or the entries of its first argument.
    Read,
}

impl Use {
    fn of(command: &str) -> Option<Use> {
        Some(match command {
            "LPUSH" | "RPUSH" | "LPUSHX" | "RPUSHX" => Use::Push,
            "XADD" => Use::Append,
            "LPOP" | "RPOP" | "LMOVE" | "BLMOVE" | "RPOPLPUSH" | "BRPOPLPUSH" => Use::Pop,
            "BLPOP" | "BRPOP" | "LMPOP" | "BLMPOP" => Use::PopAny,
            "XREAD" | "XREADGROUP" | "XCLAIM" | "XAUTOCLAIM" => Use::Read,
            _ => return None,
        })
    }
}

/// A command that uses a queue, or its reply.
#[derive(Clone)]
struct Passage {
    /// Of its call, or of a push's latest.
    number: u64,
    using: Use,
    key: Option<Box<[u8]>>,
    /// A hash of the passing entry's fields so far.
    entry: Option<u64>,
    strings: u64,
    /// The next argument of an append is the threshold of its trimming. In a reply, the last string was an entry's id.
    is_primed: bool,
}

#[derive(Default)]
pub(super) struct Queues {
    command: Option<Passage>,
    /// The pops and reads that await their replies.
    asked: VecDeque<Passage>,
    /// Those of a transaction, by their places in it, and how many commands it has.
    queued: (VecDeque<(u64, Passage)>, u64),
    reply: Option<Passage>,
    /// Of the passing entry in a reply: how many strings are to come, and the start of those that have.
    fields: (u64, Vec<u8>),
}

/// A string's size and as much of it as a key is made from, or `None` for any other value.
fn string<'a>(head: &Head<'a>) -> Result<Option<(u64, &'a [u8])>, Step> {
    let (Some(bytes), line) = (if head.bytes[0] == b'$' { counted_line(head.bytes)? } else { (None, 0) }) else {
        return Ok(None);
    };
    Ok(Some((bytes, &head.wait_for(line as u64 + bytes.min(KEYED_BYTES))?[line..])))
}

fn is_entry_id(text: &[u8]) -> bool {
    !text.is_empty() && text.iter().all(|byte| byte.is_ascii_digit() || b"-*".contains(byte))
}

impl Queues {
    /// For the newest call, if the command has one.
    pub fn begin_command(&mut self, command: Option<Name>, calls: &Calls) {
        let using = command.and_then(|name| Use::of(name.as_str())).zip(calls.open.back());
        self.command = using.map(|(using, call)| Passage {
            number: call.number,
            using,
            key: None,
            entry: None,
            strings: 0,
            is_primed: false,
        });
    }

    /// Says whether the argument was a message of its own, beside its command's call.
    pub fn argument(&mut self, head: &Head, calls: &mut Calls) -> Result<bool, Step> {
        let Some(command) = &mut self.command else { return Ok(false) };
        let newest = calls.open.back().filter(|call| call.number == command.number).map(|_| calls.open.len() - 1);
        let Some(((bytes, text), index)) = string(head)?.zip(newest) else { return Ok(false) };
        command.strings += 1;
        match (command.using, &command.key) {
            (Use::Push | Use::Append, None) => {
                let method = calls.findings.names.of("send", Subject::Key, text);
                (calls.open[index].method, calls.open[index].exchange) = (method, Exchange::Send);
                command.key = Some(text.into());
            }
            (Use::Push, Some(key)) if command.strings == 2 => calls.key_message(index, xxh3_64(key), text, bytes),
            (Use::Push, Some(key)) if calls.open.len() < SENDS_MAX => {
                let Call { method, for_client, for_server, .. } = calls.open[index];
                let send = calls.begin_send(b"", for_server, head.at);
                (send.method, send.for_client, send.shares_answer) = (method, for_client, true);
                command.number = send.number;
                calls.read_message(calls.open.len() - 1, xxh3_64(key), text, bytes);
                return Ok(true);
            }
            (Use::Push, _) => {
                calls.pass_over(1);
                return Ok(true);
            }
            (Use::Append, Some(key)) => match &mut command.entry {
                Some(entry) => {
                    *entry = xxh3_64_with_seed(text, *entry ^ bytes);
                    calls.key_message(index, *entry, &[], 0);
                }
                None if is_entry_id(text) && !command.is_primed => command.entry = Some(xxh3_64(key)),
                None => {
                    let options: [&[u8]; 5] = [b"MAXLEN", b"MINID", b"LIMIT", b"~", b"="];
                    command.is_primed = options.iter().any(|option| text.eq_ignore_ascii_case(option));
                }
            },
            (using, _) => {
                let key = (using != Use::PopAny).then(|| text.into());
                self.asked.extend(self.command.take().map(|it| Passage { key, ..it }));
                calls.pass_over(self.asked.drain(..self.asked.len().saturating_sub(AWAITED_MAX)).len() as u64);
            }
        }
        Ok(false)
    }

    pub fn awaits_reply(&self) -> bool {
        !self.asked.is_empty() || !self.queued.0.is_empty()
    }

    /// For each reply, once it has begun. A queued command's result comes with the reply to `EXEC`.
    pub fn follow_transaction(&mut self, is_queued: bool, calls: &mut Calls) {
        let (passages, count) = &mut self.queued;
        if is_queued {
            passages.extend(self.reply.take().map(|passage| (*count, passage)));
            calls.pass_over(passages.drain(AWAITED_MAX.min(passages.len())..).len() as u64);
            *count += 1;
        } else if calls.open.front().is_none_or(|call| call.method.as_str() != "EXEC") {
            self.queued = Default::default();
        }
    }

    /// For a transaction's result, with how many are to come, itself included.
    pub fn begin_result(&mut self, results: u64) {
        let (passages, count) = &mut self.queued;
        self.reply = passages.pop_front_if(|(place, _)| *place + results == *count).map(|(_, passage)| passage);
        self.fields = Default::default();
    }

    /// Whether the rest of the passing command or reply may hold messages.
    pub fn is_amid_messages(&self, role: Role) -> bool {
        match role {
            Role::Client => self.command.as_ref().is_some_and(|command| command.using == Use::Push),
            Role::Server => self.reply.is_some(),
        }
    }

    /// A server that pops without waiting, or from a list that is named for one request, is reading its own data.
    pub fn begin_reply(&mut self, calls: &mut Calls) {
        (self.reply, self.fields) = Default::default();
        let Some(call) = calls.open.front().filter(|_| !self.asked.is_empty()) else { return };
        while self.asked.pop_front_if(|asked| asked.number < call.number).is_some() {}
        let is_called = calls.owners[Role::Client as usize].is_some_and(|owner| calls.findings.values.is_called(owner));
        let is_own_data = is_called && (call.exchange != Exchange::Wait || call.shares.is_some());
        self.reply = self.asked.pop_front_if(|asked| asked.number == call.number).filter(|_| !is_own_data);
    }

    /// For each value of a reply, with how many it holds. Says whether it belongs to a message.
    pub fn value(&mut self, head: &Head, nested: u64, calls: &mut Calls) -> Result<bool, Step> {
        let Some(reply) = &mut self.reply else { return Ok(false) };
        let string = string(head)?;
        let follows_id = std::mem::take(&mut reply.is_primed);
        let (left, start) = &mut self.fields;
        match (string, reply.using, &reply.key) {
            (None, ..) => {
                *left = if follows_id { nested } else { 0 };
                reply.entry = reply.key.as_deref().map(xxh3_64);
            }
            (Some((bytes, text)), Use::Read, Some(key)) if *left > 0 => {
                *left -= 1;
                reply.entry = reply.entry.map(|entry| xxh3_64_with_seed(text, entry ^ bytes));
                if start.len() < KEYED_BYTES as usize {
                    start.extend(text.iter().chain(b" "));
                }
                if let Some(entry) = reply.entry.filter(|_| *left == 0) {
                    deliver(key, start, start.len() as u64, head.at, calls, |calls, index| {
                        calls.key_message(index, entry, &[], 0);
                    });
                }
            }
            (Some((_, text)), Use::Read, _) if is_entry_id(text) && text.contains(&b'-') => {
                // Its acknowledgement will hold the id.
                (reply.is_primed, *start) = (true, [text, b" "].concat());
            }
            (Some((_, text)), Use::Read, _) | (Some((_, text)), _, None) => reply.key = Some(text.into()),
            (Some((bytes, text)), _, Some(key)) => deliver(key, text, bytes, head.at, calls, |calls, index| {
                calls.key_message(index, xxh3_64(key), text, bytes);
            }),
        }
        Ok(true)
    }

    pub fn lose(&mut self, role: Role) {
        *if role == Role::Client { &mut self.command } else { &mut self.reply } = None;
    }

    pub fn heap_bytes(&self) -> usize {
        (self.asked.len() + self.queued.0.len()) * (size_of::<Passage>() + KEYED_BYTES as usize)
            + self.fields.1.capacity()
    }
}

fn deliver(key: &[u8], text: &[u8], bytes: u64, at: Position, calls: &mut Calls, give_key: impl Fn(&mut Calls, usize)) {
    let method = calls.findings.names.of("process", Subject::Key, key);
    calls.begin_process(b"", at).method = method;
    let index = calls.open.len() - 1;
    calls.add_bytes(Role::Client, bytes);
    calls.search_in(index, Role::Client, |scanner| scanner.body(text));
    give_key(calls, index);
    calls.finish(index);
}
