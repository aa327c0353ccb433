//! The values of an executed statement's parameters, and a query's attributes.
//!
//! The number of parameters is in the reply to a PREPARE that may not have been seen, so it is taken to be the one with which the
//! packet adds up.

use crate::little_endian;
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
        let is_null = nulls[index / 8] >> (index % 8) & 1 == 1;
        note(take_value(&mut bytes, kind, is_null)?);
    }
    bytes.is_empty().then_some(())
}

fn take_value<'a>(bytes: &mut &'a [u8], kind: &[u8], is_null: bool) -> Option<Parameter<'a>> {
    match (kind[0], kind[1] & 0x7f) {
        (_, 1..) => None,
        _ if is_null => Some(Parameter::Other),
        (1, _) => bytes.split_off(..1).map(Parameter::Integer),
        (2 | 13, _) => bytes.split_off(..2).map(Parameter::Integer),
        (3 | 9, _) => bytes.split_off(..4).map(Parameter::Integer),
        (8, _) => bytes.split_off(..8).map(Parameter::Integer),
        // Floats, then times.
        (4, _) => bytes.split_off(..4).map(|_| Parameter::Other),
        (5, _) => bytes.split_off(..8).map(|_| Parameter::Other),
        (7 | 10..=12, _) => take_counted(bytes).map(|_| Parameter::Other),
        _ => take_counted(bytes).map(Parameter::Text),
    }
}

/// A query's text. MySQL 8 puts attributes before it: their number, then a 1, which no text has in that place.
pub(super) fn after_attributes(query: &[u8]) -> &[u8] {
    let [count, 1, rest @ ..] = query else { return query };
    let (count, mut rest) = (usize::from(*count), rest);
    let mut skip = || {
        let nulls = rest.split_off(..count.div_ceil(8) + usize::from(count > 0))?;
        let named = |_| rest.split_off(..2).filter(|_| take_counted(&mut rest).is_some());
        let kinds: Vec<_> = (0..count).map(named).collect::<Option<_>>()?;
        (0..count).try_for_each(|at| take_value(&mut rest, kinds[at], nulls[at / 8] >> (at % 8) & 1 == 1).map(drop))
    };
    if skip().is_some() { rest } else { &[] }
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
