//! How far a request has got, as its plan sees it.

use serde::{Deserialize, Serialize};

use crate::model::{Class, Method};

/// The method of background work.
pub const JOB: Method = Method(u16::MAX);
/// Beyond this many calls, a plan goes by the latest event alone.
const DEPTH_MAX: u8 = 48;
const ATTEMPTS_MAX: u8 = 3;

/// The kinds of event that may set off a request's next message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Trigger {
    Arrived,
    Sent,
    /// A call returned while others stayed open.
    Returned,
    /// The last open call returned.
    Joined,
    /// The same, but an earlier one failed.
    JoinedAfterFailure,
    Failed,
}

/// A request's latest event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Moment {
    pub trigger: Trigger,
    /// Of the call that returned or failed while others stayed open, and otherwise of the last one sent.
    pub class: Class,
    /// After a return the calls still open, up to two. After a failure, its attempt.
    pub count: u8,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Progress {
    pub moment: Moment,
    /// A hash of the method and the multiset of calls so far; zero if they are too many.
    pub history: u32,
    depth: u8,
    last: Class,
    /// Failures that it has not got past.
    failures: u8,
}

fn mix(number: u32) -> u32 {
    let mixed = number.wrapping_add(1).wrapping_mul(0x9e37_79b9);
    (mixed ^ mixed >> 15).wrapping_mul(0x85eb_ca6b)
}

impl Progress {
    pub fn start(method: Method) -> Self {
        let moment = Moment { trigger: Trigger::Arrived, class: Class::START, count: 0 };
        let history = if method == JOB { 0 } else { mix(1 << 16 | u32::from(method.0)) };
        Progress { moment, history, depth: 0, last: Class::START, failures: 0 }
    }

    /// A retry does not move the plan on.
    pub fn after_send(self, class: Class) -> Self {
        let moment = Moment { trigger: Trigger::Sent, class, count: 0 };
        if self.moment.trigger == Trigger::Failed && self.moment.class == class {
            return Progress { moment, failures: self.failures | 0x80, ..self };
        }
        let is_known = self.history != 0 && self.depth < crate::x!("DEPTH", DEPTH_MAX as f32) as u8;
        let (history, depth) =
            if is_known { (self.history.wrapping_add(mix(class.0.into())), self.depth + 1) } else { (0, 0) };
        Progress { moment, history, depth, last: class, failures: 0 }
    }

    pub fn after_return(self, class: Class, has_failed: bool, open_calls: usize) -> Self {
        let (was_retry, failures) = (self.failures & 0x80 != 0, self.failures & 0x7f);
        let moment = |trigger, class, count| Moment { trigger, class, count };
        if has_failed {
            let failures = if was_retry { ATTEMPTS_MAX.min(failures + 1) } else { 1 };
            let count = failures + if open_calls > 0 { ATTEMPTS_MAX } else { 0 };
            return Progress { moment: moment(Trigger::Failed, class, count), failures, ..self };
        }
        let failures = if was_retry && class == self.moment.class { 0 } else { self.failures };
        let moment = match open_calls {
            0 if failures > 0 && !was_retry => moment(Trigger::JoinedAfterFailure, self.last, 0),
            0 => moment(Trigger::Joined, self.last, 0),
            _ => moment(Trigger::Returned, class, open_calls.min(2) as u8),
        };
        Progress { moment, failures, ..self }
    }
}
