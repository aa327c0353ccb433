//! Loads the probes, and keeps their lists of what to watch.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use aya::maps::{Array, HashMap, Map, MapData, PerCpuArray, RingBuf};
use aya::programs::uprobe::{UProbeAttachPoint, UProbeScope};
use aya::programs::{BtfTracePoint, Program, ProgramError, UProbe};
use aya::{Btf, Ebpf, EbpfLoader, Pod};

use crate::abi::{
    Bucket, Class, Event, FIELDS, Heap, Layout, Lost, Network, Settings, TlsLayout, UNIX_CLIENTS, UnixStream,
};
use crate::btf::Types;
use crate::classes::Classes;
use crate::hooks::Transfers;
use crate::raw::Raw;
use crate::runtimes::Plan;
use crate::runtimes::image::OpenFile;
use crate::tls::TlsPlan;

pub(crate) static OBJECT: &[u8] = aya::include_bytes_aligned!(concat!(env!("OUT_DIR"), "/probes.o"));

const KERNEL_TYPES: &str = "/sys/kernel/btf/vmlinux";
const UPROBE_EVENTS: &str = "/sys/bus/event_source/devices/uprobe";
const CAP_SYS_ADMIN: u32 = 21;
const CAP_PERFMON: u32 = 38;
const CAP_BPF: u32 = 39;

// SAFETY: these have no padding, and are only written to the kernel or hold plain numbers.
unsafe impl Pod for Settings {}
unsafe impl Pod for Bucket {}
unsafe impl Pod for Layout {}
unsafe impl Pod for Heap {}
unsafe impl Pod for Class {}
unsafe impl Pod for TlsLayout {}
unsafe impl Pod for UnixStream {}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The machine, or the agent's rights on it, do not allow the probe.
    #[error("needs {0}")]
    Lacks(&'static str),
    /// It should have worked.
    #[error("failed: {0}")]
    Failed(String),
}

fn failed(cause: impl std::error::Error) -> Error {
    let causes = std::iter::successors(cause.source(), |cause| cause.source());
    Error::Failed(causes.fold(cause.to_string(), |text, cause| format!("{text}: {cause}")))
}

fn refused(name: &str, cause: ProgramError) -> Error {
    let ProgramError::LoadError { io_error, verifier_log } = cause else { return failed(cause) };
    refusal(name, &io_error, &verifier_log.to_string())
}

/// A verifier's log has megabytes and the kernel's addresses, and only its end says why.
fn refusal(name: &str, io_error: &std::io::Error, log: &str) -> Error {
    let is_figure = |line: &&str| {
        ["processed ", "verification time", "stack depth", "subprog "].iter().any(|it| line.starts_with(it))
    };
    let reason = log.lines().rfind(|line| !line.is_empty() && !is_figure(line)).unwrap_or_default();
    Error::Failed(format!("the kernel refused {name}: {io_error}: {reason:.200}"))
}

fn has_capability(number: u32) -> bool {
    let status = procfs::process::Process::myself().and_then(|agent| agent.status());
    status.is_ok_and(|status| status.capeff >> number & 1 == 1)
}

fn has_shadow_stack(status: &[u8]) -> bool {
    let status = String::from_utf8_lossy(status);
    status.lines().any(|line| line.starts_with("x86_Thread_features:") && line.contains("shstk"))
}

/// A program, a file, an offset in that, and a cookie for the program.
pub(crate) type Uprobe = (&'static str, OpenFile, u64, u64);
/// The uprobes stay until these are dropped.
type Links = Vec<Box<dyn Send>>;

/// The attached probes. They watch nothing until they are told to.
pub struct Probes {
    programs: Ebpf,
    transfers: Transfers,
    raw: Raw,
    has_links: bool,
    networks: Array<MapData, Bucket>,
    /// Those that are not empty.
    watched: BTreeMap<u32, Bucket>,
    layouts: HashMap<MapData, u32, Layout>,
    tls_layouts: HashMap<MapData, u32, TlsLayout>,
    unix_streams: HashMap<MapData, u32, UnixStream>,
    heaps: HashMap<MapData, u32, Heap>,
    /// The links of the programs that read heaps, once the kernel has been asked to take them.
    heap_links: Option<Result<Vec<OwnedFd>, Error>>,
    classes: Arc<Classes>,
    uprobes: BTreeMap<u32, Links>,
}

pub struct Events {
    ring: RingBuf<MapData>,
    lost: PerCpuArray<MapData, u64>,
    lost_before: [u64; 2],
}

/// Each thread's first event. Unlike [`Events`], it wakes whoever polls its descriptor.
/// Its `task` is where its process's stack began, which tells whether `/proc` still shows the same program.
pub struct Newcomers(RingBuf<MapData>);

impl Probes {
    pub fn load() -> Result<(Probes, Events, Newcomers), Error> {
        if OBJECT.is_empty() {
            return Err(Error::Lacks("a build for x86-64 or Arm64 by a rustc with a shared LLVM"));
        }
        // Asked first, since a sandbox that does not expect the system call may end the process for it.
        if !has_capability(CAP_BPF) || !has_capability(CAP_PERFMON) {
            return Err(Error::Lacks("the capabilities CAP_BPF and CAP_PERFMON"));
        }
        let (settings, transfers) = settings()?;
        let mut programs =
            EbpfLoader::new().override_global("SETTINGS", &settings, true).load(OBJECT).map_err(failed)?;
        let kernel = Btf::from_sys_fs().map_err(failed)?;
        for (name, tracepoint) in transfers.first_hooks() {
            let program = programs.program_mut(name).expect("hooks name programs of `bpf/`");
            let program: &mut BtfTracePoint = program.try_into().map_err(failed)?;
            program.load(tracepoint, &kernel).and_then(|()| program.attach()).map_err(|cause| refused(name, cause))?;
        }
        let raw = Raw::new(OBJECT, &programs).map_err(|cause| Error::Failed(cause.to_string()))?;
        let (networks, layouts) = (take_map(&mut programs, "NETWORKS")?, take_map(&mut programs, "LAYOUTS")?);
        let (ring, lost) = (take_map(&mut programs, "EVENTS")?, take_map(&mut programs, "LOST")?);
        let newcomers = Newcomers(take_map(&mut programs, "NEWCOMERS")?);
        let (tls_layouts, watched, uprobes) =
            (take_map(&mut programs, "TLS_PROCESSES")?, BTreeMap::new(), BTreeMap::new());
        let unix_streams = take_map(&mut programs, "STREAMS")?;
        let classes = Classes::new(take_map(&mut programs, "QUESTIONS")?, take_map(&mut programs, "CLASSES")?);
        let probes = Probes {
            heaps: take_map(&mut programs, "HEAPS")?,
            classes: Arc::new(classes),
            heap_links: None,
            programs,
            transfers,
            raw,
            has_links: Raw::has_links(),
            networks,
            watched,
            layouts,
            tls_layouts,
            unix_streams,
            uprobes,
        };
        Ok((probes, Events { ring, lost, lost_before: [0; 2] }, newcomers))
    }

    pub fn transfers(&self) -> Transfers {
        self.transfers
    }

    /// Has the kernel verify the programs that it otherwise does at their first use. It attaches no uprobe.
    /// Gives the name of each but those that read heaps, and the instructions that the verifier walked for it.
    pub fn verify_all(&mut self) -> Result<BTreeMap<String, u32>, Error> {
        self.read_heaps()?;
        let verify = |(name, program): (&str, &mut Program)| {
            if let Program::UProbe(program) = program
                && program.fd().is_err()
            {
                program.load().map_err(|cause| refused(name, cause))?;
            }
            Ok((name.to_owned(), program.info().map_err(failed)?.verified_instruction_count().unwrap_or(0)))
        };
        let is_own = |(_, it): &(_, &mut Program)| matches!(it, Program::UProbe(_)) || it.fd().is_ok();
        self.programs.programs_mut().filter(is_own).map(verify).collect()
    }

    /// Watches just these network namespaces, by their inodes.
    pub fn watch(&mut self, networks: &BTreeMap<u32, Network>) -> Result<(), Error> {
        let (mut buckets, mut outcome) = (BTreeMap::<u32, Bucket>::new(), Ok(()));
        for (&inode, &network) in networks {
            let bucket = buckets.entry(Bucket::index_of(inode)).or_default();
            match bucket.inodes.iter().position(|taken| *taken == 0) {
                Some(free) => (bucket.inodes[free], bucket.networks[free]) = (inode, network),
                None => outcome = Err(Error::Lacks("fewer network namespaces")),
            }
        }
        for index in self.watched.keys().chain(buckets.keys()).filter(|it| self.watched.get(it) != buckets.get(it)) {
            self.networks.set(*index, buckets.get(index).copied().unwrap_or_default(), 0).map_err(failed)?;
        }
        self.watched = buckets;
        outcome
    }

    /// From now on the process's events name its runtime's tasks.
    pub fn follow(&mut self, plan: &Plan) -> Result<(), Error> {
        let links = self.attach(plan.pid, &plan.uprobes)?;
        if let Some(objects) = &plan.objects {
            cfg!(target_arch = "x86_64").then_some(()).ok_or(Error::Lacks("x86-64"))?;
            self.read_heaps()?;
            let serial = self.classes.adopt(plan.pid, objects.describer.clone());
            self.heaps.insert(plan.pid, Heap { serial, ..objects.heap }, 0).map_err(failed)?;
        }
        let layout = Layout { has_heap: plan.objects.is_some().into(), ..plan.layout };
        self.layouts.insert(plan.pid, layout, 0).map_err(failed)?;
        self.uprobes.insert(plan.pid, links);
        Ok(())
    }

    /// The caller must have these answer the probes, which otherwise find no way through a heap.
    pub fn classes(&self) -> Arc<Classes> {
        self.classes.clone()
    }

    /// They are attached after the other programs of their tracepoints, and so run after those.
    fn read_heaps(&mut self) -> Result<(), Error> {
        let attach = || {
            let description = std::fs::read(KERNEL_TYPES).map_err(failed)?;
            let types = Types::parse(&description);
            let link = |(name, tracepoint)| {
                let id = types.as_ref().and_then(|types| types.id(&format!("btf_trace_{tracepoint}")));
                self.raw.trace(name, id.unwrap_or(0)).map_err(|(cause, log)| refusal(name, &cause, &log))
            };
            self.transfers.heap_hooks().iter().copied().map(link).collect()
        };
        self.heap_links.get_or_insert_with(attach).as_ref().map(drop).map_err(Error::clone)
    }

    /// From now on the process's plain text is reported, until the result is dropped, which takes the kernel a while.
    pub fn read_tls(&mut self, plan: &TlsPlan) -> Result<impl Send + use<>, Error> {
        let links = self.attach(plan.pid, &plan.uprobes)?;
        self.tls_layouts.insert(plan.pid, plan.layout, 0).map_err(failed)?;
        Ok(links)
    }

    /// The number of the next byte that a Unix socket's server will write, by its client's address and port.
    pub fn next_unix_response(&self, address: [u8; 16], port: u16) -> Option<u32> {
        let [.., first, second, high, low] = address;
        let inode = u32::from_be_bytes([high, low, 0, 0]) | u32::from(port);
        let stream = ([first, second] == UNIX_CLIENTS).then(|| self.unix_streams.get(&inode, 0).ok())??;
        Some(stream.responses[0])
    }

    pub fn forget_tls(&mut self, pid: u32) {
        drop(self.tls_layouts.remove(&pid));
    }

    /// Whether this agent may attach any, on this kernel.
    pub fn allow_uprobes() -> Result<(), Error> {
        // Some kernels ask for less, but this is how an operator allows uprobes.
        has_capability(CAP_SYS_ADMIN).then_some(()).ok_or(Error::Lacks("the capability CAP_SYS_ADMIN"))?;
        std::fs::metadata(UPROBE_EVENTS).map(drop).map_err(|_| Error::Lacks("a kernel with CONFIG_UPROBE_EVENTS"))
    }

    fn attach(&mut self, pid: u32, uprobes: &[Uprobe]) -> Result<Links, Error> {
        allow(pid, uprobes)?;
        let network = std::fs::metadata(format!("/proc/{pid}/ns/net")).map_err(failed)?.ino() as u32;
        let bucket = self.watched.get(&Bucket::index_of(network));
        let pid = NonZeroU32::new(pid).filter(|_| bucket.is_some_and(|it| it.inodes.contains(&network)));
        let pid = pid.ok_or(Error::Lacks("a process that is watched"))?;
        let (mut groups, mut links) = (BTreeMap::<_, Vec<_>>::new(), Links::new());
        for (name, file, offset, cookie) in uprobes {
            groups.entry((*name, file.path())).or_default().push([*offset, *cookie]);
        }
        for ((name, file), places) in groups {
            // Only aya says why a program is refused.
            if self.has_links
                && let Ok(link) = self.raw.attach(name, &file, &places, pid.get())
            {
                links.push(Box::new(link));
                continue;
            }
            let program = self.programs.program_mut(name).expect("a plan names programs of `bpf/`");
            let program: &mut UProbe = program.try_into().map_err(failed)?;
            if program.fd().is_err() {
                program.load().map_err(|cause| refused(name, cause))?;
            }
            for [offset, cookie] in places {
                let point = UProbeAttachPoint { location: offset.into(), cookie: Some(cookie) };
                let link = program.attach(point, &file, UProbeScope::OneProcess(pid)).map_err(failed)?;
                links.push(Box::new(program.take_link(link).map_err(failed)?));
            }
        }
        Ok(links)
    }

    /// From now on the process's reads and writes are not reported, for as long as its events bear this image.
    pub fn mute(&mut self, pid: u32, image: u64) -> Result<(), Error> {
        self.layouts.insert(pid, Layout { muted_image: image, ..Layout::default() }, 0).map_err(failed)
    }

    /// Undoes `follow` and `mute`. Dropping the result removes the uprobes, which takes the kernel a while.
    pub fn forget(&mut self, pid: u32) -> impl Sized + use<> {
        drop(self.layouts.remove(&pid));
        drop(self.heaps.remove(&pid));
        self.classes.forget(pid);
        self.uprobes.remove(&pid)
    }
}

/// Whether these may be attached to a process.
pub(crate) fn allow(pid: u32, uprobes: &[Uprobe]) -> Result<(), Error> {
    if uprobes.is_empty() {
        return Ok(());
    }
    Probes::allow_uprobes()?;
    // A kernel that emulates a call may leave the shadow stack as it was, and the return would then end the process.
    match has_shadow_stack(&std::fs::read(format!("/proc/{pid}/status")).map_err(failed)?) {
        true => Err(Error::Lacks("a process with no shadow stack")),
        false => Ok(()),
    }
}

fn take_map<T: TryFrom<Map, Error: std::error::Error>>(programs: &mut Ebpf, name: &str) -> Result<T, Error> {
    programs.take_map(name).expect("`bpf/` has this map").try_into().map_err(failed)
}

fn settings() -> Result<(Settings, Transfers), Error> {
    let too_old = || Error::Lacks("Linux 5.15 or later, with BTF and the tracepoints of system calls");
    let description = std::fs::read(KERNEL_TYPES).map_err(|_| too_old())?;
    let types = Types::parse(&description).ok_or_else(|| Error::Failed("the kernel's BTF cannot be read".into()))?;
    // The newest helper that the probes call. Distributions add such things to kernels with older numbers.
    if types.id("bpf_task_pt_regs").and(types.id("btf_trace_sys_exit")).is_none() {
        return Err(too_old());
    }
    let transfers = Transfers::choose(types.id("btf_trace_sock_send_length").is_some());
    let mut offsets = [0; FIELDS.len()];
    // Before 6.13 a file's users had another name, and were counted from one.
    let is_older = types.offset("file", "f_count").is_some();
    for (offset, &(structure, member)) in offsets.iter_mut().zip(FIELDS) {
        let member = if is_older && member == "f_ref" { "f_count" } else { member };
        // Before 5.16 this was in a structure that begins with a `sock`.
        let moved = || types.offset("inet_sock", "rx_dst_ifindex").filter(|_| member == "sk_rx_dst_ifindex");
        let absent = || Error::Failed(format!("this kernel has no {structure}.{member}"));
        *offset = types.offset(structure, member).or_else(moved).ok_or_else(absent)?;
    }
    let pid_namespace = std::fs::metadata("/proc/self/ns/pid").map_err(failed)?.ino();
    let thread_pointer = || Some(types.offset("task_struct", "thread")? + types.offset("thread_struct", "fsbase")?);
    let (thread_pointer, finds_transfers) =
        (thread_pointer().unwrap_or(0), (transfers == Transfers::AtSystemCalls).into());
    Ok((Settings { pid_namespace, sole_user: is_older.into(), thread_pointer, finds_transfers, offsets }, transfers))
}

fn split(record: &[u8]) -> (Event, &[u8]) {
    let (event, payload) = record.split_at(size_of::<Event>());
    // SAFETY: only the probes write to the rings, and each of their records begins with an event.
    (unsafe { event.as_ptr().cast::<Event>().read_unaligned() }, payload)
}

impl Iterator for Newcomers {
    type Item = Event;

    fn next(&mut self) -> Option<Event> {
        self.0.next().map(|record| split(&record).0)
    }
}

impl AsFd for Newcomers {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Events {
    /// Hands over the events that wait, each with its payload, for as long as `take` asks for more.
    pub fn drain(&mut self, mut take: impl FnMut(&Event, &[u8]) -> bool) {
        while let Some(record) = self.ring.next() {
            let (event, payload) = split(&record);
            if !take(&event, payload) {
                break;
            }
        }
    }

    /// How many found the ring full since the last time.
    pub fn take_lost(&mut self, kind: Lost) -> Result<u64, Error> {
        let lost = self.lost.get(&(kind as u32), 0).map_err(failed)?.iter().sum();
        Ok(lost - std::mem::replace(&mut self.lost_before[kind as usize], lost))
    }
}

#[cfg(test)]
mod tests {
    use aya_obj::{Object, ProgramSection};

    #[test]
    fn a_refusal_gives_the_verifiers_reason_and_not_its_log() {
        let steps = "12: (18) r1 = 0xffff888003f2a000\n".repeat(100_000);
        let log =
            format!("{steps}The sequence of 8193 jumps is too complex.\nverification time 9 usec\nprocessed 9 insns\n");
        let (io_error, verifier_log) = (std::io::Error::other("no"), aya_obj::VerifierLog::new(log));
        let said = super::refused("sys_enter", super::ProgramError::LoadError { io_error, verifier_log }).to_string();
        assert_eq!(said, "failed: the kernel refused sys_enter: no: The sequence of 8193 jumps is too complex.");
    }

    #[test]
    fn no_program_is_of_a_kind_that_replaces_a_return_address() {
        for (name, program) in Object::parse(super::OBJECT).unwrap().programs {
            assert!(matches!(program.section, ProgramSection::UProbe { .. } | ProgramSection::BtfTracePoint), "{name}");
        }
    }
}
