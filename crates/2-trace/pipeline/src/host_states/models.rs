//! A host's learned models as bytes. They would be most of a checkpoint, and change slowly.
//!
//! From feature level 5 they are compressed when they are saved, and are a part of their own in each checkpoint. Until
//! they are saved again, the nodes that hold the last checkpoint are then not sent them.

use std::borrow::Cow;

use bytes::Bytes;

/// The matcher's own bytes begin with a small version.
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

pub(crate) fn compress(plain: &[u8]) -> Bytes {
    zstd::bulk::compress(plain, 1).expect("memory can be compressed").into_boxed_slice().into()
}

pub(super) fn are_compressed(models: &Bytes) -> bool {
    models.starts_with(&ZSTD_MAGIC)
}

/// What cannot be decompressed is left for the matcher to refuse.
pub(crate) fn plain(models: &Bytes) -> Cow<'_, [u8]> {
    let plain = are_compressed(models).then(|| zstd::decode_all(&models[..]).ok()).flatten();
    plain.map_or(Cow::Borrowed(models), Cow::Owned)
}
