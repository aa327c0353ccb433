//! Metrics: each node tallies the spans that match, and the one that was asked adds the tallies up and makes series.

mod histogram;
mod rank;
mod series;
mod timing;

use std::collections::hash_map::Entry;

use bytes::Bytes;
use reqpath_records::TraceId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{Field, Function, Metric, Node, Spans, Tree, Value};
use histogram::{Histogram, bucket_of};

pub use series::{Series, SeriesSet};
pub use timing::Timing;

/// Of one query's tallies in one place.
const BYTES_MAX: usize = 128 << 20;
/// Roughly, for each label of a series.
const LABEL_BYTES: usize = 64;
/// What a cell and a series take beyond their own bytes while a table doubles, or while the cells are put in order.
const CELL_SLACK_BYTES: usize = 3 * size_of::<Cell>();
const SERIES_SLACK_BYTES: usize = 128;

/// The last may be shorter than the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steps {
    pub from_ns: i64,
    pub until_ns: i64,
    pub step_ns: i64,
}

impl Steps {
    pub fn count(self) -> usize {
        self.until_ns.abs_diff(self.from_ns).div_ceil(self.step_ns as u64) as usize
    }

    #[inline]
    pub fn holding(self, time_ns: i64) -> Option<u32> {
        (self.from_ns..self.until_ns).contains(&time_ns).then(|| ((time_ns - self.from_ns) / self.step_ns) as u32)
    }

    fn length_ns(self, step: usize) -> i64 {
        self.step_ns.min(self.until_ns - self.from_ns - step as i64 * self.step_ns)
    }
}

/// The span with the greatest value in its step, or the slowest one where spans are only counted.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct Example {
    /// In a series, a duration is in seconds.
    pub value: f64,
    pub trace: TraceId,
    pub start_ns: i64,
}

/// The spans of one series in one step.
#[derive(Clone, Serialize, Deserialize)]
struct Cell {
    count: u64,
    sum: f64,
    min: f64,
    greatest: Example,
    /// Only for quantiles.
    histogram: Histogram,
}

impl Cell {
    fn merge(&mut self, other: &Cell) {
        (self.count, self.sum, self.min) = (self.count + other.count, self.sum + other.sum, self.min.min(other.min));
        self.greatest = if other.greatest > self.greatest { other.greatest } else { self.greatest };
        self.histogram.merge(&other.histogram);
    }
}

/// A series is known by a hash of its labels.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Table {
    labels: FxHashMap<u64, Vec<Value<'static>>>,
    /// By series and step.
    cells: FxHashMap<(u64, u32), Cell>,
    bytes: usize,
    spans: u64,
    unsure_spans: u64,
}

/// Between nodes it is positional, which is several times quicker than by name. A change needs a new kind of task.
#[derive(Clone, Default)]
pub struct Tallies(Table);

impl Serialize for Tallies {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&postcard::to_stdvec(&self.0).map_err(serde::ser::Error::custom)?)
    }
}

impl<'de> Deserialize<'de> for Tallies {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        postcard::from_bytes(&Bytes::deserialize(deserializer)?).map(Tallies).map_err(serde::de::Error::custom)
    }
}

#[inline]
fn mix(hash: u64, more: u64) -> u64 {
    let product = u128::from(hash ^ more ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}

fn bytes_of(labels: &[Value]) -> usize {
    labels.iter().map(|label| LABEL_BYTES + if let Value::Text(text) = label { text.len() } else { 0 }).sum()
}

impl Tallies {
    /// How many spans were counted.
    pub fn spans(&self) -> u64 {
        self.0.spans
    }

    /// Of those, how many matched by way of links that are not sure.
    pub fn unsure_spans(&self) -> u64 {
        self.0.unsure_spans
    }

    pub fn is_empty(&self) -> bool {
        self.0.bytes == 0
    }

    /// There were too many series. It then holds none, and takes no more.
    pub fn has_overflowed(&self) -> bool {
        self.0.bytes > BYTES_MAX
    }

    /// Enough to grow, to be sent, and to be ranked.
    pub fn memory_bytes(&self) -> usize {
        let Table { bytes, cells, labels, .. } = &self.0;
        if self.has_overflowed() {
            0
        } else {
            bytes + cells.len() * CELL_SLACK_BYTES + labels.len() * SERIES_SLACK_BYTES
        }
    }

    /// For tallies that have no room to grow.
    pub fn overflow(&mut self) {
        self.0 = Table { bytes: BYTES_MAX + 1, ..Table::default() };
    }

    /// Counts the trace's spans that match and that begin within the steps.
    pub fn add(&mut self, spans: &Spans, metric: &Metric, steps: Steps, tree: &Tree, rests_on_links: bool) {
        if self.has_overflowed() {
            return;
        }
        let mut counted = 0;
        for node in spans.matching(tree).iter().map(|index| tree.node(index)) {
            if let Some(step) = steps.holding(node.placed.start_ns) {
                counted += u64::from(self.0.add(metric, step, &node));
            }
        }
        self.0.spans += counted;
        self.0.unsure_spans += if counted > 0 && rests_on_links && tree.is_unsure() { counted } else { 0 };
        self.free_if_overflowed();
    }

    pub fn merge(&mut self, other: Tallies) {
        if self.is_empty() || other.has_overflowed() {
            *self = other;
            return;
        } else if self.has_overflowed() {
            return;
        }
        let (own, other) = (&mut self.0, other.0);
        (own.spans, own.unsure_spans) = (own.spans + other.spans, own.unsure_spans + other.unsure_spans);
        for (series, labels) in other.labels {
            own.labels.entry(series).or_insert_with(|| {
                own.bytes += bytes_of(&labels);
                labels
            });
        }
        for (place, cell) in other.cells {
            own.bytes += match own.cells.entry(place) {
                Entry::Vacant(entry) => size_of::<Cell>() + entry.insert(cell).histogram.bytes(),
                Entry::Occupied(mut entry) => {
                    let before = entry.get().histogram.bytes();
                    entry.get_mut().merge(&cell);
                    entry.get().histogram.bytes() - before
                }
            };
        }
        self.free_if_overflowed();
    }

    fn free_if_overflowed(&mut self) {
        if self.has_overflowed() {
            self.overflow();
        }
    }
}

impl Table {
    /// Says whether the span counted, which it does not if it lacks the field that is summed up.
    #[inline]
    fn add(&mut self, metric: &Metric, step: u32, node: &Node) -> bool {
        let placed = node.placed;
        let value = match metric.function.subject() {
            None => Some(placed.last_ns().saturating_sub(placed.start_ns) as f64),
            Some(Field::Duration) => placed.end_ns.map(|end_ns| end_ns.saturating_sub(placed.start_ns) as f64),
            Some(field) => field.read(node).as_number(),
        };
        let Some(value) = value else { return false };
        let span = Example { value, trace: node.trace.id, start_ns: placed.start_ns };
        let series = metric.series_of(node);
        let labels = || metric.by.iter().map(|field| field.it.read(node));
        match &metric.function {
            Function::Histogram(_) => {
                let bound = (value.ceil() as u64).clamp(1, 1 << 63).next_power_of_two();
                let labels = || labels().chain([Value::Float(bound as f64)]).collect();
                self.count((mix(series, bound), step), labels, span, false);
            }
            Function::Compare { selection, start_ns, .. } => {
                let is_in_time =
                    start_ns.is_none_or(|(from_ns, until_ns)| (from_ns..until_ns).contains(&span.start_ns));
                self.compare(is_in_time && selection.holds(node), step, node, span);
            }
            function => {
                self.count((series, step), || labels().collect(), span, matches!(function, Function::Quantiles(..)))
            }
        }
        true
    }

    /// Each series has three labels: whether its spans are the selected ones, a field's name, and a value of that.
    fn compare(&mut self, is_selected: bool, step: u32, node: &Node, span: Example) {
        let mut count = |field_hash: u64, field: &dyn Fn() -> Field, value: Value<'static>| {
            let series = mix(mix(mix(0, is_selected.into()), field_hash), value.fingerprint());
            if !value.is_nil() {
                self.count(
                    (series, step),
                    || vec![is_selected.into(), Value::Text(field().name()), value],
                    span,
                    false,
                );
            }
        };
        for (number, field) in (0..).zip(Field::COMPARED) {
            count(number, &|| field.clone(), field.read(node));
        }
        for (key, value) in node.placed.span.member().labels() {
            count(Value::from(key).fingerprint(), &|| Field::Label(key.into()), value.into());
        }
    }

    #[inline]
    fn count(&mut self, place: (u64, u32), labels: impl FnOnce() -> Vec<Value<'static>>, span: Example, ranks: bool) {
        self.change(place, labels, span, |cell| {
            (cell.count, cell.sum, cell.min) = (cell.count + 1, cell.sum + span.value, cell.min.min(span.value));
            if ranks {
                cell.histogram.add(bucket_of(span.value), 1);
            }
        });
    }

    /// Adds spans to a cell, given the greatest of them, and keeps the table's size up to date.
    #[inline]
    fn change(
        &mut self,
        place: (u64, u32),
        labels: impl FnOnce() -> Vec<Value<'static>>,
        greatest: Example,
        add: impl FnOnce(&mut Cell),
    ) {
        let cell = self.cells.entry(place).or_insert_with(|| {
            self.bytes += size_of::<Cell>();
            if let Entry::Vacant(entry) = self.labels.entry(place.0) {
                self.bytes += bytes_of(entry.insert(labels()));
            }
            Cell { count: 0, sum: 0.0, min: greatest.value, greatest, histogram: Histogram::default() }
        });
        if greatest > cell.greatest {
            cell.greatest = greatest;
        }
        let before = cell.histogram.bytes();
        add(cell);
        self.bytes += cell.histogram.bytes() - before;
    }
}

impl Metric {
    #[inline]
    fn series_of(&self, node: &Node) -> u64 {
        self.by.iter().fold(0, |hash, field| mix(hash, field.it.fingerprint(node)))
    }
}
