//! Labels as a question gives them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// `KEY=VALUE`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Label {
    pub key: String,
    pub value: String,
}

impl Label {
    pub fn pairs(labels: &[Label]) -> Vec<(String, String)> {
        labels.iter().map(|label| (label.key.clone(), label.value.clone())).collect()
    }
}

impl FromStr for Label {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once('=').map(|(key, value)| (key.trim(), value.trim())) {
            Some((key, value)) if key.ends_with(['!', '<', '>', '~']) || value.starts_with('~') => {
                Err(format!("{text:?} is not a label: only = can stand between a key and its value"))
            }
            Some((key, value)) if !key.is_empty() && !value.is_empty() => {
                Ok(Label { key: key.into(), value: value.into() })
            }
            _ => Err(format!("{text:?} is not a label, such as version=2")),
        }
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.key, self.value)
    }
}

impl From<Label> for String {
    fn from(label: Label) -> String {
        label.to_string()
    }
}

impl TryFrom<String> for Label {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}
