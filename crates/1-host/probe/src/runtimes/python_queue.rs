//! The methods of Python's `SimpleQueue`, through which a `ThreadPoolExecutor` hands out its work. They have no symbols,
//! so they are found in their class's table.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::path::Path;

use memchr::memmem;
use object::{Object, ObjectSection};
use procfs::process::Process;

use super::image::{Image, file_offset, find};
use crate::loader::Uprobe;
use crate::tls::code::{Needs, cheap_place};
use crate::tls::functions::{function_around, returns};

/// In the table's order, with their programs.
const METHODS: [(&str, &str); 4] =
    [("get", "python_get"), ("get_nowait", "python_get"), ("put", "python_put"), ("put_nowait", "python_put")];
/// A `PyMethodDef` has a name, a function, flags and a text.
const METHOD_BYTES: u64 = 32;
/// `METH_FASTCALL | METH_KEYWORDS`: the second argument is an array of Python's arguments.
const TAKES_ARRAY: u32 = 0x82;

/// The module is a library of its own, or else part of the interpreter.
pub(super) fn uprobes(process: &Process, interpreter: &Image) -> Option<Vec<Uprobe>> {
    let is_module = |path: &Path| path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"_queue."));
    let module = Image::all(process, is_module).next();
    let (image, memory) = (module.as_ref().unwrap_or(interpreter), process.mem().ok()?);
    let read = |address, len| {
        let mut bytes = vec![0; len];
        memory.read_exact_at(&mut bytes, address).ok().map(|()| bytes)
    };
    let word = |address| Some(u64::from_ne_bytes(read(address, 8)?.try_into().ok()?));
    let elf = image.elf()?;
    let section = elf.section_by_name(".data")?;
    let start = image.mapped(&elf, section.address())?;
    let data = read(start, section.data().ok()?.len())?;
    let places = |entry: u64, (name, program): (&str, &'static str)| {
        (read(word(entry)?, name.len() + 1)?.strip_suffix(b"\0")? == name.as_bytes()).then_some(())?;
        let function = word(entry + 8)?.checked_sub(start - section.address())?;
        // The address is from the process's memory, so only the file can say that an instruction begins there.
        function_around(&elf, function).filter(|code| code.start == function)?;
        let places = match program {
            "python_put" if word(entry + 16)? as u32 != TAKES_ARRAY => return None,
            "python_put" => [cheap_place(&elf, function, Needs::Arguments).unwrap_or(function)].into(),
            _ => returns(&elf, function)?,
        };
        places.into_iter().map(|place| Some((program, file_offset(&elf, place)?))).collect::<Option<Vec<_>>>()
    };
    find(&elf, b"get_nowait\0").find_map(|name| {
        let second = start + memmem::find(&data, &image.mapped(&elf, name)?.to_ne_bytes())? as u64;
        let each =
            (0..).zip(METHODS).map(|(index, method)| places(second - METHOD_BYTES + index * METHOD_BYTES, method));
        // Two methods may end in the same code.
        Some(image.uprobes(BTreeSet::from_iter(each.collect::<Option<Vec<_>>>()?.concat())))
    })
}
