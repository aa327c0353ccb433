//! Drawn conversations in protocols that no parser knows. Every call gets a true span or a mark, and a span that is no
//! call's says that it is unproven, or has a mark beside it.
//!
//! `REQPATH_SEEDS=5000..9000` draws others.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_capture::Options;
use reqpath_records::{Exchange, Kind, MILLISECOND_NS, SECOND_NS, Span};
use reqpath_wire::{PLAIN_TURNS_MIN, UNDECIDED_NS_MAX};

use crate::opaque::record;
use crate::recording::{CLIENT, Connection, Flag, Found, Packet, Recording, SERVER};

const MICROSECOND_NS: i64 = 1000;
/// Of IPv4 and TCP.
const HEADERS_BYTES: usize = 40;
const EXCHANGES: usize = 60;
/// A span's start may be this far off. Two writes that are closer cannot be told from one message.
const TOLERANCE_NS: i64 = 6 * MILLISECOND_NS;
/// A last acknowledgement passed for a hang, and pushes or a trailing message amid a likeness to TLS went unnoticed.
const ONCE_FAILED: [u64; 7] = [905_279, 910_926, 2_008_477, 2_009_783, 2_012_277, 2_013_064, 7_024_969];

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Habits {
    /// The capture begins at some packet.
    is_old: bool,
    /// Each message's first bytes are written by themselves.
    header_bytes: Option<usize>,
    /// A message that gets no answer follows an answer, or comes a while before a request.
    trails: bool,
    leads: bool,
    /// The server pushes, and with a size its client acknowledges each push.
    pushes: Option<Option<usize>>,
    /// It makes no calls after its login.
    only_subscribes: bool,
    /// Some messages are, or begin as, a record of TLS.
    mimics_tls: bool,
    looks_random: bool,
}

struct Conversation {
    random: SmallRng,
    habits: Habits,
    recording: Recording,
    magic: [u8; 2],
    /// From a request's first packet to its answer's last.
    calls: Vec<Range<i64>>,
}

impl Conversation {
    fn draw(seed: u64, is_plain: bool) -> Conversation {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut has = |chance: f64| !is_plain && random.random_bool(chance);
        let [is_old, splits, trails, leads, pushes, acknowledges, only_subscribes, mimics_tls, looks_random] =
            [0.5, 0.3, 0.25, 0.15, 0.35, 0.7, 0.5, 0.25, 0.08].map(&mut has);
        let acknowledgement_bytes = [4, 4, 20, 70, 180][random.random_range(0..5)];
        let habits = Habits {
            is_old,
            header_bytes: splits.then(|| random.random_range(1..=12)),
            trails,
            leads,
            pushes: pushes.then_some(acknowledges.then_some(acknowledgement_bytes)),
            only_subscribes: pushes && only_subscribes,
            mimics_tls,
            looks_random,
        };
        let (recording, magic) = (Recording { step_ns: 0, ..Recording::connected() }, [0x7e, random.random()]);
        let mut conversation = Conversation { random, habits, recording, magic, calls: Vec::new() };
        conversation.play();
        conversation
    }

    fn play(&mut self) {
        let [wait_us, pause_us] = [300..40_000, 2000..400_000].map(|range| self.spread(range));
        self.call(wait_us);
        for _ in 0..EXCHANGES {
            self.pause_about(pause_us);
            match self.habits.pushes {
                Some(answer_bytes) if self.habits.only_subscribes || self.random.random_bool(0.3) => {
                    self.push(answer_bytes)
                }
                _ => self.call(wait_us),
            }
        }
        self.pause(SECOND_NS);
        if self.habits.is_old {
            let packets = &mut self.recording.packets;
            packets.drain(..self.random.random_range(3..packets.len() / 3));
            let began_ns = packets[0].time_ns;
            self.calls.retain(|call| call.start >= began_ns);
        }
    }

    fn data_packets(&self) -> Vec<&Packet> {
        self.recording.packets.iter().filter(|packet| packet.ip.len() > HEADERS_BYTES).collect()
    }

    /// What follows it may be read anew.
    fn last_likeness_to_tls_ns(&self, until_ns: i64) -> i64 {
        let is_like = |packet: &&Packet| packet.time_ns < until_ns && packet.ip[HEADERS_BYTES] == 23;
        self.data_packets().into_iter().rfind(is_like).filter(|_| self.habits.mimics_tls).map_or(0, |it| it.time_ns)
    }

    /// Prints the packets and spans around a fault, in milliseconds from its start.
    fn show(&self, fault: &str, times: Range<i64>, found: &Found) {
        let ms = |time_ns: i64| (time_ns - times.start) as f64 / MILLISECOND_NS as f64;
        let packets = self.data_packets();
        let [first, last] = [times.start, times.end].map(|ns| packets.partition_point(|it| it.time_ns < ns));
        let near = &packets[first.saturating_sub(4)..packets.len().min(last + 4)];
        print!("{fault} until {:.1}, packet {first}:", ms(times.end));
        for packet in near {
            let (sender, payload) = (if is_clients(packet) { 'c' } else { 's' }, &packet.ip[HEADERS_BYTES..]);
            print!(" {sender}{}{}@{:.1}", payload.len(), if payload[0] == 23 { "t" } else { "" }, ms(packet.time_ns));
        }
        let is_near = |span: &Span| span.start_ns <= near[near.len() - 1].time_ns && near[0].time_ns <= span.last_ns();
        for span in found.select(|span| span.kind == Kind::Client && is_near(span)) {
            print!(" [{} {:.1}..{:.1} {:?}]", span.method, ms(span.start_ns), ms(span.last_ns()), span.facts.unproven);
        }
        println!();
    }

    /// Evenly on a scale of ratios.
    fn spread(&mut self, range: Range<i64>) -> i64 {
        self.random.random_range((range.start as f64).ln()..(range.end as f64).ln()).exp() as i64
    }

    fn pause_about(&mut self, mean_us: i64) {
        let factor = -self.random.random_range(1e-6..1.0_f64).ln();
        self.pause((mean_us as f64 * factor) as i64 * MICROSECOND_NS);
    }

    /// Batches are cut only where there are packets.
    fn pause(&mut self, mut pause_ns: i64) {
        while pause_ns > 50 * MILLISECOND_NS {
            self.recording.wait_ms(50).answer(b"");
            pause_ns -= 50 * MILLISECOND_NS;
        }
        self.recording.now_ns += pause_ns;
    }

    fn call(&mut self, wait_us: i64) {
        if self.habits.leads && self.random.random_bool(0.3) {
            self.say_any(CLIENT, 12..200);
            self.pause_about(15_000);
        }
        let asked_ns = self.say_any(CLIENT, 30..3000);
        self.pause_about(wait_us);
        self.say_any(SERVER, 4..6000);
        self.calls.push(asked_ns..self.recording.now_ns);
        if self.habits.trails && self.random.random_bool(0.8) {
            self.pause_about(200);
            self.say_any(CLIENT, 60..70);
        }
    }

    fn push(&mut self, acknowledgement_bytes: Option<usize>) {
        self.say_any(SERVER, 200..2000);
        if let Some(bytes) = acknowledgement_bytes {
            self.pause_about(150);
            self.say(CLIENT, bytes);
        }
    }

    fn say_any(&mut self, from: usize, bytes: Range<i64>) -> i64 {
        let bytes = self.spread(bytes) as usize;
        self.say(from, bytes)
    }

    /// Gives the time of its first packet.
    fn say(&mut self, from: usize, bytes: usize) -> i64 {
        let mask = if self.habits.looks_random { 0xff } else { 0x7f };
        let mut message = Vec::from_iter((0..bytes).map(|_| self.random.random::<u8>() & mask));
        message.splice(..4, self.magic.into_iter().chain((bytes as u16).to_be_bytes()));
        if self.habits.mimics_tls && bytes > 30 && self.random.random_ratio(1, 8) {
            message = record(23, &message[5..]);
        }
        let (header, rest) = message.split_at(self.habits.header_bytes.unwrap_or(0).min(bytes));
        let mut first_ns = None;
        for packet in header.chunks(1448).chain(rest.chunks(1448)) {
            self.recording.now_ns += self.random.random_range(10..80) * MICROSECOND_NS;
            first_ns.get_or_insert(self.recording.send(from, Flag::Ack, packet).now_ns);
        }
        first_ns.expect("no message is empty")
    }
}

/// By the last byte of its source's address.
fn is_clients(packet: &Packet) -> bool {
    packet.ip[15] == 1
}

#[derive(Debug, Default)]
struct Tally {
    calls: usize,
    /// Of those.
    spanned: usize,
    proved: usize,
    silent: usize,
    marks: usize,
    /// Spans that are no call's, and claim to be with no mark beside them.
    false_spans: usize,
}

impl Tally {
    fn add(&mut self, conversation: &Conversation) {
        let found = Found::unchecked(&conversation.recording.raw_pcap(), &Options::new("host".into())).unwrap();
        let marks = found.select(|span| span.exchange() == Exchange::Unread && span.kind == Kind::Client);
        let spans = found.spans(Kind::Client);
        // Only its answer shows a first request to be one, so a slow one comes late. Nor is a mark listed as open.
        let is_first = |span: &Span| {
            let since_ns = conversation.last_likeness_to_tls_ns(span.start_ns);
            !spans.iter().any(|it| it.method == span.method && (since_ns..span.start_ns).contains(&it.start_ns))
        };
        let is_late = |span: &Span| span.last_ns() - span.start_ns > UNDECIDED_NS_MAX && is_first(span);
        found.check_watermarks(|span| !span.is_blind_mark() && !is_late(span));
        // A mark stands for the second that follows it.
        let is_marked = |times: Range<i64>| {
            marks.iter().any(|mark| mark.start_ns <= times.end && times.start <= mark.last_ns() + SECOND_NS)
        };
        let is_true = |span: &Span, call: &Range<i64>| {
            (span.start_ns - call.start).abs() <= TOLERANCE_NS && span.end_ns == Some(call.end)
        };
        for call in &conversation.calls {
            let mut near = spans.iter().filter(|span| {
                span.start_ns <= call.end && call.start <= span.last_ns().max(span.start_ns + TOLERANCE_NS)
            });
            let span = spans.iter().find(|span| is_true(span, call));
            self.spanned += usize::from(span.is_some());
            self.proved += usize::from(span.is_some_and(|span| span.facts.unproven.is_empty()));
            let is_shown = span.is_some() || is_marked(call.clone()) || near.any(|it| !it.facts.unproven.is_empty());
            self.silent += usize::from(!is_shown);
            if !is_shown {
                conversation.show("silent", call.clone(), &found);
            }
        }
        for span in spans.iter().filter(|span| span.facts.unproven.is_empty()) {
            let is_false = !conversation.calls.iter().any(|call| is_true(span, call));
            // The sign that an answer has gone on comes only with its rest.
            if is_false && !is_marked(span.start_ns..span.last_ns() + 100 * MILLISECOND_NS) {
                conversation.show("false", span.start_ns..span.last_ns(), &found);
                self.false_spans += 1;
            }
        }
        (self.calls, self.marks) = (self.calls + conversation.calls.len(), self.marks + marks.len());
    }
}

fn seeds() -> Range<u64> {
    let text = std::env::var("REQPATH_SEEDS").unwrap_or("0..400".into());
    let (from, until) = text.split_once("..").expect("REQPATH_SEEDS is a range");
    from.parse().unwrap()..until.parse().unwrap()
}

#[test]
fn every_call_of_an_unknown_protocol_has_a_true_span_or_a_mark() {
    let (mut tally, mut failures) = (Tally::default(), Vec::new());
    for seed in seeds().chain(ONCE_FAILED) {
        let (conversation, earlier) = (Conversation::draw(seed, false), (tally.silent, tally.false_spans));
        tally.add(&conversation);
        if (tally.silent, tally.false_spans) != earlier {
            let (silent, false_spans) = (tally.silent - earlier.0, tally.false_spans - earlier.1);
            failures.push(format!("seed {seed}: {silent} silent, {false_spans} false, {:?}", conversation.habits));
        }
    }
    println!("{tally:?}");
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(tally.proved > tally.calls * 35 / 100, "too much is in doubt: {tally:?}");
}

#[test]
fn plain_turns_on_a_new_connection_leave_no_doubt_once_its_server_has_shown_that_it_only_answers() {
    let mut tally = Tally::default();
    for seed in seeds() {
        let mut conversation = Conversation::draw(seed, true);
        let mut earlier = Recording::midway();
        earlier.wait_ms(-2000).connect(Connection::new("198.18.0.1:40001", "198.18.0.2:8080"));
        for _ in 0..PLAIN_TURNS_MIN {
            let asked_ns = earlier.wait_ms(20).ask("What time is it now, by the server's clock?").now_ns;
            conversation.calls.push(asked_ns..earlier.answer("Noon, or nearly").now_ns);
        }
        conversation.recording.packets.splice(..0, earlier.packets);
        tally.add(&conversation);
    }
    assert_eq!((tally.proved, tally.marks), (tally.calls, 0), "{tally:?}");
}

#[test]
fn before_that_only_a_short_prompt_request_or_an_answer_in_parts_is_in_doubt() {
    let mut tally = Tally::default();
    for seed in seeds() {
        let conversation = Conversation::draw(seed, true);
        tally.add(&conversation);
        let found = Found::unchecked(&conversation.recording.raw_pcap(), &Options::new("host".into())).unwrap();
        let mut answered_ns = 0;
        for (turn, span) in found.spans(Kind::Client).iter().enumerate() {
            let is_prompt = span.start_ns - std::mem::replace(&mut answered_ns, span.last_ns()) < 10 * MILLISECOND_NS;
            let may_be_pushed = (is_prompt && span.req_bytes <= 320) || span.resp_bytes > 1448;
            // A prompt request that is like the last shows nothing.
            let is_early = turn < usize::from(PLAIN_TURNS_MIN) + 8;
            assert!(span.facts.unproven.is_empty() || (is_early && may_be_pushed), "seed {seed}, turn {turn}");
        }
    }
    println!("{tally:?}");
    assert_eq!((tally.spanned, tally.marks), (tally.calls, 0), "{tally:?}");
}
