//! The programs that run in the kernel. They only read, and each begins by asking `watch` about its task.
//!
//! They may use whatever of `core` is inlined, and nothing that can panic. A program named `tp_btf/NAME` is attached to
//! that tracepoint as `src/hooks.rs` says.
//! A uprobe is attached by its file in `src/runtimes`.
#![no_std]
#![allow(unsafe_op_in_unsafe_fn, dead_code)]

mod abi;
mod calls;
mod dns;
mod erlang;
mod go;
mod heap;
mod java;
mod kernel;
mod machine;
mod node;
mod outbox;
mod payload;
mod python;
mod ruby;
mod rustls;
mod sockets;
mod tcp;
mod tls;
mod tokio;
mod transfers;
mod unix;
mod watch;

#[unsafe(no_mangle)]
#[unsafe(link_section = "license")]
static LICENSE: [u8; 13] = *b"Dual MIT/GPL\0";
