//! The encoding of what nodes say to each other and of the catalog: MessagePack, with fields and variants by name.
//!
//! A reader skips the fields that it does not know, and fills in those marked `#[serde(default)]`. So fields may be
//! added, removed and reordered between releases. A variant that the reader does not know is an error.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The first byte. The first release's positional forms never began with either.
const PLAIN: u8 = 0xc1;
const COMPRESSED: u8 = 0xc2;
/// Below this, names hardly repeat.
const COMPRESSED_BYTES_MIN: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is in a form that this release cannot read: {0}")]
pub struct Unreadable(String);

impl Unreadable {
    pub fn because(cause: impl ToString) -> Self {
        Self(cause.to_string())
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = vec![PLAIN];
    rmp_serde::encode::write_named(&mut bytes, value).expect("the value has a MessagePack form");
    bytes
}

/// For long lists of small structs, whose names would otherwise take most of the room.
pub fn encode_compressed(value: &impl Serialize) -> Vec<u8> {
    compress(encode(value))
}

/// For what [`encode`] wrote.
pub fn compress(plain: Vec<u8>) -> Vec<u8> {
    if plain.len() < COMPRESSED_BYTES_MIN {
        return plain;
    }
    [&[COMPRESSED], &zstd::bulk::compress(&plain[1..], 1).expect("memory can be compressed")[..]].concat()
}

/// The length of a message once it is decompressed.
pub fn plain_bytes(bytes: &[u8]) -> usize {
    let stated =
        bytes.strip_prefix(&[COMPRESSED]).and_then(|body| zstd::zstd_safe::get_frame_content_size(body).ok()?);
    stated.map_or(bytes.len(), |length| length as usize)
}

pub fn is_tagged(bytes: &[u8]) -> bool {
    matches!(bytes, [PLAIN | COMPRESSED, ..])
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unreadable> {
    match bytes {
        [PLAIN, body @ ..] => rmp_serde::from_slice(body).map_err(Unreadable::because),
        [COMPRESSED, body @ ..] => {
            rmp_serde::from_slice(&zstd::decode_all(body).map_err(Unreadable::because)?).map_err(Unreadable::because)
        }
        _ => Err(Unreadable::because("it is not tagged")),
    }
}

/// Reads what [`encode`] wrote, and gives the bytes that follow it.
pub fn take<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Unreadable> {
    let mut rest = bytes.strip_prefix(&[PLAIN]).ok_or_else(|| Unreadable::because("it is not tagged"))?;
    Ok((rmp_serde::from_read(&mut rest).map_err(Unreadable::because)?, rest))
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Older {
        Put { key: u64, value: String },
    }

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    enum Newer {
        Clear,
        Put {
            #[serde(default)]
            copies: Vec<u8>,
            value: String,
            key: u64,
        },
    }

    #[test]
    fn two_releases_read_each_others_fields_and_refuse_unknown_variants() {
        let (older, newer) =
            (Older::Put { key: 7, value: "a".into() }, |copies| Newer::Put { copies, value: "a".into(), key: 7 });
        assert_eq!(decode(&encode(&older)), Ok(newer(Vec::new())));
        assert_eq!(decode(&encode(&newer(vec![3]))), Ok(older));
        assert!(decode::<Older>(&encode(&Newer::Clear)).is_err());
    }

    #[test]
    fn long_lists_are_compressed_and_a_payload_may_follow_a_head() {
        let list = vec![Newer::Put { copies: Vec::new(), value: "a".into(), key: 7 }; 1000];
        assert!(encode_compressed(&list).len() < 100);
        assert_eq!(decode(&encode_compressed(&list)), Ok(list));
        assert_eq!(take(&[encode(&Newer::Clear), vec![1, 2]].concat()), Ok((Newer::Clear, &[1, 2][..])));
    }
}
