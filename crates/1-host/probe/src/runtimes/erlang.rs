//! Erlang's BEAM. It exports its tables and no offsets, so those are found from what its structures must hold.

use std::collections::HashSet;

use procfs::process::Process;

use super::Plan;
use super::image::{Image, symbol};
use super::memory::Memory;
use crate::Error;
use crate::abi::{Layout, Schedulers, Traits};

/// The first scheduler of each kind, with the three words that follow its running process: its kind, and its numbers
/// among the normal and the dirty ones (`ErtsSchedulerData` in erl_process.h).
const SCHEDULERS: [(&str, [u64; 3]); 3] = [
    ("erts_aligned_scheduler_data", [0, 1, 0]),
    ("erts_aligned_dirty_cpu_scheduler_data", [1, 0, 1]),
    ("erts_aligned_dirty_io_scheduler_data", [2, 0, 1]),
];
const SCHEDULER_WORDS_MAX: usize = 8192;
/// glibc keeps a thread's first keys just after its pointer, and its thread-local variables just before.
const THREAD_WORDS: usize = 256;
const PROCESS_WORDS: usize = 100;
/// Of `erts_proc`, which holds the address of the table of processes.
const TABLE_HEAD_WORDS: usize = 40;
/// A larger table has enough processes within so many.
const TABLE_WORDS_MAX: usize = 1 << 20;
const PROCESSES_TRIED: usize = 200;
const CHUNK_WORDS: usize = 512;
/// The low bits of a local process's id. With no others it is `init`'s, which is the table's first.
const PID_TAG: u64 = 3;

pub(super) fn inspect(process: &Process, _: Traits) -> Option<Result<Plan, Error>> {
    let image = Image::of_program(process)?;
    let elf = image.elf()?;
    symbol(&elf, "erts_proc")?;
    let plan = |memory| {
        let erlang = layout(&memory, |name| image.mapped(&elf, symbol(&elf, name)?));
        let erlang = erlang.filter(|_| cfg!(target_arch = "x86_64"));
        let erlang = erlang.ok_or(Error::Lacks("a BEAM like that of OTP 25, on x86-64 with glibc"))?;
        Ok(Plan::new(process, Layout { erlang, ..Layout::default() }, Vec::new()))
    };
    Some(Memory::of(process).and_then(plan))
}

/// As many as can be read.
fn words(memory: &Memory, address: u64, count: usize) -> Vec<u64> {
    let chunk = |first: usize| memory.bytes(address, 8 * first as u64, 8 * CHUNK_WORDS.min(count - first));
    let bytes = Vec::from_iter((0..count).step_by(CHUNK_WORDS).map_while(chunk).flatten());
    bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()
}

fn layout(memory: &Memory, address_of: impl Fn(&str) -> Option<u64>) -> Option<Schedulers> {
    let first = |(name, _): (&str, _)| memory.word(address_of(name)?, 0);
    let addresses = SCHEDULERS.into_iter().map(first).collect::<Option<Vec<_>>>()?;
    let data = Vec::from_iter(addresses.iter().map(|address| words(memory, *address, SCHEDULER_WORDS_MAX)));
    let fits =
        |at: &usize| data.iter().zip(SCHEDULERS).all(|(words, (_, next))| words.get(at + 1..at + 4) == Some(&next));
    let [process] = Vec::from_iter((1..SCHEDULER_WORDS_MAX).filter(fits))[..] else { return None };
    // A scheduler holds its thread, whose first word points to itself.
    let mut threads = data[0].iter().filter(|word| **word != 0 && memory.word(**word, 0) == Some(**word));
    let scheduler = threads.find_map(|thread| {
        let start = thread.checked_sub(8 * THREAD_WORDS as u64)?;
        let near = words(memory, start, 2 * THREAD_WORDS);
        let place = near.iter().position(|word| *word == addresses[0])?;
        Some((start + 8 * place as u64).wrapping_sub(*thread))
    })?;
    Some(Schedulers { scheduler, process: 8 * process as u64, parent: parent(memory, address_of("erts_proc")?)? })
}

/// Of the places in which most processes hold another's id, the parent's has the most different ones. The group's
/// leader is the runner-up.
fn parent(memory: &Memory, head: u64) -> Option<u64> {
    let id_of = |process: u64| memory.word(process, 0).filter(|id| id & 15 == PID_TAG);
    let head = words(memory, head, TABLE_HEAD_WORDS);
    // Its length comes two words after its address (`ErtsPTabReadOnlyData` in erl_ptab.h).
    let found = head.windows(3).find(|it| memory.word(it[0], 0).and_then(id_of) == Some(PID_TAG))?;
    let table = words(memory, found[0], TABLE_WORDS_MAX.min(found[2] as u32 as usize));
    let living = table.into_iter().filter(|it| *it != 0 && id_of(*it).is_some());
    let processes = Vec::from_iter(living.take(PROCESSES_TRIED).map(|process| words(memory, process, PROCESS_WORDS)));
    let variety = |at: usize| {
        let other = |words: &Vec<u64>| words.get(at).copied().filter(|id| id & 15 == PID_TAG && *id != words[0]);
        let ids = Vec::from_iter(processes.iter().filter_map(other));
        (5 * ids.len() > 4 * processes.len()).then(|| (HashSet::<u64>::from_iter(ids).len(), at))
    };
    (1..PROCESS_WORDS).filter_map(variety).max().map(|(_, at)| 8 * at as u64)
}
