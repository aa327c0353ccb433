//! eBPF probes that report what a host's processes do with their sockets.
//!
//! `bpf/` holds the programs, which `build.rs` compiles. [`Probes`] loads them and says what they watch, and [`Events`]
//! hands over what they saw. Nothing is pinned, so the kernel removes it all when the agent ends, however it ends.

#[allow(dead_code, reason = "some of it is for the probes alone")]
#[path = "../bpf/abi.rs"]
mod abi;
// It is named here only so that `cargo fmt` finds it.
#[cfg(false)]
#[path = "../bpf/lib.rs"]
mod bpf;
#[cfg(target_os = "linux")]
mod btf;
#[cfg(target_os = "linux")]
mod classes;
#[cfg(target_os = "linux")]
mod hooks;
#[cfg(target_os = "linux")]
mod loader;
#[cfg(target_os = "linux")]
mod raw;
#[cfg(target_os = "linux")]
mod runtimes;
#[cfg(target_os = "linux")]
mod tls;

pub use abi::{Action, Clue, Event, Lost, Network, POLLS_PER_TURN, Runtime, Traits, UNIX_SERVER, VIRTUAL, gone};
#[cfg(target_os = "linux")]
pub use classes::Classes;
#[cfg(target_os = "linux")]
pub use hooks::Transfers;
#[cfg(target_os = "linux")]
pub use loader::{Error, Events, Newcomers, Probes};
#[cfg(target_os = "linux")]
pub use runtimes::Plan;
#[cfg(target_os = "linux")]
pub use tls::TlsPlan;
