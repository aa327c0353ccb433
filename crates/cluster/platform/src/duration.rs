//! Durations as people write them, such as `1h 30m`.

use std::time::Duration;

use humantime::DurationError;
use serde::{Deserialize, Deserializer, de};

/// Adds the terms up itself, since humantime 2.4 panics on a sum that overflows by exactly a second.
pub fn parse(text: &str) -> Result<Duration, DurationError> {
    let (mut sum, mut rest) = (Duration::ZERO, text);
    loop {
        let unit = rest.find(char::is_alphabetic).unwrap_or(rest.len());
        let end = rest[unit..].find(|letter: char| letter.is_ascii_digit()).map_or(rest.len(), |at| unit + at);
        sum = sum.checked_add(humantime::parse_duration(&rest[..end])?).ok_or(DurationError::NumberOverflow)?;
        rest = &rest[end..];
        if rest.is_empty() {
            return Ok(sum);
        }
    }
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
    field(String::deserialize(from)?)
}

pub fn deserialize_optional<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
    Option::<String>::deserialize(from)?.map(field).transpose()
}

fn field<E: de::Error>(text: String) -> Result<Duration, E> {
    parse(&text).map_err(|_| E::invalid_value(de::Unexpected::Str(&text), &"a duration"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_that_overflows_is_an_error() {
        for text in ["18446744073709551615s1000000000ns", "18446744073709551615.5s 0.5s"] {
            assert_eq!(parse(text), Err(DurationError::NumberOverflow), "{text}");
        }
    }

    #[test]
    fn every_other_text_means_what_it_does_to_humantime() {
        for text in ["0", "", "15", "1h30m", " 1 h 30 m ", "1.5s250µs", "2days 3", "5m-3s", "s", "1h 0.5x"] {
            assert_eq!(parse(text).ok(), humantime::parse_duration(text).ok(), "{text}");
        }
    }
}
