//! JSON Lines files, plain or compressed as their name says.

use std::fs::{File, Metadata};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::in_order::map_in_order;
use crate::{Trace, json};

/// Text is made and written in chunks that stay in one core's cache.
const CHUNK_SPANS: usize = 512;
const SPAN_BYTES_TYPICAL_MAX: usize = 512;

#[derive(Debug, thiserror::Error)]
#[error("{}{}: {cause}", path.display(), line.map_or(String::new(), |line| format!(":{line}")))]
pub struct FileError {
    pub path: PathBuf,
    pub line: Option<u64>,
    pub cause: String,
}

impl FileError {
    pub fn new(path: &Path, line: Option<u64>, cause: impl ToString) -> Self {
        FileError { path: path.to_owned(), line, cause: cause.to_string() }
    }
}

fn extension(path: &Path) -> Option<&str> {
    path.extension()?.to_str()
}

/// The file's text as UTF-8, without any byte order mark.
pub fn open(path: &Path) -> Result<Box<dyn BufRead + Send>, FileError> {
    unpack(path, File::open(path).map_err(|cause| FileError::new(path, None, cause))?)
}

/// Like [`open`], for a caller that reads the file's bytes itself.
pub fn unpack(path: &Path, file: impl Read + Send + 'static) -> Result<Box<dyn BufRead + Send>, FileError> {
    let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(decompress(path, file)?);
    Ok(Box::new(BufReader::with_capacity(16 << 10, text)))
}

/// The file's bytes as they were before any compression.
pub fn decompress(path: &Path, file: impl Read + Send + 'static) -> Result<Box<dyn Read + Send>, FileError> {
    Ok(match extension(path) {
        Some("gz") => Box::new(flate2::read::MultiGzDecoder::new(file)),
        Some("zst") => Box::new(zstd::Decoder::new(file).map_err(|cause| FileError::new(path, None, cause))?),
        _ => Box::new(file),
    })
}

/// A file that is whole only once it is [finished](Self::finish).
pub struct Output(BufWriter<Packer>);

enum Packer {
    Plain(Box<dyn Write + Send>),
    Gzip(flate2::write::GzEncoder<File>),
    Zstd(zstd::Encoder<'static, File>),
}

/// `-` is standard output.
pub fn create(path: &Path) -> Result<Output, FileError> {
    let open = || -> io::Result<Packer> {
        Ok(match extension(path) {
            _ if path == "-" => Packer::Plain(Box::new(io::stdout())),
            Some("gz") => Packer::Gzip(flate2::write::GzEncoder::new(File::create(path)?, flate2::Compression::fast())),
            Some("zst") => Packer::Zstd(zstd::Encoder::new(File::create(path)?, 1)?),
            Some("xz" | "bz2" | "lz4" | "zip") => return Err(io::Error::other("only .gz and .zst can be written")),
            _ => Packer::Plain(Box::new(File::create(path)?)),
        })
    };
    Ok(Output(BufWriter::with_capacity(64 << 10, open().map_err(|cause| FileError::new(path, None, cause))?)))
}

/// Refuses an output that is the input under any name.
pub fn check_apart(input: &Path, output: &Path) -> Result<(), FileError> {
    let inode = |path: &Path| path.metadata().ok().filter(Metadata::is_file).map(|file| (file.dev(), file.ino()));
    match inode(input).is_some_and(|input| Some(input) == inode(output)) {
        true => Err(FileError::new(output, None, "the output would overwrite the input")),
        false => Ok(()),
    }
}

impl Output {
    /// Formats on all cores, and keeps the order.
    pub fn write_traces(&mut self, traces: Vec<Trace>) -> io::Result<()> {
        let mut traces = traces.into_iter();
        let chunks = std::iter::from_fn(|| {
            let mut spans = 0;
            let chunk = std::iter::from_fn(|| {
                (spans < CHUNK_SPANS).then(|| traces.next())?.inspect(|trace| spans += trace.spans.len())
            });
            Some((Vec::from_iter(chunk), spans)).filter(|(chunk, _)| !chunk.is_empty())
        });
        let format = |(chunk, spans): (Vec<Trace>, usize)| {
            let mut text = Vec::with_capacity(spans * SPAN_BYTES_TYPICAL_MAX);
            chunk.into_iter().for_each(|trace| trace.write_line(&mut text));
            text
        };
        map_in_order(chunks, format, |text| self.write_all(&text))
    }

    pub fn finish(self) -> io::Result<()> {
        match self.0.into_inner()? {
            Packer::Plain(mut file) => file.flush(),
            Packer::Gzip(encoder) => encoder.finish().map(drop),
            Packer::Zstd(encoder) => encoder.finish().map(drop),
        }
    }
}

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl Packer {
    fn writer(&mut self) -> &mut dyn Write {
        match self {
            Packer::Plain(file) => file,
            Packer::Gzip(encoder) => encoder,
            Packer::Zstd(encoder) => encoder,
        }
    }
}

impl Write for Packer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer().flush()
    }
}

pub fn to_lines(values: impl IntoIterator<Item = impl Serialize>) -> Vec<u8> {
    let mut text = Vec::new();
    for value in values {
        json::append(&value, &mut text);
        text.push(b'\n');
    }
    text
}

/// `None` for a blank line.
pub fn parse_line<T: DeserializeOwned>(path: &Path, number: u64, line: &[u8]) -> Result<Option<T>, FileError> {
    let failed = |cause: String| FileError::new(path, Some(number), cause);
    let hint = if number == 1 { "; a compressed file must be .gz or .zst, and named so" } else { "" };
    let text = str::from_utf8(line).map_err(|cause| failed(format!("not UTF-8 text: {cause}{hint}")))?.trim_end();
    if text.is_empty() {
        return Ok(None);
    }
    if !text.trim_start().starts_with('{') {
        return Err(failed("expected one JSON object on each line".into()));
    }
    json::from_str(text).map_err(|cause| match cause.is_eof() {
        true => failed("the line is cut short; expected one whole JSON object on each line".into()),
        false => failed(cause.to_string().replace(" at line 1 column ", " at column ")),
    })
}

/// Each value with its line number. Blank lines are passed over.
pub fn read_lines<T: DeserializeOwned>(
    path: &Path,
) -> Result<impl Iterator<Item = Result<(u64, T), FileError>> + use<T>, FileError> {
    let lines = open(path)?.split(b'\n');
    let path = path.to_owned();
    Ok((1..).zip(lines).filter_map(move |(number, line)| {
        let line = line.map_err(|cause| FileError::new(&path, Some(number), cause));
        let value = line.and_then(|line| parse_line(&path, number, &line)).transpose()?;
        Some(value.map(|value| (number, value)))
    }))
}
