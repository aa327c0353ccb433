//! Parts a text into its statements. Transact-SQL needs no semicolon between them, nor does CQL after `BEGIN BATCH`.

use super::lexer::{Dialect, Token};
use super::outline::QUERIES;
use super::{first_verb, is_preamble};

pub(super) type Tokens<'a> = &'a [(bool, Token<'a>)];

/// Transact-SQL reserves these, so outside brackets each begins a statement, but for the cases in `Query::continues`.
const OPENERS: &str = "ALTER BACKUP BEGIN BREAK CHECKPOINT CLOSE COMMIT CONTINUE CREATE DBCC DEALLOCATE DECLARE DELETE \
    DENY DROP ELSE END EXEC EXECUTE FETCH GOTO GRANT IF INSERT KILL MERGE OPEN PRINT RAISERROR READTEXT RECONFIGURE \
    RESTORE RETURN REVERT REVOKE ROLLBACK SAVE SELECT SET SETUSER SHUTDOWN TRUNCATE UPDATE UPDATETEXT USE WAITFOR \
    WHILE WRITETEXT";

pub(super) fn statements<'a>(tokens: Tokens<'a>, dialect: Dialect) -> impl Iterator<Item = Tokens<'a>> + Clone {
    tokens.split(|(_, token)| *token == Token::Sign(b';')).map(without_settings).flat_map(move |mut rest| {
        std::iter::from_fn(move || rest.split_off(..first_length(rest, dialect)).filter(|first| !first.is_empty()))
    })
}

/// MariaDB's `SET STATEMENT name = value FOR query` holds a query, as when a driver sets its timeout.
fn without_settings(tokens: Tokens) -> Tokens {
    let [(_, first), (_, second), rest @ ..] = tokens else { return tokens };
    let has_settings = first.among("SET").is_some() && second.among("STATEMENT").is_some();
    let end = has_settings.then(|| rest.iter().position(|(_, token)| token.among("FOR").is_some())).flatten();
    end.map(|end| &rest[end + 1..]).filter(|query| !query.is_empty()).map_or(tokens, without_settings)
}

/// Only the ends of preambles and queries matter. Any other statement names its call, and has no shape.
fn first_length(tokens: Tokens, dialect: Dialect) -> usize {
    let Some(verb) = first_verb(tokens.iter().copied()) else { return tokens.len() };
    let is_query = verb == "WITH" || crate::listed(verb.as_bytes(), QUERIES).is_some();
    let may_run_on = match dialect {
        Dialect::Transact => is_query || is_preamble(verb),
        Dialect::Cql => is_preamble(verb),
        Dialect::Postgres | Dialect::Mysql => false,
    };
    if !may_run_on {
        return tokens.len();
    }
    let mut query = Query { last_verb: verb, depth: (tokens[0].1 == Token::Sign(b'(')).into() };
    let next = |index: usize| tokens.get(index + 1).map_or(Token::Cut, |(_, token)| *token);
    let end = (1..tokens.len()).find(|&index| !query.continues([tokens[index - 1].1, tokens[index].1, next(index)]));
    end.unwrap_or(tokens.len())
}

/// A statement, as far as it has been read.
struct Query {
    /// Or the clause that has completed it.
    last_verb: &'static str,
    /// In brackets and in `CASE`.
    depth: usize,
}

impl Query {
    fn continues(&mut self, [before, token, after]: [Token; 3]) -> bool {
        if token == Token::Sign(b'(') || token.among("CASE").is_some() {
            self.depth += 1;
            return true;
        }
        if self.depth > 0 {
            self.depth -= usize::from(token == Token::Sign(b')') || token.among("END").is_some());
            return true;
        }
        let Some(word) = token.among(OPENERS).or(token.among("VALUES")) else { return true };
        match (std::mem::replace(&mut self.last_verb, word), word) {
            ("WITH", "SELECT" | "INSERT" | "UPDATE" | "DELETE" | "MERGE") => true,
            ("INSERT", "SELECT") | ("UPDATE", "SET") | (_, "VALUES") => true,
            (_, "SELECT") => before.among("UNION ALL EXCEPT INTERSECT").is_some(),
            (_, "INSERT" | "UPDATE" | "DELETE") => before.among("THEN FOR").is_some(),
            (_, "MERGE") => after.among("JOIN").is_some(),
            (_, "FETCH") => before.among("ROW ROWS").is_some(),
            _ => false,
        }
    }
}
