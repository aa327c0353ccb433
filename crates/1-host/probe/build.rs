//! Builds `bpf/` with nothing but stable Rust, which has no `core` for eBPF.
//!
//! rustc turns the probes into LLVM IR for the build machine, and the LLVM that rustc itself uses emits that as eBPF.
#![allow(unsafe_code)]

use std::error::Error;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::ptr::null_mut;
use std::{env, fs};

use libloading::Library;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    println!("cargo::rerun-if-changed=bpf");
    let object = Path::new(&env::var("OUT_DIR")?).join("probes.o");
    fs::write(&object, [])?;
    let machine = env::var("CARGO_CFG_TARGET_ARCH")?;
    if env::var("CARGO_CFG_TARGET_OS")? != "linux" || !["x86_64", "aarch64"].contains(&machine.as_str()) {
        return Ok(());
    }
    let Some(llvm) = find_llvm() else {
        println!("cargo::warning=this rustc has no shared LLVM, so the agent is built without probes");
        return Ok(());
    };
    emit(&llvm, &retarget(&compile(&machine)), &object)
}

fn rustc(arguments: &str) -> String {
    let program = env::var("RUSTC").expect("cargo sets it");
    // Its temporary files would otherwise lie in the source, where builds that run side by side take each other's.
    let scratch = ["--out-dir".into(), env::var_os("OUT_DIR").expect("cargo sets it")];
    let output = Command::new(program).args(scratch).args(arguments.split_whitespace()).output().expect("rustc runs");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8_lossy(&output.stdout).into_owned()
}

fn compile(machine: &str) -> String {
    rustc(&format!(
        "bpf/lib.rs --edition=2024 --crate-type=lib --emit=llvm-ir=- --cfg=for_{machine}
         -Copt-level=2 -Cpanic=abort -Ccodegen-units=1 -Cno-vectorize-loops -Cno-vectorize-slp"
    ))
}

fn retarget(ir: &str) -> String {
    let lines = ir.lines().map(|line| match line.split_once(" = ") {
        Some(("target triple", _)) => "target triple = \"bpfel\"\n".into(),
        Some(("target datalayout", _)) => String::new(),
        Some((group, _)) if group.starts_with("attributes #") => format!("{group} = {{ nounwind }}\n"),
        _ => format!("{line}\n"),
    });
    lines.collect()
}

/// rustup's toolchains bring their own. A distribution's use the system's.
fn find_llvm() -> Option<Library> {
    let own = fs::read_dir(Path::new(rustc("--print sysroot").trim()).join("lib")).into_iter().flatten().flatten();
    let own = own.filter(|entry| entry.file_name().to_string_lossy().starts_with("libLLVM")).map(|entry| entry.path());
    let about = rustc("-vV");
    let mut version = about.lines().find_map(|line| line.strip_prefix("LLVM version: "))?.split('.');
    let (major, minor) = (version.next()?, version.next()?);
    let system = [format!("libLLVM.so.{major}.{minor}"), format!("libLLVM-{major}.so")].map(PathBuf::from);
    // SAFETY: it is the library that rustc runs on.
    own.chain(system).find_map(|path| unsafe { Library::new(path) }.ok())
}

fn emit(llvm: &Library, ir: &str, object: &Path) -> Result<()> {
    type Handle = *mut c_void;
    type Text = *const c_char;
    macro_rules! call {
        ($name:ident($($argument:expr => $type:ty),*) $(-> $result:ty)?) => {
            // SAFETY: the types are those of LLVM's C interface, which is stable.
            unsafe { llvm.get::<unsafe extern "C" fn($($type),*) $(-> $result)?>(stringify!($name).as_bytes())?($($argument),*) }
        };
    }
    let check = |failed: c_int, error: Text| match failed {
        0 => Ok(()),
        // SAFETY: a call that fails leaves its message there.
        _ => Err(unsafe { CStr::from_ptr(error) }.to_string_lossy().into_owned()),
    };
    call!(LLVMInitializeBPFTargetInfo());
    call!(LLVMInitializeBPFTarget());
    call!(LLVMInitializeBPFTargetMC());
    call!(LLVMInitializeBPFAsmPrinter());
    let (mut module, mut target, mut error): (Handle, Handle, Text) = (null_mut(), null_mut(), c"".as_ptr());
    let (triple, cpu, none) = (c"bpfel".as_ptr(), c"v3".as_ptr(), c"".as_ptr());
    let (path, optimised, as_object) = (CString::new(object.as_os_str().as_encoded_bytes())?, 2, 1);
    let context = call!(LLVMContextCreate() -> Handle);
    let text = call!(LLVMCreateMemoryBufferWithMemoryRangeCopy(
        ir.as_ptr() => *const u8, ir.len() => usize, none => Text) -> Handle);
    let failed = call!(LLVMParseIRInContext(
        context => Handle, text => Handle, &mut module => *mut Handle, &mut error => *mut Text) -> c_int);
    check(failed, error)?;
    let failed = call!(LLVMGetTargetFromTriple(
        triple => Text, &mut target => *mut Handle, &mut error => *mut Text) -> c_int);
    check(failed, error)?;
    let machine = call!(LLVMCreateTargetMachine(
        target => Handle, triple => Text, cpu => Text, none => Text, optimised => c_int, 0 => c_int, 0 => c_int) -> Handle);
    let failed = call!(LLVMTargetMachineEmitToFile(
        machine => Handle, module => Handle, path.as_ptr() => Text, as_object => c_int, &mut error => *mut Text) -> c_int);
    Ok(check(failed, error)?)
}
