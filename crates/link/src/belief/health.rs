//! How well a process has lately been explained, by signs that do not rest on the beliefs in its links.
//!
//! A wrong model can be sure of every link, as when a whole run of them is shifted by one. What it cannot hide is what it
//! leaves over at the ends of such runs: calls that nobody takes, and requests that only a surprise explains.

use super::share::Share;

/// Counts fade over this long, or over this many if that is longer.
const MEMORY_NS: f32 = 1.5e9;
const MEMORY_COUNT: f32 = 60.0;
/// A few tell little, so each share starts from none in this many.
const PRIOR_COUNT: f32 = 10.0;
/// For each sign: the share that is harmless, and how much confidence each unit beyond it costs.
const LOST_CALLS: (f32, f32) = (0.02, 1.5);
const SURPRISED_REQUESTS: (f32, f32) = (0.2, 1.0);
const DOUBT: (f32, f32) = (0.2, 2.0);
/// Beliefs themselves allow for most of the doubt.
const DOUBT_RISK_MAX: f32 = 0.15;
/// Requests that wait for a worker can be given the calls of those ahead of them, and every gap still looks right.
/// Such a backlog shows as this many times the usual surplus, and this many more.
const BACKLOG_FACTOR: f32 = 3.0;
const BACKLOG_MIN: f32 = 10.0;
const SURPLUS_MEMORY_NS: (f32, f32) = (1e9, 60e9);
const YOUTH_NS: f32 = 1e9;
const SUSPECT_NS: f32 = 1e9;
const SUSPECT_RISK: f32 = 0.11;
const RISK_MAX: f32 = 0.8;
/// With more doubt or surprise, a process cannot tell background work from calls that it has lost.
const WELL_EXPLAINED_SHARE_MAX: f32 = 0.15;
/// How much of its share of the lost calls a request is taken to lack, if it is well explained and if not.
const LACKED_SHARES: (f32, f32) = (0.7, 3.0);
const SURPRISED_EXACT_SHARE: f32 = 0.7;

#[derive(Default)]
pub struct Health {
    /// Of the calls that are not background work: those given no parent.
    lost_calls: Share,
    /// Of the links made: those expected to be wrong.
    wrong_links: Share,
    /// Of the same: those that no search found.
    strays: Share,
    /// Of the requests decided: those with a surprising move or no search.
    surprised_requests: Share,
    /// The lost calls for each of those requests.
    lost_per_request: Share,
    /// Moving averages of the requests that wait with no call out: recent, and usual.
    surplus: [f32; 2],
    age_ns: f32,
    /// For how much longer links are suspect, after a backlog that was not followed or a round that ran out of work.
    suspect_ns: f32,
}

fn recent(share: Share) -> f32 {
    share.leaning_on(0.0, PRIOR_COUNT)
}

impl Health {
    /// Call it once a round. `surplus` is the open requests less the open calls, and `is_followed` says that the queue in
    /// which they wait has been found.
    pub fn pass(&mut self, elapsed_ns: f32, surplus: i64, is_followed: bool, is_exhausted: bool) {
        self.age_ns += elapsed_ns.max(1.0);
        let [recent, usual] = &mut self.surplus;
        // A young process goes by what it has seen, and the faster the younger it is.
        let usual_memory_ns = (self.age_ns * (self.age_ns / YOUTH_NS).powi(2)).min(SURPLUS_MEMORY_NS.1);
        for (mean, memory_ns) in [(&mut *recent, SURPLUS_MEMORY_NS.0), (&mut *usual, usual_memory_ns)] {
            *mean += (elapsed_ns / memory_ns).clamp(0.0, 1.0) * (surplus.max(0) as f32 - *mean);
        }
        let is_waiting = recent.min(surplus as f32) > BACKLOG_FACTOR * *usual + BACKLOG_MIN;
        self.suspect_ns =
            if (is_waiting || is_exhausted) && !is_followed { SUSPECT_NS } else { self.suspect_ns - elapsed_ns };
        let kept = (-elapsed_ns.max(0.0) / MEMORY_NS).exp();
        let Health { lost_calls, wrong_links, strays, surprised_requests, lost_per_request, .. } = self;
        for share in [lost_calls, wrong_links, strays, surprised_requests, lost_per_request] {
            share.fade(kept.max(MEMORY_COUNT / share.all).min(1.0));
        }
    }

    pub fn note_link(&mut self, confidence: f32) {
        self.lost_calls.add(1.0, 0.0);
        self.strays.add(1.0, 0.0);
        self.wrong_links.add(1.0, 1.0 - confidence);
    }

    /// A stray that is linked by its timing alone was still lost by the search.
    pub fn note_stray(&mut self) {
        self.strays.add(0.0, 1.0);
    }

    pub fn note_lost_call(&mut self) {
        self.lost_calls.add(1.0, 1.0);
        self.lost_per_request.add(0.0, 1.0);
    }

    /// Returns the probability that the request lacks no call that its search overlooked.
    pub fn note_request(&mut self, is_surprised: bool) -> f32 {
        self.surprised_requests.add(1.0, f32::from(is_surprised));
        self.lost_per_request.add(1.0, 0.0);
        let (lacked, exact) =
            if is_surprised { (LACKED_SHARES.1, SURPRISED_EXACT_SHARE) } else { (LACKED_SHARES.0, 1.0) };
        exact * (-lacked * recent(self.lost_per_request)).exp()
    }

    /// The share of recent calls that are expected to have their true parent.
    pub fn expected_accuracy(&self) -> f32 {
        (1.0 - recent(self.wrong_links)) * (1.0 - recent(self.lost_calls))
    }

    /// `doubt` is the share of links that beliefs alone expect to be wrong.
    pub fn is_well_explained(&self, doubt: f32) -> bool {
        doubt.max(recent(self.surprised_requests)) < WELL_EXPLAINED_SHARE_MAX && self.suspect_ns <= 0.0
    }

    /// The most that a link may be believed on its timing alone.
    pub fn confidence_max(&self, doubt: f32) -> f32 {
        let cost = |share: f32, (harmless, rate): (f32, f32)| rate * (share - harmless).max(0.0);
        let of_leftovers = cost(recent(self.lost_calls) + recent(self.strays), LOST_CALLS)
            + cost(recent(self.surprised_requests), SURPRISED_REQUESTS);
        let of_search = if self.suspect_ns > 0.0 { SUSPECT_RISK } else { cost(doubt, DOUBT).min(DOUBT_RISK_MAX) };
        1.0 - (of_leftovers + of_search).min(RISK_MAX)
    }
}
