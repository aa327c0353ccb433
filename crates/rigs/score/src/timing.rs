//! How hard an instance is to link, measured with the truth. Real captures and simulated ones are compared by this.
//!
//! A *trigger* is the arrival that releases a message: the request, or the last awaited response.
//! A *gap* is the time from a trigger to its message.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use rayon::prelude::*;
use reqpath_records::{Instance, Kind, Name, Span};

use crate::{Key, Share};

/// In microseconds: p10, median, p90 and p99.
pub type Quantiles = [f64; 4];

#[derive(Clone, Debug)]
pub struct Timing {
    pub instance: Instance,
    pub requests_per_s: f64,
    pub calls_per_s: f64,
    pub concurrency: f64,
    /// From request to first call, response to next call, sibling to sibling, and last response to own response.
    pub gaps_us: [Quantiles; 4],
    /// Messages that neither overtook nor were overtaken, against the order of their triggers.
    pub in_order: Share,
    /// The same for two successive triggers, when the second came before the first was acted on.
    pub pairs_in_order: Share,
    /// The same, of those pairs whose triggers have the same method, as have their messages, and that share no packet.
    pub like_pairs_in_order: Share,
    /// Rank correlation between the gaps of successive triggers.
    pub gap_correlation: f64,
    /// Back-to-back calls of one request to one peer that used the same connection.
    pub same_connection: Share,
    /// Links that are right if each call goes to the request that began last, of those that can hold it.
    pub newest_parent: Share,
    /// The same, by the latest start of the request or start or end of a call given to it.
    pub latest_event: Share,
}

/// A request, and the calls inside it in order of start.
type Family<'a> = (&'a Span, Vec<&'a Span>);

/// Measures each instance that makes calls for requests.
pub fn measure(key: &Key) -> Vec<Timing> {
    let mut calls: Vec<Vec<&Span>> = vec![Vec::new(); key.spans.len()];
    for (span, parent) in key.spans.iter().zip(&key.parents).filter(|(span, _)| span.kind == Kind::Client) {
        if let Some(parent) = parent.filter(|&parent| crate::shape::fits(span, &key.spans[parent])) {
            calls[parent].push(span);
        }
    }
    let mut instances = BTreeMap::<Instance, Vec<Family>>::new();
    for (request, mut calls) in key.spans.iter().zip(calls).filter(|(span, _)| span.kind == Kind::Server) {
        calls.sort_by_key(|call| call.start_ns);
        instances.entry(request.instance).or_default().push((request, calls));
    }
    instances.retain(|_, families| families.iter().any(|(_, calls)| !calls.is_empty()));
    instances.into_par_iter().map(|(instance, families)| measure_instance(instance, families)).collect()
}

fn measure_instance(instance: Instance, mut families: Vec<Family>) -> Timing {
    families.sort_by_key(|(request, _)| request.start_ns);
    let elapsed_ns = (families[families.len() - 1].0.start_ns - families[0].0.start_ns).max(1) as f64;
    let mut gaps = Gaps::default();
    families.iter().for_each(|family| gaps.add(family));
    gaps.messages.sort_unstable();
    let overlapping = gaps.messages.windows(2).filter(|pair| pair[1].0 < pair[0].1);
    let alike = overlapping.clone().filter(|it| it[0].2 == it[1].2 && it[0].0 != it[1].0 && it[0].1 != it[1].1);
    let served_ns: f64 = families.iter().map(|(request, _)| (request.last_ns() - request.start_ns) as f64).sum();
    Timing {
        instance,
        requests_per_s: families.len() as f64 * 1e9 / elapsed_ns,
        calls_per_s: families.iter().map(|(_, calls)| calls.len() as f64).sum::<f64>() * 1e9 / elapsed_ns,
        concurrency: served_ns / elapsed_ns,
        in_order: in_order(&gaps.messages),
        like_pairs_in_order: alike.map(|pair| pair[0].1 < pair[1].1).collect(),
        pairs_in_order: overlapping.map(|pair| pair[0].1 < pair[1].1).collect(),
        gap_correlation: successive_rank_correlation(&gaps.messages),
        gaps_us: gaps.by_kind_ns.map(quantiles_us),
        same_connection: gaps.same_connection,
        newest_parent: greedy(&families, false),
        latest_event: greedy(&families, true),
    }
}

/// The times of a trigger and its message, and the kind of gap with the two's methods.
type Message = (i64, i64, (usize, Name, Name));

#[derive(Default)]
struct Gaps {
    by_kind_ns: [Vec<i64>; 4],
    /// Later siblings of a fan-out are left out.
    messages: Vec<Message>,
    same_connection: Share,
}

impl Gaps {
    fn add(&mut self, (request, calls): &Family) {
        let Some(first) = calls.first() else { return };
        self.add_message((request.start_ns, first.start_ns, (0, request.method, first.method)));
        let mut awaited = *first;
        for (previous, &call) in calls.iter().zip(&calls[1..]) {
            if call.start_ns < awaited.last_ns() {
                self.by_kind_ns[2].push(call.start_ns - previous.start_ns);
            } else {
                self.add_message((awaited.last_ns(), call.start_ns, (1, awaited.method, call.method)));
                if call.peer == awaited.peer {
                    self.same_connection.add(call.local == awaited.local);
                }
            }
            awaited = std::cmp::max_by_key(awaited, call, |span| span.last_ns());
        }
        self.add_message((awaited.last_ns(), request.last_ns(), (3, awaited.method, request.method)));
    }

    fn add_message(&mut self, message @ (trigger_ns, sent_ns, (kind, ..)): Message) {
        self.by_kind_ns[kind].push(sent_ns - trigger_ns);
        self.messages.push(message);
    }
}

fn quantiles_us(mut gaps_ns: Vec<i64>) -> Quantiles {
    gaps_ns.sort_unstable();
    [10, 50, 90, 99].map(|percent| gaps_ns.get(gaps_ns.len() * percent / 100).map_or(f64::NAN, |&ns| ns as f64 / 1e3))
}

fn in_order(messages: &[Message]) -> Share {
    let mut earliest_after = vec![i64::MAX; messages.len() + 1];
    for (place, (_, sent_ns, _)) in messages.iter().enumerate().rev() {
        earliest_after[place] = earliest_after[place + 1].min(*sent_ns);
    }
    let mut latest_before = i64::MIN;
    let kept_its_place = messages.iter().zip(earliest_after).map(|(&(_, sent_ns, _), earliest_after)| {
        latest_before = latest_before.max(sent_ns);
        latest_before == sent_ns && earliest_after == sent_ns
    });
    kept_its_place.collect()
}

fn successive_rank_correlation(messages: &[Message]) -> f64 {
    let mut by_gap: Vec<usize> = (0..messages.len()).collect();
    by_gap.sort_by_key(|&place| messages[place].1 - messages[place].0);
    let mut centred = vec![0.0; messages.len()];
    for (rank, &place) in by_gap.iter().enumerate() {
        centred[place] = rank as f64 - (messages.len() - 1) as f64 / 2.0;
    }
    centred.windows(2).map(|pair| pair[0] * pair[1]).sum::<f64>() / centred.iter().map(|it| it * it).sum::<f64>()
}

/// Gives each call to the request with the latest event, of those whose window holds it.
fn greedy(families: &[Family], calls_are_events: bool) -> Share {
    let mut calls: Vec<(&Span, usize)> = families
        .iter()
        .zip(0..)
        .flat_map(|((_, calls), parent)| calls.iter().map(move |&call| (call, parent)))
        .collect();
    calls.sort_by_key(|(call, _)| call.start_ns);
    let mut events: BTreeSet<(i64, usize)> = families.iter().map(|(request, _)| request.start_ns).zip(0..).collect();
    let marks = calls.into_iter().map(|(call, parent)| {
        let mut earlier = events.range(..=(call.start_ns, usize::MAX)).rev().map(|&(_, request)| request);
        let chosen = earlier.find(|&request| families[request].0.last_ns() >= call.last_ns());
        if let Some(chosen) = chosen.filter(|_| calls_are_events) {
            events.extend([(call.start_ns, chosen), (call.last_ns(), chosen)]);
        }
        chosen == Some(parent)
    });
    marks.collect()
}

impl fmt::Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Timing { instance, requests_per_s, calls_per_s, concurrency, gap_correlation, .. } = self;
        let [newest, latest, in_order, pairs, reuse] =
            [self.newest_parent, self.latest_event, self.in_order, self.pairs_in_order, self.same_connection]
                .map(Share::percent);
        write!(f, "{}/{}: ", instance.host(), instance.name())?;
        writeln!(f, "{requests_per_s:.0} requests/s, {calls_per_s:.0} calls/s, {concurrency:.0} at once")?;
        writeln!(f, "  greedy: newest parent {newest:.1}%, latest event {latest:.1}%")?;
        write!(
            f,
            "  in order {in_order:.1}%, pairs in order {pairs:.1}%, like pairs {:.1}%, ",
            self.like_pairs_in_order.percent()
        )?;
        write!(f, "gap correlation {gap_correlation:.2}, same connection {reuse:.0}%")?;
        let kinds = ["request to first call", "response to next call", "sibling to sibling", "last response to own"];
        for (kind, [p10, p50, p90, p99]) in kinds.iter().zip(self.gaps_us).filter(|(_, gaps)| !gaps[0].is_nan()) {
            write!(f, "\n  {kind:22} {p10:.0} / {p50:.0} / {p90:.0} / {p99:.0} µs")?;
        }
        Ok(())
    }
}
