//! From tallies to the series of an answer. Their labels are named as Tempo names them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use reqpath_records::SECOND_NS;
use rustc_hash::FxHashMap;

use super::{Cell, Example, Steps, Tallies};
use crate::{Fold, Function, Metric, Rank, Type, Value};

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

/// A series' cells, each with its step.
struct Group {
    labels: Vec<Value<'static>>,
    cells: Vec<(u32, Cell)>,
    spans: u64,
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

    fn series(&self, group: &Group, steps: Steps, one_in: u64) -> Vec<Series> {
        let mut by_step = vec![None; steps.count()];
        for (step, cell) in &group.cells {
            by_step.get_mut(*step as usize).into_iter().for_each(|place| *place = Some(cell));
        }
        let mut whole = group.cells[0].1.clone();
        group.cells[1..].iter().for_each(|(_, cell)| whole.merge(cell));
        let example = |cell: &&Cell| Example { value: cell.greatest.value / self.unit(), ..cell.greatest };
        let series = |quantile: Option<f64>| {
            let value = |cell, length_ns| self.value(cell, quantile.unwrap_or(0.0), length_ns, one_in);
            Series {
                labels: self.labels(&group.labels, quantile),
                values: by_step.iter().enumerate().map(|(step, &cell)| value(cell, steps.length_ns(step))).collect(),
                overall: value(Some(&whole), steps.until_ns - steps.from_ns),
                spans: group.spans,
                examples: by_step.iter().flatten().map(example).collect(),
            }
        };
        match &self.function {
            Function::Quantiles(_, quantiles) => quantiles.iter().map(|&quantile| series(Some(quantile))).collect(),
            _ => vec![series(None)],
        }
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
    /// Those with the most spans first, and how many more than `limit` there are. Counts and sums are scaled by `one_in`.
    pub fn into_series(mut self, metric: &Metric, steps: Steps, one_in: u64, limit: usize) -> (Vec<Series>, usize) {
        let mut cells = FxHashMap::<u64, Vec<(u32, Cell)>>::default();
        self.0.cells.into_iter().for_each(|((series, step), cell)| cells.entry(series).or_default().push((step, cell)));
        let mut groups = Vec::from_iter(cells.into_iter().map(|(series, cells)| Group {
            labels: self.0.labels.remove(&series).unwrap_or_default(),
            spans: cells.iter().map(|(_, cell)| cell.count).sum(),
            cells,
        }));
        groups.sort_by_cached_key(|it| (Reverse(it.spans), Vec::from_iter(it.labels.iter().map(Value::to_string))));
        if let Function::Compare { top, .. } = metric.function {
            groups = commonest(groups, top);
        }
        let each = if let Function::Quantiles(_, quantiles) = &metric.function { quantiles.len() } else { 1 };
        if let Some(rank) = metric.rank {
            let series = ranked(|| groups.iter().flat_map(|it| metric.series(it, steps, one_in)), rank, steps);
            let left_out = series.len().saturating_sub(limit);
            return (series.into_iter().take(limit).collect(), left_out);
        }
        let series = groups.iter().flat_map(|group| metric.series(group, steps, one_in)).take(limit).collect();
        (series, (groups.len() * each).saturating_sub(limit))
    }
}

/// Keeps the first values of each field on each side, and adds their totals, which have no value.
fn commonest(groups: Vec<Group>, top: usize) -> Vec<Group> {
    let (mut kept, mut totals) = (Vec::new(), BTreeMap::<_, (usize, Group)>::new());
    for group in groups {
        let [side, field, _] = &group.labels[..] else { continue };
        let empty =
            || (0, Group { labels: vec![side.clone(), field.clone(), Value::Nil], cells: Vec::new(), spans: 0 });
        let (values, total) = totals.entry((side.to_string(), field.to_string())).or_insert_with(empty);
        (*values, total.spans) = (*values + 1, total.spans + group.spans);
        for (step, cell) in &group.cells {
            match total.cells.binary_search_by_key(step, |it| it.0) {
                Ok(place) => total.cells[place].1.merge(cell),
                Err(place) => total.cells.insert(place, (*step, cell.clone())),
            }
        }
        kept.extend((*values <= top).then_some(group));
    }
    totals.into_values().map(|(_, total)| total).chain(kept).collect()
}

/// In each step only the highest or lowest values stay, and the earlier series of two that tie. The series are made
/// twice, since all of them may not fit in memory.
fn ranked<All: Iterator<Item = Series>>(all: impl Fn() -> All, rank: Rank, steps: Steps) -> Vec<Series> {
    let (sign, count) = match rank {
        Rank::Top(count) => (-1.0, count),
        Rank::Bottom(count) => (1.0, count),
    };
    let mut best = vec![Vec::<(f64, usize)>::new(); steps.count()];
    for (number, series) in all().enumerate() {
        for (best, value) in best.iter_mut().zip(series.values) {
            if let Some(score) = value.map(|value| sign * value) {
                best.insert(best.partition_point(|it| it.0 <= score), (score, number));
                best.truncate(count);
            }
        }
    }
    let thinned = all().enumerate().map(|(number, mut series)| {
        let is_kept = |best: &Vec<(f64, usize)>| best.iter().any(|it| it.1 == number);
        series.values.iter_mut().zip(&best).for_each(|(value, best)| *value = value.filter(|_| is_kept(best)));
        series
    });
    thinned.filter(|series| series.values.iter().any(Option::is_some)).collect()
}
