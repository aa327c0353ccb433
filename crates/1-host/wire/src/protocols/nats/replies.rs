//! Which of a connection's subjects are for replies, and which of its messages will get one.

use memchr::memmem::find;
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

const INBOX: &[u8] = b"_INBOX";
const ACKNOWLEDGEMENT: &[u8] = b"$JS.ACK.";
/// Of the random token that every client library puts after its inbox's prefix.
const NUID_BYTES: usize = 22;
const KNOWN_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Replies {
    /// Hashes of the inboxes with a prefix of their own that requests have named, and of the consumers that acknowledge.
    /// The newer generation is first.
    known: [FxHashSet<u64>; 2],
}

fn tokens(subject: &[u8]) -> impl Iterator<Item = &[u8]> {
    subject.split(|byte| *byte == b'.')
}

fn has_nuid(subject: &[u8]) -> bool {
    tokens(subject).any(|token| token.len() == NUID_BYTES && token.iter().all(u8::is_ascii_alphanumeric))
}

/// In an acknowledgement's subject. Its longer form begins with a domain and an account.
fn consumer(subject: &[u8]) -> Option<&[u8]> {
    tokens(subject).nth(if tokens(subject).count() >= 11 { 5 } else { 3 })
}

impl Replies {
    /// For a message that names this subject for its reply.
    pub fn expect(&mut self, reply_to: &[u8]) -> bool {
        if reply_to.starts_with(ACKNOWLEDGEMENT) {
            return self.knows(consumer(reply_to));
        }
        reply_to.starts_with(INBOX) || has_nuid(reply_to).then(|| self.learn(reply_to)).is_some()
    }

    /// Says whether a message is a reply.
    pub fn see(&mut self, subject: &[u8], payload: &[u8]) -> bool {
        if subject.starts_with(ACKNOWLEDGEMENT) {
            consumer(subject).into_iter().for_each(|name| self.learn(name));
            return true;
        }
        let is_reply = subject.starts_with(INBOX) || self.knows(Some(subject));
        // A client makes its consumer, or asks about it, before the first delivery.
        if is_reply && find(payload, br#""ack_policy":"explicit""#).is_some() {
            let name = find(payload, br#""name":""#).and_then(|at| payload[at..].split(|byte| *byte == b'"').nth(3));
            name.into_iter().for_each(|name| self.learn(name));
        }
        is_reply
    }

    fn knows(&self, name: Option<&[u8]>) -> bool {
        name.map(xxh3_64).is_some_and(|hash| self.known.iter().any(|generation| generation.contains(&hash)))
    }

    fn learn(&mut self, name: &[u8]) {
        if self.known[0].len() >= KNOWN_MAX {
            self.known[1] = std::mem::take(&mut self.known[0]);
        }
        self.known[0].insert(xxh3_64(name));
    }

    pub fn heap_bytes(&self) -> usize {
        self.known.iter().map(|generation| generation.capacity() * size_of::<u64>()).sum()
    }
}
