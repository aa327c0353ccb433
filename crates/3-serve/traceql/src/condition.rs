//! Expressions about one span.

use crate::mask::Mask;
use crate::{Comparison, Expr, Field, Node, Operator, Test, Tree, Value};

impl Comparison {
    /// A missing value, or one of another type, is not even unequal.
    #[inline]
    pub fn holds(self, left: &Value, right: &Value) -> bool {
        if let (Comparison::Equal, Value::Text(left), Value::Text(right)) = (self, left, right) {
            return left == right;
        }
        left.order(right).is_some_and(|order| match self {
            Comparison::Equal => order.is_eq(),
            Comparison::Unequal => order.is_ne(),
            Comparison::Less => order.is_lt(),
            Comparison::AtMost => order.is_le(),
            Comparison::Greater => order.is_gt(),
            Comparison::AtLeast => order.is_ge(),
        })
    }
}

impl Test {
    #[inline]
    pub fn passes(&self, value: &Value) -> bool {
        match self {
            Test::Compare(comparison, constant) => comparison.holds(value, constant),
            Test::Matches(pattern, wanted) => value.as_text().is_some_and(|it| pattern.whole.is_match(it) == *wanted),
            Test::Exists(wanted) => value.is_nil() != *wanted,
        }
    }
}

impl Operator {
    /// Integers stay integers. What overflows or is divided by zero is missing.
    pub(crate) fn apply(self, left: &Value, right: &Value) -> Option<Value<'static>> {
        let exact = |left: i64, right: i64| match self {
            Operator::Add => left.checked_add(right),
            Operator::Subtract => left.checked_sub(right),
            Operator::Multiply => left.checked_mul(right),
            Operator::Divide => left.checked_div(right),
            Operator::Remainder => left.checked_rem(right),
            Operator::Power => left.checked_pow(right.try_into().ok()?),
        };
        match (left, right) {
            (&Value::Int(left), &Value::Int(right)) => return exact(left, right).map(Value::Int),
            (&Value::Duration(left), &Value::Duration(right)) if matches!(self, Self::Add | Self::Subtract) => {
                return exact(left, right).map(Value::Duration);
            }
            _ => {}
        }
        let (left, right) = (left.as_number()?, right.as_number()?);
        let result = match self {
            Operator::Add => left + right,
            Operator::Subtract => left - right,
            Operator::Multiply => left * right,
            Operator::Divide => left / right,
            Operator::Remainder => left % right,
            Operator::Power => left.powf(right),
        };
        result.is_finite().then_some(Value::Float(result))
    }
}

impl Expr {
    pub(crate) fn value(&self, node: &Node) -> Value<'_> {
        match self {
            Expr::Constant(value) => value.borrowed(),
            Expr::Field(field) => field.read(node),
            Expr::Arithmetic(left, operator, right) => {
                operator.apply(&left.value(node), &right.value(node)).unwrap_or_default()
            }
            condition => Value::Bool(condition.holds(node)),
        }
    }

    pub(crate) fn holds(&self, node: &Node) -> bool {
        match self {
            Expr::Test(field, test) => test.passes(&field.read(node)),
            Expr::Compare(left, comparison, right) => comparison.holds(&left.value(node), &right.value(node)),
            Expr::Not(inner) => !inner.holds(node),
            Expr::All(parts) => parts.iter().all(|part| part.holds(node)),
            Expr::Any(parts) => parts.iter().any(|part| part.holds(node)),
            Expr::HasKey(keys) => {
                let facts = &node.placed.span.facts;
                facts.ids.iter().chain(facts.message_key).any(|key| keys.contains(&key))
            }
            Expr::InTraces(ids) => ids.binary_search(&node.trace.id).is_ok(),
            Expr::Constant(_) | Expr::Field(_) | Expr::Arithmetic(..) => matches!(self.value(node), Value::Bool(true)),
        }
    }

    /// Keeps the spans for which it holds. One test goes over all spans at once, and the most usual have their own loops.
    pub(crate) fn narrow(&self, tree: &Tree, spans: &mut Mask) {
        let placed = &tree.trace.spans;
        match self {
            Expr::Constant(Value::Bool(true)) => {}
            Expr::All(parts) => parts.iter().for_each(|part| part.narrow(tree, spans)),
            _ if self.asks_for_root() => spans.retain(|index| index == 0),
            Expr::Test(Field::Service, Test::Compare(Comparison::Equal, Value::Text(service))) => {
                spans.retain(|index| placed[index].span.instance.service().as_str() == service);
            }
            Expr::Test(Field::Kind, Test::Compare(Comparison::Equal, Value::Kind(kind))) => {
                spans.retain(|index| tree.node(index).kind() == *kind);
            }
            _ => spans.retain(|index| self.holds(&tree.node(index))),
        }
    }
}
