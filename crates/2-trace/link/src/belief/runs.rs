//! Folds a very long loop or a very wide fan-out into its first call, so that the search sees one step.
//!
//! A search cannot hold a path of thousands of calls, and would take them for background work. But such calls show
//! whose they are without any plan: a loop keeps to one connection, and a fan-out leaves in one burst. Short runs of
//! either kind are often chance, so a class is folded only while a good share of its calls come in long ones.
//! A run that several requests could have made is cut into their `volleys`, or else left to the search, if that can hold it.

use reqpath_records::{Endpoint, Kind, MILLISECOND_NS, Span, SpanId};
use rustc_hash::FxHashMap;

use super::board::Board;
use super::event::NEVER_NS;
use super::rivals::Rivals;
use super::volleys::Place;
use crate::model::{Class, Model};
use crate::window::{Changes, Phase, Slot, Window, clamp_time};

/// A run is long from this many calls: in general, and in a process whose requests make very many.
const LONG_RUN_CALLS: (u32, u32) = (24, 8);
const MANY_CALLS_PER_REQUEST: f32 = 30.0;
/// A longer run is folded whatever the rest of its class does.
const SURE_RUN_CALLS: u32 = 64;
const LONG_SHARE_MIN: f32 = 0.3;
const MEMORY_CALLS: f32 = 5000.0;
/// With fewer, a run is a backlog of many requests' calls: those of a proxy after a pause, or of a full pool.
const BURST_CALLS_PER_REQUEST_MIN: f32 = 3.0;
const LOOP_CALLS_PER_REQUEST_MIN: f32 = 24.0;
const LOOP_GAP_NS_MAX: i64 = 50 * MILLISECOND_NS;
/// A burst's calls are closer than this, and than this share of the mean time between calls of their class.
const BURST_GAP_NS_MAX: f32 = 1.5e6;
const BURST_GAP_SHARE_MAX: f32 = 0.2;
/// The search is given a run with rivals if its class has no more calls than this.
const SEARCHED_CALLS_PER_NS_MAX: f32 = 3e-6;
const SEARCHED_CALLS_PER_REQUEST_MAX: f32 = 128.0;
/// How sure a call is to be of the same request as the head of a run with no rivals.
const LOOP_CONFIDENCE: f32 = 0.99;
const BURST_CONFIDENCE: f32 = 0.97;

/// A span that may have left since.
#[derive(Clone, Copy)]
struct Mention(Slot, SpanId);

impl Mention {
    fn span(self, window: &Window) -> Option<&Span> {
        Some(window.span(self.0)).filter(|span| span.id == self.1)
    }
}

#[derive(Clone, Copy)]
struct Run {
    head: Mention,
    last: Mention,
    calls: u32,
    began_ns: i64,
    /// What its head shares a value with.
    shares: Option<SpanId>,
}

impl Run {
    /// A folded call's evidence is never read, so it may say nothing that the run does not.
    fn agrees_with(&self, call: &Span) -> bool {
        call.shares.is_none_or(|id| [Some(self.head.1), Some(self.last.1), self.shares].contains(&Some(id)))
    }
}

/// For one class of calls. Counts fade.
#[derive(Default)]
struct Habit {
    calls: f32,
    requests: f32,
    elapsed_ns: f32,
    /// The calls in long bursts, and in long loops.
    in_long_runs: [f32; 2],
    /// By thread.
    bursts: FxHashMap<u32, Run>,
    rivals: Rivals,
    /// Of the round's calls that have yet to be folded.
    places: std::vec::IntoIter<Place>,
}

/// What the followers of one call add to it.
struct Extent {
    open_calls: u32,
    end_ns: i64,
    has_failed: bool,
}

#[derive(Default)]
pub struct Runs {
    /// Fading counts, for the whole process.
    calls: f32,
    requests: f32,
    habits: FxHashMap<Class, Habit>,
    loops: FxHashMap<(u16, Endpoint), Run>,
    /// The head of each follower that is still open.
    open: FxHashMap<Slot, Mention>,
    extents: FxHashMap<SpanId, (Slot, Extent)>,
    responded_ns: Vec<i64>,
}

impl Runs {
    /// Gives the changes that the board should hear of, if they are not the window's.
    pub fn fold(
        &mut self,
        window: &mut Window,
        changes: &Changes,
        model: &mut Model,
        elapsed_ns: f32,
        now_ns: i64,
    ) -> Option<Changes> {
        let requests = changes.admitted.iter().filter(|&&slot| window.span(slot).kind == Kind::Server).count() as f32;
        let kept = (MEMORY_CALLS / self.calls.max(self.requests)).min(1.0);
        (self.calls, self.requests) =
            (kept * self.calls + changes.admitted.len() as f32 - requests, kept * self.requests + requests);
        if self.calls < BURST_CALLS_PER_REQUEST_MIN * self.requests && self.open.is_empty() {
            self.habits.clear();
            self.loops.clear();
            return None;
        }
        let (mut calls, mut admitted): (Vec<Slot>, Vec<Slot>) =
            changes.admitted.iter().partition(|&&slot| window.span(slot).kind == Kind::Client);
        calls.sort_unstable_by_key(|&call| (window.span(call).start_ns, call));
        let classes: Vec<Class> = calls.iter().map(|&call| model.class_of(window.span(call))).collect();
        classes.iter().for_each(|&class| self.habits.entry(class).or_default().calls += 1.0);
        self.habits.values_mut().for_each(|habit| habit.pass(requests, elapsed_ns));
        self.note_responses(window, changes);
        for (class, habit) in
            self.habits.iter_mut().filter(|(_, it)| it.calls > BURST_CALLS_PER_REQUEST_MIN * it.requests)
        {
            let own = calls.iter().zip(&classes).filter(|(_, other)| *other == class);
            let own: Vec<&Span> = own.map(|(&call, _)| window.span(call)).collect();
            habit.places = habit.rivals.observe(&own, window, changes).into_iter();
        }
        for (call, class) in calls.into_iter().zip(classes) {
            match self.head_for(call, class, window) {
                Some((head, confidence)) => self.attach(call, head, confidence, window),
                None => admitted.push(call),
            }
        }
        let mut closed = changes.closed.clone();
        closed.retain(|call| {
            let Some(head) = self.open.remove(call) else { return true };
            if let Some((_, extent)) = self.extents.get_mut(&head.1) {
                extent.open_calls -= 1;
                extent.cover(window.span(*call));
            }
            window.forget(*call);
            false
        });
        let may_go_on = |run: &Run| {
            let last = run.last.span(window);
            last.is_some_and(|it| it.end_ns.is_none() || now_ns - clamp_time(it.last_ns()) < LOOP_GAP_NS_MAX)
        };
        self.loops.retain(|_, run| may_go_on(run));
        self.habits.values_mut().for_each(|habit| habit.bursts.retain(|_, run| may_go_on(run)));
        Some(Changes { admitted, closed })
    }

    fn note_responses(&mut self, window: &Window, changes: &Changes) {
        let spans = changes.admitted.iter().chain(&changes.closed).map(|&slot| window.span(slot));
        let latest_ns = self.responded_ns.pop();
        self.responded_ns.clear();
        self.responded_ns
            .extend(spans.filter(|span| span.kind == Kind::Server).filter_map(|span| span.end_ns).chain(latest_ns));
        self.responded_ns.sort_unstable();
    }

    /// Adds a call to the runs that it continues. Returns the call to fold it into, and how surely.
    fn head_for(&mut self, call: Slot, class: Class, window: &Window) -> Option<(Mention, f32)> {
        let (span, habit) = (window.span(call), self.habits.get_mut(&class)?);
        let (own, connection) = (Mention(call, span.id), (span.local.port, span.peer));
        let after = |run: Option<Run>, follows: &dyn Fn(&Span) -> bool| {
            run.filter(|run| run.agrees_with(span)).filter(|run| {
                run.last
                    .span(window)
                    .is_some_and(|last| (last.method, last.thread) == (span.method, span.thread) && follows(last))
            })
        };
        let gap_ns_max = BURST_GAP_NS_MAX.min(BURST_GAP_SHARE_MAX * habit.elapsed_ns / habit.calls);
        let burst = after(habit.bursts.get(&span.thread).copied(), &|last| {
            let is_close = (span.start_ns.saturating_sub(last.start_ns) as f32) < gap_ns_max;
            is_close && last.end_ns.is_none_or(|end_ns| end_ns > span.start_ns)
        });
        // A worker that has responded goes on to its next request on the same connection.
        let responded_ns = &self.responded_ns[..self.responded_ns.partition_point(|&at_ns| at_ns < span.start_ns)];
        let looped = after(self.loops.get(&connection).copied(), &|last| {
            let is_prompt = |end_ns: i64| (0..LOOP_GAP_NS_MAX).contains(&span.start_ns.saturating_sub(end_ns));
            last.end_ns.is_some_and(|end_ns| {
                is_prompt(end_ns) && (responded_ns.last() < Some(&end_ns) || span.shares == Some(last.id))
            })
        });
        habit.rivals.note_use(span, self.loops.get(&connection).and_then(|run| run.last.span(window)));
        let mut runs = [burst, looped].map(|run| {
            let first = Run { head: own, last: own, calls: 1, began_ns: span.start_ns, shares: span.shares };
            run.map_or(first, |run| Run { last: own, calls: run.calls + 1, ..run })
        });
        let mut rivals = match span.shares {
            Some(_) => [1; 2],
            None => [habit.rivals.of_burst(runs[0].began_ns, span), habit.rivals.of_loop(span)],
        };
        let can_search = habit.calls <= SEARCHED_CALLS_PER_NS_MAX * habit.elapsed_ns
            && habit.calls <= SEARCHED_CALLS_PER_REQUEST_MAX * habit.requests;
        let place = habit.places.next().filter(|_| span.shares.is_none() && can_search);
        if let Some(place) = place.filter(|_| habit.rivals.volleys.are_followed(rivals[0] > 1)) {
            rivals[0] = if place == Place::Later { 1 } else { rivals[0].max(2) };
        }
        let mut folded = None;
        for (kind, (per_request_min, confidence)) in
            [(BURST_CALLS_PER_REQUEST_MIN, BURST_CONFIDENCE), (LOOP_CALLS_PER_REQUEST_MIN, LOOP_CONFIDENCE)]
                .into_iter()
                .enumerate()
        {
            let Run { head, calls, .. } = runs[kind];
            let long =
                if self.calls > MANY_CALLS_PER_REQUEST * self.requests { LONG_RUN_CALLS.1 } else { LONG_RUN_CALLS.0 };
            habit.in_long_runs[kind] += if calls == long { calls as f32 } else { f32::from(calls > long) };
            let is_habit = habit.calls > per_request_min * habit.requests
                && (habit.in_long_runs[kind] > LONG_SHARE_MIN * habit.calls || calls > SURE_RUN_CALLS);
            let is_free = || head.span(window).is_some() && window.is_undecided(head.0);
            if calls > 1 && is_habit && folded.is_none() && is_free() && (rivals[kind] <= 1 || !can_search) {
                folded = Some((head, confidence / rivals[kind].max(1) as f32));
            }
        }
        let head = folded.map_or(own, |(head, _)| head);
        let shares = head.span(window).and_then(|head| head.shares);
        runs.iter_mut().for_each(|run| (run.head, run.shares) = (head, shares));
        habit.bursts.insert(span.thread, runs[0]);
        self.loops.insert(connection, runs[1]);
        folded
    }

    fn attach(&mut self, call: Slot, head: Mention, confidence: f32, window: &mut Window) {
        let (_, extent) =
            self.extents.entry(head.1).or_insert((head.0, Extent { open_calls: 0, end_ns: 0, has_failed: false }));
        window.attach(call, head.0, confidence);
        if window.phase(call) == Phase::Open {
            extent.open_calls += 1;
            self.open.insert(call, head);
        } else {
            extent.cover(window.span(call));
            window.forget(call);
        }
    }

    /// Makes each head last as long as its run. Call it once the round's spans are on the board.
    pub fn extend_heads(&mut self, window: &Window, board: &mut Board) {
        self.extents.retain(|&id, (head, extent)| {
            let Some(span) = Mention(*head, id).span(window).filter(|_| window.is_undecided(*head)) else {
                return false;
            };
            let is_open = extent.open_calls > 0 || window.phase(*head) == Phase::Open;
            let event = &mut board[*head];
            event.end_ns = if is_open { NEVER_NS } else { extent.end_ns.max(clamp_time(span.last_ns())) };
            (event.failed, event.input, event.idle_ns) = (!is_open && (span.failed() || extent.has_failed), None, 0.0);
            true
        });
    }
}

impl Habit {
    fn pass(&mut self, requests: f32, elapsed_ns: f32) {
        let kept = (MEMORY_CALLS / self.calls.max(self.requests)).min(1.0);
        (self.calls, self.requests) = (kept * self.calls, kept * (self.requests + requests));
        (self.elapsed_ns, self.in_long_runs) =
            (kept * (self.elapsed_ns + elapsed_ns), self.in_long_runs.map(|it| kept * it));
    }
}

impl Extent {
    fn cover(&mut self, call: &Span) {
        (self.end_ns, self.has_failed) =
            (self.end_ns.max(clamp_time(call.last_ns())), self.has_failed || call.failed());
    }
}
