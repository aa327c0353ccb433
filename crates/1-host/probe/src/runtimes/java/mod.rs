//! HotSpot 8, 11 and 17 to 25. It describes its own structures for debuggers, and each class its fields.

mod classes;
mod table;
mod vm;

use std::path::Path;
use std::sync::Arc;

use object::{Object, ObjectSymbol};
use procfs::process::Process;

use self::classes::Classes;
use self::vm::Vm;
use super::Plan;
use super::image::{Image, file_offset, symbol};
use super::memory::Memory;
use super::objects::Objects;
use crate::Error;
use crate::abi::{Heap, JavaThreads, Layout, Traits};
use crate::loader::Uprobe;
use crate::tls::code::{Needs, cheap_place};

/// They move objects only while all threads stand still, and count each time. ZGC and Shenandoah do neither.
const COLLECTORS: [&str; 3] = ["UseG1GC", "UseParallelGC", "UseSerialGC"];
/// glibc keeps a thread's first keys within so many words of its start.
const KEY_WORDS_MAX: u64 = 200;
/// A collection may move a thread's object while it is read.
const THREADS_TRIED: u64 = 8;
/// `ThreadLocalAllocBuffer::fill`, and the pointers to the `freeze` that suits the collector.
const REFILL: [&str; 2] =
    ["_ZN22ThreadLocalAllocBuffer4fillEPP12HeapWordImplS2_m", "_ZN22ThreadLocalAllocBuffer4fillEP8HeapWordS1_m"];
const YIELD_POINTER: &str = "_ZL12freeze_entry";
const PREEMPT_POINTER: &str = "_ZL20freeze_preempt_entry";
const NEXT_ID: &str = "_ZL14next_thread_id";

pub(super) fn inspect(process: &Process, traits: Traits) -> Option<Result<Plan, Error>> {
    let image = Image::all(process, |path: &Path| path.ends_with("libjvm.so")).next()?;
    Some(plan(process, &image, traits))
}

fn plan(process: &Process, image: &Image, traits: Traits) -> Result<Plan, Error> {
    let unknown = || Error::Lacks("HotSpot 8, 11 or 17 to 25 with glibc");
    let elf = image.elf().ok_or_else(unknown)?;
    let vm = Vm::read(Memory::of(process)?, |name| image.mapped(&elf, symbol(&elf, name)?));
    let vm = vm.filter(|vm| matches!(vm.version(), Some(8 | 11 | 17..=25))).ok_or_else(unknown)?;
    if !COLLECTORS.iter().any(|name| vm.is_on(name)) {
        return Err(Error::Lacks("the G1, Parallel or Serial collector"));
    }
    if !vm.is_on("UseCompressedClassPointers") {
        return Err(Error::Lacks("compressed class pointers"));
    }
    let mut heap = layout(&vm).ok_or_else(unknown)?;
    let classes = Classes::new(vm).ok_or_else(unknown)?;
    heap.java = (0..THREADS_TRIED).find_map(|index| threads(&classes, &heap, index)).ok_or_else(unknown)?;
    // Without these, as in a stripped library, the tasks that nobody waits for are left to timing.
    let (uprobes, next_id) = traits.has_helpers.then(|| uprobes(image, &classes.vm)).flatten().unwrap_or_default();
    (heap.java.follows_allocations, heap.java.next_id) = ((!uprobes.is_empty()).into(), next_id);
    let objects = Some(Objects { heap, describer: Arc::new(classes) });
    Ok(Plan { objects, ..Plan::new(process, Layout::default(), uprobes) })
}

fn layout(vm: &Vm) -> Option<Heap> {
    let reserved = vm.global("Universe::_collectedHeap", 8)?.checked_add(vm.offset("CollectedHeap::_reserved")?)?;
    let (is_narrow, is_compact) = (vm.is_on("UseCompressedOops"), vm.is_on("UseCompactObjectHeaders"));
    let [base, shift] = if is_narrow { vm.encoding("CompressedOops", "_narrow_oop")? } else { [0; 2] };
    let length_at = if is_compact { 8 } else { 12 };
    Some(Heap {
        start: vm.memory.word(reserved, 0)?,
        bytes: vm.memory.word(reserved, 8)?.checked_mul(8)?,
        reference_base: base,
        reference_shift: shift,
        reference_mask: if is_narrow { u32::MAX.into() } else { u64::MAX },
        reference_bytes: if is_narrow { 4 } else { 8 },
        class_at: if is_compact { 0 } else { 8 },
        class_shift: if is_compact { 42 } else { 0 },
        class_mask: u32::MAX.into(),
        length_at,
        items_at: if is_narrow { length_at + 4 } else { 16 },
        ..Heap::default()
    })
}

/// By the example of one thread.
fn threads(classes: &Classes, heap: &Heap, index: u64) -> Option<JavaThreads> {
    let (vm, memory) = (&classes.vm, &classes.vm.memory);
    let (thread, has_handles) = (vm.thread(index)?, vm.version()? >= 17);
    let os_thread = vm.offset("JavaThread::_osthread").or(vm.offset("Thread::_osthread"))?;
    let native = [os_thread, vm.offset("OSThread::_pthread_id")?];
    let descriptor = memory.word(memory.word(thread, native[0])?, native[1])?;
    let carrier = vm.offset("JavaThread::_threadObj")?;
    let handle = memory.word(thread, carrier)?;
    let header = memory.word(if has_handles { memory.word(handle, 0)? } else { handle }, heap.class_at)?;
    let inner = |outer, inner| vm.offset(outer)?.checked_add(vm.offset(inner)?);
    let buffer = |field| inner("Thread::_tlab", field);
    Some(JavaThreads {
        own: (1..KEY_WORDS_MAX).map(|word| 8 * word).find(|at| memory.word(descriptor, *at) == Some(thread))?,
        carrier,
        has_handles: has_handles.into(),
        native,
        next_id: 0,
        follows_allocations: 0,
        mounted: vm.offset("JavaThread::_vthread").unwrap_or(carrier),
        id: classes.offset_in(header >> heap.class_shift & heap.class_mask, "java/lang/Thread", "tid")?.into(),
        stack_pointer: inner("JavaThread::_anchor", "JavaFrameAnchor::_last_Java_sp")?,
        buffer: [
            buffer("ThreadLocalAllocBuffer::_start")?,
            buffer("ThreadLocalAllocBuffer::_top")?,
            buffer("ThreadLocalAllocBuffer::_end")?,
        ],
        collections: (vm.global("Universe::_collectedHeap", 8)?)
            .checked_add(vm.offset("CollectedHeap::_total_collections")?)?,
    })
}

/// Also gives the address of the next thread's id, if there may be virtual threads.
fn uprobes(image: &Image, vm: &Vm) -> Option<(Vec<Uprobe>, u64)> {
    let elf = image.elf()?;
    let local = |name| elf.symbols().find(|symbol| symbol.name() == Ok(name)).map(|symbol| symbol.address());
    // The process says which function it uses, so the file must agree that one begins there.
    let function = |pointer: u64| {
        let target = vm.memory.word(image.mapped(&elf, pointer)?, 0);
        let functions = elf.symbols().filter(|symbol| symbol.kind() == object::SymbolKind::Text);
        functions.map(|symbol| symbol.address()).find(|entry| target.is_some() && image.mapped(&elf, *entry) == target)
    };
    let (mut entries, mut next_id) = (vec![("java_refill", REFILL.into_iter().find_map(local)?)], 0);
    if vm.offset("JavaThread::_vthread").is_some() {
        entries.push(("java_yield", function(local(YIELD_POINTER)?)?));
        entries.extend(local(PREEMPT_POINTER).and_then(function).map(|entry| ("java_yield", entry)));
        next_id = image.mapped(&elf, local(NEXT_ID)?)?;
    }
    let place =
        |(program, entry)| Some((program, file_offset(&elf, cheap_place(&elf, entry, Needs::Entry).unwrap_or(entry))?));
    Some((image.uprobes(entries.into_iter().map(place).collect::<Option<Vec<_>>>()?), next_id))
}
