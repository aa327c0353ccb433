//! Marks spans with what the kernel says holds their instance back: a quota, a queue for the CPU, memory or disks.
//!
//! The counters are read for a few instances at each report, so their cost does not grow with the host.

use std::path::PathBuf;
use std::sync::LazyLock;

use foldhash::HashMap;
use procfs::process::Process;
use procfs::{FromRead, IoPressure};
use reqpath_records::{Instance, SECOND_NS, Span, Strain, Strains};

use super::control_groups::Mounts;
use super::processes;

const READINGS_APART_NS: i64 = SECOND_NS;
const READINGS_PER_REPORT: usize = 3;
/// Of a pool, a few threads stand for all.
const THREADS_MAX: usize = 4;
/// A reading over a longer time says little of now.
const READING_LIFE_NS: i64 = 15 * SECOND_NS;
/// A process can be moved to another control group.
const GROUPS_LIFE_NS: i64 = 20 * SECOND_NS;
const FORGOTTEN_AFTER_NS: i64 = 600 * SECOND_NS;
/// The threads waited for a processor at least as long as they ran, and this long each time that they woke.
const WAIT_NS_MIN: u64 = 1_000_000;
const THROTTLED_SHARE_MIN: f64 = 0.1;
const PRESSED_SHARE_MIN: f64 = 0.1;
/// The kernel counts a kill before its victim has ended.
const DEATH_WITHIN_NS: i64 = 2 * SECOND_NS;
const KILL_TOLD_FOR_NS: i64 = 30 * SECOND_NS;

#[derive(Default)]
pub(super) struct StrainMeter {
    instances: HashMap<Instance, Watched>,
    /// The host's count, and when it last rose.
    kills: Option<(i64, i64)>,
}

#[derive(Default)]
struct Watched {
    seen_ns: i64,
    /// Those that have lately served its spans.
    threads: Vec<u32>,
    reading: Option<Reading>,
    strains: Strains,
    killed_ns: Option<i64>,
}

/// The kernel's running sums.
#[derive(Default)]
struct Reading {
    at_ns: i64,
    pid: i32,
    groups: Groups,
    groups_found_ns: i64,
    /// By thread: nanoseconds run, nanoseconds waited, and turns.
    threads: Vec<(u32, [u64; 3])>,
    /// The quota's periods, and those of them in which it ran out.
    periods: [u64; 2],
    /// Microseconds in which some task waited for memory, and for I/O.
    pressed_us: [u64; 2],
}

/// The folders of a process's control groups.
#[derive(Clone, Default, PartialEq)]
struct Groups {
    cpu: Option<PathBuf>,
    pressure: Option<PathBuf>,
}

impl StrainMeter {
    /// `eldest` gives an instance's oldest process.
    pub fn add_to(&mut self, spans: &mut [Span], now_ns: i64, eldest: impl Fn(Instance) -> Option<i32>) {
        for run in spans.chunk_by(|one, other| one.instance == other.instance) {
            let (watched, thread) = (self.instances.entry(run[0].instance).or_default(), run[0].thread);
            watched.seen_ns = now_ns;
            if thread != 0 && watched.threads.len() < THREADS_MAX && !watched.threads.contains(&thread) {
                watched.threads.push(thread);
            }
        }
        self.instances.retain(|_, watched| now_ns - watched.seen_ns < FORGOTTEN_AFTER_NS);
        self.look_for_kills(now_ns);
        let mut due = Vec::from_iter(self.instances.iter_mut().filter(|(_, watched)| watched.is_due(now_ns)));
        due.sort_unstable_by_key(|(_, watched)| watched.reading.as_ref().map(|reading| reading.at_ns));
        for (instance, watched) in due.into_iter().take(READINGS_PER_REPORT) {
            watched.read(eldest(*instance).unwrap_or(0), now_ns);
        }
        for run in spans.chunk_by_mut(|one, other| one.instance == other.instance) {
            let strains = self.instances[&run[0].instance].strains(now_ns);
            run.iter_mut().for_each(|span| span.facts.strain |= strains);
        }
    }

    /// A victim's control group is often gone at once. So a kill is the host's count rising as a known process ends.
    fn look_for_kills(&mut self, now_ns: i64) {
        let Some(count) = number_in(&std::fs::read_to_string("/proc/vmstat").unwrap_or_default(), "oom_kill") else {
            return;
        };
        let (known, risen_ns) = self.kills.get_or_insert((count as i64, i64::MIN));
        if std::mem::replace(known, count as i64) != count as i64 {
            *risen_ns = now_ns;
        }
        let is_after_kill = *risen_ns > now_ns - DEATH_WITHIN_NS;
        for watched in self.instances.values_mut() {
            let Some(reading) = watched.reading.as_mut().filter(|reading| reading.pid != 0) else { continue };
            // Ends are noted all the time, so that an earlier exit is not put down to a later kill.
            if !processes::lives(reading.pid) || is_after_kill && has_ended(reading.pid) {
                reading.pid = 0;
                watched.killed_ns = is_after_kill.then_some(now_ns).or(watched.killed_ns);
            }
        }
    }
}

fn has_ended(pid: i32) -> bool {
    !processes::lives(pid) || Process::new(pid).and_then(|process| process.stat()).is_ok_and(|stat| stat.state == 'Z')
}

impl Watched {
    fn is_due(&self, now_ns: i64) -> bool {
        self.reading.as_ref().is_none_or(|it| self.seen_ns > it.at_ns && now_ns - it.at_ns >= READINGS_APART_NS)
    }

    fn strains(&self, now_ns: i64) -> Strains {
        let is_fresh = self.reading.as_ref().is_some_and(|reading| now_ns - reading.at_ns < READING_LIFE_NS);
        let is_killed = self.killed_ns.is_some_and(|killed_ns| now_ns - killed_ns < KILL_TOLD_FOR_NS);
        let killed = if is_killed { Strains::of(Strain::KilledForMemory) } else { Strains::NONE };
        if is_fresh { self.strains | killed } else { killed }
    }

    fn read(&mut self, pid: i32, now_ns: i64) {
        let before = self.reading.take().filter(|before| before.pid == pid);
        let (groups, groups_found_ns) = match before.as_ref().filter(|it| now_ns - it.groups_found_ns < GROUPS_LIFE_NS)
        {
            Some(before) => (before.groups.clone(), before.groups_found_ns),
            None => (Groups::of(pid), now_ns),
        };
        let threads = if self.threads.is_empty() { vec![pid as u32] } else { self.threads.clone() };
        let now = Reading::take(pid, groups, &threads, now_ns);
        let before =
            before.filter(|it| now_ns - it.at_ns < READING_LIFE_NS && it.groups == now.groups).unwrap_or_default();
        self.strains = if before.at_ns == 0 { Strains::NONE } else { now.strains_since(&before) };
        // A thread that has ended or lain idle makes room for another.
        self.threads.retain(|&thread| now.thread(thread).is_some_and(|sums| Some(sums) != before.thread(thread)));
        self.reading = Some(Reading { pid: if has_ended(pid) { 0 } else { pid }, groups_found_ns, ..now });
    }
}

impl Groups {
    fn of(pid: i32) -> Groups {
        static MOUNTS: LazyLock<Mounts> = LazyLock::new(Mounts::own);
        let groups = Process::new(pid).and_then(|process| process.cgroups()).map(|it| it.0).unwrap_or_default();
        let find = |controller, file| MOUNTS.folder_of(&groups, controller).filter(|it| it.join(file).exists());
        Groups {
            cpu: find(Some("cpu"), "cpu.stat").or_else(|| find(None, "cpu.stat")),
            pressure: find(None, "io.pressure"),
        }
    }
}

fn number_in(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}

impl Reading {
    fn take(pid: i32, groups: Groups, threads: &[u32], at_ns: i64) -> Reading {
        let thread = |&thread: &u32| {
            let sums = procfs::process::Schedstat::from_file(format!("/proc/{thread}/schedstat")).ok()?;
            Some((thread, [sums.sum_exec_runtime, sums.run_delay, sums.pcount]))
        };
        let cpu = groups.cpu.as_ref().and_then(|folder| std::fs::read_to_string(folder.join("cpu.stat")).ok());
        let periods = ["nr_periods", "nr_throttled"].map(|name| number_in(cpu.as_deref()?, name));
        // Both files have one form.
        let pressed = |file| Some(IoPressure::from_file(groups.pressure.as_ref()?.join(file)).ok()?.some.total);
        let pressed_us = ["memory.pressure", "io.pressure"].map(|file| pressed(file).unwrap_or(0));
        let (threads, periods) = (threads.iter().filter_map(thread).collect(), periods.map(Option::unwrap_or_default));
        Reading { at_ns, pid, groups, groups_found_ns: at_ns, threads, periods, pressed_us }
    }

    fn thread(&self, thread: u32) -> Option<[u64; 3]> {
        self.threads.iter().find(|it| it.0 == thread).map(|it| it.1)
    }

    fn strains_since(&self, before: &Reading) -> Strains {
        let both = self.threads.iter().filter_map(|&(thread, sums)| Some((sums, before.thread(thread)?)));
        let [ran, waited, turns] =
            [0, 1, 2].map(|at| both.clone().map(|(now, then)| now[at].saturating_sub(then[at])).sum::<u64>());
        let [periods, throttled] = [0, 1].map(|at| self.periods[at].saturating_sub(before.periods[at]) as f64);
        let is_pressed = |at: usize| {
            let pressed_ns = 1e3 * self.pressed_us[at].saturating_sub(before.pressed_us[at]) as f64;
            pressed_ns >= PRESSED_SHARE_MIN * (self.at_ns - before.at_ns) as f64
        };
        let found = [
            (Strain::Throttled, throttled > 0.0 && throttled >= THROTTLED_SHARE_MIN * periods),
            (Strain::MemoryPressure, is_pressed(0)),
            (Strain::IoPressure, is_pressed(1)),
            (Strain::CpuWait, turns > 0 && waited >= ran && waited >= WAIT_NS_MIN * turns),
        ];
        Vec::from_iter(found.into_iter().filter_map(|(strain, is_found)| is_found.then_some(strain))).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_strain_needs_its_own_counter_to_have_risen_enough() {
        let before = Reading { threads: vec![(7, [0; 3])], ..Reading::default() };
        let after = |[ran_ms, waited_ms, turns]: [u64; 3], periods, pressed_us| {
            let threads = vec![(7, [ran_ms * 1_000_000, waited_ms * 1_000_000, turns]), (8, [0, u64::MAX, 1])];
            let now = Reading { at_ns: SECOND_NS, threads, periods, pressed_us, ..Reading::default() };
            Vec::from(now.strains_since(&before))
        };
        assert_eq!(after([900, 50, 20], [20, 1], [50_000; 2]), []);
        // An idle thread waits longer than it runs, but never for long.
        assert_eq!(after([2, 5, 100], [0; 2], [0; 2]), []);
        assert_eq!(after([200, 700, 50], [10, 8], [0; 2]), [Strain::Throttled, Strain::CpuWait]);
        assert_eq!(after([0; 3], [0; 2], [300_000, 0]), [Strain::MemoryPressure]);
        assert_eq!(after([0; 3], [0; 2], [0, 300_000]), [Strain::IoPressure]);
    }

    #[test]
    fn a_counter_is_found_by_its_whole_name() {
        assert_eq!(number_in("nr_throttled_x 1\nnr_throttled 25\n", "nr_throttled"), Some(25));
    }
}
