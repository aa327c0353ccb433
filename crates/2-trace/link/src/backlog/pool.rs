//! Finds when each request got a thread, if requests queue in order for a pool whose threads all wait on calls.
//!
//! Returns are then answered promptly, and a request starts when an earlier one responds: always the response that is
//! a fixed number of places before its own arrival. That number is voted for by working back from responses, through
//! prompt answers, to calls that may have been their requests' first.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::line::{Place, Tail};
use super::traffic::{Input, Message, Traffic};
use super::{Findings, WAITING_MAX};

/// How many responses of a round are worked back from, through how many calls, and how many returns before each.
const VOTERS_MAX: usize = 256;
const CALLS_MAX: usize = 4;
const RETURNS_TRIED: usize = 3;
const VOTER_WORK: u64 = 100;
/// How many returns and responses are remembered.
const HISTORY_MAX: usize = 1 << 15;
/// A request was queued if this many arrived after it before it made a call.
const QUEUED_MIN: Place = 12;
/// A search sees through a shorter queue.
const STANDING_MIN: Place = 48;
const VOTES_KEPT: f32 = 0.6;
/// A winner has this many votes more than this many times the mean of the numbers on either side of it.
const WINNING_VOTES_MIN: f32 = 10.0;
const WINNING_FACTOR: f32 = 2.5;
const NEIGHBOURS: std::ops::Range<Place> = 3..8;
/// It also has this share of a round's voters, since a pause can give a few of them the same number.
const WINNING_SHARE_MIN: f32 = 0.12;
/// Threads race. An earlier response is taken if it has this share of the winner's votes.
const RACE_SHARE_MIN: f32 = 0.05;
const RACE_MAX: Place = 3;

#[derive(Default)]
pub struct Pool {
    arrivals: Tail<Input>,
    /// Arrivals before this one have been given a thread.
    floor: Place,
    returns: VecDeque<Message>,
    responses_ns: VecDeque<i64>,
    forgotten_responses: Place,
    /// For each difference between an arrival's place and the number of responses before its first call.
    votes: FxHashMap<Place, f32>,
    lead: Option<Place>,
}

impl Pool {
    /// `surplus` is the open requests less the open calls.
    pub fn follow(&mut self, traffic: &Traffic, surplus: i64) -> Findings {
        let (arrivals, returns): (Vec<Input>, Vec<Input>) =
            traffic.inputs.iter().partition(|input| input.message.label.is_request());
        let responses: Vec<&Message> = traffic.outputs.iter().filter(|output| output.label.is_request()).collect();
        arrivals.into_iter().for_each(|arrival| _ = self.arrivals.push(arrival));
        self.returns.extend(returns.iter().map(|input| input.message));
        self.responses_ns.extend(responses.iter().map(|response| response.at_ns));
        self.votes.retain(|_, votes| {
            *votes *= VOTES_KEPT;
            *votes > 0.1
        });
        let voters = responses.iter().step_by(responses.len() / VOTERS_MAX + 1);
        let mut findings =
            Findings { ordered_share: 1.0, work: VOTER_WORK * voters.len() as u64, ..Findings::default() };
        voters.clone().for_each(|response| self.vote(response));
        let winner = self.winner(voters.len());
        self.lead = winner.or(self.lead);
        self.give_threads(&mut findings);
        // A request that waits for a thread has no call open. A burst of long requests can win the vote too.
        let is_idle = 2 * surplus > self.arrivals.end() - self.floor;
        findings.is_standing &= winner.is_some()
            && is_idle
            && !traffic.refutes(|response| self.arrivals_before(response.start_ns) > self.floor);
        findings.is_prompt |= winner.is_none();
        self.forget();
        findings
    }

    fn arrivals_before(&self, at_ns: i64) -> Place {
        self.arrivals.partition_point(|arrival| arrival.message.at_ns < at_ns)
    }

    fn vote(&mut self, response: &Message) {
        let place = self.arrivals_before(response.start_ns);
        if place == self.arrivals.first {
            return;
        }
        let returns_before = |at_ns: i64| {
            let earlier = self.returns.range(..self.returns.partition_point(|it| it.at_ns <= at_ns));
            earlier.rev().take(RETURNS_TRIED).filter(|it| it.start_ns >= response.start_ns)
        };
        for last in returns_before(response.at_ns) {
            for call in std::iter::successors(Some(last), |call| returns_before(call.start_ns).next()).take(CALLS_MAX) {
                if self.arrivals_before(call.start_ns) - place > QUEUED_MIN {
                    let responded = self.responses_ns.partition_point(|&at_ns| at_ns <= call.start_ns) as Place;
                    *self.votes.entry(place - self.forgotten_responses - responded).or_default() += 1.0;
                }
            }
        }
    }

    fn winner(&self, voters: usize) -> Option<Place> {
        let votes = |lead: Place| self.votes.get(&lead).copied().unwrap_or(0.0);
        let (&lead, &most) = self.votes.iter().max_by(|a, b| a.1.total_cmp(b.1).then(a.0.cmp(b.0)))?;
        let mean =
            |way: Place| NEIGHBOURS.map(|step| votes(lead + way * step)).sum::<f32>() / NEIGHBOURS.count() as f32;
        let races = (1..=RACE_MAX).take_while(|step| votes(lead + step) > mean(1) + RACE_SHARE_MIN * most).count();
        let least = WINNING_VOTES_MIN + WINNING_FACTOR * mean(1).max(mean(-1));
        (most > least.max(WINNING_SHARE_MIN * voters as f32)).then_some(lead + races as Place)
    }

    fn give_threads(&mut self, findings: &mut Findings) {
        let Some(lead) = self.lead else { return };
        let mut longest = 0;
        while let Some(&input) = self.arrivals.get(self.floor) {
            let freed = usize::try_from(self.floor - lead - 1 - self.forgotten_responses);
            let Some(&freed_ns) = freed.map_or(Some(&0), |freed| self.responses_ns.get(freed)) else { break };
            findings.taken.push((input, freed_ns.max(input.message.at_ns)));
            longest = longest.max(self.arrivals_before(freed_ns) - self.floor);
            self.floor += 1;
        }
        let waiting = self.arrivals.end() - self.floor;
        (findings.is_standing, findings.is_prompt) = (waiting > STANDING_MIN, longest.max(waiting) <= 0);
    }

    fn forget(&mut self) {
        self.arrivals.forget_before(self.arrivals.end() - WAITING_MAX);
        self.floor = self.floor.max(self.arrivals.first);
        self.returns.drain(..self.returns.len().saturating_sub(HISTORY_MAX));
        let excess = self.responses_ns.len().saturating_sub(HISTORY_MAX);
        self.responses_ns.drain(..excess);
        self.forgotten_responses += excess as Place;
    }
}
