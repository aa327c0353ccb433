//! Cuts SQL into tokens, and drops its comments and the text of its literals.

const UUID_BYTES: usize = 36;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Dialect {
    Postgres,
    Mysql,
    /// SQL Server's.
    Transact,
    /// Cassandra's.
    Cql,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Token<'a> {
    Word(&'a [u8]),
    /// An identifier in quotes.
    Quoted(&'a [u8]),
    /// Or a parameter's placeholder.
    Literal,
    Sign(u8),
    /// The rest is not in view.
    Cut,
    /// The rest has more than one reading, or none.
    Unclear,
}

impl Token<'_> {
    pub fn among(self, words: &'static str) -> Option<&'static str> {
        if let Token::Word(word) = self { crate::listed(word, words) } else { None }
    }
}

/// Gives each token with whether a space or a comment stands before it.
#[derive(Clone)]
pub(super) struct Lexer<'a> {
    pub rest: &'a [u8],
    pub dialect: Dialect,
    pub is_cut: bool,
}

fn is_in_word(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$')
}

impl<'a> Lexer<'a> {
    fn take_while(&mut self, belongs: impl Fn(&u8) -> bool) -> &'a [u8] {
        let taken;
        (taken, self.rest) = self.rest.split_at(self.rest.iter().take_while(|byte| belongs(byte)).count());
        taken
    }

    /// `None` if a comment does not end.
    fn skip_space(&mut self) -> Option<()> {
        let is_mysql = self.dialect == Dialect::Mysql;
        let nests = matches!(self.dialect, Dialect::Postgres | Dialect::Transact);
        let is_in_line = |byte: &u8| *byte != b'\n' && (is_mysql || *byte != b'\r');
        loop {
            self.rest = self.rest.trim_ascii_start();
            match self.rest {
                [b'-', b'-', rest @ ..] if !is_mysql || rest.first().is_none_or(|next| *next <= b' ') => {
                    self.take_while(is_in_line);
                }
                [b'#', ..] if is_mysql => _ = self.take_while(is_in_line),
                [b'/', b'/', ..] if self.dialect == Dialect::Cql => _ = self.take_while(is_in_line),
                [b'/', b'*', rest @ ..] => {
                    let mut depth = 1;
                    self.rest = rest;
                    while depth > 0 {
                        (depth, self.rest) = match self.rest {
                            [b'*', b'/', rest @ ..] => (depth - 1, rest),
                            [b'/', b'*', rest @ ..] if nests => (depth + 1, rest),
                            // MySQL runs what is in such a comment, so a string there may hold `*/`.
                            [b'\'' | b'"', ..] if is_mysql && matches!(rest, [b'!' | b'+', ..] | [b'M', b'!', ..]) => {
                                return None;
                            }
                            rest => (depth, rest.get(1..)?),
                        };
                    }
                }
                _ => return Some(()),
            }
        }
    }

    /// Whether a backslash escapes depends on the session's settings, unless it is `known` to. So a quote that only
    /// one of the two readings takes for the end gives `None`.
    fn quoted(&mut self, escapes_are_known: bool) -> Option<&'a [u8]> {
        let (quote, text) = self.rest.split_first()?;
        let mut end = 0;
        loop {
            end += memchr::memchr(*quote, &text[end..])?;
            let is_escaped = text[..end].iter().rev().take_while(|byte| **byte == b'\\').count() % 2 == 1;
            match text.get(end + 1) {
                _ if is_escaped => end += escapes_are_known.then_some(1)?,
                Some(next) if next == quote => end += 2,
                _ => break,
            }
        }
        self.rest = &text[end + 1..];
        Some(&text[..end])
    }

    /// PostgreSQL's `$1`, or `$tag$text$tag$`.
    fn dollar(&mut self) -> Option<()> {
        let all = self.rest;
        self.rest = &all[1..];
        if self.take_while(u8::is_ascii_digit).is_empty() {
            let tag = all.get(..self.take_while(|byte| is_in_word(byte) && *byte != b'$').len() + 2)?;
            let end = memchr::memmem::find(&all[tag.len()..], tag).filter(|_| tag.ends_with(b"$"))?;
            self.rest = &all[end + 2 * tag.len()..];
        }
        Some(())
    }

    /// Transact-SQL's `[name]`, in which `]]` is a bracket.
    fn bracketed(&mut self) -> Option<&'a [u8]> {
        let (text, mut end) = (&self.rest[1..], 0);
        loop {
            end += memchr::memchr(b']', &text[end..])?;
            if text.get(end + 1) != Some(&b']') {
                self.rest = &text[end + 1..];
                return Some(&text[..end]);
            }
            end += 2;
        }
    }

    /// CQL writes one without quotes. The start of one counts too, if the rest is not in view.
    fn is_at_uuid(&self) -> bool {
        let fits = |(index, byte): (usize, &u8)| match index {
            8 | 13 | 18 | 23 => *byte == b'-',
            _ => byte.is_ascii_hexdigit(),
        };
        (self.is_cut || self.rest.len() >= UUID_BYTES) && self.rest.iter().take(UUID_BYTES).enumerate().all(fits)
    }

    fn number(&mut self) -> Token<'a> {
        self.take_while(|byte| is_in_word(byte) || *byte == b'.');
        Token::Literal
    }

    fn token(&mut self) -> Option<Token<'a>> {
        let is_mysql = self.dialect == Dialect::Mysql;
        let is_transact = self.dialect == Dialect::Transact;
        match *self.rest.first()? {
            _ if self.dialect == Dialect::Cql && self.is_at_uuid() => {
                self.rest.split_off(..UUID_BYTES).map(|_| Token::Literal)
            }
            b'[' if is_transact => self.bracketed().map(Token::Quoted),
            b'@' if is_transact => {
                Some(self.take_while(|byte| is_in_word(byte) || *byte == b'@')).map(|_| Token::Literal)
            }
            // In Transact-SQL a setting decides whether that is a name or a string.
            b'"' if !is_mysql && !is_transact => self.quoted(false).map(Token::Quoted),
            b'`' if is_mysql => self.quoted(false).map(Token::Quoted),
            b'\'' | b'"' => self.quoted(false).map(|_| Token::Literal),
            b'$' if !is_mysql && !is_transact => self.dollar().map(|()| Token::Literal),
            // Transact-SQL's money, such as `$12.50`. With a space or a sign, its number is the next token.
            b'$' if is_transact && !self.rest.get(1).is_some_and(u8::is_ascii_alphabetic) => Some(self.number()),
            b'0'..=b'9' => Some(self.number()),
            first if is_in_word(&first) => {
                let word = self.take_while(is_in_word);
                let is_prefix = word.len() == 1 || first == b'_';
                match self.rest {
                    [b'\'', ..] if is_prefix => {
                        self.quoted(self.dialect == Dialect::Postgres && b"eE".contains(&first)).map(|_| Token::Literal)
                    }
                    _ if word.eq_ignore_ascii_case(b"true") || word.eq_ignore_ascii_case(b"false") => {
                        Some(Token::Literal)
                    }
                    _ => Some(Token::Word(word)),
                }
            }
            sign if sign.is_ascii_punctuation() => self.rest.split_off_first().map(|_| Token::Sign(sign)),
            _ => None,
        }
    }
}

impl<'a> Iterator for Lexer<'a> {
    type Item = (bool, Token<'a>);

    fn next(&mut self) -> Option<Self::Item> {
        let before = self.rest.len();
        let skipped = self.skip_space();
        if skipped.is_some() && self.rest.is_empty() && !self.is_cut {
            return None;
        }
        let is_spaced = self.rest.len() < before;
        let token = skipped.and_then(|()| self.token()).filter(|_| !(self.is_cut && self.rest.is_empty()));
        Some((
            is_spaced,
            token.unwrap_or_else(|| {
                self.rest = &[];
                if std::mem::take(&mut self.is_cut) { Token::Cut } else { Token::Unclear }
            }),
        ))
    }
}
