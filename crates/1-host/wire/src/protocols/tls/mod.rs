//! TLS whose plain text is not in view. Its record headers tell the handshake and the goodbyes from the calls.

mod alpn;
mod handshake;
mod overlap;
mod tickets;
mod web_servers;

use reqpath_records::{Breakdown, Protocol, Unproven};

use self::alpn::{Alpn, Http2, PADDING_BYTES};
use self::overlap::Overlap;
use self::tickets::Tickets;
pub(crate) use self::web_servers::WebServers;
use crate::call::Stage;
use crate::calls::{Calls, Handover, QUIET_NS};
use crate::parser::{Head, Match, Parser, Recognise, Sample, Step};
use crate::probation::Probation;
use crate::turns::{ALIKE_BYTES, FULL_PACKET_BYTES, LAST_WORD_BYTES_MAX, Likeness, PARTS_APART_NS, Part, Reply, Turns};
use crate::{Call, Position, Role, UNDECIDED_NS_MAX, big_endian};

pub(crate) const HEADER_BYTES: usize = 5;
const PLAIN_BYTES_MAX: usize = 1 << 14;
const RECORD_BYTES_MAX: usize = PLAIN_BYTES_MAX + 2048;

const CHANGE_CIPHER_SPEC: u8 = 20;
const ALERT: u8 = 21;
pub(crate) const HANDSHAKE: u8 = 22;
pub(crate) const APPLICATION_DATA: u8 = 23;

/// TLS 1.3 disguises every record as application data, and adds its true type and a tag of 16 bytes.
const OVERHEAD_BYTES: usize = 17;
const PADDED_OVERHEAD_BYTES: usize = OVERHEAD_BYTES + PADDING_BYTES;
const ALERT_BYTES: usize = 2 + OVERHEAD_BYTES;
/// An alert and a key update, also with Java's padding.
pub(crate) const CONTROL_BYTES: [usize; 4] = [19, 22, 35, 38];
const FINISHED_BYTES: [usize; 2] = [4 + 32 + OVERHEAD_BYTES, 4 + 48 + OVERHEAD_BYTES];
/// Java's `SSLSocket` may send this in a packet of its own, and its Finished in the next.
const PADDED_EMPTY_CERTIFICATE_BYTES: usize = 8 + PADDING_BYTES + OVERHEAD_BYTES;
/// The signatures of Ed25519, ECDSA and RSA. A certificate's proof is as much longer than an empty certificate.
pub(crate) const SIGNATURE_BYTES: [usize; 10] = [64, 70, 71, 72, 102, 103, 104, 256, 384, 512];
/// EncryptedExtensions and Finished.
const RESUMED_FLIGHT_RECORDS: u8 = 2;
/// Java's ticket holds the whole session. The first part of a slow response is mostly smaller.
const JAVA_TICKET_BYTES_MIN: usize = 800;

/// An alert, and the last word of PostgreSQL and MySQL.
const GOODBYE_BYTES: [usize; 2] = [2, 5];
/// TLS 1.2 adds this much to a record with AES-GCM. With CBC a record is made of whole blocks.
const GCM_OVERHEAD_BYTES: usize = 24;
const CBC_BLOCK_BYTES: usize = 16;

/// MySQL's close of a prepared statement gets no answer.
const STATEMENT_CLOSE_BYTES: usize = 9;
/// That only asks for the rest of the request.
const CONTINUE_BYTES: usize = "HTTP/1.1 100 Continue\r\n\r\n".len();
/// HTTP/2's update of one window, and of a stream's together with its connection's.
const WINDOW_UPDATE_BYTES: [usize; 2] = [13, 26];
/// A request may have that size and follow the late end of a response, but hardly this often.
const WINDOW_UPDATES_MIN: u8 = 2;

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
    /// Its handshake or an alert has shown that it is of TLS 1.3.
    is_tls13: bool,
    alpn: Alpn,
    /// The client's hello, until the server has shown that it accepts the handshake.
    hello: Option<Position>,
    /// When the client's part of the handshake last went on.
    finished_ns: i64,
    server_has_spoken: bool,
    /// All that the server has sent since the Finished has the size of an alert.
    is_refusal_likely: bool,
    /// The handshake has failed, so whatever the client still sends is no call.
    is_broken: bool,
    has_asked: bool,
    /// The only record since the first request was taken for a ticket, by its size alone.
    has_guessed_ticket: bool,
    /// The client's latest record followed a flight that showed no Finished, and has the size of Java's proof.
    may_be_proving: bool,
    has_said_goodbye: bool,
    asks_in_two_bytes: bool,
    /// The client's Finished was Java's.
    client_pads: bool,
    /// The latest record was the client's, and had the size of an alert.
    may_be_leaving: bool,
    /// The first of the alerts that nothing else has followed.
    first_alert: Option<(Role, i64)>,
    /// How many hidden records the server sent before the client's Finished.
    flight_records: u8,
    /// The size of the last of those.
    finished_bytes: usize,
    /// The server's passing record, if it is part of a response.
    passing: Option<Reply>,
    /// The latest record was the server's, and answered nothing.
    was_pushed: bool,
    window_updates: u8,
    turns: Turns,
    overlap: Overlap,
}

impl Recognise for Tls {
    const PROTOCOL: Protocol = Protocol::Tls;

    fn recognise(&Sample { bytes, wire_bytes, .. }: &Sample) -> Match {
        let Some(length) = record_bytes(bytes) else { return Match::No };
        let fits = length == wire_bytes || bytes.get(length..).is_none_or(|next| record_bytes(next).is_some());
        match bytes {
            _ if is_client_hello(bytes) => Match::CLIENT,
            [APPLICATION_DATA, 3, 3, ..] if fits => Match::From(None),
            _ => Match::No,
        }
    }
}

pub(crate) fn record_bytes(bytes: &[u8]) -> Option<usize> {
    let [CHANGE_CIPHER_SPEC..=APPLICATION_DATA, 3, 0..=4, length @ ..] = bytes.first_chunk::<HEADER_BYTES>()? else {
        return None;
    };
    Some(big_endian(length) as usize).filter(|length| *length <= RECORD_BYTES_MAX).map(|length| HEADER_BYTES + length)
}

pub(crate) fn may_be_alert(kind: u8, body_bytes: usize) -> bool {
    kind == ALERT || (kind == APPLICATION_DATA && [ALERT_BYTES, ALERT_BYTES + PADDING_BYTES].contains(&body_bytes))
}

fn is_client_hello(bytes: &[u8]) -> bool {
    matches!(bytes, [HANDSHAKE, 3, _, _, _, 1, 0, ..])
}

/// Whether a record is a small one that comes well after an unanswered request, and is as long.
fn is_second_request(first: &Call, length: usize, head: &Head) -> bool {
    let is_alike =
        u64::from(first.req_bytes).abs_diff(length as u64) <= ALIKE_BYTES && (length as u64) < FULL_PACKET_BYTES;
    is_alike && !first.is_hidden() && head.at.time_ns - first.start_ns > PARTS_APART_NS
}

fn is_unanswered(calls: &Calls) -> bool {
    calls.open.front().is_some_and(|call| !call.is_settling())
}

impl Tls {
    /// Whether a client's record belongs to a request.
    fn client_record(&mut self, record: &[u8], body_bytes: usize, now_ns: i64) -> bool {
        let finished = FINISHED_BYTES.contains(&body_bytes);
        let (phase, is_request) = match (self.phase, record[0]) {
            (Phase::Hello, CHANGE_CIPHER_SPEC) => (Phase::CipherChanged, false),
            (_, HANDSHAKE) if is_client_hello(record) => (Phase::Hello, false),
            (Phase::CipherChanged, HANDSHAKE) => (Phase::Talking, false),
            (Phase::CipherChanged, APPLICATION_DATA) if body_bytes == PADDED_EMPTY_CERTIFICATE_BYTES => {
                (Phase::CipherChanged, false)
            }
            (Phase::Finishing { until_ns }, APPLICATION_DATA) if until_ns != now_ns => {
                self.may_be_proving =
                    SIGNATURE_BYTES.contains(&body_bytes.wrapping_sub(PADDED_EMPTY_CERTIFICATE_BYTES));
                (Phase::Tickets { first: None }, !finished)
            }
            (Phase::Hello | Phase::CipherChanged | Phase::Finishing { .. }, APPLICATION_DATA) => {
                self.client_pads = self.alpn.is_padded_finished(body_bytes.saturating_sub(OVERHEAD_BYTES));
                let is_last = finished || self.client_pads;
                (if is_last { Phase::Tickets { first: None } } else { Phase::Finishing { until_ns: now_ns } }, false)
            }
            (phase, kind) => (phase, kind == APPLICATION_DATA),
        };
        self.phase = phase;
        self.is_tls13 |= matches!(phase, Phase::Tickets { .. });
        is_request
    }

    /// Java's `SSLSocket` may send a certificate, its proof and the Finished in a packet each. Only the last shows that.
    fn take_back_proof(&mut self, body_bytes: usize, calls: &mut Calls) {
        if std::mem::take(&mut self.may_be_proving)
            && self.phase == (Phase::Tickets { first: None })
            && self.alpn.is_padded_finished(body_bytes.saturating_sub(OVERHEAD_BYTES))
        {
            calls.take_back(|_| true);
            calls.abandon_from(0);
            self.turns.lose_turn();
            (self.phase, self.has_asked) = (Phase::CipherChanged, false);
        }
    }

    /// Whether a client's record is an alert, unless it may be the end of a request.
    fn is_goodbye(&self, body_bytes: usize, calls: &Calls) -> bool {
        let is_alert = body_bytes == ALERT_BYTES + if self.client_pads { PADDING_BYTES } else { 0 };
        is_alert && !is_unanswered(calls) && !self.asks_in_two_bytes
    }

    /// Whether a server's record of an alert's size may end the passing response, as a body of `{}` does. An alert
    /// answers the client's, or is taken back at the close that follows it.
    fn may_be_short_body(&self, calls: &Calls) -> bool {
        let heard_ns = calls.open.front().filter(|call| call.is_settling()).and_then(|call| call.end_ns);
        !self.may_be_leaving && heard_ns.is_some_and(|heard_ns| calls.now_ns - heard_ns <= QUIET_NS)
    }

    /// Whether a record of this size can hold just so many bytes.
    fn hides(&self, body_bytes: usize, plain_bytes: usize) -> bool {
        match body_bytes.wrapping_sub(plain_bytes) {
            OVERHEAD_BYTES => true,
            PADDED_OVERHEAD_BYTES => self.client_pads,
            GCM_OVERHEAD_BYTES => !self.is_tls13,
            _ => false,
        }
    }

    fn part(&self, length: usize, at: Position, is_to_web_server: bool) -> Part {
        let body_bytes = length - HEADER_BYTES;
        let hides = |plain_bytes| self.hides(body_bytes, plain_bytes);
        let likeness = match () {
            _ if hides(STATEMENT_CLOSE_BYTES) => Likeness::OneWay,
            _ if GOODBYE_BYTES.into_iter().any(hides) => Likeness::Goodbye,
            _ => Likeness::Request,
        };
        let plain_bytes = body_bytes.saturating_sub(OVERHEAD_BYTES) as u64;
        Part {
            at,
            bytes: length as u64,
            plain_bytes,
            may_be_last_word: self.may_be_last_word(body_bytes),
            likeness,
            is_to_web_server,
        }
    }

    fn request(&mut self, length: usize, head: &Head, calls: &mut Calls) {
        let is_first = !std::mem::replace(&mut self.has_asked, true);
        if is_first && matches!(self.alpn.http2, Http2::Possible | Http2::Unseen) {
            *calls.probation = Some(Probation::begin(head.at.time_ns));
        }
        // Nothing follows a goodbye, so that was a request.
        if std::mem::take(&mut self.has_said_goodbye) {
            (calls.has_unread, self.asks_in_two_bytes) = (true, true);
        }
        // The client has gone on, so what passed for a ticket may have been the answer.
        if is_unanswered(calls) && self.has_guessed_ticket {
            calls.open[0].unproven |= Unproven::END | Unproven::PAIRING;
        }
        match calls.open.front() {
            Some(call) if call.is_settling() => self.phase = Phase::Talking,
            Some(call) if is_second_request(call, length, head) => self.turns.note_overlap(),
            _ => {}
        }
        let is_to_web_server = calls.findings.shared::<WebServers>().holds(calls.ends[Role::Server as usize]);
        self.turns.request("TLS".into(), self.part(length, head.at, is_to_web_server), calls);
    }

    fn may_be_last_word(&self, body_bytes: usize) -> bool {
        let hides_goodbye = |overhead: usize| GOODBYE_BYTES.iter().any(|bytes| bytes + overhead == body_bytes);
        body_bytes <= OVERHEAD_BYTES + LAST_WORD_BYTES_MAX
            || hides_goodbye(PADDED_OVERHEAD_BYTES)
            || !self.is_tls13 && (hides_goodbye(GCM_OVERHEAD_BYTES) || body_bytes.is_multiple_of(CBC_BLOCK_BYTES))
    }

    /// Whether the server's flight was one record, as from Java's `SSLEngine`, and a ticket is to be expected.
    fn may_send_lone_ticket(&self) -> bool {
        self.flight_records == 1 && self.alpn.takes_tickets
    }

    /// Whether its only record since the handshake may be such a ticket.
    fn may_have_sent_ticket(&self) -> bool {
        self.may_send_lone_ticket()
            && matches!(self.phase, Phase::Tickets { first: Some((JAVA_TICKET_BYTES_MIN.., _)) })
    }

    /// Whether the server's first record after the handshake is a ticket.
    fn is_ticket(&mut self, body_bytes: usize, calls: &mut Calls) -> bool {
        let (server, tickets) = (calls.ends[Role::Server as usize], calls.findings.shared::<Tickets>());
        if self.may_send_lone_ticket() && calls.open.is_empty() {
            tickets.note_size(server, body_bytes);
        }
        let is_known = self.may_send_lone_ticket() && tickets.has_size(server, body_bytes);
        let is_of_java = self.flight_records >= RESUMED_FLIGHT_RECORDS
            && self.alpn.promises_ticket(self.finished_bytes.saturating_sub(OVERHEAD_BYTES));
        // On a resumed session OpenSSL sends one. Go sends it in its flight, and Node sends none.
        let is_of_openssl = self.alpn.is_resumed
            && self.flight_records <= RESUMED_FLIGHT_RECORDS
            && tickets.is_renewal(server, self.alpn.fits_new_ticket(body_bytes.saturating_sub(OVERHEAD_BYTES)));
        self.has_guessed_ticket = is_of_openssl && !calls.open.is_empty();
        if is_of_openssl && calls.open.is_empty() {
            tickets.note_renewer(server);
        }
        // Until this server has shown that it sends such tickets, the call may have had its answer.
        if self.has_guessed_ticket && !tickets.renews(server) {
            calls.open[0].unproven |= Unproven::END;
        }
        is_known || is_of_java || is_of_openssl
    }

    /// Whether a record only makes room for more of what the server sends unasked. A client of HTTP/2 that watches, as
    /// those of Kubernetes do, may send nothing else for hours.
    fn is_window_update(&mut self, role: Role, body_bytes: usize, calls: &Calls) -> bool {
        let was_pushed = std::mem::replace(&mut self.was_pushed, role == Role::Server && calls.open.is_empty());
        role == Role::Client && was_pushed && WINDOW_UPDATE_BYTES.into_iter().any(|bytes| self.hides(body_bytes, bytes))
    }

    /// Whether a record is among calls that overlap.
    fn passes_over(&mut self, role: Role, length: usize, head: &Head, calls: &mut Calls) -> bool {
        self.overlap.begin_record(role, length as u64, head.at.time_ns);
        if self.overlap.is_under_way() {
            self.turns.take_back(calls);
            calls.open.iter_mut().for_each(|call| call.end_ns = None);
            calls.abandon_from(0);
            calls.count_unparsed(length as u64);
        }
        self.overlap.is_under_way()
    }

    /// If a server's record may belong to a response, the pause that ends that response.
    fn server_record(&mut self, body_bytes: usize, calls: &mut Calls) -> Option<i64> {
        match self.phase {
            // A full record is seldom a response's last.
            Phase::Talking if body_bytes > PLAIN_BYTES_MAX => Some(UNDECIDED_NS_MAX),
            Phase::Talking => Some(QUIET_NS),
            Phase::Tickets { first: None } => {
                self.phase = Phase::Tickets { first: Some((body_bytes, calls.now_ns)) };
                (!self.is_ticket(body_bytes, calls) && !calls.open.is_empty()).then_some(UNDECIDED_NS_MAX)
            }
            Phase::Tickets { first: Some((first_bytes, first_ns)) } => {
                let is_later = calls.now_ns - first_ns > QUIET_NS;
                if std::mem::take(&mut self.has_guessed_ticket)
                    && let Some(call) = calls.open.front_mut().filter(|it| !it.unproven.intersects(Unproven::PAIRING))
                {
                    call.unproven = call.unproven.without(Unproven::END);
                    calls.findings.shared::<Tickets>().note_renewer(calls.ends[Role::Server as usize]);
                }
                if is_later && self.may_have_sent_ticket() {
                    calls.findings.shared::<Tickets>().note_size(calls.ends[Role::Server as usize], first_bytes);
                }
                self.phase = Phase::Talking;
                // OpenSSL sends two tickets of one size. The first was taken for a response, so that is undone.
                if first_bytes != body_bytes || body_bytes > 2048 || is_later {
                    return Some(QUIET_NS);
                }
                let call = calls.open.front_mut()?;
                (call.stage, call.end_ns, call.resp_bytes) = (Stage::Asked, None, 0);
                None
            }
            _ => {
                (self.flight_records, self.finished_bytes) = (self.flight_records.saturating_add(1), body_bytes);
                None
            }
        }
    }
}

impl Parser for Tls {
    fn resumes(&self, _role: Role, bytes: &[u8], _turned: bool) -> bool {
        record_bytes(bytes).is_some()
    }

    fn head(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Step {
        if head.bytes.len() < HEADER_BYTES {
            return Step::NeedMore;
        }
        let Some(length) = record_bytes(head.bytes) else {
            // Only a record follows a record, so TLS has ended or was a chance match.
            calls.open.iter_mut().for_each(|call| call.unproven |= Unproven::END);
            calls.handover = Some(Handover::Sniff);
            return Step::Handover;
        };
        if head.bytes[0] == HANDSHAKE && head.bytes.len() < length && !head.cut {
            return Step::NeedMore;
        }
        let (record, body_bytes) = (&head.bytes[..length.min(head.bytes.len())], length - HEADER_BYTES);
        let is_alert = body_bytes == ALERT_BYTES;
        // A body of two bytes has that size too, but comes with its request.
        let is_apart = calls.open.front().is_none_or(|call| calls.now_ns - call.start_ns > PARTS_APART_NS);
        let alert = self.first_alert.unwrap_or((role, calls.now_ns));
        self.first_alert = (may_be_alert(record[0], body_bytes) && is_apart).then_some(alert);
        if self.breaks_handshake(role, record, body_bytes, calls) {
            return Step::Unit(length as u64);
        }
        if role == Role::Client && is_client_hello(record) {
            (calls.opening, self.hello) = (Some(head.at), self.hello.or(Some(head.at)));
        }
        match record[0] {
            HANDSHAKE if self.phase == Phase::Hello || is_client_hello(record) => {
                self.alpn.read_handshake(role, &record[HEADER_BYTES..]);
                self.turns.always_answers = self.alpn.offers_http1;
                if self.alpn.offers_http1 {
                    calls.findings.shared::<WebServers>().note(calls.ends[Role::Server as usize]);
                }
            }
            APPLICATION_DATA => self.alpn.read_hidden(role, body_bytes.saturating_sub(OVERHEAD_BYTES)),
            _ => {}
        }
        if role == Role::Client {
            self.take_back_proof(body_bytes, calls);
        }
        let is_data = record[0] == APPLICATION_DATA && !is_alert;
        self.is_tls13 |= record[0] == APPLICATION_DATA && is_alert;
        let is_of_old_connection = is_data && self.alpn.http2 == Http2::Unseen;
        let is_window_update = is_of_old_connection && self.is_window_update(role, body_bytes, calls);
        self.window_updates = self.window_updates.saturating_add(is_window_update.into());
        // A hello holds no call, and may come before it is known whether its server's TLS is read.
        let is_http2 = self.alpn.http2 == Http2::Certain && !is_client_hello(record);
        if is_http2 || self.window_updates >= WINDOW_UPDATES_MIN {
            self.turns.give_up(calls);
        } else if is_window_update {
            calls.has_unread = true;
            calls.count_unparsed(length as u64);
        } else if is_of_old_connection && self.passes_over(role, length, head, calls) {
            self.passing = None;
        } else if role == Role::Server {
            // Nothing follows a goodbye.
            calls.open.front_mut().into_iter().for_each(|call| call.before_goodbye = None);
            let quiet_ns = match is_data {
                true if self.alpn.offers_http1 && self.hides(body_bytes, CONTINUE_BYTES) && is_unanswered(calls) => {
                    None
                }
                true => self.server_record(body_bytes, calls),
                false => (record[0] == APPLICATION_DATA && self.may_be_short_body(calls)).then_some(QUIET_NS),
            };
            let (began_ns, may_be_control) = (head.at.time_ns, CONTROL_BYTES.contains(&body_bytes));
            self.passing = quiet_ns.map(|quiet_ns| Reply { began_ns, bytes: length as u64, quiet_ns, may_be_control });
        } else if !self.client_record(record, body_bytes, head.at.time_ns) {
            self.finished_ns = calls.now_ns;
        } else if self.is_goodbye(body_bytes, calls) {
            // Some servers answer it.
            self.has_said_goodbye = true;
            calls.finish_settling();
            calls.count_unparsed(if is_alert { 0 } else { length as u64 });
        } else if !is_alert || self.asks_in_two_bytes {
            self.request(length, head, calls);
        }
        self.may_be_leaving = role == Role::Client && is_alert;
        Step::Unit(length as u64)
    }

    fn tail(&mut self, role: Role, calls: &mut Calls) {
        self.overlap.end_record(role, calls.now_ns);
        if let (Role::Client, Phase::Finishing { until_ns }) = (role, &mut self.phase) {
            *until_ns = calls.now_ns;
        }
        if let Some(reply @ Reply { bytes, .. }) = self.passing.take_if(|_| role == Role::Server) {
            let before = calls.open.front().and_then(|call| Some((call.end_ns?, call.resp_bytes)));
            self.turns.response(reply, calls);
            calls.open.front_mut().into_iter().for_each(|call| call.may_be_unanswered = self.may_have_sent_ticket());
            if let Some(call) = calls.open.front_mut().filter(|_| bytes == (HEADER_BYTES + ALERT_BYTES) as u64) {
                call.before_goodbye = before;
            }
        }
    }

    fn lose(&mut self, role: Role, packet_seen: bool, calls: &mut Calls) {
        self.hello = None;
        match role {
            Role::Client if self.phase == Phase::CipherChanged => self.phase = Phase::Talking,
            Role::Client => {}
            Role::Server => {
                self.turns.lose_turn();
                calls.lose_answers(packet_seen);
            }
        }
    }

    fn end(&mut self, role: Role, how: Breakdown, calls: &mut Calls) {
        self.end_handshake(role, how, calls);
    }

    fn goodbye_ns(&self) -> Option<i64> {
        self.first_alert.filter(|(role, _)| *role == Role::Client).map(|(_, at_ns)| at_ns)
    }

    fn is_passing_over(&self) -> bool {
        self.overlap.is_under_way()
    }
}
