//! Has the probes read the TLS of each process that is seen to use it. Reading a program and removing a uprobe are
//! slow, so they have a thread.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use parking_lot::Mutex;
use procfs::process::Process;
use reqpath_probe::{Error, Probes, TlsPlan};
use reqpath_records::{Instance, Name};

use super::evidence;
use super::muting::MutedServices;
use super::processes::{self, Image};
use crate::identity::Actor;
use crate::observed::Plaintexts;

/// How soon a process that has ended, begun another program or been given another name is treated as such.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// At a hit the kernel goes through all processes that are probed at that place, such as each of PostgreSQL's.
const PROCESSES_MAX: usize = 256;

/// What is said of a process.
#[derive(Clone, Copy)]
struct State {
    instance: Instance,
    is_read: bool,
    /// Its libraries, or why it is not read.
    text: Name,
}

/// `None` once the process has gone.
type News = (u32, Option<State>);

pub(super) struct TlsReading {
    orders: Option<Sender<Actor>>,
    news: Receiver<News>,
    thread: Option<JoinHandle<()>>,
    /// `None` until its order has been carried out.
    states: HashMap<u32, Option<State>>,
}

impl TlsReading {
    pub fn start(
        probes: Arc<Mutex<Probes>>,
        namer: impl Fn(Actor) -> Option<Instance> + Send + 'static,
        muted: MutedServices,
        is_wanted: bool,
    ) -> io::Result<Self> {
        let ((orders, taken), (told, news)) = (channel(), channel());
        // Plain text must not reach a disk in a crash either. And uprobes hold descriptors.
        let is_wanted = is_wanted && setrlimit(Resource::RLIMIT_CORE, 0, 0).is_ok();
        _ = getrlimit(Resource::RLIMIT_NOFILE).and_then(|(_, most)| setrlimit(Resource::RLIMIT_NOFILE, most, most));
        let reader = Reader { probes, namer: Box::new(namer), muted, is_wanted, news: told, users: HashMap::default() };
        let thread = Some(std::thread::Builder::new().name("tls".into()).spawn(move || reader.serve(&taken))?);
        Ok(TlsReading { orders: Some(orders), news, thread, states: HashMap::default() })
    }

    /// Orders the processes that are new, and tells of those that are read by now.
    pub fn update(&mut self, plaintexts: &mut Plaintexts) {
        for actor in plaintexts.users.drain() {
            self.states.entry(actor.pid).or_insert_with(|| {
                self.orders.iter().for_each(|orders| _ = orders.send(actor));
                None
            });
        }
        for (pid, state) in self.news.try_iter() {
            self.states.remove(&pid);
            self.states.extend(state.map(|_| (pid, state)));
            plaintexts.readers.remove(&pid);
            plaintexts.readers.extend(state.filter(|state| state.is_read).map(|_| pid));
        }
    }

    /// An instance counts as read only if all of its processes are.
    pub fn states(&self) -> HashMap<Instance, Name> {
        let mut states = Vec::from_iter(self.states.values().flatten());
        states.sort_by_key(|state| !state.is_read);
        states.into_iter().map(|state| (state.instance, state.text)).collect()
    }
}

/// An agent that ended with its uprobes in place would wait for the kernel to remove them one by one.
impl Drop for TlsReading {
    fn drop(&mut self) {
        self.orders = None;
        drop(self.thread.take().map(JoinHandle::join));
    }
}

/// A process that uses TLS.
struct User {
    actor: Actor,
    image: Option<Image>,
    /// `None` for one that belongs to no service.
    state: Option<State>,
    /// The rules allowed reading it when it was last examined.
    was_allowed: bool,
    /// Each with its uprobes. A library that is loaded later gets a plan of its own.
    plans: Vec<(TlsPlan, Box<dyn Send>)>,
    /// The size of all its libraries' code, which is cheap to ask for, and those of them that may have TLS.
    libraries: (Option<u64>, BTreeSet<PathBuf>),
}

struct Reader {
    probes: Arc<Mutex<Probes>>,
    namer: Box<dyn Fn(Actor) -> Option<Instance> + Send>,
    muted: MutedServices,
    is_wanted: bool,
    news: Sender<News>,
    users: HashMap<u32, User>,
}

impl Reader {
    fn serve(mut self, orders: &Receiver<Actor>) {
        let mut reviewed = Instant::now();
        loop {
            match orders.recv_timeout(REVIEW_PERIOD) {
                Ok(actor) => self.admit(actor),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
            if reviewed.elapsed() >= REVIEW_PERIOD {
                std::mem::take(&mut self.users).into_values().for_each(|user| self.review(user));
                reviewed = Instant::now();
            }
        }
        let removals = Vec::from_iter(self.users.into_values().filter_map(User::release));
        removals.into_iter().for_each(|removal| drop(removal.join()));
    }

    fn may_read(&self, instance: Instance) -> bool {
        self.is_wanted && !self.muted.contains(instance.service())
    }

    fn admit(&mut self, actor: Actor) {
        let mut user = User {
            actor,
            image: processes::image(actor.pid as i32),
            state: None,
            was_allowed: false,
            plans: Vec::new(),
            libraries: Default::default(),
        };
        user.has_new_libraries();
        self.examine(user);
    }

    fn examine(&mut self, mut user: User) {
        let actor = user.actor;
        if let Some(instance) = (self.namer)(actor) {
            user.was_allowed = self.may_read(instance);
            let outcome = if user.was_allowed { self.read(&mut user) } else { Err("is turned off".into()) };
            let text = outcome.map_or_else(|why| format!("not read, as that {why}"), |it| format!("read, in {it}"));
            user.state = Some(State { instance, is_read: !user.plans.is_empty(), text: evidence::state(&text) });
            _ = self.news.send((actor.pid, user.state));
        }
        self.users.insert(actor.pid, user);
    }

    /// Gives its libraries.
    fn read(&self, user: &mut User) -> Result<String, String> {
        let pid = user.actor.pid;
        let attach = |plan: TlsPlan| {
            // The rules were asked about the program that it ran before.
            (!user.has_gone()).then_some(()).ok_or(Error::Lacks("a process that lasts"))?;
            let plan = user.plans.iter().fold(plan, |plan, (earlier, _)| plan.beyond(earlier));
            let (libraries, uprobes) = (plan.libraries.clone(), self.probes.lock().read_tls(&plan)?);
            user.plans.push((plan, Box::new(uprobes)));
            Ok(libraries)
        };
        let outcome = match self.users.values().filter(|user| !user.plans.is_empty()).count() {
            PROCESSES_MAX.. => Err(format!("is limited to {PROCESSES_MAX} processes")),
            _ => TlsPlan::of(pid).and_then(attach).map_err(|cause| cause.to_string()),
        };
        if let Some(why) = outcome.as_ref().err().filter(|_| !user.has_gone()) {
            tracing::info!("in process {pid}, reading TLS {why}");
        }
        outcome
    }

    /// One that is let go is ordered again when it next uses TLS.
    fn review(&mut self, mut user: User) {
        let (pid, instance) = (user.actor.pid, (!user.has_gone()).then(|| (self.namer)(user.actor)).flatten());
        match user.state.as_mut().zip(instance) {
            Some((state, instance)) if user.was_allowed == self.may_read(instance) => {
                if std::mem::replace(&mut state.instance, instance) != instance {
                    _ = self.news.send((pid, user.state));
                }
                if user.has_new_libraries() {
                    return self.examine(user);
                }
                self.users.insert(pid, user);
            }
            _ => {
                self.probes.lock().forget_tls(pid);
                _ = self.news.send((pid, None));
                user.release();
            }
        }
    }
}

impl User {
    /// Since the last time.
    fn has_new_libraries(&mut self) -> bool {
        let size = Process::new(self.actor.pid as i32).and_then(|it| it.status()).ok().and_then(|status| status.vmlib);
        std::mem::replace(&mut self.libraries.0, size) != size
            && std::mem::replace(&mut self.libraries.1, TlsPlan::files_of(self.actor.pid)) != self.libraries.1
    }

    /// Removes its uprobes, beside those of others.
    fn release(self) -> Option<JoinHandle<()>> {
        (!self.plans.is_empty())
            .then(|| std::thread::Builder::new().name("uprobes".into()).spawn(|| drop(self)).ok())?
    }

    fn has_gone(&self) -> bool {
        !processes::runs(self.actor.pid as i32, self.image)
    }
}
