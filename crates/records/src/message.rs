//! Whether a `send` and a `process` that share a key can be the two ends of one message.

use crate::{Fingerprint, HashKey, Name, Protocol, Span};

/// The bits of a destination above these tell under which key it was hashed.
const TOPIC_BITS: u32 = 32;

/// What pairing needs of a span.
#[derive(Clone, Copy)]
pub struct MessageEnd {
    method: Name,
    destination: Option<Fingerprint>,
    status: u16,
    is_refused: bool,
    /// An AMQP broker nacks a send that any one of its queues refused, so the others may have it.
    pub is_in_doubt: bool,
    /// A send's answer may be its consumer's, and not the broker's.
    is_relayed: bool,
}

impl HashKey {
    pub fn of_destination(&self, topic: &[u8]) -> Fingerprint {
        let [own, topic] = [self.of_parts(&[b"k"]), self.of_parts(&[b"d", topic])].map(Fingerprint::bits);
        Fingerprint::of(own << TOPIC_BITS | u64::from(topic as u32))
    }
}

impl MessageEnd {
    pub fn of(span: &Span) -> Self {
        let is_turned_down = span.failed() && span.resp_bytes > 0;
        let is_nack = span.facts.protocol == Some(Protocol::Amqp) && span.status == 0;
        MessageEnd {
            method: span.method,
            destination: span.facts.destination,
            status: span.status,
            is_refused: is_turned_down && !is_nack,
            is_in_doubt: is_turned_down && is_nack,
            is_relayed: span.facts.protocol == Some(Protocol::Nats),
        }
    }

    /// For a send.
    pub fn may_reach(&self, process: &MessageEnd) -> bool {
        let was_taken = !self.is_refused || (self.is_relayed && self.status == process.status);
        was_taken && self.may_share_topic(process)
    }

    /// Kafka's keys hold no topic, since one end may not know it.
    fn may_share_topic(&self, other: &MessageEnd) -> bool {
        let topic = |end: &MessageEnd| end.method.as_str().split_once(' ').map(|(_, topic)| topic);
        match self.destination.zip(other.destination) {
            Some((own, others)) if own.bits() >> TOPIC_BITS == others.bits() >> TOPIC_BITS => own == others,
            _ => topic(self).zip(topic(other)).is_none_or(|(own, others)| own == others),
        }
    }
}
