//! What an instance is, beyond its names: its `version`, `zone`, `namespace`, `pod`, `team` and so on.

use std::collections::BTreeMap;
use std::fmt;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Batch, NAME_BYTES_MAX, Name, Span};

const SEPARATOR: char = '\n';
/// These are kept first where not all fit.
const USUAL_KEYS: [&str; 5] = [Labels::VERSION, "zone", "namespace", Labels::TEAM, Labels::POD];

/// Keys and values as one interned text, so that a span carries them for the price of a pointer.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Labels(Name);

impl Labels {
    /// Every span has this one, from its instance. No set holds it.
    pub const HOST: &str = "host";
    pub const POD: &str = "pod";
    pub const TEAM: &str = "team";
    pub const VERSION: &str = "version";

    /// `None` if there are none. It leaves out what is empty or has a line break, and what does not fit in a name.
    pub fn new<'a>(pairs: impl IntoIterator<Item = (&'a str, &'a str)>) -> Option<Self> {
        Self::from_text(&Self::text_of(pairs))
    }

    pub(crate) fn text_of<'a>(pairs: impl IntoIterator<Item = (&'a str, &'a str)>) -> String {
        let is_sound = |(key, value): &(&str, &str)| {
            let is_key = !key.is_empty() && *key != Self::HOST && !key.contains(['=', SEPARATOR]);
            is_key && !value.is_empty() && !value.contains(SEPARATOR)
        };
        let place = |key| USUAL_KEYS.iter().position(|usual| *usual == key).unwrap_or(USUAL_KEYS.len());
        let sorted =
            BTreeMap::from_iter(pairs.into_iter().filter(is_sound).map(|(key, value)| ((place(key), key), value)));
        let mut text = String::new();
        for ((_, key), value) in sorted {
            if text.len() + key.len() + value.len() + 2 <= NAME_BYTES_MAX {
                text.extend([key, "=", value]);
                text.push(SEPARATOR);
            }
        }
        text
    }

    fn from_text(text: &str) -> Option<Self> {
        (!text.is_empty()).then(|| Labels(Name::new(text)))
    }

    pub fn iter(self) -> impl Iterator<Item = (&'static str, &'static str)> + Clone {
        Self::stored_pairs(self.0.as_str())
    }

    pub fn get(self, key: &str) -> Option<&'static str> {
        self.iter().find(|pair| pair.0 == key).map(|pair| pair.1)
    }

    /// For a list of instances. A pod is mostly named as its instance is, and without that a service's texts repeat.
    pub fn stored_text(labels: Option<Self>, instance: Name) -> String {
        let pairs = labels.into_iter().flat_map(Self::iter);
        let line = |(key, value)| {
            let value = if key == Self::POD && value == instance.as_str() { "" } else { value };
            [key, "=", value, "\n"]
        };
        pairs.flat_map(line).collect()
    }

    /// An empty value stands for the instance's name.
    pub fn stored_pairs(text: &str) -> impl Iterator<Item = (&str, &str)> + Clone {
        text.split_terminator(SEPARATOR).filter_map(|pair| pair.split_once('='))
    }

    pub fn from_stored_text(text: &str, instance: Name) -> Option<Self> {
        let pairs = Self::stored_pairs(text);
        Self::new(pairs.map(|(key, value)| (key, if value.is_empty() { instance.as_str() } else { value })))
    }

    pub fn name(self) -> Name {
        self.0
    }

    pub(crate) fn of_name(name: Name) -> Self {
        Labels(name)
    }
}

/// An instance with the labels that it had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    pub instance: crate::Instance,
    pub labels: Option<Labels>,
}

impl Member {
    /// `host` first.
    pub fn labels(self) -> impl Iterator<Item = (&'static str, &'static str)> + Clone {
        [(Labels::HOST, self.instance.host().as_str())]
            .into_iter()
            .chain(self.labels.into_iter().flat_map(Labels::iter))
    }

    pub fn label(self, key: &str) -> Option<&'static str> {
        self.labels().find(|pair| pair.0 == key).map(|pair| pair.1)
    }

    pub fn has_all(self, wanted: &[(String, String)]) -> bool {
        wanted.iter().all(|(key, value)| self.label(key) == Some(value))
    }
}

impl Span {
    #[inline]
    pub fn member(&self) -> Member {
        Member { instance: self.instance, labels: self.facts.labels }
    }
}

impl Batch {
    /// Gives each span the labels of its process, which a batch carries once.
    pub fn label_spans(&mut self) {
        let labels = self.labels();
        if !labels.is_empty() {
            let runs =
                [&mut self.spans, &mut self.open].map(|it| it.chunk_by_mut(|one, next| one.instance == next.instance));
            for run in runs.into_iter().flatten() {
                if let Some(&labels) = labels.get(&run[0].instance) {
                    run.iter_mut().for_each(|span| span.facts.labels = Some(labels));
                }
            }
        }
    }

    pub(crate) fn labels(&self) -> FxHashMap<crate::Instance, Labels> {
        let of = |process: &crate::Process| Some((process.instance, Labels::new(process.label_texts())?));
        self.processes.iter().filter_map(of).collect()
    }
}

impl crate::Process {
    pub(crate) fn label_texts(&self) -> impl Iterator<Item = (&'static str, &'static str)> {
        self.labels.iter().map(|(key, value)| (key.as_str(), value.as_str()))
    }
}

impl fmt::Debug for Labels {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

impl Serialize for Labels {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { serializer.collect_map(self.iter()) } else { self.0.serialize(serializer) }
    }
}

impl<'de> Deserialize<'de> for Labels {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Name::deserialize(deserializer).map(Labels);
        }
        let pairs = BTreeMap::<String, String>::deserialize(deserializer)?;
        Ok(Labels(Name::new(&Self::text_of(pairs.iter().map(|(key, value)| (key.as_str(), value.as_str()))))))
    }
}

/// An object with no label in it is the same as none.
pub(crate) fn deserialize_some<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Labels>, D::Error> {
    Ok(Option::<Labels>::deserialize(deserializer)?.filter(|labels| labels.iter().next().is_some()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_is_the_same_in_any_order_and_keeps_the_usual_keys_when_full() {
        let long = "x".repeat(NAME_BYTES_MAX - 10);
        let pairs = [("a", &*long), ("pod", "cart-1"), ("version", "a=b"), ("host", "h"), ("b", "1\n2"), ("c", "")];
        let labels = Labels::new(pairs).unwrap();
        assert_eq!(Vec::from_iter(labels.iter()), [("version", "a=b"), ("pod", "cart-1")]);
        assert_eq!(Labels::new(pairs.into_iter().rev()), Some(labels));
        for instance in ["cart-1", "cart-2"].map(Name::new) {
            assert_eq!(Labels::from_stored_text(&Labels::stored_text(Some(labels), instance), instance), Some(labels));
        }
        assert_eq!(serde_json::from_str::<Labels>(&serde_json::to_string(&labels).unwrap()).unwrap(), labels);
    }
}
