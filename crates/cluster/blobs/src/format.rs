//! A blob as a file named `<id>.v1`: its bytes, then a CRC-32 of each block of them.
//!
//! With the checksums at the end, a range is read and checked without being copied. Each is seeded with the blob's
//! id and the block's place, so that right bytes in a wrong place fail too.

use std::io::{self, ErrorKind};
use std::ops::Range;

use bytes::Bytes;
use reqpath_platform::NodeId;

use crate::BlobId;

const SUFFIX: &str = ".v1";
const BLOCK_BYTES: u64 = 16 << 10;
const CHECKSUM_BYTES: u64 = 4;

pub(crate) fn file_name(id: BlobId) -> String {
    format!("{id}{SUFFIX}")
}

pub(crate) fn parse_file_name(name: &str) -> Option<BlobId> {
    let mut fields = name.strip_suffix(SUFFIX)?.split('-').map(|field| field.parse::<u64>().ok());
    let (writer, generation, number) = (NodeId(fields.next()??), fields.next()??, fields.next()??.try_into().ok()?);
    Some(BlobId { writer, generation, number }).filter(|&id| file_name(id) == name)
}

pub(crate) fn file_bytes(blob_bytes: u64) -> u64 {
    blob_bytes + blob_bytes.div_ceil(BLOCK_BYTES) * CHECKSUM_BYTES
}

pub(crate) fn blob_bytes(file_bytes: u64) -> u64 {
    file_bytes.saturating_sub(file_bytes.div_ceil(BLOCK_BYTES + CHECKSUM_BYTES) * CHECKSUM_BYTES)
}

#[derive(Clone)]
pub(crate) struct BlobFile {
    pub id: BlobId,
    pub data: Bytes,
    pub checksums: Bytes,
}

impl BlobFile {
    pub fn new(id: BlobId, data: Bytes) -> Self {
        BlobFile { id, checksums: checksums(id, 0, &data).into(), data }
    }

    /// `None` if a checksum fails.
    pub fn parse(id: BlobId, file: &Bytes) -> Option<Self> {
        let parsed = BlobFile::new(id, file.slice(..blob_bytes(file.len() as u64) as usize));
        (parsed.checksums == file[parsed.data.len()..]).then_some(parsed)
    }

    pub fn bytes(&self) -> u64 {
        self.data.len() as u64
    }

    pub fn parts(&self) -> Vec<Bytes> {
        vec![self.data.clone(), self.checksums.clone()]
    }
}

fn checksums(id: BlobId, first_block: u64, data: &[u8]) -> Vec<u8> {
    let seed = crc32fast::hash(file_name(id).as_bytes());
    let checksum = |(block, bytes): (u64, &[u8])| {
        let mut hasher = crc32fast::Hasher::new_with_initial(seed ^ block as u32);
        hasher.update(bytes);
        hasher.finalize().to_le_bytes()
    };
    (first_block..).zip(data.chunks(BLOCK_BYTES as usize)).flat_map(checksum).collect()
}

/// Reads a range of a blob of `bytes` through `read_file`, and fails with `InvalidData` unless it is sound.
pub(crate) async fn read_checked<Read: Future<Output = io::Result<[Bytes; 2]>>>(
    id: BlobId,
    bytes: u64,
    range: Range<u64>,
    read_file: impl FnOnce([Range<u64>; 2]) -> Read,
) -> io::Result<Bytes> {
    let blocks = range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES);
    let data = blocks.start * BLOCK_BYTES..(blocks.end * BLOCK_BYTES).min(bytes);
    let sums = bytes + blocks.start * CHECKSUM_BYTES..bytes + blocks.end * CHECKSUM_BYTES;
    let [found, expected] = read_file([data.clone(), sums]).await?;
    if found.len() as u64 != data.end - data.start || checksums(id, blocks.start, &found) != expected {
        return Err(io::Error::new(ErrorKind::InvalidData, format!("a checksum fails in bytes {data:?}")));
    }
    Ok(found.slice((range.start - data.start) as usize..(range.end - data.start) as usize))
}
