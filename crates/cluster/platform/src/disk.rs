//! A node's or an agent's data folder.

use std::io;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;

/// Paths are relative and use `/`. Folders are made as needed.
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    /// Creates or replaces a file with these parts, atomically and durably.
    async fn write(&self, path: &str, parts: Vec<Bytes>) -> io::Result<()>;

    /// Adds to a file, creating it if need be. A power loss before `sync` may keep any prefix of what was added.
    async fn append(&self, path: &str, bytes: Bytes) -> io::Result<()>;

    /// Makes the file and its name durable.
    async fn sync(&self, path: &str) -> io::Result<()>;

    /// Both, which on a real disk saves a hand-over between threads.
    async fn append_and_sync(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.append(path, bytes).await?;
        self.sync(path).await
    }

    async fn read(&self, path: &str) -> io::Result<Bytes>;

    /// Fails with `UnexpectedEof` if the file is too short.
    async fn read_range(&self, path: &str, range: Range<u64>) -> io::Result<Bytes>;

    /// Likewise saves a hand-over.
    async fn read_ranges(&self, path: &str, [one, other]: [Range<u64>; 2]) -> io::Result<[Bytes; 2]> {
        Ok(tokio::try_join!(biased; self.read_range(path, one), self.read_range(path, other))?.into())
    }

    /// Succeeds if the file is already gone. A power loss may bring the file back.
    async fn remove(&self, path: &str) -> io::Result<()>;

    /// The names and sizes of a folder's files, sorted by name.
    async fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>>;

    /// Free and total bytes.
    async fn space(&self) -> io::Result<(u64, u64)>;
}
