//! Reads what a process was started with, such as variables of its environment.
//!
//! `/proc/PID/environ` shows where the environment first lay. nginx, Redis and others move it and write their title
//! there. Then it is found as the process itself finds it, through the C library's `environ`.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use procfs::process::{MMapPath, Process};

const ENTRIES_MAX: u64 = 8192;
const ENTRY_BYTES_MAX: usize = 2048;
const LIBRARIES: [&str; 3] = ["libc.so", "libc-2", "ld-musl"];

/// The numbers are those of elf(5), for 64 bits.
const ELF_64: &[u8] = b"\x7fELF\x02";
const PT_LOAD: u32 = 1;
const PT_DYNAMIC: u32 = 2;
const DT_STRTAB: u64 = 5;
const DT_SYMTAB: u64 = 6;
const DT_STRSZ: u64 = 10;
const AT_EXECFN: u64 = 31;
const SEGMENT_BYTES: usize = 56;
const SYMBOL_BYTES: usize = 24;
const TABLE_BYTES_MAX: u64 = 4 << 20;

pub(super) fn variables<const N: usize>(process: &Process, names: [&str; N]) -> [Option<String>; N] {
    let first = fs::read(format!("/proc/{}/environ", process.pid)).unwrap_or_default();
    let mut entries: Vec<_> = first.split_inclusive(|byte| *byte == 0).map(<[u8]>::to_vec).collect();
    if entries.iter().any(|entry| !entry.contains(&b'=')) {
        entries.extend(moved_entries(process).unwrap_or_default());
    }
    names.map(|name| {
        let value = entries.iter().find_map(|entry| entry.strip_prefix(name.as_bytes())?.strip_prefix(b"="))?;
        String::from_utf8(value.split(|byte| *byte == 0).next()?.to_vec()).ok()
    })
}

/// The path that `exec` was given, and the number of arguments. The kernel leaves both beyond a title's reach.
pub(super) fn start(process: &Process, stack: u64) -> Option<(String, usize)> {
    let memory = Memory(process.mem().ok()?);
    let path = memory.text(*process.auxv().ok()?.get(&AT_EXECFN)?)?;
    Some((String::from_utf8(path).ok()?, memory.word(stack)? as usize))
}

/// Without the long ones, since a value that is cut would be wrong.
fn moved_entries(process: &Process) -> Option<Vec<Vec<u8>>> {
    let (memory, program) = (Memory(process.mem().ok()?), process.exe().ok()?);
    let maps = process.maps().ok()?;
    let files = maps.iter().filter(|map| map.offset == 0).filter_map(|map| match &map.pathname {
        MMapPath::Path(path) => Some((path, map.address.0)),
        _ => None,
    });
    // A program that uses the variable has its own copy, which the library then uses too.
    let own = files.clone().filter(|(path, _)| **path == program);
    let libraries = files.filter(|(path, _)| {
        path.file_name()
            .is_some_and(|name| LIBRARIES.iter().any(|it| name.as_encoded_bytes().starts_with(it.as_bytes())))
    });
    let list = memory.word(own.chain(libraries).find_map(|(_, base)| memory.find_environ(base))?)?;
    let pointers = (0..ENTRIES_MAX).map_while(|index| memory.word(list.checked_add(8 * index)?).filter(|it| *it != 0));
    Some(pointers.filter_map(|pointer| memory.text(pointer)).collect())
}

/// Another process's, so nothing in it is trusted.
struct Memory(File);

fn field<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    std::array::from_fn(|index| bytes[offset + index])
}

fn word(bytes: &[u8], offset: usize) -> u64 {
    u64::from_ne_bytes(field(bytes, offset))
}

impl Memory {
    fn read(&self, address: u64, length: u64) -> Option<Vec<u8>> {
        let mut bytes = (length <= TABLE_BYTES_MAX).then(|| vec![0; length as usize])?;
        self.0.read_exact_at(&mut bytes, address).ok().map(|()| bytes)
    }

    fn word(&self, address: u64) -> Option<u64> {
        self.read(address, 8).map(|bytes| word(&bytes, 0))
    }

    fn text(&self, address: u64) -> Option<Vec<u8>> {
        let mut bytes = vec![0; ENTRY_BYTES_MAX];
        self.0.read_at(&mut bytes, address).ok()?;
        Some(bytes[..bytes.iter().position(|byte| *byte == 0)?].to_vec())
    }

    /// Its address, if the file that is loaded at `base` defines it.
    fn find_environ(&self, base: u64) -> Option<u64> {
        let header = self.read(base, 64).filter(|header| header.starts_with(ELF_64))?;
        let count = u64::from(u16::from_ne_bytes(field(&header, 56)));
        let segments = self.read(base.checked_add(word(&header, 32))?, count * SEGMENT_BYTES as u64)?;
        let segment =
            |kind| segments.chunks_exact(SEGMENT_BYTES).find(|segment| u32::from_ne_bytes(field(segment, 0)) == kind);
        let shift = base.wrapping_sub(word(segment(PT_LOAD)?, 16));
        let dynamic = self.read(shift.wrapping_add(word(segment(PT_DYNAMIC)?, 16)), word(segment(PT_DYNAMIC)?, 40))?;
        let tagged = |tag| dynamic.chunks_exact(16).find(|entry| word(entry, 0) == tag).map(|entry| word(entry, 8));
        // glibc shifts these as it loads a file, and musl does not.
        let table = |tag| tagged(tag).map(|address| if address < base { shift.wrapping_add(address) } else { address });
        let names = self.read(table(DT_STRTAB)?, tagged(DT_STRSZ)?)?;
        // Linkers put the names after the symbols, and nothing else gives their number so simply.
        let symbols = self.read(table(DT_SYMTAB)?, table(DT_STRTAB)?.checked_sub(table(DT_SYMTAB)?)?)?;
        let symbol = symbols.chunks_exact(SYMBOL_BYTES).find(|symbol| {
            let name = names.get(u32::from_ne_bytes(field(symbol, 0)) as usize..).unwrap_or_default();
            let is_defined = field(symbol, 6) != [0; 2];
            is_defined && (name.starts_with(b"environ\0") || name.starts_with(b"__environ\0"))
        })?;
        Some(shift.wrapping_add(word(symbol, 8)))
    }
}
