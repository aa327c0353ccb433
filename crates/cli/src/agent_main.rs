//! `reqpath-agent`: `reqpath agent` as a small program of its own, which `build.rs` links statically.

#[macro_use]
mod program;

mod agent;
mod credentials;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Watch this host's traffic, or read a capture file, and report each call
#[derive(Parser)]
#[command(name = "reqpath-agent", version)]
struct Cli {
    #[command(flatten)]
    agent: agent::Args,
}

/// Any other source of names is a library of the host's, which a static program cannot safely load.
#[cfg(is_agent_static)]
#[expect(unsafe_code, reason = "glibc's nss.h declares it so, and no other thread runs yet")]
fn use_built_in_resolver() {
    unsafe extern "C" {
        fn __nss_configure_lookup(database: *const libc::c_char, sources: *const libc::c_char) -> libc::c_int;
    }
    unsafe { __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr()) };
}

fn main() -> ExitCode {
    #[cfg(is_agent_static)]
    use_built_in_resolver();
    program::run(|| agent::run(Cli::parse().agent))
}
