//! Go's `crypto/tls`, where it encrypts and decrypts a record. A call has its arguments where the convention says, and
//! unlike a function's entry it does not run again when the stack grows.

use procfs::process::Process;

use super::TlsPlan;
use super::code::{Call, Needs, calls, cheap_place};
use crate::Error;
use crate::abi::{TlsLayout, hook};
use crate::runtimes::go::{bounds, function, is_go, module, offsets, scale};
use crate::runtimes::image::{Elf, Image, file_offset};

/// Further than either call is from its function's entry.
const CALLER_BYTES_MAX: u64 = 8192;

pub(super) fn inspect(process: &Process) -> Option<Result<TlsPlan, Error>> {
    let image = Image::of_program(process)?;
    let elf = image.elf().filter(is_go)?;
    Some(plan(process, &image, &elf).ok_or(Error::Lacks("a known version of Go's crypto/tls")))
}

fn plan(process: &Process, image: &Image, elf: &Elf) -> Option<TlsPlan> {
    let module = module(elf)?;
    let call = |caller: &str, callee: &str| -> Option<Call> {
        let callee = function(elf, module, &format!("crypto/tls.(*halfConn).{callee}"))?;
        let caller = function(elf, module, &format!("crypto/tls.(*Conn).{caller}"))?;
        calls(elf, caller, CALLER_BYTES_MAX).into_iter().find(|call| call.target == callee)
    };
    let (encrypt, decrypt) = (call("writeRecordLocked", "encrypt")?, call("readRecordOrCCS", "decrypt")?);
    let decrypted = cheap_place(elf, decrypt.next, Needs::GoResults).unwrap_or(decrypt.next);
    let sites = [(hook::ENCRYPT, encrypt.site), (hook::DECRYPT, decrypt.site), (hook::DECRYPTED, decrypted)];
    let uprobes = sites.iter().map(|&(hook, site)| Some(("go_tls", image.file.clone(), file_offset(elf, site)?, hook)));
    let ([_, 0, incoming, outgoing], scale) = (offsets(elf, ["closeNotifyErr", "conn", "in", "out"])?, scale(elf)?)
    else {
        return None;
    };
    let layout = TlsLayout { go_halves: [incoming / scale, outgoing / scale], go_image: bounds(image, elf)? };
    Some(TlsPlan { libraries: "Go".into(), pid: process.pid as u32, layout, uprobes: uprobes.collect::<Option<_>>()? })
}
