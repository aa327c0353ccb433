//! Says, before each round is decided, whether the process still follows its routine.

use reqpath_records::{MILLISECOND_NS, SECOND_NS};

use super::ladder::{SURPRISE_MAX, Track};
use super::timeline::{Request, Timeline};
use crate::share::Share;

/// An older request is one for the search, which decides a long one in pieces: in general, and in a hurry.
const REQUEST_NS_MAX: [i64; 2] = [9 * SECOND_NS, 30 * SECOND_NS];
/// Shares are of the last half second or so, and of at least this many.
const MEMORY_NS: f32 = 5e8;
const MEMORY_COUNT: f32 = 200.0;
/// The most that it stands for: requests that no path explains, and links that are expected to be wrong.
const SURPRISED_SHARE_MAX: f32 = 0.25;
const DOUBT_MAX: f32 = 0.12;
/// A pause can do that for a moment. Over this long, fewer may be unexplained.
const LASTING_NS: f32 = 3e9;
const LASTING_SURPRISED_SHARE_MAX: f32 = 0.07;
/// Doubt may also rise by no more than this, which remembers this long.
const DOUBT_RISE_MAX: f32 = 0.05;
const USUAL_MEMORY_NS: f32 = 10e9;
/// A change of speed is given this long to be learned, with twice the limits.
const GRACE_NS: f32 = 1.2e9;
/// A host that is short of time can least afford the full matcher when its processes are in trouble.
const HURRIED_SLACK: f32 = 3.0;
/// Requests that wait for a worker can be given the calls of those ahead of them, and every gap still looks right.
/// Such a backlog shows as this many times the usual requests with no call out, and this many more, for this long.
const BACKLOG_FACTOR: f32 = 3.0;
const BACKLOG_MIN: f32 = 10.0;
const BACKLOG_NS: f32 = 4e8;
/// With this many requests open, the full matcher does far better in any upheaval: a change of speed, or this many
/// times the usual requests. It is not worth waiting for the signs of harm.
const CROWDED_REQUESTS_MIN: f32 = 300.0;
const UPHEAVAL_FACTOR: f32 = 1.4;
const TIED_SHARE_MAX: f32 = 0.02;
/// Three requests of one method within this time are a burst, unless they come so fast that chance does that.
const BURST_NS: i64 = 2 * MILLISECOND_NS;
const REQUESTS_PER_NS_MAX: f32 = 1e-7;
const BUNCHED_SHARE_MAX: f32 = 0.2;
const BUNCHED_MEMORY: f32 = 100.0;
/// Calls that no request takes, beyond the background work that was known.
const LOST_SHARE_MAX: f32 = 0.015;
const LOST_MEMORY_CALLS: f32 = 2000.0;

/// Why a process goes back to the search.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lapse {
    LongRequest,
    Surprise,
    Doubt,
    Backlog,
    Upheaval,
    Packets,
    Bursts,
    Timer,
    Leisure,
    LostCalls,
    Work,
    Evidence,
}

#[derive(Default)]
pub struct Audit {
    surprised: Share,
    lasting_surprised: Share,
    doubted: Share,
    usual_doubt: Share,
    lost: Share,
    tied: Share,
    /// Of the requests: those that came third or later in a burst. The calls and the time fade with them.
    bunched: Share,
    calls: f32,
    time_ns: f32,
    /// Weighted by time.
    usual_surplus: Share,
    usual_open: Share,
    /// Since the first round that showed one.
    backlog_ns: Option<f32>,
    grace_ns: f32,
}

impl Audit {
    pub fn allow_for_new_speed(&mut self) {
        self.grace_ns = GRACE_NS;
    }

    /// The share of calls that searches have lately overlooked.
    pub fn lost_share(&self) -> f32 {
        self.lost.leaning_on(0.0, 500.0)
    }

    pub fn is_crowded(&self) -> bool {
        self.usual_open.leaning_on(0.0, 1.0) >= CROWDED_REQUESTS_MIN
    }

    /// Calls that leave in one packet are told apart by their order alone, which only the full matcher weighs.
    pub fn check_ties(&mut self, are_tied: impl Iterator<Item = bool>) -> Result<(), Lapse> {
        self.tied.fade((LOST_MEMORY_CALLS / self.tied.all).min(1.0));
        are_tied.for_each(|is_tied| self.tied.add(1.0, f32::from(is_tied)));
        if self.tied.leaning_on(0.0, 200.0) > TIED_SHARE_MAX { Err(Lapse::Packets) } else { Ok(()) }
    }

    /// Requests that arrive together may trade calls between their returns, which only the full matcher weighs.
    pub fn check_bursts(&mut self, arrived: &[Request], calls: u32, elapsed_ns: f32) -> Result<(), Lapse> {
        let is_burst = |three: &&[Request]| {
            three[2].start_ns - three[0].start_ns < BURST_NS && three.iter().all(|it| it.method == three[0].method)
        };
        let kept = (BUNCHED_MEMORY / self.bunched.all).min(1.0);
        self.bunched.fade(kept);
        self.bunched.add(arrived.len() as f32, arrived.windows(3).filter(is_burst).count() as f32);
        (self.calls, self.time_ns) = (kept * self.calls + calls as f32, kept * self.time_ns + elapsed_ns);
        let can_trade = self.calls > 1.5 * self.bunched.all && self.bunched.all < REQUESTS_PER_NS_MAX * self.time_ns;
        if can_trade && self.bunched.leaning_on(0.0, 10.0) > BUNCHED_SHARE_MAX { Err(Lapse::Bursts) } else { Ok(()) }
    }

    pub fn note_calls(&mut self, decided: usize, lost: usize) {
        self.lost.fade((LOST_MEMORY_CALLS / self.lost.all).min(1.0));
        self.lost.add(decided as f32, lost as f32);
    }

    /// `surplus` is the open requests less the open calls.
    pub fn check(
        &mut self,
        timeline: &Timeline,
        tracks: &[Track],
        surplus: i64,
        elapsed_ns: f32,
        is_hurried: bool,
    ) -> Result<(), Lapse> {
        let kept = (-elapsed_ns / MEMORY_NS).exp();
        for share in [&mut self.surprised, &mut self.doubted] {
            share.fade(kept.max(MEMORY_COUNT / share.all).min(1.0));
        }
        let (mut surprised, mut doubted) = (Share::default(), Share::default());
        let fresh_ns = timeline.watermark_ns - elapsed_ns as i64..i64::MAX;
        for (_, track) in timeline.requests.iter().zip(tracks).filter(|(it, _)| fresh_ns.contains(&it.end_ns)) {
            let lattice = &track.lattice;
            surprised.add(1.0, f32::from(lattice.surprise > 2.0 * SURPRISE_MAX));
            doubted.add(lattice.call_claims().iter().map(|claim| claim.belief).sum(), 0.5 * lattice.doubt);
        }
        self.doubted.add(doubted.all, doubted.part);
        self.surprised.add(surprised.all, surprised.part);
        self.lasting_surprised
            .fade((-elapsed_ns / LASTING_NS).exp().max(MEMORY_COUNT / self.lasting_surprised.all).min(1.0));
        self.lasting_surprised.add(surprised.all, surprised.part);
        let surplus = surplus.max(0) as f32;
        let usual_surplus = self.usual_surplus.leaning_on(surplus, 1.0);
        let is_waiting = surplus > BACKLOG_FACTOR * usual_surplus + BACKLOG_MIN;
        self.backlog_ns = is_waiting.then(|| self.backlog_ns.map_or(0.0, |since_ns| since_ns + elapsed_ns));
        let slack = if self.grace_ns > 0.0 { 2.0 } else { 1.0 } * if is_hurried { HURRIED_SLACK } else { 1.0 };
        let (doubt, usual_doubt) = (self.doubted.leaning_on(0.0, 50.0), self.usual_doubt.leaning_on(DOUBT_MAX, 50.0));
        let kept = (-elapsed_ns / USUAL_MEMORY_NS).exp();
        self.usual_doubt.fade(kept.max(MEMORY_COUNT / self.usual_doubt.all).min(1.0));
        self.usual_doubt.add(doubted.all, doubted.part);
        self.usual_surplus.fade(kept);
        self.usual_surplus.add(elapsed_ns, elapsed_ns * surplus);
        let open = timeline.requests.iter().filter(|request| request.is_open()).count() as f32;
        let has_changed = self.grace_ns > 0.0 || open > UPHEAVAL_FACTOR * self.usual_open.leaning_on(open, 1.0);
        let is_in_upheaval = self.is_crowded() && has_changed && !is_hurried;
        self.usual_open.fade(kept);
        self.usual_open.add(elapsed_ns, elapsed_ns * open);
        self.grace_ns -= elapsed_ns;
        let lapses = [
            (
                timeline
                    .requests
                    .first()
                    .is_some_and(|it| timeline.watermark_ns - it.start_ns > REQUEST_NS_MAX[usize::from(is_hurried)]),
                Lapse::LongRequest,
            ),
            (self.surprised.leaning_on(0.0, 50.0) > slack * SURPRISED_SHARE_MAX, Lapse::Surprise),
            (self.lasting_surprised.leaning_on(0.0, 1000.0) > slack * LASTING_SURPRISED_SHARE_MAX, Lapse::Surprise),
            (doubt > slack * DOUBT_MAX.min(usual_doubt + DOUBT_RISE_MAX), Lapse::Doubt),
            (self.backlog_ns >= Some(BACKLOG_NS), Lapse::Backlog),
            (is_in_upheaval, Lapse::Upheaval),
            (self.lost_share() > slack * LOST_SHARE_MAX * if self.is_crowded() { 2.0 } else { 1.0 }, Lapse::LostCalls),
        ];
        lapses.into_iter().find(|(has_lapsed, _)| *has_lapsed).map_or(Ok(()), |(_, lapse)| Err(lapse))
    }
}
