//! Spans that stand for no call, but show what the calls cannot: that a service is spoken to in a way that cannot be
//! read, or that its port refuses connections or fails their handshakes. Each kind comes at most once a second.

use foldhash::HashMap;
use reqpath_records::{Endpoint, Instance, Kind, MILLISECOND_NS, Name, SECOND_NS, Span};
use reqpath_wire::{Call, Findings};

use crate::packet::Segment;

const PERIOD_NS: i64 = SECOND_NS;
/// A message that follows an answer this closely may await none.
const TRAILING_NS: i64 = 10 * MILLISECOND_NS;
const RECENT_MAX: usize = 4096;
/// HTTP/2's acknowledgements, window updates and pings, alone or together, and what TLS 1.3 and 1.2 add to a record.
const CONTROL_BYTES: [usize; 6] = [9, 13, 17, 26, 30, 34];
const RECORD_OVERHEAD_BYTES: [usize; 2] = [22, 29];

/// On an unreadable connection: when the client asked, if the server has said nothing since. The wait for the next
/// answer is a call's duration while few are open, and less than that otherwise.
#[derive(Default)]
pub(crate) struct Exchange {
    asked_ns: Option<i64>,
    /// When the server last spoke, until the client has asked twice.
    answered_ns: Option<i64>,
    /// When the client last sent more than a control frame.
    spoke_ns: i64,
    /// When it sent what has just such a frame's size, if the server has said nothing since.
    hinted_ns: Option<i64>,
}

impl Exchange {
    /// The server's mark has no length, so that it can hold no call. The client's has the wait and the answer's size.
    pub fn mark(&mut self, segment: &Segment, is_asking: bool, is_tls: bool, findings: &mut Findings) -> Option<Call> {
        let (bytes, now_ns) = (segment.wire_bytes() as usize, segment.time_ns);
        let is_control = |overhead: &usize| CONTROL_BYTES.contains(&bytes.wrapping_sub(*overhead));
        if bytes == 0 {
            return None;
        }
        let (hinted_ns, is_control) = (self.hinted_ns.take(), is_tls && RECORD_OVERHEAD_BYTES.iter().any(is_control));
        // The mark must begin within a request that makes such calls, and not with an earlier one's last message.
        if is_asking && let Some(asked_ns) = self.asked_ns.filter(|asked_ns| now_ns - asked_ns < PERIOD_NS) {
            let is_trailing = self.answered_ns.take().is_some_and(|answered_ns| asked_ns - answered_ns < TRAILING_NS);
            self.asked_ns = Some(if is_trailing { now_ns } else { asked_ns });
        }
        if is_control {
            self.hinted_ns = (is_asking && now_ns - self.spoke_ns >= PERIOD_NS).then_some(now_ns);
            return None;
        }
        match is_asking {
            true => self.spoke_ns = now_ns,
            false => self.answered_ns = Some(now_ns),
        }
        if let Some(hinted_ns) = hinted_ns.filter(|_| !is_asking && self.asked_ns.is_none()) {
            // A request may have that size too. The wait may as well be for a stream's next event, so the mark has none.
            let mut mark = findings.blind_mark(segment.seq, hinted_ns.max(findings.reported_ns));
            mark.for_server = false;
            return Some(mark);
        }
        let asked_ns = self.asked_ns.take_if(|asked_ns| !is_asking || now_ns - *asked_ns >= PERIOD_NS);
        if is_asking {
            self.asked_ns.get_or_insert(now_ns);
        }
        let mut mark = (is_asking || asked_ns.is_some()).then(|| findings.blind_mark(segment.seq, now_ns))?;
        mark.start_ns = asked_ns.map_or(now_ns, |asked_ns| asked_ns.max(now_ns - PERIOD_NS));
        mark.resp_bytes = if is_asking { 0 } else { bytes as u32 };
        (mark.for_client, mark.for_server) = (asked_ns.is_some(), asked_ns.is_none());
        Some(mark)
    }
}

#[derive(Default)]
pub(crate) struct Marks {
    /// The first and the latest of a run of marks, by the server's endpoint among the rest.
    made_ns: HashMap<(Instance, Kind, Endpoint, Name, bool), [i64; 2]>,
}

impl Marks {
    /// False if a like one is recent. One that turns out to be due before all others is for calls that those leave out.
    pub fn admit(&mut self, span: &Span) -> bool {
        let server = if span.kind == Kind::Server { span.local } else { span.peer };
        // One that stands for a single call must not hide that the whole connection has become unreadable.
        let has_wait = span.is_blind_mark() && span.last_ns() > span.start_ns;
        let key = (span.instance, span.kind, server, span.method, has_wait);
        let has_room = self.made_ns.len() < RECENT_MAX;
        let (at_ns, made_ns) = (span.last_ns(), self.made_ns.get(&key).copied());
        let is_due =
            made_ns.map_or(has_room, |[first_ns, latest_ns]| at_ns < first_ns || at_ns - latest_ns >= PERIOD_NS);
        if is_due {
            let [first_ns, latest_ns] = made_ns.unwrap_or([at_ns; 2]);
            self.made_ns.insert(key, [first_ns.min(at_ns), latest_ns.max(at_ns)]);
        }
        is_due
    }

    pub fn forget_old(&mut self, now_ns: i64) {
        self.made_ns.retain(|_, [_, latest_ns]| now_ns - *latest_ns < PERIOD_NS);
    }
}
