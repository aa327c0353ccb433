//! Whose a task is that nobody waits for yet, by the tasks beside it in the heap.
//!
//! A thread may lose its core while it makes a fan-out. The first calls are then answered before anything waits for them.
//! But it allocates in order, and the same for each call, so the tasks lie at even distances. Any other work between two
//! tasks changes their distance. Tasks whose requests are known show which distances join the calls of one fan-out.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use reqpath_records::{MILLISECOND_NS, Name, SECOND_NS};

use super::births::Place;
use super::{LINGERING_KEPT, Message, Work};
use crate::observed::parents::budget::Recent;

/// A sibling comes within so many calls of its process.
const TASKS_KEPT: usize = 2048;
const DISTANCE_BYTES_MAX: u64 = 64 << 10;
/// A call's path and headers vary by about this much.
const DISTANCE_STEP_BYTES: u64 = 32;
/// The counts of a distance are halved at this many pairs.
const PAIRS_MAX: f32 = 4096.0;
/// Beyond this a doubt rests on a few pairs. With a limit of 0.25, 45% of the links that it added were wrong.
const DOUBT_MAX: f32 = 0.1;
/// How long a call's span is kept back for a sibling. On a saturated core 97% came within 62 ms of the reply.
pub(super) const WAIT_NS_MAX: i64 = 300 * MILLISECOND_NS;
/// Spans are kept back only for this long after a sibling has last been of use.
const USEFUL_NS: i64 = 30 * SECOND_NS;

#[derive(Clone, Copy)]
enum Owner {
    Unknown,
    /// By a sibling, with the chance that this is wrong.
    Inferred(Work, f32),
    /// By a waiter or a maker.
    Known(Work),
}

#[derive(Clone, Copy)]
struct Task {
    call: Message,
    reply: Option<Message>,
    owner: Owner,
}

/// A call whose reply was read before its request was found.
pub(super) struct Answered {
    pub call: Message,
    pub reply: Message,
    pub work: Work,
    pub doubt: f32,
}

/// The methods of two neighbours, the lower first, and their distance in steps.
type Spacing = ([Name; 2], u64);

#[derive(Clone, Copy, Default)]
struct Pairs {
    all: f32,
    of_two_requests: f32,
}

#[derive(Default)]
pub(super) struct Siblings {
    tasks: BTreeMap<Place, Task>,
    /// In the order in which they were first seen.
    places: VecDeque<Place>,
    spacings: Recent<Spacing, Pairs, LINGERING_KEPT>,
    /// The calls that were written with no owner, and when.
    waiting: VecDeque<(Place, i64)>,
    useful_until_ns: i64,
    /// The caller takes them.
    pub answered: Vec<Answered>,
}

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Below,
    Above,
}

impl Siblings {
    /// For each sighting of a call's task. `work` is that of its waiter or its maker.
    pub fn see(&mut self, place: Place, call: &Message, work: Option<Work>) -> Option<()> {
        let earlier = self.tasks.get(&place).filter(|task| task.call.id == call.id);
        (place.1 != 0 && (earlier.is_none() || work.is_some())).then_some(())?;
        let task = Task { call: *call, reply: None, owner: work.map_or(Owner::Unknown, Owner::Known) };
        if self.tasks.insert(place, task).is_none() {
            self.places.push_back(place);
        }
        if self.places.len() > TASKS_KEPT {
            self.tasks.remove(&self.places.pop_front()?);
        }
        self.waiting.extend(work.is_none().then_some((place, call.passed_ns)));
        for side in [Side::Below, Side::Above] {
            let Some((other_place, other, spacing)) = self.neighbour(place, side) else { continue };
            match (work, other.owner) {
                (Some(work), Owner::Known(of_other)) => self.learn(spacing, work.first == of_other.first, &other),
                (Some(_), _) => self.pass_on(place, side),
                (None, _) => self.pass_on(other_place, if side == Side::Below { Side::Above } else { Side::Below }),
            }
        }
        Some(())
    }

    pub fn reply(&mut self, place: Place, reply: &Message) {
        let own = self.tasks.get_mut(&place).filter(|task| task.call.id == reply.id);
        own.into_iter().for_each(|task| task.reply = Some(*reply));
    }

    /// With the chance that it is wrong.
    pub fn work_of(&self, place: Place, call: &Message) -> Option<(Work, f32)> {
        match self.tasks.get(&place).filter(|task| task.call.id == call.id)?.owner {
            Owner::Inferred(work, doubt) => Some((work, doubt)),
            _ => None,
        }
    }

    /// When the earliest call was written that may yet get its request from a sibling.
    pub fn undecided_since_ns(&mut self, now_ns: i64) -> Option<i64> {
        let is_unknown = |place| self.tasks.get(place).is_some_and(|task| matches!(task.owner, Owner::Unknown));
        let kept = self.waiting.iter().filter(|(place, since_ns)| now_ns - since_ns < WAIT_NS_MAX && is_unknown(place));
        self.waiting = kept.copied().collect();
        self.waiting.iter().map(|(_, since_ns)| *since_ns).min().filter(|_| now_ns < self.useful_until_ns)
    }

    fn neighbour(&self, place: Place, side: Side) -> Option<(Place, Task, Spacing)> {
        let (&other_place, &other) = match side {
            Side::Below => self.tasks.range(..place).next_back()?,
            Side::Above => self.tasks.range((Excluded(place), Unbounded)).next()?,
        };
        let (bytes, own) = (place.1.abs_diff(other_place.1), self.tasks.get(&place)?.call.method);
        let methods = if side == Side::Below { [other.call.method, own] } else { [own, other.call.method] };
        (other_place.0 == place.0 && bytes <= DISTANCE_BYTES_MAX).then_some((
            other_place,
            other,
            (methods, bytes / DISTANCE_STEP_BYTES),
        ))
    }

    /// Calls of one request that follow each other say nothing, since a timer's could have come between them.
    fn learn(&mut self, spacing: Spacing, is_one_request: bool, earlier: &Task) {
        if !is_one_request || earlier.reply.is_none() {
            let pairs = self.spacings.get_or_insert_with(spacing, Pairs::default);
            let kept = if pairs.all < PAIRS_MAX { 1.0 } else { 0.5 };
            pairs.all = kept * pairs.all + 1.0;
            pairs.of_two_requests = kept * pairs.of_two_requests + f32::from(!is_one_request);
        }
    }

    /// Gives a task's work to those on one side of it, for as long as they lie as a fan-out's do.
    fn pass_on(&mut self, mut place: Place, side: Side) {
        let (work, mut doubt) = match self.tasks.get(&place).map(|task| task.owner) {
            Some(Owner::Known(work)) => (work, 0.0),
            Some(Owner::Inferred(work, doubt)) => (work, doubt),
            _ => return,
        };
        while let Some((next, task @ Task { owner: Owner::Unknown, call, .. }, spacing)) = self.neighbour(place, side) {
            let pairs = self.spacings.get(spacing).copied().unwrap_or_default();
            doubt += (pairs.of_two_requests + 1.0) / (pairs.all + 1.0);
            if doubt > DOUBT_MAX {
                break;
            }
            self.tasks.insert(next, Task { owner: Owner::Inferred(work, doubt), ..task });
            if let Some(reply) = task.reply {
                self.answered.push(Answered { call, reply, work, doubt });
                self.useful_until_ns = reply.passed_ns + USEFUL_NS;
            }
            place = next;
        }
    }
}
