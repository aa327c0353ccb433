//! Where interned values lie. Nothing can tell that the last copy of a name is gone, so none is freed. Instead, those
//! that come after the first few hundred thousand go into mapped files, and only the ones in use stay in memory.
//! `journal/freeing-names.md` weighs the other ways.
#![expect(unsafe_code, reason = "values are placed in mapped memory")]

use std::alloc::Layout;
use std::fs::File;
use std::io;
use std::ptr::NonNull;

use memmap2::MmapRaw;
use parking_lot::Mutex;

/// Until names take this much of the heap, no file is wanted.
const HEAP_BYTES_WANTED: usize = 64 << 20;

static STORAGE: Mutex<Storage> = Mutex::new(Storage { heap_bytes: 0, files: Vec::new(), current: 0, used_bytes: 0 });

struct Storage {
    heap_bytes: usize,
    /// None is ever unmapped.
    files: Vec<MmapRaw>,
    /// The file that is being filled, and how far. Those after it are unused.
    current: usize,
    used_bytes: usize,
}

/// The memory and the files that hold this process's names.
pub struct NameStorage;

impl NameStorage {
    pub fn heap_bytes() -> usize {
        STORAGE.lock().heap_bytes
    }

    pub fn file_bytes() -> usize {
        STORAGE.lock().files.iter().map(MmapRaw::len).sum()
    }

    /// One file is kept in reserve, so that no name waits for a disk.
    pub fn wants_file() -> bool {
        let storage = STORAGE.lock();
        storage.heap_bytes >= HEAP_BYTES_WANTED && storage.files.len() < storage.current + 2
    }

    /// The file must have no name and all its blocks, so that nothing else changes it and no write finds the disk full.
    pub fn add_file(file: File) -> io::Result<()> {
        let mapped = MmapRaw::map_raw(&file)?;
        #[cfg(unix)]
        mapped.advise(memmap2::Advice::Random)?;
        STORAGE.lock().files.push(mapped);
        Ok(())
    }

    /// Leaves the files' pages to the kernel's cache. Those that are still in use come back as they are read.
    #[cfg(unix)]
    pub fn release_pages() -> io::Result<()> {
        // SAFETY: the mappings are shared, so a page reads the same afterwards.
        let release = |file: &MmapRaw| unsafe { file.unchecked_advise(memmap2::UncheckedAdvice::DontNeed) };
        STORAGE.lock().files.iter().try_for_each(release)
    }
}

impl Storage {
    /// Room that nothing else will be given, or `None` if the heap must serve.
    fn take(&mut self, layout: Layout) -> Option<NonNull<u8>> {
        while let Some(file) = self.files.get(self.current) {
            let start = self.used_bytes.next_multiple_of(layout.align());
            if start + layout.size() <= file.len() {
                self.used_bytes = start + layout.size();
                return NonNull::new(file.as_mut_ptr().wrapping_add(start));
            }
            (self.current, self.used_bytes) = (self.current + 1, 0);
        }
        self.heap_bytes += layout.size();
        None
    }
}

pub(super) fn keep<T: Sync>(value: T) -> &'static T {
    let Some(room) = STORAGE.lock().take(Layout::new::<T>()) else { return Box::leak(Box::new(value)) };
    // SAFETY: the room is aligned, large enough, this value's alone, and mapped for good.
    unsafe {
        room.cast().write(value);
        room.cast().as_ref()
    }
}

pub(super) fn keep_text(text: &str) -> &'static str {
    let Some(room) = STORAGE.lock().take(Layout::for_value(text)) else { return Box::leak(text.into()) };
    // SAFETY: as in `keep`, and the bytes are a copy of text.
    unsafe {
        room.as_ptr().copy_from_nonoverlapping(text.as_ptr(), text.len());
        str::from_utf8_unchecked(std::slice::from_raw_parts(room.as_ptr(), text.len()))
    }
}
