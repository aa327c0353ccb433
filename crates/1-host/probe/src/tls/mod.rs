//! Finds, in a running program, where its TLS libraries take and give plain text.
//!
//! A further library is a file here with its line in `LIBRARIES`, and its programs in `bpf/`.

mod boringssl;
pub(crate) mod code;
mod go;
mod openssl;
mod rustls;

use std::collections::BTreeSet;
use std::path::Path;

use procfs::KernelVersion;
use procfs::process::Process;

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
    /// For entries, and for returns.
    programs: [&'static str; 2],
    /// Hooks, and their addresses.
    sites: Vec<(u64, u64)>,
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

    /// A process may have several, as Python has with a driver that brings its own.
    fn of_libraries(process: &Process) -> Result<TlsPlan, Error> {
        let program = process.exe().unwrap_or_default();
        let is_library = |name: &str| FILE_NAMES.iter().any(|start| name.starts_with(start));
        let is_wanted =
            |path: &Path| path == program || path.file_name().and_then(|it| it.to_str()).is_some_and(is_library);
        let (mut uprobes, mut libraries, mut hindrance) = (Vec::new(), BTreeSet::new(), None);
        for image in Image::all(process, is_wanted) {
            let Some(elf) = image.elf() else { continue };
            for found in LIBRARIES.iter().filter_map(|inspect| inspect(&elf)) {
                let Ok(found) = found.map_err(|cause| hindrance = Some(cause)) else { continue };
                for (hook, offset) in found.sites.iter().filter_map(|&(it, at)| Some((it, file_offset(&elf, at)?))) {
                    let programs = &found.programs[..if hook == hook::OUTPUT { 1 } else { 2 }];
                    uprobes.extend(programs.iter().map(|program| (*program, image.path.clone(), offset, hook)));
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
        if is_killed_by_return_probes(process) {
            return Err(Error::Lacks("Linux 6.14 or later for a process under seccomp"));
        }
        let rest = hindrance.map(|why| format!("; the rest {why}")).unwrap_or_default();
        let libraries = Vec::from_iter(libraries).join(" and ") + &rest;
        Ok(TlsPlan { libraries, pid: process.pid as u32, layout: TlsLayout::default(), uprobes })
    }
}

/// From 6.11 a return probe makes a system call, which seccomp's filters saw until 6.12.14, 6.13.3 and 6.14.
fn is_killed_by_return_probes(process: &Process) -> bool {
    let is_filtered = process.status().is_ok_and(|status| status.seccomp.is_some_and(|mode| mode != 0));
    let is_affected = |KernelVersion { major, minor, patch }| {
        matches!((major, minor, patch), (6, 11, _) | (6, 12, ..14) | (6, 13, ..3))
    };
    cfg!(target_arch = "x86_64") && is_filtered && KernelVersion::current().is_ok_and(is_affected)
}
