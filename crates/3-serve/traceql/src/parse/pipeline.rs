//! A query's stages, and the operators between sets of spans.

use super::expression::COMPARISONS;
use super::lexer::Token;
use super::{Mistake, Parse, Parser};
use crate::{Aggregate, Expr, Fold, Mode, Named, Query, Relation, Sampling, Spans, Value};

const RELATIONS: [(&str, (Relation, Mode)); 15] = [
    (">", (Relation::Child, Mode::Plain)),
    ("<", (Relation::Parent, Mode::Plain)),
    (">>", (Relation::Descendant, Mode::Plain)),
    ("<<", (Relation::Ancestor, Mode::Plain)),
    ("~", (Relation::Sibling, Mode::Plain)),
    ("!>", (Relation::Child, Mode::Negated)),
    ("!<", (Relation::Parent, Mode::Negated)),
    ("!>>", (Relation::Descendant, Mode::Negated)),
    ("!<<", (Relation::Ancestor, Mode::Negated)),
    ("!~", (Relation::Sibling, Mode::Negated)),
    ("&>", (Relation::Child, Mode::Union)),
    ("&<", (Relation::Parent, Mode::Union)),
    ("&>>", (Relation::Descendant, Mode::Union)),
    ("&<<", (Relation::Ancestor, Mode::Union)),
    ("&~", (Relation::Sibling, Mode::Union)),
];
const AGGREGATES: [(&str, Option<Fold>); 5] = [
    ("count", None),
    ("min", Some(Fold::Min)),
    ("max", Some(Fold::Max)),
    ("sum", Some(Fold::Sum)),
    ("avg", Some(Fold::Avg)),
];
const STAGES: &str = "`{`, or a function such as count, by, select, rate or quantile_over_time";

fn depth(spans: &Spans) -> usize {
    1 + spans.operands().into_iter().map(depth).max().unwrap_or(0)
}

impl Parser<'_> {
    pub(super) fn query(&mut self) -> Parse<Query> {
        let spans = self.pipeline()?;
        let metric = if self.take("|") { Some(self.metric()?) } else { None };
        let mut sampling = Sampling::default();
        while self.take("with") {
            sampling =
                self.in_brackets(|it| it.list(Self::hint))?.into_iter().flatten().next_back().unwrap_or(sampling);
        }
        match self.peek() {
            Token::End => Ok(Query { spans, metric, sampling }),
            _ if metric.is_some() && matches!(self.spelling(), "+" | "-" | "*" | "/") => {
                Err(self.unsupported("arithmetic on a metric"))
            }
            _ if metric.is_some() && COMPARISONS.iter().any(|it| it.0 == self.spelling()) => {
                Err(self.unsupported("a comparison after a metric"))
            }
            _ if metric.is_some() => Err(self.expected("`by`, `with` or the end")),
            _ => Err(self.expected("an operator, `|` or the end")),
        }
    }

    /// It ends before a `|` that leads to a metric.
    fn pipeline(&mut self) -> Parse<Spans> {
        let is_bare =
            matches!(self.peek(), Token::Word(word) if !AGGREGATES.iter().any(|it| it.0 == word) && word != "by");
        if is_bare {
            return Err(self.expected("`{`, as in `{ status = error }`"));
        }
        let mut stages = vec![self.stage()?];
        while self.spelling() == "|" && !self.leads_to_metric() {
            self.advance();
            stages.push(self.stage()?);
        }
        Ok(if stages.len() == 1 { stages.remove(0) } else { Spans::Pipeline(stages) })
    }

    fn stage(&mut self) -> Parse<Spans> {
        let start = self.place().start;
        if let Some(fold) = self.choose(&AGGREGATES) {
            let aggregate = self.in_brackets(|it| match fold {
                None => Ok(Aggregate::Count),
                Some(fold) => Ok(Aggregate::Of(fold, it.numeric()?)),
            })?;
            let aggregate = Named { name: self.text[self.since(start)].into(), it: aggregate };
            if matches!(self.spelling(), "+" | "-" | "*" | "/" | "%" | "^") {
                return Err(self.unsupported("arithmetic on an aggregate"));
            }
            let wanted = "a comparison, as in `count() > 2`. For a plot, use count_over_time or the like";
            let comparison = self.choose(&COMPARISONS).ok_or_else(|| self.expected(wanted))?;
            Ok(Spans::Having(aggregate, comparison, self.number()?))
        } else if self.take("by") {
            let key = self.in_brackets(Self::any_expression)?;
            Ok(Spans::By(Named { name: self.text[self.since(start)].into(), it: key }))
        } else if self.take("coalesce") {
            self.in_brackets(|_| Ok(Spans::Coalesce))
        } else if self.take("select") {
            self.in_brackets(|it| it.list(|it| Ok(it.field()?.it))).map(Spans::Select)
        } else if matches!(self.spelling(), "{" | "(") {
            self.joined()
        } else {
            Err(self.expected(STAGES))
        }
    }

    fn joined(&mut self) -> Parse<Spans> {
        let (mut left, mut follows_or) = (self.related()?, false);
        while let Some(is_and) = self.connective(follows_or) {
            let right = self.related()?;
            left = match (left, is_and) {
                (Spans::All(parts), true) => Spans::All(parts.into_iter().chain([right]).collect()),
                (Spans::Any(parts), false) => Spans::Any(parts.into_iter().chain([right]).collect()),
                (left, true) => Spans::All(vec![left, right]),
                (left, false) => Spans::Any(vec![left, right]),
            };
            follows_or = !is_and;
            self.check_depth(depth(&left))?;
        }
        Ok(left)
    }

    fn related(&mut self) -> Parse<Spans> {
        let mut left = self.operand()?;
        while let Some((relation, mode)) = self.choose(&RELATIONS) {
            left = Spans::Related { left: left.into(), relation, mode, right: self.operand()?.into() };
            self.check_depth(depth(&left))?;
        }
        Ok(left)
    }

    fn operand(&mut self) -> Parse<Spans> {
        if self.spelling() != "(" {
            return self.filter().map(Spans::Filter);
        }
        self.in_brackets(|it| {
            let inner = it.pipeline()?;
            if it.take("|") { Err(it.unsupported("a metric in brackets, as for arithmetic on it,")) } else { Ok(inner) }
        })
    }

    pub(super) fn filter(&mut self) -> Parse<Expr> {
        self.expect("{")?;
        if self.take("}") {
            return Ok(Expr::Constant(Value::Bool(true)));
        }
        let condition = self.condition()?;
        if self.take("}") { Ok(condition) } else { Err(self.expected("`&&`, `||` or `}`")) }
    }

    fn hint(&mut self) -> Parse<Option<Sampling>> {
        let is_sample = match self.spelling() {
            "sample" | "trace_sample" | "span_sample" => true,
            // A search always gives the newest traces, and a metric its examples.
            "most_recent" | "exemplars" => false,
            "" => return Err(self.expected("a hint such as `sample=false`")),
            other => return Err(self.unsupported(&format!("the hint `{other}`"))),
        };
        self.advance();
        self.expect("=")?;
        let start = self.place().start;
        let sampling = match self.choose(&[("true", Sampling::AsNeeded), ("false", Sampling::Never)]) {
            Some(sampling) => sampling,
            None => match self.number()?.as_number().filter(|share| !is_sample || (1e-6..=1.0).contains(share)) {
                Some(share) => Sampling::OneIn(share.recip().round() as u64),
                None => return Err(Mistake::new(self.since(start), "a sample is true, false, or a share such as 0.1")),
            },
        };
        Ok(is_sample.then_some(sampling))
    }
}
