//! Suspects that the lone calls of one class are late calls, long before `lags` can show it.
//!
//! Each call suggests its lags from the earlier responses, and later calls that repeat one raise its odds. Two or three calls
//! are enough to doubt those requests. No link rests on that, since a job that waits for the requests repeats its lag too.

use std::collections::VecDeque;

use reqpath_records::{MILLISECOND_NS, SECOND_NS};

use super::responses::{Beat, Response, ResponseKind, near};
use crate::belief::TRAILING_NS;

const LAG_NS_MAX: i64 = 8 * SECOND_NS;
const SUSPECTS_MAX: usize = 64;
/// That a class begins to follow one kind of response with any one call.
const PRIOR_ODDS: f32 = 0.003;
/// So that a few calls that miss can clear a suspect.
const ODDS_MAX: f32 = 1e3;
/// The share of a class's calls that are expected to repeat a true lag.
const HIT_SHARE_MAX: f32 = 0.7;
/// No lag repeats more exactly than this.
const JITTER_NS_MIN: f32 = 0.1 * MILLISECOND_NS as f32;
/// Two timers seem to repeat a lag somewhat better than either repeats its interval.
const TIMER_MARGIN: f32 = 2.0;
/// Chance gives fainter beliefs all the time.
const BELIEF_MIN: f32 = 0.05;

struct Suspect {
    kind: ResponseKind,
    lag_ns: f32,
    odds: f32,
    /// The last response that it took a call for. A job's next call is no repeat.
    used_ns: i64,
}

pub struct Suspicion {
    pub kind: ResponseKind,
    /// How many calls such requests are expected to lack.
    pub calls: f32,
    /// The class's calls for each such response, up to one.
    pub pace: f32,
}

impl Suspect {
    /// The density of missing the lag by this much. Every scale of jitter up to half the lag is as likely.
    fn density(&self, miss_ns: f32) -> f32 {
        0.5 / ((miss_ns + JITTER_NS_MIN) * (0.5 * self.lag_ns / JITTER_NS_MIN).ln_1p())
    }

    /// How much likelier than chance it makes a call this long after the response.
    fn fit(&self, lag_ns: f32, beats: [Beat; 2], per_ns: f32) -> f32 {
        let miss_ns = (lag_ns - self.lag_ns).abs();
        if miss_ns > 0.5 * self.lag_ns {
            return 0.0;
        }
        // Timers keep step by themselves. A late call shares the jitter of its response, and so repeats its lag better than its interval.
        let rhythms = beats.iter().filter(|beat| beat.may_be_timed()).map(|beat| self.density(beat.miss_ns));
        self.density(miss_ns) / rhythms.fold(per_ns, |chance, density| chance.max(TIMER_MARGIN * density))
    }
}

#[derive(Default)]
pub struct Suspects(Vec<Suspect>);

impl Suspects {
    /// Learns from a call. `rate_of` gives a kind's responses for each nanosecond.
    pub fn weigh(
        &mut self,
        (start_ns, beat): (i64, Beat),
        responses: &VecDeque<Response>,
        rate_of: impl Fn(ResponseKind) -> f32,
    ) -> Vec<Suspicion> {
        let [earlier, _] = near(responses, start_ns);
        let earlier = earlier.into_iter().map(|it| (it, start_ns - it.at_ns));
        let earlier: Vec<_> = earlier.filter(|(_, lag_ns)| (TRAILING_NS..LAG_NS_MAX).contains(lag_ns)).collect();
        let mut kinds = Vec::from_iter(earlier.iter().map(|it| it.0.kind).chain(self.0.iter().map(|it| it.kind)));
        kinds.sort();
        kinds.dedup();
        let mut suspicions = Vec::new();
        for kind in kinds {
            let (per_ns, earlier) = (rate_of(kind), earlier.iter().filter(|(response, _)| response.kind == kind));
            // A class that calls more often than these requests respond has other causes too.
            let responses_each = per_ns * beat.mean_ns;
            let hit_share = HIT_SHARE_MAX * responses_each.min(1.0);
            let (mut hits, mut total) = (0.0, 1.0);
            for suspect in self.0.iter_mut().filter(|suspect| suspect.kind == kind) {
                let unused = earlier.clone().filter(|(it, _)| it.at_ns > suspect.used_ns);
                let fits = unused.map(|&(it, lag_ns)| (suspect.fit(lag_ns as f32, [beat, it.beat], per_ns), it.at_ns));
                let (mut hit, mut best) = (0.0, (1.0, suspect.used_ns));
                for fit in fits {
                    hit += hit_share * fit.0;
                    best = if fit.0 > best.0 { fit } else { best };
                }
                let odds = suspect.odds * (1.0 - hit_share + hit);
                (hits, total) = (hits + suspect.odds * hit, total + odds);
                (suspect.odds, suspect.used_ns) = (odds, best.1);
            }
            for &(response, lag_ns) in earlier {
                // Every scale of lag is as likely.
                let density = (lag_ns as f32 * (LAG_NS_MAX as f32 / TRAILING_NS as f32).ln()).recip();
                let odds = PRIOR_ODDS * hit_share * density / per_ns;
                self.0.push(Suspect { kind, lag_ns: lag_ns as f32, odds, used_ns: response.at_ns });
                (hits, total) = (hits + odds, total + odds);
            }
            let kept = (ODDS_MAX / total).min(1.0);
            self.0.iter_mut().filter(|suspect| suspect.kind == kind).for_each(|suspect| suspect.odds *= kept);
            suspicions.push(Suspicion { kind, calls: hits / total, pace: responses_each.max(1.0).recip() });
        }
        self.0.sort_by(|a, b| b.odds.total_cmp(&a.odds));
        self.0.truncate(SUSPECTS_MAX);
        suspicions.retain(|it| it.calls >= BELIEF_MIN);
        let total = suspicions.iter().map(|it| it.calls).sum::<f32>().max(1.0);
        suspicions.iter_mut().for_each(|it| it.calls /= total);
        suspicions
    }
}
