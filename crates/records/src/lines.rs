//! Reads a JSON Lines file in pieces of whole lines, and parses them on all cores.

use std::io::{BufRead, Read};
use std::path::Path;

use serde::de::DeserializeOwned;

use crate::Record;
use crate::files::{self, FileError};
use crate::in_order::map_in_order;
use crate::record::parse::{PADDING_BYTES, Parser};

/// A piece is read and parsed by one thread, and fits in its core's cache.
const PIECE_BYTES: u64 = 1 << 18;
const LINE_BYTES_TYPICAL: usize = 320;
/// About half a million spans.
const TRACE_BYTES_MAX: u64 = 256 << 20;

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

    /// For a file whose lines may be whole traces.
    pub fn open(path: &'a Path) -> Result<Self, FileError> {
        Ok(Self::new(path, files::open(path)?, TRACE_BYTES_MAX))
    }

    /// `work` gets runs of lines side by side, and `take` gets its results in the file's order. The earliest error ends it.
    pub fn read<T: DeserializeOwned, R: Send, E: From<FileError> + Send>(
        self,
        work: impl Fn(Vec<Numbered<T>>) -> Result<R, E> + Sync,
        take: impl FnMut(R) -> Result<(), E> + Send,
    ) -> Result<(), E> {
        let path = self.path;
        self.read_pieces(|piece| work(piece.parse(path, |_| None)?), take)
    }

    /// The same, and faster, for call records.
    pub fn read_records<R: Send, E: From<FileError> + Send>(
        self,
        work: impl Fn(Vec<Numbered<Record>>) -> Result<R, E> + Sync,
        take: impl FnMut(R) -> Result<(), E> + Send,
    ) -> Result<(), E> {
        let path = self.path;
        let parse = |piece: Piece| {
            let mut parser = Parser::new();
            piece.parse(path, |text| parser.parse(text))
        };
        self.read_pieces(|piece| work(parse(piece)?), take)
    }

    fn read_pieces<R: Send, E: From<FileError> + Send>(
        mut self,
        work: impl Fn(Piece) -> Result<R, E> + Sync,
        mut take: impl FnMut(R) -> Result<(), E> + Send,
    ) -> Result<(), E> {
        let pieces = std::iter::from_fn(|| self.piece().transpose());
        map_in_order(pieces, |piece| work(piece?), |result| take(result?))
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
    /// `quickly` may read the line that opens a text, and give what follows it.
    fn parse<T: DeserializeOwned>(
        mut self,
        path: &Path,
        mut quickly: impl FnMut(&[u8]) -> Option<(T, &[u8])>,
    ) -> Result<Vec<Numbered<T>>, FileError> {
        self.text.extend([b'\n'; PADDING_BYTES]);
        let (mut values, mut rest) = (Vec::with_capacity(PIECE_BYTES as usize / LINE_BYTES_TYPICAL), &self.text[..]);
        for number in self.first_line.. {
            if let Some((value, after)) = quickly(rest) {
                values.push((number, value));
                rest = after;
            } else if let Some(end) = memchr::memchr(b'\n', rest) {
                values.extend(files::parse_line(path, number, &rest[..end])?.map(|value| (number, value)));
                rest = &rest[end + 1..];
            } else {
                break;
            }
        }
        Ok(values)
    }
}
