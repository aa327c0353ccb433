//! Whether a few of an entry's answers have begun to take far longer, which barely moves a mean. One pause of a process is
//! passed over, so the stalls must be spread in time.

use reqpath_records::{Kind, Name, SECOND_NS};

use crate::change::{is_a_rise, is_beyond};
use crate::figures::TAIL_FROM_NS;
use crate::flow::Series;
use crate::unusual::{Comparison, comparisons};
use crate::{Evidence, Sheet, Sign, Steps, Unusual};

const STALLS_MIN: f64 = 4.0;
/// They must be this share of the answers if they take a second, and this share if they take less.
const LONG_SHARE_MIN: f64 = 0.005;
const SHORT_SHARE_MIN: f64 = 0.05;
/// This will do for long stalls if no earlier answer took half as long, since a short history allows no more.
const UNPRECEDENTED_DEVIATIONS: f64 = 2.0;
/// One pause lies in fewer steps than this, and a long one seldom across the edge of two that are this long together.
const STEPS_MIN: usize = 3;
const SECONDS_MIN: f64 = 50.0;

/// An entry's answers that took at least the time of one class of the tail, and are more than chance explains.
#[derive(Clone, Copy, Debug)]
pub struct Stalls {
    service: Name,
    method: Name,
    class: usize,
    requests: f64,
    /// Those that they lie in.
    pub steps: Steps,
    /// Whether those show that they are more than one pause.
    pub are_spread: bool,
}

fn from_ns(class: usize) -> f64 {
    TAIL_FROM_NS * (class as f64).exp2()
}

impl Stalls {
    /// Whether they are spread on a sheet with shorter steps, of which `is_within` picks those that are part of their own.
    pub fn are_spread_on(&self, sheet: &Sheet, is_within: impl Fn(usize) -> bool) -> bool {
        let place = (self.service, self.method, Kind::Server);
        let own = sheet.sites.iter().filter(|(site, _)| (site.service, site.method, site.kind) == place);
        let steps = own.flat_map(|(_, steps)| steps.iter().enumerate());
        steps.filter(|&(step, figures)| is_within(step) && figures.in_tail(self.class) > 0.0).count() >= STEPS_MIN
    }

    pub fn unusual(&self) -> Unusual {
        let sign = Sign::Stalling { requests: self.requests, from_ns: from_ns(self.class) };
        Unusual { entry: Some((self.service, self.method)), sign }
    }
}

impl Evidence {
    /// For each entry and comparison, the longest first.
    pub(crate) fn stalls(&self) -> Vec<Stalls> {
        let behind = self.answering().filter(|&(service, _, series)| !self.is_entry(service, series));
        let (comparisons, mut stalls) = (comparisons(self), Vec::new());
        for (service, _, series) in self.entries().chain(behind) {
            if !series.is_patient && series.over(self.timeline.period).in_tail(1) >= STALLS_MIN {
                comparisons.iter().for_each(|comparison| stalls.extend(comparison.stalls(service, series)));
            }
        }
        stalls
    }
}

impl Comparison<'_> {
    /// Stalls are held against the earlier answers of half that time.
    fn stalls(&self, service: Name, series: &Series) -> impl Iterator<Item = Stalls> {
        let (now, usual) = (series.over(self.now), series.over(self.before));
        (1..now.tail.len()).rev().filter_map(move |class| {
            let (requests, earlier) = (now.in_tail(class), usual.in_tail(class - 1));
            let is_long = from_ns(class) >= SECOND_NS as f64;
            let is_unprecedented = is_long
                && earlier == 0.0
                && is_a_rise([requests, earlier], [now.spans, usual.spans], UNPRECEDENTED_DEVIATIONS);
            let have_risen = usual.spans >= STALLS_MIN
                && requests >= STALLS_MIN.max(now.spans * if is_long { LONG_SHARE_MIN } else { SHORT_SHARE_MIN })
                && (is_unprecedented || is_beyond(requests, now.spans * (earlier + 1.0) / usual.spans));
            let steps = self.now.filter(|step| series.steps[step].in_tail(class) > 0.0);
            let are_spread = steps.len() >= STEPS_MIN
                || is_long && steps.len() > 1 && steps.sum(&self.timeline.seconds) >= SECONDS_MIN;
            have_risen.then_some(Stalls { service, method: series.method, class, requests, steps, are_spread })
        })
    }
}
