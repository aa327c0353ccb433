//! Ids as people paste them from a log.

/// How the names of the fields and headers that hold ids end.
const NAME_ENDINGS: [&str; 7] = ["id", "traceparent", "b3", "ray", "context", "ip", "for"];
const QUOTES: [char; 4] = ['"', '\'', '`', '\\'];
const LAYERS_MAX: usize = 32;
const ULID_LENGTH: usize = 26;

/// The text itself, and whatever else a host may have seen of it.
pub(crate) fn spellings(text: &str) -> Vec<String> {
    let id = bare(text);
    let mut spellings = Vec::from_iter(layers(text).chain([text]).map(str::to_owned));
    let is_crockford = |letter: char| letter.is_ascii_alphanumeric() && !"ILOUilou".contains(letter);
    if id.len() == ULID_LENGTH && id.starts_with('0') && id.chars().all(is_crockford) {
        spellings.extend([id.to_ascii_uppercase(), id.to_ascii_lowercase()]);
    }
    spellings
}

/// Without its field's name, quotes, brackets and the punctuation after it, or out of the address of a trace.
pub(crate) fn bare(text: &str) -> &str {
    layers(text).last().unwrap_or(text)
}

fn layers(text: &str) -> impl Iterator<Item = &str> {
    let peeled = std::iter::successors(Some(text.trim()), |text| peel(text).map(str::trim).filter(|it| !it.is_empty()));
    peeled.take(LAYERS_MAX)
}

fn peel(text: &str) -> Option<&str> {
    let inside = |(open, close): (char, char)| text.strip_prefix(open)?.strip_suffix(close);
    in_address(text)
        .or_else(|| text.strip_suffix([',', ';', '.']))
        .or_else(|| [('[', ']'), ('{', '}'), ('(', ')'), ('<', '>')].into_iter().find_map(inside))
        .or_else(|| value_of_field(text))
        .or_else(|| text.strip_prefix(QUOTES))
        .or_else(|| text.strip_suffix(QUOTES))
}

fn in_address(text: &str) -> Option<&str> {
    let (_, rest) = text.split_once("/trace/").or_else(|| text.split_once("/traces/"))?;
    rest.split(|letter: char| !letter.is_ascii_hexdigit()).next().filter(|id| id.len() == 32)
}

/// `order:7`, `shard=7` and Base64's padding may be an id's own, so they stay.
fn value_of_field(text: &str) -> Option<&str> {
    let (written, value) = text.split_once([':', '='])?;
    let name = written.trim_end().trim_matches(QUOTES).to_ascii_lowercase();
    let is_name = name.starts_with(|first: char| first.is_ascii_alphabetic())
        && name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_. ".contains(letter));
    let is_set_apart = written.trim_end().ends_with(QUOTES) || value.starts_with(' ') || value.starts_with(QUOTES);
    // Many ids have a prefix and a colon of their own, such as `paid:7`.
    let is_assigned = match text[written.len()..].starts_with('=') {
        true => NAME_ENDINGS.iter().any(|ending| name.ends_with(ending)),
        false => written.ends_with("Id") || name.rsplit(['-', '_', '.', ' ']).next().is_some_and(is_word_for_an_id),
    };
    let is_padding = value.trim_matches(QUOTES).trim_matches('=').is_empty();
    (is_name && !is_padding && (is_set_apart || is_assigned)).then_some(value)
}

fn is_word_for_an_id(word: &str) -> bool {
    ["id", "reqid", "requestid", "traceid", "correlationid", "traceparent"].contains(&word)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_surrounds_an_id_is_taken_off() {
        for form in [
            "X-Request-Id: \"@\"",
            "\"request_id\": \"@\",",
            "{\"requestId\":\"@\"}",
            r#"\"request_id\":\"@\""#,
            "request_id=@",
            "request_id:@",
            "{orderId:@}",
            "X-Request-ID:@",
            "[trace.id=@]",
            "@,",
            "{@}",
            " '@' ",
        ] {
            for id in
                ["req-7", "order:7", "paid:7", "shard=7", "aGVsbGid==", "aGVsbid=", "fe80::1", "1799150000123:7", "é"]
            {
                assert_eq!(bare(&form.replace('@', id)), id, "{form}");
            }
        }
    }
}
