//! Has `reqpath-agent` linked statically, so that it runs on a distribution of any age.
//!
//! `crt-static` would build every crate a second time. So scripts for the linker stand in for glibc's shared libraries,
//! and name its archives.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

const STAND_INS: [(&str, &str); 3] =
    [("libc.so", "-l:libc.a -lgcc -lgcc_eh"), ("libm.so", "-l:libm.a"), ("libgcc_s.so", "-lgcc -lgcc_eh")];

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=build.rs\ncargo::rustc-check-cfg=cfg(is_agent_static)");
    let target = env::var("TARGET").expect("cargo sets it");
    if !target.ends_with("-linux-gnu") || env::var("HOST") != Ok(target) || !has_archives() {
        return Ok(());
    }
    let folder = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it"));
    for (library, archives) in STAND_INS {
        fs::write(folder.join(library), format!("GROUP({archives})\n"))?;
    }
    println!("cargo::rustc-cfg=is_agent_static");
    for argument in ["-static-pie".into(), format!("-L{}", folder.display())] {
        println!("cargo::rustc-link-arg-bin=reqpath-agent={argument}");
    }
    Ok(())
}

/// Some distributions package them apart. Before glibc 2.34, which gave up `libpthread.so`, more would need stand-ins.
fn has_archives() -> bool {
    let has = |name: &str| {
        let found = Command::new("cc").arg(format!("-print-file-name={name}")).output();
        found.is_ok_and(|found| Path::new(String::from_utf8_lossy(&found.stdout).trim()).is_absolute())
    };
    ["libc.a", "libm.a", "libgcc_eh.a", "rcrt1.o"].into_iter().all(has) && !has("libpthread.so")
}
