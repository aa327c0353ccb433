//! Whether a task that a request has made goes on to work for others, as a worker that is started on demand does.
//!
//! No response shows that, since each request's own task writes it. But such a helper makes more calls than others of its
//! kind, and for each extra one a request that made no helper waits throughout. While nearly every extra call has such a
//! witness, those calls get no links. Nor do a helper's first, if extra ones are common: the matcher can then find the queue.

use std::collections::VecDeque;

use reqpath_records::{Name, SECOND_NS, SpanId};

use super::ledger::Work;
use super::{KEPT, LINGERING_KEPT, Message};
use crate::recent::Recent;

const NAMES_KEPT: usize = 1024;
/// Of one request, and of the classes with which one route's helpers begin. Further ones are not tested.
const HELPERS_MAX: usize = 16;
/// One request's job has as many calls as the fewest that one of so many helpers made.
const COUNTS_KEPT: usize = 16;
const EXTRAS_MAX: usize = 256;
/// A witness has responded by this long after the call.
const PATIENCE_NS: i64 = 5 * SECOND_NS;
/// Each witness adds one. An extra call with none takes so many off, so over four in five must have one.
const ACQUITTAL: u8 = 4;
const SUSPICION_MIN: u8 = 4;
const SUSPICION_MAX: u8 = 40;
/// Extra calls are common if one came within so many helpers.
const COMMON_WITHIN: u8 = 32;

/// What one task has called for one request.
struct Helper {
    task: i64,
    /// The class of its first call, and how many of that class it has made.
    class: Name,
    calls: u32,
    /// The same since its latest extra call, which would have begun a job.
    job: (Name, u32),
    /// It may be at another request's job.
    has_strayed: bool,
}

struct Extra {
    call: SpanId,
    sent_ns: i64,
    is_witnessed: bool,
}

/// Of the helpers that begin with one class of call.
#[derive(Default)]
struct Class {
    counts: VecDeque<u32>,
    /// Those that are not judged yet, in order.
    extras: VecDeque<Extra>,
    suspicion: u8,
    /// The helpers that have begun since the latest extra call.
    calm: u8,
}

impl Class {
    /// In order, since a witness is found sooner than the lack of one.
    fn judge(&mut self, now_ns: i64) {
        let mut is_full = self.extras.len() >= EXTRAS_MAX;
        let mut is_due =
            |it: &mut Extra| std::mem::take(&mut is_full) || it.is_witnessed || now_ns - it.sent_ns > PATIENCE_NS;
        while let Some(extra) = self.extras.pop_front_if(&mut is_due) {
            self.suspicion = match extra.is_witnessed {
                true => SUSPICION_MAX.min(self.suspicion + 1),
                false => self.suspicion.saturating_sub(ACQUITTAL),
            };
        }
    }
}

#[derive(Default)]
pub(super) struct Helpers {
    /// By the first span of their work.
    helpers: Recent<SpanId, Vec<Helper>, KEPT>,
    classes: Recent<Name, Class, NAMES_KEPT>,
    /// By route, the classes with which its helpers have begun.
    routes: Recent<Name, Vec<Name>, NAMES_KEPT>,
    /// Of the extra calls.
    unanswered: Recent<SpanId, (), LINGERING_KEPT>,
    /// Of the latest calls: those that got no link, less the others.
    withheld: i8,
}

impl Helpers {
    pub fn withholds_most(&self) -> bool {
        self.withheld > 0
    }

    /// Returns whether the call may be taken for that work's.
    pub fn call(&mut self, call: &Message, work: &Work, now_ns: i64) -> bool {
        let is_own = work.task.is_none_or(|task| self.is_own(call, work, task, now_ns));
        self.withheld = self.withheld.saturating_add(if is_own { -1 } else { 1 });
        is_own
    }

    fn is_own(&mut self, call: &Message, work: &Work, task: i64, now_ns: i64) -> bool {
        let helpers = self.helpers.get_or_insert_with(work.first, Vec::new);
        let Some(helper) = helpers.iter_mut().find(|helper| helper.task == task) else {
            let has_strayed = self.classes.get_mut(call.method).is_some_and(|class| {
                class.calm = class.calm.saturating_add(1);
                class.suspicion >= SUSPICION_MIN && class.calm <= COMMON_WITHIN
            });
            let helper = Helper { task, class: call.method, calls: 1, job: (call.method, 1), has_strayed };
            helpers.extend((helpers.len() < HELPERS_MAX).then_some(helper));
            return !has_strayed;
        };
        helper.calls += u32::from(call.method == helper.class);
        helper.job.1 += u32::from(call.method == helper.job.0);
        if let Some(class) = self.classes.get_mut(call.method)
            && (call.method != helper.job.0 || class.counts.iter().any(|&count| count < helper.job.1))
        {
            (helper.job, class.calm) = ((call.method, 1), 0);
            class.judge(now_ns);
            class.extras.push_back(Extra { call: call.id, sent_ns: now_ns, is_witnessed: false });
            self.unanswered.insert(call.id, ());
            helper.has_strayed |= class.suspicion >= SUSPICION_MIN;
        }
        !helper.has_strayed
    }

    pub fn reply(&mut self, call: &Message) {
        self.unanswered.remove(call.id);
    }

    /// `work` is that of the task which wrote it.
    pub fn respond(&mut self, response: &Message, work: Option<Work>, read_ns: i64) {
        let mut helpers = self.helpers.remove(work.map_or(response.id, |work| work.first)).unwrap_or_default();
        let own = work.and_then(|work| work.task);
        let openers = self.routes.get_or_insert_with(response.method, Vec::new);
        for &name in openers.iter().filter(|&&name| helpers.iter().all(|helper| helper.class != name)) {
            let mut extras = self.classes.get_mut(name).into_iter().flat_map(|class| &mut class.extras);
            let within =
                extras.find(|it| !it.is_witnessed && it.sent_ns >= read_ns && self.unanswered.get(it.call).is_none());
            within.into_iter().for_each(|extra| extra.is_witnessed = true);
        }
        helpers.retain(|helper| Some(helper.task) != own);
        for helper in helpers {
            if openers.len() < HELPERS_MAX && !openers.contains(&helper.class) {
                openers.push(helper.class);
            }
            let counts = &mut self.classes.get_or_insert_with(helper.class, Class::default).counts;
            counts.truncate(COUNTS_KEPT - 1);
            counts.push_front(helper.calls);
        }
    }
}
