//! The holes in all hosts' coverage, indexed by what those hosts run. A look-up costs the same in any size of fleet.

use reqpath_records::Name;
use rustc_hash::FxHashMap;

/// A period of cluster time for which a host does not vouch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Hole {
    pub host: Name,
    pub why: Why,
    pub from_ns: i64,
    pub until_ns: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Why {
    /// It has just fallen silent, and can still report before a deadline.
    Quiet,
    /// It is seconds late, or silent.
    Behind,
    /// It has been silent for so long that it is probably dead.
    GivenUp,
    /// Its agent has stopped, and may be restarting.
    Stopped,
    Paused,
    Missing,
    /// One of several agents under its name is silent.
    ClashingAgent,
    Lost,
    /// It has a backlog that deadlines wait for.
    Awaited,
}

/// A set of hosts, by what their own records show them to do.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Hosts {
    All,
    Running(Name),
    /// Too little has been seen of them to tell.
    Unfamiliar,
    /// They have been heard for a while and had no span, as a standby has none.
    Idle,
    /// They run a service that has served nothing, and may be waiting for its first connection.
    NotServing,
}

/// Each list is in order of start, and has only the holes that end after all that began before them.
#[derive(Clone, Default)]
pub(crate) struct Holes(FxHashMap<(Hosts, Why), Vec<Hole>>);

impl Hole {
    pub fn overlaps(&self, from_ns: i64, until_ns: i64) -> bool {
        self.from_ns <= until_ns && from_ns <= self.until_ns
    }
}

impl Holes {
    pub(super) fn add(&mut self, hosts: Hosts, hole: Hole) {
        let holes = self.0.entry((hosts, hole.why)).or_default();
        let later = holes.partition_point(|it| it.from_ns <= hole.from_ns);
        if holes[..later].last().is_none_or(|last| last.until_ns < hole.until_ns) {
            let inside = holes[later..].partition_point(|it| it.until_ns <= hole.until_ns);
            holes.splice(later..later + inside, [hole]);
        }
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(Why) -> bool) {
        self.0.retain(|&(_, why), _| is_kept(why));
    }

    /// One that overlaps the period, if any does.
    pub fn find(&self, hosts: Hosts, why: Why, from_ns: i64, until_ns: i64) -> Option<Hole> {
        let holes = self.0.get(&(hosts, why))?;
        let begun = &holes[..holes.partition_point(|hole| hole.from_ns <= until_ns)];
        begun.last().copied().filter(|hole| from_ns <= hole.until_ns)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_index_finds_a_hole_exactly_when_a_scan_does() {
        let random = &mut SmallRng::seed_from_u64(1);
        let (mut index, mut all) = (Holes::default(), Vec::new());
        for _ in 0..200 {
            let from_ns = random.random_range(0..3000);
            let until_ns = from_ns + random.random_range(0..40);
            all.push(Hole { host: "host".into(), why: Why::Lost, from_ns, until_ns });
            index.add(Hosts::All, all[all.len() - 1]);
        }
        for from_ns in -10..3050 {
            let until_ns = from_ns + random.random_range(0..5);
            let found = index.find(Hosts::All, Why::Lost, from_ns, until_ns);
            let is_there = all.iter().any(|hole| hole.overlaps(from_ns, until_ns));
            assert_eq!(found.map(|hole| hole.overlaps(from_ns, until_ns)), is_there.then_some(true));
        }
    }
}
