//! The calls from which a request's response can be reached, found by working back from it.
//!
//! A beam that overflows cannot tell which of its paths will land. The funnel meets it half way, and is made one call
//! deeper each time that happens, so only the requests that need it pay for it.

use crate::belief::board::Board;
use crate::belief::event::Event;
use crate::belief::lane::place_from;
use crate::model::plans::{BLANK, StateKey, Trigger};
use crate::model::state::State;
use crate::model::trouble::Reaction;
use crate::model::{Class, Method, Model};
use crate::window::Slot;

const FUNNEL_DEPTH_MAX: usize = 4;
const FUNNEL_WIDTH: usize = 24;
/// How many returns are tried before each call: of any call, and of those that failed.
const FUNNEL_RETURNS: usize = 48;
const FUNNEL_FAILURES: usize = 64;
/// How many of the funnel's calls are tried after a return.
const ENTRIES_TRIED_MAX: usize = 6;

/// A call, with the weight of taking it and all that follows, but for its own gap.
#[derive(Clone, Copy)]
struct Entry {
    start_ns: i64,
    class: Class,
    weight: f32,
}

#[derive(Default)]
pub struct Funnel {
    /// In order of start.
    entries: Vec<Entry>,
    deepest: Vec<Entry>,
    depth: usize,
    /// A buffer: calls, each with the weight of a way on from its return.
    found: Vec<(Slot, f32)>,
}

impl Entry {
    /// The weight of going on by this call from the return of another, in this state.
    fn weight_after(&self, returned: &Event, attempt: u8, state: &State, model: &Model) -> f32 {
        let gap_ns = (self.start_ns - returned.input_ns()) as f32;
        if returned.failed && returned.class == self.class {
            let trouble = model.trouble(self.class, attempt);
            let retries = trouble.probability(state.key.method, Reaction::Retry);
            return retries * trouble.backoff.density_at(gap_ns) * self.weight;
        }
        let leads_here = |choice: &&_| matches!(choice, crate::model::state::Choice{step,..} if step.class == self.class && step.trigger == Trigger::Join);
        let choice = state.choices.iter().find(leads_here).filter(|_| !returned.failed);
        choice.map_or(0.0, |choice| choice.weight * model.reactions_at(self.start_ns).density_at(gap_ns) * self.weight)
    }
}

impl Funnel {
    pub fn clear(&mut self) {
        self.entries.clear();
        self.deepest.clear();
        self.depth = 0;
    }

    /// The weight of all the known ways on from this return.
    pub fn weight_after(&self, returned: &Event, attempt: u8, state: &State, model: &Model) -> f32 {
        let first = self.entries.partition_point(|entry| entry.start_ns < returned.input_ns());
        let next = self.entries[first..].iter().take(ENTRIES_TRIED_MAX);
        next.map(|entry| entry.weight_after(returned, attempt, state, model)).sum()
    }

    pub fn deepen(&mut self, request: Slot, method: Method, board: &mut Board, model: &Model) {
        self.depth += 1;
        self.found.clear();
        match self.depth {
            1 => self.found.extend(board.last_calls(request, method, model)),
            depth if depth <= FUNNEL_DEPTH_MAX => self.find_earlier(&board[request], method, board, model),
            _ => return,
        }
        board.work += (self.found.len() + self.deepest.len() * FUNNEL_RETURNS / 2) as u64;
        self.found.sort_unstable_by_key(|&(call, weight)| (call, weight.to_bits()));
        self.deepest.clear();
        self.deepest.extend(self.found.chunk_by(|a, b| a.0 == b.0).map(|ways| {
            let (call, onward) = (ways[0].0, ways.iter().map(|(_, weight)| weight).sum::<f32>());
            Entry {
                start_ns: board[call].start_ns,
                class: board[call].class,
                weight: onward / board.search_price(call),
            }
        }));
        self.deepest.sort_by(|a, b| b.weight.total_cmp(&a.weight));
        self.deepest.truncate(FUNNEL_WIDTH);
        self.entries.extend(&self.deepest);
        self.entries.sort_by_key(|entry| entry.start_ns);
    }

    fn find_earlier(&mut self, request: &Event, method: Method, board: &Board, model: &Model) {
        for entry in &self.deepest {
            let before = |returns: &'_ [(i64, Slot)], count| {
                let end = place_from(returns, entry.start_ns);
                end.saturating_sub(count)..end
            };
            let succeeded =
                board.returns[before(&board.returns, FUNNEL_RETURNS)].iter().filter(|(_, call)| !board[*call].failed);
            for &(_, call) in succeeded.chain(&board.failed_returns[before(&board.failed_returns, FUNNEL_FAILURES)]) {
                let returned = &board[call];
                let state = model.plans.find(StateKey::general(method, returned.class));
                if state != BLANK && returned.start_ns > request.start_ns && !returned.is_gone() {
                    let weight = entry.weight_after(returned, 0, model.plans.state(state), model);
                    self.found.extend((weight > 0.0).then_some((call, weight)));
                }
            }
        }
    }
}
