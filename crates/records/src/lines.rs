//! Reads a JSON Lines file in pieces of whole lines, and parses them on all cores.

use std::io::{BufRead, Read};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use rayon::prelude::*;
use serde::de::DeserializeOwned;

use crate::files::{self, FileError};

/// A piece is read and parsed by one thread, and fits in its core's cache.
const PIECE_BYTES: u64 = 1 << 18;
const LINE_BYTES_TYPICAL: usize = 320;

/// A value with its line number.
pub type Numbered<T> = (u64, T);

pub struct LineReader<'a> {
    path: &'a Path,
    input: Box<dyn BufRead + Send>,
    next_line: u64,
    line_bytes_max: u64,
}

struct Piece {
    first_line: u64,
    text: Vec<u8>,
}

impl<'a> LineReader<'a> {
    pub fn new(path: &'a Path, input: Box<dyn BufRead + Send>, line_bytes_max: u64) -> Self {
        LineReader { path, input, next_line: 1, line_bytes_max }
    }

    /// With no limit on a line's length.
    pub fn open(path: &'a Path) -> Result<Self, FileError> {
        Ok(Self::new(path, files::open(path)?, u64::MAX))
    }

    /// `take` gets runs of lines in any order. Of several errors, the one from the earliest run is returned.
    pub fn for_each_run<T: DeserializeOwned, E: From<FileError> + Send>(
        mut self,
        take: impl Fn(Vec<Numbered<T>>) -> Result<(), E> + Sync,
    ) -> Result<(), E> {
        let (path, has_failed) = (self.path, AtomicBool::new(false));
        let pieces = std::iter::from_fn(|| (!has_failed.load(Relaxed)).then(|| self.piece().transpose())?);
        let errors = pieces.enumerate().par_bridge().filter_map(|(number, piece)| {
            let error = piece.and_then(|piece| piece.parse(path)).map_err(E::from).and_then(&take).err()?;
            has_failed.store(true, Relaxed);
            Some((number, error))
        });
        errors.min_by_key(|&(number, _)| number).map_or(Ok(()), |(_, error)| Err(error))
    }

    /// What `keep` makes of each value, in the file's order.
    pub fn collect<T: DeserializeOwned, Kept: Send>(
        self,
        keep: impl Fn(T) -> Kept + Sync,
    ) -> Result<impl Iterator<Item = Numbered<Kept>>, FileError> {
        let runs = Mutex::new(Vec::new());
        self.for_each_run(|run| {
            let kept: Vec<_> = run.into_iter().map(|(line, value)| (line, keep(value))).collect();
            runs.lock().push(kept);
            Ok::<_, FileError>(())
        })?;
        let mut runs = runs.into_inner();
        runs.sort_unstable_by_key(|run| run.first().map(|&(line, _)| line));
        Ok(runs.into_iter().flatten())
    }

    fn piece(&mut self) -> Result<Option<Piece>, FileError> {
        let (mut text, limit) = (Vec::with_capacity(PIECE_BYTES as usize + 4096), self.line_bytes_max);
        let rest_of_line = (&mut self.input)
            .take(PIECE_BYTES)
            .read_to_end(&mut text)
            .and_then(|_| (&mut self.input).take(limit).read_until(b'\n', &mut text));
        let first_line = self.next_line;
        self.next_line += memchr::memchr_iter(b'\n', &text).count() as u64;
        let failed = |cause: String| FileError::new(self.path, Some(self.next_line), cause);
        if rest_of_line.map_err(|cause| failed(cause.to_string()))? as u64 == limit {
            return Err(failed(format!("the line is longer than {limit} bytes; expected one record on each line")));
        }
        Ok((!text.is_empty()).then_some(Piece { first_line, text }))
    }
}

impl Piece {
    fn parse<T: DeserializeOwned>(self, path: &Path) -> Result<Vec<Numbered<T>>, FileError> {
        let ends = memchr::memchr_iter(b'\n', &self.text).chain([self.text.len()]);
        let mut values = Vec::with_capacity(PIECE_BYTES as usize / LINE_BYTES_TYPICAL);
        let mut start = 0;
        for (number, end) in (self.first_line..).zip(ends) {
            values.extend(files::parse_line(path, number, &self.text[start..end])?.map(|value| (number, value)));
            start = end + 1;
        }
        Ok(values)
    }
}
