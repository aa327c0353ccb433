//! What a process's recent fragments say of a claim, before its times are looked at.

use reqpath_records::{Call, Fragment, Name, Parentless, SECOND_NS};
use rustc_hash::FxHashMap;

use crate::share::Share;

/// The counts are halved when they cover this long, and forgotten below the second.
const MEMORY_SECONDS: f32 = 60.0;
const COUNT_MIN: f32 = 0.2;
/// The least odds of one more call. The counts are of the matcher's own links, which lack just the rare calls.
const ODDS_MIN: f32 = 0.05;
/// Even a call that is given up as not found may be background work.
const JOB_CHANCE_MIN: f32 = 0.2;
/// Claims are taken at face value until about this many whole calls' worth are decided. The second is how many are remembered.
const PRIOR_CALLS: f32 = 0.5;
const MEMORY_CALLS: f32 = 50.0;
/// The other wrong links are trades, which leave no request short.
const SHORT_PER_DOUBT: f32 = 0.5;
/// A request with calls of more methods may have one counted twice.
const METHODS_MAX: usize = 64;
/// A smaller risk is within any rating.
const SHORTFALL_RISK_MIN: f32 = 0.003;

#[derive(Default)]
struct Callee {
    /// The lone calls that no request is thought to have made.
    jobs: f32,
    /// Of its lone calls: those that were sure background work.
    background: Share,
    /// For each of its linked calls: those that are expected to have missed their request.
    astray: Share,
    claimed_calls: f32,
    /// Of the shares that were claimed: what was left of them once the calls were decided.
    upheld: Share,
}

#[derive(Default)]
pub struct Record {
    requests: FxHashMap<Name, f32>,
    /// By a request's method, a call's, and a number from one up: the requests that made just so many.
    callers: FxHashMap<(Name, Name, usize), f32>,
    callees: FxHashMap<Name, Callee>,
    seconds: f32,
    watermark_ns: Option<i64>,
}

impl Record {
    pub fn follow(&mut self, fragments: &[Fragment], watermark_ns: i64) {
        let passed_ns = watermark_ns - self.watermark_ns.replace(watermark_ns).unwrap_or(watermark_ns);
        self.seconds += (passed_ns as f32 / SECOND_NS as f32).clamp(0.0, MEMORY_SECONDS);
        if self.seconds > MEMORY_SECONDS {
            self.fade();
        }
        let mut made = Vec::<(Name, Share)>::new();
        for fragment in fragments {
            match fragment {
                Fragment::Request { request, calls, .. } => {
                    *self.requests.entry(request.method).or_default() += 1.0;
                    for Call { span, confidence, .. } in calls {
                        let doubt = 1.0 - confidence.get();
                        match made.iter_mut().rev().take(METHODS_MAX).find(|it| it.0 == span.method) {
                            Some((_, calls)) => calls.add(1.0, doubt),
                            None => made.push((span.method, Share { all: 1.0, part: doubt })),
                        }
                    }
                    for (call, Share { all: count, part: doubt }) in made.drain(..) {
                        *self.callers.entry((request.method, call, count as usize)).or_default() += 1.0;
                        self.callees.entry(call).or_default().astray.add(count, SHORT_PER_DOUBT * doubt);
                    }
                }
                Fragment::Lone { call, why } => {
                    let callee = self.callees.entry(call.method).or_default();
                    callee.background.add_fading(1.0, (*why == Parentless::Background).into(), MEMORY_CALLS);
                    callee.astray.add(0.0, (*why == Parentless::NotFound).into());
                    callee.jobs +=
                        if matches!(why, Parentless::Background | Parentless::Unproven) { 1.0 } else { JOB_CHANCE_MIN };
                }
                Fragment::Detached { .. } | Fragment::Unmatched { .. } => {}
            }
        }
    }

    fn fade(&mut self) {
        let halve = |count: &mut f32| {
            *count /= 2.0;
            *count > COUNT_MIN
        };
        self.seconds /= 2.0;
        self.requests.retain(|_, count| halve(count));
        self.callers.retain(|_, count| halve(count));
        self.callees.retain(|_, it| {
            [&mut it.jobs, &mut it.claimed_calls, &mut it.astray.all, &mut it.astray.part].map(halve).contains(&true)
        });
    }

    /// That a request with these calls made one more of this method.
    pub fn odds_of_another(&self, request: Name, calls: &[Call], method: Name) -> f32 {
        let made = calls.iter().filter(|call| call.span.method == method).count();
        let callers = |count| self.callers.get(&(request, method, count));
        let alike = if made == 0 { self.requests.get(&request) } else { callers(made) };
        (callers(made + 1).unwrap_or(&0.0) / alike.unwrap_or(&1.0)).clamp(ODDS_MIN, 1.0)
    }

    /// By a request's method: the calls that it mostly makes, each with the chance that a request without one has lost it.
    /// The fewer do without, the more of them are explained by the calls that go astray.
    pub fn shortfalls(&self) -> FxHashMap<Name, Vec<(Name, f32)>> {
        let mut shortfalls = FxHashMap::<Name, Vec<_>>::default();
        for (&(request, call, _), &callers) in self.callers.iter().filter(|it| it.0.2 == 1) {
            let (Some(requests), Some(callee)) = (self.requests.get(&request), self.callees.get(&call)) else {
                continue;
            };
            let others = (requests - callers).max(1.0);
            let risk = (callers * callee.astray.leaning_on(0.0, 1.0) / others).min(1.0);
            if callers > others && risk > SHORTFALL_RISK_MIN {
                shortfalls.entry(request).or_default().push((call, risk));
            }
        }
        shortfalls
    }

    pub fn jobs_per_second(&self, method: Name) -> f32 {
        self.callees.get(&method).map_or(0.0, |it| it.jobs / self.seconds.max(1.0))
    }

    /// That a call which no request wants will not prove to be background work.
    pub fn chance_of_loss(&self, method: Name) -> f32 {
        self.callees.get(&method).map_or(1.0, |it| 1.0 - it.background.leaning_on(0.0, 1.0))
    }

    pub fn note_outcome(&mut self, method: Name, claimed: f32, upheld: f32) {
        let callee = self.callees.entry(method).or_default();
        callee.claimed_calls += 1.0;
        callee.upheld.fade_down_to(0.0, MEMORY_CALLS);
        callee.upheld.add(claimed, upheld);
    }

    /// The part of a claim on an undecided call that is expected to stand.
    pub fn upheld(&self, method: Name) -> f32 {
        self.callees.get(&method).map_or(1.0, |it| it.upheld.leaning_on(1.0, PRIOR_CALLS).min(1.0))
    }
}
