//! What all connections share and add to.

use std::any::{Any, TypeId};

use reqpath_records::{Breakdown, Exchange, HashKey, Ids, Kind, Name, Outcome, Protocol, Unproven};
use rustc_hash::FxHashMap;

use crate::call::Stage;
use crate::opening::Greeters;
use crate::values::{Searched, Values};
use crate::{Call, IdRules, Names, Position};

/// What could not be turned into calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    pub unparsed_bytes: u64,
    pub stray_responses: u64,
    pub multiplexed_connections: u64,
    pub overfull_connections: u64,
    pub unrecorded_messages: u64,
}

/// What became of a send that had ended with its outcome unproven.
#[derive(Clone, Copy)]
pub struct LateOutcome {
    pub number: u64,
    /// `None` if it was taken back.
    pub outcome: Option<Outcome>,
}

#[derive(Default)]
pub struct Findings {
    pub names: Names,
    pub finished: Vec<Call>,
    pub losses: Losses,
    /// Set as an alert ends a TLS handshake.
    pub is_handshake_broken: bool,
    /// The streams that a client has reset after their end. The caller takes them.
    pub late_resets: Vec<u32>,
    /// The numbers of sends that had ended when their broker refused them, each with its code. The caller takes them.
    pub late_refusals: Vec<(u64, u16)>,
    /// The caller takes them.
    pub late_outcomes: Vec<LateOutcome>,
    /// When the connection carried a call that has no span. The caller takes it.
    pub unrecorded_ns: Option<i64>,
    /// A connection that shows first after this time has been silent since. The caller keeps it.
    pub watched_since_ns: Option<i64>,
    /// Calls that began before this time may have been reported as open.
    pub reported_ns: i64,
    /// Without it, calls get no ids, and messages no keys that are made from their content.
    pub hash_key: Option<HashKey>,
    pub id_rules: IdRules,
    pub(crate) greeters: Greeters,
    shared: FxHashMap<TypeId, Box<dyn Any + Send>>,
    pub(crate) values: Values,
    /// A call that has been listed without its name. The next that begins takes its place.
    pub(crate) heir: Option<Call>,
    /// The number of the newest call.
    pub(crate) begun: u64,
}

impl Findings {
    pub fn new(names: Names, hash_key: Option<HashKey>, id_rules: IdRules) -> Self {
        Findings { names, hash_key, id_rules, ..Findings::default() }
    }

    /// What a parser remembers across connections, by its type.
    pub(crate) fn shared<T: Any + Default + Send>(&mut self) -> &mut T {
        let entry = self.shared.entry(TypeId::of::<T>()).or_insert_with(|| Box::new(T::default()));
        entry.downcast_mut().expect("it is listed by its type")
    }

    /// For a reading whose calls are not kept.
    pub fn skip_values(&mut self) {
        self.values.is_off = true;
    }

    pub fn take_finished(&mut self) -> impl Iterator<Item = Call> {
        let served = self.finished.iter().filter(|call| call.for_server || call.kind_at(Kind::Client) == Kind::Server);
        served.for_each(|call| self.values.release(call));
        self.finished.drain(..).map(|mut call| {
            // Whatever its first part said, an answer whose end was not seen is no success.
            call.error.take_if(|failed| !*failed && call.end_ns.is_none());
            if !call.is_in_step && call.resp_bytes > 0 {
                call.unproven |= Unproven::PAIRING;
            }
            call
        })
    }

    /// The consumer of the message with this number has done with it.
    pub fn release_message(&mut self, number: u64) {
        self.values.release_message(number);
    }

    /// Stands for whatever an unreadable connection's client asks at this moment.
    pub fn blind_mark(&mut self, seq: u32, time_ns: i64) -> Call {
        let call = self.new_call("unreadable".into(), Position { seq, time_ns });
        Call { end_ns: Some(time_ns), exchange: Exchange::Unread, opaque: true, ..call }
    }

    /// One end's sign that the connection's broker has stopped reading. Its number is joined to nothing.
    pub fn stall_mark(&mut self, end: Kind, time_ns: i64) -> Call {
        let (for_client, for_server) = (end == Kind::Client, end == Kind::Server);
        let call = self.new_call("stalled".into(), Position { seq: time_ns as u32 ^ u32::from(for_client), time_ns });
        Call { end_ns: Some(time_ns), exchange: Exchange::Stall, opaque: true, for_client, for_server, ..call }
    }

    /// The server's span of an attempt to connect that its host refused.
    pub fn refusal_mark(&mut self, seq: u32, time_ns: i64) -> Call {
        let (call, status) = (self.new_call("connect".into(), Position { seq, time_ns }), Breakdown::Refused.status());
        Call {
            end_ns: Some(time_ns),
            exchange: Exchange::Connect,
            status,
            error: Some(true),
            for_client: false,
            ..call
        }
    }

    /// The server's sign that a connection failed in TCP's or TLS's handshake.
    pub fn handshake_mark(&mut self, seq: u32, time_ns: i64, how: Breakdown) -> Call {
        let call = self.new_call("handshake".into(), Position { seq, time_ns });
        Call {
            end_ns: Some(time_ns),
            exchange: Exchange::Handshake,
            status: how.status(),
            opaque: true,
            for_client: false,
            ..call
        }
    }

    pub fn skip_numbers(&mut self, count: u64) {
        self.begun = (self.begun + count) % (1 << 62);
    }

    pub(crate) fn new_call(&mut self, method: Name, at: Position) -> Call {
        self.begun += 1;
        Call {
            number: self.begun,
            method,
            seq: at.seq,
            request_seq: at.seq,
            response_end: None,
            start_ns: at.time_ns,
            end_ns: None,
            status: 0,
            error: None,
            opaque: false,
            unproven: Unproven::NONE,
            is_in_step: false,
            protocol: Protocol::Tcp,
            exchange: Exchange::Call,
            outcome: None,
            statement: None,
            message_key: None,
            destination: None,
            message_stamp: 0,
            shares_answer: false,
            made_lag_us: None,
            follows_in_batch: false,
            stands_for_more: false,
            ids: Ids::default(),
            trace_context: Default::default(),
            req_bytes: 0,
            resp_bytes: 0,
            for_client: true,
            for_server: true,
            shares: None,
            searched: Searched::default(),
            tag: 0,
            stage: Stage::Asked,
            heard_ns: 0,
            has_streamed: false,
            has_body: false,
            deadline_ns: Some(i64::MAX),
            other_method: None,
            lapse: None,
            is_challenged: false,
            awaits_trailers: false,
            is_no_last_word: false,
            before_goodbye: None,
            may_be_unanswered: false,
            is_behind_shifted: false,
            ticket: None,
        }
    }
}
