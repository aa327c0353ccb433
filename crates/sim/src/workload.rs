//! Reads a workload and checks it, so that nothing later can fail.

use std::io::Read;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use reqpath_records::files::{self, FileError};

use crate::plan::{Flaw, Plans};
use crate::schema::File;

const RUNTIMES: &str = include_str!("../workloads/runtimes.toml");
const FILE_BYTES_MAX: u64 = 4 << 20;

macro_rules! joined {
    ($($file:literal),+) => {
        concat!($(include_str!(concat!("../workloads/", $file, ".toml")), "\n"),+)
    };
}

/// The name and whole text of each workload in the binary.
pub const BUILT_IN: [(&str, &str); 5] = [
    ("busy", joined!("busy", "runtimes")),
    ("incident", joined!("busy", "incident", "runtimes")),
    ("marrowgate", joined!("marrowgate", "runtimes")),
    ("shop", joined!("shop", "runtimes")),
    ("tiny", joined!("tiny", "runtimes")),
];

#[derive(Clone, Debug)]
pub struct Workload {
    pub(crate) file: Arc<File>,
    pub(crate) plans: Arc<Plans>,
    text: Arc<str>,
}

impl Workload {
    /// A built-in workload, or else the file at that path.
    pub fn named(name: &str) -> Result<Self, FileError> {
        let path = Path::new(name);
        if let Some((_, text)) = BUILT_IN.iter().find(|(built_in, _)| *built_in == name) {
            return Self::parse(text, path);
        }
        if !path.exists() {
            let names = BUILT_IN.map(|(name, _)| name).join(", ");
            return Err(FileError::new(path, None, format!("no such file, and not a built-in workload ({names})")));
        }
        let mut text = String::new();
        let read = files::open(path)?.take(FILE_BYTES_MAX + 1).read_to_string(&mut text);
        if read.map_err(|cause| FileError::new(path, None, cause))? as u64 > FILE_BYTES_MAX {
            return Err(FileError::new(path, None, format!("a workload may have at most {FILE_BYTES_MAX} bytes")));
        }
        Self::parse(&text, path)
    }

    /// `path` is only for errors.
    pub fn parse(text: &str, path: &Path) -> Result<Self, FileError> {
        let refuse = |place: Option<Range<usize>>, cause: &str| {
            let line = place.map(|place| 1 + text.bytes().take(place.start).filter(|&b| b == b'\n').count() as u64);
            FileError::new(path, line, cause)
        };
        let mut file: File = toml::from_str(text).map_err(|error| refuse(error.span(), error.message()))?;
        let built_in: File = toml::from_str(RUNTIMES).expect("the built-in runtimes are valid");
        for (name, runtime) in built_in.runtime {
            file.runtime.entry(name).or_insert(runtime);
        }
        let plans = Plans::resolve(&file).map_err(|Flaw { place, cause }| refuse(place, &cause))?;
        Ok(Workload { file: Arc::new(file), plans: Arc::new(plans), text: text.into() })
    }

    pub fn text(&self) -> &str {
        &self.text
    }
}
