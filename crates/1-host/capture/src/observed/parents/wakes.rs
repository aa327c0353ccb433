//! On Tokio a task works for the request that it has read, or for that of the task that made it. A client's connection
//! has a task of its own, which writes for whichever task woke it last.

use reqpath_probe::{Action, Event};
use reqpath_records::Rule;

use super::budget::Recent;
use super::ledger::{Ledger, Work};
use super::proof::Proof;
use super::{Act, Follow, KEPT, Message};

#[derive(Clone, Copy, Default)]
struct Task {
    own: Option<Work>,
    inherited: Option<Work>,
    of_waker: Option<Work>,
    /// It may still wake the connection as it reads its reply, after the next has sent its call.
    of_last_call: Option<Work>,
}

#[derive(Default)]
pub(super) struct Wakes {
    tasks: Recent<u64, Task, KEPT>,
    /// By socket, until its first call.
    connectors: Recent<u32, u64, KEPT>,
}

impl Wakes {
    fn task(&mut self, id: u64) -> &mut Task {
        self.tasks.get_or_insert_with(id, Task::default)
    }

    fn work_of(&mut self, id: u64, ledger: &Ledger) -> Option<Work> {
        self.tasks.get_mut(id).and_then(|task| task.own.or(task.inherited)).filter(|work| ledger.is_open(work))
    }

    /// Several tasks may have sent on a connection that takes many calls at once, and only the first has woken it.
    fn call(&mut self, event: &Event, call: &Message, ledger: &Ledger) -> Option<Work> {
        if call.is_attempt {
            return self.work_of(event.task, ledger);
        }
        let is_connections = self.connectors.remove(event.socket).is_some_and(|connector| connector != event.task);
        let task = self.task(event.task);
        // Its first call may have been sent before it ever waited.
        let of_maker = task.inherited.take_if(|_| is_connections);
        task.of_last_call = task.of_waker.take().or(of_maker).filter(|work| call.stream == 0 && ledger.is_open(work));
        let of_sender = task.of_last_call;
        self.work_of(event.task, ledger).or(of_sender)
    }
}

impl Follow for Wakes {
    fn rule(&self) -> Rule {
        Rule::Task
    }

    fn first_proof(&self) -> Proof {
        Proof::on_trust()
    }

    fn handle(&mut self, event: &Event, act: Act, messages: &[Message], ledger: &mut Ledger) {
        match event.action {
            _ if event.task == 0 => {}
            Action::Spawn => {
                let inherited = self.work_of(event.parent, ledger).map(|work| work.passed_on(event));
                *self.task(event.task) = Task { inherited, ..Task::default() };
            }
            Action::Wake => {
                let (work, task) = (self.work_of(event.parent, ledger), self.task(event.task));
                let is_last = work.map(|it| it.first) == task.of_last_call.map(|it| it.first);
                task.of_waker = if is_last { task.of_waker.or(work) } else { work };
            }
            Action::Connect => self.connectors.insert(event.socket, event.task),
            _ => {}
        }
        for message in messages {
            match act {
                Act::TakeRequests if event.task != 0 => {
                    self.task(event.task).own = (message.stream == 0).then(|| Work::of_request(message));
                }
                Act::Call => self.call(event, message, ledger).into_iter().for_each(|work| ledger.call(message, work)),
                Act::Respond => ledger.respond(message, self.work_of(event.task, ledger)),
                _ => {}
            }
        }
    }
}
