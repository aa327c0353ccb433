//! What a path's segment is, from its spelling alone.
//!
//! The lists hold the words that routes are made of. They leave out given names, and words for health, faith and the
//! like, which would say something about the person who looks them up.

use std::sync::LazyLock;

use rustc_hash::{FxHashMap, FxHashSet};

const SEGMENT_BYTES_MAX: usize = 40;
/// Shorter words run together by chance.
const JOINED_BYTES_MIN: usize = 3;

/// Words that are routes even among values, as in `/users/search`.
const ACTIONS: &str = include_str!("actions.txt");
const COMMON: &str = include_str!("common.txt");

/// What follows these is most often a person's name.
const OWNERS: &str = "account author by channel contact customer email employee friend greet handle hello inbox \
    mailbox member name nick owner patient people person player profile seller student subscriber u user username";
/// What follows these, or any plural, is most often a value.
const COLLECTIONS: &str = "blog category file find for from group home key lookup of org q query room search tag team tenant to topic wall wiki";
const PREFIXES: [&str; 4] = ["api", "apis", "rest", "rpc"];
const NUMBERED_WORDS: [&str; 7] = ["oauth2", "s3", "ec2", "k8s", "2fa", "b2b", "i18n"];

/// In order of doubt.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    Action,
    Common,
    Unknown,
    Value,
}

/// What a segment comes after.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Follows {
    Nothing,
    /// Such as `api` or `v2`.
    Prefix,
    Owner,
    Collection,
    Other,
}

fn table<T: Copy>(lists: &[(&'static str, T)]) -> FxHashMap<&'static [u8], T> {
    let entries = |(list, entry): (&'static str, T)| list.split_whitespace().map(move |word| (word.as_bytes(), entry));
    lists.iter().copied().flat_map(entries).collect()
}

static CLASSES: LazyLock<FxHashMap<&[u8], Class>> =
    LazyLock::new(|| table(&[(COMMON, Class::Common), (ACTIONS, Class::Action)]));
/// People's names that are words of the dictionary, such as `raven`, or that words spell by chance, such as `carroll`.
static NAMES: LazyLock<FxHashSet<&[u8]>> =
    LazyLock::new(|| include_str!("names.txt").split_whitespace().map(str::as_bytes).collect());
static LEADS: LazyLock<FxHashMap<&[u8], Follows>> =
    LazyLock::new(|| table(&[(OWNERS, Follows::Owner), (COLLECTIONS, Follows::Collection)]));

pub(crate) fn classify(segment: &[u8]) -> Class {
    match segment {
        [] => Class::Action,
        _ if is_version(segment) || NUMBERED_WORDS.iter().any(|word| word.as_bytes() == segment) => Class::Action,
        [b'a'..=b'z' | b'-' | b'_'] => Class::Common,
        _ if !is_wordlike(segment) => Class::Value,
        _ => words(segment).map(|word| lowered(word, class_of)).max().unwrap_or(Class::Value),
    }
}

pub(crate) fn follows(literal: &str) -> Follows {
    if PREFIXES.contains(&literal) || is_version(literal.as_bytes()) {
        return Follows::Prefix;
    }
    let lead = |word: &[u8]| match (LEADS.get(word), word.strip_suffix(b"s")) {
        (Some(follows), _) => *follows,
        (None, Some(singular)) => LEADS.get(singular).copied().unwrap_or(Follows::Collection),
        (None, None) => Follows::Other,
    };
    words(literal.as_bytes()).last().map_or(Follows::Other, |word| lowered(word, lead))
}

/// `v2`, `v1.1` or `v1beta1`.
fn is_version(segment: &[u8]) -> bool {
    let [b'v', b'0'..=b'9', rest @ ..] = segment else { return false };
    let rest = ["alpha", "beta", "."].iter().find_map(|stage| rest.strip_prefix(stage.as_bytes())).unwrap_or(rest);
    matches!(rest, [] | [b'0'..=b'9'])
}

/// `orders`, `line-items`, `getUser`, `index.html` or `shop.v1.Cart`.
fn is_wordlike(segment: &[u8]) -> bool {
    let is_plain = |part: &[u8]| part.iter().all(u8::is_ascii_alphabetic) || is_version(part);
    // A random token changes case about every other letter; camel case does so once a word.
    let is_scrambled = || segment.iter().filter(|byte| byte.is_ascii_uppercase()).count() * 3 > segment.len().max(6);
    segment.len() <= SEGMENT_BYTES_MAX && segment.split(is_separator).all(is_plain) && !is_scrambled()
}

fn is_separator(byte: &u8) -> bool {
    matches!(byte, b'-' | b'_' | b'.' | b':')
}

pub(crate) fn words(segment: &[u8]) -> impl Iterator<Item = &[u8]> {
    segment.split(is_separator).flat_map(|part| part.chunk_by(|a, b| a.is_ascii_uppercase() || !b.is_ascii_uppercase()))
}

pub(super) fn lowered<T>(word: &[u8], take: impl FnOnce(&[u8]) -> T) -> T {
    let lower = &mut [0; SEGMENT_BYTES_MAX][..word.len()];
    lower.copy_from_slice(word);
    lower.make_ascii_lowercase();
    take(lower)
}

pub(super) fn is_name(word: &[u8]) -> bool {
    NAMES.contains(word)
}

/// Also takes two words that are run together, such as `healthcheck`.
pub(super) fn class_of(word: &[u8]) -> Class {
    if is_name(word) {
        return Class::Unknown;
    }
    let inflected = |word| inflected(word, |stem| CLASSES.get(stem).copied());
    let is_route = |class: Option<Class>| class.is_some_and(|class| class <= Class::Common);
    let is_joined = || {
        let mut halves = (JOINED_BYTES_MIN..=word.len().saturating_sub(JOINED_BYTES_MIN)).map(|at| word.split_at(at));
        word.len() > 2 * JOINED_BYTES_MIN
            && halves.any(|(first, second)| is_route(CLASSES.get(first).copied()) && is_route(inflected(second)))
            && self::inflected(word, |stem| NAMES.get(stem)).is_none()
    };
    inflected(word).or_else(|| (is_version(word) || is_joined()).then_some(Class::Common)).unwrap_or(Class::Unknown)
}

/// Looks up the word, or else its stem.
pub(super) fn inflected<T>(word: &[u8], find: impl Fn(&[u8]) -> Option<T>) -> Option<T> {
    let endings = [("s", ""), ("es", ""), ("ies", "y"), ("ed", ""), ("ed", "e"), ("ing", ""), ("ing", "e")];
    let by_stem = |(ending, restored): (&str, &str)| {
        let stem = word.strip_suffix(ending.as_bytes()).filter(|stem| stem.len() >= JOINED_BYTES_MIN)?;
        let whole = &mut [0; SEGMENT_BYTES_MAX][..stem.len() + restored.len()];
        whole[..stem.len()].copy_from_slice(stem);
        whole[stem.len()..].copy_from_slice(restored.as_bytes());
        find(whole)
    };
    find(word).or_else(|| endings.into_iter().find_map(by_stem))
}
