//! Topics' names. Newer requests have only a topic's id, and a client asks for the names only every few minutes.

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::fields::Fields;
use crate::parser::Step;

const NAME_BYTES_MAX: usize = 249;
const TOPICS_MAX: usize = 8192;

/// A partition's index, and an offset in it.
type Place = (u64, u64);

/// A topic goes by the hash of its name or of its id.
#[derive(Default)]
pub(super) struct Topics {
    names: FxHashMap<u64, Box<[u8]>>,
    /// How far nameless topics have been delivered. `None` if several have come to that place.
    delivered: FxHashMap<Place, Option<u64>>,
}

impl Topics {
    /// Empty if it is not known.
    pub fn name(&self, topic: u64) -> &[u8] {
        self.names.get(&topic).map_or(&[], |name| name)
    }

    pub fn insert(&mut self, topic: u64, name: &[u8]) {
        if self.names.len() >= TOPICS_MAX {
            self.names.clear();
        }
        self.names.insert(topic, name[..name.len().min(NAME_BYTES_MAX)].into());
    }

    /// For a topic with no name, with the place after a batch.
    pub fn deliver(&mut self, topic: u64, place: Place) {
        if self.delivered.len() >= TOPICS_MAX {
            self.delivered.clear();
        }
        self.delivered.entry(place).or_insert(Some(topic)).take_if(|other| *other != topic);
    }

    /// A commit names a topic, with the places that its consumer has come to. Its fields begin after the client's id.
    pub fn read_commit(&mut self, fields: &mut Fields) -> Result<(), Step> {
        let version = fields.request.version;
        if self.delivered.is_empty() || !(5..10).contains(&version) {
            return Ok(());
        }
        // Its group, generation and member, and that member's lasting name.
        (_, _, _, _) = (fields.skip_tags()?, fields.string()?, fields.take(4)?, fields.string()?);
        if version >= 7 {
            fields.string()?;
        }
        for _ in 0..fields.count()? {
            let name = fields.string()?;
            for _ in 0..fields.count()? {
                let place = (fields.number(4)?, fields.number(8)?);
                (_, _, _) = (fields.skip_since(6, 4)?, fields.string()?, fields.skip_tags()?);
                // A name that has an id is not that of another, which has come as far by chance.
                let is_free = || self.names.iter().all(|(topic, other)| **other != *name || *topic == xxh3_64(name));
                if let Some(Some(topic)) = self.delivered.remove(&place).filter(|_| is_free()) {
                    self.insert(topic, name);
                    self.delivered.retain(|_, other| *other != Some(topic));
                }
            }
            fields.skip_tags()?;
        }
        Ok(())
    }
}
