//! Whether the calls that a rule gives to a request are all made for that request.
//!
//! A worker that one request starts, a loader, a lock's holder and a buffer's sender all call for others too. No response
//! refutes that, since each is still written by its own task. But one request's surplus is then another's lack. So the calls
//! are counted for each route and class, and where the numbers vary (`spread`), they are in doubt until requests are seen to
//! call for themselves where they could have joined another: behind it (`workers`), and beside it (`batches`).
//! From then on the numbers must not depend on each other (`balance`). Each call in doubt costs the other open requests (`loans`).

mod balance;
mod batches;
mod census;
mod class;
mod loans;
mod odds;
mod spread;
mod tally;
mod workers;

use reqpath_records::Name;

use self::census::Census;
use self::loans::{Charges, Loans};
use super::ledger::Work;
use super::{KEPT, LINGERING_KEPT, Message};

/// The classes of one route, and the routes of one class. A call beyond these stays in doubt.
const PAIRS_MAX: usize = 256;
/// A rule that follows a mere order is taken to have seen so many strays of each class.
const STRAYS_PRIOR: f32 = 0.3;
/// So many open requests are a crowd. Among fewer, a call that is another's can hardly hide from the tests.
const CROWD_MIN: u32 = 4;
/// The doubt in a call or a request that nothing speaks for.
pub(super) const UNPROVEN: f32 = 0.5;

/// A call is in two classes, since one worker may make calls of many methods.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Key {
    Method(Name),
    /// By its port, which a service's instances share.
    Callee(u16),
}

/// The chances that a call is not for the request that its rule names.
pub(super) struct Doubts {
    pub of_others: f32,
    /// That it is a timer's, which has come amid the request's work.
    pub of_strays: f32,
}

/// What is known of a request as it is read.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub read_ns: i64,
    /// Of its route, until then.
    responses: u32,
    charges: Charges,
}

#[derive(Default)]
pub(super) struct Counts {
    /// The rule goes by what was read last, so a timer's call can pass for a request's.
    pub follows_order: bool,
    methods: Census,
    callees: Census,
    loans: Loans,
}

impl Counts {
    fn both(&mut self, call: &Message) -> [(&mut Census, Key); 2] {
        [(&mut self.methods, Key::Method(call.method)), (&mut self.callees, Key::Callee(call.port))]
    }

    pub fn read(&self, request: &Message) -> Arrival {
        let responses = self.methods.responses_of(request.method);
        Arrival { read_ns: request.passed_ns, responses, charges: self.loans.charges }
    }

    /// For every call, before the rule names its work.
    pub fn see(&mut self, call: &Message) {
        for class in self.both(call).map(|(census, key)| census.class(key)) {
            class.missed = class.missed.wrapping_add(1);
        }
    }

    /// For a work whose request is open, as so many are in all. `None` if such a call is better left to timing.
    pub fn call(&mut self, call: &Message, work: &Work, requests: u32) -> Option<Doubts> {
        let [(nth, of_method), (nth_of_callee, of_callee)] =
            self.both(call).map(|(it, key)| it.call(key, call, work, requests));
        let class = self.methods.class(Key::Method(call.method));
        let route = work.unclaimed_since_ns.is_none().then_some(work.method);
        let prior = if self.follows_order { STRAYS_PRIOR } else { 0.0 };
        if self.follows_order && work.first == call.id {
            class.note(1.0, 0.0);
        }
        let of_others = if class.is_required(route, nth) { of_method } else { of_method.max(of_callee) };
        let of_strays = route.map_or(0.0, |route| class.weigh_strays(route, nth, prior));
        if self.both(call).into_iter().any(|(census, key)| census.class(key).is_queue()) {
            return None;
        }
        self.loans.add(of_others, nth_of_callee, requests);
        Some(Doubts { of_others, of_strays })
    }

    /// For a call after the response. Gives the chance that it is another request's.
    pub fn call_late(&mut self, call: &Message, work: &Work, requests: u32) -> f32 {
        let [(_, of_method), (_, of_callee)] = self.both(call).map(|(it, key)| it.call_late(key, call, work, requests));
        of_method.max(of_callee)
    }

    /// For a call that a serving thread has made for no request. It stands for so many.
    pub fn note_stray(&mut self, call: &Message, weight: f32) {
        self.methods.class(Key::Method(call.method)).note(weight, 0.0);
    }

    pub fn reply(&mut self, reply: &Message) {
        self.both(reply).into_iter().for_each(|(census, key)| census.reply(key, reply));
    }

    /// `own` is the work of the task that wrote it. Gives the chance that another request has one of its calls.
    pub fn respond(&mut self, response: &Message, arrival: Arrival, own: &Work) -> f32 {
        if let Some(opener) = self.methods.opener(own.first).filter(|_| self.follows_order && own.first != response.id)
        {
            self.methods.class(opener).note(-1.0, 0.0);
        }
        self.loans.respond();
        let [of_its_part, of_loans] = self.loans.doubts_since(arrival.charges);
        let has_called = [response.id, own.first].into_iter().any(|first| self.methods.opener(first).is_some());
        let of_new_route = if has_called { of_its_part } else { of_loans }
            * self.loans.chance_of_unseen(self.methods.responses_of(response.method));
        let doubts = [&mut self.methods, &mut self.callees].map(|it| it.respond(response, arrival, own, of_loans));
        doubts.into_iter().fold(of_new_route, f32::max).min(UNPROVEN)
    }
}
