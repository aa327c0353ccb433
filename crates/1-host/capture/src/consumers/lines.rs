//! Whether a pool's workers each have a line of their own, as when messages are dealt out by key.
//!
//! With one line for all, no worker rests while a message waits. Otherwise the order of delivery says nothing of who took which.

use reqpath_records::{MILLISECOND_NS, Span};

use super::chains::LastCall;
use super::{Claims, Consumer, Habit, IDLE_NS, QUIET_NS};

/// A worker that has not taken up a waiting message in this time rests.
const REST_NS: i64 = 5 * MILLISECOND_NS;
/// So many of a run's latest messages are looked through.
const TAKEN_MAX: usize = 256;
/// Any worker is held up now and then. So it takes this many runs with a rest, and this share of those in which messages waited.
const RUNS_MIN: f32 = 1.5;
const RUNS_SHARE_MIN: f32 = 0.25;
/// In a run this long, some message would have waited in its line.
const TELLING_LENGTH_MIN: u64 = 4;
/// A rest leaves no more of the workers awake.
const AWAKE_SHARE_MAX: f32 = 0.75;

#[derive(Default)]
pub(super) struct Lines {
    rests: Habit,
    run: u64,
    /// In that run: the most messages in hand, and whether a worker has rested if that could show.
    workers: usize,
    has_rested: Option<bool>,
}

impl Consumer {
    /// For a message's first call, whose thread has been free since `free_ns`: the chance that no other line was meant.
    pub(super) fn weigh_lines(
        &mut self,
        call: &Span,
        place: u64,
        [ready_ns, free_ns]: [i64; 2],
        claims: &mut Claims,
    ) -> f32 {
        let (run, at_ns) = (self.run_of(place), call.start_ns);
        let has_choice = run != place || self.order.delivery(place + 1).is_some_and(|(_, ready_ns)| ready_ns < at_ns);
        if !has_choice {
            return 1.0;
        }
        let earlier = || self.taken().take(TAKEN_MAX).map(|(_, it)| it).take_while(|it| it.run == run);
        let last_calls = || self.threads.values().flat_map(|thread| &thread.0).map(|chain| chain.last);
        let workers = 1 + last_calls().filter(|it| it.answered_ns > at_ns).count();
        let rest_ns = |it: &LastCall| if self.steps.goes_on(it.step) { QUIET_NS } else { REST_NS };
        let awake = last_calls().filter(|it| it.answered_ns > at_ns - rest_ns(it)).count();
        let has_waited = ready_ns < at_ns - REST_NS
            && free_ns > at_ns - IDLE_NS
            && earlier().next().is_some_and(|it| it.begun_ns < Some(at_ns - IDLE_NS));
        let topic = self.messages.get(&place).map(|it| it.span.method);
        let is_one_topic = earlier().all(|it| Some(it.span.method) == topic);
        let lines = &mut self.lines;
        if std::mem::replace(&mut lines.run, run) != run {
            lines.has_rested.take().into_iter().for_each(|has_rested| lines.rests.add(has_rested));
            lines.workers = 0;
        }
        if place >= run + TELLING_LENGTH_MIN {
            lines.has_rested.get_or_insert(false);
        }
        if has_waited && is_one_topic && lines.workers > 1 {
            *lines.has_rested.get_or_insert(false) |= awake as f32 <= AWAKE_SHARE_MAX * lines.workers as f32;
        }
        lines.workers = lines.workers.max(workers);
        let are_apart = lines.rests.share > RUNS_SHARE_MIN.max(RUNS_MIN / lines.rests.cases);
        if lines.has_rested == Some(true) && !are_apart {
            self.discount_run(false, claims);
            return 0.5;
        }
        if are_apart { 0.5 } else { 1.0 }
    }
}
