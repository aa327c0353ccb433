//! The order in which a level-triggered `epoll` hands out inputs, as it does to Node.js.
//!
//! A connection that a poll reports goes to the back of the kernel's ready list, and stays there if it has data again by
//! its next turn. Behind a long queue most calls return by then, so they are served in the order of their connections'
//! last turn, ahead of inputs that came earlier. Given the times of the polls, that order can be worked out exactly.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::WAITING_MAX;
use super::line::{Connection, Input};

/// libuv takes no more events from one poll.
const EVENTS_MAX: usize = 1024;

#[derive(Default)]
pub struct ReadyList {
    /// In order of arrival, the inputs that came after the last poll.
    unpolled: VecDeque<Input>,
    listed: VecDeque<Connection>,
    /// Has an entry for each listed connection.
    unread: FxHashMap<Connection, Vec<Input>>,
    unread_inputs: usize,
}

impl ReadyList {
    pub fn extend(&mut self, inputs: &[Input]) {
        self.unpolled.extend(inputs);
    }

    /// How many inputs have arrived by this time and have not been handed out.
    pub fn waiting(&self, at_ns: i64) -> usize {
        self.unread_inputs + self.unpolled.partition_point(|input| input.message.at_ns <= at_ns)
    }

    pub fn is_overfull(&self) -> bool {
        self.unread_inputs + self.unpolled.len() > WAITING_MAX as usize
    }

    pub fn poll(&mut self, at_ns: i64) -> Vec<Input> {
        while let Some(input) = self.unpolled.pop_front_if(|input| input.message.at_ns <= at_ns) {
            let unread = self.unread.entry(input.connection).or_insert_with(|| {
                self.listed.push_back(input.connection);
                Vec::new()
            });
            unread.push(input);
            self.unread_inputs += 1;
        }
        let (mut inputs, mut events) = (Vec::new(), 0);
        for _ in 0..self.listed.len() {
            let Some(connection) = self.listed.pop_front_if(|_| events < EVENTS_MAX) else { break };
            match self.unread.get_mut(&connection).filter(|unread| !unread.is_empty()) {
                Some(unread) => {
                    inputs.append(unread);
                    self.listed.push_back(connection);
                    events += 1;
                }
                None => drop(self.unread.remove(&connection)),
            }
        }
        self.unread_inputs -= inputs.len();
        inputs
    }
}
