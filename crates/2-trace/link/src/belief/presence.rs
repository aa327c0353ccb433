//! Whether a class of calls keeps to the times when some request is open, measured without any matching.
//!
//! A matcher that fails to find a call's request learns that such calls are background work, and then stops looking.
//! But background work goes on while the process is idle, and a request's calls do not. In a process that is never idle,
//! the same holds for the requests of one method. And where requests follow each other without a break, background work
//! does not give each of them the same number of calls.

use std::ops::RangeInclusive;

use reqpath_records::{Kind, Name, Span};

use super::Belief;
use super::board::Board;
use super::event::NEVER_NS;
use super::search::TRAILING_NS;
use super::track::Track;
use crate::abandoned::{GOES_ON_NS, is_abandoned};
use crate::model::Method;
use crate::share::Share;
use crate::window::{Changes, Phase, Window};

const MEMORY_CALLS: f32 = 2000.0;
/// Calls come in bursts, so it takes this many that should have been outside to make it half sure that none are.
const EXPECTED_CALLS_HALF: f32 = 2.0;
const ROUND_NS_MAX: i64 = 1_000_000_000;
const IDLE_RATE: f32 = 0.1;
const OUTSIDE_CALLS_MIN: f32 = 3.0;
const OUTSIDE_SHARE_MIN: f32 = 0.02;
/// Of a class with this share of background work, so many calls in a round are compared with each method.
const SUSPECT_LONE_SHARE_MIN: f32 = 0.2;
const SAMPLES_MAX: usize = 8;
const MEMORY_SAMPLES: f32 = 300.0;
/// Among many methods, one may hold a few calls by chance.
const CHANCE_SAMPLES: f32 = 6.0;
/// With more requests in hand, none is taken to have had the process to itself.
const SPARSE_REQUESTS_MAX: usize = 64;

/// A class that is known from one busy period alone shows nothing once that is this long, since it may be a stream's.
const ONLY_PERIOD_NS_MAX: i64 = 5_000_000_000;
const MEMORY_OCCASIONS: f32 = 200.0;
/// Background work gives two requests in a row different numbers of calls at least this often.
const UNEVEN_CHANCE: f32 = 0.5;

/// A request that had the process to itself, and its calls of one class.
#[derive(Clone, Copy, Default)]
struct Tenant {
    method: Method,
    turn: u64,
    calls: u32,
}

/// For one class. Counts fade.
#[derive(Default)]
pub struct Presence {
    calls: f32,
    /// Those that began outside every request, and how many would have by chance.
    outside: f32,
    expected: f32,
    /// The same, with one call for each busy period. The last such period began then.
    occasions: Share,
    occasion_ns: i64,
    has_recurred: bool,
    /// The last two tenants. Of such pairs, how many background work would have made uneven, and how many were.
    tenants: [Option<Tenant>; 2],
    uneven: Share,
    /// It waits for a queue's next job.
    is_consumer: bool,
    /// The calls sampled. By method: how many began within one of its requests, and how many other moments did.
    samples: f32,
    within: Vec<[f32; 2]>,
    /// What that shows for the likeliest method.
    method_share: f32,
    method: Method,
}

fn bound_share(expected_outside: f32, outside: f32) -> f32 {
    (expected_outside - 3.0 * outside).max(0.0) / (expected_outside + EXPECTED_CALLS_HALF)
}

/// The share of background work, given how many exceptions it would have made (`all`), and how many there were. With none,
/// there is most likely none at all.
fn background_risk(exceptions: Share) -> f32 {
    let risk = (exceptions.part + 1.0) / (exceptions.all + 1.0);
    (if exceptions.part < 0.5 { risk * risk } else { risk }).min(1.0)
}

impl Presence {
    pub fn of(method: Name) -> Self {
        let commands =
            ["BLPOP", "BRPOP", "BLMOVE", "BRPOPLPUSH", "BLMPOP", "BZPOPMIN", "BZPOPMAX", "XREAD", "XREADGROUP"];
        Presence { is_consumer: commands.contains(&method.as_str()), ..Presence::default() }
    }

    /// The share of its calls that this shows to be made for requests.
    pub fn bound_share(&self) -> f32 {
        bound_share(self.expected, self.outside).max(self.method_share)
    }

    /// That a call which began while just one request was open is background work all the same.
    pub fn background_risk(&self) -> f32 {
        background_risk(self.occasions).min(background_risk(self.uneven))
    }

    /// The method whose requests are seen to make its calls, though no search finds them.
    pub fn bound_method(&self) -> Option<Method> {
        (self.method_share > 0.5).then_some(self.method)
    }

    /// The share of its calls that those outside every request show to be background work.
    pub fn free_share(&self) -> f32 {
        if self.is_free() { self.outside / (self.expected + 1.0) } else { 0.0 }
    }

    pub fn is_free(&self) -> bool {
        self.is_consumer || self.outside >= OUTSIDE_CALLS_MIN.max(OUTSIDE_SHARE_MIN * self.calls)
    }

    /// For a call that began while this request alone was open, or else for any other.
    fn observe_tenant(&mut self, track: Option<&Track>) {
        let new = track.map(|track| Tenant { method: track.method, turn: track.turn, calls: 1 });
        if let (Some(last), Some(new)) = (&mut self.tenants[1], new)
            && (last.method, last.turn) == (new.method, new.turn)
        {
            last.calls += 1;
            return;
        }
        let is_even = matches!(self.tenants, [Some(a), Some(b)]
            if (a.method, a.turn + 1, a.calls) == (b.method, b.turn, b.calls));
        if self.uneven.all > 0.0 || self.tenants[0].is_some() || new.is_none() {
            self.uneven.add_fading(UNEVEN_CHANCE, f32::from(!is_even), MEMORY_OCCASIONS);
        }
        self.tenants = [self.tenants[1], new];
    }

    /// `period_ns` is the start of the busy period in which the call began, if it did in one.
    fn observe(&mut self, start_ns: i64, period_ns: Option<i64>, idle_share: f32) {
        let is_outside = period_ns.is_none();
        if period_ns.is_none_or(|period_ns| std::mem::replace(&mut self.occasion_ns, period_ns) != period_ns) {
            self.has_recurred = self.calls > 0.0;
            self.occasions.fade(1.0 - 1.0 / MEMORY_OCCASIONS);
            self.occasions.add(idle_share, f32::from(is_outside));
        }
        let kept = 1.0 - 1.0 / MEMORY_CALLS;
        (self.calls, self.expected) = (kept * self.calls + 1.0, kept * self.expected + idle_share);
        self.outside = (kept * self.outside + f32::from(is_outside)).max(1e-6);
        if !self.has_recurred
            && period_ns.is_some_and(|period_ns| start_ns.saturating_sub(period_ns) > ONLY_PERIOD_NS_MAX)
        {
            self.expected = 0.0;
        }
    }

    /// Each sample is a call's start, and some other moment. `requests` are the methods and periods of those in hand.
    fn sample(&mut self, samples: &[[i64; 2]], requests: &[(Method, RangeInclusive<i64>)], methods: usize) {
        let kept = 1.0 - samples.len() as f32 / MEMORY_SAMPLES;
        self.samples = kept * self.samples + samples.len() as f32;
        // A bit for each sample.
        let mut held = vec![[0_u32; 2]; methods];
        for (method, period) in requests {
            for (times_ns, bit) in samples.iter().zip(0..) {
                let held = held[usize::from(method.0)].iter_mut().zip(times_ns);
                held.for_each(|(bits, time_ns)| *bits |= u32::from(period.contains(time_ns)) << bit);
            }
        }
        self.within.resize(methods, [0.0; 2]);
        for (within, held) in self.within.iter_mut().zip(held) {
            *within = [0, 1].map(|side| kept * within[side] + held[side].count_ones() as f32);
        }
        let share = |[calls, others]: &[f32; 2]| {
            bound_share((self.samples - others - CHANCE_SAMPLES).max(0.0), self.samples - calls)
        };
        let shares = self.within.iter().map(share).zip((0..).map(Method));
        (self.method_share, self.method) = shares.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or_default();
    }
}

/// Marks the new calls that began while just one request was open, and that request. `periods` are those of the tracks.
fn note_lone_requests(board: &mut Board, tracks: &[Track], periods: &[(i64, i64)], changes: &Changes) {
    for &slot in &changes.admitted {
        let call = board[slot];
        if call.class.is_response() {
            continue;
        }
        let mut open = tracks.iter().zip(periods).filter(|(_, (start, end))| (*start..=*end).contains(&call.start_ns));
        let tenant = open.next().map(|(track, _)| track).filter(|_| open.next().is_none());
        board.lanes[usize::from(call.class.0)].presence.observe_tenant(tenant);
        if let Some(track) = tenant {
            (board[slot].was_alone, board[track.request].was_alone) = (true, true);
            board[slot].tenant = Some(track.method);
        }
    }
}

impl Belief {
    /// Call it once the round's requests have their tracks. The round began at `from_ns`.
    pub(super) fn note_presence(&mut self, window: &Window, changes: &Changes, from_ns: i64) {
        let (board, is_queued) = (&mut self.board, self.queue.is_standing());
        let requests = self.tracks.iter().map(|track| window.span(track.request));
        let mut periods: Vec<(i64, i64)> =
            requests.map(|span| (span.start_ns, span.end_ns.unwrap_or(NEVER_NS).saturating_add(TRAILING_NS))).collect();
        if periods.len() <= SPARSE_REQUESTS_MAX {
            note_lone_requests(board, &self.tracks, &periods, changes);
        }
        let ended = changes.admitted.iter().chain(&changes.closed).filter(|&&it| window.phase(it) != Phase::Open);
        let abandoned = ended.map(|&it| window.span(it)).filter(|it| it.kind == Kind::Server && is_abandoned(it));
        if abandoned.count() > 0 {
            self.going_on_until_ns = board.watermark_ns + GOES_ON_NS;
        }
        periods.sort();
        periods.dedup_by(|later, earlier| {
            let overlaps = later.0 <= earlier.1;
            earlier.1 = if overlaps { earlier.1.max(later.1) } else { earlier.1 };
            overlaps
        });
        let (from_ns, until_ns) =
            (from_ns.max(board.watermark_ns - if from_ns == 0 { 0 } else { ROUND_NS_MAX }), board.watermark_ns);
        let busy_ns: i64 =
            periods.iter().map(|&(start, end)| end.min(until_ns).saturating_sub(start.max(from_ns)).max(0)).sum();
        let idle_share = (until_ns - from_ns - busy_ns).max(0) as f32 / (until_ns - from_ns).max(1) as f32;
        self.idle_share += IDLE_RATE * (idle_share - self.idle_share);
        for &slot in &changes.admitted {
            let (start_ns, event) = (window.span(slot).start_ns, &mut board.events[slot as usize]);
            let begun = &periods[..periods.partition_point(|period| period.0 <= start_ns)];
            // Requests that wait in a queue have no tracks yet.
            event.is_within_request = is_queued || begun.last().is_some_and(|period| start_ns <= period.1);
            if let Some(lane) = board.lanes.get_mut(usize::from(event.class.0)) {
                let period_ns = event.is_within_request.then(|| begun.last().map_or(0, |period| period.0));
                lane.presence.observe(start_ns, period_ns, self.idle_share);
            }
        }
        if !is_queued && from_ns < until_ns {
            self.compare_with_methods(window, from_ns);
        }
    }

    fn compare_with_methods(&mut self, window: &Window, from_ns: i64) {
        let (round_ns, mut requests) = (self.board.watermark_ns - from_ns, Vec::new());
        for lane in &mut self.board.lanes {
            if lane.lone_share < SUSPECT_LONE_SHARE_MIN && lane.presence.bound_method().is_none() {
                continue;
            }
            let calls = &lane.offers[lane.place_from(from_ns)..];
            let sampled = calls.iter().step_by(calls.len().div_ceil(SAMPLES_MAX).max(1));
            let half_a_round_on = |at_ns: i64| from_ns + (at_ns - from_ns + round_ns / 2) % round_ns;
            let samples: Vec<[i64; 2]> = sampled.map(|&(at_ns, _)| [at_ns, half_a_round_on(at_ns)]).collect();
            if samples.is_empty() {
                continue;
            }
            if requests.is_empty() {
                let period = |span: &Span| span.start_ns..=span.end_ns.unwrap_or(NEVER_NS).saturating_add(TRAILING_NS);
                requests.extend(self.tracks.iter().map(|track| (track.method, period(window.span(track.request)))));
            }
            lane.presence.sample(&samples, &requests, self.model.methods.entries.len());
        }
    }
}
