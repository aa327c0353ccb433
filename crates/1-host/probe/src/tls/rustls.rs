//! rustls 0.23, in a program that has kept its symbols. Its ciphers are called through tables of functions, so no
//! compiler can have inlined them or changed their arguments.

use memchr::memmem;
use object::{Object, ObjectSymbol, SymbolKind};

use super::Found;
use super::code::{Needs, cheap_place, function_around};
use crate::Error;
use crate::abi::hook;
use crate::runtimes::image::{Elf, constant};

/// As Rust's two manglings have each method.
const METHODS: [(u64, [&str; 2]); 2] = [
    (hook::ENCRYPT, ["MessageEncrypter$GT$7encrypt17h", "16MessageEncrypter7encrypt"]),
    (hook::DECRYPT, ["MessageDecrypter$GT$7decrypt17h", "16MessageDecrypter7decrypt"]),
];

pub(super) fn inspect(elf: &Elf) -> Option<Result<Found, Error>> {
    constant(elf, "PeerSentOversizedRecord").or_else(|| constant(elf, "/rustls-0."))?;
    let sites = sites(elf);
    // Its panics name its files.
    let is_known = constant(elf, "/rustls-0.23.").is_some()
        && ["/rustls-0.22.", "/rustls-0.24."].iter().all(|other| constant(elf, other).is_none());
    Some(
        match is_known && METHODS.iter().all(|(method, _)| sites.iter().any(|(it, _)| it & !hook::TLS_13 == *method)) {
            true => Ok(Found { library: "rustls", programs: ["rustls_entry", "rustls_return"], sites }),
            false => Err(Error::Lacks("rustls 0.23 with its symbols")),
        },
    )
}

fn sites(elf: &Elf) -> Vec<(u64, u64)> {
    let defined = elf.symbols().filter(|symbol| symbol.kind() == SymbolKind::Text && symbol.is_definition());
    let mut sites = Vec::from_iter(defined.filter_map(|symbol| {
        let name = symbol.name_bytes().ok()?;
        let has = |part: &str| memmem::find(name, part.as_bytes()).is_some();
        // Not a closure inside it, nor a function that is generic over that.
        let is_method =
            (name.starts_with(b"_ZN") && has("rustls..crypto..cipher")) || name.starts_with(b"_RNvX") && has("6crypto");
        let (method, _) = METHODS.iter().find(|(_, manglings)| is_method && manglings.iter().any(|it| has(it)))?;
        let hook = if has("tls13") || has("Tls13") { method | hook::TLS_13 } else { *method };
        let entry = function_around(elf, symbol.address())?.start;
        Some((hook, cheap_place(elf, entry, Needs::Entry).unwrap_or(entry)))
    }));
    sites.sort_unstable();
    sites.dedup();
    sites
}
