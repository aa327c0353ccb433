//! The start of a GraphQL document (the specification, section 2). Text that people type may begin with the same words.

pub(super) fn is_in_name(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || *byte == b'_'
}

/// Names, and single bytes of punctuation.
fn tokens(mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = match text {
            [b'#', ..] => memchr::memchr2(b'\n', b'\r', text)?,
            _ => text.iter().take_while(|byte| is_in_name(byte)).count().max(1),
        };
        text.split_off(..length)
    })
    .filter(|token| !b"#, \t\r\n".contains(&token[0]))
}

/// The name of the operation that a document begins with, which is empty if it has none. `None` for other text.
pub(super) fn operation_in(text: &[u8]) -> Option<&[u8]> {
    const TOKENS_MAX: usize = 16;
    let tokens = Vec::from_iter(tokens(text).take(TOKENS_MAX));
    let (name, mut rest): (&[u8], _) = match &tokens[..] {
        [b"fragment", _, b"on", _, rest @ ..] => (b"", rest),
        [b"query" | b"mutation" | b"subscription", name, rest @ ..] if is_in_name(&name[0]) => (name, rest),
        [b"query" | b"mutation" | b"subscription", rest @ ..] | rest @ [b"{", ..] => (b"", rest),
        _ => return None,
    };
    loop {
        rest = match rest {
            [b"{", field, ..] => return (is_in_name(&field[0]) || *field == b".").then_some(name),
            [b"(", b"$", _, b":", ..] | [b"@", _, b"(", _, b":", ..] => return Some(name),
            [b"@", _, rest @ ..] => rest,
            _ => return None,
        };
    }
}
