//! One side of one call, as the agent on that host saw it.

use std::fmt;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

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

impl fmt::Display for SpanId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for SpanId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse_hex(text, 16).map(|id| SpanId(id as u64))
    }
}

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

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        SocketAddr::new(self.ip(), self.port).fmt(f)
    }
}

impl FromStr for Endpoint {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let address: SocketAddr = text.parse().map_err(|_| format!("{text:?} is not an address:port"))?;
        Ok(Endpoint::new(address.ip(), address.port()))
    }
}

/// Text in JSON and in debug output, and the plain value in binary formats.
macro_rules! serialize_as_text {
    ($type:ty, $plain:ty, $to_plain:expr, $from_plain:expr) => {
        impl std::fmt::Debug for $type {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, f)
            }
        }
        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    $to_plain(*self).serialize(serializer)
                }
            }
        }
        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    $crate::span::parse_text(deserializer, str::parse)
                } else {
                    <$plain>::deserialize(deserializer).map($from_plain)
                }
            }
        }
    };
}
pub(crate) use serialize_as_text;

serialize_as_text!(SpanId, u64, |id: SpanId| id.0, SpanId);
serialize_as_text!(Endpoint, ([u8; 16], u16), |at: Endpoint| (at.octets, at.port), |(octets, port)| Endpoint {
    octets,
    port
});

pub(crate) fn parse_hex(text: &str, digits: usize) -> Result<u128, String> {
    let value = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == digits && !text.starts_with('+'));
    value.ok_or_else(|| format!("{text:?} is not an id of {digits} hex digits"))
}

/// Parses a string in place, without the copy that `String::deserialize` makes.
pub(crate) fn parse_text<'de, D: Deserializer<'de>, T>(
    deserializer: D,
    parse: fn(&str) -> Result<T, String>,
) -> Result<T, D::Error> {
    struct Text<T>(fn(&str) -> Result<T, String>);

    impl<T> de::Visitor<'_> for Text<T> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a string")
        }

        fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
            self.0(text).map_err(E::custom)
        }
    }
    deserializer.deserialize_str(Text(parse))
}
