//! Values that are text in JSON and plain numbers in binary formats.

use std::fmt;

use serde::{Deserializer, de};

pub(crate) trait Text {
    /// Lends the value's text, which saves the cost of a formatter.
    fn with_text<T>(&self, take: impl FnOnce(&str) -> T) -> T;
}

/// Text in JSON and in debug output, and the plain value in binary formats.
macro_rules! serialize_as_text {
    ($type:ty, $plain:ty, $to_plain:expr, $from_plain:expr) => {
        impl std::fmt::Display for $type {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.with_text(|text| f.pad(text))
            }
        }
        impl std::fmt::Debug for $type {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, f)
            }
        }
        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    self.with_text(|text| serializer.serialize_str(text))
                } else {
                    $to_plain(*self).serialize(serializer)
                }
            }
        }
        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    $crate::text::parse_text(deserializer, str::parse)
                } else {
                    <$plain>::deserialize(deserializer).map($from_plain)
                }
            }
        }
    };
}
pub(crate) use serialize_as_text;

#[inline]
pub(crate) fn with_hex<const BYTES: usize, T>(bytes: [u8; BYTES], take: impl FnOnce(&str) -> T) -> T {
    take(const_hex::Buffer::<BYTES>::new().format(&bytes))
}

#[inline]
pub(crate) fn parse_hex<const BYTES: usize>(text: &str) -> Result<[u8; BYTES], String> {
    // With the length checked, the library's optional `0x` leaves too few digits.
    let bytes = const_hex::decode_to_array(text).ok().filter(|_| text.len() == 2 * BYTES);
    bytes.ok_or_else(|| format!("{text:?} is not an id of {} hex digits", 2 * BYTES))
}

/// Parses a string in place, without the copy that `String::deserialize` makes.
#[inline]
pub(crate) fn parse_text<'de, D: Deserializer<'de>, T>(
    deserializer: D,
    parse: impl Fn(&str) -> Result<T, String>,
) -> Result<T, D::Error> {
    struct Parser<F>(F);

    impl<T, F: Fn(&str) -> Result<T, String>> de::Visitor<'_> for Parser<F> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a string")
        }

        #[inline]
        fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
            self.0(text).map_err(E::custom)
        }
    }
    deserializer.deserialize_str(Parser(parse))
}
