//! The values of an executed statement's parameters.
//!
//! Their number is in the reply to a PREPARE that may not have been seen, so it is taken to be the one with which the
//! packet adds up.

use super::little_endian;
use crate::values::Scanner;

const PARAMETERS_MAX: usize = 32;
const TYPES_FOLLOW: u8 = 1;

enum Parameter<'a> {
    Integer(&'a [u8]),
    Text(&'a [u8]),
    Other,
}

/// `bytes` follow the statement's id, flags and count of iterations.
pub(super) fn scan(bytes: &[u8], scanner: &mut Scanner) {
    let mut note = |parameter| match parameter {
        Parameter::Integer(bytes) => scanner.number(
            u64::from(little_endian(bytes, 4..8)) << 32 | u64::from(little_endian(bytes, 0..bytes.len().min(4))),
        ),
        Parameter::Text(bytes) => scanner.field(bytes),
        Parameter::Other => {}
    };
    match ((1..=PARAMETERS_MAX).find(|count| walk(bytes, *count, &mut |_| {}).is_some()), bytes) {
        (Some(count), _) => _ = walk(bytes, count, &mut note),
        // The types were sent with an earlier execution. Ids are most often all that such a statement takes.
        (None, [0, 0, values @ ..]) if values.len() % 4 == 0 && values.ends_with(&[0]) => {
            values.chunks(4).for_each(|value| note(Parameter::Integer(value)));
        }
        (None, _) => scanner.text(bytes),
    }
}

fn walk<'a>(mut bytes: &'a [u8], count: usize, note: &mut impl FnMut(Parameter<'a>)) -> Option<()> {
    let nulls = bytes.split_off(..count.div_ceil(8))?;
    bytes.split_off_first().filter(|flag| **flag == TYPES_FOLLOW)?;
    for (index, kind) in bytes.split_off(..2 * count)?.chunks(2).enumerate() {
        let integer = |bytes: &mut &'a [u8], length: usize| bytes.split_off(..length).map(Parameter::Integer);
        note(match (kind[0], kind[1] & 0x7f) {
            (_, 1..) => return None,
            _ if nulls[index / 8] >> (index % 8) & 1 == 1 => Parameter::Other,
            (1, _) => integer(&mut bytes, 1)?,
            (2 | 13, _) => integer(&mut bytes, 2)?,
            (3 | 9, _) => integer(&mut bytes, 4)?,
            (8, _) => integer(&mut bytes, 8)?,
            // Floats, then times.
            (4, _) => bytes.split_off(..4).map(|_| Parameter::Other)?,
            (5, _) => bytes.split_off(..8).map(|_| Parameter::Other)?,
            (7 | 10..=12, _) => take_counted(&mut bytes).map(|_| Parameter::Other)?,
            _ => Parameter::Text(take_counted(&mut bytes)?),
        });
    }
    bytes.is_empty().then_some(())
}

/// A string after its length, as in a text row.
pub(super) fn take_counted<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = match *rest.split_off_first()? {
        0xfb => 0,
        0xfc => little_endian(rest.split_off(..2)?, 0..2) as usize,
        short => short.into(),
    };
    rest.split_off(..length)
}
