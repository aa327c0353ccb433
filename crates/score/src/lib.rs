//! Judges traces against the truth: how many links are right, and whether each trace keeps the structural promises.
//!
//! A link that is left out counts as wrong. `caused_by` counts as a link where the child cannot fit its parent,
//! and for the callee's side of a call that came late.

mod accuracy;
mod answer;
mod key;
mod report;
mod shape;
pub mod timing;

use std::path::Path;

use reqpath_records::files::FileError;
use reqpath_records::lines::LineReader;

pub use accuracy::Scorer;
pub use answer::{AnswerSpan, AnswerTrace};
pub use key::{Key, KeyError, Truth};
pub use report::{Report, Share};

/// Scores a file of traces against `spans.jsonl` and `truth.jsonl` in `dir`.
/// The first `after_s` seconds are left out of accuracy.
pub fn score_files(dir: &Path, traces: &Path, after_s: f64) -> Result<Report, FileError> {
    let read_answers = || LineReader::open(traces)?.collect(|trace: AnswerTrace| trace);
    let (key, answers) = rayon::join(|| Key::read(dir), read_answers);
    let key = key?;
    let mut scorer = Scorer::new(&key);
    answers?.for_each(|(_, trace)| scorer.add(&trace));
    Ok(scorer.finish(after_s))
}
