//! For a Python server whose requests are read in one task and served in another, as aiohttp's are.
//!
//! Tasks form a tree. A branch from which only one connection is answered belongs to that connection, and the calls
//! that are made in it belong to the next response that comes from it.

use std::cell::Cell;
use std::rc::Rc;

use reqpath_probe::{Action, Event};
use reqpath_records::Rule;

use super::{Follow, Input, KEPT, Output, Work};
use crate::recent::Recent;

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
    /// Counting those of its descendants.
    answers: Cell<Answers>,
    /// Of the whole branch, if this is its top.
    work: Cell<Option<Work>>,
}

impl Task {
    fn lineage(&self) -> impl Iterator<Item = &Task> {
        std::iter::successors(Some(self), |task| task.maker.as_deref())
    }

    fn branch(&self) -> Option<&Task> {
        self.lineage().take_while(|task| task.answers.get() != Answers::Several).last()
    }
}

#[derive(Default)]
pub(super) struct Ancestry(Recent<u64, Rc<Task>, KEPT>);

impl Ancestry {
    fn task(&mut self, id: u64) -> Option<&Rc<Task>> {
        (id != 0).then(|| &*self.0.get_or_insert_with(id, Rc::default))
    }
}

impl Follow for Ancestry {
    fn rule(&self) -> Rule {
        Rule::Context
    }

    fn read(&mut self, _: &Event, _: &[Input]) {}

    fn write(&mut self, event: &Event, output: Output) -> Option<Work> {
        let task = self.task(event.task)?;
        if output != Output::Response {
            return task.branch()?.work.get();
        }
        for task in task.lineage() {
            let own = Answers::Socket(event.socket);
            task.answers.update(|answers| if [Answers::None, own].contains(&answers) { own } else { Answers::Several });
        }
        task.branch()?.work.take()
    }

    fn begin(&mut self, event: &Event, work: Work) -> bool {
        self.task(event.task).and_then(|task| task.branch()).map(|branch| branch.work.set(Some(work))).is_some()
    }

    fn note(&mut self, event: &Event) {
        if event.action == Action::Spawn {
            let task = match self.task(event.parent).cloned() {
                Some(maker) if maker.depth >= DEPTH_MAX => maker,
                maker => Rc::new(Task { depth: maker.as_ref().map_or(0, |it| it.depth + 1), maker, ..Task::default() }),
            };
            self.0.insert(event.task, task);
        }
    }
}
