//! A process's cores, run queue and collector: the source of the gaps between its messages.

use std::collections::VecDeque;

use rand::Rng as _;
use rand::seq::SliceRandom;

use crate::bounded::LogNormal;
use crate::events::Task;
use crate::probes::Work;
use crate::schema::{Collector, Runtime};
use crate::{Rng, mix};

pub struct Scheduler {
    pub runtime: Runtime,
    /// When each core is next free.
    cores: Vec<i64>,
    /// Each with its kind.
    queue: VecDeque<(Task, u32)>,
    /// How many tasks at the front of the queue are left of the latest poll.
    polled: usize,
    polled_ns: i64,
    tasks_until_collection: u32,
    collecting_until_ns: i64,
    last_message_ns: i64,
}

/// How a process's speed differs from its runtime's just now.
#[derive(Clone, Copy)]
pub struct Pace {
    /// Divides the time on a core.
    pub capacity: f64,
    /// Multiplies a message's own delay, without taking more of a core, as when the host is starved.
    pub gaps: f64,
}

/// One task's stay on a core.
pub struct Turn {
    core: usize,
    pace: Pace,
    began_ns: i64,
    /// How far the task has got.
    pub at_ns: i64,
    messages: u32,
    /// When its input was read, and for whom a rule takes that.
    pub read_ns: i64,
    pub work: Option<Work>,
}

impl Turn {
    pub fn spend(&mut self, work_us: LogNormal, rng: &mut Rng) {
        self.at_ns += (work_us.draw(rng) * 1e3 / self.pace.capacity) as i64;
    }
}

impl Scheduler {
    pub fn new(runtime: Runtime, rng: &mut Rng) -> Self {
        Scheduler {
            runtime,
            cores: vec![0; runtime.cores.0 as usize],
            queue: VecDeque::new(),
            polled: 0,
            polled_ns: 0,
            tasks_until_collection: runtime.collector.map_or(0, |it| rng.random_range(0..it.every_tasks.0)),
            collecting_until_ns: 0,
            last_message_ns: 0,
        }
    }

    fn first_free(&self) -> (i64, usize) {
        self.cores.iter().copied().zip(0..).min().expect("a runtime has a core")
    }

    pub fn is_idle(&self, now_ns: i64) -> bool {
        self.queue.is_empty() && self.first_free().0 <= now_ns
    }

    /// Returns whether the queue was empty.
    pub fn enqueue(&mut self, task: Task, kind: u32) -> bool {
        self.queue.push_back((task, kind));
        self.queue.len() == 1
    }

    /// When the queue can next be served, unless it is empty.
    pub fn next_dispatch_ns(&self, now_ns: i64) -> Option<i64> {
        (!self.queue.is_empty()).then(|| self.first_free().0.max(now_ns))
    }

    pub fn dequeue(&mut self, now_ns: i64, rng: &mut Rng) -> Option<Task> {
        if self.first_free().0 > now_ns {
            return None;
        }
        if self.polled == 0 {
            self.polled_ns = now_ns;
            self.poll(rng);
        }
        self.polled -= 1;
        self.queue.pop_front().map(|(task, _)| task)
    }

    /// Takes up all that is waiting. The order within one poll is the runtime's own.
    fn poll(&mut self, rng: &mut Rng) {
        self.polled = self.queue.len();
        if self.runtime.reverse.happens(rng) {
            self.queue.make_contiguous().reverse();
        } else if self.runtime.shuffle.happens(rng) {
            self.queue.make_contiguous().shuffle(rng);
        } else if self.runtime.group.happens(rng) {
            let salt: u64 = rng.random();
            self.queue.make_contiguous().sort_by_key(|&(_, kind)| mix(salt ^ u64::from(kind)));
        }
    }

    pub fn begin(&mut self, now_ns: i64, was_asleep: bool, pace: Pace, rng: &mut Rng) -> Turn {
        let wake_us = if was_asleep { self.runtime.wake_us.draw(rng) } else { 0.0 };
        let collector = self.runtime.collector.filter(|_| now_ns < self.collecting_until_ns);
        let work_us = self.runtime.work_us.draw(rng) * collector.map_or(1.0, |it| it.slowdown.get());
        let spent_ns = (wake_us + work_us) * 1e3 / pace.capacity;
        let awake_ns = now_ns + (wake_us * 1e3 / pace.capacity) as i64;
        let read_ns = if self.runtime.reads_ahead && !was_asleep { self.polled_ns } else { awake_ns };
        let (core, at_ns) = (self.first_free().1, now_ns + spent_ns as i64);
        Turn { core, pace, began_ns: now_ns, at_ns, messages: 0, read_ns, work: None }
    }

    /// When the task's next message reaches the wire.
    pub fn message_ns(&mut self, turn: &mut Turn, rng: &mut Rng) -> i64 {
        if turn.messages > 0 {
            turn.spend(self.runtime.send_us, rng);
        }
        turn.messages += 1;
        let own_ns = (turn.at_ns - turn.began_ns) as f64 + self.runtime.handoff_us.draw(rng) * 1e3;
        let mut sent_ns = turn.began_ns + (own_ns * turn.pace.gaps) as i64;
        if sent_ns < self.collecting_until_ns && self.runtime.collector.is_some_and(|it| it.assist_chance.happens(rng))
        {
            sent_ns = rng.random_range(sent_ns..self.collecting_until_ns);
        }
        if self.cores.len() == 1 {
            // One thread writes its messages in turn, however slow it is.
            sent_ns = sent_ns.max(self.last_message_ns + (turn.at_ns - turn.began_ns).min(10_000));
            self.last_message_ns = sent_ns;
        }
        sent_ns
    }

    pub fn end(&mut self, turn: Turn, rng: &mut Rng) {
        self.cores[turn.core] = turn.at_ns;
        let Some(collector) = self.runtime.collector else { return };
        match self.tasks_until_collection.checked_sub(1) {
            Some(left) => self.tasks_until_collection = left,
            None => self.collect(collector, turn.at_ns, turn.pace, rng),
        }
    }

    /// Collections follow allocation, so a busier process has more of them.
    fn collect(&mut self, collector: Collector, from_ns: i64, pace: Pace, rng: &mut Rng) {
        let tasks = f64::from(collector.every_tasks.0) * pace.capacity * rng.random_range(0.5..1.5);
        self.tasks_until_collection = tasks as u32;
        self.collecting_until_ns = from_ns + (collector.length_ms.draw(rng) * 1e6) as i64;
        let taken = collector.cores.map_or(self.cores.len(), |cores| cores.0 as usize);
        for free_ns in self.cores.iter_mut().take(taken) {
            *free_ns = self.collecting_until_ns.max(*free_ns);
        }
    }
}
