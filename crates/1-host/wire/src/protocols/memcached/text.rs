//! The text protocol, with its meta commands (memcached's `doc/protocol.txt`).

use reqpath_records::{Outcome, Protocol};

use super::{Commands, Reply};
use crate::calls::Calls;
use crate::cursor::{Cursor, require};
use crate::parser::{Head, Match, Parser, Recognise, Sample, Step};
use crate::{Role, decimal, listed};

const COMMANDS: &str = "get gets gat gats set add replace append prepend cas delete incr decr touch mg ms md ma mn me \
    stats version flush_all verbosity config quit";
const TELLING_COMMANDS: &str = "get gets gat gats set add replace append prepend cas mg ms md ma flush_all";
const LAST_LINES: &str =
    "END STORED NOT_STORED EXISTS NOT_FOUND DELETED TOUCHED OK RESET VERSION VA HD EN NS EX NF MN ME";

/// The tag of a call that only `MN` ends.
const UNTIL_NOOP: u64 = 1;

#[derive(Default)]
pub(crate) struct Text(Commands);

struct Command<'a> {
    name: &'static str,
    arguments: Vec<&'a [u8]>,
    /// With its data.
    length: u64,
}

impl Command<'_> {
    /// Whether no other protocol has it. Redis's `incr` has no amount, and beanstalkd's `delete` and `touch` only a number.
    fn is_telling(&self) -> bool {
        match (self.name, &self.arguments[..]) {
            ("incr" | "decr" | "touch", [_, number, ..]) => decimal(number).is_some(),
            ("delete", [key, ..]) => decimal(key).is_none(),
            (name, _) => listed(name.as_bytes(), TELLING_COMMANDS).is_some(),
        }
    }
}

fn data_bytes(size: Option<&&[u8]>) -> Result<u64, Step> {
    size.and_then(|size| decimal(size)).filter(|size| *size <= 1 << 30).map(|size| size + 2).ok_or(Step::Invalid)
}

fn command(bytes: &[u8]) -> Result<Command<'_>, Step> {
    let word = &bytes[..bytes.iter().take(12).take_while(|byte| matches!(byte, b'a'..=b'z' | b'_')).count()];
    require(b" \r".contains(bytes.get(word.len()).ok_or(Step::NeedMore)?))?;
    let name = listed(word, COMMANDS).ok_or(Step::Invalid)?;
    let mut cursor = Cursor::new(bytes);
    let arguments = cursor.words()?.split_off(1);
    let data = match name {
        "set" | "add" | "replace" | "append" | "prepend" | "cas" => data_bytes(arguments.get(3))?,
        "ms" => data_bytes(arguments.get(1))?,
        _ => 0,
    };
    Ok(Command { name, arguments, length: cursor.offset() + data })
}

/// A response's first word, and the length of its line and data.
fn response(bytes: &[u8]) -> Result<(&[u8], u64), Step> {
    let mut cursor = Cursor::new(bytes);
    let words = cursor.words()?;
    let word = *words.first().ok_or(Step::Invalid)?;
    let data = match word {
        b"VALUE" | b"CONFIG" => data_bytes(words.get(3))?,
        b"VA" => data_bytes(words.get(1))?,
        b"STAT" | b"ITEM" | b"ERROR" | b"CLIENT_ERROR" | b"SERVER_ERROR" => 0,
        _ => require(listed(word, LAST_LINES).is_some() || decimal(word).is_some()).map(|()| 0)?,
    };
    Ok((word, cursor.offset() + data))
}

impl Recognise for Text {
    const PROTOCOL: Protocol = Protocol::Memcached;

    fn recognise(sample: &Sample) -> Match {
        match command(sample.bytes) {
            Ok(command) => Match::of(command.is_telling().then_some(Role::Client)),
            Err(step) => step.into(),
        }
    }
}

impl Text {
    fn request(&mut self, head: &Head, calls: &mut Calls) -> Result<u64, Step> {
        let Command { name, arguments, length } = command(head.bytes)?;
        let has_flag = |flag: &[u8]| arguments.iter().skip(1).any(|word| *word == flag);
        let reply = match name {
            "quit" => return Ok(length),
            "get" | "gets" | "gat" | "gats" => Reply::Always,
            "mg" if has_flag(b"q") => Reply::OnHit,
            _ if has_flag(b"q") || has_flag(b"noreply") => Reply::Never,
            _ => Reply::Always,
        };
        let tag = if name == "mn" || reply == Reply::OnHit { UNTIL_NOOP } else { 0 };
        self.0.begin(name, reply, tag, head.at, calls);
        Ok(length)
    }

    fn response(&mut self, head: &Head, calls: &mut Calls) -> Result<u64, Step> {
        let (word, length) = response(head.bytes)?;
        let Some(call) = calls.continue_answer() else { return Ok(length) };
        match word {
            b"ERROR" | b"CLIENT_ERROR" => call.fail(0, Outcome::Rejected),
            b"SERVER_ERROR" => call.fail(0, Outcome::Error),
            _ => call.succeed(),
        }
        let goes_on = matches!(word, b"VALUE" | b"CONFIG" | b"STAT" | b"ITEM");
        self.0.ends_call = if call.tag == UNTIL_NOOP { word == b"MN" } else { !goes_on };
        Ok(length)
    }
}

impl Parser for Text {
    fn resumes(&self, role: Role, bytes: &[u8], turned: bool) -> bool {
        match role {
            Role::Client => command(bytes).is_ok(),
            Role::Server => turned && response(bytes).is_ok(),
        }
    }

    fn head(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Step {
        let unit = if role == Role::Client { self.request(head, calls) } else { self.response(head, calls) };
        Step::from(unit.inspect(|&length| {
            calls.add_bytes(role, length);
            let unit = head.up_to(length);
            calls.search(role, |scanner| scanner.text(&unit[memchr::memchr(b' ', unit).unwrap_or(unit.len())..]));
        }))
    }

    fn tail(&mut self, role: Role, calls: &mut Calls) {
        self.0.tail(role, calls);
    }

    fn lose(&mut self, role: Role, packet_seen: bool, calls: &mut Calls) {
        self.0.lose(role, packet_seen, calls);
    }
}
