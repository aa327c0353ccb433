//! Notices a broker or a consumer that has stopped reading. If its messages await nothing, their spans look just as they
//! did, since its kernel goes on taking them.
//!
//! Its socket shows that they pile up. Where that is out of view, its acknowledgements may: Linux sends one as the
//! process reads, and otherwise when a timer runs out or a full segment's worth has come. journal/queues.md has the trial.

use std::ops::RangeInclusive;

use reqpath_records::{MILLISECOND_NS, SECOND_NS};

use crate::packet::Segment;

/// Linux's timer runs for 40 ms, less a tick.
const TIMER_NS: i64 = 30 * MILLISECOND_NS;
/// After a pause, and sometimes after that timer, it acknowledges about 16 segments at once, read or not.
const QUICK_BURST: RangeInclusive<u32> = 15..=17;
/// One such burst may run into the next.
const QUICK_IN_A_ROW_MAX: u32 = 48;
/// It never takes a full segment to be smaller.
const SEGMENT_BYTES_MIN: u32 = 536;
/// A process that waits for messages has mostly read one by then.
const PROMPT_NS: i64 = 2 * MILLISECOND_NS;
/// So many must be late. A frozen receiver's kernel gives a false sign of reading now and then, so no single
/// sign clears it, but a receiver that reads promptly one time in eight is never suspected.
const SUSPICION_MIN: u32 = 16;
const SUSPICION_MAX: u32 = 2 * SUSPICION_MIN;
/// Lateness says something only of a receiver that had this many prompt ones for each late one. That rules out a far
/// one, one that polls, and another system's.
const PROMPT_PER_LATE_MIN: u32 = 16;
/// One that reads again gives few signs of it, but is no longer late.
const SIGN_KEPT_NS: i64 = 8 * SECOND_NS;

/// Of one end of a connection.
#[derive(Default)]
pub(crate) struct Inbox {
    /// If the last look found the socket: its unread bytes, and since when they have not fallen.
    looked: Option<(u32, i64)>,
    acknowledgements: Acknowledgements,
    window: Window,
}

impl Inbox {
    pub fn look(&mut self, unread_bytes: Option<u32>, now_ns: i64) {
        let since_ns = |bytes| self.looked.filter(|(before, _)| (1..=bytes).contains(before)).map_or(now_ns, |it| it.1);
        self.looked = unread_bytes.map(|bytes| (bytes, since_ns(bytes)));
    }

    pub fn see_received(&mut self, segment: &Segment) {
        if segment.wire_bytes() > 0 {
            self.acknowledgements.see_data(segment);
        }
    }

    pub fn see_sent(&mut self, segment: &Segment) {
        let (Some(ack), Some(window)) = (segment.ack, segment.window) else { return };
        let is_alive = segment.wire_bytes() > 0;
        self.window.see(window, is_alive, segment.time_ns);
        self.acknowledgements.see(ack, is_alive, segment.time_ns);
    }

    /// For how long its process has read nothing of what waits for it.
    pub fn stalled_ns(&self, now_ns: i64) -> i64 {
        let since_ns = match self.looked {
            Some((_, since_ns)) => Some(since_ns),
            None => {
                let is_fed = now_ns - self.acknowledgements.data_ns < SECOND_NS;
                let shrunk_ns = self.window.shrunk_ns.filter(|_| self.window.size == 0 || is_fed);
                shrunk_ns.into_iter().chain(self.acknowledgements.late_since_ns(now_ns)).min()
            }
        };
        since_ns.map_or(0, |since_ns| now_ns - since_ns)
    }
}

/// Its scale may be unknown, so it is only compared with itself. Messages smaller than that scale never shrink it.
#[derive(Default)]
struct Window {
    size: u16,
    widest: u16,
    /// Since when it has been under half of that, and has not grown.
    shrunk_ns: Option<i64>,
}

impl Window {
    fn see(&mut self, size: u16, is_alive: bool, now_ns: i64) {
        (self.size, self.widest) = (size, if is_alive || size > self.size { size } else { self.widest });
        self.shrunk_ns = (size < self.widest / 2).then(|| self.shrunk_ns.unwrap_or(now_ns));
    }
}

#[derive(Default)]
struct Acknowledgements {
    /// Of the latest data: its time, and the number after it.
    data_ns: i64,
    next: u32,
    /// The time and the number of the oldest data that awaits one.
    awaited: Option<(i64, u32)>,
    /// How many have been prompt since the last late one, and for less than a full segment.
    prompt: u32,
    /// Those that were prompt, and late, outside the present run.
    usual: [u32; 2],
    run: Option<Run>,
}

/// Late acknowledgements, with few signs of reading among them.
#[derive(Clone, Copy)]
struct Run {
    late: u32,
    /// Their number, less the signs' weight.
    suspicion: u32,
    times_ns: [i64; 2],
}

impl Acknowledgements {
    fn see_data(&mut self, segment: &Segment) {
        let next = segment.seq.wrapping_add(segment.wire_bytes());
        if std::mem::replace(&mut self.next, next) != next {
            self.data_ns = segment.time_ns;
            self.awaited.get_or_insert((segment.time_ns, segment.seq));
        }
    }

    fn see(&mut self, ack: u32, is_alive: bool, now_ns: i64) {
        if is_alive || self.run.is_some_and(|run| now_ns - run.times_ns[1] >= SIGN_KEPT_NS) {
            self.relieve(SUSPICION_MAX);
        }
        let Some((awaited_ns, seq)) = self.awaited.take() else { return };
        let (is_full, waited_ns) = (self.next.wrapping_sub(seq) > SEGMENT_BYTES_MIN, now_ns - awaited_ns);
        let has_filled = is_full && waited_ns >= PROMPT_NS && now_ns - self.data_ns < PROMPT_NS / 2;
        // One that lacks the latest data may merely have been long on its way.
        let is_late = (waited_ns >= TIMER_NS || has_filled) && ack == self.next && !is_alive;
        if is_late {
            let prompt = std::mem::take(&mut self.prompt);
            let weight = if QUICK_BURST.contains(&prompt) { 1 + SUSPICION_MIN / 4 } else { 1 };
            if (1..*QUICK_BURST.start()).contains(&prompt) {
                self.relieve(SUSPICION_MIN / 2);
            }
            let run = self.run.get_or_insert(Run { late: 0, suspicion: 0, times_ns: [awaited_ns; 2] });
            (run.late, run.times_ns[1]) = (run.late.saturating_add(1), now_ns);
            run.suspicion = SUSPICION_MAX.min(run.suspicion + weight);
        } else if self.run.is_none() {
            self.count(usize::from(waited_ns >= TIMER_NS), 1);
        } else if is_full || ack != self.next {
            self.relieve(2);
        } else if waited_ns < TIMER_NS / 3 {
            self.prompt += 1;
            if self.prompt.is_multiple_of(QUICK_IN_A_ROW_MAX + 1) {
                self.relieve(SUSPICION_MIN / 2);
            }
        }
    }

    fn relieve(&mut self, weight: u32) {
        self.run.iter_mut().for_each(|run| run.suspicion = run.suspicion.saturating_sub(weight));
        if let Some(run) = self.run.take_if(|run| run.suspicion == 0) {
            // A stall must not hide the next one for long.
            self.count(1, run.late.min(SUSPICION_MIN));
        }
    }

    fn count(&mut self, kind: usize, more: u32) {
        self.usual[kind] += more;
        if self.usual[kind] > SUSPICION_MAX * PROMPT_PER_LATE_MIN {
            self.usual = self.usual.map(|count| count / 2);
        }
    }

    fn late_since_ns(&self, now_ns: i64) -> Option<i64> {
        let (Run { suspicion, times_ns: [first_ns, last_ns], .. }, [prompt, late]) = (self.run?, self.usual);
        let was_prompt = prompt >= PROMPT_PER_LATE_MIN * late.max(2);
        (suspicion >= SUSPICION_MIN && was_prompt && now_ns - last_ns < SIGN_KEPT_NS).then_some(first_ns)
    }
}
