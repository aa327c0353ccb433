//! Names a statement by its verb. The name comes from a fixed list, so no text of the statement can reach it.

use std::hash::BuildHasher;

use reqpath_records::Name;
use rustc_hash::{FxBuildHasher, FxHashMap};

/// How much of a statement is searched for its verb.
pub(crate) const STATEMENT_HEAD_BYTES: usize = 1024;
const PREPARED_MAX: usize = 2048;

pub(crate) const OTHER: &str = "SQL";
pub(crate) const EXECUTE: &str = "EXECUTE";
pub(crate) const PREPARE: &str = "PREPARE";
pub(crate) const LOGIN: &str = "login";

const VERBS: &str = "SELECT INSERT UPDATE DELETE BEGIN COMMIT ROLLBACK WITH SET SHOW START END MERGE REPLACE CALL \
    COPY CREATE ALTER DROP TRUNCATE GRANT REVOKE EXPLAIN ANALYZE VACUUM SAVEPOINT RELEASE PREPARE EXECUTE DEALLOCATE \
    DECLARE FETCH CLOSE LISTEN UNLISTEN NOTIFY LOCK UNLOCK DISCARD RESET USE DO LOAD DESCRIBE VALUES REFRESH";

pub(crate) fn verb(statement: &[u8]) -> Option<&'static str> {
    let mut rest = &statement[..statement.len().min(STATEMENT_HEAD_BYTES)];
    loop {
        rest = match rest {
            [b' ' | b'\t' | b'\r' | b'\n' | b'(' | b';', rest @ ..] => rest,
            [b'/', b'*', rest @ ..] => &rest[memchr::memmem::find(rest, b"*/")? + 2..],
            [b'-', b'-', rest @ ..] | [b'#', rest @ ..] => &rest[memchr::memchr(b'\n', rest)?..],
            _ => break,
        };
    }
    let word = rest.split(|byte| !byte.is_ascii_alphabetic()).next()?;
    VERBS.split(' ').find(|verb| verb.as_bytes().eq_ignore_ascii_case(word))
}

/// Drivers send these in one call with the statement that does the work.
pub(crate) fn is_preamble(verb: &str) -> bool {
    matches!(verb, "BEGIN" | "START" | "SAVEPOINT" | "SET")
}

pub(crate) fn name(statement: &[u8]) -> Name {
    let first = verb(statement).unwrap_or(OTHER);
    let head = &statement[..statement.len().min(STATEMENT_HEAD_BYTES)];
    let mut later = head.split(|byte| *byte == b';').skip(1).filter_map(verb);
    let work = is_preamble(first).then(|| later.find(|verb| !is_preamble(verb))).flatten();
    work.unwrap_or(first).into()
}

/// The verbs of a connection's prepared statements, by a hash of the statement's name or id.
#[derive(Default)]
pub(crate) struct Prepared(FxHashMap<u64, Name>);

impl Prepared {
    pub fn insert(&mut self, statement: &[u8], verb: Name) {
        if self.0.len() >= PREPARED_MAX {
            self.0.clear();
        }
        self.0.insert(FxBuildHasher.hash_one(statement), verb);
    }

    pub fn remove(&mut self, statement: &[u8]) {
        self.0.remove(&FxBuildHasher.hash_one(statement));
    }

    /// A statement that was prepared before the capture began has only a general name.
    pub fn verb(&self, statement: &[u8]) -> Name {
        self.0.get(&FxBuildHasher.hash_one(statement)).copied().unwrap_or_else(|| EXECUTE.into())
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.capacity() * (size_of::<(u64, Name)>() + 4)
    }
}
