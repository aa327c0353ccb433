//! A nameless temporary file that holds what would not fit in memory.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) struct Spill {
    file: File,
    length: AtomicU64,
}

#[derive(Clone, Copy)]
pub(crate) struct Extent {
    offset: u64,
    length: u32,
}

fn trouble() -> String {
    format!("cannot use a temporary file in {} (TMPDIR chooses the folder)", std::env::temp_dir().display())
}

impl Spill {
    pub fn new() -> Result<Self> {
        Ok(Spill { file: tempfile::tempfile().with_context(trouble)?, length: AtomicU64::new(0) })
    }

    pub fn put(&self, value: &impl Serialize) -> Result<Extent> {
        let bytes = postcard::to_stdvec(value)?;
        let offset = self.length.fetch_add(bytes.len() as u64, Relaxed);
        self.file.write_all_at(&bytes, offset).with_context(trouble)?;
        Ok(Extent { offset, length: bytes.len().try_into()? })
    }

    pub fn get<T: DeserializeOwned>(&self, extent: Extent) -> Result<T> {
        let mut bytes = vec![0; extent.length as usize];
        self.file.read_exact_at(&mut bytes, extent.offset).with_context(trouble)?;
        Ok(postcard::from_bytes(&bytes)?)
    }
}
