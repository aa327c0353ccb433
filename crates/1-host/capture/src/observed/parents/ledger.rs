//! What one rule has said of one process: the work that each call belongs to, and whether responses bear that out.

use reqpath_probe::Event;
use reqpath_records::{Name, SpanId};

use super::proof::Proof;
use super::{Act, KEPT, Message};
use crate::recent::Recent;

/// All that is done for one request. Until that request is known, the first call stands for it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Work {
    pub first: SpanId,
    pub method: Name,
    /// When the first call was made. `None` if `first` is the request itself.
    pub unclaimed_since_ns: Option<i64>,
}

impl Work {
    pub fn of_request(request: &Message) -> Self {
        Work { first: request.id, method: request.method, unclaimed_since_ns: None }
    }

    pub fn begun_by(call: &Message, time_ns: i64) -> Self {
        Work { unclaimed_since_ns: Some(time_ns), ..Work::of_request(call) }
    }
}

struct Request {
    read_ns: i64,
    has_called: bool,
}

#[derive(Default)]
pub(super) struct Ledger {
    pub proof: Proof,
    /// Spans, each with the first of its work. The caller takes them.
    pub links: Vec<[SpanId; 2]>,
    /// Those that have no response yet.
    requests: Recent<SpanId, Request, KEPT>,
    claimed: Recent<SpanId, (), 1024>,
}

impl Ledger {
    pub fn new(proof: Proof) -> Self {
        Ledger { proof, ..Ledger::default() }
    }

    pub fn see(&mut self, event: &Event, act: Act, messages: &[Message]) {
        for request in messages.iter().filter(|_| act == Act::TakeRequests) {
            self.requests.get_or_insert_with(request.id, || Request { read_ns: event.time_ns, has_called: false });
        }
    }

    pub fn is_open(&self, work: &Work) -> bool {
        self.requests.get(work.first).is_some()
    }

    pub fn read_ns(&self, work: &Work) -> Option<i64> {
        self.requests.get(work.first).map(|request| request.read_ns)
    }

    pub fn call(&mut self, call: &Message, work: Work) {
        self.note_call(work);
        self.link(call, work);
    }

    /// Has its response put to the test.
    pub fn note_call(&mut self, work: Work) {
        self.requests.get_mut(work.first).into_iter().for_each(|request| request.has_called = true);
    }

    /// Tests the rule, if it names any work.
    pub fn respond(&mut self, response: &Message, work: Option<Work>) {
        let fits = work.is_some_and(|work| self.fits(response, work));
        let Some(request) = self.requests.remove(response.id) else { return };
        let Some(work) = work else { return self.proof.record_unnamed(&Work::of_request(response)) };
        // Any rule is right about a request that is answered at once.
        if request.has_called || work.first != response.id {
            self.proof.record([&Work::of_request(response), &work], fits);
        }
        if fits {
            work.unclaimed_since_ns.into_iter().for_each(|_| self.claimed.insert(work.first, ()));
            self.link(response, work);
        }
    }

    pub fn fits(&self, response: &Message, work: Work) -> bool {
        let Some(since_ns) = work.unclaimed_since_ns else { return work.first == response.id };
        self.claimed.get(work.first).is_none()
            && self.requests.get(response.id).is_some_and(|it| it.read_ns <= since_ns)
    }

    pub fn link(&mut self, message: &Message, work: Work) {
        if self.proof.holds_for(&work) {
            self.links.push([message.id, work.first]);
        }
    }
}
