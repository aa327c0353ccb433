//! How many calls of one class the requests of one route have had, and which of those could be another's.
//!
//! Whoever calls for others needs a call itself. So nothing is amiss while the counts differ by one at most, as for a cache's
//! misses or a single retry. Otherwise the calls beyond the usual number are *extra*, and requests with fewer may lack some.

/// Then all is halved.
const MEMORY_REQUESTS: f32 = 1024.0;
const FORGOTTEN_REQUESTS: f32 = 0.3;
/// The requests that lack a starter's extra calls are answered about when it is. So many starters leave time for that.
const KNOWN_REQUESTS_MIN: f32 = 3.0;
/// A rise of the load shows within so many requests.
const MEMORY_EXPOSURES: f32 = 16.0;
/// A run of luck in so few must not pass for a proof.
const LONG_MEMORY_EXPOSURES: f32 = 256.0;
const COMMON_SHARE_MIN: f32 = 0.2;
/// This leaves room for the requests that are still open.
const NEARLY_ALL: f32 = 0.8;
/// A share among so few may be this many times too low.
const RECENT_FACTOR: f32 = 3.0;
/// Missed calls explain a lack that is no larger than them by this share of a call for each request.
const UNEXPLAINED_CALLS_MAX: f32 = 0.1;

/// A share that rises quickly, and falls slowly.
#[derive(Clone, Copy)]
struct Share {
    recent: f32,
    lasting: f32,
    samples: f32,
}

impl Share {
    const ALL: Share = Share { recent: 1.0, lasting: 1.0, samples: 1.0 };

    fn add(&mut self, is_part: bool) {
        self.samples = LONG_MEMORY_EXPOSURES.min(self.samples + 1.0);
        self.recent += (f32::from(is_part) - self.recent) / MEMORY_EXPOSURES;
        self.lasting += (f32::from(is_part) - self.lasting) / self.samples;
    }

    fn at_most(self) -> f32 {
        self.recent.max(self.lasting)
    }
}

pub(super) struct Spread {
    /// Numbers of calls in order, each with the requests that had so many.
    requests: Vec<(u16, f32)>,
    total: f32,
    usual: u16,
    /// The calls of the class meanwhile that the rule gave to nobody, and all that it ever has.
    missed: f32,
    all_missed: u32,
    /// Those would bring every request to a common number.
    is_lack_missed: bool,
    /// The most that a request has had lately, also one that is open.
    most: u16,
    /// Of the recent requests with fewer than the usual: those that lasted for a whole call of the class.
    exposed: f32,
    /// The same of those with the fewest.
    riders: Share,
    /// Of the recent requests with more than the fewest: those that may have another's call.
    starters: Share,
}

impl Spread {
    /// So many requests have had no such call.
    pub fn after_none(requests: u32, all_missed: u32) -> Self {
        let total = MEMORY_REQUESTS.min(requests as f32);
        Spread {
            requests: Vec::from_iter((requests > 0).then_some((0, total))),
            total,
            missed: all_missed as f32 * total / requests.max(1) as f32,
            all_missed,
            is_lack_missed: false,
            usual: 1,
            most: 0,
            exposed: 1.0,
            riders: Share::ALL,
            starters: Share::ALL,
        }
    }

    /// For a request's `nth` call.
    pub fn see(&mut self, nth: u16) {
        self.most = self.most.max(nth);
    }

    /// For a request whose calls are all known. It `had_time` if another could have made one for it.
    pub fn add(&mut self, calls: u16, had_time: bool, all_missed: u32) {
        if self.total >= MEMORY_REQUESTS {
            self.requests.iter_mut().for_each(|(_, requests)| *requests /= 2.0);
            self.missed /= 2.0;
            self.requests.retain(|&(_, requests)| requests > FORGOTTEN_REQUESTS);
            (self.total, self.most) = (self.reaching(0), self.requests.last().map_or(0, |it| it.0));
        }
        match self.requests.binary_search_by_key(&calls, |it| it.0) {
            Ok(place) => self.requests[place].1 += 1.0,
            Err(place) => self.requests.insert(place, (calls, 1.0)),
        }
        (self.total, self.most) = (self.total + 1.0, self.most.max(calls));
        self.missed += all_missed.wrapping_sub(std::mem::replace(&mut self.all_missed, all_missed)) as i32 as f32;
        // Calls that the rule has missed explain a lack as well, up to a common number.
        let ([mean, with_missed], common) =
            ([0.0, self.missed].map(|more| (self.sum(f32::from) + more) / self.total), self.common_most());
        self.is_lack_missed =
            mean < f32::from(common) - UNEXPLAINED_CALLS_MAX && with_missed > f32::from(common) - UNEXPLAINED_CALLS_MAX;
        self.usual =
            (mean.round() as u16).max(common.min(with_missed.round() as u16)).max(self.fewest().saturating_add(1));
        if calls > self.fewest() {
            self.starters.add(calls > self.own_most());
        } else {
            self.riders.add(had_time);
        }
        if calls < self.usual {
            self.exposed += (f32::from(had_time) - self.exposed) / MEMORY_EXPOSURES;
        }
    }

    fn sum(&self, of: impl Fn(u16) -> f32) -> f32 {
        self.requests.iter().map(|&(calls, requests)| requests * of(calls)).sum()
    }

    /// The largest number that many of the requests with calls have.
    fn common_most(&self) -> u16 {
        let many = COMMON_SHARE_MIN * self.reaching(1);
        self.requests.iter().rfind(|it| it.1 >= many).map_or(0, |it| it.0)
    }

    pub fn is_lack_missed(&self) -> bool {
        self.is_lack_missed
    }

    /// The most calls that a request can have with none of another's.
    fn own_most(&self) -> u16 {
        if self.is_lack_missed { self.usual } else { self.fewest().saturating_add(1) }
    }

    pub fn fewest(&self) -> u16 {
        self.requests.first().map_or(0, |it| it.0)
    }

    pub fn usual(&self) -> u16 {
        self.usual
    }

    pub fn is_young(&self) -> bool {
        self.total < KNOWN_REQUESTS_MIN
    }

    /// Whether few of its requests have had any such call.
    pub fn has_few_callers(&self) -> bool {
        self.reaching(1) < KNOWN_REQUESTS_MIN
    }

    pub fn is_constant(&self) -> bool {
        self.requests.len() == 1
    }

    /// Whether its numbers differ by more than one.
    pub fn is_uneven(&self) -> bool {
        self.most > self.fewest().saturating_add(1)
    }

    pub fn has_extras(&self) -> bool {
        self.most > self.usual
    }

    /// Whether nearly all requests with fewer calls than the usual have lasted for another's.
    pub fn is_exposed(&self) -> bool {
        self.exposed > NEARLY_ALL
    }

    /// Whether there is a call for nearly every request, with those that the rule has missed.
    pub fn have_call_for_each<'a>(of_routes: impl Iterator<Item = &'a Spread>) -> bool {
        let (mut calls, mut missed, mut requests) = (0.0, 0.0f32, 0.0);
        for it in of_routes {
            (calls, missed, requests) = (calls + it.sum(f32::from), missed.max(it.missed), requests + it.total);
        }
        calls + missed > NEARLY_ALL * requests
    }

    /// The requests that have had at least so many.
    pub fn reaching(&self, nth: u16) -> f32 {
        self.requests.iter().rev().take_while(|it| it.0 >= nth).map(|it| it.1).sum()
    }

    pub fn is_new(&self, nth: u16) -> bool {
        // Numbers that vary have a tail.
        self.reaching(if self.is_constant() { nth } else { nth - nth / 3 }) < KNOWN_REQUESTS_MIN
    }

    /// Whether some requests are known to do without an `nth` call.
    pub fn is_optional(&self, nth: u16) -> bool {
        !self.is_young() && nth > self.fewest()
    }

    /// Among how many requests the calls would even out, if the largest jobs were made for all.
    pub fn job_requests(&self) -> f32 {
        let beyond = |calls: u16| f32::from(calls - self.fewest());
        self.total * self.sum(|calls| beyond(calls).powi(2)) / self.sum(beyond).powi(2).max(1.0)
    }

    /// Of the `nth` calls, where there are extra ones: at most so many are others'.
    pub fn suspect_share(&self, nth: u16) -> f32 {
        if nth > self.usual || self.reaching(nth) < KNOWN_REQUESTS_MIN {
            return 1.0;
        }
        // A starter's own call need not be its first.
        let of_starters =
            self.reaching(nth.max(self.own_most().saturating_add(1))).max(1.0) / self.reaching(nth).max(1.0);
        of_starters.min(RECENT_FACTOR * self.starters.at_most()).min(1.0)
    }

    /// Of the requests that need calls: at most so many have handed over all that they could.
    pub fn rider_share(&self) -> f32 {
        let starters = self.reaching(self.fewest().saturating_add(1));
        let riders = self.riders.at_most() * (self.total - starters);
        riders / (riders + starters).max(1.0)
    }

    /// By how much more than any call an `nth` one is likely to be another's.
    pub fn concentration(&self, nth: u16) -> f32 {
        let [callers, starters] = [self.fewest().saturating_add(1), nth].map(|calls| self.reaching(calls).max(1.0));
        if nth > self.usual { callers / starters } else { 1.0 }
    }

    /// Whether such a call may be the one that another request lacks.
    pub fn is_surplus(&self, nth: u16) -> bool {
        self.has_extras() && nth > self.own_most()
    }
}
