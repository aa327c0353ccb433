//! Holds what processes have passed through TLS, until the packets of their connections are handled.

use foldhash::{HashMap, HashSet};
use reqpath_probe::{Action, Event};
use reqpath_records::{Instance, SECOND_NS};
use reqpath_wire::Plaintext;

use super::SocketId;

/// Beyond this only sizes are kept, which costs calls their names. Those are bounded by the events that may wait.
const WAITING_BYTES_MAX: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Plaintexts {
    /// The processes whose TLS is read.
    pub readers: HashSet<u32>,
    /// Those that have been seen to use TLS since this was last emptied.
    pub users: HashMap<u32, Instance>,
    /// With the time of the newest.
    waiting: HashMap<SocketId, (Vec<Plaintext>, i64)>,
    waiting_bytes: usize,
}

impl Plaintexts {
    pub(super) fn handle(&mut self, event: &Event, payload: &[u8]) {
        let kept = if self.waiting_bytes < WAITING_BYTES_MAX { payload.len().min(event.len as usize) } else { 0 };
        let text = Plaintext {
            is_written: event.action == Action::Encrypt,
            offset: event.seq,
            len: event.len,
            bytes: payload[..kept].into(),
            socket_seq: event.ack,
            ends_record: event.parent == 1,
        };
        self.waiting_bytes += text.heap_bytes();
        let (texts, newest_ns) = self.waiting.entry(event.socket).or_default();
        texts.push(text);
        *newest_ns = event.time_ns;
    }

    pub fn take(&mut self, socket: SocketId) -> Vec<Plaintext> {
        let (texts, _) = self.waiting.remove(&socket).unwrap_or_default();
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
