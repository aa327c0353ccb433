//! From a captured frame to its TCP segment.

use etherparse::{IpNumber, LaxIpSlice, TcpSlice, UdpSlice};
use reqpath_records::{Breakdown, Endpoint};

use crate::lookups::DNS_PORT;
use crate::tunnel;

const IPV6_HEADER_BYTES: usize = 40;
const ICMP_HEADER_BYTES: usize = 8;
const UDP_HEADER_BYTES: u32 = 8;
const NESTED_TUNNELS_MAX: usize = 3;
const COOKED_V2_PACKET_TYPE: usize = 10;
/// Linux's `PACKET_OUTGOING`.
pub(crate) const OUTGOING: u8 = 4;

/// What stands before the IP header (see tcpdump's list of link-layer header types).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Link {
    Ethernet,
    Cooked,
    CookedV2,
    Loopback,
    Raw,
}

pub(crate) struct Packet<'a> {
    pub link: Link,
    pub bytes: &'a [u8],
    /// How many bytes the snap length cut off.
    pub cut_bytes: u32,
    pub interface: u32,
    /// False if that is not known.
    pub is_outgoing: bool,
    pub time_ns: i64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Segment<'a> {
    pub source: Endpoint,
    pub destination: Endpoint,
    pub seq: u32,
    pub ack: Option<u32>,
    /// Not scaled.
    pub window: Option<u16>,
    pub syn: bool,
    pub fin: bool,
    pub reset: bool,
    /// It is no real reset, but stands for an ICMP error about a SYN.
    pub icmp_error: Option<Breakdown>,
    pub payload: &'a [u8],
    /// How much more payload there was.
    pub missing: u32,
    pub interface: u32,
    pub is_outgoing: bool,
    pub time_ns: i64,
}

impl Segment<'_> {
    /// An empty one that is known from its socket, and was on no interface.
    pub fn of_socket([source, destination]: [Endpoint; 2], seq: u32, time_ns: i64) -> Self {
        Segment {
            source,
            destination,
            seq,
            ack: None,
            window: None,
            syn: false,
            fin: false,
            reset: false,
            icmp_error: None,
            payload: &[],
            missing: 0,
            interface: u32::MAX,
            is_outgoing: true,
            time_ns,
        }
    }

    pub fn wire_bytes(&self) -> u32 {
        (self.payload.len() as u32).saturating_add(self.missing)
    }

    pub fn opens(&self) -> bool {
        self.syn && self.ack.is_none()
    }
}

pub(crate) struct Datagram<'a> {
    pub source: Endpoint,
    pub destination: Endpoint,
    pub payload: &'a [u8],
    /// Of its payload, with what the capture cut off.
    pub wire_bytes: u32,
    /// It is only quoted, by an error that says this.
    pub rejection: Option<Breakdown>,
    pub time_ns: i64,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Skipped {
    NotTcp,
    /// It may hold TCP, in a wrapping that is not read.
    Wrapped,
    /// A fragment, or a packet whose headers are malformed or cut off.
    Unreadable,
    /// In a tunnel of IPsec or WireGuard.
    Encrypted,
}

impl<'a> Packet<'a> {
    pub fn segment(&self) -> Result<Segment<'a>, Skipped> {
        self.segment_within(NESTED_TUNNELS_MAX)
    }

    fn segment_within(&self, tunnels: usize) -> Result<Segment<'a>, Skipped> {
        let (ip_bytes, interface) = self.below_link().map_err(tunnel::skipped_frame)?;
        let (ip, _) = LaxIpSlice::from_slice(ip_bytes).map_err(|_| Skipped::Unreadable)?;
        let payload = ip.payload();
        if payload.ip_number != IpNumber::TCP {
            let (link, bytes) = tunnel::inner(payload.ip_number, payload.payload)?;
            let tunnels = tunnels.checked_sub(1).filter(|_| !payload.fragmented).ok_or(Skipped::Unreadable)?;
            return Packet { link, bytes, ..*self }.segment_within(tunnels);
        }
        let tcp =
            TcpSlice::from_slice(payload.payload).ok().filter(|_| !payload.fragmented).ok_or(Skipped::Unreadable)?;
        let stated_bytes = match &ip {
            LaxIpSlice::Ipv4(ip) => usize::from(ip.header().total_len()),
            LaxIpSlice::Ipv6(ip) if ip.header().payload_length() == 0 => 0,
            LaxIpSlice::Ipv6(ip) => IPV6_HEADER_BYTES + usize::from(ip.header().payload_length()),
        };
        // A segment that the network card will split may state no length.
        let missing =
            if stated_bytes == 0 { self.cut_bytes } else { stated_bytes.saturating_sub(ip_bytes.len()) as u32 };
        Ok(Segment {
            source: Endpoint::new(ip.source_addr(), tcp.source_port()),
            destination: Endpoint::new(ip.destination_addr(), tcp.destination_port()),
            seq: tcp.sequence_number(),
            ack: tcp.ack().then(|| tcp.acknowledgment_number()),
            window: Some(tcp.window_size()),
            syn: tcp.syn(),
            fin: tcp.fin(),
            reset: tcp.rst(),
            icmp_error: None,
            payload: tcp.payload(),
            missing: missing.min(1 << 24),
            interface,
            is_outgoing: self.is_outgoing
                || (self.link == Link::CookedV2 && self.bytes.get(COOKED_V2_PACKET_TYPE) == Some(&OUTGOING)),
            time_ns: self.time_ns,
        })
    }

    /// The innermost UDP datagram that it holds, also inside a tunnel or an ICMP error.
    pub fn datagram(&self) -> Option<Datagram<'a>> {
        let (quoted, rejection) = self.rejected_packet().unzip();
        let mut packet = quoted.unwrap_or(Packet { ..*self });
        for _ in 0..=NESTED_TUNNELS_MAX {
            let (ip, _) = LaxIpSlice::from_slice(packet.below_link().ok()?.0).ok()?;
            let (protocol, payload) = (ip.payload().ip_number, ip.payload().payload);
            let udp = UdpSlice::from_slice_lax(payload).ok().filter(|_| protocol == IpNumber::UDP);
            let inner = tunnel::inner(protocol, payload).ok();
            if let Some(udp) = udp.filter(|udp| inner.is_none() || udp.source_port() == DNS_PORT) {
                return Some(Datagram {
                    source: Endpoint::new(ip.source_addr(), udp.source_port()),
                    destination: Endpoint::new(ip.destination_addr(), udp.destination_port()),
                    payload: udp.payload(),
                    wire_bytes: u32::from(udp.length()).saturating_sub(UDP_HEADER_BYTES),
                    rejection,
                    time_ns: self.time_ns,
                });
            }
            (packet.link, packet.bytes) = inner?;
        }
        None
    }

    pub fn rejected_segment(&self) -> Option<(Segment<'a>, Breakdown)> {
        self.rejected_packet().and_then(|(packet, breakdown)| Some((packet.segment().ok()?, breakdown)))
    }

    /// The packet that this ICMP message quotes, if it says that it cannot be delivered (RFC 792, 1812 and 4443).
    fn rejected_packet(&self) -> Option<(Packet<'a>, Breakdown)> {
        let (ip_bytes, interface) = self.below_link().ok()?;
        let (ip, _) = LaxIpSlice::from_slice(ip_bytes).ok()?;
        let breakdown = match (ip.payload().ip_number, ip.payload().payload) {
            // Closed or prohibited. Firewalls refuse so, and Kubernetes does for a service that has no pods.
            (IpNumber::ICMP, [3, 2 | 3 | 9 | 10 | 13, ..]) | (IpNumber::IPV6_ICMP, [1, 1 | 4..=6, ..]) => {
                Breakdown::Refused
            }
            // No route leads there, or the machine does not answer for its address.
            (IpNumber::ICMP, [3, 0 | 1 | 5..=8 | 11 | 12 | 14 | 15, ..])
            | (IpNumber::IPV6_ICMP, [1, 0 | 2 | 3, ..]) => Breakdown::TimedOut,
            _ => return None,
        };
        let bytes = ip.payload().payload.get(ICMP_HEADER_BYTES..)?;
        Some((Packet { link: Link::Raw, bytes, interface, ..*self }, breakdown))
    }

    /// The IP packet, and the best that the frame tells of its interface. Otherwise the frame's type, if it has one.
    fn below_link(&self) -> Result<(&'a [u8], u32), Option<u16>> {
        let bytes = self.bytes;
        let word = |offset: usize| {
            bytes.get(offset..).and_then(<[u8]>::first_chunk).map(|it| u16::from_be_bytes(*it)).ok_or(None)
        };
        let (mut ether_type, mut offset, interface) = match self.link {
            Link::Raw => return Ok((bytes, self.interface)),
            Link::Loopback => return Ok((bytes.get(4..).ok_or(None)?, self.interface)),
            Link::Ethernet => (word(12)?, 14, self.interface),
            // The first version names no interface, but its direction tells a forwarded packet's two copies apart.
            Link::Cooked => (word(14)?, 16, word(0)?.into()),
            Link::CookedV2 => (word(0)?, 20, u32::from(word(4)?) << 16 | u32::from(word(6)?)),
        };
        while matches!(ether_type, 0x8100 | 0x88a8 | 0x9100) {
            (ether_type, offset) = (word(offset + 2)?, offset + 4);
        }
        matches!(ether_type, 0x0800 | 0x86dd)
            .then_some((bytes.get(offset..).ok_or(None)?, interface))
            .ok_or(Some(ether_type))
    }
}
