//! Finds, in a running program, where its TLS libraries take and give plain text.
//!
//! A further library is a file here with its line in `LIBRARIES`, and its programs in `bpf/`.

mod boringssl;
pub(crate) mod code;
pub(crate) mod functions;
mod go;
mod openssl;
mod rustls;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use procfs::process::{MMapPath, Process};

use self::code::{Needs, cheap_place};
use self::functions::returns;
use crate::Error;
use crate::abi::{TlsLayout, hook};
use crate::loader::Uprobe;
use crate::runtimes::image::{Elf, Image, file_offset};

/// Gives `None` for a file that does not have the library.
type Inspect = fn(&Elf) -> Option<Result<Found, Error>>;

const LIBRARIES: [Inspect; 2] = [openssl::inspect, rustls::inspect];
/// How the names begin of the files that are searched, beside the program.
const FILE_NAMES: [&str; 6] = ["libssl", "libcrypto", "libnode", "libboringssl", "cygrpc", "libgrpc"];

/// One library in one file.
struct Found {
    library: &'static str,
    sites: BTreeSet<Site>,
}

/// A program, its hook, and its address.
type Site = (&'static str, u64, u64);

fn entry_site(elf: &Elf, program: &'static str, hook: u64, entry: u64) -> Site {
    (program, hook, cheap_place(elf, entry, Needs::Entry).unwrap_or(entry))
}

/// A return that went unseen would leave out bytes with no sign, so such a library is not read at all.
fn return_sites(elf: &Elf, program: &'static str, entry: u64) -> Result<impl Iterator<Item = Site> + use<>, Error> {
    let places = returns(elf, entry).ok_or(Error::Lacks("a build in which each function's returns can be found"))?;
    Ok(places.into_iter().map(move |place| (program, 0, place)))
}

/// How to read one process's TLS.
#[derive(Debug)]
pub struct TlsPlan {
    /// Those that are read, and why any other is not.
    pub libraries: String,
    pub(crate) pid: u32,
    pub(crate) layout: TlsLayout,
    pub(crate) uprobes: Vec<Uprobe>,
}

impl TlsPlan {
    /// It only reads, but may take as long as a pass over the program's file.
    pub fn of(pid: u32) -> Result<TlsPlan, Error> {
        let process = Process::new(pid as i32).map_err(|cause| Error::Failed(cause.to_string()))?;
        go::inspect(&process).unwrap_or_else(|| TlsPlan::of_libraries(&process))
    }

    /// Whether its uprobes may be attached.
    pub fn is_allowed(&self) -> Result<(), Error> {
        crate::loader::allow(self.pid, &self.uprobes)
    }

    /// Those that a plan would be made from. This is quick.
    pub fn files_of(pid: u32) -> BTreeSet<PathBuf> {
        let maps = Process::new(pid as i32).and_then(|process| process.maps()).into_iter().flatten();
        let paths = maps.filter_map(|map| if let MMapPath::Path(path) = map.pathname { Some(path) } else { None });
        paths.filter(|path| is_library(path)).collect()
    }

    /// Without the uprobes that an earlier plan has placed.
    pub fn beyond(mut self, earlier: &TlsPlan) -> TlsPlan {
        self.uprobes.retain(|uprobe| !earlier.uprobes.contains(uprobe));
        self
    }

    /// A process may have several, as Python has with a driver that brings its own.
    fn of_libraries(process: &Process) -> Result<TlsPlan, Error> {
        let program = process.exe().unwrap_or_default();
        let is_wanted = |path: &Path| path == program || is_library(path);
        let (mut uprobes, mut libraries, mut hindrance) = (Vec::new(), BTreeSet::new(), None);
        for image in Image::all(process, is_wanted) {
            let Some(elf) = image.elf() else { continue };
            for found in LIBRARIES.iter().filter_map(|inspect| inspect(&elf)) {
                let Ok(found) = found.map_err(|cause| hindrance = Some(cause)) else { continue };
                for (program, hook, address) in found.sites {
                    uprobes
                        .extend(file_offset(&elf, address).map(|offset| (program, image.file.clone(), offset, hook)));
                    libraries.extend((hook != hook::OUTPUT).then_some(found.library));
                }
            }
        }
        let has = |program, hook: Option<u64>| {
            uprobes.iter().any(|it| it.0 == program && hook.is_none_or(|hook| it.3 == hook))
        };
        if libraries.is_empty() || has("ssl_return", None) && !has("ssl_entry", Some(hook::OUTPUT)) {
            return Err(hindrance.unwrap_or(Error::Lacks("Go, BoringSSL, or OpenSSL or rustls with its symbols")));
        }
        let rest = hindrance.map(|why| format!("; the rest {why}")).unwrap_or_default();
        let libraries = Vec::from_iter(libraries).join(" and ") + &rest;
        Ok(TlsPlan { libraries, pid: process.pid as u32, layout: TlsLayout::default(), uprobes })
    }
}

fn is_library(path: &Path) -> bool {
    path.file_name().and_then(|it| it.to_str()).is_some_and(|name| FILE_NAMES.iter().any(|it| name.starts_with(it)))
}
