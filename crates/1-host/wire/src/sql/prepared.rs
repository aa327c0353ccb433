//! A connection's prepared statements, by a hash of the statement's name or id.

use std::hash::BuildHasher;
use std::sync::Arc;

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::lexer::Token;
use super::{Dialect, EXECUTE, PREPARE, Statement, Template, lexer};
use crate::Findings;

const GENERATION_MAX: usize = 1024;

/// When the newer generation is full, the older is dropped. A statement that is in use moves to the newer.
#[derive(Default)]
pub(crate) struct Prepared {
    newer: FxHashMap<u64, Arc<Template>>,
    older: FxHashMap<u64, Arc<Template>>,
}

impl Prepared {
    pub fn insert(&mut self, name: &[u8], statement: Statement) {
        self.set(name, statement.template);
    }

    pub fn copy(&mut self, from: &[u8], to: &[u8]) {
        let template = self.template(from);
        self.set(to, template);
    }

    fn set(&mut self, name: &[u8], template: Option<Arc<Template>>) {
        self.remove(name);
        template.into_iter().for_each(|template| self.keep(FxBuildHasher.hash_one(name), template));
    }

    fn keep(&mut self, key: u64, template: Arc<Template>) {
        if self.newer.len() >= GENERATION_MAX {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(key, template);
    }

    pub fn remove(&mut self, name: &[u8]) {
        let key = FxBuildHasher.hash_one(name);
        self.newer.remove(&key);
        self.older.remove(&key);
    }

    pub fn template(&mut self, name: &[u8]) -> Option<Arc<Template>> {
        let key = FxBuildHasher.hash_one(name);
        self.newer.get(&key).cloned().or_else(|| self.older.remove(&key).inspect(|old| self.keep(key, old.clone())))
    }

    pub fn get(&mut self, name: &[u8], findings: &mut Findings) -> Statement {
        Statement::of(self.template(name), &mut findings.names)
    }

    /// Reads a query, which may itself prepare, run or free a statement.
    pub fn read(&mut self, text: &[u8], is_cut: bool, dialect: Dialect, findings: &mut Findings) -> Statement {
        let statement = Statement::read(text, is_cut, dialect, findings);
        let verb @ (PREPARE | EXECUTE | "DEALLOCATE" | "DISCARD") = statement.method.as_str() else { return statement };
        let mut tokens = lexer(text, is_cut, dialect);
        tokens.find(|(_, token)| token.among(verb).is_some());
        let name = match tokens.find(|(_, token)| token.among(PREPARE).is_none()) {
            Some((_, Token::Word(name))) => name.to_ascii_lowercase(),
            Some((_, Token::Quoted(name))) => name.to_vec(),
            _ => return statement,
        };
        match verb {
            EXECUTE => return self.get(&name, findings),
            PREPARE if tokens.any(|(_, token)| token.among("AS").is_some()) => {
                self.insert(&name, Statement::read(tokens.rest, tokens.is_cut, dialect, findings));
            }
            PREPARE => self.remove(&name),
            _ if name == b"all" => *self = Prepared::default(),
            _ => self.remove(&name),
        }
        statement
    }

    /// Connections share their templates, which have a budget of their own.
    pub fn heap_bytes(&self) -> usize {
        (self.newer.capacity() + self.older.capacity()) * (size_of::<(u64, Arc<Template>)>() + 4)
    }
}
