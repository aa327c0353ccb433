//! A nameless temporary file that holds what would not fit in memory.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

const BUFFER_BYTES: usize = 1 << 20;

/// The file, and its length. Threads that wrote to it side by side would spin on the kernel's lock.
pub(crate) struct SpillWriter(Mutex<(BufWriter<File>, u64)>);

pub(crate) struct Spill(File);

#[derive(Clone, Copy)]
pub(crate) struct Extent {
    offset: u64,
    length: u32,
}

fn trouble() -> String {
    format!("cannot use a temporary file in {} (TMPDIR chooses the folder)", std::env::temp_dir().display())
}

impl SpillWriter {
    pub fn new() -> Result<Self> {
        let file = tempfile::tempfile().with_context(trouble)?;
        Ok(SpillWriter(Mutex::new((BufWriter::with_capacity(BUFFER_BYTES, file), 0))))
    }

    pub fn put(&self, value: &impl Serialize) -> Result<Extent> {
        let bytes = postcard::to_stdvec(value)?;
        let (file, length) = &mut *self.0.lock();
        file.write_all(&bytes).with_context(trouble)?;
        let offset = std::mem::replace(length, *length + bytes.len() as u64);
        Ok(Extent { offset, length: bytes.len().try_into()? })
    }

    pub fn finish(self) -> Result<Spill> {
        Ok(Spill(self.0.into_inner().0.into_inner().map_err(|cause| cause.into_error()).with_context(trouble)?))
    }
}

impl Spill {
    pub fn get<T: DeserializeOwned>(&self, extent: Extent) -> Result<T> {
        let mut bytes = vec![0; extent.length as usize];
        self.0.read_exact_at(&mut bytes, extent.offset).with_context(trouble)?;
        Ok(postcard::from_bytes(&bytes)?)
    }
}
