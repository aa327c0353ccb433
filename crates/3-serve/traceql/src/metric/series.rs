//! From tallies to the series of an answer. Their labels are named as Tempo names them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use reqpath_records::SECOND_NS;

use super::rank::{Cutoffs, Point};
use super::{Cell, Example, Steps, Table, Tallies, bytes_of};
use crate::{Fold, Function, Metric, Type, Value};

const COMPARED_AS: &str = "__meta_type";

/// Durations are in seconds.
#[derive(Clone, Debug, PartialEq)]
pub struct Series {
    pub labels: Vec<(String, Value<'static>)>,
    /// For each step. Where no span matched, a count is zero and anything else is missing.
    pub values: Vec<Option<f64>>,
    /// Over all steps.
    pub overall: Option<f64>,
    /// How many spans it was worked out from, not scaled up for a sample.
    pub spans: u64,
    /// One for each step that has spans.
    pub examples: Vec<Example>,
}

/// The cells that have the same labels. They give one series, or one for each quantile.
struct Group {
    labels: Vec<Value<'static>>,
    /// Its places among all cells, in order of their steps.
    cells: Range<usize>,
    spans: u64,
}

/// All series of a metric, in order and ranked. They would take far more room than their cells, so each is made
/// only when it is asked for.
pub struct SeriesSet<'a> {
    metric: &'a Metric,
    steps: Steps,
    one_in: u64,
    /// Each with its series' hash and its step.
    cells: Vec<((u64, u32), Cell)>,
    groups: Vec<Group>,
    cutoffs: Option<Cutoffs>,
}

impl Metric {
    /// Whether its values are durations.
    pub fn gives_seconds(&self) -> bool {
        self.has_durations() && !matches!(self.function, Function::Histogram(_))
    }

    fn has_durations(&self) -> bool {
        self.function.subject().is_some_and(|field| field.kind() == Some(Type::Duration))
    }

    fn unit(&self) -> f64 {
        if self.has_durations() || self.function.subject().is_none() { SECOND_NS as f64 } else { 1.0 }
    }

    fn value(&self, cell: Option<&Cell>, quantile: f64, length_ns: i64, one_in: u64) -> Option<f64> {
        let count = (cell.map_or(0, |cell| cell.count) * one_in) as f64;
        let amount = match &self.function {
            Function::Rate => return Some(count * SECOND_NS as f64 / length_ns as f64),
            Function::Count | Function::Histogram(_) | Function::Compare { .. } => return Some(count),
            Function::Fold(Fold::Min, _) => cell?.min,
            Function::Fold(Fold::Max, _) => cell?.greatest.value,
            Function::Fold(Fold::Sum, _) => cell?.sum * one_in as f64,
            Function::Fold(Fold::Avg, _) => cell?.sum / cell?.count as f64,
            Function::Quantiles(..) => cell?.quantile(quantile)?,
        };
        Some(amount / self.unit())
    }

    fn quantiles(&self) -> Option<&[f64]> {
        if let Function::Quantiles(_, quantiles) = &self.function { Some(quantiles) } else { None }
    }

    fn labels(&self, values: &[Value<'static>], quantile: Option<f64>) -> Vec<(String, Value<'static>)> {
        let mut labels = Vec::from_iter(self.by.iter().map(|field| field.name.clone()).zip(values.iter().cloned()));
        match (&self.function, values) {
            (Function::Histogram(_), [.., Value::Float(bound)]) => {
                labels.push(("__bucket".into(), Value::Float(bound / self.unit())));
            }
            (Function::Compare { .. }, [Value::Bool(is_selected), field, value]) => {
                let side = if *is_selected { "selection" } else { "baseline" };
                let side = format!("{side}{}", if value.is_nil() { "_total" } else { "" });
                labels.extend([(COMPARED_AS.into(), side.into()), (field.to_string(), value.clone())]);
            }
            _ => labels.extend(quantile.map(|quantile| ("p".into(), Value::Float(quantile)))),
        }
        labels
    }
}

impl Cell {
    /// The least value that this share of all does not exceed.
    fn quantile(&self, quantile: f64) -> Option<f64> {
        match (quantile * self.count as f64).ceil() as u64 {
            ..=1 => Some(self.min),
            rank if rank >= self.count => Some(self.greatest.value),
            rank => Some(self.histogram.estimate(rank)?.clamp(self.min, self.greatest.value)),
        }
    }
}

impl Tallies {
    /// Counts and sums are scaled by `one_in`.
    pub fn into_set(self, metric: &Metric, steps: Steps, one_in: u64) -> SeriesSet<'_> {
        let Table { mut labels, cells, .. } = self.0;
        let (mut cells, mut end) =
            (Vec::from_iter(cells.into_iter().filter(|it| (it.0.1 as usize) < steps.count())), 0);
        cells.sort_unstable_by_key(|(place, _)| *place);
        let mut groups = Vec::from_iter(cells.chunk_by(|(a, _), (b, _)| a.0 == b.0).map(|own| {
            end += own.len();
            let labels = labels.remove(&own[0].0.0).unwrap_or_default();
            Group { labels, cells: end - own.len()..end, spans: own.iter().map(|(_, cell)| cell.count).sum() }
        }));
        drop(labels);
        groups.sort_by_cached_key(|it| (Reverse(it.spans), Vec::from_iter(it.labels.iter().map(Value::to_string))));
        let mut set = SeriesSet { metric, steps, one_in, cells, groups, cutoffs: None };
        if let Function::Compare { top, .. } = metric.function {
            set.keep_commonest(top);
        }
        set.cutoffs = metric.rank.map(|rank| {
            let counts = metric.value(None, 0.0, 1, 1).is_some();
            Cutoffs::new(rank, set.count_unranked(), counts, set.points_by_step())
        });
        set
    }

    /// Those with the most spans first, and how many more than `limit` there are.
    pub fn into_series(self, metric: &Metric, steps: Steps, one_in: u64, limit: usize) -> (Vec<Series>, usize) {
        let set = self.into_set(metric, steps, one_in);
        (set.iter().take(limit).collect(), set.count().saturating_sub(limit))
    }
}

impl Series {
    pub fn memory_bytes(&self) -> usize {
        let labels = self.labels.iter().map(|(name, value)| name.len() + bytes_of(std::slice::from_ref(value)));
        size_of::<Self>() + labels.sum::<usize>() + size_of_val(&self.values[..]) + size_of_val(&self.examples[..])
    }
}

impl SeriesSet<'_> {
    pub fn count(&self) -> usize {
        self.numbers().count()
    }

    /// Those with the most spans first.
    pub fn iter(&self) -> impl Iterator<Item = Series> {
        self.numbers().map(|number| self.series(number))
    }

    fn count_in_group(&self) -> usize {
        self.metric.quantiles().map_or(1, <[f64]>::len)
    }

    fn count_unranked(&self) -> usize {
        self.groups.len() * self.count_in_group()
    }

    /// Of the series that keep a value in some step.
    fn numbers(&self) -> impl Iterator<Item = usize> {
        let points = move |number| self.group(number).cells.clone().filter_map(move |cell| self.point(number, cell));
        (0..self.count_unranked())
            .filter(move |&it| self.cutoffs.as_ref().is_none_or(|all| all.keep_any(it, points(it))))
    }

    fn group(&self, number: usize) -> &Group {
        &self.groups[number / self.count_in_group()]
    }

    fn quantile(&self, number: usize) -> Option<f64> {
        self.metric.quantiles().map(|all| all[number % all.len()])
    }

    fn value(&self, number: usize, cell: Option<&Cell>, length_ns: i64) -> Option<f64> {
        self.metric.value(cell, self.quantile(number).unwrap_or(0.0), length_ns, self.one_in)
    }

    fn point(&self, number: usize, cell: usize) -> Option<Point> {
        let ((_, step), cell) = &self.cells[cell];
        let step = *step as usize;
        Some(Point { number, step, value: self.value(number, Some(cell), self.steps.length_ns(step))? })
    }

    /// Each step's in order of their series.
    fn points_by_step(&self) -> impl Iterator<Item = Vec<Point>> {
        let mut by_step = vec![Vec::new(); self.steps.count()];
        for (place, group) in self.groups.iter().enumerate() {
            group.cells.clone().for_each(|cell| by_step[self.cells[cell].0.1 as usize].push((place, cell)));
        }
        let each = self.count_in_group();
        let points = move |(place, cell): (usize, usize)| {
            (place * each..(place + 1) * each).filter_map(move |number| self.point(number, cell))
        };
        by_step.into_iter().map(move |cells| cells.into_iter().flat_map(points).collect())
    }

    fn series(&self, number: usize) -> Series {
        let (group, steps) = (self.group(number), self.steps);
        let (cells, mut by_step) = (&self.cells[group.cells.clone()], vec![None; steps.count()]);
        cells.iter().for_each(|((_, step), cell)| by_step[*step as usize] = Some(cell));
        let mut whole = cells[0].1.clone();
        cells[1..].iter().for_each(|(_, cell)| whole.merge(cell));
        let value = |(step, cell)| {
            let is_kept = |&value: &f64| self.cutoffs.as_ref().is_none_or(|it| it.keep(Point { number, step, value }));
            self.value(number, cell, steps.length_ns(step)).filter(is_kept)
        };
        let example =
            |(_, cell): &(_, Cell)| Example { value: cell.greatest.value / self.metric.unit(), ..cell.greatest };
        Series {
            labels: self.metric.labels(&group.labels, self.quantile(number)),
            values: by_step.into_iter().enumerate().map(value).collect(),
            overall: self.value(number, Some(&whole), steps.until_ns - steps.from_ns),
            spans: group.spans,
            examples: cells.iter().map(example).collect(),
        }
    }

    /// Keeps the first values of each field on each side, and adds their totals, which have no value.
    fn keep_commonest(&mut self, top: usize) {
        #[derive(Default)]
        struct Total {
            labels: Vec<Value<'static>>,
            values: usize,
            by_step: BTreeMap<u32, Cell>,
        }
        let (mut kept, mut totals) = (Vec::new(), BTreeMap::<_, Total>::new());
        for group in std::mem::take(&mut self.groups) {
            let [side, field, _] = &group.labels[..] else { continue };
            let empty = || Total { labels: vec![side.clone(), field.clone(), Value::Nil], ..Total::default() };
            let total = totals.entry((side.to_string(), field.to_string())).or_insert_with(empty);
            for ((_, step), cell) in &self.cells[group.cells.clone()] {
                total.by_step.entry(*step).and_modify(|sum| sum.merge(cell)).or_insert_with(|| cell.clone());
            }
            total.values += 1;
            kept.extend((total.values <= top).then_some(group));
        }
        for Total { labels, by_step, .. } in totals.into_values() {
            let (first, spans) = (self.cells.len(), by_step.values().map(|cell| cell.count).sum());
            self.cells.extend(by_step.into_iter().map(|(step, cell)| ((0, step), cell)));
            self.groups.push(Group { labels, cells: first..self.cells.len(), spans });
        }
        self.groups.extend(kept);
    }
}
