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
const REPEAT_ODDS: f32 = 0.1;
const MEMORY_REQUESTS: f32 = 500.0;
const METHODS_MAX: usize = 4096;

struct Request {
    owner: Owner,
    method: Name,
    /// How many messages it has probably made.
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

/// What share of a request's time lies within these times.
pub fn share_within([start_ns, end_ns]: [i64; 2], [from_ns, until_ns]: [i64; 2]) -> f32 {
    end_ns.min(until_ns).saturating_sub(start_ns.max(from_ns)).max(0) as f32
        / end_ns.saturating_sub(start_ns).max(1) as f32
}

/// A consumer may pass on the stamp of the message that it was given.
fn requests<'a>(spans: &'a [&Span], now_ns: i64) -> impl Iterator<Item = Request> + 'a {
    spans.iter().filter(|span| span.kind == Kind::Server && span.exchange() == Exchange::Call).map(move |span| {
        Request {
            owner: Owner { times_ns: [span.start_ns, span.end_ns.unwrap_or(now_ns)], ..Owner::of(span, 1.0) },
            method: span.method,
            made: 0.0,
        }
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
                share_within(request.owner.times_ns, times_ns) * (messages + 0.1) / (requests + 1.0)
                    * REPEAT_ODDS.powf(request.made)
            };
            let rivals = self.ended.range_mut(first..).take(TRIED_MAX).chain(&mut open);
            let rivals = rivals.filter(|request| request.owner.times_ns[0] < times_ns[1]);
            let weighed = Vec::from_iter(rivals.map(|request| (weight(request), request)));
            let sum: f32 = weighed.iter().map(|(weight, _)| weight).sum();
            let (weight, best) = weighed.into_iter().filter(|it| it.0 > 0.0).max_by(|a, b| a.0.total_cmp(&b.0))?;
            let confidence = weight / sum;
            best.made += confidence;
            self.rates.entry(best.method).or_default()[1] += confidence;
            Some((send, Owner { confidence, ..best.owner }))
        };
        sends.into_iter().filter_map(place).collect()
    }
}
