//! Reads a record file in blocks of whole lines, and parses each block on all cores.

use std::io::{BufRead, Read};
use std::path::Path;

use rayon::prelude::*;
use reqpath_records::Record;
use reqpath_records::files::{self, FileError};

const PIECE_BYTES: u64 = 1 << 18;
const PIECES_PER_BLOCK_MIN: usize = 32;
const PIECES_PER_BLOCK_MAX: usize = 512;
/// A block should hold a hundred records or so of each host, or the index of its pages would rival the records.
const HOSTS_PER_PIECE: usize = 6;
/// A record with the longest names, all escaped, is far shorter.
const LINE_BYTES_MAX: u64 = 1 << 20;

/// A record with its line number.
pub(crate) type Numbered = (u64, Record);

pub(crate) struct LineReader<'a> {
    path: &'a Path,
    input: Box<dyn BufRead + Send>,
    next_line: u64,
}

pub(crate) struct Piece {
    first_line: u64,
    text: Vec<u8>,
}

impl<'a> LineReader<'a> {
    pub fn new(path: &'a Path, input: Box<dyn BufRead + Send>) -> Self {
        LineReader { path, input, next_line: 1 }
    }

    /// Empty at the end of the file.
    pub fn block(&mut self, hosts: usize) -> Result<Vec<Piece>, FileError> {
        let pieces = (hosts / HOSTS_PER_PIECE).clamp(PIECES_PER_BLOCK_MIN, PIECES_PER_BLOCK_MAX);
        std::iter::from_fn(|| self.piece().transpose()).take(pieces).collect()
    }

    fn piece(&mut self) -> Result<Option<Piece>, FileError> {
        let mut text = Vec::with_capacity(PIECE_BYTES as usize + 4096);
        let rest_of_line = (&mut self.input)
            .take(PIECE_BYTES)
            .read_to_end(&mut text)
            .and_then(|_| (&mut self.input).take(LINE_BYTES_MAX).read_until(b'\n', &mut text));
        let first_line = self.next_line;
        self.next_line += memchr::memchr_iter(b'\n', &text).count() as u64;
        let failed = |cause: String| FileError::new(self.path, Some(self.next_line), cause);
        if rest_of_line.map_err(|cause| failed(cause.to_string()))? as u64 == LINE_BYTES_MAX {
            return Err(failed(format!(
                "the line is longer than {LINE_BYTES_MAX} bytes; expected one record on each line"
            )));
        }
        Ok((!text.is_empty()).then_some(Piece { first_line, text }))
    }
}

/// Of several errors, gives the one on the earliest line.
pub(crate) fn parse(path: &Path, block: Vec<Piece>) -> Result<Vec<Vec<Numbered>>, FileError> {
    let parsed: Vec<_> = block.into_par_iter().map(|piece| piece.parse(path)).collect();
    parsed.into_iter().collect()
}

impl Piece {
    fn parse(&self, path: &Path) -> Result<Vec<Numbered>, FileError> {
        let ends = memchr::memchr_iter(b'\n', &self.text).chain([self.text.len()]);
        let mut records = Vec::with_capacity(self.text.len() / 256);
        let mut start = 0;
        for (number, end) in (self.first_line..).zip(ends) {
            records.extend(files::parse_line(path, number, &self.text[start..end])?.map(|record| (number, record)));
            start = end + 1;
        }
        Ok(records)
    }
}
