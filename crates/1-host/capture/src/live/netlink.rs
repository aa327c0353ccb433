//! Asks the kernel for a list, such as of sockets or of neighbours (see netlink(7)).

use std::io::{self, Read};

use socket2::{Domain, Socket, Type};

use super::ring::word;

pub(super) const HEADER_BYTES: usize = 16;
/// Its length and its kind.
const ATTRIBUTE_HEADER_BYTES: usize = 4;

pub(super) fn open(protocol: libc::c_int) -> io::Result<Socket> {
    Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM.nonblocking(), Some(protocol.into()))
}

/// A `struct nlmsghdr` and then the parts.
pub(super) fn request(kind: u16, flags: libc::c_int, parts: &[&[u8]]) -> Vec<u8> {
    let length = HEADER_BYTES + parts.iter().map(|part| part.len()).sum::<usize>();
    let (flags, number_and_sender) = ((libc::NLM_F_REQUEST | flags) as u16, [0; 8]);
    let header: [&[u8]; _] =
        [&(length as u32).to_ne_bytes(), &kind.to_ne_bytes(), &flags.to_ne_bytes(), &number_and_sender];
    [&header, parts].concat().concat()
}

pub(super) fn attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    let length = ATTRIBUTE_HEADER_BYTES + value.len();
    [&(length as u16).to_ne_bytes(), &kind.to_ne_bytes(), value, &[0; 3][..length.next_multiple_of(4) - length]]
        .concat()
}

/// Of the attribute of this kind, whatever its flags.
pub(super) fn value(mut attributes: &[u8], kind: u16) -> Option<&[u8]> {
    loop {
        let [a, b, c, d] = *attributes.first_chunk()?;
        let length = usize::from(u16::from_ne_bytes([a, b])).max(ATTRIBUTE_HEADER_BYTES);
        if u16::from_ne_bytes([c, d]) & libc::NLA_TYPE_MASK as u16 == kind {
            return attributes.get(ATTRIBUTE_HEADER_BYTES..length);
        }
        attributes = attributes.get(length.next_multiple_of(4)..)?;
    }
}

pub(super) fn is_of_kind(answer: &[u8], kind: u16) -> bool {
    answer.get(4..6) == Some(&kind.to_ne_bytes())
}

/// Hands over each answer, with its header.
pub(super) fn dump(mut socket: &Socket, request: &[u8], mut take: impl FnMut(&[u8])) {
    let mut answers = vec![0; 32 << 10];
    drop(socket.send(request));
    // Each read has the kernel prepare the next, so nothing waits only at the end.
    while let Ok(length @ 1..) = socket.read(&mut answers) {
        let mut rest = &answers[..length];
        while rest.len() >= HEADER_BYTES {
            let bytes = (word(rest, 0) as usize).clamp(HEADER_BYTES, rest.len());
            take(&rest[..bytes]);
            rest = rest.get(bytes.next_multiple_of(4)..).unwrap_or(&[]);
        }
    }
}
