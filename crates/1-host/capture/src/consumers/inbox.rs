//! Notices a consumer that has stopped reading. If its messages await nothing, the wire looks just as it did, since the
//! kernel goes on taking them. Only its socket shows that they pile up.

use reqpath_records::Span;

use crate::identity::Pair;

/// About a second. One that reads is seldom found with unread bytes, and hardly ever with more of them each time.
const LOOKS_MIN: u8 = 4;

#[derive(Default)]
pub(super) struct Inbox {
    /// The connection of a message that may be unread.
    pair: Option<Pair>,
    unread_bytes: u32,
    /// How many looks in a row have found no fewer.
    looks: u8,
}

impl Inbox {
    pub fn deliver(&mut self, message: &Span) {
        if message.resp_bytes == 0 {
            self.pair.get_or_insert(Pair { client: message.local, server: message.peer, syn_seq: None });
        }
    }

    /// A look that finds out nothing ends the suspicion, as the socket may be gone.
    pub fn look(&mut self, unread_bytes: impl FnOnce(Pair) -> Option<u32>) {
        *self = match self.pair.and_then(unread_bytes) {
            Some(bytes @ 1..) if bytes >= self.unread_bytes => {
                Inbox { unread_bytes: bytes, looks: self.looks.saturating_add(1), ..*self }
            }
            _ => Inbox::default(),
        };
    }

    pub fn is_stalled(&self) -> bool {
        self.looks >= LOOKS_MIN
    }
}
