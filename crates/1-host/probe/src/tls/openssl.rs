//! OpenSSL and its forks, by their public functions, in shared libraries or in the program itself.

use std::path::Path;

use object::{Object, ObjectSymbol, SymbolKind};
use procfs::KernelVersion;
use procfs::process::Process;

use super::TlsPlan;
use super::code::{Needs, cheap_place, leads_to, wrapped};
use crate::Error;
use crate::abi::{TlsLayout, hook};
use crate::runtimes::image::{Elf, Image, file_offset};

const TRANSFERS: [(u64, [&str; 2]); 2] =
    [(hook::READ, ["SSL_read", "SSL_read_ex"]), (hook::WRITE, ["SSL_write", "SSL_write_ex"])];
const LIBRARY_NAMES: [&str; 4] = ["libssl", "libcrypto", "libnode", "libboringssl"];

pub(super) fn inspect(process: &Process) -> Option<Result<TlsPlan, Error>> {
    let program = process.exe().ok()?;
    let is_library = |name: &str| LIBRARY_NAMES.iter().any(|library| name.starts_with(library));
    let is_wanted =
        |path: &Path| path == program || path.file_name().and_then(|it| it.to_str()).is_some_and(is_library);
    let (mut uprobes, mut library) = (Vec::new(), "OpenSSL");
    // A process may have several copies, as Python has with a driver that brings its own.
    for image in Image::all(process, is_wanted) {
        let Some(elf) = image.elf() else { continue };
        let functions = functions(&elf);
        let find = |name: &str| functions.iter().find(|(known, _)| *known == name).map(|(_, entry)| *entry);
        if find("BORINGSSL_self_test").is_some() {
            library = "BoringSSL";
        }
        for (hook, site) in sites(&elf, &find) {
            let (programs, offset) = (["ssl_entry", "ssl_return"], file_offset(&elf, site)?);
            let programs = &programs[..if hook == hook::OUTPUT { 1 } else { 2 }];
            uprobes.extend(programs.iter().map(|program| (*program, image.path.clone(), offset, hook)));
        }
    }
    let has = |wanted| uprobes.iter().any(|(.., hook)| *hook % hook::COUNTED[0] == wanted);
    [hook::READ, hook::WRITE, hook::OUTPUT].into_iter().all(has).then_some(())?;
    if is_killed_by_return_probes(process) {
        return Some(Err(Error::Lacks("Linux 6.14 or later for a process under seccomp")));
    }
    Some(Ok(TlsPlan { library, pid: process.pid as u32, layout: TlsLayout::default(), uprobes }))
}

/// From 6.11 a return probe makes a system call, which seccomp's filters saw until 6.12.14, 6.13.3 and 6.14.
fn is_killed_by_return_probes(process: &Process) -> bool {
    let is_filtered = process.status().is_ok_and(|status| status.seccomp.is_some_and(|mode| mode != 0));
    let is_affected = |KernelVersion { major, minor, patch }| {
        matches!((major, minor, patch), (6, 11, _) | (6, 12, ..14) | (6, 13, ..3))
    };
    cfg!(target_arch = "x86_64") && is_filtered && KernelVersion::current().is_ok_and(is_affected)
}

/// Those of the library that this file defines, with their entries.
fn functions<'a>(elf: &Elf<'a>) -> Vec<(&'a str, u64)> {
    let symbols = elf.dynamic_symbols().chain(elf.symbols());
    let defined = symbols.filter(|symbol| symbol.is_definition() && symbol.kind() == SymbolKind::Text);
    let named = defined.filter_map(|symbol| Some((symbol.name().ok()?, symbol.address())));
    named.filter(|(name, _)| ["SSL_", "BIO_", "BORINGSSL_"].iter().any(|prefix| name.starts_with(prefix))).collect()
}

/// Hooks, and their addresses.
fn sites(elf: &Elf, find: &dyn Fn(&str) -> Option<u64>) -> Vec<(u64, u64)> {
    let mut entries = vec![(hook::HANDSHAKE, find("SSL_do_handshake")), (hook::OUTPUT, find("BIO_write"))];
    for (hook, forms) in TRANSFERS {
        let [plain, extended] = forms.map(find);
        // Both forms mostly wrap one function that has no symbol, and are themselves costly to probe.
        let body = plain.and_then(|plain| wrapped(elf, plain));
        entries.push(body.map_or((hook, plain), |(body, count)| (hook | hook::COUNTED[count], Some(body))));
        let is_covered = |entry: &u64| body.is_some_and(|(body, _)| leads_to(elf, *entry, body));
        entries.push((hook | hook::COUNTED[0], extended.filter(|entry| !is_covered(entry))));
    }
    let site = |(hook, entry): (u64, Option<u64>)| {
        let needs = if hook == hook::OUTPUT { Needs::Arguments } else { Needs::Entry };
        Some((hook, cheap_place(elf, entry?, needs).or(entry)?))
    };
    entries.into_iter().filter_map(site).collect()
}
