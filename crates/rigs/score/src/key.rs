//! The records of a workload with their truth: the key that answers are marked against.

use std::path::{Path, PathBuf};

use rayon::prelude::*;
use reqpath_records::files::FileError;
use reqpath_records::lines::LineReader;
use reqpath_records::{Name, Record, Span, SpanId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::BySpan;

/// One line of `truth.jsonl`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Truth {
    pub id: SpanId,
    /// May name a span whose record was lost.
    pub parent: Option<SpanId>,
    /// A failed request's failure began here.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cause: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tags: Vec<Name>,
}

#[derive(Debug, thiserror::Error)]
#[error("span {id} {cause}")]
pub struct KeyError {
    /// Its place among the records.
    pub record: usize,
    pub id: SpanId,
    pub cause: &'static str,
}

pub struct Key {
    pub spans: Vec<Span>,
    /// Like the next two, in the order of `spans`.
    pub truth: Vec<Truth>,
    /// The true parent, if its record exists.
    pub parents: Vec<Option<usize>>,
    /// The furthest ancestor that recorded parents lead to.
    pub(crate) roots: Vec<usize>,
    places: BySpan<usize>,
}

impl Key {
    pub fn new(spans: Vec<Span>, truth: impl IntoIterator<Item = Truth>) -> Result<Self, KeyError> {
        let refuse = |record: usize, cause| KeyError { record, id: spans[record].id, cause };
        let mut places = BySpan::with_capacity_and_hasher(spans.len(), Default::default());
        if let Some(repeat) = (0..spans.len()).find(|&place| places.insert(spans[place].id, place).is_some()) {
            return Err(refuse(repeat, "has the id of an earlier one"));
        }
        let mut placed = vec![None; spans.len()];
        for line in truth {
            if let Some(&place) = places.get(&line.id) {
                placed[place] = Some(line);
            }
        }
        let placed = placed.into_iter().enumerate().map(|(place, it)| it.ok_or_else(|| refuse(place, "has no truth")));
        let truth = placed.collect::<Result<Vec<Truth>, _>>()?;
        let parents: Vec<_> = truth.par_iter().map(|line| places.get(&line.parent?).copied()).collect();
        let roots = roots(&parents).map_err(|place| refuse(place, "has a cycle among its true ancestors"))?;
        Ok(Key { spans, truth, parents, roots, places })
    }

    /// Reads `spans.jsonl` and `truth.jsonl`, each plain or compressed.
    pub fn read(dir: &Path) -> Result<Self, FileError> {
        let (spans_path, truth_path) = (find(dir, "spans.jsonl"), find(dir, "truth.jsonl"));
        let (lines, spans) = read(&spans_path, |record: Record| record.span)?;
        let (_, truth) = read(&truth_path, |line: Truth| line)?;
        Key::new(spans, truth).map_err(|error| FileError::new(&spans_path, Some(lines[error.record]), error))
    }

    /// Among `spans`.
    pub fn place(&self, id: SpanId) -> Option<usize> {
        self.places.get(&id).copied()
    }

    pub(crate) fn span(&self, id: SpanId) -> Option<&Span> {
        self.place(id).map(|place| &self.spans[place])
    }
}

fn find(dir: &Path, name: &str) -> PathBuf {
    let candidates = ["", ".zst", ".gz"].map(|ending| dir.join(format!("{name}{ending}")));
    candidates.into_iter().find(|path| path.exists()).unwrap_or_else(|| dir.join(name))
}

fn read<Line: DeserializeOwned, T: Send>(path: &Path, keep: fn(Line) -> T) -> Result<(Vec<u64>, Vec<T>), FileError> {
    let mut all = (Vec::new(), Vec::new());
    let keep = |run: Vec<(u64, Line)>| Ok(Vec::from_iter(run.into_iter().map(|(number, line)| (number, keep(line)))));
    LineReader::open(path)?.read(keep, |run| {
        all.extend(run);
        Ok::<_, FileError>(())
    })?;
    Ok(all)
}

/// Fails with a span that leads into a cycle.
fn roots(parents: &[Option<usize>]) -> Result<Vec<usize>, usize> {
    let mut roots: Vec<Option<usize>> = vec![None; parents.len()];
    let mut path = Vec::new();
    for start in 0..parents.len() {
        let mut at = start;
        while let (None, Some(parent)) = (roots[at], parents[at]) {
            if path.len() > parents.len() {
                return Err(start);
            }
            path.push(at);
            at = parent;
        }
        let root = roots[at].or(Some(at));
        path.drain(..).chain([at]).for_each(|place| roots[place] = root);
    }
    Ok(roots.into_iter().flatten().collect())
}
