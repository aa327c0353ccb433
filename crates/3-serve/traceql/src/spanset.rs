//! The stages of a query that work on sets of spans.

use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use crate::mask::Mask;
use crate::structure::relate;
use crate::{Aggregate, Fold, Mode, Named, Spans, Tree, Value};

/// Never empty.
#[derive(Clone, Debug, PartialEq)]
pub struct Spanset<'q> {
    spans: Mask,
    /// What `by` and the aggregates found, under their text in the query.
    pub attributes: Vec<(&'q str, Value<'q>)>,
}

type Sets<'q> = SmallVec<[Spanset<'q>; 1]>;

impl<'q> Spanset<'q> {
    /// Indexes into the trace's spans, in order.
    pub fn spans(&self) -> impl Iterator<Item = usize> {
        self.spans.iter()
    }

    fn with_spans(&self, spans: Mask) -> Sets<'q> {
        if spans.is_empty() { Sets::new() } else { smallvec![Spanset { spans, attributes: self.attributes.clone() }] }
    }
}

fn union(tree: &Tree, sets: &[Spanset]) -> Mask {
    let mut all = Mask::none(tree.trace.spans.len());
    sets.iter().for_each(|set| all.add_all(&set.spans));
    all
}

impl Spans {
    /// None if the trace does not match.
    pub fn spansets<'q>(&'q self, tree: &Tree) -> impl Iterator<Item = Spanset<'q>> + use<'q> {
        self.apply(tree, &Spanset { spans: Mask::all(tree.trace.spans.len()), attributes: Vec::new() }).into_iter()
    }

    pub fn matches(&self, tree: &Tree) -> bool {
        !self.matching(tree).is_empty()
    }

    /// Whether it would match if this span were all that it is given.
    pub fn picks(&self, tree: &Tree, index: usize) -> bool {
        let mut alone = Mask::none(tree.trace.spans.len());
        alone.add_if(index, true);
        !self.among(tree, alone).is_empty()
    }

    /// The spans of all its sets.
    pub(crate) fn matching(&self, tree: &Tree) -> Mask {
        self.among(tree, Mask::all(tree.trace.spans.len()))
    }

    /// As [`apply`](Self::apply), with the sets joined and without their attributes.
    fn among(&self, tree: &Tree, mut spans: Mask) -> Mask {
        let mut found = Mask::none(tree.trace.spans.len());
        match self {
            Spans::Filter(condition) => {
                condition.narrow(tree, &mut spans);
                spans
            }
            Spans::All(parts) | Spans::Any(parts) => {
                for part in parts {
                    let own = part.among(tree, spans.clone());
                    if own.is_empty() && matches!(self, Spans::All(_)) {
                        return own;
                    }
                    found.add_all(&own);
                }
                found
            }
            Spans::Related { left, relation, mode, right } => match left.among(tree, spans.clone()) {
                left if left.is_empty() && *mode != Mode::Negated => found,
                left => relate(&tree.trace.spans, left, *relation, *mode, right.among(tree, spans)),
            },
            _ => union(tree, &self.apply(tree, &Spanset { spans, attributes: Vec::new() })),
        }
    }

    fn apply<'q>(&'q self, tree: &Tree, set: &Spanset<'q>) -> Sets<'q> {
        match self {
            Spans::Filter(_) | Spans::All(_) | Spans::Any(_) | Spans::Related { .. } => {
                set.with_spans(self.among(tree, set.spans.clone()))
            }
            Spans::Pipeline(stages) => stages.iter().fold(smallvec![set.clone()], |sets: Sets, stage| match stage {
                Spans::Coalesce if !sets.is_empty() => {
                    smallvec![Spanset { spans: union(tree, &sets), attributes: Vec::new() }]
                }
                _ => sets.iter().flat_map(|set| stage.apply(tree, set)).collect(),
            }),
            Spans::Having(Named { name, it: aggregate }, comparison, bound) => {
                let value = aggregate.of(tree, &set.spans);
                let mut kept = Sets::from_iter(comparison.holds(&value, bound).then(|| set.clone()));
                kept.iter_mut().for_each(|set| set.attributes.push((name, value.clone())));
                kept
            }
            Spans::By(Named { name, it: key }) => {
                let (mut groups, mut places) = (Sets::new(), FxHashMap::default());
                for index in set.spans.iter() {
                    let value = key.value(&tree.node(index));
                    let place = *places.entry(value.fingerprint()).or_insert_with(|| {
                        let attributes = set.attributes.iter().cloned().chain([(name.as_str(), value)]).collect();
                        groups.push(Spanset { spans: Mask::none(tree.trace.spans.len()), attributes });
                        groups.len() - 1
                    });
                    groups[place].spans.add_if(index, true);
                }
                groups
            }
            Spans::Coalesce | Spans::Select(_) => smallvec![set.clone()],
        }
    }
}

impl Aggregate {
    /// Spans that lack the value are left out.
    fn of(&self, tree: &Tree, spans: &Mask) -> Value<'static> {
        let Aggregate::Of(fold, subject) = self else { return Value::Int(spans.len() as i64) };
        let (mut count, mut total, mut sample) = (0.0, None, Value::Nil);
        for value in spans.iter().map(|index| subject.value(&tree.node(index))) {
            let Some(number) = value.as_number() else { continue };
            let join = match fold {
                Fold::Min => f64::min,
                Fold::Max => f64::max,
                Fold::Sum | Fold::Avg => |sum, more| sum + more,
            };
            (count, total, sample) = (count + 1.0, Some(total.map_or(number, |total| join(total, number))), value);
        }
        let Some(total) = total.map(|total| if *fold == Fold::Avg { total / count } else { total }) else {
            return Value::Nil;
        };
        match sample {
            Value::Duration(_) => Value::Duration(total as i64),
            Value::Int(_) if *fold != Fold::Avg => Value::Int(total as i64),
            _ => Value::Float(total),
        }
    }
}
