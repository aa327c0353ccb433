//! From a process to the instance that it is part of.
//!
//! A master and its workers share their listening socket, and a connection may be gone before its worker is found.
//! So the whole family is one instance, and the worker is a further mark.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use procfs::net::TcpState;
use procfs::process::{Process, StatFlags};
use reqpath_records::{Instance, Name};

use super::clock::SteadyClock;
use super::environment;
use super::labelling::Labelling;
use super::muting::MutedServices;
use super::names::Names;
use super::naming::{self, Facts, Pod};
use super::processes::{self, Image};
use crate::Options;
use crate::rules::Subject;

const GENERATIONS_MAX: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Program {
    Service(Instance),
    /// An agent, a node or any other `reqpath` command.
    Tracer,
}

impl Program {
    pub fn instance(self) -> Option<Instance> {
        match self {
            Program::Service(instance) => Some(instance),
            Program::Tracer => None,
        }
    }
}

/// A process's place in its family.
#[derive(Clone, Copy, Debug)]
pub(super) struct Member {
    pub program: Program,
    pub pid: i32,
    pub founder: i32,
}

impl Member {
    /// Zero for a master, or a program of one process.
    pub fn worker(self) -> u32 {
        if self.pid == self.founder { 0 } else { self.pid as u32 }
    }
}

pub(super) struct Programs {
    options: Options,
    by_pid: HashMap<i32, (Member, Option<Image>)>,
    /// The first process of each numbered instance. A restarted service takes its old number again.
    slots: HashMap<Name, Vec<i32>>,
    /// The oldest process of each instance, with its start. A container may hold several programs.
    eldest: HashMap<Instance, (i32, i64)>,
    /// When each named process was first seen to run its present program, since the machine's boot.
    sightings: HashMap<i32, (Image, i64)>,
    pub names: Names,
    pub labelling: Labelling,
    pub muted: MutedServices,
    /// Instances whose processes run on, and may have another name now.
    pub renamed: Vec<Instance>,
}

impl Programs {
    pub fn new(options: &Options) -> Self {
        let (by_pid, slots, eldest, sightings) = Default::default();
        let muted = MutedServices::default();
        muted.set(&options.rules);
        Programs {
            options: options.clone(),
            by_pid,
            slots,
            eldest,
            sightings,
            names: Names::default(),
            labelling: Labelling::new(options),
            muted,
            renamed: Vec::new(),
        }
    }

    pub fn unknown(&self) -> Instance {
        Instance::new(self.options.host, "unknown".into(), "unknown".into())
    }

    pub fn forget_unless(&mut self, lives: impl Fn(i32) -> bool) {
        self.by_pid.retain(|pid, _| lives(*pid));
        self.sightings.retain(|pid, _| lives(*pid));
        self.eldest.retain(|_, (pid, _)| lives(*pid));
        self.labelling.forget_all_but(self.by_pid.values().filter_map(|(member, _)| member.program.instance()));
    }

    pub fn labels(&mut self, instance: Instance) -> Vec<(Name, Name)> {
        self.labelling.of(instance, &mut self.names)
    }

    pub fn eldest(&self, instance: Instance) -> Option<i32> {
        self.eldest.get(&instance).map(|&(pid, _)| pid)
    }

    /// Since the machine's boot.
    pub fn started_ns(&self, instance: Instance) -> Option<i64> {
        self.eldest.get(&instance).map(|&(_, started_ns)| started_ns)
    }

    /// When the process that bears this name began, and when it was first seen to run its program. Nothing dates an
    /// `exec`, so in between it may have been a launcher. Without a `founder`, it is the instance's eldest.
    pub fn unseen_period_ns(&self, instance: Instance, founder: Option<i32>) -> Option<[i64; 2]> {
        let pid = founder.or_else(|| Some(self.eldest.get(&instance)?.0))?;
        let &(image, seen_ns) = self.sightings.get(&pid).filter(|_| self.known(pid) == Some(instance))?;
        Some([processes::started_ns(image), seen_ns])
    }

    /// A probe has seen a process with its stack there. Each `exec` moves that, so if it is still there, the program
    /// is no younger. Without the right to read it, no `exec` shows at all.
    pub fn date_by_stack(&mut self, pid: i32, stack: u64, at_ns: i64) {
        if let Some(([.., own], seen_ns)) = self.sightings.get_mut(&pid)
            && [stack, 0].contains(own)
        {
            *seen_ns = at_ns.min(*seen_ns);
        }
    }

    /// Forgets each process that has begun another program, or whose id has gone to another process.
    pub fn forget_replaced(&mut self) {
        self.review(|member, image| processes::image(member.pid) != image);
    }

    fn review(&mut self, is_doubted: impl Fn(Member, Option<Image>) -> bool) {
        let doubted = self.by_pid.extract_if(|_, (member, image)| is_doubted(*member, *image));
        let founders = doubted.map(|(_, (member, _))| member).filter(|member| member.worker() == 0);
        self.renamed.extend(founders.filter_map(|member| member.program.instance()));
    }

    /// Says whether the processes must be named anew.
    pub fn set_rules(&mut self, options: &Options) -> bool {
        self.labelling.set_rules(options);
        let before = std::mem::replace(&mut self.options, options.clone());
        let renames = !before.rules.name_services_alike(&options.rules);
        if renames {
            self.muted.set(&options.rules);
        }
        self.review(|member, _| renames && processes::lives(member.pid));
        renames
    }

    /// For a family that may have begun to listen, so that rules on ports are tried again.
    pub fn review_ports(&mut self, founder: i32) {
        if self.options.rules.use_ports() {
            self.review(|member, _| member.founder == founder);
        }
    }

    /// Only if it has been named already.
    pub fn known(&self, pid: i32) -> Option<Instance> {
        self.by_pid.get(&pid)?.0.program.instance()
    }

    /// With the image in which it was named. It reads nothing, so the process may run another by now.
    pub fn named(&self, pid: i32) -> Option<(Member, Option<Image>)> {
        self.by_pid.get(&pid).copied()
    }

    /// Forgets a process if another program has taken its place, and says so. One that has only ended keeps its name.
    pub fn forget_if_replaced(&mut self, pid: i32) -> bool {
        let is_other = |(_, named): (_, Option<Image>)| processes::image(pid).is_some_and(|now| Some(now) != named);
        let is_replaced = self.named(pid).is_some_and(is_other);
        if is_replaced {
            self.review(|member, _| member.pid == pid);
        }
        is_replaced
    }

    /// `addresses` are those of its network namespace. `None` if the process has gone.
    pub fn of(&mut self, pid: i32, addresses: &[IpAddr], has_own_network: bool) -> Option<Member> {
        self.forget_if_replaced(pid);
        if let Some((member, _)) = self.named(pid) {
            return Some(member);
        }
        let process = Process::new(pid).ok()?;
        let (founder, named) = match cluster_primary(&process).map(eldest_copy) {
            // A manager such as PM2 runs no script of its own, and is the primary of several programs.
            Some(primary) if facts_of(&primary)?.script().is_none() && facts_of(&process)?.script().is_some() => {
                (primary.pid, process)
            }
            primary => {
                let founder = primary.unwrap_or_else(|| eldest_copy(process));
                (founder.pid, founder)
            }
        };
        // Read before the name, so that an `exec` in between is noticed.
        let images = [named.pid, pid].map(|pid| (pid, processes::image(pid)));
        if let Some(image) = images[0].1.filter(|image| self.sightings.get(&named.pid).is_none_or(|it| it.0 != *image))
        {
            self.sightings.insert(named.pid, (image, SteadyClock::uptime_ns()));
        }
        let program = match self.by_pid.get(&named.pid).filter(|(_, image)| *image == images[0].1) {
            Some((member, _)) => member.program,
            None => self.identify(&named, founder, addresses, has_own_network)?,
        };
        self.by_pid.extend(images.map(|(pid, image)| (pid, (Member { program, pid, founder }, image))));
        Some(Member { program, pid, founder })
    }

    fn identify(
        &mut self,
        process: &Process,
        founder: i32,
        addresses: &[IpAddr],
        has_own_network: bool,
    ) -> Option<Program> {
        let mut facts = facts_of(process)?;
        if ["reqpath", "reqpath-agent"].contains(&&*facts.executable_name)
            || process.exe().ok() == std::env::current_exe().ok()
        {
            return Some(Program::Tracer);
        }
        facts.stands_for_container = has_own_network;
        let listening_ports =
            if self.options.rules.use_ports() { listening_ports(process.pid, has_own_network) } else { Vec::new() };
        let (command, program, cgroup) = (&facts.arguments.join(" "), &facts.program_words(), &facts.cgroup);
        let subject = Subject { addresses, listening_ports: &listening_ports, command, program, cgroup };
        let unruled = self.names.service(&facts.service());
        let service = self.options.rules.service(&subject).unwrap_or(unruled);
        if self.options.rules.mute(&subject, unruled) {
            self.muted.insert(service);
        }
        let container = facts.container().filter(|_| has_own_network).and_then(|name| self.names.container(&name));
        let container = container.map(|name| self.apart_from_namesake(name, facts.pod.as_ref(), founder));
        // Numbers are used again, so they need no limit.
        let name = container.unwrap_or_else(|| Name::new(&format!("{service}-{}", self.slot(service, founder) + 1)));
        let instance = Instance::new(self.options.host, service, name);
        self.labelling.note(instance, &facts, self.options.rules.labels_of(&subject), &mut self.names);
        let living = self.eldest.remove(&instance).filter(|&(pid, _)| processes::lives(pid));
        let own = processes::image(process.pid).map(|image| (process.pid, processes::started_ns(image)));
        self.eldest.extend(living.into_iter().chain(own).min_by_key(|it| it.1).map(|eldest| (instance, eldest)));
        Some(Program::Service(instance))
    }

    /// Two pods may have one name if their namespaces are unknown.
    fn apart_from_namesake(&mut self, name: Name, pod: Option<&Pod>, founder: i32) -> Name {
        if pod.is_none_or(|pod| pod.namespace.is_some()) {
            return name;
        }
        let network = processes::network_of(founder);
        let holders = self.slots.get(&name).into_iter().flatten();
        let holder = holders.copied().find(|holder| processes::network_of(holder) == network);
        match self.slot(name, holder.unwrap_or(founder)) {
            0 => name,
            slot => Name::new(&format!("{name}.{}", slot + 1)),
        }
    }

    fn slot(&mut self, service: Name, pid: i32) -> usize {
        let slots = self.slots.entry(service).or_default();
        let is_free = |holder: &i32| !processes::lives(*holder);
        let index = slots.iter().position(|holder| *holder == pid).or_else(|| slots.iter().position(is_free));
        let index = index.unwrap_or(slots.len());
        slots.resize(slots.len().max(index + 1), pid);
        slots[index] = pid;
        index
    }
}

/// The oldest ancestor that runs the same program: one that only forked, started its own command line again, or
/// started a worker of Python's `multiprocessing`.
fn eldest_copy(mut process: Process) -> Process {
    let same_parent = |child: &Process| {
        let stat = child.stat().ok()?;
        let parent = Process::new(stat.ppid).ok()?;
        let only_forked = stat.flags & StatFlags::PF_FORKNOEXEC.bits() != 0;
        let arguments =
            |process: &Process| process.cmdline().ok().map(|line| line.into_iter().skip(1).collect::<Vec<_>>());
        let own = arguments(child)?;
        let is_spawned = own.windows(2).any(|pair| pair[0] == "-c" && pair[1].starts_with("from multiprocessing."));
        let is_same =
            parent.exe().ok()? == child.exe().ok()? && (only_forked || is_spawned || arguments(&parent)? == own);
        is_same.then_some(parent)
    };
    for _ in 0..GENERATIONS_MAX {
        let Some(parent) = same_parent(&process) else { break };
        process = parent;
    }
    process
}

/// The parent of a worker of Node's `cluster`, which has a command line of its own.
fn cluster_primary(process: &Process) -> Option<Process> {
    process.environ().ok()?.get(OsStr::new("NODE_UNIQUE_ID"))?;
    let parent = Process::new(process.stat().ok()?.ppid).ok()?;
    (parent.exe().ok()? == process.exe().ok()?).then_some(parent)
}

fn facts_of(process: &Process) -> Option<Facts> {
    let stat = process.stat().ok()?;
    let [declared_name, attributes, hostname] =
        environment::variables(process, ["OTEL_SERVICE_NAME", "OTEL_RESOURCE_ATTRIBUTES", "HOSTNAME"]);
    let executable = process.exe().ok().and_then(|path| Some(path.file_name()?.to_str()?.replace(" (deleted)", "")));
    let (started_as, count_at_start) = environment::start(process, stat.startstack).unzip();
    let (arguments, count) = arguments_of(process.pid);
    let cgroups = process.cgroups().map(|groups| groups.0).unwrap_or_default();
    let parent = Process::new(stat.ppid).and_then(|parent| parent.stat());
    let cgroup = cgroups.into_iter().map(|group| group.pathname).collect::<Vec<_>>().join("\n");
    let root = PathBuf::from(format!("/proc/{}/root", process.pid));
    // A pod on the host's network has the host's name.
    let hostname = hostname.filter(|name| name.as_str() != gethostname::gethostname());
    Some(Facts {
        pod: Pod::find(&cgroup, hostname, &root, Path::new("/proc/1/root/var/log/pods")),
        root,
        executable_name: naming::program(&stat.comm, executable.as_deref(), started_as.as_deref(), &arguments),
        arguments,
        has_rewritten_arguments: count_at_start.is_some_and(|at_start| at_start != count),
        working_folder: process.cwd().unwrap_or_default(),
        cgroup,
        started_by_systemd: parent.is_ok_and(|parent| parent.comm == "systemd"),
        declared_name,
        attributes: attributes.unwrap_or_default(),
        stands_for_container: false,
    })
}

/// With the empty ones, or an option would seem to take the word after its value. A title is padded with zeros,
/// which only the count includes.
fn arguments_of(pid: i32) -> (Vec<String>, usize) {
    let line = std::fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    let line = String::from_utf8_lossy(&line);
    (line.trim_end_matches('\0').split('\0').map(str::to_owned).collect(), line.matches('\0').count())
}

fn listening_ports(pid: i32, of_whole_container: bool) -> Vec<u16> {
    let own: HashSet<_> = processes::sockets(pid).map(|(_, inode)| inode).collect();
    let listeners = processes::tcp_table(pid).into_iter().filter(|socket| socket.state == TcpState::Listen);
    let listeners = listeners.filter(|socket| of_whole_container || own.contains(&socket.inode));
    listeners.map(|socket| socket.local_address.port()).collect()
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_launcher_that_was_named_before_its_exec_leaves_its_name_behind() {
        let script = "echo; read go; exec env OTEL_SERVICE_NAME=checkout sh -c 'echo; read end'";
        let mut shell = Command::new("sh");
        shell.args(["-c", script]).env("OTEL_SERVICE_NAME", "launcher").stdin(Stdio::piped()).stdout(Stdio::piped());
        let (mut shell, mut programs) = (shell.spawn().unwrap(), Programs::new(&Options::new("host".into())));
        let names = [(); 2].map(|()| {
            shell.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
            let member = programs.of(shell.id() as i32, &[], false).unwrap();
            shell.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
            member.program.instance().unwrap().service().to_string()
        });
        shell.wait().unwrap();
        assert_eq!(names, ["launcher", "checkout"]);
    }

    #[test]
    fn only_a_probes_event_with_the_same_stack_dates_a_program() {
        let mut shell = Command::new("sh");
        shell.args(["-c", "echo; read end"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let (mut shell, mut programs) = (shell.spawn().unwrap(), Programs::new(&Options::new("host".into())));
        shell.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let pid = shell.id() as i32;
        let instance = programs.of(pid, &[], false).unwrap().program.instance().unwrap();
        let [.., stack] = processes::image(pid).unwrap();
        let is_dated = [stack + 16, stack].map(|stack| {
            programs.date_by_stack(pid, stack, 7);
            programs.unseen_period_ns(instance, Some(pid)).unwrap()[1] == 7
        });
        shell.wait().unwrap();
        assert_eq!(is_dated, [false, true]);
    }

    /// Only root can choose an id, so the test moves what is known of the job to the next process's id.
    #[test]
    fn a_process_that_gets_an_ended_jobs_id_does_not_get_its_name() {
        let (mut programs, mut job) = (Programs::new(&Options::new("host".into())), None::<(Member, Option<Image>)>);
        let names = ["cleanup", "billing"].map(|name| {
            let mut shell = Command::new("sh");
            shell.args(["-c", "echo; read end"]).env("OTEL_SERVICE_NAME", name);
            let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
            shell.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
            let pid = shell.id() as i32;
            programs.by_pid.extend(job.map(|(member, image)| (pid, (Member { pid, founder: pid, ..member }, image))));
            let member = programs.of(pid, &[], false).unwrap();
            shell.wait().unwrap();
            job = programs.by_pid.remove(&pid);
            member.program.instance().unwrap().service().to_string()
        });
        assert_eq!(names, ["cleanup", "billing"]);
    }

    #[test]
    fn a_running_process_that_makes_a_title_of_its_arguments_is_not_named_for_them() {
        for title in ["qq(importer @ARGV)", "$ARGV[1]", "join(chr(0), 'perl', qq($ARGV[1].pl))"] {
            let mut perl = Command::new("perl");
            perl.args(["-e", &format!("$0 = {title}; $| = 1; print 1; <STDIN>"), "--", "-p", "Canary"]);
            perl.env_remove("OTEL_SERVICE_NAME").current_dir("/").stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut perl = perl.spawn().unwrap();
            perl.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
            let facts = facts_of(&Process::new(perl.id() as i32).unwrap()).unwrap();
            perl.wait().unwrap();
            assert_eq!(Facts { pod: None, ..facts }.service(), "perl", "{title}");
        }
    }
}
