//! A clock that begins at the wall clock's time and never steps.
//!
//! The kernel stamps packets with the wall clock. That runs at the same rate as the time since boot, so the
//! difference between the two changes only when someone sets the wall clock, and can be taken out again.

use std::time::Duration;

use nix::time::{ClockId, clock_getres, clock_gettime};
use reqpath_records::Name;

/// A smaller change may be only the error of reading two clocks in turn.
const NOISE_NS: i64 = 20_000;

fn read_ns(clock: ClockId) -> i64 {
    Duration::from(clock_gettime(clock).expect("Linux has this clock")).as_nanos() as i64
}

/// The CPU time of the calling thread.
pub(super) fn thread_time() -> Duration {
    Duration::from_nanos(read_ns(ClockId::CLOCK_THREAD_CPUTIME_ID) as u64)
}

/// The step in which the kernel's timers count.
pub(super) fn tick_ns() -> i64 {
    Duration::from(clock_getres(ClockId::CLOCK_MONOTONIC_COARSE).expect("Linux has this clock")).as_nanos() as i64
}

fn wall_minus_boot_ns() -> i64 {
    let reading = || {
        let before_ns = read_ns(ClockId::CLOCK_BOOTTIME);
        let wall_ns = read_ns(ClockId::CLOCK_REALTIME);
        (read_ns(ClockId::CLOCK_BOOTTIME) - before_ns, wall_ns - before_ns)
    };
    [reading(), reading(), reading()].into_iter().min().expect("there are three").1
}

#[derive(Clone, Copy)]
pub struct SteadyClock {
    boot_ns: i64,
}

impl SteadyClock {
    pub fn start() -> Self {
        SteadyClock { boot_ns: wall_minus_boot_ns() }
    }

    pub fn now_ns(self) -> i64 {
        self.at_boot_ns(Self::uptime_ns())
    }

    pub fn uptime_ns() -> i64 {
        read_ns(ClockId::CLOCK_BOOTTIME)
    }

    /// The same in all processes that share that uptime. A time namespace can give a container another.
    pub fn boot_id() -> Option<u64> {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let offsets = std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
        Some(Name::new(&(boot + &offsets)).stable_hash())
    }

    /// What it shows when the machine has been up for so long, by `CLOCK_BOOTTIME`.
    pub fn at_boot_ns(self, uptime_ns: i64) -> i64 {
        self.boot_ns + uptime_ns
    }

    /// How far the wall clock has been set since the start.
    pub(super) fn wall_lead_ns(self) -> i64 {
        wall_minus_boot_ns() - self.boot_ns
    }
}

/// Moves packets' times from the wall clock to the steady one.
#[derive(Default)]
pub(super) struct Restamper {
    lead_ns: i64,
    /// The lead before the last step, and when that step was noticed. No later packet bears the old time.
    earlier_lead_ns: i64,
    stepped_by_ns: i64,
    latest_ns: i64,
    now_ns: i64,
}

impl Restamper {
    /// Call it once a block is ready and before reading it. Says whether the wall clock has stepped.
    pub fn observe(&mut self, wall_lead_ns: i64, now_ns: i64) -> bool {
        let stepped = (wall_lead_ns - self.lead_ns).abs() > NOISE_NS;
        if stepped {
            self.earlier_lead_ns = std::mem::replace(&mut self.lead_ns, wall_lead_ns);
            self.stepped_by_ns = now_ns;
        }
        self.now_ns = now_ns;
        stepped
    }

    /// Every packet before this time has been read.
    pub fn caught_up(&mut self, until_ns: i64) {
        self.latest_ns = self.latest_ns.max(until_ns);
    }

    pub fn latest_ns(&self) -> i64 {
        self.latest_ns
    }

    pub fn restamp(&mut self, wall_ns: i64) -> i64 {
        let (old_ns, new_ns) = (wall_ns - self.earlier_lead_ns, wall_ns - self.lead_ns);
        // Packets come nearly in order, so of the two readings the true one lies between the last packet and now.
        let misfit_ns = |time_ns: i64| (self.latest_ns - time_ns).max(time_ns - self.now_ns).max(0);
        let is_old = old_ns.max(self.latest_ns) < self.stepped_by_ns && misfit_ns(old_ns) <= misfit_ns(new_ns);
        let time_ns = if is_old { old_ns } else { new_ns }.min(self.now_ns);
        self.latest_ns = self.latest_ns.max(time_ns);
        time_ns
    }
}

#[cfg(test)]
mod tests {
    use reqpath_records::{MILLISECOND_NS, SECOND_NS};

    use super::*;

    #[test]
    fn a_step_in_the_middle_of_a_block_moves_no_packet() {
        for step_ns in [-3600 * SECOND_NS, -200 * MILLISECOND_NS, 200 * MILLISECOND_NS, 3600 * SECOND_NS] {
            let true_ns = |index: i64| 5000 * SECOND_NS + index * MILLISECOND_NS;
            let mut restamper = Restamper::default();
            for block in 0..4 {
                let lead_ns = |index| if index >= 30 { step_ns } else { 0 };
                assert_eq!(restamper.observe(lead_ns(block * 20 + 20), true_ns(block * 20 + 20)), block == 1);
                for index in block * 20..block * 20 + 20 {
                    assert_eq!(restamper.restamp(true_ns(index) + lead_ns(index)), true_ns(index));
                }
            }
        }
    }
}
