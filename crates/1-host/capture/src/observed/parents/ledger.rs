//! What one rule has said of one process: the work that each call belongs to, and whether responses bear that out.

use reqpath_probe::Event;
use reqpath_records::{Chance, Kin, Name, SpanId};

use super::budget::Recent;
use super::company::Company;
use super::counts::{Arrival, Counts, Doubts, UNPROVEN};
use super::leftovers::{Leftovers, Verdict};
use super::openings::Openings;
use super::proof::Proof;
use super::{Act, KEPT, LINGERING_KEPT, Message};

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

/// A smaller doubt is within the error that the matcher assumes of any rule.
const DOUBT_MIN: f32 = 0.005;

/// What a rule says of one span.
pub(super) struct Claim {
    pub span: SpanId,
    /// Of its work. The span itself if that begins with it, or if none is named.
    pub first: SpanId,
    pub kin: Option<Kin>,
    /// That a call is for that work, or that a request lacks no call. `None` if nothing speaks against it.
    pub chance: Option<Chance>,
}

impl Claim {
    fn new(span: SpanId, first: SpanId, kin: Option<Kin>, doubt: f32) -> Self {
        Claim { span, first, kin, chance: (doubt >= DOUBT_MIN).then(|| Chance::of(1.0 - doubt)) }
    }
}

struct Request {
    arrival: Arrival,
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
    pub counts: Counts,
    company: Company,
    leftovers: Leftovers,
    /// Of the latest event.
    now_ns: i64,
    /// The caller takes them.
    pub claims: Vec<Claim>,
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
                self.leftovers.reply(reply, |work| !is_answered(work, &self.requests));
            }
        } else if act == Act::Call {
            messages.iter().for_each(|call| self.counts.see(call));
        }
        for request in messages.iter().filter(|_| act == Act::TakeRequests) {
            self.requests.get_or_insert_with(request.id, || {
                self.company.read(event.time_ns);
                Request { arrival: self.counts.read(request), has_called: false }
            });
        }
    }

    pub fn is_open(&self, work: &Work) -> bool {
        self.awaits_response(work.first)
    }

    pub fn awaits_response(&self, request: SpanId) -> bool {
        self.requests.get(request).is_some()
    }

    pub fn has_called(&self, work: &Work) -> bool {
        self.requests.get(work.first).is_some_and(|request| request.has_called)
    }

    pub fn read_ns(&self, work: &Work) -> Option<i64> {
        self.requests.get(work.first).map(|request| request.arrival.read_ns)
    }

    pub fn call(&mut self, call: &Message, work: Work) {
        self.call_in_doubt(call, work, 0.0);
    }

    /// For a call that may as well be for a request that was answered.
    pub fn call_unproven(&mut self, call: &Message, work: Work) {
        self.call_in_doubt(call, work, UNPROVEN);
    }

    /// For a thread that is handed its requests.
    pub fn call_in_turn(&mut self, call: &Message, work: Work) {
        let is_proved = self.openings.turns.are_whole() || self.company.open() <= 1;
        self.call_in_doubt(call, work, if is_proved { 0.0 } else { UNPROVEN });
    }

    /// `doubt` is the rule's own chance of being wrong about this call.
    pub fn call_in_doubt(&mut self, call: &Message, work: Work, doubt: f32) {
        let work = self.as_claimed(work);
        if is_answered(&work, &self.requests) {
            return self.call_late(call, work);
        }
        // Its caller has left the socket open, and gone on to another request.
        if call.is_attempt && self.read_ns(&work) > Some(call.passed_ns) {
            return;
        }
        self.note_call(work);
        self.leftovers.call_early(call, &work);
        let requests = self.company.open_with(self.read_ns(&work).unwrap_or(call.passed_ns));
        let Some(Doubts { of_others, of_strays }) = self.counts.call(call, &work, requests) else { return };
        // Where background work is likelier, the rule names no request.
        let work = if of_strays > UNPROVEN { Work::begun_by(call, call.passed_ns) } else { work };
        self.link_in_doubt(call, work, doubt.max(of_others).max(of_strays).min(UNPROVEN));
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
            Verdict::Own => {
                let doubt = self.counts.call_late(call, &work, self.company.open());
                self.link_in_doubt(call, work, doubt);
            }
            _ if !self.proof.holds_for(&work) => {}
            Verdict::Doubtful => {
                self.counts.call_late(call, &work, self.company.open());
                self.claims.push(Claim::new(call.id, call.id, Some(Kin::Doubtful), UNPROVEN));
            }
            Verdict::Lasting => self.claims.push(Claim::new(call.id, work.first, Some(Kin::Chain), 0.0)),
            Verdict::Resident => {}
        }
    }

    /// If that gives no link, the matcher must not trust the call's thread either.
    pub fn call_after_response(&mut self, call: &Message, work: Work) {
        match self.proof.holds_for(&work) {
            true => self.link(call, work),
            false => self.claims.push(Claim::new(call.id, call.id, None, UNPROVEN)),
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
        self.company.respond(request.arrival.read_ns);
        let doubt = self.counts.respond(response, request.arrival, &own);
        if doubt >= DOUBT_MIN && self.proof.holds_for(&own) {
            self.claims.push(Claim::new(response.id, own.first, None, doubt));
        }
        self.leftovers.respond(response, &own);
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
            && self.requests.get(response.id).is_some_and(|it| it.arrival.read_ns <= since_ns)
    }

    pub fn link(&mut self, message: &Message, work: Work) {
        self.link_in_doubt(message, work, 0.0);
    }

    fn link_in_doubt(&mut self, message: &Message, work: Work, doubt: f32) {
        if self.proof.holds_for(&work) {
            let kin = match work.unclaimed_since_ns {
                _ if work.first == message.id => None,
                Some(_) => Some(Kin::Chain),
                None => (!self.is_open(&work)).then_some(Kin::Answered),
            };
            self.claims.push(Claim::new(message.id, work.first, kin, doubt));
        }
    }
}
