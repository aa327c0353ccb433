//! Numbers the methods of a process, up to a limit.

use reqpath_records::Name;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// Methods beyond this many, of requests and of calls each, share one model.
const NAMES_MAX: usize = 4096;

/// Names in order of first sight, each with what is known of it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Named<T> {
    pub entries: Vec<(Name, T)>,
    #[serde(skip)]
    places: FxHashMap<Name, u16>,
}

impl<T: Default> Named<T> {
    pub fn place(&mut self, name: Name) -> u16 {
        if let Some(&place) = self.places.get(&name) {
            return place;
        }
        if self.entries.len() < NAMES_MAX {
            self.places.insert(name, self.entries.len() as u16);
            self.entries.push((name, T::default()));
        } else if self.entries.len() == NAMES_MAX {
            self.entries.push(("(other methods)".into(), T::default()));
        }
        self.entries.len() as u16 - 1
    }

    /// Adds the names that the original of this copy has added since.
    pub fn extend_like(&mut self, original: &Self) {
        original.entries.iter().skip(self.entries.len()).for_each(|(name, _)| _ = self.place(*name));
    }

    pub fn find(&self, name: Name) -> Option<u16> {
        self.places.get(&name).copied()
    }

    pub fn get(&self, name: Name) -> Option<&T> {
        Some(&self.entries[usize::from(self.find(name)?)].1)
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= NAMES_MAX
    }

    /// Rebuilds what is not saved.
    pub fn index(&mut self) {
        self.places = self.entries.iter().map(|(name, _)| *name).zip(0..).collect();
    }
}
