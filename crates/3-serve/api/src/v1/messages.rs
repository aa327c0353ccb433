//! Follows messages through queues. A `send` and its `process` spans are in different traces, and share a key.
//!
//! Messages with like bodies share one too. A queue keeps their order, so each consumer's are paired with the sends in turn.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use futures::future::{try_join, try_join_all};
use reqpath_records::{Exchange, Fingerprint, MILLISECOND_NS, MessageEnd, PlacedSpan, SpanId, Trace, TraceId};
use reqpath_store::{KeyQuery, QueryError};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::reads::{Reads, Unread};

/// For all of some traces' keys, and then on each side of one message's time.
const TRACES_MAX: usize = 200;
const CROWDED_KEYS_MAX: usize = 16;
/// No call joins a consumer's clock to its producer's, so a message may seem to arrive this long before it is sent.
const CLOCK_ERROR_NS: i64 = 100 * MILLISECOND_NS;
/// So many like messages must keep one rhythm at both ends, for that to say which is which.
const RHYTHM_MIN: usize = 16;

/// How a `process` span came about.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Delivery {
    pub send: SpanId,
    /// One over the number of like messages that it could be.
    pub confidence: f32,
    /// The same instance was given it before, or another of its service that then failed or never finished.
    pub is_repeat: bool,
}

/// By the id of the `process` span.
pub(super) type Deliveries = FxHashMap<SpanId, Delivery>;

fn keyed(trace: &Trace) -> impl Iterator<Item = (Fingerprint, &PlacedSpan)> {
    trace.spans.iter().flat_map(|placed| placed.message_keys().map(move |key| (key, placed)))
}

/// The traces at the other ends of these traces' messages, and whether some may have been left out.
pub(super) async fn follow(
    store: &Reads,
    traces: &[Trace],
    deliveries: &mut Deliveries,
    unread: &Unread,
) -> Result<(Vec<Trace>, bool), QueryError> {
    let own = Vec::from_iter(traces.iter().flat_map(keyed));
    // Traces are found by their start, so the sends beside one lie around that of its own trace.
    let dated = |trace| keyed(trace).map(move |(key, placed)| (key, [placed.start_ns, trace.root().start_ns]));
    let times_ns = BTreeMap::from_iter(traces.iter().flat_map(dated));
    if times_ns.is_empty() {
        return Ok((Vec::new(), false));
    }
    let ask = async |keys, [from_ns, until_ns]: [Option<i64>; 2]| {
        let query = KeyQuery { keys, from_ns, until_ns, limit: TRACES_MAX, oldest_first: until_ns.is_none() };
        store.keyed(&query).await.map(|found| found.noting(unread))
    };
    let mut found = ask(times_ns.keys().copied().take(TRACES_MAX).collect(), [None; 2]).await?;
    let is_crowded = found.len() >= TRACES_MAX;
    // By key, where earlier ones were not read. A send from before then may have been processed unseen.
    let mut read_from_ns = BTreeMap::new();
    if is_crowded {
        let around = async |key, [at_ns, begun_ns]: [i64; 2]| {
            let sides = |at_ns| try_join(ask(vec![key], [None, Some(at_ns)]), ask(vec![key], [Some(at_ns), None]));
            let (mut near, later) = sides(at_ns).await?;
            let from_ns = near.iter().map(|it| it.root().start_ns).min().filter(|_| near.len() >= TRACES_MAX);
            near.extend(later);
            if from_ns > Some(begun_ns) {
                let (earlier, later) = sides(begun_ns).await?;
                near.extend(earlier.into_iter().chain(later));
            }
            Ok::<_, QueryError>((near, from_ns.map(|from_ns| (key, from_ns))))
        };
        let asks =
            Vec::from_iter(times_ns.iter().take(CROWDED_KEYS_MAX).map(|(&key, &times_ns)| around(key, times_ns)));
        let asked = BTreeSet::from_iter(times_ns.keys().take(CROWDED_KEYS_MAX).copied());
        found.retain(|trace| keyed(trace).all(|(key, _)| !asked.contains(&key)));
        for (near, from_ns) in try_join_all(asks).await? {
            found.extend(near);
            read_from_ns.extend(from_ns);
        }
    }
    let mut found = BTreeMap::from_iter(found.into_iter().map(|trace| (trace.id, trace)));
    traces.iter().for_each(|trace| _ = found.remove(&trace.id));

    let mut by_key = BTreeMap::<Fingerprint, Vec<&PlacedSpan>>::new();
    let mut holders = FxHashMap::<SpanId, TraceId>::default();
    for trace in traces.iter().chain(found.values()) {
        for (key, placed) in keyed(trace) {
            holders.insert(placed.span.id, trace.id);
            let is_in_view = times_ns.contains_key(&key) && read_from_ns.get(&key) <= Some(&placed.start_ns);
            is_in_view.then(|| by_key.entry(key).or_default().push(placed));
        }
    }
    let own = FxHashSet::from_iter(own.iter().map(|(_, placed)| placed.span.id));
    let mut wanted = Vec::new();
    for (process, delivery) in by_key.into_values().flat_map(|spans| pair(spans, is_crowded)) {
        // The first pairing stands, so that a tree never has two places for one trace.
        if (own.contains(&process) || own.contains(&delivery.send)) && !deliveries.contains_key(&process) {
            deliveries.insert(process, delivery);
            wanted.extend([process, delivery.send].map(|span| holders[&span]));
        }
    }
    let is_cut = times_ns.len() > if is_crowded { CROWDED_KEYS_MAX } else { TRACES_MAX };
    Ok((wanted.into_iter().filter_map(|id| found.remove(&id)).collect(), is_cut))
}

/// For the spans that have one key.
fn pair(mut spans: Vec<&PlacedSpan>, may_lack_sends: bool) -> Vec<(SpanId, Delivery)> {
    spans.sort_by_key(|placed| (placed.start_ns, placed.span.id));
    let (processes, sends): (Vec<_>, Vec<_>) =
        spans.into_iter().partition(|it| it.span.exchange() == Exchange::Process);
    let mut consumers = BTreeMap::<_, Vec<&PlacedSpan>>::new();
    processes.into_iter().for_each(|it| {
        consumers.entry((it.span.instance.service(), it.span.method, it.span.facts.destination)).or_default().push(it)
    });
    let mut deliveries = Vec::new();
    for mut processes in consumers.into_values() {
        // A correction may step, which one host's own clock does not.
        if processes.iter().all(|it| it.span.instance.host() == processes[0].span.instance.host()) {
            processes.sort_by_key(|it| (it.span.start_ns, it.span.id));
        }
        let fits = |send: &&PlacedSpan| {
            processes.iter().any(|process| MessageEnd::of(&send.span).may_reach(&MessageEnd::of(&process.span)))
        };
        let mut sends = Vec::from_iter(sends.iter().copied().filter(fits));
        let is_sure = |send: &&PlacedSpan| !MessageEnd::of(&send.span).is_in_doubt;
        if sends.iter().copied().filter(is_sure).count() >= processes.len() {
            sends.retain(is_sure);
        }
        let (processed_before, lag_ns) = by_rhythm(&sends, &processes).unwrap_or_default();
        sends.drain(..processed_before);
        let sent_by = |time_ns: i64| sends.partition_point(|send| send.start_ns <= time_ns);
        let (mut waiting, mut last) = (VecDeque::from(sends.clone()), None);
        let mut given = FxHashMap::<SpanId, Vec<&PlacedSpan>>::default();
        for process in processes {
            let latest_ns = process.start_ns.saturating_add(CLOCK_ERROR_NS);
            let taken = sends.len() - waiting.len();
            // Among many, the next send is always that near. This one's was then before the first that was read.
            let is_alone = sent_by(latest_ns) == taken + 1;
            let fresh = waiting.pop_front_if(|send| send.start_ns <= process.start_ns + lag_ns || is_alone);
            let Some(send) = fresh.or(last) else { continue };
            let rivals = sent_by(latest_ns) - taken.min(sent_by(send.start_ns.saturating_sub(CLOCK_ERROR_NS) - 1));
            let earlier = given.entry(send.span.id).or_default();
            let is_repeat = earlier.iter().any(|earlier| repeats(process, earlier));
            earlier.push(process);
            let delivery = Delivery { send: send.span.id, confidence: 1.0 / rivals.max(1) as f32, is_repeat };
            deliveries.push((process.span.id, delivery));
            // Among like messages, one with no send in view is more likely another than a repeat.
            last = Some(send).filter(|_| !may_lack_sends || sends.len() == 1);
        }
    }
    deliveries
}

/// Each subscriber gets a copy, so another instance's is a repeat only after one that came to nothing.
fn repeats(process: &PlacedSpan, earlier: &PlacedSpan) -> bool {
    let began_apart = process.start_ns.saturating_sub(earlier.start_ns) > CLOCK_ERROR_NS;
    process.span.instance == earlier.span.instance
        || earlier
            .end_ns
            .map_or(began_apart, |end_ns| earlier.span.failed() && (began_apart || end_ns <= process.start_ns))
}

/// If like messages keep one rhythm at both ends: how many sends come before the first one's own, and how far the
/// consumer's clock is behind. Either would put every message under an earlier send.
fn by_rhythm(sends: &[&PlacedSpan], processes: &[&PlacedSpan]) -> Option<(usize, i64)> {
    let first = processes.first()?;
    let near = sends.partition_point(|send| send.start_ns <= first.start_ns + CLOCK_ERROR_NS);
    let shifts = (0..near).map(|skipped| (skipped, 0)).chain((1..RHYTHM_MIN).map(|skipped| (0, skipped)));
    let mut fits = Vec::from_iter(shifts.filter_map(|(of_sends, of_processes)| {
        let pairs = sends[of_sends..].iter().zip(processes.get(of_processes..)?);
        let waits_ns = Vec::from_iter(pairs.map(|(send, process)| process.start_ns - send.start_ns));
        let mut changes_ns = Vec::from_iter(waits_ns.windows(2).map(|pair| pair[0].abs_diff(pair[1])));
        let middle = Some(changes_ns.len() / 2).filter(|_| waits_ns.len() >= RHYTHM_MIN)?;
        Some((*changes_ns.select_nth_unstable(middle).1, waits_ns.into_iter().min()?, of_sends))
    }));
    fits.sort_unstable();
    let &[(best_ns, wait_ns, skipped), (next_ns, ..)] = fits.first_chunk()?;
    (2 * best_ns < next_ns).then_some((skipped, (-wait_ns).clamp(0, CLOCK_ERROR_NS)))
}

#[cfg(test)]
mod tests {
    use reqpath_records::{HashKey, Instance, Kind, Protocol, SECOND_NS, Span};

    use super::*;

    fn end(id: u8, exchange: Exchange, change: impl Fn(&mut Span)) -> PlacedSpan {
        let (instance, start_ns) = (Instance::named("host", "app", "app-1"), i64::from(id) * SECOND_NS);
        let mut span = Span::new(SpanId(id.into()), instance, Kind::Client, exchange.word().into(), start_ns);
        span.facts.exchange = Some(exchange);
        change(&mut span);
        let (parent, end_ns, inference, unobserved_beyond, callee) = Default::default();
        PlacedSpan { span, parent, start_ns, end_ns, inference, unobserved_beyond, callee }
    }

    fn sends_of(spans: &[PlacedSpan]) -> Vec<u64> {
        pair(spans.iter().collect(), false).iter().map(|(_, delivery)| delivery.send.0).collect()
    }

    #[test]
    fn a_send_that_its_broker_refused_has_no_consumer() {
        let refuse = |protocol| {
            move |it: &mut Span| {
                (it.status, it.error, it.resp_bytes, it.facts.protocol) = (503, Some(true), 9, Some(protocol))
            }
        };
        let [retry, process] = [end(2, Exchange::Send, |_| ()), end(3, Exchange::Process, |_| ())];
        for protocol in [Protocol::Nats, Protocol::Amqp, Protocol::Redis] {
            assert_eq!(sends_of(&[end(1, Exchange::Send, refuse(protocol)), retry.clone(), process.clone()]), [2]);
        }
        let by_consumer = refuse(Protocol::Nats);
        assert_eq!(sends_of(&[end(1, Exchange::Send, by_consumer), end(3, Exchange::Process, by_consumer)]), [1]);
    }

    #[test]
    fn a_nacked_send_has_a_consumer_only_if_no_other_send_explains_that() {
        let nacked = end(1, Exchange::Send, |it| {
            (it.error, it.resp_bytes, it.facts.protocol) = (Some(true), 9, Some(Protocol::Amqp))
        });
        let [retry, first, second] =
            [(2, Exchange::Send), (3, Exchange::Process), (4, Exchange::Process)].map(|(id, it)| end(id, it, |_| ()));
        assert_eq!(sends_of(&[nacked.clone(), first.clone()]), [1]);
        assert_eq!(sends_of(&[nacked.clone(), retry.clone(), first.clone()]), [2]);
        assert_eq!(sends_of(&[nacked, retry, first, second]), [1, 2]);
    }

    #[test]
    fn topics_of_one_name_are_told_apart_under_one_key() {
        let at = |id, exchange, secret: &[u8], topic: &[u8]| {
            end(id, exchange, |it| it.facts.destination = Some(HashKey::derive(secret).of_destination(topic)))
        };
        let [first, second] = [at(1, Exchange::Send, b"a", b"orders_1"), at(2, Exchange::Send, b"a", b"orders_2")];
        assert_eq!(sends_of(&[first, second.clone(), at(3, Exchange::Process, b"a", b"orders_2")]), [2]);
        assert_eq!(sends_of(&[second, at(3, Exchange::Process, b"b", b"orders_2")]), [2]);
    }
}
