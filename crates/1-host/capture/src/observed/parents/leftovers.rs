//! Whether a task still works for its request once that has been answered.
//!
//! Mostly it does, as when it sends a mail. But a request may also start a poller, a connection's task or a worker that serves
//! later requests too, and no response shows that. Such a task goes on calling, and few requests start one.
//!
//! So the task that responded keeps its calls, and each work its first. Further ones need a sign that no
//! shared task gives: nobody else has asked, each request has its own, or the jobs are short and overlap or are equally long.
//! Jobs that empty a buffer give some of these too, and are told apart by `counts`.

use reqpath_records::{Name, SpanId};

use super::budget::Recent;
use super::ledger::Work;
use super::{KEPT, LINGERING_KEPT, Message};

const NAMES_KEPT: usize = 1024;
/// Of one work. With more classes, or more calls of one, it has become part of the process.
const CLASSES_MAX: usize = 32;
const CALLS_MAX: u16 = 64;
const EARLY_CALLS_MAX: usize = 16;
/// The same while no other work has made such a call.
const LONE_CALLS_MAX: u16 = 3;
/// Fewer works show no habit.
const WORKS_MIN: f32 = 3.0;
/// A worker that waits for more to do makes more calls on average.
const SHORT_CALLS_MAX: f32 = 4.0;
/// A job that is this many times the mean length is not like the others.
const LONGER_FACTOR_MAX: f32 = 6.0;
/// The share of jobs that reach a length. A worker that ends when its queue is empty gets a second job under two times in three.
const USUAL_SHARE_MIN: f32 = 0.8;
/// Requests with no such call of their own: among all, and for each further call. A shared worker has one for each further job.
const LACKING_SHARE_MAX: f32 = 0.1;
/// Counts are halved at so many works.
const MEMORY_WORKS: f32 = 512.0;
const OVERLAPS_MIN: f32 = 2.0;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Verdict {
    Own,
    /// It may as well be for a later request.
    Doubtful,
    /// Its task has become part of the process.
    Resident,
    /// The same for the task that responded.
    Lasting,
}

/// What the works of one route do with one class of call, since one first made it late.
#[derive(Default)]
struct Habit {
    /// How many works have made one such call, two, and so on.
    reached: [f32; SHORT_CALLS_MAX as usize],
    calls: f32,
    responses: f32,
    /// The route's count when those were last added.
    counted: u32,
    overlaps: f32,
    /// The work of the last call, and when that was sent.
    latest: Option<(SpanId, i64)>,
}

impl Habit {
    fn note(&mut self, nth: u16, responses: u32) {
        if self.reached[0] >= MEMORY_WORKS {
            let counts = self.reached.iter_mut().chain([&mut self.calls, &mut self.responses, &mut self.overlaps]);
            counts.for_each(|count| *count /= 2.0);
        }
        self.responses += responses.wrapping_sub(std::mem::replace(&mut self.counted, responses)) as f32;
        self.reached.get_mut(usize::from(nth) - 1).into_iter().for_each(|works| *works += 1.0);
        self.calls += 1.0;
    }

    fn note_turn(&mut self, work: &Work, now_ns: i64) {
        let before = self.latest.replace((work.first, now_ns)).filter(|_| work.task.is_some());
        self.overlaps += f32::from(before.is_some_and(|(first, at_ns)| first != work.first && work.task < Some(at_ns)));
    }

    fn is_everyones(&self) -> bool {
        let works = self.reached[0];
        self.responses - works <= LACKING_SHARE_MAX * self.responses.min(self.calls - works)
    }

    fn allows(&self, nth: u16) -> bool {
        f32::from(nth.min(2 * CALLS_MAX)) * self.reached[0] <= LONGER_FACTOR_MAX * self.calls
    }

    fn is_short(&self) -> bool {
        self.calls <= SHORT_CALLS_MAX * self.reached[0]
    }

    fn works(&self, nth: u16) -> f32 {
        self.reached.get(usize::from(nth) - 1).copied().unwrap_or(0.0)
    }
}

/// What one work has called late, or beside its own task.
#[derive(Default)]
struct Job {
    counts: Vec<(Name, u16)>,
    /// The class of its first late call.
    opener: Option<Name>,
    /// For a work that is followed by its replies: when the first that came late was asked for.
    began_ns: Option<i64>,
    /// Since then it has called as it did at first, as the next job behind a limiter would.
    has_begun_again: bool,
}

/// A task that has called while its request was open.
#[derive(Clone, Copy)]
struct Early {
    opener: Name,
    /// It had a reply too. Its request may have waited for it, as others then would.
    was_awaited: bool,
}

#[derive(Default)]
pub(super) struct Leftovers {
    /// By the first span of the work.
    jobs: Recent<SpanId, Job, LINGERING_KEPT>,
    /// By route and class.
    habits: Recent<[Name; 2], Habit, NAMES_KEPT>,
    /// By route.
    responses: Recent<Name, u32, NAMES_KEPT>,
    last_answered: Option<SpanId>,
    /// By the first span of a work whose request is open: the task and the class of its first calls.
    early_calls: Recent<SpanId, Vec<(i64, Name)>, KEPT>,
    /// By call.
    unanswered: Recent<SpanId, Work, LINGERING_KEPT>,
    early: Recent<i64, Early, KEPT>,
}

impl Leftovers {
    /// `own` is the work of the task that wrote it.
    pub fn respond(&mut self, response: &Message, own: &Work) {
        let early_calls = self.early_calls.remove(own.first).unwrap_or_default();
        self.last_answered = Some(response.id);
        let Some(count) = self.responses.get_mut(response.method) else { return };
        *count = count.wrapping_add(1);
        let aside = early_calls.into_iter().filter(|&(task, _)| Some(task) != own.task);
        aside.for_each(|(_, class)| _ = self.count(class, &Work::of_request(response)));
    }

    pub fn reply(&mut self, call: &Message, is_open: impl FnOnce(&Work) -> bool) {
        let task = self.unanswered.remove(call.id).filter(is_open).and_then(|work| work.task);
        task.and_then(|task| self.early.get_mut(task)).into_iter().for_each(|early| early.was_awaited = true);
    }

    /// For a work that is followed by its replies, and one that comes after its response.
    pub fn reply_late(&mut self, call: &Message, work: &Work, sent_ns: i64) {
        let job = self.jobs.get_or_insert_with(work.first, Job::default);
        job.began_ns.get_or_insert(sent_ns);
        if job.opener.is_none() {
            job.opener = Some(call.method);
            self.count(call.method, work);
        }
    }

    /// For a work whose request is open.
    pub fn call_early(&mut self, call: &Message, work: &Work) {
        if let Some(task) = work.task {
            let calls = self.early_calls.get_or_insert_with(work.first, Vec::new);
            calls.extend((calls.len() < EARLY_CALLS_MAX).then_some((task, call.method)));
            self.unanswered.insert(call.id, *work);
            self.early.get_or_insert_with(task, || Early { opener: call.method, was_awaited: false });
        }
    }

    /// The process `is_idle` if no request is open.
    pub fn call_late(&mut self, call: &Message, work: &Work, is_idle: bool, now_ns: i64) -> Verdict {
        let is_alone = is_idle && self.last_answered == Some(work.first);
        let early = work.task.and_then(|task| self.early.get_mut(task)).copied();
        let job = self.jobs.get_or_insert_with(work.first, Job::default);
        let opener = early.map(|early| early.opener).or(job.opener);
        job.opener.get_or_insert(call.method);
        job.has_begun_again |= job.began_ns.is_some() && opener == Some(call.method);
        let has_begun_again = job.has_begun_again;
        let work = &Work { task: work.task.or(job.began_ns.filter(|_| has_begun_again)), ..*work };
        let begun = opener.and_then(|it| self.habits.get([work.method, it])).map_or(f32::MAX, |it| it.works(1));
        let (nth, habit) = self.count(call.method, work);
        if habit.allows(nth) {
            habit.note_turn(work, now_ns);
        }
        let is_habit = habit.works(1) >= WORKS_MIN && habit.allows(nth);
        let is_apart = !early.is_some_and(|early| early.was_awaited)
            && habit.is_short()
            && (habit.overlaps >= OVERLAPS_MIN || habit.works(nth) >= USUAL_SHARE_MIN * begun);
        let is_own = match work.task {
            None => is_habit || nth <= CALLS_MAX,
            Some(_) if nth == 1 && (opener.is_none() || is_alone) => true,
            Some(_) => is_habit && (habit.is_everyones() || is_alone || is_apart),
        };
        match is_own {
            true => Verdict::Own,
            false if work.task.is_none() => Verdict::Lasting,
            // A limiter that is kept busy makes one endless chain.
            false if has_begun_again && habit.works(1) > 1.0 => Verdict::Doubtful,
            false if nth <= if habit.works(1) > 1.0 { CALLS_MAX } else { LONE_CALLS_MAX } => Verdict::Doubtful,
            false => Verdict::Resident,
        }
    }

    /// Gives how many such calls the work has now made.
    fn count(&mut self, class: Name, work: &Work) -> (u16, &mut Habit) {
        let counts = &mut self.jobs.get_or_insert_with(work.first, Job::default).counts;
        if counts.len() < CLASSES_MAX && counts.iter().all(|it| it.0 != class) {
            counts.push((class, 0));
        }
        let nth = counts.iter_mut().find(|it| it.0 == class).map_or(u16::MAX, |(_, count)| {
            *count = count.saturating_add(1);
            *count
        });
        let responses = *self.responses.get_or_insert_with(work.method, || 0);
        let new = || Habit { counted: responses, ..Habit::default() };
        let habit = self.habits.get_or_insert_with([work.method, class], new);
        if nth <= CALLS_MAX {
            habit.note(nth, responses);
        }
        (nth, habit)
    }
}
