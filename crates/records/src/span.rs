//! One side of one call, as the agent on that host saw it.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::text::{Text, parse_hex, serialize_as_text, with_hex};
use crate::{Instance, Name};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
}

impl Span {
    /// The end, or the start if there is no end or a clock step put it earlier.
    pub fn last_ns(&self) -> i64 {
        self.end_ns.map_or(self.start_ns, |end| end.max(self.start_ns))
    }

    pub fn failed(&self) -> bool {
        self.error == Some(true)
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
    pub fn new(ip: IpAddr, port: u16) -> Self {
        let ip = match ip {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        Endpoint { octets: ip.octets(), port }
    }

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
        let address: SocketAddr = text.parse().map_err(|_| format!("{text:?} is not an address:port"))?;
        Ok(Endpoint::new(address.ip(), address.port()))
    }
}

serialize_as_text!(SpanId, u64, |id: SpanId| id.0, SpanId);
serialize_as_text!(Endpoint, ([u8; 16], u16), |at: Endpoint| (at.octets, at.port), |(octets, port)| Endpoint {
    octets,
    port
});
