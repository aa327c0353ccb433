//! Has the probes follow the runtime of each process that both serves and calls. Reading a program and removing a
//! uprobe are slow, so they have a thread.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use reqpath_probe::{Plan, Probes, Runtime, Traits};

use super::processes::{self, Image};
use crate::observed::Relay;

/// How soon a process that has ended, or begun another program, is let go.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// In a second. Each costs its process about a microsecond.
const SPAWNS_MAX: u32 = 150_000;

pub(super) enum Order {
    Follow(Traits),
    Mute,
    Release,
}

#[derive(Clone, Default)]
struct State {
    traits: Traits,
    /// Why its runtime is not followed.
    hindrance: Option<String>,
}

pub(super) struct Runtimes {
    pub orders: Sender<(u32, Order)>,
    states: Arc<Mutex<HashMap<u32, State>>>,
}

impl Runtimes {
    pub fn start(probes: Arc<Mutex<Probes>>) -> io::Result<Self> {
        let ((orders, taken), states) = (channel(), Arc::default());
        let runtimes = Runtimes { orders, states: Arc::clone(&states) };
        std::thread::Builder::new().name("runtimes".into()).spawn(move || serve(&taken, &probes, &states))?;
        Ok(runtimes)
    }

    /// Says why its runtime cannot be followed, once that is known.
    pub fn follow(&self, &Relay { pid, traits, spawns, .. }: &Relay) -> Option<String> {
        let mut states = self.states.lock();
        if states.get(&pid).is_none_or(|state| state.traits != traits && state.hindrance.is_none()) {
            states.insert(pid, State { traits, hindrance: None });
            drop(self.orders.send((pid, Order::Follow(traits))));
        }
        if spawns > SPAWNS_MAX {
            drop(self.orders.send((pid, Order::Release)));
        }
        states[&pid].hindrance.clone()
    }
}

fn serve(orders: &Receiver<(u32, Order)>, probes: &Mutex<Probes>, states: &Mutex<HashMap<u32, State>>) {
    let mut images: HashMap<u32, Option<Image>> = HashMap::default();
    let mut plans: HashMap<u32, Plan> = HashMap::default();
    let mut reviewed = std::time::Instant::now();
    loop {
        match orders.recv_timeout(REVIEW_PERIOD) {
            Ok((pid, order)) => {
                images.entry(pid).or_insert_with(|| processes::image(pid as i32));
                if let Err(hindrance) = obey(pid, order, probes, &mut plans) {
                    tracing::warn!("in process {pid}, {hindrance}");
                    states.lock().entry(pid).or_default().hindrance = Some(hindrance);
                }
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        if reviewed.elapsed() >= REVIEW_PERIOD {
            for (pid, _) in images.extract_if(|pid, image| image.is_none() || processes::image(*pid as i32) != *image) {
                let uprobes = probes.lock().forget(pid);
                states.lock().remove(&pid);
                plans.remove(&pid);
                drop(uprobes);
            }
            reviewed = std::time::Instant::now();
        }
    }
}

fn obey(pid: u32, order: Order, probes: &Mutex<Probes>, plans: &mut HashMap<u32, Plan>) -> Result<(), String> {
    let traits = match order {
        Order::Follow(traits) => traits,
        Order::Mute => return probes.lock().mute(pid).map_err(|cause| format!("turning the probes off {cause}")),
        Order::Release => {
            let _uprobes = probes.lock().forget(pid);
            return Err("following so many tasks would slow it".into());
        }
    };
    let Some((runtime, plan)) = Runtime::of(pid, traits) else { return Ok(()) };
    let follow = |plan| {
        if plans.get(&pid) != Some(&plan) {
            probes.lock().follow(&plan)?;
            plans.insert(pid, plan);
        }
        Ok(())
    };
    plan.and_then(follow).map_err(|cause| format!("following {runtime:?} {cause}"))
}
