//! A file is a version mark and then frames: the body's length and checksum, a checksum of those two, and the body.

use bytes::{Buf, Bytes};

const MARK: &[u8] = b"reqpath-raft-2\n";
/// The second version only adds to the first: a kind of record to the log, and a number to the snapshot's end.
const FIRST_MARK: &[u8] = b"reqpath-raft-1\n";
const HEADER_BYTES: usize = 12;

pub(super) fn frame(body: Bytes) -> [Bytes; 2] {
    let length = u32::try_from(body.len()).expect("the catalog is far below 4 GiB");
    let mut header = [length.to_le_bytes(), crc32fast::hash(&body).to_le_bytes()].concat();
    header.extend(crc32fast::hash(&header).to_le_bytes());
    [header.into(), body]
}

pub(super) fn file(bodies: impl IntoIterator<Item = Bytes>) -> Vec<Bytes> {
    [Bytes::from_static(MARK)].into_iter().chain(bodies.into_iter().flat_map(frame)).collect()
}

fn first_body(bytes: &[u8]) -> Option<&[u8]> {
    let (header, rest) = bytes.split_at_checked(HEADER_BYTES)?;
    let mut fields = header;
    let (length, body_checksum, checksum) = (fields.get_u32_le(), fields.get_u32_le(), fields.get_u32_le());
    let body = rest.get(..length as usize).filter(|_| crc32fast::hash(&header[..8]) == checksum)?;
    (crc32fast::hash(body) == body_checksum).then_some(body)
}

/// Each frame is synced before the next is written, so a crash can tear only the last, which is left out.
pub(super) fn bodies(file: Bytes) -> Result<Vec<Bytes>, String> {
    let rest = file.strip_prefix(MARK).or_else(|| file.strip_prefix(FIRST_MARK));
    let mut rest = rest.ok_or("it is damaged, or from a newer version")?;
    let mut bodies = Vec::new();
    while let Some(body) = first_body(rest) {
        bodies.push(file.slice_ref(body));
        rest = &rest[HEADER_BYTES + body.len()..];
    }
    if (1..rest.len()).any(|skipped| first_body(&rest[skipped..]).is_some()) {
        return Err(format!("the frame at byte {} fails its checksum", file.len() - rest.len()));
    }
    Ok(bodies)
}
