//! Finds, in a running program, what the probes need in order to follow its runtime.
//!
//! A further runtime is a file here with its line in `RUNTIMES`, and a file in `bpf/` with its programs.

pub(crate) mod go;
pub(crate) mod image;
mod node;
mod python;

use std::path::PathBuf;

use procfs::process::Process;

use crate::Error;
use crate::abi::{Layout, Runtime};

/// Gives `None` for a program of another runtime.
type Inspect = fn(&Process) -> Option<Result<Plan, Error>>;

const RUNTIMES: [(Runtime, Inspect); 3] =
    [(Runtime::Go, go::inspect), (Runtime::Python, python::inspect), (Runtime::Node, node::inspect)];

/// How to follow one process.
#[derive(Debug)]
pub struct Plan {
    pub(crate) pid: u32,
    pub(crate) layout: Layout,
    pub(crate) file: PathBuf,
    /// Programs, and their offsets in the file.
    pub(crate) uprobes: Vec<(&'static str, u64)>,
}

impl Runtime {
    /// It only reads, but may take as long as a pass over the program's file.
    pub fn of(pid: u32) -> Option<(Runtime, Result<Plan, Error>)> {
        let process = Process::new(pid as i32).ok()?;
        RUNTIMES.iter().find_map(|(runtime, inspect)| Some((*runtime, inspect(&process)?)))
    }
}
