//! An ELF file that a process has mapped.
#![allow(unsafe_code)]

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use object::{Object, ObjectSection, ObjectSegment, ObjectSymbol};
use procfs::process::{MMapPath, Process};

use super::mapping::Mapping;
use crate::loader::Uprobe;

pub(crate) type Elf<'a> = object::read::elf::ElfFile64<'a>;

/// Offsets hold only in the file that they were read from. Any path may lead to another by the time that they are used,
/// as `/proc/PID/exe` does after an `exec`. So the file stays open, and the kernel is given its descriptor.
#[derive(Clone, Debug)]
pub(crate) struct OpenFile {
    file: Arc<File>,
    /// Its device and inode.
    identity: [u64; 2],
}

impl OpenFile {
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.file.as_raw_fd()).into()
    }
}

impl PartialEq for OpenFile {
    fn eq(&self, other: &Self) -> bool {
        self.identity == other.identity
    }
}

pub(crate) struct Image {
    pub file: OpenFile,
    /// Where its first byte is mapped.
    pub start: u64,
    bytes: Mapping,
}

impl Image {
    pub fn of_program(process: &Process) -> Option<Image> {
        let program = process.exe().ok()?;
        Image::all(process, move |path| path == program).next()
    }

    /// A library that has been replaced since it was mapped is left out, unless the agent has `CAP_SYS_ADMIN`.
    pub fn all(process: &Process, is_wanted: impl Fn(&Path) -> bool) -> impl Iterator<Item = Image> {
        process.maps().into_iter().flatten().filter(|map| map.offset == 0).filter_map(move |map| {
            let MMapPath::Path(name) = map.pathname else { return None };
            is_wanted(&name).then_some(())?;
            let mapped = format!("/proc/{}/map_files/{:x}-{:x}", process.pid, map.address.0, map.address.1);
            let path = match process.exe().is_ok_and(|program| program == name) {
                true => format!("/proc/{}/exe", process.pid),
                false if std::fs::metadata(&mapped).is_ok() => mapped,
                false => format!("/proc/{}/root{}", process.pid, name.display()),
            };
            std::fs::metadata(&path).ok().filter(|file| file.is_file() && file.size() > 0)?;
            let file = Arc::new(File::open(&path).ok()?);
            let identity = file.metadata().map(|it| [it.dev(), it.ino()]).ok()?;
            let bytes = Mapping::of(&file)?;
            Some(Image { file: OpenFile { file, identity }, start: map.address.0, bytes })
        })
    }

    /// For programs, and their offsets in this file.
    pub fn uprobes(&self, places: impl IntoIterator<Item = (&'static str, u64)>) -> Vec<Uprobe> {
        places.into_iter().map(|(program, offset)| (program, self.file.clone(), offset, 0)).collect()
    }

    pub fn elf(&self) -> Option<Elf<'_>> {
        Elf::parse(&self.bytes).ok()
    }

    /// Where the process has what the file puts at this address.
    pub fn mapped(&self, elf: &Elf, address: u64) -> Option<u64> {
        address.checked_sub(elf.segments().next()?.address())?.checked_add(self.start)
    }
}

/// One that it exports.
pub(crate) fn symbol(elf: &Elf, name: &str) -> Option<u64> {
    elf.dynamic_symbols().find(|symbol| symbol.is_definition() && symbol.name() == Ok(name)).map(|it| it.address())
}

pub(crate) fn file_offset(elf: &Elf, address: u64) -> Option<u64> {
    elf.segments().find_map(|segment| {
        let (start, size) = segment.file_range();
        start.checked_add(address.checked_sub(segment.address()).filter(|inside| *inside < size)?)
    })
}

/// From this address to the file's end.
pub(crate) fn bytes_at<'a>(elf: &Elf<'a>, address: u64) -> Option<&'a [u8]> {
    elf.data().get(file_offset(elf, address)? as usize..)
}

pub(crate) fn word_at(elf: &Elf, address: u64) -> Option<u64> {
    Some(u64::from_le_bytes(*bytes_at(elf, address)?.first_chunk()?))
}

/// Where this text first stands among the file's constants.
pub(crate) fn constant(elf: &Elf, text: &str) -> Option<u64> {
    let constants = elf.section_by_name(".rodata")?;
    constants.address().checked_add(memchr::memmem::find(constants.data().ok()?, text.as_bytes())? as u64)
}

/// Every address at which these bytes stand.
pub(crate) fn find<'a>(elf: &'a Elf, needle: &[u8]) -> impl Iterator<Item = u64> + use<'a> {
    let finder = memchr::memmem::Finder::new(needle).into_owned();
    let segments = Vec::from_iter(elf.segments().filter_map(|segment| Some((segment.address(), segment.data().ok()?))));
    segments.into_iter().flat_map(move |(start, bytes)| {
        finder.find_iter(bytes).into_owned().map(move |index| start.wrapping_add(index as u64))
    })
}
