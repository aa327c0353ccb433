//! OpenSSL and its forks, by their public functions, in shared libraries or in the program itself.

use std::collections::BTreeSet;

use object::{Object, ObjectSymbol, SymbolKind};

use super::code::{leads_to, wrapped};
use super::functions::returns;
use super::{Found, Site, boringssl, entry_site, return_sites};
use crate::Error;
use crate::abi::hook;
use crate::runtimes::image::Elf;

const TRANSFERS: [(u64, [&str; 2]); 2] =
    [(hook::READ, ["SSL_read", "SSL_read_ex"]), (hook::WRITE, ["SSL_write", "SSL_write_ex"])];

pub(super) fn inspect(elf: &Elf) -> Option<Result<Found, Error>> {
    let is_boring = boringssl::is_in(elf);
    // Its symbols would not tell that it has come to write by `BIO_write_ex`.
    let functions = is_boring.then(|| boringssl::functions(elf)).flatten().unwrap_or_else(|| functions(elf));
    let sites = sites(elf, &|name| functions.iter().find(|(known, _)| *known == name).map(|(_, entry)| *entry));
    if sites.as_ref().is_ok_and(BTreeSet::is_empty) {
        return is_boring.then_some(Err(Error::Lacks("a known build of BoringSSL")));
    }
    let library = if is_boring { "BoringSSL" } else { "OpenSSL" };
    Some(sites.map(|sites| Found { library, sites }))
}

/// Those of the library that this file defines, with their entries.
fn functions<'a>(elf: &Elf<'a>) -> Vec<(&'a str, u64)> {
    let symbols = elf.dynamic_symbols().chain(elf.symbols());
    let defined = symbols.filter(|symbol| symbol.is_definition() && symbol.kind() == SymbolKind::Text);
    let named = defined.filter_map(|symbol| Some((symbol.name().ok()?, symbol.address())));
    named.filter(|(name, _)| ["SSL_", "BIO_"].iter().any(|prefix| name.starts_with(prefix))).collect()
}

fn sites(elf: &Elf, find: &dyn Fn(&str) -> Option<u64>) -> Result<BTreeSet<Site>, Error> {
    let mut entries = vec![(hook::HANDSHAKE, find("SSL_do_handshake")), (hook::OUTPUT, find("BIO_write"))];
    let mut sites = BTreeSet::new();
    for (hook, forms) in TRANSFERS {
        let [plain, extended] = forms.map(find);
        // Both forms mostly wrap one function that has no symbol, and are themselves costly to probe.
        let body = plain.and_then(|plain| wrapped(elf, plain)).filter(|(body, _)| returns(elf, *body).is_some());
        let is_covered = |entry: &u64| body.is_some_and(|(body, _)| leads_to(elf, *entry, body));
        let transfers = [
            body.map_or((hook, plain), |(body, count)| (hook | hook::COUNTED[count], Some(body))),
            (hook | hook::COUNTED[0], extended.filter(|entry| !is_covered(entry))),
        ];
        for entry in transfers.iter().filter_map(|(_, entry)| *entry) {
            sites.extend(return_sites(elf, "ssl_return", entry)?);
        }
        entries.extend(transfers);
    }
    sites.extend(entries.into_iter().filter_map(|(hook, entry)| Some(entry_site(elf, "ssl_entry", hook, entry?))));
    Ok(sites)
}
