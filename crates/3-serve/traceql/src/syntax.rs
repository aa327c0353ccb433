//! A parsed query. Nodes send it to each other in this form, so a node refuses a variant that it does not know.

use regex::{Regex, RegexBuilder};
use reqpath_records::{Fingerprint, TraceId};
use serde::{Deserialize, Serialize};

use crate::{Detail, Field, Value};

/// Of a compiled regular expression.
const PATTERN_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Query {
    pub spans: Spans,
    /// Without one, the query is a search.
    pub metric: Option<Metric>,
    pub sampling: Sampling,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Sampling {
    /// Only if reading all would take long.
    #[default]
    AsNeeded,
    /// Far sooner than that, as for a list of suggestions.
    Thinly,
    Never,
    OneIn(u64),
}

/// Something with the text that the query has for it, by which the answer names it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Named<T> {
    pub name: String,
    pub it: T,
}

/// Turns sets of one trace's spans into others. A query begins with one set, of all spans.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Spans {
    Filter(Expr),
    /// The spans of all, if each has some.
    All(Vec<Spans>),
    Any(Vec<Spans>),
    /// The spans of `right` that have this relation to one of `left`.
    Related {
        left: Box<Spans>,
        relation: Relation,
        mode: Mode,
        right: Box<Spans>,
    },
    Pipeline(Vec<Spans>),
    Having(Named<Aggregate>, Comparison, Value<'static>),
    By(Named<Expr>),
    Coalesce,
    Select(Vec<Field>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relation {
    Child,
    Parent,
    Descendant,
    Ancestor,
    Sibling,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    Plain,
    /// Those that have the relation to none.
    Negated,
    /// With the spans of the left side that they are related to.
    Union,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Aggregate {
    Count,
    Of(Fold, Expr),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fold {
    Min,
    Max,
    Sum,
    Avg,
}

/// About one span.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Expr {
    Constant(Value<'static>),
    Field(Field),
    /// The usual condition, and the only one that an index can serve.
    Test(Field, Test),
    Compare(Box<Expr>, Comparison, Box<Expr>),
    Arithmetic(Box<Expr>, Operator, Box<Expr>),
    Not(Box<Expr>),
    All(Vec<Expr>),
    Any(Vec<Expr>),
    /// It has one of these as an id or a message key.
    HasKey(Vec<Fingerprint>),
    /// Its trace is one of these, which are sorted.
    InTraces(Vec<TraceId>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Test {
    Compare(Comparison, Value<'static>),
    /// With whether it must match or must not.
    Matches(Pattern, bool),
    Exists(bool),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    Unequal,
    Less,
    AtMost,
    Greater,
    AtLeast,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operator {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Power,
}

/// A regular expression that must match the whole text.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Pattern {
    source: String,
    pub(crate) whole: Regex,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Metric {
    pub function: Function,
    pub by: Vec<Named<Field>>,
    pub rank: Option<Rank>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Function {
    Rate,
    Count,
    Fold(Fold, Field),
    Quantiles(Field, Vec<f64>),
    Histogram(Field),
    /// Counts the values of many fields, in the selected spans and in the others.
    Compare {
        selection: Expr,
        top: usize,
        start_ns: Option<(i64, i64)>,
    },
}

/// Keeps so many series in each step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rank {
    Top(usize),
    Bottom(usize),
}

impl TryFrom<String> for Pattern {
    type Error = String;

    fn try_from(source: String) -> Result<Self, String> {
        let build = |text: &str| RegexBuilder::new(text).size_limit(PATTERN_BYTES_MAX).build();
        // It is checked alone first, since `a)|(b` would break out of the anchors.
        let whole = build(&source).and_then(|_| build(&format!("^(?s:{source})$")));
        let cause = |error: regex::Error| error.to_string().rsplit("error: ").next().unwrap_or_default().to_owned();
        Ok(Pattern { whole: whole.map_err(cause)?, source })
    }
}

impl From<Pattern> for String {
    fn from(pattern: Pattern) -> String {
        pattern.source
    }
}

impl PartialEq for Pattern {
    fn eq(&self, other: &Self) -> bool {
        self.source == other.source
    }
}

impl Comparison {
    /// For the same operands in the other order.
    pub(crate) fn mirrored(self) -> Self {
        match self {
            Comparison::Less => Comparison::Greater,
            Comparison::AtMost => Comparison::AtLeast,
            Comparison::Greater => Comparison::Less,
            Comparison::AtLeast => Comparison::AtMost,
            same => same,
        }
    }
}

impl Field {
    pub fn compared(self, comparison: Comparison, value: impl Into<Value<'static>>) -> Expr {
        Expr::Test(self, Test::Compare(comparison, value.into()))
    }

    pub fn is(self, value: impl Into<Value<'static>>) -> Expr {
        self.compared(Comparison::Equal, value)
    }
}

impl Expr {
    pub fn is_root() -> Expr {
        Field::NestedSetParent.compared(Comparison::Less, 0)
    }

    /// Whether it is one of the usual ways to ask for the root.
    pub fn asks_for_root(&self) -> bool {
        matches!(
            self,
            Expr::Test(Field::NestedSetParent, Test::Compare(Comparison::Less, Value::Int(0 | 1)))
                | Expr::Test(Field::NestedSetParent, Test::Compare(Comparison::Equal, Value::Int(-1)))
        )
    }

    /// What must all hold for it to hold.
    pub fn conjuncts(&self) -> Vec<&Expr> {
        match self {
            Expr::All(parts) => parts.iter().flat_map(Expr::conjuncts).collect(),
            Expr::Constant(Value::Bool(true)) => Vec::new(),
            single => vec![single],
        }
    }

    pub(crate) fn operands(&self) -> Vec<&Expr> {
        match self {
            Expr::Compare(left, _, right) | Expr::Arithmetic(left, _, right) => vec![left, right],
            Expr::Not(inner) => vec![inner],
            Expr::All(parts) | Expr::Any(parts) => parts.iter().collect(),
            _ => Vec::new(),
        }
    }

    pub fn fields(&self) -> Vec<&Field> {
        match self {
            Expr::Field(field) | Expr::Test(field, _) => vec![field],
            Expr::HasKey(_) => vec![&Field::Ids],
            Expr::InTraces(_) => vec![&Field::TraceId],
            _ => self.operands().into_iter().flat_map(Expr::fields).collect(),
        }
    }
}

impl Spans {
    pub(crate) fn operands(&self) -> Vec<&Spans> {
        match self {
            Spans::All(parts) | Spans::Any(parts) | Spans::Pipeline(parts) => parts.iter().collect(),
            Spans::Related { left, right, .. } => vec![left, right],
            _ => Vec::new(),
        }
    }

    /// Those that it tests or selects, each once.
    pub fn shown_fields(&self) -> Vec<&Field> {
        let all = self.fields(true);
        all.iter().enumerate().filter(|&(place, field)| !all[..place].contains(field)).map(|it| *it.1).collect()
    }

    /// With repeats. Without `selected`, only those that decide which spans match.
    fn fields(&self, selected: bool) -> Vec<&Field> {
        match self {
            Spans::Filter(expr)
            | Spans::By(Named { it: expr, .. })
            | Spans::Having(Named { it: Aggregate::Of(_, expr), .. }, ..) => expr.fields(),
            Spans::Select(fields) if selected => fields.iter().collect(),
            _ => self.operands().into_iter().flat_map(|part| part.fields(selected)).collect(),
        }
    }

    /// How much of a trace it takes to tell which spans match.
    pub fn detail(&self) -> Detail {
        let least = if self.sees_only_root() { Detail::Root } else { Detail::Outline };
        let is_root_test = |field: &&Field| least == Detail::Root && **field == Field::NestedSetParent;
        self.fields(false).into_iter().filter(|it| !is_root_test(it)).map(Field::detail).fold(least, Detail::max)
    }

    pub fn sees_only_root(&self) -> bool {
        match self {
            Spans::Filter(expr) => expr.conjuncts().into_iter().any(Expr::asks_for_root),
            Spans::Pipeline(stages) => stages.first().is_some_and(Spans::sees_only_root),
            _ => false,
        }
    }

    /// Whether a wrong parent could change which spans match.
    pub fn rests_on_links(&self) -> bool {
        match self {
            Spans::All(_) | Spans::Related { .. } | Spans::Having(..) => true,
            Spans::Filter(expr) => {
                let others = expr.conjuncts().into_iter().filter(|it| !it.asks_for_root());
                others.flat_map(Expr::fields).any(|field| field.rests_on_links(self.sees_only_root()))
            }
            _ => self.operands().into_iter().any(Spans::rests_on_links),
        }
    }
}

impl Function {
    pub fn name(&self) -> &'static str {
        match self {
            Function::Rate => "rate",
            Function::Count => "count_over_time",
            Function::Fold(Fold::Min, _) => "min_over_time",
            Function::Fold(Fold::Max, _) => "max_over_time",
            Function::Fold(Fold::Sum, _) => "sum_over_time",
            Function::Fold(Fold::Avg, _) => "avg_over_time",
            Function::Quantiles(..) => "quantile_over_time",
            Function::Histogram(_) => "histogram_over_time",
            Function::Compare { .. } => "compare",
        }
    }

    /// The field whose values it sums up, if it does not only count.
    pub fn subject(&self) -> Option<&Field> {
        match self {
            Function::Fold(_, field) | Function::Quantiles(field, _) | Function::Histogram(field) => Some(field),
            Function::Rate | Function::Count | Function::Compare { .. } => None,
        }
    }
}

impl Metric {
    fn fields(&self) -> Vec<&Field> {
        match &self.function {
            Function::Compare { selection, .. } => selection.fields().into_iter().chain(Field::COMPARED).collect(),
            function => self.by.iter().map(|field| &field.it).chain(function.subject()).collect(),
        }
    }

    /// How much of a trace it takes to measure these spans.
    pub fn detail(&self, spans: &Spans) -> Detail {
        // Only all of a trace's spans tell how sure its links are.
        let least = if self.rests_on_links(spans) { Detail::Outline } else { Detail::Root };
        self.fields().into_iter().map(Field::detail).fold(spans.detail().max(least), Detail::max)
    }

    pub fn rests_on_links(&self, spans: &Spans) -> bool {
        spans.rests_on_links() || self.fields().into_iter().any(|field| field.rests_on_links(spans.sees_only_root()))
    }
}
