//! One call, from its request's first byte to its response's last.

use reqpath_records::{
    Breakdown, Exchange, Facts, Fingerprint, Ids, Kind, Name, Outcome, Protocol, TraceContext, Unproven,
};

use crate::calls::QUIET_NS;
use crate::routes::Ticket;
use crate::values::{Searched, Shared};
use crate::{Role, WATERMARK_LAG_NS};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Call {
    /// Counts the calls of all connections as they begin.
    pub number: u64,
    pub method: Name,
    pub seq: u32,
    /// Where its request begins. That is beyond `seq` if a message that got no answer came first.
    pub request_seq: u32,
    /// Inside TLS, where its response's last record ends. Later packets may have passed by the time it is read.
    pub response_end: Option<u32>,
    pub start_ns: i64,
    pub end_ns: Option<i64>,
    pub status: u16,
    pub error: Option<bool>,
    pub opaque: bool,
    pub unproven: Unproven,
    /// An id or a proved place in the line ties its answer to it.
    pub(crate) is_in_step: bool,
    pub(crate) protocol: Protocol,
    pub(crate) exchange: Exchange,
    /// Unless it is plain from `error`.
    pub(crate) outcome: Option<Outcome>,
    pub(crate) statement: Option<Name>,
    pub(crate) message_key: Option<Fingerprint>,
    pub(crate) destination: Option<Fingerprint>,
    /// What a send keeps of its message for the broker's answer: Kafka's timestamp, or a hash in AMQP.
    pub(crate) message_stamp: u64,
    /// It is a send that the answer to the call before it ends too.
    pub(crate) shares_answer: bool,
    pub(crate) made_lag_us: Option<i32>,
    /// It is a send in the same batch of Kafka's as the one before it.
    pub follows_in_batch: bool,
    /// Messages behind it have no span, so the traces of its process may lack them.
    pub stands_for_more: bool,
    pub(crate) ids: Ids,
    pub(crate) trace_context: TraceContext,
    pub req_bytes: u32,
    pub resp_bytes: u32,
    /// Whose span this is. The two part when a caller gives up and its callee works on.
    pub for_client: bool,
    pub for_server: bool,
    /// For the client's span.
    pub shares: Option<Shared>,
    pub(crate) searched: Searched,
    /// The protocol's own mark, such as a stream id.
    pub(crate) tag: u64,
    pub(crate) stage: Stage,
    /// When the latest part of its response passed.
    pub(crate) heard_ns: i64,
    /// A stream has delivered data, or a login has been accepted. Both give their status only at the end, so this is
    /// their one sign of health.
    pub(crate) has_streamed: bool,
    /// The body of its response has begun.
    pub(crate) has_body: bool,
    /// Its response is known to be gRPC's own, which must end in trailers.
    pub(crate) awaits_trailers: bool,
    /// From then on its client leaves because its time is up. `None` if that could not be read.
    pub(crate) deadline_ns: Option<i64>,
    /// While it is open whether a request is gRPC, as its content type says, the name that it does not bear now.
    pub(crate) other_method: Option<Name>,
    /// What becomes of it at this time, if it is still unanswered.
    pub(crate) lapse: Option<(i64, Lapse)>,
    /// A login has been asked for a password, and has not sent one.
    pub(crate) is_challenged: bool,
    /// An opaque request has a size that no known goodbye has.
    pub(crate) is_no_last_word: bool,
    /// Its `end_ns` and `resp_bytes` before the latest part of its response, if that may be the server's goodbye.
    pub(crate) before_goodbye: Option<(i64, u32)>,
    /// All of its response so far may be a session ticket, so silence does not show that it has ended.
    pub(crate) may_be_unanswered: bool,
    pub(crate) is_behind_shifted: bool,
    pub(crate) ticket: Option<Ticket>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Stage {
    Asked,
    Answering,
    /// The response has not said how long it will be.
    Streaming,
    AnsweringUntilClose,
    /// `end_ns` holds unless more of the response comes before this time.
    Settling {
        until_ns: i64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Lapse {
    /// It is a call after all. Until then it may be a goodbye, and is in no report.
    Confirmed,
    /// It is a message that gets no answer. Until then it is in no report.
    Forgotten,
    /// Its client has given up without a sign, so it has no end.
    Abandoned,
}

impl Call {
    pub fn facts(&self) -> Facts {
        let plain = |failed| if failed { Outcome::Error } else { Outcome::Ok };
        let stated = self.error.map(|failed| self.outcome.unwrap_or(plain(failed)));
        Facts {
            protocol: Some(self.protocol),
            outcome: Breakdown::of(self.status).map(Breakdown::outcome).or(stated),
            exchange: Some(self.exchange).filter(|exchange| *exchange != Exchange::Call),
            statement: self.statement,
            message_key: self.message_key,
            destination: self.destination,
            made_lag_us: self.made_lag_us,
            ids: self.ids,
            trace_context: self.trace_context,
            unproven: self.unproven,
            ..Facts::default()
        }
    }

    /// The kind of its span at this end of the connection. A consumer is a client that is given work.
    pub fn kind_at(&self, end: Kind) -> Kind {
        if self.exchange == Exchange::Process { Kind::Server } else { end }
    }

    /// The end of the connection that was sent this message, if it has ended with no word from there.
    pub fn unanswering_receiver(&self) -> Option<Kind> {
        match (self.exchange, self.resp_bytes) {
            (Exchange::Process, 0) => Some(Kind::Client),
            (Exchange::Send, 0) if self.is_unconfirmed_send() => Some(Kind::Server),
            _ => None,
        }
    }

    pub fn awaits_answer(&self) -> bool {
        matches!(self.exchange, Exchange::Call | Exchange::Wait | Exchange::Connect)
            || (self.exchange == Exchange::Send && self.for_server)
    }

    pub(crate) fn is_unconfirmed_send(&self) -> bool {
        self.exchange == Exchange::Send && !self.for_server && self.error.is_none()
    }

    /// Unless it has failed before.
    pub(crate) fn succeed(&mut self) {
        self.error.get_or_insert(false);
    }

    /// For a response whose rest cannot be read, unless nothing there could tell of a failure.
    pub(crate) fn doubt_success(&mut self) {
        if matches!(self.stage, Stage::Answering | Stage::Streaming) {
            self.error.take_if(|failed| !*failed);
        }
    }

    pub fn fail(&mut self, status: u16, outcome: Outcome) {
        (self.status, self.error, self.outcome) = (status, Some(true), Some(outcome));
    }

    /// For an end that its protocol does not provide for. A failure that was reported before stands.
    pub(crate) fn break_off(&mut self, error: Option<bool>, how: Outcome) {
        if error == Some(true) && self.error != error {
            self.outcome = Some(how);
        }
        self.error = error;
    }

    pub(crate) fn is_hidden(&self) -> bool {
        matches!(self.lapse, Some((_, Lapse::Confirmed | Lapse::Forgotten)))
    }

    pub(crate) fn add_bytes(&mut self, role: Role, bytes: u64) {
        let total = if role == Role::Client { &mut self.req_bytes } else { &mut self.resp_bytes };
        *total = total.saturating_add(u32::try_from(bytes).unwrap_or(u32::MAX));
    }

    /// Its id in HTTP/2, and otherwise zero.
    pub fn stream(&self) -> u32 {
        if matches!(self.protocol, Protocol::Http2 | Protocol::Grpc) { self.tag as u32 } else { 0 }
    }

    pub(crate) fn set_http_status(&mut self, status: u16) {
        self.set_web_status(status, status >= 500);
    }

    pub(crate) fn set_web_status(&mut self, status: u16, failed: bool) {
        (self.status, self.error, self.outcome) = (status, Some(failed), Outcome::of_web_status(status, failed));
    }

    /// The outcome if the connection or stream ends now. An opaque message may have been a goodbye that needs no answer.
    pub(crate) fn outcome_if_cut(&self) -> Option<bool> {
        (!self.opaque).then_some(true)
    }

    /// The outcome for one end if the client leaves now. To leave a response that is flowing is no failure, but a
    /// client that has waited for the rest has given up, unless the response may never have been meant to end.
    pub(crate) fn outcome_if_left(&self, role: Role, now_ns: i64) -> Option<bool> {
        let has_waited = role == Role::Client && now_ns - self.heard_ns > QUIET_NS;
        let is_flowing = self.has_streamed && self.deadline_ns.is_some_and(|deadline_ns| now_ns < deadline_ns);
        match (self.error.or(is_flowing.then_some(false)), self.stage) {
            // A probe such as `pg_isready` leaves there, and so does a client that has no password.
            (None, _) if self.is_challenged && !has_waited => None,
            (None, _) if self.has_streamed && self.deadline_ns.is_none() => None,
            (None, _) if self.exchange == Exchange::Wait => None,
            (None, _) => self.outcome_if_cut(),
            (Some(false), Stage::Answering) if has_waited => Some(true),
            (Some(false), _) if has_waited => None,
            // Only a status speaks for the rest of its answer, and in GraphQL not even that.
            (Some(false), _) if self.error.is_some() && self.status == 0 => None,
            (Some(false), _) if self.error.is_none() && self.status != 0 => None,
            (outcome, _) => outcome,
        }
    }

    pub(crate) fn was_received(&self, doubted_ack: Option<u32>) -> bool {
        doubted_ack.is_none_or(|ack| ack.wrapping_sub(self.seq) as i32 > 0)
    }

    pub(crate) fn settle(&mut self, now_ns: i64, quiet_ns: i64) {
        (self.end_ns, self.before_goodbye) = (Some(now_ns), None);
        self.stage = Stage::Settling { until_ns: now_ns + quiet_ns };
    }

    /// For the server's close, which follows its goodbye at once.
    pub(crate) fn take_back_goodbye(&mut self, closed_ns: i64) {
        let is_prompt = self.end_ns.is_some_and(|end_ns| closed_ns - end_ns < WATERMARK_LAG_NS);
        if let Some((end_ns, bytes)) = self.before_goodbye.take().filter(|_| is_prompt) {
            (self.end_ns, self.resp_bytes) = (Some(end_ns), bytes);
        }
    }

    pub(crate) fn earliest_end_ns(&self) -> Option<i64> {
        self.end_ns.map(|end_ns| self.before_goodbye.map_or(end_ns, |(earlier_ns, _)| earlier_ns))
    }

    pub(crate) fn is_settling(&self) -> bool {
        matches!(self.stage, Stage::Settling { .. })
    }
}
