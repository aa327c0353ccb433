//! A short cut through serde for the plain JSON that nearly every line of a file is.
//!
//! Formats are defined by their serde derives alone. On anything unusual or wrong the short cut gives up, and
//! `serde_json` does the whole value again, so results and messages are that library's.

mod read;
mod write;

use std::fmt::Display;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The short cut does not apply.
#[derive(Debug, thiserror::Error)]
#[error("not plain JSON")]
struct Unusual;

impl serde::ser::Error for Unusual {
    fn custom<T: Display>(_: T) -> Self {
        Unusual
    }
}

impl serde::de::Error for Unusual {
    fn custom<T: Display>(_: T) -> Self {
        Unusual
    }
}

pub fn from_str<T: DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    read::from_str(text).or_else(|Unusual| serde_json::from_str(text))
}

pub fn append(value: &impl Serialize, text: &mut Vec<u8>) {
    let start = text.len();
    if value.serialize(write::Writer(text)).is_err() {
        text.truncate(start);
        serde_json::to_writer(text, value).expect("plain data is written to memory");
    }
}

#[inline]
const fn in_each_byte(byte: u8) -> u64 {
    u64::from_le_bytes([byte; 8])
}

/// How many bytes come before the first that a JSON string cannot hold as it is: a quote, a backslash or a control.
#[inline(always)]
pub(crate) fn plain_length(bytes: &[u8]) -> usize {
    let below = |word: u64, byte: u8| word.wrapping_sub(in_each_byte(byte)) & !word & in_each_byte(0x80);
    let (words, rest) = bytes.as_chunks();
    for (index, &word) in words.iter().enumerate() {
        let word = u64::from_le_bytes(word);
        let special = below(word, b' ') | below(word ^ in_each_byte(b'"'), 1) | below(word ^ in_each_byte(b'\\'), 1);
        if special != 0 {
            return 8 * index + special.trailing_zeros() as usize / 8;
        }
    }
    8 * words.len() + rest.iter().take_while(|&&byte| byte >= b' ' && byte != b'"' && byte != b'\\').count()
}

/// Takes the digits that open the text, unless there are none, or too many, or a needless zero leads them.
#[inline(always)]
pub(crate) fn whole_number(text: &mut &[u8]) -> Option<u64> {
    const POWERS: [u64; 9] = [1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];
    /// So many always fit in 64 bits.
    const DIGITS_MAX: usize = 19;
    let (all, mut value) = (*text, 0u64);
    loop {
        let word = text.first_chunk().copied().unwrap_or_else(|| crate::wire::padded(text));
        let digits = u64::from_le_bytes(word) ^ in_each_byte(b'0');
        let others = (digits | digits.wrapping_add(in_each_byte(6))) & in_each_byte(0xf0);
        let count = others.trailing_zeros() / 8;
        value = value.wrapping_mul(POWERS[count as usize]).wrapping_add(value_of(digits.unbounded_shl(64 - 8 * count)));
        *text = &text[count as usize..];
        if count < 8 {
            let count = all.len() - text.len();
            return (count == 1 || (2..=DIGITS_MAX).contains(&count) && all[0] != b'0').then_some(value);
        }
    }
}

/// Pairs of digits are combined side by side in one word, then pairs of pairs, then the halves.
#[inline(always)]
fn value_of(digits: u64) -> u64 {
    let pairs = (digits * 10 + (digits >> 8)) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
    (fours & 0xffff) * 10_000 + (fours >> 32)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use serde::Deserialize;

    use super::*;
    use crate::Kind;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Sample {
        text: String,
        signed: i64,
        unsigned: u64,
        small: Option<u16>,
        share: Option<f32>,
        flags: Vec<bool>,
        kind: Kind,
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        map: BTreeMap<String, u8>,
    }

    fn samples() -> impl Strategy<Value = Sample> {
        let text = prop_oneof!["[a-z /{}]{0,20}", any::<String>(), r#"[a-z]{0,17}["\\\x00-\x20\x7f][a-z]{0,9}"#];
        let map = prop_oneof![9 => Just(BTreeMap::new()), 1 => any::<BTreeMap<String, u8>>()];
        (
            text,
            any::<(i64, u64, Option<u16>, bool)>(),
            0..64,
            0f32..1.0,
            prop::collection::vec(any::<bool>(), 0..3),
            map,
        )
            .prop_map(|(text, (signed, unsigned, small, is_client), shift, share, flags, map)| Sample {
                text,
                signed: signed >> shift,
                unsigned: unsigned >> shift,
                small,
                share: small.map(|_| share),
                flags,
                kind: if is_client { Kind::Client } else { Kind::Server },
                map,
            })
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn what_is_written_is_what_serde_json_writes(sample in samples()) {
            let mut text = b"before".to_vec();
            append(&sample, &mut text);
            prop_assert_eq!(String::from_utf8(text)?, format!("before{}", serde_json::to_string(&sample)?));
        }

        #[test]
        fn a_line_with_any_edit_is_read_as_serde_json_reads_it(
            sample in samples(),
            at in any::<prop::sample::Index>(),
            removed in 0..3usize,
            inserted in r#"[-+.,:eE019 \t"\\\[\]{}nt]{0,2}|,"other":(-?0?1?\.?5?e?1?|\[\[?,?\]|\{\}|null)"#,
        ) {
            let mut text: Vec<char> = serde_json::to_string(&sample)?.chars().collect();
            let at = at.index(text.len() + 1);
            text.splice(at..text.len().min(at + removed), inserted.chars());
            let text = String::from_iter(text);
            let [ours, theirs] = [from_str::<Sample>(&text), serde_json::from_str(&text)];
            prop_assert_eq!(ours.map_err(|cause| cause.to_string()), theirs.map_err(|cause| cause.to_string()));
        }
    }

    #[test]
    fn an_ordinary_line_takes_the_short_cut() {
        let text =
            r#"{"kind": "client", "text":"é", "signed":-12345678901,"unsigned":0,"share":0.5,"flags":[true],"new":{}}"#;
        let sample: Sample = read::from_str(text).unwrap();
        assert_eq!(sample, serde_json::from_str(text).unwrap());
        assert!(sample.serialize(write::Writer(&mut Vec::new())).is_ok());
    }
}
