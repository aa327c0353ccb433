//! Which request made a message that holds none of its values, from the millisecond in which its producer stamped it.

use std::collections::VecDeque;

use reqpath_records::{Exchange, Kind, MILLISECOND_NS, Name, SECOND_NS, Span};
use rustc_hash::FxHashMap;

use super::Owner;

/// An agent gives no stamp that is older than its message by more than 2 s, and the broker may be slow to answer.
const KEPT_NS: i64 = 5 * SECOND_NS;
/// No more requests are tried for one message.
const TRIED_MAX: usize = 1024;
/// How much less likely a request is to make a message for each that it has made.
const REPEAT_ODDS: f32 = 0.01;
/// Each worker has its own producer, but a connection may be passed from one to another.
const OTHER_WORKER_ODDS: f32 = 0.001;
const MEMORY_REQUESTS: f32 = 500.0;
const METHODS_MAX: usize = 4096;

struct Request {
    owner: Owner,
    method: Name,
    /// How many messages it has been given.
    made: f32,
}

#[derive(Default)]
pub struct Stamps {
    /// In order of end.
    ended: VecDeque<Request>,
    /// For each method: its recent requests, and their messages.
    rates: FxHashMap<Name, [f32; 2]>,
}

/// The millisecond in which a send's message was made.
pub fn made_ns(send: &Span) -> Option<[i64; 2]> {
    let from_ns = send.start_ns.saturating_add(1000 * i64::from(send.facts.made_lag_us?));
    Some([from_ns, from_ns.saturating_add(MILLISECOND_NS)])
}

/// When and where a request was in hand.
#[derive(Clone, Copy)]
pub struct Handling {
    /// From its read to its response's write. A busy process may leave it unread for far longer.
    times_ns: [i64; 2],
    worker: u32,
}

impl Handling {
    pub fn of(request: &Span, now_ns: i64) -> Self {
        let after = |at_ns: i64, lag_us: Option<i32>| at_ns.saturating_add(1000 * i64::from(lag_us.unwrap_or(0)));
        let end_ns = request.end_ns.map_or(now_ns, |end_ns| after(end_ns, request.facts.end_lag_us));
        Handling { times_ns: [after(request.start_ns, request.facts.start_lag_us), end_ns], worker: request.thread }
    }

    /// An agent names a span's worker as the thread that read its message.
    pub fn is_in_process_of(self, send: &Span) -> bool {
        self.worker == send.end_thread || self.worker.min(send.end_thread) == 0
    }

    fn share_left(self, at_ns: i64) -> f32 {
        1.0 - self.chance_within([i64::MIN, at_ns])
    }

    /// That it made a message within these times, if it had not before and did at some time.
    pub fn chance_within(self, [from_ns, until_ns]: [i64; 2]) -> f32 {
        let (start_ns, end_ns) = (self.times_ns[0].max(from_ns), self.times_ns[1]);
        end_ns.min(until_ns).saturating_sub(start_ns).max(0) as f32 / end_ns.saturating_sub(start_ns).max(1) as f32
    }
}

/// A consumer may pass on the stamp of the message that it was given.
fn requests<'a>(spans: &'a [&Span], now_ns: i64) -> impl Iterator<Item = Request> + 'a {
    spans.iter().filter(|span| span.kind == Kind::Server && span.exchange() == Exchange::Call).map(move |span| {
        let (times_ns, handling) = ([span.start_ns, span.end_ns.unwrap_or(now_ns)], Handling::of(span, now_ns));
        Request { owner: Owner { times_ns, handling, ..Owner::of(span, 1.0) }, method: span.method, made: 0.0 }
    })
}

impl Stamps {
    /// Gives each of the round's sends that only its stamp can place, with its likeliest request.
    pub fn place<'a>(&mut self, [finished, open]: [&[&'a Span]; 2], now_ns: i64) -> Vec<(&'a Span, Owner)> {
        let is_placed = |span: &Span| span.shares.or(span.facts.observed).is_some();
        let mut sends =
            Vec::from_iter(finished.iter().filter(|span| !is_placed(span)).filter_map(|it| Some((made_ns(it)?, *it))));
        while self.ended.pop_front_if(|it| it.owner.times_ns[1].abs_diff(now_ns) > KEPT_NS as u64).is_some() {}
        if self.rates.len() > METHODS_MAX {
            self.rates.clear();
        }
        let mut ended = Vec::from_iter(requests(finished, i64::MIN).filter(|it| it.owner.times_ns[1] > i64::MIN));
        ended.sort_by_key(|request| request.owner.times_ns[1]);
        for request in &ended {
            let rate = self.rates.entry(request.method).or_default();
            *rate = [rate[0] + 1.0, rate[1]].map(|count| count * (1.0 - 1.0 / MEMORY_REQUESTS));
        }
        self.ended.extend(ended);
        let mut open = Vec::from_iter(requests(open, now_ns).take(TRIED_MAX));
        sends.sort_by_key(|(times_ns, send)| (times_ns[0], send.seq));
        let place = |(times_ns, send): ([i64; 2], &'a Span)| {
            let first = self.ended.partition_point(|request| request.owner.times_ns[1] < times_ns[0]);
            let weight = |request: &Request| {
                let [requests, messages] = self.rates.get(&request.method).copied().unwrap_or_default();
                let handling = request.owner.handling;
                let odds = if handling.is_in_process_of(send) { 1.0 } else { OTHER_WORKER_ODDS };
                odds * handling.chance_within(times_ns) * (messages + 0.1) / (requests + 1.0)
                    * REPEAT_ODDS.max(messages / (requests + 1.0) - 1.0).min(1.0).powf(request.made)
            };
            let rivals = self.ended.range_mut(first..).take(TRIED_MAX).chain(&mut open);
            let rivals = rivals.filter(|request| request.owner.times_ns[0] < times_ns[1]);
            let weighed = Vec::from_iter(rivals.map(|request| (weight(request), request)));
            let sum: f32 = weighed.iter().map(|(weight, _)| weight).sum();
            // The choice supposes that each request makes a message before its end. The confidence must hold without that.
            let unsupposed = |weight: f32, request: &Request| weight * request.owner.handling.share_left(times_ns[0]);
            let unsupposed_sum: f32 = weighed.iter().map(|(weight, request)| unsupposed(*weight, request)).sum();
            // Of equals, the one that ends first.
            let (weight, best) =
                weighed.into_iter().rev().filter(|it| it.0 > 0.0).max_by(|a, b| a.0.total_cmp(&b.0))?;
            let confidence = (weight / sum).min(unsupposed(weight, best) / unsupposed_sum);
            best.made += 1.0;
            self.rates.entry(best.method).or_default()[1] += weight / sum;
            Some((send, Owner { confidence, ..best.owner }))
        };
        sends.into_iter().filter_map(place).collect()
    }
}
