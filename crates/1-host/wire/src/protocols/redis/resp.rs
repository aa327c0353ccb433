//! The values that commands and replies are made of.

use crate::decimal;
use crate::parser::{Head, Step};

pub(super) const COMMAND_BYTES_MAX: u64 = 64;

/// The number on a value's first line, which is `None` for a null, and the line's length.
pub(super) fn counted_line(bytes: &[u8]) -> Result<(Option<u64>, usize), Step> {
    let digits = bytes[1..].iter().take(12).take_while(|byte| byte.is_ascii_digit() || **byte == b'-').count();
    match (&bytes[1..=digits], &bytes[1 + digits..]) {
        (_, [] | [b'\r']) => Err(Step::NeedMore),
        (b"-1", [b'\r', b'\n', ..]) => Ok((None, digits + 3)),
        (number, [b'\r', b'\n', ..]) => Ok((Some(decimal(number).ok_or(Step::Invalid)?), digits + 3)),
        _ => Err(Step::Invalid),
    }
}

/// The count on the line of this kind that begins at `offset`, and where the line ends.
pub(super) fn line_at(bytes: &[u8], offset: usize, kind: u8) -> Result<(u64, usize), Step> {
    match bytes.get(offset) {
        None => Err(Step::NeedMore),
        Some(first) if *first == kind => match counted_line(&bytes[offset..])? {
            (Some(count @ 1..), length) => Ok((count, offset + length)),
            _ => Err(Step::Invalid),
        },
        Some(_) => Err(Step::Invalid),
    }
}

/// The short word that begins at `offset`, and where its line ends.
pub(super) fn word_at(bytes: &[u8], offset: usize) -> Result<(&[u8], usize), Step> {
    let (length, offset) = line_at(bytes, offset, b'$')?;
    if length > COMMAND_BYTES_MAX {
        return Err(Step::Invalid);
    }
    let end = offset + length as usize;
    Ok((bytes.get(offset..end).ok_or(Step::NeedMore)?, end + 2))
}

/// A command's number of words, its first word, and its length up to the end of that word's line.
pub(super) fn command(bytes: &[u8]) -> Result<(u64, &[u8], usize), Step> {
    let (words, offset) = line_at(bytes, 0, b'*')?;
    word_at(bytes, offset).map(|(word, end)| (words, word, end))
}

/// A string's or an integer's text.
pub(super) fn content(value: &[u8]) -> &[u8] {
    match value[0] {
        b'$' => memchr::memchr(b'\n', value).map_or(&[], |end| &value[end..]),
        b':' => value,
        _ => &[],
    }
}

/// A value's own length, and how many values it holds.
pub(super) fn value(head: &Head) -> Result<(u64, u64), Step> {
    let kind = head.bytes[0];
    if b"+-:_#,(".contains(&kind) {
        let end = memchr::memchr(b'\n', head.bytes).or(head.cut.then_some(head.bytes.len()));
        return Ok((end.ok_or(Step::NeedMore)? as u64 + 1, 0));
    }
    let (count, line) = counted_line(head.bytes)?;
    let line = line as u64;
    match (kind, count.unwrap_or(0)) {
        (b'$' | b'!' | b'=', _) => Ok((line + count.map_or(0, |count| count + 2), 0)),
        (b'*' | b'~' | b'>', count) => Ok((line, count)),
        (b'%', count) => Ok((line, 2 * count)),
        // Attributes stand before the value that they describe.
        (b'|', count) => Ok((line, 2 * count + 1)),
        _ => Err(Step::Invalid),
    }
}
