//! Whether a few of a route's answers have begun to take far longer, which barely moves a mean.

use reqpath_records::{Name, SECOND_NS};

use super::{Comparison, Sign, Unusual};
use crate::change::{Change, Contrast, largest};
use crate::flow::{Track, tail_from_ns};
use crate::harm::is_awaited;
use crate::scale::*;
use crate::share::ShareTest;
use crate::{Evidence, Steps};

/// Less evidence will do from these shares of the answers if they take a quarter of a second, a half, and a whole one or more.
const SHARES_MIN: [f64; 3] = [0.05, 0.015, 0.002];

/// A route's answers that took at least the time of one class of the tail, and are more than chance explains.
#[derive(Clone, Copy, Debug)]
pub struct Stalls {
    pub service: Name,
    pub method: Name,
    /// Whether its requests come through an entry that cannot be read.
    pub is_behind: bool,
    pub from_ns: f64,
    pub requests: f64,
    /// Those that they lie in.
    pub steps: Steps,
}

impl Stalls {
    pub fn unusual(&self) -> Unusual {
        let sign = Sign::Stalling { requests: self.requests, from_ns: self.from_ns };
        Unusual { entry: Some((self.service, self.method)), sign }
    }

    /// Whether requests with these starts and ends met more than one pause of a process and the queue that it leaves.
    /// Any machine has short pauses, so of those it takes more.
    pub fn recur(&self, mut times_ns: Vec<[i64; 2]>) -> bool {
        times_ns.sort_unstable();
        let (mut pauses, mut busy_until_ns) = (0, i64::MIN);
        for [start_ns, end_ns] in times_ns {
            pauses += usize::from(start_ns > busy_until_ns);
            // The first request of a pause ends with it, and the queue then takes about as long again.
            busy_until_ns =
                if start_ns > busy_until_ns { end_ns.saturating_add(end_ns - start_ns) } else { busy_until_ns };
        }
        pauses
            >= match self.from_ns {
                ns if ns >= SECOND_NS as f64 => 2,
                ns if ns > tail_from_ns(0) => 3,
                _ => 8,
            }
    }
}

impl Evidence {
    pub(crate) fn stalls(&self) -> Vec<Stalls> {
        let (comparisons, mut stalls) = (self.comparisons(), Vec::new());
        let test = ShareTest { burst_share_min: 0.0, ..self.share_test(self.routes().count()) };
        for (service, flow, series) in self.routes() {
            let tail = series.over(self.timeline.period).tail;
            for class in (0..tail.len()).filter(|&class| tail[class] > 1.0) {
                let own = series.stalls(class);
                let many = comparisons.iter().filter(|_| class > 0).filter_map(|it| {
                    Some((
                        it.stalls(it.with_forerunners(flow, series).as_ref().unwrap_or(series), class)?,
                        it.contrast.hot,
                    ))
                });
                let more = is_awaited(series).then(|| test.rise_over(&own, &series.near_stalls(class))).flatten();
                let risen = many.chain(more.map(|it| (own.over(it.hot).amount, it.hot)));
                stalls.extend(largest(risen, |it| it.0).map(|(requests, steps)| Stalls {
                    service,
                    method: series.method,
                    is_behind: !self.is_entry(service, series),
                    from_ns: tail_from_ns(class),
                    requests,
                    steps: steps.filter(|step| own.at(step).amount > 0.0),
                }));
            }
        }
        stalls
    }
}

impl Comparison<'_> {
    /// Stalls are held against the earlier answers of half that time. If there were none, a hint will do for long ones.
    fn stalls(&self, track: &Track, class: usize) -> Option<f64> {
        let Contrast { hot, calm } = self.contrast;
        let tail = |class, steps| track.stalls(class).over(steps);
        let change = Change { now: tail(class, hot), usual: tail(class - 1, calm) };
        let deviations = match (change.usual.amount, class) {
            (0.0, 2) => LIKELY,
            (0.0, 3..) => HINT,
            _ => CLEAR,
        };
        (change.rose(DOUBLED, deviations) && change.now.rate() >= SHARES_MIN[class.min(SHARES_MIN.len()) - 1])
            .then_some(change.now.amount)
    }
}
