//! A broker or a consumer that stops reading messages which await nothing, known from packets alone.

use reqpath_records::{Exchange, Kind};

use crate::recording::{CLIENT, Flag, Recording, SERVER};

/// Ten seconds of messages, a hundred or more, and their receiver's acknowledgements.
type Stretch = fn(&mut Recording, usize);

fn message(recording: &mut Recording, from: usize) -> &mut Recording {
    recording.send(from, Flag::Ack, [&b"PUB jobs 1\r\nx\r\n"[..], b"MSG jobs 1 1\r\nx\r\n"][from])
}

fn each_after(recording: &mut Recording, from: usize, delay_ms: impl Fn(i64) -> i64) {
    for ms in (0..100).map(delay_ms) {
        message(recording, from).wait_ms(ms).send(1 - from, Flag::Ack, b"").wait_ms(100 - ms);
    }
}

const READS: Stretch = |it, from| each_after(it, from, |_| 0);
const BY_TIMER: Stretch = |it, from| each_after(it, from, |_| 40);
const IS_OFTEN_BUSY: Stretch = |it, from| each_after(it, from, |index| if index % 8 == 0 { 0 } else { 40 });
const BY_TIMER_BUT_AFTER_PAUSES: Stretch = |it, from| {
    for _ in 0..2 {
        each_after(it.wait_ms(300), from, |index| if index < 16 { 0 } else { 40 });
    }
};
const WHEN_A_SEGMENT_IS_FULL: Stretch = |it, from| {
    for _ in 0..250 {
        (0..40).for_each(|_| _ = message(it.wait_ms(1), from));
        it.send(1 - from, Flag::Ack, b"");
    }
};
const SHUTS_ITS_WINDOW: Stretch = |it, from| {
    for index in 0..100 {
        it.windows[1 - from] = it.windows[1 - from].saturating_sub(2000);
        if index < 33 { message(it, from) } else { &mut *it }.send(1 - from, Flag::Ack, b"").wait_ms(100);
    }
};
const MOVES_FAR_AWAY: Stretch = |it, from| {
    for _ in 0..200 {
        let arrived = message(it, from).on.next[from];
        let sent = std::mem::replace(&mut message(it.wait_ms(25), from).on.next[from], arrived);
        it.wait_ms(25).send(1 - from, Flag::Ack, b"").on.next[from] = sent;
    }
};

/// Whether a broker is marked, and whether a consumer's messages are left open.
fn is_noticed(stretches: [Stretch; 2]) -> [bool; 2] {
    let [broker, consumer] = [CLIENT, SERVER].map(|from| {
        let mut recording = Recording { step_ns: 10_000, ..Recording::connected() };
        recording.answer("INFO {}\r\n").ask("CONNECT {}\r\n");
        stretches.iter().for_each(|stretch| stretch(&mut recording, from));
        recording.read()
    });
    assert_eq!(consumer.select(|span| span.is_blind_mark()), []);
    let marks = broker.select(|span| span.exchange() == Exchange::Stall && span.kind == Kind::Server);
    [marks.len() >= 3, consumer.select(|span| span.end_ns.is_none()).len() >= 5]
}

#[test]
fn one_that_leaves_acknowledging_to_its_kernel_or_shuts_its_window_has_stopped_reading() {
    for (case, frozen) in
        [BY_TIMER, BY_TIMER_BUT_AFTER_PAUSES, WHEN_A_SEGMENT_IS_FULL, SHUTS_ITS_WINDOW].into_iter().enumerate()
    {
        assert_eq!(is_noticed([READS, frozen]), [true; 2], "case {case}");
    }
}

#[test]
fn one_that_is_busy_or_far_or_has_always_been_late_has_not() {
    for (case, stretches) in
        [[READS; 2], [READS, IS_OFTEN_BUSY], [READS, MOVES_FAR_AWAY], [BY_TIMER; 2]].into_iter().enumerate()
    {
        assert_eq!(is_noticed(stretches), [false; 2], "case {case}");
    }
}

#[test]
fn one_whose_kernel_often_acknowledges_at_once_by_itself_is_noticed() {
    let frozen: Stretch = |it, from| each_after(it, from, |index| if index % 20 < 16 { 0 } else { 40 });
    assert_eq!(is_noticed([READS, frozen]), [true; 2], "it is missed");
}

/// Its kernel acknowledges each of so few messages at once, as a reader would.
#[test]
#[should_panic(expected = "it is missed")]
fn known_issue_a_frozen_one_that_gets_two_messages_a_second_is_noticed() {
    let frozen: Stretch =
        |it, from| (0..40).for_each(|_| _ = message(it, from).send(1 - from, Flag::Ack, b"").wait_ms(500));
    assert_eq!(is_noticed([READS, frozen]), [true; 2], "it is missed");
}
