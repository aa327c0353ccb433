//! JSON Lines files, plain or compressed as their name says.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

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

pub fn open(path: &Path) -> Result<Box<dyn BufRead + Send>, FileError> {
    let failed = |cause: io::Error| FileError::new(path, None, cause);
    let file = File::open(path).map_err(failed)?;
    let plain: Box<dyn Read + Send> = match extension(path) {
        Some("gz") => Box::new(flate2::read::MultiGzDecoder::new(file)),
        Some("zst") => Box::new(zstd::Decoder::new(file).map_err(failed)?),
        _ => Box::new(file),
    };
    Ok(Box::new(BufReader::with_capacity(1 << 20, plain)))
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

/// Each value with its line number. Blank lines are passed over.
pub fn read_lines<T: DeserializeOwned>(
    path: &Path,
) -> Result<impl Iterator<Item = Result<(u64, T), FileError>> + use<T>, FileError> {
    let lines = open(path)?.lines();
    let path = path.to_owned();
    Ok((1..).zip(lines).filter_map(move |(number, line)| {
        let value = match line {
            Ok(text) if text.trim().is_empty() => return None,
            Ok(text) => serde_json::from_str(&text).map_err(|cause| cause.to_string()),
            Err(cause) => Err(cause.to_string()),
        };
        Some(value.map(|value| (number, value)).map_err(|cause| FileError::new(&path, Some(number), cause)))
    }))
}
