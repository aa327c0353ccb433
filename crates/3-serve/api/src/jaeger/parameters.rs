//! The parameters of both generations, under all the spellings that clients use.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;

use reqpath_store::SEARCH_LIMIT_MAX;
use serde::Deserialize;
use serde_json::Value;

use crate::Length;
use crate::problem::Problem;
use crate::v1::{Label, Selection};

const INSTANCE_ID: &str = "service.instance.id";
/// Passing over these would give traces that do not match, or the same page for ever.
const UNSUPPORTED: [&str; 3] = ["filter", "orderby", "pagination"];

/// Names are held in lower case, with no `query.` and no underscores. An empty value counts as not given.
#[derive(Deserialize)]
#[serde(from = "Vec<(String, String)>")]
pub(super) struct Parameters(Vec<(String, String)>);

impl From<Vec<(String, String)>> for Parameters {
    fn from(pairs: Vec<(String, String)>) -> Self {
        let plain = |name: String| name.trim_start_matches("query.").replace('_', "").to_lowercase();
        Parameters(
            pairs
                .into_iter()
                .filter(|(_, value)| !value.is_empty())
                .map(|(name, value)| (plain(name), value))
                .collect(),
        )
    }
}

impl Parameters {
    pub fn all<'a>(&'a self, names: &'a [&str]) -> impl Iterator<Item = &'a str> {
        self.0.iter().filter(|(name, _)| names.contains(&name.as_str())).map(|(_, value)| value.as_str())
    }

    pub fn get<T: FromStr<Err: Display>>(&self, names: &[&str]) -> Result<Option<T>, Problem> {
        self.all(names).next().map(|value| parse(names[0], value)).transpose()
    }

    /// In Jaeger a limit or a greatest duration of zero is none.
    pub fn selection(&self) -> Result<Selection, Problem> {
        if let Some((name, _)) = self.0.iter().find(|(name, _)| UNSUPPORTED.iter().any(|it| name.starts_with(it))) {
            return Err(Problem::invalid(format!(
                "{name:?} is not supported; narrow by attributes, times and a search depth"
            )));
        }
        let limit = self.get::<usize>(&["limit", "searchdepth", "numtraces"])?;
        let mut selection = Selection {
            since: self.get(&["start", "starttimemin"])?,
            until: self.get(&["end", "starttimemax"])?,
            service: self.get(&["service", "servicename"])?,
            method: self.get(&["operation", "operationname"])?,
            min_duration: self.get(&["minduration", "durationmin"])?,
            max_duration: self.get::<Length>(&["maxduration", "durationmax"])?.filter(|length| length.0 > 0),
            limit: limit.filter(|&limit| limit > 0).map(|limit| limit.min(SEARCH_LIMIT_MAX)),
            ..Selection::default()
        };
        for (tag, value) in self.tags()? {
            narrow(&mut selection, &tag, value)?;
        }
        Ok(selection)
    }

    /// A `service.instance.id` that is asked for, if it names a host, which the index does not know.
    pub fn instance_id(&self) -> Result<Option<String>, Problem> {
        Ok(self
            .tags()?
            .into_iter()
            .find(|(tag, value)| tag == INSTANCE_ID && value.contains('/'))
            .map(|(_, value)| value))
    }

    fn tags(&self) -> Result<Vec<(String, String)>, Problem> {
        let mut tags = Vec::new();
        for object in self.all(&["tags", "attributes"]) {
            let object: BTreeMap<String, Value> = serde_json::from_str(object)
                .map_err(|cause| Problem::invalid(format!("tags are not a JSON object: {cause}")))?;
            tags.extend(
                object.into_iter().map(|(tag, value)| (tag, value.as_str().map_or(value.to_string(), str::to_owned))),
            );
        }
        let pairs = self.all(&["tag"]).map(|pair| pair.split_once(':').unwrap_or((pair, "")));
        tags.extend(pairs.map(|(tag, value)| (tag.to_owned(), value.to_owned())));
        Ok(tags)
    }
}

fn parse<T: FromStr<Err: Display>>(name: &str, value: &str) -> Result<T, Problem> {
    value.parse().map_err(|cause| Problem::invalid(format!("{name}: {cause}")))
}

/// A tag that cannot be searched is refused, because passing over it would give traces that do not match.
fn narrow(selection: &mut Selection, tag: &str, value: String) -> Result<(), Problem> {
    match tag {
        "error" => selection.failed = Some(parse(tag, &value)?),
        "complete" => selection.complete = Some(parse(tag, &value)?),
        "client" => selection.client = Some(parse(tag, &value)?),
        "instance" => selection.instance = Some(value),
        INSTANCE_ID => selection.instance = Some(value.split_once('/').map_or(&*value, |(_, name)| name).into()),
        "failure_service" => selection.failure_service = Some(value),
        "failure_method" => selection.failure_method = Some(value),
        "id" => selection.id = Some(value),
        _ if let Some(key) = reqpath_traceql::Field::label_of_attribute(tag) => {
            selection.label.push(Label { key: key.into(), value });
        }
        _ => {
            let known = "error, complete, client, instance, failure_service, failure_method, id and those of labels";
            return Err(Problem::invalid(format!("the tag {tag:?} cannot be searched; those that can are {known}")));
        }
    }
    Ok(())
}
