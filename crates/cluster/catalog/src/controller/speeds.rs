//! Learns what each node's cores get done, against the other nodes'.
//!
//! Every large trace passes through every seat, so all go at the pace of the slowest. That one is then busy, and the
//! others are as much less busy as they are faster. This holds in a backlog too, when lags no longer tell seats apart.

use std::collections::BTreeMap;

use reqpath_platform::NodeId;
use reqpath_records::{SECOND_NS, Seat};

use super::spread::CORE;
use crate::{Seated, State};

/// Pulses tell of the last two seconds, and a seat that has just taken hosts over is busy catching up.
const BLIND_NS: i64 = 3 * SECOND_NS;
const OBSERVED_NS: i64 = 4 * SECOND_NS;
/// In percent. Where neither a seat nor the others are this busy, nobody waits for anybody.
const STRAINED: f64 = 70.0;
/// A seat with few cores can be that busy by chance. One that is less far behind, or gains this much, holds nobody up.
const LAG_NS_MIN: i64 = 3 * SECOND_NS / 2;
const GAINED_NS_MAX: i64 = SECOND_NS / 2;
/// Seats of equal machines differ by less.
const UNEVEN_RATIO: f64 = 1.5;
/// The most that one look changes a speed by. A seat that works off a queue seems slower than it is.
const STEP_FACTOR: f64 = 2.5;
/// A node that has had time to spare for a whole look may have recovered.
const RECOVERY: (f64, f64) = (40.0, 1.1);
/// A node that is still the busiest with so little work is slowed by its sectors, and by what every node must do.
const SPEED_MIN: f64 = 0.125;

/// Its times are uptime.
#[derive(Default)]
pub(super) struct Speeds {
    /// Of those that are slower than the others, as a share of that. It outlasts a node's seat.
    speeds: BTreeMap<NodeId, f64>,
    /// The catalog's counts of views and moves, and the time from which pulses are summed.
    since: Option<((u64, u64), i64)>,
    sums: BTreeMap<Seat, Sums>,
}

#[derive(Default)]
struct Sums {
    looks: f64,
    strain: f64,
    /// At the first look and at the last.
    lags_ns: Option<(i64, i64)>,
}

#[derive(Default)]
pub(super) struct Finding {
    /// Some seats wait for others, so work should move now.
    pub is_uneven: bool,
    /// No smaller share would help it.
    pub hopeless: Option<NodeId>,
}

struct Observation {
    node: NodeId,
    strain: f64,
    stays_behind: bool,
    cost_per_core: f64,
}

impl Speeds {
    pub fn capacity(&self, node: NodeId, cores: u32) -> u64 {
        (CORE as f64 * f64::from(cores.max(1)) * self.speeds.get(&node).unwrap_or(&1.0)) as u64
    }

    pub fn observe(&mut self, state: &State) -> Finding {
        let (counts, now_ns) = ((state.roster.view().number, state.groups.changes()), state.now.uptime_ns);
        let since_ns = match self.since {
            Some((seen, since_ns)) if seen == counts => since_ns,
            _ => self.begin(counts, now_ns + BLIND_NS),
        };
        if now_ns < since_ns {
            return Finding::default();
        }
        for (seat, Seated { standing, .. }) in state.roster.seated() {
            let sums = self.sums.entry(seat).or_default();
            sums.looks += 1.0;
            sums.strain += f64::from(standing.strain_percent);
            let lag_ns = state.now.time_ns.saturating_sub(standing.linked_ns).max(standing.main.delay_ns);
            sums.lags_ns.get_or_insert((lag_ns, lag_ns)).1 = lag_ns;
        }
        if now_ns - since_ns < OBSERVED_NS {
            return Finding::default();
        }
        let finding = self.judge(state);
        self.begin(counts, now_ns);
        finding
    }

    fn begin(&mut self, counts: (u64, u64), since_ns: i64) -> i64 {
        (self.since, self.sums) = (Some((counts, since_ns)), BTreeMap::new());
        since_ns
    }

    fn judge(&mut self, state: &State) -> Finding {
        self.speeds.retain(|node, _| state.roster.nodes().contains_key(node));
        let (seats, mut finding) = (self.observations(state), Finding::default());
        for seat in &seats {
            let others = || seats.iter().filter(|other| other.node != seat.node);
            let usual = median(others().map(|it| it.strain)).zip(median(others().map(|it| it.cost_per_core)));
            let Some((usual_strain, usual_cost)) = usual.filter(|&(_, cost)| cost > 0.0) else { continue };
            let (ratio, speed) = (seat.strain / usual_strain.max(1.0), self.speeds.entry(seat.node).or_insert(1.0));
            let is_slow = ratio > UNEVEN_RATIO && seat.stays_behind;
            let is_underused = ratio < 1.0 / UNEVEN_RATIO && (*speed < 1.0 || seat.stays_behind);
            if seat.strain.max(usual_strain) >= STRAINED && (is_slow || is_underused) {
                let is_hopeless = is_slow && *speed <= SPEED_MIN && seats.len() >= 3 && state.has_backlog();
                finding = Finding { is_uneven: true, hopeless: finding.hopeless.or(is_hopeless.then_some(seat.node)) };
                // By the work that it has, so that a move which could not be made is not counted twice.
                let measured = seat.cost_per_core / usual_cost / ratio.max(f64::MIN_POSITIVE);
                let (least, most) = if is_slow { (1.0 / STEP_FACTOR, 1.0) } else { (RECOVERY.1, STEP_FACTOR) };
                *speed = measured.clamp(*speed * least, *speed * most).clamp(SPEED_MIN, 1.0);
            } else if seat.strain < RECOVERY.0 {
                *speed = (*speed * RECOVERY.1).min(1.0);
            }
        }
        finding
    }

    /// None while hosts are on their way.
    fn observations(&self, state: &State) -> Vec<Observation> {
        let mut costs = BTreeMap::<Seat, f64>::new();
        for (_, holding) in state.groups.iter() {
            if holding.heir.is_some() {
                return Vec::new();
            }
            *costs.entry(holding.owner).or_default() += f64::from(holding.cost.millionths);
        }
        let observation = |(seat, sums): (&Seat, &Sums)| {
            let node = state.roster.worker(*seat)?.node;
            let cores = state.roster.nodes().get(&node).filter(|it| !it.draining)?.cores.max(1);
            let cost_per_core = costs.get(seat).unwrap_or(&0.0) / f64::from(cores);
            let stays_behind = sums.lags_ns.is_some_and(|(first_ns, ns)| ns > LAG_NS_MIN.max(first_ns - GAINED_NS_MAX));
            Some(Observation { node, strain: sums.strain / sums.looks, stays_behind, cost_per_core })
        };
        self.sums.iter().filter_map(observation).collect()
    }
}

fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}
