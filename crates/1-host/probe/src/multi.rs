//! Attaches a program to several places of a file by one link, which aya 0.14 cannot do.
//!
//! A uprobe that is a perf event takes the kernel up to 0.3 s to remove, under a lock of the whole machine. Links are
//! removed side by side.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::error::Error;
use std::ffi::CString;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use aya::Ebpf;
use aya::maps::Map;
use aya_obj::Object;
use aya_obj::generated::bpf_attach_type::BPF_TRACE_UPROBE_MULTI;
use aya_obj::generated::bpf_cmd;
use aya_obj::generated::bpf_prog_type::BPF_PROG_TYPE_KPROBE;
use procfs::KernelVersion;

/// The first fields of `union bpf_attr`, for `BPF_PROG_LOAD`.
#[derive(Default)]
#[repr(C)]
struct Load {
    kind: u32,
    count: u32,
    instructions: u64,
    license: u64,
    unused: [u32; 11],
    attach_type: u32,
}

/// The same for `BPF_LINK_CREATE`.
#[derive(Default)]
#[repr(C)]
struct Link {
    program: u32,
    target: u32,
    attach_type: u32,
    flags: u32,
    path: u64,
    offsets: u64,
    semaphores: u64,
    cookies: u64,
    count: u32,
    uprobe_flags: u32,
    pid: u32,
    unused: u32,
}

pub(crate) struct Multi {
    /// Its programs name `_maps` by their descriptors.
    object: Object,
    _maps: Vec<OwnedFd>,
    loaded: BTreeMap<&'static str, OwnedFd>,
}

impl Multi {
    /// Before 6.10 a link for a process saw only its first thread.
    pub fn is_available() -> bool {
        KernelVersion::current().is_ok_and(|version| version >= KernelVersion::new(6, 10, 0))
    }

    /// `loaded` was made from the same bytes, and still has all of its maps.
    pub fn new(bytes: &[u8], loaded: &Ebpf) -> Result<Multi, Box<dyn Error>> {
        let mut object = Object::parse(bytes)?;
        let (shapes, mut maps) = (std::mem::take(&mut object.maps), Vec::new());
        for name in shapes.keys() {
            let map =
                loaded.map(name).and_then(descriptor).ok_or_else(|| format!("the map {name} is of a new kind"))?;
            maps.push(map.try_clone_to_owned()?);
        }
        let text_sections = object.functions.keys().map(|(section, _)| *section).collect();
        let named = shapes.iter().zip(&maps).map(|((name, shape), map)| (name.as_str(), map.as_raw_fd(), shape));
        object.relocate_maps(named, &text_sections)?;
        object.relocate_calls(&text_sections)?;
        Ok(Multi { object, _maps: maps, loaded: BTreeMap::new() })
    }

    /// Each place is an offset in the file, and a cookie.
    pub fn attach(&mut self, name: &'static str, file: &Path, places: &[[u64; 2]], pid: u32) -> io::Result<OwnedFd> {
        let program = &self.object.programs[name];
        let attach_type = BPF_TRACE_UPROBE_MULTI as u32;
        if !self.loaded.contains_key(name) {
            let code = &self.object.functions[&program.function_key()].instructions;
            let (kind, count) = (BPF_PROG_TYPE_KPROBE as u32, code.len() as u32);
            let (instructions, license) = (code.as_ptr() as u64, program.license.as_ptr() as u64);
            let load = Load { kind, count, instructions, license, attach_type, ..Load::default() };
            self.loaded.insert(name, bpf(bpf_cmd::BPF_PROG_LOAD, &load)?);
        }
        let path = CString::new(file.as_os_str().as_bytes())?;
        let [offsets, cookies] = [0, 1].map(|index| Vec::from_iter(places.iter().map(|place| place[index])));
        let link = Link {
            program: self.loaded[name].as_raw_fd() as u32,
            attach_type,
            path: path.as_ptr() as u64,
            offsets: offsets.as_ptr() as u64,
            cookies: cookies.as_ptr() as u64,
            count: places.len() as u32,
            pid,
            ..Link::default()
        };
        bpf(bpf_cmd::BPF_LINK_CREATE, &link)
    }
}

fn descriptor(map: &Map) -> Option<BorrowedFd<'_>> {
    match map {
        Map::Array(it) | Map::HashMap(it) | Map::LruHashMap(it) | Map::PerCpuArray(it) | Map::RingBuf(it) => {
            Some(it.fd().as_fd())
        }
        _ => None,
    }
}

fn bpf<T>(command: bpf_cmd, attributes: &T) -> io::Result<OwnedFd> {
    // SAFETY: both commands only read, from memory that their callers hold, and give a new descriptor.
    unsafe {
        match libc::syscall(libc::SYS_bpf, command as libc::c_long, &raw const *attributes, size_of::<T>()) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
        }
    }
}
