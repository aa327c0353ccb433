//! What stands between braces. Types are checked as it is read, so that a mistake can be pointed at.

use std::net::IpAddr;
use std::ops::Range;

use super::lexer::Token;
use super::{Mistake, Parse, Parser};
use crate::value::KEYWORDS;
use crate::{Comparison, Expr, Field, Named, Operator, Pattern, Scope, Test, Type, Value};

pub(super) const COMPARISONS: [(&str, Comparison); 6] = [
    ("=", Comparison::Equal),
    ("!=", Comparison::Unequal),
    ("<", Comparison::Less),
    ("<=", Comparison::AtMost),
    (">", Comparison::Greater),
    (">=", Comparison::AtLeast),
];
const SUMS: [(&str, Operator); 2] = [("+", Operator::Add), ("-", Operator::Subtract)];
const PRODUCTS: [(&str, Operator); 3] =
    [("*", Operator::Multiply), ("/", Operator::Divide), ("%", Operator::Remainder)];
/// Tempo's intrinsics for what a captured span never has. Grafana asks for some of them unbidden.
const EMPTY_INTRINSICS: [&str; 8] = [
    "statusMessage",
    "span:statusMessage",
    "event:name",
    "event:timeSinceStart",
    "link:traceID",
    "link:spanID",
    "instrumentation:name",
    "instrumentation:version",
];
/// No field, since an id is stored only as a hash.
const ID: [&str; 2] = ["span.reqpath.id", ".reqpath.id"];
/// Each may take a megabyte, and a millisecond to compile on every node.
const PATTERNS_MAX: usize = 32;

struct Typed {
    expr: Expr,
    /// `None` for what is always missing.
    kind: Option<Type>,
    place: Range<usize>,
}

fn depth(expr: &Expr) -> usize {
    1 + expr.operands().into_iter().map(depth).max().unwrap_or(0)
}

/// An address or an id in the spelling that its field gives.
fn respelled(field: &Field, value: Value<'static>) -> Value<'static> {
    let usual = value.as_text().and_then(|text| match field {
        Field::LocalAddress | Field::PeerAddress | Field::ServerAddress | Field::Client => {
            text.parse().ok().map(|address: IpAddr| address.to_canonical().to_string())
        }
        Field::TraceId => Some(format!("{:0>32}", text.to_lowercase())),
        Field::SpanId | Field::ParentId => Some(format!("{:0>16}", text.to_lowercase())),
        _ => None,
    });
    usual.map_or(value, Value::from)
}

impl Parser<'_> {
    pub(super) fn condition(&mut self) -> Parse<Expr> {
        let typed = self.logical()?;
        self.as_condition(typed)
    }

    pub(super) fn numeric(&mut self) -> Parse<Expr> {
        let typed = self.logical()?;
        self.check(&typed, Type::is_number, "a number").map(|()| typed.expr)
    }

    pub(super) fn any_expression(&mut self) -> Parse<Expr> {
        Ok(self.logical()?.expr)
    }

    pub(super) fn field(&mut self) -> Parse<Named<Field>> {
        let Token::Word(name) = self.peek().clone() else { return Err(self.expected("a field")) };
        if name == "parent" || name.starts_with("parent.") {
            return Err(self.unsupported("`parent` (use the operator `>`, or `span.reqpath.parent.service`)"));
        } else if ID.contains(&name.as_str()) {
            return Err(Mistake::new(self.place(), "an id is stored as a hash, so only `= \"text\"` works on it"));
        }
        let empty = EMPTY_INTRINSICS.contains(&name.as_str()).then(|| Field::Absent(name.clone()));
        let field = empty.or_else(|| Field::named(&name));
        let is_odd = |it: &Field| matches!(it, Field::Absent(_) | Field::Label(_)) && !it.is_usual_label();
        let hint = field.as_ref().is_none_or(is_odd).then(|| Field::likest(&name)).flatten();
        let hint = hint.map(|known| format!("; did you mean `{known}`?"));
        let Some(field) = field else {
            let hint = hint.unwrap_or("; text goes in double quotes, and an attribute begins with a dot".into());
            return Err(Mistake::new(self.place(), format!("`{name}` is no field{hint}")));
        };
        match (&field, hint) {
            (Field::Absent(_), hint) => {
                self.warn(self.place(), format!("no span has `{name}`{}", hint.unwrap_or_default()))
            }
            (Field::Label(key), hint) if hint.is_some() || (key.contains('.') && name.starts_with('.')) => {
                self.warn(self.place(), format!("`{name}` is taken for a label{}", hint.unwrap_or_default()));
            }
            _ => {}
        }
        self.advance();
        Ok(Named { name, it: field })
    }

    fn check(&self, typed: &Typed, fits: impl Fn(Type) -> bool, wanted: &str) -> Parse<()> {
        let Some(kind) = typed.kind.filter(|&kind| !fits(kind)) else { return Ok(()) };
        let text = &self.text[typed.place.clone()];
        Err(Mistake::new(typed.place.clone(), format!("`{text}` is {}, but {wanted} is needed here", kind.described())))
    }

    fn as_condition(&self, typed: Typed) -> Parse<Expr> {
        if self.spelling() == "==" {
            return Err(Mistake::new(self.place(), "equality is written `=`"));
        }
        self.check(&typed, |kind| kind == Type::Bool, "a condition")?;
        Ok(if let Expr::Field(field) = typed.expr { field.is(true) } else { typed.expr })
    }

    /// For what began at this byte and has just been read.
    fn typed(&self, start: usize, expr: Expr, kind: Option<Type>) -> Parse<Typed> {
        self.check_depth(depth(&expr)).map(|()| Typed { expr, kind, place: self.since(start) })
    }

    fn logical(&mut self) -> Parse<Typed> {
        let (mut left, mut follows_or) = (self.comparison()?, false);
        while let Some(is_and) = self.connective(follows_or) {
            let (start, first, right) = (left.place.start, self.as_condition(left)?, self.comparison()?);
            let right = self.as_condition(right)?;
            let expr = match (first, is_and) {
                (Expr::All(parts), true) => Expr::All(parts.into_iter().chain([right]).collect()),
                (Expr::Any(parts), false) => Expr::Any(parts.into_iter().chain([right]).collect()),
                (first, true) => Expr::All(vec![first, right]),
                (first, false) => Expr::Any(vec![first, right]),
            };
            (left, follows_or) = (self.typed(start, expr, Some(Type::Bool))?, !is_and);
        }
        Ok(left)
    }

    fn comparison(&mut self) -> Parse<Typed> {
        let start = self.place().start;
        if let Some(id) = self.id()? {
            return self.typed(start, id, Some(Type::Bool));
        }
        let mut left = self.sum()?;
        loop {
            let expr = if let Some(comparison) = self.choose(&COMPARISONS) {
                let right = self.sum()?;
                self.compared(left, comparison, right)?
            } else if let Some(wanted) = self.choose(&[("=~", true), ("!~", false)]) {
                self.matched(left, wanted)?
            } else {
                return Ok(left);
            };
            left = self.typed(start, expr, Some(Type::Bool))?;
        }
    }

    fn id(&mut self) -> Parse<Option<Expr>> {
        let [(Token::Word(name), _), (Token::Symbol("="), _), (Token::Literal(Value::Text(id)), place), ..] =
            &self.tokens[self.next..]
        else {
            return Ok(None);
        };
        if !ID.contains(&name.as_str()) {
            return Ok(None);
        } else if self.keys.is_empty() {
            return Err(Mistake::new(place.clone(), "this server has no key, so it cannot search by id"));
        }
        let hashes = self.keys.iter().map(|key| key.of_id(id.as_bytes())).collect();
        self.next += 3;
        Ok(Some(Expr::HasKey(hashes)))
    }

    fn compared(&mut self, left: Typed, comparison: Comparison, right: Typed) -> Parse<Expr> {
        if matches!((&left.expr, &right.expr), (Expr::Constant(_), Expr::Field(_))) {
            return self.compared(right, comparison.mirrored(), left);
        }
        let (place, is_equality) = (right.place.clone(), matches!(comparison, Comparison::Equal | Comparison::Unequal));
        if !is_equality {
            self.check(&left, |kind| kind.is_number() || kind == Type::Text, "something with an order")?;
        }
        if let Some(own) = left.kind {
            let fits = |kind: Type| kind == own || (kind.is_number() && own.is_number());
            match self.check(&right, fits, own.described()) {
                // Another tracer's spans may have this attribute with another type, so Grafana may ask so.
                Err(mistake) if matches!(&left.expr, Expr::Field(it) if it.scope() != Scope::Intrinsic) => {
                    self.warn(mistake.place, mistake.message + ", so this never holds");
                }
                checked => checked?,
            }
        }
        Ok(match (left.expr, right.expr) {
            (Expr::Field(field), Expr::Constant(Value::Nil)) if is_equality => {
                Expr::Test(field, Test::Exists(comparison == Comparison::Unequal))
            }
            (Expr::Constant(Value::Nil), _) | (_, Expr::Constant(Value::Nil)) => {
                return Err(Mistake::new(place, "only a field can be compared with nil, by `=` or `!=`"));
            }
            (Expr::Field(field), Expr::Constant(value)) => {
                match (field.kind(), &value) {
                    (Some(Type::Duration), Value::Int(1..)) => {
                        self.warn(place, format!("`{value}` has no unit, so it is taken as nanoseconds"));
                    }
                    (_, Value::Status(crate::Status::Ok)) => {
                        self.warn(place, "a captured span that did not fail has the status `unset`".into());
                    }
                    _ => {}
                }
                let value = if is_equality { respelled(&field, value) } else { value };
                field.compared(comparison, value)
            }
            (left, right) => Expr::Compare(left.into(), comparison, right.into()),
        })
    }

    fn matched(&mut self, left: Typed, wanted: bool) -> Parse<Expr> {
        self.check(&left, |kind| kind == Type::Text, "text")?;
        let Expr::Field(field) = left.expr else {
            return Err(Mistake::new(left.place, "only a field can be matched with a regular expression"));
        };
        let Token::Literal(Value::Text(source)) = self.peek().clone() else {
            return Err(self.expected("a regular expression in quotes"));
        };
        self.patterns += 1;
        if self.patterns > PATTERNS_MAX {
            return Err(Mistake::new(
                self.place(),
                format!("a query may have up to {PATTERNS_MAX} regular expressions"),
            ));
        }
        let invalid = |cause| Mistake::new(self.place(), format!("this regular expression is invalid: {cause}"));
        let pattern = Pattern::try_from(source.into_owned()).map_err(invalid)?;
        self.advance();
        Ok(Expr::Test(field, Test::Matches(pattern, wanted)))
    }

    fn sum(&mut self) -> Parse<Typed> {
        self.chain(&SUMS, Self::signed)
    }

    fn chain(&mut self, operators: &[(&str, Operator)], operand: fn(&mut Self) -> Parse<Typed>) -> Parse<Typed> {
        let mut left = operand(self)?;
        while let Some(operator) = self.choose(operators) {
            let right = operand(self)?;
            left = self.calculated(left, operator, right)?;
        }
        Ok(left)
    }

    fn calculated(&self, left: Typed, operator: Operator, right: Typed) -> Parse<Typed> {
        [&left, &right].into_iter().try_for_each(|side| self.check(side, Type::is_number, "a number"))?;
        let start = left.place.start;
        if let (Expr::Constant(left), Expr::Constant(right)) = (&left.expr, &right.expr) {
            let value =
                operator.apply(left, right).ok_or_else(|| Mistake::new(self.since(start), "this has no value"))?;
            let kind = value.kind();
            return self.typed(start, Expr::Constant(value), kind);
        }
        self.typed(start, Expr::Arithmetic(left.expr.into(), operator, right.expr.into()), Some(Type::Float))
    }

    fn signed(&mut self) -> Parse<Typed> {
        let place = self.place();
        if self.take("!") {
            let inner = self.nested(Self::signed)?;
            self.typed(place.start, Expr::Not(self.as_condition(inner)?.into()), Some(Type::Bool))
        } else if self.take("-") {
            let inner = self.nested(Self::signed)?;
            let zero = if inner.kind == Some(Type::Duration) { Value::Duration(0) } else { Value::Int(0) };
            self.calculated(Typed { kind: zero.kind(), expr: Expr::Constant(zero), place }, Operator::Subtract, inner)
        } else {
            self.chain(&PRODUCTS, Self::power)
        }
    }

    fn power(&mut self) -> Parse<Typed> {
        if matches!(self.spelling(), "-" | "!") {
            return self.signed();
        }
        let base = self.atom()?;
        if !self.take("^") {
            return Ok(base);
        }
        let exponent = self.nested(Self::power)?;
        self.calculated(base, Operator::Power, exponent)
    }

    fn atom(&mut self) -> Parse<Typed> {
        let start = self.place().start;
        let keyword = KEYWORDS.into_iter().find(|keyword| keyword.0 == self.spelling());
        let value = match (self.peek(), keyword) {
            (_, Some((_, value))) => value,
            (Token::Literal(value), _) => value.clone(),
            (Token::Symbol("("), _) => {
                let inner = self.in_brackets(Self::logical)?;
                return Ok(Typed { place: self.since(start), ..inner });
            }
            (Token::Word(_), _) => {
                let field = self.field()?.it;
                return Ok(Typed { kind: field.kind(), expr: Expr::Field(field), place: self.since(start) });
            }
            _ => return Err(self.expected("a field or a value")),
        };
        self.advance();
        Ok(Typed { kind: value.kind(), expr: Expr::Constant(value), place: self.since(start) })
    }
}
