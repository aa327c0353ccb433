//! TLS, which is never decrypted. Its record headers tell the handshake and the goodbyes from the calls.

use reqpath_records::MILLISECOND_NS;

use crate::alpn::{Alpn, Http2};
use crate::calls::{Calls, QUIET_NS, Stage};
use crate::framer::{Head, Protocol, Step};
use crate::probation::Probation;
use crate::turns::{FULL_PACKET_BYTES, Turns, give_up_as_multiplexed};
use crate::{Call, Role, UNDECIDED_NS_MAX, big_endian};

const HEADER_BYTES: usize = 5;
const RECORD_BYTES_MAX: usize = (1 << 14) + 2048;

const CHANGE_CIPHER_SPEC: u8 = 20;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;

/// TLS 1.3 disguises every record as application data, and adds its true type and a tag of 16 bytes.
const OVERHEAD_BYTES: usize = 17;
const ALERT_BYTES: usize = 2 + OVERHEAD_BYTES;
const FINISHED_BYTES: [usize; 2] = [4 + 32 + OVERHEAD_BYTES, 4 + 48 + OVERHEAD_BYTES];
/// EncryptedExtensions and Finished.
const RESUMED_FLIGHT_RECORDS: u8 = 2;

/// The parts of one request are written closer together than this, or differ in size by more.
const PARTS_APART_NS: i64 = MILLISECOND_NS;
const ALIKE_BYTES: u32 = 4;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    Hello,
    /// The client's next handshake record is the Finished of TLS 1.2.
    CipherChanged,
    /// The client is in its last flight of TLS 1.3, whose latest record ended at this time. The next one is part of
    /// the flight if it begins in the same packet.
    Finishing {
        until_ns: i64,
    },
    /// The server of TLS 1.3 may send session tickets, which look like the first response.
    Tickets {
        /// The size and time of what may have been the first.
        first: Option<(usize, i64)>,
    },
    #[default]
    Talking,
}

#[derive(Default)]
pub(crate) struct Tls {
    phase: Phase,
    alpn: Alpn,
    has_asked: bool,
    /// How many hidden records the server sent before the client's Finished.
    flight_records: u8,
    /// The server's passing record, if it is part of a response: its length, and the pause that ends that response.
    passing: Option<(u64, i64)>,
    turns: Turns,
}

pub(crate) fn sniff(bytes: &[u8], wire_bytes: usize) -> Option<Option<Role>> {
    let length = record_bytes(bytes)?;
    if is_client_hello(bytes) {
        return Some(Some(Role::Client));
    }
    let next_fits = bytes.get(length..).is_none_or(|next| record_bytes(next).is_some());
    (bytes.starts_with(&[APPLICATION_DATA, 3, 3]) && (length == wire_bytes || next_fits)).then_some(None)
}

fn record_bytes(bytes: &[u8]) -> Option<usize> {
    let [CHANGE_CIPHER_SPEC..=APPLICATION_DATA, 3, 0..=4, length @ ..] = bytes.first_chunk::<HEADER_BYTES>()? else {
        return None;
    };
    Some(big_endian(length) as usize).filter(|length| *length <= RECORD_BYTES_MAX).map(|length| HEADER_BYTES + length)
}

fn is_client_hello(bytes: &[u8]) -> bool {
    matches!(bytes, [HANDSHAKE, 3, _, _, _, 1, 0, ..])
}

/// Whether a record is a small one that comes well after an unanswered request, and is as long.
fn is_second_request(first: &Call, length: usize, head: &Head) -> bool {
    let is_alike = first.req_bytes.abs_diff(length as u32) <= ALIKE_BYTES && (length as u64) < FULL_PACKET_BYTES;
    is_alike && head.at.time_ns - first.start_ns > PARTS_APART_NS
}

impl Tls {
    /// Whether a client's record belongs to a request.
    fn client_record(&mut self, record: &[u8], body_bytes: usize, now_ns: i64) -> bool {
        let finished = FINISHED_BYTES.contains(&body_bytes);
        let (phase, is_request) = match (self.phase, record[0]) {
            (Phase::Hello, CHANGE_CIPHER_SPEC) => (Phase::CipherChanged, false),
            (_, HANDSHAKE) if is_client_hello(record) => (Phase::Hello, false),
            (Phase::CipherChanged, HANDSHAKE) => (Phase::Talking, false),
            (Phase::Finishing { until_ns }, APPLICATION_DATA) if until_ns != now_ns => {
                (Phase::Tickets { first: None }, !finished)
            }
            (Phase::Hello | Phase::CipherChanged | Phase::Finishing { .. }, APPLICATION_DATA) => {
                (if finished { Phase::Tickets { first: None } } else { Phase::Finishing { until_ns: now_ns } }, false)
            }
            (phase, kind) => (phase, kind == APPLICATION_DATA),
        };
        self.phase = phase;
        is_request
    }

    /// If a server's record may belong to a response, the pause that ends that response.
    fn server_record(&mut self, body_bytes: usize, calls: &mut Calls) -> Option<i64> {
        match self.phase {
            Phase::Talking => Some(QUIET_NS),
            Phase::Tickets { first: None } => {
                self.phase = Phase::Tickets { first: Some((body_bytes, calls.now_ns)) };
                // On a resumed session OpenSSL sends one ticket. Go sends it in its flight, and Node sends none.
                let is_ticket = self.flight_records <= RESUMED_FLIGHT_RECORDS
                    && self.alpn.fits_new_ticket(body_bytes.saturating_sub(OVERHEAD_BYTES));
                (!calls.open.is_empty() && !is_ticket).then_some(UNDECIDED_NS_MAX)
            }
            Phase::Tickets { first: Some((first_bytes, first_ns)) } => {
                self.phase = Phase::Talking;
                // OpenSSL sends two tickets of one size. The first was taken for a response, so that is undone.
                if first_bytes != body_bytes || body_bytes > 2048 || calls.now_ns - first_ns > QUIET_NS {
                    return Some(QUIET_NS);
                }
                let call = calls.open.front_mut()?;
                (call.stage, call.end_ns, call.resp_bytes) = (Stage::Asked, None, 0);
                None
            }
            _ => {
                self.flight_records = self.flight_records.saturating_add(1);
                None
            }
        }
    }
}

impl Protocol for Tls {
    fn resumes(&self, _role: Role, bytes: &[u8], _turned: bool) -> bool {
        record_bytes(bytes).is_some()
    }

    fn head(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Step {
        if head.bytes.len() < HEADER_BYTES {
            return Step::NeedMore;
        }
        let Some(length) = record_bytes(head.bytes) else { return Step::Invalid };
        if head.bytes[0] == HANDSHAKE && head.bytes.len() < length && !head.cut {
            return Step::NeedMore;
        }
        let (record, body_bytes) = (&head.bytes[..length.min(head.bytes.len())], length - HEADER_BYTES);
        let is_alert = body_bytes == ALERT_BYTES;
        if role == Role::Client && is_client_hello(record) {
            calls.opening = Some(head.at);
        }
        match record[0] {
            HANDSHAKE if self.phase == Phase::Hello || is_client_hello(record) => {
                self.alpn.read_handshake(role, &record[HEADER_BYTES..]);
            }
            APPLICATION_DATA => self.alpn.read_hidden(role, body_bytes.saturating_sub(OVERHEAD_BYTES)),
            _ => {}
        }
        if self.alpn.http2 == Http2::Certain {
            give_up_as_multiplexed(calls);
        } else if role == Role::Server {
            let is_data = record[0] == APPLICATION_DATA && !is_alert;
            let quiet_ns = if is_data { self.server_record(body_bytes, calls) } else { None };
            self.passing = quiet_ns.map(|quiet_ns| (length as u64, quiet_ns));
        } else if self.client_record(record, body_bytes, head.at.time_ns) && !is_alert {
            let is_first = !std::mem::replace(&mut self.has_asked, true);
            if is_first && matches!(self.alpn.http2, Http2::Possible | Http2::Unseen) {
                *calls.probation = Some(Probation::begin(head.at.time_ns));
            }
            match calls.open.front() {
                Some(call) if call.is_settling() => self.phase = Phase::Talking,
                Some(call) if is_second_request(call, length, head) => self.turns.note_overlap(),
                _ => {}
            }
            self.turns.request("TLS".into(), head.at, length as u64, calls);
        }
        Step::Unit(length as u64)
    }

    fn tail(&mut self, role: Role, calls: &mut Calls) {
        if let (Role::Client, Phase::Finishing { until_ns }) = (role, &mut self.phase) {
            *until_ns = calls.now_ns;
        }
        if let Some((bytes, quiet_ns)) = self.passing.take_if(|_| role == Role::Server) {
            self.turns.response(bytes, quiet_ns, calls);
        }
    }

    fn lose(&mut self, role: Role, packet_seen: bool, calls: &mut Calls) {
        match role {
            Role::Client if self.phase == Phase::CipherChanged => self.phase = Phase::Talking,
            Role::Client => {}
            Role::Server => calls.lose_answers(packet_seen),
        }
    }
}
