//! Whether a task that a request has made goes on to work for others, as a worker that is started on demand does.
//!
//! No response shows that, since each request's own task writes it. But such a helper makes more calls than others of its
//! kind, and for each extra one a request that made no helper waits throughout. While nearly every extra call has such a
//! witness, those calls get no links. Nor do a helper's first, if extra ones are common: the matcher can then find the queue.
//!
//! Where only some requests need a helper, the others are witnesses by chance. Two things that a shared worker rules out
//! show that: a request with no helper for which no call is left, and two requests' helpers that work at once.

use std::collections::VecDeque;

use reqpath_records::{Name, SECOND_NS, SpanId};

use super::ledger::Work;
use super::riders::{Ride, Riders};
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
/// What each of the two adds to an alibi. Each witness takes one off. Short helpers seldom overlap, so that weighs more.
const ALIBI_UNSERVED: u8 = 8;
const ALIBI_OVERLAP: u8 = 32;
const ALIBI_MIN: u8 = 40;

/// What one task has called for one request.
struct Helper {
    task: i64,
    began_ns: i64,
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
    known_since_ns: i64,
    counts: VecDeque<u32>,
    /// Those that are not judged yet, in order.
    extras: VecDeque<Extra>,
    /// The latest calls that were for no work, as a worker's are once its starter has responded, and when they were sent.
    unowned: VecDeque<(SpanId, i64)>,
    /// The work whose helper last began a job, and when.
    latest_job: Option<(SpanId, i64)>,
    suspicion: u8,
    alibi: u8,
    /// The helpers that have begun since the latest extra call.
    calm: u8,
}

impl Class {
    fn is_shared(&self) -> bool {
        self.suspicion >= SUSPICION_MIN && self.alibi < ALIBI_MIN
    }

    /// A request that made no helper takes the earliest call that may have been for it.
    fn witness(&mut self, read_ns: i64, is_answered: impl Fn(SpanId) -> bool) {
        let unowned = self.unowned.iter().position(|&(_, sent_ns)| sent_ns >= read_ns);
        let within = read_ns..unowned.map_or(i64::MAX, |at| self.unowned[at].1);
        let fits = |it: &&mut Extra| !it.is_witnessed && within.contains(&it.sent_ns) && is_answered(it.call);
        if let Some(extra) = self.extras.iter_mut().find(fits) {
            extra.is_witnessed = true;
            self.alibi = self.alibi.saturating_sub(1);
        } else if let Some(at) = unowned {
            self.unowned.remove(at);
        } else if read_ns >= self.known_since_ns {
            self.alibi = self.alibi.saturating_add(ALIBI_UNSERVED);
        }
    }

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
    pub riders: Riders,
    /// By the first span of their work.
    helpers: Recent<SpanId, Vec<Helper>, KEPT>,
    /// Likewise: the task and the class of their first calls.
    calls: Recent<SpanId, Vec<(i64, Name)>, KEPT>,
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

    /// For every call, before a rule names its work.
    pub fn see(&mut self, call: &Message, now_ns: i64) {
        if let Some(class) = self.classes.get_mut(call.method) {
            if class.unowned.len() >= EXTRAS_MAX {
                class.unowned.pop_front();
            }
            class.unowned.push_back((call.id, now_ns));
        }
    }

    /// Returns whether the call may be taken for that work's.
    pub fn call(&mut self, call: &Message, work: &Work, now_ns: i64) -> bool {
        if let Some(class) = self.classes.get_mut(call.method) {
            class.unowned.retain(|&(id, _)| id != call.id);
        }
        let is_own = work.task.is_none_or(|task| self.is_own(call, work, task, now_ns));
        self.withheld = self.withheld.saturating_add(if is_own { -1 } else { 1 });
        is_own
    }

    /// For the same calls. `times_ns` has when the request was read, and the present.
    pub fn ride(&mut self, call: &Message, work: &Work, times_ns: [i64; 2]) -> Ride {
        let Some(task) = work.task else { return Ride::Own };
        let calls = self.calls.get_or_insert_with(work.first, Vec::new);
        let nth = 1 + calls.iter().filter(|it| it.1 == call.method).count();
        let goes_on = calls.contains(&(task, call.method));
        calls.extend((calls.len() < HELPERS_MAX).then_some((task, call.method)));
        self.riders.call(call.method, work, nth, goes_on, times_ns)
    }

    fn is_own(&mut self, call: &Message, work: &Work, task: i64, now_ns: i64) -> bool {
        let helpers = self.helpers.get_or_insert_with(work.first, Vec::new);
        let Some(helper) = helpers.iter_mut().find(|helper| helper.task == task) else {
            let has_strayed = self.classes.get_mut(call.method).is_some_and(|class| {
                class.calm = class.calm.saturating_add(1);
                class.latest_job = Some((work.first, now_ns));
                class.is_shared() && class.calm <= COMMON_WITHIN
            });
            let helper =
                Helper { task, began_ns: now_ns, class: call.method, calls: 1, job: (call.method, 1), has_strayed };
            helpers.extend((helpers.len() < HELPERS_MAX).then_some(helper));
            return !has_strayed;
        };
        helper.calls += u32::from(call.method == helper.class);
        helper.job.1 += u32::from(call.method == helper.job.0);
        if let Some(class) = self.classes.get_mut(call.method)
            && (call.method != helper.job.0 || class.counts.iter().any(|&count| count < helper.job.1))
        {
            (helper.job, class.calm) = ((call.method, 1), 0);
            let before = class.latest_job.replace((work.first, now_ns));
            if before.is_some_and(|(first, began_ns)| first != work.first && began_ns > helper.began_ns) {
                class.alibi = class.alibi.saturating_add(ALIBI_OVERLAP);
            }
            class.judge(now_ns);
            class.extras.push_back(Extra { call: call.id, sent_ns: now_ns, is_witnessed: false });
            self.unanswered.insert(call.id, ());
            helper.has_strayed |= class.is_shared();
        }
        !helper.has_strayed
    }

    pub fn reply(&mut self, call: &Message) {
        self.unanswered.remove(call.id);
    }

    /// The classes of the calls that other tasks than this one have made for its work.
    pub fn take_calls_beside(&mut self, work: Work) -> impl Iterator<Item = Name> {
        let calls = self.calls.remove(work.first).into_iter().flatten();
        calls.filter(move |&(task, _)| Some(task) != work.task).map(|(_, class)| class)
    }

    /// `work` is that of the task which wrote it.
    pub fn respond(&mut self, response: &Message, work: Option<Work>, read_ns: i64, now_ns: i64) {
        let mut helpers = self.helpers.remove(work.map_or(response.id, |work| work.first)).unwrap_or_default();
        let own = work.and_then(|work| work.task);
        let openers = self.routes.get_or_insert_with(response.method, Vec::new);
        for &name in openers.iter().filter(|&&name| helpers.iter().all(|helper| helper.class != name)) {
            if let Some(class) = self.classes.get_mut(name) {
                class.witness(read_ns, |call| self.unanswered.get(call).is_none());
            }
        }
        helpers.retain(|helper| Some(helper.task) != own);
        for helper in helpers {
            if openers.len() < HELPERS_MAX && !openers.contains(&helper.class) {
                openers.push(helper.class);
            }
            let new = || Class { known_since_ns: now_ns, ..Class::default() };
            let counts = &mut self.classes.get_or_insert_with(helper.class, new).counts;
            counts.truncate(COUNTS_KEPT - 1);
            counts.push_front(helper.calls);
        }
    }
}
