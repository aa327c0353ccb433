//! Counts each request's calls, in classes of one sort.

use std::collections::VecDeque;

use reqpath_records::{MILLISECOND_NS, Name, SECOND_NS, SpanId};

use super::class::{Class, Occasion};
use super::odds::SHOWN_MIN;
use super::tally::Tally;
use super::{Arrival, CROWD_MIN, KEPT, Key, LINGERING_KEPT, Message, PAIRS_MAX, UNPROVEN, Work};
use crate::observed::parents::budget::Recent;

const NAMES_KEPT: usize = 1024;
/// A call is no longer out after this long, as it may have no reply.
const OUT_NS_MAX: i64 = 10 * SECOND_NS;
/// A request's late calls are counted once this multiple of their recent lag has passed, within these bounds.
const LAG_FACTOR: f32 = 1.5;
const SETTLING_NS: [f32; 2] = [(250 * MILLISECOND_NS) as f32, (30 * SECOND_NS) as f32];
const LAG_KEPT: f32 = 0.99;

#[derive(Default)]
struct Route {
    classes: Vec<(Key, bool)>,
    responses: u32,
    /// Its answered requests whose late calls have yet to be counted, if it has any.
    settling: VecDeque<(SpanId, i64)>,
    lag_ns: f32,
}

#[derive(Clone, Copy)]
struct Sent {
    /// Of its work.
    first: SpanId,
    key: Key,
    at_ns: i64,
}

#[derive(Default)]
pub(super) struct Census {
    /// By the first span of their work.
    open: Recent<SpanId, Tally, KEPT>,
    answered: Recent<SpanId, Tally, LINGERING_KEPT>,
    /// By call.
    unanswered: Recent<SpanId, Sent, KEPT>,
    swept_ns: i64,
    /// When a further call was last made by what is surely a shared worker.
    shared_ns: i64,
    classes: Recent<Key, Class, NAMES_KEPT>,
    routes: Recent<Name, Route, NAMES_KEPT>,
    responses: u32,
}

impl Census {
    pub fn class(&mut self, key: Key) -> &mut Class {
        self.classes.get_or_insert_with(key, Class::default)
    }

    /// The class of the first call of a work whose request is open.
    pub fn opener(&self, first: SpanId) -> Option<Key> {
        self.open.get(first)?.calls().next().map(|it| it.0)
    }

    pub fn responses_of(&self, route: Name) -> u32 {
        self.routes.get(route).map_or(0, |it| it.responses)
    }

    /// For a work whose request is open, as so many are in all. Gives how many such calls it has now made, and the chance
    /// that this one is another request's.
    pub fn call(&mut self, key: Key, call: &Message, work: &Work, requests: u32) -> (u16, f32) {
        let occasion = Occasion {
            is_alone: requests <= 1,
            is_in_crowd: requests >= CROWD_MIN,
            ..self.count(key, call, work, false, requests)
        };
        self.class(key).note_company(occasion);
        match work.unclaimed_since_ns {
            None => (occasion.nth, self.enrol(work.method, key, false).doubt_of_route(work, false, occasion)),
            Some(_) => (occasion.nth, self.class(key).doubt_of_chain(occasion)),
        }
    }

    /// The same for a call after the response.
    pub fn call_late(&mut self, key: Key, call: &Message, work: &Work, requests: u32) -> (u16, f32) {
        let responses = self.responses.wrapping_sub(self.class(key).responses);
        // Any request that has been answered may be waiting for a worker.
        let occasion @ Occasion { nth, .. } = self.count(key, call, work, true, u32::MAX);
        let tally = self.answered.get_or_insert_with(work.first, Tally::default);
        // Nobody else has been answered since the request of the job before it, so no buffer has been filled.
        tally.is_alone = requests == 0 && if nth == 1 { responses <= 1 } else { tally.is_alone && responses == 0 };
        let (is_alone, answered_ns) = (tally.is_alone, *tally.answered_ns.get_or_insert(call.passed_ns));
        let route = self.routes.get_or_insert_with(work.method, Route::default);
        route.lag_ns = (LAG_KEPT * route.lag_ns).max((call.passed_ns - answered_ns) as f32);
        let (class, occasion) = (self.enrol(work.method, key, true), Occasion { is_alone, ..occasion });
        class.note_company(occasion);
        (nth, class.doubt_of_route(work, true, occasion))
    }

    fn count(&mut self, key: Key, call: &Message, work: &Work, is_late: bool, requests: u32) -> Occasion {
        self.sweep(call.passed_ns);
        let tally = match is_late {
            true => self.answered.get_or_insert_with(work.first, Tally::default),
            false => self.open.get_or_insert_with(work.first, Tally::default),
        };
        let class = self.classes.get_or_insert_with(key, Class::default);
        class.missed = class.missed.wrapping_sub(work.unclaimed_since_ns.is_none().into());
        let Some((nth, step)) = tally.call(key, work.task, class.workers.calls(), call.passed_ns) else {
            return Occasion { nth: u16::MAX, ..Occasion::default() };
        };
        if nth == 1 {
            class.batches.begin(call);
            class.responses = tally.responses.unwrap_or(self.responses);
        }
        class.workers.call(step, requests);
        if nth > 1 && class.surplus > 0.0 && class.workers.probability(0.0) > SHOWN_MIN {
            self.shared_ns = call.passed_ns;
        }
        self.unanswered.insert(call.id, Sent { first: work.first, key, at_ns: call.passed_ns });
        // Only a known route can tell what is rare for it.
        let is_beside = step.is_beside && work.unclaimed_since_ns.is_none();
        Occasion { nth, task_goes_on: step.is_next && work.task.is_some(), is_beside, ..Occasion::default() }
    }

    fn sweep(&mut self, now_ns: i64) {
        if now_ns.abs_diff(self.swept_ns) > OUT_NS_MAX as u64 {
            self.swept_ns = now_ns;
            let end = |_, sent: Sent| self.classes.get_mut(sent.key).into_iter().for_each(|it| it.workers.reply());
            self.unanswered.extract_if(|sent| now_ns - sent.at_ns > OUT_NS_MAX, end);
        }
    }

    pub fn reply(&mut self, key: Key, reply: &Message) {
        let Some(class) = self.classes.get_mut(key) else { return };
        class.replied_ns = reply.passed_ns;
        let Some(Sent { first, at_ns, .. }) = self.unanswered.remove(reply.id) else { return };
        class.reply(first, at_ns, reply.passed_ns);
        if let Some(tally) = self.open.get_mut(first).or_else(|| self.answered.get_mut(first)) {
            tally.reply(key, class.workers.calls(), reply.passed_ns);
        }
    }

    /// `own` is the work of the task that wrote it. Gives the chance that another request has one of its calls.
    /// That is at least `of_loans`, unless all requests of its route have as many.
    pub fn respond(&mut self, response: &Message, arrival: Arrival, own: &Work, of_loans: f32) -> f32 {
        let (name, now_ns) = (response.method, response.passed_ns);
        let mut tally = self.open.remove(response.id).unwrap_or_default();
        if let Some(chain) = self.open.remove(own.first) {
            for (key, calls) in chain.calls() {
                self.class(key).missed = self.class(key).missed.wrapping_sub(calls.into());
                self.enrol(name, key, false);
            }
            tally.claim(chain, now_ns);
        }
        let route = self.routes.get_or_insert_with(name, Route::default);
        (route.responses, self.responses) = (route.responses.wrapping_add(1), self.responses.wrapping_add(1));
        let crowd = route.responses.wrapping_sub(arrival.responses) as f32;
        let idle_ns = now_ns - arrival.read_ns - tally.busy_ns(now_ns);
        // Behind a worker that never rests, a route has no call to show that it needs any.
        let mut doubt = if route.classes.is_empty() && self.shared_ns > arrival.read_ns { UNPROVEN } else { 0.0 };
        for &(key, _) in route.classes.iter().filter(|(_, is_late)| !is_late) {
            let Some(class) = self.classes.get_mut(key) else { continue };
            let Some(place) = class.place(name, false) else { continue };
            let (had_time, count) = (class.has_served_others([response.id, own.first], arrival.read_ns), tally.of(key));
            let (habit, calls) = (&mut class.habits[place], count.map_or(0, |it| it.calls));
            habit.add(count, own.task, crowd, had_time, class.missed);
            let may_lack = calls == 0 || !habit.spread.is_constant();
            if may_lack {
                class.workers.respond();
            }
            if may_lack && class.replied_ns >= arrival.read_ns {
                habit.balance.add_wait(calls, idle_ns, class.latency_ns as i64);
                let of_class = class.doubt_of_request(place, calls, crowd, had_time);
                doubt = doubt.max(of_loans).max(if class.is_queue() { 0.0 } else { of_class });
            }
        }
        let has_late_calls = route.classes.iter().any(|&(_, is_late)| is_late);
        for &(key, _) in route.classes.iter().filter(|(_, is_late)| *is_late) {
            self.classes.get_mut(key).into_iter().for_each(|class| class.workers.respond());
        }
        route.settling.extend(has_late_calls.then_some((response.id, now_ns)));
        if has_late_calls || tally.calls().next().is_some() {
            (tally.answered_ns, tally.responder, tally.responses) = (Some(now_ns), own.task, Some(self.responses));
            self.answered.insert(response.id, tally);
        }
        self.settle(name, now_ns);
        doubt
    }

    fn settle(&mut self, name: Name, now_ns: i64) {
        let Some(route) = self.routes.get_mut(name) else { return };
        let until_ns = now_ns - (LAG_FACTOR * route.lag_ns).clamp(SETTLING_NS[0], SETTLING_NS[1]) as i64;
        while let Some(&(request, answered_ns)) = route.settling.front()
            && (answered_ns < until_ns || route.settling.len() > LINGERING_KEPT / 2)
        {
            route.settling.pop_front();
            let Some(tally) = self.answered.get(request) else { continue };
            for &(key, _) in route.classes.iter().filter(|(_, is_late)| *is_late) {
                if let Some(class) = self.classes.get_mut(key)
                    && let Some(place) = class.place(name, true)
                {
                    // Nobody waits for such a call, so any request may have lost one.
                    class.habits[place].add(tally.of(key), tally.responder, 1.0, true, class.missed);
                }
            }
        }
    }

    fn enrol(&mut self, name: Name, key: Key, is_late: bool) -> &mut Class {
        let class = self.classes.get_or_insert_with(key, Class::default);
        let route = self.routes.get_or_insert_with(name, Route::default);
        if !route.classes.contains(&(key, is_late)) && route.classes.len() < PAIRS_MAX {
            route.classes.push((key, is_late));
        }
        class.enrol(name, is_late, route.responses);
        class
    }
}
