//! Says when a process may have a standing queue, at no cost for each span.

use reqpath_records::SECOND_NS;

use crate::window::Tally;

/// A queue shows as a rise in the open requests that have no call out. This rise is looked into.
const RISE_MIN: f32 = 48.0;
/// How quickly the usual surplus follows a rise, and a fall.
const USUAL_RATES: (f32, f32) = (0.1, 0.5);
/// A round with fewer spans has no queue that a search could not see through.
const SPANS_MIN: usize = 100;
const FIRST_SPANS_MIN: usize = 500;
/// After this much watching in vain, a watch needs a surplus of this many, or such a rise. No shorter queue is followed.
const FREE_WATCH_NS: i64 = SECOND_NS;
const DEPTH_MIN: f32 = 6.0;
const GRAVE_DOUBT_MIN: f32 = 0.12;
/// A watch lasts this long after the last sign of a queue, and at most this long if none is found.
const WATCH_NS_MIN: i64 = SECOND_NS;
const WATCH_NS_MAX: i64 = 6 * SECOND_NS;
/// After a vain one, the process is more likely just hard to link.
const LATER_WATCH_NS_MAX: i64 = 5 * SECOND_NS / 2;
/// It then rests, unless the surplus rises by this much more. Each vain watch doubles the rest, a few times.
const WAKING_RISE: i64 = 150;
const REST_NS: i64 = 4 * SECOND_NS;
const DOUBLINGS_MAX: u32 = 4;

#[derive(Default)]
pub struct Suspicion {
    /// `None` before the first round, in which any large process may have a queue.
    usual_surplus: Option<f32>,
    /// Since when a watch has found nothing, and its latest cause.
    watch_ns: Option<(i64, i64)>,
    /// When a watch last gave up, and the surplus then.
    gave_up: Option<(i64, i64)>,
    /// Since a queue last stood.
    vain_watches: u32,
    vain_ns: i64,
    last_ns: i64,
}

impl Suspicion {
    pub fn is_grave(tally: &Tally) -> bool {
        tally.doubt().is_some_and(|doubt| doubt > GRAVE_DOUBT_MIN)
            || tally.lone_calls > tally.linked_calls + SPANS_MIN as u64
    }

    /// Call it once a round.
    pub fn is_raised(
        &mut self,
        surplus: i64,
        spans: usize,
        is_struggling: bool,
        is_standing: bool,
        now_ns: i64,
    ) -> bool {
        let is_struggling = is_struggling || self.usual_surplus.is_none() && spans >= FIRST_SPANS_MIN;
        if spans == 0 && self.usual_surplus.is_none() {
            return false;
        }
        let usual = self.usual_surplus.get_or_insert(0.0);
        let rise = surplus as f32 - *usual;
        *usual += rise * if rise > 0.0 { USUAL_RATES.0 } else { USUAL_RATES.1 };
        let is_within = |since_ns: i64, length_ns| (0..length_ns).contains(&(now_ns - since_ns));
        let rest_ns = REST_NS << self.vain_watches.saturating_sub(1).min(DOUBLINGS_MAX);
        let is_resting =
            self.gave_up.is_some_and(|(at_ns, then)| is_within(at_ns, rest_ns) && surplus < then + WAKING_RISE);
        if is_standing {
            (self.watch_ns, self.vain_watches) = (Some((now_ns, now_ns)), 0);
        } else if spans >= SPANS_MIN && (rise > RISE_MIN || is_struggling) && !is_resting {
            self.watch_ns = Some((self.watch_ns.map_or(now_ns, |(since_ns, _)| since_ns), now_ns));
        }
        let elapsed_ns = (now_ns - std::mem::replace(&mut self.last_ns, now_ns)).clamp(0, SECOND_NS);
        self.vain_ns = if is_standing { 0 } else { self.vain_ns + self.watch_ns.map_or(0, |_| elapsed_ns) };
        self.watch_ns.take_if(|_| self.vain_ns > FREE_WATCH_NS && rise.max(surplus as f32) < DEPTH_MIN);
        let watch_ns_max = if self.vain_watches == 0 { WATCH_NS_MAX } else { LATER_WATCH_NS_MAX };
        if self.watch_ns.is_some_and(|(since_ns, _)| !is_within(since_ns, watch_ns_max)) {
            (self.watch_ns, self.gave_up) = (None, Some((now_ns, surplus)));
            self.vain_watches += 1;
        }
        self.watch_ns = self.watch_ns.filter(|&(_, cause_ns)| is_within(cause_ns, WATCH_NS_MIN));
        self.watch_ns.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_NS: i64 = SECOND_NS / 4;

    #[test]
    fn a_process_that_always_struggles_is_seldom_watched_until_its_surplus_rises() {
        let mut suspicion = Suspicion::default();
        let rounds = 0..2400;
        let watched = rounds.filter(|round| suspicion.is_raised(10, 1000, true, false, round * ROUND_NS)).count();
        assert!((100..360).contains(&watched), "watched for {watched} rounds");
        assert!(!suspicion.is_raised(10, 1000, true, false, 2400 * ROUND_NS));
        assert!(suspicion.is_raised(200, 1000, true, false, 2401 * ROUND_NS));
    }
}
