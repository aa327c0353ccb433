//! Tables and JSON on standard output.

use std::fmt::Display;
use std::io::{self, Write};

use reqpath_api::v1::Coverage;
use serde::Serialize;
use tabwriter::TabWriter;

pub use crate::program::harmless;
use crate::program::is_harmful;

/// A reader that has seen enough, such as `head`, is no error.
pub fn print(text: &[u8]) -> anyhow::Result<()> {
    match io::stdout().write_all(text) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

pub fn print_line(text: impl Display) -> anyhow::Result<()> {
    print(format!("{text}\n").as_bytes())
}

pub fn print_json(value: &impl Serialize) -> anyhow::Result<()> {
    // Outside its strings JSON has no such letter but the newline, which it escapes inside them.
    let escaped = |letter: char| match letter != '\n' && is_harmful(letter) {
        true => format!("\\u{:04x}", u32::from(letter)),
        false => letter.to_string(),
    };
    print_line(serde_json::to_string_pretty(value)?.chars().map(escaped).collect::<String>())
}

/// Lines whose cells are aligned. Names come from captured traffic, so their control characters are spelled out.
#[derive(Default)]
pub struct Page(String);

pub fn partial_notice(Coverage { partial_because }: &Coverage) -> Option<String> {
    (!partial_because.is_empty()).then(|| format!("This may be partial: {}.", partial_because.join("; ")))
}

impl Page {
    pub fn line(&mut self, text: impl AsRef<str>) {
        self.row([text]);
    }

    pub fn row(&mut self, cells: impl IntoIterator<Item = impl AsRef<str>>) {
        let cells: Vec<String> = cells.into_iter().map(|cell| harmless(cell.as_ref())).collect();
        self.0 += &cells.join("\t");
        self.0.push('\n');
    }

    /// Ends a table of which only the first rows are shown.
    pub fn note_more(&mut self, rows: usize, shown: usize) {
        if rows > shown {
            self.line(format!("and {} more", rows - shown));
        }
    }

    pub fn note_coverage(&mut self, coverage: &Coverage) {
        partial_notice(coverage).into_iter().for_each(|notice| self.line(notice));
    }

    pub fn print(self) -> anyhow::Result<()> {
        let mut aligned = TabWriter::new(Vec::new());
        aligned.write_all(self.0.as_bytes())?;
        let aligned = String::from_utf8(aligned.into_inner()?)?;
        print(aligned.lines().flat_map(|line| [line.trim_end(), "\n"]).collect::<String>().as_bytes())
    }
}
