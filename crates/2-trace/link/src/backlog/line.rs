//! The inputs that may still be waiting, and the orders in which a process may go through them.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::WAITING_MAX;
use super::traffic::{Connection, Input};

const CONNECTIONS_MAX: usize = 1 << 16;

/// Counts the inputs, or the turns, since the queue was first watched.
pub type Place = i64;

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Order {
    Arrival,
    /// Each poll is served backwards.
    Backwards,
    /// That of each connection's last turn. A level-triggered `epoll`, as in Node.js and asyncio, keeps the connections
    /// that it reported at the front of its list, and reports them first again if they have data by the next poll.
    Turns,
}

/// A position in one of the orders.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Head {
    pub place: Place,
    pub order: Order,
}

impl Head {
    pub fn way(self) -> Place {
        if self.order == Order::Backwards { -1 } else { 1 }
    }

    pub fn moved(self, steps: Place) -> Self {
        Head { place: self.place + steps * self.way(), ..self }
    }

    pub fn steps_from(self, other: Head) -> Place {
        (self.place - other.place) * self.way()
    }
}

/// The later part of a list that only grows.
pub struct Tail<T> {
    items: VecDeque<T>,
    pub first: Place,
}

impl<T> Default for Tail<T> {
    fn default() -> Self {
        Tail { items: VecDeque::new(), first: 0 }
    }
}

impl<T> Tail<T> {
    pub fn end(&self) -> Place {
        self.first + self.items.len() as Place
    }

    #[inline]
    pub fn get(&self, place: Place) -> Option<&T> {
        self.items.get((place - self.first) as usize)
    }

    pub fn get_mut(&mut self, place: Place) -> Option<&mut T> {
        self.items.get_mut((place - self.first) as usize)
    }

    pub fn push(&mut self, item: T) -> Place {
        self.items.push_back(item);
        self.end() - 1
    }

    pub fn partition_point(&self, is_before: impl FnMut(&T) -> bool) -> Place {
        self.first + self.items.partition_point(is_before) as Place
    }

    pub fn forget_before(&mut self, place: Place) {
        let count = place.clamp(self.first, self.end()) - self.first;
        self.items.drain(..count as usize);
        self.first += count;
    }
}

pub struct Entry {
    pub input: Input,
    pub is_answered: bool,
    /// The order in which a head passed it.
    pub taken_in: Option<Order>,
    /// The next input on its connection.
    next: Option<Place>,
    /// The turn of the input before it on its connection.
    pub turn: Option<Place>,
}

#[derive(Clone, Copy)]
enum Latest {
    Waiting(Place),
    TakenAt(Place),
}

#[derive(Default)]
pub struct Line {
    /// In order of arrival.
    pub entries: Tail<Entry>,
    /// For each input that a head took, the next on its connection.
    pub turns: Tail<Option<Place>>,
    latest: FxHashMap<Connection, Latest>,
}

impl Line {
    /// The place in order of arrival.
    #[inline]
    pub fn place_of(&self, head: Head) -> Option<Place> {
        if head.order == Order::Turns { *self.turns.get(head.place)? } else { Some(head.place) }
    }

    #[inline]
    pub fn at(&self, head: Head) -> Option<&Entry> {
        self.entries.get(self.place_of(head)?)
    }

    pub fn at_mut(&mut self, head: Head) -> Option<&mut Entry> {
        self.entries.get_mut(self.place_of(head)?)
    }

    /// Whether a head goes by this place without stopping: its input has been served in the other order, or is yet to come.
    #[inline]
    pub fn is_gap(&self, head: Head, now_ns: i64) -> bool {
        match (head.order, self.at(head)) {
            (Order::Turns, Some(entry)) => {
                entry.input.message.at_ns > now_ns || entry.taken_in.is_some_and(|order| order != Order::Turns)
            }
            (Order::Turns, None) => head.place < self.turns.end(),
            (_, entry) => entry.is_some_and(|entry| entry.taken_in == Some(Order::Turns)),
        }
    }

    pub fn push(&mut self, input: Input) -> Place {
        let (place, mut turn) = (self.entries.end(), None);
        match self.latest.insert(input.message.connection, Latest::Waiting(place)) {
            Some(Latest::Waiting(earlier)) => {
                self.entries.get_mut(earlier).into_iter().for_each(|it| it.next = Some(place))
            }
            Some(Latest::TakenAt(earlier)) => {
                self.turns.get_mut(earlier).into_iter().for_each(|next| *next = Some(place));
                turn = Some(earlier);
            }
            None => {}
        }
        self.entries.push(Entry { input, is_answered: false, taken_in: None, next: None, turn })
    }

    /// Notes that this input's connection has just had its turn.
    pub fn add_turn(&mut self, head: Head) {
        let Some(&Entry { input, next, .. }) = self.at(head) else { return };
        let turn = self.turns.push(next);
        match next.and_then(|next| self.entries.get_mut(next)) {
            Some(next) => next.turn = Some(turn),
            None => drop(self.latest.insert(input.message.connection, Latest::TakenAt(turn))),
        }
    }

    /// The first input to arrive at this time or later.
    pub fn place_from(&self, from_ns: i64) -> Place {
        self.entries.partition_point(|entry| entry.input.message.at_ns < from_ns)
    }

    pub fn forget_before(&mut self, place: Place) {
        self.entries.forget_before(place);
        self.turns.forget_before(self.turns.end() - WAITING_MAX);
        if self.latest.len() > CONNECTIONS_MAX {
            self.latest.clear();
        }
    }
}
