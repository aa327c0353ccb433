//! Whether the jobs that make one class of late call empty a buffer which other requests have filled.
//!
//! Such jobs can be short, overlap and be equally long, like a request's own. But their length goes by their *gap*: the number
//! of requests that were answered since the job before made its first call. A request's own job has nothing to do with that.

use reqpath_records::{Name, SpanId};

use crate::recent::Recent;

const NAMES_KEPT: usize = 1024;
/// For one route.
const CLASSES_MAX: usize = 16;
const JOBS_MIN: f64 = 3.0;
/// Sums are halved at so many jobs.
const MEMORY_JOBS: f64 = 512.0;
/// If all requests fill the buffer, the further calls are as many as the requests without a job.
const SERVED_SHARE_MIN: f64 = 0.6;
/// Calls beyond their job's gap, for each further call. Own jobs that are so common have a quarter or more.
const SURPLUS_SHARE_MAX: f64 = 0.125;
/// If only some fill it, lengths still rise with gaps, by this many standard errors.
const CORRELATION_ERRORS_MIN: f64 = 3.5;
/// Jobs with no gap. A buffer has them only where a response comes after its call.
const GAPLESS_SHARE_MAX: f64 = 0.25;

#[derive(Clone, Copy)]
pub(super) struct Gap {
    requests: u16,
    /// The job's own request came first, so its call would be the buffer's first too.
    is_led_by_starter: bool,
}

/// Over jobs.
#[derive(Default)]
struct Sums {
    jobs: f64,
    gapless: f64,
    surplus: f64,
    lengths: f64,
    gaps: f64,
    lengths_squared: f64,
    gaps_squared: f64,
    products: f64,
}

impl Sums {
    fn add(&mut self, nth: f64, gap: f64) {
        if self.jobs >= MEMORY_JOBS {
            let Sums { jobs, gapless, surplus, lengths, gaps, lengths_squared, gaps_squared, products } = self;
            let sums = [jobs, gapless, surplus, lengths, gaps, lengths_squared, gaps_squared, products];
            sums.into_iter().for_each(|sum| *sum /= 2.0);
        }
        if nth == 1.0 {
            self.jobs += 1.0;
            self.gapless += f64::from(gap == 0.0);
            self.gaps += gap;
            self.gaps_squared += gap * gap;
        }
        self.surplus += f64::from(nth > gap);
        self.lengths += 1.0;
        self.lengths_squared += 2.0 * nth - 1.0;
        self.products += gap;
    }

    /// The present job may still make `pending` calls.
    fn fill_gaps(&self, pending: f64) -> bool {
        let further = self.lengths - self.jobs;
        further >= SERVED_SHARE_MIN * (self.gaps - self.jobs - pending) && self.surplus < SURPLUS_SHARE_MAX * further
    }

    fn rise_with_gaps(&self) -> bool {
        let scatter = |products: f64, a: f64, b: f64| products - a * b / self.jobs;
        // A job or two that are under way must not pass for a spread among equal ones.
        let lengths = scatter(self.lengths_squared, self.lengths, self.lengths).max(self.lengths / self.jobs);
        let gaps = scatter(self.gaps_squared, self.gaps, self.gaps).max(1.0);
        let error = (lengths * gaps / self.jobs).sqrt();
        scatter(self.products, self.lengths, self.gaps) > CORRELATION_ERRORS_MIN * error
            && self.gapless <= GAPLESS_SHARE_MAX * self.jobs
    }
}

#[derive(Default)]
struct Class {
    /// The first request since the latest job began, and how many there have been.
    answered: Option<(SpanId, u16)>,
    sums: Sums,
}

#[derive(Default)]
pub(super) struct Buffers {
    classes: Recent<Name, Class, NAMES_KEPT>,
    /// By route, the classes that its jobs have called. Several routes may fill one buffer.
    routes: Recent<Name, Vec<Name>, NAMES_KEPT>,
}

impl Buffers {
    pub fn respond(&mut self, route: Name, request: SpanId) {
        for &mut name in self.routes.get_mut(route).into_iter().flatten() {
            if let Some(class) = self.classes.get_mut(name) {
                let (_, count) = class.answered.get_or_insert((request, 0));
                *count = count.saturating_add(1);
            }
        }
    }

    /// For a job's first call of a class. A route's first such job has no gap, since its requests were not counted.
    pub fn begin(&mut self, route: Name, class: Name, starter: SpanId) -> Option<Gap> {
        let answered = self.classes.get_or_insert_with(class, Class::default).answered.take();
        let names = self.routes.get_or_insert_with(route, Vec::new);
        if !names.contains(&class) {
            names.extend((names.len() < CLASSES_MAX).then_some(class));
            return None;
        }
        let (first, requests) = answered.unwrap_or((starter, 0));
        Some(Gap { requests, is_led_by_starter: first == starter })
    }

    /// For a job's `nth` call of a class. Returns whether it may be for another request that has filled a buffer.
    pub fn call(&mut self, class: Name, nth: u16, gap: Gap) -> bool {
        let Some(Class { sums, .. }) = self.classes.get_mut(class) else { return false };
        sums.add(nth.into(), gap.requests.into());
        !(nth == 1 && gap.is_led_by_starter)
            && sums.jobs >= JOBS_MIN
            && (sums.fill_gaps(gap.requests.saturating_sub(nth).into()) || sums.rise_with_gaps())
    }
}
