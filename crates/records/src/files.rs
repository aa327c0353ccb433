//! JSON Lines files, plain or compressed as their name says.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::de::DeserializeOwned;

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
    Ok(Box::new(BufReader::with_capacity(1 << 20, text)))
}

/// The file's bytes as they were before any compression.
pub fn decompress(path: &Path, file: impl Read + Send + 'static) -> Result<Box<dyn Read + Send>, FileError> {
    Ok(match extension(path) {
        Some("gz") => Box::new(flate2::read::MultiGzDecoder::new(file)),
        Some("zst") => Box::new(zstd::Decoder::new(file).map_err(|cause| FileError::new(path, None, cause))?),
        _ => Box::new(file),
    })
}

/// Flush the writer before dropping it, to see any error.
pub fn create(path: &Path) -> Result<Box<dyn Write + Send>, FileError> {
    let failed = |cause: io::Error| FileError::new(path, None, cause);
    let file = File::create(path).map_err(failed)?;
    let packed: Box<dyn Write + Send> = match extension(path) {
        Some("gz") => Box::new(flate2::write::GzEncoder::new(file, flate2::Compression::fast())),
        Some("zst") => Box::new(zstd::Encoder::new(file, 1).map_err(failed)?.auto_finish()),
        _ => Box::new(file),
    };
    Ok(Box::new(BufWriter::with_capacity(1 << 20, packed)))
}

/// `None` for a blank line.
pub fn parse_line<T: DeserializeOwned>(path: &Path, number: u64, line: &[u8]) -> Result<Option<T>, FileError> {
    let failed = |cause: String| FileError::new(path, Some(number), cause);
    let text = str::from_utf8(line).map_err(|cause| failed(format!("not UTF-8 text: {cause}")))?.trim_end();
    if text.is_empty() {
        return Ok(None);
    }
    if !text.trim_start().starts_with('{') {
        return Err(failed("expected one JSON object on each line".into()));
    }
    serde_json::from_str(text).map_err(|cause| match cause.is_eof() {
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
