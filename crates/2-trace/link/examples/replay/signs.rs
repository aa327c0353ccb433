//! Writes the signs by which each link and request was rated, with the truth, for `scripts/fit_ratings.py`.

use std::path::Path;

use anyhow::Result;
use reqpath_records::{Instance, Kind, Span};
use rustc_hash::FxHashMap;

use crate::recording::Host;
use crate::tally::Outcome;

/// Two tables of 32-bit floats. A call's `request` is a row of the other table, or -1 if it was not rated.
pub fn write<'a>(
    folder: &Path,
    hosts: impl Iterator<Item = (&'a Host, &'a Outcome)> + Clone,
    from_ns: i64,
    sign_names: [&[&str]; 4],
) -> Result<()> {
    let (mut requests, mut calls) = (Vec::<f32>::new(), Vec::<f32>::new());
    let (mut instances, mut rows) = (FxHashMap::<Instance, usize>::default(), FxHashMap::default());
    let answers = hosts.clone().flat_map(|(host, _)| host.spans.iter().zip(&host.answers));
    let parents = FxHashMap::from_iter(answers.map(|(span, answer)| (span.id, answer.parent)));
    let is_own = |signs: &&Vec<f32>| signs.len() == sign_names[..3].iter().map(|names| names.len()).sum::<usize>();
    let mut traces = FxHashMap::default();
    for (host, outcome) in hosts {
        let (spoiled, second) = (outcome.spoiled(host), |time_ns: i64| (time_ns - from_ns) as f32 / 1e9);
        let mut begin = |span: &Span, confidence: f32, is_right: bool| {
            let count = instances.len();
            let instance = *instances.entry(span.instance).or_insert(count) as f32;
            [instance, second(span.start_ns), confidence, f32::from(is_right)]
        };
        let spans = || host.spans.iter().zip(&host.answers).zip(&outcome.fates);
        for ((span, _), fate) in spans().filter(|((span, _), _)| span.kind == Kind::Server) {
            if let Some(signs) = outcome.signs.get(&span.id).filter(is_own) {
                rows.insert(span.id, rows.len());
                let root = std::iter::successors(Some(span.id), |id| *parents.get(id)?).last();
                requests.extend(begin(span, fate.confidence, !spoiled.contains(&span.id)));
                requests.extend([*traces.entry(root).or_insert(rows.len()) as f32].iter().chain(signs));
            }
        }
        for ((span, answer), fate) in spans().filter(|((span, _), _)| span.kind == Kind::Client) {
            let signs = outcome.signs.get(&span.id).filter(|signs| signs.len() == sign_names[3].len());
            let rated = fate.parent.and_then(|parent| rows.get(&parent)).zip(signs);
            calls.extend(begin(span, fate.confidence, answer.parent == fate.parent));
            calls.extend([
                f32::from(answer.is_judged && answer.parent.is_some()),
                rated.map_or(-1.0, |it| *it.0 as f32),
            ]);
            calls.extend(rated.map_or(vec![0.0; sign_names[3].len()], |(_, signs)| signs.clone()));
        }
    }
    std::fs::create_dir_all(folder)?;
    std::fs::write(folder.join("signs.txt"), sign_names.map(|names| names.join(" ")).join("\n"))?;
    let mut names: Vec<_> =
        instances.iter().map(|(it, place)| (place, format!("{}/{}", it.host(), it.name()))).collect();
    names.sort();
    std::fs::write(folder.join("instances.txt"), Vec::from_iter(names.into_iter().map(|it| it.1)).join("\n"))?;
    for (name, table) in [("requests.f32", requests), ("calls.f32", calls)] {
        std::fs::write(folder.join(name), Vec::from_iter(table.into_iter().flat_map(f32::to_le_bytes)))?;
    }
    Ok(())
}
