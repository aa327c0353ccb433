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
    known: FxHashSet<u64>,
}

fn tokens(subject: &[u8]) -> impl Iterator<Item = &[u8]> {
    subject.split(|byte| *byte == b'.')
}

fn nuid(subject: &[u8]) -> Option<&[u8]> {
    tokens(subject).find(|token| token.len() == NUID_BYTES && token.iter().all(u8::is_ascii_alphanumeric))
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
        reply_to.starts_with(INBOX) || nuid(reply_to).inspect(|nuid| self.learn(nuid)).is_some()
    }

    /// Says whether a message is a reply.
    pub fn see(&mut self, subject: &[u8], payload: &[u8]) -> bool {
        if subject.starts_with(ACKNOWLEDGEMENT) {
            consumer(subject).into_iter().for_each(|name| self.learn(name));
            return true;
        }
        let is_reply = subject.starts_with(INBOX) || self.knows(nuid(subject));
        // A client makes its consumer, or asks about it, before the first delivery.
        if is_reply && find(payload, br#""ack_policy":"explicit""#).is_some() {
            let name = find(payload, br#""name":""#).and_then(|at| payload[at..].split(|byte| *byte == b'"').nth(3));
            name.into_iter().for_each(|name| self.learn(name));
        }
        is_reply
    }

    fn knows(&self, name: Option<&[u8]>) -> bool {
        name.is_some_and(|name| self.known.contains(&xxh3_64(name)))
    }

    fn learn(&mut self, name: &[u8]) {
        if self.known.len() >= KNOWN_MAX {
            self.known.clear();
        }
        self.known.insert(xxh3_64(name));
    }

    pub fn heap_bytes(&self) -> usize {
        self.known.capacity() * size_of::<u64>()
    }
}
