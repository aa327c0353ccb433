//! Whether a few of an entry's answers have begun to take far longer, which barely moves a mean. One pause of a process is
//! passed over, so the stalls must be spread in time.

use reqpath_records::{Name, SECOND_NS};

use crate::change::{is_a_rise, is_beyond};
use crate::figures::TAIL_FROM_NS;
use crate::flow::{Flow, Series};
use crate::unusual::{Comparison, comparisons};
use crate::{Evidence, Figures, Sign, Steps, Unusual};

const STALLS_MIN: f64 = 4.0;
/// They must be these shares of the answers if they take a quarter of a second, a half, and a whole one or more.
const SHARES_MIN: [f64; 3] = [0.05, 0.015, 0.005];
/// This will do for long stalls if no earlier answer took half as long, since a short history allows no more.
const UNPRECEDENTED_DEVIATIONS: f64 = 2.0;
/// So will three, if it is this unlikely that chance put them all among the later answers.
const FEW_MIN: f64 = 3.0;
const FEW_CHANCE_MAX: f64 = 0.002;
/// One pause lies in fewer steps than this.
const STEPS_MIN: usize = 3;

/// An entry's answers that took at least the time of one class of the tail, and are more than chance explains.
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
    /// Whether those show that they are more than one pause.
    pub are_spread: bool,
}

fn from_ns(class: usize) -> f64 {
    TAIL_FROM_NS * (class as f64).exp2()
}

impl Stalls {
    pub fn unusual(&self) -> Unusual {
        let sign = Sign::Stalling { requests: self.requests, from_ns: self.from_ns };
        Unusual { entry: Some((self.service, self.method)), sign }
    }
}

impl Evidence {
    /// For each entry and comparison, the longest first.
    pub(crate) fn stalls(&self) -> Vec<Stalls> {
        let behind = self.answering().filter(|&(service, _, series)| !self.is_entry(service, series));
        let (comparisons, mut stalls) = (comparisons(self), Vec::new());
        for (service, flow, series) in self.entries().chain(behind) {
            if !series.is_patient && series.over(self.timeline.period).in_tail(1) >= FEW_MIN {
                comparisons.iter().for_each(|comparison| stalls.extend(comparison.stalls(service, flow, series)));
            }
        }
        stalls
    }
}

impl Comparison<'_> {
    fn stalls(&self, service: Name, flow: &Flow, series: &Series) -> impl Iterator<Item = Stalls> {
        let (now, own) = (series.over(self.now), series.over(self.before));
        let inherited = |route: &Series| Figures::sum([&own, &route.over(self.before)]);
        let mut usuals: Vec<Figures> = self.forerunners(flow, series).into_iter().map(inherited).collect();
        if usuals.is_empty() {
            usuals.push(own);
        }
        let (method, classes) = (series.method, (1..now.tail.len()).rev());
        classes.filter_map(move |class| {
            let (requests, from_ns) = (now.in_tail(class), from_ns(class));
            let steps = self.now.filter(|step| series.steps[step].in_tail(class) > 0.0);
            let are_spread = steps.len() >= STEPS_MIN;
            usuals.iter().all(|usual| have_risen(&now, usual, class)).then(|| {
                let is_behind = !self.evidence.is_entry(service, series);
                Stalls { service, method, is_behind, from_ns, requests, steps, are_spread }
            })
        })
    }
}

/// Stalls are held against the earlier answers of half that time.
fn have_risen(now: &Figures, usual: &Figures, class: usize) -> bool {
    let (requests, earlier) = (now.in_tail(class), usual.in_tail(class - 1));
    let is_unprecedented = class > 1 && earlier == 0.0;
    let is_clear = if requests >= STALLS_MIN {
        is_beyond(requests, now.spans * (earlier + 1.0) / usual.spans)
            || is_unprecedented
                && from_ns(class) >= SECOND_NS as f64
                && is_a_rise([requests, earlier], [now.spans, usual.spans], UNPRECEDENTED_DEVIATIONS)
    } else {
        is_unprecedented
            && requests >= FEW_MIN
            && (now.spans / (now.spans + usual.spans)).powf(requests) <= FEW_CHANCE_MAX
    };
    is_clear && usual.spans >= STALLS_MIN && requests >= now.spans * SHARES_MIN[class.min(SHARES_MIN.len()) - 1]
}
