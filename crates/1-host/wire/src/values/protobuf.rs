//! The numbers and strings in a protobuf message whose schema is not known.

use super::Scanner;

const DEPTH_MAX: u8 = 6;

enum Field<'a> {
    Number(u64),
    /// A string, a message or packed numbers, as far as it is in view.
    Bytes(&'a [u8]),
}

pub(super) fn scan(message: &[u8], scanner: &mut Scanner) {
    walk(message, 0, scanner);
}

fn walk(mut message: &[u8], depth: u8, scanner: &mut Scanner) {
    while let Some(field) = take_field(&mut message) {
        match field {
            Field::Number(number) => scanner.number(number),
            Field::Bytes(bytes) if is_string(bytes) => scanner.string(bytes),
            Field::Bytes(bytes)
                if depth < DEPTH_MAX && (message.is_empty() || is_message(bytes)) && begins_message(bytes) =>
            {
                walk(bytes, depth + 1, scanner);
            }
            Field::Bytes(mut packed) => {
                std::iter::from_fn(|| take_varint(&mut packed)).for_each(|number| scanner.number(number))
            }
        }
    }
}

fn is_string(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte >= b' ') && str::from_utf8(bytes).is_ok()
}

/// The last field of a message may be cut off, so only its beginning can be checked. Most schemas begin with one of
/// the first fifteen fields.
fn begins_message(mut bytes: &[u8]) -> bool {
    bytes.first().is_some_and(u8::is_ascii) && take_field(&mut bytes).is_some()
}

fn is_message(mut bytes: &[u8]) -> bool {
    while !bytes.is_empty() {
        if take_field(&mut bytes).is_none() {
            return false;
        }
    }
    true
}

fn take_field<'a>(rest: &mut &'a [u8]) -> Option<Field<'a>> {
    let key = take_varint(rest).filter(|key| key >> 3 > 0)?;
    let little_endian = |bytes: &[u8]| bytes.iter().rfold(0, |number, &byte| number << 8 | u64::from(byte));
    Some(match key & 7 {
        0 => Field::Number(take_varint(rest)?),
        1 => Field::Number(little_endian(rest.split_off(..8)?)),
        2 => {
            let length = take_varint(rest)?.min(rest.len() as u64);
            Field::Bytes(rest.split_off(..length as usize)?)
        }
        5 => Field::Number(little_endian(rest.split_off(..4)?)),
        _ => return None,
    })
}

fn take_varint(rest: &mut &[u8]) -> Option<u64> {
    let length = rest.iter().take(10).position(u8::is_ascii)? + 1;
    Some(rest.split_off(..length)?.iter().rfold(0, |number, &byte| number << 7 | u64::from(byte & 0x7f)))
}
