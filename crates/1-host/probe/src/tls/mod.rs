//! Finds, in a running program, where its TLS library takes and gives plain text.
//!
//! A further library is a file here with its line in `LIBRARIES`, and its programs in `bpf/tls.rs`.

pub(crate) mod code;
mod go;
mod openssl;

use procfs::process::Process;

use crate::Error;
use crate::abi::TlsLayout;
use crate::loader::Uprobe;

/// Gives `None` for a program that does not have the library.
type Inspect = fn(&Process) -> Option<Result<TlsPlan, Error>>;

const LIBRARIES: [Inspect; 2] = [go::inspect, openssl::inspect];

/// How to read one process's TLS.
#[derive(Debug)]
pub struct TlsPlan {
    pub library: &'static str,
    pub(crate) pid: u32,
    pub(crate) layout: TlsLayout,
    pub(crate) uprobes: Vec<Uprobe>,
}

impl TlsPlan {
    /// It only reads, but may take as long as a pass over the program's file.
    pub fn of(pid: u32) -> Result<TlsPlan, Error> {
        let process = Process::new(pid as i32).map_err(|cause| Error::Failed(cause.to_string()))?;
        let plan = LIBRARIES.iter().find_map(|inspect| inspect(&process));
        plan.unwrap_or(Err(Error::Lacks("Go, or OpenSSL or BoringSSL with its symbols")))
    }
}
