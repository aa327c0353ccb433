//! Labels, such as a process's `version`, and what may be one.

use std::collections::BTreeMap;

use reqpath_records::Name;
use serde::Deserialize;

const TEXT_BYTES_MAX: usize = 128;
/// From each of the agent's options, the file's `[labels]` and a service's rule. Together they fit in a batch.
pub const LABELS_MAX: usize = 16;

/// Labels that an operator has written.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "BTreeMap<String, String>")]
pub struct Labels(pub(crate) BTreeMap<Name, Name>);

pub(crate) fn is_value(text: &str) -> bool {
    (1..=TEXT_BYTES_MAX).contains(&text.len()) && !text.contains(char::is_control)
}

impl TryFrom<BTreeMap<String, String>> for Labels {
    type Error = String;

    fn try_from(labels: BTreeMap<String, String>) -> Result<Self, String> {
        let check = |(key, value): (&String, &String)| match () {
            () if !is_value(key) || !key.chars().all(|it| it.is_ascii_alphanumeric() || "_-./".contains(it)) => {
                Err(format!("{key:?} is no label's key, which has 1 to {TEXT_BYTES_MAX} letters, digits and `_-./`"))
            }
            () if key == "host" => Err("the label `host` is the agent's --host".into()),
            () if !is_value(value) => Err(format!("the label `{key}` needs a line of 1 to {TEXT_BYTES_MAX} bytes")),
            () if labels.len() > LABELS_MAX => Err(format!("there are more than {LABELS_MAX} labels")),
            () => Ok((Name::new(key), Name::new(value))),
        };
        labels.iter().map(check).collect::<Result<_, _>>().map(Labels)
    }
}

impl Labels {
    /// Adds those whose keys it lacks, as far as there is room.
    pub(crate) fn fill_from(&mut self, others: Labels) {
        for (key, value) in others.0 {
            if self.0.len() < LABELS_MAX {
                self.0.entry(key).or_insert(value);
            }
        }
    }

    /// From `KEY=VALUE`s.
    pub fn parse(pairs: &[String]) -> Result<Self, String> {
        let split = |pair: &String| match pair.split_once('=') {
            Some((key, value)) => Ok((key.trim().to_owned(), value.trim().to_owned())),
            None => Err(format!("{pair:?} is not KEY=VALUE")),
        };
        pairs.iter().map(split).collect::<Result<BTreeMap<_, _>, _>>()?.try_into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_no_label_is_refused_by_name() {
        let parse = |pair: &str| Labels::parse(&[pair.into()]).map(|labels| format!("{:?}", labels.0));
        assert_eq!(parse(" zone = east=1"), Ok(r#"{"zone": "east=1"}"#.into()));
        for (pair, cause) in [("zone", "KEY=VALUE"), ("a b=c", "key"), ("zone=", "`zone` needs"), ("host=a", "--host")]
        {
            assert!(parse(pair).unwrap_err().contains(cause), "{pair}");
        }
    }
}
