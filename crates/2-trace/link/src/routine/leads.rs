//! Works back from a request's response, to the calls from which its plan would lead there.
//!
//! Behind a pause a step has dozens of candidates, and a search that followed each would cost dozens of times as much.
//! But the steps after the pause are plain, and read backward they pick out the one.

use super::market::Market;
use super::pace::Pace;
use super::ring::NONE;
use super::timeline::{CallId, Request, Timeline, Turn};
use crate::model::plans::{BLANK, StateKey};
use crate::model::{Class, Model};

const DEPTH_MAX: usize = 12;
/// At each depth it keeps this many calls, and none lighter than this share of the best.
const BEAM: usize = 8;
const CUTOFF: f32 = 1e-3;
/// How many inputs before a message are tried as its cause.
const INPUTS_MAX: u32 = 160;

/// A message from which the response can be reached.
#[derive(Clone, Copy)]
struct Lead {
    call: CallId,
    turn: Turn,
    weight: f32,
}

#[derive(Default)]
pub struct Leads {
    /// In order.
    pub calls: Vec<CallId>,
    beam: Vec<Lead>,
    found: Vec<Lead>,
    /// By class: the outputs that follow its return in the request's plan, once that has been looked up.
    answers: Vec<Option<u64>>,
}

impl Leads {
    /// Returns the work done.
    pub fn find(
        &mut self,
        request: &Request,
        timeline: &Timeline,
        (model, pace, market): (&Model, &Pace, &Market),
    ) -> usize {
        let (Leads { calls: leads, beam, found, answers }, Timeline { calls, inputs, outputs, .. }) = (self, timeline);
        leads.clear();
        beam.clear();
        answers.clear();
        answers.resize(model.callees.entries.len(), None);
        beam.push(Lead { call: NONE, turn: request.turn, weight: 1.0 });
        let mut answers_to = |class: Class| {
            *answers[usize::from(class.0)].get_or_insert_with(|| {
                let state = model.plans.find(StateKey::general(request.method, class));
                if state == BLANK { 0 } else { model.plans.state(state).habits.prompt }
            })
        };
        let mut work = 0;
        for _ in 0..DEPTH_MAX {
            for lead in beam.drain(..) {
                let output = &outputs[lead.turn];
                let first = output.next_input.saturating_sub(INPUTS_MAX).max(request.arrival + 1);
                for (_, input) in inputs.from(first).take(output.next_input.saturating_sub(first) as usize) {
                    let Some(call) =
                        calls.get(input.call).filter(|it| it.start_ns > request.start_ns && !it.is_decided)
                    else {
                        continue;
                    };
                    let (level, gap_ns) = (pace.of(input), output.at_ns - input.at_ns);
                    if gap_ns < level.reaches[0].gap_ns && answers_to(call.class) & output.class.bit() != 0 {
                        let density = level.density(gap_ns as f32, lead.turn, input.due_turn);
                        let worth = market.lane(call.class).spacing_ns / call.price.max(1.0);
                        found.push(Lead { call: input.call, turn: call.turn, weight: lead.weight * density * worth });
                        work += 1;
                    }
                }
                work += INPUTS_MAX as usize / 8;
            }
            found.sort_unstable_by_key(|lead| (std::cmp::Reverse(lead.weight.to_bits()), lead.call));
            let Some(best) = found.first().map(|lead| lead.weight) else { break };
            for lead in found.drain(..).take_while(|lead| lead.weight > CUTOFF * best) {
                if !leads.contains(&lead.call) {
                    leads.push(lead.call);
                    beam.extend((beam.len() < BEAM).then_some(Lead { weight: lead.weight / best, ..lead }));
                }
            }
        }
        leads.sort_unstable();
        work
    }
}
