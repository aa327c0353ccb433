//! When a host's capture missed traffic, by the periods that its traces are marked by. Answers warn by these, for as long
//! as the host has a host state.

use reqpath_records::status::LostTime;
use reqpath_records::{Lapse, Uncovered};
use serde::{Deserialize, Serialize};

const PERIODS_MAX: usize = 64;
/// These stay exact, so that the present keeps its all-clear.
const LATEST_SPARED: usize = 16;

/// In cluster time, in order and apart.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CaptureLosses(Vec<LostTime>);

impl CaptureLosses {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn periods(&self) -> &[LostTime] {
        &self.0
    }

    /// A period may be told many times. One process's doubts are left out: they mark its traces, and cost none.
    pub fn hear(&mut self, uncovered: &[Uncovered]) {
        let is_lost = |it: &&Uncovered| it.is_declared && it.lapse == Lapse::Dropped && it.instance.is_none();
        for period in uncovered.iter().filter(is_lost) {
            let offset_ns = period.anchor.map_or(0, |anchor| anchor.offset_ns);
            let [from_ns, until_ns] = [period.from_ns, period.until_ns].map(|ns| ns.saturating_sub(offset_ns));
            self.note(LostTime { from_ns, until_ns, lost_ns: until_ns.saturating_sub(from_ns) });
        }
    }

    fn note(&mut self, mut new: LostTime) {
        let first = self.0.partition_point(|it| it.until_ns < new.from_ns);
        let last = self.0.partition_point(|it| it.from_ns <= new.until_ns);
        self.0.drain(first..last).for_each(|met| new = join(new, met));
        self.0.insert(first, new);
        if self.0.len() > PERIODS_MAX {
            let apart_ns = |&at: &usize| self.0[at].from_ns.saturating_sub(self.0[at - 1].until_ns);
            let at = (1..self.0.len() - LATEST_SPARED).min_by_key(apart_ns).expect("there are more than are spared");
            self.0[at - 1] = join(self.0[at - 1], self.0[at]);
            self.0.remove(at);
        }
    }
}

/// Where they overlap, the sum may count a time twice, which errs towards a warning.
fn join(one: LostTime, other: LostTime) -> LostTime {
    let (from_ns, until_ns) = (one.from_ns.min(other.from_ns), one.until_ns.max(other.until_ns));
    LostTime {
        from_ns,
        until_ns,
        lost_ns: one.lost_ns.saturating_add(other.lost_ns).min(until_ns.saturating_sub(from_ns)),
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use reqpath_records::{ClockAnchor, MILLISECOND_NS, SECOND_NS};

    use super::*;

    #[test]
    fn no_loss_is_forgotten_misdated_or_overstated_however_many_follow() {
        let first_seed = std::env::var("FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
        for seed in first_seed..first_seed + 50 {
            let (random, mut losses) = (&mut SmallRng::seed_from_u64(seed), CaptureLosses::default());
            let (mut truth, mut now_ns, mut offset_ns) = (Vec::new(), 0, 0);
            for _ in 0..random.random_range(1..500) {
                now_ns += [1, 60, 3600, 86_400][random.random_range(0..4)] * SECOND_NS;
                offset_ns += if random.random_bool(0.1) { random.random_range(-3600..3600) * SECOND_NS } else { 0 };
                let from_ns = now_ns;
                now_ns += random.random_range(1..20_000) * MILLISECOND_NS;
                let anchor = Some(ClockAnchor { offset_ns, uncertainty_ns: 1 });
                let period = Uncovered { anchor, ..Uncovered::declared(from_ns + offset_ns, now_ns + offset_ns) };
                (0..random.random_range(1..4)).for_each(|_| losses.hear(&[period]));
                truth.push(LostTime { from_ns, until_ns: now_ns, lost_ns: now_ns - from_ns });
            }
            let told = losses.periods();
            let is_within = |lost: &LostTime, it: &LostTime| it.from_ns <= lost.from_ns && lost.until_ns <= it.until_ns;
            assert!(truth.iter().all(|lost| told.iter().any(|it| is_within(lost, it))), "seed {seed}");
            let lost_within_ns =
                |it| truth.iter().filter(|lost| is_within(lost, it)).map(|lost| lost.lost_ns).sum::<i64>();
            assert!(told.iter().all(|it| it.lost_ns == lost_within_ns(it)), "seed {seed}");
            assert!(told.len() <= PERIODS_MAX && told.ends_with(&truth[truth.len().saturating_sub(LATEST_SPARED)..]));
        }
    }
}
