//! Metrics from spans that were added up beforehand, by their sort and by the second in which they began.
//!
//! Spans are of one sort if they agree in their service, name, kind, status and protocol, and in being a root or not.

use reqpath_records::SECOND_NS;

use super::histogram::bucket_of;
use super::{Example, Steps, Tallies};
use crate::{Field, Function, Metric, Node, Spans};

/// The durations of the spans of one sort that began in one second. A span with no end has none, which counts as zero.
#[derive(Clone, Copy)]
pub struct Timing<'a> {
    pub count: u32,
    pub sum_ns: i64,
    pub min_ns: i64,
    /// Its value is its duration in nanoseconds.
    pub slowest: Example,
    /// Each [bucket](Timing::bucket_of) that has spans, with their number. A bucket may come more than once.
    pub buckets: &'a [(u16, u32)],
}

impl Timing<'_> {
    pub const BUCKETS: usize = 2_400;

    /// Segments store these numbers, so they never change.
    #[inline]
    pub fn bucket_of(duration_ns: i64) -> u16 {
        bucket_of(duration_ns.max(0) as f64) as u16
    }
}

impl Field {
    /// Whether all spans of one sort have the same value.
    pub fn is_of_sort(&self) -> bool {
        use Field::*;
        let is_plain = matches!(self, Service | Name | Kind | Status | ErrorType | Protocol | Exchange | Absent(_));
        is_plain
            || matches!(self, HttpMethod | HttpRoute | UrlTemplate | GraphqlOperation | HttpCode | OtherCode)
            || matches!(self, RpcSystem | RpcMethod | RpcCode | DnsQuestion)
            || matches!(self, Broker | MessagingOperation | MessagingType | Destination)
            || matches!(self, Database | DatabaseOperation | Collection | DatabaseCode)
    }
}

impl Metric {
    /// Whether timings give the very same answer as the spans would.
    pub fn follows_from_timings(&self, spans: &Spans) -> bool {
        let Spans::Filter(condition) = spans else { return false };
        let tested = condition.conjuncts().into_iter().filter(|it| !it.asks_for_root()).flat_map(|it| it.fields());
        let is_timed = match &self.function {
            Function::Rate | Function::Count => true,
            Function::Fold(_, subject) | Function::Quantiles(subject, _) => *subject == Field::Duration,
            Function::Histogram(_) | Function::Compare { .. } => false,
        };
        is_timed && tested.chain(self.by.iter().map(|field| &field.it)).all(Field::is_of_sort)
    }
}

impl Steps {
    /// Whether a step begins or ends inside one of the seconds that these times are in.
    pub fn splits_a_second(self, first_ns: i64, last_ns: i64) -> bool {
        let seconds = first_ns.div_euclid(SECOND_NS)..=last_ns.div_euclid(SECOND_NS);
        let mut edges_ns =
            (0..self.count() as i64).map(|step| self.from_ns + step * self.step_ns).chain([self.until_ns]);
        [self.from_ns, self.until_ns, self.step_ns].iter().any(|ns| ns % SECOND_NS != 0)
            && edges_ns.any(|ns| ns % SECOND_NS != 0 && seconds.contains(&ns.div_euclid(SECOND_NS)))
    }
}

impl Tallies {
    /// `sort` stands for spans that match. No step may [split](Steps::splits_a_second) the second of any timing.
    pub fn add_timings<'a>(
        &mut self,
        metric: &Metric,
        steps: Steps,
        sort: &Node,
        timings: impl Iterator<Item = Timing<'a>>,
    ) {
        if self.has_overflowed() || (metric.function.subject().is_some() && sort.placed.end_ns.is_none()) {
            return;
        }
        let (table, series) = (&mut self.0, metric.series_of(sort));
        for Timing { count, sum_ns, min_ns, slowest, buckets } in timings {
            let Some(step) = steps.holding(slowest.start_ns) else { continue };
            let labels = || metric.by.iter().map(|field| field.it.read(sort)).collect();
            table.spans += u64::from(count);
            table.change((series, step), labels, slowest, |cell| {
                (cell.count, cell.sum) = (cell.count + u64::from(count), cell.sum + sum_ns as f64);
                cell.min = cell.min.min(min_ns as f64);
                if let Function::Quantiles(..) = metric.function {
                    buckets.iter().for_each(|&(bucket, count)| cell.histogram.add(bucket.into(), count));
                }
            });
        }
        self.free_if_overflowed();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_keep_their_stored_numbers() {
        assert_eq!([0, 1, 1_000, 1_000_000_000, i64::MAX].map(Timing::bucket_of), [0, 321, 639, 1_276, 2_337]);
    }
}
