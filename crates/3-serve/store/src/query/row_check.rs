//! The part of a query that a trace's row can answer.

use reqpath_traceql::{Comparison, Expr, Field, Test, Value};

use crate::TraceSummary;

#[derive(Clone)]
pub(super) enum RowCheck {
    /// Of a field that [`reader`] knows.
    Test(Field, Test),
    HasError,
    /// Some span may take so many nanoseconds.
    MayHoldSpanOf(i64),
    Not(Box<RowCheck>),
    All(Vec<RowCheck>),
    Any(Vec<RowCheck>),
}

/// `None` for a field that rows lack.
fn reader(field: &Field) -> Option<fn(&TraceSummary) -> Value<'static>> {
    Some(match field {
        Field::TraceId => |it| it.id.to_string().into(),
        Field::RootService => |it| it.entry.service.into(),
        Field::RootName => |it| it.entry.method.into(),
        Field::TraceDuration => |it| it.duration_ns.map_or(Value::Nil, Value::Duration),
        Field::Failed => |it| it.failure.is_some().into(),
        Field::FailureService => |it| it.failure.map(|failure| failure.operation.service).into(),
        Field::FailureName => |it| it.failure.map(|failure| failure.operation.method).into(),
        Field::Complete => |it| it.complete.into(),
        Field::Detached => |it| it.caused.into(),
        Field::Client => |it| it.client.into(),
        Field::TraceSpans => |it| it.spans.into(),
        _ => return None,
    })
}

impl RowCheck {
    /// One that passes just when the condition holds, if that is about the whole trace or is known to be about its root.
    pub fn of(condition: &Expr, is_of_root: bool) -> Option<Self> {
        let each = |parts: &[Expr]| parts.iter().map(|part| RowCheck::of(part, is_of_root)).collect::<Option<_>>();
        match condition {
            Expr::Test(field, test) => {
                let field = match field {
                    Field::Service if is_of_root => &Field::RootService,
                    Field::Name if is_of_root => &Field::RootName,
                    Field::Duration if is_of_root => &Field::TraceDuration,
                    other => other,
                };
                reader(field).map(|_| RowCheck::Test(field.clone(), test.clone()))
            }
            Expr::Not(inner) => Some(RowCheck::Not(RowCheck::of(inner, is_of_root)?.into())),
            Expr::All(parts) => each(parts).map(RowCheck::All),
            Expr::Any(parts) => each(parts).map(RowCheck::Any),
            _ => None,
        }
    }

    pub fn passes(&self, trace: &TraceSummary) -> bool {
        match self {
            RowCheck::Test(field, test) => reader(field).is_some_and(|read| test.passes(&read(trace))),
            RowCheck::HasError => trace.error_spans > 0,
            // Children fit inside their parents.
            RowCheck::MayHoldSpanOf(least_ns) => trace.duration_ns.is_none_or(|ns| ns >= *least_ns),
            RowCheck::Not(inner) => !inner.passes(trace),
            RowCheck::All(parts) => parts.iter().all(|part| part.passes(trace)),
            RowCheck::Any(parts) => parts.iter().any(|part| part.passes(trace)),
        }
    }

    pub fn reads_client(&self) -> bool {
        match self {
            RowCheck::Test(field, _) => *field == Field::Client,
            RowCheck::Not(inner) => inner.reads_client(),
            RowCheck::All(parts) | RowCheck::Any(parts) => parts.iter().any(RowCheck::reads_client),
            RowCheck::HasError | RowCheck::MayHoldSpanOf(_) => false,
        }
    }

    /// Whether no trace passes that has this value in this field.
    pub fn rules_out(&self, wanted: &Field, value: &Value) -> bool {
        match self {
            RowCheck::Test(field, test) => field == wanted && !test.passes(value),
            RowCheck::All(parts) => parts.iter().any(|part| part.rules_out(wanted, value)),
            _ => false,
        }
    }

    pub fn requires_error(&self) -> bool {
        matches!(self, RowCheck::HasError) || matches!(self, RowCheck::All(all) if all.iter().any(Self::requires_error))
    }

    /// No trace passes whose root ended sooner than this.
    pub fn least_duration_ns(&self) -> i64 {
        match self {
            RowCheck::Test(Field::TraceDuration, Test::Compare(Comparison::Greater | Comparison::AtLeast, least)) => {
                least.as_whole().unwrap_or(0)
            }
            RowCheck::MayHoldSpanOf(least_ns) => *least_ns,
            RowCheck::All(parts) => parts.iter().map(RowCheck::least_duration_ns).max().unwrap_or(0),
            _ => 0,
        }
    }
}
