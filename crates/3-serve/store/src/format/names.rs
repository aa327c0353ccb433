//! A page's names, which become [`Name`]s only when they are used. Most readers need few of them.

use std::sync::OnceLock;

use reqpath_records::Name;
use serde::{Deserialize, Serialize};

use super::Corrupt;

#[derive(Serialize, Deserialize)]
#[serde(from = "StoredNames")]
pub(crate) struct Names {
    text: String,
    lengths: Vec<u32>,
    /// Each with its start in the text.
    #[serde(skip)]
    names: Vec<(u32, OnceLock<Name>)>,
}

#[derive(Deserialize)]
struct StoredNames {
    text: String,
    lengths: Vec<u32>,
}

impl From<StoredNames> for Names {
    fn from(StoredNames { text, lengths }: StoredNames) -> Self {
        let mut start = 0_u32;
        let place = |&length: &u32| {
            start = start.saturating_add(length);
            (start - length, OnceLock::new())
        };
        Names { names: lengths.iter().map(place).collect(), text, lengths }
    }
}

impl Names {
    /// For writing only.
    pub fn of(names: &[Name]) -> Self {
        let lengths = names.iter().map(|name| name.as_str().len() as u32).collect();
        Names { text: names.iter().map(|name| name.as_str()).collect(), lengths, names: Vec::new() }
    }

    pub fn count(&self) -> usize {
        self.lengths.len()
    }

    #[inline]
    pub fn get(&self, number: u32) -> Result<Name, Corrupt> {
        let (_, name) = self.names.get(number as usize).ok_or(Corrupt::BAD_REFERENCE)?;
        if let Some(&name) = name.get() {
            return Ok(name);
        }
        self.text(number).map(|text| *name.get_or_init(|| Name::new(text)))
    }

    pub fn text(&self, number: u32) -> Result<&str, Corrupt> {
        let (start, _) = self.names.get(number as usize).ok_or(Corrupt::BAD_REFERENCE)?;
        self.text.get(*start as usize..(start + self.lengths[number as usize]) as usize).ok_or(Corrupt::BAD_REFERENCE)
    }
}
