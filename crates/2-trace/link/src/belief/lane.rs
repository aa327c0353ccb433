//! The undecided calls of one class, and how many of them to expect without a bidder.

use super::affinity::Affinity;
use super::ambiguity::HighAmbiguity;
use super::board::Witness;
use super::event::Event;
use super::presence::Presence;
use super::prompts::Prompts;
use super::strays::Strays;
use super::timer::Timers;
use super::waits::Landings;
use crate::bracket::Bracket;
use crate::model::{Callee, LONE_SHARE_MIN, Method, sharpen};
use crate::share::Share;
use crate::window::Slot;

/// Undecided calls in order of start.
pub type Offers = Vec<(i64, Slot)>;

/// The least share of young calls taken to belong to requests that do not bid yet.
const YOUNG_SHARE_MIN: f32 = 0.05;
/// While plans are unknown, this share of any class may go unexplained.
const COLD_SHARE_MIN: f32 = 0.02;
/// What stands for the request that a call names, whether or not its search finds the call.
const NAMED_SHARE: f32 = 0.1;
const LOST_DOUBT_MIN: f32 = 0.2;
const CONFIRMED_RISK_MAX: f32 = 0.2;
const BUCKETS_PER_OFFER: usize = 6;

pub fn place_from(offers: &[(i64, Slot)], from_ns: i64) -> usize {
    offers.partition_point(|&(start_ns, _)| start_ns < from_ns)
}

#[derive(Default)]
pub struct Lane {
    pub offers: Offers,
    /// For equal stretches of time from `first_ns`, how many offers come earlier.
    buckets: Vec<u32>,
    first_ns: i64,
    bucket_shift: u32,
    /// A fading count of its calls.
    pub count: f32,
    /// All that there have been.
    pub calls: u64,
    pub rate_per_ns: f32,
    /// Of all calls.
    pub share: f32,
    pub lone_share: f32,
    /// So many links are in doubt that a call with no bidder has more likely lost its request than had none.
    has_lost_calls: bool,
    pub affinity: Affinity,
    pub timers: Timers,
    pub presence: Presence,
    pub prompts: Prompts,
    pub strays: Strays,
    pub landings: Landings,
    /// Of its calls that were given to long requests for want of anything better.
    pub unconfirmed_guesses: u32,
    /// Of its calls that are background work: those that another follows.
    pub continued: Share,
    pub bracket: Option<Bracket>,
    /// By witness: of its named calls that a search claimed, those that it gave to another request.
    pub overruled: [Share; Witness::Timing as usize],
    /// Of its links to requests that had ended: those to the request that the call's thread answered next.
    pub of_workers: Share,
}

impl Lane {
    pub fn new(method: reqpath_records::Name) -> Self {
        Lane { bracket: Bracket::of(method), presence: Presence::of(method), ..Lane::default() }
    }

    /// Lets `place_from` do without a binary search, until the offers next change.
    pub fn index(&mut self) {
        self.buckets.clear();
        let (Some(&(first_ns, _)), Some(&(last_ns, _))) = (self.offers.first(), self.offers.last()) else { return };
        let width_ns = (last_ns - first_ns) as u64 / (BUCKETS_PER_OFFER * self.offers.len()) as u64;
        (self.first_ns, self.bucket_shift) = (first_ns, u64::BITS - width_ns.leading_zeros());
        self.buckets.resize(self.bucket(last_ns) + 2, 0);
        for place in 0..self.offers.len() {
            let next = self.bucket(self.offers[place].0) + 1;
            self.buckets[next] += 1;
        }
        let mut earlier = 0;
        self.buckets.iter_mut().for_each(|count| (earlier, *count) = (earlier + *count, earlier + *count));
    }

    fn bucket(&self, at_ns: i64) -> usize {
        (at_ns.saturating_sub(self.first_ns).max(0) >> self.bucket_shift) as usize
    }

    /// The place of the first offer that starts from this time on.
    #[inline]
    pub fn place_from(&self, from_ns: i64) -> usize {
        let bucket = self.bucket(from_ns);
        let Some(&[first, end]) = self.buckets.get(bucket..bucket + 2) else { return self.offers.len() };
        let (first, end) = (first as usize, end as usize);
        if end - first <= 1 {
            return first + usize::from(self.offers[first].0 < from_ns);
        }
        first + place_from(&self.offers[first..end], from_ns)
    }

    /// `total` calls of all classes were counted in `counted_ns`.
    pub fn measure(&mut self, total: f32, counted_ns: f32, callee: &Callee, doubt: Option<f32>) {
        let is_plainly_background = callee.is_background() && self.affinity.reactive_share == 0.0;
        self.has_lost_calls = doubt.is_some_and(|doubt| doubt > LOST_DOUBT_MIN) && !is_plainly_background;
        self.rate_per_ns = (self.count + 0.1) / counted_ns;
        self.share = (self.count + 0.1) / (total + 1.0);
        self.lone_share = callee.lone_share().min(self.lone_share_max());
    }

    /// The share of its strays that some request is taken to have made.
    pub fn prompted_share(&self) -> f32 {
        self.strays.prompted.leaning_on(0.05, 4.0).max(self.strays.led_share).max(self.presence.bound_share()).min(0.99)
    }

    /// Whether requests have shown that they make its calls, even if those were first taken for background work: the
    /// requests of this method, or of any.
    pub fn is_confirmed(&self, method: Option<Method>) -> bool {
        self.presence.background_risk() < CONFIRMED_RISK_MAX
            || self.landings.methods().any(|seen| method.is_none_or(|method| method == seen))
    }

    /// Calls that plainly follow inputs are not background work, however few of them are explained so far.
    fn lone_share_max(&self) -> f32 {
        if self.has_lost_calls {
            LONE_SHARE_MIN
        } else {
            (1.0 - self.affinity.reactive_share.max(self.strays.led_share)).powi(4).max(LONE_SHARE_MIN)
        }
    }

    /// Lowers its calls' reserves by a step, and returns the highest heat left.
    /// Calls from `unbid_ns` on may be those of young requests.
    pub fn reprice(
        &mut self,
        events: &mut [Event],
        unbid_ns: i64,
        heat_kept: f32,
        is_cold: bool,
        ambiguity: HighAmbiguity,
    ) -> f32 {
        let (older, young) = self.offers.split_at(self.place_from(unbid_ns));
        let cold_share_max = self.lone_share_max().max(COLD_SHARE_MIN);
        let older_share =
            if is_cold { unclaimed_share(older, events).min(cold_share_max) } else { ambiguity.unbid_share() };
        let young_share = unclaimed_share(young, events) + YOUNG_SHARE_MIN;
        let mut hottest = 0.0_f32;
        for (offers, unbid_share) in [(older, older_share), (young, young_share)] {
            for &(_, slot) in offers {
                let event = &mut events[slot as usize];
                event.heat = if event.heat > 1e-3 { event.heat * heat_kept } else { 0.0 };
                let unnamed = self.rate_per_ns * (self.lone_share.max(unbid_share) + event.heat);
                event.reserve = match event.is_witnessed() || event.is_kept {
                    true => self.rate_per_ns * NAMED_SHARE,
                    false => unnamed + event.timer_bid + event.job_bid + event.arrival_bid,
                };
                event.is_ambiguous = ambiguity.is_thick;
                hottest = hottest.max(event.heat);
            }
        }
        self.timers.bid(&self.offers, events);
        hottest
    }
}

fn unclaimed_share(offers: &[(i64, Slot)], events: &[Event]) -> f32 {
    let priced =
        offers.iter().map(|&(_, slot)| &events[slot as usize]).filter(|event| event.reserve > 0.0 && !event.is_named());
    sharpen(priced.map(Event::unclaimed).sum::<f32>() / (offers.len() as f32 + 10.0), 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_doubt_leaves_a_share_for_background_work_only_to_classes_that_are_mostly_that() {
        let lone_share = |lone_in_ten, doubt| {
            let (mut lane, mut callee) = (Lane::default(), Callee::default());
            (0..200).for_each(|call| callee.observe(call % 10 < lone_in_ten));
            lane.measure(100.0, 1e9, &callee, Some(doubt));
            lane.lone_share
        };
        assert!(lone_share(3, 0.05) > 0.1 && lone_share(10, 0.5) > 0.9);
        assert_eq!(lone_share(3, 0.5), LONE_SHARE_MIN);
    }
}
