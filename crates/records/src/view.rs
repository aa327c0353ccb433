//! Who works in a cluster, and where the two sides of each call meet.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::Name;

/// Workers are given in turn, so one is used again only after about this many others.
pub const WORKERS: usize = 1024;
/// Calls fall into join partitions by their sequence numbers.
pub const JOIN_PARTITIONS: usize = 4096;

/// One node's lease among the workers. All that it holds in memory is lost with the worker, and nothing else is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WorkerId(pub u16);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerIds([u64; WORKERS / 64]);

impl WorkerIds {
    #[inline]
    pub fn contains(&self, WorkerId(worker_id): WorkerId) -> bool {
        self.0.get(usize::from(worker_id / 64)).is_some_and(|word| word >> (worker_id % 64) & 1 == 1)
    }

    #[inline]
    pub fn insert(&mut self, WorkerId(worker_id): WorkerId) {
        self.0[usize::from(worker_id / 64)] |= 1 << (worker_id % 64);
    }

    pub fn is_within(&self, others: &WorkerIds) -> bool {
        self.0.iter().zip(others.0).all(|(own, others)| own & !others == 0)
    }

    pub fn iter(&self) -> impl Iterator<Item = WorkerId> {
        let words = (0..).zip(self.0).filter(|&(_, word)| word != 0);
        words.flat_map(|(index, word)| {
            (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| WorkerId(64 * index + bit))
        })
    }
}

impl FromIterator<WorkerId> for WorkerIds {
    fn from_iter<All: IntoIterator<Item = WorkerId>>(workers: All) -> Self {
        let mut all = WorkerIds::default();
        workers.into_iter().for_each(|worker_id| all.insert(worker_id));
        all
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub number: u64,
    #[serde(rename = "seats")]
    pub workers: WorkerIds,
    /// By join partition: the worker that joins its calls, and the view since which it has.
    pub joiners: Vec<WorkerId>,
    pub joins_since: Vec<u64>,
}

impl View {
    /// Before the first view, one worker does everything.
    pub fn alone(worker_id: WorkerId) -> Self {
        View {
            number: 0,
            workers: [worker_id].into_iter().collect(),
            joiners: vec![worker_id; JOIN_PARTITIONS],
            joins_since: vec![0; JOIN_PARTITIONS],
        }
    }

    /// The view after this one, in which these join partitions have moved.
    pub fn next(&self, workers: WorkerIds, moves: impl IntoIterator<Item = (usize, WorkerId)>) -> Self {
        let mut next = View { number: self.number + 1, workers, ..self.clone() };
        for (join_partition, worker_id) in moves {
            (next.joiners[join_partition], next.joins_since[join_partition]) = (worker_id, next.number);
        }
        next
    }
}

/// A host whose agent has made contact. Times are cluster time.
#[derive(Clone, Debug, PartialEq)]
pub struct KnownHost {
    pub name: Name,
    /// Nothing that it captured is older.
    pub since_ns: i64,
    /// When its agent stopped or it was retired, unless it has come back.
    pub gone_ns: Option<i64>,
    /// Each with when the host got it and lost it.
    pub addresses: Vec<(IpAddr, i64, i64)>,
}
