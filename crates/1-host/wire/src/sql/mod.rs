//! Names a statement by its verb and table, and gives its shape, in which no literal or comment is left.

mod batch;
mod lexer;
mod outline;
mod prepared;
mod shape;
#[cfg(test)]
mod tests;

use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;

use reqpath_records::Name;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHasher};

pub(crate) use self::lexer::Dialect;
use self::lexer::{Lexer, Token};
use self::outline::Outline;
pub(crate) use self::prepared::Prepared;
use self::shape::Shape;
use crate::names::Subject;
use crate::{Call, Findings, Names};

/// How much of a statement is read. A mapper lists every column before the table.
pub(crate) const STATEMENT_BYTES_MAX: usize = 8192;
/// How much of a message holds that, behind a statement's name or its attributes.
pub(crate) const MESSAGE_HEAD_BYTES: usize = STATEMENT_BYTES_MAX + 2048;
const RECENT_BYTES_MAX: usize = 4 << 20;
/// Of templates that connections hold as prepared. That is several times as many as can have their shape shown.
const HELD_BYTES_MAX: usize = 16 << 20;
/// Of a table's name, which is shown shorter.
const TABLE_BYTES_MAX: usize = 256;

pub(crate) const OTHER: &str = "SQL";
pub(crate) const EXECUTE: &str = "EXECUTE";
pub(crate) const PREPARE: &str = "PREPARE";
pub(crate) const LOGIN: &str = "login";

const VERBS: &str = "SELECT INSERT UPDATE DELETE BEGIN COMMIT ROLLBACK WITH SET SHOW START END MERGE REPLACE CALL \
    COPY CREATE ALTER DROP TRUNCATE GRANT REVOKE EXPLAIN ANALYZE VACUUM SAVEPOINT RELEASE PREPARE EXECUTE DEALLOCATE \
    DECLARE FETCH CLOSE LISTEN UNLISTEN NOTIFY LOCK UNLOCK DISCARD RESET USE DO LOAD DESCRIBE VALUES REFRESH EXEC";

/// A call's names, under the rules of the moment. Only its template may be kept for later calls.
#[derive(Clone)]
pub(crate) struct Statement {
    pub method: Name,
    shape: Option<Name>,
    template: Option<Arc<Template>>,
}

/// What a statement's names are made from. It holds no literal, and does not depend on the rules.
pub(crate) struct Template {
    verb: &'static str,
    table: Box<[u8]>,
    /// With its hash.
    shape: Option<(u64, Shape)>,
}

impl From<&'static str> for Statement {
    fn from(method: &'static str) -> Self {
        Statement::named(method.into())
    }
}

/// By the hash of their tokens.
#[derive(Default)]
struct Recent {
    templates: FxHashMap<u64, Arc<Template>>,
    /// Of those that were held at the last sweep, and of those that have come since.
    held_bytes: usize,
    new_bytes: usize,
}

impl Recent {
    fn template(&mut self, key: u64, lexer: Lexer) -> Arc<Template> {
        if self.new_bytes >= RECENT_BYTES_MAX {
            self.templates.retain(|_, template| Arc::strong_count(template) > 1);
            (self.held_bytes, self.new_bytes) = (self.templates.values().map(|it| it.bytes()).sum(), 0);
        }
        let make = || {
            let mut template = Template::of(lexer);
            template.shape.take_if(|_| self.held_bytes > HELD_BYTES_MAX);
            self.new_bytes += template.bytes();
            Arc::new(template)
        };
        self.templates.entry(key).or_insert_with(make).clone()
    }
}

impl Template {
    /// Of several statements, the first that does any work.
    fn of(lexer: Lexer) -> Template {
        let (dialect, tokens) = (lexer.dialect, Vec::from_iter(lexer));
        let with_verb = |tokens| (tokens, first_verb(<[_]>::iter(tokens).copied()).unwrap_or(OTHER));
        let mut statements = batch::statements(&tokens, dialect).map(with_verb);
        let work =
            statements.clone().find(|(tokens, verb)| !is_preamble(verb) && *verb != OTHER && !only_assigns(tokens));
        let (tokens, verb) = work.or(statements.next()).unwrap_or((&[], OTHER));
        let outline = Outline::new(tokens, verb);
        let shape = Shape::of(&outline).map(|shape| (FxBuildHasher.hash_one(&shape), shape));
        let table = outline.table().unwrap_or_default();
        Template { verb: outline.verb, table: table[..table.len().min(TABLE_BYTES_MAX)].into(), shape }
    }

    fn bytes(&self) -> usize {
        size_of::<Template>() + self.table.len() + self.shape.as_ref().map_or(0, |(_, shape)| shape.heap_bytes())
    }
}

impl Statement {
    pub fn named(method: Name) -> Statement {
        Statement { method, shape: None, template: None }
    }

    /// `is_cut` says that the text may go on.
    pub fn read(text: &[u8], is_cut: bool, dialect: Dialect, findings: &mut Findings) -> Statement {
        let (lexer, mut hasher) = (lexer(text, is_cut, dialect), FxHasher::default());
        dialect.hash(&mut hasher);
        lexer.clone().for_each(|token| token.hash(&mut hasher));
        Statement::of(Some(findings.shared::<Recent>().template(hasher.finish(), lexer)), &mut findings.names)
    }

    /// A statement that was prepared before the capture began has no template, and only a general name.
    pub fn of(template: Option<Arc<Template>>, names: &mut Names) -> Statement {
        let Some(template) = template else { return EXECUTE.into() };
        let method = names.of(template.verb, Subject::Table, &template.table);
        let shape = template.shape.as_ref().and_then(|(key, shape)| names.statement(*key, |words| shape.write(words)));
        Statement { method, shape, template: Some(template) }
    }

    /// For the call that only prepares it.
    pub fn preparation(self) -> Statement {
        Statement { method: PREPARE.into(), ..self }
    }

    pub fn name(&self, call: &mut Call) {
        (call.method, call.statement) = (self.method, self.shape);
    }
}

/// Transact-SQL's `SELECT @name = value`, with no table.
fn only_assigns(tokens: batch::Tokens) -> bool {
    matches!(tokens, [(_, verb), (_, Token::Literal), (_, Token::Sign(b'=')), ..] if verb.among("SELECT").is_some())
        && tokens.iter().all(|(_, token)| token.among("FROM").is_none())
}

fn lexer(text: &[u8], is_cut: bool, dialect: Dialect) -> Lexer<'_> {
    let rest = &text[..text.len().min(STATEMENT_BYTES_MAX)];
    Lexer { rest, dialect, is_cut: is_cut || rest.len() < text.len() }
}

fn first_verb<'a>(mut tokens: impl Iterator<Item = (bool, Token<'a>)>) -> Option<&'static str> {
    tokens.find(|(_, token)| !matches!(token, Token::Sign(b'(' | b';')))?.1.among(VERBS)
}

pub(crate) fn has_verb(text: &[u8], dialect: Dialect) -> bool {
    first_verb(lexer(text, false, dialect)).is_some()
}

/// Drivers send these in one call with the statement that does the work.
pub(crate) fn is_preamble(verb: &str) -> bool {
    matches!(verb, "BEGIN" | "START" | "SAVEPOINT" | "SET")
}
