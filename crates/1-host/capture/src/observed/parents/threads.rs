//! A thread that serves one request at a time calls for the one that it has read, or else for the next that it answers.

use reqpath_probe::Event;
use reqpath_records::Rule;

use super::ledger::{Ledger, Work};
use super::proof::Proof;
use super::{Act, Follow, LINGERING_KEPT, Message};
use crate::recent::Recent;

/// A thread that takes a request while it holds another is passed over for this many.
const OVERLAP_PENALTY: u8 = 20;

#[derive(Default)]
struct Thread {
    work: Option<Work>,
    /// Of its latest request, and of its latest event.
    rounds: [u32; 2],
    /// It has its requests from `epoll_wait`, and so may turn to anything else when it calls that again.
    is_loop: bool,
    penalty: u8,
    /// It answered a request that another thread had read.
    is_handed_requests: bool,
}

#[derive(Default)]
pub(super) struct Threads(Recent<u32, Thread, LINGERING_KEPT>);

impl Follow for Threads {
    fn rule(&self) -> Rule {
        Rule::Thread
    }

    fn first_proof(&self) -> Proof {
        Proof::on_trust()
    }

    fn handle(&mut self, event: &Event, act: Act, messages: &[Message], ledger: &mut Ledger) {
        let thread =
            self.0.get_or_insert_with(event.thread, || Thread { rounds: [event.round; 2], ..Thread::default() });
        for message in messages {
            let work =
                thread.work.filter(|_| thread.penalty == 0 && !(thread.is_loop && thread.rounds[0] != event.round));
            match act {
                Act::TakeRequests if thread.work.is_none_or(|work| work.first != message.id) => {
                    let overlaps = thread.work.replace(Work::of_request(message)).is_some_and(|it| ledger.is_open(&it));
                    thread.penalty = if overlaps { OVERLAP_PENALTY } else { thread.penalty.saturating_sub(1) };
                    (thread.is_loop, thread.rounds[0]) = (thread.rounds[1] != event.round, event.round);
                }
                Act::Call if thread.work.is_none() && thread.is_handed_requests => {
                    ledger.call(message, *thread.work.insert(Work::begun_by(message, event.time_ns)));
                }
                // A loop's first call for a request shows nothing amiss, and its response is never put to the test.
                Act::Call if event.round > 0 && !ledger.proof.is_earned() => {}
                Act::Call => work.into_iter().for_each(|work| ledger.call(message, work)),
                Act::Respond => {
                    let has_read = thread.work.take().is_some_and(|work| work.unclaimed_since_ns.is_none());
                    thread.is_handed_requests = !has_read && event.round == 0;
                    ledger.respond(message, work);
                }
                _ => {}
            }
        }
        thread.rounds[1] = event.round;
    }
}
