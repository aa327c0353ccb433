//! Finds the clocks that jumped within a file, and when.
//!
//! The calls between two hosts then give two offsets, and say nothing of whose clock it was. It is the host that has most
//! such neighbours. Between two alone, it is the one whose times do not run on from the first offset's calls to the second's.

use std::collections::BTreeMap;

use reqpath_assemble::ClockSample;
use reqpath_records::{Name, SECOND_NS};

use crate::host::Period;

/// The assembler follows a smaller jump by itself, and drift does not come to this between two calls.
const JUMP_NS_MIN: i64 = SECOND_NS;
/// Fewer calls with one offset may be chance, or stray times.
const CALLS_MIN: usize = 3;

pub(crate) struct SampledCall {
    pub sample: ClockSample,
    /// On the caller's clock, and on the callee's.
    pub starts_ns: [i64; 2],
    /// The addresses vouch for its two sides' being one call.
    pub is_certain: bool,
}

/// By host and in order: the times on its clock that part its eras.
pub(crate) struct Jumps(BTreeMap<Name, Vec<i64>>);

/// On one host's clock and in order: the first and last call of each offset that it had against another host.
type Stretches = Vec<(i64, i64)>;

impl Jumps {
    pub fn find(calls: &[SampledCall]) -> Self {
        let mut by_hosts: BTreeMap<[Name; 2], Vec<&SampledCall>> = BTreeMap::new();
        let tight = calls.iter().filter(|call| call.sample.uncertainty_ns < JUMP_NS_MIN / 4);
        tight.for_each(|call| by_hosts.entry(call.sample.hosts).or_default().push(call));
        let mut pairs = Vec::from_iter(by_hosts.into_iter().map(|(hosts, calls)| (hosts, stretches(calls))));
        let mut jumps = BTreeMap::new();
        while let Some((host, partings_ns)) = likeliest(&pairs) {
            pairs.retain(|(hosts, _)| !hosts.contains(&host));
            jumps.insert(host, partings_ns);
        }
        Jumps(jumps)
    }

    pub fn has(&self, host: Name) -> bool {
        self.0.contains_key(&host)
    }

    /// Each with a name for its clock.
    pub fn eras(&self, host: Name) -> impl Iterator<Item = (Period, Name)> {
        let partings_ns = self.0.get(&host).into_iter().flatten().copied();
        let periods = [i64::MIN].into_iter().chain(partings_ns.clone()).zip(partings_ns.chain([i64::MAX]));
        periods.map(move |(from_ns, until_ns)| {
            let clock =
                if self.has(host) { Name::new(&format!("{:x} from {from_ns}", host.stable_hash())) } else { host };
            (Period { from_ns, until_ns }, clock)
        })
    }

    pub fn clock_at(&self, host: Name, time_ns: i64) -> Name {
        self.eras(host).find(|(starts, _)| starts.contains(time_ns)).map_or(host, |(_, clock)| clock)
    }
}

/// Of the calls between two hosts: on the caller's clock, and on the callee's.
fn stretches(mut calls: Vec<&SampledCall>) -> [Stretches; 2] {
    calls.sort_unstable_by_key(|call| call.sample.offset_ns);
    let agree = |one: &&SampledCall, next: &&SampledCall| {
        next.sample.offset_ns.saturating_sub(one.sample.offset_ns) < JUMP_NS_MIN
    };
    [0, 1].map(|side| {
        let stretch = |group: &[&SampledCall]| {
            let starts_ns = group.iter().map(|call| call.starts_ns[side]);
            starts_ns.fold((i64::MAX, i64::MIN), |(first_ns, last_ns), ns| (first_ns.min(ns), last_ns.max(ns)))
        };
        let mut all = Vec::from_iter(calls.chunk_by(agree).filter(|group| group.len() >= CALLS_MIN).map(stretch));
        all.sort_unstable();
        all
    })
}

/// Between one stretch and the next. Where a clock that was set back repeats its times, it is their overlap.
fn gaps(stretches: &Stretches) -> impl Iterator<Item = (i64, i64)> {
    stretches.windows(2).map(|pair| (pair[0].1.min(pair[1].0), pair[0].1.max(pair[1].0)))
}

/// For the host's having jumped: its neighbours that saw a jump less those that saw none then, and its gaps' length.
fn evidence(own: &[&Stretches]) -> Option<(isize, u128)> {
    let (jumped, steady): (Vec<&Stretches>, Vec<_>) = own.iter().partition(|stretches| stretches.len() > 1);
    let gaps = || jumped.iter().flat_map(|stretches| gaps(stretches));
    let alibis = steady.into_iter().flatten().filter(|it| gaps().any(|gap| it.0 < gap.0 && gap.1 < it.1)).count();
    let gaps_ns = gaps().map(|(from_ns, until_ns)| u128::from(from_ns.abs_diff(until_ns))).sum();
    (!jumped.is_empty()).then_some((jumped.len() as isize - alibis as isize, gaps_ns))
}

/// With the times that part its eras.
fn likeliest(pairs: &[([Name; 2], [Stretches; 2])]) -> Option<(Name, Vec<i64>)> {
    let mut by_host: BTreeMap<Name, Vec<&Stretches>> = BTreeMap::new();
    for (&host, stretches) in pairs.iter().flat_map(|(hosts, stretches)| hosts.iter().zip(stretches)) {
        by_host.entry(host).or_default().push(stretches);
    }
    let (_, host) = by_host.iter().filter_map(|(&host, own)| Some((evidence(own)?, host))).max()?;
    // A jump that another neighbour saw nothing of is the other host's.
    let own = &by_host[&host];
    let has_alibi = |gap: &(i64, i64)| own.iter().copied().flatten().any(|it| it.0 < gap.0 && gap.1 < it.1);
    let (of_others, of_own): (Vec<_>, Vec<_>) = own.iter().flat_map(|stretches| gaps(stretches)).partition(has_alibi);
    Some((host, partings(if of_own.is_empty() { of_others } else { of_own })))
}

/// Gaps that overlap show one jump.
fn partings(mut gaps: Vec<(i64, i64)>) -> Vec<i64> {
    gaps.sort_unstable();
    gaps.dedup_by(|later, earlier| {
        let overlaps = later.0 <= earlier.1;
        *earlier = if overlaps { (later.0, later.1.min(earlier.1)) } else { *earlier };
        overlaps
    });
    gaps.into_iter().map(|(from_ns, until_ns)| from_ns.midpoint(until_ns)).collect()
}
