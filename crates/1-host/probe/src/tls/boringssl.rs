//! BoringSSL's functions in a file that may have no symbols.
//!
//! Each passes its source file's name and a reason to the error queue. The reasons are public constants, and no two of
//! the functions sought give the same set. The table for unwinding the stack says where each function lies.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::code::{calls, fourth_arguments, third_arguments};
use super::functions::function_around;
use crate::runtimes::image::{Elf, bytes_at, constant};

const SHOULD_NOT_HAVE_BEEN_CALLED: u32 = 66;
const BAD_LENGTH: u32 = 111;
const BIO_NOT_SET: u32 = 119;
const CONNECTION_TYPE_NOT_SET: u32 = 134;
const HANDSHAKE_FAILURE: u32 = 215;
const UNINITIALIZED: u32 = 226;
/// `BIO_R_UNINITIALIZED` and `BIO_R_UNSUPPORTED_METHOD`.
const OF_A_TRANSFER: [u32; 2] = [114, 115];

const LIBRARY: &str = "ssl/ssl_lib.cc";
const BUFFER: &str = "ssl/ssl_buffer.cc";
const BIO: &str = "crypto/bio/bio.c";

struct Function {
    file: &'static str,
    code: Range<u64>,
    reasons: BTreeSet<u32>,
    callees: BTreeSet<u64>,
}

impl Function {
    fn gives(&self, file: &str, reasons: &[u32]) -> bool {
        self.file == file && self.reasons.iter().eq(reasons)
    }

    fn calls(&self, other: &Function) -> bool {
        self.callees.contains(&other.code.start)
    }
}

pub(super) fn is_in(elf: &Elf) -> bool {
    name_of(elf, LIBRARY).is_some()
}

/// All by their names, or none if any is in doubt.
pub(super) fn functions(elf: &Elf) -> Option<Vec<(&'static str, u64)>> {
    let all = reporters(elf)?;
    let only = |is_it: &dyn Fn(&Function) -> bool| match Vec::from_iter(all.iter().filter(|it| is_it(it)))[..] {
        [only] => Some(only),
        _ => None,
    };
    let write = only(&|it| {
        it.gives(LIBRARY, &[SHOULD_NOT_HAVE_BEEN_CALLED, HANDSHAKE_FAILURE, UNINITIALIZED])
            || it.gives(LIBRARY, &[SHOULD_NOT_HAVE_BEEN_CALLED, BAD_LENGTH, HANDSHAKE_FAILURE, UNINITIALIZED])
    })?;
    let handshake = only(&|it| it.gives(LIBRARY, &[CONNECTION_TYPE_NOT_SET]) && write.calls(it))?;
    let fill = only(&|it| it.code != write.code && it.reasons.contains(&HANDSHAKE_FAILURE) && it.calls(handshake))?;
    // `SSL_read` is `SSL_peek` and a little more.
    let readers = all.iter().filter(|it| it.gives(LIBRARY, &[SHOULD_NOT_HAVE_BEEN_CALLED]) && it.calls(fill));
    let read = readers.max_by_key(|it| it.code.end - it.code.start)?;
    let flush = only(&|it| it.gives(BUFFER, &[BIO_NOT_SET]))?;
    let output = only(&|it| it.gives(BIO, &OF_A_TRANSFER) && flush.calls(it))?;
    let named = [("SSL_read", read), ("SSL_write", write), ("SSL_do_handshake", handshake), ("BIO_write", output)];
    Some(named.map(|(name, function)| (name, function.code.start)).into())
}

/// The address of the path that has this part.
fn name_of(elf: &Elf, file: &str) -> Option<u64> {
    (1..=constant(elf, file)?).rev().find(|start| bytes_at(elf, start - 1).is_none_or(|it| it.starts_with(b"\0")))
}

/// The functions that name one of those source files.
fn reporters(elf: &Elf) -> Option<Vec<Function>> {
    let names = [LIBRARY, BUFFER, BIO].map(|file| (file, name_of(elf, file)));
    let mut found = BTreeMap::new();
    for (site, address) in fourth_arguments(elf) {
        if let Some(&(file, _)) = names.iter().find(|(_, name)| *name == Some(address))
            && let Some(code) = function_around(elf, site)
        {
            found.entry(code.start).or_insert_with(|| {
                let callees = calls(elf, code.start, code.end - code.start).iter().map(|call| call.target).collect();
                Function { file, reasons: third_arguments(elf, &code), callees, code }
            });
        }
    }
    Some(found.into_values().collect())
}
