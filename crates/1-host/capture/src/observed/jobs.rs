//! Threads and tasks that call for no request.
//!
//! That no request has started one proves nothing, since a pool's workers look the same. So it must also have made such
//! calls while its process was idle, and make them no more often while it is not.

use reqpath_probe::{Action, Event, Runtime};
use reqpath_records::{Name, SECOND_NS};

use super::messages::Message;
use super::parents::Act;
use crate::recent::Recent;

const PROCESSES_KEPT: usize = 2048;
const CALLERS_KEPT: usize = 7000;
const CLASSES_MAX: usize = 16;
/// A process is idle from this long after it last read or answered a request. Calls may follow a response by seconds.
const QUIET_NS: i64 = 15 * SECOND_NS;
const IDLE_CALLS_MIN: f32 = 3.0;
/// A job's pace varies, so it may call this many times as often as while idle, and be so many calls ahead of that.
const PACE_FACTOR: f32 = 1.25;
const LEAD_CALLS_MAX: f32 = 3.0;
/// One that has fallen behind by this many must keep its pace for long to be believed again.
const DEBT_CALLS_MAX: f32 = 32.0;

/// A thread, or a task of its runtime.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Caller {
    Thread(u32),
    Task(u32, u64),
}

/// Of one caller, for one class of call.
struct Pace {
    class: Name,
    last_ns: i64,
    was_idle: bool,
    /// The intervals between its calls while its process was idle: their number and their sum.
    idle_calls: f32,
    idle_ns: f32,
    /// Its calls since, beyond those that this pace allows.
    excess: f32,
}

impl Pace {
    fn call(&mut self, now_ns: i64, is_idle: bool) -> bool {
        let interval_ns = (now_ns - std::mem::replace(&mut self.last_ns, now_ns)) as f32;
        if std::mem::replace(&mut self.was_idle, is_idle) && is_idle {
            (self.idle_calls, self.idle_ns) = (self.idle_calls + 1.0, self.idle_ns + interval_ns);
        } else if self.idle_calls > 0.0 {
            let allowed = PACE_FACTOR * interval_ns * self.idle_calls / self.idle_ns.max(1.0);
            self.excess = (self.excess + 1.0 - allowed).clamp(0.0, DEBT_CALLS_MAX);
        }
        self.idle_calls >= IDLE_CALLS_MIN && self.excess <= LEAD_CALLS_MAX
    }
}

#[derive(Default)]
pub(super) struct Jobs {
    /// By process: from when on it is idle. A request may have come just before its first event.
    idle_from_ns: Recent<u32, i64, PROCESSES_KEPT>,
    paces: Recent<Caller, Vec<Pace>, CALLERS_KEPT>,
    /// By socket: the goroutine that has handed its next call to another.
    handed_over: Recent<u32, u64, CALLERS_KEPT>,
}

impl Jobs {
    /// For every event. Gives those of its calls that are background work.
    pub fn handle(&mut self, event: &Event, act: Act, messages: &[Message], mut found: impl FnMut(&Message)) {
        let idle_from_ns = event.time_ns + QUIET_NS;
        match (event.action, act) {
            (Action::Spawn, _) => _ = self.paces.remove(Caller::Task(event.pid, event.task)),
            (Action::HandOver, _) if event.seq == 0 => self.handed_over.insert(event.socket, event.task),
            (_, Act::TakeRequests | Act::Respond) => {
                self.idle_from_ns.insert(event.pid, idle_from_ns);
                Self::caller(event, event.task).and_then(|caller| self.paces.remove(caller));
            }
            (_, Act::Call) => {
                let task = self.handed_over.remove(event.socket).unwrap_or(event.task);
                let is_idle = *self.idle_from_ns.get_or_insert_with(event.pid, || idle_from_ns) <= event.time_ns;
                let Some(caller) = Self::caller(event, task) else { return };
                let paces = if is_idle {
                    Some(self.paces.get_or_insert_with(caller, Vec::new))
                } else {
                    self.paces.get_mut(caller)
                };
                let Some(paces) = paces else { return };
                for call in messages.iter().filter(|call| call.stream == 0) {
                    if let Some(pace) = paces.iter_mut().find(|pace| pace.class == call.method) {
                        if pace.call(event.time_ns, is_idle) {
                            found(call);
                        }
                    } else if is_idle && paces.len() < CLASSES_MAX {
                        let (class, last_ns) = (call.method, event.time_ns);
                        paces.push(Pace { class, last_ns, was_idle: true, idle_calls: 0.0, idle_ns: 0.0, excess: 0.0 });
                    }
                }
            }
            _ => {}
        }
    }

    /// Tokio's connections and Erlang's clients write for any task, and Node's tasks are single callbacks.
    fn caller(event: &Event, task: u64) -> Option<Caller> {
        match event.runtime {
            Runtime::Go | Runtime::Python if task != 0 => Some(Caller::Task(event.pid, task)),
            Runtime::Go | Runtime::Tokio | Runtime::Erlang => None,
            _ => Some(Caller::Thread(event.thread)),
        }
    }
}

#[cfg(test)]
mod tests {
    use reqpath_records::{MILLISECOND_NS, SpanId};

    use super::*;

    /// A thread calls every second, and from the second at which requests begin also for one in so many of those.
    /// Gives the share of its later calls that are background work.
    fn background_share(requests_from_s: i64, one_in: i64) -> f32 {
        let (mut jobs, mut calls, mut found) = (Jobs::default(), 0.0, 0.0);
        for tick in 0..1200 {
            let event = Event { pid: 1, thread: 1, time_ns: 100 * tick * MILLISECOND_NS, ..Event::default() };
            let (is_busy, message) = (tick >= 10 * requests_from_s, [Message::named(SpanId(1), Name::new("ping"))]);
            if is_busy {
                jobs.handle(&event, Act::Respond, &message, |_| {});
            }
            if tick % 10 == 0 || is_busy && tick % one_in == 1 {
                calls += f32::from(tick >= 600);
                jobs.handle(&Event { thread: 2, ..event }, Act::Call, &message, |_| found += f32::from(tick >= 600));
            }
        }
        found / calls
    }

    #[test]
    fn a_thread_is_a_job_only_while_it_keeps_the_pace_of_an_idle_time() {
        assert_eq!(background_share(30, 2000), 1.0);
        assert_eq!(background_share(30, 5), 0.0);
        assert_eq!(background_share(0, 2000), 0.0);
    }
}
