//! GraphQL has one route, and answers 200 when it fails. Its operation and its errors are in the bodies' JSON.

use reqpath_records::Outcome;

use crate::names::Subject;
use crate::{Call, Names, Role};

const KEY_BYTES_MAX: usize = 16;
/// A query's name is near its start.
const VALUE_BYTES_MAX: usize = 160;

pub(crate) fn is_endpoint(target: &[u8]) -> bool {
    let path = &target[..memchr::memchr(b'?', target).unwrap_or(target.len())];
    path.ends_with(b"/query")
        || path.split(|byte| *byte == b'/').any(|part| part.starts_with(b"graphql") || part == b"gql")
}

#[derive(Default)]
pub(super) struct Graphql {
    /// By role.
    members: [Members; 2],
    is_confirmed: bool,
    is_named: bool,
    has_errors: bool,
    has_data: bool,
}

impl Graphql {
    pub fn new(target: &[u8], call: &mut Call, names: &mut Names) -> Self {
        let mut parameters = target.split(|byte| b"?&".contains(byte));
        let is_named =
            parameters.find_map(|it| it.strip_prefix(b"operationName=")).is_some_and(|it| name(it, call, names));
        Graphql { is_named, is_confirmed: is_named, ..Graphql::default() }
    }

    pub fn read(&mut self, role: Role, bytes: &[u8], call: &mut Call, names: &mut Names) {
        if if role == Role::Client { self.is_named } else { !self.is_confirmed || call.status != 200 } {
            return;
        }
        self.members[role as usize].read(bytes, |key, value| match (role, key, value) {
            (Role::Client, b"operationName" | b"query", [b'"', text @ ..]) if !self.is_named => {
                let operation = if key == b"query" { operation_in(text) } else { Some(text) };
                self.is_confirmed |= operation.is_some();
                self.is_named = operation.is_some_and(|operation| name(operation, call, names));
            }
            (Role::Server, b"errors", [b'[', b'{', ..]) => self.has_errors = true,
            (Role::Server, b"data", _) => self.has_data = true,
            _ => {}
        });
        // Without `data`, the request was found faulty before it ran (the specification, section 7.1).
        match (self.has_errors, self.has_data) {
            (true, true) => call.fail(call.status, Outcome::Error),
            (true, false) => call.outcome = Some(Outcome::Rejected),
            (false, _) => {}
        }
    }
}

fn is_in_name(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || *byte == b'_'
}

fn name(operation: &[u8], call: &mut Call, names: &mut Names) -> bool {
    let is_name = !operation.is_empty() && operation.iter().all(is_in_name);
    if is_name {
        call.method = names.of(call.method.as_str(), Subject::GraphqlOperation, operation);
    }
    is_name
}

/// The name of the operation that a document begins with, which is empty if it has none.
fn operation_in(document: &[u8]) -> Option<&[u8]> {
    let word = |text: &[u8]| text.iter().position(|byte| !is_in_name(byte));
    let document = document.trim_ascii_start();
    match document.split_at(word(document)?) {
        (b"query" | b"mutation" | b"subscription", rest) => {
            rest.trim_ascii_start().get(..word(rest.trim_ascii_start())?)
        }
        (b"fragment", _) | ([], [b'{', ..]) => Some(&[]),
        _ => None,
    }
}

/// Finds the members of a passing JSON object, or of each in a list.
#[derive(Default)]
struct Members {
    /// How many objects are open, and lists inside them.
    depth: u32,
    is_in_string: bool,
    is_escaped: bool,
    is_in_value: bool,
    key: Vec<u8>,
    value: Vec<u8>,
}

impl Members {
    /// Gives each key with the start of its value. There a string has no closing quote, and a space for each escape.
    fn read(&mut self, bytes: &[u8], mut found: impl FnMut(&[u8], &[u8])) {
        for &byte in bytes {
            let kept = match byte {
                _ if std::mem::take(&mut self.is_escaped) => Some(b' '),
                b'\\' if self.is_in_string => {
                    self.is_escaped = true;
                    None
                }
                b'"' => {
                    self.is_in_string = !self.is_in_string;
                    (self.is_in_string && self.is_in_value).then_some(byte)
                }
                _ if self.is_in_string => Some(byte),
                b':' if self.depth == 1 => {
                    self.is_in_value = true;
                    None
                }
                b',' | b'}' if self.depth == 1 => {
                    found(&self.key, &self.value);
                    self.key.clear();
                    self.value.clear();
                    (self.is_in_value, self.depth) = (false, u32::from(byte == b','));
                    None
                }
                _ => {
                    let opens = byte == b'{' || (byte == b'[' && self.depth > 0);
                    let closes = b"]}".contains(&byte) && self.depth > 1;
                    self.depth = self.depth.saturating_add(opens.into()) - u32::from(closes);
                    (self.is_in_value && !byte.is_ascii_whitespace()).then_some(byte)
                }
            };
            let (text, limit) =
                if self.is_in_value { (&mut self.value, VALUE_BYTES_MAX) } else { (&mut self.key, KEY_BYTES_MAX) };
            text.extend(kept.filter(|_| text.len() < limit));
        }
    }
}
