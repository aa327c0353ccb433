//! Finds, in a running program, what the probes need in order to follow its runtime.
//!
//! A further runtime is a file here with its line in `RUNTIMES`, and a file in `bpf/` with its programs.

mod dotnet;
mod erlang;
pub(crate) mod go;
pub(crate) mod image;
mod java;
mod kafka;
mod mapping;
mod memory;
mod node;
pub(crate) mod objects;
mod python;
mod python_queue;
mod ruby;
mod tokio;

use procfs::process::Process;

use self::objects::Objects;
use crate::Error;
use crate::abi::{Layout, Runtime, Traits};
use crate::loader::Uprobe;

/// Gives `None` for a program of another runtime.
type Inspect = fn(&Process, Traits) -> Option<Result<Plan, Error>>;

const RUNTIMES: [(Runtime, Inspect); 8] = [
    (Runtime::Java, java::inspect),
    (Runtime::DotNet, dotnet::inspect),
    (Runtime::Go, go::inspect),
    (Runtime::Python, python::inspect),
    (Runtime::Node, node::inspect),
    (Runtime::Ruby, ruby::inspect),
    (Runtime::Erlang, erlang::inspect),
    (Runtime::Tokio, tokio::inspect),
];

/// How to follow one process.
#[derive(Debug, PartialEq)]
pub struct Plan {
    pub(crate) pid: u32,
    pub(crate) layout: Layout,
    pub(crate) uprobes: Vec<Uprobe>,
    pub(crate) objects: Option<Objects>,
}

impl Plan {
    /// Whether its uprobes may be attached.
    pub fn is_allowed(&self) -> Result<(), Error> {
        crate::loader::allow(self.pid, &self.uprobes)
    }

    fn new(process: &Process, layout: Layout, uprobes: Vec<Uprobe>) -> Plan {
        Plan { pid: process.pid as u32, layout, uprobes, objects: None }
    }
}

impl Runtime {
    /// It only reads, but may take as long as a pass over the program's file.
    pub fn of(pid: u32, traits: Traits) -> Option<(Runtime, Result<Plan, Error>)> {
        let process = Process::new(pid as i32).ok()?;
        let found = RUNTIMES.iter().find_map(|(runtime, inspect)| Some((*runtime, inspect(&process, traits)?)));
        let producers = if traits.has_producer { kafka::uprobes(&process) } else { Vec::new() };
        let bare = || (Runtime::Unknown, Ok(Plan::new(&process, Layout::default(), Vec::new())));
        let (runtime, plan) = found.or_else(|| (!producers.is_empty()).then(bare))?;
        Some((runtime, plan.map(|plan| Plan { uprobes: [plan.uprobes, producers].concat(), ..plan })))
    }
}
