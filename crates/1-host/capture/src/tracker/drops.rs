//! Calls whose answers may have been among dropped packets or lost events. If their connections then close unseen or stay
//! idle, nothing tells of that. So their ends are unproven, until their sockets show that they hang or that they are over.

use std::collections::VecDeque;
use std::ops::Range;

use foldhash::HashMap;
use reqpath_records::{Kind, MILLISECOND_NS, SECOND_NS, Stuck};

use super::{RING_LAG_NS, Tracker};
use crate::connection::{Connection, Ends};
use crate::identity::{Identity, Speech};

/// Packets that are this near to when a drop was counted come from after it.
const CAUGHT_UP_NS: i64 = 3 * RING_LAG_NS;
/// Most calls end by themselves sooner, and cost no look.
const QUIET_NS_MIN: i64 = Stuck::AFTER_NS / 2;
/// A socket's times count in ticks of up to 10 ms.
const TICKS_NS: i64 = 30 * MILLISECOND_NS;
/// Looks have a budget. A socket that none has reached by then is taken to be out of view.
const LOOKS_NS_MAX: i64 = SECOND_NS;
/// A call that nothing confirms is then part of the loss, and has no end. Most real hangs meet a timeout sooner.
const UNPROVEN_NS_MAX: i64 = 60 * SECOND_NS;

#[derive(Default)]
pub(super) struct Drops {
    /// The times within which events, and packets, were lost, until the handled ones get there.
    ahead: [VecDeque<Range<i64>>; 2],
    doubted: HashMap<Ends, Doubt>,
}

struct Doubt {
    /// Nothing was lost before this, and the first loss had ended by then.
    times_ns: Range<i64>,
    /// When its connection's last bytes were seen. Later ones show by their numbers what is missing.
    read_ns: i64,
    /// When its socket was first looked for in vain since the latest loss, and first found to await no answer.
    looked_ns: Option<i64>,
    over_ns: Option<i64>,
}

impl<I: Identity> Tracker<I> {
    pub fn note_drop(&mut self, times_ns: Range<i64>) {
        self.dropped_until_ns = times_ns.end;
        self.note_loss(true, times_ns);
    }

    pub fn note_lost_events(&mut self, times_ns: Range<i64>) {
        self.observer.get_or_insert_default().handle_loss(times_ns.end);
        self.note_loss(false, times_ns);
    }

    fn note_loss(&mut self, is_of_packets: bool, times_ns: Range<i64>) {
        self.harvest.findings.watched_since_ns = Some(times_ns.end);
        self.drops.ahead[usize::from(is_of_packets)].push_back(times_ns);
    }

    /// Confirms the calls that hang, and gives no end to those that have ended unseen. Sockets are seen at the `clock`'s
    /// time, ahead of the packets. `look_at_hidden` is for a connection that only probes show.
    pub fn review_drops(
        &mut self,
        now_ns: i64,
        clock: impl Fn() -> i64,
        mut look_at_hidden: impl FnMut(&Connection) -> Option<Speech>,
    ) {
        [false, true].into_iter().for_each(|is_captured| self.doubt_open_calls(is_captured, now_ns));
        let mut over = Vec::new();
        self.drops.doubted.retain(|ends, doubt| {
            let connection = self.connections.get_mut(ends).filter(|it| it.awaiting_since_ns() == Some(doubt.read_ns));
            let Some(connection) = connection else { return false };
            let speech = match () {
                _ if now_ns - doubt.read_ns < QUIET_NS_MIN => return true,
                _ if doubt.over_ns.is_some() => Some(Speech::Over),
                _ if doubt.looked_ns.is_some_and(|looked_ns| now_ns - looked_ns >= LOOKS_NS_MAX) => None,
                _ if connection.is_captured => look_at(connection, &mut self.identity),
                _ => look_at_hidden(connection),
            };
            let hangs = match speech {
                None if now_ns - *doubt.looked_ns.get_or_insert(now_ns) < LOOKS_NS_MAX => return true,
                None if connection.confirmed_ns >= doubt.times_ns.end => return false,
                None if now_ns - doubt.times_ns.end < UNPROVEN_NS_MAX => return true,
                None => false,
                Some(Speech::Last { bytes: Some(bytes), .. }) if connection.server_bytes() == Some(bytes) => true,
                Some(Speech::Before(seq)) if connection.server_position() == Some(seq) => true,
                // In both cases its last packets may be yet to be handled.
                Some(Speech::Over | Speech::Before(_))
                    if *doubt.over_ns.get_or_insert_with(&clock) - now_ns > CAUGHT_UP_NS =>
                {
                    return true;
                }
                Some(Speech::Last { ago_ns, .. }) if clock() - ago_ns > now_ns - TICKS_NS => return true,
                Some(Speech::Last { ago_ns, .. }) => {
                    clock() - ago_ns < doubt.times_ns.start.max(doubt.read_ns) - TICKS_NS
                }
                Some(_) => false,
            };
            if hangs {
                connection.confirm(clock());
            } else {
                // Whatever seemed to confirm its calls, a close may have been lost.
                connection.confirmed_ns = i64::MIN;
                over.push(*ends);
            }
            false
        });
        over.sort_unstable();
        over.into_iter().for_each(|ends| _ = self.remove(ends));
    }

    fn doubt_open_calls(&mut self, is_captured: bool, now_ns: i64) {
        let ahead = &mut self.drops.ahead[usize::from(is_captured)];
        let reached = Vec::from_iter(ahead.drain(..ahead.partition_point(|it| it.end - CAUGHT_UP_NS <= now_ns)));
        let Some((first, last)) = reached.first().zip(reached.last()) else { return };
        let connections = self.connections.iter().filter(|(_, connection)| connection.is_captured == is_captured);
        let awaiting = connections.filter_map(|(ends, connection)| Some((*ends, connection.awaiting_since_ns()?)));
        // The ring of an agent that was paused has gone on filling for a while.
        let seen_ns = awaiting.clone().map(|(_, read_ns)| read_ns);
        let from_ns = seen_ns.filter(|&ns| ns < first.end - CAUGHT_UP_NS).fold(first.start, i64::max);
        for (ends, read_ns) in awaiting.filter(|(_, read_ns)| *read_ns < last.end) {
            match self.drops.doubted.get_mut(&ends).filter(|doubt| doubt.read_ns == read_ns) {
                Some(doubt) => doubt.looked_ns = None,
                None => {
                    let doubt = Doubt { times_ns: from_ns..last.end, read_ns, looked_ns: None, over_ns: None };
                    self.drops.doubted.insert(ends, doubt);
                }
            }
        }
    }
}

fn look_at(connection: &mut Connection, identity: &mut impl Identity) -> Option<Speech> {
    let client = connection.conversation.client();
    match connection.owners(identity).server {
        Some(_) => identity.server_speech(connection.view(client.other()), Kind::Server),
        None => identity.server_speech(connection.view(client), Kind::Client),
    }
}

#[cfg(test)]
mod tests {
    use reqpath_records::{Endpoint, Instance, Unproven};
    use reqpath_wire::Names;

    use super::*;
    use crate::Options;
    use crate::identity::{End, Owners};
    use crate::packet::Segment;

    /// Every client is this host's, and its socket shows this.
    struct Sockets(Option<Speech>);

    impl Identity for Sockets {
        fn owners(&mut self, _: End, _: End, _: bool) -> Owners {
            Owners { client: Some(Instance::named("host", "shop", "shop-1")), ..Owners::default() }
        }

        fn server_speech(&mut self, _: [Endpoint; 2], _: Kind) -> Option<Speech> {
            self.0
        }
    }

    const REQUEST: &[u8] = b"GET / HTTP/1.1\r\n\r\n";

    fn sent(ends: [&str; 2], payload: &'static [u8], ack: usize, time_ms: i64) -> Segment<'static> {
        let empty = Segment::of_socket(ends.map(|end| end.parse().unwrap()), 0, time_ms * MILLISECOND_NS);
        Segment { payload, ack: Some(ack as u32), window: Some(1000), ..empty }
    }

    fn request(time_ms: i64) -> Segment<'static> {
        sent(["10.0.0.1:40000", "10.0.0.9:80"], REQUEST, 0, time_ms)
    }

    /// Packets were dropped at some time from second 10 to 20.
    fn after_drop(request: Segment, speech: Option<Speech>) -> Tracker<Sockets> {
        after_drop_with(&[request], speech)
    }

    fn after_drop_with(segments: &[Segment], speech: Option<Speech>) -> Tracker<Sockets> {
        let options = Options::new("host".into());
        let mut tracker = Tracker::new(&options, Sockets(speech), Names::new(&options.rules.routes()), 0);
        segments.iter().for_each(|segment| tracker.handle_segment(segment));
        tracker.note_drop(10 * SECOND_NS..20 * SECOND_NS);
        tracker
    }

    /// The number of open spans, and the ends of the others. Looks are at second 20.1 or later.
    fn cut(tracker: &mut Tracker<Sockets>, time_ms: i64) -> (usize, Vec<Option<i64>>) {
        tracker.review_drops(time_ms * MILLISECOND_NS, || (time_ms.max(20_000) + 100) * MILLISECOND_NS, |_| None);
        let batch = tracker.cut(time_ms * MILLISECOND_NS).batch;
        assert!(batch.spans.iter().all(|span| span.error != Some(true)));
        (batch.open.len(), batch.spans.iter().map(|span| span.end_ns).collect())
    }

    fn spoke_at(time_ms: i64) -> Option<Speech> {
        Some(Speech::Last { ago_ns: (20_100 - time_ms) * MILLISECOND_NS, bytes: None })
    }

    #[test]
    fn a_call_that_was_answered_in_a_drop_does_not_stay_open() {
        for speech in [Some(Speech::Over), spoke_at(13_001), spoke_at(19_000)] {
            assert_eq!(cut(&mut after_drop(request(13_000), speech), 20_000), (0, vec![None]));
        }
    }

    #[test]
    fn one_that_hangs_through_a_drop_does() {
        for asked_ms in [5_000, 13_000] {
            let mut tracker = after_drop(request(asked_ms), spoke_at(asked_ms.min(9_000) + 1));
            assert_eq!([20_000, 30_000].map(|time_ms| cut(&mut tracker, time_ms).0), [1, 1]);
        }
    }

    #[test]
    fn so_does_one_whose_connection_opened_or_was_answered_amid_drops_if_no_byte_is_missing() {
        let [out, back] = [["10.0.0.1:40000", "10.0.0.9:80"], ["10.0.0.9:80", "10.0.0.1:40000"]];
        let answer = b"HTTP/1.1 204 No Content\r\n\r\n";
        let segments = [
            Segment { syn: true, seq: u32::MAX, ack: None, ..sent(out, b"", 0, 13_000) },
            Segment { syn: true, seq: u32::MAX, ..sent(back, b"", 0, 13_000) },
            request(13_001),
            sent(back, answer, REQUEST.len(), 13_002),
            Segment { seq: REQUEST.len() as u32, ..sent(out, REQUEST, answer.len(), 13_003) },
        ];
        for (seen, bytes, open) in [(3, 0, 1), (3, 1, 0), (5, answer.len(), 1), (5, 2 * answer.len(), 0)] {
            let speech = Speech::Last { ago_ns: 7100 * MILLISECOND_NS, bytes: Some(bytes as u32) };
            assert_eq!(cut(&mut after_drop_with(&segments[..seen], Some(speech)), 20_000).0, open, "{seen} {bytes}");
        }
    }

    #[test]
    fn an_answer_that_is_still_in_the_ring_is_waited_for() {
        for (speech, cut_ms, answered_ms) in [(Some(Speech::Over), 12_000, 12_500), (spoke_at(20_050), 20_000, 20_050)]
        {
            let mut tracker = after_drop(request(9_000), speech);
            assert_eq!(cut(&mut tracker, cut_ms), (1, vec![]));
            let answer = b"HTTP/1.1 204 No Content\r\n\r\n";
            tracker.handle_segment(&sent(["10.0.0.9:80", "10.0.0.1:40000"], answer, REQUEST.len(), answered_ms));
            assert_eq!(cut(&mut tracker, 21_000), (0, vec![Some(answered_ms * MILLISECOND_NS)]));
        }
    }

    #[test]
    fn so_is_a_close_while_the_agent_is_seconds_behind() {
        let mut tracker = after_drop(request(13_000), Some(Speech::Over));
        let kept = [20, 22, 23].map(|second| {
            tracker.review_drops(second * SECOND_NS, || (second + 3) * SECOND_NS, |_| None);
            tracker.connections.len()
        });
        assert_eq!(kept, [1, 1, 0]);
    }

    #[test]
    fn a_call_whose_socket_is_out_of_view_may_hang() {
        let mut tracker = after_drop(request(13_000), None);
        assert_eq!([20_000, 20_500, 21_000, 30_000].map(|time_ms| cut(&mut tracker, time_ms).0), [1; 4]);
    }

    /// What is unproven of each open span, and of each that has ended. A hidden socket shows this.
    fn doubts(tracker: &mut Tracker<Sockets>, second: i64, hidden: Option<Speech>) -> [Vec<Unproven>; 2] {
        tracker.review_drops(second * SECOND_NS, || second * SECOND_NS + 100 * MILLISECOND_NS, |_| hidden);
        let batch = tracker.cut(second * SECOND_NS).batch;
        [batch.open, batch.spans].map(|spans| spans.iter().map(|span| span.facts.unproven).collect())
    }

    #[test]
    fn a_dropped_answer_on_a_socket_out_of_view_is_no_proven_hang_and_expires() {
        let mut tracker = after_drop(request(13_000), None);
        for second in [20, 21, 30, 79] {
            assert_eq!(doubts(&mut tracker, second, None), [vec![Unproven::END], vec![]]);
        }
        assert_eq!(doubts(&mut tracker, 80, None), [vec![], vec![Unproven::END]]);
    }

    #[test]
    fn a_hang_stays_proven_through_repeated_drops_and_so_does_its_timeout() {
        let mut tracker = after_drop(request(13_000), None);
        for second in 20..30 {
            tracker.identity.0 = Some(Speech::Last { ago_ns: (second - 12) * SECOND_NS, bytes: None });
            tracker.note_drop((second - 1) * SECOND_NS..second * SECOND_NS);
            assert_eq!(doubts(&mut tracker, second, None), [vec![Unproven::NONE], vec![]]);
        }
        tracker.note_drop(29 * SECOND_NS..32 * SECOND_NS);
        tracker.handle_segment(&Segment { fin: true, payload: b"", seq: REQUEST.len() as u32, ..request(30_000) });
        assert_eq!(doubts(&mut tracker, 32, None), [vec![], vec![Unproven::NONE]]);
    }

    #[test]
    fn a_later_call_that_hangs_is_proven_though_its_socket_is_out_of_view() {
        let mut tracker = after_drop(request(13_000), None);
        tracker.handle_segment(&sent(["10.0.0.1:40001", "10.0.0.9:80"], REQUEST, 0, 21_000));
        assert_eq!(doubts(&mut tracker, 30, None)[0], [Unproven::END, Unproven::NONE]);
    }

    #[test]
    fn an_attempt_to_connect_whose_answer_may_have_been_dropped_is_no_proven_timeout() {
        let syn = Segment { syn: true, ack: None, payload: b"", ..request(13_000) };
        let mut tracker = after_drop(syn, None);
        assert_eq!(doubts(&mut tracker, 20, None)[1], [Unproven::END | Unproven::OUTCOME]);
    }

    #[test]
    fn a_call_that_only_probes_show_loses_nothing_in_the_ring() {
        let mut tracker = after_drop(Segment { window: None, ..request(13_000) }, Some(Speech::Over));
        assert_eq!(doubts(&mut tracker, 20, None), [vec![Unproven::NONE], vec![]]);
    }

    #[test]
    fn a_call_whose_answer_the_probes_have_lost_is_no_hang() {
        for (speech, open, ended) in [
            (Some(Speech::Over), vec![], vec![Unproven::END]),
            (Some(Speech::Before(27)), vec![], vec![Unproven::END]),
            (Some(Speech::Before(0)), vec![Unproven::NONE], vec![]),
            (None, vec![Unproven::END], vec![]),
        ] {
            let mut tracker = after_drop(Segment { window: None, ..request(13_000) }, None);
            tracker.note_lost_events(10 * SECOND_NS..20 * SECOND_NS);
            assert_eq!(doubts(&mut tracker, 20, speech), [open, ended], "{speech:?}");
        }
    }
}
