//! Names as numbers. Each shard numbers the names of its own fragments, and tells every member once in each view.

use std::hash::Hash;

use reqpath_records::{Instance, Name};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{MalformedMessage, Result};

/// One shard's names, by number.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Glossary {
    instances: Vec<Instance>,
    methods: Vec<Name>,
}

impl Glossary {
    pub fn extend(&mut self, news: Glossary) {
        self.instances.extend(news.instances);
        self.methods.extend(news.methods);
    }

    #[inline]
    pub(super) fn look_up(&self, instance: u32, method: u32) -> Result<(Instance, Name)> {
        let names = self.instances.get(instance as usize).copied().zip(self.methods.get(method as usize).copied());
        names.ok_or(MalformedMessage("a span uses a name that was not defined"))
    }
}

/// By member, then by shard.
#[derive(Default)]
pub(crate) struct Glossaries(Vec<Vec<Glossary>>);

impl Glossaries {
    pub fn new(members: usize) -> Self {
        Glossaries((0..members).map(|_| Vec::new()).collect())
    }

    pub fn of_member(&mut self, member: usize, shards: usize) -> &mut [Glossary] {
        self.0[member].resize_with(shards, Glossary::default);
        &mut self.0[member]
    }

    pub fn of_shard(&self, member: usize, shard: usize) -> &Glossary {
        &self.0[member][shard]
    }
}

pub(crate) struct Encoder {
    pub(super) instances: Numbering<Instance>,
    pub(super) methods: Numbering<Name>,
}

impl Encoder {
    pub fn new(members: usize) -> Self {
        Encoder { instances: Numbering::new(members), methods: Numbering::new(members) }
    }

    /// The names that the member has not been told yet.
    pub fn news_for(&mut self, member: usize) -> Glossary {
        Glossary { instances: self.instances.news_for(member), methods: self.methods.news_for(member) }
    }
}

pub(super) struct Numbering<T> {
    numbers: FxHashMap<T, u32>,
    entries: Vec<T>,
    /// How many entries each member has been told.
    told: Vec<usize>,
}

impl<T: Copy + Eq + Hash> Numbering<T> {
    fn new(members: usize) -> Self {
        Numbering { numbers: FxHashMap::default(), entries: Vec::new(), told: vec![0; members] }
    }

    #[inline]
    pub fn number(&mut self, entry: T) -> u32 {
        self.numbers.get(&entry).copied().unwrap_or_else(|| self.add(entry))
    }

    #[cold]
    fn add(&mut self, entry: T) -> u32 {
        let number = self.entries.len() as u32;
        self.entries.push(entry);
        self.numbers.insert(entry, number);
        number
    }

    fn news_for(&mut self, member: usize) -> Vec<T> {
        let told = std::mem::replace(&mut self.told[member], self.entries.len());
        self.entries[told..].to_vec()
    }
}
