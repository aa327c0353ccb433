//! The two sides of a queue: `send TOPIC` at a producer, and `process TOPIC` at a consumer.

use reqpath_records::Exchange;

use crate::calls::Calls;
use crate::names::Subject;
use crate::{Call, Position, Role};

/// How much of a message its key is made from, besides its size.
pub(crate) const KEYED_BYTES: u64 = 1024;
/// A consumer may be given any number of messages ahead. Later ones are not followed to their acknowledgement.
pub(crate) const AWAITED_MAX: usize = 2048;
/// With this many calls open on a connection, the further messages of a batch get no span.
pub(crate) const SENDS_MAX: usize = 8192;

impl Calls<'_> {
    /// One that the broker does not confirm has a span only at its producer, and ends with its last byte and no outcome.
    pub fn begin_send(&mut self, topic: &[u8], is_confirmed: bool, at: Position) -> &mut Call {
        let method = self.findings.names.of("send", Subject::Topic, topic);
        let call = self.begin(method, at);
        (call.exchange, call.for_server) = (Exchange::Send, is_confirmed);
        call
    }

    /// It has a span only at its consumer, which is the connection's client.
    pub fn begin_process(&mut self, topic: &[u8], at: Position) -> &mut Call {
        let method = self.findings.names.of("process", Subject::Topic, topic);
        let call = self.begin(method, at);
        (call.exchange, call.for_server) = (Exchange::Process, false);
        call
    }

    /// `start` is as much of a message of this size as is in view. `route` is a hash of where it was sent.
    pub fn read_message(&mut self, index: usize, route: u64, start: &[u8], bytes: u64) {
        self.search_in(index, Role::Client, |scanner| scanner.body(start));
        self.key_message(index, route, start, bytes);
    }

    /// The same, without a search for its values.
    pub fn key_message(&mut self, index: usize, route: u64, start: &[u8], bytes: u64) {
        let keyed = start.get(..bytes.min(KEYED_BYTES) as usize);
        self.open[index].message_key = self
            .findings
            .hash_key
            .zip(keyed)
            .map(|(key, keyed)| key.of_parts(&[&route.to_le_bytes(), &bytes.to_le_bytes(), keyed]));
    }
}
