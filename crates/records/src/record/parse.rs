//! Reads the usual line of a record file several times as fast as serde can, and gives up on any other.
//!
//! A file's lines mostly have their fields in one order, whatever that is. So it remembers the text that came after each
//! field's value, such as `, "host": `, and checks for that with one comparison.

use super::{Line, Record};
use crate::json::{plain_length, whole_number};
use crate::span::take_ipv4;
use crate::{Endpoint, Kind, NAME_BYTES_MAX, Name, SpanId};

/// The text must go on for this long after a line.
pub(crate) const PADDING_BYTES: usize = 16;

#[derive(Clone, Copy, PartialEq)]
#[rustfmt::skip]
enum Field {
    Host, Service, Instance, Method, Id, Kind, StartNs, EndNs, Local, Peer, Seq, Status, Error,
    Opaque, ReqBytes, RespBytes, Thread, EndThread, Shares, ShippedNs,
    /// One line's end, and the next one's start.
    None,
}

const FIELDS: usize = Field::None as usize + 1;
const REQUIRED: u32 = (1 << Field::Opaque as u32) - 1;

/// What leads up to a value: at most 16 bytes, as one number.
#[derive(Clone, Copy)]
struct Lead {
    text: u128,
    mask: u128,
    length: usize,
    field: Field,
}

pub(crate) struct Parser {
    /// By the field before.
    leads: [Lead; FIELDS],
    /// The last line's, by field.
    names: [Name; 4],
}

impl Lead {
    const UNKNOWN: Lead = Lead { text: 1, mask: 0, length: 0, field: Field::None };

    #[cold]
    fn learn(text: &[u8; 16], is_first: bool) -> Option<Lead> {
        let without_space = |text| <[u8]>::strip_prefix(text, b" ").unwrap_or(text);
        let (field, rest) = match (is_first, &text[..]) {
            (false, [b'}', b'\n', rest @ ..] | [b'}', b'\r', b'\n', rest @ ..]) => (Field::None, rest),
            (true, [b'{', rest @ ..]) | (false, [b',', rest @ ..]) => {
                let rest = without_space(rest).strip_prefix(b"\"")?;
                let (name, rest) = rest.split_at(plain_length(rest));
                (Field::named(name)?, without_space(rest.strip_prefix(b"\":")?))
            }
            _ => return None,
        };
        let mask = u128::MAX >> (8 * rest.len());
        Some(Lead { text: u128::from_le_bytes(*text) & mask, mask, length: text.len() - rest.len(), field })
    }
}

impl Field {
    fn named(name: &[u8]) -> Option<Field> {
        Some(match name {
            b"id" => Field::Id,
            b"host" => Field::Host,
            b"service" => Field::Service,
            b"instance" => Field::Instance,
            b"kind" => Field::Kind,
            b"method" => Field::Method,
            b"start_ns" => Field::StartNs,
            b"end_ns" => Field::EndNs,
            b"local" => Field::Local,
            b"peer" => Field::Peer,
            b"seq" => Field::Seq,
            b"status" => Field::Status,
            b"error" => Field::Error,
            b"opaque" => Field::Opaque,
            b"req_bytes" => Field::ReqBytes,
            b"resp_bytes" => Field::RespBytes,
            b"thread" => Field::Thread,
            b"end_thread" => Field::EndThread,
            b"shares" => Field::Shares,
            b"shipped_ns" => Field::ShippedNs,
            _ => return None,
        })
    }
}

impl Parser {
    pub fn new() -> Self {
        Parser { leads: [Lead::UNKNOWN; FIELDS], names: [Name::new(""); 4] }
    }

    /// The record that opens the text, and what follows its line.
    #[inline]
    pub fn parse<'a>(&mut self, mut text: &'a [u8]) -> Option<(Record, &'a [u8])> {
        let (mut line, rest) = (Line::blank(self.names), &mut text);
        let (mut field, mut seen) = (Field::None, 0u32);
        loop {
            let (next, lead) = (rest.first_chunk()?, &mut self.leads[field as usize]);
            if u128::from_le_bytes(*next) & lead.mask != lead.text {
                *lead = Lead::learn(next, field == Field::None)?;
            }
            (field, *rest) = (lead.field, &rest[lead.length..]);
            if seen >> field as u32 & 1 == 1 {
                return None;
            }
            seen |= 1 << field as u32;
            match field {
                Field::Host => read_name(rest, &mut line.host)?,
                Field::Service => read_name(rest, &mut line.service)?,
                Field::Instance => read_name(rest, &mut line.instance)?,
                Field::Method => read_name(rest, &mut line.method)?,
                Field::Id => line.id = read_id(rest)?,
                Field::Kind if take(rest, b"\"server\"") => line.kind = Kind::Server,
                Field::Kind => line.kind = take(rest, b"\"client\"").then_some(Kind::Client)?,
                Field::StartNs => line.start_ns = read_number(rest)?,
                Field::EndNs | Field::Error if take(rest, b"null") => {}
                Field::EndNs => line.end_ns = Some(read_number(rest)?),
                Field::Local => line.local = read_endpoint(rest)?,
                Field::Peer => line.peer = read_endpoint(rest)?,
                Field::Seq => line.seq = read_number(rest)?,
                Field::Status => line.status = read_number(rest)?,
                Field::Error => line.error = Some(read_flag(rest)?),
                Field::Opaque => line.opaque = Some(read_flag(rest)?),
                Field::ReqBytes => line.req_bytes = Some(read_number(rest)?),
                Field::RespBytes => line.resp_bytes = Some(read_number(rest)?),
                Field::Thread => line.thread = Some(read_number(rest)?),
                Field::EndThread => line.end_thread = Some(read_number(rest)?),
                Field::Shares => line.shares = Some(read_id(rest)?),
                Field::ShippedNs => line.shipped_ns = Some(read_number(rest)?),
                Field::None => break,
            }
        }
        self.names = [line.host, line.service, line.instance, line.method];
        Some((Some(line).filter(|_| seen & REQUIRED == REQUIRED)?.try_into().ok()?, text))
    }
}

impl Line {
    #[inline(always)]
    #[rustfmt::skip]
    fn blank([host, service, instance, method]: [Name; 4]) -> Self {
        let nowhere = Endpoint { octets: [0; 16], port: 0 };
        let (start_ns, end_ns, seq, status, error, opaque) = Default::default();
        let (req_bytes, resp_bytes, thread, end_thread, shares, shipped_ns) = Default::default();
        Line {
            id: SpanId(0), host, service, instance, kind: Kind::Server, method, start_ns, end_ns, local: nowhere,
            peer: nowhere, seq, status, error, opaque, req_bytes, resp_bytes, thread, end_thread, shares, shipped_ns,
            facts: Default::default(), lossy_ns: None,
        }
    }
}

#[inline(always)]
fn take<const BYTES: usize>(rest: &mut &[u8], token: &[u8; BYTES]) -> bool {
    rest.strip_prefix(token).map(|after| *rest = after).is_some()
}

#[inline(always)]
fn read_flag(rest: &mut &[u8]) -> Option<bool> {
    if take(rest, b"false") { Some(false) } else { take(rest, b"true").then_some(true) }
}

#[inline(always)]
fn read_number<T: TryFrom<u64>>(rest: &mut &[u8]) -> Option<T> {
    whole_number(rest)?.try_into().ok()
}

#[inline(always)]
fn read_string<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let inside = rest.strip_prefix(b"\"")?;
    let (string, after) = inside.split_at(plain_length(inside));
    *rest = after.strip_prefix(b"\"")?;
    Some(string)
}

#[inline(always)]
fn read_name(rest: &mut &[u8], name: &mut Name) -> Option<()> {
    let string = read_string(rest).filter(|string| string.len() <= NAME_BYTES_MAX)?;
    if string != name.as_str().as_bytes() {
        *name = Name::from_utf8(string)?;
    }
    Some(())
}

#[inline(always)]
fn read_id(rest: &mut &[u8]) -> Option<SpanId> {
    let ([b'"', digits @ .., b'"'], after) = rest.split_first_chunk::<18>()? else { return None };
    *rest = after;
    const_hex::decode_to_array(digits).ok().map(|bytes| SpanId(u64::from_be_bytes(bytes)))
}

#[inline(always)]
fn read_endpoint(rest: &mut &[u8]) -> Option<Endpoint> {
    let mut inside = rest.strip_prefix(b"\"")?;
    if let Some(endpoint) = take_ipv4(&mut inside) {
        *rest = inside.strip_prefix(b"\"")?;
        return Some(endpoint);
    }
    str::from_utf8(read_string(rest)?).ok()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    const LINE: &str = concat!(
        r#""id":"00000000000001aF"|"host":"h3"|"service":"é"|"instance":"cart-1"|"kind":"client"|"method":"GET /{id}"|"#,
        r#""start_ns":1800000000004000000|"end_ns":1800000000011500000|"local":"10.0.0.3:40112"|"peer":"[fd00::1]:80"|"#,
        r#""seq":4294967295|"status":0|"error":null|"opaque":true|"req_bytes":1|"resp_bytes":99999999999|"thread":3|"#,
        r#""end_thread":4|"shares":"00000000000001a0"|"shipped_ns":12345678"#
    );

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_line_in_any_order_is_read_and_with_any_edit_only_as_serde_reads_it(
            fields in Just(Vec::from_iter(LINE.split('|'))).prop_shuffle(),
            is_spaced in any::<bool>(),
            at in any::<prop::sample::Index>(),
            removed in 0..3usize,
            inserted in r#"[-+.,:ex019 \r\n"\\{}]{0,2}|,"seq":1|null"#,
        ) {
            let line = format!("{{{}}}", fields.join(","));
            let line = if is_spaced { line.replace(",\"", ", \"").replace("\":", "\": ") } else { line };
            let (mut parser, padded) = (Parser::new(), |line: &str| format!("{line}\n{}", " ".repeat(PADDING_BYTES)));
            prop_assert_eq!(parser.parse(padded(&line).as_bytes()).unwrap().0, serde_json::from_str(&line)?);

            let mut edited: Vec<char> = line.chars().collect();
            let at = at.index(edited.len() + 1);
            edited.splice(at..edited.len().min(at + removed), inserted.chars());
            let text = padded(&String::from_iter(edited));
            if let Some((record, rest)) = parser.parse(text.as_bytes()) {
                let (line, after) = text.split_once('\n').unwrap();
                prop_assert_eq!((record, rest), (serde_json::from_str(line)?, after.as_bytes()));
            }
        }
    }
}
