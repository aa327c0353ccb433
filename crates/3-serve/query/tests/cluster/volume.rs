//! A disk as blobs see it, whose size a test can change.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use reqpath_platform::Disk;

#[derive(Clone, Copy, Default)]
pub struct Shape {
    /// That of the simulated disk if not given.
    pub bytes: Option<u64>,
    pub fails_writes: bool,
}

pub struct Volume(pub Arc<dyn Disk>, pub Arc<Mutex<Shape>>);

#[async_trait]
impl Disk for Volume {
    async fn write(&self, path: &str, parts: Vec<Bytes>) -> io::Result<()> {
        let fails = self.1.lock().fails_writes;
        if fails { Err(io::Error::other("input/output error")) } else { self.0.write(path, parts).await }
    }

    async fn space(&self) -> io::Result<(u64, u64)> {
        let (free, total) = self.0.space().await?;
        Ok(self.1.lock().bytes.map_or((free, total), |bytes| (bytes.saturating_sub(total - free), bytes)))
    }

    async fn append(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.0.append(path, bytes).await
    }

    async fn sync(&self, path: &str) -> io::Result<()> {
        self.0.sync(path).await
    }

    async fn read(&self, path: &str) -> io::Result<Bytes> {
        self.0.read(path).await
    }

    async fn read_range(&self, path: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.0.read_range(path, range).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.0.remove(path).await
    }

    async fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.0.list(folder).await
    }
}
