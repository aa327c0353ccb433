//! Node exports its own C++ functions, for add-ons. The probe on its timers finds the rest.

use procfs::process::Process;

use super::Plan;
use super::image::{Image, bytes_at, file_offset, symbol};
use crate::Error;
use crate::abi::Layout;

const UPROBES: [(&str, &str); 2] = [
    ("node_timers", "_ZN4node11Environment9RunTimersEP10uv_timer_s"),
    ("node_immediates", "_ZN4node11Environment14CheckImmediateEP10uv_check_s"),
];
/// The kernel emulates the `push` that follows it, which is many times cheaper than a single step.
const ENDBR64: &[u8] = b"\xf3\x0f\x1e\xfa";

pub(super) fn inspect(process: &Process) -> Option<Result<Plan, Error>> {
    let is_library =
        |path: &std::path::Path| path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"libnode.so"));
    Image::all(process, is_library).chain(Image::of_program(process)).find_map(|image| {
        let elf = image.elf()?;
        let place = |(program, function)| {
            let entry = symbol(&elf, function)?;
            let skipped = if bytes_at(&elf, entry)?.starts_with(ENDBR64) { ENDBR64.len() as u64 } else { 0 };
            Some((program, file_offset(&elf, entry + skipped)?))
        };
        let uprobes = UPROBES.into_iter().map(place).collect::<Option<_>>()?;
        Some(Ok(Plan { pid: process.pid as u32, layout: Layout::default(), file: image.path.clone(), uprobes }))
    })
}
