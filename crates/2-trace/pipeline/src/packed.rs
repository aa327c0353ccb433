//! Stores a field by position, within a value that has its fields by name.
//!
//! It is for a long list, whose items' names would take most of the room and the time. Another form of it needs another name.

use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub fn serialize<S: Serializer>(value: &impl Serialize, out: S) -> Result<S::Ok, S::Error> {
    out.serialize_bytes(&postcard::to_stdvec(value).map_err(S::Error::custom)?)
}

pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
    postcard::from_bytes(&bytes::Bytes::deserialize(input)?).map_err(D::Error::custom)
}
