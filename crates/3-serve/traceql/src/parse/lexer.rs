//! From text to tokens.

use std::ops::Range;

use super::Mistake;
use crate::Value;

/// The longest first, since the first that fits is taken.
const SYMBOLS: [&str; 36] = [
    "!>>", "!<<", "&>>", "&<<", "&&", "||", ">>", "<<", "!>", "!<", "!~", "&>", "&<", "&~", "=~", "==", "!=", ">=",
    "<=", "{", "}", "(", ")", "|", ",", "=", ">", "<", "~", "!", "+", "-", "*", "/", "%", "^",
];
const UNITS_NS: [(&str, f64); 10] = [
    ("ns", 1.0),
    ("us", 1e3),
    ("µs", 1e3),
    ("μs", 1e3),
    ("ms", 1e6),
    ("s", 1e9),
    ("m", 60e9),
    ("h", 3_600e9),
    ("d", 86_400e9),
    ("w", 604_800e9),
];

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Token {
    Symbol(&'static str),
    /// A keyword, a function or a field. Quotes in a field's name are gone.
    Word(String),
    Literal(Value<'static>),
    End,
}

/// The last is [`Token::End`].
pub(super) fn tokens(text: &str) -> Result<Vec<(Token, Range<usize>)>, Mistake> {
    let (mut lexer, mut tokens) = (Lexer { text, at: 0 }, Vec::new());
    loop {
        lexer.skip_blanks()?;
        let start = lexer.at;
        let token = lexer.token()?;
        if tokens.push_mut((token, start..lexer.at)).0 == Token::End {
            return Ok(tokens);
        }
    }
}

struct Lexer<'a> {
    text: &'a str,
    at: usize,
}

impl<'a> Lexer<'a> {
    fn rest(&self) -> &'a str {
        &self.text[self.at..]
    }

    fn take_while(&mut self, is_taken: impl Fn(char) -> bool) -> &'a str {
        let rest = self.rest();
        let taken = &rest[..rest.find(|letter| !is_taken(letter)).unwrap_or(rest.len())];
        self.at += taken.len();
        taken
    }

    fn take(&mut self) -> Option<char> {
        self.rest().chars().next().inspect(|letter| self.at += letter.len_utf8())
    }

    fn skip_blanks(&mut self) -> Result<(), Mistake> {
        loop {
            self.take_while(char::is_whitespace);
            if self.rest().starts_with("//") {
                self.take_while(|letter| letter != '\n');
            } else if let Some(comment) = self.rest().strip_prefix("/*") {
                let unclosed = || Mistake::new(self.at..self.at + 2, "this comment is never closed");
                self.at += comment.find("*/").ok_or_else(unclosed)? + 4;
            } else {
                return Ok(());
            }
        }
    }

    fn token(&mut self) -> Result<Token, Mistake> {
        let (start, mut letters) = (self.at, self.rest().chars());
        match (letters.next(), letters.next()) {
            (None, _) => Ok(Token::End),
            (Some('0'..='9'), _) | (Some('.'), Some('0'..='9')) => self.number().map(Token::Literal),
            (Some('"' | '`'), _) => self.quoted().map(|text| Token::Literal(text.into())),
            (Some(letter), _) if letter.is_alphabetic() || matches!(letter, '_' | '.') => self.word().map(Token::Word),
            (Some(letter), _) => {
                let hint = if letter == '\'' { "; text goes in double quotes" } else { "" };
                let stray = || Mistake::new(start..start + letter.len_utf8(), format!("unexpected `{letter}`{hint}"));
                let symbol = SYMBOLS.into_iter().find(|symbol| self.rest().starts_with(symbol)).ok_or_else(stray)?;
                self.at += symbol.len();
                Ok(Token::Symbol(symbol))
            }
        }
    }

    /// After its scope, an attribute's name runs to the next blank, bracket or comparison.
    fn word(&mut self) -> Result<String, Mistake> {
        let start = self.at;
        let mut word = self.take_while(|letter| letter.is_alphanumeric() || matches!(letter, '_' | ':')).to_owned();
        if !self.rest().starts_with('.') {
            return Ok(word);
        }
        loop {
            word += self.take_while(|letter| !letter.is_whitespace() && !"{}()=~!<>&|^,\"".contains(letter));
            if !self.rest().starts_with('"') {
                break;
            }
            word += &self.quoted()?;
        }
        match word.split_once('.') {
            Some((_, "")) => Err(Mistake::new(start..self.at, "the attribute's name is missing")),
            _ => Ok(word),
        }
    }

    fn quoted(&mut self) -> Result<String, Mistake> {
        let (start, quote, mut text) = (self.at, self.take(), String::new());
        let unclosed = || Mistake::new(start..start + 1, "this quote is never closed");
        loop {
            match self.take().ok_or_else(unclosed)? {
                letter if Some(letter) == quote => return Ok(text),
                '\\' if quote == Some('"') => match self.take().ok_or_else(unclosed)? {
                    'n' => text.push('\n'),
                    't' => text.push('\t'),
                    'r' => text.push('\r'),
                    'u' => text.push(self.code_point()?),
                    escaped @ ('"' | '\\') => text.push(escaped),
                    // It is meant for a regular expression.
                    other => text.extend(['\\', other]),
                },
                letter => text.push(letter),
            }
        }
    }

    fn code_point(&mut self) -> Result<char, Mistake> {
        let digits = self.rest().get(..4).filter(|digits| digits.bytes().all(|it| it.is_ascii_hexdigit()));
        let letter = digits.and_then(|digits| char::from_u32(u32::from_str_radix(digits, 16).ok()?));
        let letter = letter.ok_or_else(|| Mistake::new(self.at - 2..self.at, "`\\u` needs four hex digits"))?;
        self.at += 4;
        Ok(letter)
    }

    fn number(&mut self) -> Result<Value<'static>, Mistake> {
        let (start, is_digit) = (self.at, |letter: char| letter.is_ascii_digit() || letter == '.');
        let mut text = self.take_while(|letter| is_digit(letter) || letter.is_alphabetic());
        if text.ends_with(['e', 'E']) && self.rest().starts_with(['+', '-']) {
            self.take();
            self.take_while(is_digit);
            text = &self.text[start..self.at];
        }
        let mistake = |what: &str| Mistake::new(start..self.at, format!("`{text}` is {what}"));
        if text.bytes().all(|digit| digit.is_ascii_digit()) {
            return text.parse().map(Value::Int).map_err(|_| mistake("too large"));
        }
        let float = text.parse().ok().filter(|number: &f64| number.is_finite()).map(Value::Float);
        float.or_else(|| duration_ns(text).map(Value::Duration)).ok_or_else(|| {
            mistake("neither a number nor a duration such as 250ms or 1m30s. Text goes in double quotes")
        })
    }
}

fn duration_ns(mut text: &str) -> Option<i64> {
    let mut total_ns = 0.0;
    while !text.is_empty() {
        let (number, rest) = text.split_at(text.find(char::is_alphabetic)?);
        let (unit, rest) = rest.split_at(rest.find(|letter: char| !letter.is_alphabetic()).unwrap_or(rest.len()));
        total_ns += number.parse::<f64>().ok()? * UNITS_NS.iter().find(|known| known.0 == unit)?.1;
        text = rest;
    }
    (total_ns < i64::MAX as f64).then_some(total_ns.round() as i64)
}
