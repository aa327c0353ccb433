//! A statement's verb and tables, from its tokens.

use super::lexer::Token;

/// Only these have a shape. In others, such as `SET ROLE alice`, a bare word can be a value.
pub(super) const QUERIES: &str = "SELECT INSERT UPDATE DELETE MERGE REPLACE";
/// Their table or procedure follows at once.
const WITH_OBJECT: &str = "INSERT UPDATE MERGE REPLACE CALL EXEC COPY TRUNCATE LOCK";
const DEFINITIONS: &str = "CREATE ALTER DROP LOAD";
const MODIFIERS: &str = "INTO ONLY TABLE TABLES IF NOT EXISTS LATERAL IGNORE LOW_PRIORITY HIGH_PRIORITY DELAYED \
    BULK PERCENT";

pub(super) struct Outline<'a> {
    pub tokens: &'a [(bool, Token<'a>)],
    pub verb: &'static str,
    /// The index of each table's name, with how many brackets it is in.
    tables: Vec<(usize, usize)>,
}

impl<'a> Outline<'a> {
    /// `verb` is the statement's first word.
    pub fn new(tokens: &'a [(bool, Token<'a>)], verb: &'static str) -> Self {
        let mut outline = Outline { tokens, verb, tables: Vec::new() };
        // For each open bracket, whether it holds a query. Some functions' arguments have a `FROM` too.
        let mut levels = vec![false];
        for (index, &(_, token)) in tokens.iter().enumerate() {
            let depth = levels.len() - 1;
            let is_first = index == 0 || matches!(tokens[index - 1].1, Token::Sign(b'(' | b')'));
            let has_queries = outline.verb == "WITH" || crate::listed(outline.verb.as_bytes(), QUERIES).is_some();
            match token {
                Token::Sign(b'(') => levels.push(false),
                Token::Sign(b')') if depth > 0 => _ = levels.pop(),
                _ if let Some(query) = token.among(QUERIES).filter(|_| has_queries) => {
                    levels[depth] = true;
                    outline.verb = if outline.verb == "WITH" && depth == 0 { query } else { outline.verb };
                }
                _ => {}
            }
            let is_source = levels.last() == Some(&true) && token.among("FROM JOIN").is_some();
            let is_source = is_source && outline.before(index).among("DISTINCT").is_none();
            let is_defined = token.among("TABLE").is_some() && crate::listed(verb.as_bytes(), DEFINITIONS).is_some();
            let has_object = is_first && (has_queries || index == 0) && token.among(WITH_OBJECT).is_some();
            if is_source || is_defined || has_object {
                let table = outline.name_after(index);
                let is_function = |name: &usize| is_source && outline.at(name + 1) == Token::Sign(b'(');
                outline.tables.extend(table.filter(|name| !is_function(name)).map(|name| (name, depth)));
            }
        }
        outline
    }

    pub fn at(&self, index: usize) -> Token<'a> {
        self.tokens.get(index).map_or(Token::Sign(b';'), |(_, token)| *token)
    }

    pub fn before(&self, index: usize) -> Token<'a> {
        self.at(index.wrapping_sub(1))
    }

    /// Whether a dot follows.
    pub fn qualifies(&self, index: usize) -> bool {
        self.at(index + 1) == Token::Sign(b'.')
    }

    pub fn tables(&self) -> impl Iterator<Item = usize> {
        self.tables.iter().map(|(index, _)| *index)
    }

    pub fn name_at(&self, index: usize) -> Option<&'a [u8]> {
        if let Token::Word(name) | Token::Quoted(name) = self.at(index) { Some(name) } else { None }
    }

    /// The last part of a name such as `public.orders`.
    fn name_after(&self, index: usize) -> Option<usize> {
        let index = if self.at(index + 1).among("TOP").is_some() { self.past_operand(index + 2)? } else { index + 1 };
        let mut index = (index..).find(|index| self.at(*index).among(MODIFIERS).is_none())?;
        // Transact-SQL may leave out a schema, as in `shop..orders`.
        while self.qualifies(index) {
            index = (index + 2..).find(|index| self.at(*index) != Token::Sign(b'.'))?;
        }
        self.name_at(index).filter(|_| self.at(index + 1) != Token::Cut || self.tokens[index + 1].0).map(|_| index)
    }

    /// The place after a token, or after all that its bracket holds.
    fn past_operand(&self, index: usize) -> Option<usize> {
        let mut depth = 0;
        let is_last = |index: &usize| {
            depth += i32::from(self.at(*index) == Token::Sign(b'(')) - i32::from(self.at(*index) == Token::Sign(b')'));
            depth <= 0
        };
        (index..self.tokens.len()).find(is_last).map(|last| last + 1)
    }

    /// The outermost, unless it is only the name of a part of the statement, as in `WITH recent AS (…)`.
    pub fn table(&self) -> Option<&'a [u8]> {
        let defines = |&index: &usize| {
            let opens = self.at(index + 2) == Token::Sign(b'(') || self.at(index + 2).among("MATERIALIZED").is_some();
            self.at(index + 1).among("AS").is_some() && opens || self.at(index - 1).among("WITH RECURSIVE").is_some()
        };
        let parts: Vec<_> = (1..self.tokens.len()).filter(defines).filter_map(|index| self.name_at(index)).collect();
        let names = self.tables.iter().filter_map(|&(index, depth)| Some((depth, self.name_at(index)?)));
        names.filter(|(_, name)| !parts.contains(name)).min_by_key(|(depth, _)| *depth).map(|(_, name)| name)
    }
}
