//! Holds what processes have passed through TLS, until the packets of their connections are handled.

use foldhash::{HashMap, HashSet};
use reqpath_probe::{Action, Event};
use reqpath_records::SECOND_NS;
use reqpath_wire::Plaintext;

use super::SocketId;
use crate::identity::Actor;

/// Beyond this only sizes are kept, which costs calls their names. Those are bounded by the events that may wait.
const WAITING_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Holder {
    Socket(SocketId),
    /// By process and address. It holds a record until that is whole, and its socket is known.
    Cipher(u32, u64),
}

#[derive(Default)]
pub(crate) struct Plaintexts {
    /// The processes whose TLS is read.
    pub readers: HashSet<u32>,
    /// Those that have been seen to use TLS since this was last emptied.
    pub users: HashSet<Actor>,
    /// How many have lost all of their bytes here.
    pub cut_texts: u64,
    /// With the time of the newest.
    waiting: HashMap<Holder, (Vec<Plaintext>, i64)>,
    waiting_bytes: usize,
}

impl Plaintexts {
    pub(super) fn handle(&mut self, event: &Event, payload: &[u8]) {
        let cipher = Holder::Cipher(event.pid, event.task);
        if event.action == Action::Tie {
            let texts = self.take_from(cipher).into_iter();
            for text in texts.filter(|text| u64::from(text.offset) >= event.parent) {
                let text = Plaintext { offset: event.seq.wrapping_add(text.offset), socket_seq: event.ack, ..text };
                self.push(Holder::Socket(event.socket), text, event);
            }
            return;
        }
        self.cut_texts += u64::from(self.waiting_bytes >= WAITING_BYTES_MAX);
        let kept = if self.waiting_bytes < WAITING_BYTES_MAX { payload.len().min(event.len as usize) } else { 0 };
        let text = Plaintext {
            is_written: event.action != Action::Decrypt,
            offset: event.seq,
            len: event.len,
            bytes: payload[..kept].into(),
            socket_seq: event.ack,
            ends_record: event.parent == 1,
        };
        if event.action != Action::Seal {
            return self.push(Holder::Socket(event.socket), text, event);
        }
        // Another cipher had this address.
        if event.seq == 0 {
            self.take_from(cipher);
        }
        let text = self.join_parts(cipher, text);
        self.push(
            if text.ends_record && event.socket != 0 { Holder::Socket(event.socket) } else { cipher },
            text,
            event,
        );
    }

    fn join_parts(&mut self, cipher: Holder, part: Plaintext) -> Plaintext {
        let is_start =
            |start: &mut Plaintext| !start.ends_record && start.offset.wrapping_add(start.len) == part.offset;
        let Some(start) = self.waiting.get_mut(&cipher).and_then(|(texts, _)| texts.pop_if(is_start)) else {
            return part;
        };
        self.waiting_bytes -= start.heap_bytes();
        let more = if start.bytes.len() == start.len as usize { &part.bytes[..] } else { &[] };
        let bytes = [&start.bytes, more].concat().into();
        Plaintext { len: start.len + part.len, bytes, ends_record: part.ends_record, ..start }
    }

    fn push(&mut self, holder: Holder, text: Plaintext, event: &Event) {
        self.waiting_bytes += text.heap_bytes();
        let (texts, newest_ns) = self.waiting.entry(holder).or_default();
        texts.push(text);
        *newest_ns = event.time_ns;
    }

    pub fn take(&mut self, socket: SocketId) -> Vec<Plaintext> {
        self.take_from(Holder::Socket(socket))
    }

    fn take_from(&mut self, holder: Holder) -> Vec<Plaintext> {
        let (texts, _) = self.waiting.remove(&holder).unwrap_or_default();
        self.waiting_bytes -= texts.iter().map(Plaintext::heap_bytes).sum::<usize>();
        texts
    }

    /// Those of sockets that have no connection in view, such as one on a port that is not watched.
    pub(super) fn forget_unclaimed(&mut self, handled_ns: i64) {
        let is_old = |texts: &[Plaintext], newest_ns: i64| {
            newest_ns < handled_ns.saturating_sub(SECOND_NS) || texts.len() > 1 << 16
        };
        for (_, (texts, _)) in self.waiting.extract_if(|_, (texts, newest_ns)| is_old(texts, *newest_ns)) {
            self.waiting_bytes -= texts.iter().map(Plaintext::heap_bytes).sum::<usize>();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_wait_for_their_socket_and_those_sent_before_it_was_known_are_left_out() {
        let mut texts = Plaintexts::default();
        let mut seal = |seq, bytes: &[u8], is_last: bool| {
            let (len, parent) = (bytes.len() as u32, is_last.into());
            texts.handle(&Event { action: Action::Seal, task: 9, seq, len, parent, ..Event::default() }, bytes);
        };
        seal(4, b"another's", true);
        seal(0, b"sent", true);
        seal(4, b"pi", false);
        seal(6, b"ng", true);
        assert!(texts.take(7).is_empty());
        let tie = Event { action: Action::Tie, task: 9, parent: 4, socket: 7, seq: 100, ack: 55, ..Event::default() };
        texts.handle(&tie, &[]);
        let found = Vec::from_iter(texts.take(7).into_iter().map(|it| (it.offset, it.socket_seq, it.bytes.into_vec())));
        assert_eq!((found, texts.waiting_bytes), (vec![(104, 55, b"ping".to_vec())], 0));
    }
}
