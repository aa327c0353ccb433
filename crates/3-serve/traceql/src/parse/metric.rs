//! The last stages of a query that gives series over time.

use super::lexer::Token;
use super::{Mistake, Parse, Parser};
use crate::{Field, Fold, Function, Metric, Rank, Value};

const BY_FIELDS_MAX: usize = 5;
const QUANTILES_MAX: usize = 10;
const USUAL_COMPARED_VALUES: usize = 10;

#[derive(Clone, Copy)]
enum Form {
    Rate,
    Count,
    Fold(Fold),
    Quantiles,
    Histogram,
    Compare,
}

const FUNCTIONS: [(&str, Form); 9] = [
    ("rate", Form::Rate),
    ("count_over_time", Form::Count),
    ("min_over_time", Form::Fold(Fold::Min)),
    ("max_over_time", Form::Fold(Fold::Max)),
    ("sum_over_time", Form::Fold(Fold::Sum)),
    ("avg_over_time", Form::Fold(Fold::Avg)),
    ("quantile_over_time", Form::Quantiles),
    ("histogram_over_time", Form::Histogram),
    ("compare", Form::Compare),
];
const RANKS: [(&str, bool); 2] = [("topk", true), ("bottomk", false)];

impl Parser<'_> {
    /// Whether the token after the next is a metric's function.
    pub(super) fn leads_to_metric(&self) -> bool {
        matches!(self.tokens.get(self.next + 1), Some((Token::Word(word), _)) if FUNCTIONS.iter().any(|it| it.0 == word))
    }

    pub(super) fn metric(&mut self) -> Parse<Metric> {
        let form = self.choose(&FUNCTIONS).ok_or_else(|| self.expected("a function such as rate"))?;
        let mut metric = Metric { function: self.in_brackets(|it| it.function(form))?, by: Vec::new(), rank: None };
        if matches!(form, Form::Compare) {
            return Ok(metric);
        }
        let start = self.place().start;
        if self.take("by") {
            metric.by = self.in_brackets(|it| it.list(Self::field))?;
        }
        if metric.by.len() > BY_FIELDS_MAX {
            return Err(Mistake::new(self.since(start), format!("`by` takes up to {BY_FIELDS_MAX} fields")));
        }
        if self.take("|") {
            let is_top = self.choose(&RANKS).ok_or_else(|| self.expected("topk or bottomk"))?;
            metric.rank = Some(self.in_brackets(Self::count).map(if is_top { Rank::Top } else { Rank::Bottom })?);
        }
        Ok(metric)
    }

    fn function(&mut self, form: Form) -> Parse<Function> {
        Ok(match form {
            Form::Rate => Function::Rate,
            Form::Count => Function::Count,
            Form::Fold(fold) => Function::Fold(fold, self.numeric_field()?),
            Form::Histogram => Function::Histogram(self.numeric_field()?),
            Form::Quantiles => {
                let field = self.numeric_field()?;
                if !self.take(",") {
                    return Err(self.expected("`,` and a quantile such as 0.99"));
                }
                let (start, quantiles) = (self.place().start, self.list(Self::quantile)?);
                if quantiles.len() > QUANTILES_MAX {
                    return Err(Mistake::new(
                        self.since(start),
                        format!("up to {QUANTILES_MAX} quantiles are allowed"),
                    ));
                }
                Function::Quantiles(field, quantiles)
            }
            Form::Compare => {
                let selection = self.filter()?;
                let top = if self.take(",") { self.count()? } else { USUAL_COMPARED_VALUES };
                let mut start_ns = None;
                if self.take(",") {
                    let from_ns = self.whole()?;
                    self.expect(",")?;
                    start_ns = Some((from_ns, self.whole()?)).filter(|&times| times != (0, 0));
                }
                Function::Compare { selection, top, start_ns }
            }
        })
    }

    fn numeric_field(&mut self) -> Parse<Field> {
        let (place, field) = (self.place(), self.field()?);
        match field.it.kind().filter(|kind| !kind.is_number()) {
            Some(kind) => Err(Mistake::new(place, format!("`{}` is {}, not a number", field.name, kind.described()))),
            None => Ok(field.it),
        }
    }

    fn quantile(&mut self) -> Parse<f64> {
        let start = self.place().start;
        let quantile = self.number()?.as_number().filter(|quantile| (0.0..=1.0).contains(quantile));
        quantile.ok_or_else(|| Mistake::new(self.since(start), "a quantile is from 0 to 1, such as 0.99"))
    }

    fn whole(&mut self) -> Parse<i64> {
        let &Token::Literal(Value::Int(whole)) = self.peek() else { return Err(self.expected("a whole number")) };
        self.advance();
        Ok(whole)
    }

    fn count(&mut self) -> Parse<usize> {
        let place = self.place();
        usize::try_from(self.whole()?)
            .ok()
            .filter(|&it| it > 0)
            .ok_or_else(|| Mistake::new(place, "this must be at least 1"))
    }
}
