//! When to look at each waiting stub again: a wheel of ticks.
//!
//! An alarm beyond the wheel's reach rings early, which does no harm. Most stubs leave before their alarms ring, so
//! this also bounds the memory of those alarms.

use reqpath_records::MILLISECOND_NS;

use super::table::Slot;

const TICK_NS: i64 = 50 * MILLISECOND_NS;
const TICKS: usize = 256;
const NO_ALARM: u16 = u16::MAX;

pub(super) struct Alarms {
    /// By tick, modulo the length.
    wheel: Vec<Vec<Slot>>,
    /// The first that has not rung.
    next_tick: i64,
    /// By slot: where on the wheel its one valid alarm is.
    positions: Vec<u16>,
}

fn position(tick: i64) -> usize {
    tick as usize % TICKS
}

impl Default for Alarms {
    fn default() -> Self {
        Alarms { wheel: vec![Vec::new(); TICKS], next_tick: i64::MIN.div_euclid(TICK_NS) + 1, positions: Vec::new() }
    }
}

impl Alarms {
    /// Replaces the stub's earlier alarm.
    #[inline]
    pub fn set(&mut self, slot: Slot, alarm_ns: i64) {
        let tick = (alarm_ns.div_euclid(TICK_NS) + 1).clamp(self.next_tick, self.next_tick + TICKS as i64 - 1);
        if self.positions.len() <= slot as usize {
            self.positions.resize(slot as usize + 1, NO_ALARM);
        }
        self.positions[slot as usize] = position(tick) as u16;
        self.wheel[position(tick)].push(slot);
    }

    #[inline]
    pub fn cancel(&mut self, slot: Slot) {
        if let Some(position) = self.positions.get_mut(slot as usize) {
            *position = NO_ALARM;
        }
    }

    pub fn take_due(&mut self, alarm_ns: i64, due: &mut Vec<Slot>) {
        for position in self.due_positions(alarm_ns) {
            let mut slots = std::mem::take(&mut self.wheel[position]);
            slots.retain(|&slot| {
                let valid = &mut self.positions[slot as usize];
                (usize::from(*valid) == position).then(|| *valid = NO_ALARM).is_some()
            });
            due.append(&mut slots);
        }
        self.next_tick = self.next_tick.max(alarm_ns.div_euclid(TICK_NS) + 1);
    }

    /// Those of stubs that have left included.
    pub fn due_count(&self, alarm_ns: i64) -> usize {
        self.due_positions(alarm_ns).map(|position| self.wheel[position].len()).sum()
    }

    fn due_positions(&self, alarm_ns: i64) -> impl Iterator<Item = usize> + use<> {
        (self.next_tick..=alarm_ns.div_euclid(TICK_NS)).take(TICKS).map(position)
    }
}
