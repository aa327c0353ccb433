//! The routes of an OpenAPI or Swagger file.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use reqpath_records::files;
use serde::Deserialize;

#[derive(Deserialize)]
struct Description {
    /// Of Swagger 2.
    #[serde(default, rename = "basePath")]
    base_path: String,
    #[serde(default)]
    servers: Vec<Server>,
    /// Its other keys are extensions.
    #[serde(default)]
    paths: BTreeMap<String, serde_json::Value>,
}

#[derive(Clone, Deserialize)]
struct Server {
    url: String,
    #[serde(default)]
    variables: BTreeMap<String, Variable>,
}

#[derive(Clone, Deserialize)]
struct Variable {
    default: serde_json::Value,
}

impl Server {
    fn prefix(&self) -> String {
        let url = self.variables.iter().fold(self.url.clone(), |url, (name, Variable { default })| {
            url.replace(&format!("{{{name}}}"), &default.as_str().map_or_else(|| default.to_string(), str::to_owned))
        });
        let path = url.split_once("//").map_or(&*url, |(_, rest)| rest.find('/').map_or("", |at| &rest[at..]));
        path.trim_start_matches('.').into()
    }
}

/// The first rule that fits wins, so a fixed segment comes before a variable in its place, as OpenAPI asks.
pub fn routes(paths: &[impl AsRef<Path>]) -> Result<Vec<String>> {
    let mut routes = Vec::new();
    for path in paths.iter().map(AsRef::as_ref) {
        let mut text = String::new();
        files::open(path)?.read_to_string(&mut text).with_context(|| path.display().to_string())?;
        routes.extend(routes_in(&text).with_context(|| path.display().to_string())?);
    }
    routes.sort_by_cached_key(|route| (Vec::from_iter(route.split('/').map(precedence)), route.clone()));
    routes.dedup();
    Ok(routes)
}

/// Of a segment. A variable with more text around it fits fewer paths, and its name does not matter.
fn precedence(part: &str) -> (bool, Reverse<usize>, String) {
    match part.split_once('{').zip(part.rsplit_once('}')) {
        Some(((before, _), (_, after))) => (true, Reverse(before.len() + after.len()), format!("{before}{{}}{after}")),
        None => (false, Reverse(0), part.into()),
    }
}

fn routes_in(text: &str) -> Result<Vec<String>> {
    // YAML takes most JSON, but no escaped pair of surrogates.
    let json = serde_json::from_str(text.trim_start_matches('\u{feff}'));
    let Description { base_path, servers, paths } = json.or_else(|_| serde_norway::from_str(text))?;
    let mut routes = Vec::new();
    for (path, item) in paths.iter().filter(|(path, _)| path.starts_with('/')) {
        let own: Option<Vec<Server>> = item.get("servers").map(Vec::deserialize).transpose().context(path.clone())?;
        let mut prefixes = Vec::from_iter(own.as_ref().unwrap_or(&servers).iter().map(Server::prefix));
        prefixes.extend(prefixes.is_empty().then(|| base_path.clone()));
        let join = |prefix: &String| format!("/{}{path}", prefix.trim_matches('/')).replacen("//", "/", 1);
        routes.extend(prefixes.iter().map(join));
    }
    ensure!(!routes.is_empty(), "it has no `paths`, so it is no OpenAPI file");
    Ok(routes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn routes_of(text: &str) -> Result<Vec<String>> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, text)?;
        routes(&[file.path()])
    }

    #[test]
    fn a_narrower_route_comes_first_whatever_its_variables_are_called() {
        let routes = ["/a/{z}:cancel", "/a/{z}.json", "/a/{id}", "/a/{z}/new", "/a/{id}/{part}"];
        let paths = routes.map(|route| format!(r#""{route}": {{"summary": "\ud83d\ude00"}}"#)).join(", ");
        assert_eq!(routes_of(&format!(r#"{{"paths": {{{paths}}}}}"#)).unwrap(), routes);
    }

    #[test]
    fn routes_get_their_servers_prefixes_and_fixed_ones_come_first() {
        let yaml = "\u{feff}openapi: 3.1.0\r
servers:\r
  - url: https://{region}.example.com:{port}/{version}/\r
    variables: { region: { default: eu }, port: { default: 443 }, version: { default: v2 } }\r
paths:\r
  /waybills/{number}: { get: { responses: { 200: { description: one } } } }\r
  /waybills/~overdue: {}\r
  /ping: { servers: [{ url: / }] }\r
  x-owner: freight\r
";
        assert_eq!(routes_of(yaml).unwrap(), ["/ping", "/v2/waybills/~overdue", "/v2/waybills/{number}"]);
        let json = "{\n\t\"swagger\": \"2.0\", \"basePath\": \"/api\",\n\t\"paths\": {\"\\/pallets\": {}}\n}";
        assert_eq!(routes_of(json).unwrap(), ["/api/pallets"]);
        assert!(format!("{:#}", routes_of("name: no API").unwrap_err()).contains("no `paths`"));
    }
}
