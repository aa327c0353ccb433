//! Whether a few of a route's answers have begun to take far longer, which barely moves a mean.

use reqpath_records::{Name, SECOND_NS};
use reqpath_store::figures::{CLASS_BUCKETS, bucket_from_ns};

use super::{Comparison, Sign, Unusual};
use crate::change::{Change, Contrast, Sample, largest};
use crate::flow::{Series, Track, tail_from_ns};
use crate::harm::is_awaited;
use crate::purpose::sounds_patient;
use crate::scale::*;
use crate::share::ShareTest;
use crate::{Evidence, Steps};

/// Less evidence will do from these shares of the answers if they take a quarter of a second, a half, and a whole one or more.
const SHARES_MIN: [f64; 3] = [0.05, 0.015, 0.002];
/// A pause that holds many requests for this long is no hiccup, even if it comes only once.
const LONG_PAUSE_NS: f64 = 4.0 * SECOND_NS as f64;

/// A route's answers that took at least the time of one bucket of the tail, and are more than chance explains.
#[derive(Clone, Copy, Debug)]
pub struct Stalls {
    pub service: Name,
    pub method: Name,
    /// Whether its requests come through an entry that cannot be read.
    pub is_behind: bool,
    pub from_ns: f64,
    pub requests: f64,
    /// Their share since their onset, and before it.
    change: Change,
    /// Those that they lie in since their onset, which may be before the period.
    pub steps: Steps,
}

impl Stalls {
    /// So many of them began in the period.
    pub fn unusual(&self, requests: f64) -> Unusual {
        let sign = Sign::Stalling { requests, from_ns: self.from_ns };
        Unusual { entry: Some((self.service, self.method)), sign }
    }

    /// Whether requests with these starts and ends met more than one pause of a process and the queue that it leaves.
    /// Any machine has short pauses, so of those it takes more.
    pub fn recur(&self, mut times_ns: Vec<[i64; 2]>) -> bool {
        if self.from_ns >= LONG_PAUSE_NS && times_ns.len() as f64 >= MANY && self.change.rose(FAR, CLEAR) {
            return true;
        }
        // One pause may have made the rise, and those that there always are would then pass for further ones.
        let met = |&[from_ns, end_ns]: &[i64; 2]| {
            let was_held =
                |it: &&[i64; 2]| it[0] >= from_ns && (it[1] - from_ns) as f64 >= MOST * (end_ns - from_ns) as f64;
            times_ns.iter().filter(was_held).filter(|it| has_met([from_ns, end_ns], **it)).count()
        };
        let (all, largest) = (times_ns.len() as f64, times_ns.iter().map(met).max().unwrap_or(0) as f64);
        // A long request must not hide the short pauses that came and went while it was open.
        times_ns.sort_unstable_by_key(|&first| busy_until_ns(first));
        times_ns.dedup_by(|request, first| has_met(*first, *request));
        let outside = (all - largest).max(times_ns.len() as f64 - 1.0);
        let others = Change { now: Sample::count(outside, self.change.now.exposure), ..self.change };
        let is_unheard_of = others.usual.amount == 0.0 && self.from_ns >= SECOND_NS as f64;
        let deviations = if largest >= HALF * (all - others.expected()) { LIKELY } else { HINT };
        if !is_unheard_of && !others.rose(1.0, deviations) {
            return false;
        }
        times_ns.len()
            >= match self.from_ns {
                ns if ns >= SECOND_NS as f64 => 2,
                ns if ns >= tail_from_ns(1) => 3,
                _ => 8,
            }
    }
}

/// The first request of a pause ends with it. The queue then takes about as long again.
fn busy_until_ns([start_ns, end_ns]: [i64; 2]) -> i64 {
    end_ns.saturating_add(end_ns - start_ns)
}

/// Whether a request met the same pause as the first one, or its queue, whose waits shorten.
fn has_met(first: [i64; 2], [start_ns, end_ns]: [i64; 2]) -> bool {
    let is_as_long = (MOST..1.0 / MOST).contains(&((end_ns - start_ns) as f64 / (first[1] - first[0]) as f64));
    start_ns <= busy_until_ns(first) && (end_ns <= busy_until_ns(first) || !is_as_long)
}

impl Evidence {
    pub(crate) fn stalls(&self) -> Vec<Stalls> {
        let (comparisons, mut stalls) = (self.comparisons(), Vec::new());
        let judged = self.timeline.period | self.timeline.fringe;
        let test = ShareTest { judged, burst_share_min: 0.0, ..self.share_test(self.routes().count()) };
        for (service, flow, series) in self.routes() {
            let (now, is_poll) = (series.over(judged), series.is_patient && sounds_patient(series.method));
            for class in (0..now.tail_classes()).filter(|&class| now.in_tail(class) > 1.0) {
                let many = comparisons.iter().filter(|_| class > 0 && !is_poll).filter_map(|it| {
                    let inherited = it.with_forerunners(flow, series);
                    let track =
                        Some(inherited.as_ref().unwrap_or(series)).filter(|track| it.has_stalls(track, class))?;
                    Some((CLASS_BUCKETS * class, it.contrast.hot, track.stalls(class).rise(it.contrast)))
                });
                let more = is_awaited(series).then(|| more_stalls(series, class, test)).flatten();
                let found = many.chain(more).map(|(bucket, steps, change)| Stalls {
                    change,
                    service,
                    method: series.method,
                    is_behind: !self.is_entry(service, series),
                    from_ns: bucket_from_ns(bucket),
                    requests: series.over(steps & judged).reaching(bucket),
                    steps: steps.filter(|step| series.steps()[step].reaching(bucket) > 0.0),
                });
                stalls.extend(largest(found, |it| it.requests));
            }
        }
        stalls
    }
}

/// The bucket of a class from which their share has risen, in which steps, and by how much.
/// Twice a route's usual time may lie within the class.
fn more_stalls(series: &Series, class: usize, test: ShareTest) -> Option<(usize, Steps, Change)> {
    let (first, twice_ns) = (CLASS_BUCKETS * class, DOUBLED * series.quick_ns()?);
    let inner =
        (first + 1..first + CLASS_BUCKETS).filter(|&it| (twice_ns..DOUBLED * twice_ns).contains(&bucket_from_ns(it)));
    [first].into_iter().chain(inner).find_map(|bucket| {
        let own = series.ratio(|it| it.reaching(bucket), |it| it.spans);
        let Contrast { hot, calm } = test.rise_over(&own, &series.near(bucket))?;
        let steps = test.timeline.recent().before(test.judged.last()? + 1);
        let steps = steps.after(calm.before(hot.first()?).last()?);
        // The good time since the last of them must not dilute a bout that is over.
        let steps = steps.before(steps.filter(|step| own.at(step).amount > 0.0).last()? + 1);
        Some((bucket, steps, own.rise(Contrast { hot: steps, calm })))
    })
}

impl Comparison<'_> {
    /// Stalls are held against the earlier answers of half that time. If there were none, a hint will do for long ones.
    fn has_stalls(&self, track: &Track, class: usize) -> bool {
        let Contrast { hot, calm } = self.contrast;
        let tail = |class, steps| track.stalls(class).over(steps);
        let change = Change { now: tail(class, hot), usual: tail(class - 1, calm) };
        let deviations = match (change.usual.amount, class) {
            (0.0, 2) => LIKELY,
            (0.0, 3..) => HINT,
            _ => CLEAR,
        };
        change.rose(DOUBLED, deviations) && change.now.rate() >= SHARES_MIN[class.min(SHARES_MIN.len()) - 1]
    }
}
