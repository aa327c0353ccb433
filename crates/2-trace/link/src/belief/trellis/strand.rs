//! The calls of one class and outcome, in order of start and in order of end.

use super::sheet::{BLOCK, Block};
use crate::belief::board::Board;
use crate::model::Class;
use crate::window::Slot;

/// Forward from a request's arrival, calls are met by their starts. Backward from its response, by their ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    Forward,
    Backward,
}

impl Way {
    pub fn reversed(self) -> Way {
        if self == Way::Forward { Way::Backward } else { Way::Forward }
    }
}

/// Calls in the order in which one way meets them.
#[derive(Default)]
pub struct Order {
    pub calls: Vec<Slot>,
    pub times_ns: Vec<i64>,
    /// Where each stands in the other order.
    pub twins: Vec<u32>,
    pub worths: Vec<Block>,
}

impl Order {
    pub fn place_from(&self, from_ns: i64) -> usize {
        self.times_ns.partition_point(|&time_ns| time_ns < from_ns)
    }

    pub fn worth(&self, place: usize) -> f32 {
        self.worths.as_flattened()[place]
    }
}

/// Calls still open count as successful, and end last.
pub struct Strand {
    pub class: Class,
    pub failed: bool,
    /// Of its class.
    pub rate_per_ns: f32,
    orders: [Order; 2],
}

impl std::ops::Index<Way> for Strand {
    type Output = Order;

    fn index(&self, way: Way) -> &Order {
        &self.orders[way as usize]
    }
}

impl Strand {
    pub fn new(class: Class, failed: bool, board: &Board) -> Self {
        let offers = board.lanes[usize::from(class.0)].offers.iter();
        let (times_ns, calls): (Vec<i64>, Vec<Slot>) =
            offers.copied().filter(|&(_, call)| board[call].failed == failed).unzip();
        let mut ends: Vec<(i64, u32)> = calls.iter().map(|&call| board[call].end_ns).zip(0..).collect();
        ends.sort_unstable();
        let worths = vec![[0.0; BLOCK]; calls.len().div_ceil(BLOCK)];
        let mut by_start = Order { twins: vec![0; calls.len()], calls, times_ns, worths: worths.clone() };
        let mut by_end = Order { worths, ..Order::default() };
        for (place, (end_ns, twin)) in (0..).zip(ends) {
            by_start.twins[twin as usize] = place;
            by_end.calls.push(by_start.calls[twin as usize]);
            by_end.times_ns.push(end_ns);
            by_end.twins.push(twin);
        }
        Strand { class, failed, rate_per_ns: board.lanes[usize::from(class.0)].rate_per_ns, orders: [by_start, by_end] }
    }

    pub fn len(&self) -> usize {
        self.orders[0].calls.len()
    }

    /// `place` is in order of start.
    pub fn set_worth(&mut self, place: usize, worth: f32) {
        let [by_start, by_end] = &mut self.orders;
        by_start.worths.as_flattened_mut()[place] = worth;
        by_end.worths.as_flattened_mut()[by_start.twins[place] as usize] = worth;
    }
}
