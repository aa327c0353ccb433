//! Answers the probes when a walk through a heap has met a class that they do not know.

use std::collections::BTreeMap;
use std::sync::Arc;

use aya::maps::{HashMap, MapData, RingBuf};
use parking_lot::Mutex;

use crate::abi::{Class, Question};
use crate::runtimes::objects::Describe;

/// In one call, so that a process whose stacks are full of stale words holds up no other work.
const ANSWERS_MAX: usize = 256;

/// By [`Class::key`].
type Answers = HashMap<MapData, u64, Class>;

pub struct Classes {
    maps: Mutex<(RingBuf<MapData>, Answers)>,
    heaps: Mutex<Heaps>,
}

#[derive(Default)]
struct Heaps {
    /// By serial number, each with its process.
    describers: BTreeMap<u64, (u32, Arc<dyn Describe>)>,
    last_serial: u64,
}

impl Classes {
    pub(crate) fn new(questions: RingBuf<MapData>, answers: Answers) -> Self {
        Classes { maps: Mutex::new((questions, answers)), heaps: Mutex::default() }
    }

    /// Gives the heap's serial number. A process keeps its own, and so what is known of its classes, until it is forgotten.
    pub(crate) fn adopt(&self, pid: u32, describer: Arc<dyn Describe>) -> u64 {
        let heaps = &mut *self.heaps.lock();
        let known = heaps.describers.iter().find(|(_, (owner, _))| *owner == pid).map(|(serial, _)| *serial);
        heaps.last_serial += 1;
        let serial = known.unwrap_or(heaps.last_serial);
        heaps.describers.insert(serial, (pid, describer));
        serial
    }

    pub(crate) fn forget(&self, pid: u32) {
        self.heaps.lock().describers.retain(|_, (owner, _)| *owner != pid);
    }

    /// Whether no process is followed through its heap.
    pub fn is_empty(&self) -> bool {
        self.heaps.lock().describers.is_empty()
    }

    /// Says whether anything had been asked. It reads the processes' memory, which may have to be paged in.
    pub fn answer(&self) -> bool {
        let (questions, answers) = &mut *self.maps.lock();
        let mut next = || questions.next().map(|record| parse(&record));
        let asked = Vec::from_iter(std::iter::from_fn(&mut next).take(ANSWERS_MAX));
        for Question { key: key @ [serial, class], asked_s } in asked.iter().copied() {
            let Some((_, describer)) = self.heaps.lock().describers.get(&serial).cloned() else { continue };
            let class = describer.describe(class).unwrap_or_default();
            drop(answers.insert(Class::key(key), Class { asked_s: asked_s as u32, ..class }, 0));
        }
        !asked.is_empty()
    }
}

fn parse(record: &[u8]) -> Question {
    let [serial, class, asked_s] = std::array::from_fn(|index| u64::from_ne_bytes(record.as_chunks().0[index]));
    Question { key: [serial, class], asked_s }
}
