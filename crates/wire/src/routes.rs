//! Turns paths into route templates.
//!
//! A segment that is not a plain word is a variable at once. Words are harder: `/users/alice` looks like
//! `/users/search`. So each place in a tree of paths counts its words, and once it has seen too many, only those that
//! keep coming back stay literal. The counts are Misra-Gries counters, which need fixed room whatever the traffic.

use rustc_hash::FxHashMap;

const VARIABLE: &str = "{id}";
/// Stands for the rest of a path that is too deep, or that the capture cut off.
const REST: &str = "{rest}";

const DEPTH_MAX: usize = 8;
const WORD_BYTES_MAX: usize = 32;
/// How many words a place may be trying out. More keeps rare routes apart, but lets more values into names.
const CANDIDATES_MAX: usize = 16;
const CANDIDATES_AT_ROOT_MAX: usize = 64;
/// A word that gets this far ahead of the others is literal for good.
const PINNED_COUNT: u8 = 8;
const PINNED_MAX: usize = 128;
const PLACES_MAX: usize = 16_384;

#[derive(Default)]
struct Place {
    words: Vec<Word>,
    /// It has seen more words than a set of routes is likely to have.
    crowded: bool,
    variable: Option<Box<Place>>,
}

struct Word {
    text: Box<str>,
    count: u8,
    next: Place,
}

#[derive(Default)]
pub(crate) struct Routes {
    patterns: Vec<String>,
    /// By port, which a caller and its callee agree on more often than on an address, and by the number of segments,
    /// which keeps `/track/summary` apart from the crowd of `/track/{id}/{id}`.
    roots: FxHashMap<(u16, usize), Place>,
    places: usize,
    frozen: bool,
}

impl Routes {
    pub fn new(patterns: &[String]) -> Self {
        Routes { patterns: patterns.to_vec(), ..Routes::default() }
    }

    pub fn frozen(self) -> Self {
        Routes { frozen: true, ..self }
    }

    /// `path` begins with a slash. If it is `cut`, its last segment is incomplete.
    pub fn write_template(&mut self, port: u16, path: &[u8], cut: bool, template: &mut String) {
        if let Some(pattern) = self.patterns.iter().find(|pattern| !cut && matches(pattern, path)) {
            return template.push_str(pattern);
        }
        let root = (port, memchr::memchr_iter(b'/', path).take(DEPTH_MAX).count());
        let root = if self.places < PLACES_MAX || self.roots.contains_key(&root) { root } else { (0, 0) };
        let mut place = self.roots.entry(root).or_insert_with(|| {
            self.places += 1;
            Place::default()
        });
        let mut segments = path[1..].split(|byte| *byte == b'/').enumerate().peekable();
        while let Some((depth, segment)) = segments.next() {
            template.push('/');
            if depth == DEPTH_MAX || (cut && segments.peek().is_none()) {
                return template.push_str(REST);
            }
            let word = as_word(segment);
            if let Some(word) = word.filter(|_| !self.frozen) {
                place.count(word, if depth == 0 { CANDIDATES_AT_ROOT_MAX } else { CANDIDATES_MAX }, &mut self.places);
            }
            if let Some(index) = word.and_then(|word| place.literal(word)) {
                template.push_str(&place.words[index].text);
                place = &mut place.words[index].next;
                continue;
            }
            template.push_str(if segment.is_empty() { "" } else { VARIABLE });
            if place.variable.is_none() && self.places >= PLACES_MAX {
                return template.extend(segments.peek().map(|_| ["/", REST]).into_iter().flatten());
            }
            self.places += usize::from(place.variable.is_none());
            place = place.variable.get_or_insert_default();
        }
    }
}

impl Place {
    fn literal(&self, text: &str) -> Option<usize> {
        self.words.iter().position(|word| *word.text == *text && (!self.crowded || word.count == PINNED_COUNT))
    }

    fn count(&mut self, text: &str, candidates_max: usize, places: &mut usize) {
        let known = self.words.iter().position(|word| *word.text == *text);
        if known.is_some_and(|index| self.words[index].count == PINNED_COUNT) {
            return;
        }
        let pinned = self.words.iter().filter(|word| word.count == PINNED_COUNT).count();
        if let Some(index) = known {
            self.words[index].count += u8::from(pinned < PINNED_MAX);
        } else if self.words.len() - pinned < candidates_max && *places < PLACES_MAX {
            self.words.push(Word { text: text.into(), count: 1, next: Place::default() });
            *places += 1;
        } else {
            self.crowded = true;
            self.words.retain_mut(|word| {
                word.count -= u8::from(word.count < PINNED_COUNT);
                *places -= if word.count == 0 { word.next.size() } else { 0 };
                word.count > 0
            });
        }
    }

    fn size(&self) -> usize {
        1 + self.words.iter().map(|word| &word.next).chain(self.variable.as_deref()).map(Place::size).sum::<usize>()
    }
}

/// A segment that could be part of a route: `orders`, `line-items`, `getUser`, `v2`, `oauth2`, `index.html`.
fn as_word(segment: &[u8]) -> Option<&str> {
    let count = |class: fn(&u8) -> bool| segment.iter().filter(|byte| class(byte)).count();
    let plain = segment.len() <= WORD_BYTES_MAX
        && count(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(byte)) == segment.len();
    let letters = if plain { count(u8::is_ascii_alphabetic) } else { 0 };
    let digits = count(u8::is_ascii_digit);
    let is_version = matches!(segment, [b'v', b'0'..=b'9', ..]) && digits <= 2;
    let numbered =
        digits > 0 && !is_version && (digits > 1 || !NUMBERED_WORDS.iter().any(|word| word.as_bytes() == segment));
    // A random token changes case about every other letter; camel case does so once a word.
    let scrambled = count(u8::is_ascii_uppercase) * 3 > letters.max(6);
    str::from_utf8(segment).ok().filter(|_| letters > 0 && !numbered && !scrambled)
}

const NUMBERED_WORDS: [&str; 6] = ["oauth2", "s3", "ec2", "k8s", "2fa", "b2b"];

fn matches(pattern: &str, path: &[u8]) -> bool {
    let mut segments = path.split(|byte| *byte == b'/');
    let fits = |part: &str| segments.next().is_some_and(|segment| part.starts_with('{') || part.as_bytes() == segment);
    pattern.split('/').all(fits) && segments.next().is_none()
}
