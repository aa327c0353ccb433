use std::collections::HashSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use super::cached::PageCache;
use crate::Disk;

/// Holds files until they are whole.
const STAGING: &str = ".staging";

/// A folder that this process alone uses.
pub struct LocalDisk(Arc<Folder>);

struct Folder {
    root: PathBuf,
    /// Held while folders are made, so that nobody uses one whose name is not yet durable.
    making: Mutex<()>,
    /// The files that `sync` has given a durable name. Syncing a folder commits the file system's whole journal.
    named: Mutex<HashSet<PathBuf>>,
    page_cache: Option<PageCache>,
    _lock: File,
}

impl LocalDisk {
    /// Makes the folder if need be, readable only by its owner. Fails if another process is using it.
    pub fn open(root: impl AsRef<Path>) -> io::Result<Self> {
        let root = std::path::absolute(root)?;
        Folder::open(root.clone()).map(|folder| Self(Arc::new(folder))).map_err(|cause| naming(&root, cause))
    }

    async fn at<T: Send + 'static>(
        &self,
        path: &str,
        work: impl FnOnce(&Folder, &Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (folder, path) = (self.0.clone(), self.0.locate(path)?);
        tokio::task::spawn_blocking(move || work(&folder, &path).map_err(|cause| naming(&path, cause))).await?
    }
}

impl Folder {
    fn open(root: PathBuf) -> io::Result<Self> {
        make_folders(&root)?;
        let lock = File::open(&root)?;
        lock.try_lock().map_err(|cause| match cause {
            TryLockError::WouldBlock => io::Error::new(ErrorKind::ResourceBusy, "another process is using this folder"),
            TryLockError::Error(cause) => cause,
        })?;
        let staging = root.join(STAGING);
        make_folders(&staging)?;
        fs::read_dir(staging)?.try_for_each(|left_over| fs::remove_file(left_over?.path()))?;
        let page_cache = PageCache::under(&root);
        Ok(Self { root, making: Mutex::new(()), named: Mutex::default(), page_cache, _lock: lock })
    }

    fn locate(&self, path: &str) -> io::Result<PathBuf> {
        if !Path::new(path).components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir)) {
            return Err(io::Error::new(ErrorKind::InvalidInput, format!("{path} is outside the data folder")));
        }
        Ok(self.root.join(path))
    }

    fn read_cached<const N: usize>(&self, path: &str, ranges: &[Range<u64>; N]) -> Option<[Bytes; N]> {
        self.page_cache?.read(&self.locate(path).ok()?, ranges)
    }

    fn make_parent(&self, path: &Path) -> io::Result<()> {
        let _making = self.making.lock();
        path.parent().map_or(Ok(()), make_folders)
    }

    fn replace(&self, path: &Path, parts: &[Bytes]) -> io::Result<()> {
        self.make_parent(path)?;
        self.named.lock().remove(path);
        let staged = self.root.join(STAGING).join(rand::random::<u64>().to_string());
        write_synced(&staged, parts)
            .and_then(|()| fs::rename(&staged, path))
            .inspect_err(|_| drop(fs::remove_file(&staged)))?;
        sync_name(path)
    }

    fn append(&self, path: &Path, bytes: &[u8]) -> io::Result<File> {
        self.make_parent(path)?;
        let mut file = File::options().create(true).append(true).open(path)?;
        file.write_all(bytes).map(|()| file)
    }

    fn sync(&self, path: &Path, file: File) -> io::Result<()> {
        file.sync_data()?;
        if !self.named.lock().contains(path) {
            sync_name(path)?;
            self.named.lock().insert(path.to_owned());
        }
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.named.lock().remove(path);
        unless_missing(fs::remove_file(path)).map(drop)
    }
}

fn naming(path: &Path, cause: io::Error) -> io::Error {
    io::Error::new(cause.kind(), format!("{}: {cause}", path.display()))
}

fn make_folders(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    path.parent().map_or(Ok(()), make_folders)?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    sync_name(path)
}

fn write_synced(path: &Path, parts: &[Bytes]) -> io::Result<()> {
    let mut file = io::BufWriter::with_capacity(64 << 10, File::create(path)?);
    parts.iter().try_for_each(|part| file.write_all(part))?;
    file.into_inner()?.sync_data()
}

fn sync_name(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

fn list_files(folder: &Path) -> io::Result<Vec<(String, u64)>> {
    let mut files = Vec::new();
    for entry in unless_missing(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        if let Some(metadata) = unless_missing(entry.metadata())?.filter(|metadata| metadata.is_file()) {
            files.push((entry.file_name().to_string_lossy().into_owned(), metadata.len()));
        }
    }
    files.sort();
    Ok(files)
}

fn read_part(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    if range.start > range.end || range.end > file.metadata()?.len() {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start)?;
    Ok(bytes.into())
}

#[async_trait]
impl Disk for LocalDisk {
    async fn write(&self, path: &str, parts: Vec<Bytes>) -> io::Result<()> {
        self.at(path, move |folder, path| folder.replace(path, &parts)).await
    }

    async fn append(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.at(path, move |folder, path| folder.append(path, &bytes).map(drop)).await
    }

    async fn sync(&self, path: &str) -> io::Result<()> {
        self.at(path, |folder, path| folder.sync(path, File::open(path)?)).await
    }

    async fn append_and_sync(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.at(path, move |folder, path| folder.sync(path, folder.append(path, &bytes)?)).await
    }

    async fn read(&self, path: &str) -> io::Result<Bytes> {
        self.at(path, |_, path| fs::read(path).map(Bytes::from)).await
    }

    async fn read_range(&self, path: &str, range: Range<u64>) -> io::Result<Bytes> {
        if let Some([bytes]) = self.0.read_cached(path, std::array::from_ref(&range)) {
            return Ok(bytes);
        }
        self.at(path, |_, path| read_part(&File::open(path)?, range)).await
    }

    async fn read_ranges(&self, path: &str, ranges: [Range<u64>; 2]) -> io::Result<[Bytes; 2]> {
        if let Some(parts) = self.0.read_cached(path, &ranges) {
            return Ok(parts);
        }
        let [one, other] = ranges;
        self.at(path, |_, path| {
            File::open(path).and_then(|file| Ok([read_part(&file, one)?, read_part(&file, other)?]))
        })
        .await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.at(path, Folder::remove).await
    }

    async fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.at(folder, |_, folder| list_files(folder)).await
    }

    async fn space(&self) -> io::Result<(u64, u64)> {
        let ask = |_: &Folder, root: &Path| Ok(rustix::fs::statvfs(root)?);
        // It is asked before every blob, and a local file system has the counts in memory.
        let blocks = if self.0.page_cache.is_some() { ask(&self.0, &self.0.root) } else { self.at("", ask).await }?;
        Ok((blocks.f_bavail * blocks.f_frsize, blocks.f_blocks * blocks.f_frsize))
    }
}
