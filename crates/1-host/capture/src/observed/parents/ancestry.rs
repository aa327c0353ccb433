//! For a Python server whose requests are read in one task and served in another, as aiohttp's are.
//!
//! Tasks form a tree. A branch from which only one connection is read or answered belongs to that connection. Its calls
//! are for the request that was read in it or, where reads run in no task, for the next response that comes from it.

use std::cell::Cell;
use std::rc::Rc;

use reqpath_probe::{Action, Event};
use reqpath_records::Rule;

use super::apartness::{Apartness, Writer};
use super::budget::Recent;
use super::ledger::{Ledger, Work};
use super::{Act, Follow, KEPT, Message};

/// A callback that keeps making its successor would grow the tree for good.
const DEPTH_MAX: u8 = 24;

#[derive(Clone, Copy, Default, PartialEq)]
enum Answers {
    #[default]
    None,
    Socket(u32),
    Several,
}

#[derive(Default)]
struct Task {
    maker: Option<Rc<Task>>,
    depth: u8,
    made_ns: i64,
    /// It is older than the probes, and has not itself read or answered. It may be a listener whose other connections
    /// have yet to answer, so it is no branch's top.
    is_unknown: Cell<bool>,
    /// A task that stems from it has read or answered.
    has_heirs: Cell<bool>,
    /// Counting those of its descendants.
    answers: Cell<Answers>,
    /// Of the whole branch, if this is its top.
    work: Cell<Option<Work>>,
    answered_ns: Cell<i64>,
    /// The request that it has itself answered last, and when that was read.
    answered: Cell<Option<(Work, i64)>>,
}

impl Task {
    fn lineage(&self) -> impl Iterator<Item = &Task> {
        std::iter::successors(Some(self), |task| task.maker.as_deref())
    }

    fn branch(&self) -> Option<&Task> {
        let known = self.lineage().take_while(|task| std::ptr::eq(*task, self) || !task.is_unknown.get());
        known.take_while(|task| task.answers.get() != Answers::Several).last()
    }

    /// It stems from a task that a request made beside its own, and that request has been answered.
    fn is_left_over(&self, branch: &Task) -> bool {
        let mut aside = self.lineage().take_while(|task| task.answers.get() == Answers::None);
        aside.any(|task| task.made_ns < branch.answered_ns.get())
    }

    /// The answered request whose task it is, or stems from. A task that was made after that read serves no other.
    fn outlived(&self) -> Option<Work> {
        let server = self.lineage().find(|task| task.answers.get() != Answers::None)?;
        let (work, _) = server.answered.get().filter(|&(_, read_ns)| read_ns <= server.made_ns)?;
        let task = (!std::ptr::eq(server, self)).then_some(self.made_ns);
        (!server.has_heirs.get()).then_some(Work { task, ..work })
    }
}

#[derive(Default)]
pub(super) struct Ancestry {
    tasks: Recent<u64, Rc<Task>, KEPT>,
    apartness: Apartness,
}

impl Ancestry {
    fn task(&mut self, id: u64) -> Option<&Rc<Task>> {
        let old = || Rc::new(Task { is_unknown: true.into(), ..Task::default() });
        (id != 0).then(|| &*self.tasks.get_or_insert_with(id, old))
    }

    fn note_response(&mut self, event: &Event, response: &Message, answered: Option<(Work, i64)>) {
        let writer = self.task(event.task).map_or(Writer::Unknown, |task| {
            let writer = match answered {
                _ if task.outlived().is_some() => Writer::Outlived,
                Some((_, read_ns)) if read_ns <= task.made_ns => Writer::Own,
                _ => Writer::Other,
            };
            task.answered.set(answered);
            writer
        });
        self.apartness.respond(event, response, writer);
    }

    /// For a read or a write of a client's connection.
    fn branch_of(&mut self, event: &Event) -> Option<&Task> {
        let (task, own) = (self.task(event.task)?, Answers::Socket(event.socket));
        task.is_unknown.set(false);
        task.lineage().skip(1).for_each(|maker| maker.has_heirs.set(true));
        for task in task.lineage() {
            task.answers.update(|answers| if [Answers::None, own].contains(&answers) { own } else { Answers::Several });
        }
        task.branch()
    }
}

impl Follow for Ancestry {
    fn rule(&self) -> Rule {
        Rule::Context
    }

    fn handle(&mut self, event: &Event, act: Act, messages: &[Message], ledger: &mut Ledger) {
        for message in messages {
            let task = self.task(event.task).map(|task| task.made_ns);
            if act == Act::Respond {
                let own = Work::of_request(message);
                self.note_response(event, message, ledger.read_ns(&own).map(|read_ns| (own, read_ns)));
                let branch = self.branch_of(event).inspect(|branch| branch.answered_ns.set(event.time_ns));
                ledger.respond(message, branch.and_then(|it| it.work.take()).map(|work| Work { task, ..work }));
            } else if act == Act::TakeRequests {
                self.apartness.read(event, message);
                self.branch_of(event).inspect(|branch| branch.work.set(Some(Work::of_request(message))));
            } else if act == Act::Call
                && let Some(work) = self.task(event.task).and_then(|task| task.outlived())
                && self.apartness.holds_for(&work) != Some(false)
            {
                if self.apartness.holds_for(&work).is_some() {
                    ledger.call(message, work);
                }
            } else if act == Act::Call
                && let Some(caller) = self.task(event.task)
                && let Some(branch) = caller.branch().filter(|branch| !caller.is_left_over(branch))
            {
                let work = branch.work.get().unwrap_or(Work::begun_by(message, event.time_ns));
                branch.work.set(Some(work));
                ledger.call(message, Work { task, ..work });
            }
        }
        if event.action == Action::Spawn {
            let task = match self.task(event.parent).cloned() {
                Some(maker) if maker.depth >= DEPTH_MAX => maker,
                maker => {
                    let depth = maker.as_ref().map_or(0, |it| it.depth + 1);
                    Rc::new(Task { depth, maker, made_ns: event.time_ns, ..Task::default() })
                }
            };
            self.tasks.insert(event.task, task);
        }
    }
}
