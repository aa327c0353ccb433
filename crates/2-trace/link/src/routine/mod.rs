//! The cheap matcher, for a process whose requests follow plans that are already known.
//!
//! It learns no new kind of thing, such as a queue or a timer, and so has no need to look for one. A round has five parts:
//!
//! 1. The round's messages go on a `timeline`, in order.
//! 2. One pass over them finds the output that answers each input if the process keeps `order`. The `pace` has learned
//!    how far the true answer is from that.
//! 3. Each request gets a `lattice` of the `paths` that its plan allows near those outputs. Most have just one. The
//!    others bid for calls on a `market`, and a `ladder` of wider searches is left for the few that stay unexplained.
//! 4. The `audit` looks for signs that the routine has ended. If it finds one, nothing is decided, and the full
//!    matcher takes over all the spans.
//! 5. Requests that are sure leave at once (`decide`), and a sample of them `teach` the model.

mod audit;
mod decide;
mod graph;
mod ladder;
mod lattice;
mod leads;
mod market;
mod order;
mod pace;
mod paths;
mod proof;
mod ring;
mod teach;
mod timeline;
mod timers;

use std::cell::Cell;

use crate::belief::NEVER_NS;
use crate::health::Health;
use crate::horizon::Horizon;
use crate::model::plans::Trigger;
use crate::model::{Method, Model};
use crate::window::{Changes, Window};
use audit::Audit;
pub use audit::Lapse;
use decide::{Decider, Leaders, rank_claims};
use ladder::{Ladder, Payoffs, Track, YOUNG_NS};
use market::Market;
use order::Order;
use pace::Pace;
use proof::Proof;
pub use proof::Verdict;
use teach::Teacher;
use timeline::{CallId, Message, Position, Timeline};
use timers::Lookout;

// Work is counted in calls looked at and arcs weighed, which take about 10 ns each.
/// For each message: what further searches may take the round's work up to, and what ends the routine.
const WORK_PER_MESSAGE: [f32; 2] = [1200.0, 3000.0];
/// A small round is allowed the work of this many more.
const SPARE_MESSAGES: f32 = 300.0;
/// The ordered pass reads the plans again after this many requests have been learned from.
const REREAD_REQUESTS: u64 = 200;
/// Well short of where the numbers of messages would overflow.
const MESSAGES_MAX: u32 = 1 << 31;
/// How many earlier calls show the share that nobody bids for.
const UNBID_SAMPLE: u32 = 256;
const FIRST_ROUND_NS: i64 = 200_000_000;

/// Lent to each process for its round, so that it works in memory that is already in the cache.
#[derive(Default)]
struct Buffers {
    keys: Vec<u64>,
    messages: Vec<Message>,
    ladder: ladder::Buffers,
    leaders: Vec<Leaders>,
    are_leaving: Vec<bool>,
}

thread_local! {
    static BUFFERS: Cell<Buffers> = Cell::default();
}

#[derive(Default)]
pub struct Routine {
    timeline: Timeline,
    /// Beside the timeline's requests.
    tracks: Vec<Track>,
    order: Order,
    pace: Pace,
    market: Market,
    lookout: Lookout,
    payoffs: Payoffs,
    teacher: Teacher,
    audit: Audit,
    health: Health,
    /// Every call before this is decided.
    undecided: CallId,
    reread_at: u64,
    /// Of the last round.
    elapsed_ns: f32,
    /// It has not seen all the messages from before this.
    began_ns: i64,
    proof: Proof,
}

impl Routine {
    /// One with no spans, that knows what this one has learned.
    pub fn emptied(self) -> Self {
        let Routine { pace, payoffs, audit, health, .. } = self;
        Routine { pace, payoffs, audit, health, ..Routine::default() }
    }

    /// It has had no round yet.
    pub fn is_new(&self) -> bool {
        self.timeline.watermark_ns == 0
    }

    /// The share of recent calls that are expected to have their true parent.
    pub fn expected_accuracy(&self) -> f32 {
        self.health.expected_accuracy()
    }

    /// After a lapse it has decided nothing in this round, and is of no more use.
    pub fn advance(
        &mut self,
        window: &mut Window,
        changes: &Changes,
        model: &mut Model,
        horizon: Horizon,
    ) -> Result<(), Lapse> {
        if self.lookout.has_found && !horizon.is_hurried() {
            return Err(Lapse::Timer);
        }
        self.infer(window, changes, model, horizon)?;
        if self.teacher.watch_speed(&self.tracks, model, &mut self.pace) {
            self.audit.allow_for_new_speed();
        }
        self.audit.check(&self.timeline, &self.tracks, window.open_surplus(), self.elapsed_ns, horizon.is_hurried())?;
        with_buffers(|buffers| self.decide(window, model, horizon, buffers));
        self.teacher.end_round(self.elapsed_ns, model);
        Ok(())
    }

    /// Takes in a round's spans, and comes to beliefs about them. For a proof, the full matcher's round comes next.
    pub fn infer(
        &mut self,
        window: &Window,
        changes: &Changes,
        model: &mut Model,
        horizon: Horizon,
    ) -> Result<(), Lapse> {
        with_buffers(|buffers| {
            let first_call = self.timeline.calls.end();
            let from_ns = self.admit(window, changes, model, horizon, buffers);
            self.audit.check_ties(self.timeline.calls.from(first_call).map(|(_, call)| call.is_tied))?;
            if !horizon.is_hurried() {
                let Timeline { requests, calls, .. } = &self.timeline;
                let arrived = &requests[requests.partition_point(|request| request.start_ns < from_ns)..];
                self.audit.check_bursts(arrived, calls.end() - first_call, self.elapsed_ns)?;
            }
            self.market.hot_ns = from_ns - YOUNG_NS;
            self.market.young_ns = if horizon.is_final { NEVER_NS } else { horizon.watermark_ns - YOUNG_NS };
            self.climb(model, horizon, buffers)?;
            // It has next to no pace yet, so that was only a rehearsal.
            if self.teacher.rehearse(&mut self.tracks, &self.timeline, self.began_ns, &mut self.pace) {
                self.pace.fit(model.shapes.masses(Trigger::Join));
                self.climb(model, horizon, buffers)?;
            }
            Ok(())
        })
    }

    /// Returns when the round began.
    fn admit(
        &mut self,
        window: &Window,
        changes: &Changes,
        model: &mut Model,
        horizon: Horizon,
        buffers: &mut Buffers,
    ) -> i64 {
        if self.is_new() {
            self.began_ns = horizon.watermark_ns - FIRST_ROUND_NS;
            self.timeline.watermark_ns = self.began_ns;
        }
        let (from, from_ns) = (self.timeline.end(), self.timeline.watermark_ns);
        self.timeline.watermark_ns = horizon.watermark_ns;
        self.timeline.admit(window, changes, model, &mut buffers.keys, &mut buffers.messages);
        self.tracks.resize_with(self.timeline.requests.len(), Track::default);
        self.elapsed_ns = ((horizon.watermark_ns - from_ns) as f32).clamp(1e6, 1e10);
        let fresh = self.timeline.calls.from(from.call).filter(|(_, call)| call.start_ns >= from_ns);
        self.market.measure(fresh.map(|(_, call)| call.class), self.elapsed_ns, model);
        let earlier = self.timeline.calls.from(from.call.saturating_sub(UNBID_SAMPLE)).map(|(_, call)| call);
        self.market.note_unbid(earlier.take_while(|call| call.start_ns < from_ns - YOUNG_NS));
        if self.teacher.requests >= self.reread_at {
            self.order.learn(model);
            self.reread_at = self.teacher.requests + REREAD_REQUESTS;
        }
        self.pace.fit(model.shapes.masses(Trigger::Join));
        self.order.follow(&buffers.messages, &mut self.timeline, model);
        self.timeline.answers.refresh();
        from_ns
    }

    fn climb(&mut self, model: &Model, horizon: Horizon, buffers: &mut Buffers) -> Result<(), Lapse> {
        let [allowed, most] = WORK_PER_MESSAGE.map(|work| work * (buffers.messages.len() as f32 + SPARE_MESSAGES));
        let Routine { timeline, tracks, market, pace, payoffs, audit, .. } = self;
        let (buffers, work_max) = (&mut buffers.ladder, [(horizon.effort.powi(2) * allowed) as usize, most as usize]);
        let (is_crowded, is_hurried) = (audit.is_crowded(), horizon.is_hurried());
        let work = Ladder {
            timeline,
            tracks,
            market,
            pace,
            model,
            payoffs,
            buffers,
            is_crowded,
            is_hurried,
            work: 0,
            work_max,
        }
        .climb();
        if work < work_max[1] && self.timeline.end().input < MESSAGES_MAX { Ok(()) } else { Err(Lapse::Work) }
    }

    fn decide(&mut self, window: &mut Window, model: &mut Model, horizon: Horizon, buffers: &mut Buffers) {
        let Routine { timeline, tracks, market, pace, health, lookout, teacher, audit, .. } = self;
        let Buffers { leaders, are_leaving, .. } = buffers;
        health.pass(self.elapsed_ns);
        rank_claims(timeline, tracks, market, leaders);
        let lost_share = audit.lost_share();
        let mut decider =
            Decider { timeline, market, model, window, health, lookout, leaders, lost_share, decided: 0, lost: 0 };
        let unwanted = decider.unwanted(self.undecided, &[]);
        are_leaving.clear();
        are_leaving.extend(
            tracks.iter().enumerate().map(|(place, it)| decider.is_leaving(place, &it.lattice, &unwanted, horizon)),
        );
        teacher.begin_round(
            self.elapsed_ns,
            leaving_methods(decider.timeline, are_leaving),
            decider.model.methods.entries.len(),
        );
        let first_fragment = decider.window.fragments.len();
        for (place, track) in tracks.iter().enumerate().filter(|(place, _)| are_leaving[*place]) {
            decider.release(place, &track.lattice);
            if track.searches > 0 {
                teacher.teach(place, track, decider.timeline, decider.model, pace);
            }
        }
        let unwanted = decider.unwanted(self.undecided, are_leaving);
        let usual_calls = |method, class| decider.model.calls_per_request(method, class);
        unwanted.doubt_requests(
            decider.window,
            first_fragment,
            horizon.watermark_ns - YOUNG_NS,
            |class| decider.model.callee(class).lone_share(),
            usual_calls,
        );
        let first = decider.timeline.requests.iter().zip(&*are_leaving).find(|(_, is_leaving)| !**is_leaving);
        let end_ns = if horizon.is_final { NEVER_NS } else { horizon.watermark_ns };
        self.undecided = decider.release_lone_calls(self.undecided, first.map_or(end_ns, |it| it.0.start_ns), horizon);
        audit.note_calls(decider.decided, decider.lost);
        self.tidy(buffers);
    }

    /// Drops the requests that are leaving, and the messages that only they needed.
    fn tidy(&mut self, Buffers { are_leaving, ladder, .. }: &mut Buffers) {
        let (timeline, mut stays) = (&mut self.timeline, are_leaving.iter().map(|is_leaving| !is_leaving));
        let mut request_stays = stays.clone();
        timeline.requests.retain(|_| request_stays.next() == Some(true));
        self.tracks.retain_mut(|track| {
            stays.next() == Some(true) || {
                ladder.recycle(&mut track.lattice);
                false
            }
        });
        let needed = timeline.requests.first().map_or(timeline.end(), |first| {
            let input = &timeline.inputs[first.arrival];
            Position { input: first.arrival, turn: input.next_turn, call: input.next_call }
        });
        timeline.tidy(Position { call: needed.call.min(self.undecided), ..needed });
    }
}

fn leaving_methods(timeline: &Timeline, are_leaving: &[bool]) -> impl Iterator<Item = Method> {
    timeline.requests.iter().zip(are_leaving).filter(|(_, is_leaving)| **is_leaving).map(|(request, _)| request.method)
}

fn with_buffers<T>(work: impl FnOnce(&mut Buffers) -> T) -> T {
    let mut buffers = BUFFERS.take();
    let outcome = work(&mut buffers);
    BUFFERS.set(buffers);
    outcome
}
