//! How many calls each operation usually makes.
//!
//! An agent knows that it lost something during a batch, but not what. A lost request shows as its caller's missing
//! callee, but a lost call leaves no trace in its parent, except that the parent has fewer calls than usual.

use reqpath_records::{Kind, Name, Span, Trace};
use rustc_hash::FxHashMap;

const OPERATIONS_MAX: usize = 1 << 16;
const REQUESTS_TO_BELIEVE: u32 = 16;
/// The estimate rises nineteen times as fast as it falls, so it settles where one request in twenty is above it.
const RISE: f32 = 0.19;
const FALL: f32 = 0.01;

#[derive(Default)]
pub(crate) struct Habits {
    by_operation: FxHashMap<[Name; 2], Habit>,
}

#[derive(Default)]
struct Habit {
    requests: u32,
    calls_p95: f32,
}

fn operation(request: &Span) -> [Name; 2] {
    [request.instance.service(), request.method]
}

impl Habits {
    pub fn learn(&mut self, trace: &Trace) {
        let mut children = vec![0.0; trace.spans.len()];
        trace.spans.iter().filter_map(|placed| placed.parent).for_each(|parent| children[parent as usize] += 1.0);
        if self.by_operation.len() >= OPERATIONS_MAX {
            self.by_operation.clear();
        }
        for (placed, calls) in trace.spans.iter().zip(children).filter(|(placed, _)| placed.span.kind == Kind::Server) {
            let habit = self.by_operation.entry(operation(&placed.span)).or_default();
            if habit.requests < REQUESTS_TO_BELIEVE {
                (habit.requests, habit.calls_p95) = (habit.requests + 1, habit.calls_p95.max(calls));
            } else {
                habit.calls_p95 += if calls > habit.calls_p95 { RISE } else { -FALL };
            }
        }
    }

    pub fn may_lack_calls(&self, request: &Span, calls: usize) -> bool {
        let habit = self.by_operation.get(&operation(request)).filter(|habit| habit.requests >= REQUESTS_TO_BELIEVE);
        request.kind == Kind::Server && habit.is_none_or(|habit| (calls as f32) < habit.calls_p95.round())
    }
}
