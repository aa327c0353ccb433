//! Has the probes read the TLS of each process that is seen to use it. Reading a program and removing a uprobe are
//! slow, so they have a thread.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use parking_lot::Mutex;
use reqpath_probe::{Probes, TlsPlan};
use reqpath_records::{Instance, Name};

use super::{evidence, processes};
use crate::Rules;
use crate::observed::Plaintexts;

/// How soon a process that has ended, or begun another program, is let go.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// At a hit the kernel goes through all processes that are probed at that place, such as each of PostgreSQL's.
const PROCESSES_MAX: usize = 256;

/// A process's libraries, or why it is not read. `None` once it has gone.
type News = (u32, Option<Result<String, String>>);

pub(super) struct TlsReading {
    /// Unless reading is turned off.
    orders: Option<Sender<u32>>,
    news: Receiver<News>,
    thread: Option<JoinHandle<()>>,
    rules: Rules,
    /// Whose each process is, and what is said of it.
    states: HashMap<u32, (Instance, Option<Name>)>,
}

impl TlsReading {
    pub fn start(probes: Arc<Mutex<Probes>>, rules: Rules, is_wanted: bool) -> io::Result<Self> {
        let ((orders, taken), (told, news)) = (channel(), channel());
        // Plain text must not reach a disk in a crash either. And uprobes hold descriptors.
        let is_wanted = is_wanted && setrlimit(Resource::RLIMIT_CORE, 0, 0).is_ok();
        _ = getrlimit(Resource::RLIMIT_NOFILE).and_then(|(_, most)| setrlimit(Resource::RLIMIT_NOFILE, most, most));
        let thread = Some(std::thread::Builder::new().name("tls".into()).spawn(move || serve(&taken, &told, &probes))?);
        Ok(TlsReading { orders: is_wanted.then_some(orders), news, thread, rules, states: HashMap::default() })
    }

    /// Orders the processes that are new, and tells of those that are read by now.
    pub fn update(&mut self, plaintexts: &mut Plaintexts) {
        for (pid, instance) in plaintexts.users.drain() {
            self.states.entry(pid).or_insert_with(|| {
                let is_ordered = !self.rules.mutes(instance.service())
                    && self.orders.as_ref().is_some_and(|it| it.send(pid).is_ok());
                (instance, (!is_ordered).then(|| "not read, as that is turned off".into()))
            });
        }
        for (pid, outcome) in self.news.try_iter() {
            let Some(outcome) = outcome else {
                self.states.remove(&pid);
                plaintexts.readers.remove(&pid);
                continue;
            };
            plaintexts.readers.extend(outcome.is_ok().then_some(pid));
            let text = outcome.map_or_else(|why| format!("not read, as that {why}"), |it| format!("read, in {it}"));
            self.states.entry(pid).and_modify(|(_, state)| *state = Some(evidence::state(&text)));
        }
    }

    /// An instance counts as read only if all of its processes are.
    pub fn states(&self) -> HashMap<Instance, Name> {
        let mut states = Vec::from_iter(self.states.values().filter_map(|&(instance, state)| Some((instance, state?))));
        states.sort_by_key(|(_, state)| state.as_str().starts_with("not"));
        states.into_iter().collect()
    }
}

/// An agent that ended with its uprobes in place would wait for the kernel to remove them one by one.
impl Drop for TlsReading {
    fn drop(&mut self) {
        self.orders = None;
        drop(self.thread.take().map(JoinHandle::join));
    }
}

fn remove(uprobes: impl Send + 'static) -> io::Result<JoinHandle<()>> {
    std::thread::Builder::new().name("uprobes".into()).spawn(|| drop(uprobes))
}

fn serve(orders: &Receiver<u32>, news: &Sender<News>, probes: &Mutex<Probes>) {
    let (mut known, mut reviewed) = (HashMap::default(), Instant::now());
    loop {
        match orders.recv_timeout(REVIEW_PERIOD) {
            Ok(pid) => {
                let image = processes::image(pid as i32);
                let read = |plan: TlsPlan| Ok((plan.libraries.clone(), probes.lock().read_tls(&plan)?));
                let outcome = match known.values().filter(|(_, uprobes): &&(_, Option<_>)| uprobes.is_some()).count() {
                    PROCESSES_MAX.. => Err(format!("is limited to {PROCESSES_MAX} processes")),
                    _ => TlsPlan::of(pid).and_then(read).map_err(|cause| cause.to_string()),
                };
                if let Some(why) = outcome.as_ref().err().filter(|_| processes::image(pid as i32).is_some()) {
                    tracing::info!("in process {pid}, reading TLS {why}");
                }
                drop(news.send((
                    pid,
                    Some(outcome.as_ref().map(|(libraries, _)| libraries.clone()).map_err(String::clone)),
                )));
                known.insert(pid, (image, outcome.ok()));
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => {
                let removals = Vec::from_iter(known.into_values().filter_map(|(_, uprobes)| remove(uprobes?).ok()));
                return removals.into_iter().for_each(|removal| drop(removal.join()));
            }
        }
        if reviewed.elapsed() >= REVIEW_PERIOD {
            let has_gone = |pid: u32, image: &Option<_>| image.is_none() || processes::image(pid as i32) != *image;
            for (pid, (_, uprobes)) in known.extract_if(|pid, (image, _)| has_gone(*pid, image)) {
                probes.lock().forget_tls(pid);
                drop(news.send((pid, None)));
                drop(uprobes.map(remove));
            }
            reviewed = Instant::now();
        }
    }
}
