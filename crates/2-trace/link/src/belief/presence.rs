//! Whether a class of calls keeps to the times when some request is open, measured without any matching.
//!
//! A matcher that fails to find a call's request learns that such calls are background work, and then stops looking.
//! But background work goes on while the process is idle, and a request's calls do not. In a process that is never idle,
//! [`Holders`] shows the same for the requests of one method. And where requests follow each other without a break, background work
//! does not give each of them the same number of calls.

use reqpath_records::{Kind, Name};

use super::Belief;
use super::board::Board;
use super::event::NEVER_NS;
use super::track::Track;
use crate::abandoned::{GOES_ON_NS, is_abandoned};
use crate::holders::Holders;
use crate::horizon::TRAILING_NS;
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
/// Of a class's calls. Fewer may be of requests that were not recorded.
const FREE_SHARE_MIN: f32 = 0.04;
const HELD_SHARE: f32 = 0.95;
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
    /// The method whose requests are seen to make its calls, though no search finds them.
    pub holder: Option<Method>,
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
        let share = (self.expected - 3.0 * self.outside).max(0.0) / (self.expected + EXPECTED_CALLS_HALF);
        if self.holder.is_some() { share.max(HELD_SHARE) } else { share * f32::from(!self.is_partly_free()) }
    }

    /// That a call which began while just one request was open is background work all the same.
    pub fn background_risk(&self) -> f32 {
        background_risk(self.occasions).min(background_risk(self.uneven))
    }

    /// The share of its calls that those outside every request show to be background work.
    pub fn free_share(&self) -> f32 {
        if self.is_free() { self.outside / (self.expected + 1.0) } else { 0.0 }
    }

    pub fn is_free(&self) -> bool {
        self.is_consumer
            || self.outside >= OUTSIDE_CALLS_MIN.max(OUTSIDE_SHARE_MIN * self.calls)
            || self.is_partly_free()
    }

    fn is_partly_free(&self) -> bool {
        self.outside >= OUTSIDE_CALLS_MIN && self.outside - self.outside.sqrt() > FREE_SHARE_MIN * self.expected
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
    }

    pub fn hear(&mut self, holders: &Holders) {
        for (lane, (name, _)) in self.board.lanes.iter_mut().zip(&self.model.callees.entries) {
            lane.presence.holder = holders.of(*name).and_then(|method| self.model.methods.find(method)).map(Method);
        }
    }
}
