//! One side of one call, as the agent on that host saw it.

mod positional;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::json::whole_number;
use crate::text::{Text, parse_hex, serialize_as_text, with_hex};
use crate::{Breakdown, Exchange, Facts, Instance, Name, Outcome, Protocol};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "positional::Positional", try_from = "positional::Positional")]
pub struct Span {
    pub id: SpanId,
    /// Its place among all the spans that the cluster took from its host; zero elsewhere.
    /// Link and assemble carry it unchanged, so that a sealed trace can say which input it used up.
    pub ordinal: u64,
    pub instance: Instance,
    pub kind: Kind,
    pub method: Name,
    /// On the host's clock, like `end_ns`.
    pub start_ns: i64,
    /// `None` while the call is open, or if no end was ever seen.
    pub end_ns: Option<i64>,
    pub local: Endpoint,
    pub peer: Endpoint,
    /// TCP sequence number of the request's first byte, the same on both sides.
    pub seq: u32,
    pub status: u16,
    /// `None` if the outcome was not seen.
    pub error: Option<bool>,
    /// The protocol could not be read, so the span was made from the connection's turns alone.
    pub opaque: bool,
    /// Zero where unknown, as are the three fields below.
    pub req_bytes: u32,
    pub resp_bytes: u32,
    pub thread: u32,
    pub end_thread: u32,
    /// On a call: the request, or the earlier call whose reply, held a rare value that this call holds too.
    /// It is evidence for the matcher alone, so it travels in batches and call records, and is not stored with traces.
    pub shares: Option<SpanId>,
    pub facts: Facts,
}

impl Span {
    /// An open span of which nothing else is known, to be completed with `..`.
    pub fn new(id: SpanId, instance: Instance, kind: Kind, method: Name, start_ns: i64) -> Span {
        let nowhere = Endpoint::new(Ipv4Addr::UNSPECIFIED.into(), 0);
        Span {
            id,
            ordinal: 0,
            instance,
            kind,
            method,
            start_ns,
            end_ns: None,
            local: nowhere,
            peer: nowhere,
            seq: 0,
            status: 0,
            error: None,
            opaque: false,
            req_bytes: 0,
            resp_bytes: 0,
            thread: 0,
            end_thread: 0,
            shares: None,
            facts: Facts::default(),
        }
    }

    /// As it was before its response.
    pub fn reopened(self) -> Span {
        let facts = Facts { outcome: None, end_lag_us: None, ..self.facts };
        Span { end_ns: None, status: 0, error: None, resp_bytes: 0, end_thread: 0, facts, ..self }
    }

    /// A record that does not state it has one of three reserved names, or is a call.
    #[inline]
    pub fn exchange(&self) -> Exchange {
        self.facts.exchange.unwrap_or_else(|| match self.method.as_str() {
            "connect" => Exchange::Connect,
            "handshake" if self.opaque => Exchange::Handshake,
            "unreadable" if self.opaque => Exchange::Unread,
            "stalled" if self.opaque => Exchange::Stall,
            _ => Exchange::Call,
        })
    }

    /// `None` if it was not seen. In a record that states neither it nor its protocol, a status is HTTP's or gRPC's.
    pub fn outcome(&self) -> Option<Outcome> {
        let is_web = matches!(self.facts.protocol, None | Some(Protocol::Http1 | Protocol::Http2 | Protocol::Grpc));
        self.facts.outcome.or_else(|| Breakdown::of(self.status).map(Breakdown::outcome)).or_else(|| {
            let failed = self.error?;
            Some(match Outcome::of_web_status(self.status, failed).filter(|_| is_web) {
                Some(outcome) => outcome,
                None if !failed => Outcome::Ok,
                None if self.lacks_answer() => Outcome::GaveUp,
                None => Outcome::Error,
            })
        })
    }

    /// The end, or the start if there is no end or a clock step put it earlier.
    #[inline]
    pub fn last_ns(&self) -> i64 {
        self.end_ns.map_or(self.start_ns, |end| end.max(self.start_ns))
    }

    #[inline]
    pub fn failed(&self) -> bool {
        self.error == Some(true)
    }

    /// Whether it is no call, but an agent's sign that a connection is in use whose calls it cannot read, that a
    /// broker has stalled, or that a server's handshakes fail. A client's failed handshake is a call.
    pub fn is_blind_mark(&self) -> bool {
        matches!(
            (self.exchange(), self.kind),
            (Exchange::Unread | Exchange::Stall, _) | (Exchange::Handshake, Kind::Server)
        )
    }

    /// Whether the other end has no span for it, even with an agent.
    pub fn is_one_sided(&self) -> bool {
        match self.exchange() {
            Exchange::Unread | Exchange::Stall | Exchange::Handshake | Exchange::Process | Exchange::OneWay => true,
            Exchange::Send => !self.failed() && self.end_ns.is_some() && self.resp_bytes == 0,
            _ => false,
        }
    }

    /// Whether it is a call whose callee may go on without it, be that in the middle of an answer.
    pub fn was_left(&self) -> bool {
        let broke_off = || matches!(self.outcome(), Some(Outcome::GaveUp | Outcome::Reset | Outcome::Closed));
        self.kind == Kind::Client && self.failed() && (self.lacks_answer() || broke_off())
    }

    /// Whether it is a call whose caller gave up or lost the connection.
    pub fn went_unanswered(&self) -> bool {
        self.kind == Kind::Client && self.lacks_answer()
    }

    /// The same, for either side.
    pub fn lacks_answer(&self) -> bool {
        self.failed() && ((self.status == 0 && self.resp_bytes == 0) || Breakdown::of(self.status).is_some())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Server,
    Client,
}

/// Says nothing about parentage or order: inference must not read its value.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct SpanId(pub u64);

impl Text for SpanId {
    #[inline]
    fn with_text<T>(&self, take: impl FnOnce(&str) -> T) -> T {
        with_hex(self.0.to_be_bytes(), take)
    }
}

impl FromStr for SpanId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse_hex(text).map(|bytes| SpanId(u64::from_be_bytes(bytes)))
    }
}

const IPV4_TEXT_BYTES_MAX: usize = " 255.255.255.255:65535".len();

/// An address and port. IPv4 is held in its IPv6-mapped form, so both spellings of an address are equal.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Endpoint {
    pub octets: [u8; 16],
    pub port: u16,
}

impl Endpoint {
    #[inline]
    pub fn new(ip: IpAddr, port: u16) -> Self {
        let ip = match ip {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        Endpoint { octets: ip.octets(), port }
    }

    #[inline]
    pub fn ip(self) -> IpAddr {
        Ipv6Addr::from(self.octets).to_canonical()
    }
}

impl Text for Endpoint {
    #[inline]
    fn with_text<T>(&self, take: impl FnOnce(&str) -> T) -> T {
        let IpAddr::V4(ip) = self.ip() else { return take(&SocketAddr::new(self.ip(), self.port).to_string()) };
        // The standard formatter takes five times as long, and a trace file has two of these in each span.
        let (mut text, mut start) = ([0; IPV4_TEXT_BYTES_MAX], IPV4_TEXT_BYTES_MAX);
        let [a, b, c, d] = ip.octets().map(u16::from);
        for (before, mut number) in [(b':', self.port), (b'.', d), (b'.', c), (b'.', b), (b' ', a)] {
            loop {
                start -= 1;
                (text[start], number) = (b'0' + (number % 10) as u8, number / 10);
                if number == 0 {
                    break;
                }
            }
            start -= 1;
            text[start] = before;
        }
        take(str::from_utf8(&text[start + 1..]).expect("it is ASCII"))
    }
}

impl FromStr for Endpoint {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let standard = || text.parse().ok().map(|address: SocketAddr| Endpoint::new(address.ip(), address.port()));
        let rest = &mut text.as_bytes();
        let usual = take_ipv4(rest).filter(|_| rest.is_empty());
        usual.or_else(standard).ok_or_else(|| format!("{text:?} is not an address:port"))
    }
}

/// The usual case, several times as fast as the standard parser.
#[inline(always)]
pub(crate) fn take_ipv4(rest: &mut &[u8]) -> Option<Endpoint> {
    let mut ip = 0;
    for after in b"...:" {
        let digit = |byte: u8| u32::from(byte.wrapping_sub(b'0'));
        let (octet, length) = match **rest {
            [ones @ b'0'..=b'9', next, ..] if next == *after => (digit(ones), 2),
            [tens @ b'1'..=b'9', ones @ b'0'..=b'9', next, ..] if next == *after => (10 * digit(tens) + digit(ones), 3),
            [first @ b'1'..=b'2', tens @ b'0'..=b'9', ones @ b'0'..=b'9', next, ..] if next == *after => {
                (100 * digit(first) + 10 * digit(tens) + digit(ones), 4)
            }
            _ => return None,
        };
        (ip, *rest) = (ip << 8 | u32::from(u8::try_from(octet).ok()?), &rest[length..]);
    }
    Some(Endpoint::new(Ipv4Addr::from(ip).into(), whole_number(rest)?.try_into().ok()?))
}

serialize_as_text!(SpanId, u64, |id: SpanId| id.0, SpanId);
serialize_as_text!(Endpoint, ([u8; 16], u16), |at: Endpoint| (at.octets, at.port), |(octets, port)| Endpoint {
    octets,
    port
});

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn an_endpoint_is_read_and_written_as_the_standard_library_does(text in r"([0-2]?[0-9]{1,2}\.){3}[0-9]{0,3}:[0-9]{0,6}[.:]?") {
            let expected = text.parse::<SocketAddr>().ok().map(|address| address.to_string());
            prop_assert_eq!(text.parse::<Endpoint>().ok().map(|endpoint| endpoint.to_string()), expected);
        }
    }

    #[test]
    fn an_id_is_sixteen_hex_digits_and_nothing_else() {
        assert_eq!("00000000000001Af".parse::<SpanId>().unwrap().to_string(), "00000000000001af");
        for text in ["0x000000000001af", "0x00000000000001af", "+0000000000001af", "1af"] {
            assert!(text.parse::<SpanId>().is_err(), "{text}");
        }
    }
}
