//! From text to a [`Query`], by recursive descent. The grammar and the precedence of operators are Tempo's.

mod expression;
mod lexer;
mod metric;
mod pipeline;

use std::ops::Range;

use reqpath_records::HashKey;

use crate::{Query, Value};
use lexer::Token;

const TEXT_BYTES_MAX: usize = 16 << 10;
/// Evaluating, sending and dropping a query all recurse.
const DEPTH_MAX: usize = 40;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Mistake {
    /// In bytes of the query.
    pub place: Range<usize>,
    pub message: String,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Parsed {
    pub query: Query,
    /// What is allowed, but may not do what was meant.
    pub warnings: Vec<Mistake>,
}

/// Ids are hashed under each of the keys.
pub fn parse(text: &str, keys: &[HashKey]) -> Result<Parsed, Mistake> {
    if text.len() > TEXT_BYTES_MAX {
        return Err(Mistake::new(0..0, format!("a query may have up to {TEXT_BYTES_MAX} bytes")));
    }
    let tokens = lexer::tokens(text)?;
    let mut parser = Parser { text, keys, tokens, next: 0, depth: 0, patterns: 0, warnings: Vec::new() };
    Ok(Parsed { query: parser.query()?, warnings: parser.warnings })
}

impl Mistake {
    fn new(place: Range<usize>, message: impl Into<String>) -> Self {
        Mistake { place, message: message.into() }
    }

    /// Its place in characters.
    pub fn characters(&self, text: &str) -> Range<usize> {
        text[..self.place.start].chars().count()..text[..self.place.end].chars().count()
    }

    /// The message, then the query's line with the mistake underlined.
    pub fn shown_in(&self, text: &str) -> String {
        let (before, after) = text.split_at(self.place.start);
        let (before, after) = (before.rsplit('\n').next().unwrap_or(""), after.split('\n').next().unwrap_or(""));
        let marked = text[self.place.clone()].chars().count().min(after.chars().count()).max(1);
        format!("{self}\n  {before}{after}\n  {}{}", " ".repeat(before.chars().count()), "^".repeat(marked))
    }
}

type Parse<T> = Result<T, Mistake>;

struct Parser<'a> {
    text: &'a str,
    keys: &'a [HashKey],
    tokens: Vec<(Token, Range<usize>)>,
    next: usize,
    depth: usize,
    /// How many regular expressions there were so far.
    patterns: usize,
    warnings: Vec<Mistake>,
}

impl Parser<'_> {
    fn peek(&self) -> &Token {
        &self.tokens[self.next].0
    }

    fn place(&self) -> Range<usize> {
        self.tokens[self.next].1.clone()
    }

    /// From this byte to the end of the last token that was taken.
    fn since(&self, start: usize) -> Range<usize> {
        start..self.tokens[self.next.saturating_sub(1)].1.end.max(start)
    }

    fn advance(&mut self) {
        self.next = (self.next + 1).min(self.tokens.len() - 1);
    }

    /// The next token, if it is a symbol or a word.
    fn spelling(&self) -> &str {
        match self.peek() {
            Token::Symbol(symbol) => symbol,
            Token::Word(word) => word,
            Token::Literal(_) | Token::End => "",
        }
    }

    fn take(&mut self, spelling: &str) -> bool {
        self.choose(&[(spelling, ())]).is_some()
    }

    /// Takes the next token if it is one of these.
    fn choose<T: Copy>(&mut self, choices: &[(&str, T)]) -> Option<T> {
        let choice = choices.iter().find(|choice| choice.0 == self.spelling())?;
        self.advance();
        Some(choice.1)
    }

    fn expect(&mut self, spelling: &str) -> Parse<()> {
        if self.take(spelling) { Ok(()) } else { Err(self.expected(&format!("`{spelling}`"))) }
    }

    fn expected(&self, what: &str) -> Mistake {
        let found = match self.peek() {
            Token::End => "the query ends".into(),
            _ => format!("found `{}`", &self.text[self.place()]),
        };
        Mistake::new(self.place(), format!("expected {what}, but {found}"))
    }

    fn unsupported(&self, what: &str) -> Mistake {
        Mistake::new(self.place(), format!("{what} is not supported"))
    }

    fn warn(&mut self, place: Range<usize>, message: String) {
        if !self.warnings.iter().any(|warning| warning.message == message) {
            self.warnings.push(Mistake { place, message });
        }
    }

    fn nested<T>(&mut self, inner: impl FnOnce(&mut Self) -> Parse<T>) -> Parse<T> {
        self.depth += 1;
        self.check_depth(self.depth)?;
        inner(self).inspect(|_| self.depth -= 1)
    }

    fn check_depth(&self, depth: usize) -> Parse<()> {
        let too_deep = || Mistake::new(self.place(), format!("a query may be nested up to {DEPTH_MAX} deep"));
        if depth > DEPTH_MAX { Err(too_deep()) } else { Ok(()) }
    }

    fn in_brackets<T>(&mut self, inner: impl FnOnce(&mut Self) -> Parse<T>) -> Parse<T> {
        self.expect("(")?;
        let inside = self.nested(inner)?;
        self.expect(")").map(|()| inside)
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Parse<T>) -> Parse<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.take(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// A number or a duration, with any sign.
    fn number(&mut self) -> Parse<Value<'static>> {
        let sign = if self.take("-") { -1 } else { 1 };
        let number = match *self.peek() {
            Token::Literal(Value::Int(whole)) => Value::Int(sign * whole),
            Token::Literal(Value::Duration(ns)) => Value::Duration(sign * ns),
            Token::Literal(Value::Float(number)) => Value::Float(sign as f64 * number),
            _ => return Err(self.expected("a number or a duration")),
        };
        self.advance();
        Ok(number)
    }

    /// Takes `&&` or `||`, and says whether it is the former. They bind alike, which surprises after a `||`.
    fn connective(&mut self, follows_or: bool) -> Option<bool> {
        let place = self.place();
        let is_and = self.choose(&[("&&", true), ("||", false)])?;
        if is_and && follows_or {
            self.warn(place, "`a || b && c` means `(a || b) && c` in TraceQL; add brackets to be sure".into());
        }
        Some(is_and)
    }
}
