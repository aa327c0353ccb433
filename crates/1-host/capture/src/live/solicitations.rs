//! A container's calls to a dead machine on its own subnet never leave it, and neither do its kernel's messages about
//! them. All that shows is its asking again and again for that machine's hardware address. So it is for those
//! of the host's own attempts that overflow the kernel's queue and are too brief for a look at their sockets.

use std::net::IpAddr;
use std::ops::Range;

use foldhash::HashMap;
use reqpath_records::MILLISECOND_NS;

use super::remember;

/// Linux asks once a second. A bridge's copies of one request come sooner.
pub(super) const REPEAT_NS: Range<i64> = 500 * MILLISECOND_NS..1500 * MILLISECOND_NS;
/// For Ethernet and IPv4 (RFC 826).
const ARP_REQUEST: [u8; 8] = [0, 1, 8, 0, 6, 4, 0, 1];
const ICMPV6: u8 = 58;
const NEIGHBOUR_SOLICITATION: u8 = 135;

/// An IP packet begins with its version, and ARP with a type of hardware that is under 4,096.
pub(super) fn is_arp(packet: &[u8]) -> bool {
    packet.first().is_some_and(|byte| byte >> 4 == 0)
}

#[derive(Default)]
pub(super) struct Solicitations {
    /// By who asked and for whom.
    asked_ns: HashMap<[IpAddr; 2], i64>,
}

impl Solicitations {
    /// Its sender, if the packet repeats a request for a neighbour.
    pub fn repeater(&mut self, packet: &[u8], time_ns: i64) -> Option<IpAddr> {
        // An address is announced by asking for it.
        let ends = sender_and_target(packet).filter(|[sender, target]| sender != target)?;
        let is_repeat = self.asked_ns.get(&ends).is_some_and(|asked_ns| REPEAT_NS.contains(&(time_ns - asked_ns)));
        remember(&mut self.asked_ns, ends, time_ns);
        is_repeat.then_some(ends[0])
    }
}

fn sender_and_target(packet: &[u8]) -> Option<[IpAddr; 2]> {
    fn octets<const N: usize>(packet: &[u8], offset: usize) -> Option<[u8; N]> {
        packet.get(offset..)?.first_chunk().copied()
    }
    if packet.starts_with(&ARP_REQUEST) {
        return Some([octets::<4>(packet, 14)?, octets(packet, 24)?].map(IpAddr::from));
    }
    // RFC 4861, 4.3.
    if (packet.first()? >> 4, *packet.get(6)?, *packet.get(40)?) != (6, ICMPV6, NEIGHBOUR_SOLICITATION) {
        return None;
    }
    Some([octets::<16>(packet, 8)?, octets(packet, 48)?].map(IpAddr::from))
}
