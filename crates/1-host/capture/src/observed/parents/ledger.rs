//! What one rule has said of one process: the work that each call belongs to, and whether responses bear that out.

use reqpath_probe::Event;
use reqpath_records::{Kin, Name, SpanId};

use super::helpers::Helpers;
use super::leftovers::{Leftovers, Verdict};
use super::openings::Openings;
use super::proof::Proof;
use super::riders::Ride;
use super::{Act, KEPT, LINGERING_KEPT, Message};
use crate::recent::Recent;

/// All that is done for one request. Until that request is known, the first call stands for it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Work {
    pub first: SpanId,
    pub method: Name,
    /// When the first call was made. `None` if `first` is the request itself.
    pub unclaimed_since_ns: Option<i64>,
    /// The task that does it, if that was made by another. It is named by when, since ids are used again.
    pub task: Option<i64>,
}

impl Work {
    pub fn of_request(request: &Message) -> Self {
        Work { first: request.id, method: request.method, unclaimed_since_ns: None, task: None }
    }

    pub fn begun_by(call: &Message, time_ns: i64) -> Self {
        Work { unclaimed_since_ns: Some(time_ns), ..Work::of_request(call) }
    }

    /// For the task that this event makes.
    pub fn passed_on(self, spawn: &Event) -> Self {
        Work { task: Some(spawn.time_ns), ..self }
    }
}

struct Request {
    read_ns: i64,
    has_called: bool,
}

type Requests = Recent<SpanId, Request, KEPT>;

fn is_answered(work: &Work, open: &Requests) -> bool {
    work.unclaimed_since_ns.is_none() && open.get(work.first).is_none()
}

#[derive(Default)]
pub(super) struct Ledger {
    pub proof: Proof,
    pub openings: Openings,
    pub helpers: Helpers,
    leftovers: Leftovers,
    /// Of the latest event.
    now_ns: i64,
    /// Spans, each with the first of its work. The caller takes them.
    pub links: Vec<(SpanId, SpanId, Option<Kin>)>,
    /// Calls that may as well be for another request, and requests that may lack one, each with the first of its likelier work.
    pub unproven: Vec<[SpanId; 2]>,
    /// Those that have no response yet.
    requests: Requests,
    /// By the first call of a work: the request whose response has claimed it.
    claimed: Recent<SpanId, (SpanId, Name), LINGERING_KEPT>,
}

impl Ledger {
    pub fn new(proof: Proof, openings: Openings) -> Self {
        Ledger { proof, openings, ..Ledger::default() }
    }

    pub fn see(&mut self, event: &Event, act: Act, messages: &[Message]) {
        self.now_ns = event.time_ns;
        if matches!(act, Act::TakeReplies { .. }) {
            for reply in messages {
                self.helpers.reply(reply);
                self.leftovers.reply(reply, |work| !is_answered(work, &self.requests));
            }
        } else if act == Act::Call {
            messages.iter().for_each(|call| self.helpers.see(call, event.time_ns));
        }
        for request in messages.iter().filter(|_| act == Act::TakeRequests) {
            self.requests.get_or_insert_with(request.id, || Request { read_ns: event.time_ns, has_called: false });
        }
    }

    pub fn is_open(&self, work: &Work) -> bool {
        self.awaits_response(work.first)
    }

    pub fn awaits_response(&self, request: SpanId) -> bool {
        self.requests.get(request).is_some()
    }

    pub fn read_ns(&self, work: &Work) -> Option<i64> {
        self.requests.get(work.first).map(|request| request.read_ns)
    }

    pub fn call(&mut self, call: &Message, work: Work) {
        let work = self.as_claimed(work);
        if is_answered(&work, &self.requests) {
            return self.call_late(call, work);
        }
        self.note_call(work);
        self.leftovers.call_early(call, &work);
        let ride = self.helpers.ride(call, &work, [self.read_ns(&work).unwrap_or(0), self.now_ns]);
        match (self.helpers.call(call, &work, self.now_ns), ride) {
            (true, Ride::Own) => self.link(call, work),
            (true, Ride::Unproven) => self.call_unproven(call, work),
            _ => {}
        }
    }

    /// For a rule that goes on from replies.
    pub fn follow_reply(&mut self, call: &Message, work: Work, sent_ns: i64) {
        let work = self.as_claimed(work);
        if is_answered(&work, &self.requests) {
            self.leftovers.reply_late(call, &work, sent_ns);
        }
    }

    fn as_claimed(&self, work: Work) -> Work {
        let claimer = work.unclaimed_since_ns.and_then(|_| self.claimed.get(work.first));
        claimer.map_or(work, |&(first, method)| Work { first, method, unclaimed_since_ns: None, ..work })
    }

    fn call_late(&mut self, call: &Message, work: Work) {
        match self.leftovers.call_late(call, &work, self.requests.is_empty(), self.now_ns) {
            _ if !self.proof.holds_for(&work) => {}
            Verdict::Own => self.link(call, work),
            Verdict::Doubtful => self.links.push((call.id, call.id, Some(Kin::Doubtful))),
            Verdict::Lasting => self.links.push((call.id, work.first, Some(Kin::Chain))),
            Verdict::Resident => {}
        }
    }

    pub fn call_unproven(&mut self, call: &Message, work: Work) {
        self.unproven.extend(self.proof.holds_for(&work).then_some([call.id, work.first]));
    }

    /// If that gives no link, the matcher must not trust the call's thread either.
    pub fn call_after_response(&mut self, call: &Message, work: Work) {
        match self.proof.holds_for(&work) {
            true => self.link(call, work),
            false => self.unproven.push([call.id; 2]),
        }
    }

    /// Has its response put to the test.
    pub fn note_call(&mut self, work: Work) {
        self.requests.get_mut(work.first).into_iter().for_each(|request| request.has_called = true);
    }

    /// Tests the rule, if it names any work.
    pub fn respond(&mut self, response: &Message, work: Option<Work>) {
        let fits = work.is_some_and(|work| self.fits(response, work));
        let Some(request) = self.requests.remove(response.id) else { return };
        let own = work.filter(|_| fits).unwrap_or(Work::of_request(response));
        let aside = Vec::from_iter(self.helpers.take_calls_beside(own));
        if self.helpers.riders.respond(response.method, request.read_ns, &aside) && self.proof.holds_for(&own) {
            self.unproven.push([response.id, own.first]);
        }
        self.leftovers.respond(response, aside.into_iter());
        self.helpers.respond(response, work.filter(|_| fits), request.read_ns, self.now_ns);
        let Some(work) = work else { return self.proof.record_unnamed(&Work::of_request(response)) };
        // Any rule is right about a request that is answered at once.
        if request.has_called || work.first != response.id {
            self.proof.record([&Work::of_request(response), &work], fits);
        }
        if fits {
            work.unclaimed_since_ns
                .into_iter()
                .for_each(|_| self.claimed.insert(work.first, (response.id, response.method)));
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
            let kin = match work.unclaimed_since_ns {
                _ if work.first == message.id => None,
                Some(_) => Some(Kin::Chain),
                None => (!self.is_open(&work)).then_some(Kin::Answered),
            };
            self.links.push((message.id, work.first, kin));
        }
    }
}
