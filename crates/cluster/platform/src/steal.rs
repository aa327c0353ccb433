//! Processor time that a virtual machine wanted, and that its hypervisor gave to others.

use std::time::Duration;

/// Of the whole machine since its boot, as means over its cores.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessorTime {
    pub used: Duration,
    pub stolen: Duration,
    pub idle: Duration,
}

/// A machine that is nearly idle loses most of its little time to slow wake-ups, which says nothing of its speed. So
/// the stolen time is measured against at least this share of all time.
const WANTED_SHARE_MIN: f32 = 0.4;
/// The share of a fall that one reading takes over. A neighbour that pauses for seconds has not gone.
const RECOVERY: f32 = 0.15;

/// Follows a rise in the stolen share at once, and a fall slowly.
pub struct StealGauge {
    last: ProcessorTime,
    share: f32,
}

impl StealGauge {
    pub fn new(time: ProcessorTime) -> Self {
        StealGauge { last: time, share: 0.0 }
    }

    /// For readings a second or two apart. Returns the stolen share of the time that the machine wanted, in percent.
    pub fn note(&mut self, time: ProcessorTime) -> u8 {
        let last = std::mem::replace(&mut self.last, time);
        let [used, stolen, idle] = [(time.used, last.used), (time.stolen, last.stolen), (time.idle, last.idle)]
            .map(|(now, before)| now.saturating_sub(before).as_secs_f32());
        let wanted = (used + stolen).max(WANTED_SHARE_MIN * (used + stolen + idle));
        let share = if wanted > 0.0 { stolen / wanted } else { 0.0 };
        self.share = share.max(self.share + RECOVERY * (share - self.share));
        self.percent()
    }

    pub fn percent(&self) -> u8 {
        (100.0 * self.share).round() as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn readings<const COUNT: usize>(periods: [[u64; 3]; COUNT]) -> [u8; COUNT] {
        let (mut gauge, mut time) = (StealGauge::new(ProcessorTime::default()), ProcessorTime::default());
        periods.map(|period| {
            let [used, stolen, idle] = period.map(Duration::from_millis);
            time = ProcessorTime { used: time.used + used, stolen: time.stolen + stolen, idle: time.idle + idle };
            gauge.note(time)
        })
    }

    #[test]
    fn steal_shows_at_once_and_fades_slowly() {
        assert_eq!(readings([[800, 0, 200], [320, 480, 200], [800, 0, 200], [800, 0, 200]]), [0, 60, 51, 43]);
    }

    #[test]
    fn an_idle_machine_and_one_that_tells_nothing_are_not_slow() {
        assert_eq!(readings([[0, 0, 0], [10, 20, 970]]), [0, 5]);
    }
}
