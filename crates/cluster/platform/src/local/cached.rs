//! Reads what the page cache has on the caller's thread. A backlog is read in thousands of small pieces, and a thread
//! for each cost more than the read, and left freed memory with hundreds of idle threads.

use std::io::IoSliceMut;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2, statfs};
use rustix::io::{ReadWriteFlags, preadv2};

/// About a tenth of a millisecond.
const BYTES_MAX: u64 = 512 << 10;

/// A file system whose cached files can be opened and read without a wait. A network's or FUSE's cannot.
#[derive(Clone, Copy)]
pub(super) struct PageCache(ReadWriteFlags);

impl PageCache {
    pub fn under(folder: &Path) -> Option<Self> {
        match statfs(folder).ok()?.f_type {
            libc::EXT4_SUPER_MAGIC | libc::XFS_SUPER_MAGIC => Some(PageCache(ReadWriteFlags::NOWAIT)),
            libc::TMPFS_MAGIC => Some(PageCache(ReadWriteFlags::empty())),
            _ => None,
        }
    }

    /// `None` for whatever needs the disk, or fails.
    pub fn read<const N: usize>(self, path: &Path, ranges: &[Range<u64>; N]) -> Option<[Bytes; N]> {
        ranges.iter().all(|range| range.start <= range.end && range.end - range.start <= BYTES_MAX).then_some(())?;
        let file = openat2(CWD, path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty(), ResolveFlags::CACHED).ok()?;
        let read = |range: &Range<u64>| {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            let count = preadv2(&file, &mut [IoSliceMut::new(&mut bytes)], range.start, self.0).ok()?;
            (count == bytes.len() && count > 0).then(|| bytes.into())
        };
        ranges.iter().map(read).collect::<Option<Vec<_>>>()?.try_into().ok()
    }
}
