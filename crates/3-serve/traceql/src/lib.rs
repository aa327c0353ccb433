//! TraceQL, the query language of Grafana Tempo: its parser, the fields that it can ask for, and its evaluation on one
//! trace at a time. Nothing here knows how traces are stored.

mod condition;
mod conventions;
mod field;
mod mask;
mod metric;
mod parse;
mod spanset;
mod structure;
mod syntax;
mod tree;
mod value;

pub use field::{Detail, Field, Scope};
pub use metric::{Example, Series, SeriesSet, Steps, Tallies, Timing};
pub use parse::{Mistake, Parsed, parse};
pub use spanset::Spanset;
pub use syntax::*;
pub use tree::{Node, SURE_MIN, Tree};
pub use value::{SpanKind, Status, Type, Value};
