//! rustls 0.23, in a program that has kept its symbols. Its ciphers are called through tables of functions, so no
//! compiler can have inlined them or changed their arguments.

use std::collections::BTreeSet;

use memchr::memmem;
use object::{Object, ObjectSymbol, SymbolKind};

use super::functions::function_around;
use super::{Found, Site, entry_site, return_sites};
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
    let entries = entries(elf);
    // Its panics name its files.
    let is_known = constant(elf, "/rustls-0.23.").is_some()
        && ["/rustls-0.22.", "/rustls-0.24."].iter().all(|other| constant(elf, other).is_none());
    let has = |method| entries.iter().any(|(hook, _)| hook & !hook::TLS_13 == method);
    // Elsewhere a result's place is not among the arguments.
    Some(match cfg!(target_arch = "x86_64") && is_known && METHODS.iter().all(|(method, _)| has(*method)) {
        true => sites(elf, &entries).map(|sites| Found { library: "rustls", sites }),
        false => Err(Error::Lacks("rustls 0.23 with its symbols")),
    })
}

fn sites(elf: &Elf, entries: &[(u64, u64)]) -> Result<BTreeSet<Site>, Error> {
    let mut sites = BTreeSet::new();
    for &(hook, entry) in entries {
        sites.extend(return_sites(elf, "rustls_return", entry)?.chain([entry_site(elf, "rustls_entry", hook, entry)]));
    }
    Ok(sites)
}

/// Each with its hook.
fn entries(elf: &Elf) -> Vec<(u64, u64)> {
    let defined = elf.symbols().filter(|symbol| symbol.kind() == SymbolKind::Text && symbol.is_definition());
    Vec::from_iter(defined.filter_map(|symbol| {
        let name = symbol.name_bytes().ok()?;
        let has = |part: &str| memmem::find(name, part.as_bytes()).is_some();
        // Not a closure inside it, nor a function that is generic over that.
        let is_method =
            (name.starts_with(b"_ZN") && has("rustls..crypto..cipher")) || name.starts_with(b"_RNvX") && has("6crypto");
        let (method, _) = METHODS.iter().find(|(_, manglings)| is_method && manglings.iter().any(|it| has(it)))?;
        let hook = if has("tls13") || has("Tls13") { method | hook::TLS_13 } else { *method };
        Some((hook, function_around(elf, symbol.address())?.start))
    }))
}
